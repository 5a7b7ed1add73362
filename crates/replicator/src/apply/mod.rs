//! Turns the log into commits in PostgreSQL, on a thread of its own.
//!
//! An ordinary commit passes through `apply_loop`, `schedule` and `applier`, in that order.
//! `blockers` deals with a backend that holds a lock which an applier needs. `failed_batch` and
//! `voids` deal with a commit that cannot be applied, and `side_effects` with locks, fences and jobs.

mod applier;
mod apply_loop;
mod blockers;
mod failed_batch;
mod rate_limit;
mod record;
mod schedule;
mod side_effects;
mod voids;

use std::sync::Arc;

pub use applier::Retries;
pub use blockers::{Blockers, KnownBlockers, Precedence, WorkerRegistration, end_backend};
use interlock_link::LOCK_SOCKET_NAME;
use interlock_peer::{Priority, make_real_time};
pub use record::{BatchRecord, CommitContent, RecordedCommit, now_micros};
pub use schedule::{ApplyTask, ApplyWork, ScheduledBatch};
use tokio::sync::{mpsc, oneshot};
pub use voids::confirmation_of;

use self::apply_loop::ApplyLoop;
use crate::locks::NoteInbox;
use crate::state::ReplicatorState;
use crate::state_machine::StateMachine;
use crate::{Failure, backend_rpc};

/// Requests for a copy of the state machine as it stands between two entries.
pub type StateMachineRequests = mpsc::Receiver<oneshot::Sender<StateMachine>>;

/// Starts the thread, and returns once it has checked that PostgreSQL is not behind `machine`.
pub async fn start(
    shared: Arc<ReplicatorState>,
    machine: StateMachine,
    requested: StateMachineRequests,
    lock_notes: NoteInbox,
) -> Result<(), Failure> {
    let (ready, started) = oneshot::channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(|error| Failure::Start(error.to_string()))?;
    let follow = shared.supervise({
        let shared = shared.clone();
        async move {
            make_real_time(&shared.config.real_time_cores, Priority::Replicator);
            tokio::spawn(shared.busy_poll.run());
            // Grants are decided on this thread, and others wait while one is on its way.
            let lock_rpcs = backend_rpc::listen(&shared.config.socket_dir, LOCK_SOCKET_NAME)?;
            shared.spawn(crate::locks::serve(shared.clone(), lock_rpcs));
            let apply_loop = ApplyLoop::connect(shared, machine, lock_notes).await?;
            let _ = ready.send(());
            apply_loop.run(requested).await
        }
    });
    std::thread::Builder::new()
        .name("replicator".into())
        .spawn(move || runtime.block_on(follow))
        .map_err(|error| Failure::Start(error.to_string()))?;
    match started.await {
        Ok(()) => Ok(()),
        Err(_) => Err(shared.failed().await),
    }
}
