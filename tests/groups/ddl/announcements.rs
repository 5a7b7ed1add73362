//! A schema change is visible a moment before other backends' caches hear of it. These tests stretch
//! that moment.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use interlock_tests::requests::{EXECUTE, Flush, Request, Sync, bind, parse, query};
use interlock_tests::{Group, Mode, Raw, Session, block_on, run, scratch_dir, wait_until};
use interlock_wire::frontend::NO_VALUES;
use tempfile::TempDir;

/// One member, whose PostgreSQL has loaded `announcements.c` from that directory.
pub fn start() -> (Group, TempDir) {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/groups/ddl/announcements.c");
    let headers = run(Command::new("pg_config").arg("--includedir-server")).succeeds();
    let dir = scratch_dir();
    let library = dir.path().join("announcements.so");
    let options = ["-shared", "-fPIC", "-I", headers.trim(), source, "-o"];
    run(Command::new("cc").args(options).arg(&library)).succeeds();
    let preload = format!("postgres.settings.shared_preload_libraries={}", library.display());
    (Group::start_with(1, &[&preload, "replication.staleness_max_ms=120000"]), dir)
}

/// A session that gets the first error, where the gateway might have run its statement again.
pub fn client(group: &Group) -> Session {
    let session = group.local(1);
    session.run("SET interlock.retries = 0");
    session
}

/// Commits `changer`'s block as far as `moment`. It goes on when the file that is returned is removed.
pub fn commit_until(group: &Group, changer: &Session, moment: &str) -> PathBuf {
    let dir = PathBuf::from(group.operator(1).value("SHOW data_directory"));
    fs::write(dir.join(moment), "").unwrap();
    drop(changer.send("COMMIT"));
    wait_until("the commit is held up", || dir.join("held").exists());
    dir.join("held")
}

#[test]
fn a_sale_with_a_label_that_has_just_been_renamed_does_not_commit() {
    let (group, _library) = start();
    group.lose_table_locks();
    group.run("CREATE TABLE basket ()");
    let tally = || group.status(1).replication.unwrap().tally;
    let sale = "INSERT INTO booking VALUES ('paid')";
    // A transaction that has written cannot move its snapshot past the change.
    let beginnings = ["SELECT", "INSERT INTO basket DEFAULT VALUES", sale];
    for (locking, beginning) in ["off", "on"].into_iter().flat_map(|it| beginnings.map(|b| (it, b)))
    {
        group.run(&format!("ALTER DATABASE interlock SET interlock.locking = {locking}"));
        group.run("CREATE TYPE state AS ENUM ('paid'); CREATE TABLE booking (state state)");
        let (changer, clerk) = (client(&group), client(&group));
        // This keeps her backend, and the first sale fills its caches.
        clerk.run("PREPARE keep AS SELECT");
        clerk.run(sale);
        clerk.run(&format!("BEGIN; {beginning}"));
        changer.run("BEGIN; ALTER TYPE state RENAME VALUE 'paid' TO 'settled'");
        let held = commit_until(&group, &changer, "hold-before-invalidations");
        let (before, selling) = (tally(), clerk.send(&format!("{sale}; COMMIT")));
        wait_until("it is decided", || {
            let now = tally();
            selling.is_answered() || now.commits + now.conflicts > before.commits + before.conflicts
        });
        assert_eq!(tally().commits, before.commits, "{beginning}, with locking {locking}");
        fs::remove_file(held).unwrap();
        assert_eq!(selling.wait().unwrap_err().code, "40001");
        clerk.run("ROLLBACK");
        assert_eq!(group.run("TABLE booking"), ["settled"]);
        group.run("DROP TABLE booking; DROP TYPE state");
    }
}

