//! A whole transaction sees what a holder did through another connection, though that holder has
//! rolled back by its commit and has left no claim.

use interlock_tests::{Group, Mode, Session, wait_until};

/// `sell` takes the gate by an update, and reads the next number under it. It then counts its run,
/// and goes on once `signal` has a row. `undoes` rolls the update back, and keeps the number.
const SCHEMA: &str = "
    CREATE TABLE gate (id int PRIMARY KEY, n int); INSERT INTO gate VALUES (1, 0), (2, 0);
    CREATE TABLE ticket (number int); CREATE TABLE filler (id int PRIMARY KEY, pad text);
    CREATE TABLE signal (); CREATE SEQUENCE runs;
    CREATE FUNCTION sell(fillers int, undoes bool DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE mine int;
    BEGIN
        BEGIN
            UPDATE gate SET n = n + 1 WHERE id = 1;
            SELECT coalesce(max(number), 0) + 1 INTO mine FROM ticket;
            IF undoes THEN RAISE 'undo'; END IF;
        EXCEPTION WHEN raise_exception THEN END;
        PERFORM nextval('runs');
        WHILE NOT EXISTS (TABLE signal) LOOP PERFORM pg_sleep(0.01); END LOOP;
        INSERT INTO ticket VALUES (mine);
        INSERT INTO filler SELECT generate_series(1, fillers), repeat('x', 100);
    END $$";

/// Calls `sell` while another holds this gate and takes a number. `meanwhile` comes between that
/// holder's rollback and the seller's commit. Returns a session to look at the result.
fn sell_beside_holder(group: &Group, gate: u32, arguments: &str, meanwhile: impl Fn()) -> Session {
    group.run(SCHEMA);
    let others = group.others(&[group.leader()]);
    let [seller, holder, aide] = [0, 1, 1].map(|at| group.session(others[at]));
    holder.run(&format!("BEGIN; SELECT FROM gate WHERE id = {gate} FOR UPDATE"));
    let sale = seller.send(&format!("SELECT sell({arguments})"));
    let has_read_or_waits =
        "SELECT is_called OR EXISTS (SELECT FROM interlock.locks WHERE NOT granted) FROM runs";
    wait_until("the seller is at the gate", || aide.value(has_read_or_waits) == "t");
    aide.run("INSERT INTO ticket SELECT coalesce(max(number), 0) + 1 FROM ticket");
    holder.run("ROLLBACK");
    meanwhile();
    aide.run("INSERT INTO signal DEFAULT VALUES");
    sale.wait().unwrap();
    aide
}

/// On PostgreSQL the function would wait for the holder, and take the number 2.
#[track_caller]
fn assert_sells_once(arguments: &str, meanwhile: fn(&Group)) {
    let group = Group::in_mode(Mode::Default, 3);
    let aide = sell_beside_holder(&group, 1, arguments, || meanwhile(&group));
    assert_eq!(aide.run("SELECT number FROM ticket ORDER BY 1"), ["1", "2"]);
}

fn await_end_of_screening(group: &Group) {
    let tally = || group.status(group.leader()).replication.expect("it is running").tally;
    wait_until("screening is off", || !tally().may_have_holders);
}

/// The first is a job with one command, and the second sends its claims in fragments.
#[test]
fn a_large_whole_transaction_yields_to_a_holder_that_has_rolled_back() {
    assert_sells_once("3000", |_| {});
    assert_sells_once("50000", |_| {});
}

#[test]
fn a_slow_whole_transaction_yields_after_screening_has_ended() {
    assert_sells_once("0", await_end_of_screening);
    assert_sells_once("3000", await_end_of_screening);
}

#[test]
fn a_whole_transaction_yields_to_a_holder_that_only_a_former_manager_knew() {
    assert_sells_once("0", |group| {
        await_end_of_screening(group);
        let former = group.leader();
        wait_until("another leads", || {
            let _ = group.admin(former).hand_over(None);
            group.leader() != former
        });
    });
}

#[test]
fn a_whole_transaction_yields_though_it_has_undone_its_write() {
    assert_sells_once("0, true", |_| {});
}

#[test]
fn a_large_and_slow_whole_transaction_runs_once_beside_the_holder_of_another_row() {
    let group = Group::in_mode(Mode::Default, 3);
    let term = || group.status(group.leader()).term;
    let before = term();
    let aide = sell_beside_holder(&group, 2, "3000", || await_end_of_screening(&group));
    // A new manager cannot tell whose holder that was.
    assert!(aide.number("SELECT last_value FROM runs") == 1 || term() != before);
}
