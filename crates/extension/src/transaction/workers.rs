//! Keeps a client's query away from parallel workers if it calls a function that may run queries.
//!
//! The rules for a snapshot go by the tables that the transaction has used, and the leader would
//! never hear of those that such a function reads in a worker.

use pgrx::pg_sys::{self, Oid};

use crate::backend::Local;
use crate::schema::catalog::{self, C_LANGUAGE};

/// How often the executor has readied a function that may run queries.
static READIED: Local<u64> = Local::new(0);

/// Whether this backend has ever started a parallel plan. Until then nothing is counted.
static IS_COUNTING: Local<bool> = Local::new(false);

/// PostgreSQL's own functions that run queries are not parallel safe.
pub fn before_function(function: Oid) {
    let only_computes = || {
        catalog::function(function).is_some_and(|it| {
            it.prolang == C_LANGUAGE && it.provolatile as u8 == pg_sys::PROVOLATILE_IMMUTABLE
        })
    };
    if IS_COUNTING.get() && function.to_u32() >= pg_sys::FirstNormalObjectId && !only_computes() {
        READIED.with(|count| *count += 1);
    }
}

/// Returns the count so far, if the plan has workers.
pub fn before_start(plan: &pg_sys::PlannedStmt) -> Option<u64> {
    plan.parallelModeNeeded.then(|| {
        IS_COUNTING.set(true);
        READIED.get()
    })
}

/// # Safety
/// The executor has just started `query`, for which [`before_start`] returned `before`.
pub unsafe fn after_start(query: &mut pg_sys::QueryDesc, before: u64) {
    if READIED.get() == before {
        return;
    }
    // SAFETY: the plan may be a cached one, so the query gets its own head of it, which lives as long as
    // the query. Without parallel mode, the leader runs the whole plan itself.
    unsafe {
        let home = pgrx::PgMemoryContexts::of(std::ptr::from_mut(query).cast());
        let home = home.expect("PostgreSQL has allocated the query").value();
        let serial = pg_sys::MemoryContextAlloc(home, size_of::<pg_sys::PlannedStmt>()).cast();
        std::ptr::write(
            serial,
            pg_sys::PlannedStmt { parallelModeNeeded: false, ..*query.plannedstmt },
        );
        query.plannedstmt = serial;
    }
}
