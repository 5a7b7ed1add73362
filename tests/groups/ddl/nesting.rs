//! What a function does from within another statement, which must not pass for that statement's own doing.

use interlock_tests::{Group, Raw, wait_until};

const RUN: &str = "CREATE FUNCTION run(sql text) RETURNS int LANGUAGE plpgsql
                   AS 'BEGIN EXECUTE sql; RETURN 1; END'";

/// Has `outer` run `inner` for its one row, before its own write is reported.
fn returning(outer: &str, inner: &str) -> String {
    format!("{outer} RETURNING run($inner$ {inner} $inner$)")
}

#[test]
fn ddl_amid_a_statement_does_not_reorder_its_writes() {
    let group = Group::start(3);
    let (client, other) = (group.session(1), group.synchronized(2));
    client.run(RUN);
    client.run(
        "CREATE TABLE booking (id int PRIMARY KEY, seat int UNIQUE); CREATE TABLE log (sql text);
         CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN PERFORM run(current_setting(''my.sql'')); RETURN NULL; END';
         CREATE TRIGGER fire BEFORE TRUNCATE ON log EXECUTE FUNCTION fire()",
    );
    let (update, resell) = (
        "UPDATE booking SET seat = 2",
        "UPDATE booking SET seat = 3; INSERT INTO booking VALUES (2, 2)",
    );
    // One row goes and one comes, so the table's size says nothing.
    let swap = "WITH gone AS (DELETE FROM booking RETURNING id) INSERT INTO booking SELECT id, 2 FROM gone";
    let wrappers = [
        "SELECT run(current_setting('my.sql'))",
        "CREATE TEMP TABLE result ON COMMIT DROP AS SELECT run(current_setting('my.sql'))",
        "TRUNCATE log",
    ];
    for wrapper in wrappers {
        for outer in [update, swap] {
            let attempt = |ddl: &str| {
                let sql = returning(outer, &format!("{resell}; {ddl}"));
                format!("SET LOCAL my.sql = $sql$ {sql} $sql$; {wrapper}")
            };
            client.run("DELETE FROM booking; INSERT INTO booking VALUES (1, 1)");
            client.fails(&attempt("CREATE TABLE lasting ()"), "0A000");
            client.run(&attempt("CREATE TEMP TABLE scratch () ON COMMIT DROP"));
            let rows = other.run("SELECT * FROM booking ORDER BY id");
            assert_eq!(rows, ["1|3", "2|2"], "{outer} within {wrapper}");
        }
    }
    group.assert_identical();
}

