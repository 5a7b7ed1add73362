//! Gets the row locks of a client's transaction in a lane, and lets go of them when it has left.

use std::pin::Pin;
use std::rc::Rc;
use std::task::Context;

use interlock_link::LockRefusal;
use interlock_replicator::LaneLocks;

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

async fn answer(locks: &LaneLocks, question: LockQuestion) -> Result<Locked, LockRefusal> {
    let LockQuestion { missing, needed, timeout, start, has_passed_barrier, .. } = question;
    let grant = match missing.is_empty() {
        true => None,
        false => Some(locks.acquire(&missing, timeout, question.log_after).await?),
    };
    let held = locks.check(!has_passed_barrier).await?;
    let rival = locks.find_rival(start, &needed).await.map_err(|error| LockRefusal::Failed {
        sqlstate: error.sqlstate().into(),
        message: error.to_string(),
    })?;
    let (has_waited, released) = grant.map(|it| (it.has_waited, it.released)).unwrap_or_default();
    Ok(Locked { held, has_waited, released, rival })
}

impl Client<'_> {
    /// Waits for the locks that the lane's answer needs, if any. Returns whether that has completed its statement.
    pub(super) async fn lock_for_lane(&mut self) -> bool {
        let Some(question) = self.conversation.take_lock_question() else { return false };
        let (_, locks) = self.holdings.locks.get_or_insert_with(|| {
            let pid = self.seat.mailbox.pid.get().expect("only clients enter lanes");
            (question.transaction, Rc::new(self.attachment.replicator.lane_locks(pid)))
        });
        let locks = locks.clone();
        let outcome = self.during(Need::Lane, Box::pin(answer(&locks, question))).await;
        let has_completed = outcome.is_some_and(|it| self.conversation.lane_locked(it));
        if has_completed {
            locks.note_heard_of();
        }
        has_completed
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
