//! One table that a batch writes. No trigger fires and no constraint is checked: the originating
//! member ran them all, and certification showed that they still hold.

use std::ffi::CString;
use std::ptr::null_mut;
use std::rc::Rc;

use interlock_changes::net::Tid;
use interlock_changes::{Row, Rows, stream};
use pgrx::pg_sys::{self, ItemPointerData, Oid, Relation, Snapshot};

use super::finder::Finder;
use super::inserts::{APPENDED_MIN, InsertRun, append_to_leaf, insert_all};
use super::prefetch::{self, Pass};
use crate::data::blockers::{open_relation, report_holders};
use crate::data::table::{Entry, OpenIndexes, Table, Tuple, Version};
use crate::data::values::{fields, mismatch, well_formed};
use crate::pg::backend::{Local, Scratch, item_pointer_of};
use crate::pg::compat;
use crate::pg::compat::NewEntries;
use crate::pg::subtransaction::Subtransaction;
use crate::schema::invalidate_locally;
use crate::schema::replay::widened_types;
use crate::tuning::busy_rows;
use crate::tuning::switches::APPEND_TO_LEAVES;

/// After this many appends of only a few entries, the rest of a run goes into that index one by one.
const SHORT_APPENDS_MAX: usize = 3;

/// The command that began the rows which are being applied. Their pieces all look for rows as of then.
static FIRST_COMMAND: Local<pg_sys::CommandId> = Local::new(0);

/// A table that is open for applying, with its indexes and the buffers for one row.
pub struct TargetTable {
    relation: Relation,
    table: Rc<Table>,
    indexes: OpenIndexes,
    finder: Option<Finder>,
    /// The command that last wrote here.
    written_by: Option<pg_sys::CommandId>,
    tuple: Tuple,
    changed: Vec<usize>,
    /// Whether to expect that an index cannot take an entry, which costs a subtransaction for each.
    expects_index_errors: bool,
    /// The indexes that could not, each with its first error.
    incomplete: Vec<(Oid, String)>,
    is_job: bool,
    inserts_in_runs: bool,
    /// Room for the rows of one such run.
    run_tuples: Vec<Tuple>,
}

/// How a row's new version came about.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NewVersion {
    Inserted,
    Updated,
}

impl TargetTable {
    /// Opens and locks a table by its name. A table that is missing means that this member has
    /// diverged.
    ///
    /// # Safety
    /// The current memory context lasts until [`Self::close`].
    pub unsafe fn open(schema: &str, name: &str, expects_index_errors: bool) -> Self {
        super::fault_injection::before_writing(name);
        let c_string = |name| CString::new(name).unwrap_or_else(|error| mismatch(error));
        // SAFETY: the lock keeps the table as it is until the transaction ends.
        unsafe {
            let namespace = pg_sys::get_namespace_oid(c_string(schema).as_ptr(), true);
            let oid = pg_sys::get_relname_relid(c_string(name).as_ptr(), namespace);
            if oid == Oid::INVALID {
                mismatch(format_args!("table \"{schema}.{name}\" does not exist"));
            }
            let relation = open_relation(oid, pg_sys::RowExclusiveLock);
            widened_types::before_writing(oid);
            Self {
                relation,
                table: Table::of(relation),
                indexes: OpenIndexes::new(relation, pg_sys::RowExclusiveLock),
                finder: None,
                written_by: None,
                tuple: Tuple::default(),
                changed: Vec::new(),
                expects_index_errors,
                incomplete: Vec::new(),
                is_job: false,
                inserts_in_runs: false,
                run_tuples: Vec::new(),
            }
        }
    }

    /// Has old rows sought beside each other, and new ones written many at a time. The latter not if an
    /// index is computed, since what its functions allocate must be freed after each row.
    pub fn expect_many_rows(&mut self) {
        self.is_job = true;
        self.inserts_in_runs = !self.table.indexes.iter().any(|index| index.is_computed);
    }

