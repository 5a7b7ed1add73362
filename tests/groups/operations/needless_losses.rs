//! An order that may give up commits is not carried out while the members can see a way without loss.

use std::io::Write;
use std::net::TcpListener;

use interlock_tests::{Group, Machine, MemberId, State, eventually, wait_until};
use nix::sys::signal::Signal;

use super::operator::set_up;
use crate::faults::state_transfer::{move_disk_after_a_crash, set, wait_for_reason};

const ALONE: [&str; 4] = ["recover", "--survivors", "1", "--accept-loss"];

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

/// Member 3 moves while member 1 is stopped.
fn behind_a_move(test: fn(&Group)) {
    let (elsewhere, group) = (Machine::bare(), Group::start(3));
    [1, 3].into_iter().for_each(|id| group.stop(id));
    for setting in ["listen", "advertise"] {
        set(&group, 3, &format!("peers.{setting}={}", elsewhere.peer_address()));
    }
    group.restart(3);
    group.wait_online(&[2, 3]);
    wait_until("the move is logged", || {
        group.status(2).addresses[&MemberId(3)] == elsewhere.peer_address()
    });
    test(&group);
}

#[test]
fn a_recovery_is_refused_while_a_member_runs_whose_new_address_only_a_survivor_knows() {
    behind_a_move(|group| {
        // So that nobody's call reaches it.
        let hidden = Machine::bare();
        set(group, 1, &format!("peers.listen={}", hidden.peer_address()));
        let order = ["recover", "--survivors", "1,2", "--accept-loss"];
        group.operate(1, &order).fails_with("member 3 is running");
    });
}

#[test]
fn a_recovery_is_refused_while_a_member_calls_whose_new_address_no_survivor_knows() {
    behind_a_move(|group| {
        group.kill(2);
        group.operate(1, &ALONE).fails_with("member 3 is running");
    });
}

#[test]
fn a_recovery_is_refused_while_a_member_runs_that_has_another_authority() {
    let ([mut first, _second], _) = set_up();
    let renewal = first.path("new/member1.renewal");
    first.interlock(&["certificate", "issue", "new", "--new-authority"]).succeeds();
    first.end(Signal::SIGTERM);
    first.interlock(&["certificate", "renew", renewal.to_str().unwrap()]).succeeds();
    first.interlock(&ALONE).fails_with("its certificate is from another authority");
}

#[test]
fn a_recovery_is_refused_while_another_build_answers_unless_that_is_said_to_be_no_member() {
    let group = Group::start(3);
    let address = group.status(1).addresses[&MemberId(2)].clone();
    group.members().into_iter().for_each(|id| group.kill(id));
    let listener = TcpListener::bind(address).unwrap();
    std::thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            // As a member of format 5 answers any other.
            let _ = caller.write_all(b"ILOCKNET\x0b\0\0\0\0\0\0\0");
            let _ = std::io::copy(&mut caller, &mut std::io::sink());
        }
    });
    group.operate(1, &ALONE).fails_with("it speaks protocol version 11");
    set(&group, 1, "peers.blocked=[2]");
    group.operate(1, &ALONE).succeeds();
}

#[test]
fn a_recovery_is_refused_while_a_member_that_it_leaves_out_is_frozen() {
    let group = Group::start(3);
    group.stop(1);
    group.kill(3);
    group.pause(2);
    group.operate(1, &ALONE).fails_with("member 2 is running");
    set(&group, 1, "peers.blocked=[2]");
    group.operate(1, &ALONE).succeeds();
}

#[test]
fn a_recovery_is_refused_if_its_only_survivor_has_no_database() {
    let group = Group::start(3);
    group.members().into_iter().for_each(|id| group.kill(id));
    // As a transfer leaves it when its donor dies.
    std::fs::rename(group.data_dir(1).join("pg"), group.data_dir(1).join("incoming")).unwrap();
    group.operate(1, &ALONE).fails_with("this member has no database");
}
