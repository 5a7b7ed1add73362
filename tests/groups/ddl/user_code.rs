//! Functions that behave otherwise in a replay, and values that come out otherwise on each member.

use interlock_tests::{Group, Mode, Session, SqlError, eventually, wait_until};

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
             AS 'SELECT CASE WHEN public.is_replay() THEN public.act($1) ELSE 0 END'",
    );
    let deeds = [
        "INSERT INTO public.booking VALUES (random() * 1e9)",
        "SELECT FROM public.booking",
        "SELECT setval('public.tickets', 7)",
        "CREATE SCHEMA den",
        "CREATE TEMPORARY TABLE den ()",
        "NOTIFY everyone",
        "SELECT pg_notify('everyone', '')",
        "SELECT set_config('work_mem', '1GB', false)",
        "SET work_mem = '1GB'",
        "SELECT pg_advisory_lock(1)",
        "LOCK public.booking",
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
         CREATE FUNCTION book() RETURNS int LANGUAGE sql AS 'INSERT INTO public.booking VALUES (1) RETURNING 1';
         CREATE FUNCTION booked(text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.book()';
         CREATE FUNCTION inlined(text) RETURNS text LANGUAGE sql AS 'SELECT lower($1)'",
    );
    // It is volatile, which PostgreSQL overlooks once it has inlined it.
    all[0].run("CREATE UNIQUE INDEX ON t (inlined(v))");
    let index = "CREATE INDEX i ON t ((CASE WHEN setting(v)::bool THEN booked(v) END))";
    assert!(all[0].fails(index, "0A000").message.contains("uses a table"));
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
    all[0].run("CREATE TABLE t (v json[]); CREATE INDEX i ON t (v)");
    all[0].run("BEGIN; INSERT INTO t VALUES ('{1}')");
    all[1].run("BEGIN; INSERT INTO t VALUES ('{1, 2}')");
    group.commit_side_by_side(&all[0], &all[1]);
    assert_eq!(all[2].value("SELECT count(*) FROM t"), "2");
    all[2].run("DELETE FROM t");
    // Whether it is valid now is each member's own affair.
    all[2].run("DROP INDEX i");
    group.assert_identical();
}

#[test]
fn a_rewrite_that_comes_out_otherwise_in_a_replay_is_aborted() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(IS_REPLAY);
    all[0].run(
        "CREATE TYPE class AS ENUM ('first'); CREATE TABLE t AS SELECT 'first'::class c;
         CREATE FUNCTION number() RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT 't'::regclass::int $$;
         CREATE FUNCTION inlined(class) RETURNS int IMMUTABLE LANGUAGE sql
             AS $$ SELECT 't'::regclass::int + ($1 IS NULL)::int $$",
    );
    for value in ["is_replay()::int", "hashenum(c)", "inlined(c)"] {
        let change = format!("ALTER TABLE t ADD n int GENERATED ALWAYS AS ({value}) STORED");
        let error = all[0].fails(&format!("DO $$ BEGIN {change}; END $$"), "0A000");
        assert!(error.message.contains("different on each member"), "{error:?}");
    }
    all[0].run("ALTER TABLE t ADD n bool GENERATED ALWAYS AS (is_replay() IS NULL) STORED");
    // The origin sees what this function does, and sends its own values.
    all[0].run("ALTER TABLE t ADD sent int GENERATED ALWAYS AS (number()) STORED");
    assert_eq!(all[1].value("SELECT sent FROM t"), all[0].value("SELECT number()"));
    group.assert_identical();
}

#[test]
fn the_check_of_a_domain_has_no_effect_when_a_replay_parses_a_constant() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(
        "CREATE DOMAIN greedy AS int CHECK (pg_try_advisory_lock_shared(VALUE));
         CREATE TABLE t AS SELECT 1 n",
    );
    for change in [
        "CREATE VIEW v AS SELECT '{1}'::greedy[]",
        "ALTER TABLE t ALTER n TYPE int USING random() + ('{1}'::greedy[])[1]",
    ] {
        let error = all[0].fails(change, "0A000");
        assert!(error.message.contains("on every member"), "{error:?}");
    }
    assert_eq!(all[1].value("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"), "0");
}

