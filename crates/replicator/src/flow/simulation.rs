//! Runs the real monitor and pace of five members against a model of the rest, a millisecond at a
//! time. Writers are a closed loop behind a fixed offered rate, and move off a member that refuses.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use interlock_writeset::{MemberId, Position};

use super::monitor::{Gossip, Monitor, Observation, Standing};
use super::pace::Pace;

const OFFERED_PER_MS: u64 = 10;
const WRITERS_PER_MEMBER: usize = 100;
const STALENESS_MAX: Duration = Duration::from_secs(1);

/// A member that is played the same gossip again and again, which must not echo its own.
const OUTSIDER: MemberId = MemberId(9);

struct Member {
    monitor: Monitor,
    pace: Pace,
    applied: u64,
    limit: u64,
    unanswered: VecDeque<u64>,
    next_tick: Duration,
    applies_per_ms: u64,
    /// Whether it is running in a given millisecond.
    runs: fn(u64) -> bool,
    reachable: bool,
    /// Added each way to its gossip.
    delay_ms: u64,
    changes: Vec<Standing>,
}

struct Group {
    members: Vec<Member>,
    ms: u64,
    log: u64,
    /// Gossip by the millisecond of its arrival, with its sender and its receiver.
    in_transit: BTreeMap<u64, Vec<(usize, usize, Gossip)>>,
}

impl Group {
    fn warm() -> Self {
        let member = |id| Member {
            monitor: Monitor::new(MemberId(id), STALENESS_MAX),
            pace: Pace::default(),
            applied: 0,
            limit: 0,
            unanswered: VecDeque::new(),
            next_tick: Duration::ZERO,
            applies_per_ms: 40,
            runs: |_| true,
            reachable: true,
            delay_ms: 0,
            changes: Vec::new(),
        };
        let mut group = Self {
            members: (1..=5).map(member).collect(),
            ms: 0,
            log: 0,
            in_transit: BTreeMap::new(),
        };
        group.run(2_000);
        assert_eq!(group.changes(), vec![vec![Standing::Online]; 5]);
        group
    }

    fn cap(&mut self, members: Range<usize>, per_ms: u64) {
        self.members[members].iter_mut().for_each(|member| member.applies_per_ms = per_ms);
    }

    /// Each member's changes of standing since this was last called.
    fn changes(&mut self) -> Vec<Vec<Standing>> {
        self.members.iter_mut().map(|member| std::mem::take(&mut member.changes)).collect()
    }

    /// Returns the commits in each tenth of a second.
    fn run(&mut self, ms: u64) -> Vec<u64> {
        let tenth = |_| {
            let before = self.log;
            (0..100).for_each(|_| self.step());
            self.log - before
        };
        (0..ms / 100).map(tenth).collect()
    }

    fn step(&mut self) {
        self.ms += 1;
        self.deliver();
        for turn in 0..OFFERED_PER_MS {
            let takes = |&at: &usize| {
                let member = &self.members[at];
                (member.runs)(self.ms)
                    && member.reachable
                    && member.monitor.standing() == Standing::Online
                    && member.unanswered.len() < WRITERS_PER_MEMBER
            };
            if let Some(at) = (0..5).map(|next| (turn as usize + next) % 5).find(takes) {
                self.log += 1;
                self.members[at].unanswered.push_back(self.log);
            }
        }
        for at in 0..5 {
            if (self.members[at].runs)(self.ms) {
                self.work(at);
            }
        }
    }

    fn work(&mut self, at: usize) {
        let now = Duration::from_millis(self.ms);
        let member = &mut self.members[at];
        if member.reachable {
            member.applied = self.log.min(member.applied + member.applies_per_ms);
        }
        let answered = member.applied.min(member.limit);
        member.unanswered.retain(|&position| position > answered);
        if now < member.next_tick {
            return;
        }
        if member.reachable && member.applied == self.log {
            member.monitor.confirm(now);
        }
        let applied = Position(member.applied);
        let seen = Observation {
            applied,
            voters: 5,
            has_quorum: member.reachable,
            ..Observation::default()
        };
        if member.monitor.tick(now, seen).is_some() {
            member.changes.push(member.monitor.standing());
        }
        member.limit = member.pace.limit(now, member.monitor.majority()).0;
        member.next_tick = now + member.monitor.tick_period();
        let member = &self.members[at];
        for (to, other) in self.members.iter().enumerate() {
            if to != at && member.reachable && other.reachable {
                let arrival = self.ms + member.delay_ms + other.delay_ms;
                self.in_transit.entry(arrival).or_default().push((at, to, member.monitor.gossip()));
            }
        }
        self.deliver();
    }

