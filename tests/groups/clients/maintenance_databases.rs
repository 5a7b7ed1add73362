//! The databases `postgres` and `template1`, and the tools of PostgreSQL that begin there.

use std::path::Path;
use std::process::Command;

use interlock_tests::{Group, Load, Plain, Session, run, scratch_dir};

const MAINTENANCE: [&str; 2] = ["postgres", "template1"];

fn in_database(url: &str, database: &str) -> String {
    format!("{}/{database}", url.rsplit_once('/').unwrap().0)
}

fn connect(url: &str, database: &str) -> Session {
    Session::connect(&in_database(url, database)).unwrap()
}

/// One of PostgreSQL's client programs, with nothing but the login of `url` in its environment.
fn tool(url: &str, program: &str) -> Command {
    let config: tokio_postgres::Config = url.parse().unwrap();
    let mut command = Command::new(program);
    command.env("PGHOST", "127.0.0.1").env("PGPORT", config.get_ports()[0].to_string());
    command.env("PGUSER", config.get_user().unwrap()).env_remove("PGDATABASE");
    command.env("PGPASSWORD", password(url));
    command
}

fn password(url: &str) -> String {
    let config: tokio_postgres::Config = url.parse().unwrap();
    String::from_utf8_lossy(config.get_password().unwrap_or_default()).into_owned()
}

#[test]
fn roles_and_the_settings_of_databases_are_managed_there_for_the_whole_group() {
    let group = Group::start(3);
    let load = Load::start(&group);
    for database in MAINTENANCE {
        let admin = connect(&group.superuser_url(1), database);
        assert_eq!(admin.value("SELECT current_database()"), database);
        for statement in [
            "CREATE ROLE team; CREATE ROLE anne LOGIN IN ROLE team",
            "ALTER ROLE anne RENAME TO ann",
            "ALTER ROLE ann PASSWORD 'secret'",
            "ALTER ROLE ann IN DATABASE interlock SET work_mem = '7MB'",
            "ALTER DATABASE postgres SET work_mem = '9MB'",
            "COMMENT ON ROLE ann IS 'new'; COMMENT ON DATABASE interlock IS 'ours'",
            "GRANT pg_monitor TO team; GRANT CREATE ON DATABASE interlock TO team",
            "GRANT SET ON PARAMETER log_statement TO team",
        ] {
            admin.run(statement);
        }
        let url = group.url_as(2, "ann", "secret");
        assert_eq!(connect(&url, "postgres").value("SHOW work_mem"), "9MB");
        let ann = Session::connect(&url).unwrap();
        assert_eq!(ann.value("SHOW work_mem"), "7MB");
        ann.run("CREATE SCHEMA hers");

        admin.run("SET interlock.consistency = synchronized");
        admin.fails("DROP ROLE ann", "2BP01");
        ann.run("DROP SCHEMA hers");
        admin.run("REVOKE ALL ON DATABASE interlock FROM team");
        admin.run("REVOKE ALL ON PARAMETER log_statement FROM team; DROP ROLE ann, team");
    }
    load.finish(&group);
    group.assert_identical();
}

#[test]
fn nothing_else_is_seen_or_written_there_even_on_a_pool_that_all_databases_share() {
    let group = Group::start_with(3, &["clients.loops=1"]);
    group.run("CREATE TABLE seat (id int); INSERT INTO seat VALUES (1); CREATE ROLE ann");
    let own = group.superuser(1);
    for database in MAINTENANCE {
        let admin = connect(&group.superuser_url(1), database);
        for statement in [
            "CREATE TABLE seat ()",
            "CREATE TEMP TABLE scratch ()",
            "SELECT 1 INTO copied",
            "DO $$ BEGIN CREATE SEQUENCE numbers; END $$",
            "CREATE EXTENSION citext",
            "DROP SCHEMA public CASCADE",
            "GRANT ALL ON SCHEMA public TO ann",
            "DROP OWNED BY app",
            "REASSIGN OWNED BY app TO ann",
            "NOTIFY sold",
            "TABLE pg_replication_slots",
            "SELECT pg_current_wal_lsn()",
            "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')",
            "SELECT pg_notify('sold', '')",
        ] {
            assert!(admin.fails(statement, "0A000").hint.contains("\"interlock\""), "{statement}");
        }
        admin.fails("SELECT lo_create(0)", "0A000");
        admin.fails("UPDATE pg_database SET datconnlimit = 1", "0A000");
        admin.fails("CREATE DATABASE interlock", "42P04");
        admin.fails("TABLE seat", "42P01");
        assert_eq!(own.value("TABLE seat"), "1");
    }
    group.assert_identical();
}

#[test]
fn the_right_to_connect_is_that_of_each_database() {
    let group = Group::start(3);
    let refusal =
        |database| Session::connect(&in_database(&group.url_as(2, "ann", "x"), database)).err();
    let admin = connect(&group.superuser_url(1), "postgres");
    admin.run("CREATE ROLE ann LOGIN PASSWORD 'x'");
    admin.run("REVOKE CONNECT ON DATABASE interlock, template1 FROM PUBLIC");
    connect(&group.url_as(2, "ann", "x"), "postgres").fails("SELECT pg_advisory_lock(1)", "42501");
    assert_eq!(refusal("interlock").unwrap().code, "42501");
    assert_eq!(refusal("template1").unwrap().code, "42501");
}

