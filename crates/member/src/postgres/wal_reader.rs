//! Reads the records of PostgreSQL's WAL from its files.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::Instant;

use super::records::{self, Record};
use super::wal::{
    Control, LONG_PAGE_HEADER_BYTES, PAGE_BYTES, PAGE_CONTINUES_RECORD, PAGE_HEADER_BYTES,
    PAGE_OVERWRITES_RECORD, read_page, segment_number, u32_at, u64_at,
};
use crate::storage::files;

/// Follows the WAL while PostgreSQL writes it.
pub struct Tail {
    next: u64,
    /// Where the last record began.
    last: Option<u64>,
}

impl Tail {
    /// `lsn` must be the start of a record that is flushed.
    pub fn at(lsn: u64) -> Self {
        Self { next: lsn, last: None }
    }

    /// All before this has been read.
    pub fn lsn(&self) -> u64 {
        self.next
    }

    /// Goes forward to the oldest record that the last checkpoint has left. It must be before that.
    pub fn skip(&mut self, database: &Path, control: &Control) -> io::Result<()> {
        let mut wal = Wal::open(database, control)?;
        wal.iter_mut().try_for_each(Wal::rewind_in_segment)?;
        *self = Self::at(wal.map(|it| it.at).filter(|&at| at > self.next).unwrap_or(control.redo));
        Ok(())
    }

    /// Visits each new record, with the LSN at which it begins. Returns whether no more can be read.
    pub fn read(
        &mut self,
        database: &Path,
        control: &Control,
        deadline: Instant,
        mut visit: impl FnMut(u64, &Record),
    ) -> io::Result<bool> {
        let Some(mut wal) = Wal::open(database, &Control { redo: self.next, ..*control })? else {
            return Ok(true);
        };
        loop {
            // A page that is read as it is written may end with whole records from its file's last use.
            if !matches!(wal.read_record()?, Reading::Whole)
                || self.last.is_some_and(|last| last != wal.record.previous())
            {
                return Ok(true);
            }
            visit(wal.began, &wal.record);
            let has_turned_page = self.next / PAGE_BYTES != wal.at / PAGE_BYTES;
            (self.next, self.last) = (wal.at, Some(wal.began));
            if has_turned_page && Instant::now() >= deadline {
                return Ok(false);
            }
        }
    }
}

/// Whether this database's WAL still has the record with which a base backup ended at `lsn`.
pub fn has_backup_end(database: &Path, lsn: u64) -> io::Result<bool> {
    let control = Control::read(database).ok_or_else(|| io::Error::other("pg_control is torn"))?;
    let Some(mut wal) = Wal::open(database, &Control { redo: lsn.saturating_sub(8), ..control })?
    else {
        return Ok(false);
    };
    wal.rewind_in_segment()?;
    loop {
        match wal.read_record()? {
            Reading::Whole if wal.at >= lsn => {
                return Ok(wal.at == lsn && wal.record.is_backup_end());
            }
            Reading::Whole | Reading::Overwritten => {}
            Reading::Unreadable => return Ok(false),
        }
    }
}

/// How the reading of a record ended.
pub enum Reading {
    Whole,
    /// An earlier recovery has written over the rest of it.
    Overwritten,
    Unreadable,
}

/// Reads the WAL as recovery would.
pub struct Wal {
    dir: PathBuf,
    pub timeline: u32,
    pub segment_bytes: u64,
    /// The next byte to read. It is in `page`, unless it is the first of another.
    pub at: u64,
    page: Vec<u8>,
    /// The last that was read, and where it began.
    pub record: Record,
    began: u64,
    /// Where the last whole one began.
    pub last_whole: u64,
    /// The open segment, which stands at this LSN.
    file: Option<(BufReader<File>, u64)>,
}

impl Wal {
    /// `None` if no segment is left.
    pub fn open(database: &Path, control: &Control) -> io::Result<Option<Self>> {
        let dir = database.join("pg_wal");
        let size_of_segment = |entry: fs::DirEntry| {
            let header = files::read_up_to(&File::open(entry.path()).ok()?, 0, 36).ok()?;
            let bytes = (header.len() == 36).then(|| u64::from(u32_at(&header, 32)))?;
            (entry.file_name().len() == 24 && bytes.is_power_of_two() && bytes >= 1 << 20)
                .then_some(bytes)
        };
        let mut entries = fs::read_dir(&dir).into_iter().flatten().flatten();
        let Some(segment_bytes) = entries.find_map(size_of_segment) else { return Ok(None) };
        let (timeline, at, page) = (control.timeline, control.redo, vec![0; PAGE_BYTES as usize]);
        let record = Record::default();
        let mut wal = Self {
            dir,
            timeline,
            segment_bytes,
            at,
            page,
            record,
            began: at,
            last_whole: at,
            file: None,
        };
        wal.load(at / PAGE_BYTES * PAGE_BYTES)?;
        Ok(Some(wal))
    }

