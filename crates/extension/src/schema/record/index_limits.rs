//! Holds the rows that a table already has to the limits that a new index sets for later ones.

use pgrx::pg_sys::{self, Oid};

use crate::data::table::{Index, OpenIndexes, Table, Tuple};
use crate::pg::backend::Scratch;
use crate::pg::catalog::{self, Class, null};

/// Raises `54000` if a row is too large for one of these, though PostgreSQL may have found it room.
pub fn check(relations: &[Oid]) {
    relations.iter().for_each(|&it| check_index(it));
}

/// Does nothing unless `index` is one of a replicated table, and limits its values.
pub fn check_index(index: Oid) {
    check_entries(index, Index::is_bounded);
}

/// Computes each row's entry in such an index, if it `is_wanted`, and checks its size.
pub fn check_entries(index: Oid, is_wanted: fn(&Index) -> bool) {
    let heap = catalog::table_of(index);
    if heap == index || !Class::of(heap).is_some_and(|it| it.is_replicated()) {
        return;
    }
    let heap = catalog::open(heap, pg_sys::AccessShareLock);
    // SAFETY: the table is open and locked while it is scanned, and each row is used before the next.
    unsafe {
        let table = Table::of(heap.as_ptr());
        let found = table.indexes.iter().position(|it| it.oid == index && is_wanted(it));
        let Some(at) = found else { return };
        let (memory, mut tuple) = (Scratch::new(), Tuple::default());
        let snapshot = pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot());
        let scan = pg_sys::table_beginscan(heap.as_ptr(), snapshot, 0, null());
        let check_rows = || {
            let mut indexes = OpenIndexes::new(heap.as_ptr(), pg_sys::AccessShareLock);
            let forward = pg_sys::ScanDirection::ForwardScanDirection;
            while let Some(row) = pg_sys::heap_getnext(scan, forward).as_mut() {
                tuple.deform(row, heap.rd_att);
                memory.run(|| {
                    if let Some(mut entry) = indexes.entry(&table, at, &tuple) {
                        indexes.check_size(&table, at, &mut entry);
                    }
                });
            }
            indexes.close();
        };
        table.as_owner(heap.as_ptr(), check_rows);
        pg_sys::heap_endscan(scan);
        pg_sys::UnregisterSnapshot(snapshot);
        memory.free();
    }
}
