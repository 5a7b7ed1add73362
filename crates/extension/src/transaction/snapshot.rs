//! Moves a transaction's snapshot forward, and knows which relations the transaction has used.
//!
//! If none of them has changed since the snapshot, a newer snapshot shows the same rows in them. The
//! transaction may then take that one, and is just a transaction that began later.

use indexmap::IndexSet;
use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid, Snapshot};
use rustc_hash::FxBuildHasher;

use crate::backend::Local;
use crate::{compat, convoy, isolation, last_change, position};

struct State {
    /// The position of the transaction's snapshot, once that has been asked for.
    position: Option<Position>,
    /// The relations that its statements have read or written. A savepoint's rollback removes
    /// none, because the client has seen what they returned.
    used: IndexSet<Oid, FxBuildHasher>,
    has_moved: bool,
    /// Where the snapshot was before it first moved past a schema change.
    before_schema_change: Option<Position>,
    /// The client relies on this very snapshot.
    is_fixed: bool,
}

static STATE: Local<State> = Local::new(State {
    position: None,
    used: IndexSet::with_hasher(FxBuildHasher),
    has_moved: false,
    before_schema_change: None,
    is_fixed: false,
});

/// The set of used relations is kept for the next transaction if it has no more room than this.
const KEPT_RELATIONS_MAX: usize = 64;

/// The position of the transaction's snapshot. Takes the snapshot if there is none yet. Under
/// READ COMMITTED it is that of the running statement's.
pub fn position() -> Position {
    if isolation::is_read_committed() {
        return position::of_statement();
    }
    STATE.with(|it| it.position).unwrap_or_else(|| {
        // SAFETY: under snapshot isolation this is the transaction's one snapshot.
        let position = unsafe { position::of_snapshot(pg_sys::GetTransactionSnapshot()) };
        STATE.with(|it| it.position = Some(position));
        position
    })
}

/// Moves the snapshot to the newest visible position, unless the transaction could tell the
/// difference. Returns whether it now sees all that is visible. It may be called in the middle of a
/// statement, all of whose tables count as used.
///
/// Call it once a lock is granted and its earlier holders' commits are visible. The transaction's
/// ordinary claims are then checked from the new position.
#[must_use]
pub fn advance() -> bool {
    advance_for_rerun(usize::MAX)
}

/// How many relations the transaction has used so far.
pub fn used_count() -> usize {
    STATE.with(|it| it.used.len())
}

/// Like [`advance`], for a query whose result is thrown away and which is run again. It began when
/// [`used_count`] was `used_before`.
#[must_use]
pub fn advance_for_rerun(used_before: usize) -> bool {
    // SAFETY: plain globals.
    let (is_set, is_parallel) = unsafe { (pg_sys::FirstSnapshotSet, pg_sys::IsInParallelMode()) };
    if !is_set {
        return true;
    }
    if isolation::is_read_committed() {
        // Only the statement that is about to read has a snapshot to move.
        // SAFETY: the active snapshot is a copy, in the transaction's memory.
        unsafe {
            if pg_sys::ActiveSnapshotSet() && !is_parallel {
                compat::move_snapshot(pg_sys::GetActiveSnapshot(), pg_sys::GetLatestSnapshot());
            }
        }
        return true;
    }
    let old = position();
    // SAFETY: it only reads the transaction's state.
    let is_shared = STATE.with(|it| it.is_fixed) || unsafe { pg_sys::XactHasExportedSnapshots() };
    if is_parallel || is_shared || convoy::is_running() {
        return position::visible() <= old;
    }
    // The snapshot comes first. Whatever it sees was recorded before its commit.
    // SAFETY: a transaction is running. The snapshot is valid until the next such call.
    let (latest, new) = unsafe {
        let latest = pg_sys::GetLatestSnapshot();
        (latest, position::of_snapshot(latest))
    };
    if new <= old {
        return true;
    }
    if has_used_what_changed_after(old, used_before) {
        return false;
    }
    STATE.with(|it| {
        (it.position, it.has_moved) = (Some(new), true);
        if last_change::of_schema() > old {
            it.before_schema_change.get_or_insert(old);
        }
    });
    // SAFETY: the transaction's snapshot and the active one are older copies, in its memory.
    unsafe {
        compat::move_snapshot(pg_sys::GetTransactionSnapshot(), latest);
        if pg_sys::ActiveSnapshotSet() {
            keep_up(pg_sys::GetActiveSnapshot());
        }
    }
    true
}

fn has_used_what_changed_after(position: Position, used_before: usize) -> bool {
    let has_changed = |table| last_change::of_rows(table) > position;
    let mut found = STATE.with(|it| it.used.iter().take(used_before).copied().any(has_changed));
    // No plan names the partitions that rows were routed to. And a schema change can invalidate
    // rows of a table that it does not lock, as one of a domain does.
    compat::written_tables(|table, _| {
        found |= table.to_u32() >= pg_sys::FirstNormalObjectId
            && (has_changed(table) || last_change::of_schema() > position);
    });
    found
}

/// Moves a copy of the transaction's snapshot that was made before [`advance`], as a stable
/// function or a cursor has. Such copies agree on every table that has been used so far.
///
/// # Safety
/// `snapshot` is an active or registered MVCC snapshot.
pub unsafe fn keep_up(snapshot: Snapshot) {
    // SAFETY: as the caller promises.
    unsafe {
        if STATE.with(|it| it.has_moved) && position::of_snapshot(snapshot) < position() {
            compat::move_snapshot(snapshot, pg_sys::GetTransactionSnapshot());
        }
    }
}

/// Where the snapshot was before it moved past a schema change, if it has. The transaction may still
/// hold values and plans from then, as in a variable of a domain's type.
pub fn before_schema_change() -> Option<Position> {
    STATE.with(|it| it.before_schema_change)
}

/// Notes that a statement reads or writes these relations with the transaction's snapshot. At
/// `REPEATABLE READ`, a client's first query fixes the snapshot even if it names none.
pub fn note_used(relations: impl Iterator<Item = Oid>) {
    let fixes = isolation::asked_for_repeatable_read() && !super::is_in_ddl();
    STATE.with(|it| {
        it.is_fixed |= fixes;
        relations.for_each(|relation| _ = it.used.insert(relation));
    });
}

/// The relations that the transaction has used.
pub fn used() -> Vec<Oid> {
    STATE.with(|it| it.used.iter().copied().collect())
}

/// The transaction shares its snapshot with another, so that must stay where it is.
pub fn note_imported() {
    STATE.with(|it| it.is_fixed = true);
}

pub(super) fn forget() {
    STATE.with(|it| {
        (it.position, it.has_moved, it.is_fixed) = (None, false, false);
        it.before_schema_change = None;
        it.used.clear();
        it.used.shrink_to(KEPT_RELATIONS_MAX);
    });
}
