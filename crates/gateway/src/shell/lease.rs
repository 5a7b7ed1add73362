//! Waiting for a backend, and holding it. Both can be dropped at any point.

use std::future::poll_fn;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use interlock_wire::Diagnostic;

use super::backend_socket::BackendSocket;
use super::event_loop::{EventLoop, Mailbox, Seat};
use super::now;
use crate::conversation::Backend;
use crate::lane::Opening;
use crate::pool::{Activity, Grant, LeaseId, Purpose, RoleId, RoleKey, Ticket, User};
use crate::{Overload, Stage};

/// PostgreSQL may be at a connection limit only because backends are idle in other loops, or have
/// not quite exited. So they are closed, and it is asked this many times, this far apart.
const CONNECT_TRIES: usize = 100;
const CONNECT_PAUSE: Duration = Duration::from_millis(20);

pub type Pooled = (BackendSocket, Box<Backend>);

/// The backends that a client can use.
#[derive(Clone)]
pub struct PoolRole {
    /// What the role was called when the client logged in. Its identity is `oid`.
    pub name: String,
    pub oid: u32,
    pub key: RoleKey,
    pub id: RoleId,
    pub is_superuser: bool,
    /// The client's database, unless that is the group's.
    pub other_database: Option<&'static str>,
}

impl PoolRole {
    pub fn new(name: String, oid: u32, key: RoleKey, is_superuser: bool) -> Self {
        Self { id: Self::id_of(&name), name, oid, key, is_superuser, other_database: None }
    }

    /// A role is known by its name, since logins are throttled before it is looked up.
    pub fn id_of(name: &str) -> RoleId {
        RoleId(BuildHasherDefault::<DefaultHasher>::default().hash_one(name))
    }

    fn user(&self) -> User {
        User { role: self.id, key: self.key, is_superuser: self.is_superuser, enters_lane: false }
    }
}

#[expect(clippy::large_enum_variant, reason = "a box would cost each transaction an allocation")]
pub enum Room<'a> {
    InBackend((Lease, Box<Backend>)),
    InLane(LanePass<'a>),
}

pub enum Refusal {
    Shed(Overload),
    /// No backend could be started.
    Failed(Diagnostic),
}

/// A slot in the pool. Dropping it ends the backend, unless that was given back.
struct PoolSlot {
    home: Rc<EventLoop>,
    mailbox: Rc<Mailbox>,
    id: LeaseId,
    role: RoleId,
    /// When its transaction got it. A lane has no such time.
    since: Option<Duration>,
    given_back: Option<Pooled>,
}

impl PoolSlot {
    /// Makes the backend exit, if there is one. It counts against the role until it has.
    fn end_backend(&self) {
        if let Some(process) = self.mailbox.backend.take() {
            self.home.pool.borrow_mut().begin_exit(self.role);
            self.home.await_exit(self.role, process);
        }
    }

    /// Starts a backend as `role`, whatever that is called by now. PostgreSQL takes only a name,
    /// and the extension refuses the connection if that name has come to mean another role.
    async fn start_backend(&self, role: &PoolRole) -> Result<Pooled, Diagnostic> {
        let error = match self.start_backend_as(&role.name, role).await {
            Ok(pooled) => return Ok(pooled),
            Err(error) => error,
        };
        let Some(attachment) = self.home.shared.attachment.read().clone() else {
            return Err(error);
        };
        match attachment.roles.name_of(role.oid).await {
            Some(name) if name != role.name => self.start_backend_as(&name, role).await,
            _ => Err(error),
        }
    }

    async fn start_backend_as(&self, name: &str, role: &PoolRole) -> Result<Pooled, Diagnostic> {
        let mut socket = BackendSocket::connect(&self.home).await?;
        self.end_backend();
        self.mailbox.backend.replace(Some(socket.process.clone()));
        let backend = socket.log_in(&self.home, name, role.oid, role.other_database).await?;
        Ok((socket, backend))
    }
}

impl Drop for PoolSlot {
    fn drop(&mut self) {
        let now = now();
        // These were meant for this lease, and must not hit the next.
        self.mailbox.evict.set(false);
        self.mailbox.displace.set(None);
        self.mailbox.linger.set(false);
        if self.given_back.is_none() {
            self.end_backend();
        }
        self.mailbox.backend.take();
        self.home.pool.borrow_mut().release(self.id, self.given_back.take(), now);
        self.home.admit(now);
        self.since.inspect(|&since| self.home.record(Stage::Execute, now - since));
    }
}

