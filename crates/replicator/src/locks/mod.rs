//! Connects the lock manager's pure cores (`crates/locks`) to the log, the other members and this
//! member's backends. [`GroupLocks`] is what the rest of the replicator calls.

mod hand_offs;
mod rpc;
mod service;
mod turn;
mod waits;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use bytes::Bytes;
pub use hand_offs::Undecided;
use interlock_link::{LockRefusal, LockRelease, LockReply};
use interlock_locks::{CycleBreak, LocalWait, Note, Proxy};
use interlock_peer::Peer;
use interlock_writeset::{HeldLocks, Key, LockOwner, MemberId, Verdict, codec};
use parking_lot::Mutex;
pub use rpc::serve;
pub use service::LockService;
use tokio::sync::{broadcast, mpsc, oneshot, watch};
pub use turn::Turn;
pub use waits::report_waits;

use self::hand_offs::HandOffs;
use crate::{CommitError, JobError};

/// The peer channel that the lock manager's notes travel on.
const LOCK_CHANNEL: u8 = 3;

/// Notes to this member's own manager that may wait for it. Further ones are sent again later.
const OWN_NOTES_MAX: usize = 1024;

/// How long a commit's answer waits for the manager to confirm that its locks are free.
const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(1);

/// Orders to break a cycle that may wait for their readers. A later search repeats one that is lost.
const BREAKS_MAX: usize = 256;

type ReplySender = oneshot::Sender<LockReply>;

/// This member's access to the group's lock table. Any thread may call it.
pub struct GroupLocks {
    proxy: Mutex<Proxy<ReplySender>>,
    member: MemberId,
    peer: Peer,
    own_notes: mpsc::Sender<Note>,
    probes: watch::Sender<u64>,
    /// The waits of jobs and their workers.
    edges: Mutex<Vec<LocalWait<i32>>>,
    pub breaks: broadcast::Sender<CycleBreak>,
    pub hand_offs: Arc<HandOffs>,
    /// A backend has been granted a lock after a wait, since flow control last looked.
    pub has_waited: AtomicBool,
    /// When PostgreSQL was asked for its waits, until it has answered.
    pub asked_at: Mutex<Option<Instant>>,
}

impl GroupLocks {
    /// The process ids of the backends that wait for the manager to grant them a lock.
    pub fn waiting_pids(&self) -> Vec<i32> {
        self.proxy.lock().waiters().map(|owner| owner.pid).collect()
    }

    /// Makes the proxy, and the inbox that [`LockService`] must be given.
    pub fn new(member: MemberId, peer: Peer) -> (Arc<Self>, NoteInbox) {
        let (own_notes, own) = mpsc::channel(OWN_NOTES_MAX);
        let inbox = NoteInbox { own, others: peer.listen(LOCK_CHANNEL) };
        let locks = Self {
            proxy: Mutex::new(Proxy::new(member, rand::random())),
            member,
            peer,
            own_notes,
            probes: watch::Sender::default(),
            edges: Mutex::default(),
            breaks: broadcast::Sender::new(BREAKS_MAX),
            hand_offs: Arc::default(),
            has_waited: AtomicBool::new(false),
            asked_at: Mutex::default(),
        };
        (Arc::new(locks), inbox)
    }

    /// Calls the proxy, and then sends its notes and its answers.
    fn with<R>(&self, call: impl FnOnce(&mut Proxy<ReplySender>) -> R) -> R {
        let mut proxy = self.proxy.lock();
        let result = call(&mut proxy);
        // Sent under the lock, so that they leave in order.
        while let Some((manager, note)) = proxy.next_note() {
            if manager == self.member {
                let _ = self.own_notes.try_send(note);
            } else {
                self.tell(manager, &note);
            }
        }
        let answers = proxy.take_answers();
        let probe = proxy.take_probe();
        proxy.take_breaks().into_iter().for_each(|order| drop(self.breaks.send(order)));
        drop(proxy);
        answers.into_iter().for_each(|(waiter, answer)| drop(waiter.send(answer)));
        if let Some(probe) = probe {
            self.probes.send_replace(probe);
        }
        result
    }

    fn tell(&self, to: MemberId, note: &Note) {
        self.peer.tell_directly(to, LOCK_CHANNEL, codec::encode(note).into());
    }

