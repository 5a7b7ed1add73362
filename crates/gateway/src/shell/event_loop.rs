//! One thread, its clients and its pool.

use std::cell::{Cell, OnceCell, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use interlock_replicator::BusyPoll;
use interlock_wire::startup::{CancelKey, CancelSecret};
use nix::sys::signal::Signal;
use parking_lot::MutexGuard;
use slab::Slab;
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::{Notify, mpsc, oneshot};

use super::affinity::{Affinity, PinningPolicy};
use super::backlog::{Backlog, Backlogged};
use super::client_log::ClientOrigin;
use super::directory::{self, DirectoryEntry, Found, Inquiry};
use super::lease::Pooled;
use super::lock_waits::{self, LockWaits, TableLock};
use super::login::{Arrival, SessionCache};
use super::pending_logins::PendingLogins;
use super::process::Process;
use super::sessions::{SessionIdentity, Terminated};
use super::watchdog::{Freeze, ThreadHeartbeat};
use super::{GatewayShared, LoopHandle, client, now};
use crate::pool::{Pool, PoolGrant, PoolLimits, PoolOrder, Retired, RoleId};
use crate::{GatewayStats, LatencyStage};

/// A cancel key's process id is the loop's index and then the client's number in that loop.
pub const LOOPS_MAX: usize = 255;
const CLIENT_BITS: u32 = 23;

/// How often the pool is looked over while it has work, and otherwise.
const BUSY_TICK: Duration = Duration::from_millis(5);
const QUIET_TICK: Duration = Duration::from_secs(1);

/// The most that one read takes from a socket. Tokio makes a task yield after 128 operations, so
/// this also keeps a bulk transfer from holding the loop for more than about a megabyte.
const READ_BYTES: usize = 16 << 10;

/// What another thread asks of a loop.
pub enum LoopCommand {
    Serve(Arrival),
    Freeze(Freeze),
    /// Close this role's idle backends.
    Trim(RoleId),
    Preempt {
        pid: i32,
        seen_at: Duration,
        table: Option<String>,
    },
    Terminate(Terminated),
    Inquire(Arc<Inquiry>, oneshot::Sender<Found>),
    /// The sender is dropped once the client has been told.
    Cancel(CancelKey, oneshot::Sender<()>),
}

/// Says that a client has been shed from the pool's queue.
pub struct Shed;

/// How the rest of the loop reaches a client's task. Signals of one kind merge, so it is bounded.
pub struct ClientMailbox {
    waker: Waker,
    secret: Cell<CancelSecret>,
    pub identity: SessionIdentity,
    pub origin: RefCell<ClientOrigin>,
    /// Set once it has logged in.
    pub entry: OnceCell<DirectoryEntry>,
    /// The backend that it holds.
    pub backend: RefCell<Option<Rc<Process>>>,
    /// How its wait for a backend has ended, until it looks.
    pub queue_outcome: Cell<Option<Result<PoolGrant<Pooled>, Shed>>>,
    pub backlogged: Cell<Backlogged>,
    pub cancel: Cell<bool>,
    pub evict: Cell<bool>,
    /// Like `evict`, for a transaction that waits for this lock.
    pub displace: Cell<Option<TableLock>>,
    pub mark_long: Cell<bool>,
    pub preempt: Cell<Option<(Duration, Option<String>)>>,
}

impl ClientMailbox {
    /// Has the client's task look at its mailbox.
    pub fn wake(&self) {
        self.waker.wake_by_ref();
    }

    /// The process id of the backend that the client holds.
    pub fn backend_pid(&self) -> Option<i32> {
        self.backend.borrow().as_ref()?.pid.get()
    }

    /// Sends the client's backend SIGTERM. The client's task then reads its last messages, like
    /// those of any backend that dies.
    fn terminate_backend(&self) {
        self.backend.borrow().iter().for_each(|process| process.signal(Signal::SIGTERM));
    }
}

/// What the tasks of one thread share.
pub struct EventLoop {
    pub shared: Arc<GatewayShared>,
    pub index: usize,
    pub affinity: Option<Affinity>,
    pub pinning: RefCell<PinningPolicy>,
    pub pool: RefCell<Pool<Pooled, Rc<ClientMailbox>>>,
    pub session_cache: RefCell<SessionCache>,
    pub pending_logins: PendingLogins,
    pub lock_waits: LockWaits,
    pub backlog: Backlog,
    /// Every socket is read into this, so that an idle client needs no buffer.
    pub scratch: RefCell<Vec<u8>>,
    pub busy_poll: BusyPoll,
    mailboxes: RefCell<Slab<Rc<ClientMailbox>>>,
    quiet: Cell<bool>,
    pool_changed: Notify,
}

/// Starts the thread of the loop with this index.
pub fn start(
    shared: Arc<GatewayShared>,
    index: usize,
    inbox: mpsc::Receiver<LoopCommand>,
) -> io::Result<ThreadHeartbeat> {
    let (report, started) = std::sync::mpsc::sync_channel(1);
    std::thread::Builder::new().name(format!("gateway-{index}")).spawn(move || {
        match Builder::new_current_thread().enable_all().build_local(LocalOptions::default()) {
            Ok(runtime) => {
                let _ = report.send(ThreadHeartbeat::start(runtime.handle()));
                let event_loop = Rc::new(EventLoop::new(shared, index));
                runtime.spawn_local(event_loop.clone().run_housekeeping());
                runtime.spawn_local(lock_waits::watch(event_loop.clone()));
                let this = event_loop.clone();
                runtime.spawn_local(async move { this.backlog.serve().await });
                runtime.spawn_local(event_loop.busy_poll.run());
                runtime.block_on(event_loop.serve_commands(inbox));
            }
            Err(error) => drop(report.send(Err(error))),
        }
    })?;
    started.recv().map_err(io::Error::other)?
}

impl EventLoop {
    fn new(shared: Arc<GatewayShared>, index: usize) -> Self {
        let (config, limits) = (&shared.config, shared.config.limits);
        let core = config.cores.iter().cycle().nth(index);
        let pool = Pool::new(PoolLimits {
            backends_max: (limits.backends_max / config.loops).max(2),
            running_max: limits.running_max.max(1),
            committing_max: limits.committing_max.div_ceil(config.loops).max(1),
            queue_wait_max: limits.queue_wait_max,
            queue_spared: limits.queue_spared.div_ceil(config.loops),
        });
        Self {
            index,
            affinity: core.and_then(|&core| Affinity::pin_thread(core)),
            pinning: RefCell::default(),
            pool: RefCell::new(pool),
            session_cache: RefCell::default(),
            pending_logins: PendingLogins::default(),
            lock_waits: LockWaits::default(),
            backlog: Backlog::default(),
            scratch: RefCell::new(vec![0; READ_BYTES]),
            busy_poll: BusyPoll::default(),
            mailboxes: RefCell::default(),
            quiet: Cell::new(false),
            pool_changed: Notify::new(),
            shared,
        }
    }

    fn handle(&self) -> &LoopHandle {
        &self.shared.loops[self.index]
    }

    /// The mailboxes of all of this loop's clients.
    pub fn all_mailboxes(&self) -> Vec<Rc<ClientMailbox>> {
        self.mailboxes.borrow().iter().map(|(_, it)| it.clone()).collect()
    }

    /// Locks this loop's statistics.
    pub fn stats(&self) -> MutexGuard<'_, GatewayStats> {
        self.handle().stats.lock()
    }

    /// Adds a time to the histogram of its stage.
    pub fn record(&self, stage: LatencyStage, time: Duration) {
        self.stats().latency.entry(stage).or_default().record(time);
    }

    /// Grants backends to as many queued clients as there is room for. Call it after any change to
    /// the pool.
    pub fn admit(&self, now: Duration) {
        let mut pool = self.pool.borrow_mut();
        while let Some((client, grant)) = pool.next_grant(now) {
            client.queue_outcome.set(Some(Ok(grant)));
            client.wake();
        }
        if self.quiet.take() {
            self.pool_changed.notify_one();
        }
    }

    /// Ends a backend that the pool counts as exiting, and tells the pool when it has gone.
    pub fn await_exit(self: &Rc<Self>, role: RoleId, process: Rc<Process>) {
        let this = self.clone();
        tokio::task::spawn_local(async move {
            process.end().await;
            this.pool.borrow_mut().end_exit(role);
            this.admit(now());
        });
    }

    async fn serve_commands(self: Rc<Self>, mut inbox: mpsc::Receiver<LoopCommand>) {
        loop {
            tokio::select! {
                Some(command) = inbox.recv() => self.execute(command),
                () = self.handle().trim.notified() => {
                    self.pool.borrow_mut().close_idle();
                    self.admit(now());
                }
                () = self.handle().wake_clients.notified() => {
                    self.mailboxes.borrow().iter().for_each(|(_, it)| it.wake());
                }
            }
        }
    }

    fn execute(self: &Rc<Self>, command: LoopCommand) {
        match command {
            LoopCommand::Serve(arrival) => {
                let this = self.clone();
                tokio::task::spawn_local(async move {
                    client::serve(&this, arrival).await;
                    this.handle().connections.fetch_sub(1, Relaxed);
                });
            }
            LoopCommand::Trim(role) => {
                self.pool.borrow_mut().close_idle_of(role);
                self.admit(now());
            }
            LoopCommand::Inquire(inquiry, reply) => {
                tokio::task::spawn_local(directory::answer(self.clone(), inquiry, reply));
            }
            LoopCommand::Freeze(freeze) => freeze.inflict(),
            LoopCommand::Preempt { pid, seen_at, table } => {
                if let Some(client) =
                    self.pool.borrow().clients().find(|it| it.backend_pid() == Some(pid))
                {
                    // A repeat may not know the table.
                    let known = client.preempt.take().and_then(|(_, table)| table);
                    client.preempt.set(Some((seen_at, table.or(known))));
                    client.wake();
                }
            }
            LoopCommand::Terminate(terminated) => {
                let mailboxes = self.mailboxes.borrow();
                let concerned = mailboxes.iter().filter(|(_, it)| it.identity.hear_of(terminated));
                concerned.for_each(|(_, it)| it.wake());
            }
            LoopCommand::Cancel(key, _done) => {
                let number = (key.pid & ((1 << CLIENT_BITS) - 1)) as usize;
                if let Some(client) = self.mailboxes.borrow().get(number)
                    && client.secret.get() == key.secret
                {
                    client.cancel.set(true);
                    client.wake();
                }
            }
        }
    }

    /// Passes a cancel request to the client's loop. It returns only when the request has arrived:
    /// a driver waits for that, so that its cancel cannot hit its own next statement.
    pub async fn cancel(&self, key: CancelKey) {
        let index = ((key.pid >> CLIENT_BITS) as usize).wrapping_sub(1);
        if let Some(handle) = self.shared.loops.get(index) {
            let (done, arrived) = oneshot::channel();
            let _ = handle.commands.send(LoopCommand::Cancel(key, done)).await;
            let _ = arrived.await;
        }
    }

    /// Ticks the pool for ever, and carries out what it orders.
    async fn run_housekeeping(self: Rc<Self>) {
        loop {
            let now = now();
            let orders = self.pool.borrow_mut().tick(now);
            for (client, order) in orders {
                match order {
                    PoolOrder::Shed => client.queue_outcome.set(Some(Err(Shed))),
                    PoolOrder::Evict => client.evict.set(true),
                    PoolOrder::MarkLong => client.mark_long.set(true),
                    PoolOrder::Terminate => client.terminate_backend(),
                }
                client.wake();
            }
            self.quiet.set(false);
            self.admit(now);
            for Retired { role, backend: (socket, _) } in self.pool.borrow_mut().take_retired() {
                self.await_exit(role, socket.process.clone());
            }
            if self.pool.borrow().suspects_lock_waits() {
                self.lock_waits.suspect();
            }
            self.pinning.borrow_mut().sample(now, self.pool.borrow().mean_running(now));
            self.stats().pool = self.pool.borrow().stats();
            if !self.pool.borrow().is_busy() {
                self.quiet.set(true);
                let _ = tokio::time::timeout(QUIET_TICK, self.pool_changed.notified()).await;
            }
            tokio::time::sleep(BUSY_TICK).await;
        }
    }
}

