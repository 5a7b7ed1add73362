//! Turns what was noted about a table into changes and claims.

pub mod rehearsal;

use std::rc::Rc;

use interlock_changes::net::{self, PackedTid, Run, Write};
use interlock_changes::{Change, Row, Rows, keys};
use interlock_writeset::{Claim, Position, consolidate};
use pgrx::pg_sys::{self, Oid, Relation};

use super::claimant::{Claimant, RowVersion};
use super::lookalikes::Lookalikes;
use crate::capture::rows::{Action, Event};
use crate::capture::{serializable, transaction};
use crate::data::keys::{Precision, Strength};
use crate::data::table::{
    Coverage, Index, LockKeys, OpenIndexes, PartitionKeys, Table, Tuple, Version, place_of,
    two_roles,
};
use crate::data::values::Purpose;
use crate::data::{last_change, position};
use crate::locks::{first_writer, twins};
use crate::pg::allocation::append;
use crate::pg::backend::Scratch;
use crate::pg::error::{fail, refuse};
use crate::pg::{catalog, isolation};
use crate::schema::claims::object_names::claim_spelled_by;
use crate::schema::claims::table_locks::lose_to_changed_function;

/// `MaxHeapTupleSize` for pages of 8 kB.
const ROW_BYTES_MAX: usize = 8160;

/// An index that takes values apart, as GIN does, may make an entry of so few bytes of one.
const BYTES_PER_ENTRY: usize = 8;

/// A range can take dozens of claims. Past this many versions of one table's rows, each takes one,
/// so that a bulk load need not reserve its whole table. Not so if it takes locks, since none covers the wider claim.
const VERSIONS_BY_OVERLAP_MAX: usize = 256;

/// Buffers that are kept from one transaction to the next, so that a small one allocates nothing.
#[derive(Default)]
pub struct Encoder {
    runs: Vec<Run>,
    writes: Vec<Write>,
    superseded: Vec<Write>,
    /// Each with how many rows from that place on.
    locks: Vec<(PackedTid, u32, Strength)>,
    claims: Vec<Claim>,
    scratch: Vec<u8>,
    rows: RowWriter,
}

#[derive(Default)]
struct RowWriter {
    old: Tuple,
    new: Tuple,
    changed: Vec<usize>,
    identity: Vec<u8>,
    fields: Vec<u8>,
    stream: Vec<u8>,
    /// Of the rows in `stream`.
    weight: usize,
    /// Whether rows of this table have gone before `stream`.
    continues: bool,
    /// Whether every member must call a user's function to index some row of this table.
    calls_everywhere: bool,
    /// Whether a row of this table was locked against updates, and not written.
    has_only_locked: bool,
}

/// What a transaction has done to one table, without touching its heap.
pub trait Buffered {
    fn writes(&self) -> impl Iterator<Item = Write>;

    fn locks(&self) -> impl Iterator<Item = (PackedTid, Strength)>;

    /// Like [`Version::was_held_for_update`], for all the updates of the row that had this version.
    fn was_held_for_update(&self, version: PackedTid) -> bool;

    /// Whether the transaction has written this version.
    fn is_own(&self, version: PackedTid) -> bool;

    /// Reads a version, and returns it if it is one of the heap's.
    ///
    /// # Safety
    /// As for [`Version::read`].
    unsafe fn read(&self, relation: Relation, place: PackedTid, row: &mut Tuple)
    -> Option<Version>;
}

/// A version that a [`Buffered`] names.
struct BufferedVersion {
    place: PackedTid,
    is_own: bool,
}

impl RowVersion for BufferedVersion {
    fn place(&self) -> PackedTid {
        self.place
    }

    fn is_own(&self) -> bool {
        self.is_own
    }
}

