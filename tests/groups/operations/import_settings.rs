//! `interlock init`: a database means what it meant before, lacks no commit, and has a superuser.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime};

use interlock_tests::{
    Group, Machine, MemberId, Session, State, copy, eventually, interlock, run, wait_until,
};

use super::import::{import, source};
use super::operator::plain_postgres;

/// Has the server run a shell command in its data directory.
fn shell(command: &str) -> String {
    format!("COPY (VALUES ('')) TO PROGRAM $shell$ cat >/dev/null; {command} $shell$")
}

fn start(machine: &mut Machine) {
    machine.start();
    machine.wait_for_state(State::Online);
}

#[test]
fn an_import_keeps_the_settings_that_change_what_a_statement_means() {
    let lines = r#"timezone = 'Europe/Berlin' # ours
        DateStyle = 'iso, dmy'
        search_path = '"Rail way", public'
        intervalstyle = sql_standard
        app.operator = 'Ann''s # 1'
        work_mem = 5MB"#;
    let (mut machine, output) = import(&format!(
        r#"CREATE SCHEMA "Rail way" AUTHORIZATION app;
           ALTER DATABASE interlock SET intervalstyle = iso_8601; {};

           ALTER SYSTEM SET default_transaction_isolation = 'repeatable read'"#,
        shell(&format!("cat >>postgresql.conf <<'END'\n{lines}\nEND\n"))
    ));
    let said = output.succeeds();
    assert!(said.contains("timezone = 'Europe/Berlin'") && said.contains("work_mem"), "{said}");
    start(&mut machine);
    let app = machine.session("secret");
    let departure = "SELECT timestamptz '01.02.2027 08:00' AT TIME ZONE 'UTC'";
    assert_eq!(app.value(departure), "2027-02-01 07:00:00");
    assert_eq!(app.value("SELECT current_schema, interval '1 day'"), "Rail way|P1D");
    assert_eq!(app.value("SHOW app.operator"), "Ann's # 1");
    assert_eq!(app.value("SHOW transaction_isolation"), "repeatable read");
}

#[test]
fn a_role_that_the_server_rejected_cannot_log_in_after_an_import() {
    let rules = "host all partner all reject\nhost all all 127.0.0.1/32 md5";
    let write = shell(&format!("echo '{rules}' >pg_hba.conf"));
    let (mut machine, output) =
        import(&format!("CREATE ROLE partner LOGIN PASSWORD 'secret'; {write}"));
    output.succeeds();
    start(&mut machine);
    machine.session("secret");
    let partner = machine.url("secret").replace("app:", "partner:");
    assert_eq!(Session::connect(&partner).err().unwrap().code, "28000");

    let write = shell("echo 'host all partner kiosk.example reject' >>pg_hba.conf");
    import(&write).1.fails_with("a member cannot follow");
}

#[test]
fn a_setting_that_a_group_has_anyway_is_not_carried_over() {
    let said = import("ALTER SYSTEM SET default_transaction_isolation = 'Read Committed'").1;
    let said = said.succeeds();
    assert!(
        !said.contains("default_transaction_isolation") && !said.contains("datestyle"),
        "{said}"
    );
}

#[test]
fn a_copy_without_its_settings_says_what_it_assumes() {
    let said = import(&shell("rm postgresql.conf")).1.succeeds();
    assert!(said.contains("has no postgresql.conf, so TimeZone is UTC"), "{said}");
}

#[test]
fn a_restore_keeps_the_time_zone_that_its_group_had() {
    let group = Group::start_with(1, &["postgres.settings.timezone=Asia/Tokyo"]);
    let mut machine = Machine::bare();
    let (backup, config) = (machine.path("backup"), group.dev().config_path(MemberId(1)));
    let backup = backup.to_str().unwrap();
    interlock(&["backup", backup, "--config", config.to_str().unwrap()]).succeeds();
    let said = machine.init(&["--from", backup]).succeeds();
    assert!(!said.contains("password"), "its superuser could log in: {said}");
    start(&mut machine);
    let url = group.url(1);
    let password = url.split([':', '@']).nth(2).unwrap();
    assert_eq!(machine.session(password).value("SHOW timezone"), "Asia/Tokyo");
}

