//! Finds cycles in the graph of waits, and breaks them.
//!
//! A waiter points to the holders in its way. Only if there are none does it point to those ahead
//! of it in the queue. A cycle through such an edge is broken by letting that waiter go first, as
//! PostgreSQL reorders a queue. The same goes for a queue within a member. Any other is a deadlock.
//!
//! This runs on the thread that certifies. So a new wait's search has a constant number of steps, and a
//! search among all waits a number that grows only with the waiters and the holders.

use std::collections::BTreeMap;

use interlock_link::{Lock, LockMode, Sharing, TablePurpose};
use interlock_writeset::{Key, LockOwner, MemberId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::components::components;
use crate::protocol::LocalWait;
use crate::table::{Party, Table, Walk};

/// Edges of a cycle that its description names.
const EDGES_DESCRIBED_MAX: usize = 16;

/// Steps of the search from a new wait. A cycle that it misses is left to the next search among all waits.
const NEW_WAIT_STEPS_MAX: usize = 256;

/// Steps for each waiter and holder, after which a search among all waits leaves further cycles to the next.
const STEPS_PER_NODE_MAX: usize = 64;

/// Where a search may go, and how far.
struct Bounds {
    /// For each party that is in a cycle, a number that all in its cycles share. Without them it goes anywhere.
    components: Option<FxHashMap<Party, usize>>,
    steps_left: usize,
}

impl Bounds {
    fn may_share_cycle(&self, one: Party, other: Party) -> bool {
        self.components.as_ref().is_none_or(|it| it.get(&one) == it.get(&other))
    }
}

/// The waits that count in one search.
pub struct Graph {
    /// Waits in the table count if they began before this count of waits. Reports from members are
    /// each of another moment, so only a wait that lasted through all of them can be relied on.
    waits: u64,
    reported: FxHashMap<Party, Vec<Party>>,
    /// The reported waits that are only for a place in a queue.
    queued: FxHashMap<Party, Vec<Party>>,
    /// For each job's transaction, the key that it holds as `Running`, and its workers.
    workers: BTreeMap<Party, (Key, Vec<Party>)>,
    /// Those in `queued` that their members must let go first.
    pub passes: Vec<Party>,
}

impl Graph {
    /// Has the table's waits that began before this count.
    pub fn new(waits: u64) -> Self {
        let (reported, queued, workers) = Default::default();
        Self { waits, reported, queued, workers, passes: Vec::new() }
    }

    pub fn add(&mut self, table: &Table, member: MemberId, wait: LocalWait<LockOwner>) {
        let party = |owner| Party { member, owner };
        match wait {
            LocalWait::Backend { waiter, blocker } => {
                self.reported.entry(party(waiter)).or_default().push(party(blocker));
            }
            LocalWait::Queued { waiter, blocker } => {
                self.queued.entry(party(waiter)).or_default().push(party(blocker));
            }
            LocalWait::Worker { key, worker } => {
                for holder in table.holders(Lock { key, mode: LockMode::Job(Sharing::Exclusive) }) {
                    self.workers.entry(holder).or_insert((key, Vec::new())).1.push(party(worker));
                    // A worker keeps its locks until the job ends, which takes every other worker.
                    self.reported.entry(holder).or_default().push(party(worker));
                    self.reported.entry(party(worker)).or_default().push(holder);
                }
            }
            LocalWait::Behind { key, worker } => {
                for holder in table.holders(Lock { key, mode: LockMode::Job(Sharing::Exclusive) }) {
                    self.reported.entry(holder).or_default().push(party(worker));
                }
            }
        }
    }

    /// One who waits for a table's users is the last choice of victim. Each of them may close a cycle with
    /// it, so it would never get a busy table. Otherwise the latest waiter is the first choice.
    pub fn break_all_cycles(&mut self, table: &mut Table) {
        let (components, nodes) = self.parties_in_cycles(table);
        let waiters = table.waiters_since(self.waits).filter(|it| components.contains_key(it));
        let mut waiters: Vec<_> = waiters.collect();
        waiters.sort_by_key(|&party| {
            let mode = table.wanted(party, self.waits).map(|it| it.mode);
            let is_for_users = party.owner.pid >= 0
                && matches!(mode, Some(LockMode::Table(_, TablePurpose::AwaitHolders)));
            (is_for_users, std::cmp::Reverse(table.waiting_since(party)))
        });
        let steps_left = NEW_WAIT_STEPS_MAX + STEPS_PER_NODE_MAX * nodes;
        let mut bounds = Bounds { components: Some(components), steps_left };
        for party in waiters {
            self.break_cycles_within(table, party, &mut bounds);
        }
    }

    /// Returns [`Bounds::components`], and the size of the graph. That has a node for each party, and one for each
    /// place in a list of blockers, which leads to its party and to the place before it.
    fn parties_in_cycles(&self, table: &Table) -> (FxHashMap<Party, usize>, usize) {
        let (blockers, mut nodes) = (table.blockers(), FxHashMap::default());
        let local = || self.reported.iter().chain(&self.queued);
        // One who waits for nobody is in no cycle.
        for party in table.waiters_since(self.waits).chain(local().map(|it| *it.0)) {
            let next = nodes.len();
            nodes.entry(party).or_insert(next);
        }
        let (mut successors, mut starts) = (vec![Vec::new(); nodes.len()], Vec::new());
        for list in &blockers.lists {
            starts.push(successors.len());
            for (place, party) in list.iter().enumerate() {
                let before = (place > 0).then(|| successors.len() - 1);
                successors.push(before.into_iter().chain(nodes.get(party).copied()).collect());
            }
        }
        for party in table.waiters_since(self.waits) {
            let (list, length) = blockers.waiters[&party];
            successors[nodes[&party]].extend((length > 0).then(|| starts[list] + length - 1));
        }
        for (party, others) in local() {
            successors[nodes[party]].extend(others.iter().filter_map(|it| nodes.get(it)));
        }
        let (component, mut sizes) = (components(&successors), vec![0; successors.len()]);
        component[..nodes.len()].iter().for_each(|&it| sizes[it] += 1);
        // A holder that wants a stronger mode is in its own list of blockers, which is no cycle.
        let is_in_cycle =
            |node: usize| sizes[component[node]] > 1 || successors[node].contains(&node);
        let in_cycles = nodes.into_iter().filter(|it| is_in_cycle(it.1));
        (in_cycles.map(|(party, node)| (party, component[node])).collect(), successors.len())
    }

    /// Looks near a party that has just begun to wait.
    pub fn break_cycles_through(&mut self, table: &mut Table, start: Party) {
        let mut bounds = Bounds { components: None, steps_left: NEW_WAIT_STEPS_MAX };
        self.break_cycles_within(table, start, &mut bounds);
    }

    /// If there is a deadlock, `start` is its victim, but for two cases. A statement goes before a `COMMIT`,
    /// whose failure some drivers take for success. And one that a coarse fold keeps out goes before its
    /// holder, who would otherwise never get through a busy table.
    fn break_cycles_within(&mut self, table: &mut Table, start: Party, bounds: &mut Bounds) {
        while self.waits_in(table, start)
            && bounds.steps_left > 0
            && let Some(mut cycle) = self.cycle_through(table, start, bounds)
        {
            let is_queued = |(waiter, next): &(_, _)| {
                self.queued.get(waiter).is_some_and(|it| it.contains(next))
            };
            if let Some((waiter, _)) = steps(&cycle).find(is_queued) {
                self.queued.remove(&waiter);
                self.passes.push(waiter);
                continue;
            }
            let is_optional =
                |&&party: &&Party| self.waits_in(table, party) && table.can_do_without(party);
            if let Some(&party) = cycle.iter().find(is_optional) {
                table.refuse(party, String::new());
                continue;
            }
            let only_queues =
                |&&party: &&Party| self.waits_in(table, party) && table.only_queues(party);
            if let Some(&party) = cycle.iter().find(only_queues) {
                table.promote(party);
                continue;
            }
            // It opens its tables again, and waits for their users with nobody behind it.
            if let Some((_, closer)) = steps(&cycle).find(|it| table.is_behind_closing(it.0, it.1))
            {
                table.refuse(closer, String::new());
                continue;
            }
            let can_be_refused = |&at: &usize| at == 0 || self.waits_for_rows(table, cycle[at]);
            let cost =
                |&at: &usize| (table.is_committing(cycle[at]), !table.is_closed_out(cycle[at]));
            let victim = (0..cycle.len()).filter(can_be_refused).min_by_key(cost).unwrap_or(0);
            cycle.rotate_left(victim);
            table.refuse(cycle[0], self.describe(table, &cycle));
        }
    }

    fn waits_for_rows(&self, table: &Table, party: Party) -> bool {
        table
            .wanted(party, self.waits)
            .is_some_and(|it| matches!(it.mode, LockMode::Row(..) | LockMode::AllRows(_)))
    }

    /// The transactions and keys of the jobs that wait for themselves: one of their workers waits for
    /// somebody who cannot go on before the job ends. Nobody in such a cycle need wait in the table.
    pub fn jobs_in_cycles(&self, table: &Table) -> Vec<(Party, Key)> {
        let is_in_cycle = |&(&job, (_, workers)): &(&Party, &(Key, Vec<Party>))| {
            let of_worker = |&worker| self.successors(table, worker, &mut Walk::default());
            let blockers = workers.iter().flat_map(of_worker).flatten();
            // The edges between a job and its workers go both ways, and are no waits.
            let mut untried: Vec<_> =
                blockers.filter(|it| !self.workers.contains_key(it)).collect();
            let (mut visited, mut walk) = (FxHashSet::default(), Walk::default());
            while let Some(party) = untried.pop() {
                if party == job {
                    return true;
                } else if visited.insert(party) {
                    untried.extend(self.successors(table, party, &mut walk).flatten());
                }
            }
            false
        };
        self.workers.iter().filter(is_in_cycle).map(|(&job, &(key, _))| (job, key)).collect()
    }

    fn waits_in(&self, table: &Table, party: Party) -> bool {
        table.wanted(party, self.waits).is_some()
    }

    /// See [`Table::blockers_of`].
    fn successors<'a>(
        &'a self,
        table: &'a Table,
        party: Party,
        walk: &mut Walk,
    ) -> impl Iterator<Item = Option<Party>> + use<'a> {
        let local = [&self.queued, &self.reported].map(|it| it.get(&party)).into_iter().flatten();
        let in_table = self.waits_in(table, party).then(|| table.blockers_of(party, walk));
        local
            .flat_map(|it| it.iter().rev().copied().map(Some))
            .chain(in_table.into_iter().flatten())
    }

    /// A depth-first search. Each party of the result waits for the next, and the last for `start`.
    ///
    /// Within a component it runs to its end, so that each search among all waits breaks a cycle if there is one.
    fn cycle_through(
        &self,
        table: &Table,
        start: Party,
        bounds: &mut Bounds,
    ) -> Option<Vec<Party>> {
        let (mut visited, mut walk) = (FxHashSet::default(), Walk::default());
        let mut path = vec![(start, self.successors(table, start, &mut walk))];
        while let Some((_, untried)) = path.last_mut()
            && (bounds.steps_left > 0 || bounds.components.is_some())
        {
            bounds.steps_left = bounds.steps_left.saturating_sub(1);
            let Some(next) = untried.next() else {
                path.pop();
                continue;
            };
            let Some(next) = next.filter(|&it| bounds.may_share_cycle(start, it)) else { continue };
            if next == start {
                return Some(path.iter().map(|it| it.0).collect());
            } else if self.waits_in(table, next) && table.waits_for_holder(next, start) {
                return Some(path.iter().map(|it| it.0).chain([next]).collect());
            } else if visited.insert(next) {
                path.push((next, self.successors(table, next, &mut walk)));
            }
        }
        None
    }

    fn describe(&self, table: &Table, cycle: &[Party]) -> String {
        let backends: Vec<_> = cycle.iter().copied().filter(|it| it.owner.pid >= 0).collect();
        let lines = steps(&backends).take(EDGES_DESCRIBED_MAX).map(|(waiter, blocker)| {
            let wanted = match table.wanted(waiter, self.waits) {
                // Not its key, from which a row's values could be found.
                Some(Lock { mode, .. }) => mode.name().to_owned(),
                None => "a local lock".into(),
            };
            let Party { member, owner: LockOwner { pid, .. } } = waiter;
            format!("Process {pid} on member {member} waits for {wanted}; blocked by {blocker}.")
        });
        lines.collect::<Vec<_>>().join("\n")
    }
}

