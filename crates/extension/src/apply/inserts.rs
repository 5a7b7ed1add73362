//! Puts a job's new rows into a table and its B-trees many at a time, which locks and logs each page
//! only once.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, IndexTuple, ItemPointerData, Relation};

use crate::data::table::Tuple;
use crate::pg::compat;
use crate::pg::sys;

/// A run ends at about a few pages. All its rows are in memory at once.
const ROWS_MAX: usize = 1024;
const BYTES_MAX: usize = 64 << 10;

/// Appending to a leaf has a fixed cost of about this many single inserts.
pub const APPENDED_MIN: usize = 16;

/// A larger entry is left to the B-tree, which knows its limit.
const APPENDED_BYTES_MAX: usize = pg_sys::BLCKSZ as usize / APPENDED_MIN;

/// Inserted rows that follow one another and have yet to be written, as they were sent.
#[derive(Default)]
pub struct InsertRun<'a> {
    pub rows: Vec<&'a [u8]>,
    bytes: usize,
}

impl<'a> InsertRun<'a> {
    /// Adds a row's encoded values.
    pub fn push(&mut self, values: &'a [u8]) {
        self.rows.push(values);
        self.bytes += values.len();
    }

    /// Whether the run must be written before it takes another row.
    pub fn is_full(&self) -> bool {
        self.rows.len() >= ROWS_MAX || self.bytes >= BYTES_MAX
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.bytes = 0;
    }
}

/// Inserts rows into the heap, and returns where each went.
///
/// # Safety
/// The table is open for writing, and the rows fit it. The caller resets the current memory context.
pub unsafe fn insert_all(table: Relation, rows: &mut [Tuple]) -> Vec<ItemPointerData> {
    // SAFETY: as the caller promises. Slots do not pin a copy of a layout, so the reset frees all. The heap
    // takes only the row from a slot that owns one, so the copies can share their room for values.
    unsafe {
        let layout = pg_sys::CreateTupleDescCopy((*table).rd_att);
        let blank = pg_sys::MakeTupleTableSlot(layout, &raw const pg_sys::TTSOpsHeapTuple);
        let into_slot = |row: &mut Tuple| {
            let mut slot = *blank.cast::<pg_sys::HeapTupleTableSlot>();
            slot.base.tts_flags = pg_sys::TTS_FLAG_SHOULDFREE as _;
            slot.tuple = row.form(layout);
            slot
        };
        let mut slots: Vec<_> = rows.iter_mut().map(into_slot).collect();
        let mut pointers: Vec<_> = slots.iter_mut().map(|slot| &raw mut slot.base).collect();
        let count = slots.len() as _;
        let command = pg_sys::GetCurrentCommandId(true);
        pg_sys::heap_multi_insert(table, pointers.as_mut_ptr(), count, command, 0, null_mut());
        slots.iter().map(|slot| slot.base.tts_tid).collect()
    }
}

/// Adds the first of `entries` to a B-tree for as long as each belongs at the end of one and the same
/// leaf, as ascending keys do, and has room there. Returns how many that were. It never splits a page,
/// and checks no uniqueness.
///
/// # Safety
/// `index` is a valid B-tree of `table` that is open for writing, and whose comparison runs no user's code. The
/// entries were formed for it, and point to their rows. The caller resets the current memory context.
pub unsafe fn append_to_leaf(
    table: Relation,
    index: Relation,
    entries: impl Iterator<Item = IndexTuple>,
) -> usize {
    // SAFETY: as the caller promises. The leaf is locked as for any insert, and the search has finished
    // any split of it. Only a copy is changed until that is logged, so an error leaves the page as it was.
    unsafe {
        let key_of = |entry| sys::_bt_mkscankey(index, entry);
        let mut entries = entries.map(|entry| (entry, key_of(entry))).peekable();
        let Some(&(_, first)) = entries.peek() else { return 0 };
        let leaf = compat::lock_leaf(table, index, first);
        let record = pg_sys::GenericXLogStart(index);
        let page = pg_sys::GenericXLogRegisterBuffer(record, leaf, 0);
        let high_key = compat::high_key(page);
        let mut appended = 0;
        for (entry, key) in entries {
            let compare = |at| sys::_bt_compare(index, key, page, at);
            let bytes = usize::from((*entry).t_info) & pg_sys::INDEX_SIZE_MASK as usize;
            let last = pg_sys::PageGetMaxOffsetNumber(page);
            // Only the first entry may meet a leaf without any, and the search has led it here.
            let is_empty = last == high_key.unwrap_or(0);
            let fits = bytes <= APPENDED_BYTES_MAX.min(pg_sys::PageGetFreeSpace(page))
                && (is_empty || compare(last) > 0)
                && high_key.is_none_or(|at| compare(at) <= 0);
            if !fits {
                break;
            }
            let added = pg_sys::PageAddItemExtended(page, entry.cast(), bytes, last + 1, 0);
            assert_eq!(added, last + 1, "a leaf with room did not take an entry");
            pg_sys::pfree(key.cast());
            appended += 1;
        }
        if appended > 0 {
            pg_sys::GenericXLogFinish(record);
        } else {
            pg_sys::GenericXLogAbort(record);
        }
        pg_sys::UnlockReleaseBuffer(leaf);
        appended
    }
}
