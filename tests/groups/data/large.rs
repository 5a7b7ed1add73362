//! Transactions that are too large for memory, or older than the certifier's history.

use interlock_tests::{Group, Load, Session, optimistic_groups, wait_until};

use crate::transactions::lane::lane_statements;

/// More rows than fit in one piece, with more claims than fit in a write set.
const MANY: u64 = 100_000;

fn spools(group: &Group, member: u64) -> usize {
    let files = std::fs::read_dir(group.data_dir(member).join("pg/base/pgsql_tmp"));
    let names = files.into_iter().flatten().flatten().map(|file| file.file_name());
    names.filter(|name| name.to_string_lossy().contains("interlock")).count()
}

#[test]
fn rows_that_span_pieces_swap_keys_repeat_and_follow_savepoints() {
    let group = Group::start(3);
    let session = group.session(1);
    session.run(&format!(
        "CREATE TABLE keyed (id int PRIMARY KEY, pad text); CREATE TABLE keyless (n int, pad text);
         INSERT INTO keyed SELECT g, md5(g::text) FROM generate_series(1, {MANY}) g;
         INSERT INTO keyless SELECT g % 3, repeat('x', 30) FROM generate_series(1, {MANY}) g"
    ));
    session.run(&format!(
        "BEGIN;
         UPDATE keyed SET id = -id; UPDATE keyed SET id = {MANY} + 1 + id, pad = pad || pad;
         UPDATE keyless SET n = (n + 1) % 3;
         SAVEPOINT outer_one; INSERT INTO keyless VALUES (7, 'undone');
         SAVEPOINT inner_one; DELETE FROM keyed; COMMENT ON TABLE keyed IS 'makes a cut';
         ROLLBACK TO inner_one; DELETE FROM keyless; COMMENT ON TABLE keyed IS 'and another';
         ROLLBACK TO outer_one;
         DELETE FROM keyless WHERE n = 0;
         COMMIT"
    ));
    let other = group.synchronized(3);
    let swapped =
        format!("SELECT count(*) FROM keyed WHERE pad = repeat(md5(({MANY} + 1 - id)::text), 2)");
    assert_eq!(other.number(&swapped), MANY as i64);
    assert_eq!(
        other.run("SELECT n, count(*) FROM keyless GROUP BY 1 ORDER BY 1"),
        ["1|33333", "2|33334"]
    );
    group.assert_identical();

    session.run("BEGIN; DELETE FROM keyed; COMMENT ON TABLE keyed IS 'spills'");
    assert_eq!(spools(&group, 1), 1);
    session.run("ROLLBACK");
    assert_eq!(spools(&group, 1), 0);
}

#[test]
fn a_load_conflicts_only_with_those_who_wrote_its_rows() {
    optimistic_groups();
    let group = Group::start(3);
    let load = Load::start(&group);
    group.run("CREATE TABLE t (id int PRIMARY KEY)");
    let [loader, rival] = [1, 2].map(|id| group.synchronized(id));
    let insert =
        |from: u64| format!("INSERT INTO t SELECT generate_series({from}, {from} + {MANY} - 1)");

    loader.run(&format!("BEGIN; {}", insert(1)));
    rival.run(&format!("BEGIN; {}", insert(MANY + 1)));
    let commits = [&loader, &rival].map(|session| session.send("COMMIT"));
    commits.into_iter().for_each(|commit| drop(commit.wait().unwrap()));

    // The load loses to one row that came first, and one row to a load that did.
    loader.run(&format!("BEGIN; {}", insert(2 * MANY + 1)));
    rival.run(&format!("INSERT INTO t VALUES ({})", 3 * MANY));
    assert!(loader.fails("COMMIT", "40001").detail.contains("table \"t\""));
    rival.run(&format!("BEGIN; INSERT INTO t VALUES ({})", 4 * MANY));
    loader.run(&insert(3 * MANY + 1));
    rival.fails("COMMIT", "40001");

    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM t"), 3 * MANY as i64 + 1);
    load.finish(&group);
}

/// Their workers take turns at adding pages on every member, which once passed for a deadlock.
#[test]
fn loads_that_extend_one_table_are_not_in_the_graph_of_waits() {
    let group = Group::start(1);
    group.run("CREATE TABLE t (pad text) WITH (fillfactor = 10, autovacuum_enabled = off)");
    let (loaders, member) = ([(); 4].map(|()| group.optimistic(1)), group.backdoor(1));
    let look = "SELECT count(*), cardinality(interlock.waits()) FROM pg_locks
                WHERE locktype = 'extend' AND NOT granted";
    let load =
        "BEGIN; INSERT INTO t SELECT repeat('x', 800) FROM generate_series(1, 2000); ROLLBACK";
    let loads = loaders.each_ref().map(|it| it.send(load));
    while !loads.iter().all(|it| it.is_answered()) {
        let seen = member.run(look).remove(0);
        assert!(seen.ends_with("|0"), "waiters and edges: {seen}");
    }
    loads.into_iter().for_each(|load| drop(load.wait().unwrap()));
}

