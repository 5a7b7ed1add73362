//! A database that PostgreSQL would start on without complaint, and that lacks commits or has them twice.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use interlock_tests::{
    Death, Group, MemberId, Session, State, WAL_LANDMARK, copy, eventually, find_in_files, run,
    untimed_checkpoints, wait_until,
};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

pub const TORN: &str = "a copy that was taken without a shutdown";

fn railway(settings: &[&str]) -> Group {
    let group = Group::start_with(3, settings);
    group.run("CREATE TABLE booking (seat int, buyer text) WITH (autovacuum_enabled = off)");
    group
}

/// Member 3 writes the sales to its tables.
fn sell(group: &Group, first: u32, last: u32) {
    group.run(&format!("INSERT INTO booking SELECT generate_series({first}, {last}), 'Ann'"));
    group.synchronized(3).run("SELECT FROM booking");
    group.superuser(3).run("CHECKPOINT");
}

fn one_file_is_put_back(die: Death, put_back: &str) {
    let group = railway(&[]);
    sell(&group, 1, 100);
    let pg = group.data_dir(3).join("pg");
    let table = pg.join(group.session(3).value("SELECT pg_relation_filepath('booking')"));
    let early = group.dir().join("early");
    copy(&table, &early);
    sell(&group, 101, 1000);
    die(&group, 3);
    // The heartbeat's clock is coarse, and no operator is as quick as one of its ticks.
    let now = group.dir().join("now");
    let time = |path: &std::path::Path| fs::metadata(path).and_then(|it| it.modified()).ok();
    wait_until("the clock has moved", || {
        fs::write(&now, "now").unwrap();
        time(&now) > time(&group.data_dir(3).join("heartbeat"))
    });
    run(Command::new("sh").args(["-ec", put_back, "sh"]).args([&early, &table, &pg])).succeeds();
    group.restart(3);
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 1000);
    assert!(group.log(3).contains(TORN));
}

#[test]
fn a_file_that_is_put_back_without_its_times_after_a_crash_is_noticed() {
    one_file_is_put_back(Group::cut_power, r#"cp "$1" "$2""#);
}

#[test]
fn a_file_that_is_put_back_without_its_times_after_a_shutdown_is_noticed() {
    one_file_is_put_back(Group::stop, r#"cp "$1" "$2""#);
}

#[test]
fn a_change_of_owner_does_not_hide_a_file_that_was_put_back_in_place() {
    one_file_is_put_back(Group::cut_power, r#"cp -p "$1" "$2"; chown -R --reference="$3" "$3""#);
}

#[test]
fn a_file_that_is_put_back_while_postgres_runs_is_noticed_by_its_time() {
    let group = railway(&[]);
    sell(&group, 1, 100);
    let (table, early) = (group.table_file(3, "booking"), group.dir().join("early"));
    copy(&table, &early);
    let (time, now) =
        (|path| fs::metadata(path).unwrap().modified().unwrap(), group.dir().join("now"));
    // A tool shows by a `ctime` well after the `mtime`.
    wait_until("the copy is old", || {
        fs::write(&now, "now").unwrap();
        time(&now) > time(&early) + std::time::Duration::from_millis(200)
    });
    sell(&group, 101, 1000);
    // The second inventory from now is taken wholly after that checkpoint.
    for _ in 0..2 {
        fs::remove_file(group.data_dir(3).join("inventory")).ok();
        wait_until("it has listed its files", || {
            group.superuser(3).run("CHECKPOINT");
            group.data_dir(3).join("inventory").exists()
        });
    }
    copy(&early, &table);
    wait_until("it has noticed", || group.log(3).contains(TORN));
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 1000);
}

/// Makes member 3 look at its files at once, as it does when a checkpoint has written the control file.
fn hasten_a_look(group: &Group) {
    let control = fs::File::open(group.data_dir(3).join("pg/global/pg_control"));
    let _ = control.and_then(|it| it.set_modified(std::time::SystemTime::now()));
}

/// Waits until member 3 has twice looked at its files as they are now.
fn await_looks(group: &Group) {
    let inventory = group.data_dir(3).join("inventory");
    for _ in 0..3 {
        fs::remove_file(&inventory).ok();
        wait_until("it has listed its files", || {
            hasten_a_look(group);
            inventory.exists()
        });
    }
}

fn a_file_is_written_over_while_postgres_runs(last_seat: u32) {
    let group = railway(&[]);
    sell(&group, 1, 100);
    let (table, early) = (group.table_file(3, "booking"), group.dir().join("early"));
    copy(&table, &early);
    sell(&group, 101, last_seat);
    await_looks(&group);
    // As `rsync` does it, so that the file is never empty.
    let draft = group.data_dir(3).join("draft");
    fs::write(&draft, fs::read(early).unwrap()).unwrap();
    fs::rename(draft, table).unwrap();
    hasten_a_look(&group);
    wait_until("it has noticed", || group.log(3).contains(TORN));
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), i64::from(last_seat));
}

#[test]
fn a_file_that_is_written_over_while_postgres_runs_is_noticed_by_an_older_page() {
    a_file_is_written_over_while_postgres_runs(101);
}

