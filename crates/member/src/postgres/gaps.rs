//! Lets a large database start after a power cut before all of it has been searched for lost WAL.
//!
//! Recovery is made to skip a *gap*: the LSNs that lost WAL would have had. A page with such an LSN then
//! proves a loss for ever. The extension checks each page as PostgreSQL reads it, so none is used, and
//! [`search`] goes through all files meanwhile, and then forgets the gaps.
//!
//! That proves less than a search before the start: a loss may be longer than a gap, and the database
//! counts as sound meanwhile. So it takes `disk_keeps_flushed_writes`. See `journal/crash-start.md`.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::time::Duration;

use interlock_link::{GAPS_FILE, LOST_PAGE_FILE, parse_gaps};
use tokio::time::{Instant, sleep, sleep_until};

use super::checkpoints::Checkpoints;
use super::padding::Padding;
use super::wal::{self, CONTROL_FILE, Control, End, PagesPast};
use super::{Postgres, settings};
use crate::Config;
use crate::config::{Size, Sizing};
use crate::error::{Context, Result};
use crate::storage::data_dir::PG;
use crate::storage::files::{self, in_background};

pub type Gap = RangeInclusive<u64>;

/// Over a minute of WAL at full load.
const GAP_BYTES_MIN: u64 = 16 << 30;

/// Each segment of a gap is a file to flush and to replay, so a longer one would save little time.
const GAP_BYTES_MAX: u64 = 128 << 30;

/// With this many gaps a start searches all files, so that starts which keep failing do not pile up segments.
pub const GAPS_MAX: usize = 8;

/// What is searched between two pauses.
const STEP_BYTES: u64 = 4 << 20;

const RETRY_AFTER: Duration = Duration::from_secs(60);

/// Returns the length of a gap, if PostgreSQL may run with one. An archive would have to take all of its
/// segments, and the extension does not see what is read through `io_uring`. With `disk_never_rolled_back`,
/// only lost WAL warns a member that its log may have lost its end too, so it must know before it votes.
pub fn allowed_bytes(config: &Config) -> Option<u64> {
    let own = settings::overrides(config);
    let is = |name: &str, value: &str| own.get(name).map(|it| it.eq_ignore_ascii_case(value));
    let are_allowed = config.replication.disk_keeps_flushed_writes
        && config.archive.is_none()
        && !config.replication.disk_never_rolled_back
        && is("archive_mode", "off") != Some(false)
        && is("io_method", "io_uring") != Some(true);
    // The disk may have had more room at the last start.
    let by_default = || Checkpoints::of(&Sizing::of(config), Size(u64::MAX), 0).wal_max.to_string();
    bytes_for(&own.get("max_wal_size").cloned().unwrap_or_else(by_default)).filter(|_| are_allowed)
}

/// Returns a length that has room for twice this `max_wal_size`, which PostgreSQL may overshoot.
fn bytes_for(wal_max: &str) -> Option<u64> {
    let megabytes = wal_max.parse::<u64>().map(|it| it.saturating_mul(1 << 20));
    let bytes = megabytes.or_else(|_| wal_max.parse().map(|Size(bytes)| bytes)).ok()?;
    (bytes <= GAP_BYTES_MAX / 2).then(|| GAP_BYTES_MIN.max(2 * bytes))
}

pub fn load(database: &Path) -> Result<Vec<Gap>> {
    let path = database.join(GAPS_FILE);
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        text => Ok(parse_gaps(&text.on("read", &path)?)),
    }
}

/// Adds a gap of `bytes` at the `end` of the WAL. It is noted before the WAL reaches over it, so a crash can leave
/// only the note of one that was never made, and the next start cuts that off or [closes](close) it.
pub fn add(database: &Path, end: &End, bytes: u64) -> Result<()> {
    let padding = Padding::open(database, end).on("extend the WAL of", database)?;
    let last = padding.prepare(bytes).on("extend the WAL of", database)?;
    files::sync_tree(&database.join("pg_wal/"))?;
    let earlier = load(database)?.into_iter().map(|gap| *gap.start()..=end.lsn.min(*gap.end()));
    let gaps = earlier.filter(|gap| !gap.is_empty()).chain([end.lsn + 1..=last]);
    let text: String = gaps.map(|gap| format!("{} {}\n", gap.start(), gap.end())).collect();
    files::replace(&database.join(GAPS_FILE), text.as_bytes())?;
    padding.attach().on("extend the WAL of", database)
}

/// Deletes the empty segments of `gap`, once a checkpoint lies past it. Returns whether one does.
/// PostgreSQL would do so before it is ready, with a flush for each.
pub fn remove_padding(database: &Path, gap: &Gap) -> bool {
    if Control::read(database).is_none_or(|it| it.redo <= *gap.end()) {
        return false;
    }
    // PostgreSQL deletes whatever is left.
    if files::sync(&database.join(CONTROL_FILE)).is_ok() {
        let entries = fs::read_dir(database.join("pg_wal")).into_iter().flatten().flatten();
        let is_padding = |entry: &fs::DirEntry| {
            let bytes =
                entry.metadata().ok().map(|it| it.len()).filter(|it| it.is_power_of_two())?;
            let [after, before] =
                [gap.start(), gap.end()].map(|&lsn| wal::segment_number(lsn, bytes));
            let name = entry.file_name().into_string().ok().filter(|it| it.len() == 24)?;
            name.get(8..).map(|number| &*after < number && number < &*before)
        };
        entries
            .filter(|it| is_padding(it) == Some(true))
            .for_each(|it| _ = fs::remove_file(it.path()));
    }
    true
}

