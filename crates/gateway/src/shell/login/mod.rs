//! From a new connection to a session: TLS, the startup packet, SCRAM, and the session's settings.

mod address;
mod encryption;
mod password;
mod session;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlock_link::{Consistency, served_databases};
use interlock_replicator::ServiceState;
use interlock_wire::backend::{Authentication, put_backend_key_data};
use interlock_wire::scram::ChannelBinding;
use interlock_wire::startup::{Opening, Startup};
use interlock_wire::{Diagnostic, Severity, Violation};
use ring::digest::Digest;
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;

use self::address::check_address;
pub use self::encryption::ClientStream;
use self::encryption::{negotiate, read_opening};
use self::password::authenticate;
pub use self::session::SessionCache;
use self::session::{OpenedSession, open_session};
use super::balance::Placement;
use super::client_log::ClientEvent;
use super::event_loop::{ClientSlot, EventLoop};
use super::lease::PoolRole;
use super::roles::RoleAttributes;
use super::{Attachment, Counted, GatewayShared, now};
use crate::conversation::Drain;
use crate::errors;
use crate::pool::ThrottleDecision;

/// PostgreSQL cuts longer names short.
const NAME_BYTES_MAX: usize = 63;

/// Superusers that may log in beyond the limit on clients.
const RESERVED_CLIENTS: usize = 8;

/// A client that accepts stale data waits this long for the roles to be current, and is then let in
/// by those that this member has. So an operator can look at a member that is stalled.
const LOCAL_LOGIN_PATIENCE: Duration = Duration::from_secs(1);

/// A new connection.
pub enum Arrival {
    Network(std::net::TcpStream),
    /// From the member itself. It needs no password, and has no address for the rules to check.
    Trusted(DuplexStream),
}

/// A client that has logged in.
pub struct Admitted<'a> {
    pub stream: ClientStream,
    /// The end of the login, to go out in one write with the session's settings.
    pub greeting: Vec<u8>,
    pub admission: Admission<'a>,
}

/// What a successful login gives its client.
pub struct Admission<'a> {
    pub attachment: Arc<Attachment>,
    pub role: PoolRole,
    pub opened: OpenedSession,
    pub placement: Placement,
    pub connection: CountedConnection<'a>,
}

/// Counts a client against the member's and its role's limits on connections, until it is dropped.
pub struct CountedConnection<'a> {
    _of_member: Counted<'a>,
    _of_role: RoleConnection<'a>,
}

enum LoginFailure {
    /// There is nobody to tell, or nothing to say.
    Silent,
    Refused(Diagnostic),
}

impl From<io::Error> for LoginFailure {
    fn from(_: io::Error) -> Self {
        Self::Silent
    }
}

impl From<Violation> for LoginFailure {
    fn from(violation: Violation) -> Self {
        refuse("08P01", violation.to_string())
    }
}

fn refuse(sqlstate: &str, message: impl Into<String>) -> LoginFailure {
    LoginFailure::Refused(Diagnostic::new(sqlstate, message))
}

/// Refuses a login with 57P03, after which drivers with several hosts go on to the next.
fn not_now(state: impl std::fmt::Display) -> LoginFailure {
    let error = Diagnostic::new("57P03", format!("this member is {state}"));
    LoginFailure::Refused(error.hint("Connect to another member."))
}

