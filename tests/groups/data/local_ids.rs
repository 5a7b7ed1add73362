//! Transaction ids and row addresses are refused where they would come back meaning something else.

use interlock_tests::{Group, Session, block_on, force_parallel_mode};

fn start(members: u64) -> (Group, Session) {
    let group = Group::start(members);
    group.run(
        "CREATE TABLE fare (id int PRIMARY KEY, price int);
         INSERT INTO fare SELECT n, 0 FROM generate_series(1, 9) n",
    );
    let session = group.synchronized(1);
    (group, session)
}

fn refused(session: &Session, sql: &str) {
    session.fails(sql, "0A000");
    session.run("ROLLBACK");
}

#[test]
fn xmin_is_refused_as_a_version() {
    let (_group, session) = start(1);
    session.run(
        "CREATE VIEW versioned AS SELECT id, xmin AS version FROM fare;
         CREATE FUNCTION inlined() RETURNS TABLE (version xid) STABLE LANGUAGE sql AS 'SELECT xmin FROM fare';
         CREATE TABLE parts (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parts DEFAULT",
    );
    for sql in [
        "INSERT INTO fare VALUES (10, 0) RETURNING xmin",
        "SELECT xmin::text, price FROM fare",
        "UPDATE fare SET price = 1 WHERE id = 1 AND xmin = '700'",
        "DELETE FROM fare WHERE xmin::text = '700'",
        "SELECT id FROM fare WHERE xmin::text::int8 > 700",
        "SELECT (SELECT fare.xmin) FROM fare",
        "WITH old AS (SELECT xmax FROM fare) TABLE old",
        "SELECT cmin, cmax FROM fare",
        "SELECT xmin FROM parts",
        "TABLE versioned",
        "SELECT * FROM inlined()",
        "COPY (SELECT xmin FROM fare) TO STDOUT",
        "DO $$ BEGIN PERFORM xmin FROM fare; END $$",
        "MERGE INTO fare USING (VALUES (1)) one (id) ON fare.xmin = '700' WHEN MATCHED THEN DELETE",
    ] {
        refused(&session, sql);
    }
    assert_eq!(session.value("SELECT count(*), sum(price) FROM fare"), "9|0");
}

#[test]
fn what_stays_within_a_transaction_or_a_member_is_kept() {
    let (_group, session) = start(1);
    let upsert = "INSERT INTO fare VALUES (1, 5), (10, 5) ON CONFLICT (id) DO UPDATE SET price = 5";
    assert_eq!(session.run(&format!("{upsert} RETURNING id, xmax = 0")), ["1|f", "10|t"]);
    session.run("BEGIN; UPDATE fare SET price = 7 WHERE id = 2");
    for is_own in
        ["xmin = pg_current_xact_id()::xid", "(txid_current() % (2 ^ 32)::int8)::text = xmin::text"]
    {
        assert_eq!(
            session.run(&format!("UPDATE fare SET price = 8 WHERE {is_own} RETURNING id")),
            ["2"]
        );
    }
    session.run("COMMIT");
    for sql in [
        "SELECT max(age(xmin)) FROM fare",
        "SELECT xmin, ctid FROM pg_class WHERE ctid > '(0,0)'",
        "SELECT txid_current(), pg_snapshot_xmin(pg_current_snapshot()), pg_current_wal_lsn(), count(*) FROM fare",
        "CREATE TEMP TABLE mine AS SELECT txid_current(); SELECT xmin FROM mine WHERE ctid = '(0,1)'",
        "INSERT INTO fare VALUES (11, 0) RETURNING id",
    ] {
        assert!(!session.run(sql).is_empty(), "{sql}");
    }
}

#[test]
fn transaction_ids_snapshots_and_wal_positions_are_not_stored() {
    let (_group, session) = start(1);
    session.run(
        "CREATE TABLE outbox (event text, tx xid8 DEFAULT pg_current_xact_id());
         CREATE TABLE audit (tx text);
         CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
         DECLARE tx int8 := txid_current(); BEGIN INSERT INTO audit VALUES (tx); RETURN NULL; END $$;
         CREATE TRIGGER audit AFTER DELETE ON fare FOR EACH ROW EXECUTE FUNCTION audit()",
    );
    for sql in [
        "INSERT INTO outbox VALUES ('sold')",
        "DELETE FROM fare WHERE id = 1",
        "INSERT INTO audit VALUES (pg_current_snapshot())",
        "INSERT INTO audit VALUES (pg_current_wal_lsn())",
        "BEGIN; SELECT txid_current(); INSERT INTO audit VALUES ('700')",
        "BEGIN; INSERT INTO audit VALUES ('a'); SELECT pg_current_xact_id_if_assigned()",
        "SELECT pg_notify('news', txid_current()::text)",
        "CREATE TABLE tick AS SELECT txid_current_snapshot()",
        "ALTER TABLE fare ADD tx int8 DEFAULT txid_current()",
    ] {
        refused(&session, sql);
    }
    let stored =
        "SELECT (SELECT count(*) FROM outbox), (SELECT count(*) FROM audit), count(*) FROM fare";
    assert_eq!(session.value(stored), "0|0|9");
}

#[test]
fn a_ctid_finds_rows_only_in_the_transaction_that_read_it() {
    let (group, session) = start(2);
    let address = session.value("SELECT ctid FROM fare WHERE id = 1");
    session.run("CREATE TABLE saved AS SELECT ctid AS address FROM fare");
    for session in [&session, &group.synchronized(2)] {
        for condition in [
            format!("ctid = '{address}'"),
            format!("ctid::text = '{address}'"),
            format!("ctid = ANY ('{{\"{address}\"}}')"),
            format!("ctid IN (SELECT unnest(ARRAY['{address}'])::tid)"),
            "ctid BETWEEN '(0,0)' AND '(100,0)'".to_owned(),
            "ctid IN (TABLE saved)".to_owned(),
        ] {
            refused(session, &format!("DELETE FROM fare WHERE {condition}"));
        }
        let bound = block_on(
            session.client().execute("DELETE FROM fare WHERE ctid = $1::text::tid", &[&address]),
        );
        assert_eq!(bound.unwrap_err().code().unwrap().code(), "0A000");
    }

    let address = session.value("BEGIN; SELECT ctid FROM fare WHERE id = 1");
    assert_eq!(
        session.run(&format!("DELETE FROM fare WHERE ctid = '{address}' RETURNING id; COMMIT")),
        ["1"]
    );
    refused(&session, &format!("DELETE FROM fare WHERE ctid = '{address}'"));
    session.run("DELETE FROM fare WHERE ctid = ANY (ARRAY(SELECT ctid FROM fare WHERE id = 2))");
    session.run(
        "DO $$ DECLARE address tid; BEGIN
             FOR address IN SELECT ctid FROM fare WHERE id IN (3, 4, 5) LOOP
                 DELETE FROM fare WHERE ctid = address;
                 COMMIT;
             END LOOP;
         END $$",
    );
    refused(&session, &format!("DELETE FROM fare WHERE ctid = '{address}'"));
    assert_eq!(session.run("SELECT id FROM fare ORDER BY id"), ["6", "7", "8", "9"]);
}

#[test]
fn a_ctid_from_another_member_is_refused_whatever_else_the_transaction_has_read() {
    let (group, session) = start(2);
    let address = session.value("SELECT ctid FROM fare WHERE id = 1");
    session.run(
        "CREATE TABLE saved AS SELECT ctid AS address, ctid::text AS spelled FROM fare WHERE id = 1;
         CREATE VIEW placed AS SELECT ctid AS address, ctid::text AS spelled, id FROM fare;
         CREATE FUNCTION at(tid) RETURNS SETOF fare STABLE LANGUAGE sql AS 'SELECT * FROM fare WHERE ctid = $1';
         CREATE FUNCTION is_at(tid, text) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 = $2::tid';
         CREATE FUNCTION parsed(text) RETURNS tid LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
         CREATE TABLE request (address tid);
         CREATE FUNCTION serve() RETURNS trigger LANGUAGE plpgsql AS
             'BEGIN DELETE FROM fare WHERE ctid = NEW.address; RETURN NULL; END';
         CREATE TRIGGER serve BEFORE INSERT ON request FOR EACH ROW EXECUTE FUNCTION serve()",
    );
    let other = group.synchronized(2);
    for read in [
        "SELECT ctid FROM fare WHERE false",
        "SELECT ctid FROM fare ORDER BY id OFFSET 1",
        "SELECT max(ctid) FROM fare",
        "SELECT id FROM fare WHERE ctid IN (SELECT ctid FROM fare) ORDER BY ctid",
        "SELECT ctid FROM saved",
        "SELECT ctid, 'ADDRESS' FROM fare WHERE id = 2",
    ] {
        for using in [
            "DELETE FROM fare WHERE ctid = 'ADDRESS'",
            "DELETE FROM fare USING saved WHERE fare.ctid = 'ADDRESS' RETURNING saved.ctid",
            "DELETE FROM fare USING saved WHERE fare.ctid = address",
            "DELETE FROM fare WHERE ctid::text IN (SELECT spelled FROM saved)",
            "DELETE FROM fare WHERE ctid::text LIKE 'ADDRESS%'",
            "DELETE FROM fare WHERE ctid IN (SELECT max(ctid) FROM fare UNION SELECT 'ADDRESS')",
            r#"DELETE FROM fare USING json_to_record('{"a": "ADDRESS"}') j (a tid) WHERE ctid = a"#,
            "DELETE FROM fare WHERE ctid = parsed('ADDRESS')",
            "DELETE FROM fare WHERE is_at(ctid, 'ADDRESS')",
            "SELECT ctid FROM fare WHERE ctid = coalesce('ADDRESS', ctid)",
            "SELECT id FROM placed WHERE address = 'ADDRESS'",
            "SELECT id FROM placed WHERE spelled = 'ADDRESS'",
            "SELECT * FROM at('ADDRESS')",
            "INSERT INTO request VALUES ('ADDRESS')",
        ] {
            other.run(&format!("BEGIN; {read}").replace("ADDRESS", &address));
            refused(&other, &using.replace("ADDRESS", &address));
        }
    }
}

#[test]
fn a_ctid_comes_back_however_its_transaction_was_given_it() {
    let (_group, session) = start(1);
    session.run(
        "CREATE VIEW placed AS SELECT ctid AS address, id FROM fare;
         CREATE FUNCTION place_of(int) RETURNS SETOF tid STABLE LANGUAGE sql AS 'SELECT ctid FROM fare WHERE id = $1';
         CREATE FUNCTION at(tid) RETURNS SETOF fare STABLE LANGUAGE sql AS 'SELECT * FROM fare WHERE ctid = $1'",
    );
    let address = session.value("SELECT ctid FROM fare WHERE id = 3");
    for read in [
        "SELECT ctid FROM fare WHERE id = 3 FOR UPDATE SKIP LOCKED",
        "SELECT id, ctid::text FROM fare",
        "SELECT array_agg(ctid) FROM fare GROUP BY price",
        "SELECT json_agg(placed) FROM placed",
        "SELECT NULL UNION SELECT address FROM placed",
        "SELECT * FROM place_of(3)",
        "DECLARE places CURSOR FOR SELECT ctid FROM fare ORDER BY id; FETCH 3 places",
        "CREATE TEMP TABLE kept (address tid); INSERT INTO kept SELECT ctid FROM fare",
    ] {
        session.run(&format!("BEGIN; {read}"));
        for using in [
            "SELECT id FROM fare WHERE ctid::text = 'ADDRESS'",
            "SELECT id FROM fare WHERE ctid = ANY (ARRAY['ADDRESS']::text[]::tid[])",
            "SELECT id FROM placed JOIN unnest(ARRAY['ADDRESS'::tid]) address USING (address)",
            "SELECT id FROM at('ADDRESS')",
            "DELETE FROM fare WHERE ctid = 'ADDRESS' RETURNING id",
        ] {
            assert_eq!(session.run(&using.replace("ADDRESS", &address)), ["3"], "{read}; {using}");
        }
        session.run("ROLLBACK");
    }
    let plan = session
        .run("SET enable_seqscan = off; EXPLAIN (COSTS OFF) SELECT FROM fare WHERE ctid = '(0,3)'");
    assert_eq!(plan[0], "Tid Scan on fare");

    // A plan that is kept checks each of its parameters.
    session.run("SET plan_cache_mode = force_generic_plan");
    session.run(
        "BEGIN; PREPARE find (tid) AS SELECT id FROM fare WHERE ctid = $1; SELECT place_of(3)",
    );
    (0..3).for_each(|_| assert_eq!(session.run(&format!("EXECUTE find ('{address}')")), ["3"]));
    refused(&session, "EXECUTE find ('(0,1)')");
}

#[test]
fn the_usual_ways_to_delete_by_ctid_work() {
    let (group, session) = start(2);
    session.run(
        "CREATE FUNCTION remove(address tid) RETURNS void LANGUAGE sql AS 'DELETE FROM fare WHERE ctid = $1';
         CREATE VIEW placed AS SELECT ctid AS address, id FROM fare;
         CREATE FUNCTION instead() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM remove(OLD.address); RETURN OLD; END';
         CREATE TRIGGER instead INSTEAD OF DELETE ON placed FOR EACH ROW EXECUTE FUNCTION instead();
         CREATE FUNCTION after() RETURNS trigger LANGUAGE plpgsql AS
             'BEGIN PERFORM remove(OLD.ctid), remove(NEW.ctid); RETURN NEW; END';
         CREATE TRIGGER after AFTER UPDATE ON fare FOR EACH ROW EXECUTE FUNCTION after();
         CREATE TABLE parts (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parts DEFAULT;
         INSERT INTO parts VALUES (1)",
    );
    for (id, sql) in (1..).zip([
        "DELETE FROM fare WHERE ctid IN (SELECT ctid FROM fare ORDER BY id LIMIT 1 FOR UPDATE)",
        "WITH first AS (SELECT ctid FROM fare WHERE id = 2) DELETE FROM fare USING first WHERE fare.ctid = first.ctid",
        "WITH RECURSIVE walk (at) AS (SELECT ctid FROM fare WHERE id = 3 UNION SELECT ctid FROM fare, walk WHERE ctid = at)
         DELETE FROM fare WHERE ctid IN (SELECT a FROM unnest(ARRAY(TABLE walk)) a)",
        "SELECT remove(address => ctid) FROM fare WHERE id = 4",
        "DELETE FROM placed WHERE id = 5",
        "UPDATE fare SET price = 1 WHERE id = 6",
        "DO $$ DECLARE r record; BEGIN FOR r IN SELECT ctid, * FROM fare WHERE id = 7 LOOP
             EXECUTE format('DELETE FROM fare WHERE ctid = %L', r.ctid); END LOOP; END $$",
        "DO $$ DECLARE c CURSOR FOR SELECT ctid FROM fare WHERE id = 8 FOR UPDATE; BEGIN
             FOR r IN c LOOP DELETE FROM fare WHERE CURRENT OF c; END LOOP; END $$",
    ]) {
        session.run(sql);
        assert_eq!(session.value("SELECT min(id), count(*) FROM fare"), format!("{}|{}", id + 1, 9 - id));
    }
    for (read, used) in [("parts", "part"), ("part", "parts")] {
        let address = session.value(&format!("BEGIN; SELECT ctid FROM {read}"));
        assert_eq!(
            session.run(&format!("SELECT id FROM {used} WHERE ctid = '{address}'; COMMIT")),
            ["1"]
        );
    }
    group.assert_identical();
}

#[test]
fn a_transaction_forgets_its_oldest_addresses_rather_than_grow() {
    let (_group, session) = start(1);
    let oldest = session.value("BEGIN; SELECT ctid FROM fare WHERE id = 1");
    // This gives it an address on each of 900,000 pages, without a table of that size.
    session.run(
        "DO $$ BEGIN PERFORM replace(ctid::text, '(0', '(' || page) FROM fare, generate_series(1, 900000) page
                     WHERE id = 2; END $$",
    );
    session.run("SELECT FROM fare WHERE ctid IN ('(500001,2)', '(900000,2)')");
    refused(&session, &format!("SELECT FROM fare WHERE ctid = '{oldest}'"));
}

#[test]
fn an_inlined_function_is_held_to_the_rules_for_stamps() {
    let (_group, session) = start(1);
    let define = |column: &str| {
        session.run(&format!(
            "CREATE OR REPLACE FUNCTION stamps() RETURNS SETOF text STABLE LANGUAGE sql AS 'SELECT {column}::text FROM fare'"
        ))
    };
    for column in ["xmin", "xmax", "cmin", "cmax"] {
        define(column);
        refused(&session, "SELECT * FROM stamps()");
        refused(&session, "SELECT ctid, stamps FROM fare, stamps()");
    }
    define("age(xmin)");
    assert_eq!(session.number("SELECT count(*) FROM stamps()"), 9);
    define("tableoid");
    assert!(session.value("EXPLAIN SELECT * FROM stamps()").contains(" on fare"));
}

#[test]
fn a_compiled_query_gets_no_local_ids_either() {
    let (_group, session) = start(1);
    let pid = session.value("SELECT pg_backend_pid()");
    session.run("SET jit = on; SET jit_above_cost = 0");
    assert_eq!(session.value("SELECT pg_backend_pid()"), pid);
    refused(&session, "UPDATE fare SET price = txid_current()");
    refused(&session, "DELETE FROM fare WHERE ctid = '(0,1)'");
}

#[test]
fn an_exported_snapshot_stays_on_its_member() {
    let (group, exporter) = start(2);
    let name = exporter.value("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()");
    group.run("DELETE FROM fare");
    let import =
        format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'");
    refused(&group.session(2), &import);
    // Parallel copies divide a table by its pages.
    let count = "SELECT count(*) FROM fare WHERE ctid < '(100,0)'";
    assert_eq!(group.session(1).number(&format!("{import}; {count}")), 9);
}

/// The exporter has no lock on the table, as after its member has rolled it back.
#[test]
fn a_worker_of_a_dump_does_not_take_an_empty_namesake_for_its_table() {
    let (group, exporter) = start(1);
    group.run("CREATE SCHEMA shop CREATE TABLE sale (); CREATE SCHEMA next CREATE TABLE sale ()");
    for change in [
        "ALTER TABLE shop.sale RENAME TO old; CREATE TABLE shop.sale ()",
        "ALTER SCHEMA shop RENAME TO first; CREATE SCHEMA shop CREATE TABLE sale ()",
        "ALTER SCHEMA shop RENAME TO second; ALTER SCHEMA next RENAME TO shop",
    ] {
        let (begin, worker) = ("BEGIN ISOLATION LEVEL REPEATABLE READ", group.session(1));
        let name = exporter.value(&format!("{begin}; SELECT pg_export_snapshot()"));
        worker.run(&format!("{begin}; SET TRANSACTION SNAPSHOT '{name}'"));
        group.run(change);
        worker.run("TABLE fare");
        let rows = worker.try_run("TABLE shop.sale");
        assert_eq!(rows.map_err(|it| it.code), Err("40001".into()), "{change}");
        [&exporter, &worker].iter().for_each(|it| drop(it.run("ROLLBACK")));
    }
}

#[test]
fn one_client_may_ask_for_local_ids_without_its_plans_passing_that_on() {
    let (group, session) = start(1);
    session.run(
        "CREATE FUNCTION version_of(int) RETURNS text LANGUAGE plpgsql AS $$
                 BEGIN RETURN (SELECT xmin FROM fare WHERE id = 1); END $$",
    );
    let operator = group.session(1).with_local_ids();
    for _ in 0..8 {
        operator.run("SELECT version_of(1)");
        refused(&session, "SELECT version_of(1)");
    }
}

#[test]
fn a_transaction_id_is_still_refused_after_an_error_in_the_planner() {
    let (_group, session) = start(1);
    session.fails("BEGIN; SAVEPOINT s; SELECT 1 / 0", "22012");
    session.run("ROLLBACK TO s");
    refused(&session, "INSERT INTO fare VALUES (10, txid_current())");
}

#[test]
fn a_procedure_is_refused_the_address_of_a_row_that_it_wrote_before_its_commit() {
    let (_group, session) = start(1);
    let across_a_commit = |find: &str| {
        format!(
            "DO 'DECLARE place tid; BEGIN {find} INTO place; UPDATE fare SET price = 1 WHERE id = 9;
                 COMMIT; UPDATE fare SET price = 7 WHERE ctid = place; END'"
        )
    };
    refused(&session, &across_a_commit("UPDATE fare SET price = 1 WHERE id = 1 RETURNING ctid"));
    session.run(&across_a_commit("SELECT ctid FROM fare WHERE id = 2"));
    assert_eq!(session.run("SELECT id FROM fare WHERE price = 7"), ["2"]);
}

#[test]
fn a_wal_position_is_refused_although_a_parallel_worker_could_read_it() {
    let (_group, session) = start(1);
    session.run(&format!("{}; SET max_parallel_workers_per_gather = 2", force_parallel_mode()));
    session.run("BEGIN; SELECT pg_current_wal_lsn() FROM fare");
    refused(&session, "INSERT INTO fare VALUES (10, 0); COMMIT");
}

#[test]
fn a_ctid_that_a_function_returns_is_not_compared_with_one_from_outside() {
    let group = Group::start(1);
    group.run(
        "CREATE TABLE booking (who text PRIMARY KEY); INSERT INTO booking VALUES ('Ann');
         CREATE FUNCTION places() RETURNS SETOF tid LANGUAGE plpgsql
             AS 'BEGIN RETURN QUERY SELECT ctid FROM booking; END'",
    );
    let session = group.session(1);
    session.run("PREPARE find (tid) AS SELECT count(*) FROM places() it WHERE it = $1");
    let place = session.value("SELECT places()");
    for find in [
        format!("SELECT count(*) FROM places() it WHERE it = '{place}'"),
        format!("SELECT count(*) FROM places() it WHERE it = ANY ('{{\"{place}\"}}')"),
        format!("EXECUTE find ('{place}')"),
    ] {
        session.fails(&find, "0A000");
        assert_eq!(session.run(&format!("BEGIN; SELECT places(); {find}; COMMIT")), [&place, "1"]);
    }
}