pub struct Lease {
    pub socket: BackendSocket,
    place: PoolSlot,
    activity: Activity,
}

impl Lease {
    pub async fn take(
        seat: &Seat,
        role: &PoolRole,
        purpose: Purpose,
    ) -> Result<(Self, Box<Backend>), Refusal> {
        let admitted = await_admission(seat, role.user(), purpose, None).await;
        Self::open(seat, role, admitted.map_err(Refusal::Shed)?).await
    }

    /// Like [`Self::take`], but a transaction that has an opening for a lane may get a pass instead.
    pub async fn take_or_pass<'a>(
        seat: &'a Seat,
        role: &PoolRole,
        purpose: Purpose,
        opening: Option<Opening>,
    ) -> Result<Room<'a>, Refusal> {
        match await_admission(seat, role.user(), purpose, opening).await.map_err(Refusal::Shed)? {
            (Grant { lease: LeaseId::PASS, .. }, _) => {
                Ok(Room::InLane(LanePass { home: &seat.home, role: role.id }))
            }
            granted => Self::open(seat, role, granted).await.map(Room::InBackend),
        }
    }

    async fn open(
        seat: &Seat,
        role: &PoolRole,
        (Grant { lease: id, backend }, since): (Grant<Pooled>, Duration),
    ) -> Result<(Self, Box<Backend>), Refusal> {
        let (home, mailbox) = (seat.home.clone(), seat.mailbox.clone());
        let place =
            PoolSlot { home, mailbox, id, role: role.id, since: Some(since), given_back: None };
        seat.mailbox.backend.replace(backend.as_ref().map(|(socket, _)| socket.process.clone()));
        let is_usable = |(socket, backend): &Pooled| {
            let is_own = socket.last_user.as_ptr() == Rc::as_ptr(&seat.mailbox);
            (is_own || !backend.is_private) && socket.is_silent()
        };
        let ((socket, backend), activity) = match backend.filter(is_usable) {
            Some(pooled) => (pooled, Activity::Executing),
            None => (Box::pin(connect(&place, role)).await?, Activity::Connecting),
        };
        socket.process.tenancy.lock().holder = seat.mailbox.pid.get().map(|pid| (pid, since));
        Ok((Self { socket, place, activity }, backend))
    }

    pub fn give_back(self, backend: Box<Backend>) {
        let Self { mut socket, mut place, .. } = self;
        socket.follow(&place.home.pinning.borrow());
        socket.process.tenancy.lock().holder = None;
        socket.last_user = Rc::downgrade(&place.mailbox);
        place.given_back = Some((socket, backend));
    }

    /// `progressed` says that the backend has just been written to or read from.
    pub fn report(&mut self, activity: Activity, progressed: bool, now: Duration) {
        let changed = std::mem::replace(&mut self.activity, activity) != activity;
        if changed || progressed && activity == Activity::AwaitingClient {
            self.place.home.pool.borrow_mut().set_activity(self.place.id, activity, now);
            self.place.home.admit(now);
        }
    }

    /// From now on the backend counts as neither running nor slow.
    pub fn keep_for_lane(&mut self) {
        self.place.since = None;
        self.report(Activity::Pinned, false, now());
    }

    /// Whether [`Self::pin`] would succeed now.
    pub fn may_pin(&self) -> bool {
        self.place.home.pool.borrow().may_pin(self.place.id)
    }

    /// Whether the session may keep the backend between its transactions.
    pub fn pin(&self) -> bool {
        self.place.home.pool.borrow_mut().pin(self.place.id)
    }
}

/// A lease whose transaction has yet to begin. Dropping it gives the backend back.
pub struct Standby(Option<(Lease, Box<Backend>)>);

impl Standby {
    pub fn new(leased: (Lease, Box<Backend>)) -> Self {
        Self(Some(leased))
    }

    /// Says that it is going to wait, so that a full pool may take the backend back.
    pub fn rest(&mut self) {
        self.0.iter_mut().for_each(|it| it.0.report(Activity::Standby, false, now()));
    }

    pub fn pid(&self) -> Option<i32> {
        self.0.as_ref()?.0.socket.process.pid.get()
    }

    pub fn is_evicted(&self) -> bool {
        self.0.as_ref().is_some_and(|(lease, _)| lease.place.mailbox.evict.get())
    }

