//! A member whose disk will not do takes the database from another, while writes go on.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::{Duration, Instant};

use interlock_dev::{Link, Rig};
use interlock_member::Transfer;
use interlock_tests::{
    Death, Group, Load, MemberId, State, Stopped, eventually, interlock, run, wait_until,
    with_and_without_a_reboot,
};

/// So slow that a test can count on catching the transfer under way.
pub const CRAWL: &str = "replication.transfer_rate=32kB";
pub const FULL_SPEED: &str = "replication.transfer_rate=200MB";

pub fn set(group: &Group, id: u64, setting: &str) {
    group.dev().set(MemberId(id), &setting.parse().unwrap()).unwrap();
}

pub fn transfer_under_way(group: &Group, id: u64) -> Transfer {
    eventually(|| group.status(id).transfer.filter(|it| it.bytes_done > 0).ok_or("no progress"))
}

fn was_transferred(group: &Group, id: u64) -> bool {
    group.log(id).contains("received")
}

/// By its own log, since the lead may have moved afterwards.
fn led_when_it_gave(group: &Group, donor: u64) -> bool {
    let log = group.log(donor);
    let (before, _) = log.rsplit_once("sending the database to member").expect("it gave nothing");
    let (up_to_leader, _) = before.rsplit_once(" leads in term").expect("it knew of no leader");
    up_to_leader.ends_with(&format!("member {donor}"))
}

fn a_wiped_member_takes_the_database_from_a_follower(die: Death) {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (id serial PRIMARY KEY)");
    let sell = |id| group.session(id).run("INSERT INTO ticket SELECT FROM generate_series(1, 50)");
    group.members().into_iter().for_each(|id| drop(sell(id)));
    let load = Load::start(&group);
    let wiped = group.follower();
    group.wipe(wiped);
    load.wait_for_commits(100);

    group.restart(wiped);
    load.wait_for_commits_on(&[wiped], 20);
    // The donor's sequences came along, and must not repeat what it draws next.
    group.members().into_iter().for_each(|id| drop(sell(id)));
    let has_given = |id: &u64| group.log(wiped).contains(&format!("from member {id} in"));
    let donor = group.others(&[wiped]).into_iter().find(has_given).expect("nobody gave");
    assert!(!led_when_it_gave(&group, donor), "{}", group.log(donor));

    // It counts again: the group needs it once another is gone.
    wait_until("it votes", || !group.status(wiped).suspect);
    die(&group, donor);
    load.wait_for_commits_on(&[wiped], 20);
    group.restart(donor);
    load.finish(&group);
}
with_and_without_a_reboot!(a_wiped_member_takes_the_database_from_a_follower);

fn a_member_replays_the_log_while_that_reaches_back_and_is_transferred_once_not(die: Death) {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    let away = group.follower();
    group.run("CREATE TABLE bulk (filler text)");
    die(&group, away);
    group.run("INSERT INTO bulk VALUES ('a little')");
    group.restart(away);
    group.assert_identical();
    assert!(!was_transferred(&group, away));

    let load = Load::start(&group);
    die(&group, away);
    outrun_the_log(&group, &group.others(&[away]));
    group.restart(away);
    load.wait_for_commits_on(&[away], 20);
    assert!(was_transferred(&group, away));
    load.finish(&group);
}
with_and_without_a_reboot!(
    a_member_replays_the_log_while_that_reaches_back_and_is_transferred_once_not
);

fn a_transfer_outlives_two_donors_and_its_own_crash(die: Death) {
    let group = Group::start(5);
    let load = Load::start(&group);
    let wiped = group.follower();
    group.wipe(wiped);
    set(&group, wiped, CRAWL);
    group.restart(wiped);

    let first = transfer_under_way(&group, wiped);
    assert!(first.bytes_total > first.bytes_done && first.seconds_left.is_some());
    assert_eq!(group.try_session(wiped).err().map(|error| error.code).as_deref(), Some("57P03"));
    let next_donor = |last: MemberId| {
        wait_until("another donates", || transfer_under_way(&group, wiped).donor != last);
        transfer_under_way(&group, wiped).donor
    };
    die(&group, first.donor.0);
    let second = next_donor(first.donor);
    group.restart(first.donor.0);
    group.wait_online(&[first.donor.0]);
    group.pause(second.0);
    next_donor(second);
    group.resume(second.0);

    die(&group, wiped);
    set(&group, wiped, FULL_SPEED);
    group.restart(wiped);
    load.wait_for_commits_on(&[wiped], 20);
    load.finish(&group);
    for id in group.members() {
        let slots = || group.superuser(id).number("SELECT count(*) FROM pg_replication_slots");
        wait_until("no donor keeps WAL for anyone", || slots() == 0);
    }
}
with_and_without_a_reboot!(a_transfer_outlives_two_donors_and_its_own_crash);

