//! Who belongs to the group. Each change is a pinned log entry that holds the whole result.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use interlock_logstore::{Entry, LogMetadata, TermAndVote, Write};
use interlock_writeset::{MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::proposal::Head;
use crate::{Index, Term};

/// Voters, learners and replicas together. The leader sends every entry to each of them.
pub const MEMBERS_MAX: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Every member. One that is neither a voter nor a replica is a learner, and becomes a voter once caught up.
    pub addresses: BTreeMap<MemberId, String>,
    pub voters: BTreeSet<MemberId>,
    /// Left behind by a forced recovery. Their logs may contradict ours, so they are not heard.
    pub expelled: BTreeSet<MemberId>,
    /// Remembered so that their certificates admit nobody.
    pub removed: BTreeSet<MemberId>,
    /// How many forced recoveries the group has been through. In the log, this field and those below
    /// follow the rest, since format 5 lacks some or all of them. Greetings do not carry them.
    #[serde(skip)]
    pub recoveries: u64,
    /// How many voters the group is meant to have.
    #[serde(skip)]
    pub size: usize,
    /// It had that many, three or more, until the last removal of a voter.
    #[serde(skip)]
    was_whole: bool,
    /// Members that follow the log, and are not made voters.
    #[serde(skip)]
    pub replicas: BTreeSet<MemberId>,
    /// How many values each sequence skips for the last forced recovery. Up to format 10, only a take-over has one.
    #[serde(skip)]
    pub skipped_values: Option<u64>,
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
    /// Sets the group's size.
    Resize(usize),
    /// Like `Add`, but a new member is a replica.
    AddReplica(MemberId, String),
    /// Makes a replica a voter, if it keeps up.
    Promote(MemberId),
    /// Makes a voter or a learner a replica.
    Demote(MemberId),
}

/// Where a log restarts after a state transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBase {
    pub index: Index,
    pub term: Term,
    pub(crate) membership: (Index, Bytes),
}

impl Membership {
    /// A group that is whole with these voters.
    pub fn of_voters(members: &[(MemberId, String)]) -> Self {
        let addresses: BTreeMap<_, _> = members.iter().cloned().collect();
        let (voters, size) = (addresses.keys().copied().collect(), addresses.len());
        Self { voters, addresses, size, ..Self::default() }
    }

    /// The last membership that a log knows to be committed. Empty for an empty log.
    pub fn committed_in(outline: &LogMetadata) -> Self {
        let pin = outline.pin(outline.commit);
        pin.and_then(|(_, body)| Self::decode(body)).unwrap_or_default()
    }

    /// What each founder's log starts with.
    pub fn founding_write(&self) -> Write {
        let entry = Entry { index: 1, term: 1, ..self.entry() };
        Write::Append {
            term_and_vote: TermAndVote { term: 1, vote: 0 },
            commit: 1,
            entries: vec![entry],
        }
    }

    pub fn learners(&self) -> impl Iterator<Item = MemberId> {
        self.non_voters().filter(|member| !self.replicas.contains(member))
    }

    /// The learners and the replicas.
    pub fn non_voters(&self) -> impl Iterator<Item = MemberId> {
        self.addresses.keys().copied().filter(|member| !self.voters.contains(member))
    }

