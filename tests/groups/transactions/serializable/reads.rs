//! Every way to read loses to a rival who changes its answer. One by equal leading columns loses to no other.

use interlock_tests::{Group, Mode, Raw, Session};

use super::{assert_is_stale, commit_after, serializable};

const SCHEMA: &str = "
    CREATE TABLE note ();
    CREATE TYPE class AS ENUM ('first', 'second');
    CREATE TABLE train (id int PRIMARY KEY, name text);
    CREATE TABLE booking (id int PRIMARY KEY, train int8, coach text, code text UNIQUE, fare numeric,
                          class class, tags int[], stay int4range, agent text, paid bool DEFAULT false);
    CREATE INDEX ON booking (train, coach);
    CREATE INDEX ON booking (fare DESC) INCLUDE (paid);
    CREATE INDEX ON booking (class) WHERE NOT paid;
    CREATE INDEX ON booking (lower(code));
    CREATE INDEX ON booking USING gin (tags);
    CREATE INDEX ON booking USING gist (stay);
    CREATE INDEX ON booking USING hash (agent);
    CREATE VIEW on_train_1 AS SELECT * FROM booking WHERE train = 1;
    CREATE FUNCTION sold(int) RETURNS int8 STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT count(*) FROM booking WHERE train = $1); END';
    CREATE TABLE meal (train int REFERENCES train);
    CREATE TABLE waiting (train int, name text UNIQUE); CREATE INDEX ON waiting (train);
    CREATE TABLE locker (id int PRIMARY KEY, number int UNIQUE DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE berth (stay int4range, EXCLUDE USING gist (stay WITH &&));
    CREATE TABLE sale (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day);
    CREATE TABLE sale_1 PARTITION OF sale FOR VALUES IN (1);
    CREATE TABLE sale_2 PARTITION OF sale FOR VALUES IN (2);
    CREATE TABLE stop (name text); CREATE TABLE halt () INHERITS (stop)";

const ROWS: &str = "
    DELETE FROM booking; DELETE FROM train; DELETE FROM waiting; DELETE FROM sale; DELETE FROM stop;
    DELETE FROM locker; DELETE FROM berth;
    INSERT INTO train VALUES (1), (2);
    INSERT INTO booking VALUES (1, 1, 'a', 'x', 1.0, 'first'), (2, 2, 'a', 'y', 2.0, 'second');
    INSERT INTO waiting VALUES (1, 'cy'), (2, 'di'); INSERT INTO sale VALUES (1, 1);
    INSERT INTO locker VALUES (1, 1), (2, 2); INSERT INTO berth VALUES ('[1,5)')";

const JOIN_1: &str =
    "INSERT INTO booking VALUES (3, 1, 'b', 'Z', 1.00, 'first', '{7}', '[1,2)', 'ed')";
const JOIN_2: &str = "INSERT INTO booking VALUES (3, 2, 'b', 'z', 2.00, 'second')";
const PAY_1: &str = "UPDATE booking SET paid = true WHERE id = 1";
const PAY_2: &str = "UPDATE booking SET paid = true WHERE id = 2";
const COUNT_1: &str = "SELECT count(*) FROM booking WHERE train = 1";

/// A read, a write that changes its answer, and one that it must survive, if there is any.
type Case<'a> = (&'a str, &'a str, &'a str);

struct Stage {
    ann: Session,
    bob: Session,
    group: Group,
}

impl Stage {
    fn new(mode: Mode) -> Self {
        // Statistics would change the plans.
        let group = Group::found_in(mode, 2, &["postgres.settings.autovacuum=off"], &[]);
        group.run(SCHEMA);
        let [ann, bob] = [1, 2].map(|id| serializable(&group, id));
        ann.run("SET enable_seqscan = off");
        Self { ann, bob, group }
    }

    fn play(&self, cases: &[Case]) {
        for (read, rival, bystander) in cases {
            let after = |write| {
                self.bob.run(ROWS);
                commit_after(&self.ann, read, || _ = self.bob.run(write))
            };
            assert_is_stale(after(rival), &format!("{read}; {rival}"));
            let error = (!bystander.is_empty()).then(|| after(bystander)).flatten();
            assert!(error.is_none(), "{read}; {bystander}: {error:?}");
        }
    }

    /// Plays one case whose read has this node in its plan, under these settings.
    fn play_with(&self, node: &str, settings: &str, (read, rival, bystander): Case) {
        let plan = self.ann.run(&format!("BEGIN; {settings}; EXPLAIN {read}; ROLLBACK")).concat();
        assert!(plan.contains(node), "{read}: {plan}");
        self.play(&[(&format!("{settings}; {read}"), rival, bystander)]);
    }
}

