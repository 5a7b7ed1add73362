//! Open bugs: the operator's commands.

use std::io::read_to_string;
use std::process::{Command, Stdio};

use interlock_tests::{Group, Machine, State, Stopped, expect_open, run, wait_until};

use crate::feed::moving_in::{Move, Running};

/// Each member's worker builds the index, and that of member 3 is held up.
#[test]
fn check_finds_no_difference_while_one_voter_still_builds_an_index() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking AS SELECT 1 id");
    group.synchronized(3).run("TABLE booking");
    let _worker = Stopped::worker(&group, 3);
    group.session(1).run("CREATE INDEX CONCURRENTLY by_id ON booking (id)");
    let built = "SELECT FROM pg_index WHERE indrelid = 'booking'::regclass AND indisvalid";
    for observer in [1, 2].map(|id| group.session(id)) {
        wait_until("it has the index", || !observer.run(built).is_empty());
    }
    let check = group.operate(1, &["check"]);
    println!("{}{}", check.stdout, check.stderr);
    let is_accused = check.stdout.contains("by_id differs");
    expect_open("check-accuses-a-member-that-builds-an-index", is_accused);
}

#[test]
fn a_renewed_certificate_keeps_the_load_balancers_name() {
    let mut machine = Machine::bare();
    machine.init(&[]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    let has_name_after_renewal = |dir: &str, options: &[&str]| {
        machine.interlock(&[&["certificate", "issue", dir], options].concat()).succeeds();
        machine.interlock(&["certificate", "renew", &format!("{dir}/member1.renewal")]).succeeds();
        let mut openssl = Command::new("openssl");
        openssl.args(["x509", "-noout", "-text", "-in"]).arg(machine.path("clients.crt"));
        run(&mut openssl).succeeds().contains("DNS:rail.example")
    };
    assert!(has_name_after_renewal("first", &["--alias", "rail.example"]));
    expect_open("renewal-drops-the-balancers-name", !has_name_after_renewal("second", &[]));
}

fn follow(moving: &Move) -> Running {
    Running(moving.with(&[]).stderr(Stdio::piped()).spawn().unwrap())
}

/// The error with which the command ends. It is empty if `goal` comes true in the group instead.
fn failure_before(goal: &str, mut command: Running, moving: &Move) -> String {
    let (observer, mut has_ended) = (moving.group.superuser(1), false);
    wait_until("it ends or goes on", || {
        has_ended = command.0.try_wait().unwrap().is_some();
        has_ended || !observer.run(goal).is_empty()
    });
    if has_ended {
        read_to_string(command.0.stderr.take().unwrap()).unwrap()
    } else {
        String::new()
    }
}

#[test]
fn a_move_follows_the_update_of_a_row_that_is_older_than_its_domains_check() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE DOMAIN price AS int; CREATE TABLE fare (id int PRIMARY KEY, price price, sales int);
         INSERT INTO fare VALUES (1, -1, 0); ALTER DOMAIN price ADD CHECK (VALUE > 0) NOT VALID",
    );
    moving.prepare();
    let command = follow(&moving);
    moving.wait_until_following();
    moving.old.run("UPDATE fare SET sales = 1");
    let failure = failure_before("SELECT FROM fare WHERE sales = 1", command, &moving);
    println!("{failure}");
    expect_open("move-in-stops-for-good", failure.contains("price_check"));
}

/// A lock in the group holds the copy at its first table.
#[test]
fn a_move_outlasts_the_truncation_of_a_table_that_it_has_yet_to_copy() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE TABLE agency (id int PRIMARY KEY); INSERT INTO agency VALUES (1);
         CREATE TABLE work (id int PRIMARY KEY); INSERT INTO work VALUES (1)",
    );
    moving.prepare();
    let holder = moving.group.superuser(1);
    holder.run("BEGIN; INSERT INTO agency VALUES (1)");
    let command = follow(&moving);
    crate::transactions::crowds::await_waiters(&moving.group.superuser(1), 1);
    moving.old.run("UPDATE work SET id = 2");
    moving.old.run("TRUNCATE work; INSERT INTO agency VALUES (2)");
    holder.run("ROLLBACK");
    let failure = failure_before("SELECT FROM agency WHERE id = 2", command, &moving);
    println!("{failure}");
    expect_open("move-in-stops-for-good", failure.contains("that the group lacks"));
}
