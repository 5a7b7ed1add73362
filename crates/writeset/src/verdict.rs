//! What the group decides. Losing is a value, not an error.

use serde::{Deserialize, Serialize};

use crate::{FenceId, JobId, Key, Position};

/// The fate of a write set. Every member reaches the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Commit,
    /// The write set committed at `winner` got there first. `claim` counts within
    /// [`WriteSet::all_claims`](crate::WriteSet::all_claims), and then the checks.
    Conflict {
        claim: u32,
        key: Key,
        winner: Position,
    },
    /// A schema change or a large batch has fenced off the key of this claim.
    Fenced {
        claim: u32,
        fence: FenceId,
    },
    /// Commits since the snapshot have been forgotten, so a conflict could be hidden.
    SnapshotTooOld,
    /// Someone had already asked for this transaction's outcome, and was told "aborted".
    Disowned,
    /// An open job has reserved the key of this claim.
    Reserved {
        claim: u32,
        job: JobId,
    },
    /// Its member was evicted from the lock table, so others may have been granted its locks.
    LocksLost,
    /// It took no lock for this claim, and another transaction held one.
    Yielded {
        claim: u32,
        key: Key,
    },
    /// It took no locks, and the leader could not tell who holds any. It keeps its fence and the locks
    /// that it has, and its member submits it again.
    Unscreened,
    /// It has read without the locks of its writes, and nobody could tell whether it has passed a holder.
    /// Only commands of format 7 get this.
    NeedsLocks,
}

/// The answer to "what became of this transaction?". The first two are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    Aborted,
    /// The name is older than the group remembers, or was not given out in this history of the log.
    Unknown,
}
