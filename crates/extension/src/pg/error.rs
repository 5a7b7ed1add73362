//! Errors in PostgreSQL's voice.

use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{PgLogLevel, PgSqlErrorCode, pg_sys};

use crate::pg::sys::unguarded::{errcode, errfinish, errmsg_internal, errstart};

/// Refuses what cannot be replicated, with `0A000`.
#[track_caller]
pub fn refuse(message: impl Into<String>, hint: impl Into<String>) -> ! {
    let code = PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED;
    raise(ErrorReport::new(code, message.into(), "interlock").set_hint(hint.into()))
}

/// Raises an error that needs no more than a code and a message.
#[track_caller]
pub fn fail(code: PgSqlErrorCode, message: impl Into<String>) -> ! {
    raise(ErrorReport::new(code, message.into(), "interlock"))
}

/// Like [`fail`], for the error of a function that we replace, which PostgreSQL's own would give too.
/// The gateway does not take it for a failure by the group.
#[track_caller]
pub fn fail_as_postgresql(code: PgSqlErrorCode, message: impl Into<String>) -> ! {
    raise(ErrorReport::new(code, message.into(), "interlock_stand_in"))
}

pub fn raise(report: ErrorReport) -> ! {
    report.report(PgLogLevel::ERROR);
    unreachable!("an error does not return")
}

/// Packs a SQLSTATE as PostgreSQL's `MAKE_SQLSTATE` does.
pub fn sqlstate(code: &str) -> i32 {
    code.bytes().rev().fold(0, |packed, c| packed << 6 | i32::from(c.wrapping_sub(b'0') & 0x3f))
}

/// Who hears of an error.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    ClientAndLog,
    Client,
    Nobody,
}

/// Raises an error with any SQLSTATE, by a jump that runs no destructor.
///
/// # Safety
/// No frame between here and the nearest PostgreSQL handler may own anything that needs dropping.
pub unsafe fn jump(code: i32, message: &std::ffi::CStr, audience: Audience) {
    use std::ffi::c_int;
    // SAFETY: this is the expansion of `ereport(ERROR, ...)`.
    unsafe {
        // `errstart` decides who will hear, from these two.
        let before = (pg_sys::log_min_messages, pg_sys::whereToSendOutput);
        if audience != Audience::ClientAndLog {
            pg_sys::log_min_messages = PgLogLevel::PANIC as c_int;
        }
        if audience == Audience::Nobody {
            pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
        }
        // What is not logged is no failure, so `exit_on_error` must not make it fatal.
        let exits_on_error = pg_sys::ExitOnAnyError;
        pg_sys::ExitOnAnyError &= audience == Audience::ClientAndLog;
        errstart(PgLogLevel::ERROR as c_int, std::ptr::null());
        pg_sys::ExitOnAnyError = exits_on_error;
        (pg_sys::log_min_messages, pg_sys::whereToSendOutput) = before;
        errcode(code);
        errmsg_internal(c"%s".as_ptr(), message.as_ptr());
        errfinish(c"error.rs".as_ptr(), 0, c"interlock".as_ptr());
    }
}

/// Raises an error whose SQLSTATE is known only as text, such as one that the member answered.
pub fn fail_with(code: &str, message: &str) -> ! {
    let message = std::ffi::CString::new(message).unwrap_or_default();
    // SAFETY: the boundary catches the jump at once and unwinds from there.
    unsafe {
        pgrx::pg_sys::ffi::pg_guard_ffi_boundary(|| {
            jump(sqlstate(code), &message, Audience::ClientAndLog)
        })
    };
    unreachable!("an error does not return")
}
