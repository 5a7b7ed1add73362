//! A plain scan asks for the rows of a page together, and nobody can tell.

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

#[test]
fn a_plain_scan_does_not_wait_for_the_leader_at_each_row() {
    let (_group, ann, bob) = start("off");
    let status = format!("/proc/{}/status", bob.process_id("BEGIN; SELECT pg_backend_pid()"));
    let waits = || -> u64 {
        let text = std::fs::read_to_string(&status).unwrap();
        let count = text.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    };
    let before = waits();
    let query = "SELECT count(*) FROM (SELECT FROM seat WHERE id % 2 = 0 FOR UPDATE) it";
    assert_eq!(bob.number(query), 4000);
    assert!(waits() - before < 1000, "it has waited {} times", waits() - before);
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