    fn deliver(&mut self) {
        let now = Duration::from_millis(self.ms);
        for (from, to, gossip) in self.in_transit.remove(&self.ms).unwrap_or_default() {
            self.members[to].monitor.hear(now, MemberId(from as u64 + 1), gossip);
        }
    }
}

fn only_first(changes: &[Standing]) -> Vec<Vec<Standing>> {
    vec![changes.to_vec(), vec![], vec![], vec![], vec![]]
}

#[test]
fn a_slow_member_steps_aside_once_and_comes_back() {
    let mut group = Group::warm();
    group.cap(0..1, 8);
    assert!(group.run(120_000).iter().all(|&commits| commits == 1000));
    assert_eq!(group.changes(), only_first(&[Standing::Lagging]));
    assert!(group.members[0].monitor.fresh_until() < Duration::from_millis(group.ms));

    group.cap(0..1, 40);
    group.run(30_000);
    assert_eq!(group.changes(), only_first(&[Standing::Online]));
}

#[test]
fn a_member_that_is_stopped_half_of_the_time_steps_aside() {
    let mut group = Group::warm();
    group.members[0].runs = |ms| ms % 100 < 50;
    assert!(group.run(60_000).iter().all(|&commits| commits == 1000));
    assert_eq!(group.changes(), only_first(&[Standing::Lagging]));

    group.members[0].runs = |_| true;
    group.run(10_000);
    assert_eq!(group.changes(), only_first(&[Standing::Online]));
}

#[test]
fn a_member_that_has_worked_off_its_outage_stays_online() {
    let mut group = Group::warm();
    group.members[0].runs = |_| false;
    group.run(20_000);
    let member = &mut group.members[0];
    (member.monitor, member.runs) = (Monitor::new(MemberId(1), STALENESS_MAX), |_| true);
    group.run(20_000);
    assert_eq!(group.changes(), only_first(&[Standing::Online]));
}

#[test]
fn a_slow_majority_paces_the_writers_evenly() {
    let mut group = Group::warm();
    group.cap(0..3, 6);
    group.run(10_000);
    let tenths = group.run(60_000);
    assert!(tenths.iter().all(|commits| (540..=660).contains(commits)), "{tenths:?}");
    assert!(group.log - group.members[0].applied < 2_500);
    assert!(group.changes().iter().all(Vec::is_empty));
}

#[test]
fn one_long_entry_makes_nobody_lag() {
    let mut group = Group::warm();
    group.cap(0..5, 0);
    group.run(20_000);
    assert!(group.members[0].monitor.fresh_until() > Duration::from_millis(group.ms));
    group.cap(0..5, 40);
    group.run(5_000);
    assert!(group.changes().iter().all(Vec::is_empty));
}

#[test]
fn sales_go_on_when_the_majority_that_is_left_is_far_behind() {
    let mut group = Group::warm();
    group.cap(0..2, 8);
    group.run(60_000);
    group.members[3..].iter_mut().for_each(|member| member.runs = |_| false);
    group.run(5_000);
    assert!(group.run(20_000).iter().all(|&commits| commits > 300));
}

#[test]
fn a_member_that_is_cut_off_goes_stale_and_refuses() {
    let mut group = Group::warm();
    group.members[0].reachable = false;
    group.run(1_100);
    assert!(group.members[0].monitor.fresh_until() < Duration::from_millis(group.ms));
    assert_eq!(group.changes(), only_first(&[Standing::Minority]));

    group.members[0].reachable = true;
    group.run(10_000);
    assert_eq!(group.members[0].monitor.standing(), Standing::Online);
}

