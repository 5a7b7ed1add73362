//! Waits for a unique value only where PostgreSQL's own check would.
//!
//! A deferrable value that a row has, or another has locked, is written without its lock. As after any sight of a rival,
//! PostgreSQL checks it again when the constraint is due, and only then is it waited for and claimed.

use std::rc::Rc;

use interlock_changes::keys;
use interlock_link::{Lock, LockMode};
use interlock_writeset::{Claim, Key, Position};
use pgrx::pg_sys::{self, Datum, IndexUniqueCheck, Relation};
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::held::{self, Outcome};
use crate::capture::transaction::read_committed;
use crate::data::position;
use crate::data::table::{Entry, Table, place_of};
use crate::pg::backend::message_start;
use crate::pg::backend::{Local, now};
use crate::pg::lifetime::PerClient;
use crate::pg::settings::threshold;

/// Past so many values that are put off, further ones are waited for at once.
const PUT_OFF_MAX: usize = 8 << 10;

/// A rollback to a savepoint leaves them, since it can make a check due again.
static PUT_OFF: PerClient<FxHashSet<Key>> = PerClient::new(FxHashSet::with_hasher(FxBuildHasher));

/// The deferrable values that a transaction without locks has found taken, and whose checks are not yet due.
static UNCHECKED: PerClient<FxHashSet<Key>> = PerClient::new(FxHashSet::with_hasher(FxBuildHasher));

/// When the client's message began in which such a value was last checked.
static BARRIER_PASSED_IN: PerClient<pg_sys::TimestampTz> = PerClient::new(0);

static HAS_INHERITED: PerClient<bool> = PerClient::new(false);

fn lock_on(key: Key) -> Lock {
    Lock { key, mode: LockMode::UNIQUE_VALUE }
}

/// Whether a new value of this index may be put off. Not if rows are locked and claimed by it,
/// as they are by a primary key or, without one, by all their unique columns.
pub fn is_deferrable(table: &Table, at: usize) -> bool {
    let index = &table.indexes[at];
    !index.is_immediate && index.has_exact_keys() && table.row_index().is_some_and(|it| it != at)
}

/// Takes those of `locks` that are free, and puts the others off. No row had their values when the
/// position `looked_at` was visible.
pub fn acquire_or_put_off(table: &Table, mut locks: Vec<Lock>, looked_at: Position) -> Outcome {
    let mark = held::mark();
    let outcome = held::acquire(table.key, &mut locks, false);
    // A row may have such a value by now.
    if outcome != Outcome::Unasked && held::last_conflict() > looked_at {
        held::release_since(mark);
    }
    locks.into_iter().for_each(put_off);
    outcome
}

/// Whether further values may be put off.
pub fn has_room() -> bool {
    PUT_OFF.with(|keys| keys.len() < threshold(PUT_OFF_MAX))
}

/// Leaves a value to its check, unless the transaction has its lock.
pub fn put_off(lock: Lock) {
    if !held::covers(lock) {
        PUT_OFF.with(|keys| keys.insert(lock.key));
    }
}

/// Whether the transaction has ever put this value off. It is then claimed by its check, and not by a write.
pub fn was_put_off(key: Key) -> bool {
    PUT_OFF.with(|keys| !keys.is_empty() && keys.contains(&key))
}

/// Whether [`before_check`] has anything to do.
pub fn has_put_off() -> bool {
    PUT_OFF.with(|keys| !keys.is_empty())
}

