//! Waiting for a backend, and holding it. Both can be dropped at any point.

use std::future::poll_fn;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use interlock_wire::Diagnostic;

use super::backend_socket::BackendSocket;
use super::event_loop::{ClientMailbox, ClientSlot, EventLoop, Shed};
use super::now;
use crate::LatencyStage;
use crate::conversation::BackendState;
use crate::pool::{
    LeaseActivity, LeaseId, LeasePurpose, PoolGrant, QueueTicket, RoleId, RoleKey, User,
};

/// PostgreSQL may be at a connection limit only because backends are idle in other loops, or have
/// not quite exited. So they are closed, and it is asked this many times, this far apart.
const CONNECT_TRIES: usize = 100;
const CONNECT_PAUSE: Duration = Duration::from_millis(20);

/// A backend as the pool keeps it: its socket, and what is known of its state.
pub type Pooled = (BackendSocket, Box<BackendState>);

/// A client's role, which decides which backends it can use and what they are charged to.
#[derive(Clone)]
pub struct PoolRole {
    /// What the role was called when the client logged in. Its identity is `oid`.
    pub name: String,
    pub oid: u32,
    /// The database that the client logged in to. `key` depends on it.
    pub database: String,
    pub key: RoleKey,
    pub id: RoleId,
    pub is_superuser: bool,
}

impl PoolRole {
    /// The id of the role with this name. It comes from the name, since logins are throttled before
    /// the role is looked up.
    pub fn id_of(name: &str) -> RoleId {
        RoleId(BuildHasherDefault::<DefaultHasher>::default().hash_one(name))
    }

    fn user(&self) -> User {
        User { role: self.id, key: self.key, is_superuser: self.is_superuser }
    }
}

/// Why a client got no backend.
pub enum LeaseRefusal {
    Shed,
    /// No backend could be started.
    Failed(Diagnostic),
}

/// The pool's record of one lease. Dropping it ends the backend, unless that was given back.
struct PoolSlot {
    event_loop: Rc<EventLoop>,
    mailbox: Rc<ClientMailbox>,
    id: LeaseId,
    role: RoleId,
    since: Duration,
    given_back: Option<Pooled>,
}

impl PoolSlot {
    /// Makes the backend exit, if there is one. It counts against the role until it has.
    fn end_backend(&self) {
        if let Some(process) = self.mailbox.backend.take() {
            self.event_loop.pool.borrow_mut().begin_exit(self.role);
            self.event_loop.await_exit(self.role, process);
        }
    }

    /// Starts a backend as `role`, whatever that is called by now. PostgreSQL takes only a name,
    /// and the extension refuses the connection if that name has come to mean another role.
    async fn start_backend(&self, role: &PoolRole) -> Result<Pooled, Diagnostic> {
        let error = match self.start_backend_as(&role.name, role).await {
            Ok(pooled) => return Ok(pooled),
            Err(error) => error,
        };
        let Some(attachment) = self.event_loop.shared.attachment.read().clone() else {
            return Err(error);
        };
        match attachment.roles.name_of(role.oid).await {
            Some(name) if name != role.name => self.start_backend_as(&name, role).await,
            _ => Err(error),
        }
    }

    async fn start_backend_as(&self, name: &str, role: &PoolRole) -> Result<Pooled, Diagnostic> {
        let mut socket = BackendSocket::connect(&self.event_loop).await?;
        self.end_backend();
        self.mailbox.backend.replace(Some(socket.process.clone()));
        let backend = socket.log_in(&self.event_loop, name, role.oid, &role.database).await?;
        Ok((socket, backend))
    }
}

impl Drop for PoolSlot {
    fn drop(&mut self) {
        let now = now();
        // These were meant for this lease, and must not hit the next.
        self.mailbox.evict.set(false);
        self.mailbox.displace.set(None);
        self.mailbox.mark_long.set(false);
        if self.given_back.is_none() {
            self.end_backend();
        }
        self.mailbox.backend.take();
        self.event_loop.pool.borrow_mut().release(self.id, self.given_back.take(), now);
        self.event_loop.admit(now);
        self.event_loop.record(LatencyStage::Execute, now - self.since);
    }
}

/// A backend that one client holds. Dropping it ends the backend.
pub struct BackendLease {
    pub socket: BackendSocket,
    pool_slot: PoolSlot,
    activity: LeaseActivity,
}

