//! A start after a crash on a machine that stayed up reads no table, and one after a power cut reads all,
//! or a gigabyte at most with `disk_keeps_flushed_writes`. Each still notices lost WAL.

use std::fs;
use std::os::unix::fs::FileExt;

use interlock_tests::{
    Death, Group, MemberId, WAL_LANDMARK, find_in_files, untimed_checkpoints, wait_until,
};

use super::damaged_databases::TORN;
use super::state_transfer::{CRAWL, FULL_SPEED, set};

const IS_CLEARED: &str = "the tables have no page of lost WAL";
const FLUSH_NOTE: &str = "pg/pgsql_tmp_interlock_flushed";
const KEEPS_FLUSHED_WRITES: &str = "replication.disk_keeps_flushed_writes=true";
const NEVER_ROLLED_BACK: &str = "replication.disk_never_rolled_back=true";
const SMALL_BUFFERS: &str = "postgres.settings.shared_buffers=1MB";

fn bytes_read(group: &Group) -> u64 {
    let counts = fs::read_to_string(format!("/proc/{}/io", group.status(1).pid)).unwrap();
    counts.lines().find_map(|it| it.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[test]
fn only_a_start_after_a_reboot_reads_the_tables() {
    assert_eq!(starts_read_a_whole_table([Group::kill, Group::cut_power]), [false, true]);
}

/// Whether a member does so after each of these deaths.
pub fn starts_read_a_whole_table<const N: usize>(deaths: [Death; N]) -> [bool; N] {
    untimed_checkpoints();
    const TABLE_BYTES: u64 = 512 << 20;
    let group = Group::start_with(1, &[SMALL_BUFFERS]);
    group.run("CREATE TABLE booking (buyer text) WITH (autovacuum_enabled = off)");
    let table = group.table_file(1, "booking");
    let bytes_read_after = |die: Death| {
        group.run("INSERT INTO booking SELECT repeat('x', 1000) FROM generate_series(1, 2000)");
        // Empty pages, as PostgreSQL adds them.
        let file = fs::File::options().write(true).open(&table).unwrap();
        file.set_len(file.metadata().unwrap().len().max(TABLE_BYTES)).unwrap();
        group.run("INSERT INTO booking SELECT repeat('x', 1000) FROM generate_series(1, 2000)");
        die(&group, 1);
        group.restart(1);
        group.wait_online(&[1]);
        bytes_read(&group)
    };
    deaths.map(|die| bytes_read_after(die) > TABLE_BYTES)
}

/// Nothing but the pages shows it: the disk has also lost the notes of its flushes, and nothing committed.
#[test]
fn pages_past_the_wal_are_noticed_on_a_machine_that_stayed_up() {
    untimed_checkpoints();
    let group = Group::start_with(1, &[SMALL_BUFFERS, "postgres.settings.wal_compression=off"]);
    group.run("CREATE TABLE booking (buyer text)");
    let session = group.backdoor(1);
    // So that all that is lost lies in one segment.
    session.run("SELECT pg_switch_wal()");
    session.run("CHECKPOINT");
    session.run(&format!("BEGIN; {WAL_LANDMARK}"));
    session
        .run("INSERT INTO public.booking SELECT repeat('x', 1000) FROM generate_series(1, 4000)");
    group.kill(1);
    let pg = group.data_dir(1).join("pg");
    let (segment, at) = find_in_files(&pg.join("pg_wal"), "lost from here");
    let size = segment.metadata().unwrap().len();
    segment.set_len(at).and_then(|()| segment.set_len(size)).unwrap();
    fs::write(pg.join("pgsql_tmp_interlock_flushed"), "").unwrap();
    group.restart(1);
    assert!(!group.is_online_before_saying(1, "a copy that was taken without a shutdown"));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

#[test]
fn the_files_of_a_table_whose_transaction_a_crash_has_ended_are_deleted() {
    let group = Group::start(1);
    group.run("CREATE TABLE booking (seat serial PRIMARY KEY); INSERT INTO booking DEFAULT VALUES");
    let session = group.session(1);
    session.run("BEGIN; CREATE TABLE draft (note text PRIMARY KEY); INSERT INTO draft VALUES ('')");
    let paths =
        session.run("SELECT pg_relation_filepath(oid) FROM pg_class WHERE relname ~ '^draft'");
    let files = Vec::from_iter(paths.iter().map(|path| group.data_dir(1).join("pg").join(path)));
    group.kill(1);
    assert!(files.len() == 2 && files.iter().all(|file| file.exists()));
    // The second start shows that it does not take the deletion for a tool's work.
    for _ in 0..2 {
        group.restart(1);
        assert_eq!(group.synchronized(1).run("TABLE booking"), ["1"]);
        assert!(files.iter().all(|file| !file.exists()));
        group.kill(1);
    }
}

/// Too large to be searched before PostgreSQL starts.
const LARGE_BYTES: u64 = (1 << 30) - 8192;

/// A group whose search in the background never ends. All pages of `archive` but the first are holes.
fn large_railway(members: u64) -> Group {
    large_railway_with(members, &[KEEPS_FLUSHED_WRITES])
}

fn large_railway_with(members: u64, settings: &[&str]) -> Group {
    let settings = [&[CRAWL, "postgres.settings.autovacuum=off"], settings].concat();
    let group = Group::start_with(members, &settings);
    group.run("CREATE TABLE archive AS SELECT 1 seat; CREATE TABLE booking AS SELECT 1 seat");
    group.run("CREATE TABLE fare AS SELECT generate_series(1, 2000) pence");
    for id in group.members() {
        group.synchronized(id).run("TABLE archive");
        group.superuser(id).run("CHECKPOINT");
        let file = fs::File::options().write(true).open(group.table_file(id, "archive"));
        file.unwrap().set_len(LARGE_BYTES).unwrap();
        let note = group.data_dir(id).join(FLUSH_NOTE);
        wait_until("a flush is noted", || note.metadata().is_ok_and(|it| it.len() > 0));
    }
    group
}

fn search_at_full_speed(group: &Group) {
    group.stop(1);
    set(group, 1, "replication.transfer_rate=16GB");
    group.restart(1);
}

/// The WAL is made to end where the record that follows it needs a new page or segment, or spans two.
#[test]
fn a_large_database_is_not_read_after_a_power_cut_wherever_its_wal_ends() {
    let group = large_railway(1);
    for (bookings, (unit, short)) in
        (2..).zip([(8192, 0), (8192, 8), (16 << 20, 0), (16 << 20, 16)])
    {
        group.run("INSERT INTO booking VALUES (2)");
        group.backdoor(1).run(&format!(
            "DO $$ DECLARE room int; BEGIN LOOP
                 room := {unit} - (pg_current_wal_insert_lsn() - '0/0') % {unit};
                 PERFORM pg_logical_emit_message(false, '', repeat('x', CASE WHEN room BETWEEN 400 AND 8000 THEN room - {short} - 56 ELSE 4000 END));
                 EXIT WHEN room BETWEEN 400 AND 8000;
             END LOOP; END $$"
        ));
        let watcher = group.backdoor(1);
        let wanted = watcher.value("SELECT pg_current_wal_insert_lsn() - 40");
        wait_until("that is flushed", || {
            watcher.value(&format!("SELECT pg_current_wal_flush_lsn() >= '{wanted}'")) == "t"
        });
        group.cut_power(1);
        group.restart(1);
        assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), bookings);
        assert!(bytes_read(&group) < LARGE_BYTES);
    }
    search_at_full_speed(&group);
    wait_until("it has searched all", || group.log(1).contains(IS_CLEARED));
    assert!(!group.log(1).contains(TORN));
}

#[test]
fn a_power_cut_while_a_large_database_builds_indexes_makes_no_copy() {
    let group = large_railway(1);
    group.stop(1);
    set(&group, 1, "postgres.settings.wal_writer_delay=10s");
    group.restart(1);
    let builder = group.synchronized(1);
    builder.run("BEGIN; CREATE INDEX ON fare USING hash (pence); CREATE INDEX own ON fare (pence)");
    builder.run("CLUSTER fare USING own");
    group.cut_power(1);
    group.restart(1);
    group.wait_online(&[1]);
    search_at_full_speed(&group);
    wait_until("it has searched all", || group.log(1).contains(IS_CLEARED));
}

/// The disk loses this much WAL, and keeps one page of `archive` that was written from its end.
fn crash_and_lose(crash: Death, wal_bytes: u64) -> Group {
    lose_in(large_railway(1), crash, wal_bytes)
}

fn lose_in(group: Group, crash: Death, wal_bytes: u64) -> Group {
    let file = fs::File::options().write(true).open(group.table_file(1, "archive")).unwrap();
    let end = group.superuser(1).number("SELECT pg_current_wal_insert_lsn() - '0/0'");
    let lsn = end as u64 + wal_bytes;
    crash(&group, 1);
    let halves = [(lsn >> 32) as u32, lsn as u32].map(u32::to_ne_bytes);
    file.write_all_at(halves.as_flattened(), 0).unwrap();
    fs::File::create(group.data_dir(1).join("heartbeat")).unwrap();
    group
}

/// Only one page of a large file shows the loss, which is shorter than a gap, or longer.
#[test]
fn by_default_a_large_database_that_has_lost_wal_is_never_used() {
    for wal_bytes in [64 << 20, 20 << 30] {
        let group = lose_in(large_railway_with(1, &[]), Group::cut_power, wal_bytes);
        group.restart(1);
        assert!(!group.is_online_before_saying(1, TORN));
        assert!(group.log(1).contains("WAL cannot be read past"));
    }
}

#[test]
fn a_large_database_is_searched_first_if_nothing_hints_at_the_length_of_a_loss() {
    let group = crash_and_lose(Group::cut_power, 20 << 30);
    fs::remove_file(group.data_dir(1).join(FLUSH_NOTE)).unwrap();
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

#[test]
fn a_large_database_is_searched_first_if_a_loss_is_known_to_be_longer_than_a_gap() {
    let group = crash_and_lose(Group::kill, 20 << 30);
    let mark = group.dev().config(MemberId(1)).unwrap().high_water_file();
    let mark = fs::File::options().write(true).open(mark).unwrap();
    mark.write_all_at(&(21_u64 << 30).to_ne_bytes(), 0).unwrap();
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

#[test]
fn a_gap_that_was_noted_and_never_made_condemns_no_later_page() {
    let group = large_railway(1);
    let end = group.superuser(1).number("SELECT pg_current_wal_insert_lsn() - '0/0'");
    group.cut_power(1);
    let gap = format!("{} {}\n", end + (8 << 20), end + (16 << 30));
    fs::write(group.data_dir(1).join("pg/interlock_gaps"), gap).unwrap();
    // So that this start makes no gap.
    fs::remove_file(group.data_dir(1).join(FLUSH_NOTE)).unwrap();
    group.restart(1);
    for _ in 0..3 {
        group.backdoor(1).run("SELECT pg_switch_wal()");
        group.synchronized(1).run("INSERT INTO booking VALUES (2)");
    }
    group.stop(1);
    group.restart(1);
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 4);
}

#[test]
fn a_large_database_is_searched_first_by_a_member_that_would_vote_at_once() {
    let group = crash_and_lose(Group::cut_power, 64 << 20);
    set(&group, 1, NEVER_ROLLED_BACK);
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

#[test]
fn a_gap_that_other_settings_have_left_is_searched_first_where_none_is_allowed() {
    for setting in [NEVER_ROLLED_BACK, "replication.disk_keeps_flushed_writes=false"] {
        let group = start_with_a_page_of_lost_wal();
        group.stop(1);
        set(&group, 1, setting);
        group.restart(1);
        assert!(!group.is_online_before_saying(1, TORN));
        assert!(group.log(1).contains("depends on WAL that is lost"));
    }
}

/// The disk has lost a megabyte of WAL. By the time this returns there has been more new WAL than that,
/// and another power cut.
fn start_with_a_page_of_lost_wal() -> Group {
    let group = crash_and_lose(Group::cut_power, 1 << 20);
    group.restart(1);
    group.backdoor(1).run("SELECT pg_switch_wal(); CHECKPOINT");
    group.cut_power(1);
    group.restart(1);
    assert_eq!(group.synchronized(1).run("TABLE booking"), ["1"]);
    group
}

#[test]
fn a_page_of_lost_wal_in_a_large_database_is_refused_when_it_is_read() {
    let group = start_with_a_page_of_lost_wal();
    let reader = group.backdoor(1);
    reader.run("SET ignore_checksum_failure = on");
    assert!(reader.try_run("SELECT * FROM archive LIMIT 1").is_err());
    wait_until("it gives up its database", || group.log(1).contains(TORN));
    group.operate(1, &["accept-copy"]).succeeds();
    group.wait_online(&[1]);
}

#[test]
fn a_page_of_lost_wal_in_a_large_database_is_found_though_nobody_reads_it() {
    let group = start_with_a_page_of_lost_wal();
    search_at_full_speed(&group);
    wait_until("it gives up its database", || group.log(1).contains(TORN));
    assert!(group.log(1).contains("depends on WAL that is lost"));
}

#[test]
fn a_large_database_with_a_page_of_lost_wal_is_not_ejected() {
    let group = start_with_a_page_of_lost_wal();
    group.stop(1);
    group.operate(1, &["eject"]).fails_with("may depend on WAL that a power cut has lost");
}

#[test]
fn a_copy_of_a_database_that_has_not_been_searched_is_searched_by_its_recipient() {
    let group = large_railway(3);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    group.members().into_iter().for_each(|id| group.restart(id));
    group.wait_online(&group.members());
    interlock_tests::eventually(|| group.try_session(1)?.try_run("DROP TABLE IF EXISTS archive"));
    group.assert_identical();
    group.wipe(3);
    set(&group, 3, FULL_SPEED);
    group.restart(3);
    wait_until("it has searched all", || group.log(3).contains(IS_CLEARED));
    group.assert_identical();
}