/// Each party of a cycle, with the one that it waits for.
fn steps(cycle: &[Party]) -> impl Iterator<Item = (Party, Party)> {
    cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1))
}

#[cfg(test)]
mod tests {
    use interlock_link::{
        LocalTransaction, LockRelease, LockRequest, LockScope, TableMode, TableRequest, WaitPolicy,
        ticket,
    };

    use super::*;
    use crate::channel::Channel;
    use crate::everywhere::{Duties, Findings};
    use crate::protocol::{ToManager, ToProxy};
    use crate::table::STEPS;

    const MEMBER: MemberId = MemberId(1);
    const SALE: Key = Key::from_hash(2);
    const SUBJECT: Lock =
        Lock { key: Key::from_hash(4), mode: LockMode::Advisory(Sharing::Exclusive) };
    const CLOSER: i32 = 1;
    const USER: i32 = 2;

    fn owner(pid: i32) -> LockOwner {
        LockOwner { pid, serial: 1 }
    }

    fn ask(table: &mut Table, pid: i32, number: u64, lock: Lock) {
        let (scope, policy) = (LockScope::Transaction, WaitPolicy::Block);
        table.acquire(MEMBER, LockRequest::new(owner(pid), number, scope, policy, vec![lock]));
    }

    /// The closer takes `earlier`, closes the table and waits for its user, who then asks for `wanted`.
    /// Returns who is refused.
    fn refused(earlier: &[Lock], wanted: Lock) -> Vec<i32> {
        let (mut table, mut duties) = (Table::default(), Duties::default());
        let (mode, ticket) = (TableMode::AccessExclusive, ticket(owner(CLOSER), 2));
        earlier.iter().for_each(|&lock| ask(&mut table, CLOSER, 1, lock));
        ask(
            &mut table,
            CLOSER,
            2,
            Lock { key: SALE, mode: LockMode::Table(mode, TablePurpose::Hold) },
        );
        let (member, tables) = (MEMBER, vec![(SALE, mode)]);
        duties.add(TableRequest { ticket, member, owner: owner(CLOSER), is_survey: false, tables });

        let users = [(ticket, vec![LocalTransaction { pid: USER, number: 1 }])].into();
        let (mut sender, mut receiver) = (Channel::default(), Channel::<ToProxy>::default());
        duties.report(&Findings { users, ..Findings::default() }, &mut sender);
        for message in receiver.receive(sender.next_packet().unwrap()) {
            if let ToManager::Declare(owner, holding) = message {
                table.declare(Party { member, owner }, holding);
            }
        }
        ask(
            &mut table,
            CLOSER,
            3,
            Lock { key: ticket, mode: LockMode::Table(mode, TablePurpose::AwaitHolders) },
        );
        ask(&mut table, USER, 1, wanted);

        let mut graph = Graph::new(table.waits());
        duties.waits(owner).into_iter().for_each(|wait| graph.add(&table, MEMBER, wait));
        graph.break_all_cycles(&mut table);
        table
            .decisions
            .iter()
            .filter(|it| it.outcome.is_err())
            .map(|it| it.party.owner.pid)
            .collect()
    }

