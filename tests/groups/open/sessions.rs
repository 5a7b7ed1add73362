//! Open bugs: sessions.

use interlock_tests::{Group, Session, expect_open};

#[test]
fn a_role_has_its_connection_limit_on_each_member() {
    let group = Group::start(3);
    group.superuser(1).run("CREATE ROLE kiosk LOGIN PASSWORD 'k' CONNECTION LIMIT 1");
    [1, 2].into_iter().for_each(|id| drop(group.synchronized(id).run("SELECT")));
    let sessions = [1, 2].map(|id| Session::connect(&group.url_as(id, "kiosk", "k")));
    expect_open("session-limits-do-not-hold", sessions.iter().all(Result::is_ok));
}

#[test]
fn an_idle_session_outlasts_its_timeout() {
    let group = Group::start(1);
    let ann = group.session(1);
    ann.run("SET idle_session_timeout = '1ms'");
    group.session(1).run("SELECT pg_sleep(1)");
    expect_open("session-limits-do-not-hold", ann.try_run("SELECT").is_ok());
}
