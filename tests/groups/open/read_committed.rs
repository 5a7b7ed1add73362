//! Open bugs: read committed.

use interlock_tests::{Group, Session, expect_open};

const TOKENS: &str = "CREATE TABLE token (n int); INSERT INTO token VALUES (1), (1)";

fn start(table: &str) -> (Group, Session, Session) {
    let group = Group::start(3);
    group.superuser(1).run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run(table);
    let (ann, bob) = (group.session(1), group.session(2));
    (group, ann, bob)
}

/// Whether Bob's statement waits for Ann's. In PostgreSQL it does not.
fn waits(table: &str, anns: &str, bobs: &str) -> bool {
    let (_group, ann, bob) = start(table);
    ann.run(&format!("BEGIN; {anns}"));
    let answer = bob.try_run(&format!("SET lock_timeout = '2s'; {bobs}"));
    answer.inspect_err(|error| assert_eq!(error.code, "55P03")).is_err()
}

#[test]
fn an_update_of_a_row_without_any_key_waits_for_key_share() {
    let shows = waits(TOKENS, "SELECT FROM token FOR KEY SHARE", "UPDATE token SET n = 2");
    expect_open("rows-without-a-key-wait-needlessly", shows);
}

#[test]
fn equal_rows_that_are_told_apart_by_their_place_wait_for_each_other() {
    let [first, last] = ["min", "max"].map(|end| {
        format!("SELECT FROM token WHERE ctid = (SELECT {end}(ctid) FROM token) FOR UPDATE")
    });
    expect_open("rows-without-a-key-wait-needlessly", waits(TOKENS, &first, &last));
}

#[test]
fn a_value_of_a_deferred_constraint_is_waited_for_at_once() {
    let insert = "INSERT INTO seat VALUES (1)";
    let table = "CREATE TABLE seat (n int UNIQUE DEFERRABLE INITIALLY DEFERRED)";
    expect_open("unique-values-wait-needlessly", waits(table, insert, &format!("BEGIN; {insert}")));
}

#[test]
fn a_new_value_under_an_unknown_comparison_waits_for_any_other() {
    let table = "CREATE TABLE phrase (words tsvector PRIMARY KEY)";
    let shows = waits(table, "INSERT INTO phrase VALUES ('a')", "INSERT INTO phrase VALUES ('b')");
    expect_open("unique-values-wait-needlessly", shows);
}
