//! How long the group pauses, and when it must not hold an election at all.

use std::time::Duration;

use interlock_simulation::World;

use crate::{SECOND, TELLINGS, assert_stalled, commit, group, settle};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Writes through `members`, and says how long it took until all were answered.
fn time_writes(world: &mut World, members: &[u64]) -> Duration {
    let start = world.now();
    members.iter().for_each(|&member| world.write(member, 0));
    let is_done = |world: &World| members.iter().all(|&member| world.is_idle(member));
    assert!(world.run_until(10 * SECOND, is_done), "unanswered:{}", world.describe());
    world.now() - start
}

/// The longest pause that `fault` causes the followers, which must report a quorum throughout.
fn longest_pause(fault: fn(&mut World, &[u64])) -> Duration {
    let pause = |(seed, size)| {
        let (mut world, all) = group(seed, size, None);
        world.run_for(SECOND + MILLISECOND * 7 * seed as u32);
        // Leaves the followers' logs unequal.
        all.iter().for_each(|&member| world.write(member, 0));
        world.run_for(MILLISECOND * seed as u32 / 10);
        fault(&mut world, &all);
        let (start, rest) = (world.now(), &all[1..]);
        rest.iter().for_each(|&member| world.write(member, 0));
        let is_done = |world: &World| {
            assert!(rest.iter().all(|&member| world.status(member).has_quorum));
            rest.iter().all(|&member| world.is_idle(member))
        };
        assert!(world.run_until(10 * SECOND, is_done));
        world.now() - start
    };
    let runs = (0..TELLINGS).flat_map(|seed| [(seed, 3), (seed, 5), (seed, 9)]);
    let longest = runs.map(pause).max().unwrap();
    println!("longest pause: {longest:?}");
    longest
}

#[test]
fn a_leader_whose_connections_close_is_replaced_within_300_ms() {
    assert!(longest_pause(|world, all| world.kill(all[0])) < 300 * MILLISECOND);
}

#[test]
fn a_frozen_leader_is_replaced_within_a_second() {
    assert!(longest_pause(|world, all| world.pause(all[0], 60 * SECOND)) < SECOND);
}

#[test]
fn a_leader_that_can_send_but_not_hear_is_replaced_within_a_second() {
    assert!(longest_pause(|world, all| world.cut(&all[1..], &all[..1])) < SECOND);
}

#[test]
fn a_leader_that_loses_large_packets_is_replaced_within_three_seconds() {
    for (seed, size) in (0..TELLINGS).flat_map(|seed| [(seed, 3), (seed, 5)]) {
        for (sends, hears) in [(false, true), (true, false), (false, false)] {
            let (mut world, all) = group(seed, size, None);
            let (leader, rest) = all.split_at(1);
            world.lose_large_packets(leader, if sends { &[] } else { rest });
            world.lose_large_packets(if hears { &[] } else { rest }, leader);
            world.write(rest[0], 2000);
            let is_done = |world: &World| world.is_idle(rest[0]);
            assert!(world.run_until(3 * SECOND, is_done), "unanswered:{}", world.describe());
            assert!(!world.status(rest[0]).is_obstructed);
        }
    }
}

#[test]
fn a_follower_that_loses_large_packets_says_so_and_costs_one_election() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        world.lose_large_packets(&all[2..], &all[..2]);
        world.write(all[2], 2000);
        assert!(world.run_until(4 * SECOND, |world| world.status(all[2]).is_obstructed));
        world.run_for(100 * SECOND);
        assert!(time_writes(&mut world, &all[..2]) < 10 * MILLISECOND);
        assert_eq!(world.elections(), 2);
        world.heal();
        commit(&mut world, &all);
        assert!(!world.status(all[2]).is_obstructed);
    }
}

#[test]
fn a_follower_that_gets_no_large_packets_says_so() {
    let (mut world, all) = group(0, 3, None);
    world.lose_large_packets(&all[..2], &all[2..]);
    world.write(all[0], 2000);
    assert!(world.run_until(2 * SECOND, |world| world.status(all[2]).is_obstructed));
    assert_eq!(world.elections(), 1);
}

