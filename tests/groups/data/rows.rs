//! However rows are written, every member ends up with what the transaction saw before its commit;
//! or the transaction is refused.

use std::pin::pin;
use std::process::Command;
use std::thread;

use bytes::Bytes;
use futures_util::SinkExt;
use interlock_tests::{Group, Session, block_on, optimistic_groups, wait_until};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Runs each of `steps` as a transaction, on the members in turn.
fn replicates(group: &Group, schema: &str, tables: &[&str], steps: &[&str]) {
    let members: Vec<_> = group.members().into_iter().map(|id| group.synchronized(id)).collect();
    let select = |table| format!("SELECT tableoid::regclass, t::text FROM {table} t ORDER BY 2;");
    let contents: String = tables.iter().map(select).collect();
    members[0].run(schema);
    for (step, origin) in steps.iter().zip(members.iter().cycle()) {
        origin.run(&format!("BEGIN; {step}"));
        let expected = origin.run(&contents);
        origin.run("COMMIT");
        members.iter().for_each(|member| assert_eq!(member.run(&contents), expected, "{step}"));
    }
}

fn copy(session: &Session, statement: &str, rows: impl Iterator<Item = String>) {
    block_on(async {
        let mut sink = pin!(session.client().copy_in::<_, Bytes>(statement).await.unwrap());
        for row in rows {
            sink.feed(row.into()).await.unwrap();
        }
        sink.finish().await.unwrap();
    });
}

#[test]
fn net_effects_savepoints_and_keys_that_move() {
    let group = Group::start(3);
    replicates(
        &group,
        "CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, v text);
         CREATE TABLE d (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, v int)",
        &["t", "d"],
        &[
            "INSERT INTO t SELECT g, g FROM generate_series(1, 9) g; INSERT INTO d SELECT id, u FROM t",
            "UPDATE t SET id = 0 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 0",
            "UPDATE t SET u = -u; UPDATE t SET u = 10 + u",
            "DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (3, 33); UPDATE t SET v = 'new' WHERE id = 3",
            "INSERT INTO t VALUES (20); UPDATE t SET v = 'brief' WHERE id = 20; DELETE FROM t WHERE id = 20",
            "UPDATE t SET v = 'a'; SAVEPOINT s; DELETE FROM t; SAVEPOINT r; INSERT INTO t VALUES (1);
             RELEASE r; ROLLBACK TO s; UPDATE t SET v = NULL WHERE id < 5; SAVEPOINT open; DELETE FROM t WHERE id = 9",
            "DO 'BEGIN FOR n IN 5..12 LOOP BEGIN UPDATE t SET v = v || n; INSERT INTO t VALUES (n);
                 EXCEPTION WHEN unique_violation THEN END; END LOOP; END'",
            "UPDATE t SET v = 'b'; SAVEPOINT s; ALTER TABLE t ALTER u TYPE int8; UPDATE t SET v = 'c';
             ROLLBACK TO s; UPDATE t SET v = v || id",
            "UPDATE t SET v = 'x'; SAVEPOINT s; TRUNCATE t; INSERT INTO t VALUES (1); RELEASE s; INSERT INTO t VALUES (2)",
            "INSERT INTO t VALUES (1), (3) ON CONFLICT (id) DO UPDATE SET v = 'upsert';
             INSERT INTO t VALUES (1), (4) ON CONFLICT DO NOTHING",
            "MERGE INTO t USING generate_series(3, 6) g ON id = g WHEN MATCHED AND g = 3 THEN DELETE
             WHEN MATCHED THEN UPDATE SET v = 'merged' WHEN NOT MATCHED THEN INSERT VALUES (g)",
            "WITH gone AS (DELETE FROM t WHERE id > 4 RETURNING id) INSERT INTO t SELECT id * 10 FROM gone",
            "UPDATE t SET v = 'moved'; CLUSTER t USING t_pkey; UPDATE t SET u = id",
            "UPDATE d SET id = 10 - id",
            "UPDATE d SET id = 1; CREATE TABLE cut (); UPDATE d SET id = v + 1",
        ],
    );
    group.assert_identical();
}

