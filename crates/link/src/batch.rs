//! What the member gives an applier.

use interlock_writeset::{Position, codec};
use serde::{Deserialize, Serialize};

/// The prefix of the logical message that holds a batch's record. Archives keep these, so another
/// encoding needs another prefix.
pub const BATCH_RECORD_PREFIX: &str = "interlock.batch.1";

/// Certified changes that become visible together, in one PostgreSQL transaction.
///
/// Several appliers work side by side. Each applies the early ones, waits until `after` is visible,
/// applies the rest, stores `upto` and commits, so batches overlap but appear in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch<'a> {
    /// The `upto` of the batch before this one.
    pub after: Position,
    pub upto: Position,
    /// Names the commits up to `upto`, and is stored with it.
    pub digest: u64,
    /// In the order of the log.
    #[serde(borrow)]
    pub write_sets: Vec<(Changes<'a>, Phase)>,
    /// Unless it is empty, this goes into the WAL once `after` is visible, for a point-in-time recovery.
    #[serde(serialize_with = "codec::as_bytes")]
    pub record: &'a [u8],
    /// The position of each of `write_sets`. Any that is left out is `upto`.
    pub positions: Vec<Position>,
}

/// When an applier may write a write set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Its claims depend on nothing that is still under way.
    Early,
    Late,
}

/// The `changes` of one write set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes<'a>(#[serde(serialize_with = "codec::as_bytes")] pub &'a [u8]);

/// Some of a job's changes. Its worker runs them all in one transaction, which an empty [`Batch`]
/// then gives its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment<'a> {
    #[serde(borrow)]
    pub changes: Changes<'a>,
    pub attempt: Attempt,
    /// Whether a schema change may be replayed although it ran on an earlier release of PostgreSQL.
    pub allows_earlier_release: bool,
}

/// Whether changes may still fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attempt {
    /// The vote is open. An error aborts the job, so nothing is done to get around one.
    Trial,
    /// The log has committed them, so whatever is in their way on this member must go.
    Decided,
    /// As `Decided`, after an error.
    Retry,
}