#[test]
fn a_copy_that_has_yet_to_read_its_archive_is_refused() {
    let archive = "echo \"restore_command = 'cp /archive/%f %p'\" >>postgresql.auto.conf";
    for signal in ["recovery", "standby"] {
        let (machine, output) = import(&shell(&format!("{archive}; touch {signal}.signal")));
        output.fails_with("it has yet to recover from an archive");
        assert!(!machine.path("interlock.toml").exists());
    }
    let said = import(&shell("touch standby.signal")).1.succeeds();
    assert!(said.contains("holds only what that had received"), "{said}");
}

#[test]
fn an_import_leaves_a_superuser_who_can_log_in() {
    for sql in ["", "ALTER ROLE CURRENT_USER NOLOGIN PASSWORD 'old' VALID UNTIL '2001-01-01'"] {
        let (mut machine, output) = import(sql);
        let said = output.succeeds();
        let login = said.lines().find_map(|line| line.strip_prefix("  superuser ")).expect(&said);
        let (role, password) = login.split_once(": ").unwrap();
        start(&mut machine);
        let url = machine.url(password).replacen("//app:", &format!("//{role}:"), 1);
        assert_eq!(eventually(|| Session::connect(&url)).value("SHOW is_superuser"), "on");
    }
}

#[test]
fn a_copy_that_lacks_an_included_file_is_refused() {
    let including = |how| import(&shell(&format!("echo \"{how} 'conf.d'\" >>postgresql.conf"))).1;
    for how in ["include", "include_dir"] {
        including(how).fails_with("could not read its settings in");
    }
    let said = including("include_if_exists").succeeds();
    assert!(said.contains("conf.d\" is missing"), "{said}");
}

#[test]
fn an_import_skips_the_files_that_postgresql_skips() {
    let files = "mkdir -p conf.d/old.conf; echo app.hidden = 1 >conf.d/.old.conf; \
                 echo app.shown = 1 >conf.d/new.conf; echo \"include_dir 'conf.d'\" >>postgresql.conf";
    let said = import(&shell(files)).1.succeeds();
    assert!(said.contains("app.shown") && !said.contains("app.hidden"), "{said}");
}

/// A session of a group that was restored from this member's backup.
fn restored(original: &Machine) -> (Machine, Session) {
    restored_with(original, "")
}

/// Likewise, as if the member's settings had also had these lines.
fn restored_with(original: &Machine, lines: &str) -> (Machine, Session) {
    let mut machine = Machine::bare();
    let backup = machine.path("backup").display().to_string();
    original.interlock(&["backup", &backup]).succeeds();
    let file = machine.path("backup").join("postgresql.auto.conf");
    let carried = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, carried.replacen('\n', &format!("\n{lines}"), 1)).unwrap();
    machine.init(&["--from", &backup]).succeeds();
    start(&mut machine);
    let session = machine.session("secret");
    (machine, session)
}

#[test]
fn init_takes_the_choice_of_locking_and_says_which_holds() {
    let (_scratch, plain) = source(&[], "");
    let found = |arguments: &[&str], expected: &str| {
        let mut machine = Machine::bare();
        let said = machine.init(arguments).succeeds();
        assert!(said.contains(&format!("interlock.locking is {expected}:")), "{said}");
        start(&mut machine);
        let drawn = said.lines().find_map(|it| it.strip_prefix("  owner app: "));
        let session = machine.session(drawn.unwrap_or("secret"));
        assert_eq!(session.value("SHOW interlock.locking"), expected, "{arguments:?}");
        machine
    };
    found(&["--owner", "app"], "off");
    found(&["--owner", "app", "--locking", "on"], "on");
    found(&["--from", plain.to_str().unwrap()], "off");
    let original = found(&["--from", plain.to_str().unwrap(), "--locking", "on"], "on");
    let backup = original.path("backup").display().to_string();
    original.interlock(&["backup", &backup]).succeeds();
    found(&["--from", &backup], "on");
    found(&["--from", &backup, "--locking", "off"], "off");
    assert!(Machine::bare().init(&["--locking", "maybe"]).stderr.contains("--locking"));
}

