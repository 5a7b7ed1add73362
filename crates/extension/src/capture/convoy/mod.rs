//! Runs several clients' transactions one after the other within one of PostgreSQL's.
//!
//! The gateway calls `interlock.board` before each rider and after the last. That call does for a
//! rider what a commit would have, and gives the next a fresh start. A rider that does anything
//! which this cannot keep apart makes the call fail, and is then run alone.
//! `crates/gateway/src/hot/README.md` has the argument.

mod reads;

use std::ffi::CStr;

use interlock_link::{BOARD_SQL, CANNOT_RIDE_SQLSTATE};
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Oid};
pub use reads::take_checks;

use super::transaction;
use crate::pg::backend::Local;
use crate::pg::error::{fail, fail_with};
use crate::pg::{catalog, sys};

/// `nextval`, `currval` and `lastval`, as `sql/90-attach.sql` numbers them.
const SEQUENCE_FUNCTIONS: [u32; 3] = [9901, 9902, 9905];

/// Built-in functions that tell of the transaction, or leave something behind in it.
const TRANSACTION_FUNCTIONS: [u32; 9] = [
    pg_sys::F_SET_CONFIG,
    pg_sys::F_SETSEED,
    pg_sys::F_TXID_CURRENT,
    pg_sys::F_TXID_CURRENT_IF_ASSIGNED,
    pg_sys::F_TXID_CURRENT_SNAPSHOT,
    pg_sys::F_PG_CURRENT_XACT_ID,
    pg_sys::F_PG_CURRENT_XACT_ID_IF_ASSIGNED,
    pg_sys::F_PG_CURRENT_SNAPSHOT,
    pg_sys::F_PG_EXPORT_SNAPSHOT,
];

/// Which of a convoy's riders is running.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RunningRider {
    /// This is an ordinary transaction.
    None,
    /// The first rider sees a true snapshot.
    First,
    Later,
}

static RIDER: Local<RunningRider> = Local::new(RunningRider::None);
static BOARD_FUNCTION: Local<Oid> = Local::new(Oid::INVALID);
static IS_ENDING_RIDER: Local<bool> = Local::new(false);

/// Whether the running rider must be run alone. That is not raised on the spot, where its own
/// exception handler could catch it.
static UNFIT: Local<bool> = Local::new(false);

/// Raises an error unless the gateway itself has called `function`, which separates riders.
pub fn check_caller(function: Oid) {
    // SAFETY: plain globals.
    unsafe {
        let sql = pg_sys::debug_query_string;
        // Deferred triggers may be fired only at the top level. There, a client that makes this
        // call itself affects nothing but its own transaction.
        if sql.is_null()
            || CStr::from_ptr(sql).to_bytes() != BOARD_SQL.as_bytes()
            || IS_ENDING_RIDER.get()
            || pg_sys::IsSubTransaction()
        {
            let code = PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE;
            fail(code, "only the gateway may run a convoy");
        }
        BOARD_FUNCTION.set(function);
    }
}

/// Ends the running rider, if there is one, and begins the next.
pub fn next_rider() {
    if is_running() {
        IS_ENDING_RIDER.during(true, finish_rider);
        transaction::read_committed::after_rider(!is_later_rider());
        RIDER.set(RunningRider::Later);
    } else {
        RIDER.set(RunningRider::First);
    }
    // SAFETY: it only reads the clock.
    let now = unsafe { pg_sys::GetCurrentTimestamp() };
    crate::pg::compat::set_start_times(now, now);
}

/// Does for the running rider what a commit would have, or fails if it is unfit.
fn finish_rider() {
    // SAFETY: a plain SELECT is no query to the trigger manager, so to it this is between queries.
    let leaves_something = unsafe {
        pg_sys::AfterTriggerFireDeferred();
        pg_sys::MyXactFlags & pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32 != 0
            || !sys::ThereAreNoReadyPortals()
    };
    if leaves_something || UNFIT.get() {
        refuse_at_once();
    }
    // Otherwise a row that one rider inserts and the next deletes would claim nothing.
    transaction::materialize();
}

/// Whether the transaction is a convoy.
pub fn is_running() -> bool {
    RIDER.get() != RunningRider::None
}

/// Whether the running rider comes after another.
pub fn is_later_rider() -> bool {
    RIDER.get() == RunningRider::Later
}

/// Makes the convoy fail at the end of the running rider, which has done something that could reach
/// the next one.
pub fn mark_unfit() {
    UNFIT.set(is_running());
}

/// Stops the running rider, if there is one, before it does something that others could notice
/// after the convoy's rollback.
pub fn refuse_at_once() {
    if is_running() {
        mark_unfit();
        fail_with(CANNOT_RIDE_SQLSTATE, "cannot run this transaction in a convoy");
    }
}

/// Marks a later rider as unfit. What an exception handler has learned from an error was read, but
/// has left no trace.
pub fn after_savepoint_rollback() {
    if RIDER.get() == RunningRider::Later {
        mark_unfit();
    }
}

/// Marks the rider as unfit if it calls a function that could tell riders apart. There is no
/// telling what a function in C reads or keeps, unless it is immutable.
pub fn before_function(function: Oid) {
    if !is_running()
        || function == BOARD_FUNCTION.get()
        || SEQUENCE_FUNCTIONS.contains(&function.to_u32())
    {
        return;
    }
    let is_opaque = catalog::function(function).is_none_or(|it| {
        it.prolang == sys::ClanguageId && it.provolatile as u8 != pg_sys::PROVOLATILE_IMMUTABLE
    });
    if is_opaque || TRANSACTION_FUNCTIONS.contains(&function.to_u32()) {
        mark_unfit();
    }
}

/// Has a later rider's query note what it reads.
///
/// # Safety
/// The executor has just started `query`.
pub unsafe fn after_executor_start(query: *mut pg_sys::QueryDesc) {
    if RIDER.get() == RunningRider::Later {
        // SAFETY: as the caller promises.
        unsafe { reads::watch(query) };
    }
}

/// Forgets the convoy that has ended.
pub fn after_transaction() {
    if is_running() {
        RIDER.set(RunningRider::None);
        UNFIT.set(false);
        take_checks();
    }
}
