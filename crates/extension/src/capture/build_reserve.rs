//! Holds the build of an index, and the copy that `VACUUM FULL` or `CLUSTER` makes, to the [reserve](super::disk_reserve).
//!
//! They pass no hook while they write. So a timer looks at the disk, and cancels them.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pgrx::pg_sys;

use super::disk_reserve::{self, RESERVE_BYTES};
use crate::pg::backend::Local;
use crate::pg::settings::is_applier;
use crate::pg::sys;

/// At 2 GB a second, a build writes a fifth of the reserve in this time.
const PERIOD_MS: i32 = 10;

/// A build that has written less is left alone. That is mostly WAL, which may stand for fifty times as much in pages.
const SMALL_BYTES: u64 = 128 << 10;

const ENOUGH: u64 = u64::MAX;

static TIMER: Local<Option<sys::TimeoutId::Type>> = Local::new(None);
static IS_WATCHING: Local<bool> = Local::new(false);

/// What this backend had written when the build began.
static WRITTEN_BEFORE: AtomicU64 = AtomicU64::new(0);

/// The room that was left when the build was canceled for that.
static FOUND_BYTES: AtomicU64 = AtomicU64::new(ENOUGH);

/// Runs `build`, and raises `53100` if it nears the end of the disk. What has committed is never refused.
pub fn watch<R>(build: impl FnOnce() -> R) -> R {
    // SAFETY: a plain global.
    let is_offline = unsafe { !pg_sys::IsUnderPostmaster };
    if is_offline || IS_WATCHING.get() || is_applier() && !disk_reserve::is_trial() {
        return build();
    }
    WRITTEN_BEFORE.store(written_bytes(), Relaxed);
    // SAFETY: the timer is ours, and so is the cancel that is dropped for another error.
    unsafe {
        let register = || sys::RegisterTimeout(sys::TimeoutId::USER_TIMEOUT, Some(look));
        let timer = TIMER.get().unwrap_or_else(register);
        TIMER.set(Some(timer));
        let first = pg_sys::GetCurrentTimestamp() + i64::from(PERIOD_MS) * 1000;
        sys::enable_timeout_every(timer, first, PERIOD_MS);
        let outcome = catch_unwind(AssertUnwindSafe(|| IS_WATCHING.during(true, build)));
        sys::disable_timeout(timer, false);
        let free_bytes = FOUND_BYTES.swap(ENOUGH, Relaxed);
        if free_bytes != ENOUGH {
            pg_sys::QueryCancelPending = 0;
            disk_reserve::refuse(
                "could not finish a build because the disk is nearly full",
                free_bytes,
            );
        }
        outcome.unwrap_or_else(|error| resume_unwind(error))
    }
}

/// With the runs of its sort.
fn written_bytes() -> u64 {
    // SAFETY: a plain global.
    let sorted = unsafe { pg_sys::pgBufferUsage.temp_blks_written };
    disk_reserve::written_bytes() + sorted as u64 * u64::from(pg_sys::BLCKSZ)
}

/// Runs in a signal handler, which keeps `errno` and sets the latch.
extern "C-unwind" fn look() {
    if written_bytes().abs_diff(WRITTEN_BEFORE.load(Relaxed)) < SMALL_BYTES {
        return;
    }
    if let Some(free_bytes) = disk_reserve::free_bytes().filter(|&it| it < RESERVE_BYTES) {
        FOUND_BYTES.store(free_bytes, Relaxed);
        // SAFETY: this is what PostgreSQL's handler of a cancel does.
        unsafe { (pg_sys::QueryCancelPending, pg_sys::InterruptPending) = (1, 1) };
    }
}
