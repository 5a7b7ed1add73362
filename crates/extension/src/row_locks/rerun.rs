//! Lets a transaction count as having begun when its `SELECT ... FOR` got its rows.
//!
//! It could otherwise not write a row that the last holder has changed, and each retry would meet the
//! same at the back of the queue. But the query has read from before its wait. So its rows are held back,
//! and if a lock came after a commit that its snapshot lacks, it is run again with a newer one.
//!
//! The first run is what PostgreSQL would have done, and its locks cannot be taken back. So the second
//! takes none, and counts only if it wants no other rows and returns as many. Otherwise, or if the first
//! had effects, the client gets the first one's rows, and its transaction keeps its start.

use std::ffi::c_int;
use std::panic::AssertUnwindSafe;
use std::ptr::null_mut;

use interlock_changes::net::PackedTid;
use pgrx::PgSqlErrorCode::{ERRCODE_QUERY_CANCELED, ERRCODE_T_R_SERIALIZATION_FAILURE};
use pgrx::PgTryBuilder;
use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, DestReceiver, ItemPointerData, Oid, QueryDesc, ScanDirection};
use rustc_hash::FxHashMap;

use crate::capture::transaction::{snapshot, start};
use crate::data::table::place_of;
use crate::locks::held;
use crate::pg::backend::{Local, cells};
use crate::pg::error::fail;
use crate::pg::lifetime::PerClient;
use crate::pg::sys::unguarded::{ExecutorStart, SetTuplestoreDestReceiverParams};
use crate::pg::tree::Tree;
use crate::pg::{catalog, compat, isolation, rethrow, running};
use crate::schema::claims::fresh_plans::may_lack_partition;

const FORWARD: ScanDirection::Type = ScanDirection::ForwardScanDirection;

/// The query that was started last, if it locks rows, with how many relations had been used before.
static STARTED: PerClient<Option<(*mut QueryDesc, usize)>> = PerClient::new(None);

/// Row versions, each with its table, and whether the second run has taken it too.
type Versions = FxHashMap<(Oid, PackedTid), bool>;

/// What is seen of one run of a query, and of all that it calls.
#[derive(Clone, Copy, Default)]
struct Run {
    query: *mut QueryDesc,
    /// What the first run has locked. It outlives both.
    locked: *mut Versions,
    is_second: bool,
    /// A lock came after a commit that its snapshot lacks.
    is_late: bool,
    wants_other_row: bool,
    has_skipped: bool,
    /// It has called a volatile function, or run a statement that does more than read.
    has_effects: bool,
}

static RUN: Local<Option<Run>> = Local::new(None);

fn watch(run: Run, work: impl FnOnce()) -> Run {
    RUN.during(Some(run), || {
        work();
        RUN.get().expect("it has just been set")
    })
}

fn note_effect() {
    RUN.with(|run| run.iter_mut().for_each(|it| it.has_effects |= !catalog::is_querying()));
}

/// Has the transaction begin with this query, if that locks rows and nothing speaks against it.
///
/// # Safety
/// `query` is about to be started.
pub unsafe fn before_start(query: *mut QueryDesc) {
    // SAFETY: as the caller promises.
    let planned = unsafe { &*(*query).plannedstmt };
    // SAFETY: as the caller promises.
    let locks_rows = unsafe { crate::locks::tables::locks_selected_rows(planned) };
    let only_reads = planned.commandType == pg_sys::CmdType::CMD_SELECT && !planned.hasModifyingCTE;
    if (locks_rows || !only_reads) && RUN.get().is_some_and(|it| !it.query.is_null()) {
        note_effect();
    }
    STARTED.set(None);
    super::twin_search::before_start(query);
    // SAFETY: as the caller promises, so it has its snapshot.
    if locks_rows && applies() && unsafe { start::move_to((*query).snapshot, usize::MAX) } {
        STARTED.set(only_reads.then(|| (query, snapshot::used_count())));
    }
}

/// The query that is starting must not be run twice.
pub fn forgo() {
    STARTED.set(None);
}

/// A utility statement begins. If it is a `FETCH`, its cursor must keep the snapshot of its `DECLARE`.
pub fn before_utility() {
    forgo();
    note_effect();
}

