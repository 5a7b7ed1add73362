//! Has a follower's update of a predecessor's row pass for one of a committed row.
//!
//! PostgreSQL checks an unchanged foreign key again if the old version is the transaction's own, since the check of
//! that version may be yet to come. A predecessor's were all made at `interlock.board`. To repeat one would lock a
//! parent that no rider locks by itself.

use interlock_changes::net::PackedTid;
use pgrx::pg_sys::{self, CommandId, Oid, TupleTableSlot};

use crate::data::table::place_of;
use crate::pg::backend::Local;

/// The running follower's first command.
static FIRST_COMMAND: Local<CommandId> = Local::new(0);

/// The version that a follower has just replaced, until PostgreSQL fetches it to choose the triggers.
static REPLACED: Local<Option<(Oid, PackedTid)>> = Local::new(None);

pub(super) fn begin_follower() {
    // SAFETY: it only reads the state of the running transaction.
    FIRST_COMMAND.set(unsafe { pg_sys::GetCurrentCommandId(false) });
}

pub(super) fn end() {
    REPLACED.set(None);
}

pub fn note_update(table: Oid, old: pg_sys::ItemPointerData) {
    if super::is_following() {
        REPLACED.set(Some((table, place_of(old))));
    }
}

pub fn is_just_replaced(table: Oid, tid: pg_sys::ItemPointerData) -> bool {
    REPLACED.with(|it| it.take_if(|it| *it == (table, place_of(tid))).is_some())
}

/// If a predecessor wrote the slot's version, puts a copy there that is not this transaction's.
///
/// # Safety
/// `slot` holds a version that has been fetched from the heap.
pub unsafe fn disown(slot: *mut TupleTableSlot) {
    // SAFETY: as the caller promises. A slot that is materialized has its own copy, so the page is not changed.
    unsafe {
        let header = (*pg_sys::ExecFetchSlotHeapTuple(slot, true, std::ptr::null_mut())).t_data;
        if pg_sys::TransactionIdIsCurrentTransactionId((*header).t_choice.t_heap.t_xmin)
            && pg_sys::HeapTupleHeaderGetCmin(header) < FIRST_COMMAND.get()
        {
            (*header).t_choice.t_heap.t_xmin = pg_sys::FrozenTransactionId;
        }
    }
}
