//! Overrides `lock_timeout` for a while.

use pgrx::pg_sys;

/// Runs under this timeout, or under none if it is 0. It is no saved setting, so it outlasts a commit on the way.
pub fn during(millis: i32, run: impl FnOnce()) {
    struct Restore(i32);
    impl Drop for Restore {
        fn drop(&mut self) {
            // SAFETY: a plain global.
            unsafe { pg_sys::LockTimeout = self.0 };
        }
    }
    // SAFETY: a plain global.
    let _restore = Restore(unsafe { (&raw mut pg_sys::LockTimeout).replace(millis) });
    run();
}
