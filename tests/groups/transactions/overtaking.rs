//! Writers that wait for a row which another commits meanwhile.

use interlock_tests::{Group, Session};

use super::crowds::await_waiters;

const SELL: &str = "UPDATE seat SET n = n + 1 WHERE id = 1";
const HOLD: &str = "SELECT FROM seat WHERE id = 1 FOR UPDATE";
const LANES: [&str; 2] = ["clients.force_lanes=true", "clients.shared_lane=false"];

fn start(lanes: &str) -> Group {
    let group = Group::start_with(1, &["clients.loops=1", "clients.backends_max=192", lanes]);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, n int); INSERT INTO seat VALUES (1, 0), (2, 0)",
    );
    group
}

fn begin(group: &Group, sql: &str) -> Session {
    let session = group.session(1);
    session.run("BEGIN");
    session.run(sql);
    session
}

#[test]
fn a_writer_that_has_lost_does_not_wait_for_the_next_holder() {
    for lanes in LANES {
        let group = start(lanes);
        let (ann, observer) = (begin(&group, SELL), group.superuser(1));
        let (bob, cyd) = (begin(&group, "SELECT 1"), begin(&group, "SELECT 1"));
        let held = bob.send(HOLD);
        await_waiters(&observer, 1);
        let lost = cyd.send(SELL);
        await_waiters(&observer, 2);
        ann.run("COMMIT");
        held.wait().unwrap();
        assert_eq!(lost.wait().unwrap_err().code, "40001");
        bob.run("COMMIT");
    }
}

#[test]
fn at_repeatable_read_an_overtaken_writer_can_go_on_from_a_savepoint() {
    let group = start(LANES[1]);
    let (ann, bob, cyd) = (begin(&group, SELL), begin(&group, "SELECT 1"), group.session(1));
    cyd.run(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE seat SET n = 7 WHERE id = 2; SAVEPOINT s",
    );
    let (held, observer) = (bob.send(HOLD), group.superuser(1));
    await_waiters(&observer, 1);
    let lost = cyd.send(SELL);
    await_waiters(&observer, 2);
    ann.run("COMMIT");
    held.wait().unwrap();
    assert_eq!(lost.wait().unwrap_err().code, "40001");
    cyd.run("ROLLBACK TO s; COMMIT");
    assert_eq!(group.synchronized(1).number("SELECT n FROM seat WHERE id = 2"), 7);
}

#[test]
fn a_writer_keeps_its_place_while_only_other_rows_are_committed() {
    for lanes in LANES {
        let group = start(lanes);
        let (ann, bob) = (begin(&group, SELL), begin(&group, "SELECT 1"));
        let sold = bob.send(SELL);
        await_waiters(&group.superuser(1), 1);
        group.run("UPDATE seat SET n = n + 1 WHERE id = 2");
        // A statement that lasts for several looks at the waiter.
        group.run("SELECT pg_sleep(0.2)");
        ann.run("ROLLBACK");
        sold.wait().unwrap();
        bob.run("COMMIT");
        assert_eq!(group.synchronized(1).number("SELECT sum(n) FROM seat"), 2);
    }
}
