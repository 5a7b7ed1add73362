//! Puts PostgreSQL's shared memory on huge pages, without any having been reserved.
//!
//! Applying is a walk through random pages of the buffer pool, and each backend has to fault in
//! every small page for itself. Linux 6.1 and later will gather shared memory into huge pages when
//! asked, if the mapping starts on a huge page's boundary. So the postmaster arranges that, and the
//! worker does the asking.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::null_mut;

use pgrx::pg_sys;

use super::HUGE_BYTES;
use crate::pg::backend::Local;

const BUFFER_BYTES: usize = pg_sys::BLCKSZ as usize;

/// How far ahead of the buffers in use to work. A pool that is never filled is never paid for.
const AHEAD_BYTES: usize = 64 << 20;

/// Gathering fails for a moment while a page is under I/O.
const TRIES: usize = 3;

/// Where the shared memory is expected to start and end.
static SEGMENT: Local<(usize, usize)> = Local::new((0, 0));

pub fn pool_bytes() -> usize {
    // SAFETY: a setting that is fixed before libraries are loaded.
    unsafe { pg_sys::NBuffers as usize * BUFFER_BYTES }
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

/// The huge pages of the pool that are still to be gathered, by number.
pub struct Gathering(Range<usize>);

impl Gathering {
    /// Gathers what lies around the pool, which is in use from the start: its hash table, the
    /// locks and the WAL buffers.
    pub fn begin() -> Self {
        // SAFETY: the pool has its place.
        let first = unsafe { pg_sys::BufferBlocks.addr() };
        let ((start, end), last) = (SEGMENT.get(), first + pool_bytes());
        let pages = first / HUGE_BYTES..last / HUGE_BYTES;
        let works = start <= first
            && last <= end
            && gather(start / HUGE_BYTES..pages.start)
            && gather(pages.end..end / HUGE_BYTES);
        Self(if works { pages } else { 0..0 })
    }

    /// Keeps ahead of the buffers in use, which are first handed out in order.
    pub fn advance(&mut self) {
        // SAFETY: the pool has its place.
        let first = unsafe { pg_sys::BufferBlocks.addr() };
        while !self.0.is_empty() {
            let next = self.0.start;
            let behind = (next * HUGE_BYTES).saturating_sub(first + AHEAD_BYTES);
            if behind > 0 && !is_used(behind / BUFFER_BYTES) {
                return;
            }
            self.0.start = if gather(next..next + 1) { next + 1 } else { self.0.end };
        }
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
