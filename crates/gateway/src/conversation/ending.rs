//! Transactions that do not simply run to their end.
//!
//! Whether a transaction is handed off, pre-empted, refused or abandoned by its client, the first
//! step is the same: its backend is *unwound* to idle, unseen by the client. Then the cursor goes
//! back to the message that was cut short, which is answered, failed, or run again with its unit.

use std::time::Duration;

use interlock_wire::backend::Status;
use interlock_wire::frontend::Request;
use interlock_wire::{Diagnostic, Severity};

use super::buffers::Place;
use super::forward::POISON;
use super::hand_off::HandedOff;
use super::replies::Reply;
use super::{Conversation, Need, Phase, Skip, Transaction};
use crate::sql::Kind;
use crate::stats::Loss;
use crate::{Cause, errors};

/// What follows once the backend is idle.
pub enum Ending {
    Submit(HandedOff),
    Abort(Abort),
    Close,
}

pub struct Abort {
    /// The first message that has not been answered, if the client is waiting for one.
    at: Option<u64>,
    cause: Option<Cause>,
    error: Diagnostic,
    /// Whether the client is left inside a transaction block.
    in_block: bool,
    /// The client has already had an error for this transaction.
    told: bool,
    /// The backend is down to the gateway's own ROLLBACK, which must not be interrupted.
    rolling_back: bool,
}

impl Conversation {
    /// An applier waits for the transaction that the backend was running at `seen_at`.
    pub fn preempt(&mut self, seen_at: Duration, table: Option<&str>, now: Duration) {
        if let Transaction::Running(running) = &self.transaction
            && running.began <= seen_at
            && running.spared_until <= now
        {
            self.roll_back(Cause::Preempted, errors::preempted(table));
        }
    }

    /// The pool needs the backend for someone else.
    pub fn evict(&mut self) {
        if self.is_running() {
            self.roll_back(Cause::Evicted, errors::evicted());
        }
    }

    fn roll_back(&mut self, cause: Cause, error: Diagnostic) {
        match &self.phase {
            Phase::Serving => {
                let front = self.expected.front();
                if front.is_some_and(|it| matches!(it.reply, Reply::Adopt))
                    && self.expected.len() == 1
                {
                    return;
                }
                let begun = self.expected.iter().any(|it| matches!(it.reply, Reply::Begin { .. }));
                self.interrupt = true;
                self.abort(front.map(|expected| expected.at), Some(cause), error, begun);
            }
            _ => self.interrupt_again(),
        }
    }

    /// A signal is lost if it reaches the backend between two messages.
    pub(super) fn interrupt_again(&mut self) {
        if let Phase::Unwinding(ending) = &self.phase {
            self.interrupt |= matches!(
                **ending,
                Ending::Close | Ending::Abort(Abort { rolling_back: false, .. })
            );
        }
    }

    /// The client has asked to cancel. Once there is a write set, it is too late.
    pub fn cancel(&mut self) {
        match (&mut self.phase, self.need) {
            (Phase::Riding(ride), _) => ride.is_canceled = true,
            (Phase::Serving, Need::Barrier | Need::Backend) => {
                self.refuse(None, |_| errors::canceled())
            }
            (Phase::Serving, _) if !self.expected.is_empty() => {
                self.show();
                self.interrupt = true;
            }
            (Phase::Unwinding(ending), _) if matches!(**ending, Ending::Abort(_)) => self.show(),
            _ => {}
        }
    }

    /// Fails the message at the cursor, which has not been sent, and its transaction with it.
    pub(super) fn turn_away(&mut self, kind: Kind, cause: Option<Cause>, error: Diagnostic) {
        // What follows a BEGIN must not be run as if it stood alone.
        let in_block = matches!(self.transaction, Transaction::Deferred) || kind.begins_block();
        if self.is_running() {
            self.abort(Some(self.cursor.at), cause, error, in_block);
        } else if !self.retry(cause, &error) {
            self.fail(self.cursor.at, error, in_block);
        }
        self.need = Need::Nothing;
    }

    /// Starts to roll the running transaction back. `in_block` covers a BEGIN that the backend
    /// may never get to.
    pub(super) fn abort(
        &mut self,
        at: Option<u64>,
        cause: Option<Cause>,
        error: Diagnostic,
        in_block: bool,
    ) {
        let told =
            self.running().errored || at.is_none() && self.backend().status == Status::FailedBlock;
        let abort = Abort { at, cause, error, in_block, told, rolling_back: false };
        self.phase = Phase::Unwinding(Box::new(Ending::Abort(abort)));
    }

