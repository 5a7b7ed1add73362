//! Takes a client's write set to the replicator, and its verdict back to the conversation.

use std::pin::pin;
use std::time::Instant;

use bytes::Bytes;
use interlock_replicator::{CommitError, Turn, Undecided, Writes};
use interlock_writeset::Verdict;

use super::client::Client;
use super::lease::{Committing, PoolRole};
use super::{Attachment, now};
use crate::conversation::Need;

impl Client<'_> {
    /// Commits the write set that the conversation holds, and has the client answered.
    pub(super) async fn commit(&mut self, role: &PoolRole) {
        let home = &self.seat.home;
        // A job may take hours, and must not count towards the commits in flight.
        let is_brief = !self.conversation.is_job();
        let _committing = is_brief.then(|| Committing::begin(home, role.id));
        if let Some(outcome) = self.await_verdict().await {
            home.stats().commits += u64::from(outcome == Ok(Verdict::Commit));
            self.conversation.decided(outcome, now());
        }
    }

    /// `None` if the conversation has stopped waiting for it.
    async fn await_verdict(&mut self) -> Option<Result<Verdict, CommitError>> {
        let attachment = self.attachment;
        let mut write_set = self.conversation.write_set();
        // Unless a row is hot, there is no head start.
        let mut head_start = self.contender.before_commit(&attachment.hot, &mut write_set);
        let outcome = if self.conversation.is_job() {
            head_start.leave_queues();
            match attachment.replicator.lose_to_missed_lock(&write_set, self.began()) {
                Some(verdict) => Ok(verdict),
                None => Box::pin(self.commit_job(&write_set)).await?,
            }
        } else if self.conversation.ignores_commit_errors() {
            Box::pin(self.commit_patiently(write_set.clone(), head_start.turn.take())).await?
        } else {
            let (writes, rows) = (self.conversation.writes(), self.rows.take());
            let (began, turn) = (self.began(), head_start.turn.take());
            let commit = commit_write_set(attachment, write_set.clone(), writes, began, turn, rows);
            self.during(Need::Verdict, pin!(commit)).await?
        };
        self.contender.after_commit(&attachment.hot, head_start, &write_set, &outcome);
        Some(outcome)
    }

    /// When the transaction that needs a verdict began.
    pub(super) fn began(&self) -> Instant {
        Instant::now() - (now() - self.conversation.began())
    }
}

/// Commits a write set, and notes how long that took.
pub async fn commit_write_set(
    Attachment { replicator, hot, .. }: &Attachment,
    write_set: Bytes,
    writes: Writes,
    began: Instant,
    turn: Option<Turn>,
    rows: Option<Undecided>,
) -> Result<Verdict, CommitError> {
    let submitted_at = now();
    let outcome = replicator.commit(write_set, writes, began, turn, rows).await;
    if matches!(outcome, Ok(Verdict::Commit)) {
        hot.note_verdict_time(now() - submitted_at);
    }
    outcome
}
