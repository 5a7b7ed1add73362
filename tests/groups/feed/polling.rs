//! A slot that is read by SQL moves with its caller's transaction, and not before its client has the rows.

use interlock_tests::requests::query;
use interlock_tests::{Group, Raw, Session, Stopped, eventually, wait_until};

use super::{BOOKING, create_slot, insert_of, take_changes, wait_for_slot};

const CHANGES: &str = "pg_logical_slot_get_changes('warehouse', NULL, NULL) WHERE data ~ '^table'";

fn group_with_slot(members: u64) -> Group {
    let group = Group::start(members);
    group.run(&format!("{BOOKING}; CREATE TABLE total (day int PRIMARY KEY, sold int)"));
    group.run("INSERT INTO total VALUES (1, 0)");
    create_slot(&group.superuser(1), "warehouse", "test_decoding");
    group
}

fn bookings_left(session: &Session) -> Vec<String> {
    let sql = format!("SELECT data FROM {CHANGES} AND data ~ 'booking'");
    eventually(|| session.try_run(&sql))
}

#[test]
fn a_transaction_that_fails_leaves_its_changes_in_the_slot_and_any_other_takes_them() {
    let group = group_with_slot(2);
    let (read, other) = (format!("SELECT count(*) FROM {CHANGES}"), group.superuser(2));
    let advance = "SELECT pg_replication_slot_advance('warehouse', 'FFFF/0')";
    let (write, fail) = ("UPDATE total SET sold = sold + 1", "SELECT 1 / (random() * 0)::int");
    let stories: &[(&[&str], bool)] = &[
        (&[&read], true),
        (&[advance], true),
        (&["BEGIN", &read, "COMMIT"], true),
        (&["BEGIN", &read, &read, write, "COMMIT"], true),
        (&["BEGIN", advance, write, "COMMIT"], true),
        (&["BEGIN", &read, "SELECT pg_advisory_xact_lock(1)", "COMMIT"], true),
        (&["BEGIN", &read, "CREATE TABLE copy ()", "COMMIT"], true),
        (&["BEGIN", &read, "COMMIT AND CHAIN", fail, "ROLLBACK"], true),
        (&["BEGIN", &read, "SAVEPOINT s", fail, "ROLLBACK TO s", "COMMIT"], true),
        (&[&format!("BEGIN; {read}; COMMIT; {fail}")], true),
        (&[&format!("DO $$ BEGIN PERFORM FROM {CHANGES}; COMMIT; RAISE 'late'; END $$")], true),
        // So it is on PostgreSQL, and pools and scripts rely on it.
        (&["BEGIN", &read, "ROLLBACK"], true),
        (&[&format!("{read}; {fail}")], false),
        (&["BEGIN", &read, write, fail, "COMMIT"], false),
        (&["BEGIN", &read, write, "ROLLBACK"], false),
        (&["BEGIN", &read, "SAVEPOINT s", write, "ROLLBACK"], false),
        (&[&format!("DO $$ BEGIN PERFORM FROM {CHANGES}; ROLLBACK; END $$")], false),
        (&["BEGIN", advance, fail, "ROLLBACK"], false),
        (&["BEGIN", "SAVEPOINT s", &read, fail, "ROLLBACK TO s", write, "COMMIT"], false),
    ];
    let session = group.superuser(1);
    for (id, (statements, moves)) in (1..).zip(stories) {
        group.run(&format!("INSERT INTO booking VALUES ({id})"));
        for sql in *statements {
            let fails = sql.contains(fail) || sql.contains("RAISE");
            assert_eq!(session.try_run(sql).is_err(), fails, "{sql} in {statements:?}");
        }
        let left = Vec::from_iter((!moves).then(|| insert_of(id)));
        assert_eq!(bookings_left(&other), left, "{statements:?}");
    }
}

#[test]
fn a_transaction_sees_how_far_it_has_read_and_keeps_the_slot_from_others() {
    let group = group_with_slot(2);
    group.run("INSERT INTO booking VALUES (1)");
    let session = group.superuser(1);
    session.run("BEGIN");
    assert_eq!(take_changes(&session), [insert_of(1)]);
    assert_eq!(take_changes(&session), [""; 0]);
    let is_read = "SELECT confirmed_flush_lsn = pg_current_wal_lsn() AND NOT active FROM pg_replication_slots";
    assert_eq!(session.value(is_read), "t");
    for id in group.members() {
        group.superuser(id).fails(&format!("SELECT FROM {CHANGES}"), "55006");
    }
    session.run("COMMIT");
    wait_until("the slot has moved", || group.superuser(2).value(is_read) == "t");
}

#[test]
fn a_client_that_has_read_all_and_leaves_without_a_commit_has_taken_its_changes() {
    let group = group_with_slot(2);
    group.run("INSERT INTO booking VALUES (1)");
    let mut client = Raw::connect(&group.superuser_url(1));
    assert!(client.query(&format!("BEGIN; SELECT data FROM {CHANGES}")).ends_with("Z:T"));
    drop(client);
    assert_eq!(bookings_left(&group.superuser(2)), [""; 0]);
}

#[test]
fn a_client_that_leaves_without_committing_what_it_has_written_leaves_its_changes() {
    let group = group_with_slot(2);
    group.run("INSERT INTO booking VALUES (1)");
    let mut client = Raw::connect(&group.superuser_url(1));
    let count = format!("BEGIN; UPDATE total SET sold = (SELECT count(*) FROM {CHANGES})");
    assert!(client.query(&count).ends_with("Z:T"));
    drop(client);
    assert_eq!(bookings_left(&group.superuser(2)), [insert_of(1)]);
}

