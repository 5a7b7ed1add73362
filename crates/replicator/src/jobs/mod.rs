//! Jobs: transactions that commit in two phases, so that they can neither fail in an applier nor
//! hold up the commits behind them. `README.md` has the argument.

mod board;
mod coordinator;
mod origin;

pub use board::{Board, Ending, Job, Proposer, Source};
pub use coordinator::{Coordinator, GroupView};
use interlock_writeset::{JobId, MemberId, codec};
pub use origin::run;
use serde::{Deserialize, Serialize};

use crate::Standing;
use crate::command::{Command, Ticket};
use crate::shared::Shared;

/// Longer texts in an error are cut, since every member logs and keeps them.
const ERROR_TEXT_BYTES_MAX: usize = 2048;

/// What members put in the log about a job. These are stored: add variants at the end only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobCommand<'a> {
    /// Certify the write set and reserve its claims. Each member then tries it.
    #[serde(borrow)]
    Prepare(Prepare<'a>),
    /// How far the proposing member has got. It replaces that member's last vote.
    Vote(Vote),
    /// Commit without waiting for the remaining participants.
    Commit,
    Abort(JobError),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepare<'a> {
    #[serde(serialize_with = "codec::as_bytes")]
    pub write_set: &'a [u8],
    /// Answered when the job ends. The command's own ticket is answered at once, which frees its room.
    pub waiter: Ticket,
    /// The members that were online. The job commits with the last of their votes.
    pub participants: Vec<MemberId>,
    /// It never commits with fewer ready members than this.
    pub quorum: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Vote {
    Working,
    /// A reader holds a lock that the job needs.
    WaitingForLock,
    /// The job has run here without an error.
    Ready,
}

/// Why a job was aborted, as its client is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct JobError {
    pub sqlstate: String,
    pub message: String,
    pub detail: Option<String>,
}

impl JobError {
    pub fn new(sqlstate: &str, message: &str, detail: Option<&str>) -> Self {
        let cut = |text: &str| text[..text.floor_char_boundary(ERROR_TEXT_BYTES_MAX)].to_owned();
        Self { sqlstate: sqlstate.into(), message: cut(message), detail: detail.map(cut) }
    }

    pub fn canceled() -> Self {
        Self::new("57014", "canceling statement due to user request", None)
    }

    fn origin_lost(origin: MemberId) -> Self {
        let detail = format!("The others lost contact with member {origin}, which had taken it.");
        Self::new("40001", "transaction was rolled back by the group", Some(&detail))
    }
}

/// An open job, as status shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStatus {
    pub id: JobId,
    pub label: String,
    pub origin: MemberId,
    /// Since this member first saw it.
    pub age: std::time::Duration,
    /// A participant that has not voted is working.
    pub votes: std::collections::BTreeMap<MemberId, Vote>,
}

/// Proposes the decisions that are due. Flow control calls it at every tick.
pub fn coordinate(shared: &Shared) {
    let jobs = shared.jobs.borrow().clone();
    if !jobs.is_empty() && shared.standing() == Standing::Online {
        let group = shared.group_view();
        let due = shared.coordinator.lock().due(shared.now(), &jobs, &group);
        due.into_iter().for_each(|(job, decision)| shared.announce(Command::Job(job, decision)));
    }
}

pub fn describe(shared: &Shared) -> Vec<JobStatus> {
    let coordinator = shared.coordinator.lock();
    shared.jobs.borrow().iter().map(|job| coordinator.describe(shared.now(), job)).collect()
}