/// Whether PostgreSQL has come upon a page of a gap.
pub fn has_lost_page(database: &Path) -> bool {
    database.join(LOST_PAGE_FILE).exists()
}

/// For a database that is known not to be sound, and that only an operator can have used.
pub fn forget(database: &Path) -> Result<()> {
    [GAPS_FILE, LOST_PAGE_FILE].iter().try_for_each(|name| files::remove(&database.join(name)))
}

/// Searches all files at `rate` bytes a second, beside a PostgreSQL that has recovered. Returns only
/// if one has a page of a gap.
pub async fn search(postgres: &Postgres, rate: u64) -> PathBuf {
    loop {
        match search_once(postgres, rate).await {
            Ok(Some(path)) => return path,
            Ok(None) => return std::future::pending().await,
            Err(error) => tracing::warn!("could not search for pages of lost WAL: {error}"),
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn search_once(postgres: &Postgres, rate: u64) -> Result<Option<PathBuf>> {
    let database = postgres.dir.path(PG);
    let gaps = load(&database)?;
    if gaps.is_empty() {
        return files::remove(&database.join(GAPS_FILE)).map(|()| None);
    }
    tracing::info!("searching the tables in the background for pages of lost WAL");
    let listed = database.clone();
    for (path, bytes) in
        in_background(move || wal::logged_files(&listed).on("read", &listed)).await?
    {
        for start in (0..bytes).step_by(STEP_BYTES as usize) {
            let (file, gaps, part) =
                (database.join(&path), gaps.clone(), start..bytes.min(start + STEP_BYTES));
            let due =
                Instant::now() + Duration::from_secs_f64((part.end - start) as f64 / rate as f64);
            match in_background(move || pages_in(&gaps, &file, part).on("read", &file)).await? {
                PagesPast::None => {}
                PagesPast::AsInABuild if !is_in_use(postgres, &path).await? => {}
                PagesPast::AsInABuild | PagesPast::Others => return Ok(Some(path)),
            }
            if due > Instant::now() {
                sleep_until(due).await;
            }
        }
    }
    files::remove(&database.join(GAPS_FILE))?;
    tracing::info!("the tables have no page of lost WAL");
    Ok(None)
}

/// Forgets the gaps, once all files have been searched. Call it before PostgreSQL starts, which would
/// write its WAL into a gap that was noted and never made.
pub(super) fn close(database: &Path) -> Result<()> {
    // Marks of doubt must be on disk first.
    files::sync(database)?;
    files::remove(&database.join(GAPS_FILE))?;
    files::sync(database)
}

/// Closes the gaps that a donor or other settings have left, where none are [allowed](allowed_bytes).
/// PostgreSQL must be down. Returns a file that has a page of one, and then leaves them open.
pub fn search_and_close(database: &Path) -> Result<Option<PathBuf>> {
    if load(database)?.is_empty() {
        return Ok(None);
    }
    tracing::info!("searching the tables for pages of lost WAL");
    let found =
        find_at_rest(database, |path| wal::mark_as_doubted(database, path).map(|()| false))?;
    if found.is_none() {
        close(database)?;
    }
    Ok(found)
}

/// A file that has a page of a gap, in a database that no server has open. It may be a harmless one
/// of an unfinished index.
pub fn search_at_rest(database: &Path) -> Result<Option<PathBuf>> {
    find_at_rest(database, |_| Ok(true))
}

/// `counts` is asked about each file whose pages may be those of an unfinished index.
fn find_at_rest(
    database: &Path,
    counts: impl Fn(&Path) -> Result<bool>,
) -> Result<Option<PathBuf>> {
    let gaps = load(database)?;
    if gaps.is_empty() {
        return Ok(None);
    }
    for (path, bytes) in wal::logged_files(database).on("read", database)? {
        let file = database.join(&path);
        match pages_in(&gaps, &file, 0..bytes).on("read", &file)? {
            PagesPast::None => {}
            PagesPast::AsInABuild if !counts(&path)? => {}
            PagesPast::AsInABuild | PagesPast::Others => return Ok(Some(path)),
        }
    }
    Ok(None)
}

/// PostgreSQL may delete the file meanwhile, or write a page just as it is read.
fn pages_in(gaps: &[Gap], file: &Path, part: Range<u64>) -> io::Result<PagesPast> {
    let look =
        || wal::pages_past(file, part.clone(), |lsn| gaps.iter().any(|gap| gap.contains(&lsn)));
    match look().and_then(|found| if matches!(found, PagesPast::None) { Ok(found) } else { look() })
    {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(PagesPast::None),
        found => found,
    }
}

async fn is_in_use(postgres: &Postgres, path: &Path) -> Result<bool> {
    Ok(wal::relation_in_use(postgres, &[wal::relation_name(path)]).await?.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_grows_with_the_wal_unless_that_is_huge_or_unknown() {
        assert_eq!(["256MB", "8GB", "8192"].map(bytes_for), [Some(16 << 30); 3]);
        assert_eq!(["9GB", "40960"].map(bytes_for), [Some(18 << 30), Some(80 << 30)]);
        assert_eq!(["65GB", "1TB", "65537", "much"].map(bytes_for), [None; 4]);
    }
}