#[test]
fn a_restore_keeps_the_mode_that_its_group_had() {
    let (mut original, _) = import("");
    let settings = "'interlock.optimistic' = true\n'interlock.consistency' = 'local'";
    original.edit("\n[postgres.settings]", &format!("\n[postgres.settings]\n{settings}"));
    start(&mut original);
    let mode = "SHOW interlock.optimistic; SHOW interlock.locking; SHOW interlock.consistency";
    // A member of 0.2.0 could have this in its file, and so in its backup.
    let former = "interlock.locking = 'true'\n";
    assert_eq!(restored_with(&original, former).1.run(mode), ["on", "on", "local"]);
    let locking = "DO $$ BEGIN
        EXECUTE format('ALTER DATABASE %I SET interlock.locking = on', current_database()); END $$";
    original.session("secret").run(locking);
    assert_eq!(restored(&original).1.run(mode), ["on", "on", "local"]);
}

#[test]
fn a_backup_is_not_judged_by_the_settings_of_the_server_that_its_group_was_imported_from() {
    let (mut original, output) = import(&format!(
        "{};\n\nALTER SYSTEM SET default_transaction_isolation = 'read committed'",
        shell("echo default_transaction_isolation = serializable >>postgresql.conf")
    ));
    output.succeeds();
    start(&mut original);
    assert_eq!(restored(&original).1.value("SHOW transaction_isolation"), "read committed");
}

/// An unpacked tar backup names them only there.
#[test]
fn a_copy_with_a_map_of_tablespaces_is_refused() {
    let (_scratch, plain) = source(&[], "");
    fs::write(plain.join("tablespace_map"), format!("16400 {}/archive\n", plain.display()))
        .unwrap();
    Machine::bare().init(&["--from", plain.to_str().unwrap()]).fails_with("it has tablespaces");
}

#[test]
fn an_import_keeps_what_the_settings_left_to_a_default() {
    let (mut machine, output) = import(&format!(
        "ALTER ROLE app SET datestyle = 'ISO'; {}",
        shell("echo \"datestyle = 'sql, dmy'\" >postgresql.conf")
    ));
    output.succeeds();
    start(&mut machine);
    let shown = machine.session("secret").run("SHOW datestyle; SHOW default_text_search_config");
    assert_eq!(shown, ["ISO, DMY", "pg_catalog.simple"]);
}

#[test]
fn a_file_that_may_be_another_servers_does_not_override_the_one_in_the_copy() {
    let (scratch, plain) = source(&[], "");
    let outer = scratch.path().join("postgresql.conf");
    fs::write(&outer, "timezone = 'Asia/Tokyo'").unwrap();
    fs::write(plain.join("postgresql.conf"), "timezone = 'Europe/Berlin'").unwrap();
    let options = format!("postgres \"-c\" \"config_file={}\"", outer.display());
    fs::write(plain.join("postmaster.opts"), options).unwrap();
    let init_if_written = |time| {
        fs::File::open(&outer).unwrap().set_modified(time).unwrap();
        Machine::bare().init(&["--from", plain.to_str().unwrap()])
    };
    init_if_written(SystemTime::UNIX_EPOCH).fails_with("its postgresql.conf differs from");
    let said = init_if_written(SystemTime::now() + Duration::from_secs(60)).succeeds();
    assert!(said.contains("Europe/Berlin"), "{said}");
}

#[test]
fn a_member_that_lacks_the_locale_of_a_stored_setting_does_not_serve() {
    let (mut machine, output) = import(
        "ALTER ROLE app SET lc_monetary = 'C';
         UPDATE pg_db_role_setting SET setconfig = '{lc_monetary=xx_XX.UTF-8}'",
    );
    output.succeeds();
    machine.start();
    wait_until("it says what it lacks", || {
        assert!(!machine.admin().status().is_ok_and(|it| it.state == State::Online));
        machine.log().contains("lacks the locale or time zone")
    });
}

#[test]
fn a_backup_is_not_refused_for_what_its_group_took() {
    let (mut original, _) = import("ALTER ROLE app SUPERUSER");
    start(&mut original);
    let session = original.session("secret");
    session.run(
        "CREATE FUNCTION unlock() RETURNS void AS 'pg_advisory_unlock_all' LANGUAGE internal;
         CREATE FUNCTION gap(float8, float8) RETURNS float8 AS 'float8mi' LANGUAGE internal IMMUTABLE;
         CREATE TYPE stretch AS RANGE (subtype = float8, subtype_diff = gap)",
    );
    let in_sql = "CREATE OR REPLACE FUNCTION gap(float8, float8) RETURNS float8 IMMUTABLE RETURN 1";
    restored(&original).1.fails(in_sql, "0A000");
}

