//! What a transaction did, step by step, which its write set tells while the group has a replication slot.
//!
//! Appliers write net effects, and the change feed records this instead.

use interlock_writeset::codec::as_bytes;
use serde::{Deserialize, Serialize};

use crate::Change;
use crate::schema::Name;

/// How many of a commit's changes one position can give an address in the feed.
pub const CHANGES_PER_POSITION: u64 = (1 << 16) - 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum History<'a> {
    Writes {
        schema: &'a str,
        table: &'a str,
        /// A [`stream`](crate::stream) of [`Step`]s.
        #[serde(serialize_with = "as_bytes")]
        steps: &'a [u8],
    },
    /// One `TRUNCATE`, with all the tables that it reached, partitioned ones too.
    Truncation { tables: Vec<Name>, cascades: bool, restarts_identity: bool },
    /// The log leaves this many positions unused just before the job's commit, so that each of its changes
    /// has an address of its own. A job whose changes follow in pieces has this in its write set too.
    SparePositions(u32),
    #[serde(borrow)]
    Message(LogicalMessage<'a>),
}

/// The arguments of a `pg_logical_emit_message`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogicalMessage<'a> {
    /// Otherwise it is all of its commit.
    pub is_transactional: bool,
    pub prefix: &'a str,
    #[serde(serialize_with = "as_bytes")]
    pub content: &'a [u8],
}

/// One write of one row. Every slice is a [`stream`](crate::stream) of [`Field`](crate::Field)s.
///
/// An `old` holds the row's replica identity. That of an update is empty if the key has stayed as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step<'a> {
    /// Columns that are left out are null.
    Insert(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// Columns that are left out of `new` are stored outside the row, and have not changed.
    Update {
        #[serde(serialize_with = "as_bytes")]
        old: &'a [u8],
        #[serde(serialize_with = "as_bytes")]
        new: &'a [u8],
    },
    Delete {
        #[serde(serialize_with = "as_bytes")]
        old: &'a [u8],
    },
}

/// How many positions a commit of this many changes needs besides its own.
pub fn spare_positions_for(changes: u64) -> u32 {
    (changes.saturating_sub(1) / CHANGES_PER_POSITION) as u32
}

/// How many a job asks for in these `changes` of its write set.
pub fn spare_positions_in(changes: &[u8]) -> u32 {
    let asked = Change::read_all(changes).find_map(|change| match change {
        Ok(Change::History(History::SparePositions(count))) => Some(count),
        _ => None,
    });
    asked.unwrap_or(0)
}
