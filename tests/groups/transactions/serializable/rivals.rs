//! Whom a SERIALIZABLE transaction loses to, and whom it leaves alone.

use interlock_tests::{Group, Mode, Session, Stopped, wait_until};

use super::{assert_is_stale, commit_after, serializable};
use crate::transactions::hot_rows::{CONDUCTED, board};

const SCHEMA: &str = "
    CREATE TABLE note (n int);
    CREATE TABLE booking (id serial PRIMARY KEY, train int); CREATE INDEX by_train ON booking (train)";

const COUNT: &str = "SELECT count(*) FROM booking WHERE train = 1";
const BOOK: &str = "INSERT INTO booking (train) VALUES (1)";

/// So many rows make a job.
const LOAD: &str = "INSERT INTO note SELECT generate_series(1, 2100)";

fn start(settings: &[&str]) -> (Session, Session, Group) {
    let group = Group::start_with(2, settings);
    group.run(SCHEMA);
    let [ann, bob] = [1, 2].map(|id| serializable(&group, id));
    ann.run("SET enable_seqscan = off");
    (ann, bob, group)
}

#[test]
fn the_loser_is_told_which_table_it_had_read() {
    let (ann, bob, _group) = start(&[]);
    let error = commit_after(&ann, COUNT, || _ = bob.run(BOOK)).unwrap();
    assert!(error.detail.contains("has read table \"booking\""), "{error:?}");
    assert_eq!(ann.number("SELECT count(*) FROM note"), 0);
}

#[test]
fn a_transaction_that_changes_nothing_never_loses() {
    let (ann, bob, _group) = start(&[]);
    bob.run("INSERT INTO note VALUES (1)");
    for also in [
        "SELECT",
        "SELECT FROM note FOR UPDATE",
        "SELECT interlock.transaction_id()",
        "SAVEPOINT it; INSERT INTO note VALUES (2); ROLLBACK TO it",
        "SAVEPOINT it; CREATE TABLE scratch (); ROLLBACK TO it; SELECT FROM note FOR SHARE",
        "CREATE TABLE IF NOT EXISTS note (n int)",
        "CREATE SEQUENCE IF NOT EXISTS booking_id_seq",
        "CREATE SCHEMA IF NOT EXISTS public",
    ] {
        let before = ann.number(&format!("BEGIN; {COUNT}"));
        bob.run(BOOK);
        ann.run(also);
        assert_eq!(ann.number(COUNT), before);
        ann.run("COMMIT");
    }
}

/// What it has found may be gone on the other members.
#[test]
fn a_skipped_creation_waits_until_its_member_has_caught_up() {
    let group = Group::start_with(3, &[crate::transactions::snapshots::PATIENT]);
    group.run(SCHEMA);
    let behind = group.follower();
    let (ann, bob) = (serializable(&group, behind), group.session(group.leader()));
    let observer = group.backdoor(behind);
    ann.run("TABLE booking; SET interlock.consistency = local");
    ann.run("BEGIN; SELECT FROM booking");
    let appliers = Stopped::appliers(&group, &[behind]);
    bob.run(BOOK);
    let creation = ann.send("CREATE SCHEMA IF NOT EXISTS public");
    let waits = "SELECT FROM pg_stat_activity WHERE query ^@ 'CREATE SCHEMA IF' AND wait_event_type = 'Extension'";
    wait_until("it ends or waits", || creation.is_answered() || !observer.run(waits).is_empty());
    assert!(!creation.is_answered());
    drop(appliers);
    creation.wait().unwrap();
    assert_eq!(observer.number("SELECT count(*) FROM public.booking"), 1);
    ann.run("COMMIT");
}

#[test]
fn a_writer_at_a_lower_level_fails_no_reader() {
    let (ann, _bob, group) = start(&[]);
    for other in [group.synchronized(2), group.repeatable_read(2), group.optimistic(2)] {
        let write = || _ = other.run(&format!("{BOOK}; UPDATE booking SET train = 1"));
        let error = commit_after(&ann, &format!("TABLE booking; {COUNT}"), write);
        assert!(error.is_none(), "{error:?}");
    }
}

