//! The guard of a fence, which lifts it when it is dropped. Proposals keep their order, so the end is
//! logged after the start.

use std::sync::Arc;

use interlock_writeset::{FenceId, Key};

use crate::CommitError;
use crate::command::Command;
use crate::state::Shared;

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
        self.shared.guarded_fences.lock().insert(self.id);
        self.shared.submit(Command::RaiseFence(self.id, keys)).await.map(drop)
    }

    /// Takes `keys` out from behind the fence.
    pub fn release(&self, keys: Vec<Key>) {
        self.shared.announce(Command::NarrowFence(self.id, keys));
    }
}

impl Drop for Fence {
    fn drop(&mut self) {
        self.shared.guarded_fences.lock().remove(&self.id);
        self.shared.announce(Command::LiftFence(self.id));
    }
}
