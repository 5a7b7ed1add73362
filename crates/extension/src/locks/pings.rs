//! Checks a holder's locks before a reply that no statement has led to.
//!
//! Drivers test a connection with an empty query, and a program takes the answer to mean that its
//! open transaction still has its locks. Neither that nor a fast-path call passes any hook. Outside
//! a block, the commit that follows makes the check.

use std::ffi::{c_char, c_int};

use pgrx::PgSqlErrorCode::ERRCODE_ADMIN_SHUTDOWN;
use pgrx::pg_sys::panic::pgrx_extern_c_guard;
use pgrx::{ereport, pg_sys};

use crate::pg::backend::Local;
use crate::pg::sys::{PQcommMethods, PqCommMethods};

const EMPTY_QUERY_RESPONSE: u8 = b'I';
const FUNCTION_CALL_RESPONSE: u8 = b'V';
const COMMAND_COMPLETE: u8 = b'C';
const PORTAL_SUSPENDED: u8 = b's';
const READY_FOR_QUERY: u8 = b'Z';

/// PostgreSQL's methods as they were before the wrapper.
static SOCKET: Local<*const PQcommMethods> = Local::new(std::ptr::null());

static WHEN_READY: Local<fn()> = Local::new(|| {});
static WHEN_FINISHED: Local<fn()> = Local::new(|| {});
static WHEN_ANSWERED: Local<fn()> = Local::new(|| {});

/// `when_ready` is called before each ReadyForQuery, and must raise no error. `when_answered` follows
/// the last reply to each statement. `when_finished` is like the first, and also precedes each CommandComplete.
pub fn install(when_ready: fn(), when_answered: fn(), when_finished: fn()) {
    WHEN_FINISHED.set(when_finished);
    WHEN_ANSWERED.set(when_answered);
    WHEN_READY.set(when_ready);
    // SAFETY: the methods are static, and the postmaster has one thread.
    unsafe {
        SOCKET.set(PqCommMethods);
        PqCommMethods =
            Box::leak(Box::new(PQcommMethods { putmessage: Some(putmessage), ..*PqCommMethods }));
    }
}

unsafe extern "C-unwind" fn putmessage(kind: c_char, body: *const c_char, length: usize) -> c_int {
    // SAFETY: these are the caller's arguments, and this frame owns nothing. PostgreSQL sends both
    // replies where an error may be raised.
    unsafe {
        if matches!(kind as u8, EMPTY_QUERY_RESPONSE | FUNCTION_CALL_RESPONSE) {
            pgrx_extern_c_guard(|| before_reply(kind as u8));
        }
        if matches!(kind as u8, COMMAND_COMPLETE | READY_FOR_QUERY) {
            WHEN_FINISHED.get()();
        }
        if kind as u8 == READY_FOR_QUERY {
            WHEN_READY.get()();
        }
        let status =
            (*SOCKET.get()).putmessage.expect("every connection has one")(kind, body, length);
        if matches!(kind as u8, COMMAND_COMPLETE | PORTAL_SUSPENDED) {
            pgrx_extern_c_guard(WHEN_ANSWERED.get());
        }
        status
    }
}

fn before_reply(kind: u8) {
    // SAFETY: these only read the transaction's state.
    if unsafe { !pg_sys::IsTransactionBlock() || !pg_sys::IsTransactionState() } {
        return;
    }
    if kind == FUNCTION_CALL_RESPONSE {
        super::before_statement(false);
    } else if super::is_any_lost(true) {
        // A ping fails in no other way on PostgreSQL, so a driver may ignore a mere error.
        let message = "terminating connection because its locks were lost";
        ereport!(FATAL, ERRCODE_ADMIN_SHUTDOWN, message, "This member lost touch with its group.");
    }
}