    /// Applies a stream of rows as one command, which does not see its own writes. So each row is
    /// found as it was before, even if another has taken its key meanwhile.
    ///
    /// # Safety
    /// `snapshot` is the applier's own copy, and lasts until [`Self::close_finder`].
    pub unsafe fn apply(&mut self, rows: Rows, snapshot: Snapshot, memory: &Scratch) {
        let table = self.table.clone();
        // SAFETY: as the caller promises.
        unsafe {
            if self.written_by == Some(pg_sys::GetCurrentCommandId(false)) {
                pg_sys::CommandCounterIncrement();
            }
            let command = pg_sys::GetCurrentCommandId(true);
            self.written_by = Some(command);
            // Rows without a key are interchangeable, and must not be found a second time.
            if !rows.continues || table.identity.is_none() {
                FIRST_COMMAND.set(command);
            }
            (*snapshot).curcid = FIRST_COMMAND.get();
            table.as_owner(self.relation, || self.apply_rows(&table, rows.rows, snapshot, memory));
        }
    }

    /// Finds and writes each row of a stream.
    ///
    /// # Safety
    /// As for [`Self::apply`].
    unsafe fn apply_rows(
        &mut self,
        table: &Table,
        rows: &[u8],
        snapshot: Snapshot,
        memory: &Scratch,
    ) {
        let rows = || stream::read::<Row>(rows).map(well_formed);
        let mut found_ahead = None;
        let mut entries = Vec::new();
        let mut run = InsertRun::default();
        for row in rows() {
            if let Row::Insert(values) = row
                && self.inserts_in_runs
                && entries.is_empty()
            {
                run.push(values);
                if run.is_full() {
                    self.write_run(&mut run, memory);
                }
                continue;
            }
            self.write_run(&mut run, memory);
            if let Row::Entry { index, values } = row {
                entries.push((index, values));
                continue;
            }
            let entries = std::mem::take(&mut entries);
            let Some(identity) = row.identity() else {
                memory.run(|| self.write(None, row, &entries));
                continue;
            };
            // SAFETY: the finder is closed before anything that it was opened with.
            let finder = self.finder.get_or_insert_with(|| unsafe {
                Finder::open(self.relation, table, &mut self.indexes, snapshot)
            });
            let place = if table.identity.is_some() {
                let find = if self.is_job { Finder::find_nearby } else { Finder::find };
                memory.run(|| find(finder, table, identity))
            } else {
                let found = found_ahead.get_or_insert_with(|| {
                    finder.find_all(
                        table,
                        &rows().filter_map(|row| row.identity()).collect::<Vec<_>>(),
                    )
                });
                found.get_mut(identity).and_then(Vec::pop)
            };
            let Some(place) = place else {
                mismatch(format_args!(
                    "a row of table \"{}.{}\" is missing",
                    table.schema, table.name
                ))
            };
            match row {
                // There is nobody to report, and so no need to read the row again.
                // SAFETY: the snapshot sees the version at `place`.
                Row::Delete { has_moved, .. } if finder.is_unheld => memory.run(|| unsafe {
                    compat::delete_version(self.relation, item_pointer_of(place), has_moved);
                }),
                _ => memory.run(|| self.write(Some(place), row, &entries)),
            }
        }
        self.write_run(&mut run, memory);
    }

    /// Writes the rows of a run, if it has any, and empties it.
    fn write_run(&mut self, run: &mut InsertRun, memory: &Scratch) {
        if run.rows.is_empty() {
            return;
        }
        let mut tuples = std::mem::take(&mut self.run_tuples);
        tuples.resize_with(run.rows.len(), Tuple::default);
        // SAFETY: the values read fit the table, and last until `memory` is reset after all of this.
        memory.run(|| unsafe {
            for (tuple, values) in tuples.iter_mut().zip(&run.rows) {
                tuple.clear(self.table.columns.len());
                self.table.read(values, tuple);
            }
            let tids = insert_all(self.relation, &mut tuples);
            for at in 0..self.table.indexes.len() {
                self.index_run(at, &mut tuples, &tids);
            }
        });
        self.run_tuples = tuples;
        run.clear();
    }

