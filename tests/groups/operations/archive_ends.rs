//! A restore without a target has every archived commit of the newest history, or fails and says why.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::Command;

use interlock_member::archive::Timestamp;
use interlock_tests::{
    Group, Machine, MemberId, State, copy, executable, postgres_major, run, wait_until,
};
use tokio_postgres::types::PgLsn;

use super::archive::{BOOK, Repository, SCHEMA, archived, backed_up, status};

const LAST_SALE: &str = "INSERT INTO booking VALUES (-1, 'aisle')";

/// A group of one that archives, and closes no segment by itself.
fn group_without_flushes(repository: &Repository) -> Group {
    let group = Group::start(1);
    group.run(SCHEMA);
    repository.archive(&group, 1, |it| it.flush_every = "1h".parse().unwrap());
    group
}

/// Returns the name of the segment.
fn close_segment(group: &Group) -> String {
    group.backdoor(1).value("SELECT pg_walfile_name(pg_switch_wal())")
}

#[test]
fn a_large_commit_or_a_schema_change_is_restored_though_it_is_the_last() {
    let repository = Repository::new();
    let group = group_without_flushes(&repository);
    let stories = [
        ("INSERT INTO booking SELECT generate_series(1, 5000)", "5000 inserts", "booking", 5000),
        ("CREATE TABLE fare AS SELECT 5 AS pence", "schema change", "fare", 1),
    ];
    for (sql, summary, table, rows) in stories {
        let since = Timestamp::now();
        group.run(sql);
        close_segment(&group);
        wait_until("it is archived", || repository.commits(since).contains(summary));
        let restored = repository.restore(&group, &[]);
        assert_eq!(restored.session.number(&format!("SELECT count(*) FROM {table}")), rows);
        assert!(!restored.printed.contains("left out"), "{}", restored.printed);
    }
}

#[test]
fn a_member_that_is_stopped_archives_its_last_commits() {
    let repository = Repository::new();
    let group = group_without_flushes(&repository);
    group.run(LAST_SALE);
    group.stop(1);
    assert_eq!(repository.restore(&group, &[]).bookings(), BTreeSet::from([-1]));
}

#[test]
fn no_worker_outlives_a_restore_that_is_killed() {
    let repository = Repository::new();
    let group = Group::start(1);
    group.run(&format!("{SCHEMA}; {BOOK}"));
    let stanza = repository.archive(&group, 1, |_| {});
    let table = group.backdoor(1).value("SELECT pg_relation_filepath('public.booking')");
    group.run(LAST_SALE);
    archived(&group, 1);

    // A pipe stands in for a file that is slow to read.
    let file = repository.path().join(format!("backup/{stanza}/latest/pg_data/{table}.lz4"));
    let [real, pipe] = ["real", "pipe"].map(|name| repository.path().join(name));
    fs::rename(&file, &real).unwrap();
    run(Command::new("mkfifo").args(["-m", "666"]).arg(&pipe)).succeeds();
    fs::hard_link(&pipe, &file).unwrap();
    let writer =
        || File::options().write(true).custom_flags(nix::libc::O_NONBLOCK).open(&pipe).ok();
    let machine = Machine::bare();
    let mut init = Command::new(executable());
    init.args(["init", "--database", "interlock", "--address", &machine.peer_address()]);
    init.args(["--from-archive", &repository.config(), "--data-dir"]).arg(machine.data_dir());
    let mut init = init.arg("--config").arg(machine.path("interlock.toml")).spawn().unwrap();
    let mut held = None;
    wait_until("a worker reads the pipe", || {
        held = writer();
        held.is_some()
    });
    init.kill().unwrap();
    init.wait().unwrap();
    wait_until("nobody reads it", || writer().is_none());

    fs::rename(&real, &file).unwrap();
    repository.init(&machine, &[]).succeeds();
}

