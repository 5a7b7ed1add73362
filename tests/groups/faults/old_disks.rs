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
    ordeal.begin_fault();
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
    ordeal.begin_fault();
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

/// Which of the two members that replaced the leader forgets it.
enum Forgetful {
    Voter,
    /// What it sent while it led may still wait in the old leader's sockets. A member that has heard
    /// of commits beyond its log does not stand, so the two may be stuck even without suspects.
    Successor,
}

/// The old leader is frozen while it is replaced, so it wakes believing that it still leads, and
/// finds a follower that has forgotten its vote for the successor.
fn a_deposed_leader_is_met_first(who: Forgetful, forget: fn(u64) -> Fault) {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    ordeal.endure(Fault::CopyDisk(group.members()));
    let deposed = group.leader();

    ordeal.begin_fault();
    // Cut off as well, or it would find the news of its successor waiting in its sockets.
    group.partition(&[deposed]);
    group.pause(deposed);
    ordeal.await_writes(&group.others(&[deposed]));
    let forgetful = match who {
        Forgetful::Voter => group.others(&[deposed, group.leader()])[0],
        Forgetful::Successor => group.leader(),
    };
    let keeper = group.others(&[deposed, forgetful])[0];
    ordeal.strike(forget(forgetful));
    group.heal();
    group.partition(&[keeper]);
    group.restart(forgetful);
    group.status(forgetful);
    group.resume(deposed);
    ordeal.expect_standstill("only a member that is cut off has the latest commits");
    // A standstill alone does not show what caused it.
    wait_until("the old leader waits for the keeper, because of the restart", || {
        assert_ne!(group.state(forgetful), Some(State::Online), "the old disk serves");
        let awaited = format!("all members (no word from {keeper}), because too many");
        group.status(deposed).reason.is_some_and(|reason| reason.contains(&awaited))
    });

    group.heal();
    ordeal.finish();
}

#[test]
fn an_old_disk_meets_a_deposed_leader_first() {
    a_deposed_leader_is_met_first(Forgetful::Voter, |id| Fault::OldDisk(vec![id]));
}

#[test]
fn a_successor_with_an_old_disk_meets_the_leader_that_it_deposed() {
    a_deposed_leader_is_met_first(Forgetful::Successor, |id| Fault::OldDisk(vec![id]));
}

#[test]
fn a_successor_with_an_empty_disk_meets_the_leader_that_it_deposed() {
    a_deposed_leader_is_met_first(Forgetful::Successor, Fault::Wipe);
}

#[test]
fn an_empty_disk_meets_a_deposed_leader_first() {
    a_deposed_leader_is_met_first(Forgetful::Voter, Fault::Wipe);
}

/// Unlike in the story above, the forgetful member has a database to serve without fetching one, and
/// both must name the rule as the cause of the standstill.
fn only_suspicion_stops_a_deposed_leader(roll_back: fn(Vec<u64>) -> Fault) {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    ordeal.endure(Fault::CopyDisk(group.members()));
    let deposed = group.leader();
    ordeal.strike(Fault::Oust(deposed));
    ordeal.await_writes(&group.others(&[deposed]));
    let keeper = group.leader();
    let forgetful = group.others(&[deposed, keeper])[0];

    ordeal.strike(roll_back(vec![forgetful]));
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

#[test]
fn only_suspicion_keeps_a_deposed_leader_from_committing_with_an_old_disk() {
    only_suspicion_stops_a_deposed_leader(Fault::RollBack);
}

#[test]
fn only_suspicion_keeps_a_deposed_leader_from_committing_with_an_old_disk_and_no_reboot() {
    only_suspicion_stops_a_deposed_leader(Fault::RollBackWithoutReboot);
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

/// The machine stays up and no term passes, so only where the log ends tells the copy from the disk.
#[test]
fn a_copy_from_the_same_run_is_a_suspect_after_an_orderly_stop_and_after_the_next_start() {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    let (keeper, forgetful) = (group.leader(), group.follower());
    let absent = group.others(&[keeper, forgetful])[0];
    ordeal.endure(Fault::CopyDisk(vec![forgetful]));
    ordeal.begin_fault();
    group.partition(&[absent]);
    ordeal.await_writes(&[keeper, forgetful]);

    group.stop(forgetful);
    ordeal.strike(Fault::Kill(vec![keeper]).and(Fault::RollBackWithoutReboot(vec![forgetful])));
    group.heal();
    for _ in 0..2 {
        group.kill(forgetful);
        group.restart(forgetful);
        wait_until("it knows that it has lost data", || {
            assert_ne!(group.state(forgetful), Some(State::Online), "the old disk serves");
            let reason = group.status(forgetful).reason.unwrap_or_default();
            assert!(!reason.contains("vouch"), "{reason}");
            reason.contains(&format!("data is missing on {forgetful}"))
        });
    }
    ordeal.expect_standstill("only a dead member has the latest commits");

    group.restart(keeper);
    ordeal.finish();
}
