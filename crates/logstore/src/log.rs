//! Opening a log after a crash, and writing to it.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::frame::LogFrame;
use crate::segment::{SegmentName, SegmentReader, preamble};
use crate::segment_set::{LogSegment, SPARE, SegmentCatalog, SpareFile};
use crate::witness::{PromisedState, Witness, remove_marker};
use crate::{
    Continuity, Disk, DiskEvidence, File, HardState, Index, LogEntry, LogError, LogLimits,
    LogMetadata, SegmentSet,
};

/// Writes stop being merged into a frame at this size, because a frame is read whole.
const MERGED_FRAME_BYTES_MAX: usize = 4 << 20;

/// One change to the log, for [`Log::write`].
#[derive(Clone, Debug)]
pub enum LogWrite {
    /// The entries are consecutive, and replace whatever the log held from the first of them on.
    Append { hard_state: HardState, commit: Index, entries: Vec<LogEntry> },
    /// Drops every entry and starts afresh from this metadata, which must be of an empty log.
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
}

/// The one writer of a log. After any error it must be dropped.
pub struct Log {
    group: u128,
    segments: Arc<SegmentSet>,
    name: SegmentName,
    file: Box<dyn File>,
    offset: u64,
    capacity_bytes: u64,
}

/// A log that has just been opened, and what was found out on the way.
pub struct OpenedLog {
    pub log: Log,
    pub repair: Option<Repair>,
    pub continuity: Continuity,
}

impl Log {
    /// Like [`Log::open_with`], for a log that no running member owns.
    pub fn open(
        disk: Arc<dyn Disk>,
        group: u128,
        limits: LogLimits,
        may_lose: impl FnOnce(&LogMetadata) -> bool,
    ) -> Result<(Self, Option<Repair>), LogError> {
        let opened = Self::open_with(disk, group, limits, DiskEvidence::none(), may_lose)?;
        Ok((opened.log, opened.repair))
    }

    /// Opens the log, or starts an empty one. If flushed data is corrupt, `may_lose` is shown what
    /// is left and decides whether to go on with that; if not, nothing on disk is changed.
    pub fn open_with(
        disk: Arc<dyn Disk>,
        group: u128,
        limits: LogLimits,
        evidence: DiskEvidence,
        may_lose: impl FnOnce(&LogMetadata) -> bool,
    ) -> Result<OpenedLog, LogError> {
        let mut found = list(&*disk)?;
        let serial = found.last().map_or(1, |last| last.name.serial + 1);
        let mut unreadable = Vec::new();
        let (mut metadata, mut repair) = loop {
            let Some(last) = found.last() else { break (LogMetadata::default(), None) };
            match replay(&*disk, last.name, Some(group)) {
                Err(LogError::Corrupt { .. }) => unreadable.extend(found.pop()),
                result => break result?,
            }
        };
        if let Some(segment) = unreadable.last() {
            repair = Some(Repair::Corruption { segment: segment.name.to_string() });
        }
        if let Some(Repair::Corruption { segment }) = &repair
            && !may_lose(&metadata)
        {
            return Err(LogError::Corrupt { segment: segment.clone() });
        }

        // A crash may have come between starting a segment and removing those that it replaces.
        let mut segments = VecDeque::new();
        let mut replaced = Vec::new();
        for segment in found {
            replaced.extend(take_replaced(&mut segments, segment.name.after, metadata.base()));
            segments.push_back(segment);
        }
        if let Some(first) = segments.front() {
            metadata.trim(first.name.after);
        }

        let is_corrupt = matches!(repair, Some(Repair::Corruption { .. }));
        let is_readable = |index| is_readable_after(&*disk, &segments, &metadata, index);
        let (witness, continuity) =
            Witness::open(&*disk, group, &metadata, is_corrupt, evidence, is_readable)?;
        unreadable.iter().try_for_each(|segment| segment.name.set_aside(&*disk))?;
        replaced.iter().try_for_each(|segment| disk.remove(&segment.name.to_string()))?;

        let catalog = Mutex::new(SegmentCatalog { segments, ..SegmentCatalog::default() });
        let spare = Mutex::new(None);
        let witness = Mutex::new(witness);
        let segments = Arc::new(SegmentSet { disk, limits, catalog, spare, witness });
        // Never write on in the old segment: what lies beyond a tear could come back to life.
        Ok(OpenedLog {
            log: Self::start_segment(segments, group, serial, metadata)?,
            repair,
            continuity,
        })
    }

    /// Reads the metadata of a log that nobody is writing, whatever its group, and changes nothing.
    pub fn inspect(disk: &dyn Disk) -> Result<LogMetadata, LogError> {
        match list(disk)?.last() {
            Some(last) => Ok(replay(disk, last.name, None)?.0),
            None => Ok(LogMetadata::default()),
        }
    }

