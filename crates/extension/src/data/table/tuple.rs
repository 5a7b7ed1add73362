//! Rows in memory, and the versions on disk that they are read from.

use std::num::NonZeroU64;

use interlock_changes::net::PackedTid;
use pgrx::itemptr::{item_pointer_to_u64, u64_to_item_pointer};
use pgrx::pg_sys::{self, Datum, HeapTupleData, ItemPointerData, Relation, TupleDesc};

pub fn place_of(tid: ItemPointerData) -> PackedTid {
    PackedTid(NonZeroU64::new(item_pointer_to_u64(tid)).expect("offsets count from 1"))
}

pub fn tid_of(place: PackedTid) -> ItemPointerData {
    let mut tid = ItemPointerData::default();
    u64_to_item_pointer(place.0.get(), &mut tid);
    tid
}

/// A row as separate values. They point into whatever the row was read from.
#[derive(Clone, Default)]
pub struct Tuple {
    datums: Vec<Datum>,
    nulls: Vec<bool>,
}

impl Tuple {
    /// Makes it a row of nulls.
    pub fn clear(&mut self, columns: usize) {
        self.datums.resize(columns, Datum::null());
        self.nulls.clear();
        self.nulls.resize(columns, true);
    }

    pub fn get(&self, column: usize) -> Option<Datum> {
        (!self.nulls[column]).then(|| self.datums[column])
    }

    pub fn set(&mut self, column: usize, value: Option<Datum>) {
        self.nulls[column] = value.is_none();
        self.datums[column] = value.unwrap_or(Datum::null());
    }

    /// The columns that are not null.
    pub fn filled(&self) -> impl Iterator<Item = usize> {
        (0..self.nulls.len()).filter(|&column| !self.nulls[column])
    }

    /// # Safety
    /// `tuple` has this layout.
    pub unsafe fn deform(&mut self, tuple: *mut HeapTupleData, layout: TupleDesc) {
        // SAFETY: there is room for every column.
        unsafe {
            self.clear((*layout).natts as usize);
            pg_sys::heap_deform_tuple(
                tuple,
                layout,
                self.datums.as_mut_ptr(),
                self.nulls.as_mut_ptr(),
            );
        }
    }

    /// # Safety
    /// `slot` holds a row, and keeps it while the values are used.
    pub unsafe fn load(&mut self, slot: *mut pg_sys::TupleTableSlot) {
        // SAFETY: a slot has a value for each column of its layout.
        unsafe {
            pg_sys::slot_getallattrs(slot);
            self.clear((*(*slot).tts_tupleDescriptor).natts as usize);
            (*slot).tts_values.copy_to_nonoverlapping(self.datums.as_mut_ptr(), self.datums.len());
            (*slot).tts_isnull.copy_to_nonoverlapping(self.nulls.as_mut_ptr(), self.nulls.len());
        }
    }

    /// # Safety
    /// The values fit this layout.
    pub unsafe fn form(&mut self, layout: TupleDesc) -> *mut HeapTupleData {
        // SAFETY: as the caller promises.
        unsafe {
            pg_sys::heap_form_tuple(layout, self.datums.as_mut_ptr(), self.nulls.as_mut_ptr())
        }
    }

    /// The size of the row as it is, header included.
    ///
    /// # Safety
    /// The values fit this layout.
    pub unsafe fn bytes(&mut self, layout: TupleDesc) -> usize {
        let header = (size_of::<pg_sys::HeapTupleHeaderData>() + self.nulls.len().div_ceil(8))
            .next_multiple_of(8);
        // SAFETY: as the caller promises.
        header
            + unsafe {
                pg_sys::heap_compute_data_size(
                    layout,
                    self.datums.as_mut_ptr(),
                    self.nulls.as_mut_ptr(),
                )
            }
    }

    /// # Safety
    /// `slot` is a virtual slot whose layout the values fit.
    pub unsafe fn store(&self, slot: *mut pg_sys::TupleTableSlot) {
        // SAFETY: the slot has room for every column.
        unsafe {
            pg_sys::ExecClearTuple(slot);
            (*slot).tts_values.copy_from_nonoverlapping(self.datums.as_ptr(), self.datums.len());
            (*slot).tts_isnull.copy_from_nonoverlapping(self.nulls.as_ptr(), self.nulls.len());
            pg_sys::ExecStoreVirtualTuple(slot);
        }
    }
}

/// A version of a row whose page is pinned. After an error, the abort unpins it.
#[must_use]
pub struct Version {
    pub table: pg_sys::Oid,
    pub tid: pg_sys::ItemPointerData,
    header: pg_sys::HeapTupleHeader,
    buffer: pg_sys::Buffer,
}

