//! Records the histories that an applier's transaction meets, while any slot needs them.

use std::rc::Rc;

use interlock_changes::history::History;
use interlock_changes::schema::Schema;
use interlock_feed::Recorder;
use interlock_feed::record::Record;
use interlock_feed::table::Table;
use interlock_writeset::Position;
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Oid};

use super::{describe, slot_table, store};
use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Memo};
use crate::pg::compat::local_transaction_id;
use crate::pg::error::fail;

#[derive(Default)]
struct Recording {
    transaction: pg_sys::LocalTransactionId,
    is_on: bool,
    /// It has passed a history without recording it.
    has_gap: bool,
    /// Its position must be in the feed, even if it changes no table.
    is_marked: bool,
    recorder: Recorder,
}

static RECORDING: Local<Option<Recording>> = Local::new(None);

static DESCRIPTIONS: Memo<Rc<(Table, Vec<u8>)>> = Memo::new();

/// The count of schema changes at which those hold. A job's hold only for that job.
static DESCRIBED_AT: Local<Option<u64>> = Local::new(None);

fn with<R>(use_it: impl FnOnce(&mut Recording) -> R) -> R {
    RECORDING.with(|it| use_it(it.get_or_insert_default()))
}

/// Decides, at a transaction's first call, whether all of it is recorded.
pub fn begin(is_job: bool) {
    let transaction = local_transaction_id();
    if with(|it| it.transaction) != transaction {
        let is_on = slot_table::needs_commits();
        RECORDING.set(Some(Recording { transaction, is_on, ..Recording::default() }));
        let now = (!is_job).then(position::schema_changes);
        if DESCRIBED_AT.with(|at| std::mem::replace(at, now)) != now || is_job {
            DESCRIPTIONS.clear();
        }
    }
}

pub fn is_on() -> bool {
    with(|it| it.is_on)
}

/// Takes in any part of a history but the steps that are recorded.
pub fn note_history(history: &History) {
    match history {
        _ if !is_on() => with(|it| it.has_gap = true),
        &History::Truncation { ref tables, cascades, restarts_identity } => {
            let tables = tables.iter().filter_map(catalog::find).map(|it| table(it).1).collect();
            push(&Record::Truncation { tables, cascades, restarts_identity });
        }
        &History::SparePositions(count) => with(|it| it.recorder.set_spare_positions(count)),
        &History::Message(message) => push(&Record::Message(message)),
        History::Writes { .. } => unreachable!("they need their table"),
    }
}

/// A table's description, and the number by which records refer to it.
pub(super) fn table(oid: Oid) -> (Rc<(Table, Vec<u8>)>, u32) {
    let described = DESCRIPTIONS.get(oid, || {
        let table = describe::table(oid);
        let encoded = table.encode();
        Rc::new((table, encoded))
    });
    let number = with(|it| it.recorder.table(&described.1));
    (described, number)
}

pub(super) fn push(record: &Record) {
    with(|it| it.recorder.push(record));
    store_pieces();
}

fn store_pieces() {
    for (number, records) in with(|it| it.recorder.take_pieces()) {
        store::add_piece(number, &records);
    }
}

pub(super) fn mark_position() {
    with(|it| it.is_marked = true);
}

pub fn before_schema_change(change: &Schema) {
    if !matches!(change, Schema::Truncate(_) | Schema::Lock(_)) {
        DESCRIPTIONS.clear();
    }
}

/// All that has been applied since the last call is the commit at this position.
pub fn end_commit(position: Position) {
    if is_on() {
        with(|it| it.recorder.end_commit(position));
        store_pieces();
    }
}

/// Stores the records of a transaction that brings position `upto`. It must be its turn.
pub fn finish(upto: Position) {
    // Only now does a job have a position.
    end_commit(upto);
    let Recording { has_gap, is_marked, recorder, .. } = with(std::mem::take);
    if has_gap {
        check_unneeded();
    }
    if let Some(end) = is_marked.then_some(upto).or(recorder.last_position()) {
        // SAFETY: it only reads the clock.
        let (batch, bytes) = recorder.finish(unsafe { pg_sys::GetCurrentTimestamp() });
        store::add_batch(end, &batch, bytes);
    }
}

/// Has the transaction applied again if a slot needs what it has not recorded. That takes a job with a history
/// whose trial began between the drop of the last slot and the making of the next.
fn check_unneeded() {
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    if slot_table::needs_commits() {
        let message = "could not record a commit that began before a replication slot was made";
        fail(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE, message);
    }
}
