//! A place at the head of some rows' queues, for a transaction that has yet to begin.
//! See `crates/locks/README.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock, LockMode, LockRelease};
use interlock_writeset::Key;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::own_locks::OwnLocks;
use crate::Failure;
use crate::postgres::Connection;
use crate::state::Shared;

/// Once a place has been lent for this long, PostgreSQL is asked so often whether its backend waits there.
const LOOK_PERIOD: Duration = Duration::from_millis(20);

/// The backends that wait for a lock other than a latch.
const WAITERS_SQL: &str = "
    SELECT pid FROM pg_stat_get_activity(NULL)
     WHERE wait_event_type = 'Lock' AND wait_event NOT IN ('extend', 'page', 'frozenid')";

/// Nobody else is granted its rows, until it is dropped or the backend that it is lent to takes them.
pub struct Place(OwnLocks);

impl Place {
    /// Gives nothing if it would close a deadlock, or if this member does not serve.
    pub(crate) async fn take(shared: &Arc<Shared>, rows: &[Key]) -> Option<Self> {
        let own = OwnLocks::new(shared);
        for (number, rows) in (0..).zip(rows.chunks(LOCKS_PER_REQUEST_MAX)) {
            let locks = rows.iter().map(|&key| Lock { key, mode: LockMode::PLACE }).collect();
            own.take(number, locks, None).await.then_some(())?;
        }
        Some(Self(own))
    }

    /// Must come before that backend asks for any lock.
    pub fn lend(&self, pid: i32) {
        let locks = &self.0.shared.locks;
        locks.with(|proxy| proxy.lend(self.0.owner, pid));
        let loan = Loan { since: Instant::now(), release: self.0.release() };
        locks.lent_places.loans.lock().insert(pid, loan);
        locks.lent_places.added.notify_one();
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut loans = self.0.shared.locks.lent_places.loans.lock();
        loans.retain(|_, loan| loan.release.owner != self.0.owner);
    }
}

struct Loan {
    since: Instant,
    release: LockRelease,
}

/// The places that this member's backends have. The lock table ends those of a backend that waits there,
/// but it does not see a wait in PostgreSQL.
#[derive(Default)]
pub struct LentPlaces {
    /// By the backend's process id.
    loans: Mutex<FxHashMap<i32, Loan>>,
    added: Notify,
}

impl LentPlaces {
    /// Returns when [`end_for_waiters`] has something to look at.
    pub async fn due(&self) {
        loop {
            while self.loans.lock().is_empty() {
                self.added.notified().await;
            }
            tokio::time::sleep(LOOK_PERIOD).await;
            if !self.lasting().is_empty() {
                return;
            }
        }
    }

    /// The backends that have had their places for a [`LOOK_PERIOD`].
    fn lasting(&self) -> Vec<i32> {
        let loans = self.loans.lock();
        let lasting = loans.iter().filter(|(_, loan)| loan.since.elapsed() >= LOOK_PERIOD);
        lasting.map(|(&pid, _)| pid).collect()
    }
}

/// Ends the places that this backend has yet to use.
pub fn end_for(shared: &Shared, pid: i32) {
    let loan = shared.locks.lent_places.loans.lock().remove(&pid);
    if let Some(Loan { release, .. }) = loan {
        shared.locks.with(|proxy| proxy.release(release));
    }
}

/// Ends the places of the backends that wait for a lock in PostgreSQL.
pub async fn end_for_waiters(shared: &Shared, connection: &mut Connection) -> Result<(), Failure> {
    let lasting = shared.locks.lent_places.lasting();
    if lasting.is_empty() {
        return Ok(());
    }
    let waiters: Vec<i32> = connection.column(WAITERS_SQL).await?;
    waiters.into_iter().filter(|pid| lasting.contains(pid)).for_each(|pid| end_for(shared, pid));
    Ok(())
}
