//! Bounds the HTTP connections by closing the oldest.
//!
//! A real request takes a moment, so the oldest connection is an idle or a slow one. Making the
//! newest wait instead would let anyone delay `/ready` by holding sockets open.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use tokio::sync::oneshot;

const CONNECTIONS_MAX: u64 = 512;

/// Under a low limit on file descriptors, they may take one in so many.
const DESCRIPTORS_PER_CONNECTION: u64 = 16;

/// In order of arrival. Dropping a sender closes that connection.
type Open = Arc<Mutex<BTreeMap<u64, oneshot::Sender<()>>>>;

pub struct Connections {
    open: Open,
    limit: usize,
    arrivals: u64,
}

/// Counts one connection until it is dropped.
pub struct Connection {
    open: Open,
    number: u64,
    /// Its own sender, once it is exempt.
    keep: OnceLock<oneshot::Sender<()>>,
}

impl Connections {
    pub fn new() -> Self {
        let descriptors = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
        let limit = CONNECTIONS_MAX.min(descriptors / DESCRIPTORS_PER_CONNECTION) as usize;
        Self { open: Open::default(), limit, arrivals: 0 }
    }

    /// Counts a new connection. The receiver resolves when it must close to make room.
    pub fn add(&mut self) -> (Connection, oneshot::Receiver<()>) {
        self.arrivals += 1;
        let (keep, evicted) = oneshot::channel();
        let mut open = self.open.lock();
        open.insert(self.arrivals, keep);
        if open.len() > self.limit {
            open.pop_first();
        }
        (
            Connection { open: self.open.clone(), number: self.arrivals, keep: OnceLock::new() },
            evicted,
        )
    }
}

impl Connection {
    /// Stops counting the connection, for an operator's call that may take hours.
    pub fn exempt(&self) {
        if let Some(keep) = self.open.lock().remove(&self.number) {
            let _ = self.keep.set(keep);
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.open.lock().remove(&self.number);
    }
}
