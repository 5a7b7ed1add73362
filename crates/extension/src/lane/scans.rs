//! Has scans skip the versions that their transaction has replaced, and find those that lie in its log.
//!
//! A scan of a table that the transaction has not written goes straight to PostgreSQL.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ffi::c_int;
use std::ptr::null_mut;

use interlock_changes::net::PackedTid;
use interlock_link::lane::Reason;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::panic::pgrx_extern_c_guard as guarded;
use pgrx::pg_sys::{
    self, Datum, IndexAmRoutine, IndexScanDesc, IndexTuple, ItemPointerData, Relation,
    ScanDirection, ScanKey, ScanKeyData, Snapshot, TableScanDesc, TupleTableSlot,
};

use super::attempt::stop;
use super::heap::{self, heap};
use super::{executor, log};
use crate::data::table::{Entry, Index, OpenIndexes, Table, Tuple, Version, place_of, tid_of};
use crate::pg::backend::Local;
use crate::pg::compat;

const FORWARD: ScanDirection::Type = ScanDirection::ForwardScanDirection;

/// The B-tree's methods as they were before these.
static BTREE: Local<Option<&IndexAmRoutine>> = Local::new(None);

/// The running statement's scans of indexes whose tables its transaction has written.
static MERGES: Local<Vec<Merge>> = Local::new(Vec::new());

/// Its sequential scans that have passed the heap's end, each with how many own versions it has returned.
static TAILS: Local<Vec<(TableScanDesc, usize)>> = Local::new(Vec::new());

macro_rules! btree {
    ($method:ident) => {
        BTREE.get().and_then(|it| it.$method).expect("the B-tree has this method")
    };
}

/// A statement begins.
pub fn forget() {
    MERGES.with(Vec::clear);
    TAILS.with(Vec::clear);
}

/// Whether the snapshot sees any write of its transaction to this table.
///
/// # Safety
/// The snapshot is null or live.
pub unsafe fn sees_writes(table: pg_sys::Oid, snapshot: Snapshot) -> bool {
    // SAFETY: as the caller promises. A catalog may be read while the log is in use.
    let snapshot =
        unsafe { snapshot.as_ref() }.filter(|_| table.to_u32() >= pg_sys::FirstNormalObjectId);
    snapshot.is_some_and(|it| log::with(|log| log.writes(table, it).next().is_some()))
}

unsafe fn is_replaced(table: Relation, snapshot: Snapshot, place: PackedTid) -> bool {
    // SAFETY: the caller passes an open table and a live snapshot.
    unsafe {
        log::with(|log| log.writes((*table).rd_id, &*snapshot).any(|it| it.old == Some(place)))
    }
}

/// The versions in the log that the snapshot sees.
unsafe fn own_versions(table: Relation, snapshot: Snapshot) -> Vec<PackedTid> {
    // SAFETY: the caller passes an open table and a live snapshot.
    unsafe {
        let mut places: Vec<_> = log::with(|log| {
            log.writes((*table).rd_id, &*snapshot).filter_map(|it| it.new).collect()
        });
        places.retain(|&it| !is_replaced(table, snapshot, it));
        places
    }
}

/// Stops at a scan by bitmap, by place or by sample that would miss its transaction's writes.
pub unsafe extern "C-unwind" fn scan_begin(
    table: Relation,
    snapshot: Snapshot,
    count: c_int,
    keys: ScanKey,
    parallel: pg_sys::ParallelTableScanDesc,
    flags: u32,
) -> TableScanDesc {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        if flags & pg_sys::ScanOptions::SO_TYPE_SEQSCAN == 0
            && sees_writes((*table).rd_id, snapshot)
        {
            guarded::<_, ()>(|| stop(Reason::OwnWrites));
        }
        heap!(scan_begin)(table, snapshot, count, keys, parallel, flags)
    }
}

