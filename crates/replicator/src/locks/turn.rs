//! A turn at some hot rows, which is a lock that is taken before the snapshot.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use interlock_link::{
    Lock, LockAnswer, LockAsk, LockMode, LockRelease, LockRequest, LockScope, WaitPolicy,
};
use interlock_peer::BusyPoll;
use interlock_writeset::{Key, LockOwner, Registration};

use super::requests::answer;
use crate::CommitError;
use crate::command::Command;
use crate::state::{Shared, next_ticket};

/// One that is sent away so often goes on without its turn. If all did so at once, they would queue for the row's
/// lock, and make the next holders late too.
const REQUESTS_MAX: usize = 4;

/// The right to be the next to try for some hot rows. It ends when this is dropped, and the manager
/// takes it away after about 100 ms, or later in a slow group.
pub struct Turn {
    shared: Arc<Shared>,
    owner: LockOwner,
    /// The registration that it was granted under, and whether it had to wait.
    grant: Option<(Registration, bool)>,
}

impl Turn {
    pub(crate) async fn take(shared: &Arc<Shared>, keys: &[Key]) -> Result<Self, CommitError> {
        for _ in 1..REQUESTS_MAX {
            if let (turn, true) = Self::request(shared, keys).await? {
                return Ok(turn);
            }
        }
        Ok(Self::request(shared, keys).await?.0)
    }

    /// With it comes whether all was granted. The manager sends a member's waiters away when one of its holders is late.
    async fn request(shared: &Arc<Shared>, keys: &[Key]) -> Result<(Self, bool), CommitError> {
        let owner = LockOwner { pid: 0, serial: next_ticket().0 };
        let locks = keys.iter().map(|&key| Lock { key, mode: LockMode::Turn }).collect();
        let (scope, policy) = (LockScope::Transaction, WaitPolicy::Block);
        let request = LockRequest::new(owner, 0, scope, policy, locks);
        // Made before the wait, so that giving that up leaves the queue.
        let mut turn = Self { shared: shared.clone(), owner, grant: None };
        match answer(shared, LockAsk::Acquire { request, timeout: None, log_after: None }).await {
            LockAnswer::Granted(grant) => {
                turn.grant = Some((grant.registration, grant.has_waited));
                Ok((turn, grant.granted.len() == keys.len()))
            }
            _ => Err(CommitError::Refused(shared.standing())),
        }
    }

    /// Whether others were ahead in the queue, which shows that the row is still hot.
    pub fn contended(&self) -> bool {
        self.grant.is_some_and(|(_, has_waited)| has_waited)
    }

    /// Keeps the caller's thread awake, and those that its commit will pass through, if a queue is
    /// waiting for them and they have nothing else to do.
    pub fn hurry(&self, own: &BusyPoll) {
        if self.contended() && self.shared.is_log_quiet.load(Relaxed) {
            [own, self.shared.peer.busy_poll(), &self.shared.busy_poll]
                .into_iter()
                .for_each(BusyPoll::call);
        }
    }

    /// The command that ends it at its place in the log, which is right behind its write set.
    pub(crate) fn end_in_log(&self) -> Option<Bytes> {
        let end = |(registration, _)| Command::Release(registration, self.release());
        self.grant.map(|grant| end(grant).encode(next_ticket()))
    }

    fn release(&self) -> LockRelease {
        LockRelease {
            owner: self.owner,
            scope: LockScope::Transaction,
            requests: 0..=0,
            is_barrier: false,
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.shared.locks.with(|proxy| proxy.release(self.release()));
    }
}
