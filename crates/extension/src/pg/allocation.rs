//! Keeps a failed allocation of ours from crashing PostgreSQL.
//!
//! Rust aborts the process when one fails, and the postmaster then ends all other sessions. So buffers
//! that hold users' values grow through [`append`], which fails only the statement. Any other
//! allocation ends its own session, since an allocator may not unwind.

use std::alloc::{GlobalAlloc, Layout, System};
use std::io::{self, Write};
use std::ptr::{null, null_mut};

use interlock_writeset::codec;
use pgrx::PgSqlErrorCode::ERRCODE_OUT_OF_MEMORY;
use pgrx::pg_sys::{self, panic::ErrorReport};
use serde::Serialize;

use crate::pg::backend::{Local, abandon_borrows};
use crate::pg::error::raise;
use crate::pg::sys::unguarded::{errcode, errfinish, errmsg_internal, errstart};

/// What a session sets aside for its own end. It is never touched, and so takes only addresses.
const RESERVE_BYTES: usize = 1 << 20;

static RESERVE: Local<Vec<u8>> = Local::new(Vec::new());

/// Set while the caller deals with a failure itself.
static MAY_FAIL: Local<bool> = Local::new(false);

pub fn set_reserve_aside() {
    RESERVE.set(Vec::with_capacity(RESERVE_BYTES));
}

/// Adds `item` to a [`stream`](interlock_changes::stream), or raises `53200`.
pub fn append(item: &impl Serialize, stream: &mut Vec<u8>) {
    codec::encode_to(item, Growing(stream));
}

/// Adds `bytes` to `buffer`, or raises `53200`.
#[inline]
pub fn extend(buffer: &mut Vec<u8>, bytes: &[u8]) {
    if buffer.spare_capacity_mut().len() < bytes.len() {
        grow(buffer, bytes.len());
    }
    buffer.extend_from_slice(bytes);
}

#[cold]
fn grow(buffer: &mut Vec<u8>, bytes: usize) {
    if MAY_FAIL.during(true, || buffer.try_reserve(bytes)).is_err() {
        let report = ErrorReport::new(ERRCODE_OUT_OF_MEMORY, "out of memory", "interlock");
        raise(report.set_detail(format!("Failed to copy {bytes} bytes for the write set.")));
    }
}

struct Growing<'a>(&'a mut Vec<u8>);

impl Write for Growing<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        extend(self.0, bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The system's allocator, which ends the session where that fails.
struct EndsSession;

// Unit tests run without a PostgreSQL.
#[cfg_attr(not(test), global_allocator)]
#[cfg_attr(test, expect(dead_code))]
static ALLOCATOR: EndsSession = EndsSession;

// SAFETY: each call is the system's, and either returns its result or exits without unwinding.
unsafe impl GlobalAlloc for EndsSession {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises.
        or_exit(unsafe { System.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises.
        or_exit(unsafe { System.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as the caller promises.
        or_exit(unsafe { System.realloc(block, layout, bytes) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as the caller promises.
        unsafe { System.dealloc(block, layout) }
    }
}

#[inline]
fn or_exit(block: *mut u8) -> *mut u8 {
    if block.is_null() {
        end_session();
    }
    block
}

/// A process that is exiting already must crash instead, or it would leave its locks behind.
#[cold]
fn end_session() {
    // SAFETY: a plain global.
    if MAY_FAIL.get() || unsafe { pg_sys::proc_exit_inprogress } {
        return;
    }
    RESERVE.set(Vec::new());
    abandon_borrows();
    // SAFETY: this is the expansion of `ereport(FATAL, ...)`, which neither returns nor jumps.
    unsafe {
        // The context can be as long as a statement.
        pg_sys::error_context_stack = null_mut();
        errstart(pg_sys::FATAL.cast_signed(), null());
        errcode(ERRCODE_OUT_OF_MEMORY as _);
        errmsg_internal(c"terminating connection because its backend is out of memory".as_ptr());
        errfinish(c"allocation.rs".as_ptr(), 0, c"interlock".as_ptr());
    }
}
