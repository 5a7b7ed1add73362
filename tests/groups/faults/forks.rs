//! A member serves only if its database goes with its log, and its log with the group's.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use interlock_tests::{Group, MemberId, copy, eventually, find_in_files, wait_until};

const NOT_IN_THE_LOG: &str = "that the group's log does not";
const MAY_HAVE_BEEN_JOINED: &str = "may date from before they joined";

fn sell(group: &Group, id: u64, seats: std::ops::Range<u32>, buyer: &str) {
    let session = group.synchronized(id);
    for seat in seats {
        session.run(&format!("INSERT INTO booking VALUES ({seat}, '{buyer} in seat {seat}.')"));
    }
    group.superuser(id).run("CHECKPOINT");
}

fn railway(members: u64, settings: &[&str]) -> Group {
    let group = Group::start_with(members, settings);
    group.run("CREATE TABLE booking (seat int PRIMARY KEY, buyer text)");
    group.assert_identical();
    group
}

fn bookings(group: &Group, id: u64) -> i64 {
    group.synchronized(id).number("SELECT count(*) FROM booking")
}

fn cut_log_short(group: &Group, id: u64, text: &str) {
    let (file, at) = find_in_files(&group.data_dir(id).join("log"), text);
    file.set_len(at).unwrap();
}

fn vouch_once_asked(group: &Group, id: u64, words: &str) {
    assert!(!group.is_online_before_saying(id, words), "it did not wait for an operator");
    group.operate(id, &["vouch"]).succeeds();
}

#[test]
fn a_survivor_whose_database_is_ahead_of_its_log_does_not_serve() {
    let group = railway(3, &[]);
    sell(&group, 1, 0..50, "Ann");
    group.members().into_iter().for_each(|id| group.cut_power(id));
    cut_log_short(&group, 1, "Ann in seat 10.");
    group.operate(1, &["recover", "--survivors", "1", "--accept-loss"]).succeeds();
    group.restart(1);
    assert!(!group.is_online_before_saying(1, NOT_IN_THE_LOG));
}

/// The files `taken` come from a history in which Ann bought, and the log from one in which Bob did.
fn another_history_is_put_beside_the_log(taken: &[&str], bobs_seats: u32) {
    let group = railway(1, &["replication.log_retention=8MB"]);
    let (data, other) = (group.data_dir(1), group.dir().join("other"));
    let before = group.leave_disk_behind(1);
    group.restart(1);
    if !group.is_online_before_saying(1, "vouch") {
        group.operate(1, &["vouch"]).succeeds();
    }
    sell(&group, 1, 0..10, "Ann");
    group.session(1).run("UPDATE booking SET buyer = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 8000) n)");
    wait_until("it has a checkpoint", || data.join("certifier/checkpoint").exists());
    group.stop(1);
    copy(&data, &other);
    group.go_back_to(&before);
    group.restart(1);
    sell(&group, 1, 0..bobs_seats, "Bob");
    group.stop(1);

    fs::remove_dir_all(data.join("pg")).unwrap();
    taken.iter().for_each(|name| copy(&other.join(name), &data.join(name)));
    group.restart(1);
    vouch_once_asked(&group, 1, "vouch");
    assert!(!group.is_online_before_saying(1, NOT_IN_THE_LOG));
}

/// The log is the longer here, so positions alone show nothing.
#[test]
fn a_database_from_another_history_does_not_pass_for_an_earlier_state_of_this_one() {
    another_history_is_put_beside_the_log(&["pg", "member.toml"], 100);
}

#[test]
fn a_checkpoint_from_another_history_is_noticed_wherever_the_log_ends() {
    for bobs_seats in [1, 100] {
        another_history_is_put_beside_the_log(&["pg", "member.toml", "certifier"], bobs_seats);
    }
}

