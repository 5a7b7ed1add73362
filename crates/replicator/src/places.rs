//! A place at the head of some rows' queues, for a transaction that has yet to begin.
//! See `crates/locks/README.md`.

use std::sync::Arc;

use interlock_link::{
    Lock, LockAnswer, LockAsk, LockMode, LockRelease, LockRequest, LockScope, WaitPolicy,
};
use interlock_writeset::{Key, LockOwner};

use crate::locks::answer;
use crate::state::{Shared, next_ticket};

/// Nobody else is granted its rows, until it is dropped or the backend that it is lent to takes them.
pub struct Place {
    shared: Arc<Shared>,
    owner: LockOwner,
}

impl Place {
    /// Gives nothing if it would close a deadlock, or if this member does not serve.
    pub(crate) async fn take(shared: &Arc<Shared>, rows: &[Key]) -> Option<Self> {
        let owner = LockOwner { pid: 0, serial: next_ticket().0 };
        let locks = rows.iter().map(|&key| Lock { key, mode: LockMode::Place }).collect();
        let (scope, policy) = (LockScope::Transaction, WaitPolicy::Block);
        let request = LockRequest { owner, number: 0, scope, policy, locks };
        // Made before the wait, so that giving that up leaves the queue.
        let place = Self { shared: shared.clone(), owner };
        let answer = answer(shared, LockAsk::Acquire { request, timeout: None }).await;
        matches!(answer, LockAnswer::Granted(_)).then_some(place)
    }

    /// Must come before that backend asks for any lock.
    pub fn lend(&self, pid: i32) {
        self.shared.locks.with(|proxy| proxy.lend(self.owner, pid));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (owner, scope) = (self.owner, LockScope::Transaction);
        let release = LockRelease { owner, scope, requests: 0..=0, is_barrier: false };
        self.shared.locks.with(|proxy| proxy.release(release));
    }
}
