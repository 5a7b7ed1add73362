//! The switches of the extension's optimizations do what they say, and a group works without any.

use std::fs;

use interlock_tests::{Group, Session, wait_until};

const TUNING_ON: &str = "postgres.settings.interlock.tuning=on";
const TUNING_OFF: &str = "postgres.settings.interlock.tuning=off";
const ANY_VERSION: &str = "postgres.settings.interlock.keep_executors_up_to=999999";

/// With a smaller pool, memory is left alone.
const LARGE_POOL: &str = "postgres.settings.shared_buffers=512MB";

/// Says whether an optimization is at work on member 1, by its effect and not by its setting.
type Probe = fn(&Group) -> bool;

const PROBES: [(&str, Probe); 9] = [
    ("kept executors", keeps_executors),
    ("remapped code", has_anonymous_code),
    ("memory worker", has_memory_worker),
    ("quiet WAL writer", |group| has_shared_memory(group, "interlock unowned latch")),
    ("busy row hints", |group| has_shared_memory(group, "interlock busy rows")),
    ("index on a tiny table", |group| uses_index(group, "UPDATE tiny SET id = 1 WHERE id = 1")),
    ("index on a bloated table", |group| uses_index(group, "SELECT * FROM sparse WHERE id = 500")),
    ("appending to leaves", appends_to_leaves),
    ("locking ahead", fetches_ahead),
];

fn at_work(group: &Group) -> Vec<&'static str> {
    let session = group.session(1);
    session.run(
        "CREATE TABLE tiny (id int PRIMARY KEY); INSERT INTO tiny SELECT generate_series(1, 9);
         CREATE TABLE sparse (id int PRIMARY KEY, padding text) WITH (fillfactor = 10, autovacuum_enabled = false);
         INSERT INTO sparse SELECT g, repeat('x', 500) FROM generate_series(1, 1000) g",
    );
    session.run("DELETE FROM sparse WHERE id % 10 <> 0");
    session.run("ANALYZE tiny, sparse");
    PROBES.into_iter().filter(|(_, probe)| probe(group)).map(|(name, _)| name).collect()
}

fn keeps_executors(group: &Group) -> bool {
    let session = group.superuser(1);
    session.run("PREPARE one AS SELECT 1; EXECUTE one; EXECUTE one");
    super::executors::kept_executors(&session) > 0
}

fn has_anonymous_code(group: &Group) -> bool {
    let maps = group.superuser(1).run("SELECT pg_read_file('/proc/self/maps')").concat();
    maps.lines().any(|line| line.contains("r-xp") && line.trim_end().ends_with(" 0"))
}

/// The postmaster starts that worker before it accepts any connection.
fn has_memory_worker(group: &Group) -> bool {
    let processes = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
    let data_dir = group.data_dir(1);
    processes
        .filter(|it| fs::read_link(it.join("cwd")).is_ok_and(|cwd| cwd.starts_with(&data_dir)))
        .filter_map(|it| fs::read_to_string(it.join("cmdline")).ok())
        .any(|title| title.contains("interlock memory"))
}

fn has_shared_memory(group: &Group, name: &str) -> bool {
    let count = format!("SELECT count(*) FROM pg_shmem_allocations WHERE name = '{name}'");
    group.superuser(1).number(&count) > 0
}

fn uses_index(group: &Group, sql: &str) -> bool {
    group.session(1).run(&format!("EXPLAIN {sql}")).concat().contains("Index Scan using")
}

/// Nothing else in this group writes generic WAL records.
fn appends_to_leaves(group: &Group) -> bool {
    let operator = group.superuser(1);
    operator.run("CREATE EXTENSION pg_walinspect");
    let start = operator.value("SELECT pg_current_wal_flush_lsn()");
    group.run(
        "CREATE TABLE loaded (id int PRIMARY KEY); INSERT INTO loaded SELECT generate_series(1, 1000)",
    );
    let end = operator.value("SELECT pg_switch_wal()");
    operator.number(&format!(
        "SELECT count(*) FROM pg_get_wal_records_info('{start}', '{end}') WHERE resource_manager = 'Generic'"
    )) > 0
}

fn fetches_ahead(group: &Group) -> bool {
    let session = group.session(1);
    let rows_read =
        |it: &Session| it.number("SELECT pg_stat_get_xact_tuples_returned('tiny'::regclass)");
    session.run("BEGIN");
    let before = rows_read(&session);
    session.run("SELECT FROM tiny LIMIT 1 FOR UPDATE SKIP LOCKED");
    let read = rows_read(&session) - before;
    session.run("ROLLBACK");
    read > 1
}

/// This is the test that shows that `make test TUNING=off` does turn them off.
#[test]
fn all_are_on_by_default_and_none_is_in_a_run_without_tuning() {
    let is_off = std::env::var("INTERLOCK_TUNING").is_ok_and(|value| value == "off");
    let expected = if is_off { Vec::new() } else { PROBES.map(|(name, _)| name).to_vec() };
    assert_eq!(at_work(&Group::start_with(1, &[LARGE_POOL, ANY_VERSION])), expected);
}

#[test]
fn a_group_works_with_all_of_them_off() {
    let group = Group::start_with(3, &[TUNING_OFF, LARGE_POOL, ANY_VERSION]);
    assert_eq!(at_work(&group), [""; 0]);

    let [ann, bob] = [2, 3].map(|id| group.session(id));
    let take = "BEGIN; SELECT id FROM loaded ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED";
    assert_eq!(ann.run(take), ["1", "2"]);
    assert_eq!(bob.run(take), ["3", "4"]);
    ann.run("UPDATE loaded SET id = -id WHERE id <= 2; COMMIT");
    bob.run("DELETE FROM loaded WHERE id IN (3, 4); COMMIT");
    group.run("CREATE INDEX ON loaded (abs(id)); DROP TABLE sparse");
    assert_eq!(
        group.session(1).run("SELECT id FROM loaded WHERE id < 6 ORDER BY id"),
        ["-2", "-1", "5"]
    );
    group.assert_identical();
}

#[test]
fn a_switch_of_its_own_overrides_the_common_one() {
    let on = "postgres.settings.interlock.busy_row_hints=true";
    assert_eq!(at_work(&Group::start_with(1, &[TUNING_OFF, on])), ["busy row hints"]);

    let off = "postgres.settings.interlock.keep_executors=off";
    assert!(!keeps_executors(&Group::start_with(1, &[TUNING_ON, ANY_VERSION, off])));
}

#[test]
fn executors_are_kept_on_a_newer_release_only_if_the_operator_asks() {
    let older = "postgres.settings.interlock.keep_executors_up_to=150000";
    let group = Group::start_with(1, &[TUNING_ON, older]);
    assert!(!keeps_executors(&group));
    wait_until("the log says why", || group.log(1).contains("executors are not kept"));

    let forced = "postgres.settings.interlock.keep_executors=on";
    assert!(keeps_executors(&Group::start_with(1, &[older, forced])));
}
