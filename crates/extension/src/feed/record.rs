//! Records what an applier's transaction does to tables, while any slot needs that.

use std::rc::Rc;

use interlock_changes::history::History;
use interlock_changes::schema::Schema;
use interlock_changes::slot::Stage;
use interlock_feed::Recorder;
use interlock_feed::record::Record;
use interlock_feed::table::Table;
use interlock_writeset::{Position, codec};
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Oid};

use super::store::{self, View};
use super::{describe, slot_table};
use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class, Memo};
use crate::pg::compat::local_transaction_id;
use crate::pg::error::fail;

#[derive(Default)]
struct Recording {
    transaction: pg_sys::LocalTransactionId,
    is_on: bool,
    is_reloading: bool,
    /// A history stands for the changes that are being applied.
    is_told: bool,
    /// It has written rows without recording them.
    has_gap: bool,
    /// Its position must be in the feed, even if it changes no table.
    is_marked: bool,
    /// The tables that it has just emptied. One record must name them all, or foreign keys would stop a subscriber.
    emptied: Vec<Oid>,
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
    with(|it| it.is_on && !it.is_reloading)
}

pub fn is_told() -> bool {
    with(|it| it.is_told)
}

/// Takes in any part of a history but the steps that are recorded.
pub fn note_history(history: &History) {
    match history {
        _ if !is_on() => with(|it| it.has_gap |= !it.is_on),
        &History::Told(is_told) => {
            end_step();
            with(|it| it.is_told = is_told);
        }
        &History::Truncation { ref tables, cascades, restarts_identity } => {
            let tables = tables.iter().filter_map(catalog::find).map(|it| table(it).1).collect();
            push(&Record::Truncation { tables, cascades, restarts_identity });
        }
        &History::SparePositions(count) => with(|it| it.recorder.set_spare_positions(count)),
        History::Writes { .. } => unreachable!("they need their table"),
    }
}

pub fn set_reloading(is_reloading: bool) {
    end_step();
    with(|it| it.is_reloading = is_reloading);
}

/// A table's description, and the number by which records refer to it.
pub(super) fn table(oid: Oid) -> (Rc<(Table, Vec<u8>)>, u32) {
    let described = DESCRIPTIONS.get(oid, || {
        let table = describe::table(oid);
        let encoded = codec::encode(&table);
        Rc::new((table, encoded))
    });
    let number = with(|it| it.recorder.table(&described.1));
    (described, number)
}

pub(super) fn push(record: &Record) {
    with(
        |it| if it.is_told { it.recorder.push_in_order(record) } else { it.recorder.push(record) },
    );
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

/// `continues` says that these rows go on from the last ones.
pub fn before_rows(continues: bool) {
    if !is_on() {
        with(|it| it.has_gap |= !it.is_on);
    } else if !continues {
        end_step();
    }
}

pub fn before_schema_change(change: &Schema) {
    match change {
        Schema::Truncate(_) if !is_on() => with(|it| it.has_gap |= !it.is_on),
        Schema::Truncate(_) if is_told() => {}
        Schema::Truncate(name) => {
            let table = catalog::find(name).and_then(Class::of);
            let table = table.filter(|it| it.is(pg_sys::RELKIND_RELATION));
            with(|it| it.emptied.extend(table.map(|table| table.0.oid)));
        }
        Schema::Lock(_) => {}
        _ => {
            end_step();
            DESCRIPTIONS.clear();
        }
    }
}

/// Ends the changes to one table, and any truncations that have followed them.
fn end_step() {
    with(|it| it.recorder.end_table());
    let emptied = with(|it| std::mem::take(&mut it.emptied));
    if !emptied.is_empty() {
        let tables = describe::covered_by(&emptied).into_iter().chain(emptied);
        let tables: indexmap::IndexSet<_> = tables.map(|it| table(it).1).collect();
        push(&Record::Truncate(tables.into_iter().collect()));
    }
}

/// All that has been applied since the last call is the commit at this position.
pub fn end_commit(position: Position) {
    if is_on() {
        end_step();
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

/// Has the transaction applied again if a slot needs what it has not recorded. A new slot waits for the
/// jobs that began before it, which spares them this.
fn check_unneeded() {
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    if slot_table::needs_commits()
        && slot_table::read(&View::newest()).values().any(|it| it.stage == Stage::Ready)
    {
        let message = "could not record a commit that began before a replication slot was made";
        fail(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE, message);
    }
}
