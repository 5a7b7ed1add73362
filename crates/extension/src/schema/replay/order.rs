//! Keeps the order in which a member happens to hold its catalogs out of a statement's result.
//!
//! To change a column's type, PostgreSQL builds its indexes and constraints again in the order in
//! which their rows lie in `pg_depend`. That depends on when this member vacuumed. It decides which
//! index of a partition gets which name, and which index a foreign key relies on.

use pgrx::pg_sys::{self, IndexScanDesc, ItemPointerData, Oid, ScanDirection, ScanKey};
use pgrx::{PgRelation, pg_guard};

use crate::pg::backend::Local;
use crate::pg::catalog::{self, null};

const DEPENDENCIES_BY_REFERENCE: Oid = Oid::from_u32(2674);

/// The methods of the B-tree, while ours stand in for them.
static ORIGINAL: Local<(pg_sys::amrescan_function, pg_sys::amgettuple_function)> =
    Local::new((None, None));

/// For each scan that has begun to return rows, those that are left, the next one last.
static SORTED: Local<Vec<(IndexScanDesc, Vec<ItemPointerData>)>> = Local::new(Vec::new());

/// Runs a statement that finds the dependents of an object in the order of their creation.
pub fn by_creation<R>(run: impl FnOnce() -> R) -> R {
    /// An index keeps its copy of the methods while it is open.
    struct Restore(PgRelation);
    impl Drop for Restore {
        fn drop(&mut self) {
            // SAFETY: the index is open.
            let methods = unsafe { &mut *(*self.0.as_ptr()).rd_indam };
            (methods.amrescan, methods.amgettuple) = ORIGINAL.with(std::mem::take);
            SORTED.set(Vec::new());
        }
    }
    if ORIGINAL.get().0.is_some() {
        return run();
    }
    let index = Restore(catalog::open(DEPENDENCIES_BY_REFERENCE, pg_sys::AccessShareLock));
    // SAFETY: the index is open, and the methods are this backend's own copy.
    let methods = unsafe { &mut *(*index.0.as_ptr()).rd_indam };
    ORIGINAL.set((methods.amrescan.replace(restart), methods.amgettuple.replace(next)));
    run()
}

/// # Safety
/// As for `amrescan`, which begins every scan.
unsafe extern "C-unwind" fn restart(
    scan: IndexScanDesc,
    keys: ScanKey,
    key_count: i32,
    orders: ScanKey,
    order_count: i32,
) {
    SORTED.with(|scans| scans.retain(|it| it.0 != scan));
    let original = ORIGINAL.get().0.expect("it is saved when it is replaced");
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe { original(scan, keys, key_count, orders, order_count) }
}

#[pg_guard]
unsafe extern "C-unwind" fn next(scan: IndexScanDesc, direction: ScanDirection::Type) -> bool {
    let original = ORIGINAL.get().1.expect("it is saved when it is replaced");
    // SAFETY: these are the caller's arguments.
    let step = || unsafe { pg_sys::ffi::pg_guard_ffi_boundary(|| original(scan, direction)) };
    // SAFETY: as above. Only PostgreSQL's own look-up of one column or object is sorted.
    unsafe {
        if (*scan).numberOfKeys != 3 || (*scan).xs_want_itup || !can_read_ahead(scan) {
            return step();
        }
        if SORTED.with(|scans| scans.iter().all(|it| it.0 != scan)) {
            let places = std::iter::from_fn(|| step().then(|| (*scan).xs_heaptid));
            let mut rows: Vec<_> = places.map(|place| (dependent_at(scan, place), place)).collect();
            rows.sort_by_key(|&(dependent, _)| std::cmp::Reverse(dependent));
            SORTED.with(|scans| scans.push((scan, rows.into_iter().map(|it| it.1).collect())));
        }
        let place = SORTED.with(|scans| scans.iter_mut().find(|it| it.0 == scan)?.1.pop());
        place.map(|place| (*scan).xs_heaptid = place).is_some()
    }
}

/// # Safety
/// The scan is open.
unsafe fn can_read_ahead(scan: IndexScanDesc) -> bool {
    // SAFETY: as the caller promises. Under another snapshot, a place might be reused meanwhile.
    unsafe {
        (*(*scan).xs_snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_MVCC
            && !(*scan).heapRelation.is_null()
    }
}

/// The OID of the object that depends, if the scan sees a row at this place.
///
/// # Safety
/// The scan is of `pg_depend`, and has returned the place.
unsafe fn dependent_at(scan: IndexScanDesc, mut place: ItemPointerData) -> Option<u32> {
    // SAFETY: the page is locked while the row is read, which starts with a catalog and an OID.
    unsafe {
        let (table, snapshot) = ((*scan).heapRelation, (*scan).xs_snapshot);
        let buffer =
            pg_sys::ReadBuffer(table, pgrx::itemptr::item_pointer_get_block_number(&place));
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
        let mut row = pg_sys::HeapTupleData::default();
        let is_seen = pg_sys::heap_hot_search_buffer(
            &mut place,
            table,
            buffer,
            snapshot,
            &mut row,
            null(),
            true,
        );
        let dependent = is_seen.then(|| pg_sys::GETSTRUCT(&mut row).cast::<u32>().add(1).read());
        pg_sys::UnlockReleaseBuffer(buffer);
        dependent
    }
}
