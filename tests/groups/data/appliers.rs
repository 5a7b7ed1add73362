//! Plain rows get no vote, so an applier must be unable to fail on them, or to dwell on them.

use interlock_tests::{Group, wait_until};

#[test]
fn an_applier_evaluates_no_index_expression() {
    let group = Group::start(3);
    let client = group.session(1);
    client.run(
        "SET timezone_abbreviations = 'Australia';
         CREATE TABLE t (at timestamp, zone text);
         CREATE UNIQUE INDEX by_row ON t ((at AT TIME ZONE zone));
         CREATE UNIQUE INDEX folded ON t (at) WHERE '2020-01-01'::timestamp AT TIME ZONE 'SAT' IS NOT NULL",
    );
    client.run("INSERT INTO t VALUES ('2020-01-01', 'SAT')");
    let invalid = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
    assert_eq!(group.synchronized(2).value(invalid), "0");
    client.run("DROP INDEX folded");
    group.assert_identical();
}

#[test]
fn entries_in_flight_never_reach_another_index_of_the_same_name() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.run("CREATE TABLE t (n int); CREATE INDEX a ON t ((n + 1)); CREATE INDEX b ON t ((-n))");
    let writer = group.session(1);
    writer.run("BEGIN; INSERT INTO t VALUES (1)");
    group.session(2).run("ALTER INDEX a RENAME TO c; ALTER INDEX b RENAME TO a");
    writer.fails("COMMIT", "40001");
}

#[test]
fn an_applier_needs_no_room_for_the_lock_of_every_index() {
    let settings = ["postgres.settings.max_locks_per_transaction=10"];
    let group = Group::start_with(1, &settings);
    let client = group.session(1);
    let columns: Vec<_> = (0..30).map(|it| format!("c{it}")).collect();
    let indexes: String = columns.iter().map(|it| format!("CREATE INDEX ON t ({it});")).collect();
    let declared = columns.join(" int, ");
    client.run(&format!("CREATE TABLE t ({declared} int) PARTITION BY LIST (c0); {indexes}"));
    for day in 0..160 {
        client.run(&format!("CREATE TABLE t{day} PARTITION OF t FOR VALUES IN ({day})"));
    }
    let inserts: String =
        (0..160).map(|day| format!("INSERT INTO t{day} VALUES ({day});")).collect();
    client.run(&inserts);
    assert_eq!(group.status(1).failures, 0);
}

#[test]
fn a_row_without_a_key_is_found_by_whichever_index_is_selective() {
    let group = Group::start(1);
    let client = group.session(1);
    client.run(
        "CREATE TABLE t (a int, b int, n int, note text);
         CREATE INDEX ON t (n); CREATE INDEX crowded ON t (a, b); CREATE INDEX ON t (b);
         INSERT INTO t SELECT 1, 1, i / 2 FROM generate_series(0, 9999) i",
    );
    client.run("UPDATE t SET note = 'seen' WHERE n IN (4998, 4999)");
    assert_eq!(client.value("SELECT count(note) FROM t"), "4");
    // A backend reports what it has read when it exits.
    group.stop(1);
    group.restart(1);
    let read = "SELECT pg_stat_get_tuples_returned('crowded'::regclass)";
    assert!((1..20).contains(&group.session(1).number(read)));
}

#[test]
fn a_range_whose_bounds_have_changed_places_is_applied_as_it_is() {
    let group = Group::start(3);
    let client = group.session(1);
    client.run(
        "CREATE TYPE pair AS (a int, b int); CREATE TYPE span AS RANGE (subtype = pair);
         CREATE TABLE t (one span, many span_multirange);
         INSERT INTO t SELECT a, span_multirange(a, b)
         FROM span((1, 5), (2, 1)) a, span((3, 0), NULL) b",
    );
    client.run("ALTER TYPE pair DROP ATTRIBUTE a");
    client.run("INSERT INTO t TABLE t");
    group.assert_identical();
}

#[test]
fn a_row_must_fit_however_a_member_has_stored_its_old_values() {
    let group = Group::start(3);
    let client = group.session(1);
    client.run(
        "CREATE TABLE t (a text, b text); ALTER TABLE t ALTER a SET STORAGE EXTERNAL;
         INSERT INTO t VALUES (repeat('a', 6000));
         ALTER TABLE t ALTER a SET STORAGE PLAIN, ALTER b SET STORAGE PLAIN",
    );
    group.synchronized(2).run("VACUUM FULL t");
    client.run("UPDATE t SET b = 'short'");
    client.fails("UPDATE t SET b = repeat('b', 6000)", "54000");
    group.assert_identical();
}

#[test]
fn a_pending_list_is_emptied_before_an_applier_would_have_to() {
    let group = Group::start(2);
    group.superuser(1).run("CREATE EXTENSION pgstattuple");
    group.run(
        "CREATE TABLE t (keys int[]) WITH (autovacuum_enabled = off);
         CREATE INDEX by_key ON t USING gin (keys) WITH (gin_pending_list_limit = 512)",
    );
    // That takes about three quarters of the list.
    group.run("INSERT INTO t SELECT array_agg(g) FROM generate_series(1, 18000) g GROUP BY g % 60");
    let (client, direct) = (group.synchronized(2), group.backdoor(2));
    assert_eq!(client.number("SELECT count(*) FROM t"), 60);
    let pending = "SELECT pending_pages FROM public.pgstatginindex('public.by_key')";
    wait_until("the list is short again", || direct.number(pending) < 32);
    client.run("SET enable_seqscan = off");
    assert_eq!(client.number("SELECT count(*) FROM t WHERE keys && '{1, 2, 18000}'"), 3);
}
