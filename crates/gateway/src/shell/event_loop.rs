//! One thread, its clients and its pool.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_link::{ClientPid, ClientSignal};
use interlock_replicator::BusyPoll;
use interlock_wire::startup::CancelKey;
use nix::sys::signal::Signal;
use parking_lot::MutexGuard;
use slab::Slab;
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::{Notify, mpsc, oneshot};

use super::affinity::{Affinity, PinningPolicy};
use super::backlog::{Backlog, Backlogged};
use super::barriers::Barriers;
use super::bell::Bell;
use super::lanes::Lanes;
use super::lease::Pooled;
use super::lock_waits::{self, LockWaits, TableLock};
use super::login::Openings;
use super::pending_logins::PendingLogins;
use super::process::Process;
use super::sessions::Presence;
use super::watchdog::{Freeze, Heartbeat};
use super::{LoopHandle, Shared, client, directory, now};
use crate::pool::{Grant, Order, Pool, PoolLimits, Retired, RoleId};
use crate::{Stage, Stats};

/// How often the pool is looked over while it has work, and otherwise.
const BUSY_TICK: Duration = Duration::from_millis(5);
const QUIET_TICK: Duration = Duration::from_secs(1);

/// The most that one read takes from a socket. Tokio makes a task yield after 128 operations, so
/// this also keeps a bulk transfer from holding the loop for more than about a megabyte.
const READ_BYTES: usize = 16 << 10;

pub enum Command {
    Serve(super::login::Arrival),
    Freeze(Freeze),
    Preempt {
        pid: i32,
        seen_at: Duration,
        table: Option<String>,
    },
    /// Have this role's clients look whether they are terminated.
    WakeRole(u32),
    Signal {
        seat: usize,
        signal: directory::Signal,
        /// Gets a message if the client was still there.
        done: oneshot::Sender<()>,
    },
}

/// How the rest of the loop reaches a client's task. Signals of one kind merge, so it is bounded.
pub struct Mailbox {
    /// The client's sockets and timers ring it too.
    pub bell: Bell,
    /// A convoy has none, and nor has a client until it has logged in.
    pub pid: Cell<Option<ClientPid>>,
    pub secret: u32,
    pub presence: Presence,
    /// The backend that it holds.
    pub backend: RefCell<Option<Rc<Process>>>,
    /// Its turn in the queue, or `None` inside if it was shed.
    pub turn: Cell<Option<Option<Grant<Pooled>>>>,
    pub backlogged: Cell<Backlogged>,
    pub cancel: Cell<bool>,
    pub evict: Cell<bool>,
    /// Like `evict`, for a transaction that waits for this lock.
    pub displace: Cell<Option<TableLock>>,
    pub linger: Cell<bool>,
    pub preempt: Cell<Option<(Duration, Option<String>)>>,
}

impl Mailbox {
    pub fn wake(&self) {
        self.bell.waker().wake_by_ref();
    }

    pub fn backend_pid(&self) -> Option<i32> {
        self.backend.borrow().as_ref()?.pid.get()
    }

    /// Ends the session, as an operator would.
    pub fn terminate(&self) {
        self.presence.terminate();
        self.wake();
    }

    /// The client's task then reads the backend's last words, like those of any that dies.
    fn terminate_backend(&self) {
        self.backend.borrow().iter().for_each(|process| process.signal(Signal::SIGTERM));
    }
}

pub struct EventLoop {
    pub shared: Arc<Shared>,
    pub index: usize,
    pub affinity: Option<Affinity>,
    pub pinning: RefCell<PinningPolicy>,
    pub pool: RefCell<Pool<Pooled, Rc<Mailbox>>>,
    pub lanes: Lanes,
    pub openings: RefCell<Openings>,
    pub pending_logins: PendingLogins,
    pub lock_waits: LockWaits,
    pub backlog: Backlog,
    pub barriers: Barriers,
    /// Every socket is read into this, so that an idle client needs no buffer.
    pub scratch: RefCell<Vec<u8>>,
    pub busy_poll: BusyPoll,
    mailboxes: RefCell<Slab<Rc<Mailbox>>>,
    quiet: Cell<bool>,
    stirred: Notify,
}

pub fn start(
    shared: Arc<Shared>,
    index: usize,
    inbox: mpsc::Receiver<Command>,
) -> io::Result<Heartbeat> {
    let (report, started) = std::sync::mpsc::sync_channel(1);
    std::thread::Builder::new().name(format!("gateway-{index}")).spawn(move || {
        // Tasks that other threads have woken go first. Otherwise each would run alone, and be followed by
        // the tasks that are there to send for all of them at once: a lane's, a barrier's and the courier.
        let mut builder = Builder::new_current_thread();
        match builder.enable_all().global_queue_interval(1).build_local(LocalOptions::default()) {
            Ok(runtime) => {
                let _ = report.send(Heartbeat::start(runtime.handle()));
                let event_loop = Rc::new(EventLoop::new(shared, index));
                runtime.spawn_local(event_loop.clone().keep_house());
                runtime.spawn_local(lock_waits::watch(event_loop.clone()));
                let home = event_loop.clone();
                runtime.spawn_local(async move { home.backlog.serve().await });
                runtime.spawn_local(event_loop.busy_poll.keep());
                runtime.spawn_local(interlock_replicator::batch_lock_requests());
                runtime.block_on(event_loop.obey(inbox));
            }
            Err(error) => drop(report.send(Err(error))),
        }
    })?;
    started.recv().map_err(io::Error::other)?
}

