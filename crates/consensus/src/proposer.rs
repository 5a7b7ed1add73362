//! A member's own commands, from being queued until they are committed.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use interlock_logstore::Entry;
use interlock_writeset::MemberId;

use crate::proposal::Head;
use crate::{Index, Proposal};

/// Commands are packed up to this size. A larger one gets a proposal of its own.
const PACKED_BYTES_MAX: usize = 256 << 10;

/// A proposal is given time to travel at this slow rate before it is taken for lost.
pub const TRAVEL_BYTES_PER_MILLISECOND: usize = 10_000;

/// That time grows fourfold whenever it proves too short, up to this, since each copy of a large
/// proposal makes a narrow link later still.
const TRAVEL_STRETCHED_MAX: Duration = Duration::from_secs(30);
const STRETCHES_MAX: u32 = 6;

/// It is short again after this long without a copy.
const STRETCH_MEMORY: Duration = Duration::from_secs(60);

/// The caller bounds what is in flight, and with it both queues.
pub struct Proposer {
    member: MemberId,
    incarnation: u64,
    queued: VecDeque<Bytes>,
    /// Packed and not yet committed, in sequence.
    packed: VecDeque<Entry>,
    /// The sequence of the first of `packed`. All before it are committed.
    sequence: u64,
    /// Where the first few of `packed` stand in this member's log, in order.
    logged: VecDeque<Index>,
    /// How many of `packed` are logged or on their way to the present leader.
    sent: usize,
    /// When the first proposal on its way became the first.
    awaited_since: Duration,
    /// How often the time to travel has grown, and until when that counts.
    stretches: (u32, Duration),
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
            stretches: (0, Duration::ZERO),
        }
    }

    pub fn push(&mut self, command: Bytes) {
        self.queued.push_back(command);
    }

    pub fn has_unsent(&self) -> bool {
        !self.queued.is_empty() || self.sent < self.packed.len()
    }

    pub fn has_travelling(&self) -> bool {
        self.sent > self.logged.len()
    }

    /// The sequence and the size of the first proposal that this member's log lacks.
    pub fn first_unlogged(&self) -> Option<(u64, usize)> {
        let entry = self.packed.get(self.logged.len())?;
        Some((self.sequence + self.logged.len() as u64, entry.body.len()))
    }

    /// Whether any proposal of this incarnation is committed.
    pub fn has_committed(&self) -> bool {
        self.sequence > 0
    }

    pub fn take_unsent(&mut self, now: Duration) -> Vec<Entry> {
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
        if !self.has_travelling() {
            self.awaited_since = now;
        }
        let unsent = self.packed.range(self.sent..).cloned().collect();
        self.sent = self.packed.len();
        unsent
    }

    /// Takes whatever is on its way for lost.
    pub fn resend(&mut self) {
        self.sent = self.logged.len();
    }

    pub fn is_overdue(&self, now: Duration, patience: Duration) -> bool {
        let Some((_, bytes)) = self.first_unlogged() else { return false };
        let travel = Duration::from_millis((bytes / TRAVEL_BYTES_PER_MILLISECOND) as u64);
        let stretched = (travel * 4_u32.pow(self.stretches(now))).min(TRAVEL_STRETCHED_MAX);
        self.has_travelling() && now - self.awaited_since > patience + travel.max(stretched)
    }

    /// Gives large proposals more time from now on.
    pub fn stretch(&mut self, now: Duration) {
        self.stretches = ((self.stretches(now) + 1).min(STRETCHES_MAX), now + STRETCH_MEMORY);
    }

    fn stretches(&self, now: Duration) -> u32 {
        if now < self.stretches.1 { self.stretches.0 } else { 0 }
    }

    /// The log no longer holds what it held from `index` on.
    pub fn truncated(&mut self, index: Index) {
        if self.logged.back().is_some_and(|&last| last >= index) {
            self.logged.retain(|&at| at < index);
            self.resend();
        }
    }

    /// Like [`crate::Repeats`], this heeds a proposal only if it follows its predecessor.
    pub fn appended(&mut self, entry: &Entry, now: Duration) {
        let next = (self.member, self.incarnation, self.sequence + self.logged.len() as u64);
        if self.logged.len() < self.packed.len()
            && Head::peek_proposal(&entry.head).is_some_and(|id| (id.0, id.1, id.2) == next)
        {
            self.logged.push_back(entry.index);
            self.sent = self.sent.max(self.logged.len());
            self.awaited_since = now;
        }
    }

    pub fn committed(&mut self, commit: Index) {
        while self.logged.pop_front_if(|at| *at <= commit).is_some() {
            self.packed.pop_front();
            self.sequence += 1;
            self.sent -= 1;
        }
    }
}
