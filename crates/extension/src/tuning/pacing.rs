//! Keeps a job's long statements, and the deletion of its files, from taking the whole disk.
//!
//! An index build or a rewrite passes no hook at which it could pause. So the member sends `SIGUSR2`,
//! which backends otherwise ignore, for as long as it wants a pause (`replicator/src/jobs/pacing.rs`).

use std::ffi::c_int;
use std::fs::File;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pgrx::pg_sys;

use crate::pg::compat::{self, RelationFile};

/// Longer than the time between two signals, so that a backend which has stopped stays so.
const SLEEP: Duration = Duration::from_millis(4);

/// Files shrink by this much at a time, and pause for a multiple of the time that it took.
const SHRINK_BYTES: u64 = 8 << 20;
const SHRINK_PAUSE_FACTOR: u32 = 4;

static MAY_PAUSE: AtomicBool = AtomicBool::new(false);

/// Runs a statement that the member may pause. Rows are not written so: the member pauses between
/// their pieces, when the backend holds no lock that the appliers need to extend a table.
pub fn pausable(run: impl FnOnce()) {
    struct Reset;
    impl Drop for Reset {
        fn drop(&mut self) {
            MAY_PAUSE.store(false, Relaxed);
        }
    }
    compat::set_signal_handler(libc::SIGUSR2, on_signal);
    MAY_PAUSE.store(true, Relaxed);
    let _reset = Reset;
    run();
}

/// To other backends this is like losing the core for a moment. It does nothing while interrupts are
/// held off, as they are under every lightweight lock, nor if one is pending.
unsafe extern "C-unwind" fn on_signal(_: c_int) {
    // SAFETY: plain globals, which PostgreSQL's own handlers read too. Sleeping is allowed in one.
    unsafe {
        let is_free = pg_sys::InterruptHoldoffCount == 0 && pg_sys::CritSectionCount == 0;
        if MAY_PAUSE.load(Relaxed) && is_free && pg_sys::InterruptPending == 0 {
            let errno = *libc::__errno_location();
            std::thread::sleep(SLEEP);
            *libc::__errno_location() = errno;
        }
    }
}

/// Empties, a little at a time, the large files that PostgreSQL is about to delete. Freeing a
/// gigabyte at once holds up the file system, and with it the flushes of the group's log.
///
/// # Safety
/// The transaction has committed and released its locks, and its files have not been deleted yet.
pub unsafe fn shrink_dropped_files() {
    // SAFETY: as the caller promises. Nobody else can open these relations any more, and once their
    // buffers are gone nobody writes to them.
    unsafe {
        for file in RelationFile::dropped_at_commit() {
            let path = &file.path();
            // Without the mark, the member would take the shorter file for an old copy.
            if std::fs::metadata(path).is_ok_and(|it| it.len() > 2 * SHRINK_BYTES)
                && crate::pg::rewrites::mark(file.number.to_u32()).is_ok()
            {
                file.drop_buffers();
                let later = (1..).map(|segment| format!("{path}.{segment}"));
                let paths = std::iter::once(path.to_owned()).chain(later);
                let segments: Vec<_> =
                    paths.take_while(|it| std::fs::exists(it).unwrap_or(false)).collect();
                // From the end, so that what is left is always a whole relation to a checkpoint.
                // PostgreSQL reports any error when it deletes the file.
                let _ = segments.iter().rev().try_for_each(|it| shrink(it));
            }
        }
    }
}

fn shrink(path: &str) -> std::io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let mut bytes = file.metadata()?.len();
    // SAFETY: a plain global, which is set if the backend is to exit.
    while bytes > 0 && unsafe { (&raw const pg_sys::ProcDiePending).read_volatile() } == 0 {
        let began = Instant::now();
        bytes = bytes.saturating_sub(SHRINK_BYTES);
        file.set_len(bytes)?;
        std::thread::sleep(began.elapsed() * SHRINK_PAUSE_FACTOR);
    }
    Ok(())
}
