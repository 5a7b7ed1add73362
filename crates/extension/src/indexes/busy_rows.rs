//! Finds a row that has many old versions, without visiting them.
//!
//! An old snapshot keeps every later version of a row, and most get an index entry of their own. A
//! search by key visits them all, and so does the unique check of an update. So once an applier has
//! met many, it notes in shared memory where it puts that row's next versions. The B-tree's methods
//! are wrapped to look there first, for clients as well as appliers.
//!
//! A note is only a hint. It is used if the place holds a version that has the key and that the
//! snapshot sees. The index is unique, so no other is to be found. Otherwise the B-tree is asked.

use std::ffi::c_int;
use std::hash::Hasher;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use interlock_changes::net::PackedTid;
use pgrx::pg_guard;
use pgrx::pg_sys::panic::pgrx_extern_c_guard as guarded;
use pgrx::pg_sys::{
    self, Datum, HeapTupleData, IndexAmRoutine, IndexScanDesc, ItemPointerData, Relation, ScanKey,
    Snapshot,
};
use rustc_hash::FxHasher;

use crate::data::table::{place_of, tid_of};
use crate::data::values::is_founding;
use crate::pg::backend::Local;
use crate::pg::settings::is_client;
use crate::pg::shared_memory::attach_zeroed;
use crate::pg::sys::unguarded::datumIsEqual;
use crate::pg::{compat, isolation};
use crate::schema::claims::footprint::open_names;

/// A row counts as busy once an applier has had to pass this many index entries to find it.
pub const ENTRIES_MIN: usize = 8;

/// There is room for twice as many keys, in 2 MB. Any that is pushed out is searched for as usual.
const SETS: usize = 1 << 15;

/// Starts as zeroes. Appliers may write one hint at the same time, and so make it useless.
#[repr(C)]
struct Shared {
    has_hints: AtomicBool,
    sets: [[Hint; 2]; SETS],
}

#[repr(C, align(32))]
struct Hint {
    /// A hash of the index and of the key.
    key: AtomicU64,
    /// What the key's latest entries point to, the newest first. That one may be uncommitted, and a
    /// snapshot may be too old for the next.
    places: [AtomicU64; 3],
}

static SHARED: Local<*const Shared> = Local::new(std::ptr::null());

/// The B-tree's methods as they were before these wrappers.
static BTREE: Local<*const IndexAmRoutine> = Local::new(std::ptr::null());

macro_rules! btree {
    ($method:ident) => {
        (*BTREE.get()).$method.expect("the B-tree has this method")
    };
}

fn shared() -> &'static Shared {
    // SAFETY: `attach_memory` ran in the postmaster, and shared memory outlives every backend.
    unsafe { &*SHARED.get() }
}

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { pg_sys::RequestAddinShmemSpace(size_of::<Shared>()) };
}

pub fn attach_memory() {
    // SAFETY: only the postmaster runs this, after `request_memory`, and zeroes are valid.
    SHARED.set(unsafe { attach_zeroed(c"interlock busy rows", 1) }.as_ptr());
}

/// Notes a row's new entry in an index, if the row is busy or was found to be before.
///
/// # Safety
/// `index` is an open, valid B-tree on plain columns that is unique at all times. `values` are its keys.
pub unsafe fn note(index: Relation, values: &[Datum], tid: ItemPointerData, is_busy: bool) {
    if !is_busy && !shared().has_hints.load(Relaxed) {
        return;
    }
    // SAFETY: as the caller promises.
    let Some(key) = (unsafe { hash(index, |at| values[at]) }) else { return };
    let (set, place) = (set_of(key), place_of(tid).0.get());
    let holding = |key| set.iter().find(|hint| hint.key.load(Relaxed) == key);
    let vacant = || holding(0).unwrap_or(&set[place as usize % set.len()]);
    if let Some(hint) = holding(key).or_else(|| is_busy.then(vacant)) {
        hint.key.store(key, Relaxed);
        hint.places.iter().fold(place, |newer, older| older.swap(newer, Relaxed));
        if !shared().has_hints.load(Relaxed) {
            shared().has_hints.store(true, Relaxed);
        }
    }
}

fn set_of(key: u64) -> &'static [Hint; 2] {
    &shared().sets[key as usize % SETS]
}

