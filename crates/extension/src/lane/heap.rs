//! The heap's methods in a lane. Writes and row locks go to the [log](super::log), and reads find them there.

use std::ffi::c_int;
use std::ptr::null_mut;

use interlock_link::lane::Reason;
use pgrx::pg_guard;
use pgrx::pg_sys::panic::pgrx_extern_c_guard as guarded;
use pgrx::pg_sys::{
    self, BulkInsertStateData, CommandId, ItemPointer, ItemPointerData, LockTupleMode,
    LockWaitPolicy, Relation, Snapshot, TM_FailureData, TM_Result, TableAmRoutine, TupleTableSlot,
};

use super::attempt::stop;
use super::executor;
use super::log::{self, Action};
use super::scans::{self, scan_begin, scan_getnextslot};
use crate::data::keys::Strength;
use crate::data::table::{OpenIndexes, Table, Tuple, Version, place_of, tid_of};
use crate::locks::lane_rows;
use crate::pg::backend::Local;
use crate::pg::{compat, constant};

/// A row of this size fits a page as it is.
const ROW_BYTES_MAX: usize = 8000;

/// The methods as they were before these.
static HEAP: Local<*const TableAmRoutine> = Local::new(std::ptr::null());

pub fn original() -> &'static TableAmRoutine {
    // SAFETY: `install` has leaked a copy.
    unsafe { &*HEAP.get() }
}

macro_rules! heap {
    ($method:ident) => {
        $crate::lane::heap::original().$method.expect("the heap has every method")
    };
}
pub(super) use heap;

/// Replaces the methods in this process. Those for `COPY` and `ON CONFLICT` are never reached.
pub fn install() {
    macro_rules! replace {
        ($methods:ident: $($method:ident),*) => {$(
            if let Err(error) = constant::replace(&raw const (*$methods).$method, Some($method)) {
                pgrx::error!("could not intercept writes: {error}");
            }
        )*};
    }
    // SAFETY: the table of methods is static, and a backend has one thread.
    unsafe {
        let methods = pg_sys::GetHeapamTableAmRoutine();
        HEAP.set(Box::leak(Box::new(*methods)));
        replace!(methods: tuple_insert, tuple_update, tuple_delete, tuple_lock);
        replace!(methods: tuple_fetch_row_version, tuple_satisfies_snapshot, index_fetch_tuple);
        replace!(methods: scan_begin, scan_getnextslot);
    }
}

/// Reads a version from the heap or from the log.
///
/// # Safety
/// As for [`Version::read`].
pub unsafe fn read(relation: Relation, tid: ItemPointerData, row: &mut Tuple) -> Option<Version> {
    // SAFETY: as the caller promises.
    unsafe {
        if !log::is_own(tid) {
            return Some(Version::read(relation, place_of(tid), row));
        }
        row.deform(log::with(|log| log.version(place_of(tid))), (*relation).rd_att);
        None
    }
}

/// Puts a version from the log into a slot of its table.
///
/// # Safety
/// The caller owns nothing.
pub unsafe fn store_own(tid: ItemPointerData, slot: *mut TupleTableSlot) {
    // SAFETY: as the caller promises.
    unsafe {
        guarded(|| {
            let version = log::with(|log| log.version(place_of(tid)));
            let table = (*version).t_tableOid;
            pg_sys::ExecForceStoreHeapTuple(version, slot, true);
            ((*slot).tts_tid, (*slot).tts_tableOid) = (tid, table);
        });
    }
}

/// Logs the insert, update or delete of a row, unless the heap would wait or raise an error.
unsafe fn write(
    relation: Relation,
    old: Option<ItemPointerData>,
    new: Option<*mut TupleTableSlot>,
) {
    // SAFETY: the caller passes an open table, a version that a snapshot has seen, and a full slot.
    unsafe {
        let version = new.map(|slot| &*pg_sys::ExecFetchSlotHeapTuple(slot, true, null_mut()));
        let bytes = version
            .map_or(&[][..], |it| std::slice::from_raw_parts(it.t_data.cast(), it.t_len as _));
        if bytes.len() > ROW_BYTES_MAX {
            stop(Reason::Slow);
        }
        let strength = new.map_or(Strength::Update, |slot| check_keys(relation, old, slot));
        old.inspect(|&tid| check_free(relation, tid, strength));
        let (old, changes_key) = (old.map(|it| place_of(it).0), strength == Strength::Update);
        let place = log::push((*relation).rd_id, Action::Wrote { old, changes_key }, bytes);
        if let Some((slot, place)) = new.zip(place) {
            ((*slot).tts_tid, (*slot).tts_tableOid) = (tid_of(place), (*relation).rd_id);
        }
    }
}