fn a_copy_taken_file_by_file_from_a_busy_member_can_be_put_back(die: Death) {
    let group = Group::start(3);
    let load = Load::start(&group);
    let id = group.follower();
    let (data, copy) = (group.data_dir(id), group.dir().join("copy"));
    load.wait_for_commits(100);
    // It may well complain of files that vanish. Without -a it also loses owners and modes.
    run(Command::new("cp").arg("-r").args([&data, &copy]));
    load.wait_for_commits(100);

    die(&group, id);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&copy, &data).unwrap();
    group.restart(id);
    load.wait_for_commits_on(&[id], 20);
    assert!(group.log(id).contains("a copy that was taken without a shutdown"));
    load.finish(&group);
}
with_and_without_a_reboot!(a_copy_taken_file_by_file_from_a_busy_member_can_be_put_back);

/// Cuts the power, and moves the files to another disk. The member cannot know that they are whole.
pub fn move_disk_after_a_crash(group: &Group, id: u64) {
    group.cut_power(id);
    let (data, old) = (group.data_dir(id), group.dir().join("old"));
    fs::rename(&data, &old).unwrap();
    run(Command::new("cp").arg("-a").args([&old, &data])).succeeds();
    fs::remove_dir_all(&old).unwrap();
}

pub fn wait_for_reason(group: &Group, id: u64, words: &str) {
    eventually(|| match group.status(id).reason {
        Some(reason) if reason.contains(words) => Ok(()),
        other => Err(other),
    });
}

#[test]
fn a_group_whose_disks_were_all_moved_after_a_crash_goes_on_when_an_operator_accepts_one() {
    let group = Group::start(3);
    let config = group.dev().config_path(MemberId(2)).display().to_string();
    let accept = || interlock(&["accept-copy", "--config", &config]);
    accept().fails_with("not holding back a copy");
    let load = Load::start(&group);
    load.wait_for_commits(100);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    group.members().into_iter().for_each(|id| move_disk_after_a_crash(&group, id));
    group.members().into_iter().for_each(|id| group.restart(id));

    group.members().into_iter().for_each(|id| wait_for_reason(&group, id, "interlock accept-copy"));
    assert!(group.log(2).contains("interlock accept-copy"));
    accept().succeeds();
    load.wait_for_commits_on(&group.members(), 20);
    assert!(was_transferred(&group, 1) && !was_transferred(&group, 2));
    load.finish(&group);
}

#[test]
fn a_copy_that_an_operator_has_accepted_stays_so_across_a_power_cut() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking AS SELECT 1 id");
    group.assert_identical();
    group.members().into_iter().for_each(|id| group.cut_power(id));
    group.members().into_iter().for_each(|id| move_disk_after_a_crash(&group, id));
    // Nobody can be elected without the third.
    [1, 2].into_iter().for_each(|id| group.restart(id));
    wait_for_reason(&group, 2, "waiting for a donor");
    let config = group.dev().config_path(MemberId(2)).display().to_string();
    let said = interlock(&["accept-copy", "--config", &config]).succeeds();
    assert!(said.contains("acknowledged commits may be lost"));
    let is_in_use = || group.status(2).postgres_pid.is_some();
    wait_until("its PostgreSQL runs", is_in_use);

    [1, 2].into_iter().for_each(|id| group.cut_power(id));
    group.members().into_iter().for_each(|id| group.restart(id));
    group.assert_identical();
    assert_eq!(group.synchronized(3).value("TABLE booking"), "1");
    wait_until("it has forgotten that word", || !is_accepted(&group, 2));
}

