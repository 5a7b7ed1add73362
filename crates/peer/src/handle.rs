//! The peer as the rest of the member uses it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use interlock_consensus::transfer::View;
use interlock_consensus::{Change, MEMBERS_MAX, Node, RecoveryOrder, Stamper, Timing};
use interlock_logstore::{Log, LogError};
use interlock_writeset::MemberId;
use parking_lot::Mutex;
use tokio::runtime::{self, Runtime};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::driver::{Driver, EVENTS_MAX, Event};
use crate::net::{self, Network};
use crate::scheduling::{Priority, make_real_time};
use crate::shared::{Inbox, Read, Shared};
use crate::storage::{self, Storage};
use crate::{
    BusyPoll, COMMAND_BYTES_MAX, Index, LogBase, LogFigures, PeerConfig, PeerError, PeerStatus,
    Reader, Stream, Unsent, Watermark, offline,
};

/// A request to the leader is repeated this often until it shows its effect.
const REPEAT_EVERY: Duration = Duration::from_millis(50);

/// After these the caller is told that its request failed, though it may yet take effect.
const HAND_OVER_WAIT_MAX: Duration = Duration::from_secs(3);
const CHANGE_WAIT_MAX: Duration = Duration::from_secs(20);

/// Before a `vouch`, members that have just started get this long to show their logs, or to elect.
const UNAIDED_WAIT_MAX: Duration = Duration::from_secs(2);

/// A running peer. Its futures work on any tokio runtime. It stops once every clone is dropped.
#[derive(Clone)]
pub struct Peer {
    shared: Arc<Shared>,
    running: Arc<Running>,
    busy_poll: BusyPoll,
}

struct Running {
    shared: Arc<Shared>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.shared.stop.notify_one();
    }
}

impl Peer {
    /// Opens the log, which may take a moment, and joins in: as a suspect, unless its disk is current.
    pub fn start(config: PeerConfig) -> Result<Self, PeerError> {
        if config.id.0 == 0 {
            return Err(PeerError::Invalid("member ids count from 1".into()));
        }
        let listener = net::listen(&config)?;
        let tls = config.tls.as_ref().map(|tls| tls.load(config.id)).transpose()?;
        // Opening the log writes both the witness and the directory.
        let witness = config.disk_trust.witness_file.as_deref();
        let doubt = offline::doubt_of_order(&config.log_dir, witness, SystemTime::now());
        let (storage, log) = Storage::open(&config)?;
        let order = offline::read_order(&*storage.directory, doubt).map_err(LogError::Io)?;
        let incarnation = rand::random();
        let outline = storage.segment_set.outline();
        let mut node =
            Node::new(config.id, incarnation, outline, storage.continuity, config.timing);
        node.set_holds_state(config.holds_state);
        node.set_serves(config.holds_state);
        if !config.seeds.is_empty() && !config.disk_trust.never_rolled_back {
            node.set_knows_of_others();
        }
        if storage.is_witnessed {
            node.set_witnessed();
        }
        if storage.is_accepted {
            node.accept_copy();
        }
        let generation = storage.generations.known().get(&config.id).copied();
        if generation.is_some() {
            node.set_informed([].into());
        }
        if let Some(recoveries) =
            offline::read_expulsion(&*storage.directory).map_err(LogError::Io)?
        {
            node.hear_of_expulsion(recoveries);
        }
        if let Some(commit) = offline::read_dispute(&*storage.directory).map_err(LogError::Io)? {
            node.recall_dispute(commit);
        }
        let age = offline::age_of_order(&config.log_dir);
        let order = order.map(|(order, skipped_values)| {
            node.set_skipped_values(skipped_values);
            node.recover(order.clone(), age);
            order
        });

        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            // Tasks that other threads wake must run in the same turn as the rest, to share its writes.
            .global_queue_interval(1)
            .thread_name("log-read")
            .build()
            .map_err(PeerError::Thread)?;
        let (events, inbound) = mpsc::channel(EVENTS_MAX);
        let generations = storage.generations.clone();
        let network =
            Network::new(&config, incarnation, generations, tls, runtime.handle(), events.clone());
        let shared = Arc::new(Shared {
            inbox: Mutex::default(),
            wake: Notify::new(),
            stop: Notify::new(),
            status: watch::Sender::default(),
            progress: watch::Sender::default(),
            tail: Mutex::default(),
            commit_index: 0.into(),
            last_index: 0.into(),
            network: network.clone(),
            storage,
        });
        let driver = Driver::new(node, shared.clone(), events.clone());
        let driver = runtime.spawn(driver.run(inbound));
        runtime.spawn(network.clone().accept(listener));
        runtime.spawn(network.consult(config.seeds, shared.status.subscribe()));
        runtime.spawn(storage::watch_room(shared.clone()));
        runtime.spawn(storage::scrub_log(shared.clone()));
        runtime.spawn(crate::generations::announce(shared.clone()));
        runtime.spawn(crate::generations::listen(shared.clone()));
        runtime.spawn(crate::arrival::exchange(shared.clone(), generation));
        let busy_poll = BusyPoll::default();
        runtime.spawn(busy_poll.keep());

        let parts = shared.clone();
        let thread = thread::Builder::new()
            .name("consensus".into())
            .spawn(move || {
                run(&parts, runtime, driver, log, order, events, &config.real_time_cores)
            })
            .map_err(PeerError::Thread)?;
        let running = Running { shared: shared.clone(), thread: Mutex::new(Some(thread)) };
        Ok(Self { shared, running: Arc::new(running), busy_poll })
    }

