//! Runs a transaction again after it has lost, if its client has seen nothing of it.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::Session;
use interlock_wire::frontend::Request;
use interlock_wire::{Diagnostic, Severity};

use super::buffers::Cursor;
use super::requests::ClientMessage;
use super::{ClientTransaction, Conversation, Phase};
use crate::stats::Loss;
use crate::{AbortCause, errors};

/// A retry scope whose attempts have taken this much processor time is not run again.
const WORK_MAX: Duration = Duration::from_secs(5);

/// The client is told when an attempt that took this long is run again.
const NOTICE_AFTER: Duration = Duration::from_secs(1);

/// Work of which the client has seen nothing, so that it can be run again from its start. While
/// there is a retry scope, its messages stay in the replay buffer and its replies are held back.
pub struct RetryScope {
    pub start: Cursor,
    /// Bytes of output that were held already, and are not this scope's.
    output_before: usize,
    /// It starts inside a deferred BEGIN.
    is_deferred: bool,
    /// The session as it was at the start. Each attempt begins with its `currval` and `lastval`.
    session: Rc<Session>,
    pub retries: u32,
    /// It has been taken out of a convoy, and joins no other.
    pub runs_alone: bool,
    notices: Notices,
    /// How long this attempt has been on a backend, counted from when it turned out to be long.
    elapsed: Duration,
    /// The processor time of all its long attempts. Waiting for a lock takes none.
    work: Duration,
}

/// A long statement's notices report its progress, so they are not held back. A scope therefore
/// ends once it both is long and has a notice, whichever comes first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Notices {
    NoneYet,
    Held,
    /// There is none yet, and the statement is long.
    Urgent,
}

impl Conversation {
    /// Starts a retry scope at this message, if its transaction has executed nothing. A pinned
    /// session gets none, since it has state that a rollback does not undo.
    pub(super) fn begin_retry_scope(&mut self, message: ClientMessage) {
        let is_deferred = match &self.transaction {
            ClientTransaction::None => false,
            ClientTransaction::Deferred => true,
            ClientTransaction::Running(it) if !it.progress.has_executed => it.progress.was_deferred,
            _ => return,
        };
        if self.retry_scope.is_none()
            && self.expected.is_empty()
            && self.session.retries > 0
            && !self.session.pinned
            && !matches!(message.request, Request::Sync | Request::Flush)
        {
            self.retry_scope = Some(RetryScope {
                start: self.cursor,
                output_before: self.output.held_bytes(),
                is_deferred,
                session: self.session.clone(),
                retries: 0,
                runs_alone: false,
                notices: Notices::NoneYet,
                elapsed: Duration::ZERO,
                work: Duration::ZERO,
            });
        }
    }

    /// Records that the running statement has turned out to be long, and repeats any interrupt.
    pub fn mark_long(&mut self) {
        if matches!(self.phase, Phase::Serving) {
            self.retry_scope
                .take_if(|it| std::mem::replace(&mut it.notices, Notices::Urgent) == Notices::Held);
        }
        self.interrupt_again();
    }

    /// Records that a notice has been added to the output.
    pub(super) fn note_notice(&mut self) {
        self.retry_scope
            .take_if(|it| std::mem::replace(&mut it.notices, Notices::Held) == Notices::Urgent);
    }

    /// Whether the work in hand is being run again.
    pub fn is_retrying(&self) -> bool {
        self.retry_scope.as_ref().is_some_and(|retry_scope| retry_scope.retries > 0)
    }

    /// Adds to what the running retry scope has cost. Only long statements are measured.
    pub fn charge(&mut self, elapsed: Duration, work: Duration) {
        if let Some(retry_scope) = &mut self.retry_scope {
            retry_scope.elapsed += elapsed;
            retry_scope.work += work;
        }
    }

    /// Whether there is a retry scope, and it has attempts and processor time left.
    pub(super) fn can_retry(&self) -> bool {
        let is_allowed = |retry_scope: &RetryScope| {
            retry_scope.retries < self.session.retries && retry_scope.work < WORK_MAX
        };
        self.retry_scope.as_ref().is_some_and(is_allowed)
    }

    /// Counts a loss, and goes back to the start of the retry scope if that is allowed.
    pub(super) fn retry(&mut self, cause: Option<AbortCause>, error: &Diagnostic) -> bool {
        let Some(cause) = cause else { return false };
        let retried = cause.invites_retry() && self.can_retry();
        self.losses.push(Loss { cause, table: error.table.clone(), retried });
        if retried && let Some(retry_scope) = &mut self.retry_scope {
            retry_scope.retries += 1;
            self.output.retract(retry_scope.output_before);
            let elapsed = std::mem::take(&mut retry_scope.elapsed);
            if elapsed >= NOTICE_AFTER {
                errors::running_again(error, elapsed).put(&mut self.output.bytes, Severity::Notice);
                self.output.show();
                retry_scope.output_before = 0;
            }
            // A rollback does not take back what the attempt drew from sequences.
            if retry_scope.session.state != self.session.state {
                let before = retry_scope.session.sequence_memory();
                self.session = Rc::new(self.session.with_sequence_memory(before));
            }
            self.bound_block_end = None;
            self.transaction = if retry_scope.is_deferred {
                ClientTransaction::Deferred
            } else {
                ClientTransaction::None
            };
            let start = retry_scope.start;
            self.rewind(start);
        }
        retried
    }
}
