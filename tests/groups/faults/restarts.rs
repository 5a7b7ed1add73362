//! Promises 1, 3 and 5: any minority may die or be cut off, and the rest go on.

use interlock_dev::{Link, Rig};
use interlock_tests::{
    Death, Group, Load, MemberId, Ordeal, State, interlock, wait_until, with_and_without_a_reboot,
};
use interlock_verify::Fault;

#[test]
fn sales_go_on_without_the_leader_and_one_more_and_both_catch_up() {
    let group = Group::start(5);
    let load = Load::start(&group);
    load.wait_for_commits_on(&group.members(), 20);

    let dead = [group.leader(), group.follower()];
    dead.iter().for_each(|&id| group.cut_power(id));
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
    group.members().into_iter().for_each(|id| group.cut_power(id));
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

fn a_partition_outlasts_a_restart(die: Death) {
    let group = Group::start(3);
    group.run("CREATE TABLE note (said text PRIMARY KEY)");
    let exile = group.follower();
    group.partition(&[exile]);
    die(&group, exile);
    group.restart(exile);
    group.run("INSERT INTO note VALUES ('unheard')");
    assert_ne!(group.status(exile).state, State::Online);
    assert_eq!(group.status(exile).leader_id, None);

    group.heal();
    assert_eq!(group.session(exile).run("SELECT * FROM note"), ["unheard"]);
}
with_and_without_a_reboot!(a_partition_outlasts_a_restart);

#[test]
fn an_election_that_needs_a_member_behind_a_slow_link_completes() {
    let group = Group::start_rigged(3, &[Rig::Links]);
    group.run("CREATE TABLE note (said text)");
    let (leader, slow) = (group.leader(), group.follower());
    let fast = group.others(&[leader, slow])[0];
    group.dev().set_link(MemberId(slow), Link { delay_ms: 300, ..Link::default() }).unwrap();
    group.cut_power(leader);
    group.restart(leader);
    wait_until("it is cleared", || group.state(leader) == Some(State::Online));
    group.session(fast).run("INSERT INTO note VALUES ('elected')");
}

#[test]
fn a_bare_majority_goes_on_after_stops_and_crashes_without_a_reboot() {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    ordeal.await_writes(&group.members());
    ordeal.strike(Fault::Kill(vec![3]));
    for fault in [Fault::Stop(vec![1]), Fault::Crash(vec![2]), Fault::Crash(vec![1, 2])] {
        ordeal.await_writes(&[1, 2]);
        ordeal.strike(fault);
        [1, 2].into_iter().for_each(|id| group.restart(id));
        group.wait_online(&[1, 2]);
    }
    ordeal.await_writes(&[1, 2]);
    group.restart(3);
    ordeal.finish();
}

#[test]
fn a_majority_whose_disks_are_never_rolled_back_goes_on_after_a_power_cut() {
    let group = Group::start(3);
    let setting = "replication.disk_never_rolled_back=true".parse().unwrap();
    let mut ordeal = Ordeal::start(&group);
    ordeal.await_writes(&group.members());
    ordeal.strike(Fault::Kill(group.members()));
    for id in [1, 2] {
        group.dev().set(MemberId(id), &setting).unwrap();
        group.restart(id);
    }
    group.wait_online(&[1, 2]);
    ordeal.await_writes(&[1, 2]);
    group.restart(3);
    ordeal.finish();
}

#[test]
fn a_stop_that_would_stop_the_group_is_warned_of() {
    let group = Group::start(3);
    let config = group.dev().config_path(MemberId(1));
    let ask = |verb| interlock(&[verb, "--config", config.to_str().unwrap()]);
    wait_until("it can be spared", || ask("can-stop").code == Some(0));

    group.kill(3);
    group.run("CREATE TABLE note (said text)");
    ask("can-stop").fails_with("out of reach or suspect: 3");
    wait_until("the status warns", || ask("status").stdout.contains("stopping any of 1, 2"));
    group.stop(1);
    assert!(group.log(1).contains("without member 1, only 1 of 3 members vote"));
}

#[test]
fn a_member_whose_log_volume_is_emptied_while_it_runs_comes_back_by_itself() {
    let volume = interlock_tests::scratch_dir();
    let group = Group::start_with(3, &[&format!("log_dir={}", volume.path().display())]);
    group.run("CREATE TABLE t (filler text)");
    let id = group.follower();
    let log = std::fs::canonicalize(group.data_dir(id).join("log")).unwrap();
    wait_until("the log is gone", || std::fs::remove_dir_all(&log).is_ok());
    // It notices when it needs another file.
    let writer = group.session(group.others(&[id])[0]);
    wait_until("it has noticed", || {
        let _ =
            writer.try_run("INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 200)");
        group.log(id).contains("leaving the group's agreement")
    });
    wait_until("it has a log again", || log.exists());
    group.wait_online(&[id]);
    group.assert_identical();
}

/// Under its new retention it has read too little for a checkpoint, and must go by its last.
#[test]
fn a_log_is_trimmed_at_once_when_its_retention_is_lowered() {
    let group = Group::start_with(1, &["replication.log_retention=16MB"]);
    group.run("CREATE TABLE t (filler text)");
    let checkpoint = group.data_dir(1).join("certifier/checkpoint");
    let write = "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 100)";
    let taken = std::fs::read(&checkpoint).ok();
    wait_until("it has taken a checkpoint", || {
        group.run(write);
        std::fs::read(&checkpoint).ok() != taken
    });
    let log = group.status(1).log;
    group.stop(1);
    let lower = format!("replication.log_retention={}MB", (log.size_bytes >> 20) / 2);
    group.dev().set(MemberId(1), &lower.parse().unwrap()).unwrap();
    group.restart(1);
    group.wait_online(&[1]);
    wait_until("it has trimmed its log", || group.status(1).log.base > log.base);
}

#[test]
fn the_log_may_have_a_volume_of_its_own_and_lose_it() {
    let volume = interlock_tests::scratch_dir();
    let group = Group::start_with(3, &[&format!("log_dir={}", volume.path().display())]);
    group.run("CREATE TABLE t AS SELECT 1 n");
    let log = std::fs::canonicalize(group.data_dir(3).join("log")).unwrap();
    assert!(log.starts_with(volume.path().canonicalize().unwrap()));
    assert_eq!(std::fs::read_dir(volume.path()).unwrap().count(), 3);

    group.stop(3);
    std::fs::remove_dir_all(&log).unwrap();
    group.session(1).run("INSERT INTO t VALUES (2)");
    group.restart(3);
    group.wait_online(&[3]);
    assert_eq!(group.synchronized(3).run("SELECT sum(n) FROM t"), ["3"]);
    group.assert_identical();
}

#[test]
fn a_member_cannot_stop_while_the_others_reach_each_other_only_through_it() {
    let group = Group::start(3);
    let can_stop = || super::voiding::command(&group, 1, &["can-stop"]);
    wait_until("it can be spared", || can_stop().code == Some(0));
    group.dev().cut(&[(MemberId(2), MemberId(3))]).unwrap();
    wait_until("it names the links", || can_stop().stderr.contains("links are down"));
    group.heal();
    wait_until("it can be spared again", || can_stop().code == Some(0));
}
