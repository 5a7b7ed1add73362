//! Transactions that do not commit: they are pre-empted, evicted, canceled or refused, or lose.
//!
//! The backend is first brought back to idle (`unwind`). Then the cursor goes back to the message
//! that was cut short, which is either run again (`retry`) or answered with an error.

use std::time::Duration;

use interlock_link::HandOff;
use interlock_replicator::CommitError;
use interlock_wire::frontend::{Request, Target};
use interlock_wire::{Diagnostic, Severity};
use interlock_writeset::Verdict;

use super::buffers::Cursor;
use super::hand_off::HandedOff;
use super::replies::ReplyKind;
use super::transaction::{Block, Doom, RunningTransaction, SinceReady};
use super::unwind::AfterUnwind;
use super::{ClientTransaction, Conversation, Need, Phase, Skip};
use crate::sql::{SqlHead, SqlKind};
use crate::{AbortCause, errors};

/// Why and where a running transaction is rolled back.
pub struct Abort {
    /// The first message that has not been answered, if the client is waiting for one.
    pub at: Option<u64>,
    /// What to count it as. Without a cause it is neither counted nor retried.
    pub cause: Option<AbortCause>,
    pub error: Diagnostic,
    /// Where the client is left. This covers a BEGIN that the backend may never get to.
    pub block: Block,
}

/// An [`Abort`] whose backend is being unwound.
pub struct Aborting {
    abort: Abort,
    /// The client has already had an error for this transaction.
    is_client_told: bool,
    /// The backend is down to the gateway's own ROLLBACK, which must not be interrupted.
    is_rolling_back: bool,
}

impl Aborting {
    /// Records that the backend is in a transaction block, and is being sent ROLLBACK.
    pub(super) fn note_rollback(&mut self) {
        self.abort.block = Block::Inside;
        self.is_rolling_back = true;
    }

    /// Whether the backend may still be sent SIGINT.
    pub(super) fn may_interrupt(&self) -> bool {
        !self.is_rolling_back
    }
}

impl Conversation {
    /// Rolls back the transaction that the backend was running at `seen_at`, because an applier
    /// waits for one of its locks.
    pub fn preempt(&mut self, seen_at: Duration, table: Option<&str>, now: Duration) {
        if let ClientTransaction::Running(running) = &self.transaction
            && running.began <= seen_at
            && running.spared_until <= now
        {
            self.roll_back(AbortCause::Preempted, errors::preempted(table));
        }
    }

    /// Rolls the transaction back, because the pool needs its backend for someone else.
    pub fn evict(&mut self) {
        if self.is_running() {
            self.roll_back(AbortCause::Evicted, errors::evicted());
        }
    }

    /// Like [`Self::evict`], for a transaction that only waits for a lock, and may be run again.
    pub fn displace(&mut self) {
        if self.is_running() {
            self.roll_back(AbortCause::Displaced, errors::evicted());
        }
    }

    /// Interrupts the backend. The transaction is not given up before the backend has answered,
    /// because it may have ended already, and a commit of temporary rows or of settings stands.
    fn roll_back(&mut self, cause: AbortCause, error: Diagnostic) {
        let only_adopts =
            self.expected.len() == 1 && matches!(self.expected[0].reply, ReplyKind::Adopt);
        if matches!(self.phase, Phase::Serving) && !only_adopts {
            self.running().doom.get_or_insert_with(|| Box::new(Doom { cause, error }));
            if !self.expected.is_empty() {
                self.stall();
            }
        } else if cause != AbortCause::Preempted && self.waiter().is_some_and(|it| it.is_procedure)
        {
            // It holds no lock now, but would go on holding its backend after the verdict.
            self.running().doom = Some(Box::new(Doom { cause, error }));
        }
        self.interrupt_again();
    }

    /// Starts to roll a doomed transaction back if the backend has nothing to answer, or cannot
    /// answer until the client does something. Returns whether it did.
    pub(super) fn stop_waiting_for_interrupt(&mut self) -> bool {
        if !self.is_doomed() {
            return false;
        }
        let at = self.expected.front().map(|expected| expected.at);
        // Its COMMIT or ROLLBACK has run, so it holds no lock, and only a Sync is still to come.
        if at.is_none() && self.bound_block_end.is_none() {
            let running = self.running();
            let has_ended = running.progress.has_sent_block_end && !running.errors.since_ready;
            running.doom.take_if(|doom| has_ended && doom.cause == AbortCause::Preempted);
        }

        (at.is_none() || self.is_copying() || self.is_output_full())
            && self.abort_if_doomed(at, self.block_of_pending_begin())
    }