    /// Drawn at random at each start.
    pub fn incarnation(&self) -> u64 {
        self.shared.network.incarnation
    }

    /// Queues a command, which is then sent until it is committed, after those before it. It never
    /// blocks: the caller bounds what is in flight.
    pub fn propose(&self, command: Bytes) {
        self.propose_together([command]);
    }

    /// Like [`propose`](Self::propose), and lets no round start between two of them.
    pub fn propose_together(&self, commands: impl IntoIterator<Item = Bytes>) {
        let mut inbox = self.shared.inbox.lock();
        for command in commands {
            assert!(command.len() <= COMMAND_BYTES_MAX, "command of {} bytes", command.len());
            if !inbox.closed {
                inbox.requests.commands.push(command);
            }
        }
        if std::mem::take(&mut inbox.wants_commands) {
            drop(inbox);
            self.shared.wake.notify_one();
        }
    }

    /// Has `stamper` see the proposals that this member appends as a leader, in place of any other.
    pub fn set_stamper(&self, stamper: Arc<dyn Stamper>) {
        self.shared.submit(move |node| node.set_stamper(stamper));
    }

    /// The one that the core's thread keeps.
    pub fn busy_poll(&self) -> &BusyPoll {
        &self.busy_poll
    }

    /// An index that covers every commit acknowledged before the call. Pending without a quorum.
    pub async fn read_index(&self) -> Index {
        self.read(None).await
    }

    /// Waits until `mark` has reached a [read index](Self::read_index). The caller is woken only then.
    pub async fn read_through(&self, mark: &Arc<Watermark>) {
        self.read(Some(mark.clone())).await;
    }

    async fn read(&self, mark: Option<Arc<Watermark>>) -> Index {
        let (reply, answer) = oneshot::channel();
        let must_wake = {
            let mut inbox = self.shared.inbox.lock();
            if !inbox.closed {
                inbox.requests.reads.push(Read { reply, mark });
            }
            std::mem::take(&mut inbox.wants_reads)
        };
        if must_wake {
            self.shared.wake.notify_one();
        }
        match answer.await {
            Ok(index) => index,
            Err(_) => std::future::pending().await,
        }
    }

