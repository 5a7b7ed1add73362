//! Portals and cursors that outlast the message which made them.

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw};
use interlock_wire::frontend::NO_VALUES;
use interlock_wire::frontend::Request::{Bind, Execute};

use crate::transactions::snapshots::{PATIENT, set_locking};

#[test]
fn a_portal_sees_what_was_acknowledged_before_its_execute() {
    let group = Group::start_with(3, &[PATIENT]);
    group.run("CREATE TABLE sale (id int PRIMARY KEY)");
    set_locking(&group, "on");
    let (seller, mut clerk) = (group.session(1), Raw::connect(&group.url(2)));
    clerk.query("BEGIN");
    let early = Bind { portal: b"early", statement: b"", values: NO_VALUES };
    clerk.exchange(&[parse("", "DELETE FROM sale"), early, Sync]);
    clerk.exchange(&[parse("", "SELECT"), bind(""), EXECUTE, Sync]);
    group.slow(2, 10);
    (1..=5).for_each(|id| drop(seller.run(&format!("INSERT INTO sale VALUES ({id})"))));
    let answer = clerk.exchange(&[Execute { portal: b"early", rows_max: 0 }, Sync]);
    assert_eq!(answer, "C:DELETE 5, Z:T");
}

#[test]
fn a_held_cursor_goes_with_a_commit_that_fails() {
    let group = Group::start(1);
    group.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0)");
    let (ann, count) = (group.session(1), "UPDATE train SET sold = sold + 1 WHERE id = 1");
    ann.run("BEGIN; INSERT INTO train VALUES (2); DECLARE trains CURSOR WITH HOLD FOR TABLE train");
    group.run(count);
    ann.fails(&format!("SAVEPOINT s; {count}"), "40001");
    ann.run("ROLLBACK TO s");
    ann.fails("COMMIT", "40001");
    ann.fails("FETCH ALL trains", "34000");
}
