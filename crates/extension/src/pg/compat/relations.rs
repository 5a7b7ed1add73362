//! What schema changes and sequences do to a relation.

use std::ffi::{c_char, c_int};

use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use crate::pg::sys;

/// A list of the OIDs of the tables that inherit directly from one. Takes no lock.
pub fn children_of(table: Oid) -> *mut pg_sys::List {
    // SAFETY: any OID may be looked up.
    unsafe { sys::find_inheritance_children(table, pg_sys::NoLock as _) }
}

/// Drops what this backend alone has cached of a relation, as an invalidation message would.
pub fn forget_relation(relation: Oid) {
    // SAFETY: PostgreSQL only reads the message, and takes one for any OID at any time.
    unsafe {
        let mut message = std::mem::zeroed::<sys::SharedInvalidationMessage>();
        let id = sys::SHAREDINVALRELCACHE_ID as _;
        *message.rc.as_mut() =
            sys::SharedInvalRelcacheMsg { id, dbId: pg_sys::MyDatabaseId, relId: relation };
        sys::LocalExecuteInvalidationMessage(&mut message);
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

/// The tables that are partitions themselves, and that this one is part of.
pub fn partitions_above(table: Oid) -> Vec<Oid> {
    // SAFETY: the parent is asked only of a partition.
    unsafe {
        let parent = |&table: &Oid| {
            pg_sys::get_rel_relispartition(table).then(|| sys::get_partition_parent(table, true))
        };
        let above = std::iter::successors(parent(&table), parent);
        above.filter(|&it| pg_sys::get_rel_relispartition(it)).collect()
    }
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

/// The conditions that all rows of a partition meet, which is being detached from `parent`.
///
/// PostgreSQL's own function wants a match for every column of the parent, and such a partition
/// does not get those that are added meanwhile. No bound can name one of them.
pub fn detaching_partition_bound(parent: &PgRelation, partition: &PgRelation) -> *mut pg_sys::List {
    // SAFETY: both relations are open, and a partition has a bound. The map has an entry for each
    // of the parent's columns.
    unsafe {
        let cache = pg_sys::SysCacheIdentifier::RELOID as _;
        let row = pg_sys::SearchSysCache1(cache, partition.oid().into());
        let column = pg_sys::Anum_pg_class_relpartbound as _;
        let text = pg_sys::SysCacheGetAttr(cache, row, column, &mut false);
        let spec = pg_sys::stringToNode(pg_sys::text_to_cstring(text.cast_mut_ptr()));
        pg_sys::ReleaseSysCache(row);
        let own = pg_sys::get_qual_from_partbound(parent.as_ptr(), spec.cast());
        let inherited = sys::RelationGetPartitionQual(parent.as_ptr());

        let columns = super::attributes(parent.rd_att);
        let map = pg_sys::make_attrmap(columns.len() as _);
        for (at, column) in columns.iter().enumerate() {
            *(*map).attnums.add(at) =
                pg_sys::get_attnum(partition.oid(), column.attname.data.as_ptr());
        }
        let bound = pg_sys::list_concat(inherited, own).cast();
        pg_sys::map_variable_attnos(bound, 1, 0, map, (*partition.rd_rel).reltype, &mut false)
            .cast()
    }
}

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
        let index = analyze_index(table, statement, source);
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

/// Looks up the names in an index's expressions and predicate.
///
/// # Safety
/// `statement` was parsed from `source`, and `table` is the one that it names, locked.
pub unsafe fn analyze_index(
    table: Oid,
    statement: *mut pg_sys::IndexStmt,
    source: *const c_char,
) -> *mut pg_sys::IndexStmt {
    // SAFETY: as the caller promises.
    unsafe { sys::transformIndexStmt(table, statement, source) }
}

/// Copies of the rows of `pg_inherits` in which this table is the child.
fn inheritance_of(child: Oid) -> Vec<pg_sys::HeapTuple> {
    let inherits = crate::pg::catalog::open(sys::InheritsRelationId, pg_sys::AccessShareLock);
    let (mut key, mut rows) = (pg_sys::ScanKeyData::default(), Vec::new());
    // SAFETY: the usual scan of a catalog by its index, and each row is copied before the next.
    unsafe {
        let equal = pg_sys::BTEqualStrategyNumber as _;
        pg_sys::ScanKeyInit(&mut key, 1, equal, pg_sys::F_OIDEQ.into(), child.into());
        let latest = std::ptr::null_mut();
        let scan = pg_sys::systable_beginscan(
            inherits.as_ptr(),
            sys::InheritsRelidSeqnoIndexId,
            true,
            latest,
            1,
            &mut key,
        );
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            rows.push(pg_sys::heap_copytuple(row));
        }
        pg_sys::systable_endscan(scan);
    }
    rows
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

/// A transaction that holds a lock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LockHolder {
    backend: c_int,
    transaction: u32,
    pub pid: i32,
}

impl LockHolder {
    /// The transaction that the process with this record is running, if any.
    pub fn of_process(number: usize) -> Self {
        // SAFETY: process records are in shared memory.
        let process = unsafe { &*(*pg_sys::ProcGlobal).allProcs.add(number) };
        let (backend, transaction) = cfg_select! {
            pg_before = "17" => (process.backendId, process.lxid),
            _ => (process.vxid.procNumber, process.vxid.lxid),
        };
        Self { backend, transaction, pid: process.pid }
    }

    pub fn is_running(&self) -> bool {
        self.transaction != 0
    }

    /// Waits for the transaction's end as for a lock, so timeouts and the search for deadlocks apply.
    pub fn await_end(self) {
        let (backend, transaction) = (self.backend, self.transaction);
        let id = pg_sys::VirtualTransactionId {
            #[cfg(pg_before = "17")]
            backendId: backend,
            #[cfg(not(pg_before = "17"))]
            procNumber: backend,
            localTransactionId: transaction,
        };
        // SAFETY: a transaction is running, and the other may have ended.
        unsafe { pg_sys::VirtualXactLock(id, true) };
    }
}

/// The other transactions that hold a lock on a relation which conflicts with `mode`. It leaves out
/// the deputy, and autovacuum, which gives way to whoever queues behind it.
pub fn lock_holders(relation: Oid, mode: u32) -> Vec<LockHolder> {
    const PROC_IS_AUTOVACUUM: u8 = 1;
    let (tag, mut count) = (crate::pg::lock_queue::relation_tag(relation), 0);
    // SAFETY: the list has `count` items, and is ours to free. Process records are in shared memory.
    unsafe {
        let ids = pg_sys::GetLockConflicts(&tag, mode as _, &mut count);
        let holders = std::slice::from_raw_parts(ids, count as usize).iter().filter_map(|id| {
            let backend = cfg_select! {
                pg_before = "17" => id.backendId,
                _ => id.procNumber,
            };
            let process = super::process_numbered(backend)?;
            let (transaction, pid) = (id.localTransactionId, process.pid);
            let is_client =
                process.statusFlags & PROC_IS_AUTOVACUUM == 0 && pid != crate::pg::deputy::pid();
            is_client.then_some(LockHolder { backend, transaction, pid })
        });
        let holders = holders.collect();
        pg_sys::pfree(ids.cast());
        holders
    }
}

/// Builds all indexes of a table anew, by these `REINDEX_REL_` flags. Returns false if it has none, or is gone.
pub fn reindex(table: Oid, flags: u32, options: &mut pg_sys::ReindexParams) -> bool {
    // SAFETY: PostgreSQL takes the locks that it needs.
    unsafe {
        pg_sys::reindex_relation(
            #[cfg(not(pg_before = "17"))]
            std::ptr::null(),
            table,
            flags as _,
            options,
        )
    }
}

/// The commands of `ALTER TABLE` that compute a column anew, and rebuild its indexes and constraints.
pub const COLUMN_REBUILDS: &[pg_sys::AlterTableType::Type] = &[
    pg_sys::AlterTableType::AT_AlterColumnType,
    #[cfg(not(pg_before = "17"))]
    pg_sys::AlterTableType::AT_SetExpression,
];

/// Whether `REINDEX DATABASE` rebuilds the indexes of the catalogs too.
pub const REINDEX_DATABASE_HAS_CATALOGS: bool = cfg!(pg_before = "16");

/// Whether `VACUUM` goes on to the tables that inherit from one, as it does to partitions.
pub const VACUUM_REACHES_HEIRS: bool = cfg!(not(pg_before = "18"));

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

/// Runs a `REINDEX` that fires no event trigger, as none does before 17. It commits on one member, so
/// what a trigger wrote would stay there.
pub fn without_event_triggers(run: impl FnOnce()) {
    #[cfg(not(pg_before = "17"))]
    let _restore = {
        struct Restore(bool);
        impl Drop for Restore {
            fn drop(&mut self) {
                // SAFETY: a plain global.
                unsafe { pg_sys::event_triggers = self.0 };
            }
        }
        // SAFETY: as above. The setting itself would not outlast the statement's commits.
        Restore(unsafe { (&raw mut pg_sys::event_triggers).replace(false) })
    };
    run();
}
