//! Open bugs: numbers that belong to one member, and are not refused where they mislead.

use interlock_tests::{Group, expect_open};

#[test]
fn a_ctid_from_another_member_is_refused_whatever_else_the_transaction_has_read() {
    let group = Group::start(2);
    group.run("CREATE TABLE fare (id int PRIMARY KEY); INSERT INTO fare VALUES (1), (2)");
    let address = group.session(1).value("SELECT ctid FROM fare WHERE id = 1");
    let other = group.session(2);
    other.run("BEGIN; SELECT ctid FROM fare WHERE false");
    let deleted = other.try_run(&format!("DELETE FROM fare WHERE ctid = '{address}'"));
    expect_open("local-ids-get-past-their-refusal", deleted.is_ok());
}
