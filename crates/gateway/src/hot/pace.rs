//! How long a verdict takes on this member. A hot row changes once in that time, so what is quick or
//! frequent for such a row must be measured by it.

use std::time::Duration;

/// The fixed limits suit any verdict that is quicker than the first. They grow no further past the second.
const VERDICT_TIME_MIN: Duration = Duration::from_millis(8);
const VERDICT_TIME_MAX: Duration = Duration::from_millis(64);

/// By how much the median verdict takes longer than [`VERDICT_TIME_MIN`], in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pace(pub u8);

impl Pace {
    pub fn verdict_time(self) -> Duration {
        VERDICT_TIME_MIN + Duration::from_millis(self.0.into())
    }

    /// Takes a step towards what a verdict has taken, so that one stall changes little.
    pub fn after(self, took: Duration) -> Self {
        let (old, step) = (self.verdict_time(), self.verdict_time() / 8);
        let new = took.clamp(old - step, old + step).clamp(VERDICT_TIME_MIN, VERDICT_TIME_MAX);
        Self((new - VERDICT_TIME_MIN).as_millis() as u8)
    }

    /// The time that holds as many verdicts as `time` does in a quick group.
    pub fn stretch(self, time: Duration) -> Duration {
        time.mul_f64(self.verdict_time().div_duration_f64(VERDICT_TIME_MIN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_grow_with_slow_verdicts_only_so_far_and_shrink_again() {
        let second = Duration::from_secs(1);
        let after = |pace: Pace, count, millis| {
            (0..count).fold(pace, |pace, _| pace.after(Duration::from_millis(millis)))
        };
        assert_eq!(after(Pace::default(), 100, 5).stretch(second), second);
        assert!(after(Pace::default(), 1, 5000).stretch(second) < 2 * second);
        assert_eq!(after(Pace::default(), 30, 32).stretch(second), 4 * second);
        let slowest = after(Pace::default(), 100, 5000);
        assert_eq!(slowest.stretch(second), 8 * second);
        assert_eq!(after(slowest, 30, 1), Pace::default());
    }
}
