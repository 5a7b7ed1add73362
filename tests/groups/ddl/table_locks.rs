//! Whoever gets a table lock sees what was committed before it, or gets `40001`.

use interlock_tests::{Group, Load, Mode, Session, wait_until};

use crate::transactions::plain_locks::UNSEEN;
use crate::transactions::row_locks::blocked;

fn start() -> Group {
    start_in(Mode::Optimistic)
}

fn start_in(mode: Mode) -> Group {
    let group = Group::in_mode(mode, 2);
    group.run(
        "CREATE TABLE booking (id int PRIMARY KEY, price int); INSERT INTO booking VALUES (1, 10);
         CREATE TABLE fare (cost int); INSERT INTO fare VALUES (10);
         CREATE TABLE migration AS SELECT 1 AS version",
    );
    group
}

/// A session whose open transaction has read these tables.
fn having_read(group: &Group, member: u64, tables: &str) -> Session {
    let session = group.synchronized(member);
    session.run(&format!("BEGIN; SELECT FROM {tables}"));
    session
}

/// Commits through one member, and waits until both show it.
fn commit(group: &Group, member: u64, sql: &str) {
    group.synchronized(member).run(sql);
    group.members().into_iter().for_each(|id| drop(group.synchronized(id).run("SELECT")));
}

const REPLACE_TABLE: &str = "ALTER TABLE booking RENAME TO retired;
    CREATE TABLE booking (id bigint UNIQUE, price int); INSERT INTO booking TABLE retired;
    DROP TABLE retired";

const REPLACE_COLUMN: &str =
    "ALTER TABLE booking ADD exact numeric; UPDATE booking SET exact = price;
    ALTER TABLE booking DROP price; ALTER TABLE booking RENAME exact TO price";

#[test]
fn a_migration_handles_the_sales_from_before_its_lock() {
    let group = start_in(Mode::Default);
    let recipes = [REPLACE_TABLE, REPLACE_COLUMN, "LOCK booking; UPDATE booking SET price = 10"];
    for (id, recipe) in (2..).zip(recipes) {
        let migration = having_read(&group, 1, "migration");
        commit(&group, 2, &format!("INSERT INTO booking (id, price) VALUES ({id}, 10)"));
        migration.run(&format!("{recipe}; UPDATE migration SET version = {id}; COMMIT"));
        assert_eq!(migration.number("SELECT count(price) FROM booking"), id, "{recipe}");
    }

    // The table that it finds may itself be the work of a migration.
    let second = having_read(&group, 1, "migration");
    commit(&group, 2, REPLACE_TABLE);
    second.run(&format!("{REPLACE_TABLE}; COMMIT"));
    assert_eq!(second.number("SELECT count(price) FROM booking"), 4);
    group.assert_identical();
}

#[test]
fn a_migration_whose_snapshot_cannot_move_may_not_use_what_it_missed() {
    let group = start();
    let mut sales = 1;
    let mut overtaken = || {
        let migration = having_read(&group, 1, "booking");
        sales += 1;
        commit(
            &group,
            2,
            &format!("INSERT INTO booking VALUES ({sales}, 10); UPDATE fare SET cost = {sales}"),
        );
        migration
    };
    overtaken().fails(REPLACE_TABLE, "40001");
    overtaken().fails(REPLACE_COLUMN, "40001");
    // The lock also stands for what the table's writers did elsewhere.
    overtaken().fails("LOCK booking; TABLE fare", "40001");
    overtaken().run("ALTER TABLE booking ADD note text; UPDATE migration SET version = 2; COMMIT");
    // Nobody else has used this table, so its lock promises nothing.
    overtaken().run("LOCK migration; INSERT INTO booking VALUES (0, 10); COMMIT");
    assert_eq!(group.synchronized(2).number("SELECT count(price) FROM booking"), sales + 1);
}

