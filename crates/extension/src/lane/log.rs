//! The log of what a transaction has done in a lane. The gateway keeps it, and sends it with each statement.
//!
//! A version that the transaction has written lies in the log, and has a place on a page that no table has.

use std::num::NonZeroU64;

use interlock_changes::net::{PackedTid, Write};
use interlock_link::lane::Reason;
use interlock_writeset::{Position, codec};
use pgrx::itemptr::{item_pointer_get_both, item_pointer_set_all};
use pgrx::pg_sys::{self, CommandId, HeapTupleData, ItemPointerData, LockTupleMode, Oid};
use serde::{Deserialize, Serialize};

use super::attempt::stop;
use crate::data::table::{place_of, tid_of};
use crate::pg::backend::Local;

const OWN_PAGE: pg_sys::BlockNumber = pg_sys::BlockNumber::MAX - 1;

/// A transaction falls back once its log has this many entries or bytes. Each statement reads all of it.
const ENTRIES_MAX: usize = 192;
const BYTES_MAX: usize = 64 << 10;

/// That of the running statement's transaction.
static LOG: Local<Log> = Local::new(Log::EMPTY);

/// The position that the running statement sees.
static SEEN: Local<Position> = Local::new(Position(0));

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// It has locked the relation in this mode, for a statement that saw this position.
    Used(u32, Position),
    /// It has drawn from the sequence, which was as of this position.
    Drew(Position),
    /// A new version follows, unless it has deleted the old one.
    Wrote { old: Option<NonZeroU64>, changes_key: bool },
    /// `is_check` holds for the lock of a foreign key's check.
    Locked { place: NonZeroU64, mode: LockTupleMode::Type, is_check: bool },
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub relation: Oid,
    pub action: Action,
    /// The place of the version that it adds.
    pub new: Option<PackedTid>,
    /// Where that lies among the log's bytes.
    span: (usize, usize),
    /// None for an entry of an earlier statement.
    command: Option<CommandId>,
}

impl Entry {
    /// The place of the version that it replaces, deletes or locks.
    pub fn old(&self) -> Option<PackedTid> {
        match self.action {
            Action::Locked { place, .. } => Some(PackedTid(place)),
            _ => self.write()?.old,
        }
    }

    pub fn write(&self) -> Option<Write> {
        let Action::Wrote { old, .. } = self.action else { return None };
        Some(Write { old: old.map(PackedTid), new: self.new })
    }
}

pub struct Log {
    bytes: Vec<u8>,
    pub entries: Vec<Entry>,
    /// How many bytes and entries are of earlier statements.
    earlier: (usize, usize),
}

impl Log {
    pub const EMPTY: Self = Self { bytes: Vec::new(), entries: Vec::new(), earlier: (0, 0) };

    /// An entry is the length of its header, the header, and any new version.
    pub fn load(&mut self, bytes: &[u8]) {
        bytes.clone_into(&mut self.bytes);
        self.entries.clear();
        let mut at = 0;
        while let Some(&header_length) = bytes.get(at) {
            let start = at + 1 + usize::from(header_length);
            let (relation, action, length): (u32, _, usize) =
                codec::decode(&bytes[at + 1..start]).expect("a lane has written the log");
            at = start + length;
            self.add_entry(relation.into(), action, (start, at), None);
        }
        self.earlier = (bytes.len(), self.entries.len());
    }

    fn append(&mut self, relation: Oid, action: Action, version: &[u8], command: CommandId) {
        let at = self.bytes.len();
        self.bytes.push(0);
        codec::encode_into(&(relation.to_u32(), action, version.len()), &mut self.bytes);
        let start = self.bytes.len();
        self.bytes[at] = (start - at - 1) as u8;
        self.bytes.extend_from_slice(version);
        self.add_entry(relation, action, (start, self.bytes.len()), Some(command));
    }

    fn add_entry(
        &mut self,
        relation: Oid,
        action: Action,
        span: (usize, usize),
        command: Option<CommandId>,
    ) {
        let mut tid = ItemPointerData::default();
        item_pointer_set_all(&mut tid, OWN_PAGE, self.entries.len() as u16 + 1);
        let new = (span.0 < span.1).then(|| place_of(tid));
        self.entries.push(Entry { relation, action, new, span, command });
    }

