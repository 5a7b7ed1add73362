//! Empties a backend's caches of the catalog after a schema change was cut short in it.
//!
//! At the end of each command PostgreSQL shows that command's changes to its caches. If it is
//! canceled on the way, its abort does not take them back. After a `VACUUM FULL pg_class` the backend
//! then reads and writes a file that is gone. Our appliers cancel such statements by themselves, and
//! the backend goes on to serve other clients.

use std::ffi::c_int;

use pgrx::PgLogLevel;
use pgrx::PgSqlErrorCode::{
    ERRCODE_LOCK_NOT_AVAILABLE, ERRCODE_OUT_OF_MEMORY, ERRCODE_QUERY_CANCELED,
    ERRCODE_T_R_DEADLOCK_DETECTED,
};
use pgrx::pg_sys::{self, NodeTag};

use crate::pg::backend::Local;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Caches {
    Untouched,
    /// The transaction may have written a catalog.
    Changing,
    InDoubt,
}

static CACHES: Local<Caches> = Local::new(Caches::Untouched);

pub fn before_utility(tag: NodeTag) {
    use NodeTag::*;
    // What these run comes here by itself.
    let is_plain = matches!(tag, T_CallStmt | T_DoStmt | T_ExecuteStmt | T_ExplainStmt)
        || matches!(tag, T_TransactionStmt | T_VariableSetStmt | T_VariableShowStmt | T_LockStmt)
        || matches!(tag, T_CopyStmt | T_DeclareCursorStmt | T_FetchStmt | T_NotifyStmt);
    if !is_plain && CACHES.get() == Caches::Untouched {
        CACHES.set(Caches::Changing);
    }
}

/// Only these errors can strike a look at the catalog.
pub fn on_uncaught_error(code: c_int) {
    let waits = [ERRCODE_LOCK_NOT_AVAILABLE, ERRCODE_T_R_DEADLOCK_DETECTED];
    let mut codes = [ERRCODE_QUERY_CANCELED, ERRCODE_OUT_OF_MEMORY].into_iter().chain(waits);
    if codes.any(|it| it as c_int == code) {
        on_unknown_error();
    }
}

/// PostgreSQL tells us only of errors that it logs, and a superuser's session can turn that off.
fn are_errors_heard() -> bool {
    // SAFETY: a plain global.
    let level = unsafe { pg_sys::log_min_messages };
    // For the server's log, `LOG` ranks above `ERROR`.
    level <= PgLogLevel::ERROR as c_int && level != PgLogLevel::LOG as c_int
}

/// There may have been an error, as when a subtransaction is rolled back, and we do not hear which.
pub fn on_unknown_error() {
    if CACHES.get() == Caches::Changing {
        CACHES.set(Caches::InDoubt);
    }
}

/// A transaction has ended. A statement that `goes_on`, as `VACUUM` does, may write catalogs in the next.
pub fn after_transaction(goes_on: bool) {
    if !are_errors_heard() {
        on_unknown_error();
    }
    if CACHES.get() == Caches::InDoubt {
        // SAFETY: PostgreSQL does the same whenever a backend has missed too many invalidations, and
        // has just processed those of the transaction in this same state.
        unsafe { pg_sys::InvalidateSystemCaches() };
    }
    let is_changing = goes_on && CACHES.get() != Caches::Untouched;
    CACHES.set(if is_changing { Caches::Changing } else { Caches::Untouched });
}
