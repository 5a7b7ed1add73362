//! By default each statement sees all earlier commits, writers wait, and the second writer of a row
//! hears at its statement that it has lost.

use std::thread;

use interlock_tests::{Group, Mode, Session, Stopped, wait_until};
use rand::prelude::*;

use super::row_locks::blocked;

const TABLES: &str = "
    CREATE TABLE seat (id int PRIMARY KEY, code text UNIQUE, n int DEFAULT 0);
    CREATE TABLE ticket (id serial PRIMARY KEY, seat int REFERENCES seat);
    CREATE TABLE late (code text UNIQUE DEFERRABLE INITIALLY DEFERRED, id serial PRIMARY KEY,
        seat int REFERENCES seat DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE keyless (id int, n int DEFAULT 0);
    CREATE TABLE coded (id int NOT NULL UNIQUE, n int DEFAULT 0);
    CREATE TABLE quiet (n int)";

const ROWS: &str = "
    DELETE FROM ticket; DELETE FROM late; DELETE FROM seat; DELETE FROM keyless; DELETE FROM coded;
    INSERT INTO seat VALUES (1, 'a'), (2, 'b');
    INSERT INTO keyless VALUES (1), (2); INSERT INTO coded VALUES (1), (2)";

/// Two clients on different members, whose conflicts the gateway does not hide.
fn start() -> (Group, Session, Session) {
    let group = Group::in_mode(Mode::Default, 3);
    group.run(&format!("{TABLES}; {ROWS}"));
    let [ann, bob] = [1, 2].map(|id| group.session(id));
    [&ann, &bob].iter().for_each(|it| _ = it.run("SET interlock.retries = 0"));
    (group, ann, bob)
}

#[test]
fn each_mode_is_chosen_by_its_settings_and_shows_its_level() {
    let (group, ann, bob) = start();
    // Whether a transaction has a snapshot for each statement, and whether its writes take locks.
    let mode_of = |session: &Session, begin: &str| {
        let before = session.number(&format!("{begin}; SELECT count(*) FROM quiet"));
        bob.run("INSERT INTO quiet VALUES (1)");
        let is_fresh = session.number("SELECT count(*) FROM quiet") > before;
        let level = if is_fresh { "read committed" } else { "repeatable read" };
        assert_eq!(session.value("SHOW transaction_isolation"), level, "{begin}");
        session.run("UPDATE seat SET n = 1 WHERE id = 1");
        let is_locked = bob.run("SELECT FROM seat WHERE id = 1 FOR UPDATE SKIP LOCKED").is_empty();
        session.run("ROLLBACK");
        (is_fresh, is_locked)
    };
    let (default, repeatable, optimistic) = ((true, true), (false, true), (false, false));
    assert_eq!(mode_of(&ann, "BEGIN"), default);
    assert_eq!(mode_of(&ann, "BEGIN ISOLATION LEVEL REPEATABLE READ"), repeatable);
    assert_eq!(mode_of(&ann, "BEGIN; SET LOCAL interlock.optimistic = on"), optimistic);
    assert_eq!(mode_of(&ann, "BEGIN"), default);

    ann.run("BEGIN; SELECT 1; SET LOCAL interlock.optimistic = on");
    ann.fails("SELECT 1", "25001");
    ann.run("ROLLBACK; SET interlock.optimistic = on");
    assert_eq!(ann.value("SHOW default_transaction_isolation"), "repeatable read");
    assert_eq!(mode_of(&ann, "BEGIN"), optimistic);
    assert_eq!(mode_of(&ann, "BEGIN ISOLATION LEVEL REPEATABLE READ"), optimistic);
    assert_eq!(mode_of(&ann, "BEGIN ISOLATION LEVEL READ COMMITTED"), default);
    assert_eq!(mode_of(&ann, "BEGIN; SET LOCAL interlock.optimistic = off"), default);
    ann.run("SET default_transaction_isolation = 'read committed'");
    assert_eq!(mode_of(&ann, "BEGIN"), default);
    ann.run("RESET ALL");
    assert_eq!(mode_of(&ann, "BEGIN"), default);

    ann.run("ALTER ROLE CURRENT_USER SET interlock.optimistic = on");
    assert_eq!(mode_of(&group.session(3), "BEGIN"), optimistic);
    ann.run("ALTER DATABASE interlock SET interlock.locking = on");
    assert_eq!(mode_of(&group.session(3), "BEGIN"), default);
}

#[test]
fn the_second_writer_of_a_row_loses_at_its_statement() {
    let (group, ann, bob) = start();
    let mut cases = vec![
        ("DELETE FROM seat WHERE id = 1".into(), "INSERT INTO seat VALUES (1, 'c')".into()),
        ("DELETE FROM seat WHERE id = 1".into(), "UPDATE seat SET id = 1 WHERE id = 2".into()),
        (
            "INSERT INTO seat VALUES (3, 'c')".into(),
            "INSERT INTO seat VALUES (3, 'd') ON CONFLICT (id) DO UPDATE SET n = 2".into(),
        ),
    ];
    for table in ["seat", "keyless", "coded"] {
        let update = format!("UPDATE {table} SET n = n + 1 WHERE id = 1");
        cases.push((update.clone(), update.clone()));
        cases.push((update, format!("DELETE FROM {table} WHERE id = 1")));
    }
    for (first, second) in &cases {
        for level in ["READ COMMITTED", "REPEATABLE READ"] {
            for waits in [true, false] {
                group.run(ROWS);
                bob.run(&format!("BEGIN ISOLATION LEVEL {level}; TABLE seat"));
                ann.run(&format!("BEGIN; {first}"));
                let pending = waits.then(|| blocked(&group, &bob, second));
                ann.run("COMMIT");
                let result = pending.map_or_else(|| bob.try_run(second), |it| it.wait());
                let error = result.expect_err(&format!("{level}: {first}; {second}"));
                assert_eq!(error.code, "40001", "{level}: {first}; {second}");
                bob.run("ROLLBACK");
            }
        }
    }
    group.assert_identical();
}

#[test]
fn a_row_that_was_deleted_and_inserted_again_has_been_written() {
    let (_group, ann, bob) = start();
    for table in ["seat", "keyless", "coded"] {
        bob.run(&format!("BEGIN; TABLE {table}"));
        ann.run(&format!("DELETE FROM {table} WHERE id = 1"));
        ann.run(&format!("INSERT INTO {table} VALUES (1)"));
        bob.fails(&format!("UPDATE {table} SET n = 1 WHERE id = 1"), "40001");
        bob.run("ROLLBACK");
    }
}

#[test]
fn a_waiter_goes_on_if_the_first_writer_rolls_back_and_other_rows_are_free() {
    let (group, ann, bob) = start();
    bob.run("BEGIN; TABLE seat");
    ann.run("UPDATE seat SET n = 5 WHERE id = 2");
    ann.run("BEGIN; UPDATE seat SET n = 1 WHERE id = 1");
    let pending = blocked(&group, &bob, "UPDATE seat SET n = n + 2 WHERE id = 1");
    ann.run("ROLLBACK");
    pending.wait().unwrap();
    bob.run("COMMIT");
    assert_eq!(ann.run("SELECT n FROM seat ORDER BY id"), ["2", "5"]);
}

#[test]
fn a_first_statement_that_only_waited_is_run_again_unseen() {
    let (group, ann, _) = start();
    let bob = group.session(2);
    ann.run("BEGIN; UPDATE seat SET n = n + 1 WHERE id = 1");
    bob.run("BEGIN");
    let pending = blocked(&group, &bob, "UPDATE seat SET n = n + 1 WHERE id = 1 RETURNING n");
    ann.run("COMMIT");
    assert_eq!(pending.wait().unwrap(), ["2"]);
    bob.run("COMMIT");
}

#[test]
fn a_lock_by_name_begins_a_transaction_later_unless_what_it_has_used_has_changed() {
    let (group, ann, bob) = start();
    let locks = [
        "SELECT FROM seat WHERE id = 1 FOR UPDATE",
        "SELECT pg_advisory_xact_lock(1)",
        "LOCK seat IN EXCLUSIVE MODE",
    ];
    for lock in locks {
        for (used, is_later) in [("quiet", true), ("coded", false)] {
            bob.run(&format!("BEGIN; TABLE {used}"));
            ann.run(&format!(
                "BEGIN; {lock}; UPDATE seat SET n = n + 1; UPDATE coded SET n = n + 1"
            ));
            let pending = bob.send(lock);
            ann.run("COMMIT");
            pending.wait().unwrap();
            let result = bob.try_run("UPDATE seat SET n = n + 1; COMMIT").map_err(|it| it.code);
            assert_eq!(result.err().as_deref(), (!is_later).then_some("40001"), "{lock}, {used}");
            bob.run("ROLLBACK");
        }
    }
    group.assert_identical();
}

/// The query would otherwise miss the seat that was sold while it waited, and its client sell it again.
#[test]
fn a_locking_query_that_begins_its_transaction_later_shows_the_rows_of_that_moment() {
    let (group, ann, bob) = start();
    ann.run("UPDATE seat SET n = 1 WHERE id = 1");
    ann.run("BEGIN; UPDATE seat SET n = 1");
    let sold = "BEGIN; SELECT id FROM seat WHERE n = 1 ORDER BY id FOR UPDATE";
    let pending = blocked(&group, &bob, sold);
    ann.run("COMMIT");
    // That is PostgreSQL's answer, so the transaction has kept its start.
    assert_eq!(pending.wait().unwrap(), ["1"]);
    bob.fails("UPDATE seat SET n = 1 WHERE id = 2", "40001");

    bob.run("ROLLBACK");
    ann.run("BEGIN; UPDATE seat SET n = 2");
    let total = "BEGIN; SELECT (SELECT sum(n) FROM seat) FROM seat WHERE id = 1 FOR UPDATE";
    let pending = blocked(&group, &bob, total);
    ann.run("COMMIT");
    assert_eq!(pending.wait().unwrap(), ["4"]);
    bob.run("UPDATE seat SET n = 3; COMMIT");
}

#[test]
fn rivals_for_a_value_or_a_parent_meet_as_on_postgresql() {
    let (group, ann, bob) = start();
    let cases = [
        ("INSERT INTO seat VALUES (3, 'c')", "INSERT INTO seat VALUES (3, 'd')", Some("23505")),
        ("INSERT INTO seat VALUES (3, 'c')", "INSERT INTO seat VALUES (4, 'c')", Some("23505")),
        ("DELETE FROM seat WHERE id = 1", "INSERT INTO seat VALUES (3, 'a')", None),
        ("DELETE FROM seat WHERE id = 1", "INSERT INTO ticket (seat) VALUES (1)", Some("23503")),
        ("INSERT INTO ticket (seat) VALUES (1)", "DELETE FROM seat WHERE id = 1", Some("23503")),
        ("INSERT INTO late VALUES ('a')", "INSERT INTO late VALUES ('a'); COMMIT", Some("23505")),
        (
            "DELETE FROM seat WHERE id = 1",
            "INSERT INTO late (seat) VALUES (1); COMMIT",
            Some("23503"),
        ),
    ];
    for (first, second, code) in cases {
        group.run(ROWS);
        bob.run("BEGIN; TABLE seat");
        ann.run(&format!("BEGIN; {first}"));
        let pending = blocked(&group, &bob, second);
        ann.run("COMMIT");
        assert_eq!(pending.wait().err().map(|it| it.code).as_deref(), code, "{first}; {second}");
        bob.run("COMMIT");
    }
    group.assert_identical();
}

#[test]
fn a_bulk_statement_hears_of_a_rival_before_its_commit() {
    let (group, ann, bob) = start();
    ann.run("INSERT INTO seat SELECT generate_series(3, 20000)");
    bob.run("BEGIN; TABLE quiet");
    ann.run("UPDATE seat SET n = 1 WHERE id = 20000");
    bob.fails("UPDATE seat SET n = n + 1", "40001");
    bob.run("ROLLBACK");

    // The rows of a large transaction are remembered apart from the others.
    bob.run("BEGIN; TABLE quiet");
    ann.run("UPDATE seat SET n = n + 1");
    bob.fails("UPDATE seat SET n = 0 WHERE id = 15000", "40001");
    bob.run("ROLLBACK");
    group.assert_identical();
}

#[test]
fn the_lock_of_a_plain_write_or_of_a_foreign_key_meets_those_of_other_members() {
    let (group, ann, bob) = start();
    let (row, write) = ("TABLE seat FOR UPDATE", "UPDATE seat SET n = n");
    let child = "INSERT INTO ticket (seat) VALUES (1)";
    for (one, other) in [(row, write), (write, write), (row, child), (child, "DELETE FROM seat")] {
        for (hers, his) in [(one, other), (other, one)] {
            ann.run(&format!("BEGIN; {hers}"));
            let pending = blocked(&group, &bob, &format!("BEGIN; {his}"));
            ann.run("ROLLBACK");
            pending.wait().unwrap();
            bob.run("ROLLBACK");
        }
    }
}

#[test]
fn a_function_that_swallows_a_conflict_fails_its_statement() {
    let (_group, ann, bob) = start();
    ann.run(
        "CREATE FUNCTION try_to_sell() RETURNS int LANGUAGE plpgsql AS
         'BEGIN UPDATE seat SET n = 1; RETURN 1; EXCEPTION WHEN others THEN RETURN 0; END'",
    );
    for sale in ["SELECT try_to_sell()", "INSERT INTO quiet VALUES (try_to_sell())"] {
        bob.run("BEGIN; TABLE seat");
        ann.run("UPDATE seat SET n = 2");
        bob.fails(sale, "40001");
        bob.run("ROLLBACK");
    }
}

#[test]
fn a_new_row_without_a_key_does_not_lose_to_the_delete_of_an_equal_one() {
    let (group, ann, bob) = start();
    bob.run("BEGIN; INSERT INTO keyless VALUES (1)");
    ann.run("DELETE FROM keyless WHERE id = 1");
    bob.run("COMMIT");
    assert_eq!(ann.number("SELECT count(*) FROM keyless WHERE id = 1"), 1);
    group.assert_identical();
}

#[test]
fn with_one_snapshot_an_advisory_lock_comes_in_time_or_fails_its_statement() {
    let (group, ann, _) = start();
    let (lock, count) = ("SELECT pg_advisory_xact_lock(1)", "SELECT count(*) FROM quiet");
    let sale = format!("BEGIN; {lock}; INSERT INTO quiet {count}");
    for bob in [group.repeatable_read(2), group.optimistic(2)] {
        bob.run("SET interlock.retries = 0");
        bob.run("BEGIN; TABLE seat");
        ann.run(&format!("{sale}; COMMIT"));
        bob.fails(lock, "40001");
        bob.run("ROLLBACK");

        ann.run(&sale);
        let pending = blocked(&group, &bob, &sale);
        ann.run("COMMIT");
        pending.wait().unwrap();
        bob.run("COMMIT");
    }
    assert_eq!(ann.value("SELECT count(*), count(DISTINCT n) FROM quiet"), "6|6");
}

#[test]
fn with_one_snapshot_a_row_lock_that_comes_too_late_fails_its_statement_by_either_protocol() {
    let (group, ann, _) = start();
    let (bob, lock) = (group.repeatable_read(2), "SELECT FROM seat WHERE id = 1 FOR UPDATE");
    for is_extended in [false, true] {
        bob.run("BEGIN; TABLE seat");
        ann.run(&format!("BEGIN; {lock}; INSERT INTO quiet VALUES (1); COMMIT"));
        if is_extended {
            let error = interlock_tests::block_on(bob.client().query(lock, &[])).unwrap_err();
            assert_eq!(error.code().unwrap().code(), "40001");
        } else {
            bob.fails(lock, "40001");
        }
        bob.run("ROLLBACK");
    }
}

/// `#` and `@` stand for numbers from a few.
const STATEMENTS: [&str; 22] = [
    "SELECT * FROM seat WHERE id = #",
    "SELECT FROM seat WHERE id = # FOR UPDATE",
    "SELECT FROM seat WHERE id = # FOR SHARE SKIP LOCKED",
    "SELECT pg_advisory_xact_lock(#)",
    "INSERT INTO seat VALUES (#, '@')",
    "INSERT INTO seat VALUES (#, '@') ON CONFLICT DO NOTHING",
    "INSERT INTO seat VALUES (#) ON CONFLICT (id) DO UPDATE SET n = seat.n + 1",
    "UPDATE seat SET n = n + 1 WHERE id = #",
    "UPDATE seat SET code = '@' WHERE id = #",
    "UPDATE seat SET id = @ WHERE id = #",
    "DELETE FROM seat WHERE id = #",
    "INSERT INTO ticket (seat) VALUES (#)",
    "DELETE FROM ticket WHERE seat = #",
    "INSERT INTO late (code, seat) VALUES ('@', #)",
    "UPDATE late SET seat = # WHERE code = '@'",
    "DELETE FROM late WHERE seat = #",
    "INSERT INTO coded VALUES (#)",
    "UPDATE coded SET n = n + 1 WHERE id = #",
    "DELETE FROM coded WHERE id = #",
    "INSERT INTO keyless VALUES (#)",
    "UPDATE keyless SET n = n + 1 WHERE id = #",
    "DELETE FROM keyless WHERE id = #",
];

#[test]
fn no_rival_fails_a_commit() {
    let (group, ..) = start();
    thread::scope(|scope| {
        for client in 0..6 {
            let (session, mut random) =
                (group.session(1 + client % 3), StdRng::seed_from_u64(client));
            scope.spawn(move || {
                for _ in 0..300 {
                    session.run("BEGIN");
                    let statements = [(); 3].map(|()| {
                        let [one, other] = [(); 2].map(|()| random.random_range(1..=6).to_string());
                        STATEMENTS
                            .choose(&mut random)
                            .unwrap()
                            .replace('#', &one)
                            .replace('@', &other)
                    });
                    if statements.iter().all(|sql| session.try_run(sql).is_ok())
                        && let Err(error) = session.try_run("COMMIT")
                    {
                        // Deferred constraints fail a commit on PostgreSQL too.
                        assert_ne!(error.code, "40001", "{statements:#?}: {error:?}");
                    }
                    session.run("ROLLBACK");
                }
            });
        }
    });
    group.assert_identical();
}

#[test]
fn a_writer_loses_to_a_commit_that_left_no_new_version_of_a_row_without_a_key() {
    let (_group, ann, bob) = start();
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        for first in ["UPDATE keyless SET n = n", "SELECT FROM keyless FOR UPDATE"] {
            bob.run(&format!("BEGIN ISOLATION LEVEL {level}; TABLE keyless"));
            ann.run(first);
            bob.fails("UPDATE keyless SET n = 1 WHERE id = 1", "40001");
            bob.run("ROLLBACK");
        }
    }
}

