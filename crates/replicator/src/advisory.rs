//! This member's side of advisory locks: waiting for one, and seeing to it that each hold ends.

use std::time::Duration;

use interlock_certifier::{Hold, Locks};
use interlock_writeset::{Claim, HoldId, MemberId};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::watch;

use crate::command::{Command, Reply};
use crate::shared::Shared;
use crate::{CommitError, Standing};

#[derive(Default)]
pub struct Advisory {
    /// The locks as far as the log is read, which no snapshot on this member is ahead of.
    locks: watch::Sender<Locks>,
    /// The holds that a backend here has asked for, and not yet let go of.
    live: Mutex<FxHashSet<HoldId>>,
    /// Standing holds whose eviction has been proposed.
    evicted: Mutex<FxHashSet<HoldId>>,
}

impl Advisory {
    pub fn publish(&self, locks: &Locks) {
        if *self.locks.borrow() != *locks {
            self.locks.send_replace(locks.clone());
        }
    }
}

/// Says whether the lock was granted. Whatever comes of it, [`let_go`] must follow.
pub async fn take(
    shared: &Shared,
    id: HoldId,
    claim: Claim,
    patience: Duration,
) -> Result<bool, CommitError> {
    let (began, hold) = (shared.now(), Hold { id, member: shared.config.member, claim });
    shared.advisory.live.lock().insert(id);
    let mut locks = shared.advisory.locks.subscribe();
    while shared.submit(Command::Lock(id, claim)).await? != Reply::Granted(true) {
        let left = patience.saturating_sub(shared.now() - began);
        tokio::select! {
            biased;
            () = std::future::ready(()), if left.is_zero() => return Ok(false),
            standing = shared.out_of_service() => return Err(CommitError::Refused(standing)),
            () = tokio::time::sleep(left) => return Ok(false),
            _ = locks.wait_for(|locks| locks.would_grant(&hold)) => {}
        }
    }
    Ok(true)
}

/// A member that is cut off must assume that the others have taken its locks.
pub fn is_held(shared: &Shared, id: HoldId) -> bool {
    matches!(shared.standing(), Standing::Online | Standing::Lagging)
        && shared.advisory.locks.borrow().is_held(id)
}

/// Ends a hold. Proposals keep their order, so this lands after the command that asked for it,
/// and before the needless eviction that [`evict_orphans`] may propose meanwhile.
pub fn let_go(shared: &Shared, id: HoldId) {
    shared.announce(Command::Unlock(id));
    shared.advisory.live.lock().remove(&id);
}

/// Waits until the log has ended a hold.
pub async fn ended(shared: &Shared, id: HoldId) {
    let _ = shared.advisory.locks.subscribe().wait_for(|locks| !locks.is_held(id)).await;
}

/// Evicts this member's holds from an earlier life, and those of members that are `gone`.
pub fn evict_orphans(shared: &Shared, gone: impl Fn(MemberId) -> bool) {
    let advisory = &shared.advisory;
    let (locks, live) = (advisory.locks.borrow(), advisory.live.lock());
    let mut evicted = advisory.evicted.lock();
    evicted.retain(|&id| locks.is_held(id));
    for hold in locks.holds() {
        let is_ours = hold.member == shared.config.member;
        let is_orphan = if is_ours { !live.contains(&hold.id) } else { gone(hold.member) };
        if is_orphan && evicted.insert(hold.id) {
            shared.announce(Command::Evict(hold.id));
        }
    }
}
