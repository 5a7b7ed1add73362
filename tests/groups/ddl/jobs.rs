//! Schema changes are tried by every member, and voted on, before they commit.
//!
//! A reader keeps a job open for as long as a test likes, because the job waits for its lock. It hides that lock,
//! or the statement would wait for it.

use interlock_replicator::{JobStatus, Vote};
use interlock_tests::requests::{pipeline, query};
use interlock_tests::{
    Group, Load, MemberId, Pending, Raw, Session, block_on, eventually, interlock, wait_until,
};
use interlock_wire::frontend::Request;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::transactions::plain_locks::UNSEEN;

const TIMETABLE: &str =
    "CREATE TABLE timetable (id serial PRIMARY KEY); INSERT INTO timetable DEFAULT VALUES";

/// Mixes a schema change with rows, so that half of it would show.
const CHANGE: &str = "ALTER TABLE timetable ADD platform int; INSERT INTO timetable VALUES (0, 9)";

fn jobs(group: &Group, member: u64) -> Vec<JobStatus> {
    group.status(member).replication.map(|it| it.jobs).unwrap_or_default()
}

fn reading(group: &Group, member: u64) -> Session {
    group.allow_lost_table_locks();
    let reader = group.synchronized(member);
    reader.run(&format!("BEGIN; {UNSEEN}; SELECT FROM timetable"));
    reader
}

/// Waits until the one open job is ready everywhere but on `member`, where it waits for a reader.
fn wait_until_held_up_by(group: &Group, member: u64) {
    let expected = |id| if id == member { Vote::WaitingForLock } else { Vote::Ready };
    wait_until("the job waits for the reader alone", || {
        let is_held_up = |job: &JobStatus| {
            group
                .members()
                .into_iter()
                .all(|id| job.votes.get(&MemberId(id)) == Some(&expected(id)))
        };
        jobs(group, member).iter().any(is_held_up)
    });
}

/// Has member 1 begin [`CHANGE`], which a reader on the last member holds up.
fn open_job(group: &Group) -> (Session, Pending, Session) {
    group.wait_until_acquainted();
    group.run(TIMETABLE);
    let last = group.members().len() as u64;
    let (reader, changer) = (reading(group, last), group.synchronized(1));
    // A retry by the gateway would hide what became of this job.
    changer.run("SET interlock.retries = 0");
    let change = changer.send(CHANGE);
    wait_until_held_up_by(group, last);
    (changer, change, reader)
}

fn assert_timetable(group: &Group, expected: &[&str]) {
    for member in group.members() {
        let rows = || group.try_session(member)?.try_run("SELECT t FROM timetable t ORDER BY id");
        assert_eq!(eventually(rows), expected, "on member {member}");
    }
    group.assert_identical();
}

const CHANGED: &[&str] = &["(0,9)", "(1,)"];
const UNCHANGED: &[&str] = &["(1)"];

#[test]
fn a_change_that_fails_on_one_member_is_rolled_back_on_all() {
    let group = Group::start(3);
    group.run(&format!("{TIMETABLE}; CREATE TABLE spare (n int)"));
    let (bystander, changer) = (group.synchronized(3), group.synchronized(1));
    bystander.run("CREATE TEMP VIEW mine AS TABLE spare");

    let error = changer.fails("TRUNCATE timetable RESTART IDENTITY; DROP TABLE spare", "2BP01");
    assert!(format!("{error:?}").contains("failed on member 3"), "{error:?}");
    bystander.run("TABLE mine");
    assert_timetable(&group, UNCHANGED);
    // A sequence is written in place, and the trial must not have restarted it.
    for member in group.members() {
        assert!(group.synchronized(member).number("SELECT nextval('timetable_id_seq')") > 1);
        assert_eq!(group.status(member).failures, 0);
    }
}

#[test]
fn a_change_waits_for_a_reader_elsewhere_while_other_tables_are_written() {
    let group = Group::start(3);
    let load = Load::start(&group);
    group.run("CREATE TABLE sale (id serial PRIMARY KEY)");
    let (_changer, change, reader) = open_job(&group);
    assert_eq!(jobs(&group, 2)[0].label, "ALTER TABLE");

    load.wait_for_commits(100);
    group
        .members()
        .into_iter()
        .for_each(|id| drop(group.session(id).run("INSERT INTO sale DEFAULT VALUES")));
    assert!(!change.is_answered());
    // Its own member's lock does not keep the reader from writing, but the reservation does.
    let written = reader.try_run("INSERT INTO timetable VALUES (2)");
    assert_eq!(written.and_then(|_| reader.try_run("COMMIT")).unwrap_err().code, "40001");
    change.wait().unwrap();
    load.finish(&group);
    assert_timetable(&group, CHANGED);
}

