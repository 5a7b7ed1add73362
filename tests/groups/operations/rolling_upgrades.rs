//! Upgrades of Interlock, from this build to `interlock-next`. The two differ in the log, in the
//! checkpoint and in the extension's SQL, and this build stops at the first write of the other's format.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use interlock_tests::{
    Group, Load, MemberId, Output, Session, State, eventually, executable, interlock,
    next_executable, run, scratch_dir, wait_until,
};

const OLD: u32 = interlock_writeset::FORMAT;
const NEW: u32 = OLD + 1;

const NEEDS_NEWER: &str = "use a newer build";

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
    interlock(&["dev", "install", &id.to_string(), file, "--dir", dir]).succeeds();
    wait_until("it can stop", || {
        command(group, id, &["can-stop"]).code == Some(0) || group.members().len() == 1
    });
    group.stop(id);
    group.restart(id);
    group.wait_online(&[id]);
    wait_until("it votes again", || !group.status(id).suspect);
}

fn upgrade_all(group: &Group) {
    group.members().into_iter().for_each(|id| switch(group, id, next_executable()));
}

/// Asserts that each member has the new SQL object, inside the extension.
fn assert_upgraded(group: &Group) {
    group.run("CREATE TABLE IF NOT EXISTS probe (); INSERT INTO probe DEFAULT VALUES");
    group.run("INSERT INTO probe DEFAULT VALUES");
    for id in group.members() {
        let session = group.synchronized(id);
        session.run("TABLE interlock.next_release");
        let version = "SELECT extversion FROM pg_extension e JOIN pg_depend ON refobjid = e.oid
            WHERE objid = 'interlock.next_release'::regclass AND deptype = 'e'";
        assert_eq!(session.value(version), NEW.to_string());
        let label = || fs::read_to_string(group.data_dir(id).join("member.toml")).unwrap();
        wait_until("it is labeled", || label().contains(&format!("format = {NEW}\n")));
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
        assert_eq!(group.status(id).format, Some(OLD));
        group.session(id).fails("TABLE interlock.next_release", "42P01");
    }
    let table = command(&group, 1, &["status"]).succeeds();
    assert!(table.contains("interlock upgrade finalize"), "{table}");

    assert!(finalize(&group, 3).succeeds().contains(&format!("to format {NEW}")));
    assert!(finalize(&group, 1).succeeds().contains("nothing to finalize"));
    load.wait_for_commits_on(&group.members(), 50);
    let metrics = group.admin(2).get("/metrics").unwrap();
    assert!(metrics.contains(&format!("interlock_format {NEW}\n")), "{metrics}");

    let report = load.finish(&group);
    assert!(report.unknown.is_empty(), "these commits went unanswered: {:?}", report.unknown);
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
    finalize(&group, other).fails_with(&format!("member {away} does not answer"));

    install(&group, away, executable());
    group.restart(away);
    group.wait_online(&[away]);
    finalize(&group, other).fails_with(&format!("member {away} runs"));

    group.dev().remove_member(MemberId(away)).unwrap();
    eventually(|| group.admin(other).finalize_upgrade());
    assert_eq!(group.status(other).format, Some(NEW));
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
    install(&group, 3, executable());
    group.restart(3);
    wait_until("it says why it cannot serve", || group.log(3).contains(NEEDS_NEWER));
    assert!(group.try_session(3).is_err());
    switch(&group, 3, next_executable());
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
    wait_until("member 2 has heard of it", || group.status(2).format == Some(NEW));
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
    superuser.run("CREATE VIEW interlock.next_release_renamed_by_upgrade AS SELECT 2");
    upgrade_all(&group);
    finalize(&group, 1).fails_with("nothing was finalized");
    assert_eq!(group.status(1).format, Some(OLD));

    let superuser = group.superuser(1);
    superuser.run("DROP VIEW interlock.next_release_renamed_by_upgrade");
    superuser.run(
        "CREATE FUNCTION veto() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$",
    );
    superuser.run(
        "CREATE EVENT TRIGGER veto ON ddl_command_start WHEN TAG IN ('CREATE VIEW')
         EXECUTE FUNCTION veto()",
    );
    finalize(&group, 1).succeeds();
    assert_upgraded(&group);
    assert_eq!(group.superuser(1).value("TABLE interlock.next_release_renamed_by_upgrade"), "1");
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

/// The test above shows that a founder of the new release is labeled so.
#[test]
fn a_group_that_the_new_release_founds_needs_no_finalizing() {
    let group = Group::start(1);
    install(&group, 1, next_executable());
    group.stop(1);
    let label = group.data_dir(1).join("member.toml");
    let [old, new] = [OLD, NEW].map(|format| format!("format = {format}"));
    fs::write(&label, fs::read_to_string(&label).unwrap().replace(&old, &new)).unwrap();
    group.restart(1);
    group.wait_online(&[1]);
    wait_until("it is raised", || group.status(1).format == Some(NEW));
    assert_upgraded(&group);
}

/// That role may be renamed between the rehearsal and the raise. Nothing can hold an upgrade there, so this reads the log.
#[test]
fn the_logged_script_gives_the_first_role_its_objects_without_naming_it() {
    let (mut machine, imported) =
        super::import::import("CREATE ROLE dba SUPERUSER LOGIN PASSWORD 'secret'");
    imported.succeeds();
    machine.executable = next_executable();
    machine.start();
    let url = machine.url("secret").replacen("app:", "dba:", 1);
    let dba = eventually(|| Session::connect(&url));
    dba.run(&format!("ALTER ROLE {} RENAME TO \"First Role\"", dba.value("SELECT 10::regrole")));
    eventually(|| machine.admin().finalize_upgrade());
    let owner = "SELECT viewowner FROM pg_views WHERE viewname = 'next_release'";
    assert_eq!(dba.run(owner), ["First Role"]);

    machine.end(nix::sys::signal::Signal::SIGTERM);
    let is_logged = |text: &str| {
        run(Command::new("grep").args(["-RqF", text]).arg(machine.data_dir().join("log/"))).code
            == Some(0)
    };
    assert!(is_logged("next_release OWNER TO") && !is_logged("OWNER TO \"First Role\""));
}

#[test]
fn a_member_that_restarts_for_an_upgrade_lets_its_open_transactions_commit() {
    let group = Group::start(3);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, buyer int); INSERT INTO seat VALUES (0, 0)");
    let beginnings = [
        "BEGIN",
        "BEGIN; TABLE seat",
        "BEGIN; UPDATE seat SET buyer = buyer + 1 WHERE id = 0",
        "BEGIN; SELECT pg_advisory_xact_lock(1)",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE seat",
        "BEGIN; SET LOCAL interlock.optimistic = on; TABLE seat",
    ];
    let mut seats = 1..;
    for id in [group.leader(), group.follower()] {
        wait_until("it can stop", || command(&group, id, &["can-stop"]).code == Some(0));
        let sessions = beginnings.map(|beginning| {
            let session = group.session(id);
            beginning.split("; ").for_each(|sql| drop(session.run(sql)));
            session
        });
        install(&group, id, next_executable());
        let (idle, process) = (group.session(id), group.dev().process(MemberId(id)).unwrap());
        process.signal(nix::sys::signal::Signal::SIGTERM);
        group.wait_for_state(id, State::Draining);
        wait_until("idle clients are sent away", || idle.client().is_closed());
        for (session, seat) in sessions.iter().zip(&mut seats) {
            session.run(&format!("INSERT INTO seat VALUES ({seat})"));
            session.run("COMMIT");
        }
        wait_until("it has exited", || !process.is_alive());
        group.restart(id);
        group.wait_online(&[id]);
    }
    let sold = group.session(1).value("SELECT count(*) - 1, sum(buyer) FROM seat");
    assert_eq!(sold, format!("{}|2", 2 * beginnings.len()));
}

#[test]
fn an_upgrade_does_not_wait_for_a_replica() {
    let group = Group::start(1);
    let replica = group.add_replica();
    group.stop(replica);
    group.stop(1);
    install(&group, 1, next_executable());
    group.restart(1);
    group.wait_online(&[1]);
    finalize(&group, 1).succeeds();
    group.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)");

    group.restart(replica);
    wait_until("it has stopped", || group.dev().process(MemberId(replica)).is_none());
    assert!(group.log(replica).contains(NEEDS_NEWER));
    install(&group, replica, next_executable());
    group.restart(replica);
    assert_eq!(group.session(replica).run("TABLE seat"), ["1"]);
}