impl BackendLease {
    /// Queues for a backend, and starts one if the pool has none that fits.
    pub async fn take(
        slot: &ClientSlot,
        role: &PoolRole,
        purpose: LeasePurpose,
    ) -> Result<(Self, Box<BackendState>), LeaseRefusal> {
        let event_loop = &slot.event_loop;
        let asked = now();
        let requested =
            event_loop.pool.borrow_mut().request(role.user(), purpose, slot.mailbox.clone(), asked);
        event_loop.admit(asked);
        let (PoolGrant { lease: id, backend }, since) = match requested {
            Ok(grant) => (grant, asked),
            Err(ticket) => (Queued { slot, ticket }.grant().await?, now()),
        };
        event_loop.record(LatencyStage::Queue, since - asked);

        let pool_slot = PoolSlot {
            event_loop: event_loop.clone(),
            mailbox: slot.mailbox.clone(),
            id,
            role: role.id,
            since,
            given_back: None,
        };
        slot.mailbox.backend.replace(backend.as_ref().map(|(socket, _)| socket.process.clone()));
        let ((socket, backend), activity) = match backend.filter(|(socket, _)| socket.is_silent()) {
            Some(pooled) => (pooled, LeaseActivity::Executing),
            None => (Box::pin(connect(&pool_slot, role)).await?, LeaseActivity::Connecting),
        };
        slot.mailbox.identity.lease(&socket.process);
        Ok((Self { socket, pool_slot, activity }, backend))
    }

    /// Returns the backend to the pool for another client.
    pub fn give_back(self, backend: Box<BackendState>) {
        let Self { mut socket, mut pool_slot, .. } = self;
        match pool_slot.event_loop.pinning.borrow().has_long_statements {
            true => socket.unpin_from_core(),
            false => socket.pin_to_core(),
        }
        pool_slot.given_back = Some((socket, backend));
    }

    /// Tells the pool what the backend is doing. `progressed` says that it has just been written to
    /// or read from.
    pub fn report(&mut self, activity: LeaseActivity, progressed: bool, now: Duration) {
        let changed = std::mem::replace(&mut self.activity, activity) != activity;
        if changed || progressed && activity == LeaseActivity::AwaitingClient {
            self.pool_slot.event_loop.pool.borrow_mut().set_activity(
                self.pool_slot.id,
                activity,
                now,
            );
            self.pool_slot.event_loop.admit(now);
        }
    }

    /// Asks that the session may keep the backend between its transactions, and returns whether it
    /// may.
    pub fn pin(&self) -> bool {
        self.pool_slot.event_loop.pool.borrow_mut().pin(self.pool_slot.id)
    }
}

async fn connect(pool_slot: &PoolSlot, role: &PoolRole) -> Result<Pooled, LeaseRefusal> {
    let mut tries = 1;
    loop {
        match pool_slot.start_backend(role).await {
            Err(error) if &*error.sqlstate == "53300" && tries < CONNECT_TRIES => {
                // A role's own limit must not cost the other roles their backends.
                let is_own_limit = error.message.starts_with("too many connections for role");
                match is_own_limit {
                    true => pool_slot.event_loop.shared.trim_role(role.id),
                    false => pool_slot.event_loop.shared.trim(),
                }
                tokio::time::sleep(CONNECT_PAUSE).await;
                tries += 1;
            }
            opened => return opened.map_err(LeaseRefusal::Failed),
        }
    }
}

struct Queued<'a> {
    slot: &'a ClientSlot,
    ticket: QueueTicket,
}

impl Queued<'_> {
    async fn grant(self) -> Result<PoolGrant<Pooled>, LeaseRefusal> {
        let outcome = &self.slot.mailbox.queue_outcome;
        let outcome = poll_fn(|_| outcome.take().map_or(Poll::Pending, Poll::Ready)).await;
        outcome.map_err(|Shed| LeaseRefusal::Shed)
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        let event_loop = &self.slot.event_loop;
        event_loop.pool.borrow_mut().withdraw(self.ticket);
        if let Some(Ok(PoolGrant { lease, backend })) = self.slot.mailbox.queue_outcome.take() {
            let now = now();
            event_loop.pool.borrow_mut().release(lease, backend, now);
            event_loop.admit(now);
        }
    }
}
