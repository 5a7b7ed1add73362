//! Opening a log after a crash, and writing to it.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::frame::Frame;
use crate::receipt::{FileOffset, Receipt};
use crate::segment::{Name, SegmentReader, preamble};
use crate::segment_set::{Catalog, SPARE, Segment, Spare};
use crate::witness::{Mark, Witness, remove_marker};
use crate::{
    Continuity, Disk, Entry, Evidence, File, Index, Limits, LogError, LogMetadata, SegmentSet,
    TermAndVote,
};

/// Writes stop being merged into a frame at this size, because a frame is read whole.
const MERGED_FRAME_BYTES_MAX: usize = 4 << 20;

#[derive(Clone, Debug)]
pub enum Write {
    /// The entries are consecutive, and replace whatever the log held from the first of them on.
    Append { term_and_vote: TermAndVote, commit: Index, entries: Vec<Entry> },
    /// Drops every entry and starts afresh from this empty outline.
    Restart(LogMetadata),
    /// Records that the member is no longer a suspect, for its next start to find.
    Trusted,
}

/// What had to be cut off the end of the log to open it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Repair {
    /// A write that a crash cut short. It was never acknowledged.
    TornTail,
    /// Flushed data, which may have been acknowledged. The log is now an old copy of itself.
    Corruption { segment: String },
    /// The same, where only the receipt shows that the log once went further.
    Shortened,
}

/// The one writer of a log. After any error it must be dropped.
pub struct Log {
    group: u128,
    segment_set: Arc<SegmentSet>,
    name: Name,
    file: Box<dyn File>,
    offset: u64,
    capacity_bytes: u64,
    flushes_receipt: bool,
}

/// A log that has just been opened, and what was found out on the way.
pub struct Opened {
    pub log: Log,
    pub repair: Option<Repair>,
    pub continuity: Continuity,
    /// The log is as a trusted member last wrote it on this machine, whatever lies beside it.
    pub is_witnessed: bool,
    /// The log is incomplete, but an operator has accepted it, and it has lost nothing since.
    pub is_accepted: bool,
}

impl Log {
    /// Like [`Log::open_with`], for a log that no running member owns.
    pub fn open(
        disk: Arc<dyn Disk>,
        group: u128,
        limits: Limits,
        may_lose: impl FnOnce(&LogMetadata) -> bool,
    ) -> Result<(Self, Option<Repair>), LogError> {
        let opened = Self::open_with(disk, group, limits, Evidence::none(), may_lose)?;
        Ok((opened.log, opened.repair))
    }

    /// Opens the log, or starts an empty one. If flushed data is corrupt, `may_lose` is shown what
    /// is left and decides whether to go on with that; if not, nothing on disk is changed.
    pub fn open_with(
        disk: Arc<dyn Disk>,
        group: u128,
        limits: Limits,
        mut evidence: Evidence,
        may_lose: impl FnOnce(&LogMetadata) -> bool,
    ) -> Result<Opened, LogError> {
        let mut found = list(&*disk)?;
        let (receipt, secret) =
            (evidence.receipt.take().map(|file| Receipt { file }), evidence.secret);
        let reached = receipt.as_ref().map(Receipt::read).unwrap_or_default();
        let serial = found.last().map_or(0, |last| last.name.serial).max(reached.serial) + 1;
        if let Some(last) = found.last().filter(|_| evidence.shows_unfinished_write()) {
            match rewrite_last_frame(&*disk, last.name) {
                Err(LogError::Corrupt { .. }) => {}
                result => result?,
            }
        }
        let mut unreadable = Vec::new();
        let (mut outline, mut repair, end) = loop {
            let Some(last) = found.last() else { break Default::default() };
            match replay(&*disk, last.name, Some(group)) {
                Err(LogError::Corrupt { .. }) => unreadable.extend(found.pop()),
                result => break result?,
            }
        };
        if let Some(segment) = unreadable.last() {
            repair = Some(Repair::Corruption { segment: segment.name.to_string() });
        }
        if let Some(Repair::Corruption { segment }) = &repair
            && !may_lose(&outline)
        {
            return Err(LogError::Corrupt { segment: segment.clone() });
        }
        if end < reached && !matches!(repair, Some(Repair::Corruption { .. })) {
            repair = Some(Repair::Shortened);
        }

        // A crash may have come between starting a segment and removing those that it replaces.
        let mut segments = VecDeque::new();
        let mut replaced = Vec::new();
        for segment in found {
            replaced.extend(take_replaced(&mut segments, segment.name.after, outline.base()));
            segments.push_back(segment);
        }
        if let Some(first) = segments.front() {
            outline.trim(first.name.after);
        }

        let is_corrupt = matches!(repair, Some(Repair::Corruption { .. } | Repair::Shortened));
        let is_readable = |index| is_readable_after(&*disk, &segments, &outline, index);
        let (witness, continuity) =
            Witness::open(&*disk, group, &outline, is_corrupt, evidence, is_readable)?;
        unreadable.iter().try_for_each(|segment| segment.name.set_aside(&*disk))?;
        replaced.iter().try_for_each(|segment| disk.remove(&segment.name.to_string()))?;

        let Witness { is_witnessed, is_accepted, .. } = witness;
        let catalog = Mutex::new(Catalog { segments, ..Catalog::default() });
        let (spare, witness) = (Mutex::new(None), Mutex::new(witness));
        let receipt = Mutex::new(receipt);
        let segment_set =
            Arc::new(SegmentSet { disk, limits, catalog, spare, witness, receipt, secret });
        // Never write on in the old segment: what lies beyond a tear could come back to life.
        let log = Self::start_segment(segment_set, group, serial, outline)?;
        Ok(Opened { log, repair, continuity, is_witnessed, is_accepted })
    }

