//! Keeps a replica from showing a commit that may yet be voided without it. It applies only what another member has.

use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use interlock_peer::PeerStatus;
use interlock_writeset::{MemberId, Position, codec};
use serde::{Deserialize, Serialize};

use crate::state::Shared;
use crate::{Failure, Standing};

pub const PROOF_CHANNEL: u8 = 31;

/// What a member that counts in voiding tells the replicas.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Proof {
    /// It has applied each commit up to here, or knows of its void.
    pub applied: Position,
    /// The last commit that it knows to be voided for failing.
    pub last_voided: Position,
}

/// One that is recovering may have passed a void in an earlier life, and not have read it again.
pub fn prove_to(shared: &Shared, replicas: &[MemberId]) {
    if replicas.is_empty() || shared.is_replica() || shared.standing() == Standing::Recovering {
        return;
    }
    // The apply loop stores them in the other order.
    let applied = shared.applied.borrow().position;
    let last_voided = Position(shared.voiding.last_known_void.load(Acquire));
    let note = bytes::Bytes::from(codec::encode(&Proof { applied, last_voided }));
    replicas.iter().for_each(|&to| shared.peer.tell(Some(to), PROOF_CHANNEL, note.clone()));
}

/// The leader tells the replicas of each batch. The others do so only at the ticks of flow control.
pub async fn prove_while_leading(shared: Arc<Shared>) -> Result<(), Failure> {
    let (mut status, mut applied) = (shared.peer.status(), shared.applied.subscribe());
    let is_due =
        |it: &PeerStatus| it.leader == Some(shared.config.member) && !it.replicas.is_empty();
    while let Ok(replicas) = status.wait_for(is_due).await.map(|it| it.replicas.clone()) {
        prove_to(&shared, &replicas);
        let _ = applied.changed().await;
    }
    Ok(())
}
