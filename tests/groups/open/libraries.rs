//! Open bugs: libraries that confirm a sale which a dead member has dropped.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use interlock_tests::{eventually, expect_open};
use tokio_postgres::Config;
use tokio_postgres::config::Host;

use crate::clients::losers::box_office;
use crate::feed::moving_in::Running;

/// Kills the program's member when it says "ready". Its list of hosts has a live one too.
fn confirms_a_lost_sale(file: &str) -> bool {
    let group = box_office();
    let (victim, survivor) = (group.follower(), group.leader());
    let logins = [victim, survivor].map(|id| group.url(id).parse::<Config>().unwrap());
    let hosts = logins.each_ref().map(|login| match &login.get_hosts()[0] {
        Host::Tcp(host) => host.as_str(),
        Host::Unix(_) => panic!("not a TCP address"),
    });
    let mut python = Command::new("/usr/bin/python3");
    python
        .args(["-B", "-u"])
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("applications/losers").join(file))
        .env("PGHOST", hosts.join(","))
        .env("PGPORT", logins.each_ref().map(|it| it.get_ports()[0].to_string()).join(","))
        .env("PGDATABASE", logins[0].get_dbname().unwrap())
        .env("PGUSER", logins[0].get_user().unwrap())
        .env("PGPASSWORD", String::from_utf8_lossy(logins[0].get_password().unwrap()).as_ref());
    let mut program = Running(python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(program.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().as_deref(), Some("ready"));
    group.kill(victim);
    let bookings = || eventually(|| group.try_session(survivor)?.try_run("TABLE booking"));
    assert!(bookings().is_empty());
    program.0.stdin.take().unwrap().write_all(b"\n").unwrap();
    let said = lines.next().unwrap();
    said == "confirmed" && bookings().is_empty()
}

#[test]
fn psycopg_confirms_no_sale_whose_member_dies_in_an_inner_block() {
    let is_lost = confirms_a_lost_sale("psycopg_in_a_rollback.py");
    expect_open("inner-rollback-hides-a-lost-sale", is_lost);
}

#[test]
fn django_confirms_no_sale_whose_member_dies_in_an_inner_block() {
    let is_lost = confirms_a_lost_sale("django_in_a_rollback.py");
    expect_open("inner-rollback-hides-a-lost-sale", is_lost);
}