#[test]
fn a_parallel_worker_never_calls_a_users_function_for_an_index() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(
        "CREATE TABLE t WITH (parallel_workers = 2) AS SELECT generate_series(1, 1000) n;
         CREATE FUNCTION f(n int) RETURNS int IMMUTABLE PARALLEL SAFE LANGUAGE plpgsql
             AS 'BEGIN RETURN n; END';
         SET maintenance_work_mem = '256MB'; SET client_min_messages = debug1",
    );
    all[0].run("CREATE INDEX ON t (f(n))");
    assert!(all[0].notices().iter().any(|it| it.contains("serially")));
}

#[test]
fn no_key_may_expose_an_oid() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0]
        .run("CREATE TYPE class AS ENUM ('first'); CREATE TABLE t (c class, what regclass, n oid)");
    for change in [
        "CREATE TABLE u (c class) PARTITION BY RANGE (hashenum(c))",
        "CREATE TABLE u (n int) PARTITION BY LIST ((n + 't'::regclass::int))",
        "CREATE UNIQUE INDEX ON t ((what::int8))",
        "CREATE UNIQUE INDEX ON t (hash_record(ROW(c)))",
        "CREATE TYPE place AS (seat int); CREATE TABLE u (k place) PARTITION BY HASH (k);
         ALTER TYPE place ADD ATTRIBUTE c class",
    ] {
        all[0].fails(change, "0A000");
    }
    all[0].run(
        "CREATE UNIQUE INDEX ON t (c) WHERE what = 't'::regclass AND c = 'first';
         CREATE INDEX ON t (hashenum(c)); INSERT INTO t VALUES ('first', 't', 't'::regclass);
         ALTER TABLE t ALTER n TYPE regclass",
    );
    all[0].run("INSERT INTO t VALUES ('first')");
    let found = "SET enable_seqscan = off;
                 SELECT count(*), max(n::text) FROM t WHERE hashenum(c) = hashenum('first'::class)";
    assert_eq!(all[1].value(found), "2|t");
    group.assert_identical();
}

#[test]
fn nor_may_a_function_that_computes_a_key() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(
        "CREATE TYPE class AS ENUM ('first'); CREATE TABLE fare ();
         CREATE FUNCTION inlined(class) RETURNS int IMMUTABLE RETURN hashenum($1);
         CREATE FUNCTION called(class) RETURNS int IMMUTABLE SET jit = off RETURN hashenum($1);
         CREATE FUNCTION returned(regclass) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN $1; END';
         CREATE FUNCTION selected(regclass) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'DECLARE n int; BEGIN SELECT $1 INTO n; RETURN n; END';
         CREATE FUNCTION harmless(class) RETURNS int IMMUTABLE RETURN length($1::text)",
    );
    let bodies = [
        "hashenum(c)",
        "hashenum('first'::public.class)",
        "hash_array(ARRAY[c])",
        "(SELECT hashenum(x) FROM unnest(ARRAY[c]) x)",
        "what::int",
        "public.inlined(c)",
        "public.called(c)",
        "length(regclasssend(what))",
        "length(array_send(ARRAY[c]))",
        "(greatest(what, 'public.fare') = what)::int",
        "(ROW(c)::record *< ROW(c)::record)::int",
        "public.returned(what)",
        "public.selected(what)",
        "public.harmless(c) + (what = 'public.fare'::regclass)::int",
    ];
    for body in bodies {
        for definition in [
            format!("sql RETURN {body}"),
            format!("sql AS $$SELECT {body}$$"),
            format!("plpgsql AS $$BEGIN RETURN {body}; END$$"),
        ] {
            all[0].run(&format!(
                "DROP TABLE IF EXISTS t; CREATE TABLE t (c class, what regclass);
                 CREATE OR REPLACE FUNCTION f(c class, what regclass) RETURNS int IMMUTABLE
                 LANGUAGE {definition};
                 CREATE UNIQUE INDEX ON t (f(c, 'fare'))"
            ));
            // A second try finds whatever plans the first has left.
            let insert =
                |member: usize| all[member].try_run("INSERT INTO t VALUES ('first', 'fare')");
            let codes = [0, 0, 1].map(|member| insert(member).err().map(|it| it.code));
            let expected = match body.contains("harmless") {
                true => [None, Some("23505"), Some("23505")],
                false => [Some("0A000"); 3],
            };
            assert_eq!(codes.each_ref().map(Option::as_deref), expected, "{definition}");
        }
    }
    group.assert_identical();
}

