//! Notices a leader whose network is slow. It delays all members alike, so none of them lags.
//!
//! A member's reach is its round trip to a majority. A working leader keeps measuring its own, and
//! only while that is long has the others measure theirs. It hands over if most of them are much
//! better placed, so a group that is slow everywhere keeps its leader.

use std::collections::BTreeMap;
use std::time::Duration;

use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

/// How often a leader pings, while there are commits.
pub const PING_PERIOD: Duration = Duration::from_millis(200);

/// A shorter reach is not worth a change of leader.
const REACH_TOLERATED: Duration = Duration::from_millis(20);

/// Another member is better placed if its reach is this many times shorter.
const ADVANTAGE_MIN: u32 = 4;

/// Pings in a row that must find a majority better placed. One stall spoils fewer.
const STRIKES_MAX: u32 = 4;

/// An older answer says nothing of the network as it is now.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(1);

/// `sent_at` is on the clock of the member that pings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Probe {
    Ping { sent_at: Duration, is_survey: bool },
    Pong { sent_at: Duration, reach: Option<Duration> },
}

#[derive(Clone, Copy, Debug)]
struct Answer {
    heard_at: Duration,
    round_trip: Duration,
    reach: Option<Duration>,
}

#[derive(Debug, Default)]
pub struct Reach {
    answers: BTreeMap<MemberId, Answer>,
    strikes: u32,
}

impl Reach {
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
        let mut members: BTreeMap<MemberId, Reach> = BTreeMap::new();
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

    #[test]
    fn a_leader_outlasts_short_stalls() {
        let stalls = |ms, from, _| if from == 1 && ms % 2000 < 400 { 400 - ms % 2000 } else { 1 };
        assert_eq!(hand_over(stalls), None);
    }
}
