//! No slot, transfer or backup fills a disk that sales need. These tests need the right to mount one.

use std::fs;
use std::process::{Child, Command, Stdio};

use interlock_dev::{Link, Rig};
use interlock_tests::{Group, MemberId, Stopped, eventually, executable, wait_until};

use super::small_disks::SmallDisk;
use super::state_transfer::{CRAWL, FULL_SPEED, set, transfer_under_way};

const SHORT_WAL: &str = "postgres.settings.max_wal_size=32MB";

fn move_to_a_small_disk(group: &Group, id: u64) -> SmallDisk {
    group.wipe(id);
    let disk = SmallDisk::mount(&group.data_dir(id));
    group.restart(id);
    group.wait_online(&[id]);
    group.wait_until_acquainted();
    disk
}

fn write_a_segment_of_wal(group: &Group, id: u64) {
    let backdoor = group.backdoor(id);
    backdoor.run("SELECT pg_logical_emit_message(false, '', repeat('x', 15 << 20))");
    backdoor.run("SELECT pg_switch_wal(); CHECKPOINT");
}

/// Writes WAL on these members for as long as that is safe, until one has let go of what it keeps for others.
fn the_kept_wal_is_given_up(group: &Group, members: &[u64]) {
    let postmasters = || Vec::from_iter(members.iter().map(|&id| group.status(id).postgres_pid));
    let before = postmasters();
    let has_room = |id, megabytes: u64| group.status(id).disk_free_bytes > megabytes << 20;
    let id = eventually(|| {
        for &id in members.iter().filter(|&&id| has_room(id, 120)) {
            write_a_segment_of_wal(group, id);
        }
        let has_given_up = |&id: &u64| group.log(id).contains("whose WAL would fill the disk");
        members.iter().copied().find(has_given_up).ok_or("they keep it")
    });
    wait_until("the WAL has gone", || has_room(id, 200));
    assert_eq!(postmasters(), before);
    eventually(|| group.try_session(id)?.try_run("CREATE TABLE IF NOT EXISTS sale ()"));
}

fn start_backup(group: &Group, id: u64, target: &std::path::Path) -> Child {
    let mut backup = Command::new(executable());
    backup.arg("backup").arg(target).arg("--config").arg(group.dev().config_path(MemberId(id)));
    backup.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
}

#[test]
fn a_member_that_returns_with_little_room_writes_a_load_only_once() {
    let group = Group::start_with(3, &[SHORT_WAL, "replication.log_retention=1GB"]);
    let disk = move_to_a_small_disk(&group, 3);
    group.run("CREATE TABLE fare (note text); CREATE TABLE sale (id int)");
    group.assert_identical();
    group.stop(3);
    let loader = eventually(|| group.try_session(1));
    loader.run("BEGIN; INSERT INTO fare SELECT repeat('x', 980) FROM generate_series(1, 50000)");
    let (commit, seller) = (loader.send("COMMIT"), group.session(2));
    wait_until("the load has committed", || {
        seller.run("INSERT INTO sale VALUES (1)");
        commit.is_answered()
    });
    commit.wait().unwrap();
    disk.leave(230 << 20);
    group.restart(3);
    group.assert_identical();
    let size = |id| group.session(id).number("SELECT pg_relation_size('fare')");
    assert!(size(3) < size(2) * 11 / 10, "{} against {}", size(3), size(2));
}

