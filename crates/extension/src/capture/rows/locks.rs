//! Notes every row that PostgreSQL locks, which no trigger sees.
//!
//! `SELECT ... FOR`, the check of a foreign key, `ON CONFLICT DO UPDATE`, a `BEFORE` trigger and
//! `MERGE` all lock a row by calling the table's access method. So the wrapper of the heap's
//! `tuple_lock`, in `locks/heap.rs`, calls this module. It does not matter who locks the row, or
//! whether they go on to change it.

use pgrx::pg_sys::{LockTupleMode, Relation, TupleTableSlot};

use super::{Event, RowAction};
use crate::capture::transaction;
use crate::data::keys::Strength;
use crate::pg::backend::tid_of;

/// Notes a row that the heap has just locked.
///
/// # Safety
/// `relation` is open, and `slot` holds the version that was locked.
pub unsafe fn note_lock(relation: Relation, slot: *mut TupleTableSlot, mode: LockTupleMode::Type) {
    // SAFETY: as the caller promises.
    let (table, tid, is_replicated) =
        unsafe { ((*relation).rd_id, (*slot).tts_tid, super::is_replicated(relation)) };
    let strength = Strength::of(mode);
    if is_replicated {
        transaction::note(Event::new(table, RowAction::Locked(strength, tid_of(tid))));
    }
}
