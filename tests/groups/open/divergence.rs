//! Open bugs: divergence.

use interlock_tests::{Group, eventually, expect_open};

#[test]
fn a_range_is_reserved_through_a_member_that_is_behind() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number");
    let behind = group.follower();
    let draw = "SELECT max(nextval('number')) FROM generate_series(1, 40)";
    // It takes a lease that has values left, and a connection that lasts. No round is sure of those.
    let shows = (0..20).any(|_| {
        let (loader, seller) = (group.session(behind), group.session(group.others(&[behind])[0]));
        loader.run(draw);
        loader.run("BEGIN; SET LOCAL statement_timeout = '5s'; SELECT");
        group.partition(&[behind]);
        let sold = eventually(|| seller.try_run(draw));
        let first = loader.try_run("SELECT nextval('number')");
        group.heal();
        group.wait_online(&group.members());
        let number = |rows: &[String]| rows[0].parse::<i64>().unwrap();
        let reserve = |first: i64| {
            loader.try_run("ROLLBACK; SET interlock.consistency = synchronized")?;
            loader.try_run(&format!("SELECT setval('number', {first} + 100000)"))
        };
        first.is_ok_and(|first| reserve(number(&first)).is_ok() && number(&first) <= number(&sold))
    });
    expect_open("range-reserved-through-a-member-that-is-behind", shows);
}
