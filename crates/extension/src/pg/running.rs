//! Knows which query is running, since the heap's methods are not told.

use pgrx::pg_sys::{self, QueryDesc, SubTransactionId};

use crate::pg::backend::{Local, pointers};

/// Innermost last, each with the subtransaction in which it runs, and whether all its rows are wanted.
static QUERIES: Local<Vec<(*mut QueryDesc, SubTransactionId, bool)>> = Local::new(Vec::new());

/// Runs `query` by calling `execute`. An error may jump over this frame, which owns nothing.
pub fn around(query: *mut QueryDesc, is_exhaustive: bool, execute: impl FnOnce()) {
    // SAFETY: it only reads the state of the running transaction.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    QUERIES.with(|queries| queries.push((query, subtransaction, is_exhaustive)));
    execute();
    QUERIES.with(Vec::pop);
}

/// The innermost query, or null.
pub fn query() -> *mut QueryDesc {
    QUERIES.with(|queries| queries.last().map(|it| it.0).unwrap_or_default())
}

/// The outermost query, or null.
pub fn outermost_query() -> *mut QueryDesc {
    QUERIES.with(|queries| queries.first().map(|it| it.0).unwrap_or_default())
}

/// The innermost query, if it is run to its end.
pub fn exhaustive_query() -> Option<*mut QueryDesc> {
    QUERIES.with(|queries| queries.last().filter(|it| it.2).map(|it| it.0))
}

/// Forgets the queries that have failed with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    QUERIES.with(|queries| queries.retain(|it| it.1 < subtransaction));
}

/// Whether a query with these executor flags is the check or the action of a foreign key, and not a part of a trigger
/// that the action fires.
///
/// # Safety
/// `query` has a destination.
pub unsafe fn is_for_foreign_key(query: &QueryDesc, flags: i32) -> bool {
    // SAFETY: as the caller promises. PostgreSQL runs those queries in this way, and no others.
    unsafe {
        pg_sys::InNoForceRLSOperation()
            && flags & pg_sys::EXEC_FLAG_SKIP_TRIGGERS as i32 != 0
            && (*query.dest).mydest != pg_sys::CommandDest::DestSQLFunction
    }
}

/// Whether a plan calls a function that is not built in.
pub fn calls_users_function(plan: &pg_sys::PlannedStmt) -> bool {
    const FUNCTIONS: i32 = pg_sys::SysCacheIdentifier::PROCOID as i32;
    // SAFETY: that is what the list holds. Only such functions are among a plan's dependencies.
    unsafe {
        pointers::<pg_sys::PlanInvalItem>(plan.invalItems).any(|it| (*it).cacheId == FUNCTIONS)
    }
}

/// Whether a trigger's function is running, at any depth.
pub fn is_in_trigger() -> bool {
    // SAFETY: the function takes no arguments, and returns an integer.
    let depth = unsafe { pgrx::direct_function_call::<i32>(pg_sys::pg_trigger_depth, &[]) };
    depth > Some(0)
}
