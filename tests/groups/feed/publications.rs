//! A commit is described as of its own position, whatever happens to publications before and after it.

use interlock_tests::{Group, Session, wait_until};

use super::{BOOKING, create_slot};

/// Counts the inserts that the slot `copy` has for these publications.
fn inserts(publications: &str) -> String {
    format!(
        "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('copy', NULL, NULL,
            'proto_version', '1', 'publication_names', '{publications}') WHERE get_byte(data, 0) = ascii('I')"
    )
}

fn publish(group: &Group) -> Session {
    let root = group.superuser(1);
    root.run(&format!("{BOOKING}; CREATE TABLE fare (id int PRIMARY KEY, rule jsonb)"));
    root.run("CREATE PUBLICATION sales FOR TABLE booking");
    create_slot(&root, "copy", "pgoutput");
    root
}

#[test]
fn a_renamed_publication_keeps_its_commits() {
    let group = Group::start(2);
    let root = publish(&group);
    root.run("INSERT INTO booking VALUES (1)");
    root.run("ALTER PUBLICATION sales RENAME TO bookings");
    assert_eq!(root.number(&inserts("sales")), 1);
    root.run("INSERT INTO booking VALUES (2)");
    for id in group.members() {
        group.superuser(id).fails(&inserts("sales"), "42704");
        assert_eq!(group.superuser(id).number(&inserts("bookings")), 2);
    }
}

#[test]
fn a_publication_that_is_younger_than_the_backlog_does_not_pass_over_it() {
    let group = Group::start(1);
    let root = publish(&group);
    root.fails(&inserts("misspelt"), "42704");
    root.run("INSERT INTO booking VALUES (1)");
    root.run("CREATE PUBLICATION fares FOR TABLE fare, booking");
    root.run("INSERT INTO fare VALUES (1)");
    root.fails(&inserts("fares"), "42704");
    assert_eq!(root.number(&inserts("sales,fares")), 2);
    // It would have had none of the backlog.
    root.run("CREATE TABLE pass (id int); CREATE PUBLICATION passes FOR TABLE pass");
    root.run("INSERT INTO pass VALUES (1)");
    assert_eq!(root.number(&inserts("passes")), 1);
}

/// A reader holds up the load's trial on member 2, while member 1 has finished its own.
#[test]
fn all_members_agree_on_a_job_beside_which_a_publication_changes() {
    let group = Group::start(2);
    group.lose_table_locks();
    let root = publish(&group);
    root.run("CREATE TABLE staging ()");
    let changes = [
        ("ALTER PUBLICATION sales ADD TABLE fare", "fare"),
        ("ALTER PUBLICATION sales SET TABLE fare WHERE (id < 0)", "fare"),
        ("ALTER PUBLICATION sales SET TABLE booking", "booking"),
        ("ALTER PUBLICATION sales SET (publish = 'delete')", "booking"),
    ];
    let (reader, loader, watcher) = (group.session(2), group.superuser(1), group.superuser(1));
    root.run("GRANT SELECT ON staging TO PUBLIC");
    for (id, (change, table)) in (1..).zip(changes) {
        reader.run("BEGIN; TABLE staging");
        let load = loader.send(&format!(
            "ALTER TABLE staging ADD more_{id} int; INSERT INTO {table} VALUES ({id})"
        ));
        wait_until("the job is open", || !watcher.run("TABLE interlock.jobs").is_empty());
        let turned_away = || group.status(1).replication.unwrap().tally.fenced;
        let before = turned_away();
        let changing = root.send(change);
        wait_until("the log has met the change", || {
            changing.is_answered() || turned_away() > before
        });
        reader.run("COMMIT");
        load.wait().unwrap();
        changing.wait().unwrap();
        let counts = [1, 2].map(|id| group.superuser(id).number(&inserts("sales")));
        assert_eq!(counts[0], counts[1], "{change}");
    }
}

