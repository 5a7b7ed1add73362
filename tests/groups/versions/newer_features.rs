//! What PostgreSQL 16, 17 and 18 have added gives the answers of one server, or is refused. Each test
//! does nothing on a version that lacks its feature.

use std::pin::pin;

use bytes::Bytes;
use futures_util::SinkExt;
use interlock_tests::{Group, Plain, Session, block_on, postgres_major, wait_until};

/// Sends each line of `script` to one PostgreSQL and to the members in turn, in each mode.
/// The rows or the SQLSTATE must be the same. Only a line that starts with a SQLSTATE may fail.
fn as_on_one_server(since: u32, script: &str) {
    if postgres_major() < since {
        return;
    }
    let (group, plain) = (Group::start(3), Plain::start());
    let server = Session::connect(&plain.url).unwrap();
    for (mode, setting) in
        [("usual", "locking = off"), ("optimistic", "optimistic = on"), ("locking", "locking = on")]
    {
        let database = group.session(1).value("SELECT current_database()");
        group.run(&format!("ALTER DATABASE {database} SET interlock.{setting}"));
        let members: Vec<_> =
            group.members().into_iter().map(|id| group.synchronized(id)).collect();
        for it in [&server, &members[0]] {
            it.run(&format!("CREATE SCHEMA {mode}"));
        }
        members
            .iter()
            .chain([&server])
            .for_each(|it| drop(it.run(&format!("SET search_path = {mode}"))));
        for (line, member) in script.trim().lines().map(str::trim).zip(members.iter().cycle()) {
            let failure = line.split_once(": ").filter(|(code, _)| code.len() == 5);
            let sql = failure.map_or(line, |(_, sql)| sql);
            let [expected, found] =
                [&server, member].map(|it| it.try_run(sql).map_err(|error| error.code));
            assert_eq!(expected.as_ref().err().map(|it| &**it), failure.map(|it| it.0), "{sql}");
            assert_eq!(found, expected, "with {setting}: {sql}");
        }
        group.assert_identical();
    }
}

#[test]
fn a_hot_update_reaches_the_indexes_that_summarize_pages() {
    as_on_one_server(
        15,
        "CREATE TABLE t (id int PRIMARY KEY, n int) WITH (fillfactor = 10); INSERT INTO t VALUES (1, 1), (2, 2)
         CREATE INDEX ON t USING brin (n); CREATE INDEX ON t USING brin ((-n))
         PREPARE raise AS UPDATE t SET n = n + 100 WHERE id = 1; EXECUTE raise; EXECUTE raise; DEALLOCATE raise
         SET LOCAL enable_seqscan = off; SELECT id FROM t WHERE n > 200; SELECT id FROM t WHERE -n < -200
         SET LOCAL enable_seqscan = off; SELECT id FROM t WHERE n > 200; SELECT id FROM t WHERE -n < -200",
    );
}

#[test]
fn merge_returns_rows_and_reaches_those_without_a_source() {
    as_on_one_server(
        17,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, i FROM generate_series(1, 6) i
         CREATE VIEW v AS SELECT * FROM t WHERE id < 5
         WITH done AS (MERGE INTO t USING (VALUES (1), (9)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = 0 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 9) WHEN NOT MATCHED BY SOURCE AND t.id > 4 THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET n = -n RETURNING merge_action(), t.*) SELECT * FROM done ORDER BY 2
         MERGE INTO v USING (VALUES (2)) s (id) ON v.id = s.id WHEN MATCHED THEN DELETE RETURNING merge_action(), v.*
         CREATE TABLE log AS SELECT * FROM t ORDER BY id
         SELECT * FROM t JOIN log USING (id) ORDER BY id",
    );
}

#[test]
fn returning_shows_old_and_new_rows_in_every_run_of_a_prepared_statement() {
    as_on_one_server(
        18,
        "CREATE TABLE t (id int PRIMARY KEY, n int)
         PREPARE put (int) AS INSERT INTO t VALUES ($1 % 9, $1) ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING old.*, new.*; EXECUTE put(1); DEALLOCATE put
         CREATE FUNCTION churn() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r text; BEGIN FOR i IN 2..20 LOOP INSERT INTO t VALUES (i, i) RETURNING (old.n, new.n, old)::text INTO r; RETURN NEXT r; UPDATE t SET n = n + 1 WHERE id = i RETURNING (old.n, new.n)::text INTO r; RETURN NEXT r; DELETE FROM t WHERE id = i - 1 RETURNING (old.n, new.n)::text INTO r; RETURN NEXT r; END LOOP; END $$
         SELECT churn()
         TABLE t",
    );
}