#[test]
fn a_file_that_is_written_over_while_postgres_runs_is_noticed_by_a_missing_page() {
    a_file_is_written_over_while_postgres_runs(1000);
}

fn hold_still(pid: Pid) {
    kill(pid, Signal::SIGSTOP).unwrap();
    wait_until("all its threads have stopped", || {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        threads.all(|it| {
            fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T "))
        })
    });
}

/// Member 3's own process stands still meanwhile, so it never sees a page that the copy lacks. It is
/// asked to stop before it runs again.
fn a_file_is_written_over_unseen(name: impl Fn(&Group) -> PathBuf, put_back: fn(&Path, Vec<u8>)) {
    untimed_checkpoints();
    let group = railway(&[]);
    let (pid, direct) = (Pid::from_raw(group.status(3).pid.cast_signed()), group.backdoor(3));
    sell(&group, 1, 1);
    await_looks(&group);
    let file = name(&group);
    let early = fs::read(&file).unwrap();
    group.synchronized(3).run("INSERT INTO booking VALUES (2, 'Ann')");
    hold_still(pid);
    direct.run("CHECKPOINT");
    put_back(&file, early);
    kill(pid, Signal::SIGTERM).and_then(|()| kill(pid, Signal::SIGCONT)).unwrap();
    wait_until("it has shut down", || group.log(3).contains("INFO shut down"));
    group.kill(3);
    group.restart(3);
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 2);
    assert!(group.log(3).contains(TORN));
}

fn cp(file: &Path, bytes: Vec<u8>) {
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_file_that_is_written_over_unseen_is_noticed_because_it_was_emptied() {
    a_file_is_written_over_unseen(|group| group.table_file(3, "booking"), cp);
}

#[test]
fn the_status_of_transactions_that_is_written_over_unseen_is_noticed() {
    a_file_is_written_over_unseen(|group| group.data_dir(3).join("pg/pg_xact/0000"), cp);
}

#[test]
fn a_file_that_is_replaced_unseen_is_noticed() {
    a_file_is_written_over_unseen(
        |group| group.table_file(3, "booking"),
        |file, bytes| {
            let draft = file.with_file_name("draft");
            cp(&draft, bytes);
            let owner = file.metadata().unwrap();
            std::os::unix::fs::chown(&draft, Some(owner.uid()), Some(owner.gid())).unwrap();
            fs::rename(draft, file).unwrap();
        },
    );
}

/// As `dd conv=notrunc` does it.
fn write_in_place(file: &Path, bytes: Vec<u8>) {
    fs::File::options().write(true).open(file).unwrap().write_all_at(&bytes, 0).unwrap();
}

/// So that the checkpoint after the next sale keeps that sale's WAL.
fn bookings_in_a_new_segment(group: &Group) -> PathBuf {
    group.backdoor(3).run("SELECT pg_switch_wal()");
    group.table_file(3, "booking")
}

#[test]
fn a_file_that_is_written_over_unseen_and_in_place_is_noticed_by_the_wal() {
    a_file_is_written_over_unseen(bookings_in_a_new_segment, write_in_place);
}

#[test]
fn a_page_of_zeros_that_is_written_unseen_is_noticed_at_the_shutdown() {
    a_file_is_written_over_unseen(bookings_in_a_new_segment, |file, _| {
        write_in_place(file, vec![0; 8192])
    });
}

#[test]
fn an_old_copy_in_place_is_noticed_though_the_newest_pages_lie_past_its_end() {
    let group = railway(&[]);
    sell(&group, 1, 100);
    let table = bookings_in_a_new_segment(&group);
    let early = fs::read(&table).unwrap();
    sell(&group, 101, 1000);
    await_looks(&group);
    write_in_place(&table, early);
    wait_until("it has noticed", || group.log(3).contains(TORN));
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 1000);
}

/// No page on disk is old by the time that the member runs again.
fn postgres_reads_an_old_page_and_writes_it_again(compression: &str) {
    untimed_checkpoints();
    let compression = format!("postgres.settings.wal_compression={compression}");
    let group = railway(&["postgres.settings.shared_buffers=1MB", &compression]);
    let (pid, direct) = (Pid::from_raw(group.status(3).pid.cast_signed()), group.backdoor(3));
    sell(&group, 1, 1);
    let table = bookings_in_a_new_segment(&group);
    let early = fs::read(&table).unwrap();
    group.synchronized(3).run("INSERT INTO booking VALUES (2, 'Ann')");
    hold_still(pid);
    direct.run("CHECKPOINT");
    write_in_place(&table, early);
    wait_until("the page has left the buffers", || {
        direct.run("SELECT count(pg_get_function_arguments(oid)) FROM pg_proc");
        direct.run("SELECT count(obj_description(oid, 'pg_proc')) FROM pg_proc");
        direct.run("SELECT count(pg_get_viewdef(oid)) FROM pg_class");
        direct.run("SELECT count(*) FROM (SELECT FROM pg_proc ORDER BY oid) procedures");
        direct.number("SELECT count(*) FROM public.booking") == 1
    });
    direct.run("BEGIN; INSERT INTO public.booking VALUES (3); ROLLBACK");
    direct.run("CHECKPOINT");
    kill(pid, Signal::SIGCONT).unwrap();
    wait_until("it has noticed", || group.log(3).contains(TORN));
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 2);
}

