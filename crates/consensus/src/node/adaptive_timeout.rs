//! Stretches the election timeouts when votes are seen to take long, so that an election completes
//! at any finite delay of links and flushes.
//!
//! Only an answer that has arrived is evidence. Lost messages and dead members stretch nothing, so
//! a group that is fast keeps its short timeouts however many elections fail.

use std::time::Duration;

use crate::Term;

/// A timeout is this many times the slowest answer to a request for votes. That leaves room for
/// the winner's first heartbeat, and makes it unlikely that two members stand at once.
const MARGIN: u32 = 3;

/// One election multiplies the timeout by no more than this, so that a single answer from a member
/// that was frozen for an hour does not make the next election wait for hours.
const GROWTH_MAX: u32 = 8;

/// The timeouts are short again once a leader has worked for this many of the long ones.
const STEADY_TIMEOUTS: u32 = 4;

/// A follower's wait for a silent leader is short again much sooner: once heartbeats have come for
/// this long with no gap over [`REGULAR_GAP_MAX`]. A leader that dies then is replaced at once.
const REGULAR_FOR: Duration = Duration::from_secs(2);
const REGULAR_GAP_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Slowness {
    timeout: Duration,
    candidacy: Option<Candidacy>,
    /// Since when this member has had a working leader without a break.
    steady_since: Option<Duration>,
    /// The first and the last of that leader's latest run of regular heartbeats.
    regular: Option<(Duration, Duration)>,
}

/// The last time that this member asked for real votes.
struct Candidacy {
    term: Term,
    began_at: Duration,
    timeout_max: Duration,
}

impl Slowness {
    /// The least that any election timeout should be. Zero while nothing has been slow.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// The least that a follower should wait for a silent leader.
    pub fn silence_min(&self) -> Duration {
        let is_regular = self.regular.is_some_and(|(first, last)| last >= first + REGULAR_FOR);
        if is_regular { Duration::ZERO } else { self.timeout }
    }

    /// Records that this member stands in `term`, and will wait about `timeout` for votes.
    pub fn stood(&mut self, term: Term, now: Duration, timeout: Duration) {
        self.candidacy = Some(Candidacy { term, began_at: now, timeout_max: timeout * GROWTH_MAX });
    }

    /// Records a vote or a refusal for `term`, whether or not it came in time to count.
    pub fn answered(&mut self, term: Term, now: Duration) {
        if let Some(candidacy) = self.candidacy.as_ref().filter(|it| it.term == term) {
            let needed = (now - candidacy.began_at) * MARGIN;
            self.timeout = self.timeout.max(needed.min(candidacy.timeout_max));
        }
    }

    /// Records that a leader can commit. Answers that are still to come were not needed.
    pub fn leader_works(&mut self, now: Duration) {
        self.candidacy = None;
        let run = self.regular.filter(|&(_, last)| now <= last + REGULAR_GAP_MAX);
        self.regular = Some((run.map_or(now, |(first, _)| first), now));
        if now >= *self.steady_since.get_or_insert(now) + self.timeout * STEADY_TIMEOUTS {
            self.timeout = Duration::ZERO;
        }
    }

    /// Records that a new term has begun.
    pub fn leader_lost(&mut self) {
        (self.steady_since, self.regular) = (None, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn one_very_late_answer_stretches_the_timeout_only_so_far() {
        let mut slowness = Slowness::default();
        slowness.stood(2, SECOND, SECOND);
        slowness.answered(2, 3600 * SECOND);
        assert_eq!(slowness.timeout(), SECOND * GROWTH_MAX);
    }

    #[test]
    fn regular_heartbeats_shorten_the_wait_for_a_leader_but_not_for_votes() {
        let mut slowness = Slowness::default();
        slowness.stood(2, SECOND, SECOND);
        slowness.answered(2, 3 * SECOND);
        (3..8).for_each(|seconds| slowness.leader_works(seconds * SECOND));
        assert_eq!(slowness.silence_min(), 6 * SECOND);
        (80..=100).for_each(|tenths| slowness.leader_works(tenths * SECOND / 10));
        assert_eq!((slowness.silence_min(), slowness.timeout()), (Duration::ZERO, 6 * SECOND));
    }

    #[test]
    fn an_answer_that_the_leader_did_not_need_stretches_nothing() {
        let mut slowness = Slowness::default();
        slowness.stood(2, SECOND, SECOND);
        slowness.leader_works(SECOND);
        slowness.answered(2, 3 * SECOND);
        assert_eq!(slowness.timeout(), Duration::ZERO);
    }
}
