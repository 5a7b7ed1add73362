//! Takes the group's locks before the heap writes or locks a row. See `locks/README.md`.
//!
//! Every statement reaches a row through the heap's table of methods, whatever its plan, so that
//! is where these wrappers sit. They own nothing while they call the heap, and so its errors reach
//! the client with all their fields.

use std::ffi::c_int;

use interlock_changes::net::Write;
use pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE;
use pgrx::pg_sys::XLTW_Oper::{XLTW_Delete, XLTW_Lock, XLTW_Update};
use pgrx::pg_sys::panic::pgrx_extern_c_guard as guarded;
use pgrx::pg_sys::{
    self, BulkInsertStateData, CommandId, ItemPointer, ItemPointerData, LockTupleMode,
    LockWaitPolicy, Relation, Snapshot, SubTransactionId, TM_FailureData, TM_Result,
    TableAmRoutine, TupleTableSlot,
};

use super::rows::{self, Attempt, Intent, OnDuplicate, Operation, Outcome, Suspended};
use super::twin_search::TwinSearch;
use super::{keying, local, rerun, upsert};
use crate::capture::convoy::inherited_rows;
use crate::capture::rows::{is_replicated, kept_values};
use crate::capture::{convoy, reads, serializable, transaction};
use crate::data::keys::{Strength, strength_of};
use crate::data::table::{self, Table, place_of};
use crate::locks::{late_barrier, tables, unlocked};
use crate::pg::backend::{Local, text};
use crate::pg::error::fail;
use crate::pg::{compat, constant, isolation};

/// The heap's methods as they were before these wrappers.
static HEAP: Local<*const TableAmRoutine> = Local::new(std::ptr::null());

/// The inserts of `ON CONFLICT` that may still be taken back, each with its subtransaction. An index's function
/// runs meanwhile, and may make one of its own.
static SPECULATIONS: Local<Vec<(SubTransactionId, Option<Suspended>)>> = Local::new(Vec::new());

/// Forgets those that an error has cut short with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    SPECULATIONS.with(|all| all.retain(|it| it.0 < subtransaction));
}

macro_rules! heap {
    ($method:ident) => {
        (*HEAP.get()).$method.expect("the heap has every method")
    };
}

/// Wraps the heap's methods in place, as [`crate::capture::rows::locks::install`] does.
pub fn install() {
    macro_rules! wrap {
        ($methods:ident: $($method:ident),*) => {$(
            if let Err(error) = constant::replace(&raw const (*$methods).$method, Some($method)) {
                pgrx::error!("could not intercept writes: {error}");
            }
        )*};
    }
    // SAFETY: the table of methods is static, and the postmaster has one thread.
    unsafe {
        let methods = pg_sys::GetHeapamTableAmRoutine();
        HEAP.set(Box::leak(Box::new(*methods)));
        wrap!(methods: tuple_insert, multi_insert, tuple_update, tuple_delete, tuple_lock);
        wrap!(methods: tuple_insert_speculative, tuple_complete_speculative, index_fetch_tuple);
        wrap!(methods: tuple_fetch_row_version);
    }
}

/// # Safety
/// `relation` is open.
unsafe fn is_captured(relation: Relation) -> bool {
    // SAFETY: as the caller promises.
    transaction::is_capturing() && unsafe { is_replicated(relation) }
}

/// # Safety
/// `relation` is open, and the caller owns nothing.
unsafe fn note_order(
    relation: Relation,
    old: Option<ItemPointerData>,
    new: Option<ItemPointerData>,
) {
    // SAFETY: as the caller promises.
    unsafe {
        // A table that a schema change is filling has no trigger yet, and is captured as a whole.
        if is_captured(relation) && !(*relation).trigdesc.is_null() {
            guarded(|| {
                let write = Write { old: old.map(place_of), new: new.map(place_of) };
                transaction::order::note((*relation).rd_id, write);
            });
        }
    }
}

/// `old` is the version that an update has replaced.
///
/// # Safety
/// `relation` is open, the slots hold its new rows, and the caller owns nothing.
unsafe fn note_rows(
    relation: Relation,
    old: Option<ItemPointerData>,
    slots: &[*mut TupleTableSlot],
) {
    // SAFETY: as the caller promises.
    unsafe {
        for &slot in slots {
            note_order(relation, old, Some((*slot).tts_tid));
        }
        if table::has_writers() && is_captured(relation) {
            guarded(|| table::note_rows(relation, slots));
        }
    }
}