    pub fn reader(&self, after: Index) -> Reader {
        Reader::new(self.shared.clone(), after)
    }

    pub fn status(&self) -> watch::Receiver<PeerStatus> {
        self.shared.status.subscribe()
    }

    /// The highest index known to be committed, which this member may not hold yet.
    pub fn commit_index(&self) -> Index {
        self.shared.commit_index.load(Relaxed)
    }

    /// Where this member's log ends, committed or not.
    pub fn last_index(&self) -> Index {
        self.shared.last_index.load(Relaxed)
    }

    pub fn log_figures(&self) -> LogFigures {
        let Shared { storage, network, progress, last_index, .. } = &*self.shared;
        LogFigures {
            base: storage.segment_set.base(),
            last: last_index.load(Relaxed),
            readable: progress.borrow().readable,
            size_bytes: storage.segment_set.size_bytes(),
            retention_bytes: storage.retention_bytes.load(Relaxed),
            flushes: storage.flushes.load(Relaxed),
            flush_micros: storage.flush_micros.load(Relaxed),
            sent_bytes: network.sent_bytes.load(Relaxed),
        }
    }

    pub fn room(&self) -> interlock_consensus::Room {
        self.shared.storage.gauge.room()
    }

    /// What the decisions of state transfer go by.
    pub async fn transfer_view(&self) -> Result<View, PeerError> {
        let linked = self.shared.network.linked();
        self.call(|node| node.transfer_view(linked)).await
    }

    /// This member will never read the entries up to `index` again, so they may be trimmed.
    pub fn release(&self, index: Index) {
        self.shared.storage.release(index);
    }

    /// Sends a note outside the log, to one member or to all others. It may be lost.
    pub fn tell(&self, to: Option<MemberId>, channel: u8, note: Bytes) {
        self.shared.network.tell(to, channel, &note);
    }

    /// Like [`tell`](Self::tell), for a caller who holds a lock. The note has its place in the queue at once,
    /// and the thread that sends it is woken when `unsent` is dropped.
    pub fn queue_note(&self, to: MemberId, channel: u8, note: Bytes, unsent: &mut Unsent) {
        self.shared.network.queue_note(Some(to), channel, &note, unsent);
    }

    /// Whether `member` has a connection to this one. Those of a process close when it dies.
    pub fn is_connected(&self, member: MemberId) -> bool {
        self.shared.network.is_connected(member)
    }

    /// Has what is sent to `to` go through `via`, unless the direct link works or until it does.
    pub fn suggest_relay(&self, to: MemberId, via: MemberId) {
        self.shared.network.suggest_relay(to, via);
    }

    /// The members that are reached only through a relay.
    pub fn relayed(&self) -> Vec<MemberId> {
        self.shared.network.relayed()
    }

    /// The notes that arrive on `channel` from now on. It replaces any earlier receiver.
    pub fn listen(&self, channel: u8) -> mpsc::Receiver<(MemberId, Bytes)> {
        self.shared.network.listen(channel)
    }

    /// Has the core's thread itself give each note on `channel` to `listener`, in place of any earlier one.
    /// That must never wait.
    pub fn listen_with(
        &self,
        channel: u8,
        listener: impl Fn(MemberId, Bytes) + Send + Sync + 'static,
    ) {
        self.shared.network.listen_with(channel, Arc::new(listener));
    }

    /// An authenticated byte stream to another member, on a connection of its own.
    pub async fn open_stream(&self, to: MemberId) -> Result<Stream, PeerError> {
        self.shared.network.open_stream(to).await
    }

    /// The streams that others open from now on. It replaces any earlier receiver.
    pub fn streams(&self) -> mpsc::Receiver<(MemberId, Stream)> {
        self.shared.network.streams()
    }

    /// What a member needs to go on from a copy of the state as of the committed entry `index`.
    pub async fn base_at(&self, index: Index) -> Result<LogBase, PeerError> {
        let base = self.call(move |node| node.base_at(index)).await?;
        Ok(base.ok_or(LogError::Trimmed(index))?)
    }

