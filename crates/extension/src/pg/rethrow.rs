//! Lets PostgreSQL's errors pass through our hooks unchanged.
//!
//! pgrx turns an error into a panic and back, and keeps only its message, detail and hint. The
//! position, the context, the names of the constraint and column, and any SQLSTATE that an
//! application made up would be lost. So the original is set aside, and thrown again.

use std::ffi::c_void;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::ptr::null_mut;

use pgrx::PgSqlErrorCode::*;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::panic::{CaughtError, pgrx_extern_c_guard};
use pgrx::pg_sys::{self, ErrorData};

use crate::pg::backend::Local;
use crate::pg::sys::unguarded::{
    CopyErrorData, FreeErrorData, ReThrowError, geterrcode, pg_re_throw,
};

/// The last error that left [`call`]. It is freed when the next one does.
static LAST: Local<*mut ErrorData> = Local::new(null_mut());
/// No hook has thrown it again yet.
static IS_PASSING: Local<bool> = Local::new(false);

/// Puts PostgreSQL's error handlers back as they were, when it is dropped.
///
/// pgrx does that only after it has copied an error. If it has no memory for the copy, it unwinds with
/// its own handler still in place, and the next error would jump into a frame that is gone.
struct Handlers(*mut pg_sys::sigjmp_buf, *mut pg_sys::ErrorContextCallback);

impl Handlers {
    fn save() -> Self {
        // SAFETY: plain globals.
        unsafe { Self(pg_sys::PG_exception_stack, pg_sys::error_context_stack) }
    }
}

impl Drop for Handlers {
    fn drop(&mut self) {
        // SAFETY: they belong to frames outside the one that saved them.
        unsafe { (pg_sys::PG_exception_stack, pg_sys::error_context_stack) = (self.0, self.1) };
    }
}

/// Calls into PostgreSQL from within [`hook`]. An error unwinds our frames as usual.
///
/// # Safety
/// `function` only calls a C function, not one of pgrx's wrappers, and owns nothing to drop.
pub unsafe fn call<R>(function: impl FnOnce() -> R) -> R {
    let _handlers = Handlers::save();
    // SAFETY: this is `PG_TRY` with a handler that throws again. No frame that a jump skips owns
    // anything, and the boundary around them restores PostgreSQL's stacks.
    unsafe {
        pg_guard_ffi_boundary(|| {
            let (outer, mut result) = (pg_sys::PG_exception_stack, None);
            cee_scape::call_with_sigsetjmp(false, |buffer| {
                pg_sys::PG_exception_stack = std::ptr::from_ref(buffer).cast_mut().cast();
                result = Some(function());
                0
            });
            pg_sys::PG_exception_stack = outer;
            result.unwrap_or_else(|| {
                pg_sys::CurrentMemoryContext = pg_sys::TopMemoryContext;
                let (copy, former) = (CopyErrorData(), LAST.get());
                LAST.set(copy);
                IS_PASSING.set(true);
                if !former.is_null() {
                    FreeErrorData(former);
                }
                pg_re_throw()
            })
        })
    }
}

/// Like [`call`], but an error about a value or a number of rows, as of a division by zero, is returned for [`throw`].
/// Not so if it came with a page locked, which only the abort can unlock.
///
/// # Safety
/// As for [`call`]. The transaction or its savepoint must fail before the caller's query ends, so that nothing leaks.
pub unsafe fn catch_data_error<R>(function: impl FnOnce() -> R) -> Result<R, *mut ErrorData> {
    /// Runs as an error is raised. The count is reset before any handler does.
    unsafe extern "C-unwind" fn look(has_lock: *mut c_void) {
        // SAFETY: that is the argument below. Each light lock holds interrupts off.
        unsafe { has_lock.cast::<bool>().write_volatile(pg_sys::InterruptHoldoffCount > 0) };
    }
    // SAFETY: this is `PG_TRY`, with a handler that copies the error to the caller's memory or throws again.
    unsafe {
        call(|| {
            let (outer, previous) = (pg_sys::PG_exception_stack, pg_sys::error_context_stack);
            let (memory, mut result, mut has_lock) = (pg_sys::CurrentMemoryContext, None, true);
            let arg = (&raw mut has_lock).cast();
            let mut context = pg_sys::ErrorContextCallback { previous, callback: Some(look), arg };
            pg_sys::error_context_stack = &raw mut context;
            cee_scape::call_with_sigsetjmp(false, |buffer| {
                pg_sys::PG_exception_stack = std::ptr::from_ref(buffer).cast_mut().cast();
                result = Some(function());
                0
            });
            (pg_sys::PG_exception_stack, pg_sys::error_context_stack) = (outer, previous);
            result.ok_or_else(|| {
                pg_sys::CurrentMemoryContext = memory;
                if arg.cast::<bool>().read_volatile() || !is_about_data(geterrcode()) {
                    pg_re_throw();
                }
                let error = CopyErrorData();
                pg_sys::FlushErrorState();
                error
            })
        })
    }
}

/// Whether a built-in function raises this code about an argument: a wrong value, name, unit or size. An error about
/// the server's state could have come at any point, as could one about the depth of the stack.
fn is_about_data(code: i32) -> bool {
    const CLASS: i32 = (1 << 12) - 1;
    let classes = [
        ERRCODE_FEATURE_NOT_SUPPORTED,
        ERRCODE_CARDINALITY_VIOLATION,
        ERRCODE_DATA_EXCEPTION,
        ERRCODE_INVALID_CATALOG_NAME,
        ERRCODE_INVALID_SCHEMA_NAME,
        ERRCODE_SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION,
        ERRCODE_PROGRAM_LIMIT_EXCEEDED,
    ];
    classes.map(|it| it as i32).contains(&(code & CLASS))
        && code != ERRCODE_STATEMENT_TOO_COMPLEX as i32
}

/// Raises an error that [`catch_data_error`] has returned.
///
/// # Safety
/// Its memory is still there, and this is within [`hook`].
pub unsafe fn throw(error: *mut ErrorData) -> ! {
    // SAFETY: as the caller promises.
    unsafe { call(|| ReThrowError(error)) }
}

/// The body of a hook, in place of `#[pg_guard]`.
///
/// # Safety
/// This is the outermost Rust frame, and its caller owns nothing to drop.
pub unsafe fn hook<R>(body: impl FnOnce() -> R) -> R {
    let body = || {
        let _handlers = Handlers::save();
        body()
    };
    // SAFETY: as the caller promises; all that `body` owned has been dropped before the throw.
    unsafe {
        let result = pgrx_extern_c_guard(|| match catch_unwind(AssertUnwindSafe(body)) {
            Ok(result) => Some(result),
            Err(panic) if panic.downcast_ref().is_some_and(is_last) => None,
            Err(panic) => resume_unwind(panic),
        });
        result.unwrap_or_else(|| ReThrowError(LAST.get()))
    }
}

/// A hook may have handled that error, and met another in a call that sets none aside.
fn is_last(caught: &CaughtError) -> bool {
    let CaughtError::PostgresError(report) = caught else { return false };
    // SAFETY: the copy and its strings live until the next is made.
    let message = unsafe {
        let last = LAST.get().as_ref().filter(|last| !last.message.is_null());
        last.map(|last| std::ffi::CStr::from_ptr(last.message).to_string_lossy())
    };
    IS_PASSING.with(std::mem::take) && message.is_some_and(|message| message == report.message())
}
