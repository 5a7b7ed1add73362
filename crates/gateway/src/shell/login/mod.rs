//! From a new connection to a session: TLS, the startup packet, SCRAM, and the session's settings.

mod address;
mod arrival;
mod asyncpg;
mod challenges;
mod database;
mod doubt;
mod encryption;
mod entitlement;
mod password;
mod refusal_log;
mod session;
mod wrong_passwords;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlock_link::Consistency;
use interlock_replicator::Standing;
use interlock_wire::backend::put_backend_key_data;
use interlock_wire::scram::Channel;
use interlock_wire::startup::{Opening, Startup};
use interlock_wire::{Diagnostic, Severity, Violation};
use ring::digest::Digest;
use tokio::io::AsyncWriteExt;

pub use self::address::load_rules;
pub use self::arrival::Arrival;
use self::arrival::Source;
use self::asyncpg::{is_asyncpg, make_way, may_ask_for_way};
pub use self::challenges::Challenges;
pub use self::doubt::Doubt;
pub use self::encryption::Stream;
use self::entitlement::{Login, entitle};
use self::password::authenticate;
use self::session::Opened;
pub use self::session::Openings;
pub use self::wrong_passwords::WrongPasswords;
use super::balance::Placement;
use super::census::RoleSlot;
use super::directory::{self, Listed};
use super::event_loop::{EventLoop, Seat};
use super::lease::PoolRole;
use super::replication::{self, Permit};
use super::roles::{Account, Role};
use super::{Attachment, Counted, Shared, now};
use crate::Overload;
use crate::conversation::Drain;
use crate::errors;
use crate::pool::Entry;

/// PostgreSQL cuts longer names short.
const NAME_BYTES_MAX: usize = 63;

/// Superusers that may log in beyond the limit on clients.
const RESERVED_CLIENTS: usize = 8;

/// With `clients.unchecked_logins`, a client that accepts stale data waits this long for the roles to be current, and is then let in
/// by those that this member has. So an operator can look at a member that is stalled.
const LOCAL_LOGIN_PATIENCE: Duration = Duration::from_secs(1);

/// A client that is in, and has been told so up to its cancel key.
pub struct Admitted<'a> {
    pub stream: Stream,
    pub attachment: Arc<Attachment>,
    pub role: PoolRole,
    pub opened: Opened,
    pub placement: Placement,
    /// The end of the login, to go out in one write with the session's settings.
    pub greeting: Vec<u8>,
    pub places: (Counted<'a>, RoleSlot<'a>),
    pub listed: Listed<'a>,
    pub doubt: Option<Box<Doubt>>,
    /// Set for a replication connection.
    pub permit: Option<Box<Permit<'a>>>,
}

enum Failure {
    /// There is nobody to tell, or nothing to say.
    Silent,
    Refused(Diagnostic),
}

impl From<io::Error> for Failure {
    fn from(_: io::Error) -> Self {
        Self::Silent
    }
}

impl From<Violation> for Failure {
    fn from(violation: Violation) -> Self {
        refuse("08P01", violation.to_string())
    }
}

fn refuse(sqlstate: &str, message: impl Into<String>) -> Failure {
    Failure::Refused(Diagnostic::new(sqlstate, message))
}

/// Drivers with several hosts go on to the next after this code.
fn not_now(state: impl std::fmt::Display) -> Failure {
    let error = Diagnostic::new("57P03", format!("this member is {state}"));
    Failure::Refused(error.hint("Connect to another member."))
}

/// Whether another member, or this one later, might not give this error.
fn is_members_own(error: &Diagnostic) -> bool {
    ["08006", "53", "57", "58", "XX"].iter().any(|it| error.sqlstate.starts_with(it))
}

/// Refuses a login for a reason that is this member's own. If another is online, the code must be
/// the only one after which libpq tries its next host.
fn pass_on(home: &EventLoop, error: Diagnostic) -> Failure {
    if !home.shared.balance.balancer.lock().has_alternative() {
        return Failure::Refused(error);
    }
    home.stats().logins_redirected += 1;
    Failure::Refused(errors::redirected(&error))
}

