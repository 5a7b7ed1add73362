//! Reads one job's changes back from the log, among all the other commands.

use std::collections::VecDeque;

use bytes::Bytes;
use interlock_peer::{Peer, Reader};
use interlock_writeset::{JobId, WriteSet, codec};

use super::{Boundary, JobCommand, Source};
use crate::Failure;
use crate::command::Command;

const READ_BYTES: usize = 256 << 10;

pub struct Pieces {
    job: JobId,
    reader: Reader,
    /// Commands that have been read from the log, and not yet looked at.
    commands: VecDeque<Bytes>,
    expected: Expected,
    /// The fragments of a piece that is not whole yet.
    partial: Vec<u8>,
    bytes_read: u64,
    bytes_in_all: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Expected {
    Prepare,
    Fragment(u64),
    Nothing,
}

impl Pieces {
    pub fn of(peer: &Peer, source: Source) -> Self {
        Self {
            job: source.job,
            reader: peer.reader(source.first - 1),
            commands: VecDeque::new(),
            expected: Expected::Prepare,
            partial: Vec::new(),
            bytes_read: 0,
            bytes_in_all: None,
        }
    }

    /// Waits for some whole changes, or for the end of the job's. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Failure> {
        let unreadable = |error: &dyn std::fmt::Display| Failure::Log(error.to_string());
        while self.expected != Expected::Nothing {
            let Some(command) = self.commands.pop_front() else {
                let entries = self.reader.next(READ_BYTES).await.map_err(|it| unreadable(&it))?;
                let proposals = entries.into_iter().filter_map(|entry| entry.proposal);
                self.commands.extend(proposals.flat_map(|proposal| proposal.commands));
                // The log may be ready for ever, and this thread also certifies.
                tokio::task::yield_now().await;
                continue;
            };
            let piece = self.take(&command).map_err(|error| unreadable(&error))?;
            if !piece.is_empty() {
                return Ok(Some(piece));
            }
        }
        Ok(None)
    }

    /// For a job that came in fragments.
    pub fn percent_read(&self) -> Option<u8> {
        Some((100 * self.bytes_read).checked_div(self.bytes_in_all?)? as u8)
    }

    /// Returns the piece that this command completes, which is empty if there is none.
    fn take(&mut self, encoded: &Bytes) -> Result<Bytes, codec::Malformed> {
        let command = match Command::decode(encoded)? {
            (_, Command::Job(job, command)) if job == self.job => command,
            _ => return Ok(Bytes::new()),
        };
        match command {
            JobCommand::Prepare(prepare) if self.expected == Expected::Prepare => {
                self.bytes_in_all = prepare.bytes_to_follow;
                self.expected =
                    self.bytes_in_all.map_or(Expected::Nothing, |_| Expected::Fragment(0));
                Ok(encoded.slice_ref(codec::decode::<WriteSet>(prepare.write_set)?.changes))
            }
            JobCommand::Changes { number, bytes, boundary }
                if self.expected == Expected::Fragment(number) =>
            {
                self.partial.extend_from_slice(bytes);
                self.bytes_read += bytes.len() as u64;
                let is_last = boundary == Boundary::EndOfJob;
                self.expected =
                    if is_last { Expected::Nothing } else { Expected::Fragment(number + 1) };
                let is_whole = boundary != Boundary::None;
                Ok(if is_whole { std::mem::take(&mut self.partial).into() } else { Bytes::new() })
            }
            _ => Ok(Bytes::new()),
        }
    }
}