/// Each row has eight claims, so that few rows are more than a job may reserve one by one.
#[test]
fn loads_that_reserve_a_whole_table_still_conflict_only_by_their_rows() {
    optimistic_groups();
    let group = Group::start(1);
    group.run(
        "CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE, c int UNIQUE, d int UNIQUE,
                         e int UNIQUE, f int UNIQUE, g int UNIQUE)",
    );
    let insert = |from: i64, to: i64| {
        format!(
            "BEGIN; INSERT INTO t SELECT n, n, n, n, n, n, n, n FROM generate_series({from}, {to}) n"
        )
    };
    let [huge, disjoint, overlapping] = [1; 3].map(|id| group.session(id));
    disjoint.run(&insert(-10_000, -1));
    // On one member its insert would wait for the other's, so it only takes its snapshot for now.
    overlapping.run("BEGIN; SELECT 1");
    huge.run(&format!("{}; COMMIT", insert(1, 540_000)));
    disjoint.run("COMMIT");
    // With that row gone again PostgreSQL has no objection, and only the listed claims show the clash.
    huge.run("DELETE FROM t WHERE id = 540000");
    overlapping.run(
        "INSERT INTO t SELECT n, n - 1, n, n, n, n, n, n FROM generate_series(540001, 550000) n",
    );
    overlapping.fails("COMMIT", "40001");
    assert_eq!(huge.number("SELECT count(*) FROM t"), 549_999);
}

/// Commits claims until the certifier has forgotten everything before now.
fn outlast_the_history(group: &Group, session: &Session) {
    let before = group.status(2).applied;
    // Each part has just few enough claims to go into the window, and all have more than a generation.
    for part in (0..4).cycle().take(1000) {
        session.run(&format!(
            "SELECT count(*) FROM (SELECT FROM filler WHERE id % 4 = {part} FOR UPDATE) it"
        ));
        if group.status(1).replication.is_some_and(|it| it.tally.horizon > before) {
            return;
        }
    }
    panic!("the history never moved on");
}

#[test]
fn a_transaction_that_is_older_than_the_history_commits_unless_it_conflicts() {
    optimistic_groups();
    let group = Group::start(2);
    group.run(
        "CREATE TABLE filler (id int PRIMARY KEY); INSERT INTO filler SELECT generate_series(1, 64000);
         CREATE TABLE seat (id int PRIMARY KEY); CREATE TABLE altered (n int); CREATE TABLE note ()",
    );
    let [free, beaten, changer, loader, beaten_loader] = [1; 5].map(|id| group.synchronized(id));
    free.run("BEGIN; INSERT INTO seat VALUES (1)");
    beaten.run("BEGIN; INSERT INTO seat VALUES (2)");
    changer.run("BEGIN; ALTER TABLE altered ADD m int");
    loader.run(&format!("BEGIN; INSERT INTO seat SELECT generate_series(10, {MANY})"));
    beaten_loader.run(&format!("BEGIN; INSERT INTO seat SELECT generate_series(-{MANY}, -1)"));
    let [reader, beaten_reader] = [0, 3].map(|seat| {
        let reader = group.synchronized(1);
        reader.run(&format!(
            "BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL enable_seqscan = off;
             SELECT FROM seat WHERE id = {seat}; INSERT INTO note DEFAULT VALUES"
        ));
        reader
    });
    let other = group.synchronized(2);
    other.run("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO seat VALUES (2), (3), (-7); COMMIT");
    outlast_the_history(&group, &other);

    reader.run("COMMIT");
    assert!(beaten_reader.fails("COMMIT", "40001").detail.contains("has read table \"seat\""));
    [free, changer, loader].iter().for_each(|session| drop(session.run("COMMIT")));
    for loser in [beaten, beaten_loader] {
        assert!(loser.fails("COMMIT", "40001").detail.contains("table \"seat\""));
    }
    assert_eq!(other.number("SELECT count(*) FROM seat"), MANY as i64 - 5);
    group.assert_identical();
    let archive = group.data_dir(1).join("certifier/history");
    wait_until("the history is let go", || {
        other.run("UPDATE filler SET id = id WHERE id = 1");
        std::fs::read_dir(&archive).unwrap().count() == 0
    });
}