    /// Reads the outline of a log that nobody is writing, whatever its group, and changes nothing.
    pub fn inspect(disk: &dyn Disk) -> Result<LogMetadata, LogError> {
        match list(disk)?.last() {
            Some(last) => Ok(replay(disk, last.name, None)?.0),
            None => Ok(LogMetadata::default()),
        }
    }

    /// Whether a log that nobody is writing goes as far as its receipt says, or nothing if that is unreadable.
    pub fn reaches_receipt(
        disk: &dyn Disk,
        receipt: Box<dyn File>,
    ) -> Result<Option<bool>, LogError> {
        let reached = Receipt { file: receipt }.read();
        let end = match list(disk)?.last() {
            Some(last) => replay(disk, last.name, None)?.2,
            None => FileOffset::default(),
        };
        Ok((reached != FileOffset::default()).then_some(end >= reached))
    }

    /// Like [`Log::inspect`], and visits in order the entries after `after`, committed or not.
    pub fn inspect_entries(
        disk: &dyn Disk,
        after: Index,
        mut visit: impl FnMut(&Entry),
    ) -> Result<(), LogError> {
        let (outline, segments, mut next) = (Self::inspect(disk)?, list(disk)?, after + 1);
        let first = segments.iter().rposition(|it| it.name.after <= after);
        for segment in &segments[first.ok_or(LogError::Trimmed(next))?..] {
            let mut reader =
                SegmentReader::new(segment.name, disk.open(&segment.name.to_string())?)?;
            let (.., mut offset) = reader.preamble()?;
            while let Some((frame, end)) = reader.frame(offset)? {
                // An index and a term name one entry, so this passes over those that were replaced.
                for entry in
                    frame.entries.iter().filter(|it| outline.term(it.index) == Some(it.term))
                {
                    if entry.index == next {
                        visit(entry);
                        next += 1;
                    }
                }
                offset = end;
            }
        }
        if next > outline.last() { Ok(()) } else { Err(LogError::Trimmed(next)) }
    }

    pub fn segment_set(&self) -> &Arc<SegmentSet> {
        &self.segment_set
    }

    /// Whether each write also flushes its receipt. That takes a second flush, and is needed where
    /// nothing else would show that the last write is lost after a power cut.
    pub fn set_flushes_receipt(&mut self, flushes_receipt: bool) {
        self.flushes_receipt = flushes_receipt;
    }

