//! The wrappers of the heap's methods. They take the group's locks before the heap writes or locks a
//! row (see `README.md`), and tell capture what no trigger sees.
//!
//! Every statement reaches a row through the heap's table of methods, whatever its plan, so that
//! is where these wrappers sit. They own nothing while they call the heap, and so its errors reach
//! the client with all their fields.

use std::ffi::c_int;

use pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE;
use pgrx::pg_sys::XLTW_Oper::{XLTW_Delete, XLTW_Lock, XLTW_Update};
use pgrx::pg_sys::panic::pgrx_extern_c_guard as guarded;
use pgrx::pg_sys::{
    self, BulkInsertStateData, CommandId, ItemPointer, LockTupleMode, LockWaitPolicy, Relation,
    Snapshot, TM_FailureData, TM_Result, TableAmRoutine, TupleTableSlot,
};

use super::rerun::{self, Missed};
use super::rows::{self, AcquireOutcome, Intent, LockedOperation, Operation};
use super::{local, read_ahead, select_ahead, twins, upsert};
use crate::capture::lock_client::held;
use crate::capture::rows::locks::note_lock;
use crate::capture::rows::{duplicates, is_replicated};
use crate::capture::transaction::{self, snapshot};
use crate::data::keys::Strength;
use crate::pg::backend::{Local, text, tid_of};
use crate::pg::compat;
use crate::pg::error::fail;
use crate::pg::{constant, isolation};

/// The heap's methods as they were before these wrappers.
static HEAP: Local<*const TableAmRoutine> = Local::new(std::ptr::null());

/// The insert of an `ON CONFLICT` that may still be taken back.
static SPECULATION: Local<Option<LockedOperation>> = Local::new(None);

/// Forgets a speculative insert that an error has cut short.
pub fn forget_speculation() {
    SPECULATION.set(None);
}

macro_rules! heap {
    ($method:ident) => {
        (*HEAP.get()).$method.expect("the heap has every method")
    };
}

/// Wraps the heap's methods in the postmaster, from which every backend inherits them.
///
/// The heap's table of methods is changed in place. A copy would not do, because PostgreSQL
/// recognizes a heap by the address of that table, and builds indexes on nothing else.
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
    }
}

/// Whether this backend's writes to the table go into a write set.
///
/// # Safety
/// `relation` is open.
unsafe fn is_captured(relation: Relation) -> bool {
    // SAFETY: as the caller promises.
    transaction::is_capturing() && unsafe { is_replicated(relation) }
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
        if !isolation::is_locking() {
            return match operation {
                Operation::Update(tid, _) => local::after_writer(relation, tid, XLTW_Update, write),
                Operation::Delete(tid) => local::after_writer(relation, tid, XLTW_Delete, write),
                _ => write(),
            };
        }
        let begun = guarded(|| rows::begin(relation, operation));
        let result = write();
        guarded(|| begun.end(result));
        result
    }
}

/// Inserts a row once it has its locks.
///
/// # Safety
/// As for `table_tuple_insert`.
unsafe extern "C-unwind" fn tuple_insert(
    relation: Relation,
    slot: *mut TupleTableSlot,
    command: CommandId,
    options: c_int,
    bulk: *mut BulkInsertStateData,
) {
    // SAFETY: these are the caller's arguments.
    unsafe {
        locked(relation, Operation::Insert(&[slot]), || {
            heap!(tuple_insert)(relation, slot, command, options, bulk);
            TM_Result::TM_Ok
        });
    }
}

/// Inserts the rows of a `COPY` once they have their locks.
///
/// # Safety
/// As for `table_multi_insert`.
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
        locked(relation, Operation::Insert(std::slice::from_raw_parts(slots, count as _)), || {
            heap!(multi_insert)(relation, slots, count, command, options, bulk);
            TM_Result::TM_Ok
        });
    }
}

/// Inserts the row of an `ON CONFLICT` once it has its locks.
///
/// # Safety
/// As for `table_tuple_insert_speculative`.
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
        let begin = || guarded(|| rows::begin(relation, Operation::Insert(&[slot])));
        SPECULATION.set((isolation::is_locking() && is_captured(relation)).then(begin));
        if SPECULATION.get().is_some() {
            guarded(|| upsert::look_again(relation, slot));
        }
        heap!(tuple_insert_speculative)(relation, slot, command, options, bulk, token);
    }
}

