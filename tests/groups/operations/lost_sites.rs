//! The voters are lost at a bad moment, or an order comes too late.

use interlock_dev::{Disk, Rig};
use interlock_tests::{Group, MemberId, State, eventually, wait_until};

use super::standby::{WORD, take_over};
use crate::faults::state_transfer::{CRAWL, FULL_SPEED, outrun_the_log, set, transfer_under_way};
use crate::faults::voiding::{FAILS, IS_CURED, command};

const TABLES: &str = "CREATE TABLE booking (id int PRIMARY KEY); INSERT INTO booking VALUES (1);
                      CREATE TABLE bulk (filler text); CREATE SEQUENCE ticket";

fn restart_with(group: &Group, id: u64, setting: &str) {
    group.kill(id);
    set(group, id, setting);
    group.restart(id);
}

fn says(group: &Group, id: u64, words: &str) -> bool {
    group.status(id).reason.is_some_and(|it| it.contains(words))
}

/// The replicas 5 to 7 are behind the log of the voters, and each has a donor to itself. Returns the one that waits.
fn standby_site_begins_to_copy() -> (Group, u64) {
    let group = Group::start_with(4, &["replication.log_retention=1MB"]);
    group.run(TABLES);
    let replicas = [(); 3].map(|()| group.add_replica());
    for id in replicas {
        group.stop(id);
        set(&group, id, CRAWL);
    }
    outrun_the_log(&group, &[1, 2, 3, 4]);
    replicas.into_iter().for_each(|id| group.restart(id));
    let keepers =
        || Vec::from_iter(replicas.into_iter().filter(|&id| group.status(id).transfer.is_none()));
    let keeper = eventually(|| match keepers()[..] {
        [] => panic!("every replica has given up its database"),
        [id] if says(&group, id, "keeps its own") => Ok(id),
        ref ids => Err(ids.to_vec()),
    });
    (group, keeper)
}

#[test]
fn the_last_replica_gives_up_its_database_only_once_another_has_a_new_one() {
    let (group, keeper) = standby_site_begins_to_copy();
    let first = group.others(&[1, 2, 3, 4, keeper])[0];
    restart_with(&group, first, FULL_SPEED);
    transfer_under_way(&group, keeper);
    assert!(group.data_dir(first).join("pg").exists());
}

#[test]
fn a_site_that_is_lost_while_the_replicas_copy_leaves_one_that_can_take_over() {
    let (group, keeper) = standby_site_begins_to_copy();
    (1..=4).for_each(|id| group.cut_power(id));
    wait_until("it is back on its database", || group.status(keeper).replication.is_some());
    wait_until("the command says what to do", || {
        take_over(&group, keeper, "5,6,7").stderr.contains("name only the others")
    });
    group.others(&[1, 2, 3, 4, keeper]).into_iter().for_each(|id| group.kill(id));
    take_over(&group, keeper, &keeper.to_string()).succeeds();
    assert_eq!(group.session(keeper).run("TABLE booking"), ["1"]);
}

#[test]
fn a_replica_keeps_its_database_if_a_followers_log_reaches_back_though_the_leaders_does_not() {
    let group = Group::start(3);
    group.run(TABLES);
    let replica = group.add_replica();
    restart_with(&group, 1, "replication.log_retention=1MB");
    group.assert_identical();
    group.stop(replica);
    outrun_the_log(&group, &[1]);
    wait_until("member 1 leads", || group.operate(1, &["member", "lead", "1"]).code == Some(0));

    let copies = || group.log(replica).matches("receiving the database").count();
    let before = copies();
    group.restart(replica);
    group.assert_identical();
    assert_eq!(copies(), before);
}

/// Members 1 and 2 are lost with a booking that 3 and 4 lack. Those fail to take over, since 4 has no database.
fn failed_take_over() -> Group {
    let group = Group::start(3);
    group.run(TABLES);
    let replica = group.add_replica();
    group.wipe(replica);
    set(&group, replica, CRAWL);
    group.restart(replica);
    transfer_under_way(&group, replica);
    wait_until("member 1 leads", || group.operate(1, &["member", "lead", "1"]).code == Some(0));
    let buyer = group.session(1);
    buyer.run("INSERT INTO booking VALUES (2)");
    group.session(3).run("TABLE booking");
    group.partition(&[3, 4]);
    buyer.run("INSERT INTO booking VALUES (3)");
    [1, 2].into_iter().for_each(|id| group.kill(id));
    group.heal();
    wait_until("the take-over has failed", || {
        take_over(&group, 3, "3,4").stderr.contains("Repeat this command")
    });
    group
}

