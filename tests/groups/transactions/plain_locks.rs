//! `LOCK TABLE` and the plain queries and writes of other members' transaction blocks wait for each other.

use interlock_tests::{Stopped, eventually};

use super::lock_kinds::{assert_in_turn, lock, start};
use super::row_locks::blocked;

/// Takes the snapshot, and then hides a transaction from the table locks of the group, as if those had been
/// lost. Only its claims protect it.
pub const UNSEEN: &str = "SELECT; SET LOCAL interlock.rehearse_lost_table_locks = on";

#[test]
fn plain_queries_and_table_locks_take_turns() {
    for locking in ["off", "on"] {
        let (group, sessions) = start(locking);
        for (table, query) in [
            ("LOCK series", "TABLE series"),
            ("LOCK part", "TABLE shown"),
            ("LOCK shown", "SELECT FROM part WHERE false"),
            ("LOCK series", "DO 'BEGIN PERFORM FROM series; END'"),
            ("LOCK series", "SET LOCAL interlock.consistency = local; TABLE series"),
            ("ALTER TABLE series ADD m int", "TABLE series"),
            ("TRUNCATE series CASCADE", "EXPLAIN TABLE series"),
        ] {
            assert_in_turn(&group, &sessions, table, query);
            assert_in_turn(&group, &sessions, query, table);
        }
    }
}

#[test]
fn plain_writes_and_table_locks_take_turns() {
    let (group, sessions) = start("off");
    for (table, write) in [
        (lock("SHARE"), "UPDATE series SET n = n"),
        (lock("SHARE"), "DELETE FROM series WHERE n < 0"),
        ("LOCK part IN SHARE MODE".into(), "INSERT INTO series (n) VALUES (1)"),
        (
            "LOCK part IN SHARE MODE".into(),
            "INSERT INTO series (n) VALUES (1) ON CONFLICT DO NOTHING",
        ),
        (lock("EXCLUSIVE"), "INSERT INTO booking VALUES (1)"),
    ] {
        assert_in_turn(&group, &sessions, &table, write);
        assert_in_turn(&group, &sessions, write, &table);
    }
}

#[test]
fn only_the_plain_statements_that_are_in_its_way_keep_a_table_lock_out() {
    let (group, [ann, bob]) = start("off");
    group.allow_lost_table_locks();
    for (hers, mode, is_free) in [
        ("TABLE series", "ACCESS EXCLUSIVE", false),
        ("TABLE series", "EXCLUSIVE", true),
        ("INSERT INTO booking VALUES (1)", "SHARE", true),
        ("SAVEPOINT a; TABLE series; ROLLBACK TO a", "ACCESS EXCLUSIVE", true),
        ("SAVEPOINT a; TABLE series; RELEASE a", "ACCESS EXCLUSIVE", false),
        (&format!("{UNSEEN}; TABLE series"), "ACCESS EXCLUSIVE", true),
    ] {
        ann.run(&format!("BEGIN; {hers}"));
        let code = bob.try_run(&format!("BEGIN; {} NOWAIT", lock(mode))).err().map(|it| it.code);
        assert_eq!(code.as_deref(), (!is_free).then_some("55P03"), "{hers}, and {mode}");
        [&ann, &bob].iter().for_each(|it| drop(it.run("ROLLBACK")));
    }
}

#[test]
fn sales_pass_a_table_lock_that_waits_for_an_idle_reader() {
    let (group, [ann, bob]) = start("off");
    ann.run("BEGIN; TABLE series");
    let waiting = blocked(&group, &bob, "BEGIN; LOCK series");
    group.synchronized(3).run("BEGIN; TABLE series; UPDATE series SET n = 7; COMMIT");
    ann.run("INSERT INTO series (n) VALUES (1); COMMIT");
    waiting.wait().unwrap();
    assert_eq!(bob.number("SELECT sum(n) FROM series"), 8);
}

#[test]
fn a_deadlock_through_a_plain_query_is_found() {
    let (group, [ann, bob]) = start("off");
    [&ann, &bob].iter().for_each(|it| drop(it.run("BEGIN; TABLE series")));
    let hers = blocked(&group, &ann, "LOCK series");
    let outcomes = [bob.try_run("LOCK series"), hers.wait()];
    let codes: Vec<_> = outcomes.into_iter().filter_map(|it| Some(it.err()?.code)).collect();
    assert_eq!(codes, ["40P01"]);
}

#[test]
fn a_query_that_waits_for_a_migration_is_not_in_the_way_of_its_commit() {
    let (group, [ann, _]) = start("off");
    ann.run("BEGIN; LOCK series; LOCK ticket");
    let reader = group.synchronized(2);
    let reading = blocked(&group, &reader, "BEGIN; SELECT count(*) FROM series, ticket; COMMIT");
    ann.run(
        "LOCK booking; ALTER TABLE ticket ADD note text; INSERT INTO ticket VALUES (1); COMMIT",
    );
    assert_eq!(reading.wait().unwrap(), ["1"]);
}

#[test]
fn a_table_lock_keeps_out_plain_queries_under_a_new_lock_manager() {
    let (group, _) = start("off");
    let leader = group.leader();
    let [ann, bob] = [0, 1].map(|at| group.synchronized(group.others(&[leader])[at]));
    ann.run("BEGIN; LOCK series");
    group.kill(leader);
    bob.run("SET lock_timeout = '100ms'");
    eventually(|| bob.try_run("INSERT INTO ticket VALUES (1)"));
    bob.fails("BEGIN; TABLE series", "55P03");
    ann.run("ROLLBACK");
    bob.run("ROLLBACK; RESET lock_timeout; BEGIN; TABLE series");
    ann.fails("BEGIN; LOCK series NOWAIT", "55P03");
}

#[test]
fn a_table_lock_does_not_wait_for_ever_for_a_member_whose_postgresql_hangs() {
    let (group, _) = start("off");
    let sick = group.follower();
    let ann = group.synchronized(group.others(&[sick])[0]);
    let postmaster = Stopped::new(group.status(sick).postgres_pid.map(i64::from));
    ann.run("BEGIN; LOCK series; UPDATE series SET n = 1; COMMIT");
    drop(postmaster);
}

#[test]
fn a_block_that_has_only_read_does_not_lose_to_a_table_lock() {
    let (group, [ann, bob]) = start("off");
    bob.run("SET interlock.optimistic = on");
    ann.run("BEGIN; LOCK ticket");
    bob.run("BEGIN; TABLE series");
    group.synchronized(3).run("UPDATE series SET n = n + 1");
    ann.run("INSERT INTO ticket VALUES (1)");
    let reading = blocked(&group, &bob, "SELECT count(*) FROM ticket");
    ann.run("COMMIT");
    assert_eq!(reading.wait().unwrap(), ["0"]);
    bob.run("COMMIT");
}

#[test]
fn a_query_that_cannot_be_run_again_does_not_wait_to_be_rolled_back_by_a_migration() {
    let (group, [ann, bob]) = start("off");
    for (first, n) in ["SET LOCAL work_mem = '8MB'", "SELECT 1", "SAVEPOINT a", "TABLE series"]
        .into_iter()
        .zip(1..)
    {
        ann.run("BEGIN; LOCK ticket");
        ["BEGIN", first].iter().for_each(|it| drop(bob.run(it)));
        let reading = blocked(&group, &bob, "SELECT count(*) FROM ticket; COMMIT");
        ann.run(&format!(
            "ALTER TABLE ticket ADD note_{n} text; INSERT INTO ticket VALUES (1); COMMIT"
        ));
        assert_eq!(reading.wait().unwrap(), [n.to_string()], "{first}");
    }
}
