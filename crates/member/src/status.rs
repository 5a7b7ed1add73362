//! What a member says about itself and its group.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use interlock_writeset::{FormatRange, FormatVersion, MemberId, Position};
use serde::{Deserialize, Serialize};

/// The body of `GET /status`. It holds no row data, so it needs no credential.
///
/// Members of adjacent releases read one another's. So a new field needs `#[serde(default)]`, none
/// may be dropped, and a new variant of an enum needs a new format version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub id: MemberId,
    pub group: String,
    /// The release that this member runs.
    pub version: String,
    /// The format version that the group uses, as far as this member knows.
    pub format: FormatVersion,
    /// What this member's release supports.
    pub supported_formats: FormatRange,
    /// The newest format that each member supports, as the log has it. Absent members are in it too.
    pub newest_formats: BTreeMap<MemberId, FormatVersion>,
    pub pid: u32,
    pub postgres_pid: Option<u32>,
    /// The major version of its database. Absent while it has none.
    pub postgres_version: Option<u32>,
    pub state: State,
    /// Why the member is not online or is stalled, and what it is waiting for.
    pub reason: Option<String>,
    pub stall: Option<crate::Stall>,
    /// How many stalls there have been since its process started.
    pub stalls: u64,
    /// What will go wrong unless the operator acts.
    pub warning: Option<String>,
    /// The faults that were injected on purpose, and are still in force.
    #[serde(default)]
    pub injected_faults: Vec<crate::InjectedFault>,
    #[serde(default)]
    pub comparison: crate::ComparisonStatus,
    /// Whether this member leads.
    pub leader: bool,
    pub leader_id: Option<MemberId>,
    pub term: u64,
    /// It has restarted, and does not vote until the group has shown that its disk is not old.
    pub suspect: bool,
    pub voters: Vec<MemberId>,
    /// Members that were added, and will vote once they have caught up.
    pub learners: Vec<MemberId>,
    /// Where each member listens for the others.
    pub addresses: BTreeMap<MemberId, String>,
    /// Where this member listens for all but the other members.
    pub listen: Option<Listeners>,
    pub applied: Position,
    /// Transactions that another member has applied and this one has not.
    pub lag: u64,
    pub transfer: Option<Transfer>,
    pub donating_to: Option<MemberId>,
    /// How often something local has stopped it serving since its process started.
    pub failures: u64,
    pub disk_free_bytes: u64,
    pub certificates_expire: crate::Expiries,
    pub log: interlock_peer::LogStats,
    /// Absent while PostgreSQL is down.
    pub replication: Option<interlock_replicator::Stats>,
    /// Absent unless this member archives.
    #[serde(default)]
    pub archive: Option<crate::archive::ArchiveStatus>,
    pub gateway: interlock_gateway::GatewayStats,
}

impl Status {
    /// The state in a word. A member that is online but stalled is not called online.
    pub fn condition(&self) -> String {
        match (self.state, &self.stall) {
            (State::Online, Some(_)) => "stalled".into(),
            (state, _) => state.to_string(),
        }
    }
}

/// A member's addresses for clients and for HTTP, as in its settings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listeners {
    pub clients: SocketAddr,
    pub http: SocketAddr,
}

/// One member in the body of `GET /group`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberListing {
    pub id: MemberId,
    /// Absent if that member did not answer.
    pub status: Option<Status>,
}

/// Whether a member serves, and if not, what it is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// PostgreSQL is starting, which includes its own crash recovery.
    Starting,
    /// Fetching the database from another member.
    Transferring,
    /// Replaying the log.
    Recovering,
    /// The only state that takes writes.
    Online,
    Lagging,
    Minority,
    /// It cannot apply a commit, and knows of no member that has. Local reads work.
    Stuck,
    /// Shutting down once the transactions under way have ended.
    Draining,
    /// Something local failed. The member says what, and keeps trying to heal.
    Stopped,
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// The progress of a state transfer to this member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transfer {
    pub donor: MemberId,
    pub bytes_done: u64,
    pub bytes_total: u64,
    /// What has been sent in this attempt. The rest of `bytes_done` was here already.
    pub bytes_received: u64,
    pub seconds_left: Option<u64>,
}
