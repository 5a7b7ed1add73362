//! Reads and changes relations: their partitions, files, indexes and statistics.

use std::ffi::c_char;

use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use crate::pg::backend::cells;
use crate::pg::scan::{self, Match};
use crate::pg::sys;

/// The commands of `ALTER TABLE` that compute a column anew, and rebuild its indexes and constraints.
pub const COLUMN_REBUILDS: &[pg_sys::AlterTableType::Type] = &[
    pg_sys::AlterTableType::AT_AlterColumnType,
    #[cfg(not(pg_before = "17"))]
    pg_sys::AlterTableType::AT_SetExpression,
];

/// The tables that inherit directly from one. Takes no lock.
pub fn children_of(table: Oid) -> Vec<Oid> {
    // SAFETY: any OID may be looked up, and the result is a list of OIDs.
    unsafe {
        let children = sys::find_inheritance_children(table, pg_sys::NoLock as _);
        cells(children).iter().map(|cell| cell.oid_value).collect()
    }
}

/// The table from which this one, or a partition that it is part of, is being detached.
pub fn pending_detach_from(mut table: Oid) -> Option<Oid> {
    // SAFETY: the functions for partitions are called only for one.
    unsafe {
        while pg_sys::get_rel_relispartition(table) {
            let parent = sys::get_partition_parent(table, true);
            if sys::PartitionHasPendingDetach(table) {
                return Some(parent);
            }
            table = parent;
        }
    }
    None
}

/// A table's constraint, or the invalid OID.
///
/// # Safety
/// `name` is a C string.
pub unsafe fn constraint_named(table: Oid, name: *const c_char) -> Oid {
    // SAFETY: as the caller promises.
    unsafe { sys::get_relation_constraint_oid(table, name, true) }
}

/// The partitioned tables above a partition, the nearest first. Any other table has none.
pub fn ancestors_of(table: Oid) -> impl Iterator<Item = Oid> {
    // SAFETY: only a partition is asked for its parent.
    let parent = |&table: &Oid| unsafe {
        pg_sys::get_rel_relispartition(table).then(|| sys::get_partition_parent(table, true))
    };
    std::iter::successors(Some(table), parent).skip(1)
}

/// Renumbers the columns in expressions over an ancestor, so that they read a partition's rows.
///
/// # Safety
/// Both tables are open, and `expressions` is a list of such expressions.
pub unsafe fn in_columns_of_partition(
    expressions: *mut pg_sys::List,
    ancestor: pg_sys::Relation,
    partition: pg_sys::Relation,
) -> *mut pg_sys::List {
    // SAFETY: as the caller promises.
    unsafe { sys::map_partition_varattnos(expressions, 1, partition, ancestor) }
}

/// Builds an index anew, checking no constraint, in a file that a rollback would discard.
///
/// # Safety
/// The table is locked against writers and its index against all, and no statement is using the index.
pub unsafe fn build_in_new_file(table: &PgRelation, index: &PgRelation) {
    // SAFETY: as the caller promises.
    unsafe {
        super::set_new_file(index);
        let info = pg_sys::BuildIndexInfo(index.as_ptr());
        ((*info).ii_Unique, (*info).ii_ExclusionOps) = (false, std::ptr::null_mut());
        pg_sys::index_build(table.as_ptr(), index.as_ptr(), info, true, false);
    }
}

/// Whether a table has this page. The size that was last seen is asked first, since truncating a table
/// makes every backend forget that.
///
/// # Safety
/// The table is open and locked.
pub unsafe fn has_block(table: pg_sys::Relation, block: pg_sys::BlockNumber) -> bool {
    let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
    // SAFETY: as the caller promises.
    unsafe {
        let seen = (*table).rd_smgr.as_ref().map(|it| it.smgr_cached_nblocks[fork as usize]);
        seen.is_some_and(|blocks| blocks != pg_sys::InvalidBlockNumber && block < blocks)
            || block < pg_sys::RelationGetNumberOfBlocksInFork(table, fork)
    }
}

/// PostgreSQL's own `nextval`, without its check of rights.
pub fn next_value(sequence: Oid) -> i64 {
    // SAFETY: it checks that the OID is a sequence's.
    unsafe { sys::nextval_internal(sequence, false) }
}

/// Moves a sequence's state to a file that a rollback would discard.
pub fn copy_to_new_file(sequence: Oid) {
    let persistence = pg_sys::RELPERSISTENCE_PERMANENT as _;
    // SAFETY: it checks that the OID is a sequence's, and locks it.
    unsafe { sys::SequenceChangePersistence(sequence, persistence) }
}

/// Whether the running transaction has created the relation.
pub fn is_created_by_this_transaction(relation: &PgRelation) -> bool {
    relation.rd_createSubid != 0
}

/// How a table is partitioned.
pub struct PartitionKey<'a> {
    /// It is by hash, and not by list or by range.
    pub is_by_hash: bool,
    /// The type of each column of the key.
    pub types: &'a [Oid],
}