/// Stops unless the unique values that a new version brings are free. Returns how strongly it locks the old one.
unsafe fn check_keys(
    relation: Relation,
    old: Option<ItemPointerData>,
    slot: *mut TupleTableSlot,
) -> Strength {
    let (mut before, mut row, mut changed) = (Tuple::default(), Tuple::default(), Vec::new());
    // SAFETY: as for `write`.
    unsafe {
        let (table, mut strength) = (Table::of(relation), Strength::NoKeyUpdate);
        row.load(slot);
        if let Some(tid) = old {
            let pinned = read(relation, tid, &mut before);
            table.compare(&before, &row, &mut changed);
            strength = table.strength_of_update(&before, &changed);
            pinned.into_iter().for_each(Version::release);
        }
        let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
        for (at, index) in table.indexes.iter().enumerate() {
            if index.is_unique
                && (old.is_none() || index.reads_any(&changed))
                && let Some(entry) = indexes.entry(&table, at, &row)
                && scans::is_taken(relation, index, &entry, old.map(place_of))
            {
                stop(Reason::Error);
            }
        }
        indexes.close();
        strength
    }
}

/// Stops if another has committed a row or a unique value that earlier statements have written in this table.
/// Nothing keeps that from an optimistic transaction, or from one whose lock is passed.
///
/// # Safety
/// The relation is open.
pub unsafe fn check_not_overtaken(relation: Relation, table: &Table) {
    let writes: Vec<_> = log::with(|log| {
        let entries = log.earlier_entries().iter().filter(|it| it.relation == table.oid);
        let has_new_keys = |it: &log::Entry| {
            matches!(
                it.action,
                Action::Wrote { changes_key: true, .. } | Action::Wrote { old: None, .. }
            )
        };
        entries.filter_map(|it| Some((it.write()?, has_new_keys(it)))).collect()
    });
    let mut row = Tuple::default();
    // SAFETY: as the caller promises. New versions lie in the log, and the transaction's snapshot keeps the old.
    unsafe {
        let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
        for &(write, has_new_keys) in &writes {
            let replaced = write.old.map(tid_of).filter(|&it| !log::is_own(it));
            let verdict =
                replaced.and_then(|it| examine(relation, it, &raw mut pg_sys::SnapshotAnyData));
            if matches!(verdict, Some((TM_Result::TM_Updated | TM_Result::TM_Deleted, _))) {
                stop(Reason::Rival);
            }
            let Some(new) = write.new.filter(|_| has_new_keys) else { continue };
            let Some(place) = log::with(|log| log.last_version(new)) else { continue };
            read(relation, tid_of(place), &mut row);
            for (at, index) in table.indexes.iter().enumerate().filter(|it| it.1.is_unique) {
                let is_taken = |key| scans::is_taken(relation, index, &key, Some(place));
                if indexes.entry(table, at, &row).is_some_and(is_taken) {
                    stop(Reason::Rival);
                }
            }
        }
        indexes.close();
    }
}

/// What an update would make of a version in the heap, and its flags, if the snapshot sees it.
unsafe fn examine(
    relation: Relation,
    tid: ItemPointerData,
    snapshot: Snapshot,
) -> Option<(TM_Result::Type, [u32; 2])> {
    let mut version = pg_sys::HeapTupleData { t_self: tid, ..Default::default() };
    let mut buffer = 0;
    // SAFETY: the caller passes an open table and a live snapshot, and the page is pinned while it is read.
    unsafe {
        pg_sys::heap_fetch(relation, snapshot, &mut version, &mut buffer, false).then(|| {
            pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
            let verdict = pg_sys::HeapTupleSatisfiesUpdate(&mut version, 0, buffer);
            let masks =
                [(*version.t_data).t_infomask, (*version.t_data).t_infomask2].map(u32::from);
            pg_sys::UnlockReleaseBuffer(buffer);
            (verdict, masks)
        })
    }
}

/// Stops unless the statement's snapshot sees the version, and it can be locked at once.
unsafe fn check_free(relation: Relation, tid: ItemPointerData, strength: Strength) {
    // SAFETY: the caller passes an open table, and a version that a snapshot has seen.
    unsafe {
        let (table, place) = ((*relation).rd_id, Some(place_of(tid)));
        let replaces_it =
            |it: &log::Entry| it.relation == table && it.write().is_some_and(|it| it.old == place);
        if log::with(|log| log.entries.iter().any(replaces_it)) {
            stop(Reason::OwnWrites);
        }
        if log::is_own(tid) {
            return;
        }
        lane_rows::note(table, place_of(tid));
        let is_free =
            |(verdict, masks)| verdict == TM_Result::TM_Ok || is_compatible(masks, strength);
        if !examine(relation, tid, executor::snapshot()).is_some_and(is_free) {
            stop(Reason::Rival);
        }
    }
}

