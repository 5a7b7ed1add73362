//! Runs several clients' optimistic transactions one after the other within one of PostgreSQL's.
//!
//! The gateway calls `interlock.board` before each rider and after the last. That call does for a
//! rider what a commit would have, and gives the next a fresh start. A rider that does anything
//! which this cannot keep apart makes the call fail, and is then run alone.
//! `crates/gateway/src/hot/README.md` has the argument.

mod impatience;
mod reads;

use crate::capture::transaction;
<<<<<<< HEAD
use crate::pg::backend::{Local, now};
use crate::pg::catalog::{self, C_LANGUAGE, INTERNAL_LANGUAGE};
use crate::pg::error::{fail, fail_with};
use crate::pg::{isolation, sys};
use crate::sequences::currval;
use crate::sql_function;
use interlock_link::{BOARD_SQL, CANNOT_RIDE_SQLSTATE, CLIENTS_BOARD_SQL, Rider};
use interlock_writeset::codec;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use pgrx::{IntoDatum, PgSqlErrorCode, pg_getarg};
||||||| 0ccf38f7 (Keep the unreleased features in the history)
use crate::pg::backend::Local;
use crate::pg::catalog::{self, C_LANGUAGE};
use crate::pg::error::{fail, fail_with};
use crate::pg::sys;
use crate::sequences::currval;
use crate::sql_function;
use interlock_link::{BOARD_SQL, CANNOT_RIDE_SQLSTATE, CLIENTS_BOARD_SQL};
use interlock_writeset::codec;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use pgrx::{IntoDatum, PgSqlErrorCode, pg_getarg};
=======
use crate::pg::backend::Local;
use crate::pg::catalog::{self, C_LANGUAGE};
use crate::pg::error::fail_with;
use interlock_link::CANNOT_RIDE_SQLSTATE;
use pgrx::pg_sys::{self, Oid};
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
pub use reads::take_checks;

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
const HARMLESS_FUNCTIONS: [u32; 2] = [pg_sys::F_RANDOM, pg_sys::F_PG_TRIGGER_DEPTH];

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
<<<<<<< HEAD
static UNFIT: Local<bool> = Local::new(false);

/// Takes the next rider, and returns the last one's sequence memory if that has changed.
unsafe fn board(call: FunctionCallInfo) -> Datum {
    // SAFETY: plain globals, and the function is strict and takes a `bytea`.
    let next = unsafe {
        let sql = pg_sys::debug_query_string;
        // Deferred triggers may be fired only at the top level. There, a client that makes this
        // call itself affects nothing but its own transaction.
        if sql.is_null()
            || !(is_gateways_call()
                || CStr::from_ptr(sql).to_bytes() == CLIENTS_BOARD_SQL.as_bytes())
            || BOARDING.get()
            || pg_sys::IsSubTransaction()
        {
            let code = PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE;
            fail(code, "only the gateway may run a convoy");
        }
        BOARD_FUNCTION.set((*(*call).flinfo).fn_oid);
        pg_getarg(call, 0).unwrap_or_default()
    };
    if is_running() {
        BOARDING.during(true, finish_rider);
        PLACE.set(Place::Following);
        impatience::begin();
    } else {
        PLACE.set(Place::Leading);
        // The gateway does not know of a default isolation level that makes its session take locks.
        if isolation::is_locking() {
            refuse_at_once();
        }
    }
    let (mut left, mut begun_at) = (Vec::new(), None);
    if is_gateways_call() {
        let next: Rider = codec::decode(next).expect("the gateway has encoded it");
        if currval::take_changed() {
            left = codec::encode(&currval::saved());
        }
        currval::restore(codec::decode(next.sequence_memory).expect("a backend has encoded it"));
        begun_at = next.begun_at;
    }
    crate::session::date_transaction(begun_at.unwrap_or_else(now));
    left.into_datum().expect("bytes are never null")
}

/// Whether the running statement was prepared by a Parse message with a text that the gateway passes
/// on for no client. A cursor can have that text too, but has no prepared statement.
fn is_gateways_call() -> bool {
    // SAFETY: plain globals, and an active portal has its text.
    unsafe {
        pg_sys::ActivePortal.as_ref().is_some_and(|portal| {
            !portal.prepStmtName.is_null()
                && CStr::from_ptr(portal.sourceText).to_bytes() == BOARD_SQL.as_bytes()
        })
    }
}

