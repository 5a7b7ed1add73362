//! Fences and gates, by which a running schema change or large batch keeps others from starving it.
//!
//! [`Fence`] is the guard that a transaction's own member holds. `gates` and `early_workers` take and
//! keep its table locks on every member. Which write sets a fence turns away is up to the certifier.

mod early_workers;
mod gates;

use std::sync::Arc;
use std::time::Duration;

pub use early_workers::EarlyWorkers;
pub use gates::{FenceEvent, GateWaits};
use interlock_certifier::FenceChange;
use interlock_link::GateSpec;
use interlock_writeset::{FenceId, Key};

use crate::command::{CommandReply, GateCommand, LogCommand};
use crate::state::ReplicatorState;
use crate::{CommitError, JobError};

/// Keeps other write sets off some keys, until the verdict on a write set that names it.
/// Dropping it lifts the fence. Proposals keep their order, so that is logged after it was raised.
pub struct Fence {
    shared: Arc<ReplicatorState>,
    id: FenceId,
}

impl Fence {
    pub(crate) fn new(shared: &Arc<ReplicatorState>, id: FenceId) -> Self {
        Self { shared: shared.clone(), id }
    }

    pub fn id(&self) -> FenceId {
        self.id
    }

    /// Puts `keys` behind the fence, and waits until all that came before is visible here.
    pub async fn enclose(&self, keys: Vec<Key>) -> Result<(), CommitError> {
        self.shared.submit(LogCommand::Fence(self.id, FenceChange::Extend(keys))).await.map(drop)
    }

    /// Waits until a gate on every member has these table locks.
    pub(crate) async fn close_gates(
        &self,
        gate: GateSpec<'_>,
        timeout: Option<Duration>,
    ) -> Result<(), CommitError> {
        let error = tokio::select! {
            reply = self.shared.submit(LogCommand::Gate(self.id, GateCommand::Close(gate))) => match reply {
                Ok(CommandReply::Aborted(error)) => CommitError::Aborted(error),
                Ok(_) => return Ok(()),
                Err(error) => error,
            },
            deadlock = self.shared.locks.deadlock_of(Some(self.id.key())) => deadlock.into(),
            () = tokio::time::sleep(timeout.unwrap_or_default()), if timeout.is_some() => {
                JobError::lock_timeout(None).into()
            }
        };
        // Narrowing it by no keys opens the gates.
        self.release(Vec::new());
        Err(error)
    }

    /// Takes `keys` out from behind the fence.
    pub fn release(&self, keys: Vec<Key>) {
        self.shared.propose_unanswered(LogCommand::Fence(self.id, FenceChange::Narrow(keys)));
    }
}

impl Drop for Fence {
    fn drop(&mut self) {
        self.shared.propose_unanswered(LogCommand::Fence(self.id, FenceChange::Lift));
    }
}
