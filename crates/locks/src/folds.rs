//! Keeps any number of row locks in bounded memory. `README.md` has the argument.
//!
//! A *fold* stands for one transaction's older locks of one mode in one table. Only its bare keys are kept: by the
//! manager, and by its member for the next manager. One that has lost those is *coarse*: it stands for every row.

use interlock_changes::keys;
use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock, LockMode, LockScope, Thresholds};
use interlock_writeset::{Key, LockOwner};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::modes::conflicts;
use crate::protocol::{Folding, Holding, ToManager};
use crate::table::Party;

/// Keys of all folds, in under 80 MB. Past it the largest fold becomes coarse.
const KEYS_MAX: usize = 4 << 20;

/// Keys that a member keeps for the next manager, in 32 MB at most. Past it the largest fold drops them. Of two
/// folds with more than this, one is coarse under the present manager too.
pub const KEPT_KEYS_MAX: usize = KEYS_MAX / 2;

/// A fold's keys are spread over so many sets, so that the manager never waits long for one to grow.
const SHARDS: usize = 64;

/// All keys of a fold, as its member keeps them.
pub struct KeptFold {
    table: Key,
    mode: LockMode,
    /// The request with which it ends.
    pub number: u64,
    pub keys: Vec<Key>,
}

impl KeptFold {
    /// What enters it at a new manager. It must precede the holding that names it, which would enter it as coarse.
    pub fn declaration(&self, owner: LockOwner) -> impl Iterator<Item = ToManager> {
        let Self { table, mode, number, .. } = *self;
        let folding = Folding { table, mode, first_request: number, last_request: number };
        let declare = move |keys: &[Key]| {
            let locks = keys.iter().map(|&key| Lock { key, mode }).collect();
            let (scope, table, folds) = (LockScope::Transaction, Some(table), Vec::new());
            ToManager::Declare(owner, Holding { number, scope, locks, table, folds })
        };
        // A manager of format 10 gives each key an entry until the next folding.
        let fold = move || ToManager::Fold(owner, folding);
        let parts =
            self.keys.chunks(LOCKS_PER_REQUEST_MAX).flat_map(move |it| [declare(it), fold()]);
        std::iter::once(fold()).chain(parts)
    }
}

/// Folds half of the locks of one transaction's `holdings`, the most common kinds first. Their keys go to
/// `kept`, unless their fold has dropped its own. Returns what to tell the manager, and how many locks have gone.
pub fn fold_half(holdings: &mut [Holding], kept: &mut Vec<KeptFold>) -> (Vec<Folding>, usize) {
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    for holding in &*holdings {
        let Some(table) = holding.table else { continue };
        for lock in holding.locks.iter().filter(|it| it.mode.is_on_row()) {
            *counts.entry((table, lock.mode)).or_default() += 1;
        }
    }
    let all: usize = counts.values().sum();
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| count);
    let (mut foldings, mut folded) = (Vec::new(), 0);
    while 2 * folded < all
        && let Some(((table, mode), count)) = counts.pop()
    {
        let (mut first, mut last_request, mut keys) = (None, 0, Vec::with_capacity(count));
        for holding in holdings.iter_mut().filter(|it| it.table == Some(table)) {
            keys.extend(holding.locks.extract_if(.., |it| it.mode == mode).map(|it| it.key));
            holding.locks.shrink_to_fit();
            if first.is_none() && !keys.is_empty() && !holding.folds.contains(&mode) {
                holding.folds.push(mode);
                kept.push(KeptFold { table, mode, number: holding.number, keys: Vec::new() });
            }
            first = first.or(holding.folds.contains(&mode).then_some(holding.number));
            last_request = holding.number;
        }
        let is_it =
            |it: &&mut KeptFold| (it.table, it.mode, Some(it.number)) == (table, mode, first);
        kept.iter_mut().filter(is_it).for_each(|it| it.keys.append(&mut keys));
        foldings.extend(first.map(|first_request| Folding {
            table,
            mode,
            first_request,
            last_request,
        }));
        folded += count;
    }
    (foldings, folded)
}

/// The locks that go with a fold. Nobody asks for them, but their claims have writers without locks yield.
pub fn screen_locks(table: Key, mode: LockMode) -> impl Iterator<Item = Lock> {
    let only_meets_writers =
        mode == LockMode::UNIQUE_VALUE || mode.without_write() == LockMode::FOR_KEY_SHARE;
    let lockers = (!only_meets_writers).then(|| keys::row_lockers(table));
    [table].into_iter().chain(lockers).map(|key| Lock { key, mode: LockMode::FOR_NO_KEY_UPDATE })
}

/// Tells the folds of one table apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FoldId {
    pub party: Party,
    /// The request with which it ends.
    pub number: u64,
    pub mode: LockMode,
}

struct Fold {
    id: FoldId,
    /// None, if it is coarse.
    shards: Vec<FxHashSet<Key>>,
}

impl Fold {
    fn is_coarse(&self) -> bool {
        self.shards.is_empty()
    }

    fn len(&self) -> usize {
        self.shards.iter().map(FxHashSet::len).sum()
    }