#[test]
fn a_member_that_was_frozen_is_not_fresh_until_it_has_asked() {
    let mut group = Group::warm();
    group.members[0].runs = |_| false;
    group.run(5_000);
    group.members[0].runs = |_| true;
    group.step();
    assert!(group.members[0].monitor.wants_barrier());
    assert_eq!(group.members[0].monitor.fresh_until(), Duration::ZERO);
    assert_eq!(group.changes(), only_first(&[Standing::Lagging]));
}

#[test]
fn a_member_that_is_told_it_is_far_steps_aside_once_and_comes_back() {
    let mut group = Group::warm();
    for _ in 0..100 {
        group.members[0].monitor.hear_far(Duration::from_millis(group.ms));
        assert_eq!(group.run(200), [1000, 1000]);
    }
    assert_eq!(group.changes(), only_first(&[Standing::Lagging]));
    group.run(10_000);
    assert_eq!(group.changes(), only_first(&[Standing::Online]));
}

/// It hears of the others' progress as late as of the commits, so it never seems to be behind.
#[test]
fn a_member_whose_news_is_older_than_the_staleness_bound_is_never_fresh() {
    for (delay_ms, is_fresh) in [(300, true), (1_100, false), (2_500, false)] {
        let mut group = Group::warm();
        group.members[0].delay_ms = delay_ms;
        group.run(2_000);
        for _ in 0..100 {
            group.run(100);
            let is_fresh_now = |it: &Member| it.monitor.fresh_until().as_millis() > group.ms.into();
            assert_eq!(is_fresh_now(&group.members[0]), is_fresh, "{delay_ms}");
            assert!(group.members[1..].iter().all(is_fresh_now));
        }
    }
}

#[test]
fn a_remote_member_stays_aside_until_its_link_is_mended() {
    let mut group = Group::warm();
    group.members[0].delay_ms = 2_500;
    group.run(120_000);
    assert_eq!(group.changes(), only_first(&[Standing::Lagging]));
    group.members[0].delay_ms = 0;
    group.run(10_000);
    assert_eq!(group.changes(), only_first(&[Standing::Online]));
}

#[test]
fn nobody_steps_aside_if_all_are_remote() {
    let mut group = Group::warm();
    group.members.iter_mut().for_each(|member| member.delay_ms = 1_250);
    group.run(60_000);
    assert!(group.changes().iter().all(Vec::is_empty));
}

/// It holds the group to a few commits a second, so the rate alone would never show it.
#[test]
fn a_far_member_whose_clients_queue_for_locks_steps_aside_at_any_rate() {
    for (has_waited_for_lock, expected) in [(false, Standing::Online), (true, Standing::Lagging)] {
        let (mut monitor, other) =
            (Monitor::new(OUTSIDER, STALENESS_MAX), Group::warm().members.remove(1));
        let applied = Position(other.applied);
        let seen = Observation {
            applied,
            voters: 3,
            has_quorum: true,
            has_waited_for_lock,
            ..Observation::default()
        };
        let mut now = Duration::ZERO;
        while now < Duration::from_secs(5) {
            now += monitor.tick_period();
            [2, 3]
                .into_iter()
                .for_each(|id| monitor.hear(now, MemberId(id), other.monitor.gossip()));
            monitor.hear_far(now);
            monitor.confirm(now);
            monitor.tick(now, seen);
        }
        assert_eq!(monitor.standing(), expected);
    }
}

#[test]
fn gossip_that_another_thread_took_in_a_moment_later_is_simply_recent() {
    let (mut monitor, now) = (Monitor::new(OUTSIDER, STALENESS_MAX), Duration::from_secs(1));
    monitor.hear(now + Duration::from_micros(1), MemberId(2), monitor.gossip());
    monitor.tick(now, Observation::default());
    assert!(!monitor.is_gone(now, MemberId(2)));
}

