//! Schema changes conflict when they concern the same objects, and only then.

use interlock_replicator::Vote;
use interlock_tests::{Group, MemberId, optimistic_groups, wait_until};

pub const FIXTURE: &str = "
    DROP SCHEMA IF EXISTS s, first, other, moved CASCADE; CREATE SCHEMA s; CREATE SCHEMA first;
    CREATE SCHEMA other; CREATE TABLE s.t (id serial PRIMARY KEY, n int); CREATE TABLE other.t (n int);
    CREATE TABLE s.u (id int GENERATED ALWAYS AS IDENTITY, n int); CREATE INDEX u_n ON s.u (n);
    CREATE TYPE s.leg AS (a int); CREATE TABLE s.trip (leg s.leg); CREATE TYPE s.class AS ENUM ('a');
    CREATE DOMAIN s.pence AS int; CREATE DOMAIN s.fare AS s.pence; CREATE TABLE s.old_pkey ();
    CREATE FUNCTION s.g(numeric) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
    CREATE FUNCTION s.f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN s.g($1); END';
    CREATE TABLE s.parts (n int) PARTITION BY LIST (n); INSERT INTO s.t (n) VALUES (1);
    CREATE TABLE s.bare (n int) PARTITION BY LIST (n);
    CREATE TABLE s.one PARTITION OF s.parts FOR VALUES IN (1);
    CREATE TABLE s.two PARTITION OF s.parts FOR VALUES IN (2);
    REVOKE ALL ON ALL TABLES IN SCHEMA s FROM PUBLIC";

const UNRELATED: [(&str, &str); 10] = [
    ("CREATE TABLE a (id serial PRIMARY KEY)", "CREATE TABLE b (id serial PRIMARY KEY)"),
    ("CREATE TABLE a AS TABLE t", "CREATE TABLE b AS TABLE t"),
    ("CREATE VIEW a AS TABLE t", "CREATE VIEW b AS TABLE t"),
    ("CREATE TABLE a (c class)", "CREATE TABLE b (c class)"),
    ("ALTER TABLE t ALTER n TYPE bigint", "DROP TABLE u"),
    ("ALTER TABLE t RENAME TO a", "ALTER TABLE u RENAME TO b"),
    ("SET LOCAL search_path = other; ALTER TABLE t ADD m int", "ALTER TABLE t ADD m int"),
    ("CREATE INDEX ON one (n)", "CREATE INDEX ON two (n)"),
    ("GRANT SELECT ON t TO PUBLIC", "ALTER TYPE class ADD VALUE 'b'"),
    ("CREATE FUNCTION a() RETURNS int RETURN 1", "DROP FUNCTION f"),
];

/// Run after the first, the second would fail, or have another result than it had before.
pub const RELATED: [(&str, &str); 15] = [
    ("CREATE TABLE first.u (n int)", "CREATE VIEW s.v AS SELECT n FROM u"),
    ("CREATE TABLE first.u (n int)", "CREATE VIEW s.v AS SELECT 'u'::regclass"),
    ("CREATE FUNCTION g(int) RETURNS int RETURN 2", "CREATE VIEW v AS SELECT g(1)"),
    ("CREATE FUNCTION s.g(int) RETURNS int RETURN 2", "CREATE INDEX ON t (f(n))"),
    (
        "CREATE FUNCTION eq(int, text) RETURNS bool RETURN true;
         CREATE OPERATOR = (function = eq, leftarg = int, rightarg = text)",
        "CREATE VIEW v AS SELECT n IN (1) FROM t",
    ),
    ("ALTER TYPE leg ADD ATTRIBUTE b int", "CREATE VIEW v AS SELECT (trip.leg).* FROM trip"),
    ("ALTER INDEX u_n SET (fillfactor = 50)", "CREATE TABLE a (LIKE u INCLUDING ALL)"),
    ("ALTER SEQUENCE u_id_seq INCREMENT 2", "CREATE TABLE a (LIKE u INCLUDING ALL)"),
    ("DROP TABLE old_pkey", "CREATE TABLE s.old (n int PRIMARY KEY)"),
    ("GRANT SELECT ON t TO PUBLIC", "REVOKE ALL ON ALL TABLES IN SCHEMA s FROM PUBLIC"),
    ("CREATE TABLE s.a ()", "GRANT SELECT ON ALL TABLES IN SCHEMA s TO PUBLIC"),
    (
        "ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO PUBLIC",
        "CREATE TABLE s.a ()",
    ),
    ("CREATE TABLE a (price fare)", "ALTER DOMAIN pence ADD CHECK (VALUE > 0)"),
    ("CREATE VIEW v AS SELECT f(1)", "DROP FUNCTION f CASCADE"),
    ("ALTER SCHEMA first RENAME TO moved", "CREATE TABLE a ()"),
];

fn has_vote(group: &Group, member: u64, vote: Vote) -> bool {
    let jobs = group.status(member).replication.map(|it| it.jobs).unwrap_or_default();
    jobs.iter().any(|job| job.votes.get(&MemberId(member)) == Some(&vote))
}

