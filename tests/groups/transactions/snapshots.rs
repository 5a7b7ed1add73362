//! A snapshot is never older than its barrier or its locks, and never moves under what has used it.

use interlock_tests::requests::*;
use interlock_tests::{
    Group, Mode, Plain, Raw, Session, force_parallel_mode, postgres_major, wait_until,
};
use interlock_wire::frontend::NO_VALUES;

use super::plain_locks::UNSEEN;
use super::row_locks::blocked;

const COUNT: &str = "SELECT count(*) FROM booking";

/// A member that is slowed down stays in service.
pub const PATIENT: &str = "replication.staleness_max_ms=60000";

pub fn set_locking(group: &Group, value: &str) {
    group.run(&format!("ALTER DATABASE interlock SET interlock.locking = {value}"));
}

/// Commits through member 1, and waits until member 2 shows it.
fn commit(group: &Group, sql: &str) {
    group.synchronized(1).run(sql);
    group.synchronized(2).run("SELECT");
}

/// Member 2 applies slowly, so it is a little behind after each sale of five seats.
fn with_a_slow_member() -> (Group, impl FnMut() -> i64) {
    let group = Group::start_with(3, &[PATIENT]);
    group.run("CREATE TABLE booking (seat int)");
    group.slow(2, 10);
    let (seller, mut sold) = (group.session(1), 0);
    let sell = move || {
        (0..5).for_each(|_| drop(seller.run("INSERT INTO booking VALUES (1)")));
        sold += 5;
        sold
    };
    (group, sell)
}

fn synchronized(group: &Group) -> Raw {
    let mut client = Raw::connect(&group.url(2));
    client.query("SET interlock.consistency = synchronized");
    client
}

fn prepare(client: &mut Raw, name: &str, sql: &str) {
    client.send(&[parse(name, sql), Flush]);
    assert_eq!(client.replies_through("1"), "1");
}

#[test]
fn preparing_a_statement_does_not_fix_the_snapshot() {
    let (group, mut sell) = with_a_slow_member();
    for begin in ["", "BEGIN"] {
        let mut reader = synchronized(&group);
        reader.query(begin);
        prepare(&mut reader, "count", COUNT);
        let sold = sell();
        reader.send(&[bind("count"), EXECUTE, Sync]);
        assert!(reader.replies_through("Z").starts_with(&format!("2, D:{sold},")), "{begin}");
    }
}

#[test]
fn a_statement_that_is_bound_early_has_its_barrier_when_it_runs() {
    let (group, mut sell) = with_a_slow_member();
    let mut client = synchronized(&group);
    client.query("BEGIN; SELECT");
    let ending = Request::Bind { portal: b"end", statement: b"commit", values: NO_VALUES };
    client.send(&[parse("commit", "COMMIT"), ending, Sync]);
    client.replies_through("Z");
    let sold = sell();
    let end = Request::Execute { portal: b"end", rows_max: 0 };
    client.send(&[end, parse("", COUNT), bind(""), EXECUTE, Sync]);
    assert!(client.replies_through("Z").contains(&format!("D:{sold},")));

    client.send(&[parse("", "DELETE FROM booking"), bind(""), Flush]);
    client.replies_through("2");
    let sold = sell();
    client.send(&[EXECUTE, Sync]);
    assert_eq!(client.replies_through("Z"), format!("C:DELETE {sold}, Z:I"));
}

#[test]
fn a_read_after_set_local_sees_what_was_acknowledged_after_the_set() {
    let (group, mut sell) = with_a_slow_member();
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        let reader = group.session(2);
        for level in ["auto", "local"] {
            reader.run(&format!("SET interlock.consistency = {level}; SELECT"));
            reader.run("BEGIN; SET LOCAL interlock.consistency = synchronized");
            let sold = sell();
            assert_eq!(reader.number(COUNT), sold, "{level}, with locking {locking}");
            reader.run("COMMIT");
        }
    }
}

#[test]
fn a_report_under_a_lock_is_current() {
    let (group, mut sell) = with_a_slow_member();
    let reader = group.session(2);
    reader.run("SELECT");
    let sold = sell();
    assert_eq!(
        reader.number(&format!("BEGIN READ ONLY; LOCK booking IN SHARE MODE; {COUNT}")),
        sold
    );
    reader.run("ROLLBACK");

    group.slow(2, 0);
    commit(&group, "CREATE TABLE office (id int PRIMARY KEY); INSERT INTO office VALUES (1)");
    for lock in [
        "LOCK office IN EXCLUSIVE MODE",
        "SELECT pg_advisory_xact_lock(1)",
        "TABLE office FOR UPDATE",
    ] {
        let before = reader.number(&format!("BEGIN; {COUNT}"));
        commit(&group, &format!("BEGIN; {lock}; INSERT INTO booking VALUES (1); COMMIT"));
        reader.run(lock);
        assert_eq!(reader.number(COUNT), before + 1, "{lock}");
        reader.run("ROLLBACK");
    }
}

