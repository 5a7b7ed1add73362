//! A strong table lock is PostgreSQL's own, on every member.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use interlock_tests::requests::{Sync, bind, describe, parse};
use interlock_tests::{Group, Mode, Raw, Session, State, eventually, wait_until};

use super::row_locks::blocked;

const MODES: [Mode; 3] = [Mode::Default, Mode::Locking, Mode::Optimistic];

fn start(mode: Mode) -> Group {
    let group = Group::in_mode(mode, 3);
    group.run(
        "CREATE TABLE booking (id bigserial PRIMARY KEY, seat int); CREATE TABLE fare (cost int)",
    );
    group
}

/// A session that gets the first error, where the gateway might have run its statement again.
fn client(group: &Group, member: u64) -> Session {
    let session = group.synchronized(member);
    session.run("SET interlock.retries = 0");
    session
}

fn begin(group: &Group, member: u64, sql: &str) -> Session {
    let session = client(group, member);
    session.run(&format!("BEGIN; {sql}"));
    session
}

#[test]
fn a_migration_waits_for_a_sale_that_has_read_its_table_and_goes_on_to_write() {
    for mode in MODES {
        let group = start(mode);
        let (seller, admin) = (begin(&group, 2, "TABLE booking"), client(&group, 1));
        let migration = blocked(&group, &admin, "ALTER TABLE booking ADD note text");
        seller.run("INSERT INTO booking (seat) VALUES (7); COMMIT");
        migration.wait().unwrap();
        assert_eq!(admin.run("SELECT seat, note IS NULL FROM booking"), ["7|t"]);
    }
}

/// Runs `deploy` while each member has two clients that sell, and fail at any error.
fn beside_sales(group: &Group, deploy: impl Fn(&Session, usize)) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (is_over, admin) = (AtomicBool::new(false), client(group, 1));
    let sell = |seller: Session| {
        let sale = [
            "BEGIN",
            "SELECT FROM booking WHERE id = 1",
            "INSERT INTO booking (seat) VALUES (7)",
            "COMMIT",
        ];
        let sales = (0..).take_while(|_| !is_over.load(Relaxed));
        sales.inspect(|_| sale.iter().for_each(|sql| drop(seller.run(sql)))).count()
    };
    let sold: usize = std::thread::scope(|scope| {
        let clients = [1, 1, 2, 2, 3, 3].map(|id| client(group, id));
        let (sellers, stop) = (clients.map(|it| scope.spawn(|| sell(it))), Stop(&is_over));
        for round in 0..10 {
            let count = || admin.number("SELECT count(*) FROM booking");
            let before = count();
            wait_until("sales go on", || {
                count() > before + 5 || sellers.iter().any(|it| it.is_finished())
            });
            deploy(&admin, round);
        }
        drop(stop);
        sellers.into_iter().map(|it| it.join().expect("a sale failed")).sum()
    });
    assert_eq!(admin.number("SELECT count(*) FROM booking"), sold as i64);
    group.assert_identical();
}

#[test]
fn no_sale_fails_while_columns_are_added() {
    for mode in MODES {
        beside_sales(&start(mode), |admin, round| {
            admin.run(&format!("ALTER TABLE booking ADD note_{round} text"));
        });
    }
}

/// A sale's own locks end before it has its verdict.
#[test]
fn a_table_lock_waits_for_the_sales_that_are_being_certified() {
    beside_sales(&start(Mode::Default), |admin, _| {
        let count = "SELECT count(*) FROM booking";
        admin.run("BEGIN; LOCK booking IN SHARE MODE");
        assert_eq!(admin.number(count), admin.number(count));
        admin.run("COMMIT");
    });
}

#[test]
fn a_report_that_begins_while_a_migration_waits_does_not_stop_sales() {
    let group = start(Mode::Default);
    let (first, admin) = (begin(&group, 2, "TABLE booking"), client(&group, 1));
    let migration = blocked(&group, &admin, "ALTER TABLE booking ADD note text");
    let second = begin(&group, 3, "TABLE booking");
    first.run("COMMIT");
    let watcher = group.superuser(1);
    let waits = "SELECT FROM interlock.locks WHERE NOT granted AND 3 = ANY (blocking_members)";
    wait_until("it waits for the second", || !watcher.run(waits).is_empty());
    for member in group.members() {
        client(&group, member).run("INSERT INTO booking (seat) VALUES (7)");
    }
    assert!(!migration.is_answered());
    second.run("INSERT INTO booking (seat) VALUES (8); COMMIT");
    migration.wait().unwrap();
}

#[test]
fn a_migration_of_two_tables_gets_past_a_sale_that_has_the_second() {
    let group = start(Mode::Default);
    let admin = begin(&group, 1, "ALTER TABLE booking ADD note text");
    let seller = begin(&group, 2, "TABLE fare");
    let sale = blocked(&group, &seller, "INSERT INTO booking (seat) VALUES (7)");
    admin.run("ALTER TABLE fare ADD note text; COMMIT");
    assert!(["40001", "40P01"].contains(&&*sale.wait().unwrap_err().code));
}

#[test]
fn two_owners_that_read_each_others_tables_deadlock() {
    let group = start(Mode::Default);
    let (ann, bob) = (begin(&group, 1, "LOCK booking"), begin(&group, 2, "LOCK fare"));
    let hers = blocked(&group, &ann, "TABLE fare");
    let outcomes = [bob.try_run("TABLE booking"), hers.wait()];
    let codes: Vec<_> = outcomes.into_iter().filter_map(|it| Some(it.err()?.code)).collect();
    assert_eq!(codes, ["40P01"]);
}

