//! The little that a member understands of a record of PostgreSQL's WAL.
//!
//! The layouts are those of `xlogrecord.h`, `xact.h`, `storage_xlog.h`, `standbydefs.h`, `heapam_xlog.h` and
//! `nbtxlog.h`, which are alike in all versions that we support.

use std::collections::BTreeSet;
use std::path::PathBuf;

use crc32c::crc32c_append;

use super::wal::{SEGMENT_PAGES, lsn_of_page, u32_at};

pub const HEADER_BYTES: usize = 24;

// Resource managers, and kinds of their records.
const XLOG: u8 = 0;
const XLOG_CHECKPOINT_SHUTDOWN: u8 = 0x00;
const XLOG_SWITCH: u8 = 0x40;
const XLOG_BACKUP_END: u8 = 0x50;
const XLOG_IMAGE_FOR_HINT: u8 = 0xa0;
const XACT: u8 = 1;
const XACT_COMMIT: u8 = 0x00;
const XACT_ABORT: u8 = 0x20;
const XACT_HAS_INFO: u8 = 0x80;
const SMGR: u8 = 2;
const SMGR_CREATE: u8 = 0x10;
const SMGR_TRUNCATE: u8 = 0x20;
const STANDBY: u8 = 8;
const STANDBY_RUNNING_XACTS: u8 = 0x10;
const HEAP2: u8 = 9;
const HEAP2_PRUNE: u8 = 0x10;
const HEAP2_VACUUM: u8 = 0x20;
const HEAP2_MULTI_INSERT: u8 = 0x50;
const HEAP: u8 = 10;
const HEAP_INSERT: u8 = 0x00;
const HEAP_DELETE: u8 = 0x10;
const HEAP_UPDATE: u8 = 0x20;
const HEAP_HOT_UPDATE: u8 = 0x40;
const BTREE: u8 = 11;
const BTREE_INSERT_LEAF: u8 = 0x00;
const BTREE_SPLIT_LEFT: u8 = 0x30;
const BTREE_SPLIT_RIGHT: u8 = 0x40;

const INFO_HAS_DATABASE: u32 = 1;
const INFO_HAS_SUBTRANSACTIONS: u32 = 2;
const INFO_HAS_FILES: u32 = 4;

// The header of a record's reference to a page.
const PAGE_ID_MAX: u8 = 32;
const PAGE_FORK: u8 = 0x0f;
const PAGE_HAS_IMAGE: u8 = 0x10;
const PAGE_IS_OF_SAME_FILE: u8 = 0x80;
const IMAGE_HAS_HOLE: u8 = 0x01;
const IMAGE_COMPRESSION: u8 = 0x1c;
const IMAGE_LZ4: u8 = 0x08;

const DEFAULT_TABLESPACE: u32 = 1663;
const GLOBAL_TABLESPACE: u32 = 1664;

/// A file of a relation's main fork. The database of a shared catalog is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub number: u32,
    pub database: u32,
    pub part: u32,
}

impl Segment {
    pub fn path(self) -> PathBuf {
        let Self { number, database, part } = self;
        let dir = if database == 0 { "global".into() } else { format!("base/{database}") };
        let suffix = if part == 0 { String::new() } else { format!(".{part}") };
        format!("{dir}/{number}{suffix}").into()
    }
}

/// A page that a record refers to.
pub struct Page {
    pub segment: Segment,
    /// Within its segment.
    pub number: u32,
    /// What the page's LSN was before this record, if that has an image of it that we can read.
    pub lsn_of_image: Option<u64>,
}

/// Finds the transactions and subtransactions that may have written rows, and have no end in the WAL.
#[derive(Default)]
pub struct Transactions {
    /// The first that began after the last checkpoint did. All rows of later ones are in the WAL.
    next_at_checkpoint: u32,
    writing: BTreeSet<u32>,
    /// The earlier ones that every list since the checkpoint began calls running.
    running: Option<BTreeSet<u32>>,
    /// The earlier ones that have ended. A list may still name them, since it is made before it is logged.
    ended: BTreeSet<u32>,
    /// For each from `next_at_checkpoint` on, whether it has ended.
    has_ended: Vec<bool>,
}

impl Transactions {
    pub fn new(next_at_checkpoint: u32) -> Self {
        Self { next_at_checkpoint, ..Self::default() }
    }

