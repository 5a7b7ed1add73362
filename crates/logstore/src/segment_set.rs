//! The segments as other threads see them: reading, trimming, and preparing the next file.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::receipt::Receipt;
use crate::segment::{FrameMap, Name, SegmentReader};
use crate::witness::Witness;
use crate::{Disk, Entry, File, Index, LogError, LogMetadata};

pub(crate) const SPARE: &str = "spare";

/// Frame maps kept for finished segments: one for each reader that is likely to be far behind.
/// Past it, a segment is scanned again.
const FINISHED_MAPS_MAX: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Segments start this small, so that a quiet member takes little room, and double as they
    /// fill. It is also how much of the next file is prepared in one step.
    pub segment_bytes_min: u64,
    pub segment_bytes_max: u64,
    /// Released entries are kept, for members that are behind, while the log is no larger.
    pub retention_bytes: u64,
}

impl Limits {
    pub fn retaining(retention_bytes: u64) -> Self {
        let segment_bytes_max = (retention_bytes / 8).clamp(64 << 10, 32 << 20);
        let segment_bytes_min = segment_bytes_max.min(1 << 20);
        Self { segment_bytes_min, segment_bytes_max, retention_bytes }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Segment {
    pub name: Name,
    pub size_bytes: u64,
}

/// What is flushed. Its lock is never held across a call to the disk.
#[derive(Default)]
pub(crate) struct Catalog {
    pub outline: LogMetadata,
    /// In order of both serial and index. The last is being written.
    pub segments: VecDeque<Segment>,
    pub written_bytes: u64,
    pub frames: FrameMap,
    pub finished_maps: VecDeque<(Name, FrameMap)>,
}

impl Catalog {
    pub fn remember(&mut self, name: Name, map: FrameMap) {
        if self.finished_maps.len() == FINISHED_MAPS_MAX {
            self.finished_maps.pop_front();
        }
        self.finished_maps.push_back((name, map));
    }

    fn map(&self, name: Name) -> Option<&FrameMap> {
        if self.segments.back().is_some_and(|last| last.name == name) {
            return Some(&self.frames);
        }
        self.finished_maps.iter().find(|(other, _)| *other == name).map(|(_, map)| map)
    }

    /// The segment that holds `index`, and the last index it holds.
    fn locate(&self, index: Index) -> Result<(Name, Index), LogError> {
        let next = self.segments.partition_point(|segment| segment.name.after < index);
        if next == 0 || index <= self.outline.base() {
            return Err(LogError::Trimmed(index));
        }
        let until = self.segments.get(next).map_or(self.outline.last(), |next| next.name.after);
        Ok((self.segments[next - 1].name, until))
    }

    fn size_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.size_bytes).sum()
    }
}

/// The file that will be the next segment. Its blocks are already written, so that flushing a
/// frame need not wait for the file system's journal.
pub(crate) struct Spare {
    pub file: Box<dyn File>,
    pub size_bytes: u64,
}

pub struct SegmentSet {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) limits: Limits,
    pub(crate) catalog: Mutex<Catalog>,
    pub(crate) spare: Mutex<Option<Spare>>,
    pub(crate) witness: Mutex<Witness>,
    pub(crate) receipt: Mutex<Option<Receipt>>,
    pub(crate) secret: u64,
}

impl SegmentSet {
    pub fn outline(&self) -> LogMetadata {
        self.catalog.lock().outline.clone()
    }

    /// Entries up to here are gone.
    pub fn base(&self) -> Index {
        self.catalog.lock().outline.base()
    }

    /// The index of the last pinned entry that is committed.
    pub fn committed_pin(&self) -> Option<Index> {
        let outline = &self.catalog.lock().outline;
        outline.pin(outline.commit).map(|pin| pin.0)
    }

    pub fn size_bytes(&self) -> u64 {
        self.catalog.lock().size_bytes()
    }

    /// Flushed entries from `from` on, until about `bytes_max` or the end of a segment. Empty if
    /// `from` is not flushed, or was replaced while it was being read.
    pub fn read(&self, from: Index, bytes_max: usize) -> Result<Vec<Entry>, LogError> {
        let ((name, until), term) = {
            let catalog = self.catalog.lock();
            (catalog.locate(from)?, catalog.outline.term(from))
        };
        if from > until {
            return Ok(Vec::new());
        }
        let read = self.read_segment(name, from, until, bytes_max);

        let catalog = self.catalog.lock();
        if catalog.locate(from)?.0 != name || catalog.outline.term(from) != term {
            return Ok(Vec::new());
        }
        // An index and a term name one entry, so this rules out any that has been replaced.
        let is_current = |entry: &Entry| catalog.outline.term(entry.index) == Some(entry.term);
        let entries: Vec<Entry> = read?.into_iter().take_while(is_current).collect();
        if entries.is_empty() { Err(name.corrupt()) } else { Ok(entries) }
    }

