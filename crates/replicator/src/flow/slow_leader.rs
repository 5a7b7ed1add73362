//! Notices a leader that is slower than its peers. Its machine may stand still most of the time, though never
//! for long enough to cause an election, or its link may add a few milliseconds to every statement.
//!
//! It cannot measure the first itself, since it pings only while it runs. So the followers ping all members
//! at moments of their own, and tell a leader that keeps answering far later than the majority. It hands
//! over once a majority says so. Where all members are equally busy, none is last that steadily.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use interlock_writeset::{MemberId, codec};

use super::quorum_rtt::{PING_PERIOD, Probe, QuorumRtt, REACH_TOLERATED};
use super::{LEADER_PROBE_CHANNEL, hand_over};
use crate::Failure;
use crate::state::Shared;

/// A follower complains once the leader's answer has been late this many more times than not.
const STRIKES_MAX: u32 = 12;

/// An answer is slightly late from here on. A sale waits for the leader about seven times.
const SLIGHT_LATENESS_MIN: Duration = Duration::from_millis(2);

/// A busy machine makes many answers slightly late, so over two in three must be, and for long: this many
/// strikes take 8 s at least, and each timely answer takes two back.
const SLIGHT_STRIKES_MAX: u32 = 40;
const SLIGHT_STRIKES_FORGIVEN: u32 = 2;

/// It may be the lead itself that makes a member slightly slow. So after a change of leader that followed
/// complaints, slight lateness is borne for this long.
const FORBEARANCE: Duration = Duration::from_secs(300);

/// A complaint counts for this long. It is repeated with each late answer.
const COMPLAINT_AGE_MAX: Duration = Duration::from_secs(1);

/// What one member has found out about one leader.
#[derive(Default)]
struct Watch {
    leader: Option<MemberId>,
    reach: QuorumRtt,
    judged_at: Duration,
    strikes: u32,
    slight_strikes: u32,
    complaints: BTreeMap<MemberId, Duration>,
    /// When it last made or heard a complaint.
    disputed_at: Option<Duration>,
    /// This outlasts the leader.
    forbears_until: Duration,
}

impl Watch {
    fn follow(&mut self, leader: Option<MemberId>) {
        if self.leader != leader {
            let forbears_until =
                self.disputed_at.map_or(self.forbears_until, |at| at + FORBEARANCE);
            *self = Self { leader, forbears_until, ..Self::default() };
        }
    }

    /// For a follower, before each ping: whether to complain.
    fn judge(&mut self, now: Duration, voters: &[MemberId]) -> bool {
        let since = std::mem::replace(&mut self.judged_at, now);
        let lateness = self.leader.and_then(|it| self.reach.lateness(now, voters, it, since));
        let Some(lateness) = lateness else { return false };
        self.strikes = match lateness > REACH_TOLERATED {
            true => STRIKES_MAX.min(self.strikes + 1),
            false => self.strikes.saturating_sub(1),
        };
        self.slight_strikes = match lateness > SLIGHT_LATENESS_MIN && now >= self.forbears_until {
            true => SLIGHT_STRIKES_MAX.min(self.slight_strikes + 1),
            false => self.slight_strikes.saturating_sub(SLIGHT_STRIKES_FORGIVEN),
        };
        let complains = self.strikes == STRIKES_MAX || self.slight_strikes == SLIGHT_STRIKES_MAX;
        if complains {
            self.disputed_at = Some(now);
        }
        complains
    }

    /// For the leader: takes in a complaint, and says whether to hand over.
    fn is_outvoted(&mut self, now: Duration, voters: &[MemberId], from: MemberId) -> bool {
        self.complaints.insert(from, now);
        self.disputed_at = Some(now);
        self.complaints.retain(|id, at| voters.contains(id) && now < *at + COMPLAINT_AGE_MAX);
        let is_outvoted = 2 * self.complaints.len() > voters.len();
        if is_outvoted {
            self.complaints.clear();
        }
        is_outvoted
    }
}

