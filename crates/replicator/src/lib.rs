//! Follows the log: certifies it, applies it to PostgreSQL, and answers those who wait on it.
//!
//! Nobody is answered before their position is visible in this member's PostgreSQL, and no member
//! skips a commit unless the log voids it: a replicator that cannot go on says why. It reads the log only as
//! fast as PostgreSQL takes it, so a backlog stays on disk.
//!
//! One [`Replicator`] serves one life of PostgreSQL. A restarted PostgreSQL may have forgotten its
//! last commits, so nothing that was known about the previous life is carried over.
//!
//! Start reading at `commit.rs`. The decisions are in `state_machine`, `apply::schedule`,
//! `jobs::{open_jobs, coordinator, throttle}`, `voiding::rule` and `flow::{monitor, pace, quorum_rtt}`,
//! which do no I/O. `README.md` lists the files, and has the argument.

#![forbid(unsafe_code)]

mod apply;
mod backend_rpc;
mod checkpoint;
mod command;
mod commit;
mod config;
mod error;
mod fences;
mod flow;
mod format;
mod freshness;
mod history;
mod in_flight;
mod jobs;
mod locks;
#[cfg(feature = "next-release")]
mod next_release;
mod postgres;
mod postgres_versions;
mod state;
mod state_machine;
mod stats;
mod tasks;
mod timeline;
mod unapplied;
mod voiding;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub use apply::{BatchRecord, CommitContent, RecordedCommit};
use bytes::Bytes;
pub use checkpoint::{check_checkpoint_format, checkpoint_index, install_checkpoint};
pub use commit::CommitGuards;
pub use config::{FormatHook, Hooks, MarkHook, PreemptHook, ReplicatorConfig, RpcHook};
pub use error::{CommitError, Failure, Unavailable};
pub use fences::Fence;
pub use flow::ServiceState;
pub use format::{FORMATS, upgrade_sql};
use interlock_link::RPC_SOCKET_NAME;
pub use interlock_peer::BusyPoll;
use interlock_peer::{Index, Peer};
use interlock_writeset::{
    FenceId, FormatVersion, HeldLocks, Key, MemberId, Outcome, Position, Reserver, TransactionId,
};
pub use jobs::{JobError, JobStatus, Vote};
pub use locks::{KeptLocks, Turn, Undecided};
pub use postgres_versions::{PostgresVersion, PostgresVersions};
pub use stats::{MemberProgress, ReplicatorCounters, SlowApplier, Stats};
use tokio::sync::{mpsc, oneshot};
pub use unapplied::count_unapplied;
pub use voiding::{Crashes, StuckCommit, VoidError};

use crate::command::{CommandReply, LogCommand};
use crate::locks::GroupLocks;
use crate::state::ReplicatorState;

