//! A member's own commands, from being queued until they are committed.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use interlock_logstore::LogEntry;
use interlock_writeset::MemberId;

use crate::proposal::EntryHead;
use crate::{Index, Proposal};

/// Commands are packed up to this size. A larger one gets a proposal of its own.
const PACKED_BYTES_MAX: usize = 256 << 10;

/// A proposal is given time to travel at this slow rate before it is taken for lost.
const TRAVEL_BYTES_PER_MILLISECOND: usize = 10_000;

/// Packs this member's commands into proposals, and tracks each until it is committed. The caller
/// bounds what is in flight, and with it both queues.
pub struct Proposer {
    member: MemberId,
    incarnation: u64,
    queued: VecDeque<Bytes>,
    /// Packed and not yet committed, in sequence.
    packed: VecDeque<LogEntry>,
    /// The sequence of the first of `packed`. All before it are committed.
    sequence: u64,
    /// Where the first few of `packed` stand in this member's log, in order.
    logged: VecDeque<Index>,
    /// How many of `packed` are logged or on their way to the present leader.
    sent: usize,
    /// When the first proposal on its way became the first.
    awaited_since: Duration,
}

impl Proposer {
    /// Starts with an empty proposal, whose commit ends this member's time as a suspect.
    pub fn new(member: MemberId, incarnation: u64) -> Self {
        let first = Proposal { member, incarnation, sequence: 0, commands: Vec::new() };
        Self {
            member,
            incarnation,
            queued: VecDeque::new(),
            packed: VecDeque::from([first.into_entry()]),
            sequence: 0,
            logged: VecDeque::new(),
            sent: 0,
            awaited_since: Duration::ZERO,
        }
    }

    /// Queues a command for the next proposal.
    pub fn push(&mut self, command: Bytes) {
        self.queued.push_back(command);
    }

    /// Whether anything waits to be sent to the leader.
    pub fn has_unsent(&self) -> bool {
        !self.queued.is_empty() || self.sent < self.packed.len()
    }

    /// Whether a proposal was sent that has not yet shown up in this member's log.
    pub fn has_in_flight(&self) -> bool {
        self.sent > self.logged.len()
    }

    /// Whether any proposal of this incarnation is committed.
    pub fn has_committed(&self) -> bool {
        self.sequence > 0
    }

    /// Packs the queued commands, and returns all proposals that need sending. They count as sent
    /// from now on.
    pub fn take_unsent(&mut self, now: Duration) -> Vec<LogEntry> {
        while !self.queued.is_empty() {
            let mut bytes = 0;
            let fits = |command: &&Bytes| {
                bytes += command.len() + 4;
                bytes <= PACKED_BYTES_MAX
            };
            let count = self.queued.iter().take_while(fits).count().max(1);
            let proposal = Proposal {
                member: self.member,
                incarnation: self.incarnation,
                sequence: self.sequence + self.packed.len() as u64,
                commands: self.queued.drain(..count).collect(),
            };
            self.packed.push_back(proposal.into_entry());
        }
        if !self.has_in_flight() {
            self.awaited_since = now;
        }
        let unsent = self.packed.range(self.sent..).cloned().collect();
        self.sent = self.packed.len();
        unsent
    }

    /// Marks the proposals in flight as unsent, so that they are sent again.
    pub fn resend(&mut self) {
        self.sent = self.logged.len();
    }

    /// Whether the oldest proposal in flight has taken longer than `timeout`, plus an allowance for
    /// its size.
    pub fn is_overdue(&self, now: Duration, timeout: Duration) -> bool {
        let travel = |entry: &LogEntry| (entry.body.len() / TRAVEL_BYTES_PER_MILLISECOND) as u64;
        self.has_in_flight()
            && now - self.awaited_since
                > timeout + Duration::from_millis(travel(&self.packed[self.logged.len()]))
    }

    /// Records that the entries from `index` on were replaced. Proposals among them are sent again.
    pub fn truncated(&mut self, index: Index) {
        if self.logged.back().is_some_and(|&last| last >= index) {
            self.logged.retain(|&at| at < index);
            self.resend();
        }
    }

    /// Records that `entry` is in the log, if it is this member's next proposal. Like
    /// [`crate::Deduplicator`], this ignores one that does not follow its predecessor.
    pub fn appended(&mut self, entry: &LogEntry, now: Duration) {
        let next = (self.member, self.incarnation, self.sequence + self.logged.len() as u64);
        if self.logged.len() < self.packed.len()
            && EntryHead::peek_proposal(&entry.head)
                .is_some_and(|it| (it.member, it.incarnation, it.sequence) == next)
        {
            self.logged.push_back(entry.index);
            self.sent = self.sent.max(self.logged.len());
            self.awaited_since = now;
        }
    }

    /// Forgets the proposals that are logged at or before `commit`.
    pub fn committed(&mut self, commit: Index) {
        while self.logged.pop_front_if(|at| *at <= commit).is_some() {
            self.packed.pop_front();
            self.sequence += 1;
            self.sent -= 1;
        }
        let counts = [self.logged.len(), self.sent, self.packed.len()];
        assert!(counts.is_sorted(), "{counts:?} proposals are logged, sent and packed");
    }
}
