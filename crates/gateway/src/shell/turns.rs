//! Gets a client's transaction the turns that [`Heat`] advises, and tells it what came of them.

use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;
use std::time::Duration;

use bytes::Bytes;
use interlock_replicator::{CommitError, Turn};
use interlock_writeset::{Key, Verdict, WriteSet, codec};
use parking_lot::Mutex;
use tokio::time::{Sleep, sleep, timeout};

use super::client::Client;
use super::{Attachment, now};
use crate::conversation::Need;
use crate::hot::{Cues, Heat, Retry};
use crate::{Cause, Stage, errors};

/// A transaction that has not reached its commit by then goes on without its turns. Other members
/// take a turn away only later, and that empties this member's whole queue.
const TURN_TIME_MAX: Duration = Duration::from_millis(40);

/// A transaction that has queued this long for a row gets 53000. That is thousands ahead of it.
const TURN_WAIT_MAX: Duration = Duration::from_secs(5);

/// What all loops of a member know about hot rows.
#[derive(Default)]
pub struct HotRows {
    heat: Mutex<Heat>,
    /// Spares ordinary transactions the lock.
    any: AtomicBool,
}

impl HotRows {
    pub fn with<R>(&self, use_it: impl FnOnce(&mut Heat) -> R) -> R {
        let mut heat = self.heat.lock();
        let result = use_it(&mut heat);
        if self.any.load(Relaxed) != heat.any_hot() {
            self.any.store(heat.any_hot(), Relaxed);
        }
        result
    }
}

/// One connection's part in it.
#[derive(Default)]
pub struct Contender {
    /// Of the running transaction, if a row was hot when it began and it has not lost.
    cues: Cues,
    retry: Retry,
    turns: Vec<Turn>,
    expiry: Option<Pin<Box<Sleep>>>,
}

impl Contender {
    pub fn has_turns(&self) -> bool {
        !self.turns.is_empty()
    }

    pub fn poll_expiry(&mut self, cx: &mut Context) {
        if self.expiry.as_mut().is_some_and(|expiry| expiry.as_mut().poll(cx).is_ready()) {
            self.take_turns();
        }
    }

    fn take_turns(&mut self) -> Vec<Turn> {
        self.expiry = None;
        std::mem::take(&mut self.turns)
    }

    pub fn lost(&mut self, cause: Cause) {
        if matches!(cause, Cause::LocalConflict | Cause::Preempted) {
            (self.cues, self.retry) = (Cues::default(), Retry::AfterLoss);
        }
    }

    /// The transaction has ended without a write set.
    pub fn ended(&mut self, hot: &HotRows) {
        self.take_turns();
        let cues = std::mem::take(&mut self.cues);
        if !cues.is_empty() {
            hot.with(|heat| heat.learn(&cues, &[], now()));
        }
    }
}

/// Takes the turns one after the other.
pub async fn queue_for(attachment: &Attachment, keys: &[Key]) -> Result<Vec<Turn>, CommitError> {
    let mut turns = Vec::new();
    for &key in keys {
        let turn = attachment.replicator.turn(key).await?;
        if turn.contended() {
            attachment.hot.with(|heat| heat.contended(key, now()));
        }
        turns.push(turn);
    }
    Ok(turns)
}

fn decode(write_set: &[u8]) -> WriteSet<'_> {
    // The replicator refuses one that is malformed.
    codec::decode(write_set).unwrap_or_default()
}

impl Client<'_> {
    /// Holds a transaction back until it has a good chance. Returns false if it no longer needs
    /// a backend.
    pub(super) async fn contend(&mut self) -> bool {
        let (hot, retry) = (&self.attachment.hot, std::mem::take(&mut self.contender.retry));
        self.contender.take_turns();
        if !hot.any.load(Relaxed) {
            return true;
        }
        let cues = self.conversation.cues();
        let keys = hot.with(|heat| heat.advise(&cues, retry, now()));
        self.contender.cues = cues;
        keys.is_empty() || Box::pin(self.wait_for_turns(&keys)).await
    }

    async fn wait_for_turns(&mut self, keys: &[Key]) -> bool {
        let (began, queued) = (now(), timeout(TURN_WAIT_MAX, queue_for(self.attachment, keys)));
        let waited = self.during(Need::Backend, std::pin::pin!(queued)).await;
        self.seat.home.record(Stage::Turn, now() - began);
        match waited {
            Some(Ok(Ok(turns))) => {
                self.contender.turns = turns;
                self.contender.expiry = Some(Box::pin(sleep(TURN_TIME_MAX)));
            }
            // The member is out of service, which the transaction will be told in the usual way.
            Some(Ok(Err(_))) => {}
            Some(Err(_)) => {
                self.conversation.refuse(Some(Cause::Shed), |_| errors::overloaded());
                return false;
            }
            None => return false,
        }
        true
    }

    /// Gets the verdict. The turns pass on right behind the write set.
    pub(super) async fn certify(
        &mut self,
        write_set: Bytes,
    ) -> Option<Result<Verdict, CommitError>> {
        let Attachment { replicator, hot, .. } = self.attachment;
        let cues = std::mem::take(&mut self.contender.cues);
        if !cues.is_empty() {
            let claims = decode(&write_set).claims;
            hot.with(|heat| heat.learn(&cues, &claims, now()));
        }
        let commit = replicator.commit_in_turn(write_set.clone(), self.contender.take_turns());
        let outcome = self.during(Need::Verdict, std::pin::pin!(commit)).await?;
        if let Ok(Verdict::Conflict { claim, key, .. }) = outcome
            && let Some((_, claim)) = decode(&write_set).all_claims().nth(claim as usize)
        {
            hot.with(|heat| heat.lost(claim, now()));
            self.contender.retry = Retry::AfterConflict(key);
        }
        Some(outcome)
    }
}
