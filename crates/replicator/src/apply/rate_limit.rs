//! A cap on the commits applied each second, which makes a member lag on purpose.

use std::time::{Duration, Instant};

/// A token bucket, which is kept as a time.
pub struct ApplyRateLimit {
    /// Commits a second, or 0 for no limit. It is set once in each round of the apply loop, so that
    /// whatever it holds back is also what sets the timer.
    pub per_second: u64,
    /// The time up to which the allowance has been spent.
    spent_until: Instant,
}

impl ApplyRateLimit {
    /// How often a capped member looks whether it may apply more.
    pub const STEP: Duration = Duration::from_millis(5);

    pub fn new() -> Self {
        Self { per_second: 0, spent_until: Instant::now() }
    }

    /// How many commits may be applied now. Idle time earns only a short burst.
    pub fn allowance(&mut self) -> usize {
        let cap @ 1.. = self.per_second else { return usize::MAX };
        let now = Instant::now();
        let burst = 4 * Self::STEP + Duration::from_secs_f64(1.0 / cap as f64);
        self.spent_until = self.spent_until.max(now - burst);
        (now.saturating_duration_since(self.spent_until).as_secs_f64() * cap as f64) as usize
    }

    /// Takes this many commits from the allowance.
    pub fn spend(&mut self, commits: usize) {
        if let cap @ 1.. = self.per_second {
            self.spent_until += Duration::from_secs_f64(commits as f64 / cap as f64);
        }
    }
}
