//! Open bugs: lock holders.

use interlock_tests::{Group, expect_open};

/// On PostgreSQL, each of Bob's locks would wait for Ann's.
#[test]
fn locks_that_do_not_meet_in_the_group_are_held_at_once() {
    let group = Group::start(3);
    group.run("CREATE TABLE series (id int PRIMARY KEY, n int); INSERT INTO series VALUES (1, 0)");
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    bob.run("SET lock_timeout = '100ms'");
    let (row, table) = ("TABLE series FOR UPDATE", "LOCK series IN EXCLUSIVE MODE");
    let read_only = format!("SET TRANSACTION READ ONLY; {table}");
    let both_hold = |(hers, his): (&str, &str)| {
        ann.run(&format!("BEGIN; {hers}"));
        let both_hold = bob.try_run(&format!("BEGIN; {his}")).is_ok();
        [&ann, &bob].iter().for_each(|it| drop(it.run("ROLLBACK")));
        both_hold
    };
    let pairs = [(table, row), (row, "UPDATE series SET n = n"), (&read_only, &read_only)];
    expect_open("locks-that-do-not-meet", pairs.into_iter().any(both_hold));
}

/// On PostgreSQL, Ann would not get the seat, and Bob would.
#[test]
fn a_row_that_a_transaction_refers_to_is_taken_from_it_and_skipped() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1);
         CREATE TABLE booking (seat int REFERENCES seat)",
    );
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    let take = "SELECT id FROM seat FOR UPDATE SKIP LOCKED";
    bob.run("BEGIN; INSERT INTO booking VALUES (1)");
    ann.run(&format!("BEGIN; {take}"));
    expect_open("skip-locked-skips-a-row-it-refers-to", bob.run(take).is_empty());
}
