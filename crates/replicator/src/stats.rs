//! What the replicator can tell about itself and the other members.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_writeset::{MemberId, Position, Verdict};
use serde::{Deserialize, Serialize};

use crate::command::Reply;
use crate::jobs::{self, JobStatus};
use crate::state::Shared;
use crate::{Standing, StuckCommit};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    pub standing: Standing,
    pub applied: Position,
    /// Transactions that another member has applied and this one has not.
    pub lag: u64,
    /// How long ago another member first had something that is still missing here.
    pub staleness: Duration,
    /// Whether answers to writers are being held back for a slow majority.
    pub paced: bool,
    /// This member's commits that wait for their verdict.
    pub in_flight: usize,
    pub fences: usize,
    /// The member behind each of those.
    pub fence_holders: Vec<MemberId>,
    pub slow_appliers: Vec<SlowApplier>,
    pub jobs: Vec<JobStatus>,
    /// The commit that this member cannot apply, while the group has not decided about it.
    pub stuck: Option<StuckCommit>,
    pub tally: Tally,
    pub others: Vec<MemberProgress>,
    /// The members that others are in touch with, and this one has long not been.
    #[serde(default)]
    pub cut_off_from: Vec<MemberId>,
    /// The transactions a second to which an operator has capped applying, or zero.
    #[serde(default)]
    pub apply_rate_cap: u64,
    /// How often its transactions have asked the lock manager for rows or values.
    #[serde(default)]
    pub row_lock_requests: u64,
}

/// The whole group's log as this replicator has read it, since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub commits: u64,
    pub conflicts: u64,
    pub fenced: u64,
    pub too_old: u64,
    pub disowned: u64,
    pub locks_lost: u64,
    /// Write sets without locks that met a holder or may have, and those that had to be submitted again.
    #[serde(default)]
    pub yielded: u64,
    #[serde(default)]
    pub unscreened: u64,
    /// Whether anybody may hold a lock on a row, as the log has it.
    #[serde(default)]
    pub may_have_holders: bool,
    /// Commits that were voided afterwards.
    pub voided: u64,
    pub batches: u64,
    pub log_bytes: u64,
    /// Claims and outcomes that the certifier remembers now.
    pub history: u64,
    /// Snapshots before this are too old.
    pub horizon: Position,
    /// The last position that has been read.
    pub certified: Position,
    /// The end of the last batch that was applied, unless it only raised sequences' ceilings.
    pub last_commit: Position,
    /// Where the history ended that the last take-over went on from.
    #[serde(default)]
    pub last_branch: Option<Branch>,
}

/// The last commit that a new timeline goes on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub position: Position,
    /// By its member's clock, in microseconds since 1970. Unknown if it lies before the checkpoint.
    pub proposed_at: Option<i64>,
}

/// A backend whose batch has been under way for long enough to be looked at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowApplier {
    pub pid: i32,
    /// The backends whose locks it waits for.
    pub blocked_by: Vec<i32>,
}

/// The appliers that were looked at a moment ago.
#[derive(Default)]
pub(crate) struct SlowAppliers {
    seen: Vec<(Duration, SlowApplier)>,
    /// When one last waited for a backend that should have exited.
    pub held_up_at: Option<Duration>,
    /// When they last waited for a job that has committed, and that this member has yet to do.
    pub job_overdue_at: Option<Duration>,
}

impl SlowAppliers {
    /// Several times the pause between two looks.
    const MEMORY: Duration = Duration::from_millis(500);

    pub fn note(&mut self, now: Duration, applier: SlowApplier) {
        self.seen.retain(|(at, old)| old.pid != applier.pid && now < *at + Self::MEMORY);
        self.seen.push((now, applier));
    }

    pub fn is_held_up(&self, now: Duration) -> bool {
        self.held_up_at.is_some_and(|at| now < at + Self::MEMORY)
    }

    pub fn has_overdue_job(&self, now: Duration) -> bool {
        self.job_overdue_at.is_some_and(|at| now < at + Self::MEMORY)
    }

    fn current(&self, now: Duration) -> Vec<SlowApplier> {
        self.seen
            .iter()
            .filter(|(at, _)| now < *at + Self::MEMORY)
            .map(|(_, it)| it.clone())
            .collect()
    }
}

/// What another member last said of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberProgress {
    pub member: MemberId,
    pub standing: Standing,
    pub applied: Position,
    pub silent_for: Duration,
}

impl Tally {
    pub(crate) fn count(&mut self, reply: &Reply) {
        let Reply::Verdict(verdict) = reply else { return };
        *match verdict {
            Verdict::Commit => &mut self.commits,
            Verdict::Conflict { .. } => &mut self.conflicts,
            Verdict::Fenced { .. } | Verdict::Reserved { .. } => &mut self.fenced,
            Verdict::SnapshotTooOld => &mut self.too_old,
            Verdict::Disowned => &mut self.disowned,
            Verdict::LocksLost => &mut self.locks_lost,
            Verdict::Yielded { .. } | Verdict::NeedsLocks => &mut self.yielded,
            Verdict::Unscreened => &mut self.unscreened,
        } += 1;
    }
}

impl Stats {
    pub(crate) fn gather(shared: &Shared) -> Self {
        let applied = shared.applied.borrow().position;
        let now = shared.now();
        let (others, staleness) = {
            let monitor = shared.monitor.lock();
            (monitor.others(now), monitor.staleness(now))
        };
        let mut cut_off_from = shared.cuts.lock().lasting();
        cut_off_from.extend(shared.peer.relayed());
        cut_off_from.sort();
        cut_off_from.dedup();
        let fence_holders: Vec<_> = shared.fences.borrow().iter().map(|it| it.1).collect();
        Self {
            standing: shared.standing(),
            applied,
            lag: others.iter().map(|other| other.applied.since(applied)).max().unwrap_or(0),
            staleness,
            paced: *shared.pace.borrow() < applied,
            in_flight: shared.in_flight(),
            fences: fence_holders.len(),
            fence_holders,
            row_lock_requests: shared.locks.row_requests.load(Relaxed),
            slow_appliers: shared.slow_appliers.lock().current(now),
            jobs: jobs::describe(shared),
            stuck: shared.voiding.stuck_commit(),
            tally: *shared.tally.lock(),
            others,
            cut_off_from,
            apply_rate_cap: shared.apply_rate.load(Relaxed),
        }
    }
}