    fn is_against(&self, party: Party, mode: LockMode) -> bool {
        self.id.party != party && mode.is_on_row() && conflicts(self.id.mode, mode)
    }
}

fn shard_of(key: Key) -> usize {
    (key.bits() >> 32) as usize % SHARDS
}

/// The manager's folds.
#[derive(Default)]
pub struct Folds {
    by_table: FxHashMap<Key, Vec<Fold>>,
    key_count: usize,
    pub thresholds: Thresholds,
}

impl Folds {
    /// Enters a fold, unless it is there. Returns whether it is new.
    pub fn open(&mut self, table: Key, id: FoldId, is_coarse: bool) -> bool {
        let folds = self.by_table.entry(table).or_default();
        let is_new = folds.iter().all(|it| it.id != id);
        let shards = || vec![FxHashSet::default(); if is_coarse { 0 } else { SHARDS }];
        folds.extend(is_new.then(|| Fold { id, shards: shards() }));
        is_new
    }

    pub fn extend(&mut self, table: Key, id: FoldId, keys: &[Key]) {
        let Some(fold) = self.find(table, id).filter(|it| !it.is_coarse()) else { return };
        let added = keys.iter().filter(|&&key| fold.shards[shard_of(key)].insert(key)).count();
        self.key_count += added;
        while self.key_count > self.thresholds.of(KEYS_MAX)
            && let Some(fold) = self.next_to_coarsen().and_then(|(table, id)| self.find(table, id))
        {
            let freed = fold.len();
            fold.shards = Vec::new();
            self.key_count -= freed;
        }
    }

    /// A fold whose party a coarse one keeps out cannot grow. If it became coarse too, the two would deadlock.
    fn next_to_coarsen(&self) -> Option<(Key, FoldId)> {
        let all =
            self.by_table.iter().flat_map(|(&table, it)| it.iter().map(move |it| (table, it)));
        let may_grow = |&(table, it): &(Key, &Fold)| {
            !it.is_coarse() && !self.closes(Some(table), it.id.party, it.id.mode)
        };
        all.filter(may_grow).map(|(table, it)| (it.len(), (table, it.id))).max().map(|it| it.1)
    }

    pub fn has(&self, table: Key, id: FoldId) -> bool {
        self.of(Some(table)).any(|it| it.id == id)
    }

    fn find(&mut self, table: Key, id: FoldId) -> Option<&mut Fold> {
        self.by_table.get_mut(&table)?.iter_mut().find(|it| it.id == id)
    }

    /// Ends the folds of a request, if `key` is their table's. Returns whether there were any.
    pub fn remove(&mut self, key: Key, party: Party, number: u64) -> bool {
        let Some(folds) = self.by_table.get_mut(&key) else { return false };
        let gone = Vec::from_iter(
            folds.extract_if(.., |it| (it.id.party, it.id.number) == (party, number)),
        );
        if folds.is_empty() {
            self.by_table.remove(&key);
        }
        self.key_count -= gone.iter().map(Fold::len).sum::<usize>();
        !gone.is_empty()
    }

    fn of(&self, table: Option<Key>) -> impl Iterator<Item = &Fold> {
        table.and_then(|it| self.by_table.get(&it)).into_iter().flatten()
    }

    /// The folds that keep `party` from a lock within `table`.
    pub fn in_the_way(
        &self,
        table: Option<Key>,
        party: Party,
        lock: Lock,
    ) -> impl Iterator<Item = FoldId> {
        let has_key =
            move |it: &&Fold| it.is_coarse() || it.shards[shard_of(lock.key)].contains(&lock.key);
        self.of(table)
            .filter(move |it| it.is_against(party, lock.mode))
            .filter(has_key)
            .map(|it| it.id)
    }

    /// Whether a coarse fold keeps `party` from every lock of this mode within `table`.
    pub fn closes(&self, table: Option<Key>, party: Party, mode: LockMode) -> bool {
        self.of(table).any(|it| it.is_coarse() && it.is_against(party, mode))
    }
}

#[cfg(test)]
mod tests {
    use interlock_link::{LockRelease, LockRequest, LockScope, WaitPolicy};
    use interlock_writeset::{LockOwner, MemberId};

    use super::*;
    use crate::deadlock::Graph;
    use crate::table::Table;

    const SEATS: Key = Key::from_hash(1 << 40);
    const SKIP: WaitPolicy = WaitPolicy::Skip { granted_max: u32::MAX };

    /// Its folds have room for four keys.
    fn table() -> Table {
        let mut table = Table::default();
        table.folds.thresholds = Thresholds { halvings: 20 };
        table
    }

    fn party(pid: i32) -> Party {
        Party { member: MemberId(1), owner: LockOwner { pid, serial: 1 } }
    }

    fn ask(table: &mut Table, pid: i32, policy: WaitPolicy, mode: LockMode, rows: &[u64]) {
        let locks = rows.iter().map(|row| Lock { key: Key::from_hash(2 * row), mode }).collect();
        let request = LockRequest::new(party(pid).owner, 1, LockScope::Transaction, policy, locks);
        table.acquire(MemberId(1), LockRequest { table: Some(SEATS), ..request });
    }

