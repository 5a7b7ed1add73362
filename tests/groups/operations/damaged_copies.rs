//! Every damaged copy goes to every command that takes copies, and gets the same verdict from each.

use std::fs;
use std::path::Path;
use std::process::Command;

use interlock_tests::{Group, Machine, MemberId, Output, copy, interlock, run};

/// A script that damages a copy from within it, and what the refusal says. `$TABLE` is a table's file.
type Damage = (&'static str, &'static str);

const OF_A_BACKUP: [Damage; 11] = [
    ("truncate -s 8192 $TABLE", "it is damaged"),
    ("rm $TABLE", "it is damaged"),
    ("printf x | dd of=$TABLE bs=1 seek=5000 conv=notrunc", "it is damaged"),
    ("rm pg_wal/0*", "it is damaged"),
    ("truncate -s 9000 backup_manifest", "it is damaged"),
    ("rm backup_manifest", "it has no backup_manifest"),
    ("rm backup_label", "has no backup_label"),
    ("rm postgresql.auto.conf", "it has no postgresql.auto.conf"),
    ("truncate -s 45 postgresql.auto.conf", "it has only a part of postgresql.auto.conf"),
    ("mkdir unfinished_backup", "a backup that was not finished"),
    ("touch postmaster.pid", "its server is running or has crashed"),
];

const OF_A_MEMBER: [Damage; 7] = [
    ("truncate -s 8192 pg/$TABLE", "are not as its member left them"),
    ("rm pg/$TABLE", "are not as its member left them"),
    ("rm $(ls log/*.log | tail -1)", "its log ends before the place that its receipt names"),
    ("rm receipt", "it has no receipt"),
    ("rm etc/postgresql.conf", "it has no etc/postgresql.conf"),
    ("truncate -s 900 etc/postgresql.conf", "it has only a part of etc/postgresql.conf"),
    ("mv pg .pg; rm -r *; mv .pg/* .; rmdir .pg", "its files cannot be checked"),
];

/// A group of one whose log has several files, and the file of its table.
fn group_with_sales() -> (Group, String) {
    let group = Group::start_with(1, &["postgres.settings.timezone=Asia/Tokyo"]);
    group.run("CREATE TABLE sale AS SELECT generate_series(1, 1000) seat");
    group.stop(1);
    group.restart(1);
    group.wait_online(&[1]);
    group.run("INSERT INTO sale VALUES (0)");
    let table = group.backdoor(1).value("SELECT pg_relation_filepath('public.sale')");
    (group, table)
}

fn restore(copy: &Path) -> Output {
    Machine::bare().init(&["--from", copy.to_str().unwrap()])
}

/// A member's data directory is named by settings, and any other copy by its path.
fn eject(group: &Group, copy: &Path) -> Output {
    if !copy.join("member.toml").exists() {
        return interlock(&["eject", copy.to_str().unwrap()]);
    }
    let mut config = group.dev().config(MemberId(1)).unwrap();
    config.data_dir = copy.to_owned();
    let file = group.dev().config_path(MemberId(1)).with_file_name("copy.toml");
    config.save(&file).unwrap();
    interlock(&["eject", "--config", file.to_str().unwrap()])
}

fn assert_same_verdicts(group: &Group, whole: &Path, table: &str, damages: &[Damage]) {
    let damaged = group.dir().join("damaged");
    for (script, cause) in damages {
        eprintln!("{script}");
        copy(whole, &damaged);
        run(Command::new("sh").args(["-ec", script]).env("TABLE", table).current_dir(&damaged))
            .succeeds();
        // A refusal must not make the copy pass for whole with the next command.
        eject(group, &damaged).fails_with(cause);
        restore(&damaged).fails_with(cause);
        eject(group, &damaged).fails_with(cause);
        fs::remove_dir_all(&damaged).unwrap();
    }
    copy(whole, &damaged);
    for said in [restore(&damaged), eject(group, &damaged)].map(Output::succeeds) {
        assert!(!said.contains("may not be whole"), "{said}");
    }
    // It is a plain PostgreSQL's now, which may be imported.
    restore(&damaged).succeeds();
}

#[test]
fn a_damaged_backup_gets_the_same_verdict_from_every_command() {
    let (group, table) = group_with_sales();
    let backup = group.dir().join("backup");
    group.operate(1, &["backup", backup.to_str().unwrap()]).succeeds();
    assert_same_verdicts(&group, &backup, &table, &OF_A_BACKUP);
}

#[test]
fn a_damaged_copy_of_a_member_gets_the_same_verdict_from_every_command() {
    let (group, table) = group_with_sales();
    group.stop(1);
    assert_same_verdicts(&group, &group.data_dir(1), &table, &OF_A_MEMBER);
}
