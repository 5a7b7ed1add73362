//! Members whose builds support different format versions.

use interlock_peer::Peer;
use interlock_writeset::{FormatRange, FormatVersion, MemberId};

use crate::group::{Group, until};

const OLD: (u16, u16) = (1, 1);
const NEW: (u16, u16) = (1, 2);
const NEWER: (u16, u16) = (2, 3);

fn restart(group: &mut Group, id: u64, (oldest, newest): (u16, u16)) {
    if group.running().contains(&id) {
        group.stop(id);
    }
    group.formats = FormatRange { oldest: FormatVersion(oldest), newest: FormatVersion(newest) };
    group.run(id);
}

fn format_of(peer: &Peer) -> u16 {
    peer.status().borrow().format.0
}

fn has_given_up(peer: &Peer) -> bool {
    peer.status().borrow().unsupported_format.is_some()
}

/// A group whose log says that all its members support format 2.
async fn upgraded() -> Group {
    let mut group = Group::start(3).await;
    for id in 1..=3 {
        restart(&mut group, id, NEW);
        group.settled().await;
    }
    let is_recorded =
        |id| group.peer(id).status().borrow().newest_formats.values().all(|it| it.0 == 2);
    until("all are on record", || (1..=3).all(is_recorded)).await;
    group
}

/// Asks the leader itself, as `interlock upgrade finalize` would if it had looked a moment too soon.
#[tokio::test]
async fn the_leader_does_not_raise_the_format_past_a_member_that_has_gone_back() {
    let mut group = upgraded().await;
    restart(&mut group, 3, OLD);
    group.commit(3, "back").await;
    let work = async {
        let is_known = || group.peer(1).status().borrow().newest_formats[&MemberId(3)].0 == 1;
        until("it is on record", is_known).await;
        for number in 0..200 {
            group.commit(3, number.to_string()).await;
        }
    };
    tokio::select! {
        biased;
        Ok(()) = group.peer(1).raise_format(FormatVersion(2)) => panic!("it was raised"),
        () = work => {}
    }
    assert!((1..=3).all(|id| format_of(group.peer(id)) == 1));
}

/// The leader still counts it as in touch, so this raise may go through or not.
#[tokio::test]
async fn a_member_that_goes_back_during_a_raise_either_stops_it_or_stops_itself() {
    let mut group = upgraded().await;
    let leader = group.settled().await;
    let other = leader % 3 + 1;
    group.stop(other);
    let peer = group.peer(leader).clone();
    let raise = tokio::spawn(async move { peer.raise_format(FormatVersion(2)).await });
    tokio::task::yield_now().await;
    restart(&mut group, other, OLD);
    until("one of the two has happened", || {
        let status = group.peer(leader).status().borrow().clone();
        let is_on_record = status.newest_formats[&MemberId(other)].0 == 1;
        if status.format.0 == 2 { has_given_up(group.peer(other)) } else { is_on_record }
    })
    .await;
    raise.abort();

    restart(&mut group, other, NEW);
    group.peer(other).raise_format(FormatVersion(2)).await.unwrap();
    group.commit(other, "after").await;
    assert_eq!(group.commands(other).await, group.commands(leader).await);
}

#[tokio::test]
async fn a_build_that_has_dropped_the_groups_format_is_let_in_only_after_the_raise() {
    let mut group = upgraded().await;
    restart(&mut group, 3, NEWER);
    let reason = |peer: &Peer| peer.status().borrow().waiting_for.clone().unwrap_or_default();
    until("it is told why", || reason(group.peer(3)).contains("supports formats 1 and 2")).await;
    group.commit(1, "without it").await;
    assert!(!has_given_up(group.peer(3)));

    restart(&mut group, 3, NEW);
    group.peer(3).raise_format(FormatVersion(2)).await.unwrap();
    restart(&mut group, 3, NEWER);
    group.commit(3, "with it").await;
}
