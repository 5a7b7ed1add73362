//! Open bugs: divergence.

use interlock_tests::{Group, expect_open, wait_until};

use crate::rights::paths::{BOOKING, sell_during};

#[test]
fn a_range_is_reserved_through_another_member_than_drew_its_first_value() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let draw = "SELECT max(nextval('number')) FROM generate_series(1, 40)";
    let mut first = 0;
    wait_until("the loader's value is overtaken", || {
        loader.run(draw);
        let sold = seller.number(draw);
        first = loader.number("SELECT nextval('number')");
        first < sold
    });
    let reserved =
        group.synchronized(3).try_run(&format!("SELECT setval('number', {first} + 1000)"));
    expect_open("range-reserved-through-two-connections", reserved.is_ok());
}

/// The statement is held in its second reading of the table, after which it would drop the index.
#[test]
fn an_index_that_a_member_has_built_by_its_own_path_is_not_used() {
    let group = Group::start(1);
    group.run(BOOKING);
    let [changer, keeper, reader] = [1; 3].map(|id| group.synchronized(id));
    keeper.run("BEGIN; TABLE gate_sold");
    let create = "CREATE INDEX CONCURRENTLY sold ON booking (seat) WHERE is_sold(state)";
    let _created = sell_during(&group, &changer, create);
    let is_valid = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('sold')";
    wait_until("the member has built it", || reader.run(is_valid) == ["t"]);
    reader.run("SET search_path = public, extensions; SET enable_seqscan = off");
    let sold = reader.run("SELECT seat FROM booking WHERE is_sold(state)");
    expect_open("member-builds-an-index-by-its-own-path", sold.is_empty());
}