    /// Makes the writes durable, in order, with as few flushes as their size allows.
    ///
    /// A failure is like a crash at that point. Nobody has been told of the write, and the witness still names it.
    pub fn write(&mut self, writes: impl IntoIterator<Item = Write>) -> Result<(), LogError> {
        let mut merged: Option<Frame> = None;
        let mut merged_bytes = 0;
        for write in writes {
            match write {
                Write::Append { term_and_vote, commit, entries } => {
                    let frame = merged.get_or_insert_default();
                    if let Some(first) = entries.first() {
                        let kept = frame.entries.partition_point(|old| old.index < first.index);
                        frame.entries.truncate(kept);
                    }
                    merged_bytes += entries.iter().map(Entry::weight_bytes).sum::<usize>();
                    frame.entries.extend(entries);
                    (frame.term_and_vote, frame.commit) = (term_and_vote, commit);
                    if merged_bytes >= MERGED_FRAME_BYTES_MAX {
                        merged_bytes = 0;
                        self.flush(merged.take())?;
                    }
                }
                Write::Restart(outline) => {
                    self.flush(merged.take())?;
                    self.roll(outline)?;
                }
                Write::Trusted => {
                    self.flush(merged.take())?;
                    if self.segment_set.witness.lock().take_marker() {
                        remove_marker(&*self.segment_set.disk)?;
                    }
                    self.segment_set.witness.lock().set_trusted(true)?;
                }
            }
        }
        self.flush(merged)?;
        let end = FileOffset { serial: self.name.serial, offset: self.offset };
        let receipt = self.segment_set.receipt.lock();
        Ok(receipt.as_ref().map_or(Ok(()), |it| it.write(end, self.flushes_receipt))?)
    }

    fn flush(&mut self, frame: Option<Frame>) -> Result<(), LogError> {
        let Some(frame) = frame else { return Ok(()) };
        let first = frame.entries.first().map(|entry| entry.index);
        if let Some(first) = first
            && (first <= self.name.after || self.offset >= self.capacity_bytes)
        {
            // Keeps the rule that a segment holds only entries after the one in its name.
            let mut outline = self.segment_set.outline();
            outline.term_and_vote = frame.term_and_vote;
            outline.truncate(first - 1);
            self.roll(outline)?;
        }
        let next = self.segment_set.witness.lock().flushed().after(&frame);
        self.segment_set.witness.lock().begin(next)?;
        let end = frame.write(&*self.file, self.offset, self.name.salt(self.segment_set.secret))?;
        self.file.sync()?;
        self.segment_set.witness.lock().finish()?;

        let mut catalog = self.segment_set.catalog.lock();
        absorb(&mut catalog.outline, &frame);
        debug_assert_eq!(Mark::of(&catalog.outline), next);
        if let Some(first) = first {
            catalog.frames.push(first, self.offset);
        }
        catalog.written_bytes = end;
        let active = catalog.segments.back_mut().expect("the active segment is never trimmed");
        active.size_bytes = active.size_bytes.max(end);
        self.offset = end;
        Ok(())
    }

    fn roll(&mut self, outline: LogMetadata) -> Result<(), LogError> {
        self.segment_set.witness.lock().trim(outline.base())?;
        self.segment_set.witness.lock().begin(Mark::of(&outline))?;
        let next = Self::start_segment(
            self.segment_set.clone(),
            self.group,
            self.name.serial + 1,
            outline,
        )?;
        *self = Self { flushes_receipt: self.flushes_receipt, ..next };
        Ok(self.segment_set.witness.lock().finish()?)
    }

    fn start_segment(
        segment_set: Arc<SegmentSet>,
        group: u128,
        serial: u64,
        mut outline: LogMetadata,
    ) -> Result<Self, LogError> {
        let disk = &*segment_set.disk;
        let name = Name { serial, after: outline.last() };
        let mut spare = segment_set.spare.lock();
        let Spare { file, size_bytes } = match spare.take() {
            Some(spare) => spare,
            None => Spare { file: disk.create(SPARE)?, size_bytes: 0 },
        };
        // Named only once its preamble is flushed, so a bad preamble is always corruption.
        let preamble = preamble(name.salt(segment_set.secret), group, &outline);
        file.write_at(&preamble, 0)?;
        file.sync()?;
        disk.rename(SPARE, &name.to_string())?;
        disk.sync()?;

        let offset = preamble.len() as u64;
        let mut catalog = segment_set.catalog.lock();
        outline.trim(catalog.outline.base());
        let frames = mem::take(&mut catalog.frames);
        if let Some(finished) = catalog.segments.back().map(|last| last.name)
            && catalog.written_bytes > 0
        {
            catalog.remember(finished, frames);
        }
        let replaced = take_replaced(&mut catalog.segments, name.after, outline.base());
        catalog.segments.push_back(Segment { name, size_bytes: size_bytes.max(offset) });
        (catalog.outline, catalog.written_bytes) = (outline, offset);
        drop((catalog, spare));
        replaced.iter().try_for_each(|segment| disk.remove(&segment.name.to_string()))?;

        // The frame that crosses this line should still fit in the prepared part of the file.
        let capacity_bytes = size_bytes.max(segment_set.limits.segment_bytes_min) / 64 * 63;
        Ok(Self { group, segment_set, name, file, offset, capacity_bytes, flushes_receipt: false })
    }
}

