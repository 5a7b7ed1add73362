//! Open bugs: logins.

use std::net::TcpStream;
use std::process::Command;

use interlock_tests::{Group, State, expect_open, run};

use crate::clients::balance::url_of_all;

#[test]
fn old_asyncpg_gets_past_a_member_that_is_cut_off() {
    let group = Group::start(3);
    group.partition(&[1]);
    group.wait_for_state(1, State::Minority);
    group.wait_online(&[2, 3]);
    let program =
        "import asyncio, asyncpg, sys; asyncio.run(asyncpg.connect(sys.argv[1], timeout=120))";
    let url = url_of_all(&group, "sslmode=prefer");
    let said = run(Command::new("/usr/bin/python3").args(["-c", program, &url]));
    let is_refused = said.stderr.contains("CannotConnectNowError");
    assert!(is_refused || said.code == Some(0), "{said:?}");
    expect_open("old-drivers-stop-at-a-refusal", is_refused);
}

#[test]
fn a_member_that_is_cut_off_takes_local_readers_beside_asyncpg() {
    let group = Group::start(3);
    group.partition(&[1]);
    group.wait_for_state(1, State::Minority);
    let url = group.url(1);
    let address = url.split(['@', '/']).nth(3).expect("an address");
    let program = "import asyncio, asyncpg, sys; asyncio.run(asyncpg.connect(sys.argv[1]))";
    // One login is enough, unless the machine is too busy to look before the member listens again.
    let is_shut = (0..50).any(|_| {
        run(Command::new("/usr/bin/python3").args(["-c", program, &url]));
        TcpStream::connect(address).is_err()
    });
    expect_open("old-drivers-stop-at-a-refusal", is_shut);
}