#[test]
fn a_reader_loses_to_a_change_of_its_table_as_a_whole() {
    let (ann, bob, group) = start(&[]);
    let other = group.synchronized(2);
    other.run(
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM booking; CREATE UNIQUE INDEX ON total (count);
         CREATE TABLE sale (day int) PARTITION BY LIST (day); CREATE TABLE late (day int);
         CREATE TABLE stop (); CREATE TABLE spare (n int)",
    );
    // The rollback gives up her lock, for which these would wait.
    for (read, change) in [
        (COUNT, "TRUNCATE booking"),
        (COUNT, "ALTER TABLE booking ALTER train TYPE int8 USING 1"),
        ("TABLE total", "REFRESH MATERIALIZED VIEW total"),
        ("TABLE total", "REFRESH MATERIALIZED VIEW CONCURRENTLY total"),
        ("TABLE sale", "ALTER TABLE sale ATTACH PARTITION late FOR VALUES IN (1)"),
        ("TABLE sale", "CREATE TABLE later PARTITION OF sale FOR VALUES IN (2)"),
        ("TABLE stop", "CREATE TABLE halt () INHERITS (stop)"),
        ("TABLE stop", "ALTER TABLE spare INHERIT stop"),
        ("TABLE spare", "ALTER TABLE spare RENAME TO other"),
        (COUNT, "DROP INDEX CONCURRENTLY by_train"),
    ] {
        bob.run(BOOK);
        let read = format!("SAVEPOINT it; {read}; ROLLBACK TO it");
        assert_is_stale(commit_after(&ann, &read, || _ = other.run(change)), change);
    }
    let error = commit_after(&ann, COUNT, || _ = other.run("CREATE TABLE unrelated ()"));
    assert!(error.is_none(), "{error:?}");
}

#[test]
fn a_read_by_an_index_that_its_rival_did_not_know_loses() {
    let (ann, bob, group) = start(&[]);
    group.run("DROP INDEX by_train");
    let index = "CREATE INDEX by_train ON booking (train)";
    let own = format!("SAVEPOINT it; {index}; {COUNT}; ROLLBACK TO it");
    assert_is_stale(commit_after(&ann, &own, || _ = bob.run(BOOK)), "her own index");

    let error = commit_after(&ann, "TABLE note", || {
        bob.run(BOOK);
        bob.run(index);
        assert_eq!(ann.number(COUNT), 1);
    });
    assert_is_stale(error, "an index that is newer than her snapshot");
}

#[test]
fn a_reader_loses_to_a_large_writer_of_its_rows() {
    // The larger load reserves its table as a whole.
    let (ann, bob, _group) = start(crate::transactions::bulk::SMALL);
    for rows in [2100, 9000] {
        let load = |train| {
            bob.run(&format!(
                "INSERT INTO booking (train) SELECT {train} FROM generate_series(1, {rows})"
            ));
        };
        assert_is_stale(commit_after(&ann, COUNT, || load(1)), "a load");
        let error = commit_after(&ann, COUNT, || load(2));
        assert!(error.is_none(), "{error:?}");
    }
}

#[test]
fn a_job_loses_to_an_earlier_writer_of_what_it_has_read() {
    let (ann, bob, _group) = start(&[]);
    for job in [LOAD, "CREATE TABLE copy AS TABLE booking"] {
        let read = if job == LOAD { format!("{COUNT}; {job}") } else { job.to_owned() };
        assert_is_stale(commit_after(&ann, &read, || _ = bob.run(BOOK)), job);
    }
}

#[test]
fn an_open_job_turns_away_writers_of_what_it_has_read() {
    let group = Group::start(3);
    group.run(SCHEMA);
    let [ann, bob] = [1, 2].map(|id| serializable(&group, id));
    let observer = group.synchronized(2);
    ann.run(&format!("SET enable_seqscan = off; BEGIN; {COUNT}; {LOAD}"));
    bob.run("BEGIN; SELECT count(*) FROM note; INSERT INTO booking VALUES (-1, 1)");
    // The job stays open, since its trial on member 3 cannot begin before the next commit is applied there.
    let appliers = Stopped::appliers(&group, &[3]);
    observer.run("INSERT INTO booking VALUES (-2, 1)");
    let job = ann.send("COMMIT");
    wait_until("the job is open", || {
        job.is_answered() || !observer.run("TABLE interlock.jobs").is_empty()
    });
    // If the job has ended already, he loses to it.
    bob.fails("COMMIT", "40001");
    observer.run("INSERT INTO booking VALUES (-3, 1)");
    drop(appliers);
    job.wait().unwrap();
    assert_eq!(observer.number(COUNT), 2);
}

#[test]
fn the_first_rider_of_a_convoy_has_its_reads_certified() {
    let (ann, bob, _group) = start(&[CONDUCTED]);
    let error = commit_after(&ann, "SELECT", || {
        board(&ann).unwrap();
        ann.run(COUNT);
        board(&ann).unwrap();
        bob.run(BOOK);
    });
    assert_is_stale(error, "a convoy");
}

#[test]
fn a_session_that_could_use_a_lane_is_still_serializable() {
    let settings = ["clients.force_lanes=true"];
    let group = Group::found_in(Mode::Optimistic, 2, &settings, &[]);
    group.run(SCHEMA);
    group.run("ALTER DATABASE interlock SET default_transaction_isolation = serializable");
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    for _ in 0..5 {
        assert_is_stale(commit_after(&ann, COUNT, || _ = bob.run(BOOK)), "a lane");
    }
}