impl Encoder {
    /// Appends the net effect of what a lane has buffered, and the claims on its rows.
    ///
    /// # Safety
    /// The relation is open, and a snapshot keeps the versions that `buffered` names.
    pub unsafe fn encode_buffered(
        &mut self,
        relation: Relation,
        buffered: &(impl Buffered + ?Sized),
        claims: &mut Vec<Claim>,
        changes: &mut Vec<u8>,
    ) {
        let Self { writes, superseded, scratch, rows, .. } = self;
        let version = |place| BufferedVersion { place, is_own: buffered.is_own(place) };
        let mut has_only_locked = false;
        rows.restart();
        writes.splice(.., buffered.writes());
        superseded.splice(.., net::superseded(writes));
        net::net_effects(writes);
        // SAFETY: as the caller promises.
        unsafe {
            let table = &*Table::of(relation);
            let indexes = &mut OpenIndexes::new(relation, pg_sys::AccessShareLock);
            let precision = Precision::ByOverlap;
            let mut claimant =
                Claimant { table, precision, is_at_cut: false, indexes, claims, scratch };
            let read = |write: Write, rows: &mut RowWriter| {
                let versions = [(write.old, &mut rows.old), (write.new, &mut rows.new)];
                versions
                    .map(|(place, row)| buffered.read(relation, place?, row))
                    .into_iter()
                    .flatten()
            };
            for (place, strength) in buffered.locks() {
                let pinned = buffered.read(relation, place, &mut rows.old);
                claimant.lock(&rows.old, &version(place), strength);
                has_only_locked |= strength > Strength::KeyShare
                    && buffered.writes().all(|it| it.old != Some(place));
                pinned.into_iter().for_each(Version::release);
            }
            for &write in &*superseded {
                let pinned = read(write, rows);
                let was_held = write.old.is_some_and(|it| buffered.was_held_for_update(it));
                rows.claim_superseded(&mut claimant, write.old.map(version).as_ref(), was_held);
                pinned.for_each(Version::release);
            }
            for &write in &*writes {
                let pinned = read(write, rows);
                match (write.old, write.new) {
                    (None, _) => rows.insert_and_claim(relation, &mut claimant),
                    (Some(old), None) => rows.delete_and_claim(&mut claimant, &version(old), false),
                    (Some(old), Some(_)) => {
                        let was_held = buffered.was_held_for_update(old);
                        rows.update_and_claim(relation, &mut claimant, &version(old), was_held);
                    }
                }
                pinned.for_each(Version::release);
            }
            indexes.close();
            let (schema, table) = (&table.schema, &table.name);
            let written = (!rows.stream.is_empty()).then_some(rows.stream.as_slice());
            for rows in written.into_iter().chain(has_only_locked.then_some(&[][..])) {
                Change::Rows(Rows { schema, table, continues: false, rows }).write(changes);
            }
        }
        consolidate(claims);
    }

    /// Adds to the transaction's write set. `events` are all that one table had since the last cut.
    pub fn encode(&mut self, events: &[Event]) {
        (self.rows.calls_everywhere, self.rows.has_only_locked) = (false, false);
        self.runs.clear();
        self.writes.clear();
        self.locks.clear();
        self.claims.clear();
        self.rows.restart();
        let has_runs = events.iter().any(|event| event.count > 1);
        for &Event { action, count, .. } in events {
            match action {
                Action::Wrote(first) if has_runs => self.runs.push(Run { first, count }),
                Action::Wrote(write) => self.writes.push(write),
                Action::Locked(strength, place) => self.locks.push((place, count, strength)),
            }
        }
        if has_runs {
            net::untangle(&mut self.runs, &mut self.writes);
        }
        self.superseded.clear();
        self.superseded.extend(net::superseded(&mut self.writes));
        net::net_effects(&mut self.writes);
        self.locks.sort_unstable();
        self.locks.dedup();

        // SAFETY: the transaction still holds the lock under which it wrote or locked these rows.
        let table = unsafe {
            let relation = pg_sys::relation_open(events[0].table, pg_sys::NoLock as _);
            let table = Table::of(relation);
            if table.indexes.iter().any(|index| index.runs_user_code) {
                lose_to_changed_function(&table);
            }
            let places = net::merge(&self.runs, &self.writes).filter_map(|it| it.new);
            two_roles::check(&table, relation, places);
            claim_spelled_by(|| table.as_writer(relation, || self.read_versions(relation, &table)));
            pg_sys::relation_close(relation, pg_sys::NoLock as _);
            table
        };
        self.rows.flush(&table, &mut self.claims);
        if self.rows.has_only_locked {
            let (schema, table) = (&table.schema, &table.name);
            transaction::add_rows(Rows { schema, table, continues: false, rows: &[] }, 0);
        }
        twins::end_table(&table);
        if self.rows.calls_everywhere {
            // A trial may need the table alone, to set that index aside. So such jobs take turns.
            let turn = Claim::exclusive(keys::computed_entries(table.key));
            transaction::claim_from(Position::FUTURE_RESERVED, turn, &table.name);
        }
        let is_for_writing = |it: &Oid| catalog::holds_lock(*it, pg_sys::RowExclusiveLock);
        let has_written = events.iter().any(|event| matches!(event.action, Action::Wrote(_)));
        let may_be_routed = has_written || is_for_writing(&events[0].table);
        let passed =
            table.partitions_above.iter().copied().filter(|it| may_be_routed && is_for_writing(it));
        let writers = passed
            .filter_map(LockKeys::of)
            .map(|it| it.writers)
            .chain(has_written.then_some(table.key));
        let [locked_at, written_at] =
            [pg_sys::RowShareLock, pg_sys::RowExclusiveLock].map(|mode| {
                crate::schema::claims::table_locks::first_use(events[0].table, mode)
                    .or_else(|| transaction::read_committed::first_used_at(&table))
            });
        // Whatever keeps out lockers keeps out writers, so a claim as a writer that is no later covers both.
        let as_locker =
            (!has_written || locked_at < written_at).then_some((table.row_lockers, locked_at));
        let adopted_at = || crate::schema::claims::snapshots::adopted_at(events[0].table);
        let unchecked = table.unchecked_key().filter(|_| has_written).map(|key| (key, written_at));
        for (key, since) in writers.map(|key| (key, written_at)).chain(as_locker).chain(unchecked) {
            let claim = Claim::shared(key);
            match since.or_else(adopted_at) {
                Some(position) => transaction::claim_from(position, claim, &table.name),
                None => transaction::claim_on(&table, claim),
            }
        }
        if let Some(position) = transaction::snapshot::before_schema_change() {
            for key in [keys::values(table.key), keys::SCHEMA_EPOCH] {
                transaction::claim_from(position, Claim::shared(key), &table.name);
            }
        }
        // This transaction may have changed how values are hashed.
        if transaction::overturns(keys::SCHEMA_EPOCH) {
            for key in [table.key, table.row_lockers] {
                transaction::claim_on(&table, Claim::exclusive(key));
            }
        }
    }

