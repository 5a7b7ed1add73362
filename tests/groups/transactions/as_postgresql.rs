//! Statements that once got another answer than PostgreSQL's, or waited where it does not.

use interlock_tests::{Group, Session, eventually, wait_until};

use super::row_locks::blocked;

/// A group with these tables, and a session on each of two members whose conflicts are not hidden.
fn start(locking: &str, tables: &str) -> (Group, Session, Session) {
    let group = Group::start_with(3, &[super::hot_rows::CONDUCTED]);
    group.superuser(1).run(&format!("ALTER DATABASE interlock SET interlock.locking = {locking}"));
    group.run(tables);
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    for session in [&ann, &bob] {
        session.run("SET interlock.retries = 0; SET lock_timeout = '60s'");
    }
    (group, ann, bob)
}

#[test]
fn each_row_is_written_before_the_next_is_fetched() {
    let (_group, ann, _) = start(
        "on",
        "CREATE TABLE seat (id int PRIMARY KEY, train int, buyer int);
         CREATE TABLE waiting (buyer int PRIMARY KEY, train int);
         INSERT INTO seat SELECT generate_series(1, 20), 1;
         INSERT INTO waiting SELECT generate_series(1, 10), 1;
         CREATE TABLE share (id int PRIMARY KEY, parts int CHECK (parts <> 0));
         CREATE UNIQUE INDEX ON share ((100 / parts))",
    );
    let seated = ann.run(
        "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_memoize = off;
         UPDATE seat SET buyer = waiting.buyer
           FROM waiting, LATERAL (SELECT id FROM seat WHERE train = waiting.train AND buyer IS NULL
                                   ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) free
          WHERE seat.id = free.id RETURNING seat.id",
    );
    assert_eq!(seated.len(), 10);
    ann.fails("INSERT INTO share VALUES (1, 1), (2, 2), (3, 0)", "23514");
    ann.fails("INSERT INTO waiting SELECT 30 / n FROM unnest('{1,2,3,0}'::int[]) n", "23505");
}

#[test]
fn an_upsert_that_has_waited_finds_the_row_although_another_index_clashes_too() {
    let (group, ann, bob) = start(
        "on",
        "CREATE TABLE payment (id int PRIMARY KEY, reference text UNIQUE, n int DEFAULT 1);
         CREATE TABLE parted (LIKE payment, UNIQUE (id), UNIQUE (id, reference)) PARTITION BY LIST (id);
         CREATE TABLE part PARTITION OF parted DEFAULT",
    );
    let add = "(id) DO UPDATE SET n = p.n + 1";
    for table in ["payment", "parted"] {
        for (action, n) in [("(id) DO NOTHING", 1), (add, 2)] {
            let insert =
                format!("INSERT INTO {table} AS p VALUES (1, 'a', 1) ON CONFLICT {action}");
            for bobs in [insert.clone(), format!("WITH unread AS ({insert}) SELECT")] {
                ann.run(&format!("DELETE FROM {table}"));
                ann.run(&format!("BEGIN; {insert}"));
                let waiting = blocked(&group, &bob, &bobs);
                ann.run("COMMIT");
                assert_eq!(waiting.wait().err(), None, "{bobs}");
                assert_eq!(bob.number(&format!("SELECT n FROM {table}")), n, "{bobs}");
            }
        }
    }
    bob.fails("INSERT INTO payment VALUES (2, 'a') ON CONFLICT (id) DO NOTHING", "23505");

    // `DO NOTHING` waits for a row that may be about to go, also within a `WITH`.
    ann.run("BEGIN; DELETE FROM payment");
    let insert = "INSERT INTO payment VALUES (1) ON CONFLICT DO NOTHING RETURNING id";
    let waiting = blocked(&group, &bob, &format!("WITH new AS ({insert}) TABLE new"));
    ann.run("COMMIT");
    assert_eq!(waiting.wait().unwrap(), ["1"]);
    group.assert_identical();
}

