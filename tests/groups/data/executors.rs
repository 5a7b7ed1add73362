//! A statement whose executor is kept from run to run answers as one with a new executor does.

use std::process::Command;

use interlock_tests::requests::{EXECUTE, Request, bind, parse};
use interlock_tests::{Group, Plain, Raw, Session, postgres_major, run, wait_until};
use interlock_wire::frontend::NO_VALUES;

const SCHEMA: &str = "
    CREATE DOMAIN price AS int CHECK (VALUE >= 0);
    CREATE TABLE train (id int PRIMARY KEY, name text DEFAULT 'none');
    CREATE TABLE seat (
        id int PRIMARY KEY, train int REFERENCES train ON DELETE CASCADE, pence price,
        twice int GENERATED ALWAYS AS (pence * 2) STORED, CHECK (id <> 13));
    CREATE INDEX seat_train ON seat (train, abs(id));
    CREATE TABLE note (n int);
    CREATE TABLE leg (id int, miles int) PARTITION BY RANGE (id);
    CREATE TABLE short_leg PARTITION OF leg FOR VALUES FROM (0) TO (8);
    CREATE TABLE long_leg PARTITION OF leg FOR VALUES FROM (8) TO (14);
    CREATE FUNCTION chain(first int) RETURNS text LANGUAGE plpgsql AS $$
    DECLARE it record; word text := first; sum text := '';
    BEGIN
        FOR it IN SELECT id, word || id AS word FROM seat WHERE id > first ORDER BY id LIMIT 1 LOOP
            sum := it.word || chain(it.id + 2);
            SELECT sum || pence INTO sum FROM seat WHERE id = it.id;
        END LOOP;
        RETURN sum;
    END $$;
    CREATE FUNCTION next_seat(first int) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN
        SELECT id INTO first FROM seat WHERE id > first ORDER BY id FOR UPDATE;
        UPDATE seat SET pence = 9 / (id % 3) WHERE id = first;
        RETURN first;
    EXCEPTION WHEN division_by_zero THEN RETURN -first;
    END $$;
    SET plan_cache_mode = force_generic_plan; SET enable_bitmapscan = off;
    SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off;
    SET enable_sort = off";

const STATEMENTS: &[&str] = &[
    "INSERT INTO train VALUES ($1), ($1 + 100) ON CONFLICT DO NOTHING RETURNING *",
    "INSERT INTO seat VALUES ($1, $1 / 2 + 1, $1 * 3 - 4) RETURNING twice",
    "INSERT INTO seat VALUES ($1, 1, 1) ON CONFLICT (id) DO UPDATE SET pence = seat.pence + 1
     RETURNING pence",
    "INSERT INTO note VALUES (60 / ($1 - 5))",
    "UPDATE seat SET pence = pence - $1 WHERE id = $1 RETURNING seat",
    "UPDATE train SET name = name || seat.id FROM seat WHERE seat.id = $1 AND train.id = train
     RETURNING name",
    "SELECT seat.*, name FROM seat LEFT JOIN train ON train.id = train WHERE seat.id = $1",
    "SELECT id FROM seat WHERE id >= $1 ORDER BY id LIMIT $1 % 3 OFFSET 1",
    "SELECT id FROM train WHERE id = ANY (ARRAY[$1, $1 + 1]) ORDER BY id FOR UPDATE",
    "SELECT id FROM seat WHERE id >= $1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    "SELECT * FROM train LEFT JOIN seat ON seat.id = train.id + $1 ORDER BY train.id",
    "SELECT train.id, seat FROM train LEFT JOIN seat ON seat.id = $1 ORDER BY train.id",
    "SELECT id FROM train WHERE NOT EXISTS (SELECT FROM seat WHERE seat.id = train.id + $1)
     ORDER BY id",
    "SELECT id FROM seat WHERE (train, abs(id)) > (1, $1) ORDER BY train, abs(id) LIMIT 2",
    "SELECT json_populate_record(seat, json_build_object('pence', 40 - $1 * 4)) FROM seat
     WHERE id = $1",
    "SELECT ($1 * 4 - 9)::text::price, format('%s', ARRAY[$1]), $1 IN (1, 2, 3, 4, 5, 6, 7, 8, 9)",
    "SELECT chain($1), next_seat($1)",
    "INSERT INTO leg VALUES ($1, $1) RETURNING tableoid::regclass",
    "INSERT INTO short_leg VALUES ($1, 0) RETURNING *",
    "UPDATE leg SET id = id + 1 WHERE id = 7 AND miles = $1 % 8 RETURNING tableoid::regclass",
    "SELECT id FROM seat WHERE $1 % 2 = 0 AND id = $1",
    "SELECT n FROM note WHERE n = 60 / (abs($1 - 5) + 1)",
    "SELECT upper($1::text), set_config('app.last', $1::text, false)",
    "DELETE FROM train WHERE id = $1 AND $1 % 4 = 0 RETURNING id",
];

