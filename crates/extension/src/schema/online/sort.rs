//! Two uses of the sort that PostgreSQL builds a B-tree from: to find duplicates, and to add older
//! rows to an index in the order of their keys.

use std::ffi::c_void;

use pgrx::pg_sys::{self, Datum, IndexUniqueCheck, Oid};
use pgrx::{PgRelation, pg_guard};

use crate::data::table::Entry;
use crate::pg::backend::{Local, Scratch, as_role};
use crate::pg::catalog::{self, null};
use crate::pg::rethrow;
use crate::pg::sys::unguarded::{
    tuplesort_getindextuple, tuplesort_performsort, tuplesort_putindextuplevalues,
};
use crate::schema::online::index;

type Sort = *mut pg_sys::Tuplesortstate;

/// The sort that is being fed. PostgreSQL's callbacks have no room for it.
static FED: Local<Sort> = Local::new(std::ptr::null_mut());

#[derive(Clone, Copy, PartialEq)]
enum Duplicates {
    Allowed,
    Refused,
}

/// Sorts the entries that `scan` passes to [`feed`], and gives them to `take` in order. Both run as
/// the table's owner. The index must be a B-tree.
fn sort(
    table: &PgRelation,
    index: &PgRelation,
    duplicates: Duplicates,
    scan: impl FnOnce(),
    mut take: impl FnMut(pg_sys::IndexTuple),
) {
    // SAFETY: both are open while the sort lasts. After an error, the abort frees it.
    let run = || unsafe {
        let sort = pg_sys::tuplesort_begin_index_btree(
            table.as_ptr(),
            index.as_ptr(),
            duplicates == Duplicates::Refused,
            (*index.rd_index).indnullsnotdistinct,
            pg_sys::maintenance_work_mem,
            null(),
            0,
        );
        FED.during(sort, scan);
        rethrow::call(|| tuplesort_performsort(sort));
        // Sorted runs on disk meet only as they are read.
        while let Some(entry) = rethrow::call(|| tuplesort_getindextuple(sort, true)).as_mut() {
            pgrx::check_for_interrupts!();
            take(entry);
        }
        pg_sys::tuplesort_end(sort);
    };
    as_owner(table, run);
}

fn as_owner(table: &PgRelation, run: impl FnOnce()) {
    // SAFETY: an open table has its row in `pg_class`.
    let owner = unsafe { (*table.rd_rel).relowner };
    as_role(owner, pg_sys::SECURITY_RESTRICTED_OPERATION, || index::as_for_rows(table, run));
}

/// # Safety
/// It is called from a [`sort`]'s scan, with an entry for that index.
unsafe fn feed(
    index: pg_sys::Relation,
    place: pg_sys::ItemPointer,
    values: *mut Datum,
    nulls: *mut bool,
) {
    let sort = FED.get();
    // SAFETY: as the caller promises.
    unsafe { rethrow::call(|| tuplesort_putindextuplevalues(sort, index, place, values, nulls)) };
}

/// Raises `23505` if the index is unique, and the transaction's snapshot sees two rows with the same
/// key. It reads only the table, and waits for no writer. Any other index's keys are only computed.
pub fn check_unique(index: Oid) {
    #[pg_guard]
    unsafe extern "C-unwind" fn on_row(
        index: pg_sys::Relation,
        place: pg_sys::ItemPointer,
        values: *mut Datum,
        nulls: *mut bool,
        _is_alive: bool,
        _state: *mut c_void,
    ) {
        // SAFETY: the scan passes an entry for the index that it was given.
        unsafe {
            if (*(*index).rd_index).indisunique {
                feed(index, place, values, nulls);
            }
        }
    }
    let table = catalog::open(catalog::table_of(index), pg_sys::AccessShareLock);
    let index = catalog::open(index, pg_sys::AccessShareLock);
    // SAFETY: both are open while they are used, and only a B-tree can be unique.
    unsafe {
        let scan_table = || {
            let (heap, keys, all) = (table.as_ptr(), index.as_ptr(), pg_sys::InvalidBlockNumber);
            let info = pg_sys::BuildIndexInfo(keys);
            (*info).ii_Concurrent = true;
            let scan = (*table.rd_tableam).index_build_range_scan.expect("a heap can be scanned");
            rethrow::call(|| {
                scan(heap, keys, info, true, false, false, 0, all, Some(on_row), null(), null())
            });
        };
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        if (*index.rd_index).indisunique {
            sort(&table, &index, Duplicates::Refused, scan_table, |_| {});
        } else {
            as_owner(&table, scan_table);
        }
        pg_sys::PopActiveSnapshot();
    }
}

/// Runs `scan`, which inserts entries into a B-tree, but makes those entries afterwards and in
/// order. In the table's order, each would touch a random page of the index.
///
/// Uniqueness is not checked. That would wait for rows that are only tentative, and could fail on
/// one member alone.
pub fn insert_in_order(table: &PgRelation, index: &PgRelation, scan: impl FnOnce()) {
    let memory = Scratch::new();
    let scan = || {
        let _diversion = Diversion::begin(index);
        scan();
    };
    // SAFETY: the entry was formed for this index, and a B-tree does not read the `IndexInfo`.
    let insert = |sorted: pg_sys::IndexTuple| unsafe {
        let mut entry = Entry::NULLS;
        let (values, nulls) = (entry.datums.as_mut_ptr(), entry.nulls.as_mut_ptr());
        pg_sys::index_deform_tuple(sorted, index.rd_att, values, nulls);
        let (place, check) = (&raw mut (*sorted).t_tid, IndexUniqueCheck::UNIQUE_CHECK_NO);
        memory.run(|| {
            pg_sys::index_insert(
                index.as_ptr(),
                values,
                nulls,
                place,
                table.as_ptr(),
                check,
                false,
                null(),
            )
        });
    };
    sort(table, index, Duplicates::Allowed, scan, insert);
    memory.free();
}

/// While this lasts, what this backend inserts into an index goes to [`feed`] instead.
struct Diversion<'a> {
    index: &'a PgRelation,
    insert: pg_sys::aminsert_function,
}

impl<'a> Diversion<'a> {
    fn begin(index: &'a PgRelation) -> Self {
        #[pg_guard]
        #[allow(clippy::too_many_arguments)]
        unsafe extern "C-unwind" fn on_insert(
            index: pg_sys::Relation,
            values: *mut Datum,
            nulls: *mut bool,
            place: pg_sys::ItemPointer,
            _table: pg_sys::Relation,
            _check: IndexUniqueCheck::Type,
            _is_unchanged: bool,
            _info: *mut pg_sys::IndexInfo,
        ) -> bool {
            // SAFETY: only the diverted index has this method.
            unsafe { feed(index, place, values, nulls) };
            true
        }
        // SAFETY: an open index has a copy of its methods to itself, and keeps it until it is closed.
        Self { index, insert: unsafe { (*(*index.as_ptr()).rd_indam).aminsert.replace(on_insert) } }
    }
}

impl Drop for Diversion<'_> {
    fn drop(&mut self) {
        // SAFETY: the index is still open.
        unsafe { (*(*self.index.as_ptr()).rd_indam).aminsert = self.insert };
    }
}
