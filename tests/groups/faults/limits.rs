//! The four cases in which a member or a group waits by design: docs/limits.md#when-writes-stop.

use interlock_tests::{Group, State, Stopped, eventually, optimistic_groups, wait_until};

use super::state_transfer::{CRAWL, outrun_the_log, set, transfer_under_way};
use super::voiding::FAILS;

#[test]
fn one_dead_server_keeps_sales_stopped_after_a_power_cut() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (seat int PRIMARY KEY)");
    group.assert_identical();
    group.members().into_iter().for_each(|id| group.cut_power(id));
    [1, 2].into_iter().for_each(|id| group.restart(id));
    assert!(!group.is_online_before_saying(1, "all members (no word from 3)"));

    group.restart(3);
    eventually(|| {
        group.try_session(1)?.try_run("INSERT INTO booking VALUES (1) ON CONFLICT DO NOTHING")
    });
}

#[test]
fn a_majority_sells_nothing_while_one_of_it_fetches_the_database() {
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
    assert!(!has_sold, "a commit was acknowledged with a database on only one member");
}

#[test]
fn sales_wait_after_a_commit_that_nobody_can_apply_while_a_member_is_dead() {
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
    assert!(!has_sold, "the group went past a commit that the dead member may have shown");
}

/// A backend that is stopped stands for one that computes, and does not look for interrupts.
#[test]
fn a_member_steps_aside_while_a_statement_that_ignores_interrupts_holds_a_row() {
    optimistic_groups();
    let group = Group::start(3);
    group.run("CREATE TABLE seat AS SELECT 0 buyer");
    let sick = group.follower();
    let holder = group.synchronized(sick);
    let _busy = Stopped::new([
        holder.process_id("BEGIN; UPDATE seat SET buyer = 1 RETURNING pg_backend_pid()")
    ]);
    let other = group.others(&[sick])[0];
    eventually(|| group.try_session(other)?.try_run("UPDATE seat SET buyer = 2"));
    let applied = group.status(other).applied;
    let is_out = || group.log(sick).contains("now lagging");
    wait_until("it steps aside, or goes on", || is_out() || group.status(sick).applied >= applied);
    assert!(is_out());
    eventually(|| group.try_session(other)?.try_run("UPDATE seat SET buyer = 3"));
}
