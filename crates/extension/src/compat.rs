//! All that differs between PostgreSQL 15 and 18. Only 15 has been built and tested.

use pgrx::pg_sys;

/// Sleeps until `socket` is ready for `event` or the latch is set, then serves interrupts.
pub fn wait_for_socket(socket: i32, event: u32) {
    let events = event | pg_sys::WL_LATCH_SET | pg_sys::WL_EXIT_ON_PM_DEATH;
    // SAFETY: every backend has a latch.
    unsafe {
        pg_sys::WaitLatchOrSocket(
            pg_sys::MyLatch,
            events as _,
            socket,
            -1,
            pg_sys::PG_WAIT_EXTENSION,
        );
        pg_sys::ResetLatch(pg_sys::MyLatch);
    }
    pgrx::check_for_interrupts!();
}
