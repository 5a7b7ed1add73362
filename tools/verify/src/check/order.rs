//! All transactions together: one order of commits must explain every snapshot.
//!
//! A transaction's events are its snapshots, of which READ COMMITTED has one for each statement, and
//! its commit. What it read puts a snapshot
//! after one commit and before the next; each promise adds more such constraints. An order
//! exists exactly if they form no cycle. Promises are added one at a time, so a cycle is
//! blamed on the first promise that cannot be kept.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Write;

use super::first_writer::{Overwrite, overwrites};
use super::graph::{Edge, Graph, Node, shortest_cycle};
use super::ledger::Ledger;
use super::reads::Snapshot;
use super::{Anomaly, Findings};
use crate::history::{Freshness, History, Micros, Serial, Statement, Transaction, Version};
use crate::workloads::locks::Lock;

/// Cycles tried in each tangle; the shortest is reported. Each try may walk the whole tangle.
const CYCLES_TRIED_MAX: usize = 16;

/// Why one event comes before another.
#[derive(Clone, Copy, PartialEq)]
enum Reason {
    /// Both are events of one transaction.
    OwnSnapshot,
    Saw(Version),
    /// The snapshot held this version, so it lacked the next.
    Missed(Version),
    /// The transaction locked this version, so it committed before the next was made.
    Locked(Version, Lock),
    /// The transaction replaced this version, so that was committed before it began.
    Replaced(Version),
    /// A promise, named by the anomaly that breaks it.
    Promised(Anomaly),
    /// Leads to or along a chain of moments, which stands for the edges between all pairs.
    Time,
}

struct Order<'a> {
    transactions: &'a [Transaction],
    /// Each transaction's snapshots, with their nodes. Its commit's node is its own index.
    snapshots: Vec<Vec<(Node, &'a Snapshot)>>,
    /// The transaction of each node that is an event.
    owners: Vec<usize>,
    index: HashMap<Serial, usize>,
    graph: Graph<Reason>,
}

/// An event, and a time before which it cannot have happened.
type Timed = (Node, Micros);

const fn commit(transaction: usize) -> Node {
    transaction
}

pub fn check(history: &History, ledger: &Ledger, reads: &[Vec<Snapshot>], findings: &mut Findings) {
    let transactions = history.transactions.as_slice();
    let mut order = Order::new(transactions, reads);

    order.add_reads(ledger);
    order.report(None, findings);

    order.add_succession(Anomaly::BackwardRead, |a, b| a.connection == b.connection);
    order.report(Some(Anomaly::BackwardRead), findings);

    order.add_succession(Anomaly::ContradictionAfterFailover, |a, b| {
        a.connection != b.connection && b.freshness != Freshness::Connection
    });
    order.report(Some(Anomaly::ContradictionAfterFailover), findings);

    for member in transactions.iter().map(|t| t.member).collect::<BTreeSet<_>>() {
        let here = |t: &Transaction| t.member == member;
        order.add_real_time(Anomaly::CommitHiddenOnItsMember, here, order.snapshots_of(here));
    }
    order.report(Some(Anomaly::CommitHiddenOnItsMember), findings);

    let mut synchronized = order.snapshots_of(|t| t.freshness == Freshness::Synchronized);
    let opening = order.observed().filter(|(_, t)| t.freshness == Freshness::Opening);
    synchronized.extend(opening.map(|(at, t)| (order.snapshots[at][0].0, t.began)));
    order.add_real_time(Anomaly::StaleSynchronizedRead, |_| true, synchronized);
    order.report(Some(Anomaly::StaleSynchronizedRead), findings);

    let by_default = order.snapshots_of(|t| t.freshness == Freshness::ByDefault);
    order.add_real_time(Anomaly::StaleByDefault, |_| true, by_default);
    order.report(Some(Anomaly::StaleByDefault), findings);

    let committed = order.observed().filter(|(_, t)| ledger.committed(t.serial));
    let commits = committed.map(|(at, t)| (commit(at), t.began)).collect();
    order.add_real_time(Anomaly::CommitsOutOfOrder, |_| true, commits);
    order.report(Some(Anomaly::CommitsOutOfOrder), findings);

    order.add_locks(ledger);
    order.report(Some(Anomaly::LockIgnored), findings);

    order.add_overwrites(ledger);
    order.report(Some(Anomaly::SecondWriterWon), findings);
}

