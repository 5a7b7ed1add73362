//! pg_cron: each firing runs once in the group.
//!
//! Most jobs here fire every second. pg_cron accepts such a schedule only since 1.5, so it is
//! written straight into `cron.job`.

use interlock_tests::{
    Group, MemberId, Session, eventually, pg_config, postgres_major, wait_until,
};

use crate::transactions::row_locks::blocked;

const PRELOAD: &str = "postgres.settings.shared_preload_libraries=pg_cron";

/// Notes which run it is, as far as the table of runs can tell it.
const TICK: &str = "INSERT INTO tick SELECT max(runid), current_user,
    current_setting('interlock.member_id')::int FROM cron.job_run_details";

/// Only Debian's own PostgreSQL has a package of pg_cron.
fn is_missing() -> bool {
    let library = std::path::Path::new(&pg_config("--pkglibdir")).join("pg_cron.so");
    postgres_major() > 15 && !library.exists()
}

fn start(members: u64) -> Group {
    let group = Group::start_with(members, &[PRELOAD]);
    group.superuser(1).run("CREATE EXTENSION pg_cron; GRANT USAGE ON SCHEMA cron TO PUBLIC");
    wait_for_scheduler(&group);
    group
        .run("CREATE TABLE tick (runid int8, role name, member int, at timestamptz DEFAULT now())");
    group
}

/// Waits for the first scheduler's own schema change.
fn wait_for_scheduler(group: &Group) {
    eventually(|| group.superuser(1).try_run("TABLE cron.interlock_firing"));
}

/// Schedules a job as the session's role, and makes it fire every second.
fn every_second(group: &Group, session: &Session, name: &str, command: &str) -> i64 {
    let job =
        session.number(&format!("SELECT cron.schedule('{name}', '0 0 30 2 *', $j${command}$j$)"));
    let hurry = format!("UPDATE cron.job SET schedule = '1 seconds' WHERE jobid = {job}");
    eventually(|| group.superuser(1).try_run(&hurry));
    job
}

/// Waits for a run of `job` that matches `condition`.
fn wait_for_run(session: &Session, job: i64, condition: &str) {
    let runs = format!("FROM cron.job_run_details WHERE jobid = {job}");
    eventually(|| match session.try_run(&format!("SELECT 1 {runs} AND {condition}")) {
        Ok(found) if !found.is_empty() => Ok(()),
        _ => Err(session.try_run(&format!(
            "SELECT status || return_message {runs} ORDER BY runid DESC LIMIT 2"
        ))),
    });
}

/// Deactivates all jobs, and waits until the scheduler has nothing left to write. Only then can the
/// members' data be compared.
fn stop_jobs(group: &Group, via: u64) {
    eventually(|| group.superuser(via).try_run("UPDATE cron.job SET active = false"));
    let busy = "SELECT 1 FROM cron.job_run_details WHERE status = 'running'
                UNION ALL SELECT 1 FROM cron.interlock_firing
                WHERE schedule <> '' OR jobid NOT IN (SELECT jobid FROM cron.job)";
    wait_until("the scheduler is idle", || {
        group.superuser(via).try_run(busy).is_ok_and(|it| it.is_empty())
    });
}

/// Waits for a new tick that is not by `except`, and returns the member that made it.
fn next_tick(group: &Group, via: u64, except: u64) -> u64 {
    let since = eventually(|| group.session(via).try_run("SELECT now()")).concat();
    let sql = format!(
        "SELECT member FROM tick WHERE at > '{since}' AND member <> {except} ORDER BY at DESC"
    );
    let newest = || group.session(via).try_run(&sql).ok()?.first()?.parse().ok();
    eventually(|| newest().ok_or("no job has run"))
}

