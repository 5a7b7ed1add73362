//! Members on file systems that are small enough to fill. These tests need the right to mount one.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use interlock_tests::{
    Group, Load, MemberId, SqlError, State, Stopped, WAL_LANDMARK, eventually, run, wait_until,
};

/// A small file system of its own.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    pub fn mount(at: &Path) -> Self {
        Self::mount_with("size=400m", at)
    }

    fn mount_with(options: &str, at: &Path) -> Self {
        let mut mount = Command::new("mount");
        let mounted = run(mount.args(["-t", "tmpfs", "-o", options, "tmpfs"]).arg(at));
        assert_eq!(mounted.code, Some(0), "this test must be able to mount: {}", mounted.stderr);
        Self(at.to_owned())
    }

    pub fn resize(&self, size: &str) {
        run(Command::new("mount").args(["-o", &format!("remount,size={size}")]).arg(&self.0))
            .succeeds();
    }

    pub fn leave(&self, free_bytes: u64) {
        let disk = nix::sys::statvfs::statvfs(&self.0).unwrap();
        let used_bytes = (disk.blocks() - disk.blocks_free()) * disk.fragment_size();
        self.resize(&(used_bytes + free_bytes).to_string());
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        run(Command::new("umount").arg("--lazy").arg(&self.0));
    }
}

#[test]
fn a_member_with_a_full_disk_stops_serving_and_returns_once_there_is_room() {
    a_disk_fills(|_, _, _| {});
}

#[test]
fn a_member_whose_log_is_the_first_to_lack_room_stops_serving_and_returns() {
    a_disk_fills(|group, id, disk| {
        disk.leave(4 << 20);
        wait_until("its log is full", || {
            group.log(id).contains(LOG_IS_FULL) || group.state(id) == Some(State::Stopped)
        });
    });
}

#[test]
fn a_member_whose_log_alone_lacks_room_counts_as_stopped() {
    let volume = interlock_tests::scratch_dir();
    let disk = SmallDisk::mount(volume.path());
    let group = Group::start(3);
    group.wipe(3);
    move_the_log_of_member_3(&group, volume.path());
    disk.leave(4 << 20);
    wait_until("its log is full", || {
        group.status(3).reason.is_some_and(|it| it.contains(LOG_IS_FULL))
    });
    eventually(|| group.try_session(1)?.try_run("CREATE TABLE IF NOT EXISTS sale ()"));
    group.wait_for_state(3, State::Stopped);
    assert!(group.admin(3).get("/health").is_err());
    disk.resize("400m");
    group.wait_online(&[3]);
}

const LOG_IS_FULL: &str = "the log takes no more entries";

fn a_disk_fills(beforehand: fn(&Group, u64, &SmallDisk)) {
    let group = Group::start(3);
    let id = group.follower();
    group.wipe(id);
    fs::create_dir_all(group.data_dir(id)).unwrap();
    let disk = SmallDisk::mount(&group.data_dir(id));
    group.restart(id);
    let load = Load::start(&group).with_full_disk_on(id);
    group.run("CREATE TABLE bulk (filler text)");
    load.wait_for_commits_on(&[id], 20);
    let direct = group.backdoor(id);

    beforehand(&group, id, &disk);
    let filler = group.data_dir(id).join("filler");
    let mut file = fs::File::create(&filler).unwrap();
    while file.write_all(&[1; 1 << 16]).is_ok() {}
    let writer = group.session(group.others(&[id])[0]);
    wait_until("it says that its disk is full", || {
        writer.run("INSERT INTO bulk SELECT md5(n::text) FROM generate_series(1, 1000) n");
        let reason = group.status(id).reason.unwrap_or_default();
        // With nothing to apply, PostgreSQL may never need room. The member must leave service all the same.
        if reason.contains(LOG_IS_FULL) && group.admin(id).get("/ready").is_err() {
            let _ = direct.try_run(&format!("{WAL_LANDMARK}; SELECT pg_switch_wal()"));
        }
        reason.contains("the disk is full") && !reason.contains(LOG_IS_FULL)
    });
    assert!(group.admin(id).get("/health").is_err());
    load.wait_for_commits_on(&group.others(&[id]), 20);

    drop(file);
    fs::remove_file(filler).unwrap();
    disk.resize("400m");
    load.wait_for_commits_on(&[id], 20);
    load.finish(&group);
}

