//! Knows which query is running, since the heap's methods are not told.

use pgrx::pg_sys::{self, QueryDesc, SubTransactionId};

use crate::pg::backend::Local;

/// Innermost last, each with the subtransaction in which it runs.
static QUERIES: Local<Vec<(*mut QueryDesc, SubTransactionId)>> = Local::new(Vec::new());

/// Runs `query` by calling `execute`. An error may jump over this frame, which owns nothing.
pub fn around(query: *mut QueryDesc, execute: impl FnOnce()) {
    // SAFETY: it only reads the state of the running transaction.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    QUERIES.with(|queries| queries.push((query, subtransaction)));
    execute();
    QUERIES.with(Vec::pop);
}

/// The innermost query, or null.
pub fn query() -> *mut QueryDesc {
    QUERIES.with(|queries| queries.last().map(|it| it.0).unwrap_or_default())
}

/// Forgets the queries that have failed with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    QUERIES.with(|queries| queries.retain(|it| it.1 < subtransaction));
}
