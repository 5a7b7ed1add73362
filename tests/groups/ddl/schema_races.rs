//! Schema changes racing with writes and with each other, on different members.

use std::thread;

use interlock_tests::{
    Death, Group, Load, SqlError, eventually, optimistic_groups, wait_until,
    with_and_without_a_reboot,
};

use crate::transactions::plain_locks::UNSEEN;

const FIXTURE: &str = "
    DROP SCHEMA IF EXISTS s, renamed CASCADE; CREATE SCHEMA s;
    CREATE TYPE s.class AS ENUM ('first'); CREATE DOMAIN s.pence AS int; CREATE TYPE s.leg AS (a int);
    CREATE FUNCTION s.f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
    CREATE TABLE s.parent (id int PRIMARY KEY); INSERT INTO s.parent VALUES (1);
    CREATE TABLE s.t (n int, class s.class, price s.pence, leg s.leg); CREATE INDEX ON s.t (s.f(n));
    INSERT INTO s.t VALUES (1);
    CREATE TABLE s.parts (n int) PARTITION BY LIST (n); CREATE TABLE s.rest PARTITION OF s.parts DEFAULT";

/// Each write is fine before its schema change, and would not apply or hold after it.
const RIVALS: [(&str, &str); 15] = [
    ("INSERT INTO s.t VALUES (1)", "CREATE UNIQUE INDEX ON s.t (n)"),
    ("INSERT INTO s.t VALUES (0)", "CREATE INDEX ON s.t ((1 / n))"),
    ("INSERT INTO s.t VALUES (-1)", "ALTER TABLE s.t ADD CHECK (n > 0)"),
    ("INSERT INTO s.t VALUES (NULL)", "ALTER TABLE s.t ALTER n SET NOT NULL"),
    ("INSERT INTO s.t VALUES (2)", "ALTER TABLE s.t ADD FOREIGN KEY (n) REFERENCES s.parent"),
    ("DELETE FROM s.parent", "ALTER TABLE s.t ADD FOREIGN KEY (n) REFERENCES s.parent"),
    ("INSERT INTO s.t VALUES (100000)", "ALTER TABLE s.t ALTER n TYPE smallint"),
    (
        "INSERT INTO s.parts VALUES (5)",
        "CREATE TABLE s.five PARTITION OF s.parts FOR VALUES IN (5)",
    ),
    ("INSERT INTO s.t (price) VALUES (-1)", "ALTER DOMAIN s.pence ADD CHECK (VALUE > 0)"),
    ("UPDATE s.t SET n = 2", "TRUNCATE s.t"),
    ("UPDATE s.t SET n = 2", "ALTER TABLE s.t RENAME TO u"),
    ("UPDATE s.t SET n = 2", "DROP TABLE s.t"),
    ("UPDATE s.t SET n = 2", "ALTER SCHEMA s RENAME TO renamed"),
    ("UPDATE s.t SET class = 'first'", "ALTER TYPE s.class RENAME VALUE 'first' TO 'premier'"),
    (
        "INSERT INTO s.t VALUES (0)",
        "CREATE OR REPLACE FUNCTION s.f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'",
    ),
];

#[test]
fn a_write_in_flight_loses_to_a_schema_change() {
    let group = Group::start(3);
    group.lose_table_locks();
    let (writer, changer) = (group.synchronized(1), group.synchronized(2));
    let reshape = ("UPDATE s.t SET leg = ROW(1)", "ALTER TYPE s.leg ADD ATTRIBUTE b int");
    for (write, change) in RIVALS.into_iter().chain([reshape]) {
        changer.run(FIXTURE);
        writer.run(&format!("BEGIN; {write}"));
        changer.run(change);
        assert_eq!(writer.try_run("COMMIT").expect_err(change).code, "40001", "{change}");
    }
    group.assert_identical();
}

