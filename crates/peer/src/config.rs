//! What a peer is started with.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;

use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

use crate::{Timing, Tls};

/// Drawn at random when a group is founded, so that members of two groups never mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u128);

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

#[derive(Clone, Debug)]
pub struct PeerConfig {
    pub id: MemberId,
    pub group: GroupId,
    /// If missing or empty, this is a new or wiped member, which needs state.
    pub log_dir: PathBuf,
    /// As for [`crate::Peer::set_holds_state`], from the first moment.
    pub holds_state: bool,
    pub listen: SocketAddr,
    /// Other members' `host:port`. While it has no quorum, a member asks them who is in the group.
    pub seeds: Vec<String>,
    /// May be left out only if all members are on loopback.
    pub tls: Option<Tls>,
    /// Released entries are kept, for members that are behind, while the log is no larger.
    pub retention_bytes: u64,
    pub timing: Timing,
    /// As for [`crate::Peer::block`], from the first moment.
    pub blocked: Vec<MemberId>,
}