/// The leader would log each copy, and send it over the link that is too narrow already.
#[test]
fn a_proposal_that_the_leader_has_logged_is_not_sent_again() {
    let (mut world, all) = group(0, 3, None);
    let before = world.node(all[0]).last_index();
    world.lose_large_packets(&all[..1], &all[1..]);
    world.write(all[1], 2000);
    world.run_for(1400 * MILLISECOND);
    assert_eq!(world.node(all[0]).last_index(), before + 1);
}

#[test]
fn a_large_proposal_that_is_late_is_sent_again_ever_more_seldom() {
    let (mut world, all) = group(0, 3, None);
    world.lose_large_packets(&all[2..], &all[..2]);
    world.write(all[2], 256 << 10);
    world.run_for(10 * SECOND);
    let before = world.tally.get("large messages lost");
    world.run_for(30 * SECOND);
    assert!(world.tally.get("large messages lost") - before <= 2);
    world.heal();
    assert!(world.run_until(35 * SECOND, |world| world.is_idle(all[2])));
}

#[test]
fn a_leader_stays_if_all_disks_are_slow() {
    let (mut world, all) = group(0, 3, None);
    all.iter().for_each(|&member| world.set_flush(member, Some(4 * SECOND)));
    for _ in 0..200 {
        all.iter().for_each(|&member| world.write(member, 2000));
        world.run_for(SECOND / 10);
    }
    assert_eq!(world.elections(), 1);
}

#[test]
fn a_hand_over_costs_a_few_round_trips() {
    let hand_over =
        |world: &mut World, all: &[u64]| world.order(all[0], |node| node.hand_over(None));
    assert!(longest_pause(hand_over) < 20 * MILLISECOND);
}

#[test]
fn a_busy_leader_hands_over_although_a_round_trip_takes_longer_than_its_first_try_may() {
    let (mut world, all) = group(0, 3, None);
    let leader = world.leader().unwrap();
    for step in 1..=5 {
        world.set_delay(leader, 100 * step * MILLISECOND);
        world.run_for(SECOND);
    }
    let has_handed_over = (0..1000).any(|turn| {
        all.iter().for_each(|&member| world.write(member, 10));
        if turn >= 200 && turn % 5 == 0 {
            world.order(leader, |node| node.hand_over(None));
        }
        world.run_for(10 * MILLISECOND);
        world.leader().is_some_and(|it| it != leader)
    });
    assert!(has_handed_over);
}

#[test]
fn the_largest_minority_can_be_down_and_one_more_cannot() {
    for size in [3, 5, 9] {
        let (mut world, all) = group(size, size, None);
        let (down, up) = all.split_at(all.len() / 2);
        down.iter().for_each(|&member| world.cut_power(member));
        commit(&mut world, up);
        world.cut_power(up[0]);
        assert_stalled(&mut world, &up[1..]);
    }
}

#[test]
fn a_flapping_member_does_not_unseat_the_leader() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        for flap in 0..12 {
            match flap % 4 {
                0 => world.partition(&all[4..], &all[..4]),
                1 => world.cut(&all[..1], &all[4..]),
                2 => world.pause(all[4], SECOND),
                _ => world.kill(all[4]),
            }
            world.run_for(SECOND);
            assert!(time_writes(&mut world, &all[..4]) < 10 * MILLISECOND);
            world.heal();
            world.start(all[4]);
            world.run_for(SECOND / 5);
        }
        assert_eq!(world.elections(), 1);
    }
}

#[test]
fn a_member_that_reaches_all_but_the_leader_reports_no_quorum() {
    for (hears, is_heard) in [(false, false), (true, false), (false, true)] {
        let (mut world, all) = group(0, 5, None);
        world.cut(&all[..usize::from(!hears)], &all[4..]);
        world.cut(&all[4..], &all[..usize::from(!is_heard)]);
        assert!(world.run_until(3 * SECOND, |world| !world.status(all[4]).has_quorum));
        commit(&mut world, &all[..4]);
        assert_eq!(world.elections(), 1);
    }
}

#[test]
fn a_member_that_alone_reaches_everyone_is_elected() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        world.partition(&all[..4], &all[..4]);
        world.run_for(3 * SECOND);
        commit(&mut world, &all);
        assert_eq!(world.leader(), Some(all[4]));
    }
}

