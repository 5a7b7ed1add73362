//! Keeps the news of a pre-emption from being spent on a Parse.
//!
//! PostgreSQL never answers a Parse with 40001, so clients do not retry there: pgbench ignores the
//! error, and then gives up at the 25P02 that follows. So a batch that only prepares is served in
//! a stand-in transaction, and the error waits for the first message that is anything else.
//!
//! A stand-in lacks the block's settings. Where those would make another statement of the same text,
//! which the client would keep, the Parse does get the error.
//!
//! While an error is postponed, no other message gets past [`Conversation::postpone`]. So nothing
//! is ever executed in the stand-in.

use interlock_wire::frontend::{Request, Target};

use super::requests::{Message, Step};
use super::{Conversation, Transaction};

impl Conversation {
    /// Moves into or out of the stand-in transaction. `None` lets the message go ahead.
    pub(super) fn postpone(&mut self, message: Message) -> Option<Step> {
        let is_doomed = matches!(self.transaction, Transaction::Doomed { in_block: true, .. });
        if (!is_doomed || self.block.has_own_parsing) && self.postponed.is_none() {
            return None;
        }
        let needs_no_backend = is_doomed && self.housekeeping_in(message.request).is_some();
        if message.request == Request::Sync || needs_no_backend {
            return None;
        }
        if prepares(message.request) && self.only_prepares(message.following) {
            if let Transaction::Doomed { error, .. } = &self.transaction {
                self.postponed = Some(error.clone());
                self.transaction = Transaction::Deferred;
            }
            return None;
        }
        let error = self.postponed.take()?;
        match self.transaction {
            // The batch ended in a Sync that has been answered, so the backend owes nothing.
            Transaction::Running(_) => self.abort(None, None, *error, true),
            Transaction::Failed(_) => {}
            _ => self.transaction = Transaction::Doomed { error, in_block: true },
        }
        Some(Step::Again)
    }

    /// Whether `unread` has a Sync, and before it only messages that prepare.
    pub(super) fn only_prepares(&self, mut unread: &[u8]) -> bool {
        while let Ok(Some((request, length))) = Request::first(unread, self.message_bytes_max) {
            if !prepares(request) {
                return request == Request::Sync;
            }
            unread = &unread[length..];
        }
        false
    }
}

fn prepares(request: Request) -> bool {
    matches!(request, Request::Parse { .. } | Request::Describe(Target::Statement(_)))
}
