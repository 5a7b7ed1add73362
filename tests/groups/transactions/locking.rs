//! With `interlock.locking` on, writers wait for one another and READ COMMITTED is real.

use std::thread;

use interlock_tests::{Group, Session, force_parallel_mode};

use super::row_locks::blocked;

const TABLES: &str = "
    CREATE EXTENSION btree_gist;
    CREATE TABLE train (id int PRIMARY KEY, name text UNIQUE, n int DEFAULT 0);
    CREATE TABLE booking (id serial PRIMARY KEY, train int REFERENCES train);
    CREATE TABLE keyless (n int);
    CREATE TABLE leg (seat int, stops int4range, EXCLUDE USING gist (seat WITH =, stops WITH &&));
    CREATE TABLE parted (id int PRIMARY KEY, n int DEFAULT 0) PARTITION BY LIST (id);
    CREATE TABLE part_1 PARTITION OF parted FOR VALUES IN (1);
    CREATE TABLE part_2 PARTITION OF parted DEFAULT";

const ROWS: &str = "
    DELETE FROM booking; DELETE FROM train; DELETE FROM keyless; DELETE FROM leg; DELETE FROM parted;
    INSERT INTO train VALUES (1, 'a'), (2, 'b'); INSERT INTO keyless VALUES (0);
    INSERT INTO parted VALUES (1)";

fn start() -> Group {
    let group = Group::start(3);
    group.superuser(1).run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run(&format!("{TABLES}; {ROWS}"));
    group
}

/// A session whose conflicts the gateway does not hide.
fn session(group: &Group, id: u64) -> Session {
    let session = group.session(id);
    session.run("SET interlock.retries = 0");
    session
}

#[test]
fn only_the_database_turns_it_on_and_read_committed_is_then_the_default() {
    let group = Group::start(3);
    let old = group.session(1);
    old.fails("SET interlock.locking = on", "0A000");
    old.fails("ALTER ROLE CURRENT_USER SET interlock.locking = on", "0A000");
    old.run("ALTER DATABASE interlock SET interlock.locking = on");
    let (ann, bob) = (group.session(1), group.session(2));
    assert_eq!([&old, &ann].map(|it| it.value("SHOW interlock.locking")), ["off", "on"]);
    let level = "SHOW transaction_isolation";
    assert_eq!(ann.value(level), "read committed");
    ann.fails("SET interlock.locking = off", "0A000");

    bob.run("CREATE TABLE note (n int)");
    let sees_later_commits = |begin: &str| {
        let before = ann.number(&format!("{begin}; SELECT count(*) FROM note"));
        bob.run("INSERT INTO note VALUES (1)");
        ann.number("SELECT count(*) FROM note") > before
    };
    assert!(sees_later_commits("BEGIN"));
    assert!(!sees_later_commits("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ"));
    assert!(!sees_later_commits("INSERT INTO note VALUES (1); COMMIT AND CHAIN"));
    ann.run("COMMIT; SET default_transaction_isolation = 'repeatable read'");
    assert!(!sees_later_commits("BEGIN"));
    ann.run("COMMIT; RESET ALL");
    assert!(sees_later_commits("BEGIN"));
}

#[test]
fn parallel_workers_of_clients_and_of_appliers_take_the_setting() {
    let group = start();
    group.run("CREATE TABLE wide WITH (parallel_workers = 2) AS SELECT generate_series(1, 1000) n");
    let ann = session(&group, 1);
    ann.run("SET max_parallel_maintenance_workers = 2; SET max_parallel_workers_per_gather = 2");
    ann.run("CREATE UNIQUE INDEX ON wide (n)");
    assert_eq!(ann.number(&format!("{}; SELECT count(*) FROM wide", force_parallel_mode())), 1000);
}

