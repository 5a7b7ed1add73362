//! Connects the lock manager's cores to the log, the other members and this member's callers.
//! See `crates/locks/README.md`.

pub mod closed_tables;
pub mod courier;
pub mod deputy;
pub mod hand_offs;
mod inbox;
pub mod lane_locks;
pub mod local_waits;
pub mod long_waits;
pub mod missed_locks;
pub mod overtaking;
pub mod own_locks;
pub mod places;
pub mod requests;
pub mod screening;
pub mod service;
pub mod slow_commits;
pub mod stopped_waiters;
pub mod turn;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use interlock_link::{LockAnswer, LockRefusal};
use interlock_locks::{LocalWait, Note, Proxy};
use interlock_peer::{Peer, Unsent, Watermark};
use interlock_writeset::{HeldLocks, Key, MemberId, Position, Registration, codec};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc, oneshot, watch};

pub use self::inbox::Inbox;
use crate::locks::closed_tables::Guests;
use crate::locks::hand_offs::HandOffs;
use crate::locks::missed_locks::MissedLocks;
use crate::locks::places::LentPlaces;
use crate::locks::slow_commits::SlowCommits;
use crate::{CommitError, JobError, ReplicatorConfig};

/// The peer channel that the lock manager's notes travel on.
const LOCK_CHANNEL: u8 = 3;

/// A member does not register while its PostgreSQL has owed the deputy's task an answer for this long.
/// Each request for a table would only have to wait for its next eviction.
const DEPUTY_PATIENCE: Duration = Duration::from_secs(1);

type Waiter = oneshot::Sender<LockAnswer>;

/// This member's proxy. Any thread may call it.
pub struct Locks {
    this: Weak<Self>,
    proxy: Mutex<Proxy<Waiter>>,
    member: MemberId,
    peer: Peer,
    own_notes: mpsc::Sender<Note>,
    probes: watch::Sender<u64>,
    /// The deputy has something new to do.
    pub wake_deputy: Notify,
    /// Whether it holds the table locks that were granted before this member registered.
    has_tables: watch::Sender<bool>,
    /// How often that has changed.
    tables_changes: AtomicU64,
    /// Since when its task has had no answer from PostgreSQL.
    unanswered_since: Mutex<Option<Instant>>,
    /// The `Running` key of the last job that was the victim of a deadlock.
    victims: watch::Sender<Option<Key>>,
    /// How far into the log the proxy has followed the roster.
    pub followed: Arc<Watermark>,
    /// What the holder of each key that is held as `Running` waits for.
    workers: Mutex<Vec<(Key, Awaited)>>,
    pub hand_offs: Arc<HandOffs>,
    pub slow_commits: SlowCommits,
    pub guests: Guests,
    lent_places: LentPlaces,
    pub missed: Mutex<MissedLocks>,
    /// A backend has been granted a lock after a wait, since flow control last looked.
    pub has_waited: AtomicBool,
    /// How often backends and lanes have asked for rows or values.
    pub row_requests: AtomicU64,
}

impl Locks {
    pub fn new(config: &ReplicatorConfig, peer: Peer) -> (Arc<Self>, Inbox) {
        let member = config.member;
        let (own_notes, own) = mpsc::channel(inbox::NOTES_MAX);
        let locks = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            proxy: Mutex::new(
                Proxy::new(member, rand::random()).with_thresholds(config.thresholds),
            ),
            member,
            peer,
            own_notes,
            probes: watch::Sender::default(),
            wake_deputy: Notify::new(),
            has_tables: watch::Sender::default(),
            tables_changes: AtomicU64::default(),
            unanswered_since: Mutex::default(),
            victims: watch::Sender::default(),
            followed: Arc::default(),
            workers: Mutex::default(),
            hand_offs: Arc::default(),
            guests: Guests::default(),
            lent_places: LentPlaces::default(),
            missed: Mutex::default(),
            slow_commits: SlowCommits::default(),
            has_waited: AtomicBool::new(false),
            row_requests: AtomicU64::new(0),
        });
        let inbox = Inbox::open(&locks, own);
        (locks, inbox)
    }

    /// Calls the proxy, and then sends its notes and its answers.
    pub fn with<R>(&self, call: impl FnOnce(&mut Proxy<Waiter>) -> R) -> R {
        self.with_held(self.proxy.lock(), call)
    }

    fn with_held<R>(
        &self,
        mut proxy: MutexGuard<Proxy<Waiter>>,
        call: impl FnOnce(&mut Proxy<Waiter>) -> R,
    ) -> R {
        let mut unsent = Unsent::default();
        let (serial, had_tables) = (proxy.duties.serial(), proxy.duties.is_current());
        let result = call(&mut proxy);
        if proxy.duties.serial() != serial {
            self.wake_deputy.notify_one();
        }
        if proxy.duties.is_current() != had_tables {
            self.tables_changes.fetch_add(1, SeqCst);
            self.has_tables.send_replace(!had_tables);
            // These may have been granted without it, and have their fences still to come.
            if let Some(registration) = proxy.registration().filter(|_| !had_tables) {
                let locks = proxy.duties.requests().filter(|it| !it.is_survey);
                self.missed
                    .lock()
                    .note(locks.flat_map(|it| &it.tables).map(|it| it.0), registration.0);
            }
        }
        if proxy.has_note() && !courier::take_notes_of(&self.this) {
            self.send_notes_of(&mut proxy, &mut unsent);
        }
        let (answers, probe) = (proxy.take_answers(), proxy.take_probe());
        let victim = proxy.take_victim();
        drop((proxy, unsent));
        victim.map(|victim| self.victims.send_replace(Some(victim)));
        answers.into_iter().for_each(|(waiter, answer)| drop(waiter.send(answer)));
        probe.map(|probe| self.probes.send_replace(probe));
        result
    }

    pub fn send_notes(&self) {
        let mut unsent = Unsent::default();
        self.send_notes_of(&mut self.proxy.lock(), &mut unsent);
    }

    /// They are queued under the lock, so that they leave in order.
    fn send_notes_of(&self, proxy: &mut Proxy<Waiter>, unsent: &mut Unsent) {
        while let Some((manager, note)) = proxy.next_note() {
            if manager == self.member {
                let _ = self.own_notes.try_send(note);
            } else {
                self.tell(manager, &note, unsent);
            }
        }
    }

    fn tell(&self, to: MemberId, note: &Note, unsent: &mut Unsent) {
        self.peer.queue_note(to, LOCK_CHANNEL, codec::encode(note).into(), unsent);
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

    /// While [`has_tables`](Self::has_tables), a number that no other such spell has.
    pub fn tenure_of_tables(&self) -> Option<u64> {
        Some(self.tables_changes.load(SeqCst)).filter(|changes| changes % 2 == 1)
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

    /// Likewise, for the job that holds `other`.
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
        let of_worker = |&(key, awaited)| match awaited {
            Awaited::Worker(worker) => Some(LocalWait::Worker { key, worker }),
            Awaited::Job(_) => None,
        };
        self.workers.lock().iter().filter_map(of_worker).collect()
    }

    fn job_waits(&self) -> Vec<(Key, Key)> {
        let of_job = |&(key, awaited)| match awaited {
            Awaited::Worker(_) => None,
            Awaited::Job(other) => Some((key, other)),
        };
        self.workers.lock().iter().filter_map(of_job).collect()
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
