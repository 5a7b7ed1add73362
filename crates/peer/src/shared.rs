//! What the peer's threads and its callers have in common.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use interlock_consensus::Node;
use interlock_writeset::UnsupportedFormat;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};

use crate::net::Network;
use crate::reader::Tail;
use crate::storage::Storage;
use crate::{Index, PeerError, PeerStatus};

/// A function to run on the consensus thread.
pub type NodeCall = Box<dyn FnOnce(&mut Node) + Send>;

/// Work for the core. Each item has a caller waiting on it, who bounds their number.
#[derive(Default)]
pub struct Requests {
    pub commands: Vec<Bytes>,
    pub reads: Vec<oneshot::Sender<Index>>,
    pub calls: Vec<NodeCall>,
}

/// Where callers leave work for the driver.
#[derive(Default)]
pub struct DriverInbox {
    pub requests: Requests,
    /// Whether a command must wake the driver. If not, it will look soon anyway.
    pub wants_commands: bool,
    /// No driver is left to take requests.
    pub closed: bool,
}

/// How far the log can be read, for readers to wait on.
#[derive(Clone, Copy, Default)]
pub struct LogProgress {
    pub readable: Index,
    pub stopped: bool,
}

/// The state that the peer's handles, tasks and threads share.
pub struct PeerShared {
    pub inbox: Mutex<DriverInbox>,
    pub wake: Notify,
    pub stop: Notify,
    pub status: watch::Sender<PeerStatus>,
    pub progress: watch::Sender<LogProgress>,
    pub tail: Mutex<Tail>,
    pub commit_index: AtomicU64,
    pub last_index: AtomicU64,
    pub network: Arc<Network>,
    pub storage: Storage,
}

impl PeerShared {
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
                tracing::error!(reason, "leaving the group's agreement");
                status.failure = Some(reason);
            }
        });
        self.stop.notify_one();
    }

    /// Stops the peer for good, because the group has gone on to a format that this build lacks.
    pub fn fail_on_format(&self, unsupported: UnsupportedFormat) {
        self.status.send_modify(|status| status.unsupported_format = Some(unsupported));
        self.fail(format!("the group uses {unsupported}"));
    }

    /// The error for a call that finds the peer stopped.
    pub fn stopped(&self) -> PeerError {
        let failure = self.status.borrow().failure.clone();
        PeerError::Stopped(failure.unwrap_or_else(|| "it was shut down".into()))
    }
}
