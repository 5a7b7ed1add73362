//! Finds the place in the WAL at which a restore must stop. It does no I/O of its own.

use std::cmp::Reverse;
use std::ops::Range;

use interlock_replicator::{BatchRecord, CommitContent, RecordedCommit};
use interlock_writeset::Position;

use super::RecoveryTarget;
use crate::error::Result;

/// The record of a batch, and where in the WAL it begins.
#[derive(Clone, Debug)]
pub struct Located {
    pub lsn: u64,
    pub record: BatchRecord,
}

/// How to get to a target: recover up to `lsn`, and then apply `rest`.
#[derive(Debug)]
pub struct Stop {
    pub lsn: u64,
    /// Whether the record at `lsn` is replayed too. The data may then turn out to be short of `after`.
    pub is_inclusive: bool,
    /// The position of the data at `lsn`.
    pub after: Position,
    /// The commits of the target's own batch that come before the target.
    pub rest: Vec<RecordedCommit>,
    pub last_kept: RecordedCommit,
    pub first_omitted: Option<RecordedCommit>,
}

/// Where a target lies among the records.
pub struct Found {
    /// The last record that is wholly before the target.
    pub before: Option<Located>,
    /// The segment of the first record that is not.
    pub segment: Option<u64>,
    /// That record, and the later ones of its segment.
    pub from: Vec<Located>,
}

impl RecoveryTarget {
    /// Whether a restore to this target leaves out the commit.
    pub fn omits(self, commit: &RecordedCommit) -> bool {
        match self {
            Self::Time(time) => commit.time >= time.as_microsecond(),
            Self::Position(position) => commit.position >= position,
            Self::End => false,
        }
    }
}

/// Bisects the segments. `read` returns the records that begin in one, which may be none.
pub fn bisect(
    Range { start: mut low, end: mut high }: Range<u64>,
    target: RecoveryTarget,
    mut read: impl FnMut(u64) -> Result<Vec<Located>>,
) -> Result<Found> {
    let mut found = Found { before: None, segment: None, from: Vec::new() };
    while low < high {
        let middle = low.midpoint(high);
        let (mut segment, mut records) = (middle, read(middle)?);
        while records.is_empty() && segment + 1 < high {
            segment += 1;
            records = read(segment)?;
        }
        let omits = |it: &Located| it.record.commits.iter().any(|commit| target.omits(commit));
        let from = records.split_off(records.iter().position(omits).unwrap_or(records.len()));
        if !from.is_empty() {
            (found.segment, found.from, high) = (Some(segment), from, middle);
        }
        match records.pop() {
            Some(before) => (found.before, low) = (Some(before), segment + 1),
            None => high = middle,
        }
    }
    Ok(found)
}

impl Found {
    /// Reads on, in segments before `end`, until the data is past the first commit to leave out. A batch
    /// that failed may be tried again much later, once one of its commits has been voided.
    pub fn add_later_tries(
        &mut self,
        end: u64,
        target: RecoveryTarget,
        mut read: impl FnMut(u64) -> Result<Vec<Located>>,
    ) {
        let Some((segment, omitted)) = self.segment.zip(self.first_omitted(target)) else { return };
        let position = omitted.position;
        for segment in segment + 1..end {
            if self.from.last().is_some_and(|it| it.record.after >= position) {
                break;
            }
            // Damage beyond the target must not prevent a restore.
            let Ok(records) = read(segment) else { break };
            self.from.extend(records);
        }
    }

    fn first_omitted(&self, target: RecoveryTarget) -> Option<&RecordedCommit> {
        self.from.first()?.record.commits.iter().find(|commit| target.omits(commit))
    }

    /// The last record before the target, if it has only a summary of its commit.
    pub fn last_if_alone(&self) -> Option<&Located> {
        let is_summary = |it: &RecordedCommit| matches!(it.content, CommitContent::Summary(_));
        self.before.as_ref().filter(|it| it.record.commits.iter().any(is_summary))
    }

    /// How to get to the target, unless it lies outside of the records or in a gap between them.
    pub fn stop(&self, target: RecoveryTarget) -> Option<Stop> {
        let before = self.before.as_ref()?;
        let last_before = before.record.commits.last()?;
        if target == RecoveryTarget::End {
            return self.last_if_alone().is_none().then(|| Stop::within(before, last_before, None));
        }
        let (first, omitted) = (&self.from.first()?.record, self.first_omitted(target)?);
        // A batch that failed is tried again, perhaps without a commit that was voided meanwhile. Of
        // the tries that leave least to apply, only the first is sure to precede a `setval`.
        let holds =
            |it: &&Located| it.record.commits.iter().any(|it| it.position == omitted.position);
        let best = self.from.iter().filter(holds).min_by_key(|it| Reverse(it.record.after))?;
        let commits = self.from.iter().flat_map(|it| &it.record.commits);
        let previous = commits.rev().find(|it| it.position == best.record.after);
        (first.after <= last_before.position)
            .then(|| Stop::within(best, previous.unwrap_or(last_before), Some(omitted.clone())))
    }
}

