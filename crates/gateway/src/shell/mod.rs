//! The threads, sockets and clocks around the conversations and the pools.
//!
//! One thread accepts connections and looks up roles. Each event loop is a thread of its own,
//! which shares nothing on the path of a statement with the others.

mod activity;
mod affinity;
mod backend_socket;
mod backlog;
mod balance;
mod barriers;
mod bell;
mod budget;
mod census;
mod client;
mod commit;
mod convoy;
mod deafness;
mod directory;
mod drain;
mod event_loop;
mod farewell;
mod identity;
mod job;
mod lanes;
mod lease;
mod listener;
mod lock_waits;
mod login;
mod meter;
mod overtaking;
mod patient_commit;
mod pending_logins;
mod precedence;
mod process;
mod questions;
mod replication;
mod roles;
mod sessions;
mod slots;
mod turns;
mod waiting;
mod watchdog;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use std::time::Duration;

use interlock_replicator::{Replicator, Standing};
use nix::time::ClockId;
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, mpsc};

pub use self::drain::Draining;
use self::event_loop::Command;
use self::identity::Identity;
use self::roles::Roles;
pub use self::watchdog::{Freeze, SAMPLE_PERIOD, Watchdog};
use crate::conversation::Drain;
use crate::hba::HbaRules;
use crate::{GatewayConfig, OtherDatabases, Stats};

/// How long those who are midway through connecting are given to hear that they must go elsewhere.
const CLOSE_TIME_MAX: Duration = Duration::from_secs(3);

/// Commands that wait for one loop. Past it, connections wait in the kernel's backlog, and a
/// pre-emption waits to be repeated.
const COMMANDS_MAX: usize = 1024;

/// What a trusted connection holds in each direction.
const TRUSTED_BUFFER_BYTES: usize = 16 << 10;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("could not listen for clients on {0}: {1}")]
    Listen(std::net::SocketAddr, io::Error),
    #[error("could not load the certificate and key for clients: {0}")]
    Tls(String),
    #[error("could not load {0:?}: {1}")]
    Rules(std::path::PathBuf, String),
    #[error("could not start the gateway's threads: {0}")]
    Threads(io::Error),
    #[error("the gateway needs an event loop")]
    Loops,
}

/// Its threads run for as long as the process.
#[derive(Clone)]
pub struct Gateway {
    shared: Arc<Shared>,
    control: tokio::runtime::Handle,
}

struct Shared {
    config: GatewayConfig,
    identity: Option<RwLock<Identity>>,
    rules: RwLock<Option<Arc<HbaRules>>>,
    loops: Vec<LoopHandle>,
    attachment: RwLock<Option<Arc<Attachment>>>,
    attachments: AtomicU64,
    drain: AtomicU8,
    /// How many [`Draining`] there are.
    drains: Mutex<usize>,
    /// How many of them close even a session that keeps something in its backend.
    final_drains: AtomicUsize,
    stop_listening: Notify,
    /// Tells the listener to refuse all connections for a while.
    stay_away: Notify,
    /// The pooled backends, by their process ids.
    backends: Mutex<FxHashMap<i32, BackendHandle>>,
    /// The pids of the backends that serve a login which is in doubt.
    doubted: Mutex<FxHashSet<i32>>,
    balance: balance::Balance,
    budget: budget::Budget,
    clients: AtomicUsize,
    replication_connections: AtomicUsize,
    /// Those of them that would lose something if they were closed.
    pinned_consumers: AtomicUsize,
    kept_slots: slots::KeptSlots,
    census: census::Census,
    challenges: login::Challenges,
    directory: directory::Directory,
    questions: questions::OpenQuestions,
    wrong_passwords: Mutex<login::WrongPasswords>,
}

struct BackendHandle {
    /// The index of the loop that has it.
    event_loop: usize,
    tenancy: Arc<Mutex<directory::Tenancy>>,
}

struct LoopHandle {
    commands: mpsc::Sender<Command>,
    /// Tells the loop to close its idle backends.
    trim: Notify,
    /// Tells the loop to have every client look at the gateway's state again.
    rouse: Notify,
    connections: AtomicUsize,
    stats: Mutex<Stats>,
}

/// One life of PostgreSQL. Clients and backends end with it.
struct Attachment {
    other_databases: OtherDatabases,
    replicator: Replicator,
    roles: Roles,
    hot: turns::HotRows,
    lock_queues: Mutex<crate::hot::LockQueues>,
    lock_probe: lock_waits::LockProbe,
    terminations: sessions::SharedTerminations,
    number: u64,
    ended: AtomicBool,
    is_deaf: AtomicBool,
}

