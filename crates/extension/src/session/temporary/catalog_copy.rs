//! A copy of all the catalog rows that describe a session's temporary objects.

use std::collections::BTreeSet;
use std::mem::offset_of;

use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashMap;

use super::Schemas;
use crate::pg::backend::{as_role, cells};
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::scan::{self, Match};
use crate::pg::sys;

pub const PG_CLASS: u32 = sys::RelationRelationId.to_u32();
pub const PG_DEPEND: u32 = sys::DependRelationId.to_u32();
pub const PG_INHERITS: u32 = sys::InheritsRelationId.to_u32();
pub const PG_SHDEPEND: u32 = sys::SharedDependRelationId.to_u32();
pub const PG_TYPE: u32 = sys::TypeRelationId.to_u32();
const PG_NAMESPACE: u32 = sys::NamespaceRelationId.to_u32();

/// The column `oid`, in any catalog that has it.
const OWN_OID: i16 = sys::Anum_pg_class_oid;

/// A catalog whose rows are no objects themselves, but belong to one of another catalog.
struct DetailCatalog {
    of: Oid,
    catalog: Oid,
    /// The column with that object's OID.
    column: i16,
}

const DETAIL_CATALOGS: [DetailCatalog; 12] = {
    use sys::*;
    const fn part(of: Oid, catalog: Oid, column: i16) -> DetailCatalog {
        DetailCatalog { of, catalog, column }
    }
    [
        part(RelationRelationId, AttributeRelationId, Anum_pg_attribute_attrelid),
        part(RelationRelationId, SequenceRelationId, Anum_pg_sequence_seqrelid),
        part(RelationRelationId, IndexRelationId, Anum_pg_index_indexrelid),
        part(RelationRelationId, StatisticRelationId, Anum_pg_statistic_starelid),
        part(RelationRelationId, ForeignTableRelationId, Anum_pg_foreign_table_ftrelid),
        part(RelationRelationId, PartitionedRelationId, Anum_pg_partitioned_table_partrelid),
        part(RelationRelationId, InheritsRelationId, Anum_pg_inherits_inhrelid),
        part(TypeRelationId, EnumRelationId, Anum_pg_enum_enumtypid),
        part(TypeRelationId, RangeRelationId, Anum_pg_range_rngtypid),
        part(ProcedureRelationId, AggregateRelationId, Anum_pg_aggregate_aggfnoid),
        part(StatisticExtRelationId, StatisticExtDataRelationId, Anum_pg_statistic_ext_data_stxoid),
        part(TSConfigRelationId, TSConfigMapRelationId, Anum_pg_ts_config_map_mapcfg),
    ]
};

/// A database object, as `pg_depend` names one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Object {
    pub catalog: u32,
    pub id: u32,
}

impl Object {
    /// The schema with this OID.
    pub fn schema(id: Oid) -> Self {
        Self { catalog: PG_NAMESPACE, id: id.to_u32() }
    }

    /// Its row in its own catalog, if it exists.
    pub fn row(self) -> Option<CopiedRow> {
        scan(self.catalog, &[(OWN_OID, self.id)]).pop()
    }

    /// The objects that depend on it directly.
    pub fn dependents(self) -> Vec<Self> {
        let rows = scan(
            PG_DEPEND,
            &[
                (sys::Anum_pg_depend_refclassid, self.catalog),
                (sys::Anum_pg_depend_refobjid, self.id),
            ],
        );
        rows.iter().map(|row| row.object_at(sys::Anum_pg_depend_classid)).collect()
    }

    fn all_rows(self) -> Vec<CopiedRow> {
        use sys::*;
        let Self { catalog, id } = self;
        // SAFETY: a plain global.
        let database = unsafe { pg_sys::MyDatabaseId }.to_u32();
        let mut rows = Vec::from_iter(self.row());
        rows.extend(scan(
            PG_DEPEND,
            &[(Anum_pg_depend_classid, catalog), (Anum_pg_depend_objid, id)],
        ));
        let shared = [
            (Anum_pg_shdepend_dbid, database),
            (Anum_pg_shdepend_classid, catalog),
            (Anum_pg_shdepend_objid, id),
        ];
        rows.extend(scan(PG_SHDEPEND, &shared));
        let comments = [(Anum_pg_description_objoid, id), (Anum_pg_description_classoid, catalog)];
        rows.extend(scan(DescriptionRelationId.to_u32(), &comments));
        let labels = [(Anum_pg_seclabel_objoid, id), (Anum_pg_seclabel_classoid, catalog)];
        rows.extend(scan(SecLabelRelationId.to_u32(), &labels));
        for part in DETAIL_CATALOGS.iter().filter(|part| part.of.to_u32() == catalog) {
            rows.extend(scan(part.catalog.to_u32(), &[(part.column, id)]));
        }
        rows
    }
}