#[test]
fn a_writer_that_gets_a_lock_the_moment_that_a_change_releases_it_commits() {
    let (group, _library) = start();
    group.lose_table_locks();
    group.run("CREATE TABLE train (id int PRIMARY KEY, name text)");
    let (changer, writer, observer) = (client(&group), client(&group), group.operator(1));
    changer.run("BEGIN; CREATE INDEX ON train (name)");
    // This takes its snapshot, which may still move.
    writer.run("BEGIN; PREPARE unused AS SELECT");
    let held = commit_until(&group, &changer, "hold-before-invalidations");
    let writing = writer.send("INSERT INTO train VALUES (1); COMMIT");
    let waits = "SELECT FROM pg_locks WHERE NOT granted AND relation = 'train'::regclass";
    wait_until("the writer waits", || !observer.run(waits).is_empty());
    fs::write(held.with_file_name("hold-after-locks"), "").unwrap();
    fs::remove_file(&held).unwrap();
    wait_until("the commit is held up again", || held.exists());
    let holds =
        "SELECT FROM pg_locks WHERE relation = 'train'::regclass AND mode = 'RowExclusiveLock'
                 AND pid IN (SELECT pid FROM pg_stat_activity WHERE usename = 'app')";
    wait_until("the writer has handed off", || observer.run(holds).is_empty());
    fs::remove_file(held).unwrap();
    writing.wait().unwrap();
}

const TARIFF: &str = "CREATE TABLE tariff (id int PRIMARY KEY, version int);
    INSERT INTO tariff VALUES (1, 1); CREATE TABLE quote (edition int, version int);
    CREATE FUNCTION edition() RETURNS int STABLE RETURN 1";

fn raise_to(edition: u32) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION edition() RETURNS int STABLE RETURN {edition};
         UPDATE tariff SET version = {edition}"
    )
}

#[test]
fn a_statement_runs_no_function_that_is_older_than_its_rows() {
    let (group, _library) = start();
    group.run(TARIFF);
    group.run(
        "CREATE FUNCTION nested() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN edition(); END'",
    );
    let (changer, observer) = (client(&group), group.operator(1));
    let mut edition = 1;
    for locking in ["off", "on"] {
        group.run(&format!("ALTER DATABASE interlock SET interlock.locking = {locking}"));
        let reader = client(&group);
        reader.run("PREPARE look AS SELECT edition(), version FROM tariff");
        let pid = reader.number("SELECT pg_backend_pid()");
        let waits =
            format!("SELECT FROM pg_stat_get_activity({pid}) WHERE wait_event = 'Extension'");
        for read in [
            "BEGIN ISOLATION LEVEL REPEATABLE READ; EXECUTE look; COMMIT",
            "SELECT edition(), version FROM tariff",
            "BEGIN; SELECT WHERE false; SELECT nested(), version FROM tariff; COMMIT",
            "BEGIN; DECLARE c CURSOR FOR SELECT edition(), version FROM tariff; FETCH c; COMMIT",
        ] {
            assert_eq!(reader.value(read), format!("{edition}|{edition}"));
            edition += 1;
            changer.run(&format!("BEGIN; {}", raise_to(edition)));
            let held = commit_until(&group, &changer, "hold-before-invalidations");
            let reading = reader.send(read);
            wait_until("it reads", || reading.is_answered() || !observer.run(&waits).is_empty());
            fs::remove_file(held).unwrap();
            assert_eq!(reading.wait().unwrap(), [format!("{edition}|{edition}")], "{read}");
            changer.run("SELECT");
        }
    }
}

/// A backend does not look for news of the catalog when it has its tables' locks already.
#[test]
fn a_plan_that_was_checked_before_its_snapshot_is_made_again() {
    let group = Group::start(1);
    group.run(TARIFF);
    group.run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run("CREATE RULE tell AS ON INSERT TO quote DO ALSO NOTIFY quoted");
    let (changer, reader) = (group.session(1), group.session(1));
    let mut edition = 1;
    for sql in [
        "SELECT edition(), version FROM tariff WHERE id = $1 AND 'a' ~ '\\w'",
        "INSERT INTO quote SELECT edition(), version FROM tariff WHERE id = $1 RETURNING *",
    ] {
        let statement = block_on(reader.client().prepare(sql)).unwrap();
        let look = || {
            let row = block_on(reader.client().query_one(&statement, &[&1i32])).unwrap();
            [0, 1].map(|column| row.get::<_, i32>(column) as u32)
        };
        reader.run("BEGIN");
        // The plan is generic from the sixth run on.
        for _ in 0..8 {
            assert_eq!(look(), [edition; 2], "{sql}");
            edition += 1;
            changer.run(&raise_to(edition));
        }
        reader.run("ROLLBACK");
    }
}

