//! Finds cycles in the graph of waits, and breaks them.
//!
//! A waiter points to the holders in its way. Only if there are none does it point to those ahead
//! of it in the queue. A cycle through such an edge is broken by letting that waiter go first, as
//! PostgreSQL reorders a queue. So is one through a wait behind a gate, which stands for a place in
//! such a queue. Any other is a deadlock.
//!
//! A transaction and its workers on all members count as one party, since they end together.

use interlock_link::Lock;
use interlock_writeset::{Key, LockOwner, MemberId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::protocol::{CycleBreak, LocalWait};
use crate::table::{GlobalOwner, LockTable, WaitsFor};

/// Edges of a cycle that its description names.
const EDGES_DESCRIBED_MAX: usize = 16;

/// The waits that count in one search.
pub struct WaitGraph {
    /// Waits in the table count if they began before this count of waits. Reports from members are
    /// each of another moment, so only a wait that lasted through all of them can be relied on.
    waits: u64,
    /// For each worker its transaction, and that one's key if the worker is a gate.
    workers: FxHashMap<GlobalOwner, (GlobalOwner, Option<Key>)>,
    reported: FxHashMap<GlobalOwner, Vec<Edge>>,
    /// What members must do about the cycles that were found.
    pub breaks: Vec<(MemberId, CycleBreak)>,
}

struct Edge {
    to: GlobalOwner,
    /// How to end this wait without a victim, if it is behind a gate.
    admission: Option<(MemberId, CycleBreak)>,
}

impl WaitGraph {
    /// An empty graph, in which those of the table's waits count that began before `waits`.
    pub fn new(waits: u64) -> Self {
        Self {
            waits,
            workers: FxHashMap::default(),
            reported: FxHashMap::default(),
            breaks: Vec::new(),
        }
    }

    /// Adds a wait that `member` has reported.
    pub fn add(&mut self, table: &LockTable, member: MemberId, wait: LocalWait<LockOwner>) {
        let resolve = |owner| {
            let party = GlobalOwner { member, owner };
            self.workers.get(&party).copied().unwrap_or((party, None))
        };
        let edge = match wait {
            LocalWait::Backend { waiter, blocker } => {
                let (to, gate) = resolve(blocker);
                let admission =
                    gate.map(|key| (member, CycleBreak::Admit { key, pid: waiter.pid }));
                Some((resolve(waiter).0, Edge { to, admission }))
            }
            LocalWait::Job { key, other } => {
                table.runner(key).zip(table.runner(other).map(|to| Edge { to, admission: None }))
            }
            LocalWait::Worker { key, worker, is_gate } => {
                let transaction = table.runner(key).map(|it| (it, is_gate.then_some(key)));
                return self
                    .workers
                    .extend(transaction.map(|it| (GlobalOwner { member, owner: worker }, it)));
            }
        };
        if let Some((from, edge)) = edge.filter(|(from, edge)| *from != edge.to) {
            self.reported.entry(from).or_default().push(edge);
        }
    }

    /// Breaks every cycle that has a waiter in the table.
    pub fn break_all_cycles(&mut self, table: &mut LockTable) {
        for party in table.waiters_since(self.waits).collect::<Vec<_>>() {
            self.break_cycles_through(table, party);
        }
    }

    /// Breaks the cycles that pass through `start`. If one is a deadlock, `start` is its victim.
    pub fn break_cycles_through(&mut self, table: &mut LockTable, start: GlobalOwner) {
        while table.wanted(start, self.waits).is_some()
            && let Some(cycle) = self.lasting_cycle_through(table, start)
        {
            let only_queues = |&&party: &&GlobalOwner| {
                matches!(self.blockers(table, party), Some(WaitsFor::Queue(_)))
            };
            match cycle.iter().find(only_queues) {
                Some(&party) => table.promote(party),
                None => table.refuse(start, self.describe(table, &cycle)),
            }
        }
    }

    /// Describes a deadlock of a party that waits for its workers, and so not in the table.
    pub fn deadlock_of(&mut self, table: &LockTable, party: GlobalOwner) -> Option<String> {
        self.lasting_cycle_through(table, party).map(|cycle| self.describe(table, &cycle))
    }

    /// A cycle that is left once those in a cycle have been let through their gates.
    fn lasting_cycle_through(
        &mut self,
        table: &LockTable,
        start: GlobalOwner,
    ) -> Option<Vec<GlobalOwner>> {
        loop {
            let cycle = self.cycle_through(table, start)?;
            let admission = steps(&cycle).find_map(|(waiter, blocker)| {
                let edges = self.reported.get_mut(&waiter)?;
                let at = edges.iter().position(|it| it.to == blocker && it.admission.is_some())?;
                edges.swap_remove(at).admission
            });
            match admission {
                Some(admission) => self.breaks.push(admission),
                None => return Some(cycle),
            }
        }
    }

    fn blockers(&self, table: &LockTable, party: GlobalOwner) -> Option<WaitsFor> {
        table.wanted(party, self.waits).map(|lock| table.blockers(party, lock))
    }

    fn successors(&self, table: &LockTable, party: GlobalOwner) -> Vec<GlobalOwner> {
        let mut successors = match self.blockers(table, party) {
            Some(WaitsFor::Holders(parties) | WaitsFor::Queue(parties)) => parties,
            None => Vec::new(),
        };
        successors.extend(self.reported.get(&party).into_iter().flatten().map(|it| it.to));
        successors
    }

    /// A depth-first search. Each party of the result waits for the next, and the last for `start`.
    fn cycle_through(&self, table: &LockTable, start: GlobalOwner) -> Option<Vec<GlobalOwner>> {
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

    fn describe(&self, table: &LockTable, cycle: &[GlobalOwner]) -> String {
        let lines = steps(cycle).take(EDGES_DESCRIBED_MAX).map(|(waiter, blocker)| {
            let wanted = match table.wanted(waiter, self.waits) {
                Some(Lock { key, mode }) => format!("{} on key {key:?}", mode.name()),
                None => "a local lock".into(),
            };
            let GlobalOwner { member, owner: LockOwner { pid, .. } } = waiter;
            format!("Process {pid} on member {member} waits for {wanted}; blocked by {blocker}.")
        });
        lines.collect::<Vec<_>>().join("\n")
    }
}

/// Each party of a cycle, with the one that it waits for.
fn steps(cycle: &[GlobalOwner]) -> impl Iterator<Item = (GlobalOwner, GlobalOwner)> {
    cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1))
}
