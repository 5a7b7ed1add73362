//! What the catalogs and the lock manager say, as this transaction sees them.

use std::ffi::{CStr, c_void};

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, Datum, Oid, SysCacheIdentifier};
use pgrx::{PgRelation, PgSqlErrorCode};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::tree::{Tree, c_text, word};
use crate::pg::backend::Local;
use crate::pg::error::fail;
use crate::pg::sys;

pub const INTERNAL_LANGUAGE: Oid = Oid::from_u32(12);
pub const C_LANGUAGE: Oid = Oid::from_u32(13);
pub const SQL_LANGUAGE: Oid = Oid::from_u32(14);

/// A relation's row in `pg_class`.
#[derive(Clone, Copy)]
pub struct Class(pub pg_sys::FormData_pg_class);

impl Class {
    pub fn of(relation: Oid) -> Option<Self> {
        row(SysCacheIdentifier::RELOID, relation).map(Self)
    }

    pub fn is(&self, kind: u8) -> bool {
        self.0.relkind as u8 == kind
    }

    pub fn is_temporary(&self) -> bool {
        self.0.relpersistence as u8 == pg_sys::RELPERSISTENCE_TEMP
    }

    /// Whether write sets may hold its rows or its state, and so claim its key.
    pub fn is_replicated(&self) -> bool {
        let kinds = [pg_sys::RELKIND_RELATION, pg_sys::RELKIND_MATVIEW, pg_sys::RELKIND_SEQUENCE];
        kinds.into_iter().any(|kind| self.is(kind)) && self.is_shared()
    }

    /// Whether a lock on it counts on every member: it is replicated, or leads to relations that are.
    pub fn is_lockable(&self) -> bool {
        let leads_on = self.is(pg_sys::RELKIND_PARTITIONED_TABLE) || self.is(pg_sys::RELKIND_VIEW);
        self.is_replicated() || leads_on && self.is_shared()
    }

    /// Whether a user made it, for every member.
    pub fn is_shared(&self) -> bool {
        !self.is_temporary() && self.0.oid.to_u32() >= pg_sys::FirstNormalObjectId
    }

    pub fn name(&self) -> Name {
        // SAFETY: any OID may be looked up.
        let schema = word(unsafe { pg_sys::get_namespace_name(self.0.relnamespace) });
        Name { schema: schema.into(), relation: word(self.0.relname.data.as_ptr()).into() }
    }
}

/// Those of `relations` that exist and are replicated.
pub fn replicated(relations: impl IntoIterator<Item = Oid>) -> Vec<Class> {
    lockable(relations).into_iter().filter(Class::is_replicated).collect()
}

/// Those of `relations` that exist and whose locks count on every member.
pub fn lockable(relations: impl IntoIterator<Item = Oid>) -> Vec<Class> {
    let mut relations: Vec<Oid> = relations.into_iter().collect();
    relations.sort_unstable_by_key(|oid| oid.to_u32());
    relations.dedup();
    relations.into_iter().filter_map(Class::of).filter(Class::is_lockable).collect()
}

/// Looks into the row that a catalog cache holds for `key`.
pub fn with_row<R>(
    cache: SysCacheIdentifier::Type,
    key: Oid,
    read: impl FnOnce(pg_sys::HeapTuple) -> R,
) -> Option<R> {
    // SAFETY: the tuple stays pinned until it is released, or until the transaction aborts.
    unsafe {
        let tuple = pg_sys::SearchSysCache1(cache as _, key.into());
        (!tuple.is_null()).then(|| {
            let result = read(tuple);
            pg_sys::ReleaseSysCache(tuple);
            result
        })
    }
}

/// The fixed columns of a catalog row. `Form` must be the struct of that cache's catalog.
pub fn row<Form>(cache: SysCacheIdentifier::Type, key: Oid) -> Option<Form> {
    // SAFETY: as documented; the struct is plain data.
    with_row(cache, key, |tuple| unsafe { pg_sys::GETSTRUCT(tuple).cast::<Form>().read() })
}

