//! All the voters of some membership go back in time, and other members remember what they have lost.

use interlock_consensus::{Change, Waiting};
use interlock_simulation::{Backup, Weather, World};
use interlock_writeset::MemberId;

use crate::replicas::{REPLICAS, with_replicas};
use crate::standby::{order_take_over, switch};
use crate::{SECOND, TELLINGS, commit, group, settle};

fn back_up(world: &mut World, members: &[u64]) -> Vec<(u64, Backup)> {
    world.run_for(SECOND);
    members.iter().map(|&member| (member, world.back_up(member))).collect()
}

fn go_back(world: &mut World, backups: &[(u64, Backup)]) {
    backups.iter().for_each(|(member, _)| world.cut_power(*member));
    world.run_for(2 * SECOND);
    backups.iter().for_each(|(member, backup)| world.restore(*member, backup));
    backups.iter().for_each(|(member, _)| world.start(*member));
}

/// The oracle knows one history, so from here on it follows that of the members that have gone back.
fn go_back_and_commit(world: &mut World, backups: &[(u64, Backup)]) {
    go_back(world, backups);
    let members = Vec::from_iter(backups.iter().map(|it| it.0));
    let longest = members.iter().map(|&it| world.node(it).last_index()).max();
    world.give_up_after(longest.unwrap());
    commit(world, &members);
}

#[test]
fn voters_that_lack_a_replicas_commits_wait_for_a_take_over_or_an_operators_word() {
    for seed in 0..TELLINGS {
        let (mut world, voters) = with_replicas(seed);
        let backups = back_up(&mut world, &voters);
        commit(&mut world, &[&voters[..], &REPLICAS].concat());
        go_back(&mut world, &backups);
        world.run_for(10 * SECOND);
        assert!(matches!(world.status(voters[0]).waiting, Some(Waiting::Replica(_))));

        world.partition(&voters, &REPLICAS);
        world.run_for(20 * SECOND);
        assert!(matches!(world.status(voters[0]).waiting, Some(Waiting::Replica(_))));
        world.heal();

        if seed % 2 == 0 {
            voters.iter().for_each(|&member| world.kill(member));
            order_take_over(&mut world);
            commit(&mut world, &REPLICAS);
        } else {
            world.vouch(&voters);
            commit(&mut world, &voters);
            world.run_for(SECOND);
            assert!(REPLICAS.iter().all(|&it| world.status(it).has_forked));
        }
    }
}

#[test]
fn a_vouch_on_the_shortest_log_gives_up_a_replicas_commits_though_all_disks_are_known_copies() {
    const REPLICA: u64 = 9;
    for (seed, size) in (0..TELLINGS).flat_map(|seed| [3, 5].map(|size| (seed, size))) {
        let (mut world, voters) = group(seed, size, None);
        world.start(REPLICA);
        world.order(voters[0], |node| {
            node.change(Change::AddReplica(MemberId(REPLICA), String::new()))
        });
        let all = [&voters[..], &[REPLICA]].concat();
        commit(&mut world, &all);
        let mut backups = back_up(&mut world, &voters[..1]);
        commit(&mut world, &all);
        backups.extend(back_up(&mut world, &voters[1..]));
        commit(&mut world, &all);
        backups.iter().for_each(|(member, backup)| world.restore(*member, backup));
        world.run_for(2 * SECOND);
        voters.iter().for_each(|&member| world.start(member));
        world.run_for(10 * SECOND);
        assert!(matches!(world.status(voters[0]).waiting, Some(Waiting::Replica(_))));

        world.vouch(&voters);
        commit(&mut world, &voters);
        world.run_for(SECOND);
        assert!(world.status(REPLICA).has_forked);
    }
}

#[test]
fn a_replica_that_was_away_keeps_its_commits_and_follows_no_voters_that_have_lost_them() {
    const REPLICA: u64 = 9;
    for (seed, size) in (0..TELLINGS).flat_map(|seed| [1, 3, 5].map(|size| (seed, size))) {
        let (mut world, voters) = group(seed, size, None);
        world.start(REPLICA);
        world.order(voters[0], |node| {
            node.change(Change::AddReplica(MemberId(REPLICA), String::new()))
        });
        let all = [&voters[..], &[REPLICA]].concat();
        commit(&mut world, &all);
        // Both histories begin with an election from the same term.
        let backups = back_up(&mut world, &voters);
        voters.iter().for_each(|&member| world.kill(member));
        voters.iter().for_each(|&member| world.start(member));
        commit(&mut world, &all);
        world.partition(&voters, &[REPLICA]);
        world.run_for(SECOND);
        let kept = world.applied(REPLICA);

        go_back_and_commit(&mut world, &backups);
        (0..3).for_each(|_| commit(&mut world, &voters));
        world.heal();
        world.run_for(10 * SECOND);
        commit(&mut world, &voters);
        let status = world.status(REPLICA);
        assert!(!status.rivals.is_empty() && !status.has_quorum, "{size}:{}", world.describe());
        assert!(world.has_database(REPLICA) && world.applied(REPLICA) == kept);
    }
}

