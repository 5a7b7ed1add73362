//! The barrier: what it costs, and the answers that it must not give.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use interlock_consensus::Change;
use interlock_simulation::{Bug, World};
use interlock_writeset::MemberId;

use crate::membership::insist;
use crate::{SECOND, TELLINGS, commit, group, settle};

/// Between any two members, once [`spread`] has moved them apart.
const ROUND_TRIP: Duration = Duration::from_millis(40);

fn spread(world: &mut World, members: &[u64]) {
    world.weather.latency = Duration::from_micros(10);
    members.iter().for_each(|&member| world.set_delay(member, ROUND_TRIP / 4));
    world.run_for(SECOND);
}

/// Reads on `member`, and says in how many round trips, to the nearest.
fn round_trips_of_a_read(world: &mut World, member: u64) -> u32 {
    let began = world.now();
    world.read(member);
    assert!(world.run_until(SECOND, |world| world.is_idle(member)), "{}", world.describe());
    (world.now() - began).div_duration_f32(ROUND_TRIP).round() as u32
}

#[test]
fn a_read_takes_one_round_trip_on_any_member() {
    for size in 2..=9 {
        let (mut world, all) = group(size, size, None);
        spread(&mut world, &all);
        for &member in all.iter().chain(&all) {
            assert_eq!(round_trips_of_a_read(&mut world, member), 1, "{member} of {size}");
        }
    }
}

#[test]
fn a_follower_asks_no_more_members_than_make_a_majority() {
    for size in [3, 5, 9] {
        let (mut world, all) = group(size, size, None);
        let before = world.tally.get("questions for a term");
        world.read(all[1]);
        settle(&mut world, &all);
        assert_eq!(world.tally.get("questions for a term") - before, size / 2);
    }
}

#[test]
fn members_that_stop_or_slow_down_delay_one_read_and_no_later_one() {
    for (seed, size) in (0..TELLINGS).zip([5, 9].into_iter().cycle()) {
        let (mut world, mut all) = group(seed, size, None);
        spread(&mut world, &all);
        world.dice.shuffle(&mut all[1..]);
        let (sound, unsound) = all.split_at(size as usize / 2 + 1);
        for &member in unsound {
            match world.dice.percent(50) {
                true => world.cut_power(member),
                false => world.set_delay(member, SECOND),
            }
        }
        for &member in sound {
            assert!(round_trips_of_a_read(&mut world, member) <= 2);
            assert_eq!(round_trips_of_a_read(&mut world, member), 1);
        }
    }
}

#[test]
fn a_member_that_reaches_only_the_leader_reads_in_two_round_trips() {
    let (mut world, all) = group(0, 5, None);
    spread(&mut world, &all);
    world.partition(&all[1..2], &all[2..]);
    assert!(round_trips_of_a_read(&mut world, all[1]) <= 3);
    assert_eq!(round_trips_of_a_read(&mut world, all[1]), 2);
}

#[test]
fn members_without_a_database_confirm_a_read() {
    let (mut world, all) = group(0, 5, None);
    spread(&mut world, &all);
    world.transfers = false;
    all[3..].iter().for_each(|&member| world.cut_power(member));
    world.fail_database(all[2]);
    round_trips_of_a_read(&mut world, all[1]);
    assert_eq!(round_trips_of_a_read(&mut world, all[1]), 1);
}

/// The leader and a follower sleep while the others go on, and wake beside one that has forgotten that.
fn read_beside_a_deposed_leader(seed: u64, bug: Option<Bug>) {
    let (mut world, all) = group(seed, 5, bug);
    let (asleep, forgetful, backup) = (&all[..2], all[2], world.back_up(all[2]));
    asleep.iter().for_each(|&member| world.pause(member, 5 * SECOND));
    world.partition(asleep, &all[2..]);
    let wake_at = world.now() + 5 * SECOND;
    commit(&mut world, &all[2..]);
    world.heal();
    world.partition(&all[..3], &all[3..]);
    world.restore(forgetful, &backup);
    world.start(forgetful);
    world.run_for(wake_at - world.now());
    asleep.iter().for_each(|&member| world.read(member));
    world.run_for(10 * SECOND);
    assert!(asleep.iter().all(|&member| !world.is_idle(member)));
    world.heal();
    commit(&mut world, &all);
}

#[test]
fn a_member_that_has_forgotten_an_election_confirms_no_read_for_the_deposed_leader() {
    for seed in 0..TELLINGS {
        read_beside_a_deposed_leader(seed, None);
    }
    let planted = || read_beside_a_deposed_leader(0, Some(Bug::SuspectsConfirm));
    assert!(catch_unwind(AssertUnwindSafe(planted)).is_err());
}

/// With the leader it is a majority of the three that it knows of, but they are five.
#[test]
fn a_member_that_has_missed_changes_of_membership_counts_the_leaders_voters() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        let (leader, behind, others) = (all[0], all[1], [all[2], 4, 5]);
        // It goes on hearing heartbeats, but no entry from the large one on.
        world.lose_large_packets(&[leader], &[behind]);
        world.write(leader, 4096);
        for member in [4, 5] {
            world.start(member);
            let add = Change::Add(MemberId(member), String::new());
            insist(&mut world, leader, &add, member as usize);
        }
        assert_eq!(world.node(behind).membership().voters.len(), 3);
        world.partition(&[leader, behind], &others);
        world.pause(leader, 5 * SECOND);
        world.pause(behind, 5 * SECOND);
        let wake_at = world.now() + 5 * SECOND;
        commit(&mut world, &others);
        world.run_for(wake_at - world.now());
        world.read(behind);
        world.run_for(10 * SECOND);
        assert!(!world.is_idle(behind));
    }
}

/// It has applied more entries than the new history has, so it would take any index for reached.
#[test]
fn a_member_with_commits_that_were_given_up_answers_no_read() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        let (forked, present) = (all[0], &all[1..]);
        let backup = world.back_up(all[1]);
        world.cut_power(all[2]);
        (0..20).for_each(|_| commit(&mut world, &all[..2]));
        world.partition(&[forked], present);
        world.cut_power(all[1]);
        world.restore(all[1], &backup);
        present.iter().for_each(|&member| world.start(member));
        world.run_for(3 * SECOND);
        world.vouch(present);
        commit(&mut world, present);
        assert!(world.applied(forked) > world.acknowledged());

        world.read(forked);
        world.heal();
        assert!(world.run_until(10 * SECOND, |world| world.status(forked).has_forked));
        assert!(!world.is_idle(forked));
    }
}