#[test]
fn news_at_second_hand_counts_only_of_a_member_that_is_not_heard_directly() {
    let [mut monitor, mut relay] = [(); 2].map(|()| Monitor::new(OUTSIDER, STALENESS_MAX));
    let (subject, at) = (MemberId(2), Duration::from_millis);
    let (recovering, online) = (monitor.gossip(), Group::warm().members[1].monitor.gossip());
    monitor.hear(at(0), subject, online);
    relay.hear(at(0), subject, recovering);
    monitor.hear(at(1), MemberId(3), relay.gossip());
    assert_eq!(monitor.standing_of(at(1), subject), Some(Standing::Online));

    monitor.hear(at(400), MemberId(3), relay.gossip());
    assert_eq!(monitor.standing_of(at(400), subject), Some(Standing::Recovering));
}

/// Each disk in turn stalls for a second and a half, as equally overloaded disks do.
#[test]
fn members_that_are_equally_busy_do_not_take_turns_at_lagging() {
    let mut group = Group::warm();
    let round = |group: &mut Group| {
        for at in 0..5 {
            group.cap(at..at + 1, 0);
            group.run(1_500);
            group.cap(at..at + 1, 40);
            group.run(6_500);
        }
        group.changes().iter().filter(|changes| !changes.is_empty()).count()
    };
    assert_eq!(round(&mut group), 2, "the first two cannot know that the others are no better");
    (0..5).for_each(|_| assert_eq!(round(&mut group), 0));

    // One that is far worse than the others still steps aside.
    group.cap(0..1, 0);
    group.run(11_000);
    assert_eq!(group.changes(), only_first(&[Standing::Lagging]));
}

#[test]
fn members_that_are_late_in_turn_do_not_take_turns_at_lagging() {
    let mut group = Group::warm();
    let round = |group: &mut Group| {
        for at in 0..5 {
            group.members[at].runs = |ms| ms % 100 < 20;
            group.run(4_000);
            group.members[at].runs = |_| true;
            group.run(7_000);
        }
        group.changes().iter().flatten().filter(|&&it| it == Standing::Lagging).count()
    };
    assert_eq!(round(&mut group), 2);
    (0..3).for_each(|_| assert_eq!(round(&mut group), 0));
}

fn troubled() -> Group {
    let mut group = Group::warm();
    for at in 0..5 {
        group.cap(at..at + 1, 0);
        group.run(1_500);
        group.cap(at..at + 1, 40);
        group.run(3_000);
    }
    group.changes();
    group
}

#[test]
fn a_member_that_stays_far_steps_aside_although_most_have_lately_been_troubled() {
    let mut group = troubled();
    for expected in [&[][..], &[Standing::Lagging]] {
        for _ in 0..20 {
            group.members[0].monitor.hear_far(Duration::from_millis(group.ms));
            group.run(200);
        }
        assert_eq!(group.changes(), only_first(expected));
    }
}

#[test]
fn a_member_that_stays_late_steps_aside_although_most_have_lately_been_troubled() {
    let mut group = troubled();
    group.members[0].runs = |ms| ms % 100 < 20;
    group.run(15_000);
    assert_eq!(group.changes(), only_first(&[Standing::Lagging]));
}

/// Ticks a member of three, whose others keep saying `heard`. Returns when it steps aside.
fn lags_after(heard: &Gossip, seen: Observation, far_every: Option<u32>) -> Option<Duration> {
    let (mut monitor, mut now) = (Monitor::new(OUTSIDER, STALENESS_MAX), Duration::ZERO);
    let caught_up = Observation { applied: Position(u64::MAX), ..seen };
    (0..100).find_map(|tick| {
        now += monitor.tick_period();
        [2, 3].into_iter().for_each(|id| monitor.hear(now, MemberId(id), heard.clone()));
        if far_every.is_some_and(|every| tick % every == 0) {
            monitor.hear_far(now);
        }
        monitor.confirm(now);
        monitor.tick(now, if tick == 0 { caught_up } else { seen });
        (monitor.standing() == Standing::Lagging).then_some(now)
    })
}

#[test]
fn a_member_that_is_one_commit_behind_steps_aside_sooner_if_others_want_its_locks() {
    let other = Group::warm().members.remove(1).monitor;
    let applied = Position(other.others(Duration::ZERO)[0].applied.0 - 50);
    let seen = Observation { applied, voters: 3, has_quorum: true, ..Observation::default() };
    let seconds = |seen| lags_after(&other.gossip(), seen, None).map(|it| it.as_secs());
    assert_eq!(seconds(seen), Some(10));
    assert_eq!(seconds(Observation { is_wanted: true, ..seen }), Some(2));
}

