//! Finds the rows that certified changes identify.

use std::collections::BTreeSet;
use std::ptr::null_mut;

use interlock_changes::net::Tid;
use pgrx::itemptr::item_pointer_get_block_number_no_check as block_of;
use pgrx::pg_sys::{self, Relation, ScanDirection, ScanKeyData, Snapshot};
use rustc_hash::FxHashMap;

use crate::data::table::{OpenIndexes, Table, Tuple, row_at, scan_keys};
use crate::data::values::fields;
use crate::pg::backend::{Local, Scratch, item_pointer_of, tid_of};
use crate::pg::compat;

/// A page with room for fewer rows than this is pruned, so that an update can stay on it.
const ROOM_ROWS_MIN: usize = 4;

/// A change of up to so many rows without a key prefers those of their equals that no client holds.
const CHOSEN_ROWS_MAX: usize = 256;

/// How many slots behind the last row are looked at for the next. Each costs a tenth of a search.
const NEARBY_SLOTS: u32 = 8;

/// After looking there in vain, ever more rows are sought by the index alone, up to this many.
const NEARBY_BACKOFF_MAX: u32 = 64;

/// Where the last row without a key was found. The next piece of a large change is likely to go on
/// from there, so a scan of a table starts there and wraps around.
static LAST_PAGE: Local<pg_sys::BlockNumber> = Local::new(0);

/// Scans of a table's indexes, reused for every row of a batch; or of the table, if it has none.
pub struct Finder {
    relation: Relation,
    /// At least one. Each of them comes upon every row that has the identity sought.
    scans: Vec<RowScan>,
    slot: *mut pg_sys::TupleTableSlot,
    /// A scan allocates as it goes, and what it allocates must last as long as it does.
    memory: pg_sys::MemoryContext,
    /// The length of the last row that was found.
    row_bytes: usize,
    /// The index entries that the last search has followed.
    pub entries: usize,
    /// Whether the last row was seen to have no writer or locker, running or not.
    pub is_unheld: bool,
    nearby: Nearby,
}

/// What [`Finder::find_nearby`] keeps from one row to the next.
#[derive(Default)]
struct Nearby {
    /// The last row that was found.
    last: Option<Tid>,
    /// Rows to seek by the index alone, and how many that will be after the next miss.
    skips: u32,
    backoff: u32,
    tuple: Tuple,
    identity: Vec<u8>,
}

/// The rows that [`Finder::find_all`] seeks under one identity.
#[derive(Default)]
struct WantedRows {
    count: usize,
    found: Vec<Tid>,
    /// Those that it has passed over because clients hold them.
    held: Vec<Tid>,
}

enum RowScan {
    Index { scan: pg_sys::IndexScanDesc, columns: Vec<usize>, keys: Vec<ScanKeyData> },
    Table(pg_sys::TableScanDesc),
}

