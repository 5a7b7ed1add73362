//! Transactions get back into a lane although those who were driven out of it have all the backends.

use interlock_tests::{Group, Mode, Pending, Session, wait_until};

use super::crowds::await_waiters;
use super::lane::lane_statements;

const READ: &str = "SELECT sold FROM seat WHERE id = 1";

/// A role may have 16 backends.
fn start(settings: &[&str]) -> Group {
    start_members(1, settings)
}

fn start_members(members: u64, settings: &[&str]) -> Group {
    let common = ["clients.loops=1", "clients.backends_max=18", "clients.shared_lane=true"];
    let group = Group::found_in(Mode::Default, members, &[&common, settings].concat(), &[]);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, sold int); CREATE TABLE fare (id int PRIMARY KEY);
         INSERT INTO seat SELECT generate_series(1, 2000), 0",
    );
    group
}

fn sessions(group: &Group, count: usize) -> Vec<Session> {
    (0..count).map(|_| group.session(1)).collect()
}

fn await_queued(group: &Group, count: u64) {
    wait_until("they queue", || group.status(1).gateway.pool.queued == count);
}

fn begin_in_lane(group: &Group, session: &Session, sql: &str) {
    wait_until("it has begun in a lane", || {
        session.run("ROLLBACK");
        let before = lane_statements(group);
        session.run("BEGIN");
        session.run(sql);
        lane_statements(group) > before
    });
}

/// No lane runs a query string of several statements.
fn think_in_backends(thinkers: &[Session]) {
    thinkers.iter().for_each(|it| drop(it.run("BEGIN; SELECT pg_sleep(0)")));
}

#[test]
fn a_lane_starts_with_the_first_backend_that_its_role_frees() {
    let group = start(&["clients.force_lanes=true"]);
    let (thinkers, waiters, kiosk) = (sessions(&group, 16), sessions(&group, 3), group.session(1));
    think_in_backends(&thinkers);
    let _waits: Vec<_> = waiters.iter().map(|it| it.send("BEGIN; SELECT pg_sleep(0)")).collect();
    await_queued(&group, 3);
    let before = lane_statements(&group);
    let read = kiosk.send(READ);
    wait_until("the kiosk and its lane queue too", || {
        group.status(1).gateway.pool.queued == 5 || read.is_answered()
    });
    thinkers[0].run("ROLLBACK");
    read.wait().unwrap();
    assert_eq!(lane_statements(&group), before + 1);
}

#[test]
fn what_others_do_to_its_transactions_keeps_no_sale_out_of_the_lane() {
    let group = start(&["clients.force_lanes=false"]);
    let (kiosks, admin) = (sessions(&group, 10), group.superuser(1));
    let disturbances = [
        ("CREATE TABLE unused ()", READ),
        ("SELECT pg_create_logical_replication_slot('audit', 'pgoutput')", "COMMIT"),
        ("INSERT INTO fare VALUES (1)", "INSERT INTO fare VALUES (1)"),
    ];
    for (disturbance, next) in disturbances {
        for (seat, kiosk) in (2..).zip(&kiosks) {
            begin_in_lane(&group, kiosk, READ);
            kiosk.run(&format!("UPDATE seat SET sold = sold + 1 WHERE id = {seat}"));
        }
        admin.run(disturbance);
        for kiosk in &kiosks {
            drop(kiosk.try_run(next));
            kiosk.run("ROLLBACK");
        }
        // A lane may turn any statement away, but a penalty would be for 1,023.
        let before = lane_statements(&group);
        let enters = |_| !kiosks[0].run(READ).is_empty() && lane_statements(&group) > before;
        assert!((0..500).any(enters), "after {disturbance}");
    }
}

#[test]
fn those_who_queue_for_a_backend_follow_the_first_that_a_lane_serves_again() {
    let group = start(&["clients.force_lanes=true"]);
    let (thinkers, kiosks) = (sessions(&group, 15), sessions(&group, 5));
    let (resident, newcomer, admin) = (group.session(1), group.session(1), group.superuser(1));
    begin_in_lane(&group, &resident, "SELECT FROM fare WHERE id = 1");
    admin.run("BEGIN; LOCK TABLE seat");
    think_in_backends(&thinkers);
    let reads: Vec<Pending> = kiosks.iter().map(|it| it.send(READ)).collect();
    await_queued(&group, 5);
    admin.run("COMMIT");
    let before = lane_statements(&group);
    newcomer.run(READ);
    reads.into_iter().for_each(|it| assert_eq!(it.wait().unwrap(), ["0"]));
    assert!(lane_statements(&group) > before + 1);
}

#[test]
fn a_rows_holder_does_not_wait_for_ever_behind_its_own_waiters() {
    let group = start(&["clients.force_lanes=true"]);
    let (buyers, clerk) = (sessions(&group, 80), group.session(1));
    begin_in_lane(&group, &clerk, "UPDATE seat SET sold = -1 WHERE id = 1");
    for (seat, buyer) in (2..).zip(&buyers) {
        begin_in_lane(&group, buyer, &format!("UPDATE seat SET sold = 1 WHERE id = {seat}"));
    }
    let wait = "SAVEPOINT sale; UPDATE seat SET sold = 1 WHERE id = 1; COMMIT";
    let sales: Vec<_> = buyers.iter().map(|it| it.send(wait)).collect();
    wait_until("most queue, or have been told", || {
        group.status(1).gateway.pool.queued >= 60 || sales.iter().any(Pending::is_answered)
    });
    for answer in [clerk.send("SAVEPOINT refund; ROLLBACK")].into_iter().chain(sales) {
        answer.wait().err().inspect(|it| assert_eq!(it.code, "40001"));
    }
}

#[test]
fn a_statement_that_gets_no_backend_to_leave_its_lane_is_run_again() {
    let group = start_members(2, &["clients.force_lanes=true"]);
    // A lane does not wait for a holder on its own member's backend.
    let (buyers, holder, loader) = (sessions(&group, 30), group.superuser(2), group.superuser(2));
    begin_in_lane(&group, &buyers[0], READ);
    buyers[0].run("COMMIT");
    holder.run("BEGIN; SELECT FROM seat WHERE id <= 30 FOR UPDATE");
    // One by one, since a burst that a slow lane turns away would fill the pool at once.
    let sell = |(seat, buyer): (usize, &Session)| {
        let sale = buyer.send(&format!("UPDATE seat SET sold = 1 WHERE id = {seat}"));
        await_waiters(&loader, seat);
        sale
    };
    let sales: Vec<_> = (1..).zip(&buyers).map(sell).collect();
    // A table lock makes all who wait in a lane leave it.
    loader.run("BEGIN; TRUNCATE fare");
    wait_until("some have been rolled back", || {
        group.status(1).gateway.aborts.values().sum::<u64>() >= 5
    });
    loader.run("COMMIT");
    holder.run("ROLLBACK");
    for error in sales.into_iter().filter_map(|it| it.wait().err()) {
        assert_eq!(error.message, "transaction was rolled back to free its backend");
    }
}