#[test]
fn tables_of_every_shape() {
    let group = Group::start(3);
    replicates(
        &group,
        "CREATE TABLE twins (a int, b text); CREATE TABLE indexed (LIKE twins); CREATE INDEX ON indexed (a DESC);
         CREATE TABLE empty ()",
        &["twins", "indexed", "empty"],
        &[
            "INSERT INTO twins SELECT nullif(g % 4, 0), nullif(g % 3, 0) FROM generate_series(1, 60) g;
             INSERT INTO indexed TABLE twins; INSERT INTO empty SELECT FROM twins",
            "DELETE FROM twins WHERE ctid IN (SELECT ctid FROM twins LIMIT 7);
             DELETE FROM indexed WHERE ctid IN (SELECT ctid FROM indexed LIMIT 7);
             DELETE FROM empty WHERE ctid IN (SELECT ctid FROM empty LIMIT 7)",
            "UPDATE twins SET a = a % 3 + 1; UPDATE indexed SET a = coalesce(a, 0) % 3 + 1",
            "ALTER TABLE twins ADD c int DEFAULT 7; UPDATE twins SET b = NULL WHERE a = 1",
            "ALTER TABLE twins DROP b; DELETE FROM twins WHERE a = 2; UPDATE twins SET c = a",
        ],
    );
    replicates(
        &group,
        "CREATE TABLE g (gone text, id int PRIMARY KEY, a int, twice int GENERATED ALWAYS AS (a * 2) STORED);
         CREATE TABLE parts (id int, zone int, v text, PRIMARY KEY (zone, id)) PARTITION BY LIST (zone);
         CREATE TABLE part_1 PARTITION OF parts FOR VALUES IN (1);
         CREATE TABLE part_2 (v text, gone int, zone int NOT NULL, id int NOT NULL);
         ALTER TABLE part_2 DROP gone; ALTER TABLE parts ATTACH PARTITION part_2 FOR VALUES IN (2);
         CREATE TABLE elder (id int PRIMARY KEY, v int); CREATE TABLE heir (own text) INHERITS (elder)",
        &["g", "parts", "elder", "heir"],
        &[
            "INSERT INTO g VALUES ('x', 1, 1), ('y', 2, 2); ALTER TABLE g DROP gone; INSERT INTO g VALUES (3, 3)",
            "UPDATE g SET a = a + 1",
            "INSERT INTO parts SELECT g, g % 2 + 1, g FROM generate_series(1, 8) g",
            "UPDATE parts SET zone = 3 - zone, v = v || '!' WHERE id < 6; UPDATE parts SET zone = 1 WHERE id < 3",
            "INSERT INTO elder VALUES (1, 1); INSERT INTO heir VALUES (1, 1, 'a'), (1, 1, 'b')",
            "UPDATE elder SET v = 2; DELETE FROM heir WHERE own = 'a'",
        ],
    );
    let session = group.session(2);
    copy(
        &session,
        "COPY parts FROM STDIN",
        (10..3000).map(|id| format!("{id}\t{}\tx\n", id % 2 + 1)),
    );
    session.run("BEGIN; TRUNCATE twins");
    copy(&session, "COPY twins FROM STDIN (FREEZE)", (0..3000).map(|a| format!("{a}\t1\n")));
    session.run("UPDATE twins SET c = 2 WHERE a < 10; COMMIT");
    assert_eq!(group.session(3).value("SELECT count(*), sum(c) FROM twins"), "3000|3010");
    group.assert_identical();
}

#[test]
fn triggers_run_once_and_may_nest() {
    let group = Group::start(3);
    replicates(
        &group,
        "CREATE TABLE t (id int PRIMARY KEY, v float8); CREATE TABLE audit (id int, at float8);
         CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
             CREATE TEMP TABLE IF NOT EXISTS scratch () ON COMMIT DROP; DROP TABLE scratch;
             UPDATE t SET v = random() WHERE id >= NEW.id; DELETE FROM t WHERE id = NEW.id + 2;
             INSERT INTO audit VALUES (NEW.id, random()); RETURN NULL; END';
         CREATE TRIGGER a_first AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION meddle();
         ALTER TABLE t ENABLE ALWAYS TRIGGER a_first",
        &["t", "audit"],
        &["INSERT INTO t SELECT generate_series(1, 5)", "INSERT INTO t VALUES (0)"],
    );
    group.run(
        "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN INSERT INTO audit VALUES (-1); RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER at_commit AFTER DELETE ON t INITIALLY DEFERRED
         FOR EACH ROW EXECUTE FUNCTION note()",
    );
    group.run("DELETE FROM t WHERE id = 0");
    assert_eq!(group.session(2).number("SELECT count(*) FROM audit WHERE id = -1"), 1);
    group.assert_identical();
}

