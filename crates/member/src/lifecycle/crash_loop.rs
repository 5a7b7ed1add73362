//! Tells a database that will not work again from one that has met passing trouble.

use std::time::Duration;

use interlock_writeset::Position;

/// An attempt that lasted this long was steady, provided that it got anywhere.
pub const STEADY_AFTER: Duration = Duration::from_secs(30);

/// What fails in this many lives of PostgreSQL is not a passing trouble.
const FAILURES_MAX: u32 = 3;

/// Counts the failures for which the database may be to blame.
#[derive(Default)]
pub struct CrashLoop {
    count: u32,
    /// The furthest that the member had applied at any of them.
    applied: Position,
}

impl CrashLoop {
    /// An attempt has ended. Time alone clears nothing: the start of a large database, or the very
    /// commit that fails, may take any time.
    pub fn ended(&mut self, lasted: Duration, applied: Position) {
        if lasted > STEADY_AFTER && applied > self.applied {
            self.count = 0;
        }
    }

    /// Counts the failure that ended it, and says whether to give up on the database.
    pub fn failed(&mut self, applied: Position) -> bool {
        self.count += 1;
        self.applied = self.applied.max(applied);
        self.count >= FAILURES_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gives_up(seconds: u64, positions: [u64; 3]) -> [bool; 3] {
        let mut crash_loop = CrashLoop::default();
        positions.map(|applied| {
            crash_loop.ended(Duration::from_secs(seconds), Position(applied));
            crash_loop.failed(Position(applied))
        })
    }

    #[test]
    fn only_an_attempt_that_lasted_and_got_further_clears_the_record() {
        assert_eq!(gives_up(3600, [7, 7, 7]), [false, false, true]);
        assert_eq!(gives_up(1, [7, 8, 9]), [false, false, true]);
        assert_eq!(gives_up(3600, [7, 8, 9]), [false; 3]);
    }
}
