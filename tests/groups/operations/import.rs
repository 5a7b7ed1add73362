//! `interlock init --from`: what a database keeps as it becomes a group's, and what is refused.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;

use interlock_member::Config;
use interlock_tests::{
    Group, Machine, MemberId, Output, Session, State, eventually, interlock, postgres_major, run,
    scratch_dir,
};
use tempfile::TempDir;

use super::operator::plain_postgres;

/// The statements that put `dba` in the first role's place. From PostgreSQL 16 on, that stays a superuser.
fn retire_first_role() -> String {
    let demotion = if postgres_major() < 16 { "NOSUPERUSER" } else { "" };
    format!(
        "CREATE ROLE dba SUPERUSER LOGIN PASSWORD 'secret'; ALTER ROLE CURRENT_USER {demotion} NOLOGIN"
    )
}

/// Runs `init` on a plain PostgreSQL whose superuser has run `sql`.
pub fn import(sql: &str) -> (Machine, Output) {
    import_made_with(&[], sql)
}

/// The same, with these options for `initdb`.
fn import_made_with(options: &[&str], sql: &str) -> (Machine, Output) {
    let ((_scratch, plain), machine) = (source(options, sql), Machine::bare());
    let output = machine.init(&["--from", plain.to_str().unwrap()]);
    (machine, output)
}

/// The data directory of such a PostgreSQL.
pub fn source(options: &[&str], sql: &str) -> (TempDir, PathBuf) {
    let scratch = scratch_dir();
    let plain = scratch.path().join("plain");
    fs::create_dir(&plain).unwrap();
    fs::set_permissions(&plain, fs::Permissions::from_mode(0o700)).unwrap();
    if nix::unistd::geteuid().is_root() {
        run(Command::new("chown").arg("postgres:").arg(&plain)).succeeds();
    }
    let options = [&["--no-sync", "--encoding=UTF8", "--locale=C"], options].concat();
    plain_postgres(&plain, "initdb", &options, "");
    // Until a server has run, single-user mode would give out the OIDs of built-in objects.
    plain_postgres(&plain, "pg_resetwal", &["-o", "16384", plain.to_str().unwrap()], "");
    let owner = "CREATE ROLE app LOGIN PASSWORD 'secret';\n\nCREATE DATABASE interlock OWNER app";
    for (database, script) in [("postgres", owner), ("interlock", sql)] {
        let arguments = ["--single", "-j", "-F", "-c", "exit_on_error=on", database];
        plain_postgres(&plain, "postgres", &arguments, script);
    }
    (scratch, plain)
}

pub fn start(sql: &str) -> Machine {
    let (mut machine, output) = import(sql);
    output.succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    machine
}

#[test]
fn what_called_a_function_that_we_replace_calls_ours() {
    let machine = start(
        "SET ROLE app; CREATE TABLE booking (seat serial PRIMARY KEY);
         CREATE RULE tell AS ON INSERT TO booking DO ALSO SELECT pg_notify('sold', 'one');
         CREATE VIEW free AS SELECT seat FROM booking WHERE pg_try_advisory_xact_lock(seat);
         CREATE FUNCTION kick(pid int) RETURNS bool RETURN pg_terminate_backend(pid);
         CREATE OPERATOR ## (FUNCTION = nextval, RIGHTARG = regclass);
         CREATE VIEW drawn AS SELECT ## 'booking_seat_seq'",
    );
    let session = machine.session("secret");
    session.run("LISTEN sold");
    session.run("INSERT INTO booking DEFAULT VALUES");
    assert_eq!(
        session.run("TABLE free; TABLE drawn; SELECT ## 'booking_seat_seq'"),
        ["1", "2", "3"]
    );
    assert_eq!(session.run("SELECT lastval(); SELECT kick(1)"), ["3", "f"]);
    interlock_tests::wait_until("it is heard", || session.notifications() == ["sold:one"]);
    machine.interlock(&["check"]).succeeds();
}

#[test]
fn every_role_has_the_rights_that_it_had() {
    let machine = start(
        "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app;
         ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO app;
         ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
         REVOKE EXECUTE ON FUNCTION pg_notify, pg_terminate_backend, pg_advisory_lock(int8) FROM PUBLIC;
         GRANT EXECUTE ON FUNCTION pg_advisory_lock(int8) TO app",
    );
    let app = machine.session("secret");
    for forbidden in [
        "TABLE interlock.voided",
        "TABLE interlock.applied",
        "CREATE TABLE interlock.own ()",
        "SELECT pg_notify('a', 'b')",
        "SELECT pg_terminate_backend(1)",
    ] {
        app.fails(forbidden, "42501");
    }
    app.run("SELECT pg_advisory_lock(1), pg_advisory_unlock(1), interlock.position()");
    assert_eq!(app.number("SELECT count(*) FROM pg_default_acl WHERE defaclrole = 10"), 3);
    let granted = "SELECT objid::regprocedure FROM pg_shdepend WHERE classid = 'pg_proc'::regclass";
    assert_eq!(app.value(granted), "pg_advisory_lock(bigint)");
}

