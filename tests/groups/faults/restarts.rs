//! Promises 1, 3 and 5: any minority may die or be cut off, and the rest go on.

use interlock_tests::{Group, Load, State};

#[test]
fn sales_go_on_without_the_leader_and_one_more_and_both_catch_up() {
    let group = Group::start(5);
    let load = Load::start(&group);
    load.wait_for_commits_on(&group.members(), 20);

    let dead = [group.leader(), group.follower()];
    dead.iter().for_each(|&id| group.kill(id));
    load.wait_for_commits_on(&group.others(&dead), 100);

    dead.iter().for_each(|&id| group.restart(id));
    load.wait_for_commits_on(&dead, 20);
    load.finish(&group);
}

#[test]
fn a_frozen_leader_is_replaced_and_does_no_harm_when_it_wakes() {
    let group = Group::start(3);
    let load = Load::start(&group);
    load.wait_for_commits_on(&group.members(), 20);

    let leader = group.leader();
    group.pause(leader);
    load.wait_for_commits_on(&group.others(&[leader]), 100);

    group.resume(leader);
    load.wait_for_commits_on(&[leader], 20);
    load.finish(&group);
}

#[test]
fn every_acknowledged_commit_survives_the_death_of_all_members() {
    let group = Group::start(3);
    let load = Load::start(&group);
    load.wait_for_commits_on(&group.members(), 50);
    group.members().into_iter().for_each(|id| group.kill(id));
    group.members().into_iter().for_each(|id| group.restart(id));
    load.wait_for_commits_on(&group.members(), 20);
    load.finish(&group);
}

#[test]
fn a_minority_refuses_writes_and_the_majority_takes_them() {
    let group = Group::start(5);
    group.run("CREATE TABLE note (said text PRIMARY KEY); INSERT INTO note VALUES ('before')");
    let minority = [group.leader(), group.follower()];
    let stranded = group.session(minority[0]);
    assert_eq!(stranded.run("SELECT * FROM note"), ["before"]);

    group.partition(&minority);
    minority.iter().for_each(|&id| group.wait_for_state(id, State::Minority));
    stranded.fails("INSERT INTO note VALUES ('minority')", "25006");
    assert_eq!(group.try_session(minority[1]).err().expect("it let a client in").code, "57P03");

    let majority = group.others(&minority);
    group.wait_online(&majority);
    group.session(majority[0]).run("INSERT INTO note VALUES ('majority')");
    assert_eq!(group.local(minority[0]).run("SELECT * FROM note"), ["before"]);

    group.heal();
    group.assert_identical();
    assert_eq!(group.run("SELECT * FROM note ORDER BY 1"), ["before", "majority"]);
}

#[test]
fn a_partition_outlasts_a_restart() {
    let group = Group::start(3);
    group.run("CREATE TABLE note (said text PRIMARY KEY)");
    let exile = group.follower();
    group.partition(&[exile]);
    group.kill(exile);
    group.restart(exile);
    group.run("INSERT INTO note VALUES ('unheard')");
    assert_ne!(group.status(exile).state, State::Online);
    assert_eq!(group.status(exile).leader_id, None);

    group.heal();
    assert_eq!(group.session(exile).run("SELECT * FROM note"), ["unheard"]);
}
