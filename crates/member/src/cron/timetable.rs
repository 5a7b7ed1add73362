//! Which firings are due. It does no I/O, and all its times are seconds since 1970.

use std::collections::BTreeMap;

use super::schedule::{Minute, Schedule};

/// Firings that came due while the group had no scheduler are made up for this far back. pg_cron
/// does the same after its launcher was held up.
const CATCH_UP_SECONDS: i64 = 5 * 60;

/// A last firing that lies further in the future was made by a wrong clock. pg_cron, too, takes a
/// step of this size for a correction.
const CLOCK_ERROR_SECONDS: i64 = 3 * 60 * 60;

/// An active job, as the tables show it.
pub struct Job {
    pub id: i64,
    pub schedule: String,
    /// No firing up to this time may be claimed. It is absent if the job or its schedule is new.
    pub claimed: Option<i64>,
}

/// One scheduler's progress through time.
pub struct Timetable {
    started: i64,
    /// All firings up to here have been put in `due`.
    scanned: i64,
    /// The latest firing of each job that waits to be claimed. It stands for any earlier ones.
    due: BTreeMap<i64, i64>,
}

impl Timetable {
    pub fn new(now: i64) -> Self {
        Self { started: now, scanned: now - CATCH_UP_SECONDS, due: BTreeMap::new() }
    }

    /// The minutes that have begun since the last [`advance`](Self::advance).
    pub fn new_minutes(&self, now: i64) -> Vec<i64> {
        (self.scanned.max(now - CATCH_UP_SECONDS) / 60 + 1..=now / 60).map(|it| it * 60).collect()
    }

    /// The time from which a job that is new at `now` may fire: that of the last look, which did not
    /// find it. Claims that lie beyond the second time are void.
    pub fn enrolment(&self, now: i64) -> (i64, i64) {
        (self.scanned.max(self.started).min(now), now + CLOCK_ERROR_SECONDS)
    }

    /// Whether the job must be enrolled before it can fire.
    pub fn is_new(&self, job: &Job, now: i64) -> bool {
        job.claimed.is_none_or(|it| it > self.enrolment(now).1)
    }

    /// Moves on to `now`, and returns each job that is due with the time of its firing. Those that
    /// ran longest ago come first, so that none starves when there is not room for all.
    /// `minutes` are the [`new_minutes`](Self::new_minutes), each with its local time.
    pub fn advance(
        &mut self,
        now: i64,
        minutes: &[(i64, Minute)],
        jobs: &[Job],
    ) -> Vec<(i64, i64)> {
        let firing = |job: &Job| {
            let claimed = job.claimed?;
            let time = match Schedule::parse(&job.schedule)? {
                Schedule::Calendar(calendar) => {
                    let latest = minutes.iter().rfind(|(_, local)| calendar.matches(*local));
                    latest.map(|it| it.0).or(self.due.get(&job.id).copied())?
                }
                Schedule::Interval(seconds) => now - (now - claimed).rem_euclid(seconds),
                Schedule::Reboot => self.started,
            };
            (time > claimed).then_some((job.id, time))
        };
        self.due = jobs.iter().filter_map(firing).collect();
        self.scanned = now;
        let mut jobs: Vec<_> = jobs.iter().collect();
        jobs.sort_by_key(|job| job.claimed);
        jobs.iter().filter_map(|job| Some((job.id, *self.due.get(&job.id)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use jiff::Timestamp;
    use jiff::tz::Offset;

    use super::*;

    const NOON: i64 = 20_000 * 86_400 + 12 * 3600;

    fn due(timetable: &mut Timetable, now: i64, schedule: &str, claimed: i64) -> Option<i64> {
        let local = |time| {
            let local = Offset::UTC.to_datetime(Timestamp::from_second(time).unwrap());
            (time, Minute { local, needs_both_days: false })
        };
        let minutes: Vec<_> = timetable.new_minutes(now).into_iter().map(local).collect();
        let job = Job { id: 1, schedule: schedule.into(), claimed: Some(claimed) };
        timetable.advance(now, &minutes, &[job]).pop().map(|it| it.1)
    }

    #[test]
    fn a_firing_stays_due_until_it_is_claimed() {
        let mut timetable = Timetable::new(NOON - 1);
        assert_eq!(due(&mut timetable, NOON - 1, "0 12 * * *", 0), None);
        assert_eq!(due(&mut timetable, NOON, "0 12 * * *", 0), Some(NOON));
        assert_eq!(due(&mut timetable, NOON + 9000, "0 12 * * *", 0), Some(NOON));
        assert_eq!(due(&mut timetable, NOON + 9001, "0 12 * * *", NOON), None);
    }

    #[test]
    fn a_successor_makes_up_for_a_short_gap_only() {
        for (gap, expected) in [(200, Some(NOON)), (400, None)] {
            assert_eq!(due(&mut Timetable::new(NOON + gap), NOON + gap, "0 12 * * *", 0), expected);
        }
    }

    #[test]
    fn a_successor_with_a_slow_clock_repeats_nothing() {
        for schedule in ["* * * * *", "0 12 * * *", "7 seconds", "@reboot"] {
            let mut timetable = Timetable::new(NOON - 600);
            for now in NOON - 600..NOON + 7 {
                assert_eq!(due(&mut timetable, now, schedule, NOON), None, "{schedule}");
            }
        }
    }

    #[test]
    fn a_claim_from_a_clock_that_was_far_ahead_does_not_stop_a_job_for_good() {
        let job = |claimed| Job { id: 1, schedule: "@daily".into(), claimed: Some(claimed) };
        assert!(!Timetable::new(NOON).is_new(&job(NOON + 3600), NOON));
        assert!(Timetable::new(NOON).is_new(&job(NOON + 86_400), NOON));
    }
}
