//! Has `statement_timeout` cover the waits that a group adds to a commit.
//!
//! PostgreSQL stops that timer before it commits, since its own commits wait for no other transaction.

use pgrx::pg_sys;

use crate::pg::sys::{self, TimeoutId::STATEMENT_TIMEOUT};

/// Runs what may wait. Past the client's last portal, that gets a whole `statement_timeout` of its own.
pub fn limit<R>(wait: impl FnOnce() -> R) -> R {
    struct Stop;
    impl Drop for Stop {
        fn drop(&mut self) {
            // SAFETY: the timer was started below, and a cancel that it has caused comes too late.
            unsafe {
                sys::disable_timeout(STATEMENT_TIMEOUT, true);
                if sys::get_timeout_indicator(STATEMENT_TIMEOUT, true) {
                    pg_sys::QueryCancelPending = 0;
                }
            }
        }
    }
    // SAFETY: plain globals, and every client's backend has registered this timer.
    let _stop = unsafe {
        let is_needed = pg_sys::StatementTimeout > 0
            && crate::pg::settings::is_client()
            && pg_sys::ActivePortal.is_null()
            && !sys::get_timeout_active(STATEMENT_TIMEOUT);
        is_needed.then(|| {
            sys::enable_timeout_after(STATEMENT_TIMEOUT, pg_sys::StatementTimeout);
            Stop
        })
    };
    wait()
}