/// A copy of one catalog row.
pub struct CopiedRow {
    pub catalog: u32,
    /// Whether the transaction that read it had written it.
    pub is_new: bool,
    place: pg_sys::ItemPointerData,
    /// With its header, and with no value out of line.
    tuple: Vec<u8>,
}

impl CopiedRow {
    /// A column that, like all before it, is four bytes wide and never null.
    pub fn number_at(&self, column: i16) -> u32 {
        let bytes =
            self.data()[4 * (column as usize - 1)..].first_chunk().expect("the column exists");
        u32::from_ne_bytes(*bytes)
    }

    /// The object named by this column and the next.
    pub fn object_at(&self, column: i16) -> Object {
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

/// The catalog rows of a session's temporary objects at one moment.
pub struct CatalogCopy {
    pub schemas: Schemas,
    /// The two schemas, and all that depends on them.
    pub objects: BTreeSet<Object>,
    pub rows: Vec<CopiedRow>,
}

impl CatalogCopy {
    /// Copies the rows of the two schemas, and of all that depends on them.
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

    /// Its rows of `pg_class`.
    pub fn classes(&self) -> impl Iterator<Item = Class> {
        self.rows.iter().filter(|row| row.catalog == PG_CLASS).map(|row| {
            let mut class = pg_sys::FormData_pg_class::default();
            let fixed = &row.data()[..row.data().len().min(size_of_val(&class))];
            // SAFETY: a row of `pg_class` starts with this struct, which is plain data.
            unsafe { fixed.as_ptr().copy_to((&raw mut class).cast(), fixed.len()) };
            Class(class)
        })
    }

    /// Makes the catalogs hold these rows. Returns the copy that they held until now.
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
            former.rows_missing_from(self).for_each(CopiedRow::delete);
            self.rows_missing_from(&former).for_each(CopiedRow::insert);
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

    /// Its rows that `other` lacks. A row counts as often as it occurs, since `pg_depend` can hold
    /// equal ones.
    fn rows_missing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a CopiedRow> {
        let mut counts = FxHashMap::<_, isize>::default();
        other.rows.iter().for_each(|row| *counts.entry(row.content()).or_default() += 1);
        self.rows.iter().filter(move |row| {
            let count = counts.entry(row.content()).or_default();
            *count -= 1;
            *count < 0
        })
    }

    /// Makes the two schemas exist, and this session's. A rollback takes them from a session that
    /// has only just got them, and removes them if no session had them before.
    fn claim_schemas(&self) {
        for row in self.rows.iter().filter(|row| row.catalog == PG_NAMESPACE) {
            if Object::schema(row.number_at(OWN_OID).into()).row().is_none() {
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
fn scan(catalog: u32, wanted: &[(i16, u32)]) -> Vec<CopiedRow> {
    let table = catalog::open(catalog.into(), pg_sys::AccessShareLock);
    let index = index_starting_with(&table, wanted).unwrap_or(Oid::INVALID);
    let conditions: Vec<_> =
        wanted.iter().map(|&(column, oid)| Match::Oid(column, oid.into())).collect();
    // SAFETY: the scan passes rows of that catalog, and the flat copy is ours to free.
    scan::collect(catalog.into(), index, &conditions, |table, stored| unsafe {
        let flat = sys::toast_flatten_tuple(stored, table.rd_att);
        let tuple =
            std::slice::from_raw_parts((*flat).t_data.cast(), (*flat).t_len as usize).to_vec();
        pg_sys::heap_freetuple(flat);
        let writer = compat::HeapTupleHeaderGetRawXmin((*stored).t_data);
        let is_new = pg_sys::TransactionIdIsCurrentTransactionId(writer);
        CopiedRow { catalog, is_new, place: (*stored).t_self, tuple }
    })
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
