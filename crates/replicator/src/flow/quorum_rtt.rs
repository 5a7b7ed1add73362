//! Notices a leader whose network is slow. It delays all members alike, so none of them lags.
//!
//! A member's reach is its round trip to a majority. A working leader keeps measuring its own, and
//! only while that is long has the others measure theirs. It hands over if most of them are much
//! better placed, so a group that is slow everywhere keeps its leader.
//!
//! A follower behind a slow link cannot tell either: it hears of the others' progress as late as it
//! hears of the commits. So the leader tells it.

use std::collections::BTreeMap;
use std::time::Duration;

use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

/// How often a leader pings, while there are commits or late answers.
pub const PING_PERIOD: Duration = Duration::from_millis(200);

/// A shorter reach is not worth a prompt change of leader. `slow_leader` takes its time over those.
pub const REACH_TOLERATED: Duration = Duration::from_millis(20);

/// Each commit through a follower takes a round trip to the leader. This one is too long, if it is
/// also `ADVANTAGE_MIN` times the leader's reach.
const FAR_ROUND_TRIP: Duration = Duration::from_millis(50);

/// Another member is better placed if its reach is this many times shorter.
const ADVANTAGE_MIN: u32 = 4;

/// Pings in a row that must find a majority better placed, or a follower far. One stall spoils fewer.
const STRIKES_MAX: u32 = 4;

/// An older answer says nothing of the network as it is now.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(1);

/// `sent_at` is on the clock of the member that pings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Probe {
    Ping { sent_at: Duration, is_survey: bool },
    Pong { sent_at: Duration, reach: Option<Duration> },
    YouAreFar,
}

#[derive(Clone, Copy, Debug)]
struct Answer {
    heard_at: Duration,
    round_trip: Duration,
    reach: Option<Duration>,
}

#[derive(Debug, Default)]
pub struct QuorumRtt {
    answers: BTreeMap<MemberId, Answer>,
    strikes: u32,
    far_strikes: BTreeMap<MemberId, u32>,
}

impl QuorumRtt {
    /// Returns what to send, and to whom if not to all.
    pub fn hear(
        &mut self,
        now: Duration,
        voters: &[MemberId],
        from: MemberId,
        probe: Probe,
    ) -> Vec<(Option<MemberId>, Probe)> {
        match probe {
            Probe::Ping { sent_at, is_survey } => {
                let pong = (Some(from), Probe::Pong { sent_at, reach: self.own(now, voters) });
                let ping = (None, Probe::Ping { sent_at: now, is_survey: false });
                if is_survey { vec![pong, ping] } else { vec![pong] }
            }
            Probe::Pong { sent_at, reach } => {
                let round_trip = now.saturating_sub(sent_at);
                self.answers.insert(from, Answer { heard_at: now, round_trip, reach });
                Vec::new()
            }
            Probe::YouAreFar => Vec::new(),
        }
    }

    /// For the leader, once a period: the ping to send to all, and whom to hand over to.
    pub fn lead(&mut self, now: Duration, voters: &[MemberId]) -> (Probe, Option<MemberId>) {
        let long = self.own(now, voters).filter(|&own| own > REACH_TOLERATED);
        let better: Vec<_> = (self.recent(now, voters))
            .filter_map(|(member, answer)| Some((answer.reach?, member)))
            .filter(|&(reach, _)| long.is_some_and(|own| reach < own / ADVANTAGE_MIN))
            .collect();
        self.strikes = if 2 * better.len() > voters.len() { self.strikes + 1 } else { 0 };
        let mut successor = None;
        if self.strikes == STRIKES_MAX {
            self.strikes = 0;
            successor = better.iter().min().map(|&(_, member)| member);
        }
        (Probe::Ping { sent_at: now, is_survey: long.is_some() }, successor)
    }

    /// For the leader, once a period: the followers to tell that they are far.
    pub fn far(&mut self, now: Duration, voters: &[MemberId]) -> Vec<MemberId> {
        let limit = self.own(now, voters).map(|own| FAR_ROUND_TRIP.max(own * ADVANTAGE_MIN));
        self.far_strikes = (self.recent(now, voters))
            .filter(|(_, answer)| limit.is_some_and(|limit| answer.round_trip > limit))
            .map(|(member, _)| (member, self.far_strikes.get(&member).map_or(1, |it| it + 1)))
            .collect();
        let lasting = self.far_strikes.iter().filter(|(_, strikes)| **strikes >= STRIKES_MAX);
        lasting.map(|(&member, _)| member).collect()
    }

    /// Whether to ping although nothing commits. A far follower that holds locks makes commits too
    /// rare for its strikes to add up.
    pub fn has_late_answer(&self, now: Duration, voters: &[MemberId]) -> bool {
        self.recent(now, voters).any(|(_, answer)| answer.round_trip > FAR_ROUND_TRIP)
    }

    /// The round trip to `member` if that was far longer than to a majority, and otherwise zero. None if it
    /// has not answered after `since`.
    pub fn lateness(
        &self,
        now: Duration,
        voters: &[MemberId],
        member: MemberId,
        since: Duration,
    ) -> Option<Duration> {
        let answer = self.answers.get(&member).filter(|it| it.heard_at > since)?;
        let was_outrun = answer.round_trip > self.own(now, voters)? * ADVANTAGE_MIN;
        Some(if was_outrun { answer.round_trip } else { Duration::ZERO })
    }

