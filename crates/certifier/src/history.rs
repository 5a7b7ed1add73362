//! Where each claim was last committed, in bounded memory.
//!
//! Ordinary claims go into a window. Those of a large job would flush it, and so abort every writer
//! in flight, so they are kept beside it. What is forgotten is offered to the caller, who may keep
//! it on disk for the sake of long transactions.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use interlock_writeset::{Claim, JobId, Key, Position};
use serde::{Deserialize, Serialize};

use crate::claim_set::ClaimSet;
use crate::reservations::BULK_CLAIMS_MAX;
use crate::window::{Generation, Window, WindowSize};

/// Escalations that are remembered.
const ESCALATIONS_MAX: usize = 1024;

/// Claims that wait for the caller: all that jobs can have had, and some generations. Older ones are lost.
pub const FORGOTTEN_CLAIMS_MAX: usize = BULK_CLAIMS_MAX + (2 << 20);

/// The commit of a job that reserved whole tables, because it had too many claims in them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Escalation {
    pub job: JobId,
    pub position: Position,
    pub tables: Vec<Key>,
    /// The entries of the log that list those claims.
    pub listed_in: RangeInclusive<u64>,
}

/// A part of the history that is kept, and forgotten, as a whole. A copy shares its records.
#[derive(Clone, Debug)]
pub struct Segment {
    /// Nothing in it was committed after this position.
    pub last: Position,
    records: Records,
}

#[derive(Clone, Debug)]
enum Records {
    Generation(Arc<Generation<Claim, Position>>),
    Job(ClaimSet),
}

impl Segment {
    pub fn claim_count(&self) -> usize {
        match &self.records {
            Records::Generation(it) => it.records.len(),
            Records::Job(claims) => claims.len(),
        }
    }

    /// Where this very claim was last committed.
    pub fn find(&self, claim: Claim) -> Option<Position> {
        match &self.records {
            Records::Generation(it) => it.records.get(&claim).copied(),
            Records::Job(it) => (it.claim_on(claim.key()) == Some(claim)).then_some(self.last),
        }
    }

    /// Like [`Self::records`], in the order of the claims.
    pub fn sorted_records(&self) -> Box<dyn Iterator<Item = (Claim, Position)> + '_> {
        match &self.records {
            Records::Generation(_) => {
                let mut records: Vec<_> = self.records().collect();
                records.sort_unstable();
                Box::new(records.into_iter())
            }
            Records::Job(_) => self.records(),
        }
    }

    /// Each claim with the position at which it was committed, in no particular order.
    pub fn records(&self) -> Box<dyn Iterator<Item = (Claim, Position)> + '_> {
        match &self.records {
            Records::Generation(it) => Box::new(it.records.iter().map(|(&claim, &at)| (claim, at))),
            Records::Job(claims) => Box::new(claims.iter().map(|claim| (claim, self.last))),
        }
    }
}

/// What has left the history since the caller last asked.
#[derive(Clone, Debug, Default)]
pub struct Forgotten {
    pub segments: VecDeque<Segment>,
    /// Of all those segments.
    pub claim_count: usize,
    /// Commits up to here have left it without being among the segments.
    pub lost_up_to: Position,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    window: Window<Claim, Position>,
    /// The bulk claims of jobs, oldest first.
    jobs: VecDeque<(Position, ClaimSet)>,
    escalations: VecDeque<Escalation>,
    /// The last job or escalation that was forgotten.
    floor: Position,
    #[serde(skip)]
    forgotten: Forgotten,
}

impl History {
    pub fn new(size: WindowSize) -> Self {
        Self {
            window: Window::new(size),
            jobs: VecDeque::new(),
            escalations: VecDeque::new(),
            floor: Position::default(),
            forgotten: Forgotten::default(),
        }
    }

    /// Everything committed after this position is still known.
    pub fn horizon(&self) -> Position {
        self.window.horizon().max(self.floor)
    }

    pub fn len(&self) -> usize {
        self.window.len() + self.job_claims()
    }

    pub fn record(&mut self, at: Position, claim: Claim) {
        if let Some(oldest) = self.window.record(at, claim, at) {
            let last = self.window.horizon();
            self.forget(Segment { last, records: Records::Generation(oldest) });
            self.forget_jobs(usize::MAX);
        }
    }

    /// Records a job's bulk claims. Older jobs' make room, until `kept_max` remain in all.
    pub fn record_job(&mut self, at: Position, claims: ClaimSet, kept_max: usize) {
        if claims.len() > 0 {
            self.jobs.push_back((at, claims));
            self.forget_jobs(kept_max);
        }
    }