#[test]
fn rows_that_changed_during_a_statement_are_skipped_only_if_they_are_no_longer_wanted() {
    for locking in ["on", "off"] {
        let (group, ann, bob) = start(
            locking,
            "CREATE TABLE seat (id int PRIMARY KEY, price int);
             CREATE TABLE keyless (LIKE seat); CREATE TABLE twins (LIKE seat);
             INSERT INTO seat SELECT generate_series(1, 10), 5; INSERT INTO keyless TABLE seat;
             INSERT INTO twins SELECT 1, 5 FROM seat",
        );
        for table in ["seat", "keyless", "twins"] {
            for (price, count) in [(6, 10), (9, 0)] {
                ann.run(&format!(
                    "BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE {table} SET price = {price}"
                ));
                let cheap = format!(
                    "BEGIN; SELECT id FROM {table}
                      WHERE price < 9 AND (SELECT pg_advisory_xact_lock(1)) IS NOT NULL
                        FOR UPDATE SKIP LOCKED"
                );
                let waiting = blocked(&group, &bob, &cheap);
                ann.run("COMMIT");
                let answer = waiting.wait().map(|rows| rows.len()).map_err(|error| error.code);
                assert_eq!(answer, Ok(count), "{table}, locking {locking}");
                bob.run("ROLLBACK");
            }
        }
    }
}

#[test]
fn rows_are_locked_one_by_one_although_the_comparison_of_their_key_is_unknown() {
    for locking in ["off", "on"] {
        let (group, ann, bob) = start(
            locking,
            "CREATE TABLE phrase (words tsvector PRIMARY KEY, n int DEFAULT 0);
             CREATE TABLE phrases (words tsvector[] PRIMARY KEY, n int DEFAULT 0);
             INSERT INTO phrase VALUES ('a'), ('b'); INSERT INTO phrases VALUES ('{a}'), ('{b}');
             CREATE TABLE signed (words numeric PRIMARY KEY, n int DEFAULT 0);
             INSERT INTO signed VALUES (1), (-1)",
        );
        for table in ["phrase", "phrases", "signed"] {
            let free = format!("SELECT words FROM {table} LIMIT 1 FOR UPDATE SKIP LOCKED");
            let take =
                format!("BEGIN; UPDATE {table} SET n = n + 1 WHERE words = ({free}) RETURNING n");
            assert_eq!([&ann, &bob].map(|it| it.run(&take)), [["1"], ["1"]]);
            assert!(group.session(3).run(&free).is_empty());
            [&ann, &bob].into_iter().for_each(|it| drop(it.run("COMMIT")));
            assert_eq!(bob.number(&format!("SELECT sum(n) FROM {table}")), 2);
        }
        group.assert_identical();
    }
}

#[test]
fn writers_that_update_and_then_insert_under_an_unknown_comparison_do_not_deadlock() {
    let (group, ann, bob) = start(
        "on",
        "CREATE TABLE phrase (words tsvector PRIMARY KEY, n int DEFAULT 0);
         INSERT INTO phrase VALUES ('a'), ('b'), ('c')",
    );
    let cyd = group.synchronized(3);
    for (session, words) in [(&ann, "a"), (&bob, "b"), (&cyd, "c")] {
        session.run(&format!("BEGIN; UPDATE phrase SET n = 1 WHERE words = '{words}'"));
    }
    ann.run("SET LOCAL lock_timeout = '20s'; INSERT INTO phrase VALUES ('d')");
    let waiting = blocked(&group, &bob, "INSERT INTO phrase VALUES ('e'); COMMIT");
    cyd.run("COMMIT");
    ann.run("COMMIT");
    waiting.wait().unwrap();
    assert_eq!(ann.run("SELECT count(*) || ' ' || sum(n) FROM phrase"), ["5 3"]);
    group.assert_identical();
}

