//! State transfer: a member takes another's database, physically, while the group goes on.
//!
//! The decisions are in [`interlock_peer::transfer`]; this is their shell.
//! `README.md` beside this file says why it is safe, and what a crash at each step leaves behind.

mod aside;
mod backup;
mod donor;
mod download;
mod incoming;
mod longer_log;
mod pages;
mod pieces;
mod recipient;
mod turn;

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
pub use donor::{Donations, donate, willingness};
pub use incoming::discard_wal;
use interlock_peer::LogBase;
pub use pieces::serve as serve_pieces;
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
    /// The major version of the donor's PostgreSQL, which the recipient must run too.
    postgres_major: u32,
}

/// What a recipient says after the offer, on the same stream.
#[derive(Serialize, Deserialize)]
enum Want {
    /// It has accepted the offer.
    Listing,
    /// The segments that have filled since it last asked.
    Wal,
    /// It has every piece.
    End,
}

/// What a recipient says on each of its further streams: it wants a piece of a file of the listing, of
/// which it holds the pages with these digests.
#[derive(Serialize, Deserialize)]
struct PieceRequest {
    file: usize,
    offset: u64,
    len: usize,
    digests: Vec<pages::Digest>,
}

/// What a donor says after the offer. Each [`Want`] and each [`PieceRequest`] is answered in turn.
#[derive(Serialize, Deserialize)]
enum Part {
    Heartbeat,
    /// With the number by which further streams name this offer.
    Listing(u64, Listing),
    Patch(Bytes),
    Wal {
        name: String,
        offset: u64,
        len: usize,
        patch: Bytes,
    },
    /// No full segment is left to send.
    WalSent,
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
        interlock_golden::current::<PieceRequest>("transfer-piece-request");
        interlock_golden::current::<Part>("transfer-reply");
        interlock_golden::current::<interlock_peer::transfer::Willingness>("transfer-willingness");
    }
}
