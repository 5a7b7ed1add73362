//! Lets a bitmap scan reach the pages that were added before its snapshot [moved](super::move_snapshot).
//!
//! Before 17, PostgreSQL measures the table when it builds such a scan, and skips all later pages, on which its
//! snapshot could see nothing. Ours can move between the building and the first row. Every other
//! scan of a heap measures the table only when its first row is wanted.

use pgrx::pg_sys::{self, ForkNumber, TBMIterateResult, TableScanDesc};

use crate::pg::backend::Local;
use crate::pg::constant;
use crate::pg::sys::unguarded::RelationGetNumberOfBlocksInFork;

type NextBlock = unsafe extern "C-unwind" fn(TableScanDesc, *mut TBMIterateResult) -> bool;

/// The heap's own function.
static HEAP_NEXT_BLOCK: Local<Option<NextBlock>> = Local::new(None);

/// Wraps the heap's `scan_bitmap_next_block`.
pub fn install() {
    // SAFETY: the table of methods is static, and the postmaster has one thread.
    let replaced = unsafe {
        let method = &raw const (*pg_sys::GetHeapamTableAmRoutine()).scan_bitmap_next_block;
        constant::replace(method, Some(next_block))
    };
    match replaced {
        Ok(original) => HEAP_NEXT_BLOCK.set(original),
        Err(error) => pgrx::error!("could not intercept bitmap scans: {error}"),
    }
}

/// # Safety
/// As for `table_scan_bitmap_next_block`.
unsafe extern "C-unwind" fn next_block(scan: TableScanDesc, page: *mut TBMIterateResult) -> bool {
    let original = HEAP_NEXT_BLOCK.get().expect("it is saved when it is replaced");
    // SAFETY: these are the caller's arguments, the scan is of a heap, and this frame owns nothing.
    unsafe {
        let pages = &raw mut (*scan.cast::<pg_sys::HeapScanDescData>()).rs_nblocks;
        if (*page).blockno >= *pages {
            *pages = RelationGetNumberOfBlocksInFork((*scan).rs_rd, ForkNumber::MAIN_FORKNUM);
        }
        original(scan, page)
    }
}