#[test]
fn a_change_gives_up_at_its_timeout_at_a_cancel_and_when_its_outcome_is_asked() {
    let group = Group::start(3);
    group.run(TIMETABLE);
    let (reader, changer) = (reading(&group, 3), group.synchronized(1));
    changer.fails(&format!("SET LOCAL lock_timeout = '200ms'; {CHANGE}"), "55P03");

    let change = changer.send(CHANGE);
    wait_until_held_up_by(&group, 3);
    block_on(changer.client().cancel_token().cancel_query(tokio_postgres::NoTls)).unwrap();
    assert_eq!(change.wait().unwrap_err().code, "57014");

    changer.run(&format!("BEGIN; {CHANGE}"));
    let name = changer.value("SELECT interlock.transaction_id()");
    let commit = changer.send("COMMIT");
    wait_until_held_up_by(&group, 3);
    assert_eq!(group.session(2).value(&format!("SELECT interlock.outcome('{name}')")), "aborted");
    assert_eq!(commit.wait().unwrap_err().code, "40001");

    reader.run("SELECT FROM timetable; COMMIT");
    assert_timetable(&group, UNCHANGED);
}

#[test]
fn a_job_is_rolled_back_when_its_origin_is_lost() {
    let group = Group::start(3);
    type Act = fn(&Group);
    let faults: [(Act, Act); 3] = [
        (|group| group.kill(1), |group| group.restart(1)),
        (|group| group.pause(1), |group| group.resume(1)),
        (|group| group.partition(&[1]), Group::heal),
    ];
    for (strike, mend) in faults {
        let (_changer, change, reader) = open_job(&group);
        strike(&group);
        wait_until("the table is free", || jobs(&group, 2).is_empty());
        reader.run("COMMIT");
        eventually(|| group.try_session(2)?.try_run("UPDATE timetable SET id = 1"));
        mend(&group);
        change.wait().unwrap_err();
        group.wait_online(&[1, 2, 3]);
        assert_timetable(&group, UNCHANGED);
        group.run("DROP TABLE timetable");
    }
}

#[test]
fn a_member_that_loses_its_trial_does_the_work_again() {
    let group = Group::start(5);
    let (_changer, change, reader) = open_job(&group);
    // One comes back from its own disk, and one from a copy that is taken while the job is open.
    group.kill(2);
    group.restart(2);
    group.wait_online(&[2]);
    group.wipe(3);
    group.restart(3);
    group.wait_online(&[3]);
    // A third is away until the job has committed.
    group.kill(4);
    reader.run("COMMIT");
    change.wait().unwrap();
    group.restart(4);
    assert_timetable(&group, CHANGED);
}

#[test]
fn a_job_that_is_open_when_all_members_die_commits_everywhere_or_nowhere() {
    let group = Group::start(3);
    let (_changer, change, _reader) = open_job(&group);
    group.members().into_iter().for_each(|id| group.pause(id));
    group.members().into_iter().for_each(|id| group.kill(id));
    change.wait().unwrap_err();
    group.members().into_iter().for_each(|id| group.restart(id));
    group.wait_online(&[1, 2, 3]);
    wait_until("the job has ended", || jobs(&group, 1).is_empty());
    let has_committed = group.synchronized(1).number("SELECT count(*) FROM timetable") == 2;
    assert_timetable(&group, if has_committed { CHANGED } else { UNCHANGED });
}

/// Otherwise a change that crashes PostgreSQL would do so on every member, at every start.
#[test]
fn a_job_whose_trial_crashes_is_aborted() {
    let group = Group::start(3);
    let (_changer, change, _reader) = open_job(&group);
    let waiting = "SELECT pid FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'";
    let worker = group.superuser(3).number(waiting);
    kill(Pid::from_raw(worker as i32), Signal::SIGKILL).unwrap();
    let error = change.wait().unwrap_err();
    assert!(error.code == "40001" && error.detail.contains("Member 3 reports"), "{error:?}");
    assert_timetable(&group, UNCHANGED);
}

