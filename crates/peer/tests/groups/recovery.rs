//! Members that come back behind, empty or damaged, and groups that change.

use std::fs;

use bytes::Bytes;
use interlock_peer::{Peer, PeerConfig, force_recover};
use interlock_writeset::MemberId;

use crate::group::{Group, soon, until};

fn filler(number: usize, bytes: usize) -> Bytes {
    [format!("<command {number}>").into_bytes(), vec![b' '; bytes]].concat().into()
}

/// Gives `to` the log's base as `from` has it, as a state transfer would.
async fn transfer(group: &Group, from: u64, to: u64) {
    until("it asks for state", || group.status(to).needs_state).await;
    let donor = group.peer(from);
    let base = donor.base_at(donor.log_figures().readable).await.unwrap();
    group.peer(to).install(base).await.unwrap();
    assert!(!group.status(to).needs_state);
}

fn damage(group: &Group, id: u64, number: usize) {
    let mark = filler(number, 0);
    for file in fs::read_dir(group.log_dir(id)).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(mark.len()).position(|window| window == mark) {
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
}

#[tokio::test]
async fn a_member_that_was_down_for_longer_than_memory_reaches_catches_up_from_disk() {
    let mut group = Group::start(3).await;
    group.stop(3);
    let commands: Vec<Bytes> = (0..100).map(|number| filler(number, 300 << 10)).collect();
    commands.iter().for_each(|command| group.peer(1).propose(command.clone()));
    group.commit(1, "last").await;
    assert!(group.commands(2).await[..100] == commands);
    group.run(3);
    group.settled().await;
    assert!(group.commands(3).await[..100] == commands);
}

#[tokio::test]
async fn a_member_behind_the_trimmed_log_and_a_wiped_one_both_ask_for_state() {
    let mut group = Group::found(3);
    group.retention_bytes = 0;
    let mut group = group.started(3).await;
    group.stop(3);
    for number in 0..8 {
        group.commit(1, filler(number, 40 << 10)).await;
    }
    for id in [1, 2] {
        group.commit(id, format!("through {id}")).await;
        group.peer(id).release(group.peer(id).log_figures().readable);
        until("it trims", || group.peer(id).log_figures().base > 8).await;
    }
    assert!(group.peer(1).reader(0).next(1).await.unwrap_err().is_trimmed());

    for wiped in [false, true] {
        if wiped {
            group.stop(3);
            fs::remove_dir_all(group.log_dir(3)).unwrap();
        }
        group.run(3);
        until("it knows whom to ask", || group.status(3).voters.len() == 3).await;
        group.peer(3).open_stream(MemberId(1)).await.unwrap();
        transfer(&group, 1, 3).await;
        group.settled().await;
        group.commit(3, format!("wiped: {wiped}")).await;
    }
}

#[tokio::test]
async fn corruption_stops_a_member_whose_next_start_heals_it() {
    let mut group = Group::start(3).await;
    for number in 0..8 {
        group.commit(3, filler(number, 400 << 10)).await;
    }
    group.stop(3);
    damage(&group, 3, 1);
    group.run(3);
    let mut reader = group.peer(3).reader(0);
    while soon("an entry or an error", reader.next(1)).await.is_ok() {}
    assert!(group.status(3).failure.unwrap().contains("is corrupt"));

    group.stop(3);
    group.run(3);
    assert!(group.commands(3).await == group.commands(1).await);
}

#[tokio::test]
async fn damage_to_an_old_segment_is_found_before_anyone_needs_it() {
    let group = Group::start(1).await;
    for number in 0..4 {
        group.commit(1, filler(number, 600 << 10)).await;
    }
    damage(&group, 1, 0);
    group.peer(1).release(group.peer(1).log_figures().readable);
    until("the damage is trimmed away", || group.peer(1).log_figures().base > 0).await;
    assert_eq!(group.status(1).failure, None);
}

#[tokio::test]
async fn a_sole_voter_refuses_to_start_with_a_corrupt_log() {
    let mut group = Group::start(1).await;
    group.commit(1, filler(0, 0)).await;
    group.commit(1, filler(1, 0)).await;
    group.stop(1);
    damage(&group, 1, 0);
    assert!(Peer::start(group.config(1)).err().unwrap().to_string().contains("is corrupt"));
}

#[tokio::test]
async fn a_member_that_cannot_write_its_log_stops_and_says_why() {
    let group = Group::start(3).await;
    // It cannot start its next segment, which a test can arrange more easily than a full disk.
    fs::rename(group.log_dir(3), group.path("moved")).unwrap();
    for number in 0..4 {
        group.commit(1, filler(number, 600 << 10)).await;
    }
    until("it stops", || group.status(3).failure.is_some() && !group.status(3).has_quorum).await;
    assert!(group.status(3).failure.unwrap().starts_with("could not access the log"));
    group.commit(2, "the others go on").await;
}

#[tokio::test]
async fn a_group_grows_from_one_member_and_then_drops_it() {
    let mut group = Group::start(1).await;
    for id in 2..=4 {
        group.run(id);
        group.peer(id - 1).add_member(MemberId(id), group.address(id).to_string()).await.unwrap();
        transfer(&group, 1, id).await;
        until("it is a voter", || group.status(id).voters.contains(&MemberId(id))).await;
    }
    group.peer(4).remove_member(MemberId(1)).await.unwrap();
    until("it knows that it is out", || !group.status(1).has_quorum).await;
    group.stop(1);
    group.stop(2);
    group.commit(3, "two of three").await;
}

#[tokio::test]
async fn restarted_members_name_the_way_out_and_take_it() {
    let mut group = Group::start(3).await;
    (1..=3).for_each(|id| group.stop(id));
    (1..=2).for_each(|id| group.run(id));
    let waits = || group.status(1).waiting_for.is_some_and(|it| it.contains("interlock vouch"));
    until("it names the command", waits).await;
    group.peer(1).vouch().await.unwrap();
    group.commit(2, "vouched").await;
}

#[tokio::test]
async fn survivors_recover_by_one_command_and_turn_the_others_away() {
    let mut group = Group::start(5).await;
    group.commit(1, "kept").await;
    (1..=5).for_each(|id| group.stop(id));
    let recovery = force_recover(&group.log_dir(2), &[MemberId(1), MemberId(2)], 7).unwrap();
    assert_eq!(recovery.expelled, [3, 4, 5].map(MemberId));
    let mut group = group.started(2).await;
    group.commit(2, "new").await;
    until("the order is spent", || !group.log_dir(2).join("survivors").exists()).await;

    group.run(3);
    let is_told = || group.status(3).waiting_for.is_some_and(|it| it.contains("forced recovery"));
    until("it is told why", is_told).await;
    assert_eq!(group.commands(1).await, ["kept", "new"]);
}

/// Member 3 is never greeted from the new place.
#[tokio::test]
async fn a_member_that_has_moved_counts_only_once_its_old_disk_can_find_no_majority() {
    let mut group = Group::found(3);
    // The setting stands in for a witness.
    let at_home = |group: &Group, id| {
        let mut config = group.config(id);
        config.disk_trust.never_rolled_back = true;
        config.disk_trust.generations_file = Some(group.path(&format!("generations-{id}")));
        config
    };
    // Member 1 alone learns where the other two are, when they call it.
    let elsewhere = |mut config: PeerConfig| {
        config.listen.set_port(config.listen.port() + 10);
        PeerConfig { advertise: Some(config.listen.to_string()), ..config }
    };
    (1..=2).for_each(|id| group.run_with(at_home(&group, id)));
    group.run_with(elsewhere(at_home(&group, 3)));
    group.settled().await;
    group.commit(2, "before").await;
    group.stop(2);

    let mut moved = elsewhere(group.config(2));
    moved.log_dir = group.path("moved");
    moved.disk_trust.generations_file = Some(group.path("generations-moved"));
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-a").args([&group.log_dir(2), &moved.log_dir]).status().unwrap().success());
    group.run_with(moved);
    let counts = async {
        while !group.status(2).has_quorum || group.status(2).suspect {
            // Only member 1 reaches both.
            let _ = group.peer(1).hand_over(Some(MemberId(1))).await;
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    soon("it counts", counts).await;
    group.stop(3);
    group.commit(1, "sold").await;

    (1..=2).for_each(|id| group.stop(id));
    (2..=3).for_each(|id| group.run_with(at_home(&group, id)));
    until("they have met", || group.status(2).failure.is_some() || group.status(3).has_quorum)
        .await;
    assert!(!group.status(3).has_quorum, "they go on without the sale");
}
