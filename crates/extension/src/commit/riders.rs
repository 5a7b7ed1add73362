//! `interlock.board`, which stands in for the commit between two riders of a [convoy](crate::capture::convoy).

use std::ffi::CStr;

use interlock_link::{BOARD_SQL, CLIENTS_BOARD_SQL, Rider, RiderLocks};
use interlock_writeset::codec;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, IntoDatum, PgSqlErrorCode, pg_getarg};

use crate::capture::convoy::{
    BOARD_FUNCTION, UNFIT, begin_rider, is_running, refuse_at_once, refuse_caught_error, refuse_job,
};
use crate::capture::transaction;
use crate::locks::owed;
use crate::pg::backend::{Local, now};
use crate::pg::error::fail;
use crate::pg::sys;
use crate::sequences::currval;
use crate::write_set;

crate::sql_function!("interlock_board", board);

static BOARDING: Local<bool> = Local::new(false);

/// Lets a test run a convoy step by step, as a client. It gains nothing else, and is off because such a client sees
/// what no rider may, as numbers that will be drawn again. See `journal/bugs/client-runs-a-convoy.md`.
static IS_OPEN_TO_CLIENTS: GucSetting<bool> = GucSetting::<bool>::new(false);

pub fn define() {
    GucRegistry::define_bool_guc(
        c"interlock.rehearse_convoys",
        c"Clients may call interlock.board.",
        c"",
        &IS_OPEN_TO_CLIENTS,
        GucContext::Sighup,
        GucFlags::default(),
    );
}

/// Takes the next rider. Returns how full the convoy is, and then the last one's sequence memory if that has changed.
unsafe fn board(call: FunctionCallInfo) -> Datum {
    // SAFETY: plain globals, and the function is strict and takes a `bytea`.
    let next = unsafe {
        let sql = pg_sys::debug_query_string;
        // Deferred triggers may be fired only at the top level.
        if sql.is_null()
            || !(is_gateways_call()
                || IS_OPEN_TO_CLIENTS.get()
                    && CStr::from_ptr(sql).to_bytes() == CLIENTS_BOARD_SQL.as_bytes())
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
    }
    let is_first = !is_running();
    let next: Option<Rider> =
        is_gateways_call().then(|| codec::decode(next).expect("the gateway has encoded it"));
    let locks = next.as_ref().map(|it| it.locks).unwrap_or_default();
    begin_rider(locks);
    if !is_first {
        owed::begin_follower();
    }
    if locks == RiderLocks::First {
        owed::forbid();
    }
    let (mut left, mut begun_at) = (vec![transaction::percent_of_job()], None);
    if let Some(next) = next {
        if currval::take_changed() {
            left.extend(codec::encode(&currval::saved()));
        }
        currval::restore(codec::decode(next.sequence_memory).expect("a backend has encoded it"));
        begun_at = next.begun_at;
        // It passed the barrier for its first statement before it got in line.
        if is_first {
            crate::session::barriers::note_passed();
        }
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
    refuse_caught_error();
    // Without a cut, a row that one rider inserts and the next deletes would claim nothing.
    write_set::cut();
    refuse_job();
}
