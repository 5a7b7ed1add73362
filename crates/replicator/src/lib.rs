//! Follows the log: certifies it, applies it to PostgreSQL, and answers those who wait on it.
//!
//! Nobody is answered before their position is visible in this member's PostgreSQL, and no member
//! skips a commit unless the log voids it: a replicator that cannot go on says why. It reads the log only as
//! fast as PostgreSQL takes it, so a backlog stays on disk.
//!
//! One [`Replicator`] serves one life of PostgreSQL. A restarted PostgreSQL may have forgotten its
//! last commits, so nothing that was known about the previous life is carried over.
//!
//! A write set goes in at `commit`, and its answer comes out of `apply`.
//!
//! The decisions are in `state_machine`, `jobs::{open_jobs, coordinator, throttle}`,
//! `apply::schedule` and `flow::{monitor, pace, quorum_rtt, cuts, fences}`, which do no I/O. `README.md` has the argument.

#![forbid(unsafe_code)]

mod apply;
mod backend_rpc;
mod checkpoint;
mod command;
mod commit;
mod config;
mod error;
mod flow;
mod format;
mod guards;
mod history;
mod job_waits;
mod jobs;
mod locks;
pub mod memory;
#[cfg(feature = "next-release")]
mod next_release;
mod patient_commit;
mod postgres;
mod recent_commits;
mod replica;
mod resubmission;
mod run_ahead;
mod sequences;
mod signals;
mod state;
mod state_machine;
mod stats;
mod timeline;
mod voiding;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use apply::{BatchRecord, CommitContent, RecordedCommit};
use bytes::Bytes;
pub use checkpoint::{checkpoint_index, checkpoint_sheds, install_checkpoint, last_logged_commit};
pub use config::{AskHook, Hooks, MarkHook, PreemptHook, ReplicatorConfig, SessionsHook};
pub use error::{CommitError, Failure, Unavailable};
pub use flow::{Aside, Standing};
pub use guards::Fence;
use interlock_link::ASK_SOCKET_NAME;
pub use interlock_link::Writes;
pub use interlock_peer::BusyPoll;
use interlock_peer::{Index, Peer};
use interlock_writeset::{
    FenceId, HeldLocks, Key, MemberId, Outcome, Position, TransactionId, WriteSet, codec,
};
pub use jobs::{JobError, JobStatus, Vote};
pub use locks::KeptLocks;
pub use locks::closed_tables::ClosedTables;
pub use locks::courier::batch_lock_requests;
pub use locks::hand_offs::Undecided;
pub use locks::lane_locks::{LaneLocks, Terms};
pub use locks::long_waits::LongWait;
pub use locks::places::Place;
pub use locks::turn::Turn;
pub use run_ahead::Lead;
pub use signals::{end_backend, signal_backend};
pub use stats::{Branch, MemberProgress, SlowApplier, Stats, Tally};
use tokio::sync::{mpsc, oneshot};
pub use voiding::{Crashes, Lives, StuckCommit, VoidError, tell_absence};

use crate::command::{Command, Reply};
use crate::locks::Locks;
use crate::state::Shared;

/// The newest format that this executable supports.
pub const FORMAT_NEWEST: u32 = interlock_writeset::FORMAT + cfg!(feature = "next-release") as u32;

/// Requests that may wait for the thread that certifies. Further ones wait for room.
const MACHINE_REQUESTS_MAX: usize = 256;

/// How long the news of losing to a fence is held back while that fence stands. A client that
/// retries at once would otherwise fill the log with losers.
const FENCE_PATIENCE: Duration = Duration::from_secs(1);

/// What one command may hold. A large transaction's rows and their claims travel apart from it.
const WRITE_SET_BYTES_MAX: usize = 64 << 20;

#[derive(Clone)]
pub struct Replicator {
    shared: Arc<Shared>,
    checkpoints: mpsc::Sender<checkpoint::Request>,
}

impl Replicator {
    /// Starts following the log from the last checkpoint. PostgreSQL must be accepting
    /// connections, and must have served no client yet.
    pub async fn start(
        config: ReplicatorConfig,
        peer: Peer,
        hooks: Hooks,
    ) -> Result<Self, Failure> {
        let machine = checkpoint::load(&config.dir, config.group).await?;
        let asks = backend_rpc::listen(&config.socket_dir, ASK_SOCKET_NAME)?;
        let (locks, lock_notes) = Locks::new(&config, peer.clone());
        let (machine_requests, requested) = mpsc::channel(MACHINE_REQUESTS_MAX);
        let shared = Arc::new(Shared::new(config, peer, hooks, locks, machine_requests));
        shared.format.store(machine.format(), Relaxed);
        let (checkpoints, requests) = mpsc::channel(1);
        let replicator = Self { shared: shared.clone(), checkpoints };
        apply::start(shared.clone(), machine, requested, lock_notes).await?;
        shared.spawn(checkpoint::keep(shared.clone(), requests));
        shared.spawn(history::keep(shared.clone()));
        shared.spawn(flow::control(shared.clone()));
        shared.spawn(flow::watch_quorum_rtt(shared.clone()));
        shared.spawn(flow::watch_leader(shared.clone()));
        shared.spawn(voiding::log_absences(shared.clone()));
        shared.spawn(voiding::prove_while_leading(shared.clone()));
        shared.spawn(backend_rpc::serve(replicator.clone(), asks));
        shared.spawn(locks::local_waits::answer_manager(shared.clone()));
        Ok(replicator)
    }