impl Finder {
    /// Begins a scan of each index that can find rows, or else of the table.
    ///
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
                RowScan::Index { scan, columns, keys }
            };
            let mut scans: Vec<_> = table.finders().map(by_index).collect();
            if scans.is_empty() {
                let scan =
                    pg_sys::table_beginscan_strat(relation, snapshot, 0, null_mut(), true, false);
                scans.push(RowScan::Table(scan));
            }
            Self {
                relation,
                scans,
                slot: pg_sys::table_slot_create(relation, null_mut()),
                memory: pg_sys::CurrentMemoryContext,
                row_bytes: pg_sys::BLCKSZ as usize,
                entries: 0,
                is_unheld: false,
                nearby: Nearby::default(),
            }
        }
    }

    /// The row with this primary key.
    pub fn find(&mut self, table: &Table, identity: &[u8]) -> Option<Tid> {
        self.restart(table, identity);
        self.next(0)
    }

    /// Like [`Self::find`], but first looks just behind the last row. A large change lists its rows in the
    /// order in which they lie on its origin, and members store them in much the same order. The snapshot
    /// sees only one row with this key, so it is the one that the index would give.
    pub fn find_nearby(&mut self, table: &Table, identity: &[u8]) -> Option<Tid> {
        let mut found = None;
        if self.nearby.skips > 0 {
            self.nearby.skips -= 1;
        } else if let Some(last) = self.nearby.last.take() {
            found = self.look_behind(last, table, identity);
            let Nearby { skips, backoff, .. } = &mut self.nearby;
            if found.is_some() {
                *backoff = 0;
            } else {
                *skips = *backoff;
                *backoff = NEARBY_BACKOFF_MAX.min(2 * *backoff + 1);
            }
        }
        self.entries = 0;
        if found.is_none() {
            self.is_unheld = false;
        }
        self.nearby.last = found.or_else(|| self.find(table, identity));
        self.nearby.last
    }

    /// Looks for a visible row with this identity in the few slots that follow `last` on its page.
    fn look_behind(&mut self, last: Tid, table: &Table, identity: &[u8]) -> Option<Tid> {
        let RowScan::Index { scan, .. } = self.scans[0] else { return None };
        let Nearby { tuple, identity: seen, .. } = &mut self.nearby;
        // SAFETY: the scan is open and of a heap. It owns the pin in `xs_cbuf`, which keeps a visible row
        // where it is. Its values are read unlocked, since that may fetch them from TOAST.
        unsafe {
            let (relation, snapshot) = ((*scan).heapRelation, (*scan).xs_snapshot);
            let page = &mut (*(*scan).xs_heapfetch.cast::<pg_sys::IndexFetchHeapData>()).xs_cbuf;
            *page = pg_sys::ReleaseAndReadBuffer(*page, relation, block_of(item_pointer_of(last)));
            (1..=NEARBY_SLOTS).map(|slots| last.plus(slots)).find(|&place| {
                pg_sys::LockBuffer(*page, pg_sys::BUFFER_LOCK_SHARE as _);
                let mut row = row_at(*page, (*relation).rd_id, item_pointer_of(place));
                row.take_if(|row| !pg_sys::HeapTupleSatisfiesVisibility(row, snapshot, *page));
                let flags = row.map_or(0, |row| u32::from((*row.t_data).t_infomask));
                self.is_unheld = flags & pg_sys::HEAP_XMAX_INVALID != 0;
                pg_sys::LockBuffer(*page, pg_sys::BUFFER_LOCK_UNLOCK as _);
                row.is_some_and(|mut row| {
                    tuple.deform(&mut row, (*relation).rd_att);
                    seen.clear();
                    table.write_identity(tuple, seen);
                    seen == identity
                })
            })
        }
    }

    /// For a table whose rows are identified by all their columns: finds as many rows for each
    /// identity as it is listed. The scans take turns until one of them ends, so a search costs
    /// about what the most selective index would, and no statistics are needed to know which that is.
    pub fn find_all<'a>(
        &mut self,
        table: &Table,
        identities: &[&'a [u8]],
    ) -> FxHashMap<&'a [u8], Vec<Tid>> {
        let mut wanted: FxHashMap<&[u8], WantedRows> = FxHashMap::default();
        identities.iter().for_each(|identity| wanted.entry(identity).or_default().count += 1);
        let mut missing = identities.len();
        let mut taken = BTreeSet::new();
        let (for_keys, for_row) = (Scratch::new(), Scratch::new());
        let mut tuple = Tuple::default();
        let mut encoded = Vec::new();
        for identity in identities {
            let WantedRows { count, found, .. } = &wanted[identity];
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
                    if let Some(WantedRows { count, found, held }) =
                        wanted.get_mut(encoded.as_slice())
                        && found.len() < *count
                        && taken.insert(place)
                    {
                        if identities.len() <= CHOSEN_ROWS_MAX && !self.try_to_lock() {
                            held.push(place);
                            continue;
                        }
                        found.push(place);
                        LAST_PAGE
                            .set(pgrx::itemptr::item_pointer_get_both(item_pointer_of(place)).0);
                        missing -= 1;
                    }
                }
            });
            let WantedRows { count, found, held } =
                wanted.get_mut(identity).expect("it was listed");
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
        let (mut buffer, mut failure) = (0, pg_sys::TM_FailureData::default());
        // SAFETY: the snapshot sees the row in the slot. The call pins its page, whatever it returns.
        unsafe {
            let mut row =
                pg_sys::HeapTupleData { t_self: (*self.slot).tts_tid, ..Default::default() };
            let result = pg_sys::heap_lock_tuple(
                self.relation,
                &mut row,
                pg_sys::GetCurrentCommandId(true),
                pg_sys::LockTupleMode::LockTupleNoKeyExclusive,
                pg_sys::LockWaitPolicy::LockWaitSkip,
                false,
                &mut buffer,
                &mut failure,
            );
            pg_sys::ReleaseBuffer(buffer);
            result == pg_sys::TM_Result::TM_Ok
        }
    }

    /// Asks for the page of the first row that the index has under this identity.
    pub fn prefetch(&mut self, table: &Table, identity: &[u8]) {
        self.restart(table, identity);
        let RowScan::Index { scan, .. } = self.scans[0] else { return };
        // SAFETY: the scan is open.
        unsafe {
            let before = pg_sys::MemoryContextSwitchTo(self.memory);
            if let Some(&tid) =
                pg_sys::index_getnext_tid(scan, ScanDirection::ForwardScanDirection).as_ref()
            {
                super::prefetch::page((*scan).heapRelation, block_of(tid));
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
            RowScan::Index { scan, columns, keys } => {
                fill_keys(table, columns, identity, keys);
                // SAFETY: the scan was begun with this many keys.
                unsafe {
                    let before = pg_sys::MemoryContextSwitchTo(self.memory);
                    pg_sys::index_rescan(*scan, keys.as_mut_ptr(), keys.len() as _, null_mut(), 0);
                    pg_sys::MemoryContextSwitchTo(before);
                }
            }
            // SAFETY: the scan is open.
            RowScan::Table(scan) => unsafe {
                let before = pg_sys::MemoryContextSwitchTo(self.memory);
                pg_sys::heap_rescan(*scan, null_mut(), false, false, false, false);
                if LAST_PAGE.get() < (*scan.cast::<pg_sys::HeapScanDescData>()).rs_nblocks {
                    pg_sys::heap_setscanlimits(*scan, LAST_PAGE.get(), pg_sys::InvalidBlockNumber);
                }
                pg_sys::MemoryContextSwitchTo(before);
            },
        });
    }

    /// The next row of the scan with this number.
    fn next(&mut self, turn: usize) -> Option<Tid> {
        let forward = ScanDirection::ForwardScanDirection;
        // SAFETY: the scan is open, and the slot is of its table.
        unsafe {
            let before = pg_sys::MemoryContextSwitchTo(self.memory);
            let found = match self.scans[turn] {
                RowScan::Index { scan, .. } => self.next_by_index(scan),
                RowScan::Table(scan) => pg_sys::heap_getnextslot(scan, forward, self.slot),
            };
            pg_sys::MemoryContextSwitchTo(before);
            found.then(|| tid_of((*self.slot).tts_tid))
        }
    }

    /// Like `index_getnext_slot`, but leaves a page alone while it has room for a few more rows.
    ///
    /// PostgreSQL prunes a page on every visit once it is filled to its fill factor, so each update
    /// would pay for a pass over the whole page to free the one version that the last left behind.
    ///
    /// # Safety
    /// `scan` is one of this finder's, and has its keys.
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
                let (table, block) = ((*scan).heapRelation, block_of(*place));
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

    /// Ends the scans.
    pub fn close(self) {
        // SAFETY: both were made by `open`.
        unsafe {
            pg_sys::ExecDropSingleTupleTableSlot(self.slot);
            self.scans.into_iter().for_each(|scan| match scan {
                RowScan::Index { scan, .. } => pg_sys::index_endscan(scan),
                RowScan::Table(scan) => pg_sys::heap_endscan(scan),
            });
        }
    }
}

fn fill_keys(table: &Table, columns: &[usize], identity: &[u8], keys: &mut [ScanKeyData]) {
    keys.iter_mut().for_each(|key| key.sk_flags = (pg_sys::SK_ISNULL | pg_sys::SK_SEARCHNULL) as _);
    for (column, bytes) in fields(identity) {
        for (key, _) in keys.iter_mut().zip(columns).filter(|(_, it)| **it == column) {
            if let Some(value) = table.read_value(column, bytes) {
                key.sk_flags = 0;
                key.sk_argument = value;
            }
        }
    }
}
