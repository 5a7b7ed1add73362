//! The little that a member understands of a record of PostgreSQL's WAL.
//!
//! The layouts are those of `xlogrecord.h`, `xact.h` and `storage_xlog.h`, which are alike in all versions that we support.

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
const HEAP2: u8 = 9;
const HEAP2_MULTI_INSERT: u8 = 0x50;
const HEAP: u8 = 10;

const INFO_HAS_DATABASE: u32 = 1;
const INFO_HAS_SUBTRANSACTIONS: u32 = 2;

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
        if !body.is_empty() && [XACT, SMGR].contains(&self.manager()) {
            self.body.extend(body);
        }
    }

    pub fn is_intact(&self) -> bool {
        crc32c_append(self.crc, &self.header[..20]) == u32_at(&self.header, 20)
    }

    pub fn is_switch(&self) -> bool {
        (self.manager(), self.header[16] & 0xf0) == (XLOG, XLOG_SWITCH)
    }

    /// Keeps the set of transactions and subtransactions that have written a row, and not ended.
    pub fn follow_transactions(&self, unfinished: &mut BTreeSet<u32>) {
        let xid = u32_at(&self.header, 4);
        match (self.manager(), self.header[16] & 0x70) {
            (HEAP, _) | (HEAP2, HEAP2_MULTI_INSERT) if xid != 0 => _ = unfinished.insert(xid),
            (XACT, XACT_COMMIT | XACT_ABORT) => {
                unfinished.remove(&xid);
                match self.subtransactions() {
                    Some(ended) => {
                        ended.chunks(4).for_each(|it| _ = unfinished.remove(&u32_at(it, 0)))
                    }
                    None => unfinished.clear(),
                }
            }
            // Recovery ends with one too. What came before it has been judged, or accepted by an operator.
            (XLOG, _) if self.header[16] & 0xf0 == XLOG_CHECKPOINT_SHUTDOWN => unfinished.clear(),
            _ => {}
        }
    }

    /// The number of the relation's file that this record truncates.
    pub fn truncated_file(&self) -> Option<u32> {
        let is_truncation = (self.manager(), self.header[16] & 0xf0) == (SMGR, SMGR_TRUNCATE);
        Some(u32_at(is_truncation.then(|| self.data())??.get(12..16)?, 0))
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