    /// Reads the page that begins at `lsn`, and says whether it is that page.
    fn load(&mut self, lsn: u64) -> io::Result<bool> {
        let offset = lsn % self.segment_bytes;
        if offset == 0 || self.file.as_ref().is_none_or(|it| it.1 != lsn) {
            let name = format!("{:08X}{}", self.timeline, segment_number(lsn, self.segment_bytes));
            let mut file = match File::open(self.dir.join(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
                file => file?,
            };
            file.seek(SeekFrom::Start(offset))?;
            self.file = Some((BufReader::with_capacity(64 << 10, file), lsn));
        }
        let (file, next) = self.file.as_mut().expect("it was just opened");
        *next += PAGE_BYTES;
        Ok(read_page(file, &mut self.page)? && u64_at(&self.page, 8) == lsn)
    }

    /// Moves into the page that begins here, and returns its flags.
    fn enter_page(&mut self) -> io::Result<Option<u16>> {
        if !self.load(self.at)? {
            return Ok(None);
        }
        let is_first = self.at.is_multiple_of(self.segment_bytes);
        self.at += if is_first { LONG_PAGE_HEADER_BYTES } else { PAGE_HEADER_BYTES };
        Ok(Some(u16::from_ne_bytes([self.page[2], self.page[3]])))
    }

    /// Goes back to the first record that begins in this segment, or stays if it finds none.
    pub fn rewind_in_segment(&mut self) -> io::Result<()> {
        let from = self.at;
        for page in (from - from % self.segment_bytes..from).step_by(PAGE_BYTES as usize) {
            self.at = page;
            let Some(flags) = self.enter_page()? else { break };
            let rest = if flags & PAGE_CONTINUES_RECORD == 0 { 0 } else { u32_at(&self.page, 16) };
            self.at = (self.at + u64::from(rest)).next_multiple_of(8);
            if self.at < page + PAGE_BYTES {
                return Ok(());
            }
        }
        self.at = from;
        Ok(())
    }

    /// Returns where the last whole record ends.
    pub fn read_to_end(&mut self, mut visit: impl FnMut(&Record)) -> io::Result<u64> {
        let (mut end, mut last) = (self.at, None);
        loop {
            match self.read_record()? {
                Reading::Whole => {
                    // It is left from its file's last use, or from padding that was never attached.
                    if let Some(last) = last.filter(|&it| it != self.record.previous()) {
                        (self.at, self.last_whole) = (self.began, last);
                        return Ok(end);
                    }
                    visit(&self.record);
                    (end, last) = (self.at, Some(self.began));
                }
                Reading::Overwritten => {}
                Reading::Unreadable => return Ok(end),
            }
        }
    }

    pub fn read_record(&mut self) -> io::Result<Reading> {
        if self.at.is_multiple_of(PAGE_BYTES) && self.enter_page()?.is_none() {
            return Ok(Reading::Unreadable);
        }
        let mut left = u32_at(&self.page, (self.at % PAGE_BYTES) as usize) as usize;
        if left < records::HEADER_BYTES {
            return Ok(Reading::Unreadable);
        }
        self.record.clear();
        self.began = self.at;
        while left > 0 {
            if self.at.is_multiple_of(PAGE_BYTES) {
                match self.enter_page()? {
                    Some(flags) if flags & PAGE_OVERWRITES_RECORD != 0 => {
                        return Ok(Reading::Overwritten);
                    }
                    Some(flags)
                        if flags & PAGE_CONTINUES_RECORD != 0
                            && u32_at(&self.page, 16) as usize == left => {}
                    _ => return Ok(Reading::Unreadable),
                }
            }
            let rest = &self.page[(self.at % PAGE_BYTES) as usize..];
            let part = &rest[..left.min(rest.len())];
            self.record.extend(part);
            (self.at, left) = (self.at + part.len() as u64, left - part.len());
        }
        if !self.record.is_intact() {
            return Ok(Reading::Unreadable);
        }
        self.last_whole = self.began;
        let is_switch = self.record.is_switch();
        self.at = self.at.next_multiple_of(if is_switch { self.segment_bytes } else { 8 });
        Ok(Reading::Whole)
    }

    /// Whether a page of this WAL lies after the one where reading stopped, in this segment or the next.
    pub fn goes_on(&mut self) -> io::Result<bool> {
        let first = (self.at / PAGE_BYTES + 1) * PAGE_BYTES;
        let next_segment = first.next_multiple_of(self.segment_bytes);
        for lsn in (first..=next_segment).step_by(PAGE_BYTES as usize) {
            if self.load(lsn)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wal_ends_before_a_whole_record_that_follows_another_than_the_last() {
        const SEGMENT: u64 = 1 << 20;
        let record_of = |segment| segment * SEGMENT + LONG_PAGE_HEADER_BYTES;
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("pg_wal")).unwrap();
        for (segment, previous) in [(1, 0), (2, record_of(1)), (3, record_of(2) + 8)] {
            let mut page = vec![0; PAGE_BYTES as usize];
            page[8..16].copy_from_slice(&(segment * SEGMENT).to_ne_bytes());
            page[32..36].copy_from_slice(&(SEGMENT as u32).to_ne_bytes());
            page[40..64].copy_from_slice(&records::switch_after(previous));
            let name = format!("pg_wal/00000001{}", segment_number(segment * SEGMENT, SEGMENT));
            fs::write(dir.path().join(name), page).unwrap();
        }
        let redo = record_of(1);
        let control = Control {
            redo,
            mtime: 0,
            has_crashed: true,
            checkpoint: redo,
            timeline: 1,
            next_xid: 3,
        };
        let mut wal = Wal::open(dir.path(), &control).unwrap().unwrap();
        assert_eq!(wal.read_to_end(|_| {}).unwrap(), 3 * SEGMENT);
        assert_eq!(wal.last_whole, record_of(2));
    }
}
