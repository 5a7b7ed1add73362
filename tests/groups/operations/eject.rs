//! `interlock eject`, with a PostgreSQL that never had Interlock as the control.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use interlock_tests::{
    Group, Machine, MemberId, Output, Plain, Session, State, Stopped, executable, interlock,
    pg_config, run, scratch_dir, wait_until,
};

/// Uses each kind of function that we replace, in each kind of place that stores a call.
const SCHEMA: &str = "
    CREATE TABLE booking (id serial PRIMARY KEY, code bigint GENERATED ALWAYS AS IDENTITY, note text);
    CREATE TABLE seat (id int PRIMARY KEY, booking int REFERENCES booking) PARTITION BY HASH (id);
    CREATE TABLE seat_0 PARTITION OF seat FOR VALUES WITH (MODULUS 1, REMAINDER 0);
    CREATE TABLE lonely (note text DEFAULT ':funcid 9901 ');
    CREATE SEQUENCE countdown INCREMENT -1;
    CREATE DOMAIN ticket AS bigint DEFAULT nextval('countdown');
    CREATE VIEW locker AS SELECT pg_try_advisory_xact_lock(1, 2) AS locked, pg_notify('a', 'b')::text;
    CREATE VIEW busy AS SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity WHERE false;
    CREATE FUNCTION draw(step bigint DEFAULT nextval('countdown')) RETURNS bigint
        BEGIN ATOMIC SELECT pg_advisory_unlock_all(); SELECT currval('countdown'); END;
    CREATE OPERATOR <@> (RIGHTARG = regclass, FUNCTION = nextval);
    CREATE VIEW drawn AS SELECT <@> 'countdown'::regclass AS value;
    CREATE POLICY calm ON lonely USING (pg_try_advisory_xact_lock_shared(7));
    CREATE ROLE clerk;
    REVOKE EXECUTE ON FUNCTION pg_notify FROM PUBLIC;
    GRANT EXECUTE ON FUNCTION pg_notify TO clerk;
    ALTER ROLE clerk SET work_mem = '5MB'";

const SALE: &str = "INSERT INTO booking (note) SELECT 'x' FROM generate_series(1, 500)";

/// What the catalogs hold besides users' objects, to the last column, and how many rows each has.
fn catalogs(session: &Session) -> Vec<String> {
    let mut lines = session.run(
        "SELECT (to_jsonb(p) - 'proacl' - 'proargdefaults')::text || pg_get_function_arguments(oid)
         FROM pg_proc p WHERE oid < 16384 AND prosqlbody IS NULL
         UNION ALL SELECT d::text FROM pg_description d WHERE objoid < 16384
         UNION ALL SELECT d::text FROM pg_depend d WHERE objid < 16384 AND refobjid < 16384
         UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite
         UNION ALL SELECT concat_ws(' ', relname, relhastriggers, relreplident) FROM pg_class
             WHERE relnamespace = 'public'::regnamespace
         UNION ALL SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_(toast_)?temp_'
         UNION ALL SELECT setconfig::text FROM pg_db_role_setting",
    );
    let names =
        "SELECT relname FROM pg_class WHERE relkind = 'r' AND NOT relisshared AND oid < 10000
                 AND relname NOT IN ('pg_statistic', 'pg_namespace')";
    for name in session.run(names) {
        lines.push(format!("{name}: {}", session.value(&format!("SELECT count(*) FROM {name}"))));
    }
    lines.sort();
    lines
}

fn dump(url: &str) -> Vec<String> {
    let text = run(Command::new("pg_dump").args(["--schema-only", "--no-owner", url])).succeeds();
    text.lines().filter(|line| !line.contains("restrict ")).map(str::to_owned).collect()
}

#[track_caller]
fn assert_same(ejected: &[String], control: &[String]) {
    let only = |a: &[String], b: &[String]| -> Vec<String> {
        a.iter().filter(|line| !b.contains(line)).cloned().collect()
    };
    assert!(
        ejected == control,
        "{:#?}\ncontrol: {:#?}",
        only(ejected, control),
        only(control, ejected)
    );
}

pub fn config_of(group: &Group, id: u64) -> String {
    group.dev().config_path(MemberId(id)).display().to_string()
}

pub fn eject(group: &Group, id: u64, options: &[&str]) -> Output {
    interlock(&[&["eject", "--config", &config_of(group, id)], options].concat())
}

/// Serves an ejected directory to the group's superuser, with the password that it had.
pub fn serve(group: &Group, data: &Path) -> (Plain, Session) {
    let url = group.superuser_url(1);
    let (login, place) = url.trim_start_matches("postgresql://").split_once('@').unwrap();
    let plain = Plain::start_on(data, login, place.split_once('/').unwrap().1);
    let session = Session::connect(&plain.url).unwrap();
    (plain, session)
}

