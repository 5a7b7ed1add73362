//! A copy of all the catalog rows that describe a session's temporary objects.

use std::collections::BTreeSet;
use std::mem::offset_of;

use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashMap;

use super::Schemas;
use crate::pg::backend::{as_role, cells};
use crate::pg::catalog::{self, Class, null};
use crate::pg::{compat, sys};

pub const PG_CLASS: u32 = 1259;
pub const PG_DEPEND: u32 = 2608;
pub const PG_INHERITS: u32 = 2611;
pub const PG_SHDEPEND: u32 = 1214;
pub const PG_TYPE: u32 = 1247;
const PG_DESCRIPTION: u32 = 2609;
const PG_NAMESPACE: u32 = 2615;
const PG_SECLABEL: u32 = 3596;

/// A catalog whose rows are no objects themselves, but belong to one of another catalog.
struct Part {
    of: u32,
    catalog: u32,
    /// The column with that object's OID.
    column: i16,
}

const PARTS: [Part; 12] = [
    Part { of: PG_CLASS, catalog: 1249, column: 1 }, // pg_attribute
    Part { of: PG_CLASS, catalog: 2224, column: 1 }, // pg_sequence
    Part { of: PG_CLASS, catalog: 2610, column: 1 }, // pg_index
    Part { of: PG_CLASS, catalog: 2619, column: 1 }, // pg_statistic
    Part { of: PG_CLASS, catalog: 3118, column: 1 }, // pg_foreign_table
    Part { of: PG_CLASS, catalog: 3350, column: 1 }, // pg_partitioned_table
    Part { of: PG_CLASS, catalog: PG_INHERITS, column: 1 },
    Part { of: PG_TYPE, catalog: 3501, column: 2 }, // pg_enum
    Part { of: PG_TYPE, catalog: 3541, column: 1 }, // pg_range
    Part { of: 1255, catalog: 2600, column: 1 },    // pg_aggregate
    Part { of: 3381, catalog: 3429, column: 1 },    // pg_statistic_ext_data
    Part { of: 3602, catalog: 3603, column: 1 },    // pg_ts_config_map
];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Object {
    pub catalog: u32,
    pub id: u32,
}

impl Object {
    pub fn schema(id: Oid) -> Self {
        Self { catalog: PG_NAMESPACE, id: id.to_u32() }
    }

    /// Its row in its own catalog, if it exists.
    pub fn row(self) -> Option<Row> {
        scan(self.catalog, &[(1, self.id)]).pop()
    }

    pub fn dependents(self) -> Vec<Self> {
        let rows = scan(PG_DEPEND, &[(4, self.catalog), (5, self.id)]);
        rows.iter().map(|row| row.object_at(1)).collect()
    }

    fn all_rows(self) -> Vec<Row> {
        let Self { catalog, id } = self;
        // SAFETY: a plain global.
        let database = unsafe { pg_sys::MyDatabaseId }.to_u32();
        let mut rows = Vec::from_iter(self.row());
        rows.extend(scan(PG_DEPEND, &[(1, catalog), (2, id)]));
        rows.extend(scan(PG_SHDEPEND, &[(1, database), (2, catalog), (3, id)]));
        for remarks in [PG_DESCRIPTION, PG_SECLABEL] {
            rows.extend(scan(remarks, &[(1, id), (2, catalog)]));
        }
        for part in PARTS.iter().filter(|part| part.of == catalog) {
            rows.extend(scan(part.catalog, &[(part.column, id)]));
        }
        rows
    }
}

pub struct Row {
    pub catalog: u32,
    /// Whether the transaction that read it had written it.
    pub is_new: bool,
    place: pg_sys::ItemPointerData,
    /// With its header, and with no value out of line.
    tuple: Vec<u8>,
}

impl Row {
    /// A column that, like all before it, is four bytes wide and never null.
    pub fn number_at(&self, column: usize) -> u32 {
        let bytes = self.data()[4 * (column - 1)..].first_chunk().expect("the column exists");
        u32::from_ne_bytes(*bytes)
    }