/// `pg_restore --jobs` loads one table while it creates the triggers and policies of another.
#[test]
fn a_composite_value_in_flight_loses_only_to_a_change_that_could_reach_it() {
    let group = Group::start(3);
    group.lose_table_locks();
    let (writer, changer) = (group.synchronized(1), group.synchronized(2));
    for (field, value, change, commits) in [
        ("int", "1", "ALTER TABLE s.other ENABLE ROW LEVEL SECURITY", true),
        ("s.class", "'first'", "CREATE POLICY p ON s.other USING (true)", true),
        ("s.class", "'first'", "ALTER TYPE s.class RENAME TO kind", true),
        ("s.class", "'first'", "DROP TYPE s.class CASCADE", false),
        ("s.other", "ROW(1)", "DROP TABLE s.other CASCADE", false),
        ("regclass", "'s.other'", "ALTER TABLE s.other RENAME TO gone", true),
        ("regclass[]", "'{s.other}'", "ALTER TABLE s.other RENAME TO gone", true),
    ] {
        changer.run(
            "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; CREATE TABLE s.other (n int);
             CREATE TYPE s.class AS ENUM ('first'); CREATE TYPE s.leg AS (a int);
             CREATE TABLE s.t (leg s.leg)",
        );
        // The writer's backend gets to know the table before its type has the field.
        writer.run("INSERT INTO s.t VALUES (ROW(1))");
        changer.run(&format!("ALTER TYPE s.leg ADD ATTRIBUTE b {field}"));
        writer.run(&format!("BEGIN; INSERT INTO s.t VALUES (ROW(2, {value}))"));
        changer.run(change);
        // Without its locks, a COMMIT does not wait for its member to learn the new name.
        group.synchronized(1).run("TABLE s.t");
        let code = writer.try_run("COMMIT").err().map(|error| error.code);
        assert_eq!(code.as_deref(), (!commits).then_some("40001"), "{change}");
        if field.starts_with("regclass") {
            assert!(changer.value("SELECT (leg).b FROM s.t WHERE (leg).a = 2").contains("s.gone"));
            // The temporary table has the rows encoded under the old name.
            writer.run("BEGIN; INSERT INTO s.t TABLE s.t; CREATE TEMP TABLE t () ON COMMIT DROP");
            changer.run("ALTER TABLE s.gone RENAME TO other");
            writer.fails("COMMIT", "40001");
        }
    }
    group.assert_identical();
}

#[test]
fn a_row_in_flight_on_which_a_replaced_function_fails_does_not_commit() {
    let group = Group::start(3);
    group.lose_table_locks();
    let (writer, changer) = (group.synchronized(1), group.synchronized(2));
    changer.run(FIXTURE);
    writer.run("BEGIN; INSERT INTO s.t VALUES (0)");
    changer.run(
        "CREATE OR REPLACE FUNCTION s.f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
         AS 'BEGIN RETURN 1 / $1; END'",
    );
    group.synchronized(1).run("SELECT 1");
    writer.fails("COMMIT", "40001");
    assert_eq!(changer.value("SELECT n FROM s.t"), "1");
    group.assert_identical();
}

#[test]
fn a_load_of_names_survives_what_a_parallel_restore_runs_beside_it() {
    let group = Group::start(3);
    let (writer, changer) = (group.synchronized(1), group.synchronized(2));
    changer.run(
        "CREATE TABLE names (c regclass, a aclitem); CREATE TABLE t (a int, b int);
         CREATE UNIQUE INDEX i ON t (a)",
    );
    let load = "BEGIN; INSERT INTO names SELECT 'i', (acldefault('r', current_user::regrole))[1]";
    writer.run(load);
    changer.run(
        "CREATE TRIGGER g BEFORE UPDATE ON t EXECUTE FUNCTION suppress_redundant_updates_trigger();
         CREATE RULE r AS ON DELETE TO t DO NOTHING; CREATE POLICY p ON t USING (true);
         ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE STATISTICS s ON a, b FROM t;
         CREATE INDEX ON t (b); ALTER TABLE t CLUSTER ON i; COMMENT ON INDEX i IS 'first'",
    );
    writer.run("COMMIT");
    writer.run(load);
    changer.run("ALTER TABLE t ADD CONSTRAINT renamed UNIQUE USING INDEX i");
    writer.run("COMMIT");
    assert_eq!(changer.run("SELECT c FROM names"), ["renamed", "renamed"]);
    group.assert_identical();
}

#[test]
fn a_write_that_comes_while_a_table_is_being_changed_loses_or_is_seen() {
    let group = Group::start(3);
    group.lose_table_locks();
    let (writer, changer) = (group.synchronized(1), group.synchronized(2));
    writer.run("SET interlock.retries = 0");
    for (write, change) in &RIVALS[..12] {
        changer.run(FIXTURE);
        changer.run(&format!("BEGIN; {change}"));
        let write = writer.try_run(write);
        let commit = changer.try_run("COMMIT");
        let codes = [&write, &commit].map(|it| it.as_ref().err().map(|error| &*error.code));
        assert!(
            matches!(codes, [Some("40001"), None] | [None, Some("40001")]),
            "{change}: {codes:?}"
        );
    }
    group.assert_identical();
}

#[test]
fn a_schema_change_checks_rows_committed_after_its_snapshot() {
    let group = Group::start(3);
    let (writer, changer) = (group.synchronized(1), group.synchronized(2));
    let codes = ["23505", "22012", "23514", "23502", "23503", "23503", "22003", "23514", "23514"];
    for ((write, change), code) in RIVALS.into_iter().zip(codes) {
        changer.run(FIXTURE);
        changer.run("BEGIN; SELECT 1");
        writer.run(write);
        changer.fails(change, code);
        changer.run("ROLLBACK");
    }
    group.assert_identical();
}