/// Runs `write` once nobody else is known to have its rows.
///
/// # Safety
/// `relation` is open, `operation` is on its rows, and the caller owns nothing.
unsafe fn locked(
    relation: Relation,
    operation: Operation,
    write: impl FnOnce() -> TM_Result::Type,
) -> TM_Result::Type {
    // SAFETY: as the caller promises.
    unsafe {
        if !is_captured(relation) {
            return write();
        }
        if matches!(operation, Operation::Insert(..) | Operation::Update(..)) {
            guarded(|| table::note_writer(relation));
        }
        match operation {
            _ if !serializable::is_watching() => {}
            Operation::Insert(slots, _) => guarded(|| serializable::before_write(relation, slots)),
            Operation::Update(_, slot) => guarded(|| serializable::before_write(relation, &[slot])),
            _ => {}
        }
        if operation.row().is_some() && !isolation::is_read_committed() {
            guarded(|| keying::check_keying_of_snapshot(relation));
        }
        let is_locking = isolation::takes_write_locks();
        let write = || {
            if !is_locking {
                unlocked::note_write();
                return write();
            }
            let attempt = begin_when_free(relation, operation);
            let result = write();
            guarded(|| attempt.end(result));
            result
        };
        match operation {
            _ if is_locking => write(),
            Operation::Update(tid, _) => local::after_writer(relation, tid, XLTW_Update, write),
            Operation::Delete(tid) => local::after_writer(relation, tid, XLTW_Delete, write),
            _ => write(),
        }
    }
}

/// Takes the locks of a write. A writer on this member that has the row without a lock is waited for
/// without one too, or it would hold up the whole group for as long as it is idle.
///
/// # Safety
/// As for [`locked`].
unsafe fn begin_when_free(relation: Relation, operation: Operation) -> Attempt {
    // SAFETY: as the caller promises.
    unsafe {
        loop {
            let attempt = guarded(|| rows::begin(relation, operation));
            let row = operation
                .row()
                .filter(|_| attempt.outcome == Outcome::Granted || local::is_displacing());
            let Some(taken) = row.and_then(|tid| guarded(|| local::being_written(relation, tid)))
            else {
                return attempt;
            };
            guarded(|| attempt.end(TM_Result::TM_WouldBlock));
            local::after_writer(relation, taken, XLTW_Update, || ());
        }
    }
}

unsafe extern "C-unwind" fn tuple_insert(
    relation: Relation,
    slot: *mut TupleTableSlot,
    command: CommandId,
    options: c_int,
    bulk: *mut BulkInsertStateData,
) {
    // SAFETY: these are the caller's arguments.
    unsafe {
        locked(relation, Operation::Insert(&[slot], OnDuplicate::Fails), || {
            heap!(tuple_insert)(relation, slot, command, options, bulk);
            TM_Result::TM_Ok
        });
        note_rows(relation, None, &[slot]);
    }
}

unsafe extern "C-unwind" fn multi_insert(
    relation: Relation,
    slots: *mut *mut TupleTableSlot,
    count: c_int,
    command: CommandId,
    options: c_int,
    bulk: *mut BulkInsertStateData,
) {
    // SAFETY: these are the caller's arguments, with that many slots.
    unsafe {
        let rows = std::slice::from_raw_parts(slots, count as _);
        locked(relation, Operation::Insert(rows, OnDuplicate::GoesOn), || {
            heap!(multi_insert)(relation, slots, count, command, options, bulk);
            TM_Result::TM_Ok
        });
        note_rows(relation, None, rows);
    }
}

