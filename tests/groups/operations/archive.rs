//! Point-in-time recovery with pgBackRest, as `docs/point-in-time-recovery.md` gives it.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use interlock_member::archive::{ArchiveStatus, Timestamp};
use interlock_member::config::{ArchiveConfig, Size};
use interlock_tests::{
    Group, Machine, MemberId, Output, Session, State, executable, interlock, run, scratch_dir,
    wait_until,
};
use parking_lot::Mutex;
use tempfile::TempDir;

pub const SCHEMA: &str = "CREATE TABLE booking (id bigserial PRIMARY KEY, seat text)";
pub const BOOK: &str = "INSERT INTO booking (seat) VALUES ('window') RETURNING id";

/// A pgBackRest repository in a directory.
pub struct Repository(TempDir);

impl Repository {
    pub fn new() -> Self {
        let repository = Self(scratch_dir());
        fs::create_dir(repository.path()).unwrap();
        fs::set_permissions(repository.path(), Permissions::from_mode(0o777)).unwrap();
        repository.write_config();
        repository
    }

    pub fn write_config(&self) {
        let path = self.path().display().to_string();
        let draft = self.0.path().join("draft");
        fs::write(&draft, format!("[global]\nrepo1-path={path}\ncompress-type=lz4\n")).unwrap();
        fs::set_permissions(&draft, Permissions::from_mode(0o644)).unwrap();
        fs::rename(draft, self.config()).unwrap();
    }

    pub fn path(&self) -> PathBuf {
        self.0.path().join("repository")
    }

    pub fn config(&self) -> String {
        self.0.path().join("pgbackrest.conf").display().to_string()
    }

    fn stanzas(&self) -> BTreeSet<String> {
        let all = fs::read_dir(self.path().join("archive")).unwrap();
        all.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    /// Restarts a member so that it archives here, and waits for its first backup.
    pub fn archive(
        &self,
        group: &Group,
        id: u64,
        adjust: impl FnOnce(&mut ArchiveConfig),
    ) -> String {
        let mut archive = ArchiveConfig {
            pgbackrest_config: self.config().into(),
            flush_every: "2s".parse().unwrap(),
            ..ArchiveConfig::default()
        };
        adjust(&mut archive);
        restart_with(group, id, Some(archive));
        backed_up(group, id)
    }

    /// The position and the time of the one commit since `since` whose summary has this text.
    pub fn find(&self, since: Timestamp, text: &str) -> (String, String) {
        let listing = self.commits(since);
        let found: Vec<_> = listing.lines().filter(|line| line.contains(text)).collect();
        assert_eq!(found.len(), 1, "{text} in:\n{listing}");
        let mut words = found[0].split_whitespace().map(str::to_owned);
        (words.next().unwrap(), words.next().unwrap())
    }

    pub fn commits(&self, since: Timestamp) -> String {
        interlock(&["archive", "commits", &self.config(), "--since", &since.to_string()]).succeeds()
    }

    pub fn init(&self, machine: &Machine, arguments: &[&str]) -> Output {
        machine.init(&[&["--from-archive", &self.config()], arguments].concat())
    }

    /// Founds a group and starts it.
    pub fn restore(&self, group: &Group, arguments: &[&str]) -> Restored {
        let mut machine = Machine::bare();
        let printed = self.init(&machine, arguments).succeeds();
        machine.start();
        let session = machine.session(&password_of(group));
        Restored { session, machine, printed }
    }
}

pub struct Restored {
    pub session: Session,
    machine: Machine,
    pub printed: String,
}

impl Restored {
    pub fn bookings(&self) -> BTreeSet<i64> {
        self.session.run("SELECT id FROM booking").iter().map(|id| id.parse().unwrap()).collect()
    }
}

pub fn password_of(group: &Group) -> String {
    group.url(1).split_once('@').unwrap().0.rsplit_once(':').unwrap().1.to_owned()
}

fn restart_with(group: &Group, id: u64, archive: Option<ArchiveConfig>) {
    group.stop(id);
    let mut config = group.dev().config(MemberId(id)).unwrap();
    config.archive = archive;
    config.save(&group.dev().config_path(MemberId(id))).unwrap();
    group.restart(id);
    group.wait_online(&[id]);
}

pub fn status(group: &Group, id: u64) -> ArchiveStatus {
    group.status(id).archive.expect("it archives")
}

/// Waits until the member's stanza has a backup, and returns the stanza's name.
pub fn backed_up(group: &Group, id: u64) -> String {
    wait_until("there is a backup", || status(group, id).last_backup > 0);
    status(group, id).stanza.unwrap()
}

/// Waits until the member has archived all that has been acknowledged.
pub fn archived(group: &Group, id: u64) {
    let now = Timestamp::now().as_second();
    wait_until("all is archived", || status(group, id).archived_until > now);
}

/// A booking, and when its client sent it and was answered.
#[derive(Clone, Copy, Debug)]
struct Sale {
    id: i64,
    sent: Timestamp,
    answered: Timestamp,
}

/// Clients that book without a pause, each through a member that stays up.
struct Sales {
    done: Arc<Mutex<Vec<Sale>>>,
    stop: Arc<AtomicBool>,
    clients: Vec<JoinHandle<()>>,
}

impl Sales {
    fn start(group: &Group, members: &[u64]) -> Self {
        let (done, stop) = (Arc::<Mutex<Vec<Sale>>>::default(), Arc::<AtomicBool>::default());
        let client = |member| {
            let (session, done, stop) = (group.session(member), done.clone(), stop.clone());
            std::thread::spawn(move || {
                while !stop.load(Ordering::Relaxed) {
                    let sent = Timestamp::now();
                    // A schema change may turn it away, and a busy member may refuse it.
                    if let Ok(id) = session.try_run(BOOK) {
                        let (id, answered) = (id[0].parse().unwrap(), Timestamp::now());
                        done.lock().push(Sale { id, sent, answered });
                    }
                    std::thread::sleep(Duration::from_millis(1));
                }
            })
        };
        Self { clients: members.repeat(3).into_iter().map(client).collect(), done, stop }
    }

