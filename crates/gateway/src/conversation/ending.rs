//! Transactions that do not simply run to their end.
//!
//! Whether a transaction is handed off, pre-empted, refused or abandoned by its client, the first
//! step is the same: its backend is *unwound* to idle, unseen by the client. Then the cursor goes
//! back to the message that was cut short, which is answered, failed, or run again with its unit.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use interlock_link::{HandOff, Report, Resume};
use interlock_replicator::CommitError;
use interlock_wire::backend::{EMPTY_QUERY_RESPONSE, Status, put_command_complete};
use interlock_wire::frontend::Request;
use interlock_wire::{Diagnostic, Severity, Violation, put_message};
use interlock_writeset::{Verdict, codec};

use super::buffers::Place;
use super::forward::POISON;
use super::replies::Reply;
use super::{Begin, Conversation, Need, Parameters, Phase, Running, Skip, Transaction};
use crate::sql::Kind;
use crate::stats::Loss;
use crate::{Cause, errors};

/// What follows once the backend is idle.
pub enum Ending {
    Submit(HandedOff),
    Abort(Abort),
    Close,
}

pub struct HandedOff {
    /// The encoded [`Report::HandOff`], and the write set within it.
    report: Bytes,
    write_set: Bytes,
    /// The message during which the transaction reached its commit.
    at: u64,
    cut_short: CutShort,
    /// If it commits, the session will need this very backend.
    pub pins: bool,
    /// The session's reported settings after the rollback.
    parameters: Parameters,
    /// It only completes an index, which exists whatever the verdict.
    index_logged: bool,
}