pub async fn watch_leader(shared: Arc<Shared>) -> Result<(), Failure> {
    let (me, status) = (shared.config.member, shared.peer.status());
    let mut probes = shared.peer.listen(LEADER_PROBE_CHANNEL);
    let send =
        |to, probe: Probe| shared.peer.tell(to, LEADER_PROBE_CHANNEL, codec::encode(&probe).into());
    // An idle group is not woken. The pause is random, or it could keep step with the leader's.
    let next_ping = || async {
        let _ = shared.applied.subscribe().changed().await;
        tokio::time::sleep(PING_PERIOD.mul_f64(0.5 + rand::random::<f64>())).await;
    };
    let mut ping_is_due = pin!(next_ping());
    let mut watch = Watch::default();
    loop {
        let heard = tokio::select! {
            Some((from, bytes)) = probes.recv() => Some((from, codec::decode::<Probe>(&bytes))),
            () = &mut ping_is_due => {
                ping_is_due.set(next_ping());
                None
            }
        };
        let (now, voters) = (shared.now(), status.borrow().voters.clone());
        watch.follow(status.borrow().leader);
        let leads = watch.leader == Some(me);
        match heard {
            Some((from, Ok(Probe::YouAreFar))) => {
                if leads
                    && shared.config.replaces_slow_leader
                    && watch.is_outvoted(now, &voters, from)
                    && shared.monitor.lock().is_at_ease(from)
                {
                    tracing::info!("handing over: most members find this one slow to answer");
                    hand_over(&shared, Some(from));
                }
            }
            Some((from, Ok(probe))) => {
                let replies = watch.reach.hear(now, &voters, from, probe);
                replies.into_iter().for_each(|(to, probe)| send(to, probe));
            }
            None if !leads && !shared.is_replica() => {
                if watch.judge(now, &voters) {
                    send(watch.leader, Probe::YouAreFar);
                }
                send(None, Probe::Ping { sent_at: now, is_survey: false });
            }
            None | Some((_, Err(_))) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const VOTERS: [MemberId; 3] = [MemberId(1), MemberId(2), MemberId(3)];

    /// At which ping member 3 first complains, given its round trips to the leader and to member 2.
    fn first_complaint(round_trips_ms: impl Fn(u32) -> [u64; 2]) -> Option<u32> {
        let mut watch = Watch::default();
        watch.follow(Some(VOTERS[0]));
        next_complaint(&mut watch, 1..1000, round_trips_ms)
    }

    fn next_complaint(
        watch: &mut Watch,
        mut pings: Range<u32>,
        mut round_trips_ms: impl FnMut(u32) -> [u64; 2],
    ) -> Option<u32> {
        pings.find(|&ping| {
            let now = Duration::from_secs(1) + PING_PERIOD * ping;
            for (from, ms) in VOTERS.into_iter().zip(round_trips_ms(ping)) {
                let sent_at = now - Duration::from_millis(ms);
                watch.reach.hear(now, &VOTERS, from, Probe::Pong { sent_at, reach: None });
            }
            watch.judge(now, &VOTERS)
        })
    }

    #[test]
    fn a_follower_complains_only_of_a_leader_that_is_mostly_much_later_than_the_others() {
        assert_eq!(first_complaint(|_| [200, 1]), Some(STRIKES_MAX));
        assert!(first_complaint(|ping| if ping % 4 == 0 { [1, 1] } else { [60, 1] }).is_some());
        assert_eq!(first_complaint(|_| [200, 60]), None);
        assert_eq!(first_complaint(|ping| if ping % 20 < 10 { [200, 1] } else { [1, 200] }), None);
    }

    #[test]
    fn a_leader_that_is_only_slightly_late_must_be_so_steadily() {
        assert_eq!(first_complaint(|_| [15, 1]), Some(SLIGHT_STRIKES_MAX));
        assert_eq!(first_complaint(|_| [3, 0]), Some(SLIGHT_STRIKES_MAX));
        assert!(first_complaint(|ping| if ping % 5 == 0 { [1, 1] } else { [15, 1] }).is_some());
        assert_eq!(first_complaint(|ping| if ping % 3 == 0 { [1, 1] } else { [15, 1] }), None);
        assert_eq!(first_complaint(|ping| if ping % 100 < 35 { [15, 1] } else { [1, 1] }), None);
        assert_eq!(first_complaint(|_| [2, 0]), None);
        assert_eq!(first_complaint(|_| [15, 4]), None);
    }

    /// Each answer takes 0 to 16 ms, and the leader's is the worse of two.
    #[test]
    fn a_day_of_noise_brings_no_complaint_although_the_leader_is_the_busiest() {
        let (mut watch, mut random) = (Watch::default(), SmallRng::seed_from_u64(1));
        let mut noise = || (1 << random.random_range(0..=5)) / 2;
        watch.follow(Some(VOTERS[0]));
        assert_eq!(
            next_complaint(&mut watch, 1..432_000, |_| [noise().max(noise()), noise()]),
            None
        );
    }

    #[test]
    fn the_next_leader_may_be_slightly_late_for_five_minutes_but_not_very_late() {
        for (round_trip_ms, pings) in [(15, 1500 + SLIGHT_STRIKES_MAX - 1), (200, STRIKES_MAX)] {
            let mut watch = Watch::default();
            watch.follow(Some(VOTERS[0]));
            let first = next_complaint(&mut watch, 1..1000, |_| [15, 1]).unwrap();
            [None, Some(VOTERS[1])].into_iter().for_each(|it| watch.follow(it));
            let second = next_complaint(&mut watch, first + 1..2000, |_| [1, round_trip_ms]);
            assert_eq!(second, Some(first + pings));
        }
    }

    #[test]
    fn a_leader_gives_way_only_to_a_majority_that_complains_at_one_time() {
        let mut watch = Watch::default();
        let outvoted = [(0, 2), (0, 2), (0, 4), (5, 3), (5, 2)]
            .map(|(at, from)| watch.is_outvoted(Duration::from_secs(at), &VOTERS, MemberId(from)));
        assert_eq!(outvoted, [false, false, false, false, true]);
    }
}