#[test]
fn a_rename_does_not_hide_the_first_writer() {
    let (_group, ann, bob) = start();
    bob.run("BEGIN; TABLE quiet");
    ann.run("UPDATE seat SET n = 1 WHERE id = 1");
    ann.run("ALTER TABLE seat RENAME TO place");
    bob.run("UPDATE place SET n = 2 WHERE id = 2");
    bob.fails("UPDATE place SET n = 2 WHERE id = 1", "40001");
}

/// Schema changes that give the rows of `hall.place` other keys, each with the table's name and its
/// rows' label afterwards.
const REKEYINGS: [(&str, &str, &str); 6] = [
    ("ALTER TABLE hall.place RENAME TO spot", "hall.spot", "box"),
    ("ALTER TABLE hall.place SET SCHEMA public", "public.place", "box"),
    ("ALTER SCHEMA hall RENAME TO arena", "arena.place", "box"),
    ("ALTER TABLE hall.place ALTER id TYPE numeric", "hall.place", "box"),
    (
        "ALTER TABLE hall.place DROP CONSTRAINT place_pkey, ADD PRIMARY KEY (id)",
        "hall.place",
        "box",
    ),
    ("ALTER TYPE hall.tier RENAME VALUE 'box' TO 'loge'", "hall.place", "loge"),
];

