//! Upgrades of Interlock, from this build to `interlock-next`. The two differ in the log, in the
//! checkpoint and in the extension's SQL, and this build stops at the first write of the other's format.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use interlock_member::FORMATS;
use interlock_tests::{
    Group, Load, MemberId, Output, Session, State, eventually, executable, interlock,
    next_executable, run, scratch_dir, wait_until,
};

const OLD: u16 = FORMATS.newest.0;
const NEW: u16 = OLD + 1;

const NEEDS_NEWER: &str = "install a newer release";

fn command(group: &Group, id: u64, words: &[&str]) -> Output {
    let config = group.dev().config_path(MemberId(id));
    interlock(&[words, &["--config", config.to_str().unwrap()]].concat())
}

fn finalize(group: &Group, id: u64) -> Output {
    command(group, id, &["upgrade", "finalize"])
}

fn install(group: &Group, id: u64, file: &Path) {
    group.dev().install(MemberId(id), file).unwrap();
}

/// Restarts a member on another executable, as an operator would.
fn switch(group: &Group, id: u64, file: &Path) {
    let (dir, file) = (group.dir().to_str().unwrap(), file.to_str().unwrap());
    interlock(&["dev", "restart", &id.to_string(), "--dir", dir, "--executable", file]).succeeds();
    wait_until("it votes again", || !group.status(id).suspect);
}

fn upgrade_all(group: &Group) {
    group.members().into_iter().for_each(|id| switch(group, id, next_executable()));
    wait_for_record(group, &group.members(), NEW);
}

/// Waits until the log says that this is the newest format of these members.
fn wait_for_record(group: &Group, members: &[u64], format: u16) {
    wait_until("the log knows what they support", || {
        let record = group.status(group.leader()).newest_formats;
        members.iter().all(|&id| record[&MemberId(id)].0 == format)
    });
}

/// Asserts that each member has the new SQL object, inside the extension, and has read new commands.
fn assert_upgraded(group: &Group) {
    group.run("CREATE TABLE IF NOT EXISTS probe (); INSERT INTO probe DEFAULT VALUES");
    group.run("INSERT INTO probe DEFAULT VALUES");
    for id in group.members() {
        let session = group.synchronized(id);
        let found = session.run("SELECT format, checked > 0 FROM interlock.next_release");
        assert_eq!(found, [format!("{NEW}|t")], "on member {id}");
        let version = "SELECT extversion FROM pg_extension e JOIN pg_depend ON refobjid = e.oid
            WHERE objid = 'interlock.next_release'::regclass AND deptype = 'e'";
        assert_eq!(session.value(version), NEW.to_string());
        let url = group.url(id);
        let maintenance =
            Session::connect(&format!("{}/postgres", url.rsplit_once('/').unwrap().0)).unwrap();
        eventually(|| maintenance.try_run("TABLE interlock.next_release"));
    }
    command(group, 1, &["check"]).succeeds();
}

/// Runs this build on a stopped member's settings, until it gives up.
fn run_old_release(group: &Group, id: u64) -> Output {
    command(group, id, &["run"])
}

fn files_in(dir: &Path) -> BTreeMap<PathBuf, (u64, SystemTime)> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        let facts = entry.metadata().unwrap();
        files.insert(entry.path(), (facts.len(), facts.modified().unwrap()));
        files.extend(facts.is_dir().then(|| files_in(&entry.path())).into_iter().flatten());
    }
    files
}

fn assert_no_transfer(group: &Group) {
    for id in group.members() {
        assert!(!group.log(id).contains("receiving the database"), "{}", group.log(id));
    }
}

