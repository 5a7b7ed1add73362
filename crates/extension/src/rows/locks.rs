//! Rows locked by `SELECT ... FOR`, which no trigger sees. PostgreSQL checks foreign keys with
//! `FOR KEY SHARE`, so this is also how a child comes to claim its parent.

use std::ffi::c_void;
use std::ptr::null_mut;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, PlanState, RowMarkType, TupleTableSlot};

use super::{Action, Event};
use crate::backend::{Local, pointers};
use crate::keys::Strength;
use crate::table::place_of;
use crate::transaction;
use crate::values::is_founding;

/// `ExecLockRows`, which PostgreSQL does not export.
static LOCK_ROWS: Local<pg_sys::ExecProcNodeMtd> = Local::new(None);

/// Steps in between each LockRows node of a query and its parent.
///
/// # Safety
/// The executor has just started `query`.
pub unsafe fn watch(query: *mut pg_sys::QueryDesc) {
    // SAFETY: a started query has its plan and its state.
    unsafe {
        if !(*(*query).plannedstmt).rowMarks.is_null() {
            intercept((*query).planstate, null_mut());
            // Nothing need refer to a `WITH` query that writes.
            for plan in pointers((*(*query).estate).es_subplanstates) {
                intercept(plan, null_mut());
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn intercept(node: *mut PlanState, context: *mut c_void) -> bool {
    // SAFETY: `node` is null or part of a started plan.
    unsafe {
        let Some(state) = node.as_mut() else { return false };
        if state.type_ == pg_sys::NodeTag::T_LockRowsState {
            // A node may be reached twice, but the first ever is still PostgreSQL's own.
            LOCK_ROWS.set(LOCK_ROWS.get().or(state.ExecProcNodeReal));
            pg_sys::ExecSetExecProcNode(node, Some(lock_rows));
        }
        pg_sys::planstate_tree_walker(node, Some(intercept), context)
    }
}

/// Not guarded itself, so that an error below the node reaches the client with all its fields.
unsafe extern "C-unwind" fn lock_rows(node: *mut PlanState) -> *mut TupleTableSlot {
    let original = LOCK_ROWS.get().expect("it is saved before it is replaced");
    // SAFETY: `node` is a LockRows node, and this frame owns nothing.
    unsafe {
        let slot = original(node);
        if !slot.is_null() {
            pg_sys::panic::pgrx_extern_c_guard(|| note_locks(node));
        }
        slot
    }
}

unsafe fn note_locks(node: *mut PlanState) {
    // SAFETY: the LockRows node has returned a row, so its active marks say what it locked.
    unsafe {
        for mark in
            pointers::<pg_sys::ExecAuxRowMark>((*node.cast::<pg_sys::LockRowsState>()).lr_arowMarks)
        {
            let mark = &*(*mark).rowmark;
            let strength = match mark.markType {
                RowMarkType::ROW_MARK_EXCLUSIVE => Strength::Update,
                RowMarkType::ROW_MARK_NOKEYEXCLUSIVE => Strength::NoKeyUpdate,
                RowMarkType::ROW_MARK_SHARE => Strength::Share,
                _ => Strength::KeyShare,
            };
            if mark.ermActive && is_replicated(mark.relation) {
                let action = Action::Locked(place_of(mark.curCtid), strength);
                transaction::note(Event { table: mark.relid, action });
            }
        }
    }
}

unsafe fn is_replicated(relation: pg_sys::Relation) -> bool {
    // SAFETY: the executor has it open.
    let (oid, class) = unsafe { ((*relation).rd_id, &*(*relation).rd_rel) };
    class.relkind as u8 == pg_sys::RELKIND_RELATION
        && class.relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP
        && !is_founding(oid)
}