/// How a change is replicated depends on its table. Here the name means another once it has waited.
#[test]
fn a_change_that_waited_for_a_job_goes_by_the_schema_which_that_left() {
    let group = Group::start(3);
    group.run(&format!("{TIMETABLE}; CREATE TABLE t (n int)"));
    let (reader, changer) = (reading(&group, 3), group.synchronized(1));
    let (second, watcher) = (group.synchronized(2), group.superuser(2));
    let first = changer.send(&format!("DROP TABLE t; CREATE TABLE t AS SELECT 1 n; {CHANGE}"));
    wait_until_held_up_by(&group, 3);
    let waiting = second.send("ALTER TABLE t ADD luck float8 DEFAULT random()");
    wait_until("it waits", || {
        watcher.number("SELECT count(*) FROM pg_locks WHERE NOT granted") == 1
    });
    reader.run("COMMIT");
    first.wait().unwrap();
    waiting.wait().unwrap();
    group.assert_identical();
}

/// Claims on rows are hashed from names and labels, so the two inserts claim different keys.
#[test]
fn a_transaction_that_renames_and_then_writes_conflicts_with_writers_under_the_old_name() {
    let group = Group::start(3);
    group.lose_table_locks();
    let (renamer, rival) = (group.synchronized(1), group.synchronized(2));
    for (key, rename, old_value) in [
        ("int", "ALTER SCHEMA s RENAME TO r; INSERT INTO r.t VALUES (1)", "1"),
        (
            "s.class",
            "ALTER TYPE s.class RENAME VALUE 'a' TO 'b'; INSERT INTO s.t VALUES ('b')",
            "'a'",
        ),
    ] {
        renamer.run(&format!(
            "DROP SCHEMA IF EXISTS s, r CASCADE; CREATE SCHEMA s; CREATE TYPE s.class AS ENUM ('a');
             CREATE TABLE s.t (seat {key} PRIMARY KEY)"
        ));
        renamer.run(&format!("BEGIN; {rename}"));
        rival.run(&format!("INSERT INTO s.t VALUES ({old_value})"));
        renamer.fails("COMMIT", "40001");
    }
}

/// Its applier would need the lock on the type, and every trial would have to give way.
#[test]
fn an_open_job_turns_away_writers_of_a_type_that_it_has_locked() {
    let group = Group::start(3);
    group.run(&format!("{TIMETABLE}; CREATE TYPE leg AS (a int); CREATE TABLE trip (leg leg)"));
    let (reader, changer, writer) =
        (reading(&group, 3), group.synchronized(1), group.synchronized(3));
    let change = changer.send(&format!("{CHANGE}; ALTER TYPE leg RENAME ATTRIBUTE a TO b"));
    wait_until_held_up_by(&group, 3);
    writer.run(&format!("BEGIN; {UNSEEN}; INSERT INTO trip VALUES (ROW(1))"));
    writer.fails("COMMIT", "40001");
    reader.run("COMMIT");
    change.wait().unwrap();
}

#[test]
fn a_schema_change_that_waits_does_not_keep_the_log_from_being_trimmed() {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run("CREATE TABLE sale (note text)");
    let (_changer, change, reader) = open_job(&group);
    let (seller, opened_by) = (group.session(2), group.status(2).log.last);
    wait_until("the log is trimmed", || {
        seller.run("INSERT INTO sale VALUES (repeat('x', 200000))");
        group.status(2).log.base > opened_by
    });
    group.kill(2);
    group.restart(2);
    group.wait_online(&[2]);
    reader.run("COMMIT");
    change.wait().unwrap();
    assert_timetable(&group, CHANGED);
}

#[test]
fn jobs_beyond_the_bound_wait_for_a_place() {
    let group = Group::start_with(3, &["clients.backends_max=64"]);
    group.lose_table_locks();
    group.wait_until_acquainted();
    let (tables, reader) = (0..26, group.synchronized(3));
    let each = |sql: &str| tables.clone().map(|n| format!("{sql} t{n};")).collect::<String>();
    reader.run(&each("CREATE TABLE").replace(';', " ();"));
    reader.run(&format!("BEGIN; {}", each("TABLE")));
    let sessions: Vec<_> = tables.clone().map(|n| group.synchronized(1 + n % 2)).collect();
    let truncations: Vec<_> =
        tables.zip(&sessions).map(|(n, it)| it.send(&format!("TRUNCATE t{n}"))).collect();
    wait_until("the jobs wait for the reader", || jobs(&group, 1).len() >= 24);
    assert_eq!(jobs(&group, 1).len(), 24);
    reader.run("COMMIT");
    truncations.into_iter().for_each(|it| drop(it.wait()));
    group.assert_identical();
}

