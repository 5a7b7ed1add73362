//! What the replicator's tasks and its callers have in common.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use interlock_certifier::Fence;
use interlock_peer::{BusyPoll, Index, Peer, PeerStatus, Watermark};
use interlock_writeset::{FenceId, MemberId, Position, Registration, Timeline, codec};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use crate::command::{Command, Reply, Ticket};
use crate::flow::{Cuts, GOSSIP_CHANNEL, Monitor};
use crate::history::Archive;
use crate::jobs::{Coordinator, GroupView, Job, Pacing};
use crate::locks::{KeptLocks, Locks};
use crate::recent_commits::RecentCommits;
use crate::sequences::Sequences;
use crate::state_machine::{MachineRequest, StateMachine};
use crate::stats::SlowAppliers;
use crate::voiding::Voiding;
use crate::{CommitError, Failure, Hooks, ReplicatorConfig, Standing, Tally};

/// This member's commands that are proposed and not yet answered. Further ones wait their turn,
/// and a larger one goes alone.
const IN_FLIGHT_BYTES_MAX: usize = 32 << 20;

/// What a command counts for beyond its own bytes, which bounds their number too.
const COMMAND_OVERHEAD_BYTES: usize = 1 << 10;

/// One sequence for the process. A replicator reads the commands of its predecessors again, and
/// must not take them for its own.
static NEXT_TICKET: AtomicU64 = AtomicU64::new(0);

/// How much of the log is visible in PostgreSQL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    pub position: Position,
    /// The last entry whose commands are all applied.
    pub index: Index,
}

/// A command that is on its way. It keeps its room until it is seen in the log, even if nobody
/// waits for it any more, because the proposer holds on to it for as long.
struct InFlight {
    waiter: Option<oneshot::Sender<Reply>>,
    /// None for the end of a job, which is no command of its own.
    room: Option<OwnedSemaphorePermit>,
    /// A write set's locks, which are kept for as long.
    locks: Option<KeptLocks>,
    /// Until then its waiter is not told that the outcome is unknown, unless the replicator stops.
    patient_until: Duration,
}

pub fn next_ticket() -> Ticket {
    Ticket(NEXT_TICKET.fetch_add(1, Relaxed))
}

pub fn has_leader(status: &PeerStatus) -> bool {
    status.has_quorum && status.leader.is_some()
}

pub struct Shared {
    pub config: ReplicatorConfig,
    pub peer: Peer,
    pub hooks: Hooks,
    pub applied: watch::Sender<Applied>,
    /// Follows that index, for barriers.
    pub applied_mark: Arc<Watermark>,
    /// Writers are answered up to this position.
    pub pace: watch::Sender<Position>,
    pub fences: watch::Sender<Vec<(FenceId, MemberId)>>,
    /// Those that a [guard](crate::Fence) keeps up. Any other in this member's name is to be lifted.
    pub guarded_fences: Mutex<FxHashSet<FenceId>>,
    /// The open jobs, as far as the log has been read.
    pub jobs: watch::Sender<Vec<Job>>,
    pub coordinator: Mutex<Coordinator>,
    pub pacing: Pacing,
    machine_requests: mpsc::Sender<MachineRequest>,
    pub archive: Archive,
    pub recent_commits: RecentCommits,
    pub locks: Arc<Locks>,
    pub sequences: Sequences,
    pub voiding: Voiding,
    /// The timeline of the last entry that was read.
    pub timeline: Mutex<Timeline>,
    /// Those that it has read on from since its start, the oldest first.
    pub former_timelines: Mutex<Vec<Timeline>>,
    /// This member's registration, and the last commit before that. No snapshot has the registration's own position.
    pub registered: Mutex<(Option<Registration>, Position)>,
    /// The one that the replicator's thread keeps.
    pub busy_poll: BusyPoll,
    /// Whether the last turn had its round to itself.
    pub is_log_quiet: AtomicBool,
    pub standings: watch::Sender<Standing>,
    pub monitor: Mutex<Monitor>,
    gossip: Mutex<mpsc::Receiver<(MemberId, Bytes)>>,
    pub tally: Mutex<Tally>,
    pub slow_appliers: Mutex<SlowAppliers>,
    pub apply_rate: AtomicU64,
    /// How many [`Aside`](crate::Aside)s exist, and whether the log is left unread for them.
    pub asides: AtomicU64,
    pub is_paused: AtomicBool,
    /// Changes when a position past `burst_after` is applied. Flow control sleeps through the others.
    pub bursts: watch::Sender<()>,
    pub burst_after: AtomicU64,
    /// The state machine's. Nothing of a later format may be proposed, sent or stored.
    pub format: AtomicU32,
    pub is_unresponsive: AtomicBool,
    /// See [`crate::Replicator::slots_changed_at`].
    pub slots_changed_at: AtomicU64,
    pub cuts: Mutex<Cuts>,
    /// Copies of what the hot path asks, which take no lock to read.
    standing: AtomicU8,
    pub has_leader: AtomicBool,
    /// A change of it is announced through `standings`.
    pub is_replica: AtomicBool,
    fresh_until_micros: AtomicU64,
    started: Instant,
    room: Arc<Semaphore>,
    in_flight: Mutex<FxHashMap<Ticket, InFlight>>,
    failure: watch::Sender<Option<Failure>>,
    /// Each task holds a receiver while it runs.
    running: watch::Sender<()>,
}