const OPTIMISTIC: &str = "REPEATABLE READ; SET LOCAL interlock.optimistic = on";

fn create_hall(session: &Session) {
    session.run("DROP TABLE IF EXISTS place; DROP SCHEMA IF EXISTS hall, arena CASCADE");
    session.run(
        "CREATE SCHEMA hall; CREATE TYPE hall.tier AS ENUM ('box');
         CREATE TABLE hall.place (id int, tier hall.tier, n int, PRIMARY KEY (id, tier))",
    );
    session.run("INSERT INTO hall.place SELECT generate_series(1, 3), 'box'");
}

#[test]
fn no_schema_change_hides_that_another_has_removed_a_primary_key() {
    let (group, ann, bob) = start();
    let mut unnoticed = Vec::new();
    for (change, table, label) in REKEYINGS {
        for (level, removal, end) in [
            ("READ COMMITTED", "DELETE FROM hall.place", "; COMMIT; BEGIN"),
            ("READ COMMITTED", "DELETE FROM hall.place", ""),
            ("READ COMMITTED", "UPDATE hall.place SET id = 9", "; COMMIT; BEGIN"),
            ("REPEATABLE READ", "DELETE FROM hall.place", "; COMMIT; BEGIN"),
            (OPTIMISTIC, "DELETE FROM hall.place", "; COMMIT; BEGIN"),
        ] {
            create_hall(&ann);
            bob.run(&format!("BEGIN ISOLATION LEVEL {level}; TABLE quiet"));
            ann.run(&format!("BEGIN; {removal} WHERE id = 1{end}"));
            ann.run(&format!("{change}; COMMIT"));
            // One snapshot has no second barrier, and the new name must have arrived.
            group.session(2).run("TABLE quiet");
            let commit = if level == OPTIMISTIC { "; COMMIT" } else { "" };
            match bob.try_run(&format!("INSERT INTO {table} VALUES (1, '{label}'){commit}")) {
                Ok(_) => unnoticed.push(format!("{level}: {removal}{end}; {change}")),
                Err(error) => assert_eq!(error.code, "40001", "{change}: {error:?}"),
            }
            bob.run("ROLLBACK");
        }
    }
    assert!(unnoticed.is_empty(), "{unnoticed:#?}");
}