#[test]
fn the_old_site_goes_on_with_every_booking_after_a_take_over_has_failed() {
    let group = failed_take_over();
    // With only this one, the vote of member 3 is needed.
    group.restart(1);
    restart_with(&group, 4, FULL_SPEED);
    group.wait_online(&[3]);
    assert_eq!(group.session(3).run("TABLE booking ORDER BY id"), ["1", "2", "3"]);
    group.restart(2);
    group.assert_identical();
}

#[test]
fn a_take_over_that_is_repeated_skips_as_many_values_as_its_last_try_says() {
    let group = failed_take_over();
    restart_with(&group, 4, FULL_SPEED);
    let skipping =
        |count| command(&group, 3, &[&["site", "take-over", "3,4", count], &WORD[..]].concat());
    wait_until("it has taken over", || skipping("--skip-values=5000000").code == Some(0));
    assert_eq!(group.session(3).number("SELECT nextval('ticket')"), 5_000_001);
    skipping("--skip-values=6000000").fails_with("skipped only 5000000 values");
}

#[test]
fn recover_skips_values_of_sequences_and_refuses_the_old_consumers_as_a_take_over_does() {
    for (option, next) in [(None, 1_000_001), (Some("--skip-values=70"), 71)] {
        let group = Group::start(5);
        group.run(TABLES);
        group
            .superuser(1)
            .run("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')");
        group.assert_identical();
        // The order is given on a member that cannot be elected.
        group.stop(5);
        eventually(|| group.try_session(4)?.try_run("DELETE FROM booking"));
        group.kill(4);
        eventually(|| group.try_session(1)?.try_run("SELECT nextval('ticket')"));
        [1, 2, 3].into_iter().for_each(|id| group.cut_power(id));
        let order = ["recover", "--survivors", "4,5", "--accept-loss"];
        command(&group, 5, &Vec::from_iter(order.into_iter().chain(option))).succeeds();
        [4, 5].into_iter().for_each(|id| group.restart(id));
        group.assert_identical_on(&[4, 5]);

        let survivor = group.superuser(5);
        assert_eq!(survivor.number("SELECT nextval('ticket')"), next);
        survivor
            .fails("SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL)", "55000");
    }
}

#[test]
fn a_departure_that_is_logged_after_its_member_votes_again_costs_no_commit() {
    let group = Group::found(4, &[FAILS, "replication.keeps_slow_leader=true"], &[Rig::Disks]);
    group.run("CREATE TABLE poison (n int)");
    restart_with(&group, 4, IS_CURED);
    group.assert_identical();
    eventually(|| group.admin(1).resize(3));
    wait_until("member 1 leads", || group.operate(1, &["member", "lead", "1"]).code == Some(0));
    let set_disks = |ids: &[u64], disk| {
        ids.iter().for_each(|&id| group.dev().set_disk(MemberId(id), disk).unwrap());
    };
    let last = |id| group.status(id).log.last;

    // Only a leader's replicator logs a departure, and this one cannot start while its disk hangs.
    set_disks(&[1], Disk::HUNG);
    group.kill_postgres(1);
    wait_until("its replicator has ended", || group.status(1).replication.is_none());
    group.admin(2).demote(MemberId(4)).unwrap();
    wait_until("all know of that", || {
        [2, 3, 4].map(|id| group.status(id)).iter().all(|it| it.log.readable == last(1))
    });

    // The others hang in the flush of an earlier entry, and so lose the departure with their processes.
    let before = last(1);
    set_disks(&[2, 3, 4], Disk::HUNG);
    let _resize = std::thread::spawn({
        let admin = group.admin(1);
        move || admin.resize(2)
    });
    wait_until("they have that entry", || [2, 3, 4].into_iter().all(|id| last(id) > before));
    set_disks(&[1], Disk::default());
    wait_until("its start and the departure are logged", || {
        group.status(1).replication.is_some() && last(1) > before + 2
    });
    group.pause(1);
    [2, 3, 4].into_iter().for_each(|id| group.kill(id));
    set_disks(&[2, 3, 4], Disk::default());
    [2, 3, 4].into_iter().for_each(|id| group.restart(id));
    group.wait_online(&[2, 3, 4]);
    eventually(|| group.admin(2).promote(MemberId(4)));
    eventually(|| group.try_session(4)?.try_run("SELECT pg_advisory_xact_lock(1); NOTIFY started"));
    group.resume(1);
    eventually(|| group.try_session(1)?.try_run("NOTIFY returned"));

    group.session(4).run("INSERT INTO poison VALUES (1)");
    let has_voided = || group.status(2).replication.is_some_and(|it| it.tally.voided > 0);
    wait_until("member 2 has dealt with it", || {
        has_voided() || group.log(2).contains("receiving the database")
    });
    assert!(!has_voided());
    let count = || group.try_session(2)?.try_run("SELECT count(*) FROM poison");
    assert_eq!(eventually(count), ["1"]);
}

