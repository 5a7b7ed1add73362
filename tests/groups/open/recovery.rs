//! Open bugs: recovery.

use interlock_tests::{Group, State, eventually, expect_open, wait_until};

use crate::faults::state_transfer::{CRAWL, outrun_the_log, set, transfer_under_way};
use crate::faults::voiding::FAILS;

#[test]
fn a_majority_sells_while_one_of_it_fetches_the_database() {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run("CREATE TABLE bulk (filler text)");
    group.stop(3);
    outrun_the_log(&group, &[1, 2]);
    set(&group, 3, CRAWL);
    group.restart(3);
    let donor = transfer_under_way(&group, 3).donor.0;
    group.kill(3 - donor);

    let mut has_sold = false;
    wait_until("it sells, or waits for the transfer", || {
        let sale =
            group.try_session(donor).and_then(|it| it.try_run("INSERT INTO bulk VALUES ('')"));
        has_sold = sale.is_ok();
        let waits = |id| group.status(id).reason.is_some_and(|it| it.contains("with a database"));
        has_sold || waits(donor) || waits(3)
    });
    assert_ne!(group.state(3), Some(State::Online));
    expect_open("majority-waits-for-a-transfer", !has_sold);
}

#[test]
fn sales_go_on_after_a_commit_that_nobody_can_apply_while_a_member_is_dead() {
    let group = Group::start_with(3, &[FAILS]);
    group.run("CREATE TABLE seat (id int); CREATE TABLE poison (n int)");
    group.wait_online(&group.members());
    group.kill(3);
    let run = |sql| group.try_session(1)?.try_run(sql);
    eventually(|| run("INSERT INTO seat VALUES (1)"));

    let stuck = || group.status(1).replication?.stuck;
    let waits = || stuck().is_some_and(|it| it.reported.len() == 2 && !it.awaited.is_empty());
    let mut is_voided = false;
    wait_until("it is voided, or the dead member is waited for", || {
        is_voided = run("INSERT INTO poison VALUES (1)").is_err_and(|it| it.code == "58000");
        is_voided || waits()
    });
    let has_sold = is_voided || run("INSERT INTO seat VALUES (2)").is_ok();
    expect_open("failing-commit-waits-for-a-dead-member", !has_sold);
}
