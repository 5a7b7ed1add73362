//! The little that a member understands of a record of PostgreSQL's WAL.
//!
//! The layouts are those of `xlogrecord.h`, `xact.h`, `storage_xlog.h` and `standbydefs.h`, which are alike in all versions that we support.

use std::collections::BTreeSet;

use crc32c::crc32c_append;

use super::wal::u32_at;

pub const HEADER_BYTES: usize = 24;

// Resource managers, and kinds of their records.
const XLOG: u8 = 0;
const XLOG_CHECKPOINT_SHUTDOWN: u8 = 0x00;
const XLOG_SWITCH: u8 = 0x40;
const XACT: u8 = 1;
const XACT_COMMIT: u8 = 0x00;
const XACT_ABORT: u8 = 0x20;
const XACT_HAS_INFO: u8 = 0x80;
const SMGR: u8 = 2;
const SMGR_TRUNCATE: u8 = 0x20;
const STANDBY: u8 = 8;
const STANDBY_RUNNING_XACTS: u8 = 0x10;
const HEAP2: u8 = 9;
const HEAP2_MULTI_INSERT: u8 = 0x50;
const HEAP: u8 = 10;

const INFO_HAS_DATABASE: u32 = 1;
const INFO_HAS_SUBTRANSACTIONS: u32 = 2;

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

    pub fn unfinished(self) -> BTreeSet<u32> {
        &self.writing | &(&self.running.unwrap_or_default() - &self.ended)
    }

    fn end(&mut self, xid: u32) {
        self.writing.remove(&xid);
        if self.is_early(xid) {
            self.ended.insert(xid);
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

fn xids(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.chunks(4).map(|it| u32_at(it, 0))
}

#[derive(Default)]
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
        if !body.is_empty() && [XACT, SMGR, STANDBY].contains(&self.manager()) {
            self.body.extend(body);
        }
    }

    pub fn is_intact(&self) -> bool {
        crc32c_append(self.crc, &self.header[..20]) == u32_at(&self.header, 20)
    }

    pub fn is_switch(&self) -> bool {
        (self.manager(), self.header[16] & 0xf0) == (XLOG, XLOG_SWITCH)
    }

    /// The number of the relation's file that this record truncates, and how many pages it leaves.
    pub fn truncated_file(&self) -> Option<(u32, u32)> {
        let is_truncation = (self.manager(), self.header[16] & 0xf0) == (SMGR, SMGR_TRUNCATE);
        let data = is_truncation.then(|| self.data())??.get(..16)?;
        Some((u32_at(data, 12), u32_at(data, 0)))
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
