//! Tells the database that a member left behind from one that a tool has put there, and a whole copy
//! from one that may be torn.
//!
//! The contents cannot show either: PostgreSQL recovers from a torn copy without complaint. The times
//! of the files can, since no tool can set a `ctime` or a time of birth. A snapshot of the file
//! system keeps them all, and is as good as a crash.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::error::{Context, Result};
use crate::files;

/// A symbolic link, which no tool can write over, only replace. Its name keeps it out of base backups.
const LINK: &str = "pgsql_tmp_interlock_link";

/// A write sets `mtime` and `ctime` together, though perhaps not from one reading of the clock.
const SLACK_NANOS: i64 = 100_000_000;

/// Times are in nanoseconds since 1970.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The `mtime` and `ctime` of `PG_VERSION`, which PostgreSQL never touches. A tool that does not
    /// keep times cannot tell that it is unchanged, and so writes it.
    version_file: (i64, i64),
    /// The latest `ctime` that lies after its file's `mtime`. A tool that keeps times leaves such files.
    last_touch: i64,
    /// The latest time of birth that lies after its file's `mtime`.
    last_replacement: i64,
    /// The time of birth and the `ctime` of [`LINK`].
    link: Option<(i64, i64)>,
}

impl Provenance {
    /// PostgreSQL must not be running on `database`.
    pub fn of(database: &Path) -> Result<Self> {
        let mut found = Self::default();
        for (path, file) in list(database)? {
            let (mtime, ctime, birth) = (mtime(&file), ctime(&file), birth(&file));
            let is_late = |time: &i64| *time > mtime.saturating_add(SLACK_NANOS);
            if path == Path::new(LINK) && file.is_symlink() {
                found.link = birth.map(|birth| (birth, ctime));
            } else if path == Path::new("PG_VERSION") {
                found.version_file = (mtime, ctime);
            } else if file.is_file() {
                let touch = Some(ctime).filter(|ctime| is_late(ctime) && is_never_renamed(&path));
                found.last_touch = found.last_touch.max(touch.unwrap_or(0));
                found.last_replacement =
                    found.last_replacement.max(birth.filter(is_late).unwrap_or(0));
            }
        }
        Ok(found)
    }

    /// What to remember of a database that this member is about to run on.
    pub fn mark(database: &Path) -> Result<Self> {
        let link = database.join(LINK);
        if !link.is_symlink() {
            // Without it, a change of owner only passes for a copy.
            let _ = files::remove(&link).map(|()| symlink("PG_VERSION", &link));
            files::sync(database)?;
        }
        Self::of(database)
    }

    /// Whether nothing but PostgreSQL has written to the files since they were marked as `then`.
    pub fn continues(&self, then: &Self) -> bool {
        let is_untouched =
            self.version_file == then.version_file && self.last_touch <= then.last_touch;
        // `chown -R` touches every file too, but is alone in touching the link without replacing it.
        let has_new_owner = self.version_file.0 == then.version_file.0
            && self
                .link
                .zip(then.link)
                .is_some_and(|(now, then)| now.0 == then.0 && now.1 != then.1);
        (is_untouched || has_new_owner) && self.last_replacement <= then.last_replacement
    }
}

/// A digest of the names, sizes and `mtime`s of all files. If it is taken while PostgreSQL is down, a
/// copy that has the same one holds every file as it was at that moment.
pub fn seal(database: &Path) -> Result<String> {
    let mut digest = blake3::Hasher::new();
    for (path, file) in list(database)?.iter().filter(|(_, file)| file.is_file()) {
        digest.update(path.as_os_str().as_bytes()).update(&[0]);
        digest.update(&file.len().to_le_bytes()).update(&mtime(file).to_le_bytes());
    }
    Ok(digest.finalize().to_string())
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

/// The control file, and those of relations and of transactions' status. A rename changes a `ctime`.
fn is_never_renamed(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().as_bytes();
    let is_data = ["base", "global", "pg_xact"].iter().any(|dir| path.starts_with(dir));
    is_data && (name == b"pg_control" || name.first().is_some_and(u8::is_ascii_digit))
}

fn mtime(file: &Metadata) -> i64 {
    file.mtime().saturating_mul(1_000_000_000).saturating_add(file.mtime_nsec())
}

fn ctime(file: &Metadata) -> i64 {
    file.ctime().saturating_mul(1_000_000_000).saturating_add(file.ctime_nsec())
}

/// Some file systems keep none.
fn birth(file: &Metadata) -> Option<i64> {
    file.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const CHOWN: &str = "chown -R --reference=pg pg";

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
    fn files_that_a_tool_put_back_are_told_from_those_that_postgres_wrote() {
        // `rsync` skips what is unchanged, and renames the rest into place, unless told `--inplace`.
        let rsync = |file| format!("cp -p copy/{file} new; mv new pg/{file}");
        let cases = [
            ("mv pg/pg_wal/01 pg/pg_wal/02; echo > pg/base/2".to_owned(), true),
            (CHOWN.into(), true),
            ("cp -aT copy pg".into(), false),
            ("cp -rT copy pg".into(), false),
            ("cp -p copy/base/1 pg/base".into(), false),
            (rsync("base/1"), false),
            (rsync("pg_wal/01"), false),
            (format!("{}; {CHOWN}", rsync("base/1")), false),
            (format!("cp -aT copy pg; {CHOWN}"), false),
            (format!("rm -r pg; mv copy pg; {CHOWN}"), false),
        ];
        for (script, continues) in cases {
            let place = database();
            let pg = place.path().join("pg");
            let then = Provenance::mark(&pg).unwrap();
            run(place.path(), &format!("cp -a pg copy; sleep 0.15; echo > pg/base/1; {script}"));
            // Without times of birth, less can be told.
            if then.link.is_some() {
                assert_eq!(Provenance::of(&pg).unwrap().continues(&then), continues, "{script}");
            }
        }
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
