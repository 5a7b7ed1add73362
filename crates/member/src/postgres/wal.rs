//! Finds out, before PostgreSQL starts, whether its crash recovery would end too early.
//!
//! PostgreSQL takes the first record that it cannot read for the end of its WAL. If that record is
//! damaged, the tables may already hold later commits, which the member would then apply again.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use crc32c::crc32c;
use interlock_link::REWRITE_MARK_PREFIX;
use tokio_postgres::types::PgLsn;

use super::gaps::{self, Gap};
use super::records::Transactions;
use super::{Postgres, index_reach};
use crate::error::{Context, Result, failed};
use crate::integrity::newest_page_seen::is_among;
use crate::integrity::provenance::mtime;
use crate::integrity::{extents, inventory};
use crate::postgres::wal_reader::{Reading, Wal};
use crate::storage::data_dir::PG;
use crate::storage::files;

pub const CONTROL_FILE: &str = "global/pg_control";

/// Holds an LSN that PostgreSQL has flushed. Its name keeps it out of base backups.
const FLUSHED_FILE: &str = "pgsql_tmp_interlock_flushed";
const NOTE_EVERY: Duration = Duration::from_millis(200);

/// With a relation's path, marks a file that does not fit the WAL if it is still in use after recovery.
const DOUBT_MARK_PREFIX: &str = "pgsql_tmp_interlock_doubted_";

/// The same for a file that may have shrunk unseen, since the note of its extent is missing.
const UNMEASURED_MARK_PREFIX: &str = "pgsql_tmp_interlock_unmeasured_";

/// This much of a database is searched before PostgreSQL starts, if the rest can be left for later.
const SEARCHED_AT_START_BYTES: u64 = 1 << 30;

// These are as in `xlog_internal.h`, `xlogrecord.h` and `pg_control.h`.
pub const PAGE_BYTES: u64 = 8192;
pub const SEGMENT_PAGES: u32 = 131_072;
pub(super) const PAGE_HEADER_BYTES: u64 = 24;
pub(super) const LONG_PAGE_HEADER_BYTES: u64 = 40;
pub(super) const PAGE_CONTINUES_RECORD: u16 = 1;
pub(super) const PAGE_OVERWRITES_RECORD: u16 = 8;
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
    pub timeline: u32,
    pub next_xid: u32,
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

/// What is known of a database's WAL before PostgreSQL starts.
pub enum Finding {
    Sound,
    /// Recovery would end here, though the database has got further.
    EndsEarly(PgLsn),
    /// Nothing shows a loss, but some files were not searched. The WAL must get a [gap](gaps) here.
    Unproven(End),
}

/// Where the WAL ends.
pub struct End {
    pub lsn: u64,
    /// Where its last record begins.
    pub last_record: u64,
    pub timeline: u32,
    pub segment_bytes: u64,
}

/// Looks for lost WAL. PostgreSQL must be down. Files that show a loss only if they are still in use are
/// marked for [`doubted_relation`]. No table is read if the WAL reaches `high_water`: see
/// [`super::HighWater`]. Otherwise all are, unless a gap of `gap_bytes` lets it defer the largest files.
pub fn inspect(root: &Path, high_water: Option<u64>, gap_bytes: Option<u64>) -> Result<Finding> {
    let database = &root.join(PG);
    // The recovery of a base backup knows how far it must get.
    let is_backup = ["backup_label", "recovery.signal"].iter().any(|it| database.join(it).exists());
    let control = Control::read(database).filter(|it| it.has_crashed && !is_backup);
    let Some(control) = control else { return Ok(Finding::Sound) };
    let gaps = gaps::load(database)?;
    let may_defer = gap_bytes.is_some() && gaps.len() < gaps::GAPS_MAX;
    let bytes_left = Some(if may_defer { SEARCHED_AT_START_BYTES } else { u64::MAX });
    let gap_bytes = gap_bytes.unwrap_or(0);
    let mut search =
        Search { gaps, gap_bytes, bytes_left, is_complete: false, doubted: Vec::new() };
    let finding = judge(root, &control, high_water, &mut search).on("read the WAL of", database)?;
    let may_start = !matches!(finding, Finding::EndsEarly(_));
    if may_start && !search.doubted.is_empty() {
        search.doubted.iter().try_for_each(|path| mark_as_doubted(database, path))?;
        files::sync(database)?;
    }
    if may_start && high_water.is_none() && !extents::are_noted(root, &control) {
        for (path, file) in inventory::watched(database).on("read", database)? {
            if holds_logged_pages(&path) && mtime(&file) >= control.mtime {
                mark(database, UNMEASURED_MARK_PREFIX, &path)?;
            }
        }
        files::sync(database)?;
    }
    if matches!(finding, Finding::Sound) && search.is_complete && !search.gaps.is_empty() {
        gaps::close(database)?;
    }
    Ok(finding)
}