#[test]
fn a_table_lock_in_a_function_leaves_its_callers_snapshot_alone() {
    let group = Group::start(3);
    set_locking(&group, "on");
    group.run(
        "CREATE TABLE invoice ();
         CREATE TABLE account (id int PRIMARY KEY, balance int DEFAULT 0, note char(500) DEFAULT '');
         INSERT INTO account SELECT generate_series(1, 100);
         CREATE FUNCTION invoices() RETURNS bigint STABLE LANGUAGE plpgsql
         AS 'BEGIN RETURN (SELECT count(*) FROM invoice); END';
         CREATE FUNCTION interest(account int) RETURNS int LANGUAGE plpgsql AS 'BEGIN
            IF account = 50 THEN
                PERFORM pg_advisory_xact_lock_shared(1);
                LOCK invoice IN EXCLUSIVE MODE;
            END IF;
            RETURN 1; END'",
    );
    let (clerk, other) = (group.session(1), group.session(2));
    clerk.run("SET interlock.retries = 0");
    other.run("SELECT pg_advisory_lock(1)");
    let credit = "UPDATE account SET balance = balance + interest(id) + invoices()";
    let crediting = blocked(&group, &clerk, credit);
    other.run("UPDATE account SET note = 'moved house' WHERE id = 99");
    other.run("SELECT pg_advisory_unlock(1)");
    crediting.wait().unwrap();
    assert_eq!(clerk.value("SELECT min(balance), max(balance) FROM account"), "1|1");
}

const SCHEMAS: &str = "
    DROP SCHEMA IF EXISTS live, next, old CASCADE; DROP TYPE IF EXISTS state;
    CREATE SCHEMA live; CREATE SCHEMA next; CREATE TYPE state AS ENUM ('paid', 'void');
    CREATE TABLE live.booking (id int PRIMARY KEY, state state);
    CREATE TABLE next.booking (id bigint PRIMARY KEY, state text);
    CREATE TABLE live.payment (booking int REFERENCES live.booking);
    CREATE TABLE next.payment (booking int)";
const COPY: &str =
    "LOCK live.booking IN EXCLUSIVE MODE; INSERT INTO next.booking TABLE live.booking";
const SWAP: &str = "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live";
const SALE: &str = "INSERT INTO live.booking VALUES (2, 'paid')";

#[test]
fn a_table_is_claimed_from_its_first_use_whatever_is_redefined_later() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.allow_lost_table_locks();
    let rename = "ALTER TYPE state RENAME VALUE 'void' TO 'canceled'";
    for (change, schema) in [(SWAP, "old"), (rename, "live")] {
        commit(&group, SCHEMAS);
        let clerk = group.synchronized(2);
        clerk.run(&format!("BEGIN; {UNSEEN}; {SALE}"));
        commit(&group, &format!("BEGIN; {COPY}; {change}; COMMIT"));
        clerk.fails(&format!("INSERT INTO {schema}.payment VALUES (2); COMMIT"), "40001");
    }
}

/// Relations whose OIDs differ by a multiple of 65,536 share their record of when they last changed.
#[test]
fn a_change_to_a_table_that_is_mistaken_for_another_hides_no_lock_on_that() {
    let group = Group::in_mode(Mode::Optimistic, 2);
    group.allow_lost_table_locks();
    commit(&group, "CREATE TABLE booking (seat int); CREATE TABLE payment (seat int)");
    let admin = group.superuser(2);
    let oid = |table: &str| admin.number(&format!("SELECT '{table}'::regclass::oid"));
    let (draw, last) = ("pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')", oid("booking") - 1);
    let skip = format!("WHILE ({draw}::bigint - {last}) % 65536 <> 0 LOOP END LOOP");
    wait_until("nothing else has taken the OID", || {
        admin.run(&format!("DO $$ BEGIN {skip}; END $$"));
        commit(&group, "DROP TABLE IF EXISTS twin; CREATE TABLE twin ()");
        (oid("twin") - oid("booking")) % 65536 == 0
    });
    let clerk = group.synchronized(2);
    clerk.run(&format!("BEGIN; {UNSEEN}; TABLE payment; TABLE booking"));
    commit(&group, "INSERT INTO payment VALUES (1)");
    clerk.run("INSERT INTO booking VALUES (1)");
    let audit = "LOCK booking IN SHARE MODE; TABLE booking; ALTER TABLE twin ADD n int";
    commit(&group, &format!("BEGIN; {audit}; COMMIT"));
    clerk.fails("INSERT INTO booking VALUES (2); COMMIT", "40001");
}

#[test]
fn a_sale_that_was_parsed_before_a_swap_of_schemas_does_not_go_to_the_old_table() {
    let group = Group::start(3);
    group.lose_table_locks();
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        commit(&group, SCHEMAS);
        let mut clerk = synchronized(&group);
        clerk.send(&[parse("", SALE), bind(""), Flush]);
        clerk.replies_through("2");
        commit(&group, &format!("BEGIN; {COPY}; {SWAP}; COMMIT"));
        clerk.send(&[EXECUTE, Sync]);
        let replies = clerk.replies_through("Z");
        assert!(group.run("TABLE old.booking").is_empty(), "{replies}, with locking {locking}");
        // What begins afterwards does not lose, though it changes a schema itself.
        let migration = group.synchronized(1);
        migration.run("SET interlock.retries = 0");
        migration.run("ALTER SCHEMA live RENAME TO next");
        migration.run("GRANT USAGE ON SCHEMA next TO PUBLIC; INSERT INTO next.booking VALUES (3)");
    }
}

