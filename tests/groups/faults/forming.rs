//! A group that is short of its size does not resume on disks that may date from before others joined.

use std::fs;

use interlock_tests::{Group, Machine, MemberId, State, copy, wait_until};
use nix::sys::signal::Signal;

const IS_SHORT: &str = "the group is short of its size";

/// The first members of a group that is to have `size`.
fn forming(members: u64, size: &str) -> Group {
    let group = Group::start(members);
    group.operate(1, &["member", "size", size]).succeeds();
    group.run("CREATE TABLE booking (seat int PRIMARY KEY)");
    group.assert_identical();
    group
}

fn bookings(group: &Group, id: u64) -> i64 {
    group.synchronized(id).number("SELECT count(*) FROM booking")
}

fn cut_power_and_restart(group: &Group, members: &[u64]) {
    members.iter().for_each(|&id| group.cut_power(id));
    members.iter().for_each(|&id| group.restart(id));
}

/// The settings go back with the disk, as in a snapshot of the whole machine.
#[test]
fn a_founder_that_goes_back_with_its_settings_waits_for_the_others() {
    let group = forming(1, "5");
    let left = group.leave_disk_behind(1);
    group.restart(1);
    if !group.is_online_before_saying(1, "vouch") {
        group.operate(1, &["vouch"]).succeeds();
    }
    group.wait_online(&[1]);
    group.dev().add_member().unwrap();
    wait_until("it votes", || group.status(2).voters.contains(&MemberId(2)));
    group.synchronized(2).run("INSERT INTO booking VALUES (1)");
    group.kill(2);
    group.go_back_to(&left);
    group.dev().set(MemberId(1), &"peers.seeds=[]".parse().unwrap()).unwrap();
    group.restart(1);
    assert!(!group.is_online_before_saying(1, IS_SHORT));
    group.restart(2);
    group.assert_identical();
    assert_eq!(bookings(&group, 1), 1);
}

/// A third member joins, sells a seat and dies. The first two start on their disks from before it came.
pub fn go_back_to_before_a_third_sold(group: &Group) {
    let left = [1, 2].map(|id| group.leave_disk_behind(id));
    [1, 2].into_iter().for_each(|id| group.restart(id));
    if !group.is_online_before_saying(1, "vouch") {
        group.operate(1, &["vouch"]).succeeds();
    }
    group.wait_online(&[1, 2]);
    group.dev().add_member().unwrap();
    wait_until("it votes", || group.status(3).voters.contains(&MemberId(3)));
    group.synchronized(3).run("INSERT INTO booking VALUES (1)");
    group.kill(3);
    left.iter().for_each(|left| group.go_back_to(left));
    [1, 2].into_iter().for_each(|id| group.restart(id));
}

#[test]
fn two_snapshots_from_when_the_group_had_two_members_wait_for_the_others() {
    let group = forming(2, "3");
    go_back_to_before_a_third_sold(&group);
    assert!([1, 2].into_iter().all(|id| !group.is_online_before_saying(id, IS_SHORT)));
    group.restart(3);
    group.assert_identical();
    assert_eq!(bookings(&group, 1), 1);
}

#[test]
fn a_short_group_warns_and_waits_after_a_power_cut_until_it_is_told_its_size() {
    let (group, all) = (forming(3, "5"), [1, 2, 3]);
    let warning = "the group has 3 of its 5 members";
    assert!(group.operate(2, &["status"]).succeeds().contains(warning));
    all.into_iter().for_each(|id| group.kill(id));
    all.into_iter().for_each(|id| group.restart(id));
    group.wait_online(&all);

    cut_power_and_restart(&group, &all);
    assert!(!group.is_online_before_saying(2, IS_SHORT));
    group.operate(2, &["vouch"]).succeeds();
    group.wait_online(&all);

    for size in ["0", "17"] {
        group.operate(2, &["member", "size", size]).fails_with("1 to 16 members");
    }
    group.operate(2, &["member", "size", "3"]).succeeds();
    group.synchronized(1).run("INSERT INTO booking VALUES (1)");
    group.assert_identical();
    assert!(!group.operate(2, &["status"]).succeeds().contains("of its"));
    cut_power_and_restart(&group, &all);
    group.wait_online(&all);
    assert_eq!(bookings(&group, 3), 1);
}

