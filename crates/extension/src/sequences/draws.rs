//! The shared sequences that the running transaction has drawn from.
//!
//! On one server a draw keeps `ALTER SEQUENCE` out until its transaction ends. Here it is also a
//! claim. Like that lock, it outlasts the rollback to a savepoint.

use interlock_changes::schema::Name;
use interlock_link::Writes;
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::Oid;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::capture::transaction;
use crate::data::last_change;
use crate::data::table::LockKeys;
use crate::locks::unlocked;
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;

struct Drawn {
    keys: LockKeys,
    /// The position that the sequence was as of at the first draw.
    since: Position,
    /// The same, or that of the transaction's own last `setval`.
    set_at: Position,
}

static DRAWS: PerTransaction<FxHashMap<u32, Drawn>> =
    PerTransaction::cleared_by(FxHashMap::with_hasher(FxBuildHasher), FxHashMap::clear);

/// A value has been drawn. `committed` gives a position, and the sequence's name as of that.
pub fn note(sequence: Oid, committed: impl FnOnce() -> (Position, Name)) {
    if !DRAWS.with(|all| all.contains_key(&sequence.to_u32())) {
        let (seen, name) = committed();
        // An applier releases the sequence's lock just before it shows its position.
        note_from(sequence, seen.max(last_change::of_lock(sequence)), &name);
    }
}

/// A value has been drawn from the sequence as it was at this position, perhaps without its lock.
pub fn note_from(sequence: Oid, since: Position, name: &Name) {
    let drawn = || Drawn { keys: LockKeys::named(name), since, set_at: since };
    DRAWS.with(|all| _ = all.entry(sequence.to_u32()).or_insert_with(drawn));
}

pub fn sequences() -> Vec<Oid> {
    DRAWS.with(|all| all.keys().map(|&it| it.into()).collect())
}

/// Keeps the transaction from losing to its own `setval`, which has just been applied.
pub fn pass_own_setval(sequence: Oid) {
    let visible = transaction::visible_position();
    DRAWS.with(|all| all.get_mut(&sequence.to_u32()).map(|it| it.set_at = visible));
}

/// Called when the transaction is handed off.
pub fn claim() {
    let is_locking = isolation::takes_write_locks() && unlocked::writes() != Writes::Unlocked;
    DRAWS.with(|all| {
        for Drawn { keys, since, set_at } in all.values() {
            transaction::claim_from(*since, Claim::shared(keys.drawers()), &keys.name);
            if !is_locking {
                transaction::claim_from(
                    *set_at,
                    Claim::shared(keys.unlocked_drawers()),
                    &keys.name,
                );
            }
        }
    });
}
