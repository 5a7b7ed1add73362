//! Gets a table for a job that has committed, and whose replay has failed before.
//!
//! PostgreSQL fails a request at once if a reader waits to write behind a lock that the asker holds or has
//! borrowed. Readers that retry are back before the next try, so they are kept out while the others go.

use pgrx::pg_sys::{self, AccessExclusiveLock, Oid};

use crate::pg::{compat, deputy};

/// Takes the strongest lock on those of these tables that the deputy holds, if only clients are in the way.
pub fn lock(tables: impl IntoIterator<Item = Oid>) {
    for table in tables.into_iter().filter(|&it| deputy::holds(it)) {
        if compat::seize_lock(table, AccessExclusiveLock, false) {
            // The member rolls back whomever a commit waits for.
            let holders = compat::lock_holders(table, AccessExclusiveLock);
            holders.into_iter().for_each(compat::LockHolder::await_end);
            deputy::lock_past(table, AccessExclusiveLock);
            // SAFETY: it was seized above.
            unsafe { pg_sys::UnlockRelationOid(table, AccessExclusiveLock as _) };
        }
    }
}
