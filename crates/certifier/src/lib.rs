//! Turns the log's commands into verdicts.
//!
//! The certifier never learns which member it runs on, reads no clock and iterates over no hash
//! table, so members that are given the same commands cannot disagree. Its whole state is one
//! serializable value, which is what a checkpoint holds and a state transfer carries.

#![forbid(unsafe_code)]

mod fences;
mod locks;
mod reservations;
mod window;

use std::ops::Range;

pub use fences::Fence;
use interlock_writeset::{
    Claim, FenceId, HoldId, JobId, Key, MemberId, Outcome, Position, TransactionId, Verdict,
    WriteSet,
};
pub use locks::{Hold, Locks};
pub use reservations::JOBS_MAX;
use serde::{Deserialize, Serialize};
pub use window::WindowSize;

use crate::fences::Fences;
use crate::reservations::Reservations;
use crate::window::Window;

/// A verdict, and what the applier may conclude from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Certified {
    pub verdict: Verdict,
    /// No commit after this position touched anything the write set claims, so it can be applied
    /// side by side with those commits.
    pub depends_on: Position,
}

/// Each method that takes `&mut self` consumes one command of the log, and so one position, unless
/// it says otherwise.
///
/// Cloning is cheap, because all but the newest history is shared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certifier {
    position: Position,
    /// Where each claim was last committed.
    claims: Window<Claim, Position>,
    /// The named transactions that committed, and those that were declared aborted.
    outcomes: Window<TransactionId, Outcome>,
    fences: Fences,
    locks: Locks,
    reservations: Reservations,
    /// A write set that saw one of these positions may have seen a commit that is voided.
    doubtful: Range<Position>,
}

impl Default for Certifier {
    fn default() -> Self {
        Self::new(WindowSize::STANDARD)
    }
}

impl Certifier {
    /// A certifier before the first command. `size` shapes verdicts, so it must be the same on
    /// every member.
    pub fn new(size: WindowSize) -> Self {
        Self {
            position: Position::default(),
            claims: Window::new(size),
            outcomes: Window::new(size),
            fences: Fences::default(),
            locks: Locks::default(),
            reservations: Reservations::default(),
            doubtful: Range::default(),
        }
    }

    /// The position of the last command.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Snapshots before this position are too old.
    pub fn horizon(&self) -> Position {
        self.claims.horizon()
    }

    /// How many claims and outcomes are remembered.
    pub fn history_len(&self) -> usize {
        self.claims.len() + self.outcomes.len()
    }

    /// The fences that stand, oldest first.
    pub fn fences(&self) -> &[Fence] {
        self.fences.standing()
    }

    /// Decides the fate of a write set. A loser leaves no trace, except that its fence falls.
    pub fn certify(&mut self, set: &WriteSet) -> Certified {
        let at = self.advance();
        let depends_on = match self.admit(set, false) {
            Ok(depends_on) => depends_on,
            Err(verdict) => return Certified { verdict, depends_on: Position::default() },
        };
        self.record(at, set.all_claims().map(|(_, claim)| claim), set.name);
        Certified { verdict: Verdict::Commit, depends_on }
    }

    /// Certifies a job's write set, and reserves its claims until [`commit`](Self::commit) or
    /// [`abort`](Self::abort). Its fence falls either way.
    pub fn prepare(&mut self, job: JobId, set: &WriteSet) -> Result<(), Verdict> {
        self.advance();
        self.admit(set, true)?;
        if let Some(oldest) = self.reservations.crowded_by() {
            return Err(Verdict::Reserved { claim: u32::MAX, job: oldest });
        }
        self.reservations.add(job, set);
        Ok(())
    }

    /// Commits a prepared job at the next position.
    pub fn commit(&mut self, job: JobId) {
        let at = self.advance();
        let reservation = self.reservations.remove(job).expect("only a prepared job commits");
        self.record(at, reservation.claims().into_iter(), reservation.name);
    }

    /// Ends a job's reservation without a trace. It takes no position of its own.
    pub fn abort(&mut self, job: JobId) {
        self.reservations.remove(job);
    }

    /// The prepared job that has this name. It must be aborted before the name is settled.
    pub fn job_named(&self, name: TransactionId) -> Option<JobId> {
        self.reservations.named(name)
    }

    /// Says what became of a transaction. If it has not committed yet, it now never will.
    pub fn settle(&mut self, name: TransactionId) -> Outcome {
        assert_eq!(self.job_named(name), None, "a job that may yet commit has no outcome");
        let at = self.advance();
        // This log cannot have given out a name that was born after the question.
        if name.born >= at {
            return Outcome::Unknown;
        }
        self.known_outcome(name).unwrap_or_else(|| {
            self.outcomes.record(at, name, Outcome::Aborted);
            Outcome::Aborted
        })
    }

    /// Says what is on record about a transaction whose id is not of this timeline. That nothing
    /// is on record proves nothing, since it may have committed in a history that this log lacks.
    pub fn recall(&mut self, name: TransactionId) -> Outcome {
        self.advance();
        self.known_outcome(name).unwrap_or(Outcome::Unknown)
    }

