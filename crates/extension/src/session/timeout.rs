//! Keeps one client's `statement_timeout` from failing the adoption of the next.
//!
//! PostgreSQL starts that timer for the FunctionCall that changes the session, while the backend still
//! has the former client's settings. If it expired before the call could stop it, the new client would
//! lose its connection. So a cancel is ignored from the start of a FunctionCall until it turns out
//! to be a client's own.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use pgrx::pg_sys;

use super::unbound;
use crate::compat;

/// `interlock.open_session` and `interlock.adopt`, as `sql/30-session.sql` numbers them.
const SESSION_FUNCTIONS: [u32; 2] = [16001, 16002];

/// Whether the running transaction has called any other function. A signal handler reads it.
static HAS_CALLED_ANOTHER: AtomicBool = AtomicBool::new(false);

/// The gateway holds this backend from now on.
pub fn shield_adoptions() {
    compat::set_signal_handler(libc::SIGINT, on_cancel);
}

unsafe extern "C-unwind" fn on_cancel(signal: c_int) {
    unsafe extern "C-unwind" {
        fn StatementCancelHandler(signal: c_int);
    }
    // SAFETY: the status entry is null only at exit, and that handler is the one we replaced.
    unsafe {
        let is_function_call = pg_sys::MyBEEntry
            .as_ref()
            .is_some_and(|it| it.st_state == pg_sys::BackendState::STATE_FASTPATH);
        if !is_function_call || HAS_CALLED_ANOTHER.load(Relaxed) {
            StatementCancelHandler(signal);
        }
    }
}

pub fn before_function(function: pg_sys::Oid) {
    if !SESSION_FUNCTIONS.contains(&function.to_u32()) {
        HAS_CALLED_ANOTHER.store(true, Relaxed);
    }
}

/// Stops the former client's timer.
pub fn disarm() {
    // SAFETY: the timer is that client's, and so is a cancel that it has caused.
    unsafe {
        if pg_sys::StatementTimeout > 0 {
            unbound::disable_timeout(unbound::STATEMENT_TIMEOUT, false);
            pg_sys::QueryCancelPending = 0;
        }
    }
}

pub fn after_transaction() {
    HAS_CALLED_ANOTHER.store(false, Relaxed);
}
