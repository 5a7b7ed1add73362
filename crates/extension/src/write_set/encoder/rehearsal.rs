//! Encodes a row at its statement too, if that may refuse it. Some clients take a failed `COMMIT` for a success.

use interlock_changes::net::PackedTid;
use pgrx::pg_sys::{self, Relation, TupleTableSlot};

use super::RowWriter;
use crate::capture::transaction;
use crate::data::table::{
    Coverage, Index, OpenIndexes, PartitionKeys, Table, Tuple, Version, last_of_several_writers,
    two_roles,
};
use crate::data::values::names;
use crate::pg::backend::Scratch;

/// Raises the error that the commit would for this new version.
///
/// # Safety
/// `relation` is open. The slots hold a version that the transaction has written, and any that it has replaced.
pub unsafe fn check(
    relation: Relation,
    old: Option<*mut TupleTableSlot>,
    new: *mut TupleTableSlot,
) {
    // SAFETY: as the caller promises.
    unsafe {
        if !pg_sys::IsTransactionBlock() {
            return;
        }
        let (table, mut rows) = (Table::of(relation), RowWriter::default());
        rows.new.load(new);
        if !may_be_refused(&table, &rows.new) {
            return;
        }
        let memory = Scratch::new();
        let encode = || {
            let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
            if let Some(old) = old {
                rows.old.load(old);
                rows.update(&table, &mut indexes, false);
            } else {
                rows.insert(&table, &mut indexes);
            }
            let changed = std::mem::take(&mut rows.changed);
            rows.check_size(relation, &table, |column| old.is_none() || changed.contains(&column));
            indexes.close();
            if let Some(keys) = PartitionKeys::open(&table, relation) {
                keys.check(&rows.new);
                keys.close();
            }
        };
        memory.run(|| table.as_writer(relation, encode));
        memory.free();
        compare_roles(&table, relation);
    }
}

/// Compares the keys of other roles' rows, as the commit would if this writer stayed the last.
///
/// # Safety
/// `relation` is the table, and is open.
unsafe fn compare_roles(table: &Table, relation: Relation) {
    let Some(role) = last_of_several_writers(table.oid) else { return };
    // SAFETY: as the caller promises, and the transaction has written each of these versions.
    transaction::show_new_versions(table.oid, role, |places| unsafe {
        let is_newest = |&place: &PackedTid| {
            let version = Version::pin(relation, place);
            let is_replaced = version.is_replaced_by_own();
            version.release();
            !is_replaced
        };
        two_roles::check(table, relation, places.into_iter().filter(is_newest));
    });
}

/// Raises the error that the commit would for deleting this version.
///
/// # Safety
/// `relation` is open, and the slot holds a row of it.
pub unsafe fn check_deleted(relation: Relation, old: *mut TupleTableSlot) {
    if !names::has_stand_ins() {
        return;
    }
    let (memory, mut rows) = (Scratch::new(), RowWriter::default());
    // SAFETY: as the caller promises.
    unsafe {
        rows.old.load(old);
        memory.run(|| rows.identify(&Table::of(relation)));
    }
    memory.free();
}

/// # Safety
/// The row is of this table.
unsafe fn may_be_refused(table: &Table, row: &Tuple) -> bool {
    let is_doubtful = |it: &Index| it.is_bounded() || it.coverage == Coverage::Broken;
    let has_limit = !table.plain.is_empty() || table.indexes.iter().any(Index::may_overflow);
    let mut values = row.filled().filter_map(|at| table.columns[at].as_ref().zip(row.get(at)));
    table.runs_user_code()
        || table.indexes.iter().any(is_doubtful)
        || values.any(|(of_type, value)| {
            // SAFETY: it is asked only of a value that varies in length. A short header grows by three bytes.
            let grows = || unsafe {
                pg_sys::toast_raw_datum_size(value)
                    > pgrx::varlena::varsize_any(value.cast_mut_ptr()) + 3
            };
            of_type.follows_catalog
                || !of_type.is_portable()
                || has_limit && of_type.varies_in_length() && grows()
        })
}
