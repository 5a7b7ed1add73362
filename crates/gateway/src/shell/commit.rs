//! Gets a write set its verdict from the group.
//!
//! By now the backend has handed the write set off and rolled back (`conversation/hand_off.rs`).
//! The outcome goes back to the conversation, which answers the client (`conversation/verdict.rs`).

use std::os::unix::net::UnixDatagram;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use interlock_replicator::{
    CommitError, CommitGuards, Fence, KeptLocks, Replicator, Turn, Undecided,
};
use interlock_writeset::{Reserver, Verdict, WriteSet, codec};

use super::client::ClientTask;
use super::event_loop::EventLoop;
use super::turns::FENCE_TIME_MAX;
use super::{Attachment, now};
use crate::conversation::Need;
use crate::pool::RoleId;
use crate::{LatencyStage, errors};

/// What a write set holds from its hand-off until its verdict. Dropping this releases it.
#[derive(Default)]
pub struct HandOffGuards {
    fence: Option<Fence>,
    /// Its locks in the group.
    pub locks: Option<KeptLocks>,
    /// Its rows, for which other writers on this member wait.
    pub rows: Option<Undecided>,
}

impl ClientTask<'_> {
    /// Submits the conversation's write set, waits for the verdict, and hands that to the
    /// conversation. It gives up if the conversation stops needing one, as when its client has
    /// gone.
    pub(super) async fn commit(&mut self) {
        let Attachment { replicator, hot, .. } = &**self.attachment;
        let event_loop = &self.slot.event_loop;
        let is_job = self.conversation.is_job();
        // A job may take hours, and must not count towards the commits in flight.
        let _committing = (!is_job).then(|| Committing::begin(event_loop, self.role));

        let mut write_set = self.conversation.write_set();
        let (turn, fence) = self.contention.before_commit(hot, &mut write_set);
        let outcome = if is_job {
            drop(turn);
            Box::pin(self.commit_job(&write_set)).await
        } else {
            let submitted = submit(replicator, write_set.clone(), turn, self.guards.rows.take());
            self.during(Need::Verdict, pin!(submitted)).await
        };
        let Some(outcome) = outcome else { return };
        self.contention.after_commit(hot, &write_set, &outcome);
        drop(fence);

        event_loop.stats().commits += u64::from(outcome == Ok(Verdict::Commit));
        self.conversation.on_verdict(outcome, now());
    }

    /// Keeps a transaction's fence and locks from its hand-off until its write set is decided or
    /// given up.
    pub(super) fn guard_hand_off(&mut self) {
        let replicator = &self.attachment.replicator;
        if let Some(holdings) = self.conversation.take_holdings() {
            if let Some(id) = holdings.fence {
                self.guards.fence = Some(replicator.fence(id));
            }
            if let Some(held) = holdings.locks {
                self.guards.locks = replicator.keep_locks(held);
            }
            if let Some(xid) = holdings.xid {
                self.guards.rows = Some(replicator.keep_rows(xid));
            }
        }
        if !self.conversation.holds_write_set() {
            self.guards = HandOffGuards::default();
        }
    }

    /// Passes a verdict on to the backend, if that waits for one. Returns false if the session had
    /// to be closed.
    pub(super) fn wake_backend(&mut self) -> bool {
        let Some(wakeup) = self.conversation.take_wakeup() else { return true };
        let sent = UnixDatagram::unbound().and_then(|socket| {
            socket.set_nonblocking(true)?;
            socket.send_to(wakeup.sqlstate.as_bytes(), &*wakeup.socket)
        });
        if sent.is_err() {
            self.conversation.terminate(&errors::backend_lost());
        }
        sent.is_ok()
    }
}

/// Gives a write set to the replicator, and returns its verdict. `turn` passes on right behind it.
///
/// While a fence turns it away it is submitted again, for about as long as a batch's fence stands.
/// That is safe, since a write set that loses leaves no trace. It then loses only if it really
/// conflicts with whatever the fence was for.
pub async fn submit(
    replicator: &Replicator,
    write_set: Bytes,
    mut turn: Option<Turn>,
    mut rows: Option<Undecided>,
) -> Result<Verdict, CommitError> {
    let mut first_refused_at = None;
    loop {
        let guards = CommitGuards { turn: turn.take(), rows: rows.take() };
        let outcome = replicator.commit(write_set.clone(), guards).await;
        if let Ok(verdict) = outcome {
            replicator.hold_back(verdict).await;
        }
        if !matches!(outcome, Ok(Verdict::Reserved { by: Reserver::Fence(_), .. }))
            || !may_resubmit(&decode(&write_set))
            || *first_refused_at.get_or_insert_with(now) + FENCE_TIME_MAX <= now()
        {
            return outcome;
        }
    }
}

/// Whether a write set is still good after a refusal. A schema change must start again, and so
/// must a transaction whose own fence or advisory locks have fallen with that verdict.
fn may_resubmit(set: &WriteSet) -> bool {
    set.fence.is_none() && set.job.is_none() && !set.locks.is_some_and(|it| it.confirms_release)
}

/// Decodes a write set. One that is malformed counts as empty, since the replicator refuses it.
pub fn decode(write_set: &[u8]) -> WriteSet<'_> {
    codec::decode(write_set).unwrap_or_default()
}

/// Counts towards the commits in flight until it is dropped.
pub struct Committing<'a> {
    event_loop: &'a EventLoop,
    role: RoleId,
    since: Duration,
}

impl<'a> Committing<'a> {
    /// Starts to count a commit of this role.
    pub fn begin(event_loop: &'a EventLoop, role: RoleId) -> Self {
        event_loop.pool.borrow_mut().begin_commit(role);
        Self { event_loop, role, since: now() }
    }
}

impl Drop for Committing<'_> {
    fn drop(&mut self) {
        let now = now();
        self.event_loop.pool.borrow_mut().end_commit(self.role);
        self.event_loop.admit(now);
        self.event_loop.record(LatencyStage::Commit, now - self.since);
    }
}
