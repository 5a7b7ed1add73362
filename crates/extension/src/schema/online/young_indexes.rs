//! Keeps a cached plan from reading an index with a snapshot that is older than the index.
//!
//! A member [marks an index valid](super::index::set_valid) without waiting for old snapshots, and the planner
//! withholds it from those. But a backend that has made a plan may then take on another's older snapshot.

use pgrx::pg_sys::{self, TransactionId};

use crate::pg::backend::{Local, pointers};
use crate::pg::catalog;

/// The latest transaction that made such an index valid, of those that a cached plan may use.
static YOUNGEST: Local<Option<TransactionId>> = Local::new(None);

/// # Safety
/// The planner has just listed the table's indexes, and has them locked.
pub unsafe fn before_planning(table: &pg_sys::RelOptInfo) {
    // SAFETY: as the caller promises. An open index has its row of `pg_index`.
    unsafe {
        let listed = pointers::<pg_sys::IndexOptInfo>(table.indexlist).map(|it| &*it);
        for listed in listed.filter(|it| !it.hypothetical) {
            let index = catalog::open(listed.indexoid, pg_sys::NoLock);
            if (*index.rd_index).indcheckxmin {
                let writer = pg_sys::htup::HeapTupleHeaderGetXmin((*index.rd_indextuple).t_data);
                if YOUNGEST.get().is_none_or(|it| pg_sys::TransactionIdPrecedes(it, writer)) {
                    YOUNGEST.set(Some(writer));
                }
            }
        }
    }
}

/// The transaction has taken on a snapshot from elsewhere. Drops all plans if the planner would now withhold one of their indexes.
pub fn after_import() {
    // SAFETY: it compares ids as the planner does, and plans may be dropped at any time.
    unsafe {
        if YOUNGEST
            .get()
            .is_some_and(|it| !pg_sys::TransactionIdPrecedes(it, pg_sys::TransactionXmin))
        {
            YOUNGEST.set(None);
            pg_sys::ResetPlanCache();
        }
    }
}