    fn wait_for(&self, count: usize) {
        let wanted = self.done.lock().len() + count;
        wait_until("more seats are sold", || self.done.lock().len() >= wanted);
    }

    fn finish(mut self) -> Vec<Sale> {
        self.stop.store(true, Ordering::Relaxed);
        self.clients.drain(..).for_each(|client| client.join().unwrap());
        self.done.lock().clone()
    }
}

impl Drop for Sales {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
    }
}

/// Asserts that every sale that was answered before `from` is there, and none that was sent after `to`.
#[track_caller]
fn assert_cut_between(restored: &Restored, sales: &[Sale], from: Timestamp, to: Timestamp) {
    let present = restored.bookings();
    let (earlier, later): (Vec<&Sale>, Vec<_>) = (
        sales.iter().filter(|sale| sale.answered < from).collect(),
        sales.iter().filter(|sale| sale.sent > to).collect(),
    );
    assert!(!earlier.is_empty() && !later.is_empty(), "the test needs sales on both sides");
    let lost: Vec<_> = earlier.iter().filter(|sale| !present.contains(&sale.id)).collect();
    let extra: Vec<_> = later.iter().filter(|sale| present.contains(&sale.id)).collect();
    assert!(
        lost.is_empty() && extra.is_empty(),
        "lost {lost:?}\nextra {extra:?}\n{}",
        restored.printed
    );
}

/// Runs a statement, and returns a time before it was sent and one after it was answered.
fn timed(session: &Session, sql: &str) -> (Timestamp, Timestamp) {
    let sent = Timestamp::now();
    session.run(sql);
    (sent, Timestamp::now())
}

