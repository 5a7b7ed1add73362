//! A schema change stops whom PostgreSQL's locks would stop, for as long, and nobody else.

use interlock_tests::{Group, Session, block_on, wait_until};

use crate::transactions::plain_locks::UNSEEN;
use crate::transactions::row_locks::blocked;

pub fn start() -> Group {
    let group = Group::start(2);
    group.wait_until_acquainted();
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, name text); INSERT INTO train VALUES (1, 'first');
         CREATE TABLE ticket (train int REFERENCES train, note text); INSERT INTO ticket VALUES (1)",
    );
    group
}

/// A session that gets the first error, where the gateway might have run its statement again.
fn client(group: &Group, member: u64) -> Session {
    let session = group.synchronized(member);
    session.run("SET interlock.retries = 0");
    session
}

fn begin(group: &Group, member: u64, sql: &str) -> Session {
    let session = client(group, member);
    session.run(&format!("BEGIN; {sql}"));
    session
}

fn wait_for_backends(group: &Group, member: u64, condition: &str, count: i64) {
    let watcher = group.superuser(member);
    let query = format!("SELECT count(*) FROM pg_stat_activity WHERE {condition}");
    wait_until(&format!("{count} have {condition}"), || watcher.number(&query) == count);
}

fn wait_for_lock_waits(group: &Group, member: u64, count: i64) {
    wait_for_backends(group, member, "wait_event_type = 'Lock'", count);
}

#[test]
fn a_reader_that_queues_behind_a_change_does_not_overtake_its_commit() {
    let group = start();
    let changer = begin(&group, 1, "ALTER TABLE train ADD seats int DEFAULT 9");
    let reader = begin(&group, 1, "SELECT");
    let read = reader.send("TABLE train");
    wait_for_lock_waits(&group, 1, 1);
    changer.run("COMMIT");
    assert_eq!(read.wait().unwrap(), ["1|first|9"]);
}

/// As `pg_repack` hands a table to its second connection.
#[test]
fn a_weak_table_lock_that_queues_behind_a_change_shows_in_pg_locks() {
    let group = start();
    let changer = begin(&group, 1, "LOCK train; ALTER TABLE train ADD seats int DEFAULT 9");
    let second = client(&group, 1);
    let locking = second.send("BEGIN; LOCK train IN ACCESS SHARE MODE; TABLE train");
    wait_for_lock_waits(&group, 1, 1);
    changer.run("COMMIT");
    assert_eq!(locking.wait().unwrap(), ["1|first|9"]);
}

#[test]
fn a_writer_that_waited_for_an_index_build_commits() {
    let group = start();
    let changer = begin(&group, 1, "CREATE INDEX ON train (name)");
    let writer = begin(&group, 1, "SET LOCAL interlock.optimistic = off; SELECT");
    let write = writer.send("INSERT INTO train VALUES (2); COMMIT");
    wait_for_lock_waits(&group, 1, 1);
    changer.run("COMMIT");
    write.wait().unwrap();
}

#[test]
fn a_change_that_waits_for_its_lock_stops_nobody() {
    let group = start();
    let (writer, changer) = (begin(&group, 1, "INSERT INTO train VALUES (2)"), client(&group, 1));
    let change = changer.send("ALTER TABLE train ADD seats int");
    wait_for_lock_waits(&group, 1, 1);
    client(&group, 1).run("INSERT INTO train VALUES (3)");
    client(&group, 2).run("INSERT INTO train VALUES (4)");
    writer.run("ROLLBACK");
    change.wait().unwrap();
}

#[test]
fn a_check_of_a_foreign_key_loses_only_to_locks_that_would_stop_it() {
    let group = start();
    group.allow_lost_table_locks();
    group.run(
        "CREATE TABLE station (id int UNIQUE, code int); INSERT INTO station VALUES (1, 1);
         ALTER TABLE ticket ADD station int REFERENCES station (id)",
    );
    for (change, commits) in [
        ("CREATE INDEX by_name ON train (name)", true),
        ("CREATE TABLE refund (train int REFERENCES train)", true),
        ("BEGIN; LOCK train IN EXCLUSIVE MODE; COMMIT", false),
        // Without a primary key, this changes what those claim who remove the row.
        ("CREATE UNIQUE INDEX ON station (code)", false),
    ] {
        let seller = begin(&group, 2, if commits { "SELECT" } else { UNSEEN });
        seller.run("INSERT INTO ticket (train, station) VALUES (1, 1)");
        client(&group, 1).run(change);
        assert_eq!(seller.try_run("COMMIT").is_ok(), commits, "{change}");
    }
}

