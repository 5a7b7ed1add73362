//! Moves a transaction's snapshot forward, and knows which relations the transaction has used.
//!
//! If none of them has changed since the snapshot, a newer snapshot shows the same rows in them. The
//! transaction may then take that one, and is just a transaction that began later.

use indexmap::IndexSet;
use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid, Snapshot};
use rustc_hash::FxBuildHasher;

use crate::capture::convoy;
use crate::data::{last_change, position};
use crate::pg::backend::Local;
use crate::pg::catalog::holds_lock;
use crate::pg::{compat, isolation};

struct State {
    /// The position of the transaction's snapshot, once that has been asked for.
    position: Option<Position>,
    /// The relations that its statements have read or written. A savepoint's rollback removes
    /// none, because the client has seen what they returned.
    used: IndexSet<Oid, FxBuildHasher>,
    /// For each move of the snapshot, how many of those had been used before it, and where it was until then.
    moves: Vec<(usize, Position)>,
    /// A statement has run with the snapshot. One that was only parsed or prepared has not.
    has_run: bool,
    /// When the message began in which a query fixed the snapshot, until a query of another runs.
    fixed_in: Option<pg_sys::TimestampTz>,
    /// One of a query string has run to its end.
    has_ended: bool,
    has_moved: bool,
    /// Where the snapshot was before it first moved past a schema change.
    before_schema_change: Option<Position>,
    /// The client relies on this very snapshot.
    is_fixed: bool,
    is_imported: bool,
}