impl Stop {
    /// Replays the batch `at`, in the hope that it has committed at `lsn` or before.
    pub fn through(at: &Located, lsn: u64) -> Self {
        let last_kept = at.record.commits.last().expect("a batch has a commit").clone();
        let after = last_kept.position;
        Self { lsn, is_inclusive: true, after, rest: Vec::new(), last_kept, first_omitted: None }
    }

    fn within(
        at: &Located,
        before: &RecordedCommit,
        first_omitted: Option<RecordedCommit>,
    ) -> Self {
        let is_kept = |commit: &&RecordedCommit| {
            first_omitted.as_ref().is_none_or(|it| commit.position < it.position)
                && matches!(commit.content, CommitContent::Changes(_))
        };
        let rest: Vec<_> = at.record.commits.iter().take_while(is_kept).cloned().collect();
        let after = at.record.after;
        let last_kept = rest.last().cloned();
        let last_kept = last_kept.unwrap_or(RecordedCommit { position: after, ..before.clone() });
        Self { lsn: at.lsn, is_inclusive: false, after, rest, last_kept, first_omitted }
    }
}

#[cfg(test)]
mod tests {
    use interlock_writeset::MemberId;

    use super::*;

    /// Segments of batches of positions. A batch's LSN is its first position.
    fn stop(segments: &[&[&[u64]]], target: RecoveryTarget) -> Option<(u64, Vec<u64>)> {
        let commit = |&at: &u64| RecordedCommit {
            position: Position(at),
            time: at as i64,
            member: MemberId(1),
            content: CommitContent::Changes(Default::default()),
        };
        let batch = |all: &&[u64]| {
            let commits = all.iter().map(commit).collect();
            Located { lsn: all[0], record: BatchRecord { after: Position(all[0] - 1), commits } }
        };
        let read = |segment: u64| Ok(segments[segment as usize].iter().map(batch).collect());
        let mut found = bisect(0..segments.len() as u64, target, read).unwrap();
        found.add_later_tries(segments.len() as u64, target, read);
        let stop = found.stop(target)?;
        Some((stop.lsn, stop.rest.iter().map(|it| it.position.0).collect()))
    }

    #[test]
    fn every_position_is_reached_wherever_the_empty_segments_lie() {
        let full: [&[&[u64]]; 4] = [&[&[1]], &[&[2, 3, 4], &[5]], &[&[6, 7]], &[&[8], &[9, 10]]];
        for empty in 0..3usize.pow(5) {
            let mut segments = Vec::new();
            for at in 0..5 {
                segments.extend(vec![&[][..]; empty / 3usize.pow(at) % 3]);
                segments.extend(full.get(at as usize));
            }
            for target in 0..13 {
                let batch = full.concat().into_iter().skip(1).find(|it| it.contains(&target));
                let expected = batch.map(|it| (it[0], (it[0]..target).collect()));
                assert_eq!(stop(&segments, RecoveryTarget::Position(Position(target))), expected);
            }
            assert_eq!(stop(&segments, RecoveryTarget::End), Some((9, vec![9, 10])));
        }
    }

    #[test]
    fn a_target_in_a_gap_is_not_reached_and_the_last_try_of_a_batch_counts() {
        let before = |position| RecoveryTarget::Position(Position(position));
        assert_eq!(stop(&[&[&[1]], &[], &[&[7, 8]]], before(4)), None);
        assert_eq!(stop(&[&[&[1], &[2, 3, 4], &[2], &[3], &[4]]], before(4)), Some((4, vec![])));
    }

    #[test]
    fn a_commit_that_was_voided_in_a_later_segment_is_not_applied() {
        // Position 3 fails, and the group is stuck until it is voided.
        let segments: [&[&[u64]]; 5] =
            [&[&[1]], &[], &[&[2, 3, 4], &[2], &[3]], &[], &[&[3], &[4], &[5]]];
        assert_eq!(stop(&segments, RecoveryTarget::Position(Position(4))), Some((4, vec![])));
    }
}
