//! Promise 1, when a real member's write or flush of the log ends in an I/O error.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use interlock_dev::{Disk, DiskFailure, Rig};
use interlock_tests::{Group, Load, MemberId, State, eventually, wait_until};

fn set_failure(group: &Group, id: u64, failure: Option<DiskFailure>) {
    group.dev().set_disk(MemberId(id), Disk { failure, ..Disk::default() }).unwrap();
}

fn wait_for_stop(group: &Group, id: u64) {
    wait_until(&format!("member {id} has stopped, and blames its disk"), || {
        let status = group.status(id);
        status.state == State::Stopped
            && status.reason.is_some_and(|reason| reason.contains("Input/output error"))
    });
}

/// With the third member cut off, a commit needs the failing disk.
fn nothing_is_acknowledged_on_its_word(group: &Group, failing: u64, failure: DiskFailure) {
    let leader = group.leader();
    let absent = group.others(&[leader, failing])[0];
    let sound = group.others(&[absent, failing])[0];
    let session = group.session(sound);
    group.partition(&[absent]);
    session.run("INSERT INTO sale VALUES (true)");

    set_failure(group, failing, Some(failure));
    let error = session.try_run("INSERT INTO sale VALUES (false)").expect_err("acknowledged");
    assert!(["08007", "25006"].contains(&&*error.code), "{error:?}");
    wait_for_stop(group, failing);

    group.heal();
    set_failure(group, failing, None);
    group.wait_online(&group.members());
    // The commit that went unanswered may still be on its way. It is not behind this one.
    eventually(|| group.try_session(sound)?.try_run("INSERT INTO sale DEFAULT VALUES"));
    group.assert_identical();
}

fn the_others_go_on_and_it_comes_back(group: &Group, failing: u64, failure: DiskFailure) {
    let load = Load::start(group);
    load.wait_for_commits_on(&group.members(), 10);
    set_failure(group, failing, Some(failure));
    wait_for_stop(group, failing);
    load.wait_for_commits_on(&group.others(&[failing]), 10);
    assert_eq!(group.try_session(failing).err().expect("it let a client in").code, "57P03");

    set_failure(group, failing, None);
    load.wait_for_commits_on(&[failing], 10);
    load.finish(group);
}

fn the_log_fails(failure: DiskFailure) {
    let group = Group::start_rigged(3, &[Rig::Disks]);
    group.run("CREATE TABLE sale (is_acknowledged bool)");
    for role in [Group::follower, Group::leader] {
        nothing_is_acknowledged_on_its_word(&group, role(&group), failure);
        the_others_go_on_and_it_comes_back(&group, role(&group), failure);
    }
    assert_eq!(group.run("SELECT count(*) FROM sale WHERE is_acknowledged"), ["2"]);
}

#[test]
fn a_member_whose_flush_fails_stops_and_comes_back_right() {
    the_log_fails(DiskFailure::Flushes);
}

#[test]
fn a_member_whose_write_fails_stops_and_comes_back_right() {
    the_log_fails(DiskFailure::Writes);
}

#[test]
fn sales_go_on_beside_a_dead_member_once_the_failing_disk_works_again() {
    let group = Group::start_rigged(3, &[Rig::Disks]);
    group.run("CREATE TABLE sale ()");
    let sell = || group.try_session(1)?.try_run("INSERT INTO sale DEFAULT VALUES");
    wait_until("none is a suspect", || (1..=3).all(|id| !group.status(id).suspect));
    group.kill(3);
    for failure in [DiskFailure::Flushes, DiskFailure::Writes] {
        eventually(sell);
        set_failure(&group, 2, Some(failure));
        sell().expect_err("acknowledged");
        wait_for_stop(&group, 2);
        set_failure(&group, 2, None);
    }
    eventually(sell);
    group.assert_identical_on(&[1, 2]);
}

#[test]
fn a_log_on_a_volume_of_its_own_fails_too() {
    let volume = interlock_tests::scratch_dir();
    let setting = format!("log_dir={}", volume.path().display());
    let group = Group::found(1, &[&setting], &[Rig::Disks]);
    set_failure(&group, 1, Some(DiskFailure::Writes));
    let _change = group.try_session(1).map(|it| it.try_run("CREATE TABLE sale ()"));
    wait_for_stop(&group, 1);
}

#[test]
fn a_member_fetches_the_part_of_its_log_that_lies_in_a_bad_block() {
    let group = Group::start_rigged(3, &[Rig::Disks]);
    group.run("CREATE TABLE sale (note text)");
    (0..10).for_each(|_| _ = group.session(3).run("INSERT INTO sale VALUES (repeat('x', 1000))"));
    group.kill(3);
    let files =
        std::fs::read_dir(group.data_dir(3).join("log")).unwrap().map(|it| it.unwrap().path());
    for segment in files.filter(|it| it.extension().is_some_and(|it| it == "log")) {
        std::fs::set_permissions(segment, PermissionsExt::from_mode(0o1600)).unwrap();
    }
    set_failure(&group, 3, Some(DiskFailure::Block));
    group.restart(3);
    group.assert_identical();
}

/// Member 3 loses its power, and cannot then read a block of this file.
fn a_database_has_a_bad_block(file: fn(&Group) -> PathBuf) {
    let group = Group::start_rigged(3, &[Rig::Disks]);
    group.run("CREATE TABLE sale AS SELECT generate_series(1, 1000) id");
    group.assert_identical();
    group.backdoor(3).run("SELECT pg_switch_wal(); CHECKPOINT");
    group.session(3).run("UPDATE sale SET id = -id");
    group.backdoor(3).run("SELECT pg_switch_wal()");
    let file = file(&group);
    group.cut_power(3);
    std::fs::set_permissions(file, PermissionsExt::from_mode(0o1600)).unwrap();
    set_failure(&group, 3, Some(DiskFailure::Block));
    group.restart(3);
    group.assert_identical();
    assert!(group.log(3).contains("the disk has a bad block"), "{}", group.log(3));
}

#[test]
fn a_member_fetches_the_database_if_its_wal_has_a_bad_block_after_a_crash() {
    a_database_has_a_bad_block(|group| {
        let redo = "SELECT redo_wal_file FROM pg_control_checkpoint()";
        group.data_dir(3).join("pg/pg_wal").join(group.backdoor(3).value(redo))
    });
}

#[test]
fn a_member_fetches_the_database_if_a_table_has_a_bad_block_after_a_crash() {
    a_database_has_a_bad_block(|group| group.table_file(3, "sale"));
}

#[test]
fn a_log_that_cannot_be_read_at_all_for_a_while_is_not_given_up() {
    let group = Group::start_rigged(3, &[Rig::Disks]);
    group.run("CREATE TABLE sale AS SELECT 1 id");
    group.members().into_iter().for_each(|id| group.kill(id));
    for id in group.members() {
        set_failure(&group, id, Some(DiskFailure::Reads));
        group.restart(id);
        wait_for_stop(&group, id);
    }
    group.members().into_iter().for_each(|id| set_failure(&group, id, None));
    group.assert_identical();
    assert_eq!(group.run("TABLE sale"), ["1"]);
}
