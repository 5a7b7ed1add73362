//! Promise 2: two concurrent transactions that wrote the same row never both commit.

use interlock_tests::{Group, Load, Mode, Session, SqlError, block_on};

const SEATS: &str = "CREATE TABLE seat (id int PRIMARY KEY, buyer text);
                     INSERT INTO seat SELECT generate_series(1, 10)";

/// Runs both statements in transactions that overlap, and commits the first one first.
fn race(first: (&Session, &str), second: (&Session, &str)) -> Result<Vec<String>, SqlError> {
    first.0.run(&format!("BEGIN; {}", first.1));
    second.0.run(&format!("BEGIN; {}", second.1));
    first.0.run("COMMIT");
    let outcome = second.0.try_run("COMMIT");
    second.0.run("ROLLBACK");
    outcome
}

#[test]
fn of_two_members_writing_one_row_the_first_to_commit_wins() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.run(SEATS);
    let (ann, bob) = (group.synchronized(1), group.synchronized(2));
    let clashes = [
        (
            "UPDATE seat SET buyer = 'ann' WHERE id = 1",
            "UPDATE seat SET buyer = 'bob' WHERE id = 1",
        ),
        ("INSERT INTO seat VALUES (11, 'ann')", "INSERT INTO seat VALUES (11, 'bob')"),
        ("UPDATE seat SET buyer = 'ann' WHERE id = 2", "DELETE FROM seat WHERE id = 2"),
        ("DELETE FROM seat WHERE id = 3", "UPDATE seat SET buyer = 'bob' WHERE id = 3"),
        (
            "UPDATE seat SET id = 12, buyer = 'ann' WHERE id = 4",
            "INSERT INTO seat VALUES (12, 'bob')",
        ),
    ];
    for (winner, loser) in clashes {
        let error = race((&ann, winner), (&bob, loser)).expect_err(loser);
        assert_eq!(error.code, "40001", "{loser}");
    }
    let sold = group.session(3).run("SELECT * FROM seat WHERE buyer IS NOT NULL ORDER BY id");
    assert_eq!(sold, ["1|ann", "2|ann", "11|ann", "12|ann"]);
    // The retry sees the winner, and so gets PostgreSQL's usual answer.
    bob.fails("INSERT INTO seat VALUES (11, 'bob')", "23505");
    group.assert_identical();
}

#[test]
fn a_loser_is_told_the_table() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.run(SEATS);
    let sale = "UPDATE seat SET buyer = 'somebody' WHERE id = 1";
    let error = race((&group.session(1), sale), (&group.session(2), sale)).unwrap_err();
    assert!(error.detail.contains("seat"), "{error:?}");
}

#[test]
fn different_rows_do_not_conflict() {
    let group = Group::start(3);
    group.run(SEATS);
    let (ann, bob) = (group.session(1), group.session(2));
    let sale = |id| format!("UPDATE seat SET buyer = 'somebody' WHERE id = {id}");
    race((&ann, &sale(1)), (&bob, &sale(2))).unwrap();
    assert_eq!(group.session(3).number("SELECT count(buyer) FROM seat"), 2);
}

#[test]
fn a_write_from_an_old_snapshot_loses_though_the_winner_is_long_applied() {
    let group = Group::start(3);
    group.run(SEATS);
    let late = group.session(2);
    assert_eq!(late.value("BEGIN; SELECT buyer FROM seat WHERE id = 1"), "NULL");
    group.session(1).run("UPDATE seat SET buyer = 'ann' WHERE id = 1");
    assert_eq!(group.session(2).value("SELECT buyer FROM seat WHERE id = 1"), "ann");
    assert_eq!(late.value("SELECT buyer FROM seat WHERE id = 1"), "ann");
    let error = late.fails("UPDATE seat SET buyer = 'bob' WHERE id = 1", "40001");
    assert!(error.detail.contains("seat"), "{error:?}");
}

#[test]
fn a_session_that_idles_on_a_lock_does_not_hold_up_its_member() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.run(SEATS);
    let idler = group.session(2);
    idler.run("BEGIN; UPDATE seat SET buyer = 'bob' WHERE id = 1");
    group.session(1).run("UPDATE seat SET buyer = 'ann' WHERE id = 1");
    assert_eq!(group.session(2).value("SELECT buyer FROM seat WHERE id = 1"), "ann");
    idler.fails("COMMIT", "40001");
}

/// pgbench prepares each statement when it first needs it, and ignores errors while it does.
#[test]
fn a_loser_may_still_prepare_statements_and_is_told_when_it_runs_one() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.run(SEATS);
    let (ann, bob) = (group.session(1), group.synchronized(2));
    let lose = || {
        bob.run("BEGIN; UPDATE seat SET buyer = 'bob' WHERE id = 1");
        ann.run("UPDATE seat SET buyer = concat(buyer, 'ann') WHERE id = 1");
        // This is answered only once Bob's lock has been taken from him.
        group.session(2).run("SELECT FROM seat");
    };
    let prepare = |sql| block_on(bob.client().prepare(sql)).map_err(SqlError::from);

    lose();
    let insert = prepare("INSERT INTO seat VALUES (11, 'bob')").unwrap();
    let _other = prepare("SELECT buyer FROM seat").unwrap();
    let execute = || block_on(bob.client().execute(&insert, &[])).map_err(SqlError::from);
    assert_eq!(execute().unwrap_err().code, "40001");
    assert_eq!(execute().unwrap_err().code, "25P02");
    bob.run("ROLLBACK");

    lose();
    let _unused = prepare("SELECT id FROM seat").unwrap();
    bob.fails("COMMIT", "40001");

    // What is missing may have been created by the transaction that was rolled back.
    lose();
    assert_eq!(prepare("SELECT FROM gone").unwrap_err().code, "40001");
    bob.fails("INSERT INTO seat VALUES (12, 'bob')", "25P02");
    bob.run("ROLLBACK");

    assert_eq!(bob.run("SELECT id FROM seat WHERE buyer = 'bob'"), [""; 0]);
    assert_eq!(execute(), Ok(1));
}

#[test]
fn no_update_is_lost_when_every_member_writes_the_same_few_rows() {
    let group = Group::start(5);
    let load = Load::start(&group);
    load.wait_for_commits_on(&group.members(), 200);
    let report = load.finish(&group);
    assert!(report.unknown.is_empty(), "without a fault, every commit is answered");
}
