//! Keeps this member's entry in the group's membership true: its vote, and its address.

use std::sync::Arc;
use std::time::Duration;

use interlock_peer::PeerStatus;
use tokio::time::{sleep, timeout};

use crate::member::Member;

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The log may have been closed and opened again meanwhile.
const REST_MAX: Duration = Duration::from_secs(1);

pub async fn watch(member: Arc<Member>) {
    let (id, address) = (member.config.id, member.config.peers.address());
    let has_moved = |group: &PeerStatus| {
        group.has_quorum && group.addresses.get(&id).is_some_and(|logged| *logged != address)
    };
    loop {
        sleep(LOOK_EVERY).await;
        let Ok(mut group) = member.peer().map(|peer| peer.status()) else { continue };
        let has_work = |group: &PeerStatus| group.learners.contains(&id) || has_moved(group);
        if timeout(REST_MAX, group.wait_for(has_work)).await.is_err() {
            continue;
        }
        // A peer that was held across a wait would keep its log locked.
        let Ok(peer) = member.peer() else { continue };
        peer.set_serves(member.could_commit());
        if has_moved(&group.borrow()) {
            peer.ask_to_move(address.clone());
        }
    }
}