pub fn backup_of(group: &Group, name: &str) -> PathBuf {
    let backup = group.dir().join(name);
    group.dev().back_up(MemberId(1), &backup).unwrap();
    backup
}

fn control() -> (Plain, Session) {
    let plain = Plain::start();
    let session = Session::connect(&plain.url).unwrap();
    session.run(SCHEMA);
    (plain, session)
}

fn assert_works(session: &Session) {
    session.run(SALE);
    assert_eq!(session.value("SELECT count(*) = count(DISTINCT code) FROM booking"), "t");
    session.run("SELECT * FROM locker, drawn, draw(); SELECT * FROM busy");
    assert_eq!(session.number("SELECT count(*) FROM pg_proc WHERE probin = 'interlock'"), 0);
}

#[test]
fn an_ejected_member_is_a_plain_postgres_and_cannot_rejoin() {
    let group = Group::start(3);
    let superuser = group.superuser(1);
    superuser.run(SCHEMA);
    superuser.run("ALTER ROLE clerk SET interlock.consistency = synchronized");
    let drawn = [1, 2, 3].map(|id| {
        let session = group.superuser(id);
        session.run(SALE);
        session.number("SELECT nextval('booking_id_seq')")
    });
    eject(&group, 1, &[]).fails_with("another member is running");
    group.synchronized(1).run("SELECT 1");
    group.stop(1);
    assert!(eject(&group, 1, &[]).succeeds().contains("is now a plain PostgreSQL"));
    eject(&group, 1, &[]).fails_with("a plain PostgreSQL's already");
    interlock(&["run", "--config", &config_of(&group, 1)]).fails_with("was ejected");

    let data = group.data_dir(1).join("pg");
    let ((ejected, session), (control, control_session)) = (serve(&group, &data), control());
    assert_same(&catalogs(&session), &catalogs(&control_session));
    assert_same(&dump(&ejected.url), &dump(&control.url));
    assert_eq!(session.number("SELECT count(*) FROM booking"), 1500);
    assert!(session.number("SELECT nextval('booking_id_seq')") > drawn.into_iter().max().unwrap());
    assert_works(&session);
    let checks = ["--install-missing", "--heapallindexed", "--parent-check", &ejected.url];
    run(Command::new(Path::new(&pg_config("--bindir")).join("pg_amcheck")).args(checks)).succeeds();
    let founder = session.value("SELECT 10::regrole");
    ejected.shut_down();

    // pg_upgrade also takes a database to its own version, and needs no more of ours for that.
    let (place, programs) = (group.dir().join("upgrade"), pg_config("--bindir"));
    std::fs::create_dir(&place).unwrap();
    run(Command::new("chown").arg("--reference").args([&data, &place])).succeeds();
    let program = |name| interlock_dev::PlainPostgres::program(name, &place).unwrap();
    let blank = ["-D", "new", "-U", &founder, "-kN", "--locale=C", "--lc-ctype=C.UTF-8"];
    run(program("initdb").args(blank).args(["-E", "UTF8"])).succeeds();
    let blank = Plain::start_on(&place.join("new"), &founder, "template1");
    for sql in ["DROP DATABASE postgres", "CREATE DATABASE postgres"] {
        Session::connect(&blank.url).unwrap().run(sql);
    }
    blank.shut_down();
    let upgrade = ["-b", &programs, "-D", "new", "-U", &founder, "-N", "-d"];
    run(program("pg_upgrade").args(upgrade).arg(&data)).succeeds();
    let url = group.superuser_url(1);
    let upgraded = Plain::start_on(&place.join("new"), &founder, url.rsplit('/').next().unwrap());
    assert_works(&Session::connect(&upgraded.url).unwrap());

    // The member itself may come back, with an empty directory.
    group.wipe(1);
    group.restart(1);
    group.assert_identical();
}

