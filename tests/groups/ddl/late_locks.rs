//! A transaction does not lose to a change that had ended by the time that it got its table's lock.

use interlock_tests::{Group, Raw, Session, requests};

use crate::transactions::row_locks::blocked;

fn start() -> (Group, Session, Session) {
    let group = Group::start(2);
    group.run(
        "CREATE DOMAIN pence AS int; CREATE TABLE sale (id int, paid pence) PARTITION BY LIST (id);
         CREATE TABLE north PARTITION OF sale DEFAULT PARTITION BY LIST (id);
         CREATE TABLE early PARTITION OF north DEFAULT;
         CREATE TABLE price (id int PRIMARY KEY); INSERT INTO price VALUES (1);
         CREATE TABLE note (n int);
         CREATE FUNCTION fare() RETURNS int STABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN (SELECT id FROM price); END'",
    );
    let [seller, owner] = [1, 2].map(|id| group.session(id));
    (group, seller, owner)
}

const BEGIN: &str = "BEGIN; INSERT INTO note VALUES (1)";

#[test]
fn a_statement_that_waits_for_a_table_after_it_has_its_snapshot_commits() {
    let (group, seller, owner) = start();
    seller.run("PREPARE look AS SELECT id FROM price");
    let sale = "INSERT INTO sale VALUES (1, 1)";
    for (change, statement) in [
        ("CREATE INDEX ON early (paid)", sale),
        ("LOCK ONLY north", sale),
        ("ALTER DOMAIN pence ADD CHECK (VALUE > 0)", "SELECT FROM sale FOR UPDATE"),
        ("ALTER TABLE price ADD remark text", "INSERT INTO note SELECT fare()"),
        ("LOCK price", "EXECUTE look"),
    ] {
        seller.run(BEGIN);
        owner.run(&format!("BEGIN; {change}"));
        let pending = blocked(&group, &seller, statement);
        owner.run("COMMIT");
        pending.wait().expect(change);
        seller.try_run("COMMIT").expect(change);
    }
    group.assert_identical();
}

#[test]
fn so_does_the_first_after_its_member_has_restarted() {
    let (group, ..) = start();
    group.stop(1);
    group.restart(1);
    group.wait_online(&[1, 2]);
    let [seller, owner] = [1, 2].map(|id| group.session(id));
    owner.run("BEGIN; CREATE INDEX ON early (paid)");
    seller.run(BEGIN);
    let sale = blocked(&group, &seller, "INSERT INTO sale VALUES (1, 1)");
    owner.run("COMMIT");
    sale.wait().unwrap();
    seller.run("COMMIT");
}

#[test]
fn a_row_that_is_routed_to_a_partition_does_not_get_past_a_new_check_of_its_domain() {
    let (group, seller, owner) = start();
    seller.run(BEGIN);
    owner.run("BEGIN; ALTER DOMAIN pence ADD CHECK (VALUE > 0)");
    let sale = blocked(&group, &seller, "INSERT INTO sale VALUES (1, 0)");
    owner.run("COMMIT");
    assert!(["23514", "40001"].contains(&&*sale.wait().unwrap_err().code));
}

#[test]
fn a_lock_that_was_taken_only_to_describe_a_statement_is_not_dated_back() {
    let (group, _, owner) = start();
    let mut seller = Raw::connect(&group.url(1));
    seller.query("SELECT pg_advisory_lock(1)");
    seller.exchange(&[requests::parse("look", "SELECT id FROM price"), requests::Sync]);
    seller.query(BEGIN);
    owner.run("BEGIN; LOCK price; COMMIT");
    seller.exchange(&[requests::describe("look"), requests::Sync]);
    assert_eq!(seller.query("COMMIT"), "C:COMMIT, Z:I");
}

#[test]
fn news_of_the_catalog_fails_no_deferred_check_of_a_table_that_has_been_altered() {
    let (group, seller, owner) = start();
    owner.run(
        "CREATE FUNCTION gate() RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN 1; END';
         -- The planner calls it.
         CREATE STATISTICS gated ON (id + gate()) FROM price;
         CREATE TABLE ticket (price int REFERENCES price INITIALLY DEFERRED)",
    );
    seller.run(&format!("{BEGIN}; INSERT INTO ticket VALUES (1)"));
    owner.run("ALTER TABLE price ADD remark text");
    owner.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
    let commit = blocked(&group, &seller, "COMMIT");
    group.session(1).run("CREATE TEMPORARY TABLE unrelated ()");
    owner.run("ROLLBACK");
    commit.wait().unwrap();
}