    unsafe fn read_versions(&mut self, relation: Relation, table: &Rc<Table>) {
        let Self { runs, writes, superseded, locks, claims, scratch, rows } = self;
        let memory = Scratch::new();
        let in_runs: usize = runs.iter().map(|run| run.count as usize).sum();
        let (is_locking, is_serializable) =
            (isolation::takes_write_locks(), isolation::is_serializable());
        let is_bulk =
            !is_locking && in_runs + writes.len() + superseded.len() > VERSIONS_BY_OVERLAP_MAX;
        let precision = if is_bulk { Precision::ByEquality } else { Precision::ByOverlap };
        // SAFETY: the relation is open, and this transaction wrote or locked each version.
        unsafe {
            let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
            let mut claimant = Claimant {
                table,
                precision,
                is_at_cut: true,
                indexes: &mut indexes,
                claims,
                scratch,
            };
            // No commit that is visible yet has removed a row that the heap still holds `FOR KEY SHARE`.
            let (mut from_cut, visible) = (Vec::new(), position::visible());
            let flush_from_cut = |from_cut: &mut Vec<Claim>| {
                transaction::read_committed::complete(table, from_cut);
                transaction::add_claims_from(Some(visible), table, from_cut);
                from_cut.clear();
            };
            for &(first, count, strength) in &*locks {
                for place in (0..count).map(|distance| first.plus(distance)) {
                    let is_weak = strength == Strength::KeyShare;
                    let place = if is_weak { twins::stand_in(table, place) } else { place };
                    let version = Version::read(relation, place, &mut rows.old);
                    let before = claimant.claims.len();
                    memory.run(|| claimant.lock(&rows.old, &version, strength));
                    if is_weak && is_locking && !table.may_have_twins(&rows.old) {
                        from_cut.extend(claimant.claims.drain(before..));
                    }
                    rows.has_only_locked |= !is_weak && !version.is_replaced_by_own();
                    version.release();
                    rows.flush_if_full(table, claimant.claims);
                    if from_cut.len() >= transaction::CLAIMS_MAX {
                        flush_from_cut(&mut from_cut);
                        pgrx::check_for_interrupts!();
                    }
                }
            }
            for write in &*superseded {
                let old = write.old.map(|place| Version::read(relation, place, &mut rows.old));
                let new = write.new.map(|place| Version::read(relation, place, &mut rows.new));
                let was_held = old.as_ref().is_some_and(|it| it.replacement().0);
                memory.run(|| rows.claim_superseded(&mut claimant, old.as_ref(), was_held));
                old.into_iter().chain(new).for_each(Version::release);
                rows.flush_if_full(table, claimant.claims);
            }
            // The heap lets a primary key in only once its removal is applied, so our own certifier knows of that.
            let may_miss_removal = isolation::is_optimistic()
                && table.row_index().is_none()
                && last_change::of_rows(table.oid) > transaction::snapshot::position();
            let mut lookalikes = Lookalikes::of(table);
            let partition_keys = PartitionKeys::open(table, relation);
            for write in net::merge(runs, writes) {
                let old = write.old.map(|place| Version::read(relation, place, &mut rows.old));
                let new = write.new.map(|place| Version::read(relation, place, &mut rows.new));
                memory.run(|| match (&old, &new) {
                    (None, _) => rows.insert_and_claim(relation, &mut claimant),
                    (Some(old), None) => {
                        rows.delete_and_claim(&mut claimant, old, old.has_moved(relation));
                    }
                    (Some(old), Some(new)) => {
                        let was_held = old.was_held_for_update(relation, place_of(new.tid));
                        rows.update_and_claim(relation, &mut claimant, old, was_held);
                    }
                });
                if is_serializable {
                    let Claimant { scratch, claims, .. } = &mut claimant;
                    let versions = [(&old, &rows.old), (&new, &rows.new)];
                    for (_, row) in versions.into_iter().filter(|it| it.0.is_some()) {
                        memory.run(|| serializable::mark(table, row, scratch, claims));
                    }
                }
                if old.is_some() {
                    let changed = new.is_some().then_some(rows.changed.as_slice());
                    let trace = memory.run(|| claimant.trace(&rows.old, changed));
                    // Its rivals are those of the row's own claim.
                    transaction::audit::note_guard(trace.into_iter().map(Claim::key), None);
                    if is_locking { &mut from_cut } else { &mut *claimant.claims }.extend(trace);
                }
                if new.is_some() && may_miss_removal {
                    let changed = old.is_some().then_some(rows.changed.as_slice());
                    let vacancy = memory.run(|| claimant.vacancy(&rows.new, changed));
                    first_writer::check_later(table, vacancy.into_iter().map(Claim::exclusive));
                }
                if from_cut.len() >= transaction::CLAIMS_MAX {
                    flush_from_cut(&mut from_cut);
                }
                if let (Some(keys), Some(_)) = (&partition_keys, &new) {
                    keys.check(&rows.new);
                }
                if let Some(lookalikes) = &mut lookalikes
                    && old.is_some()
                    && (new.is_none() || !rows.changed.is_empty())
                {
                    let changed = new.is_some().then_some(rows.fields.as_slice());
                    memory.run(|| lookalikes.note(table, &rows.old, changed));
                }
                old.into_iter().chain(new).for_each(Version::release);
                rows.weight += transaction::ROW_WEIGHT_MIN.max(1 + table.indexes.len());
                rows.flush_if_full(table, claimant.claims);
            }
            flush_from_cut(&mut from_cut);
            if may_miss_removal {
                first_writer::check();
            }
            indexes.close();
            partition_keys.into_iter().for_each(PartitionKeys::close);
            if let Some(lookalikes) = lookalikes {
                lookalikes.check(relation, table, &memory);
            }
        }
        memory.free();
    }
}

