//! How many statements have been running lately.
//!
//! Clients that are slow to answer leave lulls even on a core that is saturated, and whoever is
//! admitted in a lull sends its other statements later. So one moment says little.

use std::time::Duration;

/// About how far back the mean looks: a few transactions.
const MEMORY: Duration = Duration::from_millis(20);

/// With a mean below this, the core mostly waits for clients.
const WELL_USED: f64 = 0.4;

#[derive(Debug, Default)]
pub struct Load {
    running: usize,
    /// As of `since`, when `running` last changed.
    mean: f64,
    since: Duration,
}

impl Load {
    pub fn running(&self) -> usize {
        self.running
    }

    pub fn set_running(&mut self, running: usize, now: Duration) {
        *self = Self { running, mean: self.mean(now), since: now.max(self.since) };
    }

    pub fn is_well_used(&self, now: Duration) -> bool {
        self.mean(now) >= WELL_USED
    }

    pub fn mean(&self, now: Duration) -> f64 {
        let weight = now.saturating_sub(self.since).div_duration_f64(MEMORY).min(1.0);
        self.mean + weight * (self.running as f64 - self.mean)
    }
}