#[test]
fn a_statement_never_sees_new_definitions_with_old_rows() {
    let group = start_in(Mode::Default);
    let (early, pinned) = (having_read(&group, 2, "migration"), having_read(&group, 2, "fare"));
    let repeatable = group.synchronized(2);
    repeatable.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
    let exporter = having_read(&group, 2, "pg_export_snapshot()");
    commit(&group, 1, &format!("{REPLACE_COLUMN}; UPDATE fare SET cost = 11"));
    for reader in [early, pinned, exporter] {
        assert_eq!(reader.value("SELECT price FROM booking"), "10");
        assert_eq!(reader.value("TABLE fare"), "11");
    }
    repeatable.fails("SELECT price FROM booking", "40001");
}

#[test]
fn a_deployment_that_locks_no_table_is_seen_whole_too() {
    let group = start_in(Mode::Default);
    group.run(
        "CREATE FUNCTION euros() RETURNS int LANGUAGE sql RETURN (SELECT cost / 10 FROM fare);
         CREATE TYPE class AS ENUM ('a', 'b'); CREATE TABLE seat AS SELECT 'a'::class;
         CREATE SCHEMA live; CREATE TABLE live.t AS SELECT 1 n;
         CREATE SCHEMA green; CREATE TABLE green.t (n int);
         CREATE TABLE sale (); CREATE TABLE new_sale () INHERITS (sale);
         CREATE TABLE old_sale () INHERITS (sale); INSERT INTO old_sale DEFAULT VALUES;
         CREATE SEQUENCE number; CREATE TABLE twice AS SELECT 1 k, n FROM generate_series(1, 2) n;
         CREATE TABLE days (d int) PARTITION BY LIST (d); CREATE TABLE one PARTITION OF days FOR VALUES IN (1);
         CREATE TABLE two PARTITION OF days FOR VALUES IN (2); INSERT INTO days VALUES (2)",
    );
    for (rows, definitions, count) in [
        (
            "UPDATE fare SET cost = 1",
            "CREATE OR REPLACE FUNCTION euros() RETURNS int LANGUAGE sql RETURN (TABLE fare)",
            "SELECT euros()",
        ),
        (
            "UPDATE seat SET class = 'b'",
            "ALTER TYPE class RENAME VALUE 'b' TO 'c'",
            "SELECT count(*) FROM seat WHERE class = 'c'",
        ),
        (
            "SELECT",
            "ALTER TYPE class RENAME VALUE 'a' TO 'z'; UPDATE fare SET cost = 2",
            "SELECT cost - 1 FROM fare",
        ),
        ("INSERT INTO new_sale TABLE old_sale", "DROP TABLE old_sale", "SELECT count(*) FROM sale"),
        (
            "INSERT INTO sale TABLE new_sale",
            "ALTER TABLE new_sale NO INHERIT sale",
            "SELECT count(*) FROM sale",
        ),
        (
            "DELETE FROM twice WHERE n = 2",
            "CREATE UNIQUE INDEX ON twice (k)",
            "SELECT count(*) FROM twice",
        ),
        (
            "UPDATE days SET d = 1",
            "ALTER TABLE days DETACH PARTITION two CONCURRENTLY",
            "SELECT count(*) FROM days",
        ),
        (
            "UPDATE fare SET cost = 8",
            "ALTER SEQUENCE number RESTART 7",
            "SELECT nextval('number'); SELECT cost - 7 FROM fare",
        ),
        (
            "INSERT INTO green.t VALUES (1)",
            "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA green RENAME TO live",
            "SELECT count(*) FROM live.t",
        ),
    ] {
        let (free, pinned) =
            (having_read(&group, 2, "migration"), having_read(&group, 2, "booking"));
        commit(&group, 1, &format!("{rows}; UPDATE booking SET price = price + 1"));
        commit(&group, 1, definitions);
        for reader in [free, pinned] {
            assert_eq!(reader.run(count).last().unwrap(), "1", "{definitions}");
            reader.run("COMMIT");
        }
    }
}