#[test]
fn an_insert_that_is_larger_than_the_disk_fails_and_leaves_its_member_in_service() {
    let group = Group::start(3);
    group.run("CREATE TABLE scan (page text); ALTER TABLE scan ALTER page SET STORAGE EXTERNAL");
    group.wipe(1);
    let _disk = SmallDisk::mount(&group.data_dir(1));
    group.restart(1);
    group.wait_online(&[1]);
    let postgres = group.status(1).postgres_pid;

    let load = "INSERT INTO scan SELECT repeat('x', 100000) FROM generate_series(1, 8000)";
    for _ in 0..2 {
        let refusal = eventually(|| match group.try_session(1)?.try_run(load).unwrap_err() {
            error if error.code == "53100" => Ok(error),
            error => Err(error),
        });
        assert!(refusal.message.contains("nearly full"), "{refusal:?}");
    }
    eventually(|| group.try_session(1)?.try_run("INSERT INTO scan VALUES ('small')"));
    assert_eq!(group.status(1).postgres_pid, postgres);
}

/// `spill` makes temporary files of over 100 MB on member 1. The rest of its disk is filled before `crash`.
fn temporary_files_have_filled_the_disk(spill: &str, crash: fn(&Group)) {
    let group = Group::start(3);
    group.run("CREATE TABLE booking AS SELECT 1 seat");
    group.wipe(1);
    let _disk = SmallDisk::mount(&group.data_dir(1));
    group.restart(1);
    let _report = eventually(|| {
        let report = group.try_session(1)?;
        report.try_run(&format!("BEGIN; {spill}")).map(|_| report)
    });
    group.pause(1);
    let transfers = || group.log(1).matches("receiving the database").count();
    let before = transfers();
    let mut filler = fs::File::create(group.data_dir(1).join("filler")).unwrap();
    while filler.write_all(&[1; 1 << 16]).is_ok() {}
    crash(&group);
    assert_eq!(eventually(|| group.try_session(1)?.try_run("TABLE booking")), ["1"]);
    assert_eq!(transfers(), before);
}

#[test]
fn a_member_that_restarts_frees_a_disk_that_a_querys_temporary_files_have_filled() {
    temporary_files_have_filled_the_disk(
        "DECLARE report SCROLL CURSOR FOR SELECT repeat(md5(generate_series(1, 70000)::text), 50);
         MOVE ALL IN report",
        |group| {
            group.kill(1);
            group.restart(1);
        },
    );
}

#[test]
fn a_member_whose_postgres_crashes_frees_a_disk_that_a_temporary_table_has_filled() {
    temporary_files_have_filled_the_disk(
        "CREATE TEMP TABLE report AS SELECT repeat(md5(generate_series(1, 70000)::text), 50)",
        |group| {
            group.kill_postgres(1);
            group.resume(1);
        },
    );
}

#[test]
fn a_log_is_trimmed_to_fit_a_volume_that_is_smaller_than_its_retention() {
    let volume = interlock_tests::scratch_dir();
    let _disk = SmallDisk::mount_with("size=100m", volume.path());
    let group = Group::start_with(1, &[&format!("log_dir={}", volume.path().display())]);
    group.run("CREATE TABLE bulk (filler text)");
    let (writer, base, mut kilobytes) = (group.session(1), group.status(1).log.base, 0);
    wait_until("it has trimmed its log", || {
        // Past 32 MB the volume would soon count as full, so a slow checkpoint is waited for.
        if kilobytes < 20_000 {
            writer.run("INSERT INTO bulk SELECT repeat('x', 1000) FROM generate_series(1, 500)");
            kilobytes += 500;
        }
        group.status(1).log.base > base
    });
}