#[test]
fn appliers_keep_every_kind_of_index_and_lend_no_rights() {
    let group = Group::start(3);
    group.superuser(1).run("CREATE EXTENSION amcheck");
    let ann = group.session(1);
    ann.run(
        "CREATE TABLE t (id int PRIMARY KEY, tags int[], at point, v text);
         CREATE FUNCTION helper(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)';
         CREATE FUNCTION spy(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
             ASSERT NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user); RETURN public.helper($1); END$$;
         CREATE INDEX spied ON t (spy(v)); CREATE INDEX some_rows ON t (v) WHERE id % 2 = 0;
         CREATE INDEX ON t USING gin (tags); CREATE INDEX ON t USING gist (at); CREATE INDEX ON t USING spgist (v);
         CREATE INDEX ON t USING hash (v); CREATE INDEX ON t USING brin (id)",
    );
    ann.run("INSERT INTO t SELECT g, ARRAY[g % 7], point(g, g), 'v' || g FROM generate_series(1, 2000) g");
    ann.run("UPDATE t SET v = 'w' || id, id = id + 2001 WHERE id % 3 = 0; DELETE FROM t WHERE id % 5 = 0");
    let conditions = [
        "spy(v) = 'W3'",
        "v > 'v' AND id % 2 = 0",
        "tags @> '{3}'",
        "at <@ box '(0,0),(99,99)'",
        "v ^@ 'w1'",
        "v = 'v7'",
    ];
    let counts = conditions.map(|it| format!("SELECT count(*) FROM t WHERE {it};")).concat();
    let expected =
        ann.run(&format!("SET enable_indexscan = off; SET enable_bitmapscan = off; {counts}"));
    assert_eq!(group.session(3).run(&format!("SET enable_seqscan = off; {counts}")), expected);
    group
        .superuser(2)
        .run("SELECT bt_index_check('t_pkey', true), bt_index_check('some_rows', true)");

    // Index expressions get the same search path everywhere, so this one is refused.
    ann.run(
        "CREATE SCHEMA hidden; CREATE FUNCTION hidden.f(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN $1;
         CREATE FUNCTION needs_path(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN f($1); END';
         CREATE TABLE fragile (id int)",
    );
    ann.fails(
        "SET search_path = public, hidden; CREATE INDEX ON fragile (needs_path(id))",
        "0A000",
    );
    group.assert_identical();
}

#[test]
fn an_index_function_that_works_only_in_its_session_stops_no_member() {
    let group = Group::start(3);
    let (ann, bob) = (group.synchronized(1), group.synchronized(2));
    ann.run(
        "CREATE FUNCTION tagged(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
         AS $$BEGIN RETURN current_setting('app.tenant') || $1; END$$;
         CREATE TABLE t (id int, raw bytea);
         CREATE UNIQUE INDEX ON t (tagged(id)) INCLUDE (raw) WHERE tagged(id) <> 'a0';
         CREATE INDEX ON t ((raw::text::int))",
    );
    let settings = "SET app.tenant = 'a'; SET bytea_output = escape; SET enable_seqscan = off";
    ann.run(settings);
    ann.run("INSERT INTO t SELECT g, '7' FROM generate_series(0, 500) g");
    ann.run("UPDATE t SET raw = '8'");
    bob.run(settings);
    assert_eq!(
        bob.value("SELECT * FROM t WHERE tagged(id) = 'a77' AND tagged(id) <> 'a0'"),
        "77|8"
    );
    bob.fails("INSERT INTO t VALUES (77)", "23505");
    group.assert_identical();
}

#[test]
fn an_index_entry_that_fits_only_as_it_was_compressed_stops_no_member() {
    let group = Group::start(3);
    let session = group.session(1);
    // The repeat comes too late for pglz, which gives up early, but lz4 finds it.
    let value = "SELECT half || half FROM (SELECT string_agg(sha256(int4send(g)), '') AS half
                 FROM generate_series(1, 70) g) noise";
    session.run(&format!(
        "CREATE TABLE source (v bytea COMPRESSION lz4); INSERT INTO source {value};
         CREATE TABLE t (v bytea PRIMARY KEY); CREATE TABLE listed (v bytea[]); CREATE INDEX ON listed USING gin (v)"
    ));
    session.fails("BEGIN; INSERT INTO t TABLE source", "54000");
    session.run("ROLLBACK");
    session.fails("INSERT INTO t TABLE source", "54000");
    session.fails(
        &format!("SET default_toast_compression = lz4; INSERT INTO listed SELECT ARRAY({value})"),
        "54000",
    );
    session.run("INSERT INTO t VALUES (repeat('a', 100000)::bytea)");
    group.assert_identical();
}

