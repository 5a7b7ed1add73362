//! No key depends on a name: what is refused, and what is not.

use interlock_tests::{Group, Mode, fails_for_its_path};

use super::on_all;

#[test]
fn a_unique_key_holds_no_name_of_an_object() {
    let group = Group::in_mode(Mode::Default, 1);
    let session = group.session(1);
    session.run(
        "CREATE EXTENSION btree_gist; CREATE DOMAIN named AS regclass;
         CREATE TYPE pair AS (n int, it named[]); CREATE TYPE span AS RANGE (subtype = regrole);
         CREATE FUNCTION spelled(it regclass) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN it::text; END';
         CREATE TYPE place AS (coach int); CREATE TABLE berth (coach int);
         CREATE TABLE t (id oid PRIMARY KEY, it regclass, place place UNIQUE, berths berth[] UNIQUE)",
    );
    let kinds = "regclass regcollation regconfig regdictionary regnamespace regoper regoperator \
                 regproc regprocedure regrole regtype regclass[] named pair pair[] span span_multirange";
    let keyed = kinds.split(' ').map(|kind| format!("CREATE TABLE u (it {kind} PRIMARY KEY)"));
    let others = [
        "CREATE TABLE u (n int, it regclass, UNIQUE (n, it)) PARTITION BY LIST (n)",
        "CREATE TABLE u (it regclass, EXCLUDE (it WITH =))",
        "CREATE TABLE u (it aclitem, EXCLUDE USING hash (it WITH =))",
        "CREATE TABLE u (it span, EXCLUDE USING gist (it WITH &&))",
        "CREATE UNIQUE INDEX ON t (it)",
        "CREATE UNIQUE INDEX CONCURRENTLY ON t (it)",
        "CREATE UNIQUE INDEX ON t (coalesce(it, 'pg_class'))",
        "CREATE UNIQUE INDEX ON t (spelled(it))",
        "ALTER TABLE t ADD UNIQUE (id, it)",
        "ALTER TABLE t ADD other regtype UNIQUE",
        "ALTER TABLE t ALTER id TYPE regclass",
        "ALTER TYPE place ADD ATTRIBUTE it regclass",
        "ALTER TABLE berth ADD it named",
    ];
    for sql in keyed.chain(others.map(String::from)) {
        let error = session.fails(&sql, "0A000");
        assert!(error.message.contains("whose unique key has type"), "{sql}: {error:?}");
    }
    for sql in [
        "CREATE INDEX ON t (it)",
        "CREATE UNIQUE INDEX ON t (id) INCLUDE (it) WHERE it IS NOT NULL",
        "CREATE MATERIALIZED VIEW v AS SELECT it FROM t; CREATE UNIQUE INDEX ON v (it)",
        "INSERT INTO t VALUES (1, 't'); REFRESH MATERIALIZED VIEW CONCURRENTLY v",
        "CREATE TEMPORARY TABLE own (it regclass PRIMARY KEY); INSERT INTO own VALUES ('t')",
    ] {
        session.run(sql);
    }
}

/// A table without a key has all its other columns in the key of a row's lock.
#[test]
fn a_row_that_names_a_renamed_table_gets_no_second_holder() {
    let group = Group::in_mode(Mode::Default, 2);
    group.session(1).fails("CREATE TABLE series (of regclass PRIMARY KEY)", "0A000");
    group.run(
        "CREATE TABLE ticket (); CREATE TABLE series (of regclass);
         INSERT INTO series VALUES ('ticket'), ('series')",
    );
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run("BEGIN; SELECT FROM series WHERE of = 'ticket'::regclass FOR UPDATE");
    bob.run("ALTER TABLE ticket RENAME TO booking");
    bob.fails("SELECT FROM series WHERE of = 'booking'::regclass FOR UPDATE NOWAIT", "55P03");
    assert!(!bob.run("TABLE series FOR UPDATE SKIP LOCKED").contains(&"booking".into()));
}

