//! Turns the index entry of a unique or exclusion constraint into claims. `README.md` argues why
//! they are enough, and says where a new kind of constraint goes.

mod comparison;
mod constraint;
mod equality;
mod ranges;

pub use constraint::{BTREE_COMPARISON, IndexConstraint, Precision, ValueSource};
use pgrx::pg_sys::LockTupleMode;

/// How strongly a row is locked, by the names that `SELECT ... FOR` uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

impl Strength {
    /// The strength of one of PostgreSQL's row lock modes.
    pub fn of(mode: LockTupleMode::Type) -> Self {
        match mode {
            LockTupleMode::LockTupleKeyShare => Self::KeyShare,
            LockTupleMode::LockTupleShare => Self::Share,
            LockTupleMode::LockTupleNoKeyExclusive => Self::NoKeyUpdate,
            _ => Self::Update,
        }
    }
}
