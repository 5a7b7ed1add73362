//! Yields one job's changes: from its write set, or from among all the other commands in the log.

use std::collections::VecDeque;
use std::fmt::Display;

use bytes::Bytes;
use interlock_peer::{Peer, Reader};
use interlock_writeset::{JobId, WriteSet, codec};

use super::{Boundary, JobCommand, Source};
use crate::command::Command;
use crate::{Failure, memory};

const READ_BYTES: usize = 256 << 10;

/// Only a wide row makes a piece larger than this.
const ORDINARY_BYTES_MAX: usize = 2 << 20;

/// A piece's buffer may double, and it is copied twice on its way to PostgreSQL.
const FURTHER_COPIES: usize = 3;

pub struct Pieces {
    /// Until its changes have been yielded.
    write_set: Option<Bytes>,
    /// Until the last fragment has been read.
    fragments: Option<FragmentReader>,
}

struct FragmentReader {
    job: JobId,
    reader: Reader,
    /// Commands that have been read from the log, and not yet looked at.
    commands: VecDeque<Bytes>,
    next_number: u64,
    /// The fragments of a piece that is not whole yet.
    partial: Vec<u8>,
    bytes_read: u64,
    bytes_in_all: u64,
}

fn unreadable(error: impl Display) -> Failure {
    Failure::Log(error.to_string())
}

impl Pieces {
    pub fn of(peer: &Peer, source: &Source) -> Self {
        let fragments = source.fragments.map(|fragments| FragmentReader {
            job: source.job,
            reader: peer.reader(fragments.first - 1),
            commands: VecDeque::new(),
            next_number: 0,
            partial: Vec::new(),
            bytes_read: 0,
            bytes_in_all: fragments.bytes,
        });
        Self { write_set: fragments.is_none().then(|| source.write_set.clone()), fragments }
    }

    /// Waits for some whole changes, or for the end of the job's. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Failure> {
        if let Some(encoded) = self.write_set.take() {
            let set: WriteSet = codec::decode(&encoded).map_err(unreadable)?;
            return Ok(Some(encoded.slice_ref(set.changes)));
        }
        while let Some(fragments) = &mut self.fragments {
            match fragments.next().await? {
                Boundary::None => {}
                Boundary::EndOfPiece => {
                    return Ok(Some(std::mem::take(&mut fragments.partial).into()));
                }
                Boundary::EndOfJob => self.fragments = None,
            }
        }
        Ok(None)
    }

    /// For a job that comes in fragments.
    pub fn percent_read(&self) -> Option<u8> {
        let fragments = self.fragments.as_ref()?;
        Some((100 * fragments.bytes_read).checked_div(fragments.bytes_in_all)? as u8)
    }
}

impl FragmentReader {
    /// Adds the next fragment to `partial`, and says what ends with it.
    async fn next(&mut self) -> Result<Boundary, Failure> {
        loop {
            let Some(command) = self.commands.pop_front() else {
                let entries = self.reader.next(READ_BYTES).await.map_err(unreadable)?;
                let proposals = entries.into_iter().filter_map(|entry| entry.proposal);
                self.commands.extend(proposals.flat_map(|proposal| proposal.commands));
                // The log may be ready for ever, and this thread also certifies.
                tokio::task::yield_now().await;
                continue;
            };
            if let (_, Command::Job(job, JobCommand::Changes { number, bytes, boundary })) =
                Command::decode(&command).map_err(unreadable)?
                && job == self.job
                && number == self.next_number
            {
                let length = self.partial.len() + bytes.len();
                if length > ORDINARY_BYTES_MAX && !memory::has_room_for(FURTHER_COPIES * length) {
                    return Err(Failure::OutOfMemory(length));
                }
                self.partial.extend_from_slice(bytes);
                self.bytes_read += bytes.len() as u64;
                self.next_number += 1;
                return Ok(boundary);
            }
        }
    }
}
