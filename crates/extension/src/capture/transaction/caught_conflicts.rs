//! Fails a transaction that has caught a conflict.
//!
//! A program written for READ COMMITTED never meets `40001`. If its savepoint or its
//! `EXCEPTION WHEN others` swallows one, it would commit without the write that PostgreSQL would
//! have made. That goes for an optimistic transaction too. Any other at REPEATABLE READ knows what
//! PostgreSQL's own error means, and may go on. But ours
//! also come where PostgreSQL has none, as after a rival that only locked the row.
//!
//! No program expects a member to refuse a draw, a lock or a barrier while it is cut off. So that
//! counts as a conflict at every level.

use std::ffi::c_void;
use std::ptr::null_mut;

use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, ErrorContextCallback, PLpgSQL_plugin};
use pgrx::{PgSqlErrorCode, pg_guard};

use crate::data::sandbox;
use crate::pg::backend::{Local, text};
use crate::pg::compiled::plugin;
use crate::pg::error::raise;
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::is_client;

/// After this many, the transaction is taken to be retrying in a loop, which cannot succeed under
/// the same snapshot. Before that a handler may run, and may roll back and start afresh.
const CAUGHT_MAX: u32 = 100;

/// Conflicts that the transaction has met within subtransactions.
static CAUGHT: PerTransaction<u32> = PerTransaction::new(0);

/// The running statement has caught a `40001`, of which its client knows nothing.
static IS_UNTOLD: PerTransaction<bool> = PerTransaction::new(false);

/// Who else is told of each error within a subtransaction, while it is being reported.
pub static ON_CATCHABLE_ERROR: Local<unsafe fn()> = Local::new(|| ());

/// May turn such an error into a conflict, and returns whether it has.
pub static RECODE_CATCHABLE_ERROR: Local<unsafe fn() -> bool> = Local::new(|| false);

static mut LISTENER: ErrorContextCallback =
    ErrorContextCallback { previous: null_mut(), callback: Some(on_error), arg: null_mut() };

// SAFETY: it holds only optional function pointers.
static mut LOOP_BREAKER: PLpgSQL_plugin =
    PLpgSQL_plugin { stmt_beg: Some(before_statement), ..unsafe { std::mem::zeroed() } };

/// The plugin that [`LOOP_BREAKER`] has replaced until the transaction ends.
static REPLACED: Local<Option<*mut c_void>> = Local::new(None);

/// Listens for errors from now on. A subtransaction is starting.
///
/// PostgreSQL has no hook for an error that is caught, but it asks the whole stack of context
/// callbacks about each. At the bottom of that stack ours survives until an error reaches the client,
/// and the `ROLLBACK TO` after that starts a subtransaction again.
pub fn listen() {
    if !is_client() {
        return;
    }
    // SAFETY: each entry lives in a frame that is still running, or is ours.
    unsafe {
        let mut link = &raw mut pg_sys::error_context_stack;
        while !(*link).is_null() && *link != &raw mut LISTENER {
            link = &raw mut (**link).previous;
        }
        *link = &raw mut LISTENER;
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn on_error(_argument: *mut c_void) {
    // SAFETY: an error is being reported.
    let is_conflict = unsafe {
        pg_sys::IsSubTransaction() && {
            ON_CATCHABLE_ERROR.get()();
            RECODE_CATCHABLE_ERROR.get()() || is_unexpected()
        }
    };
    if is_conflict {
        CAUGHT.with(|count| *count += 1);
        // SAFETY: likewise.
        let code = unsafe { pg_sys::geterrcode() };
        IS_UNTOLD
            .with(|it| *it |= code == PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE as i32);
    }
    if CAUGHT.get() >= CAUGHT_MAX && REPLACED.get().is_none() {
        // SAFETY: PL/pgSQL reads the variable before each statement.
        REPLACED.set(Some(unsafe { plugin().replace((&raw mut LOOP_BREAKER).cast()) }));
    }
}

/// Whether the error is one that PostgreSQL would not have given.
///
/// # Safety
/// An error is being reported, within a transaction.
unsafe fn is_unexpected() -> bool {
    use PgSqlErrorCode::*;
    // SAFETY: as the caller promises. The copy must not be made in the error's own context.
    let is_raised_by = |routine: &str| unsafe {
        let context = pg_sys::MemoryContextSwitchTo(pg_sys::CurTransactionContext);
        let error = &*pg_sys::CopyErrorData();
        pg_sys::MemoryContextSwitchTo(context);
        !error.funcname.is_null() && text(error.funcname) == routine
    };
    // SAFETY: likewise.
    match unsafe { pg_sys::geterrcode() }.into() {
        // A `RAISE` is the program's own doing, and would have happened in PostgreSQL too.
        ERRCODE_T_R_SERIALIZATION_FAILURE => {
            is_raised_by("interlock")
                || (isolation::is_read_committed() || isolation::is_optimistic())
                    && !is_raised_by("exec_stmt_raise")
        }
        ERRCODE_READ_ONLY_SQL_TRANSACTION | ERRCODE_CANNOT_CONNECT_NOW => {
            !sandbox::is_read_only() && is_raised_by("interlock")
        }
        _ => false,
    }
}

/// Fails every statement, those of handlers and loops too, so that the error reaches the client.
#[pg_guard]
unsafe extern "C-unwind" fn before_statement(
    _function: *mut pg_sys::PLpgSQL_execstate,
    _statement: *mut pg_sys::PLpgSQL_stmt,
) {
    check();
}

/// Raises `40001` if the transaction has caught a conflict.
pub fn check() {
    if CAUGHT.get() > 0 {
        let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
        let message = "could not serialize access due to concurrent update";
        let detail = "A savepoint or an exception block caught a conflict in this transaction, or a refusal by a member that was out of service.";
        let hint = "Retry the transaction.";
        raise(ErrorReport::new(code, message, "interlock").set_detail(detail).set_hint(hint));
    }
}

/// The client's statement is about to succeed. If it has caught a conflict it fails instead, so that the
/// `COMMIT` is not the first to tell.
pub fn before_success() {
    if IS_UNTOLD.get() {
        check();
    }
}

/// The client is getting an error.
pub fn on_uncaught_error() {
    IS_UNTOLD.set(false);
}

pub fn forget() {
    if let Some(replaced) = REPLACED.with(Option::take) {
        // SAFETY: the variable exists by now, so finding it cannot fail.
        unsafe { plugin().write(replaced) };
    }
}
