//! Where tests keep their files.
//!
//! `scripts/test` names a directory in memory, since flushes to one disk would bound how many
//! groups can run at once. The tests in nextest's group `disk` stay on a real disk.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{env, thread};

use tempfile::TempDir;

/// A directory that is removed when dropped, and that PostgreSQL's user can enter.
pub fn scratch_dir() -> TempDir {
    dir_with_mode(0o755)
}

/// Whether nextest runs this test, and not among those of faults.
pub fn is_plain_story() -> bool {
    env::var("NEXTEST_TEST_GROUP").is_ok_and(|group| group != "disk")
}

pub fn dir_with_mode(mode: u32) -> TempDir {
    let needs_disk = env::var("NEXTEST_TEST_GROUP").is_ok_and(|group| group == "disk");
    let parent = in_memory().filter(|_| !needs_disk).unwrap_or_else(env::temp_dir);
    let mut builder = tempfile::Builder::new();
    builder.prefix("interlock-test-").permissions(Permissions::from_mode(mode));
    builder.tempdir_in(parent).expect("could not create a temporary directory")
}

/// A directory that stays if its test fails, for what a second run would not show again.
pub struct Evidence(TempDir);

/// It lies outside the directory in memory, which is removed after each run.
pub fn evidence_dir() -> Evidence {
    Evidence(TempDir::with_prefix("interlock-evidence-").expect("could not create a directory"))
}

impl Evidence {
    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Evidence {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("kept {}", self.path().display());
        }
    }
}

/// Where the groups of this run share one result of `initdb`.
pub fn template() -> Option<PathBuf> {
    in_memory().map(|dir| dir.join("template"))
}

fn in_memory() -> Option<PathBuf> {
    env::var_os("INTERLOCK_SCRATCH").map(PathBuf::from)
}