#[test]
fn an_old_page_that_postgres_has_written_again_is_noticed_by_its_compressed_image() {
    postgres_reads_an_old_page_and_writes_it_again("lz4");
}

#[test]
fn an_old_page_that_postgres_has_written_again_is_noticed_by_its_plain_image() {
    postgres_reads_an_old_page_and_writes_it_again("off");
}

/// PostgreSQL forgets a relation's changed pages a moment before it empties the file. The test keeps
/// each file as it is in that moment, with a page that is older than the WAL says.
#[test]
fn pages_that_postgres_throws_away_unwritten_are_not_taken_for_old_ones() {
    let group = railway(&[]);
    let (pid, direct) = (Pid::from_raw(group.status(3).pid.cast_signed()), group.backdoor(3));
    let ends = [
        "DROP TABLE public.doomed; COMMIT",
        "SAVEPOINT a; DROP TABLE public.doomed; COMMIT",
        "ROLLBACK",
        "ROLLBACK TO start; COMMIT",
        "RELEASE start; ROLLBACK",
    ];
    // So that the checkpoints remove no WAL, and no earlier look has seen the files.
    direct.run("SELECT pg_switch_wal()");
    direct.run("CHECKPOINT");
    hold_still(pid);
    let files = ends.map(|end| {
        direct.run("BEGIN; SAVEPOINT start; CREATE TABLE public.doomed AS SELECT 1 seat");
        let path = direct.value("SELECT pg_relation_filepath('public.doomed')");
        direct.run("CHECKPOINT");
        let path = group.data_dir(3).join("pg").join(path);
        let page = fs::read(&path).unwrap();
        direct.run(&format!("INSERT INTO public.doomed VALUES (2); {end}"));
        (path, page)
    });
    direct.run("CHECKPOINT");
    files.into_iter().for_each(|(path, page)| cp(&path, page));
    kill(pid, Signal::SIGCONT).unwrap();
    group.stop(3);
    assert!(!group.log(3).contains("was put back"));
}

#[test]
fn a_file_that_a_tool_deletes_while_postgres_runs_is_noticed() {
    let group = railway(&[]);
    drop(settled_file(&group));
    fs::remove_file(group.table_file(3, "booking")).unwrap();
    wait_until("it has noticed", || group.log(3).contains(TORN));
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 2000);
}

#[test]
fn a_file_that_a_tool_shortens_just_before_a_checkpoint_is_noticed() {
    untimed_checkpoints();
    let group = railway(&[]);
    // So that the checkpoint removes no WAL that the member needs.
    group.backdoor(3).run("SELECT pg_switch_wal()");
    let (table, _) = settled_file(&group);
    let (pid, direct) = (Pid::from_raw(group.status(3).pid.cast_signed()), group.backdoor(3));
    hold_still(pid);
    table.set_len(8192).unwrap();
    direct.run("CHECKPOINT");
    kill(pid, Signal::SIGCONT).unwrap();
    wait_until("it has noticed", || group.log(3).contains(TORN));
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 2000);
}

#[test]
fn a_file_that_a_tool_empties_while_postgres_runs_is_noticed() {
    let group = railway(&[]);
    let (table, _) = settled_file(&group);
    table.set_len(0).unwrap();
    wait_until("it has noticed", || group.log(3).contains(TORN));
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 2000);
}

#[test]
fn a_table_that_a_vacuum_empties_and_sales_fill_again_is_not_taken_for_an_old_copy() {
    let group = railway(&[]);
    for _ in 0..2 {
        sell(&group, 1, 500);
        await_looks(&group);
        group.run("DELETE FROM booking");
        group.synchronized(3).run("SELECT FROM booking");
        let (table, vacuumer) = (group.table_file(3, "booking"), group.backdoor(3));
        wait_until("the table is empty", || {
            vacuumer.run("VACUUM (TRUNCATE) booking");
            table.metadata().unwrap().len() == 0
        });
    }
    await_looks(&group);
    sell(&group, 1, 500);
    await_looks(&group);
    assert!(!group.log(3).contains("was put back"));
}

#[test]
fn files_that_postgres_shortens_or_empties_are_not_taken_for_old_copies() {
    let group = railway(&[]);
    group.run("CREATE TABLE doomed AS SELECT generate_series(1, 1000) n");
    sell(&group, 1, 2000);
    await_looks(&group);
    group.run("DELETE FROM booking WHERE seat > 100; DROP TABLE doomed");
    group.synchronized(3).run("SELECT FROM booking");
    let (table, vacuumer) = (group.table_file(3, "booking"), group.backdoor(3));
    wait_until("the table is short", || {
        vacuumer.run("VACUUM (TRUNCATE) booking");
        table.metadata().unwrap().len() == 8192
    });
    await_looks(&group);
    assert!(!group.log(3).contains("was put back"));
}