#[test]
fn commits_that_are_only_in_the_log_are_not_given_up_unasked() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (id int PRIMARY KEY)");
    let followers = group.others(&[group.leader()]);
    let seller = group.session(group.leader());
    followers.iter().for_each(|&id| drop(group.synchronized(id).run("SELECT 1")));
    followers.iter().for_each(|&id| drop(group.superuser(id).run("CHECKPOINT")));
    let appliers = Stopped::appliers(&group, &followers);
    let certified = |id| group.status(id).replication.unwrap().tally.commits;
    let before = certified(followers[0]);
    seller.run("INSERT INTO booking VALUES (1)");
    seller.run("INSERT INTO booking VALUES (2)");
    wait_until("all have both", || followers.iter().all(|&id| certified(id) >= before + 2));
    followers.iter().for_each(|&id| group.kill(id));
    drop(appliers);

    eject(&group, followers[0], &[]).fails_with("was not shut down");
    // The refusal has cost the member nothing.
    group.restart(followers[0]);
    group.wait_online(&followers[..1]);
    assert!(!group.log(followers[0]).contains("receiving the database"));
    group.synchronized(followers[0]).run("SELECT 1");
    group.stop(followers[0]);
    eject(&group, followers[0], &[]).succeeds();
    eject(&group, followers[1], &["--accept-loss"]).succeeds();
    for (id, rows) in [(followers[0], 2), (followers[1], 0)] {
        let (_plain, session) = serve(&group, &group.data_dir(id).join("pg"));
        assert_eq!(session.number("SELECT count(*) FROM booking"), rows);
    }
}

#[test]
fn a_member_that_was_stopped_with_a_backlog_is_refused_and_can_go_on() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (id serial PRIMARY KEY)");
    let slow = group.follower();
    let seller = group.session(group.others(&[slow])[0]);
    group.synchronized(slow).run("SELECT 1");
    group.slow(slow, 1);
    (0..300).for_each(|_| drop(seller.run("INSERT INTO booking DEFAULT VALUES")));
    let certified = || group.status(slow).replication.unwrap().tally.commits;
    wait_until("they are in its log", || certified() >= 300);
    group.stop(slow);
    eject(&group, slow, &[]).fails_with("commits that its database lacks");

    group.restart(slow);
    group.assert_identical();
    assert!(!group.log(slow).contains("receiving the database"));
}

#[test]
fn a_backup_is_ejected_however_often_that_is_interrupted() {
    let group = Group::start(1);
    group.superuser(1).run(&format!("{SCHEMA}; {SALE}"));
    let (first, second) = (backup_of(&group, "first"), backup_of(&group, "second"));
    let started = Instant::now();
    interlock(&["eject", first.to_str().unwrap()]).succeeds();
    let step = started.elapsed() / 8;

    let mut life = Duration::ZERO;
    loop {
        life += step;
        let mut command = Command::new(executable());
        let mut child = command
            .arg("eject")
            .arg(&second)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        std::thread::sleep(life);
        child.kill().unwrap();
        let output = child.wait_with_output().unwrap();
        if output.status.code().is_some() {
            let complaint = String::from_utf8_lossy(&output.stderr);
            assert!(
                output.status.success() || complaint.contains("PostgreSQL's already"),
                "{complaint}"
            );
            break;
        }
    }
    let (_plain, session) = serve(&group, &second);
    assert_same(&catalogs(&session), &catalogs(&control().1));
    assert_works(&session);
}

#[test]
fn what_uses_our_objects_is_named_and_unfinished_indexes_are_left_as_postgres_would() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("CREATE TABLE sale (seat int, name text DEFAULT interlock.transaction_id())");
    session.run("INSERT INTO sale VALUES (1, 'a'), (1, 'b')");
    session.fails("CREATE UNIQUE INDEX CONCURRENTLY one_each ON sale (seat)", "23505");
    let stage = "SELECT relreplident FROM pg_class WHERE relname = 'one_each'";
    assert_ne!(session.value(stage), "n");
    let backup = backup_of(&group, "backup");
    let path = backup.to_str().unwrap();
    interlock(&["eject", path]).fails_with("default value for column name of table public.sale");
    let printed = interlock(&["eject", path, "--cascade"]).succeeds();
    assert!(printed.contains("index public.one_each was not finished"), "{printed}");
    let (_plain, session) = serve(&group, &backup);
    assert_eq!(session.value(stage), "n");
    session.run("DELETE FROM sale WHERE name = 'b'");
    session.run("REINDEX INDEX one_each");
    session.fails("INSERT INTO sale VALUES (1)", "23505");

    let own = group.data_dir(1).join("pg");
    interlock(&["eject", own.to_str().unwrap()]).fails_with("it is a member's database");
}

