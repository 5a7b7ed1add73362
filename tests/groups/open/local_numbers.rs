//! Numbers of one member that pass for the group's.

use interlock_tests::{Group, expect_open};

#[test]
fn the_text_of_a_ctid_that_a_function_returns_is_not_compared_with_one_from_outside() {
    let group = Group::start(1);
    group.run(
        "CREATE TABLE booking (who text PRIMARY KEY); INSERT INTO booking VALUES ('Ann');
         CREATE FUNCTION places() RETURNS SETOF tid LANGUAGE plpgsql
             AS 'BEGIN RETURN QUERY SELECT ctid FROM booking; END'",
    );
    let place = group.session(1).value("SELECT places()");
    let found =
        group.session(1).try_run(&format!("SELECT FROM places() it WHERE it::text = '{place}'"));
    expect_open("local-numbers-pass-for-the-groups", found.is_ok());
}

#[test]
fn a_later_transaction_has_a_greater_id_on_any_member() {
    let group = Group::start(2);
    let (busy, quiet) = (group.session(1), group.session(2));
    let id = "SELECT txid_current()";
    let mut goes_back = false;
    interlock_tests::wait_until("the busy member is ahead", || {
        (0..50).for_each(|_| drop(busy.run(id)));
        goes_back = busy.number(id) >= quiet.number(id);
        goes_back
    });
    expect_open("local-numbers-pass-for-the-groups", goes_back);
}

#[test]
fn a_procedure_keeps_the_oid_of_its_new_table_through_a_commit() {
    let group = Group::start(1);
    group.run("CREATE TABLE done (name text)");
    group.run(
        "DO $$ DECLARE it regclass; BEGIN
             CREATE TABLE fare (); it := 'fare'; COMMIT; INSERT INTO done VALUES (it::text);
         END $$",
    );
    expect_open("local-numbers-pass-for-the-groups", group.run("TABLE done") != ["fare"]);
}
