//! What must not be read.

use interlock_tests::{Group, MemberId, wait_until};

use super::{PARTNER, partner};

#[test]
fn only_a_superuser_sees_the_keys_of_locks() {
    let group = Group::start(3);
    group.run(&format!("{PARTNER}; CREATE TABLE voucher (code int PRIMARY KEY); INSERT INTO voucher VALUES (1), (2)"));
    let (ann, bob, superuser) = (group.session(1), group.session(2), group.superuser(3));
    ann.run("BEGIN; SELECT FROM voucher WHERE code = 1 FOR UPDATE");
    bob.run("BEGIN; SELECT FROM voucher WHERE code = 2 FOR UPDATE");
    let keys = "SELECT count(*), count(key) FROM interlock.locks WHERE mode = 'FOR UPDATE'";
    assert_eq!(partner(&group, 3).value(keys), "2|0");
    assert_eq!(superuser.value(keys), "2|2");

    let answers = [&ann, &bob].map(|it| it.send("SELECT FROM voucher FOR UPDATE"));
    let error = answers.map(|it| it.wait().err()).into_iter().flatten().next().unwrap();
    assert!(error.code == "40P01" && !error.detail.contains("key"), "{error:?}");
}

#[test]
fn a_state_transfer_ends_when_its_recipient_is_removed() {
    // At that rate it would take a quarter of an hour.
    let group = Group::start_with(3, &["replication.transfer_rate=32kB"]);
    group.wipe(3);
    group.restart(3);
    let under_way = || group.status(3).transfer.filter(|it| it.bytes_done > 0).ok_or("no progress");
    let donor = interlock_tests::eventually(under_way).donor.0;
    // Not through `dev`, which would stop it too.
    let config = group.data_dir(donor).with_file_name("interlock.toml");
    interlock_tests::interlock(&["member", "remove", "3", "--config", config.to_str().unwrap()])
        .succeeds();
    wait_until("the donor has stopped", || group.status(donor).donating_to != Some(MemberId(3)));
}

#[test]
fn catalogs_that_are_closed_to_a_role_keep_it_from_no_schema_change() {
    let group = Group::start(1);
    group.superuser(1).run("REVOKE SELECT ON pg_proc, pg_roles, pg_database FROM PUBLIC");
    let session = group.session(1);
    for statement in [
        "CREATE TABLE booking (seat int PRIMARY KEY, passenger text)",
        "ALTER TABLE booking ADD fare int DEFAULT 100000",
        "CREATE ROLE clerk",
        "ALTER ROLE clerk PASSWORD 'secret'",
    ] {
        session.run(statement);
    }
    session.fails("TABLE pg_proc", "42501");
}
