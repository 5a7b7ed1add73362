//! What does not fit in memory fails with `53200`, and costs no member its process or its PostgreSQL.

use std::io::Write;

use interlock_tests::{Group, MemberId, Raw, eventually};

/// A group whose member 1 may allocate only so much in each of its processes.
fn capped(members: u64, megabytes: u64) -> Group {
    let group = Group::start(members);
    group.stop(1);
    group.dev().start_capped(MemberId(1), Some(megabytes << 20)).unwrap();
    group.wait_online(&group.members());
    group.wait_until_acquainted();
    group.run("CREATE TABLE scan (page text COMPRESSION lz4)");
    group
}

/// An expression that the planner does not fold, and so does not copy.
fn page(megabytes: u32) -> String {
    format!("repeat(repeat(left(now()::text, 1), 1000), {megabytes}000)")
}

fn assert_unharmed(group: &Group) {
    group.session(1).run("INSERT INTO scan VALUES ('small')");
    let log = group.log(1);
    assert!(!log.contains("memory allocation of") && !log.contains("PostgreSQL crashed"));
}

#[test]
fn a_query_that_is_too_long_for_the_members_memory_ends_only_its_connection() {
    let group = capped(1, 256);
    let mut client = Raw::connect(&group.url(1));
    client.write(&[&b"Q"[..], &(250_u32 << 20).to_be_bytes()].concat());
    let mut socket = client.socket().try_clone().unwrap();
    std::thread::spawn(move || (0..249).try_for_each(|_| socket.write_all(&vec![b' '; 1 << 20])));
    let reply = client.reply();
    assert!(reply.contains("53200"), "{reply}");
    assert_unharmed(&group);
}

#[test]
fn a_value_that_is_too_wide_for_its_backend_fails_only_its_statement() {
    let group = capped(1, 256);
    let session = group.session(1);
    // Each copy on the way into the write set is in turn the one that fails.
    for megabytes in [130, 90, 70] {
        session.fails(&format!("INSERT INTO scan VALUES ({})", page(megabytes)), "53200");
    }
    session.run(&format!("INSERT INTO scan VALUES ({})", page(10)));
    assert_eq!(session.run("SELECT length(page) FROM scan"), ["10000000"]);
    assert_unharmed(&group);
}

#[test]
fn a_value_that_is_too_wide_for_another_member_fails_only_its_commit() {
    let group = capped(2, 256);
    let error = group.session(2).fails(&format!("INSERT INTO scan VALUES ({})", page(90)), "53200");
    assert!(error.detail.contains("Member 1"), "{error:?}");
    assert_unharmed(&group);
    assert_eq!(group.run("TABLE scan"), ["small"]);
}

#[test]
fn any_other_allocation_that_fails_in_a_backend_ends_only_its_session() {
    let group = capped(1, 256);
    group.run("CREATE TABLE seat AS SELECT 0 buyer");
    let session = group.session(1);
    session.run("BEGIN; UPDATE seat SET buyer = 1");
    let error = session.fails(&format!("SELECT interlock.outcome({})", page(140)), "53200");
    assert!(error.message.contains("terminating connection"), "{error:?}");
    assert_eq!(group.run("UPDATE seat SET buyer = buyer + 2 RETURNING buyer"), ["2"]);
    assert_unharmed(&group);
}

#[test]
fn an_error_that_is_too_large_to_be_copied_on_its_way_through_our_hooks_crashes_nothing() {
    let group = capped(1, 256);
    group.run(
        "CREATE FUNCTION complain(words text) RETURNS void LANGUAGE plpgsql
             AS 'BEGIN RAISE USING COLUMN = words; END'",
    );
    // Each copy is in turn the one that fails.
    for megabytes in (28..=60).step_by(4) {
        let call = format!("PERFORM complain({})", page(megabytes));
        let sql = format!("DO $$ BEGIN {call}; EXCEPTION WHEN raise_exception THEN END $$");
        let session = group.session(1);
        // So that its backend is not used again.
        session.run("CREATE TEMP TABLE pin ()");
        let code = session.try_run(&sql).err().map(|it| it.code);
        assert!(matches!(code.as_deref(), None | Some("53200")), "{megabytes} MB: {code:?}");
    }
    assert_unharmed(&group);
}

#[test]
fn a_member_that_cannot_hold_a_row_that_it_has_missed_fetches_the_database() {
    let group = Group::start(3);
    group.run("CREATE TABLE scan (page text)");
    group.stop(3);
    eventually(|| group.session(1).try_run("INSERT INTO scan VALUES (repeat('x', 90000000))"));
    group.dev().start_capped(MemberId(3), Some(256 << 20)).unwrap();
    let sizes = "SELECT DISTINCT octet_length(page) FROM scan";
    assert_eq!(eventually(|| group.try_session(3)?.try_run(sizes)), ["90000000"]);
}
