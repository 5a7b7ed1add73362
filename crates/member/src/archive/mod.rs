//! Point-in-time recovery, with pgBackRest. README.md has the design.

mod archiver;
mod choice;
mod histories;
mod outbox;
mod pgbackrest;
mod queue;
mod reader;
mod search;

use std::path::PathBuf;

pub(crate) use archiver::{archive_the_rest, forget_unless_archiving, keep_archiving};
pub use choice::Coverage;
pub use interlock_replicator::RecordedCommit;
use interlock_writeset::Position;
pub use jiff::Timestamp;
pub(crate) use pgbackrest::{PgBackRest, StanzaInfo};
pub(crate) use queue::Segments;
pub(crate) use reader::RestorePlan;
use serde::{Deserialize, Serialize};

/// A pgBackRest repository, and the stanzas in it that are meant.
#[derive(Clone, Debug)]
pub struct Archive {
    /// The `pgbackrest.conf` that says where the repository is.
    pub pgbackrest_config: PathBuf,
    /// How the names of the stanzas begin. A name is a group's id, a member's, and a time.
    pub stanza_prefix: String,
}

/// The first commit that a restore leaves out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryTarget {
    /// The first whose time is this or later.
    Time(Timestamp),
    /// The first whose position is this or later.
    Position(Position),
    /// None that the archive holds.
    End,
}

/// How a member's archiving goes. Times are in seconds since 1970, and 0 means never.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub stanza: Option<String>,
    /// Every commit that was acknowledged before this time is in the stanza's WAL.
    pub archived_until: i64,
    /// When the stanza's newest backup ended.
    pub last_backup: i64,
    /// WAL that waits on this member's disk to be archived.
    pub queued_bytes: u64,
    /// Why the last attempt to archive WAL failed, if it did.
    pub wal_error: Option<String>,
    /// Why the last attempt at a backup failed, if it did.
    pub backup_error: Option<String>,
}

impl ArchiveStatus {
    /// What is wrong, if anything.
    pub fn warning(&self) -> Option<String> {
        let wal = self.wal_error.as_ref().map(|error| format!("archiving fails: {error}"));
        wal.or_else(|| Some(format!("backups fail: {}", self.backup_error.as_ref()?)))
    }
}

/// The time of a commit.
pub fn time_of(commit: &RecordedCommit) -> Timestamp {
    Timestamp::from_microsecond(commit.time).unwrap_or_default()
}