#[test]
fn a_rolling_upgrade_and_a_way_back_fail_no_sale() {
    let next = next_executable();
    // Checkpoints are frequent, so that each release has to read the other's.
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    let load = Load::start(&group);
    assert!(finalize(&group, 1).succeeds().contains("nothing to finalize"));

    let turns = [(1, next), (2, next), (3, next), (2, executable()), (2, next)];
    for (id, file) in turns {
        let checkpoint = group.data_dir(id).join("certifier/checkpoint");
        let before = fs::read(&checkpoint).ok();
        wait_until("it has written a checkpoint", || fs::read(&checkpoint).ok() != before);
        switch(&group, id, file);
        load.wait_for_commits_on(&group.members(), 20);
        command(&group, id, &["check"]).succeeds();
        if group.status(2).version == env!("CARGO_PKG_VERSION") {
            finalize(&group, id).fails_with("member 2 runs");
        }
        assert_eq!(group.status(id).format.0, OLD);
        group.session(id).fails("TABLE interlock.next_release", "42P01");
    }
    let table = command(&group, 1, &["status"]).succeeds();
    assert!(table.contains("+next") && table.contains("interlock upgrade finalize"), "{table}");

    assert!(finalize(&group, 3).succeeds().contains(&format!("to format {NEW}")));
    assert!(finalize(&group, 1).succeeds().contains("nothing to finalize"));
    load.wait_for_commits_on(&group.members(), 50);
    let metrics = group.admin(2).get("/metrics").unwrap();
    assert!(metrics.contains(&format!("interlock_format_version {NEW}\n")), "{metrics}");

    let report = load.finish(&group);
    assert!(report.unknown.is_empty(), "these commits went unanswered: {:?}", report.unknown);
    // A member that stops sends its clients elsewhere, and nothing else may befall them.
    let restarts_of = |id| turns.iter().filter(|turn| turn.0 == id).count();
    for id in group.members() {
        let errors: Vec<_> = report.turned_away.iter().filter(|it| it.0 == id).collect();
        assert!(errors.len() <= Load::WRITERS_PER_MEMBER * restarts_of(id), "{errors:#?}");
    }
    assert_upgraded(&group);
}

#[test]
fn the_old_release_refuses_an_upgraded_disk_and_leaves_it_untouched() {
    let group = Group::start(3);
    upgrade_all(&group);
    finalize(&group, 1).succeeds();
    assert_upgraded(&group);

    group.stop(2);
    let before = files_in(&group.data_dir(2));
    run_old_release(&group, 2).fails_with(NEEDS_NEWER);
    assert_eq!(files_in(&group.data_dir(2)), before);
    group.restart(2);
    group.assert_identical();
    assert_upgraded(&group);
    assert_no_transfer(&group);
}

#[test]
fn a_member_that_is_away_or_has_gone_back_keeps_the_way_back_open() {
    let group = Group::start(3);
    upgrade_all(&group);
    let away = group.follower();
    let other = group.others(&[away])[0];
    group.stop(away);
    assert_eq!(group.status(other).newest_formats[&MemberId(away)].0, NEW);
    finalize(&group, other).fails_with(&format!("member {away} does not answer"));

    install(&group, away, executable());
    group.restart(away);
    group.wait_online(&[away]);
    finalize(&group, other).fails_with(&format!("member {away} runs"));
    wait_for_record(&group, &[away], OLD);

    group.dev().remove_member(MemberId(away)).unwrap();
    eventually(|| group.admin(other).finalize_upgrade());
    assert_eq!(group.status(other).format.0, NEW);
}

/// Neither disk says that the group has moved on, so only the other members can.
#[test]
fn an_old_disk_and_an_empty_one_need_the_new_release_and_then_catch_up() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let (disk, copy) = (group.data_dir(2), group.dir().join("copy"));
    group.stop(2);
    run(Command::new("cp").arg("-a").args([&disk, &copy])).succeeds();
    group.restart(2);
    group.wait_online(&[2]);
    upgrade_all(&group);
    finalize(&group, 1).succeeds();

    group.stop(2);
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(&copy, &disk).unwrap();
    run_old_release(&group, 2).fails_with(NEEDS_NEWER);
    group.restart(2);
    load.wait_for_commits_on(&[2], 20);
    assert_no_transfer(&group);
    wait_until("it votes again", || !group.status(2).suspect);

    group.wipe(3);
    run_old_release(&group, 3).fails_with(NEEDS_NEWER);
    assert!(!group.data_dir(3).join("pg").exists());
    group.restart(3);
    load.wait_for_commits_on(&[3], 20);
    load.finish(&group);
    assert_upgraded(&group);
    group.stop(3);
    run_old_release(&group, 3).fails_with("cannot use the data directory");
}

