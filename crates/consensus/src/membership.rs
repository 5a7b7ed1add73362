//! Who belongs to the group. Each change is a pinned log entry that holds the whole result.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use interlock_logstore::{Ballot, Entry, Outline, Write};
use interlock_writeset::{MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::proposal::Head;
use crate::{Index, Term};

/// Voters and learners together. The leader sends every entry to each of them.
pub const MEMBERS_MAX: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Every member. One that is not a voter is a learner, and becomes a voter once caught up.
    pub addresses: BTreeMap<MemberId, String>,
    pub voters: BTreeSet<MemberId>,
    /// Left behind by a forced recovery. Their logs may contradict ours, so they are not heard.
    pub expelled: BTreeSet<MemberId>,
    /// Remembered so that their certificates admit nobody.
    pub removed: BTreeSet<MemberId>,
    /// How many forced recoveries the group has been through. In the log it follows the rest, and
    /// is left out while it is zero, as older builds left it out.
    #[serde(skip)]
    pub recoveries: u64,
}

/// An operator's word that all members but `survivors` are gone for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryOrder {
    pub survivors: BTreeSet<MemberId>,
    /// Those that had been committed when it was given. It speaks of no group after another.
    pub recoveries: u64,
}

impl RecoveryOrder {
    pub fn new(survivors: BTreeSet<MemberId>, committed: &Membership) -> Self {
        Self { survivors, recoveries: committed.recoveries }
    }

    /// Whether it has been carried out, though the group may have grown again since.
    pub fn is_spent(&self, committed: &Membership) -> bool {
        committed.voters.is_subset(&self.survivors) || committed.recoveries > self.recoveries
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Adds a learner, or moves a member to a new address.
    Add(MemberId, String),
    Remove(MemberId),
}

/// Where a log restarts after a state transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBase {
    pub index: Index,
    pub term: Term,
    pub(crate) membership: (Index, Bytes),
}

impl Membership {
    pub fn of_voters(members: &[(MemberId, String)]) -> Self {
        let addresses: BTreeMap<_, _> = members.iter().cloned().collect();
        Self { voters: addresses.keys().copied().collect(), addresses, ..Self::default() }
    }

    /// The last membership that a log knows to be committed. Empty for an empty log.
    pub fn committed_in(outline: &Outline) -> Self {
        let pin = outline.pin(outline.commit);
        pin.and_then(|(_, body)| Self::decode(body)).unwrap_or_default()
    }

    /// What each founder's log starts with.
    pub fn founding_write(&self) -> Write {
        let entry = Entry { index: 1, term: 1, ..self.entry() };
        Write::Append { ballot: Ballot { term: 1, vote: 0 }, commit: 1, entries: vec![entry] }
    }

    pub fn learners(&self) -> impl Iterator<Item = MemberId> {
        self.addresses.keys().copied().filter(|member| !self.voters.contains(member))
    }

    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.addresses.len() <= MEMBERS_MAX
            && !self.addresses.contains_key(&MemberId(0))
            && self.voters.iter().all(|voter| self.addresses.contains_key(voter))
    }

    pub fn with(&self, change: &Change) -> Self {
        let mut next = self.clone();
        match change {
            Change::Add(member, address) => {
                next.addresses.insert(*member, address.clone());
                next.expelled.remove(member);
                next.removed.remove(member);
            }
            Change::Remove(member) => {
                next.removed.extend(next.addresses.remove(member).map(|_| member));
                next.voters.remove(member);
            }
        }
        next
    }

    /// What a forced recovery leaves.
    pub fn reduced_to(&self, order: &RecoveryOrder) -> Self {
        let (mut next, survivors) = (self.clone(), &order.survivors);
        next.recoveries = self.recoveries.max(order.recoveries).saturating_add(1);
        next.expelled.extend(self.addresses.keys().filter(|member| !survivors.contains(member)));
        next.addresses.retain(|member, _| survivors.contains(member));
        next.voters = survivors.clone();
        for &survivor in survivors {
            next.addresses.entry(survivor).or_default();
            next.removed.remove(&survivor);
        }
        next
    }

    pub(crate) fn entry(&self) -> Entry {
        let body = match self.recoveries {
            0 => codec::encode(self),
            recoveries => codec::encode(&(self, recoveries)),
        };
        Entry {
            pinned: true,
            head: Head::Membership.encode(),
            body: body.into(),
            ..Entry::default()
        }
    }

    pub(crate) fn decode(body: &[u8]) -> Option<Self> {
        let uncounted = codec::decode(body).map(|rest| (rest, 0));
        let (rest, recoveries) = uncounted.or_else(|_| codec::decode(body)).ok()?;
        Some(Self { recoveries, ..rest }).filter(Self::is_valid)
    }
}