fn finish_rider() {
    // SAFETY: a plain SELECT is no query to the trigger manager, so to it this is between queries.
    let leaves_something = unsafe {
        pg_sys::AfterTriggerFireDeferred();
        pg_sys::MyXactFlags & pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32 != 0
            || !sys::ThereAreNoReadyPortals()
    };
    if leaves_something || UNFIT.get() || crate::session::has_new_custom_settings() {
        refuse_at_once();
    }
    // Without a cut, a row that one rider inserts and the next deletes would claim nothing.
    transaction::cut();
    refuse_job();
}
||||||| 0ccf38f7 (Keep the unreleased features in the history)
static UNFIT: Local<bool> = Local::new(false);

/// Takes the next rider's sequence memory, and returns the last one's if that has changed.
unsafe fn board(call: FunctionCallInfo) -> Datum {
    // SAFETY: plain globals, and the function is strict and takes a `bytea`.
    let next = unsafe {
        let sql = pg_sys::debug_query_string;
        // Deferred triggers may be fired only at the top level. There, a client that makes this
        // call itself affects nothing but its own transaction.
        if sql.is_null()
            || !(is_gateways_call()
                || CStr::from_ptr(sql).to_bytes() == CLIENTS_BOARD_SQL.as_bytes())
            || BOARDING.get()
            || pg_sys::IsSubTransaction()
        {
            let code = PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE;
            fail(code, "only the gateway may run a convoy");
        }
        BOARD_FUNCTION.set((*(*call).flinfo).fn_oid);
        codec::decode(pg_getarg(call, 0).unwrap_or_default()).unwrap_or_else(|error| {
            fail(PgSqlErrorCode::ERRCODE_PROTOCOL_VIOLATION, error.to_string())
        })
    };
    if is_running() {
        BOARDING.during(true, finish_rider);
        transaction::read_committed::after_rider(!is_following());
        PLACE.set(Place::Following);
    } else {
        PLACE.set(Place::Leading);
    }
    let mut left = Vec::new();
    if is_gateways_call() {
        if currval::take_changed() {
            left = codec::encode(&currval::saved());
        }
        currval::restore(next);
    }
    // SAFETY: it only reads the clock.
    let now = unsafe { pg_sys::GetCurrentTimestamp() };
    crate::pg::compat::set_start_times(now, now);
    left.into_datum().expect("bytes are never null")
}

/// Whether the running statement was prepared by a Parse message with a text that the gateway passes
/// on for no client. A cursor can have that text too, but has no prepared statement.
fn is_gateways_call() -> bool {
    // SAFETY: plain globals, and an active portal has its text.
    unsafe {
        pg_sys::ActivePortal.as_ref().is_some_and(|portal| {
            !portal.prepStmtName.is_null()
                && CStr::from_ptr(portal.sourceText).to_bytes() == BOARD_SQL.as_bytes()
        })
    }
}

fn finish_rider() {
    // SAFETY: a plain SELECT is no query to the trigger manager, so to it this is between queries.
    let leaves_something = unsafe {
        pg_sys::AfterTriggerFireDeferred();
        pg_sys::MyXactFlags & pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32 != 0
            || !sys::ThereAreNoReadyPortals()
    };
    if leaves_something || UNFIT.get() || crate::session::has_new_custom_settings() {
        refuse_at_once();
    }
    // Without a cut, a row that one rider inserts and the next deletes would claim nothing.
    transaction::cut();
    refuse_job();
}
=======
pub static UNFIT: Local<bool> = Local::new(false);
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)

/// What followers read is checked when a job is prepared, and could change before its commit.
pub fn refuse_job() {
    if is_running() && transaction::has_two_phases() {
        refuse_at_once();
    }
}

/// Notes that a rider begins, which begins the convoy if it is the first.
pub fn begin_rider() {
    PLACE.set(if is_running() { Place::Following } else { Place::Leading });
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
        take_checks();
    }
}