impl Gateway {
    /// Starts to listen. Clients are turned away until [`attach`](Self::attach).
    pub fn start(config: GatewayConfig) -> Result<(Self, Watchdog), StartError> {
        if config.loops == 0 {
            return Err(StartError::Loops);
        }
        let identity = config.tls.as_ref().map(Identity::load).transpose()?.map(RwLock::new);
        let rules = RwLock::new(login::load_rules(&config)?);
        let socket =
            listener::bind(config.listen).map_err(|it| StartError::Listen(config.listen, it))?;
        let channel = |_| {
            let (commands, inbox) = mpsc::channel(COMMANDS_MAX);
            let (trim, rouse, connections, stats) = Default::default();
            (LoopHandle { commands, trim, rouse, connections, stats }, inbox)
        };
        let (loops, inboxes): (Vec<_>, Vec<_>) = (0..config.loops).map(channel).unzip();
        let shared = Arc::new(Shared {
            balance: balance::Balance::default(),
            budget: budget::Budget::new(config.limits.held_bytes_max),
            config,
            identity,
            rules,
            loops,
            attachment: RwLock::default(),
            attachments: AtomicU64::new(0),
            drain: AtomicU8::new(Drain::No as u8),
            drains: Mutex::default(),
            final_drains: AtomicUsize::new(0),
            stop_listening: Notify::new(),
            stay_away: Notify::new(),
            backends: Mutex::default(),
            doubted: Mutex::default(),
            clients: AtomicUsize::new(0),
            replication_connections: AtomicUsize::new(0),
            pinned_consumers: AtomicUsize::new(0),
            kept_slots: slots::KeptSlots::default(),
            census: census::Census::default(),
            challenges: login::Challenges::default(),
            directory: directory::Directory::default(),
            questions: questions::OpenQuestions::default(),
            wrong_passwords: Mutex::default(),
        });
        let mut heartbeats = Vec::new();
        for (index, inbox) in inboxes.into_iter().enumerate() {
            let started = event_loop::start(shared.clone(), index, inbox);
            heartbeats.push(started.map_err(StartError::Threads)?);
        }
        let (control, heartbeat) =
            listener::start(shared.clone(), socket).map_err(StartError::Threads)?;
        heartbeats.push(heartbeat);
        Ok((Self { shared, control }, Watchdog::new(heartbeats)))
    }

    /// Opens a connection that speaks PostgreSQL's protocol, and may log in as any role without a
    /// password. In all else it is a client's. It must not be passed on to anyone outside the member.
    pub async fn connect_trusted(&self) -> tokio::io::DuplexStream {
        self.shared.connect_trusted().await
    }

    /// Freezes the first event loop for good. This is a rehearsal of a fault.
    pub async fn freeze(&self, freeze: Freeze) {
        let _ = self.shared.loops[0].commands.send(Command::Freeze(freeze)).await;
    }

    /// Reads the certificate and its key again, for the clients that connect from now on.
    pub fn reload_certificate(&self) -> Result<(), StartError> {
        if let Some((files, identity)) =
            self.shared.config.tls.as_ref().zip(self.shared.identity.as_ref())
        {
            *identity.write() = Identity::load(files)?;
        }
        Ok(())
    }

    /// Reads the rules for addresses again, for the logins from now on. After an error the old ones stay.
    pub fn reload_rules(&self) -> Result<(), StartError> {
        let rules = login::load_rules(&self.shared.config)?;
        *self.shared.rules.write() = rules;
        Ok(())
    }

    /// Serves clients from the PostgreSQL that this replicator follows.
    pub fn attach(&self, replicator: Replicator, other_databases: OtherDatabases) {
        let roles = Roles::start(&self.control, self.shared.config.clone(), replicator.clone());
        let number = self.shared.attachments.fetch_add(1, Relaxed);
        let (hot, terminations, lock_probe, ended, is_deaf) = Default::default();
        let attachment = Arc::new(Attachment {
            other_databases,
            replicator,
            roles,
            hot,
            lock_queues: Mutex::default(),
            terminations,
            lock_probe,
            number,
            ended,
            is_deaf,
        });
        self.control.spawn(deafness::watch(self.shared.clone(), attachment.clone()));
        self.control.spawn(balance::exchange_reports(self.shared.clone(), attachment.clone()));
        self.control.spawn(questions::serve(self.shared.clone(), attachment.clone()));
        self.replace_attachment(Some(attachment));
    }

