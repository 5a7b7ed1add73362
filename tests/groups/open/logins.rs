//! Open bugs: logins.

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
