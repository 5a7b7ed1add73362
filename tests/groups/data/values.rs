//! Everything that a row can hold arrives intact, on members whose OIDs differ.

use interlock_tests::Group;

const TYPES: &str = "
    CREATE TYPE class AS ENUM ('first', 'second');
    CREATE DOMAIN price AS numeric CHECK (VALUE > 0);
    CREATE TYPE fare AS (class class, gone int, prices price[], note text);
    ALTER TYPE fare DROP ATTRIBUTE gone;
    CREATE DOMAIN good_fare AS fare;
    CREATE TYPE trip AS (fares fare[], at point);
    CREATE TYPE classes AS RANGE (subtype = class, multirange_type_name = class_sets);
    CREATE TYPE texts AS RANGE (subtype = text, collation = \"C\");
    CREATE SCHEMA \"odd \"\"name\";
    CREATE TABLE \"odd \"\"name\".target (id int, class class)";

const OBJECTS: &str = "
    CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql RETURN 2 * $1;
    CREATE OPERATOR !! (RIGHTARG = int, FUNCTION = twice);
    CREATE COLLATION plain FROM \"C\";
    CREATE TEXT SEARCH CONFIGURATION words (COPY = simple);
    CREATE TEXT SEARCH DICTIONARY lexicon (TEMPLATE = simple);
    CREATE ROLE clerk";

/// A type and two of its values.
const VALUES: &[(&str, &str, &str)] = &[
    ("bool", "true", "false"),
    ("\"char\"", "x", "\\377"),
    ("int2", "-32768", "256"),
    ("int4", "-1", "0"),
    ("int8", "-9223372036854775808", "4294967296"),
    ("float4", "NaN", "-0"),
    ("float8", "-Infinity", "1e-320"),
    ("numeric", "1.500", "Infinity"),
    ("money", "-12.34", "0"),
    ("text", "", "Zürich 🚆"),
    ("varchar(9)", "a ", "a"),
    ("char(5)", "a", "b"),
    ("name", "ann", ""),
    ("bytea", "\\x00ff00", "\\x"),
    ("date", "infinity", "4713-01-01 BC"),
    ("time", "24:00", "00:00:00.000001"),
    ("timetz", "12:00+05:30", "06:30+00"),
    ("timestamp", "-infinity", "2027-01-01 12:00"),
    ("timestamptz", "2027-01-01 12:00+03", "epoch"),
    ("interval", "1 mon -1 day", "29 days"),
    ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "00000000-0000-0000-0000-000000000000"),
    ("inet", "::1/64", "10.0.0.1"),
    ("cidr", "10.0.0.0/8", "::/0"),
    ("macaddr", "08:00:2b:01:02:03", "00:00:00:00:00:00"),
    ("macaddr8", "08:00:2b:01:02:03:04:05", "00:00:00:00:00:00:00:00"),
    ("bit(3)", "101", "000"),
    ("varbit", "", "1"),
    ("point", "(1,2)", "(NaN,0)"),
    ("line", "{1,2,3}", "{0,1,0}"),
    ("lseg", "[(0,0),(1,1)]", "[(1,1),(0,0)]"),
    ("box", "(1,1),(0,0)", "(3,3),(2,2)"),
    ("path", "[(0,0),(1,1)]", "((0,0),(1,1))"),
    ("polygon", "((0,0),(1,1),(1,0))", "((0,0))"),
    ("circle", "<(0,0),1>", "<(1,1),1>"),
    ("json", "{\"a\":  1, \"a\": 2}", "null"),
    ("jsonb", "{\"a\": [1.0, null]}", "null"),
    ("jsonpath", "$.a[*] ? (@ > 1)", "strict $"),
    ("xml", "<a>b</a>", "text"),
    ("tsvector", "a:1A b", ""),
    ("tsquery", "a <-> !b", "c:*"),
    ("oid", "4294967295", "20000"),
    ("tid", "(1,2)", "(0,0)"),
    ("xid", "7", "0"),
    ("xid8", "18446744073709551615", "1"),
    ("cid", "7", "0"),
    ("pg_lsn", "16/B374D848", "0/0"),
    ("pg_snapshot", "10:20:14,15", "1:1:"),
    ("txid_snapshot", "10:20:14,15", "1:1:"),
    ("refcursor", "c", ""),
    ("int2vector", "1 2", ""),
    ("oidvector", "1 2", ""),
    ("int4range", "empty", "(,5]"),
    ("int8range", "[1,)", "(,)"),
    ("numrange", "(1.0,2.00]", "empty"),
    ("daterange", "[2027-01-01,infinity]", "empty"),
    ("tsrange", "[2027-01-01,)", "empty"),
    ("tstzrange", "[2027-01-01,)", "empty"),
    ("int4multirange", "{[1,2),[5,)}", "{}"),
    ("int8multirange", "{[1,2)}", "{}"),
    ("nummultirange", "{[1.0,2)}", "{}"),
    ("datemultirange", "{[2027-01-01,)}", "{}"),
    ("tsmultirange", "{[2027-01-01,)}", "{}"),
    ("tstzmultirange", "{[2027-01-01,)}", "{}"),
    ("int[]", "[-1:0][3:4]={{1,NULL},{3,4}}", "{}"),
    ("class", "first", "second"),
    ("class[]", "[0:1][2:2]={{first},{NULL}}", "{}"),
    ("price", "1.50", "1.5"),
    ("fare", "(first,\"{1.0,NULL}\",x)", "(,,)"),
    ("good_fare", "(second,{},)", "(,,\"\")"),
    ("trip", "(\"{\"\"(first,{2},y)\"\",NULL}\",\"(1,2)\")", "({},)"),
    ("\"odd \"\"name\".target", "(1,second)", "(,)"),
    ("classes", "(first,)", "empty"),
    ("class_sets", "{[first,first],[second,)}", "{}"),
    ("texts", "[a,b]", "(,\"\")"),
    ("regclass", "\"odd \"\"name\".target", "pg_class"),
    ("regtype", "fare[]", "-"),
    ("regproc", "twice", "now"),
    ("regprocedure", "twice(int)", "abs(int)"),
    ("regoper", "||/", "0"),
    ("regoperator", "!!(NONE,int)", "+(int,int)"),
    ("regnamespace", "\"odd \"\"name\"", "public"),
    ("regrole", "clerk", "pg_monitor"),
    ("regcollation", "plain", "\"C\""),
    ("regconfig", "words", "english"),
    ("regdictionary", "lexicon", "simple"),
    ("aclitem", "clerk=r*w/pg_monitor", "=r/clerk"),
    ("citext", "Ann", "ann"),
    ("hstore", "a=>1, b=>NULL", ""),
];

