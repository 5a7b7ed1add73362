//! Finds out, before PostgreSQL starts, whether its crash recovery would end too early.
//!
//! PostgreSQL takes the first record that it cannot read for the end of its WAL. If that record is
//! damaged, the tables may already hold later commits, which the member would then apply again.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crc32c::crc32c;
use interlock_link::REWRITE_MARK_PREFIX;
use tokio_postgres::types::PgLsn;

use super::records::{self, Record, Transactions};
use super::{Postgres, index_reach};
use crate::data_dir::PG;
use crate::error::{Context, Result, failed};
use crate::landmarks::is_among;
use crate::provenance::mtime;
use crate::{extents, files, inventory};

pub const CONTROL_FILE: &str = "global/pg_control";

/// Holds an LSN that PostgreSQL has flushed. Its name keeps it out of base backups.
pub const FLUSHED_FILE: &str = "pgsql_tmp_interlock_flushed";
const NOTE_EVERY: Duration = Duration::from_millis(200);

/// With a relation's path, marks a file that does not fit the WAL if it is still in use after recovery.
const DOUBT_MARK_PREFIX: &str = "pgsql_tmp_interlock_doubted_";

/// The same for a file that may have shrunk unseen, since the note of its extent is missing.
const UNMEASURED_MARK_PREFIX: &str = "pgsql_tmp_interlock_unmeasured_";

// These are as in `xlog_internal.h`, `xlogrecord.h` and `pg_control.h`.
pub const PAGE_BYTES: u64 = 8192;
pub const SEGMENT_PAGES: u32 = 131_072;
const PAGE_HEADER_BYTES: u64 = 24;
const LONG_PAGE_HEADER_BYTES: u64 = 40;
const PAGE_CONTINUES_RECORD: u16 = 1;
const PAGE_OVERWRITES_RECORD: u16 = 8;
/// Shutting down, in crash recovery, and in production.
const STATES_OF_A_CRASH: [u32; 3] = [3, 4, 6];

/// Where the special space begins in a page of a B-tree, a GiST or a hash index.
const INDEX_SPECIAL_AT: u16 = 8176;
/// `LH_UNUSED_PAGE` and `HASHO_PAGE_ID`.
const UNUSED_HASH_PAGE_END: [u16; 2] = [0, 0xff80];

pub(super) fn u32_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_ne_bytes(std::array::from_fn(|byte| bytes[at + byte]))
}

pub(super) fn u64_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_ne_bytes(std::array::from_fn(|byte| bytes[at + byte]))
}

/// The start of the control file, which is laid out alike in all versions that we support.
#[cfg_attr(test, derive(Default))]
pub struct Control {
    /// Where recovery begins.
    pub redo: u64,
    /// When the last checkpoint ended, or later.
    pub mtime: i64,
    /// It has not shut down, and so may still run.
    pub has_crashed: bool,
    /// Where the record of the last checkpoint begins.
    pub checkpoint: u64,
    timeline: u32,
    next_xid: u32,
}

impl Control {
    /// `None` if it is damaged, which PostgreSQL notices too.
    pub fn read(database: &Path) -> Option<Self> {
        let path = database.join(CONTROL_FILE);
        let bytes = fs::read(&path).ok().filter(|bytes| bytes.len() >= 512)?;
        // Where the checksum lies differs by version.
        (52..508).step_by(4).find(|&at| crc32c(&bytes[..at]) == u32_at(&bytes, at))?;
        Some(Self {
            has_crashed: STATES_OF_A_CRASH.contains(&u32_at(&bytes, 16)),
            checkpoint: u64_at(&bytes, 32),
            redo: u64_at(&bytes, 40),
            timeline: u32_at(&bytes, 48),
            next_xid: u64_at(&bytes, 64) as u32,
            mtime: mtime(&fs::metadata(&path).ok()?),
        })
    }
}

