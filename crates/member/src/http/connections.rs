//! Bounds the HTTP connections by closing the oldest.
//!
//! A real request takes a moment, so the oldest connection is an idle or a slow one. Making the
//! newest wait instead would let anyone delay `/ready` by holding sockets open.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::oneshot;

const CONNECTIONS_MAX: usize = 512;

/// In order of arrival. Dropping a sender closes that connection.
type OpenConnections = Arc<Mutex<BTreeMap<u64, oneshot::Sender<()>>>>;

/// The HTTP connections that are open.
#[derive(Default)]
pub struct Connections {
    open: OpenConnections,
    arrivals: u64,
}

/// Counts one connection until it is dropped.
pub struct HttpConnection {
    open: OpenConnections,
    number: u64,
    /// Its own sender, once it is exempt.
    keep: OnceLock<oneshot::Sender<()>>,
}

impl Connections {
    /// Counts a new connection. The receiver resolves when it must close to make room.
    pub fn add(&mut self) -> (HttpConnection, oneshot::Receiver<()>) {
        self.arrivals += 1;
        let (keep, evicted) = oneshot::channel();
        let mut open = self.open.lock();
        open.insert(self.arrivals, keep);
        if open.len() > CONNECTIONS_MAX {
            open.pop_first();
        }
        (
            HttpConnection {
                open: self.open.clone(),
                number: self.arrivals,
                keep: OnceLock::new(),
            },
            evicted,
        )
    }
}

impl HttpConnection {
    /// Stops counting the connection, for an operator's call that may take hours.
    pub fn exempt(&self) {
        if let Some(keep) = self.open.lock().remove(&self.number) {
            let _ = self.keep.set(keep);
        }
    }
}

impl Drop for HttpConnection {
    fn drop(&mut self) {
        self.open.lock().remove(&self.number);
    }
}