/// Each comes between two rounds of all the statements, and changes what an executor has built in.
const CHANGES: &[&str] = &[
    "SELECT current_setting('app.last')",
    "CREATE UNIQUE INDEX seat_odd ON seat ((id + 1000))",
    "ALTER DOMAIN price ADD CONSTRAINT dear CHECK (VALUE < 30) NOT VALID",
    "BEGIN READ ONLY",
    "ROLLBACK; BEGIN; ALTER TABLE train ALTER name SET DEFAULT 'new'; DROP INDEX seat_train",
    "ROLLBACK; TRUNCATE note; ALTER TABLE seat DROP CONSTRAINT seat_id_check",
    "CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql
     AS 'BEGIN INSERT INTO note VALUES (NEW.id); RETURN NEW; END';
     CREATE TRIGGER bump BEFORE UPDATE ON seat FOR EACH ROW EXECUTE FUNCTION bump()",
    "REVOKE SELECT ON train FROM CURRENT_USER",
    "GRANT SELECT ON train TO CURRENT_USER; DROP TRIGGER bump ON seat",
    "ALTER INDEX seat_pkey SET (fillfactor = 50); ALTER INDEX train_pkey SET (fillfactor = 50)",
];

/// Rows, or the code of the error. In a block, an error undoes only its own statement.
fn outcome(session: &Session, sql: &str, in_block: bool) -> Result<Vec<String>, String> {
    if in_block {
        session.run("SAVEPOINT one");
    }
    let result = session.try_run(sql).map_err(|error| error.code);
    if in_block && result.is_err() {
        session.run("ROLLBACK TO one");
    }
    result
}

#[test]
fn prepared_statements_answer_as_in_plain_postgres_through_errors_and_schema_changes() {
    compare_with_plain_postgres(&Group::start(2));
}

/// A pool of this size also has PostgreSQL's code moved, before any backend is forked.
#[test]
fn so_they_do_on_huge_pages_and_beside_libraries_that_watch_executors() {
    let libraries = "postgres.settings.shared_preload_libraries=pg_stat_statements,auto_explain";
    let group = Group::start_with(1, &["postgres.settings.shared_buffers=512MB", libraries]);
    let watcher = group.superuser(1);
    watcher.run("CREATE EXTENSION pg_stat_statements");
    compare_with_plain_postgres(&group);

    let calls = "SELECT calls FROM pg_stat_statements WHERE query LIKE 'PREPARE%upper(%'";
    assert_eq!(watcher.number(calls) as usize, 15 * (CHANGES.len() + 1));
    watcher.run("SET auto_explain.log_min_duration = 0; PREPARE told AS SELECT 'a tale'");
    watcher.run("EXECUTE told; EXECUTE told; SET auto_explain.log_analyze = on; EXECUTE told");
    wait_until("each run is explained", || group.log(1).matches("Result  (cost").count() >= 3);

    let maps = watcher.run("SELECT pg_read_file('/proc/self/maps')").concat();
    let is_anonymous_code = |line: &str| line.contains("r-xp") && line.trim_end().ends_with(" 0");
    assert!(maps.lines().any(is_anonymous_code), "{maps}");
}