#[test]
fn a_job_shows_on_every_member_and_can_be_canceled_through_any() {
    let group = Group::start(3);
    group.superuser(1).run("CREATE ROLE partner LOGIN PASSWORD 'p'");
    let (_changer, change, reader) = open_job(&group);
    let watcher = group.session(2);
    let stages = "SELECT command, origin_id, state FROM interlock.jobs ORDER BY member_id";
    let expected = ["ready", "ready", "waiting_for_lock"].map(|it| format!("ALTER TABLE|1|{it}"));
    wait_until("the view shows the votes", || watcher.run(stages) == expected);
    let http = group.dev().config(MemberId(3)).unwrap().http.listen.to_string();
    let table = interlock(&["status", "--http", &http]).succeeds();
    assert!(table.contains("ALTER TABLE") && table.contains("waiting for a reader"), "{table}");

    let cancel = "SELECT interlock.cancel_job(id) FROM interlock.jobs WHERE member_id = 1";
    Session::connect(&group.url_as(2, "partner", "p")).unwrap().fails(cancel, "42501");
    watcher.fails("SELECT interlock.cancel_job('1')", "42704");
    watcher.run(cancel);
    assert_eq!(change.wait().unwrap_err().code, "57014");
    reader.run("COMMIT");
    assert_timetable(&group, UNCHANGED);
}

#[test]
fn a_job_reserves_nothing_while_too_few_members_could_vote() {
    let group = Group::start(3);
    group.run(TIMETABLE);
    let (loader, seller) = (group.session(1), group.local(1));
    group.slow(2, 1);
    let lagging = "SELECT count(*) FROM interlock.members WHERE id = 2 AND state = 'lagging'";
    let mut sales = 0;
    wait_until("member 2 is far behind", || {
        for _ in 0..100 {
            sales += u32::from(seller.try_run("INSERT INTO timetable DEFAULT VALUES").is_ok());
        }
        sales >= 500 && seller.number(lagging) == 1
    });
    group.stop(3);
    let online =
        "SELECT count(*) FROM interlock.members WHERE state = 'online' AND silent_for < '2 s'";
    wait_until("member 1 alone is online", || seller.number(online) == 1);

    eventually(|| loader.try_run("BEGIN; INSERT INTO timetable SELECT -generate_series(1, 5000)"));
    let load = loader.send("COMMIT");
    for _ in 0..5 {
        eventually(|| seller.try_run("INSERT INTO timetable DEFAULT VALUES"));
    }
    assert!(jobs(&group, 1).is_empty() && !load.is_answered());
    group.slow(2, 0);
    load.wait().unwrap();
}

#[test]
fn a_job_does_not_keep_its_row_locks_while_too_few_members_could_vote() {
    let group = Group::start(3);
    group.run(TIMETABLE);
    let (loader, seller) = (group.session(1), group.local(1));
    group.slow(2, 1);
    let lagging = "SELECT count(*) FROM interlock.members WHERE id = 2 AND state = 'lagging'";
    let mut sales = 0;
    wait_until("member 2 is far behind", || {
        for _ in 0..100 {
            sales += u32::from(seller.try_run("INSERT INTO timetable DEFAULT VALUES").is_ok());
        }
        sales >= 500 && seller.number(lagging) == 1
    });
    group.stop(3);
    let online =
        "SELECT count(*) FROM interlock.members WHERE state = 'online' AND silent_for < '2 s'";
    wait_until("member 1 alone is online", || seller.number(online) == 1);

    let lock = "SELECT FROM timetable WHERE id = 1 FOR UPDATE";
    let load = "INSERT INTO timetable SELECT -generate_series(1, 5000)";
    eventually(|| loader.try_run(&format!("ROLLBACK; BEGIN; {lock}; {load}")));
    loader.fails("COMMIT", "40001");
    eventually(|| seller.try_run(lock));
}