#[test]
fn a_client_that_takes_no_more_data_loses_its_slot_and_no_change() {
    let group = group_with_slot(2);
    group.run("INSERT INTO booking SELECT generate_series(1, 30), repeat('x', 1 << 20)");
    let mut stalled = Raw::connect(&group.superuser_url(1));
    stalled.query("SET wal_sender_timeout = '1s'");
    stalled.send(&[query(&format!("SELECT data FROM {CHANGES}"))]);
    while stalled.message().unwrap().0 != b'D' {}
    assert_eq!(bookings_left(&group.superuser(2)).len(), 30);
}

#[test]
fn a_job_that_loses_a_row_finds_its_changes_again() {
    let group = group_with_slot(2);
    group.run("INSERT INTO booking SELECT generate_series(1, 5)");
    let (clerk, job) = (group.superuser(2), group.superuser(1));
    let count = format!(
        "UPDATE total SET sold = sold + (SELECT count(*) FROM {CHANGES} AND data ~ 'booking')"
    );
    clerk.run("BEGIN; UPDATE total SET sold = sold + 100");
    let counting = job.send(&count);
    let (watcher, waits) = (group.superuser(2), "SELECT FROM interlock.locks WHERE NOT granted");
    wait_until("the job waits for the row", || !watcher.run(waits).is_empty());
    clerk.run("COMMIT");
    assert_eq!(counting.wait().unwrap_err().code, "40001");
    job.run(&count);
    assert_eq!(job.number("SELECT sold FROM total"), 105);
    assert_eq!(bookings_left(&clerk), [""; 0]);
}

#[test]
fn consumers_that_poll_side_by_side_get_each_change_once() {
    let group = group_with_slot(2);
    let poll = |member| {
        let (session, mut got) = (group.superuser(member), Vec::new());
        let first = 100 * session.number("SELECT nextval('poller')") as u32;
        for id in first..first + 30 {
            session.run(&format!("INSERT INTO booking VALUES ({id})"));
            got.extend(bookings_left(&session));
        }
        got
    };
    group.run("CREATE SEQUENCE poller");
    let mut got = std::thread::scope(|scope| {
        [1, 1, 2].map(|it| scope.spawn(move || poll(it))).map(|it| it.join().unwrap()).concat()
    });
    got.sort();
    let sold = (1..=3).flat_map(|it| 100 * it..100 * it + 30).map(insert_of);
    assert_eq!(got, Vec::from_iter(sold));
}

#[test]
fn a_consumer_whose_member_dies_while_it_sends_the_rows_skips_nothing() {
    let group = group_with_slot(3);
    group.run("INSERT INTO booking SELECT generate_series(1, 30), repeat('x', 1 << 20)");
    let mut consumer = Raw::connect(&group.superuser_url(1));
    consumer.send(&[query(&format!("SELECT data FROM {CHANGES}"))]);
    while consumer.message().unwrap().0 != b'D' {}
    group.kill(1);
    group.wait_online(&[2, 3]);
    assert_eq!(bookings_left(&group.superuser(2)).len(), 30);
}

/// The member's appliers are frozen, so the log can move the slot, and the member cannot say so.
#[test]
fn a_consumer_whose_member_never_hears_that_the_slot_has_moved_skips_nothing() {
    let group = group_with_slot(3);
    group.run("INSERT INTO booking VALUES (1)");
    let (consumer, holder, other) = (group.superuser(1), group.backdoor(1), group.superuser(2));
    assert_eq!(consumer.number("SELECT count(*) FROM booking"), 1);
    holder.run("BEGIN; LOCK interlock.feed");
    let polling = consumer.send(&format!("SELECT data FROM {CHANGES}"));
    wait_for_slot(&other, "active");
    let (watcher, waits) = (
        group.operator(1),
        "SELECT FROM pg_stat_activity
        WHERE wait_event = 'relation' AND query ~ 'pg_logical_slot_get_changes'",
    );
    wait_until("the call has its slot", || !watcher.run(waits).is_empty());
    let frozen = Stopped::appliers(&group, &[1]);
    holder.run("ROLLBACK");
    wait_for_slot(&other, "NOT active");
    group.kill(1);
    drop(frozen);
    group.wait_online(&[2, 3]);
    let got = [polling.wait().unwrap_or_default(), bookings_left(&other)].concat();
    assert_eq!(got, [insert_of(1)]);
}

/// The rows fit in the member's buffers, and not in the client's. So the transaction ends, and they have not arrived.
#[test]
fn a_consumer_that_also_locks_a_row_skips_nothing_that_has_not_reached_it() {
    let group = group_with_slot(3);
    group.run("INSERT INTO booking SELECT generate_series(1, 30), repeat('x', 10000)");
    let mut consumer = Raw::connect(&group.superuser_url(1));
    consumer.send(&[query(&format!("SELECT FROM total FOR UPDATE; SELECT data FROM {CHANGES}"))]);
    let other = group.superuser(2);
    consumer.socket().peek(&mut [0]).unwrap();
    wait_until("the row is locked no longer", || other.run("TABLE interlock.locks").is_empty());
    group.kill(1);
    group.wait_online(&[2, 3]);
    assert_eq!(bookings_left(&other).len(), 30);
}