#[test]
fn a_leader_with_a_slow_disk_delays_nobody_else_and_hands_over() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        world.set_flush(all[0], Some(300 * MILLISECOND));
        let end = world.now() + 3 * SECOND;
        while world.now() < end {
            assert!(time_writes(&mut world, &all[1..]) < 20 * MILLISECOND);
        }
        assert_ne!(world.leader(), Some(all[0]));
    }
}

#[test]
fn a_group_whose_disks_are_all_slow_still_elects_and_keeps_its_leader() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        all.iter().for_each(|&member| world.set_flush(member, Some(SECOND / 2)));
        world.kill(all[0]);
        world.run_for(SECOND / 10);
        settle(&mut world, &all[1..]);
        commit(&mut world, &all[1..]);
        let elections = world.elections();
        (0..10).for_each(|_| commit(&mut world, &all[1..]));
        assert_eq!(world.elections(), elections);
    }
}

/// The leader and another lose power and come back as suspects, so every quorum needs `all[4]`.
fn time_election_that_needs(slow_down: impl Fn(&mut World, u64), limit: Duration) -> Duration {
    let time = |seed| {
        let (mut world, all) = group(seed, 5, None);
        slow_down(&mut world, all[4]);
        for &member in &all[..2] {
            world.cut_power(member);
            world.start(member);
        }
        let start = world.now();
        world.write(all[2], 0);
        assert!(world.run_until(limit, |world| world.is_idle(all[2])), "{}", world.describe());
        world.now() - start
    };
    (0..TELLINGS).map(time).max().unwrap()
}

#[test]
fn an_election_that_needs_a_slow_member_completes_at_any_delay() {
    for delay in [300 * MILLISECOND, 3 * SECOND, 30 * SECOND] {
        let link = time_election_that_needs(|world, id| world.set_delay(id, delay), 100 * delay);
        let disk =
            time_election_that_needs(|world, id| world.set_flush(id, Some(delay)), 100 * delay);
        println!("{delay:?}: at most {link:?} for a link, {disk:?} for a disk");
    }
}

#[test]
fn a_slow_member_that_is_not_needed_does_not_delay_a_failover() {
    let freeze = |world: &mut World, all: &[u64]| world.pause(all[0], 60 * SECOND);
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 7, None);
        world.set_delay(all[6], 300 * MILLISECOND);
        let mut fast = all[..6].to_vec();
        for _ in 0..2 {
            let leader = world.leader().unwrap();
            fast.sort_by_key(|&member| member != leader);
            freeze(&mut world, &fast);
            fast.remove(0);
            assert!(time_writes(&mut world, &fast) < SECOND);
            world.run_for(SECOND);
        }
    }
}

#[test]
fn failover_is_quick_again_some_time_after_a_slow_election() {
    for seed in 0..TELLINGS {
        let (mut world, mut all) = group(seed, 3, None);
        world.set_delay(all[2], 300 * MILLISECOND);
        world.cut_power(all[0]);
        world.start(all[0]);
        commit(&mut world, &all);
        world.set_delay(all[2], Duration::ZERO);
        world.run_for(20 * SECOND);

        let leader = world.leader().unwrap();
        world.pause(leader, 60 * SECOND);
        all.retain(|&member| member != leader);
        assert!(time_writes(&mut world, &all) < SECOND);
    }
}

/// The nearer member hears of entries for seconds before it gets them, and the further has yet to answer.
/// The first leader may still give up, since its timeout grows only so far in one election.
#[test]
fn a_leader_that_was_elected_over_slow_links_is_not_taken_to_lose_its_entries() {
    let mut elections = 0;
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        world.set_delay(all[1], 2 * SECOND);
        world.set_delay(all[2], 8 * SECOND);
        all.iter().for_each(|&member| world.cut_power(member));
        all.iter().for_each(|&member| world.start(member));
        all.iter().for_each(|&member| world.write(member, 0));
        let before = world.elections();
        assert!(world.run_until(1000 * SECOND, |world| world.is_settled(&all)));
        elections += world.elections() - before;
    }
    assert!(elections < 3 * TELLINGS, "{elections} elections");
}
