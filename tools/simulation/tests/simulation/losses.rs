//! Wherever commits may have been given up, the log shows a gap in its terms.

use std::collections::BTreeMap;

use interlock_consensus::{TERMS_SKIPPED_AFTER_LOSS, Term};
use interlock_simulation::{Backup, World};

use crate::{SECOND, TELLINGS, assert_stalled, commit, group, settle};

/// Checks that the group goes on, and says whether it does so past a gap after the term `before`.
fn goes_on_past_a_gap(world: &mut World, members: &[u64], before: Term) -> bool {
    commit(world, members);
    world.status(members[0]).term >= before + TERMS_SKIPPED_AFTER_LOSS
}

/// The second time, the old disk dates from before the first gap, and the other member is no suspect.
#[test]
fn every_vouch_leaves_a_gap_even_for_a_disk_from_before_an_earlier_one() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        let (present, backup, before) = (&all[1..], world.back_up(all[1]), world.status(1).term);
        all.iter().for_each(|&member| world.cut_power(member));
        present.iter().for_each(|&member| world.start(member));
        world.run_for(3 * SECOND);
        world.vouch(present);
        assert!(goes_on_past_a_gap(&mut world, present, before));

        let before = world.status(all[2]).term;
        world.cut_power(all[1]);
        world.restore(all[1], &backup);
        world.run_for(3 * SECOND);
        world.start(all[1]);
        world.order(all[1], |node| drop(node.vouch()));
        assert!(goes_on_past_a_gap(&mut world, present, before));
    }
}

/// It still reports a quorum, from the last heartbeat of a leader that has just died.
#[test]
fn a_vouch_just_after_the_leader_has_died_leaves_a_gap() {
    for seed in 0..TELLINGS {
        let (mut world, all) = group(seed, 3, None);
        let before = world.status(1).term;
        world.cut_power(all[1]);
        world.set_flush(all[1], Some(60 * SECOND));
        world.start(all[1]);
        assert!(world.run_until(SECOND, |world| world.status(all[1]).has_quorum));
        world.cut_power(all[0]);
        world.set_flush(all[1], None);
        assert!(world.status(all[1]).suspect);
        world.vouch(&all[1..]);
        world.run_for(120 * SECOND);
        assert!(goes_on_past_a_gap(&mut world, &all[1..], before));
    }
}

/// A question for an outcome may be logged before the new membership is.
#[test]
fn a_forced_recovery_leaves_a_gap_before_its_first_entry() {
    let (mut world, all) = group(0, 5, None);
    let before = world.status(1).term;
    all[..3].iter().for_each(|&member| world.cut_power(member));
    world.run_for(3 * SECOND);
    world.force_recovery(&all[3..]);
    assert!(goes_on_past_a_gap(&mut world, &all[3..], before));
}

#[test]
fn a_power_cut_leaves_a_gap_only_if_a_majority_has_lost_data() {
    for (seed, copies) in (0..TELLINGS).zip((0..=4).cycle()) {
        let (mut world, all) = group(seed, 5, None);
        let before = world.status(1).term;
        let backups: Vec<_> = all[..copies].iter().map(|&it| (it, world.back_up(it))).collect();
        commit(&mut world, &all);
        // The witnesses stay, and show that these disks are old. The commit is on the others.
        all[copies..].iter().for_each(|&member| world.cut_power(member));
        backups.iter().for_each(|(member, backup)| world.restore(*member, backup));
        all.iter().for_each(|&member| world.start(member));
        settle(&mut world, &all);
        assert_eq!(goes_on_past_a_gap(&mut world, &all, before), copies >= 3, "{copies}");
    }
}

/// A group of three that has gone on past a gap. Returns its members with the leader first, and the
/// second one's disk from before the gap.
fn past_a_gap(seed: u64) -> (World, Vec<u64>, Backup) {
    let (mut world, mut all) = group(seed, 3, None);
    let mut backups: BTreeMap<_, _> = all.iter().map(|&it| (it, world.back_up(it))).collect();
    all.iter().for_each(|&member| world.cut_power(member));
    all[1..].iter().for_each(|&member| world.start(member));
    world.run_for(3 * SECOND);
    world.vouch(&all[1..]);
    commit(&mut world, &all[1..]);
    world.start(all[0]);
    commit(&mut world, &all);
    world.run_for(SECOND);
    all.sort_by_key(|&member| world.leader() != Some(member));
    let backup = backups.remove(&all[1]).unwrap();
    (world, all, backup)
}

#[test]
fn a_vouch_for_an_old_disk_does_not_outlast_a_restart_before_the_election() {
    for seed in 0..TELLINGS {
        let (mut world, all, backup) = past_a_gap(seed);
        let (present, before) = (&all[1..], world.status(all[0]).term);
        all[..2].iter().for_each(|&member| world.cut_power(member));
        world.restore(all[1], &backup);
        world.partition(&all[1..2], &all[2..]);
        world.start(all[1]);
        world.order(all[1], |node| drop(node.vouch()));
        world.run_for(3 * SECOND);
        world.kill(all[1]);
        world.start(all[1]);
        world.heal();
        assert_stalled(&mut world, present);
        world.vouch(present);
        assert!(goes_on_past_a_gap(&mut world, present, before));

        // It has caught up, and needs nobody's word any more.
        world.run_for(SECOND);
        let before = world.status(all[1]).term;
        world.kill(all[1]);
        world.start(all[1]);
        assert!(!goes_on_past_a_gap(&mut world, present, before));
    }
}

/// The others might have elected another meanwhile, and committed.
#[test]
fn a_vouch_for_an_old_disk_lets_no_earlier_leader_go_on() {
    for seed in 0..TELLINGS {
        let (mut world, all, backup) = past_a_gap(seed);
        let before = world.status(all[0]).term;
        world.pause(all[0], SECOND);
        all[1..].iter().for_each(|&member| world.cut_power(member));
        world.restore(all[1], &backup);
        world.start(all[1]);
        world.order(all[1], |node| drop(node.vouch()));
        world.run_for(2 * SECOND);
        assert!(goes_on_past_a_gap(&mut world, &all[..2], before));
    }
}

/// Logs are compared by their terms, so two histories that shared one would be spliced when they meet.
#[test]
fn disks_that_go_back_together_do_not_use_a_term_again() {
    for (seed, size) in (0..TELLINGS).zip((1..=4).cycle()) {
        let (mut world, all) = group(seed, size, None);
        let (backups, shared) =
            (Vec::from_iter(all.iter().map(|&it| world.back_up(it))), world.acknowledged());
        let terms = [(); 2].map(|()| {
            for (&member, backup) in all.iter().zip(&backups) {
                world.cut_power(member);
                world.restore(member, backup);
            }
            world.give_up_after(shared);
            all.iter().for_each(|&member| world.start(member));
            commit(&mut world, &all);
            world.status(1).term
        });
        assert_ne!(terms[0], terms[1], "seed {seed}");
    }
}
