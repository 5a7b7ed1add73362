//! Ending all the sessions of a role, through the log, so that it reaches even a member that is away.
//!
//! `pg_stat_activity` has one more row for each role that was altered lately, with a negative pid.
//! Terminating that row logs a change, at which every member's applier tells its gateway to end all of
//! the role's sessions.

use std::time::Duration;

use interlock_changes::{Change, Termination, keys};
use interlock_link::{Answer, Ask, ClientSignal, Report, RoleEvent, SessionAsk};
use interlock_writeset::{Claim, Verdict, WriteSet};
use pgrx::PgSqlErrorCode::{ERRCODE_INSUFFICIENT_PRIVILEGE, ERRCODE_T_R_SERIALIZATION_FAILURE};
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, ObjectAccessType, Oid};
use pgrx::{IntoDatum, pg_getarg};

use super::identity::name_of;
use crate::capture::transaction;
use crate::pg::backend::{random, text};
use crate::pg::error::fail;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::is_client;
use crate::pg::tree::{Tree, c_text};
use crate::pg::utility::Utility;
use crate::pg::{catalog, link};
use crate::schema::claims;
use crate::sql_function;

sql_function!("interlock_terminate_backend", terminate_backend);
sql_function!("interlock_terminate_sessions", terminate_sessions);
sql_function!("interlock_altered_roles", altered_roles);

/// How long a client's backend waits for the gateway. An operator must be able to look at
/// `pg_stat_activity` when the member is stuck.
const CLIENT_PATIENCE: Duration = Duration::from_secs(1);

/// How long an applier waits. A member that is silent for longer is no longer serving.
const APPLIER_PATIENCE: Duration = Duration::from_secs(30);

/// `pg_signal_backend`.
pub const SIGNAL_ROLE: Oid = Oid::from_u32(4200);

/// What the running transaction has done to roles.
struct Pending {
    events: Vec<RoleEvent>,
    /// It revoked rights on the database, so some roles may be unable to connect now.
    may_have_locked_out: bool,
    /// What the client's session is spared by, if it terminates its own role's.
    token: Option<u64>,
}

const NOTHING: Pending = Pending { events: Vec::new(), may_have_locked_out: false, token: None };

static PENDING: PerTransaction<Pending> = PerTransaction::new(NOTHING);

fn note(event: RoleEvent) {
    PENDING.with(|pending| pending.events.push(event));
}

/// Notes a role that is being altered or dropped.
pub fn on_role_access(access: ObjectAccessType::Type, role: Oid) {
    let role = role.to_u32();
    match access {
        ObjectAccessType::OAT_POST_ALTER => note(RoleEvent::Altered { role }),
        // Nobody could name its sessions afterwards.
        ObjectAccessType::OAT_DROP => note(RoleEvent::Terminated { role, spared: None }),
        _ => {}
    }
}

/// Notes a `REVOKE` on the database, which passes no other hook.
pub fn before_utility(utility: &Utility) {
    let grant = Tree(utility.node()).get::<pg_sys::GrantStmt>();
    if grant.is_some_and(|it| !it.is_grant && it.objtype == pg_sys::ObjectType::OBJECT_DATABASE) {
        PENDING.with(|pending| pending.may_have_locked_out = true);
    }
}

/// Counts the roles that a `REVOKE` has left unable to connect as altered.
pub fn note_locked_out() {
    if PENDING.with(|pending| std::mem::take(&mut pending.may_have_locked_out)) {
        let sql = c"SELECT oid FROM pg_roles
            WHERE rolcanlogin AND NOT has_database_privilege(oid, current_database(), 'CONNECT')";
        let roles = catalog::query_oids(sql, &[]).into_iter();
        let altered = roles.map(|role| RoleEvent::Altered { role: role.to_u32() });
        // They go first, since the transaction may have terminated their sessions already.
        PENDING.with(|pending| drop(pending.events.splice(..0, altered)));
    }
}

/// Applies a certified termination. It takes effect when the applier commits.
pub fn apply(termination: &Termination) {
    // SAFETY: a transaction is running, and the name is a C string.
    let role = unsafe { pg_sys::get_role_oid(c_text(termination.role), true) };
    if role != Oid::INVALID {
        note(RoleEvent::Terminated { role: role.to_u32(), spared: termination.spared });
    }
}

/// Tells the gateway what an applier has just committed. Logins from now on see that commit, and
/// nobody has been told of it yet. No error may be raised here.
pub fn at_commit() {
    let events = PENDING.with(|pending| std::mem::take(&mut pending.events));
    // SAFETY: a plain global.
    if !events.is_empty() && !is_client() && unsafe { pg_sys::IsUnderPostmaster } {
        let ask = Ask::Sessions(SessionAsk::Committed(events));
        if let Err(error) = link::ask_once(&ask, APPLIER_PATIENCE) {
            pgrx::warning!("could not tell the member about changed roles: {error}");
        }
    }
}

