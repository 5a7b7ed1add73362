//! Tells the change feed what the transaction did, write by write. `crates/feed/README.md` has the argument.

use interlock_changes::history::{History, Step};
use interlock_changes::net::{Run, Write};
use interlock_changes::{Change, keys};
use interlock_writeset::Claim;
use pgrx::pg_sys::{self, Oid, Relation};

use crate::capture::rows::{Action, Event};
use crate::capture::transaction::order::{self, Need};
use crate::capture::transaction::{self, PIECE_BYTES};
use crate::data::table::{Table, Tuple, Version};
use crate::data::values::Purpose;
use crate::pg::allocation::append;
use crate::pg::backend::Scratch;
use crate::pg::catalog::{self, Class};
use crate::schema::claims::object_names::claim_spelled_by;

/// Whether the feed needs to be told of what is about to be encoded. If not, that loses to the first slot.
fn is_needed() -> bool {
    let need = order::need();
    if let Need::NothingAt(position) = need {
        transaction::claim_from(position, Claim::shared(keys::UNTOLD), "interlock.slots");
    }
    need == Need::History
}

/// Has the feed record what `tell` pushes, in place of the net effects that `encode` does.
fn told_instead(encode: impl FnOnce(), tell: impl FnOnce()) {
    transaction::push(&Change::History(History::Told(true)));
    encode();
    tell();
    transaction::push(&Change::History(History::Told(false)));
}

/// Runs `encode`, which makes the net effects of a cut's events.
pub(super) fn around_cut(events: &[Event], encode: impl FnOnce()) {
    let runs = order::take_uncut();
    let writes = events.iter().filter(|it| matches!(it.action, Action::Wrote(_)));
    let count: u64 = writes.map(|it| u64::from(it.count)).sum();
    if count == 0 || !is_needed() {
        return encode();
    }
    let ordered: u64 = runs.iter().map(|it| u64::from(it.1.count)).sum();
    assert_eq!(ordered, count, "the heap has made other writes than were captured");
    order::count_changes(count);
    told_instead(encode, || claim_spelled_by(|| tell_writes(&runs)));
}

/// Runs `encode`, which empties the tables that a `TRUNCATE` has `reached`.
pub fn around_truncation(statement: &pg_sys::TruncateStmt, reached: &[Oid], encode: impl FnOnce()) {
    if !is_needed() {
        return encode();
    }
    let is_locked = |&it: &Oid| catalog::holds_lock(it, pg_sys::AccessExclusiveLock);
    let tables: indexmap::IndexSet<_> = reached.iter().copied().filter(is_locked).collect();
    let tables = tables.into_iter().filter_map(Class::of).filter(Class::is_lockable);
    let truncation = History::Truncation {
        tables: tables.map(|it| it.name()).collect(),
        cascades: statement.behavior == pg_sys::DropBehavior::DROP_CASCADE,
        restarts_identity: statement.restart_seqs,
    };
    order::count_changes(1);
    told_instead(encode, || transaction::push(&Change::History(truncation)));
}

/// The feed takes these rows of a new table from the appliers, since they are all its history.
pub(super) fn note_filling(rows: u64) {
    if rows > 0 && is_needed() {
        order::count_changes(rows);
    }
}

fn tell_writes(runs: &[(Oid, Run)]) {
    let (mut writer, memory) = (StepWriter::default(), Scratch::new());
    for runs in runs.chunk_by(|one, other| one.0 == other.0) {
        // SAFETY: the transaction still holds the lock under which it wrote these versions.
        unsafe {
            let relation = pg_sys::relation_open(runs[0].0, pg_sys::NoLock as _);
            let table = Table::of(relation);
            let has_old = runs.iter().any(|it| it.1.first.old.is_some());
            writer.identity = memory.run(|| has_old.then(|| identity_of(relation, &table)));
            for write in runs.iter().flat_map(|it| it.1.writes()) {
                memory.run(|| writer.write(relation, &table, write));
                if writer.steps.len() >= PIECE_BYTES {
                    writer.flush(&table);
                }
            }
            writer.flush(&table);
            pg_sys::relation_close(relation, pg_sys::NoLock as _);
        }
    }
    memory.free();
}

