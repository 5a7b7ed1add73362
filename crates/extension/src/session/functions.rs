//! The SQL functions of `sql/30-session.sql` and `sql/40-status.sql`.

use std::time::Duration;

use interlock_link::{BackendReply, BackendRpc, Canceler, LockListing};
use interlock_writeset::{JobId, Outcome, Timeline};
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{IntoDatum, PgSqlErrorCode, pg_getarg};

use super::notify;
use crate::capture::{lock_client, transaction};
use crate::pg::backend::{Local, now, random};
use crate::pg::error::fail;
use crate::pg::link;
use crate::pg::sys;
use crate::sql_function;

sql_function!("interlock_open_session", open_session);
sql_function!("interlock_adopt", adopt);
sql_function!("interlock_notify", pg_notify);
sql_function!("interlock_transaction_id", transaction_id);
sql_function!("interlock_outcome", outcome);
sql_function!("interlock_status", status);
sql_function!("interlock_list_locks", list_locks);
sql_function!("interlock_cancel_job", cancel_job);

/// `interlock.open_session()` begins a session from its startup packet.
///
/// # Safety
/// The call has one `bytea` argument, which is not null.
unsafe fn open_session(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record.
    super::open(unsafe { gateway_argument(call) });
    Datum::null()
}

/// `interlock.adopt()` continues a session from its encoded state.
///
/// # Safety
/// The call has one `bytea` argument, which is not null.
unsafe fn adopt(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record.
    super::adopt(unsafe { gateway_argument(call) });
    Datum::null()
}

/// The call's bytes, if the gateway has sent them. They are trusted to hold settings that only a
/// superuser may make. So the call must be a FunctionCall message, which SQL cannot produce and the
/// gateway does not pass on for them.
///
/// # Safety
/// The call has one `bytea` argument, which is not null. The result does not outlive it.
unsafe fn gateway_argument<'a>(call: FunctionCallInfo) -> &'a [u8] {
    // SAFETY: plain globals, and the function is strict and takes a `bytea`.
    unsafe {
        let by_message = (*(*call).flinfo).fn_expr.is_null()
            && pg_sys::ActivePortal.is_null()
            && pg_sys::debug_query_string.is_null()
            && pg_sys::CurrentMemoryContext == pg_sys::MessageContext;
        if !by_message || pg_sys::IsTransactionBlock() {
            let code = PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE;
            fail(code, "only the gateway may change a backend's session");
        }
        pg_getarg(call, 0).unwrap_or_default()
    }
}

/// `pg_notify()` adds a notification to the transaction.
///
/// # Safety
/// The call has two `text` arguments.
unsafe fn pg_notify(call: FunctionCallInfo) -> Datum {
    // SAFETY: the function takes two `text` arguments.
    let [channel, payload] = [0, 1].map(|n| unsafe { pg_getarg(call, n) }.unwrap_or_default());
    notify::record(channel, payload);
    Datum::null()
}

/// `interlock.transaction_id()` names the running transaction.
fn transaction_id(_: FunctionCallInfo) -> Datum {
    let name = transaction::name()
        .unwrap_or_else(|| timeline().issue(transaction::visible_position(), random()));
    transaction::set_name(name);
    text(&name.to_string())
}

/// The log's timeline, as of a second ago at most. An id from one that has ended is harmless: it
/// gets `unknown` where it could have got `aborted`.
fn timeline() -> Timeline {
    static KNOWN: Local<Option<(Timeline, Duration)>> = Local::new(None);
    if let Some((timeline, _)) = KNOWN.get().filter(|&(_, until)| now() < until) {
        return timeline;
    }
    let BackendReply::Timeline(timeline) = link::call(&BackendRpc::Timeline) else {
        unreachable!("asked for the timeline and got something else");
    };
    KNOWN.set(Some((timeline, now() + Duration::from_secs(1))));
    timeline
}

/// `interlock.outcome()` settles whether a named transaction committed.
///
/// # Safety
/// The call has one `text` argument, which is not null.
unsafe fn outcome(call: FunctionCallInfo) -> Datum {
    // SAFETY: the function is strict and takes `text`.
    let name: &str = unsafe { pg_getarg(call, 0) }.unwrap_or_default();
    let Ok(name) = name.parse() else {
        let code = PgSqlErrorCode::ERRCODE_INVALID_TEXT_REPRESENTATION;
        fail(code, format!("invalid transaction id: \"{name}\""));
    };
    match link::call(&BackendRpc::Outcome(name)) {
        BackendReply::Outcome(Outcome::Committed) => text("committed"),
        BackendReply::Outcome(Outcome::Aborted) => text("aborted"),
        BackendReply::Outcome(Outcome::Unknown) => text("unknown"),
        other => unreachable!("asked for an outcome and got {other:?}"),
    }
}

/// `interlock.status()` returns the member's status as JSON.
fn status(_: FunctionCallInfo) -> Datum {
    match link::call(&BackendRpc::Status) {
        BackendReply::Status(json) => text(&json),
        other => unreachable!("asked for the status and got {other:?}"),
    }
}

/// `interlock.list_locks()` returns the group's lock table as JSON.
fn list_locks(_: FunctionCallInfo) -> Datum {
    let row = |LockListing { member, pid, lock, blocked_by }| {
        let (members, pids): (Vec<_>, Vec<_>) =
            blocked_by.iter().map(|&(it, pid)| (it.0, pid)).unzip();
        let (key, mode, granted) = (lock.key, lock.mode.name(), blocked_by.is_empty());
        format!(
            r#"{{"member_id":{member},"pid":{pid},"key":"{key:?}","mode":"{mode}","granted":{granted},
                "blocking_members":{members:?},"blocking_pids":{pids:?}}}"#
        )
    };
    text(&format!("[{}]", lock_client::list().into_iter().map(row).collect::<Vec<_>>().join(",")))
}

/// `interlock.cancel_job()` asks the group to roll back an open job.
///
/// # Safety
/// The call has one `text` argument, which is not null.
unsafe fn cancel_job(call: FunctionCallInfo) -> Datum {
    // SAFETY: the function is strict and takes `text`.
    let id: &str = unsafe { pg_getarg(call, 0) }.unwrap_or_default();
    let Ok(job) = id.parse().map(JobId) else {
        let code = PgSqlErrorCode::ERRCODE_INVALID_TEXT_REPRESENTATION;
        fail(code, format!("invalid job id: \"{id}\""));
    };
    // SAFETY: a transaction is running.
    let (may_signal, is_superuser) = unsafe {
        let role = sys::ROLE_PG_SIGNAL_BACKEND;
        (pg_sys::has_privs_of_role(pg_sys::GetUserId(), role), pg_sys::superuser())
    };
    link::call(&BackendRpc::CancelJob(
        job,
        Canceler { role: crate::pg::backend::login_role(), may_signal, is_superuser },
    ));
    Datum::null()
}

fn text(value: &str) -> Datum {
    value.into_datum().expect("a string is never null")
}
