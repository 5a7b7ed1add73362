//! Members that come back with the disk that they had, and need not be suspects.

use interlock_consensus::Waiting;
use interlock_simulation::{Backup, World};
use interlock_writeset::MemberId;

use crate::{SECOND, TELLINGS, assert_stalled, commit, group};

#[test]
fn a_bare_majority_goes_on_after_all_its_processes_crash_in_the_middle_of_writes() {
    for seed in 0..10 * TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        all[3..].iter().for_each(|&member| world.cut_power(member));
        let up = &all[..3];
        for _ in 0..3 {
            up.iter().for_each(|&member| world.write(member, 0));
            let moment = world.dice.up_to(SECOND / 500);
            world.run_for(moment);
            up.iter().for_each(|&member| world.kill(member));
            up.iter().for_each(|&member| world.start(member));
            assert!(up.iter().all(|&member| !world.status(member).suspect));
            commit(&mut world, up);
        }
    }
}

#[test]
fn a_member_whose_disk_failed_comes_back_trusted_and_makes_a_majority_with_one_other() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        world.fail_disk_soon(all[1]);
        while world.running().contains(&all[1]) {
            world.write(all[0], 0);
            world.run_for(SECOND / 1000);
        }
        world.cut_power(all[2]);
        world.start(all[1]);
        assert!(!world.status(all[1]).suspect);
        commit(&mut world, &all[..2]);
    }
}

#[test]
fn disks_that_are_never_rolled_back_resume_after_a_power_cut_with_a_majority() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 5, None);
        world.never_rolled_back = true;
        all.iter().for_each(|&member| world.write(member, 0));
        world.run_for(SECOND / 1000);
        all.iter().for_each(|&member| world.cut_power(member));
        all[2..].iter().for_each(|&member| world.start(member));
        commit(&mut world, &all[2..]);
    }
}

/// Members 0 and 1 commit without 2. Then 1 is wiped, is given the old state that 2 has, and the two
/// are cut off from the only member that knows of that commit.
fn wiped_and_refilled_from_the_uninformed(seed: u64) -> (World, Vec<u64>) {
    let (mut world, all) = group(seed, 3, None);
    world.never_rolled_back = true;
    world.partition(&all[..2], &all[2..]);
    commit(&mut world, &all[..2]);
    world.heal();
    world.partition(&all[..1], &all[1..]);
    world.restore(all[1], &Backup::default());
    world.start(all[1]);
    assert!(world.run_until(20 * SECOND, |world| world.applied(all[1]) > 0));
    world.run_for(2 * SECOND);
    (world, all)
}

#[test]
fn a_wiped_member_stays_a_suspect_through_a_power_cut_even_if_disks_are_never_rolled_back() {
    for seed in 0..TELLINGS {
        let (mut world, all) = wiped_and_refilled_from_the_uninformed(seed);
        world.cut_power(all[1]);
        world.start(all[1]);
        assert_stalled(&mut world, &all[1..]);
        world.heal();
        commit(&mut world, &all);
    }
}

#[test]
fn nobody_is_advised_to_vouch_for_a_wiped_member_and_it_takes_no_other_members_word() {
    let (mut world, all) = wiped_and_refilled_from_the_uninformed(0);
    world.order(all[2], |node| _ = node.vouch());
    assert_stalled(&mut world, &all[1..]);
    for &member in &all[1..] {
        let (absent, incomplete) = (vec![MemberId(all[0])], vec![MemberId(all[1])]);
        assert_eq!(world.status(member).waiting, Some(Waiting::Data { absent, incomplete }));
    }
}

#[test]
fn a_suspect_that_is_cut_off_from_everyone_only_ever_waits_for_a_majority() {
    let (mut world, all) = group(0, 3, None);
    // It hears the leader, but is not cleared before the cut.
    world.set_flush(all[1], Some(60 * SECOND));
    world.cut_power(all[1]);
    world.start(all[1]);
    assert!(world.run_until(SECOND, |world| world.status(all[1]).has_quorum));
    world.partition(&all[1..2], &all);
    world.run_until(5 * SECOND, |world| {
        let waiting = world.status(all[1]).waiting;
        assert!(matches!(waiting, None | Some(Waiting::Majority { .. })), "{waiting:?}");
        false
    });
}
