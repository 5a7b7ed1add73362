//! The bytes from the client, which can be read again, and those for it, which can be taken back.

use interlock_wire::Frame;

/// What an idle client's buffer may keep allocated.
const IDLE_CAPACITY_BYTES_MAX: usize = 4 << 10;

/// What a busy client's may, beyond its needs.
const BUSY_CAPACITY_BYTES_MAX: usize = 512 << 10;

/// A position in all that the client has sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    /// The offset at which a message starts.
    pub at: u64,
    /// If it is a Query, how many bytes of its text are done with.
    pub skip: usize,
}

impl Cursor {
    /// The start of the message at offset `at`.
    pub fn start_of(at: u64) -> Self {
        Self { at, skip: 0 }
    }
}

/// What the client has sent, from the oldest message that may have to be sent again.
#[derive(Default)]
pub struct ReplayBuffer {
    bytes: Vec<u8>,
    /// The offset of `bytes[0]`.
    start: u64,
}

impl ReplayBuffer {
    pub fn append(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// The offset just past the last byte that has arrived.
    pub fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    /// All that has arrived from offset `at` on.
    pub fn from(&self, at: u64) -> &[u8] {
        &self.bytes[(at - self.start) as usize..]
    }

    /// Whether the message at `at` is within the limit so far, and needs more bytes.
    pub fn is_incomplete(&self, at: u64, limit: usize) -> bool {
        matches!(Frame::first(self.from(at), limit), Ok(None))
    }

    /// Takes out `length` bytes at `at`, so that what follows moves up.
    pub fn remove(&mut self, at: u64, length: usize) {
        let at = (at - self.start) as usize;
        self.bytes.drain(at..at + length);
    }

    /// Says that nothing before `at` will be read again.
    pub fn release(&mut self, at: u64) {
        let done = (at - self.start) as usize;
        // Waiting until half is done keeps the copying linear.
        if done > 0 && done >= self.bytes.len() / 2 {
            self.bytes.drain(..done);
            self.start = at;
            // A client could otherwise keep the room of a long message by never falling idle.
            self.bytes.shrink_to(BUSY_CAPACITY_BYTES_MAX.max(2 * self.bytes.len()));
        }
    }

    /// Frees the buffer if it is empty and large.
    pub fn shrink(&mut self) {
        shrink(&mut self.bytes);
    }
}

/// Bytes for a socket. They are held back, and can be retracted, until they are *shown*.
#[derive(Default)]
pub struct Outbox {
    pub bytes: Vec<u8>,
    written: usize,
    shown: usize,
}

impl Outbox {
    /// Lets all that is held be written.
    pub fn show(&mut self) {
        self.shown = self.bytes.len();
    }

    /// How many bytes have not been shown yet.
    pub fn held_bytes(&self) -> usize {
        self.bytes.len() - self.shown
    }

    /// Takes back all but the first `keep` bytes that are held.
    pub fn retract(&mut self, keep: usize) {
        self.bytes.truncate(self.shown + keep);
    }

    /// The bytes that have been shown and not yet written.
    pub fn writable(&self) -> &[u8] {
        &self.bytes[self.written..self.shown]
    }

    /// Records that the first `count` writable bytes have been written.
    pub fn wrote(&mut self, count: usize) {
        self.written += count;
        if self.written >= self.bytes.len() / 2 {
            self.bytes.drain(..self.written);
            self.shown -= self.written;
            self.written = 0;
        }
    }

    /// Frees the buffer if it is empty and large.
    pub fn shrink(&mut self) {
        shrink(&mut self.bytes);
    }
}

/// Frees the buffer if it is empty and larger than an idle client may keep.
pub fn shrink(bytes: &mut Vec<u8>) {
    if bytes.is_empty() && bytes.capacity() > IDLE_CAPACITY_BYTES_MAX {
        *bytes = Vec::new();
    }
}
