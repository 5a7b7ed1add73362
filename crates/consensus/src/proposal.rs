//! What a log entry holds: nothing, a membership, or one member's packed commands.

use bytes::Bytes;
use interlock_logstore::Entry;
use interlock_writeset::{MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::{Index, Membership, Term};

/// The largest command: a write set of 256 MB, with room to spare. Every member holds a command
/// in memory whole, and nothing else commits while it travels.
pub const COMMAND_BYTES_MAX: usize = 512 << 20;

/// An entry's head. The entry with which a leader opens its term has none.
#[derive(Serialize, Deserialize)]
pub(crate) enum Head {
    Membership,
    /// The body is the commands, end to end.
    Proposal {
        member: MemberId,
        incarnation: u64,
        sequence: u64,
        lengths: Vec<u32>,
    },
    /// A proposal with what the leader's [`Stamper`] said of it.
    Stamped {
        member: MemberId,
        incarnation: u64,
        sequence: u64,
        lengths: Vec<u32>,
        stamp: Bytes,
    },
}

/// Lets a leader's member add a note of its own, a *stamp*, to each proposal that it appends. The
/// stamp belongs to that entry: a proposal that is sent again arrives without it.
///
/// It is called on the thread that keeps time, so it must be quick.
pub trait Stamper: Send + Sync {
    /// Whether to show it the proposals of this round.
    fn is_active(&self) -> bool;

    /// The stamp for a proposal that is about to become the entry with this term and index.
    fn stamp(&self, term: Term, index: Index, proposal: &Proposal) -> Option<Bytes>;
}

/// Gives the entry of a proposal its stamp, if it gets one. It has its term and index.
pub(crate) fn stamp(entry: &mut Entry, stamper: &dyn Stamper) {
    if let Ok(Committed { proposal: Some(proposal), .. }) = Committed::try_from(&*entry)
        && let Some(stamp) = stamper.stamp(entry.term, entry.index, &proposal)
    {
        let Proposal { member, incarnation, sequence, commands } = proposal;
        let lengths = lengths_of(&commands);
        entry.head = Head::Stamped { member, incarnation, sequence, lengths, stamp }.encode();
    }
}

impl Head {
    pub fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }

    pub fn is_membership(head: &[u8]) -> bool {
        head == [0]
    }

    /// A proposal's member, incarnation, sequence and number of commands, without allocating.
    pub fn peek_proposal(head: &[u8]) -> Option<(MemberId, u64, u64, usize)> {
        let [1 | 2, fields @ ..] = head else { return None };
        Some(postcard::take_from_bytes(fields).ok()?.0)
    }

    /// Whether a peer's entry is one that every member will be able to read.
    pub fn is_well_formed(head: &[u8], body: &[u8]) -> bool {
        match codec::decode(head) {
            Ok(Self::Membership) => Self::is_membership(head) && Membership::decode(body).is_some(),
            Ok(Self::Proposal { lengths, .. } | Self::Stamped { lengths, .. }) => {
                fill(&lengths, body)
            }
            Err(_) => head.is_empty() && body.is_empty(),
        }
    }
}

fn lengths_of(commands: &[Bytes]) -> Vec<u32> {
    commands.iter().map(|command| command.len() as u32).collect()
}

fn fill(lengths: &[u32], body: &[u8]) -> bool {
    lengths.iter().map(|&length| u64::from(length)).sum::<u64>() == body.len() as u64
}

/// Commands that one member sent together. It may be in the log more than once, or out of order:
/// only those that [`crate::Repeats`] admits count.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub member: MemberId,
    pub incarnation: u64,
    /// Counts from 0 in each incarnation.
    pub sequence: u64,
    /// May be empty.
    pub commands: Vec<Bytes>,
}

impl Proposal {
    pub(crate) fn into_entry(self) -> Entry {
        let Self { member, incarnation, sequence, mut commands } = self;
        let lengths = lengths_of(&commands);
        let head = Head::Proposal { member, incarnation, sequence, lengths }.encode();
        // A large command always travels alone, and so is never copied.
        let body = if commands.len() == 1 { commands.remove(0) } else { commands.concat().into() };
        Entry { head, body, ..Entry::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committed {
    pub index: Index,
    pub term: Term,
    /// `None` for an entry that only concerns consensus itself.
    pub proposal: Option<Proposal>,
    /// What the [`Stamper`] of the leader that appended it said of that proposal.
    pub stamp: Option<Bytes>,
    /// The members from this entry on, and its term, if it changes the membership.
    pub membership: Option<(Term, Box<Membership>)>,
}

#[derive(Debug, thiserror::Error)]
#[error("log entry {0} is malformed")]
pub struct MalformedEntry(pub Index);

impl TryFrom<&Entry> for Committed {
    type Error = MalformedEntry;

    fn try_from(entry: &Entry) -> Result<Self, MalformedEntry> {
        let mut membership = None;
        let head = codec::decode(&entry.head);
        let stamp = match &head {
            Ok(Head::Stamped { stamp, .. }) => Some(stamp.clone()),
            _ => None,
        };
        let proposal = match head {
            Ok(
                Head::Proposal { member, incarnation, sequence, lengths }
                | Head::Stamped { member, incarnation, sequence, lengths, .. },
            ) if fill(&lengths, &entry.body) => {
                let mut body = entry.body.clone();
                let commands = lengths.iter().map(|&bytes| body.split_to(bytes as usize)).collect();
                Some(Proposal { member, incarnation, sequence, commands })
            }
            Ok(Head::Membership) => {
                membership = Membership::decode(&entry.body).map(|it| (entry.term, Box::new(it)));
                None
            }
            Err(_) if entry.head.is_empty() => None,
            _ => return Err(MalformedEntry(entry.index)),
        };
        Ok(Self { index: entry.index, term: entry.term, proposal, stamp, membership })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortcuts_agree_with_the_encoding() {
        assert!(Head::is_membership(&Head::Membership.encode()));
        let commands = vec![Bytes::from("ab"), Bytes::new(), Bytes::from("c")];
        let proposal = Proposal { member: MemberId(3), incarnation: !0, sequence: 300, commands };
        let entry = proposal.clone().into_entry();
        assert_eq!(Head::peek_proposal(&entry.head), Some((MemberId(3), !0, 300, 3)));
        assert_eq!(Committed::try_from(&entry).unwrap().proposal, Some(proposal));
    }

    #[test]
    fn a_stamp_leaves_its_proposal_as_it_was() {
        struct Dater;
        impl Stamper for Dater {
            fn is_active(&self) -> bool {
                true
            }
            fn stamp(&self, term: Term, index: Index, _: &Proposal) -> Option<Bytes> {
                Some(vec![term as u8, index as u8].into())
            }
        }
        let commands = vec![Bytes::from("ab"), Bytes::from("c")];
        let proposal = Proposal { member: MemberId(3), incarnation: 4, sequence: 5, commands };
        let mut entry = Entry { term: 6, index: 7, ..proposal.clone().into_entry() };
        stamp(&mut entry, &Dater);
        assert!(Head::is_well_formed(&entry.head, &entry.body));
        assert_eq!(Head::peek_proposal(&entry.head), Some((MemberId(3), 4, 5, 2)));
        let read = Committed::try_from(&entry).unwrap();
        assert_eq!((read.proposal, read.stamp), (Some(proposal), Some(vec![6, 7].into())));
    }
}