static STATE: Local<State> = Local::new(State {
    position: None,
    used: IndexSet::with_hasher(FxBuildHasher),
    moves: Vec::new(),
    has_run: false,
    fixed_in: None,
    has_ended: false,
    has_moved: false,
    before_schema_change: None,
    is_fixed: false,
    is_imported: false,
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

/// Like [`position`], if that has been asked for. It takes no snapshot.
pub fn known_position() -> Option<Position> {
    STATE.with(|it| it.position)
}

/// Whether a statement has run with a snapshot, other than by being parsed or prepared.
pub fn has_run() -> bool {
    STATE.with(|it| it.has_run)
}

/// A statement is about to run. If it is the first, it sees all that is visible now: PostgreSQL took
/// the snapshot when it parsed something, which may have been long before the statement's barrier.
pub fn before_statement() {
    // SAFETY: a plain global.
    let is_first = unsafe { pg_sys::FirstSnapshotSet }
        && !STATE.with(|it| std::mem::replace(&mut it.has_run, true));
    if is_first && position::visible() > position() {
        let _ = advance();
    }
}

/// Notes that a query reads with this snapshot. Under READ COMMITTED it must then stay as it is,
/// although it remains the active one for whatever that query calls. Copies inherit the mark.
///
/// # Safety
/// `snapshot` is active or registered, and so a copy of PostgreSQL's own.
pub unsafe fn note_read_with(snapshot: Snapshot) {
    // SAFETY: as the caller promises. Only a dirty snapshot has any other use for this field.
    unsafe {
        (*snapshot).speculativeToken = IS_READ_WITH;
        super::start::note_read_with(snapshot);
    }
}

const IS_READ_WITH: u32 = 1;

/// Whether the statement that is about to start has a snapshot that no earlier one has used.
pub fn is_new() -> bool {
    // SAFETY: plain globals, and the active snapshot is live.
    unsafe {
        if !isolation::is_read_committed() {
            return pg_sys::FirstSnapshotSet && !has_run();
        }
        pg_sys::ActiveSnapshotSet()
            && (*pg_sys::GetActiveSnapshot()).speculativeToken != IS_READ_WITH
    }
}

/// Moves the snapshot to the newest visible position, unless the transaction could tell the
/// difference. Returns whether it now sees all that is visible. It may be called in the middle of a
/// statement, all of whose tables count as used.
///
/// Call it once a lock is granted and its earlier holders' commits are visible. The transaction's
/// ordinary claims are then checked from the new position.
#[must_use]
pub fn advance() -> bool {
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
                if (*pg_sys::GetActiveSnapshot()).speculativeToken == IS_READ_WITH {
                    return false;
                }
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
    if has_used_what_changed_after(old, usize::MAX) {
        return false;
    }
    STATE.with(|it| {
        (it.position, it.has_moved) = (Some(new), true);
        if it.moves.last().map_or(0, |last| last.0) < it.used.len() {
            it.moves.push((it.used.len(), old));
        }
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

/// Like [`advance`], for a snapshot that a query has fixed. It may still move while
/// its first message runs and has used no table, as when that only takes a lock.
#[must_use]
pub fn advance_in_first_statement() -> bool {
    if !STATE.with(|it| it.fixed_in.is_some() && it.used.is_empty()) {
        return false;
    }
    STATE.with(|it| it.is_fixed = false);
    let has_moved = advance();
    STATE.with(|it| it.is_fixed = true);
    has_moved
}

/// Whether no table has been read with the snapshot, and no earlier statement of the client's has fixed it.
pub fn is_unused() -> bool {
    // SAFETY: it only reads a global.
    let message = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
    STATE.with(|it| {
        it.used.is_empty() && (!it.is_fixed || it.fixed_in == Some(message) && !it.has_ended)
    })
}

/// A statement of the client's has run to its end.
pub fn after_statement() {
    STATE.with(|it| it.has_ended = it.is_fixed);
}

/// How many relations the transaction has used so far.
pub fn used_count() -> usize {
    STATE.with(|it| it.used.len())
}

/// Whether a table that it has written, or one of the first `used_before` that it has used, has changed.
pub fn has_used_what_changed_after(position: Position, used_before: usize) -> bool {
    let has_changed = |table| last_change::of_rows(table) > position;
    // PostgreSQL would have kept a migration from redefining a table whose rows are locked.
    let is_redefined = |table| {
        last_change::of_meaning(table) > position && holds_lock(table, pg_sys::RowShareLock)
    };
    let mut found = STATE.with(|it| {
        let used = it.used.iter().take(used_before);
        used.copied().any(|relation| has_changed(relation) || is_redefined(relation))
    });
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
    let fixes = !isolation::is_read_committed() && !super::is_in_ddl();
    STATE.with(|it| {
        // SAFETY: it only reads a global.
        let message = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
        let is_first = if it.is_fixed { it.fixed_in == Some(message) } else { fixes };
        it.fixed_in = is_first.then_some(message);
        it.is_fixed |= fixes;
        relations.for_each(|relation| _ = it.used.insert(relation));
    });
}

/// Whether an earlier statement could read this relation: its plan or its `COPY` named it.
pub fn has_planned(relation: Oid) -> bool {
    STATE.with(|it| it.used.contains(&relation))
}

/// Where the transaction's one snapshot was when it first used this relation. A move leaves the relation
/// as it was, but not the partitions that no plan has named.
pub fn position_of_use(relation: Oid) -> Position {
    let before_move = STATE.with(|it| {
        let number = it.used.get_index_of(&relation)?;
        it.moves.iter().find(|&&(used, _)| number < used).map(|&(_, before)| before)
    });
    before_move.unwrap_or_else(position)
}

/// Whether an earlier statement has read or written this relation. A truncation is a write.
pub fn has_used(relation: Oid) -> bool {
    let mut found = has_planned(relation);
    compat::written_tables(|table, _| found |= table == relation);
    found
}

/// The relations that the transaction has used.
pub fn used() -> Vec<Oid> {
    STATE.with(|it| it.used.iter().copied().collect())
}

/// The transaction shares its snapshot with another, so that must stay where it is.
pub fn note_imported() {
    STATE.with(|it| (it.is_fixed, it.is_imported) = (true, true));
}

/// The transaction has run statements in a lane, and goes on as if they had run here.
pub fn note_taken_over() {
    let is_fixed = !isolation::is_read_committed();
    STATE.with(|it| (it.has_run, it.is_fixed, it.has_ended) = (true, is_fixed, is_fixed));
}

pub fn is_imported() -> bool {
    STATE.with(|it| it.is_imported)
}

pub fn forget() {
    STATE.with(|it| {
        (it.position, it.has_moved, it.is_fixed) = (None, false, false);
        (it.before_schema_change, it.has_run, it.fixed_in) = (None, false, None);
        (it.has_ended, it.is_imported) = (false, false);
        it.moves.clear();
        it.used.clear();
        it.used.shrink_to(KEPT_RELATIONS_MAX);
    });
}

crate::sql_function!("interlock_position", position_of_query);

fn position_of_query(_: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    // Its answer is a read of this table, so the snapshot must not move afterwards.
    position::with_table(pg_sys::AccessShareLock, |table| {
        // SAFETY: the table is open.
        note_used(std::iter::once(unsafe { (*table).rd_id }));
    });
    // SAFETY: a query is running.
    unsafe { position::of_snapshot(pg_sys::GetActiveSnapshot()) }.0.into()
}