impl Shared {
    pub fn new(
        config: ReplicatorConfig,
        peer: Peer,
        hooks: Hooks,
        locks: Arc<Locks>,
        machine_requests: mpsc::Sender<MachineRequest>,
    ) -> Self {
        let is_replica = peer.status().borrow().replicas.contains(&config.member);
        Self {
            is_replica: AtomicBool::new(is_replica),
            monitor: Mutex::new(Monitor::new(config.member, config.staleness_max)),
            cuts: Mutex::new(Cuts::new(config.member)),
            gossip: Mutex::new(peer.listen(GOSSIP_CHANNEL)),
            config,
            peer,
            hooks,
            applied: watch::Sender::default(),
            applied_mark: Arc::default(),
            pace: watch::Sender::new(Position(u64::MAX)),
            fences: watch::Sender::default(),
            guarded_fences: Mutex::default(),
            jobs: watch::Sender::default(),
            coordinator: Mutex::default(),
            pacing: Pacing::default(),
            machine_requests,
            archive: Archive::default(),
            recent_commits: RecentCommits::default(),
            locks,
            sequences: Sequences::default(),
            voiding: Voiding::default(),
            registered: Mutex::default(),
            timeline: Mutex::default(),
            former_timelines: Mutex::default(),
            busy_poll: BusyPoll::default(),
            is_log_quiet: AtomicBool::new(false),
            standings: watch::Sender::new(Standing::Recovering),
            tally: Mutex::default(),
            slow_appliers: Mutex::default(),
            asides: AtomicU64::new(0),
            is_paused: AtomicBool::new(false),
            apply_rate: AtomicU64::new(0),
            bursts: watch::Sender::new(()),
            burst_after: AtomicU64::new(0),
            format: AtomicU32::new(0),
            is_unresponsive: AtomicBool::new(false),
            slots_changed_at: AtomicU64::new(0),
            standing: AtomicU8::new(Standing::Recovering as u8),
            has_leader: AtomicBool::new(false),
            fresh_until_micros: AtomicU64::new(0),
            started: Instant::now(),
            room: Arc::new(Semaphore::new(IN_FLIGHT_BYTES_MAX)),
            in_flight: Mutex::default(),
            failure: watch::Sender::default(),
            running: watch::Sender::default(),
        }
    }

    /// The clock that the flow control cores are fed.
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn standing(&self) -> Standing {
        Standing::ALL[usize::from(self.standing.load(SeqCst))]
    }

    /// How long the log may be in ordinary running. A volume that others have filled does not lower
    /// this, so that it costs no job its commit, and no member its database.
    pub fn log_allowance_bytes(&self) -> u64 {
        self.peer.log_figures().retention_bytes.max(self.config.log_retention_bytes)
    }

    /// By how much the log is longer than that.
    pub fn log_excess_bytes(&self) -> u64 {
        self.peer.log_figures().size_bytes.saturating_sub(self.log_allowance_bytes())
    }

    /// Stopping is final.
    pub fn set_standing(&self, standing: Standing) {
        self.standings.send_if_modified(|current| {
            let changes = *current != standing && *current != Standing::Stopped;
            if changes {
                *current = standing;
                self.standing.store(standing as u8, SeqCst);
            }
            changes
        });
    }

    /// Waits until the member is not online, and says what it is instead.
    pub async fn out_of_service(&self) -> Standing {
        let mut standings = self.standings.subscribe();
        let found = standings.wait_for(|&standing| standing != Standing::Online).await;
        found.map_or(Standing::Stopped, |standing| *standing)
    }

    pub fn fresh(&self) -> bool {
        (self.now().as_micros() as u64) < self.fresh_until_micros.load(Relaxed)
    }

    pub fn keep_fresh_until(&self, time: Duration) {
        self.fresh_until_micros.fetch_max(time.as_micros() as u64, Relaxed);
    }

