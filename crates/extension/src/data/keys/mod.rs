//! Turns the values that a constraint compares into keys. `write_set/claimant.rs` claims them for each row,
//! and the README beside this file argues why they are enough.

mod comparison;
mod constraint;
mod equality;
mod prefixes;
mod ranges;
pub mod scan;

pub use constraint::{BTREE_COMPARISON, Constraint, Origin, Precision};
use pgrx::pg_sys::LockTupleMode;
pub use prefixes::{PrefixColumn, prefixes_of};

/// How strongly a row is locked, by the names that `SELECT ... FOR` uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

impl Strength {
    pub fn of(mode: LockTupleMode::Type) -> Self {
        match mode {
            LockTupleMode::LockTupleKeyShare => Self::KeyShare,
            LockTupleMode::LockTupleShare => Self::Share,
            LockTupleMode::LockTupleNoKeyExclusive => Self::NoKeyUpdate,
            _ => Self::Update,
        }
    }
}
