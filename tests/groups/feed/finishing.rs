//! `move-in --finish` calls a move complete only if the group has what the old server has.

use std::process::Stdio;

use interlock_tests::{Session, postgres_major, run, wait_until};

use super::moving_in::{Move, Running};

const BOOKINGS: &str =
    "CREATE TABLE booking (id serial PRIMARY KEY); INSERT INTO booking DEFAULT VALUES";

const WAITS: &str = "SELECT FROM pg_locks WHERE NOT granted UNION ALL SELECT FROM interlock.locks WHERE NOT granted";

fn following(schema: &str, options: &[&str]) -> Move {
    let moving = Move::new(1);
    moving.old.run(schema);
    moving.prepare();
    let running = Running(moving.with(options).spawn().unwrap());
    let is_compared = options.contains(&"--compare");
    let is_ready = format!("SELECT lsn IS NOT NULL AND (compared IS NOT NULL) = {is_compared}");
    moving.wait_for(1, &format!("{is_ready} FROM interlock_move.progress"));
    moving.stop(running);
    moving
}

/// Runs `--finish` until the group makes it wait for what `obstacle` holds, and then runs `meanwhile`.
fn fail_to_finish(moving: &Move, obstacle: &str, meanwhile: impl FnOnce(&mut Running)) {
    let (holder, watcher) = (moving.group.superuser(1), moving.group.superuser(1));
    holder.run(&format!("BEGIN; {obstacle}"));
    let mut finish = Running(moving.with(&["--finish"]).stdout(Stdio::null()).spawn().unwrap());
    wait_until("it waits", || !watcher.run(WAITS).is_empty());
    meanwhile(&mut finish);
    holder.run("ROLLBACK");
    assert!(!finish.0.wait().unwrap().success());
}

#[test]
fn what_is_written_after_a_finish_that_lost_its_hold_arrives_with_the_next() {
    let moving = following(BOOKINGS, &[]);
    fail_to_finish(&moving, "ALTER SEQUENCE booking_id_seq CACHE 1", |_| {
        let holder = "SELECT pg_terminate_backend(pid, 60000) FROM pg_locks WHERE mode = 'ShareLock' AND relation > 0";
        assert_eq!(moving.old.run(holder), ["t"]);
    });
    moving.old.run("INSERT INTO booking DEFAULT VALUES");
    moving.finish().succeeds();
    moving.assert_complete();
    assert_eq!(moving.group.superuser(1).number("SELECT nextval('booking_id_seq')"), 3);
}