    /// Says whether the disk holds what the entries before the log came to. Until it does, this
    /// member does not count towards commits, and a suspect stays one.
    pub fn set_holds_state(&self, holds_state: bool) {
        self.shared.submit(move |node| node.set_holds_state(holds_state));
    }

    /// Says whether this member's database works. A learner is made a voter only while it does.
    pub fn set_serves(&self, serves: bool) {
        self.shared.submit(move |node| node.set_serves(serves));
    }

    /// Asks the leader, once, to log another address for this member.
    pub fn ask_to_move(&self, address: String) {
        let id = self.shared.network.id;
        self.shared.submit(move |node| {
            if node.membership().addresses.contains_key(&id) {
                node.change(Change::Add(id, address));
            }
        });
    }

    /// Makes the log go on after `base`, durably. The leader then sends what follows.
    pub async fn install(&self, base: LogBase) -> Result<(), PeerError> {
        let index = base.index;
        self.call(|node| node.install(base)).await??;
        let mut progress = self.shared.progress.subscribe();
        let is_done = progress.wait_for(|now| now.stopped || now.readable >= index).await;
        if is_done.is_ok_and(|now| !now.stopped) { Ok(()) } else { Err(self.shared.stopped()) }
    }

    /// Moves the lead to `to`, or with `None` away from this member, and waits until it has.
    pub async fn hand_over(&self, to: Option<MemberId>) -> Result<(), PeerError> {
        let id = self.shared.network.id;
        let is_eligible = |&voter: &MemberId| to.map_or(voter != id, |to| voter == to);
        if !self.shared.status.borrow().voters.iter().any(is_eligible) {
            return Err(PeerError::Invalid("there is no such voter to hand over to".into()));
        }
        let is_done = |status: &PeerStatus| status.leader.as_ref().is_some_and(is_eligible);
        let request = move |node: &mut Node| {
            if to.is_some() || node.status().leader == Some(id) {
                node.hand_over(to);
            }
        };
        self.insist("hand over", HAND_OVER_WAIT_MAX, request, is_done).await
    }

    /// Whether this member knows that `id` was removed from the group, or expelled.
    pub fn has_removed(&self, id: MemberId) -> bool {
        let (network, roster) = (&self.shared.network, self.shared.network.roster());
        roster.removed.contains(&id)
            || roster.expelled.contains(&id)
            || id == network.id && network.is_told_of_removal()
    }

    /// Returns once `id` is a member at `address`. A new one is a learner, and becomes a voter by
    /// itself when it has caught up.
    pub async fn add_member(&self, id: MemberId, address: String) -> Result<(), PeerError> {
        if self.shared.status.borrow().replicas.contains(&id) {
            let reason = format!("member {id} is a replica; run `interlock member promote {id}`");
            return Err(PeerError::Invalid(reason));
        }
        self.add(id, &address, Change::Add(id, address.clone())).await
    }

    /// Returns once `id` is a replica at `address`.
    pub async fn add_replica(&self, id: MemberId, address: String) -> Result<(), PeerError> {
        let group = self.shared.status.borrow().clone();
        if group.addresses.contains_key(&id) && !group.replicas.contains(&id) {
            return Err(PeerError::Invalid(format!("member {id} is no replica")));
        }
        self.add(id, &address, Change::AddReplica(id, address.clone())).await
    }

    /// Returns once `id` is a voter. It stays a replica while it does not keep up.
    pub async fn promote(&self, id: MemberId) -> Result<(), PeerError> {
        let request = move |node: &mut Node| node.change(Change::Promote(id));
        let is_done = |status: &PeerStatus| status.voters.contains(&id);
        self.insist("promote the replica", CHANGE_WAIT_MAX, request, is_done).await
    }

