//! Takes the write set of a transaction that has reached its commit, and keeps it until its
//! [verdict](super::verdict).

use std::time::Duration;

use bytes::Bytes;
use interlock_link::{HandOff, Report};
use interlock_replicator::Writes;
use interlock_wire::Violation;
use interlock_writeset::{FenceId, HeldLocks, codec};

use super::in_place::Committed;
use super::lane::LaneTransaction;
use super::replies::Reply;
use super::unwind::Ending;
use super::{Conversation, Parameters, Phase, Transaction};
use crate::lane::Snapshot;

pub struct HandedOff {
    /// The encoded [`Report::HandOff`], and the write set within it.
    pub report: Bytes,
    write_set: Bytes,
    /// The message during which the transaction reached its commit.
    pub at: u64,
    pub cut_short: CutShort,
    /// As [`Running::began`].
    began: Duration,
    /// When it began to wait for its verdict.
    pub since: Duration,
    /// By how much the backend's offsets into that message exceed the client's.
    pub shift: usize,
    /// If it commits, the session will need this very backend.
    pub pins: bool,
    /// The session's reported settings after the rollback.
    pub parameters: Parameters,
    /// It only completes an index, which exists whatever the verdict.
    pub index_logged: bool,
    is_job: bool,
    writes: Writes,
    /// The client has asked to cancel. Only a job takes notice.
    pub is_canceled: bool,
    /// What came before it, if its backend has been unwound since.
    pub earlier: Committed,
    /// Has its lane hold its tables until the verdict, so that no table lock fails it.
    pub lane_snapshot: Option<Snapshot>,
}

impl HandedOff {
    pub fn report(&self) -> HandOff<'_> {
        match codec::decode(&self.report) {
            Ok(Report::HandOff(hand_off)) => hand_off,
            _ => unreachable!("it was decoded when it arrived"),
        }
    }
}

/// PostgreSQL commits before it sends the tag of a Query or an Execute, but after the replies
/// that come before a Sync and the result of a FunctionCall.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CutShort {
    Query,
    EmptyQuery,
    Execute,
    Nothing,
}

