//! Bounds the memory that all clients together can make the gateway hold.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What a client may hold without being counted. A full pipeline takes less, so ordinary clients
/// touch nothing shared and cannot be crowded out.
const FREE_BYTES: usize = 1 << 20;

/// One client's part of a total, until this is dropped.
pub struct Share<'a> {
    total: &'a AtomicUsize,
    bytes: usize,
}

impl<'a> Share<'a> {
    pub fn of(total: &'a AtomicUsize) -> Self {
        Self { total, bytes: 0 }
    }

    /// Returns false if the share has grown, and the total is now past `limit`. A client that
    /// is alone may have more, so that a small member can still pass one long message.
    pub fn resize(&mut self, held_bytes: usize, limit: usize) -> bool {
        let bytes = held_bytes.saturating_sub(FREE_BYTES);
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes < before {
            self.total.fetch_sub(before - bytes, Relaxed);
        }
        bytes <= before || {
            let others = self.total.fetch_add(bytes - before, Relaxed) - before;
            others == 0 || others + bytes <= limit
        }
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.resize(0, 0);
    }
}
