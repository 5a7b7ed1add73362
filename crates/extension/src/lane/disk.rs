//! Puts a statement aside while a page that it needs is on its way from the disk.
//!
//! PostgreSQL has no hook for reads, so in a lane its link to `pread` is pointed at [`read`].

use std::ffi::{c_int, c_void};
use std::time::Duration;

use pgrx::pg_sys;

use super::attempt::{self, Stop};
use crate::data::reads;
use crate::pg::backend::{Local, now};
use crate::session::libraries::redirect_in_server;

/// How often the kernel is asked whether a page has come, if nothing else wakes the lane.
const POLL_PERIOD: Duration = Duration::from_micros(100);

/// After this long the statement starts again anyway, and so may time out.
const WAIT_MAX: Duration = Duration::from_millis(10);

static MAY_STOP: Local<bool> = Local::new(false);

/// A page of an open file, by its last byte.
#[derive(Clone, Copy)]
pub struct Page {
    file: c_int,
    last_byte: libc::off_t,
}

pub fn install() {
    // SAFETY: ours takes the same arguments, and ends by calling the original.
    if let Err(error) = unsafe { redirect_in_server(reads::read as _, read as _) } {
        pgrx::error!("could not intercept reads: {error}");
    }
}

/// Runs a part of an attempt, which stops with [`Stop::NeedsPage`] rather than wait for the disk.
pub fn without_waiting<R>(run: impl FnOnce() -> R) -> R {
    MAY_STOP.during(true, run)
}

/// # Safety
/// As for `pread`.
unsafe extern "C" fn read(file: c_int, bytes: *mut c_void, count: usize, at: libc::off_t) -> isize {
    // SAFETY: these are the caller's arguments, and plain globals.
    unsafe {
        let is_of_table =
            *pg_sys::my_wait_event_info == pg_sys::WaitEventIO::WAIT_EVENT_DATA_FILE_READ;
        // PostgreSQL 18 makes every read in a critical section, and logs each one that fails.
        let may_stop = MAY_STOP.get() && pg_sys::CritSectionCount == 0;
        if is_of_table {
            match read_cached(file, bytes, count, at) {
                Some(copied) if copied == count as isize => {
                    let place = libc::iovec { iov_base: bytes, iov_len: count };
                    return reads::check(file, &[place], copied);
                }
                Some(_) => {}
                None if may_stop => {
                    libc::posix_fadvise(file, at, count as _, libc::POSIX_FADV_WILLNEED);
                    let last_byte = at + count as libc::off_t - 1;
                    attempt::expect_error(Stop::NeedsPage(Page { file, last_byte }));
                    *libc::__errno_location() = libc::EAGAIN;
                    return -1;
                }
                // The whole lane waits, as when the planner walks the dead end of an index.
                None => attempt::count_tick(),
            }
        }
        reads::read(file, bytes, count, at)
    }
}

/// Like `pread`, but returns nothing if the kernel has yet to fetch some of the bytes.
unsafe fn read_cached(
    file: c_int,
    bytes: *mut c_void,
    count: usize,
    at: libc::off_t,
) -> Option<isize> {
    let place = libc::iovec { iov_base: bytes, iov_len: count };
    // SAFETY: the caller has room for that many bytes.
    let copied = unsafe { libc::preadv2(file, &place, 1, at, libc::RWF_NOWAIT) };
    let is_missing = match copied {
        ..0 => std::io::Error::last_os_error().raw_os_error() == Some(libc::EAGAIN),
        _ => (1..count as isize).contains(&copied),
    };
    (!is_missing).then_some(copied)
}

/// Those who wait for pages.
pub struct Reads<W>(Vec<(Page, Duration, W)>);

impl<W> Reads<W> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn push(&mut self, page: Page, waiter: W) {
        self.0.push((page, now() + WAIT_MAX, waiter));
    }

    pub fn patience(&self) -> Option<Duration> {
        (!self.0.is_empty()).then_some(POLL_PERIOD)
    }

    pub fn take_ready(&mut self) -> Vec<W> {
        let is_ready = |(page, deadline, _): &mut (Page, Duration, W)| {
            let mut byte = 0u8;
            // SAFETY: there is room for a byte. If the file has been closed since, the wait only ends early.
            let probe =
                unsafe { read_cached(page.file, (&raw mut byte).cast(), 1, page.last_byte) };
            probe.is_some() || now() > *deadline
        };
        self.0.extract_if(.., is_ready).map(|(_, _, waiter)| waiter).collect()
    }
}
