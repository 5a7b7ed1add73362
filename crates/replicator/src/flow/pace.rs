//! Holds writers to what a majority applies.
//!
//! A writer's answer waits until its position is within a window of the majority's. So writers
//! are clocked by the majority's own progress, one answer for each commit it applies, and there is
//! no quota to estimate, overshoot and take back.

use std::time::Duration;

use interlock_writeset::Position;

/// How far answers may run ahead of the majority. It must cover the age of the gossip.
const WINDOW_TIME: Duration = Duration::from_millis(200);

/// The window in transactions when the majority was idle a moment ago.
pub const WINDOW_MIN: u64 = 1024;

/// The majority's rate is averaged over about this long.
const RATE_MEMORY: Duration = Duration::from_millis(250);

/// When members die, the majority that is left may include one that is far behind. Writers then
/// get this share of its progress rather than none, and it catches up with the rest.
const CATCH_UP_PERCENT: u64 = 90;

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
        let progress = majority.since(before);
        let decay = (-(now - then).div_duration_f64(RATE_MEMORY)).exp();
        self.per_second = self.per_second * decay + progress as f64 / RATE_MEMORY.as_secs_f64();

        let window = WINDOW_MIN.max((self.per_second * WINDOW_TIME.as_secs_f64()) as u64);
        let crept = self.limit.0 + progress * CATCH_UP_PERCENT / 100;
        self.limit = Position(crept.max(majority.0 + window));
        self.limit
    }
}
