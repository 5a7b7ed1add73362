//! Reads rows of the catalogs: by an index, or those that a statement has just written.

use std::ops::ControlFlow;

use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashMap;

use crate::data::table::Tuple;
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::scan::{self, Match};
use crate::pg::sys;
use crate::pg::tree::str_of;

/// The column `oid`, in any catalog that has it.
pub const OWN_OID: i16 = sys::Anum_pg_class_oid;

/// What matters here of a row in any catalog.
#[derive(Clone, Debug)]
pub struct CatalogRow {
    pub catalog: Oid,
    /// Each column that holds an OID, a `"char"` or a boolean. The others are zero.
    numbers: Vec<u32>,
    /// Its first column of type `name`.
    pub name: String,
}

impl CatalogRow {
    /// # Safety
    /// `tuple` is a row of `catalog`.
    unsafe fn read(catalog: &PgRelation, tuple: pg_sys::HeapTuple) -> Self {
        let (mut values, mut name) = (Tuple::default(), None);
        // SAFETY: as the caller promises.
        let layout = unsafe {
            values.deform(tuple, catalog.rd_att);
            compat::attributes(catalog.rd_att)
        };
        let numbers =
            layout.iter().enumerate().map(|(at, column)| match (column.atttypid, values.get(at)) {
                (pg_sys::OIDOID | pg_sys::REGPROCOID, Some(value)) => value.value() as u32,
                (pg_sys::CHAROID | pg_sys::BOOLOID, Some(value)) => u32::from(value.value() as u8),
                (pg_sys::NAMEOID, Some(value)) => {
                    // SAFETY: a value of type `name` is a C string.
                    name.get_or_insert_with(|| unsafe { str_of(value.cast_mut_ptr()) }.to_owned());
                    0
                }
                _ => 0,
            });
        Self { catalog: catalog.oid(), numbers: numbers.collect(), name: name.unwrap_or_default() }
    }

    /// The OID in a column, which is given by its number: `sys::Anum_*`.
    pub fn oid(&self, column: i16) -> Oid {
        self.numbers[column as usize - 1].into()
    }

    /// The row's own OID, which is the first column of each catalog that has one.
    pub fn id(&self) -> Oid {
        self.oid(OWN_OID)
    }

    /// The `"char"` in a column, or a boolean as 0 or 1.
    pub fn letter(&self, column: i16) -> u8 {
        self.numbers[column as usize - 1] as u8
    }
}

/// The rows that match, as the catalog caches would show them.
pub fn find(catalog: Oid, index: Oid, conditions: &[Match]) -> Vec<CatalogRow> {
    // SAFETY: the scan passes rows of that catalog.
    scan::collect(catalog, index, conditions, |table, tuple| unsafe {
        CatalogRow::read(table, tuple)
    })
}

/// The relations whose names start with `prefix` and that other transactions have yet to commit,
/// each with that transaction.
pub fn uncommitted_relations(prefix: &str) -> Vec<(CatalogRow, pg_sys::TransactionId)> {
    let snapshot_type = pg_sys::SnapshotType::SNAPSHOT_DIRTY;
    let mut dirty = pg_sys::SnapshotData { snapshot_type, ..Default::default() };
    let (snapshot, mut found) = (&raw mut dirty, Vec::new());
    let from = [Match::NameFrom(sys::Anum_pg_class_relname, prefix)];
    // SAFETY: the snapshot outlives the scan, which notes in it who is inserting the row.
    unsafe {
        scan::visit(
            sys::RelationRelationId,
            sys::ClassNameNspIndexId,
            &from,
            snapshot,
            |table, tuple| {
                let row = CatalogRow::read(table, tuple);
                if !row.name.starts_with(prefix) {
                    return ControlFlow::Break(());
                }
                if (*snapshot).xmin != pg_sys::InvalidTransactionId {
                    found.push((row, (*snapshot).xmin));
                }
                ControlFlow::Continue(())
            },
        );
    }
    found
}

/// A moment in the running transaction, from which its changes to the catalogs are counted.
#[derive(Clone, Copy)]
pub struct CatalogBaseline {
    command: pg_sys::CommandId,
    wal: pg_sys::XLogRecPtr,
}

/// The net change to the catalogs. An update is one row of each kind, unless it changed nothing.
#[derive(Default)]
pub struct CatalogDiff {
    pub added: Vec<CatalogRow>,
    pub removed: Vec<CatalogRow>,
    /// Those that were written back as they were.
    pub unchanged: Vec<CatalogRow>,
}

