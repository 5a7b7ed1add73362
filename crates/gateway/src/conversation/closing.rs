//! The end of a conversation, whoever ends it.

use std::time::Duration;

use interlock_replicator::CommitError;
use interlock_wire::frontend::Request;
use interlock_wire::{Diagnostic, Severity};

use super::in_place::Wakeup;
use super::states::{Extent, Move};
use super::unwind::Ending;
use super::{Conditions, Conversation, Drain, Need, Phase, Transaction};
use crate::errors;
use crate::pool::Activity;

/// How long a drain leaves a session open after its commit. Its pool may be about to reset it, and
/// would raise the end of the session as the failure of that transaction.
pub(super) const RESET_PATIENCE: Duration = Duration::from_secs(1);

impl Conversation {
    /// Has the session closed in place of its next transaction, so that its client reconnects.
    pub fn move_on(&mut self) {
        self.departure.moving = Move::Due;
    }

    pub fn has_moved(&self) -> bool {
        self.departure.moving == Move::Done
    }

    pub(super) fn is_due_to_move(&self) -> bool {
        self.departure.moving == Move::Due
    }

    /// Closes a session that is between transactions if it has nothing to lose: no state that pins
    /// a backend, and no reply that is still to be written. Returns whether it did.
    pub(super) fn move_if_free(&mut self) -> bool {
        let is_answered = self.expected.is_empty() && self.output.bytes.is_empty();
        if self.session.pinned || !is_answered {
            self.departure.moving = Move::No;
            return false;
        }
        self.departure.moving = Move::Done;
        self.close(Some(&errors::moved()));
        true
    }

    /// How far the member has got with sending this client away.
    pub(super) fn drain(&self, conditions: &Conditions) -> Drain {
        if conditions.is_staying && self.session.pinned { Drain::No } else { conditions.drain }
    }

    /// Whether a session that has sent nothing new is to be closed, because the member drains.
    pub(super) fn is_due_to_be_drained(&self, conditions: &Conditions) -> bool {
        self.drain(conditions) == Drain::Closing
            && self.is_between_transactions()
            && self.committed_at.is_none_or(|at| conditions.now >= at + RESET_PATIENCE)
    }

    /// How long the session may stay idle, if it is so now and no backend keeps that time. With it comes
    /// how far the client has got, which tells one idle spell from the next.
    pub fn idle_timeout(&self) -> Option<(u64, Duration)> {
        let limit_ms = match self.transaction {
            Transaction::None if self.is_between_transactions() => self.session.idle_timeout_ms,
            Transaction::Deferred
            | Transaction::Doomed { in_block: true, .. }
            | Transaction::Failed(_) => self.session.idle_in_block_timeout_ms,
            _ => 0,
        };
        let is_due = limit_ms > 0
            && self.need == Need::Nothing
            && matches!(self.phase, Phase::Serving)
            && !self.cycle.has_begun
            && self.output.bytes.is_empty()
            && !self.quantum.is_exhausted();
        is_due.then(|| (self.cursor.at, Duration::from_millis(limit_ms.into())))
    }

    /// Ends a session whose [`Self::idle_timeout`] has run out.
    pub fn close_for_idleness(&mut self) {
        let error = match self.transaction {
            Transaction::None => errors::idle_for_too_long(),
            _ => errors::idle_in_block_for_too_long(),
        };
        self.close(Some(&error));
    }

    /// The client will send no more. It may still be listening, so what it has sent is served.
    pub fn end_input(&mut self) {
        self.departure.has_input_ended = true;
    }

    /// Closes a session whose client will send no more, once nothing else can move it on.
    pub(super) fn close_if_served(&mut self, need: Need) -> bool {
        let is_served = self.departure.has_input_ended
            && need == Need::Nothing
            && matches!(self.phase, Phase::Serving)
            && self.activity() != Activity::Executing
            && !self.is_output_full()
            && !self.quantum.is_exhausted();
        if is_served {
            self.close(None);
        }
        is_served
    }

    /// Repeats a ParameterStatus, which is allowed at any time. Only a write can show whether a
    /// client that sends no more has gone.
    pub fn probe_client(&mut self) {
        if self.output.writable().is_empty() && !self.awaits_delivery() {
            self.output.interject(self.parameters_told.first());
        }
    }

