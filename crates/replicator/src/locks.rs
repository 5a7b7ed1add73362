//! Connects the lock manager's cores to the log, the other members and this member's callers.
//! See `crates/locks/README.md`.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_certifier::{Roster, RosterCommand};
use interlock_link::{
    Lock, LockAnswer, LockAsk, LockMode, LockRefusal, LockRelease, LockRequest, LockScope,
    WaitPolicy,
};
use interlock_locks::{
    EntryId, Health, LocalWait, Log, Lookout, Manager, Note, Proxy, Surroundings,
};
use interlock_peer::{Index, Peer, Vigil};
use interlock_writeset::{HeldLocks, Key, LockOwner, MemberId, Position, Registration, codec};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::closed_tables::Guests;
use crate::command::Command;
use crate::deputy::Deputy;
use crate::hand_offs::HandOffs;
use crate::missed_locks::MissedLocks;
use crate::postgres::Connection;
use crate::screening::SharedScreen;
use crate::slow_commits::SlowCommits;
use crate::state::{Shared, next_ticket};
use crate::state_machine::Ledger;
use crate::{CommitError, Failure, JobError, Standing};

/// The peer channel that the lock manager's notes travel on.
const LOCK_CHANNEL: u8 = 3;

/// Notes to this member's own manager that may wait for it. Further ones are sent again later.
const OWN_NOTES_MAX: usize = 1024;

/// A member does not register while its PostgreSQL has owed the deputy's task an answer for this long.
/// Each request for a table would only have to wait for its next eviction.
const DEPUTY_PATIENCE: Duration = Duration::from_secs(1);

/// How long a member that is out of service, but not cut off from all, still waits for its releases.
const RELAY_PATIENCE: Duration = Duration::from_secs(10);

/// Three numbers for each wait in PostgreSQL's lock manager. See `extension/src/locks/queues.rs`.
/// Reading them holds that up, so it is done only if somebody waits there.
const LOCAL_WAITS_SQL: &str = "
    SELECT unnest(interlock.waits())
     WHERE EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event_type = 'Lock')";

type Waiter = oneshot::Sender<LockAnswer>;

/// This member's proxy. Any thread may call it.
pub struct Locks {
    proxy: Mutex<Proxy<Waiter>>,
    member: MemberId,
    peer: Peer,
    own_notes: mpsc::Sender<Note>,
    probes: watch::Sender<u64>,
    /// The deputy has something new to do.
    pub wake_deputy: Notify,
    /// Whether it holds the table locks that were granted before this member registered.
    has_tables: watch::Sender<bool>,
    /// Since when its task has had no answer from PostgreSQL.
    unanswered_since: Mutex<Option<Instant>>,
    /// The `Running` key of the last job that was the victim of a deadlock.
    victims: watch::Sender<Option<Key>>,
    /// How far into the log the proxy has followed the roster.
    followed: watch::Sender<Index>,
    /// What the holder of each key that is held as `Running` waits for.
    workers: Mutex<Vec<(Key, Awaited)>>,
    pub hand_offs: Arc<HandOffs>,
    pub slow_commits: SlowCommits,
    pub guests: Guests,
    pub missed: Mutex<MissedLocks>,
    /// A backend has been granted a lock after a wait, since flow control last looked.
    pub has_waited: AtomicBool,
}

impl Locks {
    pub fn new(config: &crate::ReplicatorConfig, peer: Peer) -> (Arc<Self>, Inbox) {
        let member = config.member;
        let (own_notes, own) = mpsc::channel(OWN_NOTES_MAX);
        let inbox = Inbox { own, others: peer.listen(LOCK_CHANNEL) };
        let locks = Self {
            proxy: Mutex::new(
                Proxy::new(member, rand::random()).with_thresholds(config.thresholds),
            ),
            member,
            peer,
            own_notes,
            probes: watch::Sender::default(),
            wake_deputy: Notify::new(),
            has_tables: watch::Sender::default(),
            unanswered_since: Mutex::default(),
            victims: watch::Sender::default(),
            followed: watch::Sender::default(),
            workers: Mutex::default(),
            hand_offs: Arc::default(),
            guests: Guests::default(),
            missed: Mutex::default(),
            slow_commits: SlowCommits::default(),
            has_waited: AtomicBool::new(false),
        };
        (Arc::new(locks), inbox)
    }

