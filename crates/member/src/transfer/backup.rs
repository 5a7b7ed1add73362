//! A base backup of the donor's PostgreSQL, by the low-level API: the files are read between
//! `pg_backup_start` and `pg_backup_stop`, and a temporary slot keeps the WAL until it is sent.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tokio_postgres::Client;
use tokio_postgres::types::PgLsn;

use super::pages::{self, PAGE_BYTES};
use super::{ListedFile, Listing, Version};
use crate::archive::Segments;
use crate::error::{Context, Error, Result, failed};
use crate::member::Member;
use crate::storage::files::{self, in_background};

/// As in PostgreSQL's manual, "Making a Base Backup Using the Low Level API".
const EMPTIED: [&str; 8] = [
    "pg_wal",
    "pg_replslot",
    "pg_dynshmem",
    "pg_notify",
    "pg_serial",
    "pg_snapshots",
    "pg_stat_tmp",
    "pg_subtrans",
];
const OMITTED_PREFIXES: [&str; 5] =
    ["pgsql_tmp", "pg_internal.init", "postmaster.", "backup_", "tablespace_map"];

/// A page that fails its checksum may be in the middle of a write, so it is read again.
const REREADS_MAX: u32 = 10;
const REREAD_AFTER: Duration = Duration::from_millis(20);

/// Ends when this is dropped, with its connection.
pub struct Backup {
    client: Client,
    slot: String,
    /// The first segment that has not been sent.
    next_segment: String,
    pub checksums: Option<Checksums>,
}

#[derive(Clone, Copy)]
pub struct Checksums {
    segment_blocks: u32,
}

impl Backup {
    /// Waits for a checkpoint of PostgreSQL's.
    pub async fn start(member: &Member, root: PathBuf) -> Result<(Self, Listing)> {
        // A write that is under way now is over when the checkpoint is. The clock that stamps
        // files is coarse, so any later write is sure to get a later time than this.
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let settled_before = now.as_secs().cast_signed() - 1;

        let client = member.postgres.connect().await?;
        let slot = format!("transfer_{:016x}", rand::random::<u64>());
        let keep = "SELECT pg_create_physical_replication_slot($1, true, true)";
        client.execute(keep, &[&slot]).await.map_err(failed("keep the WAL"))?;
        let start = "SELECT lsn, pg_walfile_name(lsn), current_setting('data_checksums')::bool,
                            (SELECT setting::int FROM pg_settings WHERE name = 'segment_size')
                     FROM pg_backup_start('state transfer', true) AS lsn";
        let row = client.query_one(start, &[]).await.map_err(failed("start a backup"))?;
        // The slot began at the checkpoint before.
        advance(&client, &slot, row.get(0)).await?;
        let checksums = row
            .get::<_, bool>(2)
            .then(|| Checksums { segment_blocks: row.get::<_, i32>(3).cast_unsigned() });
        let listing = in_background(move || {
            let mut listing = Listing::default();
            list(&root, Path::new(""), settled_before, &mut listing).on("read", &root)?;
            Ok(listing)
        });
        Ok((Self { client, slot, next_segment: row.get(1), checksums }, listing.await?))
    }

    /// Returns the label, and the names and sizes of the files in `pg_wal` that remain to be sent.
    pub async fn stop(&mut self) -> Result<(String, Vec<(String, u64)>)> {
        let stop = "SELECT labelfile, pg_walfile_name(lsn) FROM pg_backup_stop(false)";
        let row = self.client.query_one(stop, &[]).await.map_err(failed("end the backup"))?;
        let rest = "name BETWEEN $1 AND $2 AND length(name) = 24 OR name LIKE '%.history'";
        Ok((row.get(0), self.wal_files(rest, row.get(1)).await?))
    }

    /// The segments that were completed since the last call. The caller must send them, and
    /// [`release`](Self::release) each.
    pub async fn full_segments(&mut self) -> Result<Vec<(String, u64)>> {
        // The last flushed byte, which unlike the end of the WAL is never on a segment's boundary.
        let now = "SELECT pg_walfile_name(lsn - 1) FROM pg_current_wal_flush_lsn() AS lsn";
        let row = self.client.query_one(now, &[]).await.map_err(failed("look at the WAL"))?;
        let full = "name >= $1 AND name < $2 AND length(name) = 24";
        let segments = self.wal_files(full, row.get(0)).await?;
        self.next_segment = row.get(0);
        Ok(segments)
    }

    /// Whether the WAL that is kept for this backup is more than PostgreSQL would keep anyway.
    pub async fn keeps_extra_wal(&self) -> Result<bool> {
        let sql = "SELECT pg_current_wal_lsn() - restart_lsn > pg_size_bytes(current_setting('max_wal_size'))
                   FROM pg_replication_slots WHERE slot_name = $1";
        let row = self.client.query_one(sql, &[&self.slot]).await;
        Ok(row.map_err(failed("look at the WAL"))?.get(0))
    }