/// One member's appliers are frozen, so that it has the raise in its log and not in its database.
#[test]
fn members_that_die_between_the_raise_and_its_sql_run_that_when_they_return() {
    let group = Group::start(3);
    upgrade_all(&group);
    let load = Load::start(&group);
    load.wait_for_commits(50);
    let frozen = interlock_tests::Stopped::appliers(&group, &[2]);
    eventually(|| group.admin(1).finalize_upgrade());
    wait_until("member 2 has heard of it", || group.status(2).format.0 == NEW);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    drop(frozen);

    run_old_release(&group, 1).fails_with(NEEDS_NEWER);
    group.members().into_iter().for_each(|id| group.restart(id));
    load.wait_for_commits_on(&group.members(), 20);
    load.finish(&group);
    assert_upgraded(&group);
    assert_no_transfer(&group);
}

#[test]
fn sql_that_would_fail_is_found_before_the_raise_and_event_triggers_do_not_see_it() {
    let group = Group::start(1);
    let superuser = group.superuser(1);
    superuser.run("CREATE VIEW interlock.next_release AS SELECT 1");
    upgrade_all(&group);
    finalize(&group, 1).fails_with("nothing was finalized");
    assert_eq!(group.status(1).format.0, OLD);

    let superuser = group.superuser(1);
    superuser.run("DROP VIEW interlock.next_release");
    superuser.run(
        "CREATE FUNCTION veto() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$",
    );
    superuser.run(
        "CREATE EVENT TRIGGER veto ON ddl_command_start WHEN TAG IN ('CREATE VIEW')
         EXECUTE FUNCTION veto()",
    );
    finalize(&group, 1).succeeds();
    assert_upgraded(&group);
}

#[test]
fn what_a_superuser_has_put_in_our_schema_stays_theirs() {
    let group = Group::start(1);
    group.superuser(1).run(
        "CREATE ROLE auditor; ALTER DEFAULT PRIVILEGES IN SCHEMA interlock GRANT SELECT ON TABLES TO auditor;
         CREATE TABLE interlock.note (id int)",
    );
    upgrade_all(&group);
    finalize(&group, 1).succeeds();
    assert_upgraded(&group);
    group.superuser(1).run("DROP TABLE interlock.note");
}

#[test]
fn a_backup_is_upgraded_when_a_newer_release_restores_it_and_refused_by_an_older_one() {
    let (group, scratch) = (Group::start(1), scratch_dir());
    let restore = |program: &Path, name: &str| {
        let place = scratch.path().join(name);
        group.dev().back_up(MemberId(1), &place.with_extension("backup")).unwrap();
        let mut init = Command::new(program);
        init.args(["init", "--address=127.0.0.1:1", "--database=interlock"]);
        init.arg("--from").arg(place.with_extension("backup"));
        init.arg("--data-dir")
            .arg(place.join("data"))
            .arg("--config")
            .arg(place.join("etc/it.toml"));
        (run(&mut init), place.join("data/member.toml"))
    };
    let (output, label) = restore(next_executable(), "old");
    output.succeeds();
    assert!(fs::read_to_string(label).unwrap().contains(&format!("format = {NEW}\n")));

    upgrade_all(&group);
    finalize(&group, 1).succeeds();
    restore(executable(), "new").0.fails_with(NEEDS_NEWER);
}

