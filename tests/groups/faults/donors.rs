//! A donor with much WAL to come steps aside, so that the copy needs next to none, while the group can spare it.

use std::collections::BTreeMap;

use interlock_tests::{Group, Raw, Session, State, eventually, wait_until};

use super::state_transfer::{CRAWL, FULL_SPEED, set, transfer_under_way};

const NEEDED: &str = "applying commits while it sends the database";
const DRAINING: &str = "draining, to step aside";

/// Wipes a member, and has its donor's WAL grow much faster than the copy, until the donor has logged `words`.
/// Returns the donor, and a session behind its gateway. None could be opened while it drains.
fn begin_a_transfer(group: &Group, wiped: u64, words: &str) -> (u64, Session) {
    let mut direct: BTreeMap<_, _> =
        group.others(&[wiped]).into_iter().map(|id| (id, group.backdoor(id))).collect();
    group.wipe(wiped);
    set(group, wiped, CRAWL);
    group.restart(wiped);
    let donor = eventually(|| {
        let donor = transfer_under_way(group, wiped).donor.0;
        if group.log(donor).contains(words) {
            return Ok(donor);
        }
        fill_a_segment(group, &direct[&donor], wiped);
        Err("it has not decided")
    });
    (donor, direct.remove(&donor).unwrap())
}

/// Unless the recipient has so many already that further ones would only take room.
fn fill_a_segment(group: &Group, donor: &Session, recipient: u64) {
    let received = std::fs::read_dir(group.data_dir(recipient).join("incoming/pg_wal"));
    if received.map_or(0, Iterator::count) < 12 {
        let switch =
            "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal(), pg_sleep(0.1)";
        donor.run(switch);
    }
}

fn finish_the_transfer(group: &Group, recipient: u64) {
    group.kill(recipient);
    set(group, recipient, FULL_SPEED);
    group.restart(recipient);
    group.wait_online(&group.members());
    group.assert_identical();
}

#[test]
fn a_donor_lets_its_transactions_commit_and_then_stands_still_until_it_is_needed() {
    let group = Group::start(5);
    group.run("CREATE TABLE booking (id int)");
    let sessions = [1, 2, 3, 4].map(|id| group.session(id));
    sessions.iter().for_each(|it| drop(it.run("BEGIN; INSERT INTO booking VALUES (1)")));
    let (donor, direct) = begin_a_transfer(&group, 5, DRAINING);
    // Once it holds such a lock, the session is not closed.
    let holder = &sessions[donor as usize - 1];
    holder.run("SELECT pg_advisory_lock(1)");
    sessions.iter().for_each(|it| drop(it.run("COMMIT")));
    wait_until("it serves on", || group.log(donor).contains("holds an advisory lock"));
    assert_eq!(holder.value("SELECT pg_advisory_unlock(1)"), "t");

    let others = group.others(&[5, donor]);
    let sell =
        || eventually(|| group.try_session(others[0])?.try_run("INSERT INTO booking VALUES (2)"));
    let sold = || direct.number("SELECT count(*) FROM public.booking");
    let is_behind = || {
        let before = sold();
        sell();
        let there = group.status(others[0]).log.readable;
        wait_until("the donor has stored the sale", || group.status(donor).log.readable >= there);
        group.state(donor) == Some(State::Lagging)
            && group.status(donor).replication.is_some_and(|it| it.tally.certified == it.applied)
            && sold() == before
    };
    wait_until("the donor's database stands still", || (0..3).all(|_| is_behind()));

    // The majority now needs the donor.
    group.kill(others[1]);
    sell();
    group.wait_online(&[donor]);
    group.restart(others[1]);
    finish_the_transfer(&group, 5);
}

#[test]
fn a_donor_stays_in_service_for_a_consumer_with_a_temporary_slot() {
    let group = Group::start(5);
    let mut consumers = [1, 2, 3, 4].map(|id| {
        let mut consumer =
            Raw::try_connect(&group.superuser_url(id), &[("replication", "database")]).unwrap();
        consumer.query(&format!(
            "CREATE_REPLICATION_SLOT audit{id} TEMPORARY LOGICAL test_decoding NOEXPORT_SNAPSHOT"
        ));
        consumer
    });
    let (donor, _) = begin_a_transfer(&group, 5, "holds an advisory lock or other state");
    assert!(!group.log(donor).contains(DRAINING));
    consumers[donor as usize - 1].query(&format!("DROP_REPLICATION_SLOT audit{donor}"));
    wait_until("it steps aside", || group.log(donor).contains(DRAINING));
}

#[test]
fn the_donor_of_a_group_of_three_stays_in_service() {
    let group = Group::start(3);
    let (donor, _) = begin_a_transfer(&group, 3, NEEDED);
    assert!(!group.log(donor).contains(DRAINING));
    finish_the_transfer(&group, 3);
}
