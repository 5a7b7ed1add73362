//! `interlock upgrade postgres`, from the oldest version to the one that the tests run on. It takes
//! two versions, as `make test PG=18` has.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use interlock_member::{Installation, MAJORS};
use interlock_tests::{
    Group, Load, Machine, MemberId, Output, Plain, Session, State, eventually, executable,
    interlock, postgres_major, processes_in, run, wait_until,
};
use nix::sys::signal::Signal;

const OLD: u32 = *MAJORS.start();

fn can_run() -> bool {
    if postgres_major() == OLD {
        eprintln!("skipped: it takes a second version, as `make test PG=18` has");
    }
    postgres_major() != OLD
}

fn old_group(members: u64) -> Option<Group> {
    can_run().then(|| Group::start_with(members, &[&format!("postgres.version={OLD}")]))
}

fn arguments(group: &Group, id: u64, major: u32) -> Vec<String> {
    let config = group.dev().config_path(MemberId(id)).display().to_string();
    ["upgrade", "postgres", "--to", &major.to_string(), "--config", &config].map(Into::into).into()
}

fn command(group: &Group, id: u64, major: u32, options: &[&str]) -> Output {
    let own = arguments(group, id, major);
    interlock(&own.iter().map(String::as_str).chain(options.iter().copied()).collect::<Vec<_>>())
}

/// Starts a member, and asserts that it runs this version on its own database.
fn resume(group: &Group, id: u64, major: u32) {
    group.restart(id);
    group.wait_online(&[id]);
    assert_eq!(group.status(id).postgres_version, Some(major));
    assert!(!group.log(id).contains("receiving the database"), "{}", group.log(id));
}

fn upgrade(group: &Group, id: u64) {
    group.dev().upgrade_postgres(MemberId(id), postgres_major()).unwrap();
    resume(group, id, postgres_major());
}

fn assert_agreement(group: &Group) {
    let report = group.admin(1).check().unwrap();
    assert!(report.passed(), "{report}");
}

#[test]
fn members_are_upgraded_in_turn_while_the_others_sell() {
    let Some(group) = old_group(3) else { return };
    group.run(
        "CREATE TABLE ticket (id serial PRIMARY KEY, code bigint GENERATED ALWAYS AS IDENTITY UNIQUE,
                              sale text DEFAULT interlock.transaction_id());
         CREATE VIEW health AS SELECT id, pg_try_advisory_xact_lock(1) FROM interlock.members;
         CREATE STATISTICS pairs ON id, code FROM ticket;
         CREATE MATERIALIZED VIEW sold AS SELECT count(*) FROM ticket;
         CREATE TABLE scratch (id int);
         CREATE TABLE \"two\nlines\" AS SELECT 1 AS id;
         ALTER TABLE ticket ADD note text DEFAULT 'none'",
    );
    group.superuser(1).run(
        "CREATE ROLE auditor; GRANT SELECT ON interlock.voided TO auditor;
         ALTER ROLE auditor SET interlock.consistency = synchronized; ALTER ROLE ALL SET work_mem = '5MB'",
    );
    let sell = |id| group.session(id).run("INSERT INTO ticket SELECT FROM generate_series(1, 10)");
    sell(1);
    let load = Load::start(&group);
    command(&group, 1, postgres_major(), &["--check"]).succeeds();
    command(&group, 1, postgres_major(), &[]).fails_with("another member is running");

    for id in [1, 2, 3] {
        group.stop(id);
        // The member that is stopped has yet to see this.
        let late =
            group.session(id % 3 + 1).try_run(&format!("CREATE TABLE late_{id} (id int NOT NULL)"));
        assert_eq!(late.err().map(|error| error.code), (id > 1).then(|| "55000".into()));
        upgrade(&group, id);
        load.wait_for_commits_on(&[1, 2, 3], 20);
        (1..=3).for_each(|id| drop(sell(id)));
        group.session(id).run("TRUNCATE scratch; REFRESH MATERIALIZED VIEW sold; TABLE health");
        group.superuser(id).run(&format!("ALTER ROLE auditor PASSWORD 'p{id}'"));
        assert_agreement(&group);
    }
    eventually(|| group.session(1).try_run("ALTER TABLE ticket ADD later int"));
    load.finish(&group);
    assert_agreement(&group);
    let session = group.superuser(2);
    assert_eq!(session.number("SELECT count(*) FROM ticket WHERE note = 'none'"), 100);
    assert_eq!(session.value("SHOW work_mem"), "5MB");
    assert_eq!(
        session.value("SELECT has_table_privilege('auditor', 'interlock.voided', 'SELECT')"),
        "t"
    );
    assert_eq!(session.number("SELECT count(*) FROM pg_stats_ext WHERE tablename = 'ticket'"), 1);
    assert!(session.number("SELECT count(*) FROM pg_stats WHERE tablename = 'load_account'") > 0);
    assert_eq!(session.number("SELECT count(*) FROM pg_stats WHERE tablename = 'two\nlines'"), 1);

    assert_eq!(
        session
            .value("SELECT has_function_privilege('auditor', 'interlock.apply(bytea)', 'EXECUTE')"),
        "f"
    );

    // The way out is as open as before.
    group.stop(3);
    let config = group.dev().config_path(MemberId(3));
    interlock(&["eject", "--cascade", "--accept-loss", "--config", config.to_str().unwrap()])
        .succeeds();
}

