//! Makes the queries behind a foreign key read the transaction's snapshot.
//!
//! At REPEATABLE READ some of them read the newest rows instead: the search for a parent's children,
//! and for a child's partitioned parent. Their answer could then contradict what the transaction
//! reads next, which never happens at READ COMMITTED. The key holds without them, because a commit
//! that the snapshot misses conflicts with the transaction's claims, as one on another member does.

use pgrx::pg_sys;

use crate::pg::isolation;
use crate::pg::settings::is_client;

/// Gives such a query the snapshot that it was to compare its rows with. No other query has one.
///
/// # Safety
/// `query` has not been started.
pub unsafe fn read_own_snapshot(query: &mut pg_sys::QueryDesc) {
    if query.crosscheck_snapshot.is_null()
        || !is_client()
        || !isolation::stands_in_for_read_committed()
    {
        return;
    }
    // SAFETY: SPI has pushed the query's snapshot, and pops whichever is active when it is done.
    unsafe {
        let command = (*query.snapshot).curcid;
        pg_sys::UnregisterSnapshot(query.snapshot);
        pg_sys::PopActiveSnapshot();
        pg_sys::PushCopiedSnapshot(query.crosscheck_snapshot);
        (*pg_sys::GetActiveSnapshot()).curcid = command;
        query.snapshot = pg_sys::RegisterSnapshot(pg_sys::GetActiveSnapshot());
    }
}
