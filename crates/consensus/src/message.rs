//! What members say to one another, and its encoding.
//!
//! The encoding is ours rather than raft-rs's protobuf, whose parser hostile input can overflow.
//! Entry bodies follow the rest of the message, so that neither side has to copy them.

use std::collections::BTreeSet;

use bytes::Bytes;
use interlock_writeset::{MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::proposal::Head;
use crate::{Change, Index, MEMBERS_MAX, RecoveryOrder, Term, Trust};

/// No real index or term comes near this, and below it no arithmetic overflows.
const COUNTER_MAX: u64 = 1 << 60;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The sender's, drawn at random when it started.
    pub incarnation: u64,
    pub trust: Trust,
    pub body: Body,
}

/// A log entry in transit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireEntry {
    pub term: Term,
    pub head: Bytes,
    #[serde(skip)]
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub term: Term,
    pub commit: Index,
    /// The index and term after which the leader's log begins.
    pub base: (Index, Term),
    /// Echoed, to confirm the reads that were asked for before it was sent.
    pub read_seq: u64,
    /// The leader is able to commit, and hears the receiver.
    pub working: bool,
    /// Where the leader's log ends.
    pub last: Index,
    /// Echoes the receiver's last `HeartbeatResponse`.
    pub awaited: Option<u64>,
}

/// A pair of an index and a term names one entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Append {
        term: Term,
        after: (Index, Term),
        commit: Index,
        entries: Vec<WireEntry>,
    },
    /// The sender's log is flushed, and matches the leader's, up to `index`.
    Appended {
        term: Term,
        index: Index,
        /// It also has a database that this log goes on from.
        holds_state: bool,
    },
    /// The sender lacks the entry `index`. Its log may match up to `hint`.
    AppendRejected {
        term: Term,
        index: Index,
        hint: (Index, Term),
    },
    /// News of a commit when there is no append to carry it. Not answered.
    Commit {
        term: Term,
        commit: Index,
    },
    Heartbeat(Heartbeat),
    HeartbeatResponse {
        term: Term,
        read_seq: u64,
        needs_state: bool,
        /// How far it could answer with `Appended`, if it holds state.
        held: Option<Index>,
        /// For how many ticks it has had heartbeats, and none of the entries that they tell of.
        starved_ticks: u32,
        /// The sequence of the first proposal that it has sent and not seen in the log.
        awaited: Option<u64>,
        /// That one is long overdue, and it asks for another leader.
        complains: bool,
    },
    /// A `pre_vote` changes nobody's term.
    RequestVote {
        term: Term,
        pre_vote: bool,
        is_transfer: bool,
        last: (Index, Term),
        /// In a forced recovery, where its log ends without what an unfinished one has added.
        settled: Option<(Index, Term)>,
        commit: (Index, Term),
    },
    /// `candidate` is the incarnation that asked.
    VoteGranted {
        term: Term,
        pre_vote: bool,
        candidate: u64,
        /// What an operator has ordered on the sender, which the candidate must heed.
        order: Option<RecoveryOrder>,
        /// All whom the orders that the sender has heard of name.
        survivors: BTreeSet<MemberId>,
    },
    VoteRejected {
        term: Term,
        pre_vote: bool,
        commit: (Index, Term),
    },
    /// The leader invites the receiver to succeed it.
    TimeoutNow {
        term: Term,
    },
    /// The leader has stepped down.
    Resign {
        term: Term,
    },
    Propose {
        entries: Vec<WireEntry>,
    },
    /// Asks the leader to have a quorum confirm a read.
    Read {
        ticket: u64,
    },
    /// Answers `Read` with the leader's last commit.
    ReadAt {
        asker: u64,
        ticket: u64,
        commit: (Index, Term),
    },
    Change(Change),
    HandOver {
        term: Term,
        to: Option<MemberId>,
    },
    /// An operator says that the disk of this incarnation is not an old copy.
    Vouch {
        incarnation: u64,
    },
    /// An operator has said, on the sender, that all other members are gone for good.
    Recover {
        order: RecoveryOrder,
        age_ms: u64,
    },
    /// Asks for the receiver's term, for a read whose quorum the sender collects itself.
    AskTerm {
        ticket: u64,
    },
    InTerm(TermAnswer),
    /// A learner tells the leader that its database works.
    Serving,
    /// Like `Recover`, for an order that lapses unless it is repeated.
    TakeOver {
        order: RecoveryOrder,
        skipped_values: u64,
    },
}