#[test]
fn a_sale_does_not_lose_to_a_swap_of_schemas_that_came_before_it() {
    let group = Group::start(3);
    commit(&group, SCHEMAS);
    let clerk = group.synchronized(2);
    // This keeps her backend, which is idle during the swap.
    clerk.run("PREPARE keep AS SELECT");
    commit(&group, SWAP);
    clerk.run(&format!("BEGIN; {SALE}"));
    commit(&group, "CREATE SCHEMA unrelated");
    clerk.run("COMMIT");
}

#[test]
fn a_snapshot_does_not_move_past_a_setval_of_a_sequence_that_it_has_drawn_from() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.allow_lost_table_locks();
    group.run("CREATE TABLE train (id int PRIMARY KEY); INSERT INTO train VALUES (1)");
    group.run("CREATE TABLE ticket (number serial); INSERT INTO ticket DEFAULT VALUES");
    let clerk = group.synchronized(2);
    let reset = "LOCK ticket IN EXCLUSIVE MODE; SELECT setval('ticket_number_seq', max(number)) FROM ticket";
    for lock in ["TABLE train FOR UPDATE", "SELECT pg_advisory_xact_lock(1)"] {
        clerk.run(&format!("BEGIN; {UNSEEN}; INSERT INTO ticket DEFAULT VALUES"));
        commit(&group, &format!("BEGIN; {reset}; COMMIT"));
        clerk.fails(&format!("{lock}; COMMIT"), "40001");
        clerk.run("ROLLBACK");
    }
}

#[test]
fn a_lock_that_leaves_no_change_behind_is_claimed_all_the_same() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.lose_table_locks();
    group.run(
        "CREATE TABLE line (id int PRIMARY KEY, code text UNIQUE, is_open bool);
         CREATE TABLE booking (id int PRIMARY KEY, code text REFERENCES line (code));
         INSERT INTO line VALUES (1, 'north', true)",
    );
    let clerk = group.synchronized(2);
    for his in [
        "UPDATE line SET code = 'spare'; UPDATE line SET code = 'north'",
        "REINDEX TABLE booking",
        "REINDEX INDEX booking_pkey",
    ] {
        clerk.run("BEGIN; INSERT INTO booking VALUES (1, 'north')");
        commit(&group, &format!("BEGIN; {his}; UPDATE line SET is_open = false; COMMIT"));
        assert_eq!(clerk.try_run("COMMIT").map_err(|it| it.code), Err("40001".into()), "{his}");
    }
    // `ANALYZE` waits for this lock, so its claim shows only in one that comes after it.
    for (his, code) in [("ANALYZE booking", Some("40001")), ("", None)] {
        clerk.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO booking VALUES (1, 'north')");
        commit(&group, &format!("BEGIN; {his}; UPDATE line SET is_open = false; COMMIT"));
        clerk.run("LOCK booking IN SHARE UPDATE EXCLUSIVE MODE");
        assert_eq!(clerk.try_run("COMMIT").err().map(|it| it.code).as_deref(), code, "{his}");
    }
    // One that changes nothing else is not handed off, which would undo it.
    let file = || clerk.value("SELECT pg_relation_filenode('booking_pkey')");
    let before = file();
    clerk.run("BEGIN; REINDEX TABLE booking; COMMIT");
    assert_ne!(file(), before);
}

#[test]
fn a_reset_does_not_change_the_level_of_a_running_transaction() {
    let group = Group::start(3);
    set_locking(&group, "on");
    let ann = group.session(1);
    let level = |session: &Session| session.value("SHOW transaction_isolation");
    for reset in [
        "RESET transaction_isolation",
        "SET transaction_isolation TO DEFAULT",
        "SELECT set_config('transaction_isolation', NULL, true)",
    ] {
        if postgres_major() >= 16 {
            ann.fails(reset, "0A000");
            continue;
        }
        ann.run(&format!("BEGIN; SELECT; SAVEPOINT s; {reset}"));
        assert_eq!(level(&ann), "read committed");
        ann.run("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT; SAVEPOINT s");
        ann.fails(reset, "25001");
        ann.run("ROLLBACK TO s");
        assert_eq!(level(&ann), "repeatable read");
        ann.run("ROLLBACK");
    }
}