/// Confirms that row, or takes it back with its locks.
///
/// # Safety
/// As for `table_tuple_complete_speculative`.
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
        if !has_succeeded {
            guarded(|| transaction::guard::note_withdrawn((*relation).rd_id));
        }
        guarded(|| upsert::end(relation, slot, has_succeeded));
        if let Some(begun) = SPECULATION.with(Option::take) {
            guarded(|| begun.end(result));
        }
    }
}

/// Follows an index entry, and lets [`duplicates`] compare a constraint's check with the snapshot.
///
/// It also has `ON CONFLICT DO NOTHING` wait for whoever is writing the row that it has found, which
/// may be about to go. That statement calls no other method before it decides.
///
/// # Safety
/// As for `table_index_fetch_tuple`.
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
        let entry = *tid;
        let was_continued = *is_continued;
        let relation = (*scan).rel;
        let fetch = move || {
            let original = heap!(index_fetch_tuple);
            duplicates::fetch(original, scan, tid, snapshot, slot, is_continued, is_dead)
        };
        let is_found = fetch();
        // A B-tree's own check has a page locked, and so holds interrupts off.
        let may_skip = (*snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_DIRTY
            && is_found
            && pg_sys::InterruptHoldoffCount == 0
            && SPECULATION.get().is_none()
            && read_ahead::on_conflict() == pg_sys::OnConflictAction::ONCONFLICT_NOTHING;
        if !(may_skip
            && !was_continued
            && is_captured(relation)
            && guarded(|| rows::wait_for_writers(relation, (*slot).tts_tid)))
        {
            return is_found;
        }
        *tid = entry;
        *is_continued = false;
        fetch()
    }
}

/// Updates a row once nobody else has it.
///
/// # Safety
/// As for `table_tuple_update`.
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
        locked(relation, Operation::Update(*tid, slot), || {
            let update = heap!(tuple_update);
            update(relation, tid, slot, command, snapshot, crosscheck, wait, failure, mode, reindex)
        })
    }
}

/// Deletes a row once nobody else has it.
///
/// # Safety
/// As for `table_tuple_delete`.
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
        locked(relation, Operation::Delete(*tid), || {
            let delete = heap!(tuple_delete);
            delete(relation, tid, command, snapshot, crosscheck, wait, failure, is_moving)
        })
    }
}

