//! Weighs rows by what they cost to apply: more, if their origin had to read them from the disk.
//!
//! The other members will probably have to read them too. As a job they do so before it takes its
//! position, and so hold up no later commit. See `journal/slow-to-apply.md`.

use pgrx::pg_sys;

use crate::capture::convoy;
use crate::pg::backend::Local;
use crate::pg::disk_reads::DiskReads;

/// So 256 cold rows make a job.
const COLD_FACTOR: usize = 8;

/// Fewer pages are no more than a batch of small commits reads.
const COLD_PAGES_MIN: i64 = 32;

/// As they were when the last transaction ended.
static READS: Local<DiskReads> = Local::new(DiskReads::NONE);

/// Returns the factor for the weight of the running transaction's rows. A convoy cannot be a job.
pub fn factor() -> usize {
    let mut reads = READS.get();
    let is_cold = reads.buffer_misses_since() >= COLD_PAGES_MIN
        && !convoy::is_running()
        && reads.advance() >= COLD_PAGES_MIN * i64::from(pg_sys::BLCKSZ);
    if is_cold { COLD_FACTOR } else { 1 }
}

pub fn end() {
    READS.with(DiskReads::advance);
}
