//! Notices a page that has gone back though PostgreSQL has not changed it since its start, so that the WAL says nothing of it.
//!
//! The *census* reads the LSN of every page, a few thousand at each inventory, and again when their file
//! has changed. Once a checkpoint has passed a page's LSN, no page in that place has an earlier one.

use std::cmp::Reverse;
use std::io;
use std::path::{Path, PathBuf};

use super::newest_page_seen::{UNLOGGED_LSN_MAX, lsn_at, open};
use crate::postgres::wal;
use crate::storage::files::PathMap;

/// These cover 16 GB, in 16 MB. Further pages are left out.
const PAGES_MAX: usize = 1 << 21;

/// How many pages one look reads. The next goes on where it stopped.
const LOOK_PAGES_MAX: usize = 4096;

#[derive(Default)]
struct Counted {
    /// 0 where none is known.
    lsns: Vec<u64>,
    /// Where the unfinished round goes on, or 0.
    next: usize,
    /// The file's `mtime` when each of the last two rounds began. A second change within one tick of
    /// the clock leaves it as it is.
    mtimes: [i64; 2],
    /// The last look that read from it.
    look: u64,
}

#[derive(Default)]
pub struct Census {
    files: PathMap<Counted>,
    looks: u64,
}

impl Census {
    /// Returns a file with a page that has gone back. `mtimes` lists the files of `database`, whose
    /// PostgreSQL has recovered. Its last checkpoint began at `redo`.
    pub fn look(
        &mut self,
        database: &Path,
        mtimes: &PathMap<i64>,
        redo: u64,
    ) -> io::Result<Option<PathBuf>> {
        self.looks += 1;
        self.files.retain(|path, _| mtimes.contains_key(path));
        let mut due: Vec<_> = (mtimes.iter())
            .filter(|&(path, &time)| {
                self.files.get(path).is_none_or(|it| it.next > 0 || it.mtimes != [time; 2])
            })
            .filter(|(path, _)| wal::holds_logged_pages(path))
            .collect();
        // First those that have been idle and have changed, and then those that have waited longest.
        due.sort_by_cached_key(|&(path, &time)| match self.files.get(path) {
            Some(it) => (it.next > 0 || it.mtimes[0] != it.mtimes[1], it.look, Reverse(time)),
            None => (true, 0, Reverse(time)),
        });
        let mut room = PAGES_MAX - self.files.values().map(|it| it.lsns.len()).sum::<usize>();
        let mut pages_left = LOOK_PAGES_MAX;
        for (path, &time) in due {
            let Some((file, pages)) = open(&database.join(path))? else { continue };
            let counted = self.files.entry(path.clone()).or_default();
            room += counted.lsns.len();
            counted.lsns.resize(room.min(pages as usize), 0);
            counted.lsns.shrink_to_fit();
            room -= counted.lsns.len();
            if counted.next == 0 {
                counted.mtimes = [counted.mtimes[1], time];
            }
            let part = counted.next..counted.lsns.len().min(counted.next + pages_left);
            pages_left -= part.len().max(1);
            counted.look = self.looks;
            counted.next = if part.end < counted.lsns.len() { part.end } else { 0 };
            for page in part {
                // A torn copy that an operator has accepted may hold pages from ahead of its WAL.
                match lsn_at(&file, page as u64)?.filter(|&it| it > UNLOGGED_LSN_MAX && it < redo) {
                    Some(lsn) if lsn < counted.lsns[page] => return Ok(Some(path.clone())),
                    Some(lsn) => counted.lsns[page] = lsn,
                    None => {}
                }
            }
            if pages_left == 0 {
                break;
            }
        }
        Ok(None)
    }
}