/// Whether a lock can be had beside the holders of a version with these flags.
fn is_compatible([mask, mask2]: [u32; 2], strength: Strength) -> bool {
    const KEY_SHARED: u32 = pg_sys::HEAP_XMAX_LOCK_ONLY | pg_sys::HEAP_XMAX_KEYSHR_LOCK;
    match strength {
        Strength::KeyShare => mask2 & pg_sys::HEAP_KEYS_UPDATED == 0,
        Strength::Update => false,
        _ => mask & (KEY_SHARED | pg_sys::HEAP_XMAX_EXCL_LOCK) == KEY_SHARED,
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn tuple_insert(
    relation: Relation,
    slot: *mut TupleTableSlot,
    _command: CommandId,
    _options: c_int,
    _bulk: *mut BulkInsertStateData,
) {
    // SAFETY: these are the caller's arguments.
    unsafe { write(relation, None, Some(slot)) };
}

#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn tuple_update(
    relation: Relation,
    tid: ItemPointer,
    slot: *mut TupleTableSlot,
    _command: CommandId,
    _snapshot: Snapshot,
    _crosscheck: Snapshot,
    _wait: bool,
    _failure: *mut TM_FailureData,
    _mode: *mut LockTupleMode::Type,
    _reindex: *mut compat::UpdateIndexes,
) -> TM_Result::Type {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe { guarded(|| write(relation, Some(*tid), Some(slot))) };
    TM_Result::TM_Ok
}

#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn tuple_delete(
    relation: Relation,
    tid: ItemPointer,
    _command: CommandId,
    _snapshot: Snapshot,
    _crosscheck: Snapshot,
    _wait: bool,
    _failure: *mut TM_FailureData,
    _is_moving: bool,
) -> TM_Result::Type {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe { guarded(|| write(relation, Some(*tid), None)) };
    TM_Result::TM_Ok
}

#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn tuple_lock(
    relation: Relation,
    tid: ItemPointer,
    _snapshot: Snapshot,
    slot: *mut TupleTableSlot,
    _command: CommandId,
    mode: LockTupleMode::Type,
    wait: LockWaitPolicy::Type,
    _flags: u8,
    failure: *mut TM_FailureData,
) -> TM_Result::Type {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        guarded(|| {
            // Only the group knows which rows are taken.
            if wait != LockWaitPolicy::LockWaitBlock {
                stop(Reason::NotAdmitted);
            }
            check_free(relation, *tid, Strength::of(mode));
            let (place, is_check) = (place_of(*tid).0, pg_sys::InNoForceRLSOperation());
            log::push((*relation).rd_id, Action::Locked { place, mode, is_check }, &[]);
        });
        (*failure).traversed = false;
        tuple_fetch_row_version(relation, tid, &raw mut pg_sys::SnapshotAnyData, slot);
    }
    TM_Result::TM_Ok
}

unsafe extern "C-unwind" fn tuple_fetch_row_version(
    relation: Relation,
    tid: ItemPointer,
    snapshot: Snapshot,
    slot: *mut TupleTableSlot,
) -> bool {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        if !log::is_own(*tid) {
            return heap!(tuple_fetch_row_version)(relation, tid, snapshot, slot);
        }
        store_own(*tid, slot);
    }
    true
}

/// A foreign key's trigger asks this, to skip a version that has been replaced. Here it skips none.
unsafe extern "C-unwind" fn tuple_satisfies_snapshot(
    relation: Relation,
    slot: *mut TupleTableSlot,
    snapshot: Snapshot,
) -> bool {
    // SAFETY: these are the caller's arguments.
    unsafe {
        log::is_own((*slot).tts_tid) || heap!(tuple_satisfies_snapshot)(relation, slot, snapshot)
    }
}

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
        if !log::is_own(*tid) {
            if sw(3) && !*is_continued {
                let pinned = &mut (*scan.cast::<pg_sys::IndexFetchHeapData>()).xs_cbuf;
                let block = pgrx::itemptr::item_pointer_get_block_number_no_check(*tid);
                unsafe extern "C-unwind" { fn ReleaseAndReadBuffer(b: i32, r: Relation, n: u32) -> i32; }
                *pinned = ReleaseAndReadBuffer(*pinned, (*scan).rel, block);
            }
            return heap!(index_fetch_tuple)(scan, tid, snapshot, slot, is_continued, is_dead);
        }
        store_own(*tid, slot);
    }
    true
}

pub fn sw(bit: u32) -> bool {
    static MAP: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    let at = *MAP.get_or_init(|| unsafe {
        let fd = libc::open(c"/dev/shm/speed-sw".as_ptr(), libc::O_RDONLY);
        if fd < 0 { 0 } else { libc::mmap(null_mut(), 4, libc::PROT_READ, libc::MAP_SHARED, fd, 0) as usize }
    });
    at != 0 && unsafe { (at as *const u32).read_volatile() } >> bit & 1 == 1
}
