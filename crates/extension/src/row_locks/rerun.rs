//! Lets a transaction count as having begun when its `SELECT ... FOR` got its rows.
//!
//! It could otherwise not write a row that the last holder has changed, and each retry would meet the
//! same at the back of the queue. But the query has read from before its wait. So its rows are held back,
//! and if a lock came after a commit that its snapshot lacks, it is run again with its locks in hand.
//! A query that cannot be gives PostgreSQL's result, and its transaction keeps its start.

use std::ffi::c_int;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, DestReceiver, Oid, QueryDesc, ScanDirection};

use crate::capture::convoy;
use crate::capture::transaction::{snapshot, start};
use crate::locks::held;
use crate::pg::backend::Local;
use crate::pg::sys::unguarded::{ExecutorStart, SetTuplestoreDestReceiverParams};
use crate::pg::{catalog, compat, isolation, rethrow};

/// Runs of one query. Each keeps the rows that it has locked, so the second is mostly the last.
const RUNS_MAX: u32 = 32;

const FORWARD: ScanDirection::Type = ScanDirection::ForwardScanDirection;

/// The query that was started last, if it locks rows, with how many relations had been used before.
static STARTED: Local<Option<(*mut QueryDesc, usize)>> = Local::new(None);

/// While a query runs that can be run again: whether it has to be.
static IS_LATE: Local<Option<bool>> = Local::new(None);

/// Whether a volatile function has been compiled, while that is being watched.
static HAS_VOLATILE: Local<Option<bool>> = Local::new(None);

/// Has the transaction begin with this query, if that locks rows and nothing speaks against it.
///
/// # Safety
/// `query` is about to be started.
pub unsafe fn before_start(query: *mut QueryDesc) {
    // SAFETY: as the caller promises.
    let planned = unsafe { &*(*query).plannedstmt };
    // SAFETY: as the caller promises.
    let locks_rows = unsafe { crate::locks::tables::locks_selected_rows(planned) };
    STARTED.set(None);
    super::twin_search::before_start(query);
    // SAFETY: as the caller promises, so it has its snapshot.
    if locks_rows && applies() && unsafe { start::move_to((*query).snapshot, usize::MAX) } {
        let only_reads =
            planned.commandType == pg_sys::CmdType::CMD_SELECT && !planned.hasModifyingCTE;
        STARTED.set(only_reads.then(|| (query, snapshot::used_count())));
    }
}

/// The query that is starting must not be run twice.
pub fn forgo() {
    STARTED.set(None);
}

/// Whether the rows that a query is locking may let its transaction count as having begun later.
fn applies() -> bool {
    // SAFETY: it only reads a global, which the queries behind a foreign key set.
    crate::capture::transaction::is_capturing()
        && isolation::first_writer_wins()
        && !convoy::is_running()
        && unsafe { !pg_sys::InNoForceRLSOperation() }
}

/// The running query has been granted a row.
pub fn note_grant() {
    if IS_LATE.get() == Some(false) && held::last_conflict() > snapshot::position() {
        IS_LATE.set(Some(true));
    }
}

pub fn before_function(function: Oid) {
    let is_volatile = |it: pg_sys::FormData_pg_proc| it.provolatile as u8 == b'v';
    if HAS_VOLATILE.get() == Some(false) && catalog::function(function).is_none_or(is_volatile) {
        HAS_VOLATILE.set(Some(true));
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

/// Runs a query until its snapshot has all that it met, and then sends the rows of that last run.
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
        let rows = pg_sys::tuplestore_begin_heap(false, false, pg_sys::work_mem);
        let store = pg_sys::CreateDestReceiver(pg_sys::CommandDest::DestTuplestore);
        SetTuplestoreDestReceiverParams(store, rows, memory, false, null_mut(), null_mut());
        let run_once = |query: *mut QueryDesc| {
            let destination = (&raw mut (*query).dest).replace(store);
            let is_late = IS_LATE.during(Some(false), || {
                rethrow::call(|| execute(query));
                IS_LATE.get() == Some(true)
            });
            (*query).dest = destination;
            is_late
        };

        let (mut is_late, mut runs) = (run_once(query), 1);
        while is_late && runs < RUNS_MAX {
            let Some(again) = start_again(query, used_before) else { break };
            pg_sys::tuplestore_clear(rows);
            (is_late, runs) = (run_once(again), runs + 1);
            (*(*query).estate).es_processed = (*(*again).estate).es_processed;
            end(again);
        }
        send(rows, query);
        pg_sys::tuplestore_end(rows);
        pg_sys::MemoryContextSwitchTo(outer_memory);
    }
}

/// Moves the snapshot and starts a second executor for `query`, unless anybody could tell.
///
/// # Safety
/// `query` has run, and its snapshot is the active one.
unsafe fn start_again(query: *mut QueryDesc, used_before: usize) -> Option<*mut QueryDesc> {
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
        let has_volatile = HAS_VOLATILE.during(Some(false), || {
            end(start());
            HAS_VOLATILE.get() == Some(true)
        });
        let latest = pg_sys::GetLatestSnapshot();
        if has_volatile || !start::move_to(latest, used_before) {
            return None;
        }
        compat::move_snapshot(pg_sys::GetActiveSnapshot(), latest);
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
