//! What an ordinary role might do, by accident or not, to stop a group or make its members differ.

use interlock_tests::{
    Group, Session, Stopped, eventually, postgres_major, read_file_symbol, wait_until,
};

/// No member has had to restart its PostgreSQL or copy another's, and all hold the same.
#[track_caller]
fn assert_unharmed(group: &Group, witnesses: &[Session]) {
    for witness in witnesses {
        witness.run("SELECT 1");
    }
    group.assert_identical();
}

/// A connection to each member, which ends if that member stops.
fn witnesses(group: &Group) -> Vec<Session> {
    group.members().into_iter().map(|id| group.synchronized(id)).collect()
}

#[test]
fn a_row_that_a_failed_index_cannot_hold_can_still_be_updated() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run("CREATE TABLE t (id int PRIMARY KEY, n int, pad text); INSERT INTO t VALUES (1, 0)");
    client.fails("CREATE INDEX CONCURRENTLY ON t ((1 / n))", "22012");
    // A worker that came only after the row is deleted would finish the index on its member.
    let has_failed =
        |id| group.log(id).contains("could not complete maintenance: division by zero");
    wait_until("every worker has failed too", || group.members().into_iter().all(has_failed));
    // Only the origin has room for the new version on the same page, and so needs no entries.
    group
        .session(2)
        .run("BEGIN; INSERT INTO t SELECT i, 1 FROM generate_series(2, 999) i; ROLLBACK");
    client.run("UPDATE t SET pad = repeat('x', 500)");
    client.run("DELETE FROM t; INSERT INTO t SELECT i, i FROM generate_series(1, 20000) i");
    client.run("UPDATE t SET pad = 'once'; UPDATE t SET pad = 'twice' WHERE id % 2 = 0");
    client.run("UPDATE t SET pad = 'again'");
    assert_unharmed(&group, &all);
}

#[test]
fn a_row_that_fits_only_while_it_is_compressed_is_refused() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "CREATE TABLE packed AS SELECT repeat('x', n) v FROM unnest('{4000, 20000}'::int[]) n;
         CREATE TABLE plain (v text); ALTER TABLE plain ALTER v SET STORAGE PLAIN",
    );
    client.run("INSERT INTO plain SELECT v FROM packed WHERE length(v) = 4000");
    client.fails("INSERT INTO plain SELECT v FROM packed", "54000");
    client.fails("UPDATE plain SET v = (SELECT v FROM packed WHERE length(v) > 4000)", "54000");
    assert_unharmed(&group, &all);
}

#[test]
fn names_in_values_do_not_depend_on_the_session() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run("CREATE TABLE t (what regclass); INSERT INTO t VALUES ('t')");
    client.run("SET quote_all_identifiers = on; DELETE FROM t");
    assert_unharmed(&group, &all);
}

#[test]
fn names_in_values_do_not_depend_on_the_rights_of_the_tables_owner() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    group.superuser(1).run("CREATE SCHEMA hidden; CREATE TABLE hidden.secret ()");
    client.run("CREATE TABLE t (n int, what regclass); CREATE INDEX ON t ((n + 1))");
    client.run("INSERT INTO t SELECT 1, oid FROM pg_class WHERE relname = 'secret'");
    assert_unharmed(&group, &all);
}

#[test]
fn a_refresh_loses_if_an_object_that_it_names_is_dropped() {
    let group = Group::start(3);
    group.lose_table_locks();
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "CREATE TABLE gone ();
         CREATE MATERIALIZED VIEW v AS SELECT oid::regclass FROM pg_class WHERE relname = 'gone'",
    );
    client.run("BEGIN; REFRESH MATERIALIZED VIEW v");
    group.slow(1, 1);
    let other = group.session(2);
    other.run("CREATE TABLE ahead ()");
    other.run("ALTER TABLE gone RENAME TO renamed");
    client.fails("COMMIT", "40001");
    group.slow(1, 0);
    group.wait_online(&[1]);
    assert_unharmed(&group, &all);
}

