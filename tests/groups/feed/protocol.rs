//! Replication connections, and their commands.

use interlock_tests::requests::query;
use interlock_tests::{Group, Raw, Session, wait_until};

use super::{BOOKING, Consumer, create_slot, insert_of, wait_for_slot};

const REPLICATION: (&str, &str) = ("replication", "database");

#[test]
fn only_roles_with_replication_read_the_feed() {
    let group = Group::start(1);
    let root = group.superuser(1);
    group.run(BOOKING);
    create_slot(&root, "warehouse", "test_decoding");
    root.run(
        "CREATE ROLE analyst LOGIN PASSWORD 'secret' IN ROLE pg_read_all_data;
         CREATE ROLE loader LOGIN PASSWORD 'secret' REPLICATION; INSERT INTO booking VALUES (1)",
    );
    let [analyst, loader] = ["analyst", "loader"].map(|role| group.url_as(1, role, "secret"));
    assert_eq!(Raw::try_connect(&analyst, &[REPLICATION]).err().unwrap(), "E:42501");
    let analyst = Session::connect(&analyst).unwrap();
    for call in [
        "pg_create_logical_replication_slot('mine', 'pgoutput')",
        "pg_logical_slot_peek_changes('warehouse', NULL, NULL)",
        "pg_replication_slot_advance('warehouse', 'F/0')",
        "pg_drop_replication_slot('warehouse')",
        "interlock.feed_request('')",
    ] {
        analyst.fails(&format!("SELECT {call}"), "42501");
    }
    assert_eq!(analyst.number("SELECT count(*) FROM interlock.feed"), 0);

    let mut loader = Consumer(Raw::try_connect(&loader, &[REPLICATION]).unwrap());
    assert_eq!(loader.0.query("TABLE booking"), "E:42501, Z:I");
    assert_eq!(loader.start_at(0).transaction().0, [insert_of(1)]);
}

#[test]
fn a_replication_connection_changes_data_only_through_the_group() {
    let group = Group::start(2);
    group.run(&format!("{BOOKING}; CREATE SEQUENCE ticket"));
    let Consumer(mut raw) = Consumer::connect(&group, 1);
    assert_eq!(raw.query("INSERT INTO booking VALUES (1)"), "C:INSERT 0 1, Z:I");
    assert!(!raw.query("SELECT setval('ticket', 7)").contains("E:"));
    assert_eq!(raw.query("COPY booking FROM STDIN"), "E:57014, Z:I");
    let as_applier = [REPLICATION, ("options", "-c interlock.applier=on")];
    assert!(Raw::try_connect(&group.superuser_url(1), &as_applier).is_err());
    assert_eq!(group.superuser(2).value("SELECT id, nextval('ticket') > 7 FROM booking"), "1|t");

    group.superuser(1).run("CREATE ROLE loader REPLICATION LOGIN PASSWORD 'secret'");
    let mut loader =
        Raw::try_connect(&group.url_as(1, "loader", "secret"), &[REPLICATION]).unwrap();
    for write in
        ["INSERT INTO booking VALUES (2)", "DROP TABLE booking", "SELECT setval('ticket', 1)"]
    {
        assert!(loader.query(write).contains("E:42501"), "{write}");
    }
    assert_eq!(raw.query("DROP TABLE booking"), "C:DROP TABLE, Z:I");
    group.superuser(2).fails("TABLE booking", "42P01");
    group.assert_identical();
}

/// These are Debezium's, with its default settings.
#[test]
fn a_consumer_makes_its_publication_and_advances_its_slot_on_its_replication_connection() {
    let group = Group::start(2);
    let root = group.superuser(2);
    root.run(&format!("{BOOKING}; CREATE ROLE loader SUPERUSER LOGIN PASSWORD 'secret'"));
    let mut raw = Raw::try_connect(&group.url_as(1, "loader", "secret"), &[REPLICATION]).unwrap();
    for sql in [
        "BEGIN",
        "SELECT pg_is_in_recovery()",
        "SELECT puballtables FROM pg_publication WHERE pubname = 'dbz_publication'",
        "SET statement_timeout = 90000",
        "CREATE PUBLICATION dbz_publication FOR ALL TABLES",
        "COMMIT",
        "CREATE_REPLICATION_SLOT \"debezium\" LOGICAL pgoutput",
        "INSERT INTO booking VALUES (1)",
        "SELECT pg_replication_slot_advance('debezium', pg_current_wal_lsn())",
    ] {
        let replies = raw.query(sql);
        assert!(!replies.contains("E:"), "{sql}: {replies}");
    }
    assert_eq!(root.value("SELECT tablename FROM pg_publication_tables"), "booking");
    wait_for_slot(&root, "confirmed_flush_lsn = pg_current_wal_lsn()");
}

#[test]
fn a_replication_connection_counts_once_against_its_roles_limit() {
    let group = Group::start(1);
    group
        .superuser(1)
        .run("CREATE ROLE loader REPLICATION LOGIN PASSWORD 'secret' CONNECTION LIMIT 1");
    let mut raw = Raw::try_connect(&group.url_as(1, "loader", "secret"), &[REPLICATION]).unwrap();
    assert_eq!(raw.query("SELECT 1 AS one"), "T:one, D:1, C:SELECT 1, Z:I");
}