#[test]
fn a_waiter_for_a_row_without_a_primary_key_is_not_in_its_holders_way() {
    let (group, ann, bob) = start("on", "CREATE TABLE hold (seat int UNIQUE, minutes int)");
    for first in ["UPDATE hold SET minutes = 10", "SELECT FROM hold FOR KEY SHARE"] {
        ann.run("DELETE FROM hold; INSERT INTO hold VALUES (1, 5)");
        ann.run(&format!("BEGIN; {first}"));
        let waiting = blocked(&group, &bob, "DELETE FROM hold WHERE seat = 1 RETURNING seat");
        ann.run("UPDATE hold SET minutes = 20; UPDATE hold SET seat = 2; COMMIT");
        assert_eq!(waiting.wait(), Ok(Vec::new()), "{first}");
    }
    group.assert_identical();
}

#[test]
fn a_duplicate_waits_for_the_writer_of_its_row_and_is_not_in_its_way() {
    let (group, ann, bob) =
        start("on", "CREATE TABLE hold (id int PRIMARY KEY, seat int UNIQUE, minutes int)");
    let (beside, observer) = (group.synchronized(1), group.superuser(1));
    let waits = "SELECT (SELECT count(*) FROM pg_locks WHERE NOT granted)
                      + (SELECT count(*) FROM interlock.locks WHERE NOT granted)";
    for other in [&beside, &bob] {
        ann.run("DELETE FROM hold; INSERT INTO hold VALUES (1, 7, 5)");
        ann.run("BEGIN; UPDATE hold SET minutes = 0");
        let waiting = other.send("INSERT INTO hold VALUES (2, 7, 5)");
        wait_until("the duplicate waits", || waiting.is_answered() || observer.number(waits) > 0);
        ann.run("DELETE FROM hold; COMMIT");
        waiting.wait().unwrap();
    }
    group.assert_identical();
}

#[test]
fn key_share_that_has_waited_sees_what_the_holder_wrote() {
    for locking in ["on", "off"] {
        let (group, ann, bob) = start(
            locking,
            "CREATE TABLE train (id int PRIMARY KEY, platform int);
         INSERT INTO train VALUES (1, 1), (2, 1), (3, 1)",
        );
        ann.run("BEGIN; SELECT FROM train FOR UPDATE; UPDATE train SET platform = id * 10");
        let query = "SELECT platform FROM train WHERE platform < 30 ORDER BY id FOR KEY SHARE";
        let waiting = blocked(&group, &bob, query);
        ann.run("COMMIT");
        assert_eq!(waiting.wait().unwrap(), ["10", "20"]);
    }
}

#[test]
fn a_deferred_value_is_waited_for_when_its_check_is_due() {
    let (group, ann, far) = start(
        "on",
        "CREATE TABLE seat (n int UNIQUE DEFERRABLE INITIALLY DEFERRED, note text, id serial PRIMARY KEY)",
    );
    let near = group.synchronized(1);
    near.run("SET interlock.retries = 0; SET lock_timeout = '60s'");
    let insert = "BEGIN; INSERT INTO seat VALUES (1)";
    for bob in [&far, &near] {
        for (ending, error) in [("COMMIT", Some("23505")), ("ROLLBACK", None)] {
            ann.run(insert);
            bob.run(&format!("{insert}; UPDATE seat SET note = 'mine'"));
            let commit = blocked(&group, bob, "COMMIT");
            ann.run(ending);
            assert_eq!(commit.wait().err().map(|it| it.code).as_deref(), error);
            assert_eq!(ann.run("DELETE FROM seat RETURNING n"), ["1"]);
        }

        // He takes another seat in time.
        ann.run(insert);
        bob.run(&format!(
            "{insert}; SELECT FROM seat FOR UPDATE; UPDATE seat SET n = 2; UPDATE seat SET n = 3"
        ));
        ann.run("COMMIT");
        bob.run("COMMIT");
        assert_eq!(ann.run("DELETE FROM seat RETURNING n").len(), 2);

        // A check that is rolled back is due again, and no longer keeps the value.
        ann.run(insert);
        bob.run(insert);
        ann.run("ROLLBACK");
        bob.run("SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s");
        group.synchronized(3).run("INSERT INTO seat VALUES (1)");
        bob.fails("COMMIT", "23505");
        ann.run("DELETE FROM seat");
    }
    group.assert_identical();
}

