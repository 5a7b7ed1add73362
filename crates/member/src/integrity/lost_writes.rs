//! Notices that the disk has failed to store pages, before any client asks for them.
//!
//! PostgreSQL makes sure of each page that it reads; see the extension's `data/lost_writes.rs`. This only
//! gets the member out of service sooner, by asking the kernel about the files that were written last.

use std::cmp::Reverse;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use interlock_link::{LOST_WRITE_FILE, PAST_ANY_END, is_lost_write};
use nix::sys::memfd::{MFdFlags, memfd_create};
use parking_lot::Mutex;

use super::provenance::mtime;
use crate::storage::files::PathMap;

/// Each takes a descriptor. A failure in any other is found by the next read of it, or the next checkpoint.
const FILES_MAX: usize = 64;

pub struct LostWrites {
    database: PathBuf,
    /// As [`interlock_link::LOST_WRITE_VARIABLE`] says.
    flag: File,
    /// With their inodes.
    open: Mutex<Vec<(u64, File)>>,
}

impl LostWrites {
    pub fn new(database: PathBuf) -> io::Result<Self> {
        let flag = File::from(memfd_create(c"interlock-lost-write", MFdFlags::MFD_CLOEXEC)?);
        flag.write_all_at(&[0], 0)?;
        Ok(Self { database, flag, open: Mutex::default() })
    }

    /// For PostgreSQL to inherit.
    pub fn descriptor(&self) -> RawFd {
        self.flag.as_raw_fd()
    }

    pub fn follow(&self, files: &PathMap<Metadata>) {
        let mut newest = Vec::from_iter(files.iter().filter(|it| it.1.is_file() && it.1.len() > 0));
        newest.sort_unstable_by_key(|it| Reverse(mtime(it.1)));
        newest.truncate(FILES_MAX);
        let mut open = self.open.lock();
        open.retain(|(inode, _)| newest.iter().any(|it| it.1.ino() == *inode));
        newest.retain(|it| open.iter().all(|(inode, _)| *inode != it.1.ino()));
        let mut options = File::options();
        options.read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
        for (path, found) in newest {
            open.extend(options.open(self.database.join(path)).map(|file| (found.ino(), file)));
        }
    }

    /// Asks the kernel, unless the files are just being opened. Those who read must hear of it at once,
    /// since the kernel now keeps the error from them.
    pub fn check(&self) -> io::Result<()> {
        if self.open.try_lock().is_some_and(|open| open.iter().any(|it| has_lost_a_write(&it.1))) {
            self.flag.write_all_at(&[1], 0)?;
            File::create_new(self.database.join(LOST_WRITE_FILE))?;
        }
        Ok(())
    }

    /// Whether any process has heard of one.
    pub fn is_any_known(&self) -> bool {
        let mut flag = [0];
        self.flag.read_exact_at(&mut flag, 0).is_ok() && flag != [0]
    }
}

fn has_lost_a_write(file: &File) -> bool {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE;
    // SAFETY: it touches no memory.
    let result = unsafe { libc::sync_file_range(file.as_raw_fd(), PAST_ANY_END, 1, flags) };
    result != 0 && io::Error::last_os_error().raw_os_error().is_some_and(is_lost_write)
}