    pub fn follow(&mut self, record: &Record) {
        let xid = u32_at(&record.header, 4);
        match (record.manager(), record.header[16] & 0x70) {
            (HEAP, _) | (HEAP2, HEAP2_MULTI_INSERT) if xid != 0 => _ = self.writing.insert(xid),
            (XACT, XACT_COMMIT | XACT_ABORT) => match record.subtransactions() {
                Some(ended) => xids(ended).chain([xid]).for_each(|it| self.end(it)),
                None => self.end_all(),
            },
            // Recovery ends with one too. What came before it has been judged, or accepted by an operator.
            (XLOG, _) if record.header[16] & 0xf0 == XLOG_CHECKPOINT_SHUTDOWN => self.end_all(),
            _ => {}
        }
    }

    /// Call it for each record from where the last checkpoint began. That checkpoint makes a list of
    /// its own, which names none whose commit lies before that: see the extension's `checkpoints.rs`.
    pub fn follow_lists(&mut self, record: &Record) {
        let Some(list) = record.running_transactions() else { return };
        let still_runs = |xid: &u32| self.running.as_ref().is_none_or(|it| it.contains(xid));
        self.running =
            Some(xids(list).filter(|&it| self.is_early(it)).filter(still_runs).collect());
    }

    pub fn unfinished(&self) -> BTreeSet<u32> {
        let running = self.running.iter().flat_map(|it| it.difference(&self.ended));
        running.chain(&self.writing).copied().collect()
    }

    /// Whether this one has both begun and ended since the last checkpoint began.
    pub fn has_ended_since_checkpoint(&self, xid: u32) -> bool {
        self.has_ended.get(xid.wrapping_sub(self.next_at_checkpoint) as usize) == Some(&true)
    }

    fn end(&mut self, xid: u32) {
        self.writing.remove(&xid);
        if self.is_early(xid) {
            self.ended.insert(xid);
        } else {
            let at = xid.wrapping_sub(self.next_at_checkpoint) as usize;
            self.has_ended.resize(self.has_ended.len().max(at + 1), false);
            self.has_ended[at] = true;
        }
    }

    fn end_all(&mut self) {
        self.writing.clear();
        self.running = Some(BTreeSet::new());
    }

    /// The numbers wrap around.
    fn is_early(&self, xid: u32) -> bool {
        xid.wrapping_sub(self.next_at_checkpoint).cast_signed() < 0
    }
}

/// A record that makes recovery go on in the next segment. The one before it begins at `previous`.
pub fn switch_after(previous: u64) -> [u8; HEADER_BYTES] {
    let mut record = [0; HEADER_BYTES];
    record[..4].copy_from_slice(&(HEADER_BYTES as u32).to_ne_bytes());
    record[8..16].copy_from_slice(&previous.to_ne_bytes());
    record[16..18].copy_from_slice(&[XLOG_SWITCH, XLOG]);
    let checksum = crc32c::crc32c(&record[..20]);
    record[20..].copy_from_slice(&checksum.to_ne_bytes());
    record
}

fn xids(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.chunks(4).map(|it| u32_at(it, 0))
}

#[derive(Clone, Default)]
pub struct Record {
    header: Vec<u8>,
    /// Kept only for the kinds that are looked into.
    body: Vec<u8>,
    crc: u32,
}

impl Record {
    pub fn clear(&mut self) {
        self.header.clear();
        self.body.clear();
        self.crc = 0;
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        let (head, body) = bytes.split_at(bytes.len().min(HEADER_BYTES - self.header.len()));
        self.header.extend(head);
        self.crc = crc32c_append(self.crc, body);
        if !body.is_empty()
            && (self.is_of_pages() || [XACT, SMGR, STANDBY].contains(&self.manager()))
        {
            self.body.extend(body);
        }
    }

    pub fn is_intact(&self) -> bool {
        crc32c_append(self.crc, &self.header[..20]) == u32_at(&self.header, 20)
    }

    pub fn is_switch(&self) -> bool {
        (self.manager(), self.header[16] & 0xf0) == (XLOG, XLOG_SWITCH)
    }

    pub fn is_backup_end(&self) -> bool {
        (self.manager(), self.header[16] & 0xf0) == (XLOG, XLOG_BACKUP_END)
    }

