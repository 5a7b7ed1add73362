//! From a new connection to a session: TLS, the startup packet, SCRAM, and the session's settings.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use interlock_link::{Consistency, Session};
use interlock_replicator::Standing;
use interlock_wire::backend::{Authentication, put_backend_key_data};
use interlock_wire::frontend::put_function_call;
use interlock_wire::scram::{self, Channel, Exchange};
use interlock_wire::startup::{Opening, Startup};
use interlock_wire::{Diagnostic, Fields, Frame, HEADER_BYTES, Severity, Violation};
use ring::digest::Digest;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::event_loop::{EventLoop, Seat};
use super::lease::{Lease, PoolRole, Refusal};
use super::roles::{Account, Role};
use super::{Attachment, Counted, Shared, now};
use crate::conversation::{ADOPT_OID, Drain, OPEN_SESSION_OID, Parameters};
use crate::errors;
use crate::pool::{Entry, Purpose, RoleKey};

/// Several times what an honest SCRAM message takes.
const SASL_BYTES_MAX: usize = 1024;

/// PostgreSQL cuts longer names short.
const NAME_BYTES_MAX: usize = 63;

/// What a startup packet came to is remembered this long, for this many distinct packets in each
/// loop, so that a stampede of like clients does not queue for backends just to log in.
const OPENING_AGE_MAX: Duration = Duration::from_secs(1);
const OPENINGS_MAX: usize = 64;

pub trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

/// A client's socket, with or without TLS.
pub type Stream = Box<dyn Duplex>;

#[derive(Clone)]
pub struct Opened {
    pub session: Rc<Session>,
    pub parameters: Parameters,
}

#[derive(Default)]
pub struct Openings(FxHashMap<(RoleKey, Vec<u8>), (Duration, Opened)>);

/// A client that is in, and has been told so up to its cancel key.
pub struct Admitted<'a> {
    pub stream: Stream,
    pub attachment: Arc<Attachment>,
    pub role: PoolRole,
    pub opened: Opened,
    /// The end of the login, to go out in one write with the session's settings.
    pub greeting: Vec<u8>,
    pub places: (Counted<'a>, RolePlace<'a>),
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

pub async fn log_in(seat: &Seat, socket: TcpStream) -> Option<Admitted<'_>> {
    let (mut stream, end_point, opening) = negotiate(&seat.home.shared, socket).await.ok()?;
    let channel = Channel { end_point: end_point.as_ref().map(Digest::as_ref) };
    let mut greeting = Vec::new();
    let outcome = match opening {
        Ok(Opening::Cancel(key)) => {
            seat.home.cancel(key).await;
            return None;
        }
        Ok(Opening::Startup(startup)) => {
            admit(seat, &mut stream, channel, &startup, &mut greeting).await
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
        Ok((attachment, role, opened, places)) => {
            seat.home.stats().logins += 1;
            put_backend_key_data(&mut greeting, seat.cancel_key());
            Some(Admitted { stream, attachment, role, opened, greeting, places })
        }
        Err(Failure::Silent) => None,
        Err(Failure::Refused(error)) => {
            seat.home.stats().logins_refused += 1;
            error.put(&mut greeting, Severity::Fatal);
            stream.write_all(&greeting).await.ok()?;
            stream.shutdown().await.ok()?;
            None
        }
    }
}

/// Settles encryption, and returns what a login can be bound to and the packet that follows.
/// Nothing is read ahead, so bytes sent in the clear can never pass for part of the encrypted
/// session.
async fn negotiate(
    shared: &Shared,
    mut socket: TcpStream,
) -> io::Result<(Stream, Option<Digest>, Result<Opening, Failure>)> {
    let mut declined = Vec::new();
    let opening = loop {
        match (read_opening(&mut socket).await, &shared.identity) {
            (Ok(Opening::Tls), Some(identity)) => {
                let identity = identity.read().clone();
                socket.write_all(b"S").await?;
                let mut stream: Stream = Box::new(identity.acceptor.accept(socket).await?);
                let opening = read_opening(&mut stream).await;
                return Ok((stream, identity.end_point, opening));
            }
            (Ok(request @ (Opening::Tls | Opening::Gss)), _) if !declined.contains(&request) => {
                declined.push(request);
                socket.write_all(b"N").await?;
            }
            (Ok(Opening::Startup(_)), _)
                if shared.config.tls.as_ref().is_some_and(|it| it.required) =>
            {
                break Err(refuse("28000", "this member accepts only connections that use TLS"));
            }
            (opening, _) => break opening,
        }
    };
    Ok((Box::new(socket), None, opening))
}

