//! The file that takes what a large transaction cannot keep in memory.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use interlock_writeset::{Claim, ClaimRun, Extent, Position, Spool};
use pgrx::PgSqlErrorCode::{ERRCODE_DISK_FULL, ERRCODE_IO_ERROR};
use pgrx::pg_sys::Oid;

use crate::data::table::Table;
use crate::pg::backend::random;
use crate::pg::error::fail;

/// What follows this much is sent to the disk as it comes. Such a file may live until the kernel
/// writes it back, which it would do all at once, with the log's flushes queued behind.
const CACHED_BYTES_MAX: u64 = 64 << 20;

/// Dropping it removes the file, unless that was handed off.
pub struct SpoolFile {
    file: File,
    path: PathBuf,
    contents: Spool,
    bytes: u64,
}

/// How much a spool held at a savepoint. The default is how much none holds.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    pieces: usize,
    claim_runs: usize,
}

impl SpoolFile {
    pub fn create() -> Self {
        let contents = Spool { id: random(), ..Spool::default() };
        let name = format!("pgsql_tmp_interlock_{:016x}", contents.id);
        let path = Path::new(Spool::DIRECTORY).join(name);
        let file =
            or_fail(fs::create_dir_all(Spool::DIRECTORY).and_then(|()| File::create_new(&path)));
        Self { file, path, contents, bytes: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add_piece(&mut self, changes: &[u8]) {
        let extent = self.append(changes);
        self.contents.pieces.push(extent);
    }

    pub fn add_claims(&mut self, table: &Table, claims: &[Claim], since: Option<Position>) {
        let bytes: Vec<_> = claims.iter().flat_map(|claim| claim.to_bytes()).collect();
        let extent = self.append(&bytes);
        let table_name = table.name.to_string();
        self.contents.claims.push(ClaimRun { extent, table: table.key, table_name, since });
    }

    /// Has the member vacuum this table before the transaction is replayed.
    pub fn add_bloated_table(&mut self, table: Oid) {
        if !self.contents.bloated_tables.contains(&table.to_u32()) {
            self.contents.bloated_tables.push(table.to_u32());
        }
    }

    pub fn mark(&self) -> Mark {
        Mark { pieces: self.contents.pieces.len(), claim_runs: self.contents.claims.len() }
    }

    /// Forgets what came after a savepoint, at which `buffered` bytes of changes were still in
    /// memory. Returns how many of them still are.
    pub fn roll_back(&mut self, mark: Mark, buffered: usize) -> usize {
        self.contents.claims.truncate(mark.claim_runs);
        self.contents.pieces.truncate(mark.pieces + 1);
        let Some(piece) = self.contents.pieces.get_mut(mark.pieces) else { return buffered };
        piece.bytes = buffered as u64;
        0
    }

    pub fn is_empty(&self) -> bool {
        self.contents.claims.is_empty() && self.contents.pieces.iter().all(|it| it.bytes == 0)
    }

    /// Leaves the file to the member, and says what is in it.
    pub fn hand_off(mut self) -> Spool {
        or_fail(fs::rename(&self.path, self.path.with_file_name(self.contents.file_name())));
        std::mem::take(&mut self.contents)
    }

    fn append(&mut self, bytes: &[u8]) -> Extent {
        let extent = Extent { offset: self.bytes, bytes: bytes.len() as u64 };
        or_fail(self.file.write_all_at(bytes, extent.offset));
        self.bytes += extent.bytes;
        if self.bytes > CACHED_BYTES_MAX {
            let (file, flags) = (self.file.as_raw_fd(), libc::SYNC_FILE_RANGE_WRITE);
            // SAFETY: it only starts writing, and nothing depends on the outcome.
            unsafe { libc::sync_file_range(file, extent.offset as _, extent.bytes as _, flags) };
        }
        extent
    }
}

impl Drop for SpoolFile {
    fn drop(&mut self) {
        // Failing that, PostgreSQL removes it when it next starts.
        let _ = fs::remove_file(&self.path);
    }
}

fn or_fail<T>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| {
        let is_full = error.kind() == io::ErrorKind::StorageFull;
        let code = if is_full { ERRCODE_DISK_FULL } else { ERRCODE_IO_ERROR };
        fail(code, format!("could not write the transaction to a temporary file: {error}"))
    })
}