impl RowWriter {
    fn restart(&mut self) {
        self.stream.clear();
        (self.weight, self.continues) = (0, false);
    }

    fn flush_if_full(&mut self, table: &Rc<Table>, claims: &mut Vec<Claim>) {
        if twins::is_full() {
            twins::end_table(table);
            twins::claim_sets();
        }
        if self.stream.len() >= transaction::PIECE_BYTES || claims.len() >= transaction::CLAIMS_MAX
        {
            self.flush(table, claims);
            pgrx::check_for_interrupts!();
        }
    }

    /// Moves the rows so far, and their claims, into the write set.
    fn flush(&mut self, table: &Table, claims: &mut Vec<Claim>) {
        if !self.stream.is_empty() {
            let (schema, continues) = (&table.schema, self.continues);
            let rows = Rows { schema, table: &table.name, continues, rows: &self.stream };
            transaction::add_rows(rows, self.weight);
            self.restart();
            self.continues = true;
        }
        consolidate(claims);
        transaction::add_row_claims(table, claims);
        claims.clear();
    }

    /// Claims for a write whose new version the transaction has replaced or deleted since.
    fn claim_superseded(
        &mut self,
        claimant: &mut Claimant,
        old: Option<&impl RowVersion>,
        was_held: bool,
    ) {
        let table = claimant.table;
        if let Some(version) = old {
            table.compare_stored(&self.old, &self.new, was_held, &mut self.changed);
            // A key that is changed and changed back has held its row `FOR UPDATE` all the same.
            // So does any update of a row without a key, and its net effect claims that.
            if !table.may_have_twins(&self.old)
                && table.strength_of_update(&self.old, &self.changed) == Strength::Update
            {
                claimant.lock(&self.old, version, Strength::Update);
            }
        }
        claimant.superseded(&self.new, old.map(|_| self.changed.as_slice()));
    }