unsafe extern "C-unwind" fn tuple_insert_speculative(
    relation: Relation,
    slot: *mut TupleTableSlot,
    command: CommandId,
    options: c_int,
    bulk: *mut BulkInsertStateData,
    token: u32,
) {
    // SAFETY: these are the caller's arguments.
    unsafe {
        if is_captured(relation) {
            guarded(|| table::note_writer(relation));
            if !isolation::takes_write_locks() {
                unlocked::note_write();
            }
            if serializable::is_watching() {
                guarded(|| serializable::before_write(relation, &[slot]));
            }
        }
        let takes_locks = isolation::takes_write_locks() && is_captured(relation);
        guarded(|| {
            let insert = Operation::Insert(&[slot], OnDuplicate::GoesOn);
            let attempt = takes_locks.then(|| rows::begin(relation, insert).suspend());
            let subtransaction = pg_sys::GetCurrentSubTransactionId();
            SPECULATIONS.with(|all| all.push((subtransaction, attempt)));
            if takes_locks {
                upsert::look_again(relation, slot);
            }
        });
        heap!(tuple_insert_speculative)(relation, slot, command, options, bulk, token);
    }
}

unsafe extern "C-unwind" fn tuple_complete_speculative(
    relation: Relation,
    slot: *mut TupleTableSlot,
    token: u32,
    has_succeeded: bool,
) {
    let result = if has_succeeded { TM_Result::TM_Ok } else { TM_Result::TM_Deleted };
    // SAFETY: these are the caller's arguments.
    unsafe {
        heap!(tuple_complete_speculative)(relation, slot, token, has_succeeded);
        guarded(|| upsert::end(relation, has_succeeded));
        guarded(|| {
            if let Some((_, Some(attempt))) = SPECULATIONS.with(Vec::pop) {
                attempt.resume().end(result);
            }
        });
        if has_succeeded {
            note_rows(relation, None, &[slot]);
        }
    }
}

/// Has `ON CONFLICT DO NOTHING` wait for whoever is writing the row that it has found, which may
/// be about to go. That statement calls no other method before it decides, and nor does the check of an exclusion constraint.
unsafe extern "C-unwind" fn index_fetch_tuple(
    scan: *mut pg_sys::IndexFetchTableData,
    tid: ItemPointer,
    snapshot: Snapshot,
    slot: *mut TupleTableSlot,
    is_continued: *mut bool,
    is_dead: *mut bool,
) -> bool {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        let (entry, was_continued, relation) = (*tid, *is_continued, (*scan).rel);
        let fetch =
            move || heap!(index_fetch_tuple)(scan, tid, snapshot, slot, is_continued, is_dead);
        let is_found = fetch();
        // A B-tree's own check has a page locked, and so holds interrupts off.
        let is_clash = (*snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_DIRTY
            && is_found
            && pg_sys::InterruptHoldoffCount == 0
            && !was_continued
            && is_captured(relation);
        let has_waited = || {
            if serializable::is_watching() {
                serializable::after_clash(relation, slot);
            }
            if upsert::is_skipping_conflicts() {
                reads::check_skipped_duplicate(relation, || {
                    local::row_key(relation, (*slot).tts_tid)
                });
            }
            if SPECULATIONS.with(|all| all.is_empty()) && upsert::is_skipping_conflicts() {
                return rows::wait_for_writers(relation, (*slot).tts_tid);
            }
            late_barrier::before_clash(relation, (*slot).tts_tid)
        };
        if !(is_clash && guarded(has_waited)) {
            return is_found;
        }
        (*tid, *is_continued) = (entry, false);
        fetch()
    }
}

#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn tuple_update(
    relation: Relation,
    tid: ItemPointer,
    slot: *mut TupleTableSlot,
    command: CommandId,
    snapshot: Snapshot,
    crosscheck: Snapshot,
    wait: bool,
    failure: *mut TM_FailureData,
    mode: *mut LockTupleMode::Type,
    reindex: *mut compat::UpdateIndexes,
) -> TM_Result::Type {
    // SAFETY: these are the caller's arguments.
    unsafe {
        let old = *tid;
        let result = locked(relation, Operation::Update(old, slot), || {
            let update = heap!(tuple_update);
            update(relation, tid, slot, command, snapshot, crosscheck, wait, failure, mode, reindex)
        });
        let gets_entries = result == TM_Result::TM_Ok && compat::reaches_all_indexes(*reindex);
        if gets_entries && is_captured(relation) && !isolation::is_read_committed() {
            guarded(|| kept_values::note_update(relation, old, (*slot).tts_tid));
        }
        if result == TM_Result::TM_Ok {
            note_rows(relation, Some(old), &[slot]);
            inherited_rows::note_update((*relation).rd_id, old);
        }
        result
    }
}

