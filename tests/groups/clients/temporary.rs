//! Temporary objects, held cursors and `LISTEN` in a transaction that also changes replicated data.

use interlock_tests::requests::pipeline;
use interlock_tests::{Group, Plain, Raw, Stopped, wait_until};
use interlock_wire::frontend::Request;

const SCHEMA: &str = "
    CREATE TABLE seat (id int PRIMARY KEY, sales int DEFAULT 0);
    INSERT INTO seat VALUES (1);
    CREATE TYPE fare AS (pence int);
    CREATE FUNCTION noise(n int) RETURNS text
        RETURN (SELECT string_agg(md5(i::text), '') FROM generate_series(1, n) i)";

const SALE: &str = "UPDATE seat SET sales = sales + 1";

/// Each builds on those before it.
const CHANGES: &[&str] = &[
    "CREATE TEMP TABLE kept (id serial PRIMARY KEY, note text, f fare);
     INSERT INTO kept (note) SELECT noise(n * 100) FROM generate_series(1, 5) n",
    "INSERT INTO kept (note) VALUES ('a'); DELETE FROM kept WHERE id = 1;
     UPDATE kept SET note = noise(999) WHERE id = 2; UPDATE kept SET f = ROW(1); UPDATE kept SET f.pence = 2",
    "SELECT FROM kept FOR KEY SHARE; SAVEPOINT a; UPDATE kept SET note = 'b' WHERE id = 3; RELEASE a;
     SAVEPOINT b; DELETE FROM kept; CREATE TEMP TABLE never (); ROLLBACK TO b",
    "CREATE INDEX ON kept (md5(note)); ALTER TABLE kept ADD n int DEFAULT 7 CHECK (n > 0); ANALYZE kept",
    "UPDATE kept SET n = id; ALTER TABLE kept ALTER n TYPE bigint; DELETE FROM kept WHERE id = 4",
    "UPDATE kept SET n = n + 1; CLUSTER kept USING kept_pkey",
    "CREATE TEMP TABLE staged (id int) ON COMMIT DELETE ROWS; INSERT INTO staged VALUES (1);
     CREATE TEMP TABLE brief ON COMMIT DROP AS SELECT 1; COMMENT ON TABLE kept IS 'c'",
    "INSERT INTO staged VALUES (2); CREATE TEMP VIEW sold AS SELECT sales FROM seat;
     GRANT SELECT ON kept TO PUBLIC; CREATE TEMP SEQUENCE counter; SELECT nextval('counter')",
    "DO $$ BEGIN EXECUTE format('COMMENT ON TABLE kept IS %L', noise(999)); END $$",
    "CREATE TYPE pg_temp.class AS ENUM ('first');
     CREATE FUNCTION pg_temp.mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := 99; RETURN NEW; END'",
    "ALTER TYPE pg_temp.class ADD VALUE 'second';
     CREATE TRIGGER mark BEFORE INSERT ON kept FOR EACH ROW EXECUTE FUNCTION pg_temp.mark()",
    "TRUNCATE kept RESTART IDENTITY; INSERT INTO kept (note) VALUES (noise(500)); DROP TABLE staged",
    "CREATE TEMP TABLE parted (id int PRIMARY KEY) PARTITION BY RANGE (id);
     CREATE TEMP TABLE part PARTITION OF parted DEFAULT; INSERT INTO parted SELECT generate_series(1, 9999)",
    "CREATE TEMP TABLE fresh AS SELECT 1 AS id; CREATE TABLE model AS TABLE fresh;
     ALTER TABLE kept RENAME note TO remark; ALTER TABLE kept RENAME remark TO note",
    "DECLARE c CURSOR WITH HOLD FOR TABLE seat; LISTEN x; NOTIFY x; SET TimeZone = 'Asia/Tokyo'",
    "UNLISTEN x; NOTIFY x; DISCARD TEMP",
];

/// All that a session can tell of its own state. Some of these fail at times.
const PROBES: &[&str] = &[
    "SELECT relname, relkind, relnatts, relacl IS NULL, md5(obj_description(oid)) FROM pg_class
     WHERE relnamespace = pg_my_temp_schema() ORDER BY 1",
    "SELECT attname, n_distinct FROM pg_stats WHERE tablename = 'kept' ORDER BY 1",
    "SELECT md5(k::text) FROM kept k ORDER BY id",
    "BEGIN; SET LOCAL enable_seqscan = off; SELECT id, length(note) FROM kept WHERE id > 0 ORDER BY id",
    "ROLLBACK",
    "INSERT INTO staged VALUES (3)",
    "TABLE staged",
    "TABLE sold",
    "SELECT nextval('counter')",
    "SELECT enum_range(NULL::pg_temp.class)",
    "SELECT count(*) FROM parted WHERE id > 9000",
    "FETCH c",
    "SELECT pg_listening_channels()",
    "SHOW TimeZone",
];