#[test]
fn what_cannot_be_captured_is_refused() {
    let group = Group::start(3);
    group.run("CREATE TABLE t (id int PRIMARY KEY)");
    let root = group.superuser(1);
    for sql in [
        "SELECT lo_create(0)",
        "INSERT INTO t VALUES (1); SELECT lo_from_bytea(0, 'x'); CREATE TABLE alibi ()",
        "UPDATE pg_class SET relname = 'u' WHERE relname = 't'",
        "WITH w AS (DELETE FROM pg_description) SELECT",
        "COPY pg_description FROM PROGRAM 'echo 1,1,1,x' (FORMAT csv)",
        "UPDATE interlock.applied SET position = 0",
        "SET track_counts = off",
        "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'two-phase'",
    ] {
        assert_ne!(root.fails(sql, "0A000").hint, "", "{sql}");
        root.run("ROLLBACK");
    }
    for function in ["apply('')", "recover()", "flush()"] {
        root.fails(&format!("SELECT interlock.{function}"), "42501");
    }
    assert_eq!(root.number("SELECT count(*) FROM t"), 0);

    // Neither way to silence triggers gets a row past capture.
    root.run("SET session_replication_role = replica; INSERT INTO t VALUES (1); RESET ALL");
    let outcome = root.try_run("ALTER TABLE t DISABLE TRIGGER ALL; INSERT INTO t VALUES (2)");
    assert!(outcome.as_ref().err().is_none_or(|error| error.code == "0A000"), "{outcome:?}");
    assert_eq!(group.session(2).number("SELECT count(*) FROM t"), 1 + i64::from(outcome.is_ok()));
    group.assert_identical();
}

#[test]
fn a_commit_is_answered_as_postgresql_would() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("CREATE TABLE t (id int PRIMARY KEY, v text)");
    let counts = |sql| -> Vec<u64> {
        let messages = block_on(session.client().simple_query(sql)).unwrap();
        let count = |message| match message {
            tokio_postgres::SimpleQueryMessage::CommandComplete(rows) => Some(rows),
            _ => None,
        };
        messages.into_iter().filter_map(count).collect()
    };
    assert_eq!(
        counts("INSERT INTO t VALUES (1), (2), (3); UPDATE t SET v = 'é' WHERE id < 3"),
        [3, 2]
    );
    assert_eq!(counts("DELETE FROM t WHERE id = 3; TABLE t"), [1, 2]);
    assert_eq!(counts("PREPARE p AS UPDATE t SET v = 'p'; EXECUTE p"), [0, 2]);
    assert_eq!(
        counts("BEGIN; UPDATE t SET v = 'é'; COMMIT; TABLE t; DELETE FROM t WHERE id = 2"),
        [0, 2, 0, 2, 1]
    );
    assert_eq!(counts("BEGIN; UPDATE t SET v = 'c'; COMMIT; /* a /* b */ ; */ ; -- c"), [0, 1, 0]);
    session.run(
        "BEGIN; INSERT INTO t VALUES (4); COMMIT AND CHAIN; INSERT INTO t VALUES (5); ROLLBACK",
    );
    assert_eq!(session.run("SELECT id FROM t ORDER BY id"), ["1", "4"]);
    // Errors that pass through the extension's hooks keep their fields.
    let error = block_on(session.client().simple_query("COPY t FROM PROGRAM 'true'")).unwrap_err();
    assert!(error.as_db_error().unwrap().hint().is_some());
}

#[test]
fn a_snapshot_older_than_shared_memory_remembers_keeps_its_exact_position() {
    optimistic_groups();
    let group = Group::start(1);
    let (old, busy) = (group.session(1), group.session(1));
    busy.run("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)");
    let position = old.number("BEGIN; SELECT interlock.position()");
    for _ in 0..4200 {
        busy.run("UPDATE t SET v = v + 1 WHERE id = 2");
    }
    assert_eq!(old.number("SELECT interlock.position()"), position);
    old.run("UPDATE t SET v = 1 WHERE id = 1; COMMIT");
    group.superuser(1).run("VACUUM FULL");
    busy.run("UPDATE t SET v = v + 1");
    assert_eq!(busy.run("SELECT v FROM t ORDER BY id"), ["2", "4201"]);
}