#[test]
fn an_accepted_copy_stays_so_when_the_last_member_with_a_witness_reboots() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking AS SELECT 1 id");
    group.assert_identical();
    wait_until("member 3 is trusted", || !group.status(3).suspect);
    group.kill(3);
    [1, 2].into_iter().for_each(|id| move_disk_after_a_crash(&group, id));
    let (database, old) = (group.data_dir(3).join("pg"), group.dir().join("old"));
    wait_until("its PostgreSQL has ended", || interlock_tests::processes_in(&database) == 0);
    fs::rename(&database, &old).unwrap();
    run(Command::new("cp").arg("-a").args([&old, &database])).succeeds();
    group.members().into_iter().for_each(|id| group.restart(id));
    wait_for_reason(&group, 1, "member 3 has no working database");
    wait_for_reason(&group, 3, "member 1 has no working database");
    group.cut_power(3);
    group.operate(1, &["accept-copy"]).succeeds();

    group.restart(3);
    group.assert_identical();
    assert_eq!(group.synchronized(3).value("TABLE booking"), "1");
}

fn is_accepted(group: &Group, id: u64) -> bool {
    group.data_dir(id).join("log/incomplete").metadata().is_ok_and(|it| it.len() > 0)
}

#[test]
fn an_accepted_copy_whose_log_is_then_damaged_says_that_data_is_missing() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking AS SELECT 1 id");
    group.assert_identical();
    group.members().into_iter().for_each(|id| group.cut_power(id));
    move_disk_after_a_crash(&group, 2);
    group.restart(2);
    wait_for_reason(&group, 2, "waiting for a donor");
    group.operate(2, &["accept-copy"]).succeeds();
    wait_until("its PostgreSQL runs", || group.status(2).postgres_pid.is_some());

    group.cut_power(2);
    let log = group.data_dir(2).join("log");
    let segments = fs::read_dir(&log).unwrap().map(|it| it.unwrap().path());
    let last = segments.filter(|it| it.extension().is_some_and(|it| it == "log")).max().unwrap();
    let last = fs::File::options().write(true).open(last).unwrap();
    last.write_all_at(b"damage", 20).unwrap();
    // The second start finds no more damage, and must not go back to the operator's word.
    group.restart(1);
    for _ in 0..2 {
        group.restart(2);
        wait_for_reason(&group, 1, "data is missing on 2");
        group.cut_power(2);
    }
    [2, 3].into_iter().for_each(|id| group.restart(id));
    group.assert_identical();
    assert_eq!(group.synchronized(2).value("TABLE booking"), "1");
}

#[test]
fn a_copy_of_an_accepted_copy_is_not_accepted() {
    let group = Group::start(3);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    move_disk_after_a_crash(&group, 2);
    group.restart(2);
    wait_for_reason(&group, 2, "waiting for a donor");
    group.operate(2, &["accept-copy"]).succeeds();
    assert!(is_accepted(&group, 2));

    move_disk_after_a_crash(&group, 2);
    group.restart(2);
    wait_for_reason(&group, 2, "waiting for a donor");
    assert!(!is_accepted(&group, 2));
}

#[test]
fn a_copy_that_may_be_torn_is_neither_used_nor_counted_while_no_other_member_can_give() {
    let group = Group::start(3);
    let id = group.follower();
    move_disk_after_a_crash(&group, id);
    let others = group.others(&[id]);
    let postmaster = |&other: &u64| i64::from(group.status(other).postgres_pid.unwrap());
    let hung = Stopped::new(others.iter().map(postmaster));
    others.iter().for_each(|&other| group.wait_for_state(other, State::Stopped));
    group.restart(id);

    wait_for_reason(&group, id, "has no working database");
    // It used to be cleared at once, and to go on with its copy after three seconds.
    let since = Instant::now();
    wait_until("it has had time to give up", || {
        let status = group.status(id);
        let is_waiting = status.suspect && status.state == State::Transferring;
        assert!(is_waiting || was_transferred(&group, id), "{}", group.log(id));
        since.elapsed() > Duration::from_secs(3)
    });
    drop(hung);
    group.wait_online(&group.members());
    assert!(was_transferred(&group, id));
}

/// Writes until the logs of `members` begin after what is now the end of the log.
pub fn outrun_the_log(group: &Group, members: &[u64]) {
    let passed = group.status(members[0]).log.last;
    let session = group.session(members[0]);
    wait_until("the logs are trimmed", || {
        session
            .run("INSERT INTO bulk SELECT repeat(md5(n::text), 30) FROM generate_series(1, 500) n");
        members.iter().all(|&id| group.status(id).log.base > passed)
    });
}