    /// Calls the proxy, and then sends its notes and its answers.
    pub fn with<R>(&self, call: impl FnOnce(&mut Proxy<Waiter>) -> R) -> R {
        let mut proxy = self.proxy.lock();
        let (serial, had_tables) = (proxy.duties.serial(), proxy.duties.is_current());
        let result = call(&mut proxy);
        if proxy.duties.serial() != serial {
            self.wake_deputy.notify_one();
        }
        if proxy.duties.is_current() != had_tables {
            self.has_tables.send_replace(!had_tables);
            // These may have been granted without it, and have their fences still to come.
            if let Some(registration) = proxy.registration().filter(|_| !had_tables) {
                let locks = proxy.duties.requests().filter(|it| !it.is_survey);
                self.missed
                    .lock()
                    .note(locks.flat_map(|it| &it.tables).map(|it| it.0), registration.0);
            }
        }
        // Sent under the lock, so that they leave in order.
        while let Some((manager, note)) = proxy.next_note() {
            if manager == self.member {
                let _ = self.own_notes.try_send(note);
            } else {
                self.tell(manager, &note);
            }
        }
        let (answers, probe) = (proxy.take_answers(), proxy.take_probe());
        let victim = proxy.take_victim();
        drop(proxy);
        victim.map(|victim| self.victims.send_replace(Some(victim)));
        answers.into_iter().for_each(|(waiter, answer)| drop(waiter.send(answer)));
        probe.map(|probe| self.probes.send_replace(probe));
        result
    }

    fn tell(&self, to: MemberId, note: &Note) {
        self.peer.tell(Some(to), LOCK_CHANNEL, codec::encode(note).into());
    }

    /// Makes the call at once, even if its answer is never awaited.
    fn ask<Call: FnOnce(&mut Proxy<Waiter>, Waiter)>(
        &self,
        call: Call,
    ) -> impl Future<Output = LockAnswer> + use<Call> {
        let (waiter, answer) = oneshot::channel();
        self.with(|proxy| call(proxy, waiter));
        async { answer.await.unwrap_or(LockAnswer::Refused(LockRefusal::Lost)) }
    }

    /// Whether another member has wanted this one's locks since the last call.
    pub fn take_wanted(&self) -> bool {
        self.proxy.lock().take_wanted()
    }

    /// Whether this member does not register, and so cannot become the manager, because its PostgreSQL hangs.
    pub fn stays_out(&self) -> bool {
        let is_stuck =
            self.unanswered_since.lock().is_some_and(|it| it.elapsed() > DEPUTY_PATIENCE);
        is_stuck && self.registration().is_none()
    }

    /// This member's registration, as far as the log has been read.
    pub fn registration(&self) -> Option<Registration> {
        self.proxy.lock().registration()
    }

    /// Whether this member holds all of the group's table locks. One that has just registered may not.
    pub fn has_tables(&self) -> bool {
        *self.has_tables.borrow()
    }

    pub fn note_fence(&self, keys: &[Key], position: Position) {
        if !keys.is_empty() && !self.has_tables() {
            self.missed.lock().note(keys.iter().copied(), position);
        }
    }

    pub async fn await_tables(&self) {
        if !self.has_tables() {
            let _ = self.has_tables.subscribe().wait_for(|&it| it).await;
        }
    }

    pub fn backend_exited(&self, pid: i32) {
        self.with(|proxy| proxy.exited(pid));
    }

    /// Keeps a write set's locks for as long as the result lives. Fails if they are lost.
    pub fn keep(self: &Arc<Self>, held: HeldLocks) -> Result<KeptLocks, CommitError> {
        if self.with(|proxy| proxy.keep(&held)) {
            return Ok(KeptLocks { locks: self.clone(), held });
        }
        let message = "could not serialize access because its locks were lost";
        Err(JobError::new("40001", message, None).into())
    }