#[test]
fn jobs_go_on_and_never_overlap_when_their_member_is_killed_paused_or_cut_off() {
    if is_missing() {
        return;
    }
    let group = start(3);
    // Each run takes most of a second, so the faults meet runs that are under way.
    every_second(&group, &group.session(2), "tick", &format!("{TICK}; SELECT pg_sleep(0.6)"));
    type Fault = fn(&Group, u64);
    let faults: [(Fault, Fault); _] = [
        (Group::kill, Group::restart),
        (Group::pause, Group::resume),
        (|group, id| group.partition(&[id]), |group, _| group.heal()),
        (Group::kill_postgres, |_, _| ()),
    ];
    for (inflict, mend) in faults {
        let scheduler = next_tick(&group, 1, 0);
        let other = group.others(&[scheduler])[0];
        inflict(&group, scheduler);
        next_tick(&group, other, 0);
        mend(&group, scheduler);
        group.wait_online(&group.members());
    }
    stop_jobs(&group, 1);

    let owner = group.synchronized(1);
    assert!(owner.number("SELECT count(DISTINCT member) FROM tick") > 1);
    for flaw in [
        "tick GROUP BY runid HAVING count(*) > 1",
        "tick a, tick b WHERE a.runid <> b.runid AND b.at >= a.at AND b.at < a.at + '0.6 s'",
        "cron.job_run_details WHERE status = 'succeeded' AND runid NOT IN (SELECT runid FROM tick)",
    ] {
        assert_eq!(owner.run(&format!("SELECT 1 FROM {flaw}")).len(), 0, "{flaw}");
    }
    group.assert_identical();
}

#[test]
fn a_job_has_its_roles_rights_and_no_more() {
    if is_missing() {
        return;
    }
    let group = start(2);
    let admin = group.superuser(1);
    admin.run("CREATE ROLE clerk LOGIN; SET ROLE clerk");
    let denied = "status = 'failed' AND return_message LIKE '%permission denied%'";
    let jobs = [
        ("RESET ROLE; RESET SESSION AUTHORIZATION; SELECT * FROM tick", denied),
        ("SET ROLE interlock_system", denied),
        ("DELETE FROM cron.interlock_firing", denied),
        ("SELECT repeat('x', 100000) FROM generate_series(1, 3)", "return_message = '3 rows'"),
        ("COPY (SELECT 1) TO STDOUT", "return_message = 'COPY not supported'"),
        ("VACUUM", "return_message = 'VACUUM'"),
    ];
    for (command, outcome) in jobs {
        wait_for_run(&admin, every_second(&group, &admin, "try", command), outcome);
    }
    let job = admin.number("SELECT cron.schedule('try', '@yearly', repeat(' ', 1100000))");
    group.superuser(2).run("UPDATE cron.job SET schedule = '1 seconds'");
    wait_for_run(&admin, job, "return_message LIKE 'cannot run a command of more than%'");
    // Only the member may do without a password.
    for role in ["clerk", "interlock_system"] {
        assert!(Session::connect(&group.url_as(1, role, "none")).is_err());
    }
    let job = every_second(&group, &admin, "try", "SELECT 1");
    admin.run("RESET ROLE; ALTER ROLE clerk NOLOGIN");
    wait_for_run(&admin, job, "return_message LIKE '%not permitted to log in'");
    admin.run("UPDATE cron.job SET nodename = 'elsewhere'");
    wait_for_run(&admin, job, "return_message LIKE 'cannot run a job on another server%'");
}

