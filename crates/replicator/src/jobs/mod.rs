//! Jobs: transactions that commit in two phases, so that they can neither fail in an applier nor
//! hold up the commits behind them. `README.md` has the argument.

mod coordinator;
mod open_jobs;
mod origin;
mod pacing;
mod pieces;
mod spool;
mod throttle;
mod upload;
mod vacuum;

use std::collections::BTreeMap;

use crate::state::Shared;
pub use coordinator::{Coordinator, GroupView};
use interlock_certifier::Bulk;
use interlock_link::{Answer, Canceler};
use interlock_writeset::{Claim, JobId, LockOwner, MemberId, codec};
pub use open_jobs::{Board, Ending, Job, Proposer, Source};
pub use origin::run;
pub use pacing::Pacing;
pub use pieces::Pieces;
use serde::{Deserialize, Serialize};
pub use spool::sweep_spools;
pub use throttle::Feedback;

use crate::command::{Command, Ticket};
use crate::{CommitError, Writes};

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
    /// Some of its bulk claims, in the order of their keys.
    Reserve(Vec<Claim>),
    /// Some of its claims in the tables that it reserved as a whole. Only screening judges them.
    List(Vec<Claim>),
    /// A fragment of its changes. A proposal can be in the log twice, so they are numbered from 0.
    Changes {
        number: u64,
        #[serde(serialize_with = "codec::as_bytes")]
        bytes: &'a [u8],
        boundary: Boundary,
    },
    /// The percentage of its changes that the proposing member has applied.
    Progress(u8),
}

impl JobCommand<'_> {
    /// Whether its proposer waits for it, which bounds how much is under way.
    pub fn is_answered(&self) -> bool {
        matches!(self, Self::Prepare(_) | Self::Reserve(_) | Self::List(_) | Self::Changes { .. })
    }
}

/// A job as its origin names it in the log.
#[derive(Clone, Copy)]
struct Sender {
    job: JobId,
    writes: Writes,
    owner: Option<LockOwner>,
}

