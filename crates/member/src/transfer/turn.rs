//! Keeps the replicas from giving up all their databases at once, since the voters may be lost during the copies.
//!
//! A replica first tells the others not to count on its database, and then asks what they keep. So of two that
//! go at the same moment, at least one sees that the other does.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use interlock_peer::transfer::{ASK_AGAIN, Holding, replica_is_spared};
use interlock_peer::{Index, Peer};
use interlock_writeset::MemberId;
use tokio::time::sleep;

use crate::error::Result;
use crate::group::peer_rpc::{self, Request, SLOW_LINK_WAIT_MAX, within};
use crate::member::Member;
use crate::{State, Status};

/// A replica that is silent for this long is taken to keep nothing, until it is asked again.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

const WAITING: &str = "this replica needs a newer database, and keeps its own until half of the other \
                       replicas have one as good; start those that are down, or remove them";

/// While this lasts, the member may give up its database, and no other counts on that.
pub struct Turn<'a>(&'a Member);

impl<'a> Turn<'a> {
    fn begin(member: &'a Member) -> Self {
        member.recipient.lock().set_withdrawn(true);
        Self(member)
    }

    /// Returns nothing if the member must think again: it has no more need of `donor`, or the group has no leader.
    pub async fn wait(member: &'a Member, peer: &Peer, donor: MemberId) -> Result<Option<Self>> {
        let (holding, readable) = (member.recipient.lock().holding(), peer.log_figures().readable);
        let Some(own) = holding.filter(|_| readable > 0).map(|it| (it, readable)) else {
            return Ok(Some(Self::begin(member)));
        };
        loop {
            // This member's own log may be too old to know them.
            let mut others = within(SLOW_LINK_WAIT_MAX, status(peer, donor)).await?.replicas;
            if !others.contains(&member.config.id) {
                return Ok(Some(Self::begin(member)));
            }
            others.retain(|&it| it != member.config.id);
            // One that has no chance must not hide its database from those who wait for it.
            if is_spared(peer, own, &others).await {
                let turn = Self::begin(member);
                if is_spared(peer, own, &others).await {
                    return Ok(Some(turn));
                }
            } else {
                member.enter(State::Transferring, WAITING);
            }
            // Two that have made way for each other do not try again together.
            sleep(ASK_AGAIN.mul_f64(1.0 + 2.0 * rand::random::<f64>())).await;
            let group = peer.status().borrow().clone();
            if group.leader.is_none() || member.recipient.lock().need(group.needs_state).is_none() {
                return Ok(None);
            }
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.recipient.lock().set_withdrawn(false);
    }
}

async fn is_spared(peer: &Peer, own: (Holding, Index), others: &[MemberId]) -> bool {
    let ask = |(at, id)| async move { (at, within(ANSWER_WAIT_MAX, status(peer, id)).await) };
    let mut answers = FuturesUnordered::from_iter(others.iter().copied().enumerate().map(ask));
    let mut kept = vec![None; others.len()];
    while !replica_is_spared(own, &kept) {
        let Some((at, answer)) = answers.next().await else { return false };
        kept[at] = answer.ok().and_then(|it| Some((it.kept_database()?, it.log.readable)));
    }
    true
}

async fn status(peer: &Peer, id: MemberId) -> Result<Status> {
    peer_rpc::receive_status(peer_rpc::begin_patiently(peer, id, Request::Status).await?).await
}
