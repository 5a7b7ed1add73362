//! Keeps transactions from waking the WAL writer.
//!
//! Before version 17, PostgreSQL wakes it after each asynchronous commit and each rollback for as
//! long as one full page of WAL is unflushed, which under load is always. Every hand-off and every
//! batch would pay for a wake-up that nothing needs: the group's log is the durable copy, and the
//! WAL writer also runs on a timer. So those who would wake it are given a latch that nobody owns.

use pgrx::pg_sys;

use crate::pg::backend::Local;

static UNOWNED: Local<*mut pg_sys::Latch> = Local::new(std::ptr::null_mut());

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(size_of::<pg_sys::Latch>()) };
}

pub fn attach_memory() {
    // SAFETY: only the postmaster runs this.
    unsafe {
        let name = c"interlock unowned latch".as_ptr();
        let latch = pg_sys::ShmemInitStruct(name, size_of::<pg_sys::Latch>(), &mut false).cast();
        pg_sys::InitSharedLatch(latch);
        UNOWNED.set(latch);
    }
}

/// The WAL writer puts its own latch there when it starts, so this is checked each time.
pub fn leave_asleep() {
    let Some(advertised) = crate::pg::compat::wal_writer_latch() else { return };
    // SAFETY: a pointer is written in one piece, and either latch may be set by anyone.
    unsafe {
        if advertised.read_volatile() != UNOWNED.get() {
            advertised.write_volatile(UNOWNED.get());
        }
    }
}