#[test]
fn the_time_zone_of_one_machine_is_not_carried_over() {
    import(&shell("echo timezone = localtime >>postgresql.conf")).1.fails_with("is localtime");
}

/// The standby has the WAL of the new timeline, and its control file is still on the old.
#[test]
fn a_standby_is_imported_with_the_commits_that_followed_a_failover() {
    let (scratch, primary) = source(&[], "SET ROLE app; CREATE TABLE booking (seat int)");
    let standby = scratch.path().join("standby");
    copy(&primary, &standby);
    let single = ["--single", "-F", "-c", "exit_on_error=on", "interlock"];
    plain_postgres(&primary, "postgres", &single, &shell("touch standby.signal"));
    let options = format!("-F -c listen_addresses= -k {}", primary.display());
    for step in [&["start", "-l", "/dev/null", "-o", &options][..], &["promote"], &["stop"]] {
        plain_postgres(&primary, "pg_ctl", step, "");
    }
    plain_postgres(&primary, "postgres", &single, "INSERT INTO booking VALUES (7)");
    fs::remove_dir_all(standby.join("pg_wal")).unwrap();
    fs::rename(primary.join("pg_wal"), standby.join("pg_wal")).unwrap();
    fs::write(standby.join("standby.signal"), "").unwrap();
    let mut machine = Machine::bare();
    machine.init(&["--from", standby.to_str().unwrap()]).succeeds();
    start(&mut machine);
    assert_eq!(
        machine.session("secret").run("INSERT INTO booking VALUES (8); TABLE booking"),
        ["7", "8"]
    );
}

#[test]
fn a_backup_without_its_label_is_not_restored() {
    let [mut original, machine] = [(); 2].map(|()| Machine::bare());
    original.init(&[]).succeeds();
    start(&mut original);
    let backup = machine.path("backup");
    original.interlock(&["backup", backup.to_str().unwrap()]).succeeds();
    // A member that has ever fetched the database has a file of that name.
    fs::rename(backup.join("backup_label"), backup.join("backup_label.old")).unwrap();
    machine.init(&["--from", backup.to_str().unwrap()]).fails_with("has no backup_label");
    // As in a copy of a standby that was running.
    fs::write(backup.join("standby.signal"), "").unwrap();
    machine.init(&["--from", backup.to_str().unwrap()]).fails_with("has no backup_label");
}

#[test]
fn an_import_onto_an_empty_volume_can_be_repeated_after_a_refusal() {
    let ((_scratch, plain), machine) = (source(&[], "CREATE UNLOGGED TABLE t ()"), Machine::bare());
    let kept = machine.data_dir().join("lost+found");
    fs::create_dir_all(&kept).unwrap();
    for _ in 0..2 {
        machine.init(&["--from", plain.to_str().unwrap()]).fails_with("is unlogged");
    }
    assert!(kept.exists());
}

