//! Decides what share of its time a job may work, from what happens to ordinary commits.
//!
//! This is congestion control by delay. Each member compares the latency of its own commits with
//! what is usual, and gossips whether they are delayed. While any member's are, the share falls by a
//! factor, and otherwise it rises by a step. So it does not matter which disk, link or core is short.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Latencies are averaged over at least this long, and the share changes as often.
const WINDOW: Duration = Duration::from_millis(45);

/// Commits are delayed if they take this much longer than usual, or half as long again if that is more.
const DELAY_MIN: Duration = Duration::from_millis(4);

/// A job that held its snapshot and its reservation for ever would do harm too.
const SHARE_MIN: f64 = 1.0 / 16.0;

/// A job that starts beside other commits begins with this share.
const SHARE_AT_START: f64 = 0.25;

const DECREASE_FACTOR: f64 = 0.7;
const INCREASE_PER_SECOND: f64 = 0.4;

/// How far the usual latency moves towards that of one window.
const LEARNING_RATE: f64 = 0.05;

/// With no commit in the group for this long, jobs run at full speed.
const QUIET_AFTER: Duration = Duration::from_millis(500);

/// If jobs turn away one writer in so many, waiting for them is the tail latency, and they had best finish.
const COMMITS_PER_REFUSAL_MIN: u64 = 100;

/// What a member asks of the jobs on all members. A later variant overrules an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Feedback {
    #[default]
    None,
    /// Its commits take longer than usual.
    SlowDown,
    /// Its clients wait for a job's end.
    Finish,
}

/// What a member has seen since the last window.
#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    /// The mean latency of this member's ordinary commits, if it had any.
    pub latency: Option<Duration>,
    pub from_others: Feedback,
    pub has_jobs: bool,
    /// A client here waits for a table that a job has locked.
    pub has_waiters: bool,
    /// The whole group's ordinary write sets: those that were certified, and those turned away.
    pub certified: u64,
    pub refused: u64,
}

#[derive(Debug)]
pub struct Throttle {
    share: f64,
    usual: Option<Duration>,
    feedback: Feedback,
    judged_at: Duration,
    quiet_from: Duration,
}

impl Default for Throttle {
    fn default() -> Self {
        let (judged_at, quiet_from) = Default::default();
        Self { share: 1.0, usual: None, feedback: Feedback::None, judged_at, quiet_from }
    }
}

impl Throttle {
    pub fn is_due(&self, now: Duration) -> bool {
        now - self.judged_at >= WINDOW
    }

    pub fn judge(&mut self, now: Duration, seen: Window) {
        let elapsed = now - std::mem::replace(&mut self.judged_at, now);
        let is_delayed = seen.latency.is_some_and(|it| self.compare(it, seen.has_jobs));
        let is_awaited =
            seen.has_waiters || seen.refused * COMMITS_PER_REFUSAL_MIN > seen.certified;
        self.feedback = match (is_awaited, is_delayed) {
            (true, _) => Feedback::Finish,
            (false, true) => Feedback::SlowDown,
            (false, false) => Feedback::None,
        };
        if seen.certified > 0 {
            self.quiet_from = now + QUIET_AFTER;
        }
        let feedback = self.feedback.max(seen.from_others);
        self.share = if now >= self.quiet_from || feedback == Feedback::Finish {
            1.0
        } else if !seen.has_jobs {
            SHARE_AT_START
        } else if feedback == Feedback::SlowDown {
            SHARE_MIN.max(self.share * DECREASE_FACTOR)
        } else {
            (self.share + INCREASE_PER_SECOND * elapsed.as_secs_f64()).min(1.0)
        };
    }

    /// Says whether `latency` is a delay, and learns from it unless a job may be to blame.
    fn compare(&mut self, latency: Duration, has_jobs: bool) -> bool {
        let usual = *self.usual.get_or_insert(latency);
        let limit = usual + DELAY_MIN.max(usual / 2);
        if latency < usual || !has_jobs || self.share == SHARE_MIN {
            // One stall must not become the norm.
            let step = latency.min(limit).mul_f64(LEARNING_RATE);
            self.usual = Some(usual.mul_f64(1.0 - LEARNING_RATE) + step);
        }
        latency > limit
    }

    pub fn feedback(&self) -> Feedback {
        self.feedback
    }

    /// How long a job must pause for having worked this long.
    pub fn pause_after(&self, work: Duration) -> Duration {
        work.mul_f64(1.0 / self.share - 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A member whose commits take 3 ms, beside a job that has just begun.
    struct Member {
        throttle: Throttle,
        now: Duration,
    }

    const SELLING: Window = Window {
        latency: Some(Duration::from_millis(3)),
        from_others: Feedback::None,
        has_waiters: false,
        has_jobs: true,
        certified: 500,
        refused: 0,
    };

    impl Member {
        fn new() -> Self {
            let mut member = Self { throttle: Throttle::default(), now: Duration::ZERO };
            member.run(1, |_| Window { has_jobs: false, ..SELLING });
            member
        }

        /// Returns the job's mean share. `seen` is given the present one.
        fn run(&mut self, seconds: u32, mut seen: impl FnMut(f64) -> Window) -> f64 {
            let shares = (0..20 * seconds).map(|_| {
                self.now += 50 * MS;
                self.throttle.judge(self.now, seen(self.throttle.share));
                self.throttle.share
            });
            shares.sum::<f64>() / f64::from(20 * seconds)
        }
    }

    #[test]
    fn a_job_that_delays_nobody_runs_at_full_speed() {
        for seen in [SELLING, Window { latency: None, certified: 0, ..SELLING }] {
            let mut member = Member::new();
            member.run(2, |_| seen);
            assert_eq!(member.throttle.pause_after(100 * MS), Duration::ZERO);
        }
    }

    #[test]
    fn a_job_keeps_to_what_the_disk_has_left_for_an_hour() {
        for room in [0.15, 0.4, 0.8] {
            // Whatever the job writes beyond that queues up before the log's flushes.
            let (mut queue, mut longest) = (0.0_f64, 0.0_f64);
            let share = Member::new().run(3600, |share| {
                queue = (queue + 50.0 * (share - room)).max(0.0);
                longest = longest.max(queue);
                Window { latency: Some(MS.mul_f64(3.0 + queue)), ..SELLING }
            });
            assert!(share > 0.7 * room && longest < 15.0, "{room}: {share}, {longest} ms");
        }
    }

    #[test]
    fn a_member_without_clients_yields_to_those_of_the_others_but_never_stops() {
        let mut member = Member::new();
        member.run(1, |_| Window { latency: None, from_others: Feedback::SlowDown, ..SELLING });
        assert_eq!(member.throttle.pause_after(MS), 15 * MS);
    }

    #[test]
    fn a_delay_that_yielding_does_not_cure_becomes_the_usual_latency() {
        let mut member = Member::new();
        member.run(10, |_| Window { latency: Some(30 * MS), ..SELLING });
        assert_eq!(member.throttle.share, 1.0);
    }

    #[test]
    fn a_job_that_writers_wait_for_does_not_yield() {
        let delayed = Window { from_others: Feedback::SlowDown, ..SELLING };
        assert_eq!(Member::new().run(1, |_| Window { refused: 6, ..delayed }), 1.0);
        assert_eq!(Member::new().run(1, |_| Window { has_waiters: true, ..delayed }), 1.0);
        assert!(Member::new().run(1, |_| Window { refused: 1, ..delayed }) < 0.1);
    }
}