#[test]
fn a_new_function_with_other_rights_or_settings_is_not_given_old_rows() {
    let group = start_in(Mode::Default);
    for wrapping in ["SECURITY DEFINER", "SET search_path = public"] {
        for (body, euros) in [("$1", "euros(cost) FROM fare"), ("(TABLE fare)", "euros(0)")] {
            let define = |divisor| {
                format!(
                    "CREATE OR REPLACE FUNCTION euros(int) RETURNS int LANGUAGE sql {wrapping}
                     RETURN {body} / {divisor}"
                )
            };
            group.run(&format!("UPDATE fare SET cost = 10; {}", define(10)));
            let (free, pinned) =
                (having_read(&group, 2, "migration"), having_read(&group, 2, "booking"));
            commit(&group, 1, "UPDATE fare SET cost = 1; UPDATE booking SET price = price + 1");
            commit(&group, 1, &define(1));
            for reader in [free, pinned] {
                assert_eq!(reader.value(&format!("SELECT {euros}")), "1", "{wrapping}: {euros}");
                reader.run("COMMIT");
            }
        }
    }
}

#[test]
fn a_statement_that_waits_for_a_parent_finds_its_new_partition() {
    let group = start();
    group.allow_lost_table_locks();
    group.run(
        "CREATE TABLE payment (day int) PARTITION BY LIST (day);
         CREATE TABLE rest PARTITION OF payment DEFAULT; INSERT INTO payment VALUES (2)",
    );
    let (admin, reader, watcher) = (group.session(1), group.synchronized(2), group.superuser(2));
    let wait_for_waiters = |count| {
        let waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("it waits", || watcher.number(waiters) == count);
    };
    let holder = group.synchronized(2);
    holder.run(&format!("BEGIN; {UNSEEN}; SELECT FROM rest"));
    let split = admin.send(
        "BEGIN; LOCK payment; CREATE TABLE day_2 AS TABLE rest; DELETE FROM rest;
         ALTER TABLE payment ATTACH PARTITION day_2 FOR VALUES IN (2); COMMIT",
    );
    wait_for_waiters(1);
    let read = reader.send("TABLE payment");
    wait_for_waiters(2);
    holder.run("COMMIT");
    split.wait().unwrap();
    assert_eq!(read.wait().unwrap(), ["2"]);
}

#[test]
fn a_snapshot_does_not_move_past_a_change_that_invalidates_its_rows() {
    let group = start();
    group.lose_table_locks();
    group.run("CREATE TYPE class AS ENUM ('first'); CREATE TABLE seat (class class)");
    let writer = having_read(&group, 1, "migration");
    writer.run("INSERT INTO seat VALUES ('first')");
    commit(&group, 2, "ALTER TYPE class RENAME VALUE 'first' TO 'best'");
    writer.fails("LOCK fare; TABLE fare; COMMIT", "40001");
}

#[test]
fn a_value_from_before_the_snapshot_moved_cannot_break_a_new_constraint() {
    let group = start();
    group.run("CREATE DOMAIN pence AS int; CREATE TABLE refund (amount pence)");
    let (holder, writer) = (group.session(1), group.session(1));
    holder.run("BEGIN; LOCK fare");
    writer.run("SET interlock.retries = 0");
    let write = writer.send(
        "DO $$ DECLARE amount pence := -1;
         BEGIN LOCK fare; INSERT INTO refund VALUES (amount); END $$",
    );
    let (watcher, waiting) =
        (group.superuser(1), "SELECT count(*) FROM pg_locks WHERE NOT granted");
    wait_until("it waits", || watcher.number(waiting) == 1);
    commit(&group, 2, "ALTER DOMAIN pence ADD CHECK (VALUE > 0)");
    holder.run("ROLLBACK");
    assert_eq!(write.wait().unwrap_err().code, "40001");
}

