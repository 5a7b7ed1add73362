//! A claim that stands for a table lock counts from that lock, and so fails no `COMMIT`.

use interlock_tests::{Group, Mode};

use crate::transactions::commits::on_both;

const LEVELS: [&str; 2] = ["READ COMMITTED", "REPEATABLE READ"];

const BOOKINGS: &str = "
    CREATE TYPE status AS ENUM ('held', 'v0'); CREATE DOMAIN pence AS int; CREATE TABLE log (n int);
    CREATE TABLE booking (id serial PRIMARY KEY, status status, fare pence);
    CREATE INDEX v0 ON booking (fare) WHERE fare > 9; INSERT INTO booking DEFAULT VALUES";

#[test]
fn a_concurrent_unique_index_fails_no_commit_of_those_who_have_locked_its_tables_rows() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, code int); INSERT INTO train VALUES (1, 1), (2, 2);
         CREATE TABLE booking (train int REFERENCES train)",
    );
    let seller = group.session(2);
    for level in LEVELS {
        for rest in ["SELECT", "UPDATE train SET code = code - 1 WHERE id = 1"] {
            seller.run(&format!("BEGIN ISOLATION LEVEL {level}; INSERT INTO booking VALUES (1)"));
            group.run("CREATE UNIQUE INDEX CONCURRENTLY by_code ON train (code)");
            seller.run(rest);
            seller.fails("SAVEPOINT it; INSERT INTO train VALUES (3, 2)", "23505");
            seller.run("ROLLBACK TO it; COMMIT");
            group.run("DROP INDEX by_code");
        }
    }
    assert_eq!(seller.number("SELECT count(*) FROM booking"), 4);
    group.assert_identical();
}

#[test]
fn a_migration_that_changes_a_type_and_writes_its_table_loses_to_no_earlier_sale() {
    on_both(BOOKINGS, |it| {
        for change in [
            "ALTER TYPE status RENAME VALUE 'v0' TO 'v1'",
            "ALTER INDEX v0 RENAME TO v1",
            "ALTER DOMAIN pence ADD CHECK (VALUE > 0)",
        ] {
            it.ann.run("BEGIN; INSERT INTO log VALUES (1)");
            it.bob.run("INSERT INTO booking DEFAULT VALUES");
            it.ann.run(change);
            it.ann.run("UPDATE booking SET fare = coalesce(fare, 0) + 1 WHERE id = 1");
            it.ann.run("COMMIT");
        }
        assert_eq!(it.bob.number("SELECT fare FROM booking WHERE id = 1"), 3);
    });
}

#[test]
fn a_change_of_a_type_that_was_rolled_back_fails_no_commit() {
    on_both(BOOKINGS, |it| {
        it.ann.run("BEGIN; CREATE TABLE note (); UPDATE booking SET fare = 1 WHERE id = 1");
        it.ann.run("SAVEPOINT it; ALTER TYPE status RENAME VALUE 'v0' TO 'v1'; ROLLBACK TO it");
        it.bob.run("INSERT INTO booking (fare) VALUES (2)");
        it.ann.run("COMMIT");
        assert_eq!(it.bob.number("SELECT sum(fare) FROM booking"), 3);
    });
}

#[test]
fn a_new_label_in_a_key_hides_no_rival_from_its_own_migration() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run(
        "CREATE TYPE class AS ENUM ('first'); CREATE TABLE log (n int);
         CREATE TABLE quota (class class PRIMARY KEY, n int)",
    );
    let migration = group.session(2);
    for level in LEVELS {
        for (rival, save) in [
            ("UPDATE quota SET n = 1", "UPDATE quota SET n = 2"),
            ("SELECT FROM quota FOR UPDATE; INSERT INTO log VALUES (2)", "UPDATE quota SET n = 2"),
            ("DELETE FROM quota", "INSERT INTO quota VALUES ('premium', 2)"),
        ] {
            group.run("INSERT INTO quota VALUES ('first', 0) ON CONFLICT DO NOTHING");
            migration.run(&format!(
                "BEGIN ISOLATION LEVEL {level}; INSERT INTO log SELECT n FROM quota"
            ));
            group.run(rival);
            migration.run("ALTER TYPE class RENAME VALUE 'first' TO 'premium'");
            migration.fails(&format!("{save} -- {level}, after {rival}"), "40001");
            migration.run("ROLLBACK");
        }
    }
}

#[test]
fn a_table_that_takes_anothers_name_loses_to_no_earlier_lock_of_that_one() {
    let tables = "CREATE SCHEMA live; CREATE TABLE live.fare (pence int);
                  CREATE SCHEMA next; CREATE TABLE next.fare (pence int)";
    on_both(tables, |it| {
        for swap in [
            "ALTER TABLE live.fare RENAME TO old; ALTER TABLE next.fare SET SCHEMA live;
             ALTER TABLE live.old SET SCHEMA next; ALTER TABLE next.old RENAME TO fare",
            "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live;
             ALTER SCHEMA old RENAME TO next",
        ] {
            it.ann.run("BEGIN; INSERT INTO next.fare VALUES (1)");
            it.bob.run("BEGIN; LOCK live.fare IN SHARE MODE; COMMIT");
            it.bob.run("CREATE INDEX by_pence ON live.fare (pence); DROP INDEX live.by_pence");
            it.ann.run(swap);
            it.ann.run("INSERT INTO live.fare VALUES (2)");
            it.ann.run("COMMIT");
            assert_eq!(it.bob.number("SELECT sum(pence) FROM live.fare"), 3);
        }
    });
}

#[test]
fn a_refill_under_other_keys_overwrites_no_sale() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run(
        "CREATE TYPE class AS ENUM ('first'); CREATE TABLE copy (sold int);
         CREATE TABLE quota (class class PRIMARY KEY, sold int); INSERT INTO quota VALUES ('first', 0)",
    );
    let migration = group.session(2);
    for (change, table) in [
        ("ALTER TYPE class RENAME VALUE 'first' TO 'premium'", "quota"),
        ("ALTER TABLE quota RENAME TO stock", "stock"),
    ] {
        migration.run("BEGIN; INSERT INTO copy SELECT sold FROM quota");
        group.run("UPDATE quota SET sold = sold + 1");
        let refill = format!("INSERT INTO {table} SELECT enum_first(NULL::class), sold FROM copy");
        migration.fails(&format!("{change}; TRUNCATE {table}; {refill}"), "40001");
        migration.run("ROLLBACK");
    }
    assert_eq!(migration.number("SELECT sold FROM quota"), 2);
}