    /// The object named by this column and the next.
    pub fn object_at(&self, column: usize) -> Object {
        Object { catalog: self.number_at(column), id: self.number_at(column + 1) }
    }

    fn data(&self) -> &[u8] {
        &self.tuple[self.tuple[offset_of!(pg_sys::HeapTupleHeaderData, t_hoff)].into()..]
    }

    /// Its catalog, its nulls and its values.
    fn content(&self) -> (u32, &[u8]) {
        (self.catalog, &self.tuple[offset_of!(pg_sys::HeapTupleHeaderData, t_bits)..])
    }

    fn insert(&self) {
        let catalog = catalog::open(self.catalog.into(), pg_sys::RowExclusiveLock);
        let mut tuple = pg_sys::HeapTupleData {
            t_len: self.tuple.len() as u32,
            t_data: self.tuple.as_ptr().cast_mut().cast(),
            ..Default::default()
        };
        // SAFETY: the tuple came from this catalog. Only its aligned copy is looked into.
        unsafe { pg_sys::CatalogTupleInsert(catalog.as_ptr(), pg_sys::heap_copytuple(&mut tuple)) };
    }

    /// The running transaction must have read it.
    fn delete(&self) {
        let (catalog, mut place) =
            (catalog::open(self.catalog.into(), pg_sys::RowExclusiveLock), self.place);
        // SAFETY: the lock that was taken to read the row has kept it in its place.
        unsafe { pg_sys::CatalogTupleDelete(catalog.as_ptr(), &mut place) };
    }
}

pub struct Image {
    pub schemas: Schemas,
    /// The two schemas, and all that depends on them.
    pub objects: BTreeSet<Object>,
    pub rows: Vec<Row>,
}

impl Image {
    pub fn read(schemas: Schemas) -> Self {
        let (mut objects, mut rows) = (BTreeSet::new(), Vec::new());
        let mut found = vec![Object::schema(schemas.main), Object::schema(schemas.toast)];
        while let Some(object) = found.pop() {
            if objects.insert(object) {
                found.extend(object.dependents());
                rows.extend(object.all_rows());
            }
        }
        Self { schemas, objects, rows }
    }

    pub fn classes(&self) -> impl Iterator<Item = Class> {
        self.rows.iter().filter(|row| row.catalog == PG_CLASS).map(|row| {
            let mut class = pg_sys::FormData_pg_class::default();
            let fixed = &row.data()[..row.data().len().min(size_of_val(&class))];
            // SAFETY: a row of `pg_class` starts with this struct, which is plain data.
            unsafe { fixed.as_ptr().copy_to((&raw mut class).cast(), fixed.len()) };
            Class(class)
        })
    }

    /// Makes the catalogs hold these rows. Returns the image that they held until now.
    pub fn restore(&self) -> Self {
        self.claim_schemas();
        let former = Self::read(self.schemas);
        for class in former.classes() {
            let object = Object { catalog: PG_CLASS, id: class.0.oid.to_u32() };
            if !self.objects.contains(&object) {
                forget_relation(class.0.oid);
            }
        }
        compat::with_some_snapshot(|| {
            former.rows_missing_from(self).for_each(Row::delete);
            self.rows_missing_from(&former).for_each(Row::insert);
        });
        // SAFETY: the catalogs are consistent again. A new trigger, rule or policy does not
        // invalidate its table by itself.
        unsafe {
            pg_sys::CommandCounterIncrement();
            self.classes().for_each(|it| pg_sys::CacheInvalidateRelcacheByRelid(it.0.oid));
            pg_sys::CommandCounterIncrement();
        }
        former
    }

    /// A row counts as often as it occurs, since `pg_depend` can hold equal ones.
    fn rows_missing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Row> {
        let mut counts = FxHashMap::<_, isize>::default();
        other.rows.iter().for_each(|row| *counts.entry(row.content()).or_default() += 1);
        self.rows.iter().filter(move |row| {
            let count = counts.entry(row.content()).or_default();
            *count -= 1;
            *count < 0
        })
    }

