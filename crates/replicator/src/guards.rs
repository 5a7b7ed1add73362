//! Guards for the two ways in which a transaction can improve its chances: a turn and a fence.
//! Each ends when it is dropped. Proposals keep their order, so the end is logged after the start.

use std::sync::Arc;

use interlock_writeset::{FenceId, Key};

use crate::CommitError;
use crate::command::{Command, Reply, Ticket};
use crate::shared::{Shared, next_ticket};

/// The right to be the next to try for a hot row. Others take it away after about 100 ms.
pub struct Turn {
    shared: Arc<Shared>,
    key: Key,
    ticket: Ticket,
    contended: bool,
}

impl Turn {
    pub(crate) async fn take(shared: &Arc<Shared>, key: Key) -> Result<Self, CommitError> {
        // Made first, so that giving up the wait leaves the queue.
        let mut turn =
            Self { shared: shared.clone(), key, ticket: next_ticket(), contended: false };
        let reply = shared.propose(turn.ticket, Command::JoinQueue(key)).await?.await;
        turn.contended = reply.map_err(|_| CommitError::Unknown)? == Reply::Waited;
        Ok(turn)
    }

    pub fn key(&self) -> Key {
        self.key
    }

    /// Whether others were ahead in the queue, which shows that the row is still hot.
    pub fn contended(&self) -> bool {
        self.contended
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.shared.announce(Command::LeaveQueue(self.key, self.ticket));
    }
}

/// Keeps other write sets off some keys, until the verdict on a write set that names it.
pub struct Fence {
    shared: Arc<Shared>,
    id: FenceId,
}

impl Fence {
    pub(crate) fn new(shared: &Arc<Shared>, id: FenceId) -> Self {
        Self { shared: shared.clone(), id }
    }

    pub fn id(&self) -> FenceId {
        self.id
    }

    /// Puts `keys` behind the fence, and waits until all that came before is visible here.
    pub async fn enclose(&self, keys: Vec<Key>) -> Result<(), CommitError> {
        self.shared.submit(Command::RaiseFence(self.id, keys)).await.map(drop)
    }
}

impl Drop for Fence {
    fn drop(&mut self) {
        self.shared.announce(Command::LiftFence(self.id));
    }
}
