//! Keeps `transaction_timeout`, which ends a backend, to the client that has set it. There is none before 17.

#[cfg(not(pg_before = "17"))]
use {crate::pg::sys, pgrx::pg_sys, std::ffi::c_int};

/// Turns it off for one of the member's own processes, whatever the server or the database has set.
pub fn turn_off_transaction_timeout() {
    // SAFETY: both are C strings. A worker has no user yet, so one is named.
    #[cfg(not(pg_before = "17"))]
    unsafe {
        pg_sys::set_config_option_ext(
            c"transaction_timeout".as_ptr(),
            c"0".as_ptr(),
            pg_sys::GucContext::PGC_USERSET,
            pg_sys::GucSource::PGC_S_CLIENT,
            pg_sys::BOOTSTRAP_SUPERUSERID.into(),
            pg_sys::GucAction::GUC_ACTION_SET,
            true,
            0,
            false,
        );
    }
}

/// Stops the timer of `transaction_timeout`, and forgets that it has expired. There is none before 17.
pub fn stop_transaction_timer() {
    // SAFETY: it may be stopped at any time.
    #[cfg(not(pg_before = "17"))]
    unsafe {
        if pg_sys::TransactionTimeout > 0 {
            sys::disable_timeout(sys::TimeoutId::TRANSACTION_TIMEOUT, false);
            pg_sys::TransactionTimeoutPending = 0;
        }
    }
}

/// Has this backend ignore `transaction_timeout` if it expires while `is_exempt` says so, which a signal
/// handler will ask.
#[cfg_attr(pg_before = "17", expect(unused_variables))]
pub fn exempt_from_transaction_timeout(is_exempt: fn() -> bool) {
    #[cfg(not(pg_before = "17"))]
    {
        type Handler = unsafe extern "C" fn(c_int);
        static CHAIN: std::sync::OnceLock<(Handler, fn() -> bool)> = std::sync::OnceLock::new();
        unsafe extern "C" fn on_alarm(signal: c_int) {
            let Some(&(former, is_exempt)) = CHAIN.get() else { return };
            // SAFETY: it is PostgreSQL's handler for this signal, which runs the timers that are due.
            unsafe {
                former(signal);
                if is_exempt() {
                    pg_sys::TransactionTimeoutPending = 0;
                }
            }
        }
        // SAFETY: every backend has such a handler. It is private, and `pqsignal` would forget it.
        unsafe {
            let mut action = std::mem::zeroed::<libc::sigaction>();
            libc::sigaction(libc::SIGALRM, std::ptr::null(), &mut action);
            let former = std::mem::transmute::<usize, Handler>(action.sa_sigaction);
            if CHAIN.set((former, is_exempt)).is_ok() {
                action.sa_sigaction = on_alarm as Handler as usize;
                libc::sigaction(libc::SIGALRM, &action, std::ptr::null_mut());
            }
        }
    }
}