    #[test]
    fn the_user_of_a_closed_table_is_the_victim_if_it_waits_for_an_earlier_lock_of_the_closer() {
        assert_eq!(refused(&[SUBJECT], SUBJECT), [USER]);
        let queue = Lock { key: SALE, mode: LockMode::TableQueue };
        let weaker = Lock {
            key: SALE,
            mode: LockMode::Table(TableMode::ShareUpdateExclusive, TablePurpose::Hold),
        };
        assert_eq!(refused(&[queue, weaker], queue), [USER]);
    }

    #[test]
    fn the_closer_gives_way_if_the_cycle_is_only_through_its_closing() {
        let queue = Lock { key: SALE, mode: LockMode::TableQueue };
        assert_eq!(refused(&[queue], queue), [CLOSER]);
        assert_eq!(
            refused(
                &[],
                Lock { key: SALE, mode: LockMode::Table(TableMode::RowShare, TablePurpose::Hold) }
            ),
            [CLOSER]
        );
    }

    const TRAIN: Key = Key::from_hash(6);

    fn ask_for_train(table: &mut Table, pid: i32, number: u64, mode: LockMode) {
        ask(table, pid, number, Lock { key: TRAIN, mode });
    }

    fn end(table: &mut Table, pid: i32) {
        let (owner, scope, requests) = (owner(pid), LockScope::Transaction, 0..=u64::MAX);
        table.release(MEMBER, &LockRelease { owner, scope, requests, is_barrier: false });
    }