#[test]
fn the_maintenance_databases_follow_without_a_restart() {
    let group = Group::start(1);
    upgrade_all(&group);
    finalize(&group, 1).succeeds();
    assert_upgraded(&group);
    for database in ["postgres", "template1"] {
        let url = format!("{}/{database}", group.url(1).rsplit_once('/').unwrap().0);
        let session = Session::connect(&url).unwrap();
        let format = eventually(|| session.try_run("SELECT format FROM interlock.next_release"));
        assert_eq!(format, [NEW.to_string()]);
    }
}

/// A package replaces the extension's file under a running member, whose PostgreSQL may then restart.
#[test]
fn a_member_never_loads_another_releases_extension() {
    let (group, scratch) = (Group::start(1), scratch_dir());
    let file = scratch.path().join("extension.so");
    let own = fs::read(group.data_dir(1).join("lib/interlock.so")).unwrap();
    fs::write(&file, &own).unwrap();
    let setting = format!("postgres.extension={}", file.display());
    group.dev().set(MemberId(1), &setting.parse().unwrap()).unwrap();
    switch(&group, 1, executable());

    let mark = interlock_link::RELEASE_MARK.as_bytes();
    let at = own.windows(mark.len()).position(|it| it == mark).unwrap();
    let mut other = own.clone();
    other[at + mark.len() - 2] ^= 1;
    fs::write(&file, other).unwrap();
    group.kill_postgres(1);
    wait_until("it has noticed", || group.status(1).failures > 0);
    group.wait_for_state(1, State::Online);
    assert!(fs::read(group.data_dir(1).join("lib/interlock.so")).unwrap() == own);

    group.stop(1);
    run_old_release(&group, 1).fails_with("is not the extension of release");
}

#[test]
fn verify_rolls_an_upgrade_through_its_faults() {
    let dir = scratch_dir();
    let faults = "--faults=kill,kill-all,crash,pause,partition,postgres-crash,wipe,old-disk";
    let arguments = ["verify", "--members=3", "--seconds=25", "--rate=300", "--seed=1", faults];
    let upgrade = ["--upgrade-to", next_executable().to_str().unwrap()];
    let out = ["--out", dir.path().to_str().unwrap()];
    let printed = interlock(&[&arguments[..], &upgrade, &out].concat()).succeeds();
    assert!(printed.contains(&format!("from format {OLD} to format {NEW}")), "{printed}");
}

/// What the extension computes from rows is a format too. Two releases, or two major versions of
/// PostgreSQL, that gave one row different keys would let both of its writers commit.
mod format_tests_of_a_group {
    use super::*;

    #[test]
    fn the_keys_and_digests_of_rows_are_as_recorded() {
        let group = Group::start(1);
        group.run("ALTER DATABASE interlock SET interlock.locking = on");
        group.run("CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int, b text)");
        let kinds = [
            ("int2", "1"),
            ("int8", "-1"),
            ("numeric", "1.50"),
            ("float8", "-0"),
            ("text", "é"),
            ("char(3)", "a"),
            ("bytea", "ab"),
            ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
            ("timestamptz", "2000-01-01 12:00+01"),
            ("interval", "1 day"),
            ("jsonb", "[1.0]"),
            ("int[]", "{1,NULL}"),
            ("int4range", "[1,3]"),
            ("mood", "calm"),
            ("pair", "(1,b)"),
        ];
        let session = group.session(1);
        let describe = |(number, (kind, value))| {
            session.run(&format!("CREATE TABLE t{number} (id {kind} PRIMARY KEY, other int)"));
            session.run(&format!("INSERT INTO t{number} VALUES ('{value}', 7)"));
            session.run(&format!("BEGIN; SELECT FROM t{number} FOR UPDATE"));
            let sql = "SELECT key FROM interlock.locks WHERE pid = pg_backend_pid() ORDER BY key";
            let mut found = session.run(sql);
            assert!(!found.is_empty());
            session.run("ROLLBACK");
            found.extend(group.tamper(1, &format!("SELECT interlock.digest('public.t{number}')")));
            (kind, interlock_golden::digest(found.join(" ")))
        };
        interlock_golden::values("rows", kinds.into_iter().enumerate().map(describe));
    }
}
