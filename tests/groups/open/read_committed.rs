//! Open bugs: read committed.

use interlock_tests::{Group, expect_open};

/// Whether Bob's statement waits for Ann's, in a table of two equal rows. In PostgreSQL it does not.
fn waits(anns: &str, bobs: &str) -> bool {
    let group = Group::start(3);
    group.superuser(1).run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run("CREATE TABLE token (n int); INSERT INTO token VALUES (1), (1)");
    let (ann, bob) = (group.session(1), group.session(2));
    ann.run(&format!("BEGIN; {anns}"));
    let answer = bob.try_run(&format!("SET lock_timeout = '2s'; {bobs}"));
    answer.inspect_err(|error| assert_eq!(error.code, "55P03")).is_err()
}

#[test]
fn an_update_of_a_row_without_any_key_waits_for_key_share() {
    let shows = waits("SELECT FROM token FOR KEY SHARE", "UPDATE token SET n = 2");
    expect_open("rows-without-a-key-wait-needlessly", shows);
}

#[test]
fn equal_rows_that_are_told_apart_by_their_place_wait_for_each_other() {
    let [first, last] = ["min", "max"].map(|end| {
        format!("SELECT FROM token WHERE ctid = (SELECT {end}(ctid) FROM token) FOR UPDATE")
    });
    expect_open("rows-without-a-key-wait-needlessly", waits(&first, &last));
}