impl<'a> Order<'a> {
    fn new(transactions: &'a [Transaction], reads: &'a [Vec<Snapshot>]) -> Self {
        let mut owners: Vec<usize> = (0..transactions.len()).collect();
        let mut snapshots = Vec::new();
        for (reader, own) in reads.iter().enumerate() {
            snapshots.push((owners.len()..).zip(own).collect());
            owners.extend(own.iter().map(|_| reader));
        }
        let index = transactions.iter().enumerate().map(|(at, t)| (t.serial, at)).collect();
        Self { transactions, snapshots, graph: Graph::new(owners.len()), owners, index }
    }

    /// The transactions of whose snapshots anything is known.
    fn observed(&self) -> impl Iterator<Item = (usize, &'a Transaction)> {
        self.transactions.iter().enumerate().filter(|&(at, _)| !self.snapshots[at].is_empty())
    }

    fn snapshots_of(&self, is_wanted: impl Fn(&Transaction) -> bool) -> Vec<Timed> {
        let timed = |(at, transaction): (usize, &'a Transaction)| {
            self.snapshots[at].iter().map(move |&(node, snapshot)| {
                let is_own = transaction.mode.is_read_committed();
                (node, if is_own { transaction.sent(snapshot.step) } else { transaction.began })
            })
        };
        self.observed().filter(|(_, t)| is_wanted(t)).flat_map(timed).collect()
    }

    fn add_reads(&mut self, ledger: &Ledger) {
        for (reader, snapshots) in self.snapshots.iter().enumerate() {
            let later = snapshots.iter().skip(1).map(|it| it.0).chain([commit(reader)]);
            for (&(node, snapshot), later) in snapshots.iter().zip(later) {
                self.graph.add_edge(node, later, Reason::OwnSnapshot);
                for &version in &snapshot.versions {
                    if let Some(&writer) = self.index.get(&version.writer) {
                        self.graph.add_edge(commit(writer), node, Reason::Saw(version));
                    }
                    let next = ledger.writer(version.cell, version.number + 1);
                    if let Some(&next) = next.and_then(|serial| self.index.get(&serial)) {
                        self.graph.add_edge(node, commit(next), Reason::Missed(version));
                    }
                }
            }
        }
    }

    /// Whoever locked a version, and committed, did so before the writer of the next version. At
    /// READ COMMITTED, only a statement after the lock shows which version that was.
    fn add_locks(&mut self, ledger: &Ledger) {
        let transactions = self.transactions.iter().enumerate();
        for (locker, transaction) in transactions.filter(|(_, t)| ledger.committed(t.serial)) {
            for (step, statement) in transaction.statements().enumerate() {
                let mut versions = (self.snapshots[locker].iter())
                    .filter(|(_, it)| !transaction.mode.is_read_committed() || it.step > step)
                    .flat_map(|(_, snapshot)| &snapshot.versions);
                if let Statement::Lock { cell, how } = statement
                    && let Some(&version) = versions.find(|it| it.cell == cell)
                    && let Some(next) = ledger.writer(cell, version.number + 1)
                    && let Some(&next) = self.index.get(&next).filter(|&&next| next != locker)
                {
                    self.graph.add_edge(commit(locker), commit(next), Reason::Locked(version, how));
                }
            }
        }
    }

    /// What a transaction replaces was committed before its start, and so before each later snapshot.
    fn add_overwrites(&mut self, ledger: &Ledger) {
        for (at, transaction) in self.transactions.iter().enumerate() {
            for Overwrite { replaced, start, .. } in overwrites(transaction, ledger) {
                if let Some(&(node, _)) = self.snapshots[at].iter().find(|(_, it)| it.step >= start)
                    && let Some(&writer) = self.index.get(&replaced.writer)
                {
                    self.graph.add_edge(commit(writer), node, Reason::Replaced(replaced));
                }
            }
        }
    }

    /// A client's snapshot holds its last snapshot and its last commit, where `applies`.
    fn add_succession(
        &mut self,
        promise: Anomaly,
        applies: fn(&Transaction, &Transaction) -> bool,
    ) {
        let mut clients: BTreeMap<u32, Vec<usize>> = BTreeMap::new();
        for (at, transaction) in self.observed() {
            clients.entry(transaction.client).or_default().push(at);
        }
        for mut run in clients.into_values() {
            run.sort_by_key(|&at| self.transactions[at].began);
            let mut last_heard = None;
            for later in run {
                let earlier = last_heard;
                // One that met only silence may run after its client has gone on, as on PostgreSQL.
                if !self.transactions[later].met_only_silence() {
                    last_heard = Some(later);
                }
                if let Some(earlier) = earlier
                    && applies(&self.transactions[earlier], &self.transactions[later])
                {
                    let acknowledged = self.transactions[earlier].is_acknowledged_write();
                    let last = self.snapshots[earlier].last().expect("it was observed").0;
                    let from = if acknowledged { commit(earlier) } else { last };
                    self.graph.add_edge(
                        from,
                        self.snapshots[later][0].0,
                        Reason::Promised(promise),
                    );
                }
            }
        }
    }

