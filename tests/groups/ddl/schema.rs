//! Schema changes of every kind, through any member, leave all members the same.

use interlock_tests::{Group, Session, block_on, eventually, optimistic_groups, wait_until};

/// Runs each statement through the next member in turn.
fn run_in_turn(group: &Group, statements: &[&str]) {
    let sessions: Vec<Session> = group.members().iter().map(|&id| group.synchronized(id)).collect();
    for (session, statement) in sessions.iter().cycle().zip(statements) {
        session.run(statement);
    }
    group.assert_identical();
}

#[test]
fn every_kind_of_object_is_created_changed_and_dropped() {
    let group = Group::start(3);
    run_in_turn(
        &group,
        &[
            "CREATE SCHEMA rail CREATE TABLE line (id int PRIMARY KEY) CREATE VIEW lines AS TABLE line",
            "CREATE EXTENSION citext; CREATE EXTENSION btree_gist",
            "CREATE TYPE class AS ENUM ('first', 'second'); CREATE TYPE leg AS (a int, b int)",
            "CREATE DOMAIN pence AS int CHECK (VALUE >= 0); CREATE TYPE span AS RANGE (subtype = float8)",
            "CREATE TABLE seat (id serial PRIMARY KEY, line int REFERENCES rail.line, class class,
                 price pence, name citext UNIQUE, leg leg, taken span, EXCLUDE USING gist (taken WITH &&))",
            "INSERT INTO rail.line VALUES (1); INSERT INTO seat VALUES (DEFAULT, 1, 'first', 5, 'A', (1, 2))",
            "ALTER TYPE class ADD VALUE 'standing'",
            "ALTER TYPE class RENAME VALUE 'first' TO 'premier'; ALTER TYPE leg ADD ATTRIBUTE c text",
            "ALTER DOMAIN pence ADD CHECK (VALUE < 1000)",
            "DO $$ BEGIN END $$; CREATE FUNCTION double() RETURNS trigger LANGUAGE plpgsql
                 SET search_path FROM CURRENT SET plpgsql.extra_warnings = 'all'
                 AS $$ BEGIN NEW.price := NEW.price * 2; RETURN NEW; END $$",
            "CREATE TRIGGER double BEFORE INSERT ON seat FOR EACH ROW EXECUTE FUNCTION double()",
            "ALTER TABLE seat ENABLE ALWAYS TRIGGER double; INSERT INTO seat (price) VALUES (7)",
            "CREATE VIEW cheap AS SELECT id FROM seat WHERE price < 10; COMMENT ON VIEW cheap IS 'a'",
            "CREATE RULE keep AS ON DELETE TO cheap DO INSTEAD NOTHING",
            "CREATE INDEX ON seat (lower(name::text)) WHERE price > 0; CREATE STATISTICS s ON id, line FROM seat",
            "CREATE AGGREGATE total (int) (sfunc = int4pl, stype = int)",
            "CREATE TABLE sale (day date, n int) PARTITION BY RANGE (day);
             CREATE TABLE sale_rest PARTITION OF sale DEFAULT; INSERT INTO sale VALUES ('2001-01-01', 1)",
            "SET DateStyle = 'ISO, DMY'; CREATE TABLE sale_new PARTITION OF sale
                 FOR VALUES FROM ('02/03/2020') TO ('tomorrow'); INSERT INTO sale VALUES ('2020-03-02', 2)",
            "CREATE TABLE sale_old (LIKE sale); ALTER TABLE sale ATTACH PARTITION sale_old
                 FOR VALUES FROM (MINVALUE) TO ('2000-01-01'); CREATE INDEX ON sale (n)",
            "ALTER TABLE sale DETACH PARTITION sale_old",
            "CREATE UNIQUE INDEX CONCURRENTLY one_line ON seat (line)",
            "CLUSTER seat USING seat_pkey",
            "DROP INDEX CONCURRENTLY one_line",
            "ALTER TABLE seat RENAME TO place; ALTER TABLE place SET SCHEMA rail; ALTER SCHEMA rail RENAME TO r",
            "INSERT INTO r.place (price) VALUES (1); ALTER TABLE r.place DROP COLUMN leg",
            "ALTER TABLE sale DISABLE TRIGGER ALL; ALTER TABLE sale_old DISABLE TRIGGER ALL;
             INSERT INTO sale_old VALUES ('1999-01-01', 3)",
            "DO $$ BEGIN CREATE TABLE a (n int); EXECUTE 'ALTER TABLE a ADD m int'; INSERT INTO a VALUES (1, 2); END $$",
            "REINDEX TABLE r.place",
            "VACUUM FULL r.place",
            "DROP TYPE class CASCADE; DROP TABLE IF EXISTS never_was",
        ],
    );
    let session = group.session(2);
    assert_eq!(session.run("SELECT price FROM r.place ORDER BY 1"), ["2", "5", "14"]);
    assert_eq!(session.value("SELECT n FROM sale_new"), "2");
    run_in_turn(&group, &["DROP SCHEMA r CASCADE", "DROP EXTENSION citext", "DROP TABLE sale, a"]);
}