async fn read_opening(stream: &mut impl Duplex) -> Result<Opening, Failure> {
    let mut prefix = [0; 4];
    stream.read_exact(&mut prefix).await?;
    let mut body = vec![0; Opening::body_length(prefix)?];
    stream.read_exact(&mut body).await?;
    Ok(Opening::decode(&body)?)
}

type Admission<'a> = (Arc<Attachment>, PoolRole, Opened, (Counted<'a>, RolePlace<'a>));

/// `out` is left with what is still to be written, whatever the outcome.
async fn admit<'a>(
    seat: &'a Seat,
    stream: &mut Stream,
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
    if startup
        .get("replication")
        .is_some_and(|it| ![&b"false"[..], b"off", b"no", b"0"].contains(&it))
    {
        let error = Diagnostic::new("0A000", "cannot open a replication connection");
        return Err(Failure::Refused(error.hint("Add a member to the group instead.")));
    }
    // Only the extension reads settings, so this is a guess that keeps most refusals cheap.
    let may_be_local = mentions(startup, "local");
    let attachment = shared.attachment.read().clone().ok_or_else(|| not_now("starting up"))?;
    check_standing(shared, &attachment, may_be_local)?;
    pass_door(&seat.home).await?;

    let account = attachment.roles.look_up(&user).await.ok_or_else(|| not_now("starting up"))?;
    let role = authenticate(stream, channel, &user, &account, out).await?;
    check_rights(shared, &user, &database, role)?;
    let place = Counted::under(shared.config.limits.clients_max, &shared.clients);
    let place = place.ok_or_else(|| refuse("53300", "sorry, too many clients already"))?;
    let role_place = RolePlace::take(shared, &user, role)?;

    let mut hasher = DefaultHasher::new();
    (attachment.number, role.oid, &user, &role.defaults).hash(&mut hasher);
    let role = PoolRole { name: user, key: hasher.finish() };
    let mut opened = open_session(seat, &role, startup).await?;
    let local = opened.session.consistency == Some(Consistency::Local);
    if check_standing(shared, &attachment, local)? != Standing::Online {
        // This is how libpq tells where to go with `target_session_attrs=read-write`.
        opened.parameters.set(b"default_transaction_read_only", b"on");
    }
    Ok((attachment, role, opened, (place, role_place)))
}

async fn pass_door(home: &EventLoop) -> Result<(), Failure> {
    let entry = home.pool.borrow_mut().door.knock(now());
    if let Entry::After(wait) | Entry::RefusedAfter(wait) = entry {
        tokio::time::sleep(wait).await;
    }
    match entry {
        Entry::Now | Entry::After(_) => Ok(()),
        Entry::RefusedAfter(_) => Err(Failure::Refused(errors::overloaded())),
    }
}

fn mentions(startup: &Startup, word: &str) -> bool {
    startup.encoded_pairs().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
}

fn truncate(name: &[u8]) -> String {
    let name = String::from_utf8_lossy(name);
    name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned()
}

fn check_standing(
    shared: &Shared,
    attachment: &Attachment,
    local: bool,
) -> Result<Standing, Failure> {
    match attachment.replicator.standing() {
        _ if shared.drain() != Drain::No => Err(not_now("shutting down")),
        standing if standing == Standing::Online || local && attachment.replicator.readable() => {
            Ok(standing)
        }
        standing => Err(not_now(standing)),
    }
}

async fn authenticate<'a>(
    stream: &mut Stream,
    channel: Channel<'_>,
    user: &str,
    account: &'a Account,
    out: &mut Vec<u8>,
) -> Result<&'a Role, Failure> {
    let failed = |failure| match failure {
        scram::Failure::Malformed | scram::Failure::Mechanism => {
            refuse("08P01", failure.to_string())
        }
        scram::Failure::Downgraded | scram::Failure::OtherChannel => {
            refuse("28000", failure.to_string())
        }
        scram::Failure::WrongPassword => {
            refuse("28P01", format!("password authentication failed for user \"{user}\""))
        }
    };
    let first = ask(stream, Authentication::Sasl { mechanisms: channel.mechanisms() }, out).await?;
    let mut fields = Fields(&first);
    let mechanism = fields.string()?;
    if fields.u32()? as usize != fields.0.len() {
        return Err(Violation::Format.into());
    }
    let (exchange, challenge) =
        Exchange::begin(account.verifier.clone(), channel, mechanism, fields.0, rand::random())
            .map_err(failed)?;
    let proof = ask(stream, Authentication::SaslContinue(&challenge), out).await?;
    let signature = exchange.finish(&proof).map_err(failed)?;
    let role = account.role.as_ref().ok_or_else(|| failed(scram::Failure::WrongPassword))?;
    Authentication::SaslFinal(&signature).put(out);
    Authentication::Ok.put(out);
    Ok(role)
}