    /// Whether a write set's owner has locked any row or table.
    pub fn has_rows(&self, held: HeldLocks) -> bool {
        self.with(|proxy| proxy.has_rows(&held))
    }

    /// Tells the search for deadlocks, for as long as the result lives, that whoever holds `key`
    /// as `Running` cannot end before backend `pid` has.
    pub fn add_worker(self: &Arc<Self>, key: Key, pid: i32) -> WorkerEdge {
        self.add_edge((key, Awaited::Worker(pid)))
    }

    /// Likewise, for the worker on this member of the job that holds `other`.
    pub fn add_job_wait(self: &Arc<Self>, key: Key, other: Key) -> WorkerEdge {
        self.add_edge((key, Awaited::Job(other)))
    }

    /// Returns once the job of the transaction that holds `running` is the victim of a deadlock.
    pub async fn deadlock_of(&self, running: Option<Key>) {
        let mut victims = self.victims.subscribe();
        while victims.changed().await.is_ok() {
            if *victims.borrow_and_update() == running {
                return;
            }
        }
    }

    fn add_edge(self: &Arc<Self>, edge: (Key, Awaited)) -> WorkerEdge {
        self.workers.lock().push(edge);
        WorkerEdge { locks: self.clone(), edge }
    }

    /// The backends that work for jobs on this member.
    pub fn worker_pids(&self) -> Vec<i32> {
        let pid_of =
            |wait| if let LocalWait::Worker { worker, .. } = wait { Some(worker) } else { None };
        self.worker_waits().into_iter().filter_map(pid_of).collect()
    }

    fn worker_waits(&self) -> Vec<LocalWait<i32>> {
        let edges = self.workers.lock();
        let pid_of = |awaited| match awaited {
            Awaited::Worker(pid) => Some(pid),
            Awaited::Job(_) => None,
        };
        let resolve = |&(key, awaited)| {
            let of_job = || {
                edges.iter().filter(|it| Awaited::Job(it.0) == awaited).find_map(|it| pid_of(it.1))
            };
            match awaited {
                Awaited::Worker(worker) => Some(LocalWait::Worker { key, worker }),
                Awaited::Job(_) => Some(LocalWait::Behind { key, worker: of_job()? }),
            }
        };
        edges.iter().filter_map(resolve).collect()
    }
}

/// The locks of a transaction that has been handed off. They end when the last of these is dropped.
pub struct KeptLocks {
    locks: Arc<Locks>,
    held: HeldLocks,
}

impl KeptLocks {
    /// Fails if the locks have been lost since.
    pub(crate) fn try_clone(&self) -> Result<Self, CommitError> {
        self.locks.keep(self.held)
    }
}