const FUNCTIONS_OF_OIDS: &str = "
    CREATE TYPE class AS ENUM ('first', 'second'); CREATE TABLE fare ();
    CREATE FUNCTION hashed(class) RETURNS int IMMUTABLE RETURN hashenum($1);
    CREATE FUNCTION nested(c class) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN public.hashed(c); END';
    CREATE FUNCTION numbered(regclass) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN $1; END';
    CREATE FUNCTION label(class) RETURNS text IMMUTABLE RETURN $1::text";

#[test]
fn each_member_computes_its_own_entries_for_a_function_that_exposes_an_oid() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(FUNCTIONS_OF_OIDS);
    all[0].run("CREATE TABLE t (c class, what regclass)");
    let keys = [
        "hashed(%c)",
        "nested(%c)",
        "nested(%c) + 1",
        "numbered(%what)",
        "hashenum(%c) + length(label(%c))",
    ];
    for key in keys {
        all[0].run(&format!("CREATE INDEX ON t (({}))", key.replace('%', "")));
    }
    for session in all.iter().chain(&all) {
        session.run("INSERT INTO t VALUES ('first', 'fare'), ('first', 'fare')");
    }
    let numbers: Vec<_> = all.iter().map(|it| it.value("SELECT hashed('first')")).collect();
    assert_ne!(numbers[0], numbers[1], "the origin's rollback has used up OIDs");
    for session in &all {
        session.run("SET enable_seqscan = off");
        for key in keys {
            let sought = key.replace("%c", "'first'::class").replace("%what", "'fare'");
            let query = format!("SELECT count(*) FROM t WHERE {} = {sought}", key.replace('%', ""));
            assert!(session.run(&format!("EXPLAIN {query}")).concat().contains("Index Cond"));
            assert_eq!(session.number(&query), 12, "{key}");
        }
    }
    // An exposure is noticed for a constraint even if another index has met it first.
    all[0].run("DELETE FROM t; CREATE UNIQUE INDEX ON t ((nested(c) + 2))");
    all[0].fails("INSERT INTO t VALUES ('first', 'fare')", "0A000");
    group.assert_identical();
}

/// Makes `voted(n)`, which is `n` on all members but the third, where it fails by an OID.
fn create_a_function_on_which_two_members_agree(group: &Group) {
    let all = sessions(group);
    all[2].run(
        "DO $$ BEGIN
             FOR i IN 1..100 LOOP CREATE TEMP TABLE burnt (); DROP TABLE burnt; END LOOP;
         END $$",
    );
    all[0].run("CREATE TABLE late ()");
    let oids: Vec<_> = all.iter().map(|it| it.number("SELECT 'late'::regclass::int")).collect();
    assert!(!oids[..2].contains(&oids[2]), "{oids:?}");
    all[0].run(&format!(
        "CREATE FUNCTION voted(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF 'public.late'::regclass::int = {} THEN RAISE 'not here'; END IF; RETURN n;
         END $$",
        oids[2]
    ));
}

/// Sends `change` while the third member is away, and expects that one to follow the log afterwards.
fn change_while_a_member_is_away(change: &str) -> (Group, Result<Vec<String>, SqlError>) {
    let group = Group::start(3);
    group.run("CREATE TABLE t AS SELECT 1 n");
    create_a_function_on_which_two_members_agree(&group);
    let (session, mut outcome) = (group.synchronized(1), Ok(Vec::new()));
    group.behind_the_back_of(3, || {
        eventually(|| session.try_run("CREATE TABLE IF NOT EXISTS two_take_writes ()"));
        outcome = session.try_run(change);
    });
    eventually(|| group.try_session(3)?.try_run("SELECT"));
    group.assert_identical();
    assert!(!group.log(3).contains("could not apply a commit"), "{change}");
    (group, outcome)
}