    /// Starts to roll the transaction back if it is doomed, and returns whether it was. The
    /// arguments are as in [`Abort`].
    pub(super) fn abort_if_doomed(&mut self, at: Option<u64>, block: Block) -> bool {
        if !self.is_doomed() {
            return false;
        }
        let Doom { cause, error } = *self.running().doom.take().expect("just seen");
        self.abort(Abort { at, cause: Some(cause), error, block });
        true
    }

    /// Inside, if a deferred BEGIN has been sent and not answered. Otherwise the backend will tell.
    pub(super) fn block_of_pending_begin(&self) -> Block {
        Block::inside_if(self.expected.iter().any(|it| matches!(it.reply, ReplyKind::Begin { .. })))
    }

    /// Whether the running transaction has been interrupted, and is not being unwound yet.
    pub(super) fn is_doomed(&self) -> bool {
        matches!(self.phase, Phase::Serving)
            && matches!(&self.transaction, ClientTransaction::Running(it) if it.doom.is_some())
    }

    /// Handles the client's cancel request. Once there is a write set it is too late, unless that
    /// is a job.
    pub fn cancel(&mut self) {
        match (&mut self.phase, self.need) {
            (Phase::InConvoy(rider), _) => rider.is_canceled = true,
            (Phase::Serving, Need::Barrier | Need::Backend) => self.refuse_as_canceled(),
            (Phase::Serving, _) if !self.expected.is_empty() => {
                self.show();
                self.signals.interrupt();
            }
            (Phase::Unwinding(after), _) => match &mut **after {
                AfterUnwind::Abort(_) => self.show(),
                AfterUnwind::Submit(handed_off) => handed_off.is_canceled = true,
                _ => {}
            },
            (Phase::AwaitingVerdict(handed_off), _) => handed_off.is_canceled = true,
            _ => {}
        }
    }

    /// Fails the message at the cursor, which has not been sent, and its transaction with it.
    pub(super) fn fail_unsent(
        &mut self,
        kind: SqlKind,
        cause: Option<AbortCause>,
        error: Diagnostic,
    ) {
        // What follows a BEGIN must not be run as if it stood alone.
        let is_deferred = matches!(self.transaction, ClientTransaction::Deferred);
        let block = Block::inside_if(is_deferred || kind.begins_block());
        if self.is_running() {
            self.abort(Abort { at: Some(self.cursor.at), cause, error, block });
        } else if !self.retry(cause, &error) {
            self.fail(self.cursor.at, error, block);
        }
        self.need = Need::Nothing;
    }

    /// Starts to roll the running transaction back. [`Self::conclude_abort`] follows.
    pub(super) fn abort(&mut self, abort: Abort) {
        let errors = &self.running().errors;
        let is_client_told = errors.since_ready || abort.at.is_none() && errors.is_in_failed_block;
        let abort = Abort { error: self.committed().qualify(abort.error), ..abort };
        let aborting = Aborting { abort, is_client_told, is_rolling_back: false };
        self.phase = Phase::Unwinding(Box::new(AfterUnwind::Abort(aborting)));
    }

    /// Retries or fails a transaction whose write set did not commit, or whose outcome is unknown.
    pub(super) fn on_failed_commit(
        &mut self,
        handed_off: &HandedOff,
        outcome: Result<Verdict, CommitError>,
    ) {
        let hand_off = handed_off.report();
        let Doom { cause, mut error } = explain(outcome, &hand_off);
        if cause == AbortCause::Unknown {
            self.note_unknown_outcome();
        } else if handed_off.index_logged {
            // The index exists, so no error will do that says that nothing has committed.
            error = errors::index_left_invalid();
        }
        if let Some(waiter) = hand_off.waiter {
            return self.lose_in_place(waiter, Doom { cause, error });
        }
        let error = handed_off.earlier.qualify(error);
        self.parameters = handed_off.parameters.clone();
        if !self.retry(Some(cause), &error) {
            self.fail(handed_off.at, error, Block::Outside);
        }
    }

    /// Records that a transaction may or may not have committed. Whatever the client reads next
    /// must include that commit, if there was one.
    pub(super) fn note_unknown_outcome(&mut self) {
        self.barriers.reset();
        self.since_ready = SinceReady::InDoubt;
    }

