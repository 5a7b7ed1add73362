//! Groups that are short of their size, and snapshots from that time.

use interlock_consensus::{Change, Waiting};
use interlock_simulation::{Weather, World};
use interlock_writeset::MemberId;

use crate::membership::insist;
use crate::{SECOND, TELLINGS, assert_stalled, commit, group};

/// A group of five that has only its first `voters` so far.
fn forming(seed: u64, voters: u64) -> (World, Vec<u64>) {
    let mut world = World::of_size(seed, 1, 5, Weather::calm(), None);
    world.vouch(&[1]);
    commit(&mut world, &[1]);
    (2..=voters).for_each(|member| add(&mut world, 1, member));
    let all: Vec<u64> = (1..=voters).collect();
    commit(&mut world, &all);
    (world, all)
}

fn add(world: &mut World, through: u64, member: u64) {
    let voters = world.node(through).membership().voters.len() + 1;
    world.start(member);
    insist(world, through, &Change::Add(MemberId(member), String::new()), voters);
}

fn reboot(world: &mut World, members: &[u64]) {
    members.iter().for_each(|&member| world.cut_power(member));
    members.iter().for_each(|&member| world.start(member));
}

fn assert_waits_for_an_operator(world: &mut World, members: &[u64]) {
    assert_stalled(world, members);
    for &member in members {
        assert_eq!(world.status(member).waiting, Some(Waiting::Forming), "member {member}");
    }
    world.vouch(members);
    commit(world, members);
}

#[test]
fn a_group_resumes_by_itself_after_a_power_cut_only_once_it_is_whole() {
    for (seed, voters) in (0..TELLINGS).zip((1..=5).cycle()) {
        let (mut world, all) = forming(seed, voters);
        // Twice, since an operator's word holds once.
        for _ in 0..2 {
            reboot(&mut world, &all);
            if voters < 5 {
                assert_waits_for_an_operator(&mut world, &all);
            }
            commit(&mut world, &all);
        }
    }
}

#[test]
fn a_short_group_outlasts_crashes_of_all_and_reboots_of_half() {
    for (seed, voters) in (0..TELLINGS).zip((1..=4).cycle()) {
        let (mut world, mut all) = forming(seed, voters);
        all.iter().for_each(|&member| world.kill(member));
        all.iter().for_each(|&member| world.start(member));
        commit(&mut world, &all);
        world.dice.shuffle(&mut all);
        reboot(&mut world, &all[..voters as usize / 2]);
        commit(&mut world, &all);
    }
}

#[test]
fn a_group_that_is_told_its_size_resumes_by_itself() {
    let (mut world, all) = forming(0, 3);
    world.order(2, |node| node.change(Change::Resize(3)));
    world.run_for(SECOND);
    reboot(&mut world, &all);
    commit(&mut world, &all);
}

#[test]
fn a_group_that_is_replacing_one_voter_resumes_by_itself_but_not_if_it_lacks_two() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        insist(&mut world, all[0], &Change::Remove(MemberId(all[4])), 4);
        commit(&mut world, &all[..4]);
        reboot(&mut world, &all[..4]);
        commit(&mut world, &all[..4]);
        insist(&mut world, all[0], &Change::Remove(MemberId(all[3])), 3);
        commit(&mut world, &all[..3]);
        reboot(&mut world, &all[..3]);
        assert_waits_for_an_operator(&mut world, &all[..3]);
    }
}

#[test]
fn the_survivors_of_a_forced_recovery_are_a_short_group() {
    for (seed, count) in (0..TELLINGS).zip([1, 2].into_iter().cycle()) {
        let (mut world, all) = group(seed, 5, None);
        let survivors = &all[..count];
        all.iter().for_each(|&member| world.cut_power(member));
        survivors.iter().for_each(|&member| world.start(member));
        world.force_recovery(survivors);
        commit(&mut world, survivors);
        reboot(&mut world, survivors);
        assert_waits_for_an_operator(&mut world, survivors);
    }
}

/// Member 3 has never rebooted, but has slept through the growth, perhaps as the leader.
#[test]
fn two_snapshots_do_not_serve_with_a_member_that_missed_the_growth() {
    for seed in 0..TELLINGS {
        let (mut world, first) = forming(seed, 3);
        world.order(1, |node| node.hand_over(Some(MemberId(1 + seed % 3))));
        world.run_for(SECOND);
        let snapshots = [1, 2].map(|member| (member, world.back_up(member)));
        let wake_at = world.now() + 30 * SECOND;
        world.partition(&[3], &[1, 2, 4, 5]);
        world.pause(3, 30 * SECOND);
        commit(&mut world, &[1, 2]);
        [4, 5].into_iter().for_each(|member| add(&mut world, 1, member));
        commit(&mut world, &[1, 2, 4, 5]);

        world.heal();
        world.partition(&first, &[4, 5]);
        for (member, snapshot) in &snapshots {
            world.cut_power(*member);
            world.restore(*member, snapshot);
            world.start(*member);
        }
        world.run_for(wake_at - world.now());
        assert_stalled(&mut world, &first);
        world.heal();
        commit(&mut world, &[1, 2, 3, 4, 5]);
    }
}

#[test]
fn snapshots_of_all_the_first_members_wait_for_the_later_ones() {
    for (seed, voters) in (0..TELLINGS).zip([1, 2].into_iter().cycle()) {
        let (mut world, first) = forming(seed, voters);
        let snapshots: Vec<_> = first.iter().map(|&it| (it, world.back_up(it))).collect();
        let (all, later) = ([1, 2, 3, 4, 5], (voters + 1..=5).collect::<Vec<_>>());
        later.iter().for_each(|&member| add(&mut world, 1, member));
        commit(&mut world, &all);
        world.partition(&first, &later);
        snapshots.iter().for_each(|(member, snapshot)| world.restore(*member, snapshot));
        reboot(&mut world, &first);
        world.run_for(3 * SECOND);
        assert_stalled(&mut world, &first);
        world.heal();
        commit(&mut world, &all);
    }
}
