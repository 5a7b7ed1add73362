//! The last step of a commit: the verdict has come, and the client gets what PostgreSQL would have
//! told it.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::{HandOff, Resume};
use interlock_replicator::CommitError;
use interlock_wire::backend::{EMPTY_QUERY_RESPONSE, put_command_complete};
use interlock_wire::put_message;
use interlock_writeset::Verdict;

use super::buffers::Cursor;
use super::hand_off::{CutShort, HandedOff};
use super::{Begin, ClientTransaction, Conversation, Phase, RunningTransaction, Skip};

impl Conversation {
    /// Takes the answer to [`super::Need::Verdict`].
    pub fn on_verdict(&mut self, outcome: Result<Verdict, CommitError>, now: Duration) {
        let Phase::AwaitingVerdict(handed_off) = std::mem::replace(&mut self.phase, Phase::Serving)
        else {
            unreachable!("a verdict comes only while it is needed");
        };
        if outcome != Ok(Verdict::Commit) {
            return self.on_failed_commit(&handed_off, outcome);
        }
        self.since_ready.note_commit();
        let hand_off = handed_off.report();
        match hand_off.waiter {
            None => self.answer_commit(&handed_off, hand_off, now),
            Some(waiter) => self.commit_in_place(&handed_off, waiter, now),
        }
    }

    /// Sends the command tag that the rollback cut short, and moves the cursor past the commit.
    fn answer_commit(&mut self, handed_off: &HandedOff, hand_off: HandOff, now: Duration) {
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
        self.barriers.note_snapshot();
        self.bound_block_end = None;
        // A Query has dropped the unnamed statement; that stays, and only later messages are
        // undone.
        self.statements.undo_from(handed_off.at + 1);
        match resume.rest_at {
            Some(rest_at) if handed_off.cut_short == CutShort::Query => {
                self.cursor = Cursor { at: handed_off.at, skip: rest_at as usize };
                self.skip = Skip::Nothing;
            }
            _ => self.continue_after(handed_off.at),
        }
        match session {
            // Its reported settings came with the hand-off.
            Some(session) => self.session = Rc::new(session),
            None => self.parameters = handed_off.parameters.clone(),
        }
        if let Some(chain) = resume.chain {
            self.begin = Some(Begin { text: chain.as_bytes().into(), chained: true });
            self.transaction = ClientTransaction::Deferred;
        } else if self.backend.is_some() && self.session.pinned {
            // A LISTEN must take effect now, and not when the client next speaks.
            self.adopt();
            if !self.expected.is_empty() {
                let mut running =
                    RunningTransaction { began: now, ..RunningTransaction::default() };
                running.pipeline.stall();
                self.transaction = ClientTransaction::Running(running);
            }
        }
    }
}
