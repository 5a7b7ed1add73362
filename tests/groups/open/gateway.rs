//! Open bugs: logins, error codes, and what a member that is cut off or slow does to its clients.

use std::process::Command;

use interlock_tests::{Group, State, Stopped, expect_open, run, wait_until};

use crate::clients::balance::url_of_all;
use crate::transactions::snapshots::PATIENT;

/// Whether one login of asyncpg is turned away.
fn refuses_asyncpg(url: &str) -> bool {
    let program =
        "import asyncio, asyncpg, sys; asyncio.run(asyncpg.connect(sys.argv[1], timeout=120))";
    let said = run(Command::new("/usr/bin/python3").args(["-c", program, url]));
    let is_refused = said.stderr.contains("CannotConnectNowError");
    assert!(is_refused || said.code == Some(0), "{said:?}");
    is_refused
}

fn with_first_cut_off() -> Group {
    let group = Group::start(3);
    group.partition(&[1]);
    group.wait_for_state(1, State::Minority);
    group.wait_online(&[2, 3]);
    group
}

#[test]
fn old_asyncpg_gets_past_a_member_that_is_cut_off() {
    let group = with_first_cut_off();
    let is_refused = refuses_asyncpg(&url_of_all(&group, "sslmode=prefer"));
    expect_open("old-drivers-stop-at-a-refusal", is_refused);
}

#[test]
fn a_member_that_is_cut_off_takes_local_readers_beside_asyncpg() {
    let group = with_first_cut_off();
    let (url, all) = (group.url(1), url_of_all(&group, "sslmode=prefer"));
    let address = url.split(['@', '/']).nth(3).unwrap();
    let is_shut = |_| {
        refuses_asyncpg(&all);
        std::net::TcpStream::connect(address).is_err()
    };
    expect_open("old-drivers-stop-at-a-refusal", (0..20).any(is_shut));
}

#[test]
fn a_member_that_applies_slowly_keeps_no_row_from_the_others() {
    let group = Group::start_with(3, &[PATIENT]);
    group.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0)");
    let (slow, sell) = (group.follower(), "UPDATE train SET sold = sold + 1");
    let (ann, bob) = (group.superuser(group.leader()), group.local(slow));
    let _appliers = Stopped::appliers(&group, &[slow]);
    ann.run(sell);
    let _sale = bob.send(sell);
    wait_until("it has the lock", || !ann.run("TABLE interlock.locks").is_empty());
    let free = ann.run("SELECT FROM train FOR UPDATE SKIP LOCKED");
    expect_open("slow-member-slows-its-lock-queues", free.is_empty());
}

#[test]
fn a_true_duplicate_is_reported_beside_anothers_migration() {
    let group = Group::start(1);
    group.run("CREATE TABLE version (id int PRIMARY KEY)");
    let ann = group.optimistic(1);
    ann.run("BEGIN; INSERT INTO version VALUES (1)");
    group.run("INSERT INTO version VALUES (2); CREATE TABLE other ()");
    let code = ann.try_run("CREATE TABLE version ()").unwrap_err().code;
    expect_open("true-error-waits-for-the-retry", code == "40001");
}

/// There are more clients than backends.
#[test]
fn the_first_unnamed_cursor_of_a_connection_has_the_number_one() {
    let group = Group::start_with(1, &["clients.backends_max=4", "clients.loops=1"]);
    group.run(
        "CREATE FUNCTION seats() RETURNS refcursor LANGUAGE plpgsql
             AS 'DECLARE seats refcursor; BEGIN OPEN seats FOR SELECT 1; RETURN seats; END'",
    );
    let first_name = |_| group.session(1).value("SELECT seats()");
    let names: Vec<_> = (0..5).map(first_name).collect();
    expect_open(
        "cursors-are-numbered-by-the-backend",
        names.iter().any(|it| it != "<unnamed portal 1>"),
    );
}

/// Each attempt at the first statement takes 0.4 s at least, and two of them lose.
#[test]
fn all_attempts_at_one_statement_of_a_batch_share_one_timeout() {
    let group = Group::start(1);
    let (ann, rival, observer) = (group.session(1), group.session(1), group.superuser(1));
    ann.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0);
         CREATE FUNCTION await_rival(seen int) RETURNS bool LANGUAGE plpgsql AS
         'BEGIN PERFORM pg_sleep(0.4);
                WHILE seen < 2 AND (SELECT sold FROM train) = seen LOOP PERFORM pg_sleep(0.01); END LOOP;
                RETURN true; END'",
    );
    ann.run("SET statement_timeout = '1s'");
    let batch =
        format!("UPDATE train SET id = id WHERE await_rival(sold){}", "; SELECT".repeat(100));
    // On a slow machine one attempt can time out by itself, which shows nothing.
    let mut has_outlasted = false;
    let _ = interlock_dev::wait_until(interlock_tests::PATIENCE, || {
        rival.run("UPDATE train SET sold = 0");
        let (sale, mut attempt) = (ann.send(&batch), Vec::new());
        for _ in 0..2 {
            let sleeping = "SELECT xact_start FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
            wait_until("another attempt has begun", || {
                let now = observer.run(sleeping);
                let is_new = !now.is_empty() && std::mem::replace(&mut attempt, now) != attempt;
                is_new || sale.is_answered()
            });
            rival.run("UPDATE train SET sold = sold + 1");
        }
        has_outlasted = sale.wait().inspect_err(|it| assert_eq!(it.code, "57014")).is_ok();
        Ok(has_outlasted)
    });
    expect_open("statement-uses-its-batchs-timeouts", has_outlasted);
}