#[test]
fn every_commit_before_a_mistaken_delete_comes_back_though_the_archiving_member_lagged() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    let stanza = repository.archive(&group, 3, |_| {});
    group.admin(1).hand_over(Some(MemberId(1))).unwrap();
    let began = Timestamp::now();
    let (sales, clerk) = (Sales::start(&group, &[1, 2]), group.session(1));
    sales.wait_for(300);
    // It will apply all of this late, and in a few large batches.
    group.pause(3);
    sales.wait_for(100);
    let last_before = clerk.number(BOOK);
    let (sent, answered) = timed(&clerk, "DELETE FROM booking WHERE id <= 1000");
    let first_after = clerk.number(BOOK);
    sales.wait_for(100);
    let sales = sales.finish();
    let reset = timed(&clerk, "SELECT setval('booking_id_seq', 1)").0;
    group.resume(3);
    archived(&group, 3);

    let (position, time) = repository.find(began, "deletes in public.booking");
    assert!((sent..answered).contains(&time.parse().unwrap()), "{sent} {time} {answered}");
    let listing = repository.commits(began);
    let listed_before = listing.split("deletes in").next().unwrap().matches("1 insert in").count();
    let by_position = repository.restore(&group, &["--before-position", &position]);
    assert!(by_position.printed.contains(&format!("left out is position {position}, at")));
    assert_cut_between(&by_position, &sales, sent, answered);
    let present = by_position.bookings();
    assert!(present.contains(&last_before) && !present.contains(&first_after));
    assert_eq!(present.len(), listed_before);
    assert!(by_position.session.number(BOOK) > *present.last().unwrap());
    drop(by_position);

    let by_time = repository.restore(&group, &["--before-time", &sent.to_string()]);
    assert_cut_between(&by_time, &sales, sent, sent);
    assert!(by_time.bookings().contains(&last_before));
    drop(by_time);

    // A sequence is set in place, where no rollback undoes it.
    let late = repository.restore(&group, &["--before-time", &reset.to_string()]);
    assert!(late.session.number(BOOK) > sales.iter().map(|sale| sale.id).max().unwrap());

    // It is a group of its own, which grows and is backed up like any other.
    assert_ne!(late.machine.admin().status().unwrap().group, group.status(1).group);
    let mut second = Machine::bare();
    second.join(&late.machine, &["add", "2"]);
    second.start();
    second.wait_for_state(State::Online);
    assert!(second.interlock(&["check"]).succeeds().starts_with("2 members agree"));
    second.interlock(&["backup", "copy"]).succeeds();
    assert_eq!(repository.stanzas(), BTreeSet::from([stanza]));
}

#[test]
fn the_archive_survives_a_wiped_member_which_then_begins_a_new_stanza() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    repository.archive(&group, 2, |_| {});
    let old_stanza = repository.archive(&group, 3, |_| {});
    let (sales, clerk) = (Sales::start(&group, &[1]), group.session(1));
    sales.wait_for(100);
    let before_wipe = Timestamp::now();
    sales.wait_for(100);
    archived(&group, 3);
    group.wipe(3);
    sales.wait_for(100);
    let mistake = Timestamp::now();
    wait_until("the bookings are gone", || clerk.try_run("TRUNCATE booking").is_ok());
    let truncated = Timestamp::now();
    group.restart(3);
    let new_stanza = backed_up(&group, 3);
    assert_ne!(new_stanza, old_stanza);
    sales.wait_for(100);
    let mut sales = sales.finish();
    [2, 3].into_iter().for_each(|id| archived(&group, id));
    group.members().into_iter().for_each(|id| group.kill(id));

    let (position, _) = repository.find(before_wipe, "1 truncation in public.booking");
    let restored = repository.restore(&group, &["--before-position", &position]);
    assert_cut_between(&restored, &sales, mistake, truncated);
    let restored = repository
        .restore(&group, &["--before-time", &before_wipe.to_string(), "--stanza", &old_stanza]);
    assert_cut_between(&restored, &sales, before_wipe, before_wipe);
    for stanza in [&old_stanza, &new_stanza] {
        let arguments = ["--before-time", &mistake.to_string(), "--stanza", stanza];
        repository.init(&Machine::bare(), &arguments).fails_with("it reaches from position");
    }
    let present = repository.restore(&group, &["--stanza", &new_stanza]).bookings();
    sales.retain(|sale| sale.sent > truncated);
    assert!(sales.iter().all(|sale| present.contains(&sale.id)) && !present.contains(&1));
}