    /// Takes the next step towards an idle backend. `None` means that it is there.
    pub(super) fn unwind(&mut self) -> Option<Need> {
        if self.running().copying {
            self.end_copy(Request::CopyFail { reason: b"the transaction is being rolled back" });
        }
        if !self.expected.is_empty() {
            self.stall();
        } else if self.running().unsynced {
            // Sync alone would commit an implicit transaction.
            POISON.put(&mut self.backend().outgoing.bytes);
            self.send(Request::Sync, Reply::Sync);
        } else if self.backend().status != Status::Idle {
            if let Phase::Unwinding(ending) = &mut self.phase
                && let Ending::Abort(abort) = &mut **ending
            {
                (abort.in_block, abort.rolling_back) = (true, true);
            }
            self.interrupt = false;
            self.send(Request::Query { text: b"ROLLBACK" }, Reply::Query { empty: false });
        } else {
            self.conclude();
            return None;
        }
        Some(Need::Nothing)
    }

    fn conclude(&mut self) {
        let Phase::Unwinding(mut ending) = std::mem::replace(&mut self.phase, Phase::Serving)
        else {
            unreachable!("only an unwinding concludes");
        };
        if let (Ending::Abort(abort), true) = (&mut *ending, self.running().index_logged) {
            // 40001 would say that nothing happened, and invite a second index.
            abort.error = errors::index_left_building();
        }
        let (closing, parameters) = (self.running().closing, self.backend().parameters.clone());
        (self.transaction, self.interrupt) = (Transaction::None, false);
        match *ending {
            Ending::Submit(mut handed_off) => {
                handed_off.parameters = parameters;
                self.phase = Phase::Certifying(handed_off);
            }
            Ending::Abort(abort) => {
                self.parameters = parameters;
                self.conclude_abort(abort, closing);
            }
            Ending::Close => self.phase = Phase::Closed,
        }
    }

    fn conclude_abort(&mut self, abort: Abort, closing: bool) {
        let Abort { at, cause, error, in_block, told, .. } = abort;
        if self.retry(cause, &error) {
            return;
        }
        let can_wait = matches!(cause, Some(Cause::Preempted)) && in_block && !closing;
        match at {
            // Only ReadyForQuery was still owed.
            Some(at) if told => (self.cursor, self.skip) = (Place::start_of(at), Skip::Answered),
            // It is served again, and the error is postponed.
            Some(at) if can_wait && self.only_prepares(self.input.from(at)) => {
                self.rewind(Place::start_of(at));
                self.transaction = Transaction::Doomed { error: Box::new(error), in_block };
                return self.show();
            }
            // A COMMIT that fails ends its block.
            Some(at) => return self.fail(at, error, in_block && !closing),
            None if told => {}
            None => {
                self.transaction = Transaction::Doomed { error: Box::new(error), in_block };
                return self.show();
            }
        }
        if in_block {
            self.transaction = Transaction::Failed(Box::new(error));
        }
    }

    pub(super) fn can_retry(&self) -> bool {
        self.unit.as_ref().is_some_and(|unit| unit.retries < self.session.retries)
    }

    /// Counts a loss, and goes back to the start of the unit if that is allowed.
    pub(super) fn retry(&mut self, cause: Option<Cause>, error: &Diagnostic) -> bool {
        let Some(cause) = cause else { return false };
        let retried = cause.invites_retry() && self.can_retry();
        self.count_loss(cause, error.table.clone(), retried);
        if retried && let Some(unit) = &mut self.unit {
            unit.retries += 1;
            self.output.retract(unit.output_before);
            self.transaction =
                if unit.deferred { Transaction::Deferred } else { Transaction::None };
            let start = unit.start;
            self.rewind(start);
        }
        retried
    }

    pub(super) fn count_loss(&mut self, cause: Cause, table: Option<String>, retried: bool) {
        self.losses.push(Loss { cause, table, retried });
    }

    /// Answers the message at `at` with an error. No backend has the transaction any more.
    pub(super) fn fail(&mut self, at: u64, error: Diagnostic, in_block: bool) {
        self.rewind(Place::start_of(at));
        self.skip = Skip::Failed;
        error.put(&mut self.output.bytes, Severity::Error);
        self.show();
        self.transaction =
            if in_block { Transaction::Failed(Box::new(error)) } else { Transaction::None };
    }
}