/// After a failed flush, the disk lacks a block that PostgreSQL has read from the kernel's cache.
#[test]
fn a_segment_with_a_hole_is_not_archived_and_a_new_stanza_begins() {
    let repository = Repository::new();
    let group = group_without_flushes(&repository);
    let first = status(&group, 1).stanza.unwrap();
    let backdoor = group.backdoor(1);
    let begin: PgLsn = backdoor.value("SELECT pg_current_wal_insert_lsn()").parse().unwrap();
    group.run("INSERT INTO booking SELECT generate_series(1, 1000)");
    group.run(LAST_SALE);
    backdoor.run("CHECKPOINT");
    let hole = PgLsn::from(u64::from(begin).next_multiple_of(8192) + 4096);
    let name = backdoor.value(&format!("SELECT pg_walfile_name('{hole}')"));
    let segment = File::options().write(true).open(group.data_dir(1).join("pg/pg_wal").join(&name));
    segment.unwrap().write_all_at(&[0; 4096], u64::from(hole) % (16 << 20)).unwrap();
    close_segment(&group);

    let mark = group.data_dir(1).join(format!("pg/pg_wal/archive_status/{name}.ready"));
    wait_until("the segment no longer waits", || !mark.exists());
    assert_ne!(backed_up(&group, 1), first);
    assert_eq!(repository.restore(&group, &[]).bookings().len(), 1001);
}

#[test]
fn a_stanza_is_continued_though_the_wal_of_its_last_backup_still_waits() {
    let (repository, group) = (Repository::new(), Group::start(1));
    group.run(SCHEMA);
    let stanza = repository.archive(&group, 1, |_| {});
    group.stop(1);
    let mut config = group.dev().config(MemberId(1)).unwrap();
    config.archive.as_mut().unwrap().incremental_backup_every = "1s".parse().unwrap();
    config.save(&group.dev().config_path(MemberId(1))).unwrap();

    // The repository takes backups, and no WAL.
    let wal = format!("archive/{stanza}/{}-1/0000000100000000", postgres_major());
    let set_mode =
        |mode| fs::set_permissions(repository.path().join(&wal), Permissions::from_mode(mode));
    set_mode(0o550).unwrap();
    group.restart(1);
    group.wait_online(&[1]);
    let since = Timestamp::now();
    group.run(LAST_SALE);
    let list = repository.path().join(format!("backup/{stanza}/backup.info"));
    wait_until("a backup has ended", || {
        fs::read_to_string(&list).is_ok_and(|it| it.contains("\"incr\""))
    });
    group.stop(1);
    set_mode(0o750).unwrap();
    group.restart(1);
    assert_eq!(backed_up(&group, 1), stanza);
    archived(&group, 1);
    repository.find(since, "1 insert in public.booking");
}

#[test]
fn wal_waits_while_the_repository_is_an_empty_mount_point_but_follows_one_that_has_moved() {
    let (repository, group) = (Repository::new(), Group::start(1));
    group.run(SCHEMA);
    let stanza = repository.archive(&group, 1, |_| {});
    let [volume, other] = ["volume", "other"].map(|it| repository.path().with_file_name(it));
    let make_empty = |path: &std::path::Path| {
        fs::create_dir(path).unwrap();
        fs::set_permissions(path, Permissions::from_mode(0o777)).unwrap();
    };
    group.stop(1);
    fs::rename(repository.path(), &volume).unwrap();
    make_empty(&repository.path());
    group.restart(1);
    group.wait_online(&[1]);
    let since = Timestamp::now();
    group.run(LAST_SALE);
    wait_until("it warns, or has begun anew", || {
        let status = status(&group, 1);
        status.stanza.is_some() || status.wal_error.is_some()
    });
    assert_eq!(status(&group, 1).stanza, None);
    fs::rename(&volume, repository.path()).unwrap();
    assert_eq!(backed_up(&group, 1), stanza);
    archived(&group, 1);
    repository.find(since, "1 insert in public.booking");

    group.stop(1);
    make_empty(&other);
    fs::write(repository.config(), format!("[global]\nrepo1-path={}\n", other.display())).unwrap();
    group.restart(1);
    assert_ne!(backed_up(&group, 1), stanza);
}

#[test]
fn damage_at_the_end_of_a_stanza_keeps_no_earlier_position_from_being_restored() {
    let repository = Repository::new();
    let group = group_without_flushes(&repository);
    let stanza = status(&group, 1).stanza.unwrap();
    group.run(LAST_SALE);
    group.run(BOOK);
    let position = group.session(1).value("SELECT interlock.position()");
    for _ in 0..16 {
        close_segment(&group);
        group.run(BOOK);
    }
    let last = close_segment(&group);
    group.run(BOOK);
    group.stop(1);
    let wal =
        repository.path().join(format!("archive/{stanza}/{}-1/{}", postgres_major(), &last[..16]));
    let newest = fs::read_dir(wal).unwrap().map(|it| it.unwrap().path()).max().unwrap();
    fs::write(newest, "damage").unwrap();
    repository.init(&Machine::bare(), &[]).fails_with(&stanza);
    let restored = repository.restore(&group, &["--before-position", &position]);
    assert!(restored.bookings().contains(&-1));
}