#[test]
fn each_transaction_of_a_chain_or_a_procedure_has_its_own_reads() {
    let (ann, bob, group) = start(&[]);
    let ann_by_begin = group.synchronized(1);
    for first in ["SELECT", "INSERT INTO note VALUES (1)"] {
        ann_by_begin.run("BEGIN ISOLATION LEVEL SERIALIZABLE");
        ann_by_begin.run(first);
        ann_by_begin.run("COMMIT AND CHAIN");
        ann_by_begin.run(COUNT);
        bob.run(BOOK);
        ann_by_begin.run("INSERT INTO note VALUES (1)");
        assert_is_stale(ann_by_begin.try_run("COMMIT").err(), first);
    }
    ann.run(&format!("BEGIN; {COUNT}; ROLLBACK"));
    let error = commit_after(&ann, "SELECT", || _ = bob.run(BOOK));
    assert!(error.is_none(), "{error:?}");

    // Its second transaction has read when it comes to wait for the row.
    let gate = group.synchronized(2);
    gate.run("INSERT INTO booking VALUES (-1, 2)");
    gate.run("BEGIN; SELECT FROM booking WHERE id = -1 FOR UPDATE");
    let body = "INSERT INTO note VALUES (7); COMMIT; PERFORM FROM booking WHERE train = 1;
                UPDATE booking SET train = 3 WHERE id = -1; COMMIT;";
    let call = crate::transactions::row_locks::blocked(
        &group,
        &ann,
        &format!("DO $$ BEGIN {body} END $$"),
    );
    bob.run(BOOK);
    gate.run("ROLLBACK");
    assert!(call.wait().is_err());
    assert_eq!(
        bob.run("SELECT train FROM booking WHERE id = -1; SELECT n FROM note WHERE n = 7"),
        ["2", "7"]
    );
}

#[test]
fn the_level_cannot_change_once_the_transaction_has_read() {
    let group = Group::start(1);
    let session = group.session(1);
    for (from, to) in [("SERIALIZABLE", "REPEATABLE READ"), ("REPEATABLE READ", "SERIALIZABLE")] {
        for late in ["SELECT", "SAVEPOINT it"] {
            session.run(&format!("BEGIN ISOLATION LEVEL {from}; {late}"));
            session.run(&format!("SET TRANSACTION ISOLATION LEVEL {from}"));
            session.fails(&format!("SET TRANSACTION ISOLATION LEVEL {to}"), "25001");
            session.run("ROLLBACK");
        }
    }
}

#[test]
fn migrations_and_maintenance_work_with_it_as_the_default() {
    let (ann, _bob, group) = start(&[]);
    for sql in [
        BOOK,
        "CREATE TABLE train (id int PRIMARY KEY); INSERT INTO train SELECT DISTINCT train FROM booking",
        "ALTER TABLE booking ADD FOREIGN KEY (train) REFERENCES train NOT VALID",
        "ALTER TABLE booking VALIDATE CONSTRAINT booking_train_fkey",
        "CREATE UNIQUE INDEX CONCURRENTLY once ON booking (train, id)",
        "REINDEX INDEX CONCURRENTLY once",
        "DROP INDEX CONCURRENTLY once",
        "CREATE TEMPORARY TABLE mine AS TABLE booking; INSERT INTO note SELECT id FROM mine",
        "VACUUM ANALYZE",
        "TABLE booking; ALTER TABLE booking RENAME TO sale; UPDATE sale SET train = 1; DROP TABLE note",
    ] {
        ann.run(sql);
    }
    group.assert_identical();
}

#[test]
fn an_open_job_lets_another_table_get_a_partition() {
    let group = Group::start(3);
    group.run(SCHEMA);
    group.run(
        "CREATE TABLE sale (day int) PARTITION BY LIST (day);
         CREATE TABLE refund (day int) PARTITION BY LIST (day)",
    );
    let (ann, admin, observer) = (serializable(&group, 1), group.session(2), group.synchronized(2));
    let turned_away = || group.status(2).replication.expect("it is running").tally.fenced;
    ann.run(&format!("BEGIN; TABLE sale; {LOAD}"));
    let appliers = Stopped::appliers(&group, &[3]);
    observer.run("INSERT INTO booking VALUES (-1, 1)");
    let job = ann.send("COMMIT");
    let jobs = || observer.number("SELECT count(DISTINCT id) FROM interlock.jobs");
    wait_until("the job is open", || job.is_answered() || jobs() == 1);

    let before = turned_away();
    let unrelated = admin.send("CREATE TABLE refund_1 PARTITION OF refund FOR VALUES IN (1)");
    wait_until("that is open too", || job.is_answered() || unrelated.is_answered() || jobs() == 2);
    assert_eq!(turned_away(), before);
    drop(appliers);
    job.wait().unwrap();
    unrelated.wait().unwrap();
}
