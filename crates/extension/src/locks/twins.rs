//! Numbers the equal rows of a table that has no key, so that each has a lock and claims of its
//! own. `README.md` has the argument.

use std::rc::Rc;

use indexmap::IndexMap;
use interlock_changes::net::PackedTid;
use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock};
use interlock_writeset::{Claim, Key, consolidate};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::held::{self, lock_for};
use crate::capture::{convoy, transaction};
use crate::data::position;
use crate::data::table::Table;
use crate::pg::isolation;
use crate::pg::lifetime::PerClient;
use crate::pg::settings::threshold;

/// Rows that a transaction numbers for its writes, and for `SELECT ... FOR`. Further ones share number 0,
/// and lock their whole set.
const NUMBERED_MAX: usize = 8 << 10;
const SELECTED_MAX: usize = 256 << 10;

/// Claims that a cut puts off at a time.
const DEFERRED_MAX: usize = 128 << 10;

#[derive(Default)]
struct Twins {
    /// Each row's number, with how many locks the transaction held when the row got it.
    numbers: IndexMap<(Key, PackedTid), (usize, usize), FxBuildHasher>,
    /// For each set, which numbers its rows have.
    is_used: FxHashMap<Key, Vec<bool>>,
    /// Whether a `SKIP LOCKED` has searched among equal rows.
    has_searched: bool,
    /// The claims on sets that the cut under way has put off: in this table, and in those before it.
    /// No rollback drops them, since an index's function may catch an error in the middle of a cut.
    deferred: Vec<Claim>,
    by_table: Vec<(Rc<Table>, Vec<Claim>)>,
    /// The locks by which that cut waits for `FOR KEY SHARE`, before it locks any set.
    gates: Vec<Lock>,
    /// By table and place, the key under which each version of the transaction's own was first locked.
    origins: FxHashMap<(Key, PackedTid), Key>,
    /// Those keys. `FOR KEY SHARE` may have passed their updates.
    renamed: FxHashSet<Key>,
    /// It may have removed one of those rows without locking it.
    has_lost_track: bool,
    /// By table and place, the newer version that was locked in the group for one that `FOR KEY SHARE` returned.
    stand_ins: FxHashMap<(Key, PackedTid), PackedTid>,
}

static TWINS: PerClient<Option<Twins>> = PerClient::new(None);

fn with<R>(use_it: impl FnOnce(&mut Twins) -> R) -> R {
    TWINS.with(|twins| use_it(twins.get_or_insert_default()))
}

impl Twins {
    /// The numbers that none of the transaction's rows of this set has, from the lowest up.
    fn unused(&self, set: Key) -> impl Iterator<Item = usize> {
        let is_used = self.is_used.get(&set).map_or(&[][..], Vec::as_slice);
        (0..).filter(|&number| is_used.get(number) != Some(&true))
    }

    fn assign(&mut self, set: Key, place: PackedTid, number: usize, held: usize) {
        let is_used = self.is_used.entry(set).or_default();
        is_used.resize(is_used.len().max(number + 1), false);
        is_used[number] = true;
        self.numbers.insert((set, place), (number, held));
    }
}

/// The number of the row at `place` within its set, unless the transaction has too many.
pub fn number(set: Key, place: PackedTid) -> Option<usize> {
    number_within(threshold(NUMBERED_MAX), set, place)
}

/// Numbers a row that is about to get a lock of its own.
pub fn number_selected(set: Key, place: PackedTid) {
    number_within(SELECTED_MAX, set, place);
}

fn number_within(limit: usize, set: Key, place: PackedTid) -> Option<usize> {
    let held = held::count();
    with(|it| match it.numbers.get(&(set, place)) {
        Some(&(number, _)) => Some(number),
        None if it.numbers.len() >= limit => None,
        None => {
            let number = it.unused(set).next()?;
            it.assign(set, place, number, held);
            Some(number)
        }
    })
}

/// Takes back the numbers that were given out since the transaction held `held` locks.
pub fn release_since(held: usize) {
    TWINS.with(|twins| {
        let Some(it) = twins else { return };
        while it.numbers.last().is_some_and(|(_, &(_, then))| then >= held)
            && let Some(((set, _), (number, _))) = it.numbers.pop()
            && let Some(is_used) = it.is_used.get_mut(&set)
        {
            is_used[number] = false;
            if !is_used.contains(&true) {
                it.is_used.remove(&set);
            }
        }
    });
}

/// Forgets a transaction that has ended.
pub(super) fn end() {
    TWINS.set(None);
}

/// Whether the cut must [`claim_sets`] before it goes on.
pub fn is_full() -> bool {
    let count =
        |it: &Twins| it.deferred.len() + it.by_table.iter().map(|it| it.1.len()).sum::<usize>();
    TWINS.with(|twins| twins.as_ref().is_some_and(|it| count(it) >= threshold(DEFERRED_MAX)))
}

/// Puts a claim on a set off until [`claim_sets`]. [`end_table`] must follow.
pub fn defer(claim: Claim) {
    with(|it| it.deferred.push(claim));
}

