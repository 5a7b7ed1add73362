//! Looks for rows that a unique index must not hold, without using the index or waiting for writers.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid};

use crate::passage;
use crate::schema::catalog::{self, null};
use crate::schema::index;

// Declared again, because pgrx's wrappers would strip the constraint's name from the error.
unsafe extern "C-unwind" {
    fn tuplesort_putindextuplevalues(
        sort: *mut pg_sys::Tuplesortstate,
        index: pg_sys::Relation,
        place: pg_sys::ItemPointer,
        values: *mut Datum,
        nulls: *mut bool,
    );
    fn tuplesort_performsort(sort: *mut pg_sys::Tuplesortstate);
    fn tuplesort_getindextuple(sort: *mut pg_sys::Tuplesortstate, forward: bool) -> *mut c_void;
}

/// Raises `23505` if the transaction's snapshot sees two rows with the same key. This is the sort
/// that PostgreSQL builds a B-tree from, so the error is its own too.
pub fn check(index: Oid) {
    #[pg_guard]
    unsafe extern "C-unwind" fn add_row(
        index: pg_sys::Relation,
        place: pg_sys::ItemPointer,
        values: *mut Datum,
        nulls: *mut bool,
        _is_alive: bool,
        sort: *mut c_void,
    ) {
        // SAFETY: these are the scan's arguments, and the sort that it was given.
        unsafe {
            passage::call(|| {
                tuplesort_putindextuplevalues(sort.cast(), index, place, values, nulls)
            })
        };
    }
    let table = catalog::open(catalog::table_of(index), pg_sys::AccessShareLock);
    let index = catalog::open(index, pg_sys::AccessShareLock);
    // SAFETY: an open index has its row in `pg_index`.
    if unsafe { !(*index.rd_index).indisunique } {
        return;
    }
    let (heap, keys) = (table.as_ptr(), index.as_ptr());
    // SAFETY: both are open while they are used, and only a B-tree can be unique.
    index::as_for_rows(&table, || unsafe {
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        let info = pg_sys::BuildIndexInfo(keys);
        (*info).ii_Concurrent = true;
        let (nulls_clash, memory) = ((*info).ii_NullsNotDistinct, pg_sys::maintenance_work_mem);
        let sort =
            pg_sys::tuplesort_begin_index_btree(heap, keys, true, nulls_clash, memory, null(), 0);
        let scan = (*table.rd_tableam).index_build_range_scan.expect("a heap can be scanned");
        let (all, state) = (pg_sys::InvalidBlockNumber, sort.cast());
        passage::call(|| {
            scan(heap, keys, info, true, false, false, 0, all, Some(add_row), state, null());
            tuplesort_performsort(sort);
        });
        // Sorted runs on disk meet only as they are read.
        while !passage::call(|| tuplesort_getindextuple(sort, true)).is_null() {
            pgrx::check_for_interrupts!();
        }
        pg_sys::tuplesort_end(sort);
        pg_sys::PopActiveSnapshot();
    });
}
