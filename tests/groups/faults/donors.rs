//! A donor of a busy group steps aside, so that the copy needs next to no WAL, while the group can spare it.

use interlock_tests::{Group, Load, State, eventually, wait_until};

use super::state_transfer::{CRAWL, FULL_SPEED, set, transfer_under_way};

const NEEDED: &str = "applying commits while it sends the database";

/// Wipes a member under load, and returns it and its donor, whose WAL has grown much faster than the copy.
fn begin_a_transfer(group: &Group, load: &Load) -> (u64, u64) {
    let wiped = group.follower();
    load.wait_for_commits(20);
    group.wipe(wiped);
    set(group, wiped, CRAWL);
    group.restart(wiped);
    (wiped, swell_the_wal(group, wiped))
}

/// Has the donor of `recipient` fill segments until it has stepped aside or refused to, and returns it.
fn swell_the_wal(group: &Group, recipient: u64) -> u64 {
    eventually(|| {
        let donor = transfer_under_way(group, recipient).donor.0;
        let log = group.log(donor);
        let since = log.rsplit("sending the database to member").next().unwrap();
        if since.contains("it steps aside") || since.contains(NEEDED) {
            return Ok(donor);
        }
        fill_a_segment(group, donor, recipient);
        Err("it has not decided")
    })
}

/// Unless the recipient has so many already that further ones would only take room.
fn fill_a_segment(group: &Group, donor: u64, recipient: u64) {
    let received = std::fs::read_dir(group.data_dir(recipient).join("incoming/pg_wal"));
    if received.map_or(0, Iterator::count) < 12 {
        let switch =
            "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal(), pg_sleep(0.1)";
        group.backdoor(donor).run(switch);
    }
}

/// Whether the group sells while `donor` applies nothing, and stores those sales all the same.
fn stands_still(group: &Group, load: &Load, donor: u64) -> bool {
    let before = group.status(donor);
    load.wait_for_commits(50);
    let after = group.status(donor);
    after.state == State::Lagging
        && after.reason.is_some_and(|it| it.contains("has stepped aside"))
        && after.applied == before.applied
        && after.replication.is_some_and(|it| it.tally.certified == it.applied)
        && after.log.readable > before.log.readable
}

fn await_standstill(group: &Group, load: &Load, donor: u64) {
    wait_until("the donor's database stands still", || stands_still(group, load, donor));
}

fn finish_the_transfer(group: &Group, recipient: u64) {
    group.kill(recipient);
    set(group, recipient, FULL_SPEED);
    group.restart(recipient);
}

#[test]
fn a_donor_that_has_stepped_aside_resumes_with_a_recipient_that_was_killed() {
    let group = Group::start(5);
    let load = Load::start(&group).lighten();
    let (wiped, donor) = begin_a_transfer(&group, &load);
    await_standstill(&group, &load, donor);
    let other = group.others(&[wiped, donor])[0];
    eventually(|| {
        group.try_session(other)?.try_run("CREATE TABLE IF NOT EXISTS later AS SELECT 1")
    });

    finish_the_transfer(&group, wiped);
    load.wait_for_commits_on(&[wiped, donor], 20);
    load.finish(&group);
    group.assert_identical();
}

#[test]
fn a_copy_from_a_donor_that_stands_still_is_brought_up_to_date_from_the_log() {
    let group = Group::start(5);
    let load = Load::start(&group).lighten();
    let wiped = group.follower();
    set(&group, wiped, "replication.transfer_rate=1MB");
    let donor = eventually(|| {
        // Again, if the copy has ended before its donor stood still.
        if group.state(wiped) == Some(State::Online) {
            group.wipe(wiped);
            group.restart(wiped);
        }
        let donor = group.status(wiped).transfer.ok_or("no transfer")?.donor.0;
        if group.state(donor) == Some(State::Online) {
            fill_a_segment(&group, donor, wiped);
            return Err("it serves");
        }
        stands_still(&group, &load, donor).then_some(donor).ok_or("it applies")
    });
    load.wait_for_commits_on(&[wiped, donor], 20);
    load.finish(&group);
    group.assert_identical();
}

#[test]
fn a_donor_that_dies_while_it_is_aside_loses_nothing_and_the_next_stays_in_service() {
    let group = Group::start(5);
    let load = Load::start(&group).lighten();
    let (wiped, first) = begin_a_transfer(&group, &load);
    await_standstill(&group, &load, first);
    group.cut_power(first);
    wait_until("another gives", || transfer_under_way(&group, wiped).donor.0 != first);
    let second = swell_the_wal(&group, wiped);
    assert!(group.log(second).contains(NEEDED));
    load.wait_for_commits_on(&[second], 20);

    group.restart(first);
    load.wait_for_commits_on(&[first], 20);
    assert!(!group.log(first).rsplit("it steps aside").next().unwrap().contains("receiving the"));
    finish_the_transfer(&group, wiped);
    load.wait_for_commits_on(&group.members(), 20);
    load.finish(&group);
}

/// The majority then needs the donor's log, and must not wait for its backlog.
#[test]
fn sales_go_on_when_another_member_dies_while_the_donor_is_aside() {
    let group = Group::start(5);
    let load = Load::start(&group).lighten();
    let (wiped, donor) = begin_a_transfer(&group, &load);
    await_standstill(&group, &load, donor);
    wait_until("it is far behind", || group.status(donor).lag > 500);
    group.slow(donor, 1);
    let others = group.others(&[wiped, donor]);
    group.kill(others[0]);
    wait_until("it applies again", || group.log(donor).contains(NEEDED));
    load.wait_for_commits_on(&others[1..], 300);
    assert_ne!(group.state(donor), Some(State::Online));

    group.slow(donor, 0);
    load.wait_for_commits_on(&[donor], 20);
    group.restart(others[0]);
    finish_the_transfer(&group, wiped);
    load.wait_for_commits_on(&group.members(), 20);
    load.finish(&group);
}

#[test]
fn the_donor_of_a_group_of_three_stays_in_service() {
    let group = Group::start(3);
    let load = Load::start(&group).lighten();
    let (wiped, donor) = begin_a_transfer(&group, &load);
    load.wait_for_commits_on(&[donor], 20);
    finish_the_transfer(&group, wiped);
    load.wait_for_commits_on(&[wiped], 20);
    load.finish(&group);
    assert!(!group.log(donor).contains("it steps aside"));
}