/// A type, and two spellings of one value of it.
const EQUAL_VALUES: &[(&str, &str, &str)] = &[
    ("int8", "1", "1"),
    ("numeric", "1.50", "1.5"),
    ("numeric", "Infinity", "inf"),
    ("float8", "0", "-0"),
    ("float4", "NaN", "nan"),
    ("text", "é", "é"),
    ("char(5)", "a", "a  "),
    ("name", "a", "a"),
    ("\"char\"", "\\377", "\\377"),
    ("citext", "Éa", "éA"),
    ("text COLLATE blind", "Éa", "eA"),
    ("bytea", "\\x00ff", "\\x00FF"),
    ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "a0eebc999c0b4ef8bb6d6bb9bd380a11"),
    ("timestamptz", "2030-01-01 01:00+01", "2030-01-01 00:00Z"),
    ("interval", "1 mon", "30 days"),
    ("inet", "10.0.0.1", "10.0.0.1/32"),
    ("money", "1.5", "1.50"),
    ("varbit", "101", "101"),
    ("jsonb", "{\"a\": [1.0, null], \"b\": \"é\"}", "{\"b\": \"é\", \"a\": [1, null]}"),
    ("tsvector", "fat:1 cat:2", "cat:2 fat:1"),
    ("tsquery", "fat & cat", "(fat & cat)"),
    ("numeric[]", "{{1.0},{NULL}}", "{{1},{NULL}}"),
    ("int4range", "[1,3]", "[1,4)"),
    ("nummultirange", "{[1.0,2),[2,3)}", "{[1,3)}"),
    ("mood", "calm", "calm"),
    ("mood[]", "{calm,sad}", "{calm,sad}"),
    ("pair", "(1.0,calm)", "(1,calm)"),
    ("regtype", "mood", "mood"),
    ("hstore", "a=>1,b=>2", "b=>2,a=>1"),
];

#[test]
fn versions_agree_on_claims_and_on_rows() {
    let Some(group) = old_group(3) else { return };
    let superuser = group.superuser(1);
    superuser.run(
        "CREATE TYPE mood AS ENUM ('sad', 'calm'); CREATE TYPE pair AS (size numeric, mood mood);
         CREATE TABLE note (id int PRIMARY KEY, body text, wait interval, path jsonpath, object regclass,
             words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED, during int4range,
             EXCLUDE USING gist (during WITH &&));
         CREATE INDEX ON note USING gin (words); CREATE INDEX ON note (wait); CREATE INDEX ON note (upper(body))",
    );
    // Not every build of PostgreSQL has contrib and ICU.
    let has = |sql| postgres_major() != 16 && superuser.try_run(sql).is_ok();
    let has_all = has("CREATE EXTENSION citext; CREATE EXTENSION hstore")
        && has(
            "CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level1', deterministic = false)",
        );
    let is_optional = |name: &str| ["citext", "hstore", "text COLLATE blind"].contains(&name);
    let cases = EQUAL_VALUES.iter().filter(|it| has_all || !is_optional(it.0));
    let mut cases: Vec<_> = cases.enumerate().collect();
    for (at, (name, ..)) in &cases {
        superuser.run(&format!("CREATE TABLE t{at} (key {name} PRIMARY KEY, count int DEFAULT 0)"));
    }
    let check = command(&group, 2, postgres_major(), &["--check"]);
    if check.code != Some(0) {
        // The new version's minor release is too old for what the old one has stored.
        check.fails_with("holds composite values");
        let (at, _) = cases.remove(cases.iter().position(|it| it.1.0 == "pair").unwrap());
        superuser.run(&format!("DROP TABLE t{at}"));
    }
    upgrade(&group, 2);

    let (old, new) = (group.superuser(1), group.superuser(2));
    for (at, (name, one, other)) in cases {
        new.run(&format!("BEGIN; INSERT INTO t{at} VALUES ('{other}')"));
        // Member 2 must not have the first row yet, so that only the claims can tell.
        let appliers = interlock_tests::Stopped::appliers(&group, &[2]);
        let conflicts = || group.status(3).replication.unwrap().tally.conflicts;
        let before = conflicts();
        old.run(&format!("INSERT INTO t{at} VALUES ('{one}')"));
        let commit = new.send("COMMIT");
        wait_until(&format!("the claims on {name} conflict"), || conflicts() > before);
        drop(appliers);
        assert_eq!(commit.wait().unwrap_err().code, "40001", "{name}");
        // Each version finds the row that the other has written.
        new.run(&format!("UPDATE t{at} SET count = count + 1"));
        eventually(|| old.try_run(&format!("UPDATE t{at} SET count = count + 1")));
    }
    old.run(
        "INSERT INTO note VALUES (1, 'Fat cats ran', '1 day', '$.a', 'note', DEFAULT, '[1,5)')",
    );
    if postgres_major() >= 17 {
        // The old version can neither read nor print these.
        new.run("INSERT INTO note VALUES (2, 'straße', 'infinity', '$.a.bigint()')");
        eventually(|| old.try_run("UPDATE note SET body = 'running'"));
    }
    new.fails("INSERT INTO note (id, object) VALUES (3, 'pg_stat_io')", "55000");
    new.run("INSERT INTO note (id, object) VALUES (3, 'pg_class')");
    let report = group.admin(1).check().unwrap();
    assert!(report.passed() && report.has_mixed_versions, "{report}");
    assert!(group.members().iter().all(|&id| group.status(id).failures == 0));
}