    /// Retries or fails the transaction that was `running`, now that its backend is idle.
    pub(super) fn conclude_abort(&mut self, aborting: Aborting, running: &RunningTransaction) {
        let Aborting { abort: Abort { at, cause, mut error, block }, is_client_told, .. } =
            aborting;
        if running.index_logged {
            // 40001 would say that nothing happened, and invite a second index.
            error = errors::index_left_building();
        }
        if self.retry(cause, &error) {
            return;
        }
        let can_wait = matches!(cause, Some(AbortCause::Preempted)) && block == Block::Inside;
        match at {
            // Only ReadyForQuery was still owed.
            Some(at) if is_client_told => self.continue_after(at),
            // It is served again without a backend. A COMMIT then fails and ends the block, a
            // ROLLBACK succeeds, and after a batch that only prepares the error is still to come.
            Some(at)
                if self.is_part_of_block_end(at, running.progress.query_ends_block)
                    || can_wait && self.only_prepares(self.input.from(at)) =>
            {
                self.rewind(Cursor::start_of(at));
                self.transaction = ClientTransaction::Doomed { error: Box::new(error), block };
                return self.show();
            }
            Some(at) => return self.fail(at, error, block),
            None if is_client_told => {}
            None => {
                self.transaction = ClientTransaction::Doomed { error: Box::new(error), block };
                return self.show();
            }
        }
        if block == Block::Inside {
            self.transaction = ClientTransaction::Failed(Box::new(error));
        }
    }

    /// Whether the message at `at` parses, binds, describes or runs a COMMIT or a ROLLBACK.
    fn is_part_of_block_end(&mut self, at: u64, query_ends_block: bool) -> bool {
        // A later Parse may have replaced the statement that it names.
        self.statements.undo_from(at);
        let Ok(Some((request, _))) = Request::first(self.input.from(at), self.message_bytes_max)
        else {
            return false;
        };
        match request {
            Request::Query { .. } => query_ends_block,
            Request::Parse { text, .. } => SqlHead::of(text).alone().ends_block(),
            Request::Bind { statement: name, .. } | Request::Describe(Target::Statement(name)) => {
                self.statements.get(name).is_some_and(|statement| statement.kind.ends_block())
            }
            Request::Execute { portal, .. } | Request::Describe(Target::Portal(portal)) => {
                self.block_end_in(portal).is_some()
            }
            _ => false,
        }
    }

    /// Answers the message at `at` with an error. No backend has the transaction any more.
    pub(super) fn fail(&mut self, at: u64, error: Diagnostic, block: Block) {
        self.rewind(Cursor::start_of(at));
        self.skip = Skip::Failed;
        self.bound_block_end = None;
        error.put(&mut self.output.bytes, Severity::Error);
        self.show();
        self.transaction = match block {
            Block::Inside => ClientTransaction::Failed(Box::new(error)),
            Block::Outside => ClientTransaction::None,
        };
    }
}

/// The cause to count and the error to send, for any outcome but a commit.
fn explain(outcome: Result<Verdict, CommitError>, hand_off: &HandOff) -> Doom {
    let (cause, error) = match outcome {
        Ok(Verdict::Commit) => unreachable!("a commit needs no explanation"),
        Ok(Verdict::Conflict { claim, .. }) => {
            (AbortCause::Conflict, errors::conflict(hand_off.table_of(claim)))
        }
        Ok(Verdict::Reserved { claim, .. }) => {
            (AbortCause::Fenced, errors::fenced(hand_off.table_of(claim)))
        }
        Ok(Verdict::SnapshotTooOld) => (AbortCause::SnapshotTooOld, errors::snapshot_too_old()),
        Ok(Verdict::Disowned) => (AbortCause::Disowned, errors::disowned()),
        Ok(Verdict::LocksLost) => (AbortCause::LocksLost, errors::locks_lost()),
        Err(error @ CommitError::Unknown) => (AbortCause::Unknown, errors::no_verdict(error)),
        Err(error @ CommitError::TooLarge) => (AbortCause::TooLarge, errors::no_verdict(error)),
        Err(error @ CommitError::Aborted(_)) => (AbortCause::JobFailed, errors::no_verdict(error)),
        Err(error) => (AbortCause::Unavailable, errors::no_verdict(error)),
    };
    Doom { cause, error }
}