    /// What the running statement has added.
    pub fn new_bytes(&self) -> &[u8] {
        &self.bytes[self.earlier.0..]
    }

    pub fn earlier_entries(&self) -> &[Entry] {
        &self.entries[..self.earlier.1]
    }

    pub fn new_entries(&self) -> &[Entry] {
        &self.entries[self.earlier.1..]
    }

    /// The locks on relations that the running statement has added.
    pub fn new_uses(&self) -> impl Iterator<Item = (Oid, u32)> {
        uses_among(self.new_entries())
    }

    /// Whether the transaction has written or locked any row.
    pub fn has_rows(&self) -> bool {
        has_rows_among(&self.entries)
    }

    /// The writes to a table that a snapshot sees.
    pub fn writes(
        &self,
        table: Oid,
        snapshot: &pg_sys::SnapshotData,
    ) -> impl Iterator<Item = Write> {
        let is_mvcc = snapshot.snapshot_type == pg_sys::SnapshotType::SNAPSHOT_MVCC;
        let unseen_from = Some(if is_mvcc { snapshot.curcid } else { CommandId::MAX });
        let seen =
            self.entries.iter().filter(move |it| it.relation == table && it.command < unseen_from);
        seen.filter_map(Entry::write)
    }

    /// The version that has come of an own one, unless the row has been deleted.
    pub fn last_version(&self, place: PackedTid) -> Option<PackedTid> {
        let mut writes = self.entries.iter().filter_map(Entry::write);
        writes.try_fold(place, |last, it| if it.old == Some(last) { it.new } else { Some(last) })
    }

    /// A copy of the version at an [own](is_own) place, in PostgreSQL's current memory.
    pub fn version(&self, place: PackedTid) -> pg_sys::HeapTuple {
        let t_self = tid_of(place);
        let Entry { relation, span, .. } = self.entries[usize::from(t_self.ip_posid) - 1];
        let bytes = &self.bytes[span.0..span.1];
        let (t_len, t_data) = (bytes.len() as u32, bytes.as_ptr().cast_mut().cast());
        // SAFETY: it only copies that many bytes, to where they are aligned.
        unsafe {
            pg_sys::heap_copytuple(&mut HeapTupleData {
                t_len,
                t_self,
                t_tableOid: relation,
                t_data,
            })
        }
    }
}

pub fn has_rows_among(entries: &[Entry]) -> bool {
    entries.iter().any(|it| matches!(it.action, Action::Wrote { .. } | Action::Locked { .. }))
}

pub fn uses_among(entries: &[Entry]) -> impl Iterator<Item = (Oid, u32)> {
    entries.iter().filter_map(|it| match it.action {
        Action::Used(mode, _) => Some((it.relation, mode)),
        _ => None,
    })
}

/// Whether the version lies in the log.
pub fn is_own(tid: ItemPointerData) -> bool {
    item_pointer_get_both(tid).0 == OWN_PAGE
}

pub fn with<R>(use_it: impl FnOnce(&Log) -> R) -> R {
    LOG.with(|log| use_it(log))
}

/// A statement begins, whose transaction has this log.
pub fn load(bytes: &[u8], seen: Position) {
    SEEN.set(seen);
    LOG.with(|log| log.load(bytes));
}

/// Returns the place of the new version, if there is one.
pub fn push(relation: Oid, action: Action, version: &[u8]) -> Option<PackedTid> {
    if with(|log| log.entries.len() == ENTRIES_MAX || log.bytes.len() > BYTES_MAX) {
        stop(Reason::Slow);
    }
    // SAFETY: it only reads a counter.
    let command = unsafe { pg_sys::GetCurrentCommandId(false) };
    LOG.with(|log| {
        log.append(relation, action, version, command);
        log.entries.last()?.new
    })
}

/// Returns whether it is the transaction's first use of the relation in this mode.
pub fn note_use(relation: Oid, mode: u32) -> bool {
    let is_first = with(|log| !uses_among(&log.entries).any(|it| it == (relation, mode)));
    if is_first {
        push(relation, Action::Used(mode, SEEN.get()), &[]);
    }
    is_first
}
