//! Writes batches of certified changes. Several appliers work side by side, and commit in order.

pub mod fault_injection;
mod finder;
mod inserts;
mod nearby;
mod patience;
mod prefetch;
mod record;
mod target;
mod upgrade;
mod voided;

use std::collections::VecDeque;

use crate::data::values::{mismatch, well_formed};
use crate::data::{last_change, position};
use crate::pg::backend::argument;
use crate::pg::backend::{Local, Scratch};
use crate::pg::catalog;
use crate::pg::settings::require_applier;
pub use crate::schema::replay::origin_release;
use crate::tuning::wal_writer;
use crate::{feed, schema, sequences, session, sql_function};
use interlock_changes::history::History;
use interlock_changes::schema::Name;
use interlock_changes::{Change, Row, Rows, stream};
use interlock_link::{Attempt, Batch, Changes, Fragment, Phase};
use interlock_writeset::{Position, codec};
use pgrx::pg_sys::{self, Datum};
use prefetch::Walk;
use rustc_hash::FxHashMap;
use target::Target;

sql_function!("interlock_apply", apply);
sql_function!("interlock_replay", replay);

/// How many tables keep their indexes open, and locked, from one write set to the next. A batch that
/// writes more pays for opening them again.
const RECENT_TABLES_MAX: usize = 16;

/// Stays set after a batch that failed, which the member then sends again.
static IS_UNDER_WAY: Local<bool> = Local::new(false);

/// Everything happens in the caller's transaction, so after an error nothing has.
unsafe fn apply(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.apply()");
    wal_writer::leave_asleep();
    // SAFETY: the function is strict, and takes one `bytea`.
    let bytes = unsafe { argument(call) };
    let batch: Batch = well_formed(codec::decode(bytes));
    // The member may send a batch again if it never heard how the first try ended.
    if position::visible() < batch.upto {
        let is_retry = IS_UNDER_WAY.with(|it| std::mem::replace(it, true));
        feed::record::begin(false);
        let mut applier = Applier::new(if is_retry { Attempt::Retry } else { Attempt::Decided });
        // A retry goes without, so that a failure in prefetching cannot hold a batch up for good.
        if !is_retry && prefetch::is_worthwhile() {
            Walk::ALL.into_iter().for_each(|walk| applier.prefetch(&batch, walk));
        }
        // A batch that goes alone may set a sequence, which no rollback undoes. So its record goes first.
        let is_next = position::visible() == batch.after;
        if is_next {
            record::write(batch.record);
        }
        let positions = batch.positions.iter().copied().chain(std::iter::repeat(batch.upto));
        let rest = applier.apply_early(batch.write_sets.iter().copied().zip(positions));
        position::wait_for(batch.after);
        if position::visible() != batch.after {
            mismatch(format_args!(
                "the batch follows position {}, not {}",
                batch.after,
                position::visible()
            ));
        }
        if !is_next {
            record::write(batch.record);
        }
        applier.drop_snapshot();
        rest.into_iter().for_each(|(changes, position)| applier.apply_commit(changes, position));
        applier.close();
        feed::record::finish(batch.upto);
        schema::before_commit(batch.upto);
        position::store(batch.upto, batch.digest);
        crate::data::last_change::record_rows(batch.upto);
        IS_UNDER_WAY.set(false);
    }
    Datum::null()
}

/// Runs some of a job's changes. The caller's transaction stays open until the vote is over.
unsafe fn replay(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.replay()");
    // SAFETY: the function is strict, and takes one `bytea`.
    let fragment: Fragment = well_formed(codec::decode(unsafe { argument(call) }));
    crate::pg::deputy::borrow_the_rest();
    feed::record::begin(true);
    let run = || {
        let mut applier = Applier::new(fragment.attempt);
        applier.is_job = true;
        applier.windows_after = Some(0);
        let apply = || applier.apply_all(fragment.changes);
        origin_release::ALLOWS_EARLIER.during(fragment.allows_earlier_release, apply);
        applier.close();
    };
    match fragment.attempt {
        Attempt::Trial => crate::capture::disk_reserve::try_piece(run),
        _ => run(),
    }
    Datum::null()
}

