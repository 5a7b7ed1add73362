//! A turn at some hot rows, which is a lock that the gateway takes before a transaction's snapshot.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use interlock_link::{
    Lock, LockMode, LockRelease, LockReply, LockRequest, LockRpc, LockScope, WaitPolicy,
};
use interlock_peer::BusyPoll;
use interlock_writeset::{Key, LockOwner, Registration};

use super::rpc::answer;
use crate::CommitError;
use crate::command::LogCommand;
use crate::in_flight::next_command_id;
use crate::state::ReplicatorState;

/// The right to be the next to try for some hot rows. It ends when this is dropped, and the manager
/// takes it away after about 100 ms.
pub struct Turn {
    shared: Arc<ReplicatorState>,
    owner: LockOwner,
    /// The registration that it was granted under, and whether it had to wait.
    grant: Option<(Registration, bool)>,
}

impl Turn {
    /// Waits for a turn at each of these keys, in order.
    pub(crate) async fn take(
        shared: &Arc<ReplicatorState>,
        keys: &[Key],
    ) -> Result<Self, CommitError> {
        let owner = LockOwner { pid: 0, serial: next_command_id().0 };
        let locks = keys.iter().map(|&key| Lock { key, mode: LockMode::Turn }).collect();

        let request = LockRequest {
            owner,
            number: 0,
            scope: LockScope::Transaction,
            policy: WaitPolicy::Block,
            locks,
        };
        // Made before the wait, so that giving that up leaves the queue.
        let mut turn = Self { shared: shared.clone(), owner, grant: None };
        match answer(shared, LockRpc::Acquire { request, timeout: None, with_barrier: false }).await
        {
            LockReply::Granted(grant) => turn.grant = Some((grant.registration, grant.has_waited)),
            _ => return Err(CommitError::Refused(shared.service_state())),
        }
        Ok(turn)
    }

    /// Whether others were ahead in the queue, which shows that the row is still hot.
    pub fn contended(&self) -> bool {
        self.grant.is_some_and(|(_, has_waited)| has_waited)
    }

    /// Has the caller's thread poll instead of sleeping, and those that its commit will pass
    /// through, if a queue is waiting for them and they have nothing else to do.
    pub fn hurry(&self, own: &BusyPoll) {
        if self.contended() && self.shared.is_log_quiet.load(Relaxed) {
            [own, self.shared.peer.busy_poll(), &self.shared.busy_poll]
                .into_iter()
                .for_each(BusyPoll::extend);
        }
    }

    /// The command that ends it at its place in the log, which is right behind its write set.
    pub(crate) fn end_in_log(&self) -> Option<Bytes> {
        let end = |(registration, _)| LogCommand::Release(registration, self.release());
        self.grant.map(|grant| end(grant).encode(next_command_id()))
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

impl ReplicatorState {
    /// Notes that the end of a turn was read from the log together with this many commits. If it
    /// was alone, a whole queue probably awaits the next, so the leader polls for that. Otherwise
    /// the threads are busy anyway.
    pub fn turn_passed(&self, commits: usize) {
        self.is_log_quiet.store(commits <= 1, Relaxed);
        if commits <= 1 && self.peer.status().borrow().leader == Some(self.config.member) {
            self.peer.busy_poll().extend();
        }
    }
}
