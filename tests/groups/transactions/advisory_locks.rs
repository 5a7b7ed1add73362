//! Advisory locks hold across the group.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use interlock_tests::{Death, Group, Load, Session, wait_until, with_and_without_a_reboot};

/// Whether `session` could take lock 1 just now.
fn is_free(session: &Session) -> bool {
    session.value("SELECT pg_try_advisory_xact_lock(1)") == "t"
}

#[test]
fn a_lock_excludes_every_member_until_it_ends_in_any_way() {
    let group = Group::start(3);
    let (ann, bob) = (group.session(1), group.session(2));
    for (take, end) in [
        ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"),
        (
            "SELECT pg_try_advisory_lock(1), pg_advisory_lock(1), pg_advisory_unlock(1)",
            "DISCARD ALL",
        ),
        ("BEGIN; SELECT pg_advisory_lock_shared(1); ROLLBACK", "SELECT pg_advisory_unlock_all()"),
        ("BEGIN; SELECT pg_advisory_xact_lock(1)", "COMMIT"),
        ("BEGIN; SELECT pg_try_advisory_xact_lock_shared(1)", "ROLLBACK"),
        ("BEGIN; SAVEPOINT s; SELECT pg_advisory_xact_lock(1)", "ROLLBACK TO s"),
    ] {
        ann.run(take);
        assert!(!is_free(&bob) && !is_free(&group.session(1)), "{take}");
        ann.run(end);
        assert!(is_free(&bob), "{end}");
    }
    ann.run("ROLLBACK");

    ann.run("SELECT pg_advisory_lock_shared(1)");
    let others = "SELECT pg_try_advisory_xact_lock_shared(1), pg_try_advisory_xact_lock(0, 1)";
    assert_eq!(bob.value(others), "t|t");
    bob.fails("SET LOCAL lock_timeout = 50; SELECT pg_advisory_lock(1)", "55P03");
    assert_eq!(bob.value("SELECT pg_advisory_unlock(1)"), "f");
    let waiting = bob.send("SELECT pg_advisory_lock(1)");
    drop(ann);
    waiting.wait().unwrap();
    bob.run("BEGIN; SELECT pg_advisory_xact_lock(n) FROM generate_series(2, 200) n");
    assert_eq!(bob.number("SELECT count(*) FROM interlock.locks WHERE granted"), 200);
}

#[test]
fn a_holder_either_sees_the_last_holder_or_cannot_write() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number int)");
    let (ann, bob) = (group.session(1), group.session(2));
    let next = "INSERT INTO ticket SELECT count(*) FROM ticket";
    let sell_after = |look: &str| {
        ann.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
        bob.run(&format!("BEGIN; {look}"));
        ann.run(&format!("{next}; COMMIT"));
        bob.try_run(&format!("SELECT pg_advisory_xact_lock(1); {next}; COMMIT"))
    };
    sell_after("SELECT 1").unwrap();
    sell_after("TABLE ticket").unwrap();
    let one_snapshot = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE ticket";
    assert_eq!(sell_after(one_snapshot).unwrap_err().code, "40001");
    assert_eq!(ann.run("TABLE ticket ORDER BY 1"), ["0", "1", "2", "3", "4"]);
}

#[test]
fn a_lock_that_was_released_before_the_commit_still_protects_what_was_read_under_it() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number int)");
    let (ann, bob) = (group.synchronized(1), group.repeatable_read(2));
    let next = "INSERT INTO ticket SELECT count(*) FROM ticket";
    let (lock, unlock) = ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)");
    let anns_sales = [
        vec![format!("{lock}; {next}; {unlock}")],
        vec![lock.to_owned(), format!("{next}; {unlock}")],
        vec![lock.to_owned(), format!("{next}; SELECT pg_advisory_unlock_all()")],
    ];
    let bobs_sales = [
        format!("{lock}; {next}; {unlock}"),
        format!("SELECT pg_advisory_xact_lock_shared(1); {next}"),
        format!("SAVEPOINT s; SELECT pg_advisory_xact_lock(1); ROLLBACK TO s; {next}"),
    ];
    for anns_sale in &anns_sales {
        for bobs_sale in &bobs_sales {
            bob.run("BEGIN; SELECT count(*) FROM ticket");
            anns_sale.iter().for_each(|sql| drop(ann.run(sql)));
            bob.fails(&format!("{bobs_sale}; COMMIT"), "40001");
            bob.run("ROLLBACK; SELECT pg_advisory_unlock_all()");
        }
    }
    assert_eq!(ann.value("SELECT count(*), count(DISTINCT number) FROM ticket"), "9|9");
}

