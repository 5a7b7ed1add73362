//! Chooses the jobs that a member with a backlog begins before their commits come up.
//!
//! A job's reservation keeps all that it depends on unchanged from its `Prepare` to its commit. So it may be
//! run anywhere in between, however long ago that part of the log was written, as the others' trials were.

use std::collections::BTreeMap;

use interlock_peer::{Index, Peer, Reader};
use interlock_writeset::{JobId, Position};
use rustc_hash::FxHashSet;

use super::READ_BYTES;
use super::voids::unreadable;
use crate::Failure;
use crate::command::Command;
use crate::jobs::{Job, JobCommand, Source, Vote};

pub struct HeadStarts {
    /// A job that was prepared up to here may be what ended an earlier life of PostgreSQL.
    barred_through: Position,
    /// The jobs whose commits have been read, with the positions of those, by where they were prepared.
    committed: BTreeMap<Position, (Position, Source)>,
    /// Reads past what the schedule has room for, and has got to this entry.
    lookout: Option<(Reader, Index)>,
    /// The jobs that some member is ready for in that part of the log.
    vouched: FxHashSet<JobId>,
}

impl HeadStarts {
    pub fn after(barred_through: Position) -> Self {
        let (committed, vouched) = Default::default();
        Self { barred_through, committed, lookout: None, vouched }
    }

    /// Notes that a job has ended at `position`. It has a `source` if it has committed.
    pub fn ended(&mut self, job: JobId, position: Position, source: Option<Source>) {
        self.vouched.remove(&job);
        if let Some(source) = source.filter(|it| self.allows(it)) {
            self.committed.insert(source.prepared_at, (position, source));
        }
    }

    /// Takes a committed job that needs nothing past `applied`, with the position of its commit.
    pub fn next_committed(&mut self, applied: Position) -> Option<(Position, Source)> {
        Some(self.committed.first_entry().filter(|it| *it.key() <= applied)?.remove())
    }

    pub fn allows(&self, source: &Source) -> bool {
        source.prepared_at > self.barred_through && !source.is_shed()
    }

    /// Whether some member has got through this open job. Otherwise it may crash whoever tries it.
    pub fn is_vouched_for(&self, job: &Job) -> bool {
        job.ready_count() > 0 || self.vouched.contains(&job.id())
    }

    /// Looks for votes a little further past the entry `read`. Safe to cancel.
    pub async fn look_ahead(&mut self, peer: &Peer, read: Index) -> Result<(), Failure> {
        self.lookout.take_if(|(_, index)| *index < read);
        let (reader, index) = self.lookout.get_or_insert_with(|| (peer.reader(read), read));
        for entry in reader.next(READ_BYTES).await.map_err(unreadable)? {
            *index = entry.index;
            for bytes in entry.proposal.iter().flat_map(|it| &it.commands) {
                // What cannot be decoded is the state machine's to report.
                if let Ok((_, Command::Job(job, JobCommand::Vote(Vote::Ready)))) =
                    Command::decode(bytes)
                {
                    self.vouched.insert(job);
                }
            }
        }
        Ok(())
    }

    pub fn stop_looking(&mut self) {
        if self.lookout.take().is_some() {
            self.vouched = FxHashSet::default();
        }
    }
}