/// The back door makes the key as an older build did.
#[test]
fn an_older_table_with_such_a_key_keeps_its_locks_through_a_rename_and_can_be_mended() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run("CREATE TABLE ticket (); CREATE TABLE series (of regclass, n int); INSERT INTO series VALUES ('ticket')");
    for id in group.members() {
        group.synchronized(id).run("TABLE series");
        group.backdoor(id).run("ALTER TABLE series ADD PRIMARY KEY (of)");
    }
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run("BEGIN; TABLE series FOR UPDATE");
    bob.run("ALTER TABLE ticket RENAME TO booking");
    bob.fails("TABLE series FOR UPDATE NOWAIT", "55P03");
    ann.run("ROLLBACK");
    bob.run("INSERT INTO series VALUES ('series'); UPDATE series SET n = 1");
    ann.fails("INSERT INTO series VALUES ('booking')", "23505");

    ann.run("ALTER TABLE series ALTER of TYPE text");
    assert_eq!(
        on_all(&group, "SELECT string_agg(of || n, ' ' ORDER BY of) FROM series"),
        ["booking1 series1"; 2]
    );
}

const OBJECTS: &str = "
    CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE TABLE fare (n int);
    CREATE TYPE class AS ENUM ('first'); CREATE COLLATION plain FROM \"C\";
    CREATE FUNCTION helper(v text) RETURNS text IMMUTABLE RETURN v;
    CREATE FUNCTION loose(v text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT helper(v)';
    CREATE FUNCTION wrapped(v text) RETURNS text IMMUTABLE RETURN loose(v);
    CREATE FUNCTION upper(v varchar) RETURNS text IMMUTABLE RETURN v;
    CREATE DOMAIN checked AS text CHECK (loose(VALUE) <> '');
    CREATE OPERATOR ### (FUNCTION = loose, RIGHTARG = text);
    CREATE TABLE t (v text)";

fn key_function(body: &str) -> String {
    let language =
        if body.starts_with("SELECT") || body.starts_with("WITH") { "sql" } else { "plpgsql" };
    format!(
        "CREATE OR REPLACE FUNCTION key(v text, fare varchar = '') RETURNS text IMMUTABLE
             LANGUAGE {language} AS $$ {body} $$"
    )
}

/// The table is empty, so nothing is called.
#[test]
fn a_function_that_needs_another_path_computes_no_key() {
    let group = Group::in_mode(Mode::Default, 1);
    let session = group.session(1);
    session.run(OBJECTS);
    for (body, name) in [
        ("SELECT helper(v)", "helper"),
        ("SELECT public.wrapped(v)", "helper"),
        ("SELECT v::public.checked::text", "helper"),
        ("SELECT upper(fare)", "upper"),
        ("SELECT ### v", "###"),
        ("SELECT v::class::text", "class"),
        ("SELECT CAST(v AS class)::text", "class"),
        ("SELECT (class 'first')::text", "class"),
        ("SELECT v COLLATE plain", "plain"),
        ("SELECT min(v) FROM t", "t"),
        ("SELECT v::public.hstore -> 'a'", "->"),
        ("SELECT (v::public.citext IN ('a', 'b'))::text", "="),
        ("SELECT (v::public.citext LIKE 'a%')::text", "~~"),
        ("SELECT replace(v::public.citext, 'a', 'b')", "replace"),
        ("DECLARE n int; c class; BEGIN RETURN v; END", "class"),
        ("BEGIN IF v = 'rare' THEN RETURN helper(v); END IF; RETURN v; END", "helper"),
    ] {
        session.run(&key_function(body));
        let Some(error) = fails_for_its_path(&session, "CREATE INDEX ON t (key(v))") else {
            continue;
        };
        assert!(error.message.contains(&format!("looks \"{name}\" up")), "{body}: {error:?}");
        assert!(error.hint.ends_with("SET search_path = public."), "{body}: {error:?}");
    }
    for sql in [
        "CREATE INDEX ON t (v) WHERE loose(v) = ''",
        "CREATE INDEX ON t ((### v))",
        "CREATE INDEX ON t ((v::checked))",
        "ALTER TABLE t ADD EXCLUDE (loose(v) WITH =)",
        "CREATE TABLE u (v text) PARTITION BY LIST (loose(v))",
        "CREATE TABLE u (v text) PARTITION BY LIST (v); CREATE INDEX ON u (loose(v))",
    ] {
        fails_for_its_path(&session, sql);
    }
}

#[test]
fn a_function_that_needs_none_does_and_cannot_come_to_need_one() {
    let group = Group::in_mode(Mode::Default, 1);
    let session = group.session(1);
    session.run(&format!("{OBJECTS}; {}; CREATE INDEX ON t (key(v))", key_function("SELECT v")));
    for body in [
        "SELECT lower(replace(v, 'helper(', 'b')) -- helper(v)",
        "SELECT public.helper(v) WHERE v IN ('a') OR v LIKE 'b' OR v IS DISTINCT FROM fare",
        "SELECT (v::public.citext OPERATOR(public.=) 'a')::text",
        "SELECT substring(v FROM fare) AS class FROM unnest(ARRAY[1]) AS helper(n)",
        "WITH t AS (SELECT v plain) SELECT plain FROM t",
        "DECLARE class text := v; BEGIN IF length(class) % 2 = 0 THEN RETURN 'a'; END IF; RETURN class; END",
    ] {
        session.run(&key_function(body));
        session.run("INSERT INTO t VALUES ('a')");
    }
    // It has an operator `%` for text.
    session.run("CREATE EXTENSION pg_trgm");
    session.run("INSERT INTO t VALUES ('a')");

    session.run(&format!(
        "{}; ALTER FUNCTION loose SET search_path = public",
        key_function("SELECT public.helper(v)")
    ));
    session.run("CREATE INDEX ON t ((v::checked))");
    for sql in [
        &key_function("SELECT helper(v)"),
        "CREATE OR REPLACE FUNCTION helper(v text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT v::class::text'",
        "ALTER FUNCTION loose RESET search_path",
        "ALTER FUNCTION key SET search_path FROM CURRENT",
    ] {
        session.fails(sql, "0A000");
    }
}

#[test]
fn a_key_function_has_the_fixed_path_for_every_caller_and_gives_the_callers_back() {
    let group = Group::in_mode(Mode::Default, 3);
    let session = group.synchronized(1);
    session.run(
        "CREATE FUNCTION helper() RETURNS text IMMUTABLE RETURN 'found';
         CREATE FUNCTION path(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF n < 0 THEN EXECUTE 'SELECT helper()'; END IF;
             RETURN current_setting('search_path'); END $$;
         CREATE FUNCTION zoned(n int) RETURNS text IMMUTABLE LANGUAGE sql SET timezone = 'UTC'
             AS $$ SELECT current_setting('search_path') $$;
         CREATE TABLE t (n int); INSERT INTO t VALUES (1); SET search_path = public",
    );
    let paths = "SELECT path(n), zoned(n), current_setting('search_path') FROM t WHERE n = 1";
    assert_eq!(session.value(paths), "public|public|public");
    session.run("CREATE INDEX ON t (path(n), zoned(n))");
    session.run("INSERT INTO t VALUES (2)");
    let fixed = "pg_catalog, pg_temp";
    assert_eq!(session.value(paths), format!("{fixed}|{fixed}|public"));
    let found = format!(
        "SET enable_seqscan = off; SELECT count(*) FROM t WHERE (path(n), zoned(n)) = ('{fixed}', '{fixed}')"
    );
    assert_eq!(on_all(&group, &found), ["2"; 3]);

    let error = session.fails("INSERT INTO t VALUES (-1)", "42883");
    assert!(error.hint.contains("only pg_catalog"), "{error:?}");
    session
        .run("DO $$ BEGIN PERFORM path(-1); EXCEPTION WHEN OTHERS THEN PERFORM helper(); END $$");
    session.run("DROP TABLE t");
    assert_eq!(session.value("SELECT path(-1)"), "public");
}

/// The text of these functions does not show that they have `citext`, whose comparisons ignore case.
#[test]
fn a_key_is_never_computed_by_the_builtin_namesake_of_an_overload() {
    let group = Group::in_mode(Mode::Default, 1);
    let session = group.session(1);
    session.run(
        "CREATE EXTENSION citext; CREATE TABLE booking (seat int, status citext);
         CREATE FUNCTION is_sold(text) RETURNS bool IMMUTABLE RETURN true;
         CREATE FUNCTION same(anyelement, anyelement) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 = $2';
         CREATE UNIQUE INDEX ON booking (seat) WHERE is_sold(status)",
    );
    let define = |body: &str, clause: &str| {
        session.run(&format!(
            "CREATE OR REPLACE FUNCTION is_sold(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql {clause}
             AS $$DECLARE it public.booking.status%TYPE := $1; yes bool; BEGIN {body}; END$$"
        ))
    };
    let sell = "INSERT INTO booking VALUES (1, 'SOLD'), (1, 'sold')";
    for body in [
        "RETURN it = 'sold'",
        "RETURN it IN ('sold', 'held')",
        "RETURN it = ANY ('{sold}')",
        "RETURN it IS NOT DISTINCT FROM 'sold'",
        "RETURN CASE it WHEN 'sold' THEN true END",
        "RETURN (it, 1) >= ('sold', 1)",
        "RETURN strpos(it, 'sold') = 1",
        "RETURN (SELECT max(it) IS NOT NULL)",
        "RETURN public.same(it, 'sold')",
        "EXECUTE 'SELECT $1 = ''sold'' ' INTO yes USING it; RETURN yes",
        "RETURN it = 'sold'; EXCEPTION WHEN OTHERS THEN RETURN false",
    ] {
        define(body, "");
        let error = session.fails(&format!("{sell} -- {body}"), "0A000");
        assert!(error.message.contains("up by the search path"), "{body}: {error:?}");
        define(body, "SET search_path = public");
        session.fails(sell, "23505");
    }
    for body in [
        "RETURN it OPERATOR(public.=) 'sold'",
        "RETURN lower(it) = 'sold'",
        "RETURN it::text <> '' AND it <> ''::text AND it OPERATOR(pg_catalog.<>) ''",
        "RETURN pg_catalog.strpos(it, 'x') = 0",
    ] {
        define(body, "");
        session.fails(&format!("{sell} -- {body}"), "23505");
    }
}

#[test]
fn the_operators_of_intarray_that_agree_with_builtin_ones_stop_no_key() {
    let group = Group::in_mode(Mode::Default, 1);
    let session = group.session(1);
    session.run(
        "CREATE SCHEMA reports; CREATE EXTENSION intarray SCHEMA reports;
         CREATE FUNCTION is_live(status int) RETURNS bool IMMUTABLE LANGUAGE sql
             AS 'SELECT ARRAY[$1] <@ ARRAY[1, 2] AND ARRAY[1, 2] @> ARRAY[$1] AND ARRAY[$1] && ARRAY[1, 2]';
         CREATE FUNCTION rest(int[]) RETURNS int[] IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 - $1; END';
         CREATE TABLE booking (seat int, status int);
         CREATE UNIQUE INDEX ON booking (seat) WHERE is_live(status)",
    );
    session.run("INSERT INTO booking VALUES (1, 1), (1, 3)");
    session.fails("INSERT INTO booking VALUES (1, 2)", "23505");
    session.run("ANALYZE booking");
    assert_eq!(session.value("SELECT status FROM booking WHERE NOT is_live(status)"), "3");
    session.fails("CREATE TABLE t (it int[]); CREATE INDEX ON t (rest(it))", "0A000");
}

#[test]
fn a_polymorphic_helper_is_judged_by_the_types_that_it_gets() {
    let group = Group::in_mode(Mode::Default, 1);
    let session = group.session(1);
    let define = |argument: &str| {
        session.run(&format!(
            "CREATE OR REPLACE FUNCTION fold(citext) RETURNS text IMMUTABLE LANGUAGE sql
             AS 'SELECT public.unless_blank({argument})::text'"
        ))
    };
    session.run(
        "CREATE EXTENSION citext; CREATE TABLE customer (email citext);
         CREATE FUNCTION unless_blank(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql
             AS $$SELECT CASE WHEN $1 = '' THEN NULL ELSE $1 END$$",
    );
    define("lower($1::text)");
    session.run("CREATE UNIQUE INDEX ON customer (fold(email))");
    session.run("INSERT INTO customer VALUES ('A@b')");
    session.fails("INSERT INTO customer VALUES ('a@B')", "23505");
    define("$1");
    session.fails("INSERT INTO customer VALUES ('a@B')", "0A000");
}

/// The function is changed behind the index, which leaves it as an upgrade does.
#[test]
fn the_keys_to_mend_include_those_that_fail_only_on_their_rows() {
    let group = Group::in_mode(Mode::Default, 1);
    let (session, list) = (group.session(1), "SELECT unnest(interlock.keys_to_mend())");
    session.run(
        "CREATE TEXT SEARCH CONFIGURATION de (COPY = german); CREATE TABLE station AS SELECT 'de' AS language;
         CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql SET search_path = public
             AS 'SELECT to_tsvector($1::regconfig, $1)';
         CREATE INDEX by_words ON station USING gin (words(language))",
    );
    assert!(session.run(list).is_empty());
    session.run("ALTER FUNCTION words RESET search_path");
    assert!(session.value(list).contains("public.by_words"));
}

#[test]
fn a_function_cannot_hide_that_the_fixed_path_lacks_one_of_its_names() {
    let group = Group::in_mode(Mode::Default, 1);
    let session = group.session(1);
    session.run(
        "CREATE FUNCTION fold(text) RETURNS text IMMUTABLE RETURN lower($1); CREATE DOMAIN code AS text;
         CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = fold);
         CREATE FUNCTION \"Fold It\"(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT 1::text';
         CREATE FUNCTION key_of(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$DECLARE it text;
             BEGIN EXECUTE 'SELECT ' || $1 INTO it; RETURN it; EXCEPTION WHEN OTHERS THEN RETURN NULL; END$$;
         CREATE TABLE booking (seat text); CREATE UNIQUE INDEX ON booking (key_of(seat))",
    );
    let sell_twice = |seat| format!("INSERT INTO booking VALUES ($${seat}$$), ($${seat}$$)");
    for seat in [
        "fold('A')",
        "'A'::code",
        "### 'A'::text",
        r#""Fold It"(1)"#,
        "'FOLD'::regproc",
        r#"'"Fold It"(anyelement)'::regprocedure"#,
        "('A'::text).fold",
        r#"t."Fold It" FROM (SELECT 1) t"#,
        r#"(ROW(1))."Fold It""#,
    ] {
        session.fails(&sell_twice(seat), "0A000");
    }
    session.fails(&sell_twice("public.fold('A')"), "23505");
    for seat in ["absent('A')", "'A'::absent", "public.fold(1)", "1 / 0", "fold", "(1).absent"] {
        session.run(&sell_twice(seat));
    }
}

#[test]
fn a_function_cannot_hide_a_missing_name_from_a_concurrent_build() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run(
        "CREATE FUNCTION fold(text) RETURNS text IMMUTABLE RETURN lower($1);
         CREATE FUNCTION key_of(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$DECLARE it text;
             BEGIN EXECUTE 'SELECT ' || $1 INTO it; RETURN it; EXCEPTION WHEN OTHERS THEN RETURN NULL; END$$;
         CREATE TABLE booking AS SELECT $$fold('A')$$ seat",
    );
    group.session(1).fails("CREATE INDEX CONCURRENTLY keys ON booking (key_of(seat))", "0A000");
    let other = group.session(2);
    let valid = "SELECT indexrelid::regclass FROM pg_index WHERE indrelid = 'booking'::regclass AND indisvalid";
    interlock_tests::wait_until("the worker has tried it", || {
        group.log(2).contains("by the search path") || other.run(valid).contains(&"keys".into())
    });
    assert!(!other.run(valid).contains(&"keys".into()));
}
