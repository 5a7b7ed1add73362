//! Gets a table for a job that has committed, and whose replay has failed before.
//!
//! PostgreSQL fails a request at once if a reader waits to write behind a lock that the asker holds or has
//! borrowed. Readers that retry are back before the next try, so they are kept out while the others go.

use pgrx::pg_sys::{self, AccessExclusiveLock, Oid};

use crate::pg::{compat, deputy, lock_queue};

/// Takes the strongest lock on these tables, where only clients and the deputy are in the way.
pub fn lock(tables: impl IntoIterator<Item = Oid>) {
    for table in tables.into_iter().filter(|&it| compat::seize_lock(it, AccessExclusiveLock, false))
    {
        // The member rolls back whomever a commit waits for.
        let holders = compat::lock_holders(table, AccessExclusiveLock);
        holders.into_iter().for_each(compat::LockHolder::await_end);
        let left = lock_queue::holders(&lock_queue::relation_tag(table), AccessExclusiveLock as _);
        // SAFETY: the lock is held, and a transaction is running.
        unsafe {
            match left.iter().all(|&it| it == deputy::pid()) {
                true => pg_sys::AcceptInvalidationMessages(),
                false => pg_sys::UnlockRelationOid(table, AccessExclusiveLock as _),
            }
        }
    }
}