impl Drop for KeptLocks {
    fn drop(&mut self) {
        self.locks.with(|proxy| proxy.let_go(&self.held));
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    Worker(i32),
    Job(Key),
}

pub struct WorkerEdge {
    locks: Arc<Locks>,
    edge: (Key, Awaited),
}

impl Drop for WorkerEdge {
    fn drop(&mut self) {
        self.locks.workers.lock().retain(|&it| it != self.edge);
    }
}

/// Answers a backend. The proxy hears of the ask when this is first polled.
pub async fn answer(shared: &Shared, ask: LockAsk) -> LockAnswer {
    let ask = match ask {
        LockAsk::Registration { owner, is_exact } => {
            return LockAnswer::Registration(registration(shared, owner, is_exact).await);
        }
        LockAsk::Release(release) => {
            release_and_confirm(shared, release).await;
            return LockAnswer::Released;
        }
        LockAsk::Outlast { held, patience } => {
            return Box::pin(crate::patient_commit::outlast(shared, held, patience)).await;
        }
        ask => ask,
    };
    let (locks, standing) = (&shared.locks, shared.standing());
    let timeout = match ask {
        LockAsk::Acquire { timeout, .. } | LockAsk::AwaitVerdict { timeout, .. } => timeout,
        _ => None,
    };
    let answer = async {
        match ask {
            LockAsk::Registration { .. } | LockAsk::Release(_) | LockAsk::Outlast { .. } => {
                unreachable!("it was answered above")
            }
            _ if standing != Standing::Online => refusal(standing),
            LockAsk::Acquire { request, .. } => acquire(shared, request).await,
            LockAsk::Draw(draw) => shared.sequences.draw(draw).await,
            LockAsk::List => locks.ask(Proxy::list).await,
            LockAsk::AwaitVerdict { xid, .. } => {
                LockAnswer::Decided(!locks.hand_offs.await_verdict(xid).await)
            }
            LockAsk::IsDecided { xid } => {
                LockAnswer::Decided(locks.hand_offs.is_decided(xid).await)
            }
        }
    };
    let expiry = async { tokio::time::sleep(timeout.unwrap_or_default()).await };
    tokio::select! {
        biased;
        answer = answer => answer,
        standing = shared.out_of_service() => refusal(standing),
        () = expiry, if timeout.is_some() => LockAnswer::Refused(LockRefusal::TimedOut),
    }
}

/// Releases the locks of a write set that has its verdict, which the manager may not have yet.
pub async fn release_decided(shared: &Shared, held: Option<HeldLocks>, has_committed: bool) {
    if let Some(held) = held {
        release_and_confirm(shared, LockRelease::of_write_set(&held, has_committed)).await;
    }
}

/// Waits for the manager's word, since the client may next tell another that these locks are free.
/// None can come to a member that is cut off from all, whose locks end with its eviction.
async fn release_and_confirm(shared: &Shared, release: LockRelease) {
    shared.locks.with(|proxy| proxy.release(release));
    tokio::select! {
        biased;
        () = beyond_reach(shared) => {}
        // Asked only now, or with no manager in reach these would pile up in the proxy.
        _ = async { shared.locks.ask(Proxy::confirm).await } => {}
    }
}

/// A member that still hears one that serves is not silent, and so keeps its locks until the others learn that it
/// has no leader. It soon gets a relay, and with it the manager's word or the news of its eviction.
async fn beyond_reach(shared: &Shared) {
    let may_get_word = || {
        let monitor = shared.monitor.lock();
        shared.standing() != Standing::Stopped
            && shared.now() < monitor.standing_since() + RELAY_PATIENCE
            && monitor.hears_one_that_serves()
    };
    loop {
        out_of_touch(shared).await;
        if !may_get_word() {
            return;
        }
        tokio::time::sleep(interlock_locks::TICK).await;
    }
}

async fn out_of_touch(shared: &Shared) {
    let mut standings = shared.standings.subscribe();
    let _ = standings.wait_for(|it| !matches!(it, Standing::Online | Standing::Lagging)).await;
}

/// The registration under which an owner's locks stand, if they all do.
async fn registration(shared: &Shared, owner: LockOwner, is_exact: bool) -> Option<Registration> {
    let mut followed = shared.locks.followed.subscribe();
    let caught_up = async {
        if is_exact {
            let index = shared.peer.read_index().await;
            let _ = followed.wait_for(|&it| it >= index).await;
        }
    };
    tokio::select! {
        biased;
        // A member that is cut off must assume that the others have taken its locks.
        () = out_of_touch(shared) => None,
        () = caught_up => {
            let proxy = shared.locks.proxy.lock();
            proxy.registration().filter(|_| !proxy.has_given_up(owner))
        }
    }
}

async fn acquire(shared: &Shared, request: LockRequest) -> LockAnswer {
    let is_advisory = request.locks.iter().any(|lock| lock.mode.is_advisory());
    let is_backend = request.owner.pid != 0;
    let host = shared.locks.guests.host_in_the_way_of(&request);
    let answer = shared.locks.ask(|proxy, waiter| {
        proxy.acquire(request, waiter);
        host.into_iter().for_each(|release| proxy.release(release));
    });
    // An advisory lock may guard anything, so its holder must see all that was acknowledged.
    if is_advisory {
        shared.barrier().await;
    }
    let mut answer = answer.await;
    if let LockAnswer::Granted(grant) = &mut answer {
        grant.visible = grant.visible.max(shared.applied.borrow().position);
        shared.locks.has_waited.fetch_or(is_backend && grant.has_waited, Relaxed);
    }
    answer
}

fn refusal(standing: Standing) -> LockAnswer {
    let error = CommitError::Refused(standing);
    let (sqlstate, message) = (error.sqlstate().into(), error.to_string());
    LockAnswer::Refused(LockRefusal::Failed { sqlstate, message })
}

/// The right to be the next to try for some hot rows. It ends when this is dropped, and the manager
/// takes it away after about 100 ms, or later in a slow group.
pub struct Turn {
    shared: Arc<Shared>,
    owner: LockOwner,
    /// The registration that it was granted under, and whether it had to wait.
    grant: Option<(Registration, bool)>,
}

impl Turn {
    pub(crate) async fn take(shared: &Arc<Shared>, keys: &[Key]) -> Result<Self, CommitError> {
        let owner = LockOwner { pid: 0, serial: next_ticket().0 };
        let locks = keys.iter().map(|&key| Lock { key, mode: LockMode::Turn }).collect();
        let (scope, policy) = (LockScope::Transaction, WaitPolicy::Block);
        let request = LockRequest::new(owner, 0, scope, policy, locks);
        // Made before the wait, so that giving that up leaves the queue.
        let mut turn = Self { shared: shared.clone(), owner, grant: None };
        match answer(shared, LockAsk::Acquire { request, timeout: None }).await {
            LockAnswer::Granted(grant) => turn.grant = Some((grant.registration, grant.has_waited)),
            _ => return Err(CommitError::Refused(shared.standing())),
        }
        Ok(turn)
    }