    /// The number of the relation's file that this record truncates, and how many pages it leaves.
    pub fn truncated_file(&self) -> Option<(u32, u32)> {
        let is_truncation = (self.manager(), self.header[16] & 0xf0) == (SMGR, SMGR_TRUNCATE);
        let data = is_truncation.then(|| self.data())??.get(..16)?;
        Some((u32_at(data, 12), u32_at(data, 0)))
    }

    /// Where the record before this one begins.
    pub fn previous(&self) -> u64 {
        super::wal::u64_at(&self.header, 8)
    }

    /// Whether PostgreSQL gives each page that this record refers to the record's LSN. Many other
    /// kinds do so too, but some do not.
    pub fn sets_lsn_of_all_its_pages(&self) -> bool {
        let kind = self.header[16] & if self.manager() == BTREE { 0xf0 } else { 0x70 };
        matches!(
            (self.manager(), kind),
            (HEAP, HEAP_INSERT | HEAP_DELETE | HEAP_UPDATE | HEAP_HOT_UPDATE)
                | (HEAP2, HEAP2_PRUNE | HEAP2_VACUUM | HEAP2_MULTI_INSERT)
                | (BTREE, BTREE_INSERT_LEAF | BTREE_SPLIT_LEFT | BTREE_SPLIT_RIGHT)
        )
    }

    /// The pages of tables and B-trees that this record changes, or sets hints on.
    pub fn pages(&self) -> Vec<Page> {
        self.is_of_pages().then(|| pages_in(&self.body)).flatten().unwrap_or_default()
    }

    /// Gives the number of each file that this record drops, truncates or makes anew. Returns `None`
    /// if the record is not understood.
    pub fn discarded_files(&self, mut visit: impl FnMut(u32)) -> Option<()> {
        let word = |at: usize| Some(u32_at(self.data()?.get(at..at + 4)?, 0));
        match (self.manager(), self.header[16] & 0x70) {
            (SMGR, SMGR_CREATE) => visit(word(8)?),
            (SMGR, SMGR_TRUNCATE) => visit(word(12)?),
            (XACT, XACT_COMMIT | XACT_ABORT) if self.header[16] & XACT_HAS_INFO != 0 => {
                let info = word(8)?;
                let mut at = if info & INFO_HAS_DATABASE == 0 { 12 } else { 20 };
                if info & INFO_HAS_SUBTRANSACTIONS != 0 {
                    at += 4 + 4 * word(at)? as usize;
                }
                let count = if info & INFO_HAS_FILES == 0 { 0 } else { word(at)? as usize };
                for file in 1..=count {
                    visit(word(at + 12 * file)?);
                }
            }
            _ => {}
        }
        Some(())
    }

    fn is_of_pages(&self) -> bool {
        [HEAP, HEAP2, BTREE].contains(&self.manager())
            || (self.manager(), self.header[16] & 0xf0) == (XLOG, XLOG_IMAGE_FOR_HINT)
    }

    fn manager(&self) -> u8 {
        self.header[17]
    }

    /// The main data of a record that refers to no page.
    fn data(&self) -> Option<&[u8]> {
        let mut rest = &self.body[..];
        loop {
            match rest.first()? {
                255 => return rest.get(2..),
                254 => return rest.get(5..),
                // A replication origin, and a subtransaction's parent.
                253 => rest = rest.get(3..)?,
                252 => rest = rest.get(5..)?,
                _ => return None,
            }
        }
    }

    /// The transactions and subtransactions that this record calls running.
    fn running_transactions(&self) -> Option<&[u8]> {
        let is_list = (self.manager(), self.header[16] & 0xf0) == (STANDBY, STANDBY_RUNNING_XACTS);
        let data = is_list.then(|| self.data())??;
        let counts = data.get(..8)?;
        data.get(24..24 + 4 * (u32_at(counts, 0) as usize + u32_at(counts, 4) as usize))
    }

    /// Those that end with this commit or abort, or `None` if the record is not understood.
    fn subtransactions(&self) -> Option<&[u8]> {
        let data = self.data()?;
        let word = |at: usize| Some(u32_at(data.get(at..at + 4)?, 0));
        let info = if self.header[16] & XACT_HAS_INFO == 0 { 0 } else { word(8)? };
        if info & INFO_HAS_SUBTRANSACTIONS == 0 {
            return Some(&[]);
        }
        let at = if info & INFO_HAS_DATABASE == 0 { 12 } else { 20 };
        data.get(at + 4..at + 4 + 4 * word(at)? as usize)
    }
}