#[test]
fn an_incremental_backup_restores_to_before_a_large_delete_and_an_unfinished_schema_change() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(&format!("{SCHEMA}; CREATE TABLE fare (pence int); INSERT INTO fare VALUES (5)"));
    repository.archive(&group, 3, |it| it.incremental_backup_every = "1s".parse().unwrap());
    group.wait_until_acquainted();
    group.lose_table_locks();
    let (sales, clerk) = (Sales::start(&group, &[1, 2]), group.session(1));
    clerk.run("INSERT INTO booking SELECT -n, 'aisle' FROM generate_series(1, 20000) AS n");
    let loaded = Timestamp::now();
    wait_until("there is a newer backup", || status(&group, 3).last_backup > loaded.as_second());

    // The archiving member has tried the change, which a reader on another keeps from committing.
    let reader = group.session(2);
    reader.run("BEGIN; SELECT * FROM fare");
    let change = clerk.send("ALTER TABLE fare ALTER pence TYPE text");
    wait_until("the change is under way", || {
        group.status(3).replication.is_some_and(|it| !it.jobs.is_empty())
    });
    sales.wait_for(100);
    let (sent, answered) = timed(&group.session(1), "DELETE FROM booking WHERE id < 0");
    sales.wait_for(100);
    assert!(!change.is_answered());
    reader.run("COMMIT");
    change.wait().unwrap();
    let sales = sales.finish();
    archived(&group, 3);

    let (position, _) = repository.find(loaded, "20000 deletes in public.booking");
    let restored = repository.restore(&group, &["--before-position", &position]);
    assert!(restored.printed.contains("I of stanza"), "{}", restored.printed);
    assert_cut_between(&restored, &sales, sent, answered);
    assert_eq!(restored.session.number("SELECT count(*) FROM booking WHERE id < 0"), 20000);
    assert_eq!(restored.session.value("SELECT pg_typeof(pence) FROM fare"), "integer");
    let restored = repository.restore(&group, &[]);
    assert_eq!(restored.bookings().first().map(|&id| id > 0), Some(true));
    assert_eq!(restored.session.value("SELECT pg_typeof(pence) FROM fare"), "text");
}

#[test]
fn a_stanza_is_continued_after_a_crash_but_not_after_a_gap_or_by_an_old_disk() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    let first = repository.archive(&group, 3, |_| {});
    let sales = Sales::start(&group, &[1]);
    for crash in [Group::kill, Group::cut_power] {
        sales.wait_for(50);
        crash(&group, 3);
        group.restart(3);
        assert_eq!(backed_up(&group, 3), first);
    }
    sales.wait_for(50);
    group.kill_postgres(3);
    sales.wait_for(50);
    let after_crashes = Timestamp::now();
    sales.wait_for(50);
    archived(&group, 3);
    assert_eq!(status(&group, 3).stanza.unwrap(), first);

    group.stop(3);
    let (disk, copy) = (group.data_dir(3), group.dir().join("copy"));
    run(Command::new("cp").arg("-a").args([&disk, &copy])).succeeds();
    group.restart(3);
    archived(&group, 3);
    archived(&group, 3);
    group.stop(3);
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(&copy, &disk).unwrap();
    group.restart(3);
    let second = backed_up(&group, 3);
    assert_ne!(second, first);

    restart_with(&group, 3, None);
    assert_ne!(repository.archive(&group, 3, |_| {}), second);
    let sales = sales.finish();
    let restored = repository.restore(&group, &["--before-time", &after_crashes.to_string()]);
    assert_cut_between(&restored, &sales, after_crashes, after_crashes);
}

