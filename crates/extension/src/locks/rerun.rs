//! Lets a `SELECT ... FOR UPDATE` that has waited go on with a newer snapshot, and keep its locks.
//!
//! Under one snapshot, a row that its last holder has changed cannot be locked. Retrying the
//! transaction would send it to the back of the queue, where the same would happen again. So such a
//! query's rows are held back. If it meets a commit that its snapshot lacks, it locks the newest
//! rows as READ COMMITTED would, moves the snapshot forward, and is run again. This is only for
//! transactions that expect READ COMMITTED while `interlock.locking` is off.

use std::ffi::c_int;
use std::ptr::null_mut;

use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_sys::{self, DestReceiver, Oid, QueryDesc, ScanDirection};

use crate::capture::convoy;
use crate::capture::transaction::{snapshot, start};
use crate::pg::backend::Local;
use crate::pg::error::fail;
use crate::pg::sys::unguarded::{ExecutorStart, SetTuplestoreDestReceiverParams};
use crate::pg::{catalog, compat, isolation, rethrow};

/// Runs of one query. Each keeps the rows that it has locked, so the second is mostly the last.
const RUNS_MAX: u32 = 32;

const FORWARD: ScanDirection::Type = ScanDirection::ForwardScanDirection;

/// What a run has met that its snapshot may lack. Each includes the one before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Missed {
    Nothing,
    /// Perhaps a commit of an earlier holder of a lock.
    Commit,
    /// A change to a row that it has locked.
    Change,
}

/// The query that was started last, if it locks rows, with how many relations had been used before.
static STARTED: Local<Option<(*mut QueryDesc, usize)>> = Local::new(None);

/// The start of the client's statement during which the snapshot last saw all that was visible.
static FRESH_IN: Local<pg_sys::TimestampTz> = Local::new(0);

/// Set while a query runs that can be run again.
static MISSED: Local<Option<Missed>> = Local::new(None);

/// Whether a volatile function has been compiled, while that is being watched.
static HAS_VOLATILE: Local<Option<bool>> = Local::new(None);

/// Brings the snapshot up to date, if it can, for a query that locks rows.
///
/// # Safety
/// `query` is about to be started.
pub unsafe fn before_start(query: *mut QueryDesc) {
    // SAFETY: as the caller promises.
    let planned = unsafe { &*(*query).plannedstmt };
    // SAFETY: as the caller promises.
    let locks_rows = unsafe { super::tables::locks_selected_rows(planned) };
    STARTED.set(None);
    super::twin_search::before_start(query);
    // SAFETY: as the caller promises, so it has its snapshot.
    let begins_later =
        || unsafe { is_lock_by_name() && start::move_to((*query).snapshot, usize::MAX) };
    if locks_rows && (applies() && snapshot::advance() || begins_later()) {
        // SAFETY: it only reads a global.
        FRESH_IN.set(unsafe { pg_sys::GetCurrentStatementStartTimestamp() });
        let only_reads =
            planned.commandType == pg_sys::CmdType::CMD_SELECT && !planned.hasModifyingCTE;
        STARTED.set(only_reads.then(|| (query, snapshot::used_count())));
    }
}

/// The query that is starting must fail as soon as it is late, and not when it has run to its end.
pub fn forgo() {
    STARTED.set(None);
}

/// Whether the transaction has one snapshot, but would rather have a newer one than an error.
pub fn applies() -> bool {
    crate::capture::transaction::is_capturing()
        && isolation::stands_in_for_read_committed()
        && !convoy::is_running()
}

/// Whether the rows that a query is locking may let its transaction count as having begun later.
pub fn is_lock_by_name() -> bool {
    // SAFETY: it only reads a global, which the queries behind a foreign key set.
    crate::capture::transaction::is_capturing()
        && isolation::first_writer_wins()
        && !convoy::is_running()
        && unsafe { !pg_sys::InNoForceRLSOperation() }
}

/// Whether every commit that the snapshot lacks came during the client's statement.
pub fn is_snapshot_fresh() -> bool {
    // SAFETY: it only reads a global.
    FRESH_IN.get() == unsafe { pg_sys::GetCurrentStatementStartTimestamp() }
        || isolation::is_read_committed() && !is_in_cursor()
}

/// Whether a named portal is running, which may have been opened long ago.
fn is_in_cursor() -> bool {
    // SAFETY: a running portal has a name.
    unsafe { pg_sys::ActivePortal.as_ref().is_some_and(|it| *it.name != 0) }
}

/// Has the running query run again. Returns false if it cannot be.
pub fn request(missed: Missed) -> bool {
    MISSED.with(|worst| worst.as_mut().map(|worst| *worst = missed.max(*worst)).is_some())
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
    if is_first && !is_in_cursor() {
        // A Bind and its Execute are one statement, but each sets that time.
        // SAFETY: it only reads a global.
        FRESH_IN.set(unsafe { pg_sys::GetCurrentStatementStartTimestamp() });
    }
    is_first && is_last && direction == FORWARD
}

/// Runs a query until its snapshot has all that it met, and then sends the rows of that last run.
///
/// # Safety
/// [`before_run`] has said so, and `execute` only calls `ExecutorRun` for the query that it is given.
pub unsafe fn run(query: *mut QueryDesc, execute: impl Fn(*mut QueryDesc) + Copy) {
    let (_, used_before) = STARTED.with(Option::take).expect("the query is wanted");
    let unused = super::Unused::Since(super::held::mark());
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
            let missed = MISSED.during(Some(Missed::Nothing), || {
                rethrow::call(|| execute(query));
                MISSED.get()
            });
            (*query).dest = destination;
            missed.unwrap_or(Missed::Nothing)
        };

        let (mut missed, mut runs) = (run_once(query), 1);
        while missed > Missed::Nothing && runs < RUNS_MAX {
            let Some(again) = start_again(query, used_before) else { break };
            pg_sys::tuplestore_clear(rows);
            (missed, runs) = (run_once(again), runs + 1);
            (*(*query).estate).es_processed = (*(*again).estate).es_processed;
            end(again);
        }
        if isolation::is_read_committed() {
            missed = Missed::Nothing;
        }
        if missed == Missed::Commit {
            super::held::check_with_old_snapshot(unused);
        }
        if missed == Missed::Change {
            super::note_unheard(unused);
            let message = "could not serialize access due to concurrent update";
            fail(ERRCODE_T_R_SERIALIZATION_FAILURE, message);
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
        let advance = || match isolation::is_read_committed() {
            true => {
                let latest = pg_sys::GetLatestSnapshot();
                let has_moved = start::move_to(latest, used_before);
                if has_moved {
                    compat::move_snapshot(pg_sys::GetActiveSnapshot(), latest);
                }
                has_moved
            }
            false => snapshot::advance_for_rerun(used_before),
        };
        (!has_volatile && advance()).then(start)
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
    FRESH_IN.set(0);
}
