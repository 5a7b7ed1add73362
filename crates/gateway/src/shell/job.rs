//! Waits for the vote on a client's job. That can take hours, so the client may cancel.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use interlock_replicator::CommitError;
use interlock_writeset::Verdict;
use tokio::sync::Notify;

use super::client::Client;
use crate::conversation::Need;

impl Client<'_> {
    /// Returns nothing if the client no longer needs the verdict, which aborts the job.
    pub(super) async fn commit_job(
        &mut self,
        write_set: &[u8],
    ) -> Option<Result<Verdict, CommitError>> {
        let (replicator, cancel) = (&self.attachment.replicator, Notify::new());
        let mut commit = pin!(replicator.commit_job(write_set, cancel.notified()));
        poll_fn(|cx| {
            if let Poll::Ready(outcome) = commit.as_mut().poll(cx) {
                return Poll::Ready(Some(outcome));
            }
            let other_need = self.poll_until_not(Need::Verdict, cx);
            if self.conversation.is_commit_canceled() {
                cancel.notify_one();
            }
            other_need.map(|_| None)
        })
        .await
    }
}
