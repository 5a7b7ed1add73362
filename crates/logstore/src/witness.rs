//! Tells whether a log that is being opened is the one that its member last wrote.
//!
//! A disk cannot tell that it is an old copy. The *witness* can: it is a small record of where the
//! log stands, kept in memory that outlasts the process but not the machine, and so in no copy of
//! the disk. It is brought up to date around every write, before that write is reported as done.
//!
//! The *marker* is a file beside the segments. It says that the log has lost data and has not
//! caught up since, which neither the log nor the witness would still show after a reboot. It is empty
//! unless an operator has accepted the log as it is, and any further loss empties it again.

use std::io;

use crc32c::crc32c;
use interlock_writeset::{MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::frame::Frame;
use crate::{Disk, File, Index, LogError, LogMetadata, Term, TermAndVote};

const MARKER: &str = "incomplete";

/// A checksum, a length and the record, padded so that each write replaces all of the last.
const RECORD_BYTES: usize = 256;

/// What is known of a log that has just been opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// It holds all that its member ever promised, and that member was no suspect.
    Current,
    /// It may be an old copy.
    Unknown,
    /// It is empty, damaged or not what was last written, or has not caught up since it was.
    Incomplete,
}

/// What a member knows about its log from outside that log.
pub struct Evidence {
    /// `None` if no member runs on the log. An empty one is then being founded, and has lost nothing.
    pub member: Option<MemberId>,
    /// Where the witness is kept. It must be empty after a reboot, must never be copied or restored
    /// along with the disk, and must be given to every opening of this member's log until the reboot.
    pub witness: Option<Box<dyn File>>,
    /// The last entry that the state beside the log covers, so that only those after it are needed.
    /// `None` if that state is unreadable or a copy.
    pub state: Option<Index>,
    /// The operator promises that this disk never goes back in time, so that it needs no witness.
    pub never_rolled_back: bool,
    /// Where the receipt is kept: on a disk, beside the state. It says how far the log has got.
    pub receipt: Option<Box<dyn File>>,
    /// Random, and unknown to whoever chooses what is in the entries.
    pub secret: u64,
}

impl Evidence {
    /// For a log that no running member owns.
    pub fn none() -> Self {
        Self {
            member: None,
            witness: None,
            state: Some(Index::MAX),
            never_rolled_back: false,
            receipt: None,
            secret: 0,
        }
    }

    /// Whether the last write was cut short by a crash, or has failed.
    pub(crate) fn shows_unfinished_write(&self) -> bool {
        self.witness.as_deref().and_then(Record::read).is_some_and(|it| it.pending.is_some())
    }
}

/// All that a member may have promised: Raft's hard state, and the entry that ends its log. An index
/// and a term name one entry, and with it all the entries before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    term_and_vote: TermAndVote,
    commit: Index,
    last: Index,
    last_term: Term,
}

impl Mark {
    pub fn of(outline: &LogMetadata) -> Self {
        let (last, last_term) = (outline.last(), outline.term(outline.last()).unwrap_or(0));
        Self { term_and_vote: outline.term_and_vote, commit: outline.commit, last, last_term }
    }

