//! Machines that disagree about a locale or a time zone.

use std::process::Command;

use interlock_tests::{Group, Machine, Session, State, run, scratch_dir, wait_until};
use nix::sys::signal::Signal;
use tempfile::TempDir;

/// The name under which each machine has a locale of the test's choosing.
const LOCALE: &str = "xx_XX.UTF-8";

const COLLATION: &str = "CREATE COLLATION own (locale = 'xx_XX.UTF-8')";
const NAMES: &str = "CREATE TABLE guest (name text COLLATE own PRIMARY KEY);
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
fn found(machine: &mut Machine) -> String {
    found_with(machine, &[])
}

fn found_with(machine: &mut Machine, options: &[&str]) -> String {
    let printed = machine.init(&[&["--owner", "app"], options].concat()).succeeds();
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
pub(super) fn wait_for_complaint(machine: &Machine, complaint: &str) {
    let reason = || machine.admin().status().ok().and_then(|status| status.reason);
    wait_until(&format!("it says {complaint}"), || {
        reason().is_some_and(|it| it.contains(complaint))
    });
    assert!(Session::connect(&machine.url("any")).is_err_and(|error| error.code == "57P03"));
}

#[test]
fn a_new_group_sorts_by_the_locale_that_it_was_given() {
    let [(mut first, english), (mut second, also_english)] = [(); 2].map(|()| machine());
    first.init(&["--locale", LOCALE]).fails_with(LOCALE);
    install(&english, "en_US");
    install(&also_english, "en_US");
    let password = found_with(&mut first, &["--locale", LOCALE]);
    first.session(&password).run(&NAMES.replace(" COLLATE own", ""));
    add(&mut second, &first, "2");
    assert_eq!(second.session(&password).value(IN_ORDER), "adam Ärne Bea Zoe");
}

/// Danish misplaces one segment in 256, whose name ends in "AA". This language has all digits the wrong way round.
#[test]
fn a_copy_has_every_segment_of_wal_however_the_database_sorts_their_names() {
    let ((mut first, locales), mut second) = (machine(), Machine::bare());
    second.locales = first.locales.clone();
    let source = locales.path().join("source");
    let english = std::fs::read_to_string("/usr/share/i18n/locales/en_US").unwrap();
    let order = String::from_iter((0..10).rev().map(|it| format!("<S003{it}>\n")));
    let order = format!("reorder-after <AFTER-Z>\n{order}reorder-end\nEND LC_COLLATE");
    std::fs::write(&source, english.replace("END LC_COLLATE", &order)).unwrap();
    install(&locales, source.to_str().unwrap());
    let password = found_with(&mut first, &["--locale", LOCALE]);
    let seller = first.session(&password);
    assert_eq!(seller.value("SELECT '2' < '1'"), "t");
    seller.run("CREATE TABLE scan (page text); ALTER TABLE scan ALTER page SET STORAGE EXTERNAL");

    second.join(&first, &["add", "2"]);
    second.edit("\n[replication]", "\n[replication]\ntransfer_rate = '4MB'");
    second.start();
    let status = || second.admin().status().ok();
    wait_until("it copies", || {
        status().and_then(|it| it.transfer).is_some_and(|it| it.bytes_done > 0)
    });
    (0..40).for_each(|_| _ = seller.run("INSERT INTO scan VALUES (repeat('x', 900000))"));
    let copies = || second.log().matches("receiving the database").count();
    wait_until("it is online, or copies again", || {
        copies() > 1 || status().is_some_and(|it| it.state == State::Online)
    });
    assert_eq!(copies(), 1);
}

#[test]
fn a_member_serves_only_while_its_machine_sorts_as_the_database_was_sorted() {
    let [(mut first, english), (mut second, varying)] = [(); 2].map(|()| machine());
    install(&english, "en_US");
    let password = found(&mut first);
    first.session(&password).run(&format!("{COLLATION}; {NAMES}"));

    add(&mut second, &first, "2");
    wait_for_complaint(&second, "locale");
    install(&varying, "sv_SE");
    wait_for_complaint(&second, &format!("the sort order of libc locale \"{LOCALE}"));
    second.end(Signal::SIGTERM);
    second.edit("#reindex_for_locales = false", "reindex_for_locales = true");
    second.start();
    let session = second.session(&password);
    session.run("SET enable_seqscan = off; SET enable_sort = off");
    assert_eq!(session.value(IN_ORDER), "adam Bea Zoe Ärne");
    session.fails("INSERT INTO guest VALUES ('Ärne')", "23505");
}

#[test]
fn members_that_fold_differently_share_no_index_that_folds() {
    let [(mut first, english), (mut second, turkish)] = [(); 2].map(|()| machine());
    install(&english, "en_US");
    install(&turkish, "tr_TR");
    let password = found(&mut first);
    add(&mut second, &first, "2");
    second.wait_for_state(State::Online);
    wait_until("both vote", || first.admin().status().is_ok_and(|it| it.voters.len() == 2));
    let session = first.session(&password);
    session.run("CREATE COLLATION own (lc_collate = 'C', lc_ctype = 'xx_XX.UTF-8')");
    session.run(NAMES);
    for statement in [
        "CREATE UNIQUE INDEX ON guest (lower(name))",
        "CREATE UNIQUE INDEX CONCURRENTLY ON guest (lower(name))",
        "CREATE TABLE parts (name text COLLATE own) PARTITION BY LIST (upper(name))",
    ] {
        let error = session.try_run(statement).unwrap_err();
        assert!(error.message.contains("member 2 differs in the case"), "{statement}: {error:?}");
    }
}

#[test]
fn a_member_does_not_serve_once_a_time_zone_that_a_key_names_has_other_rules() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE trip (at timestamptz);
         CREATE UNIQUE INDEX ON trip (((at AT TIME ZONE 'Europe/Paris')::date))",
    );
    let [paris, alias, london] = ["Europe/Paris", "europe/PARIS", "Europe/London"]
        .map(|zone| group.session(1).value(&format!("SELECT interlock.zone_hash('{zone}')")));
    assert!(paris == alias && paris != london);
    // As if the index had been built under older data.
    let change = format!("UPDATE interlock.locales SET fingerprint = '{london}'");
    assert_eq!(
        group.backdoor(3).run(&format!("{change} WHERE fingerprint = '{paris}' RETURNING 1")).len(),
        1
    );
    group.backdoor(3).run("CHECKPOINT");
    group.kill_postgres(3);
    wait_until("it says why it has stopped", || {
        group.status(3).reason.is_some_and(|it| it.contains("time zone \"europe/paris\""))
    });
}