/// A handle on a member's replicator. Its clones share all state. See `commit.rs` for its commits.
#[derive(Clone)]
pub struct Replicator {
    shared: Arc<ReplicatorState>,
    checkpoints: mpsc::Sender<checkpoint::CheckpointRequest>,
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
        let rpcs = backend_rpc::listen(&config.socket_dir, RPC_SOCKET_NAME)?;
        let (locks, lock_notes) = GroupLocks::new(config.member, peer.clone());
        let (machine_requests, machine_receiver) = mpsc::channel(1);
        let shared = Arc::new(ReplicatorState::new(config, peer, hooks, locks, machine_requests));
        let format = machine.format;
        shared.adopt_format(format)?;
        let (checkpoints, requests) = mpsc::channel(1);
        let replicator = Self { shared: shared.clone(), checkpoints };
        apply::start(shared.clone(), machine, machine_receiver, lock_notes).await?;
        shared.spawn(checkpoint::keep(shared.clone(), format, requests));
        shared.spawn(postgres_versions::keep_announced(shared.clone()));
        shared.spawn(history::keep(shared.clone()));
        shared.spawn(flow::control(shared.clone()));
        shared.spawn(flow::watch_quorum_rtt(shared.clone()));
        shared.spawn(backend_rpc::serve(replicator.clone(), rpcs));
        shared.spawn(locks::report_waits(shared.clone()));
        Ok(replicator)
    }

    /// Whether this member serves clients.
    pub fn service_state(&self) -> ServiceState {
        self.shared.service_state()
    }

    /// Whether clients that asked for local reads may read here: this PostgreSQL has passed
    /// everything that the member could have shown in an earlier life.
    pub fn readable(&self) -> bool {
        !matches!(self.service_state(), ServiceState::Recovering | ServiceState::Stopped)
    }

    /// Whether a snapshot taken now is within the staleness bound. If not, a transaction that did
    /// not ask for local reads must [`synchronize`](Self::synchronize) first.
    pub fn fresh(&self) -> bool {
        self.shared.fresh()
    }

    /// Whether every schema change that has been acknowledged is visible here, as far as can be known
    /// without a barrier.
    pub fn has_current_schema(&self) -> bool {
        self.shared.has_current_schema()
    }

    /// Waits until every commit acknowledged anywhere before this call is visible here.
    pub async fn synchronize(&self) -> Result<(), Unavailable> {
        tokio::select! {
            biased;
            service_state = self.shared.out_of_service() => Err(Unavailable(service_state)),
            () = self.shared.barrier() => Ok(()),
        }
    }

    /// Waits for a turn at the rows with these keys, one after the other. A snapshot taken then
    /// sees all earlier turns.
    pub async fn turn(&self, keys: &[Key]) -> Result<Turn, CommitError> {
        Turn::take(&self.shared, keys).await
    }

    /// Takes over the locks of a transaction that has been handed off, unless they are gone. If
    /// its write set is submitted, they are kept until the verdict at least.
    pub fn keep_locks(&self, held: HeldLocks) -> Option<KeptLocks> {
        self.shared.locks.keep(held).ok()
    }

    /// The process ids of this member's backends that wait for a lock in the group's lock table.
    pub fn lock_waiters(&self) -> Vec<i32> {
        self.shared.locks.waiting_pids()
    }

    /// Has other writers of a transaction's rows on this member wait until the result is dropped.
    pub fn keep_rows(&self, xid: u32) -> Undecided {
        self.shared.locks.hand_offs.begin(xid)
    }

    /// Lifts all the fences that this member has raised, and so opens their gates, and lets other
    /// strong lockers of those tables go. Their transactions go on under their claims alone.
    pub fn lift_fences(&self) {
        self.shared.locks.give_up_table_locks();
        for &(by, holder) in self.shared.reservations.borrow().iter() {
            if let Reserver::Fence(id) = by
                && holder == Some(self.shared.config.member)
            {
                drop(self.fence(id));
            }
        }
    }

    /// A fence around nothing yet. `id` must be drawn at random.
    pub fn fence(&self, id: FenceId) -> Fence {
        Fence::new(&self.shared, id)
    }

    /// Settles what became of a transaction. One that has not committed now never will.
    pub async fn outcome(&self, name: TransactionId) -> Result<Outcome, CommitError> {
        let CommandReply::Outcome(_, outcome) =
            self.shared.submit(LogCommand::Settle(name)).await?
        else {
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
        self.shared.submit(LogCommand::Heartbeat).await.map(drop)
    }

    /// Logs a mark, at which every member calls [`Hooks::mark`].
    pub async fn mark(&self, token: u64) -> Result<(), CommitError> {
        self.shared.submit(LogCommand::Mark(token)).await.map(drop)
    }

    /// Sends the gateway's report of its load to all other members. It may be lost.
    pub fn report_load(&self, report: Bytes) {
        self.shared.peer.tell(None, flow::LOAD_CHANNEL, report);
    }

    /// The other members' reports from now on. It replaces any earlier receiver.
    pub fn load_reports(&self) -> mpsc::Receiver<(MemberId, Bytes)> {
        self.shared.peer.listen(flow::LOAD_CHANNEL)
    }

    /// Caps the transactions applied each second. Zero lifts the cap.
    pub fn set_apply_rate(&self, per_second: u64) {
        self.shared.apply_rate.store(per_second, Relaxed);
    }

    /// What status and the metrics show of the replicator.
    pub fn stats(&self) -> Stats {
        Stats::gather(&self.shared)
    }

    /// The format that the log has reached, as far as it has been read. It may be used in messages.
    pub fn format(&self) -> FormatVersion {
        self.shared.format()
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
        answer.await.map_err(|_| Unavailable(ServiceState::Stopped))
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