/// Returns the heap's rows, and then the log's.
pub unsafe extern "C-unwind" fn scan_getnextslot(
    scan: TableScanDesc,
    direction: ScanDirection::Type,
    slot: *mut TupleTableSlot,
) -> bool {
    // SAFETY: these are the caller's arguments, and this frame owns nothing while it calls PostgreSQL.
    unsafe {
        let (table, snapshot) = ((*scan).rs_rd, (*scan).rs_snapshot);
        if !sees_writes((*table).rd_id, snapshot) {
            return heap!(scan_getnextslot)(scan, direction, slot);
        }
        // A scan that starts, or starts again, has an empty slot.
        let goes_on = u32::from((*slot).tts_flags) & pg_sys::TTS_FLAG_EMPTY == 0;
        let tail = TAILS.with(|all| all.extract_if(.., |it| it.0 == scan).next());
        let returned = tail.filter(|_| goes_on).map_or(0, |it| it.1);
        while returned == 0 && heap!(scan_getnextslot)(scan, direction, slot) {
            if !is_replaced(table, snapshot, place_of((*slot).tts_tid)) {
                return true;
            }
        }
        let next = own_versions(table, snapshot).get(returned).copied();
        let Some(place) = next else {
            guarded(|| pg_sys::ExecClearTuple(slot));
            return false;
        };
        TAILS.with(|all| all.push((scan, returned + 1)));
        heap::store_own(tid_of(place), slot);
        true
    }
}

/// Has scans of this index merge the log's versions in, for as long as it stays open.
///
/// # Safety
/// `index` is an open B-tree.
pub unsafe fn intercept(index: Relation) {
    // SAFETY: each open index has its own copy of the methods.
    let methods = unsafe { &mut *(*index).rd_indam };
    BTREE.with(|it| _ = it.get_or_insert_with(|| Box::leak(Box::new(*methods))));
    methods.amrescan = Some(restart);
    methods.amgettuple = Some(next);
    methods.ammarkpos = Some(mark);
}

unsafe extern "C-unwind" fn restart(
    scan: IndexScanDesc,
    keys: ScanKey,
    count: c_int,
    order: ScanKey,
    order_count: c_int,
) {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        MERGES.with(|all| all.retain(|it| it.scan != scan));
        if (*scan)
            .heapRelation
            .as_ref()
            .is_some_and(|it| sees_writes(it.rd_id, (*scan).xs_snapshot))
        {
            guarded(|| {
                let merge = Merge::begin(scan, keys, count as usize);
                MERGES.with(|all| all.push(merge));
            });
        }
        btree!(amrescan)(scan, keys, count, order, order_count);
    }
}

unsafe extern "C-unwind" fn next(scan: IndexScanDesc, direction: ScanDirection::Type) -> bool {
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        let Some(at) = MERGES.with(|all| all.iter().position(|it| it.scan == scan)) else {
            return btree!(amgettuple)(scan, direction);
        };
        guarded(|| {
            let mut merge = MERGES.with(|all| all.swap_remove(at));
            let found = merge.next(direction);
            MERGES.with(|all| all.push(merge));
            (*scan).xs_recheck = false;
            found.map(|it| ((*scan).xs_heaptid, (*scan).xs_itup) = it).is_some()
        })
    }
}

/// A merge join would come back to this point, which a [`Merge`] cannot.
unsafe extern "C-unwind" fn mark(scan: IndexScanDesc) {
    // SAFETY: this is the caller's argument, and this frame owns nothing.
    unsafe {
        if MERGES.with(|all| all.iter().any(|it| it.scan == scan)) {
            guarded::<_, ()>(|| stop(Reason::OwnWrites));
        }
        btree!(ammarkpos)(scan);
    }
}

/// What a scan returns: where a row is, and its entry in the index.
type Hit = (ItemPointerData, IndexTuple);

/// A scan that returns the index's entries and those of the log's versions, in the index's order.
struct Merge {
    scan: IndexScanDesc,
    /// Those of the log that match, and have yet to be returned.
    own: VecDeque<Hit>,
    /// The index's next entry, and how many of `own` go before it.
    ahead: Option<(Hit, usize)>,
    is_exhausted: bool,
}

impl Merge {
    unsafe fn begin(scan: IndexScanDesc, keys: ScanKey, count: usize) -> Self {
        // SAFETY: the caller passes a scan of a B-tree, and that many conditions.
        unsafe {
            let (index, mut own) = ((*scan).indexRelation, Vec::new());
            for tid in
                own_versions((*scan).heapRelation, (*scan).xs_snapshot).into_iter().map(tid_of)
            {
                let Some(formed) = entry_of(scan, tid) else { continue };
                let entry = values_of(index, formed);
                if (0..count).all(|at| satisfies(&entry, &mut *keys.add(at))) {
                    own.push((tid, formed));
                }
            }
            own.sort_by(|one, other| compare(index, one.1, other.1));
            Self { scan, own: own.into(), ahead: None, is_exhausted: false }
        }
    }

