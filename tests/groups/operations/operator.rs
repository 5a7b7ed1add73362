//! The operator's commands, as `docs/operations.md` gives them.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use interlock_member::admin;
use interlock_tests::{
    Group, Load, Machine, MemberId, Session, State, Stopped, eventually, executable, interlock,
    postgres_major, run, scratch_dir, wait_until,
};
use nix::sys::signal::Signal;

fn config_of(group: &Group, id: u64) -> String {
    group.dev().config_path(MemberId(id)).display().to_string()
}

/// A group of `N` members that encrypt, and its owner's password.
pub fn set_up<const N: usize>() -> ([Machine; N], String) {
    let mut machines = [(); N].map(|()| Machine::bare());
    let printed =
        machines[0].init_any_size(&["--owner", "app", "--members", &N.to_string()]).succeeds();
    let password = printed.lines().find_map(|line| line.strip_prefix("  owner app: ")).unwrap();
    machines[0].start();
    machines[0].wait_for_state(State::Online);
    for at in 1..N {
        // Each is invited by the one before, so none needs the first to be up.
        machines[at].join(&machines[at - 1], &["add", &(at + 1).to_string()]);
        machines[at].start();
        machines[at].wait_for_state(State::Online);
    }
    for machine in &machines {
        wait_until("all vote", || machine.admin().status().unwrap().voters.len() == N);
    }
    (machines, password.to_owned())
}

#[test]
fn a_group_is_set_up_from_nothing_and_a_dead_member_is_replaced() {
    let ([mut first, second, third], password) = set_up();
    first.session(&password).run("CREATE TABLE seat AS SELECT generate_series(1, 10) AS id");
    let authority = third.path("authority.crt");
    let url =
        format!("{}?sslmode=verify-full&sslrootcert={}", third.url(&password), authority.display());
    let count = run(Command::new("psql").args(["-XAtc", "SELECT count(*) FROM seat", &url]));
    assert_eq!(count.succeeds(), "10\n");

    for name in ["admin.token", "member.key", "clients.key", "invitation"] {
        assert_eq!(fs::metadata(second.path(name)).unwrap().mode() & 0o077, 0, "{name}");
    }
    assert_eq!(fs::metadata(first.path("authority.key")).unwrap().mode() & 0o077, 0);
    let token = fs::read_to_string(first.path("admin.token")).unwrap();
    assert!(!first.log().contains(&token) && !first.log().contains(&password));

    first.end(Signal::SIGKILL);
    assert!(second.interlock(&["status"]).succeeds().contains("1  unreachable"));
    second.interlock(&["member", "remove", "9"]).fails_with("there is no member 9");
    let mut fourth = Machine::bare();
    fourth.join(&third, &["replace", "1", "4"]);
    fourth.start();
    fourth.session(&password).run("INSERT INTO seat VALUES (11)");
    assert!(fourth.interlock(&["check"]).succeeds().starts_with("3 members agree"));

    let (invitation, key) = (third.path("unused.invitation"), first.path("authority.key"));
    for (old, new, refusal) in [
        ("2", "1", "needs a new id"),
        ("2", "0", "needs a new id"),
        ("2", "4", "there is a member 4 already"),
        ("3", "5", "run this on another"),
    ] {
        let replace = ["member", "replace", old, new, "--address", "127.0.0.1:1", "--invitation"];
        let arguments = [
            &replace[..],
            &[invitation.to_str().unwrap(), "--authority-key", key.to_str().unwrap()],
        ]
        .concat();
        third.interlock(&arguments).fails_with(refusal);
    }
    assert!(fourth.interlock(&["check"]).succeeds().starts_with("3 members agree"));
}

#[test]
fn a_member_that_quotes_all_names_does_not_differ() {
    let group = Group::start(2);
    group.run(r"CREATE TABLE seat (id serial PRIMARY KEY, mark text DEFAULT '\')");
    group.run("INSERT INTO seat DEFAULT VALUES");
    group.stop(2);
    for setting in ["quote_all_identifiers=on", "standard_conforming_strings=off"] {
        let setting = format!("postgres.settings.{setting}").parse().unwrap();
        group.dev().set(MemberId(2), &setting).unwrap();
    }
    group.restart(2);
    group.wait_online(&[1, 2]);
    assert!(group.operate(1, &["check"]).succeeds().starts_with("2 members agree"));
}