unsafe extern "C-unwind" fn tuple_fetch_row_version(
    relation: Relation,
    tid: ItemPointer,
    snapshot: Snapshot,
    slot: *mut TupleTableSlot,
) -> bool {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        let is_found = heap!(tuple_fetch_row_version)(relation, tid, snapshot, slot);
        if is_found && inherited_rows::is_just_replaced((*relation).rd_id, *tid) {
            guarded(|| inherited_rows::disown(slot));
        }
        is_found
    }
}

#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn tuple_delete(
    relation: Relation,
    tid: ItemPointer,
    command: CommandId,
    snapshot: Snapshot,
    crosscheck: Snapshot,
    wait: bool,
    failure: *mut TM_FailureData,
    is_moving: bool,
) -> TM_Result::Type {
    // SAFETY: these are the caller's arguments.
    unsafe {
        let old = *tid;
        let result = locked(relation, Operation::Delete(old), || {
            let delete = heap!(tuple_delete);
            delete(relation, tid, command, snapshot, crosscheck, wait, failure, is_moving)
        });
        if result == TM_Result::TM_Ok {
            note_order(relation, Some(old), None);
        }
        result
    }
}

#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn tuple_lock(
    relation: Relation,
    tid: ItemPointer,
    snapshot: Snapshot,
    slot: *mut TupleTableSlot,
    command: CommandId,
    mode: LockTupleMode::Type,
    wait: LockWaitPolicy::Type,
    flags: u8,
    failure: *mut TM_FailureData,
) -> TM_Result::Type {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        let (table, skips) = ((*relation).rd_id, wait == LockWaitPolicy::LockWaitSkip);
        let lock = match rerun::has_first_run_locked(table, *tid, skips) {
            None => lock_everywhere,
            Some(true) => heap!(tuple_lock),
            Some(false) => return TM_Result::TM_WouldBlock,
        };
        let result = lock(relation, tid, snapshot, slot, command, mode, wait, flags, failure);
        if result == TM_Result::TM_Ok {
            rerun::note_locked(table, *tid);
        } else if result == TM_Result::TM_WouldBlock {
            guarded(convoy::after_skipping_row);
        }
        result
    }
}