    pub fn standing(&self) -> Standing {
        self.shared.standing()
    }

    /// Whether this member is a replica, which takes no writes even while it is online.
    pub fn is_replica(&self) -> bool {
        self.shared.is_replica()
    }

    /// Waits until the member is not online, and says what it is instead.
    pub async fn out_of_service(&self) -> Standing {
        self.shared.out_of_service().await
    }

    /// Whether clients that asked for local reads may read here: this PostgreSQL has passed
    /// everything that the member could have shown in an earlier life.
    pub fn readable(&self) -> bool {
        !matches!(self.standing(), Standing::Recovering | Standing::Stopped)
    }

    /// Whether a snapshot taken now is within the staleness bound. If not, a transaction that did
    /// not ask for local reads must [`synchronize`](Self::synchronize) first.
    pub fn fresh(&self) -> bool {
        self.shared.fresh() && (self.shared.locks.has_tables() || self.is_replica())
    }

    /// Waits until every commit acknowledged anywhere before this call is visible here, and every table
    /// lock that was granted by then is held here, unless this is a replica.
    pub async fn synchronize(&self) -> Result<(), Unavailable> {
        let standing = self.standing();
        if standing != Standing::Online {
            return Err(Unavailable(standing));
        }
        loop {
            let caught_up = async {
                self.shared.barrier().await;
                self.shared.await_tables().await;
            };
            tokio::select! {
                biased;
                standing = self.shared.out_of_service() => {
                    if !Box::pin(flow::outlasts_hold_up(&self.shared)).await {
                        return Err(Unavailable(standing));
                    }
                }
                () = caught_up => return Ok(()),
            }
        }
    }

    /// Waits for a turn at the rows with these keys, one after the other. A snapshot taken then
    /// sees all earlier turns.
    pub async fn turn(&self, keys: &[Key]) -> Result<Turn, CommitError> {
        Turn::take(&self.shared, keys).await
    }

    /// Waits for a place at the rows with these keys, one after the other. A snapshot taken then sees
    /// all their earlier holders' commits.
    pub async fn place(&self, rows: &[Key]) -> Option<Place> {
        Place::take(&self.shared, rows).await
    }

    /// Takes over the locks of a transaction that has been handed off, unless they are gone. If
    /// its write set is submitted, they are kept until the verdict at least.
    pub fn keep_locks(&self, held: HeldLocks) -> Option<KeptLocks> {
        self.shared.locks.keep(held).ok()
    }

    /// Keeps all others from writing these tables or locking their rows, for a batch that has yet to begin.
    pub async fn close_tables(&self, tables: &[Key]) -> Option<ClosedTables> {
        ClosedTables::close(&self.shared, tables, None).await
    }

    /// Whether any transaction in the group has locked a row in the last few seconds.
    pub async fn has_row_lockers(&self) -> bool {
        self.shared.with_machine(|it| it.screening.is_on()).await == Some(true)
    }

    /// Has other writers of a transaction's rows on this member wait until the result is dropped.
    pub fn keep_rows(&self, xid: u32) -> Undecided {
        self.shared.locks.hand_offs.begin(xid)
    }

    /// A fence around nothing yet. `id` must be drawn at random.
    pub fn fence(&self, id: FenceId) -> Fence {
        Fence::new(&self.shared, id)
    }

    /// Settles what became of a transaction. One that has not committed now never will.
    pub async fn outcome(&self, name: TransactionId) -> Result<Outcome, CommitError> {
        let Reply::Outcome(_, outcome) = self.shared.submit(Command::Settle(name)).await? else {
            unreachable!("a question is answered with an outcome");
        };
        Ok(outcome)
    }

    /// Voids the commit that this member is stuck at, though a client may have been told that it
    /// committed. Returns how many commits were voided: those that saw it go too.
    pub async fn void(&self, position: Position) -> Result<usize, VoidError> {
        voiding::force(&self.shared, position).await
    }

    /// Commits nothing, and waits until that is applied here. Its [record](BatchRecord) follows those
    /// of all commits that were acknowledged before this call.
    pub async fn heartbeat(&self) -> Result<(), CommitError> {
        self.shared.submit(Command::Pulse).await.map(drop)
    }