#[test]
fn an_import_keeps_settings_that_are_spelled_in_rare_ways() {
    let day_first = shell(r#"echo 'postgres "-e"' >postmaster.opts"#);
    for (setup, query, expected) in [
        (
            format!("{day_first};\n\nALTER SYSTEM SET search_path = pg_catalog"),
            "SELECT date '1/2/2020', current_schema",
            "2020-02-01|pg_catalog",
        ),
        (
            format!(
                "CREATE TEXT SEARCH CONFIGURATION public.mine (COPY = german); {}",
                shell("echo default_text_search_config = mine >>postgresql.conf")
            ),
            "SELECT to_tsvector('Karten')",
            "'kart':1",
        ),
    ] {
        let (mut machine, output) = import(&setup);
        output.succeeds();
        start(&mut machine);
        assert_eq!(machine.session("secret").value(query), expected);
    }
}

#[test]
fn a_restore_of_a_stopped_member_keeps_its_settings_and_needs_its_log_applied() {
    let group = Group::start_with(3, &["postgres.settings.timezone=Europe/Berlin"]);
    group.run("CREATE TABLE sale ()");
    group.assert_identical();
    eventually(|| group.admin(1).hand_over(Some(MemberId(1))));
    group.slow(3, 1);
    let seller = group.session(1);
    (0..300).for_each(|_| drop(seller.run("INSERT INTO sale DEFAULT VALUES")));
    let last = group.status(1).log.readable;
    wait_until("it has logged them", || group.status(3).log.readable >= last);
    group.stop(3);
    let sources = [group.data_dir(3), group.data_dir(3).join("pg")];
    let restore =
        |machine: &Machine, at: usize| machine.init(&["--from", sources[at].to_str().unwrap()]);
    let refusal = restore(&Machine::bare(), 1);
    assert!(refusal.stderr.contains("rename `log`"), "{refusal:?}");
    refusal.fails_with("log has commits that it has not applied");

    [1, 2].into_iter().for_each(|id| group.kill(id));
    group.operate(3, &["recover", "--survivors", "3", "--accept-loss"]).succeeds();
    group.restart(3);
    group.wait_online(&[3]);
    group.stop(3);
    for at in 0..sources.len() {
        let mut machine = Machine::bare();
        assert!(!restore(&machine, at).succeeds().contains("may lack"));
        start(&mut machine);
        let kept = "SELECT count(*), current_setting('timezone'),
                           current_setting('transaction_isolation') FROM sale";
        let session = machine.session(group.url(1).split([':', '@']).nth(2).unwrap());
        assert_eq!(session.value(kept), "300|Europe/Berlin|read committed");
    }
}

#[test]
fn an_import_keeps_the_encoding_of_clients_that_name_none() {
    let (mut machine, output) = import("ALTER SYSTEM SET client_encoding = 'LATIN1'");
    output.succeeds();
    start(&mut machine);
    let mut psql = Command::new("psql");
    psql.env_remove("PGCLIENTENCODING").args([&machine.url("secret"), "-XAtc"]);
    assert_eq!(run(psql.arg("SELECT length('ü')")).succeeds().trim(), "2");
    assert_eq!(machine.session("secret").value("SELECT length('ü')"), "1");
}

#[test]
fn a_restore_keeps_the_types_that_its_operator_has_vouched_for() {
    let (mut original, _) = import("");
    let setting = "'interlock.portable_types' = 'semver, public.complex'";
    original.edit("\n[postgres.settings]", &format!("\n[postgres.settings]\n{setting}"));
    start(&mut original);
    let (_machine, session) = restored(&original);
    assert_eq!(session.value("SHOW interlock.portable_types"), "semver, public.complex");
}

#[test]
fn a_copy_that_may_not_be_whole_is_restored_only_on_the_operators_word() {
    let group = Group::start(1);
    group.run("CREATE TABLE sale AS SELECT generate_series(1, 1000) seat");
    let table = group.backdoor(1).value("SELECT pg_relation_filepath('public.sale')");
    let [backup, member] = ["backup", "copy"].map(|name| group.dir().join(name));
    group.operate(1, &["backup", backup.to_str().unwrap()]).succeeds();
    fs::remove_file(backup.join("backup_manifest")).unwrap();
    group.stop(1);
    copy(&group.data_dir(1), &member);
    fs::write(member.join("pg").join(table), "").unwrap();
    for source in [backup, member] {
        let restore = || Machine::bare().init(&["--from", source.to_str().unwrap()]);
        restore().fails_with("may not be whole");
        fs::write(source.join("accept-copy"), "").unwrap();
        restore().succeeds();
    }
}

#[test]
fn a_restore_keeps_a_members_settings_without_its_log_and_says_if_it_lacks_them() {
    let group = Group::start_with(1, &["postgres.settings.timezone=Europe/Berlin"]);
    group.stop(1);
    let (member, bare) = (group.data_dir(1), group.dir().join("bare"));
    copy(&member.join("pg"), &bare);
    fs::rename(member.join("log"), member.join("unused")).unwrap();
    for (source, note) in [(member, "timezone = 'Europe/Berlin'"), (bare, "its member's settings")]
    {
        fs::write(source.join("accept-copy"), "").unwrap();
        let said = Machine::bare().init(&["--from", source.to_str().unwrap()]).succeeds();
        assert!(said.contains(note), "{said}");
    }
}
