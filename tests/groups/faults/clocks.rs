//! A member judges its database by the times of its files, and keeps a sound one whatever those are.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use interlock_dev::Rig;
use interlock_tests::{
    Death, Group, MemberId, Stopped, WAL_LANDMARK, find_in_files, untimed_checkpoints, wait_until,
    with_and_without_a_reboot,
};

use super::damaged_databases::{TORN, move_first_page_past_the_wal};

const HOUR: i64 = 3600;

/// A group of one has no donor, so it stays down if it distrusts its database.
fn lone_railway() -> Group {
    let group = Group::start_rigged(1, &[Rig::Clocks]);
    group.run("CREATE TABLE booking AS SELECT 1 seat");
    group
}

fn set_clock(group: &Group, id: u64, offset_s: i64) {
    group.dev().set_clock(MemberId(id), offset_s).unwrap();
}

/// By the machine's clock, which is the test's.
fn written_at(path: &Path) -> SystemTime {
    fs::metadata(path).and_then(|it| it.modified()).unwrap()
}

fn await_heartbeats(group: &Group) {
    for now in (0..3).map(|_| SystemTime::now()) {
        wait_until("its heart has beaten", || {
            written_at(&group.data_dir(1).join("heartbeat")) > now
        });
    }
}

fn sell_and_write(group: &Group) {
    group.run("INSERT INTO booking VALUES (2)");
    group.superuser(1).run("CHECKPOINT");
}

fn assert_comes_back_with(group: &Group, bookings: i64) {
    group.restart(1);
    assert!(group.is_online_before_saying(1, TORN));
    assert_eq!(group.session(1).number("SELECT count(*) FROM booking"), bookings);
}

#[test]
fn a_group_whose_clocks_were_set_back_resumes_after_a_power_cut() {
    let group = Group::start_rigged(3, &[Rig::Clocks]);
    group.run("CREATE TABLE booking AS SELECT 1 seat, now() sold_at");
    group.members().into_iter().for_each(|id| set_clock(&group, id, -HOUR));
    assert_eq!(group.run("SELECT now() < sold_at FROM booking"), ["t"]);
    sell_and_write(&group);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    group.members().into_iter().for_each(|id| group.restart(id));
    assert!(group.members().into_iter().all(|id| group.is_online_before_saying(id, TORN)));
    group.assert_identical();
    assert_eq!(group.run("SELECT count(*) FROM booking"), ["2"]);
}

#[test]
fn files_from_before_the_clock_was_set_back_are_trusted_though_a_power_cut_loses_the_inventory() {
    let group = lone_railway();
    set_clock(&group, 1, -HOUR);
    await_heartbeats(&group);
    group.cut_power(1);
    fs::write(group.data_dir(1).join("inventory"), "").unwrap();
    assert_comes_back_with(&group, 1);
}

#[test]
fn a_clock_that_is_set_while_the_member_is_down_makes_no_copy() {
    untimed_checkpoints();
    let group = lone_railway();
    for (bookings, offset_s) in (2..).zip([-HOUR, -2 * HOUR, HOUR, 0, 0]) {
        sell_and_write(&group);
        group.cut_power(1);
        set_clock(&group, 1, offset_s);
        assert_comes_back_with(&group, bookings);
    }
}

/// It was born after its last write, and touched after that too, as if a tool had put it there.
#[test]
fn a_segment_of_the_wal_that_is_recycled_after_the_clock_was_set_back_makes_no_copy() {
    untimed_checkpoints();
    let group = lone_railway();
    let session = group.backdoor(1);
    set_clock(&group, 1, -HOUR);
    await_heartbeats(&group);
    sell_and_write(&group);
    session.run("SELECT pg_switch_wal()");
    await_heartbeats(&group);
    sell_and_write(&group);
    let spare = "SELECT FROM pg_ls_waldir() WHERE name > pg_walfile_name(pg_current_wal_lsn())";
    assert!(!session.run(spare).is_empty());
    group.cut_power(1);
    assert_comes_back_with(&group, 3);
}

#[test]
fn a_file_that_is_put_back_after_the_clock_was_set_back_is_noticed() {
    let group = lone_railway();
    sell_and_write(&group);
    let table = group.table_file(1, "booking");
    let early = fs::read(&table).unwrap();
    set_clock(&group, 1, -HOUR);
    sell_and_write(&group);
    await_heartbeats(&group);
    group.cut_power(1);
    wait_until("it is put back after the last heartbeat", || {
        fs::write(&table, &early).unwrap();
        written_at(&table) > written_at(&group.data_dir(1).join("heartbeat"))
    });
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
}

