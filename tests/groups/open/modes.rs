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
fn a_withdrawn_password_reads_nothing_on_a_member_that_is_cut_off() {
    let group = railway();
    group.run("CREATE ROLE partner LOGIN PASSWORD 'old'; GRANT SELECT ON train TO partner");
    group.assert_identical();
    group.partition(&[3]);
    group.wait_for_state(3, State::Minority);
    eventually(|| group.try_session(1)?.try_run("ALTER ROLE partner PASSWORD 'new'"));
    let url = group.url_as(3, "partner", "old") + "?options=-c%20interlock.consistency%3Dlocal";
    let reads = || Session::connect(&url).and_then(|it| it.try_run("TABLE train")).is_ok();
    let has_read = interlock_dev::wait_until(interlock_tests::PATIENCE, || Ok(reads())).is_ok();
    expect_open("withdrawn-password-reads", has_read);
}