#[test]
fn a_slot_is_lost_before_it_fills_a_disk_and_one_that_keeps_up_is_not() {
    let group = Group::start_with(3, &["replication.slot_retention=10GB"]);
    let disk = move_to_a_small_disk(&group, 3);
    let root = group.superuser(1);
    let create = |name| {
        root.run(&format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')"))
    };
    group.run("CREATE TABLE booking (note text)");
    create("stalled");
    (0..80).for_each(|_| drop(root.run("INSERT INTO booking VALUES (repeat('x', 1 << 19))")));
    create("healthy");
    root.run("INSERT INTO booking VALUES ('one more')");
    let states = || root.run("SELECT wal_status FROM pg_replication_slots ORDER BY slot_name");
    assert_eq!(states(), ["reserved", "reserved"]);

    wait_until("the stalled slot is lost", || {
        disk.leave(90 << 20);
        states().contains(&"lost".to_owned())
    });
    root.run("SELECT pg_drop_replication_slot('stalled')");
    assert_eq!(states(), ["reserved"]);
    group.assert_identical();
}

#[test]
fn a_donor_gives_up_a_recipient_behind_a_narrow_link_before_its_disk_is_full() {
    let group = Group::found(3, &[SHORT_WAL], &[Rig::Links]);
    let _disks = [1, 2].map(|id| move_to_a_small_disk(&group, id));
    group.wipe(3);
    let narrow = Link { bytes_per_s: Some(100_000), ..Link::default() };
    group.dev().set_link(MemberId(3), narrow).unwrap();
    group.restart(3);
    transfer_under_way(&group, 3);
    // It may change donors meanwhile.
    the_kept_wal_is_given_up(&group, &[1, 2]);
    group.dev().set_link(MemberId(3), Link::default()).unwrap();
    group.assert_identical();
}

#[test]
fn a_recipient_frees_the_wal_that_would_fill_its_disk_and_tries_again() {
    let group = Group::start_with(3, &[SHORT_WAL]);
    group.wipe(3);
    let disk = SmallDisk::mount(&group.data_dir(3));
    set(&group, 3, CRAWL);
    group.restart(3);
    let donor = transfer_under_way(&group, 3).donor.0;
    disk.leave(120 << 20);
    // That is more than it has room for.
    (0..8).for_each(|_| write_a_segment_of_wal(&group, donor));
    wait_until("it has tried again", || {
        let log = group.log(3);
        let since = log.split_once("leaves no room here");
        since.is_some_and(|(_, since)| since.contains("receiving the database"))
    });
    group.stop(3);
    disk.resize("400m");
    set(&group, 3, FULL_SPEED);
    group.restart(3);
    group.assert_identical();
}

#[test]
fn a_backup_that_takes_no_wal_is_ended_before_its_members_disk_is_full() {
    let group = Group::start_with(3, &[SHORT_WAL, "postgres.settings.wal_sender_timeout=0"]);
    let _disk = move_to_a_small_disk(&group, 3);
    group.stop(3);
    set(&group, 3, CRAWL);
    group.restart(3);
    group.wait_online(&[3]);
    let target = group.dir().join("stalled-backup");
    let mut backup = start_backup(&group, 3, &target);
    let streams = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'";
    wait_until("it takes WAL", || group.backdoor(3).number(streams) == 1);
    let processes = fs::read_dir("/proc").unwrap().flatten().filter_map(|it| {
        let words = fs::read_to_string(it.path().join("cmdline")).ok()?;
        let is_its = words.split('\0').next()?.ends_with("pg_basebackup")
            && words.contains(target.to_str()?);
        it.file_name().to_str()?.parse().ok().filter(|_| is_its)
    });
    let stopped = Stopped::new(processes);
    the_kept_wal_is_given_up(&group, &[3]);
    drop(stopped);
    assert!(!backup.wait().unwrap().success());
}

#[test]
fn a_backup_onto_its_members_own_disk_fails_before_that_is_full() {
    let group = Group::start(3);
    let disk = move_to_a_small_disk(&group, 3);
    group.stop(3);
    set(&group, 3, "replication.transfer_rate=2MB");
    group.restart(3);
    group.wait_online(&[3]);
    disk.leave(100 << 20);
    let target = group.data_dir(3).join("backup");
    let ended = start_backup(&group, 3, &target).wait_with_output().unwrap();
    let complaint = String::from_utf8_lossy(&ended.stderr);
    assert!(complaint.contains("would fill the member's own disk"), "{ended:?}");
    assert!(!target.exists());
}
