//! A session belongs to the role that it logged in as, and ends when an operator says so.

use interlock_tests::{Group, Raw, Session};

const SWEEP: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'ann'";
const TERMINATED: &str = "E:57P01, closed";

fn ann(group: &Group, member: u64, password: &str) -> Raw {
    Raw::connect(&group.url_as(member, "ann", password))
}

/// Leaves the member with no pooled backend but the caller's, and ends no session. SQL cannot
/// name PostgreSQL's own function, so this gives it a name.
fn close_backends(admin: &Session) {
    let others = "FROM pg_stat_activity WHERE pid > 0 AND pid <> pg_backend_pid()
        AND backend_type = 'client backend' AND usename <> 'interlock_system' AND usename <> session_user";
    admin.run(&format!(
        "BEGIN; SET LOCAL interlock.local_ids = on; SELECT signal_only(pid, 60000) {others}; COMMIT"
    ));
}

fn start(members: u64) -> (Group, Session) {
    let group = Group::start(members);
    let admin = group.superuser(1);
    admin.run(
        "CREATE ROLE ann LOGIN PASSWORD 'one';
         CREATE FUNCTION signal_only(int, int8) RETURNS bool LANGUAGE internal AS 'pg_terminate_backend'",
    );
    (group, admin)
}

#[test]
fn the_usual_sweep_after_a_lockout_ends_sessions_on_every_member() {
    let (group, admin) = start(3);
    let database = admin.value("SELECT current_database()");
    let lockouts = [
        "ALTER ROLE ann PASSWORD 'two'",
        "ALTER ROLE ann NOLOGIN",
        "ALTER ROLE ann VALID UNTIL '2000-01-01'",
        &format!("REVOKE CONNECT ON DATABASE {database} FROM PUBLIC"),
    ];
    for (round, lockout) in lockouts.iter().flat_map(|it| [it, it]).enumerate() {
        let [idle, mut busy, mut far] = [2, 2, 3].map(|member| ann(&group, member, "one"));
        busy.query("BEGIN; SELECT 1");
        far.query("LISTEN news");
        let bystander = group.session(2);
        if round % 2 == 0 {
            admin.run(lockout);
            admin.run(SWEEP);
        } else {
            admin.run(&format!("{lockout}; {SWEEP}"));
        }
        for mut session in [idle, busy, far] {
            assert_eq!(session.replies_through("closed"), TERMINATED, "{lockout}");
        }
        bystander.run("SELECT 1");
        assert_eq!(admin.run(SWEEP), [""; 0]);
        admin.run(&format!(
            "ALTER ROLE ann LOGIN PASSWORD 'one' VALID UNTIL 'infinity';
             GRANT CONNECT ON DATABASE {database} TO PUBLIC;
             SELECT interlock.terminate_sessions('ann')"
        ));
    }
}

#[test]
fn a_login_on_a_member_that_is_behind_is_not_ended_by_an_earlier_termination() {
    let group = Group::start_with(3, &["replication.staleness_max_ms=600000"]);
    let admin = group.superuser(1);
    admin.run("CREATE ROLE ann LOGIN PASSWORD 'one'");
    group.slow(2, 10);
    (0..10).for_each(|_| drop(admin.run("NOTIFY backlog")));
    admin.run("SELECT interlock.terminate_sessions('ann')");
    assert_eq!(ann(&group, 2, "one").query("SELECT 1 AS n"), "T:n, D:1, C:SELECT 1, Z:I");
}

#[test]
fn a_new_password_alone_ends_nothing_and_only_those_with_the_right_end_sessions() {
    let (group, admin) = start(1);
    let (mut first, mut second) = (ann(&group, 1, "one"), ann(&group, 1, "one"));
    admin.run("ALTER ROLE ann PASSWORD 'two'");
    close_backends(&admin);
    assert!(first.query("SELECT session_user").contains("D:ann"));

    let owner = group.session(1);
    owner.fails("SELECT interlock.terminate_sessions('ann')", "42501");
    owner.fails(&format!("{SWEEP} AND pid < 0"), "42501");
    admin.run(&format!("GRANT pg_signal_backend TO {}", owner.value("SELECT session_user")));
    let superuser = admin.value("SELECT session_user");
    owner.fails(&format!("SELECT interlock.terminate_sessions('{superuser}')"), "42501");

    assert!(first.query("SELECT interlock.terminate_sessions('ann')").ends_with("Z:I"));
    assert_eq!(second.replies_through("closed"), TERMINATED);
    assert!(first.query("SELECT 1").contains("D:1"));
    // As in PostgreSQL, a rollback does not bring them back.
    owner.run("BEGIN; SELECT interlock.terminate_sessions('ann'); ROLLBACK");
    assert_eq!(first.replies_through("closed"), TERMINATED);

    let mut last = ann(&group, 1, "two");
    assert!(last.query("SELECT 1").contains("D:1"));
    admin.run("DROP ROLE ann");
    assert_eq!(last.replies_through("closed"), TERMINATED);
}