    /// Takes back the outcome of a commit that is voided. Its claims stay, so that the verdicts since
    /// stand. It takes no position of its own.
    pub fn void(&mut self, name: TransactionId) {
        self.outcomes.record(self.position, name, Outcome::Aborted);
    }

    /// Turns away the write sets to come whose snapshots lie between `voided` and now, since a member
    /// may have applied that commit. It takes no position of its own.
    pub fn distrust_snapshots_from(&mut self, voided: Position) {
        let is_forgotten = self.doubtful.end <= self.horizon();
        let start = if is_forgotten { voided } else { voided.min(self.doubtful.start) };
        self.doubtful = start..self.position;
    }

    /// Turns away other write sets that claim `keys`, until the fence is lifted.
    pub fn raise_fence(&mut self, id: FenceId, holder: MemberId, keys: &[Key]) {
        self.advance();
        self.fences.raise(id, holder, keys);
    }

    /// Takes `keys` out from behind a fence, which goes on standing around the rest.
    pub fn narrow_fence(&mut self, id: FenceId, keys: &[Key]) {
        self.advance();
        self.fences.narrow(id, keys);
    }

    pub fn lift_fence(&mut self, id: FenceId) {
        self.advance();
        self.fences.lift(id);
    }

    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    /// Grants an advisory lock, unless another member is in the way.
    pub fn lock(&mut self, hold: Hold) -> bool {
        self.advance();
        self.locks.take(hold)
    }

    pub fn unlock(&mut self, id: HoldId) {
        self.advance();
        self.locks.release(id);
    }

    /// Takes a lock from a holder that may not know it. Its write sets claim the lock, so those
    /// that began before now will lose.
    pub fn evict(&mut self, id: HoldId) {
        let at = self.advance();
        if let Some(hold) = self.locks.release(id) {
            self.claims.record(at, Claim::exclusive(hold.claim.key()), at);
        }
    }

    /// Consumes a position. On its own, that is all a command of no concern to certification does.
    pub fn advance(&mut self) -> Position {
        self.position = self.position.next();
        self.position
    }

    fn record(
        &mut self,
        at: Position,
        claims: impl Iterator<Item = Claim>,
        name: Option<TransactionId>,
    ) {
        claims.for_each(|claim| self.claims.record(at, claim, at));
        if let Some(name) = name {
            self.outcomes.record(at, name, Outcome::Committed);
        }
    }

    /// Examines a write set, and lifts its fence.
    fn admit(&mut self, set: &WriteSet, is_job: bool) -> Result<Position, Verdict> {
        let examined = self.examine(set, is_job);
        if let Some(fence) = set.fence {
            self.fences.lift(fence);
        }
        examined
    }

    /// The last position the write set depends on, or why it cannot commit.
    fn examine(&self, set: &WriteSet, is_job: bool) -> Result<Position, Verdict> {
        match set.name.and_then(|name| self.known_outcome(name)) {
            None => {}
            // It may have been declared aborted in the part that is forgotten.
            Some(Outcome::Unknown) => return Err(Verdict::SnapshotTooOld),
            Some(Outcome::Aborted | Outcome::Committed) => return Err(Verdict::Disowned),
        }
        if self.doubtful.contains(&set.saw()) {
            return Err(Verdict::SnapshotTooOld);
        }
        let mut depends_on = Position::default();
        for (index, (since, claim)) in (0..).zip(set.all_claims()) {
            if let Some(fence) = self.fences.in_the_way(claim.key(), set.fence) {
                return Err(Verdict::Fenced { claim: index, fence });
            }
            if since < self.claims.horizon() {
                return Err(Verdict::SnapshotTooOld);
            }
            let last = self.last_rival(claim, since);
            if last > since {
                return Err(Verdict::Conflict { claim: index, key: claim.key(), winner: last });
            }
            if let Some(job) = self.reservations.in_the_way(claim, is_job) {
                return Err(Verdict::Reserved { claim: index, job });
            }
            depends_on = depends_on.max(last);
        }
        let claims = set.claims.len() + set.late_claims.len();
        for (index, &check) in (claims as u32..).zip(&set.checks) {
            if set.snapshot < self.claims.horizon() {
                return Err(Verdict::SnapshotTooOld);
            }
            let last = self.last_rival(check, set.snapshot);
            if last > set.snapshot {
                return Err(Verdict::Conflict { claim: index, key: check.key(), winner: last });
            }
        }
        Ok(depends_on)
    }

    /// Where a rival of `claim` last committed: exactly if that was after `since`, and otherwise
    /// a bound between there and `since`.
    fn last_rival(&self, claim: Claim, since: Position) -> Position {
        let found = self.claims.search(since, |generation| {
            claim.rivals().filter_map(|rival| generation.get(&rival)).max().copied()
        });
        found.unwrap_or_else(|searched_back_to| searched_back_to)
    }

    fn known_outcome(&self, name: TransactionId) -> Option<Outcome> {
        let found = self.outcomes.search(name.born, |generation| generation.get(&name).copied());
        found.ok().or((name.born < self.outcomes.horizon()).then_some(Outcome::Unknown))
    }
}