/// Notes how far the WAL is flushed, for one life of PostgreSQL.
pub async fn note_flushes(postgres: &Postgres) -> Infallible {
    let path = postgres.dir.path(PG).join(FLUSHED_FILE);
    let follow = async || -> Result<Infallible, Box<dyn std::error::Error + Send + Sync>> {
        let (client, mut noted) = (postgres.connect().await?, 0);
        let ask = client.prepare("SELECT pg_current_wal_flush_lsn()").await?;
        loop {
            let lsn = u64::from(client.query_one(&ask, &[]).await?.get::<_, PgLsn>(0));
            if std::mem::replace(&mut noted, lsn) != lsn {
                let path = path.clone();
                tokio::task::spawn_blocking(move || write_note(&path, lsn)).await??;
            }
            tokio::time::sleep(NOTE_EVERY).await;
        }
    };
    loop {
        let Err(error) = follow().await;
        tracing::debug!("could not note how far the WAL is flushed: {error}");
        tokio::time::sleep(5 * NOTE_EVERY).await;
    }
}

/// It follows no link: the directory belongs to PostgreSQL's user, and this process may be root's.
pub(super) fn write_note(path: &Path, value: u64) -> io::Result<()> {
    let mut options = File::options();
    options.write(true).create(true).truncate(false).custom_flags(libc::O_NOFOLLOW);
    let file = options.open(path)?;
    file.write_all_at(&[value, !value].map(u64::to_ne_bytes).concat(), 0)?;
    file.sync_data()
}

/// Where recovery would end, if the database has got further than that. PostgreSQL must be down.
/// Files that show this only if they are still in use are marked for [`doubted_relation`].
/// No table is read if the WAL reaches `high_water`: see [`super::HighWater`].
pub fn early_end(root: &Path, high_water: Option<u64>) -> Result<Option<PgLsn>> {
    let database = &root.join(PG);
    // The recovery of a base backup knows how far it must get.
    let is_backup = ["backup_label", "recovery.signal"].iter().any(|it| database.join(it).exists());
    let control = Control::read(database).filter(|it| it.has_crashed && !is_backup);
    let Some(control) = control else { return Ok(None) };
    let mut doubted = Vec::new();
    let end = judge(root, &control, high_water, &mut doubted).on("read the WAL of", database)?;
    if end.is_none() && !doubted.is_empty() {
        doubted.iter().try_for_each(|path| mark(database, DOUBT_MARK_PREFIX, path))?;
        files::sync(database)?;
    }
    if end.is_none() && high_water.is_none() && !extents::are_noted(root, &control) {
        for (path, file) in inventory::watched(database).on("read", database)? {
            if holds_logged_pages(&path) && mtime(&file) >= control.mtime {
                mark(database, UNMEASURED_MARK_PREFIX, &path)?;
            }
        }
        files::sync(database)?;
    }
    Ok(end.map(PgLsn::from))
}

fn judge(
    root: &Path,
    control: &Control,
    high_water: Option<u64>,
    doubted: &mut Vec<PathBuf>,
) -> io::Result<Option<u64>> {
    let database = &root.join(PG);
    let Some(mut wal) = Wal::open(database, control)? else { return Ok(None) };
    let (mut transactions, mut truncated) =
        (transactions_at_redo(database, control)?, BTreeMap::new());
    let end = wal.read_to_end(|record| {
        transactions.follow(record);
        transactions.follow_lists(record);
        truncated.extend(record.truncated_file());
    })?;
    doubted
        .extend(extents::shrunk(root, control)?.into_iter().filter(|it| !is_among(it, &truncated)));
    let noted = noted_flush(database);
    let flushed = noted.unwrap_or(0);
    // A flush ends with a record, or with a page. In the latter case it may end inside a record.
    let is_flush_missing = flushed > if flushed.is_multiple_of(PAGE_BYTES) { wal.at } else { end };
    // What depends on WAL after the note was written after the note, give or take a delay.
    let noted_at = fs::metadata(database.join(FLUSHED_FILE)).ok().filter(|_| noted.is_some());
    // It also follows the checkpoint. Neither time says anything if the clock has been set back since.
    let past = |time| Some(time).filter(|&it| !inventory::is_ahead(root, it));
    let since = noted_at.and_then(|it| Some(past(mtime(&it))? - inventory::UNFLUSHED_NANOS));
    let since = since.max(past(control.mtime)).unwrap_or(0);
    // A power cut can keep a later page of a write and lose an earlier, so that alone is no damage.
    let is_early = end <= control.checkpoint
        || is_flush_missing
        || is_any_committed(database, &transactions.unfinished())?
        || high_water.is_none_or(|lsn| lsn > end)
            && is_any_page_past(database, since, end, doubted)?
        || wal.goes_on()? && has_written_status(database, control)?;
    Ok(is_early.then_some(end))
}

