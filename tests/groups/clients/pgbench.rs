//! PostgreSQL's own benchmark, unchanged: DDL, COPY, VACUUM, a hot row and a table without a key.

use std::process::Command;
use std::thread;

use interlock_tests::{Group, run};

#[test]
fn pgbench_initializes_and_runs_through_all_members_at_once() {
    run_through_all_members(&Group::start(3), "--max-tries=100");
}

#[test]
fn with_locking_pgbench_needs_no_second_try() {
    let group = Group::start(3);
    group.run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run("ALTER DATABASE interlock SET interlock.retries = 0");
    run_through_all_members(&group, "--max-tries=1");
}

fn run_through_all_members(group: &Group, tries: &str) {
    run(Command::new("pgbench").args(["--initialize", &group.url(1)])).succeeds();

    let reports: Vec<String> = thread::scope(|scope| {
        let runs = [(1, "simple"), (2, "extended"), (3, "prepared")].map(|(id, protocol)| {
            let mut pgbench = Command::new("pgbench");
            pgbench.args(["--no-vacuum", "--client=2", "--transactions=50", tries]);
            pgbench.args(["--protocol", protocol, &group.url(id)]);
            scope.spawn(move || run(&mut pgbench).succeeds())
        });
        runs.into_iter().map(|run| run.join().unwrap()).collect()
    });
    for report in reports {
        assert!(report.contains("actually processed: 100/100"), "{report}");
    }

    let session = group.session(2);
    assert_eq!(session.number("SELECT count(*) FROM pgbench_history"), 300);
    let moved = session.number("SELECT sum(delta) FROM pgbench_history");
    assert_eq!(session.number("SELECT sum(abalance) FROM pgbench_accounts"), moved);
    assert_eq!(session.number("SELECT sum(tbalance) FROM pgbench_tellers"), moved);
    assert_eq!(session.number("SELECT sum(bbalance) FROM pgbench_branches"), moved);
    group.assert_identical();
}

/// Each transaction prepares its statements as it goes, so pre-emptions land on and between Parses.
#[test]
fn pgbench_retries_conflicts_that_strike_while_it_prepares() {
    let group = Group::start(3);
    run(Command::new("pgbench").args(["--initialize", &group.url(1)])).succeeds();
    thread::scope(|scope| {
        for id in group.members() {
            let mut pgbench = Command::new("pgbench");
            pgbench.args(["--no-vacuum", "--client=2", "--jobs=2", "--transactions=40"]);
            pgbench.args(["--connect", "--protocol=prepared", "--max-tries=100", &group.url(id)]);
            scope.spawn(move || run(&mut pgbench).succeeds());
        }
    });
    let moved = group.run("SELECT sum(delta) FROM pgbench_history");
    assert_eq!(group.run("SELECT sum(bbalance) FROM pgbench_branches"), moved);
    group.assert_identical();
}