/// Equal keys that are stored differently get different hashes, and so find no hint.
///
/// # Safety
/// The index is open, and `value` gives each of its keys. One that is passed by reference is of the
/// column's type.
unsafe fn hash(index: Relation, value: impl Fn(usize) -> Datum) -> Option<u64> {
    let mut hasher = FxHasher::default();
    // SAFETY: as the caller promises.
    unsafe {
        hasher.write_u32(compat::file_number(index));
        let keys = (*(*index).rd_index).indnkeyatts as usize;
        for (at, column) in compat::attributes((*index).rd_att)[..keys].iter().enumerate() {
            let value = value(at);
            match column.attlen {
                _ if column.attbyval => hasher.write_usize(value.value()),
                -1 => hasher.write(pgrx::varlena_to_byte_slice(pg_sys::pg_detoast_datum_packed(
                    value.cast_mut_ptr(),
                ))),
                length => hasher.write(std::slice::from_raw_parts(
                    value.cast_mut_ptr(),
                    length.try_into().ok()?,
                )),
            }
        }
    }
    Some(hasher.finish())
}

/// The first place that is noted for `key` where `snapshot` sees a version that passes `test`.
///
/// # Safety
/// The table is open and locked, and the snapshot is live. The version's page is pinned during `test`.
unsafe fn search(
    table: Relation,
    key: u64,
    snapshot: Snapshot,
    test: impl Fn(&mut HeapTupleData) -> bool,
) -> Option<ItemPointerData> {
    let hint = set_of(key).iter().find(|hint| hint.key.load(Relaxed) == key)?;
    let places =
        hint.places.iter().filter_map(|it| it.load(Relaxed).try_into().ok().map(PackedTid));
    // SAFETY: as the caller promises. The heap's search takes any offset on a page that exists.
    places.map(tid_of).find(|&root| unsafe {
        let block = pgrx::itemptr::item_pointer_get_both(root).0;
        if !compat::has_block(table, block) {
            return false;
        }
        let (buffer, mut version) = (pg_sys::ReadBuffer(table, block), HeapTupleData::default());
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
        let (tid, found) = (&mut { root }, &mut version);
        let is_seen =
            pg_sys::heap_hot_search_buffer(tid, table, buffer, snapshot, found, null_mut(), true);
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_UNLOCK as _);
        let is_it = is_seen && test(&mut version);
        pg_sys::ReleaseBuffer(buffer);
        is_it
    })
}

/// Whether each of a version's keys in an index passes `test`, which gets its number and its value.
///
/// # Safety
/// The index is on plain columns of the table, both are open, and `version` is a row of that table.
unsafe fn has_key(
    table: Relation,
    index: Relation,
    version: &mut HeapTupleData,
    test: impl Fn(usize, Datum) -> bool,
) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        let columns = (&raw const (*(*index).rd_index).indkey.values).cast::<i16>();
        (0..(*(*index).rd_index).indnkeyatts as usize).all(|at| {
            let (column, mut is_null) = (*columns.add(at), false);
            let value = pg_sys::heap_getattr(version, column.into(), (*table).rd_att, &mut is_null);
            !is_null && test(at, value)
        })
    }
}

/// # Safety
/// The index is open.
unsafe fn may_have_hints(index: Relation) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        !is_founding((*index).rd_id)
            && (*(*index).rd_index).indisunique
            // An index keeps its file, and so its hints, when it becomes a deferrable constraint's.
            && (*(*index).rd_index).indimmediate
            && shared().has_hints.load(Relaxed)
    }
}