/// Counts the files that no temporary relation has, and the temporary relations that have no file.
const STRAYS: &str = "
    SELECT count(*) FROM
        (SELECT DISTINCT substring(name, '^t\\d+_(\\d+)')::oid AS file FROM pg_database,
         pg_ls_dir('base/' || oid) name WHERE datname = current_database() AND name ~ '^t') a
    FULL JOIN (SELECT relfilenode FROM pg_class WHERE relpersistence = 't' AND relfilenode > 0) b
        ON file = relfilenode
    WHERE file IS NULL OR relfilenode IS NULL";

/// A group's session and a plain one, which must get the same replies.
struct Twins([Raw; 2]);

impl Twins {
    #[track_caller]
    fn run(&mut self, sql: &str) -> String {
        let [ours, theirs] = self.0.each_mut().map(|side| side.query(sql));
        assert_eq!(ours, theirs, "{sql}");
        ours
    }

    #[track_caller]
    fn probe(&mut self) {
        for probe in PROBES {
            self.run(probe);
        }
    }
}

#[test]
fn a_commit_keeps_the_sessions_own_changes_and_a_loss_keeps_none() {
    let (group, plain) = (Group::start(3), Plain::start());
    let mut twins = Twins([group.url(1), plain.url.clone()].map(|url| Raw::connect(&url)));
    let root = group.superuser(1);
    twins.run(SCHEMA);
    twins.run("SET TimeZone = UTC");
    for change in CHANGES {
        // Asking for its outcome makes a transaction lose at its verdict.
        twins.run(&format!("BEGIN; {SALE}; {change}"));
        let [ours, theirs] = &mut twins.0;
        let name = ours.query("SELECT '<' || interlock.transaction_id() || '>'");
        let name = name.split(['<', '>']).nth(1).expect("it has a name");
        assert_eq!(root.value(&format!("SELECT interlock.outcome('{name}')")), "aborted");
        assert!(ours.query("COMMIT").contains("40001"), "{change}");
        theirs.query("ROLLBACK");
        twins.probe();

        let replies = twins.run(&format!("BEGIN; {SALE}; {change}; COMMIT AND CHAIN; TABLE seat"));
        assert!(replies.contains("COMMIT"), "{change}: {replies}");
        twins.run("ROLLBACK");
        twins.probe();
        assert_eq!(root.number(STRAYS), 0, "{change}");
    }

    twins.run(&format!("CREATE TEMP TABLE kept AS SELECT 1 AS id; {SALE}"));
    twins.run(&format!("WITH sale AS ({SALE}) INSERT INTO kept VALUES (2)"));
    let mut requests = pipeline(&["BEGIN", SALE, "DELETE FROM kept WHERE id = 1", "COMMIT"]);
    requests.extend(pipeline(&["INSERT INTO kept VALUES (3)", SALE]));
    requests.push(Request::Sync);
    let [ours, theirs] = twins.0.each_mut().map(|side| side.exchange(&requests));
    assert_eq!(ours, theirs);
    twins.run(&format!(
        "DO $$ BEGIN CREATE TEMP TABLE todo AS TABLE kept;
         WHILE EXISTS (TABLE todo) LOOP
            DELETE FROM todo WHERE id = (SELECT min(id) FROM todo); {SALE}; COMMIT;
         END LOOP; END $$"
    ));
    twins.run("TABLE kept; TABLE todo; TABLE seat; TABLE model");
    group.assert_identical();
}

