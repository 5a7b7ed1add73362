//! Open bugs: divergence.

use interlock_tests::{Group, expect_open, wait_until};

#[test]
fn a_range_is_reserved_by_a_statement_that_finds_a_maximum() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number; CREATE TABLE batch AS SELECT 1000 AS size");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let draw = "SELECT max(nextval('number')) FROM generate_series(1, 40)";
    wait_until("the loader's value is overtaken", || {
        loader.run(draw);
        seller.number(draw) > loader.number("SELECT nextval('number')")
    });
    let reserve = "SELECT setval('number', currval('number') + max(size)) FROM batch";
    expect_open("range-reserved-by-a-maximum", loader.try_run(reserve).is_ok());
}

#[test]
fn a_range_is_reserved_by_restarting_its_sequence() {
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
    let reserve = format!("ALTER SEQUENCE number RESTART WITH {}", first + 1000);
    expect_open("range-reserved-by-a-maximum", loader.try_run(&reserve).is_ok());
}
