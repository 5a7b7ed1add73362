//! Guards for the two ways in which a transaction can improve its chances: a turn and a fence.
//! Each ends when it is dropped. Proposals keep their order, so the end is logged after the start.

use std::sync::{Arc, Weak};

use interlock_peer::Vigil;
use interlock_writeset::{FenceId, Key};
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::CommitError;
use crate::command::Command;
use crate::shared::Shared;

/// The right to be the next on this member to try for a hot row. All contenders are on the row's
/// owner, so its queue needs no log.
pub struct Turn {
    shared: Arc<Shared>,
    _place: OwnedMutexGuard<()>,
    contended: bool,
}

/// A queue lives for as long as someone is in it.
pub type Queues = FxHashMap<Key, Weak<Mutex<()>>>;

impl Turn {
    pub(crate) async fn take(
        shared: &Arc<Shared>,
        key: Key,
        _place: usize,
    ) -> Result<Self, CommitError> {
        let queue = {
            let mut queues = shared.queues.lock();
            queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
                let queue = Arc::default();
                queues.retain(|_, queue| queue.strong_count() > 0);
                queues.insert(key, Arc::downgrade(&queue));
                queue
            })
        };
        Ok(match queue.clone().try_lock_owned() {
            Ok(place) => Self { shared: shared.clone(), _place: place, contended: false },
            Err(_) => {
                Self { shared: shared.clone(), _place: queue.lock_owned().await, contended: true }
            }
        })
    }

    /// Whether others were ahead in the queue, which shows that the row is still hot.
    pub fn contended(&self) -> bool {
        self.contended
    }

    /// Keeps the caller's thread awake, and those that its commit will pass through.
    pub fn hurry(&self, own: &Vigil) {
        if self.contended {
            [own, self.shared.peer.vigil(), &self.shared.vigil].into_iter().for_each(Vigil::call);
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