/// Ann's sales are on members 1 and 2, until member 1 loses the end of its log. Returns the name of the last.
fn lose_sales_on_one_member(group: &Group) -> String {
    group.cut_power(3);
    wait_until("the others go on", || {
        [1, 2].iter().all(|&id| group.status(id).leader_id.is_some_and(|it| it != MemberId(3)))
    });
    sell(group, 1, 0..50, "Ann");
    let session = group.session(1);
    let name = session
        .value("BEGIN; INSERT INTO booking VALUES (50, 'Ann'); SELECT interlock.transaction_id()");
    session.run("COMMIT");
    [1, 2].into_iter().for_each(|id| group.cut_power(id));
    cut_log_short(group, 1, "Ann in seat 10.");
    [1, 3].into_iter().for_each(|id| group.restart(id));
    name
}

#[test]
fn a_log_that_has_lost_its_end_does_not_pass_for_current() {
    let group = railway(3, &["replication.disk_never_rolled_back=true"]);
    lose_sales_on_one_member(&group);
    assert!(!group.is_online_before_saying(3, "data is missing on 1"));
    group.restart(2);
    group.assert_identical();
    assert_eq!(bookings(&group, 3), 51);
}

#[test]
fn damage_to_the_last_write_of_a_sole_voter_does_not_pass_for_a_torn_write() {
    let group = railway(1, &[]);
    sell(&group, 1, 0..1, "Ann");
    group.cut_power(1);
    cut_log_short(&group, 1, "Ann in seat 0.");
    group.restart(1);
    assert!(!group.is_online_before_saying(1, "vouch"));
}

/// The member that returns has the longest log, and shows that to the others before they have a leader.
#[test]
fn a_member_with_commits_that_were_given_up_does_not_keep_the_others_from_standing() {
    let group = railway(3, &[]);
    lose_sales_on_one_member(&group);
    vouch_once_asked(&group, 1, "data is missing on 1");
    group.wait_online(&[1, 3]);
    sell(&group, 1, 45..46, "Bob");
    [1, 3].into_iter().for_each(|id| group.cut_power(id));
    [2, 1].into_iter().for_each(|id| group.restart(id));
    assert!(!group.is_online_before_saying(1, "all members (no word from 3)"));
    group.partition(&[1]);
    group.restart(3);
    assert!(!group.is_online_before_saying(3, "all members (no word from 1)"));
    group.heal();
    group.assert_identical();
    assert_eq!(bookings(&group, 2), 10 + 1);
}

#[test]
fn members_end_identical_after_an_operator_has_vouched_for_a_log_that_lost_commits() {
    let group = railway(3, &[]);
    let lost = lose_sales_on_one_member(&group);
    vouch_once_asked(&group, 1, "data is missing on 1");
    group.wait_online(&[1, 3]);
    sell(&group, 1, 45..100, "Bob");
    let outcome = format!("SELECT interlock.outcome('{lost}')");
    assert_eq!(eventually(|| group.session(3).try_run(&outcome)), ["unknown"]);

    group.restart(2);
    group.assert_identical();
    assert_eq!(bookings(&group, 2), 10 + 55);
}

#[test]
fn a_member_that_is_added_anew_with_its_old_log_starts_anew() {
    let group = railway(3, &[]);
    group.admin(1).hand_over(Some(MemberId(1))).unwrap();
    group.kill(1);
    wait_until("the others go on", || {
        [2, 3].iter().all(|&id| group.status(id).leader_id.is_some_and(|it| it != MemberId(1)))
    });
    sell(&group, 2, 0..20, "Ann");
    [2, 3].into_iter().for_each(|id| group.cut_power(id));
    group.operate(1, &["recover", "--survivors", "1", "--accept-loss"]).succeeds();
    group.restart(1);
    sell(&group, 1, 0..50, "Bob");

    let address = group.dev().config(MemberId(2)).unwrap().peers.address();
    group.admin(1).add_member(MemberId(2), &address).unwrap();
    group.restart(2);
    group.assert_identical_on(&[1, 2]);
    assert_eq!(bookings(&group, 2), 50);
}