#[test]
fn a_migration_mixes_schema_and_data_and_follows_savepoints() {
    let group = Group::start(3);
    let session = group.session(1);
    for statement in [
        "BEGIN",
        "CREATE TABLE fare (id int PRIMARY KEY, pounds numeric)",
        "INSERT INTO fare VALUES (1, 1.5), (2, 2.5)",
        "ALTER TABLE fare ADD pence int",
        "UPDATE fare SET pence = pounds * 100",
        "SAVEPOINT s; DROP TABLE fare; CREATE TABLE mistake (); ROLLBACK TO s",
        "ALTER TABLE fare DROP pounds, ALTER pence SET NOT NULL, ALTER id TYPE bigint",
        "DELETE FROM fare WHERE id = 1",
        "ALTER TABLE fare RENAME TO price",
        "INSERT INTO price VALUES (3, 350)",
    ] {
        session.run(statement);
    }
    group.session(2).fails("TABLE price", "42P01");
    session.run("COMMIT");
    session.run("BEGIN; DROP TABLE price; ROLLBACK");
    assert_eq!(group.session(3).run("TABLE price ORDER BY 1"), ["2|250", "3|350"]);
    group.session(3).fails("TABLE mistake", "42P01");
    group.assert_identical();
}

#[test]
fn values_that_would_differ_between_members_are_computed_once() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t SELECT generate_series(1, 50);
         CREATE TABLE child (id int REFERENCES t); INSERT INTO child VALUES (1);
         CREATE TABLE parts (id int) PARTITION BY LIST (id);
         CREATE TABLE part PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (1)",
    );
    // What the transaction saw is what every member must hold.
    for (statement, table) in [
        ("ALTER TABLE t ADD a timestamptz NOT NULL DEFAULT now()", "t"),
        (
            "ALTER TABLE t ADD b text DEFAULT 'now'::timestamptz::text, ADD u text DEFAULT session_user",
            "t",
        ),
        ("ALTER TABLE t ADD c int NOT NULL DEFAULT pg_backend_pid()", "t"),
        ("ALTER TABLE parts ADD c int DEFAULT pg_backend_pid()", "parts"),
        (
            "SET app.tenant = 'x'; ALTER TABLE t ADD d text DEFAULT current_setting('app.tenant')",
            "t",
        ),
        (
            "ALTER TABLE t ADD e uuid DEFAULT gen_random_uuid() UNIQUE, ADD f text DEFAULT current_setting('app.tenant')",
            "t",
        ),
        ("ALTER TABLE t ADD g serial", "t"),
        ("ALTER TABLE t ADD h bigint GENERATED ALWAYS AS IDENTITY", "t"),
        ("ALTER TABLE t ALTER v TYPE text USING ctid::text || xmin", "t"),
        ("ALTER TABLE t ALTER id TYPE bigint USING id + (random() * 0)::int", "t"),
        ("ALTER TABLE t ADD CHECK (current_setting('app.tenant') = 'x')", "t"),
        (
            "ALTER TABLE t ADD CONSTRAINT late CHECK (current_setting('app.tenant') = 'x') NOT VALID",
            "t",
        ),
        ("ALTER TABLE t VALIDATE CONSTRAINT late", "t"),
        (
            "CREATE TABLE copy WITH (fillfactor = 70) AS SELECT random(), v COLLATE \"C\" FROM t",
            "copy",
        ),
        ("SELECT clock_timestamp() AS \"At\" INTO moment", "moment"),
        (
            "DO $$ DECLARE n int := 3; BEGIN CREATE TABLE few AS SELECT random() LIMIT n; END $$",
            "few",
        ),
        (
            "CREATE MATERIALIZED VIEW luck AS SELECT id, random() FROM t; CREATE UNIQUE INDEX ON luck (id)",
            "luck",
        ),
        ("REFRESH MATERIALIZED VIEW luck", "luck"),
        ("REFRESH MATERIALIZED VIEW CONCURRENTLY luck", "luck"),
    ] {
        let (session, rows) =
            (group.session(1), format!("SELECT r::text FROM {table} r ORDER BY 1"));
        let seen = session.run(&format!("BEGIN; SET app.tenant = 'x'; {statement}; {rows}"));
        session.run("COMMIT");
        assert_eq!(group.session(2).run(&rows), seen, "{statement}");
    }
    let session = group.session(3);
    session.run("SET app.tenant = 'x'; REFRESH MATERIALIZED VIEW luck WITH NO DATA");
    assert_eq!(
        session.value("INSERT INTO t (id) VALUES (0) RETURNING g, h, d, c = pg_backend_pid()"),
        "51|51|x|t"
    );
    group.session(2).fails("TABLE luck", "55000");
    group.assert_identical();
}