#[test]
fn a_member_keeps_its_database_if_a_followers_log_reaches_back_though_the_leaders_does_not() {
    let group = Group::start(3);
    group.run("CREATE TABLE bulk (filler text)");
    group.stop(1);
    set(&group, 1, "replication.log_retention=1MB");
    group.restart(1);
    group.assert_identical();
    group.stop(3);
    outrun_the_log(&group, &[1]);
    wait_until("member 1 leads", || group.operate(1, &["member", "lead", "1"]).code == Some(0));

    group.restart(3);
    group.assert_identical();
    assert!(!was_transferred(&group, 3));
}

#[test]
fn a_member_that_is_behind_the_log_and_has_the_last_database_says_how_to_go_on_from_it() {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run("CREATE TABLE bulk (filler text)");
    group.assert_identical();
    group.stop(3);
    outrun_the_log(&group, &[1, 2]);
    let postmasters = [1, 2].map(|id| i64::from(group.status(id).postgres_pid.unwrap()));
    let hung = Stopped::new(postmasters);
    [1, 2].into_iter().for_each(|id| group.wait_for_state(id, State::Stopped));
    group.restart(3);
    wait_for_reason(&group, 3, "run `interlock recover` with it as the only survivor");

    // It would begin to fetch the database of a donor that woke first.
    group.kill(3);
    drop(hung);
    [1, 2].into_iter().for_each(|id| group.kill(id));
    group.operate(3, &["recover", "--survivors", "3", "--accept-loss"]).succeeds();
    group.restart(3);
    group.wait_online(&[3]);
}

#[test]
fn a_majority_resumes_although_one_of_it_is_behind_the_log() {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run("CREATE TABLE bulk (filler text)");
    group.stop(3);
    outrun_the_log(&group, &[1, 2]);
    group.kill(2);
    group.wait_for_state(1, State::Minority);
    set(&group, 3, CRAWL);
    group.restart(3);

    // Its log is soon whole, but member 1 would hold the only copy of the data.
    transfer_under_way(&group, 3);
    wait_for_reason(&group, 1, "a majority with a database");
    wait_until("it has the log", || group.status(3).log.last == group.status(1).log.last);
    assert!(group.status(1).log.readable < group.status(1).log.last);
    group.kill(3);
    set(&group, 3, FULL_SPEED);
    group.restart(3);
    group.wait_online(&[1, 3]);
    eventually(|| group.session(3).try_run("INSERT INTO bulk VALUES ('sold')"));
    group.assert_identical_on(&[1, 3]);
}

#[test]
fn a_member_rejoins_although_all_that_it_knew_have_been_replaced() {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run("CREATE TABLE bulk (filler text)");
    group.stop(3);
    outrun_the_log(&group, &[1, 2]);
    let replace = |old| {
        let new = group.dev().add_member().unwrap();
        group.wait_online(&[new.0]);
        wait_until("it votes", || group.status(new.0).voters.contains(&new));
        group.dev().remove_member(MemberId(old)).unwrap();
        new.0
    };
    outrun_the_log(&group, &[1, 2].map(replace));
    group.restart(3);
    group.assert_identical();
}

/// The follower is online, but cannot take a checkpoint.
#[test]
fn a_donor_that_makes_no_offer_is_left_for_another() {
    let group = Group::start(3);
    let (leader, wiped) = (group.leader(), group.follower());
    let follower = group.others(&[leader, wiped])[0];
    group.run("CREATE TABLE ticket (id int)");
    group.wipe(wiped);
    let _stuck = Stopped::appliers(&group, &[follower]);
    group.session(leader).run("INSERT INTO ticket VALUES (1)");
    group.restart(wiped);
    group.wait_online(&[wiped]);
    assert!(group.log(wiped).contains(&format!("from member {leader} in")));
}

fn damaged_files_are_healed_from_another_member(die: Death) {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    let load = Load::start(&group);
    let id = group.follower();
    let data = group.data_dir(id);
    let flip_a_byte = |path: std::path::PathBuf, at: usize| {
        let mut bytes = fs::read(&path).unwrap();
        bytes[at] ^= 0xff;
        fs::write(path, bytes).unwrap();
    };
    let oldest_segment = || {
        let files = fs::read_dir(data.join("log")).unwrap().map(|entry| entry.unwrap().path());
        files.filter(|path| fs::metadata(path).unwrap().len() > 4096).min().unwrap()
    };
    let injuries: [(&str, &dyn Fn()); 4] = [
        ("is corrupt; what follows", &|| flip_a_byte(oldest_segment(), 2000)),
        ("control file", &|| flip_a_byte(data.join("pg/global/pg_control"), 40)),
        ("checkpoint is corrupt", &|| flip_a_byte(data.join("certifier/checkpoint"), 12)),
        ("pg_wal", &|| fs::remove_dir_all(data.join("pg/pg_wal")).unwrap()),
    ];
    for (message, injure) in injuries {
        load.wait_for_commits_on(&[id], 100);
        die(&group, id);
        injure();
        group.restart(id);
        group.wait_for_state(id, State::Online);
        assert!(group.log(id).contains(message), "{message:?} is not in its log");
    }
    load.finish(&group);
}
with_and_without_a_reboot!(damaged_files_are_healed_from_another_member);