#[test]
fn template1_stands_in_for_a_missing_postgres_and_one_with_tables_is_refused() {
    let group = Group::start(1);
    let (backdoor, url) = (group.backdoor(1), in_database(&group.url(1), "postgres"));
    let (socket, port) = (group.data_dir(1).join("run"), backdoor.value("SHOW port"));
    let login = "user=interlock_system dbname=postgres options='-c interlock.applier=on'";
    let importer = Session::connect(&format!("host={} port={port} {login}", socket.display()));
    importer.unwrap().run("CREATE TABLE public.imported ()");
    assert_eq!(Session::connect(&url).err().unwrap().code, "0A000");
    backdoor.run("ALTER DATABASE postgres ALLOW_CONNECTIONS false");
    assert_eq!(Session::connect(&url).unwrap().value("SELECT current_database()"), "template1");
}

#[test]
fn clients_of_the_groups_database_are_seen_and_kept_from_advisory_locks_from_there() {
    let group = Group::start(3);
    let admin = connect(&group.superuser_url(1), "postgres");
    admin.run("SELECT pg_advisory_lock(7)");
    for id in [1, 2] {
        let client = group.session(id);
        assert_eq!(client.value("SELECT pg_try_advisory_lock(7)"), "f");
        let pid = client.number("SELECT pg_backend_pid()");
        let database = format!("SELECT datname FROM pg_stat_activity WHERE pid = {pid}");
        assert_eq!(admin.value(&database), "interlock");
    }
}

#[test]
fn the_tools_that_visit_every_database_work() {
    let group = Group::start(3);
    group.run("CREATE TABLE seat (id int PRIMARY KEY)");
    let admin = group.superuser_url(1);
    let listed = run(tool(&group.url(2), "psql").arg("-XAtl")).succeeds();
    assert!(listed.contains("interlock|app|UTF8") && listed.contains("\npostgres|"));
    run(tool(&admin, "createuser").arg("ann")).succeeds();
    run(tool(&admin, "vacuumdb").args(["--all", "--analyze"])).succeeds();
    run(tool(&admin, "vacuumdb").args(["--all", "--full"])).succeeds();
    run(tool(&admin, "reindexdb").arg("--all")).succeeds();
    run(tool(&admin, "dropuser").arg("ann")).succeeds();
    group.assert_identical();
}

#[test]
fn pg_dumpall_restores_into_plain_postgres_and_into_a_new_group() {
    let (group, scratch) = (Group::start(3), scratch_dir());
    group.superuser(1).run(
        "CREATE ROLE ann LOGIN PASSWORD 'secret'; ALTER ROLE ann SET work_mem = '7MB';
         GRANT pg_monitor TO ann;
         ALTER DATABASE interlock SET statement_timeout = '1h';
         CREATE TABLE seat (id serial PRIMARY KEY, buyer text); ALTER TABLE seat OWNER TO ann;
         INSERT INTO seat (buyer) VALUES ('old')",
    );
    let dump = scratch.path().join("all.sql");
    run(tool(&group.superuser_url(1), "pg_dumpall").arg("-f").arg(&dump)).succeeds();
    let restore = |url: &str, dump: &Path| {
        let output = run(tool(url, "psql").args(["-Xqd", "postgres", "-f"]).arg(dump));
        let errors = output.stderr.lines().filter(|it| it.contains("ERROR"));
        assert_eq!(errors.filter(|it| !it.ends_with("already exists")).collect::<String>(), "");
        output.succeeds();
    };
    let check = |ann: Session| {
        ann.run("INSERT INTO seat (buyer) VALUES ('new')");
        assert_eq!(ann.run("SELECT buyer FROM seat ORDER BY id"), ["old", "new"]);
        let settings = "SELECT current_setting('work_mem'), current_setting('statement_timeout')";
        assert_eq!(ann.value(settings), "7MB|1h");
        assert_eq!(ann.value("SELECT pg_has_role('pg_monitor', 'USAGE')"), "t");
    };

    let plain = Plain::start();
    // This is the edit that the guide gives for a cluster whose first superuser has another name.
    let (edit, edited) =
        ("/^GRANT /s/ GRANTED BY interlock_system;$/;/", dump.with_extension("plain"));
    std::fs::write(&edited, run(Command::new("sed").arg(edit).arg(&dump)).succeeds()).unwrap();
    restore(&plain.url, &edited);
    check(connect(&plain.url.replace("plain@", "ann@"), "interlock"));

    // The dump sets the passwords of the roles that exist already, and psql then logs in again.
    let old = password(&group.superuser_url(1));
    drop(group);
    let second = Group::start(3);
    let admin = second.superuser(1);
    admin.run(&format!("ALTER ROLE admin PASSWORD '{old}'"));
    restore(&second.url_as(1, "admin", &old), &dump);
    for (role, url) in [("admin", second.superuser_url(1)), ("app", second.url(1))] {
        admin.run(&format!("ALTER ROLE {role} PASSWORD '{}'", password(&url)));
    }
    let ann = Session::connect(&second.url_as(2, "ann", "secret")).unwrap();
    ann.run("SET interlock.consistency = synchronized");
    check(ann);
    second.assert_identical();
}
