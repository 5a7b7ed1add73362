//! Keeps `SKIP LOCKED` under one snapshot from skipping a row that has changed, and is still wanted.
//!
//! Such a row cannot be locked. Mostly it has just been taken from a queue, and then it is rightly
//! skipped. To find out, we hand PostgreSQL its newest version as if that had been locked after a wait.
//! If that version passes the query's conditions, the query is run again or fails.

use std::ffi::c_void;
use std::ptr::null_mut;

use interlock_changes::net::Place;
use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_guard;
use pgrx::pg_sys::panic::pgrx_extern_c_guard as guarded;
use pgrx::pg_sys::{
    self, ExecRowMark, ItemPointerData, LockRowsState, PlanState, Relation, TupleTableSlot,
};

use super::rerun::{self, Missed};
use super::rows::{is_outdated, newest_version};
use crate::data::table::place_of;
use crate::pg::backend::{Local, pointers, walk};
use crate::pg::error::fail;

/// `ExecLockRows`, which PostgreSQL does not export.
static LOCK_ROWS: Local<pg_sys::ExecProcNodeMtd> = Local::new(None);

/// A node that is running, and the last row that it was handed without a lock.
#[derive(Clone, Copy)]
struct Running {
    node: *mut LockRowsState,
    subtransaction: pg_sys::SubTransactionId,
    unlocked: Option<(*mut ExecRowMark, Place)>,
}

/// Innermost last.
static RUNNING: Local<Vec<Running>> = Local::new(Vec::new());

/// Wraps the query's nodes that lock rows, if any of them skips.
///
/// # Safety
/// The executor has just started `query`.
pub unsafe fn watch(query: *mut pg_sys::QueryDesc) {
    // SAFETY: a started query has its plan and its state.
    unsafe {
        let mut marks = pointers::<pg_sys::PlanRowMark>((*(*query).plannedstmt).rowMarks);
        if marks.any(|it| (*it).waitPolicy == pg_sys::LockWaitPolicy::LockWaitSkip) {
            for plan in pointers((*(*query).estate).es_subplanstates).chain([(*query).planstate]) {
                walk(wrap, plan);
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn wrap(node: *mut PlanState, context: *mut c_void) -> bool {
    // SAFETY: `node` is null or part of a started plan.
    unsafe {
        let Some(state) = node.as_ref() else { return false };
        if state.type_ == pg_sys::NodeTag::T_LockRowsState {
            // A node may be reached twice, but the first ever is still PostgreSQL's own.
            LOCK_ROWS.with(|own| *own = own.or(state.ExecProcNodeReal));
            pg_sys::ExecSetExecProcNode(node, Some(next_row));
        }
        pg_sys::planstate_tree_walker(node, Some(wrap), context)
    }
}

/// Stands in for `ExecLockRows`. It is not guarded itself, so that errors keep all their fields.
///
/// # Safety
/// As for `ExecProcNode`.
unsafe extern "C-unwind" fn next_row(node: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: this is the node's own function, and this frame owns nothing. A mark names the version
    // that the scan found for the row that is returned.
    unsafe {
        let subtransaction = pg_sys::GetCurrentSubTransactionId();
        RUNNING.with(|it| it.push(Running { node: node.cast(), subtransaction, unlocked: None }));
        let row = LOCK_ROWS.get().expect("it is saved before it is replaced")(node);
        let unlocked = RUNNING.with(Vec::pop).and_then(|it| it.unlocked);
        let is_returned = |(mark, place): (*mut ExecRowMark, Place)| {
            (*mark).ermActive && place_of((*mark).curCtid) == place
        };
        if !row.is_null() && unlocked.is_some_and(is_returned) && !rerun::request(Missed::Change) {
            guarded::<_, ()>(|| lose());
        }
        row
    }
}

/// Puts the newest version of the row at `tid` into `slot`, unless the row has been deleted.
///
/// # Safety
/// These are the arguments of `tuple_lock`.
pub unsafe fn offer_newest(
    relation: Relation,
    tid: ItemPointerData,
    slot: *mut TupleTableSlot,
) -> bool {
    // SAFETY: as the caller promises. The node has a slot for each of its marks.
    unsafe {
        let mut newest = newest_version(relation, tid);
        if is_outdated(relation, newest) {
            return false;
        }
        let node = RUNNING.with(|it| it.last().map_or(null_mut(), |it| it.node));
        let mark = node.as_ref().and_then(|node| {
            let marks = pointers::<pg_sys::ExecAuxRowMark>(node.lr_arowMarks);
            let slot_of = |mark: *mut ExecRowMark| {
                *node.lr_epqstate.relsubs_slot.add((*mark).rti as usize - 1)
            };
            marks.map(|it| (*it).rowmark).find(|&it| slot_of(it) == slot)
        });
        let Some(mark) = mark else { lose() };
        RUNNING.with(|it| it.last_mut().map(|it| it.unlocked = Some((mark, place_of(tid)))));
        let fetch = (*(*relation).rd_tableam).tuple_fetch_row_version.expect("the heap has it");
        let any = &raw mut pg_sys::SnapshotAnyData;
        pg_sys::ffi::pg_guard_ffi_boundary(|| fetch(relation, &mut newest, any, slot))
    }
}

fn lose() -> ! {
    super::note_unheard(super::Unused::Last);
    fail(ERRCODE_T_R_SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
}

/// Forgets the nodes that have failed with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: pg_sys::SubTransactionId) {
    RUNNING.with(|nodes| nodes.retain(|it| it.subtransaction < subtransaction));
}
