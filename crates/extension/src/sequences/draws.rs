//! The shared sequences that the running transaction has drawn from.
//!
//! On one server a draw keeps `ALTER SEQUENCE` out until its transaction ends. Here it is a claim.
//! Like that lock, it outlasts the rollback to a savepoint.

use interlock_writeset::{Claim, Position};
use pgrx::PgRelation;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::class_of;
use crate::backend::Local;
use crate::table::LockKeys;
use crate::{last_change, transaction};

struct Draws {
    keys: LockKeys,
    /// The sequence was as of this position at the first draw.
    since: Position,
    /// None once `setval` has followed it.
    last: Option<Draw>,
}

#[derive(Clone, Copy)]
pub struct Draw {
    pub value: i64,
    /// The transaction had locked the sequence's other users out.
    pub is_under_lock: bool,
}

static DRAWS: Local<FxHashMap<u32, Draws>> = Local::new(FxHashMap::with_hasher(FxBuildHasher));

pub fn last(sequence: &PgRelation) -> Option<Draw> {
    DRAWS.with(|all| all.get(&sequence.oid().to_u32())?.last)
}

pub fn note(sequence: &PgRelation, draw: Draw) {
    if !set_last(sequence, Some(draw)) {
        // An applier releases the sequence's lock just before it shows its position.
        let since = transaction::visible_position().max(last_change::of_lock(sequence.oid()));
        let keys = LockKeys::named(&class_of(sequence).name());
        let draws = Draws { keys, since, last: Some(draw) };
        DRAWS.with(|all| all.insert(sequence.oid().to_u32(), draws));
    }
}

/// Returns whether the transaction had drawn from it before.
pub fn set_last(sequence: &PgRelation, last: Option<Draw>) -> bool {
    DRAWS.with(|all| all.get_mut(&sequence.oid().to_u32()).map(|it| it.last = last).is_some())
}

/// Called when the transaction is handed off.
pub fn claim() {
    DRAWS.with(|all| {
        for Draws { keys, since, .. } in all.values() {
            transaction::claim_from(*since, Claim::shared(keys.drawers()), &keys.name);
        }
    });
}

pub fn on_transaction_end() {
    DRAWS.with(FxHashMap::clear);
}