#[test]
fn a_lone_survivor_goes_on_only_when_told_to() {
    let ([mut survivor, mut second, mut third], password) = set_up();
    let session = survivor.session(&password);
    session.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)");
    // They keep their ports. `recover` would take another test's server there for one of them.
    second.end(Signal::SIGKILL);
    third.end(Signal::SIGKILL);
    survivor.wait_for_state(State::Minority);

    let recover = ["recover", "--survivors", "1", "--accept-loss"];
    survivor.interlock(&recover).fails_with("another member is running");
    survivor.end(Signal::SIGTERM);
    survivor.interlock(&recover[..3]).fails_with("may be lost");
    survivor.interlock(&recover).succeeds();
    survivor.start();
    let session = survivor.session(&password);
    session.run("INSERT INTO seat VALUES (2)");
    assert_eq!(session.number("SELECT count(*) FROM seat"), 2);

    let mut fourth = Machine::bare();
    fourth.join(&survivor, &["add", "4"]);
    fourth.start();
    assert_eq!(fourth.session(&password).number("SELECT count(*) FROM seat"), 2);
}

#[test]
fn the_founders_settings_name_the_first_member_that_joins() {
    let ([founder, second], _) = set_up();
    let settings = std::fs::read_to_string(founder.path("interlock.toml")).unwrap();
    assert!(settings.contains(&format!("seeds = [\"{}\"]", second.peer_address())), "{settings}");
}

#[test]
fn restarted_members_wait_for_the_missing_one_until_they_are_vouched_for() {
    let group = Group::start(3);
    group.run("CREATE TABLE seat (id int)");
    group.assert_identical();
    group.members().into_iter().for_each(|id| group.cut_power(id));
    [1, 2].into_iter().for_each(|id| group.restart(id));
    wait_until("it names the command", || {
        group.status(1).reason.is_some_and(|reason| reason.contains("interlock vouch"))
    });
    interlock(&["vouch", "--config", &config_of(&group, 1)]).succeeds();
    group.run("INSERT INTO seat VALUES (1)");
}

#[test]
fn check_lets_commits_pass_while_it_digests_the_schema_and_ends_if_that_changes() {
    let group = Group::start(1);
    group.run("CREATE TABLE sale ()");
    let (seller, observer, holder) = (group.session(1), group.operator(1), group.operator(1));
    let certified = || group.status(1).replication.expect("it is running").tally.commits;
    let sell = "INSERT INTO sale DEFAULT VALUES";
    let watchers =
        "SELECT pid FROM pg_stat_activity WHERE query LIKE 'WITH backends AS MATERIALIZED%'";
    for (sql, passes) in [(sell, true), ("CREATE SCHEMA other", false)] {
        wait_until("no check is under way", || observer.run(watchers).is_empty());
        // The mark waits behind this sale.
        let (appliers, before) = (Stopped::appliers(&group, &[1]), certified());
        let sale = seller.send(sell);
        wait_until("it is certified", || certified() > before);
        let admin = group.admin(1);
        let check = std::thread::spawn(move || admin.check());
        // It would end a check that waits for a lock.
        let watcher = eventually(|| observer.run(watchers).pop().ok_or("it has not looked yet"));
        let watcher = Stopped::in_their_sleep(&[watcher]);
        holder.run("BEGIN; LOCK TABLE pg_ts_config_map");
        drop(appliers);
        sale.wait().unwrap();
        let waits = "SELECT 1 FROM pg_locks WHERE NOT granted";
        wait_until("it digests the schema", || !observer.run(waits).is_empty());
        seller.run(sql);
        holder.run("ROLLBACK");
        wait_until("it goes on", || observer.run(waits).is_empty());
        drop(watcher);
        assert_eq!(check.join().unwrap().is_ok_and(|it| it.passed()), passes, "{sql}");
    }
}

#[test]
fn check_passes_under_load_and_names_a_table_that_was_tampered_with() {
    let group = Group::start(3);
    group.run(
        "CREATE TYPE class AS ENUM ('first', 'second');
         CREATE TABLE fare (t class PRIMARY KEY, pence int CHECK (pence > 0));
         CREATE VIEW dear AS SELECT * FROM fare WHERE pence > 500;
         INSERT INTO fare VALUES ('first', 900), ('second', 400)",
    );
    let load = Load::start(&group);
    for id in group.members().repeat(3) {
        load.wait_for_commits(20);
        let report = group.admin(id).check().unwrap();
        assert!(report.passed() && report.tables == 3, "{report}");
    }

    let socket_dir = group.data_dir(2).join("run");
    let mut psql = Command::new("psql");
    psql.env("PGOPTIONS", "-c interlock.applier=on").arg("-Xh").arg(socket_dir);
    psql.args(["-p5432", "-U", "interlock_system", "interlock", "-c"]);
    run(psql.arg("UPDATE fare SET pence = 901 WHERE t = 'first'")).succeeds();
    let output = interlock(&["check", "--config", &config_of(&group, 1)]);
    assert!(
        output.stdout.starts_with("table public.fare differs:\n  on 1, 3: 2 rows"),
        "{output:?}"
    );
    assert_eq!(output.stdout.matches("differs").count(), 1);
    output.fails_with("the members differ");

    group.kill(2);
    interlock(&["check", "--config", &config_of(&group, 1)]).fails_with("not every member");
}

