//! Which of this member's transactions have been handed off and await their verdicts, so that other
//! writers of their rows can wait for them. See `extension/src/locks/undecided.rs`.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::sync::Notify;

/// How many of the latest transaction ids are remembered. An older one counts as decided.
const SLOTS: usize = 1 << 14;

/// Waiters are spread over this many lists, so that a verdict wakes few others.
const WAIT_LISTS: usize = 256;

/// A backend rolls back before the gateway has read its hand-off. If that has not come within this
/// time, the backend has died.
const REPORT_PATIENCE: Duration = Duration::from_secs(1);

pub struct HandOffs {
    /// The newest id that fell into each slot, shifted left, and in the lowest bit whether it is
    /// still undecided.
    slots: Box<[AtomicU64]>,
    changed: Box<[Notify]>,
}

impl Default for HandOffs {
    fn default() -> Self {
        Self {
            slots: (0..SLOTS).map(|_| AtomicU64::new(0)).collect(),
            changed: (0..WAIT_LISTS).map(|_| Notify::new()).collect(),
        }
    }
}

/// Has writers wait for a transaction's rows until it is dropped.
pub struct Undecided {
    hand_offs: Arc<HandOffs>,
    xid: u32,
}

impl Drop for Undecided {
    fn drop(&mut self) {
        self.hand_offs.set(self.xid, false);
    }
}

impl HandOffs {
    pub fn begin(self: &Arc<Self>, xid: u32) -> Undecided {
        self.set(xid, true);
        Undecided { hand_offs: self.clone(), xid }
    }

    fn set(&self, xid: u32, is_undecided: bool) {
        let entry = u64::from(xid) << 1 | u64::from(is_undecided);
        let replace = |old| (!is_newer(old, xid)).then_some(entry);
        let _ = self.slots[xid as usize % SLOTS].fetch_update(SeqCst, SeqCst, replace);
        self.changed[xid as usize % WAIT_LISTS].notify_waiters();
    }

    /// Nothing, if its hand-off has not been read.
    fn state(&self, xid: u32) -> Option<bool> {
        let entry = self.slots[xid as usize % SLOTS].load(SeqCst);
        let is_this = entry >> 1 == u64::from(xid);
        (is_this || is_newer(entry, xid)).then_some(!is_this || entry & 1 == 0)
    }

    async fn wait_until(&self, xid: u32, is_met: impl Fn(Option<bool>) -> bool) {
        loop {
            let changed = self.changed[xid as usize % WAIT_LISTS].notified();
            if is_met(self.state(xid)) {
                return;
            }
            changed.await;
        }
    }

    pub async fn is_decided(&self, xid: u32) -> bool {
        let _ =
            tokio::time::timeout(REPORT_PATIENCE, self.wait_until(xid, |it| it.is_some())).await;
        self.state(xid) != Some(false)
    }

    /// Waits for the verdicts on all that are undecided now, and on `last`, whose hand-offs may be unread.
    pub fn await_all(self: &Arc<Self>, last: &[u32]) -> impl Future<Output = ()> + use<> {
        let entries = self.slots.iter().map(|slot| slot.load(SeqCst));
        let undecided = entries.filter(|entry| entry & 1 == 1).map(|entry| (entry >> 1) as u32);
        let (own, all): (_, Vec<_>) =
            (self.clone(), undecided.chain(last.iter().copied()).collect());
        async move {
            for xid in all {
                // The next caller need not wait again for a hand-off that never came.
                let read = own.wait_until(xid, |state| state.is_some());
                if tokio::time::timeout(REPORT_PATIENCE / 4, read).await.is_err() {
                    tracing::info!("a table lock goes ahead of a hand-off that has not come");
                    own.set(xid, false);
                }
                own.wait_until(xid, |state| state != Some(false)).await;
            }
        }
    }

    /// Says whether it had to wait.
    pub async fn await_verdict(&self, xid: u32) -> bool {
        let must_wait = !self.is_decided(xid).await;
        self.wait_until(xid, |state| state != Some(false)).await;
        must_wait
    }
}

/// Whether a slot's entry is of a later transaction. Ids wrap around.
fn is_newer(entry: u64, xid: u32) -> bool {
    entry != 0 && ((entry >> 1) as u32).wrapping_sub(xid) as i32 > 0
}
