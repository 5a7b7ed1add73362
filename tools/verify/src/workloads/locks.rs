//! Row locks. A transaction reads all *gates*, locks one, and writes another. Gates are cells in a
//! table of their own, which has the triggers that some of the locks need.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::history::{Mode, Statement};
use crate::plan::{Plan, any_shape};

/// The numbers of these cells. They are few, so that a locked one is often wanted elsewhere.
pub const GATES: Range<u32> = 100..104;

/// The ways in which PostgreSQL keeps others from changing a row, without changing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lock {
    ForUpdate,
    ForNoKeyUpdate,
    ForShare,
    /// `ON CONFLICT DO UPDATE` with a condition that is false.
    DeclinedUpsert,
    /// An update that sets a column to the value that it has.
    IdleUpdate,
    /// An update that a trigger skips.
    SkippedUpdate,
    /// A delete that a trigger skips.
    SkippedDelete,
}

impl Lock {
    const ALL: [Self; 7] = [
        Self::ForUpdate,
        Self::ForNoKeyUpdate,
        Self::ForShare,
        Self::DeclinedUpsert,
        Self::IdleUpdate,
        Self::SkippedUpdate,
        Self::SkippedDelete,
    ];

    /// Whether the statement asks for the lock in so many words.
    pub(crate) fn is_by_name(self) -> bool {
        matches!(self, Self::ForUpdate | Self::ForNoKeyUpdate | Self::ForShare)
    }

    /// Its one parameter is the gate.
    pub(crate) fn text(self) -> &'static str {
        match self {
            Self::ForUpdate => "SELECT FROM verify.gates WHERE cell = $1 FOR UPDATE",
            Self::ForNoKeyUpdate => "SELECT FROM verify.gates WHERE cell = $1 FOR NO KEY UPDATE",
            Self::ForShare => "SELECT FROM verify.gates WHERE cell = $1 FOR SHARE",
            Self::DeclinedUpsert => {
                "INSERT INTO verify.gates VALUES ($1)
                 ON CONFLICT (cell) DO UPDATE SET number = 0 WHERE false"
            }
            Self::IdleUpdate => "UPDATE verify.gates SET number = number WHERE cell = $1",
            Self::SkippedUpdate => "UPDATE verify.gates SET previous = previous WHERE cell = $1",
            Self::SkippedDelete => "DELETE FROM verify.gates WHERE cell = $1",
        }
    }
}

pub(crate) fn plan(rng: &mut impl Rng, mode: Mode) -> Plan {
    let (locked, written) = (rng.random_range(GATES), rng.random_range(GATES));
    let how = *Lock::ALL.choose(rng).expect("there are locks");
    let mut statements = vec![
        Statement::Read { first: GATES.start, last: GATES.end - 1 },
        Statement::Lock { cell: locked, how },
        Statement::Write { cell: written },
    ];
    // Rows are locked in one order, so a deadlock can only be the server's doing.
    if written <= locked {
        statements.swap(1, 2);
    }
    // Only a read after the lock then shows which version was locked.
    if mode.is_read_committed() {
        statements.rotate_left(1);
    }
    // A lock must not let it write over what it has seen in an older version.
    if mode == Mode::Default && rng.random() {
        statements.insert(0, statements[2]);
    }
    Plan::of(any_shape(rng), statements, rng)
}
