//! Finds the next row of a large change just behind the last one, which spares a search of the index.
//!
//! Such a change lists its rows in the order in which they lie on its origin, and members store them in
//! much the same order. A snapshot sees only one row with a primary key, so a visible row with the very
//! bytes of that key is the one that the index would give.

use interlock_changes::net::PackedTid;
use pgrx::pg_sys::{self, HeapTupleData, Relation, Snapshot};

use crate::data::table::{Table, Tuple, place_of, tid_of};

/// How many slots behind the last row are looked at. All of them cost about as much as a search.
const SLOTS: u16 = 8;

/// After looking there in vain, ever more rows are sought by the index alone, up to this many.
const BACKOFF_ROWS_MAX: u32 = 64;

#[derive(Default)]
pub struct Nearby {
    last: Option<PackedTid>,
    /// Rows to seek by the index alone, and how many that will be after the next miss.
    skips: u32,
    backoff: u32,
    tuple: Tuple,
    identity: Vec<u8>,
}

impl Nearby {
    /// The row with this primary key. If it is not behind the last, `by_index` is asked.
    ///
    /// # Safety
    /// `relation` is open, `table` describes it, and `snapshot` is live.
    pub unsafe fn find(
        &mut self,
        relation: Relation,
        table: &Table,
        snapshot: Snapshot,
        identity: &[u8],
        by_index: impl FnOnce() -> Option<PackedTid>,
    ) -> Option<PackedTid> {
        let mut found = None;
        if self.skips > 0 {
            self.skips -= 1;
        } else if let Some(last) = self.last.map(tid_of) {
            let behind =
                |slots| pg_sys::ItemPointerData { ip_posid: last.ip_posid + slots, ..last };
            // SAFETY: as the caller promises. A fetch passes over a slot that is unused or past the
            // page's last, and keeps its pin only if it finds a visible row.
            found = (1..=SLOTS).map(behind).find(|&t_self| unsafe {
                let (mut row, mut buffer) = (HeapTupleData { t_self, ..Default::default() }, 0);
                pg_sys::heap_fetch(relation, snapshot, &mut row, &mut buffer, false) && {
                    self.tuple.deform(&mut row, (*relation).rd_att);
                    self.identity.clear();
                    table.write_identity(&self.tuple, &mut self.identity);
                    pg_sys::ReleaseBuffer(buffer);
                    self.identity == identity
                }
            });
            (self.skips, self.backoff) = match found {
                Some(_) => (0, 0),
                None => (self.backoff, BACKOFF_ROWS_MAX.min(2 * self.backoff + 1)),
            };
        }
        self.last = found.map(place_of).or_else(by_index);
        self.last
    }
}