#[test]
fn the_only_survivor_of_a_forced_recovery_is_short_of_the_size_that_its_group_had() {
    let group = Group::start(3);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    group.operate(1, &["recover", "--survivors", "1", "--accept-loss"]).succeeds();
    group.dev().set(MemberId(1), &"peers.seeds=[]".parse().unwrap()).unwrap();
    group.restart(1);
    group.wait_online(&[1]);
    wait_until("the recovery is logged", || !group.data_dir(1).join("log/survivors").exists());
    assert!(group.status(1).warning.unwrap().contains("1 of its 3 members"));
    cut_power_and_restart(&group, &[1]);
    assert!(!group.is_online_before_saying(1, IS_SHORT));
}

fn wait_for_an_operator(machine: &Machine) {
    wait_until("it asks for an operator", || {
        let Ok(status) = machine.admin().status() else { return false };
        assert_ne!(status.state, State::Online);
        status.reason.is_some_and(|reason| reason.contains(IS_SHORT))
    });
}

#[test]
fn a_group_is_founded_for_five_members_and_its_founder_resumes_alone_only_on_an_order() {
    let mut founder = Machine::bare();
    founder.init_any_size(&["--members", "0"]).fails_with("1 to 16 members");
    assert!(founder.init_any_size(&[]).succeeds().contains("Until it has 5 members"));
    // Without a witness, each restart is like a reboot.
    founder.edit("#runtime_dir = \"/run/interlock\"", "runtime_dir = \"/nonexistent\"");
    founder.start();
    founder.wait_for_state(State::Online);
    assert!(founder.interlock(&["status"]).succeeds().contains("1 of its 5 members"));
    founder.end(Signal::SIGTERM);
    founder.start();
    wait_for_an_operator(&founder);
    founder.interlock(&["vouch"]).succeeds();
    founder.wait_for_state(State::Online);

    let newcomers = [(); 2].map(|()| Machine::bare());
    let add = |id: usize| {
        let (address, file) = (newcomers[id - 2].peer_address(), format!("{id}.invitation"));
        let id = id.to_string();
        founder.interlock(&["member", "add", &id, "--address", &address, "--invitation", &file])
    };
    assert!(add(2).succeeds().contains("The group has 2 of its 5 members"));
    founder.interlock(&["member", "size", "2"]).succeeds();
    assert!(add(3).succeeds().contains("Delete the snapshots"));
}

/// Such is an image of a machine that was made after `init`.
#[test]
fn a_founder_that_is_first_started_in_another_boot_waits_for_an_operator() {
    let mut founder = Machine::bare();
    founder.init_any_size(&[]).succeeds();
    let boot = founder.data_dir().join("log/founded");
    assert!(boot.exists());
    fs::write(boot, "00000000-0000-4000-8000-000000000000\n").unwrap();
    founder.start();
    wait_for_an_operator(&founder);
}

/// Such is a container that goes back to its image, on a host that has not rebooted.
#[test]
fn a_founder_whose_log_goes_back_to_before_its_first_start_waits_for_an_operator() {
    let mut founder = Machine::bare();
    founder.init_any_size(&[]).succeeds();
    let (data, snapshot) = (founder.data_dir(), founder.path("snapshot"));
    copy(&data.join("log"), &snapshot);
    founder.start();
    founder.wait_for_state(State::Online);
    founder.end(Signal::SIGTERM);

    // The database stays, since a member would know a copy of that.
    fs::remove_dir_all(data.join("log")).unwrap();
    fs::rename(snapshot, data.join("log")).unwrap();
    for later in ["receipt", "generations", "certifier/checkpoint"] {
        let _ = fs::remove_file(data.join(later));
    }
    founder.start();
    wait_until("it serves, or asks for an operator", || {
        founder.admin().status().is_ok_and(|status| {
            assert_ne!(status.state, State::Online);
            format!("{:?}", status.reason).contains("vouch")
        })
    });
}
