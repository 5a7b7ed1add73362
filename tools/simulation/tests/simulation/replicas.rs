//! Members that follow the log, and count for nothing.

use interlock_consensus::{Change, VouchError};
use interlock_simulation::World;
use interlock_writeset::MemberId;

use crate::membership::insist;
use crate::{SECOND, TELLINGS, assert_stalled, commit, group};

pub const REPLICAS: [u64; 3] = [4, 5, 6];

/// Three voters with the leader first, and the [`REPLICAS`].
pub fn with_replicas(seed: u64) -> (World, Vec<u64>) {
    let (mut world, voters) = group(seed, 3, None);
    for replica in REPLICAS {
        world.start(replica);
        let change = Change::AddReplica(MemberId(replica), String::new());
        world.order(voters[0], |node| node.change(change));
        commit(&mut world, &[&voters[..], &[replica]].concat());
    }
    (world, voters)
}

#[test]
fn replicas_neither_complete_a_majority_nor_are_needed_for_one() {
    for seed in 0..TELLINGS {
        let (mut world, voters) = with_replicas(seed);
        world.run_for(10 * SECOND);
        assert_eq!(world.node(voters[0]).membership().voters.len(), 3);

        let side = [&voters[..1], &REPLICAS].concat();
        world.partition(&side, &voters[1..]);
        commit(&mut world, &voters[1..]);
        assert_stalled(&mut world, &side);
        world.heal();
        commit(&mut world, &[&voters[..], &REPLICAS].concat());
    }
}

#[test]
fn a_power_cut_on_all_members_is_over_without_the_replicas() {
    for seed in 0..TELLINGS {
        let (mut world, voters) = with_replicas(seed);
        voters.iter().chain(&REPLICAS).for_each(|&member| world.cut_power(member));
        voters.iter().for_each(|&member| world.start(member));
        commit(&mut world, &voters);
    }
}

#[test]
fn a_replica_takes_no_part_in_vouching() {
    for seed in 0..TELLINGS {
        let (mut world, voters) = with_replicas(seed);
        world.cut_power(REPLICAS[0]);
        world.cut(&[REPLICAS[0]], &voters);
        world.start(REPLICAS[0]);
        world.run_for(SECOND);
        let term = world.status(voters[0]).term;
        world.order(REPLICAS[0], |node| assert_eq!(node.vouch(), Err(VouchError::Replica)));
        world.heal();
        commit(&mut world, &[&voters[..], &REPLICAS].concat());
        assert_eq!(world.status(voters[0]).term, term);
    }
}

#[test]
fn a_replica_is_promoted_if_it_is_far_and_not_if_it_is_dead() {
    for seed in 0..TELLINGS {
        let (mut world, voters) = with_replicas(seed);
        world.kill(REPLICAS[1]);
        world.run_for(SECOND);
        world.order(voters[0], |node| node.change(Change::Promote(MemberId(REPLICAS[1]))));
        commit(&mut world, &voters);
        assert_eq!(world.node(voters[0]).membership().replicas.len(), 3);

        // The log moves on several times during its round trip.
        world.set_delay(REPLICAS[0], SECOND / 6);
        insist(&mut world, voters[0], &Change::Promote(MemberId(REPLICAS[0])), 4);
        world.kill(voters[0]);
        commit(&mut world, &[voters[1], voters[2], REPLICAS[0]]);
    }
}
