//! Replicas in a second site that become the group.

use interlock_consensus::Change;
use interlock_simulation::World;
use interlock_writeset::MemberId;

use crate::membership::insist;
use crate::replicas::{REPLICAS, with_replicas};
use crate::{SECOND, TELLINGS, assert_stalled, commit};

fn switch(world: &mut World, from: &[u64], to: &[u64]) {
    for (&member, voters) in to.iter().zip(4..) {
        insist(world, to[0], &Change::Promote(MemberId(member)), voters);
    }
    for (&member, voters) in from.iter().zip([5, 4, 3]) {
        insist(world, to[0], &Change::Demote(MemberId(member)), voters);
    }
}

/// As the command does, for five seconds.
fn order_take_over(world: &mut World) {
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
