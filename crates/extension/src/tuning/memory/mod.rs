//! How PostgreSQL's memory is laid out. It is only a matter of speed: any failure is passed over.
//!
//! In a virtual machine a miss in the address cache costs as much as the miss in memory that
//! follows, and a page that has never been used may first have to be got from the host. So what is
//! used all the time goes on huge pages, and what is written only once is given back.

mod code;
mod shared;
mod wal_cache;
mod writeback;

use std::ptr::null_mut;

use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::{pg_guard, pg_sys};

pub use self::shared::prepare_place;

const HUGE_BYTES: usize = 2 << 20;

/// A member with a smaller pool has no memory to spend on speed.
const POOL_BYTES_MIN: usize = 512 << 20;

const POLL_MILLIS: i64 = 500;

/// While a load fills WAL segments, half a second of its pages would be a burst.
const BUSY_POLL_MILLIS: i64 = 40;
const BUSY_POLLS: u32 = 12;

/// Call it in the postmaster.
pub fn arrange() {
    if shared::pool_bytes() < POOL_BYTES_MIN {
        return;
    }
    code::move_to_huge_pages();
    BackgroundWorkerBuilder::new("interlock memory")
        .set_library("interlock")
        .set_function("interlock_tend_memory")
        .enable_shmem_access(None)
        .set_start_time(BgWorkerStartTime::PostmasterStart)
        .set_restart_time(None)
        .load();
}

#[unsafe(no_mangle)]
#[pg_guard]
pub extern "C-unwind" fn interlock_tend_memory(_argument: pg_sys::Datum) {
    // SAFETY: the default handlers end the worker, which holds nothing.
    unsafe { pg_sys::BackgroundWorkerUnblockSignals() };
    let (mut pool, mut wal) = (shared::Gathering::begin(), wal_cache::Sweep::default());
    let mut files = writeback::Trickle::begin();
    let (mut busy_polls, mut since_gathering) = (0, POLL_MILLIS);
    loop {
        if since_gathering >= POLL_MILLIS {
            since_gathering = 0;
            pool.advance();
        }
        if wal.advance() {
            busy_polls = BUSY_POLLS;
        }
        let mut pause = POLL_MILLIS;
        if busy_polls > 0 {
            (busy_polls, pause) = (busy_polls - 1, BUSY_POLL_MILLIS);
            files.advance();
        }
        since_gathering += pause;
        let events = pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
        // SAFETY: no latch is waited for.
        unsafe { pg_sys::WaitLatch(null_mut(), events as _, pause, pg_sys::PG_WAIT_EXTENSION) };
    }
}
