//! Locks that a member takes in the group's table itself, and not for one of its backends.

use std::sync::Arc;
use std::time::Duration;

use interlock_link::{Lock, LockAnswer, LockAsk, LockRelease, LockRequest, LockScope, WaitPolicy};
use interlock_writeset::LockOwner;

use super::requests::answer;
use crate::state::{Shared, next_ticket};

/// They are held until it is dropped.
pub struct OwnLocks {
    pub shared: Arc<Shared>,
    pub owner: LockOwner,
}

impl OwnLocks {
    /// It must be made before any wait, so that giving that up leaves the queue.
    pub fn new(shared: &Arc<Shared>) -> Self {
        Self { shared: shared.clone(), owner: LockOwner { pid: 0, serial: next_ticket().0 } }
    }

    /// Returns false after `timeout`, if it would close a deadlock, or if this member does not serve.
    pub async fn take(&self, number: u64, locks: Vec<Lock>, timeout: Option<Duration>) -> bool {
        let (scope, policy) = (LockScope::Transaction, WaitPolicy::Block);
        let request = LockRequest::new(self.owner, number, scope, policy, locks);
        matches!(
            answer(&self.shared, LockAsk::Acquire { request, timeout, log_after: None }).await,
            LockAnswer::Granted(_)
        )
    }

    pub fn release(&self) -> LockRelease {
        let (owner, scope) = (self.owner, LockScope::Transaction);
        LockRelease { owner, scope, requests: 0..=u64::MAX, is_barrier: false }
    }
}

impl Drop for OwnLocks {
    fn drop(&mut self) {
        self.shared.locks.with(|proxy| proxy.release(self.release()));
    }
}