#[test]
fn changes_to_jobs_through_any_member_take_effect() {
    if is_missing() {
        return;
    }
    let group = start(3);
    let admin = group.superuser(3);
    // On a slow host, the loss of its scheduler may end a run first.
    let canceled = "status = 'failed' AND command LIKE '%sleep%'";
    for (member, stop) in
        [(1, "unschedule(JOB)"), (2, "unschedule('nap')"), (3, "alter_job(JOB, active := false)")]
    {
        let job = every_second(&group, &admin, "nap", "SELECT 1");
        wait_for_run(&admin, job, "return_message = '1 row'");
        admin.run(&format!("SELECT cron.alter_job({job}, command := 'SELECT pg_sleep(1000)')"));
        wait_for_run(&admin, job, "status = 'running' AND command LIKE '%sleep%'");
        group
            .superuser(member)
            .run(&format!("SELECT cron.{}", stop.replace("JOB", &job.to_string())));
        wait_for_run(&admin, job, canceled);
    }
    let napping = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the canceled runs have ended", || {
        (1..=3).all(|id| group.superuser(id).number(napping) == 0)
    });

    admin.run(
        "BEGIN; SELECT cron.schedule(name, '@yearly', 'old') FROM unnest('{a,b,c,d}'::text[]) name; COMMIT;
         BEGIN; SELECT cron.schedule('a', '@yearly', 'changed'), cron.unschedule('a');
         SAVEPOINT s; SELECT cron.unschedule('b'); ROLLBACK TO s;
         SELECT cron.unschedule(jobid) FROM cron.job WHERE jobname IN ('c', 'd', 'nap') FOR UPDATE;
         SELECT cron.schedule('c', '@yearly', 'new'); COMMIT",
    );
    let left = "SELECT jobname || command FROM cron.job ORDER BY 1";
    assert_eq!(group.superuser(1).run(left), ["bold", "cnew"]);
    stop_jobs(&group, 1);
    group.assert_identical();

    admin.run("DROP EXTENSION pg_cron; CREATE EXTENSION pg_cron");
    wait_for_run(&admin, every_second(&group, &admin, "again", "SELECT"), "status = 'succeeded'");
}

#[test]
fn a_scheduler_whose_jobs_would_never_run_is_refused() {
    if is_missing() {
        return;
    }
    let group = Group::start_with(3, &[PRELOAD]);
    group.stop(3);
    let path = group.dev().config_path(MemberId(3));
    let settings = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, settings.replace("pg_cron", "")).unwrap();
    group.restart(3);
    group.wait_online(&[1, 2, 3]);
    let error = group.superuser(1).fails("CREATE EXTENSION pg_cron", "0A000");
    assert!(error.message.contains("member 3 lacks"), "{error:?}");
}

#[test]
fn unscheduling_a_job_and_changing_it_wait_for_each_other() {
    if is_missing() {
        return;
    }
    let group = start(2);
    let (remover, changer) = (group.session(1), group.session(2));
    let schedule = |command| format!("SELECT cron.schedule('a', '@yearly', '{command}')");
    for by_name in [false, true] {
        let unschedule = |job| match by_name {
            true => "SELECT cron.unschedule('a')".to_owned(),
            false => format!("SELECT cron.unschedule({job})"),
        };
        remover.run(&format!("BEGIN; {}", unschedule(remover.number(&schedule("first")))));
        let change = blocked(&group, &changer, &schedule("second"));
        remover.run("COMMIT");
        change.wait().unwrap();
        assert_eq!(remover.run("SELECT command FROM cron.job"), ["second"]);

        changer.run("BEGIN");
        let job = changer.number(&schedule("third"));
        remover.run("BEGIN; SELECT FROM tick");
        let removal = blocked(&group, &remover, &unschedule(job));
        changer.run("COMMIT");
        removal.wait().unwrap();
        remover.run("COMMIT");
        assert_eq!(changer.number("SELECT count(*) FROM cron.job"), 0);
    }
    group.assert_identical();
}

/// `cron.unschedule()` finds its row with a newer snapshot than its transaction's.
#[test]
fn unscheduling_a_job_that_changed_since_the_snapshot_is_a_conflict() {
    if is_missing() {
        return;
    }
    let group = start(2);
    for command in ["new", "changed"] {
        let late = group.repeatable_read(1);
        late.run("BEGIN; INSERT INTO tick SELECT count(*) FROM cron.job");
        group.session(2).run(&format!("SELECT cron.schedule('a', '@yearly', '{command}')"));
        assert_eq!(group.session(1).value("SELECT command FROM cron.job"), command);
        late.fails("SELECT cron.unschedule('a'); COMMIT", "40001");
    }
    stop_jobs(&group, 1);
    group.assert_identical();
}