/// A B-tree is about to check an entry. Returns whether that must be done again later.
///
/// # Safety
/// These are arguments of `aminsert`.
pub unsafe fn before_check(
    (relation, index): (Relation, Relation),
    (values, nulls): (*const Datum, *const bool),
    check: IndexUniqueCheck::Type,
) -> bool {
    // SAFETY: as the caller promises.
    let value = unsafe { deferrable_key((relation, index), (values, nulls)) };
    let Some((table, key)) = value.filter(|it| was_put_off(it.1)) else { return false };
    if check == IndexUniqueCheck::UNIQUE_CHECK_EXISTING {
        let outcome = held::acquire(table.key, &mut vec![lock_on(key)], true);
        // The check must not find a row whose delete has been acknowledged, and no `COMMIT` passes a barrier.
        if outcome == Outcome::Granted || BARRIER_PASSED_IN.get() != message_start() {
            super::patience::synchronize();
            BARRIER_PASSED_IN.set(message_start());
        }
        read_committed::claim_recent(&table, position::visible(), &[Claim::exclusive(key)]);
    }
    // Even if it has the lock by now: this version may replace the one whose check was to claim it.
    check == IndexUniqueCheck::UNIQUE_CHECK_PARTIAL
}

/// A B-tree has checked an entry of a transaction that takes no locks.
///
/// # Safety
/// As for [`before_check`].
pub unsafe fn after_unlocked_check(
    relations: (Relation, Relation),
    entry: (*const Datum, *const bool),
    check: IndexUniqueCheck::Type,
    is_unique: bool,
) {
    let is_due = check == IndexUniqueCheck::UNIQUE_CHECK_EXISTING;
    if (is_due || check == IndexUniqueCheck::UNIQUE_CHECK_PARTIAL && !is_unique)
        // SAFETY: as the caller promises.
        && let Some((_, key)) = unsafe { deferrable_key(relations, entry) }
    {
        UNCHECKED.with(|keys| match is_due {
            true => keys.remove(&key),
            false => keys.len() < threshold(PUT_OFF_MAX) && keys.insert(key),
        });
    }
}

/// Whether no check has told the transaction, at a write, that this value was free.
pub fn is_unchecked(key: Key) -> bool {
    was_put_off(key) || UNCHECKED.with(|keys| keys.contains(&key))
}

/// The key of an entry, if its index is that of a deferrable constraint of a replicated table.
///
/// # Safety
/// Both relations are open, and there is a value for each of the index's columns.
unsafe fn deferrable_key(
    (relation, index): (Relation, Relation),
    (values, nulls): (*const Datum, *const bool),
) -> Option<(Rc<Table>, Key)> {
    // SAFETY: as the caller promises.
    unsafe {
        if (*(*index).rd_index).indimmediate || !crate::capture::rows::is_replicated(relation) {
            return None;
        }
        let (table, entry) = (Table::of(relation), keys_of(index, (values, nulls)));
        let known = table.indexes.iter().find(|it| it.oid == (*index).rd_id && it.has_exact_keys());
        let key = known?.constraint.as_ref()?.key(&entry, &mut Vec::new())?;
        Some((table, key))
    }
}

/// # Safety
/// The index is open, and there is a value for each of its columns.
unsafe fn keys_of(index: Relation, (values, nulls): (*const Datum, *const bool)) -> Entry {
    let mut entry = Entry::NULLS;
    // SAFETY: as the caller promises.
    unsafe {
        for at in 0..(*(*index).rd_index).indnkeyatts as usize {
            (entry.datums[at], entry.nulls[at]) = (*values.add(at), *nulls.add(at));
        }
    }
    entry
}

/// What a delete or an update shares in place of the lock on a value that cannot be told from others.
pub fn removal(value: Lock) -> Lock {
    Lock { key: keys::removals(value.key), mode: LockMode::FOR_SHARE }
}

/// What keeps out the writers of the rows whose values share this lock.
pub fn against_removals(value: Lock) -> Lock {
    Lock { mode: LockMode::FOR_NO_KEY_UPDATE, ..removal(value) }
}

/// Waits for those writers.
pub fn await_removals(table: &Table, value: Lock) {
    let mark = held::mark();
    held::acquire(table.key, &mut vec![against_removals(value)], true);
    held::release_since(mark);
}

/// Whether a committed row, or one of the transaction's own, has this entry. It goes by one snapshot, and so cannot
/// miss a row that an applier is replacing.
///
/// # Safety
/// `index` is an open B-tree of `relation`, and `entry` is one for it.
pub unsafe fn exists(relation: Relation, index: Relation, entry: &Entry) -> bool {
    // SAFETY: as the caller promises, and the registered snapshot is a copy.
    unsafe {
        let newest = pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot());
        (*newest).curcid = pg_sys::CommandId::MAX;
        let exists = finds(relation, index, entry, newest, |_| true);
        pg_sys::UnregisterSnapshot(newest);
        exists
    }
}

