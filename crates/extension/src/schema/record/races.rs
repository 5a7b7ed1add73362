//! PostgreSQL locks only part of what a schema change reads. When another change commits beside it,
//! it may fail with an internal error, such as "cache lookup failed". Such a statement has merely
//! lost a race, so it gets the SQLSTATE that says to try again.

use std::ffi::{c_int, c_void};

use pgrx::{PgSqlErrorCode, pg_sys};

use crate::data::position;
use crate::pg::backend::text;
use crate::pg::sys::unguarded::{errcode, geterrcode};

/// Runs a statement. An internal error of PostgreSQL's becomes `40001` if a schema change has committed meanwhile.
pub fn as_conflicts(run: impl FnOnce()) {
    struct Restore(*mut pg_sys::ErrorContextCallback);
    impl Drop for Restore {
        fn drop(&mut self) {
            // SAFETY: a plain global.
            unsafe { pg_sys::error_context_stack = self.0 };
        }
    }
    let mut changes_before = position::schema_changes();
    // SAFETY: the callback and its argument outlive their place on the stack of contexts.
    unsafe {
        let (previous, arg) = (pg_sys::error_context_stack, (&raw mut changes_before).cast());
        let mut context = pg_sys::ErrorContextCallback { previous, callback: Some(recode), arg };
        let _restore = Restore(previous);
        pg_sys::error_context_stack = &raw mut context;
        run();
    }
}

/// # Safety
/// PostgreSQL is finishing a report, and `changes_before` points to a `u64`.
unsafe extern "C-unwind" fn recode(changes_before: *mut c_void) {
    // SAFETY: as the caller promises.
    unsafe {
        if geterrcode() == PgSqlErrorCode::ERRCODE_INTERNAL_ERROR as c_int
            && position::schema_changes() != *changes_before.cast::<u64>()
            && is_postgresqls()
        {
            errcode(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE as c_int);
        }
    }
}

/// Whether the error comes neither from our own code nor from a user's `RAISE`.
///
/// # Safety
/// PostgreSQL is finishing a report, in a transaction.
unsafe fn is_postgresqls() -> bool {
    // SAFETY: a copy must not be made in the context of errors. It goes with the transaction.
    unsafe {
        let outer = pg_sys::MemoryContextSwitchTo(pg_sys::CurTransactionContext);
        let error = &*pg_sys::CopyErrorData();
        pg_sys::MemoryContextSwitchTo(outer);
        let [file, function] =
            [error.filename, error.funcname].map(|it| it.as_ref().map(|_| text(it)));
        !file.is_some_and(|it| it.ends_with(".rs")) && function != Some("exec_stmt_raise")
    }
}
