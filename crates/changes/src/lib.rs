//! What a write set changes, in a form that means the same on every member.
//!
//! The `changes` of a write set are [`Change`]s, one after another. Nothing in them depends on an
//! OID or on where a row lies on disk, since both differ between members. This crate knows the
//! format and the arithmetic; the extension moves the values in and out of PostgreSQL.

#![forbid(unsafe_code)]

pub mod footprint;
pub mod history;
pub mod keys;
pub mod net;
pub mod overlap;
mod row;
pub mod schema;
pub mod sequence;
pub mod slot;
pub mod stream;
mod summary;

use interlock_writeset::codec::{Malformed, as_bytes};
use interlock_writeset::{Position, TransactionId};
pub use row::{Field, Row, Rows};
use serde::{Deserialize, Serialize};
pub use summary::Summary;

/// One step of a transaction. Steps are applied in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change<'a> {
    #[serde(borrow)]
    Rows(Rows<'a>),
    #[serde(borrow)]
    Notify(Notification<'a>),
    Schema(schema::Schema),
    Sequence(schema::Sequence),
    #[serde(borrow)]
    Terminate(Termination<'a>),
    /// Stands in for a commit that was voided. Only the member makes these, and no transaction.
    #[serde(borrow)]
    Void(Voided<'a>),
    /// Fails unless this many commits were voided here by the decision at this position.
    ConfirmVoid {
        at: Position,
        commits: u64,
    },
    /// The ceiling of a sequence that its author has locked. It is applied without waiting for that lock.
    LockedSequence(schema::Sequence),
    /// The pid of the client that has sent the notifications which follow.
    NotifiedBy(i32),
    /// The script that brings our SQL objects up to a new format.
    Upgrade(&'a str),
    /// The replication slot of this name is now so, or gone.
    Slot(&'a str, Option<slot::Slot>),
    /// What the change feed records, in place of the net effects.
    #[serde(borrow)]
    History(history::History<'a>),
    /// A site has taken over at this position, and may lack commits: sequences skip ahead, and all slots are lost.
    TakeOver {
        at: Position,
        skipped_values: u64,
    },
}

/// An order to end a role's sessions on every member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Termination<'a> {
    pub role: &'a str,
    /// The token of the session that gave the order, if that belongs to the same role.
    pub spared: Option<u64>,
}

/// A row of `interlock.voided`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voided<'a> {
    pub position: Position,
    pub voided_at: Position,
    pub name: Option<TransactionId>,
    pub is_forced: bool,
    pub summary: &'a str,
    pub error: &'a str,
    /// Part 0 is the encoded write set. If its changes came in pieces, each is a further part.
    pub part: u32,
    #[serde(serialize_with = "as_bytes")]
    pub write_set: &'a [u8],
}

/// One `NOTIFY`, for the listeners on every member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notification<'a> {
    pub channel: &'a str,
    pub payload: &'a str,
}

impl<'a> Change<'a> {
    /// Appends this change to the `changes` of a write set.
    pub fn write(&self, changes: &mut Vec<u8>) {
        stream::write(self, changes);
    }

    /// Reads the `changes` of a write set. Nothing follows an error.
    pub fn read_all(changes: &'a [u8]) -> impl Iterator<Item = Result<Self, Malformed>> {
        stream::read(changes)
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::stored::<Change>("change");
        interlock_golden::stored::<Row>("row");
        interlock_golden::stored::<Field>("field");
        interlock_golden::stored::<history::Step>("history-step");

        let table = keys::table("public", "seat");
        let keys = [
            ("table", table),
            ("row_lockers", keys::row_lockers(table)),
            ("readers", keys::readers(table)),
            ("values", keys::values(table)),
            ("sequence_state", keys::sequence_state(table)),
            ("computed_entries", keys::computed_entries(table)),
            ("unchecked", keys::unchecked(table)),
            ("maintenance", keys::maintenance(table)),
            ("reference", keys::reference(table)),
            ("within", keys::within(table, b"key")),
            ("twin", keys::twin(table, 2)),
            ("login", keys::login("ann")),
            ("role", keys::role("ann")),
            ("slot", keys::slot("warehouse")),
            ("SCHEMA_EPOCH", keys::SCHEMA_EPOCH),
            ("CATALOG", keys::CATALOG),
            ("ADVISORY", keys::ADVISORY),
            ("ROLES", keys::ROLES),
            ("ROLE_ORDER", keys::ROLE_ORDER),
            ("UNTOLD", keys::UNTOLD),
            ("all_rows", keys::all_rows(table)),
            ("all_slots", keys::all_slots()),
            ("PUBLICATIONS", keys::PUBLICATIONS),
            ("unidentified", keys::unidentified(table)),
            ("described", keys::described(table)),
        ];
        interlock_golden::values("keys", keys.map(|(name, key)| (name, key.bits().to_be_bytes())));
    }
}