#[test]
fn no_schema_change_hides_an_update_that_changed_nothing() {
    let (_group, ann, bob) = start();
    let loses_its_key = ("ALTER TABLE hall.place DROP CONSTRAINT place_pkey", "hall.place", "");
    let mut unnoticed = Vec::new();
    for (change, table, _) in REKEYINGS.into_iter().chain([loses_its_key]) {
        for (name, changer) in [("ann", &ann), ("bob", &bob)] {
            create_hall(&ann);
            bob.run("BEGIN; TABLE seat");
            ann.run(
                "UPDATE hall.place SET n = n WHERE id = 1; UPDATE seat SET n = coalesce(n, 0) + 1",
            );
            changer.run(change);
            match bob.try_run(&format!("UPDATE {table} SET n = n WHERE id = 1; COMMIT")) {
                Ok(_) => unnoticed.push(format!("{name}: {change}")),
                Err(error) => assert_eq!(error.code, "40001", "{change}: {error:?}"),
            }
            bob.run("ROLLBACK");
        }
    }
    assert!(unnoticed.is_empty(), "{unnoticed:#?}");

    create_hall(&ann);
    bob.run("BEGIN; TABLE quiet");
    ann.run("ALTER TABLE hall.place ADD price int; CREATE INDEX ON hall.place (price)");
    bob.run("UPDATE hall.place SET n = 1 WHERE id = 1; COMMIT");
    bob.run("BEGIN; TABLE quiet; ALTER TABLE hall.place RENAME TO spot");
    ann.run("UPDATE seat SET n = n + 1");
    bob.run("UPDATE hall.spot SET n = 2; COMMIT");
}