#[track_caller]
fn compare_with_plain_postgres(group: &Group) {
    let plain = Plain::start();
    let plain = Session::connect(&plain.url).unwrap();
    // A superuser could not have a right taken away.
    plain.run("CREATE ROLE clerk; GRANT ALL ON SCHEMA public TO clerk; SET ROLE clerk");
    let sessions = [group.session(1), plain];
    for session in &sessions {
        session.run(SCHEMA);
        for (number, sql) in STATEMENTS.iter().enumerate() {
            session.run(&format!("PREPARE s{number} (int) AS {sql}"));
        }
    }
    for (round, change) in CHANGES.iter().cycle().take(CHANGES.len() + 1).enumerate() {
        let in_block = round > 0 && CHANGES[round - 1].contains("BEGIN") && round < 6;
        for value in (1..16).map(|value| (value * 7 + round) % 16) {
            for (number, statement) in STATEMENTS.iter().enumerate() {
                let sql = format!("EXECUTE s{number} ({value})");
                let [ours, theirs] = sessions.each_ref().map(|it| outcome(it, &sql, in_block));
                assert_eq!(ours, theirs, "{statement} with {value}, in round {round}");
            }
        }
        assert_eq!(sessions[0].run(change), sessions[1].run(change));
    }
    assert_eq!(sessions[0].notices(), sessions[1].notices());
    group.assert_identical();
}

fn kept_executors(session: &Session) -> i64 {
    let parent = match postgres_major() {
        ..18 => "parent",
        _ => "(SELECT p.name FROM context p WHERE p.path[p.level] = c.path[c.level - 1])",
    };
    session.number(&format!(
        "WITH context AS MATERIALIZED (TABLE pg_backend_memory_contexts)
         SELECT count(*) FROM context c WHERE name = 'ExecutorState' AND {parent} = 'CachedPlan'"
    ))
}

#[test]
fn executors_are_kept_within_a_bound_and_check_the_rights_of_whoever_runs_them() {
    let group = Group::start(1);
    let session = group.superuser(1);
    session.run(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE clerk; GRANT SELECT ON t TO clerk;
         REVOKE EXECUTE ON FUNCTION md5(text) FROM PUBLIC; SET plan_cache_mode = force_generic_plan",
    );
    let kept = || kept_executors(&session);
    session.run("PREPARE digest (text) AS SELECT md5($1)");
    session.run("EXECUTE digest ('a'); EXECUTE digest ('b')");
    assert_eq!(kept(), 1);
    session.run("SET ROLE clerk");
    session.fails("EXECUTE digest ('c')", "42501");
    session.run("RESET ROLE; GRANT EXECUTE ON FUNCTION md5(text) TO clerk; SET ROLE clerk");
    session.run("EXECUTE digest ('d'); EXECUTE digest ('e')");
    group.superuser(1).run("REVOKE EXECUTE ON FUNCTION md5(text) FROM clerk");
    session.fails("EXECUTE digest ('f')", "42501");
    session.run("RESET ROLE");

    // What captures a write is a function of ours, and must not count as a user's.
    session.run("PREPARE put (int) AS INSERT INTO t VALUES ($1)");
    session.run("PREPARE renumber (int) AS UPDATE t SET id = -id WHERE id = $1");
    session.run("EXECUTE put (1); EXECUTE renumber (1)");
    session.run("EXECUTE put (2); EXECUTE renumber (2)");
    assert!(kept() >= 2);

    for n in 0..200 {
        session
            .run(&format!("PREPARE s{n} (int) AS SELECT * FROM t WHERE id = $1; EXECUTE s{n} (1)"));
    }
    assert!((2..100).contains(&kept()));
    session.run("DEALLOCATE ALL");
    assert_eq!(kept(), 0);
}

/// A change to a right makes every executor stale. But a library may check access as well, by
/// rules of its own, and must be asked about every run.
#[test]
fn a_library_that_checks_access_to_tables_is_asked_before_each_run() {
    let group = Group::start(1);
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/groups/data/access_check.c");
    let headers = run(Command::new("pg_config").arg("--includedir-server")).succeeds();
    let library = group.dir().join("access_check.so");
    let options = ["-shared", "-fPIC", "-I", headers.trim(), source, "-o"];
    run(Command::new("cc").args(options).arg(&library)).succeeds();

    let session = group.superuser(1);
    session.run("CREATE TABLE t (id int)");
    // This keeps the backend, and so the library.
    session.run("PREPARE look AS TABLE t");
    session.run(&format!("LOAD '{}'", library.display()));
    session.run("EXECUTE look; EXECUTE look");
    assert_eq!(kept_executors(&session), 1);
    session.run("SET access_check.denies = on");
    session.fails("EXECUTE look", "42501");
}