fn mark(database: &Path, prefix: &str, path: &Path) -> Result<()> {
    let name = path.with_extension("").display().to_string().replace('/', "_");
    let mark = database.join(format!("{prefix}{name}"));
    match File::create_new(&mark) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => made.map(drop).on("create", &mark),
    }
}

/// A relation that recovery has kept, though its file did not fit the WAL. Only one that was dropped, or
/// whose build did not commit, can be so if no WAL was lost. Call it once PostgreSQL has recovered.
pub async fn doubted_relation(postgres: &Postgres) -> Result<Option<String>> {
    const IN_USE: &str = "
        SELECT oid::regclass::text FROM pg_class LEFT JOIN pg_index ON indexrelid = oid
        WHERE indisready IS NOT false AND relpersistence = 'p'
          AND replace(pg_relation_filepath(oid), '/', '_') = ANY ($1)";
    let unmeasured = marked(&postgres.dir.path(PG), UNMEASURED_MARK_PREFIX)?;
    if let Some(table) = index_reach::shortened_table(postgres, &unmeasured).await? {
        return Ok(Some(table));
    }
    let names = marked(&postgres.dir.path(PG), DOUBT_MARK_PREFIX)?;
    if names.is_empty() {
        return Ok(None);
    }
    let rows = postgres.connect().await?.query(IN_USE, &[&names]).await;
    Ok(rows.map_err(failed("read the catalog"))?.first().map(|row| row.get(0)))
}

/// The transactions that were open when the last checkpoint began, as far as its segment shows them.
fn transactions_at_redo(database: &Path, control: &Control) -> io::Result<Transactions> {
    let mut transactions = Transactions::new(control.next_xid);
    let Some(mut wal) = Wal::open(database, control)? else { return Ok(transactions) };
    wal.rewind_in_segment()?;
    while wal.at < control.redo {
        match wal.read_record()? {
            Reading::Whole => transactions.follow(&wal.record),
            Reading::Overwritten => {}
            // Recovery does not need this part, and their ends may lie in it.
            Reading::Unreadable => return Ok(Transactions::new(control.next_xid)),
        }
    }
    Ok(transactions)
}

/// The numbers of the files that PostgreSQL has truncated since `redo`, and the pages last left. `None` if that is
/// not known, as when a later checkpoint has removed that part of the WAL.
pub fn truncated_since(database: &Path, redo: u64) -> io::Result<Option<BTreeMap<u32, u32>>> {
    let Some(before) = Control::read(database) else { return Ok(None) };
    let flushed = noted_flush(database);
    let Some(mut wal) = Wal::open(database, &Control { redo, ..before })? else { return Ok(None) };
    let mut numbers = BTreeMap::new();
    let end = wal.read_to_end(|record| numbers.extend(record.truncated_file()))?;
    // Only WAL from before the last checkpoint is ever removed.
    let is_whole =
        Some(wal.at) >= flushed && Control::read(database).is_some_and(|now| end > now.checkpoint);
    Ok(is_whole.then_some(numbers))
}

pub fn noted_flush(database: &Path) -> Option<u64> {
    read_note(&database.join(FLUSHED_FILE))
}

pub(super) fn read_note(path: &Path) -> Option<u64> {
    let note = fs::read(path).ok()?;
    (note.len() == 16 && u64_at(&note, 0) == !u64_at(&note, 8)).then(|| u64_at(&note, 0))
}

/// Whether a file that was written `since` has a page that depends on the WAL after `end`. Those that
/// may be of an index that was being built go into `indexes` instead.
fn is_any_page_past(
    database: &Path,
    since: i64,
    end: u64,
    indexes: &mut Vec<PathBuf>,
) -> io::Result<bool> {
    for (path, file) in inventory::watched(database)? {
        let is_logged = holds_logged_pages(&path) || is_visibility_map(&path);
        if file.is_file() && mtime(&file) >= since && is_logged && !is_marked(database, &path) {
            match pages_past(&database.join(&path), end)? {
                PagesPast::None => {}
                PagesPast::AsInABuild => indexes.push(path),
                PagesPast::Others => return Ok(true),
            }
        }
    }
    Ok(false)
}