/// Member 1 survives alone, and the others are added anew. `meanwhile` runs while its order is pending.
fn recovered_and_grown_again(meanwhile: impl FnOnce(&Group)) -> Group {
    let group = railway(3, &[]);
    [2, 3].into_iter().for_each(|id| group.cut_power(id));
    group.stop(1);
    group.operate(1, &["recover", "--survivors", "1", "--accept-loss"]).succeeds();
    meanwhile(&group);
    group.restart(1);
    group.wait_online(&[1]);
    for id in [2, 3] {
        let address = group.dev().config(MemberId(id)).unwrap().peers.address();
        eventually(|| group.admin(1).add_member(MemberId(id), &address));
        group.restart(id);
        wait_until("it votes", || group.status(1).voters.contains(&MemberId(id)));
    }
    sell(&group, 2, 0..10, "Ann");
    group.assert_identical();
    group
}

fn assert_does_not_go_on_alone(group: &Group) {
    group.partition(&[1]);
    group.restart(1);
    wait_until("it has read its log", || !group.status(1).voters.is_empty());
    assert_eq!(group.status(1).voters.len(), 3);
    sell(group, 2, 10..20, "Bob");
    group.heal();
    group.assert_identical();
    assert_eq!(bookings(group, 1), 20);
}

/// A survivor that crashes while it catches up keeps its order so.
#[test]
fn an_order_for_a_forced_recovery_that_outlasts_it_does_not_split_the_group() {
    let files = |group: &Group| (group.data_dir(1).join("log"), group.dir().join("order"));
    let group = recovered_and_grown_again(|group| {
        let (log, aside) = files(group);
        fs::copy(log.join("survivors"), aside).unwrap();
    });
    group.stop(1);
    let (log, aside) = files(&group);
    fs::copy(aside, log.join("survivors")).unwrap();
    let order = fs::metadata(log.join("survivors")).unwrap();
    let stamp = interlock_writeset::codec::encode(&(order.ctime(), order.ctime_nsec()));
    fs::write(log.join("survivors.stamp"), stamp).unwrap();
    assert_does_not_go_on_alone(&group);
}

#[test]
fn an_order_for_a_forced_recovery_that_comes_back_with_a_copy_does_not_split_the_group() {
    let group = recovered_and_grown_again(|it| copy(&it.data_dir(1), &it.dir().join("copy")));
    group.stop(1);
    fs::remove_dir_all(group.data_dir(1)).unwrap();
    copy(&group.dir().join("copy"), &group.data_dir(1));
    assert_does_not_go_on_alone(&group);
}

/// The operator recovers a copy of the directory, and keeps the original with its order.
fn the_original_of_a_recovered_directory_comes_back(is_much_later: bool) {
    let paths = |group: &Group| (group.data_dir(1), group.dir().join("original"));
    let group = recovered_and_grown_again(|group| {
        let (data, original) = paths(group);
        fs::rename(&data, &original).unwrap();
        copy(&original, &data);
        group.operate(1, &["recover", "--survivors", "1", "--accept-loss"]).succeeds();
    });
    let (data, original) = paths(&group);
    if is_much_later {
        group.cut_power(1);
        let stamp = fs::File::open(original.join("log/survivors.stamp"));
        stamp.unwrap().set_modified(SystemTime::now() - Duration::from_secs(7200)).unwrap();
    } else {
        group.stop(1);
    }
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&original, &data).unwrap();
    assert_does_not_go_on_alone(&group);
}

#[test]
fn an_order_for_a_forced_recovery_ends_when_its_member_has_run_on_another_directory() {
    the_original_of_a_recovered_directory_comes_back(false);
}

#[test]
fn an_order_for_a_forced_recovery_ends_after_an_hour() {
    the_original_of_a_recovered_directory_comes_back(true);
}