#[test]
fn what_a_group_would_not_create_is_not_imported() {
    let refusal = |sql, names: &[&str]| {
        let output = import(sql).1;
        names.iter().for_each(|name| assert!(output.stderr.contains(name), "{name}: {output:?}"));
        output.fails_with("cannot found a group");
    };
    refusal(
        "CREATE UNLOGGED SEQUENCE ticket_number;
         CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
         CREATE EVENT TRIGGER noting ON ddl_command_end EXECUTE FUNCTION note();
         ALTER EVENT TRIGGER noting ENABLE ALWAYS",
        &["sequence public.ticket_number is unlogged", "event trigger noting would fire"],
    );
    refusal(
        "CREATE TYPE route AS ENUM ('north');
         CREATE TABLE booking (route route) PARTITION BY HASH (route);
         CREATE TABLE registry (it regclass, fare numeric); CREATE UNIQUE INDEX by_oid ON registry ((it::oid::int8));
         CREATE INDEX by_fare ON registry USING brin (fare numeric_minmax_multi_ops)",
        &["table public.booking: cannot partition", "index public.by_oid", "index public.by_fare"],
    );
    refusal(
        "CREATE TABLE series (of regclass PRIMARY KEY, name text);
         CREATE FUNCTION fold(v text) RETURNS text IMMUTABLE RETURN lower(v);
         CREATE FUNCTION key(v text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT v';
         CREATE INDEX ON series (key(name));
         CREATE OR REPLACE FUNCTION key(v text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT fold(v)'",
        &["whose unique key has type regclass", "looks \"fold\" up by the search path"],
    );
}

#[test]
fn what_a_group_could_neither_keep_safe_nor_undo_is_not_imported() {
    let (_machine, output) = import(
        "CREATE FOREIGN DATA WRAPPER remote; CREATE SERVER office FOREIGN DATA WRAPPER remote;
         CREATE FOREIGN TABLE payment (seat int) SERVER office;
         CREATE TABLE seat (id int PRIMARY KEY); CREATE TABLE booking (seat int REFERENCES seat);
         ALTER TABLE booking DISABLE TRIGGER ALL;
         CREATE UNLOGGED SEQUENCE \"ticket\nnumber\";
         GRANT pg_execute_server_program TO app;
         ALTER ROLE ALL SET session_preload_libraries = auto_explain;
         ALTER DATABASE interlock CONNECTION LIMIT 0",
    );
    for obstacle in [
        "foreign table public.payment",
        "table public.booking does not enforce",
        "\"ticket number\" is unlogged",
        "role app is a member of pg_execute_server_program",
        "setting session_preload_libraries",
        "the database limits connections",
    ] {
        assert!(output.stderr.contains(obstacle), "{obstacle}: {output:?}");
    }
    output.fails_with("cannot found a group");
}

#[test]
fn a_database_that_relies_on_serializable_keeps_that_level() {
    let level = |sql: &str| start(sql).session("secret").value("SHOW transaction_isolation");
    for owner in ["DATABASE interlock", "ROLE app", "ROLE app IN DATABASE interlock", "SYSTEM"] {
        let sql = format!("ALTER {owner} SET default_transaction_isolation = 'Serializable'");
        assert_eq!(level(&sql), "serializable", "{owner}");
    }
    let conf = |sql| level(&format!("COPY (VALUES ('')) TO PROGRAM $$ cat >/dev/null; {sql} $$"));
    let include = "mkdir more; echo default_transaction_isolation serializable > more/a.conf; \
                   echo \"include_dir = 'more' # ours\" >> postgresql.conf";
    assert_eq!(conf(include.to_owned()), "serializable");
    let overridden = "echo \"default_transaction_isolation='read committed'\" > more/b.conf";
    assert_eq!(conf(format!("{include}; {overridden}")), "read committed");
}

#[test]
fn a_users_function_may_be_named_like_one_that_we_replace() {
    let machine = start(
        "SET ROLE app; CREATE FUNCTION pg_advisory_xact_lock(name text) RETURNS void
         RETURN pg_advisory_xact_lock(hashtext(name))",
    );
    machine.session("secret").run("SELECT pg_advisory_xact_lock('coach 7'::text)");
}

#[test]
fn an_imported_database_is_guarded_like_a_new_one() {
    let machine = start("GRANT pg_write_all_data TO app; CREATE TABLE booking AS SELECT 1 AS seat");
    let session = machine.session("secret");
    assert_eq!(session.value("SHOW data_checksums"), "on");
    session.fails("DELETE FROM interlock.dropped", "0A000");
    session.run("INSERT INTO booking VALUES (2); CREATE TABLE later ()");
    assert_eq!(session.value("SELECT 'later'::regclass::oid > 'booking'::regclass::oid"), "t");
}

#[test]
fn an_index_that_was_built_under_another_version_of_a_collation_is_not_served() {
    let (mut machine, output) = import(
        "CREATE COLLATION old (provider = icu, locale = 'en', version = '1');
         CREATE TABLE guest (name text COLLATE old PRIMARY KEY)",
    );
    output.succeeds();
    machine.start();
    super::locales::wait_for_complaint(&machine, "another version in the database");
}

#[test]
fn a_database_with_large_segments_of_wal_is_imported() {
    let booking = "SET ROLE app; CREATE TABLE booking AS SELECT 1 AS seat";
    let (mut machine, output) = import_made_with(&["--wal-segsize=64"], booking);
    output.succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    let session = machine.session("secret");
    session.run("INSERT INTO booking VALUES (2)");
    assert_eq!(session.number("SELECT sum(seat) FROM booking"), 3);
}

#[test]
fn a_damaged_backup_is_not_restored() {
    let group = Group::start(1);
    group.run("CREATE TABLE booking AS SELECT generate_series(1, 1000) AS seat");
    group.superuser(1).run("CHECKPOINT");
    let file = group.session(1).value("SELECT pg_relation_filepath('booking')");
    let machine = Machine::bare();
    let (backup, config) = (machine.path("backup"), group.dev().config_path(MemberId(1)));
    let backup_name = backup.to_str().unwrap();
    interlock(&["backup", backup_name, "--config", config.to_str().unwrap()]).succeeds();
    // No checksum of a page shows that a table has lost its end.
    fs::File::options().write(true).open(backup.join(file)).unwrap().set_len(8192).unwrap();
    machine.init(&["--from", backup_name]).fails_with("it is damaged");
}

#[test]
fn a_backup_from_an_older_build_gets_the_objects_that_it_lacks() {
    restore_a_backup_from_an_older_build("");
}

#[test]
fn an_event_trigger_does_not_keep_a_backup_from_an_older_build_from_starting() {
    restore_a_backup_from_an_older_build(
        "CREATE TABLE public.audit (tag text);
         CREATE FUNCTION public.note() RETURNS event_trigger LANGUAGE plpgsql
             AS 'BEGIN INSERT INTO public.audit VALUES (tg_tag); END';
         CREATE EVENT TRIGGER noting ON ddl_command_end EXECUTE FUNCTION public.note()",
    );
}

#[test]
fn a_backup_from_a_build_that_imported_unchecked_is_held_to_the_rules() {
    let group = Group::start(1);
    // Until then, single-user mode would give out the OIDs of built-in objects.
    group.run("CREATE TABLE seat ()");
    let (machine, scratch) = (Machine::bare(), scratch_dir());
    let (backup, config) = (scratch.path().join("backup"), group.dev().config_path(MemberId(1)));
    let backup_name = backup.to_str().unwrap();
    interlock(&["backup", backup_name, "--config", config.to_str().unwrap()]).succeeds();
    if nix::unistd::geteuid().is_root() {
        run(Command::new("chown").args(["-R", "postgres:", backup_name])).succeeds();
    }
    let older = "ALTER TABLE interlock.applied DROP digest;
                 CREATE TYPE public.route AS ENUM ('north');
                 CREATE TABLE public.booking (route public.route) PARTITION BY HASH (route)";
    let arguments = ["--single", "-j", "-F", "-c", "exit_on_error=on", "interlock"];
    plain_postgres(&backup, "postgres", &arguments, older);
    fs::write(backup.join("accept-copy"), "").unwrap();
    machine.init(&["--from", backup_name]).fails_with("table public.booking: cannot partition");
}

fn restore_a_backup_from_an_older_build(schema: &str) -> Machine {
    let group = Group::start(1);
    let objects = "SELECT pg_describe_object(classid, objid, 0), proacl FROM pg_depend
                   LEFT JOIN pg_proc ON oid = objid WHERE deptype = 'e' ORDER BY 1";
    let all = group.session(1).run(objects);
    let mut machine = Machine::bare();
    let (backup, config) = (machine.path("backup"), group.dev().config_path(MemberId(1)));
    let backup_name = backup.to_str().unwrap();
    let backdoor = group.backdoor(1);
    for object in [
        "TABLE interlock.locales",
        "TABLE interlock.dropped",
        "FUNCTION interlock.locale_hash",
        "FUNCTION interlock.zone_hash",
        "FUNCTION interlock.waits",
        "FUNCTION interlock.let_pass",
    ] {
        backdoor.run(&format!("ALTER EXTENSION interlock DROP {object}; DROP {object}"));
    }
    backdoor.run(&format!("ALTER ROLE app PASSWORD 'secret'; {schema}"));
    interlock(&["backup", backup_name, "--config", config.to_str().unwrap()]).succeeds();
    machine.init(&["--from", backup_name]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    assert_eq!(machine.session("secret").run(objects), all);
    machine
}

#[test]
fn the_tables_that_an_upgrade_adds_are_guarded_like_the_others() {
    let machine = restore_a_backup_from_an_older_build(
        "CREATE TABLE public.seat (); ALTER ROLE app SUPERUSER",
    );
    let superuser = machine.session("secret");
    superuser.fails("ALTER TABLE interlock.locales RENAME name TO other", "0A000");
    superuser.fails("ALTER TABLE interlock.dropped RENAME TO other", "0A000");
    superuser.fails("TRUNCATE interlock.dropped", "0A000");
}

#[test]
fn a_value_that_names_a_function_that_we_replace_is_not_imported() {
    let (_machine, output) = import(
        "CREATE DOMAIN call AS regprocedure; CREATE TYPE step AS (n int, calls call[]);
         CREATE TABLE handler AS SELECT 'nextval'::regproc AS plain, 'now'::regproc AS harmless,
             ARRAY[(1, '{now(),NULL,pg_advisory_lock(int8)}')::step] AS nested;
         ALTER TABLE handler ADD added regproc DEFAULT 'pg_notify';
         CREATE MATERIALIZED VIEW kept AS SELECT plain FROM handler;
         CREATE VIEW drawing AS SELECT FROM handler WHERE plain = ANY ('{lastval}'::regproc[])",
    );
    for place in [
        "column plain of table public.handler",
        "column nested of table public.handler",
        "column added of table public.handler",
        "default value for column added of table public.handler",
        "column plain of materialized view public.kept",
        "view public.drawing",
    ] {
        assert!(
            output.stderr.contains(&format!("{place} names a function")),
            "{place}: {output:?}"
        );
    }
    assert!(!output.stderr.contains("harmless"), "{output:?}");
    output.fails_with("cannot found a group");
}

#[test]
fn a_value_that_names_another_function_is_imported() {
    let machine = start(
        "SET ROLE app; CREATE FUNCTION fare() RETURNS int RETURN 1574;
         CREATE TYPE step AS (n oid, what regproc);
         CREATE TABLE handler (step step DEFAULT '(1574,now)', what regproc[] DEFAULT '{fare,0}');
         CREATE INDEX ON handler (what);
         CREATE TABLE former AS SELECT 'nextval'::regproc AS what; ALTER TABLE former DROP what;
         INSERT INTO handler VALUES (DEFAULT, DEFAULT), ('(1574,nextval)', NULL), (NULL, NULL);
         DELETE FROM handler WHERE (step).what = 'nextval'::regproc",
    );
    let handlers = "TABLE handler ORDER BY 1 LIMIT 1";
    assert_eq!(machine.session("secret").value(handlers), "(1574,now)|{fare,-}");
}

#[test]
fn a_superusers_overload_of_a_function_that_we_replace_is_kept() {
    let machine = start(
        "CREATE FUNCTION pg_catalog.pg_advisory_lock(name text) RETURNS int RETURN 7;
         CREATE FUNCTION pg_catalog.pg_notify(seat int) RETURNS int RETURN 8;
         CREATE FUNCTION pg_catalog.pg_terminate_backend(name text) RETURNS int RETURN 9",
    );
    let calls = "SELECT pg_advisory_lock('a'::text), pg_notify(1), pg_terminate_backend('a'::text)";
    assert_eq!(machine.session("secret").value(calls), "7|8|9");
}

#[test]
fn a_database_is_migrated_whatever_its_owners_have_changed() {
    let machine = start(&format!("DROP EXTENSION plpgsql; {}", retire_first_role()));
    let session = machine.session("secret");
    let owners = "SELECT DISTINCT proowner FROM pg_proc WHERE probin = 'interlock'";
    assert_eq!(session.run(owners), ["10"]);
    assert_eq!(session.run("SELECT extname FROM pg_extension"), ["interlock"]);
    session.run("SELECT interlock.keys_to_mend(); TABLE interlock.members; TABLE pg_stat_activity");
}

#[test]
fn a_maintenance_database_takes_logins_though_the_first_role_is_no_superuser() {
    let machine = start(&retire_first_role());
    let url = machine.url("secret").replace("/interlock", "/template1");
    assert_eq!(Session::connect(&url).unwrap().value("SELECT current_database()"), "template1");
}

#[test]
fn an_unlogged_partitioned_table_is_not_imported() {
    // PostgreSQL 18 has no such tables.
    if postgres_major() >= 18 {
        return;
    }
    let sql = "CREATE UNLOGGED TABLE booking (seat int PRIMARY KEY) PARTITION BY HASH (seat)";
    import(sql).1.fails_with("partitioned table public.booking is unlogged");
}

#[test]
fn a_source_that_is_started_while_it_is_copied_is_not_imported() {
    let ((_scratch, plain), machine) = (source(&[], ""), Machine::bare());
    // Once it has looked at the source, `init` waits for this label of its own directory.
    fs::create_dir(machine.data_dir()).unwrap();
    let label = machine.data_dir().join("member.toml");
    run(Command::new("mkfifo").arg(&label)).succeeds();
    std::thread::scope(|scope| {
        let init = scope.spawn(|| machine.init(&["--from", plain.to_str().unwrap()]));
        let mut options = fs::File::options();
        options.write(true).custom_flags(nix::libc::O_NONBLOCK);
        let mut pipe = eventually(|| options.open(&label));
        plain_postgres(
            &plain,
            "postgres",
            &["--single", "-F", "interlock"],
            "CREATE TABLE late ()",
        );
        let group = Config::load(&machine.path("interlock.unfinished-init")).unwrap().group;
        let text = format!("format = 5\ngroup = '{group}'\nid = 1\n");
        fs::remove_file(&label).unwrap();
        fs::write(&label, &text).unwrap();
        pipe.write_all(text.as_bytes()).unwrap();
        drop(pipe);
        init.join().unwrap().fails_with("its server was started while it was copied");
    });
}

#[test]
fn a_source_is_not_copied_into_itself() {
    let ((scratch, plain), machine) = (source(&[], ""), Machine::bare());
    let link = scratch.path().join("link");
    std::os::unix::fs::symlink(&plain, &link).unwrap();
    let places = [("--from", &plain), ("--data-dir", &link.join("new/data"))];
    let [from, data] = places.map(|(option, path)| format!("{option}={}", path.display()));
    let init = ["init", "--database=interlock", "--address", &machine.peer_address(), &from, &data];
    machine.interlock(&init).fails_with("the new data directory is inside it");
    assert!(!plain.join("new").exists());
}

#[test]
fn an_index_that_would_mean_something_else_in_a_group_is_not_imported() {
    // The functions have a path only while their indexes are built, which PostgreSQL 17 does without one.
    let (_machine, output) = import(
        "CREATE EXTENSION citext; CREATE TEXT SEARCH CONFIGURATION de (COPY = german);
         CREATE TABLE booking AS SELECT 1 AS seat, 'SOLD'::citext AS status, 'de' AS language;
         CREATE TABLE empty (LIKE booking);
         CREATE FUNCTION is(anyelement) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 = '1'$$;
         CREATE UNIQUE INDEX polymorphic ON empty (seat) WHERE public.is(status);
         CREATE INDEX harmless ON booking (seat) WHERE public.is(seat);
         CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql SET search_path = public
             AS $$SELECT to_tsvector('de', $1)$$;
         CREATE INDEX literal ON empty USING gin (words(language));
         CREATE FUNCTION own_words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql SET search_path = public
             AS 'SELECT to_tsvector($1::regconfig, $1)';
         CREATE INDEX named_by_rows ON booking USING gin (own_words(language));
         CREATE FUNCTION is_sold(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql SET search_path = public
             AS $$DECLARE it public.booking.status%TYPE := $1; BEGIN RETURN it = 'sold'; END$$;
         CREATE UNIQUE INDEX borrowed_type ON booking (seat) WHERE is_sold(status);
         ALTER FUNCTION words RESET ALL; ALTER FUNCTION own_words RESET ALL; ALTER FUNCTION is_sold RESET ALL",
    );
    for index in ["polymorphic", "literal", "named_by_rows", "borrowed_type"] {
        assert!(output.stderr.contains(&format!("index public.{index}: ")), "{index}: {output:?}");
    }
    assert!(!output.stderr.contains("harmless"), "{output:?}");
    output.fails_with("cannot found a group");
}
