//! Open bugs: the default mode.

use interlock_tests::{Group, Mode, expect_open, wait_until};

/// Takes the gate by an update, and reads the next number under it. It then says so through a
/// sequence, and goes on once `signal` has a row.
const SELL: &str = "
    CREATE TABLE gate (id int PRIMARY KEY, n int); INSERT INTO gate VALUES (1, 0);
    CREATE TABLE ticket (number int); CREATE TABLE filler (id int PRIMARY KEY);
    CREATE TABLE signal (); CREATE SEQUENCE progress;
    CREATE FUNCTION sell() RETURNS void LANGUAGE plpgsql AS $$
    DECLARE mine int;
    BEGIN
        UPDATE gate SET n = n + 1;
        SELECT coalesce(max(number), 0) + 1 INTO mine FROM ticket;
        PERFORM nextval('progress');
        WHILE NOT EXISTS (TABLE signal) LOOP PERFORM pg_sleep(0.01); END LOOP;
        INSERT INTO ticket VALUES (mine);
        INSERT INTO filler SELECT generate_series(1, 3000);
    END $$";

/// On PostgreSQL the function would wait for the holder, and take the number 2.
#[test]
fn a_large_whole_transaction_passes_a_holder_that_rolls_back() {
    let group = Group::in_mode(Mode::Default, 3);
    group.run(SELL);
    let [seller, holder, aide] = [1, 2, 3].map(|id| group.session(id));
    holder.run("BEGIN; TABLE gate FOR UPDATE");
    let sale = seller.send("SELECT sell()");
    let has_read_or_waits =
        "SELECT is_called OR EXISTS (SELECT FROM interlock.locks WHERE NOT granted) FROM progress";
    wait_until("the seller is at the gate", || aide.value(has_read_or_waits) == "t");
    aide.run("INSERT INTO ticket SELECT coalesce(max(number), 0) + 1 FROM ticket");
    holder.run("ROLLBACK");
    aide.run("INSERT INTO signal DEFAULT VALUES");
    sale.wait().unwrap();
    let numbers = aide.run("SELECT number FROM ticket ORDER BY 1");
    expect_open("whole-transaction-passes-a-holder", numbers == ["1", "1"]);
}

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
