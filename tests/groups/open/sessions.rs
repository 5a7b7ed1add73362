//! Open bugs: sessions.

use interlock_tests::{Group, Session, expect_open};

use crate::transactions::row_locks::blocked;

#[test]
fn a_temporary_row_loses_its_reference_to_a_table_of_the_same_transaction() {
    let group = Group::start(1);
    let ann = group.session(1);
    ann.run("CREATE TEMP TABLE note (what regclass)");
    ann.run("BEGIN; CREATE TABLE fare (); INSERT INTO note VALUES ('fare'); COMMIT");
    expect_open("temporary-row-names-a-new-table", ann.value("SELECT what FROM note") != "fare");
}

#[test]
fn a_role_has_its_connection_limit_on_each_member() {
    let group = Group::start(3);
    group.superuser(1).run("CREATE ROLE kiosk LOGIN PASSWORD 'k' CONNECTION LIMIT 1");
    [1, 2].into_iter().for_each(|id| drop(group.synchronized(id).run("SELECT")));
    let sessions = [1, 2].map(|id| Session::connect(&group.url_as(id, "kiosk", "k")));
    expect_open("session-limits-do-not-hold", sessions.iter().all(Result::is_ok));
}

#[test]
fn an_idle_session_outlasts_its_timeout() {
    let group = Group::start(1);
    let ann = group.session(1);
    ann.run("SET idle_session_timeout = '1ms'");
    group.session(1).run("SELECT pg_sleep(1)");
    expect_open("session-limits-do-not-hold", ann.try_run("SELECT").is_ok());
}

#[test]
fn a_statement_that_has_acted_through_a_function_in_c_is_run_again() {
    let group = Group::start(3);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, sold int); INSERT INTO seat VALUES (1, 0)");
    let bob = group.superuser(2);
    bob.run("CREATE EXTENSION adminpack");
    group.synchronized(2).run("SELECT");
    let ann = group.synchronized(1);
    ann.run("SELECT pg_advisory_lock(1)");
    let sale = "SELECT pg_file_write('payments', '5', true) FROM seat;
                UPDATE seat SET sold = sold + 1; SELECT pg_advisory_xact_lock(1)";
    let waiting = blocked(&group, &bob, sale);
    ann.run("UPDATE seat SET sold = sold + 1");
    ann.run("SELECT pg_advisory_unlock(1)");
    let _ = waiting.wait();
    let payments = bob.value("SELECT pg_read_file('payments')");
    expect_open("function-in-c-acts-twice", payments != "5");
}