/// In [`CHANGES`], one that the commit overlooked would be kept along with its neighbors.
#[test]
fn each_kind_of_local_change_is_kept_when_it_is_the_only_one() {
    let (group, plain) = (Group::start(1), Plain::start());
    let mut twins = Twins([group.url(1), plain.url.clone()].map(|url| Raw::connect(&url)));
    twins.run(SCHEMA);
    twins.run(
        "SET TimeZone = UTC; CREATE TEMP TABLE kept AS SELECT 1 AS id;
         CREATE TEMP TABLE staged (id int) ON COMMIT DELETE ROWS;
         CREATE TYPE pg_temp.class AS ENUM (); CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1",
    );
    let state = |twins: &mut Twins| {
        let functions = "SELECT proname, pg_get_function_sqlbody(oid) FROM pg_proc
                         WHERE pronamespace = pg_my_temp_schema()";
        let probes = PROBES.iter().chain([&functions]);
        probes.map(|probe| twins.run(probe)).collect::<Vec<_>>()
    };
    for change in [
        "GRANT SELECT ON kept TO PUBLIC",
        "ALTER TYPE pg_temp.class ADD VALUE 'first'",
        "CREATE OR REPLACE FUNCTION pg_temp.f() RETURNS int RETURN 2",
        "ALTER FUNCTION pg_temp.f RENAME TO g",
        "CREATE INDEX ON kept (id)",
        "DELETE FROM kept",
        "INSERT INTO kept VALUES (2)",
        "TRUNCATE kept",
        "DROP TABLE kept",
        "ALTER TABLE staged ADD b int",
        "CREATE TEMP TABLE more (id int)",
        "CREATE TEMP VIEW v AS SELECT 1",
        "LISTEN x",
        "DECLARE c CURSOR WITH HOLD FOR TABLE seat",
    ] {
        let before = state(&mut twins);
        twins.run(&format!("BEGIN; {SALE}; {change}; COMMIT; TABLE seat"));
        assert_ne!(state(&mut twins), before, "no probe shows {change}");
    }
}

#[test]
fn a_temporary_object_never_outlives_what_it_depends_on() {
    let group = Group::start(3);
    group.wait_until_acquainted();
    group.run(SCHEMA);
    // The watcher must not wait for the appliers that are stopped.
    let (ann, root) = (group.synchronized(1), group.operator(1).with_local_ids());
    ann.fails("CREATE TYPE class AS ENUM (); CREATE TEMP TABLE t (c class)", "0A000");

    let waiting = "SELECT pid FROM pg_stat_activity
                   WHERE state = 'active' AND xact_start IS NULL AND wait_event = 'Extension'";
    let fares = "BEGIN; CREATE TEMP TABLE t AS SELECT ARRAY[ROW(1)::fare]";
    for (temporary, change) in [
        (fares, "ALTER TYPE fare ALTER ATTRIBUTE pence TYPE text"),
        (fares, "DROP TYPE fare"),
        (
            "CREATE TEMP VIEW v AS SELECT noise(1); COMMIT; BEGIN; CREATE TEMP TABLE t ()",
            "DROP FUNCTION noise CASCADE",
        ),
    ] {
        let ann = group.synchronized(1);
        ann.run(&format!("{temporary}; {SALE}"));
        let appliers = Stopped::appliers(&group, &[1]);
        let commit = ann.send("COMMIT");
        wait_until("it waits for its verdict", || root.run(waiting).len() == 1);
        let backend = Stopped::new([root.number(waiting)]);
        drop(appliers);
        group.synchronized(1).run(change);
        drop(backend);
        assert_eq!(commit.wait().unwrap_err().code, "08007");
        wait_until("its files are gone", || root.number(STRAYS) == 0);
    }
    assert_eq!(ann.run("SELECT sales FROM seat"), ["3"]);
    group.assert_identical();
}

#[test]
fn a_loss_passes_over_what_a_crash_left_in_the_temporary_schema() {
    let group = Group::start(1);
    group.run(SCHEMA);
    let create = "CREATE TEMP TABLE t AS SELECT 1";
    let crashed: Vec<_> = (0..5).map(|_| group.session(1)).collect();
    crashed.iter().for_each(|session| drop(session.run(create)));
    // It has PostgreSQL flush those tables' rows in the catalogs.
    group.superuser(1).run("CHECKPOINT");
    group.kill(1);
    group.restart(1);
    group.wait_online(&[1]);
    let sessions: Vec<_> = (0..5).map(|_| group.session(1)).collect();
    for (id, session) in (2..).zip(&sessions) {
        session.run(&format!("BEGIN; {create}; INSERT INTO seat VALUES ({id})"));
    }
    for session in &sessions {
        let name = session.value("SELECT interlock.transaction_id()");
        group.run(&format!("SELECT interlock.outcome('{name}')"));
        session.fails("COMMIT", "40001");
        session.run(&format!("{create}; {SALE}; TABLE t"));
    }
}