/// It has the log long before the database, but is no copy of what came before that log.
fn a_wiped_member_counts_for_nothing_until_it_has_the_database(die: Death) {
    let group = Group::start(3);
    let load = Load::start(&group);
    let wiped = group.follower();
    group.wipe(wiped);
    set(&group, wiped, CRAWL);
    group.restart(wiped);
    transfer_under_way(&group, wiped);
    for _ in 0..3 {
        load.wait_for_commits(20);
        let end = group.status(group.leader()).log.last;
        wait_until("it has the log", || group.status(wiped).log.last >= end);
    }
    assert!(group.status(wiped).suspect);

    die(&group, wiped);
    set(&group, wiped, FULL_SPEED);
    group.restart(wiped);
    wait_until("it votes", || !group.status(wiped).suspect);
    load.finish(&group);
}
with_and_without_a_reboot!(a_wiped_member_counts_for_nothing_until_it_has_the_database);

/// Makes a table of 12 MB that nothing writes to afterwards, and returns its file on member `id`.
fn archive(group: &Group, name: &str, id: u64) -> String {
    group.run(&format!(
        "CREATE TABLE {name} (id int PRIMARY KEY, filler text) WITH (autovacuum_enabled = off)"
    ));
    group.run(&format!(
        "INSERT INTO {name} SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 12000) n"
    ));
    for member in group.members() {
        group.synchronized(member).run(&format!("SELECT count(filler) FROM {name}"));
        group.superuser(member).run("CHECKPOINT");
    }
    group.session(id).value(&format!("SELECT pg_relation_filepath('{name}')"))
}

/// The megabytes of files that had to be sent in the attempt that succeeded.
fn megabytes_sent(group: &Group, id: u64) -> f64 {
    let log = group.log(id);
    let size = log.rsplit_once("of which ").unwrap().1.split_once(" had to be sent").unwrap().0;
    size.strip_suffix(" MB").map_or(0.0, |megabytes| megabytes.parse().unwrap())
}

fn overwrite_a_page(path: std::path::PathBuf) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0x55; 100], 3 * 8192 + 4000).unwrap();
}

#[test]
fn a_transfer_resumes_after_either_side_restarts_and_misses_no_change_on_either() {
    let group = Group::start(5);
    let wiped = group.follower();
    let names = ["a", "b", "c", "d"];
    names.iter().for_each(|name| drop(archive(&group, name, wiped)));
    let load = Load::start(&group);
    group.wipe(wiped);
    set(&group, wiped, "replication.transfer_rate=4MB");
    group.restart(wiped);
    let donor = transfer_under_way(&group, wiped).donor;
    wait_until("it has got somewhere", || transfer_under_way(&group, wiped).bytes_done > 12 << 20);
    group.cut_power(wiped);
    group.restart(wiped);
    assert_eq!(transfer_under_way(&group, wiped).donor, donor);

    let path =
        |name| group.session(donor.0).value(&format!("SELECT pg_relation_filepath('{name}')"));
    let (tables, incoming) =
        (names.map(|it| (it, path(it))), group.data_dir(wiped).join("incoming"));
    let finished = eventually(|| {
        let progress = fs::read_to_string(incoming.join("transfer.json")).unwrap();
        let finished = tables.iter().filter(|(_, path)| progress.contains(&format!("\"{path}\"")));
        Some(finished.collect::<Vec<_>>()).filter(|it| it.len() >= 2).ok_or(progress)
    });
    group.kill(donor.0);
    group.kill(wiped);
    group.restart(donor.0);
    group.wait_online(&[donor.0]);
    // Two files that would be skipped change, and neither change is in the next attempt's WAL.
    let update = format!("UPDATE {} SET filler = 'new' WHERE id = 7", finished[0].0);
    group.session(donor.0).run(&update);
    overwrite_a_page(incoming.join(&finished[1].1));
    set(&group, wiped, FULL_SPEED);
    group.restart(wiped);

    load.wait_for_commits_on(&[wiped], 20);
    assert!(group.log(wiped).contains(&format!("from member {donor} in")));
    // The whole is 78 MB, of which the tables are 55.
    assert!(megabytes_sent(&group, wiped) < 55.0, "{}", group.log(wiped));
    load.finish(&group);
}

