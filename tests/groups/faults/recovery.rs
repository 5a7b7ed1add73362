//! Recovery does not wait on itself, and what an operator does meanwhile does not stop sales.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::{Command, Stdio};

use interlock_dev::{Disk, DiskFailure, Rig};
use interlock_replicator::Vote;
use interlock_tests::{Group, MemberId, State, eventually, executable, wait_until};

use super::state_transfer::{CRAWL, outrun_the_log, set, transfer_under_way};
use super::voiding::{FAILS, command, wait_for_silence, wait_stuck};

pub const SHORT_LOG: &str = "replication.log_retention=1MB";
pub const TABLES: &str = "CREATE TABLE bulk (filler text); CREATE TABLE poison (n int)";
pub const POISON: &str = "INSERT INTO poison VALUES (1)";

/// Stops member 3, and writes until it is behind the log.
pub fn leave_one_behind(group: &Group) {
    group.stop(3);
    outrun_the_log(group, &[1, 2]);
}

#[test]
fn can_stop_does_not_count_on_a_member_that_is_fetching_the_database() {
    let group = Group::start_with(3, &[SHORT_LOG]);
    group.run(TABLES);
    wait_until("it is trusted", || !group.status(3).suspect);
    leave_one_behind(&group);
    set(&group, 3, CRAWL);
    group.restart(3);
    transfer_under_way(&group, 3);
    for id in [1, 2] {
        // On a busy machine, a member may fail to answer in time.
        wait_until("it names the member", || {
            let said = command(&group, id, &["can-stop"]);
            assert_ne!(said.code, Some(0), "{said:?}");
            said.stderr.contains("transferring: 3")
        });
    }
    wait_until("that member can stop", || command(&group, 3, &["can-stop"]).code == Some(0));
}

#[test]
fn a_member_that_once_reported_a_commit_gives_its_database_after_a_restart() {
    let group = Group::start_with(3, &[SHORT_LOG, FAILS]);
    group.run(TABLES);
    assert!(group.session(1).try_run(POISON).is_err());
    group.assert_identical();
    leave_one_behind(&group);
    group.kill(2);
    group.stop(1);
    [1, 3].into_iter().for_each(|id| group.restart(id));
    group.assert_identical_on(&[1, 3]);
    eventually(|| group.session(3).try_run("INSERT INTO bulk VALUES ('sold')"));
}

pub fn void_without_member_2(group: &Group) {
    group.wait_for_state(3, State::Stuck);
    wait_for_silence(group, &[1], 2);
    let stuck = || group.status(3).replication?.stuck;
    let position = eventually(|| stuck().ok_or("it is not stuck")).position.to_string();
    wait_until("the order is taken", || {
        command(group, 1, &["void", &position, "--accept-loss"]);
        group.state(1) == Some(State::Online)
    });
}

/// The order needs a majority with a database, and only the stuck member has one.
fn a_stuck_member_gives_its_database(restarts: bool) {
    let group = Group::start_with(3, &[SHORT_LOG, FAILS]);
    group.run(TABLES);
    leave_one_behind(&group);
    let (client, sold) = (group.session(1), "SELECT count(*) FROM bulk");
    let (before, _commit) = (client.number(sold), client.send(POISON));
    wait_stuck(&group, &[1, 2]);
    group.kill(2);
    if restarts {
        group.stop(1);
        group.restart(1);
    }
    group.restart(3);
    void_without_member_2(&group);
    group.assert_identical_on(&[1, 3]);
    assert_eq!(group.session(3).number(sold), before);
    assert_eq!(group.session(3).number("SELECT count(*) FROM poison"), 0);
}

#[test]
fn a_stuck_member_gives_its_database_so_that_the_commit_can_be_voided() {
    a_stuck_member_gives_its_database(false);
}

#[test]
fn a_stuck_member_gives_its_database_after_a_restart_too() {
    a_stuck_member_gives_its_database(true);
}

