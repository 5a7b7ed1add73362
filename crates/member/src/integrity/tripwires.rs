//! Notices a file that a tool has emptied and filled again, or replaced, while PostgreSQL runs.
//!
//! That is how `cp`, `tar` and `rsync` write. The member keeps a private copy of each file's first
//! page in a mapping, with a word of its own in it. Writes to the file leave such a *tripwire* alone, but
//! the kernel takes it away when the file is emptied. So the evidence stays, whatever is written next.
//!
//! PostgreSQL empties the files of relations too. But the pages that it then writes are newer than
//! all WAL from before, and those of an old copy are not.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind::NotFound};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};

use super::emptied::Emptied;
use super::newest_page_seen::{UNLOGGED_LSN_MAX, lsn_at};
use super::provenance::mtime;
use crate::postgres::wal::{self, Control, PAGE_BYTES};
use crate::storage::files::PathMap;

/// Each takes a page of memory. Past this many, the files that were written last come first.
const WIRES_MAX: usize = 4096;

/// How many wires one system call reads.
const BATCH_WIRES: usize = 512;

/// As a page's LSN it would lie past any WAL, and as a status of transactions it never lasts.
const WORD: [u8; 8] = *b"\xffwired\xff\xff";

/// A mapping, which only the kernel touches: where we would get `SIGBUS`, it returns an error.
struct Wire {
    address: usize,
    /// The mapping keeps the file, so no other gets this number.
    inode: u64,
}

impl Wire {
    fn lay(path: &Path, courier: &Courier) -> io::Result<Self> {
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        let file = File::options().read(true).custom_flags(flags).open(path)?;
        let (inode, access) = (file.metadata()?.ino(), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: a new mapping, at an address of the kernel's choice, whose changes stay private.
        let address = unsafe {
            libc::mmap(std::ptr::null_mut(), 1, access, libc::MAP_PRIVATE, file.as_raw_fd(), 0)
        };
        if address == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let wire = Self { address: address as usize, inode };
        for advice in [libc::MADV_RANDOM, libc::MADV_DONTFORK] {
            // SAFETY: neither changes what is mapped.
            unsafe { libc::madvise(address, 1, advice) };
        }
        courier.write_word(&wire).map(|()| wire)
    }

    fn place(&self) -> libc::iovec {
        libc::iovec { iov_base: self.address as _, iov_len: WORD.len() }
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        // SAFETY: it is this wire's mapping, and nothing refers to it.
        unsafe { libc::munmap(self.address as _, 1) };
    }
}

/// Has the kernel copy words to and from wires. A datagram goes whole or not at all.
struct Courier(UnixDatagram, UnixDatagram);

impl Courier {
    fn write_word(&self, wire: &Wire) -> io::Result<()> {
        self.0.send(&WORD)?;
        // SAFETY: the place is the wire's own.
        let read = unsafe { libc::readv(self.1.as_raw_fd(), &wire.place(), 1) };
        if read < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    }

    fn are_intact(&self, wires: &[libc::iovec]) -> io::Result<bool> {
        // SAFETY: the kernel only reads these places, and checks that it can.
        if unsafe { libc::writev(self.0.as_raw_fd(), wires.as_ptr(), wires.len() as _) } < 0 {
            let error = io::Error::last_os_error();
            return if error.raw_os_error() == Some(libc::EFAULT) { Ok(false) } else { Err(error) };
        }
        let mut words = [[0; WORD.len()]; BATCH_WIRES];
        let bytes = self.1.recv(words.as_flattened_mut())?;
        Ok(words[..bytes / WORD.len()].iter().all(|word| *word == WORD))
    }
}

pub struct Tripwires {
    database: PathBuf,
    courier: Courier,
    wires: PathMap<Wire>,
    /// The files that have been emptied and are still so, each with an LSN from before that.
    emptied: PathMap<u64>,
    /// An LSN that the WAL had reached before all `wires` were last found intact.
    intact_at: u64,
    /// What the last life of PostgreSQL noted, which may lie past the WAL if an operator accepted that.
    stale_flush: Option<u64>,
    /// Where recovery would have begun before all `wires` were last found intact.
    redo: Option<u64>,
    /// The `mtime` of each directory, when its files were last found to be those that the wires hold.
    directories: PathMap<i64>,
    /// Where to report a file that is found empty, since that takes PostgreSQL's catalog to judge.
    reports: Emptied,
}

impl Tripwires {
    /// Call it before PostgreSQL starts.
    pub fn new(database: PathBuf, reports: Emptied) -> io::Result<Self> {
        let (sender, receiver) = UnixDatagram::pair()?;
        Ok(Self {
            stale_flush: wal::noted_flush(&database),
            database,
            courier: Courier(sender, receiver),
            wires: PathMap::default(),
            emptied: PathMap::default(),
            intact_at: 0,
            redo: None,
            directories: PathMap::default(),
            reports,
        })
    }