#[test]
fn a_repository_that_fails_or_hangs_stops_no_sale_and_fills_no_disk() {
    let (repository, group) = (Repository::new(), Group::start(1));
    group.run(SCHEMA);
    let first = repository.archive(&group, 1, |it| it.queue_max = Size::megabytes(64));
    let sales = Sales::start(&group, &[1]);

    // A short failure loses nothing.
    fs::remove_file(repository.config()).unwrap();
    let config = group.dev().config_path(MemberId(1)).display().to_string();
    wait_until("the status says so", || {
        interlock(&["status", "--config", &config]).succeeds().contains("archiving fails: ")
    });
    assert!(group.admin(1).get("/metrics").unwrap().contains("\ninterlock_archive_failing 1"));
    sales.wait_for(50);
    let during_failure = Timestamp::now();
    sales.wait_for(50);
    repository.write_config();
    archived(&group, 1);
    wait_until("the warning is gone", || group.status(1).warning.is_none());
    assert_eq!(status(&group, 1).stanza.unwrap(), first);

    // pgBackRest waits for ever to open a pipe.
    let pipe = repository.0.path().join("pipe");
    run(Command::new("mkfifo").args(["-m", "644"]).arg(&pipe)).succeeds();
    fs::rename(&pipe, repository.config()).unwrap();
    let operator = group.superuser(1);
    let segments = |count| {
        for _ in 0..count {
            sales.wait_for(1);
            let switch = ["inspect", "--config", &config, "--", "-c", "SELECT pg_switch_wal()"];
            interlock(&switch).succeeds();
        }
    };
    segments(6);
    wait_until("the WAL is dropped", || status(&group, 1).stanza.is_none());
    assert!(group.status(1).warning.unwrap().contains("had to be dropped"));
    segments(3);
    let waiting = "SELECT count(*) FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready'";
    wait_until("no WAL is kept", || operator.number(waiting) == 0);

    fs::hard_link(repository.config(), &pipe).unwrap();
    repository.write_config();
    drop(fs::File::options().read(true).write(true).open(&pipe));
    assert_ne!(backed_up(&group, 1), first);
    let sales = sales.finish();
    assert_eq!(group.status(1).failures, 0);
    let restored = repository.restore(&group, &["--before-time", &during_failure.to_string()]);
    assert_cut_between(&restored, &sales, during_failure, during_failure);
}

#[test]
fn a_restore_that_is_refused_or_killed_can_be_repeated() {
    let (repository, group) = (Repository::new(), Group::start(1));
    let mut machine = Machine::bare();
    repository.init(&machine, &[]).fails_with("no such stanza");
    group.run(&format!("{SCHEMA}; {BOOK}"));
    let stanza = repository.archive(&group, 1, |_| {});
    assert!(interlock(&["archive", "list", &repository.config()]).succeeds().contains(&stanza));
    for time in ["2001-01-01 00:00:00+00", "2999-01-01 00:00:00+00"] {
        repository.init(&machine, &["--before-time", time]).fails_with("it reaches from position");
    }

    let init = |database: &str| {
        let mut init = Command::new(executable());
        init.args(["init", "--database", database, "--address", &machine.peer_address()]);
        init.args(["--from-archive", &repository.config(), "--data-dir"]).arg(machine.data_dir());
        init.arg("--config").arg(machine.path("interlock.toml"));
        init
    };
    run(&mut init("other")).fails_with("no database \"other\"");
    let mut killed = init("interlock").spawn().unwrap();
    wait_until("it is restoring", || machine.data_dir().join("incoming/base").exists());
    killed.kill().unwrap();
    if !killed.wait().unwrap().success() {
        repository.init(&machine, &[]).succeeds();
        machine.start();
        assert_eq!(machine.session(&password_of(&group)).number("SELECT count(*) FROM booking"), 1);
    }
    repository.init(&machine, &[]).fails_with("exists");
}

#[test]
fn a_stanza_that_cannot_be_read_harms_no_other_and_an_unfinished_index_is_named() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(&format!("{SCHEMA}; {BOOK}; {BOOK}"));
    let damaged = repository.archive(&group, 2, |_| {});
    // Its expiry, which follows the backup, would write the files again.
    restart_with(&group, 2, None);
    for name in ["backup.info", "backup.info.copy"] {
        fs::write(repository.path().join("backup").join(&damaged).join(name), "").unwrap();
    }
    let sound = repository.archive(&group, 3, |_| {});
    let began = Timestamp::now();
    group.session(1).fails("CREATE UNIQUE INDEX CONCURRENTLY one_each ON booking (seat)", "23505");
    group.run(BOOK);
    archived(&group, 3);

    let listing = interlock(&["archive", "list", &repository.config()]).succeeds();
    assert!(listing.contains(&format!("cannot read the stanza {damaged}")), "{listing}");
    repository.find(began, "1 insert in public.booking");
    let restored = repository.restore(&group, &[]);
    assert!(restored.printed.contains(&sound));
    assert!(restored.printed.contains("index public.one_each was not finished"));
    assert_eq!(restored.bookings().len(), 3);
    assert_eq!(status(&group, 3).backup_error, None);
}

