//! Claims the locks below `SHARE` mode that `LOCK TABLE` and `ANALYZE` have taken.
//!
//! Only those statements' own tables are claimed here. Any other lock in the same mode, such as a draw's
//! on its sequence, is claimed by the code that knows when it was taken.

use std::collections::BTreeSet;

use interlock_changes::keys;
use interlock_changes::schema::Name;
use interlock_writeset::Claim;
use pgrx::pg_sys::{self, Oid};

use super::table_locks;
use crate::capture::transaction;
use crate::data::table::LockKeys;
use crate::pg::catalog::{self, Class};
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;

/// Each lock's table and mode. The rollback to a savepoint may have released it.
static TAKEN: PerTransaction<BTreeSet<(u32, u32)>> = PerTransaction::new(BTreeSet::new());

/// A statement has just locked these tables.
pub fn note(tables: &[Class], mode: u32) {
    TAKEN.with(|all| all.extend(tables.iter().map(|it| (it.0.oid.to_u32(), mode))));
    table_locks::note_weakly_locked(tables, mode);
    // SAFETY: plain globals. One that cannot write cannot lose at its commit.
    let may_lose = unsafe { pg_sys::FirstSnapshotSet && !pg_sys::XactReadOnly };
    if may_lose && super::takes_locks() && !isolation::is_read_committed() {
        tables.iter().for_each(|it| lose_to_missed_holder(&it.name(), mode));
    }
}

/// Raises `40001` if the snapshot misses an earlier holder, so that the `COMMIT` is not the first to tell.
fn lose_to_missed_holder(table: &Name, mode: u32) {
    let claims = vec![claim_for(table, mode)];
    if transaction::known_rival(transaction::snapshot::position(), table.key(), claims).is_some() {
        transaction::raise_missed_holder();
    }
}

fn claim_for(table: &Name, mode: u32) -> Claim {
    match mode {
        // It conflicts with itself and with strong locks, and not with those who only keep writers out.
        pg_sys::ShareUpdateExclusiveLock => Claim::exclusive(keys::maintenance(table.key())),
        _ => Claim::shared(LockKeys::named(table).shared_by(mode)),
    }
}

/// Claims the locks that are still held, unless the transaction only reads, as `pg_dump` does.
pub fn claim() {
    if TAKEN.with(|all| all.is_empty()) || !transaction::has_changes() {
        return;
    }
    for (table, mode) in TAKEN.with(std::mem::take) {
        let table = Oid::from(table);
        let Some(class) = Class::of(table).filter(|_| catalog::holds_lock(table, mode)) else {
            continue;
        };
        let name = class.name();
        table_locks::claim_weak(table, mode, claim_for(&name, mode), &name.relation);
    }
}
