//! The group log on one member's disk: checksummed segments behind a [`Disk`].
//!
//! Invariant: once [`Log::write`] returns, what it wrote survives a power cut, and no read ever
//! returns an entry other than the one last written at that index. Damage is reported, not served.
//!
//! A segment opens with an [`LogMetadata`] of the whole log before it, so starting up reads only the
//! last segment, however much is retained. (To pass for current, a log must also show that the
//! entries which its member still needs are readable.) One frame follows for each flush. Bytes that were once
//! flushed are never written over while their segment is part of the log.

#![forbid(unsafe_code)]

mod bad_blocks;
mod disk;
mod frame;
mod log;
mod metadata;
mod receipt;
mod retention;
mod segment;
mod segment_set;
mod witness;

use std::io;

pub use bad_blocks::probe;
use bytes::Bytes;
pub use disk::{Directory, Disk, File};
pub use log::{Log, Opened, Repair, Write};
pub use metadata::{LogMetadata, TermAndVote};
pub use retention::Volume;
pub use segment_set::{Limits, SegmentSet};
pub use witness::{Continuity, Evidence};

/// Counts log entries from 1. An entry packs many commands, so this is not a position.
pub type Index = u64;

/// Counts elections.
pub type Term = u64;

/// One entry of the log. Its content comes in two parts so that a large body is never copied just
/// to put a few bytes in front of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    pub index: Index,
    pub term: Term,
    /// The body of a pinned entry stays in the [`LogMetadata`] until a later one is trimmed too.
    pub pinned: bool,
    pub head: Bytes,
    pub body: Bytes,
}

impl Entry {
    /// Roughly the memory this entry holds, bookkeeping included.
    pub fn weight_bytes(&self) -> usize {
        256 + self.head.len() + self.body.len()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("could not access the log: {0}")]
    Io(#[from] io::Error),
    #[error("log entry {0} has been trimmed")]
    Trimmed(Index),
    #[error("log segment \"{segment}\" is corrupt")]
    Corrupt { segment: String },
    #[error("log has format version {found}, but this program reads version {expected}")]
    Version { found: u32, expected: u32 },
    #[error("log belongs to group {found:032x}, not to group {expected:032x}")]
    OtherGroup { found: u128, expected: u128 },
}
