//! Says who waits for whom, without a step for each pair of a waiter and a holder.

use interlock_link::LockMode;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Entry, Party, Resource, Table, blocks, is_in_the_way, resource, stands_aside};

/// Whom every waiter waits for. All who want a lock in one mode share its lists.
#[derive(Default)]
pub struct Blockers {
    pub lists: Vec<Vec<Party>>,
    /// Each waits for so many of the first in that list, other than itself.
    pub waiters: FxHashMap<Party, (usize, usize)>,
}

impl Blockers {
    pub fn of(&self, waiter: Party) -> impl Iterator<Item = Party> {
        let (list, length) = self.waiters[&waiter];
        self.lists[list][..length].iter().copied().filter(move |&it| it != waiter)
    }

    fn add_list(&mut self, parties: impl Iterator<Item = Party>) -> (usize, usize) {
        let mut list = Vec::from_iter(parties);
        list.sort_unstable();
        list.dedup();
        let span = (self.lists.len(), list.len());
        self.lists.push(list);
        span
    }

    fn add_waiters(&mut self, entry: &Entry, mode: LockMode) {
        let holders = self.add_list(entry.holders_against(mode));
        let (ahead, _) = self.add_list(std::iter::empty());
        for &(party, its) in &entry.queue {
            if its == mode {
                let span = if stands_aside(mode) {
                    self.add_list(entry.conflicting_holders(party, mode))
                } else if self.lists[holders.0].iter().any(|&it| it != party) {
                    holders
                } else {
                    (
                        ahead,
                        if entry.passes_queue(party, mode) { 0 } else { self.lists[ahead].len() },
                    )
                };
                self.waiters.insert(party, span);
            }
            self.lists[ahead].extend(blocks(its, mode).then_some(party));
        }
    }
}

/// The lists of holders that one walk through the waits has come to.
#[derive(Default)]
pub struct Walk(FxHashSet<(Resource, LockMode)>);

impl Table {
    pub fn blockers(&self) -> Blockers {
        let (mut blockers, mut seen) = (Blockers::default(), FxHashSet::default());
        let wanted = self.waiting.values().map(|it| resource(it.request.locks[it.next]));
        for entry in wanted.filter(|&it| seen.insert(it)).map(|it| &self.entries[&it]) {
            entry.wanted.iter().for_each(|&(mode, _)| blockers.add_waiters(entry, mode));
        }
        blockers
    }

    /// Whether no holder is in a waiter's way, only the order of the queue.
    pub fn only_queues(&self, waiter: Party) -> bool {
        let (entry, _, mode) = self.wait_of(waiter);
        entry.conflicting_holders(waiter, mode).next().is_none()
    }

    /// Whether `holder` has a lock that is in a waiter's way.
    pub fn waits_for_holder(&self, waiter: Party, holder: Party) -> bool {
        let (entry, _, mode) = self.wait_of(waiter);
        let mut held = entry.holders.iter().filter(|it| it.1.contains_key(&holder));
        held.any(|it| is_in_the_way((holder, it.0), (waiter, mode)))
            && entry.found.get(&waiter).is_none_or(|found| found.contains(&holder))
    }

    /// Whom a waiter waits for, with `None` for each step that finds nobody. Holders are left out if the
    /// walk has come to them by another waiter, and so is that waiter.
    pub fn blockers_of<'a>(
        &'a self,
        waiter: Party,
        walk: &mut Walk,
    ) -> Box<dyn Iterator<Item = Option<Party>> + 'a> {
        let (entry, wanted, mode) = self.wait_of(waiter);
        if self.only_queues(waiter) {
            let length = if entry.passes_queue(waiter, mode) { 0 } else { usize::MAX };
            let ahead = entry.queue.iter().take(length).take_while(move |it| it.0 != waiter);
            Box::new(ahead.map(move |&(party, its)| blocks(its, mode).then_some(party)))
        } else if stands_aside(mode) || walk.0.insert((wanted, mode)) {
            Box::new(entry.conflicting_holders(waiter, mode).map(Some))
        } else {
            Box::new(std::iter::empty())
        }
    }

    fn wait_of(&self, waiter: Party) -> (&Entry, Resource, LockMode) {
        let waiting = &self.waiting[&waiter];
        let lock = waiting.request.locks[waiting.next];
        (&self.entries[&resource(lock)], resource(lock), lock.mode)
    }
}
