//! Gets whoever holds a lock out of an applier's way.
//!
//! What an applier brings is already committed, and what a client's backend holds is tentative,
//! so the applier always wins: first by asking, and within a bound by force.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::time::{ClockId, clock_gettime};
use nix::unistd::Pid;
use tokio::sync::Mutex;

use crate::Failure;
use crate::postgres::Connection;
use crate::shared::Shared;

/// A backend that is still in the way after this long is terminated.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Blockers {
    shared: Arc<Shared>,
    control: Mutex<Connection>,
    appliers: Vec<i32>,
}

/// The backends that blocked one applier when it was last looked at, and since when.
#[derive(Default)]
pub struct Standoff(Vec<(i32, Instant)>);

impl Blockers {
    pub fn new(shared: Arc<Shared>, control: Connection, appliers: Vec<i32>) -> Self {
        Self { shared, control: Mutex::new(control), appliers }
    }

    /// Asks the gateway to roll back what the backend was running at that time.
    pub fn preempt(&self, pid: i32, seen_at_nanos: u64, table: Option<&str>) -> bool {
        (self.shared.hooks.preempt)(pid, seen_at_nanos, table)
    }

    /// Looks for backends that `applier` waits for, and moves against each. One that holds only a
    /// brief lock, as to extend a table, is left alone.
    pub async fn clear_way(&self, applier: i32, standoff: &mut Standoff) -> Result<(), Failure> {
        let clock = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("the monotonic clock exists");
        let seen_at_nanos = Duration::from(clock).as_nanos() as u64;
        let query = format!("SELECT pg_catalog.unnest(interlock.rivals({applier}))");
        let pids: Vec<i32> = self.control.lock().await.column(&query).await?;

        let now = Instant::now();
        let since = |pid| standoff.0.iter().find(|old| old.0 == pid).map_or(now, |old| old.1);
        standoff.0 = pids.into_iter().filter(|&pid| pid > 0).map(|pid| (pid, since(pid))).collect();
        for &(pid, since) in &standoff.0 {
            let overdue = now - since >= PATIENCE;
            let signal = if self.appliers.contains(&pid) {
                // A long wait for another applier means that a later batch holds what an earlier
                // one needs, and must start again.
                (overdue && pid != applier).then_some(Signal::SIGINT)
            } else if overdue {
                tracing::warn!("terminating backend {pid}, which holds up a commit");
                Some(Signal::SIGTERM)
            } else {
                (!self.preempt(pid, seen_at_nanos, None)).then_some(Signal::SIGINT)
            };
            if let Some(signal) = signal {
                // It may have ended by itself meanwhile.
                let _ = kill(Pid::from_raw(pid), signal);
            }
        }
        Ok(())
    }
}