/// The key of a table, which must be partitioned.
pub fn partition_key(table: &PgRelation) -> PartitionKey<'_> {
    // SAFETY: the key is kept with the open relation, and has a type for each of its columns.
    unsafe {
        let key = sys::RelationGetPartitionKey(table.as_ptr());
        let key = key.as_ref().expect("the table is partitioned");
        let types = std::slice::from_raw_parts(key.parttypid, key.partnatts as usize);
        let is_by_hash = cfg_select! {
            pg_before = "16" => key.strategy as u8 == pg_sys::PARTITION_STRATEGY_HASH,
            _ => key.strategy == pg_sys::PartitionStrategy::PARTITION_STRATEGY_HASH,
        };
        PartitionKey { is_by_hash, types }
    }
}

/// The conditions that all rows of a partition meet.
pub fn partition_bound(partition: &PgRelation) -> *mut pg_sys::List {
    // SAFETY: the relation is open.
    unsafe { sys::RelationGetPartitionQual(partition.as_ptr()) }
}

/// Sets whether a materialized view may be read.
pub fn set_populated(view: &PgRelation, populated: bool) {
    // SAFETY: the view is open.
    unsafe { sys::SetMatViewPopulatedState(view.as_ptr(), populated) }
}

/// Enters an index in the catalogs and leaves its file unwritten.
///
/// # Safety
/// `statement` was parsed from `source`, and `table` is its table, locked.
pub unsafe fn define_unbuilt_index(
    table: Oid,
    statement: *mut pg_sys::IndexStmt,
    source: *const c_char,
) -> Oid {
    let (none, altering, check, skip_build, quiet) = (Oid::INVALID, false, true, true, false);
    // SAFETY: as the caller promises.
    super::with_some_snapshot(|| unsafe {
        let index = sys::transformIndexStmt(table, statement, source);
        pg_sys::DefineIndex(
            table,
            index,
            none,
            none,
            none,
            #[cfg(not(pg_before = "16"))]
            -1,
            altering,
            check,
            check,
            skip_build,
            quiet,
        )
        .objectId
    })
}

/// Copies of the rows of `pg_inherits` in which this table is the child.
fn inheritance_of(child: Oid) -> Vec<pg_sys::HeapTuple> {
    let conditions = [Match::Oid(sys::Anum_pg_inherits_inhrelid, child)];
    scan::collect(sys::InheritsRelationId, sys::InheritsRelidSeqnoIndexId, &conditions, |_, row| {
        // SAFETY: the scan passes a row.
        unsafe { pg_sys::heap_copytuple(row) }
    })
}

/// The tables that this one inherits from directly.
pub fn parents_of(table: Oid) -> Vec<Oid> {
    // SAFETY: each is a row of that catalog.
    let parent =
        |row| unsafe { (*pg_sys::GETSTRUCT(row).cast::<sys::FormData_pg_inherits>()).inhparent };
    inheritance_of(table).into_iter().map(parent).collect()
}

/// Sets `pg_inherits.inhdetachpending` for a partition, which has exactly one row there.
pub fn set_detach_pending(partition: Oid) {
    let inherits = crate::pg::catalog::open(sys::InheritsRelationId, pg_sys::RowExclusiveLock);
    let row = inheritance_of(partition).pop().expect("the table is a partition");
    // SAFETY: we change our own copy of the row.
    unsafe {
        (*pg_sys::GETSTRUCT(row).cast::<sys::FormData_pg_inherits>()).inhdetachpending = true;
        pg_sys::CatalogTupleUpdate(inherits.as_ptr(), &mut (*row).t_self, row);
    }
}

/// Sets the counts of pages and rows in `pg_class` to those of `class`, in place as a vacuum does.
///
/// # Safety
/// The relation is open, and it or its table is locked in `SHARE UPDATE EXCLUSIVE` mode.
pub unsafe fn restore_size_estimate(
    relation: &pgrx::PgRelation,
    class: &pg_sys::FormData_pg_class,
) {
    // SAFETY: as the caller promises. With these last arguments it changes nothing else.
    unsafe {
        pg_sys::vac_update_relstats(
            relation.as_ptr(),
            class.relpages as _,
            class.reltuples.into(),
            class.relallvisible as _,
            #[cfg(not(pg_before = "18"))]
            (class.relallfrozen as _),
            class.relhasindex,
            pg_sys::InvalidTransactionId,
            pg_sys::InvalidTransactionId,
            std::ptr::null_mut(),
            std::ptr::null_mut(),
            true,
        );
    }
}

/// Builds all indexes of a table anew, and those of its TOAST table, as `TRUNCATE` does.
pub fn reindex(table: &PgRelation) {
    // SAFETY: the table is open, and PostgreSQL takes the locks that it needs.
    unsafe {
        pg_sys::reindex_relation(
            #[cfg(not(pg_before = "17"))]
            std::ptr::null(),
            table.oid(),
            pg_sys::REINDEX_REL_PROCESS_TOAST as _,
            std::ptr::from_mut(&mut pg_sys::ReindexParams::default()),
        );
    }
}

/// Fills in a `CHECK` constraint that is known to hold, from its analyzed expression in stored form.
pub fn proven_check(constraint: &mut pg_sys::Constraint, expression: *mut c_char) {
    constraint.contype = pg_sys::ConstrType::CONSTR_CHECK;
    constraint.cooked_expr = expression;
    constraint.initially_valid = true;
    constraint.skip_validation = true;
    constraint.location = -1;
    #[cfg(not(pg_before = "18"))]
    {
        constraint.is_enforced = true;
    }
}
