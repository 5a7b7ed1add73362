//! The bytes from the client, which can be read again, and those for it, which can be taken back.

use std::ops::Range;

use interlock_wire::Frame;
use interlock_wire::backend::{COPY_DATA, COPY_DONE, DATA_ROW};

/// What an idle client's buffer may keep allocated.
const IDLE_CAPACITY_BYTES_MAX: usize = 4 << 10;

/// What a busy client's may, beyond its needs.
const BUSY_CAPACITY_BYTES_MAX: usize = 512 << 10;

/// A place in all that the client has sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    /// Where a message starts.
    pub at: u64,
    /// If it is a Query, how many bytes of its text are done with.
    pub skip: usize,
}

impl Cursor {
    pub fn start_of(at: u64) -> Self {
        Self { at, skip: 0 }
    }
}

/// What the client has sent, from the oldest message that may have to be sent again.
#[derive(Default)]
pub struct ReplayBuffer {
    bytes: Vec<u8>,
    /// The place of `bytes[0]`.
    start: u64,
}

impl ReplayBuffer {
    pub fn append(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn prefetch(&self) {
        crate::prefetch::end_of(&self.bytes);
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    pub fn from(&self, at: u64) -> &[u8] {
        &self.bytes[(at - self.start) as usize..]
    }

    /// Whether the message at `at` is within the limit so far, and needs more bytes.
    pub fn is_incomplete(&self, at: u64, limit: usize) -> bool {
        matches!(Frame::first(self.from(at), limit), Ok(None))
    }

    /// Takes out `length` bytes at `at`, so that what follows moves up.
    pub fn cut(&mut self, at: u64, length: usize) {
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

    pub fn shrink(&mut self) {
        shrink(&mut self.bytes);
    }
}

/// Bytes for a socket. Only those that have been shown may be written.
#[derive(Default)]
pub struct Outbox {
    pub bytes: Vec<u8>,
    written: usize,
    shown: usize,
    /// A message that is not shown, nor anything after it, until it is released or withdrawn.
    withheld: Option<Range<usize>>,
    /// Where the rows begin that are kept back likewise, ahead of that message.
    rows_at: Option<usize>,
}

impl Outbox {
    pub fn show(&mut self) {
        let withheld_at = self.withheld.as_ref().map(|it| it.start);
        self.shown = self.rows_at.into_iter().chain(withheld_at).fold(self.bytes.len(), usize::min);
    }

    /// Withholds the last `length` bytes, which have not been shown.
    pub fn withhold(&mut self, length: usize) {
        self.withheld = Some(self.bytes.len() - length..self.bytes.len());
    }

    /// Adds the last `length` bytes to what is withheld, if they follow it.
    pub fn withhold_too(&mut self, length: usize) {
        let end = self.bytes.len();
        self.withheld.iter_mut().filter(|it| it.end + length == end).for_each(|it| it.end = end);
    }

    /// Withholds the rows that are added from now on.
    pub fn withhold_rows(&mut self) {
        self.rows_at.get_or_insert(self.bytes.len());
    }

    /// Rows stay withheld for as long as their tag is.
    pub fn release_rows(&mut self) {
        self.rows_at.take_if(|_| self.withheld.is_none());
    }

    pub fn release(&mut self) {
        (self.withheld, self.rows_at) = (None, None);
    }

    pub fn withdraw(&mut self) {
        if let Some(withheld) = self.withheld.take() {
            self.bytes.drain(withheld);
        }
        if let Some(at) = self.rows_at.take() {
            let held = self.bytes.split_off(at);
            let mut rest = &held[..];
            while let Ok(Some(frame)) = Frame::first(rest, usize::MAX) {
                rest = &rest[frame.bytes().len()..];
                self.bytes.extend(if is_of_rows(frame.tag()) { &[] } else { frame.bytes() });
            }
        }
    }

    /// Lets what came after the withheld message go ahead of it, and of its rows unless those are over `rows_bytes_max`.
    pub fn overtake(&mut self, rows_bytes_max: usize) {
        let end = self.withheld.as_ref().map_or(self.bytes.len(), |it| it.end);
        self.rows_at.take_if(|at| end - *at > rows_bytes_max);
        if let Some(withheld) = self.withheld.take() {
            let (start, ahead) = (self.rows_at.unwrap_or(withheld.start), self.bytes.len() - end);
            self.bytes[start..].rotate_right(ahead);
            self.rows_at.iter_mut().for_each(|at| *at += ahead);
            self.withhold(withheld.len());
        }
    }

    /// Shows a message ahead of all that is held.
    pub fn interject(&mut self, message: &[u8]) {
        self.bytes.splice(self.shown..self.shown, message.iter().copied());
        self.shown += message.len();
        self.rows_at.iter_mut().for_each(|at| *at += message.len());
        if let Some(withheld) = &mut self.withheld {
            *withheld = withheld.start + message.len()..withheld.end + message.len();
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.len() - self.shown
    }

    /// Takes back all but the first `keep` bytes that are held.
    pub fn retract(&mut self, keep: usize) {
        self.bytes.truncate(self.shown + keep);
        self.release();
    }

    pub fn writable(&self) -> &[u8] {
        &self.bytes[self.written..self.shown]
    }

    pub fn wrote(&mut self, count: usize) {
        self.written += count;
        if self.written >= self.bytes.len() / 2 {
            self.bytes.drain(..self.written);
            self.shown -= self.written;
            self.rows_at.iter_mut().for_each(|at| *at -= self.written);
            if let Some(withheld) = &mut self.withheld {
                *withheld = withheld.start - self.written..withheld.end - self.written;
            }
            self.written = 0;
        }
    }

    pub fn shrink(&mut self) {
        shrink(&mut self.bytes);
    }
}

/// Whether a message with this tag carries a result's rows, or says that they are all there.
pub fn is_of_rows(tag: u8) -> bool {
    matches!(tag, DATA_ROW | COPY_DATA | COPY_DONE)
}

pub fn shrink(bytes: &mut Vec<u8>) {
    if bytes.is_empty() && bytes.capacity() > IDLE_CAPACITY_BYTES_MAX {
        *bytes = Vec::new();
    }
}