/// A record's body has a header for each page, then other headers, then each page's image and data.
fn pages_in(body: &[u8]) -> Option<Vec<Page>> {
    let length = |bytes: &[u8]| usize::from(u16::from_ne_bytes([bytes[0], bytes[1]]));
    let (mut rest, mut file, mut pages) = (body, None, Vec::new());
    // Each image's place among the data, and how it is compressed.
    let (mut images, mut data_bytes) = (Vec::new(), 0);
    while rest.len() > data_bytes {
        let id = *rest.split_off_first()?;
        let mut take = |bytes: usize| rest.split_off(..bytes);
        match id {
            ..=PAGE_ID_MAX => {}
            // The main data comes last, among the headers and among the data.
            255 | 254 => {
                take(if id == 255 { 1 } else { 4 })?;
                break;
            }
            253 | 252 => {
                take(if id == 253 { 2 } else { 4 })?;
                continue;
            }
            _ => return None,
        }
        let (flags, own_bytes) = take(3).map(|it| (it[0], length(&it[1..])))?;
        let mut image = None;
        if flags & PAGE_HAS_IMAGE != 0 {
            let (image_bytes, info) = take(5).map(|it| (length(it), it[4]))?;
            if info & IMAGE_HAS_HOLE != 0 && info & IMAGE_COMPRESSION != 0 {
                take(2)?;
            }
            image = Some((data_bytes..data_bytes + image_bytes, info & IMAGE_COMPRESSION));
            data_bytes += image_bytes;
        }
        data_bytes += own_bytes;
        if flags & PAGE_IS_OF_SAME_FILE == 0 {
            file = Some(take(12).map(|it| [0, 4, 8].map(|at| u32_at(it, at)))?);
        }
        let ([tablespace, database, number], block) = (file?, u32_at(take(4)?, 0));
        if flags & PAGE_FORK == 0 && [DEFAULT_TABLESPACE, GLOBAL_TABLESPACE].contains(&tablespace) {
            images.extend(image.map(|image| (pages.len(), image)));
            let segment = Segment { number, database, part: block / SEGMENT_PAGES };
            pages.push(Page { segment, number: block % SEGMENT_PAGES, lsn_of_image: None });
        }
    }
    for (page, (place, compression)) in images {
        let start = match compression {
            0 => rest.get(place)?.first_chunk().copied(),
            IMAGE_LZ4 => start_of_lz4(rest.get(place)?),
            _ => None,
        };
        pages[page].lsn_of_image = start.map(|it| lsn_of_page(&it));
    }
    Some(pages)
}

/// The first eight bytes that an LZ4 block stands for. It is a series of literals and repeats.
fn start_of_lz4(mut block: &[u8]) -> Option<[u8; 8]> {
    let mut plain = Vec::with_capacity(48);
    while plain.len() < 8 {
        let token = *block.split_off_first()?;
        // A longer length goes on in further bytes, and is more than we need.
        while token >> 4 == 15 && *block.split_off_first()? == 255 {}
        plain.extend(block.split_off(..usize::from(token >> 4))?);
        if plain.len() < 8 {
            let distance = u16::from_le_bytes(*block.split_off(..2)?.first_chunk()?);
            for _ in 0..(token & 15) + 4 {
                plain.push(*plain.get(plain.len().checked_sub(distance.into())?)?);
            }
        }
    }
    plain.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_start_of_an_image_is_read_through_repeats_and_long_literals() {
        let long: Vec<u8> = [0xf0, 255, 3].into_iter().chain(1..=200).collect();
        assert_eq!(start_of_lz4(&long), Some([1, 2, 3, 4, 5, 6, 7, 8]));
        assert_eq!(start_of_lz4(&[0x10, 0, 1, 0, 0x30, 7, 8, 9]), Some([0, 0, 0, 0, 0, 7, 8, 9]));
        assert_eq!(start_of_lz4(&[0x2f, 1, 2, 2, 0, 255, 9]), Some([1, 2, 1, 2, 1, 2, 1, 2]));
        for damaged in [&[][..], &[0x10, 0, 0, 0], &[0x10, 0, 2, 0], &[0x90, 1]] {
            assert_eq!(start_of_lz4(damaged), None);
        }
    }
}