    fn check_new_waits(table: &mut Table) {
        while let Some(party) = table.unchecked.pop() {
            Graph::new(u64::MAX).break_cycles_through(table, party);
        }
    }

    fn victims(table: &Table) -> Vec<i32> {
        let refused = table.decisions.iter().filter(|it| it.outcome.is_err());
        refused.map(|it| it.party.owner.pid).collect()
    }

    /// Four times the parties may take five times the steps.
    fn assert_is_linear(name: &str, stage: impl Fn(i32) -> Table, work: impl Fn(&mut Table, i32)) {
        let [few, many] = [500, 2_000].map(|count| {
            let (mut table, before) = (stage(count), STEPS.get());
            work(&mut table, count);
            STEPS.get() - before
        });
        assert!(many <= 5 * few, "{name} took {few} steps, and then {many}");
    }

    /// So many share a lock, and as many wait for it, each with a lock of its own in hand. Only the first
    /// waiter wants it alone, unless it is on a row.
    fn crowd(shared: LockMode, alone: LockMode, count: i32) -> Table {
        let mut table = Table::default();
        (1..=count).for_each(|pid| ask_for_train(&mut table, pid, 1, shared));
        for pid in count + 1..=2 * count {
            ask(&mut table, pid, 1, Lock { key: Key::from_hash(8 * pid as u64), ..SUBJECT });
            let mode = if alone.is_on_row() || pid == count + 1 { alone } else { shared };
            ask_for_train(&mut table, pid, 2, mode);
        }
        table
    }

