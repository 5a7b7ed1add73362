//! Keeps PostgreSQL from using a page that the disk has failed to store.
//!
//! Linux writes pages out in the background. It takes one for clean even if that fails, and may then drop it and read
//! zeros or an older version in its place. PostgreSQL would hear of the error only at its next checkpoint. But the
//! kernel notes the error before it can drop the page, so we ask for it after each read.

use std::ffi::c_int;
use std::io::Error;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use interlock_link::{LOST_WRITE_FILE, LOST_WRITE_VARIABLE, PAST_ANY_END, is_lost_write};

use super::high_water::Redirect;

/// Besides those of the databases, which are numbered. The WAL and temporary files are not among them.
const DIRECTORIES: [&str; 5] = ["global", "pg_xact", "pg_commit_ts", "offsets", "members"];

/// Shared by the member and all of PostgreSQL's processes. Once one has had an error, the kernel keeps that from
/// any other that opens the file afterwards.
static HAS_FAILED: OnceLock<&AtomicBool> = OnceLock::new();

/// Call it in the postmaster. Returns whether it has worked.
pub fn install(redirect: Redirect) -> bool {
    // A PostgreSQL that the member runs for a moment, outside the group, is given none.
    let file = std::env::var(LOST_WRITE_VARIABLE).ok().and_then(|it| it.parse().ok());
    let kind = libc::MAP_SHARED | if file.is_none() { libc::MAP_ANONYMOUS } else { 0 };
    let (access, file) = (libc::PROT_READ | libc::PROT_WRITE, file.unwrap_or(-1));
    // SAFETY: the descriptor is ours, and its byte is 0 or 1 and never unmapped. Our function takes the same
    // argument, and calls the original.
    unsafe {
        let byte = libc::mmap(std::ptr::null_mut(), 1, access, kind, file, 0);
        libc::close(file);
        byte != libc::MAP_FAILED
            && HAS_FAILED.set(AtomicBool::from_ptr(byte.cast())).is_ok()
            && matches!(redirect(libc::fsync as _, flush as _), Ok(1..))
    }
}

/// Call it after a read. It brings PostgreSQL down if a write has been lost. An error would not do: an
/// applier's would pass for the fault of its commit.
pub fn check(file: c_int) {
    // SAFETY: it touches no memory.
    let result =
        unsafe { libc::sync_file_range(file, PAST_ANY_END, 1, libc::SYNC_FILE_RANGE_WAIT_BEFORE) };
    note(file, result);
    end_if_failed();
}

fn end_if_failed() {
    if HAS_FAILED.get().is_some_and(|it| it.load(SeqCst)) {
        // SAFETY: the postmaster takes this for a crash.
        unsafe { libc::raise(libc::SIGKILL) };
    }
}

/// It may succeed only because another process has had the error. A checkpoint would then give up the WAL of the lost page.
extern "C" fn flush(file: c_int) -> c_int {
    // SAFETY: it touches no memory.
    let result = unsafe { libc::fsync(file) };
    note(file, result);
    if result == 0 {
        end_if_failed();
    }
    result
}

/// Takes the `result` of a call that reports a file's lost writes, and leaves `errno` as it is.
fn note(file: c_int, result: c_int) {
    if result == 0 {
        return;
    }
    let code = Error::last_os_error().raw_os_error().unwrap_or(libc::EIO);
    if !is_lost_write(code) {
        return;
    }
    HAS_FAILED.get().inspect(|it| it.store(true, SeqCst));
    let path = std::fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    let directory = path.parent().and_then(|it| it.file_name()?.to_str());
    if directory.is_none_or(|name| DIRECTORIES.contains(&name) || name.parse::<u32>().is_ok()) {
        // If this fails, PostgreSQL's recovery still writes the page again.
        let _ = std::fs::File::create(LOST_WRITE_FILE);
    }
    // SAFETY: it is this thread's own.
    unsafe { *libc::__errno_location() = code };
}