/// Wraps the B-tree's handler in the postmaster, from which every backend inherits that.
pub fn install() {
    // SAFETY: the wrapper takes and returns what the handler does.
    if let Err(error) = unsafe { compat::replace_builtin(pg_sys::F_BTHANDLER, handler) } {
        pgrx::error!("could not intercept searches of B-trees: {error}");
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handler(call: pg_sys::FunctionCallInfo) -> Datum {
    // SAFETY: a handler returns a new table of methods, which is its caller's to change.
    unsafe {
        let methods = pg_sys::bthandler(call);
        let routine = &mut *methods.cast_mut_ptr::<IndexAmRoutine>();
        if BTREE.get().is_null() {
            BTREE.set(Box::leak(Box::new(*routine)));
        }
        routine.amrescan = Some(restart);
        routine.amgettuple = Some(next);
        routine.amgetbitmap = Some(collect);
        routine.amrestrpos = Some(restore);
        routine.aminsert = Some(insert);
        crate::schema::replay::unbuilt::intercept(pg_sys::BTREE_AM_OID, routine);
        methods
    }
}

/// How far a scan has got. It is kept in `xs_orderbynulls`, which only a scan by distance uses.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(usize)]
enum Progress {
    Unstarted,
    InBtree,
    AtHintedRow,
    PastHintedRow,
}

/// # Safety
/// The scan is of a B-tree, and has passed [`restart`] if the result is read.
unsafe fn progress(scan: IndexScanDesc) -> *mut Progress {
    // SAFETY: the field is as large as a `usize`.
    unsafe { (&raw mut (*scan).xs_orderbynulls).cast() }
}

// These five own nothing while they call the B-tree, and so its errors may jump over them.

unsafe extern "C-unwind" fn restart(
    scan: IndexScanDesc,
    keys: ScanKey,
    count: c_int,
    order: ScanKey,
    order_count: c_int,
) {
    // SAFETY: these are the caller's arguments.
    unsafe {
        if !keys.is_null() && open_names::is_search(scan) {
            guarded(|| open_names::before_search(keys));
        }
        progress(scan).write(Progress::Unstarted);
        btree!(amrescan)(scan, keys, count, order, order_count);
    }
}

/// Like the B-tree's, it starts over if it is called again after the end. The place that it gave
/// cannot be given again, since the heap moves it along the row's chain.
unsafe extern "C-unwind" fn next(
    scan: IndexScanDesc,
    direction: pg_sys::ScanDirection::Type,
) -> bool {
    // SAFETY: these are the caller's arguments, and every scan is restarted before it is used.
    unsafe {
        let progress = progress(scan);
        *progress = match *progress {
            Progress::Unstarted | Progress::PastHintedRow
                if may_have_hints((*scan).indexRelation)
                    && guarded(|| follow_hint(scan, (*scan).heapRelation)) =>
            {
                Progress::AtHintedRow
            }
            Progress::AtHintedRow => Progress::PastHintedRow,
            _ => Progress::InBtree,
        };
        match *progress {
            Progress::InBtree => btree!(amgettuple)(scan, direction),
            progress => progress == Progress::AtHintedRow,
        }
    }
}

/// The planner turns to bitmap scans when old versions make a table seem to have more rows.
unsafe extern "C-unwind" fn collect(scan: IndexScanDesc, bitmap: *mut pg_sys::TIDBitmap) -> i64 {
    // SAFETY: these are the caller's arguments. The heap scan above it has locked the table.
    unsafe {
        let add_hinted = || {
            let table = (*(*(*scan).indexRelation).rd_index).indrelid;
            let table = pg_sys::relation_open(table, pg_sys::NoLock as _);
            let is_found = follow_hint(scan, table);
            pg_sys::relation_close(table, pg_sys::NoLock as _);
            if is_found {
                pg_sys::tbm_add_tuples(bitmap, &raw mut (*scan).xs_heaptid, 1, false);
            }
            is_found
        };
        match may_have_hints((*scan).indexRelation) && guarded(add_hinted) {
            true => 1,
            false => btree!(amgetbitmap)(scan, bitmap),
        }
    }
}

/// A scan that has only one row can have been marked only there.
unsafe extern "C-unwind" fn restore(scan: IndexScanDesc) {
    // SAFETY: this is the caller's argument.
    unsafe {
        match *progress(scan) {
            Progress::Unstarted | Progress::InBtree => btree!(amrestrpos)(scan),
            _ => *progress(scan) = Progress::AtHintedRow,
        }
    }
}

/// Puts a scan on the row that it seeks, if it seeks one by its whole key and a hint leads there.
///
/// # Safety
/// The scan is of a unique index of the open table, and has its conditions.
unsafe fn follow_hint(scan: IndexScanDesc, table: Relation) -> bool {
    /// The B-tree keeps its own flags above these.
    const GENERAL_FLAGS: c_int = 0xffff;
    // SAFETY: as the caller promises. A condition's function takes a column's value and its argument.
    unsafe {
        let (index, keys) = ((*scan).indexRelation, (*scan).keyData);
        let count = (*(*index).rd_index).indnkeyatts as usize;
        let is_equality = |at: usize| {
            let key = &*keys.add(at);
            let is_hashable = compat::attributes((*index).rd_att)[at].attbyval
                || [pg_sys::Oid::INVALID, *(*index).rd_opcintype.add(at)].contains(&key.sk_subtype);
            (key.sk_attno as usize, key.sk_strategy.into())
                == (at + 1, pg_sys::BTEqualStrategyNumber)
                && key.sk_flags & GENERAL_FLAGS == 0
                && is_hashable
        };
        // Under REPEATABLE READ a writer can take a key that was freed since, and so see two rows. An
        // applier may insert a unique value before it deletes the row that had it, but no primary key.
        let may_see_two = match is_client() {
            true => {
                !isolation::is_read_committed()
                    && pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId
            }
            false => !(*(*index).rd_index).indisprimary,
        };
        let is_lookup = (*scan).numberOfKeys as usize == count
            && (0..count).all(is_equality)
            && !(*scan).xs_want_itup
            && (*scan).parallel_scan.is_null()
            && (*(*scan).xs_snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_MVCC;
        if !is_lookup || may_see_two {
            return false;
        }
        let is_equal = |at: usize, value| {
            let key = &mut *keys.add(at);
            let (collation, sought) = (key.sk_collation, key.sk_argument);
            pg_sys::FunctionCall2Coll(&mut key.sk_func, collation, value, sought).value() != 0
        };
        let found = hash(index, |at| (*keys.add(at)).sk_argument).and_then(|key| {
            search(table, key, (*scan).xs_snapshot, |it| has_key(table, index, it, is_equal))
        });
        let Some(tid) = found else { return false };
        ((*scan).xs_heaptid, (*scan).xs_recheck) = (tid, false);
        // The B-tree counts its scans itself, and an index without any looks unused.
        compat::count_scan(index);
        true
    }
}

#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn insert(
    index: Relation,
    values: *mut Datum,
    nulls: *mut bool,
    tid: pg_sys::ItemPointer,
    table: Relation,
    mut check: pg_sys::IndexUniqueCheck::Type,
    seems_unchanged: bool,
    info: *mut pg_sys::IndexInfo,
) -> bool {
    use pg_sys::IndexUniqueCheck::{UNIQUE_CHECK_EXISTING, UNIQUE_CHECK_PARTIAL, UNIQUE_CHECK_YES};
    // SAFETY: these are the caller's arguments, with a value for each of the index's columns.
    unsafe {
        if check == UNIQUE_CHECK_YES
            && seems_unchanged
            && may_have_hints(index)
            && (0..(*(*index).rd_index).indnkeyatts as usize).all(|at| !*nulls.add(at))
            && guarded(|| keeps_key(table, index, values, *tid))
        {
            check = pg_sys::IndexUniqueCheck::UNIQUE_CHECK_NO;
        }
        crate::capture::rows::kept_values::note_entry(table, index, tid);
        let is_put_off = crate::locks::values::has_put_off()
            && guarded(|| {
                crate::locks::values::before_check((table, index), (values, nulls), check)
            });
        let add = |check| {
            btree!(aminsert)(index, values, nulls, tid, table, check, seems_unchanged, info)
        };
        let is_unique = if check == UNIQUE_CHECK_YES && crate::locks::values::may_meet_debtors() {
            // Only the last of these waits.
            add(UNIQUE_CHECK_PARTIAL)
                || guarded(|| {
                    crate::locks::values::has_only_debtors((table, index), (values, nulls), *tid)
                })
                || add(UNIQUE_CHECK_EXISTING)
        } else {
            add(check)
        };
        if !(*(*index).rd_index).indimmediate && is_client() && !isolation::takes_write_locks() {
            let check = || {
                crate::locks::values::after_unlocked_check(
                    (table, index),
                    (values, nulls),
                    check,
                    is_unique,
                )
            };
            guarded(check);
        }
        is_unique && !is_put_off
    }
}

/// Whether a hint shows that the version at `new` replaces one with the same key, which then needs no
/// check. The executor's own word for that overlooks what triggers change.
///
/// # Safety
/// The table and its index are open, and `values` are the version's keys.
unsafe fn keeps_key(
    table: Relation,
    index: Relation,
    values: *mut Datum,
    new: ItemPointerData,
) -> bool {
    // SAFETY: as the caller promises. Nobody else writes the header of a version that we have replaced.
    unsafe {
        let is_same = |at: usize, value| {
            let column = &compat::attributes((*index).rd_att)[at];
            datumIsEqual(value, *values.add(at), column.attbyval, column.attlen.into())
        };
        let is_predecessor = |version: &mut HeapTupleData| {
            let header = &*version.t_data;
            u32::from(header.t_infomask) & pg_sys::HEAP_XMAX_IS_MULTI == 0
                && pg_sys::TransactionIdIsCurrentTransactionId(header.t_choice.t_heap.t_xmax)
                && place_of(header.t_ctid) == place_of(new)
                && has_key(table, index, version, is_same)
        };
        pg_sys::ActiveSnapshotSet()
            && hash(index, |at| *values.add(at))
                .and_then(|key| search(table, key, pg_sys::GetActiveSnapshot(), is_predecessor))
                .is_some()
    }
}
