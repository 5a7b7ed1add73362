//! What capture and apply need to know about a table, worked out once and kept until it changes.

mod bounds;
mod change;
mod entries;
mod index;
mod key_names;
mod lock_keys;
pub mod lookups;
pub mod mentions;
mod partition_keys;
mod rights;
pub mod serial;
pub mod stage;
mod tuple;
pub mod two_roles;

use std::rc::Rc;

use crate::data::keys::Strength;
use crate::data::last_change;
use crate::data::values::{Purpose, Type, fields, forget_types, mismatch};
use crate::pg::backend::{Local, cells, text};
use crate::pg::compat;
use crate::pg::error::fail;
pub use change::Change;
pub use entries::{Entry, OpenIndexes};
pub use index::{Coverage, Index, has_index_on_user_code, written_trees};
use interlock_changes::keys;
use interlock_writeset::Key;
pub use key_names::{Fault, KeyNames};
pub use lock_keys::LockKeys;
pub use partition_keys::PartitionKeys;
use pgrx::pg_sys::{self, Datum, Oid, Relation};
use pgrx::{PgSqlErrorCode, pg_guard};
pub use rights::{has_writers, last_of_several_writers, note_rows, note_writer};
use rustc_hash::{FxBuildHasher, FxHashMap};
pub use tuple::{Tuple, Version, place_of, tid_of};

pub struct Table {
    pub oid: Oid,
    pub schema: String,
    pub name: Rc<str>,
    pub key: Key,
    /// What those share who lock its rows and write none.
    pub row_lockers: Key,
    /// What its SERIALIZABLE writers share.
    pub all_rows: Key,
    /// `None` for a dropped column.
    pub columns: Vec<Option<Rc<Type>>>,
    /// Those that take new entries.
    pub indexes: Vec<Index>,
    /// The columns of the primary key, in table order, if those are enough to find a row. A
    /// deferrable key may be held by two rows at a cut.
    pub identity: Option<Vec<usize>>,
    /// The columns that a foreign key could refer to.
    pub referable: Vec<usize>,
    /// Columns of varying length that PostgreSQL will neither compress nor move out of the row.
    pub plain: Vec<usize>,
    /// The table that it is being detached from concurrently, itself or with an ancestor.
    pub detaching_from: Option<Oid>,
    /// The partitions that a row passes on its way here, which no plan names.
    pub partitions_above: Vec<Oid>,
    /// The columns that draw from a sequence by default.
    pub serial: Vec<usize>,
    /// It is a partition, and an ancestor's partition key calls a user's function.
    has_user_partition_key: bool,
    /// Those of its indexes, and of its ancestors' partition keys.
    key_names: Vec<KeyNames>,
}

struct Cache {
    tables: FxHashMap<Oid, Rc<Table>>,
    lock_keys: FxHashMap<Oid, Option<LockKeys>>,
    /// Tells whether a description went stale while it was being made.
    invalidations: u64,
}

static CACHE: Local<Cache> = Local::new(Cache {
    tables: FxHashMap::with_hasher(FxBuildHasher),
    lock_keys: FxHashMap::with_hasher(FxBuildHasher),
    invalidations: 0,
});

pub fn watch_catalog() {
    #[pg_guard]
    unsafe extern "C-unwind" fn relation_changed(_argument: Datum, relation: Oid) {
        forget(Some(relation).filter(|&relation| relation != Oid::INVALID));
    }
    #[pg_guard]
    unsafe extern "C-unwind" fn schema_changed(_argument: Datum, _cache: i32, _hash: u32) {
        forget(None);
    }
    // SAFETY: the callbacks touch nothing of PostgreSQL's.
    unsafe {
        pg_sys::CacheRegisterRelcacheCallback(Some(relation_changed), Datum::null());
        let schemas = pg_sys::SysCacheIdentifier::NAMESPACEOID as _;
        pg_sys::CacheRegisterSyscacheCallback(schemas, Some(schema_changed), Datum::null());
    }
}

fn forget(relation: Option<Oid>) {
    super::invalidations::note_news();
    CACHE.with(|cache| {
        cache.invalidations += 1;
        match relation {
            Some(relation) => {
                cache.tables.remove(&relation);
                cache.lock_keys.remove(&relation);
            }
            None => {
                cache.tables.clear();
                cache.lock_keys.clear();
            }
        }
    });
    forget_types();
}