/// The page is written after the checkpoint, and has an earlier time.
#[test]
fn wal_that_is_lost_after_the_clock_was_set_back_is_noticed() {
    untimed_checkpoints();
    let group = lone_railway();
    sell_and_write(&group);
    let table = group.table_file(1, "booking");
    set_clock(&group, 1, -HOUR);
    let now = SystemTime::now();
    wait_until("there is a pulse", || written_at(&group.data_dir(1).join("pulse")) > now);
    group.cut_power(1);
    move_first_page_past_the_wal(&group, &table);
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

/// Does `write` while the clock is an hour behind, and cuts the power once it has caught up.
fn write_while_the_clock_is_behind(group: &Group, write: impl FnOnce()) {
    set_clock(group, 1, -HOUR);
    await_heartbeats(group);
    write();
    await_heartbeats(group);
    set_clock(group, 1, 0);
    await_heartbeats(group);
    group.cut_power(1);
}

/// The checkpoint's time is in the past again, and the page's is earlier still.
#[test]
fn wal_that_is_lost_after_a_clock_that_was_set_back_has_caught_up_is_noticed() {
    let group = lone_railway();
    sell_and_write(&group);
    let table = group.table_file(1, "booking");
    write_while_the_clock_is_behind(&group, || move_first_page_past_the_wal(&group, &table));
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

/// The whole transaction lies after the bad record, and only its status has been written.
#[test]
fn a_commit_past_a_bad_record_is_noticed_though_its_status_seems_older_than_the_checkpoint() {
    let group = lone_railway();
    sell_and_write(&group);
    let session = group.backdoor(1);
    session.run(WAL_LANDMARK);
    session.run("BEGIN; SET LOCAL synchronous_commit = on");
    session.run("SELECT pg_logical_emit_message(true, '', repeat('x', 30000))");
    let xid = session.number("INSERT INTO booking VALUES (3) RETURNING xmin");
    session.run("COMMIT");
    write_while_the_clock_is_behind(&group, || group.write_commit_status(1, xid));
    let (segment, at) = find_in_files(&group.data_dir(1).join("pg/pg_wal"), "lost from here");
    segment.write_all_at(b"L", at).unwrap();
    fs::write(group.data_dir(1).join("pg/pgsql_tmp_interlock_flushed"), "").unwrap();
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

fn a_member_that_stalls_before_it_dies_keeps_what_postgres_wrote_meanwhile(die: Death) {
    let group = lone_railway();
    let (table, direct) = (group.table_file(1, "booking"), group.backdoor(1));
    let stalled = Stopped::new([group.status(1).pid.into()]);
    let heartbeat = group.data_dir(1).join("heartbeat");
    wait_until("PostgreSQL has written long after the last heartbeat", || {
        direct.run("BEGIN; INSERT INTO booking SELECT generate_series(1, 300); ROLLBACK");
        written_at(&table) > written_at(&heartbeat) + Duration::from_secs(3)
    });
    let pulse = group.data_dir(1).join("pulse");
    wait_until("the postmaster has had a turn", || written_at(&pulse) > written_at(&table));
    die(&group, 1);
    drop(stalled);
    assert_comes_back_with(&group, 1);
}
with_and_without_a_reboot!(a_member_that_stalls_before_it_dies_keeps_what_postgres_wrote_meanwhile);

/// The page's time lies before the checkpoint's, which the clock has passed again by the last heartbeat.
#[test]
fn wal_that_is_lost_is_noticed_after_a_clock_that_was_set_back_has_caught_up() {
    untimed_checkpoints();
    let group = lone_railway();
    sell_and_write(&group);
    let table = group.table_file(1, "booking");
    set_clock(&group, 1, -HOUR);
    await_heartbeats(&group);
    group.cut_power(1);
    super::damaged_databases::move_first_page_past_the_wal(&group, &table);
    set_clock(&group, 1, 0);
    let (now, heartbeat) = (SystemTime::now(), group.data_dir(1).join("heartbeat"));
    wait_until("it has run on", || {
        fs::File::create(&heartbeat).is_ok() && written_at(&heartbeat) > now
    });
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}
