//! Turns what was noted about a table into changes and claims.

use interlock_changes::net::{self, Run, Tid, Write};
use interlock_changes::{Row, Rows, keys, stream};
use interlock_writeset::{Claim, Position, consolidate};
use pgrx::pg_sys::{self, Oid, Relation};

use super::lookalikes::Lookalikes;
use super::{Event, RowAction};
use crate::capture::claims::Claimant;
use crate::capture::lock_client::twins;
use crate::capture::transaction::{self, snapshot};
use crate::data::keys::{Precision, Strength};
use crate::data::table::{Coverage, OpenIndexes, PartitionKeys, Table, Tuple, Version};
use crate::data::values::Purpose;
use crate::pg::backend::{Scratch, tid_of};
use crate::pg::error::{fail, refuse};

/// `MaxHeapTupleSize` for pages of 8 kB.
const ROW_BYTES_MAX: usize = 8160;

/// An index that takes values apart, as GIN does, may make an entry of so few bytes of one.
const BYTES_PER_ENTRY: usize = 8;

/// A range can take dozens of claims. Past this many versions of one table's rows, each takes one,
/// so that a bulk load need not reserve its whole table.
const VERSIONS_BY_OVERLAP_MAX: usize = 256;

/// Materializes rows, one table at a time. Its buffers are kept from one transaction to the next,
/// so that a small one allocates nothing.
#[derive(Default)]
pub struct Encoder {
    runs: Vec<Run>,
    writes: Vec<Write>,
    superseded: Vec<Write>,
    /// Each with how many rows from that TID on.
    locks: Vec<(Tid, u32, Strength)>,
    claims: Vec<Claim>,
    scratch: Vec<u8>,
    rows: RowWriter,
}

/// Encodes rows into a stream of changes.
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
}

impl Encoder {
    /// Adds changes and claims to the write set. `events` are all of one table's that have not been
    /// materialized yet.
    pub fn encode(&mut self, events: &[Event]) {
        self.runs.clear();
        self.writes.clear();
        self.locks.clear();
        self.claims.clear();
        self.rows.restart();
        let has_runs = events.iter().any(|event| event.count > 1);
        for &Event { action, count, .. } in events {
            match action {
                RowAction::Wrote(first) if has_runs => self.runs.push(Run { first, count }),
                RowAction::Wrote(write) => self.writes.push(write),
                RowAction::Locked(strength, place) => self.locks.push((place, count, strength)),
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
                snapshot::check_no_function_changed();
            }
            table.as_owner(relation, || self.read_versions(relation, &table));
            pg_sys::relation_close(relation, pg_sys::NoLock as _);
            table
        };
        self.rows.flush(&table, &mut self.claims);
        twins::end_table(&table);
        claim_table(&table, events);
    }

    /// Reads each locked or written version from the heap, and encodes and claims it.
    ///
    /// # Safety
    /// `relation` is the table, is open, and holds the versions that were noted.
    unsafe fn read_versions(&mut self, relation: Relation, table: &Table) {
        let Self { runs, writes, superseded, locks, claims, scratch, rows } = self;
        let memory = Scratch::new();
        let is_bulk = !runs.is_empty() || writes.len() + superseded.len() > VERSIONS_BY_OVERLAP_MAX;
        let precision = if is_bulk { Precision::ByEquality } else { Precision::ByOverlap };
        // SAFETY: the relation is open, and this transaction wrote or locked each version.
        unsafe {
            let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
            let mut claimant = Claimant {
                table,
                precision,
                is_materializing: true,
                indexes: &mut indexes,
                claims,
                scratch,
            };
            for &(first, count, strength) in &*locks {
                for place in (0..count).map(|distance| first.plus(distance)) {
                    let version = Version::read(relation, place, &mut rows.old);
                    memory.run(|| claimant.lock(&rows.old, place, strength));
                    version.release();
                    rows.flush_if_full(table, claimant.claims);
                }
            }
            for write in &*superseded {
                let old = write.old.map(|place| Version::read(relation, place, &mut rows.old));
                let new = write.new.map(|place| Version::read(relation, place, &mut rows.new));
                if old.is_some() {
                    table.compare(&rows.old, &rows.new, &mut rows.changed);
                }
                let changed = old.is_some().then_some(rows.changed.as_slice());
                memory.run(|| claimant.superseded(&rows.new, changed));
                old.into_iter().chain(new).for_each(Version::release);
                rows.flush_if_full(table, claimant.claims);
            }
            let mut lookalikes = Lookalikes::of(table);
            let partition_keys = PartitionKeys::open(table, relation);
            let (mut last_old, mut last_new) = (None, None);
            for write in net::merge(runs, writes) {
                let read = |place, last: &mut Option<Version>, tuple: &mut Tuple| {
                    Version::read_after(last.take(), relation, place, tuple)
                };
                let old = write.old.map(|place| read(place, &mut last_old, &mut rows.old));
                let new = write.new.map(|place| read(place, &mut last_new, &mut rows.new));
                memory.run(|| match (&old, &new) {
                    (None, _) => {
                        rows.insert(table, claimant.indexes);
                        rows.check_size(relation, table, |_| true);
                        claimant.insert(&rows.new);
                    }
                    (Some(old), None) => {
                        rows.delete(table, old.has_moved(relation));
                        claimant.delete(&rows.old, tid_of(old.tid));
                    }
                    (Some(old), Some(_)) => {
                        rows.update(table, claimant.indexes);
                        let changed = std::mem::take(&mut rows.changed);
                        rows.check_size(relation, table, |column| changed.contains(&column));
                        rows.changed = changed;
                        claimant.update(&rows.old, tid_of(old.tid), &rows.new, &rows.changed);
                    }
                });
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
                last_old = old.or(last_old);
                last_new = new.or(last_new);
                rows.weight += transaction::ROW_WEIGHT_MIN.max(1 + table.indexes.len());
                rows.flush_if_full(table, claimant.claims);
            }
            last_old.into_iter().chain(last_new).for_each(Version::release);
            indexes.close();
            partition_keys.into_iter().for_each(PartitionKeys::close);
            if let Some(lookalikes) = lookalikes {
                lookalikes.check(relation, table, &memory);
            }
        }
        memory.free();
    }
}