#[test]
fn a_read_by_equal_leading_columns_loses_only_to_writers_of_those_values() {
    Stage::new(Mode::Default).play(&[
        ("SELECT FROM booking WHERE id = 1", PAY_1, PAY_2),
        ("SELECT FROM booking WHERE id = 3", JOIN_1, PAY_1),
        ("SELECT FROM booking WHERE id = 1::int8", "DELETE FROM booking WHERE id = 1", JOIN_1),
        ("SELECT FROM booking WHERE code = 'x' AND paid", PAY_1, PAY_2),
        (COUNT_1, JOIN_1, JOIN_2),
        (COUNT_1, PAY_1, PAY_2),
        (COUNT_1, "UPDATE booking SET train = 3 WHERE id = 1", ""),
        (COUNT_1, "UPDATE booking SET train = 1 WHERE id = 2", ""),
        ("SELECT FROM booking WHERE train = 1 AND coach = 'a'", PAY_1, JOIN_1),
        ("SELECT FROM booking WHERE train = 1 AND coach > 'a'", JOIN_1, JOIN_2),
        ("SELECT max(coach) FROM booking WHERE train = 1", JOIN_1, JOIN_2),
        ("SELECT FROM booking WHERE train IN (5, 1, NULL) AND coach IN ('b', 'c')", JOIN_1, PAY_1),
        ("SELECT FROM booking WHERE train IS NULL", "INSERT INTO booking VALUES (3)", JOIN_1),
        ("SELECT FROM booking WHERE fare = 1", JOIN_1, JOIN_2),
        ("SELECT FROM booking WHERE class = 'first' AND NOT paid", PAY_1, PAY_2),
        ("SELECT FROM waiting WHERE train = 1", "DELETE FROM waiting WHERE name = 'cy'", JOIN_1),
        (
            "SELECT FROM waiting WHERE name = 'cy'",
            "UPDATE waiting SET train = 3 WHERE name = 'cy'",
            "UPDATE waiting SET train = 3 WHERE name = 'di'",
        ),
    ]);
}

#[test]
fn every_kind_of_scan_is_certified() {
    let stage = Stage::new(Mode::Default);
    let indexes = "SET LOCAL enable_bitmapscan = off";
    let bitmaps = "SET LOCAL enable_indexscan = off";
    let no_index = "SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off;
                    SET LOCAL enable_seqscan = on";
    let loops = "SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off";
    let (index_loops, bitmap_loops) =
        (format!("{loops}; {indexes}"), format!("{loops}; {bitmaps}"));
    let either = "SELECT FROM booking WHERE train = 7 OR fare = 1";
    // Only its last turn finds anything.
    let each = "SELECT paid FROM (VALUES (7), (8), (1)) t (n), LATERAL
                (SELECT paid FROM booking WHERE train = n OFFSET 0) _";
    // Its first turn stops at a row.
    let firsts = "SELECT paid FROM (VALUES ('y'), ('x')) t (n), LATERAL
                  (SELECT paid FROM booking WHERE code = n LIMIT 1) _";
    let other_table = "DELETE FROM waiting";
    for (node, settings, case) in [
        ("Index Scan", indexes, ("SELECT paid FROM booking WHERE train = 1", JOIN_1, JOIN_2)),
        ("Index Only Scan", indexes, (COUNT_1, JOIN_1, JOIN_2)),
        ("Bitmap Heap Scan", bitmaps, (COUNT_1, JOIN_1, JOIN_2)),
        ("BitmapOr", bitmaps, (either, JOIN_1, JOIN_2)),
        ("Index Scan", &index_loops, (each, JOIN_1, JOIN_2)),
        ("Bitmap Heap Scan", &bitmap_loops, (each, JOIN_1, JOIN_2)),
        ("Index Scan", &index_loops, (firsts, PAY_1, JOIN_1)),
        ("Bitmap Heap Scan", &bitmap_loops, (firsts, PAY_1, JOIN_1)),
        ("Seq Scan", no_index, (COUNT_1, JOIN_1, other_table)),
        ("Sample Scan", no_index, ("SELECT FROM booking TABLESAMPLE SYSTEM (100)", JOIN_1, "")),
        ("Index", indexes, ("SELECT FROM booking WHERE train < 2", JOIN_1, other_table)),
        ("Index", indexes, ("SELECT FROM booking WHERE (train, coach) < (1, 'c')", JOIN_1, "")),
        ("Index", indexes, ("SELECT FROM booking WHERE coach = 'b'", JOIN_1, "")),
        ("booking_lower", indexes, ("SELECT FROM booking WHERE lower(code) = 'z'", JOIN_1, "")),
        ("booking_tags", bitmaps, ("SELECT FROM booking WHERE tags @> '{7}'", JOIN_1, "")),
        ("booking_stay", indexes, ("SELECT FROM booking WHERE stay @> 1", JOIN_1, "")),
        ("booking_agent", indexes, ("SELECT FROM booking WHERE agent = 'ed'", JOIN_1, "")),
    ] {
        stage.play_with(node, settings, case);
    }
    let force = match interlock_tests::postgres_major() {
        15 => "SET LOCAL force_parallel_mode = on",
        _ => "SET LOCAL debug_parallel_query = on",
    };
    let workers = format!("{force}; SET LOCAL max_parallel_workers_per_gather = 1");
    stage.play_with("Gather", &workers, (COUNT_1, JOIN_1, other_table));

    let stage = Stage { ann: stage.ann.with_local_ids(), ..stage };
    let by_place = "SELECT FROM booking WHERE ctid = (SELECT ctid FROM train WHERE id = 1)";
    stage.play_with("Tid Scan", indexes, (by_place, PAY_1, ""));
    stage.play_with(
        "Tid Range Scan",
        indexes,
        ("SELECT FROM booking WHERE ctid > '(0,0)'", JOIN_1, ""),
    );
}

