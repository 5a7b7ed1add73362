//! A database's locale, and machines that disagree about it.

use std::process::Command;

use interlock_tests::{Machine, Session, State, eventually, run, scratch_dir, wait_until};
use nix::sys::signal::Signal;
use tempfile::TempDir;

/// The name under which each machine has a locale of the test's choosing.
const LOCALE: &str = "xx_XX.UTF-8";

const NAMES: &str = "CREATE TABLE guest (name text PRIMARY KEY);
    INSERT INTO guest VALUES ('Zoe'), ('adam'), ('Ärne'), ('Bea')";
const IN_ORDER: &str = "SELECT string_agg(name, ' ') FROM (TABLE guest ORDER BY name) _";

/// Gives a machine a directory of locales, which is empty as yet.
fn machine() -> (Machine, TempDir) {
    let (mut machine, locales) = (Machine::bare(), scratch_dir());
    machine.locales = Some(locales.path().into());
    (machine, locales)
}

/// Compiles one of the system's locales as [`LOCALE`], as an upgrade of the C library would.
fn install(locales: &TempDir, source: &str) {
    let mut localedef = Command::new("localedef");
    run(localedef.args(["-i", source, "-f", "UTF-8"]).arg(locales.path().join(LOCALE))).succeeds();
}

/// Founds a group on this machine and starts it. Returns the owner's password.
fn found(machine: &mut Machine, options: &[&str]) -> String {
    let printed = machine.init(&[options, &["--owner", "app"]].concat()).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    let line = printed.lines().find(|line| line.contains("owner app:")).unwrap();
    line.rsplit(' ').next().unwrap().to_owned()
}

fn add(machine: &mut Machine, sponsor: &Machine, id: &str) {
    machine.join(sponsor, &["add", id]);
    machine.start();
}

#[track_caller]
fn wait_for_complaint(machine: &Machine, complaint: &str) {
    let reason = || machine.admin().status().ok().and_then(|status| status.reason);
    wait_until(&format!("it says {complaint}"), || {
        reason().is_some_and(|it| it.contains(complaint))
    });
    assert!(Session::connect(&machine.url("any")).is_err_and(|error| error.code == "57P03"));
}

#[test]
fn a_member_serves_only_while_its_machine_sorts_as_the_database_was_sorted() {
    let [(mut first, english), (mut second, varying)] = [(); 2].map(|()| machine());
    first.init(&["--locale", LOCALE]).fails_with("invalid locale name");
    install(&english, "en_US");
    let password = found(&mut first, &["--locale", LOCALE]);
    first.session(&password).run(NAMES);

    add(&mut second, &first, "2");
    wait_for_complaint(&second, "lacks a locale that the database uses");
    install(&varying, "sv_SE");
    wait_for_complaint(
        &second,
        &format!("the sort order of the database's libc locale \"{LOCALE}"),
    );
    install(&varying, "en_US");
    assert_eq!(second.session(&password).value(IN_ORDER), "adam Ärne Bea Zoe");

    second.end(Signal::SIGTERM);
    install(&varying, "sv_SE");
    second.start();
    wait_for_complaint(&second, "postgres.reindex_for_locales");
    second.end(Signal::SIGTERM);
    second.edit("#reindex_for_locales = false", "reindex_for_locales = true");
    second.start();
    let session = second.session(&password);
    session.run("SET enable_seqscan = off; SET enable_sort = off");
    assert_eq!(session.value(IN_ORDER), "adam Bea Zoe Ärne");
    session.fails("INSERT INTO guest VALUES ('Ärne')", "23505");
    first.interlock(&["check"]).succeeds();
}

#[test]
fn members_that_fold_differently_share_a_database_but_no_index_that_folds() {
    let [(mut first, english), (mut second, varying)] = [(); 2].map(|()| machine());
    install(&english, "en_US");
    install(&varying, "tr_TR");
    let password = found(&mut first, &["--lc-ctype", LOCALE]);
    add(&mut second, &first, "2");
    assert_eq!(second.session(&password).value("SELECT lower('I')"), "ı");
    wait_until("both vote", || first.admin().status().is_ok_and(|it| it.voters.len() == 2));
    let session = first.session(&password);
    session.run(NAMES);

    for statement in [
        "CREATE UNIQUE INDEX ON guest (lower(name))",
        "CREATE UNIQUE INDEX CONCURRENTLY ON guest (lower(name))",
        "CREATE EXTENSION citext; CREATE TABLE account (name citext UNIQUE)",
        "CREATE TABLE parts (name text) PARTITION BY LIST (upper(name))",
    ] {
        let error = session.try_run(statement).unwrap_err();
        assert!(error.message.contains("member 2 differs in the case"), "{statement}: {error:?}");
    }

    second.end(Signal::SIGTERM);
    install(&varying, "en_US");
    second.start();
    second.session(&password).run("CREATE UNIQUE INDEX ON guest (lower(name))");
    second.end(Signal::SIGTERM);
    install(&varying, "tr_TR");
    second.start();
    wait_for_complaint(&second, "the case and the classes of characters");
}

