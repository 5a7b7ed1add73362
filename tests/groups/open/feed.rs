//! Open bugs: the change feed.

use interlock_tests::requests::query;
use interlock_tests::{Group, Mode, Raw, Session, expect_open};

use crate::transactions::row_locks::blocked;

const BOOKING: &str = "CREATE TABLE booking (id int PRIMARY KEY)";

fn create_slot(session: &Session, plugin: &str) {
    session.run(&format!("SELECT pg_create_logical_replication_slot('copy', '{plugin}')"));
}

#[test]
fn a_superuser_gets_a_snapshot_beside_a_slot() {
    let group = Group::start(1);
    let consumer = group.superuser(1);
    create_slot(&consumer, "test_decoding");
    let answer = consumer.try_run("SELECT pg_current_snapshot()");
    expect_open("feed-ids-do-not-fit-snapshots", answer.is_err_and(|it| it.code == "0A000"));
}

#[test]
fn a_sale_after_any_roles_snapshot_has_an_id_in_the_feed_that_the_snapshot_lacks() {
    let group = Group::start(1);
    let (consumer, copier) = (group.superuser(1), group.session(1));
    consumer.run(BOOKING);
    create_slot(&consumer, "test_decoding");
    let oldest_unseen = copier.number("SELECT pg_snapshot_xmin(pg_current_snapshot())");
    consumer.run("INSERT INTO booking VALUES (1)");
    let sale = consumer.number(
        "SELECT xid FROM pg_logical_slot_get_changes('copy', NULL, NULL) WHERE data ^@ 'table'",
    );
    expect_open("feed-ids-do-not-fit-snapshots", sale < oldest_unseen);
}

#[test]
fn a_row_filter_on_a_regclass_outlasts_a_rename() {
    let group = Group::start(1);
    let root = group.superuser(1);
    root.run(
        "CREATE TABLE booking (); CREATE TABLE meal (); CREATE TABLE audit (about regclass);
         CREATE PUBLICATION sales FOR TABLE audit WHERE (about = 'booking'::regclass)
             WITH (publish = 'insert')",
    );
    create_slot(&root, "pgoutput");
    let read = "SELECT FROM pg_logical_slot_peek_binary_changes(
                    'copy', NULL, NULL, 'proto_version', '1', 'publication_names', 'sales')";
    root.run("INSERT INTO audit VALUES ('booking'), ('meal')");
    assert!(!root.run(read).is_empty());
    root.run("ALTER TABLE meal RENAME TO menu");
    expect_open("feed-stops-a-subscriber", root.try_run(read).is_err_and(|it| it.code == "42P01"));
}

#[test]
fn a_subscriber_in_latin1_gets_a_stream() {
    let group = Group::start(1);
    create_slot(&group.superuser(1), "test_decoding");
    let options = [("replication", "database"), ("client_encoding", "LATIN1")];
    let mut subscriber = Raw::try_connect(&group.superuser_url(1), &options).unwrap();
    subscriber.send(&[query("START_REPLICATION SLOT copy LOGICAL 0/0")]);
    expect_open("feed-stops-a-subscriber", subscriber.reply() == "E:0A000");
}

#[test]
fn the_first_slot_fails_no_commit() {
    let group = Group::in_mode(Mode::Default, 1);
    let writer = group.session(1);
    writer.run(BOOKING);
    writer.run("BEGIN; INSERT INTO booking VALUES (1); DELETE FROM booking; CREATE TABLE other ()");
    create_slot(&group.superuser(1), "test_decoding");
    expect_open(
        "feed-fails-a-commit",
        writer.try_run("COMMIT").is_err_and(|it| it.code == "40001"),
    );
}

#[test]
fn a_new_partition_commits_beside_a_sale_under_a_row_filter() {
    let group = Group::in_mode(Mode::Default, 2);
    let [migration, seller] = [1, 2].map(|id| group.superuser(id));
    migration.run(
        "CREATE TABLE booking (id int PRIMARY KEY) PARTITION BY LIST (id);
         CREATE TABLE today PARTITION OF booking FOR VALUES IN (0, 1);
         CREATE PUBLICATION sales FOR TABLE booking WHERE (id > 0) WITH (publish_via_partition_root);
         GRANT SELECT ON today TO PUBLIC",
    );
    create_slot(&migration, "pgoutput");
    seller.run("INSERT INTO today VALUES (0)");
    // After a schema change, the appliers describe the partition again.
    migration.run("CREATE TABLE unrelated ()");
    migration.run("BEGIN; CREATE TABLE tomorrow PARTITION OF booking FOR VALUES IN (2)");
    seller.run("INSERT INTO today VALUES (1)");
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM today"), 2);
    let answer = migration.try_run("COMMIT");
    expect_open("feed-fails-a-commit", answer.is_err_and(|it| it.code == "40001"));
}

#[test]
fn a_consumer_of_two_publications_skips_no_sale_while_one_is_made_again() {
    let group = Group::start(1);
    let root = group.superuser(1);
    let publish = "CREATE PUBLICATION sales FOR TABLE booking";
    root.run(&format!("{BOOKING}; CREATE PUBLICATION fares; {publish}"));
    create_slot(&root, "pgoutput");
    let steps = ["DROP PUBLICATION sales", "INSERT INTO booking VALUES (1)", publish];
    steps.iter().chain(&["INSERT INTO booking VALUES (2)"]).for_each(|sql| _ = root.run(sql));
    let inserts = root.try_run(
        "SELECT FROM pg_logical_slot_peek_binary_changes('copy', NULL, NULL,
             'proto_version', '1', 'publication_names', 'fares,sales') WHERE get_byte(data, 0) = ascii('I')",
    );
    expect_open("second-publication-hides-a-gap", inserts.is_ok_and(|it| it.len() == 1));
}

#[test]
fn a_procedure_that_commits_as_it_goes_gets_every_change_of_its_slot_beside_a_sale() {
    let group = Group::in_mode(Mode::Default, 1);
    let (job, kiosk) = (group.superuser(1), group.superuser(1));
    job.run(&format!(
        "{BOOKING}; CREATE TABLE total (id int PRIMARY KEY, counted int, visits int);
         INSERT INTO total VALUES (1, 0, 0), (2, 0, 0);
         CREATE PROCEDURE count_sales() LANGUAGE plpgsql AS $$
         DECLARE sale int;
         BEGIN
             FOR sale IN SELECT substring(data FROM '\\d+') FROM pg_logical_slot_get_changes('copy', NULL, NULL)
                         WHERE data ^@ 'table public.booking' LOOP
                 UPDATE total SET counted = counted + 1 WHERE id = sale;
                 COMMIT;
             END LOOP;
         END $$"
    ));
    create_slot(&job, "test_decoding");
    kiosk.run("INSERT INTO booking VALUES (1), (2)");
    kiosk.run("BEGIN; UPDATE total SET visits = 1 WHERE id = 2");
    let call = blocked(&group, &job, "CALL count_sales()");
    kiosk.run("COMMIT");
    if call.wait().is_err() {
        job.run("CALL count_sales()");
    }
    let counted = job.number("SELECT sum(counted) FROM total");
    expect_open("procedure-loses-the-rest-of-its-slots-changes", counted < 2);
}