    /// Whether others were ahead in the queue, which shows that the row is still hot.
    pub fn contended(&self) -> bool {
        self.grant.is_some_and(|(_, has_waited)| has_waited)
    }

    /// Keeps the caller's thread awake, and those that its commit will pass through, if a queue is
    /// waiting for them and they have nothing else to do.
    pub fn hurry(&self, own: &Vigil) {
        if self.contended() && self.shared.is_log_quiet.load(Relaxed) {
            [own, self.shared.peer.vigil(), &self.shared.vigil].into_iter().for_each(Vigil::call);
        }
    }

    /// The command that ends it at its place in the log, which is right behind its write set.
    pub(crate) fn end_in_log(&self) -> Option<Bytes> {
        let end = |(registration, _)| Command::Release(registration, self.release());
        self.grant.map(|grant| end(grant).encode(next_ticket()))
    }

    fn release(&self) -> LockRelease {
        LockRelease {
            owner: self.owner,
            scope: LockScope::Transaction,
            requests: 0..=0,
            is_barrier: false,
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.shared.locks.with(|proxy| proxy.release(self.release()));
    }
}

/// The notes that arrive for this member.
pub struct Inbox {
    own: mpsc::Receiver<Note>,
    others: mpsc::Receiver<(MemberId, Bytes)>,
}

/// The part that runs on the thread that reads the log, because a grant needs the certifier.
pub struct LockService {
    shared: Arc<Shared>,
    inbox: Inbox,
    manager: Option<Manager>,
    screen: SharedScreen,
    /// The read index that the manager has asked for, while it is on its way and once it is known.
    reading: Option<Pin<Box<dyn Future<Output = Index> + Send + Sync>>>,
    read_index: Option<Index>,
    lookout: Lookout,
}

impl LockService {
    pub fn new(shared: Arc<Shared>, inbox: Inbox, roster: &Roster) -> Self {
        let mut service = Self {
            screen: SharedScreen::install(&shared.peer),
            shared,
            inbox,
            manager: None,
            reading: None,
            read_index: None,
            lookout: Lookout::default(),
        };
        service.follow(roster);
        service
    }