#[test]
fn a_transaction_keeps_the_level_that_it_began_with_or_was_chained_at() {
    const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    const DEFAULT: &str = "SET default_transaction_isolation = 'repeatable read'";
    const WRITE: &str = "INSERT INTO sale VALUES (NULL)";
    const CHAIN: &str = "COMMIT AND CHAIN";
    const LATE: &str = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ";
    const PROCEDURE: &str = "DO $$ BEGIN
        COMMIT; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
        INSERT INTO sale VALUES (NULL); COMMIT AND CHAIN; ROLLBACK AND CHAIN;
        ASSERT current_setting('transaction_isolation') = 'repeatable read';
    END $$";
    let (repeatable, committed) = ("repeatable read", "read committed");
    let cases: [(&[&str], _); 14] = [
        (&[PROCEDURE], committed),
        (&["BEGIN", "SELECT", DEFAULT], committed),
        (&[DEFAULT, "BEGIN", "SELECT", "RESET ALL"], repeatable),
        (&["BEGIN", DEFAULT, CHAIN], committed),
        (&["BEGIN", "SELECT", "SAVEPOINT s", LATE, "ROLLBACK TO s"], committed),
        (&[BEGIN, CHAIN], repeatable),
        (&[BEGIN, "SELECT", CHAIN, "SELECT", "ROLLBACK AND CHAIN"], repeatable),
        (&[BEGIN, WRITE, CHAIN], repeatable),
        (&[BEGIN, WRITE, CHAIN, "SELECT 1 / 0", "ROLLBACK AND CHAIN"], repeatable),
        (&[BEGIN, "SAVEPOINT s", "SELECT 1 / 0", CHAIN], repeatable),
        (&[BEGIN, "SELECT 1 / 0", CHAIN], committed),
        (&[BEGIN, WRITE, "CREATE TEMP TABLE basket ()", CHAIN], repeatable),
        (&[BEGIN, WRITE, CHAIN, "COMMIT"], committed),
        (&[BEGIN, "INSERT INTO sale VALUES (2), (2)", CHAIN], committed),
    ];
    let group = Group::start_with(1, &["clients.loops=1"]);
    let plain = Plain::start();
    let schema = "CREATE TABLE sale (seat int UNIQUE INITIALLY DEFERRED)";
    group.run(schema);
    Raw::connect(&plain.url).query(schema);
    let play = |url: &str, statements: &[&str]| {
        let default = [("default_transaction_isolation", committed)];
        let mut client = Raw::try_connect(url, &default).unwrap();
        let all = statements.iter().chain(&["SHOW transaction_isolation", "ROLLBACK"]);
        all.map(|sql| client.query(sql)).collect::<Vec<_>>().join("; ")
    };
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        for (statements, level) in cases {
            let expected = play(&plain.url, statements);
            assert!(expected.contains(level), "{statements:?}: {expected}");
            assert_eq!(play(&group.url(1), statements), expected, "{locking}: {statements:?}");
        }
    }
}

/// The kinds of scan, each with the settings that force it and a condition that it can serve.
const SCANS: [(&str, &str, &str); 5] = [
    ("Bitmap Heap", "bitmapscan", "id = 1"),
    ("Bitmap Heap", "bitmapscan", "code = 1"),
    ("Index", "indexscan", "id = 1"),
    ("Seq", "seqscan", "id = 1"),
    ("Tid Range", "tidscan", "ctid > '(0,0)' AND id + 0 = 1"),
];

/// Bob's statement is built, and then waits for Ann, who moves his row to a page that was not there.
fn assert_finds_a_row_on_a_new_page(locking: &str, statements: &[&str]) {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, code int, n int DEFAULT 0, pad char(1500) DEFAULT '');
         ALTER TABLE seat ALTER pad SET STORAGE PLAIN; CREATE INDEX ON seat USING brin (code)",
    );
    set_locking(&group, locking);
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    bob.run("SET interlock.retries = 0; SET interlock.local_ids = on");
    for ((scan, setting, condition), statement) in
        SCANS.iter().flat_map(|scan| statements.iter().map(move |it| (scan, it)))
    {
        ann.run("TRUNCATE seat; INSERT INTO seat VALUES (1, 1)");
        for kind in ["bitmapscan", "indexscan", "seqscan", "tidscan"] {
            bob.run(&format!("SET enable_{kind} = {}", kind == *setting));
        }
        let statement = statement.replace('?', condition);
        let plan = bob.run(&format!("EXPLAIN {statement}")).concat();
        assert!(plan.contains(&format!("{scan} Scan")), "{plan}");

        ann.run("BEGIN; LOCK seat IN EXCLUSIVE MODE");
        let waiting = blocked(&group, &bob, &statement);
        ann.run("INSERT INTO seat SELECT generate_series(2, 20), 2");
        ann.run("UPDATE seat SET n = 7 WHERE id = 1; COMMIT");
        assert_eq!(waiting.wait().unwrap(), ["7"], "{plan}");
    }
}

#[test]
fn a_query_that_has_waited_for_a_table_finds_a_row_on_a_new_page() {
    assert_finds_a_row_on_a_new_page("off", &["SELECT n FROM seat WHERE ? FOR UPDATE"]);
}

#[test]
fn with_locking_on_a_write_that_has_waited_for_a_table_finds_a_row_on_a_new_page() {
    let update = "UPDATE seat SET pad = 'sold' WHERE ? RETURNING n";
    assert_finds_a_row_on_a_new_page("on", &[update, "DELETE FROM seat WHERE ? RETURNING n"]);
}