fn group_with_skewed_oids() -> Group {
    let group = Group::start(3);
    for id in [2, 3, 3] {
        group.session(id).run("CREATE TEMP TABLE skew (a text, b int PRIMARY KEY)");
    }
    // Each member numbers these types by itself, as in a database that an older build has made.
    for id in group.members() {
        let extensions = "CREATE EXTENSION citext; CREATE EXTENSION hstore";
        group.backdoor(id).run(&format!("{extensions}; SET ROLE app; {TYPES}"));
    }
    group.run(OBJECTS);
    let oids = [1, 2, 3].map(|id| group.session(id).number("SELECT 'class'::regtype::oid"));
    assert!(oids[0] != oids[1] && oids[1] != oids[2], "{oids:?}");
    group
}

#[test]
fn every_type_is_inserted_updated_and_deleted_by_value() {
    let group = group_with_skewed_oids();
    let members = [1, 2, 3].map(|id| group.synchronized(id));
    // No primary key, so that each value must also identify its row.
    let tables = VALUES.iter().enumerate().map(|(number, (of_type, ..))| {
        format!("CREATE TABLE v{number} (step int, v {of_type}, list {of_type}[]);")
    });
    members[0].run(&tables.collect::<String>());
    for (number, (of_type, one, other)) in VALUES.iter().enumerate() {
        let row = |value| match *of_type {
            "int2vector" | "oidvector" => format!("'{value}'::{of_type}, NULL::{of_type}[]"),
            _ => format!("'{value}'::{of_type}, ARRAY['{value}'::{of_type}, '{value}'::{of_type}]"),
        };
        let all_hold = |expected: Vec<String>| {
            for member in &members {
                let found = member.run(&format!("SELECT v, list FROM v{number} ORDER BY step"));
                assert_eq!(found, expected, "{of_type}");
            }
        };
        let [one, other] = [one, other].map(row);
        let text = |row: &str| members[0].value(&format!("SELECT {row}"));
        members[0].run(&format!("INSERT INTO v{number} VALUES (1, {one}), (2, {other})"));
        all_hold(vec![text(&one), text(&other)]);
        members[1].run(&format!("UPDATE v{number} SET (v, list) = ({other}) WHERE step = 1"));
        members[2].run(&format!("DELETE FROM v{number} WHERE step = 2"));
        all_hold(vec![text(&other)]);
    }
    group.assert_identical();
}

