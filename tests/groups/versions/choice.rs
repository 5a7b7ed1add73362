//! One executable serves several major versions, and a group runs one of them.

use interlock_tests::{Group, Load, Machine, State, postgres_major, wait_until};
use nix::sys::signal::Signal;

/// Or the whole suite could pass on another version than the one that it was asked to try.
#[test]
fn a_group_runs_the_version_that_the_tests_were_given() {
    let running = Group::start(1).session(1).number("SHOW server_version_num") / 10_000;
    assert_eq!(running, i64::from(postgres_major()));
}

/// `make test` runs this on every version. Not every build of PostgreSQL has the same options.
#[test]
fn a_group_starts_sells_and_feeds_a_slot() {
    let group = Group::start(3);
    let superuser = group.superuser(1);
    superuser.run("SELECT pg_create_logical_replication_slot('sales', 'test_decoding')");
    let load = Load::start(&group);
    load.wait_for_commits_on(&group.members(), 20);
    load.finish(&group);

    let fed = "SELECT count(*) FROM pg_logical_slot_get_changes('sales', NULL, NULL) WHERE data ~ '^table'";
    assert!(superuser.number(fed) >= 60);
    let uses_lz4_if_it_can = "
        SELECT (attcompression = 'l') = ('lz4' = ANY (enumvals)) FROM pg_attribute, pg_settings
        WHERE (attrelid, attname, name) = ('interlock.feed'::regclass, 'data', 'default_toast_compression')";
    assert_eq!(superuser.value(uses_lz4_if_it_can), "t");
}

#[test]
fn a_database_of_another_version_is_not_imported() {
    let machine = Machine::bare();
    let source = machine.path("source");
    std::fs::create_dir(&source).unwrap();
    std::fs::write(source.join("PG_VERSION"), "14\n").unwrap();
    machine.init(&["--from", source.to_str().unwrap()]).fails_with("it is of PostgreSQL 14");
    machine.init(&[]).succeeds();
}

/// It takes two versions, as `make check PG=18` has.
#[test]
fn a_newcomer_of_another_version_is_refused_until_it_runs_the_groups() {
    let other = postgres_major();
    if other == 15 {
        return;
    }
    let (mut founder, mut newcomer) = (Machine::bare(), Machine::bare());
    founder.postgres_major = Some(15);
    founder.init(&[]).succeeds();
    // From now on its database decides.
    founder.postgres_major = None;
    founder.start();
    founder.wait_for_state(State::Online);

    newcomer.join(&founder, &["add", "2"]);
    newcomer.start();
    let refusal = format!("the group runs PostgreSQL 15, and this member {other}");
    wait_until("it says why", || newcomer.log().contains(&refusal));
    assert!(!newcomer.log().contains("receiving the database"));

    newcomer.end(Signal::SIGTERM);
    newcomer.postgres_major = Some(15);
    newcomer.start();
    newcomer.wait_for_state(State::Online);
}
