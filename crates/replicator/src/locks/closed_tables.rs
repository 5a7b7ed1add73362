//! Tables that a member closes for one transaction: a batch that would starve, or a job that reserves them
//! as a whole. Their other writers then wait at their statements, and lose nothing at their commits.

use std::sync::Arc;
use std::time::Duration;

use interlock_link::{
    LOCKS_PER_REQUEST_MAX, Lock, LockMode, LockRelease, LockRequest, LockScope, TableMode,
    TablePurpose, WaitPolicy, ticket,
};
use interlock_writeset::{Key, LockOwner};
use parking_lot::Mutex;

use super::own_locks::OwnLocks;
use super::slow_commits::SlowCommit;
use crate::state::Shared;

/// How long it waits for all members to hold the lock, and as long again for the tables' present users.
const PATIENCE: Duration = Duration::from_millis(500);

/// It lets only readers pass.
const MODE: TableMode = TableMode::Exclusive;

/// Every member holds their lock until this is dropped.
pub struct ClosedTables {
    own: OwnLocks,
    locks: Vec<Lock>,
}

impl ClosedTables {
    /// Gives nothing if another has a strong lock on one of them. Users who stay for long are left in, since
    /// they may be waiting for that very transaction's rows, or for its client. `job` is that transaction, if it
    /// has been handed off.
    pub(crate) async fn close(
        shared: &Arc<Shared>,
        tables: &[Key],
        job: Option<&SlowCommit>,
    ) -> Option<Self> {
        let lock = |&key| Lock { key, mode: LockMode::Table(MODE, TablePurpose::Hold) };
        let locks: Vec<_> = tables.iter().take(LOCKS_PER_REQUEST_MAX).map(lock).collect();
        let own = OwnLocks::new(shared);
        job.inspect(|it| it.let_pass(ticket(own.owner, 0)));
        if tables.is_empty() || !own.take(0, locks.clone(), Some(PATIENCE)).await {
            return None;
        }
        let closed = Self { own, locks };
        let are_visible = async {
            let users = Lock {
                key: ticket(closed.own.owner, 0),
                mode: LockMode::Table(MODE, TablePurpose::AwaitHolders),
            };
            closed.own.take(1, vec![users], None).await;
            shared.barrier().await;
        };
        let _ = tokio::time::timeout(PATIENCE, are_visible).await;
        let release = LockRelease { requests: 1..=1, ..closed.own.release() };
        shared.locks.with(|proxy| proxy.release(release));
        Some(closed)
    }

    /// Lets this backend use the tables.
    pub fn lend(&self, pid: i32) {
        let (scope, policy) = (LockScope::Transaction, WaitPolicy::Block);
        let host = LockRequest::new(self.own.owner, 0, scope, policy, self.locks.clone());
        let mut guests = self.own.shared.locks.guests.0.lock();
        guests.retain(|it| it.host.owner != host.owner);
        guests.push(Guest { pid, host, successor: None });
    }
}

impl Drop for ClosedTables {
    fn drop(&mut self) {
        self.own.shared.locks.guests.0.lock().retain(|it| it.host.owner != self.own.owner);
    }
}

/// A backend that closed tables are lent to.
struct Guest {
    pid: i32,
    /// The member's latest request for them.
    host: LockRequest,
    /// The backend's own request for tables, by its owner and number, while the member's has given way to that.
    successor: Option<(LockOwner, u64)>,
}

/// A guest that locks a table would wait for its own host. So the lock passes to the guest, and back if that lets go.
/// Each asks before the other releases, so that no writer gets in between.
#[derive(Default)]
pub struct Guests(Mutex<Vec<Guest>>);

impl Guests {
    /// Each process id, with the ticket of the request that it may pass.
    pub fn passes(&self) -> Vec<(i32, Key)> {
        self.0.lock().iter().map(|it| (it.pid, ticket(it.host.owner, it.host.number))).collect()
    }

    /// The release that must follow a request.
    pub fn host_in_the_way_of(&self, request: &LockRequest) -> Option<LockRelease> {
        request
            .locks
            .first()
            .filter(|it| matches!(it.mode, LockMode::Table(_, TablePurpose::Hold)))?;
        let mut guests = self.0.lock();
        let guest = guests.iter_mut().find(|it| it.pid == request.owner.pid)?;
        guest.successor.get_or_insert((request.owner, request.number));
        let LockRequest { owner, scope, .. } = guest.host;
        Some(LockRelease { owner, scope, requests: 0..=u64::MAX, is_barrier: false })
    }

    /// Calls `ask` with the request that must precede a release, if any. The tables' opening waits for that.
    pub fn before_release(&self, release: &LockRelease, ask: impl FnOnce(LockRequest)) {
        let ends = |&mut (owner, number): &mut _| {
            release.owner == owner && release.covers(LockScope::Transaction, number)
        };
        let mut guests = self.0.lock();
        if let Some(guest) = guests.iter_mut().find_map(|it| it.successor.take_if(ends).map(|_| it))
        {
            // Number 1 was the wait for the tables' users.
            guest.host.number += 2;
            ask(guest.host.clone());
        }
    }
}
