//! Gets whoever holds a lock out of the way of an applier, or of a job's worker.
//!
//! What an applier brings is already committed, and what a client's backend holds is tentative,
//! so the applier always wins: the holder is rolled back, and terminated if that takes too long. One
//! that ignores even that is waited for, while its member steps aside.
//!
//! A job's trial lies between an applier and a client. It gives way to appliers and to older jobs,
//! waits for readers, and rolls back writers, which its reservation has doomed anyway.

use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_writeset::Position;
use nix::sys::signal::Signal;
use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::schedule::Batch;
use crate::jobs::Job;
use crate::postgres::Connection;
use crate::state::Shared;
use crate::{Failure, SlowApplier, end_backend, signal_backend};

/// A backend that is still in the way after this long is terminated.
const PATIENCE: Duration = Duration::from_millis(400);

/// One that is still there after this long holds up its member, which the others no longer wait for.
const EXIT_PATIENCE: Duration = Duration::from_millis(1500);

/// A long wait for another applier means that a later batch holds what an earlier one needs.
const APPLIER_PATIENCE: Duration = Duration::from_secs(1);

/// Of two that want a lock, the lesser has the way. The order is the same on every member, so jobs
/// cannot deadlock across members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Precedence {
    Commit,
    /// Of the job that was prepared at this position.
    Trial(Position),
}

pub struct Blockers {
    shared: Arc<Shared>,
    control: tokio::sync::Mutex<Connection>,
    appliers: Vec<i32>,
    workers: Mutex<FxHashMap<i32, Worker>>,
}

struct Worker {
    precedence: Precedence,
    give_way: Arc<Notify>,
}

/// Makes a worker's backend known, until it is dropped.
pub struct Registration {
    blockers: Arc<Blockers>,
    pid: i32,
    give_way: Arc<Notify>,
}

impl Registration {
    pub fn set(&self, precedence: Precedence) {
        self.blockers.workers.lock().entry(self.pid).and_modify(|it| it.precedence = precedence);
    }

    /// Waits until something with precedence needs one of this worker's locks.
    pub async fn must_give_way(&self) {
        self.give_way.notified().await;
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.blockers.workers.lock().remove(&self.pid);
    }
}

/// What one applier or worker has been waiting for.
#[derive(Default)]
pub struct LockWait {
    /// The backends that blocked it when it was last looked at.
    holders: Vec<Holder>,
}

#[derive(Clone, Copy)]
struct Holder {
    pid: i32,
    since: Instant,
    is_terminated: bool,
}

impl Blockers {
    pub fn new(shared: Arc<Shared>, control: Connection, appliers: Vec<i32>) -> Self {
        Self { shared, control: control.into(), appliers, workers: Mutex::default() }
    }

    pub fn register(self: &Arc<Self>, pid: i32, prepared_at: Position) -> Registration {
        let give_way = Arc::new(Notify::new());
        let precedence = Precedence::Trial(prepared_at);
        self.workers.lock().insert(pid, Worker { precedence, give_way: give_way.clone() });
        Registration { blockers: self.clone(), pid, give_way }
    }

    /// Asks for the rollback of what a backend was running at that time. Returns false if it is
    /// neither a client's nor a worker's.
    pub fn preempt(
        &self,
        pid: i32,
        by: Precedence,
        seen_at_nanos: u64,
        table: Option<&str>,
    ) -> bool {
        self.overrule_worker(pid, by) || (self.shared.hooks.preempt)(pid, seen_at_nanos, table)
    }

    /// Whether a batch waits for one before it that has failed, and so should be given up.
    pub fn is_in_vain(&self, batch: &Batch) -> bool {
        self.shared.voiding.follows_failed_batch(batch.after)
    }

    /// Tells a worker to give way, if it must. Returns whether `pid` is a worker's.
    fn overrule_worker(&self, pid: i32, by: Precedence) -> bool {
        let workers = self.workers.lock();
        let Some(worker) = workers.get(&pid) else { return false };
        if by < worker.precedence {
            worker.give_way.notify_one();
        }
        true
    }

    /// Whether `pid` works for a job that goes before this precedence, and waits for a reader on any member.
    fn is_behind_reader(&self, pid: i32, before: Precedence) -> bool {
        let its = self.workers.lock().get(&pid).map(|it| it.precedence).filter(|&it| it < before);
        let is_its = |job: &&Job| its == Some(Precedence::Trial(job.source.prepared_at));
        self.shared.jobs.borrow().iter().find(is_its).is_some_and(Job::waits_for_reader)
    }

    /// Whether any backend waits for a table that `holder` has locked.
    pub async fn is_waited_for(&self, holder: i32) -> Result<bool, Failure> {
        let query = format!(
            "SELECT pid FROM pg_stat_get_activity(NULL)
             WHERE CASE WHEN wait_event = 'relation' AND backend_type = 'client backend'
                 THEN {holder} = ANY (pg_blocking_pids(pid)) END LIMIT 1"
        );
        Ok(!self.control.lock().await.column::<i32>(&query).await?.is_empty())
    }

