//! Measures the room on the log's volume, so that the log stops short of its end.
//!
//! A log that met the end would close, and its member could then neither vote nor fetch a database.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use interlock_consensus::Room;
use interlock_logstore::{Directory, SegmentSet};
use parking_lot::Mutex;

/// What entries leave free: for the append that crosses the line, for votes, and for a new start.
const RESERVE_BYTES: u64 = 8 << 20;

/// A log is to blame for a full volume if it takes one part in this many, within these bounds. Then it
/// is longer than checkpoints leave it, or else the volume is so small that a transfer costs little.
const BLAME_PARTS: u64 = 16;
const BLAME_BYTES_MIN: u64 = 32 << 20;
const BLAME_BYTES_MAX: u64 = 512 << 20;

pub struct Gauge {
    /// So that no measurement replaces a later one. The core's thread never takes it.
    measuring: Mutex<()>,
    bytes: AtomicU64,
    is_log_to_blame: AtomicBool,
}

impl Gauge {
    pub fn new() -> Self {
        Self { measuring: Mutex::default(), bytes: u64::MAX.into(), is_log_to_blame: false.into() }
    }

    pub fn measure(&self, directory: &Directory, segment_set: &SegmentSet) {
        let _measuring = self.measuring.lock();
        let Some(volume) = directory.volume() else { return };
        let blame_bytes = (volume.size_bytes / BLAME_PARTS).clamp(BLAME_BYTES_MIN, BLAME_BYTES_MAX);
        self.is_log_to_blame.store(segment_set.size_bytes() >= blame_bytes, Relaxed);
        self.bytes.store(volume.free_bytes.saturating_sub(RESERVE_BYTES), Relaxed);
    }

    pub fn room(&self) -> Room {
        Room {
            bytes: self.bytes.load(Relaxed),
            is_log_to_blame: self.is_log_to_blame.load(Relaxed),
        }
    }
}
