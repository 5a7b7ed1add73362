//! Growing, shrinking, and going on without a majority.

use std::time::Duration;

use interlock_consensus::{Change, RecoveryOrder};
use interlock_simulation::{Backup, World};
use interlock_writeset::MemberId;

use crate::{SECOND, TELLINGS, assert_stalled, commit, group};

/// Repeats a request, as the real shell does, until there are `voters` voters.
pub fn insist(world: &mut World, through: u64, change: &Change, voters: usize) {
    for _ in 0..200 {
        world.order(through, |node| node.change(change.clone()));
        world.write(through, 0);
        world.run_for(SECOND / 20);
        if world.node(through).membership().voters.len() == voters {
            return;
        }
    }
    panic!("{change:?} never took effect:{}", world.describe());
}

#[test]
fn a_group_grows_from_one_to_nine_and_shrinks_to_a_different_one() {
    for seed in 0..TELLINGS {
        let (mut world, _) = group(seed, 1, None);
        let all: Vec<u64> = (1..=9).collect();
        for member in 2..=9 {
            world.start(member);
            insist(&mut world, 1, &Change::Add(MemberId(member), String::new()), member as usize);
        }
        commit(&mut world, &all);
        for member in 1..=8 {
            insist(&mut world, 9, &Change::Remove(MemberId(member)), 9 - member as usize);
            commit(&mut world, &all[member as usize..]);
        }
    }
}

#[test]
fn a_removal_that_would_leave_no_working_majority_is_not_made() {
    let (mut world, all) = group(0, 3, None);
    world.cut_power(all[2]);
    world.run_for(SECOND);
    world.order(all[0], |node| node.change(Change::Remove(MemberId(all[1]))));
    commit(&mut world, &all[..2]);
    assert_eq!(world.memberships(), 0);
}

#[test]
fn a_forced_recovery_keeps_the_longest_log_and_shuts_the_others_out() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        // The survivor that is told to recover is the one that missed the last commits.
        world.partition(&all[..4], &all[4..]);
        commit(&mut world, &all[..4]);
        all[..3].iter().for_each(|&member| world.cut_power(member));
        world.heal();
        let survivors = [all[4], all[3]];
        assert_stalled(&mut world, &survivors);

        world.force_recovery(&survivors);
        commit(&mut world, &survivors);
        assert_eq!(world.node(all[4]).membership().voters.len(), 2);

        world.start(all[0]);
        world.transfers = false;
        assert_stalled(&mut world, &all[..1]);
        commit(&mut world, &survivors);

        world.transfers = true;
        world.restore(all[0], &Backup::default());
        world.start(all[0]);
        insist(&mut world, all[4], &Change::Add(MemberId(all[0]), String::new()), 3);
    }
}

#[test]
fn an_order_for_a_recovery_that_was_carried_out_does_not_strike_again() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        let (lost, survivors) = all.split_at(3);
        let members = survivors.iter().copied().map(MemberId).collect();
        let order = RecoveryOrder::new(members, world.node(all[4]).membership());
        lost.iter().for_each(|&member| world.cut_power(member));
        assert_stalled(&mut world, survivors);
        world.force_recovery(survivors);
        commit(&mut world, survivors);
        // The same ids come back, so the membership is as it was before.
        for (&member, voters) in lost.iter().zip(3..) {
            world.restore(member, &Backup::default());
            world.start(member);
            insist(&mut world, all[4], &Change::Add(MemberId(member), String::new()), voters);
        }
        commit(&mut world, &all);

        lost.iter().for_each(|&member| world.cut_power(member));
        assert_stalled(&mut world, survivors);
        world.order(all[4], |node| node.recover(order, Duration::ZERO));
        assert_stalled(&mut world, survivors);
    }
}

