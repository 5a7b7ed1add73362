//! Checks that finished segments of WAL hold one unbroken chain of records. It does no I/O.

use super::records::{HEADER_BYTES, Record};
use super::wal::{
    LONG_PAGE_HEADER_BYTES, PAGE_BYTES, PAGE_CONTINUES_RECORD, PAGE_HEADER_BYTES,
    PAGE_OVERWRITES_RECORD, u32_at, u64_at,
};

/// What the segments so far demand of the next. A new one demands nothing.
#[derive(Clone, Default)]
pub struct WalChain {
    has_begun: bool,
    /// Where the last whole record began.
    last: Option<u64>,
    /// How much is still to come of a record that is under way.
    left: usize,
    /// That record and its LSN, unless it began before the first segment.
    open: Option<(u64, Record)>,
}

impl WalChain {
    /// Takes in the segment that begins at `start`. Fails with the LSN of the page at which recovery
    /// would stop.
    pub fn follow(&mut self, start: u64, segment: &[u8]) -> Result<(), u64> {
        let lsns = (start..).step_by(PAGE_BYTES as usize);
        for (lsn, page) in lsns.zip(segment.chunks(PAGE_BYTES as usize)) {
            let header = if lsn == start { LONG_PAGE_HEADER_BYTES } else { PAGE_HEADER_BYTES };
            self.enter_page(lsn, page).ok_or(lsn)?;
            if self.read_page(lsn, page, header as usize).ok_or(lsn)? {
                break;
            }
        }
        Ok(())
    }

    /// Whether the last segment has ended within a record, whose checksum needs the next one too.
    pub fn is_within_record(&self) -> bool {
        self.left > 0
    }

    fn enter_page(&mut self, lsn: u64, page: &[u8]) -> Option<()> {
        if page.len() as u64 != PAGE_BYTES || u64_at(page, 8) != lsn {
            return None;
        }
        let flags = u16::from_ne_bytes([page[2], page[3]]);
        let rest = if flags & PAGE_CONTINUES_RECORD == 0 { 0 } else { u32_at(page, 16) as usize };
        if !std::mem::replace(&mut self.has_begun, true) || flags & PAGE_OVERWRITES_RECORD != 0 {
            (self.left, self.open) = (rest, None);
        }
        (rest == self.left).then_some(())
    }

    /// Reads from the offset `at`, and says whether a switch has ended the segment.
    fn read_page(&mut self, lsn: u64, page: &[u8], mut at: usize) -> Option<bool> {
        while at < page.len() {
            if self.left == 0 {
                self.left = Some(u32_at(page, at) as usize).filter(|&it| it >= HEADER_BYTES)?;
                self.open = Some((lsn + at as u64, Record::default()));
            }
            let part = &page[at..page.len().min(at + self.left)];
            self.open.iter_mut().for_each(|(_, record)| record.extend(part));
            (at, self.left) = ((at + part.len()).next_multiple_of(8), self.left - part.len());
            if self.left > 0 {
                break;
            }
            match self.open.take() {
                Some((began, record)) => {
                    let last = self.last.replace(began);
                    if !record.is_intact() || last.is_some_and(|it| it != record.previous()) {
                        return None;
                    }
                    if record.is_switch() {
                        return Some(true);
                    }
                }
                // The end of a switch that began before the first segment.
                None if part.len() < HEADER_BYTES && page[at..].iter().all(|&it| it == 0) => {
                    return Some(true);
                }
                None => {}
            }
        }
        Some(false)
    }
}

#[cfg(test)]
mod tests {
    use super::super::records::switch_after;
    use super::*;

    const SEGMENT: usize = 4 * PAGE_BYTES as usize;

    /// WAL from LSN 0, with records of these lengths and then a switch. Returns where that ends too.
    fn wal(lengths: &[usize]) -> (Vec<u8>, usize) {
        let (mut wal, mut previous) = (Vec::new(), 0_u64);
        for length in lengths.iter().copied().map(Some).chain([None]) {
            let mut record = switch_after(previous).to_vec();
            if let Some(length) = length {
                record.resize(length, 7);
                record[..4].copy_from_slice(&(length as u32).to_ne_bytes());
                record[16] = 0x20;
                let checksum = crc32c::crc32c_append(crc32c::crc32c(&record[24..]), &record[..20]);
                record[20..24].copy_from_slice(&checksum.to_ne_bytes());
            }
            wal.resize(wal.len().next_multiple_of(8), 0);
            for (at, &byte) in record.iter().enumerate() {
                if wal.len().is_multiple_of(PAGE_BYTES as usize) {
                    let mut header = vec![0; if wal.len() % SEGMENT == 0 { 40 } else { 24 }];
                    header[2..4].copy_from_slice(&u16::from(at > 0).to_ne_bytes());
                    header[8..16].copy_from_slice(&(wal.len() as u64).to_ne_bytes());
                    header[16..20].copy_from_slice(&((record.len() - at) as u32).to_ne_bytes());
                    wal.extend(header);
                }
                if at == 0 {
                    previous = wal.len() as u64;
                }
                wal.push(byte);
            }
        }
        let end = wal.len();
        wal.resize(end.next_multiple_of(SEGMENT), 0);
        (wal, end)
    }

    fn follow(wal: &[u8], first: usize) -> Result<(), u64> {
        let mut chain = WalChain::default();
        let mut segments = wal.chunks(SEGMENT).enumerate().skip(first);
        segments.try_for_each(|(number, it)| chain.follow((number * SEGMENT) as u64, it))
    }

    #[test]
    fn every_lost_block_is_noticed_also_within_a_record_that_spans_segments() {
        let (whole, end) = wal(&[100, 9000, 31, 20_000, 50_000, 64, 3000]);
        assert_eq!([0, 1, 2].map(|first| follow(&whole, first)), [Ok(()); 3]);
        for block in (0..end).step_by(512) {
            let mut holed = whole.clone();
            holed[block..block + 512].fill(0);
            assert!(follow(&holed, 0).is_err(), "{block}");
        }
    }

    #[test]
    fn a_switch_may_lie_across_two_segments() {
        for length in SEGMENT - 160..SEGMENT - 100 {
            let (whole, _) = wal(&[length]);
            assert_eq!([follow(&whole, 0), follow(&whole, 1)], [Ok(()); 2], "{length}");
        }
    }
}