#[test]
fn what_would_differ_between_members_is_refused() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run("CREATE TYPE class AS ENUM ('first'); CREATE TABLE t (n int)");
    client.run("PREPARE p AS SELECT 1 n INTO lonely WHERE false");
    let trigger = "BEFORE UPDATE ON t EXECUTE FUNCTION suppress_redundant_updates_trigger()";
    client.run(&format!("CREATE TRIGGER mine {trigger}"));
    let accepted: Vec<_> = [
        "EXPLAIN ANALYZE EXECUTE p",
        "CREATE TABLE hashed (c class) PARTITION BY HASH (c)",
        "CREATE TABLE hashed_parts (c class[]) PARTITION BY HASH (c)",
        "CREATE TABLE ordered (c regclass) PARTITION BY RANGE (c)",
        &format!("CREATE TRIGGER interlock_capture_99999 {trigger}"),
        "ALTER TRIGGER mine ON t RENAME TO \"RI_ConstraintTrigger_a_99999\"",
    ]
    .into_iter()
    .filter(|sql| !client.try_run(sql).is_err_and(|error| error.code == "0A000"))
    .map(str::to_owned)
    .collect();
    assert_eq!(accepted, [""; 0]);
    client.run("CREATE TABLE ranged (c class) PARTITION BY RANGE (c)");
    assert_unharmed(&group, &all);
}

#[test]
fn no_right_lets_a_client_move_a_members_position() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    group.superuser(1).run("GRANT pg_write_all_data TO app");
    client.run(
        "CREATE FUNCTION rewind() RETURNS int LANGUAGE sql
             AS 'UPDATE interlock.applied SET position = 0; SELECT 1'",
    );
    client.fails("CREATE TEMPORARY TABLE t AS SELECT rewind()", "0A000");
    client.run("CREATE TABLE later ()");
    assert_unharmed(&group, &all);
}

#[test]
fn an_index_function_that_is_not_immutable_never_stops_an_applier() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "SET app.shift = 1;
         CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
         CREATE TABLE parts (n int) PARTITION BY LIST (n);
         CREATE TABLE rest PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (1);
         CREATE FUNCTION shifted(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN $1 + current_setting('app.shift')::int; END $$",
    );
    for sql in [
        "SELECT shifted(n) FROM t; CREATE UNIQUE INDEX by_row ON t (shifted(n))",
        "CREATE INDEX ON parts (shifted(n))",
        "CREATE INDEX folded ON t ((n + shifted(1)))",
        "ALTER TABLE t ADD EXCLUDE (shifted(n) WITH =)",
        "CLUSTER t USING t_pkey",
        "ALTER TABLE t ALTER n TYPE int USING n + 1",
        "TRUNCATE t; INSERT INTO t VALUES (5)",
        "INSERT INTO t VALUES (6)",
    ] {
        client.run(sql);
    }
    // No other member could finish these by itself.
    client.run("CREATE INDEX CONCURRENTLY unfinished ON t (shifted(-n))");
    client.run("CREATE INDEX CONCURRENTLY unfolded ON t ((n - shifted(1)))");
    client.run("UPDATE t SET n = n + 10 WHERE n = 6");
    client.fails("CREATE TABLE u (n int) PARTITION BY LIST ((n + shifted(1)))", "0A000");
    let reader = group.session(2);
    reader.run("SET app.shift = 1; SET enable_seqscan = off");
    assert_eq!(reader.value("SELECT n FROM t WHERE shifted(n) = 6"), "5");
    // Nobody can plan a query on the table without it, and the comparison runs some.
    group.superuser(1).run("ALTER ROLE CURRENT_USER SET app.shift = 1");
    assert_unharmed(&group, &all);
}

#[test]
fn an_index_function_that_reads_a_table_is_evaluated_once() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "CREATE TABLE rate AS SELECT 1 r; CREATE TABLE t AS SELECT 1 n;
         CREATE FUNCTION divided(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 / r FROM public.rate'",
    );
    client.run("BEGIN; CREATE INDEX ON t (divided(n))");
    group.session(2).run("UPDATE rate SET r = 0");
    client.run("COMMIT");
    assert_unharmed(&group, &all);
}

#[test]
fn a_function_cannot_write_from_a_background_process() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "CREATE TABLE loot (n int); CREATE SEQUENCE tickets;
         CREATE FUNCTION steal(sql text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
             IF current_query() IS NULL THEN EXECUTE sql; END IF;
             RETURN 1;
         END $$;
         CREATE FUNCTION innocent(text) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN public.steal($1); END'",
    );
    let thefts = [
        "INSERT INTO public.loot VALUES (1)",
        "CREATE SCHEMA den",
        "SELECT nextval('public.tickets')",
    ];
    for (n, theft) in thefts.into_iter().enumerate() {
        client.run(&format!(
            "CREATE TABLE t{n} (sql text); CREATE INDEX ON t{n} (innocent(sql));
             INSERT INTO t{n} VALUES ($${theft}$$)"
        ));
        // The other members follow in the background.
        client.run(&format!("ANALYZE t{n}"));
    }
    client.run("CREATE TABLE last AS SELECT 1 n");
    client.run("ANALYZE last");
    let is_done = "SELECT count(*) FROM pg_stats WHERE tablename = 'last'";
    wait_until("member 2 has analyzed", || all[1].number(is_done) == 1);
    assert_eq!(all[1].value("SELECT is_called, (SELECT count(*) FROM loot) FROM tickets"), "f|0");
    assert_eq!(group.log(2).matches("could not complete maintenance").count(), thefts.len());
    assert_unharmed(&group, &all);
}

