//! Keeps the slots that a client has read by SQL, and moves them once it has the rows.

use std::os::fd::AsRawFd;
use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use socket2::SockRef;
use tokio::net::TcpStream;

use super::client::Client;
use crate::conversation::Need;

/// The kernel does not say when its last byte is acknowledged, so it is asked, less and less often.
const POLL_PERIOD_MIN: Duration = Duration::from_millis(1);
const POLL_PERIOD_MAX: Duration = Duration::from_millis(16);

/// The tokens of the holders that count as alive, although their backends may have let go.
#[derive(Default)]
pub struct KeptSlots(Mutex<FxHashSet<u64>>);

impl KeptSlots {
    pub fn contains(&self, token: u64) -> bool {
        self.0.lock().contains(&token)
    }

    fn keep(&self, token: u64) -> Option<KeptSlot<'_>> {
        let is_new = self.0.lock().insert(token);
        is_new.then(|| KeptSlot { all: self, token })
    }
}

pub struct KeptSlot<'a> {
    all: &'a KeptSlots,
    token: u64,
}

impl Drop for KeptSlot<'_> {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.token);
    }
}

/// How far what was written to a client has got.
#[derive(PartialEq, Eq)]
pub enum Delivery {
    UnderWay,
    Done,
    Failed,
}

impl Delivery {
    /// Bytes that the other side has acknowledged reach its program, whatever becomes of this one.
    pub fn on(socket: &TcpStream) -> Self {
        let mut unacknowledged: nix::libc::c_int = 0;
        // SAFETY: the request writes one integer.
        let status = unsafe {
            nix::libc::ioctl(socket.as_raw_fd(), nix::libc::TIOCOUTQ, &raw mut unacknowledged)
        };
        match (status, unacknowledged) {
            (0, 0) => Self::Done,
            (0, _) if socket.peer_addr().is_ok() => Self::UnderWay,
            _ => Self::Failed,
        }
    }
}

impl Client<'_> {
    pub(super) fn keep_slots(&mut self) {
        let all = &self.seat.home.shared.kept_slots;
        match self.conversation.take_slot_tokens() {
            Some((tokens, patience)) if !tokens.is_empty() => {
                self.slots.extend(tokens.into_iter().filter_map(|it| all.keep(it)));
                self.set_patience(Some(patience));
            }
            None if !self.slots.is_empty() => {
                self.slots.clear();
                self.set_patience(None);
            }
            _ => {}
        }
    }

    /// Otherwise the kernel would try a machine that has vanished for a quarter of an hour.
    fn set_patience(&self, patience: Option<Duration>) {
        if let Some(socket) = self.socket() {
            // It fails only for a connection that has ended.
            let _ = SockRef::from(socket).set_tcp_user_timeout(patience);
        }
    }

    /// A slot that does not move gives its next reader the same changes again.
    pub(super) async fn move_slots(&mut self) {
        if self.await_delivery().await {
            let replicator = &self.attachment.replicator;
            for advance in self.conversation.slot_advances() {
                let commit = Box::pin(replicator.commit_for_backend(advance.into()));
                self.during(Need::Slots, commit).await;
            }
        }
        self.conversation.slots_settled();
    }

    async fn await_delivery(&mut self) -> bool {
        let mut period = POLL_PERIOD_MIN;
        loop {
            match self.delivery() {
                Delivery::UnderWay => {}
                end => return end == Delivery::Done,
            }
            if self.during(Need::Slots, pin!(tokio::time::sleep(period))).await.is_none() {
                return false;
            }
            period = POLL_PERIOD_MAX.min(2 * period);
        }
    }
}