#[test]
fn an_upgrade_can_be_killed_at_any_point() {
    let Some(group) = old_group(3) else { return };
    let load = Load::start_on(&group, &[3]);
    group.stop(1);
    let started = Instant::now();
    command(&group, 1, postgres_major(), &[]).succeeds();
    let step = started.elapsed() / 12;
    resume(&group, 1, postgres_major());

    group.stop(2);
    let data = group.data_dir(2);
    let spawn = || {
        let mut upgrade = Command::new(executable());
        upgrade.args(arguments(&group, 2, postgres_major()));
        upgrade.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    let give_up = || {
        let config = group.dev().config_path(MemberId(2));
        interlock(&["run", "--config", config.to_str().unwrap()]).fails_with("was interrupted");
        command(&group, 2, OLD, &[]).succeeds();
        resume(&group, 2, OLD);
        group.session(2).run("SELECT pg_advisory_xact_lock(1)");
        group.stop(2);
    };
    // The timed kills below may all miss pg_upgrade, if the machine's speed changes meanwhile.
    let mut child = spawn();
    wait_until("pg_upgrade runs", || data.join("incoming/pg_upgrade_output.d").exists());
    child.kill().unwrap();
    child.wait().unwrap();
    give_up();

    let (mut life, mut was_given_up) = (Duration::ZERO, false);
    loop {
        life += step;
        let mut child = spawn();
        std::thread::sleep(life);
        child.kill().unwrap();
        if child.wait().unwrap().success() {
            break;
        }
        if data.join("incoming").exists() && data.join("pg").exists() && !was_given_up {
            give_up();
            (life, was_given_up) = (life - step, true);
        }
        assert!(life < step * 100, "it never finished");
    }
    assert_eq!(processes_in(&data), 0);
    resume(&group, 2, postgres_major());
    upgrade(&group, 3);
    load.finish(&group);
    assert_agreement(&group);
}

#[test]
fn an_upgrade_that_cannot_work_leaves_the_member_and_the_group_as_they_were() {
    let Some(group) = old_group(1) else { return };
    let refuse = |options: &[&str], expected| {
        group.stop(1);
        command(&group, 1, postgres_major(), options).fails_with(expected);
        resume(&group, 1, OLD);
    };
    let session = group.session(1);
    session.run("CREATE TABLE seat (id serial, kind regproc); INSERT INTO seat VALUES (1), (1)");
    session.fails("CREATE UNIQUE INDEX CONCURRENTLY one_each ON seat (id)", "23505");
    refuse(&[], "index public.one_each is not valid");
    group.run("DROP INDEX one_each");
    refuse(&["--check"], "public.seat.kind");
    group.run("ALTER TABLE seat DROP kind");
    // Only restoring the schema finds out that version 16 has renamed this setting.
    group.superuser(1).run("ALTER ROLE CURRENT_USER SET force_parallel_mode = off");
    refuse(&[], "force_parallel_mode");
    eventually(|| group.superuser(1).try_run("ALTER ROLE CURRENT_USER RESET force_parallel_mode"));
    group.run("INSERT INTO seat DEFAULT VALUES");
    group.stop(1);
    command(&group, 1, postgres_major(), &["--copy"]).succeeds();
    resume(&group, 1, postgres_major());
    assert_eq!(group.session(1).value("INSERT INTO seat DEFAULT VALUES RETURNING id"), "2");
}

#[test]
fn what_a_superuser_has_put_in_our_schema_stays_theirs() {
    let Some(group) = old_group(1) else { return };
    group.superuser(1).run(
        "CREATE ROLE auditor; ALTER DEFAULT PRIVILEGES IN SCHEMA interlock GRANT SELECT ON TABLES TO auditor;
         CREATE TABLE interlock.note (id int GENERATED ALWAYS AS IDENTITY);
         INSERT INTO interlock.note DEFAULT VALUES",
    );
    let members = "SELECT pg_describe_object(classid, objid, 0) FROM pg_depend
        WHERE refobjid = 16000 AND deptype = 'e' AND classid <> 'pg_type'::regclass ORDER BY 1";
    let before = group.superuser(1).run(members);
    upgrade(&group, 1);
    let session = group.superuser(1);
    assert_eq!(session.run(members), before);
    session.run("INSERT INTO interlock.note DEFAULT VALUES");
    assert_eq!(session.number("SELECT count(*) FROM interlock.note"), 2);
    eventually(|| session.try_run("DROP TABLE interlock.note"));
}

#[test]
fn an_old_disk_does_not_replay_the_schema_changes_of_a_newer_version() {
    let Some(group) = old_group(3) else { return };
    group.stop(1);
    let (data, copy) = (group.data_dir(1), group.dir().join("copy"));
    run(Command::new("cp").arg("-a").args([&data, &copy])).succeeds();
    group.restart(1);
    group.wait_online(&[1]);
    upgrade(&group, 1);
    upgrade(&group, 2);
    // The last old member can also be given an empty disk, since every donor is new.
    group.wipe(3);
    group.restart(3);
    eventually(|| group.session(3).try_run("CREATE TABLE seat (id int NOT NULL)"));

    group.stop(1);
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(copy, &data).unwrap();
    group.restart(1);
    group.wait_online(&[1]);
    assert_eq!(group.status(1).postgres_version, Some(postgres_major()));
    assert_agreement(&group);
}

#[test]
fn a_member_in_an_awkward_place_is_checked_and_upgraded() {
    if !can_run() {
        return;
    }
    let mut machine = Machine::bare();
    machine.init(&["--postgres-version", &OLD.to_string()]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    let to = postgres_major().to_string();
    machine.interlock(&["upgrade", "postgres", "--to", &to, "--check"]).succeeds();
    machine.end(Signal::SIGKILL);
    machine.interlock(&["upgrade", "postgres", "--to", &to]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    assert_eq!(machine.admin().status().unwrap().postgres_version, Some(postgres_major()));
}

#[test]
fn verify_upgrades_every_member_between_its_faults() {
    if !can_run() {
        return;
    }
    let (dir, to) = (interlock_tests::scratch_dir(), postgres_major().to_string());
    let faults = "--faults=kill,crash,pause,partition,postgres-crash,wipe,old-disk";
    let arguments = ["verify", "--members=3", "--seconds=40", "--rate=300", "--seed=1", faults];
    let old = format!("--set=postgres.version={OLD}");
    let upgrade = [&old, "--upgrade-postgres", &to, "--out", dir.path().to_str().unwrap()];
    let printed = interlock(&[&arguments[..], &upgrade].concat()).succeeds();
    assert!(printed.contains(&format!("all members run PostgreSQL {to}")), "{printed}");
}

/// Such a database has no checksums, another first role, and our objects among its own.
#[test]
fn a_database_that_was_adopted_is_upgraded() {
    if !can_run() {
        return;
    }
    let (mut machine, place) = (Machine::bare(), interlock_tests::scratch_dir());
    if nix::unistd::geteuid().is_root() {
        run(Command::new("chown").arg("nobody").arg(place.path())).succeeds();
    }
    let programs = Installation::find(&Default::default(), OLD).unwrap().bin_dir;
    let mut initdb = Plain::program(&programs.join("initdb"), place.path());
    run(initdb.args(["-D", "data", "-U", "founder", "-N", "-E", "UTF8", "--locale=C.UTF-8"]))
        .succeeds();
    let data = place.path().join("data");
    let plain = Plain::start_on(&data, "founder", "postgres");
    let session = Session::connect(&plain.url).unwrap();
    session.run("CREATE ROLE app LOGIN PASSWORD 'secret'");
    session.run("CREATE DATABASE interlock OWNER app");
    plain.shut_down();

    machine.init(&["--from", data.to_str().unwrap()]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    machine.session("secret").run("CREATE TABLE seat (id serial); INSERT INTO seat DEFAULT VALUES");
    machine.end(Signal::SIGTERM);
    machine.interlock(&["upgrade", "postgres", "--to", &postgres_major().to_string()]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    let session = machine.session("secret");
    assert_eq!(session.number("SHOW server_version_num") / 10_000, i64::from(postgres_major()));
    assert_eq!(session.value("INSERT INTO seat DEFAULT VALUES RETURNING id"), "2");
    session.fails("SELECT interlock.flush()", "42501");
}
