//! One table that a batch writes. No trigger fires and no constraint is checked: the originating
//! member ran them all, and certification showed that they still hold.

use std::ffi::CString;
use std::ptr::null_mut;
use std::rc::Rc;

use interlock_changes::net::PackedTid;
use interlock_changes::{Row, Rows, stream};
use pgrx::pg_sys::{self, Oid, Relation, Snapshot};

use super::finder::{Finder, lock_version};
use super::inserts::{InsertRun, insert_all};
use super::nearby::Nearby;
use super::prefetch::{self, Walk};
use super::{Attempt, patience};
use crate::data::blockers::{open_relation, report_holders};
use crate::data::last_change;
use crate::data::table::{Entry, OpenIndexes, Table, Tuple, Version, tid_of};
use crate::data::values::{fields, mismatch, well_formed};
use crate::feed::rows::RowRecorder;
use crate::indexes::busy_rows;
use crate::pg::backend::{Local, Scratch};
use crate::pg::compat::{self, NewEntries};
use crate::pg::subtransaction::Subtransaction;
use crate::schema::online::pending_lists;
use crate::schema::replay::widened_types;
use crate::schema::set_aside;

/// The command that began the rows which are being applied. Their pieces all look for rows as of then.
static FIRST_COMMAND: Local<pg_sys::CommandId> = Local::new(0);

pub struct Target {
    relation: Relation,
    pub table: Rc<Table>,
    indexes: OpenIndexes,
    finder: Option<Finder>,
    /// The command that last wrote here.
    written_by: Option<pg_sys::CommandId>,
    tuple: Tuple,
    changed: Vec<usize>,
    /// Whether to expect that an index cannot take an entry, which costs a subtransaction for each.
    is_wary: bool,
    /// The indexes that could not, each with its first error.
    incomplete: Vec<(Oid, String)>,
    /// It has deleted a row, or changed a primary key.
    has_removed: bool,
    /// Whether it prefetches as it goes, because nobody has done so beforehand.
    pub prefetches: bool,
    /// Whether it seeks old rows beside each other, and writes new ones many at a time.
    pub is_bulk: bool,
    /// Room for the rows of one such run.
    run_tuples: Vec<Tuple>,
    /// Set once the change feed has needed its rows.
    recorder: Option<RowRecorder>,
}