    /// # Safety
    /// The new version is a row of the open relation.
    unsafe fn insert_and_claim(&mut self, relation: Relation, claimant: &mut Claimant) {
        self.insert(claimant.table, claimant.indexes);
        // SAFETY: as the caller promises.
        unsafe { self.check_size(relation, claimant.table, |_| true) };
        claimant.insert(&self.new);
    }

    /// # Safety
    /// Both versions are rows of the open relation.
    unsafe fn update_and_claim(
        &mut self,
        relation: Relation,
        claimant: &mut Claimant,
        old: &impl RowVersion,
        was_held: bool,
    ) {
        self.update(claimant.table, claimant.indexes, was_held);
        let changed = std::mem::take(&mut self.changed);
        // SAFETY: as the caller promises.
        unsafe { self.check_size(relation, claimant.table, |column| changed.contains(&column)) };
        self.changed = changed;
        claimant.update(&self.old, old, &self.new, &self.changed);
    }

    fn delete_and_claim(
        &mut self,
        claimant: &mut Claimant,
        old: &impl RowVersion,
        has_moved: bool,
    ) {
        self.delete(claimant.table, has_moved);
        claimant.delete(&self.old, old);
    }

    fn insert(&mut self, table: &Table, indexes: &mut OpenIndexes) {
        let is_update = false;
        self.entries(table, indexes, is_update);
        self.fields.clear();
        table.write(&self.new, self.new.filled(), Purpose::Store, &mut self.fields);
        append(&Row::Insert(&self.fields), &mut self.stream);
    }

    /// An update that changed nothing is sent too. Only a new version makes the row's waiters check it again.
    fn update(&mut self, table: &Table, indexes: &mut OpenIndexes, was_held: bool) {
        table.compare_stored(&self.old, &self.new, was_held, &mut self.changed);
        let is_update = true;
        self.entries(table, indexes, is_update);
        if was_held {
            append(&Row::Held, &mut self.stream);
        }
        self.identify(table);
        self.fields.clear();
        table.write(&self.new, self.changed.iter().copied(), Purpose::Store, &mut self.fields);
        let row = Row::Update { identity: &self.identity, changed: &self.fields };
        append(&row, &mut self.stream);
    }

    fn delete(&mut self, table: &Table, has_moved: bool) {
        self.identify(table);
        append(&Row::Delete { identity: &self.identity, has_moved }, &mut self.stream);
    }

    /// Makes sure that an applier can index the new version, even if that was not needed here.
    fn entries(&mut self, table: &Table, indexes: &mut OpenIndexes, is_update: bool) {
        for (at, index) in table.indexes.iter().enumerate() {
            if index.coverage == Coverage::Broken {
                let name = indexes.name(table, at);
                refuse(
                    format!("cannot check constraint \"{name}\", whose index is invalid here"),
                    "Delete the rows that it cannot hold, and REINDEX it.",
                );
            }
            // An invalid index may be unable to hold the row, and PostgreSQL has not asked it to.
            let is_spared = !index.is_valid && is_update && !index.reads_any(&self.changed);
            let is_sent = index.sends_entries && (index.runs_user_code || !is_spared);
            let may_be_many = !is_spared && index.takes_values_apart();
            if !is_sent && !index.may_overflow() && !may_be_many {
                continue;
            }
            let mut entry = indexes.entry(table, at, &self.new);
            if let Some(entry) = &mut entry {
                indexes.check_size(table, at, entry);
                self.weight += if may_be_many { entry.expand(index) / BYTES_PER_ENTRY } else { 0 };
            }
            if is_sent && !indexes.exposes_oids(at) {
                self.fields.clear();
                entry.iter().for_each(|entry| entry.write(index, &mut self.fields));
                let row = Row::Entry { index: indexes.name(table, at), values: &self.fields };
                append(&row, &mut self.stream);
            }
        }
        let is_called_everywhere = |(at, index): (usize, &Index)| {
            let is_sent = index.sends_entries && !indexes.exposes_oids(at);
            index.runs_user_code && !is_sent && !index.is_spare
        };
        if table.indexes.iter().enumerate().any(is_called_everywhere) {
            // In a trial, no other commit waits for the function.
            self.weight = self.weight.max(transaction::JOB_WEIGHT_MIN);
            self.calls_everywhere = true;
        }
    }

