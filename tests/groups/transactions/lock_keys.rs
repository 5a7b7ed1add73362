//! A row's lock is still found after a schema change that gives it another key.

use interlock_tests::{Group, wait_until};

use super::plain_locks::UNSEEN;
use super::row_locks::blocked;
use super::snapshots::set_locking;

#[test]
fn a_change_that_gives_a_locked_row_another_key_waits_for_its_holder() {
    let group = Group::start(3);
    let (ann, observer) = (group.synchronized(1), group.superuser(1));
    let waits = "SELECT FROM interlock.locks WHERE NOT granted UNION ALL SELECT FROM pg_locks WHERE NOT granted";
    let row = "TABLE s.seat FOR KEY SHARE";
    for admin in [2, 1].map(|id| group.synchronized(id)) {
        for (key, hold, change) in [
            ("UNIQUE", row, "CREATE UNIQUE INDEX ON s.seat (code)"),
            ("UNIQUE", row, "CREATE UNIQUE INDEX CONCURRENTLY ON s.seat (code)"),
            ("PRIMARY KEY", row, "ALTER TYPE s.class RENAME VALUE 'a' TO 'b'"),
            ("PRIMARY KEY", row, "ALTER SCHEMA s RENAME TO renamed"),
            ("PRIMARY KEY", "LOCK s.seat IN ACCESS SHARE MODE", "ALTER SCHEMA s RENAME TO renamed"),
        ] {
            admin.run(&format!(
                "DROP SCHEMA IF EXISTS s, renamed CASCADE; CREATE SCHEMA s; CREATE TYPE s.class AS ENUM ('a');
                 CREATE TABLE s.seat (class s.class {key}, code int); INSERT INTO s.seat VALUES ('a', 1)"
            ));
            ann.run(&format!("BEGIN; {hold}"));
            let changing = admin.send(change);
            wait_until("it waits", || changing.is_answered() || !observer.run(waits).is_empty());
            assert!(!changing.is_answered(), "{change} passed {hold}");
            ann.run("TABLE s.seat; ROLLBACK");
            changing.wait().unwrap();
        }
    }
    group.assert_identical();
}

#[test]
fn with_locking_on_the_rename_of_a_label_waits_for_an_open_sale() {
    let group = Group::start(2);
    group.run("CREATE TYPE state AS ENUM ('paid'); CREATE TABLE booking (state state)");
    set_locking(&group, "on");
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run("BEGIN; INSERT INTO booking VALUES ('paid')");
    let renaming = blocked(&group, &bob, "ALTER TYPE state RENAME VALUE 'paid' TO 'settled'");
    ann.run("INSERT INTO booking VALUES ('paid'); COMMIT");
    renaming.wait().unwrap();
    assert_eq!(ann.run("TABLE booking"), ["settled"; 2]);
    group.assert_identical();
}

#[test]
fn a_unique_index_beside_a_primary_key_passes_the_holder_of_a_row() {
    let group = Group::start(2);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, code int); INSERT INTO seat VALUES (1, 1)");
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run("BEGIN; TABLE seat FOR UPDATE");
    bob.run("CREATE UNIQUE INDEX ON seat (code)");
    bob.fails("TABLE seat FOR UPDATE NOWAIT", "55P03");
}