/// Whether the rows that a query is locking may let its transaction count as having begun later.
fn applies() -> bool {
    // SAFETY: it only reads a global, which the queries behind a foreign key set.
    crate::capture::transaction::is_capturing()
        && isolation::first_writer_wins()
        && unsafe { !pg_sys::InNoForceRLSOperation() }
}

/// The running query has been granted a row.
pub fn note_grant() {
    if RUN.get().is_some_and(|it| !it.is_late) && held::last_conflict() > snapshot::position() {
        RUN.with(|run| run.iter_mut().for_each(|it| it.is_late = true));
    }
}

/// The watched run, unless a query that it has called is running.
fn own_run() -> Option<Run> {
    RUN.get().filter(|it| it.query == running::query())
}

/// The running query has locked this version.
pub fn note_locked(table: Oid, tid: ItemPointerData) {
    if let Some(run) = own_run() {
        // SAFETY: the set outlives the run.
        unsafe { (*run.locked).insert((table, place_of(tid)), run.is_second) };
    }
}

/// In a second run, whether the first has locked this version. If not, it must be passed over, which
/// only a query that `skips` locked rows may do unnoticed.
pub fn has_first_run_locked(table: Oid, tid: ItemPointerData, skips: bool) -> Option<bool> {
    let run = own_run().filter(|it| it.is_second)?;
    // SAFETY: the set outlives the run.
    let has_locked = unsafe { (*run.locked).contains_key(&(table, place_of(tid))) };
    let wants_other_row = run.wants_other_row || !(has_locked || skips);
    RUN.set(Some(Run { wants_other_row, has_skipped: run.has_skipped || !has_locked, ..run }));
    Some(has_locked)
}

pub fn before_function(function: Oid) {
    let is_volatile = |it: pg_sys::FormData_pg_proc| it.provolatile as u8 == b'v';
    if RUN.get().is_some() && catalog::function(function).is_none_or(is_volatile) {
        note_effect();
    }
}

/// Returns whether [`run`] is to run this query. `is_last` says that no rows will be fetched later.
///
/// # Safety
/// The arguments are those of `ExecutorRun`.
pub unsafe fn before_run(
    query: *mut QueryDesc,
    direction: ScanDirection::Type,
    is_last: bool,
) -> bool {
    let is_started = STARTED.get().is_some_and(|(started, _)| started == query);
    // SAFETY: as the caller promises.
    let is_first = is_started && unsafe { !(*query).already_executed };
    is_first && is_last && direction == FORWARD
}

/// Runs a query once or twice, and then sends the rows of the run that counts.
///
/// # Safety
/// [`before_run`] has said so, and `execute` only calls `ExecutorRun` for the query that it is given.
pub unsafe fn run(query: *mut QueryDesc, execute: impl Fn(*mut QueryDesc) + Copy) {
    let (_, used_before) = STARTED.with(Option::take).expect("the query is wanted");
    // SAFETY: as the caller promises. All that is made here is in the query's memory, and a file
    // of the tuple store belongs to the resource owner, so an error leaves nothing behind.
    unsafe {
        let memory = (*(*query).estate).es_query_cxt;
        let outer_memory = pg_sys::MemoryContextSwitchTo(memory);
        let mut versions = Versions::default();
        let locked = &raw mut versions;
        let run_once = |query: *mut QueryDesc, is_second| {
            let rows = pg_sys::tuplestore_begin_heap(false, false, pg_sys::work_mem);
            let store = pg_sys::CreateDestReceiver(pg_sys::CommandDest::DestTuplestore);
            SetTuplestoreDestReceiverParams(store, rows, memory, false, null_mut(), null_mut());
            let destination = (&raw mut (*query).dest).replace(store);
            let run = Run { query, locked, is_second, ..Run::default() };
            let run = watch(run, || disown_errors(|| rethrow::call(|| execute(query))));
            (*query).dest = destination;
            (run, rows, (*(*query).estate).es_processed)
        };

        let (first, mut rows, count) = run_once(query, false);
        if first.is_late
            && !first.has_effects
            && !may_lack_partition(&*(*query).plannedstmt, snapshot::position())
            && let Some(again) = start_again(query)
        {
            let (second, mut other_rows, other_count) = run_once(again, true);
            end(again);
            let may_lack_row = second.has_skipped
                && !returns_locked_rows(&*(*query).plannedstmt)
                && (*locked).values().any(|&is_taken| !is_taken);
            let is_same = !second.wants_other_row && !may_lack_row && other_count == count;
            if is_same && start::move_to(pg_sys::GetActiveSnapshot(), used_before) {
                std::mem::swap(&mut rows, &mut other_rows);
            } else if second.has_effects {
                lose();
            }
            pg_sys::tuplestore_end(other_rows);
        }
        send(rows, query);
        pg_sys::tuplestore_end(rows);
        pg_sys::MemoryContextSwitchTo(outer_memory);
    }
}