    /// A value that was copied in compressed stays so even with `STORAGE PLAIN`. An applier gets
    /// it expanded, and may then have no way to make the row fit a page. One that was stored before
    /// its column became plain may lie in the row on a member that has run `VACUUM FULL`.
    unsafe fn check_size(
        &mut self,
        relation: Relation,
        table: &Table,
        is_sent: impl Fn(usize) -> bool,
    ) {
        let values = table.plain.iter().filter_map(|&it| Some((it, self.new.get(it)?)));
        // SAFETY: the new version is a row of the open relation, and these values vary in length.
        let bytes = unsafe {
            let growth = values.map(|(column, value)| {
                let of_type = table.columns[column].as_ref().filter(|_| is_sent(column));
                let sent = of_type.and_then(|it| it.with_parts_expanded(value)).unwrap_or(value);
                let forms = [pg_sys::toast_raw_datum_size(sent), pg_sys::toast_datum_size(value)];
                let largest = forms.into_iter().find(|&it| is_sent(column) || it <= ROW_BYTES_MAX);
                largest
                    .unwrap_or(0)
                    .saturating_sub(pgrx::varlena::varsize_any(value.cast_mut_ptr()))
            });
            // Each may need padding too.
            let growth: usize = growth.filter(|&bytes| bytes > 0).map(|bytes| bytes + 7).sum();
            if growth == 0 {
                return;
            }
            growth + self.new.bytes((*relation).rd_att)
        };
        if bytes > ROW_BYTES_MAX {
            let message = format!("row is too big: size {bytes}, maximum size {ROW_BYTES_MAX}");
            fail(pgrx::PgSqlErrorCode::ERRCODE_PROGRAM_LIMIT_EXCEEDED, message);
        }
    }

    fn identify(&mut self, table: &Table) {
        self.identity.clear();
        table.write_identity(&self.old, &mut self.identity);
    }
}

/// Captures every row that a table or materialized view holds now as an insert. For one that this
/// transaction filled inside [`super::excused`]; push its creation first. No row is
/// claimed, since the schema change claims the whole table. Returns those inserts.
pub fn capture_all(table: Oid) -> Vec<(Oid, Run)> {
    let mut inserts = Vec::new();
    let (memory, mut rows, no_claims) = (Scratch::new(), RowWriter::default(), &mut Vec::new());
    // SAFETY: the table is open and locked while it is scanned, and each row is used before the next.
    unsafe {
        let relation = pg_sys::relation_open(table, pg_sys::AccessShareLock as _);
        let table = Table::of(relation);
        pg_sys::CommandCounterIncrement();
        let own = pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot());
        let scan =
            pg_sys::table_beginscan_strat(relation, own, 0, std::ptr::null_mut(), true, false);
        let read_all = || {
            let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
            while let Some(row) =
                pg_sys::heap_getnext(scan, pg_sys::ScanDirection::ForwardScanDirection).as_mut()
            {
                rows.new.deform(row, (*relation).rd_att);
                memory.run(|| {
                    rows.check_size(relation, &table, |_| true);
                    rows.insert(&table, &mut indexes);
                });
                rows.flush_if_full(&table, no_claims);
                let first = Write { old: None, new: Some(place_of(row.t_self)) };
                if !transaction::order::extend(&mut inserts, table.oid, first) {
                    inserts.push((table.oid, Run { first, count: 1 }));
                }
            }
            indexes.close();
        };
        claim_spelled_by(|| table.as_owner(relation, read_all));
        pg_sys::heap_endscan(scan);
        pg_sys::UnregisterSnapshot(own);
        pg_sys::relation_close(relation, pg_sys::NoLock as _);
        rows.flush(&table, no_claims);
    }
    memory.free();
    inserts
}
