//! The record of a batch, which a member that archives its WAL writes into that WAL.
//!
//! PostgreSQL can recover only to the end of one of its own transactions, and that is a whole batch,
//! committed whenever this member got to it. The record says which commits the batch holds, when each
//! was proposed and what it changes. So a restore can stop at the record, and apply the first few.

use std::time::SystemTime;

use bytes::Bytes;
use interlock_changes::Summary;
use interlock_writeset::{MemberId, Position, codec};
use serde::{Deserialize, Serialize};

use super::{Task, Work};

/// How far ahead of this member's clock another's is believed to be.
const SKEW_MICROS_MAX: i64 = 1_000_000;

/// A batch that is about to commit. Archives keep these, so a new format needs a new
/// [prefix](interlock_link::BATCH_RECORD_PREFIX).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchRecord {
    /// The position of the data at this point of the WAL.
    pub after: Position,
    pub commits: Vec<RecordedCommit>,
}

/// One commit of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedCommit {
    pub position: Position,
    /// In microseconds since 1970. It lies between the client's `COMMIT` and the answer to it, and
    /// rises with the position.
    pub time: i64,
    /// The member that its client was connected to.
    pub member: MemberId,
    pub content: CommitContent,
}

/// What a record keeps of a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitContent {
    Changes(Bytes),
    /// For a commit that goes alone. It is never the first part of a batch, and may be huge.
    Summary(String),
}

impl BatchRecord {
    pub(super) fn of(after: Position, commits: &[(Position, Work)]) -> Self {
        let record = |(position, work): &(Position, Work)| {
            let (time, member) = work.origin.expect("every commit was stamped");
            let content = match work.alone {
                true => CommitContent::Summary(summary_of(&work.changes)),
                false => CommitContent::Changes(work.changes.clone()),
            };
            RecordedCommit { position: *position, time, member, content }
        };
        Self { after, commits: commits.iter().map(record).collect() }
    }

    /// Replaces the summary of a batch of one commit.
    pub(crate) fn summarized_as(mut self, summary: &str) -> Self {
        self.commits.iter_mut().for_each(|it| it.content = CommitContent::Summary(summary.into()));
        self
    }

    /// The `record` of an [`interlock_link::Batch`].
    pub(crate) fn encode(record: Option<&Self>) -> Vec<u8> {
        record.map(codec::encode).unwrap_or_default()
    }
}

impl RecordedCommit {
    /// Says in a line what it changes.
    pub fn summary(&self) -> String {
        match &self.content {
            CommitContent::Changes(changes) => summary_of(changes),
            CommitContent::Summary(summary) => summary.clone(),
        }
    }
}

fn summary_of(changes: &[u8]) -> String {
    let mut summary = Summary::default();
    summary.add(changes);
    summary.to_string()
}

/// Gives each commit its time: the latest at which any command up to it was proposed.
///
/// A command is proposed before it has a position, and a commit is answered after all before it have
/// theirs. So that time is no later than the answer.
#[derive(Default)]
pub(super) struct CommitClock(i64);

impl CommitClock {
    /// Takes in the next command, and prepares its commit, if it has one, for being recorded.
    pub fn stamp(&mut self, member: MemberId, proposed_at: i64, task: Option<&mut Task>) {
        if proposed_at > self.0 {
            self.0 = proposed_at.min(now_micros() + SKEW_MICROS_MAX).max(self.0);
        }
        let Some(Task::Apply(work)) = task else { return };
        work.origin = Some((self.0, work.job_origin.unwrap_or(member)));
    }
}

/// The time by this machine's clock, in microseconds since 1970.
pub fn now_micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_rise_and_a_clock_that_is_far_ahead_is_not_believed() {
        let mut clock = CommitClock::default();
        let [first, overtaken, later, absurd] = [20, 10, 30, i64::MAX].map(|proposed_at| {
            let mut task = Task::Apply(Work::default());
            clock.stamp(MemberId(1), proposed_at, Some(&mut task));
            let Task::Apply(work) = task else { unreachable!() };
            work.origin.unwrap().0
        });
        assert_eq!([first, overtaken, later], [20, 20, 30]);
        assert!(absurd <= now_micros() + SKEW_MICROS_MAX);
    }
}