    /// Looks for backends that `waiter` waits for, and moves against each. One that holds only a
    /// brief lock, as to extend a table, is left alone. Returns whether it waits for readers, itself or through
    /// an older job.
    pub async fn clear_way(
        &self,
        waiter: i32,
        precedence: Precedence,
        lock_wait: &mut LockWait,
    ) -> Result<bool, Failure> {
        let seen_at_nanos = monotonic_nanos();
        let query = format!("SELECT pg_catalog.unnest(interlock.rivals({waiter}))");
        let mut pids: Vec<i32> = self.control.lock().await.column(&query).await?;
        if precedence == Precedence::Commit {
            let applier = SlowApplier { pid: waiter, blocked_by: pids.clone() };
            self.shared.slow_appliers.lock().note(self.shared.now(), applier);
        }
        let mut has_readers = pids.iter().any(|&pid| self.is_behind_reader(pid, precedence));
        pids.retain(|&pid| pid > 0 && pid != waiter && !self.overrule_worker(pid, precedence));
        if precedence != Precedence::Commit && !pids.is_empty() {
            let writers: Vec<i32> = self.control.lock().await.column(&writers_sql(waiter)).await?;
            pids.retain(|pid| !self.appliers.contains(pid));
            has_readers |= pids.extract_if(.., |pid| !writers.contains(pid)).count() > 0;
        }

        let now = Instant::now();
        let holder = |pid| {
            let known = lock_wait.holders.iter().find(|old| old.pid == pid).copied();
            known.unwrap_or(Holder { pid, since: now, is_terminated: false })
        };
        lock_wait.holders = pids.into_iter().map(holder).collect();
        for Holder { pid, since, is_terminated } in &mut lock_wait.holders {
            let (pid, waited) = (*pid, now - *since);
            if self.appliers.contains(&pid) {
                if waited >= APPLIER_PATIENCE {
                    signal_backend(pid, Signal::SIGINT);
                }
                continue;
            }
            if !self.preempt(pid, precedence, seen_at_nanos, None) {
                signal_backend(pid, Signal::SIGINT);
            }
            if waited >= PATIENCE && !std::mem::replace(is_terminated, true) {
                terminate(pid);
            }
            if waited >= EXIT_PATIENCE && precedence == Precedence::Commit {
                self.shared.slow_appliers.lock().held_up_at = Some(self.shared.now());
            }
        }
        Ok(has_readers)
    }

    /// Rolls back those who hold a table and wait for a second lock on it. PostgreSQL fails a commit that
    /// would deadlock with one of them before it has waited, so [`Self::clear_way`] never finds them.
    pub async fn preempt_upgraders(&self) -> Result<(), Failure> {
        let seen_at_nanos = monotonic_nanos();
        let query =
            "SELECT DISTINCT pid FROM pg_lock_status() WHERE locktype = 'relation' AND pid > 0
                     GROUP BY pid, relation HAVING bool_or(granted) AND NOT bool_and(granted)";
        let pids: Vec<i32> = self.control.lock().await.column(query).await?;
        for pid in pids {
            self.preempt(pid, Precedence::Commit, seen_at_nanos, None);
        }
        Ok(())
    }

    /// Terminates the clients that have more than their share of PostgreSQL's lock table, which
    /// cannot be full without one. Says whether there were any.
    pub async fn evict_lock_hoarders(&self) -> Result<bool, Failure> {
        // It names no relation, since it could not lock one.
        let query = "SELECT pid FROM pg_lock_status() WHERE NOT fastpath AND pid > 0 GROUP BY pid
                     HAVING count(*) > current_setting('max_locks_per_transaction')::int";
        let mut pids: Vec<i32> = self.control.lock().await.column(query).await?;
        pids.retain(|pid| !self.appliers.contains(pid) && !self.workers.lock().contains_key(pid));
        pids.iter().copied().for_each(terminate);
        Ok(!pids.is_empty())
    }
}

fn terminate(pid: i32) {
    tracing::warn!("terminating backend {pid}, which holds up a commit");
    end_backend(pid);
}

pub fn monotonic_nanos() -> u64 {
    let clock = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("the monotonic clock exists");
    Duration::from(clock).as_nanos() as u64
}

/// Lists the backends that hold or want what `waiter` wants, other than to read a relation.
/// A wait for a transaction's end, as `CONCURRENTLY` makes, is like a wait for a reader.
fn writers_sql(waiter: i32) -> String {
    format!(
        "WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
         SELECT other.pid FROM locks wanted, locks other
         WHERE wanted.pid = {waiter} AND NOT wanted.granted AND other.pid IS NOT NULL
           AND wanted.locktype <> 'virtualxid'
           AND (wanted.locktype <> 'relation'
                OR other.relation = wanted.relation AND other.mode <> 'AccessShareLock')"
    )
}
