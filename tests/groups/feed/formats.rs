//! A group writes what PostgreSQL's own output plugins write for the same statements.

use interlock_tests::{Group, Plain, Session};

use super::create_slot;

const SCHEMA: &str = r#"
    CREATE TYPE mood AS ENUM ('calm', 'it''s "odd"');
    CREATE DOMAIN price AS numeric(8, 2);
    CREATE TYPE pair AS (a int, b text);
    CREATE TABLE kinds (
        id int PRIMARY KEY, gone int, name varchar(20) NOT NULL DEFAULT 'n', f float8, n numeric, b bool,
        bits varbit, raw bytea, at timestamptz, span interval, m mood, p price, pr pair, list text[], j jsonb,
        c "char", twice int GENERATED ALWAYS AS (id * 2) STORED);
    ALTER TABLE kinds DROP gone;
    CREATE SCHEMA "Odd one";
    CREATE TABLE "Odd one"."select" ("Key" int, "a b" text, PRIMARY KEY ("Key") INCLUDE ("a b"));
    CREATE TABLE whole (a int, b text);
    ALTER TABLE whole REPLICA IDENTITY FULL, ALTER b SET STORAGE EXTERNAL;
    CREATE TABLE coded (id int PRIMARY KEY, code int NOT NULL UNIQUE, big text);
    ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_code_key, ALTER big SET STORAGE EXTERNAL;
    CREATE TABLE keyless (a int);
    CREATE TABLE trip (day int PRIMARY KEY, note text) PARTITION BY RANGE (day);
    CREATE TABLE early (note text, day int NOT NULL);
    ALTER TABLE trip ATTACH PARTITION early FOR VALUES FROM (0) TO (10);
    CREATE TABLE late PARTITION OF trip FOR VALUES FROM (10) TO (20);
    CREATE PUBLICATION plain FOR TABLE kinds, whole, coded, trip, TABLES IN SCHEMA "Odd one";
    CREATE PUBLICATION rooted FOR TABLE trip WHERE (day <> 3) WITH (publish_via_partition_root);
    CREATE PUBLICATION narrow FOR TABLE kinds (id, m) WHERE (id > 2), whole WHERE (b LIKE 'x\_%' OR a = 9);
    CREATE PUBLICATION inserts FOR ALL TABLES WITH (publish = 'insert')"#;

/// Later releases of PostgreSQL load only the plugins that this setting lists.
const ALLOW_PLUGINS: &str = "SELECT set_config(name, setting || ', wal2json', false)
    FROM pg_settings WHERE name = 'output_plugin_libraries'";

