//! Tells the member the highest LSN of any page that PostgreSQL has written.
//!
//! After a crash, that spares the member reading the tables to learn whether one is ahead of the WAL.
//! PostgreSQL has no hook for writes, so its links to `pwrite` and `pwritev` are pointed here.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use interlock_link::HIGH_WATER_VARIABLE;
use pgrx::pg_sys::{self, BLCKSZ, PageHeaderData};

/// Points PostgreSQL's links to the first function at the second, and counts them.
pub type Redirect = unsafe fn(*const (), *const ()) -> std::io::Result<usize>;

/// In memory that all of PostgreSQL's processes share with the member.
static MARK: OnceLock<&AtomicU64> = OnceLock::new();

/// Call it in the postmaster. If anything fails the mark stays 0, and the member reads the tables.
pub fn install(redirect: Redirect) {
    if let Some(mark) = map()
        && MARK.set(mark).is_ok()
        // SAFETY: ours takes the same arguments, and ends by calling the original.
        && unsafe { redirect(libc::pwritev as _, write_several as _) }.is_ok()
        // SAFETY: likewise.
        && matches!(unsafe { redirect(libc::pwrite as _, write as _) }, Ok(1..))
    {
        mark.fetch_max(1, SeqCst);
    }
}

fn map() -> Option<&'static AtomicU64> {
    let file: c_int = std::env::var(HIGH_WATER_VARIABLE).ok()?.parse().ok()?;
    let access = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: the descriptor is ours, the member has filled the word, and it is never unmapped.
    unsafe {
        let word = libc::mmap(std::ptr::null_mut(), 8, access, libc::MAP_SHARED, file, 0);
        libc::close(file);
        (word != libc::MAP_FAILED).then(|| AtomicU64::from_ptr(word.cast()))
    }
}

/// # Safety
/// As for `pwrite`.
unsafe extern "C" fn write(
    file: c_int,
    bytes: *const c_void,
    count: usize,
    at: libc::off_t,
) -> isize {
    // SAFETY: these are the caller's arguments.
    unsafe {
        note(bytes, count);
        libc::pwrite(file, bytes, count, at)
    }
}

/// # Safety
/// As for `pwritev`.
unsafe extern "C" fn write_several(
    file: c_int,
    parts: *const libc::iovec,
    count: c_int,
    at: libc::off_t,
) -> isize {
    // SAFETY: these are the caller's arguments, with that many parts.
    unsafe {
        (0..count as usize).map(|it| *parts.add(it)).for_each(|it| note(it.iov_base, it.iov_len));
        libc::pwritev(file, parts, count, at)
    }
}

/// Raises the mark for a buffer that is about to be written, if it holds whole pages.
///
/// # Safety
/// The buffer has that many bytes.
unsafe fn note(bytes: *const c_void, count: usize) {
    let Some(mark) = MARK.get().filter(|_| count.is_multiple_of(BLCKSZ as usize)) else { return };
    // SAFETY: as the caller promises.
    let header = |at| unsafe { bytes.byte_add(at).cast::<PageHeaderData>().read_unaligned() };
    for lsn in (0..count).step_by(BLCKSZ as usize).filter_map(|at| lsn_of(&header(at))) {
        mark.fetch_max(lsn, SeqCst);
    }
}

/// `None` for a block that is not a relation's page, such as one of the WAL or of a temporary file. If
/// one of those passes by chance, the mark is too high, which only costs time after a crash.
pub fn lsn_of(page: &PageHeaderData) -> Option<u64> {
    let is_page = u32::from(page.pd_pagesize_version) == BLCKSZ | pg_sys::PG_PAGE_LAYOUT_VERSION
        && u32::from(page.pd_flags) & !pg_sys::PD_VALID_FLAG_BITS == 0
        && [page.pd_lower, page.pd_upper, page.pd_special, BLCKSZ as u16].is_sorted();
    is_page.then(|| u64::from(page.pd_lsn.xlogid) << 32 | u64::from(page.pd_lsn.xrecoff))
}
