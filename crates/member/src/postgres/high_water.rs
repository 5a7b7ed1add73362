//! The *high-water mark*: an LSN that no page of the database is past, kept in the machine's memory.
//!
//! The extension raises it before each page is written. So if the WAL can be read that far after a
//! crash, no page depends on WAL that is lost, whatever the disk has dropped. It is not kept on disk,
//! because a disk that loses the end of the WAL can lose the latest mark with it.
//!
//! A mark speaks of one life of PostgreSQL. A random number names that life, here and in the database.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
use nix::unistd::geteuid;

use super::wal::{self, Control, u64_at};
use crate::Config;
use crate::error::Result;
use crate::storage::files;

/// Names the last life of PostgreSQL on this database. Its name keeps it out of base backups.
const LIFE_FILE: &str = "pgsql_tmp_interlock_life";

// The file's first word is the extension's. These follow.
const FLOOR_AT: usize = 8;
const LIFE_AT: usize = 16;
const FILE_BYTES: usize = 24;

pub struct HighWater {
    file: File,
    life: u64,
}

impl HighWater {
    /// Voids the last mark, and makes an empty one if it can. Call it before PostgreSQL starts.
    pub fn begin(path: &Path, database: &Path) -> Result<Option<Self>> {
        files::remove(&database.join(LIFE_FILE))?;
        let _ = fs::remove_file(path);
        let create = || -> io::Result<Self> {
            let life = rand::random::<u64>() | 1;
            wal::write_note(&database.join(LIFE_FILE), life)?;
            let file =
                File::options().read(true).write(true).create_new(true).mode(0o600).open(path)?;
            file.write_all_at(&[0; FILE_BYTES], 0)?;
            Ok(Self { file, life })
        };
        let warn = |error: &io::Error| {
            tracing::warn!(
                "could not keep {path:?}: {error}; a start after a crash will read the tables"
            );
        };
        Ok(create().inspect_err(warn).ok())
    }

    /// For PostgreSQL to inherit, as [`interlock_link::HIGH_WATER_VARIABLE`] says.
    pub fn descriptor(&self) -> RawFd {
        self.file.as_raw_fd()
    }

    /// Makes the mark count. Call it once PostgreSQL has recovered, when the pages of earlier lives
    /// all lie before its last checkpoint.
    pub fn validate(self, database: &Path) {
        if let Some(control) = Control::read(database) {
            let words = [control.checkpoint, self.life].map(u64::to_ne_bytes);
            // Failing that, it names no life.
            let _ = self.file.write_all_at(words.as_flattened(), FLOOR_AT as u64);
        }
    }

    /// The mark of the last life on this database, if the machine still has it. PostgreSQL must be down.
    pub fn read(config: &Config, database: &Path) -> Option<u64> {
        let path = config.high_water_file();
        // Memory that has lost the witness is not believed in this either.
        if !config.witness_file().exists() {
            let _ = fs::remove_file(path);
            return None;
        }
        let mut options = File::options();
        let file =
            options.read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path).ok()?;
        let mut bytes = [0; FILE_BYTES];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let [written, floor, life] = [0, FLOOR_AT, LIFE_AT].map(|at| u64_at(&bytes, at));
        let counts = fstatfs(&file).ok()?.filesystem_type() == TMPFS_MAGIC
            && file.metadata().ok()?.uid() == geteuid().as_raw()
            && written > 0
            && wal::read_note(&database.join(LIFE_FILE)) == Some(life);
        counts.then_some(written.max(floor))
    }
}

#[cfg(test)]
mod tests {
    use interlock_writeset::MemberId;

    use super::*;

    #[test]
    fn a_mark_counts_only_for_its_own_life_and_while_the_machine_stays_up() {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let (database, mut config) =
            (dir.path(), Config::new(MemberId(1), "g", "d", "data".into()));
        config.runtime_dir = database.into();
        fs::write(config.witness_file(), "").unwrap();
        let mark = HighWater::begin(&config.high_water_file(), database).unwrap().unwrap();
        let read_with = |words: [u64; 3]| {
            mark.file.write_all_at(words.map(u64::to_ne_bytes).as_flattened(), 0).unwrap();
            HighWater::read(&config, database)
        };
        assert_eq!(read_with([900, 0, 0]), None, "recovery had not ended");
        assert_eq!(read_with([0, 500, mark.life]), None, "the extension saw no writes");
        assert_eq!(read_with([900, 500, !mark.life]), None, "it is of another life");
        assert_eq!(read_with([1, 500, mark.life]), Some(500));
        assert_eq!(read_with([900, 500, mark.life]), Some(900));
        fs::remove_file(config.witness_file()).unwrap();
        assert_eq!(read_with([900, 500, mark.life]), None);
    }
}
