//! Turns the log's commands into verdicts.
//!
//! The certifier never learns which member it runs on, reads no clock and iterates over no hash
//! table, so members that are given the same commands cannot disagree. Its whole state is one
//! serializable value, which is what a checkpoint holds and a state transfer carries.

#![forbid(unsafe_code)]

mod claim_set;
mod fences;
mod history;
mod reservations;
mod roster;
mod screening;
mod window;

use std::ops::{Range, RangeInclusive};

pub use fences::Fence;
pub use history::{Escalation, FORGOTTEN_CLAIMS_MAX, Forgotten, Segment};
use interlock_writeset::{
    Claim, FenceId, JobId, Key, MemberId, Outcome, Position, TransactionId, Verdict, WriteSet,
};
pub use reservations::{BULK_CLAIMS_MAX, Bulk, JOBS_MAX};
pub use roster::{Epoch, Roster, RosterCommand};
pub use screening::{Mark, Screening, ScreeningState, ScreeningSwitch, Stamp};
use serde::{Deserialize, Serialize};
pub use window::WindowSize;

use crate::fences::Fences;
use crate::history::History;
use crate::reservations::{Reservation, Reservations};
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
    claims: History,
    /// The named transactions that committed, and those that were declared aborted.
    outcomes: Window<TransactionId, Outcome>,
    fences: Fences,
    roster: Roster,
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
            claims: History::new(size),
            outcomes: Window::new(size),
            fences: Fences::default(),
            roster: Roster::default(),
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

    /// Every claim that is remembered. With [`escalations_after`](Self::escalations_after) and all
    /// that [`take_forgotten`](Self::take_forgotten) has given, that is every claim ever committed.
    ///
    /// If some are `wanted`, others may be left out. It then takes no longer than to certify those.
    pub fn segments(&self, wanted: Option<&[Claim]>) -> Vec<Segment> {
        self.claims.segments(self.position, wanted)
    }

    pub fn escalations_after(&self, since: Position) -> impl Iterator<Item = &Escalation> {
        self.claims.escalations_after(since)
    }

    /// What has left the history since the last call. It takes no position, and bears on no verdict.
    pub fn take_forgotten(&mut self) -> Forgotten {
        self.claims.take_forgotten()
    }

    /// The fences that stand, oldest first.
    pub fn fences(&self) -> &[Fence] {
        self.fences.standing()
    }

    /// Decides the fate of a write set. A loser leaves no trace, except that its fence falls.
    pub fn certify(&mut self, set: &WriteSet) -> Certified {
        self.certify_unless(None, set)
    }

    /// Like [`certify`](Self::certify). If the write set would commit, it gets the verdict of
    /// [`Screening::objection`] instead, if there is one.
    pub fn certify_unless(&mut self, objection: Option<Verdict>, set: &WriteSet) -> Certified {
        let at = self.advance();
        let depends_on = match self.admit(set, objection) {
            Ok(depends_on) => depends_on,
            Err(verdict) => return Certified { verdict, depends_on: Position::default() },
        };
        self.record(at, set.all_claims().map(|(_, claim)| claim), set.name);
        Certified { verdict: Verdict::Commit, depends_on }
    }

    /// Certifies a job's write set, and reserves its claims until [`commit`](Self::commit) or
    /// [`abort`](Self::abort). Its fence falls either way. `objection` is as for
    /// [`certify_unless`](Self::certify_unless).
    pub fn prepare(
        &mut self,
        job: JobId,
        set: &WriteSet,
        bulk: Bulk,
        objection: Option<Verdict>,
    ) -> Result<(), Verdict> {
        self.advance();
        self.admit(set, objection)?;
        self.reservations.add(Reservation::new(job, set, bulk)).map_err(reserved_by)
    }

    /// Adds some of its [`Bulk`] claims to a job's reservation, in the order of their keys. If that
    /// fails, the job must be aborted.
    pub fn reserve(&mut self, job: JobId, claims: &[Claim]) -> Result<(), Verdict> {
        self.advance();
        self.reservations.extend(job, claims).map_err(reserved_by)
    }

    /// Commits a prepared job at the next position. `listed_in` is kept for its [`Escalation`].
    /// Returns the other jobs that lose to it, which must be aborted.
    #[must_use]
    pub fn commit(&mut self, job: JobId, listed_in: RangeInclusive<u64>) -> Vec<(JobId, Verdict)> {
        let position = self.advance();
        let reservation = self.reservations.remove(job).expect("only a prepared job commits");
        let losers = self.reservations.losers_to(&reservation);
        self.record(position, reservation.claims().into_iter(), reservation.name);
        self.claims.record_job(position, reservation.bulk_claims, BULK_CLAIMS_MAX);
        let tables = reservation.bulk.tables;
        if !tables.is_empty() {
            self.claims.record_escalation(Escalation { job, position, tables, listed_in });
        }
        let loss = |key| Verdict::Conflict { claim: u32::MAX, key, winner: position };
        losers.into_iter().map(|(loser, key)| (loser, loss(key))).collect()
    }

    /// Commits exclusive claims on `keys` unexamined, so that all who have seen less and claim one of them lose.
    pub fn overrule(&mut self, keys: &[Key]) -> Position {
        let at = self.advance();
        self.record(at, keys.iter().copied().map(Claim::exclusive), None);
        at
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
    /// stand. It takes no position of its own. If the void `is_forced`, its client may have been told
    /// that it committed, and so is never told that it was aborted.
    pub fn void(&mut self, name: TransactionId, is_forced: bool) {
        let outcome = if is_forced { Outcome::Unknown } else { Outcome::Aborted };
        self.outcomes.record(self.position, name, outcome);
    }

    /// Turns away the write sets to come whose snapshots lie between `voided` and now, since a member
    /// may have applied that commit. It takes no position of its own.
    pub fn distrust_snapshots_from(&mut self, voided: Position) {
        let start = if self.doubtful.is_empty() { voided } else { voided.min(self.doubtful.start) };
        self.doubtful = start..self.position;
        // Nor may such a snapshot be checked by its own member, and replaced with a later one.
        self.claims.withhold_up_to(self.position);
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

    /// Whether a fence or an open job would turn away a write set with this claim.
    pub fn would_turn_away(&self, claim: Claim) -> bool {
        self.fences.in_the_way(claim.key(), None).is_some()
            || self.reservations.in_the_way(claim).is_some()
    }

    /// Whether a job reserves whole tables. Nothing, unless it is open.
    pub fn is_escalated(&self, job: JobId) -> Option<bool> {
        self.reservations.of(job).map(|it| !it.bulk.tables.is_empty())
    }

    pub fn has_open_jobs(&self) -> bool {
        !self.reservations.is_empty()
    }

    /// The open job that has reserved a rival of this claim.
    pub fn reserved_by(&self, claim: Claim) -> Option<JobId> {
        self.reservations.in_the_way(claim)
    }

    /// The open job that reserves this table as a whole, and so may have written any of its rows.
    pub fn table_reserved_by(&self, table: Key) -> Option<JobId> {
        self.reservations.of_table(table)
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn change_roster(&mut self, proposer: MemberId, command: RosterCommand) {
        let at = self.advance();
        self.roster.decide(at, proposer, command);
    }

    /// Where a rival of `claim` last committed: exactly if that was after `since`, and otherwise a
    /// bound between there and `since`. Nothing, if that is forgotten.
    pub fn last_rival(&self, claim: Claim, since: Position) -> Option<Position> {
        self.claims.last_rival(claim, since)
    }

    /// A position after which no job has committed claims in bulk.
    pub fn last_job(&self) -> Position {
        self.claims.last_job()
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
        claims.for_each(|claim| self.claims.record(at, claim));
        if let Some(name) = name {
            self.outcomes.record(at, name, Outcome::Committed);
        }
    }

    /// Examines a write set, and lifts its fence unless it is to be submitted again.
    fn admit(&mut self, set: &WriteSet, objection: Option<Verdict>) -> Result<Position, Verdict> {
        let examined = self.examine(set).and_then(|last| objection.map_or(Ok(last), Err));
        if let Some(fence) = set.fence.filter(|_| examined != Err(Verdict::Unscreened)) {
            self.fences.lift(fence);
        }
        examined
    }

    /// The last position the write set depends on, or why it cannot commit.
    fn examine(&self, set: &WriteSet) -> Result<Position, Verdict> {
        match set.name.and_then(|name| self.known_outcome(name)) {
            None => {}
            // It may have been declared aborted in the part that is forgotten.
            Some(Outcome::Unknown) => return Err(Verdict::SnapshotTooOld),
            Some(Outcome::Aborted | Outcome::Committed) => return Err(Verdict::Disowned),
        }
        if self.doubtful.contains(&set.saw()) {
            return Err(Verdict::SnapshotTooOld);
        }
        if set.locks.is_some_and(|held| self.roster.member_with(held.registration).is_none()) {
            return Err(Verdict::LocksLost);
        }
        let mut depends_on = Position::default();
        for (index, (since, claim)) in (0..).zip(set.all_claims()) {
            if let Some(fence) = self.fences.in_the_way(claim.key(), set.fence) {
                return Err(Verdict::Fenced { claim: index, fence });
            }
            let last = self.check(index, claim, since)?;
            if let Some(job) = self.reservations.in_the_way(claim) {
                return Err(Verdict::Reserved { claim: index, job });
            }
            depends_on = depends_on.max(last);
        }
        let claims = set.claims.len() + set.late_claims.len();
        for (index, &check) in (claims as u32..).zip(&set.checks) {
            self.check(index, check, set.snapshot)?;
        }
        Ok(depends_on)
    }

    /// A position after which no rival of the claim has committed, or why it loses.
    fn check(&self, index: u32, claim: Claim, since: Position) -> Result<Position, Verdict> {
        let last = self.claims.last_rival(claim, since).ok_or(Verdict::SnapshotTooOld)?;
        if last > since {
            return Err(Verdict::Conflict { claim: index, key: claim.key(), winner: last });
        }
        Ok(last)
    }

    fn known_outcome(&self, name: TransactionId) -> Option<Outcome> {
        let found = self.outcomes.search(name.born, |generation| generation.get(&name).copied());
        found.ok().or((name.born < self.outcomes.horizon()).then_some(Outcome::Unknown))
    }
}

/// The verdict on a job that must wait for another, with none of its write set's claims to blame.
fn reserved_by(job: JobId) -> Verdict {
    Verdict::Reserved { claim: u32::MAX, job }
}
