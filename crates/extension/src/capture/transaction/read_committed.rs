//! The positions from which a READ COMMITTED transaction's claims are checked.
//!
//! It has no one snapshot. So each operation on a row makes its claims at once, from a position that
//! was visible before the heap looked. `../locks/README.md` explains why that is enough.

use indexmap::{IndexMap, IndexSet};
use interlock_writeset::{Claim, Key, Mode, Position};
use pgrx::pg_sys;
use rustc_hash::FxBuildHasher;

use super::start;
use crate::data::position;
use crate::data::table::{Index, Table};
use crate::pg::isolation;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::threshold;

/// Claims with positions of their own, of a transaction and of one of its tables. The further
/// claims on a table share one position, but for as many again on rows that have changed since.
const CLAIMS_MAX: usize = 16 << 10;
const TABLE_CLAIMS_MAX: usize = 8 << 10;

#[derive(Default)]
struct Positions {
    tables: IndexMap<Key, Use, FxBuildHasher>,
    /// Those that are among the write set's late claims, in the same order.
    claimed: IndexSet<Claim, FxBuildHasher>,
    /// Those on rows that had changed since their table became full. An earlier insert may have
    /// the same key and no claim yet, so these stand in for no claim on a new value.
    recent: IndexSet<Claim, FxBuildHasher>,
    /// The rows that are claimed from the transaction's start, since it has written them.
    written: IndexSet<Key, FxBuildHasher>,
    /// The lengths of the three at each savepoint.
    savepoints: Vec<[usize; 3]>,
    /// Keeps the versions that are locked `FOR KEY SHARE` until their keys have been read, and the parents of
    /// subtransactions for the start.
    snapshot: Option<pg_sys::Snapshot>,
}

/// What the transaction has done in one table. A rollback to a savepoint leaves it, since an
/// earlier position is always safe.
struct Use {
    /// That of the first statement that wrote or locked a row in it.
    first: Position,
    claims: usize,
    /// From here on, its operations have made no claims of their own.
    full_at: Option<Position>,
    /// Whatever was written after that position has this transaction id, or a later one.
    full_xmin: pg_sys::TransactionId,
}

static POSITIONS: PerTransaction<Option<Positions>> = PerTransaction::new(None);

fn with<R>(use_it: impl FnOnce(&mut Positions) -> R) -> R {
    POSITIONS.with(|positions| use_it(positions.get_or_insert_default()))
}

/// A statement is about to run, perhaps without a snapshot.
///
/// The `ROLLBACK` of a failed transaction finds the failed statement's snapshot still active. The abort
/// is over by then, so a position that was noted or a lock that was taken would pass to the next.
pub fn before_statement() {
    // SAFETY: they only look at the transaction's state and at the stack of snapshots.
    let has_snapshot = || unsafe { pg_sys::IsTransactionState() && pg_sys::ActiveSnapshotSet() };
    if isolation::is_read_committed() && has_snapshot() {
        position::of_first_statement();
        if isolation::first_writer_wins() {
            start::position();
        }
    }
}

/// Whether an operation in this table is to work out its own claims.
pub fn takes_claims(table: &Table) -> bool {
    isolation::is_read_committed()
        && with(|it| it.tables.get(&table.key).is_none_or(|used| used.full_at.is_none()))
}

/// A row is about to be written or locked, and every commit up to `visible` is in the heap.
pub fn before_operation(table: &Table, visible: Position, may_lock_old_version: bool) {
    if !isolation::is_read_committed() {
        return;
    }
    position::of_first_statement();
    if with(|it| !it.tables.contains_key(&table.key)) {
        let used = Use {
            first: position::of_statement(),
            claims: 0,
            full_at: None,
            full_xmin: pg_sys::InvalidTransactionId,
        };
        with(|it| it.tables.insert(table.key, used));
    }
    with(|it| {
        let used = &mut it.tables[&table.key];
        let is_full =
            used.claims >= threshold(TABLE_CLAIMS_MAX) || it.claimed.len() >= threshold(CLAIMS_MAX);
        if is_full && used.full_at.is_none() {
            // SAFETY: a plain global: the oldest transaction that ran at the latest snapshot.
            (used.full_at, used.full_xmin) = (Some(visible), unsafe { pg_sys::RecentXmin });
        }
    });
    if may_lock_old_version {
        // SAFETY: a query is running, and so has a snapshot.
        unsafe { keep_horizon(pg_sys::GetActiveSnapshot()) };
    }
}

/// Until the transaction ends, keeps all that any of its present snapshots needs.
///
/// # Safety
/// `snapshot` is a live MVCC snapshot.
pub unsafe fn keep_horizon(snapshot: pg_sys::Snapshot) {
    if with(|it| it.snapshot.is_none()) {
        // A cursor that has yet to lock its rows may have an older snapshot than this query.
        // SAFETY: as the caller promises, and `release_snapshot` or an abort lets go of the result.
        let kept = unsafe { crate::pg::compat::hold_horizon(snapshot) };
        with(|it| it.snapshot = Some(kept));
    }
}

/// Adds the claims of an operation that has been done, unless it has them from earlier.
pub fn claim(table: &Table, since: Position, claims: &[Claim]) {
    if takes_claims(table) {
        with(|it| {
            for &claim in claims {
                if !it.has(claim) {
                    it.claimed.insert(claim);
                    it.tables[&table.key].claims += 1;
                    super::claim_on_from(table, since, claim);
                }
            }
        });
    }
}