    /// Takes in a change of the roster.
    pub fn follow(&mut self, roster: &Roster) {
        self.lookout.follow(roster);
        let managed = self.shared.locks.with(|proxy| {
            proxy.follow(roster);
            proxy.managed_epoch()
        });
        match &mut self.manager {
            Some(manager) if Some(manager.epoch()) == managed => manager.follow(roster),
            manager => {
                let thresholds = self.shared.config.thresholds;
                *manager = managed.map(|it| Manager::new(it, roster).with_thresholds(thresholds));
                self.screen.clear();
                (self.reading, self.read_index) = (None, None);
            }
        }
    }

    /// Takes in a release that the log holds.
    pub fn release(&mut self, registration: Registration, release: &LockRelease) {
        self.manager.iter_mut().for_each(|manager| manager.release(registration, release));
        self.shared.locks.proxy.lock().follow_release(registration, release);
    }

    /// Waits for a note or a read index, and takes it in. Canceling it loses none.
    pub async fn hear(&mut self) {
        let me = self.shared.config.member;
        let reading = self.reading.as_mut();
        tokio::select! {
            Some(index) = async { Some(reading?.await) } => {
                (self.reading, self.read_index) = (None, Some(index));
            }
            Some(note) = self.inbox.own.recv() => self.take(me, Ok(note)),
            Some((from, bytes)) = self.inbox.others.recv() => self.take(from, codec::decode(&bytes)),
        }
    }

    /// Takes in the notes that have arrived, so that a busy log cannot starve them.
    pub fn take_notes(&mut self) {
        let me = self.shared.config.member;
        for _ in 0..self.inbox.own.len() {
            let Ok(note) = self.inbox.own.try_recv() else { break };
            self.take(me, Ok(note));
        }
        for _ in 0..self.inbox.others.len() {
            let Ok((from, bytes)) = self.inbox.others.try_recv() else { break };
            self.take(from, codec::decode(&bytes));
        }
    }

    fn take(&mut self, from: MemberId, note: Result<Note, codec::Malformed>) {
        match (note, &mut self.manager) {
            (Ok(note), _) if !note.is_for_manager() => self.shared.locks.with(|it| it.hear(note)),
            (Ok(note), Some(manager)) => manager.hear(from, note),
            _ => {}
        }
    }

    /// A leader's first entry has been read. If that is this member, it takes over without waiting for
    /// a tick, since write sets without locks may be waiting for that.
    pub fn follow_new_leader(&mut self) {
        let seen = surroundings(&self.shared, true);
        let command = self.shared.locks.with(|proxy| proxy.next_command(seen));
        command.into_iter().for_each(|command| self.shared.announce(Command::Roster(command)));
    }

    pub fn tick(&mut self) {
        let (shared, me) = (&*self.shared, self.shared.config.member);
        shared.hear_gossip();
        let members: Vec<_> = shared.peer.status().borrow().addresses.keys().copied().collect();
        self.lookout.tick(members.into_iter().filter(|&it| !shared.peer.is_connected(it)));
        let health = |member| match member == me {
            true => Health::Up,
            false => self.lookout.health(member, health_by_gossip(shared, member)),
        };
        let manager = shared.locks.proxy.lock().manager();
        let seen = surroundings(shared, manager.is_some_and(|it| health(it) == Health::Up));
        if shared.standing() == Standing::Lagging {
            shared.locks.with(Proxy::give_up_row_locks);
        }
        let own = shared.locks.with(|proxy| proxy.tick(seen));
        // A manager that is cut off hears nobody. Its proposals would land when it is back.
        let is_in_touch = shared.has_leader.load(Relaxed);
        let manager = self.manager.as_mut().filter(|_| is_in_touch);
        let evictions = manager.map(|manager| {
            manager.see_log(shared.peer.commit_index(), shared.peer.last_index());
            let leader = shared.peer.status().borrow().leader;
            let leader_serves = leader.is_some_and(|it| health(it) == Health::Up);
            if manager.see_lead(seen.is_leader)
                && !leader_serves
                && let Some(successor) = online_voter(shared)
            {
                tracing::info!(
                    "asking that member {successor} lead: the leader cannot be the lock manager"
                );
                crate::flow::hand_over(&self.shared, Some(successor));
            }
            manager.tick(health, hears_majority(shared))
        });
        for command in own.into_iter().chain(evictions.into_iter().flatten()) {
            if let RosterCommand::Evict { registration, .. } = command
                && let Some(member) = self.lookout.member_with(registration)
            {
                log_eviction(shared, member);
            }
            shared.announce(Command::Roster(command));
        }
    }

