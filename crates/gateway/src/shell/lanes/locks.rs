//! Gets the row locks of a client's transaction in a lane, and lets go of them when it has left.

use std::pin::Pin;
use std::rc::Rc;
use std::task::Context;

use interlock_link::{Grant, LockRefusal, RowStrength};
use interlock_replicator::{LaneLocks, Terms};

use crate::Overload;
use crate::conversation::{LockQuestion, Locked, Need};
use crate::shell::client::Client;

#[derive(Default)]
pub struct Holdings {
    /// Those of the transaction with this number.
    locks: Option<(u64, Rc<LaneLocks>)>,
    /// Ends once the lock manager knows of the last release.
    release: Option<Pin<Box<dyn Future<Output = ()>>>>,
}

impl Holdings {
    pub fn has_locks(&self) -> bool {
        self.locks.is_some()
    }

    /// Whether the client may hear that its transaction has ended.
    pub fn are_settled(&mut self, cx: &mut Context) -> bool {
        self.release.take_if(|it| it.as_mut().poll(cx).is_ready());
        self.release.is_none()
    }
}

async fn acquire(
    locks: &LaneLocks,
    question: &LockQuestion,
    terms: Terms<'_>,
) -> Result<Option<Grant>, LockRefusal> {
    match question.missing.is_empty() {
        true => Ok(None),
        false => locks.acquire(&question.missing, terms).await.map(Some),
    }
}

/// Finds out whether a statement's locks stand, and whether they have a rival.
async fn examine(
    locks: &LaneLocks,
    question: &LockQuestion,
    grant: Option<Grant>,
) -> Result<Locked, LockRefusal> {
    let held = locks.check(!question.has_passed_barrier).await?;
    let rival = locks.find_rival(question.start, &question.needed).await.map_err(|error| {
        LockRefusal::Failed { sqlstate: error.sqlstate().into(), message: error.to_string() }
    })?;
    let (has_waited, released) = grant.map(|it| (it.has_waited, it.released)).unwrap_or_default();
    Ok(Locked { held, has_waited, released, rival })
}

impl Client<'_> {
    fn take_lock_question(&mut self) -> Option<(LockQuestion, Rc<LaneLocks>)> {
        let question = self.conversation.take_lock_question()?;
        let (_, locks) = self.holdings.locks.get_or_insert_with(|| {
            let pid = self.seat.mailbox.pid.get().expect("only clients enter lanes");
            (question.transaction, Rc::new(self.attachment.replicator.lane_locks(pid)))
        });
        Some((question, locks.clone()))
    }

    /// Returns whether this has completed the statement.
    fn heed_locks(&mut self, locks: &LaneLocks, outcome: Result<Locked, LockRefusal>) -> bool {
        let has_completed = self.conversation.lane_locked(outcome);
        if has_completed {
            locks.note_heard_of();
        }
        has_completed
    }

    /// Waits for the locks that the lane's answer needs, if any. Returns whether that has completed its statement.
    pub(super) async fn lock_for_lane(&mut self) -> bool {
        let Some((question, locks)) = self.take_lock_question() else { return false };
        let LockQuestion { lock_timeout, statement_timeout, log_after, .. } = question;
        let terms = Terms::Wait { lock_timeout, statement_timeout, log_after };
        // Those who share a row get it all at once.
        let alone =
            question.missing.iter().filter(|it| it.1.mode.is_on_row_from(RowStrength::NoKeyUpdate));
        let request = acquire(&locks, &question, terms);
        let grant = self.in_lock_queues(alone.map(|it| it.1.key), !question.has_drawn, request);
        let answer = async {
            Some(match grant.await? {
                Ok(grant) => examine(&locks, &question, grant).await,
                Err(refusal) => Err(refusal),
            })
        };
        self.watch_for_overtaking(self.seat.mailbox.pid.get().map(|it| it.get()));
        let outcome = self.still_during(Need::Lane, Box::pin(answer)).await;
        self.overtaking = None;
        let Some(Some(outcome)) = outcome else {
            if outcome.is_none() || !self.turn_away(Overload::HotRow) {
                self.conversation.drop_held_back_result();
            }
            return false;
        };
        self.heed_locks(&locks, outcome)
    }

    /// Likewise for a statement that has run ahead of its barrier. Unless it gets them at once, `is_current` and
    /// has no rival, it keeps none, and the conversation hears nothing.
    pub(super) async fn lock_ahead(
        &mut self,
        terms: Terms<'_>,
        is_current: impl Future<Output = bool>,
    ) -> bool {
        let Some((question, locks)) = self.take_lock_question() else { return false };
        let mark = locks.mark();
        let answer = async {
            let grant = acquire(&locks, &question, terms).await.ok()?;
            is_current.await.then_some(())?;
            examine(&locks, &question, grant).await.ok().filter(|it| it.rival.is_none())
        };
        let Some(Some(locked)) = self.still_during(Need::Lane, Box::pin(answer)).await else {
            if self.holdings.has_locks() {
                self.holdings.release = Some(Box::pin(locks.go_back_to(mark)));
            }
            return false;
        };
        self.heed_locks(&locks, Ok(locked))
    }

    /// Lets go of the locks of a transaction that has left its lane.
    pub(in crate::shell) fn follow_lane_locks(&mut self) {
        let has_left = |it: &mut (u64, _)| self.conversation.lane_lock_holder() != Some(it.0);
        let Some((_, locks)) = self.holdings.locks.take_if(has_left) else { return };
        if self.locks.is_some() {
            locks.hand_off();
        } else if let Some(confirmation) = locks.release() {
            self.holdings.release = Some(Box::pin(confirmation));
        }
    }
}