#[test]
fn a_validation_does_not_stop_writers_and_is_not_repeated_on_their_rows() {
    let group = Group::start(3);
    group.run("CREATE TABLE t (at timestamptz); ALTER TABLE t ADD CONSTRAINT past CHECK (at <= now()) NOT VALID");
    let changer = group.session(1);
    changer.run("BEGIN; ALTER TABLE t VALIDATE CONSTRAINT past");
    // By the changer's clock, this row lies in the future.
    group.session(2).run("INSERT INTO t VALUES (now())");
    changer.run("COMMIT");
    let is_valid = "SELECT convalidated FROM pg_constraint WHERE conname = 'past'";
    assert_eq!(group.session(3).value(is_valid), "t");
    group.assert_identical();
}

#[test]
fn an_older_snapshot_is_never_shown_a_table_as_empty() {
    optimistic_groups();
    let group = Group::start(3);
    let (reader, changer) = (group.synchronized(1), group.synchronized(2));
    changer.run("CREATE TABLE busy ()");
    // Once it has read `busy`, the reader's snapshot cannot move forward.
    let read_after = |first: &str, change: &str, read: &str| {
        changer
            .run("DROP TABLE IF EXISTS t, u; CREATE TABLE t AS SELECT 1 n; CREATE TABLE u (n int)");
        reader.run(&format!("BEGIN; {first}"));
        changer.run("INSERT INTO busy DEFAULT VALUES");
        changer.run(change);
        group.synchronized(1).run("SELECT 1");
        let rows = reader.try_run(read).map_err(|error| error.code);
        reader.run("ROLLBACK");
        rows
    };
    for change in [
        "ALTER TABLE t ALTER n TYPE bigint",
        "ALTER TABLE t ADD m float8 DEFAULT random()",
        "TRUNCATE t; INSERT INTO t VALUES (1)",
        "DROP TABLE t; CREATE TABLE t AS SELECT 1 n",
        "INSERT INTO u TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t",
    ] {
        for read in ["SELECT n FROM t", "UPDATE t SET n = 2", "COPY t TO STDOUT"] {
            assert_eq!(
                read_after("TABLE busy", change, read),
                Err("40001".into()),
                "{change}; {read}"
            );
        }
        let fresh = "SET LOCAL interlock.optimistic = off; TABLE busy";
        assert_eq!(read_after(fresh, change, "SELECT n FROM t").unwrap(), ["1"], "{change}");
    }
    assert_eq!(
        read_after("TABLE busy", "ALTER TABLE t ADD m int DEFAULT 2", "TABLE t").unwrap(),
        ["1|2"]
    );
}

#[test]
fn writers_of_object_names_yield_to_a_schema_change_and_cannot_starve_it() {
    let group = Group::start(3);
    group.run("CREATE TABLE names (name regclass); CREATE TABLE t ()");
    let (earlier, later, changer) = (group.session(1), group.session(3), group.session(2));
    changer.run("BEGIN; ALTER TABLE t RENAME TO u");
    earlier.run("INSERT INTO names VALUES ('t')");
    later.run("BEGIN; INSERT INTO names VALUES ('t')");
    changer.run("COMMIT");
    later.run("COMMIT");
    assert_eq!(earlier.run("TABLE names"), ["u", "u"]);
    group.assert_identical();
}

#[test]
fn of_two_schema_changes_the_second_loses() {
    optimistic_groups();
    let group = Group::start(3);
    let (one, other) = (group.synchronized(1), group.synchronized(2));
    one.run("CREATE TYPE class AS ENUM ('a'); CREATE ROLE clerk; CREATE TABLE t ()");
    for (first, second) in [
        ("CREATE TABLE twin ()", "CREATE TABLE twin ()"),
        ("DROP TYPE class", "CREATE TABLE uses (c class)"),
        ("DROP ROLE clerk", "GRANT ALL ON t TO clerk"),
    ] {
        other.run(&format!("BEGIN; {second}"));
        one.run(first);
        other.fails("COMMIT", "40001");
    }
    one.run("ALTER TABLE t ADD n int");
    for constraint in ["ADD CONSTRAINT k CHECK (n > 0) NOT VALID", "VALIDATE CONSTRAINT k"] {
        // What it has read here keeps its snapshot from moving past the change.
        other.run("BEGIN; SELECT FROM pg_constraint");
        one.run(&format!("ALTER TABLE t {constraint}"));
        other.fails("ALTER TABLE t ALTER n TYPE bigint; COMMIT", "40001");
        other.run("ROLLBACK");
    }
    thread::scope(|scope| {
        for id in group.members() {
            let session = group.session(id);
            scope.spawn(move || {
                for n in 0..10 {
                    eventually(|| {
                        session.try_run(&format!("CREATE TABLE t_{id}_{n} (id serial PRIMARY KEY)"))
                    });
                    eventually(|| session.try_run(&format!("ALTER TABLE t ADD c_{id}_{n} int")));
                }
            });
        }
    });
    group.assert_identical();
}