/// The transaction has taken over locks on values, which it got in a lane and so without a row in the heap.
pub fn note_inherited() {
    HAS_INHERITED.set(true);
}

/// Whether a bulk statement on this member may have written a value whose lock this transaction had already.
pub fn may_meet_debtors() -> bool {
    HAS_INHERITED.get()
}

/// Runs `add`, which makes the entry for a value whose lock, if any, the transaction got in a lane.
pub fn displacing<R>(add: impl FnOnce() -> R) -> R {
    DISPLACES.during(true, add)
}

static DISPLACES: Local<bool> = Local::new(false);

/// Whether all rows with this entry, but the one at `own`, are uncommitted ones of transactions that
/// [owe](super::owed) locks. Those will wait for the value's holder, who must therefore not wait for them.
/// While it is [`displacing`], optimistic writers of the value are rolled back first.
///
/// # Safety
/// These are arguments of `aminsert`.
pub unsafe fn has_only_debtors(
    (relation, index): (Relation, Relation),
    entry: (*const Datum, *const bool),
    own: pg_sys::ItemPointerData,
) -> bool {
    let snapshot_type = pg_sys::SnapshotType::SNAPSHOT_DIRTY;
    let mut dirty = pg_sys::SnapshotData { snapshot_type, ..Default::default() };
    let dirty = &raw mut dirty;
    // SAFETY: as the caller promises. Such a snapshot names the running writer of the row that it found last.
    unsafe {
        let is_other =
            |tid| place_of(tid) != place_of(own) && !super::owed::is_debtor((*dirty).xmin);
        loop {
            let seen_at = now();
            if !finds(relation, index, &keys_of(index, entry), dirty, is_other) {
                return true;
            }
            if !DISPLACES.get() || (*dirty).xmin == pg_sys::InvalidTransactionId {
                return false;
            }
            super::unlocked::displace((*dirty).xmin, seen_at);
        }
    }
}

/// Whether the snapshot sees a row with this entry that `counts`.
unsafe fn finds(
    relation: Relation,
    index: Relation,
    entry: &Entry,
    snapshot: pg_sys::Snapshot,
    counts: impl Fn(pg_sys::ItemPointerData) -> bool,
) -> bool {
    // SAFETY: as the caller promises, and the scan is begun with as many keys as it gets.
    unsafe {
        let mut keys =
            crate::data::keys::scan::scan_keys(index, (*(*index).rd_index).indnkeyatts as usize);
        for (at, key) in keys.iter_mut().enumerate() {
            let null = pg_sys::SK_ISNULL | pg_sys::SK_SEARCHNULL;
            (key.sk_argument, key.sk_flags) =
                (entry.datums[at], if entry.nulls[at] { null as _ } else { 0 });
        }
        let count = keys.len() as _;
        let slot = pg_sys::table_slot_create(relation, std::ptr::null_mut());
        let scan = crate::pg::compat::begin_index_scan(relation, index, snapshot, keys.len());
        pg_sys::index_rescan(scan, keys.as_mut_ptr(), count, std::ptr::null_mut(), 0);
        let forward = pg_sys::ScanDirection::ForwardScanDirection;
        let next = || pg_sys::index_getnext_slot(scan, forward, slot).then(|| (*slot).tts_tid);
        let exists = std::iter::from_fn(next).any(counts);
        pg_sys::index_endscan(scan);
        pg_sys::ExecDropSingleTupleTableSlot(slot);
        exists
    }
}

/// Forgets a transaction that has ended.
pub fn end() {
    PUT_OFF.set(FxHashSet::default());
    UNCHECKED.set(FxHashSet::default());
    BARRIER_PASSED_IN.set(0);
    HAS_INHERITED.set(false);
}
