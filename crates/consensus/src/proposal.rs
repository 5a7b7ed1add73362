//! What a log entry holds: nothing, a membership, or one member's packed commands.

use bytes::Bytes;
use interlock_logstore::LogEntry;
use interlock_writeset::{MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::{Index, Membership, Term};

/// The largest command: a write set of 256 MB, with room to spare. Every member holds a command
/// in memory whole, and nothing else commits while it travels.
pub const COMMAND_BYTES_MAX: usize = 512 << 20;

/// Larger bodies are not compressed, since the thread that keeps time would be held up. A fragment
/// of a large job still fits.
const COMPRESSED_BYTES_MAX: u64 = 512 << 10;

/// An entry's head. The entry with which a leader opens its term has none.
#[derive(Serialize, Deserialize)]
pub(crate) enum EntryHead {
    Membership,
    /// The body is the commands, end to end. If it is shorter than their `lengths`, it is an LZ4
    /// block that holds them.
    Proposal {
        member: MemberId,
        incarnation: u64,
        sequence: u64,
        lengths: Vec<u32>,
    },
}

/// The start of an encoded [`EntryHead::Proposal`], up to the number of its `lengths`.
#[derive(Debug, PartialEq, Eq, Deserialize)]
pub(crate) struct ProposalSummary {
    pub member: MemberId,
    pub incarnation: u64,
    pub sequence: u64,
    pub commands: usize,
}

impl EntryHead {
    pub fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }

    /// Whether `head` encodes [`EntryHead::Membership`].
    pub fn is_membership(head: &[u8]) -> bool {
        head == [0]
    }

    /// Reads the start of a proposal's head without allocating. `None` if it is another kind of head.
    pub fn peek_proposal(head: &[u8]) -> Option<ProposalSummary> {
        Some(postcard::take_from_bytes(head.strip_prefix(&[1])?).ok()?.0)
    }

    /// Whether a peer's entry is one that every member will be able to read.
    pub fn is_well_formed(head: &[u8], body: &Bytes) -> bool {
        match codec::decode(head) {
            Ok(Self::Membership) => Self::is_membership(head) && Membership::decode(body).is_some(),
            Ok(Self::Proposal { lengths, .. }) => expand(&lengths, body).is_some(),
            Err(_) => head.is_empty() && body.is_empty(),
        }
    }
}

/// Compresses a proposal's body, unless that would gain nothing.
fn compress(body: Bytes) -> Bytes {
    if body.len() as u64 > COMPRESSED_BYTES_MAX {
        return body;
    }
    let block = lz4_flex::block::compress(&body);
    // The copy leaves the spare capacity behind, which the caches of entries would not count.
    if block.len() < body.len() { Bytes::copy_from_slice(&block) } else { body }
}

/// The commands of a proposal end to end, or `None` if `body` does not hold exactly `lengths`.
fn expand(lengths: &[u32], body: &Bytes) -> Option<Bytes> {
    let total: u64 = lengths.iter().map(|&length| u64::from(length)).sum();
    if total == body.len() as u64 {
        return Some(body.clone());
    }
    if total < body.len() as u64 || total > COMPRESSED_BYTES_MAX {
        return None;
    }
    let mut commands = vec![0; total as usize];
    let filled = lz4_flex::block::decompress_into(body, &mut commands).ok()?;
    (filled == commands.len()).then(|| commands.into())
}

/// Commands that one member sent together. It may be in the log more than once, or out of order:
/// only those that [`crate::Deduplicator`] admits count.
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
    /// Packs the commands into a log entry, compressed if that pays. Its index and term are not yet
    /// set.
    pub(crate) fn into_entry(self) -> LogEntry {
        let Self { member, incarnation, sequence, mut commands } = self;
        let lengths = commands.iter().map(|command| command.len() as u32).collect();
        let head = EntryHead::Proposal { member, incarnation, sequence, lengths }.encode();
        // A large command always travels alone, and so is never copied.
        let body = if commands.len() == 1 { commands.remove(0) } else { commands.concat().into() };
        LogEntry { head, body: compress(body), ..LogEntry::default() }
    }
}

