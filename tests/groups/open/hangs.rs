//! Open bugs: hangs.

use interlock_replicator::Vote;
use interlock_tests::{
    Group, PATIENCE, Stopped, eventually, expect_open, optimistic_groups, wait_until,
};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::data::unfit_entries::crashed_by_a_build;
use crate::faults::slow_members::hold_stubbornly;

/// The rewrite takes for ever once its member has a file named `slow`, as a large one takes hours.
#[test]
fn a_member_that_loses_its_trial_at_the_last_moment_goes_on_applying_sales() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.wait_until_acquainted();
    group.superuser(1).run(&format!(
        "CREATE FUNCTION read_file(text, int8, int8, bool) RETURNS text IMMUTABLE LANGUAGE internal
             AS '{}'",
        interlock_tests::read_file_symbol()
    ));
    group.run(
        "CREATE TABLE booking (id int); CREATE TABLE fare AS SELECT 1 id;
         CREATE FUNCTION slow(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF public.read_file('slow', 0, 0, true) IS NOT NULL THEN
                 RAISE LOG 'doing it again'; LOOP END LOOP;
             END IF;
             RETURN id;
         END $$",
    );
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
    std::fs::write(group.data_dir(2).join("pg/slow"), "").unwrap();
    kill(Pid::from_raw(worker as i32), Signal::SIGTERM).unwrap();
    reader.run("COMMIT");
    change.wait().unwrap();
    drop(stopped);

    wait_until("it does the job again", || group.log(2).contains("doing it again"));
    let before = group.status(1).applied;
    eventually(|| changer.try_run("INSERT INTO booking VALUES (1)"));
    expect_open("lost-trial-holds-up-sales", group.status(2).applied <= before);
}

/// A backend that is stopped stands for one that computes, and does not look for interrupts.
#[test]
fn a_member_serves_although_a_statement_that_ignores_interrupts_holds_a_row() {
    optimistic_groups();
    let group = Group::start(3);
    group.run("CREATE TABLE seat AS SELECT 0 buyer");
    let sick = group.follower();
    let holder = group.synchronized(sick);
    let _busy = Stopped::new([
        holder.process_id("BEGIN; UPDATE seat SET buyer = 1 RETURNING pg_backend_pid()")
    ]);
    let other = group.others(&[sick])[0];
    eventually(|| group.try_session(other)?.try_run("UPDATE seat SET buyer = 2"));
    let applied = group.status(other).applied;
    let is_out = || group.log(sick).contains("now lagging");
    wait_until("it steps aside, or goes on", || is_out() || group.status(sick).applied >= applied);
    expect_open("stubborn-statement-takes-its-member-out", is_out());
}

/// An applier that is stopped stands for one that is busy, as with a GIN index's pending list.
#[test]
fn a_sale_passes_a_commit_to_another_table_that_is_slow_to_apply() {
    let group = Group::start_with(1, &["replication.appliers=4", "replication.hang_max_ms=600000"]);
    group.run("CREATE TABLE booking (id int); CREATE TABLE fare (id int)");
    let ([clerk, seller], direct) = ([1, 1].map(|id| group.session(id)), group.backdoor(1));
    clerk.run("BEGIN; INSERT INTO fare VALUES (1)");
    seller.run("BEGIN; INSERT INTO booking VALUES (1)");
    let under_way = || group.status(1).replication.unwrap().slow_appliers;
    let _stopped = Stopped::appliers(&group, &[1]);
    let wake = |which: &str| {
        let replicators = "pg_stat_activity WHERE application_name = 'interlock replicator'";
        for pid in direct.run(&format!("SELECT pid FROM {replicators} AND {which}")) {
            kill(Pid::from_raw(pid.parse().unwrap()), Signal::SIGCONT).unwrap();
        }
    };
    wake("query NOT LIKE '%interlock.apply(%'");
    let _fare = clerk.send("COMMIT");
    let busy = eventually(|| under_way().pop().ok_or("no applier has it yet")).pid;
    wake(&format!("pid <> {busy}"));
    let certified = || group.status(1).replication.unwrap().tally.commits;
    let (before, sale) = (certified(), seller.send("COMMIT"));
    let has_waited = || certified() > before && group.status(1).stall.is_some();
    wait_until("it is sold, or has waited", || sale.is_answered() || has_waited());
    expect_open("slow-commit-delays-later-ones", direct.run("TABLE public.booking").is_empty());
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

/// On each member, one of the role's commits needs a row that one of its statements holds.
#[test]
fn a_role_that_uses_one_table_holds_up_no_sale_from_another() {
    optimistic_groups();
    let group = Group::start_with(3, &["replication.staleness_max_ms=600000"]);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1), (2), (3);
         CREATE TABLE booking (seat int)",
    );
    let postmasters = || [1, 2, 3].map(|id| group.status(id).postgres_pid);
    let certified = |id| group.status(id).replication.map_or(0, |it| it.tally.commits);
    let (sellers, [ann, bob]) =
        ([1, 2, 3].map(|id| group.session(id)), [1, 2].map(|id| group.session(id)));
    let _holders = [1, 2, 3].map(|id| hold_stubbornly(&group, id));
    sellers.iter().for_each(|it| drop(it.run("BEGIN; INSERT INTO booking VALUES (1)")));
    ann.run("BEGIN; UPDATE train SET sold = 2 WHERE id > 1");
    bob.run("BEGIN; UPDATE train SET sold = 2 WHERE id = 1");
    let (first, before) = (postmasters(), certified(1));
    // That is the group's way out, once all have stalled for long.
    let has_restarted = || postmasters() != first;

    let _commits = [&ann, &bob].map(|it| it.send("COMMIT"));
    wait_until("both are certified", || certified(1) >= before + 2 || has_restarted());
    let sales = sellers.each_ref().map(|it| it.send("COMMIT"));
    wait_until("a sale is answered", || sales.iter().any(|it| it.is_answered()));
    let is_sold = sales.into_iter().any(|it| it.is_answered() && it.wait().is_ok());
    expect_open("stubborn-statement-takes-its-member-out", !is_sold || has_restarted());
}

#[test]
fn a_concurrent_build_that_crashes_postgresql_spares_some_member() {
    let group = crashed_by_a_build();
    let has_crashed = |id| group.log(id).contains("terminated by signal 11");
    let crashes = interlock_dev::wait_until(PATIENCE, || Ok((1..=3).all(has_crashed)));
    expect_open("concurrent-build-crashes-every-member", crashes.is_ok());
}