#[test]
fn by_default_a_log_keeps_a_share_of_its_volume_and_gives_way_when_that_fills() {
    let volume = interlock_tests::scratch_dir();
    let disk = SmallDisk::mount_with("size=150g", volume.path());
    let group = Group::start_with(1, &[&format!("log_dir={}", volume.path().display())]);
    group.stop(1);
    let mut config = group.dev().config(MemberId(1)).unwrap();
    config.replication.log_retention = None;
    config.save(&group.dev().config_path(MemberId(1))).unwrap();
    group.restart(1);
    group.wait_online(&[1]);
    let before = group.status(1).log;
    assert!(before.retention_bytes > 40 << 30, "{before:?}");
    group.run("CREATE TABLE bulk (filler text)");
    let writer = group.session(1);
    while group.status(1).log.size_bytes < 100 << 20 {
        writer.run(
            "INSERT INTO bulk SELECT string_agg(gen_random_uuid()::text, '')
             FROM generate_series(1, 20000) n GROUP BY n / 40",
        );
    }
    assert_eq!(group.status(1).log.base, before.base);

    // As if others had taken the rest, while this group is idle.
    disk.resize("260m");
    wait_until("it has made room", || group.status(1).log.size_bytes < 90 << 20);
    writer.run("INSERT INTO bulk VALUES ('one more')");
}

#[test]
fn a_member_that_starts_on_a_full_disk_says_so_and_goes_on_once_there_is_room() {
    let group = Group::start(3);
    let id = group.follower();
    group.wipe(id);
    let _disk = SmallDisk::mount(&group.data_dir(id));
    // The only name that an empty data directory may hold.
    let filler = group.data_dir(id).join("lost+found");
    let mut file = fs::File::create(&filler).unwrap();
    while file.write_all(&[1; 1 << 16]).is_ok() {}
    drop(file);

    group.restart(id);
    group.wait_for_state(id, State::Stopped);
    assert!(group.status(id).reason.unwrap().contains("No space left on device"));
    fs::remove_file(filler).unwrap();
    group.wait_for_state(id, State::Online);
}

const MAP: &str = "CREATE TABLE map (seats text); ALTER TABLE map ALTER seats SET STORAGE EXTERNAL";

fn load_of(megabytes: u32) -> String {
    format!("INSERT INTO map SELECT repeat('x', 100000) FROM generate_series(1, {megabytes} * 10)")
}

/// Member 3 has 100 MB for its log.
fn beside_a_short_log(test: fn(&Group)) {
    beside_a_short_log_with(&[], test);
}

fn beside_a_short_log_with<T>(settings: &[&str], test: fn(&Group) -> T) -> T {
    let volume = interlock_tests::scratch_dir();
    let _disk = SmallDisk::mount_with("size=100m", volume.path());
    let group = Group::start_with(3, &[&["replication.log_retention=1MB"], settings].concat());
    group.run(MAP);
    group.wipe(3);
    move_the_log_of_member_3(&group, volume.path());
    let result = test(&group);
    group.assert_identical();
    result
}

#[test]
fn a_load_commits_though_another_members_log_is_short_of_room() {
    beside_a_short_log(|group| drop(group.run(&load_of(75))));
}

#[test]
fn a_load_commits_though_another_members_log_cannot_hold_it_and_that_member_comes_back() {
    beside_a_short_log(|group| drop(group.session(1).run(&load_of(110))));
}

#[test]
fn a_load_commits_though_the_leaders_log_cannot_hold_it() {
    beside_a_short_log(|group| {
        eventually(|| group.admin(3).hand_over(Some(MemberId(3))));
        group.session(1).run(&load_of(110));
    });
}

#[test]
fn sales_go_on_if_a_member_dies_while_an_open_load_fills_anothers_log() {
    // If member 2 lagged, those in service that have room would be no majority, which ends a load.
    let settings = ["replication.staleness_max_ms=600000"];
    eventually(|| beside_a_short_log_with(&settings, kill_beside_an_open_load));
}