/// Whether the extension has marked this file as the unfinished work of a rewrite, or as dropped.
pub fn is_marked(database: &Path, path: &Path) -> bool {
    let number = path.file_stem().unwrap_or_default().display();
    database.join(format!("{REWRITE_MARK_PREFIX}{number}")).exists()
}

/// Call it once PostgreSQL has recovered, and before it has clients. A number may be used again.
pub fn remove_marks(database: &Path) -> Result<()> {
    remove_all(database, REWRITE_MARK_PREFIX).and_then(|()| remove_doubts(database))
}

/// For a database that is known not to be sound, and that only an operator can have used.
pub fn remove_doubts(database: &Path) -> Result<()> {
    [DOUBT_MARK_PREFIX, UNMEASURED_MARK_PREFIX].iter().try_for_each(|it| remove_all(database, it))
}

fn remove_all(database: &Path, prefix: &str) -> Result<()> {
    let remove = |name: &String| files::remove(&database.join(format!("{prefix}{name}")));
    marked(database, prefix)?.iter().try_for_each(remove)
}

/// What follows `prefix` in the names of marks.
fn marked(database: &Path, prefix: &str) -> Result<Vec<String>> {
    let entries = fs::read_dir(database).on("read", database)?.flatten();
    Ok(entries
        .filter_map(|it| Some(it.file_name().to_str()?.strip_prefix(prefix)?.into()))
        .collect())
}

/// Whether `pg_xact` says of any of these that it has committed. PostgreSQL flushes the record of a
/// commit before it writes that there.
fn is_any_committed(database: &Path, transactions: &BTreeSet<u32>) -> io::Result<bool> {
    const PER_FILE: u32 = 32 * 4 * PAGE_BYTES as u32;
    const COMMITTED: u8 = 1;
    for xid in transactions {
        let file = match File::open(database.join(format!("pg_xact/{:04X}", xid / PER_FILE))) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            file => file?,
        };
        let byte = files::read_up_to(&file, u64::from(xid % PER_FILE / 4), 1)?;
        if byte.first().is_some_and(|byte| byte >> (xid % 4 * 2) & 3 == COMMITTED) {
            return Ok(true);
        }
    }
    Ok(false)
}

enum PagesPast {
    None,
    AsInABuild,
    Others,
}

/// PostgreSQL flushes the WAL before it writes a page from its buffers. But it builds a B-tree or a
/// GiST index past them, with the first page last, and so it extends a hash index.
fn pages_past(path: &Path, end: u64) -> io::Result<PagesPast> {
    let first = File::open(path.with_extension("")).and_then(|it| files::read_up_to(&it, 0, 8));
    let built_until = match first.ok().filter(|it| it.len() == 8).map(|it| lsn_of_page(&it)) {
        Some(0) => u64::MAX,
        first => first.unwrap_or(0),
    };
    let mut found = PagesPast::None;
    any_page(path, |page| {
        let is_of_those_indexes = page[16..18] == INDEX_SPECIAL_AT.to_ne_bytes();
        let is_unused = page.ends_with(UNUSED_HASH_PAGE_END.map(u16::to_ne_bytes).as_flattened());
        let lsn = lsn_of_page(page);
        if lsn > end && !(is_of_those_indexes && is_unused) {
            let is_built = is_of_those_indexes && lsn <= built_until;
            found = if is_built { PagesPast::AsInABuild } else { PagesPast::Others };
        }
        matches!(found, PagesPast::Others)
    })?;
    Ok(found)
}

/// Whether the status of transactions, which has no LSN to go by, is newer than the last checkpoint.
fn has_written_status(database: &Path, control: &Control) -> io::Result<bool> {
    let is_status = |path: &Path| path.starts_with("pg_xact");
    let mut files = inventory::watched(database)?.into_iter();
    Ok(files.any(|(path, file)| is_status(&path) && file.is_file() && mtime(&file) > control.mtime))
}

/// Whether this is a segment that PostgreSQL has renamed to use again, and that still holds its old WAL.
pub fn is_spare_segment(database: &Path, path: &Path) -> bool {
    let is_spare = || {
        let name = path.strip_prefix("pg_wal").ok()?.to_str().filter(|it| it.len() == 24)?;
        let header = files::read_up_to(&File::open(database.join(path)).ok()?, 0, 36).ok()?;
        let segment_bytes =
            (header.len() == 36).then(|| u32_at(&header, 32)).filter(|&it| it > 0)?;
        Some(name.get(8..)? > &segment_number(u64_at(&header, 8), segment_bytes.into())[..])
    };
    is_spare() == Some(true)
}

