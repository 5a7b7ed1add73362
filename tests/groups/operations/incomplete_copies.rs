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