/// Fails if a slow flush has ended the load too soon, by leaving the leader without a quorum.
fn kill_beside_an_open_load(group: &Group) -> Result<(), SqlError> {
    group.run("CREATE TABLE sale ()");
    eventually(|| group.admin(1).hand_over(Some(MemberId(1))));
    let cuts = |id| group.log(id).matches("now cut off").count();
    let troubles = || (group.status(1).term, [1, 2].map(cuts));
    let (before, is_logged) = (troubles(), || group.status(2).log.size_bytes > 100 << 20);
    // Member 2 tries no job before it has applied this, so the load stays open.
    let (loader, stopped) = (group.session(1), Stopped::appliers(group, &[2]));
    loader.run("INSERT INTO map VALUES ('')");
    let load = loader.send(&load_of(110));
    wait_until("more is logged than member 3 can hold", || is_logged() || load.is_answered());
    if !is_logged() {
        let error = load.wait().unwrap_err();
        wait_until(&format!("a lost quorum explains {error:?}"), || troubles() != before);
        return Err(error);
    }
    group.kill(2);
    drop(stopped);
    eventually(|| group.try_session(1)?.try_run("INSERT INTO sale DEFAULT VALUES"));
    group.restart(2);
    Ok(())
}

#[test]
fn a_member_that_fetches_a_database_keeps_a_load_that_another_has_shed() {
    let volume = interlock_tests::scratch_dir();
    let _disk = SmallDisk::mount_with("size=60m", volume.path());
    let group = Group::start_with(5, &["replication.log_retention=1MB"]);
    group.run(MAP);
    group.wipe(3);
    move_the_log_of_member_3(&group, volume.path());
    eventually(|| group.admin(1).hand_over(Some(MemberId(1))));
    group.wipe(5);
    // These two neither try the load nor give a database, which leaves member 3 and the leader as donors.
    let (loader, stopped) = (group.session(1), Stopped::appliers(&group, &[2, 4]));
    loader.run("INSERT INTO map VALUES ('')");
    let load = loader.send(&load_of(60));
    const SHED: &str = "no room to keep job";
    wait_until("member 3 has shed the load", || group.log(3).contains(SHED));
    let logged_before = group.log(5).len();
    let log = || group.log(5).split_off(logged_before);
    group.restart(5);
    wait_until("it has chosen a donor", || log().contains("receiving the database"));
    drop(stopped);
    load.wait().unwrap();
    assert_eq!(eventually(|| group.try_session(5)?.try_run("SELECT count(*) FROM map")), ["601"]);
    assert!(!log().contains(SHED), "{}", log());
}

#[test]
fn a_member_that_fetches_a_database_keeps_the_entries_that_only_its_donor_has_too() {
    only_the_donor_has_them_too(|_| {});
}

#[test]
fn a_member_that_fetches_a_database_keeps_such_entries_though_its_log_is_full() {
    only_the_donor_has_them_too(|disk| disk.leave(4 << 20));
}

/// Member 3 is like one whose log has not kept a job: it has acknowledged what it cannot apply.
/// `before_the_transfer` gets the volume of its log.
fn only_the_donor_has_them_too(before_the_transfer: fn(&SmallDisk)) {
    let volume = interlock_tests::scratch_dir();
    let disk = SmallDisk::mount(volume.path());
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run(MAP);
    group.wipe(3);
    move_the_log_of_member_3(&group, volume.path());
    group.assert_identical();
    eventually(|| group.admin(1).hand_over(Some(MemberId(1))));
    [2, 3].into_iter().for_each(|id| group.stop(id));
    let set = |setting| super::state_transfer::set(&group, 3, setting);
    set("database=absent");
    group.restart(3);
    for _ in 0..6 {
        let sale = "INSERT INTO map VALUES (repeat('x', 500000))";
        eventually(|| group.try_session(1)?.try_run(sale));
    }
    group.stop(3);
    fs::remove_dir_all(group.data_dir(3).join("pg")).unwrap();
    set("database=interlock");
    set("replication.transfer_rate=64kB");
    before_the_transfer(&disk);
    group.restart(3);
    wait_until("it receives", || {
        group.admin(3).status().is_ok_and(|it| it.transfer.is_some_and(|it| it.bytes_done > 0))
    });
    group.wipe(1);
    group.stop(3);
    set("replication.transfer_rate=1GB");
    disk.resize("400m");
    [3, 2].into_iter().for_each(|id| group.restart(id));
    assert_eq!(
        eventually(|| group.try_session(2)?.try_run("SELECT count(*) >= 6 FROM map")),
        ["t"]
    );
}