impl Version {
    /// Reads the version at `place` into `tuple`, whether or not it is visible.
    ///
    /// # Safety
    /// `relation` is open, and the version cannot have been pruned: this transaction wrote it, or
    /// holds a snapshot that sees it.
    pub unsafe fn read(relation: Relation, place: PackedTid, tuple: &mut Tuple) -> Self {
        // SAFETY: as the caller promises.
        unsafe {
            let (version, mut found) = Self::fetch(relation, place);
            tuple.deform(&mut found, (*relation).rd_att);
            version
        }
    }

    /// Like [`Self::read`], where only the header is of interest.
    ///
    /// # Safety
    /// As for [`Self::read`].
    pub unsafe fn pin(relation: Relation, place: PackedTid) -> Self {
        // SAFETY: as the caller promises.
        unsafe { Self::fetch(relation, place) }.0
    }

    /// The version that has replaced this one, even if that is not committed. It may be gone after a rollback.
    ///
    /// # Safety
    /// `relation` is this version's, and open.
    pub unsafe fn successor(&self, relation: Relation) -> Option<Self> {
        let (writer, (_, place)) = (self.last_writer()?, self.replacement());
        // A row that has moved to another partition has a mark in place of an address.
        let has_moved = u32::from(tid_of(place).ip_posid) == pg_sys::MovedPartitionsOffsetNumber;
        if place == place_of(self.tid) || has_moved {
            return None;
        }
        // SAFETY: as the caller promises.
        let (next, _) = unsafe { Self::try_fetch(relation, place) }?;
        if next.xmin() != writer {
            next.release();
            return None;
        }
        Some(next)
    }

    unsafe fn fetch(relation: Relation, place: PackedTid) -> (Self, HeapTupleData) {
        // SAFETY: as the callers promise.
        unsafe { Self::try_fetch(relation, place) }
            .unwrap_or_else(|| panic!("the version of a row at {place:?} is gone"))
    }

    unsafe fn try_fetch(relation: Relation, place: PackedTid) -> Option<(Self, HeapTupleData)> {
        let mut found = HeapTupleData { t_self: tid_of(place), ..HeapTupleData::default() };
        let mut buffer = 0;
        // SAFETY: the pin keeps the version where it is.
        let exists = unsafe {
            let any = &raw mut pg_sys::SnapshotAnyData;
            pg_sys::heap_fetch(relation, any, &mut found, &mut buffer, false)
        };
        let (table, tid, header) = (found.t_tableOid, found.t_self, found.t_data);
        exists.then_some((Self { table, tid, header, buffer }, found))
    }

    /// The transaction that wrote it.
    pub fn xmin(&self) -> pg_sys::TransactionId {
        // SAFETY: the page is pinned, and a version's writer does not change.
        unsafe { crate::pg::compat::HeapTupleHeaderGetXmin(self.header) }
    }

    /// Like [`Self::xmin`], even if a vacuum has frozen it, unless that id is so old that it would pass for a future one.
    pub fn writer(&self) -> pg_sys::TransactionId {
        // SAFETY: the page is pinned.
        unsafe { writer_of(&*self.header) }.unwrap_or_else(|| self.xmin())
    }

    /// The command that wrote it, which must be one of the running transaction.
    pub fn command(&self) -> pg_sys::CommandId {
        // SAFETY: the page is pinned, and only this backend changes that field while it runs.
        unsafe { pg_sys::HeapTupleHeaderGetCmin(self.header) }
    }

    /// Whether its writer is the running transaction.
    pub fn is_own(&self) -> bool {
        // SAFETY: it only compares ids.
        unsafe { pg_sys::TransactionIdIsCurrentTransactionId(self.xmin()) }
    }

    /// Whether its row went to another partition, perhaps after further updates.
    ///
    /// # Safety
    /// It is of `relation`, and the running transaction has deleted its row there.
    pub unsafe fn has_moved(&self, relation: Relation) -> bool {
        // SAFETY: nobody else writes or prunes the versions that we have replaced or deleted.
        unsafe {
            let (mut at, mut next) = (self.tid, (*self.header).t_ctid);
            while u32::from(next.ip_posid) != pg_sys::MovedPartitionsOffsetNumber {
                if place_of(next) == place_of(at) || !(*(*relation).rd_rel).relispartition {
                    return false;
                }
                let version = Self::pin(relation, place_of(next));
                (at, next) = (next, (*version.header).t_ctid);
                version.release();
            }
        }
        true
    }

    /// Whether its row was held `FOR UPDATE` during any of the updates that led to the version at `last`.
    ///
    /// # Safety
    /// It is of `relation`, and the running transaction has made those updates.
    pub unsafe fn was_held_for_update(&self, relation: Relation, last: PackedTid) -> bool {
        // SAFETY: nobody else prunes the versions that we have replaced, or changes their successors.
        unsafe {
            let (mut is_held, mut next) = self.replacement();
            while !is_held && next != last {
                let version = Self::pin(relation, next);
                (is_held, next) = version.replacement();
                assert!(next != place_of(version.tid), "the updates of a row end before {last:?}");
                version.release();
            }
            is_held
        }
    }

