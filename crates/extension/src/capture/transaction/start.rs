//! The moment at which a READ COMMITTED transaction counts as having begun.
//!
//! It may not write a row that another has committed since, so such rows are certified from there.
//! That is its first statement's snapshot, unless it takes a lock by name while nothing that it has used has changed.

use interlock_writeset::Position;
use pgrx::pg_sys::{self, Snapshot, TransactionId};

use super::{read_committed, snapshot};
use crate::data::position;
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;

struct Start {
    position: Position,
    /// The transactions that had not committed: this one and all later, and those in `running`.
    xmax: TransactionId,
    running: Vec<TransactionId>,
    /// If `running` lacks some subtransactions, the oldest id that one of those can have.
    overflowed_from: Option<TransactionId>,
    has_moved: bool,
    /// The transaction has since locked tables or changed the schema, and this could not move there.
    is_left_behind: bool,
}

static START: PerTransaction<Option<Start>> = PerTransaction::new(None);

impl Start {
    /// # Safety
    /// `snapshot` is a live MVCC snapshot.
    unsafe fn at(snapshot: Snapshot, has_moved: bool) -> Self {
        // SAFETY: as the caller promises.
        unsafe { Self::at_position(snapshot, position::of_snapshot(snapshot), has_moved) }
    }

    /// # Safety
    /// `snapshot` is an MVCC snapshot. Only one that has overflowed must be live.
    unsafe fn at_position(snapshot: Snapshot, position: Position, has_moved: bool) -> Self {
        // SAFETY: as the caller promises, and its lists are as long as it says.
        unsafe {
            let it = &*snapshot;
            let list = |ids: *mut TransactionId, count| (0..count).map(move |at| *ids.add(at));
            // A copy of a snapshot that has overflowed keeps this count, but not the list.
            let subtransactions = if it.suboverflowed { 0 } else { it.subxcnt as usize };
            let running = list(it.xip, it.xcnt as usize).chain(list(it.subxip, subtransactions));
            let (xmax, overflowed_from) = (it.xmax, it.suboverflowed.then_some(it.xmin));
            let running = running.collect();
            if it.suboverflowed {
                read_committed::keep_horizon(snapshot);
            }
            Self { position, xmax, running, overflowed_from, has_moved, is_left_behind: false }
        }
    }
}

/// The position after which no other commit may have written a row that this transaction writes.
/// The first call fixes it, and must come from a statement.
pub fn position() -> Position {
    if !isolation::is_read_committed() {
        return snapshot::position();
    }
    START.with(|it| it.as_ref().map(|it| it.position)).unwrap_or_else(|| {
        // SAFETY: a transaction is running.
        let start = unsafe { Start::at(position::statement_snapshot(), false) };
        START.with(|it| it.insert(start).position)
    })
}

/// The transaction began in a lane, with a snapshot at this position.
///
/// # Safety
/// `snapshot` is an MVCC snapshot. Only one that has overflowed must be live.
pub unsafe fn take_over(snapshot: Snapshot, position: Position) {
    if isolation::is_read_committed() {
        position::OF_FIRST_STATEMENT.set(Some(position));
        if isolation::first_writer_wins() {
            // SAFETY: as the caller promises.
            START.set(Some(unsafe { Start::at_position(snapshot, position, false) }));
        }
    }
}

/// The transaction has taken a lock by name. From now on it counts as having begun at `snapshot`, unless
/// one of the first `used` relations that it has used has changed since its start. Returns whether it does.
///
/// # Safety
/// `snapshot` is a live MVCC snapshot.
pub unsafe fn move_to(snapshot: Snapshot, used: usize) -> bool {
    let Some(old) = START.with(|it| it.as_ref().map(|it| it.position)) else { return true };
    // The snapshot comes first. Whatever it sees was recorded before its commit.
    // SAFETY: as the caller promises.
    let new = unsafe { Start::at(snapshot, true) };
    if new.position > old {
        if snapshot::has_used_what_changed_after(old, used) {
            return false;
        }
        START.set(Some(new));
    }
    true
}

/// Like [`move_to`], to the present and by all that the transaction has used.
pub fn move_to_present() {
    // SAFETY: these only read the transaction's state. The snapshot is valid until the next is taken.
    unsafe {
        if isolation::first_writer_wins()
            && pg_sys::IsTransactionState()
            && START.with(|it| it.is_some())
            && !pg_sys::IsInParallelMode()
            && !move_to(pg_sys::GetLatestSnapshot(), usize::MAX)
        {
            START.with(|it| it.iter_mut().for_each(|start| start.is_left_behind = true));
        }
    }
}

/// Whether the start lies before commits that came before one of the transaction's own schema changes.
pub fn is_left_behind() -> bool {
    START.with(|it| it.as_ref().is_some_and(|it| it.is_left_behind))
}

/// A query reads with this snapshot. If that is older than the start, as a stable function's may be,
/// the start goes back to it.
///
/// # Safety
/// `snapshot` is a live MVCC snapshot.
pub unsafe fn note_read_with(snapshot: Snapshot) {
    let moved_to = START.with(|it| it.as_ref().filter(|it| it.has_moved).map(|it| it.position));
    // SAFETY: as the caller promises.
    unsafe {
        if moved_to.is_some_and(|it| position::of_snapshot(snapshot) < it) {
            START.set(Some(Start::at(snapshot, true)));
        }
    }
}

/// Whether `writer` is another transaction, which committed after the start.
pub fn is_before(writer: TransactionId) -> bool {
    if !isolation::is_read_committed() {
        // SAFETY: the transaction has its one snapshot, which stays registered.
        return unsafe {
            pg_sys::XidInMVCCSnapshot(writer, pg_sys::GetTransactionSnapshot())
                && !pg_sys::TransactionIdIsCurrentTransactionId(writer)
        };
    }
    // SAFETY: they compare ids, and look up the parent only of one that a registered snapshot may ask about.
    let is_before = |start: &Start| unsafe {
        let may_be_unlisted =
            start.overflowed_from.is_some_and(|it| !pg_sys::TransactionIdPrecedes(writer, it));
        let top =
            if may_be_unlisted { pg_sys::SubTransGetTopmostTransaction(writer) } else { writer };
        (!pg_sys::TransactionIdPrecedes(writer, start.xmax) || start.running.contains(&top))
            && !pg_sys::TransactionIdIsCurrentTransactionId(writer)
    };
    START.with(|it| it.as_ref().is_some_and(is_before))
}