#[test]
fn triggers_on_truncation_and_on_schema_changes_run_once() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE audit (what text, luck float8 DEFAULT random());
         CREATE TABLE t (id serial PRIMARY KEY); CREATE TABLE child (id int REFERENCES t);
         INSERT INTO t VALUES (DEFAULT), (DEFAULT); INSERT INTO child VALUES (1);
         CREATE FUNCTION truncated() RETURNS trigger LANGUAGE plpgsql
             AS $$ BEGIN INSERT INTO audit VALUES (TG_OP); RETURN NULL; END $$;
         CREATE TRIGGER truncated AFTER TRUNCATE ON t EXECUTE FUNCTION truncated();
         ALTER TABLE t ENABLE ALWAYS TRIGGER truncated;
         CREATE FUNCTION defined() RETURNS event_trigger LANGUAGE plpgsql
             AS $$ BEGIN INSERT INTO audit VALUES (TG_TAG); END $$",
    );
    let superuser = group.superuser(1);
    superuser.run("CREATE EVENT TRIGGER defined ON ddl_command_end EXECUTE FUNCTION defined()");
    superuser.fails("ALTER EVENT TRIGGER defined ENABLE ALWAYS", "0A000");

    let session = group.session(2);
    session.run("TRUNCATE t RESTART IDENTITY CASCADE");
    session.run("ALTER TABLE t ADD note text");
    session.run("CREATE TABLE copy AS SELECT 1 AS n");
    session.fails("ALTER TABLE audit ADD more int", "0A000");
    let session = group.session(3);
    assert_eq!(
        session.run("SELECT what FROM audit ORDER BY 1"),
        ["ALTER TABLE", "CREATE TABLE AS", "TRUNCATE"]
    );
    assert_eq!(
        session.value("INSERT INTO t DEFAULT VALUES RETURNING id, (SELECT count(*) FROM child)"),
        "1|0"
    );
    group.assert_identical();
}

#[test]
fn index_functions_find_their_helpers_on_every_member() {
    let group = Group::start(3);
    run_in_turn(
        &group,
        &[
            "CREATE FUNCTION helper(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
             CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.helper($1)'",
            "CREATE TABLE t AS SELECT 1 n; CREATE INDEX ON t (f(n))",
            "TRUNCATE t; INSERT INTO t VALUES (2)",
        ],
    );
    group.run("CREATE INDEX CONCURRENTLY ON t (f(n + 1))");
    for session in group.members().into_iter().map(|id| group.session(id)) {
        let invalid = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
        wait_until("the index is valid", || session.number(invalid) == 0);
    }
}