#[test]
fn a_backup_taken_under_load_becomes_a_new_group() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (id serial PRIMARY KEY)");
    let sell =
        |session: Session| session.run("INSERT INTO ticket SELECT FROM generate_series(1, 9)");
    group.members().into_iter().for_each(|id| drop(sell(group.session(id))));
    let load = Load::start(&group);
    load.wait_for_commits(100);
    let [mut first, mut second] = [(); 2].map(|()| Machine::bare());
    let backup = first.path("backup").display().to_string();
    let acknowledged = load.commits() as i64;
    interlock(&["backup", &backup, "--config", &config_of(&group, 2)]).succeeds();
    load.finish(&group);

    first.init(&["--from", &backup]).succeeds();
    first.start();
    first.wait_for_state(State::Online);
    second.join(&first, &["add", "2"]);
    second.start();
    let url = group.url(1);
    let password = url.split([':', '@']).nth(2).unwrap();
    let restored = second.session(password);
    assert!(restored.number("SELECT count(*) FROM load_receipt") >= acknowledged);
    let unbalanced = "SELECT id FROM load_account a WHERE balance <>
        (SELECT count(*) FILTER (WHERE payee = a.id) - count(*) FILTER (WHERE payer = a.id)
         FROM load_receipt)";
    assert_eq!(restored.run(unbalanced), [""; 0]);
    sell(restored);
    sell(first.session(password));
    first.interlock(&["check"]).succeeds();
}

/// As under the package, where the directory of the settings is the service's.
#[test]
fn what_root_does_for_a_member_belongs_to_the_owner_of_its_settings() {
    let (operators, mut machine) = (scratch_dir(), Machine::bare());
    if nix::unistd::geteuid().is_root() {
        run(Command::new("chown").arg("nobody:").arg(machine.path(""))).succeeds();
    }
    let owner = fs::metadata(machine.path("")).unwrap().uid().to_string();
    let strays = |dir: &Path| run(Command::new("find").arg(dir).args(["!", "-uid", &owner]));
    machine.init(&[]).succeeds();
    // The build directory may be closed to that user.
    let extension = operators.path().join("extension.so");
    let library = format!("libinterlock_extension_{}.so", postgres_major());
    fs::copy(executable().with_file_name(library), &extension).unwrap();
    machine.edit("[postgres]", &format!("[postgres]\nextension = {extension:?}"));
    machine.start();
    machine.wait_for_state(State::Online);

    let path = |name| operators.path().join(name).display().to_string();
    machine.interlock(&["certificate", "issue", &path("new")]).succeeds();
    machine.interlock(&["certificate", "renew", &path("new/member1.renewal")]).succeeds();
    machine.interlock(&["backup", &path("backups/monday")]).succeeds();
    assert_eq!(strays(path("backups/monday").as_ref()).succeeds(), "");

    let mut doomed = Machine::bare();
    doomed.join(&machine, &["add", "2"]);
    doomed.start();
    wait_until("both vote", || machine.admin().status().unwrap().voters.len() == 2);
    machine.end(Signal::SIGTERM);
    doomed.end(Signal::SIGKILL);
    machine.interlock(&["recover", "--survivors", "1", "--accept-loss"]).succeeds();
    fs::remove_file(machine.path("log")).unwrap();
    assert_eq!(strays(&machine.path("")).succeeds(), "");
}

/// Runs one of PostgreSQL's own programs, as the owner of `dir`.
pub(super) fn plain_postgres(dir: &Path, program: &str, arguments: &[&str], script: &str) {
    let bin_dir = run(Command::new("pg_config").arg("--bindir")).succeeds();
    let owner = fs::metadata(dir).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"echo "$0" | "$@""#, script]).arg(Path::new(bin_dir.trim()).join(program));
    shell.args(arguments).env("PGDATA", dir).current_dir("/").uid(owner.uid()).gid(owner.gid());
    run(&mut shell).succeeds();
}