#[test]
fn a_member_that_missed_a_removal_does_not_add_that_id_again() {
    let group = Group::start(3);
    let stale = group.follower();
    let (leader, newcomer) = (group.leader(), MemberId(5));
    group.partition(&[stale]);
    eventually(|| group.admin(leader).add_member(newcomer, "127.0.0.1:1"));
    eventually(|| group.admin(leader).remove_member(newcomer));
    let admin = group.admin(stale);
    std::thread::scope(|scope| {
        let adding = scope.spawn(|| admin.add_member(newcomer, "127.0.0.1:2"));
        wait_until("it has been asked", || group.log(stale).contains("127.0.0.1:2"));
        group.heal();
        assert!(adding.join().unwrap().is_err());
    });
    assert!(!group.status(leader).addresses.contains_key(&newcomer));
}

fn a_founders_old_disk_waits_for_the_others(is_snapshot: bool) {
    let group = railway(1, &[]);
    let (old, files) = (group.leave_disk_behind(1), group.dir().join("files"));
    copy(&group.data_dir(1), &files);
    group.restart(1);
    if !group.is_online_before_saying(1, "vouch") {
        group.operate(1, &["vouch"]).succeeds();
    }
    for id in [2, 3] {
        group.wait_online(&group.members());
        group.dev().add_member().unwrap();
        wait_until("it votes", || group.status(id).voters.contains(&MemberId(id)));
    }
    sell(&group, 2, 0..5, "Ann");

    group.partition(&[1]);
    if is_snapshot {
        group.go_back_to(&old);
    } else {
        group.wipe(1);
        copy(&files, &group.data_dir(1));
    }
    group.restart(1);
    assert!(!group.is_online_before_saying(1, MAY_HAVE_BEEN_JOINED));
    group.heal();
    group.assert_identical();
    assert_eq!(bookings(&group, 1), 5);
}

#[test]
fn a_copy_of_the_founders_disk_from_when_it_was_alone_waits_for_the_others() {
    a_founders_old_disk_waits_for_the_others(false);
}

#[test]
fn a_snapshot_of_the_founders_disk_from_when_it_was_alone_waits_for_the_others() {
    a_founders_old_disk_waits_for_the_others(true);
}

#[test]
fn two_copies_from_when_the_group_had_two_members_wait_for_the_others() {
    let group = railway(2, &[]);
    let files = |id| group.dir().join(format!("files-{id}"));
    [1, 2].into_iter().for_each(|id| group.stop(id));
    [1, 2].into_iter().for_each(|id| copy(&group.data_dir(id), &files(id)));
    [1, 2].into_iter().for_each(|id| group.restart(id));
    for id in [3, 4, 5] {
        group.wait_online(&group.members());
        group.dev().add_member().unwrap();
        wait_until("it votes", || group.status(id).voters.contains(&MemberId(id)));
    }
    sell(&group, 3, 0..5, "Ann");

    group.partition(&[1, 2]);
    [1, 2].into_iter().for_each(|id| group.wipe(id));
    [1, 2].into_iter().for_each(|id| copy(&files(id), &group.data_dir(id)));
    [1, 2].into_iter().for_each(|id| group.restart(id));
    assert!(!group.is_online_before_saying(1, MAY_HAVE_BEEN_JOINED));
    group.heal();
    group.assert_identical();
    assert_eq!(bookings(&group, 1), 5);
}

#[test]
fn a_group_of_two_that_is_moved_by_copying_resumes_after_one_vouch() {
    let group = railway(2, &[]);
    [1, 2].into_iter().for_each(|id| drop(group.leave_disk_behind(id)));
    [1, 2].into_iter().for_each(|id| group.restart(id));
    vouch_once_asked(&group, 1, MAY_HAVE_BEEN_JOINED);
    sell(&group, 2, 0..1, "Ann");
}

