//! Functions that behave otherwise in a replay, and values that come out otherwise on each member.

use interlock_tests::{Group, Session};

fn sessions(group: &Group) -> Vec<Session> {
    group.members().into_iter().map(|id| group.synchronized(id)).collect()
}

/// Tells the origin, where a `DO` block issues the statement, from every replay.
const IS_REPLAY: &str = "
    CREATE FUNCTION is_replay() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$
    DECLARE stack text;
    BEGIN GET DIAGNOSTICS stack = PG_CONTEXT; RETURN stack NOT LIKE '%inline_code_block%'; END $$";

#[test]
fn a_function_can_do_nothing_in_a_replay_but_compute() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(IS_REPLAY);
    all[0].run(
        "CREATE TABLE booking (n int); CREATE SEQUENCE tickets; CREATE TABLE t (deed text);
         CREATE FUNCTION act(deed text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
             EXECUTE deed; RETURN 1;
         EXCEPTION WHEN feature_not_supported THEN RETURN 0; END $$;
         CREATE FUNCTION innocent(text) RETURNS int IMMUTABLE LANGUAGE sql
             AS 'SELECT CASE WHEN is_replay() THEN act($1) ELSE 0 END'",
    );
    let deeds = [
        "INSERT INTO booking VALUES (random() * 1e9)",
        "SELECT FROM booking",
        "SELECT setval('tickets', 7)",
        "CREATE SCHEMA den",
        "CREATE TEMPORARY TABLE den ()",
        "NOTIFY everyone",
        "SELECT pg_notify('everyone', '')",
        "SELECT set_config('work_mem', '1GB', false)",
        "SET work_mem = '1GB'",
        "SELECT pg_advisory_lock(1)",
        "LOCK booking",
        "SELECT lo_create(0)",
        "SELECT pg_backend_pid()",
        "SELECT clock_timestamp()",
    ];
    for deed in deeds {
        all[0].run(&format!("INSERT INTO t VALUES ($${deed}$$)"));
    }
    all[0].run("DO $$ BEGIN CREATE INDEX ON t (innocent(deed)); END $$");
    for session in &all {
        // The index has a 1 for each deed that its member's replay got away with.
        session.run("SET enable_seqscan = off; SET enable_bitmapscan = off");
        let stopped = session.number("SELECT count(*) FROM t WHERE innocent(deed) = 0");
        assert_eq!(stopped as usize, deeds.len());
        assert_eq!(session.value("SELECT count(*) FROM booking"), "0");
    }
    group.assert_identical();
}

#[test]
fn a_function_in_sql_is_confined_as_well() {
    let group = Group::start(3);
    let all = sessions(&group);
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name'",
    );
    all[0].run(
        "CREATE TABLE booking (n int); CREATE TABLE t AS SELECT 'interlock.applier' v;
         CREATE FUNCTION book() RETURNS int LANGUAGE sql AS 'INSERT INTO booking VALUES (1) RETURNING 1';
         CREATE FUNCTION booked() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT book()';
         CREATE FUNCTION inlined(text) RETURNS text LANGUAGE sql AS 'SELECT lower($1)'",
    );
    // It is volatile, which PostgreSQL overlooks once it has inlined it.
    all[0].run("CREATE UNIQUE INDEX ON t (inlined(v))");
    let index = "CREATE INDEX i ON t ((CASE WHEN setting(v)::bool THEN booked() END))";
    drop(all[0].try_run(index));
    assert!(all.iter().all(|it| it.value("SELECT count(*) FROM booking") == "0"));
    group.assert_identical();
}

#[test]
fn bounds_and_defaults_travel_as_the_values_that_the_origin_computed() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(IS_REPLAY);
    all[0].run(
        "CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE loose (n int);
         CREATE TABLE t AS SELECT 1 n;
         CREATE FUNCTION number() RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT 't'::regclass::int $$;
         CREATE DOMAIN numbered AS int DEFAULT 't'::regclass::int",
    );
    let state = "SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relispartition
                 UNION ALL SELECT t::text FROM t ORDER BY 1";
    for change in [
        "CREATE TABLE a PARTITION OF whole FOR VALUES IN ('t'::regclass::int)",
        "CREATE TABLE b PARTITION OF whole FOR VALUES IN (is_replay()::int, -1 - (random() * 1e9)::int)",
        "ALTER TABLE whole ATTACH PARTITION loose FOR VALUES IN (number() + 1)",
        "ALTER TABLE t ADD a int DEFAULT number(), ADD b bool DEFAULT is_replay(), ADD c numbered",
    ] {
        let seen = all[0].run(&format!("BEGIN; DO $$ BEGIN {change}; END $$; {state}"));
        all[0].run("COMMIT");
        all.iter().for_each(|it| assert_eq!(it.run(state), seen, "{change}"));
    }
    group.assert_identical();
}

#[test]
fn a_child_that_has_a_new_column_already_keeps_its_own_default() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(
        "CREATE TABLE parent AS SELECT 1 n; CREATE TABLE child (m int DEFAULT 7) INHERITS (parent);
         ALTER TABLE parent ADD m int DEFAULT pg_backend_pid()",
    );
    assert_eq!(all[1].value("INSERT INTO child DEFAULT VALUES RETURNING m"), "7");
    group.assert_identical();
}

#[test]
fn an_index_whose_comparison_fails_in_an_applier_is_set_aside() {
    let group = Group::start(3);
    let all = sessions(&group);
    // PostgreSQL finds out that it cannot compare these only when it has two.
    all[0].run("CREATE TABLE t (v json[] UNIQUE)");
    all[0].run("BEGIN; INSERT INTO t VALUES ('{1}')");
    all[1].run("BEGIN; INSERT INTO t VALUES ('{1, 2}')");
    all[..2].iter().for_each(|it| drop(it.try_run("COMMIT")));
    all[2].run("DELETE FROM t");
    // Whether it is valid now is each member's own affair.
    all[2].run("ALTER TABLE t DROP CONSTRAINT t_v_key");
    group.assert_identical();
}
