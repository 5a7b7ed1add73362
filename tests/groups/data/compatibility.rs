//! Differences from plain PostgreSQL that its regression suite and sqlsmith brought to light.

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw, optimistic_groups, wait_until};

#[test]
fn rows_lie_in_the_order_in_which_they_were_last_written() {
    let group = Group::start(3);
    group.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)");
    group.run("UPDATE t SET n = 1 WHERE id = 2; UPDATE t SET n = 1 WHERE id = 1; INSERT INTO t VALUES (3)");
    for id in group.members() {
        assert_eq!(group.synchronized(id).run("SELECT id FROM t"), ["2", "1", "3"]);
    }
}

#[test]
fn a_chain_keeps_all_its_modes_through_a_commit() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("CREATE TABLE t (n int)");
    session.run("BEGIN DEFERRABLE; INSERT INTO t VALUES (1); COMMIT AND CHAIN");
    assert_eq!(session.value("SHOW transaction_deferrable"), "on");
}

#[test]
fn a_write_to_a_temporary_table_is_kept_however_it_came_about() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("CREATE TEMP TABLE scratch AS SELECT 1 AS n");
    session
        .run("CREATE FUNCTION add() RETURNS void LANGUAGE sql AS 'INSERT INTO scratch VALUES (2)'");
    session.run("CREATE TABLE t (n int)");
    session.run("DELETE FROM scratch WHERE n = 0; INSERT INTO t VALUES (1)");
    for write in [
        "SELECT add(); DELETE FROM scratch WHERE n = 1",
        "UPDATE scratch SET n = 3",
        "DO $$ BEGIN PERFORM add(); EXCEPTION WHEN OTHERS THEN END $$",
    ] {
        session.run(&format!("{write}; INSERT INTO t VALUES (2)"));
    }
    assert_eq!(
        session.run("SELECT n FROM scratch ORDER BY n; SELECT sum(n) FROM t"),
        ["2", "3", "7"]
    );
}

#[test]
fn concurrently_is_an_error_where_postgresql_makes_it_one() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run(
        "CREATE TABLE t (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF t FOR VALUES IN (1);
         CREATE INDEX whole ON t (n); CREATE INDEX a ON part (n); CREATE INDEX b ON part (n)",
    );
    for (statement, code) in [
        ("CREATE INDEX CONCURRENTLY ON t (n)", "0A000"),
        ("DROP INDEX CONCURRENTLY whole", "0A000"),
        ("DROP INDEX CONCURRENTLY a, b", "0A000"),
        ("DROP INDEX CONCURRENTLY a CASCADE", "0A000"),
        ("SELECT 1; CREATE UNIQUE INDEX CONCURRENTLY ON part (n)", "25001"),
        ("SELECT 1; DROP INDEX CONCURRENTLY a", "25001"),
        ("SELECT 1; ALTER TABLE t DETACH PARTITION part CONCURRENTLY", "25001"),
    ] {
        session.fails(statement, code);
    }
    assert_eq!(session.number("SELECT count(*) FROM pg_indexes WHERE schemaname = 'public'"), 4);
}

#[test]
fn a_concurrent_index_build_that_is_pre_empted_is_not_run_again() {
    let group = Group::start(3);
    group.lose_table_locks();
    // The sandbox takes a superuser's functions at their word.
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name';
         CREATE FUNCTION drawn(oid) RETURNS int8 IMMUTABLE LANGUAGE internal
             AS 'pg_sequence_last_value'",
    );
    group.run(
        "CREATE SEQUENCE gate; CREATE TABLE t AS SELECT 1 AS n;
         CREATE FUNCTION stalls(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
         SET search_path = public AS $$
         DECLARE gate regclass := 'public.gate'::varchar::name;
         BEGIN
             WHILE setting('interlock.member_id') = '1' AND drawn(gate) IS NULL
             LOOP PERFORM pg_sleep(0.01); END LOOP;
             RETURN n;
         END $$",
    );
    let (builder, other, watcher) = (group.session(1), group.synchronized(2), group.superuser(1));
    // Otherwise this might get the table first, and the client would only wait.
    let worker = interlock_tests::Stopped::worker(&group, 1);
    let build = builder.send("CREATE INDEX CONCURRENTLY ON t (stalls(n))");
    wait_until("the build has begun", || {
        watcher.number("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") > 0
    });
    other.run("ALTER TABLE t ADD m int");
    watcher.run("SET interlock.consistency = synchronized");
    wait_until("member 1 has the column", || watcher.try_run("SELECT m FROM t").is_ok());
    other.run("SELECT setval('gate', 1)");

    assert_eq!(build.wait().unwrap_err().code, "57014");
    drop(worker);
    let validity = "SELECT indisvalid FROM pg_index WHERE indrelid = 't'::regclass";
    for id in group.members() {
        let session = group.synchronized(id);
        wait_until("there is one index, and it is valid", || session.run(validity) == ["t"]);
    }
    group.assert_identical();
}

