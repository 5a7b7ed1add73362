//! Finds the rows that certified changes identify.

use std::collections::BTreeSet;
use std::ptr::null_mut;

use interlock_changes::net::PackedTid;
use pgrx::itemptr::item_pointer_get_block_number_no_check as place_block;
use pgrx::pg_sys::{self, Relation, ScanDirection, ScanKeyData, Snapshot};
use rustc_hash::FxHashMap;

use crate::data::keys::scan::scan_keys;
use crate::data::table::{OpenIndexes, Table, Tuple, place_of, tid_of};
use crate::data::values::fields;
use crate::pg::backend::{Local, Scratch};
use crate::pg::compat;

/// A page with room for fewer rows than this is pruned, so that an update can stay on it.
const ROOM_ROWS_MIN: usize = 4;

/// A change of up to so many rows without a key prefers those of their equals that no client holds.
const CHOSEN_ROWS_MAX: usize = 256;

/// Where the last row without a key was found. The next piece of a large change is likely to go on
/// from there, so a scan of a table starts there and wraps around.
static LAST_PAGE: Local<pg_sys::BlockNumber> = Local::new(0);

/// Scans of a table's indexes, reused for every row of a batch; or of the table, if it has none.
pub struct Finder {
    relation: Relation,
    /// At least one. Each of them comes upon every row that has the identity sought.
    scans: Vec<Scan>,
    slot: *mut pg_sys::TupleTableSlot,
    /// A scan allocates as it goes, and what it allocates must last as long as it does.
    memory: pg_sys::MemoryContext,
    /// The length of the last row that was found.
    row_bytes: usize,
    /// The index entries that the last search has followed.
    pub entries: usize,
}

/// The rows that [`Finder::find_all`] seeks under one identity.
#[derive(Default)]
struct Wanted {
    count: usize,
    found: Vec<PackedTid>,
    /// Those that it has passed over because clients hold them.
    held: Vec<PackedTid>,
}

enum Scan {
    Index { scan: pg_sys::IndexScanDesc, columns: Vec<usize>, keys: Vec<ScanKeyData> },
    Table(pg_sys::TableScanDesc),
}

impl Finder {
    /// # Safety
    /// The relation, its indexes, the snapshot and the current memory context last until `close`.
    pub unsafe fn open(
        relation: Relation,
        table: &Table,
        indexes: &mut OpenIndexes,
        snapshot: Snapshot,
    ) -> Self {
        // SAFETY: as the caller promises.
        unsafe {
            let by_index = |at| {
                let (index, _) = indexes.open(table, at);
                let columns: Vec<_> = table.indexes[at].key_columns().collect();
                let keys = scan_keys(index, columns.len());
                let scan = compat::begin_index_scan(relation, index, snapshot, keys.len());
                Scan::Index { scan, columns, keys }
            };
            let mut scans: Vec<_> = table.finders().map(by_index).collect();
            if scans.is_empty() {
                let scan =
                    pg_sys::table_beginscan_strat(relation, snapshot, 0, null_mut(), true, false);
                scans.push(Scan::Table(scan));
            }
            Self {
                relation,
                scans,
                slot: pg_sys::table_slot_create(relation, null_mut()),
                memory: pg_sys::CurrentMemoryContext,
                row_bytes: pg_sys::BLCKSZ as usize,
                entries: 0,
            }
        }
    }

    /// The row with this primary key.
    pub fn find(&mut self, table: &Table, identity: &[u8]) -> Option<PackedTid> {
        self.restart(table, identity);
        self.next(0)
    }