impl Conversation {
    pub(super) fn on_hand_off(&mut self, body: &[u8], hand_off: &HandOff) -> Result<(), Violation> {
        let expected = self.expected.front().ok_or(Violation::Format)?;
        let (at, cut_short) = match expected.reply {
            Reply::Query { empty: false, .. } => (expected.at, CutShort::Query),
            Reply::Query { empty: true, .. } => (expected.at, CutShort::EmptyQuery),
            Reply::Execute => (expected.at, CutShort::Execute),
            Reply::Sync | Reply::Call => (expected.at, CutShort::Nothing),
            _ => return Err(Violation::Format),
        };
        let shift = self.shift();
        (self.fence, self.locks, self.xid) = (hand_off.fence, hand_off.locks, hand_off.xid);
        if hand_off.waiter.is_none() {
            self.skip_to_sync();
        }
        self.abort_if_doomed(Some(at), false);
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
                matches!(&self.transaction, Transaction::Running(it) if it.reported.index_logged);
            let handed_off = HandedOff {
                report,
                write_set,
                at,
                cut_short,
                began: self.running().began,
                since: self.now,
                shift,
                pins,
                parameters,
                index_logged,
                is_job: hand_off.is_job,
                writes: hand_off.writes,
                is_canceled: false,
                earlier: self.committed(),
                lane_snapshot: None,
            };
            if hand_off.waiter.is_some() {
                self.phase = Phase::Certifying(handed_off);
            } else {
                self.phase = Phase::Unwinding(Box::new(Ending::Submit(handed_off)));
                self.interrupt = false;
            }
        } else if let Some(waiter) = hand_off.waiter {
            self.wake(waiter, "40001");
        }
        Ok(())
    }

    /// Hands off what a transaction has written in a lane, during the message at `at`.
    pub(super) fn hand_off_buffer(
        &mut self,
        lane: &LaneTransaction,
        at: u64,
        cut_short: CutShort,
        chain: bool,
    ) {
        let mut write_set = Vec::new();
        let mut hand_off = lane.buffer.hand_off("COMMIT", lane.locks.held, &mut write_set);
        (hand_off.writes, self.locks) = (lane.locks.writes(), lane.locks.held);
        hand_off.resume.chain = chain.then_some("BEGIN");
        let writes = hand_off.writes;
        self.transaction = Transaction::None;
        self.phase = Phase::Certifying(HandedOff {
            report: codec::encode(&Report::HandOff(hand_off)).into(),
            write_set: write_set.into(),
            at,
            cut_short,
            shift: 0,
            pins: false,
            parameters: self.parameters.clone(),
            index_logged: false,
            is_job: false,
            writes,
            is_canceled: false,
            earlier: Committed::default(),
            lane_snapshot: lane.snapshot.clone().filter(|_| writes == Writes::Locked),
        });
    }

    /// The fence of a transaction that has handed off. The caller must lift it, because the write
    /// set may be dropped or refused before it reaches the log, where its verdict would.
    pub fn take_fence(&mut self) -> Option<FenceId> {
        self.fence.take()
    }

    /// Likewise its locks, which the caller must release.
    pub fn take_locks(&mut self) -> Option<HeldLocks> {
        self.locks.take()
    }

    /// Likewise its id in PostgreSQL, by which other writers of its rows wait for it.
    pub fn take_xid(&mut self) -> Option<u32> {
        self.xid.take()
    }

    /// Whether a write set has been handed off, and is neither decided nor given up.
    pub fn holds_write_set(&self) -> bool {
        match &self.phase {
            Phase::Unwinding(ending) => matches!(**ending, Ending::Submit(_)),
            phase => matches!(phase, Phase::Certifying(_)),
        }
    }

    pub fn write_set(&self) -> Bytes {
        match &self.phase {
            Phase::Certifying(handed_off) => handed_off.write_set.clone(),
            _ => unreachable!("there is a write set only while its verdict is needed"),
        }
    }

    /// When the transaction of the write set that needs a verdict began.
    pub fn began(&self) -> Duration {
        match &self.phase {
            Phase::Certifying(handed_off) => handed_off.began,
            _ => self.now,
        }
    }

    /// Whether the write set that needs a verdict is a job.
    pub fn is_job(&self) -> bool {
        matches!(&self.phase, Phase::Certifying(handed_off) if handed_off.is_job)
    }

    /// How the write set that needs a verdict was written.
    pub fn writes(&self) -> Writes {
        match &self.phase {
            Phase::Certifying(handed_off) => handed_off.writes,
            _ => Writes::Locked,
        }
    }

    pub fn trial_timeout(&self) -> Option<Duration> {
        let Phase::Certifying(handed_off) = &self.phase else { return None };
        handed_off.report().trial_timeout_ms.map(Duration::from_millis)
    }

    pub fn is_commit_canceled(&self) -> bool {
        self.departure.is_dismissed
            || matches!(&self.phase, Phase::Certifying(handed_off) if handed_off.is_canceled)
    }
