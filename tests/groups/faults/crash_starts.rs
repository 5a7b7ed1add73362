//! A start after a crash on a machine that stayed up reads no table, and still notices lost WAL.

use std::fs;

use interlock_tests::{Death, Group, WAL_LANDMARK, find_in_files, untimed_checkpoints};

const SMALL_BUFFERS: &str = "postgres.settings.shared_buffers=1MB";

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
        let counts = fs::read_to_string(format!("/proc/{}/io", group.status(1).pid)).unwrap();
        counts.lines().find_map(|it| it.strip_prefix("rchar: ")).unwrap().parse::<u64>().unwrap()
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
