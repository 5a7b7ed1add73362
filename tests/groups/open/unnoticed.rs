//! Losses that no member can notice.

use std::fs;

use interlock_tests::{
    Group, MemberId, Stopped, eventually, expect_limit, expect_open, wait_until,
};

use crate::faults::damaged_databases::{empty_files, serves_after_losing, serves_an_old_idle_page};
use crate::faults::state_transfer::set;

fn railway(members: u64) -> Group {
    let group = Group::start(members);
    group.run("CREATE TABLE booking (seat int PRIMARY KEY)");
    group.assert_identical();
    group
}

/// Member 2 goes back to before a sale that only it and member 1 have, and member 1 is down.
/// Returns the sale's name.
fn forget_a_sale(group: &Group, go_back: fn(&Group, &interlock_tests::LeftBehind)) -> String {
    wait_until("they count", || !group.status(2).suspect && !group.status(3).suspect);
    let left = group.leave_disk_behind(2);
    group.restart(2);
    group.wait_online(&[1, 2, 3]);
    wait_until("it counts again", || !group.status(2).suspect);
    group.kill(3);
    wait_until("the others go on", || {
        [1, 2].iter().all(|&id| group.status(id).leader_id.is_some_and(|it| it != MemberId(3)))
    });
    let session = group.synchronized(1);
    let name =
        session.value("BEGIN; INSERT INTO booking VALUES (1); SELECT interlock.transaction_id()");
    session.run("COMMIT");
    group.kill(1);
    go_back(group, &left);
    [2, 3].into_iter().for_each(|id| group.restart(id));
    name
}

fn resumes_without_the_sale(group: &Group) -> bool {
    group.is_online_before_saying(3, "all members (no word from 1)")
        && group.synchronized(3).number("SELECT count(*) FROM booking") == 0
}

#[test]
fn a_machine_that_goes_back_with_its_memory_loses_a_sale() {
    let group = railway(3);
    // Such a machine need not have rebooted meanwhile, and then it is still in the same generation.
    forget_a_sale(&group, |group, left| {
        let path = group.data_dir(2).join("generations");
        let generations = fs::read(&path).unwrap();
        group.go_back_with_memory_to(left);
        fs::write(path, generations).unwrap();
    });
    expect_open("machine-goes-back-with-its-memory", resumes_without_the_sale(&group));
}

#[test]
fn a_disk_that_is_rolled_back_against_its_setting_loses_a_sale() {
    let group = railway(3);
    forget_a_sale(&group, |group, left| {
        let path = group.data_dir(2).join("generations");
        let generations = fs::read(&path).unwrap();
        group.go_back_to(left);
        // The snapshot is from after member 3 last heard of it.
        fs::write(path, generations).unwrap();
        set(group, 2, "replication.disk_never_rolled_back=true");
    });
    expect_limit("order-gives-up-commits", resumes_without_the_sale(&group));
}

#[test]
fn two_snapshots_from_before_a_group_outgrew_its_size_serve_together() {
    let group = railway(2);
    crate::faults::forming::go_back_to_before_a_third_sold(&group);
    let is_lost = group.is_online_before_saying(1, "before they joined")
        && group.synchronized(1).number("SELECT count(*) FROM booking") == 0;
    expect_open("machine-goes-back-with-its-memory", is_lost);
}

#[test]
fn a_commit_that_a_wrong_vouch_lost_is_not_called_aborted() {
    let group = railway(3);
    let name = forget_a_sale(&group, Group::go_back_to);
    assert!(!group.is_online_before_saying(2, "interlock vouch"));
    group.operate(2, &["vouch"]).succeeds();
    let ask = format!("SELECT interlock.outcome('{name}')");
    // Until the log has passed the name's birth, the group knows that it cannot know.
    let session = group.synchronized(3);
    (2..50).for_each(|seat| drop(session.run(&format!("INSERT INTO booking VALUES ({seat})"))));
    let outcome = eventually(|| group.session(3).try_run(&ask));
    assert_eq!(outcome, ["unknown"]);

    // Names of the new history are judged as ever, once a backend has heard of that.
    wait_until("a new name is called aborted", || {
        let name = session.value("BEGIN; SELECT interlock.transaction_id()");
        session.run("ROLLBACK");
        session.value(&format!("SELECT interlock.outcome('{name}')")) == "aborted"
    });
    let is_lost = session.run("SELECT FROM booking WHERE seat = 1").is_empty();
    expect_limit("order-gives-up-commits", is_lost);
}

/// PostgreSQL changes the old page, and writes it, before the member has looked.
#[test]
fn a_file_that_is_written_over_while_postgres_runs_is_served() {
    let is_served = serves_an_old_idle_page(|group, write| {
        let session = group.backdoor(1);
        let _member = Stopped::new([group.status(1).pid.into()]);
        write();
        session.run("VACUUM (FREEZE) booking");
        session.run("CHECKPOINT");
    });
    expect_limit("file-written-while-postgres-runs", is_served);
}

/// Its columns have fixed widths, so it has no index of long values either.
#[test]
fn a_disk_that_loses_the_note_and_the_rewrite_of_a_table_without_an_index_is_noticed() {
    let change = "DROP TABLE booking; CREATE TABLE booking AS SELECT generate_series(1, 2000) seat";
    expect_open(
        "disk-drops-the-evidence",
        serves_after_losing(empty_files, &["extents"], Some(change)),
    );
}