#[test]
fn hundreds_of_old_transactions_commit_at_once_without_a_copy_of_the_history_each() {
    optimistic_groups();
    let group = Group::start_with(2, &["clients.force_lanes=true", "clients.loops=1"]);
    group.run(
        "CREATE TABLE filler (id int PRIMARY KEY); INSERT INTO filler SELECT generate_series(1, 64000);
         CREATE TABLE seat (id int PRIMARY KEY)",
    );
    let begin = |seat| {
        let kiosk = group.session(1);
        wait_until("it has begun in a lane", || {
            let before = lane_statements(&group);
            for sql in ["ROLLBACK", "BEGIN", &format!("INSERT INTO seat VALUES ({seat})")] {
                kiosk.run(sql);
            }
            lane_statements(&group) > before
        });
        kiosk
    };
    let kiosks: Vec<_> = (0..300).map(begin).collect();
    group.synchronized(2).run("INSERT INTO seat VALUES (0)");
    outlast_the_history(&group, &group.synchronized(2));

    let peak_megabytes = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", group.status(1).pid));
        let status = status.unwrap();
        let kilobytes = status.split("VmHWM:").nth(1).and_then(|it| it.split_whitespace().next());
        kilobytes.unwrap().parse::<usize>().unwrap() >> 10
    };
    let before = peak_megabytes();
    let commits: Vec<_> = kiosks.iter().map(|it| it.send("COMMIT")).collect();
    let losers = commits.into_iter().enumerate().filter_map(|(at, it)| it.wait().err().map(|_| at));
    assert_eq!(losers.collect::<Vec<_>>(), [0]);
    // A copy took 2 MB.
    assert!(peak_megabytes() < before + kiosks.len() / 2, "{before}, {}", peak_megabytes());
}

/// Autovacuum is kept out of it, so that only the commit can have reclaimed anything.
const LOADED: &str = "CREATE TABLE t (id int PRIMARY KEY, tag text UNIQUE, body text)
                      WITH (autovacuum_enabled = false, toast.autovacuum_enabled = false);
                      ALTER TABLE t ALTER body SET STORAGE EXTERNAL";

fn load(from: u64, rows: u64) -> String {
    format!(
        "INSERT INTO t SELECT g, md5(g::text), CASE WHEN g % 100 = 0 THEN repeat('x', 4000) END
         FROM generate_series({from}, {from} + {rows} - 1) g"
    )
}

#[test]
fn the_member_that_took_a_load_ends_no_larger_than_the_others() {
    let group = Group::start(2);
    group.run(LOADED);
    let sessions = [1, 2].map(|id| group.synchronized(id));
    for from in [1, MANY + 1] {
        sessions[0].run(&load(from, MANY));
        for size in ["pg_table_size('t')", "pg_relation_size('t_pkey')", "pg_indexes_size('t')"] {
            let [origin, other] =
                sessions.each_ref().map(|it| it.number(&format!("SELECT {size}")));
            assert!(origin <= other + other / 10, "{size} is {origin}, and {other} elsewhere");
        }
        // The planner must not be left thinking that the table is empty.
        let estimates = "SELECT relpages, reltuples FROM pg_class
                         WHERE relname IN ('t', 't_pkey') ORDER BY relname";
        assert_eq!(sessions[0].run(estimates), sessions[1].run(estimates));
    }
    group.assert_identical();
}

#[test]
fn a_load_is_not_reclaimed_if_it_is_small_beside_its_table_or_the_table_is_locked() {
    let group = Group::start(1);
    group.run(LOADED);
    let [loader, holder] = [1; 2].map(|id| group.session(id));
    let vacuums = || loader.number("SELECT pg_stat_get_vacuum_count('t'::regclass)");

    holder.run("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE");
    loader.run(&load(1, MANY));
    holder.run("ROLLBACK");
    assert_eq!(vacuums(), 0);

    // Large enough for a spool, and on a hundredth of the pages.
    loader.run("INSERT INTO t SELECT -g, g, repeat('x', 4000) FROM generate_series(1, 1000) g");
    assert_eq!(vacuums(), 0);
    loader.run(&load(MANY + 1, MANY));
    assert!(vacuums() > 0);
    assert_eq!(loader.number("SELECT count(*) FROM t"), 2 * MANY as i64 + 1000);
}

#[test]
fn every_index_finds_the_rows_that_a_job_inserted_among_its_other_writes() {
    let group = Group::start(2);
    group.run(&format!("{LOADED}; ALTER TABLE t ADD gone int; {}", load(1, 1000)));
    group.run("ALTER TABLE t DROP gone");
    // Among them are rows with TOASTed values, and rows that take the keys of deleted ones.
    group.session(1).run(&format!(
        "BEGIN; DELETE FROM t WHERE id % 2 = 0; {} ON CONFLICT (id) DO UPDATE SET body = t.body || 'y';
         COMMIT",
        load(1, 5003)
    ));
    for id in [1, 2] {
        let session = group.synchronized(id);
        session.run("SET enable_seqscan = off");
        let found = "SELECT count(*) FROM generate_series(1, 5003) g
                     WHERE (SELECT tag FROM t WHERE id = g) = md5(g::text)
                       AND (SELECT id FROM t WHERE tag = md5(g::text)) = g";
        assert_eq!(session.number(found), 5003);
        assert_eq!(session.number("SELECT count(*) FROM t WHERE body = repeat('x', 4000)"), 50);
    }
    group.assert_identical();
}
