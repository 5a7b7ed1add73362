//! State transfer: a member takes another's database, physically, while the group goes on.
//!
//! The decisions are in [`interlock_peer::transfer`]; this is their shell.
//! `README.md` beside this file says why it is safe, and what a crash at each step leaves behind.

mod backup;
mod donor;
mod download;
mod incoming;
mod longer_log;
mod pages;
mod recipient;

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
pub use donor::{Donations, donate, willingness};
use interlock_peer::LogBase;
pub use recipient::{OVERFLOWED, accept_copy, examine, secure_database};
use serde::{Deserialize, Serialize};

/// A donor that is waiting for its PostgreSQL says so this often.
const HEARTBEAT: Duration = Duration::from_millis(500);

/// Files travel in pieces of up to this size.
const PIECE_BYTES_MAX: usize = 256 << 10;

/// Everything besides PostgreSQL's files that is needed to follow the log from one index.
#[derive(Serialize, Deserialize)]
struct Offer {
    base: LogBase,
    checkpoint: Bytes,
}

/// What a recipient says after the offer.
#[derive(Serialize, Deserialize)]
enum Want {
    /// It has accepted the offer.
    Listing,
    /// A piece of a file of the listing, of which it holds the pages with these digests.
    Piece {
        file: usize,
        offset: u64,
        len: usize,
        digests: Vec<pages::Digest>,
    },
    End,
}

/// What a donor says after the offer. Each [`Want`] is answered in turn, and WAL comes in between.
#[derive(Serialize, Deserialize)]
enum Part {
    Heartbeat,
    Listing(Listing),
    Patch(Bytes),
    Wal {
        name: String,
        offset: u64,
        len: usize,
        patch: Bytes,
    },
    /// The contents of `backup_label`. All WAL that the copy needs has been sent.
    End(String),
    Failure(String),
}

/// The donor's data directory just after the backup began. Replaying the WAL makes, extends and
/// removes whatever changes later.
#[derive(Default, Serialize, Deserialize)]
struct Listing {
    /// Parents come first.
    directories: Vec<PathBuf>,
    files: Vec<ListedFile>,
}

#[derive(Clone, Serialize, Deserialize)]
struct ListedFile {
    path: PathBuf,
    len: u64,
    /// Only for a file of a relation that was last written before the backup began.
    version: Option<Version>,
}

/// Changes whenever a file is written or replaced.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Version {
    inode: u64,
    len: u64,
    ctime: (i64, i64),
}

impl Version {
    fn of(file: &Metadata) -> Self {
        Self { inode: file.ino(), len: file.len(), ctime: (file.ctime(), file.ctime_nsec()) }
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::current::<Offer>("transfer-offer");
        interlock_golden::current::<Want>("transfer-request");
        interlock_golden::current::<Part>("transfer-reply");
        interlock_golden::current::<interlock_peer::transfer::Willingness>("transfer-willingness");
    }
}
