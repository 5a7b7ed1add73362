//! Finds cycles in the graph of waits, and breaks them.
//!
//! A waiter points to the holders in its way. Only if there are none does it point to those ahead
//! of it in the queue. A cycle through such an edge is broken by letting that waiter go first, as
//! PostgreSQL reorders a queue. The same goes for a queue within a member. Any other is a deadlock.

use std::collections::BTreeMap;

use interlock_link::{Lock, LockMode, Sharing, TablePurpose};
use interlock_writeset::{Key, LockOwner, MemberId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::protocol::LocalWait;
use crate::table::{Blockers, Party, Table};

/// Edges of a cycle that its description names.
const EDGES_DESCRIBED_MAX: usize = 16;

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
        let mut waiters: Vec<_> = table.waiters_since(self.waits).collect();
        waiters.sort_by_key(|&party| {
            let mode = table.wanted(party, self.waits).map(|it| it.mode);
            let is_for_users = party.owner.pid >= 0
                && matches!(mode, Some(LockMode::Table(_, TablePurpose::AwaitHolders)));
            (is_for_users, std::cmp::Reverse(table.waiting_since(party)))
        });
        for party in waiters {
            self.break_cycles_through(table, party);
        }
    }

    /// If there is a deadlock, `start` is its victim, but for two cases. A statement goes before a `COMMIT`,
    /// whose failure some drivers take for success. And one that a coarse fold keeps out goes before its
    /// holder, who would otherwise never get through a busy table. If that is committing, one that waits at a statement
    /// is preferred, since some drivers take a failed `COMMIT` for success.
    pub fn break_cycles_through(&mut self, table: &mut Table, start: Party) {
        while table.wanted(start, self.waits).is_some()
            && let Some(mut cycle) = self.cycle_through(table, start)
        {
            let is_queued = |(waiter, next): &(_, _)| {
                self.queued.get(waiter).is_some_and(|it| it.contains(next))
            };
            if let Some((waiter, _)) = steps(&cycle).find(is_queued) {
                self.queued.remove(&waiter);
                self.passes.push(waiter);
                continue;
            }
            let wants_place = |&&party: &&Party| {
                table.wanted(party, self.waits).is_some_and(|it| it.mode == LockMode::PLACE)
            };
            // Its transaction has not begun, and can do without.
            if let Some(&party) = cycle.iter().find(wants_place) {
                table.refuse(party, String::new());
                continue;
            }
            let only_queues =
                |&&party: &&Party| matches!(self.blockers(table, party), Some(Blockers::Queue(_)));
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
            let blockers = workers.iter().flat_map(|&worker| self.successors(table, worker));
            // The edges between a job and its workers go both ways, and are no waits.
            let mut untried: Vec<_> =
                blockers.filter(|it| !self.workers.contains_key(it)).collect();
            let mut visited = FxHashSet::default();
            while let Some(party) = untried.pop() {
                if party == job {
                    return true;
                } else if visited.insert(party) {
                    untried.extend(self.successors(table, party));
                }
            }
            false
        };
        self.workers.iter().filter(is_in_cycle).map(|(&job, &(key, _))| (job, key)).collect()
    }

    fn blockers(&self, table: &Table, party: Party) -> Option<Blockers> {
        table.wanted(party, self.waits).map(|lock| table.blockers(party, lock))
    }

    fn successors(&self, table: &Table, party: Party) -> Vec<Party> {
        let mut successors = match self.blockers(table, party) {
            Some(Blockers::Holders(parties) | Blockers::Queue(parties)) => parties,
            None => Vec::new(),
        };
        successors.extend(self.reported.get(&party).into_iter().flatten());
        successors.extend(self.queued.get(&party).into_iter().flatten());
        successors
    }

    /// A depth-first search. Each party of the result waits for the next, and the last for `start`.
    fn cycle_through(&self, table: &Table, start: Party) -> Option<Vec<Party>> {
        let mut visited = FxHashSet::default();
        let mut path = vec![(start, self.successors(table, start))];
        while let Some((_, untried)) = path.last_mut() {
            match untried.pop() {
                Some(next) if next == start => return Some(path.iter().map(|it| it.0).collect()),
                Some(next) if visited.insert(next) => {
                    path.push((next, self.successors(table, next)))
                }
                Some(_) => {}
                None => drop(path.pop()),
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
        LocalTransaction, LockRequest, LockScope, TableMode, TableRequest, WaitPolicy, ticket,
    };

    use super::*;
    use crate::channel::Channel;
    use crate::everywhere::{Duties, Findings};
    use crate::protocol::{ToManager, ToProxy};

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
}
