//! Works out the locks on the unique and exclusion values that a row brings in or gives up.

use indexmap::IndexSet;
use interlock_link::{Lock, LockMode};
use pgrx::pg_sys::Relation;
use rustc_hash::FxBuildHasher;

use crate::data::table::Tuple;
use crate::locks::held::lock_for;
use crate::locks::{unlocked, values};
use crate::write_set::claimant::Claimant;

pub type Values = IndexSet<Lock, FxBuildHasher>;

/// The locks on new values that are not simply waited for.
#[derive(Default)]
pub struct Rivals {
    pub deferrable: Values,
    /// Those of them that a row has already. Its writers are not held up before the check is due.
    pub deferrable_taken: Values,
    /// Those that many values share, if a row has this very one and may be about to go.
    pub taken: Values,
    /// Those of a whole transaction that a row has already. Its remover may be waited for.
    pub duplicates: Values,
}

/// Adds the locks on what a version has in one index.
pub fn lock_value(claimant: &mut Claimant, at: usize, version: &Tuple, locks: &mut Values) {
    let (kept, is_exact) = (claimant.claims.len(), claimant.table.indexes[at].has_exact_keys());
    claimant.new_value(at, version);
    let values = claimant.claims.drain(kept..).map(|claim| lock_for(&claim));
    let as_unique = |lock| Lock { mode: LockMode::UniqueValue, ..lock };
    locks.extend(values.map(|lock| if is_exact { as_unique(lock) } else { lock }));
}

/// Likewise for a value that an operation brings in.
///
/// # Safety
/// `relation` is open, and `version` is a row for it.
pub unsafe fn lock_new_value(
    relation: Relation,
    claimant: &mut Claimant,
    at: usize,
    version: &Tuple,
    (locks, rivals): (&mut Values, &mut Rivals),
) {
    let (table, index) = (claimant.table, &claimant.table.indexes[at]);
    // SAFETY: as the caller promises.
    let is_taken = |claimant: &mut Claimant| unsafe { is_taken(relation, claimant, at, version) };
    if values::is_deferrable(table, at) {
        if values::has_room() && !unlocked::is_skipping() && is_taken(claimant) {
            lock_value(claimant, at, version, &mut rivals.deferrable_taken);
        }
        return lock_value(claimant, at, version, &mut rivals.deferrable);
    }
    lock_value(claimant, at, version, locks);
    // SAFETY: as the caller promises.
    if unlocked::is_skipping() && unsafe { is_duplicate(relation, claimant, at, version) } {
        lock_value(claimant, at, version, &mut rivals.duplicates);
    }
    if index.has_shared_removals() && is_taken(claimant) {
        lock_value(claimant, at, version, &mut rivals.taken);
    }
}

/// Whether an index would refuse a new row at once, as things stand.
///
/// # Safety
/// `relation` is open, and `version` is a row for it.
pub unsafe fn is_duplicate(
    relation: Relation,
    claimant: &mut Claimant,
    at: usize,
    version: &Tuple,
) -> bool {
    let index = &claimant.table.indexes[at];
    let is_plain =
        index.is_valid && index.is_immediate && index.has_exact_keys() && !index.is_computed;
    // SAFETY: as the caller promises.
    is_plain && unsafe { is_taken(relation, claimant, at, version) }
}

/// Whether a row has a version's value in a unique index.
///
/// # Safety
/// As for [`is_duplicate`].
pub unsafe fn is_taken(
    relation: Relation,
    claimant: &mut Claimant,
    at: usize,
    version: &Tuple,
) -> bool {
    let (table, index) = (claimant.table, &claimant.table.indexes[at]);
    claimant.indexes.entry(table, at, version).is_some_and(|entry| {
        // An entry whose null is distinct from all others has no key.
        index.constraint.as_ref().is_some_and(|it| it.key(&entry, claimant.scratch).is_some())
            // SAFETY: as the caller promises, and only a B-tree can be unique.
            && unsafe { values::exists(relation, claimant.indexes.open(table, at).0, &entry) }
    })
}

/// Like [`lock_value`], for the value of a row that is being deleted or updated. If other values of a unique index may have its
/// key, it is enough to keep out those who have found their value taken.
pub fn lock_old_value(claimant: &mut Claimant, at: usize, version: &Tuple, locks: &mut Values) {
    if !claimant.table.indexes[at].has_shared_removals() {
        return lock_value(claimant, at, version, locks);
    }
    let mut exclusive = Values::default();
    lock_value(claimant, at, version, &mut exclusive);
    locks.extend(exclusive.into_iter().map(values::removal));
}