    /// Closes all clients and backends.
    pub fn detach(&self) {
        self.replace_attachment(None);
    }

    fn replace_attachment(&self, new: Option<Arc<Attachment>>) {
        let old = std::mem::replace(&mut *self.shared.attachment.write(), new);
        if let Some(old) = old {
            old.ended.store(true, SeqCst);
            self.shared.rouse();
            self.shared.trim();
        }
    }

    /// Rolls back the transaction that backend `pid` was running at that time on
    /// `CLOCK_MONOTONIC`, if it still is. `table` is for the client's error. Returns false if the
    /// backend is not the gateway's. A request may be lost, so repeat it while the wait lasts.
    pub fn preempt(&self, pid: i32, seen_at_nanos: u64, table: Option<&str>) -> bool {
        let Some(index) = self.shared.backends.lock().get(&pid).map(|it| it.event_loop) else {
            return false;
        };
        let (seen_at, table) = (Duration::from_nanos(seen_at_nanos), table.map(str::to_owned));
        let _ =
            self.shared.loops[index].commands.try_send(Command::Preempt { pid, seen_at, table });
        true
    }

    /// Stops listening, and lets the logins under way be refused. libpq tries its next host after
    /// a refusal, but gives up if the connection just ends.
    pub async fn close(&self) {
        self.shared.stop_listening.notify_one();
        let deadline = now() + CLOSE_TIME_MAX;
        loop {
            tokio::time::sleep(Duration::from_millis(5)).await;
            let is_empty = |handle: &LoopHandle| handle.connections.load(Relaxed) == 0;
            if self.shared.loops.iter().all(is_empty) || now() >= deadline {
                return;
            }
        }
    }

    pub fn stats(&self) -> Stats {
        let mut total =
            Stats { clients: self.shared.clients.load(Relaxed) as u64, ..Stats::default() };
        self.shared.loops.iter().for_each(|handle| total.add(&handle.stats.lock()));
        total
    }
}

impl Shared {
    async fn connect_trusted(&self) -> tokio::io::DuplexStream {
        let (ours, theirs) = tokio::io::duplex(TRUSTED_BUFFER_BYTES);
        let least_busy = self.loops.iter().min_by_key(|it| it.connections.load(Relaxed));
        let handle = least_busy.expect("there is at least one loop");
        if let Ok(place) = handle.commands.reserve().await {
            handle.connections.fetch_add(1, Relaxed);
            place.send(Command::Serve(login::Arrival::Trusted(ours)));
        }
        theirs
    }

    /// Whether a drain, if there is one, is only for the member to step aside.
    fn is_staying(&self) -> bool {
        self.final_drains.load(SeqCst) == 0
    }

    fn drain(&self) -> Drain {
        [Drain::No, Drain::Refusing, Drain::Closing][usize::from(self.drain.load(SeqCst))]
    }

    /// Whether this member is out of service. One that is stuck does not count: no other is of more
    /// use, and its operator must be able to log in.
    fn may_stay_away(&self) -> bool {
        let standing = self.attachment.read().as_ref().map(|it| it.replicator.standing());
        self.drain() != Drain::No || !matches!(standing, Some(Standing::Online | Standing::Stuck))
    }

    /// Without one, nobody can log in, not even for local reads.
    fn readable_attachment(&self) -> Option<Arc<Attachment>> {
        self.attachment.read().clone().filter(|it| it.replicator.readable())
    }

    /// How many connections each loop may have that are not logged in yet.
    fn pending_logins_max(&self) -> usize {
        let limits = &self.config.limits;
        let sockets_left = limits.sockets_max.saturating_sub(self.clients.load(Relaxed));
        limits.logins_max.min(sockets_left) / self.loops.len()
    }

    fn rouse(&self) {
        self.loops.iter().for_each(|handle| handle.rouse.notify_one());
    }

    fn trim(&self) {
        self.loops.iter().for_each(|handle| handle.trim.notify_one());
    }
}

/// Holds one place under a limit until it is dropped.
struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    fn under(limit: usize, count: &'a AtomicUsize) -> Option<Self> {
        let taken =
            count.fetch_update(Relaxed, Relaxed, |count| (count < limit).then_some(count + 1));
        taken.ok().map(|_| Self(count))
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// The clock that backends stamp their reports with.
fn now() -> Duration {
    ClockId::CLOCK_MONOTONIC.now().expect("every Linux has this clock").into()
}