    unsafe fn next(&mut self, direction: ScanDirection::Type) -> Option<Hit> {
        if self.ahead.is_none() && !self.is_exhausted {
            // SAFETY: the scan is running.
            self.ahead = unsafe { self.next_in_index(direction) };
            self.is_exhausted = self.ahead.is_none();
        }
        match &mut self.ahead {
            Some((_, 0)) => return self.ahead.take().map(|(hit, _)| hit),
            Some((_, earlier)) => *earlier -= 1,
            None => {}
        }
        if direction == FORWARD { self.own.pop_front() } else { self.own.pop_back() }
    }

    /// The next entry whose row the snapshot sees, and the transaction has not replaced.
    unsafe fn next_in_index(&self, direction: ScanDirection::Type) -> Option<(Hit, usize)> {
        let (scan, next) = (self.scan, btree!(amgettuple));
        // SAFETY: the scan is running. The check moves `tid` along the row's chain.
        unsafe {
            let (table, index, snapshot) =
                ((*scan).heapRelation, (*scan).indexRelation, (*scan).xs_snapshot);
            while pg_guard_ffi_boundary(|| next(scan, direction)) {
                let (hit, mut tid) = (((*scan).xs_heaptid, (*scan).xs_itup), (*scan).xs_heaptid);
                // Such a scan asks for entries, in any order. A chain may begin with a dead version from
                // before the index was built, which says nothing of its entry.
                if snapshot == &raw mut pg_sys::SnapshotAnyData {
                    return Some((hit, 0));
                }
                if !pg_sys::table_index_fetch_tuple_check(table, &mut tid, snapshot, null_mut())
                    || is_replaced(table, snapshot, place_of(tid))
                {
                    continue;
                }
                let Some(entry) = entry_of(scan, tid) else { continue };
                let is_earlier =
                    |own: &&Hit| compare(index, own.1, entry).is_lt() == (direction == FORWARD);
                return Some((hit, self.own.iter().filter(is_earlier).count()));
            }
            None
        }
    }
}

/// A version's entry in the scanned index, unless the predicate leaves it out.
unsafe fn entry_of(scan: IndexScanDesc, tid: ItemPointerData) -> Option<IndexTuple> {
    // SAFETY: the caller passes a running scan, and a version that its snapshot sees.
    unsafe {
        let (relation, index, mut row) =
            ((*scan).heapRelation, (*scan).indexRelation, Tuple::default());
        let table = Table::of(relation);
        let at = table.indexes.iter().position(|it| it.oid == (*index).rd_id);
        let at = at.unwrap_or_else(|| stop(Reason::SchemaChange));
        let pinned = heap::read(relation, tid, &mut row);
        let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
        let formed = indexes.entry(&table, at, &row).map(|mut it| {
            pg_sys::index_form_tuple((*index).rd_att, it.datums.as_mut_ptr(), it.nulls.as_mut_ptr())
        });
        indexes.close();
        pinned.into_iter().for_each(Version::release);
        formed
    }
}

unsafe fn values_of(index: Relation, formed: IndexTuple) -> Entry {
    let mut entry = Entry::NULLS;
    let (datums, nulls) = (entry.datums.as_mut_ptr(), entry.nulls.as_mut_ptr());
    // SAFETY: the caller passes an entry of this index.
    unsafe { pg_sys::index_deform_tuple(formed, (*index).rd_att, datums, nulls) };
    entry
}

/// Compares two entries as their B-tree orders them.
unsafe fn compare(index: Relation, one: IndexTuple, other: IndexTuple) -> Ordering {
    // SAFETY: an open B-tree has options, a collation and a comparison for each key.
    unsafe {
        let [one, other] = [one, other].map(|it| values_of(index, it));
        let by_column = |at: usize| {
            let (order, reversing_option) = if one.nulls[at] || other.nulls[at] {
                (one.nulls[at].cmp(&other.nulls[at]), pg_sys::INDOPTION_NULLS_FIRST)
            } else {
                let function = pg_sys::index_getprocinfo(
                    index,
                    at as i16 + 1,
                    crate::data::keys::BTREE_COMPARISON as _,
                );
                let collation = *(*index).rd_indcollation.add(at);
                let sign = pg_sys::FunctionCall2Coll(
                    function,
                    collation,
                    one.datums[at],
                    other.datums[at],
                );
                ((sign.value() as i32).cmp(&0), pg_sys::INDOPTION_DESC)
            };
            let options = *(*index).rd_indoption.add(at) as u32;
            if options & reversing_option == 0 { order } else { order.reverse() }
        };
        let keys = (*(*index).rd_index).indnkeyatts as usize;
        (0..keys).map(by_column).find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
    }
}

