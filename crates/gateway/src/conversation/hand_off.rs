//! The first step of a commit: the backend hands off its write set, and rolls back.
//!
//! The backend is then unwound (`unwind`) and released, the shell gets the write set its verdict
//! (`shell/commit.rs`), and the client is answered (`verdict`).

use bytes::Bytes;
use interlock_link::{HandOff, Report};
use interlock_wire::Violation;
use interlock_writeset::{FenceId, HeldLocks, codec};

use super::in_place::CommittedInPlace;
use super::replies::ReplyKind;
use super::transaction::Block;
use super::unwind::AfterUnwind;
use super::{ClientTransaction, Conversation, Parameters, Phase};

/// A transaction between its hand-off and its verdict.
pub struct HandedOff {
    /// The encoded [`Report::HandOff`], and the write set within it.
    report: Bytes,
    write_set: Bytes,
    /// The message during which the transaction reached its commit.
    pub at: u64,
    pub cut_short: CutShort,
    /// If it commits, the session will need this very backend.
    pub pins: bool,
    /// The session's reported settings after the rollback.
    pub parameters: Parameters,
    /// It only completes an index, which exists whatever the verdict.
    pub index_logged: bool,
    is_job: bool,
    /// The client has asked to cancel. Only a job takes notice.
    pub is_canceled: bool,
    /// What came before it, if its backend has been unwound since.
    pub earlier: CommittedInPlace,
}

/// What a transaction keeps others waiting with, from its hand-off until its verdict.
pub struct Holdings {
    pub fence: Option<FenceId>,
    /// Its locks in the group's lock table.
    pub locks: Option<HeldLocks>,
    /// Its id in PostgreSQL, by which other writers of its rows on this member wait for it.
    pub xid: Option<u32>,
}

impl HandedOff {
    /// All that the backend said in its hand-off.
    pub fn report(&self) -> HandOff<'_> {
        match codec::decode(&self.report) {
            Ok(Report::HandOff(hand_off)) => hand_off,
            _ => unreachable!("it was decoded when it arrived"),
        }
    }
}

/// Which reply the hand-off has left the gateway to make up. PostgreSQL commits before it sends the
/// tag of a Query or an Execute, but after the replies that come before a Sync and the result of a
/// FunctionCall.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CutShort {
    Query,
    EmptyQuery,
    Execute,
    Nothing,
}

impl Conversation {
    /// Keeps the write set that the backend has handed off, and starts to unwind the backend.
    /// `hand_off` was decoded from `body`.
    pub(super) fn on_hand_off(&mut self, body: &[u8], hand_off: &HandOff) -> Result<(), Violation> {
        let expected = self.expected.front().ok_or(Violation::Format)?;
        let (at, cut_short) = match expected.reply {
            ReplyKind::Query { empty: false } => (expected.at, CutShort::Query),
            ReplyKind::Query { empty: true } => (expected.at, CutShort::EmptyQuery),
            ReplyKind::Execute => (expected.at, CutShort::Execute),
            ReplyKind::Sync | ReplyKind::Call => (expected.at, CutShort::Nothing),
            _ => return Err(Violation::Format),
        };
        self.holdings =
            Some(Holdings { fence: hand_off.fence, locks: hand_off.locks, xid: hand_off.xid });
        if hand_off.waiter.is_none() {
            self.skip_to_sync();
        }
        self.abort_if_doomed(Some(at), Block::Outside);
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
                matches!(&self.transaction, ClientTransaction::Running(it) if it.index_logged);
            let handed_off = HandedOff {
                report,
                write_set,
                at,
                cut_short,
                pins,
                parameters,
                index_logged,
                is_job: hand_off.is_job,
                is_canceled: false,
                earlier: self.committed(),
            };
            if hand_off.waiter.is_some() {
                self.phase = Phase::AwaitingVerdict(handed_off);
            } else {
                self.phase = Phase::Unwinding(Box::new(AfterUnwind::Submit(handed_off)));
                self.signals.withdraw_interrupt();
            }
        } else if let Some(waiter) = hand_off.waiter {
            self.signals.wake(waiter, "40001");
        }
        Ok(())
    }

    /// What the transaction that has just handed off holds. The caller must release it, because
    /// the write set may be dropped or refused before it reaches the log, where its verdict would.
    pub fn take_holdings(&mut self) -> Option<Holdings> {
        self.holdings.take()
    }

    /// Whether a write set has been handed off, and is neither decided nor given up.
    pub fn holds_write_set(&self) -> bool {
        match &self.phase {
            Phase::Unwinding(after) => matches!(**after, AfterUnwind::Submit(_)),
            phase => matches!(phase, Phase::AwaitingVerdict(_)),
        }
    }

    /// The encoded write set whose verdict is needed.
    pub fn write_set(&self) -> Bytes {
        match &self.phase {
            Phase::AwaitingVerdict(handed_off) => handed_off.write_set.clone(),
            _ => unreachable!("there is a write set only while its verdict is needed"),
        }
    }

    /// Whether the write set that needs a verdict is a job.
    pub fn is_job(&self) -> bool {
        matches!(&self.phase, Phase::AwaitingVerdict(handed_off) if handed_off.is_job)
    }

    /// Whether the client or an operator has asked to stop the commit. Only a job takes notice.
    pub fn is_commit_canceled(&self) -> bool {
        self.is_dismissed()
            || matches!(&self.phase, Phase::AwaitingVerdict(handed_off) if handed_off.is_canceled)
    }
}
