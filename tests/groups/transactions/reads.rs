//! Promises 4 and 7: what a read may and may not miss.

use interlock_tests::{Group, Load};

const COUNTER: &str =
    "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)";

#[test]
fn a_synchronized_read_sees_every_acknowledged_commit_even_on_a_slow_member() {
    let group = Group::start(3);
    group.run(COUNTER);
    let (writer, by_option, by_set) = (group.session(1), group.synchronized(2), group.session(2));
    by_set.run("SET interlock.consistency = 'synchronized'");
    group.slow(2, 50);
    for round in 1..=20 {
        for _ in 0..3 {
            writer.run("UPDATE counter SET n = n + 1");
        }
        // The first transaction of a connection is synchronized without being asked.
        let newcomer = group.session(2);
        let reader = [&by_option, &by_set, &newcomer][round as usize % 3];
        assert_eq!(reader.number("SELECT n FROM counter"), 3 * round);
    }
}

#[test]
fn a_commit_is_visible_at_once_on_its_own_member() {
    let group = Group::start(3);
    group.run(COUNTER);
    let (writer, reader) = (group.session(2), group.local(2));
    for n in 1..=200 {
        writer.run("UPDATE counter SET n = n + 1");
        assert_eq!(reader.number("SELECT n FROM counter"), n);
    }
}

#[test]
fn reads_see_whole_transactions_and_never_go_backward() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let reader = group.session(3);
    let mut seen = 0;
    while load.commits() < 1000 {
        assert_eq!(reader.number("SELECT sum(balance) FROM load_account"), 0);
        let before = seen;
        seen = reader.number("SELECT count(*) FROM load_receipt");
        assert!(seen >= before, "saw {seen} receipts after {before}");
        load.wait_for_commits(1);
    }
    load.finish(&group);
}

#[test]
fn uncommitted_and_rolled_back_writes_are_seen_nowhere() {
    let group = Group::start(3);
    group.run(COUNTER);
    let writer = group.session(1);
    writer.run("BEGIN; UPDATE counter SET n = 1; SAVEPOINT s; UPDATE counter SET n = 2");
    for id in group.members() {
        assert_eq!(group.session(id).number("SELECT n FROM counter"), 0);
    }
    writer.run("ROLLBACK TO s; COMMIT");
    for id in group.members() {
        assert_eq!(group.session(id).number("SELECT n FROM counter"), 1);
    }
}