/// Each case is what Ann does first, what Bob must then wait with, and what PostgreSQL answers him
/// once she has committed: his rows, or a SQLSTATE.
#[test]
fn a_second_writer_waits_and_then_goes_by_what_the_first_committed() {
    const ADD: &str = "UPDATE train SET n = n + 1 WHERE id = 1 RETURNING n";
    const NEW: &str = "INSERT INTO train VALUES (3, 'c')";
    const BOOK: &str = "INSERT INTO booking (train) VALUES (1) RETURNING train";
    const DELETE: &str = "DELETE FROM train WHERE id = 1 RETURNING n";
    let cases = [
        (ADD, ADD, "2"),
        (ADD, DELETE, "1"),
        (ADD, "UPDATE train SET n = 5 WHERE id = 1 AND n = 0 RETURNING n", ""),
        (ADD, "SELECT n FROM train WHERE id = 1 FOR SHARE", "1"),
        (ADD, "UPDATE train t SET n = t.n + k.n + 1 FROM keyless k WHERE id = 1 RETURNING t.n", "2"),
        (ADD, "INSERT INTO train VALUES (1) ON CONFLICT (id) DO UPDATE SET n = train.n + 1 RETURNING n", "2"),
        (
            ADD,
            "MERGE INTO train USING (SELECT 1 AS k) s ON id = k WHEN MATCHED THEN UPDATE SET n = n + 1;
             SELECT n FROM train WHERE id = 1",
            "2",
        ),
        (DELETE, ADD, ""),
        (DELETE, "INSERT INTO train VALUES (1, 'z', 7) ON CONFLICT (id) DO UPDATE SET n = 9 RETURNING n", "7"),
        (DELETE, "INSERT INTO train VALUES (3, 'a') RETURNING id", "3"),
        (DELETE, "INSERT INTO train VALUES (3, 'a') ON CONFLICT DO NOTHING RETURNING id", "3"),
        (DELETE, BOOK, "23503"),
        (BOOK, DELETE, "23503"),
        ("UPDATE train SET id = 7 WHERE id = 1", "UPDATE train SET n = 1 WHERE name = 'a' RETURNING id", "7"),
        ("UPDATE train SET name = 'c' WHERE id = 1", NEW, "23505"),
        (NEW, "INSERT INTO train VALUES (3, 'd')", "23505"),
        (NEW, "COPY train (id) FROM PROGRAM 'seq 3 9'", "23505"),
        (NEW, "INSERT INTO train VALUES (4, 'c') ON CONFLICT DO NOTHING RETURNING id", ""),
        (NEW, "INSERT INTO train VALUES (4, 'c') ON CONFLICT (name) DO UPDATE SET n = 1 RETURNING id", "3"),
        ("INSERT INTO leg VALUES (1, '[1,4)')", "INSERT INTO leg VALUES (1, '[3,5)')", "23P01"),
        ("UPDATE keyless SET n = n + 1", "UPDATE keyless SET n = n + 1 RETURNING n", "2"),
        ("UPDATE parted SET n = n + 1", "UPDATE parted SET n = n + 1 RETURNING n", "2"),
        ("UPDATE parted SET n = 1; UPDATE parted SET id = 2", "DELETE FROM parted", "40001"),
        (DELETE, "SELECT FROM train WHERE id = 1 FOR SHARE; INSERT INTO keyless VALUES (1) RETURNING n", "1"),
        ("UPDATE parted SET id = 2", "UPDATE parted SET n = n + 1 RETURNING n", "40001"),
        (
            "SELECT FROM train WHERE id = 1 FOR UPDATE; INSERT INTO booking (train) VALUES (1)",
            "SELECT FROM train WHERE id = 1 AND false; UPDATE train SET n = 1 WHERE id = 1; SELECT count(*) FROM booking",
            "1",
        ),
        (
            "SELECT pg_advisory_xact_lock(1); INSERT INTO booking (train) VALUES (1)",
            "DO 'BEGIN PERFORM pg_advisory_xact_lock(1); END'; INSERT INTO keyless SELECT count(*) FROM booking RETURNING n",
            "1",
        ),
    ];
    let group = start();
    let (ann, bob) = (session(&group, 1), group.superuser(2));
    bob.run("SET interlock.retries = 0");
    for (anns, bobs, expected) in cases {
        ann.run(ROWS);
        bob.run("BEGIN; SELECT count(*) FROM train, booking, keyless");
        ann.run(&format!("BEGIN; {anns}"));
        let waiting = blocked(&group, &bob, bobs);
        ann.run("COMMIT");
        let answer = waiting.wait().map_or_else(|error| error.code, |rows| rows.concat());
        assert_eq!(answer, expected, "{anns}\n{bobs}");
        assert_eq!(bob.try_run("COMMIT"), Ok(Vec::new()), "{anns}\n{bobs}");
    }
    group.assert_identical();
}