    /// Adds the new rows at `tids` to one index. While their keys ascend, they go in a leaf at a time,
    /// and only the entry that splits it goes alone.
    ///
    /// # Safety
    /// `rows` are those versions, and no index is computed. The caller resets the current memory context.
    unsafe fn index_run(&mut self, at: usize, rows: &mut [Tuple], tids: &[ItemPointerData]) {
        let table = self.table.clone();
        let index = &table.indexes[at];
        let may_append = index.can_find && APPEND_TO_LEAVES.is_on();
        let mut tries = if may_append { SHORT_APPENDS_MAX } else { 0 };
        let mut done = 0;
        while done < rows.len() {
            if tries > 0 && rows.len() - done >= APPENDED_MIN {
                let (relation, _) = self.indexes.open(&table, at);
                let entries = rows[done..].iter().zip(&tids[done..]).map(|(row, &tid)| {
                    let mut entry = Entry::of_columns(index, row);
                    entry.expand(index);
                    // SAFETY: the entry was made for this index.
                    unsafe { entry.form(relation, tid) }
                });
                // SAFETY: an index that can find rows is such a B-tree.
                let appended = unsafe { append_to_leaf(self.relation, relation, entries) };
                if appended < APPENDED_MIN {
                    tries -= 1;
                }
                done += appended;
            }
            if let Some(row) = rows.get_mut(done) {
                std::mem::swap(&mut self.tuple, row);
                // SAFETY: as the caller promises.
                unsafe { self.add_to_index(at, tids[done], NewVersion::Inserted, &[]) };
                std::mem::swap(&mut self.tuple, row);
                done += 1;
            }
        }
    }

    /// Inserts, updates or deletes one row, and adds its index entries. `place` is where its old
    /// version is, which the snapshot must see. `entries` are those that the origin computed.
    fn write(&mut self, place: Option<Tid>, row: Row, entries: &[(&str, &[u8])]) {
        let (relation, table) = (self.relation, &*self.table);
        // SAFETY: the snapshot sees the version at `place`, and the values read fit the table.
        unsafe {
            let old = place.map(|place| {
                (item_pointer_of(place), Version::read(relation, place, &mut self.tuple))
            });
            match (row, &old) {
                (Row::Insert(values), _) => {
                    self.tuple.clear(table.columns.len());
                    table.read(values, &mut self.tuple);
                    let new = self.tuple.form((*relation).rd_att);
                    pg_sys::heap_insert(
                        relation,
                        new,
                        pg_sys::GetCurrentCommandId(true),
                        0,
                        null_mut(),
                    );
                    self.add_entries((*new).t_self, NewVersion::Inserted, entries);
                }
                (Row::Update { changed, .. }, Some((tid, version))) => {
                    self.changed.clear();
                    for (column, bytes) in fields(changed) {
                        self.tuple.set(column, table.read_value(column, bytes));
                        self.changed.push(column);
                    }
                    // A dropped column keeps its value, TOAST and all, until the row is written again.
                    let dropped = table.columns.iter().enumerate().filter(|(_, it)| it.is_none());
                    dropped.for_each(|(column, _)| self.tuple.set(column, None));
                    let new = self.tuple.form((*relation).rd_att);
                    report_holders(
                        version,
                        &table.name,
                        table.referable.iter().any(|it| self.changed.contains(it)),
                    );
                    match compat::update_version(relation, &mut { *tid }, new) {
                        NewEntries::None => {}
                        NewEntries::Summaries => self.add_summaries((*new).t_self, entries),
                        NewEntries::All => {
                            self.add_entries((*new).t_self, NewVersion::Updated, entries)
                        }
                    }
                }
                (Row::Delete { has_moved, .. }, Some((tid, version))) => {
                    report_holders(version, &table.name, true);
                    compat::delete_version(relation, *tid, has_moved);
                }
                _ => unreachable!(
                    "a row with an identity comes with its place, and entries never come here"
                ),
            }
            if let Some((_, version)) = old {
                version.release();
            }
        }
    }

