//! Rolls a transaction back under its client, because it is pre-empted, refused or has lost.
//!
//! Its backend is first [unwound](super::unwind). Then the cursor goes back to the message that was
//! cut short, which is answered, failed, or run again with its unit.

use std::rc::Rc;
use std::time::Duration;

use interlock_wire::{Diagnostic, Severity};
use interlock_writeset::Key;

use super::buffers::Cursor;
use super::replies::Reply;
use super::transaction::{Doom, QueryProgress, Unit};
use super::{Conversation, Need, Parameters, Phase, Skip, Transaction};
use crate::conversation::unwind::Ending;
use crate::sql::Kind;
use crate::stats::Loss;
use crate::{Cause, errors};

/// A unit whose attempts have taken this much processor time is not run again.
const WORK_MAX: Duration = Duration::from_secs(5);

/// The client is told when an attempt that took this long is run again.
const NOTICE_AFTER: Duration = Duration::from_secs(1);

pub struct Abort {
    /// The first message that has not been answered, if the client is waiting for one.
    at: Option<u64>,
    cause: Option<Cause>,
    error: Diagnostic,
    /// Whether the client is left inside a transaction block.
    pub in_block: bool,
    /// The client has already had an error for this transaction.
    told: bool,
    /// Its block had failed before the message at `at`.
    had_failed: bool,
    /// It had run its COMMIT or ROLLBACK, and at most ReadyForQuery was owed.
    has_ended: bool,
    /// Its loss is not the doing of the message at `at`: it was pre-empted, or overtaken in its lane.
    had_lost: bool,
    /// The backend is down to the gateway's own ROLLBACK, which must not be interrupted.
    pub rolling_back: bool,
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

    /// Like [`Self::evict`], for a transaction that only waits for a lock, and may be run again.
    pub fn displace(&mut self) {
        if self.is_running() {
            self.roll_back(Cause::Displaced, errors::evicted());
        }
    }

    /// Its statement is about to fail without the lock that it has waited for.
    pub fn note_overtaken(&mut self, row: Key) {
        (self.contended, self.queued) = (Some(row), Some(row));
    }

    /// Whether the work in hand is being run again.
    pub fn is_retrying(&self) -> bool {
        self.unit.as_ref().is_some_and(|unit| unit.retries > 0)
    }