#[test]
fn a_deferred_value_commits_after_its_rival_is_deleted_and_its_row_updated() {
    let (group, ann, bob) = start(
        "on",
        "CREATE TABLE seat (id int PRIMARY KEY, n int UNIQUE DEFERRABLE INITIALLY DEFERRED)",
    );
    ann.run("BEGIN; INSERT INTO seat VALUES (1, 1)");
    bob.run("BEGIN; INSERT INTO seat VALUES (2, 1)");
    ann.run("COMMIT");
    bob.run("DELETE FROM seat WHERE id = 1; UPDATE seat SET id = 3");
    bob.run("COMMIT");
    assert_eq!(ann.run("TABLE seat"), ["3|1"]);
    group.assert_identical();
}

#[test]
fn a_new_value_under_an_unknown_comparison_waits_for_a_delete_only_if_it_is_taken() {
    let (group, ann, bob) = start(
        "on",
        "CREATE TABLE phrase (words tsvector PRIMARY KEY); INSERT INTO phrase VALUES ('a'), ('b')",
    );
    ann.run("BEGIN; DELETE FROM phrase WHERE words = 'a'");
    bob.run("BEGIN; DELETE FROM phrase WHERE words = 'b'; INSERT INTO phrase VALUES ('c')");
    let insert = blocked(&group, &ann, "INSERT INTO phrase VALUES ('d')");
    bob.run("COMMIT");
    insert.wait().unwrap();
    let insert = blocked(&group, &bob, "INSERT INTO phrase VALUES ('a')");
    ann.run("COMMIT");
    insert.wait().unwrap();

    ann.run("BEGIN; DELETE FROM phrase WHERE words = 'a'");
    let insert = blocked(&group, &bob, "INSERT INTO phrase VALUES ('a')");
    ann.run("INSERT INTO phrase VALUES ('a')");
    ann.run("COMMIT");
    assert_eq!(insert.wait().unwrap_err().code, "23505");
    group.assert_identical();
}

const TRAINS: &str = "CREATE TABLE train (id int PRIMARY KEY, platform int);
                      INSERT INTO train VALUES (1, 1), (2, 1)";

#[test]
fn key_share_that_has_waited_for_one_row_does_not_recheck_another() {
    let (group, ann, bob) = start("on", TRAINS);
    ann.run("BEGIN; SELECT FROM train WHERE id = 1 FOR UPDATE");
    ann.run("UPDATE train SET platform = 2 WHERE id = 2");
    let query = "SELECT id FROM train WHERE platform = 1 ORDER BY id FOR KEY SHARE";
    let waiting = blocked(&group, &bob, query);
    ann.run("COMMIT");
    assert_eq!(waiting.wait().unwrap(), ["1", "2"]);
}

#[test]
fn key_share_gets_the_new_version_only_if_its_writer_held_the_row_for_update() {
    let (group, ann, bob) = start("on", TRAINS);
    let (hold, update) =
        ("SELECT FROM train FOR UPDATE", "UPDATE train SET platform = platform + 1");
    let same = "UPDATE train SET platform = platform";
    for (writes, expected) in [
        (format!("{hold}; {update}"), "2"),
        (update.to_owned(), "1"),
        (format!("{update}; {hold}"), "1"),
        (format!("{update}; {hold}; {update}"), "3"),
        (format!("SAVEPOINT s; {hold}; ROLLBACK TO s; {update}"), "1"),
        (format!("UPDATE train SET id = -id; UPDATE train SET id = -id; {update}"), "2"),
        (format!("{update}; COMMIT; BEGIN; {hold}; {same}"), "2"),
    ] {
        bob.run("UPDATE train SET platform = 1");
        bob.run(
            "BEGIN; DECLARE next CURSOR FOR SELECT platform FROM train WHERE id = 1 FOR KEY SHARE",
        );
        ann.run("BEGIN");
        writes.split("; ").for_each(|statement| drop(ann.run(statement)));
        ann.run("COMMIT");
        group.synchronized(2).run("SELECT");
        assert_eq!(bob.run("FETCH next"), [expected], "{writes}");
        bob.run("COMMIT");
    }
    group.assert_identical();
}