#[test]
fn a_stored_column_gets_a_new_expression() {
    as_on_one_server(
        17,
        "CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED UNIQUE CHECK (twice > 0))
         INSERT INTO t SELECT generate_series(1, 5); CREATE TABLE child (twice int REFERENCES t (twice)); INSERT INTO child VALUES (6)
         ALTER TABLE t ALTER twice SET EXPRESSION AS (id * 3)
         23505: ALTER TABLE t ALTER twice SET EXPRESSION AS (6)
         23503: ALTER TABLE t ALTER twice SET EXPRESSION AS (id * 5)
         INSERT INTO t VALUES (6); SELECT * FROM t ORDER BY id
         SET LOCAL enable_seqscan = off; SELECT id FROM t WHERE twice = 9",
    );
}

#[test]
fn virtual_columns_are_computed_where_they_are_read() {
    as_on_one_server(
        18,
        "CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) NOT NULL, note text); CREATE TABLE keyless (LIKE t INCLUDING GENERATED)
         INSERT INTO t (id) SELECT generate_series(1, 3); INSERT INTO keyless (id) VALUES (1), (1), (2)
         UPDATE t SET id = id + 10 WHERE twice = 2 RETURNING *; UPDATE keyless SET note = 'x' WHERE twice = 2 RETURNING *
         ALTER TABLE t ADD label text GENERATED ALWAYS AS (id || note), ADD drawn bool DEFAULT random() < 2
         ALTER TABLE t ALTER twice SET EXPRESSION AS (id * 3)
         23502: ALTER TABLE t ALTER twice SET EXPRESSION AS (nullif(id, 2))
         DELETE FROM keyless WHERE id = 2; SELECT * FROM t ORDER BY id; TABLE keyless
         SELECT * FROM t ORDER BY id; TABLE keyless",
    );
}

#[test]
fn constraints_that_are_not_enforced_or_not_valid() {
    as_on_one_server(
        18,
        "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE t (id int, n int CHECK (n > 0) NOT ENFORCED, note text)
         INSERT INTO t VALUES (1, -1, NULL); ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES parent NOT ENFORCED
         23503: ALTER TABLE t ALTER CONSTRAINT t_id_fkey ENFORCED
         INSERT INTO parent VALUES (1); ALTER TABLE t ALTER CONSTRAINT t_id_fkey ENFORCED
         23503: DELETE FROM parent
         ALTER TABLE t ALTER CONSTRAINT t_id_fkey NOT ENFORCED; DELETE FROM parent
         ALTER TABLE t ADD CONSTRAINT has_note NOT NULL note NOT VALID, ADD NOT NULL id, ADD m int NOT NULL DEFAULT 1
         23502: INSERT INTO t VALUES (2)
         23502: ALTER TABLE t VALIDATE CONSTRAINT has_note
         UPDATE t SET note = ''
         ALTER TABLE t VALIDATE CONSTRAINT has_note
         SELECT conname, convalidated, conenforced FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1
         DROP TABLE IF EXISTS own; CREATE TEMP TABLE own (n int NOT NULL); INSERT INTO parent VALUES (7)",
    );
}

#[test]
fn new_functions_that_draw_values_are_called_once() {
    as_on_one_server(
        18,
        "CREATE TABLE t AS SELECT generate_series(1, 50) id
         ALTER TABLE t ADD u uuid DEFAULT uuidv7(), ADD r int DEFAULT random(1, 1000000), ADD a int[] DEFAULT array_shuffle('{1,2,3,4}'::int[])
         ALTER TABLE t ADD j json DEFAULT JSON_OBJECT('at': clock_timestamp()), ADD who text DEFAULT system_user
         CREATE UNIQUE INDEX ON t (JSON_VALUE(JSON_OBJECT('id': id RETURNING jsonb), '$.id')) WHERE false
         SELECT count(DISTINCT u) FROM t",
    );
}

#[test]
fn partitions_share_their_tables_identity() {
    if postgres_major() < 17 {
        return;
    }
    let group = Group::start(3);
    group.run(
        "CREATE TABLE t (k int) PARTITION BY LIST (k); CREATE TABLE part PARTITION OF t DEFAULT;
         ALTER TABLE t ADD id int8 GENERATED ALWAYS AS IDENTITY; CREATE UNIQUE INDEX ON part (id)",
    );
    for member in group.members() {
        let session = group.synchronized(member);
        session.run("INSERT INTO t VALUES (1); INSERT INTO part VALUES (2)");
        copy(&session, "COPY part (k) FROM STDIN", "3\n");
        copy(
            &session,
            "COPY t FROM STDIN (DEFAULT 'next', ON_ERROR ignore)",
            "4\tnext\nbad\tnext\n",
        );
    }
    assert_eq!(group.synchronized(1).number("SELECT count(DISTINCT id) FROM t"), 12);
    group.assert_identical();
}