pub fn function(function: Oid) -> Option<pg_sys::FormData_pg_proc> {
    row(SysCacheIdentifier::PROCOID, function)
}

/// A column of text, or a stored tree, of the row that a catalog cache holds for `key`.
pub fn text_column(cache: SysCacheIdentifier::Type, key: Oid, column: i16) -> Option<String> {
    let mut is_null = false;
    // SAFETY: the row is pinned while the column is copied.
    let read = |row| unsafe {
        let value = pg_sys::SysCacheGetAttr(cache as _, row, column, &mut is_null);
        pgrx::FromDatum::from_datum(value, is_null)
    };
    with_row(cache, key, read)?
}

/// The rows of a catalog that have this name, in any schema. `Form` must be the catalog's struct, and
/// `index` start with the name, which is the second column. Runs no query.
pub fn rows_named<Form>(catalog: Oid, index: Oid, name: &str) -> Vec<Form> {
    scan(catalog, index, &[(2, pg_sys::F_NAMEEQ, c_text(name).into())])
}

/// The fixed columns of the rows in which each of these columns equals a value, by that function.
fn scan<Form>(catalog: Oid, index: Oid, conditions: &[(i16, u32, Datum)]) -> Vec<Form> {
    let catalog = open(catalog, pg_sys::AccessShareLock);
    let (mut keys, mut found) =
        (vec![pg_sys::ScanKeyData::default(); conditions.len()], Vec::new());
    // SAFETY: the catalog is open while it is scanned, and each of its rows starts with a `Form`.
    unsafe {
        for (key, &(column, equals, value)) in keys.iter_mut().zip(conditions) {
            pg_sys::ScanKeyInit(
                key,
                column,
                pg_sys::BTEqualStrategyNumber as _,
                equals.into(),
                value,
            );
        }
        let (count, keys) = (keys.len() as _, keys.as_mut_ptr());
        let scan = pg_sys::systable_beginscan(catalog.as_ptr(), index, true, null(), count, keys);
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            found.push(pg_sys::GETSTRUCT(row).cast::<Form>().read());
        }
        pg_sys::systable_endscan(scan);
    }
    found
}

/// A copy of a row that is known to exist, to change and write back.
pub fn copy_of_row(cache: SysCacheIdentifier::Type, key: Oid) -> pg_sys::HeapTuple {
    // SAFETY: the tuple is pinned while it is copied.
    with_row(cache, key, |row| unsafe { pg_sys::heap_copytuple(row) }).expect("the row exists")
}

/// The relation that a `RangeVar` names, without locking it.
pub fn resolve(name: Tree) -> Option<Oid> {
    let name = name.get::<pg_sys::RangeVar>()?;
    let flags = pg_sys::RVROption::RVR_MISSING_OK;
    // SAFETY: `name` is a `RangeVar`.
    let oid = unsafe { pg_sys::RangeVarGetRelidExtended(name, 0, flags, None, null()) };
    (oid != Oid::INVALID).then_some(oid)
}

pub fn find(name: &Name) -> Option<Oid> {
    // SAFETY: both names are C strings.
    let oid = unsafe {
        let schema = pg_sys::get_namespace_oid(c_text(&name.schema), true);
        pg_sys::get_relname_relid(c_text(&name.relation), schema)
    };
    (oid != Oid::INVALID).then_some(oid)
}