/// Each is a transaction.
const CHANGES: &[&str] = &[
    r#"INSERT INTO kinds VALUES (1, E'a''b"\\\n\té\x01', 0.1::float8 + 0.2, 1.50, true, '101', '\x00ff',
        '2020-01-02 03:04:05.6+02', '1 day -2 hours', 'it''s "odd"', 3, (1, 'a b'), '{a,NULL,"b c"}', '{"a": [1]}', 'x')"#,
    "INSERT INTO kinds (id, f, n, b) VALUES (2, '-Infinity', 'NaN', false), (3, 1e300, -0.0, NULL)",
    "UPDATE kinds SET name = 'z' WHERE id = 1",
    "UPDATE kinds SET id = 4 WHERE id = 2",
    "UPDATE kinds SET id = 0 WHERE id = 3",
    "DELETE FROM kinds WHERE id = 4",
    r#"INSERT INTO "Odd one"."select" VALUES (1, '')"#,
    r#"DELETE FROM "Odd one"."select""#,
    "INSERT INTO whole VALUES (1, NULL), (2, 'x_' || repeat('y', 3000))",
    "UPDATE whole SET a = 9 WHERE a = 1",
    "UPDATE whole SET a = 3 WHERE a = 2",
    "DELETE FROM whole WHERE a = 3",
    "INSERT INTO coded VALUES (1, 1, repeat('y', 3000))",
    "UPDATE coded SET id = 2",
    "UPDATE coded SET code = 2",
    "UPDATE coded SET big = repeat('z', 3000)",
    "DELETE FROM coded",
    "INSERT INTO keyless VALUES (1)",
    "UPDATE keyless SET a = 2",
    "DELETE FROM keyless",
    "INSERT INTO trip VALUES (1, 'a'), (3, 'b')",
    "UPDATE trip SET day = 11 WHERE day = 1",
    "TRUNCATE early",
    "TRUNCATE trip",
    "INSERT INTO trip VALUES (12, 'c'); UPDATE trip SET day = 2; UPDATE trip SET note = note",
    "TRUNCATE late, early RESTART IDENTITY CASCADE",
    "INSERT INTO whole VALUES (4, 'x_'); INSERT INTO coded VALUES (4, 4); DELETE FROM whole WHERE a = 4; DELETE FROM coded",
    "INSERT INTO coded VALUES (1, 1, repeat('y', 3000)), (2, 2, ''); UPDATE coded SET code = 3 WHERE id = 1;
     UPDATE coded SET code = 1 WHERE id = 2; UPDATE coded SET code = 2 WHERE id = 1",
    "BEGIN; INSERT INTO keyless VALUES (1); SAVEPOINT s; INSERT INTO keyless VALUES (2); ROLLBACK TO s; DELETE FROM keyless; COMMIT",
    "INSERT INTO whole VALUES (5, 'x_'); SELECT pg_logical_emit_message(true, 'outbox', 'a \"sale\"'); DELETE FROM whole WHERE a = 5",
    // After a commit of several changes, wal2json 2.5 would put a stray comma before the next message.
    "SELECT pg_logical_emit_message(true, 'outbox', 'alone')",
    "BEGIN; SELECT pg_logical_emit_message(false, 'beat', 'now'::bytea); SELECT pg_logical_emit_message(true, 'outbox', 'never'); ROLLBACK",
    "BEGIN; INSERT INTO whole VALUES (6, 'x_'); SAVEPOINT s; SELECT pg_logical_emit_message(true, 'outbox', 'undone');
     ROLLBACK TO s; SELECT pg_logical_emit_message(true, 'beat', ''); COMMIT",
    "WITH sold AS (INSERT INTO whole VALUES (7, 'x_'), (8, 'x_') RETURNING pg_logical_emit_message(true, 'outbox', a::text)) SELECT",
    "INSERT INTO coded VALUES (5, 5); TRUNCATE whole, coded; INSERT INTO coded VALUES (6, 6)",
    "INSERT INTO coded VALUES (7, 7); ALTER TABLE coded ADD more int DEFAULT 3, DROP big; UPDATE coded SET id = 8 WHERE id = 6",
    "ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'; INSERT INTO kinds (id, m) VALUES (9, 'quiet')",
    "ALTER TABLE keyless ADD luck float8 DEFAULT random(); INSERT INTO keyless VALUES (4, 4)",
    "INSERT INTO keyless VALUES (5, 5); ALTER TABLE keyless DROP luck, ADD n int GENERATED BY DEFAULT AS IDENTITY; DELETE FROM keyless",
    "ALTER PUBLICATION plain DROP TABLE coded",
    "INSERT INTO coded VALUES (9, 9)",
    "INSERT INTO keyless SELECT generate_series(1, 3000)",
    "CREATE TABLE copied AS SELECT 1 AS one",
    "DROP TABLE kinds; DROP TYPE mood",
];

/// Reads all that with each set of options, from a group and from PostgreSQL. `shown` is an expression
/// that leaves out of a message what may differ.
fn assert_same_output(plugin: &str, shown: &str, option_sets: &[&[&str]]) {
    let (group, plain) = (Group::start(2), Plain::publisher());
    let (writer, reader, stock) =
        (group.superuser(1), group.superuser(2), Session::connect(&plain.url).unwrap());
    let [our_data, their_data] = [&writer, &stock].map(|session| {
        session.run(SCHEMA);
        session.run(ALLOW_PLUGINS);
        let types =
            session.run("SELECT oid FROM pg_type WHERE typname IN ('mood', 'price', 'pair')");
        create_slot(session, "s", plugin);
        CHANGES.iter().for_each(|change| drop(session.run(change)));
        let masked = types.iter().fold("encode(data, 'escape')".to_owned(), |text, oid| {
            format!(
                "replace(replace({text}, '{oid}', 'OID'), encode(oidsend({oid}), 'escape'), 'OID.')"
            )
        });
        format!("decode({masked}, 'escape')")
    });
    assert_eq!(writer.notices(), stock.notices());
    for options in option_sets {
        let pairs = options.iter().map(|it| it.split_once('=').unwrap_or((it, "on")));
        let pairs: String = pairs.map(|(name, value)| format!(", '{name}', '{value}'")).collect();
        let read = |session: &Session, data| {
            without_noise(session.run(&format!(
                "SELECT {shown} FROM (SELECT {data} FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL{pairs})) _(data)"
            )))
        };
        let (ours, theirs) = (read(&reader, &our_data), read(&stock, &their_data));
        assert!(theirs.len() > 2, "{options:?} shows nothing");
        let difference =
            ours.iter().zip(&theirs).enumerate().find(|(_, (ours, theirs))| ours != theirs);
        assert_eq!((difference, ours.len()), (None, theirs.len()), "with {options:?}");
    }
}