    fn load(table: &mut Table, pid: i32, mode: LockMode, rows: &[u64]) {
        ask(table, pid, WaitPolicy::Block, mode, rows);
        assert_eq!(answers(table), [(pid, Some(rows.len()))]);
    }

    fn fold(table: &mut Table, pid: i32, mode: LockMode) {
        table.fold(party(pid), Folding { table: SEATS, mode, first_request: 1, last_request: 1 });
    }

    fn end(table: &mut Table, pid: i32) {
        let (owner, scope) = (party(pid).owner, LockScope::Transaction);
        table
            .release(MemberId(1), &LockRelease { owner, scope, requests: 1..=1, is_barrier: true });
    }

    /// Who was answered, and with how many locks unless it was refused.
    fn answers(table: &mut Table) -> Vec<(i32, Option<usize>)> {
        let decisions = table.decisions.drain(..);
        decisions.map(|it| (it.party.owner.pid, it.outcome.ok().map(|it| it.len()))).collect()
    }

    #[test]
    fn a_fold_keeps_out_just_those_whom_its_locks_did() {
        let table = &mut table();
        load(table, 1, LockMode::WRITE_NO_KEY, &[1, 2, 3]);
        ask(table, 2, WaitPolicy::Block, LockMode::FOR_UPDATE, &[1]);
        fold(table, 1, LockMode::WRITE_NO_KEY);
        ask(table, 3, WaitPolicy::Block, LockMode::FOR_UPDATE, &[2]);
        ask(table, 4, SKIP, LockMode::FOR_UPDATE, &[3, 4]);
        ask(table, 5, WaitPolicy::Block, LockMode::FOR_KEY_SHARE, &[3]);
        assert_eq!(answers(table), [(4, Some(1)), (5, Some(1))]);
        end(table, 1);
        assert_eq!(answers(table).len(), 2);
        assert!(table.folds.by_table.is_empty() && table.folds.key_count == 0);
    }

    #[test]
    fn the_last_try_after_a_timeout_does_not_wait_for_a_coarse_fold() {
        let table = &mut table();
        load(table, 1, LockMode::FOR_UPDATE, &[1, 2, 3, 4, 5]);
        fold(table, 1, LockMode::FOR_UPDATE);
        ask(table, 3, WaitPolicy::AllOrNone, LockMode::FOR_UPDATE, &[6, 7]);
        assert_eq!(answers(table), [(3, Some(0))]);
    }

    #[test]
    fn a_coarse_fold_has_no_free_row_skipped() {
        let table = &mut table();
        load(table, 1, LockMode::FOR_UPDATE, &[1, 2, 3, 4, 5]);
        load(table, 2, LockMode::FOR_UPDATE, &[6]);
        fold(table, 1, LockMode::FOR_UPDATE);
        ask(table, 3, SKIP, LockMode::FOR_UPDATE, &[6, 7]);
        assert_eq!(answers(table), []);
        end(table, 1);
        assert_eq!(answers(table), [(3, Some(1))]);
    }

    #[test]
    fn a_search_among_many_rows_gets_none_at_a_coarse_fold() {
        let table = &mut table();
        load(table, 1, LockMode::FOR_UPDATE, &[1, 2, 3, 4, 5]);
        fold(table, 1, LockMode::FOR_UPDATE);
        ask(table, 3, WaitPolicy::Skip { granted_max: 1 }, LockMode::FOR_UPDATE, &[6, 7]);
        assert_eq!(answers(table), [(3, Some(0))]);
    }

    #[test]
    fn loads_that_are_too_large_together_take_turns() {
        let table = &mut table();
        load(table, 1, LockMode::UNIQUE_VALUE, &[1, 2, 3, 4, 5]);
        load(table, 2, LockMode::UNIQUE_VALUE, &[11, 12, 13, 14, 15]);
        [1, 2].into_iter().for_each(|pid| fold(table, pid, LockMode::UNIQUE_VALUE));
        ask(table, 2, WaitPolicy::Block, LockMode::UNIQUE_VALUE, &[16]);
        load(table, 1, LockMode::UNIQUE_VALUE, &[6]);
        end(table, 1);
        assert_eq!(answers(table), [(2, Some(1))]);
    }

    #[test]
    fn one_who_waits_at_a_coarse_fold_is_the_victim_of_its_deadlock() {
        let table = &mut table();
        load(table, 1, LockMode::UNIQUE_VALUE, &[1, 2, 3, 4, 5]);
        load(table, 2, LockMode::UNIQUE_VALUE, &[6]);
        fold(table, 1, LockMode::UNIQUE_VALUE);
        ask(table, 2, WaitPolicy::Block, LockMode::UNIQUE_VALUE, &[7]);
        ask(table, 1, WaitPolicy::Block, LockMode::UNIQUE_VALUE, &[6]);
        Graph::new(u64::MAX).break_cycles_through(table, party(1));
        assert_eq!(answers(table), [(2, None)]);
    }
}
