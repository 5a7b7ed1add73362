//! Cuts the certified commits into batches that appliers can work on side by side.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use interlock_changes::Change;
use interlock_link::Phase;
use interlock_writeset::{MemberId, Position};

use super::BatchRecord;
use crate::jobs::Source;

/// Commits in one batch. More would save little, and hold back the first of them for longer.
const BATCH_COMMITS_MAX: usize = 256;

/// A batch is closed once it holds this much, so that large commits spread over the appliers.
const BATCH_BYTES_MAX: usize = 256 << 10;

/// A batch costs a wake-up and a PostgreSQL commit. So it joins others only with this many commits
/// for each of them. A member that keeps up uses few appliers, and one with a backlog uses all.
const OVERLAP_COMMITS_MIN: usize = 16;

/// Certified commits held in memory. Past either limit the log is left on disk.
const WAITING_TASKS_MAX: usize = 4096;
const WAITING_BYTES_MAX: usize = 8 << 20;

#[derive(Clone, Debug)]
pub enum Task {
    Apply(Work),
    /// Pause here, with this token.
    Mark(u64),
}

impl Task {
    pub fn commit_of(job: Source, origin: MemberId) -> Self {
        Self::Apply(Work {
            alone: true,
            write_set: job.write_set.clone(),
            job: Some(job),
            job_origin: Some(origin),
            ..Work::default()
        })
    }
}

#[derive(Clone, Debug, Default)]
pub struct Work {
    pub changes: Bytes,
    /// The whole encoded write set, if the changes are a transaction's.
    pub write_set: Bytes,
    pub depends_on: Position,
    pub alone: bool,
    /// The state machine's, once this commit is in it.
    pub digest: u64,
    /// Set for a job's commit. Its worker has the changes.
    pub job: Option<Source>,
    /// The member of that job's client. Its commit is proposed by whoever casts the last vote.
    pub job_origin: Option<MemberId>,
    /// Its time and its member, if this member writes a [`BatchRecord`] of each batch.
    pub origin: Option<(i64, MemberId)>,
}

/// The owned form of [`interlock_link::Batch`].
#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub after: Position,
    pub upto: Position,
    pub digest: u64,
    pub commits: usize,
    pub write_sets: Vec<(Bytes, Phase)>,
    /// The position of each of those.
    pub positions: Vec<Position>,
    /// Set if the batch is this job's commit, and nothing else.
    pub job: Option<Source>,
    /// Set if this member archives its WAL.
    pub record: Option<BatchRecord>,
}

#[derive(Debug)]
pub enum Next {
    Batch(Batch),
    /// Exactly the commits before this mark are visible, until `next` is called again.
    Mark(u64, Position),
}

struct UnderWay {
    first: Position,
    upto: Position,
    alone: bool,
    after: Position,
    /// Kept in case the batch fails.
    commits: Vec<(Position, Work)>,
}

pub struct Schedule {
    /// The last position that was pushed.
    certified: Position,
    /// The `upto` of the last batch that was handed out.
    dispatched: Position,
    waiting: VecDeque<(Position, Task)>,
    waiting_bytes: usize,
    under_way: VecDeque<UnderWay>,
    /// Each commit in this range goes alone.
    isolated: Option<RangeInclusive<Position>>,
}

impl Schedule {
    /// Resumes after position `certified`, for a PostgreSQL that holds all up to `stored`.
    pub fn new(certified: Position, stored: Position) -> Self {
        let (waiting, under_way) = (VecDeque::new(), VecDeque::new());
        Self { certified, dispatched: stored, waiting, waiting_bytes: 0, under_way, isolated: None }
    }

    /// Every commit up to here is visible.
    pub fn applied(&self) -> Position {
        let under_way = self.under_way.front().map(|batch| batch.first);
        let first_missing = under_way.or(self.waiting.front().map(|&(position, _)| position));
        first_missing.map_or(self.certified, |position| Position(position.0 - 1))
    }

    /// Whether the log has been read as far as PostgreSQL had got. Until then, a job that seems
    /// open may have committed there already.
    pub fn has_caught_up_with_postgres(&self) -> bool {
        self.certified >= self.dispatched
    }

