//! Sends the pages by which tables and indexes have grown to the disk, a little at a time.
//!
//! PostgreSQL extends a file by writing a page of zeroes, and leaves that with the kernel. All of
//! those would go out together, when a checkpoint flushes the file, with the flushes of the
//! group's log queued behind them.

use std::fs::{self, DirEntry, File};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::Instant;

use pgrx::pg_sys;
use rustc_hash::FxHashMap;

/// With very many files, looking at them all may take only this share of the time.
const LOOKING_SHARE_MAX: u32 = 50;

pub struct Trickle {
    /// Each file's length at the last look.
    lengths: FxHashMap<PathBuf, u64>,
    next_look: Instant,
}

impl Trickle {
    pub fn begin() -> Self {
        Self { lengths: lengths().collect(), next_look: Instant::now() }
    }

    pub fn advance(&mut self) {
        let began = Instant::now();
        if began < self.next_look {
            return;
        }
        let before = std::mem::replace(&mut self.lengths, lengths().collect());
        self.next_look = began + began.elapsed() * LOOKING_SHARE_MAX;
        for (path, &length) in &self.lengths {
            let from = before.get(path).copied().unwrap_or(0);
            if length > from
                && let Ok(file) = File::open(path)
            {
                let (from, bytes) = (from as _, (length - from) as _);
                // SAFETY: it only starts writing. An error is left for the checkpoint to find,
                // since this does not wait for one.
                unsafe {
                    libc::sync_file_range(
                        file.as_raw_fd(),
                        from,
                        bytes,
                        libc::SYNC_FILE_RANGE_WRITE,
                    )
                };
            }
        }
    }
}

/// The files of users' permanent relations. A name starts with the relation's number.
fn lengths() -> impl Iterator<Item = (PathBuf, u64)> {
    let entries = |directory| fs::read_dir(directory).into_iter().flatten().flatten();
    let is_wanted = |file: &DirEntry| {
        let name = file.file_name();
        let number = name.to_str().and_then(|name| name.split(['.', '_']).next()?.parse().ok());
        number.is_some_and(|number: u32| number >= pg_sys::FirstNormalObjectId)
    };
    entries(PathBuf::from("base"))
        .flat_map(move |database| entries(database.path()))
        .filter(is_wanted)
        .filter_map(|file| Some((file.path(), file.metadata().ok()?.len())))
}