#[test]
fn a_read_counts_wherever_its_query_is() {
    let stage = Stage::new(Mode::Default);
    let join_sale = |day| format!("INSERT INTO sale VALUES ({day}, 2)");
    stage.ann.run("PREPARE count (int) AS SELECT count(*) FROM booking WHERE train = $1");
    stage.ann.run("SET plan_cache_mode = force_generic_plan");
    stage.play(&[
        ("TABLE on_train_1", JOIN_1, JOIN_2),
        ("SELECT sold(7), sold(1)", JOIN_1, JOIN_2),
        ("EXECUTE count(7); EXECUTE count(1)", JOIN_1, JOIN_2),
        ("SELECT 7 IN (SELECT id FROM booking WHERE train = 1)", JOIN_1, JOIN_2),
        ("WITH it AS MATERIALIZED (TABLE on_train_1) TABLE it", JOIN_1, JOIN_2),
        ("DECLARE it CURSOR FOR TABLE on_train_1; FETCH it", JOIN_1, JOIN_2),
        ("EXPLAIN ANALYZE TABLE on_train_1", JOIN_1, JOIN_2),
        ("INSERT INTO note SELECT FROM on_train_1", JOIN_1, JOIN_2),
        ("DELETE FROM booking WHERE train = 1 AND coach = 'b'", JOIN_1, JOIN_2),
        ("SELECT FROM booking WHERE train = 1 FOR UPDATE", JOIN_1, JOIN_2),
        (
            "MERGE INTO booking USING (SELECT 3) t (n) ON id = n WHEN MATCHED THEN DELETE",
            JOIN_1,
            "DELETE FROM waiting",
        ),
        ("SELECT FROM sale WHERE day = 1", &join_sale(1), &join_sale(2)),
        ("SELECT FROM sale WHERE day = 2", "UPDATE sale SET day = 2", &join_sale(1)),
        ("TABLE stop", "INSERT INTO halt VALUES ('Dent')", ""),
        ("SELECT FROM booking, generate_series(1, 5000) n WHERE id = n + 2", JOIN_1, ""),
        ("SELECT sold(n) FROM generate_series(5000, 1, -1) n", JOIN_1, ""),
        ("SAVEPOINT it; SET TRANSACTION READ ONLY; TABLE on_train_1; RELEASE it", JOIN_1, JOIN_2),
    ]);

    stage.bob.run(ROWS);
    let mut ann = Raw::connect(&stage.group.url(1));
    ann.query("BEGIN ISOLATION LEVEL SERIALIZABLE; COPY booking TO STDOUT");
    stage.bob.run(JOIN_1);
    assert_eq!(ann.query("INSERT INTO note DEFAULT VALUES"), "C:INSERT 0 1, Z:T");
    assert_eq!(ann.query("COMMIT"), "E:40001, Z:I");
}