#[test]
fn a_job_in_a_partition_takes_turns_with_a_new_name_of_its_root() {
    let group = Group::start(2);
    group.lose_table_locks();
    let root = publish(&group);
    root.run(
        "CREATE TABLE staging (); GRANT SELECT ON staging TO PUBLIC; CREATE SCHEMA open;
         CREATE TABLE seat (id int PRIMARY KEY) PARTITION BY RANGE (id);
         CREATE TABLE part PARTITION OF seat DEFAULT; CREATE TABLE day_0 (id int) PARTITION BY RANGE (id);
         CREATE PUBLICATION seats FOR TABLES IN SCHEMA open WITH (publish_via_partition_root)",
    );
    let changes = [
        "ALTER TABLE seat SET SCHEMA open",
        "ALTER TABLE open.seat RENAME TO place",
        "ALTER SCHEMA open RENAME TO sales",
    ];
    let (reader, loader, watcher) = (group.session(2), group.superuser(1), group.superuser(1));
    for (id, change) in (1..).zip(changes) {
        reader.run("BEGIN; TABLE staging");
        let load = loader.send(&format!(
            "ALTER TABLE staging ADD more_{id} int; INSERT INTO part VALUES ({id})"
        ));
        wait_until("the job is open", || !watcher.run("TABLE interlock.jobs").is_empty());
        root.run(&format!("ALTER TABLE day_{} RENAME TO day_{id}", id - 1));
        let turned_away = || group.status(1).replication.unwrap().tally.fenced;
        let before = turned_away();
        let changing = root.send(change);
        wait_until(&format!("{change} has met the job"), || {
            let waits =
                "SELECT FROM interlock.locks WHERE NOT granted AND mode = 'ACCESS EXCLUSIVE'";
            let is_of_schema = change.starts_with("ALTER SCHEMA");
            changing.is_answered()
                || turned_away() > before
                || is_of_schema && !watcher.run(waits).is_empty()
        });
        assert!(!changing.is_answered(), "{change}");
        reader.run("COMMIT");
        load.wait().unwrap();
        changing.wait().unwrap();
    }
    // The first load came before the table was published, and belongs in a subscriber's copy.
    assert_eq!([1, 2].map(|id| group.superuser(id).number(&inserts("seats"))), [2, 2]);
}

#[test]
fn a_row_that_cannot_be_sent_stops_only_those_who_would_get_it() {
    let group = Group::start(1);
    let root = publish(&group);
    root.run("CREATE PUBLICATION fares FOR TABLE fare");
    root.run("INSERT INTO fare SELECT 1, jsonb_agg(1e131000) FROM generate_series(1, 4200)");
    root.run("INSERT INTO booking VALUES (1)");
    assert_eq!(root.number(&inserts("sales")), 1);
    root.fails(&inserts("fares"), "54000");
}

#[test]
fn a_delete_without_its_old_row_does_not_commit_into_a_publication_that_has_come_since() {
    let group = Group::start(2);
    let root = publish(&group);
    root.run("CREATE TABLE hold AS SELECT generate_series(1, 2) AS seat; CREATE TABLE note AS TABLE hold");
    let (published, other) = (group.superuser(2), group.superuser(2));
    published.run("BEGIN; DELETE FROM hold WHERE seat = 1");
    // A message has the writes before it encoded at once.
    let tell = "SELECT pg_logical_emit_message(true, 'told', '')";
    let early = group.superuser(2);
    early.run(&format!("BEGIN; DELETE FROM hold WHERE seat = 2; {tell}"));
    other.run(&format!("BEGIN; DELETE FROM note; {tell}"));
    root.run("CREATE PUBLICATION holds FOR TABLE hold");
    assert_eq!(group.superuser(2).number("SELECT count(*) FROM pg_publication"), 2);
    published.fails("COMMIT", "55000");
    early.fails("COMMIT", "40001");
    other.run("COMMIT");
}