#[test]
fn a_database_without_notes_of_its_locales_gets_them() {
    let group = Group::start(3);
    group.run("CREATE TABLE guest (name text); CREATE INDEX ON guest (lower(name))");
    let backdoor = group.backdoor(3);
    for object in [
        "TABLE interlock.locales",
        "TABLE interlock.dropped",
        "FUNCTION interlock.locale_hash",
        "FUNCTION interlock.zone_hash",
    ] {
        backdoor.run(&format!("ALTER EXTENSION interlock DROP {object}; DROP {object}"));
    }
    group.backdoor(3).run("CHECKPOINT");
    group.kill_postgres(3);
    let notes = "TABLE interlock.locales";
    let theirs = group.superuser(1).run(notes);
    assert_eq!(interlock_tests::eventually(|| group.superuser(3).try_run(notes)), theirs);
    assert_eq!(theirs.len(), 1);
    group.wait_online(&[3]);
    let report = group.admin(1).check().unwrap();
    assert!(report.passed(), "{report}");
}

#[test]
fn no_role_stops_a_member_with_a_collation_of_another_version() {
    let group = Group::start(3);
    group.session(3).run(
        "CREATE COLLATION old (provider = icu, locale = 'en', version = '1');
         CREATE DOMAIN surname AS text COLLATE old",
    );
    group.backdoor(3).run("CHECKPOINT");
    group.kill_postgres(3);
    // Only a start notes a locale that is in no key, and only one that has passed the check.
    let notes = "SELECT count(*) FROM interlock.locales WHERE name ~ 'ICU'";
    wait_until("it serves again", || {
        let reason = group.status(3).reason.unwrap_or_default();
        assert!(!reason.contains("another version"), "{reason}");
        let session = Session::connect(&group.superuser_url(3));
        session.and_then(|it| it.try_run(notes)).is_ok_and(|it| it == ["1"])
    });
}
