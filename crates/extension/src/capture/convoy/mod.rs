//! Runs several clients' transactions one after the other within one of PostgreSQL's.
//!
//! The gateway calls `interlock.board` before each rider and after the last. That call does for a
//! rider what a commit would have, and gives the next a fresh start. A rider that does anything
//! which this cannot keep apart makes the call fail, and is then run alone.
//! `crates/gateway/src/hot/README.md` has the argument.

mod impatience;
pub mod inherited_rows;

use crate::capture::reads;
use crate::capture::transaction::{self, read_committed};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, C_LANGUAGE, INTERNAL_LANGUAGE};
use crate::pg::error::{fail, fail_with};
use crate::pg::isolation;
use interlock_link::{CANNOT_RIDE_SQLSTATE, CONVOY_FULL_SQLSTATE, RiderLocks};
use pgrx::PgSqlErrorCode::{ERRCODE_LOCK_NOT_AVAILABLE, ERRCODE_TRANSACTION_ROLLBACK};
use pgrx::pg_sys::{self, Oid};

/// `nextval`, `currval` and `lastval`, as `sql/20-sequences.sql` numbers them.
const SEQUENCE_FUNCTIONS: [u32; 3] = [9901, 9902, 9905];

/// PostgreSQL keeps from parallel workers the built-in functions that depend on a backend's state or
/// change it. These others do so too, or would tell a deferred trigger of the gateway's statement.
const STATEFUL_FUNCTIONS: [u32; 4] = [
    pg_sys::F_TXID_CURRENT_SNAPSHOT,
    pg_sys::F_PG_CURRENT_SNAPSHOT,
    pg_sys::F_MXID_AGE,
    pg_sys::F_STATEMENT_TIMESTAMP,
];

/// These are kept from workers for a state that is no rider's.
const HARMLESS_FUNCTIONS: [u32; 2] = [crate::pg::compat::RANDOM, pg_sys::F_PG_TRIGGER_DEPTH];

/// These are volatile, but tell nothing of when they were called.
const TIMELESS_FUNCTIONS: [u32; 1] = [pg_sys::F_GEN_RANDOM_UUID];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Riding {
    /// This is an ordinary transaction.
    Outside,
    /// The first rider runs as it would alone: it passes its barriers, and waits for its locks.
    Leading,
    Following,
}

static RIDING: Local<Riding> = Local::new(Riding::Outside);

/// The OID of `interlock.board`, once it has been called.
pub static BOARD_FUNCTION: Local<Oid> = Local::new(Oid::INVALID);

/// Not raised on the spot, where the rider's own exception handler could catch it.
pub static UNFIT: Local<bool> = Local::new(false);

/// The running follower has caught an error. That may be rare, so it does not make its like unfit.
static HAS_CAUGHT_ERROR: Local<bool> = Local::new(false);

/// What followers read is checked when a job is prepared, and could change before its commit.
pub fn refuse_job() {
    if is_running() && transaction::is_job() {
        refuse_at_once();
    }
    if is_running() && transaction::has_two_phases() {
        fail_with(CONVOY_FULL_SQLSTATE, "cannot fit this transaction in a convoy");
    }
}

/// Notes that a rider begins, which begins the convoy if it is the first.
pub fn begin_rider(locks: RiderLocks) {
    if is_running() {
        RIDING.set(Riding::Following);
        impatience::begin();
        inherited_rows::begin_follower();
        read_committed::begin_rider();
    } else {
        RIDING.set(Riding::Leading);
    }
    // The gateway does not know of a default isolation level that makes its session take locks.
    if locks == RiderLocks::Never && isolation::takes_write_locks() {
        refuse_at_once();
    }
}

pub fn is_running() -> bool {
    RIDING.get() != Riding::Outside
}

/// Whether the running rider comes after another.
pub fn is_following() -> bool {
    RIDING.get() == Riding::Following
}

/// Whether it does, and its writes take locks.
pub fn is_following_with_locks() -> bool {
    is_following() && isolation::takes_write_locks()
}

/// `SKIP LOCKED` has passed over a row. Its holder may be gone before a follower's predecessors commit,
/// and the follower would then have got that row.
pub fn after_skipping_row() {
    if is_following_with_locks() {
        fail(ERRCODE_LOCK_NOT_AVAILABLE, "cannot skip a locked row within a convoy");
    }
}

/// The running rider has done something that could reach the next one.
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

/// What an exception handler has learned from an error was read, but has left no trace.
pub fn after_savepoint_rollback() {
    HAS_CAUGHT_ERROR.with(|it| *it |= is_following());
}

pub fn refuse_caught_error() {
    if HAS_CAUGHT_ERROR.get() {
        fail(ERRCODE_TRANSACTION_ROLLBACK, "cannot catch an error in a convoy");
    }
}

/// There is no telling what a function in C reads or keeps, unless it is immutable.
pub fn before_function(function: Oid) {
    if !is_running()
        || function == BOARD_FUNCTION.get()
        || SEQUENCE_FUNCTIONS.contains(&function.to_u32())
        || HARMLESS_FUNCTIONS.contains(&function.to_u32())
    {
        return;
    }
    let is_opaque = catalog::function(function).is_none_or(|it| {
        it.prolang == C_LANGUAGE && it.provolatile as u8 != pg_sys::PROVOLATILE_IMMUTABLE
            || it.prolang == INTERNAL_LANGUAGE && it.proparallel as u8 != pg_sys::PROPARALLEL_SAFE
    });
    if is_opaque || STATEFUL_FUNCTIONS.contains(&function.to_u32()) {
        mark_unfit();
    }
}

/// Whether a rider has looked up a function that may read the clock, which must come after the locks before it.
/// We hear of no call, and PL/pgSQL looks a function up only once for all riders.
pub fn may_read_clock(function: Oid) -> bool {
    let id = function.to_u32();
    is_running()
        && function != BOARD_FUNCTION.get()
        && !SEQUENCE_FUNCTIONS.contains(&id)
        && !HARMLESS_FUNCTIONS.contains(&id)
        && !TIMELESS_FUNCTIONS.contains(&id)
        && catalog::function(function).is_some_and(|it| {
            it.prolang == INTERNAL_LANGUAGE && it.provolatile as u8 == pg_sys::PROVOLATILE_VOLATILE
        })
}

/// # Safety
/// The executor has just started `query`.
pub unsafe fn after_executor_start(query: *mut pg_sys::QueryDesc) {
    // SAFETY: it has its plan.
    let plan = unsafe { &*(*query).plannedstmt };
    // A Query rides as an Execute, for which PostgreSQL drops the rows of a rule's `SELECT`.
    if !plan.canSetTag && plan.commandType == pg_sys::CmdType::CMD_SELECT {
        mark_unfit();
    }
    if RIDING.get() == Riding::Following {
        // SAFETY: as the caller promises.
        unsafe { reads::watch(query) };
    }
}

pub fn after_transaction() {
    if is_running() {
        RIDING.set(Riding::Outside);
        UNFIT.set(false);
        HAS_CAUGHT_ERROR.set(false);
        impatience::end();
        inherited_rows::end();
        reads::take_checks();
    }
}