#[test]
fn no_schema_change_hides_one_who_has_only_locked_a_row() {
    let (group, ann, bob) = start();
    let loses_its_key = ("ALTER TABLE hall.place DROP CONSTRAINT place_pkey", "hall.place", "");
    let mut unnoticed = Vec::new();
    for (change, table, _) in REKEYINGS.into_iter().chain([loses_its_key]) {
        for (name, changer, level, lock) in [
            ("ann", &ann, "READ COMMITTED", "SHARE"),
            (
                "ann",
                &ann,
                "READ COMMITTED",
                "UPDATE; SAVEPOINT s; DELETE FROM hall.place; ROLLBACK TO s",
            ),
            ("bob", &bob, "READ COMMITTED", "UPDATE"),
            ("ann", &ann, "REPEATABLE READ", "UPDATE"),
            ("bob", &bob, "REPEATABLE READ", "UPDATE"),
            ("ann", &ann, OPTIMISTIC, "UPDATE"),
            ("bob", &bob, OPTIMISTIC, "UPDATE"),
        ] {
            create_hall(&ann);
            bob.run(&format!("BEGIN ISOLATION LEVEL {level}; TABLE seat"));
            ann.run(&format!("BEGIN; SELECT FROM hall.place WHERE id = 1 FOR {lock}"));
            ann.run("UPDATE seat SET n = coalesce(n, 0) + 1; COMMIT");
            let sale = changer.try_run(change).and_then(|_| {
                // One snapshot has no second barrier, and the new name must have arrived.
                group.session(2).run("TABLE quiet");
                bob.try_run(&format!("UPDATE {table} SET n = 1 WHERE id = 1; COMMIT"))
            });
            match sale {
                Ok(_) => unnoticed.push(format!("{level}, FOR {lock}, {name}: {change}")),
                Err(error) => assert_eq!(error.code, "40001", "{change}: {error:?}"),
            }
            bob.run("ROLLBACK");
        }
    }
    assert!(unnoticed.is_empty(), "{unnoticed:#?}");

    create_hall(&ann);
    bob.run("BEGIN; TABLE seat");
    ann.run("SELECT FROM hall.place WHERE id = 1 FOR UPDATE; UPDATE seat SET n = n + 1");
    ann.run("ALTER TABLE hall.place ADD price int");
    bob.run("UPDATE hall.place SET n = 1 WHERE id = 2; COMMIT; BEGIN; TABLE seat");
    ann.run(
        "SELECT FROM hall.place WHERE id = 1 FOR UPDATE; UPDATE hall.place SET n = 1 WHERE id = 1",
    );
    ann.run("ALTER TABLE hall.place RENAME TO spot");
    bob.run("UPDATE hall.spot SET n = 2 WHERE id = 2; COMMIT");
}

