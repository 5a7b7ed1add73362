//! The tasks that run convoys. Each waits for a turn, takes whoever is in its queue on any loop by
//! then, runs them on one backend and gets them one verdict.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use interlock_link::Session;
use interlock_replicator::{CommitError, KeptLocks, Turn, Undecided};
use interlock_wire::startup::CancelKey;
use interlock_writeset::{Key, Verdict};
use tokio::sync::oneshot;

use super::client::ClientTask;
use super::commit::{Committing, submit};
use super::event_loop::{ClientSlot, EventLoop};
use super::lease::{BackendLease, PoolRole};
use super::turns::{claims_of, queue_for};
use super::{Attachment, now};
use crate::conversation::{
    BatchOutcome, BatchedTransaction, Conversation, ConvoyFailure, Need, split_replies,
};
use crate::hot::{Fingerprint, Fingerprints, Runner};
use crate::pool::{LeasePurpose, RoleKey};
use crate::stats::Loss;
use crate::{AbortCause, LatencyStage};

/// A convoy that has run this long is cut off, and the rider that was running goes alone.
const RUN_TIME_MAX: Duration = Duration::from_millis(250);

/// Runs in one turn. Each run that fails drops a rider, and those left wait for the next turn.
const RUNS_MAX: usize = 3;

/// What the riders of a convoy have in common.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ConvoyKey {
    keys: Vec<Key>,
    role: RoleKey,
    settings: Vec<u8>,
    /// The shape of the first statement, so that one which keeps losing takes down only those of
    /// its shape.
    shape: Option<Fingerprint>,
}

/// A client's transaction in a convoy's queue, and the way to tell it the outcome.
pub struct Rider {
    cancel_key: CancelKey,
    batched: BatchedTransaction,
    fingerprints: Fingerprints,
    outcome: oneshot::Sender<BatchOutcome>,
}

/// What a convoy has handed off.
struct ConvoyWriteSet {
    write_set: Bytes,
    _locks: Option<KeptLocks>,
    rows: Option<Undecided>,
}

/// What a runner needs to run the convoys of one queue.
#[derive(Clone)]
struct Convoy {
    event_loop: Rc<EventLoop>,
    attachment: Arc<Attachment>,
    key: ConvoyKey,
    role: PoolRole,
    session: Session,
}

impl ClientTask<'_> {
    /// Queues the transaction for a convoy at the hot rows `keys`, and gives the conversation the
    /// outcome.
    pub(super) async fn run_in_convoy(
        &mut self,
        batched: BatchedTransaction,
        fingerprints: Fingerprints,
        keys: Vec<Key>,
        role: &PoolRole,
    ) {
        let began = now();
        let session = self.conversation.session();
        let settings = session.settings().to_vec();
        let shape = fingerprints.iter().next();
        let key = ConvoyKey { keys, role: role.key, settings, shape };
        let queues = &self.attachment.hot.convoy_queues;
        let cancel_key = self.slot.cancel_key();
        let (outcome, mut answer) = oneshot::channel();
        let rider = Rider { cancel_key, batched, fingerprints, outcome };
        if queues.lock().join(&key, rider) == Runner::Needed {
            let convoy = Convoy {
                event_loop: self.slot.event_loop.clone(),
                attachment: self.attachment.clone(),
                key: key.clone(),
                role: role.clone(),
                session: session.clone(),
            };
            convoy.spawn_runner(Runner::Needed);
        }
        let outcome = poll_fn(|cx| {
            if let Poll::Ready(outcome) = Pin::new(&mut answer).poll(cx) {
                return Poll::Ready(Some(outcome));
            }
            let polled = self.poll_until_not(Need::Convoy, cx).map(|_| None);
            // Once its convoy has left, only the verdict can say whether it was canceled in time.
            let leaves = self.conversation.is_rider_canceled()
                && queues.lock().leave(&key, |rider| rider.cancel_key == cancel_key).is_some();
            if leaves { Poll::Ready(Some(Ok(BatchOutcome::Alone))) } else { polled }
        });
        if let Some(outcome) = outcome.await {
            self.conversation.complete_convoy(outcome.unwrap_or(BatchOutcome::Unknown));
        }
        self.slot.event_loop.record(LatencyStage::Convoy, now() - began);
    }
}

impl Convoy {
    fn spawn_runner(&self, runner: Runner) {
        if runner == Runner::Needed {
            tokio::task::spawn_local(self.clone().run_convoy());
        }
    }

