//! Tells a log that has lost its end from one that never got further.
//!
//! A file that is cut short, a missing last segment and a damaged last frame all look like a write
//! that a crash interrupted. The *receipt* is a file outside the log that says where the last flush
//! ended. It is written after that flush, so a sound log is never shorter.

use std::io;

use bytes::Buf;
use crc32c::crc32c;

use crate::File;

/// A place in the log's files. Unlike an index, it never goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FileOffset {
    pub serial: u64,
    pub offset: u64,
}

pub(crate) struct Receipt {
    pub file: Box<dyn File>,
}

impl Receipt {
    /// The start of any log, if nothing can be read.
    pub fn read(&self) -> FileOffset {
        let mut bytes = [0; 20];
        let is_read = self.file.read_at(&mut bytes, 0).is_ok();
        let mut rest = &bytes[..];
        let place = FileOffset { serial: rest.get_u64_le(), offset: rest.get_u64_le() };
        if is_read && rest.get_u32_le() == crc32c(&bytes[..16]) {
            place
        } else {
            FileOffset::default()
        }
    }

    /// Unless it is `flushed`, a power cut may leave an earlier receipt, which is still true.
    pub fn write(&self, place: FileOffset, flushed: bool) -> io::Result<()> {
        let mut bytes = [place.serial.to_le_bytes(), place.offset.to_le_bytes()].concat();
        bytes.extend(crc32c(&bytes).to_le_bytes());
        self.file.write_at(&bytes, 0)?;
        if flushed { self.file.sync() } else { Ok(()) }
    }
}
