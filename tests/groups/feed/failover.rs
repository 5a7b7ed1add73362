//! A slot belongs to the group, and outlives any member.

use interlock_tests::{Group, State};

use super::{BOOKING, Consumer, create_slot, insert_of, take_changes, wait_for_slot};

fn group_with_slot() -> Group {
    let group = Group::start(3);
    group.run(BOOKING);
    create_slot(&group.superuser(3), "warehouse", "test_decoding");
    group
}

#[test]
fn a_consumer_goes_on_through_another_member_from_what_it_confirmed() {
    let group = group_with_slot();
    (1..=3)
        .for_each(|id| drop(group.session(id).run(&format!("INSERT INTO booking VALUES ({id})"))));
    let mut consumer = Consumer::start(&group, 1);
    let [first, second, third] = [(); 3].map(|()| consumer.transaction());
    assert_eq!([&*first.0, &second.0, &third.0].concat(), [1, 2, 3].map(insert_of));
    // All of the second but its end confirms only the first.
    consumer.confirm(second.1 - 1);
    wait_for_slot(&group.superuser(2), &format!("confirmed_flush_lsn - '0/0' >= {}", first.1));
    group.cut_power(1);

    let mut consumer = Consumer::start(&group, 2);
    assert_eq!((&consumer.transaction(), &consumer.transaction()), (&second, &third));
    consumer.stop();
    // One that keeps its own position gets nothing twice.
    assert_eq!(Consumer::connect(&group, 3).start_at(second.1).transaction(), third);
}

#[test]
fn a_member_that_has_lost_its_disk_serves_what_was_committed_before() {
    let group = group_with_slot();
    group.run("INSERT INTO booking VALUES (1)");
    group.run("INSERT INTO booking SELECT generate_series(2, 20000)");
    group.wipe(1);
    group.restart(1);
    group.wait_online(&group.members());
    group.run("INSERT INTO booking SELECT generate_series(20001, 40000)");
    group.members().into_iter().for_each(|id| group.cut_power(id));
    group.members().into_iter().for_each(|id| group.restart(id));
    group.wait_online(&group.members());
    assert!(take_changes(&group.superuser(1)).into_iter().eq((1..=40000).map(insert_of)));
    assert_eq!(take_changes(&group.superuser(2)), [""; 0]);
}

#[test]
fn a_member_that_is_cut_off_sends_its_consumer_away_and_loses_the_slot() {
    let group = group_with_slot();
    let mut stranded = Consumer::start(&group, 1);
    group.partition(&[1]);
    group.wait_for_state(1, State::Minority);
    group.wait_online(&[2, 3]);
    let mut successor = Consumer::start(&group, 2);
    group.session(3).run("INSERT INTO booking VALUES (1)");
    assert_eq!(successor.transaction().0, [insert_of(1)]);
    assert_eq!(stranded.ending(), "57P03");
}

#[test]
fn a_consumer_whose_member_has_slept_skips_nothing_that_its_successor_confirmed() {
    let group = group_with_slot();
    let mut sleeper = Consumer::start(&group, 1);
    group.pause(1);
    let mut successor = Consumer::start(&group, 2);
    group.session(3).run("INSERT INTO booking VALUES (1)");
    let (_, end) = successor.transaction();
    successor.confirm(end);
    successor.stop();
    group.session(3).run("INSERT INTO booking VALUES (2)");
    group.resume(1);
    let ending = sleeper.line().unwrap_err();
    assert!(["55006", "57P01", "57P03"].contains(&&*ending), "{ending}");
}