impl EventLoop {
    fn new(shared: Arc<Shared>, index: usize) -> Self {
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
            affinity: core.and_then(|&core| Affinity::settle_on(core)),
            pinning: RefCell::default(),
            pool: RefCell::new(pool),
            lanes: Lanes::default(),
            openings: RefCell::default(),
            pending_logins: PendingLogins::default(),
            lock_waits: LockWaits::default(),
            backlog: Backlog::default(),
            barriers: Barriers::default(),
            scratch: RefCell::new(vec![0; READ_BYTES]),
            busy_poll: BusyPoll::default(),
            mailboxes: RefCell::default(),
            quiet: Cell::new(false),
            stirred: Notify::new(),
            shared,
        }
    }

    fn handle(&self) -> &LoopHandle {
        &self.shared.loops[self.index]
    }

    pub fn stats(&self) -> MutexGuard<'_, Stats> {
        self.handle().stats.lock()
    }

    pub fn record(&self, stage: Stage, time: Duration) {
        self.stats().latency.entry(stage).or_default().record(time);
    }

    /// Call it after any change to the pool.
    pub fn admit(&self, now: Duration) {
        let mut pool = self.pool.borrow_mut();
        while let Some((client, grant)) = pool.next_grant(now) {
            client.turn.set(Some(Some(grant)));
            client.wake();
        }
        if self.quiet.take() {
            self.stirred.notify_one();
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

    async fn obey(self: Rc<Self>, mut inbox: mpsc::Receiver<Command>) {
        loop {
            tokio::select! {
                Some(command) = inbox.recv() => self.carry_out(command),
                () = self.handle().trim.notified() => {
                    self.pool.borrow_mut().close_idle();
                    self.lanes.retire();
                    self.admit(now());
                }
                () = self.handle().rouse.notified() => self.rouse(),
            }
        }
    }

    /// Has every client look at its state again.
    pub fn rouse(&self) {
        self.mailboxes.borrow().iter().for_each(|(_, it)| it.wake());
    }

    fn carry_out(self: &Rc<Self>, command: Command) {
        match command {
            Command::Serve(socket) => {
                let this = self.clone();
                tokio::task::spawn_local(async move {
                    let mut serve = std::pin::pin!(client::serve(&this, socket));
                    std::future::poll_fn(|cx| {
                        if interlock_replicator::sw(1) { crate::prefetch(&*serve); }
                        serve.as_mut().poll(cx)
                    }).await;
                    this.handle().connections.fetch_sub(1, Relaxed);
                });
            }
            Command::Freeze(freeze) => freeze.inflict(),
            Command::Preempt { pid, seen_at, table } => {
                if let Some(client) =
                    self.pool.borrow().clients().find(|it| it.backend_pid() == Some(pid))
                {
                    // A repeat may not know the table.
                    let known = client.preempt.take().and_then(|(_, table)| table);
                    client.preempt.set(Some((seen_at, table.or(known))));
                    client.wake();
                }
            }
            Command::WakeRole(role) => {
                let mailboxes = self.mailboxes.borrow();
                let concerned = mailboxes.iter().filter(|(_, it)| it.presence.is_of(role));
                concerned.for_each(|(_, it)| it.wake());
            }
            Command::Signal { seat, signal, done } => {
                if let Some(client) = self.mailboxes.borrow().get(seat)
                    && client.pid.get() == Some(signal.pid)
                {
                    match signal.kind {
                        ClientSignal::Cancel => client.cancel.set(true),
                        ClientSignal::Terminate => client.presence.terminate(),
                    }
                    client.wake();
                    let _ = done.send(());
                }
            }
        }
    }

    async fn keep_house(self: Rc<Self>) {
        loop {
            let now = now();
            let orders = self.pool.borrow_mut().tick(now);
            for (client, order) in orders {
                match order {
                    Order::Shed => client.turn.set(Some(None)),
                    Order::Evict => client.evict.set(true),
                    Order::Linger => client.linger.set(true),
                    Order::Terminate => client.terminate_backend(),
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
            let mut counts = self.pool.borrow().stats();
            self.lanes.count(&mut counts);
            self.stats().pool = counts;
            if !self.pool.borrow().is_busy() {
                self.quiet.set(true);
                let _ = tokio::time::timeout(QUIET_TICK, self.stirred.notified()).await;
            }
            tokio::time::sleep(BUSY_TICK).await;
        }
    }
}

/// A client's place in its loop, which it keeps until this is dropped.
pub struct Seat {
    pub home: Rc<EventLoop>,
    pub mailbox: Rc<Mailbox>,
    pub number: usize,
}

impl Seat {
    /// Must be called by the task that is to be woken.
    pub async fn take(home: Rc<EventLoop>) -> Self {
        let waker = std::future::poll_fn(|cx| std::task::Poll::Ready(cx.waker().clone())).await;
        let (backend, turn, backlogged, cancel, evict, displace, linger, preempt) =
            Default::default();
        let secret = rand::random();
        let mailbox = Rc::new(Mailbox {
            bell: Bell::new(waker),
            pid: Cell::new(None),
            secret,
            presence: Presence::default(),
            backend,
            turn,
            backlogged,
            cancel,
            evict,
            displace,
            linger,
            preempt,
        });
        let number = home.mailboxes.borrow_mut().insert(mailbox.clone());
        Self { home, mailbox, number }
    }

    pub fn cancel_key(&self) -> CancelKey {
        let pid = self.mailbox.pid.get().map_or(0, |pid| pid.get().cast_unsigned());
        CancelKey { pid, secret: self.mailbox.secret }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.home.mailboxes.borrow_mut().remove(self.number);
    }
}