    /// The timeline of the last entry that this member has read.
    pub fn timeline(&self) -> interlock_writeset::Timeline {
        *self.shared.timeline.lock()
    }

    /// The timelines that this member has seen lead to the present one, since its start.
    pub fn former_timelines(&self) -> Vec<interlock_writeset::Timeline> {
        self.shared.former_timelines.lock().clone()
    }

    /// The format that the group uses, as far as this member has read the log.
    pub fn format(&self) -> u32 {
        self.shared.format.load(Relaxed)
    }

    /// Has the group go on to `format`, and every member run `script` at that position. A member whose
    /// build lacks the format stops there.
    pub async fn raise_format(&self, format: u32, script: &str) -> Result<(), CommitError> {
        self.shared.submit(Command::RaiseFormat(format, script)).await.map(drop)
    }

    /// Logs a mark, at which every member calls [`Hooks::mark`].
    pub async fn mark(&self, token: u64) -> Result<(), CommitError> {
        self.shared.submit(Command::Mark(token)).await.map(drop)
    }

    /// Sends the gateway's report of its load to all other members. It may be lost.
    pub fn report_load(&self, report: Bytes) {
        self.shared.peer.tell(None, flow::LOAD_CHANNEL, report);
    }

    /// The other members' reports from now on. It replaces any earlier receiver.
    pub fn load_reports(&self) -> mpsc::Receiver<(MemberId, Bytes)> {
        self.shared.peer.listen(flow::LOAD_CHANNEL)
    }

    /// The group's other members, in service or not.
    pub fn others(&self) -> Vec<MemberId> {
        let members: Vec<_> =
            self.shared.peer.status().borrow().addresses.keys().copied().collect();
        members.into_iter().filter(|&id| id != self.shared.config.member).collect()
    }

    /// Sends a note about clients to another gateway. It may be lost.
    pub fn send_gateway_note(&self, to: MemberId, note: Bytes) {
        self.shared.peer.tell(Some(to), flow::GATEWAY_CHANNEL, note);
    }

    /// The other gateways' notes from now on. It replaces any earlier receiver.
    pub fn gateway_notes(&self) -> mpsc::Receiver<(MemberId, Bytes)> {
        self.shared.peer.listen(flow::GATEWAY_CHANNEL)
    }

    /// Caps the transactions applied each second. Zero lifts the cap.
    pub fn set_apply_rate(&self, per_second: u64) {
        self.shared.apply_rate.store(per_second, Relaxed);
    }

    /// Says whether PostgreSQL has stopped answering, so that nobody waits for this member's locks.
    pub fn set_unresponsive(&self, is_unresponsive: bool) {
        self.shared.is_unresponsive.store(is_unresponsive, Relaxed);
    }

    pub fn stats(&self) -> Stats {
        Stats::gather(&self.shared)
    }

    /// The last position at which this run has seen a replication slot made, lost or dropped. It may not be visible yet.
    pub fn slots_changed_at(&self) -> Position {
        Position(self.shared.slots_changed_at.load(Relaxed))
    }

    /// The last log entry that is wholly applied.
    pub fn applied_index(&self) -> Index {
        self.shared.applied.borrow().index
    }

    /// Takes a checkpoint, and returns the index after which it needs the log, and its bytes. Any
    /// copy of PostgreSQL's directory that is begun afterwards can follow the log from there.
    pub async fn checkpoint(&self) -> Result<(Index, Vec<u8>), Unavailable> {
        let (request, answer) = oneshot::channel();
        let _ = self.checkpoints.send(request).await;
        answer.await.map_err(|_| Unavailable(Standing::Stopped))
    }

    /// Whether nothing more is applied until the group has committed something.
    pub fn is_halted(&self) -> bool {
        self.shared.voiding.is_halted.load(Relaxed)
    }

    /// Whether a job is open whose changes the log does not keep.
    pub fn is_shedding(&self) -> bool {
        self.shared.jobs.borrow().iter().any(|job| job.source.is_shed())
    }

    /// Like [`checkpoint`](Self::checkpoint), but slower, and waits for nothing to be applied.
    pub async fn checkpoint_as_it_stands(&self) -> Result<(Index, Vec<u8>), Failure> {
        checkpoint::rebuild(&self.shared).await
    }

    /// Waits until the replicator stops, and says why.
    pub async fn failed(&self) -> Failure {
        self.shared.failed().await
    }

    /// Stops following the log. Commits in flight end with an unknown outcome.
    pub async fn stop(&self) {
        self.shared.fail(Failure::Stopped);
        self.shared.finished().await;
    }
}

/// Makes sure that every member can read a write set. One that none can would stop them all.
fn decode(write_set: &[u8]) -> Result<WriteSet<'_>, CommitError> {
    if write_set.len() > WRITE_SET_BYTES_MAX {
        return Err(CommitError::TooLarge);
    }
    codec::decode(write_set).map_err(|_| CommitError::Malformed)
}