    pub fn begin(mut self) -> (Lease, Box<Backend>) {
        self.0.take().expect("it is taken only here and when dropped")
    }
}

impl Drop for Standby {
    fn drop(&mut self) {
        if let Some((lease, backend)) = self.0.take() {
            lease.give_back(backend);
        }
    }
}

async fn connect(place: &PoolSlot, role: &PoolRole) -> Result<Pooled, Refusal> {
    let mut tries = 1;
    loop {
        match place.start_backend(role).await {
            Err(error) if &*error.sqlstate == "53300" && tries < CONNECT_TRIES => {
                place.home.shared.trim();
                tokio::time::sleep(CONNECT_PAUSE).await;
                tries += 1;
            }
            opened => return opened.map_err(Refusal::Failed),
        }
    }
}

/// Lets a transaction run its first statement in a lane.
pub struct LanePass<'a> {
    home: &'a EventLoop,
    role: RoleId,
}

impl<'a> LanePass<'a> {
    /// There is none for a client that is shed.
    pub async fn take(seat: &'a Seat, role: &PoolRole, purpose: Purpose) -> Result<Self, Overload> {
        await_admission(seat, User { enters_lane: true, ..role.user() }, purpose, None).await?;
        Ok(Self { home: &seat.home, role: role.id })
    }
}

impl Drop for LanePass<'_> {
    fn drop(&mut self) {
        let now = now();
        self.home.pool.borrow_mut().return_pass(self.role, now);
        self.home.admit(now);
    }
}

/// Counts towards the later statements in lanes until it is dropped.
pub struct LaterStatement<'a>(&'a EventLoop);

impl<'a> LaterStatement<'a> {
    pub fn begin(home: &'a EventLoop) -> Self {
        home.pool.borrow_mut().count_later_statements(1, now());
        Self(home)
    }
}

impl Drop for LaterStatement<'_> {
    fn drop(&mut self) {
        let now = now();
        self.0.pool.borrow_mut().count_later_statements(-1, now);
        self.0.admit(now);
    }
}

/// Queues if it must. Returns the grant and its time, unless the client is shed.
async fn await_admission(
    seat: &Seat,
    user: User,
    purpose: Purpose,
    opening: Option<Opening>,
) -> Result<(Grant<Pooled>, Duration), Overload> {
    let (home, asked) = (&seat.home, now());
    let requested = home.pool.borrow_mut().request(user, purpose, seat.mailbox.clone(), asked);
    if let (Err(ticket), Some(opening)) = (&requested, opening) {
        home.pool.borrow_mut().note_hope_for_lane(*ticket, opening);
    }
    home.admit(asked);
    let (grant, since) = match requested {
        Ok(grant) => (grant, asked),
        Err(ticket) => (Queued { seat, role: user.role, ticket }.turn().await?, now()),
    };
    home.record(Stage::Queue, since - asked);
    Ok((grant, since))
}

struct Queued<'a> {
    seat: &'a Seat,
    role: RoleId,
    ticket: Ticket,
}

impl Queued<'_> {
    async fn turn(self) -> Result<Grant<Pooled>, Overload> {
        poll_fn(|_| self.seat.mailbox.turn.take().map_or(Poll::Pending, Poll::Ready)).await
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        let home = &self.seat.home;
        home.pool.borrow_mut().withdraw(self.ticket);
        match self.seat.mailbox.turn.take().and_then(Result::ok) {
            Some(Grant { lease: LeaseId::PASS, .. }) => drop(LanePass { home, role: self.role }),
            Some(Grant { lease, backend }) => {
                let now = now();
                home.pool.borrow_mut().release(lease, backend, now);
                home.admit(now);
            }
            None => {}
        }
    }
}

/// Counts towards the commits in flight until it is dropped.
pub struct Committing<'a> {
    home: &'a EventLoop,
    role: RoleId,
    since: Duration,
}

impl<'a> Committing<'a> {
    pub fn begin(home: &'a EventLoop, role: RoleId) -> Self {
        home.pool.borrow_mut().begin_commit(role);
        Self { home, role, since: now() }
    }
}

impl Drop for Committing<'_> {
    fn drop(&mut self) {
        let now = now();
        self.home.pool.borrow_mut().end_commit(self.role);
        self.home.admit(now);
        self.home.record(Stage::Commit, now - self.since);
    }
}