    /// Whether the commit at `position` is neither in PostgreSQL nor under way.
    pub fn is_yet_to_come(&self, position: Position) -> bool {
        position > self.dispatched
    }

    pub fn has_room(&self) -> bool {
        self.waiting.len() < WAITING_TASKS_MAX && self.waiting_bytes < WAITING_BYTES_MAX
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How many of the waiting tasks lie at `position` or before.
    pub fn waiting_through(&self, position: Position) -> usize {
        self.waiting.partition_point(|&(at, _)| at <= position)
    }

    /// Takes the next position, with what there is to do for it.
    pub fn push(&mut self, position: Position, task: Option<Task>) {
        assert_eq!(position, self.certified.next());
        self.certified = position;
        // After a restart the log is certified again from the checkpoint, but applied only from
        // where PostgreSQL stands.
        if let Some(task) = task.filter(|_| position > self.dispatched) {
            if let Task::Apply(work) = &task {
                self.waiting_bytes += work.changes.len();
            }
            self.waiting.push_back((position, task));
        }
    }

    /// What a free applier should do now, with at most `commits_max` commits.
    pub fn next(&mut self, commits_max: usize) -> Option<Next> {
        let idle = self.under_way.is_empty();
        if let Some((position, Task::Apply(work))) = self.waiting.front_mut() {
            work.alone |= self.isolated.as_ref().is_some_and(|range| range.contains(position));
        }
        match *self.waiting.front()? {
            (position, Task::Mark(token)) if idle => {
                self.waiting.pop_front();
                Some(Next::Mark(token, position))
            }
            (first, Task::Apply(Work { alone, .. }))
                if commits_max > 0 && (idle || !alone && self.may_overlap()) =>
            {
                let (batch, commits) =
                    self.cut(if alone { 1 } else { commits_max.min(BATCH_COMMITS_MAX) });
                let Batch { after, upto, .. } = batch;
                self.under_way.push_back(UnderWay { first, upto, alone, after, commits });
                self.dispatched = batch.upto;
                Some(Next::Batch(batch))
            }
            _ => None,
        }
    }

    /// A batch has committed. So have all before it, even if their news is still on the way.
    /// Says whether they did more than raise sequences' ceilings or pulse, which goes on while writers are
    /// held up.
    pub fn committed(&mut self, upto: Position) -> bool {
        let is_ceiling_or_pulse = |work: &Work| {
            work.write_set.is_empty() && work.changes.is_empty()
                || matches!(Change::read_all(&work.changes).next(), Some(Ok(Change::Sequence(_))))
        };
        let ended = self.under_way.iter().filter(|batch| batch.upto <= upto);
        let has_served =
            ended.flat_map(|batch| &batch.commits).any(|(_, work)| !is_ceiling_or_pulse(work));
        self.under_way.retain(|batch| batch.upto > upto);
        has_served
    }

    /// From now on, applies each commit in `range` in a batch of its own.
    pub fn isolate(&mut self, range: RangeInclusive<Position>) {
        let old = self.isolated.take().filter(|old| *old.end() > self.applied());
        let old = old.unwrap_or(range.clone());
        self.isolated = Some(*old.start().min(range.start())..=*old.end().max(range.end()));
    }

    /// Takes back all batches that are under way, none of which will commit, and isolates the
    /// commits of the first. Returns its commit if that was alone already.
    pub fn take_back(&mut self) -> Option<(Position, Work)> {
        let failed = self.under_way.front()?;
        let culprit = failed.alone.then(|| failed.commits[0].clone());
        self.dispatched = failed.after;
        self.isolate(failed.first..=failed.upto);
        for (position, work) in self.under_way.drain(..).flat_map(|batch| batch.commits).rev() {
            self.waiting_bytes += work.changes.len();
            self.waiting.push_front((position, Task::Apply(work)));
        }
        culprit
    }

    /// From the first commit that is under way to the last.
    pub fn under_way(&self) -> Option<RangeInclusive<Position>> {
        Some(self.under_way.front()?.first..=self.under_way.back()?.upto)
    }

    /// The last commit that was handed out, if it is still under way.
    pub fn last_handed_out(&self) -> Option<&Work> {
        self.under_way.back()?.commits.last().map(|(_, work)| work)
    }

    /// The record of the last batch that was handed out, if it is still under way.
    pub fn record_of_last(&self) -> Option<BatchRecord> {
        self.under_way.back().map(|batch| BatchRecord::of(batch.after, &batch.commits))
    }

    pub fn waiting(&self) -> impl Iterator<Item = (Position, &Work)> {
        self.waiting.iter().filter_map(|(position, task)| match task {
            Task::Apply(work) => Some((*position, work)),
            Task::Mark(_) => None,
        })
    }

    fn may_overlap(&self) -> bool {
        let commits_min = OVERLAP_COMMITS_MIN * self.under_way.len();
        self.under_way.iter().all(|batch| !batch.alone)
            && (self.waiting.len() >= commits_min || self.waiting_bytes >= BATCH_BYTES_MAX)
    }

    fn cut(&mut self, commits_max: usize) -> (Batch, Vec<(Position, Work)>) {
        // With nothing under way, log order within the batch meets every dependency.
        let visible = (!self.under_way.is_empty()).then(|| self.applied());
        let mut batch = Batch { after: self.dispatched, ..Batch::default() };
        let mut bytes = 0;
        let mut commits = Vec::with_capacity(commits_max.min(self.waiting.len()));
        let is_isolated = |at: &Position| self.isolated.as_ref().is_some_and(|it| it.contains(at));
        while batch.commits < commits_max && bytes < BATCH_BYTES_MAX {
            let joins = |(position, task): &mut (Position, Task)| match task {
                Task::Apply(work) => batch.commits == 0 || !work.alone && !is_isolated(position),
                Task::Mark(_) => false,
            };
            let Some((position, Task::Apply(work))) = self.waiting.pop_front_if(joins) else {
                break;
            };
            (batch.upto, batch.digest) = (position, work.digest);
            batch.job.clone_from(&work.job);
            batch.commits += 1;
            bytes += work.changes.len();
            if !work.changes.is_empty() {
                let late = visible.is_some_and(|visible| work.depends_on > visible);
                let phase = if late { Phase::Late } else { Phase::Early };
                batch.write_sets.push((work.changes.clone(), phase));
                batch.positions.push(position);
            }
            commits.push((position, work));
        }
        self.waiting_bytes -= bytes;
        (batch, commits)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A commit whose changes spell its position.
    fn commit(at: u64, depends_on: u64, alone: bool) -> Option<Task> {
        let changes = Bytes::copy_from_slice(&at.to_le_bytes());
        Some(Task::Apply(Work {
            changes,
            depends_on: Position(depends_on),
            alone,
            ..Work::default()
        }))
    }

    fn positions(batch: &Batch, phase: Phase) -> Vec<u64> {
        let wanted = batch.write_sets.iter().filter(|it| it.1 == phase);
        wanted.map(|(bytes, _)| u64::from_le_bytes(bytes[..].try_into().unwrap())).collect()
    }

    fn batch(schedule: &mut Schedule) -> Batch {
        match schedule.next(usize::MAX) {
            Some(Next::Batch(batch)) => batch,
            other => panic!("expected a batch, got {other:?}"),
        }
    }

    #[test]
    fn what_postgres_already_holds_is_not_applied_again() {
        let mut schedule = Schedule::new(Position(0), Position(2));
        (1..=3).for_each(|at| schedule.push(Position(at), commit(at, 0, false)));
        assert_eq!(schedule.applied(), Position(2));
        let batch = batch(&mut schedule);
        assert_eq!((batch.after, positions(&batch, Phase::Early)), (Position(2), vec![3]));
    }

    #[test]
    fn a_loser_counts_as_applied_only_once_its_winner_is() {
        let mut schedule = Schedule::new(Position(0), Position(0));
        schedule.push(Position(1), commit(1, 0, false));
        schedule.push(Position(2), None);
        let batch = batch(&mut schedule);
        assert_eq!(schedule.applied(), Position(0));
        schedule.committed(batch.upto);
        assert_eq!(schedule.applied(), Position(2));
    }

    #[test]
    fn a_mark_waits_for_the_batch_before_it_and_ends_it() {
        let mut schedule = Schedule::new(Position(0), Position(0));
        schedule.push(Position(1), commit(1, 0, false));
        schedule.push(Position(2), Some(Task::Mark(7)));
        schedule.push(Position(3), commit(3, 0, false));
        assert_eq!(batch(&mut schedule).upto, Position(1));
        assert!(schedule.next(usize::MAX).is_none());
        schedule.committed(Position(1));
        assert!(matches!(schedule.next(usize::MAX), Some(Next::Mark(7, Position(2)))));
    }

    #[test]
    fn the_commits_of_a_failed_batch_go_one_by_one_until_one_fails_alone() {
        let mut schedule = Schedule::new(Position(0), Position(0));
        (1..=40).for_each(|at| schedule.push(Position(at), commit(at, 0, false)));
        assert!(schedule.next(3).is_some() && schedule.next(5).is_some());
        assert!(schedule.take_back().is_none());
        for at in 1..=3 {
            assert_eq!(positions(&batch(&mut schedule), Phase::Early), [at]);
            assert!(schedule.next(usize::MAX).is_none());
            assert_eq!(schedule.take_back().map(|(failed, _)| failed), Some(Position(at)));
            assert_eq!(batch(&mut schedule).after, Position(at - 1));
            schedule.committed(Position(at));
        }
        assert_eq!(positions(&batch(&mut schedule), Phase::Early), (4..=40).collect::<Vec<_>>());
    }

    #[test]
    fn each_further_applier_takes_a_longer_queue() {
        let mut schedule = Schedule::new(Position(0), Position(0));
        let sizes = (1..=100).filter_map(|at| {
            schedule.push(Position(at), commit(at, 0, false));
            let Next::Batch(batch) = schedule.next(usize::MAX)? else { return None };
            Some(batch.commits)
        });
        assert!(sizes.eq([1, 16, 32, 48]));
    }

    proptest! {
        #[test]
        fn early_work_never_depends_on_what_is_still_under_way(
            commits in prop::collection::vec((1..200u64, prop::bool::weighted(0.01)), 1..900),
            turns in prop::collection::vec((1..100usize, 0..3usize), 1..40),
        ) {
            let depends_on = |at: u64| at.saturating_sub(commits[at as usize - 1].0);
            let alone = |at: u64| commits[at as usize - 1].1;
            let mut schedule = Schedule::new(Position(0), Position(0));
            let last = commits.len() as u64;
            (1..=last).for_each(|at| schedule.push(Position(at), commit(at, depends_on(at), alone(at))));

            let mut under_way = VecDeque::<Batch>::new();
            let mut done = Vec::new();
            for &(commits_max, endings) in turns.iter().cycle() {
                let visible = done.len() as u64;
                prop_assert_eq!(schedule.applied(), Position(visible));
                if visible == last {
                    break;
                }
                let next = schedule.next(commits_max);
                let stuck = next.is_none();
                if let Some(Next::Batch(batch)) = next {
                    for at in positions(&batch, Phase::Early) {
                        prop_assert!(under_way.is_empty() || depends_on(at) <= visible);
                    }
                    let at = |it: &(Bytes, _)| Position(u64::from_le_bytes(it.0[..].try_into().unwrap()));
                    prop_assert!(batch.write_sets.iter().map(at).eq(batch.positions.iter().copied()));
                    under_way.push_back(batch);
                    let mut open = visible + 1..=under_way.back().unwrap().upto.0;
                    prop_assert!(open.clone().count() == 1 || !open.any(alone));
                }
                for batch in under_way.drain(..endings.max(stuck.into()).min(under_way.len())) {
                    prop_assert_eq!(batch.after.0, done.len() as u64);
                    done.extend(positions(&batch, Phase::Early).into_iter().chain(positions(&batch, Phase::Late)));
                    schedule.committed(batch.upto);
                }
            }
            done.sort_unstable();
            prop_assert_eq!(done, (1..=last).collect::<Vec<_>>());
        }
    }
}