    fn own(&self, now: Duration, voters: &[MemberId]) -> Option<Duration> {
        let mut round_trips: Vec<_> = self.recent(now, voters).map(|it| it.1.round_trip).collect();
        round_trips.push(Duration::ZERO);
        round_trips.sort_unstable();
        round_trips.get(voters.len() / 2).copied()
    }

    fn recent(
        &self,
        now: Duration,
        voters: &[MemberId],
    ) -> impl Iterator<Item = (MemberId, Answer)> {
        let answers = voters.iter().filter_map(|voter| Some((*voter, *self.answers.get(voter)?)));
        answers.filter(move |(_, answer)| now.saturating_sub(answer.heard_at) < ANSWER_AGE_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Member 1 of five leads for ten seconds. `delay_ms` is given the time in milliseconds, the
    /// sender and the receiver. Returns when it first hands over, and to whom.
    fn hand_over(delay_ms: impl Fn(u64, u64, u64) -> u64) -> Option<(u64, u64)> {
        let voters = [1, 2, 3, 4, 5].map(MemberId);
        let mut members: BTreeMap<MemberId, QuorumRtt> = BTreeMap::new();
        let mut wire: BTreeMap<u64, Vec<(MemberId, MemberId, Probe)>> = BTreeMap::new();
        for ms in 0..10_000 {
            let now = Duration::from_millis(ms);
            let mut sent = Vec::new();
            for (from, to, probe) in wire.remove(&ms).unwrap_or_default() {
                let replies = members.entry(to).or_default().hear(now, &voters, from, probe);
                sent.extend(replies.into_iter().map(|reply| (to, reply)));
            }
            if now.as_millis().is_multiple_of(PING_PERIOD.as_millis()) {
                let (ping, successor) = members.entry(voters[0]).or_default().lead(now, &voters);
                if let Some(successor) = successor {
                    return Some((ms, successor.0));
                }
                sent.push((voters[0], (None, ping)));
            }
            for (from, (addressee, probe)) in sent {
                let is_meant = |to: &MemberId| *to != from && addressee.is_none_or(|it| it == *to);
                for to in voters.into_iter().filter(is_meant) {
                    let arrival = ms + delay_ms(ms, from.0, to.0);
                    wire.entry(arrival).or_default().push((from, to, probe));
                }
            }
        }
        None
    }

    #[test]
    fn a_leader_behind_a_slow_link_hands_over_whichever_way_it_is_slow() {
        let sending = hand_over(|_, from, _| if from == 1 { 100 } else { 1 });
        assert_eq!(sending, Some((1200, 2)));
        let hearing = hand_over(|_, _, to| if to == 1 { 300 } else { 1 });
        assert_eq!(hearing, Some((1600, 2)));
    }

    #[test]
    fn the_lead_moves_to_where_the_majority_is() {
        let two_sites = hand_over(|_, from, to| if (from <= 2) == (to <= 2) { 1 } else { 40 });
        assert_eq!(two_sites.map(|(_, successor)| successor), Some(3));
    }

    #[test]
    fn a_leader_stays_if_no_other_would_do_better() {
        assert_eq!(hand_over(|_, _, _| 60), None);
        assert_eq!(hand_over(|_, from, _| if from >= 4 { 100 } else { 1 }), None);
    }

    /// Whom member 1 finds far after these pings, given their round trips to members 2 to 5.
    fn far_after(round_trips_ms: &[[u64; 4]]) -> Vec<u64> {
        let (voters, mut reach, mut far) =
            ([1, 2, 3, 4, 5].map(MemberId), QuorumRtt::default(), vec![]);
        for (ping, round_trips_ms) in (10..).zip(round_trips_ms) {
            let now = PING_PERIOD * ping;
            for (&from, &ms) in voters[1..].iter().zip(round_trips_ms) {
                let sent_at = now - Duration::from_millis(ms);
                reach.hear(now, &voters, from, Probe::Pong { sent_at, reach: None });
            }
            far = reach.far(now, &voters);
        }
        far.iter().map(|member| member.0).collect()
    }

    #[test]
    fn a_follower_is_far_only_if_it_stays_so_and_the_majority_is_near() {
        let (near, one_far) = ([1; 4], [1, 1, 100, 1]);
        assert_eq!(far_after(&[one_far; 4]), [4]);
        assert_eq!(far_after(&[one_far, one_far, near, one_far, one_far, one_far]), [0; 0]);
        assert_eq!(far_after(&[[1, 1, 40, 40]; 9]), [0; 0]);
        assert_eq!(far_after(&[[1, 100, 100, 150]; 9]), [0; 0]);
    }

    #[test]
    fn a_leader_outlasts_short_stalls() {
        let stalls = |ms, from, _| if from == 1 && ms % 2000 < 400 { 400 - ms % 2000 } else { 1 };
        assert_eq!(hand_over(stalls), None);
    }
}