#[test]
fn every_member_gets_statistics() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE t WITH (autovacuum_enabled = false) AS SELECT generate_series(1, 1000) n",
    );
    group.session(1).run("VACUUM ANALYZE t");
    group.session(2).run(
        "BEGIN; CREATE TABLE u WITH (autovacuum_enabled = false) AS TABLE t; ANALYZE u; COMMIT",
    );
    for id in group.members() {
        let session = group.session(id);
        let analyzed = "SELECT count(*) FROM pg_stats WHERE tablename IN ('t', 'u')";
        wait_until("both tables are analyzed", || session.number(analyzed) == 2);
    }
}

#[test]
fn an_index_created_while_the_worker_waits_for_a_lock_is_still_finished() {
    let group = Group::start(3);
    group.run("CREATE TABLE held (n int); CREATE TABLE t (n int)");
    let (holder, watcher) = (group.session(2), group.synchronized(2));
    holder.run("BEGIN; LOCK held IN SHARE UPDATE EXCLUSIVE MODE");
    group.session(1).run("ANALYZE held");
    // Until its deadlock timer has gone off, that would wake the worker by accident.
    let waiting = "SELECT count(*) FROM pg_locks
                   WHERE clock_timestamp() - waitstart > 2 * current_setting('deadlock_timeout')::interval";
    wait_until("the worker waits", || watcher.number(waiting) == 1);
    group.session(1).run("CREATE INDEX CONCURRENTLY i ON t (n)");
    let validity = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'i'::regclass";
    assert_eq!(watcher.value(validity), "f");
    holder.run("COMMIT");
    wait_until("the index is valid", || watcher.value(validity) == "t");
}

#[test]
fn temporary_objects_stay_local_and_never_block_a_replay() {
    let group = Group::start(3);
    group.run("CREATE TABLE t (n int); CREATE TABLE other (n int)");
    let (dependent, bystander) = (group.session(2), group.session(2));
    dependent.run("CREATE TEMP VIEW over_t AS TABLE t");
    for statement in [
        "DROP TABLE IF EXISTS scratch; CREATE TEMP TABLE scratch (id serial, n int)",
        "CREATE TEMP TABLE IF NOT EXISTS scratch ()",
        "CREATE INDEX ON scratch (n); ALTER TABLE scratch ADD m float8 DEFAULT random()",
        "COMMENT ON TABLE scratch IS 'mine'; GRANT SELECT ON scratch TO PUBLIC",
        "CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "COMMENT ON FUNCTION pg_temp.f IS 'mine'; CREATE VIEW implied AS TABLE scratch",
        "INSERT INTO scratch (n) VALUES (1); TRUNCATE scratch; INSERT INTO scratch (n) VALUES (2)",
        "CREATE TABLE kept AS SELECT id, n FROM scratch",
        "CREATE FUNCTION reads() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN count(*) FROM scratch; END $$",
    ] {
        bystander.run(statement);
    }
    for statement in [
        "CREATE TABLE p (LIKE scratch)",
        "CREATE TABLE p (r scratch)",
        "CREATE TABLE p AS SELECT s FROM scratch s",
        "CREATE FUNCTION g(scratch.n%TYPE) RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "ALTER TABLE other ALTER n TYPE bigint USING pg_temp.f()",
        "GRANT SELECT ON scratch, other TO PUBLIC",
        "DROP TABLE scratch, other CASCADE",
    ] {
        bystander.fails(statement, "0A000");
    }

    // As on one server, the view forbids the drop. A member that has no vote must clear it away.
    let error = group.session(1).fails("DROP TABLE t", "2BP01");
    assert!(error.detail.contains("It failed on member 2,"), "{error:?}");
    dependent.run("TABLE over_t");
    group.behind_the_back_of(2, || drop(group.session(1).run("DROP TABLE t")));
    group.assert_identical();
    assert_eq!(group.session(3).value("TABLE kept"), "2|2");
    eventually(|| dependent.try_run("SELECT 1").err().ok_or("its session was not ended"));
    assert_eq!(bystander.value("SELECT reads()"), "1");
}

