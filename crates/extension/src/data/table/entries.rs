//! The entries that a row has in its table's indexes.

use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Datum, Relation};

use super::index::written_trees;
use super::{Index, KeyNames, Table, Tuple};
use crate::data::values::{Purpose, fields, mismatch, oid_watch};
use crate::pg::backend::text;
use crate::pg::error::{fail, refuse};
use crate::pg::settings::is_applier;

const COLUMNS_MAX: usize = pg_sys::INDEX_MAX_KEYS as usize;

/// `BTMaxItemSize` for pages of 8 kB.
const BTREE_ENTRY_BYTES_MAX: usize = 2704;

/// Values that add up to less than this fit a B-tree, whatever headers and padding they get.
const SURELY_SMALL_BYTES: usize = 2000;

/// What one row has in one index.
pub struct Entry {
    pub datums: [Datum; COLUMNS_MAX],
    pub nulls: [bool; COLUMNS_MAX],
}

impl Entry {
    pub const NULLS: Self =
        Self { datums: [Datum::null(); COLUMNS_MAX], nulls: [true; COLUMNS_MAX] };

    fn get(&self, column: usize) -> Option<Datum> {
        (!self.nulls[column]).then_some(self.datums[column])
    }

    /// Appends a stream of fields. The entry must be of this index.
    pub fn write(&self, index: &Index, out: &mut Vec<u8>) {
        for (column, of_type) in index.types.iter().enumerate() {
            // SAFETY: the value is of that column.
            unsafe { of_type.write(column as u16, self.get(column), Purpose::Store, out) };
        }
    }

    /// The entry's encoding, but for the columns that are only included.
    pub fn key(mut self, index: &Index) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.nulls[index.keys..].fill(true);
        self.write(index, &mut bytes);
        bytes
    }

    pub fn read(index: &Index, stream: &[u8]) -> Option<Self> {
        let mut entry = Self::NULLS;
        for (column, bytes) in fields(stream) {
            let of_type =
                index.types.get(column).unwrap_or_else(|| mismatch("an index lacks a column"));
            if let Some(bytes) = bytes {
                (entry.datums[column], entry.nulls[column]) = (of_type.read(bytes), false);
            }
        }
        (!stream.is_empty()).then_some(entry)
    }

    /// Undoes any compression, so that the entry's size in the index depends on its values alone,
    /// and not on how they happened to be stored. Returns roughly that size before compression.
    pub fn expand(&mut self, index: &Index) -> usize {
        let mut bytes = 0;
        for (column, of_type) in index.types.iter().enumerate() {
            if let Some(value) = self.get(column) {
                // SAFETY: the value is of that column.
                let (expanded, size) = unsafe { of_type.expand(value) };
                self.datums[column] = expanded;
                bytes += size;
            }
        }
        bytes
    }
}

/// The indexes of one open table, each opened when it is first needed. Use it only within
/// [`Table::as_owner`] or [`Table::as_writer`].
pub struct OpenIndexes {
    heap: Relation,
    lock: u32,
    memory: pg_sys::MemoryContext,
    open: Vec<Option<(Relation, *mut pg_sys::IndexInfo)>>,
    executor: Option<(*mut pg_sys::EState, *mut pg_sys::TupleTableSlot)>,
    /// Those whose functions have been seen to expose an OID.
    exposing: Vec<usize>,
}

impl OpenIndexes {
    /// # Safety
    /// `heap` and the current memory context last until [`Self::close`].
    pub unsafe fn new(heap: Relation, lock: u32) -> Self {
        // SAFETY: a plain global.
        let memory = unsafe { pg_sys::CurrentMemoryContext };
        Self { heap, lock, memory, open: Vec::new(), executor: None, exposing: Vec::new() }
    }

    pub fn open(&mut self, table: &Table, at: usize) -> (Relation, *mut pg_sys::IndexInfo) {
        self.open.resize(table.indexes.len(), None);
        if let Some(open) = self.open[at] {
            return open;
        }
        // SAFETY: the table's lock keeps its indexes, and `memory` outlasts what is made in it.
        unsafe {
            let before = pg_sys::MemoryContextSwitchTo(self.memory);
            let index = &table.indexes[at];
            let relation = crate::data::blockers::open_relation(index.oid, self.lock);
            let info = if index.runs_user_code || index.is_computed && is_applier() {
                // The usual way would already evaluate some of the expressions, to fold constants.
                let info = pg_sys::BuildDummyIndexInfo(relation);
                let [expressions, predicate] = written_trees(relation);
                (*info).ii_Expressions = expressions.cast();
                (*info).ii_Predicate = pg_sys::make_ands_implicit(predicate.cast());
                info
            } else {
                pg_sys::BuildIndexInfo(relation)
            };
            if index.is_computed && self.executor.is_none() {
                let slot = pg_sys::MakeSingleTupleTableSlot(
                    (*self.heap).rd_att,
                    &raw const pg_sys::TTSOpsVirtual,
                );
                let state = pg_sys::CreateExecutorState();
                (*pg_sys::MakePerTupleExprContext(state)).ecxt_scantuple = slot;
                self.executor = Some((state, slot));
            }
            pg_sys::MemoryContextSwitchTo(before);
            *self.open[at].insert((relation, info))
        }
    }