    /// Returns a file that a tool has emptied and filled, or replaced, since the last call. It is cheap.
    pub fn check(&mut self) -> io::Result<Option<PathBuf>> {
        let flushed = wal::noted_flush(&self.database).filter(|&it| Some(it) != self.stale_flush);
        let redo = Control::read(&self.database).map(|it| it.redo);
        let mut tripped = self.replaced();
        let (paths, places): (Vec<_>, Vec<_>) =
            self.wires.iter().map(|(path, wire)| (path, wire.place())).unzip();
        for (paths, places) in paths.chunks(BATCH_WIRES).zip(places.chunks(BATCH_WIRES)) {
            if !self.courier.are_intact(places)? {
                for (&path, &place) in paths.iter().zip(places) {
                    tripped.extend((!self.courier.are_intact(&[place])?).then(|| path.clone()));
                }
            }
        }
        let found = self.judge_all(tripped);
        self.intact_at = self.intact_at.max(flushed.max(redo).unwrap_or(0));
        self.redo = redo;
        Ok(found)
    }

    /// Looks only into directories that have changed, and so may miss what [`Self::follow`] will find.
    fn replaced(&mut self) -> Vec<PathBuf> {
        let look = |path: &Path| fs::metadata(self.database.join(path));
        let is_gone = |(path, wire): &(&PathBuf, &Wire)| {
            look(path).map_or_else(|it| it.kind() == NotFound, |now| now.ino() != wire.inode)
        };
        let mut replaced = Vec::new();
        for (dir, then) in &mut self.directories {
            let now = look(dir).map_or(0, |it| mtime(&it));
            if std::mem::replace(then, now) != now {
                let within = self.wires.iter().filter(|(path, _)| path.parent() == Some(dir));
                replaced.extend(within.filter(is_gone).map(|it| it.0.clone()));
            }
        }
        replaced
    }

    /// Returns a file that a tool has replaced, or filled since it was found empty, and lays the wires
    /// that are missing. `files` lists the database. PostgreSQL must have recovered.
    pub fn follow(&mut self, files: &PathMap<Metadata>) -> io::Result<Option<PathBuf>> {
        if let found @ Some(_) = self.check()? {
            return Ok(found);
        }
        self.wires.retain(|path, _| files.contains_key(path));
        self.emptied.retain(|path, _| files.contains_key(path));
        let directories = files.iter().filter(|(_, file)| file.is_dir());
        self.directories = directories.map(|(path, dir)| (path.clone(), mtime(dir))).collect();
        let replaced = self.wires.iter().filter(|(path, wire)| files[*path].ino() != wire.inode);
        let filled = self.emptied.keys().filter(|path| files[*path].len() > 0);
        let changed = replaced.map(|it| it.0).chain(filled).cloned().collect();
        if let found @ Some(_) = self.judge_all(changed) {
            return Ok(found);
        }
        let mut wanted: Vec<_> = (files.iter())
            .filter(|(path, file)| file.is_file() && file.len() >= PAGE_BYTES && is_wanted(path))
            .collect();
        if wanted.len() > WIRES_MAX {
            wanted.select_nth_unstable_by_key(WIRES_MAX, |it| std::cmp::Reverse(mtime(it.1)));
            wanted.drain(WIRES_MAX..).for_each(|(path, _)| drop(self.wires.remove(path)));
        }
        for (path, _) in wanted {
            // It may have been emptied or deleted since it was listed.
            if !self.wires.contains_key(path)
                && !self.emptied.contains_key(path)
                && let Ok(wire) = Wire::lay(&self.database.join(path), &self.courier)
            {
                self.wires.insert(path.clone(), wire);
            }
        }
        Ok(None)
    }

    fn judge_all(&mut self, paths: Vec<PathBuf>) -> Option<PathBuf> {
        paths.into_iter().find(|path| self.is_a_tools_work(path))
    }