/// The recipient needs the log from where the job began, and must be able to finish it.
#[test]
fn a_stuck_member_gives_its_database_while_a_large_job_is_open() {
    let group = Group::start_with(3, &[SHORT_LOG, FAILS]);
    group.lose_table_locks();
    group.run(&format!("{TABLES}; CREATE TABLE fare (id int)"));
    leave_one_behind(&group);
    let (changer, client, reader) = (group.session(1), group.session(1), group.session(2));
    reader.run("BEGIN; TABLE fare");
    let _change = changer.send(
        "ALTER TABLE fare ADD note text;
         INSERT INTO fare SELECT n, repeat('x', 1000) FROM generate_series(1, 1500) n",
    );
    let jobs = |id| group.status(id).replication.map(|it| it.jobs).unwrap_or_default();
    wait_until("member 1 is ready", || {
        jobs(1).iter().any(|it| it.votes.get(&MemberId(1)) == Some(&Vote::Ready))
    });
    let _commit = client.send(POISON);
    wait_stuck(&group, &[1, 2]);
    group.kill(2);
    group.restart(3);
    void_without_member_2(&group);
    wait_until("the job has ended", || jobs(1).is_empty() && jobs(3).is_empty());
    group.assert_identical_on(&[1, 3]);
    assert!([0, 1500].contains(&group.session(3).number("SELECT count(*) FROM fare")));
    assert_eq!(group.log(3).matches(" MB from member 1").count(), 1);
}

#[test]
fn a_member_that_is_fetching_the_database_does_not_keep_a_commit_from_being_voided() {
    let group = Group::start_with(3, &[FAILS]);
    group.run(TABLES);
    group.wipe(3);
    set(&group, 3, CRAWL);
    group.restart(3);
    transfer_under_way(&group, 3);
    wait_until("its absence is logged", || {
        (1..=2).any(|id| group.log(id).contains("member 3 is not waited for"))
    });
    assert!(group.session(1).try_run(POISON).is_err());
    let voided = "SELECT by_operator FROM interlock.voided";
    wait_until("it is voided", || group.operator(1).run(voided) == ["f"]);
    eventually(|| group.session(2).try_run("INSERT INTO bulk VALUES ('sold')"));
    assert_ne!(group.state(3), Some(State::Online));
}

#[test]
fn a_member_with_a_bad_page_in_its_catalog_fetches_the_database() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking AS SELECT 1 seat");
    let operator = group.superuser(3);
    operator.run("VACUUM FREEZE pg_authid");
    operator.run("CHECKPOINT");
    let path = operator.value("SELECT pg_relation_filepath('pg_authid')");
    let file = fs::File::options().write(true).open(group.data_dir(3).join("pg").join(path));
    file.unwrap().write_all_at(&[1], 4000).unwrap();
    group.stop(3);
    group.restart(3);
    group.assert_identical();
    let log = group.log(3);
    assert!(log.lines().any(|it| it.contains("transferring: ") && it.contains("invalid page")));
}

#[test]
fn a_member_that_starts_on_a_failing_disk_keeps_trying() {
    let group = Group::start_rigged(3, &[Rig::Disks]);
    group.kill(2);
    let set_disk = |failure| group.dev().set_disk(MemberId(2), Disk { failure, ..Disk::default() });
    set_disk(Some(DiskFailure::Flushes)).unwrap();
    group.restart(2);
    wait_until("it has tried twice", || group.status(2).failures >= 2);
    set_disk(None).unwrap();
    group.assert_identical();
}