/// Adds the claims on the table itself, by which its writers and lockers lose to schema changes.
fn claim_table(table: &Table, events: &[Event]) {
    // Without a primary key, a new unique index changes the keys that row locks claim.
    let only_locks = events.iter().all(|event| matches!(event.action, RowAction::Locked(..)))
        && table.has_primary_key();
    let key = if only_locks { table.row_lockers } else { table.key };
    let adopted_at = || snapshot::adopted_at(events[0].table);
    let first_used_at = transaction::read_committed::first_used_at(table);
    let share = |key, since: Option<Position>| match since {
        Some(position) => transaction::claim_from(position, Claim::shared(key), &table.name),
        None => transaction::claim_on(table, Claim::shared(key)),
    };
    share(key, first_used_at.or_else(adopted_at));
    if let Some(key) = table.catalog_key() {
        transaction::claim_on(table, Claim::shared(key));
    }
    // All its checks against that index came after its first write to the table.
    if let Some(key) = table.unchecked_key() {
        share(key, first_used_at);
    }
    if let Some(position) = snapshot::before_schema_change() {
        let keys = [keys::values(table.key), keys::SCHEMA_EPOCH].into_iter();
        for key in keys.chain(table.catalog_key()) {
            transaction::claim_from(position, Claim::shared(key), &table.name);
        }
    }
    // Values that name objects are hashed by those names, which this transaction has changed.
    if transaction::claims_late_and_exclusively(keys::SCHEMA_EPOCH)
        || transaction::claims_late_and_exclusively(keys::CATALOG) && table.names_objects()
    {
        for key in [table.key, table.row_lockers] {
            transaction::claim_on(table, Claim::exclusive(key));
        }
    }
}

impl RowWriter {
    fn restart(&mut self) {
        self.stream.clear();
        self.weight = 0;
        self.continues = false;
    }

    fn flush_if_full(&mut self, table: &Table, claims: &mut Vec<Claim>) {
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

    fn insert(&mut self, table: &Table, indexes: &mut OpenIndexes) {
        self.changed.clear();
        self.entries(table, indexes);
        self.fields.clear();
        table.write(&self.new, self.new.filled(), Purpose::Store, &mut self.fields);
        stream::write(&Row::Insert(&self.fields), &mut self.stream);
    }

    /// Encodes an update. One that changed nothing still claims its row, but is not sent.
    fn update(&mut self, table: &Table, indexes: &mut OpenIndexes) {
        table.compare(&self.old, &self.new, &mut self.changed);
        if !self.changed.is_empty() {
            self.entries(table, indexes);
            self.identify(table);
            self.fields.clear();
            table.write(&self.new, self.changed.iter().copied(), Purpose::Store, &mut self.fields);
            let row = Row::Update { identity: &self.identity, changed: &self.fields };
            stream::write(&row, &mut self.stream);
        }
    }

    fn delete(&mut self, table: &Table, has_moved: bool) {
        self.identify(table);
        stream::write(&Row::Delete { identity: &self.identity, has_moved }, &mut self.stream);
    }

    /// Encodes the index entries that travel with the new version. It makes sure that an applier
    /// can index that version, even if that was not needed here.
    fn entries(&mut self, table: &Table, indexes: &mut OpenIndexes) {
        let is_update = !self.changed.is_empty();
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
                stream::write(&row, &mut self.stream);
            }
        }
    }

    /// Refuses a new version that might not fit a page on another member.
    ///
    /// A value that was copied in compressed stays so even with `STORAGE PLAIN`. An applier gets it
    /// expanded, and may then have no way to make the row fit a page. One that was stored before
    /// its column became plain may lie in the row on a member that has run `VACUUM FULL`.
    ///
    /// # Safety
    /// `relation` is the table, and is open.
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
/// transaction filled inside [`transaction::around_ddl`]; push its creation first. No row is
/// claimed, since the schema change claims the whole table.
pub fn capture_all(table: Oid) {
    let memory = Scratch::new();
    let mut rows = RowWriter::default();
    let no_claims = &mut Vec::new();
    // SAFETY: the table is open and locked while it is scanned, and each row is used before the next.
    unsafe {
        let relation = pg_sys::relation_open(table, pg_sys::AccessShareLock as _);
        let table = Table::of(relation);
        pg_sys::CommandCounterIncrement();
        let own = pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot());
        let scan =
            pg_sys::table_beginscan_strat(relation, own, 0, std::ptr::null_mut(), true, false);
        table.as_owner(relation, || {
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
            }
            indexes.close();
        });
        pg_sys::heap_endscan(scan);
        pg_sys::UnregisterSnapshot(own);
        pg_sys::relation_close(relation, pg_sys::NoLock as _);
        rows.flush(&table, no_claims);
        if rows.continues && table.follows_catalog() {
            transaction::claim_on(&table, Claim::shared(keys::CATALOG));
        }
    }
    memory.free();
}
