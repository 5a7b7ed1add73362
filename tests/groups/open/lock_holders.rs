//! Open bugs: lock holders.

use interlock_tests::{Group, expect_open};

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
    let local_query = "SET LOCAL interlock.consistency = local; TABLE series";
    let pairs = [(row, write), (write, write), ("LOCK series", local_query)];
    expect_open("locks-that-do-not-meet", pairs.into_iter().any(both_hold));
}