    /// Where the log stands once `frame` is written.
    pub fn after(self, frame: &Frame) -> Self {
        let end = frame.entries.last().map(|entry| (entry.index, entry.term));
        let (last, last_term) = end.unwrap_or((self.last, self.last_term));
        let commit = self.commit.max(frame.commit.min(last));
        Self { term_and_vote: frame.term_and_vote, commit, last, last_term }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Record {
    group: u128,
    member: Option<MemberId>,
    /// The member is no suspect, and has no reason to doubt its disk.
    is_trusted: bool,
    /// No entry after this one has been trimmed.
    base_max: Index,
    flushed: Mark,
    /// Where a write that is under way leads. Nobody has been told of it, so a crash may leave either.
    pending: Option<Mark>,
}

impl Record {
    /// Whether `found`, the record of a log just opened, is of the log that this one describes.
    fn describes(&self, found: &Self) -> bool {
        (self.group, self.member) == (found.group, found.member)
            && found.base_max <= self.base_max
            && (found.flushed == self.flushed || Some(found.flushed) == self.pending)
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(RECORD_BYTES);
        bytes.resize(5, 0);
        codec::encode_into(self, &mut bytes);
        bytes[4] = (bytes.len() - 5) as u8;
        bytes.resize(RECORD_BYTES, 0);
        let checksum = crc32c(&bytes[4..]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    fn read(file: &dyn File) -> Option<Self> {
        let mut bytes = [0; RECORD_BYTES];
        file.read_at(&mut bytes, 0).ok()?;
        let body = bytes[5..].get(..bytes[4].into())?;
        (bytes[..4] == crc32c(&bytes[4..]).to_le_bytes()).then(|| codec::decode(body).ok())?
    }
}

/// Keeps the witness and the marker of one open log.
pub(crate) struct Witness {
    file: Option<Box<dyn File>>,
    record: Record,
    is_marked: bool,
    /// See [`crate::Opened::is_witnessed`].
    pub is_witnessed: bool,
    /// See [`crate::Opened::is_accepted`].
    pub is_accepted: bool,
}

impl Witness {
    /// Judges the log that was found, and records that log and the judgement in place of whatever
    /// was recorded before. Call it before repairing anything, since a repair hides the damage.
    ///
    /// `is_readable_after` says whether all entries after an index can be read. That takes time, so
    /// it is asked only of a log that would otherwise pass for current.
    pub fn open(
        disk: &dyn Disk,
        group: u128,
        outline: &LogMetadata,
        is_corrupt: bool,
        evidence: Evidence,
        is_readable_after: impl FnOnce(Index) -> Result<bool, LogError>,
    ) -> Result<(Self, Continuity), LogError> {
        let Evidence { member, witness: file, state, never_rolled_back, .. } = evidence;
        let (base_max, flushed) = (outline.base(), Mark::of(outline));
        let mut record =
            Record { group, member, is_trusted: false, base_max, flushed, pending: None };
        let marker = disk.list()?.into_iter().find(|(name, _)| name == MARKER);
        let is_marked = marker.is_some();
        let lacks_state = state.is_none_or(|index| index < outline.base());
        let is_wiped = member.is_some() && outline.last() == 0;
        let written = file.as_deref().filter(|file| !file.size_bytes().is_ok_and(|size| size == 0));

        let last = written.map(Record::read);
        let mut is_witnessed = !is_marked
            && !is_corrupt
            && last.flatten().is_some_and(|last| last.is_trusted && last.describes(&record));
        let is_another = last.flatten().is_some_and(|last| !last.describes(&record));
        let has_lost_more = is_corrupt || lacks_state || is_wiped || is_another;
        let is_accepted = !has_lost_more && marker.is_some_and(|(_, bytes)| bytes > 0);
        let mut continuity = match last {
            _ if is_marked || has_lost_more => Continuity::Incomplete,
            Some(Some(last)) if last.is_trusted => Continuity::Current,
            None if never_rolled_back => Continuity::Current,
            Some(_) | None => Continuity::Unknown,
        };
        if continuity == Continuity::Current && !is_readable_after(state.unwrap_or(0))? {
            (continuity, is_witnessed) = (Continuity::Incomplete, false);
        }
        // The marker goes first: the new record will describe this log, and so no longer accuse it.
        let is_marked = continuity == Continuity::Incomplete;
        if is_marked && !is_accepted {
            write_marker(disk)?;
        }
        record.is_trusted = continuity == Continuity::Current;
        let witness = Self { file, record, is_marked, is_witnessed, is_accepted };
        witness.save()?;
        Ok((witness, continuity))
    }

    pub fn flushed(&self) -> Mark {
        self.record.flushed
    }

    /// Call before a write that takes the log to `next`.
    pub fn begin(&mut self, next: Mark) -> io::Result<()> {
        self.record.pending = Some(next);
        self.save()
    }

    /// Call once that write is flushed, and before anyone is told of it.
    pub fn finish(&mut self) -> io::Result<()> {
        self.record.flushed = self.record.pending.take().unwrap_or(self.record.flushed);
        self.save()
    }

    /// Call before the entries up to `base` leave the disk.
    pub fn trim(&mut self, base: Index) -> io::Result<()> {
        if base <= self.record.base_max {
            return Ok(());
        }
        self.record.base_max = base;
        self.save()
    }

    pub fn set_trusted(&mut self, is_trusted: bool) -> io::Result<()> {
        self.record.is_trusted = is_trusted;
        self.save()
    }

    /// Writes an operator's acceptance into the marker, if there is one.
    pub fn accept(&self, disk: &dyn Disk) -> io::Result<()> {
        if self.is_marked {
            let marker = disk.open(MARKER)?;
            marker.write_at(b"accepted\n", 0).and_then(|()| marker.sync())?;
        }
        Ok(())
    }

    /// Leaves an empty marker, which stays until the log is opened again.
    pub fn abandon(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.is_marked = false;
        self.set_trusted(false)?;
        write_marker(disk)
    }

    /// Says whether the marker is on disk, which the caller then removes with [`remove_marker`].
    pub fn take_marker(&mut self) -> bool {
        std::mem::take(&mut self.is_marked)
    }

    fn save(&self) -> io::Result<()> {
        self.file.as_ref().map_or(Ok(()), |file| file.write_at(&self.record.encode(), 0))
    }
}

fn write_marker(disk: &dyn Disk) -> io::Result<()> {
    disk.create(MARKER)?.sync()?;
    disk.sync()
}

pub(crate) fn remove_marker(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(MARKER)?;
    disk.sync()
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::stored::<Record>("witness");
    }
}
