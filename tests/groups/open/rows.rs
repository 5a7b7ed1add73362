//! Open bugs: rivals for rows.

use interlock_tests::{Group, expect_open};

use crate::transactions::bulk::{COARSE, SMALL};

/// PostgreSQL at READ COMMITTED stores both bookings.
#[test]
fn a_deferred_trigger_that_is_a_rows_second_writer_fails_the_commit() {
    let group = Group::start(1);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0);
         CREATE TABLE booking (id int PRIMARY KEY);
         CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS
             'BEGIN UPDATE train SET sold = sold + 1; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER count_sale AFTER INSERT ON booking INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION count_sale()",
    );
    let ann = group.session(1);
    ann.run("BEGIN; INSERT INTO booking VALUES (1)");
    group.run("INSERT INTO booking VALUES (2)");
    let has_lost = ann.try_run("COMMIT").is_err_and(|it| it.code == "40001");
    expect_open("deferred-trigger-fails-a-commit", has_lost);
}

#[test]
fn a_very_large_load_holds_up_the_sale_of_another_row() {
    let group = Group::start_with(1, SMALL);
    group.run("CREATE TABLE seat (id int PRIMARY KEY)");
    let [loader, seller] = [1, 1].map(|id| group.session(id));
    loader.run(&format!("BEGIN; INSERT INTO seat SELECT generate_series(1, {COARSE})"));
    let sale = seller.try_run("SET lock_timeout = '1s'; INSERT INTO seat VALUES (0)");
    expect_open("very-large-load-holds-up-its-table", sale.is_err_and(|it| it.code == "55P03"));
}

#[test]
fn a_bulk_statement_waits_for_a_holder_that_leaves_its_lane() {
    use crate::transactions::lane_answers::delete_past_a_holder_that_leaves_its_lane as delete;
    // One that has not got its table within a second goes on row by row, and passes nobody.
    expect_open("bulk-statement-loses-to-a-lanes-holder", (0..10).any(|_| delete().is_err()));
}