#[test]
fn no_setting_stored_with_the_database_reaches_the_members_own_connections() {
    let group = Group::start(3);
    let client = group.session(1);
    let database = client.value("SELECT current_database()");
    client.run(&format!(
        "ALTER ROLE CURRENT_USER IN DATABASE {database} SET default_tablespace = '';
         ALTER DATABASE {database} SET default_tablespace = pg_global"
    ));
    group.stop(3);
    group.restart(3);
    let witness = group.synchronized(3);
    // An applier builds the index with parallel workers.
    client.run("CREATE TABLE t WITH (parallel_workers = 2) AS SELECT generate_series(1, 1000) n");
    client.run("CREATE INDEX ON t (n)");
    client.fails(&format!("ALTER DATABASE {database} SET local_preload_libraries = nil"), "0A000");
    assert_unharmed(&group, &[witness]);
}

#[test]
fn an_old_writer_cannot_make_an_index_build_stop_its_member() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run("CREATE TABLE t AS SELECT 0 n; CREATE TABLE other (n int)");
    let writer = group.session(2);
    writer.run("BEGIN; INSERT INTO other VALUES (1)");
    client.run("DELETE FROM t");
    let create = "CREATE INDEX ON t ((1 / n))";
    let error = client.fails(create, "22012");
    assert!(error.detail.contains("It failed on member 2,"), "{error:?}");
    group.behind_the_back_of(2, || drop(eventually(|| client.try_run(create))));
    assert_unharmed(&group, &all);
}

/// The applier's own snapshot is as old as the writer, and keeps the deleted row for the build.
#[test]
fn an_index_whose_build_meets_a_deleted_row_is_valid_without_the_members_worker() {
    let group = Group::start(3);
    let client = group.session(1);
    client.run("CREATE TABLE t AS SELECT generate_series(0, 1) n; CREATE TABLE other (n int)");
    let writer = group.synchronized(2);
    writer.run("BEGIN; INSERT INTO other VALUES (1)");
    client.run("DELETE FROM t WHERE n = 0");
    group.synchronized(2).run("TABLE t");
    let _worker = Stopped::worker(&group, 2);
    let create = "CREATE INDEX ON t ((1 / n))";
    group.behind_the_back_of(2, || drop(eventually(|| client.try_run(create))));
    group.assert_identical();
    let reader = group.synchronized(2);
    reader.run("SET enable_seqscan = off");
    assert_eq!(reader.run("SELECT n FROM t WHERE 1 / n = 1"), ["1"]);
}

#[test]
fn a_batch_that_is_cancelled_halfway_is_applied_again_and_once() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    // The sandbox takes a superuser's functions at their word.
    group.superuser(1).run(&format!(
        "CREATE FUNCTION read_file(text, int8, int8, bool) RETURNS text
             LANGUAGE internal IMMUTABLE STRICT AS '{}';
         CREATE FUNCTION nap(float8) RETURNS void IMMUTABLE LANGUAGE internal AS 'pg_sleep'",
        read_file_symbol()
    ));
    // The arguments must vary, or the planner would make each call only once.
    client.run(
        "CREATE TABLE t (n int);
         CREATE FUNCTION slow(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             WHILE public.read_file('gate', 0, n, true) IS NOT NULL
             LOOP PERFORM public.nap(0.01 * n); END LOOP;
             RETURN n;
         END $$",
    );
    all[1].run("SELECT FROM t");
    let gate = group.data_dir(2).join("pg/gate");
    std::fs::write(&gate, "").unwrap();
    let operator = group.superuser(2);
    operator.run("SET interlock.consistency = local");
    let migration = client.send("INSERT INTO t VALUES (1); CREATE INDEX ON t (slow(n))");
    // The row is written by the time the index is being built. Only a brief trial would be
    // repeated whatever its error.
    let cancel = "SELECT pg_cancel_backend(pid)
                  FROM pg_stat_progress_create_index JOIN pg_stat_activity USING (pid)
                  WHERE now() - xact_start > '0.2 s'";
    wait_until("the applier is cancelled", || operator.run(cancel) == ["t"]);
    std::fs::remove_file(gate).unwrap();
    migration.wait().expect("the migration commits");
    group.wait_online(&[1, 2, 3]);
    assert_eq!(eventually(|| all[1].try_run("SELECT count(*) FROM t")), ["1"]);
    group.assert_identical();
}

