//! An `interlock eject` that is refused or interrupted costs nothing.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};

use interlock_dev::Process;
use interlock_member::archive::Timestamp;
use interlock_tests::{
    Group, Machine, MemberId, executable, interlock, pg_config, run, scratch_dir, wait_until,
};

use super::archive::{BOOK, Repository, SCHEMA, archived, backed_up};
use super::eject::{backup_of, config_of, eject, serve};

const VIEW: &str = "CREATE VIEW health AS SELECT * FROM interlock.members";

#[test]
fn a_backup_that_was_refused_can_still_be_verified_and_restored() {
    let group = Group::start(1);
    group.run(&format!("{SCHEMA}; {BOOK}; {VIEW}"));
    let table = group.backdoor(1).value("SELECT pg_relation_filepath('public.booking')");
    let backup = backup_of(&group, "backup");
    let path = backup.to_str().unwrap();
    interlock(&["eject", path]).fails_with("--cascade");
    run(Command::new(Path::new(&pg_config("--bindir")).join("pg_verifybackup")).arg(path))
        .succeeds();
    let said = Machine::bare().init(&["--from", path]).succeeds();
    assert!(!said.contains("may not be whole"), "{said}");

    fs::write(backup.join(table), "").unwrap();
    interlock(&["eject", path, "--cascade"]).fails_with("it is damaged");
}

#[test]
fn a_member_that_was_refused_still_archives_what_was_waiting() {
    let (repository, group) = (Repository::new(), Group::start(1));
    group.run(&format!("{SCHEMA}; {VIEW}"));
    let stanza = repository.archive(&group, 1, |_| {});
    fs::remove_file(repository.config()).unwrap();
    let since = Timestamp::now();
    group.run(BOOK);
    group.stop(1);
    eject(&group, 1, &[]).fails_with("--cascade");
    repository.write_config();
    group.restart(1);
    assert_eq!(backed_up(&group, 1), stanza);
    archived(&group, 1);
    repository.find(since, "1 insert in public.booking");
}

#[test]
fn a_member_is_ejected_though_that_is_killed_at_each_run_of_postgres() {
    /// Hangs in place of the run that the file `runs` counts down to.
    const POSTGRES: &str = r#"#!/bin/sh
        left=$(cat "${0%/*}/runs")
        [ "$1" != --single ] || echo $((left - 1)) >"${0%/*}/runs"
        [ "$1 $left" != "--single 0" ] || { echo $$ >"${0%/*}/pid"; exec sleep 600; }
        exec BIN_DIR/postgres "$@""#;
    let (group, programs) = (Group::start(1), scratch_dir());
    group.run(&format!("{SCHEMA}; {BOOK}"));
    group.stop(1);
    let programs = programs.path();
    fs::set_permissions(programs, Permissions::from_mode(0o777)).unwrap();
    let all = fs::read_dir(pg_config("--bindir")).unwrap().map(Result::unwrap);
    for program in all.filter(|it| it.file_name() != "postgres") {
        symlink(program.path(), programs.join(program.file_name())).unwrap();
    }
    let write = |name, text: &str| {
        fs::write(programs.join(name), text).unwrap();
        fs::set_permissions(programs.join(name), Permissions::from_mode(0o777)).unwrap();
    };
    write("postgres", &POSTGRES.replace("BIN_DIR", &pg_config("--bindir")));
    let mut config = group.dev().config(MemberId(1)).unwrap();
    config.postgres.bin_dir = Some(programs.to_owned());
    config.save(&group.dev().config_path(MemberId(1))).unwrap();

    for runs in 0.. {
        write("runs", &runs.to_string());
        write("pid", "");
        let mut command = Command::new(executable());
        command.args(["eject", "--config", &config_of(&group, 1)]).stdout(Stdio::null());
        let mut child = command.spawn().unwrap();
        let hanging = || fs::read_to_string(programs.join("pid")).unwrap().trim().parse().ok();
        wait_until("it hangs or ends", || {
            hanging().is_some() || child.try_wait().unwrap().is_some()
        });
        child.kill().unwrap();
        let status = child.wait().unwrap();
        let Some(pid) = hanging() else {
            assert!(status.success() && runs > 5, "run {runs}: {status}");
            break;
        };
        wait_until("its child has ended too", || Process::with_id(pid).is_none());
    }
    let (_plain, session) = serve(&group, &group.data_dir(1).join("pg"));
    assert_eq!(session.number("SELECT count(*) FROM booking"), 1);
}
