//! Cancels a user's function that takes too long, in a way that it cannot catch.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pgrx::pg_sys;

use crate::pg::backend::Local;
use crate::pg::sys;

static TIMER: Local<Option<sys::TimeoutId::Type>> = Local::new(None);

/// A signal handler sets it.
static HAS_PASSED: AtomicBool = AtomicBool::new(false);

/// Runs `run`, which raises `57014` if it has not ended in time. Calls do not nest.
pub fn within<R>(limit: Duration, run: impl FnOnce() -> R) -> R {
    struct Clear;
    impl Drop for Clear {
        fn drop(&mut self) {
            clear();
        }
    }
    set(limit);
    let _clear = Clear;
    run()
}

/// Cancels whatever runs when that time has passed, until [`clear`].
pub fn set(limit: Duration) {
    // SAFETY: the handler only sets flags.
    unsafe {
        let register = || sys::RegisterTimeout(sys::TimeoutId::USER_TIMEOUT, Some(expire));
        let timer = TIMER.get().unwrap_or_else(register);
        TIMER.set(Some(timer));
        sys::enable_timeout_after(timer, limit.as_millis() as c_int + 1);
    }
}

pub fn has_passed() -> bool {
    HAS_PASSED.load(Relaxed)
}

pub fn clear() {
    let Some(timer) = TIMER.get() else { return };
    // SAFETY: the timer is ours, and so is a cancel that it has caused.
    unsafe {
        sys::disable_timeout(timer, false);
        if HAS_PASSED.swap(false, Relaxed) {
            pg_sys::QueryCancelPending = 0;
        }
    }
}

extern "C-unwind" fn expire() {
    HAS_PASSED.store(true, Relaxed);
    // SAFETY: this is what PostgreSQL's handler of a cancel does. That of the timer sets the latch.
    unsafe { (pg_sys::QueryCancelPending, pg_sys::InterruptPending) = (1, 1) };
}

/// A function that has caught the cancel gets another.
pub fn after_savepoint_rollback() {
    if has_passed() {
        expire();
    }
}
