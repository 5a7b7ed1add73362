//! A client's own process id, and canceling or ending a client by its id.

use std::time::Duration;

use interlock_link::{Answer, Ask, ClientPid, ClientScope, ClientSignal, SessionAsk};
use interlock_writeset::MemberId;
use pgrx::PgSqlErrorCode::{
    ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE, ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
};
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use pgrx::{IntoDatum, pg_getarg, pg_guard};

use super::{Builtin, holders};
use crate::capture::convoy;
use crate::pg::backend::now;
use crate::pg::error::fail;
use crate::pg::lifetime::PerTransaction;
use crate::pg::{link, settings};
use crate::session::terminate;

pub(super) const WRAPPERS: &[(u32, Builtin)] =
    &[(pg_sys::F_PG_BACKEND_PID, backend_pid), (pg_sys::F_PG_CANCEL_BACKEND, cancel_backend)];

/// How often `pg_terminate_backend` looks whether its client has gone.
const EXIT_POLL_SECONDS: f64 = 0.02;

/// A backend changes hands only between transactions.
static OWN: PerTransaction<Option<ClientPid>> = PerTransaction::new(None);

/// The pid of the client that this backend serves. The gateway is asked only when it is wanted, so
/// other transactions pay nothing.
pub fn own() -> Option<ClientPid> {
    if OWN.get().is_none() && settings::is_from_gateway() {
        convoy::refuse_at_once();
        // SAFETY: a plain global.
        let ask = SessionAsk::HolderOf(unsafe { pg_sys::MyProcPid });
        if let Answer::Holder(holder) = link::ask(&Ask::Sessions(ask)) {
            OWN.set(holder);
        }
    }
    OWN.get()
}

#[pg_guard]
unsafe extern "C-unwind" fn backend_pid(_call: FunctionCallInfo) -> Datum {
    let client = super::are_hidden().then(own).flatten();
    // SAFETY: a plain global.
    client.map_or(unsafe { pg_sys::MyProcPid }, ClientPid::get).into()
}

#[pg_guard]
unsafe extern "C-unwind" fn cancel_backend(call: FunctionCallInfo) -> Datum {
    // SAFETY: the function is strict and takes an integer.
    let pid = unsafe { pg_getarg(call, 0) }.unwrap_or_default();
    let signaled = match Target::of(pid) {
        Target::Client(pid) => signal(pid, ClientSignal::Cancel),
        // SAFETY: this is the argument that PostgreSQL's own function takes.
        Target::Process(pid) => unsafe {
            pgrx::direct_function_call(pg_sys::pg_cancel_backend, &[pid.into_datum()]) == Some(true)
        },
    };
    signaled.into()
}

/// Does what `pg_terminate_backend` does, for a client or a process.
pub fn terminate(pid: i32, timeout_ms: i64) -> bool {
    match Target::of(pid) {
        Target::Client(_) if timeout_ms < 0 => {
            fail(ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE, "\"timeout\" must not be negative")
        }
        Target::Client(pid) => {
            signal(pid, ClientSignal::Terminate) && (timeout_ms == 0 || await_exit(pid, timeout_ms))
        }
        // SAFETY: these are the arguments that PostgreSQL's own function takes.
        Target::Process(pid) => unsafe {
            let arguments = [pid.into_datum(), timeout_ms.into_datum()];
            pgrx::direct_function_call(pg_sys::pg_terminate_backend, &arguments) == Some(true)
        },
    }
}

enum Target {
    Client(ClientPid),
    Process(i32),
}

impl Target {
    fn of(pid: i32) -> Self {
        match ClientPid::parse(pid).filter(|_| settings::is_from_gateway()) {
            // The caller's own statement must not go on while a signal makes its way back.
            // SAFETY: a plain global.
            Some(client) if own() == Some(client) => Self::Process(unsafe { pg_sys::MyProcPid }),
            Some(client) => Self::Client(client),
            None => Self::Process(pid),
        }
    }
}

/// Returns whether the client was there. If not, it warns as PostgreSQL does.
fn signal(pid: ClientPid, kind: ClientSignal) -> bool {
    if let Some((member, role)) = find(pid) {
        terminate::check_rights(role, kind);
        match link::ask(&Ask::Sessions(SessionAsk::Signal(member, pid, kind))) {
            Answer::Signaled(Some(true)) => return true,
            Answer::Signaled(None) => {
                holders::warn_of_silence(member);
                return false;
            }
            _ => {}
        }
    }
    pgrx::warning!("PID {} is not a PostgreSQL backend process", pid.get());
    false
}

/// A client's member and login role.
fn find(pid: ClientPid) -> Option<(MemberId, Oid)> {
    let lists = holders::ask(ClientScope::Client(pid));
    let mut found =
        lists.iter().filter_map(|(member, list)| Some((*member, list.clients.first()?)));
    let (member, client) = found.next()?;
    if let Some((other, _)) = found.next() {
        let message = format!("PID {} names clients of members {member} and {other}", pid.get());
        fail(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
    Some((member, holders::oid_of(&client.role)))
}

fn await_exit(pid: ClientPid, timeout_ms: i64) -> bool {
    let deadline = now() + Duration::from_millis(timeout_ms.unsigned_abs());
    while find(pid).is_some() {
        if now() >= deadline {
            let pid = pid.get();
            pgrx::warning!(
                "backend with PID {pid} did not terminate within {timeout_ms} milliseconds"
            );
            return false;
        }
        // SAFETY: this is the argument that PostgreSQL's own function takes.
        unsafe {
            pgrx::direct_function_call_as_datum(pg_sys::pg_sleep, &[EXIT_POLL_SECONDS.into_datum()])
        };
    }
    true
}
