//! `LOCK TABLE`: makes the locks that it takes conflict across members, as they do on one server.

use interlock_changes::schema::{Name, Schema};
use interlock_changes::{Change, keys};
use interlock_writeset::Claim;
use pgrx::pg_sys;

use super::{fences, table_locks};
use crate::capture::transaction;
use crate::data::table::LockKeys;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::utility::Utility;
use crate::schema::record::targets::Targets;

/// The tables that `LOCK TABLE` has closed to readers since the transaction's last schema change.
static LOCKED: Local<Vec<Name>> = Local::new(Vec::new());

/// The modes below `SHARE` that the transaction's `LOCK TABLE` statements have used, a bit for each.
static WEAK_MODES: Local<u32> = Local::new(0);

/// Runs a `LOCK TABLE`. A lock against writers is fenced at once, and claimed at the commit.
pub fn run(utility: &Utility) {
    let tree = utility.tree();
    let mode = tree.get::<pg_sys::LockStmt>().map_or(0, |lock| lock.mode as u32);
    if mode < pg_sys::ShareLock {
        WEAK_MODES.with(|modes| *modes |= 1 << mode);
        return utility.run();
    }
    let advance_locks = fences::lock_in_advance(tree, &Targets::of(tree));
    utility.run();
    advance_locks.release();
    let locked = catalog::locked_against_writers();
    if mode == pg_sys::AccessExclusiveLock {
        let tables = Targets::of(tree).families().into_iter().filter(|it| locked.contains(it));
        // Parents come first, as in a query, which reads its list of partitions under that lock.
        let tables = tables.filter_map(Class::of).filter(Class::is_lockable);
        let names: Vec<Name> = tables.map(|it| it.name()).collect();
        LOCKED.with(|pending| {
            pending.retain(|name| !names.contains(name));
            pending.extend(names);
        });
    }
    // Locking a view locks its tables too.
    fences::raise_after_lock(locked.iter().copied());
    table_locks::note_locked(&catalog::lockable(locked), &[]);
}

/// Claims the locks that let writers pass, unless the transaction only reads, as `pg_dump` does.
pub fn claim_weak_locks() {
    let modes = WEAK_MODES.get();
    if modes != 0 && transaction::has_changes() {
        (1..pg_sys::ShareLock).filter(|mode| modes & (1 << mode) != 0).for_each(claim_locks_in);
    }
}

/// Forgets the transaction's `LOCK TABLE` statements.
pub fn on_transaction_end() {
    WEAK_MODES.set(0);
    forget_locks();
}

/// Claims every relation that is locked in a weak `mode`, whether or not it holds rows. The claims are
/// checked from the snapshot, since that is what the holder goes on to read.
fn claim_locks_in(mode: u32) {
    let locked = catalog::locked_at_least(mode).into_iter();
    for class in catalog::lockable(locked.filter(|&it| catalog::holds_lock(it, mode))) {
        let name = class.name();
        transaction::claim(Claim::shared(LockKeys::named(&name).shared_by(mode)), &name.relation);
        // The only weak mode that conflicts with itself.
        if mode == pg_sys::ShareUpdateExclusiveLock {
            transaction::claim(Claim::exclusive(keys::maintenance(name.key())), &name.relation);
        }
    }
}

/// Has the replay take the locks of `LOCK TABLE` before the schema change that is pushed next.
/// Otherwise it could go from a weaker lock to a stronger one where its author did not, and
/// deadlock with a reader that goes on to write. A transaction without a schema change sends none.
pub fn push_locks() {
    for table in LOCKED.with(std::mem::take) {
        transaction::push(&Change::Schema(Schema::Lock(table)));
    }
}

/// Forgets the locks that [`push_locks`] would send. They may have been released, and their tables'
/// names may no longer hold.
pub fn forget_locks() {
    LOCKED.with(Vec::clear);
}

/// Takes, in a replay, a lock that [`push_locks`] sent.
pub fn apply(name: &Name) {
    // The lock outlasts the open table.
    drop(catalog::open_named(name, pg_sys::AccessExclusiveLock));
}