#[test]
fn renaming_an_index_aborts_writers_only_if_they_name_it() {
    let group = start();
    group.lose_table_locks();
    group.run("CREATE INDEX plain ON ticket (note); CREATE INDEX computed ON ticket (lower(note))");
    for (index, commits) in [("plain", true), ("computed", false)] {
        let seller = begin(&group, 2, "INSERT INTO ticket VALUES (1, 'a')");
        client(&group, 1).run(&format!("ALTER INDEX {index} RENAME TO {index}_renamed"));
        assert_eq!(seller.try_run("COMMIT").is_ok(), commits, "{index}");
    }
    group.assert_identical();
}

#[test]
fn tables_that_a_long_change_does_not_lock_are_written_meanwhile() {
    let group = start();
    group.run(
        "CREATE TABLE sale (day int, train int) PARTITION BY LIST (day);
         CREATE TABLE today PARTITION OF sale FOR VALUES IN (1);
         CREATE TABLE loaded (LIKE sale); INSERT INTO loaded VALUES (0, 1)",
    );
    // The sandbox takes a superuser's function at its word.
    group
        .superuser(1)
        .run("CREATE FUNCTION nap(float8) RETURNS void IMMUTABLE LANGUAGE internal AS 'pg_sleep'");
    group.run("CREATE INDEX ON ONLY sale ((nap(600 * (1 - day))::text))");
    for (change, sale) in [
        (
            "ALTER TABLE ticket ALTER note TYPE text USING nap(600 * train)",
            "UPDATE train SET name = 'a'",
        ),
        (
            "ALTER TABLE sale ATTACH PARTITION loaded FOR VALUES IN (0)",
            "INSERT INTO sale VALUES (1)",
        ),
    ] {
        let changer = client(&group, 1);
        let running = changer.send(change);
        wait_for_backends(&group, 1, "wait_event = 'PgSleep'", 1);
        client(&group, 2).run(sale);
        block_on(changer.client().cancel_token().cancel_query(tokio_postgres::NoTls)).unwrap();
        assert_eq!(running.wait().unwrap_err().code, "57014", "{change}");
    }
}

#[test]
fn a_concurrent_index_waits_for_open_writers_and_stops_nobody() {
    let group = start();
    group.allow_lost_table_locks();
    let open = [1, 2].map(|it| begin(&group, it, &format!("INSERT INTO train VALUES (1{it})")));
    let builder = client(&group, 1);
    let build = blocked(&group, &builder, "CREATE INDEX CONCURRENTLY ON train ((1 / id))");
    client(&group, 2).run("INSERT INTO train VALUES (3)");
    // This one has lost the table's lock, and its row could not be indexed.
    let unseen = format!("{UNSEEN}; INSERT INTO train VALUES (0)");
    let late = begin(&group, 2, &unseen);
    open.iter().for_each(|writer| drop(writer.run("COMMIT")));
    build.wait().unwrap();
    late.fails("COMMIT", "40001");
    group.wait_for_indexes();
    group.assert_identical();
}

#[test]
fn a_concurrent_index_waits_for_a_lone_writer_on_either_member() {
    let group = start();
    let builder = client(&group, 1);
    for member in [1, 2] {
        let writer = begin(&group, member, &format!("INSERT INTO train VALUES (1{member})"));
        let build = blocked(&group, &builder, "CREATE INDEX CONCURRENTLY ON train ((1 / id))");
        writer.run("COMMIT");
        build.wait().unwrap();
        group.wait_for_indexes();
    }
    group.assert_identical();
}

#[test]
fn a_concurrent_index_waits_for_a_writer_that_came_during_its_wait() {
    let group = start();
    let builder = client(&group, 1);
    for member in [1, 2] {
        let open = begin(&group, 1, "INSERT INTO train VALUES (11)");
        let build = blocked(&group, &builder, "CREATE INDEX CONCURRENTLY i ON train ((1 / id))");
        let late = begin(&group, member, "INSERT INTO train VALUES (0)");
        open.run("ROLLBACK");
        late.run("COMMIT");
        assert_eq!(build.wait().unwrap_err().code, "22012");
        builder.run("DROP INDEX i; DELETE FROM train WHERE id = 0");
    }
    group.assert_identical();
}

#[test]
fn a_concurrent_reindex_ends_beside_readers_that_overlap() {
    reindex_beside_readers_that_overlap(&start());
}

