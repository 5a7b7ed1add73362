//! Open bugs: tables that are copied and then discarded.

use interlock_tests::{Group, Stopped, expect_open, wait_until};

use crate::transactions::snapshots::PATIENT;

/// Without its condition the copy would be synchronized.
#[test]
fn a_copy_that_commits_before_the_truncation_has_every_acknowledged_sale() {
    let group = Group::start_with(3, &[PATIENT]);
    group.run("CREATE TABLE sale (id int); CREATE TABLE archive (ids int[])");
    let (seller, admin) = (group.synchronized(1), group.session(2));
    admin.run("TABLE sale");
    let stopped = Stopped::appliers(&group, &[2]);
    seller.run("INSERT INTO sale VALUES (1)");
    let copy = admin.send("INSERT INTO archive SELECT array_agg(id) FROM sale WHERE id > 0");
    wait_until("the copy is made", || seller.number("SELECT count(*) FROM archive") == 1);
    drop(stopped);
    copy.wait().unwrap();
    admin.run("TRUNCATE sale");
    let kept = "SELECT count(*) FROM (TABLE sale UNION SELECT unnest(ids) FROM archive) _";
    expect_open("stale-copy-commits-before-a-truncate", seller.number(kept) == 0);
}

/// The sale follows the backfill, so PostgreSQL commits both.
#[test]
fn a_migration_drops_a_column_of_a_table_that_was_written_after_its_backfill() {
    let group = Group::start(1);
    group.run("CREATE TABLE sale (price int, legacy int)");
    let migration = group.session(1);
    migration.run("BEGIN; UPDATE sale SET price = legacy WHERE legacy IS NOT NULL");
    group.run("INSERT INTO sale VALUES (1)");
    let answer = migration.try_run("ALTER TABLE sale DROP legacy; COMMIT");
    let shows = answer.inspect_err(|error| assert_eq!(error.code, "40001")).is_err();
    expect_open("backfill-then-drop-loses-to-sales", shows);
}