#[test]
fn a_million_rows_commit_without_an_election() {
    let group = Group::start(3);
    let (session, leader) = (group.session(group.follower()), group.leader());
    let term = || group.status(leader).term;
    let before = term();
    session.run("CREATE TABLE big (id int PRIMARY KEY, v text)");
    session.run("INSERT INTO big SELECT g, 'passenger ' || g FROM generate_series(1, 1000000) g");
    assert_eq!(
        group.session(leader).value("SELECT count(*), sum(id) FROM big"),
        "1000000|500000500000"
    );
    assert_eq!(term(), before);
    group.assert_identical();
}

#[test]
fn a_transaction_past_the_limit_gets_a_clear_error() {
    let group = Group::start_with(1, &["replication.write_set_max=1MB"]);
    let session = group.session(1);
    session.run("CREATE TABLE t (v text)");
    for rows in [
        "SELECT 'x' FROM generate_series(1, 1000000)",
        "SELECT repeat('x', 600000) FROM generate_series(1, 2)",
    ] {
        let error = session.fails(&format!("INSERT INTO t {rows}"), "54000");
        assert!(error.hint.contains("write_set"), "{error:?}");
    }
    session.run("INSERT INTO t VALUES (repeat('x', 600000))");
}

/// Few rows and many writers, so that claims collide all the time. One member is held back until
/// the end, and then applies its backlog in batches that overlap and depend on each other.
#[test]
fn constraints_hold_under_random_writes_on_all_members() {
    let group = Group::start_with(3, &["replication.appliers=3"]);
    group.superuser(1).run("CREATE EXTENSION btree_gist");
    group.run(
        "CREATE TABLE parent (id int PRIMARY KEY, code numeric UNIQUE DEFERRABLE, v int);
         CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
         CREATE TABLE leg (seat int, stops int4range, EXCLUDE USING gist (seat WITH =, stops WITH &&));
         CREATE TABLE coin (purse int); INSERT INTO coin SELECT g % 30 FROM generate_series(1, 90) g",
    );
    let statements = [
        "INSERT INTO parent VALUES ($a, $b.0)",
        "INSERT INTO parent VALUES ($a, $b.00) ON CONFLICT (id) DO UPDATE SET v = $b",
        "UPDATE parent SET code = $a + $b - code WHERE code IN ($a, $b)",
        "UPDATE parent SET id = $b WHERE id = $a",
        "DELETE FROM parent WHERE id = $a",
        "INSERT INTO child VALUES ($a * 30 + $b, $a)",
        "UPDATE child SET parent = $b WHERE parent = $a",
        "INSERT INTO leg VALUES ($a % 8, int4range($b, $b + 5))",
        "DELETE FROM leg WHERE seat = $a % 8 AND stops @> $b",
        "UPDATE coin SET purse = $b WHERE ctid = (SELECT ctid FROM coin WHERE purse = $a LIMIT 1)",
    ];
    let violations = "SELECT (SELECT count(code) - count(DISTINCT code) + count(*) - count(DISTINCT id) FROM parent)
        + (SELECT count(*) FROM child WHERE parent NOT IN (SELECT id FROM parent))
        + (SELECT count(*) FROM leg a, leg b WHERE a.ctid < b.ctid AND a.seat = b.seat AND a.stops && b.stops)
        + (SELECT abs(count(*) - 90) FROM coin)";
    let write = |member, seed| {
        let (session, mut random) = (group.superuser(member), StdRng::seed_from_u64(seed));
        session.run("SET deadlock_timeout = '10ms'; SET interlock.retries = 0");
        for round in 0..400 {
            let mut statement = || {
                let template = statements[random.random_range(0..statements.len())];
                let [a, b] = [(); 2].map(|()| random.random_range(0..30).to_string());
                template.replace("$a", &a).replace("$b", &b)
            };
            let sql = if round % 3 == 0 { statement() + ";" + &statement() } else { statement() };
            if let Err(error) = session.try_run(&sql) {
                assert!(
                    error.code.starts_with("23") || error.code.starts_with("40"),
                    "{sql}\n{error:?}"
                );
            }
            assert_eq!(session.number(violations), 0);
        }
    };
    let writers = |members: &[u64]| {
        thread::scope(|scope| {
            for (seed, &member) in members.iter().cycle().take(12).enumerate() {
                scope.spawn(move || write(member, seed as u64));
            }
        });
    };
    writers(&[1, 2, 3]);
    group.slow(3, 1);
    writers(&[1, 2]);
    group.slow(3, 0);
    group.assert_identical();
}