#[test]
fn a_write_that_is_bound_early_runs_no_function_that_is_older_than_its_rows() {
    let group = Group::start(1);
    group.run(TARIFF);
    let mut raw = Raw::connect(&group.url(1));
    let quote = "INSERT INTO quote SELECT edition(), version FROM tariff RETURNING *";
    raw.send(&[parse("", quote), bind(""), Flush]);
    assert_eq!(raw.replies_through("2"), "1, 2");
    group.run(
        "DROP FUNCTION edition; CREATE FUNCTION edition() RETURNS int STABLE RETURN 2;
               UPDATE tariff SET version = 2",
    );
    assert_eq!(raw.exchange(&[EXECUTE, Sync]), "D:2|2, C:INSERT 0 1, Z:I");
}

/// One member with locking on, where a block that has its tables' locks hears no news by itself.
fn start_locking() -> (Group, Raw) {
    let group = Group::start(1);
    group.run(TARIFF);
    group.run("ALTER DATABASE interlock SET interlock.locking = on");
    let reader = Raw::connect(&group.url(1));
    (group, reader)
}

#[test]
fn a_cursor_is_not_planned_again_from_the_first_statement_of_its_string() {
    let (group, mut reader) = start_locking();
    reader.query("BEGIN; SELECT edition(), version FROM tariff");
    group.run(&raise_to(2));
    let replies = reader.query(
        "SELECT 0 AS edition, 0 AS version;
         DECLARE c CURSOR FOR SELECT edition(), version FROM tariff; FETCH c",
    );
    assert!(replies.ends_with("D:2|2, C:FETCH 1, Z:T"), "{replies}");
}

#[test]
fn a_write_keeps_its_count_of_rows_when_its_rule_is_planned_again() {
    let (group, _library) = start();
    group.run(TARIFF);
    group.run(
        "CREATE TABLE sale (n int); CREATE RULE tell AS ON INSERT TO sale
         DO ALSO INSERT INTO quote SELECT edition(), version FROM tariff",
    );
    let (changer, observer) = (client(&group), group.operator(1));
    let mut seller = Raw::connect(&group.url(1));
    seller.query("SET interlock.consistency = local; PREPARE keep AS SELECT");
    assert_eq!(seller.query("INSERT INTO sale VALUES (1)"), "C:INSERT 0 1, Z:I");
    changer.run(&format!("BEGIN; {}", raise_to(2)));
    let held = commit_until(&group, &changer, "hold-before-invalidations");
    seller.send(&[query("INSERT INTO sale VALUES (2)")]);
    let waits = "SELECT FROM pg_stat_activity
        WHERE wait_event = 'Extension' AND query = 'INSERT INTO sale VALUES (2)'";
    wait_until("it waits for the news", || !observer.run(waits).is_empty());
    fs::remove_file(held).unwrap();
    assert_eq!(seller.replies_through("Z"), "C:INSERT 0 1, Z:I");
    assert_eq!(observer.run("TABLE quote ORDER BY 1"), ["1|1", "2|2"]);
}

#[test]
fn a_statement_that_is_planned_again_may_change_a_columns_modifier() {
    let (group, mut reader) = start_locking();
    let look =
        "SELECT CASE WHEN edition() = 1 THEN version::varchar(3) ELSE version::varchar(9) END
        AS label FROM tariff";
    reader.query("BEGIN");
    reader.exchange(&[parse("look", look), bind("look"), EXECUTE, Sync]);
    group.run(&raise_to(2));
    assert_eq!(reader.exchange(&[bind("look"), EXECUTE, Sync]), "2, D:2, C:SELECT 1, Z:T");
}