#[test]
fn toasted_values_arrive_and_travel_only_when_they_change() {
    let group = group_with_skewed_oids();
    let (ann, bob) = (group.synchronized(1), group.synchronized(2));
    ann.run(
        "CREATE TABLE doc (id int PRIMARY KEY, hits int, noise text, packed text, fares fare[]);
         CREATE TABLE loose (LIKE doc);
         CREATE FUNCTION noise(int) RETURNS text LANGUAGE sql
         RETURN (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, $1));
         INSERT INTO doc VALUES (1, 0, noise(30000), repeat('ab', 500000),
                                 array_fill(ROW('first', '{1}', noise(300))::fare, '{50}'));
         INSERT INTO loose TABLE doc",
    );
    let log_bytes = || group.status(2).replication.expect("it is online").tally.log_bytes;
    bob.run("SELECT");
    let before = log_bytes();
    bob.run("UPDATE doc SET hits = 1");
    assert!(log_bytes() - before < 1000, "an update sent the columns that it left alone");

    bob.run(
        "ALTER TABLE loose ALTER packed SET COMPRESSION lz4; UPDATE loose SET hits = 1, packed = packed || 'c'",
    );
    ann.run("UPDATE loose SET noise = noise(20000); UPDATE doc SET noise = NULL, packed = noise");
    assert_eq!(bob.value("SELECT length(packed), (fares[50]).class FROM doc"), "960000|first");
    group.assert_identical();
    bob.run("DELETE FROM loose");
    assert_eq!(ann.number("SELECT count(*) FROM loose"), 0);
}

#[test]
fn a_reference_to_an_object_that_others_lack_is_refused_and_a_stale_one_can_be_deleted() {
    let group = group_with_skewed_oids();
    let (ann, bob) = (group.synchronized(1), group.synchronized(2));
    ann.run("CREATE TABLE watched (name regclass); CREATE TABLE doomed ()");
    ann.run("INSERT INTO watched VALUES ('doomed'); ALTER TABLE doomed RENAME TO renamed");
    assert_eq!(bob.value("TABLE watched"), "renamed");
    bob.fails("INSERT INTO watched VALUES (4000000000)", "0A000");
    bob.run("CREATE TEMP TABLE mine ()");
    bob.fails("INSERT INTO watched VALUES ('mine')", "0A000");
    ann.run("DROP TABLE renamed");
    bob.run("DELETE FROM watched");
    assert_eq!(ann.number("SELECT count(*) FROM watched"), 0);
    group.assert_identical();
}

