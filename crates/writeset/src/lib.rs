//! The words every part of Interlock shares: members, positions, claims, write sets and verdicts.
//!
//! Nothing here knows about PostgreSQL. A write set's changes are opaque bytes that only the
//! extension writes and reads; everything that decides a verdict is in its claims.

#![forbid(unsafe_code)]

mod claim;
pub mod codec;
mod format;
mod ids;
mod job;
mod lock;
mod verdict;

pub use claim::{Claim, Key, Mode, consolidate};
pub use format::{FORMAT, FORMAT_OLDEST, FORMAT_ROLLING};
pub use ids::{FenceId, JobId, MemberId, Position, Timeline, TransactionId};
pub use job::{ClaimRun, Extent, JobSpec, Spool};
pub use lock::{HeldLocks, LockOwner, Registration};
use serde::{Deserialize, Serialize};
pub use verdict::{Outcome, Verdict};

/// What one transaction did, as handed off at commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteSet<'a> {
    /// The transaction saw every commit up to here. A lower bound is safe.
    pub snapshot: Position,
    /// Its member had applied nothing past this when it was handed off. Checks of constraints read
    /// the newest rows, so it may rely on any commit up to here. Only voiding needs to know.
    pub newest: Position,
    /// Checked against every commit after `snapshot`.
    pub claims: Vec<Claim>,
    /// Claims that are each checked from a position of their own. A schema change validates a
    /// table as it stands once locked, which may be long after the transaction's snapshot.
    pub late_claims: Vec<(Position, Claim)>,
    /// Checked like `claims`, but not recorded: what a SERIALIZABLE transaction or the followers in a convoy read.
    pub checks: Vec<Claim>,
    /// Set if the client asked for the transaction's name, so that its outcome is remembered.
    pub name: Option<TransactionId>,
    /// The fence this transaction raised. It may pass that fence, and its verdict lifts it.
    pub fence: Option<FenceId>,
    /// Its locks in the group's lock table, which are kept until the log has decided it.
    pub locks: Option<HeldLocks>,
    /// Apply in a batch of its own, with no other batch under way.
    pub alone: bool,
    /// Set if it must commit in two phases: the members try it first, and vote.
    pub job: Option<JobSpec>,
    /// What to apply, in the extension's own format.
    #[serde(borrow, serialize_with = "codec::as_bytes")]
    pub changes: &'a [u8],
}

impl WriteSet<'_> {
    /// The last position whose commit this transaction may rely on.
    pub fn saw(&self) -> Position {
        let late = self.late_claims.iter().map(|&(since, _)| since);
        let late = late.filter(|&since| since < Position::FUTURE_RESERVED);
        late.fold(self.snapshot.max(self.newest), Position::max)
    }

    /// Lets no claim count on a lock for the time after `position`.
    pub fn check_claims_from(&mut self, position: Position) {
        self.newest = self.saw();
        self.snapshot = self.snapshot.min(position);
        let dated = self.late_claims.iter_mut().filter(|it| it.0 < Position::FUTURE_RESERVED);
        dated.for_each(|(since, _)| *since = position.min(*since));
    }

    /// Whether the claim with this number in a verdict is one of the checks.
    pub fn is_check(&self, claim: u32) -> bool {
        let first = self.claims.len() + self.late_claims.len();
        (first..first + self.checks.len()).contains(&(claim as usize))
    }

    /// Every claim with the position it is checked from: `claims` first, then `late_claims`.
    pub fn all_claims(&self) -> impl Iterator<Item = (Position, Claim)> {
        let ordinary = self.claims.iter().map(|&claim| (self.snapshot, claim));
        ordinary.chain(self.late_claims.iter().copied())
    }
}
