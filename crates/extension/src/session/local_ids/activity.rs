//! Makes `pg_stat_activity` and the progress views speak of clients, and not of pooled backends.
//!
//! Each client of the group has one row. If it is running on a backend of this member, that is the
//! backend's row. Otherwise it has only what its gateway says.

use std::ffi::CString;

use interlock_link::{ClientList, ClientListing, ClientPid, ClientScope};
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use pgrx::{IntoDatum, pg_getarg, pg_guard};
use rustc_hash::FxHashMap;

use super::Builtin;
use super::holders::{self, Holders, Served};
use crate::pg::backend::timestamp_of;
use crate::pg::result_rows::{ResultRows, Row};

pub(super) const WRAPPERS: &[(u32, Builtin)] = &[
    (pg_sys::F_PG_STAT_GET_ACTIVITY, get_activity),
    (pg_sys::F_PG_STAT_GET_PROGRESS_INFO, get_progress_info),
    (pg_sys::F_PG_STAT_GET_BACKEND_PID, get_backend_pid),
];

/// Whom each process served, in the copy of their statuses that PostgreSQL keeps for this transaction.
struct Processes(FxHashMap<i32, Served>);

impl Processes {
    /// `holders` must be younger than that copy.
    fn new(holders: &Holders) -> Self {
        let served = |status: &pg_sys::PgBackendStatus| {
            let began = status.st_activity_start_timestamp;
            // SAFETY: a status has a name, which may be empty.
            let is_unused = status.st_backendType == pg_sys::BackendType::B_BACKEND
                && began == 0
                && unsafe { *status.st_appname == 0 };
            // The gateway learns a new backend's pid only after PostgreSQL lists it.
            if is_unused { Served::Nobody } else { holders.of_statement(status.st_procpid, began) }
        };
        let statuses = crate::pg::compat::process_statuses();
        Self(statuses.map(|status| (status.st_procpid, served(status))).collect())
    }

    fn served(&self, process: i32) -> Served {
        self.0.get(&process).copied().unwrap_or(Served::Nobody)
    }

    /// Puts the client's pid in place of the process id in a column.
    fn translate(&self, row: &mut Row, column: &str) {
        let pid = row.integer(column).and_then(|process| self.served(process).pid(process));
        row.set(column, pid.into_datum());
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn get_activity(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record. The function takes a pid, or null for all, and
    // materializes its result.
    unsafe {
        if !super::are_hidden() {
            return pg_sys::pg_stat_get_activity(call);
        }
        let wanted = pg_getarg::<i32>(call, 0).filter(|&pid| pid != -1);
        let is_null = &raw mut (*(*call).args.as_mut_ptr()).isnull;
        let was_null = is_null.replace(true);
        pg_sys::pg_stat_get_activity(call);
        is_null.write(was_null);
        show_clients(ResultRows::of(call), wanted);
    }
    Datum::null()
}

fn show_clients(result: ResultRows, wanted: Option<i32>) {
    let lists = holders::ask(match wanted {
        None => ClientScope::Clients,
        Some(pid) => ClientPid::parse(pid).map_or(ClientScope::LocalBackends, ClientScope::Client),
    });
    let holders = lists.first().map(|(_, list)| Holders::of(list)).unwrap_or_default();
    let (processes, mut of_clients) = (Processes::new(&holders), FxHashMap::default());
    for mut row in result.take_all() {
        let process = row.integer("pid").unwrap_or_default();
        processes.translate(&mut row, "leader_pid");
        match processes.served(process) {
            Served::Client(pid) => drop(of_clients.insert(pid, row)),
            Served::Itself if wanted.is_none_or(|pid| pid == process) => result.put(&row),
            Served::Itself | Served::Nobody => {}
        }
    }
    for (_, list) in &lists {
        for client in &list.clients {
            let role = holders::oid_of(&client.role);
            let row = of_clients.remove(&client.pid);
            let mut row = row.unwrap_or_else(|| row_without_backend(&result, list, client, role));
            row.set("pid", client.pid.get().into_datum());
            if may_see(role) {
                describe_connection(&mut row, list, client);
            }
            result.put(&row);
        }
    }
}

/// Whether the caller may see all the columns of that role's sessions.
fn may_see(role: Oid) -> bool {
    // SAFETY: a transaction is running, and any OID may be looked up.
    let has_privileges_of = |role| unsafe { pg_sys::has_privs_of_role(pg_sys::GetUserId(), role) };
    has_privileges_of(pg_sys::ROLE_PG_READ_ALL_STATS.into()) || has_privileges_of(role)
}

fn row_without_backend(
    result: &ResultRows,
    list: &ClientList,
    client: &ClientListing,
    role: Oid,
) -> Row {
    let mut row = result.empty_row();
    row.set("datid", crate::pg::databases::own().into_datum());
    row.set("usesysid", role.into_datum());
    row.set("application_name", String::from_utf8_lossy(&client.application).as_ref().into_datum());
    if may_see(role) {
        let ago = |age| timestamp_of(list.made_at.saturating_sub(age));
        let statement = client.statement.as_ref();
        row.set("state", client.state.name().into_datum());
        row.set("state_change", ago(client.in_state_for).into_datum());
        row.set("backend_type", "client backend".into_datum());
        row.set("query", statement.map_or("", |it| &it.text).into_datum());
        row.set("query_start", statement.map(|it| ago(it.age)).into_datum());
        row.set("xact_start", statement.and_then(|it| it.transaction_age).map(ago).into_datum());
    } else {
        row.set("query", "<insufficient privilege>".into_datum());
    }
    row
}

fn describe_connection(row: &mut Row, list: &ClientList, client: &ClientListing) {
    let logged_in_at = timestamp_of(list.made_at.saturating_sub(client.connected_for));
    let inet = |address: std::net::SocketAddr| {
        let text = CString::new(address.ip().to_canonical().to_string()).expect("it has no NUL");
        // SAFETY: this is the argument that PostgreSQL's own function takes.
        unsafe {
            pgrx::direct_function_call_as_datum(pg_sys::inet_in, &[Some(text.as_ptr().into())])
        }
    };
    row.set("backend_start", logged_in_at.into_datum());
    row.set("client_addr", client.address.and_then(inet));
    row.set("client_port", client.address.map(|it| i32::from(it.port())).into_datum());
    row.set("ssl", client.is_encrypted.into_datum());
}

#[pg_guard]
unsafe extern "C-unwind" fn get_progress_info(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record, and the function materializes its result.
    let result = unsafe {
        pg_sys::pg_stat_get_progress_info(call);
        ResultRows::of(call)
    };
    if super::are_hidden() {
        let processes = Processes::new(&Holders::here());
        for mut row in result.take_all() {
            processes.translate(&mut row, "pid");
            result.put(&row);
        }
    }
    Datum::null()
}

#[pg_guard]
unsafe extern "C-unwind" fn get_backend_pid(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record, and the function returns an integer or null.
    unsafe {
        let datum = pg_sys::pg_stat_get_backend_pid(call);
        if (*call).isnull || !super::are_hidden() {
            return datum;
        }
        let process = datum.value() as i32;
        let pid = Processes::new(&Holders::here()).served(process).pid(process);
        pid.into_datum().unwrap_or_else(|| pgrx::pg_return_null(call))
    }
}
