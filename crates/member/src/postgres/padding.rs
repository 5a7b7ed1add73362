//! Adds empty segments to the end of the WAL, so that recovery ends further on. Each is a sparse file
//! with one record, as `pg_switch_wal()` would leave it.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use super::records;
use super::wal::{
    self, End, LONG_PAGE_HEADER_BYTES, PAGE_BYTES, PAGE_CONTINUES_RECORD, PAGE_HEADER_BYTES,
};

const PAGE_HAS_LONG_HEADER: u16 = 2;

/// Bytes, and the LSN at which they belong. They lie within one page.
type Piece = (u64, Vec<u8>);

pub struct Padding<'a> {
    dir: File,
    end: &'a End,
    /// The start of a segment, which has the version and the system's identifier.
    header: [u8; LONG_PAGE_HEADER_BYTES as usize],
}

impl<'a> Padding<'a> {
    pub fn open(database: &Path, end: &'a End) -> io::Result<Self> {
        let dir = File::open(database.join("pg_wal"))?;
        // It may be a link of PostgreSQL's user, and this process may be root's.
        if dir.metadata()?.uid() != fs::metadata(database)?.uid() {
            return Err(io::Error::other("pg_wal belongs to another user"));
        }
        let mut padding = Self { dir, end, header: [0; _] };
        padding.segment(end.last_record)?.read_exact_at(&mut padding.header, 0)?;
        Ok(padding)
    }

    /// Writes all but the first record, which leaves the WAL's end where it is. Returns where the
    /// padding ends, which is `bytes` or a little more after that. Flushing is left to the caller.
    pub fn prepare(&self, bytes: u64) -> io::Result<u64> {
        let (_, mut previous, mut at) = self.switch(self.end.lsn, self.end.last_record);
        while at < self.end.lsn + bytes {
            let pieces;
            (pieces, previous, at) = self.switch(at, previous);
            pieces.iter().try_for_each(|piece| self.write(piece).map(drop))?;
        }
        Ok(at)
    }

    /// Writes and flushes the first record, which joins the rest to the WAL.
    pub fn attach(&self) -> io::Result<()> {
        let (pieces, ..) = self.switch(self.end.lsn, self.end.last_record);
        pieces.iter().try_for_each(|piece| self.write(piece)?.sync_all())?;
        self.dir.sync_all()
    }

    /// A switch at `at`, with the headers of the pages that it enters; where it begins; and where the
    /// next segment does.
    fn switch(&self, mut at: u64, previous: u64) -> (Vec<Piece>, u64, u64) {
        let record = records::switch_after(previous);
        let (mut rest, mut pieces, mut began) = (&record[..], Vec::new(), at);
        while !rest.is_empty() {
            let is_first = pieces.is_empty();
            let mut bytes = self.page_header(at, if is_first { 0 } else { rest.len() as u32 });
            began += if is_first { bytes.len() as u64 } else { 0 };
            let room = (PAGE_BYTES - at % PAGE_BYTES) as usize;
            let part;
            (part, rest) = rest.split_at(rest.len().min(room));
            bytes.extend(part);
            let next = at + bytes.len() as u64;
            pieces.push((std::mem::replace(&mut at, next), bytes));
        }
        (pieces, began, at.next_multiple_of(self.end.segment_bytes))
    }

    /// Nothing, unless a page begins at `at`. That starts with the last `carried` bytes of a record.
    fn page_header(&self, at: u64, carried: u32) -> Vec<u8> {
        let (bytes, flags) = match at {
            _ if at.is_multiple_of(self.end.segment_bytes) => {
                (LONG_PAGE_HEADER_BYTES, PAGE_HAS_LONG_HEADER)
            }
            _ if at.is_multiple_of(PAGE_BYTES) => (PAGE_HEADER_BYTES, 0),
            _ => return Vec::new(),
        };
        let flags = flags | if carried > 0 { PAGE_CONTINUES_RECORD } else { 0 };
        let mut header = self.header[..bytes as usize].to_vec();
        header[2..4].copy_from_slice(&flags.to_ne_bytes());
        header[4..8].copy_from_slice(&self.end.timeline.to_ne_bytes());
        header[8..16].copy_from_slice(&at.to_ne_bytes());
        header[16..20].copy_from_slice(&carried.to_ne_bytes());
        header
    }

    fn write(&self, (at, bytes): &Piece) -> io::Result<File> {
        let (file, dir) = (self.segment(*at)?, self.dir.metadata()?);
        if file.metadata()?.len() == 0 {
            fchown(&file, Some(dir.uid()), Some(dir.gid()))?;
        }
        file.set_len(self.end.segment_bytes)?;
        file.write_all_at(bytes, at % self.end.segment_bytes)?;
        Ok(file)
    }

    fn segment(&self, lsn: u64) -> io::Result<File> {
        let number = wal::segment_number(lsn, self.end.segment_bytes);
        let path =
            format!("/proc/self/fd/{}/{:08X}{number}", self.dir.as_raw_fd(), self.end.timeline);
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        options.custom_flags(libc::O_NOFOLLOW).open(path)
    }
}