    /// Waits for the turn, and then runs and commits one convoy.
    async fn run_convoy(self) {
        let slot = ClientSlot::take(self.event_loop.clone()).await;
        // Out of service there are no turns, and the convoy finds that out like any transaction.
        let turn = queue_for(&self.attachment, &self.key.keys).await.ok();
        let (mut riders, next) = self.attachment.hot.convoy_queues.lock().take_riders(&self.key);
        self.spawn_runner(next);
        for _ in 0..RUNS_MAX {
            riders.retain(|rider| !rider.outcome.is_closed());
            if riders.is_empty() {
                return;
            }
            let transactions: Vec<_> = riders.iter().map(|rider| &rider.batched).collect();
            match self.run(&slot, &transactions).await {
                Ok((handed_off, outcomes)) => {
                    return self.commit(handed_off, turn, riders, outcomes).await;
                }
                Err(ConvoyFailure::Whole) => return answer_all(riders, || BatchOutcome::Alone),
                Err(ConvoyFailure::Rider(at, outcome)) => {
                    let culprit = riders.remove(at);
                    if outcome == BatchOutcome::Unfit {
                        self.attachment
                            .hot
                            .with(|heat| heat.mark_unbatchable(&culprit.fingerprints, now()));
                    }
                    let _ = culprit.outcome.send(outcome);
                    // Those before it are known to get through.
                    if at > 0 {
                        self.put_back(riders.split_off(at));
                    }
                }
            }
        }
        self.put_back(riders);
    }

    fn put_back(&self, riders: Vec<Rider>) {
        let runner = self.attachment.hot.convoy_queues.lock().put_back(&self.key, riders);
        self.spawn_runner(runner);
    }

    /// Runs the transactions on one backend. Returns the write set, unless nobody wrote anything,
    /// and what the riders get on a commit.
    async fn run(
        &self,
        slot: &ClientSlot,
        transactions: &[&BatchedTransaction],
    ) -> Result<(Option<ConvoyWriteSet>, Vec<BatchOutcome>), ConvoyFailure> {
        let conversation = Conversation::convoy(&self.session, transactions, rand::random());
        let mut client = ClientTask::new(slot, &self.attachment, self.role.id, conversation);
        let leased = BackendLease::take(slot, &self.role, LeasePurpose::Turn).await;
        client.lease(leased.map_err(|_| ConvoyFailure::Whole)?);

        let mut expiry = pin!(tokio::time::sleep(RUN_TIME_MAX));
        let mut is_cut_off = false;
        let need = poll_fn(|cx| {
            let polled = client.poll_until_not(Need::Nothing, cx);
            let mut is_stuck =
                || client.conversation.is_output_full() || expiry.as_mut().poll(cx).is_ready();
            if polled.is_ready() || is_cut_off || !is_stuck() {
                return polled;
            }
            is_cut_off = true;
            client.conversation.close_silently();
            cx.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
        client.count_losses();
        let outcomes = split_replies(client.conversation.for_client().writable(), transactions)?;
        match need {
            Need::Verdict => {
                let write_set = client.conversation.write_set();
                Ok((
                    Some(ConvoyWriteSet {
                        write_set,
                        _locks: client.guards.locks,
                        rows: client.guards.rows,
                    }),
                    outcomes,
                ))
            }
            Need::Close if !is_cut_off => Ok((None, outcomes)),
            _ => Err(ConvoyFailure::Whole),
        }
    }

    /// Gets the convoy's write set its verdict, and answers every rider.
    async fn commit(
        &self,
        handed_off: Option<ConvoyWriteSet>,
        turn: Option<Turn>,
        riders: Vec<Rider>,
        outcomes: Vec<BatchOutcome>,
    ) {
        let Attachment { replicator, hot, .. } = &*self.attachment;
        let claims = handed_off.as_ref().map(|it| claims_of(&it.write_set)).unwrap_or_default();
        let fingerprints: Vec<_> = riders.iter().map(|rider| &rider.fingerprints).collect();
        hot.with(|heat| heat.learn(&fingerprints, &claims, now()));
        if let Some(ConvoyWriteSet { write_set, _locks, rows }) = handed_off {
            let _committing = Committing::begin(&self.event_loop, self.role.id);
            let cause = match submit(replicator, write_set, turn, rows).await {
                Ok(Verdict::Commit) => None,
                Ok(Verdict::Reserved { .. }) => Some(AbortCause::Fenced),
                Ok(_) => Some(AbortCause::Conflict),
                Err(CommitError::Unknown) => return answer_all(riders, || BatchOutcome::Unknown),
                Err(_) => return answer_all(riders, || BatchOutcome::Alone),
            };
            let mut stats = self.event_loop.stats();
            if let Some(cause) = cause {
                riders
                    .iter()
                    .for_each(|_| stats.record_loss(Loss { cause, table: None, retried: true }));
                return answer_all(riders, || BatchOutcome::Lost);
            }
            stats.commits += riders.len() as u64;
            stats.convoys += 1;
            stats.convoyed += riders.len() as u64;
        }
        for (rider, outcome) in riders.into_iter().zip(outcomes) {
            let _ = rider.outcome.send(outcome);
        }
    }
}

fn answer_all(riders: Vec<Rider>, outcome: impl Fn() -> BatchOutcome) {
    riders.into_iter().for_each(|rider| drop(rider.outcome.send(outcome())));
}
