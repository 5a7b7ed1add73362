//! `interlock move-in`, when the old server has rows that a snapshot does not show, or that a check would refuse.

use std::io::read_to_string;
use std::process::Stdio;

use interlock_tests::{Session, wait_until};

use super::moving_in::{Move, Running};
use crate::transactions::crowds::await_waiters;

const TABLES: &str = "CREATE TABLE agency (id int PRIMARY KEY); INSERT INTO agency VALUES (1);
    CREATE TABLE work (id int PRIMARY KEY); INSERT INTO work VALUES (1), (2)";

fn start(moving: &Move, options: &[&str]) -> Running {
    Running(moving.with(options).stderr(Stdio::piped()).spawn().unwrap())
}

/// The error with which the command ends. It is empty if `goal` comes true in the group instead.
fn failure_before(goal: &str, command: &mut Running, moving: &Move) -> String {
    let (observer, mut has_ended) = (moving.group.superuser(1), false);
    wait_until("it ends or goes on", || {
        has_ended = command.0.try_wait().unwrap().is_some();
        has_ended || observer.try_run(goal).is_ok_and(|rows| !rows.is_empty())
    });
    match has_ended {
        true => read_to_string(command.0.stderr.take().unwrap()).unwrap(),
        false => String::new(),
    }
}

#[test]
fn a_move_follows_the_update_of_a_row_that_is_older_than_its_domains_check() {
    let moving = Move::new(3);
    moving.old.run(
        "CREATE DOMAIN price AS int; CREATE TABLE fare (id int PRIMARY KEY, price price, former price[], sales int);
         INSERT INTO fare VALUES (1, -1, '{-2}', 0);
         ALTER DOMAIN price ADD CHECK (VALUE > 0) NOT VALID",
    );
    moving.prepare();
    let mut command = start(&moving, &[]);
    moving.wait_until_following();
    for (change, goal) in [
        ("UPDATE fare SET sales = 1", "SELECT FROM fare WHERE sales = 1"),
        ("INSERT INTO fare SELECT 2, price, former FROM fare", "SELECT FROM fare WHERE id = 2"),
    ] {
        moving.old.run(change);
        assert_eq!(failure_before(goal, &mut command, &moving), "");
        moving.group.superuser(1).fails("SELECT (-1)::price", "23514");
    }
    moving.old.run("UPDATE fare SET sales = 2");
    moving.finish().succeeds();
    moving.assert_complete();
}

/// A lock in the group holds the copy at its first table.
#[test]
fn a_move_outlasts_the_truncation_of_a_table_that_it_has_yet_to_copy() {
    let moving = Move::new(1);
    moving.old.run(TABLES);
    moving.prepare();
    let holder = moving.group.superuser(1);
    holder.run("BEGIN; INSERT INTO agency VALUES (1)");
    let mut command = start(&moving, &[]);
    await_waiters(&moving.group.superuser(1), 1);
    for _ in 0..2 {
        moving.old.run("UPDATE work SET id = 3 WHERE id = 1; DELETE FROM work WHERE id = 2");
        moving.old.run("TRUNCATE work; INSERT INTO work VALUES (1), (2)");
    }
    moving.old.run("INSERT INTO agency VALUES (2)");
    holder.run("ROLLBACK");
    assert_eq!(failure_before("SELECT FROM agency WHERE id = 2", &mut command, &moving), "");
    assert_eq!(holder.run("TABLE work ORDER BY id"), ["1", "2"]);

    // From the truncation on, a missing row is noticed again.
    holder.run("DELETE FROM work WHERE id = 1");
    moving.old.run("DELETE FROM work; INSERT INTO agency VALUES (3)");
    let failure = failure_before("SELECT FROM agency WHERE id = 3", &mut command, &moving);
    assert!(failure.contains("that the group lacks"), "{failure}");
    holder.run("INSERT INTO work VALUES (1)");
    moving.finish().succeeds();
    moving.assert_complete();
}

/// A lock in the group holds the command between its snapshot and the comparison.
#[test]
fn a_table_that_is_truncated_during_a_comparison_is_left_to_the_finish() {
    let moving = Move::new(1);
    moving.old.run(TABLES);
    moving.prepare();
    let first = moving.follow();
    moving.wait_until_following();
    moving.stop(first);
    let (writer, holder) = (Session::connect(moving.old_url()).unwrap(), moving.group.superuser(1));
    writer.run("BEGIN; INSERT INTO agency VALUES (2)");
    let mut command = start(&moving, &["--compare"]);
    let slot = "SELECT FROM pg_replication_slots WHERE temporary";
    wait_until("its snapshot waits for the writer", || !moving.old.run(slot).is_empty());
    holder.run("BEGIN; INSERT INTO agency VALUES (2)");
    writer.run("COMMIT");
    await_waiters(&moving.group.superuser(1), 1);
    moving.old.run("TRUNCATE work; INSERT INTO agency VALUES (3)");
    holder.run("ROLLBACK");
    assert_eq!(failure_before("SELECT FROM agency WHERE id = 3", &mut command, &moving), "");
    let compared = "SELECT cardinality(compared) FROM interlock_move.progress";
    assert_eq!(holder.number(compared), 1);
    moving.finish().succeeds();
    moving.assert_complete();
}