#[test]
fn a_constraint_is_not_built_on_rows_whose_keys_expose_an_oid() {
    for change in [
        "CREATE UNIQUE INDEX ON t (voted(n))",
        "CREATE UNIQUE INDEX CONCURRENTLY ON t (n) WHERE voted(n) > 0",
        "ALTER TABLE t ADD EXCLUDE (voted(n) WITH =)",
    ] {
        let error = change_while_a_member_is_away(change).1.expect_err(change);
        assert_eq!(error.code, "0A000", "{change}: {error:?}");
    }
}

#[test]
fn a_rewrite_by_a_function_that_exposes_an_oid_sends_its_rows() {
    let (group, outcome) = change_while_a_member_is_away(
        "ALTER TABLE t ALTER n TYPE int USING voted(n) + 1;
         ALTER TABLE t ADD m int GENERATED ALWAYS AS (voted(n)) STORED",
    );
    outcome.unwrap();
    assert_eq!(group.synchronized(3).run("TABLE t"), ["2|2"]);
}

#[test]
fn a_unique_key_may_not_be_an_oid_that_a_function_looks_up() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run("CREATE TABLE t (name text)");
    let look_up = |column| format!("(SELECT {column} FROM pg_catalog.pg_class WHERE relname = $1)");
    for (column, is_refused) in [("oid::int8", true), ("relnatts::int8", false)] {
        let query = look_up(column);
        for body in
            [format!("sql AS 'SELECT {query}'"), format!("plpgsql AS 'BEGIN RETURN {query}; END'")]
        {
            all[0].run(&format!(
                "DELETE FROM t; DROP FUNCTION IF EXISTS number CASCADE;
                 CREATE FUNCTION number(text) RETURNS int8 IMMUTABLE SET search_path = public
                     LANGUAGE {body};
                 CREATE UNIQUE INDEX ON t (number(name))"
            ));
            let insert = "SELECT number('t'); INSERT INTO t VALUES ('t')";
            let answers = [&all[0], &all[1]].map(|it| it.try_run(insert).err().map(|it| it.code));
            let expected = if is_refused { [Some("0A000"); 2] } else { [None, Some("23505")] };
            assert_eq!(answers.each_ref().map(Option::as_deref), expected, "{body}");
        }
    }
    group.assert_identical();
}

#[test]
fn no_subquery_hides_an_oid_that_a_unique_key_looks_up() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("CREATE TABLE t (name text)");
    let look_up = "SELECT oid::int8 AS it FROM pg_class WHERE relname = $1";
    for query in [
        format!("SELECT it FROM ({look_up}) _"),
        format!("WITH found AS ({look_up}) SELECT it FROM found"),
        format!("{look_up} UNION SELECT 0 WHERE false"),
        "SELECT it FROM pg_class, LATERAL (VALUES (oid::int8)) _ (it) WHERE relname = $1".into(),
        "SELECT (to_jsonb(c) ->> 'oid')::int8 FROM pg_class c WHERE relname = $1".into(),
    ] {
        session.run(&format!(
            "DROP FUNCTION IF EXISTS number CASCADE;
             CREATE FUNCTION number(text) RETURNS int8 IMMUTABLE LANGUAGE sql AS $${query}$$;
             CREATE UNIQUE INDEX ON t (number(name))"
        ));
        session.fails("INSERT INTO t VALUES ('t')", "0A000");
    }
}