/// A search for pages that depend on lost WAL.
struct Search {
    /// Those that earlier starts have left.
    gaps: Vec<Gap>,
    /// The length of one that this start would add.
    gap_bytes: u64,
    /// `None` once a file has been left out.
    bytes_left: Option<u64>,
    /// All files have been read.
    is_complete: bool,
    doubted: Vec<PathBuf>,
}

fn judge(
    root: &Path,
    control: &Control,
    high_water: Option<u64>,
    search: &mut Search,
) -> io::Result<Finding> {
    let database = &root.join(PG);
    let Some(mut wal) = Wal::open(database, control)? else { return Ok(Finding::Sound) };
    let (mut transactions, mut truncated) =
        (transactions_at_redo(database, control)?, BTreeMap::new());
    let end = wal.read_to_end(|record| {
        transactions.follow(record);
        transactions.follow_lists(record);
        truncated.extend(record.truncated_file());
    })?;
    search
        .doubted
        .extend(extents::shrunk(root, control)?.into_iter().filter(|it| !is_among(it, &truncated)));
    let noted = noted_flush(database);
    // A gap must cover the loss. Without the note or the mark, nothing hints at its length.
    if high_water.map_or(noted.is_none(), |lsn| lsn > end + search.gap_bytes) {
        search.bytes_left = Some(u64::MAX);
    }
    let flushed = noted.unwrap_or(0);
    // A flush ends with a record, or with a page. In the latter case it may end inside a record.
    let is_flush_missing = flushed > if flushed.is_multiple_of(PAGE_BYTES) { wal.at } else { end };
    // A power cut can keep a later page of a write and lose an earlier, so that alone is no damage.
    let is_early = end <= control.checkpoint
        || is_flush_missing
        || is_any_committed(database, &transactions.unfinished())?
        || high_water.is_none_or(|lsn| lsn > end) && is_any_page_past(database, end, search)?
        || wal.goes_on()? && has_unknown_commit(database, control, &transactions)?;
    let Wal { timeline, segment_bytes, last_whole: last_record, .. } = wal;
    Ok(match search.bytes_left {
        _ if is_early => Finding::EndsEarly(end.into()),
        Some(_) => Finding::Sound,
        None => Finding::Unproven(End { lsn: end, last_record, timeline, segment_bytes }),
    })
}

/// The path of a file's relation, as one word.
pub(super) fn relation_name(path: &Path) -> String {
    path.with_extension("").display().to_string().replace('/', "_")
}

pub(super) fn mark_as_doubted(database: &Path, path: &Path) -> Result<()> {
    mark(database, DOUBT_MARK_PREFIX, path)
}

fn mark(database: &Path, prefix: &str, path: &Path) -> Result<()> {
    let name = relation_name(path);
    let mark = database.join(format!("{prefix}{name}"));
    match File::create_new(&mark) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => made.map(drop).on("create", &mark),
    }
}

/// A relation that recovery has kept, though its file did not fit the WAL. Only one that was dropped, or
/// whose build did not commit, can be so if no WAL was lost. Call it once PostgreSQL has recovered.
pub async fn doubted_relation(postgres: &Postgres) -> Result<Option<String>> {
    let unmeasured = marked(&postgres.dir.path(PG), UNMEASURED_MARK_PREFIX)?;
    if let Some(table) = index_reach::shortened_table(postgres, &unmeasured).await? {
        return Ok(Some(table));
    }
    if let Some(index) = index_reach::emptied_index(postgres, &unmeasured).await? {
        return Ok(Some(index));
    }
    relation_in_use(postgres, &marked(&postgres.dir.path(PG), DOUBT_MARK_PREFIX)?).await
}