pub async fn log_in(seat: &Seat, arrival: Arrival) -> Option<Admitted<'_>> {
    let (source, (mut stream, end_point, opening)) =
        arrival.receive(&seat.home.shared).await.ok()?;
    let address = source.address();
    let channel = Channel { end_point: end_point.as_ref().map(Digest::as_ref) };
    let mut greeting = Vec::new();
    let outcome = match opening {
        Ok(Opening::Cancel(key)) => {
            directory::cancel(&seat.home.shared, key).await;
            return None;
        }
        Ok(Opening::Startup(startup)) => {
            admit(seat, &mut stream, source, channel, &startup, &mut greeting).await
        }
        Ok(Opening::Unsupported { major, minor }) => Err(refuse(
            "0A000",
            format!("unsupported frontend protocol {major}.{minor}: server supports 3.0 to 3.0"),
        )),
        Ok(Opening::Tls | Opening::Gss) => {
            Err(refuse("08P01", "encryption was negotiated already"))
        }
        Err(failure) => Err(failure),
    };
    match outcome {
        Ok((attachment, role, opened, placement, places, doubt, permit)) => {
            seat.home.stats().logins += 1;
            let listed = Listed::enter(seat, role.oid, address, stream.is_encrypted());
            put_backend_key_data(&mut greeting, seat.cancel_key());
            Some(Admitted {
                stream,
                attachment,
                role,
                opened,
                placement,
                greeting,
                places,
                listed,
                doubt,
                permit,
            })
        }
        Err(Failure::Silent) => None,
        Err(Failure::Refused(error)) => {
            seat.home.stats().logins_refused += 1;
            refusal_log::write(address, &error);
            if &*error.sqlstate == "57P03" {
                // Once it has heard that its password was right, libpq tries no other host.
                greeting.clear();
            }
            error.put(&mut greeting, Severity::Fatal);
            stream.write_all(&greeting).await.ok()?;
            stream.shutdown().await.ok()?;
            None
        }
    }
}

type Admission<'a> = (
    Arc<Attachment>,
    PoolRole,
    Opened,
    Placement,
    (Counted<'a>, RoleSlot<'a>),
    Option<Box<Doubt>>,
    Option<Box<Permit<'a>>>,
);

/// `out` is left with what is still to be written, whatever the outcome.
async fn admit<'a>(
    seat: &'a Seat,
    stream: &mut Stream,
    source: Source,
    channel: Channel<'_>,
    startup: &Startup,
    out: &mut Vec<u8>,
) -> Result<Admission<'a>, Failure> {
    let shared = &*seat.home.shared;
    startup.negotiate(out);
    let name = |key| startup.get(key).filter(|name| !name.is_empty()).map(truncate);
    let user = name("user")
        .ok_or(refuse("28000", "no PostgreSQL user name specified in startup packet"))?;
    let database = name("database").unwrap_or_else(|| user.clone());
    let replicates = wants_replication(startup)?;
    // Only the extension reads settings, so this is a guess that keeps most refusals cheap.
    let may_go_unchecked =
        shared.config.admits_unchecked_logins && !replicates && mentions(startup, "local");
    let attachment = serving_attachment(shared, may_go_unchecked)
        .inspect_err(|_| shared.balance.balancer.lock().note_fault(now()));
    if attachment.is_err()
        && is_asyncpg(startup)
        && let Some(address) = source.address()
        && may_ask_for_way(shared, stream, (channel, address), (&user, &database), out).await
    {
        make_way(shared, startup);
    }
    let attachment = attachment?;
    let placement = Placement::new(shared, startup);
    pass_door(&seat.home, &user).await?;

    let mut terminations = attachment.terminations.count();
    let mut account = look_up(&attachment, &user, may_go_unchecked).await;
    // What this member caught up on meanwhile may date from before the login, and must not end it.
    if attachment.terminations.count() != terminations {
        terminations = attachment.terminations.count();
        account = look_up(&attachment, &user, may_go_unchecked).await;
    }
    let account = account.ok_or_else(|| not_now("starting up"))?;
    let is_encrypted = stream.is_encrypted();
    let login =
        Login { user, database, source, is_encrypted, replicates, startup: startup.clone() };
    let user = &*login.user;
    let authenticate = async || match source {
        Source::Member => password::waive(user, &account, out),
        Source::Network(address) => {
            authenticate(shared, stream, (channel, address), user, &account, out).await
        }
    };
    let take_places = async |role: &Role| {
        let permit = replicates.then(|| permit_replication(&seat.home, startup)).transpose()?;
        let reserved = if role.is_superuser { RESERVED_CLIENTS } else { 0 };
        let place = Counted::under(shared.config.limits.clients_max + reserved, &shared.clients);
        let place = place.ok_or_else(|| {
            pass_on(&seat.home, Diagnostic::new("53300", "sorry, too many clients already"))
        })?;
        let role_place =
            RoleSlot::take(shared, &attachment, (role.oid, user), role.connections_max);
        let role_place = role_place
            .await
            .ok_or_else(|| refuse("53300", format!("too many connections for role \"{user}\"")))?;
        seat.mailbox.presence.log_in(role.oid, terminations);
        Ok(((place, role_place), permit))
    };
    let (role, mut opened, (places, permit)) =
        entitle(seat, &attachment, &login, authenticate, take_places).await?;
    let doubt =
        (!account.is_current).then(|| Box::new(Doubt::new(login, &account, &role, &opened)));
    let local = !replicates && opened.session.consistency == Some(Consistency::Local);
    let standing =
        check_standing(shared, &attachment, local).inspect_err(|_| make_way(shared, startup))?;
    if doubt.is_some() && !(local && may_go_unchecked) {
        return Err(not_now("stalled"));
    }
    if attachment.replicator.is_replica() {
        opened.parameters = opened.parameters.of_standby();
    } else if standing != Standing::Online {
        // This is how libpq tells where to go with `target_session_attrs=read-write`.
        opened.parameters.set(b"default_transaction_read_only", b"on");
    }
    Ok((attachment, role, opened, placement, places, doubt, permit))
}