    /// Sends the manager's notes, and answers the grants that waited for `applied`.
    pub fn flush(&mut self, ledger: &Ledger, applied: Position) {
        let locks = &self.shared.locks;
        if let Some(manager) = &mut self.manager {
            if self.read_index.take_if(|index| *index <= ledger.index).is_some() {
                manager.date_releases(ledger.stored);
            }
            if manager.wants_read_index() {
                let peer = self.shared.peer.clone();
                self.reading = Some(Box::pin(async move { peer.read_index().await }));
            }
            let behind_readers = ledger.jobs.open().iter().filter(|job| job.waits_for_reader());
            let log = Log {
                certifier: &ledger.certifier,
                screening: ledger.screening,
                last_entry: EntryId { term: ledger.lineage.term, index: ledger.index },
                jobs_behind_readers: &behind_readers.map(|job| job.id()).collect::<Vec<_>>(),
            };
            let send = |to, note| match to == locks.member {
                true => locks.with(|proxy| proxy.hear(note)),
                false => locks.tell(to, &note),
            };
            if let Some(switch) = manager.flush(&log, || self.screen.lock(), send) {
                self.shared.announce(Command::Screening(switch));
            }
        }
        locks.with(|proxy| proxy.set_applied(applied));
        locks.followed.send_if_modified(|it| std::mem::replace(it, ledger.index) != ledger.index);
    }
}

fn surroundings(shared: &Shared, is_manager_up: bool) -> Surroundings {
    Surroundings {
        is_online: shared.standing() == Standing::Online && !shared.locks.stays_out(),
        is_leader: shared.peer.status().borrow().leader == Some(shared.config.member),
        is_manager_up,
    }
}

/// A member that could both lead and be the manager: this one, if it can.
fn online_voter(shared: &Shared) -> Option<MemberId> {
    let (me, voters) = (shared.config.member, shared.peer.status().borrow().voters.clone());
    let standing = |voter| match voter == me {
        true => Some(shared.standing()),
        false => shared.monitor.lock().standing_of(shared.now(), voter),
    };
    voters
        .into_iter()
        .filter(|&it| standing(it) == Some(Standing::Online))
        .max_by_key(|&it| it == me)
}

fn log_eviction(shared: &Shared, member: MemberId) {
    let standing = shared.monitor.lock().standing_of(shared.now(), member);
    let reason = match standing {
        _ if !shared.peer.is_connected(member) => "is not connected".into(),
        None => "is silent".into(),
        Some(Standing::Online) => "does not answer the lock manager".into(),
        // Its own log says at which commit, and raises the alarm.
        Some(Standing::Stuck) => "is stuck".into(),
        Some(standing) => format!("is {standing}"),
    };
    tracing::info!("evicting member {member} from the lock table: it {reason}");
}

fn health_by_gossip(shared: &Shared, member: MemberId) -> Health {
    match shared.monitor.lock().condition_of(shared.now(), member) {
        Some(it) if it.is_stalled => Health::Stalled,
        Some(it) if matches!(it.standing, Standing::Online | Standing::Lagging) => Health::Up,
        _ => Health::Down,
    }
}

fn hears_majority(shared: &Shared) -> bool {
    let voters = shared.peer.status().borrow().voters.clone();
    let is_heard = |&&voter: &&MemberId| {
        voter == shared.config.member
            || shared.peer.is_connected(voter) && shared.monitor.lock().hears(shared.now(), voter)
    };
    2 * voters.iter().filter(is_heard).count() > voters.len()
}

/// Does what the manager wants of this member's PostgreSQL: holds the group's table locks there, and tells
/// who waits for whom. If PostgreSQL does not answer, it is asked again.
pub async fn answer_manager(shared: Arc<Shared>) -> Result<(), Failure> {
    let (mut probes, mut connection) = (shared.locks.probes.subscribe(), None);
    let mut deputy = Deputy::new(shared.clone());
    loop {
        let probe = tokio::select! {
            Ok(()) = probes.changed() => Some(*probes.borrow_and_update()),
            () = deputy.due() => None,
        };
        let asked = async {
            shared.locks.unanswered_since.lock().get_or_insert_with(Instant::now);
            let mut open = match connection.take() {
                Some(open) => open,
                None => {
                    let mut fresh = Connection::open(&shared.config).await?;
                    fresh.run("SET application_name = 'interlock deputy'").await?;
                    fresh
                }
            };
            // A user that has ended must not be taken for its backend's next transaction, which may wait.
            deputy.tend(&mut open).await?;
            let mut pids = Vec::new();
            if probe.is_some() {
                // The last probe has found these queues in a cycle.
                for pid in shared.locks.with(Proxy::take_passes) {
                    open.run(&format!("SELECT interlock.let_pass({pid})")).await?;
                }
                pids = open.column(LOCAL_WAITS_SQL).await?;
            }
            (connection, *shared.locks.unanswered_since.lock()) = (Some(open), None);
            Ok::<Vec<i32>, Failure>(pids)
        };
        let pids = asked.await.inspect_err(|error| {
            tracing::debug!("could not hold or list locks: {error}");
            deputy.note_lost();
        });
        if let Some(probe) = probe {
            let waits =
                lasting_waits(pids.unwrap_or_default().as_chunks().0, shared.locks.worker_waits());
            shared.locks.with(|proxy| proxy.report_waits(probe, &waits));
        }
    }
}

/// Adds PostgreSQL's edges to those of the jobs. A job's worker rolls back the writers in its way, so
/// a cycle through one of those is no deadlock.
fn lasting_waits(edges: &[[i32; 3]], mut waits: Vec<LocalWait<i32>>) -> Vec<LocalWait<i32>> {
    const QUEUED: i32 = 1;
    const BY_WRITER: i32 = 2;
    let worker = |wait: &_| match *wait {
        LocalWait::Worker { worker, .. } => Some(worker),
        _ => None,
    };
    let workers: Vec<i32> = waits.iter().filter_map(worker).collect();
    for edge @ &[waiter, blocker, kind] in edges {
        if kind == QUEUED {
            waits.push(LocalWait::Queued { waiter, blocker });
        } else if !workers.contains(&waiter) {
            waits.push(LocalWait::Backend { waiter, blocker });
        } else {
            // A negative number stands for all who are in a crowd's way.
            let ends =
                edges.iter().filter(|it| if blocker < 0 { it[0] == blocker } else { *it == edge });
            let lasting = ends.filter(|it| it[2] != BY_WRITER || workers.contains(&it[1]));
            waits.extend(lasting.map(|it| LocalWait::Backend { waiter, blocker: it[1] }));
        }
    }
    waits
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Worker 1 and client 3 wait for reader 4, writer 5 and worker 2.
    #[test]
    fn a_worker_does_not_wait_for_a_writer_that_it_rolls_back() {
        let workers = [1, 2].map(|worker| LocalWait::Worker { key: Key::from_hash(2), worker });
        let edges = [[-1, 4, 0], [-1, 5, 2], [-1, 2, 2], [1, -1, 0], [3, -1, 0], [2, 5, 2]];
        let pair = |wait| match wait {
            LocalWait::Backend { waiter, blocker } => Some((waiter, blocker)),
            _ => None,
        };
        let waits: Vec<_> =
            lasting_waits(&edges, workers.into()).into_iter().filter_map(pair).collect();
        assert_eq!(waits, [(-1, 4), (-1, 5), (-1, 2), (1, 4), (1, 2), (3, -1)]);
    }
}