#[test]
fn a_job_ends_when_its_client_has_said_goodbye() {
    let group = Group::start(3);
    group.wait_until_acquainted();
    group.run(TIMETABLE);
    let (reader, mut changer) = (reading(&group, 3), Raw::connect(&group.url(1)));
    changer.send(&[query(CHANGE)]);
    wait_until_held_up_by(&group, 3);
    changer.send(&[Request::Terminate]);
    drop(changer);
    wait_until("the job has ended", || jobs(&group, 3).is_empty());
    reader.run("COMMIT");
    assert_timetable(&group, UNCHANGED);
}

fn wait_until_two_jobs_wait_for_a_reader_each(group: &Group) {
    wait_until("each waits for its reader alone", || {
        let count = |job: &JobStatus, vote| job.votes.values().filter(|&&it| it == vote).count();
        let is_held_up = |job: &&JobStatus| {
            (count(job, Vote::Ready), count(job, Vote::WaitingForLock)) == (2, 1)
        };
        jobs(group, 1).iter().filter(is_held_up).count() == 2
    });
}

#[test]
fn a_deadlock_of_two_jobs_with_two_readers_is_found() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.wait_until_acquainted();
    group.run("CREATE TABLE booking (id int); CREATE TABLE fare (id int)");
    let [one, other, ann, bob] = [1, 1, 2, 3].map(|member| group.synchronized(member));
    ann.run("BEGIN; TABLE booking");
    bob.run("BEGIN; TABLE fare");
    let changes = [
        one.send("ALTER TABLE booking ADD note text"),
        other.send("ALTER TABLE fare ADD note text"),
    ];
    wait_until_two_jobs_wait_for_a_reader_each(&group);
    let reads = [ann.send("TABLE fare; COMMIT"), bob.send("TABLE booking; COMMIT")];
    let errors: Vec<_> = changes.into_iter().filter_map(|it| Some(it.wait().err()?.code)).collect();
    // On a very slow machine, the second may be chosen before the first has been rolled back.
    assert!(!errors.is_empty() && errors.iter().all(|code| code == "40P01"), "{errors:?}");
    reads.into_iter().for_each(|read| drop(read.wait().unwrap()));
    group.assert_identical();
}

/// The steps of a concurrent change are jobs that are committed apart from any transaction.
#[test]
fn a_deadlock_of_two_concurrent_changes_with_two_readers_is_found() {
    let group = Group::start(3);
    group.wait_until_acquainted();
    group.run("CREATE TABLE booking (id int); CREATE INDEX booking_id ON booking (id)");
    group.run("CREATE TABLE fare (id int); CREATE INDEX fare_id ON fare (id)");
    let [one, other, ann, bob] = [1, 1, 2, 3].map(|member| group.synchronized(member));
    ann.run("BEGIN; TABLE booking");
    bob.run("BEGIN; TABLE fare");
    let changes = [
        one.send("DROP INDEX CONCURRENTLY booking_id"),
        other.send("DROP INDEX CONCURRENTLY fare_id"),
    ];
    wait_until_two_jobs_wait_for_a_reader_each(&group);
    let reads = [ann.send("ANALYZE fare; COMMIT"), bob.send("ANALYZE booking; COMMIT")];
    let errors: Vec<_> = changes.into_iter().filter_map(|it| Some(it.wait().err()?.code)).collect();
    assert!(!errors.is_empty() && errors.iter().all(|code| code == "40P01"), "{errors:?}");
    // `ANALYZE` locks as a writer does, so the next step of the other change may roll it back.
    assert!(reads.into_iter().all(|read| read.wait().err().is_none_or(|it| it.code == "40001")));
    drop((ann, bob));
    group.run("DROP INDEX IF EXISTS booking_id, fare_id");
    group.assert_identical();
}

#[test]
fn another_members_full_disk_gives_an_error_that_says_to_try_again() {
    let group = Group::start(3);
    group.wait_until_acquainted();
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name'",
    );
    group.run(&format!(
        "{TIMETABLE};
         CREATE FUNCTION fills_one_disk(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF public.setting('interlock.member_id') = '2' THEN RAISE disk_full; END IF;
             RETURN id;
         END $$"
    ));
    let index = "CREATE INDEX ON timetable (fills_one_disk(id))";
    let error = group.synchronized(1).fails(index, "40001");
    assert!(error.detail.starts_with("Member 2 reports"), "{error:?}");
    group.synchronized(2).fails(index, "53100");
}