#[test]
fn indexes_and_constraints_on_different_tables_conflict_only_over_names() {
    let group = Group::start(3);
    let (one, other) = (group.synchronized(1), group.synchronized(2));
    one.run(
        "CREATE TABLE a (b_c int); CREATE TABLE a_b (c int); CREATE TABLE bystander ();
         CREATE TABLE parts (n int) PARTITION BY LIST (n)",
    );
    let race = |first: &str, second: &str| {
        other.run(&format!("BEGIN; {second}"));
        one.run(first);
        other.try_run("COMMIT").err().map(|error| error.code)
    };
    assert_eq!(
        race("CREATE INDEX i ON a (b_c)", "ALTER TABLE a_b ADD CONSTRAINT pk PRIMARY KEY (c)"),
        None
    );
    assert_eq!(race("CREATE TABLE unrelated ()", "TRUNCATE bystander"), None);
    group.allow_lost_table_locks();
    one.run("SET interlock.rehearse_lost_table_locks = on");
    for (first, second) in [
        ("CREATE INDEX j ON a (b_c)", "CREATE INDEX j ON a_b (c)"),
        ("CREATE INDEX ON a (b_c)", "CREATE INDEX ON a_b (c)"),
        ("ALTER TABLE a ADD CHECK (b_c > 0)", "ALTER TABLE a_b ADD CHECK (c > 0)"),
        ("CREATE TABLE k ()", "CREATE INDEX k ON a_b (c)"),
        ("CREATE INDEX l ON a_b (c)", "CREATE TABLE l ()"),
    ] {
        assert_eq!(race(first, second), Some("40001".into()), "{second}");
    }
    one.run("RESET interlock.rehearse_lost_table_locks");
    // A table without partitions has no rows, and its lock is waited for all the same.
    other.run("BEGIN; ALTER TABLE parts ADD PRIMARY KEY (n)");
    let rival = one.send("ALTER TABLE parts ADD CONSTRAINT p PRIMARY KEY (n)");
    other.run("COMMIT");
    assert_eq!(rival.wait().unwrap_err().code, "42P16");
    group.assert_identical();
}

#[test]
fn a_name_that_an_open_transaction_holds_does_not_change_a_generated_one() {
    let group = Group::start(3);
    group.lose_table_locks();
    let (holder, neighbour) = (group.session(1), group.session(1));
    holder.run("BEGIN; CREATE TABLE t_id_seq ()");
    // On the holder's member it would be t_id_seq1, and on the others t_id_seq.
    neighbour.run("SET interlock.retries = 0");
    neighbour.fails("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES", "40001");
    group.session(2).run("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES");
    holder.fails("COMMIT", "40001");
    group.assert_identical();
}

#[test]
fn lock_table_keeps_out_the_writers_of_other_members() {
    let group = Group::start(3);
    group.allow_lost_table_locks();
    group.run("CREATE TABLE ticket (n int)");
    let (holder, writer) = (group.session(1), group.session(2));
    writer.run(&format!("BEGIN; {UNSEEN}; INSERT INTO ticket VALUES (1)"));
    holder.run(
        "BEGIN; LOCK ticket IN EXCLUSIVE MODE; INSERT INTO ticket SELECT count(*) + 1 FROM ticket",
    );
    writer.fails("COMMIT", "40001");
    holder.run("COMMIT");

    holder.run("BEGIN; LOCK ticket; ROLLBACK");
    eventually(|| writer.try_run("INSERT INTO ticket VALUES (2)"));
    assert_eq!(group.session(3).run("TABLE ticket ORDER BY 1"), ["1", "2"]);
}