#[test]
fn a_copy_stays_at_the_snapshot_of_its_slot() {
    let group = Group::start(2);
    group.run(&format!("{BOOKING}; INSERT INTO booking VALUES (1)"));
    let Consumer(mut raw) = Consumer::connect(&group, 1);
    raw.query("BEGIN ISOLATION LEVEL REPEATABLE READ");
    raw.query("CREATE_REPLICATION_SLOT warehouse LOGICAL test_decoding (SNAPSHOT 'use')");
    group.run("INSERT INTO booking VALUES (2)");
    raw.query("LOCK booking IN ACCESS SHARE MODE");
    assert_eq!(raw.query("SELECT count(*) FROM booking"), "T:count, D:1, C:SELECT 1, Z:T");
}

#[test]
fn a_command_that_fails_leaves_the_connection_and_the_slot_usable() {
    let group = Group::start(1);
    group.run(BOOKING);
    create_slot(&group.superuser(1), "warehouse", "test_decoding");
    create_slot(&group.superuser(1), "copy", "pgoutput");
    let mut consumer = Consumer::connect(&group, 1);
    for (command, code) in [
        ("CREATE_REPLICATION_SLOT warehouse LOGICAL pgoutput", "42710"),
        ("CREATE_REPLICATION_SLOT \"Upper\" LOGICAL pgoutput", "42602"),
        ("CREATE_REPLICATION_SLOT other LOGICAL decoderbufs", "0A000"),
        ("CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'use')", "25000"),
        ("CREATE_REPLICATION_SLOT other PHYSICAL", "0A000"),
        ("BASE_BACKUP", "0A000"),
        ("DROP_REPLICATION_SLOT other", "42704"),
        ("START_REPLICATION SLOT other LOGICAL 0/0", "42704"),
        ("START_REPLICATION SLOT warehouse LOGICAL", "42601"),
        ("START_REPLICATION SLOT warehouse LOGICAL FFFF/0", "55000"),
        ("START_REPLICATION SLOT warehouse LOGICAL 0/0 (colour 'red')", "22023"),
        (
            "START_REPLICATION SLOT copy LOGICAL 0/0 (proto_version '1', publication_names 'p')",
            "42704",
        ),
        (
            "START_REPLICATION SLOT copy LOGICAL 0/0 (proto_version '1', publication_names 'p', binary 'perhaps')",
            "22023",
        ),
    ] {
        assert_eq!(consumer.0.query(command), format!("E:{code}, Z:I"), "{command}");
    }
    // A snapshot from before the slot would leave a gap.
    consumer.0.query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE booking");
    assert_eq!(
        consumer.0.query("CREATE_REPLICATION_SLOT other LOGICAL pgoutput USE_SNAPSHOT"),
        "E:25000, Z:T"
    );
    consumer.0.query("ROLLBACK");
    assert!(consumer.0.query("CREATE_REPLICATION_SLOT other LOGICAL pgoutput").starts_with("T:"));
    group.run("INSERT INTO booking VALUES (1)");
    assert_eq!(Consumer::start(&group, 1).transaction().0, [insert_of(1)]);
}

#[test]
fn an_exported_snapshot_ends_where_its_slot_begins() {
    let group = Group::start(2);
    group.run(&format!("{BOOKING}; INSERT INTO booking VALUES (1)"));
    let mut consumer = Consumer::connect(&group, 2);
    let created =
        consumer.0.query("CREATE_REPLICATION_SLOT warehouse TEMPORARY LOGICAL test_decoding");
    let snapshot = created.rsplit('|').nth(1).unwrap();
    group.run("INSERT INTO booking VALUES (2)");
    let copy = format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'; SELECT id FROM booking; COMMIT"
    );
    assert_eq!(group.session(2).run(&copy), ["1"]);
    let mut consumer = consumer.start_at(0);
    assert_eq!(consumer.transaction().0, [insert_of(2)]);

    let root = group.superuser(1);
    consumer.stop();
    assert_eq!(root.value("SELECT temporary, active FROM pg_replication_slots"), "t|t");
    drop(consumer);
    wait_until("the temporary slot is gone", || root.run("TABLE pg_replication_slots").is_empty());
}

#[test]
fn a_slot_has_one_consumer_in_the_whole_group_whom_an_operator_can_end() {
    let group = Group::start(2);
    let root = group.superuser(2);
    create_slot(&root, "warehouse", "test_decoding");
    let mut consumer = Consumer::start(&group, 1);
    let Consumer(mut rival) = Consumer::connect(&group, 2);
    assert_eq!(rival.query("START_REPLICATION SLOT warehouse LOGICAL 0/0"), "E:55006, Z:I");
    rival.send(&[query("DROP_REPLICATION_SLOT warehouse WAIT")]);
    assert_eq!(
        root.value("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots"),
        "t"
    );
    assert_eq!(consumer.ending(), "57P01");
    assert_eq!(rival.replies_through("Z"), "C:DROP_REPLICATION_SLOT, Z:I");
}

#[test]
fn a_consumer_that_falls_silent_gives_up_its_slot() {
    let group = Group::start(1);
    let root = group.superuser(1);
    create_slot(&root, "warehouse", "test_decoding");
    let impatient = [REPLICATION, ("wal_sender_timeout", "200ms")];
    let _silent =
        Consumer(Raw::try_connect(&group.superuser_url(1), &impatient).unwrap()).start_at(0);
    wait_for_slot(&root, "NOT active");
}