    pub fn record_escalation(&mut self, escalation: Escalation) {
        self.escalations.push_back(escalation);
        if self.escalations.len() > ESCALATIONS_MAX
            && let Some(oldest) = self.escalations.pop_front()
        {
            self.floor = self.floor.max(oldest.position);
            self.withhold_up_to(oldest.position);
        }
    }

    /// Tells the caller that it cannot check a snapshot from before this position by itself.
    pub fn withhold_up_to(&mut self, position: Position) {
        self.forgotten.lost_up_to = self.forgotten.lost_up_to.max(position);
    }

    /// Where a rival of `claim` last committed: exactly if that was after `since`, and otherwise
    /// a bound between there and `since`. Nothing, if a rival could be hidden.
    ///
    /// The bound leaves out jobs up to `since`, since nothing is applied side by side with a job.
    pub fn last_rival(&self, claim: Claim, since: Position) -> Option<Position> {
        if since < self.horizon() {
            return None;
        }
        let in_window = self.window.search(since, |generation| {
            claim.rivals().filter_map(|rival| generation.get(&rival)).max().copied()
        });
        let mut jobs = self.jobs.iter().rev().take_while(|(at, _)| *at > since);
        let in_job = jobs.find(|(_, claims)| claims.has_rival(claim)).map(|(at, _)| *at);
        let last = in_window.unwrap_or_else(|searched_back_to| searched_back_to);
        let last = last.max(in_job.unwrap_or_default());
        let is_hidden = || self.escalations_after(since).any(|it| it.tables.contains(&claim.key()));
        (last > since || !is_hidden()).then_some(last)
    }

    pub fn last_job(&self) -> Position {
        let last = [self.jobs.back().map(|it| it.0), self.escalations.back().map(|it| it.position)];
        last.into_iter().flatten().fold(self.floor, Position::max)
    }

    pub fn escalations_after(&self, since: Position) -> impl Iterator<Item = &Escalation> {
        self.escalations.iter().rev().take_while(move |it| it.position > since)
    }

    /// All that is remembered, as of position `now`. Claims that are not `wanted` may be left out.
    pub fn segments(&self, now: Position, wanted: Option<&[Claim]>) -> Vec<Segment> {
        let generations = self.window.share(now, wanted).into_iter();
        let generations = generations.map(|(last, it)| (last, Records::Generation(it)));
        let jobs = self.jobs.iter().map(|(at, claims)| (*at, Records::Job(claims.clone())));
        generations.chain(jobs).map(|(last, records)| Segment { last, records }).collect()
    }

    pub fn take_forgotten(&mut self) -> Forgotten {
        std::mem::take(&mut self.forgotten)
    }

    fn job_claims(&self) -> usize {
        self.jobs.iter().map(|(_, claims)| claims.len()).sum()
    }

    fn forget_jobs(&mut self, kept_max: usize) {
        loop {
            let (is_full, horizon) = (self.job_claims() > kept_max, self.window.horizon());
            let Some((at, claims)) = self.jobs.pop_front_if(|(at, _)| is_full || *at <= horizon)
            else {
                return;
            };
            self.floor = self.floor.max(at);
            self.forget(Segment { last: at, records: Records::Job(claims) });
        }
    }

    fn forget(&mut self, segment: Segment) {
        self.forgotten.claim_count += segment.claim_count();
        self.forgotten.segments.push_back(segment);
        while self.forgotten.claim_count > FORGOTTEN_CLAIMS_MAX
            && let Some(oldest) = self.forgotten.segments.pop_front()
        {
            self.forgotten.claim_count -= oldest.claim_count();
            self.withhold_up_to(oldest.last);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_jobs_that_leave_with_one_generation_reach_the_caller() {
        let claim = |at| Claim::exclusive(Key::from_hash(at << 8));
        let mut history = History::new(WindowSize { generation_records: 2, generations: 1 });
        for at in 1..=40 {
            let mut claims = ClaimSet::default();
            assert!(claims.extend(&[claim(at)]));
            history.record_job(Position(at), claims, BULK_CLAIMS_MAX);
        }
        (41..=50).for_each(|at| history.record(Position(at), claim(at)));
        assert!(history.horizon() > Position(40));
        assert_eq!(history.take_forgotten().lost_up_to, Position::default());
    }
}