#[test]
fn holders_of_conflicting_table_locks_never_both_commit() {
    let group = Group::start(3);
    group.allow_lost_table_locks();
    group.run(
        "CREATE TABLE ticket (n int); CREATE TABLE gate (); CREATE VIEW a_view AS SELECT 1;
         CREATE TABLE parted (x int) PARTITION BY LIST (x);
         CREATE TABLE parent (x int) PARTITION BY LIST (x); CREATE TABLE child PARTITION OF parent DEFAULT",
    );
    let (ann, bob) = (group.synchronized(1), group.synchronized(2));
    bob.run("SET interlock.retries = 0");
    let sale = "INSERT INTO ticket SELECT count(*) FROM ticket";
    let write = format!("gate IN ACCESS SHARE MODE; {UNSEEN}; INSERT INTO parent VALUES (1)");
    for (first, second, conflict) in [
        ("ONLY parent", &*write, true),
        ("gate IN ROW EXCLUSIVE MODE", "gate IN SHARE UPDATE EXCLUSIVE MODE", false),
    ] {
        ann.run(&format!("BEGIN; LOCK {first}; {sale}"));
        let sql = format!("BEGIN; LOCK {second}; {sale}; COMMIT");
        let losses = [bob.try_run(&sql), ann.try_run("COMMIT")].into_iter().filter_map(Result::err);
        let losses: Vec<_> = losses.map(|error| error.code).collect();
        assert_eq!(losses, Vec::from_iter(conflict.then_some("40001")), "{first}, then {second}");
        bob.run("ROLLBACK");
    }
    // These wait for each other. Bob's snapshot cannot move past Ann's commit, so he must still lose.
    // At REPEATABLE READ only the verdict on his claims can tell.
    let (observer, waiters) = (group.session(3), "SELECT FROM interlock.locks WHERE NOT granted");
    let alike =
        ["gate IN SHARE UPDATE EXCLUSIVE MODE", "gate IN EXCLUSIVE MODE", "a_view", "parted"];
    let unlike = [
        ("gate IN ROW EXCLUSIVE MODE", "gate IN SHARE MODE"),
        ("gate IN ROW SHARE MODE", "gate IN EXCLUSIVE MODE"),
        ("gate IN SHARE UPDATE EXCLUSIVE MODE", "gate IN SHARE MODE"),
    ];
    let pairs = unlike.into_iter().flat_map(|(one, other)| [(one, other), (other, one)]);
    for (hers, lock) in pairs.chain(alike.map(|it| (it, it))) {
        for level in ["READ COMMITTED", "REPEATABLE READ"] {
            bob.run(&format!("BEGIN ISOLATION LEVEL {level}; TABLE ticket"));
            ann.run(&format!("BEGIN; LOCK {hers}; {sale}"));
            let selling = bob.send(&format!("LOCK {lock}; {sale}; COMMIT"));
            wait_until("he waits", || selling.is_answered() || !observer.run(waiters).is_empty());
            assert!(!selling.is_answered(), "{lock}");
            ann.run("COMMIT");
            // At READ COMMITTED he has seen her sale, as on PostgreSQL.
            let code = selling.wait().err().map(|it| it.code);
            assert_eq!(code.as_deref(), (level == "REPEATABLE READ").then_some("40001"), "{lock}");
            bob.run("ROLLBACK");
        }
    }
}

#[test]
fn a_weak_table_lock_does_not_make_a_reader_lose() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (n int)");
    let (reader, writer) = (group.synchronized(1), group.synchronized(1));
    reader.run("BEGIN READ ONLY; LOCK ticket IN ACCESS SHARE MODE; TABLE ticket");
    writer.run("BEGIN; LOCK ticket IN EXCLUSIVE MODE; INSERT INTO ticket VALUES (1); COMMIT");
    reader.run("COMMIT");
}

#[test]
fn a_busy_table_does_not_starve_a_schema_change() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let sessions: Vec<_> = group.members().iter().map(|&id| group.synchronized(id)).collect();
    let changes = [
        "ALTER TABLE load_account ADD note text",
        "ALTER TABLE load_receipt ADD at timestamptz NOT NULL DEFAULT now()",
        "ALTER TABLE load_receipt ADD number bigserial",
        "ALTER TABLE load_receipt ADD FOREIGN KEY (payer) REFERENCES load_account",
        "CREATE INDEX by_payee ON load_receipt (payee)",
        "ALTER TABLE load_receipt ADD CONSTRAINT known CHECK (payee > 0) NOT VALID",
        "ALTER TABLE load_receipt VALIDATE CONSTRAINT known",
        "CREATE TABLE refund (receipt bigint REFERENCES load_receipt)",
        "DROP TABLE refund",
        "ALTER TABLE load_account ALTER balance TYPE numeric",
        "BEGIN; LOCK load_account; ALTER TABLE load_account ADD copy numeric;
         UPDATE load_account SET copy = balance; COMMIT",
        "CREATE TYPE class AS ENUM ('a'); ALTER TABLE load_account ADD class class DEFAULT 'a'",
        "ALTER TYPE class RENAME VALUE 'a' TO 'b'",
        "DROP TYPE class CASCADE",
        "REINDEX INDEX by_payee",
        "DROP INDEX by_payee",
        "VACUUM ANALYZE",
        "VACUUM FULL load_account, load_receipt",
    ];
    for (session, change) in sessions.iter().cycle().zip(changes) {
        load.wait_for_commits(30);
        session.run("SET interlock.retries = 0");
        session.run(change);
    }
    load.wait_for_commits_on(&group.members(), 30);
    let repeats = "SELECT count(*) - count(DISTINCT number) FROM load_receipt";
    assert_eq!(sessions[0].number(repeats), 0);
    load.finish(&group);
}

