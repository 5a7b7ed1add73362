//! When writes wait and nothing commits, the member says so and why, and an operator can log in.

use interlock_dev::MemberId;
use interlock_tests::{
    Group, Output, StallCause, State, Stopped, eventually, interlock, optimistic_groups, wait_until,
};

const SALE: &str = "UPDATE seat SET buyer = 'ann'";

fn start(settings: &[&str]) -> Group {
    let group = Group::start_with(3, settings);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, buyer text); INSERT INTO seat VALUES (1)");
    group.members().into_iter().for_each(|id| drop(group.session(id).run("SELECT FROM seat")));
    group
}

/// Waits for a stall with this cause, and returns its detail.
#[track_caller]
fn stall(group: &Group, id: u64, cause: StallCause) -> String {
    eventually(|| match group.status(id).stall {
        Some(stall) if stall.cause == cause => Ok(stall.detail),
        other => Err(other),
    })
}

fn command(group: &Group, id: u64, name: &str, arguments: &[&str]) -> Output {
    let config = group.dev().config_path(MemberId(id)).display().to_string();
    interlock(&[&[name, "--config", &config], arguments].concat())
}

/// All members apply nothing, so none lags, and all stay online.
#[test]
fn a_stall_shows_everywhere_and_lets_an_operator_in() {
    let group = start(&[]);
    let client = group.session(1);
    let stopped = Stopped::appliers(&group, &[1, 2, 3]);
    let sale = client.send(SALE);
    let detail = stall(&group, 2, StallCause::LongCommit);
    assert_eq!(group.status(2).state, State::Online);

    let table = command(&group, 1, "status", &[]).succeeds();
    assert!(
        table.lines().any(|line| line.contains("stalled") && line.contains(&detail)),
        "{table}"
    );
    let metrics = group.admin(2).get("/metrics").unwrap();
    assert!(metrics.contains("interlock_stall_seconds{cause=\"long_commit\"}"));
    assert!(group.log(2).lines().any(|line| line.contains("WARN") && line.contains(&detail)));
    let sql = "SELECT state, stall_cause, stalled_for >= '1 s' FROM interlock.this_member";
    assert_eq!(group.local(2).value(sql), "stalled|long_commit|t");
    // Only a client that accepts stale data is let in by roles that may be stale.
    let url = format!("{}?application_name=local", group.url(2));
    assert_eq!(interlock_tests::Session::connect(&url).err().unwrap().code, "57P03");

    drop(stopped);
    sale.wait().unwrap();
    wait_until("it has ended", || group.status(2).stall.is_none());
    assert!(group.log(2).contains("the stall has ended") && group.status(2).stalls > 0);
}

#[test]
fn a_backend_that_blocks_an_applier_is_named() {
    optimistic_groups();
    let group = start(&[]);
    let holder = group.session(2);
    let pid = holder.process_id(&format!("BEGIN; {SALE}; SELECT pg_backend_pid()"));
    let _stopped = Stopped::new([pid]);
    group.session(1).run(SALE);
    assert!(stall(&group, 2, StallCause::ApplierBlocked).ends_with(&format!("by pid {pid}")));
}

#[test]
fn the_holders_of_a_fence_and_of_a_reservation_are_named() {
    optimistic_groups();
    let group = start(&["replication.fence_max_ms=600000"]);
    group.allow_lost_table_locks();
    let (seller, migrator, reader) = (group.session(1), group.session(2), group.session(3));
    seller.run("SET interlock.retries = 1000");
    reader.run(&format!("BEGIN; {}; SELECT FROM seat", crate::transactions::plain_locks::UNSEEN));
    migrator.run("BEGIN; ALTER TABLE seat ADD price int");
    let _sale = seller.send(SALE);
    assert!(stall(&group, 1, StallCause::Fence).contains("on member 2"));

    // The schema change now waits for the reader, and keeps the seller waiting for its lock.
    let _migration = migrator.send("COMMIT");
    let stalled = || stall(&group, 1, StallCause::Reservation);
    wait_until("it names the reader", || stalled().contains("waits for a reader on member 3"));
    assert!(stalled().contains("from member 2"));
}

#[test]
fn a_majority_that_applies_nothing_is_named() {
    let group = start(&[]);
    let client = group.session(1);
    let _stopped = Stopped::appliers(&group, &[2, 3]);
    let _sales = client.send(&format!("BEGIN; {SALE}; COMMIT;").repeat(5000));
    assert!(stall(&group, 1, StallCause::SlowMajority).ends_with("2, 3"));
}

#[test]
fn a_commit_that_cannot_be_applied_is_named() {
    let group = start(&["postgres.settings.interlock.rehearse_error_on=poison"]);
    group.run("CREATE TABLE poison (n int)");
    group.stop(3);
    let client = group.session(1);
    let _poison = client.send("INSERT INTO poison VALUES (1)");
    let detail = stall(&group, 2, StallCause::CannotApply);
    assert!(detail.contains("rehearsing") && detail.contains("interlock void"), "{detail}");
}

#[test]
fn without_a_quorum_a_member_says_whom_it_waits_for_and_can_be_inspected() {
    let group = start(&[]);
    group.kill(2);
    group.kill(3);
    wait_until("it names both", || stall(&group, 1, StallCause::NoQuorum).contains("2, 3"));
    assert_eq!(
        group.operator(1).value("SELECT stall_cause FROM interlock.this_member"),
        "no_quorum"
    );

    // This disk could be an old one, with old passwords, so only its own machine may look.
    group.cut_power(1);
    group.wipe(2);
    group.restart(1);
    group.restart(2);
    stall(&group, 1, StallCause::Suspects);
    assert_eq!(group.try_session(1).err().unwrap().code, "57P03");
    let psql = |sql| command(&group, 1, "inspect", &["--", "-XAtc", sql]);
    assert_eq!(psql("SELECT stall_cause FROM interlock.this_member").succeeds(), "suspects\n");
    psql("CREATE TABLE public.t ()").fails_with("read-only");
    assert_ne!(psql("BEGIN READ WRITE; CREATE TABLE public.t (); COMMIT").code, Some(0));
    assert_eq!(psql("SELECT to_regclass('public.t') IS NULL").succeeds(), "t\n");
}

/// Nothing is logged after the cap is lifted, so no entry wakes the member.
#[test]
fn a_member_applies_its_backlog_when_its_cap_is_lifted() {
    let group = start(&[]);
    let client = group.session(1);
    for _ in 0..20 {
        group.slow(2, 1);
        (0..3).for_each(|_| drop(client.run(SALE)));
        let (last, stats) = (group.status(1).applied, || group.status(2).replication.unwrap());
        wait_until("it has read the log", || stats().tally.certified >= last);
        group.slow(2, 0);
        wait_until("it has applied the log", || stats().applied >= last);
    }
}

#[test]
fn the_status_shows_a_cap_on_applying() {
    let group = Group::start(1);
    for (rate, shows) in [(40, true), (0, false)] {
        group.slow(1, rate);
        let table = command(&group, 1, "status", &[]).succeeds();
        assert_eq!(table.contains("applying is capped at"), shows, "{table}");
    }
}
