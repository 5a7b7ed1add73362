//! Limits on sessions, which no pooled backend can enforce.

use interlock_tests::requests::{Request, query};
use interlock_tests::{Group, Raw, Session, eventually, wait_until};
use interlock_wire::frontend::Target;

#[test]
fn a_connection_limit_counts_the_clients_of_all_members_that_serve() {
    let group = Group::start(3);
    group.superuser(1).run("CREATE ROLE kiosk LOGIN PASSWORD 'k' CONNECTION LIMIT 2");
    let log_in = |id| Session::connect(&group.url_as(id, "kiosk", "k"));
    let is_full = |id| log_in(id).is_err_and(|error| error.code == "53300");
    let (first, _second) = (eventually(|| log_in(1)), eventually(|| log_in(2)));
    [1, 2, 3].into_iter().for_each(|id| wait_until("there is no place", || is_full(id)));

    drop(first);
    let _third = eventually(|| log_in(3));
    wait_until("there is no place", || is_full(1));

    // The clients of a member that is cut off must be able to fail over.
    group.partition(&[2]);
    eventually(|| log_in(1));
}

#[test]
fn a_session_that_is_idle_for_its_timeout_is_ended() {
    let group = Group::start(1);
    group.run("CREATE TABLE seat (id int)");
    let bob = group.session(1);
    bob.run("SET idle_session_timeout = '1d'");
    bob.run("SET work_mem = '5MB'");
    for statements in [
        "SET idle_session_timeout = 1; SELECT pg_sleep(0.1)",
        "SET idle_session_timeout = 1; INSERT INTO seat VALUES (1)",
        "SET idle_session_timeout = 1; CREATE TEMP TABLE cart ()",
    ] {
        let mut ann = Raw::connect(&group.url(1));
        let replies = ann.query(statements);
        assert!(replies.ends_with("Z:I") && !replies.contains("E:"), "{replies}");
        assert_eq!(ann.reply(), "E:57P05");
    }

    // It does not count within a transaction.
    let mut ann = Raw::connect(&group.url(1));
    ann.query("SET idle_session_timeout = 1; COMMIT; BEGIN");
    bob.run("SELECT pg_sleep(0.1)");
    assert_eq!(ann.query("COMMIT"), "C:COMMIT, Z:I");
    assert_eq!(ann.reply(), "E:57P05");

    let mut ann = Raw::try_connect(&group.url(1), &[("idle_session_timeout", "1")]).unwrap();
    assert_eq!(ann.reply(), "E:57P05");
    assert_eq!(bob.value("SHOW idle_session_timeout"), "1d");
}

#[test]
fn a_block_that_no_backend_has_is_ended_by_its_idle_timeout() {
    let group = Group::start(1);
    let mut ann = Raw::connect(&group.url(1));
    ann.query("SELECT pg_advisory_lock(1); SET idle_in_transaction_session_timeout = 1");
    assert_eq!(ann.query("SELECT 1"), "T:?column?, D:1, C:SELECT 1, Z:I");
    assert_eq!(ann.query("BEGIN"), "C:BEGIN, Z:T");
    assert_eq!(ann.reply(), "E:25P03");
    eventually(|| group.session(1).try_run("SELECT pg_advisory_xact_lock(1)"));

    // A session is not idle before its Sync.
    let mut bob = Raw::connect(&group.url(1));
    let close = Request::Close(Target::Statement(b"a"));
    bob.send(&[query("SET idle_session_timeout = 1"), close, Request::Flush]);
    assert_eq!(bob.replies_through("3"), "C:SET, Z:I, 3");
    group.run("SELECT pg_sleep(0.1)");
    assert_eq!(bob.exchange(&[Request::Sync]), "Z:I");
    assert_eq!(bob.reply(), "E:57P05");
}

#[test]
fn a_role_can_neither_fill_the_members_log_nor_forge_a_line_of_it() {
    let group = Group::start(1);
    let ann = group.session(1);
    wait_until("the line is there", || {
        ann.run(r"DO $$BEGIN RAISE LOG E'one\rforged\nforged too'; END$$");
        group.log(1).contains("forged too\n")
    });
    let log = group.log(1);
    let mut forged = log.split(['\r', '\n']).filter(|line| line.contains("forged"));
    assert!(forged.all(|line| line.contains("PostgreSQL: ")), "{log}");

    ann.run("DO $$BEGIN FOR n IN 1..30000 LOOP RAISE LOG '%', repeat('x', 1000); END LOOP; END$$");
    let log = group.log(1);
    assert!(log.len() < 15_000_000 && log.contains("prints too much"), "{} bytes", log.len());
}

#[test]
fn open_sessions_outlive_a_lower_connection_limit() {
    let group = Group::start(1);
    group.run("CREATE ROLE kiosk LOGIN PASSWORD 'k'");
    let log_in = || Session::connect(&group.url_as(1, "kiosk", "k"));
    let pool = [(); 6].map(|()| log_in().unwrap());
    group.run("ALTER ROLE kiosk CONNECTION LIMIT 0");
    pool.iter().for_each(|session| drop(session.run("BEGIN; SELECT")));
    assert!(log_in().is_err_and(|error| error.code == "53300"));
}