    /// The entry for a row of the table, unless the predicate leaves the row out. It lasts until
    /// the next call.
    pub fn entry(&mut self, table: &Table, at: usize, tuple: &Tuple) -> Option<Entry> {
        if !table.indexes[at].runs_user_code || self.exposes_oids(at) {
            return self.compute(table, at, tuple);
        }
        let names = table.key_names.iter().find(|it| it.relation == table.indexes[at].oid);
        if let Some(fault) = names.and_then(KeyNames::fault_of_functions) {
            fault.refuse();
        }
        let (entry, is_exposed) = oid_watch::watch(|| self.compute(table, at, tuple));
        if is_exposed && table.indexes[at].constraint.is_some() {
            refuse(
                "cannot check a constraint whose key is computed by a function that exposes an OID",
                "OIDs differ between members. Use the reg* value or the enum as it is.",
            );
        }
        self.exposing.extend(is_exposed.then_some(at));
        entry
    }

    /// Those that are open.
    pub fn relations(&self) -> impl Iterator<Item = Relation> {
        self.open.iter().flatten().map(|it| it.0)
    }

    /// Whether the entries that were computed for an index may hold only on this member.
    pub fn exposes_oids(&self, at: usize) -> bool {
        self.exposing.contains(&at)
    }

    fn compute(&mut self, table: &Table, at: usize, tuple: &Tuple) -> Option<Entry> {
        let mut entry = Entry::NULLS;
        if !table.indexes[at].is_computed {
            for (position, &column) in table.indexes[at].columns.iter().flatten().enumerate() {
                if let Some(value) = tuple.get(column) {
                    (entry.datums[position], entry.nulls[position]) = (value, false);
                }
            }
            return Some(entry);
        }
        let (_, info) = self.open(table, at);
        let (state, slot) = self.executor.expect("opening a computed index starts the executor");
        // SAFETY: the slot has the table's layout, and is the one that expressions read.
        unsafe {
            let context = (*state).es_per_tuple_exprcontext;
            pg_sys::MemoryContextReset((*context).ecxt_per_tuple_memory);
            tuple.store(slot);
            if (*info).ii_PredicateState.is_null() {
                (*info).ii_PredicateState = pg_sys::ExecPrepareQual((*info).ii_Predicate, state);
            }
            pg_sys::ExecQual((*info).ii_PredicateState, context).then(|| {
                pg_sys::FormIndexDatum(
                    info,
                    slot,
                    state,
                    entry.datums.as_mut_ptr(),
                    entry.nulls.as_mut_ptr(),
                );
                entry
            })
        }
    }

    pub fn name(&mut self, table: &Table, at: usize) -> &str {
        // SAFETY: the index is open.
        unsafe { text((*(*self.open(table, at).0).rd_rel).relname.data.as_ptr()) }
    }

    /// Refuses a row whose entry would be too large for an applier. It may have fitted here, if
    /// its values came from elsewhere compressed in some other way.
    pub fn check_size(&mut self, table: &Table, at: usize, entry: &mut Entry) {
        let index = &table.indexes[at];
        if index.is_bounded() {
            // SAFETY: the index is open, and the entry was made for it.
            unsafe { index.check_bounds(self.open(table, at).0, |column| entry.get(column)) };
        }
        if !index.is_btree || entry.expand(index) < SURELY_SMALL_BYTES {
            return;
        }
        // SAFETY: the entry was made for this index.
        let bytes = unsafe {
            let layout = (*self.open(table, at).0).rd_att;
            let formed = pg_sys::index_form_tuple(
                layout,
                entry.datums.as_mut_ptr(),
                entry.nulls.as_mut_ptr(),
            );
            usize::from((*formed).t_info) & pg_sys::INDEX_SIZE_MASK as usize
        };
        if bytes > BTREE_ENTRY_BYTES_MAX {
            let name = self.name(table, at);
            let message = format!(
                "index row size {bytes} exceeds maximum {BTREE_ENTRY_BYTES_MAX} for index \"{name}\""
            );
            fail(PgSqlErrorCode::ERRCODE_PROGRAM_LIMIT_EXCEEDED, message);
        }
    }

    /// Closes and unlocks the indexes, as a statement does. Each opens again if it is needed.
    pub fn close(&mut self) {
        // SAFETY: each of these was opened once, and the table's lock keeps the indexes.
        unsafe {
            if let Some((state, slot)) = self.executor.take() {
                pg_sys::FreeExecutorState(state);
                pg_sys::ExecDropSingleTupleTableSlot(slot);
            }
            for (relation, _) in self.open.drain(..).flatten() {
                pg_sys::relation_close(relation, self.lock as _);
            }
        }
    }
}