/// The row that Bob waits for lies in the middle of those that he locks together.
#[test]
fn a_statement_with_many_rows_waits_for_each_and_locks_no_other() {
    let group = start();
    let (ann, bob) = (session(&group, 1), session(&group, 2));
    for table in ["train", "parted"] {
        let add = format!("UPDATE {table} SET n = n + 1 WHERE id = 400");
        let many = "WHERE id BETWEEN 10 AND 600 AND id % 2 = 0";
        for (anns, bobs, sum) in [
            (&add, format!("UPDATE {table} SET n = n + 1 {many} RETURNING n"), 297),
            (&add, format!("DELETE FROM {table} {many} RETURNING n"), 1),
            (&add, format!("SELECT n FROM {table} {many} ORDER BY id FOR UPDATE"), 1),
            (
                &format!("DELETE FROM {table} WHERE id = 400"),
                format!(
                    "INSERT INTO {table} AS t (id, n) SELECT generate_series(10, 600, 2), 5
                     ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n"
                ),
                300,
            ),
        ] {
            ann.run(&format!("{ROWS}; INSERT INTO {table} SELECT generate_series(3, 700)"));
            ann.run(&format!("BEGIN; {anns}"));
            let waiting = blocked(&group, &bob, &format!("BEGIN; {bobs}"));
            ann.run("COMMIT");
            let rows = waiting.wait().unwrap();
            assert_eq!(rows.iter().map(|n| n.parse::<i64>().unwrap()).sum::<i64>(), sum, "{bobs}");
            let free =
                ann.run(&format!("SELECT id FROM {table} WHERE id > 2 FOR SHARE SKIP LOCKED"));
            assert_eq!(free.len(), 698 - 296, "{bobs}");
            bob.run("COMMIT");
        }
    }
    group.assert_identical();
}

#[test]
fn rows_are_not_fetched_ahead_of_whatever_could_tell() {
    let group = start();
    let ann = session(&group, 1);
    ann.run(
        "CREATE SEQUENCE number START 10;
         CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
         'BEGIN NEW.name := currval(''number''); RETURN NEW; END';
         CREATE TRIGGER note BEFORE UPDATE ON train FOR EACH ROW EXECUTE FUNCTION note()",
    );
    let inserted = ann.run(
        "INSERT INTO parted SELECT nextval('number') FROM generate_series(1, 9);
         INSERT INTO train SELECT g, nextval('number') FROM generate_series(3, 11) g
         RETURNING name = currval('number')::text",
    );
    assert_eq!(inserted, ["t"; 9]);
    assert_eq!(
        ann.run("UPDATE train SET n = nextval('number') RETURNING name = n::text"),
        ["t"; 11]
    );
}

#[test]
fn a_transaction_with_very_many_rows_can_still_update_rows_that_changed_since() {
    let group = start();
    let (ann, bob) = (session(&group, 1), session(&group, 2));
    ann.run("BEGIN; INSERT INTO train SELECT generate_series(100, 20000)");
    bob.run("UPDATE train SET n = n + 1; INSERT INTO train VALUES (3, 'c', 1)");
    ann.run("UPDATE train SET n = n + 1 WHERE id < 100; COMMIT");
    assert_eq!(bob.number("SELECT sum(n) FROM train"), 6);

    // This rival passes the lock on the key. Updating its row must not excuse the insert's claim.
    ann.run("BEGIN; INSERT INTO train SELECT generate_series(156000, 165000)");
    group.run("ALTER DATABASE interlock SET interlock.locking = off");
    let rival = group.superuser(2);
    rival.run("SET interlock.optimistic = on; SET interlock.yield_to_locks = off");
    rival.run("INSERT INTO train VALUES (165000, NULL, 7)");
    ann.fails("SELECT FROM train WHERE id = 165000 AND n = 7 FOR UPDATE; COMMIT", "40001");
}

