//! Asks the disk for a batch's pages all at once, when the data does not fit in memory.
//!
//! Applying reads one page at a time: an index leaf, then the row it points to. With a disk behind
//! each, that is a few thousand rows a second however much the disk could do side by side. So the
//! batch is [walked](Walk) three times beforehand. What the walks ask for is only a hint, and cannot
//! change what is applied.
//!
//! A job may be of any size, so it is walked a window of rows at a time, as it is applied.

use std::ffi::c_int;

use pgrx::pg_sys::{self, BlockNumber, Relation};

use crate::data::table::Entry;
use crate::pg::backend::Local;
use crate::pg::compat::BtreePage;
use crate::pg::disk_reads::DiskReads;
use crate::pg::{compat, sys};

/// Rows of one batch that are prefetched beforehand. More would push the first pages out again, so
/// the rest go by windows, like a job's.
pub const ROWS_MAX: usize = 4096;

/// Rows of a job that are prefetched together: enough to keep a disk busy, and few enough that a job
/// soon notices when it has reached cold pages.
pub const WINDOW_ROWS: usize = 128;

/// Batches that go on prefetching after the last one that read from the disk. In memory the extra
/// walks only cost time, but a quiet batch or two says little.
const PATIENCE_BATCHES: u32 = 4;

/// What one walk asks the disk for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Walk {
    /// The leaves that lead to existing rows, and those where inserted rows get their entries.
    Leaves,
    /// The pages of existing rows.
    Rows,
    /// The leaves where updated rows get new entries, which depend on what those rows hold.
    Entries,
}

impl Walk {
    /// In order: each reads the pages that the one before asked for.
    pub const ALL: [Self; 3] = [Self::Leaves, Self::Rows, Self::Entries];
}

#[derive(Clone, Copy)]
struct History {
    reads: DiskReads,
    batches_left: u32,
}

static HISTORY: Local<History> = Local::new(History { reads: DiskReads::NONE, batches_left: 0 });

/// Whether this applier has lately had to go to the disk. Call it once for each batch or window.
pub fn is_worthwhile() -> bool {
    HISTORY.with(|history| {
        history.batches_left = history.batches_left.saturating_sub(1);
        if history.reads.advance() > 0 {
            history.batches_left = PATIENCE_BATCHES;
        }
        history.batches_left > 0
    })
}

/// # Safety
/// `relation` is open.
pub unsafe fn page(relation: Relation, block: BlockNumber) {
    // SAFETY: as the caller promises.
    unsafe { pg_sys::PrefetchBuffer(relation, pg_sys::ForkNumber::MAIN_FORKNUM, block) };
}

/// Asks for the leaf of a B-tree where `entry` belongs. The pages above it are few, and are read.
///
/// # Safety
/// `index` is an open B-tree, and `entry` was made for it.
pub unsafe fn leaf(index: Relation, entry: &mut Entry) {
    // SAFETY: each page is locked while it is read. Following a link to a page that has since been
    // split or deleted finds the wrong leaf, which is harmless.
    unsafe {
        let tuple = pg_sys::index_form_tuple(
            (*index).rd_att,
            entry.datums.as_mut_ptr(),
            entry.nulls.as_mut_ptr(),
        );
        // A key ends in the place of its row. That is not known yet, and new rows mostly go last.
        pgrx::itemptr::item_pointer_set_all(&mut (*tuple).t_tid, BlockNumber::MAX - 1, 1);
        let key = sys::_bt_mkscankey(index, tuple);
        let shared = pg_sys::BUFFER_LOCK_SHARE as c_int;
        let mut buffer = compat::read_root(index);
        while buffer != pg_sys::InvalidBuffer as pg_sys::Buffer {
            let inner = pg_sys::BufferGetPage(buffer);
            let step = BtreePage::inner(inner).map(|BtreePage { level, children }| {
                // The first child has no lower bound, so the search is among the others.
                let (mut low, mut high) = (*children.start(), *children.end());
                while low < high {
                    let middle = high - (high - low) / 2;
                    if sys::_bt_compare(index, key, inner, middle) >= 0 {
                        low = middle;
                    } else {
                        high = middle - 1;
                    }
                }
                let link = pg_sys::PageGetItem(inner, pg_sys::PageGetItemId(inner, low))
                    .cast::<pg_sys::IndexTupleData>();
                (level, pgrx::itemptr::item_pointer_get_block_number_no_check((*link).t_tid))
            });
            pg_sys::UnlockReleaseBuffer(buffer);
            let Some((level, child)) = step else { return };
            if level == 1 {
                return page(index, child);
            }
            buffer = pg_sys::ReadBuffer(index, child);
            pg_sys::LockBuffer(buffer, shared);
        }
    }
}