#[test]
fn its_settings_apply() {
    if is_missing() {
        return;
    }
    let (quiet, careful) =
        ("postgres.settings.cron.log_run=off", "postgres.settings.cron.enable_superuser_jobs=off");
    let group = Group::start_with(1, &[PRELOAD, quiet, careful]);
    let (admin, owner) = (group.superuser(1), group.session(1));
    admin.run("CREATE EXTENSION pg_cron; GRANT USAGE ON SCHEMA cron TO PUBLIC");
    wait_for_scheduler(&group);
    owner.run("CREATE TABLE tick (role name DEFAULT current_user)");
    let command = "INSERT INTO tick DEFAULT VALUES";
    admin.run(&format!(
        "INSERT INTO cron.job (schedule, command, nodeport) VALUES ('1 seconds', '{command}', 0)"
    ));
    every_second(&group, &owner, "tick", command);
    wait_until("the job has run thrice", || owner.number("SELECT count(*) FROM tick") >= 3);
    assert_eq!(owner.value("SELECT bool_and(role = current_user) FROM tick"), "t");
    assert_eq!(admin.number("SELECT count(*) FROM cron.job_run_details"), 0);
}

/// No test can wait for summer, so this gives the scheduler's query its times. It needs no pg_cron.
#[test]
fn a_zone_that_is_also_an_abbreviation_has_summer_time() {
    const QUERY: &str = include_str!("../../../crates/member/src/cron/local_times.sql");
    // Noon in Greenwich, on the 15th of January and of July 2027.
    let (winter, summer) = (1_800_014_400, 1_815_652_800);
    let group = Group::start(1);
    let session = group.superuser(1);
    let read = || session.run(&QUERY.replace("$1", &format!("ARRAY[{winter}, {summer}]::int8[]")));
    let row = |time: i64, hours: i64, both| format!("{time}|{}|{both}", time + hours * 3600);
    assert_eq!(read(), [row(winter, 0, 'f'), row(summer, 0, 'f')]);
    session.run("SET cron.match_dom_and_dow = on");
    // `Europe/Paris` shows what is right.
    for zone in ["Europe/Paris", "CET"] {
        session.run(&format!("SET cron.timezone = '{zone}'"));
        assert_eq!(read(), [row(winter, 1, 't'), row(summer, 2, 't')], "{zone}");
    }
}

#[test]
fn an_ejected_database_names_itself_to_pg_cron() {
    if is_missing() {
        return;
    }
    let group = start(1);
    group.stop(1);
    group.operate(1, &["eject"]).succeeds();
    let (_plain, session) = crate::operations::eject::serve(&group, &group.data_dir(1).join("pg"));
    assert_eq!(
        session.value("SHOW cron.database_name"),
        session.value("SELECT current_database()")
    );
}

#[test]
fn a_job_that_meets_a_sale_is_run_again_unless_a_rollback_leaves_something_of_it() {
    if is_missing() {
        return;
    }
    let group = start(1);
    group.run(
        "CREATE TABLE seat (fare int, runs int); INSERT INTO seat VALUES (0, 0); CREATE SEQUENCE counter",
    );
    let (observer, buyer) = (group.superuser(1), group.session(1));
    for (before, outcome) in [
        ("SELECT", "succeeded"),
        ("SELECT nextval('counter')", "succeeded"),
        ("SELECT setval('counter', 100)", "failed"),
        ("SELECT setseed(0.5); COMMIT", "failed"),
    ] {
        group.run("UPDATE seat SET runs = 0");
        buyer.run("BEGIN; UPDATE seat SET fare = fare + 1");
        let command = format!("{before}; UPDATE seat SET runs = runs + 1 WHERE runs = 0");
        let job = every_second(&group, &group.session(1), "sweep", &command);
        let waiting = "SELECT FROM pg_stat_activity
                       WHERE application_name = 'pg_cron' AND pg_blocking_pids(pid) <> '{}'";
        wait_until("the job waits for the sale", || !observer.run(waiting).is_empty());
        buyer.run("COMMIT");
        wait_for_run(&observer, job, "status <> 'running'");
        let first =
            "SELECT status, return_message FROM cron.job_run_details ORDER BY runid LIMIT 1";
        let first = observer.value(first);
        assert!(first.starts_with(outcome), "{before}: {first}");
        assert!(first.ends_with("UPDATE 1") || first.contains("could not serialize"), "{first}");
        stop_jobs(&group, 1);
        observer.run("DELETE FROM cron.job; DELETE FROM cron.job_run_details");
    }
}