/// How the name of the segment that holds `lsn` ends, after its timeline.
fn segment_number(lsn: u64, segment_bytes: u64) -> String {
    format!("{:08X}{:08X}", lsn >> 32, (lsn & 0xffff_ffff) / segment_bytes)
}

/// Whether this is the main fork of a relation that is not temporary, such as `base/5/16384.2`.
pub fn holds_logged_pages(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let depth = path.components().count();
    (path.starts_with("base") && depth == 3 || path.starts_with("global") && depth == 2)
        && name.chars().all(|letter| letter.is_ascii_digit() || letter == '.')
}

/// Its bits may speak of a vacuum that the table has not had, if the WAL of both was lost.
pub fn is_visibility_map(path: &Path) -> bool {
    let main = path.to_str().and_then(|it| it.strip_suffix("_vm"));
    main.is_some_and(|main| holds_logged_pages(Path::new(main)))
}

/// Whether a relation's file has a page with such an LSN.
pub fn has_page(path: &Path, is_wanted: impl Fn(u64) -> bool) -> io::Result<bool> {
    any_page(path, |page| is_wanted(lsn_of_page(page)))
}

pub fn lsn_of_page(page: &[u8]) -> u64 {
    u64::from(u32_at(page, 0)) << 32 | u64::from(u32_at(page, 4))
}

pub(super) fn any_page(path: &Path, mut is_wanted: impl FnMut(&[u8]) -> bool) -> io::Result<bool> {
    let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
    let mut page = [0; PAGE_BYTES as usize];
    while read_page(&mut file, &mut page)? {
        if is_wanted(&page) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn read_page(file: &mut impl Read, page: &mut [u8]) -> io::Result<bool> {
    match file.read_exact(page) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| true),
    }
}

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

/// How the reading of a record ended.
enum Reading {
    Whole,
    /// An earlier recovery has written over the rest of it.
    Overwritten,
    Unreadable,
}

/// Reads the WAL as recovery would.
struct Wal {
    dir: PathBuf,
    timeline: u32,
    segment_bytes: u64,
    /// The next byte to read. It is in `page`, unless it is the first of another.
    at: u64,
    page: Vec<u8>,
    /// The last that was read, and where it began.
    record: Record,
    began: u64,
    /// The open segment, which stands at this LSN.
    file: Option<(BufReader<File>, u64)>,
}

impl Wal {
    /// `None` if no segment is left.
    fn open(database: &Path, control: &Control) -> io::Result<Option<Self>> {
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
        let mut wal =
            Self { dir, timeline, segment_bytes, at, page, record, began: at, file: None };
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
            self.file = Some((BufReader::with_capacity(1 << 20, file), lsn));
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
    fn rewind_in_segment(&mut self) -> io::Result<()> {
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
    fn read_to_end(&mut self, mut visit: impl FnMut(&Record)) -> io::Result<u64> {
        let mut end = self.at;
        loop {
            match self.read_record()? {
                Reading::Whole => {
                    visit(&self.record);
                    end = self.at;
                }
                Reading::Overwritten => {}
                Reading::Unreadable => return Ok(end),
            }
        }
    }

    fn read_record(&mut self) -> io::Result<Reading> {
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
        let is_switch = self.record.is_switch();
        self.at = self.at.next_multiple_of(if is_switch { self.segment_bytes } else { 8 });
        Ok(Reading::Whole)
    }

    /// Whether a page of this WAL lies after the one where reading stopped, in this segment or the next.
    fn goes_on(&mut self) -> io::Result<bool> {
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
    fn the_note_of_a_flush_is_written_through_no_link() {
        let dir = tempfile::tempdir().unwrap();
        let [target, note] = ["target", FLUSHED_FILE].map(|it| dir.path().join(it));
        fs::write(&target, "private").unwrap();
        std::os::unix::fs::symlink(&target, &note).unwrap();
        assert!(write_note(&note, 1).is_err());
        assert_eq!(fs::read(&target).unwrap(), b"private");
    }
}