    /// Visits the entries after `after` of a log that nobody is writing, committed or not, and
    /// changes nothing. Returns false if some of them are trimmed or unreadable.
    pub fn scan(
        disk: &dyn Disk,
        mut after: Index,
        mut visit: impl FnMut(&LogEntry),
    ) -> Result<bool, LogError> {
        let (metadata, segments) = (Self::inspect(disk)?, list(disk)?);
        let first = segments.iter().rposition(|it| it.name.after <= after).unwrap_or(0);
        for &LogSegment { name, .. } in &segments[first..] {
            let mut reader = SegmentReader::new(name, disk.open(&name.to_string())?)?;
            let (_, _, mut offset) = reader.preamble()?;
            while let Some((frame, next)) = reader.frame(offset)? {
                for entry in &frame.entries {
                    if entry.index == after + 1 && metadata.term(entry.index) == Some(entry.term) {
                        visit(entry);
                        after += 1;
                    }
                }
                offset = next;
            }
        }
        Ok(after >= metadata.last())
    }

    /// The handle through which other threads read and trim this log.
    pub fn segments(&self) -> &Arc<SegmentSet> {
        &self.segments
    }

    /// Makes the writes durable, in order, with as few flushes as their size allows.
    pub fn write(&mut self, writes: impl IntoIterator<Item = LogWrite>) -> Result<(), LogError> {
        self.write_in_frames(writes).inspect_err(|_| {
            // After a failed write or flush, what the disk shows may not be what it holds.
            let _ = self.segments.witness.lock().set_trusted(false);
        })
    }

    fn write_in_frames(
        &mut self,
        writes: impl IntoIterator<Item = LogWrite>,
    ) -> Result<(), LogError> {
        let mut merged: Option<LogFrame> = None;
        let mut merged_bytes = 0;
        for write in writes {
            match write {
                LogWrite::Append { hard_state, commit, entries } => {
                    let frame = merged.get_or_insert_default();
                    if let Some(first) = entries.first() {
                        let kept = frame.entries.partition_point(|old| old.index < first.index);
                        frame.entries.truncate(kept);
                    }
                    merged_bytes += entries.iter().map(LogEntry::weight_bytes).sum::<usize>();
                    frame.entries.extend(entries);
                    frame.hard_state = hard_state;
                    frame.commit = commit;
                    if merged_bytes >= MERGED_FRAME_BYTES_MAX {
                        merged_bytes = 0;
                        self.flush(merged.take())?;
                    }
                }
                LogWrite::Restart(metadata) => {
                    self.flush(merged.take())?;
                    self.roll(metadata)?;
                }
                LogWrite::Trusted => {
                    self.flush(merged.take())?;
                    if self.segments.witness.lock().take_marker() {
                        remove_marker(&*self.segments.disk)?;
                    }
                    self.segments.witness.lock().set_trusted(true)?;
                }
            }
        }
        self.flush(merged)
    }

    fn flush(&mut self, frame: Option<LogFrame>) -> Result<(), LogError> {
        let Some(frame) = frame else { return Ok(()) };
        let first = frame.entries.first().map(|entry| entry.index);
        if let Some(first) = first
            && (first <= self.name.after || self.offset >= self.capacity_bytes)
        {
            // Keeps the rule that a segment holds only entries after the one in its name.
            let mut metadata = self.segments.metadata();
            metadata.hard_state = frame.hard_state;
            metadata.truncate(first - 1);
            self.roll(metadata)?;
        }
        let next = self.segments.witness.lock().flushed().after(&frame);
        self.segments.witness.lock().begin(next)?;
        let end = frame.write(&*self.file, self.offset, self.name.salt())?;
        self.file.sync()?;
        self.segments.witness.lock().finish()?;

        let mut catalog = self.segments.catalog.lock();
        absorb(&mut catalog.metadata, &frame);
        debug_assert_eq!(PromisedState::of(&catalog.metadata), next);
        if let Some(first) = first {
            catalog.frames.push(first, self.offset);
        }
        catalog.written_bytes = end;
        let active = catalog.segments.back_mut().expect("the active segment is never trimmed");
        active.size_bytes = active.size_bytes.max(end);
        self.offset = end;
        Ok(())
    }

    fn roll(&mut self, metadata: LogMetadata) -> Result<(), LogError> {
        self.segments.witness.lock().trim(metadata.base())?;
        self.segments.witness.lock().begin(PromisedState::of(&metadata))?;
        *self =
            Self::start_segment(self.segments.clone(), self.group, self.name.serial + 1, metadata)?;
        Ok(self.segments.witness.lock().finish()?)
    }

