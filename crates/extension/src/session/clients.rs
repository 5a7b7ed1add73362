//! `interlock.clients`, and the functions that cancel and end the clients in it.
//!
//! The member gathers everything, and this backend applies PostgreSQL's rules for who may see and
//! signal whom.

use std::time::{Duration, SystemTime};

use interlock_link::{
    BackendReply, BackendRpc, ClientAnswer, ClientListing, ClientRequest, ClientSignal,
};
use interlock_writeset::MemberId;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use pgrx::{IntoDatum, PgLogLevel, PgSqlErrorCode, pg_getarg};

use super::terminate;
use crate::pg::backend::{Scratch, text};
use crate::pg::error::fail;
use crate::pg::link;
use crate::pg::tree::c_text;
use crate::sql_function;

sql_function!("interlock_list_clients", list_clients);
sql_function!("interlock_cancel_clients", cancel_clients);
sql_function!("interlock_terminate_clients", terminate_clients);

/// The columns of `interlock.list_clients()`. Those after the first few are private.
const COLUMNS: usize = 17;
const PUBLIC_COLUMNS: usize = 7;

/// PostgreSQL counts time from the year 2000.
const POSTGRES_EPOCH: Duration = Duration::from_secs(946_684_800);

fn ask(member: Option<MemberId>, request: ClientRequest) -> Vec<(MemberId, ClientAnswer)> {
    match link::call(&BackendRpc::Clients { member, request }) {
        BackendReply::Clients(answers) => answers,
        other => unreachable!("asked for clients and got {other:?}"),
    }
}

/// The client's login role on this member, if it is known.
fn role_of(client: &ClientListing) -> Option<Oid> {
    // SAFETY: a transaction is running, and the name is a C string.
    let role = unsafe { pg_sys::get_role_oid(c_text(&client.role), true) };
    Some(role).filter(|&role| client.is_role_current && role != Oid::INVALID)
}

/// `interlock.list_clients()` returns the clients of the members that answer, and warns of the rest.
///
/// # Safety
/// The call is of a function that returns a set of the columns in [`row`].
unsafe fn list_clients(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises. The result's store and descriptor outlive this call.
    let (store, columns) = unsafe {
        pg_sys::InitMaterializedSRF(call, 0);
        let result = &*(*call).resultinfo.cast::<pg_sys::ReturnSetInfo>();
        assert_eq!((*result.setDesc).natts as usize, COLUMNS);
        (result.setResult, result.setDesc)
    };
    let scratch = Scratch::new();
    for (member, answer) in ask(None, ClientRequest::default()) {
        for client in answer.inspect_err(|why| warn_of_missing(member, why)).unwrap_or_default() {
            scratch.run(|| {
                let row = row(member, &client);
                let mut values = row.map(|it| it.unwrap_or(Datum::null()));
                let mut nulls = row.map(|it| it.is_none());
                // SAFETY: both arrays have an entry for each column, and the store copies them.
                unsafe {
                    pg_sys::tuplestore_putvalues(
                        store,
                        columns,
                        values.as_mut_ptr(),
                        nulls.as_mut_ptr(),
                    );
                }
            });
        }
    }
    scratch.free();
    Datum::null()
}

fn warn_of_missing(member: MemberId, why: &str) {
    let message = format!("the clients of member {member} are missing: {why}");
    ErrorReport::new(PgSqlErrorCode::ERRCODE_WARNING, message, "interlock")
        .report(PgLogLevel::WARNING);
}

/// A client's columns. As in `pg_stat_activity`, some are shown only to those who have the
/// privileges of its role or of `pg_read_all_stats`.
fn row(member: MemberId, client: &ClientListing) -> [Option<Datum>; COLUMNS] {
    // SAFETY: a transaction is running, and any OID may be looked up.
    let has_privileges_of = |role| unsafe { pg_sys::has_privs_of_role(pg_sys::GetUserId(), role) };
    let may_see = has_privileges_of(pg_sys::ROLE_PG_READ_ALL_STATS.into())
        || role_of(client).is_some_and(has_privileges_of);
    let timestamp = |at: Duration| {
        let since =
            (client.clock_start + at).duration_since(SystemTime::UNIX_EPOCH + POSTGRES_EPOCH);
        (since.ok()?.as_micros() as i64).into_datum()
    };
    let mut row = [
        member.0.cast_signed().into_datum(),
        client.id.cast_signed().into_datum(),
        client.role.as_str().into_datum(),
        client.database.as_str().into_datum(),
        client.application.as_str().into_datum(),
        client.pid.into_datum(),
        if may_see { &client.query } else { "<insufficient privilege>" }.into_datum(),
        client.address.map(|it| it.ip().to_canonical().to_string()).into_datum(),
        client.address.map(|it| i32::from(it.port())).into_datum(),
        client.is_encrypted.into_datum(),
        client.state.name().into_datum(),
        client.waits_for.map(|it| it.name()).into_datum(),
        client.wait_event.as_deref().into_datum(),
        timestamp(client.logged_in_at),
        client.transaction_at.and_then(timestamp),
        client.query_at.and_then(timestamp),
        timestamp(client.state_at),
    ];
    if !may_see {
        row[PUBLIC_COLUMNS..].fill(None);
    }
    row
}

/// `interlock.cancel_clients()` cancels the statements of some clients of one member.
///
/// # Safety
/// As for [`signal_clients`].
unsafe fn cancel_clients(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises.
    unsafe { signal_clients(call, ClientSignal::Cancel) }
}

/// `interlock.terminate_clients()` ends the sessions of some clients of one member.
///
/// # Safety
/// As for [`signal_clients`].
unsafe fn terminate_clients(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises.
    unsafe { signal_clients(call, ClientSignal::Terminate) }
}

/// Signals the clients that still exist, and returns their number. If the caller may not signal
/// them all, it signals none.
///
/// # Safety
/// The call has an `int8` and an `int8[]` argument, and neither is null.
unsafe fn signal_clients(call: FunctionCallInfo, signal: ClientSignal) -> Datum {
    // SAFETY: as the caller promises.
    let (member, ids) =
        unsafe { (pg_getarg::<i64>(call, 0), pg_getarg::<Vec<Option<i64>>>(call, 1)) };
    let member = MemberId(member.unwrap_or_default().cast_unsigned());
    let ids = ids.into_iter().flatten().flatten().map(i64::cast_unsigned).collect();
    let ask_about =
        |ids, signal| match ask(Some(member), ClientRequest { only: Some(ids), signal }).pop() {
            Some((_, Ok(clients))) => clients,
            Some((_, Err(why))) => fail(
                // Drivers take class 08 to mean that their own connection has failed.
                PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
                format!("could not reach the clients of member {member}: {why}"),
            ),
            None => fail(
                PgSqlErrorCode::ERRCODE_UNDEFINED_OBJECT,
                format!("member {member} does not exist"),
            ),
        };
    let clients = ask_about(ids, None);
    if clients.is_empty() {
        return 0i64.into();
    }
    // A role that is not known here could be a superuser.
    let unknown = pg_sys::BOOTSTRAP_SUPERUSERID.into();
    clients.iter().for_each(|client| terminate::check_rights(role_of(client).unwrap_or(unknown)));
    // SAFETY: a transaction is running, and the current user exists or an error is raised.
    let by = unsafe { text(pg_sys::GetUserNameFromId(pg_sys::GetUserId(), false)) };
    let ids = clients.iter().map(|client| client.id).collect();
    (ask_about(ids, Some((signal, by.to_owned()))).len() as i64).into()
}
