//! Gets a client's transaction the turns, the convoy or the fence that `hot` advises, and reports
//! back what came of it.

use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;
use std::time::Duration;

use bytes::Bytes;
use interlock_replicator::{CommitError, Fence, Turn};
use interlock_writeset::{Claim, FenceId, Key, Verdict, WriteSet, codec};
use parking_lot::Mutex;
use tokio::time::{Sleep, sleep, timeout};

use super::client::ClientTask;
use super::commit::decode;
use super::convoy::{ConvoyKey, Rider};
use super::lease::PoolRole;
use super::{Attachment, now};
use crate::conversation::Need;
use crate::hot::{
    COOLS_AFTER, ConvoyQueues, FenceEscalation, FenceScope, Fingerprint, Fingerprints, Heat, Retry,
    RetryLimits,
};
use crate::{AbortCause, LatencyStage};

/// A transaction that has not reached its commit by then goes on without its turns. Other members
/// take a turn away only later, and that empties this member's whole queue.
const TURN_TIME_MAX: Duration = Duration::from_millis(40);

/// Likewise for a batch and its fence, which keeps others waiting for as long as it stands.
pub const FENCE_TIME_MAX: Duration = Duration::from_secs(2);

/// A transaction that has queued this long for a row gets 53000. That is thousands ahead of it.
const TURN_WAIT_MAX: Duration = Duration::from_secs(30);

/// A retry that has been held back this long runs anyway. Its kind may be losing to another, and
/// not to itself.
const RETRY_WAIT_MAX: Duration = Duration::from_secs(1);

/// What all loops of a member know about hot rows.
#[derive(Default)]
pub struct HotRows {
    heat: Mutex<Heat>,
    /// Spares ordinary transactions the lock.
    any: AtomicBool,
    retries: Mutex<RetryLimits>,
    pub convoy_queues: Mutex<ConvoyQueues<ConvoyKey, Rider>>,
}

impl HotRows {
    /// Calls `use_it` with the record of hot rows locked.
    pub fn with<R>(&self, use_it: impl FnOnce(&mut Heat) -> R) -> R {
        let mut heat = self.heat.lock();
        let result = use_it(&mut heat);
        if self.any.load(Relaxed) != heat.any_hot() {
            self.any.store(heat.any_hot(), Relaxed);
        }
        result
    }
}

/// What one connection has learned about hot rows, and the turn or fence that it holds.
#[derive(Default)]
pub struct Contention {
    /// Of the running transaction, unless it has lost, or began when nothing was contended.
    fingerprints: Fingerprints,
    retry: Retry,
    /// The shape of the last transaction, if that was a retry.
    retried: Option<Fingerprint>,
    /// The last row that the running transaction has waited for.
    awaited: Option<Key>,
    pub escalation: FenceEscalation,
    priority: Option<Box<HeldPriority>>,
}

/// What the running transaction keeps others waiting with. Dropping it lets them go.
struct HeldPriority {
    turn: Option<Turn>,
    fence: Option<Fence>,
    expiry: Pin<Box<Sleep>>,
}

impl Contention {
    /// Whether the running transaction holds a turn or a fence.
    pub fn keeps_others_waiting(&self) -> bool {
        self.priority.is_some()
    }

    /// Gives up a turn or a fence that has been held for too long.
    pub fn poll_expiry(&mut self, cx: &mut Context) {
        self.priority.take_if(|it| it.expiry.as_mut().poll(cx).is_ready());
    }

    fn hold_turn(&mut self, turn: Turn) {
        let expiry = Box::pin(sleep(TURN_TIME_MAX));
        self.priority = Some(Box::new(HeldPriority { turn: Some(turn), fence: None, expiry }));
    }

    fn hold_fence(&mut self, fence: Fence) {
        let expiry = Box::pin(sleep(FENCE_TIME_MAX));
        self.priority = Some(Box::new(HeldPriority { turn: None, fence: Some(fence), expiry }));
    }