#[test]
fn a_concurrent_reindex_does_not_deadlock_with_those_who_read_and_then_write() {
    let group = start();
    let sales = std::sync::Arc::new(());
    std::thread::scope(|scope| {
        for _ in 0..4 {
            let (seller, sales) = (client(&group, 1), std::sync::Arc::downgrade(&sales));
            scope.spawn(move || {
                while sales.strong_count() > 0 {
                    let sale =
                        "TABLE train; SELECT pg_sleep(0.002); DELETE FROM train WHERE id = 0";
                    let _ = seller.try_run(sale).inspect_err(|it| assert_eq!(it.code, "40001"));
                }
            });
        }
        let _sales = sales;
        reindex_beside_readers_that_overlap(&group);
    });
}

/// Many cached plans and much news of the catalog make PostgreSQL slow to come to its own locks.
#[test]
fn a_rollback_lets_no_other_members_writer_in_before_its_own_lock_has_gone() {
    let group = start();
    let (owner, writer) = (client(&group, 1), client(&group, 2));
    owner.run(
        "DO $$ BEGIN FOR n IN 1..5000 LOOP EXECUTE format('PREPARE p%s AS TABLE ticket', n); END LOOP; END $$",
    );
    owner.run(
        "BEGIN; SAVEPOINT before; LOCK train IN SHARE MODE;
         DO $$ BEGIN FOR n IN 1..100 LOOP EXECUTE format('CREATE TEMPORARY VIEW v%s AS SELECT', n); END LOOP; END $$",
    );
    let write = blocked(&group, &writer, "INSERT INTO train VALUES (2)");
    owner.run("ROLLBACK TO before");
    write.wait().unwrap();
    assert_eq!(owner.number("SELECT count(*) FROM train"), 2);
    owner.run("COMMIT");
}

/// Returns the last reader.
pub fn reindex_beside_readers_that_overlap(group: &Group) -> Session {
    let (operator, watcher) = (client(group, 1), group.superuser(1));
    let read = || {
        let reader = begin(group, 1, "TABLE train");
        (reader.value("SELECT pg_backend_pid()"), reader)
    };
    let (mut pid, mut reader) = read();
    let reindex = operator.send("REINDEX INDEX CONCURRENTLY train_pkey");
    for round in 2.. {
        let waiters = format!(
            "SELECT count(*) FROM pg_stat_activity WHERE {pid} = ANY (pg_blocking_pids(pid)) AND wait_event = 'virtualxid'"
        );
        wait_until("it waits or ends", || reindex.is_answered() || watcher.number(&waiters) > 0);
        if reindex.is_answered() {
            break;
        }
        assert!(round < 20, "it never ends");
        client(group, 2).run(&format!("INSERT INTO train VALUES ({round})"));
        let next = read();
        reader.run("COMMIT");
        (pid, reader) = next;
    }
    reindex.wait().unwrap();
    reader
}

#[test]
fn a_concurrent_reindex_outlasts_a_reader_that_rolls_back_to_savepoints() {
    let group = start();
    let (operator, watcher) = (client(&group, 1), group.superuser(1));
    let reader = begin(&group, 1, "SAVEPOINT before; TABLE train");
    let reindex = operator.send("REINDEX INDEX CONCURRENTLY train_pkey");
    let pid = reader.value("SELECT pg_backend_pid()");
    let waiters =
        format!("SELECT count(*) FROM pg_stat_activity WHERE {pid} = ANY (pg_blocking_pids(pid))");
    let waits = || watcher.number(&waiters) > 0;
    wait_until("it waits", waits);
    for _ in 0..5 {
        reader.run("ROLLBACK TO before");
        assert!(waits(), "it has used up a try");
        reader.run("TABLE train");
    }
    reader.run("COMMIT");
    reindex.wait().unwrap();
}

fn wait_for_group_waits(group: &Group, count: i64) {
    let (watcher, query) =
        (group.superuser(1), "SELECT count(*) FROM interlock.locks WHERE NOT granted");
    wait_until(&format!("{count} wait in the lock table"), || watcher.number(query) == count);
}