    /// The client has gone. If it said goodbye first, what it sent before that is still served,
    /// unless that leaves a block open. It would only be rolled back, and keep its locks until then.
    pub fn hang_up(&mut self) {
        let mut stays_open =
            matches!(&self.transaction, Transaction::Running(it) if it.extent == Extent::Block);
        let mut unread = self.input.from(self.cursor.at);
        while let Ok(Some((request, length))) = Request::first(unread, self.message_bytes_max) {
            match request {
                Request::Terminate if stays_open => break,
                Request::Terminate => return,
                _ => stays_open = false,
            }
            unread = &unread[length..];
        }
        self.leave_slots_unmoved();
        self.close(None);
    }

    /// Whether the running statement waits for a strong table lock.
    pub fn awaits_table(&self) -> bool {
        matches!((&self.phase, &self.transaction), (Phase::Serving, Transaction::Running(it)) if it.reported.awaits_table)
    }

    /// Ends the conversation on an operator's order. A commit that is under way is answered first,
    /// so that its client is not left in doubt. If that is a job, it is canceled.
    pub fn dismiss(&mut self) {
        self.departure.is_dismissed = true;
        if let Phase::Riding(ride) = &mut self.phase {
            ride.is_canceled = true;
        }
    }

    /// The token with which this session last asked to terminate the other sessions of its role.
    pub fn termination_token(&self) -> Option<u64> {
        self.termination_token
    }

    /// Ends the conversation, and rolls back so that the backend can serve others.
    pub fn close(&mut self, error: Option<&Diagnostic>) {
        if error.is_some() || !self.expected.is_empty() || !self.output.bytes.is_empty() {
            self.leave_slots_unmoved();
        }
        self.say_last_word(error);
        if let Some(socket) = self.waiter().map(|waiter| waiter.socket.into()) {
            let sqlstate = CommitError::Unknown.sqlstate().into();
            self.wakeup = Some(Wakeup { socket, sqlstate, is_verdict: true });
        }
        self.interrupt |= !matches!(self.phase, Phase::Unwinding(_));
        self.loan.is_new = false;
        self.phase = if self.is_running() {
            Phase::Unwinding(Box::new(Ending::Close))
        } else {
            Phase::Closed
        };
    }

    /// Ends the conversation, and gives up on the backend.
    pub fn terminate(&mut self, error: &Diagnostic) {
        self.leave_slots_unmoved();
        self.say_last_word(Some(error));
        (self.phase, self.transaction, self.backend) = (Phase::Closed, Transaction::None, None);
        self.expected.clear();
    }

    /// Whether the client must not take the end of its session for leave to send anything again.
    pub fn has_ended_in_doubt(&self) -> bool {
        self.departure.is_in_doubt
    }

    fn say_last_word(&mut self, error: Option<&Diagnostic>) {
        let unknown;
        let error = match &self.phase {
            Phase::Closed => return,
            Phase::Unwinding(ending) if matches!(**ending, Ending::Close) => return,
            Phase::Certifying(_) | Phase::Riding(_) => {
                unknown = errors::no_verdict(CommitError::Unknown);
                Some(&unknown)
            }
            _ if self.committed().is_in_doubt => {
                unknown = errors::no_verdict(CommitError::Unknown);
                error.and(Some(&unknown))
            }
            _ if self.committed().any() => {
                unknown = errors::interrupted_after_commit();
                error.and(Some(&unknown))
            }
            _ if self.cycle.may_have_committed
                || self.cycle.follows_commit && self.is_resetting() =>
            {
                unknown = errors::closed_after_commit();
                error.and(Some(&unknown))
            }
            _ if self.is_resetting() && error.is_some_and(|it| &*it.sqlstate == "57P03") => {
                unknown = errors::backend_lost();
                Some(&unknown)
            }
            _ => error,
        };
        self.output.withdraw();
        self.show();
        if let Some(error) = error {
            error.put(&mut self.output.bytes, Severity::Fatal);
            self.departure.is_in_doubt = *error.sqlstate == *CommitError::Unknown.sqlstate();
        }
    }
}
