//! What is lost by a mode that gives up a promise, and by a fault at a `COMMIT`.

use interlock_tests::{Group, Session, State, eventually, expect_limit, expect_open};

use crate::transactions::snapshots::{PATIENT, set_locking};

const COUNT: &str = "UPDATE train SET sold = sold + 1 RETURNING sold";

fn railway() -> Group {
    let group = Group::start_with(3, &[PATIENT]);
    group.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0)");
    group.assert_identical();
    group
}

#[test]
fn a_commit_outlasts_its_members_loss_of_the_majority() {
    let group = railway();
    let ann = group.session(3);
    ann.run(&format!("BEGIN; {COUNT}"));
    group.partition(&[3]);
    group.wait_for_state(3, State::Minority);
    expect_open("failed-commit-passes-for-a-sale", ann.try_run("COMMIT").is_err());
}

#[test]
fn an_optimistic_write_keeps_others_from_its_row() {
    let group = railway();
    let ann = group.optimistic(1);
    ann.run(&format!("BEGIN; {COUNT}"));
    let free = group.session(2).run("SELECT id FROM train FOR UPDATE SKIP LOCKED");
    expect_limit("optimistic-write-guards-nothing", free == ["1"]);
}

#[test]
fn with_locking_on_a_stale_save_overwrites_no_sale() {
    let group = railway();
    set_locking(&group, "on");
    let (ann, bob) = (group.session(1), group.session(2));
    let sold = ann.number("BEGIN; SELECT sold FROM train");
    bob.run(COUNT);
    let saved = ann.try_run(&format!("UPDATE train SET sold = {}; COMMIT", sold + 1));
    expect_limit("locking-mode-overwrites-a-sale", saved.is_ok());
}

#[test]
fn a_local_reader_does_not_go_back_in_time_when_it_fails_over() {
    let group = railway();
    let elsewhere = group.local(3);
    group.partition(&[3]);
    group.wait_for_state(3, State::Minority);
    eventually(|| group.try_session(1)?.try_run(COUNT));
    expect_limit("stale-reader-misses-a-sale", elsewhere.number("SELECT sold FROM train") == 0);
}

#[test]
fn a_local_read_goes_by_no_revoked_right() {
    let group = Group::start(3);
    group.superuser(1).run(
        "CREATE ROLE clerk LOGIN PASSWORD 'p'; CREATE TABLE refund (id int); GRANT SELECT ON refund TO clerk",
    );
    let clerk = eventually(|| Session::connect(&group.url_as(3, "clerk", "p")));
    clerk.run("TABLE refund; SET interlock.consistency = local");
    group.partition(&[3]);
    group.wait_for_state(3, State::Minority);
    eventually(|| group.superuser(1).try_run("REVOKE SELECT ON refund FROM clerk"));
    expect_open("stale-read-goes-by-a-revoked-right", clerk.try_run("TABLE refund").is_ok());
}
