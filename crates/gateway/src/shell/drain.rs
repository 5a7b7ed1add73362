//! Sending all clients away, each between two of its transactions.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use super::{Gateway, Shared, directory, now};
use crate::conversation::Drain;

/// How long an idle client is given to speak. If it does, it is told that its statement did not
/// run; if it is closed just as it speaks, its driver cannot tell.
const GRACE: Duration = Duration::from_millis(300);

/// How often idle clients look whether their time has come.
const ROUSE_PERIOD: Duration = Duration::from_millis(100);

/// How long the last transactions in flight are given to finish before they are rolled back.
const LAST_WAIT_MAX: Duration = Duration::from_secs(10);

/// New clients and new transactions are turned away for as long as one of these exists.
pub struct Draining {
    shared: Arc<Shared>,
    since: Duration,
    is_final: bool,
}

impl Gateway {
    pub fn begin_drain(&self) -> Draining {
        self.draining(true)
    }

    /// Like [`Self::begin_drain`], for a member that will serve again. A session that keeps something
    /// in its backend, such as an advisory lock, goes on working.
    pub fn begin_passing_drain(&self) -> Draining {
        self.draining(false)
    }

    /// Whether any session would outlast a passing drain.
    pub fn has_pinned_sessions(&self) -> bool {
        self.stats().pool.pinned > 0 || self.shared.pinned_consumers.load(Relaxed) > 0
    }

    fn draining(&self, is_final: bool) -> Draining {
        self.shared.final_drains.fetch_add(is_final.into(), SeqCst);
        let mut drains = self.shared.drains.lock();
        *drains += 1;
        self.shared.drain.fetch_max(Drain::Refusing as u8, SeqCst);
        Draining { shared: self.shared.clone(), since: now(), is_final }
    }

    pub fn is_draining(&self) -> bool {
        self.shared.drain() != Drain::No
    }

    /// Turns new clients away, gives transactions in flight a last few seconds, and closes every
    /// client with 57P01. It cannot be undone.
    pub async fn drain(&self) {
        let draining = self.begin_drain();
        draining.finish_within(LAST_WAIT_MAX).await;
        self.detach();
        draining.wait_for_no_clients(GRACE).await;
        std::mem::forget(draining);
    }
}

impl Draining {
    /// Closes each client with 57P01 once its transaction has ended, and says whether all are gone.
    pub async fn finish_within(&self, patience: Duration) -> bool {
        let deadline = now() + patience;
        while self.has_clients() && now() < deadline {
            if now() >= self.since + GRACE {
                self.shared.drain.store(Drain::Closing as u8, SeqCst);
            }
            self.shared.rouse();
            self.wait_for_no_clients(ROUSE_PERIOD).await;
        }
        !self.has_clients()
    }

    /// Gives transactions in flight a last few seconds, and ends the sessions that are left.
    pub async fn end_sessions(&self) {
        if !self.finish_within(LAST_WAIT_MAX).await {
            let (left, seconds) =
                (self.shared.clients.load(Relaxed), (now() - self.since).as_secs());
            tracing::warn!(
                "ending the sessions that have outlasted a drain of {seconds} s: {left}"
            );
            directory::terminate_all(&self.shared).await;
            self.wait_for_no_clients(GRACE).await;
        }
    }

    fn has_clients(&self) -> bool {
        self.shared.clients.load(Relaxed) > 0
    }

    async fn wait_for_no_clients(&self, patience: Duration) {
        let deadline = now() + patience;
        while self.has_clients() && now() < deadline {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

impl Drop for Draining {
    fn drop(&mut self) {
        let mut drains = self.shared.drains.lock();
        *drains -= 1;
        if *drains == 0 {
            self.shared.drain.store(Drain::No as u8, SeqCst);
        }
        self.shared.final_drains.fetch_sub(self.is_final.into(), SeqCst);
    }
}