/// Gives member 3 a table's file that it has seen, and that PostgreSQL will not touch again.
fn settled_file(group: &Group) -> (fs::File, u64) {
    sell(group, 1, 2000);
    group.backdoor(3).run("VACUUM (FREEZE) booking");
    group.superuser(3).run("CHECKPOINT");
    await_looks(group);
    let path = group.table_file(3, "booking");
    let number = path.file_name().unwrap().to_str().unwrap().parse().unwrap();
    (fs::File::options().write(true).open(path).unwrap(), number)
}

/// The test empties the file as early releases of PostgreSQL 15 do: before the WAL says so.
#[test]
fn a_file_that_is_emptied_and_filled_again_is_not_taken_for_an_old_copy() {
    let group = railway(&[]);
    let (table, _) = settled_file(&group);
    table.write_all_at(&[0; 8192], 0).and_then(|()| table.set_len(8192)).unwrap();
    await_looks(&group);
    assert!(!group.log(3).contains("was put back"));
}

/// A drop is too brief for the member to be sure to look. So the test shrinks a file as a drop does.
#[test]
fn a_file_that_is_dropped_bit_by_bit_is_not_taken_for_an_old_copy() {
    let group = railway(&[]);
    let mark = |number| group.data_dir(3).join(format!("pg/pgsql_tmp_interlock_rewrite_{number}"));
    group.run(
        "CREATE TABLE doomed WITH (fillfactor = 10) AS
             SELECT repeat('x', 500) filler FROM generate_series(1, 2200)",
    );
    let doomed = group.synchronized(3).number("SELECT pg_relation_filenode('doomed')::int8");
    group.run("DROP TABLE doomed");
    wait_until("the drop has marked its file", || mark(doomed as u64).exists());

    let (table, number) = settled_file(&group);
    fs::write(mark(number), "").unwrap();
    table.set_len(8192).unwrap();
    await_looks(&group);
    assert!(!group.log(3).contains("was put back"));
}

#[test]
fn a_change_of_mode_after_a_power_cut_makes_no_copy() {
    untimed_checkpoints();
    let group = railway(&[]);
    group.run("INSERT INTO booking VALUES (1, 'Ann')");
    let time = |id, name| fs::metadata(group.data_dir(id).join(name)).and_then(|it| it.modified());
    for id in group.members() {
        wait_until("it has listed its files since its last checkpoint", || {
            time(id, "inventory").ok() > time(id, "pg/global/pg_control").ok()
        });
    }
    group.members().into_iter().for_each(|id| group.cut_power(id));
    for id in group.members() {
        run(Command::new("chmod").args(["-R", "o-w"]).arg(group.data_dir(id))).succeeds();
        group.restart(id);
    }
    assert!(group.members().into_iter().all(|id| group.is_online_before_saying(id, TORN)));
}

/// `damage` is given the segment of the WAL that holds an early sale, and the sale's place in it.
fn the_wal_is_damaged(damage: fn(fs::File, u64), is_noted: bool) {
    untimed_checkpoints();
    let settings =
        ["postgres.settings.shared_buffers=1MB", "postgres.settings.wal_compression=off"];
    let group = railway(&settings);
    sell(&group, 1, 1);
    let session = group.session(1);
    // Twice, since a page of the WAL may end inside one of them.
    session.run("INSERT INTO booking VALUES (2, 'an early sale, an early sale')");
    for _ in 0..20 {
        session.run("INSERT INTO booking SELECT generate_series(1, 200), repeat('x', 1000)");
    }
    group.synchronized(3).run("SELECT FROM booking LIMIT 1");
    // The member notes how far the WAL is flushed, and must not be quicker than that by luck.
    let note = group.data_dir(3).join("pg/pgsql_tmp_interlock_flushed");
    let flushed = group.superuser(3).number("SELECT pg_current_wal_flush_lsn() - '0/0'");
    wait_until("it has noted the flush", || {
        fs::read(&note)
            .map_or(true, |it| it.first_chunk().map(|it| i64::from_ne_bytes(*it)) >= Some(flushed))
    });
    group.cut_power(3);
    let (segment, at) = find_in_files(&group.data_dir(3).join("pg/pg_wal"), "an early sale");
    damage(segment, at);
    if !is_noted {
        fs::write(&note, [1_u64, !1].map(u64::to_ne_bytes).concat()).unwrap();
    }
    group.restart(3);
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 4002);
    assert!(group.log(3).contains("WAL cannot be read past"));
}

#[test]
fn a_flipped_bit_in_the_wal_doubles_no_booking() {
    the_wal_is_damaged(|segment, at| segment.write_all_at(b"A", at).unwrap(), true);
}

fn lose_the_end(segment: fs::File, at: u64) {
    let size = segment.metadata().unwrap().len();
    segment.set_len(at).and_then(|()| segment.set_len(size)).unwrap();
}

#[test]
fn a_wal_that_has_lost_its_end_doubles_no_booking() {
    the_wal_is_damaged(lose_the_end, true);
}

/// A disk that drops flushed writes drops the latest notes with them.
#[test]
fn a_wal_that_has_lost_its_end_after_the_last_note_doubles_no_booking() {
    the_wal_is_damaged(lose_the_end, false);
}

