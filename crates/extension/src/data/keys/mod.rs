//! Turns the values that a constraint compares into keys. `write_set/claimant.rs` claims them for each row,
//! and the README beside this file argues why they are enough.

mod comparison;
mod constraint;
mod equality;
mod prefixes;
mod ranges;
pub mod scan;

pub use constraint::{BTREE_COMPARISON, Constraint, Origin, Precision};
pub use interlock_link::RowStrength as Strength;
use pgrx::pg_sys::LockTupleMode;
pub use prefixes::{PrefixColumn, prefixes_of};

/// The strength that PostgreSQL means by this mode.
pub fn strength_of(mode: LockTupleMode::Type) -> Strength {
    match mode {
        LockTupleMode::LockTupleKeyShare => Strength::KeyShare,
        LockTupleMode::LockTupleShare => Strength::Share,
        LockTupleMode::LockTupleNoKeyExclusive => Strength::NoKeyUpdate,
        _ => Strength::Update,
    }
}
