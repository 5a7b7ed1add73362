//! What a member says about itself and its group.

pub mod can_stop;

use std::collections::BTreeMap;
use std::fmt;

use interlock_peer::transfer::Holding;
use interlock_writeset::{MemberId, Position};
use serde::{Deserialize, Serialize};

/// The body of `GET /status`. It holds no row data, so it needs no credential.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub id: MemberId,
    pub group: String,
    pub version: String,
    /// The format that the group uses. Absent while PostgreSQL is down.
    pub format: Option<u32>,
    /// The newest that this member's release supports.
    #[serde(default)]
    pub format_newest: u32,
    pub pid: u32,
    pub postgres_pid: Option<u32>,
    /// The release of PostgreSQL that it last started, such as `15.20`.
    #[serde(default)]
    pub postgres_release: Option<String>,
    /// A later release of PostgreSQL is installed than it runs.
    #[serde(default)]
    pub is_restart_due: bool,
    pub state: State,
    /// Why the member is not online or is stalled, and what it is waiting for.
    pub reason: Option<String>,
    pub stall: Option<crate::Stall>,
    /// How many stalls there have been since its process started.
    pub stalls: u64,
    /// What will go wrong unless the operator acts.
    pub warning: Option<String>,
    /// Whether this member leads.
    pub leader: bool,
    pub leader_id: Option<MemberId>,
    pub term: u64,
    /// It has restarted, and does not vote until the group has shown that its disk is not old.
    pub suspect: bool,
    pub voters: Vec<MemberId>,
    /// Members that were added, and will vote once they have caught up.
    pub learners: Vec<MemberId>,
    /// Members that follow the log and serve reads, and neither vote nor take writes.
    #[serde(default)]
    pub replicas: Vec<MemberId>,
    /// How many voters the group is meant to have. 0 if this member does not know yet.
    pub size: usize,
    /// Where each member listens for the others.
    pub addresses: BTreeMap<MemberId, String>,
    pub applied: Position,
    /// Transactions that another member has applied and this one has not.
    pub lag: u64,
    pub transfer: Option<Transfer>,
    pub donating_to: Option<MemberId>,
    /// Absent if it has no database that goes with its log, or is about to give that up.
    pub holding: Option<Holding>,
    /// How often something local has stopped it serving since its process started.
    pub failures: u64,
    pub disk_free_bytes: u64,
    #[serde(default)]
    pub capacity: crate::Capacity,
    /// Absent unless this member archives.
    pub archive: Option<crate::archive::ArchiveStatus>,
    #[serde(default)]
    pub slots: crate::Slots,
    pub certificates_expire: crate::Expiries,
    pub log: interlock_peer::LogFigures,
    /// Absent while PostgreSQL is down.
    pub replication: Option<interlock_replicator::Stats>,
    pub gateway: interlock_gateway::Stats,
}

impl Status {
    pub fn is_replica(&self) -> bool {
        self.replicas.contains(&self.id)
    }

    /// Release 0.2.0 does not tell its `holding`.
    pub(crate) fn kept_database(&self) -> Option<Holding> {
        self.holding.or(self.replication.is_some().then_some(Holding::Sound))
    }

    pub fn takes_writes(&self) -> bool {
        self.state == State::Online && !self.is_replica()
    }

    /// The state in a word. A member that is online but stalled is not called online.
    pub fn condition(&self) -> String {
        match (self.state, &self.stall) {
            (State::Online, Some(_)) => "stalled".into(),
            (state, _) => state.to_string(),
        }
    }
}

/// One member in the body of `GET /group`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub id: MemberId,
    /// Absent if that member did not answer.
    pub status: Option<Status>,
}

impl Listing {
    /// Whether it is a replica by the latest membership in `group`. One that is silent or empty cannot say.
    pub fn is_replica_in(&self, group: &[Self]) -> bool {
        let statuses = group.iter().filter_map(|it| it.status.as_ref());
        let latest = statuses.max_by_key(|it| (it.term, it.log.readable));
        latest.is_some_and(|it| it.replicas.contains(&self.id))
    }
}

/// Why the member `id` should not be given a vote now. One that has its vote may lag for being far.
pub(crate) fn promotion_obstacle(id: MemberId, group: &[Listing]) -> Option<String> {
    let Some(listing) = group.iter().find(|it| it.id == id) else {
        return Some(format!("there is no member {id}"));
    };
    match listing.status.as_ref().map(|status| status.state) {
        Some(State::Online) => None,
        Some(State::Lagging) if !listing.is_replica_in(group) => None,
        Some(state) => Some(format!("member {id} is not online, but {state}")),
        None => Some(format!("member {id} is not online: it does not answer")),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// PostgreSQL is starting, which includes its own crash recovery.
    Starting,
    /// Fetching the database from another member.
    Transferring,
    /// Replaying the log.
    Recovering,
    /// The only state that takes writes, unless the member is a replica.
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
