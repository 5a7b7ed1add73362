//! What the gateway counts. Each loop keeps its own figures, and a reader adds them up.

use std::collections::BTreeMap;
use std::time::Duration;

use interlock_link::lane::Reason;
use serde::{Deserialize, Serialize};

/// Tables counted by name in one loop. Conflicts on further ones count only by cause.
const TABLES_MAX: usize = 256;

/// Counters run from the start of the process; `clients` and `pool` are as of now.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stats {
    pub clients: u64,
    pub logins: u64,
    pub logins_refused: u64,
    /// Logins that were left to other members, because this one was overloaded, full or failing.
    pub logins_redirected: u64,
    /// Sessions that were closed to balance the load.
    pub sessions_moved: u64,
    /// Write sets from this member's clients that committed.
    pub commits: u64,
    /// Convoys that committed, and how many of the commits rode in them.
    pub convoys: u64,
    pub convoyed: u64,
    /// Statements that ran in a lane, and transactions that left one for an ordinary backend, by reason.
    pub lane_statements: u64,
    pub lane_fallbacks: BTreeMap<String, u64>,
    /// Statements that ran in a lane beside their barriers: those whose results counted, and those that ran again.
    pub lane_runs_ahead: u64,
    pub lane_runs_in_vain: u64,
    /// Every attempt that failed, whether or not its client was told.
    pub aborts: BTreeMap<Cause, u64>,
    /// Transactions and logins that were turned away for overload.
    pub refusals: BTreeMap<String, u64>,
    pub conflicts_by_table: BTreeMap<String, u64>,
    /// Aborts that the gateway ran again, unseen by the client.
    pub retries: u64,
    pub latency: BTreeMap<Stage, Histogram>,
    pub pool: PoolStats,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The certifier found an earlier commit to the same key.
    Conflict,
    /// PostgreSQL itself found that a row had changed since the snapshot.
    LocalConflict,
    /// It had taken no lock for a write, and another transaction held one.
    Yielded,
    /// An applier needed one of its locks.
    Preempted,
    Fenced,
    SnapshotTooOld,
    Disowned,
    /// Its member was evicted from the lock table.
    LocksLost,
    /// It sat on a backend that others were waiting for.
    Evicted,
    /// It waited for a table lock on a backend that others needed, or had left a lane and got no backend.
    Displaced,
    Shed,
    /// The member was not online.
    Unavailable,
    TooLarge,
    /// It was a job, and failed on some member or was canceled.
    JobFailed,
    /// Contact was lost, so it may have committed after all.
    Unknown,
}

impl Cause {
    pub fn name(self) -> &'static str {
        match self {
            Self::Conflict => "conflict",
            Self::LocalConflict => "local_conflict",
            Self::Yielded => "yielded",
            Self::Preempted => "preempted",
            Self::Fenced => "fenced",
            Self::SnapshotTooOld => "snapshot_too_old",
            Self::Disowned => "disowned",
            Self::LocksLost => "locks_lost",
            Self::Evicted => "evicted",
            Self::Displaced => "displaced",
            Self::Shed => "shed",
            Self::Unavailable => "unavailable",
            Self::TooLarge => "too_large",
            Self::JobFailed => "job_failed",
            Self::Unknown => "unknown",
        }
    }

    /// Whether the same work is likely to succeed if it is run again at once.
    pub(crate) fn invites_retry(self) -> bool {
        use Cause::*;
        matches!(
            self,
            Conflict
                | LocalConflict
                | Yielded
                | Preempted
                | Fenced
                | SnapshotTooOld
                | Displaced
                | LocksLost
        )
    }
}

/// Why a transaction or a login is turned away with 53000.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overload {
    /// More than [`crate::Limits::queue_spared`] wait for a backend or a lane.
    Crowd,
    /// Fewer wait there, but others have hung up or canceled before they were served.
    Departures,
    /// The queue for a hot row is too long, by either measure.
    HotRow,
    /// It has waited for its turn at a row for as long as any may.
    RowWait,
    /// Clients answer their refusals by logging in again.
    Logins,
}

impl Overload {
    fn name(self) -> &'static str {
        match self {
            Self::Crowd => "crowd",
            Self::Departures => "departures",
            Self::HotRow => "hot_row",
            Self::RowWait => "row_wait",
            Self::Logins => "logins",
        }
    }
}

/// Where a transaction spends its time, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Waiting for this member to catch up before a synchronized read.
    Barrier,
    /// Waiting for a turn at a hot row.
    Turn,
    /// From getting in line for a convoy until its verdict.
    Convoy,
    /// Waiting for a backend.
    Queue,
    /// Holding a backend, the client's own pauses included.
    Execute,
    /// From hand-off until the verdict is applied here.
    Commit,
}