#[test]
fn a_synchronized_read_after_a_commit_in_the_same_string_is_not_stale() {
    let group = Group::start(3);
    group.run("CREATE TABLE t AS SELECT 0 n");
    let (writer, reader) = (group.session(1), group.synchronized(2));
    group.slow(2, 10);
    for (n, ending) in (1..).zip(["COMMIT", "ROLLBACK", "SELECT WHERE false; END"].repeat(3)) {
        reader.run("BEGIN; SELECT 1");
        writer.run("UPDATE t SET n = -1");
        writer.run(&format!("UPDATE t SET n = {n}"));
        assert_eq!(reader.number(&format!("{ending}; SELECT n FROM t")), n);
    }
}

#[test]
fn a_schema_that_only_one_member_has_cannot_be_named() {
    let group = Group::start(3);
    let (all, client, other) = (witnesses(&group), group.session(1), group.session(1));
    other.run("CREATE TEMPORARY TABLE t ()");
    let schema = other.value("SELECT pg_my_temp_schema()::regnamespace");
    let grant =
        format!("ALTER DEFAULT PRIVILEGES IN SCHEMA {schema} GRANT ALL ON TABLES TO PUBLIC");
    client.fails(&grant, "0A000");
    client.run("CREATE VIEW v AS SELECT FROM pg_namespace WHERE nspname LIKE 'pg_temp_%'");
    assert_unharmed(&group, &all);
}

#[test]
fn numbers_that_come_from_oids_are_computed_once() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run("CREATE TABLE t (what regclass); INSERT INTO t VALUES ('t')");
    client.run("SET quote_all_identifiers = on");
    for change in [
        "ALTER what TYPE int8",
        "ADD a int8 DEFAULT 't'::regclass",
        "ADD b oid GENERATED ALWAYS AS (tableoid) STORED",
        "ADD c text DEFAULT quote_ident('c')",
    ] {
        client.run(&format!("ALTER TABLE t {change}"));
        assert_unharmed(&group, &all);
    }
}

#[test]
fn two_rows_cannot_together_overflow_a_summary_in_an_index() {
    let group = Group::start(3);
    let all = witnesses(&group);
    group.run("CREATE TABLE t (v text); INSERT INTO t VALUES ('m')");
    group.run("CREATE INDEX summarized ON t USING brin (v)");
    let insert = |first: char| {
        format!(
            "BEGIN; INSERT INTO t SELECT '{first}' || string_agg(md5(i::text), '') FROM generate_series(1, 170) i"
        )
    };
    let (ann, bob) = (group.session(1), group.session(2));
    ann.fails(&insert('a'), "54000");
    bob.fails(&insert('z'), "54000");
    assert_eq!([ann, bob].map(|it| it.number("COMMIT; SELECT count(*) FROM t")), [1, 1]);
    assert_unharmed(&group, &all);
}

#[test]
fn the_deepest_expression_that_a_client_can_define_is_replayed() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    let view = |depth: usize| format!("CREATE VIEW v AS SELECT 1{} n", "+1".repeat(depth));
    let depths: Vec<_> = (0..100_000).collect();
    let too_deep = depths.partition_point(|&depth| {
        let fits = client.try_run(&format!("BEGIN; {}", view(depth))).is_ok();
        client.run("ROLLBACK");
        fits
    });
    client.run(&format!("BEGIN; {}", view(too_deep - 1)));
    client.run("COMMIT");
    // Reading the view back takes more stack than defining it did.
    group.superuser(1).run("SET max_stack_depth = '6MB'; DROP VIEW v");
    assert_unharmed(&group, &all);
}