#[test]
fn a_transaction_does_not_skip_a_row_that_it_has_written_itself() {
    let (_group, ann, bob) = start(
        "off",
        "CREATE TABLE seat (id int PRIMARY KEY, buyer int); INSERT INTO seat VALUES (1)",
    );
    [&ann, &bob].iter().for_each(|it| drop(it.run("SET interlock.optimistic = on")));
    ann.run("BEGIN; SELECT FROM seat FOR UPDATE");
    bob.run("BEGIN; UPDATE seat SET buyer = 2");
    for policy in ["SKIP LOCKED", "NOWAIT"] {
        assert_eq!(bob.run(&format!("SELECT buyer FROM seat FOR UPDATE {policy}")), ["2"]);
    }
    bob.fails("COMMIT", "40001");
    ann.run("UPDATE seat SET buyer = 1; COMMIT");
}

#[test]
fn statements_that_would_not_wait_in_postgresql_are_answered_at_once() {
    let (_group, ann, bob) = start(
        "on",
        "CREATE TABLE train (id int PRIMARY KEY, sold int DEFAULT 0);
         CREATE TABLE pending (train int PRIMARY KEY);
         CREATE TABLE booking (train int REFERENCES train);
         CREATE TABLE ticket (id int PRIMARY KEY, code int UNIQUE, barcode int UNIQUE);
         INSERT INTO train SELECT generate_series(1, 5); INSERT INTO pending SELECT id FROM train;
         INSERT INTO ticket SELECT n, n, n FROM generate_series(1, 2600) n",
    );
    let hold = "SELECT FROM train FOR UPDATE";
    for (anns, bobs, expected) in [
        (hold, "INSERT INTO train VALUES (1)", "23505"),
        (
            "INSERT INTO train VALUES (1) ON CONFLICT (id) DO UPDATE SET sold = 1 WHERE false",
            "INSERT INTO train VALUES (1)",
            "23505",
        ),
        (hold, "INSERT INTO train VALUES (1) ON CONFLICT DO NOTHING RETURNING id", ""),
        (
            "WITH done AS (DELETE FROM pending RETURNING train)
             UPDATE train SET sold = sold + 1 FROM done WHERE id = done.train",
            "INSERT INTO booking VALUES (4) RETURNING train",
            "4",
        ),
        (
            "DELETE FROM ticket WHERE id <= 2500",
            "SELECT id FROM ticket WHERE id = 2600 FOR UPDATE NOWAIT",
            "2600",
        ),
    ] {
        ann.run(&format!("BEGIN; {anns}"));
        let answer = bob.try_run(bobs).map_or_else(|error| error.code, |rows| rows.concat());
        assert_eq!(answer, expected, "{bobs}");
        ann.run("COMMIT");
    }
}

#[test]
fn many_ranges_do_not_lose_to_one_that_overlaps_none() {
    let (_group, ann, bob) =
        start("on", "CREATE TABLE slot (during int4range, EXCLUDE USING gist (during WITH &&))");
    ann.run("BEGIN; INSERT INTO slot SELECT int4range(at, at + 1) FROM generate_series(1, 300) at");
    bob.run("INSERT INTO slot VALUES ('[5000,5001)')");
    ann.run("COMMIT");
}

#[test]
fn a_version_that_an_old_cursor_has_locked_is_kept_until_the_commit() {
    let (group, ann, _) = start(
        "on",
        "CREATE TABLE train (id int PRIMARY KEY, platform int);
         CREATE TABLE booking (train int REFERENCES train); INSERT INTO train VALUES (1, 1), (2, 1)",
    );
    let cyd = group.session(1);
    ann.run("BEGIN; DECLARE trains CURSOR FOR SELECT * FROM train WHERE id = 2 FOR KEY SHARE");
    cyd.run("UPDATE train SET platform = 2 WHERE id = 2");
    for sql in ["INSERT INTO booking VALUES (1)", "FETCH ALL FROM trains", "CLOSE trains", "SELECT"]
    {
        ann.run(sql);
    }
    cyd.run("VACUUM train");
    ann.run("COMMIT");
}