#[test]
fn an_insert_passes_a_schema_change_that_hides_no_removal() {
    let (_group, ann, bob) = start();
    // The next test is about a schema's rename.
    for (change, table, label) in REKEYINGS.iter().filter(|it| !it.0.starts_with("ALTER SCHEMA")) {
        create_hall(&ann);
        ann.run("DELETE FROM hall.place WHERE id = 1");
        bob.run("BEGIN; TABLE quiet");
        ann.run("UPDATE hall.place SET n = 1; INSERT INTO hall.place VALUES (4, 'box')");
        ann.run(change);
        ann.run(&format!("DELETE FROM {table} WHERE id = 2"));
        bob.run(&format!("INSERT INTO {table} VALUES (1, '{label}'); COMMIT"));
    }

    create_hall(&ann);
    bob.run("BEGIN; TABLE quiet");
    ann.run("DELETE FROM hall.place WHERE id = 1");
    ann.run("ALTER TABLE hall.place ADD price int, ALTER n TYPE bigint");
    bob.run("INSERT INTO hall.place VALUES (4, 'box'); COMMIT");
}

#[test]
fn a_writer_that_is_older_than_its_schemas_name_hears_so_at_its_statement() {
    let (group, ann, bob) = start();
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        create_hall(&ann);
        bob.run(&format!("BEGIN ISOLATION LEVEL {level}; TABLE quiet"));
        ann.run("ALTER SCHEMA hall RENAME TO arena");
        group.session(2).run("TABLE quiet");
        bob.fails("INSERT INTO arena.place VALUES (4, 'box')", "40001");
        bob.run("ROLLBACK; BEGIN; INSERT INTO arena.place VALUES (4, 'box')");
        bob.run("COMMIT");
    }
}