    fn start_segment(
        segments: Arc<SegmentSet>,
        group: u128,
        serial: u64,
        mut metadata: LogMetadata,
    ) -> Result<Self, LogError> {
        let disk = &*segments.disk;
        let name = SegmentName { serial, after: metadata.last() };
        let mut spare = segments.spare.lock();
        let SpareFile { file, size_bytes } = match spare.take() {
            Some(spare) => spare,
            None => SpareFile { file: disk.create(SPARE)?, size_bytes: 0 },
        };
        // Named only once its preamble is flushed, so a bad preamble is always corruption.
        let preamble = preamble(group, &metadata);
        file.write_at(&preamble, 0)?;
        file.sync()?;
        disk.rename(SPARE, &name.to_string())?;
        disk.sync()?;

        let offset = preamble.len() as u64;
        let mut catalog = segments.catalog.lock();
        metadata.trim(catalog.metadata.base());
        let frames = mem::take(&mut catalog.frames);
        if let Some(finished) = catalog.segments.back().map(|last| last.name)
            && catalog.written_bytes > 0
        {
            catalog.remember(finished, frames);
        }
        let replaced = take_replaced(&mut catalog.segments, name.after, metadata.base());
        catalog.segments.push_back(LogSegment { name, size_bytes: size_bytes.max(offset) });
        catalog.metadata = metadata;
        catalog.written_bytes = offset;
        drop((catalog, spare));
        replaced.iter().try_for_each(|segment| disk.remove(&segment.name.to_string()))?;

        // The frame that crosses this line should still fit in the prepared part of the file.
        let capacity_bytes = size_bytes.max(segments.limits.segment_bytes_min) / 64 * 63;
        Ok(Self { group, segments, name, file, offset, capacity_bytes })
    }
}

fn list(disk: &dyn Disk) -> Result<Vec<LogSegment>, LogError> {
    let mut segments: Vec<LogSegment> = (disk.list()?.into_iter())
        .filter_map(|(name, size_bytes)| {
            Some(LogSegment { name: SegmentName::parse(&name)?, size_bytes })
        })
        .collect();
    segments.sort_by_key(|segment| segment.name);
    Ok(segments)
}

/// Takes out the segments that hold nothing of use once one that starts after `after` follows.
fn take_replaced(
    segments: &mut VecDeque<LogSegment>,
    after: Index,
    base: Index,
) -> Vec<LogSegment> {
    let is_kept = |segment: &LogSegment| after > base && segment.name.after < after;
    segments.drain(segments.partition_point(is_kept)..).collect()
}

/// Whether the finished segments that hold entries after `index` are intact.
fn is_readable_after(
    disk: &dyn Disk,
    segments: &VecDeque<LogSegment>,
    metadata: &LogMetadata,
    index: Index,
) -> Result<bool, LogError> {
    let ends = segments.iter().skip(1).map(|next| next.name.after);
    for (segment, end) in segments.iter().zip(ends).filter(|&(_, end)| end > index) {
        match replay(disk, segment.name, None) {
            Ok((found, _)) if found.term(end) == metadata.term(end) => {}
            Ok(_) | Err(LogError::Corrupt { .. }) => return Ok(false),
            Err(error) => return Err(error),
        }
    }
    Ok(true)
}

fn absorb(metadata: &mut LogMetadata, frame: &LogFrame) {
    frame.entries.iter().for_each(|entry| metadata.append(entry));
    metadata.hard_state = frame.hard_state;
    metadata.commit = metadata.commit.max(frame.commit.min(metadata.last()));
}

/// The log as it stands after the intact frames of one segment.
fn replay(
    disk: &dyn Disk,
    name: SegmentName,
    group: Option<u128>,
) -> Result<(LogMetadata, Option<Repair>), LogError> {
    let file = disk.open(&name.to_string())?;
    // If only the process died, the last frame may be readable and yet not flushed.
    file.sync()?;
    file.drop_cache()?;
    let mut reader = SegmentReader::new(name, file)?;
    let (found, mut metadata, mut offset) = reader.preamble()?;
    if let Some(expected) = group.filter(|&expected| expected != found) {
        return Err(LogError::OtherGroup { found, expected });
    }
    while let Some((frame, end)) = reader.frame(offset)? {
        if frame.entries.first().is_some_and(|first| !metadata.accepts(first.index)) {
            return Err(name.corrupt());
        }
        absorb(&mut metadata, &frame);
        offset = end;
    }
    let repair = if reader.any_frame_after(offset)? {
        Some(Repair::Corruption { segment: name.to_string() })
    } else {
        reader.header(offset)?.map(|_| Repair::TornTail)
    };
    Ok((metadata, repair))
}
