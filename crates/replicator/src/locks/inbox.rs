//! The notes that arrive for this member.
//!
//! The apply loop takes them in. But most that come to a follower are grants, which need nothing of that loop. So the
//! thread that reads them from the socket gives them to the proxy itself, if it need wait for nothing.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use interlock_locks::Note;
use interlock_writeset::{MemberId, codec};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{LOCK_CHANNEL, Locks};

/// Notes from this member, and from the others, that may wait for the apply loop. Further ones are sent again later.
pub const NOTES_MAX: usize = 1024;

pub struct Inbox {
    me: MemberId,
    own: mpsc::Receiver<Note>,
    others: mpsc::Receiver<(MemberId, Bytes)>,
    bypass: Arc<Bypass>,
}

/// Says when a note may go past the queue.
#[derive(Default)]
pub struct Bypass {
    /// The apply loop holds this while it reads entries, since it tells the proxy of one in several steps.
    pub gate: Mutex<()>,
    /// The others' notes that the apply loop has yet to finish with. None is overtaken.
    queued: AtomicUsize,
}

impl Inbox {
    pub fn open(locks: &Arc<Locks>, own: mpsc::Receiver<Note>) -> Self {
        let (queue, others) = mpsc::channel(NOTES_MAX);
        let (listener, bypass) = (Arc::downgrade(locks), Arc::<Bypass>::default());
        let inbox = Self { me: locks.member, own, others, bypass: bypass.clone() };
        locks.peer.listen_with(LOCK_CHANNEL, move |from, note| {
            if listener.upgrade().and_then(|locks| bypass.deliver(&locks, &note)).is_none()
                && let Ok(room) = queue.try_reserve()
            {
                bypass.queued.fetch_add(1, SeqCst);
                room.send((from, note));
            }
        });
        inbox
    }

    pub fn bypass(&self) -> Arc<Bypass> {
        self.bypass.clone()
    }

    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.others.is_empty()
    }

    /// Waits for a note, and passes it to `take`. Canceling it loses none.
    pub async fn next(&mut self, mut take: impl FnMut(MemberId, Note)) {
        tokio::select! {
            Some(note) = self.own.recv() => take(self.me, note),
            Some(note) = self.others.recv() => self.take_queued(note, &mut take),
            else => std::future::pending().await,
        }
    }

    /// Passes those that have arrived to `take`.
    pub fn drain(&mut self, mut take: impl FnMut(MemberId, Note)) {
        for _ in 0..self.own.len() {
            let Ok(note) = self.own.try_recv() else { break };
            take(self.me, note);
        }
        for _ in 0..self.others.len() {
            let Ok(note) = self.others.try_recv() else { break };
            self.take_queued(note, &mut take);
        }
    }

    fn take_queued(&self, (from, bytes): (MemberId, Bytes), take: impl FnOnce(MemberId, Note)) {
        if let Ok(note) = codec::decode(&bytes) {
            take(from, note);
        }
        self.bypass.queued.fetch_sub(1, SeqCst);
    }
}

impl Bypass {
    /// Nothing, if the note must be queued. The thread that calls this also keeps time, so it only tries the locks,
    /// and leaves a change of manager, which has all locks declared, to the apply loop.
    fn deliver(&self, locks: &Locks, note: &[u8]) -> Option<()> {
        let _gate = self.gate.try_lock().filter(|_| self.queued.load(SeqCst) == 0)?;
        let proxy = locks.proxy.try_lock().filter(|it| it.managed_epoch().is_none())?;
        let note = codec::decode(note).ok().filter(Note::is_packet_for_proxy)?;
        locks.with_held(proxy, |proxy| proxy.hear(note));
        Some(())
    }
}
