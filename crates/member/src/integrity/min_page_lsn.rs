//! Notices a page that has gone back while PostgreSQL runs, by what the WAL says of it.
//!
//! A record that changes a page gives it an LSN past that record's start, which is kept as the page's `min_lsn`.
//! A page is stale if it shows an LSN at or below that
//!
//! - in its file, once a checkpoint has begun after that record and has ended;
//! - in a later record's image of it. That still holds the LSN from before the later record, and is
//!   logged whenever PostgreSQL changes a page that is older than the last checkpoint.
//!
//! PostgreSQL throws changed pages away unwritten when it drops or truncates a relation. But it logs
//! that first, and so before the record of any checkpoint that misses them. Hence files are judged only
//! once the WAL has been read through that record, and the pages of such a relation are forgotten.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use super::newest_page_seen::{UNLOGGED_LSN_MAX, lsn_at};
use crate::postgres::records::{Page, Record, Segment};
use crate::postgres::wal::{self, Control};
use crate::postgres::wal_reader::Tail;

/// These cover 2 GB of changed pages, in about 8 MB. Past that, the older half is forgotten.
const PAGES_MAX: usize = 1 << 18;

/// How long one look may read the WAL. A member that falls a checkpoint behind skips what is gone.
const READING_MAX: Duration = Duration::from_millis(25);

/// How long one round may read pages. The next goes on where it stopped.
const ROUND_MAX: Duration = Duration::from_millis(5);
const ROUND_EVERY: Duration = Duration::from_secs(1);

/// In place of both limits, once PostgreSQL has ended.
const LAST_LOOK_MAX: Duration = Duration::from_secs(1);

/// A file whose time is more recent than this may yet change and keep that time.
const CLOCK_TICK_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Followed {
    min_lsns: BTreeMap<u32, u64>,
    /// The file's time, and the checkpoint, when its last check began.
    checked: Option<(SystemTime, u64)>,
    /// Where that check goes on, if it is unfinished.
    next_page: Option<u32>,
}

#[derive(Default)]
pub struct MinPageLsns {
    files: BTreeMap<Segment, Followed>,
    /// No fewer than there are pages in `files`.
    count: usize,
    /// Where the last checkpoint began whose record has been read.
    redo: u64,
    /// No record since this LSN has been skipped.
    read_from: u64,
}

impl MinPageLsns {
    /// Takes the record that begins at `lsn`. Returns a file from which PostgreSQL has read a stale page.
    fn follow(&mut self, lsn: u64, record: &Record) -> Option<Segment> {
        let (mut stale, is_change) = (None, record.sets_lsn_of_all_its_pages());
        let is_understood = record.discarded_files(|number| self.forget(number)).is_some();
        if !is_understood {
            self.skip_to(lsn);
        }
        for page in record.pages() {
            stale = stale.or(self.is_stale(&page).then_some(page.segment));
            if is_change {
                self.raise(&page, lsn);
            }
        }
        stale
    }

    fn is_stale(&self, page: &Page) -> bool {
        let min_lsn = || self.files.get(&page.segment)?.min_lsns.get(&page.number);
        page.lsn_of_image.is_some_and(|lsn| lsn > UNLOGGED_LSN_MAX && Some(&lsn) <= min_lsn())
    }

    fn raise(&mut self, page: &Page, lsn: u64) {
        let min_lsns = &mut self.files.entry(page.segment).or_default().min_lsns;
        self.count += usize::from(min_lsns.insert(page.number, lsn).is_none());
        if self.count > PAGES_MAX {
            let mut all: Vec<_> =
                self.files.values().flat_map(|it| it.min_lsns.values().copied()).collect();
            let dropped = all.len().saturating_sub(PAGES_MAX / 2);
            let oldest_kept = *all.select_nth_unstable(dropped).1;
            self.retain(|min_lsn| min_lsn >= oldest_kept);
        }
    }

    fn forget(&mut self, number: u32) {
        let first = Segment { number, database: 0, part: 0 };
        let files = self.files.range(first..).map(|it| *it.0).take_while(|it| it.number == number);
        files.collect::<Vec<_>>().iter().for_each(|segment| drop(self.files.remove(segment)));
    }

    /// What is skipped may drop any relation, so only the pages that have been written stay.
    fn skip_to(&mut self, lsn: u64) {
        let redo = self.redo;
        self.retain(|min_lsn| min_lsn < redo);
        self.read_from = lsn;
    }

    fn retain(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.files.values_mut().for_each(|it| it.min_lsns.retain(|_, min_lsn| is_kept(*min_lsn)));
        self.files.retain(|_, it| !it.min_lsns.is_empty());
        self.count = self.files.values().map(|it| it.min_lsns.len()).sum();
    }
}

/// Keeps the pages' minimum LSNs for one life of PostgreSQL, and compares its files with them.
pub struct Auditor {
    database: PathBuf,
    min_lsns: MinPageLsns,
    tail: Option<Tail>,
    /// The noted flush and the last checkpoint, when the WAL was last read to its end.
    read_for: Option<(Option<u64>, u64)>,
    /// The file that the last round has begun last.
    turn: Option<Segment>,
    round_due: Instant,
}