/// The group has not grown to seven, which would only make the test heavy: nothing here can tell.
#[test]
fn three_copies_from_before_another_joined_wait_for_an_operator() {
    let group = railway(3, &[]);
    let files = |id| group.dir().join(format!("files-{id}"));
    let first = [1, 2, 3];
    first.into_iter().for_each(|id| group.stop(id));
    first.into_iter().for_each(|id| copy(&group.data_dir(id), &files(id)));
    first.into_iter().for_each(|id| group.restart(id));
    group.wait_online(&first);
    group.dev().add_member().unwrap();
    wait_until("it votes", || group.status(4).voters.contains(&MemberId(4)));
    sell(&group, 4, 0..5, "Ann");

    group.kill(4);
    first.into_iter().for_each(|id| group.wipe(id));
    first.into_iter().for_each(|id| copy(&files(id), &group.data_dir(id)));
    first.into_iter().for_each(|id| group.restart(id));
    assert!(first.into_iter().all(|id| !group.is_online_before_saying(id, MAY_HAVE_BEEN_JOINED)));
}

#[test]
fn a_group_of_three_that_is_moved_by_copying_within_its_machines_resumes_by_itself() {
    let group = railway(3, &[]);
    sell(&group, 1, 0..1, "Ann");
    [1, 2, 3].into_iter().for_each(|id| drop(group.leave_disk_behind(id)));
    [1, 2, 3].into_iter().for_each(|id| group.restart(id));
    group.assert_identical();
    assert_eq!(bookings(&group, 2), 1);
}

/// As on another machine, which has no witness of it.
fn move_away(group: &Group, id: u64) {
    drop(group.leave_disk_behind(id));
    group.cut_power(id);
}

#[test]
fn a_group_of_three_that_is_moved_by_copying_resumes_after_one_vouch() {
    let group = railway(3, &[]);
    sell(&group, 1, 0..1, "Ann");
    [1, 2, 3].into_iter().for_each(|id| move_away(&group, id));
    [1, 2, 3].into_iter().for_each(|id| group.restart(id));
    vouch_once_asked(&group, 1, MAY_HAVE_BEEN_JOINED);
    group.assert_identical();
    assert_eq!(bookings(&group, 2), 1);
}

#[test]
fn two_copies_and_an_empty_disk_ask_for_a_vouch_and_resume() {
    let group = railway(3, &[]);
    sell(&group, 1, 0..1, "Ann");
    [1, 2].into_iter().for_each(|id| move_away(&group, id));
    group.wipe(3);
    [1, 2, 3].into_iter().for_each(|id| group.restart(id));
    vouch_once_asked(&group, 1, MAY_HAVE_BEEN_JOINED);
    group.assert_identical();
    assert_eq!(bookings(&group, 3), 1);
}

/// The old machine has stayed up, so the disk that was left there matches its witness.
#[test]
fn a_disk_that_stayed_behind_when_its_member_moved_does_not_vote() {
    let group = railway(3, &[]);
    wait_until("all count", || (1..=3).all(|id| !group.status(id).suspect));
    let left = group.leave_disk_behind(2);
    group.restart(2);
    group.wait_online(&[1, 2, 3]);
    wait_until("it counts again", || !group.status(2).suspect);
    // Member 3 hears of the move from both others, and must remember it through a restart.
    group.stop(3);
    group.restart(3);
    group.wait_online(&[1, 2, 3]);
    group.stop(3);
    sell(&group, 1, 0..1, "Ann");
    group.kill(1);
    group.go_back_with_memory_to(&left);
    [2, 3].into_iter().for_each(|id| group.restart(id));
    assert!(!group.is_online_before_saying(3, "data is missing on 2"));
    group.restart(1);
    group.assert_identical();
    assert_eq!(bookings(&group, 2), 1);
}

