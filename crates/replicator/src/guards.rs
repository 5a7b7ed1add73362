//! Guards for the two ways in which a transaction can improve its chances: a turn and a fence.
//! Each ends when it is dropped. Proposals keep their order, so the end is logged after the start.

use std::sync::Arc;

use bytes::Bytes;
use interlock_writeset::{FenceId, Key};

use crate::CommitError;
use crate::command::{Command, Reply, Ticket};
use crate::shared::{Shared, next_ticket};

/// This member's contenders for one row. While one of them is in the queue, others have to wait
/// anyway, and join when it leaves. A round of their own would be in the way of the holder's.
#[derive(Default)]
pub struct Contenders {
    count: usize,
    joining: Vec<Bytes>,
}

/// The right to be the next to try for a hot row. Others take it away after about 100 ms.
pub struct Turn {
    shared: Arc<Shared>,
    key: Key,
    ticket: Ticket,
    contended: bool,
}

impl Turn {
    pub(crate) async fn take(shared: &Arc<Shared>, key: Key) -> Result<Self, CommitError> {
        let ticket = next_ticket();
        let (join, reply) = shared.enroll(ticket, Command::JoinQueue(key)).await?;
        {
            let mut contenders = shared.contenders.lock();
            let own = contenders.entry(key).or_default();
            own.count += 1;
            if own.count == 1 { shared.peer.propose(join) } else { own.joining.push(join) }
        }
        // Made before the wait, so that giving that up leaves the queue.
        let mut turn = Self { shared: shared.clone(), key, ticket, contended: false };
        turn.contended = reply.await.map_err(|_| CommitError::Unknown)? == Reply::Waited;
        Ok(turn)
    }

    /// Whether others were ahead in the queue, which shows that the row is still hot.
    pub fn contended(&self) -> bool {
        self.contended
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut contenders = self.shared.contenders.lock();
        let own = contenders.get_mut(&self.key).expect("every turn is counted");
        own.joining.drain(..).for_each(|join| self.shared.peer.propose(join));
        self.shared.announce(Command::LeaveQueue(self.key, self.ticket));
        own.count -= 1;
        if own.count == 0 {
            contenders.remove(&self.key);
        }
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