impl Target {
    /// # Safety
    /// The current memory context lasts until [`Self::close`].
    pub unsafe fn open(schema: &str, name: &str, attempt: Attempt) -> Self {
        let is_wary = attempt == Attempt::Retry;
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
            widened_types::before_applying(oid, attempt == Attempt::Trial);
            Self {
                relation,
                table: Table::of(relation),
                indexes: OpenIndexes::new(relation, pg_sys::RowExclusiveLock),
                finder: None,
                written_by: None,
                tuple: Tuple::default(),
                changed: Vec::new(),
                is_wary,
                incomplete: Vec::new(),
                has_removed: false,
                prefetches: false,
                is_bulk: false,
                run_tuples: Vec::new(),
                recorder: None,
            }
        }
    }

    /// Records steps of a history for the change feed.
    pub fn record(&mut self, steps: &[u8], memory: &Scratch) {
        let open = || RowRecorder::open(self.table.oid, self.is_wary);
        let recorder = self.recorder.get_or_insert_with(open);
        for step in stream::read(steps) {
            memory.run(|| recorder.record_step(&self.table, well_formed(step)));
        }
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

    unsafe fn apply_rows(
        &mut self,
        table: &Table,
        rows: &[u8],
        snapshot: Snapshot,
        memory: &Scratch,
    ) {
        let rows = || stream::read::<Row>(rows).map(well_formed);
        let mut found_ahead = None;
        let (mut entries, mut was_held) = (Vec::new(), false);
        // What the functions of a computed index allocate must be freed after each row.
        let inserts_in_runs = self.is_bulk && !table.indexes.iter().any(|index| index.is_computed);
        let (mut run, mut nearby) = (InsertRun::default(), Nearby::default());
        let (mut ahead, mut window) = (rows(), Vec::new());
        for (at, row) in rows().enumerate() {
            if self.prefetches && at % prefetch::WINDOW_ROWS == 0 && found_ahead.is_none() {
                window.clear();
                window.extend(ahead.by_ref().take(prefetch::WINDOW_ROWS));
                // SAFETY: the snapshot is the one that `apply` was given.
                unsafe { self.prefetch_window(&window, snapshot, memory) };
            }
            if let Row::Insert(values) = row
                && inserts_in_runs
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
            if row == Row::Held {
                was_held = true;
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
            let place = if table.identity.is_some() && self.is_bulk {
                // SAFETY: the table is open, and the snapshot is the finder's.
                memory.run(|| unsafe {
                    finder.entries = 0;
                    let by_index = || finder.find(table, identity);
                    nearby.find(self.relation, table, snapshot, identity, by_index)
                })
            } else if table.identity.is_some() {
                memory.run(|| finder.find(table, identity))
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
            if std::mem::take(&mut was_held) {
                memory.run(|| self.hold_for_update(place));
            }
            memory.run(|| self.write(Some(place), row, &entries));
        }
        self.write_run(&mut run, memory);
    }

    /// Locks a row as its writer had, which the update that follows leaves on the old version.
    fn hold_for_update(&mut self, place: PackedTid) {
        // SAFETY: the snapshot sees the version at `place`.
        unsafe {
            let version = Version::pin(self.relation, place);
            report_holders(&version, &self.table.name, true);
            version.release();
            let mode = pg_sys::LockTupleMode::LockTupleExclusive;
            // If the row has changed, the update fails.
            lock_version(self.relation, tid_of(place), mode, pg_sys::LockWaitPolicy::LockWaitBlock);
        }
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
            for (tid, tuple) in insert_all(self.relation, &mut tuples).into_iter().zip(&mut tuples)
            {
                std::mem::swap(&mut self.tuple, tuple);
                self.add_entries(tid, None, &[]);
            }
        });
        self.run_tuples = tuples;
        run.clear();
    }

    fn write(&mut self, place: Option<PackedTid>, row: Row, entries: &[(&str, &[u8])]) {
        let (relation, table) = (self.relation, &*self.table);
        // SAFETY: the snapshot sees the version at `place`, and the values read fit the table.
        unsafe {
            let old =
                place.map(|place| (tid_of(place), Version::read(relation, place, &mut self.tuple)));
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
                    self.add_entries((*new).t_self, None, entries);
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
                    let wanted = compat::update_version(relation, &mut { *tid }, new);
                    if wanted != NewEntries::None {
                        self.add_entries((*new).t_self, Some(wanted), entries);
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
                self.note_removal(row);
            }
        }
    }

    /// Notes the first update or delete that has taken a primary key out of the table.
    fn note_removal(&mut self, row: Row) {
        let table = &self.table;
        let changes_key = |at: usize| table.indexes[at].reads_any(&self.changed);
        if !self.has_removed
            && (matches!(row, Row::Delete { .. }) || table.row_index().is_some_and(changes_key))
            && let Some(keying) = table.keying()
        {
            self.has_removed = true;
            last_change::note_removal(table.oid, keying);
        }
    }

    /// Gives a new version its index entries. `update` says which it needs, unless it is an insert's.
    unsafe fn add_entries(
        &mut self,
        tid: pg_sys::ItemPointerData,
        update: Option<NewEntries>,
        sent: &[(&str, &[u8])],
    ) {
        let table = self.table.clone();
        for (at, index) in table.indexes.iter().enumerate() {
            if update == Some(NewEntries::Summaries)
                // SAFETY: the index is open.
                && unsafe { !compat::is_summary(self.indexes.open(&table, at).0) }
            {
                continue;
            }
            let is_unchanged = update.is_some() && !index.reads_any(&self.changed);
            // SAFETY: the caller passes the version that `self.tuple` holds.
            let add = |target: &mut Self| unsafe { target.add_entry(at, tid, is_unchanged, sent) };
            // The origin may have needed no entry, for a row that an invalid index cannot hold.
            if !(self.is_wary && index.is_dispensable() || !index.is_valid && is_unchanged) {
                add(self);
                continue;
            }
            // An entry that is made outlives the rollback.
            self.indexes.open(&table, at);
            if let Err(error) = Subtransaction::attempt(|_undone| add(self))
                && self.incomplete.iter().all(|(other, _)| *other != index.oid)
            {
                self.incomplete.push((index.oid, error));
            }
        }
    }

    /// `is_unchanged` is a hint that lets a B-tree clear out old versions before it splits a page.
    unsafe fn add_entry(
        &mut self,
        at: usize,
        tid: pg_sys::ItemPointerData,
        is_unchanged: bool,
        sent: &[(&str, &[u8])],
    ) {
        let index = &self.table.indexes[at];
        let original =
            || self.table.indexes.iter().position(|it| it.sends_entries && index.is_copy_of(it));
        let sender = index.sends_entries.then_some(at).or_else(original);
        let is_its =
            |name: &str| sender.is_some_and(|it| name == self.indexes.name(&self.table, it));
        let entry = match sent.iter().map(|(name, _)| *name).position(is_its) {
            Some(found) => Entry::read(index, sent[found].1),
            None if index.runs_user_code => self.compute_with_user_code(at),
            None => self.indexes.entry(&self.table, at, &self.tuple),
        };
        let Some(mut entry) = entry else { return };
        let index = &self.table.indexes[at];
        entry.expand(index);
        let (relation, info) = self.indexes.open(&self.table, at);
        // SAFETY: the entry was made for this index, from the version at `tid`.
        unsafe {
            let values = (&mut entry.datums[..], &mut entry.nulls[..]);
            compat::insert_entry(self.relation, (relation, info), values, tid, is_unchanged);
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

    /// If the function fails or takes too long, there is no entry and the index is set aside.
    fn compute_with_user_code(&mut self, at: usize) -> Option<Entry> {
        let index = self.table.indexes[at].oid;
        if self.incomplete.iter().any(|(other, _)| *other == index) {
            return None;
        }
        self.indexes.open(&self.table, at);
        let entry = patience::attempt(|| self.indexes.entry(&self.table, at, &self.tuple));
        entry.map_err(|error| self.incomplete.push((index, error))).ok().flatten()
    }

    /// Asks for the pages of the next rows, if the last ones had to be read from the disk.
    ///
    /// # Safety
    /// As for [`Self::apply`].
    unsafe fn prefetch_window(&mut self, rows: &[Row], snapshot: Snapshot, memory: &Scratch) {
        // A single row has no reads to overlap with.
        if rows.len() > 1 && prefetch::is_worthwhile() {
            for walk in Walk::ALL {
                // SAFETY: as the caller promises.
                rows.iter().for_each(|&row| unsafe { self.prefetch(row, walk, snapshot, memory) });
            }
        }
    }

    /// Asks for the pages that applying `row` will read. Indexes that must be computed are left out.
    ///
    /// # Safety
    /// As for [`Self::apply`].
    pub unsafe fn prefetch(&mut self, row: Row, walk: Walk, snapshot: Snapshot, memory: &Scratch) {
        let table = self.table.clone();
        let by = table.finders().next();
        // SAFETY: the finder is closed before anything that it was opened with.
        let open = || unsafe { Finder::open(self.relation, &table, &mut self.indexes, snapshot) };
        match (walk, row, row.identity().filter(|_| by.is_some())) {
            (Walk::Leaves, Row::Insert(known), _) | (Walk::Leaves, _, Some(known)) => {
                memory.run(|| {
                    self.tuple.clear(table.columns.len());
                    table.read(known, &mut self.tuple);
                    self.prefetch_leaves(row.identity().and(by));
                });
            }
            (Walk::Rows, _, Some(identity)) => {
                let finder = self.finder.get_or_insert_with(open);
                memory.run(|| finder.prefetch(&table, identity));
            }
            (Walk::Entries, Row::Update { changed, .. }, Some(identity))
                if table.identity.is_some() && table.indexes.len() > 1 =>
            {
                let finder = self.finder.get_or_insert_with(open);
                if let Some(place) = memory.run(|| finder.find(&table, identity)) {
                    let has_room = finder.has_room_on_page();
                    // SAFETY: the snapshot sees the version at `place`.
                    memory.run(|| unsafe { self.prefetch_entries(place, changed, has_room) });
                }
            }
            _ => {}
        }
    }

    /// Asks for the leaves that an update will write, unless it is likely to need no entries. If an
    /// earlier change to the row is not applied yet, they may be the wrong ones.
    ///
    /// # Safety
    /// A live snapshot sees the version at `place`.
    unsafe fn prefetch_entries(&mut self, place: PackedTid, changed: &[u8], has_room: bool) {
        let table = self.table.clone();
        let is_indexed = |at| table.indexes.iter().any(|it| it.can_find && it.reads_any(&[at]));
        let mut indexed = fields(changed).filter(|&(column, _)| is_indexed(column)).peekable();
        if has_room && indexed.peek().is_none() {
            return;
        }
        // SAFETY: as the caller promises.
        let version = unsafe { Version::read(self.relation, place, &mut self.tuple) };
        indexed.for_each(|(column, bytes)| self.tuple.set(column, table.read_value(column, bytes)));
        self.prefetch_leaves(None);
        version.release();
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

    pub fn close_finder(&mut self) {
        if let Some(finder) = self.finder.take() {
            finder.close();
        }
    }

    /// Gives up the indexes and their locks until they are needed again.
    pub fn close_indexes(&mut self) {
        self.close_finder();
        // SAFETY: they are still open.
        self.indexes.relations().for_each(|index| unsafe { pending_lists::watch(index) });
        self.indexes.close();
    }

    pub fn close(mut self) {
        self.close_indexes();
        // SAFETY: `open` opened it.
        unsafe { pg_sys::relation_close(self.relation, pg_sys::NoLock as _) };
        self.incomplete.iter().for_each(|(index, error)| set_aside(*index, error));
    }
}
