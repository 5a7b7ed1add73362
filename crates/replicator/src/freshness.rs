//! Read barriers, and what this member may assume without one.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use interlock_link::BARRIER_LEASE;

use crate::state::ReplicatorState;

/// Deadlines in microseconds of [`ReplicatorState::now`], which the gateway reads without a lock.
pub struct Freshness {
    /// Until then, a snapshot is within the staleness bound.
    fresh_until_micros: AtomicU64,
    /// When the last barrier that was passed began, plus [`BARRIER_LEASE`].
    leased_until_micros: AtomicU64,
    /// Whether a job is open, or has committed and is not visible yet.
    pub has_job: AtomicBool,
}

impl Default for Freshness {
    fn default() -> Self {
        Self {
            fresh_until_micros: AtomicU64::new(0),
            leased_until_micros: AtomicU64::new(0),
            has_job: AtomicBool::new(true),
        }
    }
}

impl ReplicatorState {
    /// Whether a snapshot taken now is within the staleness bound.
    pub fn fresh(&self) -> bool {
        (self.now().as_micros() as u64) < self.freshness.fresh_until_micros.load(Relaxed)
    }

    /// Notes that snapshots are within the staleness bound until this time at least.
    pub fn keep_fresh_until(&self, time: Duration) {
        self.freshness.fresh_until_micros.fetch_max(time.as_micros() as u64, Relaxed);
    }

    /// Waits until all that was committed before this call is applied.
    pub async fn barrier(&self) {
        let began = self.now();
        self.applied_through(self.peer.read_index().await).await;
        self.keep_fresh_until(began + self.config.staleness_max);
        self.freshness
            .leased_until_micros
            .fetch_max((began + BARRIER_LEASE).as_micros() as u64, SeqCst);
    }

    /// Whether a barrier has passed lately, and no job is open or still invisible.
    pub fn has_current_schema(&self) -> bool {
        (self.now().as_micros() as u64) < self.freshness.leased_until_micros.load(SeqCst)
            && !self.freshness.has_job.load(SeqCst)
    }
}