/// PostgreSQL panics when it cannot write its WAL. This one crashes at the commit, and says that.
#[test]
fn a_commit_that_keeps_meeting_a_full_disk_is_not_taken_for_one_that_crashes_postgres() {
    let group = Group::start_with(1, &["postgres.settings.interlock.rehearse_crash_on=poison"]);
    group.run(TABLES);
    let postmaster = group.status(1).postgres_pid.unwrap();
    let real = fs::read_link(format!("/proc/{postmaster}/exe")).unwrap();
    group.stop(1);
    let bin_dir = group.data_dir(1).with_file_name("bin");
    let panic = "walwriter|53100|PANIC:  could not write to file: No space left on device";
    fs::create_dir(&bin_dir).unwrap();
    let program = bin_dir.join("postgres");
    fs::write(&program, format!("#!/bin/sh\necho '{panic}' >&2\nexec {real:?} \"$@\"\n")).unwrap();
    for path in [&bin_dir, &program] {
        fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    }
    set(&group, 1, &format!("postgres.bin_dir={}", bin_dir.display()));
    group.restart(1);

    assert!(group.session(1).try_run(POISON).is_err());
    wait_until("it has tried five times", || {
        let status = group.status(1);
        assert_ne!(status.state, State::Stuck);
        status.failures >= 5
    });
}

#[test]
fn a_backup_that_is_killed_leaves_no_process_behind() {
    let group = Group::start_with(1, &[CRAWL]);
    let mut backup = Command::new(executable());
    backup.arg("backup").arg(group.dir().join("backup")).stderr(Stdio::null());
    let mut backup =
        backup.arg("--config").arg(group.dev().config_path(MemberId(1))).spawn().unwrap();
    let operator = group.superuser(1);
    let senders = |state| {
        operator
            .number(&format!("SELECT count(*) FROM pg_stat_replication WHERE state ~ '{state}'"))
    };
    wait_until("it streams the WAL", || senders("streaming") == 1);
    backup.kill().unwrap();
    backup.wait().unwrap();
    wait_until("nothing of it is left", || senders("") == 0);
}

#[test]
fn a_schema_change_ends_a_check_and_does_not_wait_for_it() {
    let group = Group::start(3);
    // These numbers are small to store and very long to print.
    group.run(
        "CREATE TABLE booking (id int);
         CREATE TABLE trip AS SELECT array_fill(1e131000, '{100}') FROM generate_series(1, 20000)",
    );
    let scans = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT interlock.digest%'";
    let is_scanning = |id| group.superuser(id).number(scans) > 0;
    let mut checker = Command::new(executable());
    checker.arg("check").arg("--config").arg(group.dev().config_path(MemberId(1)));
    let mut check = checker.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the check reads", || {
        // On a busy machine, its snapshot may take too long.
        if check.try_wait().unwrap().is_some() {
            check = checker.spawn().unwrap();
        }
        is_scanning(1)
    });

    group.session(3).run("ALTER TABLE booking ADD note text");
    group.session(2).run("INSERT INTO booking VALUES (1, 'sold')");
    assert!(!check.wait().unwrap().success());
    wait_until("no member reads on", || !(1..=3).any(is_scanning));
}

/// The appliers stand still while a check takes its locks.
#[test]
fn a_check_does_not_wait_at_its_mark_for_a_schema_change() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.run("CREATE TABLE fare (id int)");
    let [changer, reader] = [1, 3].map(|id| group.synchronized(id));
    reader.run("BEGIN; TABLE fare");
    let change = changer.send("ALTER TABLE fare ADD note text");
    let waits = "SELECT FROM pg_locks WHERE relation = 'fare'::regclass AND NOT granted";
    wait_until("the job waits for the reader", || !reader.run(waits).is_empty());

    let mut checker = Command::new(executable());
    checker.arg("check").arg("--config").arg(group.dev().config_path(MemberId(3)));
    let mut check = checker.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the check gives up", || check.try_wait().unwrap().is_some());
    assert!(!check.wait().unwrap().success());
    reader.run("COMMIT");
    change.wait().unwrap();
}

#[test]
fn a_check_does_not_wait_at_its_mark_for_a_clients_open_migration() {
    let group = Group::start(1);
    group.run("CREATE TABLE fare (id int)");
    let migration = group.session(1);
    migration.run("BEGIN; ALTER TABLE fare ADD note text");

    let mut checker = Command::new(executable());
    checker.arg("check").arg("--config").arg(group.dev().config_path(MemberId(1)));
    let mut check = checker.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the check gives up", || check.try_wait().unwrap().is_some());
    assert!(!check.wait().unwrap().success());
    migration.run("COMMIT");
}
