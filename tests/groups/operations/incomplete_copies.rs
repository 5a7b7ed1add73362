//! `interlock init --from` takes a copy that cannot be shown to be whole only on the operator's word.

use std::fs;
use std::path::{Path, PathBuf};

use interlock_tests::{Group, Machine, copy};

/// Asserts that `source` is refused for this cause, and that a note repeats it once the loss is accepted.
fn assert_doubted(source: &Path, cause: &str) {
    let restore = || Machine::bare().init(&["--from", source.to_str().unwrap()]);
    let refusal = restore();
    assert!(refusal.stderr.contains("accept-copy"), "{refusal:?}");
    refusal.fails_with(cause);
    fs::write(source.join("accept-copy"), "").unwrap();
    let said = restore().succeeds();
    assert!(said.contains(cause), "{said}");
}

/// A stopped member whose log has several files, since each start begins one.
fn stopped_member() -> Group {
    let group = Group::start(1);
    group.run("CREATE TABLE sale AS SELECT generate_series(1, 1000) seat");
    group.stop(1);
    group.restart(1);
    group.wait_online(&[1]);
    group.run("INSERT INTO sale VALUES (0)");
    group.stop(1);
    group
}

fn copy_of(group: &Group, name: &str) -> PathBuf {
    let target = group.dir().join(name);
    copy(&group.data_dir(1), &target);
    target
}

fn last_segment(member: &Path) -> PathBuf {
    let files = fs::read_dir(member.join("log")).unwrap().map(|it| it.unwrap().path());
    files.filter(|it| it.extension().is_some_and(|it| it == "log")).max().unwrap()
}

#[test]
fn a_member_whose_log_may_have_lost_its_end_is_doubted() {
    let group = stopped_member();
    let whole = copy_of(&group, "whole");
    let said = Machine::bare().init(&["--from", whole.to_str().unwrap()]).succeeds();
    assert!(!said.contains("may not be whole"), "{said}");

    let short = copy_of(&group, "short");
    fs::remove_file(last_segment(&short)).unwrap();
    assert_doubted(&short, "its log ends before the place that its receipt names");
    fs::remove_file(whole.join("receipt")).unwrap();
    assert_doubted(&whole, "it has no receipt");
}

#[test]
fn a_member_that_lacks_its_log_its_settings_or_its_label_is_doubted() {
    let group = stopped_member();
    let [log, settings, label] = ["a", "b", "c"].map(|name| copy_of(&group, name));
    fs::remove_dir_all(log.join("log")).unwrap();
    assert_doubted(&log, "its log could not be read");
    fs::remove_file(settings.join("etc/postgresql.conf")).unwrap();
    assert_doubted(&settings, "it has no etc/postgresql.conf");
    fs::remove_file(label.join("member.toml")).unwrap();
    assert_doubted(&label.join("pg"), "its files cannot be checked");
}

#[test]
fn a_backup_that_lacks_its_settings_is_doubted() {
    let group = Group::start_with(1, &["postgres.settings.timezone=Asia/Tokyo"]);
    let backup = group.dir().join("backup");
    group.operate(1, &["backup", backup.to_str().unwrap()]).succeeds();
    fs::remove_file(backup.join("postgresql.auto.conf")).unwrap();
    assert_doubted(&backup, "it has no postgresql.auto.conf");
}

#[test]
fn a_copy_of_a_plain_server_that_lacks_part_of_a_table_is_doubted() {
    let schema = "CREATE TABLE indexed (id int PRIMARY KEY); CREATE TABLE unindexed (id int);
        CREATE TABLE analyzed AS SELECT generate_series(1, 1000); ANALYZE analyzed;
        INSERT INTO indexed SELECT generate_series(1, 1000); INSERT INTO unindexed VALUES (1);
        COPY (SELECT format('ln -s %s %s', pg_relation_filepath(oid), relname) FROM pg_class
              WHERE relname IN ('indexed', 'unindexed', 'analyzed')) TO PROGRAM 'sh'";
    let (scratch, whole) = super::import::source(&[], schema);
    let damages = [
        ("indexed", Some(8192), "is shorter than its index says"),
        ("analyzed", Some(8192), "is shorter than its catalog says"),
        ("unindexed", None, "is missing"),
    ];
    let files = damages.map(|(table, ..)| fs::read_link(whole.join(table)).unwrap());
    damages.iter().for_each(|(table, ..)| fs::remove_file(whole.join(table)).unwrap());
    for ((table, length, cause), file) in damages.into_iter().zip(files) {
        let damaged = scratch.path().join(table);
        copy(&whole, &damaged);
        let file = damaged.join(file);
        match length {
            Some(length) => {
                fs::File::options().write(true).open(file).unwrap().set_len(length).unwrap()
            }
            None => fs::remove_file(file).unwrap(),
        }
        let refusal = Machine::bare().init(&["--from", damaged.to_str().unwrap()]);
        assert!(refusal.stderr.contains(&format!("public.{table}")), "{refusal:?}");
        refusal.fails_with(cause);
    }
}

#[test]
fn a_plain_server_is_not_doubted_for_statistics_that_outlast_a_truncate() {
    let load = |table, rows| {
        format!(
            "CREATE TABLE {table} (id int);\n\nBEGIN; TRUNCATE {table};
             INSERT INTO {table} SELECT generate_series(1, 5000); ANALYZE {table}; TRUNCATE {table};
             INSERT INTO {table} SELECT generate_series(1, {rows}); COMMIT;\n\n"
        )
    };
    let links =
        "COPY (SELECT format('ln -s %s %s', pg_relation_filepath(oid), relname) FROM pg_class
                       WHERE relname IN ('refilled', 'also')) TO PROGRAM 'sh'";
    let schema = load("emptied", 0) + &load("refilled", 500) + &load("also", 500) + links;
    let (_scratch, source) = super::import::source(&[], &schema);
    let links = ["refilled", "also"].map(|table| source.join(table));
    let files = links.each_ref().map(|link| fs::canonicalize(link).unwrap());
    links.iter().for_each(|link| fs::remove_file(link).unwrap());
    let said = Machine::bare().init(&["--from", source.to_str().unwrap()]).succeeds();
    assert!(!said.contains("may not be whole"), "{said}");

    for file in files {
        fs::File::options().write(true).open(file).unwrap().set_len(8192).unwrap();
    }
    let refusal = Machine::bare().init(&["--from", source.to_str().unwrap()]);
    let named = ["public.refilled", "public.also", "emptied"].map(|it| refusal.stderr.contains(it));
    assert_eq!(named, [true, true, false], "{refusal:?}");
}
