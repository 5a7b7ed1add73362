//! The feed has every write of a commit, each with an address of its own.

use interlock_tests::{Group, Raw, wait_until};

use super::{BOOKING, Consumer, create_slot, insert_of, take_changes};
use crate::transactions::lane::{lane_statements, run, start_with};

#[test]
fn each_change_of_a_large_commit_has_an_address_of_its_own() {
    let group = Group::start(2);
    let (writer, reader) = (group.superuser(1), group.superuser(2));
    writer.run(BOOKING);
    create_slot(&writer, "warehouse", "test_decoding");
    // The first comes in pieces. The second is small enough for its write set.
    writer.run("INSERT INTO booking SELECT generate_series(1, 70000)");
    writer.run("CREATE TABLE blank AS SELECT NULL::int FROM generate_series(1, 140000)");
    writer.run("INSERT INTO booking VALUES (0)");
    let changes = "pg_logical_slot_peek_changes('warehouse', NULL, NULL) WITH ORDINALITY c(lsn, xid, data, n)";
    let summary = format!(
        "SELECT count(*) FILTER (WHERE lsn > before), count(*) FILTER (WHERE lsn < before), sum(lsn - '0/0')
         FROM (SELECT lsn, lag(lsn, 1, '0/0') OVER (ORDER BY n) AS before FROM {changes}) _"
    );
    // A commit's beginning shares the address of its first change.
    assert!(reader.value(&summary).starts_with("210004|0|"), "{}", reader.value(&summary));
    assert_eq!(writer.value(&summary), reader.value(&summary));

    let early = reader.number(&format!("SELECT (lsn - '0/0')::int8 FROM {changes} WHERE n = 9"));
    let mut consumer = Consumer::connect(&group, 2).start_at(early as u64);
    assert_eq!(consumer.transaction().0.len(), 70000);
}

#[test]
fn a_transaction_that_was_open_when_the_first_slot_was_made_comes_whole() {
    let group = Group::start(2);
    let (writer, root) = (group.superuser(1), group.superuser(2));
    writer.run(BOOKING);
    writer.run("BEGIN; INSERT INTO booking VALUES (1); DELETE FROM booking");
    create_slot(&root, "warehouse", "test_decoding");
    group.synchronized(1).run("SELECT 1");
    writer.run("COMMIT");
    assert_eq!(take_changes(&root), [&insert_of(1), "table public.booking: DELETE: id[integer]:1"]);
}

/// A schema change has the rows before it encoded.
#[test]
fn rows_that_were_encoded_without_their_history_lose_to_the_first_slot() {
    let group = Group::start(2);
    let (writer, root) = (group.superuser(1), group.superuser(2));
    writer.run(BOOKING);
    let work = "BEGIN; INSERT INTO booking VALUES (1); DELETE FROM booking; CREATE TABLE other ()";
    writer.run(work);
    create_slot(&root, "warehouse", "test_decoding");
    writer.fails("COMMIT", "40001");

    writer.run(work);
    create_slot(&root, "second", "test_decoding");
    writer.run("COMMIT");
    assert_eq!(take_changes(&root).len(), 2);
}

#[test]
fn a_slot_that_is_made_under_load_has_every_event_of_an_outbox() {
    let group = Group::start(2);
    let root = group.superuser(2);
    root.run(&format!("{BOOKING}; CREATE TABLE outbox (id int PRIMARY KEY); CREATE TABLE stop ()"));
    std::thread::scope(|scope| {
        let writer = group.superuser(1);
        scope.spawn(move || {
            for id in (1..).take_while(|_| writer.run("TABLE stop").is_empty()) {
                writer.run(&format!(
                    "INSERT INTO booking VALUES ({id}); INSERT INTO outbox VALUES ({id}); DELETE FROM outbox"
                ));
            }
        });
        let wait_for_sales = || {
            let sold = || root.number("SELECT count(*) FROM booking");
            let before = sold();
            wait_until("more are sold", || sold() > before + 5);
        };
        wait_for_sales();
        create_slot(&root, "warehouse", "test_decoding");
        wait_for_sales();
        root.run("INSERT INTO stop DEFAULT VALUES");
    });
    let changes = take_changes(&root);
    let count = |what| changes.iter().filter(|it| it.contains(what)).count();
    assert!(count("booking: INSERT") >= 5);
    assert_eq!(count("outbox: INSERT"), count("booking: INSERT"));
}