/// The roles that have a row of their own in `pg_stat_activity`.
fn listed_roles() -> Vec<Oid> {
    if !is_client() {
        return Vec::new();
    }
    let mut roles = match link::ask_once(&Ask::Sessions(SessionAsk::AlteredRoles), CLIENT_PATIENCE)
    {
        Ok(Answer::Roles(roles)) => roles,
        _ => Vec::new(),
    };
    note_locked_out();
    for event in PENDING.with(|pending| pending.events.clone()) {
        match event {
            RoleEvent::Altered { role } => roles.push(role),
            RoleEvent::Terminated { role, .. } => roles.retain(|&other| other != role),
        }
    }
    roles.into_iter().map(Oid::from).collect()
}

fn altered_roles(_: FunctionCallInfo) -> Datum {
    listed_roles().into_datum().expect("an array is never null")
}

/// # Safety
/// `call` has the two arguments of `pg_terminate_backend`, and neither is null.
unsafe fn terminate_backend(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises.
    let (pid, timeout) = unsafe { (pg_getarg::<i32>(call, 0), pg_getarg::<i64>(call, 1)) };
    let pid = pid.unwrap_or_default();
    if pid < 0 && is_client() {
        // The view takes the pid from the OID's lower 31 bits. Another session may have terminated
        // the row meanwhile, so any role will do.
        let candidates = [0, 1 << 31].map(|top| Oid::from(pid.unsigned_abs() | top));
        if let Some(role) = candidates.into_iter().find(|&role| name_of(role).is_some()) {
            terminate(role);
            return true.into();
        }
    }
    super::local_ids::pids::terminate(pid, timeout.unwrap_or_default()).into()
}

/// # Safety
/// `call` has one `regrole` argument, which is not null.
unsafe fn terminate_sessions(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises.
    terminate(unsafe { pg_getarg(call, 0) }.unwrap_or(Oid::INVALID));
    Datum::null()
}

/// Ends the sessions of `role` on every member, except the caller's.
fn terminate(role: Oid) {
    check_rights(role, ClientSignal::Terminate);
    let seen = claims::settled_position();
    // SAFETY: a transaction is running. It raises an error if there is no such role.
    let name = unsafe { text(pg_sys::GetUserNameFromId(role, false)) };
    // SAFETY: a plain global.
    let is_own = role == unsafe { pg_sys::GetAuthenticatedUserId() };
    let spared = is_own.then(|| PENDING.with(|pending| pending.token).unwrap_or_else(random));
    let change = Change::Terminate(Termination { role: name, spared });
    // The name must mean the same role when the change is applied.
    let claim = Claim::shared(keys::role(name));

    // If the transaction has altered a role, the sessions must end when that takes effect, or they
    // could log in again. And the token reaches the gateway in time only ahead of a hand-off.
    if is_own || PENDING.with(|pending| !pending.events.is_empty()) {
        if let Some(token) = spared {
            PENDING.with(|pending| pending.token = spared);
            crate::pg::link::tell_gateway(&Report::Terminating(token));
        }
        transaction::push(&change);
        transaction::claim_from(seen, claim, "a role");
        return note(RoleEvent::Terminated { role: role.to_u32(), spared });
    }
    super::privileged::check();
    transaction::rights::check_now();
    let set = WriteSet { snapshot: seen, claims: vec![claim], ..WriteSet::default() };
    if claims::commit_apart(&change, set) != Verdict::Commit {
        let message = "could not serialize access due to a concurrent change to the role";
        fail(ERRCODE_T_R_SERIALIZATION_FAILURE, message);
    }
}

/// Asks for the rights that PostgreSQL wants for signaling a backend of `role`. A role that is not
/// known could be a superuser.
pub fn check_rights(role: Oid, signal: ClientSignal) {
    let (of_superuser, of_other) = match signal {
        ClientSignal::Cancel => ("cancel superuser query", "query is being canceled"),
        ClientSignal::Terminate => ("terminate superuser process", "process is being terminated"),
    };
    // SAFETY: a transaction is running, and any OID may be looked up.
    let lacking = unsafe {
        let has_privileges_of = |role| pg_sys::has_privs_of_role(pg_sys::GetUserId(), role);
        if (role == Oid::INVALID || pg_sys::superuser_arg(role)) && !pg_sys::superuser() {
            format!("must be a superuser to {of_superuser}")
        } else if !has_privileges_of(role) && !has_privileges_of(SIGNAL_ROLE) {
            format!("must be a member of the role whose {of_other} or member of pg_signal_backend")
        } else {
            return;
        }
    };
    fail(ERRCODE_INSUFFICIENT_PRIVILEGE, lacking);
}