#[test]
fn a_crash_during_the_first_recovery_of_a_received_database_does_not_ruin_it() {
    let group = railway(&[]);
    group.wipe(3);
    group.dev().set(MemberId(3), &"replication.transfer_rate=5MB".parse().unwrap()).unwrap();
    group.restart(3);
    eventually(|| {
        group
            .status(3)
            .transfer
            .filter(|it| it.bytes_done > 0)
            .map(drop)
            .or_else(|| group.log(3).contains("received").then_some(()))
            .ok_or("no progress")
    });
    // The recipient stands still, so that these sales are in the WAL that it must replay.
    let pid = Pid::from_raw(group.status(3).pid.cast_signed());
    group.pause(3);
    group.session(1).run("INSERT INTO booking SELECT generate_series(1, 300000), 'Ann'");
    group.synchronized(2).run("SELECT FROM booking LIMIT 1");
    group.resume(3);
    let label = group.data_dir(3).join("pg/backup_label.old");
    // Polled often, since the recovery is short.
    let began = std::time::Instant::now();
    while !label.exists() {
        assert!(began.elapsed() < interlock_tests::PATIENCE, "no recovery began");
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    kill(pid, Signal::SIGKILL).unwrap();
    group.kill(3);
    let transfers = || group.log(3).matches("receiving the database").count();
    let before = transfers();
    group.restart(3);
    assert_eq!(group.synchronized(3).number("SELECT count(*) FROM booking"), 300_000);
    assert_eq!(transfers(), before);
}

/// PostgreSQL writes such pages past its buffers, and does not flush their WAL first.
#[test]
fn a_power_cut_while_an_index_is_built_makes_no_copy() {
    untimed_checkpoints();
    let group = Group::start_with(1, &["postgres.settings.wal_writer_delay=10s"]);
    group.run(
        "CREATE TABLE booking AS SELECT g seat, point(g, g) at FROM generate_series(1, 2000) g",
    );
    for index in ["btree (seat)", "gist (at)", "hash (seat)"] {
        let builder = group.synchronized(1);
        builder.run(&format!("BEGIN; CREATE INDEX ON booking USING {index}"));
        group.cut_power(1);
        group.restart(1);
        assert!(group.is_online_before_saying(1, TORN), "{index}");
    }
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 2000);
}

/// A group of one that notices lost WAL has no donor, and so goes on saying it.
fn lone_railway() -> Group {
    let settings =
        ["postgres.settings.wal_writer_delay=10s", "postgres.settings.wal_compression=off"];
    let group = Group::start_with(1, &settings);
    group.run("CREATE TABLE booking (seat int PRIMARY KEY, buyer text)");
    group.run("INSERT INTO booking SELECT generate_series(1, 2000), 'Ann'");
    group
}

#[test]
fn a_power_cut_after_a_table_was_clustered_makes_no_copy() {
    untimed_checkpoints();
    let group = lone_railway();
    for _ in 0..3 {
        let rewriter = group.synchronized(1);
        rewriter.run("BEGIN; CLUSTER booking USING booking_pkey");
        group.cut_power(1);
        group.restart(1);
        assert!(group.is_online_before_saying(1, TORN));
    }
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 2000);
}

/// The rewrite has written pages when it comes to a long value, and waits to read that.
#[test]
fn a_power_cut_in_the_middle_of_a_rewrite_makes_no_copy() {
    untimed_checkpoints();
    let group = lone_railway();
    group.run("INSERT INTO booking SELECT 2001, string_agg(md5(g::text), '') FROM generate_series(1, 500) g");
    let (holder, rewriter, watcher) = (group.backdoor(1), group.backdoor(1), group.backdoor(1));
    let toast =
        holder.value("SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'booking'");
    holder.run("SET allow_system_table_mods = on");
    holder.run(&format!("BEGIN; ALTER INDEX {toast}_index SET TABLESPACE pg_default"));
    let _rewriting = rewriter.send("VACUUM FULL public.booking");
    wait_until("it waits", || {
        watcher.number("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0
    });
    group.cut_power(1);
    group.restart(1);
    assert!(group.is_online_before_saying(1, TORN));
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 2001);
}

/// A drop is too brief to be sure of a checkpoint and a crash within it. So the test puts back what
/// those leave: the files of a table whose drop recovery does not replay.
#[test]
fn the_files_of_a_drop_that_a_crash_has_interrupted_are_deleted() {
    untimed_checkpoints();
    let group = lone_railway();
    let mark = |file: &Path| {
        let number = file.file_name().unwrap().display();
        group.data_dir(1).join(format!("pg/pgsql_tmp_interlock_rewrite_{number}"))
    };
    group.run(
        "CREATE TABLE doomed WITH (fillfactor = 10) AS
             SELECT repeat('x', 500) filler FROM generate_series(1, 2200)",
    );
    let (doomed, session) = (group.table_file(1, "doomed"), group.backdoor(1));
    group.run("DROP TABLE doomed");
    wait_until("the drop has ended", || {
        session.run("CHECKPOINT");
        !doomed.exists()
    });
    let left = ["", ".1", "_fsm"].map(|it| PathBuf::from(format!("{}{it}", doomed.display())));
    left.iter().for_each(|file| cp(file, vec![0; 8192]));
    assert!(mark(&doomed).exists());
    // A mark alone condemns no file. The catalog does not hold the number of its own.
    ["booking", "pg_class"].iter().for_each(|it| cp(&mark(&group.table_file(1, it)), Vec::new()));
    group.cut_power(1);
    fs::File::create(group.data_dir(1).join("heartbeat")).unwrap();
    group.restart(1);
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 2000);
    assert!(left.iter().all(|file| !file.exists()));
}