    /// Whether the group is short of its size, and by more than the one voter that is being replaced.
    /// Disks from such a time may be a minority of the group that it becomes.
    pub fn is_forming(&self) -> bool {
        self.voters.len() < self.size && !self.was_whole
    }

    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.addresses.len() <= MEMBERS_MAX
            && !self.addresses.contains_key(&MemberId(0))
            && self.voters.union(&self.replicas).all(|member| self.addresses.contains_key(member))
            && self.voters.is_disjoint(&self.replicas)
    }

    pub fn with(&self, change: &Change) -> Self {
        let mut next = self.clone();
        match change {
            Change::Add(member, address) | Change::AddReplica(member, address) => {
                let is_new = next.addresses.insert(*member, address.clone()).is_none();
                if is_new && matches!(change, Change::AddReplica(..)) {
                    next.replicas.insert(*member);
                }
                next.expelled.remove(member);
                next.removed.remove(member);
            }
            Change::Remove(member) => {
                next.removed.extend(next.addresses.remove(member).map(|_| member));
                next.replicas.remove(member);
                next.take_vote_from(*member);
            }
            Change::Demote(member) => {
                next.replicas.extend(self.addresses.contains_key(member).then_some(member));
                next.take_vote_from(*member);
            }
            Change::Resize(size) => {
                next.size = (*size).clamp(1, MEMBERS_MAX);
                next.was_whole &= next.size == self.size;
            }
            Change::Promote(member) => next.voters.extend(next.replicas.take(member)),
        }
        next
    }

    fn take_vote_from(&mut self, member: MemberId) {
        if self.voters.contains(&member) {
            self.was_whole = self.voters.len() >= self.size.max(3);
            self.voters.remove(&member);
        }
    }

    /// What a forced recovery leaves.
    pub fn reduced_to(&self, order: &RecoveryOrder) -> Self {
        let (mut next, survivors) = (self.clone(), &order.survivors);
        next.recoveries = self.recoveries.max(order.recoveries).saturating_add(1);
        next.expelled.extend(self.addresses.keys().filter(|member| !survivors.contains(member)));
        next.addresses.retain(|member, _| survivors.contains(member));
        (next.voters, next.replicas) = (survivors.clone(), BTreeSet::new());
        (next.size, next.was_whole) = (self.size.max(self.voters.len()), false);
        for &survivor in survivors {
            next.addresses.entry(survivor).or_default();
            next.removed.remove(&survivor);
        }
        next
    }

    pub(crate) fn entry(&self) -> Entry {
        let mut body = codec::encode(&(self, self.recoveries, self.size, self.was_whole));
        if !self.replicas.is_empty() || self.skipped_values.is_some() {
            codec::encode_into(&self.replicas, &mut body);
        }
        if let Some(count) = &self.skipped_values {
            codec::encode_into(count, &mut body);
        }
        Entry {
            pinned: true,
            head: Head::Membership.encode(),
            body: body.into(),
            ..Entry::default()
        }
    }

    pub(crate) fn decode(body: &[u8]) -> Option<Self> {
        let (first, rest): (Self, _) = postcard::take_from_bytes(body).ok()?;
        // In format 5 a group has no size, so it takes the one that it has.
        let of_format_5 = || {
            let recoveries = if rest.is_empty() { 0 } else { codec::decode(rest).ok()? };
            Some(((recoveries, first.voters.len(), false), &[][..]))
        };
        let ((recoveries, size, was_whole), rest) =
            codec::decode_prefix(rest).ok().or_else(of_format_5)?;
        let (replicas, rest) =
            if rest.is_empty() { Default::default() } else { codec::decode_prefix(rest).ok()? };
        let skipped_values = if rest.is_empty() { None } else { Some(codec::decode(rest).ok()?) };
        Some(Self { recoveries, size, was_whole, replicas, skipped_values, ..first })
            .filter(Self::is_valid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn whole(voters: u64) -> Membership {
        let members: Vec<_> = (1..=voters).map(|id| (MemberId(id), String::new())).collect();
        Membership::of_voters(&members)
    }

    fn without(group: &Membership, id: u64) -> Membership {
        group.with(&Change::Remove(MemberId(id)))
    }

    #[test]
    fn a_membership_of_format_5_takes_its_present_size() {
        assert_eq!(Membership::decode(&codec::encode(&whole(3))), Some(whole(3)));
        let recovered = Membership::decode(&codec::encode(&(whole(2), 300u64)));
        assert_eq!(recovered, Some(Membership { recoveries: 300, ..whole(2) }));
    }

    /// The samples in `formats/` do not cover the fields that follow the rest.
    #[test]
    fn a_logged_membership_ends_in_its_recoveries_and_its_size() {
        let group = without(&whole(5), 2);
        assert_eq!(group.entry().body, [codec::encode(&group), vec![0, 5, 1]].concat());
        assert_eq!(Membership::decode(&group.entry().body), Some(group));
    }

    #[test]
    fn a_take_over_is_logged_after_the_replicas() {
        let group = Membership { skipped_values: Some(9), ..whole(3) };
        assert_eq!(group.entry().body, [codec::encode(&group), vec![0, 3, 0, 0, 9]].concat());
        assert_eq!(Membership::decode(&group.entry().body), Some(group));
    }

    #[test]
    fn a_short_group_is_forming_unless_one_voter_is_being_replaced() {
        let replacing = without(&whole(5), 5);
        assert!(!replacing.is_forming() && !replacing.with(&Change::Resize(5)).is_forming());
        assert!(without(&replacing, 4).is_forming());
        assert!(replacing.with(&Change::Resize(7)).is_forming());
        assert!(without(&whole(2), 2).is_forming());
        assert!(whole(4).with(&Change::Resize(5)).is_forming());
    }

    #[test]
    fn a_forced_recovery_leaves_a_group_that_is_forming_even_if_it_had_outgrown_its_size() {
        let outgrown = whole(5).with(&Change::Resize(2));
        let order = RecoveryOrder::new([MemberId(1), MemberId(2)].into(), &outgrown);
        let recovered = outgrown.reduced_to(&order);
        assert!(recovered.is_forming() && recovered.size == 5);
    }

    #[test]
    fn a_replica_stays_one_when_it_moves_and_no_voter_becomes_one_by_being_added() {
        let (voter, replica) = (MemberId(1), MemberId(4));
        let added = whole(3).with(&Change::AddReplica(replica, "here".into()));
        assert_eq!(Membership::decode(&added.entry().body).as_ref(), Some(&added));
        let moved = added.with(&Change::Add(replica, "there".into()));
        let moved = moved.with(&Change::AddReplica(voter, String::new()));
        assert_eq!((moved.learners().count(), &moved.replicas), (0, &[replica].into()));
        assert!(moved.with(&Change::Promote(replica)).voters.contains(&replica));
        assert!(moved.with(&Change::Remove(replica)).is_valid());
    }
}