#[test]
fn a_duplicate_is_reported_as_one_after_a_removal_and_a_rename() {
    let (_group, ann, bob) = start();
    bob.run("BEGIN; TABLE quiet");
    ann.run("DELETE FROM seat WHERE id = 1; ALTER TABLE seat RENAME TO place");
    bob.fails("INSERT INTO place VALUES (2)", "23505");
}

#[test]
fn a_row_without_a_primary_key_is_not_overwritten_after_it_got_another_unique_value() {
    let (_group, ann, bob) = start();
    ann.run("CREATE TABLE account (id int, code int UNIQUE, n int)");
    for first in ["UPDATE account SET code = 3, n = 5", "INSERT INTO account VALUES (2, 3, 5)"] {
        for code in ["1", "NULL"] {
            ann.run(&format!("DELETE FROM account; INSERT INTO account VALUES (1, {code}, 0)"));
            bob.run("BEGIN; TABLE account");
            ann.run(first);
            bob.fails("UPDATE account SET n = 1 WHERE code = 3", "40001");
            bob.run("ROLLBACK");
        }
    }
}

/// Otherwise the delete could arrive between the grant and the heap, and only the `COMMIT` would tell.
#[test]
fn the_lock_on_a_unique_value_shows_who_took_it_from_a_row_without_a_primary_key() {
    let (group, ann, bob) = start();
    bob.run("SET interlock.consistency = local");
    for removal in ["DELETE FROM coded", "UPDATE coded SET id = 9"] {
        ann.run(ROWS);
        group.assert_identical();
        let appliers = Stopped::appliers(&group, &[2]);
        ann.run(&format!("{removal} WHERE id = 1"));
        let insert = bob.send("BEGIN; INSERT INTO coded VALUES (1)");
        wait_until("it has asked for its lock", || {
            insert.is_answered() || !ann.run("SELECT 1 FROM interlock.locks").is_empty()
        });
        drop(appliers);
        insert.wait().unwrap();
        bob.run("UPDATE coded SET n = 1 WHERE id = 1; DELETE FROM coded WHERE id = 1");
        bob.run("COMMIT");
    }
}

