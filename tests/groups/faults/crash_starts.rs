//! A start after a crash on a machine that stayed up reads no table, and still notices lost WAL.

use std::fs;

use interlock_tests::{Death, Group, WAL_LANDMARK, find_in_files, untimed_checkpoints};

const SMALL_BUFFERS: &str = "postgres.settings.shared_buffers=1MB";

#[test]
fn only_a_start_after_a_reboot_reads_the_tables() {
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
        let counts = fs::read_to_string(format!("/proc/{}/io", group.status(1).pid)).unwrap();
        counts.lines().find_map(|it| it.strip_prefix("rchar: ")).unwrap().parse::<u64>().unwrap()
    };
    assert!(bytes_read_after(Group::kill) < TABLE_BYTES);
    assert!(bytes_read_after(Group::cut_power) > TABLE_BYTES);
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