    /// Records that a statement has waited for this row.
    pub fn waited(&mut self, hot: &HotRows, row: Key) {
        hot.with(|heat| heat.waited(row, now()));
        self.awaited = Some(row);
    }

    /// Records that the transaction was rolled back before it had a write set.
    pub fn lost(&mut self, cause: AbortCause) {
        if matches!(cause, AbortCause::LocalConflict | AbortCause::Preempted) {
            self.fingerprints = Fingerprints::default();
            self.retry = self.awaited.take().map_or(Retry::AfterLoss, Retry::AfterConflict);
            self.escalation.lost(&[]);
        }
    }

    /// Learns which hot rows the transaction has written, and gives up its turn and its fence to
    /// the commit. An ordinary transaction has neither, and then this does nothing.
    pub fn before_commit(
        &mut self,
        hot: &HotRows,
        write_set: &mut Bytes,
    ) -> (Option<Turn>, Option<Fence>) {
        let fingerprints = std::mem::take(&mut self.fingerprints);
        if !fingerprints.is_empty() {
            let claims = claims_of(write_set);
            hot.with(|heat| heat.learn(&[&fingerprints], &claims, now()));
        }
        let (turn, mut fence) =
            self.priority.take().map(|it| (it.turn, it.fence)).unwrap_or_default();
        if let Some(id) = fence.as_ref().map(Fence::id)
            && let Ok(set) = codec::decode::<WriteSet>(write_set)
        {
            match set.fence {
                // A schema change has raised a fence of its own, and ours would be in its way.
                Some(_) => drop(fence.take()),
                None => *write_set = codec::encode(&WriteSet { fence: Some(id), ..set }).into(),
            }
        }
        (turn, fence)
    }

    /// Remembers on which row a write set has lost, if it has, for the connection's next try.
    pub fn after_commit(
        &mut self,
        hot: &HotRows,
        write_set: &[u8],
        outcome: &Result<Verdict, CommitError>,
    ) {
        match *outcome {
            Ok(Verdict::Conflict { claim, key, .. }) => {
                let set = decode(write_set);
                if let Some((_, claim)) = set.all_claims().nth(claim as usize) {
                    hot.with(|heat| heat.lost(claim, now()));
                }
                self.retry = Retry::AfterConflict(key);
                self.escalation.lost(&set.claims);
            }
            Ok(Verdict::Reserved { .. }) => {}
            _ => self.escalation = FenceEscalation::default(),
        }
    }

    /// Records that the transaction has ended without a write set, and lets others go.
    pub fn ended(&mut self, hot: &HotRows) {
        self.priority = None;
        if self.retry == Retry::No {
            self.escalation = FenceEscalation::default();
        }
        let fingerprints = std::mem::take(&mut self.fingerprints);
        if !fingerprints.is_empty() {
            hot.with(|heat| heat.learn(&[&fingerprints], &[], now()));
        }
    }
}

/// Waits for a turn at these rows.
pub async fn queue_for(attachment: &Attachment, keys: &[Key]) -> Result<Turn, CommitError> {
    let keep_hot =
        || attachment.hot.with(|heat| keys.iter().for_each(|&key| heat.contended(key, now())));
    let mut queued = pin!(attachment.replicator.turn(keys));
    let turn = loop {
        match timeout(COOLS_AFTER / 2, &mut queued).await {
            Ok(turn) => break turn?,
            // In a long queue, a member may go without a turn for longer than a row stays hot.
            Err(_) => keep_hot(),
        }
    };
    if turn.contended() {
        keep_hot();
    }
    Ok(turn)
}

/// All claims of a write set. Under READ COMMITTED those on rows are late claims.
pub fn claims_of(write_set: &[u8]) -> Vec<Claim> {
    decode(write_set).all_claims().map(|(_, claim)| claim).collect()
}