#[test]
fn strong_locks_wait_for_each_other_across_members() {
    let group = start();
    let first = begin(&group, 1, "LOCK train IN EXCLUSIVE MODE");
    client(&group, 2).fails("BEGIN; LOCK train NOWAIT", "55P03");
    client(&group, 2).fails("SET lock_timeout = 50; TRUNCATE train CASCADE", "55P03");
    let second =
        begin(&group, 2, "SET LOCAL interlock.optimistic = off; LOCK ticket; TABLE ticket");
    let next = "INSERT INTO train SELECT max(id) + 1 FROM train; COMMIT";
    let waiting = second.send(&format!("LOCK train IN EXCLUSIVE MODE; {next}"));
    wait_for_group_waits(&group, 1);
    first.run("SAVEPOINT a");
    first.fails("LOCK ticket", "40P01");
    first.run(&format!("ROLLBACK TO a; {next}"));
    waiting.wait().unwrap();
    assert_eq!(second.run("SELECT id FROM train ORDER BY 1"), ["1", "2", "3"]);
}

#[test]
fn a_deadlock_through_a_commit_that_waits_for_a_reader_is_found() {
    let group = start();
    group.lose_table_locks();
    let changer = begin(&group, 1, "SELECT pg_advisory_xact_lock(1); ALTER TABLE train ADD a int");
    let reader = begin(&group, 2, "TABLE train");
    let commit = changer.send("COMMIT");
    reader.fails("SELECT pg_advisory_xact_lock(1)", "40P01");
    commit.wait().unwrap();
    reader.run("ROLLBACK; BEGIN; TABLE train");

    // Here the lock's holder only queues behind the job's worker, on another member than the reader.
    let holder = begin(&group, 1, "SELECT pg_advisory_xact_lock(1)");
    let change = changer.send("ALTER TABLE train ADD b int");
    wait_for_lock_waits(&group, 2, 1);
    let read = holder.send("TABLE train");
    reader.fails("SELECT pg_advisory_xact_lock(1)", "40P01");
    change.wait().unwrap();
    read.wait().unwrap();
}

/// A worker poses as a member of the client's lock group, and may lead one of its own already.
#[test]
fn taking_over_locks_leaves_a_workers_own_lock_group_intact() {
    let group = start();
    let (builder, watcher) = (client(&group, 1), group.superuser(1));
    builder.run("ALTER TABLE ticket SET (parallel_workers = 1)");
    for _ in 0..3 {
        builder.run("CREATE INDEX ON ticket (train)");
        watcher.run("SELECT pg_blocking_pids(pid) FROM pg_stat_activity");
    }
}

#[test]
fn a_deadlock_through_a_load_that_waits_for_a_schema_change_is_found() {
    let group = start();
    group.lose_table_locks();
    group.run("CREATE TYPE class AS ENUM ('a', 'b'); CREATE TABLE seat (class class)");
    let (reader, changer) = (begin(&group, 2, "TABLE train"), client(&group, 1));
    let change =
        changer.send("ALTER TYPE class RENAME VALUE 'b' TO 'c'; ALTER TABLE train ADD a int");
    let rows = "INSERT INTO seat SELECT 'a' FROM generate_series(1, 3000)";
    wait_for_lock_waits(&group, 2, 1);
    let loader = begin(&group, 1, &format!("SELECT pg_advisory_xact_lock(1); {rows}"));
    let load = loader.send("COMMIT");
    reader.fails("SELECT pg_advisory_xact_lock(1)", "40P01");
    change.wait().unwrap();
    assert_eq!(load.wait().unwrap_err().code, "40001");
}

#[test]
fn a_migration_that_waits_for_a_reader_does_not_hold_up_a_rewrite_of_pg_type() {
    let group = start();
    let (reader, changer) = (begin(&group, 2, "TABLE train"), client(&group, 1));
    let change = changer.send("ALTER TABLE train ADD seats int");
    wait_for_group_waits(&group, 1);
    group.superuser(2).run("REINDEX INDEX pg_type_oid_index");
    reader.run("COMMIT");
    change.wait().unwrap();
}

#[test]
fn a_rewrite_of_pg_type_is_refused_while_a_replay_has_its_index() {
    let group = start();
    group.allow_lost_table_locks();
    let (reader, changer) =
        (begin(&group, 2, &format!("{UNSEEN}; TABLE train")), client(&group, 1));
    let change = changer.send("ALTER TABLE train ADD seats int");
    wait_for_lock_waits(&group, 2, 1);
    for rewrite in ["VACUUM FULL pg_type", "REINDEX SYSTEM interlock"] {
        let error = group.superuser(2).fails(rewrite, "55P03");
        assert!(error.message.contains("while a schema change"), "{error:?}");
    }
    reader.run("COMMIT");
    change.wait().unwrap();
}