/// A relation that the catalog has in use, and that has one of these [names](relation_name).
pub(super) async fn relation_in_use(
    postgres: &Postgres,
    names: &[String],
) -> Result<Option<String>> {
    const IN_USE: &str = "
        SELECT oid::regclass::text FROM pg_class LEFT JOIN pg_index ON indexrelid = oid
        WHERE indisready IS NOT false AND relpersistence = 'p'
          AND replace(pg_relation_filepath(oid), '/', '_') = ANY ($1)";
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

/// Whether a file has a page that depends on the WAL after `end`. Those that may be of an index that
/// was being built are only doubted. A file's time cannot show that it was not written lately, since the
/// clock may have been set back. The smallest go first, as the catalogs are among them.
fn is_any_page_past(database: &Path, end: u64, search: &mut Search) -> io::Result<bool> {
    let mut files = logged_files(database)?;
    files.sort_by_key(|&(_, bytes)| bytes);
    for (path, bytes) in files {
        search.bytes_left = search.bytes_left.and_then(|left| left.checked_sub(bytes));
        if search.bytes_left.is_none() {
            break;
        }
        let is_lost = |lsn| lsn > end || search.gaps.iter().any(|gap| gap.contains(&lsn));
        match pages_past(&database.join(&path), 0..bytes, is_lost)? {
            PagesPast::None => {}
            PagesPast::AsInABuild => search.doubted.push(path),
            PagesPast::Others => return Ok(true),
        }
    }
    search.is_complete = search.bytes_left.is_some();
    Ok(false)
}

/// The files whose pages are written only after their WAL, and their sizes.
pub(super) fn logged_files(database: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let logged = inventory::watched(database)?.into_iter().filter(|(path, file)| {
        file.is_file()
            && (holds_logged_pages(path) || is_visibility_map(path))
            && !is_marked(database, path)
    });
    Ok(logged.map(|(path, file)| (path, file.len())).collect())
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
    let mut statuses = Statuses::of(database);
    for &xid in transactions {
        if statuses.is_committed(xid)? == Some(true) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `pg_xact` has a commit that the WAL has not, among the transactions since the checkpoint.
fn has_unknown_commit(
    database: &Path,
    control: &Control,
    transactions: &Transactions,
) -> io::Result<bool> {
    let (mut statuses, mut xid) = (Statuses::of(database), control.next_xid);
    while let Some(is_committed) = statuses.is_committed(xid)? {
        if is_committed && !transactions.has_ended_since_checkpoint(xid) {
            return Ok(true);
        }
        xid = xid.wrapping_add(1);
    }
    Ok(false)
}

/// Reads `pg_xact`, a file at a time.
struct Statuses {
    dir: PathBuf,
    number: Option<u32>,
    bytes: Vec<u8>,
}

impl Statuses {
    fn of(database: &Path) -> Self {
        Self { dir: database.join("pg_xact"), number: None, bytes: Vec::new() }
    }

    /// `None` if the files do not reach that far.
    fn is_committed(&mut self, xid: u32) -> io::Result<Option<bool>> {
        const PER_FILE: u32 = 32 * 4 * PAGE_BYTES as u32;
        const COMMITTED: u8 = 1;
        let number = xid / PER_FILE;
        if self.number.replace(number) != Some(number) {
            self.bytes = match fs::read(self.dir.join(format!("{number:04X}"))) {
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                bytes => bytes?,
            };
        }
        let byte = self.bytes.get((xid % PER_FILE / 4) as usize);
        Ok(byte.map(|byte| byte >> (xid % 4 * 2) & 3 == COMMITTED))
    }
}

pub(super) enum PagesPast {
    None,
    AsInABuild,
    Others,
}

/// PostgreSQL flushes the WAL before it writes a page from its buffers. But it builds a B-tree or a
/// GiST index past them, with the first page last, and so it extends a hash index.
pub(super) fn pages_past(
    path: &Path,
    part: Range<u64>,
    is_lost: impl Fn(u64) -> bool,
) -> io::Result<PagesPast> {
    let first = File::open(path.with_extension("")).and_then(|it| files::read_up_to(&it, 0, 8));
    let built_until = match first.ok().filter(|it| it.len() == 8).map(|it| lsn_of_page(&it)) {
        Some(0) => u64::MAX,
        first => first.unwrap_or(0),
    };
    let mut found = PagesPast::None;
    any_page(path, part, |page| {
        let is_of_those_indexes = page[16..18] == INDEX_SPECIAL_AT.to_ne_bytes();
        let is_unused = page.ends_with(UNUSED_HASH_PAGE_END.map(u16::to_ne_bytes).as_flattened());
        let lsn = lsn_of_page(page);
        if is_lost(lsn) && !(is_of_those_indexes && is_unused) {
            let is_built = is_of_those_indexes && lsn <= built_until;
            found = if is_built { PagesPast::AsInABuild } else { PagesPast::Others };
        }
        matches!(found, PagesPast::Others)
    })?;
    Ok(found)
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
pub(super) fn segment_number(lsn: u64, segment_bytes: u64) -> String {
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
    any_page(path, 0..u64::MAX, |page| is_wanted(lsn_of_page(page)))
}

pub fn lsn_of_page(page: &[u8]) -> u64 {
    u64::from(u32_at(page, 0)) << 32 | u64::from(u32_at(page, 4))
}

pub(super) fn any_page(
    path: &Path,
    part: Range<u64>,
    mut is_wanted: impl FnMut(&[u8]) -> bool,
) -> io::Result<bool> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(part.start))?;
    let mut file = BufReader::with_capacity(1 << 20, file.take(part.end - part.start));
    let mut page = [0; PAGE_BYTES as usize];
    while read_page(&mut file, &mut page)? {
        if is_wanted(&page) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(super) fn read_page(file: &mut impl Read, page: &mut [u8]) -> io::Result<bool> {
    match file.read_exact(page) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| true),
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