    /// Whether its backend has ended, as [`crate::postgres::kept_wal`] sees to when room is short.
    pub fn is_given_up(&self) -> bool {
        self.client.is_closed()
    }

    /// Keeps no WAL up to the end of this file any more, if it is a segment.
    pub async fn release(&self, name: &str, bytes: u64) -> Result<()> {
        let Some((_, number)) = Segments::parse(name, bytes) else { return Ok(()) };
        advance(&self.client, &self.slot, ((number + 1) * bytes).into()).await
    }

    async fn wal_files(&self, condition: &str, last: &str) -> Result<Vec<(String, u64)>> {
        // Danish sorts "AA" after "Z", and a numeric collation "10" after "9A".
        let files = r#"SELECT name COLLATE "C" AS name, size FROM pg_ls_waldir()"#;
        let sql = format!("SELECT name, size FROM ({files}) _ WHERE {condition} ORDER BY name");
        let rows = self.client.query(&sql, &[&self.next_segment, &last]).await;
        let rows = rows.map_err(failed("list the WAL"))?;
        Ok(rows.iter().map(|row| (row.get(0), row.get::<_, i64>(1).cast_unsigned())).collect())
    }
}

async fn advance(client: &Client, slot: &str, lsn: PgLsn) -> Result<()> {
    let advance = "SELECT pg_replication_slot_advance($1, $2)";
    client.execute(advance, &[&slot, &lsn]).await.map(drop).map_err(failed("release the WAL"))
}

fn list(root: &Path, dir: &Path, settled_before: i64, listing: &mut Listing) -> io::Result<()> {
    for entry in fs::read_dir(root.join(dir))? {
        let entry = entry?;
        let (path, name) = (dir.join(entry.file_name()), entry.file_name());
        let name = name.to_string_lossy();
        let is_temporary_table = dir.starts_with("base") && name.starts_with('t');
        if is_temporary_table || OMITTED_PREFIXES.iter().any(|prefix| name.starts_with(prefix)) {
            continue;
        }
        let metadata = match entry.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            metadata => metadata?,
        };
        if EMPTIED.iter().any(|emptied| path == Path::new(emptied)) {
            listing.directories.push(path);
        } else if metadata.is_dir() {
            listing.directories.push(path.clone());
            list(root, &path, settled_before, listing)?;
        } else if metadata.is_file() {
            let version = Some(Version::of(&metadata))
                .filter(|version| segment_of(&path).is_some() && version.ctime.0 < settled_before);
            listing.files.push(ListedFile { path, len: metadata.len(), version });
        }
    }
    Ok(())
}

/// If this is a file of a relation, such as `base/5/16384_vm.2`, the number of its segment.
fn segment_of(path: &Path) -> Option<u32> {
    let name = path.file_name()?.to_str()?;
    let is_relation = (path.starts_with("base") || path.starts_with("global"))
        && name.starts_with(|first: char| first.is_ascii_digit());
    name.split_once('.').map_or(Some(0), |(_, number)| number.parse().ok()).filter(|_| is_relation)
}

/// A file of the donor's, open for reading.
pub struct Source {
    path: PathBuf,
    /// `None` if it was removed after it was listed.
    file: Option<File>,
    checksums: Option<(Checksums, u32)>,
}

impl Source {
    pub fn open(root: &Path, path: &Path, checksums: Option<Checksums>) -> Result<Self> {
        let file = match files::open_within(root, path) {
            Err(error) if error.kind() == ErrorKind::NotFound && !path.starts_with("pg_wal") => {
                None
            }
            file => Some(file.on("open", path)?),
        };
        Ok(Self { path: path.to_owned(), file, checksums: checksums.zip(segment_of(path)) })
    }

    /// What has been cut off or removed meanwhile reads as zeros, until the WAL does the same to it.
    pub fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut rereads = 0;
        loop {
            let read = self.file.as_ref().map(|file| files::read_up_to(file, offset, len));
            let mut piece = read.transpose().on("read", &self.path)?.unwrap_or_default();
            piece.resize(len, 0);
            let Some(block) = self.corrupt_block(&piece, offset) else { return Ok(piece) };
            if rereads == REREADS_MAX {
                let path = self.path.display();
                return Err(Error::Failed(format!(
                    "block {block} of \"{path}\" fails its checksum"
                )));
            }
            rereads += 1;
            std::thread::sleep(REREAD_AFTER);
        }
    }

    fn corrupt_block(&self, piece: &[u8], offset: u64) -> Option<u32> {
        let (Checksums { segment_blocks }, segment) = self.checksums?;
        let first = segment * segment_blocks + (offset / PAGE_BYTES as u64) as u32;
        let mut blocks = (first..).zip(piece.as_chunks().0);
        blocks.find(|&(block, page)| pages::is_corrupt(page, block)).map(|it| it.0)
    }
}