    /// Returns once `id` is a replica. It is not made one if that would leave no working majority.
    pub async fn demote(&self, id: MemberId) -> Result<(), PeerError> {
        let request = move |node: &mut Node| node.change(Change::Demote(id));
        let is_done = |status: &PeerStatus| status.replicas.contains(&id);
        self.insist("make the member a replica", CHANGE_WAIT_MAX, request, is_done).await
    }

    /// Gives the order of a forced recovery while this member runs, and returns once the `survivors` commit.
    /// If this fails, the order has lapsed.
    pub async fn take_over(
        &self,
        survivors: BTreeSet<MemberId>,
        skipped_values: u64,
    ) -> Result<(), PeerError> {
        let voters = Vec::from_iter(survivors.iter().copied());
        let request = move |node: &mut Node| node.take_over(survivors, skipped_values);
        let is_done = |status: &PeerStatus| status.has_quorum && status.voters == voters;
        let purpose = "elect one of these members";
        if self.insist(purpose, CHANGE_WAIT_MAX, request, is_done).await.is_ok() {
            return Ok(());
        }
        // It lapses here first, and then on the others.
        self.insist(purpose, 3 * Timing::default().order_life(), |_: &mut Node| (), is_done).await
    }

    /// See [`crate::Visitor::call`].
    pub async fn call_anyone_at(&self, address: &str) -> Result<Option<Stream>, String> {
        self.shared.network.call_anyone_at(address).await
    }

    async fn add(&self, id: MemberId, address: &String, change: Change) -> Result<(), PeerError> {
        let others = self.shared.status.borrow().addresses.keys().filter(|&&m| m != id).count();
        if id.0 == 0 || others >= MEMBERS_MAX {
            let reason = format!("a group has at most {MEMBERS_MAX} members, with ids from 1 up");
            return Err(PeerError::Invalid(reason));
        }
        if self.shared.network.roster().removed.contains(&id) {
            let reason = format!("member {id} was removed, and its id cannot be used again");
            return Err(PeerError::Invalid(reason));
        }
        let is_done = |status: &PeerStatus| status.addresses.get(&id) == Some(address);
        let request = move |node: &mut Node| {
            if !node.membership().removed.contains(&id) {
                node.change(change);
            }
        };
        self.insist("add the member", CHANGE_WAIT_MAX, request, is_done).await
    }

    /// A leader first hands over. A removal that would leave no working majority is not made.
    pub async fn remove_member(&self, id: MemberId) -> Result<(), PeerError> {
        if self.shared.status.borrow().voters == [id] {
            return Err(PeerError::Invalid("cannot remove the last voter".into()));
        }
        let is_done =
            |status: &PeerStatus| !status.addresses.contains_key(&id) || self.has_removed(id);
        let request = move |node: &mut Node| node.change(Change::Remove(id));
        self.insist("remove the member", CHANGE_WAIT_MAX, request, is_done).await
    }

    /// Sets how many voters the group is meant to have.
    pub async fn resize(&self, size: usize) -> Result<(), PeerError> {
        offline::check_size(size)?;
        let request = move |node: &mut Node| node.change(Change::Resize(size));
        self.insist("change the size", CHANGE_WAIT_MAX, request, |status| status.size == size).await
    }

    /// Reads the files of [`crate::Tls`] again, for the connections that are made from now on.
    pub fn reload_certificates(&self) -> Result<(), PeerError> {
        self.shared.network.reload_certificates()
    }