    /// For a table whose rows are identified by all their columns: finds as many rows for each
    /// identity as it is listed. The scans take turns until one of them ends, so a search costs
    /// about what the most selective index would, and no statistics are needed to know which that is.
    pub fn find_all<'a>(
        &mut self,
        table: &Table,
        identities: &[&'a [u8]],
    ) -> FxHashMap<&'a [u8], Vec<PackedTid>> {
        let mut wanted: FxHashMap<&[u8], Wanted> = FxHashMap::default();
        identities.iter().for_each(|identity| wanted.entry(identity).or_default().count += 1);
        let (mut missing, mut taken) = (identities.len(), BTreeSet::new());
        let (for_keys, for_row) = (Scratch::new(), Scratch::new());
        let (mut tuple, mut encoded) = (Tuple::default(), Vec::new());
        for identity in identities {
            let Wanted { count, found, .. } = &wanted[identity];
            if found.len() == *count {
                continue;
            }
            for_keys.run(|| {
                self.restart(table, identity);
                let mut turns = (0..self.scans.len()).cycle();
                while missing > 0
                    && let Some(place) = turns.next().and_then(|turn| self.next(turn))
                {
                    encoded.clear();
                    // SAFETY: the slot holds a row of the table until the scan moves on.
                    for_row.run(|| unsafe {
                        tuple.deform(
                            pg_sys::ExecFetchSlotHeapTuple(self.slot, false, null_mut()),
                            (*self.slot).tts_tupleDescriptor,
                        );
                        table.write_identity(&tuple, &mut encoded);
                    });
                    if let Some(Wanted { count, found, held }) = wanted.get_mut(encoded.as_slice())
                        && found.len() < *count
                        && taken.insert(place)
                    {
                        if identities.len() <= CHOSEN_ROWS_MAX && !self.try_to_lock() {
                            held.push(place);
                            continue;
                        }
                        found.push(place);
                        LAST_PAGE.set(pgrx::itemptr::item_pointer_get_both(tid_of(place)).0);
                        missing -= 1;
                    }
                }
            });
            let Wanted { count, found, held } = wanted.get_mut(identity).expect("it was listed");
            missing -= held.len().min(*count - found.len());
            found.extend(held.drain(..).take(*count - found.len()));
            // The row is missing, and looking for the others would not help.
            if found.len() < *count {
                break;
            }
        }
        for_keys.free();
        for_row.free();
        wanted.into_iter().map(|(identity, rows)| (identity, rows.found)).collect()
    }

    /// Locks the row that was found last, unless a client has it.
    fn try_to_lock(&mut self) -> bool {
        let mode = pg_sys::LockTupleMode::LockTupleNoKeyExclusive;
        let wait = pg_sys::LockWaitPolicy::LockWaitSkip;
        // SAFETY: the snapshot sees the row in the slot.
        unsafe { lock_version(self.relation, (*self.slot).tts_tid, mode, wait) }
    }

    /// Asks for the page of the first row that the index has under this identity.
    pub fn prefetch(&mut self, table: &Table, identity: &[u8]) {
        self.restart(table, identity);
        let Scan::Index { scan, .. } = self.scans[0] else { return };
        // SAFETY: the scan is open.
        unsafe {
            let before = pg_sys::MemoryContextSwitchTo(self.memory);
            if let Some(&tid) =
                pg_sys::index_getnext_tid(scan, ScanDirection::ForwardScanDirection).as_ref()
            {
                super::prefetch::page(
                    (*scan).heapRelation,
                    pgrx::itemptr::item_pointer_get_both(tid).0,
                );
            }
            pg_sys::MemoryContextSwitchTo(before);
        }
    }

    /// Whether the page of the row that was just found has room for another version of it.
    pub fn has_room_on_page(&self) -> bool {
        // SAFETY: the slot pins the page of its row. The free space is read unlocked, as a hint.
        unsafe {
            let buffer = (*self.slot.cast::<pg_sys::BufferHeapTupleTableSlot>()).buffer;
            buffer != pg_sys::InvalidBuffer as pg_sys::Buffer
                && pg_sys::PageGetHeapFreeSpace(pg_sys::BufferGetPage(buffer)) >= self.row_bytes
        }
    }

    /// Starts over with the rows that may have this identity. Allocates in the current context.
    fn restart(&mut self, table: &Table, identity: &[u8]) {
        self.entries = 0;
        self.scans.iter_mut().for_each(|scan| match scan {
            Scan::Index { scan, columns, keys } => {
                fill_keys(table, columns, identity, keys);
                // SAFETY: the scan was begun with this many keys.
                unsafe {
                    let before = pg_sys::MemoryContextSwitchTo(self.memory);
                    pg_sys::index_rescan(*scan, keys.as_mut_ptr(), keys.len() as _, null_mut(), 0);
                    pg_sys::MemoryContextSwitchTo(before);
                }
            }
            // SAFETY: the scan is open.
            Scan::Table(scan) => unsafe {
                let before = pg_sys::MemoryContextSwitchTo(self.memory);
                pg_sys::heap_rescan(*scan, null_mut(), false, false, false, false);
                if LAST_PAGE.get() < (*scan.cast::<pg_sys::HeapScanDescData>()).rs_nblocks {
                    pg_sys::heap_setscanlimits(*scan, LAST_PAGE.get(), pg_sys::InvalidBlockNumber);
                }
                pg_sys::MemoryContextSwitchTo(before);
            },
        });
    }

    fn next(&mut self, turn: usize) -> Option<PackedTid> {
        let forward = ScanDirection::ForwardScanDirection;
        // SAFETY: the scan is open, and the slot is of its table.
        unsafe {
            let before = pg_sys::MemoryContextSwitchTo(self.memory);
            let found = match self.scans[turn] {
                Scan::Index { scan, .. } => self.next_by_index(scan),
                Scan::Table(scan) => pg_sys::heap_getnextslot(scan, forward, self.slot),
            };
            pg_sys::MemoryContextSwitchTo(before);
            found.then(|| place_of((*self.slot).tts_tid))
        }
    }

    /// Like `index_getnext_slot`, but leaves a page alone while it has room for a few more rows.
    ///
    /// PostgreSQL prunes a page on every visit once it is filled to its fill factor, so each update
    /// would pay for a pass over the whole page to free the one version that the last left behind.
    unsafe fn next_by_index(&mut self, scan: pg_sys::IndexScanDesc) -> bool {
        // SAFETY: the scan is of a heap, and owns the pin in `xs_cbuf`. A fetch prunes only a page
        // that it had to pin itself. The free space is read unlocked, as a hint.
        unsafe {
            loop {
                let place = pg_sys::index_getnext_tid(scan, ScanDirection::ForwardScanDirection);
                if place.is_null() {
                    return false;
                }
                self.entries += 1;
                let (table, block) = ((*scan).heapRelation, place_block(*place));
                let pinned =
                    &mut (*(*scan).xs_heapfetch.cast::<pg_sys::IndexFetchHeapData>()).xs_cbuf;
                *pinned = pg_sys::ReleaseAndReadBuffer(*pinned, table, block);
                let room = pg_sys::PageGetHeapFreeSpace(pg_sys::BufferGetPage(*pinned));
                if room < self.row_bytes * ROOM_ROWS_MIN {
                    pg_sys::heap_page_prune_opt(table, *pinned);
                }
                // A snapshot sees at most one version in a chain.
                if pg_sys::index_fetch_heap(scan, self.slot) {
                    let row = (*self.slot.cast::<pg_sys::HeapTupleTableSlot>()).tuple;
                    self.row_bytes = (*row).t_len as usize;
                    return true;
                }
            }
        }
    }

    pub fn close(self) {
        // SAFETY: both were made by `open`.
        unsafe {
            pg_sys::ExecDropSingleTupleTableSlot(self.slot);
            self.scans.into_iter().for_each(|scan| match scan {
                Scan::Index { scan, .. } => pg_sys::index_endscan(scan),
                Scan::Table(scan) => pg_sys::heap_endscan(scan),
            });
        }
    }
}