/// A committed log entry, decoded for its reader.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committed {
    pub index: Index,
    /// `None` for an entry that only concerns consensus itself.
    pub proposal: Option<Proposal>,
    /// The members from this entry on, and its term, if it changes the membership.
    pub membership: Option<(Term, Box<Membership>)>,
}

/// The entry at this index could not be decoded.
#[derive(Debug, thiserror::Error)]
#[error("log entry {0} is malformed")]
pub struct MalformedEntry(pub Index);

impl TryFrom<&LogEntry> for Committed {
    type Error = MalformedEntry;

    fn try_from(entry: &LogEntry) -> Result<Self, MalformedEntry> {
        let mut membership = None;
        let proposal = match codec::decode(&entry.head) {
            Ok(EntryHead::Proposal { member, incarnation, sequence, lengths }) => {
                let mut body = expand(&lengths, &entry.body).ok_or(MalformedEntry(entry.index))?;
                let commands = lengths.iter().map(|&bytes| body.split_to(bytes as usize)).collect();
                Some(Proposal { member, incarnation, sequence, commands })
            }
            Ok(EntryHead::Membership) => {
                membership = Membership::decode(&entry.body).map(|it| (entry.term, Box::new(it)));
                None
            }
            Err(_) if entry.head.is_empty() => None,
            _ => return Err(MalformedEntry(entry.index)),
        };
        Ok(Self { index: entry.index, proposal, membership })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortcuts_agree_with_the_encoding() {
        assert!(EntryHead::is_membership(&EntryHead::Membership.encode()));
        let commands = vec![Bytes::from("ab"), Bytes::new(), Bytes::from("c")];
        let proposal = Proposal { member: MemberId(3), incarnation: !0, sequence: 300, commands };
        let entry = proposal.clone().into_entry();
        assert_eq!(
            EntryHead::peek_proposal(&entry.head),
            Some(ProposalSummary {
                member: MemberId(3),
                incarnation: !0,
                sequence: 300,
                commands: 3
            })
        );
        assert_eq!(Committed::try_from(&entry).unwrap().proposal, Some(proposal));
    }

    fn entry_of(commands: &[Bytes]) -> LogEntry {
        let commands = commands.to_vec();
        Proposal { member: MemberId(1), incarnation: 1, sequence: 1, commands }.into_entry()
    }

    #[test]
    fn commands_are_compressed_up_to_a_size_and_come_back_whole() {
        let half = Bytes::from(vec![7; COMPRESSED_BYTES_MAX as usize / 2]);
        let commands = [half.clone(), Bytes::new(), half, Bytes::from("x")];
        for (commands, is_compressed) in [(&commands[..3], true), (&commands[..], false)] {
            let entry = entry_of(commands);
            assert_eq!(entry.body.len() < 10_000, is_compressed);
            assert!(EntryHead::is_well_formed(&entry.head, &entry.body));
            assert_eq!(Committed::try_from(&entry).unwrap().proposal.unwrap().commands, commands);
        }
    }

    #[test]
    fn a_block_that_does_not_hold_the_commands_is_refused() {
        let of_size = |bytes| entry_of(&[vec![7; bytes].into()]);
        let LogEntry { head, body, .. } = of_size(1000);
        let too_large = COMPRESSED_BYTES_MAX as usize + 1;
        for (head, body) in [
            (head.clone(), body.slice(..body.len() - 1)),
            (head.clone(), of_size(999).body),
            (head, of_size(1001).body),
            (of_size(too_large).head, lz4_flex::block::compress(&vec![7; too_large]).into()),
        ] {
            assert!(!EntryHead::is_well_formed(&head, &body));
            assert!(Committed::try_from(&LogEntry { head, body, ..LogEntry::default() }).is_err());
        }
    }
}