#[test]
fn a_sale_holds_the_tables_that_it_only_passes_through() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.allow_lost_table_locks();
    group.run(
        "CREATE TABLE shelf (seat int); CREATE TABLE ruled (seat int);
         CREATE RULE shelve AS ON INSERT TO ruled DO INSTEAD INSERT INTO shelf VALUES (new.seat);
         CREATE TABLE parted (seat int) PARTITION BY LIST (seat);
         CREATE TABLE middle PARTITION OF parted DEFAULT PARTITION BY LIST (seat);
         CREATE TABLE leaf PARTITION OF middle DEFAULT",
    );
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        let clerk = group.synchronized(2);
        for (sale, table) in [
            ("INSERT INTO ruled VALUES (1)", "ruled"),
            ("INSERT INTO parted VALUES (1)", "middle"),
            ("SELECT FROM ruled WHERE false; INSERT INTO shelf VALUES (1)", "ruled"),
        ] {
            // With locking on, `LOCK TABLE` would wait for these.
            if locking == "on" && sale.starts_with("INSERT") {
                continue;
            }
            clerk.run(&format!("BEGIN; {UNSEEN}; {sale}"));
            commit(&group, &format!("BEGIN; LOCK ONLY {table}; TABLE shelf; TABLE leaf; COMMIT"));
            let outcome = clerk.try_run("COMMIT").map_err(|it| it.code);
            assert_eq!(outcome, Err("40001".into()), "{sale}, with locking {locking}");
        }
    }
}

#[test]
fn a_sale_that_was_planned_before_a_migration_does_not_run_after_it() {
    let group = Group::start(3);
    set_locking(&group, "on");
    let lock = "BEGIN; LOCK public.booking IN EXCLUSIVE MODE";
    let fare = "FUNCTION fare() RETURNS int IMMUTABLE LANGUAGE plpgsql AS";
    for change in [
        "ALTER DOMAIN zone SET DEFAULT 2".to_owned(),
        format!("CREATE OR REPLACE {fare} 'BEGIN RETURN 2; END'"),
        "CREATE TABLE next.booking (LIKE public.booking INCLUDING ALL)".to_owned(),
    ] {
        commit(
            &group,
            &format!(
                "DROP SCHEMA IF EXISTS next CASCADE; DROP TABLE IF EXISTS booking;
                 DROP DOMAIN IF EXISTS zone; CREATE SCHEMA next; CREATE DOMAIN zone int DEFAULT 1;
                 CREATE OR REPLACE {fare} 'BEGIN RETURN 1; END';
                 CREATE TABLE booking (seat int, zone zone, fare int DEFAULT fare())"
            ),
        );
        let (migration, clerk) = (group.synchronized(1), group.synchronized(2));
        clerk.run("SET search_path = next, public");
        migration.run(lock);
        let sale = blocked(&group, &clerk, "INSERT INTO booking (seat) VALUES (1)");
        migration.run(&format!("{change}; COMMIT"));
        sale.wait().unwrap();
        clerk.run("INSERT INTO booking (seat) VALUES (1)");
        let kinds = "SELECT count(*), count(DISTINCT (zone, fare)) FROM booking";
        assert_eq!(clerk.value(kinds), "2|1", "{change}");
    }
}

#[test]
fn a_migration_does_not_lose_to_a_sale_from_before_its_lock() {
    let group = Group::start(3);
    set_locking(&group, "on");
    commit(&group, SCHEMAS);
    let migration = group.synchronized(2);
    migration.run("BEGIN; SELECT");
    commit(&group, SALE);
    migration.run(&format!("{COPY}; {SWAP}; COMMIT"));
    assert_eq!(migration.number("SELECT id FROM live.booking"), 2);
}

const SPLIT: &str = "CREATE TABLE recent () INHERITS (booking);
    WITH moved AS (DELETE FROM booking RETURNING *) INSERT INTO recent TABLE moved";

#[test]
fn a_statement_that_has_waited_for_a_migration_goes_by_its_result() {
    let group = Group::start(3);
    set_locking(&group, "on");
    commit(&group, "CREATE TABLE booking (seat int); INSERT INTO booking VALUES (1)");
    let (migration, clerk) = (group.synchronized(1), group.synchronized(2));
    let after = |change: &str| {
        migration.run("BEGIN; LOCK booking IN EXCLUSIVE MODE");
        let update = blocked(&group, &clerk, "UPDATE booking SET seat = seat + 1 RETURNING seat");
        migration.run(&format!("{change}; COMMIT"));
        update.wait().map_err(|it| it.code)
    };
    assert_eq!(after(SPLIT).unwrap(), ["2"]);
    assert_eq!(after("REVOKE UPDATE ON booking FROM CURRENT_USER"), Err("42501".into()));
}

#[test]
fn an_update_that_was_planned_during_a_migration_finds_its_row() {
    let group = Group::start(3);
    commit(
        &group,
        "CREATE TABLE booking (seat int); INSERT INTO booking VALUES (1); CREATE TABLE news ();
         CREATE FUNCTION first_seat() RETURNS int STABLE LANGUAGE plpgsql
         AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); PERFORM FROM news; RETURN 1; END'",
    );
    let (migration, clerk) = (group.synchronized(1), group.synchronized(2));
    migration.run("BEGIN; SELECT pg_advisory_xact_lock(1); LOCK booking IN EXCLUSIVE MODE");
    // The planner calls it for an estimate, when it has listed the table's children.
    let sql = "UPDATE booking SET seat = 2 WHERE seat = first_seat() RETURNING seat";
    let update = blocked(&group, &clerk, sql);
    migration.run(&format!("{SPLIT}; COMMIT"));
    assert_eq!(update.wait().unwrap(), ["2"]);
}