fn writes_go_on_while_an_index_is_built_concurrently(die: Death) {
    let group = Group::start(3);
    group.lose_table_locks();
    let load = Load::start(&group);
    // Every build stalls on one old row until the moment that this test names in the gate.
    group.run(
        "CREATE SEQUENCE gate;
         CREATE FUNCTION stalls(id bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
         BEGIN
             WHILE id < 0 AND NOT (SELECT is_called FROM public.gate) LOOP PERFORM pg_sleep(0.01); END LOOP;
             RETURN id;
         END $$;
         INSERT INTO load_receipt VALUES (-1)",
    );
    let (builder, watcher) = (group.session(1), group.synchronized(2));
    let build = builder.send("CREATE INDEX CONCURRENTLY slow ON load_receipt (stalls(id))");
    let validity = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('slow')";
    wait_until("the index exists", || watcher.run(validity) == ["f"]);
    load.wait_for_commits_on(&group.members(), 100);
    watcher.fails("CLUSTER load_receipt USING slow", "0A000");
    // A member that dies in mid-build starts again.
    die(&group, 3);
    group.restart(3);
    assert!(!build.is_answered());

    watcher.run("SELECT setval('gate', 1)");
    build.wait().unwrap();
    assert_eq!(builder.run(validity), ["t"]);
    group.superuser(1).run("CREATE EXTENSION amcheck");
    for id in group.members() {
        let session = group.superuser(id);
        wait_until("the index is valid", || session.run(validity) == ["t"]);
        eventually(|| session.try_run("SELECT bt_index_check('slow', heapallindexed => true)"));
    }
    watcher.run("DELETE FROM load_receipt WHERE id = -1");
    load.finish(&group);
}
with_and_without_a_reboot!(writes_go_on_while_an_index_is_built_concurrently);

#[test]
fn a_concurrent_index_that_reads_its_session_becomes_valid_everywhere_under_load() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let builder = group.session(1);
    builder.run(
        "SET app.shift = 0; INSERT INTO load_receipt VALUES (-1);
         CREATE FUNCTION shifted(id bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF id < 0 THEN RETURN current_setting('app.shift'); END IF;
             RETURN id;
         END $$",
    );
    load.wait_for_commits_on(&group.members(), 100);
    builder.run("CREATE INDEX CONCURRENTLY shifting ON load_receipt (shifted(id))");
    load.wait_for_commits_on(&group.members(), 100);
    for id in group.members() {
        let validity = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'shifting'::regclass";
        assert_eq!(group.synchronized(id).run(validity), ["t"]);
    }
    builder.run("DELETE FROM load_receipt WHERE id = -1");
    load.finish(&group);
}

#[test]
fn a_concurrent_index_of_any_method_is_complete_or_stays_invalid() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE t AS SELECT n, ARRAY[n] a, int4range(n, n + 1) r FROM generate_series(0, 999) n",
    );
    let session = group.session(1);
    for (method, column, test) in [
        ("btree", "n", "= 7"),
        ("hash", "n", "= 7"),
        ("brin", "n", "= 7"),
        ("gin", "a", "@> '{7}'"),
        ("gist", "r", "@> 7"),
        ("spgist", "r", "@> 7"),
    ] {
        session.run(&format!("CREATE INDEX CONCURRENTLY i ON t USING {method} ({column})"));
        session.run("CREATE INDEX CONCURRENTLY IF NOT EXISTS i ON t (n)");
        session.fails("CREATE INDEX CONCURRENTLY i ON t (n)", "42P07");
        let (reader, query) = (group.session(2), format!("SELECT n FROM t WHERE {column} {test}"));
        reader.run("SET enable_seqscan = off");
        let plan = || reader.run(&format!("EXPLAIN {query}")).concat();
        wait_until("the index is used", || plan().contains("Index"));
        assert_eq!(reader.run(&query), ["7"], "{method}");
        session.run("DROP INDEX i");
    }
    session.fails("CREATE INDEX CONCURRENTLY i ON t ((1 / n))", "22012");
    group.session(2).fails("INSERT INTO t VALUES (0)", "22012");
    group.assert_identical();
    session.run("DROP INDEX i");
}