/// Whether a change has rows enough to be written like a job's.
fn is_bulk(change: Rows) -> bool {
    // The length spares a sale the counting.
    change.rows.len() > 4 * prefetch::WINDOW_ROWS
        && stream::read::<Row>(change.rows).nth(prefetch::WINDOW_ROWS).is_some()
}

struct Applier<'a> {
    targets: FxHashMap<(&'a str, &'a str), Target>,
    /// The tables whose indexes may be open.
    recent: VecDeque<(&'a str, &'a str)>,
    snapshot: Option<pg_sys::Snapshot>,
    /// For one row.
    memory: Scratch,
    attempt: Attempt,
    /// A job may be rolled back for good, and stays uncommitted while others commit.
    is_job: bool,
    /// After so many more changes to rows, the rest prefetch their own pages, a window at a time.
    windows_after: Option<usize>,
}

impl<'a> Applier<'a> {
    fn new(attempt: Attempt) -> Self {
        patience::begin_batch();
        let (targets, memory) = (FxHashMap::default(), Scratch::new());
        Self {
            targets,
            recent: VecDeque::new(),
            snapshot: None,
            memory,
            attempt,
            is_job: false,
            windows_after: None,
        }
    }

    fn close(mut self) {
        self.close_tables();
        self.memory.free();
    }

