//! Checks what PostgreSQL has read from a file, before it can use that.
//!
//! PostgreSQL has no hook for reads, so its links to `pread` and `preadv` are pointed here.

use std::ffi::{c_int, c_void};

use super::high_water::Redirect;
use super::{lost_pages, lost_writes};

/// Call it in the postmaster.
pub fn install(redirect: Redirect) {
    lost_pages::load();
    // SAFETY: ours takes the same arguments, and calls the original.
    let is_installed = unsafe { redirect(libc::preadv as _, read_several as _) }.is_ok()
        // SAFETY: likewise.
        && matches!(unsafe { redirect(libc::pread as _, read as _) }, Ok(1..))
        && lost_writes::install(redirect);
    if !is_installed {
        pgrx::error!("could not intercept the reading of pages");
    }
}

/// # Safety
/// As for `pread`.
pub unsafe extern "C" fn read(
    file: c_int,
    bytes: *mut c_void,
    count: usize,
    at: libc::off_t,
) -> isize {
    // SAFETY: these are the caller's arguments.
    unsafe {
        let result = libc::pread(file, bytes, count, at);
        check(file, &[libc::iovec { iov_base: bytes, iov_len: count }], result)
    }
}

/// # Safety
/// As for `preadv`.
unsafe extern "C" fn read_several(
    file: c_int,
    parts: *const libc::iovec,
    count: c_int,
    at: libc::off_t,
) -> isize {
    // SAFETY: these are the caller's arguments, with that many parts.
    unsafe {
        let result = libc::preadv(file, parts, count, at);
        check(file, std::slice::from_raw_parts(parts, count as usize), result)
    }
}

/// Passes on the `result` of a read, unless that has brought bytes which must not be used.
///
/// # Safety
/// The read has filled these parts in order.
pub unsafe fn check(file: c_int, parts: &[libc::iovec], result: isize) -> isize {
    let Ok(mut left) = usize::try_from(result) else { return result };
    lost_writes::check(file);
    for part in parts {
        let filled = part.iov_len.min(left);
        // SAFETY: as the caller promises.
        lost_pages::check(file, unsafe {
            std::slice::from_raw_parts(part.iov_base.cast(), filled)
        });
        left -= filled;
    }
    result
}
