//! A role can stop or abort others' work only as far as its rights would let it in PostgreSQL.

use interlock_tests::{Group, Session, eventually, optimistic_groups, wait_until};

fn start() -> Group {
    let group = Group::start(2);
    group.run(
        "CREATE TABLE booking (id int PRIMARY KEY); CREATE TABLE refund (id int);
         CREATE ROLE ann LOGIN PASSWORD 'one'",
    );
    group
}

fn ann(group: &Group, member: u64) -> Session {
    let url = group.url_as(member, "ann", "one");
    without_retries(eventually(|| Session::connect(&url)))
}

fn without_retries(session: Session) -> Session {
    session.run("SET interlock.retries = 0; SET interlock.consistency = synchronized");
    session
}

/// Whether `run`, which commits nothing, raises a fence. Nothing else would move the log, and a
/// statement runs only once its fence is applied.
fn raises_fence(group: &Group, run: impl FnOnce()) -> bool {
    group.run("NOTIFY all_is_applied");
    let before = group.status(1).applied;
    run();
    group.status(1).applied != before
}

#[test]
fn a_fence_falls_when_its_lock_does() {
    let group = start();
    group.lose_table_locks();
    let (holder, writer) = (group.session(1), without_retries(group.session(2)));
    holder.run("BEGIN; SAVEPOINT start");
    holder.fails("ALTER TABLE booking ADD id int", "42701");
    holder.run("ROLLBACK TO start");
    writer.run("INSERT INTO booking VALUES (1)");

    holder.run("LOCK refund; SAVEPOINT inside; LOCK booking, refund; ROLLBACK TO inside");
    writer.run("INSERT INTO booking VALUES (2)");
    holder.run("DROP TRIGGER IF EXISTS absent ON booking");
    writer.run("INSERT INTO booking VALUES (3)");
    writer.fails("INSERT INTO refund VALUES (1)", "40001");
    holder.run("COMMIT");
    writer.run("INSERT INTO refund VALUES (1)");
}

#[test]
fn a_writer_waits_out_a_fence_whose_transaction_does_not_touch_it() {
    let group = start();
    group.lose_table_locks();
    let (holder, writer) = (group.session(1), without_retries(group.session(2)));
    holder.run("BEGIN; LOCK booking");
    let insert = writer.send("INSERT INTO booking VALUES (1)");
    wait_until("it has met the fence", || {
        group.status(1).replication.is_some_and(|it| it.tally.fenced > 0)
    });
    holder.run("ROLLBACK");
    insert.wait().unwrap();
}

#[test]
fn a_statement_raises_a_fence_only_with_the_rights_for_its_lock() {
    let group = start();
    group.run("GRANT SELECT, INSERT, REFERENCES, TRIGGER ON booking TO ann");
    let ann = ann(&group, 1);
    let statements = [
        "LOCK booking",
        "TRUNCATE booking",
        "ALTER TABLE booking ADD note text",
        "DROP TABLE booking",
        "CREATE INDEX ON booking (id)",
        "CREATE INDEX CONCURRENTLY ON booking (id)",
        "CREATE TABLE child (id int REFERENCES booking)",
        "REINDEX TABLE booking",
        "VACUUM FULL booking",
    ];
    for sql in statements {
        assert!(!raises_fence(&group, || drop(ann.try_run(sql))), "{sql}");
    }
    group.run("GRANT CREATE ON SCHEMA public TO ann");
    assert!(raises_fence(&group, || drop(
        ann.run("BEGIN; CREATE TABLE c (id int REFERENCES booking)")
    )));
}

#[test]
fn a_batch_that_keeps_losing_gets_its_table_only_if_it_could_lock_it() {
    optimistic_groups();
    let group = start();
    for (round, (right, may_lock)) in [("INSERT", false), ("UPDATE", true)].into_iter().enumerate()
    {
        group.run(&format!("GRANT {right} ON booking TO ann"));
        let (batch, rival) = (ann(&group, 1), ann(&group, 1));
        let begin = "BEGIN; INSERT INTO booking SELECT -i FROM generate_series(1, 64) i";
        for id in [2 * round, 2 * round + 1] {
            batch.run(begin);
            rival.run(&format!("INSERT INTO booking VALUES ({id})"));
            batch.fails(
                &format!("INSERT INTO booking VALUES ({id}) ON CONFLICT DO NOTHING"),
                "40001",
            );
            batch.run("ROLLBACK");
        }
        assert_eq!(raises_fence(&group, || drop(batch.run(begin))), may_lock, "{right}");
        batch.run("ROLLBACK");
    }
}

#[test]
fn setting_a_password_or_a_setting_makes_no_migration_fail() {
    let group = start();
    let migration = group.session(1);
    migration.run("BEGIN; ALTER TABLE booking ADD note text; CREATE ROLE bob");
    for member in group.members() {
        ann(&group, member).run("ALTER ROLE ann PASSWORD 'one'; ALTER ROLE ann SET work_mem = 999");
    }
    migration.run("COMMIT");

    // It could not be applied after these, so it loses to them.
    let admin = group.superuser(1);
    for rival in ["ALTER ROLE bob SUPERUSER", "ALTER ROLE bob RENAME TO cat", "DROP ROLE bob"] {
        let late = group.session(2);
        late.run("BEGIN; ALTER ROLE bob SET work_mem = 999");
        admin.run(rival);
        late.fails("COMMIT", "40001");
        admin.run("DROP ROLE IF EXISTS bob; SET LOCAL ROLE app; CREATE ROLE bob");
    }
    group.assert_identical();
}