/// Takes a new connection through its login. Returns nothing if it was refused, has gone, or was
/// only a cancel request.
pub async fn log_in(slot: &ClientSlot, arrival: Arrival) -> Option<Admitted<'_>> {
    let is_trusted = matches!(arrival, Arrival::Trusted(_));
    let (mut stream, end_point, opening) = match arrival {
        Arrival::Network(socket) => {
            negotiate(slot, TcpStream::from_std(socket).ok()?).await.ok()?
        }
        Arrival::Trusted(mut stream) => {
            let opening = read_opening(&mut stream).await;
            (Box::new(stream) as ClientStream, None, opening)
        }
    };
    let channel = ChannelBinding { end_point: end_point.as_ref().map(Digest::as_ref) };
    let mut greeting = Vec::new();
    let outcome = match opening {
        Ok(Opening::Cancel(key)) => {
            slot.event_loop.cancel(key).await;
            return None;
        }
        Ok(Opening::Startup(startup)) => {
            admit(slot, &mut stream, is_trusted, channel, &startup, &mut greeting).await
        }
        Ok(Opening::Unsupported { major, minor }) => Err(refuse(
            "0A000",
            format!("unsupported frontend protocol {major}.{minor}: server supports 3.0 to 3.2"),
        )),
        Ok(Opening::Tls | Opening::Gss) => {
            Err(refuse("08P01", "encryption was negotiated already"))
        }
        Err(failure) => Err(failure),
    };
    match outcome {
        Ok(admission) => {
            slot.event_loop.stats().logins += 1;
            put_backend_key_data(&mut greeting, slot.cancel_key());
            Some(Admitted { stream, greeting, admission })
        }
        Err(LoginFailure::Silent) => None,
        Err(LoginFailure::Refused(error)) => {
            slot.event_loop.stats().logins_refused += 1;
            slot.log_error(ClientEvent::refusal(&error), &error);
            error.put(&mut greeting, Severity::Fatal);
            stream.write_all(&greeting).await.ok()?;
            stream.shutdown().await.ok()?;
            None
        }
    }
}

/// Authenticates a client, checks its rights and the limits, and opens its session. `out` is left
/// with what is still to be written, whatever the outcome.
async fn admit<'a>(
    slot: &'a ClientSlot,
    stream: &mut ClientStream,
    is_trusted: bool,
    channel: ChannelBinding<'_>,
    startup: &Startup,
    out: &mut Vec<u8>,
) -> Result<Admission<'a>, LoginFailure> {
    let shared = &*slot.event_loop.shared;
    startup.negotiate(out);
    if startup.takes_long_secret() {
        slot.lengthen_cancel_key();
    }
    let name = |key| startup.get(key).filter(|name| !name.is_empty()).map(truncate);
    let user = name("user")
        .ok_or(refuse("28000", "no PostgreSQL user name specified in startup packet"))?;
    let database = name("database").unwrap_or_else(|| user.clone());
    slot.mailbox.origin.borrow_mut().name(&user, &database, name("application_name"));
    if startup
        .get("replication")
        .is_some_and(|it| ![&b"false"[..], b"off", b"no", b"0"].contains(&it))
    {
        let error = Diagnostic::new("0A000", "cannot open a replication connection");
        return Err(LoginFailure::Refused(error.hint("Add a member to the group instead.")));
    }
    // Only the extension reads settings, so this is a guess that keeps most refusals cheap.
    let may_be_local = mentions(startup, "local");
    let attachment = serving_attachment(shared, may_be_local)
        .inspect_err(|_| shared.balance.balancer.lock().note_fault(now()))?;
    let placement = Placement::new(shared, startup);
    if placement.is_redirected(shared) {
        slot.event_loop.stats().logins_redirected += 1;
        return Err(LoginFailure::Refused(errors::redirected()));
    }
    pass_login_throttle(&slot.event_loop, &user).await?;

    let terminations = attachment.terminations.count();
    let current = attachment.roles.look_up(&user);
    let current = match may_be_local {
        true => tokio::time::timeout(LOCAL_LOGIN_PATIENCE, current).await.ok(),
        false => Some(current.await),
    };
    let is_stale = current.is_none();
    let account = match current {
        Some(account) => account,
        None => attachment.roles.look_up_stale(&user).await,
    };
    let account = account.ok_or_else(|| not_now("starting up"))?;
    let role = if is_trusted {
        Authentication::Ok.put(out);
        account
            .role
            .as_ref()
            .ok_or_else(|| refuse("28000", format!("role \"{user}\" does not exist")))?
    } else {
        check_address(slot, &account)?;
        authenticate(stream, channel, &user, &account, out).await?
    };
    check_rights(shared, &user, &database, role)?;
    let reserved = if role.is_superuser { RESERVED_CLIENTS } else { 0 };
    let counted = Counted::under(shared.config.limits.clients_max + reserved, &shared.clients);
    let connection = CountedConnection {
        _of_member: counted.ok_or_else(|| refuse("53300", "sorry, too many clients already"))?,
        _of_role: RoleConnection::take(shared, &user, role)?,
    };

    slot.mailbox.identity.log_in(role.oid, terminations);
    // The right to become another role may be revoked at any moment.
    let changes_role = role.may_change_role
        || ["role", "authorization"].iter().any(|word| mentions(startup, word));

    let mut hasher = DefaultHasher::new();
    (attachment.number, role.oid, &user, &database, &role.defaults_version).hash(&mut hasher);
    let role = PoolRole {
        id: PoolRole::id_of(&user),
        name: user,
        oid: role.oid,
        database,
        key: hasher.finish(),
        is_superuser: role.is_superuser,
    };
    let mut opened = open_session(slot, &role, startup, !changes_role).await?;
    let local = opened.session.consistency == Some(Consistency::Local);
    if is_stale && !local {
        return Err(not_now("stalled"));
    }
    if check_service_state(shared, &attachment, local)? != ServiceState::Online {
        // This is how libpq tells where to go with `target_session_attrs=read-write`.
        opened.parameters.set(b"default_transaction_read_only", b"on");
    }
    Ok(Admission { attachment, role, opened, placement, connection })
}