#[test]
fn a_database_that_was_adopted_comes_back_as_it_was() {
    let original = Plain::start();
    Session::connect(&original.url).unwrap().run("CREATE DATABASE interlock");
    let session = Session::connect(&original.url.replace("/postgres", "/interlock")).unwrap();
    session.run(&format!("{SCHEMA}; ALTER ROLE plain PASSWORD 'secret'"));
    // Otherwise the import would make the server's time zone a setting of the database.
    session.run("ALTER DATABASE interlock SET TimeZone = 'Europe/Paris'");
    let before = (catalogs(&session), session.run("SELECT rolname FROM pg_authid ORDER BY 1"));
    let mut machine = Machine::bare();
    let copy = machine.path("copy");
    run(Command::new("pg_basebackup")
        .args(["-c", "fast", "-N", "-d", &original.url, "-D"])
        .arg(&copy))
    .succeeds();
    machine.init(&["--from", copy.to_str().unwrap()]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    let url = machine.url("secret");
    let place = url.split_once('@').unwrap().1.split_once('/').unwrap().0;
    let member = Session::connect(&format!("postgresql://plain:secret@{place}/interlock")).unwrap();
    member.run(SALE);
    member.run("SELECT * FROM locker, drawn, draw(); SELECT * FROM busy");
    // That gives a maintenance database our objects, which the member's role makes.
    Session::connect(&format!("postgresql://plain:secret@{place}/postgres")).unwrap();
    machine.end(nix::sys::signal::Signal::SIGTERM);

    machine.interlock(&["eject"]).succeeds();
    let elsewhere = scratch_dir();
    std::fs::rename(machine.data_dir().join("pg"), elsewhere.path().join("pg")).unwrap();
    let ejected = Plain::start_on(&elsewhere.path().join("pg"), "plain:secret", "interlock");
    let session = Session::connect(&ejected.url).unwrap();
    assert_same(&catalogs(&session), &before.0);
    assert_eq!(session.run("SELECT rolname FROM pg_authid ORDER BY 1"), before.1);
    assert_works(&session);
}

#[test]
fn a_plain_postgres_refuses_to_drop_the_extension_from_a_backup_and_names_eject() {
    let group = Group::start(1);
    group.superuser(1).run(SCHEMA);
    let backup = backup_of(&group, "backup");
    std::fs::write(backup.join("pg_hba.conf"), "host all all all trust\n").unwrap();
    run(Command::new("chown")
        .args(["-R", "--reference"])
        .args([&group.data_dir(1).join("pg"), &backup]))
    .succeeds();
    let (plain, session) = serve(&group, &backup);
    let psql = |sql| run(Command::new("psql").args(["-X", &plain.url, "-c", sql]));
    for sql in ["DROP EXTENSION interlock", "DROP EXTENSION interlock CASCADE"] {
        psql(sql).fails_with("run_the_command_interlock_eject");
    }
    session.fails(
        "ALTER DOMAIN interlock.leaving DROP CONSTRAINT run_the_command_interlock_eject CASCADE",
        "2BP01",
    );
    session.fails("DROP DOMAIN interlock.leaving CASCADE", "2BP01");
    session.fails("DROP SCHEMA interlock CASCADE", "2BP01");
    drop(session);
    plain.shut_down();
    // Its manifest no longer fits, since a server has run on it.
    interlock(&["eject", backup.to_str().unwrap()]).fails_with("its files cannot be checked");
    interlock(&["eject", backup.to_str().unwrap(), "--accept-loss"]).succeeds();
    assert_works(&serve(&group, &backup).1);
}

#[test]
fn pg_dump_warns_of_nothing() {
    let group = Group::start(1);
    group.superuser(1).run(SCHEMA);
    let dump = run(Command::new("pg_dump").arg(group.superuser_url(1)));
    assert_eq!(dump.stderr, "");
    dump.succeeds();
}

#[test]
fn a_database_without_plpgsql_is_ejected_and_stays_without() {
    let group = Group::start(1);
    group.superuser(1).run(SCHEMA);
    group.superuser(1).run("DROP EXTENSION plpgsql");
    let backup = backup_of(&group, "backup");
    interlock(&["eject", backup.to_str().unwrap()]).succeeds();
    let ((_ejected, session), (_control, control)) = (serve(&group, &backup), control());
    control.run("DROP EXTENSION plpgsql");
    assert_same(&catalogs(&session), &catalogs(&control));
    assert_works(&session);
}

#[test]
fn an_ejected_database_that_has_kept_our_role_founds_a_group_again() {
    let group = Group::start(1);
    // With that name taken, the role that initdb made keeps its own.
    group.superuser(1).run("CREATE ROLE postgres");
    group.run("CREATE TABLE booking AS SELECT 7");
    let backup = backup_of(&group, "backup");
    let said = interlock(&["eject", backup.to_str().unwrap()]).succeeds();
    assert!(said.contains("interlock_system stays"), "{said}");
    let mut machine = Machine::bare();
    machine.init(&["--from", backup.to_str().unwrap()]).succeeds();
    machine.start();
    let session = machine.session(&super::archive::password_of(&group));
    assert_eq!(session.number("INSERT INTO booking TABLE booking RETURNING *"), 7);
}