/// Claims rows that an operation has written from the transaction's start, even if it had them locked.
pub fn claim_written(table: &Table, rows: &[Key]) {
    if takes_claims(table) {
        let start = start::position();
        with(|it| {
            for &row in rows.iter().filter(|&&row| it.written.insert(row)) {
                it.claimed.insert(Claim::exclusive(row));
                it.tables[&table.key].claims += 1;
                super::claim_on_from(table, start, Claim::exclusive(row));
            }
        });
    }
}

/// Whether a row in a full table needs claims of its own all the same, because `writer` may have
/// committed it after the table's shared position. A long job often ends by updating busy rows.
pub fn is_recent(table: &Table, writer: impl FnOnce() -> pg_sys::TransactionId) -> bool {
    let since = POSITIONS.with(|positions| {
        let it = positions.as_ref().filter(|it| it.recent.len() < threshold(CLAIMS_MAX))?;
        it.tables.get(&table.key).filter(|used| used.full_at.is_some()).map(|used| used.full_xmin)
    });
    // SAFETY: they only compare ids.
    since.map(|since| (since, writer())).is_some_and(|(since, writer)| unsafe {
        !pg_sys::TransactionIdPrecedes(writer, since)
            && !pg_sys::TransactionIdIsCurrentTransactionId(writer)
    })
}

pub fn has_room_for_recent() -> bool {
    with(|it| it.recent.len() < threshold(CLAIMS_MAX))
}

/// Like [`claim`], for a row that [`is_recent`], or that a deferred trigger has locked at any level.
/// Also for a value whose check was put off.
pub fn claim_recent(table: &Table, since: Position, claims: &[Claim]) {
    with(|it| {
        for &claim in claims {
            if !it.has(claim) && it.recent.insert(claim) {
                super::claim_on_from(table, since, claim);
            }
        }
    });
}

/// Drops the claims after the first `kept` that [`claim_recent`] has made. They are those of a
/// lock on a row, or of a value whose check was put off.
pub fn drop_recent(claims: &mut Vec<Claim>, kept: usize) {
    POSITIONS.with(|positions| {
        if let Some(it) = positions.as_ref().filter(|it| !it.recent.is_empty()) {
            claims.extract_if(kept.., |claim| it.recent.contains(claim)).for_each(drop);
        }
    });
}

impl Positions {
    fn has(&self, claim: Claim) -> bool {
        self.claimed.contains(&claim) || self.claimed.contains(&Claim::exclusive(claim.key()))
    }

    /// Whether the update of a recent row has made this claim, and no new value can need it. A new range shares
    /// the cells above its own.
    fn is_kept_value(&self, table: &Table, claim: Claim) -> bool {
        claim.mode() == Mode::Shared
            && self.recent.contains(&claim)
            && !table.indexes.iter().any(Index::excludes)
    }
}

/// Drops those of a cut's claims on rows that operations have made already. Returns the position
/// from which to check the rest, unless that is the transaction's.
pub fn complete(table: &Table, claims: &mut Vec<Claim>) -> Option<Position> {
    POSITIONS.with(|positions| {
        let positions = positions.as_ref()?;
        let used = positions.tables.get(&table.key)?;
        claims.retain(|&claim| !positions.has(claim) && !positions.is_kept_value(table, claim));
        Some(used.full_at.unwrap_or(used.first))
    })
}

/// The position from which the cut will check a claim that no operation has made, its table being full.
/// One that `is_on_row` is made by a lock on that row, and not by a new value.
pub fn shared_position(table: &Table, claim: Claim, is_on_row: bool) -> Option<Position> {
    POSITIONS.with(|positions| {
        let it = positions.as_ref()?;
        let is_excused =
            || is_on_row && it.recent.contains(&claim) || it.is_kept_value(table, claim);
        it.tables.get(&table.key)?.full_at.filter(|_| !it.has(claim) && !is_excused())
    })
}

/// The position of the first statement that wrote or locked a row in this table.
pub fn first_used_at(table: &Table) -> Option<Position> {
    POSITIONS.with(|it| Some(it.as_ref()?.tables.get(&table.key)?.first))
}

/// Has the next rider of a convoy make all its own claims, by which the gateway learns what most of them write.
/// The earlier claims stay in the write set, with their positions.
pub fn begin_rider() {
    with(|it| {
        it.claimed.clear();
        it.written.clear();
    });
}

pub fn savepoint() {
    with(|it| it.savepoints.push([it.claimed.len(), it.recent.len(), it.written.len()]));
}

/// Ends the innermost savepoint, and forgets the claims since then unless they are `kept`.
pub fn end_savepoint(are_kept: bool) {
    POSITIONS.with(|positions| {
        if let Some(it) = positions
            && let Some([claimed, recent, written]) = it.savepoints.pop().filter(|_| !are_kept)
        {
            it.claimed.truncate(claimed);
            it.recent.truncate(recent);
            it.written.truncate(written);
        }
    });
}

/// The transaction commits here, having rolled its row locks back.
pub fn release_snapshot() {
    if let Some(kept) = POSITIONS.with(|it| it.as_mut()?.snapshot.take()) {
        // SAFETY: it was registered with this owner.
        unsafe { pg_sys::UnregisterSnapshotFromOwner(kept, pg_sys::TopTransactionResourceOwner) };
    }
}
