//! What `eject` leaves in a database while it works on it, so that the next run can go on.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::error::{Context, Result};
use crate::integrity::provenance::{CHECKED_MARK_PREFIX, birth};
use crate::storage::files;

/// Lies in the database from the first change to its catalogs to the last. It holds the position, and
/// the name of the group's database.
pub const UNFINISHED_EJECT: &str = "interlock_eject";

/// What has shown that a copy's files are whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    Manifest,
    Seal,
    None,
}

/// Says that a database's files were checked, and that only `eject` has run PostgreSQL on them since.
///
/// It is an empty file, so that it appears at once. Its name ties it to the very files that were checked,
/// so it vouches for no copy of them.
pub struct Mark {
    pub path: PathBuf,
    pub proof: Proof,
}

impl Mark {
    pub fn find(database: &Path) -> Option<Self> {
        let marks =
            [Proof::Manifest, Proof::Seal, Proof::None].map(|it| Self::of(database, it).ok());
        marks.into_iter().flatten().find(|mark| mark.path.exists())
    }

    /// Whether an `eject` has begun there, and has neither ended nor been refused.
    pub fn is_ejecting(database: &Path) -> bool {
        Self::find(database).is_some() || database.join(UNFINISHED_EJECT).exists()
    }

    pub fn set(database: &Path, proof: Proof) -> Result<()> {
        let path = Self::of(database, proof)?.path;
        if !path.exists() {
            File::create_new(&path).on("create", &path)?;
        }
        files::sync(database)
    }

    fn of(database: &Path, proof: Proof) -> Result<Self> {
        let version = database.join("PG_VERSION");
        let file = fs::metadata(&version).on("read", &version)?;
        let (inode, birth) = (file.ino(), birth(&file).unwrap_or(0));
        let path = database.join(format!("{CHECKED_MARK_PREFIX}{proof:?}_{inode}_{birth}"));
        Ok(Self { path, proof })
    }
}
