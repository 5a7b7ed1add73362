//! Transaction ids and row addresses are refused where they would come back meaning something else.

use interlock_tests::{Group, Session, block_on};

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
