//! Reads and writes rows and index entries.

use pgrx::pg_sys::{self, Datum, IndexInfo, ItemPointer, Relation};

use crate::pg::sys;

// From 18 on, `pg_sys` has two of each.
pub use pg_sys::submodules::htup::{HeapTupleHeaderGetRawXmin, HeapTupleHeaderGetXmin};

/// How a table's method for updates says which indexes need entries.
#[cfg(pg_before = "16")]
pub type UpdateIndexes = bool;
/// How a table's method for updates says which indexes need entries.
#[cfg(not(pg_before = "16"))]
pub type UpdateIndexes = pg_sys::TU_UpdateIndexes::Type;

/// Whether an update gives every index a new entry.
pub fn reaches_all_indexes(indexes: UpdateIndexes) -> bool {
    cfg_select! {
        pg_before = "16" => indexes,
        _ => indexes == pg_sys::TU_UpdateIndexes::TU_All,
    }
}

/// The indexes that need an entry for a new version of a row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NewEntries {
    None,
    /// Only those that summarize pages, as BRIN does. From 16 on, these do not prevent a HOT update.
    Summaries,
    All,
}

/// Whether an index summarizes pages, and so belongs to [`NewEntries::Summaries`].
///
/// # Safety
/// `index` is open.
pub unsafe fn is_summary(#[allow(unused_variables)] index: Relation) -> bool {
    cfg_select! {
        pg_before = "16" => false,
        // SAFETY: as the caller promises.
        _ => unsafe { (*(*index).rd_indam).amsummarizing },
    }
}

/// Replaces a version, waiting for whoever holds it.
///
/// # Safety
/// `relation` is open, and `new` has its layout.
pub unsafe fn update_version(
    relation: Relation,
    old: ItemPointer,
    new: pg_sys::HeapTuple,
) -> NewEntries {
    // SAFETY: as the caller promises.
    #[cfg(pg_before = "16")]
    unsafe {
        pg_sys::simple_heap_update(relation, old, new);
        if pg_sys::HeapTupleHeaderIsHeapOnly((*new).t_data) {
            NewEntries::None
        } else {
            NewEntries::All
        }
    }
    // SAFETY: as the caller promises.
    #[cfg(not(pg_before = "16"))]
    unsafe {
        let mut indexes = pg_sys::TU_UpdateIndexes::TU_All;
        pg_sys::simple_heap_update(relation, old, new, &mut indexes);
        match indexes {
            pg_sys::TU_UpdateIndexes::TU_None => NewEntries::None,
            pg_sys::TU_UpdateIndexes::TU_Summarizing => NewEntries::Summaries,
            _ => NewEntries::All,
        }
    }
}

/// Deletes a version, waiting for whoever holds it. `has_moved` marks it as an update does that
/// takes a row to another partition.
///
/// # Safety
/// `relation` is open, and has a version at `tid`.
pub unsafe fn delete_version(
    relation: pg_sys::Relation,
    mut tid: pg_sys::ItemPointerData,
    has_moved: bool,
) {
    let (no_crosscheck, mut failure) = (std::ptr::null_mut(), Default::default());
    // SAFETY: as the caller promises. These are the arguments that `simple_heap_delete` passes.
    let result = unsafe {
        let id = pg_sys::GetCurrentCommandId(true);
        pg_sys::heap_delete(relation, &mut tid, id, no_crosscheck, true, &mut failure, has_moved)
    };
    if result != pg_sys::TM_Result::TM_Ok {
        pgrx::error!("could not delete a row that was changed concurrently");
    }
}

/// Starts a scan of an index that will have this many conditions, and no order by distance.
///
/// # Safety
/// The table and its index are open, and they and the snapshot outlive the scan.
pub unsafe fn begin_index_scan(
    table: pg_sys::Relation,
    index: pg_sys::Relation,
    snapshot: pg_sys::Snapshot,
    conditions: usize,
) -> pg_sys::IndexScanDesc {
    // SAFETY: as the caller promises.
    unsafe {
        pg_sys::index_beginscan(
            table,
            index,
            snapshot,
            #[cfg(not(pg_before = "18"))]
            std::ptr::null_mut(),
            conditions as _,
            0,
        )
    }
}

/// Gives an index an entry, with no check of uniqueness, and leaves nothing pinned. `is_unchanged` is
/// the hint that the row's former version has the same keys.
///
/// # Safety
/// The table and its index are open, `info` is the index's, and the entry was made for it. The caller
/// resets the current memory context.
pub unsafe fn insert_entry(
    table: Relation,
    (index, info): (Relation, *mut IndexInfo),
    (values, nulls): (&mut [Datum], &mut [bool]),
    mut tid: pg_sys::ItemPointerData,
    is_unchanged: bool,
) {
    let check = pg_sys::IndexUniqueCheck::UNIQUE_CHECK_NO;
    let (values, nulls) = (values.as_mut_ptr(), nulls.as_mut_ptr());
    // SAFETY: as the caller promises.
    unsafe {
        // BRIN would keep pages pinned in `info`, past the subtransaction that this may be in. So it gets a copy.
        #[cfg(not(pg_before = "17"))]
        if (*(*index).rd_indam).aminsertcleanup.is_some() {
            let mut copy = IndexInfo { ii_Context: pg_sys::CurrentMemoryContext, ..*info };
            pg_sys::index_insert(
                index,
                values,
                nulls,
                &mut tid,
                table,
                check,
                is_unchanged,
                &mut copy,
            );
            return pg_sys::index_insert_cleanup(index, &mut copy);
        }
        pg_sys::index_insert(index, values, nulls, &mut tid, table, check, is_unchanged, info);
    }
}

/// Restarts a scan of a GiST index, and first forgets which entries it has found dead.
///
/// Releases up to 16.15 and 18.6 keep those entries' offsets. If the root has split meanwhile, the scan
/// then marks the live entries at those offsets in a leaf as dead. Queries miss their rows from then on,
/// and so does the check of an exclusion constraint.
///
/// # Safety
/// As for `amrescan`. An error jumps over this frame, which owns nothing.
pub unsafe extern "C-unwind" fn restart_gist_scan(
    scan: pg_sys::IndexScanDesc,
    keys: pg_sys::ScanKey,
    count: std::ffi::c_int,
    order: pg_sys::ScanKey,
    order_count: std::ffi::c_int,
) {
    // SAFETY: these are the caller's arguments, and the scan is GiST's.
    unsafe {
        (*(*scan).opaque.cast::<sys::GISTScanOpaqueData>()).numKilled = 0;
        sys::unguarded::gistrescan(scan, keys, count, order, order_count);
    }
}