    /// Gives every index its entry for a new version.
    ///
    /// # Safety
    /// `self.tuple` holds the version at `tid`.
    unsafe fn add_entries(
        &mut self,
        tid: ItemPointerData,
        version: NewVersion,
        sent: &[(&str, &[u8])],
    ) {
        for at in 0..self.table.indexes.len() {
            // SAFETY: the caller passes the version that `self.tuple` holds.
            unsafe { self.add_to_index(at, tid, version, sent) };
        }
    }

    /// Tells the indexes that summarize pages of a HOT update.
    ///
    /// # Safety
    /// `self.tuple` holds the version at `tid`.
    unsafe fn add_summaries(&mut self, tid: ItemPointerData, sent: &[(&str, &[u8])]) {
        for at in 0..self.table.indexes.len() {
            // SAFETY: as the caller promises, and the index is open.
            unsafe {
                if compat::is_summary(self.indexes.open(&self.table, at).0) {
                    self.add_to_index(at, tid, NewVersion::Updated, sent);
                }
            }
        }
    }

    /// Gives one index its entry for the new version, or notes that it could not take it.
    ///
    /// # Safety
    /// `self.tuple` holds the version at `tid`.
    unsafe fn add_to_index(
        &mut self,
        at: usize,
        tid: ItemPointerData,
        version: NewVersion,
        sent: &[(&str, &[u8])],
    ) {
        let table = self.table.clone();
        let index = &table.indexes[at];
        let is_unchanged = version == NewVersion::Updated && !index.reads_any(&self.changed);
        // SAFETY: as the caller promises.
        let add = |target: &mut Self| unsafe { target.add_entry(at, tid, is_unchanged, sent) };
        // The origin may have needed no entry, for a row that an invalid index cannot hold.
        if !(self.expects_index_errors && index.is_dispensable() || !index.is_valid && is_unchanged)
        {
            return add(self);
        }
        // An entry that is made outlives the rollback.
        self.indexes.open(&table, at);
        if let Err(error) = Subtransaction::attempt(|_undone| add(self))
            && self.incomplete.iter().all(|(other, _)| *other != index.oid)
        {
            self.incomplete.push((index.oid, error));
        }
    }

    /// Inserts one entry, without checking uniqueness. `is_unchanged` is a hint that lets a B-tree
    /// clear out old versions before it splits a page.
    ///
    /// # Safety
    /// `self.tuple` holds the version at `tid`.
    unsafe fn add_entry(
        &mut self,
        at: usize,
        tid: ItemPointerData,
        is_unchanged: bool,
        sent: &[(&str, &[u8])],
    ) {
        let index = &self.table.indexes[at];
        let is_its = |name: &str| index.sends_entries && name == self.indexes.name(&self.table, at);
        let entry = match sent.iter().map(|(name, _)| *name).position(is_its) {
            Some(found) => Entry::read(index, sent[found].1),
            None => self.indexes.entry(&self.table, at, &self.tuple),
        };
        let Some(mut entry) = entry else { return };
        entry.expand(index);
        let (relation, info) = self.indexes.open(&self.table, at);
        // SAFETY: the entry was made for this index, from the version at `tid`.
        unsafe {
            compat::insert_entry(
                self.relation,
                (relation, info),
                (&mut entry.datums, &mut entry.nulls),
                tid,
                is_unchanged,
            );
            let is_single = index.can_find && index.is_unique && index.is_immediate;
            if is_unchanged
                && is_single
                && (0..index.key_columns().count()).all(|at| !entry.nulls[at])
            {
                let passed = self.finder.as_ref().filter(|_| self.table.identity.is_some());
                let is_busy = passed.is_some_and(|it| it.entries >= busy_rows::ENTRIES_MIN);
                busy_rows::note(relation, &entry.datums, tid, is_busy);
            }
        }
    }

