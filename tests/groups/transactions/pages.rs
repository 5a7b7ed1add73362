//! A statement asks for its rows together, and nobody can tell.

use interlock_tests::{Group, Session, wait_until};

use super::row_locks::blocked;

/// Ann is on the leader, and Bob is not.
fn start(locking: &str) -> (Group, Session, Session) {
    let group = Group::start(3);
    group.superuser(1).run(&format!("ALTER DATABASE interlock SET interlock.locking = {locking}"));
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, n int DEFAULT 1);
         INSERT INTO seat SELECT generate_series(1, 8000)",
    );
    let [ann, bob] = [group.leader(), group.follower()].map(|id| group.synchronized(id));
    for session in [&ann, &bob] {
        session.run("SET interlock.retries = 0");
    }
    (group, ann, bob)
}

fn first_free(session: &Session) -> String {
    session.value("SELECT id FROM seat WHERE id < 200 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
}

/// Begins a transaction with a statement that locks or skips 4,000 rows, and counts its backend's waits.
#[track_caller]
fn begin_with_few_waits(session: &Session, sql: &str) -> Vec<String> {
    let status = format!("/proc/{}/status", session.process_id("BEGIN; SELECT pg_backend_pid()"));
    let waits = || -> u64 {
        let text = std::fs::read_to_string(&status).unwrap();
        let count = text.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    };
    let (before, rows) = (waits(), session.run(sql));
    assert!(waits() - before < 1000, "{sql}\nhas waited {} times", waits() - before);
    rows
}

#[test]
fn a_plain_scan_does_not_wait_for_the_leader_at_each_row() {
    let (_group, ann, bob) = start("off");
    let query = "SELECT count(*) FROM (SELECT FROM seat WHERE id % 2 = 0 FOR UPDATE) it";
    assert_eq!(begin_with_few_waits(&bob, query), ["4000"]);
    let free = "SELECT count(*), count(*) FILTER (WHERE id % 2 = 0)
                  FROM (SELECT id FROM seat WHERE id <= 500 FOR UPDATE SKIP LOCKED) it";
    assert_eq!(ann.run(free), ["250|0"]);
}

#[test]
fn a_scan_that_waits_or_stops_holds_only_the_rows_before() {
    for locking in ["off", "on"] {
        let (group, ann, bob) = start(locking);
        ann.run("BEGIN; SELECT FROM seat WHERE id = 100 FOR UPDATE");
        let waiting = blocked(&group, &bob, "SELECT id FROM seat WHERE n = 1 FOR UPDATE");
        assert_eq!(first_free(&group.synchronized(3)), "101");
        ann.run("UPDATE seat SET n = 2 WHERE id = 100; COMMIT");
        assert_eq!(waiting.wait().unwrap().len(), 7999);

        for query in [
            "SELECT FROM seat LIMIT 50 FOR UPDATE",
            "DECLARE next CURSOR FOR SELECT FROM seat FOR UPDATE; MOVE 50 next",
        ] {
            bob.run(&format!("BEGIN; {query}"));
            assert_eq!(first_free(&ann), "51", "{query}");
            bob.run("ROLLBACK");
        }
    }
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
    assert_eq!(waiting.wait().unwrap().len(), 7998);
    ann.run("INSERT INTO seat VALUES (50), (300)");
    let free = ann.run("SELECT id FROM seat WHERE id < 500 ORDER BY id FOR UPDATE SKIP LOCKED");
    assert_eq!(free, ["50", "300"]);
    bob.run("COMMIT");
}

/// An optimistic writer has its row on its own member only, and may ask for the lock later.
#[test]
fn a_scan_does_not_hold_the_lock_of_a_row_whose_writer_it_waits_for() {
    let (group, _, _) = start("off");
    let [writer, scanner, observer] = [2; 3].map(|id| group.optimistic(id));
    writer.run("BEGIN; UPDATE seat SET n = 2 WHERE id = 100");
    let waiting = scanner.send("SELECT id FROM seat FOR UPDATE");
    let waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'";
    wait_until("the scan waits", || observer.number(waiters) > 0);
    writer.run("SELECT FROM seat WHERE id IN (100, 101) FOR UPDATE");
    writer.run("ROLLBACK");
    assert_eq!(waiting.wait().unwrap().len(), 8000);
}

#[test]
fn writes_joins_and_sorted_queries_do_not_wait_for_the_leader_at_each_row() {
    let (_group, ann, bob) = start("off");
    for sql in [
        "UPDATE seat SET n = n + 1 WHERE id <= 4000 RETURNING id",
        "UPDATE seat SET id = -id WHERE id <= 4000 RETURNING id",
        "UPDATE seat SET n = n + at FROM generate_series(1, 4000) at WHERE id = at RETURNING id",
        "UPDATE seat SET n = 2 WHERE id = ANY (ARRAY(SELECT id FROM seat ORDER BY id LIMIT 4000 FOR UPDATE)) RETURNING id",
        "DELETE FROM seat WHERE id <= 4000 RETURNING id",
        "SELECT id FROM seat WHERE id <= 4000 ORDER BY -id FOR SHARE NOWAIT",
        "SELECT id FROM seat ORDER BY id LIMIT 4000 FOR UPDATE SKIP LOCKED",
    ] {
        assert_eq!(begin_with_few_waits(&bob, sql).len(), 4000, "{sql}");
        let next = "SELECT id FROM seat ORDER BY id OFFSET 1 LIMIT 2 FOR UPDATE SKIP LOCKED";
        assert_eq!(begin_with_few_waits(&ann, next), ["4002", "4003"], "{sql}");
        let held = "SELECT count(*) FROM interlock.locks WHERE mode = 'FOR UPDATE'";
        bob.run("ROLLBACK");
        wait_until("only her rows are locked", || bob.number(held) == 3);
        ann.run("ROLLBACK");
    }
    begin_with_few_waits(&bob, "INSERT INTO seat SELECT -generate_series(1, 4000)");
    ann.fails("BEGIN; SET LOCAL lock_timeout = 20; INSERT INTO seat VALUES (-4000)", "55P03");
}

#[test]
fn a_search_within_a_larger_statement_does_not_wait_for_the_leader_at_each_row_that_it_skips() {
    let (group, ann, bob) = start("off");
    group.run("CREATE TABLE booking (id serial PRIMARY KEY, seat int REFERENCES seat)");
    ann.run("BEGIN; SELECT FROM seat WHERE id <= 4000 FOR UPDATE");
    let free = "SELECT id FROM seat ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED";
    let sold =
        format!("WITH sold AS (UPDATE seat SET n = 2 WHERE id = ANY (ARRAY({free})) RETURNING id)");
    let update = "UPDATE seat SET n = 2 FROM free WHERE seat.id = free.id RETURNING seat.id";
    for sale in [
        format!("WITH free AS ({free}) {update}"),
        format!("{sold} INSERT INTO booking (seat) TABLE sold RETURNING seat"),
        format!("INSERT INTO booking (seat) {free} RETURNING seat"),
    ] {
        assert_eq!(begin_with_few_waits(&bob, &sale), ["4001", "4002"], "{sale}");
        bob.run("ROLLBACK");
    }
    // The second seat is sold only when the query has ended.
    for shown in ["free", "sold"] {
        bob.run(&format!("BEGIN; WITH free AS ({free}), sold AS ({update}) TABLE {shown} LIMIT 1"));
        assert_eq!(
            bob.run("SELECT id FROM seat WHERE n = 2 ORDER BY id; ROLLBACK"),
            ["4001", "4002"]
        );
    }
}

#[test]
fn a_write_that_waits_holds_only_the_rows_before_and_then_works_on_the_newest() {
    let (group, ann, bob) = start("on");
    ann.run("BEGIN; UPDATE seat SET n = 10 WHERE id = 100");
    bob.run("BEGIN");
    let waiting = blocked(&group, &bob, "UPDATE seat SET n = n + 1 WHERE id < 200 AND n < 20");
    assert_eq!(first_free(&group.synchronized(3)), "101");
    ann.run("UPDATE seat SET n = 20 WHERE id = 101; DELETE FROM seat WHERE id = 102; COMMIT");
    waiting.wait().unwrap();
    ann.run("INSERT INTO seat VALUES (102, 0)");
    bob.run("COMMIT");
    let seats = ann.run("SELECT n FROM seat WHERE id BETWEEN 99 AND 103 ORDER BY id");
    assert_eq!(seats, ["2", "11", "20", "0", "2"]);

    ann.run("BEGIN; INSERT INTO seat VALUES (-2)");
    let waiting = blocked(&group, &bob, "BEGIN; INSERT INTO seat VALUES (-1), (-2), (-3)");
    ann.run("INSERT INTO seat VALUES (-3); COMMIT");
    assert_eq!(waiting.wait().unwrap_err().detail, "Key (id)=(-2) already exists.");
}

#[test]
fn the_error_of_a_later_row_is_raised_only_if_the_statement_comes_to_that_row() {
    let (_group, ann, bob) = start("on");
    let next = |count| {
        format!(
            "SELECT id, 1 / (12 - id) FROM seat WHERE 1 / (13 - id) >= 0 LIMIT {count} FOR UPDATE SKIP LOCKED"
        )
    };
    ann.run("BEGIN; SELECT FROM seat WHERE id <= 10 FOR UPDATE");
    assert_eq!(bob.run(&next(1)), ["11|1"]);
    assert_eq!(bob.fails(&next(2), "22012").message, "division by zero");
    bob.fails("BEGIN; SET LOCAL lock_timeout = 20; UPDATE seat SET n = 1 / (12 - id)", "55P03");
    bob.fails("ROLLBACK; BEGIN; UPDATE seat SET id = 50 + 1 / (12 - id) WHERE id > 10", "23505");
}

#[test]
fn buyers_who_skip_locked_seats_sell_each_once_and_leave_none() {
    let (group, ann, _) = start("off");
    let free =
        "SELECT id FROM seat WHERE n = 1 AND id <= 600 ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED";
    let sales = [
        format!("UPDATE seat SET n = n + 1 WHERE id = ANY (ARRAY({free})) RETURNING id"),
        format!(
            "WITH free AS ({free}) UPDATE seat SET n = n + 1 FROM free WHERE seat.id = free.id RETURNING seat.id"
        ),
        format!("UPDATE seat SET n = n + 1 WHERE id IN ({free}) RETURNING id"),
    ];
    let buy = |buyer: u64| {
        let member = 1 + buyer % 3;
        let session =
            if buyer.is_multiple_of(2) { group.session(member) } else { group.optimistic(member) };
        let mut bought = 0;
        loop {
            let seats = session.try_run(&format!("ROLLBACK; BEGIN; {}", sales[buyer as usize / 4]));
            match seats.and_then(|seats| session.try_run("COMMIT").map(|_| seats.len())) {
                Ok(0) => return bought,
                Ok(count) => bought += count,
                Err(error) => assert_eq!(error.code, "40001"),
            }
        }
    };
    let sold: usize = std::thread::scope(|scope| {
        let buyers: Vec<_> = (0..12).map(|buyer| scope.spawn(move || buy(buyer))).collect();
        buyers.into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert_eq!(sold, 600);
    assert_eq!(ann.run("SELECT DISTINCT n FROM seat WHERE id <= 600"), ["2"]);
}