    /// A rollback takes the schemas from a session that has only just got them, and removes them
    /// if no session had them before.
    fn claim_schemas(&self) {
        for row in self.rows.iter().filter(|row| row.catalog == PG_NAMESPACE) {
            if Object::schema(row.number_at(1).into()).row().is_none() {
                row.insert();
            }
        }
        let name = pg_sys::RangeVar {
            relpersistence: pg_sys::RELPERSISTENCE_TEMP as _,
            ..Default::default()
        };
        // The right to have them was checked at first, perhaps for a function's owner.
        // SAFETY: for a temporary relation with no schema, nothing else of its name is read.
        as_role(pg_sys::BOOTSTRAP_SUPERUSERID.into(), 0, || unsafe {
            pg_sys::CommandCounterIncrement();
            pg_sys::RangeVarGetCreationNamespace(&name);
            pg_sys::CommandCounterIncrement();
        });
    }
}

/// Drops what PostgreSQL keeps about a relation outside its catalogs and files.
fn forget_relation(relation: Oid) {
    let opened = catalog::open(relation, pg_sys::AccessExclusiveLock);
    // SAFETY: these are steps of `heap_drop_with_catalog`.
    unsafe {
        pg_sys::pgstat_drop_relation(opened.as_ptr());
        pg_sys::remove_on_commit_action(relation);
    }
}

/// The newest rows of a catalog that have these OIDs in these columns.
fn scan(catalog: u32, wanted: &[(i16, u32)]) -> Vec<Row> {
    let table = catalog::open(catalog.into(), pg_sys::AccessShareLock);
    let index = index_starting_with(&table, wanted);
    let mut keys = vec![pg_sys::ScanKeyData::default(); wanted.len()];
    let mut rows = Vec::new();
    // SAFETY: this is the usual scan, and each tuple is copied before the next is fetched.
    unsafe {
        for (key, &(column, value)) in keys.iter_mut().zip(wanted) {
            let (equal, value) = (pg_sys::BTEqualStrategyNumber as _, Oid::from(value).into());
            pg_sys::ScanKeyInit(key, column, equal, pg_sys::F_OIDEQ.into(), value);
        }
        let scan = pg_sys::systable_beginscan(
            table.as_ptr(),
            index.unwrap_or(Oid::INVALID),
            index.is_some(),
            null(),
            keys.len() as _,
            keys.as_mut_ptr(),
        );
        while let Some(stored) = pg_sys::systable_getnext(scan).as_mut() {
            let flat = sys::toast_flatten_tuple(stored, table.rd_att);
            let writer = compat::HeapTupleHeaderGetRawXmin(stored.t_data);
            let tuple = std::slice::from_raw_parts((*flat).t_data.cast(), (*flat).t_len as usize);
            let is_new = pg_sys::TransactionIdIsCurrentTransactionId(writer);
            rows.push(Row { catalog, is_new, place: stored.t_self, tuple: tuple.to_vec() });
            pg_sys::heap_freetuple(flat);
        }
        pg_sys::systable_endscan(scan);
    }
    rows
}

fn index_starting_with(table: &PgRelation, wanted: &[(i16, u32)]) -> Option<Oid> {
    let fits = |&index: &Oid| {
        let index = catalog::open(index, pg_sys::AccessShareLock);
        // SAFETY: an open index has its row, with one number for each key.
        let columns =
            unsafe { (*index.rd_index).indkey.values.as_slice((*index.rd_index).indnkeyatts as _) };
        columns.iter().take(wanted.len()).eq(wanted.iter().map(|(column, _)| column))
    };
    // SAFETY: the table is open, and the list is a copy that holds OIDs.
    unsafe {
        cells(pg_sys::RelationGetIndexList(table.as_ptr())).iter().map(|it| it.oid_value).find(fits)
    }
}