impl CatalogBaseline {
    /// The present moment. It starts a new command, so that later changes can be told from earlier
    /// ones.
    pub fn now() -> Self {
        // SAFETY: a transaction is running.
        unsafe {
            pg_sys::CommandCounterIncrement();
            let command = pg_sys::GetCurrentCommandId(false);
            Self { command, wal: pg_sys::GetXLogInsertRecPtr() }
        }
    }

    /// What this transaction has done to the catalogs since. PostgreSQL's hooks miss much of that,
    /// so it is read from the pages: every version of a row says who wrote it, and in which command.
    pub fn difference(self) -> CatalogDiff {
        let mut catalogs = Vec::new();
        compat::written_tables(|table, _| catalogs.push(table));
        catalogs.retain(|&table| {
            table.to_u32() < pg_sys::FirstNormalObjectId
                && Class::of(table).is_some_and(|it| it.is(pg_sys::RELKIND_RELATION))
        });
        let mut difference = CatalogDiff::default();
        for catalog in catalogs {
            let table = catalog::open(catalog, pg_sys::AccessShareLock);

            let mut balances: FxHashMap<&[u8], (i32, pg_sys::HeapTuple)> = FxHashMap::default();
            for (tuple, change) in self.versions(&table) {
                // SAFETY: it is a copy, which lasts as long as the current memory context.
                let columns = unsafe {
                    let (start, header) = ((*tuple).t_data, usize::from((*(*tuple).t_data).t_hoff));
                    &std::slice::from_raw_parts(start.cast(), (*tuple).t_len as _)[header..]
                };
                balances.entry(columns).or_insert((0, tuple)).0 += change;
            }
            for (balance, tuple) in balances.into_values() {
                let rows = match balance {
                    ..0 => &mut difference.removed,
                    0 => &mut difference.unchanged,
                    1.. => &mut difference.added,
                };
                // SAFETY: the tuple was copied from this table.
                rows.push(unsafe { CatalogRow::read(&table, tuple) });
            }
        }
        difference
    }

    /// Copies of the versions that were inserted since, with 1, and of those deleted, with -1.
    fn versions(self, table: &PgRelation) -> Vec<(pg_sys::HeapTuple, i32)> {
        let mut versions = Vec::new();
        // SAFETY: the table is open, and each page is read while it is pinned and locked.
        unsafe {
            let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
            for block in 0..pg_sys::RelationGetNumberOfBlocksInFork(table.as_ptr(), fork) {
                let buffer = pg_sys::ReadBuffer(table.as_ptr(), block);
                pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
                let page = pg_sys::BufferGetPage(buffer);
                let is_touched = pg_sys::BufferGetLSNAtomic(buffer) >= self.wal;
                let items = if is_touched { pg_sys::PageGetMaxOffsetNumber(page) } else { 0 };
                for item in (1..=items).map(|offset| pg_sys::PageGetItemId(page, offset)) {
                    if (*item).lp_flags() != pg_sys::LP_NORMAL {
                        continue;
                    }
                    let (t_data, t_len) =
                        (pg_sys::PageGetItem(page, item).cast(), (*item).lp_len());
                    if let change @ (-1 | 1) = self.change_to(t_data) {
                        let mut tuple =
                            pg_sys::HeapTupleData { t_data, t_len, ..Default::default() };
                        versions.push((pg_sys::heap_copytuple(&mut tuple), change));
                    }
                }
                pg_sys::UnlockReleaseBuffer(buffer);
            }
        }
        versions
    }

    /// 1 if this transaction has inserted the version since, -1 if it has deleted it, 0 if both or
    /// neither.
    ///
    /// # Safety
    /// `header` is on a page that is locked.
    unsafe fn change_to(self, header: pg_sys::HeapTupleHeader) -> i32 {
        // SAFETY: as the caller promises. A command is asked only of this transaction's versions.
        unsafe {
            let (mask, fields) = (u32::from((*header).t_infomask), (*header).t_choice.t_heap);
            let is_inserted = mask & pg_sys::HEAP_XMIN_COMMITTED == 0
                && pg_sys::TransactionIdIsCurrentTransactionId(fields.t_xmin)
                && pg_sys::HeapTupleHeaderGetCmin(header) >= self.command;
            let deleter = || match mask & pg_sys::HEAP_XMAX_IS_MULTI {
                0 => fields.t_xmax,
                _ => pg_sys::HeapTupleGetUpdateXid(header),
            };
            let is_deleted = mask & (pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_LOCK_ONLY) == 0
                && pg_sys::TransactionIdIsCurrentTransactionId(deleter())
                && pg_sys::HeapTupleHeaderGetCmax(header) >= self.command;
            i32::from(is_inserted) - i32::from(is_deleted)
        }
    }
}
