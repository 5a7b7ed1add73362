//! `interlock backup` leaves a whole backup, or none that could be restored.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;

use interlock_tests::{Machine, State, run, scratch_dir, wait_until};
use nix::sys::signal::Signal;
use tempfile::TempDir;

/// A member whose `pg_basebackup` is this shell script, in which `real` is PostgreSQL's.
fn member_with_wrapped_backup(script: &str) -> (Machine, TempDir) {
    let (mut machine, programs) = (Machine::bare(), scratch_dir());
    let real = run(Command::new("pg_config").arg("--bindir")).succeeds();
    let real = Path::new(real.trim());
    let wrapper = programs.path().join("pg_basebackup");
    let text = format!(
        "#!/bin/sh\ncd {:?}\nreal() {{ {:?} \"$@\"; }}\n{script}\n",
        programs.path(),
        real.join("pg_basebackup")
    );
    fs::write(&wrapper, text).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    for name in fs::read_dir(real).unwrap().map(|it| it.unwrap().file_name()) {
        if name != "pg_basebackup" {
            symlink(real.join(&name), programs.path().join(&name)).unwrap();
        }
    }
    machine.init(&[]).succeeds();
    machine.edit("[postgres]", &format!("[postgres]\nbin_dir = {:?}", programs.path()));
    machine.start();
    machine.wait_for_state(State::Online);
    (machine, programs)
}

/// A PostgreSQL that has crashed lacks the last commits until it has caught up again.
#[test]
fn a_backup_fails_if_its_member_has_restarted_since_it_caught_up() {
    let script = r#"touch waiting; until [ -e go ]; do sleep 0.05; done; real "$@""#;
    let (mut machine, programs) = member_with_wrapped_backup(script);
    let [backup, config] = ["backup", "interlock.toml"].map(|it| machine.path(it));
    let mut command = Command::new(interlock_tests::executable());
    command.arg("backup").arg(&backup).arg("--config").arg(config);
    let outcome = std::thread::spawn(move || run(&mut command));
    wait_until("it is about to copy", || programs.path().join("waiting").exists());
    machine.end(Signal::SIGKILL);
    machine.start();
    machine.wait_for_state(State::Online);
    fs::write(programs.path().join("go"), "").unwrap();
    outcome.join().unwrap().fails_with("has restarted meanwhile");
    assert!(!backup.exists());
}

#[test]
fn a_backup_that_is_killed_after_its_last_file_is_not_restored() {
    // The command is the parent of the shell that runs this.
    let script = r#"real "$@"; kill -KILL "$(cut -d ' ' -f 4 /proc/$PPID/stat)""#;
    let (machine, _programs) = member_with_wrapped_backup(script);
    let backup = machine.path("backup").display().to_string();
    assert_eq!(machine.interlock(&["backup", &backup]).code, None);
    Machine::bare().init(&["--from", &backup]).fails_with("a backup that was not finished");
}