/// Commits `first` while `second` is open on `member`, and returns the error of the second's commit. If the
/// two are related, the first must not wait for the second's locks.
fn race(group: &Group, member: u64, first: &str, second: &str) -> Option<String> {
    let (one, other) = (group.synchronized(1), group.synchronized(member));
    one.run(FIXTURE);
    other.run(&format!("SET search_path = first, s; BEGIN; {second}"));
    one.run("SET search_path = first, s; SET interlock.retries = 0");
    let first = one.send(first);
    wait_until("the first has committed, or waits for what the second has read", || {
        first.is_answered() || has_vote(group, member, Vote::WaitingForLock)
    });
    let outcome = other.try_run("COMMIT");
    first.wait().unwrap();
    let error = outcome.err()?;
    // A member without a trial would have no such second chance.
    assert!(!error.detail.contains("It failed on member"), "only its trial stopped: {second}");
    Some(error.code)
}

#[test]
fn changes_to_unrelated_objects_both_commit() {
    let group = Group::start(3);
    for (one, other) in UNRELATED {
        assert_eq!(race(&group, 1, one, other), None, "{other}");
        assert_eq!(race(&group, 2, other, one), None, "{one}");
    }
    group.assert_identical();
}

#[test]
fn a_change_loses_to_one_that_wrote_what_it_read() {
    let group = Group::start(3);
    let (one, other) = (group.synchronized(1), group.synchronized(2));
    group.lose_table_locks();
    for (first, second) in RELATED {
        assert_eq!(race(&group, 2, first, second), Some("40001".into()), "{first}; {second}");
    }
    // These two lock the same table, so one waits for the other and goes by the result.
    for session in [&one, &other] {
        session.run("SET interlock.rehearse_lost_table_locks = off");
    }
    other.run("BEGIN; ALTER TABLE s.bare ADD m int");
    let partition = one.send("CREATE TABLE s.three PARTITION OF s.bare FOR VALUES IN (3)");
    other.run("COMMIT");
    partition.wait().unwrap();
    other.run("SELECT m FROM s.three");
    group.assert_identical();
}

#[test]
fn a_statement_does_not_walk_again_what_its_transaction_has_claimed() {
    let group = Group::start(3);
    let session = group.session(1);
    session.run("BEGIN; CREATE DOMAIN d0 AS int");
    let scans =
        || session.number("SELECT pg_stat_get_xact_numscans('pg_depend_depender_index'::regclass)");
    let cost = |n: u32| {
        let before = scans();
        session.run(&format!("CREATE DOMAIN d{n} AS d{}; CREATE TABLE t{n} (v d{n})", n - 1));
        scans() - before
    };
    let costs: Vec<_> = (1..=40).map(cost).collect();
    assert!(costs[4] > 0 && costs[39] < 2 * costs[4], "{costs:?}");
    session.run("ROLLBACK");

    // What was only read has yet to be extended, and what was rolled back covers nothing.
    group.lose_table_locks();
    let check = "ALTER DOMAIN pence ADD CHECK (VALUE > 0)";
    for earlier in [
        "COMMENT ON DOMAIN s.fare IS 'read'",
        "SAVEPOINT p; CREATE TABLE s.b (price fare); ROLLBACK TO p",
    ] {
        let table = format!("{earlier}; CREATE TABLE s.a (price fare)");
        assert_eq!(race(&group, 2, check, &table), Some("40001".into()), "{earlier}");
        assert_eq!(
            race(&group, 2, &format!("BEGIN; {table}; COMMIT"), check),
            Some("40001".into())
        );
    }
    group.assert_identical();
}

#[test]
fn an_open_job_delays_only_related_changes_and_those_then_commit() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.wait_until_acquainted();
    group.run("CREATE TABLE slow (n int); CREATE TABLE quick (n int)");
    let (reader, changer) = (group.synchronized(3), group.synchronized(1));
    reader.run("BEGIN; TABLE slow");
    let rewrite = changer.send("ALTER TABLE slow ALTER n TYPE bigint");
    wait_until("member 2 has tried the job", || has_vote(&group, 2, Vote::Ready));

    let (related, other) = (group.session(2), group.session(2));
    related.run("BEGIN; SELECT 1");
    let copy = related.send("CREATE TABLE copy (LIKE slow); COMMIT");
    let watcher = group.superuser(2);
    wait_until("it waits", || {
        watcher.number("SELECT count(*) FROM pg_locks WHERE NOT granted") == 1
    });
    other.run("SET interlock.retries = 0");
    other.run("CREATE ROLE clerk; CREATE SCHEMA s AUTHORIZATION CURRENT_USER; CREATE TABLE s.t ()");
    other.run("ALTER TABLE quick ALTER n TYPE bigint; GRANT ALL ON quick TO clerk");
    other.run("DROP TABLE quick");

    reader.run("COMMIT");
    rewrite.wait().unwrap();
    copy.wait().unwrap();
    let column = "SELECT atttypid::regtype FROM pg_attribute WHERE attrelid = 'copy'::regclass AND attnum = 1";
    assert_eq!(related.run(column), ["bigint"]);
    group.assert_identical();
}