impl Sender {
    fn address(self, command: JobCommand<'_>) -> Command<'_> {
        let makes_claims = matches!(
            command,
            JobCommand::Prepare(_) | JobCommand::Reserve(_) | JobCommand::List(_)
        );
        match self.writes {
            Writes::Unlocked if makes_claims => Command::UnlockedJob(self.job, self.owner, command),
            _ => Command::Job(self.job, command),
        }
    }
}

/// What ends with a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Boundary {
    None,
    /// The fragments since the last piece are whole changes.
    EndOfPiece,
    /// This one is empty, and the last.
    EndOfJob,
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
    pub bulk: Bulk,
    /// The size of its changes, if they follow in fragments.
    pub bytes_to_follow: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Vote {
    Working,
    /// A reader holds a lock that the job needs.
    WaitingForLock,
    /// The job has run here without an error.
    Ready,
    /// Its disk is too short for the job, which is not to wait for it.
    NoRoom,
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

    fn deadlock() -> Self {
        let detail = "On some member it waited for a transaction that could not go on before it.";
        Self::new("40P01", "deadlock detected", Some(detail))
    }

    fn timed_out(behind: JobId) -> Self {
        let detail = format!("It waited for job {behind}.");
        Self::new("55P03", "canceling statement due to lock timeout", Some(&detail))
    }

    fn disk_short(member: MemberId) -> Self {
        let detail = format!("Member {member} has too little room for it.");
        Self::new("53100", "transaction was rolled back to keep a disk from filling", Some(&detail))
    }

    fn too_few_ready() -> Self {
        let detail = "Too few members finished trying it, long after the first had.";
        Self::new("40001", "transaction was rolled back by the group", Some(detail))
    }

    fn too_few_voters() -> Self {
        let detail = "Too few members were in service to try it, and it kept others waiting.";
        Self::new("40001", "transaction was rolled back by the group", Some(detail))
    }

    fn trials_timed_out() -> Self {
        let detail = "Too few members finished repeating the transaction within what \
                      statement_timeout allows, or else interlock.trial_patience.";
        Self::new("57014", "canceling statement due to statement timeout", Some(detail))
    }

    fn conflict(table: &str) -> Self {
        let detail = format!(
            "Another transaction committed a conflicting change to table \"{table}\" first."
        );
        Self::new("40001", "could not serialize access due to concurrent update", Some(&detail))
    }

    fn too_old() -> Self {
        let detail = "This member no longer has all that committed since this transaction began.";
        Self::new("40001", "could not serialize access due to an old snapshot", Some(detail))
    }

    fn unreadable(error: &std::io::Error) -> Self {
        Self::new(
            "58030",
            &format!("could not read the transaction's temporary file: {error}"),
            None,
        )
    }

    fn origin_lost(origin: MemberId) -> Self {
        let detail = format!("The others lost contact with member {origin}, which had taken it.");
        Self::new("40001", "transaction was rolled back by the group", Some(&detail))
    }
}

impl From<CommitError> for JobError {
    fn from(error: CommitError) -> Self {
        Self::new(error.sqlstate(), &error.to_string(), None)
    }
}

impl From<JobError> for CommitError {
    fn from(error: JobError) -> Self {
        Self::Aborted(error.into())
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
    pub votes: BTreeMap<MemberId, Vote>,
    /// For a job with many rows, the percentage of them that each member has applied.
    pub progress: BTreeMap<MemberId, u8>,
}

/// Proposes to abort an open job. Its last vote may still come first.
pub fn cancel(shared: &Shared, id: JobId, by: Canceler) -> Answer {
    let failed = |sqlstate: &str, message| Answer::Failed { sqlstate: sqlstate.into(), message };
    if shared.is_replica() {
        return failed(CommitError::Replica.sqlstate(), "cannot cancel a job on a replica".into());
    }
    let spec = shared.jobs.borrow().iter().find(|job| job.id() == id).map(|job| job.spec.clone());
    let Some(spec) = spec else { return failed("42704", format!("job {id} is not open")) };
    if spec.role != by.role && !by.is_superuser && (spec.is_administrator || !by.may_signal) {
        return failed("42501", format!("permission denied to cancel job {id}"));
    }
    shared.announce(Command::Job(id, JobCommand::Abort(JobError::canceled())));
    Answer::Done
}

impl JobStatus {
    /// What the job is, and how far `member` has got with it.
    pub fn describe(&self, member: MemberId) -> String {
        let stage = match (self.votes.get(&member), self.progress.get(&member)) {
            (Some(Vote::Ready), _) => "ready".into(),
            (Some(Vote::WaitingForLock), _) => "waiting for a reader".into(),
            (Some(Vote::NoRoom), _) => "no room on its disk".into(),
            (_, Some(percent)) => format!("{percent}% done"),
            _ => "working".into(),
        };
        format!("job {} ({}, {} s): {stage}", self.id, self.label, self.age.as_secs())
    }
}

/// Proposes the decisions that are due. Flow control calls it at every tick.
pub fn coordinate(shared: &Shared) {
    let jobs = shared.jobs.borrow().clone();
    if !jobs.is_empty() && shared.refusal().is_none() {
        let group = GroupView { is_disk_short: is_disk_short(shared), ..shared.group_view() };
        let log_room_bytes =
            free_bytes(&shared.config.log_dir).map(|it| it + shared.peer.log_figures().size_bytes);
        let due = shared.coordinator.lock().due(shared.now(), &jobs, &group, log_room_bytes);
        due.into_iter().for_each(|(job, decision)| shared.announce(Command::Job(job, decision)));
    }
}

/// Whether the log has outgrown its retention by more than the disk has left.
fn is_disk_short(shared: &Shared) -> bool {
    let excess = shared.log_excess_bytes();
    excess > 0 && free_bytes(&shared.config.log_dir).is_some_and(|free| free < excess)
}

/// On that directory's volume, if that has a size.
pub fn free_bytes(dir: &std::path::Path) -> Option<u64> {
    let disk = nix::sys::statvfs::statvfs(dir).ok()?;
    (disk.blocks() > 0).then(|| disk.blocks_available() * disk.fragment_size())
}

pub fn describe(shared: &Shared) -> Vec<JobStatus> {
    let coordinator = shared.coordinator.lock();
    shared.jobs.borrow().iter().map(|job| coordinator.describe(shared.now(), job)).collect()
}