    /// Asks for the pages that applying `row` will read. Indexes that must be computed are left out.
    ///
    /// # Safety
    /// As for [`Self::apply`].
    pub unsafe fn prefetch(&mut self, row: Row, pass: Pass, snapshot: Snapshot, memory: &Scratch) {
        let table = self.table.clone();
        let by = table.finders().next();
        // SAFETY: the finder is closed before anything that it was opened with.
        let mut open =
            || unsafe { Finder::open(self.relation, &table, &mut self.indexes, snapshot) };
        match (pass, row, row.identity().filter(|_| by.is_some())) {
            (Pass::Leaves, Row::Insert(known), _) | (Pass::Leaves, _, Some(known)) => {
                memory.run(|| {
                    self.tuple.clear(table.columns.len());
                    table.read(known, &mut self.tuple);
                    self.prefetch_leaves(row.identity().and(by));
                })
            }
            (Pass::Rows, _, Some(identity)) => {
                let finder = self.finder.get_or_insert_with(&mut open);
                memory.run(|| finder.prefetch(&table, identity));
            }
            (Pass::Entries, Row::Update { changed, .. }, Some(identity))
                if table.identity.is_some() && table.indexes.len() > 1 =>
            {
                let finder = self.finder.get_or_insert_with(&mut open);
                if let Some(place) = memory.run(|| finder.find(&table, identity)) {
                    let has_room = finder.has_room_on_page();
                    // SAFETY: the snapshot sees the version at `place`.
                    memory.run(|| unsafe { self.prefetch_entries(place, changed, has_room) });
                }
            }
            _ => {}
        }
    }

    /// Asks for the leaves that an update will write, unless it is likely to need no entries.
    ///
    /// # Safety
    /// A live snapshot sees the version at `place`.
    unsafe fn prefetch_entries(&mut self, place: Tid, changed: &[u8], has_room: bool) {
        self.changed.clear();
        self.changed.extend(fields(changed).map(|(column, _)| column));
        if !has_room || self.table.indexes.iter().any(|index| index.reads_any(&self.changed)) {
            // SAFETY: as the caller promises.
            let version = unsafe { Version::read(self.relation, place, &mut self.tuple) };
            for (column, bytes) in fields(changed) {
                self.tuple.set(column, self.table.read_value(column, bytes));
            }
            self.prefetch_leaves(None);
            version.release();
        }
    }

    /// Asks for the leaves where `self.tuple` belongs, in all plain B-trees or in `only` one.
    fn prefetch_leaves(&mut self, only: Option<usize>) {
        for (at, index) in self.table.indexes.iter().enumerate() {
            if index.can_find
                && only.is_none_or(|only| only == at)
                && let Some(mut entry) = self.indexes.entry(&self.table, at, &self.tuple)
            {
                // SAFETY: the index is an open B-tree, and the entry was made for it.
                unsafe { prefetch::leaf(self.indexes.open(&self.table, at).0, &mut entry) };
            }
        }
    }

    /// Ends the scans, which must not outlive their snapshot.
    pub fn close_finder(&mut self) {
        if let Some(finder) = self.finder.take() {
            finder.close();
        }
    }

    /// Gives up the indexes and their locks until they are needed again.
    pub fn close_indexes(&mut self) {
        self.close_finder();
        self.indexes.close();
    }

    /// Closes the table, and sets aside the indexes that could not take an entry.
    pub fn close(mut self) {
        self.close_indexes();
        // SAFETY: `open` opened it.
        unsafe { pg_sys::relation_close(self.relation, pg_sys::NoLock as _) };
        self.incomplete.iter().for_each(|(index, error)| invalidate_locally(*index, error));
    }
}