#[test]
fn voters_that_have_gone_back_leave_the_replicas_bookings_alone() {
    let group = Group::start(3);
    group.run(TABLES);
    let replica = group.add_replica();
    let disks = [1, 2, 3].map(|id| group.leave_disk_behind(id));
    [1, 2, 3].into_iter().for_each(|id| group.restart(id));
    group.wait_online(&group.members());
    eventually(|| {
        group.try_session(1)?.try_run("INSERT INTO booking VALUES (2) ON CONFLICT DO NOTHING")
    });
    assert_eq!(group.session(replica).run("TABLE booking ORDER BY id"), ["1", "2"]);

    disks.iter().for_each(|disk| group.go_back_to(disk));
    [1, 2, 3].into_iter().for_each(|id| group.restart(id));
    wait_until("a voter waits for the replica's sake, or the replica has met the voters", || {
        let status = group.status(replica);
        assert_ne!(status.state, State::Transferring);
        says(&group, 1, "replica 4 has commits")
            || status.warning.is_some_and(|it| it.contains("gone back"))
    });
    [1, 2, 3].into_iter().for_each(|id| group.kill(id));
    wait_until("it has taken over", || take_over(&group, replica, "4").code == Some(0));
    assert_eq!(group.session(replica).run("TABLE booking ORDER BY id"), ["1", "2"]);
}

#[test]
fn a_replica_that_has_warned_keeps_its_bookings_once_the_voters_log_has_passed_it() {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run(TABLES);
    let replica = group.add_replica();
    let book = |seat: u32| {
        let sql = format!("INSERT INTO booking VALUES ({seat}) ON CONFLICT DO NOTHING");
        eventually(|| group.try_session(1)?.try_run(&sql));
    };
    let disks = [1, 2, 3].map(|id| group.leave_disk_behind(id));
    [1, 2, 3].into_iter().for_each(|id| group.restart(id));
    group.wait_online(&group.members());
    book(2);
    assert_eq!(group.session(replica).run("TABLE booking ORDER BY id"), ["1", "2"]);
    group.stop(replica);
    disks.iter().for_each(|disk| group.go_back_to(disk));
    [1, 2, 3].into_iter().for_each(|id| group.restart(id));
    group.wait_online(&[1, 2, 3]);
    book(3);

    let start_and_await_warning = || {
        group.restart(replica);
        wait_until("the replica warns", || {
            let status = group.status(replica);
            assert_ne!(status.state, State::Transferring);
            status.warning.is_some_and(|it| it.contains("gone back"))
        });
    };
    start_and_await_warning();
    let end = group.status(replica).log.last;
    group.stop(replica);
    while [1, 2, 3].iter().any(|&id| group.status(id).log.base <= end) {
        outrun_the_log(&group, &[1, 2, 3]);
    }
    start_and_await_warning();
    [1, 2, 3].into_iter().for_each(|id| group.kill(id));
    wait_until("it has taken over", || take_over(&group, replica, "4").code == Some(0));
    assert_eq!(group.session(replica).run("TABLE booking ORDER BY id"), ["1", "2"]);
}
