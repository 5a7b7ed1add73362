//! Asserts, in debug builds, that no rival can fail the `COMMIT` of a transaction that takes locks.
//!
//! Each claim on a row or a value needs a lock. That must be no younger than the position from which the
//! claim is certified, unless a statement has checked the time in between.

use interlock_writeset::{Claim, Key, Position};
use pgrx::pg_sys::{self, SubTransactionId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::start;
use crate::data::last_change;
use crate::data::table::Table;
use crate::pg::backend::Local;
use crate::pg::isolation;

/// A transaction with more claims than this is not audited.
const CLAIMS_MAX: usize = 64 << 10;

#[derive(Default)]
struct Audit {
    claims: Vec<Entry>,
    /// For a claim's key, those of the locks that stand for it. `None` says that it needs none.
    guards: FxHashMap<Key, Vec<Option<Key>>>,
    checked: FxHashSet<Key>,
    /// The last schema change before its first row. A later one may have the cut claim other keys.
    schema: Position,
    is_off: bool,
}

struct Entry {
    subtransaction: SubTransactionId,
    table: (Key, std::rc::Rc<str>),
    since: Option<Position>,
    claim: Claim,
}

static AUDIT: Local<Option<Audit>> = Local::new(None);

fn with(note: impl FnOnce(&mut Audit)) {
    if cfg!(debug_assertions) && isolation::takes_write_locks() {
        AUDIT.with(|audit| {
            let it = audit.get_or_insert_with(|| Audit {
                schema: last_change::of_schema(),
                ..Audit::default()
            });
            it.is_off |= it.claims.len().max(it.guards.len()).max(it.checked.len()) > CLAIMS_MAX;
            if !it.is_off {
                note(it);
            }
        });
    }
}

/// The transaction's locks can no longer be told row by row.
pub fn give_up() {
    with(|it| it.is_off = true);
}

/// These claims have gone into the write set, from `since` or else from the snapshot.
pub fn note_claims(table: &Table, since: Option<Position>, claims: &[Claim]) {
    with(|it| {
        // A user's function may give the cut other values than it gave the write.
        it.is_off |= table.indexes.iter().any(|it| it.runs_user_code && it.constraint.is_some());
        // SAFETY: it only reads the transaction's state.
        let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
        let entry =
            |&claim| Entry { subtransaction, table: (table.key, table.name.clone()), since, claim };
        it.claims.extend(claims.iter().map(entry));
    });
}

/// Every rival of these claims needs the lock with this key.
pub fn note_guard(claims: impl Iterator<Item = Key>, lock: Option<Key>) {
    with(|it| {
        for key in claims {
            let guards = it.guards.entry(key).or_default();
            guards.extend((guards.last() != Some(&lock)).then_some(lock));
        }
    });
}

/// A statement fails if one of these claims has lost by the time of its grant.
pub fn note_check(claims: impl Iterator<Item = Claim>) {
    with(|it| it.checked.extend(claims.map(Claim::key)));
}

/// `dates` says when each lock was granted, and `has_every_row` whether a table's rows are locked as a whole.
pub fn at_hand_off(dates: fn() -> FxHashMap<Key, Position>, has_every_row: fn(Key) -> bool) {
    let is_due =
        |it: &Audit| !it.is_off && it.schema == last_change::of_schema() && !super::is_job();
    let Some(audit) = AUDIT.with(Option::take).filter(is_due) else { return };
    let granted_at = dates();
    let by_rows = audit.claims.into_iter().filter(|it| !has_every_row(it.table.0));
    for Entry { table: (table, name), since, claim, .. } in by_rows {
        let guards = audit.guards.get(&claim.key()).into_iter().flatten().copied();
        let date =
            |lock: Option<Key>| lock.map_or(Some(Position(0)), |it| granted_at.get(&it).copied());
        let locked_at = guards.chain([claim.key(), table].map(Some)).filter_map(date).min();
        let locked_at = locked_at.unwrap_or_else(|| panic!("{claim:?} in \"{name}\" has no lock"));
        let since = since.unwrap_or_else(start::position);
        let is_safe = locked_at <= since || audit.checked.contains(&claim.key());
        assert!(is_safe, "{claim:?} in \"{name}\" is older than its lock");
    }
}

/// Forgets the claims that end with this subtransaction, or all if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    AUDIT.with(|audit| {
        audit.take_if(|_| subtransaction == 0);
        audit.iter_mut().for_each(|it| it.claims.retain(|it| it.subtransaction < subtransaction));
    });
}
