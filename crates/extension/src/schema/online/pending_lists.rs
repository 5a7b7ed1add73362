//! Has the [worker](super::worker) empty a GIN index's pending list before it is full.
//!
//! Whoever fills the list empties it, which for an applier holds up every later commit. If the worker
//! is busy with other work, that still happens.

use std::ffi::c_int;

use pgrx::IntoDatum;
use pgrx::pg_sys::{self, BlockNumber, Oid, Relation};

use super::worker::{self, Chore};
use crate::pg::catalog::Class;

/// How PostgreSQL's `GinMetaPageData` begins.
#[repr(C)]
struct Meta {
    head: BlockNumber,
    tail: BlockNumber,
    tail_free_bytes: u32,
    pending_pages: BlockNumber,
}

/// PostgreSQL's `GinOptions`.
#[repr(C)]
struct Options {
    length: i32,
    has_list: bool,
    /// Negative if the setting decides.
    limit_kb: c_int,
}

/// Asks for the worker, if this is a GIN index whose list is half full.
///
/// # Safety
/// `index` is an open index.
pub unsafe fn watch(index: Relation) {
    // SAFETY: a GIN index that has been built begins with its metapage, which is locked while it is read.
    unsafe {
        let main = pg_sys::ForkNumber::MAIN_FORKNUM;
        if (*(*index).rd_rel).relam != pg_sys::GIN_AM_OID
            || !(*(*index).rd_index).indisvalid
            || pg_sys::RelationGetNumberOfBlocksInFork(index, main) == 0
        {
            return;
        }
        let buffer = pg_sys::ReadBuffer(index, 0);
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as c_int);
        let meta = pg_sys::PageGetContents(pg_sys::BufferGetPage(buffer)).cast::<Meta>();
        let pending_kb = i64::from((*meta).pending_pages) * i64::from(pg_sys::BLCKSZ >> 10);
        pg_sys::UnlockReleaseBuffer(buffer);

        let own = (*index).rd_options.cast::<Options>().as_ref().map(|it| it.limit_kb);
        let limit_kb = own.filter(|&it| it >= 0).unwrap_or(pg_sys::gin_pending_list_limit);
        if 2 * pending_kb >= i64::from(limit_kb) {
            let table = (*(*index).rd_index).indrelid;
            worker::request(Chore::PendingList { table, index: (*index).rd_id });
        }
    }
}

/// It goes on for as long as others add to the list, and may be canceled at any point.
pub fn empty(index: Oid) {
    if Class::of(index).is_some() {
        // SAFETY: a transaction is running, and the function checks that this is a GIN index.
        unsafe {
            pgrx::direct_function_call_as_datum(
                pg_sys::gin_clean_pending_list,
                &[index.into_datum()],
            )
        };
    }
}