/// PostgreSQL commits before it sends the tag of a Query or an Execute, but after the replies
/// that come before a Sync and the result of a FunctionCall.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CutShort {
    Query,
    EmptyQuery,
    Execute,
    Nothing,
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
    pub(super) fn on_hand_off(&mut self, body: &[u8], hand_off: &HandOff) -> Result<(), Violation> {
        let expected = self.expected.front().ok_or(Violation::Format)?;
        let (at, cut_short) = match expected.reply {
            Reply::Query { empty: false } => (expected.at, CutShort::Query),
            Reply::Query { empty: true } => (expected.at, CutShort::EmptyQuery),
            Reply::Execute => (expected.at, CutShort::Execute),
            Reply::Sync | Reply::Call => (expected.at, CutShort::Nothing),
            _ => return Err(Violation::Format),
        };
        self.skip_to_sync();
        // A write set that is dropped here has simply not committed.
        if matches!(self.phase, Phase::Serving) {
            let report = Bytes::copy_from_slice(body);
            let start = hand_off.write_set.as_ptr().addr() - body.as_ptr().addr();
            let write_set = report.slice(start..start + hand_off.write_set.len());
            let pins = hand_off.session.as_ref().is_some_and(|session| session.pinned);
            if hand_off.session.is_some() {
                self.parameters = self.backend().parameters.clone();
            }
            let parameters = self.parameters.clone();
            let index_logged =
                matches!(&self.transaction, Transaction::Running(it) if it.index_logged);
            let handed_off =
                HandedOff { report, write_set, at, cut_short, pins, parameters, index_logged };
            self.phase = Phase::Unwinding(Box::new(Ending::Submit(handed_off)));
            self.interrupt = false;
        }
        Ok(())
    }

    pub fn write_set(&self) -> Bytes {
        match &self.phase {
            Phase::Certifying(handed_off) => handed_off.write_set.clone(),
            _ => unreachable!("there is a write set only while its verdict is needed"),
        }
    }

    pub fn decided(&mut self, outcome: Result<Verdict, CommitError>, now: Duration) {
        let Phase::Certifying(handed_off) = std::mem::replace(&mut self.phase, Phase::Serving)
        else {
            unreachable!("a verdict comes only while it is needed");
        };
        let Ok(Report::HandOff(hand_off)) = codec::decode(&handed_off.report) else {
            unreachable!("it was decoded when it arrived");
        };
        let (cause, error) = match outcome {
            Ok(Verdict::Commit) => return self.resume(&handed_off, hand_off, now),
            Ok(Verdict::Conflict { claim, .. }) => {
                (Cause::Conflict, errors::conflict(hand_off.table_of(claim)))
            }
            Ok(Verdict::Fenced { claim, .. }) => {
                (Cause::Fenced, errors::fenced(hand_off.table_of(claim)))
            }
            Ok(Verdict::SnapshotTooOld) => (Cause::SnapshotTooOld, errors::snapshot_too_old()),
            Ok(Verdict::Disowned) => (Cause::Disowned, errors::disowned()),
            Err(error @ CommitError::Unknown) => {
                // Whatever the client reads next must include this commit, if there was one.
                (self.first, self.synchronized_before) = (true, 0);
                (Cause::Unknown, errors::no_verdict(error))
            }
            Err(error @ CommitError::TooLarge) => (Cause::TooLarge, errors::no_verdict(error)),
            Err(error) => (Cause::Unavailable, errors::no_verdict(error)),
        };
        let is_retryable = handed_off.index_logged && cause.invites_retry();
        let error = if is_retryable { errors::index_left_invalid() } else { error };
        self.parameters = handed_off.parameters.clone();
        if !self.retry(Some(cause), &error) {
            self.fail(handed_off.at, error, false);
        }
    }

    /// Makes up for what the rollback cut short, and carries on after the commit.
    fn resume(&mut self, handed_off: &HandedOff, hand_off: HandOff, now: Duration) {
        let HandOff { mut resume, session, .. } = hand_off;
        if matches!(handed_off.cut_short, CutShort::Query | CutShort::Execute) {
            put_command_complete(&mut self.output.bytes, resume.tag);
        } else {
            // No statement was running, so this describes an earlier one, maybe another client's.
            resume = Resume::default();
        }
        if handed_off.cut_short == CutShort::EmptyQuery {
            put_message(&mut self.output.bytes, EMPTY_QUERY_RESPONSE, &[]);
        }
        self.show();
        self.first = false;
        // A Query has dropped the unnamed statement; that stays, and only later messages are undone.
        self.statements.undo_from(handed_off.at + 1);
        (self.cursor, self.skip) = match resume.rest_at {
            Some(rest_at) if handed_off.cut_short == CutShort::Query => {
                (Place { at: handed_off.at, skip: rest_at as usize }, Skip::Nothing)
            }
            _ => (Place::start_of(handed_off.at), Skip::Answered),
        };
        match session {
            // Its reported settings came with the hand-off.
            Some(session) => self.session = Rc::new(session),
            None => self.parameters = handed_off.parameters.clone(),
        }
        if let Some(chain) = resume.chain {
            self.begin = Some(Begin { text: chain.as_bytes().into(), chained: true });
            self.transaction = Transaction::Deferred;
        } else if self.backend.is_some() && self.session.pinned {
            // A LISTEN must take effect now, and not when the client next speaks.
            self.adopt();
            if !self.expected.is_empty() {
                let running = Running { began: now, stalled: true, ..Running::default() };
                self.transaction = Transaction::Running(running);
            }
        }
    }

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
            Ending::Submit(handed_off) => {
                self.phase = Phase::Certifying(HandedOff { parameters, ..handed_off });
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
    fn retry(&mut self, cause: Option<Cause>, error: &Diagnostic) -> bool {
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

    /// The client's socket has reached its end. If it said goodbye first, what it sent before that
    /// is still served.
    pub fn hang_up(&mut self) {
        let mut unread = self.input.from(self.cursor.at);
        while let Ok(Some((request, length))) = Request::first(unread, self.message_bytes_max) {
            if request == Request::Terminate {
                return;
            }
            unread = &unread[length..];
        }
        self.close(None);
    }

    /// Ends the conversation, and rolls back so that the backend can serve others.
    pub fn close(&mut self, error: Option<&Diagnostic>) {
        self.say_last_word(error);
        self.interrupt |= !matches!(self.phase, Phase::Unwinding(_));
        self.just_leased = false;
        self.phase = if self.is_running() {
            Phase::Unwinding(Box::new(Ending::Close))
        } else {
            Phase::Closed
        };
    }

    /// Ends the conversation, and gives up on the backend.
    pub fn terminate(&mut self, error: &Diagnostic) {
        self.say_last_word(Some(error));
        (self.phase, self.transaction, self.backend) = (Phase::Closed, Transaction::None, None);
        self.expected.clear();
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
            _ => error,
        };
        self.show();
        if let Some(error) = error {
            error.put(&mut self.output.bytes, Severity::Fatal);
        }
    }
}
