//! The SQL functions of `sql/30-session.sql` and `sql/40-status.sql`.

use std::time::Duration;

use interlock_link::{Answer, Ask, Canceler, LockListing};
use interlock_writeset::{JobId, Outcome, Timeline};
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{IntoDatum, PgSqlErrorCode, pg_getarg};

use super::notify;
use crate::capture::transaction;
use crate::pg::backend::{Local, now, random};
use crate::pg::error::fail;
use crate::pg::link;
use crate::sql_function;

sql_function!("interlock_open_session", open_session);
sql_function!("interlock_notify", pg_notify);
sql_function!("interlock_transaction_id", transaction_id);
sql_function!("interlock_outcome", outcome);
sql_function!("interlock_status", status);
sql_function!("interlock_list_locks", list_locks);
sql_function!("interlock_list_lock_waits", list_lock_waits);
sql_function!("interlock_awaited_table", awaited_table);
sql_function!("interlock_cancel_job", cancel_job);

unsafe fn open_session(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record.
    super::open(unsafe { gateway_argument(call) });
    Datum::null()
}

/// Adopts a session, and returns what else the gateway asks for.
///
/// # Safety
/// The call is of `interlock.adopt`, and outlives the result.
pub unsafe fn adopt<'a>(call: FunctionCallInfo) -> Option<super::Duty<'a>> {
    // SAFETY: PostgreSQL made the call record.
    super::adopt(unsafe { gateway_argument(call) })
}

/// These bytes are trusted to hold settings that only a superuser may make. So the call must be a
/// FunctionCall message, which SQL cannot produce and the gateway does not pass on for them.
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

unsafe fn pg_notify(call: FunctionCallInfo) -> Datum {
    // SAFETY: the function takes two `text` arguments.
    let [channel, payload] = [0, 1].map(|n| unsafe { pg_getarg(call, n) }.unwrap_or_default());
    notify::record(channel, payload);
    Datum::null()
}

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
    let Answer::Timeline(timeline) = link::ask(&Ask::Timeline) else {
        unreachable!("asked for the timeline and got something else");
    };
    KNOWN.set(Some((timeline, now() + Duration::from_secs(1))));
    timeline
}

unsafe fn outcome(call: FunctionCallInfo) -> Datum {
    // SAFETY: the function is strict and takes `text`.
    let name: &str = unsafe { pg_getarg(call, 0) }.unwrap_or_default();
    let Ok(name) = name.parse() else {
        let code = PgSqlErrorCode::ERRCODE_INVALID_TEXT_REPRESENTATION;
        fail(code, format!("invalid transaction id: \"{name}\""));
    };
    let answer = link::ask(&Ask::Outcome(name));
    match answer {
        Answer::Outcome(Outcome::Committed) => text("committed"),
        Answer::Outcome(Outcome::Aborted) => text("aborted"),
        Answer::Outcome(Outcome::Unknown) => text("unknown"),
        other => unreachable!("asked for an outcome and got {other:?}"),
    }
}

fn status(_: FunctionCallInfo) -> Datum {
    match link::ask(&Ask::Status) {
        Answer::Status(json) => text(&json),
        other => unreachable!("asked for the status and got {other:?}"),
    }
}

fn list_locks(_: FunctionCallInfo) -> Datum {
    // A key is a hash of a row's values, which could be found by trying.
    // SAFETY: a transaction is running.
    let shows_keys = unsafe { pg_sys::superuser() };
    let row = |LockListing { member, pid, lock, blocked_by, .. }| {
        let (members, pids): (Vec<_>, Vec<_>) =
            blocked_by.iter().map(|&(it, pid)| (it.0, pid)).unzip();
        let key = if shows_keys { format!(r#""{:?}""#, lock.key) } else { "null".into() };
        let (mode, granted) = (lock.mode.name(), blocked_by.is_empty());
        format!(
            r#"{{"member_id":{member},"pid":{pid},"key":{key},"mode":"{mode}","granted":{granted},
                "blocking_members":{members:?},"blocking_pids":{pids:?}}}"#
        )
    };
    text(&format!(
        "[{}]",
        super::local_ids::list_group_locks().into_iter().map(row).collect::<Vec<_>>().join(",")
    ))
}

fn list_lock_waits(_: FunctionCallInfo) -> Datum {
    let waits = super::local_ids::list_lock_waits();
    text(&serde_json::to_string(&waits).expect("they hold only numbers and strings"))
}

unsafe fn awaited_table(call: FunctionCallInfo) -> Datum {
    // SAFETY: the function is strict and takes an integer. A wish has one of PostgreSQL's modes.
    unsafe {
        let wish = pg_getarg(call, 0).and_then(crate::schema::claims::holders::wish_of);
        let Some((table, mode)) = wish else { return text("{}") };
        let mode = pg_sys::GetLockmodeName(pg_sys::DEFAULT_LOCKMETHOD as _, mode as _);
        let mode = std::ffi::CStr::from_ptr(mode).to_string_lossy();
        text(&format!(r#"{{"relation":{},"mode":"{mode}"}}"#, table.to_u32()))
    }
}

unsafe fn cancel_job(call: FunctionCallInfo) -> Datum {
    // SAFETY: the function is strict and takes `text`.
    let id: &str = unsafe { pg_getarg(call, 0) }.unwrap_or_default();
    let Ok(job) = id.parse().map(JobId) else {
        let code = PgSqlErrorCode::ERRCODE_INVALID_TEXT_REPRESENTATION;
        fail(code, format!("invalid job id: \"{id}\""));
    };
    // SAFETY: a transaction is running.
    let (may_signal, is_superuser) = unsafe {
        let role = super::terminate::SIGNAL_ROLE;
        (pg_sys::has_privs_of_role(pg_sys::GetUserId(), role), pg_sys::superuser())
    };
    link::ask(&Ask::CancelJob(
        job,
        Canceler { role: crate::pg::backend::login_role(), may_signal, is_superuser },
    ));
    Datum::null()
}

fn text(value: &str) -> Datum {
    value.into_datum().expect("a string is never null")
}