#[test]
fn an_old_snapshot_cannot_make_an_index_build_fail_on_one_member() {
    optimistic_groups();
    let group = Group::start(3);
    group.run("CREATE TABLE t (v text); INSERT INTO t VALUES ('1'), ('not a number')");
    let reader = group.session(2);
    reader.run("BEGIN; SELECT 1");
    let session = group.session(1);
    session.run("DELETE FROM t WHERE v <> '1'");
    // As on one server, the build meets the deleted row. A member that has no vote must get past it.
    let create = "CREATE INDEX ON t ((v::int))";
    let error = session.fails(create, "22P02");
    assert!(error.detail.contains("It failed on member 2,"), "{error:?}");
    reader.run("SELECT 1");
    group.behind_the_back_of(2, || drop(eventually(|| session.try_run(create))));
    group.assert_identical();
    reader.fails("SELECT 1", "40001");
}

#[test]
fn errors_in_utility_statements_keep_all_their_fields() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("CREATE TABLE t (n int); INSERT INTO t VALUES (1), (1)");
    session.fails("DO $$ BEGIN RAISE SQLSTATE 'TR001'; END $$", "TR001");
    let error_of = |sql: &str| {
        let error = block_on(session.client().batch_execute(sql)).unwrap_err();
        error.as_db_error().unwrap().clone()
    };
    let duplicate = error_of("ALTER TABLE t ADD CONSTRAINT once UNIQUE (n)");
    assert_eq!((duplicate.table(), duplicate.constraint()), (Some("t"), Some("once")));
    assert!(error_of("CREATE TABLE u (n no_such_type)").position().is_some());
    let context = error_of("DO $$ BEGIN PERFORM 1 / 0; END $$").where_().unwrap().to_owned();
    assert_eq!(context.matches("inline_code_block line 1").count(), 1, "{context}");
}

#[test]
fn what_cannot_be_replicated_is_refused() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
         CREATE TABLE child (id int REFERENCES t); CREATE TABLE parts (n int) PARTITION BY LIST (n);
         CREATE TABLE counted (id int GENERATED ALWAYS AS IDENTITY, n int);
         CREATE DOMAIN d AS int;
         CREATE FUNCTION writes() RETURNS int LANGUAGE sql AS 'INSERT INTO counted (n) VALUES (1) RETURNING 1';
         CREATE FUNCTION defines() RETURNS int LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE inner_t (); RETURN 1; END $$;
         CREATE FUNCTION refill() RETURNS trigger LANGUAGE plpgsql
             AS $$ BEGIN INSERT INTO child VALUES (1); RETURN NULL; END $$;
         CREATE TRIGGER refill AFTER TRUNCATE ON child EXECUTE FUNCTION refill()",
    );
    let session = group.superuser(1);
    let capture =
        "SELECT tgname FROM pg_trigger WHERE tgrelid = 't'::regclass AND tgconstraint = 0";
    let capture = session.value(capture);
    let refused = [
        "CREATE DATABASE other",
        "DROP DATABASE template1",
        "ALTER DATABASE template1 RENAME TO other",
        "ALTER DATABASE template1 CONNECTION LIMIT 1",
        "ALTER SYSTEM SET work_mem = '1MB'",
        "CREATE TABLESPACE fast LOCATION '/nowhere'",
        "CREATE FOREIGN DATA WRAPPER w",
        "CREATE ACCESS METHOD m TYPE TABLE HANDLER heap_tableam_handler",
        "CREATE LANGUAGE l HANDLER plpgsql_call_handler",
        "CREATE TRANSFORM FOR int LANGUAGE sql (TO SQL WITH FUNCTION int4recv(internal))",
        "ALTER COLLATION \"C\" REFRESH VERSION",
        "CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p",
        "SECURITY LABEL ON TABLE t IS 'x'",
        "EXPLAIN ANALYZE CREATE TABLE u AS SELECT 1",
        "CLUSTER",
        "SELECT lo_create(0)",
        "ALTER TABLE t ADD n int DEFAULT writes()",
        "ALTER TABLE t ADD n int DEFAULT defines()",
        "CREATE TABLE u AS SELECT defines()",
        "INSERT INTO t VALUES (2), (defines() + 2)",
        "TRUNCATE child",
        "ALTER DOMAIN d ADD CHECK (VALUE > random())",
        "COPY counted (n) FROM STDIN WHERE n > 0",
        "SET standard_conforming_strings = off; COMMENT ON TABLE t IS 'a\\n'",
        &format!("ALTER TABLE t DISABLE TRIGGER {capture}"),
        &format!("ALTER TABLE t ENABLE REPLICA TRIGGER {capture}"),
        &format!("ALTER TRIGGER {capture} ON t RENAME TO mine"),
        &format!("DROP TRIGGER {capture} ON t"),
    ];
    for statement in refused {
        assert_ne!(session.fails(statement, "0A000").hint, "", "{statement}");
    }
    group.assert_identical();
}

