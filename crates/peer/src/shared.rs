//! What the peer's threads and its callers have in common.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use interlock_consensus::Node;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};

use crate::net::Network;
use crate::reader::Tail;
use crate::storage::Storage;
use crate::{Index, PeerError, PeerStatus, Watermark};

pub type Call = Box<dyn FnOnce(&mut Node) + Send>;

/// A caller who waits for a read index.
pub struct Read {
    pub reply: oneshot::Sender<Index>,
    /// It also waits for this to get there.
    pub mark: Option<Arc<Watermark>>,
}

impl Read {
    pub fn answer(self, index: Index) {
        match self.mark {
            Some(mark) => mark.answer_at(index, self.reply),
            None => _ = self.reply.send(index),
        }
    }
}

/// Work for the core. Each item has a caller waiting on it, who bounds their number.
#[derive(Default)]
pub struct Requests {
    pub commands: Vec<Bytes>,
    pub reads: Vec<Read>,
    pub calls: Vec<Call>,
}

#[derive(Default)]
pub struct Inbox {
    pub requests: Requests,
    /// Whether a command must wake the driver. If not, it will look soon anyway.
    pub wants_commands: bool,
    /// Likewise for a read.
    pub wants_reads: bool,
    /// No driver is left to take requests.
    pub closed: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub readable: Index,
    pub stopped: bool,
}

pub struct Shared {
    pub inbox: Mutex<Inbox>,
    pub wake: Notify,
    pub stop: Notify,
    pub status: watch::Sender<PeerStatus>,
    pub progress: watch::Sender<Progress>,
    pub tail: Mutex<Tail>,
    pub commit_index: AtomicU64,
    pub last_index: AtomicU64,
    pub network: Arc<Network>,
    pub storage: Storage,
}

impl Shared {
    /// Runs `call` on the core's thread, unless that has stopped.
    pub fn submit(&self, call: impl FnOnce(&mut Node) + Send + 'static) {
        let mut inbox = self.inbox.lock();
        if !inbox.closed {
            inbox.requests.calls.push(Box::new(call));
            self.wake.notify_one();
        }
    }

    /// Stops the peer for good. The first reason is the one that is reported.
    pub fn fail(&self, reason: String) {
        self.status.send_modify(|status| {
            if status.failure.is_none() {
                tracing::error!("leaving the group's agreement: {reason}");
                status.failure = Some(reason);
            }
        });
        self.stop.notify_one();
    }

    pub fn stopped(&self) -> PeerError {
        let failure = self.status.borrow().failure.clone();
        PeerError::Stopped(failure.unwrap_or_else(|| "it was shut down".into()))
    }
}