#[test]
fn a_writer_loses_to_the_locks_that_would_have_waited_for_it() {
    let group = start();
    group.allow_lost_table_locks();
    group.run(
        "CREATE TABLE payment (id int) PARTITION BY LIST (id);
         CREATE TABLE payments PARTITION OF payment DEFAULT; CREATE VIEW tariff AS TABLE fare",
    );
    let cases = [
        ("TABLE fare", "fare", true),
        ("TABLE fare", "fare IN EXCLUSIVE MODE", false),
        ("TABLE tariff", "tariff", true),
        ("SELECT FROM fare WHERE false FOR SHARE", "fare IN SHARE MODE", false),
        ("DELETE FROM fare WHERE false", "fare IN SHARE MODE", true),
        ("INSERT INTO payment VALUES (1)", "ONLY payment IN SHARE MODE", true),
        ("INSERT INTO payments VALUES (1)", "ONLY payment IN SHARE MODE", false),
        ("SAVEPOINT a; TABLE fare; ROLLBACK TO a", "fare", false),
    ];
    for (id, (statement, lock, loses)) in (2..).zip(cases) {
        let writer = having_read(&group, 2, "migration");
        // The lock must not wait for a writer that does not lose.
        let unseen = if loses { UNSEEN } else { "SELECT" };
        writer.run(&format!("{unseen}; {statement}; INSERT INTO booking VALUES ({id}, 10)"));
        commit(&group, 1, &format!("BEGIN; LOCK {lock}; TABLE booking; COMMIT"));
        let code = writer.try_run("COMMIT").err().map(|error| error.code);
        assert_eq!(code.as_deref(), loses.then_some("40001"), "{statement} beside LOCK {lock}");
    }
    // This one is waited for, as on PostgreSQL.
    let (writer, locker) = (having_read(&group, 2, "migration"), group.session(1));
    writer.run("SELECT FROM fare WHERE false FOR SHARE; INSERT INTO booking VALUES (0, 10)");
    let locking = blocked(&group, &locker, "BEGIN; LOCK fare IN EXCLUSIVE MODE; TABLE booking");
    writer.run("COMMIT");
    assert!(locking.wait().unwrap().contains(&"0|10".to_owned()));
}

#[test]
fn a_refresh_does_not_replace_a_newer_one() {
    let group = start();
    group.run("CREATE MATERIALIZED VIEW tariff AS TABLE fare");
    let older = having_read(&group, 1, "fare");
    commit(&group, 2, "UPDATE fare SET cost = 11; REFRESH MATERIALIZED VIEW tariff");
    older.fails("REFRESH MATERIALIZED VIEW tariff; COMMIT", "40001");
    assert_eq!(group.synchronized(1).value("TABLE tariff"), "11");
}

#[test]
fn setval_under_a_table_lock_stands_only_if_the_lock_did() {
    let group = start();
    group.allow_lost_table_locks();
    group.run("CREATE TABLE ticket (number serial UNIQUE); INSERT INTO ticket DEFAULT VALUES");
    let repair = "LOCK ticket IN EXCLUSIVE MODE; SELECT setval('ticket_number_seq', max(number)) FROM ticket";
    let issue = "INSERT INTO ticket DEFAULT VALUES";

    let late = having_read(&group, 1, "ticket");
    commit(&group, 2, issue);
    late.fails(repair, "40001");
    late.run("ROLLBACK");

    let seller = having_read(&group, 2, "migration");
    seller.run(&format!("{UNSEEN}; {issue}"));
    late.run(&format!("BEGIN; {repair}; ROLLBACK"));
    seller.run("COMMIT");
    commit(&group, 1, issue);
    late.run(&format!("BEGIN; {repair}; COMMIT"));
    commit(&group, 2, issue);
    assert_eq!(late.number("SELECT count(*) FROM ticket"), 5);
}

