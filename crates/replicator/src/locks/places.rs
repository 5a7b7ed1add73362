//! A place at the head of some rows' queues, for a transaction that has yet to begin.
//! See `crates/locks/README.md`.

use std::sync::Arc;

use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock, LockMode};
use interlock_writeset::Key;

use super::own_locks::OwnLocks;
use crate::state::Shared;

/// Nobody else is granted its rows, until it is dropped or the backend that it is lent to takes them.
pub struct Place(OwnLocks);

impl Place {
    /// Gives nothing if it would close a deadlock, or if this member does not serve.
    pub(crate) async fn take(shared: &Arc<Shared>, rows: &[Key]) -> Option<Self> {
        let own = OwnLocks::new(shared);
        for (number, rows) in (0..).zip(rows.chunks(LOCKS_PER_REQUEST_MAX)) {
            let locks = rows.iter().map(|&key| Lock { key, mode: LockMode::Place }).collect();
            own.take(number, locks, None).await.then_some(())?;
        }
        Some(Self(own))
    }

    /// Must come before that backend asks for any lock.
    pub fn lend(&self, pid: i32) {
        self.0.shared.locks.with(|proxy| proxy.lend(self.0.owner, pid));
    }
}