#[test]
fn a_temporary_row_cannot_keep_the_oid_of_a_permanent_object_of_the_same_transaction() {
    let group = Group::start(1);
    let ann = group.session(1);
    ann.run("CREATE TABLE train (); CREATE TYPE pair AS (n int, what regproc)");
    ann.run("CREATE TEMP TABLE note (what regclass, id oid, types regtype[], pair pair)");
    let create = "CREATE TABLE fare (); CREATE FUNCTION price() RETURNS int RETURN 1";
    for store in [
        "INSERT INTO note (what) VALUES ('fare')",
        "INSERT INTO note (id) VALUES ('fare'::regclass)",
        "INSERT INTO note (types) VALUES ('{int, NULL, fare}')",
        "INSERT INTO note (pair) VALUES ('(1,price)')",
        "CREATE TEMP TABLE tables AS SELECT oid FROM pg_class",
    ] {
        ann.run(&format!("BEGIN; {create}; {store}"));
        ann.fails("COMMIT", "0A000");
        assert_eq!(ann.number("SELECT count(*) FROM pg_class WHERE relname = 'fare'"), 0);
    }

    // Older objects and temporary ones keep their OIDs, and rows that are gone do not count.
    ann.run(&format!(
        "BEGIN; {create}; CREATE TEMP TABLE draft ();
         CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT 'fare'::regclass;
         INSERT INTO note VALUES ('fare'), ('train'), ('draft');
         DELETE FROM note WHERE what = 'fare'::regclass; COMMIT"
    ));
    ann.run("INSERT INTO note VALUES ('fare')");
    assert_eq!(ann.run("SELECT what::text FROM note ORDER BY 1"), ["draft", "fare", "train"]);
}

#[test]
fn a_temporary_row_may_name_what_its_transaction_has_only_replaced() {
    let group = Group::start(1);
    let ann = group.session(1);
    let define = "CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';
        CREATE OR REPLACE VIEW fares AS TABLE fare;
        CREATE OR REPLACE TRIGGER t BEFORE INSERT ON fare EXECUTE FUNCTION f()";
    let oids = "SELECT 'f'::regproc::oid UNION SELECT oid FROM pg_trigger WHERE tgname = 't'
        UNION SELECT oid FROM pg_rewrite WHERE ev_class = 'fares'::regclass ORDER BY 1";
    ann.run("CREATE TABLE fare ()");
    ann.run(&format!("BEGIN; {define}; {define}; CREATE TEMP TABLE note AS {oids}"));
    ann.fails("COMMIT", "0A000");

    ann.run(define);
    ann.run(&format!("BEGIN; {define}; CREATE TEMP TABLE note AS {oids}; COMMIT"));
    assert_eq!(ann.run("TABLE note ORDER BY 1"), ann.run(oids));
}

#[test]
fn a_temporary_row_cannot_keep_a_privilege_of_a_role_of_the_same_transaction() {
    let group = Group::start(1);
    let ann = group.superuser(1);
    ann.run("BEGIN; CREATE ROLE clerk; CREATE TEMP TABLE note AS SELECT '{=r/clerk}'::aclitem[]");
    ann.fails("COMMIT", "0A000");
}

#[test]
fn a_temporary_object_may_use_a_permanent_one_that_its_transaction_has_altered() {
    let group = Group::start(2);
    let owner = group.session(1);
    owner.run(
        "CREATE TYPE kind AS ENUM ('first'); CREATE DOMAIN price int;
         CREATE FUNCTION fare() RETURNS int RETURN 1",
    );
    owner.run(
        "BEGIN; ALTER TYPE kind RENAME TO class; ALTER DOMAIN price SET NOT NULL;
         CREATE OR REPLACE FUNCTION fare() RETURNS int RETURN 2;
         CREATE TEMP TABLE cart (class class, price price DEFAULT fare());
         CREATE TEMP VIEW total AS SELECT sum(price + fare()) FROM cart;
         INSERT INTO cart VALUES ('first')",
    );
    owner.run("COMMIT");
    owner.run("INSERT INTO cart VALUES ('first')");
    owner.fails("INSERT INTO cart VALUES ('first', NULL)", "23502");
    assert_eq!(owner.run("SELECT class FROM cart"), ["first", "first"]);
    assert_eq!(owner.number("TABLE total"), 8);
    assert_eq!(group.synchronized(2).number("SELECT fare()"), 2);

    // Whatever it does to a new one afterwards, that gets another OID.
    owner.run(
        "BEGIN; CREATE FUNCTION fee() RETURNS int RETURN 1;
         CREATE OR REPLACE FUNCTION fee() RETURNS int RETURN 2; CREATE TEMP VIEW fees AS SELECT fee()",
    );
    owner.fails("COMMIT", "0A000");
    group.assert_identical();
}