fn wants_replication(startup: &Startup) -> Result<bool, Failure> {
    match startup.get("replication") {
        None | Some(b"false" | b"off" | b"no" | b"0") => Ok(false),
        Some(b"database") => Ok(true),
        Some(_) => {
            let error = Diagnostic::new("0A000", "cannot open a physical replication connection");
            Err(Failure::Refused(error.hint("Add a member to the group instead.")))
        }
    }
}

fn permit_replication<'a>(
    home: &'a EventLoop,
    startup: &Startup,
) -> Result<Box<Permit<'a>>, Failure> {
    let place = Counted::under(replication::CONNECTIONS_MAX, &home.shared.replication_connections);
    let full = || pass_on(home, Diagnostic::new("53300", "too many replication connections"));
    Ok(Box::new(Permit { startup: startup.clone(), _place: place.ok_or_else(full)? }))
}

async fn look_up(
    attachment: &Attachment,
    user: &str,
    may_go_unchecked: bool,
) -> Option<Arc<Account>> {
    let current = attachment.roles.look_up(user);
    let current = match may_go_unchecked {
        true => tokio::time::timeout(LOCAL_LOGIN_PATIENCE, current).await.ok(),
        false => Some(current.await),
    };
    match current {
        Some(account) => account,
        None => attachment.roles.look_up_stale(user).await,
    }
}

async fn pass_door(home: &EventLoop, user: &str) -> Result<(), Failure> {
    let entry = home.pool.borrow_mut().login_entry(PoolRole::id_of(user), now());
    if let Entry::After(wait) | Entry::RefusedAfter(wait) = entry {
        tokio::time::sleep(wait).await;
    }
    match entry {
        Entry::Now | Entry::After(_) => Ok(()),
        Entry::RefusedAfter(_) => {
            home.stats().record_refusal(Overload::Logins);
            Err(pass_on(home, errors::overloaded(Overload::Logins)))
        }
    }
}

fn mentions(startup: &Startup, word: &str) -> bool {
    startup.encoded_pairs().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
}

fn truncate(name: &[u8]) -> String {
    let name = String::from_utf8_lossy(name);
    name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned()
}

fn serving_attachment(shared: &Shared, local: bool) -> Result<Arc<Attachment>, Failure> {
    let attachment = shared.attachment.read().clone().ok_or_else(|| not_now("starting up"))?;
    check_standing(shared, &attachment, local)?;
    Ok(attachment)
}

fn check_standing(
    shared: &Shared,
    attachment: &Attachment,
    local: bool,
) -> Result<Standing, Failure> {
    match attachment.replicator.standing() {
        _ if shared.drain() != Drain::No => {
            Err(not_now(if shared.is_staying() { "stepping aside" } else { "shutting down" }))
        }
        standing if standing == Standing::Online || local && attachment.replicator.readable() => {
            Ok(standing)
        }
        standing => Err(not_now(standing)),
    }
}