#[test]
fn a_deferred_check_sees_what_was_acknowledged_before_the_commit() {
    let group = start();
    let (ann, bob) = (session(&group, 1), session(&group, 2));
    ann.run("ALTER TABLE booking ALTER CONSTRAINT booking_train_fkey INITIALLY DEFERRED");
    for train in 3..6 {
        bob.run(&format!("BEGIN; INSERT INTO booking (train) VALUES ({train})"));
        // A cap lets an idle applier save up. Spending that leaves it a while to wait.
        group.slow(2, 1000);
        session(&group, 2).run("INSERT INTO keyless VALUES (1)");
        group.slow(2, 4);
        ann.run(&format!("INSERT INTO train VALUES ({train})"));
        bob.run("COMMIT");
        group.slow(2, 0);
    }
}

#[test]
fn an_insert_that_waits_for_its_primary_key_holds_no_other_value_yet() {
    let group = start();
    let (ann, bob) = (session(&group, 1), session(&group, 2));
    // Keys are hashes, so one pair of them could be in the right order by chance.
    for id in 3..13 {
        let insert = format!("INSERT INTO train VALUES ({id}, '{id}')");
        ann.run(&insert);
        ann.run(&format!("BEGIN; UPDATE train SET n = 1 WHERE id = {id}"));
        let waiting = blocked(&group, &bob, &insert);
        ann.run(&format!("DELETE FROM train WHERE id = {id}; COMMIT"));
        waiting.wait().unwrap();
    }
}

#[test]
fn writers_that_would_not_wait_in_postgresql_do_not_and_all_commit() {
    let group = start();
    let (ann, bob) = (session(&group, 1), session(&group, 2));
    bob.run("SET lock_timeout = '10s'");
    for (anns, bobs) in [
        ("UPDATE train SET n = n + 1", "INSERT INTO booking (train) VALUES (1)"),
        ("INSERT INTO booking (train) VALUES (1)", "UPDATE train SET n = n + 1"),
        ("SELECT FROM train FOR SHARE", "SELECT FROM train FOR SHARE"),
        ("INSERT INTO leg VALUES (1, '[1,3)')", "INSERT INTO leg VALUES (1, '[3,5)')"),
        ("INSERT INTO keyless VALUES (1)", "INSERT INTO keyless VALUES (1)"),
        (
            "SAVEPOINT s; DELETE FROM parted; ROLLBACK TO s; INSERT INTO parted VALUES (5)",
            "DELETE FROM parted",
        ),
        ("INSERT INTO train VALUES (1) ON CONFLICT DO NOTHING", "UPDATE train SET n = 0"),
    ] {
        ann.run(&format!("BEGIN; {anns}"));
        bob.run(bobs);
        assert_eq!(ann.try_run("UPDATE train SET n = n + 1; COMMIT"), Ok(Vec::new()), "{anns}");
    }

    // A schema change that lets readers pass is over by the time that the reader writes.
    ann.run("BEGIN; SELECT FROM booking");
    bob.run("CREATE INDEX ON booking (train)");
    ann.run("INSERT INTO booking (train) VALUES (2); COMMIT");

    // The version that the foreign key's check has locked is dead long before the commit.
    ann.run("BEGIN; INSERT INTO booking (train) VALUES (2)");
    bob.run("UPDATE train SET n = n + 1");
    session(&group, 1).run("VACUUM train");
    ann.run("COMMIT");
}

