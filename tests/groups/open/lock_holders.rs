//! Open bugs: lock holders.

use interlock_tests::requests::{Sync, bind, describe, parse};
use interlock_tests::{Group, Raw, expect_open};

/// On PostgreSQL, each of Bob's statements would wait for Ann's.
#[test]
fn a_lock_that_a_statement_takes_on_its_own_member_alone_is_held_beside_anothers() {
    let group = Group::start(3);
    group.run("CREATE TABLE series (id int PRIMARY KEY, n int); INSERT INTO series VALUES (1, 0)");
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    bob.run("SET lock_timeout = '100ms'");
    let both_hold = |(hers, his): (&str, &str)| {
        ann.run(&format!("BEGIN; {hers}"));
        let both_hold = bob.try_run(&format!("BEGIN; {his}")).is_ok();
        [&ann, &bob].iter().for_each(|it| drop(it.run("ROLLBACK")));
        both_hold
    };
    let local_query = "SET LOCAL interlock.consistency = local; TABLE series";
    expect_open("locks-that-do-not-meet", both_hold(("LOCK series", local_query)));
}

/// On PostgreSQL the migration would wait for the lock of the Describe, and see the sale.
#[test]
fn a_described_parent_is_not_held_by_a_sale_that_writes_its_partition() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE trip (seat int) PARTITION BY LIST (seat); CREATE TABLE pending ();
         CREATE TABLE trip_1 PARTITION OF trip FOR VALUES IN (1); CREATE TABLE copied (sales int)",
    );
    let mut clerk = Raw::connect(&group.url(2));
    // A temporary table keeps the session on the backend that has cached its statement.
    clerk.query("CREATE TEMP TABLE own ()");
    clerk.exchange(&[parse("it", "TABLE trip"), bind("it"), Sync]);
    clerk.query("BEGIN");
    clerk.exchange(&[describe("it"), Sync]);
    clerk.query("INSERT INTO trip_1 VALUES (1); INSERT INTO pending DEFAULT VALUES");
    let migration =
        "BEGIN; LOCK ONLY trip; INSERT INTO copied SELECT count(*) FROM pending; COMMIT";
    group.synchronized(1).run(migration);
    group.synchronized(2).run("SELECT");
    expect_open("described-parent-leaves-no-claim", clerk.query("COMMIT") == "C:COMMIT, Z:I");
}