fn list(disk: &dyn Disk) -> Result<Vec<Segment>, LogError> {
    let mut segments: Vec<Segment> = (disk.list()?.into_iter())
        .filter_map(|(name, size_bytes)| Some(Segment { name: Name::parse(&name)?, size_bytes }))
        .collect();
    segments.sort_by_key(|segment| segment.name);
    Ok(segments)
}

/// Takes out the segments that hold nothing of use once one that starts after `after` follows.
fn take_replaced(segments: &mut VecDeque<Segment>, after: Index, base: Index) -> Vec<Segment> {
    let is_kept = |segment: &Segment| after > base && segment.name.after < after;
    segments.drain(segments.partition_point(is_kept)..).collect()
}

/// Whether the finished segments that hold entries after `index` are intact.
fn is_readable_after(
    disk: &dyn Disk,
    segments: &VecDeque<Segment>,
    outline: &LogMetadata,
    index: Index,
) -> Result<bool, LogError> {
    let ends = segments.iter().skip(1).map(|next| next.name.after);
    for (segment, end) in segments.iter().zip(ends).filter(|&(_, end)| end > index) {
        match replay(disk, segment.name, None) {
            Ok((found, ..)) if found.term(end) == outline.term(end) => {}
            Ok(_) | Err(LogError::Corrupt { .. }) => return Ok(false),
            Err(error) => return Err(error),
        }
    }
    Ok(true)
}

fn absorb(outline: &mut LogMetadata, frame: &Frame) {
    frame.entries.iter().for_each(|entry| outline.append(entry));
    outline.term_and_vote = frame.term_and_vote;
    outline.commit = outline.commit.max(frame.commit.min(outline.last()));
}

/// After a failed flush, a frame can be readable although the disk lacks it, and no later flush would write it.
/// So it is written once more, unchanged, before it can count as flushed.
fn rewrite_last_frame(disk: &dyn Disk, name: Name) -> Result<(), LogError> {
    const STEP_BYTES: usize = 1 << 20;
    let mut reader = SegmentReader::new(name, disk.open(&name.to_string())?)?;
    let (.., first) = reader.preamble()?;
    let mut last = first..first;
    while let Some((_, end)) = reader.frame(last.end)? {
        last = last.end..end;
    }
    let (file, mut bytes) = (disk.open(&name.to_string())?, Vec::new());
    for offset in last.clone().step_by(STEP_BYTES) {
        bytes.resize(STEP_BYTES.min((last.end - offset) as usize), 0);
        file.read_at(&mut bytes, offset)?;
        file.write_at(&bytes, offset)?;
    }
    Ok(file.sync()?)
}

/// The log as it stands after the intact frames of one segment, and where they end.
fn replay(
    disk: &dyn Disk,
    name: Name,
    group: Option<u128>,
) -> Result<(LogMetadata, Option<Repair>, FileOffset), LogError> {
    let file = disk.open(&name.to_string())?;
    // If only the process died, the last frame may be readable and yet not flushed.
    file.sync()?;
    file.drop_cache()?;
    let mut reader = SegmentReader::new(name, file)?;
    let (found, mut outline, mut offset) = reader.preamble()?;
    if let Some(expected) = group.filter(|&expected| expected != found) {
        return Err(LogError::OtherGroup { found, expected });
    }
    while let Some((frame, end)) = reader.frame(offset)? {
        if frame.entries.first().is_some_and(|first| !outline.accepts(first.index)) {
            return Err(name.corrupt());
        }
        absorb(&mut outline, &frame);
        offset = end;
    }
    let repair = if reader.any_frame_after(offset)? {
        Some(Repair::Corruption { segment: name.to_string() })
    } else {
        reader.header(offset)?.map(|_| Repair::TornTail)
    };
    Ok((outline, repair, FileOffset { serial: name.serial, offset }))
}