#[test]
fn a_finish_that_dies_after_it_has_dropped_the_slot_is_believed_only_while_nothing_is_written() {
    let moving = following(BOOKINGS, &["--compare"]);
    fail_to_finish(&moving, "TABLE interlock_move.tables", |finish| {
        finish.0.kill().unwrap();
        let (watcher, drops) = (
            moving.group.superuser(1),
            "SELECT FROM pg_stat_activity
            WHERE state = 'active' AND query ~ 'DROP [ST]' AND pid <> pg_backend_pid()",
        );
        wait_until("its statement has ended", || watcher.run(drops).is_empty());
    });
    assert_eq!(moving.old.number("SELECT count(*) FROM pg_replication_slots"), 0);
    moving.old.run("INSERT INTO booking DEFAULT VALUES");
    moving.finish().fails_with("booking has 2 rows there, and 1 in the group");
    moving.old.run("DELETE FROM booking WHERE id = 2");
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn whatever_changes_the_groups_rows_after_the_comparison_is_noticed() {
    let moving = following(
        "CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS TABLE a; CREATE TABLE c AS TABLE a;
         CREATE TABLE d AS TABLE a; CREATE TABLE e AS TABLE a; CREATE TABLE f AS TABLE a;
         CREATE TABLE trip (n int) PARTITION BY LIST (n); CREATE TABLE g PARTITION OF trip DEFAULT;
         CREATE TABLE parent (n int); CREATE TABLE h () INHERITS (parent); CREATE TABLE i AS TABLE a;
         CREATE TABLE j AS TABLE a;
         INSERT INTO g TABLE a; INSERT INTO h TABLE a",
        &["--compare"],
    );
    let root = moving.group.superuser(1);
    let strays = [
        ("a", "DELETE FROM a"),
        ("b", "TRUNCATE b"),
        ("c", "SET LOCAL session_replication_role = replica; INSERT INTO c VALUES (2)"),
        ("d", "ALTER TABLE d DISABLE TRIGGER ALL; UPDATE d SET n = 2"),
        ("e", "ALTER TABLE e ALTER n TYPE int USING n + 1"),
        ("f", "MERGE INTO f USING (SELECT) _ ON true WHEN MATCHED THEN DELETE"),
        ("g", "DELETE FROM trip"),
        ("h", "UPDATE parent SET n = 2"),
        ("j", "SET LOCAL session_replication_role = replica; ALTER TABLE j DROP n, ADD n int"),
        ("i", "DROP TABLE i; CREATE TABLE i (n int)"),
    ];
    // A drop has every table compared, so it comes last, and each is looked for at once.
    for (table, stray) in strays {
        root.run(stray);
        moving.finish().fails_with(&format!("public.{table} has"));
    }
}

#[test]
fn a_change_whose_key_is_only_partly_sent_hits_one_row_or_stops_the_move() {
    let moving = following(
        "CREATE TABLE customer (agency int, email text, login text GENERATED ALWAYS AS (lower(email)) STORED,
            PRIMARY KEY (agency, login));
         INSERT INTO customer VALUES (1, 'Ann'), (1, 'Bob'), (1, 'Cy'), (2, 'Di')",
        &["--compare"],
    );
    let delete = "DELETE FROM customer WHERE login IN ('bob', 'di')";
    // From version 18 on, PostgreSQL itself refuses this unless it sends the column.
    if postgres_major() >= 18 {
        moving.old.run("ALTER PUBLICATION moving SET (publish_generated_columns = stored)");
        moving.old.run(delete);
    } else {
        moving.old.run(delete);
        moving.finish().fails_with("REPLICA IDENTITY FULL");
        assert_eq!(moving.group.superuser(1).number("SELECT count(*) FROM customer"), 4);
        moving.old.run("ALTER TABLE customer REPLICA IDENTITY FULL");
        let _running = Running(moving.with(&["--start-over"]).spawn().unwrap());
        moving.wait_for(
            1,
            "SELECT count(*) = 2 AND bool_and(lsn > 0) FROM customer, interlock_move.progress",
        );
        moving.old.run("UPDATE customer SET email = 'Al' WHERE login = 'ann'; DELETE FROM customer WHERE login = 'cy'");
    }
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn checks_and_generated_columns_go_by_the_databases_time_zone_and_any_key_finds_its_row() {
    let moving = Move::new(1);
    moving
        .old
        .run("ALTER DATABASE shop SET timezone = 'Europe/Berlin'; SET timezone = 'Europe/Berlin'");
    moving.group.superuser(1).run("ALTER DATABASE interlock SET timezone = 'Europe/Berlin'");
    moving.old.run(
        "CREATE FUNCTION day_of(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
         CREATE TABLE trip (leaves timestamptz CHECK (leaves::date = '2027-05-02'), seats int,
            day date GENERATED ALWAYS AS (day_of(leaves)) STORED);
         ALTER TABLE trip REPLICA IDENTITY FULL; INSERT INTO trip VALUES ('2027-05-02 00:30', 1);
         CREATE TYPE class AS ENUM ('first'); CREATE DOMAIN sold_class AS class; CREATE TYPE place AS (car int, seat int);
         CREATE TABLE seat (class sold_class, place place, buyer text, PRIMARY KEY (class, place));
         INSERT INTO seat VALUES ('first', (1, 2))",
    );
    moving.prepare();
    if postgres_major() >= 18 {
        moving.old.run("ALTER PUBLICATION moving SET (publish_generated_columns = stored)");
    }
    let _running = moving.follow();
    moving.wait_until_following();
    moving.old.run("UPDATE trip SET seats = 2; UPDATE seat SET buyer = 'ann'");
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn a_membership_that_gives_more_in_the_group_is_named() {
    let moving = Move::new(1);
    let roles = "CREATE ROLE office; CREATE ROLE kiosk; GRANT office TO kiosk";
    let root = moving.group.superuser(1);
    root.run(roles);
    moving.old.run(&format!("{roles}; {BOOKINGS}"));
    moving.prepare();
    let options: &[_] =
        if postgres_major() >= 16 { &["ADMIN", "INHERIT", "SET"] } else { &["ADMIN"] };
    for option in options {
        let give = |side: &Session| match *option {
            "ADMIN" => side.run("GRANT office TO kiosk WITH ADMIN OPTION"),
            _ => side.run(&format!("GRANT office TO kiosk WITH {option} FALSE")),
        };
        give(&moving.old);
        run(&mut moving.with(&[])).fails_with("the role kiosk, which differs");
        give(&root);
    }
    let _running = moving.follow();
    moving.wait_until_following();
}

#[test]
fn partitions_with_a_foreign_key_are_emptied_and_a_childs_own_check_is_set_aside() {
    let moving = following(
        "CREATE TABLE train (id int PRIMARY KEY); INSERT INTO train VALUES (1);
         CREATE TABLE booking (train int REFERENCES train) PARTITION BY LIST (train);
         CREATE TABLE rest PARTITION OF booking DEFAULT PARTITION BY LIST (train);
         CREATE TABLE leaf PARTITION OF rest DEFAULT; INSERT INTO booking VALUES (1);
         CREATE TABLE old_fare AS SELECT -1 AS price; CREATE TABLE fare (price int);
         ALTER TABLE old_fare ADD CONSTRAINT paid CHECK (price > 0) NOT VALID;
         ALTER TABLE fare ADD CONSTRAINT paid CHECK (price > 0) NOT VALID; ALTER TABLE old_fare INHERIT fare",
        &[],
    );
    moving.old.run("INSERT INTO train VALUES (2)");
    let _running = Running(moving.with(&["--start-over"]).spawn().unwrap());
    moving.wait_for(
        1,
        "SELECT count(*) = 2 AND bool_and(lsn > 0) FROM train, interlock_move.progress",
    );
    moving.old.run("TRUNCATE booking, train");
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn a_reader_in_the_group_does_not_hold_up_the_end() {
    let moving = following(BOOKINGS, &["--compare"]);
    let (reader, root) = (moving.group.superuser(1), moving.group.superuser(1));
    reader.run("BEGIN; TABLE booking");
    let said = moving.finish().succeeds();
    assert!(said.contains("The move is complete"), "{said}");
    root.run("INSERT INTO booking VALUES (7); DELETE FROM booking WHERE id = 7");
    moving.finish().fails_with("no move is under way");
    reader.run("COMMIT");
    root.run(said.lines().find_map(|it| it.split_once("Later, run: ")).unwrap().1);
    moving.assert_complete();
}