#[test]
fn a_load_that_would_fill_a_log_that_it_needs_fails_and_leaves_that_member_in_service() {
    beside_a_short_log(|group| {
        group.session(3).fails(&load_of(110), "53100");
        group.stop(2);
        group.session(1).fails(&load_of(110), "53100");
        group.restart(2);
    });
}

#[test]
fn the_trial_of_a_load_leaves_a_majority_that_is_short_of_room_in_service() {
    let group = Group::start(3);
    group.run(MAP);
    let _disks = [2, 3].map(|id| {
        group.wipe(id);
        let disk = SmallDisk::mount_with("size=300m", &group.data_dir(id));
        group.restart(id);
        group.wait_until_acquainted();
        disk
    });
    let postmasters = || [2, 3].map(|id| group.status(id).postgres_pid);
    let before = postmasters();
    group.session(1).fails(&load_of(90), "53100");
    assert!([2, 3].iter().any(|&id| group.log(id).contains("nearly full")));
    eventually(|| group.try_session(2)?.try_run("INSERT INTO map VALUES ('small')"));
    group.assert_identical();
    assert_eq!(postmasters(), before);
}

/// Each row of this small table takes nearly 2 kB in an index on [`WIDE`], which so has 120 MB.
const SEATS: &str =
    "CREATE TABLE seat AS SELECT n, md5(n::text) code FROM generate_series(1, 60000) n";
const WIDE: &str = "seat (repeat(code, 15), repeat(code, 15), repeat(code, 15), repeat(code, 15))";

/// Runs `test` in a group in which these members have 150 MB free. They must serve throughout.
fn short_of_room(members: &[u64], test: impl FnOnce(&Group, &[SmallDisk])) {
    let group = Group::start(3);
    let mount = |&id: &u64| {
        group.wipe(id);
        let disk = SmallDisk::mount(&group.data_dir(id));
        group.restart(id);
        group.wait_until_acquainted();
        disk
    };
    let disks: Vec<_> = members.iter().map(mount).collect();
    group.run(SEATS);
    disks.iter().for_each(|disk| disk.leave(150 << 20));
    let postmasters = || [1, 2, 3].map(|id| group.status(id).postgres_pid);
    let before = postmasters();
    test(&group, &disks);
    eventually(|| group.try_session(members[0])?.try_run("INSERT INTO seat VALUES (0)"));
    group.assert_identical();
    assert_eq!(postmasters(), before);
}

#[track_caller]
fn is_refused_for_room(group: &Group, sql: &str) {
    let refusal = group.session(1).try_run(sql).unwrap_err();
    assert!(refusal.code == "53100" && refusal.message.contains("nearly full"), "{refusal:?}");
}

#[test]
fn a_build_that_is_larger_than_the_disk_fails_and_leaves_its_member_in_service() {
    short_of_room(&[1], |group, disks| {
        is_refused_for_room(group, &format!("CREATE INDEX ON {WIDE}"));
        group.run("ALTER TABLE seat SET (fillfactor = 10)");
        disks[0].leave(100 << 20);
        is_refused_for_room(group, "VACUUM FULL seat");
    });
}

#[test]
fn the_trial_of_a_build_leaves_a_majority_that_is_short_of_room_in_service() {
    short_of_room(&[2, 3], |group, _| {
        group.session(1).fails(&format!("CREATE INDEX ON {WIDE}"), "53100");
        assert!([2, 3].iter().all(|&id| group.log(id).contains("nearly full")));
    });
}

#[test]
fn the_trial_of_a_rewrite_leaves_a_majority_that_is_short_of_room_in_service() {
    short_of_room(&[2, 3], |group, _| {
        group.session(1).fails("ALTER TABLE seat ALTER code TYPE char(1900)", "53100");
        assert!([2, 3].iter().all(|&id| group.log(id).contains("nearly full")));
    });
}