async fn pass_login_throttle(event_loop: &EventLoop, user: &str) -> Result<(), LoginFailure> {
    let entry = event_loop.pool.borrow_mut().throttle_decision(PoolRole::id_of(user), now());
    if let ThrottleDecision::After(wait) | ThrottleDecision::RefusedAfter(wait) = entry {
        tokio::time::sleep(wait).await;
    }
    match entry {
        ThrottleDecision::Now | ThrottleDecision::After(_) => Ok(()),
        ThrottleDecision::RefusedAfter(_) => Err(LoginFailure::Refused(errors::overloaded())),
    }
}

fn mentions(startup: &Startup, word: &str) -> bool {
    startup.encoded_pairs().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
}

fn truncate(name: &[u8]) -> String {
    let name = String::from_utf8_lossy(name);
    name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned()
}

fn serving_attachment(
    shared: &GatewayShared,
    local: bool,
) -> Result<Arc<Attachment>, LoginFailure> {
    let attachment = shared.attachment.read().clone().ok_or_else(|| not_now("starting up"))?;
    check_service_state(shared, &attachment, local)?;
    Ok(attachment)
}

fn check_service_state(
    shared: &GatewayShared,
    attachment: &Attachment,
    local: bool,
) -> Result<ServiceState, LoginFailure> {
    match attachment.replicator.service_state() {
        _ if shared.drain() != Drain::No => Err(not_now("shutting down")),
        service_state
            if service_state == ServiceState::Online
                || local && attachment.replicator.readable() =>
        {
            Ok(service_state)
        }
        service_state => Err(not_now(service_state)),
    }
}

fn check_rights(
    shared: &GatewayShared,
    user: &str,
    database: &str,
    role: &RoleAttributes,
) -> Result<(), LoginFailure> {
    if !role.can_log_in {
        Err(refuse("28000", format!("role \"{user}\" is not permitted to log in")))
    } else if !served_databases(&shared.config.database).any(|it| it == database) {
        let error = Diagnostic::new("3D000", format!("database \"{database}\" does not exist"));
        let detail = format!("This group's database is \"{}\".", shared.config.database);
        Err(LoginFailure::Refused(error.detail(detail)))
    } else if !role.databases.iter().any(|it| it == database) {
        let error =
            Diagnostic::new("42501", format!("permission denied for database \"{database}\""));
        Err(LoginFailure::Refused(error.detail("User does not have CONNECT privilege.")))
    } else {
        Ok(())
    }
}

/// Counts a client against its role's connection limit, on this member, until it is dropped.
struct RoleConnection<'a> {
    shared: &'a GatewayShared,
    oid: u32,
}

impl<'a> RoleConnection<'a> {
    fn take(
        shared: &'a GatewayShared,
        user: &str,
        role: &RoleAttributes,
    ) -> Result<Self, LoginFailure> {
        let mut counts = shared.clients_by_role.lock();
        if role.connections_max.is_some_and(|limit| counts.get(&role.oid).unwrap_or(&0) >= &limit) {
            return Err(refuse("53300", format!("too many connections for role \"{user}\"")));
        }
        *counts.entry(role.oid).or_default() += 1;
        Ok(Self { shared, oid: role.oid })
    }
}

impl Drop for RoleConnection<'_> {
    fn drop(&mut self) {
        let mut counts = self.shared.clients_by_role.lock();
        match counts.get_mut(&self.oid) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(counts.remove(&self.oid)),
        }
    }
}
