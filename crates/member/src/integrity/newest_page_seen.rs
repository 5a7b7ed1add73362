//! Notices a file that a tool has written an older copy over while PostgreSQL runs.
//!
//! Such a file has the present time, and its pages have valid checksums. But once PostgreSQL has
//! recovered, the LSN of a page never goes back, and a page vanishes only by a truncation that is in
//! the WAL. So the newest page that was seen in each file is noted, and read again when the file changes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::postgres::wal::{self, PAGE_BYTES};
use crate::storage::files::PathMap;

/// How many pages of a changed file are looked at for a newer one: its last, and others in turn.
const SAMPLE_PAGES: u64 = 32;

/// Past this many pages in one look, the remaining files wait for the next.
const LOOK_PAGES_MAX: u64 = 4096;

/// A page with no higher LSN is new, or part of an index that is being built.
pub const UNLOGGED_LSN_MAX: u64 = 1;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct NewestPage {
    lsn: u64,
    page: u64,
}

#[derive(Default)]
struct Watched {
    newest: Option<NewestPage>,
    /// The file's `mtime` at each of the last two looks. A second change within one tick of the clock
    /// leaves it as it is, so the newest page is checked until both are the present one.
    checked: [i64; 2],
    /// The look in which it was last sampled, and its `mtime` then.
    sampled: (u64, i64),
    /// How many of its pages have been sampled.
    turn: u64,
}

#[derive(Default)]
pub struct NewestPages {
    files: PathMap<Watched>,
    looks: u64,
    /// Where recovery would have begun before the files were listed for the last look. A truncation
    /// that this look did not see lies after it, since a checkpoint waits for those that are under way.
    redo: Option<u64>,
}

impl NewestPages {
    /// Returns a file that has gone back since the last look. `mtimes` lists the files of `database`,
    /// and `redo` was read from its control file before that.
    pub fn look(
        &mut self,
        database: &Path,
        mtimes: &PathMap<i64>,
        redo: Option<u64>,
    ) -> io::Result<Option<PathBuf>> {
        let redo = std::mem::replace(&mut self.redo, redo);
        self.files.retain(|path, _| mtimes.contains_key(path));
        let found = self.check(database, mtimes, redo);
        // After a failure, a noted page may be from before the `redo` that was just noted.
        found
            .and_then(|found| self.sample(database, mtimes).map(|()| found))
            .inspect_err(|_| self.files.clear())
    }

    fn check(
        &mut self,
        database: &Path,
        mtimes: &PathMap<i64>,
        redo: Option<u64>,
    ) -> io::Result<Option<PathBuf>> {
        let mut shortened = Vec::new();
        for (path, watched) in &mut self.files {
            let is_changed = watched.checked != [mtimes[path]; 2];
            watched.checked = [watched.checked[1], mtimes[path]];
            let Some(newest) = watched.newest.filter(|_| is_changed) else { continue };
            let Some((file, _)) = open(&database.join(path))? else { continue };
            match lsn_at(&file, newest.page)? {
                Some(lsn) if lsn <= UNLOGGED_LSN_MAX || lsn >= newest.lsn => {}
                Some(lsn) if Some(lsn) < redo => return Ok(Some(path.clone())),
                // A torn copy that an operator has accepted may hold pages from ahead of its WAL.
                Some(_) => watched.newest = None,
                None => {
                    // A dropped relation's files are emptied without any record of a truncation. That
                    // is done at once, or bit by bit under a mark which stays until they are empty.
                    let is_excused = wal::is_marked(database, path) || was_emptied(&file, newest)?;
                    shortened.extend((!is_excused).then(|| path.clone()));
                    watched.newest = None;
                }
            }
        }
        let Some(redo) = redo.filter(|_| !shortened.is_empty()) else { return Ok(None) };
        let Some(truncated) = wal::truncated_since(database, redo)? else { return Ok(None) };
        Ok(shortened.into_iter().find(|it| !is_among(it, &truncated)))
    }

    /// Looks for newer pages in the files that have changed, longest waiting first.
    fn sample(&mut self, database: &Path, mtimes: &PathMap<i64>) -> io::Result<()> {
        self.looks += 1;
        let sampled = |path| self.files.get(path).map(|it| it.sampled);
        let mut due: Vec<_> = (mtimes.iter())
            .filter(|&(path, time)| sampled(path).map(|it| it.1) != Some(*time))
            .filter(|(path, _)| wal::holds_logged_pages(path))
            .collect();
        due.sort_by_cached_key(|(path, _)| sampled(path).map(|it| it.0));
        let mut pages_left = LOOK_PAGES_MAX;
        for (path, &time) in due {
            let Some((file, pages)) = open(&database.join(path))? else { continue };
            let watched = self.files.entry(path.clone()).or_default();
            let count = pages.min(SAMPLE_PAGES);
            let in_turn = (watched.turn..watched.turn + count).map(|it| it % pages);
            for page in in_turn.chain(pages.checked_sub(1)) {
                let lsn = lsn_at(&file, page)?.filter(|&lsn| lsn > UNLOGGED_LSN_MAX);
                watched.newest = watched.newest.max(lsn.map(|lsn| NewestPage { lsn, page }));
            }
            (watched.turn, watched.sampled) = (watched.turn + count, (self.looks, time));
            pages_left = pages_left.saturating_sub(count + 1);
            if pages_left == 0 {
                break;
            }
        }
        Ok(())
    }
}

/// Whether a file that has lost its newest page holds nothing from before it. Early releases of PostgreSQL 15
/// may empty a file, and fill it again, before the record of that is flushed.
fn was_emptied(file: &File, newest: NewestPage) -> io::Result<bool> {
    Ok(lsn_at(file, 0)?.is_none_or(|lsn| lsn <= UNLOGGED_LSN_MAX || lsn > newest.lsn))
}

pub fn is_among(path: &Path, numbers: &BTreeMap<u32, u32>) -> bool {
    number_of(path).is_none_or(|number| numbers.contains_key(&number))
}

pub fn number_of(path: &Path) -> Option<u32> {
    path.file_stem()?.to_str()?.parse().ok()
}

/// The file and its size in pages, unless it has been deleted.
pub fn open(path: &Path) -> io::Result<Option<(File, u64)>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let pages = file.metadata()?.len() / PAGE_BYTES;
    Ok(Some((file, pages)))
}

/// `None` past the end of the file. A read beside a write may be torn, so two must agree.
pub fn lsn_at(file: &File, page: u64) -> io::Result<Option<u64>> {
    let read = || {
        let mut bytes = [0; 8];
        let is_whole = file.read_at(&mut bytes, page * PAGE_BYTES)? == bytes.len();
        io::Result::Ok(is_whole.then(|| wal::lsn_of_page(&bytes)))
    };
    let (first, second) = (read()?, read()?);
    Ok(if first == second { first } else { Some(0) })
}