fn learn_from_constraints_and_errors(mode: Mode) {
    let caught =
        |sql: &str| format!("DO $$ BEGIN {sql}; ASSERT false; EXCEPTION WHEN OTHERS THEN END $$");
    let undone = |sql: &str| format!("SAVEPOINT it; {sql}; ROLLBACK TO it");
    let (cancel_1, cancel_2) =
        ("DELETE FROM booking WHERE id = 1", "DELETE FROM booking WHERE id = 2");
    let deferred = format!(
        "INSERT INTO locker VALUES (3, 1); {}; DELETE FROM locker WHERE id = 3",
        caught("SET CONSTRAINTS ALL IMMEDIATE")
    );
    let clear = |id| format!("DELETE FROM locker WHERE id = {id}");
    Stage::new(mode).play(&[
        (&undone(COUNT_1), JOIN_1, JOIN_2),
        (&caught("PERFORM 1 / (train - 1) FROM booking WHERE id = 1"), cancel_1, cancel_2),
        (&caught("PERFORM FROM booking WHERE id = 1 AND 1 / (train - 1) = 0"), cancel_1, cancel_2),
        (&caught("INSERT INTO booking (id, code) VALUES (9, 'x')"), cancel_1, cancel_2),
        (&undone("INSERT INTO booking VALUES (3)"), JOIN_1, PAY_1),
        (&caught("INSERT INTO berth VALUES ('[2,3)')"), "DELETE FROM berth", ""),
        (&caught("INSERT INTO meal VALUES (3)"), "INSERT INTO train VALUES (3)", ""),
        (&undone("INSERT INTO meal VALUES (2)"), "DELETE FROM train WHERE id = 2", ""),
        (&caught("ALTER TABLE booking ADD CHECK (train > 1)"), cancel_1, &clear(1)),
        (&caught("CREATE UNIQUE INDEX ON booking (coach)"), cancel_1, ""),
        (&caught("ALTER TABLE locker ALTER number TYPE int8 USING 1 / (id - 1)"), &clear(1), ""),
        (&deferred, &clear(1), &clear(2)),
        (
            "INSERT INTO booking (id, code) VALUES (9, 'x') ON CONFLICT DO NOTHING",
            cancel_1,
            cancel_2,
        ),
        ("INSERT INTO sale VALUES (1, 1) ON CONFLICT DO NOTHING", "DELETE FROM sale", ""),
        ("INSERT INTO waiting VALUES (5, 'cy') ON CONFLICT DO NOTHING", "DELETE FROM waiting", ""),
        ("INSERT INTO berth VALUES ('[2,3)') ON CONFLICT DO NOTHING", "DELETE FROM berth", ""),
        (
            &undone("INSERT INTO booking VALUES (1) ON CONFLICT (id) DO UPDATE SET paid = true"),
            cancel_1,
            cancel_2,
        ),
    ]);
}

#[test]
fn what_a_constraint_or_an_error_has_told_counts_as_read() {
    learn_from_constraints_and_errors(Mode::Default);
}

#[test]
fn what_a_constraint_or_an_error_has_told_an_optimistic_transaction_counts_as_read() {
    learn_from_constraints_and_errors(Mode::Optimistic);
}

#[test]
fn a_foreign_key_that_holds_does_not_read_its_parents_other_columns() {
    let Stage { ann, bob, group: _group } = Stage::new(Mode::Default);
    bob.run(ROWS);
    let rename = || _ = bob.run("UPDATE train SET name = 'Highlander' WHERE id = 1");
    let error = commit_after(&ann, "INSERT INTO meal VALUES (1)", rename);
    assert!(error.is_none(), "{error:?}");
}

#[test]
fn a_duplicate_that_the_snapshot_lacks_is_a_serialization_failure() {
    let Stage { ann, bob, group: _group } = Stage::new(Mode::Default);
    bob.run(ROWS);
    ann.run("BEGIN; SELECT FROM booking WHERE id = 3");
    bob.run(JOIN_1);
    ann.fails(JOIN_2, "40001");
    ann.run("ROLLBACK");
    ann.fails(JOIN_2, "23505");
}

#[test]
fn an_error_beneath_an_index_scan_keeps_its_code() {
    let Stage { ann, bob, group: _group } = Stage::new(Mode::Default);
    bob.run(ROWS);
    bob.run(
        "CREATE FUNCTION sold_out(int) RETURNS int STABLE LANGUAGE plpgsql
             AS $$ BEGIN RAISE 'sold out' USING ERRCODE = 'TR001'; END $$",
    );
    for without in ["indexscan", "bitmapscan"] {
        for query in [
            "SELECT sold_out(id) FROM booking WHERE train = 1",
            "SELECT FROM booking WHERE train = 1 AND sold_out(id) = 1",
            "SELECT (SELECT id FROM booking WHERE train = sold_out(n)) FROM generate_series(1, 2) n",
        ] {
            ann.fails(&format!("SET LOCAL enable_{without} = off; {query}"), "TR001");
        }
    }
}