/// An applier that has to read from the disk prefetches, which nothing else here makes it do.
/// Each row of `queue` is deleted by a batch that overlaps the one that inserts it.
#[test]
fn a_backlog_is_applied_to_data_that_is_not_in_memory() {
    let group = Group::start_with(3, &["replication.appliers=3"]);
    let session = group.session(1);
    session.run(
        "CREATE TABLE keyed (id int PRIMARY KEY, v text); CREATE INDEX ON keyed (v DESC NULLS LAST, id);
         CREATE TABLE loose (LIKE keyed); CREATE INDEX ON loose (v); CREATE TABLE queue (round int);
         INSERT INTO keyed SELECT g, repeat(md5(g::text), 8) FROM generate_series(1, 20000) g;
         INSERT INTO loose TABLE keyed",
    );
    group.session(3).run("SELECT");
    group.stop(3);
    for round in 0..1000 {
        let id = round * 19 + 1;
        session.run(&format!(
            "UPDATE keyed SET v = NULL WHERE id = {id}; DELETE FROM keyed WHERE id = {id} + 1;
             INSERT INTO keyed VALUES (-{id}, md5('{id}')); INSERT INTO loose VALUES ({id}, NULL);
             INSERT INTO queue VALUES ({round}); DELETE FROM queue WHERE round = {round} - 300;
             UPDATE loose SET id = 0 WHERE v = repeat(md5('{id}'), 8)"
        ));
    }
    evict_tables(&group, 3);
    group.restart(3);
    group.assert_identical();
}

/// A job prefetches between the rows that it writes, with the scans that also find those rows.
#[test]
fn large_transactions_are_applied_to_data_that_is_not_in_memory() {
    let group = Group::start(3);
    let session = group.session(1);
    let changes = [
        "DELETE FROM $ WHERE id % 2 = 0",
        "UPDATE $ SET id = -id, v = md5(v) WHERE id % 2 = 0",
        "INSERT INTO $ SELECT -id, md5(v) FROM $; UPDATE $ SET v = NULL; DELETE FROM $ WHERE id % 3 = 0",
    ];
    let keys = ["PRIMARY KEY", ""];
    let cases = || keys.iter().flat_map(|key| changes.map(|change| (key, change))).enumerate();
    for (at, (key, _)) in cases() {
        session.run(&format!(
            "CREATE TABLE t{at} (id int {key}, v text); CREATE INDEX ON t{at} (v);
             INSERT INTO t{at} SELECT g, repeat(md5(g::text), 4) FROM generate_series(1, 5000) g"
        ));
    }
    group.session(3).run("SELECT");
    group.stop(3);
    for (at, (_, change)) in cases() {
        session.run(&change.replace('$', &format!("t{at}")));
    }
    evict_tables(&group, 3);
    group.restart(3);
    group.assert_identical();
}

/// Drops a stopped member's tables and indexes from the kernel's cache.
pub fn evict_tables(group: &Group, member: u64) {
    let evict =
        ["-type", "f", "-exec", "dd", "if={}", "iflag=nocache", "count=0", "status=none", ";"];
    let tables = group.data_dir(member).join("pg/base");
    assert!(
        Command::new("find")
            .arg(tables)
            .args(["-size", "+99k"])
            .args(evict)
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn a_member_that_lacks_a_row_stops_and_says_so() {
    let group = Group::start(3);
    group.run("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)");
    let database = group.session(3).value("SELECT current_database()");
    let port = group.superuser(3).value("SHOW port");
    let behind_its_back = format!(
        "host={} port={port} user=interlock_system dbname={database} options='-c interlock.applier=on'",
        group.data_dir(3).join("run").display()
    );
    Session::connect(&behind_its_back).unwrap().run("DELETE FROM public.t");
    group.session(1).run("UPDATE t SET v = 1");
    wait_until("member 3 says why it stopped", || {
        group.log(3).contains("a row of table \"public.t\" is missing (XX001)")
    });
    assert_eq!(group.session(2).number("SELECT v FROM t"), 1);
}
