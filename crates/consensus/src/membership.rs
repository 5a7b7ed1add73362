//! Who belongs to the group. Each change is a pinned log entry that holds the whole result.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use interlock_logstore::{HardState, LogEntry, LogMetadata, LogWrite};
use interlock_writeset::{FormatVersion, MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::proposal::EntryHead;
use crate::{Index, Term};

/// Voters and learners together. The leader sends every entry to each of them.
pub const MEMBERS_MAX: usize = 16;

/// The members of the group, their addresses, which of them vote, and the format that they use.
///
/// Members of any two releases exchange it in their handshake, so its encoding can never change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// What the log is written in, from the entry that holds this on.
    pub format: FormatVersion,
    /// The newest format of each member whose release supports one beyond the group's.
    pub newer_formats: BTreeMap<MemberId, FormatVersion>,
    /// Every member. One that is not a voter is a learner, and becomes a voter once caught up.
    pub addresses: BTreeMap<MemberId, String>,
    pub voters: BTreeSet<MemberId>,
    /// Left behind by a forced recovery. Their logs may contradict ours, so they are not heard.
    pub expelled: BTreeSet<MemberId>,
    /// Remembered so that their certificates admit nobody.
    pub removed: BTreeSet<MemberId>,
}

/// A change of membership that an operator asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    /// Adds a learner, or moves a member to a new address.
    Add(MemberId, String),
    Remove(MemberId),
    RaiseFormat(FormatVersion),
}

/// Where a log restarts after a state transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBase {
    pub index: Index,
    pub(crate) term: Term,
    pub(crate) membership: (Index, Bytes),
}

impl LogBase {
    /// The group's format at this entry.
    pub fn format(&self) -> Option<FormatVersion> {
        Some(Membership::decode(&self.membership.1)?.format)
    }
}

impl Membership {
    /// A membership in which all of `members` vote.
    pub fn of_voters(members: &[(MemberId, String)]) -> Self {
        let addresses: BTreeMap<_, _> = members.iter().cloned().collect();
        Self { voters: addresses.keys().copied().collect(), addresses, ..Self::default() }
    }

    /// The last membership that a log knows to be committed. Empty for an empty log.
    pub fn committed_in(metadata: &LogMetadata) -> Self {
        let pin = metadata.pin(metadata.commit);
        pin.and_then(|(_, body)| Self::decode(body)).unwrap_or_default()
    }

    /// The write with which each founder's log starts: this membership, committed at index 1.
    pub fn founding_write(&self) -> LogWrite {
        let entry = LogEntry { index: 1, term: 1, ..self.entry() };
        LogWrite::Append {
            hard_state: HardState { term: 1, vote: 0 },
            commit: 1,
            entries: vec![entry],
        }
    }

    /// The members that do not vote.
    pub fn learners(&self) -> impl Iterator<Item = MemberId> {
        self.addresses.keys().copied().filter(|member| !self.voters.contains(member))
    }

    /// Whether there is a voter, every voter is a member, and the ids and the count are in range.
    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.addresses.len() <= MEMBERS_MAX
            && !self.addresses.contains_key(&MemberId(0))
            && self.voters.iter().all(|voter| self.addresses.contains_key(voter))
    }

    /// This membership after `change`.
    pub fn with(&self, change: &MembershipChange) -> Self {
        let mut next = self.clone();
        match change {
            MembershipChange::Add(member, address) => {
                next.addresses.insert(*member, address.clone());
                next.expelled.remove(member);
                next.removed.remove(member);
            }
            MembershipChange::Remove(member) => {
                next.removed.extend(next.addresses.remove(member).map(|_| member));
                next.voters.remove(member);
            }
            MembershipChange::RaiseFormat(format) => next.format = self.format.max(*format),
        }
        next.prune_support();
        next
    }

    /// This membership after a forced recovery: `survivors` are the voters, and the rest are
    /// expelled.
    pub fn reduced_to(&self, survivors: &BTreeSet<MemberId>) -> Self {
        let mut next = self.clone();
        next.expelled.extend(self.addresses.keys().filter(|member| !survivors.contains(member)));
        next.addresses.retain(|member, _| survivors.contains(member));
        next.voters = survivors.clone();
        for &survivor in survivors {
            next.addresses.entry(survivor).or_default();
            next.removed.remove(&survivor);
        }
        next.prune_support();
        next
    }

    /// The log entry that records this membership. Its index and term are not yet set.
    pub(crate) fn entry(&self) -> LogEntry {
        let head = EntryHead::Membership.encode();
        let body = codec::encode(self).into();
        LogEntry { pinned: true, head, body, ..LogEntry::default() }
    }

    /// Reads the body of a membership entry. `None` if it is malformed or not valid.
    pub(crate) fn decode(body: &[u8]) -> Option<Self> {
        codec::decode(body).ok().filter(Self::is_valid)
    }
}
