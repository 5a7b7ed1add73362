//! Keeps transactions from waking the WAL writer.
//!
//! Before version 17, PostgreSQL wakes it after each asynchronous commit and each rollback for as
//! long as one full page of WAL is unflushed, which under load is always. Every hand-off and every
//! batch would pay for a wake-up that nothing needs: the group's log is the durable copy, and the
//! WAL writer also runs on a timer. So those who would wake it are given a latch that nobody owns.

use pgrx::pg_sys;

use crate::pg::compat;
use crate::pg::shared_memory::SharedMemory;
use crate::tuning::switches::QUIET_WAL_WRITER;

// SAFETY: a latch is plain data.
static UNOWNED: SharedMemory<pg_sys::Latch> =
    unsafe { SharedMemory::zeroed(c"interlock unowned latch") };

/// Asks for the latch's shared memory.
pub fn request_memory() {
    if QUIET_WAL_WRITER.is_on() {
        UNOWNED.request();
    }
}

/// Creates the latch.
pub fn attach_memory() {
    if QUIET_WAL_WRITER.is_on() {
        // SAFETY: nobody uses the latch yet.
        UNOWNED.attach_with(|latch| unsafe { pg_sys::InitSharedLatch(latch) });
    }
}

/// Advertises the unowned latch as the WAL writer's. The WAL writer puts its own back whenever it
/// starts, so an applier calls this for each batch.
pub fn suppress_wakeups() {
    let Some(advertised) = compat::wal_writer_latch().filter(|_| QUIET_WAL_WRITER.is_on()) else {
        return;
    };
    // SAFETY: a pointer is written in one piece, and either latch may be set by anyone.
    unsafe {
        if advertised.read_volatile() != UNOWNED.as_ptr() {
            advertised.write_volatile(UNOWNED.as_ptr());
        }
    }
}