#[test]
fn a_dump_goes_on_beside_a_deployment() {
    let group = start();
    let dump = group.synchronized(2);
    dump.run(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK fare IN ACCESS SHARE MODE; SELECT",
    );
    commit(
        &group,
        1,
        "UPDATE fare SET cost = 1; CREATE UNIQUE INDEX ON fare (cost); CREATE FUNCTION f() RETURNS int RETURN 1",
    );
    assert_eq!(dump.value("SELECT cost * f() FROM fare"), "10");
}

#[test]
fn a_table_is_replaced_while_it_is_written() {
    let group = start_in(Mode::Default);
    let load = Load::start(&group);
    for member in [1, 2] {
        let migration = having_read(&group, member, "migration");
        load.wait_for_commits(50);
        migration.run(
            "ALTER TABLE load_receipt RENAME TO retired;
             CREATE TABLE load_receipt (id bigint UNIQUE, payer int, payee int);
             INSERT INTO load_receipt TABLE retired; DROP TABLE retired; COMMIT",
        );
    }
    load.wait_for_commits(50);
    load.finish(&group);
}

#[test]
fn a_migration_that_looks_at_a_busy_table_first_gets_through_when_it_is_retried() {
    let group = start();
    let load = Load::start(&group);
    let migration = group.session(1);
    for tries in 0.. {
        assert!(tries < 20, "it starves");
        migration.run("BEGIN; SELECT count(*) FROM load_receipt");
        // Unless the table is fenced by now, it is written before the lock is taken.
        let (fenced, commits) = (fenced_count(&group), load.commits());
        wait_until("a writer has tried", || {
            load.commits() > commits + 20 || fenced_count(&group) > fenced
        });
        let backfill =
            "ALTER TABLE load_receipt ADD copy int; UPDATE load_receipt SET copy = 1; COMMIT";
        match migration.try_run(backfill) {
            Ok(_) => break,
            Err(error) => assert_eq!(error.code, "40001"),
        }
        migration.run("ROLLBACK");
    }
    load.finish(&group);
}

fn fenced_count(group: &Group) -> u64 {
    group.status(1).replication.map_or(0, |it| it.tally.fenced)
}

#[test]
fn no_row_is_routed_to_a_partition_that_is_being_detached() {
    let group = start();
    group.run(
        "CREATE TABLE payment (day int) PARTITION BY LIST (day);
         CREATE TABLE day_1 PARTITION OF payment FOR VALUES IN (1); INSERT INTO payment VALUES (1)",
    );
    let (reader, seller) = (having_read(&group, 2, "payment"), group.synchronized(2));
    let admin = group.session(1);
    let detach = admin.send("ALTER TABLE payment DETACH PARTITION day_1 CONCURRENTLY");
    wait_until("it is hidden", || seller.number("SELECT count(*) FROM payment") == 0);
    seller.fails("INSERT INTO payment VALUES (1)", "23514");
    seller.run("INSERT INTO day_1 VALUES (1)");
    reader.run("COMMIT");
    detach.wait().unwrap();
}

#[test]
fn a_table_lock_passes_a_user_that_has_rolled_back_to_a_savepoint() {
    let group = Group::start(1);
    group.run("CREATE TABLE seat ()");
    let (seller, owner, watcher) = (group.session(1), group.session(1), group.backdoor(1));
    let waits = || !watcher.run("SELECT pid FROM pg_locks WHERE NOT granted").is_empty();
    for (kept, lock) in [
        ("", "LOCK seat"),
        ("", "ALTER TABLE seat ADD n int"),
        ("TABLE seat", "LOCK seat IN SHARE MODE"),
    ] {
        seller.run(&format!("BEGIN; {kept}; SAVEPOINT before; INSERT INTO seat DEFAULT VALUES"));
        let lock = owner.send(&format!("BEGIN; {lock}"));
        wait_until("it waits", waits);
        seller.run("SAVEPOINT after; INSERT INTO seat DEFAULT VALUES; ROLLBACK TO after");
        assert!(waits());
        seller.run("ROLLBACK TO before");
        lock.wait().unwrap();
        owner.run("ROLLBACK");
        seller.run("COMMIT");
    }
}