#[test]
fn a_writer_that_has_waited_for_a_change_of_its_sequence_commits() {
    let (group, ann, _) = start("on", "CREATE TABLE sale (id int PRIMARY KEY, number bigserial)");
    let (cyd, observer) = (group.session(1), group.superuser(1));
    cyd.run("SET interlock.retries = 0");
    for id in 1..=3 {
        ann.run("BEGIN; ALTER SEQUENCE sale_number_seq INCREMENT BY 1");
        let waiting = cyd.send(&format!("BEGIN; INSERT INTO sale VALUES ({id})"));
        wait_until("the writer waits", || {
            observer.number("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0
        });
        ann.run("COMMIT");
        waiting.wait().unwrap();
        cyd.run("COMMIT");
    }
}

#[test]
fn nextval_waits_for_an_open_change_of_its_sequence() {
    let (group, ann, bob) = start("on", "CREATE SEQUENCE number");
    for (end, value) in [("ROLLBACK", "1"), ("COMMIT", "100")] {
        ann.run("ALTER SEQUENCE number RESTART");
        ann.run("BEGIN; ALTER SEQUENCE number RESTART 100");
        let waiting = blocked(&group, &bob, "SELECT nextval('number')");
        ann.run(end);
        assert_eq!(waiting.wait().unwrap(), [value]);
    }
}

#[test]
fn setval_waits_for_an_open_change_of_its_sequence() {
    let (group, ann, bob) = start("on", "CREATE SEQUENCE number");
    for (end, next) in [("ROLLBACK", 51), ("COMMIT", 60)] {
        ann.run("BEGIN; ALTER SEQUENCE number RESTART 100 INCREMENT 10");
        let waiting = blocked(&group, &bob, "SELECT setval('number', 50)");
        ann.run(end);
        assert_eq!(waiting.wait().unwrap(), ["50"]);
        assert_eq!(bob.number("SELECT nextval('number')"), next);
    }
}

#[test]
fn setval_and_nextval_wait_for_an_open_drop_of_their_sequence() {
    let (group, ann, bob) = start("on", "CREATE SEQUENCE number");
    for (call, value) in [("setval('number', 50)", "50"), ("nextval('number')", "51")] {
        ann.run("BEGIN; DROP SEQUENCE number");
        let waiting = blocked(&group, &bob, &format!("SELECT {call}"));
        ann.run("ROLLBACK");
        assert_eq!(waiting.wait().unwrap(), [value]);
    }
    ann.run("BEGIN; DROP SEQUENCE number");
    let waiting = blocked(&group, &bob, "SELECT setval('number', 70)");
    ann.run("COMMIT");
    assert_eq!(waiting.wait().unwrap_err().code, "42P01");
}

#[test]
fn a_writer_with_leased_values_waits_for_an_open_change_of_its_sequence() {
    let (group, ann, bob) = start("on", "CREATE TABLE ticket (number serial)");
    let sell = "INSERT INTO ticket DEFAULT VALUES";
    for end in ["ROLLBACK", "COMMIT"] {
        // Leases grow while they are used up, so some values are left over.
        let has_spare_values = || {
            let drawn =
                bob.number("SELECT max(nextval('ticket_number_seq')) FROM generate_series(1, 9)");
            bob.number("SELECT last_value FROM ticket_number_seq") > drawn
        };
        wait_until("a lease has values left", has_spare_values);
        ann.run("BEGIN; ALTER SEQUENCE ticket_number_seq INCREMENT BY 1; TABLE ticket");
        bob.run("BEGIN");
        let waiting = blocked(&group, &bob, sell);
        ann.run(end);
        waiting.wait().unwrap();
        bob.run("COMMIT");
    }
    assert_eq!(ann.number("SELECT count(DISTINCT number) FROM ticket"), 2);
}

#[test]
fn a_writer_that_drew_before_a_change_of_its_sequence_is_told_so() {
    let (group, ann, bob) = start("on", "CREATE TABLE ticket (number serial)");
    group.allow_lost_table_locks();
    [&ann, &bob].iter().for_each(|it| drop(it.run("SET interlock.rehearse_lost_table_locks = on")));
    bob.run("BEGIN; INSERT INTO ticket DEFAULT VALUES");
    ann.run("BEGIN; ALTER SEQUENCE ticket_number_seq INCREMENT BY 1; TABLE ticket");
    let detail = bob.fails("COMMIT", "40001").detail;
    assert!(detail.contains("sequence \"ticket_number_seq\""), "{detail}");
}

#[test]
fn the_rollback_of_a_long_failed_transaction_leaves_nothing_to_the_next() {
    let (group, ann, _) = start("on", "CREATE TABLE sale (seat int)");
    // A reader keeps the row versions of that time.
    let reader = group.session(1);
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE sale");
    ann.run("BEGIN");
    ann.fails("SELECT 1 / count(*) FROM sale", "22012");
    // More commits than a member remembers, so that only a table has that snapshot's position.
    let (bob, sell) = (group.session(1), "INSERT INTO sale VALUES (1)");
    for _ in 0..4200 {
        bob.run(sell);
    }
    ann.run("ROLLBACK");
    assert_eq!(ann.number("SELECT 1"), 1);
    ann.run(sell);
}

#[test]
fn a_statement_that_has_run_a_program_is_not_run_again() {
    let (group, ann, _) = start(
        "off",
        "CREATE TABLE seat (id int PRIMARY KEY, sold int); INSERT INTO seat VALUES (1, 0)",
    );
    group.synchronized(2).run("SELECT");
    let bob = group.superuser(2);
    bob.run("SET interlock.optimistic = on");
    ann.run("SELECT pg_advisory_lock(1)");
    let sale = "COPY (SELECT 5 FROM seat) TO PROGRAM 'cat >> payments';
                UPDATE seat SET sold = sold + 1; SELECT pg_advisory_xact_lock(1)";
    let waiting = blocked(&group, &bob, sale);
    ann.run("UPDATE seat SET sold = sold + 1");
    ann.run("SELECT pg_advisory_unlock(1)");
    let answer = waiting.wait().map_err(|error| error.code);
    assert_eq!(bob.value("SELECT pg_read_file('payments')"), "5\n");
    assert_eq!(answer, Err("40001".to_owned()));
}

#[test]
fn a_statement_that_has_acted_through_dblink_is_not_run_again() {
    let (group, ann, _) = start(
        "off",
        "CREATE TABLE seat (id int PRIMARY KEY, sold int); INSERT INTO seat VALUES (1, 0);
         CREATE TABLE payment (amount int)",
    );
    let bob = group.superuser(2);
    bob.run("SET interlock.optimistic = on");
    bob.run("CREATE EXTENSION dblink");
    ann.run("SELECT pg_advisory_lock(1)");
    let pay = format!("dblink_exec('{}', 'INSERT INTO public.payment VALUES (5)')", group.url(3));
    let sale = format!(
        "SELECT {pay} FROM seat; UPDATE seat SET sold = sold + 1; SELECT pg_advisory_xact_lock(1)"
    );
    let waiting = blocked(&group, &bob, &sale);
    ann.run("UPDATE seat SET sold = sold + 1");
    ann.run("SELECT pg_advisory_unlock(1)");
    let answer = waiting.wait().map_err(|error| error.code);
    assert_eq!(ann.number("SELECT count(*) FROM payment"), 1);
    assert_eq!(answer, Err("40001".to_owned()));

    // A rider would be run again by itself, so it is stopped before it acts.
    bob.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL interlock.optimistic = on");
    super::hot_rows::board(&bob).unwrap();
    assert!(bob.try_run(&format!("SELECT {pay}")).unwrap_err().message.contains("in a convoy"));
    assert_eq!(ann.number("SELECT count(*) FROM payment"), 1);
}

/// Its key's lock falls with its member's registration, though nobody else wants that key.
#[test]
fn an_insert_whose_member_was_frozen_is_run_again_if_its_client_has_seen_nothing() {
    let (group, ..) = start("on", "CREATE TABLE train (id int PRIMARY KEY)");
    let (frozen, gate) = (group.follower(), group.dir().join("gate"));
    let (ann, observer) = (group.superuser(frozen), group.session(group.leader()));
    let insert = ann.send(&format!(
        "INSERT INTO train VALUES (1);
         DO $$BEGIN WHILE pg_stat_file('{}', true) IS NULL LOOP PERFORM pg_sleep(0.05); END LOOP; END$$",
        gate.display()
    ));
    let is_locked = || observer.number("SELECT count(*) FROM interlock.locks") > 0;
    wait_until("it holds its key", is_locked);
    group.pause(frozen);
    wait_until("its locks have fallen", || !is_locked());
    group.resume(frozen);
    eventually(|| {
        group.try_session(frozen)?.try_run("INSERT INTO train VALUES (2) ON CONFLICT DO NOTHING")
    });
    std::fs::write(gate, "").unwrap();
    insert.wait().unwrap();
    assert_eq!(ann.number("SELECT count(*) FROM train"), 2);
}

#[test]
fn a_value_that_only_equals_a_drawn_number_is_waited_for() {
    let (group, ann, bob) =
        start("on", "CREATE TABLE booking (id serial PRIMARY KEY, seat int DEFAULT 0 UNIQUE)");
    let drawn = "currval('booking_id_seq')";
    let seat = ann.value(&format!("BEGIN; INSERT INTO booking (seat) SELECT -1; SELECT {drawn}"));
    let rival = format!("INSERT INTO booking VALUES (-1, {seat})");
    ann.run(&format!("INSERT INTO booking VALUES (-2, {seat})"));
    let waiting = blocked(&group, &bob, &rival);
    ann.run("COMMIT");
    assert_eq!(waiting.wait().unwrap_err().code, "23505");
}

#[test]
fn an_insert_of_a_duplicate_does_not_wait_for_its_values_in_later_indexes() {
    let (group, ann, bob) = start(
        "on",
        "CREATE TABLE booking (id int PRIMARY KEY, code int UNIQUE, seat int UNIQUE);
         INSERT INTO booking VALUES (1, 1, 1), (2, NULL, 2)",
    );
    ann.run("BEGIN; INSERT INTO booking VALUES (3, 3, 7)");
    bob.fails("INSERT INTO booking VALUES (1, 4, 7)", "23505");
    bob.fails("INSERT INTO booking VALUES (4, 1, 7)", "23505");
    ann.run("ROLLBACK");

    // A null is no duplicate, and an arbiter is asked before any other index.
    for (row, answer) in
        [("(4, NULL, 7)", Err("23505")), ("(1, 4, 7) ON CONFLICT (seat) DO NOTHING", Ok(()))]
    {
        ann.run("BEGIN; INSERT INTO booking VALUES (3, 3, 7)");
        let insert = blocked(&group, &bob, &format!("INSERT INTO booking VALUES {row}"));
        ann.run("COMMIT");
        assert_eq!(insert.wait().map(drop).map_err(|it| it.code), answer.map_err(String::from));
        ann.run("DELETE FROM booking WHERE id = 3");
    }

    // If the duplicate goes, the later values are locked after all.
    ann.run("BEGIN; DELETE FROM booking WHERE id = 1");
    let insert = blocked(&group, &bob, "BEGIN; INSERT INTO booking VALUES (1, 4, 7)");
    ann.run("COMMIT");
    insert.wait().unwrap();
    let rival = blocked(&group, &ann, "INSERT INTO booking VALUES (3, 3, 7)");
    bob.run("COMMIT");
    assert_eq!(rival.wait().unwrap_err().code, "23505");
    group.assert_identical();
}
