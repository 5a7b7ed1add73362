//! What a write set says when it must commit in two phases.

use serde::{Deserialize, Serialize};

use crate::Key;

/// What the members need to know of a transaction that commits in two phases.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    /// What it does, for status: a command tag such as `CREATE INDEX`. It holds no row data.
    pub label: String,
    /// Limits each member's wait for readers: the shorter of the session's `lock_timeout` and
    /// `statement_timeout`. 0 is no limit.
    pub lock_timeout_ms: u32,
    /// Stands for its login role, which may cancel it.
    pub role: u64,
    /// That role may manage others, so `pg_signal_backend` is not enough to cancel it.
    pub is_administrator: bool,
    /// The key that its transaction holds in the lock table while it waits for the workers.
    pub running: Option<Key>,
    /// Set if it was too large for memory. Only its origin sees this.
    pub spool: Option<Spool>,
}

/// A file on the origin that holds all of a write set's changes, and the claims that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spool {
    pub id: u64,
    /// The changes in order, in pieces that can each be applied by themselves.
    pub pieces: Vec<Extent>,
    /// These are checked from the write set's snapshot.
    pub claims: Vec<ClaimRun>,
    /// The tables in which its rollback leaves a large share of dead rows, by the origin's OIDs.
    pub bloated_tables: Vec<u32>,
}

impl Spool {
    /// The directory of such files within PostgreSQL's, which PostgreSQL empties when it starts.
    pub const DIRECTORY: &str = "base/pgsql_tmp";

    /// How the name of a file begins that a backend has handed off. Its member then removes it.
    pub const PREFIX: &str = "pgsql_tmp_interlock_done_";

    pub fn file_name(&self) -> String {
        format!("{}{:016x}", Self::PREFIX, self.id)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub bytes: u64,
}

/// Claims on rows of one table, stored as [`Claim::to_bytes`](crate::Claim::to_bytes) gives them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimRun {
    pub extent: Extent,
    /// The key that every writer of the table shares.
    pub table: Key,
    /// For error messages.
    pub table_name: String,
    /// The position from which they are checked, if that is later than the write set's snapshot.
    pub since: Option<crate::Position>,
}
