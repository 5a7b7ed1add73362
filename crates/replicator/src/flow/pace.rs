//! Holds writers to what a majority applies, by a quota of answers a second.
//!
//! Once the majority trails by more than a target, the quota is its measured rate, less what it
//! takes to work off the excess.

use std::time::Duration;

use interlock_writeset::Position;

/// The backlog that is aimed for. It must cover the age of the gossip.
const WINDOW_TIME: Duration = Duration::from_millis(200);

/// The same in transactions when the majority was idle a moment ago.
pub const WINDOW_MIN: u64 = 1024;

/// The majority's rate is averaged over about this long.
const RATE_MEMORY: Duration = Duration::from_millis(500);

/// An excess of backlog is worked off in about this long.
const CORRECTION_TIME: Duration = Duration::from_secs(1);

/// However far behind the majority is, writers get this share of its rate.
const QUOTA_SHARE_MIN: f64 = 0.5;

#[derive(Debug, Default)]
pub struct Pace {
    last: Option<(Duration, Position)>,
    per_second: f64,
    limit: Position,
}

impl Pace {
    /// The last position that may be answered, now that a majority has applied `majority`.
    pub fn limit(&mut self, now: Duration, majority: Position) -> Position {
        let (then, before) = self.last.replace((now, majority)).unwrap_or((now, majority));
        let decay = (-(now - then).div_duration_f64(RATE_MEMORY)).exp();
        let progress = majority.since(before) as f64;
        self.per_second = self.per_second * decay
            + progress * (1.0 - decay) / (now - then).as_secs_f64().max(1e-6);

        let target = (self.per_second * WINDOW_TIME.as_secs_f64()).max(WINDOW_MIN as f64);
        let excess = self.limit.since(majority) as f64 - target;
        let quota = self.per_second - excess / CORRECTION_TIME.as_secs_f64();
        let granted = quota.max(self.per_second * QUOTA_SHARE_MIN) * (now - then).as_secs_f64();
        // No quota binds while the backlog is under half the target.
        let free = majority.0 + target as u64 / 2;
        self.limit = Position(free.max(self.limit.0 + granted as u64));
        self.limit
    }
}