impl ClientTask<'_> {
    /// Gets the transaction a turn, a place in a convoy or a fence, if it is likely to lose
    /// without. Returns false if it no longer needs a backend.
    pub(super) async fn contend(&mut self, role: &PoolRole) -> bool {
        let hot = &self.attachment.hot;
        self.contention.priority = None;
        self.contention.awaited = None;
        if let Some(shape) = self.contention.retried.take() {
            hot.retries.lock().count(shape, self.contention.retry != Retry::No, now());
        }
        if !hot.any.load(Relaxed) && !self.contention.escalation.has_begun() {
            return true;
        }
        let fingerprints = self.conversation.fingerprints(role.oid);
        if fingerprints.is_empty() {
            return true;
        }
        let retry = std::mem::take(&mut self.contention.retry);
        let now = now();
        if let Some(scope) = self.contention.escalation.take_scope() {
            self.contention.fingerprints = fingerprints;
            return Box::pin(self.raise_fence(scope)).await;
        }
        let retried = fingerprints.iter().next().filter(|_| retry != Retry::No);
        let queue = retried.and_then(|shape| hot.retries.lock().queue(shape, rand::random(), now));
        // If retries keep losing, the row that this one lost on is not the one that it will want.
        let hint = if queue.is_some() { Retry::No } else { retry };
        let (mut keys, may_batch) =
            hot.with(|it| (it.advise(&fingerprints, hint, now), it.may_batch(&fingerprints, now)));
        let queue = queue.filter(|_| keys.is_empty());
        keys.extend(queue);
        if !keys.is_empty() && may_batch && self.conversation.take_barrier_back() {
            self.contention.retry = retry;
            return false;
        }
        self.contention.retried = retried;
        if !keys.is_empty()
            && may_batch
            && let Some(batched) = self.conversation.enqueue_in_convoy()
        {
            self.contention.escalation = FenceEscalation::default();
            Box::pin(self.run_in_convoy(batched, fingerprints, keys, role)).await;
            return false;
        }
        self.contention.fingerprints = fingerprints;
        // With locking it queues for the row itself, and need not keep others waiting before that.
        keys.is_empty()
            || self.conversation.session().locking
            || Box::pin(self.wait_for_turns(&keys, queue.is_some())).await
    }

    // If either of these two fails, the member is out of service, which the transaction will be
    // told in the usual way.

    async fn raise_fence(&mut self, scope: FenceScope) -> bool {
        let keys = match scope {
            FenceScope::Rows(keys) => keys,
            FenceScope::Tables(tables) => {
                let lockable = pin!(self.attachment.roles.lockable(tables));
                let Some(keys) = self.during(Need::Backend, lockable).await else { return false };
                keys
            }
        };
        if keys.is_empty() {
            return true;
        }
        let fence = self.attachment.replicator.fence(FenceId(rand::random()));
        let raised = self.during(Need::Backend, pin!(fence.enclose(keys))).await;
        if matches!(raised, Some(Ok(_))) {
            self.contention.hold_fence(fence);
        }
        raised.is_some()
    }

    async fn wait_for_turns(&mut self, keys: &[Key], is_retry_limit: bool) -> bool {
        let wait_max = if is_retry_limit { RETRY_WAIT_MAX } else { TURN_WAIT_MAX };
        let queued = queue_for(self.attachment, keys);
        let began = now();
        let queued = timeout(wait_max, queued);
        let waited = self.during(Need::Backend, pin!(queued)).await;
        self.slot.event_loop.record(LatencyStage::Turn, now() - began);
        match waited {
            Some(Ok(Ok(turn))) => {
                turn.hurry(&self.slot.event_loop.busy_poll);
                self.contention.hold_turn(turn);
            }
            Some(Ok(Err(_))) => {}
            Some(Err(_)) if is_retry_limit => {}
            Some(Err(_)) => return !self.conversation.shed(),
            None => return false,
        }
        true
    }
}