#[test]
fn statement_timeout_ends_a_job_that_no_member_finishes() {
    let group = Group::start(3);
    group.run(&format!(
        "{TIMETABLE}; CREATE TABLE bulk (filler text);
         CREATE FUNCTION endless_if_repeated(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
         DECLARE stack text; BEGIN
             GET DIAGNOSTICS stack = PG_CONTEXT;
             WHILE stack NOT LIKE '%inline_code_block%' LOOP END LOOP;
             RETURN id;
         END $$"
    ));
    let changer = group.synchronized(1);
    changer.run("SET statement_timeout = '2s'");
    // A megabyte of rows makes it a large job, which is sent in fragments.
    for rows in ["", "INSERT INTO bulk SELECT repeat('x', 1100) FROM generate_series(1, 1000);"] {
        let index = "CREATE INDEX ON timetable (endless_if_repeated(id))";
        changer.fails(&format!("DO $$ BEGIN {rows} {index}; END $$"), "57014");
    }
    group.run(CHANGE);
    assert_timetable(&group, CHANGED);
}

/// The origin ran the statement in a moment.
#[test]
fn a_job_that_no_member_finishes_gives_up_its_tables() {
    let group = Group::start(1);
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name';
         CREATE FUNCTION nap(float8) RETURNS void IMMUTABLE LANGUAGE internal AS 'pg_sleep'",
    );
    group.run(
        "CREATE TABLE fare AS SELECT 1 id;
         CREATE FUNCTION slow(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             WHILE public.setting('interlock.applier') = 'on' LOOP PERFORM public.nap(id); END LOOP;
             RETURN id;
         END $$",
    );
    let changer = group.synchronized(1);
    assert_eq!(changer.value("SHOW interlock.trial_patience"), "1min");
    changer.run("SET interlock.trial_patience = '1ms'");
    changer.fails("ALTER TABLE fare ALTER id TYPE bigint USING slow(id)", "57014");
    group.run("INSERT INTO fare VALUES (2)");
    assert_eq!(group.run("SELECT DISTINCT pg_typeof(id) FROM fare"), ["integer"]);
}

#[test]
fn statement_timeout_ends_a_job_that_only_its_origin_finishes() {
    let group = Group::start(3);
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name'",
    );
    group.run(&format!(
        "{TIMETABLE};
         CREATE FUNCTION endless_elsewhere(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
         BEGIN
             WHILE public.setting('interlock.member_id') <> '1' LOOP END LOOP;
             RETURN id;
         END $$"
    ));
    let changer = group.synchronized(1);
    changer.run("SET statement_timeout = '2s'");
    changer.fails("CREATE INDEX ON timetable (endless_elsewhere(id))", "57014");
}

/// The same rule applies to five members of which one is dead: only a bare majority is ready.
#[test]
fn a_frozen_worker_does_not_keep_a_table_reserved() {
    let group = Group::start(3);
    let (_changer, change, reader) = open_job(&group);
    let waiting = "SELECT pid FROM pg_locks WHERE NOT granted";
    let worker = Pid::from_raw(group.superuser(3).number(waiting) as i32);
    kill(worker, Signal::SIGSTOP).unwrap();
    reader.run("COMMIT");
    let outcome = change.wait();
    let sold = group.session(2).try_run("DELETE FROM timetable WHERE id = 1");
    kill(worker, Signal::SIGCONT).unwrap();
    outcome.and(sold).unwrap();
    group.wait_online(&[3]);
    assert_timetable(&group, &["(0,9)"]);
}

#[test]
fn a_job_that_is_paused_all_the_time_still_ends_and_its_large_files_are_freed() {
    let group = Group::start(3);
    group.run("CREATE TABLE t AS SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n");
    let (watcher, changer) = (group.superuser(3), group.synchronized(1));
    group.synchronized(3).run("SELECT");
    let file = group.data_dir(3).join("pg").join(watcher.value("SELECT pg_relation_filepath('t')"));
    let bytes = || std::fs::metadata(&file).map_or(0, |it| it.len());
    assert!(bytes() > 16 << 20);

    let rewrite = changer.send("ALTER TABLE t ALTER n TYPE bigint");
    let workers = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'SELECT interlock.replay%'";
    wait_until("the old file is empty", || {
        for pid in watcher.run(workers) {
            let _ = kill(Pid::from_raw(pid.parse().unwrap()), Signal::SIGUSR2);
        }
        bytes() == 0
    });
    rewrite.wait().unwrap();
    watcher.run("CHECKPOINT");
    group.assert_identical();
}

#[test]
fn a_lock_is_given_up_when_its_client_has_said_goodbye_in_an_open_block() {
    let group = Group::start(1);
    group.run(TIMETABLE);
    let (reader, watcher) = (group.synchronized(1), group.operator(1));
    reader.run("BEGIN; UPDATE timetable SET id = 2");
    let waiting =
        "SELECT FROM pg_stat_activity WHERE state = 'active' AND query ~ '^ *(BEGIN; )?LOCK'";
    let abandon = |requests: &[Request]| {
        let mut locker = Raw::connect(&group.url(1));
        locker.send(requests);
        wait_until("it waits", || !watcher.run(waiting).is_empty());
        locker.send(&[Request::Terminate]);
    };
    abandon(&[query("BEGIN; LOCK timetable")]);
    wait_until("it is canceled", || watcher.run(waiting).is_empty());
    abandon(&pipeline(&["BEGIN", "LOCK timetable"]));
    wait_until("it is canceled", || watcher.run(waiting).is_empty());
}

#[test]
fn a_change_stops_waiting_for_its_lock_when_its_client_has_said_goodbye() {
    let group = Group::start(2);
    group.run(TIMETABLE);
    let watcher = group.operator(1);
    let waiting = "SELECT FROM pg_stat_activity WHERE state = 'active' AND query ~ '^TRUNCATE'";
    for member in [1, 2] {
        let (reader, mut changer) = (group.session(member), Raw::connect(&group.url(1)));
        reader.run("BEGIN; TABLE timetable");
        changer.send(&[query("TRUNCATE timetable")]);
        wait_until("it waits", || !watcher.run(waiting).is_empty());
        changer.send(&[Request::Terminate]);
        drop(changer);
        wait_until("it is canceled", || watcher.run(waiting).is_empty());
        reader.run("COMMIT");
    }
    assert_timetable(&group, UNCHANGED);
}

#[test]
fn a_block_that_was_sent_whole_commits_although_its_client_has_said_goodbye() {
    let group = Group::start(1);
    group.run(TIMETABLE);
    let slow = "INSERT INTO timetable SELECT FROM pg_sleep(3)";
    let whole = format!("BEGIN; {slow};COMMIT");
    group.run(&format!("CREATE PROCEDURE add() LANGUAGE plpgsql AS 'BEGIN {slow}; COMMIT; END'"));
    let ways = [
        vec![query(&whole)],
        vec![query("BEGIN"), query(slow), query("END")],
        pipeline(&["BEGIN", slow, "COMMIT"]),
        vec![query(slow)],
        pipeline(&["CALL add()", "BEGIN"]),
    ];
    for requests in &ways {
        Raw::connect(&group.url(1)).send(&[requests, &[Request::Terminate][..]].concat());
    }
    let count = || group.synchronized(1).number("SELECT count(*) FROM timetable");
    wait_until("all commit", || count() == 1 + ways.len() as i64);
}

#[test]
fn a_member_that_restarts_withdraws_its_vote() {
    let group = Group::start(3);
    group.wait_until_acquainted();
    group.superuser(1).run(
        "CREATE FUNCTION started() RETURNS timestamptz IMMUTABLE LANGUAGE internal
             AS 'pg_postmaster_start_time'",
    );
    let now = group.session(1).value("SELECT now()");
    // The rewrite takes for ever after a restart, as a large one takes hours.
    group.run(&format!(
        "{TIMETABLE}; CREATE FUNCTION slow(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
         BEGIN WHILE public.started() > '{now}' LOOP END LOOP; RETURN id; END $$"
    ));
    let origin = group.leader();
    let [held_up, restarted] = group.others(&[origin])[..] else { unreachable!() };
    let (_reader, changer) = (reading(&group, held_up), group.synchronized(origin));
    let _change = changer.send("ALTER TABLE timetable ALTER id TYPE bigint USING slow(id)");
    wait_until_held_up_by(&group, held_up);
    group.kill(restarted);
    group.restart(restarted);
    wait_until("no job counts on its trial", || {
        jobs(&group, origin).iter().all(|job| job.votes[&MemberId(restarted)] != Vote::Ready)
    });
}
