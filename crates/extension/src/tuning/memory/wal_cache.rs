//! Takes finished WAL segments out of the kernel's cache.
//!
//! Only crash recovery and a state transfer read them again. PostgreSQL would drop them itself, but
//! not at the `wal_level` that a base backup needs. Left there, they take up to `max_wal_size` from
//! the data, and whoever writes the WAL holds its lock while the kernel finds each new page.

use std::fs::File;
use std::os::fd::AsRawFd;

use pgrx::pg_sys;

/// The first segment that is still cached, once crash recovery is over.
#[derive(Default)]
pub struct Sweep(Option<u64>);

/// The timeline, and the segment that is being written. All before it are flushed.
fn current() -> (pg_sys::TimeLineID, u64) {
    let mut timeline = 0;
    // SAFETY: it reads shared memory, and recovery is over.
    let flushed = unsafe { pg_sys::GetFlushRecPtr(&mut timeline) };
    (timeline, flushed / segment_bytes())
}

fn segment_bytes() -> u64 {
    // SAFETY: a setting that is fixed by `initdb`.
    unsafe { pg_sys::wal_segment_size as u64 }
}

impl Sweep {
    /// Returns whether any segment has been finished since the last call.
    pub fn advance(&mut self) -> bool {
        // SAFETY: it reads shared memory.
        if unsafe { pg_sys::RecoveryInProgress() } {
            return false;
        }
        let (timeline, until) = current();
        let each = (1 << 32) / segment_bytes();
        let finished = self.0.replace(until).unwrap_or(until)..until;
        for segment in finished.clone() {
            let name = format!("pg_wal/{timeline:08X}{:08X}{:08X}", segment / each, segment % each);
            if let Ok(file) = File::open(name) {
                // SAFETY: the advice does not change what the file holds.
                unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
            }
        }
        !finished.is_empty()
    }
}
