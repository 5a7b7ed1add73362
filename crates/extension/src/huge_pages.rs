//! Puts PostgreSQL's shared memory on huge pages, without any having been reserved.
//!
//! Applying is a walk through random pages of the buffer pool, and in a virtual machine a miss in
//! the address cache costs as much as the miss in memory that follows. Each backend also has to
//! fault in every small page for itself. Linux 6.1 and later will gather shared memory into huge
//! pages when asked, if the mapping starts on a huge page's boundary. So the postmaster arranges
//! that, and a worker does the asking. It is only a matter of speed: any failure just ends it.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::null_mut;

use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::{pg_guard, pg_sys};

use crate::backend::Local;

const HUGE_BYTES: usize = 2 << 20;
const BUFFER_BYTES: usize = pg_sys::BLCKSZ as usize;

/// A smaller pool gains too little to be worth a process.
const POOL_BYTES_MIN: usize = 512 << 20;

/// How far ahead of the buffers in use to work. A pool that is never filled is never paid for.
const AHEAD_BYTES: usize = 64 << 20;
const POLL_MILLIS: i64 = 500;

/// Gathering fails for a moment while a page is under I/O.
const TRIES: usize = 3;

/// Where the shared memory is expected to start and end.
static SEGMENT: Local<(usize, usize)> = Local::new((0, 0));

fn pool_bytes() -> usize {
    // SAFETY: a setting that is fixed before libraries are loaded.
    unsafe { pg_sys::NBuffers as usize * BUFFER_BYTES }
}

pub fn register() {
    if pool_bytes() >= POOL_BYTES_MIN {
        BackgroundWorkerBuilder::new("interlock huge pages")
            .set_library("interlock")
            .set_function("interlock_huge_pages")
            .enable_shmem_access(None)
            .set_start_time(BgWorkerStartTime::PostmasterStart)
            .set_restart_time(None)
            .load();
    }
}

/// Leaves a gap in the address space into which the shared memory will fit aligned. The kernel
/// puts a mapping at the top of the highest gap that holds it. Call this after all requests.
pub fn prepare_place() {
    // SAFETY: the reservation is our own, and nothing is ever read or written through it.
    unsafe {
        let bytes = pg_sys::CalculateShmemSize(null_mut());
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        let reserved = libc::mmap(null_mut(), bytes + HUGE_BYTES, libc::PROT_NONE, flags, -1, 0);
        if reserved != libc::MAP_FAILED {
            let start = reserved.addr().next_multiple_of(HUGE_BYTES);
            libc::munmap(reserved, start + bytes - reserved.addr());
            SEGMENT.set((start, start + bytes));
        }
    }
}

#[unsafe(no_mangle)]
#[pg_guard]
pub extern "C-unwind" fn interlock_huge_pages(_argument: pg_sys::Datum) {
    // SAFETY: the default handlers end the worker, which holds nothing. The pool has its place.
    let pool = unsafe {
        pg_sys::BackgroundWorkerUnblockSignals();
        pg_sys::BufferBlocks.addr()..pg_sys::BufferBlocks.addr() + pool_bytes()
    };
    let (start, end) = SEGMENT.get();
    if pool.start < start || pool.end > end {
        return;
    }
    // What lies around the pool is in use from the start: its hash table, locks and WAL buffers.
    let (mut next, last) = (pool.start / HUGE_BYTES, pool.end / HUGE_BYTES);
    let mut works = gather(start / HUGE_BYTES..next) && gather(last..end / HUGE_BYTES);
    while works && next < last {
        // Buffers are first handed out in order.
        let behind = (next * HUGE_BYTES).saturating_sub(pool.start + AHEAD_BYTES);
        if behind == 0 || is_used(behind / BUFFER_BYTES) {
            works = gather(next..next + 1);
            next += 1;
            continue;
        }
        let events = pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
        // SAFETY: no latch is waited for.
        unsafe {
            pg_sys::WaitLatch(null_mut(), events as _, POLL_MILLIS, pg_sys::PG_WAIT_EXTENSION)
        };
    }
}

fn is_used(buffer: usize) -> bool {
    // SAFETY: the pool has that buffer, and its state is one word that is read as a hint.
    let state = unsafe {
        (&raw const (*pg_sys::BufferDescriptors.add(buffer)).bufferdesc.state.value).read_volatile()
    };
    state & pg_sys::BM_TAG_VALID != 0
}

/// Gathers these huge pages, given by number. Returns false if the kernel never will.
fn gather(mut pages: Range<usize>) -> bool {
    let advise = |page: usize, bytes: usize, advice: c_int| {
        // SAFETY: neither advice changes what the memory holds.
        let done = unsafe { libc::madvise((page * HUGE_BYTES) as *mut c_void, bytes, advice) } == 0;
        if done { None } else { std::io::Error::last_os_error().raw_os_error() }
    };
    pages.all(|page| {
        // The kernel passes over a range in which no page exists yet.
        advise(page, 1, libc::MADV_POPULATE_READ);
        let mut tries = (0..TRIES).map(|_| advise(page, HUGE_BYTES, libc::MADV_COLLAPSE));
        tries.find(|&error| error != Some(libc::EAGAIN)) != Some(Some(libc::EINVAL))
    })
}