#[test]
fn a_change_that_passes_the_holder_of_a_row_does_not_fail_its_commit() {
    let group = Group::start(2);
    group.run("CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.sold = 7; RETURN NEW; END'");
    let [ann, admin] = [1, 2].map(|id| group.synchronized(id));
    for seat in [
        "(id int PRIMARY KEY, sold int)",
        "(id int UNIQUE, sold int)",
        "(id int, sold int)",
        "(id int PRIMARY KEY, sold int) PARTITION BY LIST (id);
         CREATE TABLE front PARTITION OF seat FOR VALUES IN (1); CREATE TABLE back PARTITION OF seat DEFAULT",
    ] {
        for (change, sold) in [
            ("CREATE TRIGGER stamp BEFORE UPDATE ON seat FOR EACH ROW EXECUTE FUNCTION stamp()", "7"),
            ("ALTER TABLE seat ADD FOREIGN KEY (id) REFERENCES place", "1"),
            ("CREATE INDEX ON seat (sold)", "1"),
            ("CREATE UNIQUE INDEX ON seat (id) WHERE sold > 0", "1"),
            ("BEGIN; LOCK seat IN SHARE MODE; TABLE seat; COMMIT", "1"),
        ] {
            // It writes the row that it holds, another, or none.
            for (write, sold) in [
                ("UPDATE seat SET sold = 1 WHERE id = 1", sold),
                ("UPDATE seat SET sold = 1 WHERE id = 2", sold),
                ("INSERT INTO place VALUES (3)", "0"),
            ] {
                admin.run(&format!(
                    "DROP TABLE IF EXISTS seat, place; CREATE TABLE place (id int PRIMARY KEY); CREATE TABLE seat {seat};
                     INSERT INTO place VALUES (1), (2); INSERT INTO seat VALUES (1, 0), (2, 0)"
                ));
                ann.run("BEGIN; SELECT FROM seat WHERE id = 1 FOR UPDATE");
                admin.run(change);
                for sql in [write, "COMMIT"] {
                    ann.try_run(sql).unwrap_or_else(|error| panic!("{seat}; {change}; {write}; at {sql}: {error:?}"));
                }
                assert_eq!(admin.value("SELECT sum(sold) FROM seat"), sold, "{seat}; {change}; {write}");
            }
        }
    }
    group.assert_identical();
}

#[test]
fn a_holder_whose_row_got_another_key_while_the_table_lock_was_lost_cannot_commit() {
    let group = Group::start(2);
    group.allow_lost_table_locks();
    group.run(
        "CREATE TABLE seat (id int UNIQUE, code int, car int); INSERT INTO seat VALUES (1, 1, 1);
         CREATE TABLE ticket (seat int REFERENCES seat (id))",
    );
    let [ann, admin] = [1, 2].map(|id| group.synchronized(id));
    let observer = group.synchronized(1);
    for (how, column) in [("", "code"), ("CONCURRENTLY", "car")] {
        ann.run(&format!("BEGIN; {UNSEEN}"));
        ann.run("INSERT INTO ticket VALUES (1)");
        let changing =
            admin.send(&format!("CREATE UNIQUE INDEX {how} {column} ON seat ({column})"));
        let index = format!("SELECT FROM pg_class WHERE relname = '{column}'");
        wait_until("the index is there", || !observer.run(&index).is_empty());
        ann.fails("COMMIT", "40001");
        changing.wait().unwrap();
    }
    group.assert_identical();
}

#[test]
fn sales_go_on_while_such_a_change_waits_for_an_idle_holder_on_its_own_member() {
    let group = Group::start(2);
    group.run(
        "CREATE TYPE class AS ENUM ('a'); CREATE TABLE seat (id int UNIQUE, class class);
         INSERT INTO seat VALUES (1), (2), (3)",
    );
    let [ann, admin, bob, carl] = [1, 1, 2, 2].map(|id| group.synchronized(id));
    let observer = group.superuser(1);
    let waits = "SELECT FROM interlock.locks WHERE NOT granted UNION ALL SELECT FROM pg_locks WHERE NOT granted";
    for change in [
        "ALTER TYPE class RENAME VALUE 'a' TO 'b'",
        "CREATE UNIQUE INDEX CONCURRENTLY ON seat (class)",
    ] {
        ann.run("BEGIN; SELECT FROM seat WHERE id = 1 FOR UPDATE");
        let changing = admin.send(change);
        wait_until("it waits", || !observer.run(waits).is_empty());
        carl.run("BEGIN; SELECT FROM seat WHERE id = 3 FOR UPDATE");
        for holder in [&ann, &carl] {
            for _ in 0..20 {
                assert_eq!(bob.value("SELECT id FROM seat WHERE id = 2 FOR UPDATE"), "2");
            }
            assert!(!changing.is_answered(), "{change}");
            holder.run("ROLLBACK");
        }
        changing.wait().unwrap();
    }
}