    /// Makes the call at once, even if its answer is never awaited.
    fn request<Call: FnOnce(&mut Proxy<ReplySender>, ReplySender)>(
        &self,
        call: Call,
    ) -> impl Future<Output = LockReply> + use<Call> {
        let (waiter, answer) = oneshot::channel();
        self.with(|proxy| call(proxy, waiter));
        async { answer.await.unwrap_or(LockReply::Refused(LockRefusal::Lost)) }
    }

    fn release_and_confirm(&self, release: LockRelease) -> impl Future<Output = LockReply> {
        self.request(|proxy, waiter| {
            proxy.release(release);
            proxy.confirm(waiter);
        })
    }

    /// See [`Proxy::note_write`].
    pub fn note_write(&self, owner: LockOwner, number: u64, key: Key) {
        self.with(|proxy| proxy.note_write(owner, number, key));
    }

    /// See [`Proxy::give_up_table_locks`].
    pub fn give_up_table_locks(&self) {
        self.with(Proxy::give_up_table_locks);
    }

    /// Releases a backend's locks, but for those that a write set has taken over.
    pub fn backend_exited(&self, pid: i32) {
        self.with(|proxy| proxy.exited(pid));
    }

    /// Keeps a write set's locks for as long as the result lives. Fails if they are lost.
    pub fn keep(self: &Arc<Self>, held: HeldLocks) -> Result<KeptLocks, CommitError> {
        if self.with(|proxy| proxy.keep(&held)) {
            return Ok(KeptLocks { locks: self.clone(), held, verdict: None });
        }
        let message = "could not serialize access because its locks were lost";
        Err(JobError::new("40001", message, None).into())
    }

    /// Releases the locks of a write set that has ended: with `verdict`, or else with an error. That
    /// holds even if it will be submitted again, since its obstacle may be waiting for those locks.
    pub async fn release_decided(&self, held: Option<HeldLocks>, verdict: Option<Verdict>) {
        let Some(held) = held else { return };
        let has_committed = verdict == Some(Verdict::Commit);
        let release = LockRelease::of_write_set(&held, has_committed);
        if held.confirms_release {
            let _ = tokio::time::timeout(CONFIRMATION_PATIENCE, self.release_and_confirm(release))
                .await;
        } else {
            self.with(|proxy| proxy.release(release));
        }
    }

    /// Tells the search for deadlocks of a wait, for as long as the result lives.
    pub fn add_edge(self: &Arc<Self>, edge: LocalWait<i32>) -> WaitEdge {
        self.edges.lock().push(edge);
        WaitEdge { locks: self.clone(), edge }
    }

    /// Waits until the transaction that holds `key` as `Running` is the victim of a deadlock.
    pub async fn deadlock_of(&self, key: Option<Key>) -> JobError {
        let mut breaks = self.breaks.subscribe();
        loop {
            if let Ok(CycleBreak::Fail { key: victim, cycle }) = breaks.recv().await
                && Some(victim) == key
            {
                return JobError::new("40P01", "deadlock detected", Some(&cycle));
            }
        }
    }
}

/// The locks of a transaction that has been handed off. They end when the last of these is dropped.
pub struct KeptLocks {
    locks: Arc<GroupLocks>,
    held: HeldLocks,
    /// Set by [`release`](Self::release), so that the drop does all under one hold of the mutex.
    verdict: Option<Verdict>,
}

impl KeptLocks {
    /// Releases them at once, whoever else keeps them: their write set's verdict is visible.
    pub(crate) fn release(mut self, verdict: Verdict) {
        self.verdict = Some(verdict);
    }
}

impl Drop for KeptLocks {
    fn drop(&mut self) {
        self.locks.with(|proxy| {
            if let Some(verdict) = self.verdict {
                proxy.release(LockRelease::of_write_set(&self.held, verdict == Verdict::Commit));
            }
            proxy.let_go(&self.held);
        });
    }
}

/// A wait that is reported to the search for deadlocks until this is dropped.
pub struct WaitEdge {
    locks: Arc<GroupLocks>,
    edge: LocalWait<i32>,
}

impl Drop for WaitEdge {
    fn drop(&mut self) {
        self.locks.edges.lock().retain(|&it| it != self.edge);
    }
}

/// The notes that arrive for this member.
pub struct NoteInbox {
    own: mpsc::Receiver<Note>,
    others: mpsc::Receiver<(MemberId, Bytes)>,
}