/// Locks a version in the heap alone, and returns whether it could.
///
/// # Safety
/// `relation` is open, and a snapshot sees the version at `tid`.
pub unsafe fn lock_version(
    relation: Relation,
    tid: pg_sys::ItemPointerData,
    mode: pg_sys::LockTupleMode::Type,
    wait: pg_sys::LockWaitPolicy::Type,
) -> bool {
    let row = &mut pg_sys::HeapTupleData { t_self: tid, ..Default::default() };
    let (mut buffer, failure) = (0, &mut pg_sys::TM_FailureData::default());
    // SAFETY: as the caller promises. The call pins the row's page, whatever it returns.
    unsafe {
        let command = pg_sys::GetCurrentCommandId(true);
        let result = pg_sys::heap_lock_tuple(
            relation,
            row,
            command,
            mode,
            wait,
            false,
            &mut buffer,
            failure,
        );
        pg_sys::ReleaseBuffer(buffer);
        result == pg_sys::TM_Result::TM_Ok
    }
}

fn fill_keys(table: &Table, columns: &[usize], identity: &[u8], keys: &mut [ScanKeyData]) {
    keys.iter_mut().for_each(|key| key.sk_flags = (pg_sys::SK_ISNULL | pg_sys::SK_SEARCHNULL) as _);
    for (column, bytes) in fields(identity) {
        for (key, _) in keys.iter_mut().zip(columns).filter(|(_, it)| **it == column) {
            if let Some(value) = table.read_value(column, bytes) {
                (key.sk_flags, key.sk_argument) = (0, value);
            }
        }
    }
}