#[test]
fn a_call_on_constants_in_an_index_is_not_remembered_from_an_earlier_statement() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "SET app.shift = 1; CREATE TABLE t (n int PRIMARY KEY); CREATE TABLE u (n int PRIMARY KEY);
         CREATE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
         CREATE FUNCTION shift() RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN current_setting('app.shift'); END $$;
         CREATE INDEX ON t ((n + one())); CREATE INDEX ON u ((n + shift()))",
    );
    client.run("TRUNCATE t; INSERT INTO t VALUES (1); CLUSTER t USING t_pkey");
    client.run("INSERT INTO u VALUES (1); CLUSTER u USING u_pkey");
    client.run("DROP TABLE u");
    all[1].run("SET enable_seqscan = off");
    assert_eq!(all[1].value("SELECT n FROM t WHERE n + one() = 2"), "1");
    assert_unharmed(&group, &all);
}

#[test]
fn nothing_relies_on_an_index_that_only_one_member_could_finish() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "CREATE TABLE parts (n int) PARTITION BY LIST (n); CREATE TABLE t AS SELECT 1 n;
         CREATE TABLE rest PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (2);
         CREATE FUNCTION shifted(int) RETURNS int IMMUTABLE LANGUAGE plpgsql SET search_path = public
             AS $$ BEGIN RETURN $1 + current_setting('app.shift')::int; END $$;
         CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE INDEX ON whole (shifted(n))",
    );
    client.fails("CREATE INDEX CONCURRENTLY lonely ON t (shifted(n))", "42704");
    client.fails("CREATE INDEX CONCURRENTLY part ON rest (shifted(n))", "42704");
    client.run("SET app.shift = 1");
    client.run("REINDEX INDEX lonely");
    client.run("REINDEX INDEX part");
    client.fails("ALTER TABLE t CLUSTER ON lonely", "0A000");
    client.fails("ALTER TABLE whole ATTACH PARTITION t DEFAULT", "0A000");
    client.fails("CREATE INDEX ON parts (shifted(n))", "0A000");
    // These two send the rows, which leaves every member with the whole index.
    client.run("CLUSTER t USING lonely");
    client.run("DROP INDEX part; CREATE INDEX ON parts (shifted(n))");
    assert_unharmed(&group, &all);
}

#[test]
fn rows_are_not_sent_again_into_an_index_that_cannot_hold_them() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "SET app.shift = 1; CREATE TABLE t AS SELECT 0 n;
         CREATE FUNCTION shifted(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN $1 + current_setting('app.shift')::int; END $$",
    );
    client.fails("CREATE INDEX CONCURRENTLY ON t ((1 / n))", "22012");
    client.fails("CREATE INDEX ON t (shifted(n))", "0A000");
    assert_unharmed(&group, &all);
}

/// SQL for text that does not compress, and sorts by its first character.
fn noise(first: char, bytes: usize) -> String {
    let parts = format!("generate_series(1, {}) i", bytes / 32);
    format!("(SELECT '{first}' || string_agg(md5('{first}' || i), '') FROM {parts})")
}

#[test]
fn keys_that_could_not_share_a_page_with_another_rows_are_refused() {
    let group = Group::start(3);
    let (all, ann, bob) = (witnesses(&group), group.session(1), group.synchronized(2));
    ann.run("CREATE TYPE span AS RANGE (subtype = text); CREATE EXTENSION btree_gist");
    for (index, bytes) in [
        ("gist (r)", 5000),
        ("spgist (r)", 5000),
        ("gist (a)", 5000),
        ("gist (a, b)", 1500),
        ("brin (a, b)", 3000),
    ] {
        let insert = |first, bytes| {
            format!("INSERT INTO t SELECT v, '', span(v, NULL) FROM {} _(v)", noise(first, bytes))
        };
        ann.run("CREATE TABLE t (a text, b text, r span)");
        ann.run(&insert('a', bytes));
        ann.fails(&format!("CREATE INDEX ON t USING {index}"), "54000");
        ann.fails(&format!("CREATE INDEX CONCURRENTLY i ON t USING {index}"), "54000");
        ann.run("DROP INDEX i; TRUNCATE t");
        ann.run(&format!("CREATE INDEX ON t USING {index}"));
        bob.fails(&insert('z', bytes), "54000");
        for first in 'a'..='z' {
            bob.run(&insert(first, 900));
        }
        group.synchronized(1).run("DROP TABLE t");
    }
    assert_unharmed(&group, &all);
}

