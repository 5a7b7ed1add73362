//! Keeps transactions that wait for a table lock from filling the pool.
//!
//! While a role is short of backends, the loop asks PostgreSQL which of them wait for a table. The
//! oldest few go on waiting there. The others are rolled back, and wait here without a backend until
//! nobody waits for that lock any more. Then they are run again, unseen by their clients.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, Error, Row, Statement};

use super::event_loop::EventLoop;
use super::{now, roles};
use crate::GatewayConfig;
use crate::pool::Displaced;

/// How often PostgreSQL is asked while no new waiters are found, and how long it may take to answer.
const PROBE_PERIOD: Duration = Duration::from_millis(20);
const PROBE_TIME_MAX: Duration = Duration::from_secs(1);

/// Reading `pg_locks` holds up the lock manager, so it is done only if somebody waits for a table.
const WAITERS: &str = "
    SELECT pid, relation, hashtext(mode) FROM pg_locks
     WHERE locktype = 'relation' AND NOT granted AND pid IS NOT NULL
       AND EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event = 'relation')";

/// A lock that a backend has asked for. While one backend waits for it, so would any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TableLock {
    table: u32,
    /// A hash of the mode's name.
    mode: i32,
}

/// The connection on which all loops ask. It is opened when it is first needed.
#[derive(Default)]
pub struct LockProbe(Mutex<Option<(Client, Statement)>>);

impl LockProbe {
    /// The lock that each waiting backend waits for, by process id.
    async fn waiters(&self, config: &GatewayConfig) -> Result<FxHashMap<i32, TableLock>, Error> {
        let mut kept = self.0.lock().await;
        let open = match kept.take().filter(|(client, _)| !client.is_closed()) {
            Some(open) => open,
            None => {
                let client = roles::connect(config).await?;
                let statement = client.prepare(WAITERS).await?;
                (client, statement)
            }
        };
        let (client, statement) = kept.insert(open);
        let rows = client.query(&*statement, &[]).await?;
        let waiter = |row: &Row| {
            Ok((row.try_get(0)?, TableLock { table: row.try_get(1)?, mode: row.try_get(2)? }))
        };
        rows.iter().map(waiter).collect()
    }
}

/// One loop's knowledge of lock waits.
#[derive(Default)]
pub struct LockWaits {
    /// The locks that had waiters at the last probe.
    locks: RefCell<FxHashSet<TableLock>>,
    /// Tells the clients that a lock has left that set.
    freed: Notify,
    suspected: Notify,
    is_probing: Cell<bool>,
}

impl LockWaits {
    /// Starts probing, unless it is going on already.
    pub fn suspect(&self) {
        if !self.is_probing.replace(true) {
            self.suspected.notify_one();
        }
    }

    /// Returns once no backend is known to wait for this lock.
    pub async fn wait_until_free(&self, lock: TableLock) {
        loop {
            let freed = self.freed.notified();
            if !self.locks.borrow().contains(&lock) {
                return;
            }
            freed.await;
        }
    }

    /// Forgets the locks that no backend waits for any more.
    fn keep_only(&self, waiters: &FxHashMap<i32, TableLock>) {
        let mut locks = self.locks.borrow_mut();
        let before = locks.len();
        locks.retain(|lock| waiters.values().any(|awaited| awaited == lock));
        if locks.len() < before {
            self.freed.notify_waiters();
        }
    }
}

/// A task for each loop.
pub async fn watch(home: Rc<EventLoop>) {
    let waits = &home.lock_waits;
    loop {
        waits.suspected.notified().await;
        loop {
            let has_displaced = probe(&home).await;
            sleep(if has_displaced { PROBE_PERIOD / 8 } else { PROBE_PERIOD }).await;
            if waits.locks.borrow().is_empty() {
                break;
            }
        }
        waits.is_probing.set(false);
    }
}

/// Returns whether it displaced anyone. If PostgreSQL does not answer, all are let go, and wait in
/// the pool as they would without this.
async fn probe(home: &EventLoop) -> bool {
    let attachment = home.shared.attachment.read().clone();
    let asked_at = now();
    let ask = async { attachment?.lock_probe.waiters(&home.shared.config).await.ok() };
    let waiters = timeout(PROBE_TIME_MAX, ask).await.ok().flatten().unwrap_or_default();
    home.lock_waits.keep_only(&waiters);

    let displaced = home.pool.borrow_mut().displace_lock_waiters(
        |client| waiters.get(&client.backend_pid()?).copied(),
        asked_at,
        now(),
    );
    let has_displaced = !displaced.is_empty();
    for Displaced { client, lock } in displaced {
        home.lock_waits.locks.borrow_mut().insert(lock);
        client.displace.set(Some(lock));
        client.wake();
    }
    has_displaced
}
