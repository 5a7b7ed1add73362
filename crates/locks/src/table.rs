//! The table of locks: who holds what, and who is next.

mod blockers;

use std::collections::{BTreeSet, VecDeque};
use std::fmt;

use interlock_link::{
    Lock, LockListing, LockMode, LockRelease, LockRequest, LockReturn, LockScope, Sharing,
    TableMode, TablePurpose, WaitPolicy, ticket,
};
use interlock_writeset::{Claim, Key, LockOwner, MemberId};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::blockers::Walk;
use crate::everywhere::Requests;
use crate::folds::{FoldId, Folds, screen_locks};
use crate::modes::{Queue, claims_of, conflicts, queue_of};
use crate::protocol::{Folding, Holding};
use crate::releases::Releases;

/// Blockers that a listing names for one waiter.
const BLOCKERS_LISTED_MAX: usize = 16;

/// An owner anywhere in the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Party {
    pub member: MemberId,
    pub owner: LockOwner,
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "process {} on member {}", self.owner.pid, self.member)
    }
}

/// How a request has ended.
#[derive(Debug)]
pub struct Decision {
    pub party: Party,
    pub request: LockRequest,
    pub has_waited: bool,
    /// The indexes of the granted locks, or a description of the deadlock.
    pub outcome: Result<Vec<u32>, String>,
    /// Once they are worked out, the claims on which a write set without locks may still overtake it.
    pub unscreened: Option<Vec<Claim>>,
}

impl Decision {
    pub fn granted(&self) -> impl Iterator<Item = Lock> {
        self.outcome.iter().flatten().map(|&index| self.request.locks[index as usize])
    }

    /// Whether no write set without locks can overtake it any more.
    pub fn is_screened(&self) -> bool {
        match &self.unscreened {
            Some(claims) => claims.is_empty(),
            None => self.granted().flat_map(claims_of).next().is_none(),
        }
    }
}

/// A turn is late at its second look, or later where all members' turns take long, but never after this one.
const TURN_LOOKS_MAX: u32 = 8;

/// While the log stands still it is late only at this one.
const TURN_LOOKS_STALLED_MAX: u32 = 40;

type Resource = (Queue, Key);

fn resource(lock: Lock) -> Resource {
    (queue_of(lock.mode), lock.key)
}

fn is_on_rows(lock: Lock) -> bool {
    lock.mode.is_on_row() || lock.mode == LockMode::AllRows(Sharing::Exclusive)
}

fn is_in_the_way((one, its): (Party, LockMode), (other, mode): (Party, LockMode)) -> bool {
    blocks(its, mode) && one != other
}

/// Whether one who holds a lock in this mode, or is ahead in its queue, keeps another from it.
fn blocks(its: LockMode, wanted: LockMode) -> bool {
    count_step();
    conflicts(its, wanted) && !stands_aside(its)
}

