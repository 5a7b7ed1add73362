//! What a peer is started with.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;

use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

use crate::{Index, Timing, Tls};

/// Drawn at random when a group is founded, so that members of two groups never mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u128);

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

/// What may spare a member that restarts from being a suspect. By default nothing does.
#[derive(Clone, Debug)]
pub struct DiskTrust {
    /// A file on a tmpfs, the same at every start, that records where the log stands.
    pub witness_file: Option<PathBuf>,
    /// A file beside the state, which records how far the log has been written.
    pub receipt_file: Option<PathBuf>,
    /// A file on the disk, which records where each member has last started anew.
    pub generations_file: Option<PathBuf>,
    /// The operator promises that the disk never goes back in time, so it needs no witness.
    /// The member's `disk_never_rolled_back` sets it, and says why it is off.
    pub never_rolled_back: bool,
    /// The member's state needs the entries after this one. `None` if that state is missing, damaged
    /// or a copy, which overrules both of the above.
    pub state: Option<Index>,
}

impl Default for DiskTrust {
    fn default() -> Self {
        Self {
            witness_file: None,
            receipt_file: None,
            generations_file: None,
            never_rolled_back: false,
            state: Some(Index::MAX),
        }
    }
}

#[derive(Clone, Debug)]
pub struct PeerConfig {
    pub id: MemberId,
    pub group: GroupId,
    /// If missing or empty, this is a new or wiped member, which needs state.
    pub log_dir: PathBuf,
    /// As for [`crate::Peer::set_holds_state`] and [`crate::Peer::set_serves`], from the first moment.
    pub holds_state: bool,
    pub disk_trust: DiskTrust,
    pub listen: SocketAddr,
    /// Where the others are told to call this member. Unset, where its log says.
    pub advertise: Option<String>,
    /// Other members' `host:port`. While it has no quorum, a member asks them who is in the group.
    pub seeds: Vec<String>,
    /// May be left out only if all members are on loopback.
    pub tls: Option<Tls>,
    /// Released entries are kept, for members that are behind, while the log is no larger.
    pub retention_bytes: u64,
    /// Whether to keep more than that on a volume with plenty of room, and less on one with little.
    pub retention_follows_room: bool,
    pub timing: Timing,
    /// Where the consensus thread and the log's writer run with real-time priority. Empty means not at all.
    pub real_time_cores: Vec<usize>,
    /// As for [`crate::Peer::block`], from the first moment.
    pub blocked: Vec<MemberId>,
}