#[test]
fn a_plain_postgres_becomes_the_first_member_once_its_obstacles_are_gone() {
    let scratch = scratch_dir();
    let plain = scratch.path().join("plain");
    fs::create_dir(&plain).unwrap();
    fs::set_permissions(&plain, fs::Permissions::from_mode(0o700)).unwrap();
    if nix::unistd::geteuid().is_root() {
        run(Command::new("chown").arg("postgres:").arg(&plain)).succeeds();
    }
    let sql = |database, script| {
        plain_postgres(
            &plain,
            "postgres",
            &["--single", "-j", "-c", "exit_on_error=on", database],
            script,
        );
    };
    plain_postgres(&plain, "initdb", &["--no-sync", "--encoding=UTF8", "--locale=C"], "");
    sql(
        "postgres",
        "CREATE ROLE app LOGIN PASSWORD 'secret';\n\nCREATE DATABASE interlock OWNER app",
    );
    // Until a server has run, single-user mode gives out the OIDs of built-in objects.
    sql("interlock", "CREATE TABLE early ()");
    plain_postgres(&plain, "pg_resetwal", &["-o", "16384", plain.to_str().unwrap()], "");
    sql(
        "interlock",
        "SET ROLE app; SELECT lo_create(0); CREATE UNLOGGED TABLE cache (id int);
         CREATE TABLE seat (id serial PRIMARY KEY, buyer text);
         INSERT INTO seat (buyer) SELECT 'old' FROM generate_series(1, 100)",
    );

    let [mut first, mut second] = [(); 2].map(|()| Machine::bare());
    let from = ["--from", plain.to_str().unwrap()];
    first.init(&from).fails_with("table public.cache is unlogged");
    sql("interlock", "ALTER TABLE cache SET LOGGED");
    first.init(&from).fails_with("table public.early was made in single-user mode");
    sql("interlock", "DROP TABLE early");
    assert!(first.init(&from).succeeds().contains("1 large objects can be read"));
    first.start();
    first.wait_for_state(State::Online);
    second.join(&first, &["add", "2"]);
    second.start();
    second.session("secret").run("INSERT INTO seat (buyer) VALUES ('new')");
    first.session("secret").run("UPDATE seat SET buyer = 'both'; INSERT INTO seat DEFAULT VALUES");
    assert_eq!(
        second.session("secret").value("SELECT count(*), count(buyer) FROM seat"),
        "102|101"
    );
    first.interlock(&["check"]).succeeds();
}

#[test]
fn anyone_may_look_but_orders_need_the_token() {
    let group = Group::start(3);
    let load = Load::start(&group);
    load.wait_for_commits(200);
    let quiet = group.log(1);
    load.wait_for_commits(500);
    assert_eq!(group.log(1), quiet, "the log grows while all is well");

    let http = group.dev().config(MemberId(1)).unwrap().http.listen.to_string();
    for token in [None, Some("0".repeat(32))] {
        let stranger = admin::Client::new(&http, token);
        assert_eq!(stranger.get("/ready").unwrap(), "online\n");
        assert!(stranger.get("/metrics").unwrap().contains("\ninterlock_ready 1\n"));
        assert!(stranger.slow(1).unwrap_err().to_string().contains("need the token"));
    }
    let table = interlock(&["status", "--http", &http]).succeeds();
    assert_eq!((table.matches("online").count(), table.matches("leader").count()), (3, 1));

    group.partition(&[1]);
    group.wait_for_state(1, State::Minority);
    assert!(group.admin(1).get("/ready").is_err() && group.admin(1).get("/health").is_ok());
}

#[test]
fn the_log_has_the_warnings_of_postgres_but_not_those_for_clients() {
    let archives =
        ["postgres.settings.archive_mode=on", "postgres.settings.archive_command=/bin/false"];
    let group = Group::start_with(1, &archives);
    group.run("DO $$BEGIN RAISE WARNING 'for the client'; END$$");
    group.backdoor(1).run("SELECT pg_switch_wal()");
    wait_until("the archiver gives up", || group.log(1).contains("failed too many times"));
    assert!(!group.log(1).contains("for the client"));
}

#[test]
fn the_log_has_no_value_of_which_a_function_warns_in_an_automatic_analyze() {
    let group = Group::start_with(
        1,
        &[
            "postgres.settings.autovacuum_naptime=1s",
            "postgres.settings.log_autovacuum_min_duration=0",
        ],
    );
    group.run(
        "CREATE FUNCTION digits(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS $$BEGIN RAISE WARNING '% is far in the past', $1; RETURN $1; END$$;
         CREATE TABLE card (number text); CREATE INDEX ON card (digits(number))",
    );
    wait_until("it has been analyzed", || {
        group.run("INSERT INTO card SELECT 'SECRET' FROM generate_series(1, 10)");
        group.log(1).contains("analyze of table \"interlock.public.card\"")
    });
    assert!(!group.log(1).contains("SECRET"));
}
