//! Tells the database that a member left behind from one that a tool has put there, and a whole copy
//! from one that may be torn.
//!
//! The contents cannot show either: PostgreSQL recovers from a torn copy without complaint. The times
//! of the files can, since no tool can set a `ctime` or a time of birth. A snapshot of the file
//! system keeps them all, and is as good as a crash. What these times leave open, `inventory.rs` settles.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::error::{Context, Result};
use crate::postgres::wal;
use crate::storage::files;

/// A write sets `mtime` and `ctime` together, though perhaps not from one reading of the clock.
const SLACK_NANOS: i64 = 100_000_000;

/// Begins the name of the file by which `eject` notes that it has checked a database. A seal leaves it out.
pub const CHECKED_MARK_PREFIX: &str = "pgsql_tmp_interlock_checked_";

/// Times are in nanoseconds since 1970.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The `mtime` and `ctime` of `PG_VERSION`, which PostgreSQL never touches. A tool that does not
    /// keep times cannot tell that it is unchanged, and so writes it.
    version_file: (i64, i64),
    /// The latest `ctime` that lies after its file's `mtime`. A tool that keeps times leaves such files.
    last_touch: i64,
    /// When a tool last made a file, and gave it an earlier `mtime`.
    last_replacement: i64,
}

impl Provenance {
    /// PostgreSQL must not be running on `database`.
    pub fn of(database: &Path) -> Result<Self> {
        let mut found = Self::default();
        for (path, file) in list(database)? {
            let (mtime, ctime) = (mtime(&file), ctime(&file));
            if path == Path::new("PG_VERSION") {
                found.version_file = (mtime, ctime);
            } else if file.is_file() {
                let touch = is_touched(&path, &file).then_some(ctime);
                found.last_touch = found.last_touch.max(touch.unwrap_or(0));
                let replacement =
                    replaced_at(&file).filter(|_| !wal::is_spare_segment(database, &path));
                found.last_replacement = found.last_replacement.max(replacement.unwrap_or(0));
            }
        }
        Ok(found)
    }

    /// Whether no tool has done anything to the files since they were as `then`.
    pub fn is_untouched(&self, then: &Self) -> bool {
        self.version_file == then.version_file
            && self.last_touch <= then.last_touch
            && self.is_in_place(then)
    }

    /// Whether they are still the same files, as they are after `chown -R` or `chmod -R`, but also
    /// after a tool has written over them and kept their times.
    pub fn is_in_place(&self, then: &Self) -> bool {
        self.version_file.0 == then.version_file.0 && self.last_replacement <= then.last_replacement
    }
}

/// A digest of the names, sizes and `mtime`s of all files. If it is taken while PostgreSQL is down, a
/// copy that has the same one holds every file as it was at that moment.
pub fn seal(database: &Path) -> Result<String> {
    let mut digest = blake3::Hasher::new();
    for (path, file) in list(database)?.iter().filter(|it| it.1.is_file() && !is_mark(it.0)) {
        digest.update(path.as_os_str().as_bytes()).update(&[0]);
        digest.update(&file.len().to_le_bytes()).update(&mtime(file).to_le_bytes());
    }
    Ok(digest.finalize().to_string())
}

/// Removes those marks. Call it before the member runs PostgreSQL, for whose writes they must not vouch.
pub fn remove_checked_marks(database: &Path) -> Result<()> {
    let entries = fs::read_dir(database).on("read", database)?.flatten();
    let mut marks = entries.filter(|it| is_mark(Path::new(&it.file_name())));
    marks.try_for_each(|it| files::remove(&it.path()).and_then(|()| files::sync(database)))
}

fn is_mark(name: &Path) -> bool {
    name.as_os_str().as_bytes().starts_with(CHECKED_MARK_PREFIX.as_bytes())
}

fn list(database: &Path) -> Result<BTreeMap<PathBuf, Metadata>> {
    let mut found = BTreeMap::new();
    let mut note = |path: &Path| {
        let name = path.strip_prefix(database).unwrap_or(path).to_owned();
        fs::symlink_metadata(path).map(|metadata| _ = found.insert(name, metadata))
    };
    // The slash follows a `pg` that is a link itself.
    files::walk(&database.join(""), &mut note).on("read", database)?;
    Ok(found)
}

/// When this file was born, if it was then given an earlier `mtime`. A write after the clock was set
/// back leaves an earlier one too, but takes the `ctime` back with it.
fn replaced_at(file: &Metadata) -> Option<i64> {
    birth(file).filter(|&birth| birth.min(ctime(file)) > mtime(file).saturating_add(SLACK_NANOS))
}

/// Whether a tool has done something to this file of the database since it was last written.
pub fn is_touched(path: &Path, file: &Metadata) -> bool {
    file.is_file()
        && is_never_renamed(path)
        && ctime(file) > mtime(file).saturating_add(SLACK_NANOS)
}

/// The control file, and those of relations and of transactions' status. A rename changes a `ctime`.
fn is_never_renamed(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().as_bytes();
    let is_data = ["base", "global", "pg_xact"].iter().any(|dir| path.starts_with(dir));
    is_data && (name == b"pg_control" || name.first().is_some_and(u8::is_ascii_digit))
}

pub fn mtime(file: &Metadata) -> i64 {
    file.mtime().saturating_mul(1_000_000_000).saturating_add(file.mtime_nsec())
}

fn ctime(file: &Metadata) -> i64 {
    file.ctime().saturating_mul(1_000_000_000).saturating_add(file.ctime_nsec())
}

/// Some file systems keep none.
pub fn birth(file: &Metadata) -> Option<i64> {
    file.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn run(place: &Path, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(place).status();
        assert!(status.unwrap().success(), "{script}");
    }

    fn database() -> tempfile::TempDir {
        let place = tempfile::tempdir().unwrap();
        run(place.path(), "mkdir -p pg/base pg/pg_wal; touch pg/PG_VERSION pg/base/1 pg/pg_wal/01");
        place
    }

    #[test]
    fn a_copy_that_began_before_the_shutdown_does_not_match_the_seal() {
        let place = database();
        run(place.path(), "cp -a pg early; sleep 0.05; touch pg/base/1; cp -a pg late");
        let [original, early, late] =
            ["pg", "early", "late"].map(|it| seal(&place.path().join(it)).unwrap());
        assert!(late == original && early != original);
    }
}