#[cfg(test)]
thread_local!(pub static STEPS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

/// Tells tests of a look at one holder or waiter.
fn count_step() {
    #[cfg(test)]
    STEPS.set(STEPS.get() + 1);
}

/// Whether it only waits for a lock's present holders.
fn stands_aside(mode: LockMode) -> bool {
    matches!(mode, LockMode::Table(_, TablePurpose::AwaitHolders))
}

/// Exists while anybody holds or wants its resource.
#[derive(Default)]
struct Entry {
    /// For each mode that is held, its holders, and by how many requests each got it. Every writer
    /// of a table may share one lock, so nothing here looks at all holders of a harmless mode.
    holders: Vec<(LockMode, FxHashMap<Party, u32>)>,
    queue: VecDeque<(Party, LockMode)>,
    /// How many in the queue want each mode.
    wanted: Vec<(LockMode, usize)>,
    /// For each waiter that stands aside, those of the holders that it found who are still there.
    found: FxHashMap<Party, FxHashSet<Party>>,
    /// The holder of a turn at the last look, if it had all its turns by then.
    seen: Option<Party>,
    /// At how many looks in a row it was seen.
    looks: u32,
    /// A request for a place has gone to the front, and none of those that it passed has had its lock since.
    is_passed: bool,
}

impl Entry {
    fn holders_in(&self, is_chosen: impl Fn(LockMode) -> bool) -> impl Iterator<Item = Party> {
        self.holders.iter().filter(move |it| is_chosen(it.0)).flat_map(|it| it.1.keys().copied())
    }

    fn conflicting_holders(&self, party: Party, mode: LockMode) -> impl Iterator<Item = Party> {
        let found = self.found.get(&party);
        let holders = self.holders_against(mode).filter(move |&it| it != party);
        holders.filter(move |it| found.is_none_or(|found| found.contains(it)))
    }

    fn holders_against(&self, mode: LockMode) -> impl Iterator<Item = Party> {
        self.holders_in(move |its| blocks(its, mode)).inspect(|_| count_step())
    }

    /// Whether the holders keep out every waiter, which takes no look at the queue. `is_waiting` says who is in it.
    fn is_shut(&self, is_waiting: impl Fn(Party) -> bool) -> bool {
        self.wanted.iter().all(|&(mode, _)| {
            let mut holders = self.holders_against(mode);
            // A sole holder is not in its own way.
            let keeps_out = |first| !is_waiting(first) || holders.any(|it| it != first);
            !stands_aside(mode) && self.holders_against(mode).next().is_some_and(keeps_out)
        })
    }

    fn add_holder(&mut self, party: Party, mode: LockMode) {
        let at = self.holders.iter().position(|it| it.0 == mode).unwrap_or_else(|| {
            self.holders.push((mode, FxHashMap::default()));
            self.holders.len() - 1
        });
        *self.holders[at].1.entry(party).or_default() += 1;
    }

    fn remove_holder(&mut self, party: Party, mode: LockMode) {
        self.holders.retain_mut(|(held, parties)| {
            if let Some(count) = parties.get_mut(&party).filter(|_| *held == mode) {
                *count -= 1;
                if *count == 0 {
                    parties.remove(&party);
                }
            }
            !parties.is_empty()
        });
        if !self.found.is_empty() && !self.is_held_by(party) {
            self.found.values_mut().for_each(|found| _ = found.remove(&party));
        }
    }

    /// As in PostgreSQL, a row lock that no holder is in the way of passes the queue, and so does a holder's upgrade.
    fn passes_queue(&self, party: Party, mode: LockMode) -> bool {
        mode.is_on_row() || stands_aside(mode) || self.is_held_by(party)
    }

    /// The waiters among the first `place` that a request must let go first.
    fn conflicting_waiters(
        &self,
        party: Party,
        mode: LockMode,
        place: usize,
    ) -> impl Iterator<Item = Party> {
        let ahead = self.queue.iter().take(if self.passes_queue(party, mode) { 0 } else { place });
        ahead.filter(move |&&it| is_in_the_way(it, (party, mode))).map(|it| it.0)
    }

    /// Where a new waiter joins the queue. Those of one member take their turns in a run, which
    /// finds that member's threads awake. A run that has begun takes no more.
    fn place_for(&self, party: Party, mode: LockMode) -> usize {
        if self.is_held_by(party) {
            return 0;
        }
        let is_colleague = |other: Party| other.member == party.member;
        let run =
            (mode == LockMode::Turn).then(|| self.queue.iter().rposition(|it| is_colleague(it.0)));
        let has_begun = |&last: &usize| {
            self.holders_in(|_| true).any(is_colleague)
                && self.queue.iter().take(last).all(|it| is_colleague(it.0))
        };
        run.flatten().filter(|last| !has_begun(last)).map_or(self.queue.len(), |last| last + 1)
    }

    fn enqueue(&mut self, party: Party, mode: LockMode, place: Option<usize>) {
        if stands_aside(mode) {
            self.found.insert(party, self.conflicting_holders(party, mode).collect());
        }
        let passes = mode == LockMode::PLACE && !std::mem::replace(&mut self.is_passed, true);
        let place = place.or(passes.then_some(0));
        self.queue.insert(place.unwrap_or_else(|| self.place_for(party, mode)), (party, mode));
        match self.wanted.iter_mut().find(|it| it.0 == mode) {
            Some((_, count)) => *count += 1,
            None => self.wanted.push((mode, 1)),
        }
    }

    fn dequeue(&mut self, place: usize) {
        let (party, mode) = self.queue.remove(place).expect("it is in the queue");
        self.found.remove(&party);
        self.wanted.retain_mut(|(its, count)| {
            *count -= usize::from(*its == mode);
            *count > 0
        });
    }

    fn is_held_by(&self, party: Party) -> bool {
        self.holders.iter().any(|it| it.1.contains_key(&party))
    }

    fn admits(&self, party: Party, mode: LockMode, place: usize) -> bool {
        self.conflicting_holders(party, mode).next().is_none()
            && self.conflicting_waiters(party, mode, place).next().is_none()
    }
}

struct Held {
    number: u64,
    scope: LockScope,
    lock: Lock,
    /// The table that its request has named.
    table: Option<Key>,
}

impl Held {
    fn of(request: &LockRequest, lock: Lock) -> Self {
        Self { number: request.number, scope: request.scope, lock, table: request.table }
    }
}

struct Waiting {
    request: LockRequest,
    /// The index of the lock that it waits for. It holds those before, unless that is `TableShared`.
    next: usize,
    /// The table's count of waits when this one began.
    since: u64,
    /// That count when its request first had to wait.
    arrival: u64,
}

#[derive(Default)]
pub struct Table {
    entries: FxHashMap<Resource, Entry>,
    held: FxHashMap<Party, Vec<Held>>,
    waiting: FxHashMap<Party, Waiting>,
    waits: u64,
    /// The holder of the places that are lent to each backend, by its member and process id.
    lenders: FxHashMap<(MemberId, i32), Party>,
    /// Members whose locks have made another skip one, since that was last asked.
    skipped_for: BTreeSet<MemberId>,
    /// For each member, through how many looks its recent turns have lasted.
    turn_lengths: FxHashMap<MemberId, u32>,
    /// Whether the log has entries that are not committed, and has committed none since the last look.
    pub is_log_stalled: bool,
    /// Resources whose queues may be able to move.
    changed: Vec<Resource>,
    /// Parties that have begun to wait while they hold locks, and so may have closed a cycle.
    pub unchecked: Vec<Party>,
    pub decisions: Vec<Decision>,
    /// The locks on rows that have been granted (true) or released since the screen was last told.
    pub row_changes: Vec<(Party, Lock, bool)>,
    pub releases: Releases,
    pub everywhere: Requests,
    pub folds: Folds,
}

impl Table {
    /// Enters what an earlier manager granted.
    pub fn declare(&mut self, party: Party, holding: Holding) {
        let Holding { number, scope, mut locks, table, folds } = holding;
        // The keys of a fold come after the fold, and before any request could wait for them.
        if let (Some(table), Some(&Lock { mode, .. })) = (table, locks.first())
            && let id = (FoldId { party, number, mode })
            && self.folds.has(table, id)
        {
            let keys = locks.extract_if(.., |it| it.mode == mode).map(|it| it.key);
            self.folds.extend(table, id, &Vec::from_iter(keys));
        }
        self.everywhere.add(party, number, &locks);
        for lock in locks {
            self.hold(party, Held { number, scope, lock, table });
        }
        for (mode, table) in folds.into_iter().zip(table.into_iter().cycle()) {
            self.open_fold(table, FoldId { party, number, mode }, true);
        }
    }

    fn open_fold(&mut self, table: Key, id: FoldId, is_coarse: bool) {
        if self.folds.open(table, id, is_coarse) {
            screen_locks(table, id.mode).for_each(|lock| self.hold_with(id, lock, None));
        }
    }

    /// Enters a lock that ends with a fold.
    fn hold_with(&mut self, FoldId { party, number, .. }: FoldId, lock: Lock, table: Option<Key>) {
        self.hold(party, Held { number, scope: LockScope::Transaction, lock, table });
    }

    /// Moves locks into a fold. Those that anybody waits for keep their entries too.
    pub fn fold(&mut self, party: Party, folding: Folding) {
        let Folding { table, mode, first_request, last_request } = folding;
        let id = FoldId { party, number: first_request, mode };
        let goes = |it: &Held| {
            (it.table, it.lock.mode) == (Some(table), mode)
                && (first_request..=last_request).contains(&it.number)
        };
        self.open_fold(table, id, false);
        let keys: Vec<_> =
            self.held[&party].iter().filter(|it| goes(it)).map(|it| it.lock.key).collect();
        self.folds.extend(table, id, &keys);
        self.drop_held(party, false, goes);
        for lock in keys.into_iter().map(|key| Lock { key, mode }) {
            if !self.entries[&resource(lock)].queue.is_empty() {
                self.hold_with(id, lock, Some(table));
            }
        }
        self.settle();
    }

    /// Gives the folded locks that are in a request's way their entries back, so that it can wait for them.
    fn unfold_for(&mut self, party: Party, table: Option<Key>, wanted: Lock) {
        for id in self.folds.in_the_way(table, party, wanted).collect::<Vec<_>>() {
            let lock = Lock { mode: id.mode, ..wanted };
            if self.holders(lock).all(|it| it != id.party) {
                self.hold_with(id, lock, table);
            }
        }
    }

    /// Whether a party waits for a coarse fold, which may not have its row at all.
    pub fn is_closed_out(&self, party: Party) -> bool {
        self.waiting.get(&party).is_some_and(|Waiting { request, next, .. }| {
            self.folds.closes(request.table, party, request.locks[*next].mode)
        })
    }

    /// Whether a party waits only for a table that `closer` has closed and not yet got, since it still
    /// waits for that table's users. In PostgreSQL that would be a place in the queue.
    pub fn is_behind_closing(&self, party: Party, closer: Party) -> bool {
        let [Some(wanted), Some(users)] = [party, closer].map(|it| self.wanted(it, u64::MAX))
        else {
            return false;
        };
        let mode = match wanted.mode {
            LockMode::TableQueue => {
                LockMode::Table(TableMode::ShareUpdateExclusive, TablePurpose::Hold)
            }
            mode => mode,
        };
        let held = self.held.get(&closer).into_iter().flatten();
        let mut in_the_way =
            held.filter(|it| it.lock.key == wanted.key && conflicts(it.lock.mode, mode)).peekable();
        in_the_way.peek().is_some()
            && in_the_way.all(|it| ticket(closer.owner, it.number) == users.key)
    }

    pub fn can_do_without(&self, party: Party) -> bool {
        self.waiting.get(&party).is_some_and(|it| it.request.is_optional())
    }

    pub fn is_committing(&self, party: Party) -> bool {
        self.waiting.get(&party).is_some_and(|it| it.request.is_for_commit)
    }

    pub fn acquire(&mut self, member: MemberId, request: LockRequest) {
        self.acquire_unless(member, request, |_| false);
    }

    /// Like [`acquire`](Self::acquire). A request that skips also passes over what `is_skipped`.
    pub fn acquire_unless(
        &mut self,
        member: MemberId,
        request: LockRequest,
        is_skipped: impl Fn(Lock) -> bool,
    ) {
        let party = Party { member, owner: request.owner };
        self.withdraw(party);
        self.settle();
        let Some(&lender) = self.lenders.get(&(member, party.owner.pid)) else {
            self.start(party, request, is_skipped);
            return self.settle();
        };
        // No queue moves between the end of a place and the grant to its backend.
        let rivals = request.locks.iter().filter(|it| conflicts(it.mode, LockMode::PLACE));
        let used: FxHashSet<_> = rivals.map(|it| it.key).collect();
        self.drop_held(lender, false, |held| used.contains(&held.lock.key));
        self.start(party, request, is_skipped);
        // With a place that it has yet to use, its wait could close a cycle that the table does not see.
        if self.waiting.contains_key(&party) {
            self.drop_held(lender, false, |_| true);
        }
        self.settle();
    }

    /// Grants all of a request if it `is_wanted` and they are free, and otherwise none. Nothing makes way for it.
    pub fn offer(&mut self, member: MemberId, request: LockRequest, is_wanted: bool) {
        let party = Party { member, owner: request.owner };
        let is_free = |&lock: &Lock| {
            self.is_free(party, request.table, lock)
                && !self.folds.closes(request.table, party, lock.mode)
        };
        let count =
            if is_wanted && request.locks.iter().all(is_free) { request.locks.len() } else { 0 };
        request.locks[..count].iter().for_each(|&lock| self.hold(party, Held::of(&request, lock)));
        self.decide(party, request, false, Ok((0..count as u32).collect()));
    }

    fn is_free(&self, party: Party, table: Option<Key>, lock: Lock) -> bool {
        self.admits(party, lock) && self.folds.in_the_way(table, party, lock).next().is_none()
    }

    /// Has the places that `lender` holds give way to the backend with this process id.
    pub fn lend(&mut self, lender: Party, pid: i32) {
        if self.held.contains_key(&lender) {
            self.lenders.insert((lender.member, pid), lender);
        }
    }

    /// Ends the places that are in the way of a request. Nobody has asked for their rows, so whoever
    /// does not wait must find those free.
    fn end_places(&mut self, party: Party, request: &LockRequest) {
        for lock in request.locks.iter().filter(|it| conflicts(it.mode, LockMode::PLACE)) {
            let place = Lock { mode: LockMode::PLACE, ..*lock };
            let holder = self.holders(place).find(|&it| it != party);
            if let Some(holder) = holder {
                self.drop_held(holder, false, |held| held.lock == place);
            }
        }
    }

    fn start(&mut self, party: Party, request: LockRequest, is_skipped: impl Fn(Lock) -> bool) {
        if !matches!(request.policy, WaitPolicy::Block | WaitPolicy::WhileFree { .. }) {
            self.end_places(party, &request);
        }
        let is_free = |it: &Self, lock| it.is_free(party, request.table, lock);
        let granted_max = match request.policy {
            WaitPolicy::Block | WaitPolicy::WhileFree { .. } => {
                return self.advance(party, request, 0, None);
            }
            WaitPolicy::Skip { granted_max } | WaitPolicy::SkipUnseen { granted_max, .. } => {
                granted_max
            }
            WaitPolicy::FirstFree { .. } => 1,
            WaitPolicy::AllOrNone if request.locks.iter().all(|&it| is_free(self, it)) => u32::MAX,
            WaitPolicy::AllOrNone => 0,
            WaitPolicy::IfUnchanged { .. } => unreachable!("such a request is only offered"),
        };
        // A coarse fold cannot tell which rows are free, so it is waited for like a lock on the table.
        let is_in_doubt = |&lock: &Lock| {
            self.folds.closes(request.table, party, lock.mode) && self.admits(party, lock)
        };
        if let Some(at) = request.locks.iter().position(is_in_doubt) {
            return match request.policy {
                WaitPolicy::AllOrNone => self.decide(party, request, false, Ok(Vec::new())),
                // One that wants only some of its locks would get them all by waiting.
                WaitPolicy::Skip { .. } if (granted_max as usize) < request.locks.len() => {
                    self.decide(party, request, false, Ok(Vec::new()));
                }
                _ => self.advance(party, request, at, None),
            };
        }
        let mut granted = Vec::new();
        for (index, &lock) in (0..).zip(&request.locks) {
            if granted.len() < granted_max as usize && is_free(self, lock) && !is_skipped(lock) {
                self.hold(party, Held::of(&request, lock));
                granted.push(index);
            } else if granted.len() < granted_max as usize {
                let holder = self.foreign_holders(party, lock).next();
                self.skipped_for.extend(holder);
            }
        }
        self.decide(party, request, false, Ok(granted));
    }

    fn decide(
        &mut self,
        party: Party,
        request: LockRequest,
        has_waited: bool,
        outcome: Result<Vec<u32>, String>,
    ) {
        self.decisions.push(Decision { party, request, has_waited, outcome, unscreened: None });
    }

    /// Takes some locks out of the decision at this index, which has not been sent.
    pub fn take_back(&mut self, at: usize, goes: impl Fn(Lock) -> bool) {
        let Decision { party, request, outcome, unscreened, .. } = &mut self.decisions[at];
        outcome.iter_mut().for_each(|it| it.retain(|&index| !goes(request.locks[index as usize])));
        let (party, number) = (*party, request.number);
        *unscreened = None;
        self.drop_held(party, false, |held| held.number == number && goes(held.lock));
        self.settle();
    }

    pub fn release(&mut self, member: MemberId, release: &LockRelease) {
        let party = Party { member, owner: release.owner };
        if self
            .waiting
            .get(&party)
            .is_some_and(|it| release.covers(it.request.scope, it.request.number))
        {
            self.withdraw(party);
        }
        self.drop_held(party, release.is_barrier, |held| release.covers(held.scope, held.number));
        self.settle();
    }

    pub fn give_back(&mut self, member: MemberId, unused: &LockReturn) {
        let (party, goes) =
            (Party { member, owner: unused.owner }, FxHashSet::from_iter(&unused.locks));
        self.drop_held(party, false, |held| {
            held.number == unused.request && goes.contains(&held.lock)
        });
        self.settle();
    }

    /// Ends all locks and requests of a member.
    pub fn evict(&mut self, member: MemberId) {
        let parties = self.held.keys().chain(self.waiting.keys());
        for party in parties.copied().filter(|it| it.member == member).collect::<Vec<_>>() {
            self.withdraw(party);
            self.drop_held(party, true, |_| true);
        }
        self.turn_lengths.remove(&member);
        self.settle();
    }

    /// Takes each turn from a holder that had it at the last call too, if another member waits for
    /// it. The holder's member is probably slow or dead, so its other requests for that turn go
    /// ahead without one, rather than hold up the queue once each. Where no other member is quick
    /// either, it is the group that is slow, and a holder is given longer.
    ///
    /// A holder that still queues for its next turn has not begun, and is not late. Whoever waits
    /// for it is kept waiting by the holder of that turn. Nor is one late while the log stands
    /// still: its end is probably in there, and those who went ahead could only lose to it.
    pub fn expire_turns(&mut self) {
        let wanted = self.waiting.values().map(|it| resource(it.request.locks[it.next]));
        let wanted: FxHashSet<_> = wanted.filter(|it| it.0 == Queue::Turn).collect();
        let in_the_way: FxHashSet<_> =
            wanted.iter().filter_map(|&turn| self.turn_in_the_way(turn)).collect();
        for turn in wanted {
            let Some(entry) = self.entries.get_mut(&turn) else { continue };
            let holder = entry.holders_in(|_| true).find(|it| !self.waiting.contains_key(it));
            let seen = std::mem::replace(&mut entry.seen, holder);
            entry.looks = if holder == seen { entry.looks.saturating_add(1) } else { 1 };
            let Some(holder) = holder.filter(|_| in_the_way.contains(&turn)) else { continue };
            let others = self.turn_lengths.iter().filter(|it| *it.0 != holder.member);
            let quickest = others.map(|it| *it.1).min().unwrap_or(0);
            let late_at = match self.is_log_stalled {
                true => TURN_LOOKS_STALLED_MAX,
                false => TURN_LOOKS_MAX.min(2 + 2 * quickest),
            };
            if entry.looks < late_at {
                continue;
            }
            let waiters = entry.queue.iter().map(|it| it.0);
            for party in waiters.filter(|it| it.member == holder.member).collect::<Vec<_>>() {
                self.end_wait(party, |next| Ok((0..next).collect()));
            }
            self.drop_held(holder, false, |held| resource(held.lock) == turn);
        }
        self.settle();
    }

    /// If another member than its holder's waits for `turn`, the turn that must end first: that
    /// one, or the one that its holder queues for, and so on.
    fn turn_in_the_way(&self, turn: Resource) -> Option<Resource> {
        let holder = |turn: &Resource| self.entries.get(turn)?.holders_in(|_| true).next();
        let member = holder(&turn)?.member;
        self.entries[&turn].queue.iter().find(|it| it.0.member != member)?;
        let next = |turn: &Resource| {
            let waiting = self.waiting.get(&holder(turn)?)?;
            Some(resource(waiting.request.locks[waiting.next]))
        };
        // Turns are taken in order, so the chain ends. The bound is for a member that breaks that rule.
        std::iter::successors(Some(turn), next).take(1 + self.waiting.len()).last()
    }

    /// Ends a party's wait with a deadlock. It keeps its locks until it releases them.
    pub fn refuse(&mut self, party: Party, cycle: String) {
        self.end_wait(party, |_| Err(cycle));
        self.settle();
    }

    /// Grants a party the lock that it waits for, ahead of the queue. No holder may be in its way.
    pub fn promote(&mut self, party: Party) {
        if let Some(waiting) = self.withdraw(party) {
            self.grant(party, waiting);
            self.settle();
        }
    }

    /// How many waits have begun. It is the clock for [`waiters_since`](Self::waiters_since).
    pub fn waits(&self) -> u64 {
        self.waits
    }

    /// The parties that have been waiting for one lock, other than a turn, since that count of waits.
    pub fn waiters_since(&self, waits: u64) -> impl Iterator<Item = Party> {
        self.waiting.keys().copied().filter(move |&party| self.wanted(party, waits).is_some())
    }

    /// The count of waits at which a party's wait began.
    pub fn waiting_since(&self, party: Party) -> Option<u64> {
        self.waiting.get(&party).map(|it| it.since)
    }

    /// The lock that a party waits for, if it is among [`waiters_since`](Self::waiters_since).
    pub fn wanted(&self, party: Party, waits: u64) -> Option<Lock> {
        let waiting = self.waiting.get(&party).filter(|it| it.since < waits)?;
        Some(waiting.request.locks[waiting.next]).filter(|lock| lock.mode != LockMode::Turn)
    }

    /// The members whose locks another member waits for, or has skipped since the last call.
    pub fn take_members_in_the_way(&mut self) -> BTreeSet<MemberId> {
        let mut members = std::mem::take(&mut self.skipped_for);
        let mut seen = FxHashSet::default();
        for &party in self.waiting.keys() {
            if let Some(lock) = self.wanted(party, u64::MAX)
                && seen.insert((party.member, lock.key, lock.mode))
            {
                members.extend(self.foreign_holders(party, lock));
            }
        }
        members
    }

    /// Whether a lock that `member` holds is in the way of one that `party` asks for.
    pub fn is_kept_out_by(&self, member: MemberId, party: Party, request: &LockRequest) -> bool {
        request.locks.iter().any(|&lock| {
            let folds = self.folds.in_the_way(request.table, party, lock);
            let mut members =
                self.foreign_holders(party, lock).chain(folds.map(|it| it.party.member));
            members.any(|it| it == member)
        })
    }

    fn foreign_holders(&self, party: Party, lock: Lock) -> impl Iterator<Item = MemberId> {
        let entry = self.entries.get(&resource(lock)).into_iter();
        let holders = entry.flat_map(move |it| it.conflicting_holders(party, lock.mode));
        holders.map(|it| it.member).filter(move |&it| it != party.member)
    }

    pub fn holders(&self, lock: Lock) -> impl Iterator<Item = Party> {
        let entry = self.entries.get(&resource(lock));
        entry.into_iter().flat_map(move |it| it.holders_in(move |mode| mode == lock.mode))
    }

    /// Every lock that is wanted, and then every lock that is held. Table locks are listed by
    /// their modes only while they are wanted, since `pg_locks` has those that are held.
    pub fn list(&self) -> impl Iterator<Item = LockListing> {
        let row = |party: Party, lock, table, blockers: Vec<Party>| LockListing {
            member: party.member,
            pid: party.owner.pid.abs(),
            lock,
            table,
            blocked_by: blockers.iter().map(|it| (it.member, it.owner.pid.abs())).collect(),
        };
        let all = self.blockers();
        let wanted = self.waiting.iter().map(move |(&party, waiting)| {
            let lock = waiting.request.locks[waiting.next];
            let blockers = all.of(party).take(BLOCKERS_LISTED_MAX).collect();
            row(party, lock, waiting.request.table.or_else(|| self.table_of(party, lock)), blockers)
        });
        let held = self.held.iter().flat_map(move |(&party, held)| {
            let listed = held.iter().filter(|it| !matches!(it.lock.mode, LockMode::Table(..)));
            listed.map(move |it| row(party, it.lock, it.table, Vec::new()))
        });
        wanted.chain(held)
    }

    /// The key that names the table which a lock is on, if any does. For a ticket, that is the first of its request.
    fn table_of(&self, party: Party, lock: Lock) -> Option<Key> {
        let mut held =
            self.held.get(&party).filter(|_| stands_aside(lock.mode)).into_iter().flatten();
        let asked = held.find(|it| ticket(party.owner, it.number) == lock.key);
        (!lock.mode.is_advisory()).then(|| asked.map_or(lock.key, |it| it.lock.key))
    }

    fn admits(&self, party: Party, lock: Lock) -> bool {
        self.entries.get(&resource(lock)).is_none_or(|it| it.admits(party, lock.mode, usize::MAX))
    }

    fn hold(&mut self, party: Party, held: Held) {
        if stands_aside(held.lock.mode) {
            return;
        }
        self.entries.entry(resource(held.lock)).or_default().add_holder(party, held.lock.mode);
        self.row_changes.extend(is_on_rows(held.lock).then_some((party, held.lock, true)));
        self.held.entry(party).or_default().push(held);
    }

    /// Takes a request's locks from index `from` on, until one must be waited for. It has an
    /// `arrival` if it has waited for an earlier one.
    fn advance(&mut self, party: Party, request: LockRequest, from: usize, arrival: Option<u64>) {
        let mut granted = request.locks.len();
        for (next, &lock) in request.locks.iter().enumerate().skip(from) {
            self.unfold_for(party, request.table, lock);
            if self.admits(party, lock) {
                self.hold(party, Held::of(&request, lock));
                continue;
            }
            if matches!(request.policy, WaitPolicy::WhileFree { waited_for } if next >= waited_for as usize)
            {
                granted = next;
                let holder = self.foreign_holders(party, lock).next();
                self.skipped_for.extend(holder);
                break;
            }
            // Whoever has all rows of a table may yet ask for the very row that this request has got.
            if lock.mode == LockMode::AllRows(Sharing::Shared) {
                self.drop_held(party, false, |held| held.number == request.number);
            }
            let entry = self.entries.entry(resource(lock)).or_default();
            // It passes those who came while it waited for its earlier turns. At the back it would
            // keep all who queue for those waiting through this whole queue, one after the other.
            let place = arrival.filter(|_| lock.mode == LockMode::Turn).map(|arrival| {
                let is_earlier = |it: &(Party, _)| self.waiting[&it.0].arrival < arrival;
                entry.queue.iter().rposition(is_earlier).map_or(0, |last| last + 1)
            });
            entry.enqueue(party, lock.mode, place);
            let (since, arrival) = (self.waits, arrival.unwrap_or(self.waits));
            self.waiting.insert(party, Waiting { request, next, since, arrival });
            self.waits += 1;
            return self.unchecked.extend(self.held.contains_key(&party).then_some(party));
        }
        self.everywhere.add(party, request.number, &request.locks);
        let outcome = Ok((0..granted as u32).collect());
        self.decide(party, request, arrival.is_some(), outcome);
    }

    /// Gives a party that has left the queue the lock that it waited for.
    fn grant(&mut self, party: Party, Waiting { request, next, arrival, .. }: Waiting) {
        if !matches!(request.policy, WaitPolicy::Block | WaitPolicy::WhileFree { .. }) {
            return self.start(party, request, |_| false);
        }
        let lock = request.locks[next];
        self.hold(party, Held::of(&request, lock));
        let from = if lock.mode == LockMode::AllRows(Sharing::Shared) { 0 } else { next + 1 };
        self.advance(party, request, from, Some(arrival));
    }

    fn withdraw(&mut self, party: Party) -> Option<Waiting> {
        let waiting = self.waiting.remove(&party)?;
        let wanted = resource(waiting.request.locks[waiting.next]);
        let entry = self.entries.entry(wanted).or_default();
        // Mostly it is the first, whose time is up, or the last, who is a victim.
        let length = entry.queue.len();
        let mut places = (0..length).flat_map(|it| [it, length - 1 - it]);
        entry.dequeue(
            places.find(|&at| entry.queue[at].0 == party).expect("a waiter is in its queue"),
        );
        self.changed.push(wanted);
        Some(waiting)
    }

    /// `outcome` is given the number of locks that the request has got.
    fn end_wait(&mut self, party: Party, outcome: impl FnOnce(u32) -> Result<Vec<u32>, String>) {
        if let Some(Waiting { request, next, .. }) = self.withdraw(party) {
            let outcome = outcome(next as u32);
            self.decide(party, request, true, outcome);
        }
    }

    fn drop_held(&mut self, party: Party, is_barrier: bool, goes: impl Fn(&Held) -> bool) {
        let Some(held) = self.held.get_mut(&party) else { return };
        let mut turn_length = None;
        for Held { lock, number, .. } in held.extract_if(.., |held| goes(held)) {
            let entry = self.entries.entry(resource(lock)).or_default();
            entry.remove_holder(party, lock.mode);
            self.row_changes.extend(is_on_rows(lock).then_some((party, lock, false)));
            self.everywhere.remove(party, number, lock);
            if lock.mode == LockMode::FOR_NO_KEY_UPDATE
                && self.folds.remove(lock.key, party, number)
                && is_barrier
            {
                self.releases.record_all();
            }
            if lock.mode == LockMode::Turn {
                let looks = if entry.seen == Some(party) { entry.looks } else { 0 };
                turn_length = turn_length.max(Some(looks.min(TURN_LOOKS_MAX)));
            }
            // Those who only use a table would otherwise have to look for its lockers' claims.
            if is_barrier
                || matches!(lock.mode, LockMode::Table(it, TablePurpose::Hold) if it > TableMode::RowExclusive)
            {
                self.releases.record(party, lock);
            }
            self.changed.push(resource(lock));
        }
        if held.is_empty() {
            self.held.remove(&party);
            if party.owner.pid == 0 {
                self.lenders.retain(|_, lender| *lender != party);
            }
        }
        if let Some(looks) = turn_length {
            // One turn that is given up early says little.
            let length = self.turn_lengths.entry(party.member).or_default();
            *length = looks.max(length.saturating_sub(1));
        }
    }

    /// Grants what the changes so far allow, in the order of each queue.
    fn settle(&mut self) {
        while let Some(changed) = self.changed.pop() {
            let mut place = 0;
            while let Some(entry) = self.entries.get_mut(&changed) {
                let is_waiting = |party| {
                    let waiting = self.waiting.get(&party);
                    waiting.is_some_and(|it| resource(it.request.locks[it.next]) == changed)
                };
                let from = if entry.is_shut(is_waiting) { entry.queue.len() } else { place };
                let mut waiters = entry.queue.iter().enumerate().skip(from);
                let found = waiters.find(|&(at, &(party, mode))| entry.admits(party, mode, at));
                let Some((at, &(party, mode))) = found else {
                    if entry.holders.is_empty() && entry.queue.is_empty() {
                        self.entries.remove(&changed);
                    }
                    break;
                };
                entry.dequeue(at);
                entry.is_passed &= mode == LockMode::PLACE && !entry.queue.is_empty();
                let waiting = self.waiting.remove(&party).expect("a party in a queue waits");
                self.grant(party, waiting);
                place = at;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Owner 21 is the first of member 2.
    fn ask(table: &mut Table, serial: u64) {
        ask_for(table, serial, &[2]);
    }

    fn ask_for(table: &mut Table, serial: u64, keys: &[u64]) {
        let lock = |&key: &u64| Lock { key: Key::from_hash(key), mode: LockMode::Turn };
        let locks = keys.iter().map(lock).collect();
        let (owner, scope) = (LockOwner { pid: 0, serial }, LockScope::Transaction);
        let request = LockRequest::new(owner, 0, scope, WaitPolicy::Block, locks);
        table.acquire(MemberId(serial / 10), request);
    }

    fn end(table: &mut Table, serial: u64) {
        let (owner, scope) = (LockOwner { pid: 0, serial }, LockScope::Transaction);
        let release = LockRelease { owner, scope, requests: 0..=0, is_barrier: false };
        table.release(MemberId(serial / 10), &release);
    }

    fn answered(table: &mut Table) -> Vec<u64> {
        table.decisions.drain(..).map(|it| it.party.owner.serial).collect()
    }

    #[test]
    fn a_wait_for_the_present_holders_stops_nobody_and_is_not_starved() {
        let mut table = Table::default();
        let ask = |table: &mut Table, serial, mode| {
            let locks = vec![Lock { key: Key::from_hash(2), mode }];
            let (owner, scope) = (LockOwner { pid: 0, serial }, LockScope::Transaction);
            let request = LockRequest::new(owner, 0, scope, WaitPolicy::Block, locks);
            table.acquire(MemberId(serial / 10), request);
        };
        let rows = LockMode::Table(TableMode::RowShare, TablePurpose::Hold);
        [21, 22].into_iter().for_each(|serial| ask(&mut table, serial, rows));
        ask(&mut table, 12, LockMode::Table(TableMode::Exclusive, TablePurpose::AwaitHolders));
        end(&mut table, 21);
        [21, 31].into_iter().for_each(|serial| ask(&mut table, serial, rows));
        assert_eq!(answered(&mut table), [21, 22, 21, 31]);
        end(&mut table, 22);
        assert_eq!(answered(&mut table), [12]);
        [21, 31].into_iter().for_each(|serial| end(&mut table, serial));
        assert!(table.entries.is_empty() && table.held.is_empty());
    }

    /// Asks for rows in one mode. Owner 21 is the first of member 2, and its process id is its number.
    fn ask_rows(table: &mut Table, serial: u64, mode: LockMode, keys: &[u64]) -> Party {
        let pid = if mode == LockMode::PLACE { 0 } else { serial as i32 };
        let party = Party { member: MemberId(serial / 10), owner: LockOwner { pid, serial } };
        let locks = keys.iter().map(|&key| Lock { key: Key::from_hash(key), mode }).collect();
        let (owner, scope, policy) = (party.owner, LockScope::Transaction, WaitPolicy::Block);
        table.acquire(party.member, LockRequest::new(owner, 0, scope, policy, locks));
        party
    }

    fn release_rows(table: &mut Table, Party { member, owner }: Party) {
        let scope = LockScope::Transaction;
        table.release(member, &LockRelease { owner, scope, requests: 0..=0, is_barrier: false });
    }

    #[test]
    fn a_place_passes_the_queue_once_and_gives_way_to_its_backend() {
        let mut table = Table::default();
        let [first, second] =
            [11, 12].map(|it| ask_rows(&mut table, it, LockMode::FOR_UPDATE, &[2]));
        let place = ask_rows(&mut table, 21, LockMode::PLACE, &[2]);
        release_rows(&mut table, first);
        table.lend(place, 22);
        let backend = ask_rows(&mut table, 22, LockMode::WRITE_NO_KEY, &[2]);
        let next_place = ask_rows(&mut table, 31, LockMode::PLACE, &[2]);
        [backend, second, next_place].into_iter().for_each(|it| release_rows(&mut table, it));
        assert_eq!(answered(&mut table), [11, 21, 22, 12, 31]);
        assert!(table.entries.is_empty() && table.lenders.is_empty());
    }

    #[test]
    fn a_place_is_in_no_deadlock() {
        let mut table = Table::default();
        ask_rows(&mut table, 11, LockMode::FOR_UPDATE, &[2]);
        let place = ask_rows(&mut table, 21, LockMode::PLACE, &[4]);
        table.lend(place, 22);
        ask_rows(&mut table, 11, LockMode::FOR_UPDATE, &[4]);
        ask_rows(&mut table, 22, LockMode::FOR_UPDATE, &[2]);
        assert_eq!(answered(&mut table), [11, 21, 11]);

        ask_rows(&mut table, 31, LockMode::PLACE, &[6, 2]);
        let closer = ask_rows(&mut table, 11, LockMode::FOR_UPDATE, &[6]);
        crate::deadlock::Graph::new(u64::MAX).break_cycles_through(&mut table, closer);
        assert!(
            matches!(&table.decisions[..], [it] if it.party.owner.serial == 31 && it.outcome.is_err())
        );
    }

    #[test]
    fn a_members_turns_come_in_runs_that_cannot_starve_the_others() {
        let (mut table, mut order) = (Table::default(), Vec::new());
        [11, 21, 12, 31, 22, 13].into_iter().for_each(|serial| ask(&mut table, serial));
        while let [serial] = answered(&mut table)[..] {
            order.push(serial);
            if serial == 21 {
                ask(&mut table, 23);
            }
            end(&mut table, serial);
        }
        assert_eq!(order, [11, 21, 22, 12, 13, 31, 23]);
        assert!(table.entries.is_empty());
    }

    #[test]
    fn a_turn_that_is_held_at_two_looks_takes_its_member_out_of_the_queue() {
        let mut table = Table::default();
        [11, 12, 21, 22].into_iter().for_each(|serial| ask(&mut table, serial));
        table.expire_turns();
        assert_eq!(answered(&mut table), [11]);
        table.expire_turns();
        assert_eq!(answered(&mut table), [12, 21]);
        (0..3).for_each(|_| table.expire_turns());
        assert_eq!(answered(&mut table), [], "no other member waits");
    }

    /// Members 1, 2 and 3 take turns that would last through so many looks. Returns whose are taken away.
    fn late_members(lengths: [u32; 3]) -> BTreeSet<u64> {
        let (mut table, mut late) = (Table::default(), BTreeSet::new());
        [11, 21, 31].into_iter().for_each(|serial| ask(&mut table, serial));
        for round in 0..30 {
            let serial = answered(&mut table)[0];
            for _ in 0..lengths[serial as usize / 10 - 1] {
                if table.decisions.is_empty() {
                    table.expire_turns();
                }
            }
            late.extend((round >= 9 && !table.decisions.is_empty()).then_some(serial / 10));
            end(&mut table, serial);
            ask(&mut table, serial);
        }
        late
    }

    #[test]
    fn a_turn_is_late_by_the_measure_of_the_quickest_other_member() {
        assert_eq!(late_members([3, 3, 3]), [].into());
        assert_eq!(late_members([0, 0, 2]), [3].into());
        assert_eq!(late_members([0, 2, 2]), [2, 3].into());
        assert_eq!(late_members([1, 1, 4]), [3].into());
        assert_eq!(late_members([TURN_LOOKS_MAX; 3]), [1, 2, 3].into());
    }

    #[test]
    fn a_holder_keeps_its_turn_while_it_queues_for_its_next() {
        let mut table = Table::default();
        [31, 32, 33].into_iter().for_each(|serial| ask_for(&mut table, serial, &[4]));
        ask_for(&mut table, 11, &[2, 4]);
        [21, 12].into_iter().for_each(|serial| ask(&mut table, serial));
        for serial in [31, 32, 33, 11, 21, 12] {
            table.expire_turns();
            assert_eq!(answered(&mut table), [serial]);
            end(&mut table, serial);
        }
    }

    /// Six clients want each pair of three rows, and ask again as soon as they have had their turn.
    #[test]
    fn those_who_wait_for_a_first_turn_are_not_starved_at_their_second() {
        let (mut table, mut served) = (Table::default(), [0; 3]);
        let pair = |serial: u64| serial as usize % 10 / 2;
        let ask = |table: &mut Table, it| ask_for(table, it, &[[2, 4], [2, 6], [4, 6]][pair(it)]);
        (10..40).filter(|it| it % 10 < 6).for_each(|serial| ask(&mut table, serial));
        for _ in 0..600 {
            let [serial] = answered(&mut table)[..] else { panic!("any two share a row") };
            served[pair(serial)] += 1;
            end(&mut table, serial);
            ask(&mut table, serial);
        }
        assert!(served.iter().all(|&count| count >= 120), "{served:?}");
    }

    #[test]
    fn a_turn_outlasts_a_stall_of_the_log_but_not_for_ever() {
        for (stalled_looks, is_late) in [(20, false), (TURN_LOOKS_STALLED_MAX, true)] {
            let mut table = Table { is_log_stalled: true, ..Table::default() };
            [11, 12, 21].into_iter().for_each(|serial| ask(&mut table, serial));
            (0..stalled_looks).for_each(|_| table.expire_turns());
            assert_eq!(answered(&mut table) != [11], is_late);
        }
    }

    #[test]
    fn a_member_that_waits_for_itself_does_not_keep_a_turn_from_another() {
        let mut table = Table::default();
        ask_for(&mut table, 11, &[4]);
        ask_for(&mut table, 12, &[2, 4]);
        ask(&mut table, 21);
        (0..4).for_each(|_| table.expire_turns());
        assert_eq!(answered(&mut table), [11, 12, 21]);
    }
}
