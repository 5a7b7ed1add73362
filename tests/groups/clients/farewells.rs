//! A session ends in order only if its client may send its last statement again, as lib/pq then does.

use std::io::{ErrorKind, Read};

use interlock_tests::requests::query;
use interlock_tests::{Group, Raw, wait_until};

/// A client whose statement is still running.
fn sleeper(group: &Group, before: &str) -> Raw {
    let (mut client, observer) = (Raw::connect(&group.url(1)), group.backdoor(1));
    client.send(&[query(&format!("{before}; SELECT pg_sleep(600)"))]);
    let sleeping = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("it sleeps", || !observer.run(sleeping).is_empty());
    client
}

fn end_of(client: &Raw) -> Result<(), ErrorKind> {
    client.socket().read_to_end(&mut Vec::new()).map(drop).map_err(|it| it.kind())
}

#[test]
fn a_member_that_is_killed_resets_its_sessions() {
    let group = Group::start(1);
    let client = sleeper(&group, "SELECT");
    group.kill(1);
    assert_eq!(end_of(&client), Err(ErrorKind::ConnectionReset));
}

#[test]
fn a_session_is_reset_after_its_last_error_only_if_something_may_have_committed() {
    for (before, last_word, end) in [
        ("INSERT INTO sale VALUES (1)", "E:57P01", Ok(())),
        ("BEGIN; INSERT INTO sale VALUES (1); COMMIT", "E:08007", Err(ErrorKind::ConnectionReset)),
    ] {
        let group = Group::start(1);
        group.run("CREATE TABLE sale (id int)");
        let mut client = sleeper(&group, before);
        group.superuser(1).run(&format!("SELECT pg_terminate_backend({})", client.pid()));
        let replies = client.replies_through("E");
        assert!(replies.ends_with(last_word), "{replies}");
        assert_eq!(end_of(&client), end);
    }
}