fn copy(session: &Session, statement: &str, rows: &'static str) {
    block_on(async {
        let mut sink = pin!(session.client().copy_in::<_, Bytes>(statement).await.unwrap());
        sink.feed(rows.into()).await.unwrap();
        sink.finish().await.unwrap();
    });
    // The driver returns before its Sync has committed the rows.
    session.run("SELECT");
}

#[test]
fn memberships_keep_their_options_and_maintain_is_a_right() {
    if postgres_major() < 17 {
        return;
    }
    let group = Group::start(3);
    group.run(
        "SET createrole_self_grant = 'set'; CREATE ROLE keeper LOGIN PASSWORD 'keeper'; CREATE ROLE other;
         GRANT other TO keeper WITH INHERIT FALSE, ADMIN TRUE;
         CREATE TABLE t (id int PRIMARY KEY, rights aclitem); CREATE MATERIALIZED VIEW v AS TABLE t;
         INSERT INTO t VALUES (1, makeaclitem('keeper'::regrole, 'other'::regrole, 'MAINTAIN, SELECT', true))",
    );
    let keeper = Session::connect(&group.url_as(2, "keeper", "keeper")).unwrap();
    keeper.run("SET interlock.consistency = synchronized");
    let chores = [
        "REINDEX TABLE CONCURRENTLY t",
        "REINDEX INDEX CONCURRENTLY t_pkey",
        "CLUSTER t USING t_pkey",
        "REFRESH MATERIALIZED VIEW v",
        "BEGIN; LOCK t; COMMIT",
    ];
    for chore in chores {
        keeper.fails(chore, "42501");
        keeper.run("ROLLBACK");
    }
    group.run("GRANT MAINTAIN ON t, v TO keeper");
    chores.into_iter().for_each(|chore| drop(keeper.run(chore)));
    keeper.run("ANALYZE t");
    let other = group.synchronized(3);
    assert_eq!(other.value("SELECT rights FROM v"), "keeper=r*m*/other");
    assert_eq!(other.value("SET ROLE keeper; SELECT pg_has_role('other', 'USAGE')"), "f");
    wait_until("another member has analyzed the table", || {
        group.session(1).number("SELECT count(*) FROM pg_stats WHERE tablename = 't'") > 0
    });
    group.assert_identical();
}

#[test]
fn login_triggers_and_restored_statistics_are_refused() {
    if postgres_major() < 17 {
        return;
    }
    let group = Group::start(3);
    let operator = group.superuser(1);
    operator.run("CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'");
    operator.fails("CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()", "0A000");
    if postgres_major() >= 18 {
        operator.run("CREATE TABLE t (n int)");
        let restore = "SELECT pg_restore_relation_stats('schemaname', 'public', 'relname', 't', 'relpages', 9)";
        operator.fails(restore, "0A000");
    }
}

#[test]
fn a_transaction_timeout_ends_its_own_session_and_no_applier() {
    if postgres_major() < 17 {
        return;
    }
    let group = Group::start(3);
    let (writer, reader) = (group.session(1), group.synchronized(2));
    writer.run("CREATE TABLE t (n int)");
    let database = writer.value("SELECT current_database()");
    writer.run(&format!("ALTER DATABASE {database} SET transaction_timeout = 1"));
    group.restart(3);
    writer.run("SET transaction_timeout = '1h'; INSERT INTO t SELECT generate_series(1, 100000); CREATE INDEX ON t (n)");
    writer.run(&format!("ALTER DATABASE {database} RESET transaction_timeout"));
    group.assert_identical();
    assert!(!group.log(3).contains("transaction timeout"));

    writer.run("SET transaction_timeout = '500ms'");
    writer.fails("INSERT INTO t VALUES (0); SELECT pg_sleep(600)", "25P04");
    assert_eq!(reader.number("SELECT count(*) FROM t"), 100000);
}