#[test]
fn terminating_an_idle_backend_ends_the_session_that_used_it_last() {
    let (group, admin) = start(1);
    let url = group.url_as(1, "ann", "one");
    let (earlier, mut later) = (Session::connect(&url).unwrap(), Raw::connect(&url));
    earlier.run("SELECT 1");
    let replies = later.query("SELECT pg_backend_pid()");
    let pid = replies.split(", ").find_map(|reply| reply.strip_prefix("D:")).unwrap();
    assert_eq!(admin.value(&format!("SELECT pg_terminate_backend({pid}, 60000)")), "t");
    assert_eq!(later.replies_through("closed"), TERMINATED);
    earlier.run("SELECT 1");
}

#[test]
fn a_session_keeps_its_roles_when_others_take_their_names() {
    let (group, admin) = start(1);
    admin.run("CREATE ROLE clerk; GRANT clerk TO ann");
    let connect = || Session::connect(&group.url_as(1, "ann", "one")).unwrap();
    let (plain, as_clerk) = (connect(), connect());
    as_clerk.run("SET ROLE clerk");
    admin.run(
        "ALTER ROLE ann RENAME TO old_ann; CREATE ROLE ann LOGIN PASSWORD 'two';
         ALTER ROLE clerk RENAME TO old_clerk; CREATE ROLE clerk; GRANT clerk TO old_ann",
    );
    let who = "SELECT session_user, current_user";
    for _ in 0..2 {
        assert_eq!(as_clerk.value(who), "old_ann|old_clerk");
        assert_eq!(plain.value(who), "old_ann|old_ann");
        close_backends(&admin);
    }
    plain.run("SET ROLE clerk");
    assert_eq!(as_clerk.value(who), "old_ann|old_clerk");
    assert_eq!(plain.value(who), "old_ann|clerk");

    // A role that is created and assumed in one transaction gets another OID from the applier.
    admin.run("BEGIN; CREATE ROLE guard; SET ROLE guard; COMMIT");
    assert_eq!(admin.value("SELECT current_user"), "guard");
    group.superuser(1).run("ALTER ROLE guard RENAME TO old_guard; CREATE ROLE guard");
    assert_eq!(admin.value("SELECT current_user"), "old_guard");
}

#[test]
fn a_pooled_backend_keeps_no_right_that_its_role_has_lost() {
    let (group, admin) = start(1);
    admin.run("CREATE TABLE fare AS SELECT 7 AS pence; GRANT SELECT ON fare TO ann");
    let session = Session::connect(&group.url_as(1, "ann", "one")).unwrap();
    admin.run("ALTER ROLE ann SUPERUSER");
    close_backends(&admin);
    session.run("SELECT 1");
    admin.run("ALTER ROLE ann NOSUPERUSER");
    session.fails(
        &format!("SET SESSION AUTHORIZATION {}", admin.value("SELECT session_user")),
        "42501",
    );

    admin.run("CREATE ROLE boss; GRANT boss TO ann; ALTER ROLE ann SET role = boss");
    let user_at_login = || ann(&group, 1, "one").query("SELECT current_user");
    (0..4).for_each(|_| assert!(user_at_login().contains("D:boss")));
    admin.run("REVOKE boss FROM ann");
    assert!(user_at_login().contains("D:ann"));
    // The gateway does not read settings that are this long.
    admin.run(&format!("GRANT boss TO ann; ALTER ROLE ann SET app.pad = '{}'", "x".repeat(9000)));
    (0..4).for_each(|_| assert!(user_at_login().contains("D:boss")));
    admin.run("REVOKE boss FROM ann");
    assert!(user_at_login().contains("D:ann"));

    let client = session.client();
    let statement = interlock_tests::block_on(client.prepare("TABLE fare")).unwrap();
    let read = || interlock_tests::block_on(client.query(&statement, &[])).map(|rows| rows.len());
    (0..10).for_each(|_| assert_eq!(read().unwrap(), 1));
    admin.run("REVOKE SELECT ON fare FROM ann");
    assert_eq!(read().unwrap_err().code().unwrap().code(), "42501");
}
