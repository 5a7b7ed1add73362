//! Keeps PostgreSQL from using a page that was written from WAL which the disk has lost.
//!
//! Such a page has an LSN in a gap that recovery has skipped; see the member's `postgres/gaps.rs`. While
//! there are gaps, PostgreSQL's links to `pread` and `preadv` are pointed at functions that look for one.

use std::ffi::{c_int, c_void};
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use interlock_link::{GAPS_FILE, LOST_PAGE_FILE, parse_gaps};
use pgrx::pg_sys::{BLCKSZ, PageHeaderData};

use super::high_water::{Redirect, lsn_of};

const PAGE_BYTES: usize = BLCKSZ as usize;

/// `LH_UNUSED_PAGE` and `HASHO_PAGE_ID`. A hash index grows by such a page, ahead of the flushed WAL.
const UNUSED_HASH_PAGE_END: [u16; 2] = [0, 0xff80];

static GAPS: OnceLock<Vec<RangeInclusive<u64>>> = OnceLock::new();

/// Call it in the postmaster, before anything else redirects reads.
pub fn install(redirect: Redirect) {
    let gaps = match std::fs::read_to_string(GAPS_FILE) {
        Ok(text) => parse_gaps(&text),
        Err(error) if error.kind() == ErrorKind::NotFound => return,
        Err(error) => pgrx::error!("could not read \"{GAPS_FILE}\": {error}"),
    };
    let is_installed = GAPS.set(gaps).is_ok()
        // SAFETY: ours takes the same arguments, and calls the original.
        && unsafe { redirect(libc::preadv as _, read_several as _) }.is_ok()
        // SAFETY: likewise.
        && matches!(unsafe { redirect(libc::pread as _, read as _) }, Ok(1..));
    if !is_installed {
        pgrx::error!("could not intercept the reading of pages");
    }
}

/// # Safety
/// As for `pread`.
unsafe extern "C" fn read(file: c_int, bytes: *mut c_void, count: usize, at: libc::off_t) -> isize {
    // SAFETY: these are the caller's arguments.
    unsafe { read_several(file, &libc::iovec { iov_base: bytes, iov_len: count }, 1, at) }
}

/// # Safety
/// As for `preadv`.
unsafe extern "C" fn read_several(
    file: c_int,
    parts: *const libc::iovec,
    count: c_int,
    at: libc::off_t,
) -> isize {
    // SAFETY: these are the caller's arguments, with that many parts, which are filled in order.
    unsafe {
        let result = libc::preadv(file, parts, count, at);
        let mut left = result.max(0) as usize;
        for part in (0..count as usize).map(|it| *parts.add(it)) {
            let filled = part.iov_len.min(left);
            check(file, std::slice::from_raw_parts(part.iov_base.cast(), filled));
            left -= filled;
        }
        result
    }
}

/// Brings PostgreSQL down if what was read from `file` has such a page. An error would not do: an
/// applier's would pass for the fault of its commit.
pub fn check(file: c_int, bytes: &[u8]) {
    let Some(gaps) = GAPS.get() else { return };
    let is_lost = |page: &[u8; PAGE_BYTES]| {
        // SAFETY: a header is plain numbers, and shorter than a page.
        let header = unsafe { page.as_ptr().cast::<PageHeaderData>().read_unaligned() };
        lsn_of(&header).is_some_and(|lsn| gaps.iter().any(|gap| gap.contains(&lsn)))
            && !page[header.pd_special.into()..]
                .ends_with(UNUSED_HASH_PAGE_END.map(u16::to_ne_bytes).as_flattened())
    };
    if bytes.as_chunks().0.iter().any(is_lost) && may_be_of_a_relation(file) {
        // If this fails, the member's search still comes to that page.
        let _ = std::fs::File::create(LOST_PAGE_FILE);
        // SAFETY: the postmaster takes this for a crash.
        unsafe { libc::raise(libc::SIGKILL) };
    }
}

/// A client can make a block of a temporary file, or of the WAL, look like any page.
fn may_be_of_a_relation(file: c_int) -> bool {
    let Ok(path) = std::fs::read_link(format!("/proc/self/fd/{file}")) else { return true };
    let directory = path.parent().and_then(|it| it.file_name()?.to_str());
    directory.is_none_or(|name| name == "global" || name.parse::<u32>().is_ok())
}