#[test]
fn a_sequence_is_not_set_by_a_holder_that_misses_the_last() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number serial); INSERT INTO ticket DEFAULT VALUES");
    group.run("CREATE TABLE office (id int PRIMARY KEY); INSERT INTO office VALUES (1)");
    let (ann, bob) = (group.synchronized(1), group.repeatable_read(2));
    for (share, lock) in [
        ("SELECT pg_advisory_xact_lock_shared(1)", "SELECT pg_advisory_xact_lock(1)"),
        ("TABLE office FOR SHARE", "TABLE office FOR UPDATE"),
    ] {
        let sell = format!("{share}; INSERT INTO ticket DEFAULT VALUES");
        let repair = format!("{lock}; SELECT setval('ticket_number_seq', max(number)) FROM ticket");
        bob.run("BEGIN; TABLE ticket");
        ann.run(&sell);
        bob.fails(&repair, "40001");
        bob.run("ROLLBACK");
        ann.run(&sell);
        bob.run(&repair);
        ann.run(&sell);
    }
    assert_eq!(ann.value("SELECT count(*), count(DISTINCT number) FROM ticket"), "7|7");
}

/// Bob could book in his next transaction, whatever becomes of this one.
#[test]
fn nothing_stale_is_read_under_a_sessions_lock() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number int); CREATE TABLE junk ()");
    let (ann, bob) = (group.synchronized(1), group.repeatable_read(2));
    let lock_after = |write: &str| {
        bob.run("ROLLBACK; SELECT pg_advisory_unlock_all()");
        bob.run("BEGIN; TABLE ticket");
        ann.run(&format!("{write}; INSERT INTO ticket VALUES (1)"));
        bob.run("SELECT pg_advisory_lock(1)");
    };
    for look in ["TABLE ticket", "COPY ticket TO STDOUT", "TABLE information_schema.columns"] {
        lock_after("SELECT pg_advisory_xact_lock(1)");
        bob.fails(look, "40001");
    }
    // Neither of these has anything to do with his lock.
    lock_after("SELECT pg_advisory_xact_lock(2); ALTER TABLE junk ADD x int");
    bob.run("TABLE ticket; INSERT INTO ticket VALUES (2); COMMIT");
}

fn the_locks_of_a_lost_member_fall_and_their_holders_write_no_more(die: Death) {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number int)");
    let (ann, bob, cyd) = (group.session(1), group.session(2), group.session(3));

    ann.run("SELECT pg_advisory_lock(1)");
    group.partition(&[1]);
    wait_until("the lock has fallen", || bob.try_run("SELECT pg_advisory_lock(1)").is_ok());
    group.heal();
    group.wait_online(&[1]);
    assert!(ann.try_run("INSERT INTO ticket VALUES (1)").is_err());
    assert!(!is_free(&group.session(1)));

    die(&group, 2);
    wait_until("the lock has fallen", || cyd.try_run("SELECT pg_advisory_lock(1)").is_ok());
    group.restart(2);
    group.wait_online(&[2]);

    // This member is never silent, so it must free the lock itself.
    group.kill_postgres(3);
    let bob = group.session(2);
    wait_until("the lock has fallen", || bob.try_run("SELECT pg_advisory_lock(1)").is_ok());
    assert!(bob.run("TABLE ticket").is_empty());
}
with_and_without_a_reboot!(the_locks_of_a_lost_member_fall_and_their_holders_write_no_more);

#[test]
fn under_load_holders_take_turns_and_each_sees_the_last() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number int)");
    let (load, is_taken) = (Load::start(&group), &AtomicBool::new(false));
    thread::scope(|scope| {
        for client in 0..6 {
            let session = group.session(1 + client % 3);
            scope.spawn(move || {
                for _ in 0..25 {
                    session.run("SELECT pg_advisory_lock(1)");
                    assert!(!is_taken.swap(true, Ordering::SeqCst));
                    session.run("BEGIN; INSERT INTO ticket SELECT count(*) FROM ticket");
                    session.run("COMMIT");
                    is_taken.store(false, Ordering::SeqCst);
                    session.run("SELECT pg_advisory_unlock(1)");
                }
            });
        }
    });
    load.finish(&group);
    assert_eq!(group.run("SELECT count(*), count(DISTINCT number) FROM ticket"), ["150|150"]);
}

