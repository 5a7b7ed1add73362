//! A backend that is lent only to prepare statements, while the client's role has none for transactions,
//! or before the transaction has queued for its turn at a hot row.
//!
//! Nothing is executed on it, so waiters for a row cannot fill the spare backends too. A Parse that no
//! Sync follows, or that follows a BEGIN, starts a transaction there. That has shown its client nothing
//! and has no snapshot that counts, so it is rolled back unseen, and begun again with its first statement.

use interlock_wire::frontend::Request;

use super::preview::MESSAGES_MAX;
use super::requests::Step;
use super::unwind::Ending;
use super::{Conversation, Phase, Transaction};

impl Conversation {
    /// Whether the client only prepares statements up to its next Sync or Flush.
    pub fn can_use_spare(&self) -> bool {
        self.fits_spare(self.input.from(self.cursor.at))
    }

    pub(super) fn fits_spare(&self, unread: &[u8]) -> bool {
        let other = self.messages_in(unread).take(MESSAGES_MAX).find(|it| !prepares(it.0));
        matches!(self.transaction, Transaction::None | Transaction::Deferred)
            && other.is_some_and(|it| ends_batch(it.0))
    }

    /// Says that the backend that it has just been lent is a spare one.
    pub fn mark_as_spare(&mut self) {
        self.loan.is_spare = true;
    }

    /// Starts to give a spare backend back, unless the next message can be served there.
    pub(super) fn leave_spare(&mut self, next: Option<Request>) -> Option<Step> {
        // After an error the backend has the failed transaction, which its client must end.
        let is_due = self.loan.is_spare
            && !self.session.pinned
            && matches!(&self.transaction, Transaction::Running(it) if !it.executed)
            && !next.is_some_and(|it| prepares(it) || ends_batch(it));
        if !is_due {
            return None;
        }
        if !self.expected.is_empty() {
            return Some(self.stall());
        }
        (self.phase, self.interrupt) = (Phase::Unwinding(Box::new(Ending::Defer)), false);
        Some(Step::Again)
    }
}

fn prepares(request: Request) -> bool {
    matches!(request, Request::Parse { .. } | Request::Describe(_) | Request::Close(_))
}

fn ends_batch(request: Request) -> bool {
    matches!(request, Request::Sync | Request::Flush)
}