/// Rows that alternate between two tables form no runs.
#[test]
fn a_large_scattered_commit_keeps_its_order_or_loses_to_the_first_slot() {
    let group = Group::start(1);
    let (writer, root) = (group.superuser(1), group.superuser(1));
    writer.run(
        "CREATE TABLE trip (day int) PARTITION BY LIST ((day % 2));
         CREATE TABLE even PARTITION OF trip FOR VALUES IN (0); CREATE TABLE odd PARTITION OF trip DEFAULT",
    );
    let load = "BEGIN; INSERT INTO trip SELECT generate_series(1, 70000)";
    writer.run(load);
    create_slot(&root, "warehouse", "test_decoding");
    writer.fails("COMMIT", "40001");
    writer.run(&format!("{load}; COMMIT"));
    let in_place = "SELECT count(*) FROM pg_logical_slot_get_changes('warehouse', NULL, NULL)
                    WITH ORDINALITY c(lsn, xid, data, n) WHERE data LIKE '%:' || n - 1";
    assert_eq!(root.number(in_place), 70000);
}

#[test]
fn a_row_that_names_a_dropped_table_can_be_updated_while_there_is_a_slot() {
    let group = Group::start(1);
    let root = group.superuser(1);
    root.run("CREATE TABLE gone (); CREATE TABLE watched (name regclass, level int)");
    root.run("INSERT INTO watched VALUES ('gone', 1)");
    root.run("DROP TABLE gone");
    create_slot(&root, "warehouse", "test_decoding");
    root.run("UPDATE watched SET level = 2");
    assert_eq!(
        take_changes(&root),
        ["table public.watched: UPDATE: name[regclass]:'-' level[integer]:2"]
    );
}

/// Begins a block, and runs these statements in a lane. That may turn any away, so this tries until it has not.
fn begin_in_lane(group: &Group, client: &mut Raw, statements: &[&str]) {
    wait_until("they all run in the lane", || {
        let before = lane_statements(group);
        client.query("BEGIN");
        statements.iter().for_each(|sql| assert!(!run(client, sql).contains("E:"), "{sql}"));
        let have_run = lane_statements(group) - before == statements.len() as u64;
        if !have_run {
            client.query("ROLLBACK");
        }
        have_run
    });
}

#[test]
fn a_lane_tells_its_writes_in_their_order_across_tables() {
    let group = start_with(&["clients.shared_lane=true", "clients.force_lanes=true"]);
    let (root, mut client) = (group.superuser(1), Raw::connect(&group.url(1)));
    group.run(BOOKING);
    create_slot(&root, "warehouse", "test_decoding");
    let sale = [
        "INSERT INTO booking VALUES (1)",
        "UPDATE seat SET buyer = 'Ann' WHERE id = 1",
        "DELETE FROM booking WHERE id = 1",
        "UPDATE seat SET id = 0 WHERE id = 1",
    ];
    begin_in_lane(&group, &mut client, &sale);
    assert_eq!(client.query("COMMIT"), "C:COMMIT, Z:I");
    let changes = [
        &insert_of(1),
        "table public.seat: UPDATE: id[integer]:1 buyer[text]:'Ann'",
        "table public.booking: DELETE: id[integer]:1",
        "table public.seat: UPDATE: old-key: id[integer]:1 new-tuple: id[integer]:0 buyer[text]:'Ann'",
    ];
    assert_eq!(take_changes(&root), changes);
}

#[test]
fn a_transaction_that_was_open_in_a_lane_when_the_first_slot_was_made_comes_whole() {
    let group = start_with(&["clients.shared_lane=true", "clients.force_lanes=true"]);
    group.run(BOOKING);
    let [mut simple, mut extended] = [(); 2].map(|()| Raw::connect(&group.url(1)));
    begin_in_lane(&group, &mut simple, &["INSERT INTO booking VALUES (1)"]);
    begin_in_lane(&group, &mut extended, &["INSERT INTO booking VALUES (2)"]);
    let root = group.superuser(1);
    create_slot(&root, "warehouse", "test_decoding");
    assert_eq!(simple.query("COMMIT"), "C:COMMIT, Z:I");
    assert!(run(&mut extended, "COMMIT").ends_with("C:COMMIT, Z:I"));
    assert_eq!(take_changes(&root), [1, 2].map(insert_of));
}