#[test]
fn a_member_that_was_away_when_a_locale_came_into_use_stops_instead_of_building_the_index() {
    let [(mut first, english), (mut third, turkish)] = [(); 2].map(|()| machine());
    let mut second = Machine::bare();
    second.locales = first.locales.clone();
    install(&english, "en_US");
    install(&turkish, "tr_TR");
    let password = found(&mut first, &["--lc-ctype", LOCALE]);
    add(&mut second, &first, "2");
    add(&mut third, &first, "3");
    wait_until("all vote", || first.admin().status().is_ok_and(|it| it.voters.len() == 3));
    third.end(Signal::SIGTERM);
    let session = first.session(&password);
    session.run(&format!("{NAMES}; CREATE UNIQUE INDEX ON guest (lower(name))"));

    third.start();
    wait_for_complaint(&third, "this machine differs from the one that wrote the database");
    session.run("INSERT INTO guest VALUES ('Ilse')");
    install(&turkish, "en_US");
    third.session(&password).fails("INSERT INTO guest VALUES ('ilse')", "23505");
    first.interlock(&["check"]).succeeds();
}

#[test]
fn under_icu_keys_clash_between_members_just_as_they_do_within_one() {
    let [mut first, mut second] = [(); 2].map(|()| Machine::bare());
    let password = found(&mut first, &["--icu-locale", "tr-TR"]);
    add(&mut second, &first, "2");
    let (one, two) = (first.session(&password), second.session(&password));
    one.run(NAMES);
    assert_eq!(one.value(IN_ORDER), "adam Ärne Bea Zoe");
    one.run(
        "CREATE EXTENSION citext;
         CREATE TABLE t (plain text UNIQUE, folded citext UNIQUE, lowered text);
         CREATE UNIQUE INDEX ON t (lower(lowered))",
    );
    two.run("SET interlock.consistency = synchronized");
    for (column, mine, yours, do_clash) in [
        ("plain", "é", "é", true),
        ("plain", "ä", "a\u{308}", false),
        ("folded", "ILIK", "ılık", true),
        ("folded", "IK", "ik", false),
        ("lowered", "İKİ", "iki", true),
        ("lowered", "IK", "ik", false),
    ] {
        one.run(&format!("BEGIN; INSERT INTO t ({column}) VALUES ('{mine}')"));
        two.run(&format!("BEGIN; INSERT INTO t ({column}) VALUES ('{yours}')"));
        one.run("COMMIT");
        assert_eq!(two.try_run("COMMIT").is_err(), do_clash, "{mine} and {yours} in {column}");
    }
    first.interlock(&["check"]).succeeds();
}

#[test]
fn a_member_that_has_rebuilt_its_indexes_in_a_new_order_does_not_seem_to_differ() {
    let [(mut first, english), (mut third, swedish)] = [(); 2].map(|()| machine());
    let mut second = Machine::bare();
    second.locales = first.locales.clone();
    install(&english, "en_US");
    install(&swedish, "sv_SE");
    let password = found(&mut first, &["--locale", LOCALE]);
    first.session(&password).run(&format!(
        "{NAMES}; INSERT INTO guest SELECT substr('aÄzÖB', n % 5 + 1, 1) || n FROM generate_series(1, 3000) n"
    ));
    // The comparison cuts that table in two, and goes on without a pause.
    first.end(Signal::SIGTERM);
    first.edit("#rate = \"8MB\"", "rate = \"32kB\"");
    first.edit("#interval_s = 600", "interval_s = 1");
    first.start();
    first.wait_for_state(State::Online);
    add(&mut second, &first, "2");
    third.join(&first, &["add", "3"]);
    third.edit("#reindex_for_locales = false", "reindex_for_locales = true");
    third.start();
    [&second, &third].iter().for_each(|it| it.wait_for_state(State::Online));

    let status = || first.admin().status().unwrap().comparison;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let pass = eventually(|| status().last_pass.filter(|it| it.started_at > now).ok_or("no pass"));
    assert_eq!((status().differences, pass.rows), (Vec::new(), 3004));
}
