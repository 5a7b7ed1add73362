//! What follows from how long the convoys of one shape take to run, and from how full they get.

use std::time::Duration;

use super::Pace;

/// A convoy that has run this long is cut off, and the rider that was running goes alone. It may
/// have to queue for a row's lock, which passes on with each verdict, so the limit grows with the pace.
pub const RUN_TIME_MAX: Duration = Duration::from_millis(250);

/// Only a convoy with a follower can show that there is time for more.
const RIDERS_MIN: usize = 2;

/// A convoy is sized to get this full, which leaves room for riders that are larger than the last.
const PERCENT_FULL_AIM: usize = 75;

/// Verdicts for which a first rider may wait, at its barrier and at the hot row.
const FIRST_RIDERS_WAITS: u32 = 2;

/// Slow runs in a row may take this long in all. Then their shape runs alone, for several times as long.
const SLOW_TIME_MAX: Duration = Duration::from_secs(1);
pub const ALONE_IF_SLOW: Duration = Duration::from_secs(4);

/// One run of a convoy, to its end or until it was cut off.
#[derive(Clone, Copy)]
pub struct TimedRun {
    pub riders: usize,
    pub took: Duration,
}

#[derive(Default)]
pub struct RunTimes {
    time_for: Option<usize>,
    room_for: Option<usize>,
    slow_time: Duration,
}

impl RunTimes {
    /// So many should be through in half of the time that a convoy has, and not fill it.
    pub fn riders_max(&self) -> Option<usize> {
        self.time_for.into_iter().chain(self.room_for).min()
    }

    /// Only the last convoy counts, so that a large rider shrinks no more than the next.
    pub fn fit_size(&mut self, riders: usize, percent_full: usize) {
        self.room_for = Some((riders * PERCENT_FULL_AIM / percent_full.max(1)).max(1));
    }

    pub fn fit(&mut self, run: TimedRun, pace: Pace) {
        // The time of a first rider is mostly that of its waits.
        if run.riders >= RIDERS_MIN {
            let room = (pace.stretch(RUN_TIME_MAX) / 2).div_duration_f64(run.took);
            self.time_for = Some(((run.riders as f64 * room) as usize).max(RIDERS_MIN));
        }
    }

    /// Returns whether riders keep taking longer than the verdict that each is spared, and then starts anew.
    pub fn is_too_slow(&mut self, run: TimedRun, pace: Pace) -> bool {
        let is_slow = run.took > pace.verdict_time() * (run.riders as u32 + FIRST_RIDERS_WAITS);
        let slow_time = if is_slow { self.slow_time + run.took } else { Duration::ZERO };
        let is_too_slow = slow_time >= pace.stretch(SLOW_TIME_MAX);
        self.slow_time = if is_too_slow { Duration::ZERO } else { slow_time };
        is_too_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(riders: usize, millis: u64) -> TimedRun {
        TimedRun { riders, took: Duration::from_millis(millis) }
    }

    #[test]
    fn a_convoy_takes_as_many_riders_as_the_last_had_time_for() {
        let mut times = RunTimes::default();
        let mut limit_after = |run, pace| {
            times.fit(run, Pace(pace));
            times.riders_max()
        };
        assert_eq!(limit_after(run(1, 200), 0), None);
        assert_eq!(limit_after(run(24, 250), 0), Some(12));
        assert_eq!(limit_after(run(6, 180), 0), Some(4));
        assert_eq!(limit_after(run(6, 180), 8), Some(8));
        assert_eq!(limit_after(run(2, 250), 0), Some(2));
        assert_eq!(limit_after(run(2, 2), 0), Some(125));
    }

    #[test]
    fn a_convoy_takes_as_many_riders_as_the_last_had_room_for() {
        let mut times = RunTimes::default();
        let mut limit_after = |riders, percent_full| {
            times.fit_size(riders, percent_full);
            times.riders_max()
        };
        assert_eq!(limit_after(48, 100), Some(36));
        assert_eq!(limit_after(36, 75), Some(36));
        assert_eq!(limit_after(1, 100), Some(1));
        assert_eq!(limit_after(1, 2), Some(37));
        assert_eq!(limit_after(1, 0), Some(75));
        times.fit(run(24, 250), Pace(0));
        assert_eq!(times.riders_max(), Some(12));
    }

    #[test]
    fn riders_are_too_slow_only_if_each_keeps_outlasting_a_verdict() {
        let runs_until_barred = |cycle: &[TimedRun], pace| {
            let (mut times, mut runs) = (RunTimes::default(), cycle.iter().cycle().take(100));
            runs.position(|&run| times.is_too_slow(run, Pace(pace))).map(|at| at + 1)
        };
        assert_eq!(runs_until_barred(&[run(5, 100)], 0), Some(10));
        assert_eq!(runs_until_barred(&[run(5, 100)], 8), None);
        assert_eq!(runs_until_barred(&[run(64, 100)], 0), None);
        assert_eq!(runs_until_barred(&[run(1, 20)], 0), None);
        assert_eq!(runs_until_barred(&[run(5, 200), run(5, 5)], 0), None);
    }
}