#[test]
fn no_stale_save_brings_back_a_row_whose_key_has_an_unknown_comparison() {
    let (group, ann, bob) = start();
    ann.run("CREATE TABLE booking (departs interval PRIMARY KEY, who text)");
    let saves = ["", "ON CONFLICT DO NOTHING", "ON CONFLICT (departs) DO UPDATE SET who = 'Bob'"];
    let levels = ["READ COMMITTED", "REPEATABLE READ", OPTIMISTIC];
    for (level, clause) in levels.into_iter().flat_map(|level| saves.map(|it| (level, it))) {
        bob.run("INSERT INTO booking VALUES ('08:15')");
        bob.run(&format!("BEGIN ISOLATION LEVEL {level}; TABLE booking"));
        ann.run("DELETE FROM booking");
        // One snapshot has no second barrier, and the delete must have arrived.
        group.session(2).run("TABLE quiet");
        let commit = if level == OPTIMISTIC { "; COMMIT" } else { "" };
        let save =
            bob.try_run(&format!("INSERT INTO booking VALUES ('08:15', 'Bob') {clause}{commit}"));
        assert_eq!(save.map_err(|it| it.code), Err("40001".into()), "{level}");
        bob.run("ROLLBACK");
    }
}

#[test]
fn the_concurrent_drop_of_a_unique_index_hides_no_locker() {
    let (_group, ann, bob) = start();
    ann.run("CREATE UNIQUE INDEX by_id ON keyless (id)");
    bob.run("BEGIN; TABLE quiet");
    ann.run("SELECT FROM keyless WHERE id = 1 FOR UPDATE; INSERT INTO quiet VALUES (1)");
    ann.run("DROP INDEX CONCURRENTLY by_id");
    let sale = bob.try_run("UPDATE keyless SET n = 1 WHERE id = 1");
    assert_eq!(sale.map_err(|it| it.code), Err("40001".into()));
}

#[test]
fn a_deferred_trigger_passes_a_locker_across_a_schema_change() {
    let (_group, ann, bob) = start();
    ann.run(
        "CREATE FUNCTION count_it() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN UPDATE coded SET n = n + 1 WHERE id = 2; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER count_it AFTER INSERT ON ticket INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION count_it()",
    );
    bob.run("BEGIN; INSERT INTO ticket (seat) VALUES (1)");
    ann.run("SELECT FROM coded WHERE id = 1 FOR UPDATE; INSERT INTO quiet VALUES (1)");
    ann.run("ALTER TABLE coded ADD note text");
    bob.run("COMMIT");
}

#[test]
fn a_comment_on_a_table_without_a_key_fails_no_write_beside_the_locker_of_another_row() {
    let (_group, ann, bob) = start();
    bob.run("BEGIN; TABLE quiet");
    ann.run("SELECT FROM keyless WHERE id = 1 FOR UPDATE; INSERT INTO quiet VALUES (1)");
    ann.run("COMMENT ON TABLE keyless IS 'Seats'");
    assert_eq!(bob.value("DELETE FROM keyless WHERE id = 2 RETURNING id"), "2");
    bob.run("COMMIT");
}

#[test]
fn the_second_writers_hint_names_locking_only_where_that_would_help() {
    for lanes in ["clients.shared_lane=false", "clients.force_lanes=true"] {
        let group = Group::found_in(Mode::Default, 1, &[lanes], &[]);
        group.run(&format!("{TABLES}; {ROWS}"));
        let [ann, bob] = [1, 1].map(|id| group.session(id));
        for (begin, would_help) in
            [("BEGIN", true), ("BEGIN ISOLATION LEVEL REPEATABLE READ", false)]
        {
            bob.run(begin);
            bob.run("SELECT n FROM seat WHERE id = 1");
            ann.run("UPDATE seat SET n = n + 1 WHERE id = 1");
            let error = bob.fails("UPDATE seat SET n = n + 1 WHERE id = 1", "40001");
            assert_eq!(error.hint.contains("SET interlock.locking = on"), would_help, "{error:?}");
            bob.run("ROLLBACK");
        }
    }
}
