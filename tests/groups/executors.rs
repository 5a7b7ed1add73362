//! A statement whose executor is kept from run to run answers as one with a new executor does.

use interlock_tests::{Group, Plain, Session};

const SCHEMA: &str = "
    CREATE DOMAIN price AS int CHECK (VALUE >= 0);
    CREATE TABLE train (id int PRIMARY KEY, name text DEFAULT 'none');
    CREATE TABLE seat (
        id int PRIMARY KEY, train int REFERENCES train ON DELETE CASCADE, pence price,
        twice int GENERATED ALWAYS AS (pence * 2) STORED, CHECK (id <> 13));
    CREATE INDEX seat_train ON seat (train, abs(id));
    CREATE TABLE note (n int);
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
    let (group, plain) = (Group::start(2), Plain::start());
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
    group.assert_identical();
}

#[test]
fn executors_are_kept_within_a_bound_and_check_the_rights_of_whoever_runs_them() {
    let group = Group::start(1);
    let session = group.superuser(1);
    session.run(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE clerk; GRANT SELECT ON t TO clerk;
         REVOKE EXECUTE ON FUNCTION md5(text) FROM PUBLIC; SET plan_cache_mode = force_generic_plan",
    );
    let kept = || {
        session.number(
            "SELECT count(*) FROM pg_backend_memory_contexts
             WHERE name = 'ExecutorState' AND parent = 'CachedPlan'",
        )
    };
    session.run("PREPARE digest (text) AS SELECT md5($1)");
    session.run("EXECUTE digest ('a'); EXECUTE digest ('b')");
    assert_eq!(kept(), 1);
    session.run("SET ROLE clerk");
    session.fails("EXECUTE digest ('c')", "42501");
    session.run("RESET ROLE");

    for n in 0..200 {
        session
            .run(&format!("PREPARE s{n} (int) AS SELECT * FROM t WHERE id = $1; EXECUTE s{n} (1)"));
    }
    assert!((2..100).contains(&kept()));
    session.run("DEALLOCATE ALL");
    assert_eq!(kept(), 0);
}