#[test]
fn a_sale_holds_the_tables_that_it_has_only_parsed_or_planned_against() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.run(
        "CREATE TABLE pending (seat int); CREATE TABLE booking (seat int);
         CREATE RULE closed AS ON INSERT TO booking DO INSTEAD NOTHING;
         CREATE VIEW sold AS TABLE booking",
    );
    const KEEP: &str = "INSERT INTO pending VALUES (1)";
    const LOCKED: &str = "BEGIN; LOCK booking; DELETE FROM pending WHERE seat < 0; COMMIT";
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        let outcome = |before: &str, sale: &str| {
            let clerk = group.synchronized(2);
            clerk.run(before);
            // The sale's own statement is to be the first that takes a snapshot.
            clerk.run("SELECT");
            clerk.run(&format!("BEGIN; SET LOCAL interlock.consistency = local; {sale}"));
            commit(&group, LOCKED);
            clerk.try_run("COMMIT").map(drop).map_err(|it| it.code)
        };
        for lock in [
            "INSERT INTO booking VALUES (1)",
            "EXPLAIN TABLE sold",
            "PREPARE look AS TABLE sold",
            "PREPARE look AS SELECT (SELECT 1 FROM booking)",
            "CREATE TEMP TABLE draft (LIKE booking) ON COMMIT DROP",
            "CREATE TEMP TABLE draft ON COMMIT DROP AS TABLE booking WITH NO DATA",
            "WITH unused AS (TABLE sold) SELECT",
            "SELECT pg_get_viewdef('sold')",
        ] {
            for sale in [format!("{lock}; {KEEP}"), format!("{KEEP}; {lock}")] {
                assert_eq!(outcome("SELECT", &sale), Err("40001".into()), "{sale}, {locking}");
            }
        }
        let prepare = format!("PREPARE keep AS WITH unused AS (TABLE booking) {KEEP}");
        assert_eq!(outcome(&prepare, "EXECUTE keep"), Err("40001".into()), "{locking}");
        let released = format!("SAVEPOINT s; EXPLAIN TABLE sold; ROLLBACK TO s; {KEEP}");
        assert_eq!(outcome("SELECT", &released), Ok(()), "{locking}");
        // Nor does the lock wait for such a sale if that is not hidden from it.
        let clerk = group.synchronized(2);
        clerk.run(&format!("BEGIN; {released}"));
        commit(&group, &format!("SET lock_timeout = '100s'; {LOCKED}"));
        clerk.run("COMMIT");
    }
}

/// A backend that lacks a statement parses it, which claims its tables. A temporary table keeps the
/// clerk on the one that has them all.
fn clerk_with_cached_statements(group: &Group, statements: &[&str]) -> Raw {
    let mut clerk = synchronized(group);
    clerk.query("CREATE TEMP TABLE own ()");
    for sql in statements {
        assert_eq!(clerk.exchange(&[parse(sql, sql), bind(sql), Sync]), "1, 2, Z:I", "{sql}");
    }
    clerk
}

#[test]
fn a_sale_holds_the_tables_that_it_has_locked_without_running_a_statement() {
    let group = Group::start(3);
    group.lose_table_locks();
    let many: Vec<_> = (0..20).map(|it| format!("other_{it}")).collect();
    many.iter().for_each(|it| drop(group.run(&format!("CREATE TABLE {it} ()"))));
    group.run(
        "CREATE TABLE pending (seat int);
         CREATE TABLE trip (seat int) PARTITION BY LIST (seat);
         CREATE TABLE booking PARTITION OF trip FOR VALUES IN (1);
         CREATE VIEW sold AS TABLE booking; CREATE SEQUENCE seats",
    );
    const KEEP: &str = "INSERT INTO pending VALUES (1)";
    // That takes more locks than a backend has fast-path slots.
    let crowded = format!("SELECT FROM {}; {KEEP}", many.join(", "));
    let statements = [
        "INSERT INTO booking VALUES (1)",
        "INSERT INTO sold VALUES (1) RETURNING seat",
        "DELETE FROM trip",
        "WITH gone AS (DELETE FROM booking) SELECT",
        "INSERT INTO pending TABLE booking",
        "EXPLAIN TABLE booking",
    ];
    let mut locks: Vec<_> = statements.iter().map(|it| vec![bind(it), Sync]).collect();
    locks.push(vec![describe(statements[1]), Sync]);
    locks.push(vec![query("SELECT pg_partition_tree('trip')")]);
    locks.push(vec![query("SELECT pg_get_viewdef('sold')")]);
    locks.push(vec![query("EXPLAIN TABLE sold")]);
    locks.push(vec![query("ALTER SEQUENCE seats OWNED BY booking.seat")]);
    let mut passed = Vec::new();
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        let mut clerk = clerk_with_cached_statements(&group, &statements);
        for lock in &locks {
            let sales = [(KEEP, "", ""), ("", KEEP, ""), ("", "", KEEP), (KEEP, "", KEEP)];
            for (first, second, last) in sales.into_iter().chain([(&*crowded, "", "")]) {
                let sale = format!("{first} | {lock:?} | {second} | {last}, {locking}");
                clerk.query(&format!("BEGIN; {first}"));
                assert!(!clerk.exchange(lock).contains("E:"), "{sale}");
                clerk.query(second);
                commit(&group, "BEGIN; LOCK booking; DELETE FROM pending WHERE seat < 0; COMMIT");
                let replies = clerk.query(last) + &clerk.query("COMMIT");
                passed.extend((!replies.contains("E:40001")).then_some(sale));
            }
        }
    }
    assert!(passed.is_empty(), "{passed:#?}");
}