#[test]
fn no_query_of_a_users_table_hides_an_oid_that_becomes_a_unique_key() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run(
        "CREATE TABLE t (name text); CREATE TABLE alias (name text, what regclass, plain oid);
         INSERT INTO alias VALUES ('t', 't', 7)",
    );
    for (query, is_refused) in [
        ("SELECT what::int8 FROM alias WHERE name = $1", true),
        ("SELECT $1::regclass::oid::int8 FROM alias", true),
        ("SELECT $1::regclass::int8 + (SELECT count(*) FROM alias)", true),
        ("WITH found AS (SELECT what::int8 FROM alias) TABLE found", true),
        ("SELECT tableoid::int8 FROM alias", true),
        ("SELECT plain::int8 FROM alias WHERE what = $1::regclass", false),
        ("SELECT length(what::text)::int8 FROM alias", false),
    ] {
        for body in
            [format!("sql AS '{query}'"), format!("plpgsql AS 'BEGIN RETURN ({query}); END'")]
        {
            session.run(&format!(
                "DELETE FROM t; DROP FUNCTION IF EXISTS number CASCADE;
                 CREATE FUNCTION number(text) RETURNS int8 IMMUTABLE SET search_path = public
                     LANGUAGE {body};
                 CREATE UNIQUE INDEX ON t (number(name))"
            ));
            let answer = session.try_run("SELECT number('t'); INSERT INTO t VALUES ('t')");
            let code = answer.err().map(|it| it.code);
            assert_eq!(code.as_deref(), is_refused.then_some("0A000"), "{body}");
        }
    }
}

#[test]
fn no_function_may_choose_a_partition_by_an_oid() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(FUNCTIONS_OF_OIDS);
    for key in ["hashed(c)", "nested(c)", "numbered(what)", "label(c)"] {
        all[0].run(&format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (c class, what regclass, n int) PARTITION BY HASH ({key});
             CREATE TABLE middle PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0) PARTITION BY LIST (n);
             CREATE TABLE leaf (n int, what regclass, c class);
             ALTER TABLE middle ATTACH PARTITION leaf DEFAULT"
        ));
        for table in ["t", "leaf"] {
            let insert = format!("INSERT INTO {table} (c, what) VALUES ('first', 'fare')");
            let code = all[1].try_run(&insert).err().map(|it| it.code);
            assert_eq!(code.as_deref(), (key != "label(c)").then_some("0A000"), "{key}");
        }
    }
    group.assert_identical();
}

#[test]
fn a_default_travels_even_if_its_table_got_its_name_while_the_statement_waited() {
    let group = Group::start(3);
    group.lose_table_locks();
    let (all, watcher, reader) = (sessions(&group), group.superuser(1), group.synchronized(2));
    all[0].run("CREATE TABLE t AS SELECT 1 n");
    reader.run("BEGIN; TABLE t");
    let rename = all[2].send("ALTER TABLE t RENAME TO u");
    let locks = |which| watcher.number(&format!("SELECT count(*) FROM pg_locks WHERE {which}"));
    wait_until("member 1 has tried the rename", || {
        locks("locktype = 'object' AND mode = 'ExclusiveLock'") > 0
    });
    let change = all[0].send("ALTER TABLE u ADD pid int DEFAULT pg_backend_pid()");
    wait_until("the statement waits for it", || locks("NOT granted") > 0);
    reader.run("COMMIT");
    rename.wait().expect("the rename commits");
    change.wait().expect("the statement finds the table");
    group.assert_identical();
}

/// A member without a trial would take the digest after the rename, and stop.
#[test]
fn an_object_keeps_its_name_while_a_rewrite_of_rows_that_name_it_is_open() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run("CREATE TABLE watch (level int, target regclass); CREATE TABLE seat ()");
    group.run("INSERT INTO watch VALUES (1, 'seat')");
    let (rewriter, renamer, observer) = (group.session(1), group.session(2), group.superuser(2));
    rewriter.run("BEGIN; ALTER TABLE watch ADD twice int GENERATED ALWAYS AS (level * 2) STORED");
    let rename = renamer.send("ALTER TABLE seat RENAME TO place");
    wait_until("the rename has ended, or waits", || {
        rename.is_answered()
            || !observer.run("SELECT FROM interlock.locks WHERE NOT granted").is_empty()
    });
    rewriter.run("COMMIT");
    rename.wait().unwrap();
    assert_eq!(group.synchronized(2).value("TABLE watch"), "1|place|2");
    group.assert_identical();
}
