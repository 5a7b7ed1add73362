//! Keeps one client's `statement_timeout` from failing the adoption of the next.
//!
//! PostgreSQL starts that timer for the FunctionCall that changes the session, while the backend still
//! has the former client's settings. If it expired before the call could stop it, the new client would
//! lose its connection. So a cancel is ignored from the start of a FunctionCall until it turns out
//! to be a client's own. So is `transaction_timeout`, which would end the backend.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use pgrx::pg_sys;

use crate::pg::compat;
use crate::pg::sys;

/// `interlock.open_session` and `interlock.adopt`, as `sql/90-attach.sql` numbers them.
const SESSION_FUNCTIONS: [u32; 2] = [16001, 16002];

/// Whether the running transaction has called any other function. A signal handler reads it.
static HAS_CALLED_ANOTHER: AtomicBool = AtomicBool::new(false);

/// Installs the handler that ignores those cancels. Call it when the gateway first uses this
/// backend.
pub fn shield_adoptions() {
    compat::set_signal_handler(libc::SIGINT, on_cancel);
    compat::exempt_from_transaction_timeout(may_be_adopting);
}

/// Whether the backend is in a FunctionCall that may change its session.
fn may_be_adopting() -> bool {
    // SAFETY: the status entry is null only at exit.
    let status = unsafe { pg_sys::MyBEEntry.as_ref() };
    status.is_some_and(|it| it.st_state == pg_sys::BackendState::STATE_FASTPATH)
        && !HAS_CALLED_ANOTHER.load(Relaxed)
}

/// Passes a cancel on to PostgreSQL, unless the backend may be changing its session.
///
/// # Safety
/// Only a backend's own thread may take the signal.
unsafe extern "C-unwind" fn on_cancel(signal: c_int) {
    if !may_be_adopting() {
        // SAFETY: it is the handler that we replaced.
        unsafe { sys::unguarded::StatementCancelHandler(signal) };
    }
}

/// Lets cancels through again once a FunctionCall turns out to be a client's own.
pub fn before_function(function: pg_sys::Oid) {
    if !SESSION_FUNCTIONS.contains(&function.to_u32()) {
        HAS_CALLED_ANOTHER.store(true, Relaxed);
    }
}

/// Stops the former client's timers.
pub fn disarm() {
    compat::stop_transaction_timer();
    // SAFETY: the timer is that client's, and so is a cancel that it has caused.
    unsafe {
        if pg_sys::StatementTimeout > 0 {
            sys::disable_timeout(sys::TimeoutId::STATEMENT_TIMEOUT, false);
            pg_sys::QueryCancelPending = 0;
        }
    }
}

/// Ignores cancels again from the start of the next FunctionCall.
pub fn after_transaction() {
    HAS_CALLED_ANOTHER.store(false, Relaxed);
}