/// A plan depends on its tables, but not on their indexes. So it outlives this change, while the
/// description of the index that its executor had open is freed.
#[test]
fn a_change_to_an_index_alone_makes_an_executor_stale() {
    let group = Group::start(1);
    let session = group.superuser(1);
    session.run("CREATE TABLE t (id int); CREATE UNIQUE INDEX old_name ON t (id)");
    session.run("PREPARE put (int) AS INSERT INTO t VALUES ($1)");
    session.run("SET plan_cache_mode = force_generic_plan");
    session.run("EXECUTE put (1); EXECUTE put (2)");
    assert_eq!(kept_executors(&session), 1);
    group.superuser(1).run("ALTER INDEX old_name RENAME TO new_name");
    let error = session.fails("EXECUTE put (1)", "23505");
    assert!(error.message.contains("new_name"), "{error:?}");
}

/// PostgreSQL reads the body of such a function each time that it compiles the constraint.
#[test]
fn a_function_that_is_inlined_in_a_constraint_is_read_anew_for_each_run() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run(
        "CREATE FUNCTION is_past(timestamptz) RETURNS bool STABLE LANGUAGE sql
             AS $$ SELECT $1 <= 'now' $$;
         CREATE TABLE t (at timestamptz CHECK (is_past(at)))",
    );
    session.run("PREPARE stamp AS INSERT INTO t VALUES (now())");
    (0..5).for_each(|_| drop(session.run("EXECUTE stamp")));
}

#[test]
fn clients_that_share_a_statement_keep_their_own_rows_portals_and_settings() {
    let group = Group::start_with(1, &["clients.loops=1", "clients.backends_max=1"]);
    group.superuser(1).run(
        "CREATE TABLE t AS SELECT generate_series(1, 6) id; GRANT SELECT ON t TO PUBLIC;
         ALTER TABLE t ENABLE ROW LEVEL SECURITY;
         CREATE POLICY own ON t USING (id % 2 = current_setting('app.side')::int)",
    );
    let mut clients = [0, 1].map(|side| {
        let mut raw = Raw::connect(&group.url(1));
        raw.query(&format!("SET app.side = {side}; SET app.n = ''"));
        let count = "SELECT set_config('app.n', current_setting('app.n') || 'i', false)";
        raw.exchange(&[parse("all", "SELECT id FROM t"), parse("count", count), Request::Sync]);
        raw
    });
    let open = |portal| Request::Bind { portal, statement: b"all", values: NO_VALUES };
    let fetch = |portal, rows_max| Request::Execute { portal, rows_max };
    for (side, first) in [(0, 2), (1, 1), (0, 2), (1, 1)] {
        let script = [open(b"a"), fetch(b"a", 1), open(b"b"), fetch(b"b", 2), fetch(b"a", 1)];
        let replies = clients[side].exchange(&[&script[..], &[Request::Sync]].concat());
        let rows: Vec<_> = replies.split(", ").filter_map(|it| it.strip_prefix("D:")).collect();
        assert_eq!(
            rows,
            [first, first, first + 2, first + 2].map(|id| id.to_string()),
            "{replies}"
        );
    }
    for count in ["D:i,", "D:ii,", "D:iii,"] {
        for client in &mut clients {
            let replies = client.exchange(&[bind("count"), EXECUTE, Request::Sync]);
            assert!(replies.contains(count), "{replies}");
        }
    }
}

#[test]
fn a_temporary_table_is_emptied_at_each_commit_of_a_prepared_insert() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("CREATE TEMP TABLE t (n int) ON COMMIT DELETE ROWS");
    session.run("PREPARE put AS INSERT INTO t VALUES (1)");
    (0..3).for_each(|_| drop(session.run("EXECUTE put")));
    assert_eq!(session.number("SELECT count(*) FROM t"), 0);
}
