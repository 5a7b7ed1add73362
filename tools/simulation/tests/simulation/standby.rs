//! Replicas in a second site that become the group.

use interlock_consensus::Change;
use interlock_simulation::World;
use interlock_writeset::MemberId;

use crate::membership::insist;
use crate::replicas::{REPLICAS, with_replicas};
use crate::{SECOND, TELLINGS, assert_stalled, commit};

pub fn switch(world: &mut World, from: &[u64], to: &[u64]) {
    for (&member, voters) in to.iter().zip(4..) {
        insist(world, to[0], &Change::Promote(MemberId(member)), voters);
    }
    for (&member, voters) in from.iter().zip([5, 4, 3]) {
        insist(world, to[0], &Change::Demote(MemberId(member)), voters);
    }
}

/// As the command does, for five seconds.
pub fn order_take_over(world: &mut World) {
    for _ in 0..50 {
        if world.node(REPLICAS[0]).membership().expelled.is_empty() {
            world.order(REPLICAS[0], |node| node.take_over(REPLICAS.map(MemberId).into(), 0));
        }
        world.run_for(SECOND / 10);
    }
}

#[test]
fn the_votes_move_to_a_far_site_and_back_while_the_group_commits() {
    for seed in 0..TELLINGS {
        let (mut world, old) = with_replicas(seed);
        REPLICAS.iter().for_each(|&member| world.set_delay(member, SECOND / 40));
        switch(&mut world, &old, &REPLICAS);
        old.iter().for_each(|&member| world.kill(member));
        commit(&mut world, &REPLICAS);
        old.iter().for_each(|&member| world.start(member));
        switch(&mut world, &REPLICAS, &old);
        commit(&mut world, &[&old[..], &REPLICAS].concat());
    }
}

#[test]
fn replicas_go_on_from_their_longest_log_and_only_on_an_order() {
    for seed in 0..TELLINGS {
        let (mut world, old) = with_replicas(seed);
        // The one that is given the order has missed the last commits.
        world.partition(&old, &REPLICAS[..2]);
        commit(&mut world, &[&old[..], &REPLICAS[2..]].concat());
        old.iter().for_each(|&member| world.cut_power(member));
        assert_stalled(&mut world, &REPLICAS);

        order_take_over(&mut world);
        commit(&mut world, &REPLICAS);
        assert_eq!(world.node(REPLICAS[0]).membership().expelled.len(), 3);
    }
}

#[test]
fn a_take_over_that_has_failed_does_not_happen_later() {
    for seed in 0..TELLINGS {
        let (mut world, old) = with_replicas(seed);
        old.iter().chain(&REPLICAS[2..]).for_each(|&member| world.kill(member));
        world.run_for(2 * SECOND);
        order_take_over(&mut world);
        world.run_for(5 * SECOND);

        world.start(REPLICAS[2]);
        assert_stalled(&mut world, &REPLICAS);
        old.iter().for_each(|&member| world.start(member));
        commit(&mut world, &[&old[..], &REPLICAS].concat());
        assert_eq!(world.node(REPLICAS[0]).membership().replicas.len(), 3);
    }
}

/// Each stops a take-over that has elected a leader from committing.
#[derive(Clone, Copy, Debug)]
enum Mishap {
    TwoLackADatabase,
    TheFollowersDie,
    AllLoseTheirPower,
}

/// The old site is lost with a commit that the other lacks, and a take-over of that fails. So many replicas have a vote.
fn fail_to_take_over(seed: u64, voting: usize, mishap: Mishap) -> (World, Vec<u64>) {
    let (mut world, old) = with_replicas(seed);
    for (&member, voters) in REPLICAS[..voting].iter().zip(4..) {
        insist(&mut world, old[0], &Change::Promote(MemberId(member)), voters);
    }
    commit(&mut world, &[&old[..], &REPLICAS].concat());
    world.partition(&old, &REPLICAS);
    commit(&mut world, &old[..1]);
    world.run_for(SECOND);
    old.iter().for_each(|&member| world.kill(member));
    world.run_for(2 * SECOND);
    if let Mishap::TwoLackADatabase = mishap {
        world.transfers = false;
        REPLICAS[1..].iter().for_each(|&member| world.copy_database(member, false));
        REPLICAS[1..].iter().for_each(|&member| world.start(member));
    }
    let leader = |world: &World| {
        REPLICAS.into_iter().find(|&it| world.status(it).leader == Some(MemberId(it)))
    };
    while leader(&world).is_none() {
        world.order(REPLICAS[0], |node| node.take_over(REPLICAS.map(MemberId).into(), 1));
        world.run_until(SECOND / 10, |world| leader(world).is_some());
    }
    let followers = Vec::from_iter(REPLICAS.into_iter().filter(|&it| Some(it) != leader(&world)));
    if !matches!(mishap, Mishap::TwoLackADatabase) {
        followers.iter().for_each(|&member| world.kill(member));
    }
    world.run_for(SECOND / 4);
    if let Mishap::AllLoseTheirPower = mishap {
        REPLICAS.into_iter().for_each(|member| world.cut_power(member));
    }
    world.run_for(6 * SECOND);
    let down = Vec::from_iter(REPLICAS.into_iter().filter(|it| !world.running().contains(it)));
    down.into_iter().for_each(|member| world.start(member));
    world.heal();
    world.run_for(SECOND);
    (world, old)
}

fn each_failed_take_over(story: impl Fn(World, Vec<u64>, u64)) {
    use Mishap::*;
    for mishap in [TwoLackADatabase, TheFollowersDie, AllLoseTheirPower] {
        for (voting, seed) in (0..=2).flat_map(|it| (0..TELLINGS).map(move |seed| (it, seed))) {
            println!("{mishap:?}, {voting} voting, seed {seed}");
            let (world, old) = fail_to_take_over(seed, voting, mishap);
            story(world, old, seed);
        }
    }
}

/// The oracle holds every member to the old site's last commit.
#[test]
fn a_take_over_that_fails_after_its_election_costs_the_old_site_nothing() {
    each_failed_take_over(|mut world, old, seed| {
        for &member in &old {
            world.start(member);
            world.run_for(SECOND * (seed % 3) as u32);
        }
        world.transfers = true;
        commit(&mut world, &[&old[..], &REPLICAS].concat());
        assert_eq!(world.node(REPLICAS[0]).membership().recoveries, 0);
    });
}

#[test]
fn a_take_over_that_is_repeated_commits_only_the_membership_of_its_last_try() {
    each_failed_take_over(|mut world, _, _| {
        let (kept, memberships) = (world.node(REPLICAS[0]).commit_index(), world.memberships());
        world.give_up_after(kept);
        world.transfers = true;
        (0..4).for_each(|_| order_take_over(&mut world));
        commit(&mut world, &REPLICAS);
        let skipped_values = world.node(REPLICAS[0]).membership().skipped_values;
        assert_eq!((world.memberships(), skipped_values), (memberships + 1, Some(0)));
    });
}

#[test]
fn a_site_that_hears_of_its_expulsion_commits_no_more() {
    for seed in 0..TELLINGS {
        let (mut world, old) = with_replicas(seed);
        world
            .order(old[2], |node| assert!(!node.hear_of_expulsion(0), "its teller is out of date"));
        for &member in &old[..2] {
            world.order(member, |node| assert!(node.hear_of_expulsion(1)));
        }
        assert_stalled(&mut world, &old);
    }
}