#[test]
fn a_member_that_has_most_pages_is_sent_only_the_others() {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run("CREATE TABLE bulk (filler text)");
    let id = group.follower();
    archive(&group, "archive", id);
    // All members' files then descend from those of one, as when a group adopts a database.
    for copied in group.others(&[group.leader()]) {
        group.wipe(copied);
        group.restart(copied);
        group.wait_online(&[copied]);
        assert!(megabytes_sent(&group, copied) > 12.0);
    }
    group.stop(id);
    let others = group.others(&[id]);
    outrun_the_log(&group, &others);
    group.session(others[0]).run("TRUNCATE bulk");
    group.restart(id);
    group.assert_identical();
    assert!(megabytes_sent(&group, id) < 6.0, "{}", group.log(id));
}

#[test]
fn a_slow_donor_is_left_for_a_faster_one() {
    let group = Group::start_rigged(3, &[Rig::Links]);
    let (leader, wiped) = (group.leader(), group.follower());
    let slow = group.others(&[leader, wiped])[0];
    group.wipe(wiped);
    let link = Link { bytes_per_s: Some(100_000), ..Link::default() };
    group.dev().set_link(MemberId(slow), link).unwrap();
    group.restart(wiped);
    group.wait_online(&[wiped]);
    assert!(group.log(wiped).contains(&format!("from member {leader} in")));
}

#[test]
fn a_page_that_fails_its_checksum_is_not_passed_on() {
    let group = Group::start(3);
    let (leader, wiped) = (group.leader(), group.follower());
    let damaged = group.others(&[leader, wiped])[0];
    overwrite_a_page(group.data_dir(damaged).join("pg").join(archive(&group, "archive", damaged)));
    group.wipe(wiped);
    group.restart(wiped);
    group.assert_identical_on(&[leader, wiped]);
    assert!(group.log(wiped).contains("fails its checksum"), "{}", group.log(wiped));
}

/// It takes two round trips to open a stream, and one to be answered.
#[test]
fn a_member_behind_a_link_of_seconds_finds_a_donor() {
    let group = Group::start_rigged(3, &[Rig::Links]);
    let delay = |delay_ms| group.dev().set_link(MemberId(3), Link { delay_ms, ..Link::default() });
    group.wipe(3);
    delay(1700).unwrap();
    group.restart(3);
    wait_until("it has an offer", || group.log(3).contains("receiving the database"));
    delay(0).unwrap();
    group.assert_identical();
}

#[test]
fn a_member_whose_settings_misspell_the_database_keeps_it() {
    let group = Group::start(3);
    group.stop(3);
    set(&group, 3, "database=Interlock");
    group.restart(3);
    wait_for_reason(&group, 3, "\"Interlock\" does not exist");
    wait_until("it has tried often", || group.status(3).failures >= 6);
    assert!(!group.log(3).contains("transferring"), "{}", group.log(3));
}

/// It would hand over again at once.
#[test]
fn a_member_that_lags_is_not_asked_to_lead_for_its_longer_log() {
    let group = Group::start_with(5, &["replication.log_retention=1MB"]);
    group.run("CREATE TABLE bulk (filler text)");
    group.stop(4);
    set(&group, 4, "replication.log_retention=1GB");
    group.restart(4);
    group.assert_identical();
    group.stop(5);
    group.slow(4, 1);
    let session = group.session(1);
    wait_until("it is minutes behind", || {
        (0..50).for_each(|_| drop(session.try_run("INSERT INTO bulk VALUES ('')")));
        let status = group.status(4);
        status.state == State::Lagging && status.lag > 300
    });
    outrun_the_log(&group, &[1, 2, 3]);
    group.restart(5);
    wait_until("it has chosen", || group.log(5).contains("to lead") || was_transferred(&group, 5));
    assert!(!group.log(5).contains("asking member 4 to lead"));
}
