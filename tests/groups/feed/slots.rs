//! What a slot is given, and what it may hold back.

use interlock_tests::{Group, wait_until};

use super::{BOOKING, Consumer, create_slot, insert_of, take_changes, wait_for_slot};

#[test]
fn only_what_has_committed_since_the_slot_was_made_is_recorded() {
    let group = Group::start(2);
    let root = group.superuser(1);
    group.run(&format!("{BOOKING}; INSERT INTO booking VALUES (0)"));
    assert_eq!(root.number("SELECT pg_relation_size('interlock.feed')"), 0);
    create_slot(&root, "warehouse", "test_decoding");

    root.run("ALTER INDEX interlock.feed_order RENAME TO renamed");
    let (loser, winner) = (group.optimistic(1), group.optimistic(2));
    loser.run("BEGIN; INSERT INTO booking VALUES (1, 'loser'), (9, 'loser')");
    winner.run("BEGIN; INSERT INTO booking VALUES (1); SAVEPOINT s; DELETE FROM booking; ROLLBACK TO s; COMMIT");
    loser.fails("COMMIT", "40001");
    winner.run("INSERT INTO booking VALUES (2)");
    let second = root.value("SELECT pg_current_wal_lsn()");
    winner.run("INSERT INTO booking VALUES (3)");

    let count = |limits| {
        root.number(&format!(
            "SELECT count(*) FROM pg_logical_slot_peek_changes('warehouse', {limits})"
        ))
    };
    assert_eq!(["NULL, 1", &format!("'{second}', NULL"), "NULL, NULL"].map(count), [3, 6, 9]);
    assert_eq!(
        root.run("SELECT data FROM pg_logical_slot_get_changes('warehouse', NULL, 1)")[1],
        insert_of(1)
    );
    root.run(&format!("SELECT pg_replication_slot_advance('warehouse', '{second}')"));
    assert_eq!(take_changes(&group.superuser(2)), [insert_of(3)]);
}

#[test]
fn a_new_slot_waits_for_a_job_that_has_begun_unrecorded() {
    let group = Group::start(2);
    group.lose_table_locks();
    group.run(&format!("{BOOKING}; CREATE TABLE other (id int)"));
    let (reader, migrator, root) = (group.session(2), group.session(1), group.superuser(1));
    reader.run("BEGIN; TABLE other");
    let migration = migrator.send("INSERT INTO booking VALUES (1); ALTER TABLE other ADD more int");
    wait_until("the job is open", || !root.run("TABLE interlock.jobs").is_empty());
    let creation = root.send(
        "SELECT FROM pg_create_logical_replication_slot('warehouse', 'test_decoding'); SELECT id FROM booking",
    );
    wait_for_slot(&group.superuser(2), "confirmed_flush_lsn IS NULL");
    reader.run("COMMIT");
    migration.wait().unwrap();
    assert_eq!(creation.wait().unwrap(), ["", "1"]);
    group.run("INSERT INTO booking VALUES (2)");
    assert_eq!(take_changes(&root), [insert_of(2)]);
}

#[test]
fn a_stalled_consumer_is_warned_of_and_then_loses_its_slot_while_sales_go_on() {
    let group = Group::start_with(2, &["replication.slot_retention=20MB"]);
    let root = group.superuser(2);
    group.run(BOOKING);
    create_slot(&root, "warehouse", "test_decoding");
    create_slot(&root, "healthy", "test_decoding");
    root.run("CREATE PUBLICATION everything FOR ALL TABLES");
    let mut stalled = Consumer::start(&group, 1);
    let sell_megabytes = |ids: std::ops::Range<u32>| {
        for id in ids {
            root.run(&format!("INSERT INTO booking VALUES ({id}, repeat('x', 1 << 20))"));
            assert_eq!(
                root.number(
                    "SELECT count(*) FROM pg_logical_slot_get_changes('healthy', NULL, NULL)"
                ),
                3
            );
        }
    };
    let wait_for_warning = |words: &str| {
        let warns = |id| group.status(id).warning.is_some_and(|it| it.contains(words));
        wait_until(words, || group.members().into_iter().all(warns));
    };
    sell_megabytes(0..15);
    wait_for_warning("slot \"warehouse\" holds back 75%");
    sell_megabytes(15..40);
    wait_for_warning("slot \"warehouse\" fell too far behind");
    let metrics = group.admin(1).get("/metrics").unwrap();
    assert!(metrics.contains("interlock_slot_lost{slot=\"warehouse\"} 1"), "{metrics}");
    assert_eq!(stalled.ending(), "55000");
    assert_eq!(root.run("SELECT wal_status FROM pg_replication_slots"), ["reserved", "lost"]);
    root.fails("SELECT pg_logical_slot_get_changes('warehouse', NULL, NULL)", "55000");

    let holds =
        |sql: &str| group.members().into_iter().all(|id| group.superuser(id).value(sql) == "t");
    wait_until("the feed is trimmed", || {
        holds("SELECT sum(length(data)) < 1000 FROM interlock.feed")
    });
    root.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    wait_until("the feed is empty", || holds("SELECT count(*) = 0 FROM interlock.feed"));
    group.run("DELETE FROM booking");
    assert!(holds("SELECT count(*) = 0 FROM interlock.feed"));
    group.assert_identical();
}

