//! Open bugs: divergence.

use interlock_tests::{Group, expect_open};

#[test]
fn a_range_is_reserved_under_a_lock_that_another_connection_holds() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number");
    let (holder, loader, seller) = (group.session(1), group.synchronized(1), group.synchronized(2));
    let draw = "SELECT max(nextval('number')) FROM generate_series(1, 40)";
    // It takes a lease that has values left and is less than a second old, which no round is sure of.
    let shows = (0..200).any(|_| {
        loader.run(draw);
        let sold = seller.number(draw);
        holder.run("SELECT pg_advisory_lock(1)");
        let first = loader.number("SELECT nextval('number')");
        let reserved = loader.try_run(&format!("SELECT setval('number', {first} + 100000)"));
        holder.run("SELECT pg_advisory_unlock(1)");
        reserved.is_ok() && first <= sold
    });
    expect_open("range-reserved-under-another-connections-lock", shows);
}
