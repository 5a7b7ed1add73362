//! `SKIP LOCKED` among the equal rows of a table that has no key. `locks/README.md` has the argument.

use interlock_changes::keys;
use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock, LockMode};
use interlock_writeset::Key;
use pgrx::pg_sys::{self, ItemPointerData, QueryDesc, Relation};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::local;
use super::rows::{is_outdated, mode_of, some_rows};
use crate::data::keys::Strength;
use crate::data::table::{Table, Tuple, Version, place_of};
use crate::locks::{held, twins};
use crate::pg::lifetime::PerClient;
use crate::pg::{isolation, running};

/// Sets whose skipped rows are remembered.
const SKIPPED_SETS_MAX: usize = 256 << 10;

/// The rows that each query has skipped, by their set.
type Skipped = FxHashMap<(*mut QueryDesc, Key), Vec<ItemPointerData>>;

static SKIPPED: PerClient<Skipped> = PerClient::new(Skipped::with_hasher(FxBuildHasher));

/// Forgets the rows that an earlier query at this address has skipped. The address is only
/// compared.
pub fn before_start(query: *mut QueryDesc) {
    SKIPPED.with(|skipped| skipped.retain(|&(other, _), _| other != query && !other.is_null()));
}

/// Whether every commit that the snapshot lacks came during the client's statement. A named portal
/// may have been opened long ago.
fn is_snapshot_fresh() -> bool {
    // SAFETY: a running portal has a name.
    isolation::is_read_committed()
        && unsafe { pg_sys::ActivePortal.as_ref().is_none_or(|it| *it.name == 0) }
}

/// Forgets a transaction that has ended.
pub fn end() {
    SKIPPED.set(Skipped::default());
}

/// The search of a `SKIP LOCKED` for one row, which ends with that row, an equal one or none.
#[derive(Clone, Copy)]
pub struct TwinSearch {
    query: *mut QueryDesc,
    set: Key,
    /// The rows before this index are still to be tried, from the last to the first.
    end: usize,
    number: Option<usize>,
    mark: held::Mark,
    pub has_met_twins: bool,
}

impl TwinSearch {
    /// Asks for a number among as many as the query has met rows of this set. Returns `None` if the
    /// row is to be locked like any other.
    ///
    /// # Safety
    /// `relation` is an open, replicated table, and the running query has found the row at `tid`.
    pub unsafe fn begin(
        relation: Relation,
        tid: ItemPointerData,
        strength: Strength,
    ) -> Option<Self> {
        // SAFETY: as the caller promises.
        unsafe {
            let (table, mark) = (Table::of(relation), held::mark());
            let search = Self::ask(relation, tid, strength, mark, false)?;
            let share_table =
                |may_wait| held::acquire(table.key, &mut vec![some_rows(&table)], may_wait);
            if search.number.is_none()
                || strength == Strength::KeyShare
                || share_table(false) != held::Outcome::Refused
            {
                return Some(search);
            }
            // Whoever has all rows may yet ask for that number, and may change the rows that were met.
            held::release_since(mark);
            share_table(true);
            Self::ask(relation, tid, strength, mark, true)
        }
    }

    /// Like [`Self::begin`], without the lock on the table. If it gets no number, it gives back all since `mark`.
    ///
    /// # Safety
    /// As for [`Self::begin`].
    unsafe fn ask(
        relation: Relation,
        tid: ItemPointerData,
        strength: Strength,
        mark: held::Mark,
        has_waited: bool,
    ) -> Option<Self> {
        // SAFETY: as the caller promises. The query's snapshot keeps all the rows that it has met.
        let (set, is_gone) = unsafe { (set_of(relation, tid)?, |tid| is_outdated(relation, tid)) };
        if twins::is_numbered(set, place_of(tid)) || is_gone(tid) && !is_snapshot_fresh() {
            return None;
        }
        let query = running::query();
        // SAFETY: as the caller promises.
        let table = unsafe { Table::of(relation) };
        let mut rows = SKIPPED.with(|skipped| skipped.remove(&(query, set))).unwrap_or_default();
        // A join or a rescan meets a row again. Only rows that came before it may stand in for it.
        let met = rows.iter().position(|&row| place_of(row) == place_of(tid));
        rows.extend(met.is_none().then_some(tid));
        let end = met.map_or(rows.len(), |at| at + 1);
        let gone = rows.extract_if(..end, |row| is_gone(*row)).count();
        let end = end - gone;

        let has_met_twins = rows.len() > 1;
        let numbers = twins::begin_search(set, rows.len());
        SKIPPED.with(|skipped| {
            if skipped.len() >= SKIPPED_SETS_MAX {
                skipped.clear();
            }
            skipped.insert((query, set), rows);
        });
        // The lower numbers were held when earlier rows asked, which may have been for a row that is gone.
        let requests = if gone > 0 || has_waited { usize::MAX } else { 1 };
        let first_free = |mode| {
            let lock = |&number: &usize| Lock { key: keys::twin(set, number), mode };
            numbers.rchunks(LOCKS_PER_REQUEST_MAX).take(requests).find_map(|numbers| {
                let locks: Vec<_> = numbers.iter().map(lock).collect();
                held::acquire_first_free(table.key, &locks).map(|at| numbers[at])
            })
        };
        let mut number = first_free(mode_of(strength));
        if number.is_none() && strength == Strength::KeyShare && isolation::takes_write_locks() {
            number = first_free(LockMode::KEY_SHARE_AT_ONCE);
        }
        if number.is_none() {
            held::release_since(mark);
        }
        Some(Self { query, set, end, number, mark, has_met_twins })
    }

    /// Gives the number to the next row that may be free on this member, or else gives it back.
    pub fn next(&mut self) -> Option<ItemPointerData> {
        let number = self.number?;
        twins::release_since(self.mark.held);
        let row = SKIPPED.with(|skipped| {
            self.end = self.end.checked_sub(1)?;
            let tid = skipped.get(&(self.query, self.set))?[self.end];
            twins::assign(self.set, place_of(tid), number, self.mark.held);
            Some(tid)
        });
        if row.is_none() {
            held::release_since(self.mark);
        }
        row
    }

    /// Ends the search, once the row that [`Self::next`] gave last has been locked.
    pub fn end(self) {
        SKIPPED.with(|skipped| {
            let key = (self.query, self.set);
            if let Some(mut rows) = skipped.remove(&key).filter(|rows| rows.len() > 1) {
                rows.remove(self.end);
                skipped.insert(key, rows);
            }
        });
    }
}

/// The key of the set of a committed row, if it may have equals.
///
/// # Safety
/// `relation` is an open, replicated table, and a snapshot sees the version at `tid`.
unsafe fn set_of(relation: Relation, tid: ItemPointerData) -> Option<Key> {
    // SAFETY: as the caller promises.
    unsafe {
        let table = Table::of(relation);
        let mut row = Tuple::default();
        // Rows that name different objects can be in one set, and cannot stand in for each other.
        if table.row_index().is_some() || table.names_objects() {
            return None;
        }
        let version = Version::read(relation, place_of(tid), &mut row);
        let is_twin = table.may_have_twins(&row) && !version.is_own();
        version.release();
        is_twin.then(|| local::row_key(relation, tid))
    }
}