#[test]
fn a_statement_without_rows_is_described_in_a_failed_block() {
    let group = Group::start(1);
    group.run("CREATE TABLE t (n int)");
    let mut client = Raw::connect(&group.url(1));
    client.exchange(&[
        parse("insert", "INSERT INTO t VALUES ($1)"),
        parse("read", "TABLE t"),
        Sync,
    ]);
    // This empties the backend's cache of statements, and leaves the first client's alone.
    Raw::connect(&group.url(1)).query("DEALLOCATE ALL");
    let described = client.exchange(&[describe("insert"), Sync]);
    client.query("BEGIN; SELECT 1 / 0");
    assert_eq!(client.exchange(&[describe("insert"), Sync]), described.replace("Z:I", "Z:E"));
    assert_eq!(client.exchange(&[describe("read"), Sync]), "E:25P02, Z:E");
}

#[test]
fn a_statement_without_rows_is_described_after_losing_to_another_member() {
    optimistic_groups();
    let group = Group::start(3);
    group.run("CREATE TABLE t AS SELECT 1 n");
    let mut client = Raw::connect(&group.url(1));
    client.exchange(&[parse("insert", "INSERT INTO t VALUES ($1)"), Sync]);
    let described = client.exchange(&[describe("insert"), Sync]);
    client.query("BEGIN; UPDATE t SET n = 2");
    group.session(2).run("UPDATE t SET n = 3");
    group.synchronized(1).run("TABLE t");
    assert_eq!(client.query("TABLE t"), "E:40001, Z:E");
    assert_eq!(client.exchange(&[describe("insert"), Sync]), described.replace("Z:I", "Z:E"));
}

#[test]
fn deallocating_a_name_that_nobody_prepared_fails() {
    let group = Group::start(1);
    let mut client = Raw::connect(&group.url(1));
    client.exchange(&[parse("lower", "SELECT 1"), parse("Upper", "SELECT 2"), Sync]);
    client.query("BEGIN; PREPARE by_sql AS SELECT 3; SAVEPOINT s");
    for name in ["upper", "PREPARE \"LOWER\" -- none", "nothing;"] {
        assert_eq!(client.query(&format!("DEALLOCATE {name}")), "E:26000, Z:E");
        assert_eq!(client.query("ROLLBACK TO s"), "C:ROLLBACK, Z:T");
    }
    client.query("COMMIT");
    for name in ["LOWER", "PREPARE \"Upper\";", "by_sql"] {
        assert_eq!(client.query(&format!("DEALLOCATE {name}")), "C:DEALLOCATE, Z:I");
        assert_eq!(client.query(&format!("DEALLOCATE {name}")), "E:26000, Z:I");
    }
}

#[test]
fn a_check_runs_no_code_of_a_tables_owner() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE MATERIALIZED VIEW v AS TABLE t;
         CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
         BEGIN
             IF has_table_privilege('pg_authid', 'select') THEN RAISE 'ran as a superuser'; END IF;
             RETURN 0;
         END $$;
         CREATE INDEX ON t (n) WHERE n > trap(); CREATE INDEX ON v ((n + trap()));
         CREATE STATISTICS s ON (n + trap()) FROM t; ALTER TABLE t ADD m text DEFAULT 'not stored'",
    );
    // One member alone now stores the new column.
    group.synchronized(2).run("VACUUM FULL t");
    let report = group.admin(1).check().unwrap();
    assert!(report.passed() && report.tables == 2, "{report}");
}