    /// Waits until all that was committed before this call is applied.
    pub async fn barrier(&self) {
        let began = self.now();
        self.peer.read_through(&self.applied_mark).await;
        self.keep_fresh_until(began + self.config.staleness_max);
    }

    /// Waits until all that was committed before this call is certified, and the lock proxy knows of it.
    pub async fn follow_log(&self) {
        self.peer.read_through(&self.locks.followed).await;
    }

    /// A copy of the state machine as far as the log has been read, unless the replicator has stopped.
    pub async fn machine(&self) -> Option<StateMachine> {
        self.with_machine(StateMachine::clone).await
    }

    /// Calls `look` on the thread that certifies, between two entries.
    pub async fn with_machine<T: Send + 'static>(
        &self,
        look: impl FnOnce(&StateMachine) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.machine_requests
            .send(Box::new(|machine| drop(reply.send(look(machine)))))
            .await
            .ok()?;
        answer.await.ok()
    }

    pub async fn applied_through(&self, index: Index) {
        let _ = self.applied.subscribe().wait_for(|applied| applied.index >= index).await;
    }

    /// Proposes a command, and waits until it is applied here.
    pub async fn submit(&self, command: Command<'_>) -> Result<Reply, CommitError> {
        let (bytes, reply) = self.enroll(next_ticket(), command, None).await?;
        self.peer.propose(bytes);
        reply.await.map_err(|_| CommitError::Unknown)
    }

    /// Makes ready a command, which the caller must then propose. The receiver fails if its fate
    /// can no longer be learned.
    pub async fn enroll(
        &self,
        ticket: Ticket,
        command: Command<'_>,
        locks: Option<KeptLocks>,
    ) -> Result<(Bytes, oneshot::Receiver<Reply>), CommitError> {
        self.enroll_until(ticket, command, locks, Duration::ZERO).await
    }

    /// Like [`enroll`](Self::enroll). Before `patient_until`, only a stop fails the receiver.
    pub async fn enroll_until(
        &self,
        ticket: Ticket,
        command: Command<'_>,
        locks: Option<KeptLocks>,
        patient_until: Duration,
    ) -> Result<(Bytes, oneshot::Receiver<Reply>), CommitError> {
        if !self.may_propose(&command) {
            return Err(CommitError::Replica);
        }
        let bytes = command.encode(ticket);
        #[cfg(feature = "next-release")]
        let bytes = crate::next_release::add_checksum(bytes, self.format.load(Relaxed));
        let room = self.admit(bytes.len()).await.map_err(CommitError::Refused)?;
        let (waiter, reply) = oneshot::channel();
        {
            // Checked under the lock, so that `abandon` either finds this command or is seen here.
            let mut in_flight = self.in_flight.lock();
            match self.standing() {
                Standing::Online => {}
                standing => return Err(CommitError::Refused(standing)),
            }
            let (waiter, room) = (Some(waiter), Some(room));
            in_flight.insert(ticket, InFlight { waiter, room, locks, patient_until });
        }
        Ok((bytes, reply))
    }

    /// Waits for an answer that the log will address to `ticket`. As with [`enroll`](Self::enroll),
    /// the receiver fails if that can no longer be learned.
    /// `locks` are kept until the answer comes, whether or not anybody still waits for it.
    pub fn expect_answer(
        &self,
        ticket: Ticket,
        locks: Option<KeptLocks>,
    ) -> oneshot::Receiver<Reply> {
        let (waiter, reply) = oneshot::channel();
        let mut in_flight = self.in_flight.lock();
        let waiter = (self.standing() == Standing::Online).then_some(waiter);
        in_flight
            .insert(ticket, InFlight { waiter, room: None, locks, patient_until: Duration::ZERO });
        reply
    }

    /// Waits for room, and for a leader: a command that was never proposed can be refused
    /// cleanly if this turns out to be a minority side.
    async fn admit(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Standing> {
        let cost = (bytes + COMMAND_OVERHEAD_BYTES).min(IN_FLIGHT_BYTES_MAX) as u32;
        if self.has_leader.load(Relaxed)
            && let Ok(room) = self.room.clone().try_acquire_many_owned(cost)
        {
            return Ok(room);
        }
        let ready = async {
            let room = self.room.clone().acquire_many_owned(cost).await.ok()?;
            self.peer.status().wait_for(has_leader).await.ok()?;
            Some(room)
        };
        tokio::select! {
            biased;
            standing = self.out_of_service() => Err(standing),
            room = ready => room.ok_or(Standing::Stopped),
        }
    }

    /// Hands out replies whose positions are visible.
    pub fn answer(&self, replies: impl ExactSizeIterator<Item = (Ticket, Reply)>) {
        if replies.len() == 0 {
            return;
        }
        let found: Vec<_> = {
            let mut in_flight = self.in_flight.lock();
            replies
                .filter_map(|(ticket, reply)| Some((in_flight.remove(&ticket)?, reply)))
                .collect()
        };
        for (command, reply) in found {
            drop(command.locks);
            if let Some(waiter) = command.waiter {
                let _ = waiter.send(reply);
            }
        }
    }

    /// Tells everyone who waits for a verdict that it is unknown.
    pub fn abandon(&self) {
        let now = if self.standing() == Standing::Stopped { Duration::MAX } else { self.now() };
        let mut in_flight = self.in_flight.lock();
        in_flight.values_mut().filter(|it| it.patient_until <= now).for_each(|it| it.waiter = None);
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.lock().values().filter(|command| command.room.is_some()).count()
    }

    /// Proposes a command that nobody waits for. Each undoes one that had to wait for room.
    pub fn announce(&self, command: Command) {
        if self.may_propose(&command) {
            self.peer.propose(command.encode(next_ticket()));
        }
    }

    fn may_propose(&self, command: &Command) -> bool {
        !self.is_replica() || command.suits_replica()
    }

    /// A turn has ended, in a round with this many commits. The next round is then probably
    /// awaited by a whole queue. If there were others, the threads are busy anyway.
    pub fn turn_passed(&self, commits: usize) {
        self.is_log_quiet.store(commits <= 1, Relaxed);
        if commits <= 1 && self.peer.status().borrow().leader == Some(self.config.member) {
            self.peer.busy_poll().call();
        }
    }

    pub fn set_fences(&self, fences: &[Fence]) {
        let standing: Vec<_> = fences.iter().map(|fence| (fence.id, fence.holder)).collect();
        if *self.fences.borrow() != standing {
            self.fences.send_replace(standing);
        }
    }

    pub fn set_jobs(&self, open: &[Job]) {
        if *self.jobs.borrow() != open {
            self.jobs.send_replace(open.to_vec());
        }
    }

    /// Which members serve, as far as this one knows, but for replicas. It counts itself as online.
    pub fn group_view(&self) -> GroupView {
        self.hear_gossip();
        let members: Vec<_> = self.peer.status().borrow().addresses.keys().copied().collect();
        let (monitor, me, now) = (self.monitor.lock(), self.config.member, self.now());
        let that_are = |standing| {
            let standing_of = |&id: &_| {
                if id == me { Some(Standing::Online) } else { monitor.standing_of(now, id) }
            };
            members.iter().copied().filter(|id| standing_of(id) == Some(standing)).collect()
        };
        GroupView {
            me,
            incarnation: self.peer.incarnation(),
            online: that_are(Standing::Online),
            lagging: that_are(Standing::Lagging),
            is_disk_short: false,
        }
    }

    /// Takes in the gossip that has arrived. It wakes nobody, and waits until someone asks.
    pub fn hear_gossip(&self) {
        let mut arrived = self.gossip.lock();
        while let Ok((member, bytes)) = arrived.try_recv() {
            if let Ok(heard) = codec::decode(&bytes) {
                self.monitor.lock().hear(self.now(), member, heard);
            }
        }
    }

    /// Stops the replicator. The first reason is the one that is kept.
    pub fn fail(&self, failure: Failure) {
        self.set_standing(Standing::Stopped);
        self.abandon();
        self.failure.send_modify(|first| *first = first.take().or(Some(failure)));
    }

    pub async fn failed(&self) -> Failure {
        let mut failure = self.failure.subscribe();
        let found = failure.wait_for(Option::is_some).await;
        found.ok().and_then(|failure| failure.clone()).unwrap_or(Failure::Stopped)
    }

    /// Wraps a task so that it ends when the replicator stops, and stops it by failing.
    pub fn guard<T: Future<Output = Result<(), Failure>>>(
        self: &Arc<Self>,
        task: T,
    ) -> impl Future<Output = ()> + use<T> {
        let (shared, running) = (self.clone(), self.running());
        async move {
            tokio::select! {
                biased;
                _ = shared.failed() => {}
                ended = task => ended.unwrap_or_else(|failure| shared.fail(failure)),
            }
            drop(running);
        }
    }

    pub fn spawn(
        self: &Arc<Self>,
        task: impl Future<Output = Result<(), Failure>> + Send + 'static,
    ) {
        tokio::spawn(self.guard(task));
    }

    /// A token that keeps [`finished`](Self::finished) waiting.
    pub fn running(&self) -> watch::Receiver<()> {
        self.running.subscribe()
    }

    pub async fn finished(&self) {
        self.running.closed().await;
    }
}