#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn lock_everywhere(
    relation: Relation,
    tid: ItemPointer,
    snapshot: Snapshot,
    slot: *mut TupleTableSlot,
    command: CommandId,
    mode: LockTupleMode::Type,
    wait: LockWaitPolicy::Type,
    flags: u8,
    failure: *mut TM_FailureData,
) -> TM_Result::Type {
    use LockWaitPolicy::{LockWaitBlock, LockWaitError, LockWaitSkip};
    let (strength, is_locking) = (strength_of(mode), isolation::takes_write_locks());
    // Only `SELECT ... FOR` passes this flag, and the checks of foreign keys are such queries.
    let is_selected = u32::from(flags) & pg_sys::TUPLE_LOCK_FLAG_LOCK_UPDATE_IN_PROGRESS != 0;
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        let (first, blocks) = (*tid, wait == LockWaitBlock);
        let lock = move |row, wait, flags| {
            *tid = row;
            heap!(tuple_lock)(relation, tid, snapshot, slot, command, mode, wait, flags, failure)
        };
        let is_key_share = strength == Strength::KeyShare;
        if !is_captured(relation) || is_key_share && guarded(tables::is_unlocked_check) {
            return lock(first, wait, flags);
        }
        if !is_locking && !is_selected {
            unlocked::note_write();
            return local::after_writer(relation, first, XLTW_Lock, || lock(first, wait, flags));
        }
        let is_check = is_key_share && guarded(|| pg_sys::InNoForceRLSOperation());
        let intent = if is_selected && !is_check { Intent::Select } else { Intent::Hold };
        // Most writers are not in the way of `FOR KEY SHARE`.
        let meets_writers = !is_locking && !is_key_share;
        let lock_in_group = |row, flags, awaits_verdicts: bool| loop {
            let is_free =
                !awaits_verdicts || guarded(|| local::wait_for_verdict(relation, row, blocks));
            let operation = Operation::Lock(row, intent, strength, wait);
            let attempt = is_free.then(|| guarded(|| rows::begin(relation, operation)));
            let Some(attempt) = attempt.filter(|it| it.outcome != Outcome::Refused) else {
                guarded(|| attempt.map(|it| it.end(TM_Result::TM_WouldBlock)));
                if wait == LockWaitError {
                    guarded(|| fail_to_lock(relation));
                }
                return TM_Result::TM_WouldBlock;
            };
            // Whoever has the row here took no lock in the group, and may yet ask for it. So we do
            // not wait for it with that lock in hand.
            let wait = if blocks && (attempt.outcome != Outcome::Unasked || local::is_displacing())
            {
                LockWaitSkip
            } else {
                wait
            };
            if intent == Intent::Select {
                guarded(rerun::note_grant);
            }
            let result = loop {
                // A row that a convoy only owes is free, to one who must not wait too.
                if !blocks {
                    let result = lock(row, LockWaitSkip, flags);
                    if result != TM_Result::TM_WouldBlock {
                        break result;
                    }
                }
                if blocks || !guarded(|| local::wait_for_convoys(relation, row, strength)) {
                    break lock(row, wait, flags);
                }
            };
            guarded(|| attempt.end(result));
            if result != TM_Result::TM_WouldBlock || !blocks {
                return result;
            }
            guarded(|| local::wait_for_holders(relation, row, strength));
        };
        let among_twins = (wait == LockWaitSkip).then(|| {
            // A twin that has been handed off is counted by its number already.
            lock_twin(relation, first, strength, flags, |row, has_met_twins| {
                lock_in_group(row, flags & !FIND_LAST_VERSION, meets_writers && !has_met_twins)
            })
        });
        let Some((result, is_newer)) = among_twins.flatten() else {
            return lock_in_group(first, flags, meets_writers);
        };
        let keeps_old_values = is_newer
            && is_key_share
            && is_locking
            && !guarded(|| rows::is_outdated_for_key_share(relation, first));
        // Otherwise PostgreSQL computes its result anew, from the row that we have locked.
        if result == TM_Result::TM_Ok && place_of(*tid) != place_of(first) && !keeps_old_values {
            (*failure).traversed = true;
        }
        result
    }
}

/// For `SKIP LOCKED`, calls `lock` for the row at `first` or for equal ones, until it has one. Returns
/// `None` if that row is to be locked like any other, and else also whether it went on to a newer version.
///
/// # Safety
/// As for [`TwinSearch::begin`], and the caller owns nothing.
unsafe fn lock_twin(
    relation: Relation,
    first: ItemPointerData,
    strength: Strength,
    flags: u8,
    lock: impl Fn(ItemPointerData, bool) -> TM_Result::Type,
) -> Option<(TM_Result::Type, bool)> {
    // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
    unsafe {
        if guarded(|| Table::of(relation).row_index().is_some()) {
            return None;
        }
        let mut row = first;
        loop {
            let mut search = guarded(|| TwinSearch::begin(relation, row, strength))?;
            while let Some(twin) = guarded(|| search.next()) {
                // An applier takes any twin that is free, so a change to one says nothing of the others.
                match lock(twin, search.has_met_twins) {
                    TM_Result::TM_WouldBlock | TM_Result::TM_SelfModified => {}
                    TM_Result::TM_Updated | TM_Result::TM_Deleted => {}
                    result => {
                        search.end();
                        return Some((result, place_of(row) != place_of(first)));
                    }
                }
            }
            if !guarded(|| rows::is_outdated(relation, row)) {
                return Some((TM_Result::TM_WouldBlock, false));
            }
            // The row has left its set, and may be wanted in another.
            let newest = guarded(|| rows::newest_version(relation, row));
            if flags & FIND_LAST_VERSION == 0 || place_of(newest) == place_of(row) {
                return None;
            }
            row = newest;
        }
    }
}

const FIND_LAST_VERSION: u8 = pg_sys::TUPLE_LOCK_FLAG_FIND_LAST_VERSION as u8;

/// # Safety
/// `relation` is open.
unsafe fn fail_to_lock(relation: Relation) {
    // SAFETY: as the caller promises.
    let name = unsafe { text((*(*relation).rd_rel).relname.data.as_ptr()) };
    fail(ERRCODE_LOCK_NOT_AVAILABLE, format!("could not obtain lock on row in relation \"{name}\""))
}