/// Sends a step of the exchange after what is in `out`, and returns the body of the answer.
async fn ask(
    stream: &mut Stream,
    step: Authentication<'_>,
    out: &mut Vec<u8>,
) -> Result<Vec<u8>, Failure> {
    step.put(out);
    stream.write_all(&std::mem::take(out)).await?;
    stream.flush().await?;
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    if header[0] != b'p' {
        return Err(Violation::Type(header[0]).into());
    }
    Frame::first(&header, SASL_BYTES_MAX)?;
    let mut body = vec![0; Fields(&header[1..]).u32()? as usize - 4];
    stream.read_exact(&mut body).await?;
    Ok(body)
}

fn check_rights(shared: &Shared, user: &str, database: &str, role: &Role) -> Result<(), Failure> {
    if !role.can_log_in {
        Err(refuse("28000", format!("role \"{user}\" is not permitted to log in")))
    } else if database != shared.config.database {
        let error = Diagnostic::new("3D000", format!("database \"{database}\" does not exist"));
        let detail = format!("This group's one database is \"{}\".", shared.config.database);
        Err(Failure::Refused(error.detail(detail)))
    } else if !role.can_connect {
        let error =
            Diagnostic::new("42501", format!("permission denied for database \"{database}\""));
        Err(Failure::Refused(error.detail("User does not have CONNECT privilege.")))
    } else {
        Ok(())
    }
}

/// Has a backend turn the startup packet's settings into a session.
async fn open_session(seat: &Seat, role: &PoolRole, startup: &Startup) -> Result<Opened, Failure> {
    let key = (role.key, startup.encoded_pairs().to_vec());
    if let Some(opened) = recall(&seat.home, &key) {
        return Ok(opened);
    }
    let (mut lease, mut backend) =
        Lease::take(seat, role, Purpose::Login).await.map_err(|refusal| match refusal {
            Refusal::Shed => Failure::Refused(errors::overloaded()),
            Refusal::Failed(error) => Failure::Refused(error),
        })?;
    // Someone who was ahead in the queue may have done it meanwhile.
    if let Some(opened) = recall(&seat.home, &key) {
        lease.give_back(backend);
        return Ok(opened);
    }
    let mut calls = Vec::new();
    put_function_call(&mut calls, ADOPT_OID, &[]);
    put_function_call(&mut calls, OPEN_SESSION_OID, startup.encoded_pairs());
    backend.session = None;
    lease.socket.exchange(&calls, 2, &mut backend).await.map_err(Failure::Refused)?;
    let session =
        backend.session.clone().ok_or_else(|| Failure::Refused(errors::backend_lost()))?;
    let opened = Opened { session, parameters: backend.parameters.clone() };
    lease.give_back(backend);

    let (now, openings) = (now(), &mut seat.home.openings.borrow_mut().0);
    openings.retain(|_, (since, _)| now - *since < OPENING_AGE_MAX);
    // The right to become another role may be revoked at any moment.
    let changes_role = mentions(startup, "role") || mentions(startup, "authorization");
    if openings.len() < OPENINGS_MAX && !changes_role {
        openings.insert(key, (now, opened.clone()));
    }
    Ok(opened)
}

fn recall(home: &EventLoop, key: &(RoleKey, Vec<u8>)) -> Option<Opened> {
    let openings = home.openings.borrow();
    let (since, opened) = openings.0.get(key)?;
    (now() - *since < OPENING_AGE_MAX).then(|| opened.clone())
}

/// Counts a client against its role's connection limit, on this member, until it is dropped.
pub struct RolePlace<'a> {
    shared: &'a Shared,
    oid: u32,
}

impl<'a> RolePlace<'a> {
    fn take(shared: &'a Shared, user: &str, role: &Role) -> Result<Self, Failure> {
        let mut counts = shared.clients_by_role.lock();
        if role.connections_max.is_some_and(|limit| counts.get(&role.oid).unwrap_or(&0) >= &limit) {
            return Err(refuse("53300", format!("too many connections for role \"{user}\"")));
        }
        *counts.entry(role.oid).or_default() += 1;
        Ok(Self { shared, oid: role.oid })
    }
}

impl Drop for RolePlace<'_> {
    fn drop(&mut self) {
        let mut counts = self.shared.clients_by_role.lock();
        match counts.get_mut(&self.oid) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(counts.remove(&self.oid)),
        }
    }
}