    #[test]
    fn the_work_for_a_crowd_of_waiters_grows_no_faster_than_the_crowd() {
        let at_row = |count| crowd(LockMode::FOR_KEY_SHARE, LockMode::FOR_UPDATE, count);
        let [shared, alone] = [Sharing::Shared, Sharing::Exclusive].map(LockMode::AllRows);
        let at_table = |count| crowd(shared, alone, count);
        for stage in [&at_row as &dyn Fn(i32) -> Table, &at_table] {
            assert_is_linear("the search", stage, |table, _| {
                Graph::new(u64::MAX).break_all_cycles(table);
                assert_eq!(victims(table), []);
            });
            assert_is_linear("checking new waits", stage, |table, _| check_new_waits(table));
            assert_is_linear("the listing", stage, |table, count| {
                let waiters = table.list().filter(|it| !it.blocked_by.is_empty());
                assert_eq!(waiters.count(), count as usize);
            });
        }
        assert_is_linear("serving them", at_row, |table, count| {
            (1..=2 * count).for_each(|pid| end(table, pid));
            assert_eq!(table.decisions.len(), 3 * count as usize);
        });
    }

    #[test]
    fn one_search_ends_the_deadlocks_of_a_crowd_whose_every_holder_wants_the_row_alone() {
        let stage = |count| {
            let mut table = Table::default();
            for (number, mode) in [(1, LockMode::FOR_KEY_SHARE), (2, LockMode::FOR_UPDATE)] {
                (1..=count).for_each(|pid| ask_for_train(&mut table, pid, number, mode));
            }
            table
        };
        assert_is_linear("the search", stage, |table, count| {
            Graph::new(u64::MAX).break_all_cycles(table);
            assert_eq!(victims(table), Vec::from_iter((2..=count).rev()));
        });
    }

