//! What a statement in a lane needs of the group's lock table. The lane itself asks for nothing.

use interlock_writeset::{Claim, Key, Position};
use serde::{Deserialize, Serialize};

use crate::{Lock, TableMode};

/// Which of a transaction's operations need locks. Those of `SELECT ... FOR` always do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Locking {
    #[default]
    Optimistic,
    /// Its writes need locks too. Each of its statements has a new snapshot.
    StepByStep,
}

/// A statement's result counts once these locks are granted, if no rival of theirs has committed since its
/// transaction's start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// In the order in which to take them, each with its table's key.
    pub locks: Vec<(Key, Lock)>,
    /// The tables that the lane has newly locked for its transaction, which only the views of locks need.
    pub tables: Vec<(Key, TableMode)>,
    /// The position that the statement has seen, which may be after that start.
    pub seen: Position,
    /// If it ran ahead of its barrier, a later commit that could bear on it has a rival of one of these.
    pub checks: Vec<Claim>,
    /// It is a `SELECT ... FOR`, which must also have seen all that the rows' last holders did.
    pub selects: bool,
    /// Run again, it may have its transaction count as having begun later.
    pub may_move_start: bool,
    /// The name of the table whose rows it replaces, for an error.
    pub table: String,
    /// The values of sequences that it has drawn, for a backend that may have to run it instead.
    pub drawn: Vec<u8>,
    /// The session's `lock_timeout` and `statement_timeout`, or zero.
    pub lock_timeout_ms: u32,
    pub statement_timeout_ms: u32,
    /// As in [`LockAsk::Acquire`](crate::LockAsk::Acquire).
    pub log_after: Option<std::time::Duration>,
}