/// The commit has emptied the old file, to which recovery would go back.
#[test]
fn a_wal_that_has_lost_a_finished_rewrite_is_noticed() {
    untimed_checkpoints();
    let group = lone_railway();
    group.superuser(1).run("CHECKPOINT");
    group.backdoor(1).run(WAL_LANDMARK);
    group.run("VACUUM FULL booking");
    group.lose_the_wal_from_the_landmark(1);
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
}

/// A checkpoint writes `pg_xact` before any page, and the power fails between the two.
#[test]
fn a_wal_that_has_lost_a_commit_which_only_pg_xact_knows_is_noticed() {
    untimed_checkpoints();
    let group = lone_railway();
    group.superuser(1).run("CHECKPOINT");
    let session = group.backdoor(1);
    session.run("BEGIN; SET LOCAL synchronous_commit = on");
    let xid = session.number("INSERT INTO booking VALUES (2001) RETURNING xmin");
    session.run(&format!("{WAL_LANDMARK}; COMMIT"));
    group.lose_the_wal_from_the_landmark(1);
    group.write_commit_status(1, xid);
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

#[test]
fn a_wal_that_has_lost_the_commit_of_a_transaction_from_before_the_checkpoint_is_noticed() {
    untimed_checkpoints();
    let group = lone_railway();
    // So that it all lies in one segment.
    group.backdoor(1).run("SELECT pg_switch_wal()");
    let session = group.backdoor(1);
    session.run("BEGIN; SET LOCAL synchronous_commit = on");
    let xid = session.number("INSERT INTO booking VALUES (2001) RETURNING xmin");
    group.superuser(1).run("CHECKPOINT");
    session.run(&format!("{WAL_LANDMARK}; INSERT INTO booking VALUES (2002); COMMIT"));
    group.lose_the_wal_from_the_landmark(1);
    group.write_commit_status(1, xid);
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

#[test]
fn a_power_cut_after_subtransactions_have_committed_makes_no_copy() {
    untimed_checkpoints();
    let group = lone_railway();
    group.superuser(1).run("CHECKPOINT");
    let session = group.backdoor(1);
    session.run("BEGIN; SET LOCAL synchronous_commit = on; CREATE TABLE other (); SAVEPOINT a");
    let xid = session.number("INSERT INTO booking VALUES (2001) RETURNING xmin");
    session.run("COMMIT");
    group.cut_power(1);
    group.write_commit_status(1, xid);
    group.restart(1);
    assert!(group.is_online_before_saying(1, TORN));
}

/// The disk loses the commit's WAL and the notes of flushes, and keeps the commit's status.
#[test]
fn a_lost_commit_of_a_transaction_from_before_the_checkpoints_segment_is_noticed() {
    untimed_checkpoints();
    let group = Group::start_with(1, &["postgres.settings.wal_compression=off"]);
    group.run("CREATE TABLE booking (seat int)");
    let session = group.backdoor(1);
    session.run("BEGIN; SET LOCAL synchronous_commit = on");
    let xid = session.number("INSERT INTO booking VALUES (1) RETURNING xmin");
    // So that this row is in an earlier segment than the checkpoint, and all that is lost lies in one.
    group.backdoor(1).run("SELECT pg_switch_wal()");
    group.superuser(1).run("CHECKPOINT");
    session.run(&format!("{WAL_LANDMARK}; INSERT INTO booking VALUES (2); COMMIT"));
    group.lose_the_wal_from_the_landmark(1);
    group.write_commit_status(1, xid);
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

#[test]
fn a_power_cut_after_transactions_have_outlasted_a_checkpoint_makes_no_copy() {
    untimed_checkpoints();
    let group = lone_railway();
    let sessions = [(); 3].map(|()| group.backdoor(1));
    let xids = [0, 1, 2].map(|it| {
        sessions[it].run("BEGIN; SET LOCAL synchronous_commit = on; SAVEPOINT a");
        sessions[it].number(&format!("INSERT INTO booking VALUES (300{it}) RETURNING xmin"))
    });
    group.backdoor(1).run("SELECT pg_switch_wal()");
    group.superuser(1).run("CHECKPOINT");
    sessions[1].run("ROLLBACK");
    sessions[0].run("COMMIT");
    group.cut_power(1);
    group.write_commit_status(1, xids[0]);
    group.restart(1);
    assert!(group.is_online_before_saying(1, TORN));
}

/// The index's first page is the newest that the disk has kept, as in one that has just been built.
#[test]
fn a_wal_that_ends_before_the_first_page_of_an_index_in_use_is_noticed() {
    untimed_checkpoints();
    let group = lone_railway();
    group.superuser(1).run("CHECKPOINT");
    let index = group.table_file(1, "booking_pkey");
    group.cut_power(1);
    move_first_page_past_the_wal(&group, &index);
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("the file of public.booking_pkey does not fit"));
    group.operate(1, &["accept-copy"]).succeeds();
    group.wait_online(&[1]);
}

/// Makes a checkpoint, and waits until member 1 has noted its files as they are after that.
pub fn await_extents(group: &Group, session: &Session) {
    session.run("CHECKPOINT");
    // A look that is under way may save the first. The look that saves the second began after the checkpoint.
    let (inventory, probe) =
        (group.data_dir(1).join("inventory"), group.data_dir(1).join("pg/base/probe"));
    for _ in 0..2 {
        fs::remove_file(&inventory).ok();
        wait_until("it has listed its files", || {
            fs::write(&probe, "changed").unwrap();
            inventory.exists()
        });
    }
    fs::remove_file(probe).unwrap();
}

/// `rsync` fails if a file that it has listed is gone, as a draft soon is.
#[test]
fn the_note_of_a_checkpoint_is_written_without_a_draft() {
    let group = lone_railway();
    let (path, session) = (group.data_dir(1).join("extents"), group.backdoor(1));
    await_extents(&group, &session);
    let first = fs::File::open(&path).unwrap();
    await_extents(&group, &session);
    assert_eq!(first.metadata().unwrap().ino(), path.metadata().unwrap().ino());
}

const DELETE_MOST: &str = "DELETE FROM booking WHERE seat > 100";

fn shorten(session: &Session, table: &Path) {
    let bytes = table.metadata().unwrap().len();
    session.run(DELETE_MOST);
    vacuum_below(session, table, bytes);
}

fn vacuum_below(session: &Session, table: &Path, bytes: u64) {
    wait_until("the table is shorter", || {
        session.run("VACUUM (TRUNCATE) booking");
        table.metadata().unwrap().len() < bytes
    });
}

/// `shrink` is lost from the WAL, and all that the disk keeps of it is that the table's file is shorter.
fn a_wal_has_lost_what_shrank_a_file(shrink: fn(&Session, &Path)) {
    assert!(!serves_after_losing(shrink, &[], None));
}

/// The disk also loses these `files` of the data directory. A `change` of the schema comes first.
pub fn serves_after_losing(
    shrink: fn(&Session, &Path),
    files: &[&str],
    change: Option<&str>,
) -> bool {
    untimed_checkpoints();
    let group = lone_railway();
    if let Some(change) = change {
        group.run(change);
    }
    let (table, session) = (group.table_file(1, "booking"), group.backdoor(1));
    await_extents(&group, &session);
    session.run(WAL_LANDMARK);
    shrink(&session, &table);
    lose_wal_and(&group, files);
    group.is_online_before_saying(1, TORN)
}

fn lose_wal_and(group: &Group, files: &[&str]) {
    group.lose_the_wal_from_the_landmark(1);
    files.iter().for_each(|name| fs::remove_file(group.data_dir(1).join(name)).unwrap());
    fs::File::create(group.data_dir(1).join("heartbeat")).unwrap();
    group.restart(1);
}

#[test]
fn a_wal_that_has_lost_a_truncation_is_noticed() {
    a_wal_has_lost_what_shrank_a_file(shorten);
}

#[test]
fn a_disk_that_loses_the_wal_of_a_truncation_and_the_note_of_the_files_is_noticed() {
    assert!(!serves_after_losing(shorten, &["extents"], None));
}

const DROP_KEY: &str = "ALTER TABLE booking DROP CONSTRAINT booking_pkey";

#[test]
fn a_disk_that_loses_the_note_and_the_truncation_of_a_table_with_only_a_partial_index_is_noticed() {
    let change = format!("{DROP_KEY}; CREATE INDEX ON booking (seat) WHERE seat % 2 = 0");
    assert!(!serves_after_losing(shorten, &["extents"], Some(&change)));
}

/// Leaves what a `VACUUM FULL` does on a disk that drops its new files.
pub fn empty_files(session: &Session, _: &Path) {
    session.run("TRUNCATE booking");
}

/// Without its key, the table still has the index of its long values.
#[test]
fn a_disk_that_loses_the_note_and_the_commit_of_a_rewrite_is_noticed() {
    for change in [None, Some(DROP_KEY)] {
        assert!(!serves_after_losing(empty_files, &["extents"], change), "{change:?}");
    }
}

/// The rows that a vacuum takes away were deleted by a commit, which the log then brings again.
#[test]
fn a_member_that_has_lost_the_note_and_a_truncation_without_an_index_answers_no_read() {
    untimed_checkpoints();
    let group = lone_railway();
    group.run(DROP_KEY);
    let (table, session) = (group.table_file(1, "booking"), group.backdoor(1));
    await_extents(&group, &session);
    session.run(WAL_LANDMARK);
    let bytes = table.metadata().unwrap().len();
    group.run(DELETE_MOST);
    vacuum_below(&session, &table, bytes);
    lose_wal_and(&group, &["extents"]);
    group.wait_for_state(1, State::Stuck);
    assert_eq!(group.try_session(1).err().unwrap().code, "57P03");
}

#[test]
fn a_power_cut_that_loses_only_the_note_after_a_rewrite_makes_no_copy() {
    untimed_checkpoints();
    let group = lone_railway();
    await_extents(&group, &group.backdoor(1));
    let indexes = [
        "hash (seat)",
        "brin (seat)",
        "spgist (buyer)",
        "gin ((ARRAY[seat]))",
        "gist (int4range(seat, seat))",
    ];
    group.run(&indexes.map(|it| format!("CREATE INDEX ON booking USING {it}")).join(";"));
    group.backdoor(1).run("VACUUM FULL booking");
    group.run("CREATE TABLE fare (id int PRIMARY KEY, note text); TRUNCATE fare");
    group.cut_power(1);
    fs::remove_file(group.data_dir(1).join("extents")).unwrap();
    group.restart(1);
    assert!(group.is_online_before_saying(1, TORN));
}

#[test]
fn a_power_cut_that_loses_only_the_note_of_the_files_makes_no_copy() {
    untimed_checkpoints();
    let group = lone_railway();
    // Its index has lists of equal rows, and several levels.
    group.run(
        "CREATE TABLE fare AS SELECT n, n % 50 class FROM generate_series(1, 20000) n;
         CREATE INDEX ON fare (class)",
    );
    let (table, session) = (group.table_file(1, "booking"), group.backdoor(1));
    await_extents(&group, &session);
    group.run("INSERT INTO fare SELECT n, n FROM generate_series(1, 2000) n");
    shorten(&session, &table);
    group.cut_power(1);
    fs::remove_file(group.data_dir(1).join("extents")).unwrap();
    group.restart(1);
    assert!(group.is_online_before_saying(1, TORN));
}

/// `overwrite` is given a tool's write on member 1. The page has not changed since PostgreSQL started,
/// and is not the newest of its file. Returns whether member 1 then lacks rows.
pub fn serves_an_old_idle_page(overwrite: fn(&Group, &dyn Fn())) -> bool {
    untimed_checkpoints();
    let group = railway(&[]);
    group.run("INSERT INTO booking VALUES (1)");
    group.synchronized(1).run("SELECT FROM booking");
    group.backdoor(1).run("CHECKPOINT");
    let table = group.table_file(1, "booking");
    let early = fs::read(&table).unwrap();
    // On their origin, that page would get only the rows that are rolled back.
    group.session(2).run("INSERT INTO booking SELECT generate_series(2, 1000)");
    group.synchronized(1).run("SELECT FROM booking");
    group.stop(1);
    group.restart(1);
    group.wait_online(&[1]);
    await_extents(&group, &group.backdoor(1));
    // As `dd conv=notrunc` does it.
    let file = fs::File::options().write(true).open(&table).unwrap();
    overwrite(&group, &|| file.write_all_at(&early, 0).unwrap());
    // The restart gives the member its last look.
    group.stop(1);
    group.restart(1);
    group.synchronized(1).run("SELECT seat FROM booking").len() < 1000
}

#[test]
fn an_old_page_in_place_is_noticed_though_postgres_has_not_changed_it_since_its_start() {
    assert!(!serves_an_old_idle_page(|_, write| write()));
}

#[test]
fn a_wal_that_has_lost_the_commit_which_emptied_a_file_is_noticed() {
    a_wal_has_lost_what_shrank_a_file(|session, _| drop(session.run("TRUNCATE booking")));
}

#[test]
fn a_power_cut_after_tables_were_shortened_and_dropped_makes_no_copy() {
    untimed_checkpoints();
    let group = lone_railway();
    group.run("CREATE TABLE doomed AS TABLE booking");
    let (table, session) = (group.table_file(1, "booking"), group.backdoor(1));
    await_extents(&group, &session);
    group.run("DROP TABLE doomed");
    shorten(&session, &table);
    group.cut_power(1);
    group.restart(1);
    assert!(group.is_online_before_saying(1, TORN));
}

#[test]
fn a_wal_that_ends_before_a_visibility_map_is_noticed() {
    untimed_checkpoints();
    let group = lone_railway();
    group.backdoor(1).run("VACUUM booking");
    group.superuser(1).run("CHECKPOINT");
    let map = format!("{}_vm", group.table_file(1, "booking").display());
    group.cut_power(1);
    move_first_page_past_the_wal(&group, map.as_ref());
    group.restart(1);
    assert!(!group.is_online_before_saying(1, TORN));
    assert!(group.log(1).contains("WAL cannot be read past"));
}

/// As if PostgreSQL had written it in its last moment, and the disk had lost the WAL of that.
pub fn move_first_page_past_the_wal(group: &Group, file: &std::path::Path) {
    let file = fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(&1_u32.to_ne_bytes(), 0).unwrap();
    fs::File::create(group.data_dir(1).join("heartbeat")).unwrap();
}
