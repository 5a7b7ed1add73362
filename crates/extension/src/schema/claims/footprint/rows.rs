//! Reads rows of the catalogs: by an index, or those that a statement has just written.

use pgrx::pg_sys::{self, Datum, Oid};
use pgrx::{PgRelation, PgTupleDesc};
use rustc_hash::FxHashMap;

use crate::data::table::Tuple;
use crate::data::values::tombstones;
use crate::pg::catalog::{self, Class, null};
use crate::pg::compat;
use crate::pg::tree::{c_text, word};

/// What matters here of a row in any catalog.
#[derive(Clone, Debug)]
pub struct Row {
    pub catalog: Oid,
    /// Each column that holds an OID, a `"char"` or a boolean. The others are zero.
    numbers: Vec<u32>,
    /// Its first column of type `name`.
    pub name: String,
}

impl Row {
    /// # Safety
    /// `tuple` is a row of `catalog`.
    unsafe fn read(catalog: &PgRelation, layout: &PgTupleDesc, tuple: pg_sys::HeapTuple) -> Self {
        let (mut values, mut name) = (Tuple::default(), None);
        // SAFETY: as the caller promises.
        unsafe { values.deform(tuple, catalog.rd_att) };
        let numbers =
            layout.iter().enumerate().map(|(at, column)| match (column.atttypid, values.get(at)) {
                (pg_sys::OIDOID | pg_sys::REGPROCOID, Some(value)) => value.value() as u32,
                (pg_sys::CHAROID | pg_sys::BOOLOID, Some(value)) => u32::from(value.value() as u8),
                (pg_sys::NAMEOID, Some(value)) => {
                    name.get_or_insert_with(|| word(value.cast_mut_ptr()).to_owned());
                    0
                }
                _ => 0,
            });
        Self { catalog: catalog.oid(), numbers: numbers.collect(), name: name.unwrap_or_default() }
    }

    /// The OID in a column. Columns count from 1, as in PostgreSQL's headers.
    pub fn oid(&self, column: usize) -> Oid {
        self.numbers[column - 1].into()
    }

    /// The `"char"` or the boolean in a column.
    pub fn letter(&self, column: usize) -> u8 {
        self.numbers[column - 1] as u8
    }
}

/// A condition on a column of an index, which is given by its number in the table.
#[derive(Clone, Copy)]
pub enum Match<'a> {
    Oid(i16, Oid),
    OidFrom(i16, Oid),
    Name(i16, &'a str),
    NameFrom(i16, &'a str),
}

impl Match<'_> {
    fn key(self) -> pg_sys::ScanKeyData {
        let (equal, from) = (pg_sys::BTEqualStrategyNumber, pg_sys::BTGreaterEqualStrategyNumber);
        let (column, strategy, function, value): (_, _, _, Datum) = match self {
            Self::Oid(column, oid) => (column, equal, pg_sys::F_OIDEQ, oid.into()),
            Self::OidFrom(column, oid) => (column, from, pg_sys::F_OIDGE, oid.into()),
            Self::Name(column, name) => (column, equal, pg_sys::F_NAMEEQ, c_text(name).into()),
            Self::NameFrom(column, name) => (column, from, pg_sys::F_NAMEGE, c_text(name).into()),
        };
        let mut key = pg_sys::ScanKeyData::default();
        // SAFETY: the function compares values of the column's type.
        unsafe { pg_sys::ScanKeyInit(&mut key, column, strategy as _, function.into(), value) };
        key
    }
}

/// The rows that match, as the catalog caches would show them.
pub fn find(catalog: Oid, index: u32, conditions: &[Match]) -> Vec<Row> {
    let mut rows = Vec::new();
    scan(catalog, index, conditions, null(), |row| {
        rows.push(row);
        true
    });
    rows
}

/// The relations whose names start with `prefix` and that other transactions have yet to commit,
/// each with that transaction.
pub fn uncommitted_relations(prefix: &str) -> Vec<(Row, pg_sys::TransactionId)> {
    const BY_NAME: u32 = 2663;
    let snapshot_type = pg_sys::SnapshotType::SNAPSHOT_DIRTY;
    let mut dirty = pg_sys::SnapshotData { snapshot_type, ..Default::default() };
    let (snapshot, mut found) = (&raw mut dirty, Vec::new());
    scan(pg_sys::RelationRelationId, BY_NAME, &[Match::NameFrom(2, prefix)], snapshot, |row| {
        // SAFETY: the snapshot outlives the scan, which notes in it who is inserting the row.
        let (inserter, matches) = (unsafe { (*snapshot).xmin }, row.name.starts_with(prefix));
        if matches && inserter != pg_sys::InvalidTransactionId {
            found.push((row, inserter));
        }
        matches
    });
    found
}

/// Visits rows in the order of an index, for as long as `visit` returns true.
fn scan(
    catalog: Oid,
    index: u32,
    conditions: &[Match],
    snapshot: pg_sys::Snapshot,
    mut visit: impl FnMut(Row) -> bool,
) {
    let table = catalog::open(catalog, pg_sys::AccessShareLock);
    let layout = table.tuple_desc();
    let mut keys: Vec<_> = conditions.iter().map(|it| it.key()).collect();
    // SAFETY: the usual scan of a catalog by its index, and each row is copied before the next.
    unsafe {
        let (count, keys) = (keys.len() as _, keys.as_mut_ptr());
        let scan =
            pg_sys::systable_beginscan(table.as_ptr(), index.into(), true, snapshot, count, keys);
        while let Some(tuple) = pg_sys::systable_getnext(scan).as_mut()
            && visit(Row::read(&table, &layout, tuple))
        {}
        pg_sys::systable_endscan(scan);
    }
}

/// A moment in the running transaction.
#[derive(Clone, Copy)]
pub struct Mark {
    command: pg_sys::CommandId,
    wal: pg_sys::XLogRecPtr,
}

/// The net change to the catalogs. An update is one row of each kind, unless it changed nothing.
#[derive(Default)]
pub struct Difference {
    pub added: Vec<Row>,
    pub removed: Vec<Row>,
    /// Those that were written back as they were.
    pub unchanged: Vec<Row>,
}

impl Mark {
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
    pub fn difference(self) -> Difference {
        let mut catalogs = Vec::new();
        compat::written_tables(|table, _| catalogs.push(table));
        // Our own tables have such numbers too. A drop writes one, whose rows are each member's own.
        let is_catalog =
            |it: Class| it.is(pg_sys::RELKIND_RELATION) && it.name() != tombstones::table();
        catalogs.retain(|&table| {
            table.to_u32() < pg_sys::FirstNormalObjectId && Class::of(table).is_some_and(is_catalog)
        });
        let mut difference = Difference::default();
        for catalog in catalogs {
            let table = catalog::open(catalog, pg_sys::AccessShareLock);
            let layout = table.tuple_desc();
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
                rows.push(unsafe { Row::read(&table, &layout, tuple) });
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
