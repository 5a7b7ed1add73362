//! Open bugs: the default mode.

use interlock_tests::{Group, Mode, expect_open};

/// On PostgreSQL both commit.
#[test]
fn a_rival_that_only_locked_its_parent_fails_the_commit_of_a_deferred_reference() {
    let group = Group::in_mode(Mode::Default, 3);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY); INSERT INTO train VALUES (1);
         CREATE TABLE booking (id int PRIMARY KEY, train int REFERENCES train INITIALLY DEFERRED)",
    );
    let [ann, bob] = [1, 2].map(|id| group.session(id));
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO booking VALUES (1, 1)");
    bob.run("BEGIN; TABLE train FOR UPDATE; COMMIT");
    let commit = ann.try_run("COMMIT").inspect_err(|error| assert_eq!(error.code, "40001"));
    expect_open("deferred-reference-loses-at-commit", commit.is_err());
}