    /// Applies the early write sets, up to the first that must not overtake a late one. Returns the others, in order.
    fn apply_early(
        &mut self,
        mut write_sets: impl Iterator<Item = ((Changes<'a>, Phase), Position)>,
    ) -> Vec<(Changes<'a>, Position)> {
        let mut rest = Vec::new();
        while let Some(((changes, phase), position)) = write_sets.next() {
            match phase {
                Phase::Late => rest.push((changes, position)),
                Phase::Early if rest.is_empty() || self.may_overtake(changes) => {
                    self.apply_commit(changes, position);
                }
                Phase::Early => {
                    rest.push((changes, position));
                    rest.extend(write_sets.by_ref().map(|((changes, _), at)| (changes, at)));
                }
            }
        }
        rest
    }

    /// A row is found by its primary key. Unless that is its row key too, no claim orders an insert
    /// after the delete of its key, which could then find the new row.
    fn may_overtake(&mut self, changes: Changes<'a>) -> bool {
        Change::read_all(changes.0).all(|change| match well_formed(change) {
            Change::Rows(rows) if !rows.rows.is_empty() => {
                let table = &self.target(rows).0.table;
                table.identity.is_none() || table.row_index().is_some()
            }
            _ => true,
        })
    }

    fn apply_commit(&mut self, changes: Changes<'a>, position: Position) {
        self.apply_all(changes);
        feed::record::end_commit(position);
    }

    fn apply_all(&mut self, changes: Changes<'a>) {
        for change in Change::read_all(changes.0) {
            match well_formed(change) {
                Change::Rows(Rows { schema, table, rows: [], .. }) => note_locker(schema, table),
                Change::Rows(rows) => self.apply_rows(rows),
                Change::Schema(change) => {
                    self.prepare_for_schema_change();
                    feed::record::before_schema_change(&change);
                    crate::tuning::pacing::pausable(|| schema::apply(&change, self.attempt));
                }
                Change::Terminate(termination) => session::terminate::apply(&termination),
                Change::Sequence(change) => sequences::page::apply(&change, self.is_job),
                Change::LockedSequence(change) => sequences::page::apply_past_lock(&change),
                Change::Notify(notification) => session::notify::apply(&notification),
                Change::NotifiedBy(pid) => session::notify::apply_sender(pid),
                Change::Upgrade(script) => upgrade::run(script),
                Change::Slot(name, slot) => feed::slot_table::apply(name, slot.as_ref()),
                Change::TakeOver { at, skipped_values } => {
                    sequences::page::skip_ahead(at, skipped_values);
                    feed::slot_table::lose_all();
                }
                Change::History(history) => self.record_history(history),
                Change::Void(commit) => voided::record(&commit),
                Change::ConfirmVoid { at, commits } => voided::confirm(at, commits),
            }
        }
    }

    fn record_history(&mut self, history: History<'a>) {
        if let History::Writes { schema, table, steps } = history
            && feed::record::is_on()
        {
            let (target, _, memory) =
                self.target(Rows { schema, table, continues: false, rows: &[] });
            target.record(steps, memory);
        } else {
            feed::record::note_history(&history);
        }
    }

    fn apply_rows(&mut self, rows: Rows<'a>) {
        let (is_job, prefetches) = (self.is_job, self.windows_after == Some(0));
        let may_prefetch = self.attempt != Attempt::Retry;
        self.windows_after = self.windows_after.map(|changes| changes.saturating_sub(1));
        let (target, snapshot, memory) = self.target(rows);
        target.is_bulk = is_job || is_bulk(rows);
        target.prefetches = prefetches || target.is_bulk && may_prefetch;
        // SAFETY: the snapshot is a copy, and is kept until the finders are closed.
        unsafe { target.apply(rows, snapshot, memory) };
    }

    /// Stops at the first change that is neither to rows nor to a sequence, as tables may be different after it.
    fn prefetch(&mut self, batch: &Batch<'a>, walk: Walk) {
        let changes = batch.write_sets.iter().flat_map(|(it, _)| Change::read_all(it.0));
        let changes = changes
            .filter(|change| !matches!(change, Ok(Change::Sequence(_) | Change::History(_))));
        let tables = changes.map_while(|change| match change {
            Ok(Change::Rows(rows)) => Some(rows),
            _ => None,
        });
        // The pages of a bulk change would be gone again by the time it came to them.
        let small = tables.enumerate().filter(|&(_, table)| !is_bulk(table));
        let mut rows = small.flat_map(|(at, table)| {
            stream::read::<Row>(table.rows).map(move |row| (at, table, row))
        });
        for (_, table, row) in rows.by_ref().take(prefetch::ROWS_MAX) {
            let (target, snapshot, memory) = self.target(table);
            // SAFETY: as in `apply_rows`.
            unsafe { target.prefetch(well_formed(row), walk, snapshot, memory) };
        }
        self.windows_after = rows.next().map(|(at, ..)| at);
    }

    fn target(
        &mut self,
        Rows { schema, table, .. }: Rows<'a>,
    ) -> (&mut Target, pg_sys::Snapshot, &Scratch) {
        self.bound_index_locks((schema, table));
        // SAFETY: a transaction is running, and the caller's memory outlasts the batch.
        unsafe {
            let snapshot = *self
                .snapshot
                .get_or_insert_with(|| pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot()));
            let target = self
                .targets
                .entry((schema, table))
                .or_insert_with(|| Target::open(schema, table, self.attempt));
            (target, snapshot, &self.memory)
        }
    }

    /// The origin gave up each index's lock with its statement, so it never needed room for all.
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
            self.targets.values_mut().for_each(Target::close_finder);
            // SAFETY: it was registered, and nothing uses it any more.
            unsafe { pg_sys::UnregisterSnapshot(snapshot) };
        }
    }

    fn close_tables(&mut self) {
        self.drop_snapshot();
        self.targets.drain().for_each(|(_, target)| target.close());
    }
}

/// Takes no lock on the table, since its rows can be locked while another holds it in `SHARE` mode.
fn note_locker(schema: &str, table: &str) {
    if let Some(table) = catalog::find(&Name { schema: schema.into(), relation: table.into() }) {
        last_change::note_locker(table);
    }
}
