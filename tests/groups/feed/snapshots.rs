//! A consumer that copies a table beside a running slot, and compares ids with its snapshot.

use interlock_tests::{Group, Session};

use super::{BOOKING, create_slot};

/// Whether the session's snapshot is in the ids of its member.
fn has_members_ids(session: &Session) -> bool {
    let own = "txid_snapshot_xmax(txid_current_snapshot()) - age('3'::xid)";
    session.number(&format!("SELECT abs({own})")) < 100
}

#[test]
fn a_consumers_snapshot_has_exactly_the_feeds_transactions_whose_rows_it_sees() {
    let group = Group::start(2);
    let root = group.superuser(1);
    root.run(&format!(
        "{BOOKING}; CREATE ROLE loader REPLICATION; GRANT SELECT ON booking TO PUBLIC"
    ));
    create_slot(&root, "warehouse", "test_decoding");
    let sell = |id: u32| root.run(&format!("INSERT INTO booking VALUES ({id})"));
    let late = group.superuser(1);
    late.run("BEGIN; INSERT INTO booking VALUES (0)");
    sell(1);
    sell(2);

    let consumer = group.superuser(2);
    consumer.run("SET interlock.consistency = synchronized; SET ROLE loader");
    consumer.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    assert_eq!(consumer.run("SELECT id FROM booking ORDER BY 1"), ["1", "2"]);
    sell(3);
    late.run("COMMIT");
    assert_eq!(group.synchronized(2).number("SELECT count(*) FROM booking"), 4);
    let snapshot = consumer.value("SELECT pg_current_snapshot()");
    assert_eq!(consumer.value("SELECT txid_current_snapshot()"), snapshot);
    consumer.run("COMMIT");

    let to_apply = root.run(&format!(
        "SELECT substring(data FROM '\\d+') FROM pg_logical_slot_get_changes('warehouse', NULL, NULL)
         WHERE data ^@ 'table' AND NOT pg_visible_in_snapshot(xid::text::xid8, '{snapshot}')"
    ));
    assert_eq!(to_apply, ["3", "0"]);
}

#[test]
fn a_monitors_snapshot_is_in_its_members_ids() {
    let group = Group::start(1);
    let root = group.superuser(1);
    assert!(has_members_ids(&root));
    create_slot(&root, "warehouse", "test_decoding");
    assert!(has_members_ids(&group.session(1)));
    root.fails("SELECT pg_current_snapshot()", "0A000");
    root.run("SET interlock.local_ids = on");
    assert!(has_members_ids(&root));
}
