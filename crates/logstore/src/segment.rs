//! One file of the log: its name, its preamble, and walking its frames.
//!
//! ```text
//! preamble  magic, version u32, payload bytes u32, crc u32, then salt u64, the group and the outline
//! frames    up to the first bytes that are not a frame of this segment
//! ```

use std::fmt;

use bytes::{Buf, BufMut, Bytes};
use crc32c::{crc32c, crc32c_append};
use interlock_writeset::codec;

use crate::frame::{Frame, HEADER_BYTES, Header};
use crate::{Disk, File, Index, LogError, LogMetadata};

const MAGIC: &[u8; 8] = b"ILOCKLOG";
const VERSION: u32 = 2;
const PREAMBLE_FIXED_BYTES: usize = 20;

/// How much is read at once. Frames can be tiny, and a system call for each would be slow.
const WINDOW_BYTES: u64 = 256 << 10;

/// Segments are ordered by `serial`. One holds the entries after `after`, up to where a later
/// segment takes over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub serial: u64,
    pub after: Index,
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let (serial, after) = text.strip_suffix(".log")?.split_once('-')?;
        let name = Self { serial: serial.parse().ok()?, after: after.parse().ok()? };
        (name.to_string() == text).then_some(name)
    }

    /// A recycled file still holds rows that clients chose. They cannot know `secret`, so none of
    /// those passes for a frame.
    pub fn salt(self, secret: u64) -> u64 {
        // Spread out, so that it is neither zeros nor likely to occur in an entry.
        (secret ^ self.serial ^ self.after.rotate_left(32)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    pub fn corrupt(self) -> LogError {
        LogError::Corrupt { segment: self.to_string() }
    }

    /// Takes the file out of the log but keeps it, for whoever wants to know what went wrong.
    pub fn set_aside(self, disk: &dyn Disk) -> Result<(), LogError> {
        disk.rename(&self.to_string(), &format!("{self}.damaged"))?;
        Ok(disk.sync()?)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:010}-{:016}.log", self.serial, self.after)
    }
}

pub fn preamble(salt: u64, group: u128, outline: &LogMetadata) -> Vec<u8> {
    let payload = codec::encode(&(salt.to_le_bytes(), group, outline));
    let mut out = MAGIC.to_vec();
    out.put_u32_le(VERSION);
    out.put_u32_le(payload.len() as u32);
    out.put_u32_le(crc32c_append(crc32c(&out), &payload));
    out.put_slice(&payload);
    out
}

pub struct SegmentReader {
    name: Name,
    salt: u64,
    file: Box<dyn File>,
    size_bytes: u64,
    window: Bytes,
    window_offset: u64,
}

impl SegmentReader {
    pub fn new(name: Name, file: Box<dyn File>) -> Result<Self, LogError> {
        let size_bytes = file.size_bytes()?;
        let mut salt = [0; 8];
        if size_bytes >= (PREAMBLE_FIXED_BYTES + salt.len()) as u64 {
            file.read_at(&mut salt, PREAMBLE_FIXED_BYTES as u64)?;
        }
        let salt = u64::from_le_bytes(salt);
        Ok(Self { name, salt, file, size_bytes, window: Bytes::new(), window_offset: 0 })
    }

    /// `None` if the file ends first.
    fn bytes(&mut self, offset: u64, count: u64) -> Result<Option<Bytes>, LogError> {
        if offset + count > self.size_bytes {
            return Ok(None);
        }
        let window_end = self.window_offset + self.window.len() as u64;
        if offset < self.window_offset || offset + count > window_end {
            let mut buffer =
                vec![0; count.max(WINDOW_BYTES).min(self.size_bytes - offset) as usize];
            self.file.read_at(&mut buffer, offset)?;
            (self.window, self.window_offset) = (buffer.into(), offset);
        }
        let start = (offset - self.window_offset) as usize;
        Ok(Some(self.window.slice(start..start + count as usize)))
    }