/// The index needs a weaker lock than the column. Its author took the stronger one first.
#[test]
fn a_migration_that_begins_with_lock_table_deadlocks_with_no_reader_on_another_member() {
    let group = Group::start(3);
    group.allow_lost_table_locks();
    group.run("CREATE TABLE seat (id int)");
    let (reader, watcher) = (group.session(2), group.session(2));
    reader.run(&format!("BEGIN; {UNSEEN}; TABLE seat"));
    let author = group.session(1);
    let migration = author.send(
        "BEGIN; LOCK TABLE seat; CREATE INDEX ON seat (id); ALTER TABLE seat ADD note text;
         ALTER TABLE seat RENAME TO place; COMMIT",
    );
    let waiting = "SELECT count(*) FROM pg_locks WHERE relation = 'seat'::regclass AND NOT granted";
    wait_until("the migration waits for the reader", || watcher.number(waiting) > 0);
    reader.fails("INSERT INTO seat VALUES (1); COMMIT", "40001");
    reader.run("ROLLBACK");
    migration.wait().unwrap();
    group.assert_identical();
}

#[test]
fn a_reader_may_go_on_to_write_while_a_schema_change_waits_for_it() {
    let group = Group::start(1);
    group.lose_table_locks();
    group.run("CREATE TABLE seat (id int PRIMARY KEY); CREATE TABLE coach (id int PRIMARY KEY)");
    let (reader, migration, watcher) = (group.session(1), group.session(1), group.session(1));
    migration.run("SET interlock.retries = 0");
    for change in
        ["ALTER TABLE seat ADD note text", "TRUNCATE seat, coach", "DROP TABLE coach, seat"]
    {
        reader.run("BEGIN; TABLE seat");
        let changed = migration.send(change);
        let waiters = || watcher.number("SELECT count(*) FROM pg_locks WHERE NOT granted");
        wait_until("the change waits for the reader", || waiters() > 0);
        reader.run("INSERT INTO seat VALUES (1); ROLLBACK");
        changed.wait().expect(change);
    }
}

/// `pg_restore --jobs` truncates a table in the transaction that loads it.
#[test]
fn a_load_after_a_truncation_survives_a_change_to_another_table() {
    let group = Group::start(3);
    let (writer, changer) = (group.synchronized(1), group.synchronized(2));
    changer.run("CREATE TYPE leg AS (a int); CREATE TABLE t (leg leg); CREATE TABLE other (n int)");
    writer.run("BEGIN; TRUNCATE ONLY t; INSERT INTO t VALUES (ROW(1))");
    changer.run("CREATE POLICY p ON other USING (true)");
    writer.run("COMMIT");
    group.assert_identical();
}

#[test]
fn an_internal_error_becomes_a_conflict_only_if_a_race_can_explain_it() {
    let group = Group::start(1);
    group.run("CREATE TABLE t ()");
    let (changer, other) = (group.session(1), group.session(1));
    changer.run("SET interlock.retries = 0");
    let missing_type = "PERFORM array_in('{}', 999999, -1)";
    let rival = "CREATE TYPE unrelated AS ENUM (); DROP TYPE unrelated";
    for (failure, beside, code) in [
        (missing_type, rival, "40001"),
        (missing_type, "SELECT", "XX000"),
        ("RAISE internal_error", rival, "XX000"),
    ] {
        other.run(&format!(
            "CREATE OR REPLACE FUNCTION broken() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
                 PERFORM pg_advisory_xact_lock(1); {failure}; END $$"
        ));
        other.run("SELECT pg_advisory_lock(1)");
        let change = changer.send("ALTER TABLE t ADD n int DEFAULT broken()");
        let is_running = "SELECT count(*) FROM pg_locks WHERE relation = 't'::regclass AND mode = 'AccessExclusiveLock'";
        wait_until("it has the table beside the deputy", || other.number(is_running) == 2);
        other.run(beside);
        other.run("SELECT pg_advisory_unlock(1)");
        assert_eq!(change.wait().unwrap_err().code, code, "{failure}, beside {beside}");
    }
}