#[test]
fn a_later_explain_does_not_take_an_older_lock_for_its_own() {
    let group = Group::start(3);
    group.allow_lost_table_locks();
    group
        .run("CREATE TABLE booking (); CREATE VIEW sold AS TABLE booking; CREATE TABLE pending ()");
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        let mut clerk = synchronized(&group);
        clerk.query(&format!("BEGIN; {UNSEEN}"));
        clerk.query(
            "TABLE pending; SELECT pg_get_viewdef('sold'); INSERT INTO pending DEFAULT VALUES",
        );
        commit(&group, "BEGIN; LOCK booking; DELETE FROM pending WHERE random() < 0; COMMIT");
        let replies = clerk.query("EXPLAIN SELECT") + &clerk.query("COMMIT");
        assert!(replies.contains("E:40001"), "{locking}: {replies}");
    }
}

#[test]
fn a_sale_holds_the_table_of_a_bound_write_while_it_reads_another() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.run("CREATE TABLE booking (seat int); CREATE TABLE fare AS SELECT 1 AS cents");
    const SALE: &str = "INSERT INTO booking VALUES (1)";
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        let mut clerk = clerk_with_cached_statements(&group, &[SALE]);
        let (portal, statement) = (&b"later"[..], SALE.as_bytes());
        clerk.query("BEGIN");
        clerk.exchange(&[Request::Bind { portal, statement, values: NO_VALUES }, Sync]);
        clerk.query("TABLE fare");
        commit(&group, "BEGIN; LOCK booking; UPDATE fare SET cents = cents + 1; COMMIT");
        let replies = clerk.exchange(&[Request::Execute { portal, rows_max: 0 }, Sync]);
        let replies = replies + &clerk.query("COMMIT");
        assert!(replies.contains("E:40001"), "{locking}: {replies}");
    }
}

#[test]
fn a_sale_does_not_hold_the_partitions_that_it_prunes_or_the_parent_of_one_that_it_writes() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.run("CREATE TABLE trip (seat int) PARTITION BY LIST (seat)");
    for seat in 1..=4 {
        group.run(&format!("CREATE TABLE trip_{seat} PARTITION OF trip FOR VALUES IN ({seat})"));
    }
    group.run("INSERT INTO trip VALUES (1)");
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        // On PostgreSQL too, a lock waits for the partitions that a generic plan prunes.
        for (plans, unseen) in
            [("auto", UNSEEN), ("force_generic_plan", UNSEEN), ("force_custom_plan", "SELECT")]
        {
            let clerk = group.synchronized(2);
            clerk.run(&format!("SET plan_cache_mode = {plans}; CREATE TEMP TABLE own ()"));
            clerk.run("PREPARE look (int) AS SELECT FROM trip WHERE seat = $1");
            // The sixth makes a generic plan to compare with.
            for _ in 0..7 {
                clerk.run(&format!(
                    "BEGIN; {unseen}; EXECUTE look (1); INSERT INTO trip_1 VALUES (1)"
                ));
                commit(&group, "BEGIN; LOCK trip_2; SELECT FROM trip_3; COMMIT");
                clerk.run("COMMIT");
            }
        }
        // A table that has had a rule counts as having one until it is vacuumed.
        commit(&group, "CREATE RULE closed AS ON INSERT TO trip_3 DO INSTEAD NOTHING");
        commit(&group, "DROP RULE closed ON trip_3");
        let clerk = group.synchronized(2);
        clerk.run("SET plan_cache_mode = force_generic_plan");
        clerk.run("PREPARE look (int) AS SELECT FROM trip WHERE seat = $1");
        clerk.run(&format!("BEGIN; {UNSEEN}; EXECUTE look (1); INSERT INTO trip_1 VALUES (1)"));
        clerk.run("PREPARE unused AS TABLE trip_3");
        commit(&group, "BEGIN; LOCK trip_2; SELECT FROM trip_3; COMMIT");
        clerk.run("COMMIT");

        let clerk = group.synchronized(2);
        commit(&group, "ALTER TABLE trip_4 SET (fillfactor = 90)");
        clerk.run("BEGIN; INSERT INTO trip_4 VALUES (4)");
        commit(&group, "BEGIN; LOCK ONLY trip; SELECT FROM trip_3; COMMIT");
        clerk.run("COMMIT");
    }
}