/// A client's registration with its loop, by which it can be reached. It lasts until this is
/// dropped.
pub struct ClientSlot {
    pub event_loop: Rc<EventLoop>,
    pub mailbox: Rc<ClientMailbox>,
    number: usize,
}

impl ClientSlot {
    /// Registers a client. It must be called by the task that is to be woken.
    pub async fn take(event_loop: Rc<EventLoop>) -> Self {
        let waker = std::future::poll_fn(|cx| std::task::Poll::Ready(cx.waker().clone())).await;

        let mailbox = Rc::new(ClientMailbox {
            waker,
            secret: Cell::new(CancelSecret::Short(rand::random())),
            identity: SessionIdentity::default(),
            origin: RefCell::default(),
            entry: OnceCell::new(),
            backend: RefCell::default(),
            queue_outcome: Cell::default(),
            backlogged: Cell::default(),
            cancel: Cell::default(),
            evict: Cell::default(),
            displace: Cell::default(),
            mark_long: Cell::default(),
            preempt: Cell::default(),
        });
        let number = event_loop.mailboxes.borrow_mut().insert(mailbox.clone());
        Self { event_loop, mailbox, number }
    }

    /// The key with which the client can cancel its statements.
    pub fn cancel_key(&self) -> CancelKey {
        let pid = (self.event_loop.index as u32 + 1) << CLIENT_BITS | self.number as u32;
        CancelKey { pid, secret: self.mailbox.secret.get() }
    }

    /// For a client of protocol 3.2. Call it before the client is told its key.
    pub fn lengthen_cancel_key(&self) {
        self.mailbox.secret.set(CancelSecret::Long(rand::random()));
    }
}

impl Drop for ClientSlot {
    fn drop(&mut self) {
        self.event_loop.mailboxes.borrow_mut().remove(self.number);
    }
}
