//! Open bugs: the operator's commands.

use std::io::read_to_string;
use std::process::Stdio;

use interlock_tests::{expect_open, wait_until};

use crate::feed::moving_in::{Move, Running};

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