    fn read_segment(
        &self,
        name: Name,
        from: Index,
        until: Index,
        bytes_max: usize,
    ) -> Result<Vec<Entry>, LogError> {
        let mut reader = SegmentReader::new(name, self.disk.open(&name.to_string())?)?;
        if self.catalog.lock().map(name).is_none() {
            let map = FrameMap::scan(&mut reader)?;
            self.catalog.lock().remember(name, map);
        }
        let (mut entries, mut bytes, mut next) = (Vec::new(), 0, from);
        while next <= until && (entries.is_empty() || bytes < bytes_max) {
            let found = self.catalog.lock().map(name).and_then(|map| map.find(next));
            let Some((offset, frame_until)) = found else { break };
            let Some((frame, _)) = reader.frame(offset)? else { break };
            let wanted = next..=until.min(frame_until);
            for entry in frame.entries.into_iter().filter(|entry| wanted.contains(&entry.index)) {
                bytes += entry.weight_bytes();
                next += 1;
                entries.push(entry);
            }
            if next == *wanted.start() {
                break;
            }
        }
        Ok(entries)
    }

    /// Does one step of upkeep, and says whether there was any to do. Only entries up to
    /// `released` may be trimmed. It can take a while, so it is not for the writing thread.
    pub fn tend(&self, released: Index) -> Result<bool, LogError> {
        self.tend_retaining(released, self.limits.retention_bytes)
    }

    /// Like [`SegmentSet::tend`], with another retention than the one that the log was opened with.
    pub fn tend_retaining(&self, released: Index, retention_bytes: u64) -> Result<bool, LogError> {
        let over = self.size_bytes() > retention_bytes;
        Ok((over && self.trim_oldest(released)?) || self.grow_spare()?)
    }

    /// Trims the segment that holds the damaged entry `index` and all before it, if they are
    /// released. Says whether that entry is gone.
    pub fn trim_damage(&self, index: Index, released: Index) -> Result<bool, LogError> {
        while self.base() < index && self.trim_oldest(released)? {}
        Ok(self.base() >= index)
    }

    /// Keeps an operator's word that this incomplete log will do: see [`crate::Opened::is_accepted`].
    pub fn accept(&self) -> Result<(), LogError> {
        Ok(self.witness.lock().accept(&*self.disk)?)
    }

    /// Sets aside every segment after the one that holds the damaged entry `index`. The next
    /// [`crate::Log::open`] then finds a log that ends at the damage, like an old copy of itself.
    /// Nothing may be written any more.
    pub fn abandon_from(&self, index: Index) -> Result<(), LogError> {
        self.witness.lock().abandon(&*self.disk)?;
        let segments = self.catalog.lock().segments.clone();
        let mut later = segments.iter().rev().take_while(|segment| segment.name.after >= index);
        later.try_for_each(|segment| segment.name.set_aside(&*self.disk))
    }

    /// Trims the oldest segment if it is released, and says whether it was.
    pub fn trim_oldest(&self, released: Index) -> Result<bool, LogError> {
        let mut spare = self.spare.lock();
        let oldest = {
            let mut catalog = self.catalog.lock();
            let Some(end) = catalog.segments.get(1).map(|second| second.name.after) else {
                return Ok(false);
            };
            if end > released.min(catalog.outline.commit) {
                return Ok(false);
            }
            catalog.outline.trim(end);
            catalog.segments.pop_front().expect("there is a second segment")
        };
        self.witness.lock().trim(self.base())?;
        let worth_keeping = oldest.size_bytes <= 2 * self.limits.segment_bytes_max
            && spare.as_ref().is_none_or(|spare| spare.size_bytes < oldest.size_bytes);
        if worth_keeping {
            *spare = None;
            self.disk.rename(&oldest.name.to_string(), SPARE)?;
            self.disk.sync()?;
            *spare = Some(Spare { file: self.disk.open(SPARE)?, size_bytes: oldest.size_bytes });
        } else {
            drop(spare);
            self.disk.remove(&oldest.name.to_string())?;
            self.disk.sync()?;
        }
        Ok(true)
    }

    /// Keeps pace with the writer, so that preparing a file never comes as a burst.
    fn grow_spare(&self) -> Result<bool, LogError> {
        let step_bytes = self.limits.segment_bytes_min;
        let wanted_bytes =
            (2 * self.catalog.lock().written_bytes).min(self.limits.segment_bytes_max);
        let mut spare = self.spare.lock();
        if spare.as_ref().map_or(0, |spare| spare.size_bytes) + step_bytes > wanted_bytes {
            return Ok(false);
        }
        let spare = match &mut *spare {
            Some(spare) => spare,
            none => none.insert(Spare { file: self.disk.create(SPARE)?, size_bytes: 0 }),
        };
        // Page by page: after one large write the kernel may cache the file in large pieces, and
        // would then write a whole piece back for every small frame.
        const PAGE: [u8; 4096] = [0; 4096];
        let end = spare.size_bytes + step_bytes;
        for offset in (spare.size_bytes..end).step_by(PAGE.len()) {
            spare.file.write_at(&PAGE[..PAGE.len().min((end - offset) as usize)], offset)?;
        }
        spare.file.sync()?;
        spare.size_bytes = end;
        Ok(true)
    }
}