    /// Judges a file that has been emptied, deleted or replaced.
    fn is_a_tools_work(&mut self, path: &Path) -> bool {
        let is_news = self.wires.remove(path).is_some();
        let before = self.emptied.remove(path).unwrap_or(self.intact_at);
        let first_page = match File::open(self.database.join(path)) {
            Err(error) if error.kind() == NotFound && !is_status(path) => Ok(None),
            file => file.and_then(|file| lsn_at(&file, 0)),
        };
        match first_page {
            // A disk that fails takes no wire away, and is not for us to judge.
            Err(_) => false,
            Ok(_) if is_status(path) => true,
            Ok(None) => {
                self.emptied.insert(path.to_owned(), before);
                if let Some(redo) = self.redo.filter(|_| is_news && wal::holds_logged_pages(path)) {
                    self.reports.push(path, redo);
                }
                false
            }
            Ok(Some(lsn)) => lsn > UNLOGGED_LSN_MAX && lsn < before && !self.is_exempt(path),
        }
    }

    /// The pages of an unlogged index have a counter for an LSN. A file that is dropped bit by bit may
    /// still get pages from the buffers.
    fn is_exempt(&self, path: &Path) -> bool {
        let init_fork = format!("{}_init", path.file_stem().unwrap_or_default().display());
        self.database.join(path).with_file_name(init_fork).exists()
            || wal::is_marked(&self.database, path)
    }
}

fn is_wanted(path: &Path) -> bool {
    is_status(path) || wal::holds_logged_pages(path) || wal::is_visibility_map(path)
}

/// PostgreSQL never empties or replaces these.
fn is_status(path: &Path) -> bool {
    path.starts_with("pg_xact") || path.starts_with("pg_multixact")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::integrity::inventory::watched;

    const TABLE: &str = "base/5/16384";

    fn pages(lsns: &[u32]) -> Vec<u8> {
        let page = |lsn: &u32| [&[0; 4], &lsn.to_ne_bytes()[..], &[0; 8184]].concat();
        lsns.iter().flat_map(page).collect()
    }

    /// What is found after `change` to a file, whose wire was intact at LSN 100.
    fn is_found(name: &str, change: impl FnOnce(&Path, &mut Tripwires)) -> bool {
        let database = tempfile::tempdir().unwrap();
        let path = database.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, pages(&[50, 60])).unwrap();
        let mut wires = Tripwires::new(database.path().to_owned(), Emptied::default()).unwrap();
        let look =
            |wires: &mut Tripwires| wires.follow(&watched(database.path()).unwrap()).unwrap();
        wires.intact_at = 100;
        assert_eq!(look(&mut wires), None);
        change(&path, &mut wires);
        look(&mut wires).is_some()
    }

    fn open(path: &Path) -> File {
        File::options().write(true).open(path).unwrap()
    }

    #[test]
    fn an_old_copy_is_found_though_postgres_has_written_the_newest_page_again() {
        assert!(is_found(TABLE, |path, _| {
            fs::write(path, pages(&[40, 45])).unwrap();
            open(path).write_all_at(&pages(&[120]), PAGE_BYTES).unwrap();
        }));
    }

    #[test]
    fn an_old_copy_is_found_if_it_is_renamed_into_place_or_is_seen_empty_first() {
        assert!(is_found(TABLE, |path, _| {
            fs::remove_file(path).and_then(|()| fs::write(path, pages(&[50, 55]))).unwrap();
        }));
        assert!(is_found(TABLE, |path, wires| {
            open(path).set_len(0).unwrap();
            assert_eq!(wires.check().unwrap(), None);
            fs::write(path, pages(&[50, 55])).unwrap();
        }));
        assert!(is_found("pg_xact/0000", |path, _| fs::write(path, pages(&[0])).unwrap()));
    }

    #[test]
    fn what_postgres_does_to_a_file_is_not_found() {
        for name in [TABLE, "pg_xact/0000"] {
            assert!(!is_found(name, |path, _| open(path).write_all_at(&pages(&[70]), 0).unwrap()));
            assert!(!is_found(name, |path, _| fs::remove_file(path).unwrap()));
        }
        for bytes in [0, PAGE_BYTES] {
            assert!(!is_found(TABLE, |path, _| open(path).set_len(bytes).unwrap()));
        }
        for lsn in [0, 1, 110] {
            assert!(!is_found(TABLE, |path, wires| {
                open(path).set_len(0).unwrap();
                assert_eq!(wires.check().unwrap(), None);
                wires.intact_at = 200;
                fs::write(path, pages(&[lsn])).unwrap();
            }));
        }
    }
}
