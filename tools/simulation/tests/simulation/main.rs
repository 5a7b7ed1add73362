//! A fixed budget of simulation, fuzzing and model checking, and the dangerous cases by name.
//! All times here are simulated.

mod budget;
mod failover;
mod forming;
mod losses;
mod membership;
mod old_disks;
mod reads;
mod replicas;
mod restarts;
mod rollbacks;
mod standby;
mod transfers;

use std::time::Duration;

use interlock_simulation::{Bug, Weather, World};

const SECOND: Duration = Duration::from_secs(1);

/// Each story is told this many times, with other delays and another first leader.
const TELLINGS: u64 = 20;

/// A settled group with a few commits, and its members with the leader first.
fn group(seed: u64, size: u64, bug: Option<Bug>) -> (World, Vec<u64>) {
    let mut world = World::new(seed, size, Weather::calm(), bug);
    let mut members: Vec<u64> = (1..=size).collect();
    settle(&mut world, &members);
    let leader = world.leader().unwrap();
    members.swap(0, leader as usize - 1);
    commit(&mut world, &members);
    (world, members)
}

#[track_caller]
fn settle(world: &mut World, members: &[u64]) {
    let is_settled = |world: &World| {
        world.is_settled(members) && world.leader().is_some_and(|leader| members.contains(&leader))
    };
    assert!(world.run_until(20 * SECOND, is_settled), "never settled:{}", world.describe());
}

/// Writes and reads through each of `members`, and waits until they all have it.
#[track_caller]
fn commit(world: &mut World, members: &[u64]) {
    for &member in members {
        world.write(member, 0);
        world.read(member);
    }
    settle(world, members);
}

/// Shows that `members` neither commit nor answer a read, however long they are given.
#[track_caller]
fn assert_stalled(world: &mut World, members: &[u64]) {
    let before = world.acknowledged();
    world.run_for(SECOND / 10);
    members.iter().for_each(|&member| world.write(member, 0));
    members.iter().for_each(|&member| world.read(member));
    world.run_for(10 * SECOND);
    assert_eq!(world.acknowledged(), before, "they committed:{}", world.describe());
    assert!(
        members.iter().all(|&member| !world.is_idle(member) && !world.status(member).has_quorum)
    );
}
