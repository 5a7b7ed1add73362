//! No cycle of waits keeps a table closed, and none is found where PostgreSQL would find none.

use interlock_tests::{Group, Mode, Pending, Session, wait_until};

use crate::transactions::row_locks::blocked;

fn start() -> Group {
    let group = Group::in_mode(Mode::Default, 2);
    group.run(
        "CREATE TABLE sale (seat int); CREATE TABLE train (stops int[]);
         CREATE INDEX by_stop ON train USING gin (stops)",
    );
    group
}

fn begun(group: &Group, member: u64, sql: &str) -> Session {
    let session = group.synchronized(member);
    session.run("SET interlock.retries = 0");
    session.run(&format!("BEGIN; {sql}"));
    session
}

/// Sends `LOCK sale` through member 1, and returns a session of member 2 that came to that table after the
/// survey. So the lock waits for it with the table closed.
///
/// That wait doubles at each try. Overlapping readers use up so many that it outlasts a search for deadlocks.
fn close_sale_on_a_reader(group: &Group, migration: &Session) -> (Pending, Session) {
    let observer = group.superuser(2).with_local_ids();
    let is_closed = || {
        let sql = "SELECT count(*) FROM pg_locks
                   WHERE relation = 'sale'::regclass AND mode = 'AccessExclusiveLock' AND granted";
        observer.number(sql) > 0
    };
    let is_surveyed = |pid: i64| {
        let sql = format!("SELECT key FROM interlock.locks WHERE {pid} = ANY (blocking_pids)");
        let wait = observer.run(&sql);
        !wait.is_empty() && !is_closed() && observer.run(&sql) == wait
    };
    let read = || {
        let reader = begun(group, 2, "TABLE sale");
        let pid = reader.process_id("SELECT pg_backend_pid()");
        (reader, pid)
    };
    let mut reader = read();
    let lock = migration.send("LOCK sale");
    for _ in 0..5 {
        wait_until("the lock waits with the table open", || is_surveyed(reader.1));
        std::mem::replace(&mut reader, read()).0.run("COMMIT");
    }
    wait_until("the lock has had its next try", || is_closed() || is_surveyed(reader.1));
    (lock, reader.0)
}

/// In PostgreSQL the seller would be let past the lock in its queue.
#[test]
fn a_cycle_through_a_table_that_is_only_being_closed_has_no_victim() {
    let group = start();
    let (migration, seller) =
        (begun(&group, 1, ""), begun(&group, 1, "SELECT pg_advisory_xact_lock(1)"));
    let (lock, reader) = close_sale_on_a_reader(&group, &migration);
    let turn = reader.send("SELECT pg_advisory_xact_lock(1)");
    seller.run("INSERT INTO sale VALUES (1); COMMIT");
    turn.wait().unwrap();
    reader.run("COMMIT");
    lock.wait().unwrap();
}

#[test]
fn a_victim_that_is_run_again_does_not_keep_its_deadlock_alive() {
    let group = Group::in_mode(Mode::Default, 3);
    group.run("CREATE TABLE sale (seat int)");
    let copy = "CREATE TABLE archive (LIKE sale)";
    let first = begun(&group, 1, copy);
    let others = [2, 3].map(|id| group.synchronized(id));
    let copies = others.each_ref().map(|it| blocked(&group, it, copy));
    first.run("ALTER TABLE sale ADD note text; COMMIT");
    for copy in copies {
        let error = copy.wait().unwrap_err();
        assert!(["42P07", "40001"].contains(&&*error.code), "{error:?}");
    }
}

#[test]
fn a_table_lock_that_waits_for_a_job_which_waits_for_it_is_a_deadlock() {
    let group = start();
    group.allow_lost_table_locks();
    let job = begun(&group, 1, "TABLE sale; ALTER INDEX by_stop SET (fastupdate = off)");
    // It gets at the index as if its member had lost the lock on that table.
    let migration = begun(&group, 2, "SET LOCAL interlock.rehearse_lost_table_locks = on");
    migration.run("TABLE train; SET LOCAL interlock.rehearse_lost_table_locks = off");
    let commit = job.send("COMMIT");
    let observer = group.superuser(2);
    let workers =
        "SELECT count(*) FROM pg_locks WHERE relation = 'by_stop'::regclass AND NOT granted";
    wait_until("the job's worker waits", || observer.number(workers) > 0);
    migration.fails("ALTER TABLE sale ADD note text", "40P01");
    commit.wait().unwrap();
    group.assert_identical();
}

#[test]
fn a_lock_follows_its_name_to_another_table() {
    let group = start();
    let swaps = ["DROP TABLE sale", "ALTER TABLE sale RENAME TO old_sale"];
    let locks =
        ["LOCK sale", "LOCK sale IN SHARE MODE", "TRUNCATE sale", "CREATE INDEX ON sale (seat)"];
    for (swap, sql) in swaps.into_iter().flat_map(|swap| locks.map(|sql| (swap, sql))) {
        group.run("DROP TABLE IF EXISTS old_sale; CREATE TABLE next (seat int)");
        let migration = begun(&group, 1, &format!("{swap}; ALTER TABLE next RENAME TO sale"));
        let waiter = begun(&group, 2, "");
        let lock = blocked(&group, &waiter, sql);
        migration.run("COMMIT");
        lock.wait().unwrap_or_else(|error| panic!("{sql} behind {swap}: {error:?}"));
        // Its own member lets it pass the lock that it has in the group.
        waiter.run("INSERT INTO sale VALUES (1)");
        let seller = group.synchronized(1);
        let sale = blocked(&group, &seller, "INSERT INTO sale VALUES (2)");
        waiter.run("COMMIT");
        sale.wait().unwrap();
    }
    group.assert_identical();
}

