//! A frame: everything that one flush adds to a segment, all or nothing.
//!
//! ```text
//! header   salt u64, first index u64, entries u32, payload bytes u32, payload crc u32, crc u32
//! payload  term u64, vote u64, commit u64, then for each entry:
//!          term u64, pinned u8, head bytes u32, body bytes u32, head, body
//! ```
//!
//! The salt differs between segments, so frames left in a recycled file are not taken for new.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use crc32c::{crc32c, crc32c_append};

use crate::{Entry, File, Index, TermAndVote};

pub const HEADER_BYTES: usize = 32;

/// A body longer than this is written from where it lies instead of being copied first.
const COPIED_BODY_BYTES_MAX: usize = 1 << 20;

#[derive(Debug, Default)]
pub struct Frame {
    pub term_and_vote: TermAndVote,
    pub commit: Index,
    /// Consecutive. They replace whatever the log held from the first of them on.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy)]
pub struct Header {
    pub first: Index,
    pub entries: u32,
    pub payload_bytes: u32,
    payload_crc: u32,
}

impl Header {
    pub fn decode(bytes: &[u8], salt: u64) -> Option<Self> {
        let mut rest = bytes.get(..HEADER_BYTES)?;
        if rest.get_u64_le() != salt {
            return None;
        }
        let header = Self {
            first: rest.get_u64_le(),
            entries: rest.get_u32_le(),
            payload_bytes: rest.get_u32_le(),
            payload_crc: rest.get_u32_le(),
        };
        (rest.get_u32_le() == crc32c(&bytes[..HEADER_BYTES - 4])).then_some(header)
    }

    fn encode(self, salt: u64) -> Vec<u8> {
        let mut out = Vec::with_capacity(HEADER_BYTES);
        out.put_u64_le(salt);
        out.put_u64_le(self.first);
        out.put_u32_le(self.entries);
        out.put_u32_le(self.payload_bytes);
        out.put_u32_le(self.payload_crc);
        out.put_u32_le(crc32c(&out));
        out
    }

    pub fn frame_bytes(self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.payload_bytes)
    }
}

impl Frame {
    /// Returns the offset at which the frame ends.
    pub fn write(&self, file: &dyn File, offset: u64, salt: u64) -> io::Result<u64> {
        let copied = |entry: &Entry| entry.weight_bytes().min(COPIED_BODY_BYTES_MAX);
        let mut small = Vec::with_capacity(64 + self.entries.iter().map(copied).sum::<usize>());
        small.put_bytes(0, HEADER_BYTES);
        small.put_u64_le(self.term_and_vote.term);
        small.put_u64_le(self.term_and_vote.vote);
        small.put_u64_le(self.commit);
        // Each large body, with the place in `small` where it belongs.
        let mut large = Vec::new();
        for entry in &self.entries {
            small.put_u64_le(entry.term);
            small.put_u8(entry.pinned.into());
            small.put_u32_le(length(entry.head.len())?);
            small.put_u32_le(length(entry.body.len())?);
            small.put_slice(&entry.head);
            if entry.body.len() > COPIED_BODY_BYTES_MAX {
                large.push((small.len(), &entry.body[..]));
            } else {
                small.put_slice(&entry.body);
            }
        }

        let payload = interleave(&small, HEADER_BYTES, &large);
        let header = Header {
            first: self.entries.first().map_or(0, |entry| entry.index),
            entries: length(self.entries.len())?,
            payload_bytes: length(payload.iter().map(|part| part.len()).sum())?,
            payload_crc: payload.iter().fold(0, |crc, part| crc32c_append(crc, part)),
        };
        small[..HEADER_BYTES].copy_from_slice(&header.encode(salt));
        interleave(&small, 0, &large).into_iter().try_fold(offset, |offset, part| {
            file.write_at(part, offset)?;
            Ok(offset + part.len() as u64)
        })
    }

    pub fn decode(header: Header, mut payload: Bytes) -> Option<Self> {
        if crc32c(&payload) != header.payload_crc {
            return None;
        }
        let term_and_vote = TermAndVote {
            term: payload.try_get_u64_le().ok()?,
            vote: payload.try_get_u64_le().ok()?,
        };
        let commit = payload.try_get_u64_le().ok()?;
        let mut entries = Vec::new();
        for index in header.first..header.first.checked_add(header.entries.into())? {
            let term = payload.try_get_u64_le().ok()?;
            let pinned = payload.try_get_u8().ok()? != 0;
            let head_bytes = payload.try_get_u32_le().ok()? as usize;
            let body_bytes = payload.try_get_u32_le().ok()? as usize;
            if payload.len() < head_bytes + body_bytes {
                return None;
            }
            let (head, body) = (payload.split_to(head_bytes), payload.split_to(body_bytes));
            entries.push(Entry { index, term, pinned, head, body });
        }
        payload.is_empty().then_some(Self { term_and_vote, commit, entries })
    }
}

fn length(count: usize) -> io::Result<u32> {
    count.try_into().map_err(|_| io::Error::other("log frame exceeds 4 GB"))
}

fn interleave<'a>(small: &'a [u8], mut from: usize, large: &[(usize, &'a [u8])]) -> Vec<&'a [u8]> {
    let mut parts = Vec::with_capacity(2 * large.len() + 1);
    for &(at, body) in large {
        parts.extend([&small[from..at], body]);
        from = at;
    }
    parts.push(&small[from..]);
    parts
}