/// Asserts that a restore and the list of commits follow the history that has only the last sale.
fn assert_newest_history_counts(repository: &Repository, group: &Group, since: Timestamp) {
    group.run(LAST_SALE);
    archived(group, 1);
    assert_eq!(repository.restore(group, &[]).bookings(), BTreeSet::from([-1]));
    let (position, _) = repository.find(since, "1 insert in public.booking");
    let before = repository.restore(group, &["--before-position", &position]);
    assert_eq!(before.bookings(), BTreeSet::new());
}

/// Makes commits that will be given up, until the archiving member is far ahead.
fn run_ahead(group: &Group, id: u64) {
    let session = group.session(id);
    for _ in 0..300 {
        session.run("INSERT INTO booking (seat) VALUES ('window'), ('aisle')");
    }
    archived(group, id);
}

#[test]
fn after_a_vouch_the_abandoned_history_is_not_restored() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    let abandoned = repository.archive(&group, 1, |_| {});
    let since = Timestamp::now();
    group.run("CREATE TABLE fare ()");
    let early = group.session(1).value("SELECT interlock.position()");
    let snapshot = |id| group.dir().join(format!("snapshot-{id}"));
    let restart = |change_disk: &dyn Fn(u64)| {
        group.members().into_iter().for_each(|id| group.stop(id));
        group.members().into_iter().for_each(change_disk);
        group.members().into_iter().for_each(|id| group.restart(id));
    };
    restart(&|id| copy(&group.data_dir(id), &snapshot(id)));
    group.wait_online(&[1, 2, 3]);
    run_ahead(&group, 1);
    restart(&|id| {
        fs::remove_dir_all(group.data_dir(id)).unwrap();
        fs::rename(snapshot(id), group.data_dir(id)).unwrap();
    });
    wait_until("the group goes on", || {
        group.operate(1, &["vouch"]);
        group.state(1) == Some(State::Online)
    });
    group.wait_online(&[1, 2, 3]);
    backed_up(&group, 1);
    assert_newest_history_counts(&repository, &group, since);
    let refusal = repository.init(&Machine::bare(), &["--before-position", &early]);
    refusal.fails_with(&format!("give --stanza {abandoned}"));
}

#[test]
fn after_a_recovery_an_expelled_members_history_is_not_restored() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    let [own, expelled] = [1, 2].map(|id| repository.archive(&group, id, |_| {}));
    let since = Timestamp::now();
    group.stop(1);
    run_ahead(&group, 2);
    [2, 3].into_iter().for_each(|id| group.kill(id));
    group.operate(1, &["recover", "--survivors", "1", "--accept-loss"]).succeeds();
    group.restart(1);
    group.wait_online(&[1]);
    assert_eq!(backed_up(&group, 1), own);
    assert_newest_history_counts(&repository, &group, since);
    assert_eq!(repository.restore(&group, &["--stanza", &expelled]).bookings().len(), 600);
}

/// Leaves a stanza as format 10 did, which named no history.
fn forget_history(repository: &Repository, stanza: &str) {
    let backups = repository.path().join("backup").join(stanza);
    let owner = fs::metadata(&backups).unwrap();
    let labels = fs::read_dir(&backups).unwrap().map(|it| it.unwrap().file_name());
    for label in labels.filter(|it| it.to_str().unwrap().starts_with(char::is_numeric)) {
        let mut command = Command::new("pgbackrest");
        command.uid(owner.uid()).gid(owner.gid());
        command.args(["annotate", "--annotation=history=", "--log-level-file=off"]);
        command.args(["--config", &repository.config(), "--stanza", stanza, "--set"]).arg(label);
        run(command.arg("--lock-path").arg(repository.path().join("locks"))).succeeds();
    }
}