impl Stage {
    pub fn name(self) -> &'static str {
        match self {
            Self::Barrier => "barrier",
            Self::Turn => "turn",
            Self::Convoy => "convoy",
            Self::Queue => "queue",
            Self::Execute => "execute",
            Self::Commit => "commit",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// How many fell at or under each of [`Self::BOUNDS_MICROS`] and above the one before. The
    /// last counts the rest.
    pub counts: [u64; 18],
    pub sum_micros: u64,
}

impl Histogram {
    pub const BOUNDS_MICROS: [u64; 17] = [
        50, 100, 200, 500, 1_000, 2_000, 3_000, 5_000, 10_000, 20_000, 30_000, 50_000, 100_000,
        200_000, 500_000, 1_000_000, 5_000_000,
    ];

    pub(crate) fn record(&mut self, time: Duration) {
        let micros = time.as_micros() as u64;
        self.counts[Self::BOUNDS_MICROS.partition_point(|&bound| bound < micros)] += 1;
        self.sum_micros += micros;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PoolStats {
    pub backends: u64,
    pub idle: u64,
    /// Kept by a session between its transactions.
    pub pinned: u64,
    /// Closed by the gateway, and still running.
    pub exiting: u64,
    /// Serving as lanes, and the transactions in those.
    pub lanes: u64,
    pub in_lanes: u64,
    /// Transactions that wait for a backend or a lane.
    pub queued: u64,
    /// Transactions that wait for their verdict.
    pub committing: u64,
}

/// An attempt that did not commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Loss {
    pub cause: Cause,
    pub table: Option<String>,
    pub retried: bool,
}

/// Why a transaction has left its lane for an ordinary backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fallback {
    Refused(Reason),
    /// Its client has sent something that only a backend serves.
    Message,
    Size,
    /// It had written when a replication slot was made.
    NewSlot,
    LaneStalled,
    LaneEnded,
}

impl Fallback {
    fn name(self) -> &'static str {
        match self {
            Self::Refused(reason) => reason.name(),
            Self::Message => "message",
            Self::Size => "size",
            Self::NewSlot => "new_slot",
            Self::LaneStalled => "lane_stalled",
            Self::LaneEnded => "lane_ended",
        }
    }
}

impl Stats {
    pub(crate) fn record_fallback(&mut self, reason: Fallback) {
        *self.lane_fallbacks.entry(reason.name().into()).or_default() += 1;
    }

    pub(crate) fn record_refusal(&mut self, cause: Overload) {
        *self.refusals.entry(cause.name().into()).or_default() += 1;
    }

    pub(crate) fn record_loss(&mut self, loss: Loss) {
        *self.aborts.entry(loss.cause).or_default() += 1;
        self.retries += u64::from(loss.retried);
        let tables = &mut self.conflicts_by_table;
        if let Some(table) = loss.table
            && (tables.len() < TABLES_MAX || tables.contains_key(&table))
        {
            *tables.entry(table).or_default() += 1;
        }
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.logins += other.logins;
        self.logins_refused += other.logins_refused;
        self.logins_redirected += other.logins_redirected;
        self.sessions_moved += other.sessions_moved;
        self.commits += other.commits;
        self.convoys += other.convoys;
        self.convoyed += other.convoyed;
        self.lane_statements += other.lane_statements;
        self.lane_runs_ahead += other.lane_runs_ahead;
        self.lane_runs_in_vain += other.lane_runs_in_vain;
        for (reason, count) in &other.lane_fallbacks {
            *self.lane_fallbacks.entry(reason.clone()).or_default() += count;
        }
        for (cause, count) in &other.refusals {
            *self.refusals.entry(cause.clone()).or_default() += count;
        }
        self.retries += other.retries;
        for (&cause, count) in &other.aborts {
            *self.aborts.entry(cause).or_default() += count;
        }
        for (table, count) in &other.conflicts_by_table {
            *self.conflicts_by_table.entry(table.clone()).or_default() += count;
        }
        for (&stage, theirs) in &other.latency {
            let ours = self.latency.entry(stage).or_default();
            ours.counts.iter_mut().zip(theirs.counts).for_each(|(ours, theirs)| *ours += theirs);
            ours.sum_micros += theirs.sum_micros;
        }
        self.pool.backends += other.pool.backends;
        self.pool.idle += other.pool.idle;
        self.pool.pinned += other.pool.pinned;
        self.pool.exiting += other.pool.exiting;
        self.pool.lanes += other.pool.lanes;
        self.pool.in_lanes += other.pool.in_lanes;
        self.pool.queued += other.pool.queued;
        self.pool.committing += other.pool.committing;
    }
}