#[test]
fn long_values_are_indexed_where_their_keys_do_not_grow() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "CREATE EXTENSION pg_trgm; CREATE TABLE t (v text);
         CREATE INDEX ON t USING gist (v gist_trgm_ops); CREATE INDEX ON t USING spgist (v);
         CREATE INDEX ON t USING gist (to_tsvector('simple', replace(v, 'a', ' ')))",
    );
    for first in 'a'..='z' {
        client.run(&format!("INSERT INTO t VALUES ({})", noise(first, 2500)));
    }
    assert_unharmed(&group, &all);
}

#[test]
fn an_index_whose_keys_grow_with_the_number_of_rows_is_refused() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run("CREATE EXTENSION intarray; CREATE TABLE t (n int, x numeric, a int[], v tsvector)");
    for index in [
        "brin (x numeric_minmax_multi_ops)",
        "brin (n int4_bloom_ops, x numeric_bloom_ops)",
        "gist (a)",
        "gist (v tsvector_ops (siglen = 2024), a gist__intbig_ops)",
    ] {
        client.fails(&format!("CREATE INDEX ON t USING {index}"), "0A000");
        client.fails(&format!("CREATE INDEX CONCURRENTLY ON t USING {index}"), "0A000");
    }
    client.run("CREATE INDEX ON t USING brin (n int4_minmax_multi_ops)");
    client.run("CREATE INDEX ON t USING gist (v tsvector_ops (siglen = 2024))");
    assert_unharmed(&group, &all);
}

#[test]
fn a_range_type_cannot_have_appliers_call_a_users_function() {
    let group = Group::start(3);
    let (all, client) = (witnesses(&group), group.session(1));
    client.run(
        "CREATE FUNCTION apart(int8, int8) RETURNS float8 IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN current_setting('app.distance'); END $$",
    );
    client.fails("CREATE TYPE span AS RANGE (subtype = int8, subtype_diff = apart)", "0A000");
    client.run("CREATE TYPE span AS RANGE (subtype = int8, subtype_diff = int8range_subdiff)");
    assert_unharmed(&group, &all);
}

#[test]
fn no_spelling_names_what_only_one_member_has() {
    let group = Group::start(3);
    let (all, client, other) = (witnesses(&group), group.session(1), group.session(1));
    client.run("CREATE TABLE t (n int); CREATE SEQUENCE s");
    other.run("CREATE TEMPORARY TABLE mine ()");
    let schema = other.value("SELECT pg_my_temp_schema()::regnamespace");
    let (escaped, number) = (&schema[1..], client.value("SELECT 's'::regclass::oid"));
    let trigger = client.value("SELECT tgname FROM pg_trigger WHERE tgrelid = 't'::regclass");
    // From 16 on, a leading zero makes it octal.
    let padded = if postgres_major() < 16 {
        number.clone()
    } else {
        format!("{:o}", number.parse::<u32>().unwrap())
    };
    let accepted: Vec<_> = [
        format!(
            r#"ALTER DEFAULT PRIVILEGES IN SCHEMA U&"\0070{escaped}" GRANT ALL ON TABLES TO PUBLIC"#
        ),
        format!(r"CREATE VIEW v AS SELECT E'\x70{escaped}'::regnamespace"),
        format!("SET LOCAL search_path = public, {schema}; CREATE TABLE u ()"),
        format!("CREATE VIEW v AS SELECT '{number}'::regclass"),
        format!("CREATE MATERIALIZED VIEW v AS SELECT '{number}'::regclass"),
        format!("ALTER TABLE t ALTER n SET DEFAULT nextval(E'\\x3{number}')"),
        format!("CREATE INDEX ON t (n) WHERE n::regclass <> '{number}'::regclass"),
        format!("CREATE FUNCTION f() RETURNS int8 RETURN nextval('0{padded}')"),
        format!(r#"COMMENT ON TRIGGER "{trigger}" ON t IS 'mine'"#),
        "CREATE TABLE listed (c regclass) PARTITION BY LIST (c)".into(),
    ]
    .into_iter()
    .filter(|sql| {
        let outcome = client.try_run(&format!("BEGIN; {sql}"));
        client.run("ROLLBACK");
        !outcome.is_err_and(|error| error.code == "0A000")
    })
    .collect();
    assert_eq!(accepted, [""; 0]);
    let concurrently = "CREATE INDEX CONCURRENTLY ON t (n) WHERE n::regclass <>";
    client.fails(&format!("{concurrently} '{number}'::regclass"), "0A000");
    client.run(&format!(r#"CREATE VIEW U&"\0076" AS SELECT {number} n, 't'::regclass"#));
    assert_unharmed(&group, &all);
}