#[test]
fn a_role_that_owns_nothing_cannot_keep_beating_schema_changes() {
    let group = start();
    let (ann, migration) = (ann(&group, 2), group.synchronized(1));
    ann.run("CREATE TEMP TABLE scratch (id int); CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1");
    let idle_changes = [
        "GRANT SELECT ON pg_class TO ann",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
        "ALTER TABLE IF EXISTS absent ADD note text",
        "CREATE EXTENSION IF NOT EXISTS plpgsql",
    ];
    for (number, change) in idle_changes.into_iter().enumerate() {
        ann.run(change);
        migration.run(&format!("BEGIN; CREATE TABLE t{number} (id int); CREATE ROLE r{number}"));
        ann.run(change);
        migration.run("COMMIT");
    }

    let (ann, admin) = (self::ann(&group, 2), group.session(1));
    for change in ["DROP OWNED BY ann", "CREATE EXTENSION IF NOT EXISTS plpgsql"] {
        admin.run("BEGIN; ALTER ROLE ann VALID UNTIL 'infinity'");
        ann.run(change);
        admin.run("COMMIT");
    }
    group.assert_identical();
}

#[test]
fn a_change_to_a_type_aborts_only_the_writers_of_tables_that_depend_on_it() {
    let group = start();
    group.lose_table_locks();
    group.run(
        "CREATE SCHEMA own; CREATE TYPE own.class AS ENUM ('a', 'b'); CREATE DOMAIN own.kind AS own.class;
         CREATE TYPE own.pair AS (kinds own.kind[]); CREATE TABLE trip (pair own.pair);
         CREATE TABLE own.note (id int);
         CREATE FUNCTION own.one() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'",
    );
    let trip = "INSERT INTO trip VALUES ('({b})')";
    let changes = [
        ("ALTER TYPE own.class RENAME VALUE 'a' TO 'c'", Some(trip)),
        ("ALTER DOMAIN own.kind SET DEFAULT 'b'", Some(trip)),
        (
            "CREATE OR REPLACE FUNCTION own.one() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2'",
            None,
        ),
        ("ALTER SCHEMA own RENAME TO other", Some("INSERT INTO own.note VALUES (1)")),
        ("ALTER SCHEMA other RENAME TO own", Some(trip)),
        ("ALTER TYPE own.pair ADD ATTRIBUTE n int", Some(trip)),
    ];
    for (id, (change, affected)) in changes.into_iter().enumerate() {
        let (stranger, writer) = (group.session(2), group.session(2));
        stranger.run(&format!("BEGIN; INSERT INTO booking VALUES ({id})"));
        affected.iter().for_each(|sql| drop(writer.run(&format!("BEGIN; {sql}"))));
        group.session(1).run(change);
        stranger.run("COMMIT");
        if affected.is_some() {
            assert_eq!(writer.try_run("COMMIT").expect_err(change).code, "40001");
        }
    }
    group.assert_identical();
}

#[test]
fn notifications_are_bounded_only_by_memory() {
    let group = start();
    let flood = |count, payload| {
        format!("SELECT count(pg_notify('news', {payload})) FROM generate_series(1, {count}) i")
    };
    let ann = ann(&group, 1);
    ann.run(&flood(20_000, "i::text"));
    ann.fails(&flood(40_000, "repeat('x', 7000) || i"), "54000");
}

/// The author is pre-empted, but its trigger ignores the cancel. So it hands off a write set, which
/// the gateway drops.
#[test]
fn a_fence_falls_although_its_write_set_never_reaches_the_log() {
    optimistic_groups();
    let group = Group::start_with(3, &["replication.fence_max_ms=600000"]);
    group.run(
        "CREATE TABLE seat (id int); CREATE TABLE other (id int PRIMARY KEY, n int);
         INSERT INTO other VALUES (1, 0);
         CREATE FUNCTION deaf() RETURNS trigger LANGUAGE plpgsql AS $$
         BEGIN
             PERFORM pg_sleep(100);
             RETURN NULL;
         EXCEPTION WHEN query_canceled THEN RETURN NULL;
         END $$;
         CREATE CONSTRAINT TRIGGER deaf AFTER UPDATE ON other INITIALLY DEFERRED
             FOR EACH ROW WHEN (NEW.n = 1) EXECUTE FUNCTION deaf()",
    );
    let (author, watcher) = (group.session(1), group.superuser(1));
    // This keeps its backend, whose end would lift the fence too.
    author.run("PREPARE kept AS SELECT 1");
    author.run("BEGIN; LOCK TABLE seat; UPDATE other SET n = 1");
    let commit = author.send("COMMIT");
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the trigger runs", || watcher.number(sleepers) > 0);
    group.session(2).run("UPDATE other SET n = 2");
    assert_eq!(commit.wait().unwrap_err().code, "40001");
    let fences = || group.status(1).replication.expect("it is online").fences;
    wait_until("the fence has fallen", || fences() == 0);
    watcher.run("INSERT INTO seat VALUES (1)");
}