/// It would otherwise queue for that name, and then fence its next table without holding it.
#[test]
fn a_lock_lets_go_of_a_name_whose_table_was_dropped_while_it_waited() {
    let group = start();
    group.run("CREATE TABLE next (seat int)");
    let (reader, dropper) = (begun(&group, 1, "TABLE train"), begun(&group, 1, "DROP TABLE sale"));
    let waiter = begun(&group, 2, "");
    let lock = blocked(&group, &waiter, "LOCK sale, train");
    dropper.run("COMMIT");
    group.synchronized(2).run("TABLE next");
    let renamer = begun(&group, 1, "ALTER TABLE next RENAME TO sale");
    reader.run("COMMIT");
    assert_eq!(lock.wait().unwrap_err().code, "42P01");
    renamer.run("COMMIT");
}

#[test]
fn a_sale_waits_for_a_change_of_an_index_or_of_a_composite_type() {
    let group = start();
    group.run("CREATE TYPE place AS (coach int); ALTER TABLE train ADD first_seat place");
    let changes = [
        "ALTER INDEX by_stop SET (fastupdate = off)",
        "ALTER INDEX by_stop RESET (fastupdate)",
        "ALTER TYPE place RENAME ATTRIBUTE coach TO car",
        "ALTER TYPE place RENAME ATTRIBUTE car TO coach",
        "ALTER TYPE place RENAME TO spot",
        "ALTER TYPE spot RENAME TO place",
    ];
    for (change, member) in changes.into_iter().zip([1, 2].into_iter().cycle()) {
        let (migration, seller) = (begun(&group, 1, change), group.synchronized(member));
        let sale = blocked(&group, &seller, "INSERT INTO train VALUES ('{1}', ROW(1))");
        migration.run("COMMIT");
        sale.wait().unwrap_or_else(|error| panic!("behind {change}: {error:?}"));
    }
    group.assert_identical();
}

/// Each member repeats an `ANALYZE` in the background, where it holds the parent while it asks for the child.
#[test]
fn nobody_waits_behind_maintenance_that_waits_for_a_closed_table() {
    let group = start();
    group.run("CREATE TABLE refund () INHERITS (sale); INSERT INTO refund VALUES (1)");
    let observer = group.superuser(1).with_local_ids();
    let await_maintenance_at = |table: &str| {
        let sql = format!(
            "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
              WHERE backend_type = 'interlock maintenance' AND relation = '{table}'::regclass AND NOT granted"
        );
        wait_until("maintenance waits", || observer.number(&sql) > 0);
    };
    let gate = begun(&group, 1, "LOCK ONLY sale IN SHARE UPDATE EXCLUSIVE MODE");
    group.synchronized(2).run("ANALYZE sale");
    await_maintenance_at("sale");
    let (first, second) = (begun(&group, 1, "LOCK train"), begun(&group, 2, "LOCK refund"));
    gate.run("COMMIT");
    await_maintenance_at("refund");
    let lock = blocked(&group, &second, "LOCK train");
    first.run("LOCK ONLY sale; COMMIT");
    lock.wait().unwrap();
    second.run("COMMIT");
}

/// A change of the schema epoch locks the rows of each table that it writes, which passes `SHARE UPDATE EXCLUSIVE`.
#[test]
fn a_lock_on_all_rows_lets_in_the_mode_that_it_passes() {
    let group = start();
    let migration = group.superuser(1);
    migration.run("CREATE OPERATOR FAMILY seats USING btree");
    migration.run(
        "BEGIN; ALTER OPERATOR FAMILY seats USING btree ADD OPERATOR 1 < (int, int);
         INSERT INTO sale VALUES (1)",
    );
    let other = begun(&group, 2, "SELECT pg_advisory_xact_lock(1)");
    let lock = blocked(&group, &migration, "SELECT pg_advisory_xact_lock(1)");
    other.run("ANALYZE sale; ROLLBACK");
    lock.wait().unwrap();
    migration.run("COMMIT");
    group.assert_identical();
}

/// While the table is open, each of the rebuild's transactions can wait for newcomers who wait for the migration.
#[test]
fn a_survey_waits_for_only_one_transaction_of_a_concurrent_reindex() {
    let group = start();
    let (operator, observer) = (group.synchronized(1), group.superuser(1));
    let await_rebuild_behind = |session: &Session| {
        let pid = session.value("SELECT pg_backend_pid()");
        let sql = format!(
            "SELECT count(*) FROM pg_stat_activity WHERE {pid} = ANY (pg_blocking_pids(pid))"
        );
        wait_until("the rebuild waits", || observer.number(&sql) > 0);
    };
    let writer = begun(&group, 1, "SAVEPOINT in_a_backend; INSERT INTO train VALUES ('{1}')");
    let rebuild = operator.send("REINDEX INDEX CONCURRENTLY by_stop");
    await_rebuild_behind(&writer);
    let migration = begun(&group, 2, "");
    let lock = blocked(&group, &migration, "LOCK train");
    let wait =
        || observer.run("SELECT key FROM interlock.locks WHERE NOT granted AND member_id = 2");
    let survey = wait();

    let reader = begun(&group, 1, "SAVEPOINT in_a_backend; TABLE train");
    writer.run("ROLLBACK");
    await_rebuild_behind(&reader);
    assert_eq!(survey.len(), 1);
    wait_until("the first survey has ended", || wait() != survey);
    reader.run("COMMIT");
    lock.wait().unwrap();
    migration.run("COMMIT");
    rebuild.wait().unwrap();
}
