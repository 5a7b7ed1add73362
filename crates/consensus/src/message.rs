//! What members say to one another, and its encoding.
//!
//! The encoding is ours rather than raft-rs's protobuf, whose parser hostile input can overflow.
//! Entry bodies follow the rest of the message, so that neither side has to copy them.

use std::collections::BTreeSet;

use bytes::Bytes;
use interlock_writeset::{FormatVersion, MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::proposal::EntryHead;
use crate::{Index, MEMBERS_MAX, MembershipChange, Term, Trust};

/// No real index or term comes near this, and below it no arithmetic overflows.
const COUNTER_MAX: u64 = 1 << 60;

/// A message from one member's consensus core to another's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage {
    /// The sender's, drawn at random when it started.
    pub incarnation: u64,
    pub trust: Trust,
    /// The newest format that the sender's build supports.
    pub newest_format: FormatVersion,
    pub body: MessageBody,
}

/// A log entry inside a message. Its index follows from its place there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireEntry {
    pub term: Term,
    pub head: Bytes,
    #[serde(skip)]
    pub body: Bytes,
}

/// The leader's periodic message, which also serves to confirm reads.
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
}

/// The kinds of message. A pair of an index and a term names one entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageBody {
    /// Raft's AppendEntries: `entries` follow the entry `after`.
    Append {
        term: Term,
        after: (Index, Term),
        commit: Index,
        entries: Vec<WireEntry>,
    },
    /// The sender's log is flushed, and matches the leader's, up to `index`.
    AppendAccepted {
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
    /// A follower's answer to a heartbeat, whose `read_seq` it echoes.
    HeartbeatResponse {
        term: Term,
        read_seq: u64,
        needs_state: bool,
        /// How far it could answer with `AppendAccepted`, if it holds state.
        held: Option<Index>,
    },
    /// A `pre_vote` changes nobody's term. A `transfer` follows `TimeoutNow`, and is heeded even by
    /// members that have a leader.
    RequestVote {
        term: Term,
        pre_vote: bool,
        transfer: bool,
        last: (Index, Term),
        commit: (Index, Term),
    },
    /// `candidate` is the incarnation that asked.
    VoteGranted {
        term: Term,
        pre_vote: bool,
        candidate: u64,
    },
    VoteRejected {
        term: Term,
        pre_vote: bool,
        commit: (Index, Term),
    },
    /// The leader transfers its leadership: the receiver is to campaign at once.
    TimeoutNow {
        term: Term,
    },
    /// The sender does not lead in this term. A leader says so when it steps down, and so does a
    /// voter that may not campaign, to show that it is there.
    SteppedDown {
        term: Term,
    },
    /// A follower's proposals, for the leader to append.
    Propose {
        entries: Vec<WireEntry>,
    },
    /// Asks for the receiver's term, to confirm a read.
    TermRequest {
        ticket: u64,
    },
    /// Answers `TermRequest` from the incarnation `asker`. A leader that has committed in its term
    /// adds its commit index and its voters.
    TermResponse {
        asker: u64,
        ticket: u64,
        term: Term,
        lead: Option<(Index, BTreeSet<MemberId>)>,
    },
    /// Asks the leader to confirm a read by a round of heartbeats.
    ReadIndex {
        ticket: u64,
    },
    ReadIndexResponse {
        asker: u64,
        ticket: u64,
        index: Index,
    },
    /// Asks the leader to log this change.
    ChangeMembership(MembershipChange),
    /// Asks the leader to transfer its leadership to `to`, or to any voter that keeps up.
    TransferLeadership {
        term: Term,
        to: Option<MemberId>,
    },
    /// An operator says that the disk of this incarnation is not an old copy.
    Vouch {
        incarnation: u64,
    },
    /// An operator says that all other members are gone for good.
    Recover {
        survivors: BTreeSet<MemberId>,
    },
}

/// One of the connections from a member to another. Messages in different lanes do not wait for one
/// another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Always small.
    Control,
    /// Entries, and what should stay in order with them.
    Bulk,
    /// Short notes between threads other than the core's. No [`PeerMessage`] takes it.
    Direct,
}

impl MessageBody {
    fn entries_mut(&mut self) -> &mut [WireEntry] {
        match self {
            Self::Append { entries, .. } | Self::Propose { entries } => entries,
            _ => &mut [],
        }
    }

    /// Whether a member could have sent this. It rules out what raft-rs might panic on.
    pub(crate) fn is_well_formed(&self) -> bool {
        let is_term = |term: &Term| (1..COUNTER_MAX).contains(term);
        let is_entry = |(index, term): &(Index, Term)| *index < COUNTER_MAX && is_term(term);
        let is_readable =
            |wire_entry: &WireEntry| EntryHead::is_well_formed(&wire_entry.head, &wire_entry.body);
        match self {
            Self::Append { term, after, entries, .. } => {
                let terms = entries.iter().map(|entry| entry.term);
                is_term(term)
                    && is_entry(after)
                    && [after.1].into_iter().chain(terms).chain([*term]).is_sorted()
                    && entries.iter().all(is_readable)
            }
            Self::Propose { entries } => (entries.iter()).all(|wire_entry| {
                is_readable(wire_entry) && EntryHead::peek_proposal(&wire_entry.head).is_some()
            }),
            Self::AppendRejected { term, index, hint } => {
                is_term(term) && *index < COUNTER_MAX && hint.0 <= *index
            }
            Self::RequestVote { term, last, .. } => is_term(term) && is_entry(last),
            Self::AppendAccepted { term, .. }
            | Self::Commit { term, .. }
            | Self::Heartbeat(Heartbeat { term, .. })
            | Self::HeartbeatResponse { term, .. }
            | Self::VoteGranted { term, .. }
            | Self::VoteRejected { term, .. }
            | Self::TimeoutNow { term } => is_term(term),
            Self::Recover { survivors } => {
                survivors.len() <= MEMBERS_MAX && !survivors.contains(&MemberId(0))
            }
            Self::TermResponse { term, lead, .. } => lead.is_none() || is_term(term),
            Self::SteppedDown { .. }
            | Self::TermRequest { .. }
            | Self::ReadIndex { .. }
            | Self::ReadIndexResponse { .. }
            | Self::ChangeMembership(_)
            | Self::TransferLeadership { .. }
            | Self::Vouch { .. } => true,
        }
    }
}

impl PeerMessage {
    /// The lane on which this message is sent.
    pub fn lane(&self) -> Lane {
        match self.body {
            MessageBody::Append { .. }
            | MessageBody::AppendAccepted { .. }
            | MessageBody::AppendRejected { .. }
            | MessageBody::Commit { .. }
            | MessageBody::Propose { .. } => Lane::Bulk,
            _ => Lane::Control,
        }
    }

    /// Encodes the message as several parts, to be sent end to end, so that no entry's body is
    /// copied.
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

    /// Decodes a message without copying its entries' bodies. `None` if `bytes` are malformed.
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

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::binary::<PeerMessage>("consensus-message");
        interlock_golden::binary::<EntryHead>("log-entry-head");
        interlock_golden::binary::<crate::Membership>("membership");
    }
}