    #[test]
    fn a_cycle_that_is_too_long_for_a_new_waits_search_is_left_to_the_next_among_all() {
        let (mut table, count) = (Table::default(), 2 * NEW_WAIT_STEPS_MAX as i32);
        let lock = |pid: i32| Lock { key: Key::from_hash(2 * (pid % count) as u64), ..SUBJECT };
        (1..=count).for_each(|pid| ask(&mut table, pid, 1, lock(pid)));
        (1..=count).for_each(|pid| ask(&mut table, pid, 2, lock(pid + 1)));
        check_new_waits(&mut table);
        assert_eq!(victims(&table), []);
        Graph::new(u64::MAX).break_all_cycles(&mut table);
        assert_eq!(victims(&table), [count]);
    }

    /// A bulk statement has a row and waits for all rows. A sale that has another row then wants that one.
    #[test]
    fn a_try_for_all_rows_gives_way_to_the_request_that_closes_its_cycle() {
        let (bulk, sale) = (1, 2);
        for (named_table, victim) in [(None, bulk), (Some(SALE), sale)] {
            let mut table = Table::default();
            let all_rows = |sharing| Lock { key: SALE, mode: LockMode::AllRows(sharing) };
            ask(&mut table, sale, 1, all_rows(Sharing::Shared));
            ask_for_train(&mut table, bulk, 1, LockMode::WRITE_NO_KEY);
            let (scope, locks) = (LockScope::Transaction, vec![all_rows(Sharing::Exclusive)]);
            let request = LockRequest::new(owner(bulk), 2, scope, WaitPolicy::Block, locks);
            table.acquire(MEMBER, LockRequest { table: named_table, ..request });
            ask_for_train(&mut table, sale, 2, LockMode::WRITE_NO_KEY);
            check_new_waits(&mut table);
            assert_eq!(victims(&table), [victim]);
        }
    }

    #[test]
    fn a_closer_has_an_edge_to_a_user_that_came_after_the_answer() {
        let (mut table, mut duties) = (Table::default(), Duties::default());
        let (mut sender, mut receiver) = (Channel::default(), Channel::<ToProxy>::default());
        let (mode, ticket) = (TableMode::AccessExclusive, ticket(owner(CLOSER), 2));
        let (member, tables) = (MEMBER, vec![(SALE, mode)]);
        duties.add(TableRequest { ticket, member, owner: owner(CLOSER), is_survey: false, tables });
        let verdicts = LocalTransaction { pid: 9, number: 1 };
        let mut report = |table: &mut Table, number| {
            let user = LocalTransaction { pid: USER, number };
            let (users, outlasting) =
                ([(ticket, vec![user, verdicts])].into(), vec![(verdicts, user)]);
            duties.report(&Findings { users, outlasting, ..Findings::default() }, &mut sender);
            for message in receiver.receive(sender.next_packet().unwrap()) {
                match message {
                    ToManager::Declare(owner, it) => table.declare(Party { member, owner }, it),
                    ToManager::Release(release) => table.release(member, &release),
                    _ => {}
                }
            }
        };
        ask(&mut table, CLOSER, 1, SUBJECT);
        report(&mut table, 1);
        let users = Lock { key: ticket, mode: LockMode::Table(mode, TablePurpose::AwaitHolders) };
        ask(&mut table, CLOSER, 3, users);
        report(&mut table, 2);
        ask(&mut table, USER, 1, SUBJECT);

        let mut graph = Graph::new(table.waits());
        duties.waits(owner).into_iter().for_each(|wait| graph.add(&table, MEMBER, wait));
        graph.break_all_cycles(&mut table);
        assert_eq!(victims(&table), [USER]);
    }
}
