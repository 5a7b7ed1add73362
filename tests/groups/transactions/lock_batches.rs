//! A statement asks for many rows in one request, and nobody can tell.

use std::time::{Duration, Instant};

use interlock_tests::{Group, Session, wait_until};

use super::commits::{Stage, on_both};
use super::row_locks::blocked;

const SEATS: &str = "
    CREATE TABLE seat (id int PRIMARY KEY, code text UNIQUE, n int DEFAULT 1 CHECK (n >= 0));
    INSERT INTO seat SELECT i, 'c' || i FROM generate_series(1, 3000) i";

/// Ann is on member 1 and Bob on member 2. Nothing of theirs is run again unseen.
fn start(locking: &str) -> (Group, Session, Session) {
    let group = Group::start(2);
    group.superuser(1).run(&format!("ALTER DATABASE interlock SET interlock.locking = {locking}"));
    group.run(SEATS);
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    for session in [&ann, &bob] {
        session.run("SET interlock.retries = 0");
    }
    (group, ann, bob)
}

fn first_free(session: &Session) -> String {
    session.value("SELECT id FROM seat WHERE id < 200 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
}

/// The round trips for locks that Bob's member makes meanwhile.
fn requests(group: &Group, work: impl FnOnce()) -> u64 {
    let count = || group.status(2).replication.unwrap().row_lock_requests;
    let before = count();
    work();
    count() - before
}

#[test]
fn a_statement_of_thousands_of_rows_makes_a_few_round_trips() {
    let (group, _, bob) = start("off");
    group.run(
        "CREATE TABLE hold (seat int, is_open bool); CREATE UNIQUE INDEX ON hold (seat) WHERE is_open;
         CREATE TABLE leg (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
         CREATE TABLE early PARTITION OF leg FOR VALUES FROM (0) TO (500);
         CREATE TABLE late PARTITION OF leg DEFAULT;
         INSERT INTO early SELECT generate_series(0, 499); INSERT INTO late SELECT generate_series(500, 999)",
    );
    let values = Vec::from_iter((1..=1000).map(|it| format!("(-{it})"))).join(", ");
    for statement in [
        "INSERT INTO seat SELECT -i, 'd' || i FROM generate_series(1, 3000) i RETURNING id",
        "INSERT INTO seat SELECT generate_series(3001, 6000) ON CONFLICT DO NOTHING",
        "INSERT INTO hold SELECT id, true FROM seat",
        &format!("INSERT INTO seat VALUES {values}"),
        "UPDATE seat SET n = n + 1",
        "UPDATE seat SET code = code || '.' WHERE id <= 2000",
        "UPDATE seat SET n = i FROM generate_series(1, 3000) i WHERE id = i",
        "UPDATE leg SET n = 1",
        "DELETE FROM seat WHERE id > 10",
        "DO $$ BEGIN UPDATE seat SET n = 2; END $$",
        "SELECT count(*) FROM (SELECT FROM seat WHERE id % 2 = 0 FOR UPDATE) it",
        "SELECT id FROM seat ORDER BY code LIMIT 2000 FOR SHARE",
        "SELECT id FROM seat ORDER BY id LIMIT 2000 FOR UPDATE SKIP LOCKED",
        "UPDATE seat SET n = 2 WHERE id IN (SELECT id FROM seat LIMIT 500 FOR UPDATE SKIP LOCKED)",
    ] {
        bob.run("BEGIN");
        let count = requests(&group, || drop(bob.run(statement)));
        assert!((1..20).contains(&count), "{count} requests for {statement:.80}");
        bob.run("ROLLBACK");
    }
    assert_eq!(requests(&group, || drop(bob.run("UPDATE seat SET n = 2 WHERE id = 1"))), 1);
}

#[test]
fn a_statement_has_locked_just_the_rows_that_it_came_to() {
    for locking in ["off", "on"] {
        let (_group, ann, bob) = start(locking);
        let free = "SELECT count(*), count(*) FILTER (WHERE id % 2 = 0)
                      FROM (SELECT id FROM seat WHERE id <= 500 FOR UPDATE SKIP LOCKED) it";
        for even in
            ["SELECT FROM seat WHERE id % 2 = 0 FOR UPDATE", "DELETE FROM seat WHERE id % 2 = 0"]
        {
            bob.run(&format!("BEGIN; {even}"));
            assert_eq!(ann.run(free), ["250|0"], "{even}");
            bob.run("ROLLBACK");
        }
        for first_fifty in [
            "SELECT FROM seat LIMIT 50 FOR UPDATE",
            "SELECT FROM seat OFFSET 20 LIMIT 30 FOR UPDATE SKIP LOCKED",
            "DECLARE next CURSOR FOR SELECT FROM seat FOR UPDATE; MOVE 50 next",
            "SELECT FROM (SELECT id FROM seat OFFSET 0 FOR UPDATE) it WHERE id = 50 LIMIT 1",
            "UPDATE seat SET n = 2 WHERE id IN (SELECT id FROM seat LIMIT 50 FOR UPDATE)",
            "SELECT FROM seat LIMIT 50 FOR UPDATE; SAVEPOINT later; UPDATE seat SET n = 2; ROLLBACK TO later",
            "DO $$ BEGIN
                 UPDATE seat SET n = 2 WHERE id <= 50;
                 BEGIN UPDATE seat SET n = 100 - id; EXCEPTION WHEN check_violation THEN END;
             END $$",
        ] {
            bob.run(&format!("BEGIN; {first_fifty}"));
            assert_eq!(first_free(&ann), "51", "{first_fifty}");
            bob.run("ROLLBACK");
        }
    }
}

#[test]
fn skip_locked_passes_many_rows_in_a_few_round_trips_and_locks_no_further_one() {
    for locking in ["off", "on"] {
        let (group, ann, bob) = start(locking);
        let carl = group.synchronized(1);
        ann.run("BEGIN; SELECT FROM seat WHERE id <= 1000 AND id % 300 <> 0 FOR UPDATE");
        for (clauses, taken, next) in [
            ("ORDER BY id LIMIT 1", "300", "600"),
            ("LIMIT 4", "300 600 900 1001", "1002"),
            ("ORDER BY id + n OFFSET 2 LIMIT 3", "900 1001 1002", "1003"),
            ("WHERE id % 2 = 0 AND id <= 1002", "300 600 900 1002", "1001"),
        ] {
            bob.run("BEGIN");
            let search = format!("SELECT id FROM seat {clauses} FOR UPDATE SKIP LOCKED");
            let count = requests(&group, || assert_eq!(bob.run(&search).join(" "), taken));
            assert!(count < 20, "{count} requests for {search}");
            let first = "SELECT id FROM seat ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
            assert_eq!(carl.value(first), next, "{search}");
            bob.run("ROLLBACK");
        }
    }
}

#[test]
fn skip_locked_counts_its_own_rows_and_meets_no_error_past_its_limit() {
    let (_group, ann, bob) = start("off");
    ann.run("BEGIN; SELECT FROM seat WHERE id < 100 FOR UPDATE");
    bob.run("BEGIN; SELECT FROM seat WHERE id = 101 FOR UPDATE");
    for search in [
        "SELECT id FROM seat ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED",
        "SELECT id FROM seat WHERE 1000 / (103 - id) > 0 LIMIT 3 FOR UPDATE SKIP LOCKED",
    ] {
        assert_eq!(bob.run(search), ["100", "101", "102"], "{search}");
    }
    ann.run("SELECT FROM seat WHERE id = 103 FOR UPDATE NOWAIT");
}

#[test]
fn a_statement_that_waits_holds_only_the_rows_before() {
    for locking in ["off", "on"] {
        let (group, ann, bob) = start(locking);
        for statement in ["UPDATE seat SET n = n RETURNING id", "SELECT id FROM seat FOR UPDATE"] {
            ann.run("BEGIN; SELECT FROM seat WHERE id = 100 FOR UPDATE");
            bob.run("BEGIN");
            let waiting = blocked(&group, &bob, statement);
            let free = "SELECT id FROM seat WHERE id IN (99, 101) FOR UPDATE SKIP LOCKED";
            assert_eq!(ann.run(free), ["101"], "{statement}");
            ann.run("ROLLBACK");
            assert_eq!(waiting.wait().unwrap().len(), 3000);
            bob.run("ROLLBACK");
        }
        ann.run("BEGIN; SELECT FROM seat WHERE id = 100 FOR UPDATE");
        let waiting = blocked(&group, &bob, "SELECT id FROM seat WHERE n = 1 FOR UPDATE");
        ann.run("UPDATE seat SET n = 2 WHERE id = 100; COMMIT");
        assert_eq!(waiting.wait().unwrap().len(), 2999);
    }
}

#[test]
fn a_write_that_waits_gives_back_the_later_rows_of_its_input() {
    on_both(&format!("{SEATS}; CREATE TABLE sale (seat int PRIMARY KEY)"), |stage| {
        let Stage { ann, bob, .. } = stage;
        ann.run("BEGIN; INSERT INTO sale VALUES (100)");
        let waiting = stage.blocked(bob, "INSERT INTO sale SELECT id FROM seat FOR UPDATE");
        let free = "SELECT min(id), count(*) FROM (SELECT id FROM seat FOR UPDATE SKIP LOCKED) it";
        assert_eq!(ann.run(free), ["101|2900"]);
        ann.run("ROLLBACK");
        waiting.wait().unwrap();
    });
}

#[test]
fn a_row_that_is_sold_during_the_wait_is_checked_again() {
    for locking in ["off", "on"] {
        let (group, ann, bob) = start(locking);
        ann.run("BEGIN; UPDATE seat SET n = 0 WHERE id = 100");
        let waiting = blocked(&group, &bob, "UPDATE seat SET n = n - 1 WHERE n = 1 RETURNING id");
        group.run("UPDATE seat SET n = 0 WHERE id = 200");
        ann.run("COMMIT");
        let sold = waiting.wait().map(|it| it.len()).map_err(|it| it.code);
        assert_eq!(sold, if locking == "on" { Ok(2998) } else { Err("40001".into()) });
        group.assert_identical();
    }
}

#[test]
fn a_row_that_was_sold_since_the_transaction_began_fails_the_statement() {
    let (_group, ann, bob) = start("off");
    bob.run("BEGIN; SELECT FROM seat LIMIT 1");
    ann.run("UPDATE seat SET n = 0 WHERE id = 2000");
    bob.run("UPDATE seat SET n = 5 WHERE id < 1000");
    bob.fails("UPDATE seat SET n = 5 WHERE id >= 1000", "40001");
}

#[test]
fn a_row_that_has_gone_does_not_cost_a_scan_its_other_locks() {
    let (group, ann, bob) = start("on");
    ann.run(
        "BEGIN; SELECT FROM seat WHERE id = 1 FOR UPDATE; DELETE FROM seat WHERE id IN (50, 300)",
    );
    bob.run("BEGIN");
    let waiting = blocked(&group, &bob, "SELECT id FROM seat WHERE n = 1 FOR UPDATE");
    ann.run("COMMIT");
    assert_eq!(waiting.wait().unwrap().len(), 2998);
    ann.run("INSERT INTO seat VALUES (50), (300)");
    let free = ann.run("SELECT id FROM seat WHERE id < 500 ORDER BY id FOR UPDATE SKIP LOCKED");
    assert_eq!(free, ["50", "300"]);
    bob.run("COMMIT");
}

/// An optimistic writer has its row on its own member only, and may ask for the lock later.
#[test]
fn a_scan_does_not_hold_the_lock_of_a_row_whose_writer_it_waits_for() {
    let (group, _, _) = start("off");
    let [writer, observer] = [2; 2].map(|id| group.optimistic(id));
    for (scanner, statement) in [
        (group.optimistic(2), "SELECT id FROM seat FOR UPDATE"),
        (group.session(2), "UPDATE seat SET n = 3 RETURNING id"),
    ] {
        writer.run("BEGIN; UPDATE seat SET n = 2 WHERE id = 100");
        let waiting = scanner.send(statement);
        let waiters =
            "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'";
        wait_until("the scan waits", || observer.number(waiters) > 0);
        writer.run("SELECT FROM seat WHERE id IN (100, 101) FOR UPDATE");
        writer.run("ROLLBACK");
        assert_eq!(waiting.wait().unwrap().len(), 3000);
    }
}

#[test]
fn a_load_and_a_rival_for_one_of_its_values_wait_for_each_other_and_find_a_duplicate() {
    on_both(SEATS, |stage| {
        let load = |first: i32| {
            format!(
                "INSERT INTO seat SELECT i, 'c' || i FROM generate_series({first}, {first} + 1999) i"
            )
        };
        let (by_id, by_code) =
            ("INSERT INTO seat VALUES (5500)", "INSERT INTO seat VALUES (0, 'c7500')");
        assert_eq!(stage.meet(&load(4000), by_id).unwrap(), "23505");
        assert_eq!(stage.meet(by_code, &load(6000)).unwrap(), "23505");
    });
}

#[test]
fn errors_come_in_the_order_of_their_rows() {
    on_both(SEATS, |stage @ Stage { ann, bob, .. }| {
        let load = |id: &str, n: &str| {
            format!("INSERT INTO seat (id, n) SELECT {id}, {n} FROM generate_series(1, 100) i")
        };
        let (duplicate, zero) =
            ("CASE i WHEN 50 THEN 1 ELSE -i END", |at| format!("0 / (i - {at})"));
        ann.fails(&load(duplicate, &zero(51)), "23505");
        ann.fails(&load(duplicate, &zero(49)), "22012");
        ann.fails(&load("nullif(-i, -51)", "49 - i"), "23514");
        ann.fails(&load(duplicate, "(SELECT 1 FROM seat WHERE id <= i - 49)"), "23505");
        ann.fails("UPDATE seat SET n = 50 - id + 0 / (id - 60)", "23514");

        // The error of a later row waits with the statement.
        ann.run("BEGIN; INSERT INTO seat VALUES (-50)");
        let waiting = stage.blocked(bob, &load("-i", &zero(60)));
        ann.run("ROLLBACK");
        assert_eq!(waiting.wait().unwrap_err().code, "22012");
    });
}

#[test]
fn an_error_about_a_name_a_unit_or_a_size_waits_for_its_row_too() {
    on_both(SEATS, |Stage { ann, .. }| {
        for (value, good, bad, code) in [
            ("?::tsquery", "a", "a b", "42601"),
            ("current_setting(?)", "port", "no_such_setting", "42704"),
            ("has_schema_privilege(?, 'usage')", "public", "nowhere", "3F000"),
            ("has_database_privilege(?, 'connect')", "template1", "nowhere", "3D000"),
            ("date_trunc(?, timestamp '2020-01-01')", "day", "timezone", "0A000"),
            ("repeat('abc', ?::int)", "1", "2000000000", "54000"),
        ] {
            let value =
                value.replace('?', &format!("(CASE i WHEN 50 THEN '{bad}' ELSE '{good}' END)"));
            let load = |duplicate: i32| {
                format!(
                    "INSERT INTO seat (id, n) SELECT CASE i WHEN {duplicate} THEN 1 ELSE -i END, ({value} IS NULL)::int
                       FROM generate_series(1, 100) i"
                )
            };
            ann.fails(&load(49), "23505");
            ann.fails(&load(51), code);
        }
    });
}

#[test]
fn whatever_runs_between_two_rows_sees_each_as_it_comes() {
    let tables = "
        CREATE TABLE seat (id int PRIMARY KEY, n bigint);
        CREATE FUNCTION so_far() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM seat';
        CREATE FUNCTION note(id int) RETURNS bool LANGUAGE sql
            AS $$ SELECT set_config('seat.last', id::text, false) IS NOT NULL $$;
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM note(NEW.id); RETURN NEW; END';
        CREATE TABLE checked (LIKE seat INCLUDING ALL, CHECK (note(id)));
        CREATE TABLE triggered (LIKE seat INCLUDING ALL);
        CREATE TRIGGER early BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TABLE watched (LIKE seat INCLUDING ALL);
        CREATE TRIGGER late AFTER INSERT ON watched FOR EACH ROW WHEN (note(NEW.id)) EXECUTE FUNCTION note();
        CREATE TABLE returned (LIKE seat INCLUDING ALL)";
    on_both(tables, |Stage { ann, .. }| {
        let last = "current_setting('seat.last')::int";
        for (table, value, rest) in [
            ("seat", "so_far()", ""),
            ("checked", last, ""),
            ("triggered", last, ""),
            ("watched", last, ""),
            ("returned", last, "RETURNING note(id)"),
        ] {
            ann.run("SET seat.last = 0");
            ann.run(&format!(
                "INSERT INTO {table} SELECT i, {value} FROM generate_series(1, 50) i {rest}"
            ));
            assert_eq!(
                ann.number(&format!("SELECT count(*) FROM {table} WHERE n = id - 1")),
                50,
                "{table}"
            );
        }
    });
}

#[test]
fn a_trigger_runs_before_the_next_row_of_an_input_that_locks_is_computed() {
    // The trigger runs no query, which would begin the count of the insert's requests anew.
    let sale = "
        CREATE TABLE sale (id int PRIMARY KEY, previous int);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
            AS $$ DECLARE it text := set_config('sale.last', NEW.id::text, false); BEGIN RETURN NEW; END $$;
        CREATE TRIGGER early BEFORE INSERT ON sale FOR EACH ROW EXECUTE FUNCTION note()";
    on_both(&format!("{SEATS}; {sale}"), |Stage { ann, .. }| {
        for clause in ["", "FOR UPDATE"] {
            ann.run("BEGIN; SET sale.last = 0");
            ann.run(&format!(
                "INSERT INTO sale SELECT id, current_setting('sale.last')::int FROM seat WHERE id <= 200 {clause}"
            ));
            let right = ann.number("SELECT count(*) FROM sale WHERE previous = id - 1");
            assert_eq!(right, 200, "{clause}");
            ann.run("ROLLBACK");
        }
    });
}

#[test]
fn a_write_that_waits_for_a_partition_holds_no_later_row_of_its_input() {
    let (group, ann, bob) = start("off");
    group.run(
        "CREATE TABLE hold (id int PRIMARY KEY) PARTITION BY RANGE (id);
         CREATE TABLE front PARTITION OF hold FOR VALUES FROM (0) TO (3);
         CREATE TABLE back PARTITION OF hold DEFAULT",
    );
    let observer = group.synchronized(2);
    ann.run("BEGIN; LOCK back IN SHARE MODE");
    let waiting = bob.send("INSERT INTO hold SELECT id FROM seat WHERE id <= 200 FOR UPDATE");
    let waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'back'::regclass";
    wait_until("the insert waits", || observer.number(waiters) > 0);
    assert_eq!(first_free(&ann), "4");
    ann.run("ROLLBACK");
    waiting.wait().unwrap();
}

#[test]
fn an_aggregate_may_sort_its_input_in_a_statement_that_locks_many_rows() {
    on_both(SEATS, |Stage { ann, .. }| {
        let locked = "FROM (SELECT id, n FROM seat WHERE id <= 20 FOR UPDATE) it";
        for (aggregate, expected) in [
            ("(array_agg(id ORDER BY id DESC))[1]", 20),
            ("count(DISTINCT n)", 1),
            ("percentile_disc(0.5) WITHIN GROUP (ORDER BY id)", 10),
            ("count(*) FILTER (WHERE id > 5)", 15),
        ] {
            assert_eq!(
                ann.number(&format!("SELECT {aggregate} {locked}")),
                expected,
                "{aggregate}"
            );
        }
        ann.run(
            "UPDATE seat SET n = (SELECT count(DISTINCT id) FROM seat it WHERE it.id <= seat.id) WHERE id <= 20",
        );
        assert_eq!(ann.number("SELECT count(*) FROM seat WHERE n = id"), 20);
    });
}

#[test]
fn a_value_that_a_statement_passes_over_is_left_free() {
    on_both(SEATS, |Stage { ann, bob, .. }| {
        bob.run("SET lock_timeout = '60s'");
        for statement in [
            "INSERT INTO seat SELECT -(i % 100), 'd' || i FROM generate_series(1, 200) i ON CONFLICT DO NOTHING",
            "UPDATE seat SET code = 'd' || i FROM (SELECT generate_series(1, 200) i OFFSET 0) it
              WHERE id = 1 + i % 100",
        ] {
            ann.run(&format!("BEGIN; {statement}"));
            let unused = ann.value(
                "SELECT min(it) FROM unnest('{d50, d150}'::text[]) it WHERE it NOT IN (SELECT code FROM seat)",
            );
            bob.run(&format!("BEGIN; INSERT INTO seat VALUES (5000, '{unused}'); ROLLBACK"));
            ann.run("ROLLBACK");
        }
    });
}

#[test]
fn a_batch_that_is_run_again_first_takes_places_at_its_rows_and_at_no_others() {
    let group = Group::start(2);
    group.run(SEATS);
    let [batch, seller, holder, observer] = [2, 1, 1, 1].map(|id| group.session(id));
    let locks = "SELECT count(*) FILTER (WHERE mode = 'place'), count(*) FILTER (WHERE NOT granted)
                   FROM interlock.locks";
    // A place is waited for only so long. A round in which that has run out shows nothing.
    wait_until("a second try has been seen to wait for a place", || {
        group.run("TRUNCATE seat; INSERT INTO seat SELECT generate_series(1, 3000)");
        seller.run("BEGIN; UPDATE seat SET n = 0 WHERE id = 100");
        holder.run("BEGIN; SELECT FROM seat WHERE id = 2000 FOR UPDATE");
        let update = blocked(&group, &batch, "UPDATE seat SET n = n + 1 WHERE id <= 2000");
        seller.run("COMMIT");
        let mut seen = String::new();
        wait_until("it waits again", || {
            seen = observer.run(locks).concat();
            seen.ends_with("|1")
        });
        holder.run("ROLLBACK");
        update.wait().unwrap();
        assert_eq!(observer.number("SELECT sum(n) FROM seat"), 4999);
        seen == "2000|1"
    });
}

#[test]
fn a_batch_that_is_run_again_does_not_wait_long_for_a_place_behind_an_idle_holder() {
    const FENCE_TIME: Duration = Duration::from_secs(2);
    let group = Group::start(2);
    group.run(SEATS);
    let [batch, seller, holder] = [2, 1, 1].map(|id| group.session(id));
    // Only the second try sees the sale, and it then has no use for the row that is held.
    let update = "UPDATE seat SET code = code WHERE id <= (SELECT 200 - n FROM seat WHERE id = 100) RETURNING id";
    // A round in which the machine was slow shows nothing.
    wait_until("a second try has ended sooner than a fence would", || {
        group.run("TRUNCATE seat; INSERT INTO seat (id, n) SELECT generate_series(1, 300), 0");
        holder.run("BEGIN; SELECT FROM seat WHERE id = 200 FOR UPDATE");
        seller.run("BEGIN; UPDATE seat SET n = 1 WHERE id = 100");
        let waiting = blocked(&group, &batch, update);
        let began = Instant::now();
        seller.run("COMMIT");
        assert_eq!(waiting.wait().unwrap().len(), 199);
        let took = began.elapsed();
        holder.run("ROLLBACK");
        took < FENCE_TIME
    });
}
