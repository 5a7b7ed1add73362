//! Promise 6, where it is hardest to keep: the members that forgot are the only ones who could
//! tell the rest about some commits. Each story makes such commits, and brings a majority
//! together that knows nothing of them.

use interlock_tests::{Group, Ordeal, State, wait_until};
use interlock_verify::Fault;

#[test]
fn an_old_disk_alone_links_the_old_majority_to_the_new() {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    let (keeper, forgetful, absent) = (1, 2, 3);
    ordeal.endure(Fault::CopyDisk(vec![forgetful]));
    group.partition(&[absent]);
    ordeal.await_writes(&[keeper, forgetful]);

    ordeal.strike(Fault::Pause(vec![keeper]).and(Fault::OldDisk(vec![forgetful])));
    group.heal();
    group.restart(forgetful);
    group.status(forgetful);
    ordeal.expect_standstill("only a frozen member has the latest commits");

    group.resume(keeper);
    ordeal.finish();
}

#[test]
fn two_old_disks_come_back_at_once() {
    let group = Group::start(5);
    let mut ordeal = Ordeal::start(&group);
    let (keeper, forgetful, absent) = (1, [2, 3], [4, 5]);
    ordeal.endure(Fault::CopyDisk(forgetful.to_vec()));
    group.partition(&absent);
    ordeal.await_writes(&group.others(&absent));

    ordeal.strike(Fault::Kill(vec![keeper]).and(Fault::OldDisk(forgetful.to_vec())));
    group.heal();
    for id in forgetful {
        group.restart(id);
        group.status(id);
    }
    ordeal.expect_standstill("four of five are up, but only the fifth has the latest commits");

    group.restart(keeper);
    ordeal.finish();
}

/// The old leader is frozen while it is replaced, so it wakes believing that it still leads, and
/// finds a follower that has forgotten its vote for the successor.
fn a_deposed_leader_is_met_first(forget: fn(u64) -> Fault) {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    ordeal.endure(Fault::CopyDisk(group.members()));
    let deposed = group.leader();
    let forgetful = group.others(&[deposed])[0];
    let keeper = group.others(&[deposed, forgetful])[0];

    // Cut off as well, or it would find the news of its successor waiting in its sockets.
    group.partition(&[deposed]);
    group.pause(deposed);
    ordeal.await_writes(&[keeper, forgetful]);
    ordeal.strike(forget(forgetful));
    group.heal();
    group.partition(&[keeper]);
    group.restart(forgetful);
    group.status(forgetful);
    group.resume(deposed);
    ordeal.expect_standstill("only a member that is cut off has the latest commits");

    group.heal();
    ordeal.finish();
}

#[test]
fn an_old_disk_meets_a_deposed_leader_first() {
    a_deposed_leader_is_met_first(|id| Fault::OldDisk(vec![id]));
}

#[test]
fn an_empty_disk_meets_a_deposed_leader_first() {
    a_deposed_leader_is_met_first(Fault::Wipe);
}

/// In the story above, other things than the rule for suspects can keep the two from committing:
/// news that the forgetful one sent while it led, or a meeting that comes too late. Here it never
/// led, it has a database to serve, and the standstill lasts until both name the rule as its cause.
#[test]
fn only_suspicion_keeps_a_deposed_leader_from_committing_with_an_old_disk() {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    ordeal.endure(Fault::CopyDisk(group.members()));
    let deposed = group.leader();
    ordeal.strike(Fault::Oust(deposed));
    ordeal.await_writes(&group.others(&[deposed]));
    let keeper = group.leader();
    let forgetful = group.others(&[deposed, keeper])[0];

    ordeal.strike(Fault::RollBack(vec![forgetful]));
    group.heal();
    group.partition(&[keeper]);
    group.restart(forgetful);
    group.wait_for_state(forgetful, State::Recovering);
    group.resume(deposed);
    ordeal.expect_standstill("only a member that is cut off has the latest commits");
    wait_until("both wait for the keeper, because of the restart", || {
        assert_ne!(group.state(forgetful), Some(State::Online), "the old disk serves");
        [deposed, forgetful].iter().all(|&id| {
            let awaited = format!("all members (no word from {keeper}), because too many");
            group.status(id).reason.is_some_and(|reason| reason.contains(&awaited))
        })
    });

    group.heal();
    ordeal.finish();
}

/// The stories above use copies that the member recognizes as such. This one it cannot.
#[test]
fn a_disk_that_was_rolled_back_in_place_catches_up_from_the_log() {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    ordeal.endure(Fault::CopyDisk(vec![2]));
    ordeal.endure(Fault::Amnesia { keepers: vec![1], forgetful: 2 });
    ordeal.finish();
    assert!(!group.log(2).contains("receiving the database"), "{}", group.log(2));
}