/// PostgreSQL has a transaction without changes for each schema change, and for each run of autovacuum.
/// After either it may describe a table again as it did before.
fn without_noise(messages: Vec<String>) -> Vec<String> {
    let empty = ["BEGINCOMMIT", r#"{"action":"B"}{"action":"C"}"#, r#"{"change":[]}"#];
    let mut kept: Vec<String> = Vec::new();
    for message in messages {
        if message.starts_with(['R', 'Y']) && kept.contains(&message) {
            continue;
        }
        kept.push(message);
        for count in [1, 2] {
            let from = kept.len().saturating_sub(count);
            if empty.contains(&&*kept[from..].concat().replace(char::is_whitespace, "")) {
                kept.truncate(from);
            }
        }
    }
    kept
}

const TEXT: &str = "convert_from(data, 'UTF8')";

#[test]
fn test_decoding_reads_as_on_postgres() {
    assert_same_output("test_decoding", TEXT, &[&["include-xids=0"]]);
}

#[test]
fn wal2json_reads_as_on_postgres() {
    // The plugin is installed only for the usual version.
    if interlock_tests::postgres_major() != 15 {
        return;
    }
    let all = [
        "include-type-oids",
        "include-column-positions",
        "include-not-null",
        "include-pk",
        "include-default",
        // Before 2.6, wal2json shows a primary key only if that is the replica identity.
        "filter-tables=public.coded",
    ];
    let by_row = "format-version=2";
    let option_sets: &[&[&str]] = &[
        &[],
        &all,
        &["pretty-print", "include-pk", "add-tables=public.kinds"],
        &["write-in-chunks", "pretty-print"],
        &["write-in-chunks", "include-typmod=0", "include-schemas=0"],
        &["include-types=0", "include-pk", "actions=update, delete", "filter-tables=*.coded"],
        &[by_row],
        &[by_row, "add-msg-prefixes=beat, other"],
        &["filter-msg-prefixes=beat"],
        &[&all[..], &[by_row]].concat(),
        &[
            by_row,
            "include-transaction=0",
            "include-types=0",
            "filter-tables=*.keyless,public.kinds",
        ],
        &[by_row, r"add-tables=Odd\ one.*, public.whole"],
    ];
    assert_same_output("wal2json", TEXT, option_sets);
}

#[test]
fn pgoutput_reads_as_on_postgres() {
    // Positions, times and OIDs differ.
    let shown = "chr(get_byte(data, 0)) || encode(CASE chr(get_byte(data, 0))
        WHEN 'B' THEN '' WHEN 'C' THEN '' WHEN 'T' THEN substr(data, 2, 5)
        WHEN 'M' THEN substr(data, 2, 1) || substr(data, 11) ELSE substr(data, 6) END, 'escape')
        || length(data)";
    let lists = [
        "plain",
        "rooted",
        "narrow",
        "inserts",
        "plain,inserts",
        "narrow, rooted",
        "rooted,inserts",
    ];
    let lists = lists.map(|list| format!("publication_names={list}"));
    let mut option_sets = lists.each_ref().map(|list| ["proto_version=1", list, "messages=off"]);
    option_sets[0][2] = "messages=on";
    assert_same_output("pgoutput", shown, &option_sets.each_ref().map(|it| &it[..]));
}
