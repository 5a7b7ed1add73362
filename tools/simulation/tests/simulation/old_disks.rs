//! Members that come back with an old or empty disk. The world checks every promise at every step;
//! these stories steer it to where plain Raft would break one.

use std::panic::catch_unwind;

use interlock_consensus::Waiting;
use interlock_simulation::{Backup, Bug, World};
use interlock_writeset::MemberId;

use crate::{SECOND, TELLINGS, assert_stalled, commit, group, settle};

/// The story must end well, and must not with `bug` planted.
fn tell(story: fn(u64, Option<Bug>), bug: Bug) {
    (0..2 * TELLINGS).for_each(|seed| story(seed, None));
    assert!(catch_unwind(|| story(0, Some(bug))).is_err(), "the story does not show {bug:?}");
}

/// Swaps the disk of `member` while it is down. In the second half of the tellings it also reboots.
fn swap_disk(world: &mut World, seed: u64, member: u64, backup: &Backup) {
    if seed >= TELLINGS {
        world.cut_power(member);
    }
    world.restore(member, backup);
    world.start(member);
}

/// Members 0 to 2 commit without 3 and 4. Then `forgetful` of the three come back with the disks
/// they had before, and can reach only those two.
fn old_disks_meet_the_uninformed(seed: u64, bug: Option<Bug>, forgetful: usize, wiped: bool) {
    let (mut world, all) = group(seed, 5, bug);
    let (informed, stale) = all.split_at(3 - forgetful);
    let back_up = |&member| if wiped { Backup::default() } else { world.back_up(member) };
    let backups: Vec<Backup> = stale[..forgetful].iter().map(back_up).collect();
    world.partition(&all[..3], &all[3..]);
    commit(&mut world, &all[..3]);

    world.heal();
    world.partition(informed, stale);
    for (&member, backup) in stale.iter().zip(&backups) {
        swap_disk(&mut world, seed, member, backup);
    }
    let elections = world.elections();
    assert_stalled(&mut world, stale);
    assert_eq!(world.elections(), elections);

    world.heal();
    commit(&mut world, &all);
}

#[test]
fn an_old_disk_that_alone_links_two_majorities_does_not_vote() {
    tell(|seed, bug| old_disks_meet_the_uninformed(seed, bug, 1, false), Bug::NoSuspects);
}

#[test]
fn an_empty_disk_that_alone_links_two_majorities_does_not_vote() {
    tell(|seed, bug| old_disks_meet_the_uninformed(seed, bug, 1, true), Bug::SuspectsVote);
}

#[test]
fn a_copy_from_the_same_run_and_term_does_not_pass_the_witness() {
    for bug in [Bug::WitnessOnDisk, Bug::WitnessIgnoresLog] {
        tell(|seed, bug| old_disks_meet_the_uninformed(seed, bug, 1, false), bug);
    }
}

#[test]
fn an_old_disk_is_still_a_suspect_after_a_second_start() {
    let story = |seed, bug| {
        let (mut world, all) = group(seed, 3, bug);
        let backup = world.back_up(all[1]);
        world.partition(&all[..2], &all[2..]);
        commit(&mut world, &all[..2]);

        world.heal();
        world.partition(&all[..1], &all[1..]);
        swap_disk(&mut world, seed, all[1], &backup);
        world.run_for(SECOND);
        world.kill(all[1]);
        world.start(all[1]);
        assert_stalled(&mut world, &all[1..]);

        world.heal();
        commit(&mut world, &all);
    };
    tell(story, Bug::SuspectResumes);
}

#[test]
fn two_old_disks_at_once_do_not_vouch_for_each_other() {
    tell(|seed, bug| old_disks_meet_the_uninformed(seed, bug, 2, false), Bug::NoSuspects);
}

#[test]
fn an_old_disk_that_first_meets_a_deposed_leader_does_not_revive_it() {
    let story = |seed, bug| {
        let (mut world, all) = group(seed, 5, bug);
        let backup = world.back_up(all[2]);
        world.pause(all[0], 3 * SECOND);
        world.partition(&all[..2], &all[2..]);
        world.run_for(SECOND);
        commit(&mut world, &all[2..]);
        // No message that is under way may tell the old disk of the new term.
        world.partition(&all[..3], &all[3..]);
        world.run_for(SECOND / 100);

        world.heal();
        world.partition(&all[..3], &all[3..]);
        swap_disk(&mut world, seed, all[2], &backup);
        assert_stalled(&mut world, &all[..3]);
        assert!(world.status(all[2]).suspect);

        world.heal();
        commit(&mut world, &all);
    };
    tell(story, Bug::SuspectsAcknowledge);
}