#[test]
fn a_row_that_refers_to_a_dropped_object_is_never_taken_for_another() {
    let group = group_with_skewed_oids();
    let (ann, bob) = (group.synchronized(1), group.synchronized(2));
    ann.run(
        "CREATE TABLE a (); CREATE TABLE b (); CREATE TABLE c ();
         CREATE TABLE note (name regclass, about text PRIMARY KEY);
         CREATE TABLE watched (name regclass, level int DEFAULT 0);
         INSERT INTO note VALUES ('a', 'a'), ('b', 'b'), ('c', 'c');
         INSERT INTO watched VALUES (0), ('a'), ('b'), ('c')",
    );
    let named = |name| format!("name = (SELECT name FROM note WHERE about = '{name}')");
    let left = "SELECT string_agg(coalesce(about, '-') || level, ' ' ORDER BY about)
                FROM watched LEFT JOIN note USING (name)";
    ann.run("DROP TABLE a");
    bob.run(&format!("DELETE FROM watched WHERE {}", named('a')));
    assert_eq!(ann.value(left), "b0 c0 -0");

    ann.run("DROP TABLE b, c");
    bob.run(&format!("UPDATE watched SET level = ({})::int + 1", named('c')));
    for id in group.members() {
        assert_eq!(group.session(id).value(left), "b1 c2 -1");
    }
    bob.run("UPDATE watched SET level = 3");
    assert_eq!(ann.value(left), "b3 c3 -3");
    bob.run("DELETE FROM watched WHERE name <> 0; DELETE FROM note");
    assert_eq!(ann.value(left), "-3");
    group.assert_identical();
}

#[test]
fn rows_that_differ_only_in_dropped_objects_are_changed_one_by_one_or_not_at_all() {
    let group = group_with_skewed_oids();
    let ann = group.synchronized(1);
    ann.run("CREATE TABLE note (about text PRIMARY KEY, name regproc); CREATE TABLE watched (name regproc)");
    let watch = |about, signature| {
        ann.run(&format!(
            "CREATE FUNCTION {signature} RETURNS int RETURN 1;
             INSERT INTO note VALUES ('{about}', '{signature}'::regprocedure);
             INSERT INTO watched VALUES ('{signature}'::regprocedure)"
        ))
    };
    let forget = |about| {
        format!(
            "DELETE FROM watched USING note WHERE (about, note.name) = ('{about}', watched.name)"
        )
    };
    // One name twice, and a row that goes in the transaction that drops its object.
    watch("old", "f()");
    ann.run("DROP FUNCTION f");
    watch("new", "f()");
    ann.run(&format!("DROP FUNCTION f; {}", forget("new")));
    watch("one", "g(int)");
    watch("two", "g(text)");
    ann.run("DROP FUNCTION g(int), g(text)");
    // As after the restore of an older build's backup, nothing tells these two apart.
    group.assert_identical();
    let forget_notes =
        "DELETE FROM interlock.dropped USING note WHERE object = name AND about IN ('one', 'two')";
    group.members().into_iter().for_each(|id| _ = group.backdoor(id).run(forget_notes));
    ann.fails(&forget("one"), "0A000");
    for id in group.members() {
        let left =
            group.session(id).run("SELECT about FROM watched JOIN note USING (name) ORDER BY 1");
        assert_eq!(left, ["old", "one", "two"]);
    }
}

#[test]
fn dropped_objects_are_told_apart_although_they_had_one_name() {
    let group = group_with_skewed_oids();
    let ann = group.synchronized(1);
    ann.run("CREATE TABLE t (n int); CREATE TYPE deck AS ENUM ()");
    let operator = |side| format!("CREATE OPERATOR ### (RIGHTARG = {side}, FUNCTION = abs)");
    let (function, index) = ("CREATE FUNCTION", "CREATE INDEX i ON t (n); WATCH('i')");
    let cases = [
        (
            "regprocedure",
            format!(
                "{function} g(deck) RETURNS int RETURN 1; {function} g(deck[]) RETURNS int RETURN 1;
                 WATCH('g(deck)'); WATCH('g(deck[])'); DROP TYPE deck CASCADE"
            ),
        ),
        (
            "regoperator",
            format!(
                "{}; {}; WATCH('###(NONE, int4)'); WATCH('###(NONE, int8)');
                 DROP OPERATOR ### (NONE, int4), ### (NONE, int8)",
                operator("int4"),
                operator("int8")
            ),
        ),
        ("regclass", format!("{index}; DROP INDEX i; ").repeat(2)),
        ("regclass", format!("{index} | DROP INDEX CONCURRENTLY i | ").repeat(2)),
    ];
    for (kind, messages) in cases {
        ann.run(&format!(
            "CREATE TABLE watched (it {kind}); CREATE TABLE note (it {kind}, n serial)"
        ));
        let watch = "WITH w AS (INSERT INTO watched VALUES (";
        let messages = messages
            .replace("WATCH(", watch)
            .replace("')", "') RETURNING it) INSERT INTO note TABLE w");
        messages.split('|').for_each(|sql| _ = ann.run(sql));
        ann.run("DELETE FROM watched USING note WHERE watched.it = note.it AND n = 2");
        for id in group.members() {
            let left = group.synchronized(id).run("SELECT n FROM watched JOIN note USING (it)");
            assert_eq!(left, ["1"], "{messages}");
        }
        ann.run("DROP TABLE watched, note");
    }
}

