//! Tells the change feed what the transaction did, write by write. `crates/feed/README.md` has the argument.

use interlock_changes::history::{History, LogicalMessage, Step};
use interlock_changes::net::{PackedTid, Run, Write};
use interlock_changes::{Change, keys};
use interlock_writeset::Claim;
use pgrx::pg_sys::{self, Oid, Relation};

use crate::capture::rows::{Action, Event};
use crate::capture::transaction::order::{self, Need};
use crate::capture::transaction::{self, PIECE_BYTES};
use crate::data::table::{Table, Tuple, Version};
use crate::data::values::Purpose;
use crate::data::{last_change, position};
use crate::pg::allocation::append;
use crate::pg::backend::Scratch;
use crate::pg::catalog::{self, Class};
use crate::schema::claims::object_names::claim_spelled_by;

/// The table to blame for a conflict on [`keys::UNTOLD`].
pub const BLAMED_TABLE: &str = "interlock.slots";

/// Reads a version into a row, and returns it if it is one of the heap's.
pub type ReadVersion = unsafe fn(Relation, PackedTid, &mut Tuple) -> Option<Version>;

/// Whether the feed needs to be told of what is about to be encoded. If not, that loses to the first slot.
fn is_needed() -> bool {
    let need = order::need();
    if let Need::NothingAt(position) = need {
        transaction::claim_from(position, Claim::shared(keys::UNTOLD), BLAMED_TABLE);
    }
    need == Need::History
}

/// Tells the writes among a cut's events.
pub(super) fn tell_cut(events: &[Event]) {
    let writes = events.iter().filter(|it| matches!(it.action, Action::Wrote(_)));
    let count: u64 = writes.map(|it| u64::from(it.count)).sum();
    let is_needed = count > 0 && is_needed();
    let (runs, told_ahead) = (order::take_uncut(is_needed), order::take_told_ahead());
    if is_needed {
        assert_eq!(
            told_ahead + count_of(&runs),
            count,
            "the heap has made other writes than were captured"
        );
        tell(&runs);
    }
}

/// Tells a message, after the writes that have gone before it. A trigger may emit one where no cut is possible.
pub fn tell_message(message: LogicalMessage) {
    transaction::local_values::before_write();
    if is_needed() {
        let runs = order::take_uncut(true);
        order::count_told_ahead(count_of(&runs));
        tell(&runs);
        order::count_changes(1);
        transaction::push_weighing(&Change::History(History::Message(message)), 1);
    }
}

/// Tells the inserts that have filled a table unseen by its trigger.
pub fn tell_filling(runs: &[(Oid, Run)]) {
    if !runs.is_empty() && is_needed() {
        tell(runs);
    }
}

/// Tells which tables a `TRUNCATE` has `reached`.
pub fn tell_truncation(statement: &pg_sys::TruncateStmt, reached: &[Oid]) {
    if !is_needed() {
        return;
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
    transaction::push(&Change::History(truncation));
}

fn count_of(runs: &[(Oid, Run)]) -> u64 {
    runs.iter().map(|it| u64::from(it.1.count)).sum()
}

fn tell(runs: &[(Oid, Run)]) {
    order::count_changes(count_of(runs));
    check_identities(runs);
    // SAFETY: the transaction has written these versions, and still holds their tables.
    // Fetching a TOASTed value needs a snapshot to be active.
    unsafe {
        let read: ReadVersion = |relation, place, row| Some(Version::read(relation, place, row));
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        claim_spelled_by(|| encode(runs, read, transaction::push_weighing));
        pg_sys::PopActiveSnapshot();
    }
}

/// PostgreSQL has checked each update and delete against the publications of its time, and the feed goes by those
/// of the commit. So one that has come in between must not find a write without the old row that it needs.
fn check_identities(runs: &[(Oid, Run)]) {
    let command = |write: Write| match write.new {
        Some(_) => pg_sys::CmdType::CMD_UPDATE,
        None => pg_sys::CmdType::CMD_DELETE,
    };
    let with_old = runs.iter().filter(|it| it.1.first.old.is_some());
    let writes: indexmap::IndexSet<_> = with_old.map(|it| (it.0, command(it.1.first))).collect();
    for (table, command) in writes {
        let checked_at = position::visible();
        // SAFETY: the transaction still holds the table.
        unsafe {
            pg_sys::AcceptInvalidationMessages();
            let relation = pg_sys::relation_open(table, pg_sys::NoLock as _);
            let class = &*(*relation).rd_rel;
            if last_change::of_schema() > position::of_transaction() {
                // An update that moves a row out of a partition is a delete there.
                let command =
                    if class.relispartition { pg_sys::CmdType::CMD_UPDATE } else { command };
                pg_sys::CheckCmdReplicaIdentity(relation, command);
            }
            if class.relreplident as u8 != pg_sys::REPLICA_IDENTITY_FULL
                && pg_sys::RelationGetReplicaIndex(relation) == Oid::INVALID
            {
                let table = Table::of(relation);
                let claim =
                    Claim::shared(keys::unidentified(keys::table(&table.schema, &table.name)));
                transaction::claim_from(checked_at, claim, &table.name);
            }
            pg_sys::relation_close(relation, pg_sys::NoLock as _);
        }
    }
}

/// Passes on the changes that tell these writes, each with its number of steps.
///
/// # Safety
/// The tables are locked, and `read` can read the versions that the writes name.
pub unsafe fn encode(runs: &[(Oid, Run)], read: ReadVersion, mut put: impl FnMut(&Change, usize)) {
    let (mut writer, memory) = (StepWriter::default(), Scratch::new());
    for runs in runs.chunk_by(|one, other| one.0 == other.0) {
        // SAFETY: as the caller promises.
        unsafe {
            let relation = pg_sys::relation_open(runs[0].0, pg_sys::NoLock as _);
            let table = Table::of(relation);
            let has_old = runs.iter().any(|it| it.1.first.old.is_some());
            writer.identity = memory.run(|| has_old.then(|| identity_of(relation, &table)));
            for write in runs.iter().flat_map(|it| it.1.writes()) {
                memory.run(|| writer.write(relation, &table, write, read));
                if writer.steps.len() >= PIECE_BYTES {
                    writer.flush(&table, &mut put);
                }
            }
            writer.flush(&table, &mut put);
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
    unsafe fn write(&mut self, relation: Relation, table: &Table, write: Write, read: ReadVersion) {
        let Self { identity, old, new, changed, old_fields, new_fields, .. } = self;
        // SAFETY: as the caller promises.
        let versions = [(write.old, &mut *old), (write.new, &mut *new)]
            .map(|(place, row)| unsafe { read(relation, place?, row) });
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

    fn flush(&mut self, table: &Table, put: &mut impl FnMut(&Change, usize)) {
        if !self.steps.is_empty() {
            let (schema, table, steps) = (&*table.schema, &*table.name, &*self.steps);
            let writes = Change::History(History::Writes { schema, table, steps });
            put(&writes, std::mem::take(&mut self.count));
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