#[test]
fn a_leader_refills_a_follower_that_no_longer_has_what_it_acknowledged() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        let backup = world.back_up(all[1]);
        commit(&mut world, &all);
        world.restore(all[1], &backup);
        world.start(all[1]);
        settle(&mut world, &all);
        assert_eq!(world.elections(), 1);
    }
}

#[test]
fn after_a_power_cut_the_group_waits_for_everyone_and_says_so() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        all.iter().for_each(|&member| world.write(member, 0));
        world.run_for(SECOND / 1000);
        all.iter().for_each(|&member| world.cut_power(member));
        all[1..].iter().for_each(|&member| world.start(member));
        assert_stalled(&mut world, &all[1..]);
        let absent = vec![MemberId(all[0])];
        assert_eq!(world.status(all[1]).waiting, Some(Waiting::Everyone { absent }));

        world.start(all[0]);
        commit(&mut world, &all);
    }
}

#[test]
fn an_operator_can_vouch_for_the_disks_in_place_of_a_missing_member() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        all.iter().for_each(|&member| world.cut_power(member));
        all[2..].iter().for_each(|&member| world.start(member));
        assert_stalled(&mut world, &all[2..]);
        world.order(all[2], |node| _ = node.vouch());
        commit(&mut world, &all[2..]);
    }
}

#[test]
fn after_a_power_cut_the_group_does_not_wait_for_a_wiped_member_to_get_state() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        all.iter().for_each(|&member| world.cut_power(member));
        world.restore(all[0], &Backup::default());
        world.transfers = false;
        all.iter().for_each(|&member| world.start(member));
        commit(&mut world, &all[1..]);
        assert!(world.status(all[0]).needs_state);

        world.transfers = true;
        commit(&mut world, &all);
    }
}

/// Neither stands, since both have heard of commits that they lack. An operator must still be
/// told that they hear each other, and who is missing.
#[test]
fn members_that_know_themselves_behind_name_only_the_one_that_is_missing() {
    for seed in 0..2 * TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        let (deposed, keeper, forgetful) = (all[0], all[1], all[2]);
        let backup = world.back_up(forgetful);
        world.partition(&[deposed], &[keeper, forgetful]);
        commit(&mut world, &[keeper, forgetful]);
        world.kill(forgetful);
        world.run_for(5 * SECOND);

        // The keeper's requests for votes arrive, and show its commit index.
        world.heal();
        world.cut(&[deposed, forgetful], &[keeper]);
        swap_disk(&mut world, seed, forgetful, &backup);
        world.run_for(5 * SECOND);
        world.partition(&[keeper], &[deposed, forgetful]);
        assert_stalled(&mut world, &[deposed, forgetful]);
        for member in [deposed, forgetful] {
            let waiting = world.status(member).waiting;
            let Some(Waiting::Everyone { absent } | Waiting::Data { absent, .. }) = waiting else {
                panic!("seed {seed}: member {member} waits for {waiting:?}");
            };
            assert_eq!(absent, [MemberId(keeper)], "seed {seed}");
        }

        world.heal();
        commit(&mut world, &all);
    }
}

/// An empty member speaks only when it is spoken to, and the other asks for no vote.
#[test]
fn a_member_that_knows_itself_behind_hears_an_empty_one() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        let (deposed, keeper, empty) = (all[0], all[1], all[2]);
        world.partition(&[deposed], &[keeper, empty]);
        commit(&mut world, &[keeper, empty]);
        world.restore(empty, &Backup::default());
        world.run_for(5 * SECOND);
        world.heal();
        world.cut(&[deposed], &[keeper]);
        world.run_for(5 * SECOND);
        world.partition(&[keeper], &[deposed, empty]);
        world.start(empty);
        assert_stalled(&mut world, &[deposed]);
        let (absent, incomplete) = (vec![MemberId(keeper)], vec![MemberId(empty)]);
        assert_eq!(world.status(deposed).waiting, Some(Waiting::Data { absent, incomplete }));
    }
}

#[test]
fn a_vouch_gives_up_no_commit_that_a_member_in_touch_has() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        let backup = world.back_up(all[2]);
        all[3..].iter().for_each(|&member| world.cut_power(member));
        let before = world.acknowledged();
        world.write(all[0], 0);
        assert!(world.run_until(SECOND, |world| world.acknowledged() > before));
        all[..3].iter().for_each(|&member| world.cut_power(member));
        world.restore(all[2], &backup);
        world.run_for(SECOND);
        world.set_delay(all[1], SECOND / 20);
        all[1..].iter().for_each(|&member| world.start(member));
        world.run_for(3 * SECOND);
        world.vouch(&all[1..]);
        commit(&mut world, &all[1..]);
    }
}