#[test]
fn an_old_site_that_goes_back_to_before_a_switch_stops_on_contact_and_costs_the_voters_nothing() {
    for seed in 0..TELLINGS {
        let (mut world, old) = with_replicas(seed);
        let backups = back_up(&mut world, &old);
        switch(&mut world, &old, &REPLICAS);
        commit(&mut world, &[&old[..], &REPLICAS].concat());
        world.partition(&old, &REPLICAS);
        world.run_for(SECOND);
        let kept = world.applied(REPLICAS[0]);

        go_back_and_commit(&mut world, &backups);
        world.stop_comparing_histories();
        world.heal();
        world.run_for(20 * SECOND);
        for member in REPLICAS {
            let status = world.status(member);
            assert!(status.has_quorum && world.applied(member) >= kept, "{}", world.describe());
            assert_eq!(world.node(member).membership().voters, REPLICAS.map(MemberId).into());
        }
        assert!(old.iter().all(|&it| !world.status(it).has_quorum && world.has_database(it)));
    }
}

/// Their machines stay up, so each knows that its log is incomplete.
#[test]
fn five_voters_that_are_all_put_back_give_up_no_commit_unasked_if_there_is_a_replica() {
    const REPLICA: u64 = 9;
    for seed in 0..TELLINGS {
        let (mut world, voters) = group(seed, 5, None);
        world.start(REPLICA);
        world.order(voters[0], |node| {
            node.change(Change::AddReplica(MemberId(REPLICA), String::new()))
        });
        let all = [&voters[..], &[REPLICA]].concat();
        commit(&mut world, &all);
        let backups = back_up(&mut world, &voters);
        commit(&mut world, &all);
        world.partition(&voters, &[REPLICA]);
        backups.iter().for_each(|(member, backup)| world.restore(*member, backup));
        voters.iter().for_each(|&member| world.start(member));
        world.run_for(20 * SECOND);
        assert_eq!(world.status(voters[0]).waiting, Some(Waiting::Alone));
        world.vouch(&voters);
        commit(&mut world, &voters);
    }
}

#[test]
fn a_replica_that_has_met_another_history_never_copies_it_without_an_order() {
    const REPLICA: u64 = 9;
    for seed in 0..TELLINGS {
        let mut weather = Weather::calm();
        weather.limits.retention_bytes = 32 << 10;
        let (mut world, voters) = (World::new(seed, 3, weather, None), [1, 2, 3]);
        settle(&mut world, &voters);
        commit(&mut world, &voters);
        world.start(REPLICA);
        world.order(voters[0], |node| {
            node.change(Change::AddReplica(MemberId(REPLICA), String::new()))
        });
        let all = [&voters[..], &[REPLICA]].concat();
        commit(&mut world, &all);
        let backups = back_up(&mut world, &voters);
        commit(&mut world, &all);
        world.partition(&voters, &[REPLICA]);
        world.run_for(SECOND);
        let kept = world.applied(REPLICA);
        go_back_and_commit(&mut world, &backups);
        world.heal();
        assert!(world.run_until(20 * SECOND, |it| !it.status(REPLICA).rivals.is_empty()));

        while voters.iter().any(|&it| world.node(it).base() <= world.node(REPLICA).last_index()) {
            assert!(world.now() < 600 * SECOND, "no log is trimmed:{}", world.describe());
            world.write(voters[0], 4096);
            commit(&mut world, &voters);
            world.run_for(SECOND / 10);
        }
        let leader = world.leader().unwrap();
        for member in [leader, REPLICA] {
            world.kill(member);
            world.start(member);
            world.run_for(10 * SECOND);
            let status = world.status(REPLICA);
            assert!(!status.rivals.is_empty() && !status.has_quorum, "{}", world.describe());
            assert!(world.has_database(REPLICA) && world.applied(REPLICA) <= kept);
        }
        world.fail_database(REPLICA);
        world.run_for(10 * SECOND);
        assert!(world.node(REPLICA).readable() == kept, "{}", world.describe());
    }
}