<<<<<<< HEAD

    pub fn decided(&mut self, outcome: Result<Verdict, CommitError>, now: Duration) {
        let Phase::Certifying(handed_off) = std::mem::replace(&mut self.phase, Phase::Serving)
        else {
            unreachable!("a verdict comes only while it is needed");
        };
        let hand_off = handed_off.report();
        if let Some(began) = self.unit.as_mut().and_then(|it| it.began.as_mut()) {
            *began += now.saturating_sub(handed_off.since);
        }
        self.may_have_committed |=
            matches!(outcome, Ok(Verdict::Commit) | Err(CommitError::Unknown));
        self.has_yielded &= outcome != Ok(Verdict::Commit);
        self.has_yielded |= matches!(outcome, Ok(Verdict::Yielded { .. }));
        let (cause, error) = match outcome {
            Ok(Verdict::Commit) => {
                return match hand_off.waiter {
                    Some(waiter) => self.commit_in_place(&handed_off, waiter, now),
                    None => self.resume(&handed_off, hand_off, now),
                };
            }
            Ok(Verdict::Conflict { claim, .. }) if hand_off.draws.contains(&claim) => {
                (Cause::Conflict, errors::sequence_changed(hand_off.table_of(claim)))
            }
            Ok(Verdict::Fenced { claim, .. } | Verdict::Reserved { claim, .. })
                if hand_off.draws.contains(&claim) =>
            {
                (Cause::Fenced, errors::sequence_changed(hand_off.table_of(claim)))
            }
            Ok(Verdict::Conflict { claim, .. }) => {
                (Cause::Conflict, errors::conflict(hand_off.table_of(claim)))
            }
            Ok(Verdict::Fenced { claim, .. } | Verdict::Reserved { claim, .. }) => {
                (Cause::Fenced, errors::fenced(hand_off.table_of(claim)))
            }
            Ok(Verdict::Yielded { claim, .. }) => {
                (Cause::Yielded, errors::yielded(hand_off.table_of(claim)))
            }
            Ok(Verdict::NeedsLocks) => unreachable!("only an earlier format's commands get that"),
            Ok(Verdict::Unscreened) => unreachable!("the replicator submits such a one again"),
            Ok(Verdict::SnapshotTooOld) => (Cause::SnapshotTooOld, errors::snapshot_too_old()),
            Ok(Verdict::Disowned) => (Cause::Disowned, errors::disowned()),
            Ok(Verdict::LocksLost) => (Cause::LocksLost, errors::locks_lost()),
            Err(error @ CommitError::Unknown) => {
                // Whatever the client reads next must include this commit, if there was one.
                (self.first, self.synchronized_before) = (true, 0);
                (Cause::Unknown, errors::no_verdict(error))
            }
            Err(error @ CommitError::TooLarge) => (Cause::TooLarge, errors::no_verdict(error)),
            Err(error @ CommitError::Aborted(_)) => (Cause::JobFailed, errors::no_verdict(error)),
            Err(error) => (Cause::Unavailable, errors::no_verdict(error)),
        };
        // The index exists, so no error will do that says that nothing has committed.
        let has_index = handed_off.index_logged && cause != Cause::Unknown;
        let error = if has_index { errors::index_left_invalid() } else { error };
        if let Some(waiter) = hand_off.waiter {
            return self.lose_in_place(waiter, Doom { cause, error });
        }
        let error = handed_off.earlier.qualify(error);
        self.parameters = handed_off.parameters.clone();
        if !self.retry(Some(cause), &error) {
            self.fail(handed_off.at, error, false);
        }
    }

    /// Makes up for what the rollback cut short, and carries on after the commit.
    fn resume(&mut self, handed_off: &HandedOff, hand_off: HandOff, now: Duration) {
        let HandOff { mut resume, session, .. } = hand_off;
        self.output.release();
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
        (self.first, self.synchronized_before) = (false, 0);
        self.forget_block();
        // A Query has dropped the unnamed statement; that stays, and only later messages are undone.
        self.statements.undo_from(handed_off.at + 1);
        (self.cursor, self.skip) = match resume.rest_at {
            Some(rest_at) if handed_off.cut_short == CutShort::Query => (
                Place { at: handed_off.at, skip: rest_at as usize - handed_off.shift },
                Skip::Nothing,
            ),
            _ => (Place::start_of(handed_off.at), Skip::Answered),
        };
        match session {
            // Its reported settings came with the hand-off.
            Some(session) => self.session = Rc::new(session),
            None => self.parameters = handed_off.parameters.clone(),
        }
        if let Some(chain) = resume.chain {
            self.begin = Some(Begin { text: chain.as_bytes().into(), chained: true });
            (self.transaction, self.begun_at) = (Transaction::Deferred, now);
        } else if self.backend.is_some() && self.session.pinned {
            // A LISTEN must take effect now, and not when the client next speaks.
            self.adopt(None);
            if !self.expected.is_empty() {
                let running = Running { began: now, stalled: true, ..Running::default() };
                self.transaction = Transaction::Running(running);
            }
        }
    }