/// Opens a relation that a certified change names.
pub fn open_named(name: &Name, lock: u32) -> PgRelation {
    let Some(oid) = find(name) else {
        fail(PgSqlErrorCode::ERRCODE_UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
    };
    open(oid, lock)
}

/// Opens a relation, and keeps its lock until the transaction ends.
pub fn open(relation: Oid, lock: u32) -> PgRelation {
    // SAFETY: PostgreSQL raises an error if there is no such relation.
    unsafe { PgRelation::from_pg_owned(pg_sys::relation_open(relation, lock as _)) }
}

/// Adds a row to one of our own tables, which must have columns of these values' types.
pub fn insert<const N: usize>(table: &PgRelation, values: [Option<Datum>; N]) {
    let mut nulls = values.map(|value| value.is_none());
    let mut values = values.map(|value| value.unwrap_or(Datum::null()));
    // SAFETY: as documented. Such a table has only plain indexes, like a catalog.
    unsafe {
        let row = pg_sys::heap_form_tuple(table.rd_att, values.as_mut_ptr(), nulls.as_mut_ptr());
        pg_sys::CatalogTupleInsert(table.as_ptr(), row);
    }
}

/// The table of an index; any other relation as it is.
pub fn table_of(relation: Oid) -> Oid {
    let index = row::<pg_sys::FormData_pg_index>(SysCacheIdentifier::INDEXRELID, relation);
    index.map_or(relation, |index| index.indrelid)
}

/// A table and all that inherit from it. Nothing is locked, so any of them may vanish meanwhile.
pub fn family(table: Oid) -> Vec<Oid> {
    let (mut family, mut unvisited) = (Vec::new(), vec![table]);
    let mut visited = rustc_hash::FxHashSet::default();
    while let Some(member) = unvisited.pop() {
        if visited.insert(member) && Class::of(member).is_some() {
            family.push(member);
            // SAFETY: it is a list of OIDs.
            let children =
                unsafe { crate::pg::backend::cells(crate::pg::compat::children_of(member)) };
            // SAFETY: as above.
            unvisited.extend(children.iter().map(|cell| unsafe { cell.oid_value }));
        }
    }
    family
}

/// Each object that depends on this one, after the catalog that holds it. Runs no query, so it is
/// safe to call from within the planner or an index.
pub fn dependents(catalog: Oid, object: Oid) -> Vec<(Oid, Oid)> {
    let conditions = [
        (sys::Anum_pg_depend_refclassid, pg_sys::F_OIDEQ, catalog.into()),
        (sys::Anum_pg_depend_refobjid, pg_sys::F_OIDEQ, object.into()),
    ];
    let rows = scan(sys::DependRelationId, sys::DependReferenceIndexId, &conditions);
    rows.into_iter().map(|it: sys::FormData_pg_depend| (it.classid, it.objid)).collect()
}

/// The relations that this transaction has locked against writers.
pub fn locked_against_writers() -> Vec<Oid> {
    locked_at_least(pg_sys::ShareLock)
}

/// The relations that this transaction has locked in `mode` or a stronger one.
pub fn locked_at_least(mode: u32) -> Vec<Oid> {
    let strong = !0 << mode;
    // SAFETY: PostgreSQL returns `nelements` locks, in memory that is ours to free.
    unsafe {
        let status = &*pg_sys::GetLockStatusData();
        let locks = std::slice::from_raw_parts(status.locks, status.nelements as _);
        let relations = locks
            .iter()
            .filter(|lock| lock.pid == pg_sys::MyProcPid && lock.holdMask & strong != 0)
            .filter(|lock| lock.locktag.locktag_type == pg_sys::LockTagType::LOCKTAG_RELATION as u8)
            .map(|lock| Oid::from(lock.locktag.locktag_field2))
            .collect();
        pg_sys::pfree(status.locks.cast());
        relations
    }
}

/// The strongest mode in which this backend has locked a relation.
pub fn strongest_lock(relation: Oid) -> Option<u32> {
    (pg_sys::AccessShareLock..=pg_sys::AccessExclusiveLock)
        .rfind(|&mode| holds_lock(relation, mode))
}

/// Runs `run` with these settings, and undoes them and whatever else it set.
pub fn with_settings<R>(settings: &[(&str, &str)], run: impl FnOnce() -> R) -> R {
    // SAFETY: after an error, the abort closes the level.
    unsafe {
        let level = pg_sys::NewGUCNestLevel();
        for (name, value) in settings {
            pg_sys::set_config_option(
                c_text(name),
                c_text(value),
                pg_sys::GucContext::PGC_SUSET,
                pg_sys::GucSource::PGC_S_SESSION,
                pg_sys::GucAction::GUC_ACTION_SAVE,
                true,
                // A setting may name something that has since been dropped.
                pg_sys::DEBUG1 as _,
                false,
            );
        }
        let result = run();
        pg_sys::AtEOXact_GUC(false, level);
        result
    }
}

/// Keeps what was worked out from the catalogs about each object, until they change.
pub struct Memo<T, Key = Oid> {
    known: Local<FxHashMap<Key, T>>,
    /// Tells whether an answer went stale while it was being worked out.
    changes: Local<u64>,
}

impl<T: Clone, Key: std::hash::Hash + Eq> Memo<T, Key> {
    pub const fn new() -> Self {
        Self { known: Local::new(FxHashMap::with_hasher(FxBuildHasher)), changes: Local::new(0) }
    }

    pub fn get(&self, object: Key, work_out: impl FnOnce() -> T) -> T {
        self.known.with(|all| all.get(&object).cloned()).unwrap_or_else(|| {
            let (before, answer) = (self.changes.get(), work_out());
            if self.changes.get() == before {
                self.known.with(|all| all.insert(object, answer.clone()));
            }
            answer
        })
    }

    pub fn clear(&self) {
        self.changes.with(|count| *count += 1);
        self.known.with(FxHashMap::clear);
    }
}

static IS_QUERYING: Local<bool> = Local::new(false);

/// Whether the running query is one of [`query`]'s, which does not use the transaction's snapshot.
pub fn is_querying() -> bool {
    IS_QUERYING.get()
}

/// The first column of a query's rows, as text. `$1` is `oids`, as an `oid[]`. It may read
/// catalogs that an operator has closed to the current role.
pub fn query(sql: &CStr, oids: &[Oid]) -> Vec<String> {
    const READS_ALL_DATA: Oid = Oid::from_u32(6181);
    // SAFETY: a transaction is running.
    if unsafe { pg_sys::superuser() } {
        return run_query(sql, oids);
    }
    super::backend::as_role(READS_ALL_DATA, 0, || run_query(sql, oids))
}

fn run_query(sql: &CStr, oids: &[Oid]) -> Vec<String> {
    let mut elements: Vec<Datum> = oids.iter().map(|&oid| oid.into()).collect();
    // SAFETY: the argument is of the declared type, and results are copied before SPI frees them.
    with_settings(&[("search_path", "pg_catalog, pg_temp")], || unsafe {
        pg_sys::SPI_connect();
        let (first, count) = (elements.as_mut_ptr(), elements.len() as _);
        let array = pg_sys::construct_array(first, count, pg_sys::OIDOID, 4, true, b'i' as _);
        let (mut kind, mut value) = (pg_sys::OIDARRAYOID, Datum::from(array));
        // The catalog caches are always current, and a query must agree with them.
        pg_sys::PushActiveSnapshot(pg_sys::GetLatestSnapshot());
        IS_QUERYING.during(true, || {
            pg_sys::SPI_execute_with_args(sql.as_ptr(), 1, &mut kind, &mut value, null(), true, 0)
        });
        pg_sys::PopActiveSnapshot();
        let table = &*pg_sys::SPI_tuptable;
        let rows = (0..table.numvals as usize)
            .map(|row| word(pg_sys::SPI_getvalue(*table.vals.add(row), table.tupdesc, 1)).into())
            .collect();
        pg_sys::SPI_finish();
        rows
    })
}

/// As [`query`], for a column of OIDs.
pub fn query_oids(sql: &CStr, oids: &[Oid]) -> Vec<Oid> {
    query(sql, oids).iter().filter_map(|oid| oid.parse::<u32>().ok().map(Oid::from)).collect()
}

pub fn null<T>() -> *mut T {
    std::ptr::null_mut::<c_void>().cast()
}

/// Whether this transaction holds a lock of exactly this mode on a relation that is not shared.
pub fn holds_lock(relation: Oid, mode: u32) -> bool {
    crate::pg::compat::is_lock_held(&super::lock_queue::relation_tag(relation), mode as _)
}