    /// An operator says that neither this disk nor that of any member in touch is an old copy.
    /// It succeeds only once there is a leader, since those that were heard may have died since.
    /// Returns false, and has changed nothing, if the group finds a leader without that word.
    pub async fn vouch(&self) -> Result<bool, PeerError> {
        let has_use = || self.call(|node| node.has_use_for_a_vouch());
        let works = async {
            self.read_index().await;
            while has_use().await.unwrap_or(true) {
                tokio::time::sleep(REPEAT_EVERY).await;
            }
        };
        if timeout(UNAIDED_WAIT_MAX, works).await.is_ok() || !has_use().await? {
            return Ok(false);
        }
        self.call(Node::vouch).await??;
        let elected = async {
            while self.call(|node| node.status().leader).await?.is_none() {
                tokio::time::sleep(REPEAT_EVERY).await;
            }
            Ok(true)
        };
        match timeout(CHANGE_WAIT_MAX, elected).await {
            Ok(elected) => elected,
            Err(_) => Err(self.call(|node| node.vouch_obstacle()).await?.into()),
        }
    }

    /// An operator says that the copy on this disk is the best that any member will have. That holds
    /// across restarts, until this member counts in elections again or its disk loses more.
    pub async fn accept_copy(&self) -> Result<(), PeerError> {
        let segment_set = self.shared.storage.segment_set.clone();
        let noted = tokio::task::spawn_blocking(move || segment_set.accept()).await;
        noted.map_err(|error| PeerError::Thread(error.into()))??;
        self.call(Node::accept_copy).await
    }

    /// Silently drops whatever arrives from `members`, in place of those blocked before. For
    /// rehearsing partitions: a full one is blocked at both ends.
    pub fn block(&self, members: &[MemberId]) {
        self.shared.network.block(members);
    }

    /// Blocks until the threads have ended and the port and the log are free.
    pub fn shutdown(&self) {
        self.shared.stop.notify_one();
        if let Some(thread) = self.running.thread.lock().take() {
            let _ = thread.join();
        }
    }

    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Node) -> T + Send + 'static,
    ) -> Result<T, PeerError> {
        let (reply, answer) = oneshot::channel();
        self.shared.submit(move |node| drop(reply.send(call(node))));
        answer.await.map_err(|_| self.shared.stopped())
    }

    async fn insist(
        &self,
        purpose: &'static str,
        wait_max: Duration,
        request: impl FnOnce(&mut Node) + Clone + Send + 'static,
        is_done: impl Fn(&PeerStatus) -> bool,
    ) -> Result<(), PeerError> {
        let mut status = self.status();
        let repeat = async {
            while !is_done(&status.borrow()) {
                self.call(request.clone()).await?;
                let _ = timeout(REPEAT_EVERY, status.wait_for(&is_done)).await;
            }
            Ok(())
        };
        timeout(wait_max, repeat).await.unwrap_or(Err(PeerError::TimedOut(purpose)))
    }
}

/// The core's thread, which also owns the other two.
fn run(
    shared: &Shared,
    runtime: Runtime,
    driver: tokio::task::JoinHandle<()>,
    log: Log,
    order: Option<RecoveryOrder>,
    events: mpsc::Sender<Event>,
    real_time_cores: &[usize],
) {
    thread::scope(|scope| {
        let named = |name: &str| thread::Builder::new().name(name.into());
        let threads = [
            named("log-write").spawn_scoped(scope, || {
                make_real_time(real_time_cores, Priority::Log);
                storage::write_log(shared, log, order, &events)
            }),
            named("log-tend").spawn_scoped(scope, || storage::tend_log(shared)),
        ];
        if let Some(Err(error)) = threads.into_iter().find(Result::is_err) {
            shared.fail(PeerError::Thread(error).to_string());
        }

        make_real_time(real_time_cores, Priority::Log);
        runtime.block_on(async {
            tokio::select! {
                () = shared.stop.notified() => {}
                Err(panic) = driver => shared.fail(panic.to_string()),
            }
        });
        *shared.inbox.lock() = Inbox { closed: true, ..Inbox::default() };
        shared.status.send_modify(|status| (status.has_quorum, status.leader) = (false, None));
        shared.progress.send_modify(|progress| progress.stopped = true);
        // Closes every socket before waiting for the disk, so that the others move on at once.
        drop(runtime);
        shared.network.close();
        shared.storage.close();
    });
    shared.storage.finish();
}