/// A table's replica identity.
struct Identity {
    columns: Vec<usize>,
    is_full: bool,
}

/// # Safety
/// `relation` is `table`, and is open.
unsafe fn identity_of(relation: Relation, table: &Table) -> Identity {
    let kind = pg_sys::IndexAttrBitmapKind::INDEX_ATTR_BITMAP_IDENTITY_KEY;
    // SAFETY: as the caller promises.
    unsafe {
        let is_full = (*(*relation).rd_rel).relreplident as u8 == pg_sys::REPLICA_IDENTITY_FULL;
        let key = pg_sys::RelationGetIndexAttrBitmap(relation, kind);
        let bit = |at: usize| at as i32 + 1 - pg_sys::FirstLowInvalidHeapAttributeNumber;
        let columns =
            (0..table.columns.len()).filter(|&at| is_full || pg_sys::bms_is_member(bit(at), key));
        Identity { columns: columns.collect(), is_full }
    }
}

#[derive(Default)]
struct StepWriter {
    identity: Option<Identity>,
    old: Tuple,
    new: Tuple,
    changed: Vec<usize>,
    old_fields: Vec<u8>,
    new_fields: Vec<u8>,
    steps: Vec<u8>,
    count: usize,
}

impl StepWriter {
    /// # Safety
    /// `relation` is `table`, and is open. The transaction has made this write there.
    unsafe fn write(&mut self, relation: Relation, table: &Table, write: Write) {
        let Self { identity, old, new, changed, old_fields, new_fields, .. } = self;
        // SAFETY: as the caller promises.
        let versions = [(write.old, &mut *old), (write.new, &mut *new)]
            .map(|(place, row)| place.map(|it| unsafe { Version::read(relation, it, row) }));
        old_fields.clear();
        new_fields.clear();
        let mut put_old = |Identity { columns, .. }: &Identity| {
            table.write(old, columns.iter().copied(), Purpose::Show, old_fields);
        };
        let step = match (identity.as_ref().filter(|_| write.old.is_some()), write.new) {
            (None, _) => {
                table.write(new, new.filled(), Purpose::Show, new_fields);
                Step::Insert(new_fields)
            }
            (Some(identity), None) => {
                put_old(identity);
                Step::Delete { old: old_fields }
            }
            (Some(identity), Some(_)) => {
                table.compare(old, new, changed);
                let needs_old = |at: &usize| changed.contains(at) || is_toasted(table, old, *at);
                if identity.is_full || identity.columns.iter().any(needs_old) {
                    put_old(identity);
                }
                let is_sent = |at: &usize| changed.contains(at) || !is_toasted(table, new, *at);
                let sent = (0..table.columns.len()).filter(is_sent);
                table.write(new, sent, Purpose::Show, new_fields);
                Step::Update { old: old_fields, new: new_fields }
            }
        };
        append(&step, &mut self.steps);
        self.count += 1;
        versions.into_iter().flatten().for_each(Version::release);
    }

    fn flush(&mut self, table: &Table) {
        if !self.steps.is_empty() {
            let (schema, table, steps) = (&*table.schema, &*table.name, &*self.steps);
            let writes = Change::History(History::Writes { schema, table, steps });
            transaction::push_weighing(&writes, std::mem::take(&mut self.count));
            self.steps.clear();
            pgrx::check_for_interrupts!();
        }
    }
}

/// Whether a value is stored outside its row.
fn is_toasted(table: &Table, row: &Tuple, column: usize) -> bool {
    table.columns[column].as_ref().is_some_and(|it| it.varies_in_length())
        // SAFETY: such a value points to its header.
        && row.get(column).is_some_and(|it| unsafe { pgrx::varatt_is_1b_e(it.cast_mut_ptr()) })
}