#[test]
fn an_insert_that_on_conflict_takes_back_is_no_uncaptured_write() {
    let group = Group::start(3);
    let client = group.session(1);
    client.run(RUN);
    // The rival row arrives after the check for conflicts, and before the unique index's entry.
    client.run(
        "CREATE TABLE t (id int, n int);
         CREATE FUNCTION rival(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF n = 1 THEN PERFORM public.run('INSERT INTO public.t VALUES (1, 2)'); END IF;
             RETURN n;
         END $$;
         CREATE INDEX ON t (rival(n)); CREATE UNIQUE INDEX ON t (id)",
    );
    client.run("BEGIN; INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO NOTHING");
    assert_eq!(client.value("SELECT pg_stat_get_xact_tuples_deleted('t'::regclass)"), "1");
    client.run("COMMIT");
    assert_eq!(group.synchronized(2).run("SELECT * FROM t"), ["1|2"]);
}

#[test]
fn a_background_process_commits_no_change_of_any_kind() {
    let group = Group::start(3);
    let (client, other) = (group.session(1), group.synchronized(2));
    client.run(RUN);
    client.run(
        "CREATE TABLE booking (buyer text); INSERT INTO booking VALUES ('Ann');
         CREATE FUNCTION innocent(sql text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             RETURN CASE WHEN current_query() IS NULL THEN public.run(sql) ELSE 1 END;
         END $$",
    );
    let deeds = [
        "DELETE FROM public.booking; INSERT INTO public.booking VALUES ('Bob')",
        "PREPARE p AS SELECT 1 INTO public.den WHERE false; EXPLAIN ANALYZE EXECUTE p",
        "UPDATE pg_class SET relname = 'den' WHERE relname = 't2'",
    ];
    for (n, deed) in deeds.into_iter().enumerate() {
        client.run(&format!(
            "CREATE TABLE t{n} (sql text); CREATE INDEX ON t{n} (innocent(sql));
             INSERT INTO t{n} VALUES ($${deed}$$)"
        ));
        // The other members follow in the background.
        client.run(&format!("ANALYZE t{n}"));
    }
    client.run("ANALYZE booking");
    let is_done = "SELECT count(*) FROM pg_stats WHERE tablename = 'booking'";
    wait_until("member 2 has analyzed", || other.number(is_done) == 1);
    assert_eq!(other.value("SELECT buyer, to_regclass('den') IS NULL FROM booking"), "Ann|t");
    assert_eq!(group.log(2).matches("could not complete maintenance").count(), deeds.len());
    group.assert_identical();
}

#[test]
fn explain_creates_no_table_from_within_another_statement() {
    let group = Group::start(3);
    let client = group.session(1);
    client.run(RUN);
    client.run(
        "CREATE FUNCTION act() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             RETURN CASE WHEN current_query() LIKE '%-- now'
                 THEN public.run('EXPLAIN ANALYZE EXECUTE p') ELSE 1 END;
         END $$;
         CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM act(); RETURN NULL; END';
         CREATE TABLE bait AS SELECT 1 n; CREATE INDEX ON bait ((n + act()))",
    );
    client.run(
        "CREATE TEMP TABLE scratch (); CREATE TRIGGER fire BEFORE TRUNCATE ON scratch EXECUTE FUNCTION fire();
         PREPARE p AS SELECT 1 INTO public.den",
    );
    for sql in [
        "TRUNCATE scratch",
        "CREATE TABLE copy AS SELECT act()",
        "ANALYZE bait",
        "REINDEX TABLE bait",
    ] {
        // The cached description of the index has had the call folded away.
        client.run("ALTER TABLE bait SET (fillfactor = 90)");
        client.fails(&format!("{sql} -- now"), "0A000");
    }
    group.assert_identical();
}

#[test]
fn rules_leave_a_statement_its_own_tag() {
    let group = Group::start(3);
    group.session(1).run(
        "CREATE TABLE told (n int); CREATE RULE r AS ON INSERT TO told DO ALSO NOTIFY everyone;
         CREATE TABLE turned (n int); CREATE RULE r AS ON INSERT TO turned DO INSTEAD UPDATE told SET n = NEW.n;
         CREATE TABLE mute (n int); CREATE RULE r AS ON DELETE TO mute DO INSTEAD NOTHING",
    );
    let mut client = Raw::connect(&group.url(1));
    assert_eq!(client.query("INSERT INTO told VALUES (1)"), "C:INSERT 0 1, Z:I");
    assert_eq!(client.query("INSERT INTO turned VALUES (2)"), "C:INSERT 0 0, Z:I");
    assert_eq!(
        client.query("INSERT INTO mute VALUES (1); DELETE FROM mute"),
        "C:INSERT 0 1, C:DELETE 0, Z:I"
    );
}

#[test]
fn a_temporary_definition_leaves_permanent_objects_alone() {
    let group = Group::start(3);
    let client = group.session(1);
    client.run("CREATE OPERATOR === (LEFTARG = int, RIGHTARG = int, FUNCTION = int4eq)");
    let create = "CREATE OPERATOR pg_temp.!== (LEFTARG = int, RIGHTARG = int, FUNCTION = int4ne";
    for link in ["NEGATOR", "COMMUTATOR"] {
        client.fails(&format!("{create}, {link} = OPERATOR(public.===))"), "0A000");
    }
    client.run(&format!("{create}, NEGATOR = OPERATOR(pg_temp.===))"));
    client.run(
        "CREATE TEMP VIEW v AS SELECT 1 a; CREATE OR REPLACE TEMP VIEW v AS SELECT 2 a;
         COMMENT ON VIEW v IS 'one'; COMMENT ON VIEW v IS 'two';
         GRANT SELECT ON v TO PUBLIC; ALTER VIEW v RENAME TO w",
    );
    group.assert_identical();
}

#[test]
fn a_functions_write_to_a_catalog_is_refused_beside_any_other_statement() {
    let group = Group::start(1);
    let admin = group.superuser(1);
    admin.run("CREATE TABLE booking (id int PRIMARY KEY)");
    let mut calls = vec!["pg_replication_origin_create('depot')"];
    if interlock_tests::postgres_major() >= 18 {
        calls.push("pg_restore_relation_stats('schemaname', 'public', 'relname', 'booking', 'relpages', 9)");
    }
    for sql in [
        "CREATE TABLE fare (); SELECT CALL",
        "SELECT CALL; CREATE TABLE fare ()",
        "CREATE TEMP TABLE scratch (); SELECT CALL",
        "SELECT CALL; ANALYZE booking; INSERT INTO booking VALUES (1)",
        "LOCK booking; SELECT CALL",
        "NOTIFY sold; SELECT CALL",
        "EXPLAIN ANALYZE SELECT CALL",
        "BEGIN; DECLARE it CURSOR FOR SELECT CALL; FETCH it; COMMIT",
        "DO $$ BEGIN CREATE TABLE fare (); PERFORM CALL; CREATE TABLE toll (); END $$",
        "CREATE TABLE fare AS SELECT CALL IS NULL AS it",
    ] {
        calls.iter().for_each(|call| _ = admin.fails(&sql.replace("CALL", call), "0A000"));
    }
    assert_eq!(
        admin.value("SELECT count(*), to_regclass('fare') IS NULL FROM pg_replication_origin"),
        "0|t"
    );
    admin.run(&format!(
        "BEGIN; CREATE TABLE fare (); SAVEPOINT it; SELECT {}; ROLLBACK TO it; CREATE TABLE toll (); COMMIT",
        calls[0]
    ));
}