/// The commit is large, so it is decided long after its backend has handed it off.
#[test]
fn a_transactions_lock_lasts_until_its_commit_is_decided() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (seat int)");
    let (ann, bob) = (group.session(1), group.synchronized(2));
    ann.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
    ann.run("INSERT INTO booking SELECT generate_series(1, 100000)");
    let locked = bob.send("SELECT pg_advisory_lock(1)");
    let committed = ann.send("COMMIT");
    locked.wait().unwrap();
    assert_eq!(bob.number("SELECT count(*) FROM booking"), 100_000);
    committed.wait().unwrap();
}

#[test]
fn a_commit_that_is_refused_for_its_temporary_table_frees_its_lock_at_once() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (seat int)");
    let (ann, bob) = (group.session(1), group.session(2));
    ann.run("BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO booking VALUES (1)");
    ann.run("CREATE TEMP TABLE draft () INHERITS (booking)");
    assert!(ann.try_run("COMMIT").is_err());
    // An error is sent before the rollback ends.
    ann.run("SELECT");
    assert!(is_free(&bob));
}

/// As a migration tool does, Bob takes the lock, looks in one transaction and acts in the next.
#[test]
fn a_job_does_not_commit_once_its_lock_has_gone_to_another() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.run("CREATE TABLE version (n int); CREATE TABLE station (id int)");
    let (ann, bob) = (group.session(1), group.synchronized(2));
    let readers = [2, 3].map(|id| group.synchronized(id));
    readers.iter().for_each(|reader| drop(reader.run("BEGIN; TABLE station")));
    ann.run("SELECT pg_advisory_lock(1)");
    let _migration = ann.send("INSERT INTO version VALUES (2); ALTER TABLE station ADD name text");
    let jobs = || bob.try_run("TABLE interlock.jobs").map(|rows| rows.len());
    wait_until("the migration waits for the readers", || jobs().is_ok_and(|it| it > 0));

    group.kill(1);
    wait_until("the lock has fallen", || bob.try_run("SELECT pg_advisory_lock(1)").is_ok());
    let seen = bob.run("TABLE version");
    drop(readers);
    wait_until("the job has ended", || jobs().is_ok_and(|it| it == 0));
    assert_eq!(bob.run("TABLE version"), seen);
}

#[test]
fn a_lock_that_is_held_on_one_connection_protects_what_is_written_through_another() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number int)");
    let ([keeper, ann], bob) = ([1, 2].map(|id| group.synchronized(id)), group.repeatable_read(3));
    let next = "INSERT INTO ticket SELECT count(*) FROM ticket";
    for (take, end) in [
        ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"),
        ("BEGIN; SELECT pg_advisory_xact_lock_shared(1)", "ROLLBACK"),
    ] {
        bob.run("BEGIN; TABLE ticket");
        keeper.run(take);
        ann.run(next);
        keeper.run(end);
        bob.fails(&format!("SELECT pg_advisory_xact_lock(1); {next}; COMMIT"), "40001");
        bob.run("ROLLBACK");
    }
    // A release that his snapshot has seen does not count, and neither does his own.
    let (lock, unlock) = ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)");
    wait_until("he commits beside another writer", || {
        bob.run("ROLLBACK; BEGIN; TABLE ticket");
        ann.run("INSERT INTO ticket VALUES (-1)");
        let sale = format!(
            "SELECT pg_advisory_xact_lock(2); {lock}; {unlock}; {lock}; {unlock}; {next}; COMMIT"
        );
        bob.try_run(&sale).is_ok()
    });
}

#[test]
fn a_lock_that_a_parallel_plan_takes_moves_the_start_of_its_transaction() {
    let group = Group::start(1);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0);
         CREATE TABLE timetable AS SELECT generate_series(1, 1000) AS train",
    );
    let ann = group.session(1);
    ann.run(
        "SET max_parallel_workers_per_gather = 2; SET min_parallel_table_scan_size = 0;
         SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0",
    );
    let lock = "SELECT pg_advisory_xact_lock(train) FROM timetable WHERE train = 1";
    assert!(ann.run(&format!("EXPLAIN {lock}")).concat().contains("Gather"));
    ann.run("BEGIN; SELECT");
    group.run("UPDATE train SET sold = sold + 1");
    ann.run(lock);
    assert_eq!(ann.number("UPDATE train SET sold = sold + 1 RETURNING sold; COMMIT"), 2);
}