    /// Interrupts the backend. The transaction is not given up before the backend has answered,
    /// because it may have ended already, and a commit of temporary rows or of settings stands.
    pub(super) fn roll_back(&mut self, cause: Cause, error: Diagnostic) {
        let only_adopts =
            self.expected.len() == 1 && matches!(self.expected[0].reply, Reply::Adopt);
        if matches!(self.phase, Phase::Serving) && !only_adopts {
            self.running().doom.get_or_insert_with(|| Box::new(Doom { cause, error }));
            if !self.expected.is_empty() {
                self.stall();
            }
        } else if cause != Cause::Preempted && self.waiter().is_some_and(|it| it.is_procedure) {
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
        if at.is_none() && self.block.bound_ending.is_none() {
            let running = self.running();
            let has_ended = running.end.is_sent && !running.errored;
            running.doom.take_if(|doom| has_ended && doom.cause == Cause::Preempted);
        }
        let begins = self.is_beginning() && self.running().deferred;
        (at.is_none() || self.is_copying() || self.is_output_full())
            && self.abort_if_doomed(at, begins)
    }

    /// Starts to roll the transaction back if it is doomed, and returns whether it was. The
    /// arguments are those of [`Self::abort`].
    pub(super) fn abort_if_doomed(&mut self, at: Option<u64>, in_block: bool) -> bool {
        if !self.is_doomed() {
            return false;
        }
        let Doom { cause, error } = *self.running().doom.take().expect("just seen");
        self.abort(at, Some(cause), error, in_block);
        true
    }

    fn is_doomed(&self) -> bool {
        matches!(self.phase, Phase::Serving)
            && matches!(&self.transaction, Transaction::Running(it) if it.doom.is_some())
    }

    /// A signal is lost if it reaches the backend between two messages.
    pub(super) fn interrupt_again(&mut self) {
        self.interrupt |= match &self.phase {
            Phase::Unwinding(ending) => {
                matches!(**ending, Ending::Close | Ending::Abort(Abort { rolling_back: false, .. }))
            }
            _ => self.is_doomed(),
        };
    }

    /// The client has asked to cancel. Once there is a write set, it is too late.
    pub fn cancel(&mut self) {
        self.cycle.is_canceled |= !self.expected.is_empty();
        let may_go_on = self.block.has_savepoint && self.is_running() && !self.is_doomed();
        match (&mut self.phase, self.need) {
            (Phase::Riding(ride), _) => ride.is_canceled = true,
            (Phase::Serving, Need::Barrier) if may_go_on => self.cancel_in_backend(),
            (Phase::Serving, Need::Barrier | Need::Backend | Need::Lane) => {
                self.refuse(None, |_| errors::canceled())
            }
            (Phase::Serving, _) if !self.expected.is_empty() => {
                self.show();
                self.interrupt = true;
            }
            (Phase::Unwinding(ending), _) => match &mut **ending {
                Ending::Abort(_) => self.show(),
                Ending::Submit(handed_off) => handed_off.is_canceled = true,
                _ => {}
            },
            (Phase::Certifying(handed_off), _) => handed_off.is_canceled = true,
            _ => {}
        }
    }

    /// Fails the message at the cursor, which has not been sent, and its transaction with it.
    pub(super) fn turn_away(
        &mut self,
        kind: Kind,
        is_housekeeping: bool,
        cause: Option<Cause>,
        error: Diagnostic,
    ) {
        // What follows a BEGIN must not be run as if it stood alone.
        let in_block = matches!(self.transaction, Transaction::Deferred) || kind.begins_block();
        self.lane = None;
        if self.is_running() {
            self.abort(Some(self.cursor.at), cause, error, in_block);
        } else if !self.retry(cause, &error) {
            match in_block && is_housekeeping {
                true => self.doom(error, in_block),
                false => self.fail(self.cursor.at, error, in_block),
            }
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
        self.leave_slots_unmoved();
        let had_failed = self.running().is_in_failed_block;
        let told = self.running().errored || at.is_none() && had_failed;
        let error = self.committed().qualify(error);
        let has_ended = self.running().end.has_run && at.is_none_or(|at| at < self.cursor.at);
        let had_lost = cause == Some(Cause::Preempted)
            || cause == Some(Cause::LocalConflict) && self.running().lane_snapshot.is_some();
        let abort = Abort {
            at,
            cause,
            error,
            in_block,
            told,
            had_failed,
            has_ended,
            had_lost,
            rolling_back: false,
        };
        self.phase = Phase::Unwinding(Box::new(Ending::Abort(abort)));
    }

    /// Ends a transaction whose backend has been unwound, and answers its client.
    pub(super) fn conclude_abort(&mut self, mut abort: Abort, parameters: Parameters) {
        if self.running().reported.index_logged {
            // 40001 would say that nothing happened, and invite a second index.
            abort.error = errors::index_left_building();
        }
        let query = self.running().query;
        let rolled_back = self.running().rolled_back.take();
        self.transaction = Transaction::None;
        self.parameters = parameters;
        self.answer_abort(abort, query);
        if let Some(block) = rolled_back.filter(|_| self.is_rolled_back()) {
            self.begin = Some(block.begin);
            self.block.has_own_parsing = block.has_own_parsing;
        }
    }

    fn answer_abort(&mut self, abort: Abort, query: Option<QueryProgress>) {
        let Abort { at, cause, error, in_block, told, had_failed, has_ended, had_lost, .. } = abort;
        if self.retry(cause, &error) {
            return;
        }
        // Nothing was lost, and an error would deny the commit.
        let owes_only_ready = at.is_none_or(|at| matches!(self.input.from(at), [b'S' | b'Q', ..]));
        let told = told || has_ended && owes_only_ready && !in_block;
        let can_wait = had_lost && in_block;
        match at {
            // Only ReadyForQuery was still owed.
            Some(at) if told => (self.cursor, self.skip) = (Cursor::start_of(at), Skip::Answered),
            // Housekeeping must not succeed now, nor a Sync say that the block is sound.
            Some(at) if had_failed && in_block => match self.place_to_go_on(at, query, in_block) {
                Some(place) => {
                    self.rewind(place);
                    self.show();
                }
                None => return self.fail(at, error, in_block),
            },
            // After a batch that only prepares, the error is still to come.
            Some(at) if can_wait && self.only_prepares(self.input.from(at)) => {
                self.rewind(Cursor::start_of(at));
                return self.doom(error, in_block);
            }
            Some(at) => return self.lose(at, query, error, in_block),
            None if told => {}
            None => return self.doom(error, in_block),
        }
        if in_block {
            self.transaction = Transaction::Failed(Box::new(error));
        }
    }

    /// The message at `at` has lost its transaction. It fails, or is served again without a backend.
    fn lose(&mut self, at: u64, query: Option<QueryProgress>, error: Diagnostic, in_block: bool) {
        let place = self.place_to_go_on(at, query, in_block);
        match place.or_else(|| self.next_ending(at, query.filter(|_| in_block)?)) {
            Some(place) => {
                self.rewind(place);
                self.doom(error, in_block);
            }
            None => self.fail(at, error, in_block),
        }
    }

    /// Adds to what the running unit has cost. Only long statements are measured.
    pub fn charge(&mut self, elapsed: Duration, work: Duration) {
        if let Some(unit) = &mut self.unit {
            unit.elapsed += elapsed;
            unit.work += work;
        }
    }

    pub(super) fn can_retry(&self) -> bool {
        let is_allowed = |unit: &Unit| unit.retries < self.session.retries && unit.work < WORK_MAX;
        self.unit.as_ref().is_some_and(is_allowed)
    }

    /// Counts a loss, and goes back to the start of the unit if that is allowed.
    pub(super) fn retry(&mut self, cause: Option<Cause>, error: &Diagnostic) -> bool {
        let Some(cause) = cause else { return false };
        let retried = cause.invites_retry() && self.can_retry();
        self.count_loss(cause, error.table.clone(), retried);
        if retried && let Some(unit) = &mut self.unit {
            unit.retries += 1;
            self.output.retract(unit.output_before);
            let elapsed = std::mem::take(&mut unit.elapsed);
            if elapsed >= NOTICE_AFTER {
                errors::running_again(error, elapsed).put(&mut self.output.bytes, Severity::Notice);
                self.output.show();
                unit.output_before = 0;
            }
            // A rollback does not take back what the attempt drew from sequences, nor its new settings' names.
            if let Some(before) = unit.session.as_ref().filter(|it| it.state != self.session.state)
            {
                self.session = Rc::new(self.session.without_traces_since(before));
            }
            self.transaction =
                if unit.deferred { Transaction::Deferred } else { Transaction::None };
            let start = unit.start;
            self.forget_block();
            self.rewind(start);
        }
        retried
    }

    pub(super) fn count_loss(&mut self, cause: Cause, table: Option<String>, retried: bool) {
        self.losses.push(Loss { cause, table, retried });
    }

    /// Answers the message at `at` with an error. No backend has the transaction any more.
    pub(super) fn fail(&mut self, at: u64, error: Diagnostic, in_block: bool) {
        self.leave_slots_unmoved();
        self.rewind(Cursor::start_of(at));
        self.skip = Skip::Failed;
        self.chain.on_error();
        (self.block.bound_ending, self.block.bound_housekeeping) = (None, None);
        self.output.withdraw();
        // 40001 would have the client run again what it has just asked to stop.
        let is_cancel =
            self.cycle.is_canceled && &*error.sqlstate == "40001" && !self.cycle.may_have_committed;
        self.block.is_error_due =
            in_block && !is_cancel && errors::is_of_group(error.sqlstate.as_bytes());
        match is_cancel {
            true => errors::canceled().put(&mut self.output.bytes, Severity::Error),
            false => error.put(&mut self.output.bytes, Severity::Error),
        }
        self.show();
        self.transaction =
            if in_block { Transaction::Failed(Box::new(error)) } else { Transaction::None };
    }
}
