//! A large statement asks its member about thousands of rows at once whether another has written them first.

use interlock_tests::{Group, Session};

use super::crowds::await_waiters;

/// Past the rows that have claims and locks of their own, in both partitions.
const HELD_ROW: usize = 17_000;

const TABLES: &str =
    "CREATE TABLE sale (id int PRIMARY KEY); CREATE TABLE fare (id int PRIMARY KEY);
    CREATE TABLE part (id int PRIMARY KEY) PARTITION BY HASH (id);
    CREATE TABLE part0 PARTITION OF part FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE part1 PARTITION OF part FOR VALUES WITH (MODULUS 2, REMAINDER 1)";

/// How often a process has gone to sleep, as a backend does for an answer.
fn sleeps(process: i64) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
    count.unwrap().trim().parse().unwrap()
}

/// Inserts so many rows after one that it has had to wait for. `meanwhile` is committed during that wait.
/// Returns how often it has slept since, or its error's code.
fn insert_past_holder(
    group: &Group,
    loader: &Session,
    (table, rows): (&str, usize),
    meanwhile: &str,
) -> Result<usize, String> {
    let (holder, other) = (group.session(1), group.superuser(1));
    // A savepoint keeps it out of lanes, so the index stops the loader at that very row.
    holder.run(&format!("BEGIN; SAVEPOINT held; INSERT INTO {table} VALUES ({HELD_ROW})"));
    loader.run("BEGIN");
    let process = loader.process_id("SELECT pg_backend_pid()");
    // The position that the later rows share is then not the start.
    other.run("INSERT INTO sale SELECT coalesce(max(id), 0) + 1 FROM sale");
    let last = HELD_ROW + rows;
    let insert = loader.send(&format!("INSERT INTO {table} SELECT generate_series(1, {last})"));
    await_waiters(&other, 1);
    other.run(meanwhile);
    let before = sleeps(process);
    holder.run("ROLLBACK");
    let outcome = insert.wait().map(|_| sleeps(process) - before).map_err(|it| it.code);
    loader.run("ROLLBACK");
    outcome
}

#[test]
fn an_insert_beside_other_commits_does_not_ask_for_each_row() {
    let group = Group::start(1);
    group.run(TABLES);
    let loader = group.superuser(1);
    // After a job, no grant can tell that its row has had no rival.
    let job = "INSERT INTO sale SELECT max(id) + generate_series(1, 40000) FROM sale";
    for load in [("fare", 8000), ("fare", 32_000), ("part", 32_000)] {
        let sleeps = insert_past_holder(&group, &loader, load, job);
        assert!(*sleeps.as_ref().unwrap() < load.1 / 8, "{load:?}: {sleeps:?}");
    }
}

#[test]
fn an_insert_learns_at_its_statement_of_a_rival_in_any_of_its_batches() {
    let group = Group::start(1);
    group.run(TABLES);
    let loader = group.superuser(1);
    for table in ["fare", "part"] {
        for row in HELD_ROW + 500..HELD_ROW + 503 {
            group.run(&format!("INSERT INTO {table} VALUES ({row})"));
            let rival = format!("DELETE FROM {table}");
            let outcome = insert_past_holder(&group, &loader, (table, 1000), &rival);
            assert_eq!(outcome.unwrap_err(), "40001", "{table}, {row}");
        }
    }
}
