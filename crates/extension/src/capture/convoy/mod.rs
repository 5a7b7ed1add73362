//! Runs several clients' optimistic transactions one after the other within one of PostgreSQL's.
//!
//! The gateway calls `interlock.board` before each rider and after the last. That call does for a
//! rider what a commit would have, and gives the next a fresh start. A rider that does anything
//! which this cannot keep apart makes the call fail, and is then run alone.
//! `crates/gateway/src/hot/README.md` has the argument.

mod impatience;

use crate::capture::{reads, transaction};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, C_LANGUAGE, INTERNAL_LANGUAGE};
use crate::pg::error::fail_with;
use crate::pg::isolation;
use interlock_link::CANNOT_RIDE_SQLSTATE;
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

#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    /// This is an ordinary transaction.
    Outside,
    /// The first rider sees a true snapshot.
    Leading,
    Following,
}

static PLACE: Local<Place> = Local::new(Place::Outside);

/// The OID of `interlock.board`, once it has been called.
pub static BOARD_FUNCTION: Local<Oid> = Local::new(Oid::INVALID);

/// Not raised on the spot, where the rider's own exception handler could catch it.
pub static UNFIT: Local<bool> = Local::new(false);

/// What followers read is checked when a job is prepared, and could change before its commit.
pub fn refuse_job() {
    if is_running() && transaction::has_two_phases() {
        refuse_at_once();
    }
}

/// Notes that a rider begins, which begins the convoy if it is the first.
pub fn begin_rider() {
    if is_running() {
        PLACE.set(Place::Following);
        impatience::begin();
    } else {
        PLACE.set(Place::Leading);
        // The gateway does not know of a default isolation level that makes its session take locks.
        if isolation::is_locking() {
            refuse_at_once();
        }
    }
}

pub fn is_running() -> bool {
    PLACE.get() != Place::Outside
}

/// Whether the running rider comes after another.
pub fn is_following() -> bool {
    PLACE.get() == Place::Following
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
    if PLACE.get() == Place::Following {
        mark_unfit();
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

/// # Safety
/// The executor has just started `query`.
pub unsafe fn after_executor_start(query: *mut pg_sys::QueryDesc) {
    if PLACE.get() == Place::Following {
        // SAFETY: as the caller promises.
        unsafe { reads::watch(query) };
    }
}

pub fn after_transaction() {
    if is_running() {
        PLACE.set(Place::Outside);
        UNFIT.set(false);
        impatience::end();
        reads::take_checks();
    }
}