/// Member 2 does not start anew between the moment that is saved and the sale that it forgets.
#[test]
fn a_machine_that_goes_back_with_its_memory_does_not_vote_with_one_that_saw_it_run_on() {
    let group = railway(3, &[]);
    group.run("CREATE TABLE visit (n int)");
    let file = |id| group.data_dir(id).join("generations");
    let generation_in = |bytes: &[u8]| {
        interlock_writeset::codec::decode::<BTreeMap<MemberId, u64>>(bytes)
            .unwrap()
            .remove(&MemberId(2))
    };
    wait_until("all count", || (1..=3).all(|id| !group.status(id).suspect));
    let left = group.leave_disk_behind(2);
    group.restart(2);
    group.wait_online(&[1, 2, 3]);
    wait_until("it counts again", || !group.status(2).suspect);
    // The copy has begun a generation, which a machine that is saved would have too.
    let saved = fs::read(file(2)).unwrap();
    wait_until("member 3 has seen it run on", || {
        group.run("INSERT INTO visit VALUES (1)");
        generation_in(&fs::read(file(3)).unwrap()) > generation_in(&saved)
    });
    group.stop(3);
    sell(&group, 1, 0..1, "Ann");
    group.kill(1);
    group.go_back_with_memory_to(&left);
    fs::write(file(2), saved).unwrap();
    [2, 3].into_iter().for_each(|id| group.restart(id));
    assert!(!group.is_online_before_saying(3, "data is missing on 2"));
    group.restart(1);
    group.assert_identical();
    assert_eq!(bookings(&group, 2), 1);
}

#[test]
fn vouch_fails_where_only_a_forced_recovery_helps() {
    let group = railway(3, &[]);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    [2, 3].into_iter().for_each(|id| group.wipe(id));
    group.members().into_iter().for_each(|id| group.restart(id));
    assert!(!group.is_online_before_saying(1, "interlock recover"));
    for id in [2, 1] {
        wait_until("its log is open", || group.status(id).suspect);
        group.operate(id, &["vouch"]).fails_with("interlock recover");
    }
}

/// The leader must pass on that member 3 knows of the move.
#[test]
fn a_disk_that_stayed_behind_does_not_vote_though_a_link_was_down_during_the_move() {
    let group = railway(3, &[]);
    wait_until("they count", || !group.status(2).suspect && !group.status(3).suspect);
    let left = group.leave_disk_behind(2);
    wait_until("member 1 leads", || group.operate(1, &["member", "lead", "1"]).code == Some(0));
    group.dev().cut(&[(MemberId(2), MemberId(3))]).unwrap();
    group.restart(2);
    wait_until("it counts again", || {
        let status = group.status(2);
        status.leader_id.is_some() && !status.suspect
    });
    group.kill(3);
    let sale = "INSERT INTO booking VALUES (1) ON CONFLICT DO NOTHING";
    eventually(|| group.try_session(1)?.try_run(sale));
    group.kill(1);
    group.go_back_with_memory_to(&left);
    group.heal();
    [2, 3].into_iter().for_each(|id| group.restart(id));
    assert!(!group.is_online_before_saying(3, "all members (no word from 1)"));
    group.restart(1);
    assert_eq!(bookings(&group, 3), 1);
}

#[test]
fn a_member_that_has_rebooted_is_cleared_though_anothers_data_volume_is_full() {
    let group = railway(3, &[]);
    group.cut_power(2);
    // A real volume would get some room back from PostgreSQL.
    let draft = group.data_dir(3).join("generations.new");
    eventually(|| std::os::unix::fs::symlink("/dev/full", &draft));
    group.restart(2);
    group.wait_online(&[2]);
}

#[test]
fn a_vouch_clears_a_member_whose_start_another_cannot_store() {
    let group = railway(3, &[]);
    group.cut_power(2);
    eventually(|| fs::create_dir(group.data_dir(3).join("generations.new")));
    group.restart(2);
    super::state_transfer::wait_for_reason(&group, 2, "that it has restarted (no word from 3)");
    wait_until("it is vouched for", || group.operate(2, &["vouch"]).stdout.contains("Vouched for"));
    group.wait_online(&[2]);
}
