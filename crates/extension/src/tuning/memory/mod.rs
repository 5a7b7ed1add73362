//! How PostgreSQL's memory is laid out. It is only a matter of speed: any failure is passed over.
//!
//! In a virtual machine a TLB miss costs as much as the miss in memory that
//! follows, and a page that has never been used may first have to be got from the host. So what is
//! used all the time goes on huge pages, and what is written only once is given back.

mod code;
mod shared;
mod wal_cache;
mod writeback;

use std::ptr::null_mut;

use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::{pg_guard, pg_sys};

use super::switches::{COLLAPSE_SHARED_MEMORY, EARLY_WRITEBACK, EVICT_WAL, REMAP_CODE};

const HUGE_BYTES: usize = 2 << 20;

/// A member with a smaller pool has no memory to spend on speed.
const POOL_BYTES_MIN: usize = 512 << 20;

const POLL_MILLIS: i64 = 500;

/// While a load fills WAL segments, half a second of its pages would be a burst.
const BUSY_POLL_MILLIS: i64 = 40;
const BUSY_POLLS: u32 = 12;

/// Remaps the code and registers the memory worker, as the switches say. Call it in the postmaster.
pub fn install() {
    if shared::pool_bytes() < POOL_BYTES_MIN {
        return;
    }
    if REMAP_CODE.is_on() {
        code::move_to_huge_pages();
    }
    if !COLLAPSE_SHARED_MEMORY.is_on() && !EVICT_WAL.is_on() && !EARLY_WRITEBACK.is_on() {
        return;
    }
    BackgroundWorkerBuilder::new("interlock memory")
        .set_library("interlock")
        .set_function("interlock_memory_worker")
        .enable_shmem_access(None)
        .set_start_time(BgWorkerStartTime::PostmasterStart)
        .set_restart_time(None)
        .load();
}

/// Prepares the place of the shared memory, once all of it has been asked for.
pub fn after_requests() {
    if COLLAPSE_SHARED_MEMORY.is_on() {
        shared::align_next_mapping();
    }
}

/// The memory worker's main loop. It polls more often for a while after a WAL segment has filled.
#[unsafe(no_mangle)]
#[pg_guard]
pub extern "C-unwind" fn interlock_memory_worker(_argument: pg_sys::Datum) {
    // SAFETY: the default handlers end the worker, which holds nothing.
    unsafe { pg_sys::BackgroundWorkerUnblockSignals() };
    let mut pool = COLLAPSE_SHARED_MEMORY.is_on().then(shared::Collapser::begin);
    let mut files = EARLY_WRITEBACK.is_on().then(writeback::Writeback::begin);
    let mut wal = wal_cache::WalWatcher::default();
    let mut busy_polls = 0;
    let mut since_collapse = POLL_MILLIS;
    loop {
        if since_collapse >= POLL_MILLIS {
            since_collapse = 0;
            pool.iter_mut().for_each(shared::Collapser::advance);
        }
        if wal.advance() {
            busy_polls = BUSY_POLLS;
        }
        let mut pause = POLL_MILLIS;
        if busy_polls > 0 {
            busy_polls -= 1;
            pause = BUSY_POLL_MILLIS;
            files.iter_mut().for_each(writeback::Writeback::advance);
        }
        since_collapse += pause;
        let events = pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
        // SAFETY: no latch is waited for.
        unsafe { pg_sys::WaitLatch(null_mut(), events as _, pause, pg_sys::PG_WAIT_EXTENSION) };
    }
}