impl Auditor {
    pub fn new(database: PathBuf) -> Self {
        let (min_lsns, round_due) = (MinPageLsns::default(), Instant::now());
        Self { database, min_lsns, tail: None, read_for: None, turn: None, round_due }
    }

    /// Returns a file with a page that has gone back. PostgreSQL must have recovered.
    pub fn look(&mut self, is_last: bool) -> io::Result<Option<PathBuf>> {
        let Some(control) = Control::read(&self.database) else { return Ok(None) };
        let deadline = |limit| Instant::now() + if is_last { LAST_LOOK_MAX } else { limit };
        let news = Some((wal::noted_flush(&self.database), control.checkpoint));
        if is_last || self.read_for != news {
            let (stale, is_at_end) = self.read_wal(&control, deadline(READING_MAX))?;
            self.read_for = news.filter(|_| is_at_end);
            if let Some(segment) = stale {
                return Ok(Some(segment.path()));
            }
        }
        if !is_last && Instant::now() < self.round_due {
            return Ok(None);
        }
        self.round_due = Instant::now() + ROUND_EVERY;
        let is_at_rest = is_last && !control.has_crashed && self.min_lsns.redo == control.redo;
        self.check_files(is_at_rest, deadline(ROUND_MAX))
    }

    /// Returns a file with a stale page, and whether there is nothing more to read.
    fn read_wal(
        &mut self,
        control: &Control,
        deadline: Instant,
    ) -> io::Result<(Option<Segment>, bool)> {
        let min_lsns = &mut self.min_lsns;
        let tail = self.tail.get_or_insert_with(|| Tail::at(control.redo));
        let mut stale = None;
        let is_at_end = tail.read(&self.database, control, deadline, |lsn, record| {
            stale = stale.or(min_lsns.follow(lsn, record));
        })?;
        if tail.lsn() > control.checkpoint {
            min_lsns.redo = control.redo;
        } else if is_at_end && tail.lsn() < control.redo {
            // The checkpoint has removed that part of the WAL.
            tail.skip(&self.database, control)?;
            min_lsns.skip_to(tail.lsn());
            // The last look has no next one to leave the rest to.
            let (later, is_at_end) = self.read_wal(control, deadline)?;
            return Ok((stale.or(later), is_at_end));
        }
        Ok((stale, is_at_end))
    }

    /// Takes the files in turn. `is_at_rest` if PostgreSQL has shut down, and all its WAL has been read.
    fn check_files(&mut self, is_at_rest: bool, deadline: Instant) -> io::Result<Option<PathBuf>> {
        let MinPageLsns { files, redo, read_from, .. } = &mut self.min_lsns;
        // While PostgreSQL runs, a truncation that has not been read yet may explain a page that is gone.
        let missing_from = if is_at_rest { *read_from } else { u64::MAX };
        let is_stale = |lsn: Option<u64>, min_lsn| match lsn.filter(|&it| it > UNLOGGED_LSN_MAX) {
            Some(lsn) => lsn <= min_lsn,
            None => min_lsn >= missing_from,
        };
        for _ in 0..files.len() {
            let from = match self.turn {
                None => Unbounded,
                Some(it) if files.get(&it).is_some_and(|it| it.next_page.is_some()) => Included(it),
                Some(it) => Excluded(it),
            };
            let next = files.range((from, Unbounded)).chain(&*files).next();
            let Some((&segment, _)) = next.filter(|_| Instant::now() < deadline) else { break };
            self.turn = Some(segment);
            let (followed, path) = (files.get_mut(&segment).expect("it was found"), segment.path());
            if is_at_rest {
                (followed.checked, followed.next_page) = (None, None);
            }
            if followed.has_stale_page(&self.database.join(&path), *redo, deadline, is_stale)?
                && !wal::is_marked(&self.database, &path)
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }
}

impl Followed {
    /// Goes on with the check of this file, or begins one if it has changed or a checkpoint has ended.
    fn has_stale_page(
        &mut self,
        path: &Path,
        redo: u64,
        deadline: Instant,
        is_stale: impl Fn(Option<u64>, u64) -> bool,
    ) -> io::Result<bool> {
        let unfinished = self.next_page.take();
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            file => file?,
        };
        let metadata = file.metadata()?;
        let state = (metadata.modified()?, redo);
        // An empty file is for `emptied.rs` to judge.
        if metadata.len() == 0 || unfinished.is_none() && self.checked == Some(state) {
            return Ok(false);
        }
        if unfinished.is_none() {
            let is_settled = state.0.elapsed().is_ok_and(|age| age > CLOCK_TICK_MAX);
            self.checked = is_settled.then_some(state);
        }
        for (&page, &min_lsn) in self.min_lsns.range(unfinished.unwrap_or(0)..) {
            if min_lsn < redo && is_stale(lsn_at(&file, page.into())?, min_lsn) {
                return Ok(true);
            }
            if Instant::now() >= deadline {
                self.next_page = Some(page + 1);
                break;
            }
        }
        Ok(false)
    }
}