||||||| 0ccf38f7 (Keep the unreleased features in the history)

    pub fn decided(&mut self, outcome: Result<Verdict, CommitError>, now: Duration) {
        let Phase::Certifying(handed_off) = std::mem::replace(&mut self.phase, Phase::Serving)
        else {
            unreachable!("a verdict comes only while it is needed");
        };
        let hand_off = handed_off.report();
        self.may_have_committed |=
            matches!(outcome, Ok(Verdict::Commit) | Err(CommitError::Unknown));
        self.has_yielded &= outcome != Ok(Verdict::Commit);
        self.has_yielded |= matches!(outcome, Ok(Verdict::Yielded { .. }));
        let (cause, error) = match outcome {
            Ok(Verdict::Commit) => {
                return match hand_off.waiter {
                    Some(waiter) => self.commit_in_place(&handed_off, waiter, now),
                    None => self.resume(&handed_off, hand_off, now),
                };
            }
            Ok(Verdict::Conflict { claim, .. }) if hand_off.draws.contains(&claim) => {
                (Cause::Conflict, errors::sequence_changed(hand_off.table_of(claim)))
            }
            Ok(Verdict::Fenced { claim, .. } | Verdict::Reserved { claim, .. })
                if hand_off.draws.contains(&claim) =>
            {
                (Cause::Fenced, errors::sequence_changed(hand_off.table_of(claim)))
            }
            Ok(Verdict::Conflict { claim, .. }) => {
                (Cause::Conflict, errors::conflict(hand_off.table_of(claim)))
            }
            Ok(Verdict::Fenced { claim, .. } | Verdict::Reserved { claim, .. }) => {
                (Cause::Fenced, errors::fenced(hand_off.table_of(claim)))
            }
            Ok(Verdict::Yielded { claim, .. }) => {
                (Cause::Yielded, errors::yielded(hand_off.table_of(claim)))
            }
            Ok(Verdict::NeedsLocks) => (Cause::NeedsLocks, errors::needs_locks()),
            Ok(Verdict::Unscreened) => unreachable!("the replicator submits such a one again"),
            Ok(Verdict::SnapshotTooOld) => (Cause::SnapshotTooOld, errors::snapshot_too_old()),
            Ok(Verdict::Disowned) => (Cause::Disowned, errors::disowned()),
            Ok(Verdict::LocksLost) => (Cause::LocksLost, errors::locks_lost()),
            Err(error @ CommitError::Unknown) => {
                // Whatever the client reads next must include this commit, if there was one.
                (self.first, self.synchronized_before) = (true, 0);
                (Cause::Unknown, errors::no_verdict(error))
            }
            Err(error @ CommitError::TooLarge) => (Cause::TooLarge, errors::no_verdict(error)),
            Err(error @ CommitError::Aborted(_)) => (Cause::JobFailed, errors::no_verdict(error)),
            Err(error) => (Cause::Unavailable, errors::no_verdict(error)),
        };
        // The index exists, so no error will do that says that nothing has committed.
        let has_index = handed_off.index_logged && cause != Cause::Unknown;
        let error = if has_index { errors::index_left_invalid() } else { error };
        if let Some(waiter) = hand_off.waiter {
            return self.lose_in_place(waiter, Doom { cause, error });
        }
        let error = handed_off.earlier.qualify(error);
        self.parameters = handed_off.parameters.clone();
        if !self.retry(Some(cause), &error) {
            self.fail(handed_off.at, error, false);
        }
    }

    /// Makes up for what the rollback cut short, and carries on after the commit.
    fn resume(&mut self, handed_off: &HandedOff, hand_off: HandOff, now: Duration) {
        let HandOff { mut resume, session, .. } = hand_off;
        self.output.release();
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
        self.forget_block();
        // A Query has dropped the unnamed statement; that stays, and only later messages are undone.
        self.statements.undo_from(handed_off.at + 1);
        (self.cursor, self.skip) = match resume.rest_at {
            Some(rest_at) if handed_off.cut_short == CutShort::Query => (
                Place { at: handed_off.at, skip: rest_at as usize - handed_off.shift },
                Skip::Nothing,
            ),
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
            let write_locks = self.backend().write_locks;
            self.adopt(write_locks);
            if !self.expected.is_empty() {
                let running = Running { began: now, stalled: true, ..Running::default() };
                self.transaction = Transaction::Running(running);
            }
        }
    }
=======
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
}
