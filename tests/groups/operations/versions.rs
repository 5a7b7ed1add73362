//! One executable, and several major versions of PostgreSQL.

use std::process::Command;

use interlock_member::{Installation, MAJORS};
use interlock_tests::{Group, Machine, State, executable, postgres_major, run, wait_until};

/// Or the whole suite could pass on another version than the one that it was asked to try.
#[test]
fn a_group_runs_the_version_that_the_tests_were_given() {
    let group = Group::start(1);
    let running = group.session(1).number("SHOW server_version_num") / 10_000;
    assert_eq!(running, i64::from(postgres_major()));
    assert_eq!(group.status(1).postgres_version, Some(postgres_major()));
}

#[test]
fn a_version_that_is_not_supported_is_refused_and_leaves_nothing() {
    let machine = Machine::bare();
    machine.init(&["--postgres-version", "14"]).fails_with("versions 15 to 18 are supported");
    machine.init(&[]).succeeds();
}

#[test]
fn a_newcomer_takes_the_version_of_its_donor_once_it_has_the_files_for_it() {
    let (oldest, own) = (*MAJORS.start(), postgres_major());
    if own == oldest {
        return eprintln!("skipped: it takes a second version, as `make test PG=18` has");
    }
    let (mut founder, mut newcomer) = (Machine::bare(), Machine::bare());
    founder.init(&["--postgres-version", &oldest.to_string()]).succeeds();
    founder.start();
    founder.wait_for_state(State::Online);

    newcomer.executable = newcomer.path("interlock");
    // If this process wrote the file, a child of another test could still have it open when it is run.
    run(Command::new("cp").arg(executable()).arg(&newcomer.executable)).succeeds();
    let install = |machine: &Machine, major| {
        let library = Installation::find(&Default::default(), major).unwrap().extension;
        let name = format!("libinterlock_extension_{major}.so");
        std::os::unix::fs::symlink(library, machine.path(&name)).unwrap();
    };
    install(&newcomer, own);
    newcomer.join(&founder, &["add", "2"]);
    newcomer.start();
    let lack = format!("cannot find libinterlock_extension_{oldest}.so");
    wait_until("it says what it lacks", || newcomer.log().contains(&lack));
    assert!(!newcomer.log().contains("receiving the database"));

    install(&newcomer, oldest);
    newcomer.wait_for_state(State::Online);
    assert_eq!(newcomer.admin().status().unwrap().postgres_version, Some(oldest));
}
