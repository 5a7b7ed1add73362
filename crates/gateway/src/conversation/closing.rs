//! The end of a conversation, whoever ends it.

use interlock_replicator::CommitError;
use interlock_wire::frontend::Request;
use interlock_wire::{Diagnostic, Severity};

use super::transaction::SinceReady;
use super::unwind::AfterUnwind;
use super::{ClientTransaction, Conversation, Phase};
use crate::errors;

/// Whether the member wants the session to end, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    None,
    /// Load balancing wants it closed in place of its next transaction.
    MoveDue,
    /// Load balancing has closed it.
    Moved,
    /// An operator has terminated it. It ends once any verdict has been passed on.
    Dismissed,
}

impl Conversation {
    /// Has the session closed in place of its next transaction, so that its client reconnects.
    pub fn schedule_move(&mut self) {
        if self.departure == Departure::None {
            self.departure = Departure::MoveDue;
        }
    }

    /// Whether load balancing has closed the session.
    pub fn has_moved(&self) -> bool {
        self.departure == Departure::Moved
    }

    /// Closes the session if it is due to move and has nothing to lose: no transaction, no state
    /// that pins a backend, and no reply that is still to be written. Returns whether it did.
    pub(super) fn move_if_due(&mut self) -> bool {
        if self.departure != Departure::MoveDue || !self.is_between_transactions() {
            return false;
        }
        let is_answered = self.expected.is_empty() && self.output.bytes.is_empty();
        if self.session.pinned || !is_answered {
            self.departure = Departure::None;
            return false;
        }
        self.departure = Departure::Moved;
        self.close(Some(&errors::moved()));
        true
    }

    /// Handles the end of the client's socket. If the client sent Terminate first, what it sent
    /// before that is still served.
    pub fn hang_up(&mut self) {
        let mut unread = self.input.from(self.cursor.at);
        while let Ok(Some((request, length))) = Request::first(unread, self.message_bytes_max) {
            if request == Request::Terminate {
                return;
            }
            unread = &unread[length..];
        }
        self.close_silently();
    }

    /// Ends the conversation on an operator's order. A commit that is under way is answered first,
    /// so that its client is not left in doubt. If that is a job, it is canceled.
    pub fn dismiss(&mut self) {
        if self.departure != Departure::Moved {
            self.departure = Departure::Dismissed;
        }
        if let Phase::InConvoy(rider) = &mut self.phase {
            rider.is_canceled = true;
        }
    }

    /// Whether [`Self::dismiss`] has been called.
    pub(super) fn is_dismissed(&self) -> bool {
        self.departure == Departure::Dismissed
    }

    /// The token with which this session last asked to terminate the other sessions of its role.
    pub fn termination_token(&self) -> Option<u64> {
        self.termination_token
    }

    /// Ends the conversation, and rolls back so that the backend can serve others.
    pub fn close(&mut self, error: Option<&Diagnostic>) {
        self.put_final_error(error);
        self.abandon_waiter();
        if !matches!(self.phase, Phase::Unwinding(_)) {
            self.signals.interrupt();
        }
        self.lease.take_is_new();
        self.phase = if self.is_running() {
            Phase::Unwinding(Box::new(AfterUnwind::Close))
        } else {
            Phase::Closed
        };
    }

    /// Like [`Self::close`], with no error for the client unless a commit is in doubt.
    pub fn close_silently(&mut self) {
        self.close(None);
    }

    /// Ends the conversation, and gives up on the backend.
    pub fn terminate(&mut self, error: &Diagnostic) {
        self.put_final_error(Some(error));
        self.phase = Phase::Closed;
        self.transaction = ClientTransaction::None;
        self.backend = None;
        self.expected.clear();
    }

    /// Sends the fatal error that ends the session. If something has committed, or may have, the
    /// error is replaced with one that says so.
    fn put_final_error(&mut self, error: Option<&Diagnostic>) {
        let unknown;
        let error = match &self.phase {
            Phase::Closed => return,
            Phase::Unwinding(after) if matches!(**after, AfterUnwind::Close) => return,
            Phase::AwaitingVerdict(_) | Phase::InConvoy(_) => {
                unknown = errors::no_verdict(CommitError::Unknown);
                Some(&unknown)
            }
            _ if self.committed().is_in_doubt || self.since_ready == SinceReady::InDoubt => {
                unknown = errors::no_verdict(CommitError::Unknown);
                error.and(Some(&unknown))
            }
            _ if self.committed().any() || self.since_ready == SinceReady::Committed => {
                unknown = errors::interrupted_after_commit();
                error.and(Some(&unknown))
            }
            _ => error,
        };
        self.show();
        if let Some(error) = error {
            error.put(&mut self.output.bytes, Severity::Fatal);
        }
    }
}
