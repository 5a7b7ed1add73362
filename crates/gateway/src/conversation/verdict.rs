//! Takes the verdict on a write set, and tells the client of its commit as PostgreSQL would have.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::{HandOff, Resume};
use interlock_replicator::CommitError;
use interlock_wire::backend::{EMPTY_QUERY_RESPONSE, put_command_complete};
use interlock_wire::put_message;
use interlock_writeset::Verdict;

use super::buffers::Cursor;
use super::hand_off::{CutShort, HandedOff};
use super::states::Flow;
use super::{Begin, Conversation, Phase, Running, Skip, Transaction};

impl Conversation {
    /// Meets [`Need::Verdict`](super::Need::Verdict).
    pub fn decided(&mut self, outcome: Result<Verdict, CommitError>, now: Duration) {
        let Phase::Certifying(handed_off) = std::mem::replace(&mut self.phase, Phase::Serving)
        else {
            unreachable!("a verdict comes only while it is needed");
        };
        let hand_off = handed_off.report();
        if let Some(began) = self.unit.as_mut().and_then(|it| it.began.as_mut()) {
            *began += now.saturating_sub(handed_off.since);
        }
        self.cycle.may_have_committed |=
            matches!(outcome, Ok(Verdict::Commit) | Err(CommitError::Unknown));
        self.has_yielded &= outcome != Ok(Verdict::Commit);
        self.has_yielded |= matches!(outcome, Ok(Verdict::Yielded { .. }));
        match (outcome, hand_off.waiter) {
            (Ok(Verdict::Commit), None) => self.resume(&handed_off, hand_off, now),
            (Ok(Verdict::Commit), Some(waiter)) => self.commit_in_place(&handed_off, waiter, now),
            (outcome, _) => self.fail_commit(&handed_off, hand_off, outcome),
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
        (self.needs_first_barrier, self.synchronized_before) = (false, 0);
        self.forget_block();
        // A Query has dropped the unnamed statement; that stays, and only later messages are undone.
        self.statements.undo_from(handed_off.at + 1);
        (self.cursor, self.skip) = match resume.rest_at {
            Some(rest_at) if handed_off.cut_short == CutShort::Query => (
                Cursor { at: handed_off.at, skip: rest_at as usize - handed_off.shift },
                Skip::Nothing,
            ),
            _ => (Cursor::start_of(handed_off.at), Skip::Answered),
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
                let running = Running { began: now, flow: Flow::Stalled, ..Running::default() };
                self.transaction = Transaction::Running(running);
            }
        }
    }
}