#[test]
fn a_write_that_is_bound_early_is_not_planned_again_for_another_table() {
    let (group, mut writer) = start_locking();
    group.run("CREATE SCHEMA other; CREATE TABLE other.quote (LIKE quote)");
    writer.query("BEGIN");
    let early = Request::Bind { portal: b"early", statement: b"", values: NO_VALUES };
    writer.exchange(&[parse("", "INSERT INTO quote VALUES (edition())"), early, Sync]);
    writer.query("SET search_path = other, public");
    group.run(&raise_to(2));
    let execute = Request::Execute { portal: b"early", rows_max: 0 };
    assert_eq!(writer.exchange(&[execute, Sync]), "E:40001, Z:E");
}

#[test]
fn a_snapshot_does_not_move_past_a_function_that_its_plan_has_built_in() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(TARIFF);
    let reader = client(&group);
    reader.run("PREPARE look AS SELECT edition(), version FROM tariff");
    reader.run("BEGIN; SELECT");
    group.run("CREATE FUNCTION newer() RETURNS int STABLE RETURN 0");
    reader.run("SELECT newer(); EXPLAIN EXECUTE look");
    group.run(&raise_to(2));
    assert_eq!(reader.value("EXECUTE look"), "2|2");
}

/// Each reading of the string gives a notice for its long name.
#[test]
fn a_string_is_not_parsed_again_for_each_of_its_statements() {
    let (group, mut reader) = start_locking();
    reader.query("BEGIN; SELECT edition(), version FROM tariff");
    group.run(&raise_to(2));
    let looks = "SELECT edition(), version FROM tariff;".repeat(10);
    let replies = reader.query(&format!("{looks} SELECT 0 AS {}", "n".repeat(70)));
    assert_eq!(replies.matches("D:2|2").count(), 10, "{replies}");
    assert!(replies.matches("N:42622").count() <= 2, "{replies}");
}

#[test]
fn a_literal_is_not_read_again_under_a_setting_that_has_just_changed() {
    let (group, mut reader) = start_locking();
    let look = [parse("look", r"SELECT edition(), length('\n') FROM tariff"), bind("look")];
    reader.query("BEGIN");
    reader.exchange(&[&look[..], &[EXECUTE, Sync]].concat());
    reader.query("SET standard_conforming_strings = off");
    group.run(&raise_to(2));
    let replies = reader.exchange(&[bind("look"), EXECUTE, Sync]);
    assert!(replies.contains("D:2|2") || replies.contains("E:40001"), "{replies}");
}

#[test]
fn a_write_is_not_planned_again_under_a_path_that_an_older_portal_has_set() {
    let (group, mut writer) = start_locking();
    group.run("CREATE SCHEMA other; CREATE TABLE other.tariff (LIKE tariff)");
    writer.query("BEGIN");
    for (portal, sql) in [
        (b"a", "SELECT set_config('search_path', 'other, public', true)"),
        (b"b", "INSERT INTO quote VALUES (edition(), (SELECT version FROM tariff))"),
    ] {
        let early = Request::Bind { portal, statement: b"", values: NO_VALUES };
        writer.exchange(&[parse("", sql), early, Sync]);
    }
    writer.exchange(&[Request::Execute { portal: b"a", rows_max: 0 }, Sync]);
    group.run(&raise_to(2));
    let execute = Request::Execute { portal: b"b", rows_max: 0 };
    assert_eq!(writer.exchange(&[execute, Sync]), "E:40001, Z:E");
}

#[test]
fn a_write_is_not_planned_again_under_a_path_that_a_function_call_has_set() {
    let (group, mut writer) = start_locking();
    group.run("CREATE SCHEMA other; CREATE TABLE other.tariff (LIKE tariff)");
    writer.query("BEGIN");
    let quote = "INSERT INTO quote VALUES (edition(), (SELECT version FROM tariff))";
    writer.exchange(&[parse("", quote), bind(""), Sync]);
    // It is `set_config`, with three arguments in text.
    let arguments = b"\0\0\0\x03\0\0\0\x0bsearch_path\0\0\0\x0cother,public\0\0\0\x01t\0\0";
    let replies = writer.exchange(&[Request::FunctionCall { function: 2078, arguments }]);
    assert!(replies.ends_with("Z:T"), "{replies}");
    group.run(&raise_to(2));
    assert_eq!(writer.exchange(&[EXECUTE, Sync]), "E:40001, Z:E");
}