impl Table {
    /// # Safety
    /// `relation` is open and locked.
    pub unsafe fn of(relation: Relation) -> Rc<Self> {
        // SAFETY: as the caller promises.
        let oid = unsafe { (*relation).rd_id };
        loop {
            let before = match CACHE.with(|it| it.tables.get(&oid).cloned().ok_or(it.invalidations))
            {
                Ok(table) => return table,
                Err(invalidations) => invalidations,
            };
            // SAFETY: as the caller promises.
            let table = Rc::new(unsafe { Self::describe(relation) });
            CACHE.with(|it| (it.invalidations == before).then(|| it.tables.insert(oid, table)));
        }
    }

    /// For use where the catalog cannot be read.
    pub fn known_key(oid: Oid) -> Option<Key> {
        CACHE.with(|cache| cache.tables.get(&oid).map(|table| table.key))
    }

    unsafe fn describe(relation: Relation) -> Self {
        // SAFETY: the relation is open, and all that is read from it is copied.
        unsafe {
            let name: Rc<str> = text((*(*relation).rd_rel).relname.data.as_ptr()).into();
            if (*relation).rd_tableam != pg_sys::GetHeapamTableAmRoutine() {
                let message = format!("cannot replicate table \"{name}\", which is not a heap");
                fail(PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED, message);
            }
            let schema = text(pg_sys::get_namespace_name((*(*relation).rd_rel).relnamespace));
            let key = keys::table(schema, &name);
            let declared = compat::attributes((*relation).rd_att).to_vec();
            let columns: Vec<_> = declared
                .iter()
                .map(|it| (!it.attisdropped).then(|| Type::of(it.atttypid)))
                .collect();
            let indexes: Vec<_> = cells(pg_sys::RelationGetIndexList(relation))
                .iter()
                .filter_map(|cell| Index::describe(cell.oid_value, key, &declared))
                .collect();

            let columns_of = |wanted: fn(&Index) -> bool| {
                let mut columns: Vec<_> =
                    indexes.iter().filter(|it| wanted(it)).flat_map(Index::key_columns).collect();
                columns.sort_unstable();
                columns.dedup();
                columns
            };
            let identity = columns_of(|it| it.is_primary && it.is_immediate && it.can_find);
            let identity = Some(identity).filter(|columns| !columns.is_empty());
            let referable = columns_of(Index::is_referable);
            let is_plain = |&at: &usize| {
                declared[at].attlen == -1
                    && declared[at].attstorage as u8 == pg_sys::TYPSTORAGE_PLAIN
            };
            let plain = (0..declared.len()).filter(is_plain).collect();
            let keyed =
                indexes.iter().map(|it| it.oid).chain(compat::ancestors_of((*relation).rd_id));
            let key_names = keyed.filter_map(KeyNames::of).collect();
            Self {
                oid: (*relation).rd_id,
                schema: schema.to_owned(),
                name,
                key,
                row_lockers: keys::row_lockers(key),
                all_rows: keys::all_rows(key),
                columns,
                indexes,
                identity,
                referable,
                plain,
                detaching_from: compat::pending_detach_from((*relation).rd_id),
                partitions_above: compat::partitions_above((*relation).rd_id),
                serial: super::table::serial::serial_columns(relation),
                has_user_partition_key: !partition_keys::with_user_code(relation).is_empty(),
                key_names,
            }
        }
    }

    /// The indexes to find a row by. Without a primary key there is no telling which is selective.
    pub fn finders(&self) -> impl Iterator<Item = usize> {
        let is_wanted =
            |index: &Index| index.can_find && (index.is_primary || self.identity.is_none());
        self.indexes.iter().enumerate().filter(move |(_, it)| is_wanted(it)).map(|(at, _)| at)
    }

    /// Whether any of its values name database objects, as a `regclass` does.
    pub fn names_objects(&self) -> bool {
        self.columns.iter().flatten().any(|column| column.names_objects())
    }

    /// What its writer shares if it may have checked uniqueness against an index that was still
    /// being filled. It then loses to the step that enforces the index.
    pub fn unchecked_key(&self) -> Option<Key> {
        let is_doubtful = self.indexes.iter().any(|index| index.coverage.is_doubtful());
        is_doubtful.then(|| keys::unchecked(self.key))
    }

