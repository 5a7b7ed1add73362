//! The locks of an operation that a lane has buffered. They are those that `rows.rs` takes for it, in a
//! table that has a primary key and whose constraints all have exact keys.

use interlock_link::{Lock, LockMode, Sharing};

use super::rows::{Intent, Values, lock_value};
use crate::data::keys::Strength;
use crate::data::table::Tuple;
use crate::write_set::claimant::Claimant;

#[derive(Clone, Copy)]
pub enum Buffered<'a> {
    Insert(&'a Tuple),
    Update(&'a Tuple, &'a Tuple),
    Delete(&'a Tuple),
    Lock(&'a Tuple, Strength),
}

/// Returns them in the order in which to take them.
pub fn locks_of(operation: Buffered, claimant: &mut Claimant) -> Values {
    let (table, mut locks, mut changed) = (claimant.table, Values::default(), Vec::new());
    let indexes = || (0..table.indexes.len()).filter(|&at| table.indexes[at].constraint.is_some());
    let (old, intent, strength) = match operation {
        Buffered::Insert(new) => {
            indexes().for_each(|at| lock_value(claimant, at, new, &mut locks));
            return locks;
        }
        Buffered::Update(old, new) => {
            table.compare(old, new, &mut changed);
            (old, Intent::Write, table.strength_of_update(old, &changed))
        }
        Buffered::Delete(old) => (old, Intent::Write, Strength::Update),
        Buffered::Lock(old, strength) => (old, Intent::Hold, strength),
    };
    locks.insert(Lock { key: claimant.row_key(old), mode: intent.mode(strength) });
    for at in indexes().filter(|_| intent == Intent::Write) {
        if table.row_index() != Some(at) {
            lock_value(claimant, at, old, &mut locks);
        }
        if let Buffered::Update(_, new) = operation
            && table.indexes[at].reads_any(&changed)
        {
            lock_value(claimant, at, new, &mut locks);
        }
    }
    if strength > Strength::KeyShare {
        locks.insert(Lock { key: table.key, mode: LockMode::AllRows(Sharing::Shared) });
    }
    locks
}