/// Answers [`Body::AskTerm`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermAnswer {
    /// The incarnation that asked.
    pub asker: u64,
    pub ticket: u64,
    pub term: Term,
    /// The commit index and the voters at it, from a leader that has committed in this term.
    pub lead: Option<(Index, BTreeSet<MemberId>)>,
}

/// Messages in different lanes must not wait for one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Always small.
    Control,
    /// Entries, and what should stay in order with them.
    Bulk,
}

impl Body {
    fn entries_mut(&mut self) -> &mut [WireEntry] {
        match self {
            Self::Append { entries, .. } | Self::Propose { entries } => entries,
            _ => &mut [],
        }
    }

    /// Rules out what no member would send and raft-rs might panic on.
    pub(crate) fn is_well_formed(&self) -> bool {
        let is_term = |term: &Term| (1..COUNTER_MAX).contains(term);
        let is_entry = |(index, term): &(Index, Term)| *index < COUNTER_MAX && is_term(term);
        let is_order = |RecoveryOrder { survivors, .. }: &RecoveryOrder| {
            survivors.len() <= MEMBERS_MAX && !survivors.contains(&MemberId(0))
        };
        let is_readable =
            |wire_entry: &WireEntry| Head::is_well_formed(&wire_entry.head, &wire_entry.body);
        match self {
            Self::Append { term, after, entries, .. } => {
                let terms = entries.iter().map(|entry| entry.term);
                is_term(term)
                    && is_entry(after)
                    && [after.1].into_iter().chain(terms).chain([*term]).is_sorted()
                    && entries.iter().all(is_readable)
            }
            Self::Propose { entries } => (entries.iter()).all(|wire_entry| {
                is_readable(wire_entry) && Head::peek_proposal(&wire_entry.head).is_some()
            }),
            Self::AppendRejected { term, index, hint } => {
                is_term(term) && *index < COUNTER_MAX && hint.0 <= *index
            }
            Self::RequestVote { term, last, .. } => is_term(term) && is_entry(last),
            Self::Appended { term, .. }
            | Self::Commit { term, .. }
            | Self::Heartbeat(Heartbeat { term, .. })
            | Self::HeartbeatResponse { term, .. }
            | Self::VoteRejected { term, .. }
            | Self::InTerm(TermAnswer { term, .. })
            | Self::TimeoutNow { term } => is_term(term),
            Self::VoteGranted { term, order, .. } => {
                is_term(term) && order.as_ref().is_none_or(is_order)
            }
            Self::Recover { order, .. } | Self::TakeOver { order, .. } => is_order(order),
            Self::Serving
            | Self::Resign { .. }
            | Self::Read { .. }
            | Self::ReadAt { .. }
            | Self::AskTerm { .. }
            | Self::Change(_)
            | Self::HandOver { .. }
            | Self::Vouch { .. } => true,
        }
    }
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self.body {
            Body::Append { .. }
            | Body::Appended { .. }
            | Body::AppendRejected { .. }
            | Body::Commit { .. }
            | Body::Propose { .. } => Lane::Bulk,
            _ => Lane::Control,
        }
    }

    /// The encoding is these parts, end to end.
    pub fn encode(mut self) -> Vec<Bytes> {
        let wire_entries = self.body.entries_mut();
        let lengths: Vec<usize> =
            wire_entries.iter().map(|wire_entry| wire_entry.body.len()).collect();
        let mut parts = vec![Bytes::new()];
        parts
            .extend(wire_entries.iter_mut().map(|wire_entry| std::mem::take(&mut wire_entry.body)));
        parts[0] = codec::encode(&(self, lengths)).into();
        parts
    }

    pub fn decode(bytes: &Bytes) -> Option<Self> {
        let ((mut message, lengths), rest): ((Self, Vec<usize>), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let mut rest = bytes.slice(bytes.len() - rest.len()..);
        let wire_entries = message.body.entries_mut();
        if wire_entries.len() != lengths.len() {
            return None;
        }
        for (wire_entry, length) in wire_entries.iter_mut().zip(lengths) {
            wire_entry.body = (length <= rest.len()).then(|| rest.split_to(length))?;
        }
        rest.is_empty().then_some(message)
    }
}
