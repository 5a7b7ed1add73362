//! Open bugs: commit replies.

use interlock_tests::{Group, expect_open};

/// psqlODBC sends such a query by itself, and goes on to the program's next statement if it fails.
#[test]
fn a_program_hears_of_a_conflict_that_its_drivers_own_query_has_met() {
    let group = Group::start(3);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, buyer text); INSERT INTO seat VALUES (1)");
    let ann = group.synchronized(1);
    ann.run("BEGIN; UPDATE seat SET buyer = 'ann'");
    group.synchronized(2).run("UPDATE seat SET buyer = 'bob'");
    assert_eq!(group.synchronized(1).value("SELECT buyer FROM seat"), "bob");

    let _ = ann.try_run("SELECT attname FROM pg_catalog.pg_attribute LIMIT 1");
    let told = ann.try_run("INSERT INTO seat VALUES (2)").unwrap_err().code;
    ann.fails("COMMIT", "40001");
    assert!(["40001", "25P02"].contains(&&*told), "{told}");
    expect_open("driver-swallows-a-conflict", told == "25P02");
}
