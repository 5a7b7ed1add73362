//! A flush that fails as on Linux: its bytes stay readable, and no later flush writes them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{fs, io};

use interlock_logstore::{
    Continuity, Directory, Disk, Entry, Evidence, File, Limits, Log, Opened, TermAndVote, Write,
};
use interlock_writeset::MemberId;
use parking_lot::Mutex;

const LIMITS: Limits =
    Limits { segment_bytes_min: 1 << 16, segment_bytes_max: 1 << 16, retention_bytes: 0 };

/// The offsets of bytes in the one segment that is ever written to.
#[derive(Default)]
struct Cache {
    is_failing: bool,
    dirty: BTreeSet<u64>,
    lost: BTreeSet<u64>,
}

struct Cached<T>(T, Arc<Mutex<Cache>>);

impl Disk for Cached<Directory> {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        // A later segment has other bytes at the same offsets.
        let is_later = !self.1.lock().lost.is_empty();
        let cache = if is_later { Arc::default() } else { self.1.clone() };
        Ok(Box::new(Cached(self.0.create(name)?, cache)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Cached(self.0.open(name)?, self.1.clone())))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

impl File for Cached<Box<dyn File>> {
    fn size_bytes(&self) -> io::Result<u64> {
        self.0.size_bytes()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.1.lock().dirty.extend(offset..offset + bytes.len() as u64);
        self.0.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        let cache = &mut *self.1.lock();
        let dirty = std::mem::take(&mut cache.dirty);
        if cache.is_failing && !dirty.is_empty() {
            cache.lost.extend(dirty);
            return Err(io::Error::other("the flush has failed"));
        }
        cache.lost.retain(|it| !dirty.contains(it));
        Ok(())
    }

    /// The kernel may ignore this.
    fn drop_cache(&self) -> io::Result<()> {
        Ok(())
    }
}

fn append(index: u64) -> Write {
    let entry = Entry { index, term: 1, body: vec![7; 100].into(), ..Entry::default() };
    Write::Append { term_and_vote: TermAndVote::default(), commit: 0, entries: vec![entry] }
}

#[test]
fn a_failed_flush_costs_no_trust_and_its_entry_counts_only_once_it_is_on_the_disk() {
    let (dir, cache) = (tempfile::tempdir().unwrap(), Arc::<Mutex<Cache>>::default());
    let open = || {
        let mut options = fs::File::options();
        let witness = options.read(true).write(true).create(true).open(dir.path().join("witness"));
        let witness: Box<dyn File> = Box::new(witness.unwrap());
        let evidence =
            Evidence { member: Some(MemberId(1)), witness: Some(witness), ..Evidence::none() };
        let disk = Cached(Directory::lock(&dir.path().join("log")).unwrap(), cache.clone());
        Log::open_with(Arc::new(disk), 7, LIMITS, evidence, |_| true)
    };
    let mut log = open().unwrap().log;
    log.write([append(1), Write::Trusted]).unwrap();
    cache.lock().is_failing = true;
    assert!(log.write([append(2)]).is_err());
    drop(log);
    assert!(open().is_err(), "it took the entry for flushed");

    cache.lock().is_failing = false;
    let Opened { log, continuity, .. } = open().unwrap();
    assert_eq!((continuity, log.segment_set().outline().last()), (Continuity::Current, 2));
    assert!(cache.lock().lost.is_empty());
}
