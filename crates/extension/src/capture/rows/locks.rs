//! Notes every row that PostgreSQL locks, which no trigger sees.
//!
//! `SELECT ... FOR`, the check of a foreign key, `ON CONFLICT DO UPDATE`, a `BEFORE` trigger and
//! `MERGE` all lock a row by calling the table's access method. So the heap's `tuple_lock` is
//! wrapped, and it does not matter who calls it or whether they go on to change the row.

use pgrx::pg_sys::{self, LockTupleMode, Relation, TM_Result, TupleTableSlot};

use super::{Action, Event};
use crate::capture::transaction;
use crate::data::keys::strength_of;
use crate::data::table::place_of;
use crate::pg::backend::Local;
use crate::pg::constant;

type TupleLock = unsafe extern "C-unwind" fn(
    Relation,
    pg_sys::ItemPointer,
    pg_sys::Snapshot,
    *mut TupleTableSlot,
    pg_sys::CommandId,
    LockTupleMode::Type,
    pg_sys::LockWaitPolicy::Type,
    u8,
    *mut pg_sys::TM_FailureData,
) -> TM_Result::Type;

/// The heap's own function.
static HEAP_TUPLE_LOCK: Local<Option<TupleLock>> = Local::new(None);

/// Wraps the heap's `tuple_lock` in the postmaster, from which every backend inherits it.
///
/// The heap's table of methods is changed in place. A copy would not do, because PostgreSQL
/// recognizes a heap by the address of that table, and builds indexes on nothing else.
pub fn install() {
    // SAFETY: the table of methods is static, and the postmaster has one thread.
    let replaced = unsafe {
        let method = &raw const (*pg_sys::GetHeapamTableAmRoutine()).tuple_lock;
        constant::replace(method, Some(tuple_lock))
    };
    match replaced {
        Ok(original) => HEAP_TUPLE_LOCK.set(original),
        Err(error) => pgrx::error!("could not intercept row locks: {error}"),
    }
}

/// Locks a row as the heap does, and notes it. It is not guarded itself, so that an error from the
/// heap reaches the client with all its fields.
///
/// # Safety
/// As for `table_tuple_lock`.
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn tuple_lock(
    relation: Relation,
    tid: pg_sys::ItemPointer,
    snapshot: pg_sys::Snapshot,
    slot: *mut TupleTableSlot,
    command: pg_sys::CommandId,
    mode: LockTupleMode::Type,
    wait: pg_sys::LockWaitPolicy::Type,
    flags: u8,
    failure: *mut pg_sys::TM_FailureData,
) -> TM_Result::Type {
    let original = HEAP_TUPLE_LOCK.get().expect("it is saved when it is replaced");
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        let result = original(relation, tid, snapshot, slot, command, mode, wait, flags, failure);
        if result == TM_Result::TM_Ok {
            pg_sys::panic::pgrx_extern_c_guard(|| note_lock(relation, slot, mode));
        }
        result
    }
}

/// # Safety
/// `relation` is open, and `slot` holds the version that was locked.
unsafe fn note_lock(relation: Relation, slot: *mut TupleTableSlot, mode: LockTupleMode::Type) {
    // SAFETY: as the caller promises.
    let (table, tid, is_replicated) =
        unsafe { ((*relation).rd_id, (*slot).tts_tid, super::is_replicated(relation)) };
    let strength = strength_of(mode);
    if is_replicated {
        transaction::note(Event::new(table, Action::Locked(strength, place_of(tid))));
    }
}