    /// Finds the columns in which two versions of a row differ.
    pub fn compare(&self, old: &Tuple, new: &Tuple, changed: &mut Vec<usize>) {
        changed.clear();
        changed.extend((0..self.columns.len()).filter(|&column| {
            let (old, new) = (old.get(column), new.get(column));
            // SAFETY: both values are from this column.
            self.columns[column].as_ref().is_some_and(|it| unsafe { !it.is_unchanged(old, new) })
        }));
    }

    /// Like [`Self::compare`], for two stored versions. As a row grows, the heap may compress a value that the update
    /// left alone, or move it out. That changes no constrained value, unless the row `was_held` as for a new key.
    pub fn compare_stored(
        &self,
        old: &Tuple,
        new: &Tuple,
        was_held: bool,
        changed: &mut Vec<usize>,
    ) {
        self.compare(old, new, changed);
        let is_kept = |column: usize| {
            let values = self.columns[column].as_ref().zip(old.get(column).zip(new.get(column)));
            self.indexes.iter().any(|it| it.constraint.is_some() && it.reads_any(&[column]))
                // SAFETY: both values are from this column.
                && values.is_some_and(|(it, (old, new))| unsafe { it.expand_alike(old, new) })
        };
        changed.retain(|&column| was_held || !is_kept(column));
    }

    /// The primary key, unless rows that differ in it could get the same key from it.
    pub fn row_index(&self) -> Option<usize> {
        self.indexes.iter().position(|index| index.is_primary && index.has_exact_keys())
    }

    /// A hash that changes whenever equal primary keys may come to have other row keys.
    pub fn keying(&self) -> Option<Key> {
        let index = &self.indexes[self.row_index()?];
        let version = if index.has_users_types() { last_change::of_meaning(self.oid).0 } else { 0 };
        Some(keys::within(index.constraint.as_ref()?.keying, &version.to_le_bytes()))
    }

    /// Whether other rows may equal this one. No foreign key can then refer to it.
    pub fn may_have_twins(&self, row: &Tuple) -> bool {
        let is_whole = |index: &Index| index.key_columns().all(|it| row.get(it).is_some());
        !self.indexes.iter().any(|it| it.is_primary || it.is_referable() && is_whole(it))
    }

    /// How strongly an update of these columns locks its row.
    pub fn strength_of_update(&self, old: &Tuple, changed: &[usize]) -> Strength {
        let changes_key = self.may_have_twins(old)
            || self.referable.iter().any(|column| changed.contains(column));
        if changes_key { Strength::Update } else { Strength::NoKeyUpdate }
    }

    /// Appends the given columns of `tuple`, which must be a row of this table.
    pub fn write(
        &self,
        tuple: &Tuple,
        columns: impl Iterator<Item = usize>,
        purpose: Purpose,
        out: &mut Vec<u8>,
    ) {
        for column in columns {
            if let Some(of_type) = &self.columns[column] {
                // SAFETY: the value is from that column.
                unsafe { of_type.write(column as u16, tuple.get(column), purpose, out) };
            }
        }
    }

    /// Appends what tells `tuple` apart, as [`interlock_changes::Row`] describes it.
    pub fn write_identity(&self, tuple: &Tuple, out: &mut Vec<u8>) {
        match &self.identity {
            Some(columns) => self.write(tuple, columns.iter().copied(), Purpose::Compare, out),
            None => self.write(tuple, tuple.filled(), Purpose::Compare, out),
        }
    }

    /// Makes a datum for a column from the bytes of a field.
    pub fn read_value(&self, column: usize, bytes: Option<&[u8]>) -> Option<Datum> {
        let Some(Some(of_type)) = self.columns.get(column) else {
            mismatch(format_args!("table \"{}\" has no column {}", self.name, column + 1))
        };
        bytes.map(|bytes| of_type.read(bytes))
    }

    /// Sets the columns of `tuple` that a stream of fields holds.
    pub fn read(&self, stream: &[u8], tuple: &mut Tuple) {
        for (column, bytes) in fields(stream) {
            tuple.set(column, self.read_value(column, bytes));
        }
    }
}