#[test]
fn a_superuser_loads_rows_in_any_order_while_all_triggers_are_disabled() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY);
         CREATE TABLE booking (id int PRIMARY KEY, train int REFERENCES train, seat int UNIQUE DEFERRABLE);
         CREATE TABLE stop (train int REFERENCES train) PARTITION BY LIST (train);
         CREATE TABLE any_stop PARTITION OF stop DEFAULT",
    );
    let [owner, other] = [2, 3].map(|id| group.synchronized(id));
    let switch = |verb: &str| {
        let of = |table| format!("ALTER TABLE {table} {verb} TRIGGER ALL;");
        group.superuser(1).run(&["train", "booking", "stop"].map(of).concat());
    };
    owner.fails("ALTER TABLE booking DISABLE TRIGGER ALL", "42501");

    switch("DISABLE");
    owner.run("INSERT INTO booking VALUES (1, 1, 1); INSERT INTO stop VALUES (1)");
    other.fails("INSERT INTO booking VALUES (2, 1, 1)", "23505");
    other.run("INSERT INTO train VALUES (1)");
    owner.run("DELETE FROM train");
    other.run("INSERT INTO train VALUES (1)");
    owner.fails("ALTER TABLE booking ENABLE TRIGGER ALL", "42501");
    group.assert_identical();

    switch("ENABLE");
    let root = group.superuser(1);
    root.run("ALTER TABLE any_stop DISABLE TRIGGER ALL");
    root.run("ALTER TABLE stop ENABLE TRIGGER ALL");
    root.fails(
        "ALTER TABLE booking DROP CONSTRAINT booking_train_fkey, DISABLE TRIGGER ALL",
        "0A000",
    );
    for session in [&owner, &other] {
        session.fails("INSERT INTO booking VALUES (2, 2, 2)", "23503");
        session.fails("INSERT INTO stop VALUES (2)", "23503");
        session.fails("DELETE FROM train", "23503");
        assert_eq!(
            session.number("SELECT count(*) FROM booking JOIN train ON train = train.id"),
            1
        );
    }
    group.assert_identical();
}

#[test]
fn what_is_declared_unlogged_is_logged_on_every_member() {
    let group = Group::start(3);
    for sql in [
        "CREATE UNLOGGED TABLE hold (id serial PRIMARY KEY)",
        "CREATE UNLOGGED TABLE copied AS SELECT 1 AS id",
        "SELECT 2 AS id INTO UNLOGGED selected",
        "CREATE UNLOGGED SEQUENCE ticket",
        "ALTER TABLE hold SET UNLOGGED",
        "INSERT INTO hold VALUES (3)",
    ] {
        group.run(sql);
    }
    for id in group.members() {
        let session = group.synchronized(id);
        assert_eq!(session.number("SELECT count(*) FROM pg_class WHERE relpersistence = 'u'"), 0);
        assert_eq!(
            session.run("TABLE copied UNION TABLE selected UNION TABLE hold ORDER BY 1"),
            ["1", "2", "3"]
        );
    }
    group.assert_identical();
}