    /// Every acknowledged commit among `earlier` comes before each of the `later` events whose
    /// time is after the acknowledgement.
    fn add_real_time(
        &mut self,
        promise: Anomaly,
        earlier: impl Fn(&Transaction) -> bool,
        later: Vec<Timed>,
    ) {
        let mut moments: Vec<(Micros, Node)> = Vec::new();
        for (at, transaction) in self.transactions.iter().enumerate() {
            if transaction.is_acknowledged_write() && earlier(transaction) {
                let moment = self.graph.add_node();
                self.graph.add_edge(commit(at), moment, Reason::Time);
                moments.push((transaction.ended, moment));
            }
        }
        moments.sort_unstable();
        for pair in moments.windows(2) {
            self.graph.add_edge(pair[0].1, pair[1].1, Reason::Time);
        }
        for (event, earliest) in later {
            let passed = moments.partition_point(|&(time, _)| time < earliest);
            if passed > 0 {
                self.graph.add_edge(moments[passed - 1].1, event, Reason::Promised(promise));
            }
        }
    }

    /// Reports a cycle of each tangle, then cuts the tangle out so that it is not blamed on
    /// the next promise as well.
    fn report(&mut self, promise: Option<Anomaly>, findings: &mut Findings) {
        for tangle in self.graph.tangles() {
            let starts = tangle.iter().filter(|edge| match promise {
                Some(Anomaly::LockIgnored) => matches!(edge.label, Reason::Locked(..)),
                Some(Anomaly::SecondWriterWon) => matches!(edge.label, Reason::Replaced(_)),
                Some(promise) => edge.label == Reason::Promised(promise),
                None => matches!(edge.label, Reason::Saw(_)),
            });
            let stride = starts.clone().count().div_ceil(CYCLES_TRIED_MAX);
            let cycles = starts.step_by(stride).map(|&first| shortest_cycle(&tangle, first));
            let cycle = cycles
                .min_by_key(|cycle| cycle.iter().filter(|edge| edge.label != Reason::Time).count())
                .expect("a new tangle has a new edge");
            findings.add(promise.unwrap_or_else(|| classify(&cycle)), self.describe(&cycle));
            for edge in tangle.iter().filter(|edge| edge.from < self.owners.len()) {
                self.graph.cut(edge.from);
            }
        }
    }

    fn describe(&self, cycle: &[Edge<Reason>]) -> String {
        let mut text = "no order of commits explains this:".to_owned();
        let mut events: Vec<&Edge<Reason>> =
            cycle.iter().filter(|edge| edge.label != Reason::Time).collect();
        events.insert(0, events[events.len() - 1]);
        for pair in events.windows(2) {
            let before = self.transactions[self.owners[pair[0].to]].serial;
            let this = &self.transactions[self.owners[pair[1].to]];
            let _ = match pair[1].label {
                Reason::OwnSnapshot | Reason::Time => continue,
                Reason::Saw(version) => write!(text, "\n{this} saw {version}"),
                Reason::Missed(version) => {
                    write!(text, "\nT{before} saw {version}, and so missed {this}")
                }
                Reason::Locked(version, how) => {
                    write!(text, "\nT{before} locked {version} by {how:?}, which {this} replaced")
                }
                Reason::Replaced(version) => write!(text, "\n{this} went on to replace {version}"),
                Reason::Promised(_) => {
                    write!(text, "\n{this} sent a statement after T{before} had ended")
                }
            };
        }
        text
    }
}

/// Names a cycle of reads alone by how many of its snapshots missed a commit.
fn classify(cycle: &[Edge<Reason>]) -> Anomaly {
    match cycle.iter().filter(|edge| matches!(edge.label, Reason::Missed(_))).count() {
        0 => Anomaly::DirtyRead,
        1 => Anomaly::FracturedRead,
        _ => Anomaly::LongFork,
    }
}
