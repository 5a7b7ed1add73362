//! Workers that are opened on a job's origin before the job is prepared, to take over its table
//! locks from the client's backend. See `extension/src/schema/claims/lock_transfer.rs`.
//!
//! This is only for progress. If there is no such worker at the trial, a new one queues for the locks.

use std::sync::{Arc, OnceLock, Weak};

use interlock_link::HeldTables;
use interlock_writeset::{FenceId, Position, WriteSet, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::job_session::WorkerBackend;
use super::worker::Workshop;
use crate::Failure;
use crate::postgres::Event;

/// Each takes a backend. Further jobs go without.
const EARLY_WORKERS_MAX: usize = 8;

/// Asks an early worker's task for its backend. Dropping it rolls that worker back.
type Claimant = oneshot::Sender<oneshot::Sender<WorkerBackend>>;

/// Each goes by the fence of its job, and ends with that fence's guard at the latest.
#[derive(Default)]
pub struct EarlyWorkers {
    pub workshop: OnceLock<Weak<Workshop>>,
    waiting: Mutex<FxHashMap<FenceId, Claimant>>,
}

impl EarlyWorkers {
    /// Opens a worker, and returns once it has the locks or has failed.
    pub async fn open(&self, fence: FenceId, held: &HeldTables) {
        let has_room = self.waiting.lock().len() < EARLY_WORKERS_MAX;
        let Some(workshop) = self.workshop.get().and_then(Weak::upgrade).filter(|_| has_room)
        else {
            return;
        };
        let Ok(Some(mut backend)) = take_over(&workshop, held).await else { return };
        let (claimant, claimed) = oneshot::channel();
        self.waiting.lock().insert(fence, claimant);
        workshop.shared.spawn(async move {
            tokio::select! {
                biased;
                () = backend.lost() => {}
                claimed = claimed => drop(claimed.map(|trial| trial.send(backend))),
            }
            Ok(())
        });
    }

    /// The backend that holds the locks of the job with this write set, if there still is one.
    pub async fn claim(&self, write_set: &[u8]) -> Option<WorkerBackend> {
        if self.waiting.lock().is_empty() {
            return None;
        }
        let fence = codec::decode::<WriteSet>(write_set).ok()?.fence?;
        let (trial, backend) = oneshot::channel();
        self.waiting.lock().remove(&fence)?.send(trial).ok()?;
        backend.await.ok()
    }

    pub fn discard(&self, fence: FenceId) {
        self.waiting.lock().remove(&fence);
    }
}

async fn take_over(
    workshop: &Arc<Workshop>,
    held: &HeldTables,
) -> Result<Option<WorkerBackend>, Failure> {
    // Its job has no place in the log yet, so it gives way to every applier and every trial.
    let mut backend = WorkerBackend::begin(workshop, Position::FUTURE).await?;
    let connection = backend.connection();
    connection.call("SELECT interlock.take_over_locks($1)", &codec::encode(held)).await?;
    loop {
        match connection.next().await? {
            Event::Ready => return Ok(Some(backend)),
            Event::Error(_) => return Ok(None),
            Event::Report(_) | Event::Value(_) => {}
        }
    }
}