/// This is beyond the promise, since the disk is a majority of the group that it remembers.
#[test]
fn a_founder_whose_disk_dates_from_when_it_was_alone_heeds_the_others() {
    for (seed, all_restart) in (0..TELLINGS).zip([false, true].into_iter().cycle()) {
        let (mut world, _) = group(seed, 1, None);
        let backup = world.back_up(1);
        for member in 2..=3 {
            world.start(member);
            insist(&mut world, 1, &Change::Add(MemberId(member), String::new()), member as usize);
        }
        commit(&mut world, &[1, 2, 3]);
        world.restore(1, &backup);
        (2..=3).filter(|_| all_restart).for_each(|member| world.cut_power(member));
        (1..=3).for_each(|member| world.start(member));
        commit(&mut world, &[1, 2, 3]);
    }
}

/// Seven members that are all down, and three of them. Only the last of those has the last commits.
fn two_short_logs_and_a_long_one(seed: u64) -> (World, [u64; 3]) {
    let (mut world, all) = group(seed, 7, None);
    all[5..].iter().for_each(|&member| world.kill(member));
    commit(&mut world, &all[..5]);
    all[..5].iter().for_each(|&member| world.cut_power(member));
    (world, [all[6], all[5], all[seed as usize % 5]])
}

/// Unlike `force_recovery`, it does not let the oracle forget any commit.
fn start_with_order(world: &mut World, id: u64, survivors: &[u64]) {
    let survivors = survivors.iter().copied().map(MemberId).collect();
    world.start(id);
    world.order(id, |node| {
        node.recover(RecoveryOrder::new(survivors, node.membership()), Duration::ZERO)
    });
}

#[test]
fn an_earlier_order_for_a_recovery_expels_nobody_whom_a_later_one_names() {
    for seed in 0..TELLINGS {
        let (mut world, survivors @ [first, second, third]) = two_short_logs_and_a_long_one(seed);
        start_with_order(&mut world, first, &[first, second]);
        let corrected_on = if seed % 2 == 0 { second } else { third };
        for member in [third, second] {
            world.run_for(SECOND);
            match member == corrected_on {
                true => start_with_order(&mut world, member, &survivors),
                false => world.start(member),
            }
        }
        commit(&mut world, &survivors);
        assert_eq!(world.node(first).membership().voters.len(), 3);
    }
}

#[test]
fn an_order_for_a_recovery_is_narrowed_on_the_member_that_was_given_it() {
    for seed in 0..TELLINGS {
        let (mut world, survivors @ [first, _, third]) = two_short_logs_and_a_long_one(seed);
        start_with_order(&mut world, first, &survivors);
        world.start(third);
        assert_stalled(&mut world, &[first, third]);
        world.kill(first);
        start_with_order(&mut world, first, &[first, third]);
        commit(&mut world, &[first, third]);
    }
}

#[test]
fn a_recovery_that_committed_nothing_does_not_outweigh_a_longer_log() {
    for seed in 0..TELLINGS {
        let (mut world, survivors @ [first, second, third]) = two_short_logs_and_a_long_one(seed);
        world.restore(second, &Backup::default());
        world.transfers = false;
        start_with_order(&mut world, first, &[first, second]);
        world.start(second);
        let leads = |world: &World| world.status(first).leader.is_some();
        assert!(world.run_until(20 * SECOND, leads), "{}", world.describe());
        world.run_for(SECOND);
        [first, second].into_iter().for_each(|member| world.kill(member));

        world.transfers = true;
        let [given_on, other] = if seed % 2 == 0 { [first, third] } else { [third, first] };
        start_with_order(&mut world, given_on, &survivors);
        [second, other].into_iter().for_each(|member| world.start(member));
        commit(&mut world, &survivors);
    }
}

#[test]
fn a_later_order_ends_that_of_a_member_which_it_gives_up() {
    for seed in 0..TELLINGS {
        let (mut world, survivors @ [first, second, third]) = two_short_logs_and_a_long_one(seed);
        start_with_order(&mut world, first, &survivors);
        world.start(third);
        world.run_for(SECOND);
        world.cut_power(first);
        world.run_for(SECOND / 100);
        start_with_order(&mut world, second, &[second, third]);
        commit(&mut world, &[second, third]);
    }
}

