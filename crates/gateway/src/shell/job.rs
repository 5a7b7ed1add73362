//! Waits for the vote on a client's job. That can take hours, so the client may cancel.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use interlock_replicator::CommitError;
use interlock_writeset::Verdict;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::client::Client;
use crate::conversation::Need;

/// A client may send its `COMMIT` and a goodbye together, and that commits if nothing is in its way.
/// After this long its job is canceled, since nobody is left who could do that.
pub(super) const GRACE_AFTER_GOODBYE: Duration = Duration::from_secs(5);

impl Client<'_> {
    /// Returns nothing if the client no longer needs the verdict, which aborts the job.
    pub(super) async fn commit_job(
        &mut self,
        write_set: &[u8],
    ) -> Option<Result<Verdict, CommitError>> {
        let (replicator, cancel) = (&self.attachment.replicator, Notify::new());
        let (writes, timeout) = (self.conversation.writes(), self.conversation.trial_timeout());
        let mut commit = pin!(replicator.commit_job(write_set, writes, timeout, cancel.notified()));
        let mut grace = None;
        poll_fn(|cx| {
            if let Poll::Ready(outcome) = commit.as_mut().poll(cx) {
                return Poll::Ready(Some(outcome));
            }
            // From its first poll on, the replicator knows which table locks must wait for it.
            self.rows = None;
            let other_need = self.poll_until_not(Need::Verdict);
            let is_abandoned = self.has_left() && {
                let grace = grace.get_or_insert_with(|| Box::pin(sleep(GRACE_AFTER_GOODBYE)));
                grace.as_mut().poll(cx).is_ready()
            };
            if is_abandoned || self.conversation.is_commit_canceled() {
                cancel.notify_one();
            }
            other_need.map(|_| None)
        })
        .await
    }
}