/// Locks a row in the group, where that is needed, and then in the heap. With `SKIP LOCKED` it may
/// lock an equal row instead.
///
/// # Safety
/// As for `table_tuple_lock`.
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
    use LockWaitPolicy::{LockWaitBlock, LockWaitError, LockWaitSkip};
    let strength = Strength::of(mode);
    let is_locking = isolation::is_locking();
    // Only `SELECT ... FOR` passes this flag, and the checks of foreign keys are such queries.
    let is_selected = u32::from(flags) & pg_sys::TUPLE_LOCK_FLAG_LOCK_UPDATE_IN_PROGRESS != 0;
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        let first = *tid;
        let lock = move |row, wait, flags| {
            *tid = row;
            let original = heap!(tuple_lock);
            let result =
                original(relation, tid, snapshot, slot, command, mode, wait, flags, failure);
            if result == TM_Result::TM_Ok {
                guarded(|| note_lock(relation, slot, mode));
            }
            result
        };
        // A convoy shows its riders nothing before it has committed.
        let is_optimistic =
            || strength == Strength::KeyShare || crate::capture::convoy::is_running();
        if !is_captured(relation) || !is_locking && is_optimistic() {
            return lock(first, wait, flags);
        }
        if !is_locking && !is_selected {
            return local::after_writer(relation, first, XLTW_Lock, || lock(first, wait, flags));
        }
        let intent = if is_selected { select_ahead::intent() } else { Intent::Write };
        let blocks = wait == LockWaitBlock;
        let lock_in_group = |row, flags, awaits_verdicts: bool| loop {
            let is_free =
                !awaits_verdicts || guarded(|| local::wait_for_verdict(relation, row, blocks));
            let operation = Operation::Lock(row, intent, strength, wait);
            let begun = is_free.then(|| guarded(|| rows::begin(relation, operation)));
            let Some(begun) = begun.filter(|it| it.outcome != AcquireOutcome::Refused) else {
                guarded(|| match begun {
                    Some(begun) => begun.end(TM_Result::TM_WouldBlock),
                    None => rows::give_up(),
                });
                if wait == LockWaitError {
                    guarded(|| fail_to_lock(relation));
                }
                guarded(|| select_ahead::start(slot));
                return TM_Result::TM_WouldBlock;
            };
            // Whoever has the row here took no lock in the group, and may yet ask for it. So we do
            // not wait for it with that lock in hand.
            let wait = if blocks && begun.outcome != AcquireOutcome::Unasked {
                LockWaitSkip
            } else {
                wait
            };
            let result = match guarded(|| catch_up(relation, row, operation)) {
                VersionToLock::AsSeen => lock(row, wait, flags),
                VersionToLock::Newest => match lock(row, wait, flags | FIND_LAST_VERSION) {
                    TM_Result::TM_Deleted => {
                        guarded(|| begun.end(TM_Result::TM_Deleted));
                        return TM_Result::TM_WouldBlock;
                    }
                    result => result,
                },
                VersionToLock::Skipped => TM_Result::TM_WouldBlock,
            };
            guarded(|| begun.end(result));
            if begun.outcome != AcquireOutcome::Unasked {
                guarded(|| select_ahead::start(slot));
            }
            if result != TM_Result::TM_WouldBlock || !blocks {
                return result;
            }
            guarded(|| local::wait_for_holders(relation, row, strength));
        };
        let search = || guarded(|| twins::TwinSearch::begin(relation, first, strength));
        let Some(mut search) = (wait == LockWaitSkip).then(search).flatten() else {
            return lock_in_group(first, flags, !is_locking);
        };
        // An applier takes any twin that is free, so a change to this one says nothing of the others.
        let is_fresh = rerun::is_snapshot_fresh();
        let flags = if is_fresh { flags & !FIND_LAST_VERSION } else { flags };
        while let Some(row) = guarded(|| search.next()) {
            // A twin that has been handed off is counted by its number already.
            match lock_in_group(row, flags, !is_locking && !search.has_met_twins) {
                TM_Result::TM_WouldBlock | TM_Result::TM_SelfModified => {}
                TM_Result::TM_Updated | TM_Result::TM_Deleted if is_fresh => {}
                result => {
                    search.end();
                    // PostgreSQL then computes its result anew, from the row that we have locked.
                    if tid_of(row) != tid_of(first) {
                        (*failure).traversed = true;
                    }
                    return result;
                }
            }
        }
        TM_Result::TM_WouldBlock
    }
}

const FIND_LAST_VERSION: u8 = pg_sys::TUPLE_LOCK_FLAG_FIND_LAST_VERSION as u8;

/// Which version of a row is to be locked.
enum VersionToLock {
    AsSeen,
    Newest,
    Skipped,
}

/// Deals with commits that a row's lock came after, and that the transaction's one snapshot lacks.
///
/// # Safety
/// `relation` is open, and the snapshot sees the version at `tid`.
unsafe fn catch_up(
    relation: Relation,
    tid: pg_sys::ItemPointerData,
    operation: Operation,
) -> VersionToLock {
    if !rerun::applies() {
        return VersionToLock::AsSeen;
    }
    // SAFETY: as the caller promises.
    if unsafe { rows::is_outdated(relation, tid) } {
        // Its writer had it locked a moment ago.
        let skips = matches!(operation, Operation::Lock(.., LockWaitPolicy::LockWaitSkip));
        if skips && rerun::is_snapshot_fresh() {
            return VersionToLock::Skipped;
        }
        return if rerun::request(Missed::Change) {
            VersionToLock::Newest
        } else {
            VersionToLock::AsSeen
        };
    }
    if held::last_conflict() > snapshot::position() && !snapshot::advance() {
        rerun::request(Missed::Commit);
    }
    VersionToLock::AsSeen
}

/// Raises the error of `NOWAIT`.
///
/// # Safety
/// `relation` is open.
unsafe fn fail_to_lock(relation: Relation) {
    // SAFETY: as the caller promises.
    let name = unsafe { text((*(*relation).rd_rel).relname.data.as_ptr()) };
    fail(ERRCODE_LOCK_NOT_AVAILABLE, format!("could not obtain lock on row in relation \"{name}\""))
}
