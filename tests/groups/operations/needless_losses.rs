//! An order that may give up commits is not carried out while the members can see a way without loss.

use interlock_tests::{Group, MemberId, State, eventually, wait_until};

use crate::faults::state_transfer::{move_disk_after_a_crash, wait_for_reason};

#[test]
fn a_vouch_changes_nothing_in_a_group_that_works() {
    let group = Group::start(3);
    let said = group.operate(1, &["vouch"]).succeeds();
    assert!(said.contains("nothing was vouched for"), "{said}");
}

#[test]
fn a_vouch_says_what_may_be_lost_even_if_it_then_fails() {
    let group = Group::start(3);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    group.restart(1);
    wait_for_reason(&group, 1, "no word from 2, 3");
    let said = group.operate(1, &["vouch"]);
    assert!(said.stdout.contains("may be lost"), "{said:?}");
    said.fails_with("this member now counts");
}

#[test]
fn a_recovery_is_refused_while_a_member_that_it_leaves_out_runs() {
    let group = Group::start(3);
    group.stop(1);
    eventually(|| {
        group.try_session(2)?.try_run("CREATE TABLE IF NOT EXISTS booking AS SELECT 1 seat")
    });
    group.kill(3);
    let said = group.operate(1, &["recover", "--survivors", "1", "--accept-loss"]);
    assert!(said.stdout.contains("may be lost"), "{said:?}");
    said.fails_with("member 2 is running");
    group.restart(1);
    assert_eq!(group.synchronized(1).run("TABLE booking"), ["1"]);
    assert!(group.status(1).voters.contains(&MemberId(3)));
}

#[test]
fn a_copy_is_not_accepted_while_another_member_has_a_sound_database() {
    let group = Group::start(3);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    move_disk_after_a_crash(&group, 2);
    [1, 2].into_iter().for_each(|id| group.restart(id));
    wait_until("it is sound", || group.status(1).replication.is_some());
    wait_for_reason(&group, 2, "member 1 is not up to date");
    group.operate(2, &["accept-copy"]).fails_with("member 1 has a sound database");
    assert_eq!(group.state(2), Some(State::Transferring));
    group.restart(3);
    group.assert_identical();
}

#[test]
fn a_recovery_is_refused_on_a_member_that_the_running_group_has_removed() {
    let group = Group::start(3);
    group.stop(3);
    wait_until("it is removed", || group.operate(1, &["member", "remove", "3"]).code == Some(0));
    group.operate(3, &["recover", "--survivors", "3", "--accept-loss"]).fails_with("is running");
}

#[test]
fn a_recovery_is_refused_while_a_member_runs_that_only_another_survivor_knows() {
    let group = Group::start(3);
    group.stop(1);
    eventually(|| group.try_session(2)?.try_run("CREATE TABLE IF NOT EXISTS booking ()"));
    group.dev().add_member().unwrap();
    wait_until("it votes", || {
        [2, 4].iter().all(|&id| group.status(id).voters.contains(&MemberId(4)))
    });
    group.kill(3);
    let order = ["recover", "--survivors", "1,2", "--accept-loss"];
    group.operate(1, &order).fails_with("member 4 is running");
}