#[test]
fn repeatable_read_waits_too_and_a_deadlock_across_members_is_broken() {
    let group = start();
    let (ann, bob) = (session(&group, 1), session(&group, 2));
    let add = |id: u32| format!("UPDATE train SET n = n + 1 WHERE id = {id}");
    for (end, expected) in [("COMMIT", Some("40001")), ("ROLLBACK", None)] {
        ann.run(&format!("BEGIN; {}", add(1)));
        bob.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
        let waiting = blocked(&group, &bob, &add(1));
        ann.run(end);
        assert_eq!(waiting.wait().err().map(|error| error.code).as_deref(), expected);
        bob.run("COMMIT");
    }

    ann.run(&format!("BEGIN; {}", add(1)));
    bob.run(&format!("BEGIN; {}", add(2)));
    let answers = [blocked(&group, &ann, &add(2)), bob.send(&add(1))].map(|it| it.wait());
    let codes: Vec<_> = answers.into_iter().filter_map(|it| Some(it.err()?.code)).collect();
    assert_eq!(codes, ["40P01"]);
}

/// An optimistic session from before the switch takes no locks, which is as if they had been lost.
#[test]
fn a_writer_that_ignores_the_locks_causes_conflicts_and_no_lost_update() {
    let group = Group::start_with(3, &[super::yielding::NO_YIELDING]);
    let old = group.optimistic(2);
    group.superuser(1).run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run(TABLES);
    let ann = session(&group, 1);
    for (anns, olds) in [
        ("UPDATE train SET n = n + 1", "UPDATE train SET n = n + 1 WHERE id = 1"),
        ("SELECT FROM train FOR SHARE", "UPDATE train SET n = n + 1 WHERE id = 1"),
        ("INSERT INTO train VALUES (3, 'c')", "INSERT INTO train VALUES (4, 'c')"),
        ("INSERT INTO train VALUES (3, 'c')", "INSERT INTO train VALUES (3, 'd')"),
        ("INSERT INTO booking (train) VALUES (1)", "DELETE FROM train WHERE id = 1"),
        ("DELETE FROM train WHERE id = 1", "INSERT INTO booking (train) VALUES (1)"),
        ("INSERT INTO leg VALUES (1, '[1,4)')", "INSERT INTO leg VALUES (1, '[3,5)')"),
        ("INSERT INTO train SELECT generate_series(3, 9000)", "INSERT INTO train VALUES (9000)"),
    ] {
        ann.run(ROWS);
        ann.run(&format!("BEGIN; {anns}"));
        old.run(olds);
        // Later statements have snapshots that see the other commit, and touch the same rows again.
        let again =
            "UPDATE train SET n = n + 1 WHERE id IN (3, 9000) AND xmin = pg_current_xact_id()::xid";
        ann.fails(&format!("{again}; COMMIT"), "40001");
        ann.run("ROLLBACK");
    }
    group.assert_identical();
}

#[test]
fn an_update_of_a_whole_busy_table_loses_nothing_and_never_fails() {
    const ROWS: i64 = 60_000;
    let group = start();
    let ann = session(&group, 1);
    ann.run(&format!("INSERT INTO train SELECT generate_series(3, {ROWS})"));
    let is_done = std::sync::atomic::AtomicBool::new(false);
    let sold: i64 = thread::scope(|scope| {
        let sellers = [1, 2, 3].map(|id| {
            let (seller, is_done) = (session(&group, id), &is_done);
            scope.spawn(move || {
                let mut sold = 0;
                while !is_done.load(std::sync::atomic::Ordering::Relaxed) {
                    sold += 1;
                    let id = sold * 7919 % ROWS + 1;
                    seller.run(&format!("UPDATE train SET n = n + 1 WHERE id = {id}"));
                }
                sold
            })
        });
        let updated = ann.try_run("UPDATE train SET n = n + 1");
        is_done.store(true, std::sync::atomic::Ordering::Relaxed);
        updated.unwrap();
        sellers.into_iter().map(|seller| seller.join().unwrap()).sum()
    });
    assert_eq!(ann.number("SELECT sum(n) FROM train"), ROWS + sold);
    group.assert_identical();
}