/// It makes commits so rare that it is seldom granted a lock, and seldom told that it is far.
#[test]
fn a_far_member_whose_locks_others_want_steps_aside() {
    let heard = Group::warm().members[1].monitor.gossip();
    let applied = Position(u64::MAX);
    let seen = Observation { applied, voters: 3, has_quorum: true, ..Observation::default() };
    assert_eq!(lags_after(&heard, seen, Some(5)), None);
    let seen = Observation { is_wanted: true, ..seen };
    assert_eq!(lags_after(&heard, seen, None), None);
    assert!(lags_after(&heard, seen, Some(5)).is_some_and(|it| it.as_secs() < 2));
}

#[test]
fn a_member_that_sets_the_rate_of_a_queue_steps_aside_however_little_it_is_behind() {
    let mut other = Group::warm().members.remove(1).monitor;
    let seen = Observation {
        applied: Position(u64::MAX),
        voters: 3,
        has_quorum: true,
        queued_entries: 1,
        ..Observation::default()
    };
    let wanted = Observation { is_wanted: true, ..seen };
    assert_eq!(lags_after(&other.gossip(), seen, None), None);
    assert!(lags_after(&other.gossip(), wanted, None).is_some_and(|it| it.as_secs() < 3));

    for tenths in 21..30 {
        other.tick(Duration::from_millis(100 * tenths), seen);
    }
    assert_eq!(lags_after(&other.gossip(), wanted, None), None, "the others are as busy");

    // As at 400 sales a second, with one member capped at 320.
    for tenths in 30..90 {
        let queued_entries = u64::from(tenths % 3 == 0);
        other.tick(Duration::from_millis(100 * tenths), Observation { queued_entries, ..seen });
    }
    let capped = Observation { queued_entries: 4, ..wanted };
    assert!(lags_after(&other.gossip(), capped, None).is_some_and(|it| it.as_secs() < 3));
}

#[test]
fn a_member_of_a_quiet_group_waits_out_a_backend_that_holds_it_up_for_a_few_seconds() {
    let other = Group::warm().members.remove(1).monitor;
    let applied = Position(other.others(Duration::ZERO)[0].applied.0 - 50);
    let seen = Observation {
        applied,
        voters: 3,
        has_quorum: true,
        is_held_up: true,
        ..Observation::default()
    };
    assert_eq!(lags_after(&other.gossip(), seen, None).map(|it| it.as_secs()), Some(5));
}

#[test]
fn replicas_are_in_no_majority_and_their_links_move_no_lead() {
    let [me, voter, near, far] = [1, 2, 3, 4].map(MemberId);
    let (now, bound) = (Duration::from_secs(5), Duration::from_secs(1));
    let online = |id, applied, heard: &[(MemberId, &Monitor)]| {
        let mut monitor = Monitor::new(id, bound);
        monitor.set_replicas(&[near, far]);
        let applied = Position(applied);
        let seen = Observation { applied, voters: 2, has_quorum: true, ..Observation::default() };
        monitor.tick(now, seen);
        monitor.confirm(now);
        heard.iter().for_each(|(from, other)| monitor.hear(now, *from, other.gossip()));
        monitor.tick(now, seen);
        assert_eq!(monitor.standing(), Standing::Online);
        monitor
    };
    let replica = online(near, 1, &[]);
    let other = online(voter, 900, &[(near, &replica), (far, &replica)]);
    let monitor = online(me, 900, &[(near, &replica), (far, &replica), (voter, &other)]);
    let alone = online(me, 900, &[(near, &replica), (far, &replica)]);

    assert_eq!((alone.majority(), alone.fittest()), (Position(900), None));
    assert_eq!(monitor.hearing(), [(voter, vec![])].into());
    assert_eq!(monitor.standing_of(now, near), None);
    assert_eq!(monitor.others(now).len(), 3, "they are still shown");
}