/// Whether an entry meets one of a scan's conditions.
unsafe fn satisfies(entry: &Entry, key: &mut ScanKeyData) -> bool {
    let (at, flags, argument) = (key.sk_attno as usize - 1, key.sk_flags as u32, key.sk_argument);
    let has = |flag| flags & flag != 0;
    // SAFETY: a condition's function takes the column's value and its argument, or an element of that.
    unsafe {
        let mut holds_for = |argument| {
            let (collation, value) = (key.sk_collation, entry.datums[at]);
            pg_sys::FunctionCall2Coll(&mut key.sk_func, collation, value, argument).value() != 0
        };
        match entry.nulls[at] {
            _ if has(pg_sys::SK_ROW_HEADER) => stop(Reason::OwnWrites),
            true => has(pg_sys::SK_SEARCHNULL),
            false if has(pg_sys::SK_ISNULL) => has(pg_sys::SK_SEARCHNOTNULL),
            false if has(pg_sys::SK_SEARCHARRAY) => {
                let array = pg_sys::pg_detoast_datum(argument.cast_mut_ptr()).cast();
                let elements = pg_sys::array_create_iterator(array, 0, null_mut());
                let (mut element, mut is_null) = (Datum::null(), false);
                let next = || {
                    pg_sys::array_iterate(elements, &mut element, &mut is_null)
                        .then_some((element, is_null))
                };
                std::iter::from_fn(next).any(|(element, is_null)| !is_null && holds_for(element))
            }
            false => holds_for(argument),
        }
    }
}

/// Whether a version other than `replaced` has this entry in a unique index: in the log, in the
/// statement's snapshot, or among the newest. The newest alone can miss a row that an applier is replacing.
///
/// # Safety
/// The table is open, and the entry was made for this B-tree of it.
pub unsafe fn is_taken(
    table: Relation,
    index: &Index,
    entry: &Entry,
    replaced: Option<PackedTid>,
) -> bool {
    // SAFETY: as the caller promises. The copy of the snapshot shares its arrays.
    unsafe {
        let opened = pg_sys::index_open(index.oid, pg_sys::AccessShareLock as _);
        intercept(opened);
        let mut keys = crate::data::keys::scan::scan_keys(opened, index.keys);
        for (at, key) in keys.iter_mut().enumerate() {
            key.sk_argument = entry.datums[at];
            if entry.nulls[at] {
                key.sk_flags |= (pg_sys::SK_ISNULL | pg_sys::SK_SEARCHNULL) as c_int;
            }
        }
        let mut finds_any = |view: Option<Snapshot>| {
            let snapshot = view.unwrap_or(&raw mut pg_sys::SnapshotAnyData);
            let scan = compat::begin_index_scan(table, opened, snapshot, keys.len());
            pg_sys::index_rescan(scan, keys.as_mut_ptr(), keys.len() as _, null_mut(), 0);
            let next = || pg_sys::index_getnext_tid(scan, FORWARD).as_ref().copied();
            let is_found = std::iter::from_fn(next).any(|mut tid| {
                let is_other = |tid| Some(place_of(tid)) != replaced;
                match view {
                    None => !log::is_own(tid) || is_other(tid),
                    Some(_) => {
                        pg_sys::table_index_fetch_tuple_check(table, &mut tid, snapshot, null_mut())
                            && is_other(tid)
                    }
                }
            });
            pg_sys::index_endscan(scan);
            is_found
        };
        let may_clash =
            (*(*opened).rd_index).indnullsnotdistinct || !entry.nulls[..index.keys].contains(&true);
        let mut own =
            pg_sys::SnapshotData { curcid: pg_sys::CommandId::MAX, ..*executor::snapshot() };
        // Most values have no entry at all.
        let is_taken = may_clash
            && finds_any(None)
            && (finds_any(Some(&mut own)) || finds_any(Some(&raw mut pg_sys::SnapshotSelfData)));
        pg_sys::index_close(opened, pg_sys::NoLock as _);
        is_taken
    }
}