/// Like [`defer`], for a claim on what `FOR KEY SHARE` holds.
pub fn defer_reference(claim: Claim) {
    with(|it| it.gates.push(lock_for(&claim)));
    defer(claim);
}

/// Whether the cut can wait for `FOR KEY SHARE` on behalf of one more update.
pub fn has_room_for_origin() -> bool {
    with(|it| !it.has_lost_track)
}

/// No lock may tell `FOR KEY SHARE` that a renamed row has gone. So the commit must lose to
/// whoever has passed an update, where it would have waited for them.
pub fn lose_track() {
    crate::capture::transaction::audit::give_up();
    with(|it| it.has_lost_track = true);
}

/// An update of the row that is locked as `origin` has put its new version at `place`.
pub fn note_origin(table: &Table, place: PackedTid, origin: Key) {
    if with(|it| it.origins.len() >= SELECTED_MAX) {
        return lose_track();
    }
    with(|it| (it.origins.insert((table.key, place), origin), it.renamed.insert(origin)));
}

/// Whether that has been noted of the row that is locked as `key`.
pub fn is_renamed(key: Key) -> bool {
    with(|it| it.renamed.contains(&key) && !it.has_lost_track)
}

/// What others know the row by, of which the transaction has written the version at `place`.
pub fn origin(table: &Table, place: PackedTid) -> Option<Key> {
    TWINS.with(|twins| twins.as_ref()?.origins.get(&(table.key, place)).copied())
}

/// The version at `place` is about to be locked `FOR KEY SHARE` under the key of that at `newest`.
pub fn note_stand_in(table: &Table, place: PackedTid, newest: PackedTid) {
    with(|it| {
        if newest != place && it.stand_ins.len() < SELECTED_MAX {
            it.stand_ins.insert((table.key, place), newest);
        }
    });
}

/// The version whose claims stand for a lock `FOR KEY SHARE` on that at `place`.
pub fn stand_in(table: &Table, place: PackedTid) -> PackedTid {
    TWINS.with(|it| it.as_ref()?.stand_ins.get(&(table.key, place)).copied()).unwrap_or(place)
}

/// Assigns to this table the claims that have been put off since the last call.
pub fn end_table(table: &Rc<Table>) {
    TWINS.with(|twins| {
        if let Some(it) = twins.as_mut().filter(|it| !it.deferred.is_empty()) {
            consolidate(&mut it.deferred);
            it.by_table.push((table.clone(), std::mem::take(&mut it.deferred)));
        }
    });
}

pub fn end_cut() {
    // A schema change may follow, and give those places to other rows.
    TWINS.with(|twins| twins.iter_mut().for_each(|it| it.stand_ins.clear()));
    claim_sets();
}

/// Makes the claims that a cut has put off, from the position that is visible now. If its writes
/// take locks, or after a `SKIP LOCKED`, it first waits for those that are committing other rows of those sets.
pub fn claim_sets() {
    let deferred = TWINS.with(|twins| twins.as_mut().map(|it| std::mem::take(&mut it.by_table)));
    let Some(deferred) = deferred.filter(|it| !it.is_empty()) else { return };
    let gates: FxHashSet<_> = with(|it| it.gates.drain(..).collect());
    let open = deferred.iter().filter(|it| !super::tables::has_every_row(it.0.key));
    let locks = open.flat_map(|(table, claims)| claims.iter().map(|it| (table.key, lock_for(it))));
    let (mut locks, mut sets): (Vec<_>, Vec<_>) = locks.partition(|it| gates.contains(&it.1));
    if isolation::takes_write_locks()
        || with(|it| it.has_searched) && sets.len() <= LOCKS_PER_REQUEST_MAX
    {
        sets.sort_unstable_by_key(|&(table, lock)| (table, lock.key));
        locks.append(&mut sets);
    }
    for run in locks.chunk_by(|one, other| one.0 == other.0) {
        let locks = &mut run.iter().map(|it| it.1).collect();
        // A follower cannot wait, so it fails, or if it is optimistic leaves it to the claims.
        // PostgreSQL has no such wait, so `lock_timeout` does not count.
        let insists = !convoy::is_following() || convoy::is_following_with_locks();
        held::acquire_within(run[0].0, locks, insists, None);
    }
    for (table, claims) in deferred {
        transaction::add_claims_from(Some(position::visible()), &table, &claims);
    }
}

/// Whether the row at `place` has a number within its set.
pub fn is_numbered(set: Key, place: PackedTid) -> bool {
    with(|it| it.numbers.contains_key(&(set, place)))
}

/// Begins a search for `SKIP LOCKED`, and returns the `count` lowest numbers that it may ask for.
pub fn begin_search(set: Key, count: usize) -> Vec<usize> {
    with(|it| {
        it.has_searched = true;
        it.unused(set).take(count).collect()
    })
}

/// Gives a row the number that a search has locked. The transaction held `held` locks before that.
pub fn assign(set: Key, place: PackedTid, number: usize, held: usize) {
    with(|it| it.assign(set, place, number, held));
}