#[test]
fn a_restore_keeps_the_time_zone_that_its_group_had() {
    let repository = Repository::new();
    let group = Group::start_with(1, &["postgres.settings.timezone=Asia/Tokyo"]);
    repository.archive(&group, 1, |_| {});
    group.run(SCHEMA);
    archived(&group, 1);
    let restored = repository.restore(&group, &[]);
    assert_eq!(restored.session.value("SHOW timezone"), "Asia/Tokyo");
    assert!(restored.printed.contains("timezone = 'Asia/Tokyo'"), "{}", restored.printed);
}

/// Archives a booking in a repository whose settings file is `config`, and restores it.
fn assert_restores_with(repository: &Repository, config: &str) {
    fs::write(repository.config(), config).unwrap();
    let group = Group::start(1);
    repository.archive(&group, 1, |_| {});
    group.run("CREATE TABLE booking AS SELECT 7");
    archived(&group, 1);
    assert_eq!(repository.restore(&group, &[]).session.number("TABLE booking"), 7);
}

#[test]
fn a_restore_needs_no_spool_directory_although_archiving_is_asynchronous() {
    let repository = Repository::new();
    let path = repository.path().display().to_string();
    let config = format!("[global]\nrepo1-path={path}\narchive-async=y\nspool-path=/proc/spool\n");
    assert_restores_with(&repository, &config);
}

#[test]
fn a_repository_that_is_named_in_the_environment_takes_backups_and_is_restored() {
    let repository = Repository::new();
    // SAFETY: each test has a process of its own, and this one has started no thread yet.
    unsafe { std::env::set_var("PGBACKREST_REPO1_PATH", repository.path()) };
    assert_restores_with(&repository, "[global]\n");
}

#[test]
fn a_large_commit_and_a_schema_change_are_listed_under_their_clients_member() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    repository.archive(&group, 3, |_| {});
    let since = Timestamp::now();
    for id in group.members() {
        let session = group.session(id);
        session.run(&format!("CREATE TABLE fare_{id} (pence int)"));
        session.run(&format!("INSERT INTO fare_{id} SELECT generate_series(1, 20000)"));
    }
    archived(&group, 3);
    let listing = repository.commits(since);
    for text in ["schema change", "20000 inserts"] {
        let found = listing.lines().filter(|line| line.contains(text));
        let members = Vec::from_iter(found.filter_map(|line| line.split_whitespace().nth(2)));
        assert_eq!(members, ["1", "2", "3"], "{listing}");
    }
}

/// A script in front of the installed pgBackRest acts as 2.59 does.
#[test]
fn root_reads_an_archive_with_a_pgbackrest_that_refuses_root_unless_it_is_told() {
    const NEWER: &str = r#"#!/bin/bash
        [ "$1" != version ] || exec echo pgBackRest 2.59.1
        [[ $UID != 0 || " $* " == *" --allow-root "* ]] || { echo must not be run as root >&2; exit 31; }
        PATH=${PATH#*:}
        pgbackrest help info allow-root &>/dev/null && exec pgbackrest "$@"
        for word; do shift; [ "$word" = --allow-root ] || set -- "$@" "$word"; done
        exec pgbackrest "$@""#;
    let (repository, group, programs) = (Repository::new(), Group::start(1), scratch_dir());
    let script = programs.path().join("pgbackrest");
    fs::write(&script, NEWER).unwrap();
    fs::set_permissions(&script, Permissions::from_mode(0o755)).unwrap();
    repository.archive(&group, 1, |_| {});
    group.run(SCHEMA);
    let since = Timestamp::now().to_string();
    group.run(BOOK);
    archived(&group, 1);
    let path = format!("{}:{}", programs.path().display(), std::env::var("PATH").unwrap());
    let archive = |words: &[&str]| {
        run(Command::new(executable()).env("PATH", &path).arg("archive").args(words)).succeeds()
    };
    assert!(archive(&["list", &repository.config()]).contains("backups: 1\n  from"));
    let listing = archive(&["commits", &repository.config(), "--since", &since]);
    assert!(listing.contains("in public.booking"), "{listing}");
}