#[test]
fn a_backend_that_was_idle_does_not_lose_to_a_migration_from_before_its_transaction() {
    let group = Group::start(3);
    let mut clerk = synchronized(&group);
    clerk.query("SET interlock.retries = 0");
    let migration = group.synchronized(1);
    migration.run("CREATE TABLE booking (seat int)");
    migration.run("ALTER TABLE booking ADD fare int");
    // Once this is visible, the change before it has been announced too.
    migration.run("INSERT INTO booking VALUES (2)");
    clerk.query("BEGIN; SELECT");
    clerk.exchange(&[parse("sale", "INSERT INTO booking VALUES (1)"), Sync]);
    commit(&group, "CREATE TABLE unrelated ()");
    let replies = clerk.exchange(&[bind("sale"), EXECUTE, Sync]) + &clerk.query("COMMIT");
    assert_eq!(clerk.query(COUNT), clerk.query("SELECT 2::bigint AS count"), "{replies}");
}

/// Ann's queries would each run in a parallel worker.
fn with_functions_for_workers() -> (Group, Session) {
    let group = Group::in_mode(Mode::Optimistic, 2);
    group.run(
        "CREATE TABLE booking (seat int); INSERT INTO booking VALUES (1);
         CREATE TABLE train (id int PRIMARY KEY); INSERT INTO train VALUES (1);
         CREATE FUNCTION sold() RETURNS int8 STABLE PARALLEL SAFE LANGUAGE plpgsql
             AS 'BEGIN RETURN count(*) FROM booking; END';
         CREATE FUNCTION step(int8, int) RETURNS int8 IMMUTABLE PARALLEL SAFE LANGUAGE sql
             AS 'SELECT count(*) FROM booking';
         CREATE AGGREGATE tally(int) (sfunc = step, stype = int8, parallel = safe)",
    );
    let ann = group.synchronized(2);
    ann.run(&format!("SET max_parallel_workers_per_gather = 1; {}", force_parallel_mode()));
    (group, ann)
}

#[test]
fn a_snapshot_does_not_move_under_what_a_function_would_read_in_a_parallel_worker() {
    let (group, ann) = with_functions_for_workers();
    ann.run("PREPARE cached AS SELECT sold()");
    for read in [
        "SELECT sold()",
        "SELECT tally(id) FROM train",
        "SELECT min(n) FROM train, LATERAL (VALUES (step(0, id)), (step(1, id))) v (n)",
        "EXECUTE cached",
        "EXECUTE cached",
    ] {
        ann.run("BEGIN");
        let seen = ann.number(read);
        commit(&group, "INSERT INTO booking VALUES (2)");
        ann.run("SELECT FROM train FOR UPDATE");
        assert_eq!(ann.number(COUNT), seen, "after {read}");
        ann.run("ROLLBACK");
    }
}

#[test]
fn a_function_in_a_parallel_query_does_not_find_a_rewritten_table_empty() {
    let (group, ann) = with_functions_for_workers();
    ann.run("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM train");
    commit(&group, "ALTER TABLE booking ALTER seat TYPE int USING seat + 0");
    assert_eq!(ann.number("SELECT sold()"), 1);
    let plan = ann.run("EXPLAIN ANALYZE SELECT count(*) FROM train").concat();
    assert!(plan.contains("Workers Planned: 1"), "{plan}");
}

#[test]
fn a_function_that_postgres_calls_by_itself_reads_no_table_in_a_parallel_worker() {
    const READ: &str = r#"SELECT n::text FROM json_to_record('{"n": 1}') it (n sale)"#;
    let (group, ann) = with_functions_for_workers();
    ann.run("CREATE DOMAIN sale AS int CHECK (VALUE <= sold())");
    ann.fails(READ, "0A000");

    // As `spatial_ref_sys` belongs to PostGIS.
    group.superuser(2).run("CREATE EXTENSION citext; ALTER EXTENSION citext ADD TABLE booking");
    assert_eq!(ann.value(READ), "1");
}

/// PostgreSQL counts the subtransactions of backends up to the first that has over 64, so each takes a turn.
#[test]
fn a_transaction_begins_beside_others_with_few_and_many_savepoints() {
    let group = Group::in_mode(interlock_tests::Mode::Default, 1);
    group.run("CREATE TABLE note ()");
    let [ann, bob, carl] = [(); 3].map(|()| group.session(1));
    let write = "SAVEPOINT s; INSERT INTO note DEFAULT VALUES;";
    for session in [&ann, &bob] {
        session.run("SELECT pg_advisory_lock_shared(1)");
    }
    for (few, many) in [(&ann, &bob), (&bob, &ann)] {
        few.run(&format!("BEGIN; {write}"));
        many.run(&format!("BEGIN; {}", write.repeat(70)));
        carl.run("INSERT INTO note DEFAULT VALUES");
        assert_eq!(carl.run("DELETE FROM note RETURNING 1"), ["1"]);
        few.run("ROLLBACK");
        many.run("ROLLBACK");
    }
}
