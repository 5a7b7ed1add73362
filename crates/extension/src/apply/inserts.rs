//! Puts a job's new rows into a table many at a time, which locks and logs each page only once.

use pgrx::pg_sys::{self, ItemPointerData, Relation};

use crate::data::table::Tuple;

/// A run ends at about a few pages. All its rows are in memory at once.
const ROWS_MAX: usize = 256;
const BYTES_MAX: usize = 64 << 10;

/// Inserted rows that follow one another and have yet to be written, as they were sent.
#[derive(Default)]
pub struct InsertRun<'a> {
    pub rows: Vec<&'a [u8]>,
    bytes: usize,
}

impl<'a> InsertRun<'a> {
    pub fn push(&mut self, values: &'a [u8]) {
        self.rows.push(values);
        self.bytes += values.len();
    }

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
    // SAFETY: as the caller promises. Slots do not pin a copy of a layout, so the reset frees all.
    unsafe {
        let layout = pg_sys::CreateTupleDescCopy((*table).rd_att);
        let into_slot = |row: &mut Tuple| {
            let slot = pg_sys::MakeTupleTableSlot(layout, &raw const pg_sys::TTSOpsHeapTuple);
            pg_sys::ExecStoreHeapTuple(row.form((*table).rd_att), slot, true)
        };
        let mut slots: Vec<_> = rows.iter_mut().map(into_slot).collect();
        let (count, command) = (slots.len() as _, pg_sys::GetCurrentCommandId(true));
        pg_sys::heap_multi_insert(
            table,
            slots.as_mut_ptr(),
            count,
            command,
            0,
            std::ptr::null_mut(),
        );
        slots.iter().map(|&slot| (*slot).tts_tid).collect()
    }
}
