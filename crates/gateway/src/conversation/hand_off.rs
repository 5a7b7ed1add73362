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
            began: lane.entered_at,
            since: self.now,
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
}