#[test]
fn an_earlier_order_does_not_end_that_of_a_member_which_falls_silent() {
    let (mut world, survivors @ [first, second, third]) = two_short_logs_and_a_long_one(0);
    start_with_order(&mut world, third, &survivors);
    world.start(second);
    world.run_for(SECOND);
    world.cut_power(third);
    world.run_for(5 * SECOND);
    world.start(first);
    let named = [first, second].map(MemberId).into();
    world.order(first, |node| {
        node.recover(RecoveryOrder::new(named, node.membership()), 7 * SECOND)
    });
    assert_stalled(&mut world, &[first, second]);
}

/// Three of five are vouched for, and lose their power just as their leader has applied a write. One of
/// its followers then survives, with `away`.
fn recover_just_after_a_vouch(world: &mut World, present: &[u64], away: u64, writes: bool) {
    world.running().into_iter().for_each(|member| world.cut_power(member));
    present.iter().for_each(|&member| world.start(member));
    world.run_for(3 * SECOND);
    let longest = present.iter().map(|&it| world.node(it).last_index()).max().unwrap();
    // A leader's first entry is empty.
    let awaited = if writes { longest + 2 } else { longest };
    world.vouch(present);
    present.iter().filter(|_| writes).for_each(|&member| world.write(member, 0));
    assert!(world.run_until(20 * SECOND, |world| world.acknowledged() >= awaited));
    let follower = *present.iter().find(|&&it| world.leader() != Some(it)).unwrap();
    present.iter().for_each(|&member| world.cut_power(member));
    start_with_order(world, away, &[away, follower]);
    world.start(follower);
    commit(world, &[away, follower]);
}

#[test]
fn a_recovery_prefers_a_commit_after_a_vouch_to_a_longer_tail_from_before() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        world.partition(&all[..1], &all[1..]);
        for _ in 0..20 {
            world.write(all[0], 0);
            world.run_for(SECOND / 100);
        }
        world.cut_power(all[0]);
        world.heal();
        recover_just_after_a_vouch(&mut world, &all[2..], all[0], true);
    }
}

/// The write was committed long after its term, as in figure 8 of the paper on Raft.
#[test]
fn a_recovery_prefers_a_commit_to_the_entries_of_a_later_leader_that_never_committed() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        world.partition(&all[..2], &all[2..]);
        world.write(all[0], 0);
        all[2..].iter().for_each(|&member| world.write(member, 0));
        let leads = |world: &World, id| world.status(id).leader == Some(MemberId(id));
        assert!(world.run_until(20 * SECOND, |world| all[2..].iter().any(|&it| leads(world, it))));
        let (rival, voters): (Vec<u64>, Vec<u64>) =
            all[2..].iter().partition(|&&it| leads(&world, it));
        voters.iter().for_each(|&member| world.cut_power(member));
        world.run_for(SECOND);
        all.iter().for_each(|&member| world.cut_power(member));
        world.heal();
        recover_just_after_a_vouch(&mut world, &[all[0], all[1], voters[0]], rival[0], false);
    }
}

#[test]
fn an_order_can_be_corrected_while_its_membership_is_logged_and_not_committed() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        all.iter().for_each(|&member| world.cut_power(member));
        world.run_for(SECOND);
        start_with_order(&mut world, 1, &[1, 2]);
        world.start(2);
        let membership = world.acknowledged() + 1;
        let has_it = |world: &World| (1..=2).find(|&it| world.node(it).last_index() >= membership);
        assert!(world.run_until(20 * SECOND, |world| has_it(world).is_some()));
        let leader = has_it(&world).unwrap();
        world.cut_power(3 - leader);
        world.run_for(SECOND);
        world.kill(leader);
        start_with_order(&mut world, leader, &[leader, 3]);
        world.start(3);
        commit(&mut world, &[leader, 3]);
    }
}