/// Stock PostgreSQL 16.15 and 18.6 fail this.
#[test]
fn a_gist_scan_that_restarts_after_the_root_has_split_hides_no_row() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("CREATE TABLE t (r int4range, EXCLUDE USING gist (r WITH &&))");
    session.run(
        "BEGIN; INSERT INTO t SELECT int4range(-i, 1 - i) FROM generate_series(1, 50) i; ROLLBACK",
    );
    session.run(
"BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off;
         DECLARE twice CURSOR FOR SELECT (SELECT count(*) FROM t WHERE r && sought) FROM unnest(ARRAY[int4range(NULL, 0), int4range(350, NULL)]) sought;
         FETCH twice; INSERT INTO t SELECT int4range(i, i + 1) FROM generate_series(1, 400) i; FETCH twice",
);
    assert_eq!(session.number("SELECT count(*) FROM t WHERE r && '(,)'"), 400);
}

/// From 18 on, a backend keeps such a function as it has parsed it.
#[test]
fn a_function_in_sql_is_read_by_each_clients_settings() {
    let group = Group::start_with(1, &["clients.loops=1"]);
    group.run(
        r"CREATE FUNCTION size() RETURNS int LANGUAGE sql AS $$ SELECT 1; SELECT length('a\n') $$",
    );
    let (old, new) = (group.session(1), group.session(1));
    old.run("SET standard_conforming_strings = off");
    for _ in 0..3 {
        assert_eq!([&old, &new].map(|it| it.number("SELECT size()")), [2, 3]);
    }
}

#[test]
fn a_period_is_sold_once_and_the_second_seller_waits_for_the_first() {
    if postgres_major() < 18 {
        return;
    }
    let group = Group::start(3);
    group.run(
        "CREATE EXTENSION btree_gist;
         CREATE TABLE hire (seat int, stops int4range, who text, PRIMARY KEY (seat, stops WITHOUT OVERLAPS));
         CREATE TABLE meal (seat int, stops int4range, FOREIGN KEY (seat, PERIOD stops) REFERENCES hire)",
    );
    let (ann, bob) = (group.session(1), group.session(2));
    for (first, second, code) in [
        ("INSERT INTO hire VALUES (1, '[1,5)')", "INSERT INTO hire VALUES (1, '[4,9)')", "23P01"),
        ("INSERT INTO meal VALUES (1, '[2,3)')", "UPDATE hire SET stops = '[3,5)'", "23503"),
        ("DELETE FROM meal; DELETE FROM hire", "INSERT INTO meal VALUES (1, '[2,3)')", "23503"),
    ] {
        ann.run(&format!("BEGIN; {first}"));
        let late = bob.send(second);
        wait_until("it waits", || {
            late.is_answered()
                || group.session(3).number("SELECT count(*) FROM interlock.locks WHERE NOT granted")
                    > 0
        });
        ann.run("COMMIT");
        assert_eq!(late.wait().map_err(|it| it.code), Err(code.into()), "{second}");
    }
    group.assert_identical();
}

/// Both tables would call theirs `a_b_c_not_null`.
#[test]
fn not_null_constraints_get_the_same_names_on_every_member() {
    let group = Group::start(3);
    let (ann, bob) = (group.session(1), group.session(2));
    ann.run("BEGIN; CREATE TABLE a_b (c int NOT NULL)");
    let other = bob.send("CREATE TABLE a (b_c int NOT NULL)");
    let name = "SELECT conname FROM pg_constraint WHERE conrelid = 'a_b'::regclass";
    let seen = ann.run(name);
    wait_until("it has committed, or waits", || {
        other.is_answered()
            || group.session(3).number("SELECT count(*) FROM interlock.locks WHERE NOT granted") > 0
    });
    match ann.try_run("COMMIT") {
        Ok(_) => assert_eq!(group.session(3).run(name), seen),
        Err(error) => assert_eq!(error.code, "40001"),
    }
    other.wait().unwrap();
    group.assert_identical();
}

#[test]
fn reindex_fires_no_event_trigger() {
    if postgres_major() < 17 {
        return;
    }
    let group = Group::start(3);
    let operator = group.superuser(1);
    operator.run(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE audit (tag text);
         CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (tg_tag); END'",
    );
    let create = |when| {
        format!("CREATE EVENT TRIGGER note ON ddl_command_end {when} EXECUTE FUNCTION note()")
    };
    operator.fails(&create("WHEN TAG IN ('CREATE TABLE', 'reindex')"), "0A000");
    operator.run(&create(""));
    for target in ["TABLE t", "TABLE CONCURRENTLY t", "SCHEMA public", "DATABASE"] {
        operator.run(&format!("REINDEX {target}"));
    }
    operator.run("CREATE TABLE u ()");
    assert_eq!(group.superuser(2).run("TABLE audit"), ["CREATE TABLE"]);
    group.assert_identical();
}