#[test]
fn a_restore_to_a_position_takes_no_history_that_format_10_has_given_up() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    let position = |id| group.synchronized(id).value("SELECT interlock.position()");
    let expelled = repository.archive(&group, 2, |_| {});
    group.run(BOOK);
    group.run(BOOK);
    let early = position(1);
    let own = repository.archive(&group, 1, |_| {});
    group.stop(1);
    run_ahead(&group, 2);
    [2, 3].into_iter().for_each(|id| group.kill(id));
    group.operate(1, &["recover", "--survivors", "1", "--accept-loss"]).succeeds();
    group.restart(1);
    group.wait_online(&[1]);
    assert_eq!(backed_up(&group, 1), own);
    group.run(LAST_SALE);
    group.run("DELETE FROM booking");
    let mistake = position(1);
    archived(&group, 1);
    group.stop(1);

    let restore = |at: &str| repository.init(&Machine::bare(), &["--before-position", at]);
    forget_history(&repository, &expelled);
    restore(&mistake).fails_with("differ about the commits before that position");
    restore(&early).fails_with(&format!("give --stanza {expelled}"));
    forget_history(&repository, &own);
    restore(&mistake).fails_with("differ about the commits before that position");
    let named = repository.restore(&group, &["--before-position", &mistake, "--stanza", &own]);
    assert_eq!(named.bookings(), BTreeSet::from([-1, 1, 2]));
}

#[test]
fn a_restore_is_refused_if_a_stanza_that_cannot_be_read_has_later_commits() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    let [damaged, sound] = [1, 2].map(|id| repository.archive(&group, id, |_| {}));
    group.stop(2);
    group.run(LAST_SALE);
    archived(&group, 1);
    group.stop(1);
    for name in ["backup.info", "backup.info.copy"] {
        fs::write(repository.path().join("backup").join(&damaged).join(name), "").unwrap();
    }
    let refusal = format!("the stanza {damaged} may have commits after position");
    repository.init(&Machine::bare(), &[]).fails_with(&refusal);
    fs::remove_dir_all(repository.path().join("backup").join(&damaged)).unwrap();
    repository.init(&Machine::bare(), &[]).fails_with(&refusal);
    assert_eq!(repository.restore(&group, &["--stanza", &sound]).bookings(), BTreeSet::new());
}

#[test]
fn a_restore_does_not_guess_between_two_members_that_were_each_recovered() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    let stanzas = [1, 2].map(|id| repository.archive(&group, id, |_| {}));
    group.members().into_iter().for_each(|id| group.kill(id));
    let times = [1, 2].map(|id| {
        group.operate(id, &["recover", "--survivors", &id.to_string(), "--accept-loss"]).succeeds();
        group.restart(id);
        group.wait_online(&[id]);
        group.session(id).run(&format!("INSERT INTO booking VALUES ({id})"));
        let time = Timestamp::now().to_string();
        backed_up(&group, id);
        archived(&group, id);
        group.stop(id);
        time
    });
    for arguments in [&[][..], &["--before-time", &times[0]]] {
        repository.init(&Machine::bare(), arguments).fails_with("cannot tell which stanza");
    }
    let named = repository.restore(&group, &["--before-time", &times[0], "--stanza", &stanzas[0]]);
    assert_eq!(named.bookings(), BTreeSet::from([1]));
}

#[test]
fn a_member_that_was_recovered_twice_passes_for_the_newest_only_among_its_own_ancestors() {
    let (repository, group) = (Repository::new(), Group::start(3));
    group.run(SCHEMA);
    let [site, ..] = [1, 2, 3].map(|id| repository.archive(&group, id, |_| {}));
    group.members().into_iter().for_each(|id| group.kill(id));
    for (ids, survivors, seat) in [(&[1][..], "1", 1), (&[2, 3], "2,3", 2), (&[2], "2", 3)] {
        group.operate(ids[0], &["recover", "--survivors", survivors, "--accept-loss"]).succeeds();
        ids.iter().for_each(|&id| group.restart(id));
        group.wait_online(ids);
        group.session(ids[0]).run(&format!("INSERT INTO booking VALUES ({seat})"));
        for &id in ids {
            backed_up(&group, id);
            archived(&group, id);
        }
        ids.iter().for_each(|&id| group.kill(id));
    }
    repository.init(&Machine::bare(), &[]).fails_with("cannot tell which stanza");

    for part in ["archive", "backup"] {
        fs::remove_dir_all(repository.path().join(part).join(&site)).unwrap();
    }
    assert_eq!(repository.restore(&group, &[]).bookings(), BTreeSet::from([2, 3]));
}