    /// The group, the log before this segment, and the offset of the first frame.
    pub fn preamble(&mut self) -> Result<(u128, LogMetadata, u64), LogError> {
        let name = self.name;
        let fixed = self.bytes(0, PREAMBLE_FIXED_BYTES as u64)?.ok_or_else(|| name.corrupt())?;
        let mut rest = fixed.strip_prefix(MAGIC).ok_or_else(|| name.corrupt())?;
        let (version, payload_bytes, crc) =
            (rest.get_u32_le(), rest.get_u32_le(), rest.get_u32_le());
        let payload = self
            .bytes(PREAMBLE_FIXED_BYTES as u64, payload_bytes.into())?
            .filter(|payload| crc32c_append(crc32c(&fixed[..fixed.len() - 4]), payload) == crc)
            .ok_or_else(|| name.corrupt())?;
        if version != VERSION {
            return Err(LogError::Version { found: version, expected: VERSION });
        }
        match codec::decode::<([u8; 8], u128, LogMetadata)>(&payload) {
            Ok((_, group, outline)) if outline.last() == name.after => {
                Ok((group, outline, (fixed.len() + payload.len()) as u64))
            }
            _ => Err(name.corrupt()),
        }
    }

    pub fn header(&mut self, offset: u64) -> Result<Option<Header>, LogError> {
        let bytes = self.bytes(offset, HEADER_BYTES as u64)?;
        Ok(bytes.and_then(|bytes| Header::decode(&bytes, self.salt)))
    }

    /// The intact frame at `offset`, and where it ends.
    pub fn frame(&mut self, offset: u64) -> Result<Option<(Frame, u64)>, LogError> {
        let Some(header) = self.header(offset)? else { return Ok(None) };
        let payload = self.bytes(offset + HEADER_BYTES as u64, header.payload_bytes.into())?;
        let frame = payload.and_then(|payload| Frame::decode(header, payload));
        Ok(frame.map(|frame| (frame, offset + header.frame_bytes())))
    }

    /// Whether any frame begins after `offset`. A frame is begun only once the one before it is
    /// flushed, so this tells damage to flushed data from a write that a crash cut short.
    pub fn any_frame_after(&mut self, mut offset: u64) -> Result<bool, LogError> {
        offset += 1;
        let salt = self.salt;
        while offset + HEADER_BYTES as u64 <= self.size_bytes {
            let count = WINDOW_BYTES.min(self.size_bytes - offset);
            let bytes = self.bytes(offset, count)?.unwrap_or_default();
            let is_header = |at: &[u8]| at[0] == salt as u8 && Header::decode(at, salt).is_some();
            if bytes.windows(HEADER_BYTES).any(is_header) {
                return Ok(true);
            }
            offset += count - HEADER_BYTES as u64 + 1;
        }
        Ok(false)
    }
}

/// The first index and the offset of each frame whose entries still count, in order.
#[derive(Default)]
pub struct FrameMap(Vec<(Index, u64)>);

impl FrameMap {
    pub fn scan(reader: &mut SegmentReader) -> Result<Self, LogError> {
        let (_, _, mut offset) = reader.preamble()?;
        let mut map = Self::default();
        let mut last = None;
        while let Some(header) = reader.header(offset)? {
            if let Some((header, offset)) = last.replace((header, offset)) {
                map.note(header, offset);
            }
            offset += header.frame_bytes();
        }
        // The last frame may be one that a crash tore. It must not hide what it meant to replace.
        if let Some((header, offset)) = last
            && reader.frame(offset)?.is_some()
        {
            map.note(header, offset);
        }
        Ok(map)
    }

    fn note(&mut self, header: Header, offset: u64) {
        if header.entries > 0 {
            self.push(header.first, offset);
        }
    }

    pub fn push(&mut self, first: Index, offset: u64) {
        self.0.truncate(self.0.partition_point(|&(other, _)| other < first));
        self.0.push((first, offset));
    }

    /// The offset of the frame that holds `index`, and the last index for which that frame counts.
    pub fn find(&self, index: Index) -> Option<(u64, Index)> {
        let next = self.0.partition_point(|&(first, _)| first <= index);
        let until = self.0.get(next).map_or(Index::MAX, |&(first, _)| first - 1);
        Some((self.0[next.checked_sub(1)?].1, until))
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        let outline = interlock_golden::sample();
        interlock_golden::values("log-segment", [("a preamble", preamble(1, 2, &outline))]);
        interlock_golden::stored::<LogMetadata>("log-outline");
    }
}
