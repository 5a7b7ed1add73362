//! Waits for a commit that tries to outlast a fault. That can take a minute, so the client may cancel.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use bytes::Bytes;
use interlock_replicator::{CommitError, Turn};
use interlock_writeset::Verdict;

use super::client::Client;
use crate::conversation::{Drain, Need};

impl Client<'_> {
    /// Returns nothing if the client no longer needs the verdict.
    pub(super) async fn commit_patiently(
        &mut self,
        write_set: Bytes,
        turn: Option<Turn>,
    ) -> Option<Result<Verdict, CommitError>> {
        let (replicator, writes) = (&self.attachment.replicator, self.conversation.writes());
        let mut commit = pin!(replicator.commit_patiently(
            write_set,
            writes,
            self.began(),
            turn,
            self.rows.take()
        ));
        let mut fault = pin!(replicator.out_of_service());
        poll_fn(|cx| {
            if let Poll::Ready(outcome) = commit.as_mut().poll(cx) {
                return Poll::Ready(Some(outcome));
            }
            if self.poll_until_not(Need::Verdict).is_ready() {
                return Poll::Ready(None);
            }
            let must_end = self.has_left()
                || self.conversation.is_commit_canceled()
                || self.seat.home.shared.drain() != Drain::No;
            match must_end {
                true => fault.as_mut().poll(cx).map(|_| Some(Err(CommitError::Unknown))),
                false => Poll::Pending,
            }
        })
        .await
    }
}
