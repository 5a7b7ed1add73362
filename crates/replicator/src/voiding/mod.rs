//! Voiding: the last resort for a commit that no member can apply. `README.md` has the argument.
//!
//! `rule` decides, as a function of the log. The apply loop's part is in `apply::stuck`.

mod absence;
mod crashes;
mod lives;
#[cfg(test)]
mod model;
mod proof;
mod rule;
mod state;

pub use absence::{log_absences, tell_absence};
pub use crashes::Crashes;
use interlock_writeset::{MemberId, Position, TransactionId};
pub use lives::Lives;
pub use proof::{PROOF_CHANNEL, Proof, prove_to, prove_while_leading};
pub use rule::Reports;
use serde::{Deserialize, Serialize};
pub use state::{Impasse, StuckCommit, VoidError, Voiding, force, log_departures};

/// What members put in the log about voiding. These are stored: add variants at the end only.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VoidCommand {
    /// A replicator has started, and drew this number. It serves nobody before this is applied.
    Start(u64),
    /// This member is no longer in the group. Only releases up to 0.2.0 log it.
    Leave(MemberId),
    /// The proposer cannot apply this commit, and will not try again before its next `Start`.
    Report(Report),
    /// An operator has accepted the loss.
    Force(Force),
    /// The life of this member that last started, at `changed_at` or before, is over or has lost its vote.
    Absent { member: MemberId, changed_at: Position },
    /// As `Start`, but no life of the proposer since its last `Start` has committed past this position.
    Resume { life: u64, committed_through: Position },
    /// A replica's replicator has started, and drew this number. Its reports are not waited for.
    Follow(u64),
}

/// A commit that is voided, or would be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Victim {
    pub position: Position,
    pub name: Option<TransactionId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub victim: Victim,
    pub error: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Force {
    pub position: Position,
    /// The later commits that saw it, on a member that did apply it. They are voided with it.
    pub dependents: Vec<Victim>,
    /// How far the log was searched for those.
    pub read_through: Position,
    /// How many members must have reported.
    pub quorum: usize,
}

/// The decision to void a commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Void {
    /// The position of the decision itself.
    pub at: Position,
    /// In order: the commit that could not be applied, and then its dependents.
    pub victims: Vec<Victim>,
    pub error: String,
    /// An operator ordered it, so a client may have been told that one of these committed.
    pub is_forced: bool,
}

impl Void {
    /// The position of the commit that could not be applied.
    pub fn first(&self) -> Position {
        self.victims[0].position
    }

    pub fn victim_at(&self, position: Position) -> Option<Victim> {
        let found = self.victims.binary_search_by_key(&position, |victim| victim.position);
        found.ok().map(|at| self.victims[at])
    }

    /// Why the victim at `position` was voided.
    pub fn reason(&self, position: Position) -> String {
        match position == self.first() {
            true => self.error.clone(),
            false => format!("it saw the commit at position {}, which was voided", self.first()),
        }
    }
}

/// What a [`VoidCommand`] came to, if the apply loop must know of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Started(u64),
    Voided(Void),
}