#[test]
fn a_concurrent_build_that_would_fill_a_members_disk_waits_for_room() {
    short_of_room(&[3], |group, disks| {
        group.session(1).run(&format!("CREATE INDEX CONCURRENTLY wide ON {WIDE}"));
        wait_until("it gives up for now", || group.log(3).contains("nearly full"));
        disks[0].resize("2g");
        let is_valid = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'public.wide'::regclass";
        let watcher = group.operator(3);
        wait_until("the index is valid", || watcher.run(is_valid) == ["t"]);
    });
}

/// Commits an index, and then runs `test`.
///
/// Member 3's WAL has room in the segment that it is in, so it is the index that meets the end of the disk.
fn after_an_index_that_does_not_fit<R>(test: impl FnOnce(&Group, &SmallDisk) -> R) -> R {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE seat AS SELECT n, repeat('x', 400) note FROM generate_series(1, 2000) n",
    );
    group.wipe(3);
    let disk = SmallDisk::mount(&group.data_dir(3));
    group.restart(3);
    group.synchronized(3).run("SELECT count(*) FROM seat");
    group.wait_until_acquainted();
    let backdoor = group.backdoor(3);
    backdoor.run("SELECT pg_switch_wal()");
    backdoor.run("CHECKPOINT");
    let room = nix::sys::statvfs::statvfs(&disk.0).unwrap();
    let pieces = (room.blocks_free() * room.fragment_size()) >> 16;
    let mut filler = fs::File::create(disk.0.join("filler")).unwrap();
    // It leaves 512 kB, unless the member takes them meanwhile.
    let _ = (8..pieces).try_for_each(|_| filler.write_all(&[1; 1 << 16]));

    group.run("CREATE INDEX ON seat (n, note)");
    test(&group, &disk)
}

fn says_that_it_is_full(group: &Group) -> bool {
    group.status(3).reason.is_some_and(|reason| reason.contains("the disk is full"))
}

pub fn serves_after_an_index_that_does_not_fit() -> bool {
    after_an_index_that_does_not_fit(|group, _| {
        let committed = group.status(1).applied;
        eventually(|| match says_that_it_is_full(group) {
            true => Ok(false),
            false => {
                (group.status(3).applied >= committed).then_some(true).ok_or("it is still at it")
            }
        })
    })
}

#[test]
fn an_index_is_built_though_another_members_disk_has_no_room_for_it() {
    after_an_index_that_does_not_fit(|group, disk| {
        wait_until("it says that its disk is full", || says_that_it_is_full(group));
        eventually(|| group.try_session(2)?.try_run("INSERT INTO seat VALUES (0)"));
        group.assert_identical_on(&[1, 2]);
        disk.resize("2g");
        group.assert_identical();
    });
}

fn move_the_log_of_member_3(group: &Group, volume: &Path) {
    super::state_transfer::set(group, 3, &format!("log_dir={}", volume.display()));
    group.restart(3);
    group.wait_until_acquainted();
}

#[test]
fn a_member_that_was_away_for_a_load_comes_back_though_its_log_cannot_hold_that() {
    let volume = interlock_tests::scratch_dir();
    let _disk = SmallDisk::mount_with("size=100m", volume.path());
    let group = Group::start_with(3, &["replication.log_retention=1GB"]);
    group.run(MAP);
    group.wipe(3);
    move_the_log_of_member_3(&group, volume.path());
    group.stop(3);
    group.run(&load_of(110));
    // Its log fills before it can notice that it applies too slowly.
    super::state_transfer::set(&group, 3, "database=absent");
    group.restart(3);
    wait_until("its log is full", || group.log(3).contains("the disk is full"));
    group.kill(3);
    super::state_transfer::set(&group, 3, "database=interlock");
    group.restart(3);
    assert!(group.is_online_before_saying(3, "No space left on device"));
    group.assert_identical();
}

#[test]
fn a_member_comes_back_though_its_backlog_has_left_no_room_to_apply_it() {
    let group = Group::start_with(3, &["replication.log_retention=1GB"]);
    group.run(MAP);
    group.wipe(3);
    let _disk = SmallDisk::mount_with("size=200m", &group.data_dir(3));
    group.restart(3);
    group.wait_until_acquainted();
    group.stop(3);
    group.run(&load_of(170));
    group.run("TRUNCATE map");
    group.restart(3);
    group.assert_identical();
}
