//! Tables that a member closes for one transaction: a batch that would starve, or a job that reserves them
//! as a whole. Their other writers then wait at their statements, and lose nothing at their commits.

use std::sync::Arc;
use std::time::Duration;

use interlock_link::{
    LOCKS_PER_REQUEST_MAX, Lock, LockMode, LockRelease, LockRequest, TableMode, ticket,
};
use interlock_writeset::Key;
use parking_lot::Mutex;

use super::own_locks::OwnLocks;
use super::slow_commits::SlowCommit;
use crate::state::Shared;

/// How long it waits for all members to hold the lock, and as long again for the tables' present users.
const PATIENCE: Duration = Duration::from_millis(500);

/// It lets only readers pass.
const MODE: TableMode = TableMode::Exclusive;

/// Every member holds their lock until this is dropped.
pub struct ClosedTables(OwnLocks);

impl ClosedTables {
    /// Gives nothing if another has a strong lock on one of them. Users who stay for long are left in, since
    /// they may be waiting for that very transaction's rows, or for its client. `job` is that transaction, if it
    /// has been handed off.
    pub(crate) async fn close(
        shared: &Arc<Shared>,
        tables: &[Key],
        job: Option<&SlowCommit>,
    ) -> Option<Self> {
        let lock = |&key| Lock { key, mode: LockMode::Table(MODE) };
        let locks = tables.iter().take(LOCKS_PER_REQUEST_MAX).map(lock).collect();
        let own = OwnLocks::new(shared);
        job.inspect(|it| it.let_pass(ticket(own.owner, 0)));
        if tables.is_empty() || !own.take(0, locks, Some(PATIENCE)).await {
            return None;
        }
        let closed = Self(own);
        let are_visible = async {
            let users = Lock { key: ticket(closed.0.owner, 0), mode: LockMode::TableHolders(MODE) };
            closed.0.take(1, vec![users], None).await;
            shared.barrier().await;
        };
        let _ = tokio::time::timeout(PATIENCE, are_visible).await;
        let release = LockRelease { requests: 1..=1, ..closed.0.release() };
        shared.locks.with(|proxy| proxy.release(release));
        Some(closed)
    }

    /// Lets this backend use the tables.
    pub fn lend(&self, pid: i32) {
        let mut guests = self.0.shared.locks.guests.0.lock();
        guests.retain(|it| it.1.owner != self.0.owner);
        guests.push((pid, self.0.release()));
    }
}

impl Drop for ClosedTables {
    fn drop(&mut self) {
        self.0.shared.locks.guests.0.lock().retain(|it| it.1.owner != self.0.owner);
    }
}

/// The backends that closed tables are lent to, each with the release of their lock.
#[derive(Default)]
pub struct Guests(Mutex<Vec<(i32, LockRelease)>>);

impl Guests {
    /// Each process id, with the ticket of the request that it may pass.
    pub fn passes(&self) -> Vec<(i32, Key)> {
        self.0.lock().iter().map(|(pid, release)| (*pid, ticket(release.owner, 0))).collect()
    }

    /// The release that must follow a request, since a guest that locks a table would wait for its own host.
    pub fn host_in_the_way_of(&self, request: &LockRequest) -> Option<LockRelease> {
        request.locks.first().filter(|it| matches!(it.mode, LockMode::Table(_)))?;
        self.0.lock().iter().find(|it| it.0 == request.owner.pid).map(|it| it.1.clone())
    }
}