#[test]
fn an_applier_passes_a_table_lock_and_those_who_wait_for_it() {
    let group = start(Mode::Default);
    let reader = group.session(3);
    reader.run("SET interlock.retries = 0; SET interlock.consistency = local; BEGIN");
    group.slow(3, 1);
    let seller = client(&group, 1);
    (0..5).for_each(|_| drop(seller.run("INSERT INTO fare VALUES (1)")));
    let owner = begin(&group, 2, "LOCK fare");
    let reading = blocked(&group, &reader, "SELECT count(*) FROM fare");
    group.slow(3, 0);
    eventually(|| {
        group.session(3).try_run("SET interlock.consistency = synchronized; TABLE booking")
    });
    owner.run("ROLLBACK");
    assert_eq!(reading.wait().unwrap(), ["5"]);
}

fn assert_kept_out(group: &Group, member: u64) {
    let reader = eventually(|| Session::connect(&group.url(member)));
    let code = eventually(|| match reader.try_run("SET lock_timeout = 50; TABLE booking") {
        Err(error) if error.code == "57P03" => Err(error),
        outcome => Ok(outcome.err().map(|it| it.code)),
    });
    assert_eq!(code.as_deref(), Some("55P03"));
}

#[test]
fn a_member_that_returns_takes_a_table_lock_before_it_serves() {
    let group = start(Mode::Default);
    let away = group.follower();
    let origin = group.others(&[away])[0];
    group.kill(away);
    let owner = eventually(|| {
        let owner = client(&group, origin);
        owner.try_run("BEGIN; LOCK booking").map(|_| owner)
    });
    group.restart(away);
    assert_kept_out(&group, away);
    owner.run("COMMIT");
    client(&group, away).run("TABLE booking");
}

#[test]
fn a_member_that_is_cut_off_under_a_table_lock_answers_local_reads() {
    let group = start(Mode::Default);
    let away = group.follower();
    let reader = group.synchronized(away);
    reader.run("SET interlock.consistency = local");
    let _owner = begin(&group, group.others(&[away])[0], "LOCK booking");
    group.partition(&[away]);
    wait_until("it knows", || group.state(away) != Some(State::Online));
    eventually(|| reader.try_run("TABLE booking"));
}

/// The job that the deputy holds the table for would deadlock with it.
#[test]
fn maintenance_that_has_a_table_does_not_wait_for_the_deputy() {
    let group = start(Mode::Default);
    client(&group, 2).run("TABLE booking");
    let maintenance = group.backdoor(2);
    maintenance.run("BEGIN; LOCK booking IN SHARE UPDATE EXCLUSIVE MODE");
    let owner = begin(&group, 1, "LOCK booking");
    maintenance.run("LOCK booking IN ROW EXCLUSIVE MODE");
    owner.run("TRUNCATE booking; COMMIT");
    group.assert_identical();
}

#[test]
fn a_table_lock_is_taken_again_when_its_deputy_is_terminated() {
    let group = start(Mode::Default);
    let (owner, operator) = (begin(&group, 1, "LOCK booking"), group.operator(2));
    let holder = "SELECT pid FROM pg_locks WHERE relation = 'booking'::regclass AND granted";
    let first = operator.value(holder);
    nix::sys::signal::kill(
        nix::unistd::Pid::from_raw(first.parse().unwrap()),
        nix::sys::signal::SIGTERM,
    )
    .unwrap();
    wait_until("another has it", || operator.run(holder).iter().any(|it| *it != first));
    assert_kept_out(&group, 2);
    owner.run("ALTER TABLE booking ADD note text; COMMIT");
    wait_until("no lock is left", || operator.run(holder).is_empty());
    group.assert_identical();
}

#[test]
fn a_change_to_a_sequence_and_those_who_draw_from_it_take_turns() {
    let group = start(Mode::Default);
    group.run("CREATE SEQUENCE number");
    let (drawer, admin) = (begin(&group, 2, "SELECT nextval('number')"), client(&group, 1));
    let change = blocked(&group, &admin, "BEGIN; ALTER SEQUENCE number RESTART 1000");
    drawer.run("COMMIT");
    change.wait().unwrap();
    let draw = blocked(&group, &drawer, "SELECT nextval('number')");
    admin.run("COMMIT");
    assert_eq!(draw.wait().unwrap(), ["1000"]);
}

#[test]
fn a_described_parent_is_held_by_a_sale_that_writes_its_partition() {
    let group = start(Mode::Default);
    group.run(
        "CREATE TABLE trip (seat int) PARTITION BY LIST (seat); CREATE TABLE pending ();
         CREATE TABLE trip_1 PARTITION OF trip FOR VALUES IN (1)",
    );
    let mut clerk = Raw::connect(&group.url(2));
    // A temporary table keeps the session on the backend that has cached its statement.
    clerk.query("CREATE TEMP TABLE own ()");
    clerk.exchange(&[parse("it", "TABLE trip"), bind("it"), Sync]);
    clerk.query("BEGIN");
    clerk.exchange(&[describe("it"), Sync]);
    clerk.query("INSERT INTO trip_1 VALUES (1); INSERT INTO pending DEFAULT VALUES");
    let admin = client(&group, 1);
    let migration =
        blocked(&group, &admin, "BEGIN; LOCK ONLY trip; SELECT count(*) FROM pending; COMMIT");
    assert_eq!(clerk.query("COMMIT"), "C:COMMIT, Z:I");
    assert_eq!(migration.wait().unwrap(), ["1"]);
}

#[test]
fn no_sale_fails_while_its_table_is_rebuilt_on_one_member() {
    beside_sales(&start(Mode::Default), |admin, _| {
        admin.run("VACUUM FULL booking");
    });
}
