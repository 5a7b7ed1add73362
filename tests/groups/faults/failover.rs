//! The group goes on through awkward failures, and a client can learn what became of its commit.

use interlock_tests::{Group, Ordeal, State, eventually, wait_until};
use interlock_verify::Fault;

/// The leader, then the others.
fn leader_first(group: &Group) -> Vec<u64> {
    let leader = group.leader();
    [vec![leader], group.others(&[leader])].concat()
}

#[test]
fn nine_members_go_on_with_four_down_and_stop_with_five() {
    let group = Group::start(9);
    let mut ordeal = Ordeal::start(&group);
    let members = leader_first(&group);
    ordeal.strike(Fault::Kill(members[..4].to_vec()));
    ordeal.await_writes(&members[4..]);

    group.pause(members[4]);
    ordeal.expect_standstill("five of nine are down");
    group.resume(members[4]);
    ordeal.await_writes(&members[4..]);

    members[..4].iter().for_each(|&id| group.restart(id));
    ordeal.finish();
}

#[test]
fn five_members_go_on_with_the_leader_frozen_and_another_dead() {
    let group = Group::start(5);
    let mut ordeal = Ordeal::start(&group);
    let members = leader_first(&group);
    ordeal.endure(Fault::Kill(vec![members[1]]).and(Fault::Pause(vec![members[0]])));
    ordeal.finish();
}

#[test]
fn the_group_goes_on_through_one_way_partitions() {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    ordeal.endure(Fault::Deafen(group.leader()));
    ordeal.endure(Fault::Mute(group.leader()));
    ordeal.endure(Fault::Deafen(group.follower()));
    ordeal.endure(Fault::Mute(group.follower()));
    ordeal.finish();
}

#[test]
fn the_group_goes_on_through_partial_partitions() {
    let group = Group::start(5);
    let mut ordeal = Ordeal::start(&group);

    // The leader keeps one follower, who could help the others elect but still hears it.
    let members = leader_first(&group);
    ordeal.endure(Fault::Sever(vec![members[0]], members[2..].to_vec()));

    // Two overlapping majorities.
    let members = leader_first(&group);
    ordeal.endure(Fault::Sever(members[..2].to_vec(), members[3..].to_vec()));

    // Only one follower can lead.
    ordeal.endure(Fault::Star(group.follower()));
    ordeal.finish();
}

#[test]
fn a_flapping_member_does_not_unseat_the_leader() {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    let (leader, flapper) = (group.leader(), group.follower());
    let term = group.status(leader).term;
    for die in [Group::cut_power, Group::kill, Group::cut_power] {
        ordeal.begin_fault();
        group.partition(&[flapper]);
        group.wait_for_state(flapper, State::Minority);
        group.heal();
        ordeal.await_recovery();

        ordeal.begin_fault();
        die(&group, flapper);
        group.restart(flapper);
        ordeal.await_recovery();
    }
    assert_eq!((group.leader(), group.status(leader).term), (leader, term));
    ordeal.finish();
}

const BOOKINGS: &str = "CREATE TABLE booking (passenger text PRIMARY KEY)";
const BOOK: &str = "BEGIN; INSERT INTO booking VALUES ('ann'); SELECT interlock.transaction_id()";

fn outcome(group: &Group, member: u64, id: &str) -> String {
    let question = format!("SELECT interlock.outcome('{id}')");
    eventually(|| group.try_session(member)?.try_run(&question)).concat()
}

#[test]
fn a_commit_whose_answer_was_lost_is_known_to_every_member() {
    let group = Group::start(3);
    group.run(BOOKINGS);
    let (origin, witness) = (group.leader(), group.follower());
    let ann = group.session(origin);
    let id = ann.value(BOOK);
    let _never_read = ann.send("COMMIT");
    wait_until("the booking is made", || group.session(witness).run("TABLE booking") == ["ann"]);

    group.wipe(origin);
    assert_eq!(outcome(&group, witness, &id), "committed");
    group.restart(origin);
    assert_eq!(outcome(&group, origin, &id), "committed");
}

#[test]
fn a_commit_that_was_called_aborted_stays_so_when_it_arrives_at_last() {
    let group = Group::start(3);
    group.run(BOOKINGS);
    let (origin, witness) = (group.follower(), group.leader());
    let ann = group.session(origin);
    let id = ann.value(BOOK);

    // The member wakes to find the COMMIT waiting, and has no reason not to propose it.
    group.pause(origin);
    let commit = ann.send("COMMIT");
    assert_eq!(outcome(&group, witness, &id), "aborted");
    group.resume(origin);

    commit.wait().expect_err("it committed after all");
    for member in group.members() {
        assert_eq!(outcome(&group, member, &id), "aborted");
        assert_eq!(group.synchronized(member).number("SELECT count(*) FROM booking"), 0);
    }
}
