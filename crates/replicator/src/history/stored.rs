//! A segment of history, in memory or on disk, in which a claim is found without reading the others.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use interlock_certifier::Segment;
use interlock_writeset::{Claim, Position};

#[derive(Clone)]
pub enum Stored {
    Memory(Segment),
    Disk(Arc<SegmentFile>),
}

/// A claim and a position for each record, in the order of the claims. Dropping it removes the file.
pub struct SegmentFile {
    last: Position,
    path: PathBuf,
    records: usize,
    /// The first claim of each page, which makes 8 MB for 4 GB of files.
    starts: Vec<Claim>,
}

type Record = [[u8; 8]; 2];

const PAGE_RECORDS: usize = 256;

fn decode(record: &Record) -> (Claim, Position) {
    (Claim::from_bytes(record[0]), Position(u64::from_le_bytes(record[1])))
}

impl Stored {
    pub fn last(&self) -> Position {
        match self {
            Self::Memory(segment) => segment.last,
            Self::Disk(file) => file.last,
        }
    }

    pub fn disk_bytes(&self) -> u64 {
        if let Self::Disk(file) = self { (file.records * size_of::<Record>()) as u64 } else { 0 }
    }

    /// Shows `look` each claim and where it was committed, until it finds something. If some are
    /// `wanted`, in ascending order, it may leave out the others.
    pub fn search<T>(
        &self,
        wanted: Option<&[Claim]>,
        mut look: impl FnMut(Claim, Position) -> Option<T>,
    ) -> io::Result<Option<T>> {
        match (self, wanted) {
            (Self::Memory(it), Some(wanted)) if wanted.len() < it.claim_count() => {
                Ok(wanted.iter().find_map(|&claim| look(claim, it.find(claim)?)))
            }
            (Self::Memory(it), _) => Ok(it.records().find_map(|(claim, at)| look(claim, at))),
            (Self::Disk(file), Some(wanted)) => file.look_up(wanted, look),
            (Self::Disk(file), None) => file.scan(look),
        }
    }
}

impl SegmentFile {
    pub fn write(segment: &Segment, path: PathBuf) -> io::Result<Self> {
        let mut out = BufWriter::new(File::create(&path)?);
        let mut file = Self { last: segment.last, path, records: 0, starts: Vec::new() };
        for (claim, at) in segment.sorted_records() {
            out.write_all([claim.to_bytes(), at.0.to_le_bytes()].as_flattened())?;
            file.starts.extend(file.records.is_multiple_of(PAGE_RECORDS).then_some(claim));
            file.records += 1;
        }
        out.flush().map(|()| file)
    }

    /// Reads only the pages that these claims would be on, and each of them once.
    fn look_up<T>(
        &self,
        wanted: &[Claim],
        mut look: impl FnMut(Claim, Position) -> Option<T>,
    ) -> io::Result<Option<T>> {
        let file = File::open(&self.path)?;
        let (mut page, mut loaded) = (Vec::<Record>::new(), None);
        for &claim in wanted {
            let pages_before = self.starts.partition_point(|&start| start <= claim);
            let Some(first) = pages_before.checked_sub(1).map(|it| it * PAGE_RECORDS) else {
                continue;
            };
            if loaded.replace(first) != Some(first) {
                page.resize(PAGE_RECORDS.min(self.records - first), Record::default());
                let offset = (first * size_of::<Record>()) as u64;
                file.read_exact_at(page.as_flattened_mut().as_flattened_mut(), offset)?;
            }
            if let Ok(at) = page.binary_search_by_key(&claim, |it| decode(it).0)
                && let Some(found) = look(claim, decode(&page[at]).1)
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    fn scan<T>(&self, mut look: impl FnMut(Claim, Position) -> Option<T>) -> io::Result<Option<T>> {
        let mut reader = BufReader::with_capacity(1 << 16, File::open(&self.path)?);
        let mut record = Record::default();
        for _ in 0..self.records {
            reader.read_exact(record.as_flattened_mut())?;
            let (claim, at) = decode(&record);
            if let Some(found) = look(claim, at) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}

impl Drop for SegmentFile {
    fn drop(&mut self) {
        // Failing that, it goes at the next start.
        let _ = fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use interlock_certifier::{Certifier, WindowSize};
    use interlock_writeset::{Key, WriteSet};

    use super::*;

    fn claim(number: u64) -> Claim {
        let key = Key::from_hash((number / 2).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        if number.is_multiple_of(2) { Claim::exclusive(key) } else { Claim::shared(key) }
    }

    fn shown(segment: &Stored, wanted: Option<&[Claim]>) -> Vec<(Claim, Position)> {
        let mut shown = Vec::new();
        let note = |claim, at| -> Option<()> {
            shown.push((claim, at));
            None
        };
        segment.search(wanted, note).unwrap();
        shown.sort_unstable();
        shown
    }

    #[test]
    fn a_search_for_some_claims_finds_what_a_scan_does_and_touches_no_others() {
        for records in [300, 1200] {
            let mut certifier =
                Certifier::new(WindowSize { generation_records: records, generations: 2 });
            let committed = 5 * records as u64 / 2;
            for number in 1..=committed {
                let (snapshot, claims) = (certifier.position(), vec![claim(number)]);
                certifier.certify(&WriteSet { snapshot, claims, ..WriteSet::default() });
            }
            let (dir, whole) = (tempfile::tempdir().unwrap(), certifier.segments(None));
            assert_eq!(whole.iter().map(Segment::claim_count).sum::<usize>() as u64, committed);
            for remainder in 0..31 {
                let numbers = (0..committed + 50).filter(|it| it % 31 == remainder);
                let mut wanted: Vec<_> = numbers.map(claim).collect();
                wanted.sort_unstable();
                let partial = certifier.segments(Some(&wanted));
                assert!(partial[0].claim_count() <= wanted.len(), "the newest was copied");
                for (whole, partial) in whole.iter().zip(partial) {
                    let mut expected = shown(&Stored::Memory(whole.clone()), None);
                    let file = SegmentFile::write(whole, dir.path().join("segment")).unwrap();
                    let file = Stored::Disk(file.into());
                    assert_eq!(shown(&file, None), expected);
                    expected.retain(|it| wanted.contains(&it.0));
                    assert_eq!(shown(&file, Some(&wanted)), expected);
                    assert_eq!(shown(&Stored::Memory(partial), Some(&wanted)), expected);
                }
            }
        }
    }
}
