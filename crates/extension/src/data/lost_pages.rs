//! Keeps PostgreSQL from using a page that was written from WAL which the disk has lost.
//!
//! Such a page has an LSN in a gap that recovery has skipped; see the member's `postgres/gaps.rs`.

use std::ffi::c_int;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use interlock_link::{GAPS_FILE, LOST_PAGE_FILE, parse_gaps};
use pgrx::pg_sys::{BLCKSZ, PageHeaderData};

use super::high_water::lsn_of;

const PAGE_BYTES: usize = BLCKSZ as usize;

/// `LH_UNUSED_PAGE` and `HASHO_PAGE_ID`. A hash index grows by such a page, ahead of the flushed WAL.
const UNUSED_HASH_PAGE_END: [u16; 2] = [0, 0xff80];

static GAPS: OnceLock<Vec<RangeInclusive<u64>>> = OnceLock::new();

/// Call it in the postmaster.
pub fn load() {
    match std::fs::read_to_string(GAPS_FILE) {
        Ok(text) => _ = GAPS.set(parse_gaps(&text)),
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => pgrx::error!("could not read \"{GAPS_FILE}\": {error}"),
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
