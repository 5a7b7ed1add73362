//! Open bugs: recovery.

use std::io::{ErrorKind, Write};
use std::process::Command;

use interlock_tests::{Group, Raw, State, eventually, expect_open, wait_until};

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

/// No query is so long that the member asks whether it fits.
#[test]
fn a_member_outlives_a_small_allocation_that_fails() {
    let group = Group::start(1);
    let clients: Vec<_> = (0..100).map(|_| Raw::connect(&group.url(1))).collect();
    let pid = format!("--pid={}", group.status(1).pid);
    assert!(Command::new("prlimit").args([&pid, "--data=1"]).status().unwrap().success());
    let half_sent = [&b"Q"[..], &1_000_000_u32.to_be_bytes(), &vec![b' '; 900_000]].concat();
    for client in &clients {
        let _ = client.socket().write_all(&half_sent);
        client.socket().set_nonblocking(true).unwrap();
    }
    let waits =
        |it: &Raw| it.socket().peek(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
    wait_until("some client is turned away", || !clients.iter().all(waits));
    expect_open("small-allocation-ends-a-member", group.log(1).contains("memory allocation of"));
}