#[test]
fn a_reference_to_a_dropped_object_reads_alike_on_every_member() {
    let group = group_with_skewed_oids();
    let (ann, bob) = (group.superuser(1), group.synchronized(2));
    ann.run(
        "CREATE TABLE a (); CREATE ROLE guard; CREATE FUNCTION f() RETURNS int RETURN 1;
         CREATE TABLE note (a regclass, b regtype[], c regproc, d regrole); CREATE TABLE pass (e aclitem);
         GRANT ALL ON note, pass TO public;
         INSERT INTO note VALUES ('a', '{a,int4}', 'f', 'guard'); INSERT INTO pass VALUES ('guard=r/guard')",
    );
    ann.run("DROP TABLE a; DROP FUNCTION f; DROP ROLE guard");
    let dumped = r#"(9999,"{9999,integer}",9999,9999)"#;
    for session in [&group.synchronized(1), &bob] {
        assert_eq!(
            session.value("SELECT note, e FROM note, pass"),
            format!("{dumped}|9999=r/9999")
        );
    }
    bob.run(&format!("DELETE FROM note; INSERT INTO note SELECT ('{dumped}'::note).*"));
    assert_eq!(group.synchronized(1).value("SELECT note FROM note"), dumped);
    group.assert_identical();
}

#[test]
fn a_transaction_may_add_a_field_to_an_indexed_type_and_write_it() {
    let group = Group::start(3);
    let all: Vec<_> = group.members().into_iter().map(|id| group.synchronized(id)).collect();
    all[0].run(
        "CREATE TYPE leg AS (a int); CREATE TYPE trip AS (legs leg[]); CREATE TABLE stop (a int);
         CREATE TABLE t (l leg UNIQUE, t trip, s stop, n int) PARTITION BY HASH (l);
         CREATE TABLE part PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0);
         CREATE INDEX ON t (t); CREATE INDEX ON t (s)",
    );
    let insert = |n: usize| {
        format!(
            "INSERT INTO t SELECT l, ROW(ARRAY[l])::trip, jsonb_populate_record(NULL::stop, j), {n}
             FROM to_jsonb(json_build_object('a', {n})) j, LATERAL (SELECT jsonb_populate_record(NULL::leg, j)) _(l)"
        )
    };
    all[0].run(&insert(0));
    let stories = [
        "ALTER TYPE leg ADD ATTRIBUTE b int; $1; ALTER TYPE leg ADD ATTRIBUTE c text; $2",
        "ALTER TABLE stop ADD b int; SAVEPOINT s; $1; ROLLBACK TO s; $1; $2",
        "$1; SAVEPOINT s; ALTER TYPE leg ADD ATTRIBUTE d int; $2; ROLLBACK TO s; $2",
        "ALTER TYPE leg ADD ATTRIBUTE d text; $1; ROLLBACK; BEGIN; $1; $2",
    ];
    for (story, n) in stories.into_iter().zip((1..).step_by(5)) {
        let story = story.replace("$1", &insert(n)).replace("$2", &insert(n + 1));
        all[0].run(&format!("BEGIN; {story}; COMMIT"));
        for (member, session) in all.iter().enumerate() {
            session.run(&insert(n + 2 + member));
            session.fails(&insert(n), "23505");
        }
    }
    assert_eq!(all[1].number("SELECT count(*) FROM t"), 21);
    group.assert_identical();
}
