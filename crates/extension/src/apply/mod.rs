//! Writes batches of certified changes. Several appliers work side by side, and commit in order.
//!
//! The member calls [`apply`] with a batch. [`BatchWriter`] passes each table's rows to `target.rs`,
//! which finds the old versions with `finder.rs`, and writes the heap and the indexes directly.

pub mod fault_injection;
mod finder;
mod inserts;
mod prefetch;
mod target;
mod upgrade;
mod voided;

use std::collections::VecDeque;

use interlock_changes::{Change, Row, Rows, stream};
use interlock_link::{Attempt, BATCH_RECORD_PREFIX, Batch, Changes, Fragment};
use interlock_writeset::codec;
use pgrx::IntoDatum;
use pgrx::pg_sys::{self, Datum};
use prefetch::Pass;
use rustc_hash::FxHashMap;
use target::TargetTable;

use crate::data::position;
use crate::data::values::{mismatch, well_formed};
use crate::pg::backend::{Local, Scratch, argument};
use crate::pg::error::refuse;
use crate::pg::settings::require_applier;
use crate::tuning::switches::PREFETCH;
use crate::tuning::wal_writer;
use crate::{schema, sequences, session, sql_function};

sql_function!("interlock_apply", apply);
sql_function!("interlock_replay", replay);

/// How many tables keep their indexes open, and locked, from one write set to the next. A batch that
/// writes more pays for opening them again.
const RECENT_TABLES_MAX: usize = 16;

/// The two forms of `pg_logical_emit_message`. Their names in `fmgroids.h` differ between versions.
const EMIT_MESSAGE_OIDS: [u32; 2] = [3577, 3578];

/// Whether a batch is being applied. It stays set after one that failed, which the member then
/// sends again.
static IS_UNDER_WAY: Local<bool> = Local::new(false);

/// `interlock.apply()` writes a batch, and records its position. Everything happens in the caller's
/// transaction, so after an error nothing has.
///
/// # Safety
/// The call has one `bytea` argument, which is not null.
unsafe fn apply(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.apply()");
    wal_writer::suppress_wakeups();
    // SAFETY: the function is strict, and takes one `bytea`.
    let bytes = unsafe { argument(call) };
    let batch: Batch = well_formed(codec::decode(bytes));
    // The member may send a batch again if it never heard how the first try ended.
    if position::visible() < batch.upto {
        let is_retry = IS_UNDER_WAY.with(|it| std::mem::replace(it, true));
        let mut writer = BatchWriter::new(if is_retry { Attempt::Retry } else { Attempt::Decided });
        // Prefetching guesses at rows that may never exist, so it could be what failed.
        if PREFETCH.is_on() && prefetch::is_worthwhile() && !is_retry {
            for pass in [Pass::Leaves, Pass::Rows, Pass::Entries] {
                writer.prefetch(&batch, pass);
            }
        }
        // A batch that goes alone may set a sequence, which no rollback undoes. So its record goes first.
        let is_next = position::visible() == batch.after;
        if is_next {
            write_record(batch.record);
        }
        writer.apply_all(&batch.early);
        position::wait_for(batch.after);
        if position::visible() != batch.after {
            mismatch(format_args!(
                "the batch follows position {}, not {}",
                batch.after,
                position::visible()
            ));
        }
        if !is_next {
            write_record(batch.record);
        }
        writer.drop_snapshot();
        writer.apply_all(&batch.late);
        writer.close();
        schema::before_commit(batch.upto);
        position::store(batch.upto);
        crate::data::last_change::record_rows(batch.upto);
        IS_UNDER_WAY.set(false);
    }
    Datum::null()
}

/// Writes a batch's record into the WAL, if it has one. Recovery passes over such messages.
fn write_record(record: &[u8]) {
    if !record.is_empty() {
        let [is_transactional, flushes] = [false.into_datum(); 2];
        let arguments =
            [is_transactional, BATCH_RECORD_PREFIX.into_datum(), record.into_datum(), flushes];
        // SAFETY: the arguments are of the types that it takes. Before version 17 it ignores the last.
        unsafe {
            pgrx::direct_function_call_as_datum(pg_sys::pg_logical_emit_message_bytea, &arguments)
        };
    }
}

/// Refuses to run `pg_logical_emit_message`, by which any role could forge a batch's record. A restore
/// would apply that as a superuser.
pub fn forbid_forged_records(function: pg_sys::Oid) {
    if EMIT_MESSAGE_OIDS.contains(&function.to_u32()) {
        refuse(
            "cannot emit a logical decoding message",
            "No client could decode it. Use NOTIFY, or a table.",
        );
    }
}

/// `interlock.replay()` runs some of a job's changes. The caller's transaction stays open until the
/// vote is over.
///
/// # Safety
/// The call has one `bytea` argument, which is not null.
unsafe fn replay(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.replay()");
    // SAFETY: the function is strict, and takes one `bytea`.
    let fragment: Fragment = well_formed(codec::decode(unsafe { argument(call) }));
    schema::claims::lock_transfer::before_replay();
    let mut writer = BatchWriter::new(fragment.attempt);
    writer.is_job = true;
    writer.apply_all(&[fragment.changes]);
    writer.close();
    Datum::null()
}

