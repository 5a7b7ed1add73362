//! Identifiers, each a type of its own so that they cannot be mixed up.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Names a member within its group. Members count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MemberId(pub u64);

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A place in the total order: how many commands the log holds up to and including this one.
/// A log entry packs many commands, so this is not Raft's index.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Position(pub u64);

impl Position {
    /// A claim that is checked from here loses to no earlier commit, yet later ones lose to it. It
    /// suits a change that committed rows survive, but that rows still in flight may not. A job does
    /// not reserve it, so others commit freely until the job does.
    pub const FUTURE: Self = Self(u64::MAX);

    /// Like [`FUTURE`](Self::FUTURE), but a job reserves the claim.
    pub const FUTURE_RESERVED: Self = Self(u64::MAX - 1);

    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// How many commands lie after `earlier`, up to this one; none if it is not earlier.
    pub const fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Names a fence. Drawn at random by the transaction that raises it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FenceId(pub u64);

/// Names a job: a transaction that commits in two phases. Drawn at random by its origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct JobId(pub u64);

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Names one unbroken history of the log, as a timeline does in PostgreSQL. Positions can be
/// compared only within it. Founding a group starts one, and so does a forced recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timeline(u64);

impl Timeline {
    /// The first timeline of the group with this id.
    pub fn of_group(group: u128) -> Self {
        Self(xxh3_64(&group.to_le_bytes()))
    }

    /// The timeline that branches off this one. `cause` tells the branch from any other.
    #[must_use]
    pub fn branch(self, cause: &[u8]) -> Self {
        Self(xxh3_64_with_seed(cause, self.0))
    }

    /// Makes a transaction id that belongs to this timeline.
    pub fn issue(self, born: Position, nonce: u64) -> TransactionId {
        let bytes = [born.0.to_le_bytes(), nonce.to_le_bytes()];
        TransactionId { born, nonce, checksum: xxh3_64_with_seed(bytes.as_flattened(), self.0) }
    }

    /// Whether `id` was issued on this timeline, and has not been altered since.
    pub fn has_issued(self, id: TransactionId) -> bool {
        self.issue(id.born, id.nonce) == id
    }
}

/// The name a client is given for its transaction, by which it can ask for the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    /// A position that was already applied when the name was given. The transaction's verdict
    /// can only lie after it, which tells "never committed" from "forgotten".
    pub born: Position,
    /// Random, so that a member with an old disk cannot give out a name again.
    pub nonce: u64,
    /// Ties the other two fields to a [`Timeline`].
    pub checksum: u64,
}

impl fmt::Display for TransactionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}{:016x}", self.born, self.nonce, self.checksum)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("invalid transaction id")]
pub struct InvalidTransactionId;

impl FromStr for TransactionId {
    type Err = InvalidTransactionId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (born, digits) = text.split_once('-').filter(|(_, digits)| digits.len() == 32)?;
            let (nonce, checksum) = digits.split_at_checked(16)?;
            Some(Self {
                born: Position(born.parse().ok()?),
                nonce: u64::from_str_radix(nonce, 16).ok()?,
                checksum: u64::from_str_radix(checksum, 16).ok()?,
            })
        };
        parse().ok_or(InvalidTransactionId)
    }
}
