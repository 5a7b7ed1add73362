//! Spares a transfer when only the leader's log is too short, as after its disk was nearly full.
//!
//! A follower gets entries from the leader alone. So it asks for the lead to move to a member that still has them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlock_peer::Peer;
use tokio::time::timeout;

use crate::member::Member;
use crate::{Listing, State, Status};

/// After this long the member fetches a database after all.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(15);

const ASK_AGAIN: Duration = Duration::from_millis(500);

/// Returns whether this member now follows a leader whose log reaches back to its own.
pub async fn find(member: &Member, peer: &Peer) -> bool {
    let (readable, mut status) = (peer.log_figures().readable, peer.status());
    // An empty log is never continued. A leader that left before this member had caught up would do so again.
    if readable == 0 || readable < member.longer_log_sought_at.load(Relaxed) {
        return false;
    }
    let would_do = |it: &&Status| {
        it.id != member.config.id
            && it.log.base <= readable
            && it.voters.contains(&it.id)
            && it.replication.is_some()
            && it.state != State::Lagging
    };
    let may_yet_answer = |it: &Listing| it.status.is_none() && peer.is_connected(it.id);
    let ask = async {
        loop {
            let group = member.group().await;
            let statuses = || group.iter().filter_map(|it| it.status.as_ref());
            // One that is itself behind the leader's log cannot lead.
            let latest_base = statuses().map(|it| it.log.base).max();
            let fit = statuses().filter(would_do).filter(|it| Some(it.log.last) >= latest_base);
            match fit.max_by_key(|it| (it.leader, it.applied)) {
                Some(Status { id, leader: false, .. }) => {
                    tracing::info!("asking member {id} to lead: its log reaches back to this one");
                    let _ = peer.hand_over(Some(*id)).await;
                }
                None if !group.iter().any(may_yet_answer) => return,
                _ => {}
            }
            tokio::time::sleep(ASK_AGAIN).await;
        }
    };
    tokio::select! {
        biased;
        is_reached = async { status.wait_for(|it| !it.needs_state).await.is_ok() } => {
            member.longer_log_sought_at.store(peer.commit_index(), Relaxed);
            is_reached
        }
        _ = timeout(SEARCH_TIME_MAX, ask) => false,
    }
}