    /// Whether it was replaced under `FOR UPDATE`, and by which version.
    pub fn replacement(&self) -> (bool, PackedTid) {
        // SAFETY: the page is pinned, and the two fields are read together under its lock.
        let (mask, next) = unsafe {
            pg_sys::LockBuffer(self.buffer, pg_sys::BUFFER_LOCK_SHARE as _);
            let read = (u32::from((*self.header).t_infomask2), (*self.header).t_ctid);
            pg_sys::LockBuffer(self.buffer, pg_sys::BUFFER_LOCK_UNLOCK as _);
            read
        };
        (mask & pg_sys::HEAP_KEYS_UPDATED != 0, place_of(next))
    }

    /// Whoever last wrote or locked this version and may still be running, with the flags that
    /// say how.
    pub fn last_holder(&self) -> Option<(pg_sys::TransactionId, u32)> {
        Some(self.xmax()).filter(|(_, mask)| mask & pg_sys::HEAP_XMAX_INVALID == 0)
    }

    /// Whoever last replaced or deleted this version, or locked it as strongly, whether or not that
    /// was rolled back.
    pub fn last_writer(&self) -> Option<pg_sys::TransactionId> {
        let (xmax, mask) = self.xmax();
        let has = |flags: u32| mask & flags != 0;
        let writer = if !has(pg_sys::HEAP_XMAX_IS_MULTI) {
            let is_shared = has(pg_sys::HEAP_XMAX_LOCK_ONLY) && has(pg_sys::HEAP_XMAX_KEYSHR_LOCK);
            Some(xmax).filter(|_| !is_shared)
        } else if !has(pg_sys::HEAP_XMAX_LOCK_ONLY | pg_sys::HEAP_XMAX_INVALID) {
            let mut header = pg_sys::HeapTupleHeaderData::default();
            (header.t_choice.t_heap.t_xmax, header.t_infomask) = (xmax, mask as u16);
            // SAFETY: it reads only those two fields, which name a group that has an updater.
            Some(unsafe { pg_sys::HeapTupleGetUpdateXid(&raw mut header) })
        } else {
            None
        };
        writer.filter(|&xid| xid != pg_sys::InvalidTransactionId)
    }

    fn xmax(&self) -> (pg_sys::TransactionId, u32) {
        // SAFETY: the page is pinned, and the two fields are read together under its lock.
        unsafe {
            pg_sys::LockBuffer(self.buffer, pg_sys::BUFFER_LOCK_SHARE as _);
            let read =
                ((*self.header).t_choice.t_heap.t_xmax, u32::from((*self.header).t_infomask));
            pg_sys::LockBuffer(self.buffer, pg_sys::BUFFER_LOCK_UNLOCK as _);
            read
        }
    }

    /// Whether a committed transaction has replaced or deleted it.
    pub fn is_outdated(&self) -> bool {
        // SAFETY: it is the id of a recent transaction, since a snapshot sees the version.
        self.replacer().is_some_and(|xid| unsafe {
            !pg_sys::TransactionIdIsInProgress(xid) && pg_sys::TransactionIdDidCommit(xid)
        })
    }

    /// Whether the running transaction has replaced or deleted it, and not rolled that back.
    pub fn is_replaced_by_own(&self) -> bool {
        // SAFETY: it only compares ids.
        self.replacer().is_some_and(|it| unsafe { pg_sys::TransactionIdIsCurrentTransactionId(it) })
    }

    fn replacer(&self) -> Option<pg_sys::TransactionId> {
        let is_only_locked = self.xmax().1 & pg_sys::HEAP_XMAX_LOCK_ONLY != 0;
        if is_only_locked { None } else { self.last_writer() }
    }

    /// The values that were read must not be used after this.
    pub fn release(self) {
        // SAFETY: `read` pinned it.
        unsafe { pg_sys::ReleaseBuffer(self.buffer) };
    }
}

/// The transaction that wrote a version, frozen or not, unless its id would pass for a future one.
pub fn writer_of(header: &pg_sys::HeapTupleHeaderData) -> Option<pg_sys::TransactionId> {
    // SAFETY: any bits are an id, and freezing leaves that field as it was.
    unsafe {
        let raw = header.t_choice.t_heap.t_xmin;
        let next = (pg_sys::ReadNextFullTransactionId().value as u32).into();
        pg_sys::TransactionIdPrecedes(raw, next).then_some(raw)
    }
}
