//! Who takes a database from whom, and when a member makes do with its own.

use interlock_consensus::Waiting;
use interlock_simulation::{Backup, Bug, Weather, World};

use crate::{SECOND, TELLINGS, commit, group, settle};

#[test]
fn a_torn_copy_is_neither_used_nor_counted_however_long_the_others_are_silent() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        world.copy_database(all[2], true);
        world.start(all[2]);
        world.delay_answers(all[2], 60 * SECOND);
        commit(&mut world, &all[..2]);
        world.run_for(50 * SECOND);
        assert!(world.status(all[2]).suspect && !world.has_database(all[2]));
        commit(&mut world, &all);
    }
}

/// The donor cannot tell a member that is dead from one whose disk is gone. No log is trimmed past
/// the commit, so pinning the logs would not help.
#[test]
fn a_commit_that_counted_the_log_of_a_recipient_would_be_lost_with_one_disk() {
    for (seed, bug) in (0..TELLINGS).flat_map(|it| [(it, None), (it, Some(Bug::LogAloneCounts))]) {
        let mut weather = Weather::calm();
        weather.limits.retention_bytes = 4096;
        let (mut world, mut all) = (World::new(seed, 3, weather, bug), [1, 2, 3]);
        settle(&mut world, &all);
        all.swap(0, world.leader().unwrap() as usize - 1);
        let [donor, dead, recipient] = all;
        let left_at = world.node(recipient).last_index();
        world.kill(recipient);
        while world.node(donor).base() <= left_at + 10 {
            world.write(donor, 4096);
            commit(&mut world, &[donor, dead]);
        }
        // Until the disk is lost, the planted bug must not show: the recipient stores each entry last.
        world.set_delay(recipient, weather.latency);
        world.start(recipient);
        assert!(world.run_until(20 * SECOND, |it| it.node(recipient).base() > left_at));
        world.delay_answers(recipient, 60 * SECOND);
        world.run_for(SECOND);
        world.restore(dead, &Backup::default());

        let before = world.acknowledged();
        world.write(donor, 0);
        world.run_for(10 * SECOND);
        assert_eq!(world.acknowledged() > before, bug.is_some());
        assert!(world.node(recipient).base() <= before);

        world.restore(donor, &Backup::default());
        [donor, dead].into_iter().for_each(|member| world.start(member));
        world.run_for(120 * SECOND);
        assert!(all.iter().all(|&member| !world.has_database(member)));
    }
}

#[test]
fn if_all_have_copies_an_operator_accepts_one_and_the_others_take_it() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        all.iter().for_each(|&member| world.copy_database(member, member != all[1]));
        all.iter().for_each(|&member| world.start(member));
        world.run_for(30 * SECOND);
        assert!(all.iter().all(|&member| !world.has_database(member)));
        world.accept_copy(all[1]);
        commit(&mut world, &all);
    }
}

#[test]
fn databases_that_all_failed_alike_are_tried_again() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        world.kill(all[2]);
        all[..2].iter().for_each(|&member| world.fail_database(member));
        commit(&mut world, &all[..2]);
    }
}

#[test]
fn a_donor_that_makes_no_offer_is_left_even_for_the_leader() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        world.stick(all[1], 3600 * SECOND);
        world.restore(all[2], &Backup::default());
        world.start(all[2]);
        settle(&mut world, &all);
    }
}

#[test]
fn a_survivor_of_a_majority_of_empty_disks_says_that_it_takes_a_forced_recovery() {
    let (mut world, all) = group(0, 3, None);
    all.iter().for_each(|&member| world.cut_power(member));
    all[1..].iter().for_each(|&member| world.restore(member, &Backup::default()));
    all.iter().for_each(|&member| world.start(member));
    world.run_for(10 * SECOND);
    assert!(matches!(world.status(all[0]).waiting, Some(Waiting::Recovery { .. })));
}