/// Writes the changes of one batch, or of one fragment of a job, and keeps their tables open
/// meanwhile.
struct BatchWriter<'a> {
    targets: FxHashMap<(&'a str, &'a str), TargetTable>,
    /// The tables whose indexes may be open.
    recent: VecDeque<(&'a str, &'a str)>,
    snapshot: Option<pg_sys::Snapshot>,
    /// For one row.
    memory: Scratch,
    attempt: Attempt,
    /// A job may be rolled back for good, and stays uncommitted while others commit.
    is_job: bool,
}

impl<'a> BatchWriter<'a> {
    fn new(attempt: Attempt) -> Self {
        Self {
            targets: FxHashMap::default(),
            recent: VecDeque::new(),
            snapshot: None,
            memory: Scratch::new(),
            attempt,
            is_job: false,
        }
    }

    fn close(mut self) {
        self.close_tables();
        self.memory.free();
    }

    fn apply_all(&mut self, write_sets: &[Changes<'a>]) {
        for change in write_sets.iter().flat_map(|changes| Change::read_all(changes.0)) {
            match well_formed(change) {
                Change::Rows(rows) => self.apply_rows(rows),
                Change::Schema(change) => {
                    self.prepare_for_schema_change();
                    crate::tuning::pacing::pausable(|| schema::apply(&change, self.attempt));
                }
                Change::Terminate(termination) => session::terminate::apply(&termination),
                Change::Sequence(change) => sequences::apply(&change, self.is_job),
                Change::Notify(notification) => session::notify::apply(&notification),
                Change::Upgrade { sql } => upgrade::run(sql),
                Change::Void(commit) => voided::record(&commit),
                Change::ConfirmVoid { at, commits } => voided::confirm(at, commits),
            }
        }
    }

    fn apply_rows(&mut self, rows: Rows<'a>) {
        let is_job = self.is_job;
        let (target, snapshot, memory) = self.target(rows);
        if is_job {
            target.expect_many_rows();
        }
        // SAFETY: the snapshot is a copy, and is kept until the finders are closed.
        unsafe { target.apply(rows, snapshot, memory) };
    }

    /// Makes one pass over a batch to ask for its pages. It stops at a schema change, as tables may
    /// be different after it.
    fn prefetch(&mut self, batch: &Batch<'a>, pass: Pass) {
        let changes = batch.early.iter().chain(&batch.late).flat_map(|it| Change::read_all(it.0));
        let changes = changes.take_while(|change| !matches!(change, Ok(Change::Schema(_))));
        let tables = changes.filter_map(|change| match change {
            Ok(Change::Rows(rows)) => Some(rows),
            _ => None,
        });
        let rows =
            tables.flat_map(|table| stream::read::<Row>(table.rows).map(move |row| (table, row)));
        for (table, row) in rows.take(prefetch::ROWS_MAX) {
            let (target, snapshot, memory) = self.target(table);
            // SAFETY: as in `apply_rows`.
            unsafe { target.prefetch(well_formed(row), pass, snapshot, memory) };
        }
    }

    /// Opens the table of these rows, unless it is open. Also returns the snapshot and the memory
    /// for writing them.
    fn target(
        &mut self,
        Rows { schema, table, .. }: Rows<'a>,
    ) -> (&mut TargetTable, pg_sys::Snapshot, &Scratch) {
        self.bound_index_locks((schema, table));
        // SAFETY: a transaction is running, and the caller's memory outlasts the batch.
        unsafe {
            let snapshot = *self
                .snapshot
                .get_or_insert_with(|| pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot()));
            let target = self.targets.entry((schema, table)).or_insert_with(|| {
                TargetTable::open(schema, table, self.attempt == Attempt::Retry)
            });
            (target, snapshot, &self.memory)
        }
    }

    /// Closes the indexes of the table that was opened longest ago, if too many are open. The
    /// origin gave up each index's lock with its statement, so it never needed room for all.
    fn bound_index_locks(&mut self, next: (&'a str, &'a str)) {
        if self.recent.contains(&next) {
            return;
        }
        if self.recent.len() == RECENT_TABLES_MAX
            && let Some(oldest) = self.recent.pop_front().and_then(|it| self.targets.get_mut(&it))
        {
            oldest.close_indexes();
        }
        self.recent.push_back(next);
    }

    /// Clears the way for DDL, which refuses to touch an open table and must see the rows so far.
    fn prepare_for_schema_change(&mut self) {
        self.close_tables();
        // SAFETY: a transaction is running.
        unsafe { pg_sys::CommandCounterIncrement() };
    }

    fn drop_snapshot(&mut self) {
        if let Some(snapshot) = self.snapshot.take() {
            self.targets.values_mut().for_each(TargetTable::close_finder);
            // SAFETY: it was registered, and nothing uses it any more.
            unsafe { pg_sys::UnregisterSnapshot(snapshot) };
        }
    }

    fn close_tables(&mut self) {
        self.drop_snapshot();
        self.targets.drain().for_each(|(_, target)| target.close());
    }
}
