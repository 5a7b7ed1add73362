//! What a backend asks of a sequence's counter. See `crates/extension/src/sequences/README.md`.

use interlock_changes::schema::Name;
use interlock_changes::sequence::{Limits, State, Values};
use interlock_writeset::Position;
use serde::{Deserialize, Serialize};

/// A request for the next values of a sequence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    /// Its name as of `seen`, whatever the running transaction has renamed.
    pub sequence: Name,
    pub wish: Wish,
    /// The backend has seen the log up to here, so the counter must have too.
    pub seen: Position,
    /// The sequence's page and definition, read after `seen` was visible. A counter starts from them.
    pub page: Option<(State, Limits)>,
    /// What is left of its transaction's last batch, which is used again if nobody has drawn since. If that is the whole
    /// batch, nobody has seen any value that the transaction drew.
    pub unused: Option<ValueBatch>,
}

impl Draw {
    /// How many values are wanted.
    pub fn count(&self) -> u64 {
        if let Wish::Values(count) = self.wish { count } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    /// So many values. Fewer may come.
    Values(u64),
    /// Only to give back what is unused.
    Nothing,
    /// To end the counter, so that the ceiling can be lowered to its last value.
    Close,
}

/// Values that were handed to one backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueBatch {
    pub values: Values,
    /// The start of its manager's epoch, and its number among that manager's batches.
    pub id: (Position, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Drawn {
    /// A ceiling that covers these is visible on this member.
    Batch(ValueBatch),
    /// No values were wanted, or there was no counter with values left to close.
    Nothing,
    /// The counter has ended in this state. It stood up to this position, which is visible.
    Closed(State, Position),
    /// Ask again, with the page. What the request had missed is now visible on this member.
    Stale,
    /// A schema change of the sequence is open.
    Reserved,
    /// The sequence has reached its end, and does not cycle.
    Ended,
}
