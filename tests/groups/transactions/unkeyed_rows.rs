//! Rows that no primary key of a known comparison names: their second writer fails at a statement, and nobody else fails.

use super::commits::{Stage, on_both};

const KEYS: [(&str, &str); 5] = [
    ("jsonb PRIMARY KEY", "'[1]'"),
    ("interval PRIMARY KEY", "'2 hours'"),
    ("tsvector PRIMARY KEY", "'a'"),
    ("tsvector UNIQUE", "'a'"),
    ("int UNIQUE DEFERRABLE", "1"),
];

/// Tells a story for each kind of key. It gets the insert of a row, and whether that key is primary.
fn with_each_key(story: impl Fn(&Stage, &str, bool)) {
    on_both("CREATE TABLE seat ()", |stage| {
        for (key, value) in KEYS {
            println!("{key}");
            stage.ann.run(&format!("DROP TABLE seat; CREATE TABLE seat (id {key}, n int)"));
            story(stage, &format!("INSERT INTO seat VALUES ({value}, 0)"), key.contains("PRIMARY"));
        }
    });
}

/// Ann runs this and commits. Returns whether the statement has lost.
fn loses(Stage { ann, .. }: &Stage, sql: &str) -> bool {
    let has_lost = ann.try_run(sql).inspect_err(|it| assert_eq!(it.code, "40001")).is_err();
    ann.run("COMMIT");
    has_lost
}

#[test]
fn an_update_of_anothers_new_row_loses_at_its_statement() {
    with_each_key(|stage, insert, _| {
        stage.ann.run("BEGIN; SELECT");
        stage.bob.run(insert);
        assert_eq!(loses(stage, "UPDATE seat SET n = 1"), stage.is_group);
    });
}

#[test]
fn a_value_that_another_has_deleted_is_refused_at_once_if_it_is_a_primary_key_and_else_never() {
    with_each_key(|stage, insert, is_primary| {
        for save in [insert, &format!("{insert}; UPDATE seat SET n = 1")] {
            stage.bob.run(&format!("DELETE FROM seat; {insert}"));
            stage.ann.run("BEGIN; TABLE seat");
            stage.bob.run("DELETE FROM seat");
            assert_eq!(loses(stage, save), stage.is_group && is_primary);
        }
    });
}

#[test]
fn rows_that_are_written_back_after_a_truncate_overwrite_no_update() {
    with_each_key(|stage, insert, _| {
        stage.bob.run(insert);
        stage.ann.run("BEGIN; TABLE seat");
        stage.bob.run("UPDATE seat SET n = 1");
        assert_eq!(loses(stage, &format!("TRUNCATE seat; {insert}")), stage.is_group);
    });
}

#[test]
fn a_table_that_was_never_read_is_refilled_twice() {
    with_each_key(|stage, insert, _| {
        stage.ann.run("BEGIN; SELECT");
        stage.bob.run(insert);
        assert!(!loses(stage, &format!("TRUNCATE seat; {insert};").repeat(2)));
    });
}

#[test]
fn buyers_who_update_their_own_equal_rows_do_not_meet() {
    let schema =
        "CREATE TABLE sale (train int, buyer text); CREATE TABLE ann (); CREATE TABLE bob ()";
    on_both(schema, |Stage { ann, bob, .. }| {
        for lock in ["", "SELECT FROM sale WHERE buyer IS NULL FOR UPDATE", "ANALYZE own_table"] {
            for (session, name) in [(ann, "Ann"), (bob, "Bob")] {
                let lock = lock.replace("own_table", name);
                session.run(&format!("BEGIN; INSERT INTO sale VALUES (1); {lock}"));
                session.run(&format!("UPDATE sale SET buyer = '{name}' WHERE buyer IS NULL"));
            }
            bob.run("COMMIT");
            ann.run("COMMIT");
        }
        assert_eq!(bob.run("SELECT buyer FROM sale ORDER BY 1"), [["Ann"; 3], ["Bob"; 3]].concat());
    });
}

const METER: &str = "CREATE TABLE meter (id int, n int); INSERT INTO meter VALUES (1, 0);
                     CREATE TABLE import (id int PRIMARY KEY)";

#[test]
fn a_row_can_be_written_by_the_transaction_that_began_by_locking_it() {
    on_both(METER, |stage @ Stage { ann, bob, observer, .. }| {
        observer.run("INSERT INTO import VALUES (1)");
        ann.run(
            "CREATE FUNCTION gate() RETURNS int STABLE LANGUAGE plpgsql AS
             'BEGIN RETURN (SELECT id FROM import); END'",
        );
        observer.run("BEGIN; LOCK import");
        let lock = ann.send("BEGIN; SELECT n FROM meter WHERE id = (SELECT gate()) FOR UPDATE");
        let waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        interlock_tests::wait_until("it waits", || observer.number(waiters) > 0);
        bob.run("UPDATE meter SET n = 1");
        observer.run("ROLLBACK");
        assert_eq!(lock.wait().unwrap(), ["1"]);
        assert!(!loses(stage, "UPDATE meter SET n = 2"));
    });
}

#[test]
fn the_savepoints_of_a_bystander_make_nobody_a_second_writer() {
    on_both(METER, |stage @ Stage { ann, bob, observer, .. }| {
        observer.run("BEGIN");
        (0..70).for_each(|id| {
            drop(observer.run(&format!("SAVEPOINT s; INSERT INTO import VALUES ({id})")))
        });
        bob.run("UPDATE meter SET n = 1");
        ann.run("BEGIN; TABLE meter");
        bob.run("INSERT INTO import VALUES (-1)");
        assert!(!loses(stage, "UPDATE meter SET n = 2"));

        ann.run("BEGIN; TABLE meter");
        bob.run("UPDATE meter SET n = 3");
        assert_eq!(loses(stage, "UPDATE meter SET n = 4"), stage.is_group);
        assert!(ann.notices().is_empty());
    });
}