#[test]
fn a_row_filter_that_fails_stops_only_its_consumer() {
    let group = Group::start(2);
    let root = group.superuser(1);
    group.run(&format!("{BOOKING}; CREATE PUBLICATION p FOR TABLE booking WHERE (1 / id > 0)"));
    create_slot(&root, "copy", "pgoutput");
    group.run("INSERT INTO booking VALUES (0)");
    let options = "'proto_version', '1', 'publication_names', 'p'";
    root.fails(
        &format!("SELECT pg_logical_slot_get_binary_changes('copy', NULL, NULL, {options})"),
        "22012",
    );
    root.run("SELECT pg_drop_replication_slot('copy')");
    group.assert_identical();
}

#[test]
fn a_copy_of_a_slot_has_what_its_source_had_yet_to_confirm() {
    let group = Group::start(2);
    let (root, other) = (group.superuser(1), group.superuser(2));
    root.run(BOOKING);
    create_slot(&root, "first", "pgoutput");
    root.run("INSERT INTO booking VALUES (1)");
    let lsn = root
        .value("SELECT end_lsn FROM pg_replication_slot_advance('first', pg_current_wal_lsn())");
    root.run("INSERT INTO booking VALUES (2)");
    let copy = |arguments| format!("SELECT * FROM pg_copy_logical_replication_slot({arguments})");
    assert_eq!(other.value(&copy("'first', 'second'")), format!("second|{lsn}"));
    other.fails(&copy("'first', 'second'"), "42710");
    other.fails(&copy("'none', 'third'"), "42704");
    other.fails(&copy("'first', 'third', true"), "0A000");
    other.run(&copy("'second', 'warehouse', false, 'test_decoding'"));
    root.run("SELECT pg_drop_replication_slot('first'), pg_drop_replication_slot('second')");
    assert_eq!(take_changes(&root), [insert_of(2)]);
}

#[test]
fn a_new_slot_does_not_wait_for_a_command_that_waits_for_readers() {
    let group = Group::start(1);
    group.run(&format!("{BOOKING}; CREATE INDEX by_buyer ON booking (buyer)"));
    let (reader, dropper, watcher) = (group.superuser(1), group.session(1), group.superuser(1));
    reader.run("BEGIN; TABLE booking");
    let dropping = dropper.send("DROP INDEX CONCURRENTLY by_buyer");
    let waits = "SELECT FROM pg_locks, interlock.jobs WHERE NOT granted";
    wait_until("it waits for the reader", || !watcher.run(waits).is_empty());
    create_slot(&watcher, "warehouse", "test_decoding");
    assert!(!dropping.is_answered());
    reader.run("COMMIT");
    dropping.wait().unwrap();
}

#[test]
fn a_consumer_makes_its_temporary_slot_again_through_another_member() {
    let group = Group::start(2);
    for member in [1, 2, 1, 2] {
        let create = "CREATE_REPLICATION_SLOT warehouse TEMPORARY LOGICAL test_decoding";
        let replies = Consumer::connect(&group, member).0.query(create);
        assert!(replies.contains("C:CREATE_REPLICATION_SLOT"), "{replies}");
    }
}

#[test]
fn a_default_that_is_too_deep_to_print_fails_no_commit() {
    let group = Group::start(1);
    create_slot(&group.superuser(1), "warehouse", "test_decoding");
    group.run(&format!("{BOOKING}; CREATE TABLE fee (n int DEFAULT 0{})", " + 1".repeat(7000)));
    group.run("INSERT INTO fee VALUES (1)");
    assert_eq!(take_changes(&group.superuser(1)), ["table public.fee: INSERT: n[integer]:1"]);
}
