//! Cuts the certified commits into batches that appliers can work on side by side.

use std::collections::VecDeque;

use bytes::Bytes;
use interlock_writeset::Position;

use crate::jobs::Source;

/// Commits in one batch. More would save little, and hold back the first of them for longer.
const BATCH_COMMITS_MAX: usize = 256;

/// A batch is closed once it holds this much, so that large commits spread over the appliers.
const BATCH_BYTES_MAX: usize = 256 << 10;

/// A batch costs a wake-up and a PostgreSQL commit. While another is under way, fewer commits
/// than this wait for it to end, and gather company meanwhile.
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
    pub fn commit_of(job: Source) -> Self {
        Self::Apply(Work { alone: true, job: Some(job), ..Work::default() })
    }
}

#[derive(Clone, Debug, Default)]
pub struct Work {
    pub changes: Bytes,
    pub depends_on: Position,
    pub alone: bool,
    /// Set for a job's commit. Its worker has the changes.
    pub job: Option<Source>,
}

/// The owned form of [`interlock_link::Batch`].
#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub after: Position,
    pub upto: Position,
    pub commits: usize,
    pub early: Vec<Bytes>,
    pub late: Vec<Bytes>,
    /// Set if the batch is this job's commit, and nothing else.
    pub job: Option<Source>,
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
}

pub struct Schedule {
    /// The last position that was pushed.
    certified: Position,
    /// The `upto` of the last batch that was handed out.
    dispatched: Position,
    waiting: VecDeque<(Position, Task)>,
    waiting_bytes: usize,
    under_way: VecDeque<UnderWay>,
}

impl Schedule {
    /// Resumes after position `certified`, for a PostgreSQL that holds all up to `stored`.
    pub fn new(certified: Position, stored: Position) -> Self {
        let (waiting, under_way) = (VecDeque::new(), VecDeque::new());
        Self { certified, dispatched: stored, waiting, waiting_bytes: 0, under_way }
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

    pub fn has_room(&self) -> bool {
        self.waiting.len() < WAITING_TASKS_MAX && self.waiting_bytes < WAITING_BYTES_MAX
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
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
        match *self.waiting.front()? {
            (position, Task::Mark(token)) if idle => {
                self.waiting.pop_front();
                Some(Next::Mark(token, position))
            }
            (first, Task::Apply(Work { alone, .. }))
                if commits_max > 0 && (idle || !alone && self.may_overlap()) =>
            {
                let batch = self.cut(if alone { 1 } else { commits_max.min(BATCH_COMMITS_MAX) });
                self.under_way.push_back(UnderWay { first, upto: batch.upto, alone });
                self.dispatched = batch.upto;
                Some(Next::Batch(batch))
            }
            _ => None,
        }
    }

    /// A batch has committed. So have all before it, even if their news is still on the way.
    pub fn committed(&mut self, upto: Position) {
        self.under_way.retain(|batch| batch.upto > upto);
    }

    fn may_overlap(&self) -> bool {
        self.under_way.iter().all(|batch| !batch.alone)
            && (self.waiting.len() >= OVERLAP_COMMITS_MIN || self.waiting_bytes >= BATCH_BYTES_MAX)
    }

    fn cut(&mut self, commits_max: usize) -> Batch {
        // With nothing under way, log order within the batch meets every dependency.
        let visible = (!self.under_way.is_empty()).then(|| self.applied());
        let mut batch = Batch { after: self.dispatched, ..Batch::default() };
        let mut bytes = 0;
        while batch.commits < commits_max && bytes < BATCH_BYTES_MAX {
            let joins = |(_, task): &mut (Position, Task)| match task {
                Task::Apply(work) => batch.commits == 0 || !work.alone,
                Task::Mark(_) => false,
            };
            let Some((position, Task::Apply(work))) = self.waiting.pop_front_if(joins) else {
                break;
            };
            batch.upto = position;
            batch.job = work.job;
            batch.commits += 1;
            bytes += work.changes.len();
            if work.changes.is_empty() {
                continue;
            }
            let late = visible.is_some_and(|visible| work.depends_on > visible);
            if late { &mut batch.late } else { &mut batch.early }.push(work.changes);
        }
        self.waiting_bytes -= bytes;
        batch
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A commit whose changes spell its position.
    fn commit(at: u64, depends_on: u64, alone: bool) -> Option<Task> {
        let changes = Bytes::copy_from_slice(&at.to_le_bytes());
        Some(Task::Apply(Work { changes, depends_on: Position(depends_on), alone, job: None }))
    }

    fn positions(changes: &[Bytes]) -> Vec<u64> {
        changes.iter().map(|bytes| u64::from_le_bytes(bytes[..].try_into().unwrap())).collect()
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
        assert_eq!((batch.after, positions(&batch.early)), (Position(2), vec![3]));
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
                    for at in positions(&batch.early) {
                        prop_assert!(under_way.is_empty() || depends_on(at) <= visible);
                    }
                    under_way.push_back(batch);
                    let mut open = visible + 1..=under_way.back().unwrap().upto.0;
                    prop_assert!(open.clone().count() == 1 || !open.any(alone));
                }
                for batch in under_way.drain(..endings.max(stuck.into()).min(under_way.len())) {
                    prop_assert_eq!(batch.after.0, done.len() as u64);
                    done.extend(positions(&batch.early).into_iter().chain(positions(&batch.late)));
                    schedule.committed(batch.upto);
                }
            }
            done.sort_unstable();
            prop_assert_eq!(done, (1..=last).collect::<Vec<_>>());
        }
    }
}
