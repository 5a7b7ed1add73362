//! Chooses the files of WAL to push next, and lets no segment through that recovery could not read.
//!
//! After a failed flush, Linux keeps pages in its cache that the disk lacks, and may drop them at any
//! moment. So each segment is read once, and the very bytes that were checked are pushed.

use std::fs::File;
use std::io::{ErrorKind, Write};

use nix::sys::memfd::{MFdFlags, memfd_create};
use tokio_postgres::types::PgLsn;

use super::queue::{Segments, WalQueue};
use crate::error::{Context, Error, Result, failed};
use crate::postgres::wal_chain::WalChain;

/// How many files are pushed side by side.
pub const PUSHES_AT_ONCE: usize = 4;

/// Every member's segments have this size, since an import starts the WAL anew otherwise.
const SEGMENT_BYTES: u64 = 16 << 20;

/// A file of WAL, and a copy of it in memory unless it is gone. A crash can bring back the mark of one
/// that was recycled.
pub struct Parcel {
    pub name: String,
    pub copy: Option<File>,
}

/// What is to be done about the files that wait.
pub enum Round {
    Push(Vec<Parcel>),
    /// The stanza cannot go on, for this reason.
    Hole(String),
}

/// Follows one stanza's WAL. After a push has failed, start again with a new one.
#[derive(Default)]
pub struct Outbox {
    chain: WalChain,
    /// The name of the segment that must come next.
    next: Option<String>,
    /// A segment that ends within a record. It is not released before the next has been pushed, so that
    /// the record is checked after a restart too.
    held: Option<String>,
}

impl Outbox {
    /// Reads the oldest few of the files that are `ready`, as far as they are sound.
    pub fn pack(&mut self, queue: &WalQueue, ready: &[String]) -> Result<Round> {
        let mut parcels = Vec::new();
        for name in ready.iter().filter(|it| Some(*it) != self.held.as_ref()).take(PUSHES_AT_ONCE) {
            let path = queue.0.join(name);
            let bytes = match std::fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                bytes => Some(bytes.on("read", &path)?),
            };
            let place = Segments::parse(name, SEGMENT_BYTES).filter(|_| name.len() == 24);
            if let Some((bytes, (segments, number))) = bytes.as_ref().zip(place) {
                let missing = self.next.as_ref().filter(|next| *next != name);
                if missing.is_some() && !parcels.is_empty() {
                    break;
                }
                if let Some(missing) = missing {
                    // It may have been pushed before a crash, which only the repository can tell.
                    self.held.iter().try_for_each(|name| queue.release_now(name))?;
                    return Err(Error::Failed(format!("the segment {missing} is not waiting")));
                }
                let (mut chain, start) = (self.chain.clone(), number * SEGMENT_BYTES);
                let length = if bytes.len() as u64 == SEGMENT_BYTES { Ok(()) } else { Err(start) };
                match length.and_then(|()| chain.follow(start, bytes)) {
                    Ok(()) => (self.chain, self.next) = (chain, Some(segments.name(number + 1))),
                    Err(_) if !parcels.is_empty() => break,
                    Err(lsn) => {
                        return Ok(Round::Hole(format!("WAL at {} is damaged", PgLsn::from(lsn))));
                    }
                }
            }
            let copy = bytes.as_deref().map(in_memory).transpose()?;
            parcels.push(Parcel { name: name.clone(), copy });
        }
        Ok(Round::Push(parcels))
    }

    /// The files that PostgreSQL may recycle, now that the last round has been pushed.
    pub fn delivered(&mut self, parcels: Vec<Parcel>) -> Vec<String> {
        let is_segment = |it: &Parcel| it.name.len() == 24 && it.copy.is_some();
        let newest = parcels.iter().rfind(|it| is_segment(it)).map(|it| it.name.clone());
        let mut names = Vec::from_iter(parcels.into_iter().map(|it| it.name));
        if let Some(newest) = newest {
            names.splice(..0, self.held.take());
            self.held = Some(newest).filter(|_| self.chain.is_within_record());
            names.retain(|name| Some(name) != self.held.as_ref());
        }
        names
    }
}

fn in_memory(bytes: &[u8]) -> Result<File> {
    let copy = memfd_create(c"interlock-wal", MFdFlags::MFD_CLOEXEC);
    let mut copy = File::from(copy.map_err(failed("create a file in memory"))?);
    copy.write_all(bytes).doing("write a file in memory").map(|()| copy)
}