/// As graphile-worker migrates: the row comes first, so that a rival waits there.
#[test]
fn a_migration_that_a_rival_has_done_meanwhile_fails_with_a_conflict() {
    optimistic_groups();
    let group = Group::start(3);
    group.run("CREATE TABLE migration (id int PRIMARY KEY)");
    let (loser, winner) = (group.synchronized(1), group.synchronized(2));
    let steps =
        ["CREATE TABLE job (a int)", "ALTER TABLE job ADD b int", "TABLE job; DROP TABLE job"];
    for (id, step) in steps.into_iter().enumerate() {
        let begin = format!("BEGIN; INSERT INTO migration VALUES ({id})");
        loser.run(&begin);
        winner.run(&format!("{begin}; {step}; COMMIT"));
        assert_eq!(group.synchronized(1).number("SELECT max(id) FROM migration"), id as i64);
        loser.fails(step, "40001");
        loser.run("ROLLBACK");
    }
    // An error that has nothing to do with the rival stays as it is.
    loser.run("BEGIN; INSERT INTO migration VALUES (9)");
    winner.run("CREATE TABLE job (a int)");
    group.synchronized(1).run("TABLE job");
    loser.fails("CREATE TABLE job (a int)", "42P07");
}

/// The rival stands in for a replay that is about to commit.
#[test]
fn a_migration_that_has_waited_for_a_rivals_row_in_a_catalog_fails_with_a_conflict() {
    optimistic_groups();
    let group = Group::start(1);
    group.run("CREATE TABLE migration (id int PRIMARY KEY)");
    let (loser, rival, watcher) = (group.session(1), group.backdoor(1), group.superuser(1));
    loser.run("BEGIN; INSERT INTO migration VALUES (1)");
    rival.run("BEGIN; CREATE TABLE public.job (a int)");
    let creation = loser.send("CREATE TABLE job (a int)");
    let waiters = "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted";
    wait_until("it waits", || creation.is_answered() || watcher.number(waiters) > 0);
    rival.run("COMMIT");
    assert_eq!(creation.wait().unwrap_err().code, "40001");
}

/// Sends `before` in a block, has a rival send `rival` and change the schema, and then sends
/// `failing`, whose error has nothing to do with that.
fn error_beside_a_migration(before: &str, rival: &str, failing: &str) -> SqlError {
    optimistic_groups();
    let group = Group::start(3);
    group.run(
        "CREATE TABLE trail (said text); CREATE INDEX ON trail (said);
         CREATE TABLE migration (id int PRIMARY KEY, script text);
         ALTER TABLE migration ALTER script SET STORAGE EXTERNAL;
         INSERT INTO migration VALUES (1), (2);
         CREATE TABLE day (n int) PARTITION BY LIST (n);
         CREATE TABLE monday PARTITION OF day FOR VALUES IN (1);
         CREATE VIEW week AS TABLE day; CREATE TABLE held ()",
    );
    let holder = group.synchronized(1);
    holder.run("BEGIN; TABLE held");
    let session = group.synchronized(1);
    session.run("INSERT INTO migration VALUES (3)");
    session.run(&format!("BEGIN; {before}"));
    group.synchronized(2).run(&format!("{rival}; CREATE TABLE job (a int)"));
    group.synchronized(1).run("TABLE job");
    session.try_run(failing).unwrap_err()
}

#[test]
fn an_error_stays_as_it_is_if_postgresql_would_have_had_no_rival_wait() {
    let overlap = "CREATE TABLE tuesday PARTITION OF day FOR VALUES IN (1)";
    let write = |id: u8| {
        format!(
            "INSERT INTO trail VALUES ('ann');
             UPDATE migration SET script = repeat('x', 9000) WHERE id = {id}"
        )
    };
    let error = error_beside_a_migration(&write(1), &write(2), overlap);
    assert_eq!(error.code, "42P17", "{error:?}");
}

#[test]
fn a_programs_own_error_stays_as_it_is_beside_a_migration() {
    let insert = "INSERT INTO migration VALUES (4)";
    let raise = "DO $$ BEGIN RAISE 'sold out' USING ERRCODE = '55000'; END $$";
    let error = error_beside_a_migration(insert, insert, raise);
    assert_eq!((&*error.code, &*error.message), ("55000", "sold out"));
}

#[test]
fn an_error_about_a_lock_or_a_use_stays_as_it_is_beside_a_migration() {
    let insert = "INSERT INTO migration VALUES (4)";
    let in_use = "DECLARE walk CURSOR FOR TABLE trail; DROP TABLE trail";
    assert_eq!(error_beside_a_migration(insert, insert, in_use).code, "55006");
    assert_eq!(error_beside_a_migration(insert, insert, "LOCK held NOWAIT").code, "55P03");
}

#[test]
fn a_conflict_that_stands_for_another_error_says_both() {
    let insert = "INSERT INTO migration VALUES (4)";
    let error = error_beside_a_migration(insert, insert, "DROP TABLE day");
    assert_eq!(error.code, "40001");
    assert_eq!(error.message, "could not serialize access due to concurrent schema change");
    assert_eq!(
        error.detail,
        "The statement failed with: cannot drop table day because other objects depend on it\n\
         view week depends on table day"
    );
}
