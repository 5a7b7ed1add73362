//! Open bugs: hangs.

use interlock_replicator::Vote;
use interlock_tests::{Group, Stopped, eventually, expect_open, wait_until};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// The rewrite takes for ever after a restart, as a large one takes hours.
#[test]
fn a_member_that_loses_its_trial_at_the_last_moment_goes_on_applying_sales() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.wait_until_acquainted();
    group.superuser(1).run(
        "CREATE FUNCTION started() RETURNS timestamptz IMMUTABLE LANGUAGE internal
             AS 'pg_postmaster_start_time'",
    );
    let now = group.session(1).value("SELECT now()");
    group.run(&format!(
        "CREATE TABLE booking (id int); CREATE TABLE fare AS SELECT 1 id;
         CREATE FUNCTION slow(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF public.started() > '{now}' THEN
                 RAISE LOG 'doing it again'; LOOP END LOOP;
             END IF;
             RETURN id;
         END $$"
    ));
    let [changer, reader] = [1, 3].map(|id| group.synchronized(id));
    let watcher = group.operator(2);
    reader.run("BEGIN; TABLE fare");
    let change = changer.send("ALTER TABLE fare ALTER id TYPE bigint USING slow(id)");
    wait_until("the job waits for the reader alone", || {
        let jobs = group.status(2).replication.map(|it| it.jobs).unwrap_or_default();
        let votes = [Vote::Ready, Vote::Ready, Vote::WaitingForLock];
        jobs.iter().any(|job| job.votes.values().eq(&votes))
    });
    let holder = "SELECT DISTINCT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
                  WHERE relation = 'fare'::regclass AND query LIKE '%replay%'";
    let worker = watcher.number(holder);
    let stopped = Stopped::new([worker]);
    kill(Pid::from_raw(worker as i32), Signal::SIGTERM).unwrap();
    reader.run("COMMIT");
    change.wait().unwrap();
    drop(stopped);

    wait_until("it does the job again", || group.log(2).contains("doing it again"));
    let before = group.status(1).applied;
    eventually(|| changer.try_run("INSERT INTO booking VALUES (1)"));
    expect_open("lost-trial-holds-up-sales", group.status(2).applied <= before);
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
    let change = changer.send("ALTER TABLE fare ALTER id TYPE bigint USING slow(id)");
    let jobs = || group.status(1).replication.map(|it| it.jobs).unwrap_or_default();
    let has_lasted = || jobs().iter().any(|job| job.age.as_secs() > 10);
    wait_until("it ends, or has lasted", || change.is_answered() || has_lasted());
    expect_open("unfinished-job-keeps-its-tables", !change.is_answered());
}
