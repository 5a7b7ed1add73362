//! Open bugs: lock holders.

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw, expect_open};

/// On PostgreSQL, each of Bob's statements would wait for Ann's.
#[test]
fn a_lock_that_a_statement_takes_on_its_own_member_alone_is_held_beside_anothers() {
    let group = Group::start(3);
    group.run("CREATE TABLE series (id int PRIMARY KEY, n int); INSERT INTO series VALUES (1, 0)");
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    bob.run("SET lock_timeout = '100ms'");
    let (row, write) = ("TABLE series FOR UPDATE", "UPDATE series SET n = n");
    let both_hold = |(hers, his): (&str, &str)| {
        ann.run(&format!("BEGIN; {hers}"));
        let both_hold = bob.try_run(&format!("BEGIN; {his}")).is_ok();
        [&ann, &bob].iter().for_each(|it| drop(it.run("ROLLBACK")));
        both_hold
    };
    let pairs = [(row, write), (write, write), ("LOCK series", "TABLE series")];
    expect_open("locks-that-do-not-meet", pairs.into_iter().any(both_hold));
}

/// On PostgreSQL the migration would wait for the clerk.
#[test]
fn a_write_that_is_bound_and_never_executed_lets_a_migration_pass() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (seat int); CREATE TABLE pending (seat int)");
    let (migration, mut clerk) = (group.synchronized(1), Raw::connect(&group.url(2)));
    clerk.query("SET interlock.consistency = synchronized");
    clerk.exchange(&[parse("sale", "INSERT INTO booking VALUES (1)"), Sync]);
    // A backend that has to parse it anew does claim its table, so the first tries may fail.
    let both_commit = |_| {
        clerk.query("BEGIN; INSERT INTO pending VALUES (1)");
        assert!(!clerk.exchange(&[bind("sale"), Sync]).contains("E:"));
        migration.run("BEGIN; LOCK booking; INSERT INTO booking TABLE pending; COMMIT");
        clerk.query("COMMIT").contains("C:COMMIT")
    };
    expect_open("bound-write-leaves-no-claim", (0..50).any(both_commit));
}