/// A run that has passed over a row computes with a state that never was, so its errors mean nothing.
fn disown_errors(run: impl FnOnce()) {
    PgTryBuilder::new(AssertUnwindSafe(run))
        .catch_others(|error| match &error {
            CaughtError::PostgresError(it)
                if it.sql_error_code() != ERRCODE_QUERY_CANCELED
                    && RUN.get().is_some_and(|it| it.has_skipped) =>
            {
                lose()
            }
            _ => error.rethrow(),
        })
        .execute();
}

fn lose() {
    fail(ERRCODE_T_R_SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
}

/// Whether all its locks are taken at its top, so that a row which it lacks shows in its count.
fn returns_locked_rows(planned: &pg_sys::PlannedStmt) -> bool {
    let top = Tree(planned.planTree.cast());
    let top = top.get::<pg_sys::Limit>().map_or(top, |it| Tree(it.plan.lefttree.cast()));
    // SAFETY: both are lists of the plan.
    let has_all = |it: &pg_sys::LockRows| unsafe {
        cells(it.rowMarks).len() == cells(planned.rowMarks).len()
    };
    top.get().is_some_and(has_all)
}

/// Moves the snapshot and starts a second executor for `query`, unless anybody could tell.
///
/// # Safety
/// `query` has run, and its snapshot is the active one.
unsafe fn start_again(query: *mut QueryDesc) -> Option<*mut QueryDesc> {
    // SAFETY: as the caller promises.
    unsafe {
        let QueryDesc { plannedstmt, sourceText, params, queryEnv, dest, .. } = *query;
        let start = || {
            let (own, none) = (pg_sys::GetActiveSnapshot(), null_mut());
            let again = pg_sys::CreateQueryDesc(
                plannedstmt,
                sourceText,
                own,
                none,
                dest,
                params,
                queryEnv,
                0,
            );
            // With this flag it is built anew, and so shows its functions.
            rethrow::call(|| ExecutorStart(again, pg_sys::EXEC_FLAG_SKIP_TRIGGERS as c_int));
            STARTED.set(None);
            again
        };
        if watch(Run::default(), || end(start())).has_effects {
            return None;
        }
        compat::move_snapshot(pg_sys::GetActiveSnapshot(), pg_sys::GetLatestSnapshot());
        Some(start())
    }
}

/// # Safety
/// `query` has been started.
unsafe fn end(query: *mut QueryDesc) {
    // SAFETY: as the caller promises.
    unsafe {
        pg_sys::ExecutorFinish(query);
        pg_sys::ExecutorEnd(query);
        pg_sys::FreeQueryDesc(query);
    }
}

/// Gives `rows` to the query's destination, as its executor would have.
///
/// # Safety
/// `rows` have the layout of the query's result.
unsafe fn send(rows: *mut pg_sys::Tuplestorestate, query: *mut QueryDesc) {
    // SAFETY: as the caller promises, and every receiver has these three functions.
    unsafe {
        let QueryDesc { dest, tupDesc: layout, operation, .. } = *query;
        let DestReceiver {
            rStartup: Some(start),
            receiveSlot: Some(take),
            rShutdown: Some(stop),
            ..
        } = *dest
        else {
            unreachable!("a receiver lacks a function")
        };
        let slot = pg_sys::MakeSingleTupleTableSlot(layout, &raw const pg_sys::TTSOpsMinimalTuple);
        rethrow::call(|| start(dest, operation as c_int, layout));
        while pg_sys::tuplestore_gettupleslot(rows, true, false, slot)
            && rethrow::call(|| take(slot, dest))
        {}
        rethrow::call(|| stop(dest));
        pg_sys::ExecDropSingleTupleTableSlot(slot);
    }
}

pub fn end_transaction() {
    STARTED.set(None);
}