#[test]
fn a_rule_is_not_planned_again_under_a_path_that_its_statement_has_set() {
    let (group, mut writer) = start_locking();
    group.run("CREATE SCHEMA other; CREATE TABLE other.quote (LIKE quote)");
    for schema in ["public", "other"] {
        group.run(&format!(
            "CREATE TABLE {schema}.sale (path text); CREATE RULE tell AS ON INSERT TO {schema}.sale
             DO ALSO INSERT INTO {schema}.quote VALUES (edition())"
        ));
    }
    writer.query("BEGIN");
    let sale = "INSERT INTO sale VALUES (set_config('search_path', 'other, public', true))";
    writer.exchange(&[parse("", sale), bind(""), Sync]);
    group.run(&raise_to(2));
    assert_eq!(writer.exchange(&[EXECUTE, Sync]), "E:40001, Z:E");
}

/// The rule's part names the same tables either way.
#[test]
fn a_rule_is_not_read_again_under_settings_that_its_statement_has_changed() {
    let (group, mut writer) = start_locking();
    group.run(
        "CREATE FUNCTION fare() RETURNS int STABLE RETURN 1;
         CREATE SCHEMA other; CREATE FUNCTION other.fare() RETURNS int STABLE RETURN 9;
         CREATE TABLE sale (setting text, n int); CREATE RULE tell AS ON INSERT TO sale
         DO ALSO INSERT INTO quote VALUES (edition(), new.n)",
    );
    let sales = [
        "set_config('search_path', 'other, public', true), fare()",
        "set_config('DateStyle', 'DMY', true), extract(month FROM '1/9/2000'::date)",
    ];
    for (sale, edition) in sales.into_iter().zip(2..) {
        writer.query("BEGIN");
        let sale = format!("INSERT INTO public.sale VALUES ({sale})");
        writer.exchange(&[parse("", &sale), bind(""), Sync]);
        group.run(&raise_to(edition));
        assert_eq!(writer.exchange(&[EXECUTE, Sync]), "E:40001, Z:E", "{sale}");
        writer.query("ROLLBACK");
    }
}

#[test]
fn a_locking_cursor_is_not_taken_for_the_first_statement_of_its_string() {
    let group = Group::start(1);
    group.run(TARIFF);
    let mut reader = Raw::connect(&group.url(1));
    reader.query("SET interlock.retries = 0");
    reader.query("BEGIN");
    reader.query(
        "SELECT 0, 0; DECLARE c CURSOR FOR SELECT edition(), version FROM tariff FOR UPDATE",
    );
    group.run(&raise_to(2));
    let replies = reader.exchange(&[Request::Execute { portal: b"c", rows_max: 0 }, Sync]);
    // As on PostgreSQL, it keeps its plan and locks the row's newest version.
    assert_eq!(replies, "D:1|2, C:SELECT 1, Z:T");
}

/// A rule's plan does not say where in the string its statement is.
#[test]
fn a_rule_within_a_string_runs_no_function_that_is_older_than_its_rows() {
    let (group, _library) = start();
    group.run(TARIFF);
    group.run(
        "CREATE TABLE sale (n int); CREATE RULE tell AS ON INSERT TO sale
         DO INSTEAD INSERT INTO quote SELECT edition(), version FROM tariff",
    );
    let (changer, seller, observer) = (client(&group), client(&group), group.operator(1));
    let sale = "INSERT INTO sale VALUES (1); SELECT";
    seller.run("SET interlock.consistency = local; PREPARE keep AS SELECT");
    seller.run(sale);
    let pid = seller.number("SELECT pg_backend_pid()");
    changer.run(&format!("BEGIN; {}", raise_to(2)));
    let held = commit_until(&group, &changer, "hold-before-invalidations");
    let selling = seller.send(sale);
    let waits = format!("SELECT FROM pg_stat_get_activity({pid}) WHERE wait_event = 'Extension'");
    wait_until("it waits for the news", || !observer.run(&waits).is_empty());
    fs::remove_file(held).unwrap();
    if let Err(error) = selling.wait() {
        assert_eq!(error.code, "40001");
    }
    assert_eq!(group.run("SELECT * FROM quote WHERE edition <> version"), [""; 0]);
}