#[test]
fn a_change_queues_behind_an_open_one_to_its_table_on_another_member() {
    let group = Group::start(3);
    group.run("CREATE TABLE t (n int)");
    let (first, second) = (group.synchronized(1), group.synchronized(2));
    first.run("BEGIN; CREATE INDEX ON t (n)");
    second.run("SET interlock.retries = 0; SET lock_timeout = 50");
    second.fails("CREATE INDEX ON t (n)", "55P03");
    second.run("RESET lock_timeout");
    let watcher = group.superuser(3);
    let waiters = || watcher.number("SELECT count(*) FROM interlock.locks WHERE NOT granted");
    wait_until("it has left the queue", || waiters() == 0);
    let queued = second.send("CREATE INDEX ON t (n)");
    wait_until("it has joined the queue", || waiters() == 1);
    first.run("COMMIT");
    queued.wait().unwrap();
    assert_eq!(second.number("SELECT count(*) FROM pg_indexes WHERE tablename = 't'"), 2);
    group.assert_identical();
}

#[test]
fn a_table_that_is_newer_than_the_snapshot_can_be_used_if_it_was_still_empty() {
    optimistic_groups();
    let group = Group::start(3);
    let (old, changer) = (group.synchronized(1), group.synchronized(2));
    let begin_before = |change: &str| {
        // Having read this, it cannot move its snapshot past a new table.
        old.run("BEGIN; SELECT FROM pg_class");
        changer.run(change);
        group.synchronized(1).run("SELECT 1");
    };
    begin_before("CREATE TABLE pool (id int PRIMARY KEY)");
    assert_eq!(old.number("SELECT count(*) FROM pool"), 0);
    changer.run("INSERT INTO pool VALUES (1)");
    old.run("INSERT INTO pool VALUES (2)");
    assert_eq!(old.run("TABLE pool"), ["2"]);
    old.run("COMMIT");

    // Its writer still loses to what came after it looked.
    for rival in ["INSERT INTO seat VALUES (1)", "ALTER TABLE seat ADD CHECK (id > 1)"] {
        begin_before("CREATE TABLE seat (id int PRIMARY KEY)");
        old.run("INSERT INTO seat VALUES (1)");
        group.behind_the_back_of(1, || drop(changer.run(rival)));
        old.fails("COMMIT", "40001");
        changer.run("DROP TABLE seat");
    }
    for (change, read) in [
        ("CREATE TABLE full_one AS SELECT 1 n", "TABLE full_one"),
        (
            "CREATE TABLE archive AS TABLE pool; DROP TABLE pool; CREATE TABLE pool ()",
            "TABLE pool; TABLE archive",
        ),
    ] {
        begin_before(change);
        old.fails(read, "40001");
        old.run("ROLLBACK");
    }
    group.assert_identical();
}

#[test]
fn a_long_statement_is_not_run_again_in_silence() {
    let group = Group::start(3);
    group.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    let (slow, watcher) = (group.optimistic(1), group.superuser(1));
    // The first attempt sleeps until it is rolled back, and the second finds the rival's change.
    let pending = slow.send("UPDATE t SET n = n + 1; SELECT pg_sleep(600) FROM t WHERE n = 1");
    wait_until("it has been running for long", || {
        let old = "wait_event = 'PgSleep' AND now() - query_start > '1.5 s'";
        watcher.number(&format!("SELECT count(*) FROM pg_stat_activity WHERE {old}")) == 1
    });
    group.session(2).run("UPDATE t SET n = 10");
    pending.wait().unwrap();
    assert!(slow.notices().iter().any(|it| it.ends_with("and is run again")));
}

/// PostgreSQL chooses a grantor by that order.
#[test]
fn roles_get_their_oids_in_the_same_order_on_every_member() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.wait_until_acquainted();
    group.run("CREATE TABLE slow (n int)");
    let (reader, one, other) = (group.synchronized(3), group.session(1), group.session(2));
    reader.run("BEGIN; TABLE slow");
    let first = one.send("ALTER TABLE slow ADD m int; CREATE ROLE r_first");
    wait_until("the job waits on member 3 alone", || {
        has_vote(&group, 3, Vote::WaitingForLock) && has_vote(&group, 1, Vote::Ready)
    });
    let turned_away = || group.status(2).replication.map(|it| it.tally.fenced);
    let before = turned_away();
    let second = other.send("CREATE ROLE r_second");
    wait_until("the second has been tried", || second.is_answered() || turned_away() > before);
    reader.run("COMMIT");
    first.wait().unwrap();
    second.wait().unwrap();
    for member in group.members() {
        let roles = "SELECT rolname FROM pg_roles WHERE rolname ~ '^r_' ORDER BY oid";
        assert_eq!(group.synchronized(member).run(roles), ["r_first", "r_second"]);
    }
}
