//! All transactions together: one order of commits must explain every snapshot.
//!
//! Each transaction has two events, its snapshot and its commit. What it read puts its snapshot
//! after one commit and before the next; each promise adds more such constraints. An order
//! exists exactly if they form no cycle. Promises are added one at a time, so a cycle is
//! blamed on the first promise that cannot be kept.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;

use super::graph::{Edge, Graph, Node, shortest_cycle};
use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{Freshness, History, Micros, Serial, Statement, Transaction, Version};
use crate::workloads::locks::Lock;

/// Cycles tried in each tangle; the shortest is reported. Each try may walk the whole tangle.
const CYCLES_TRIED_MAX: usize = 16;

/// Why one event comes before another.
#[derive(Clone, Copy, PartialEq)]
enum Reason {
    OwnSnapshot,
    Saw(Version),
    /// The snapshot held this version, so it lacked the next.
    Missed(Version),
    /// The transaction locked this version, so it committed before the next was made.
    Locked(Version, Lock),
    /// A promise, named by the anomaly that breaks it.
    Promised(Anomaly),
    /// Leads to or along a chain of moments, which stands for the edges between all pairs.
    Time,
}

struct Order<'a> {
    transactions: &'a [Transaction],
    /// Whether anything is known of each transaction's snapshot.
    observed: Vec<bool>,
    graph: Graph<Reason>,
}

const fn snapshot(transaction: usize) -> Node {
    2 * transaction
}

const fn commit(transaction: usize) -> Node {
    2 * transaction + 1
}

pub fn check(history: &History, ledger: &Ledger, reads: &[Vec<Version>], findings: &mut Findings) {
    let transactions = history.transactions.as_slice();
    let observed = reads.iter().map(|versions| !versions.is_empty()).collect();
    let mut order = Order { transactions, observed, graph: Graph::new(2 * transactions.len()) };

    order.add_reads(ledger, reads);
    order.report(None, findings);

    order.add_succession(Anomaly::BackwardRead, |a, b| a.connection == b.connection);
    order.report(Some(Anomaly::BackwardRead), findings);

    order.add_succession(Anomaly::ContradictionAfterFailover, |a, b| {
        a.connection != b.connection && b.freshness != Freshness::Connection
    });
    order.report(Some(Anomaly::ContradictionAfterFailover), findings);

    let mut members: Vec<_> = transactions.iter().map(|t| t.member).collect();
    members.sort_unstable();
    members.dedup();
    for member in members {
        let here = |t: &Transaction| t.member == member;
        order.add_real_time(Anomaly::CommitHiddenOnItsMember, here, here, snapshot);
    }
    order.report(Some(Anomaly::CommitHiddenOnItsMember), findings);

    let synchronized = |t: &Transaction| t.freshness == Freshness::Synchronized;
    order.add_real_time(Anomaly::StaleSynchronizedRead, |_| true, synchronized, snapshot);
    order.report(Some(Anomaly::StaleSynchronizedRead), findings);

    let committed = |t: &Transaction| ledger.committed(t.serial);
    order.add_real_time(Anomaly::CommitsOutOfOrder, |_| true, committed, commit);
    order.report(Some(Anomaly::CommitsOutOfOrder), findings);

    order.add_locks(ledger, reads);
    order.report(Some(Anomaly::LockIgnored), findings);
}

impl Order<'_> {
    fn index(&self) -> HashMap<Serial, usize> {
        self.transactions.iter().enumerate().map(|(at, t)| (t.serial, at)).collect()
    }

    fn add_reads(&mut self, ledger: &Ledger, reads: &[Vec<Version>]) {
        let index = self.index();
        for (reader, versions) in reads.iter().enumerate() {
            self.graph.add_edge(snapshot(reader), commit(reader), Reason::OwnSnapshot);
            for &version in versions {
                if let Some(&writer) = index.get(&version.writer) {
                    self.graph.add_edge(commit(writer), snapshot(reader), Reason::Saw(version));
                }
                let next = ledger.writer(version.cell, version.number + 1);
                if let Some(&next) = next.and_then(|serial| index.get(&serial)) {
                    self.graph.add_edge(snapshot(reader), commit(next), Reason::Missed(version));
                }
            }
        }
    }

    /// Whoever locked a version, and committed, did so before the writer of the next version.
    fn add_locks(&mut self, ledger: &Ledger, reads: &[Vec<Version>]) {
        let index = self.index();
        let transactions = self.transactions.iter().enumerate();
        for (locker, transaction) in transactions.filter(|(_, t)| ledger.committed(t.serial)) {
            for statement in transaction.statements() {
                if let Statement::Lock { cell, how } = statement
                    && let Some(&version) = reads[locker].iter().find(|it| it.cell == cell)
                    && let Some(next) = ledger.writer(cell, version.number + 1)
                    && let Some(&next) = index.get(&next).filter(|&&next| next != locker)
                {
                    self.graph.add_edge(commit(locker), commit(next), Reason::Locked(version, how));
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
        for at in (0..self.transactions.len()).filter(|&at| self.observed[at]) {
            clients.entry(self.transactions[at].client).or_default().push(at);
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
                    let from = if acknowledged { commit(earlier) } else { snapshot(earlier) };
                    self.graph.add_edge(from, snapshot(later), Reason::Promised(promise));
                }
            }
        }
    }

    /// Every acknowledged commit among `earlier` comes before the `event` of each transaction
    /// among `later` that began after the acknowledgement.
    fn add_real_time(
        &mut self,
        promise: Anomaly,
        earlier: impl Fn(&Transaction) -> bool,
        later: impl Fn(&Transaction) -> bool,
        event: fn(usize) -> Node,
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
        for (at, transaction) in self.transactions.iter().enumerate() {
            let passed = moments.partition_point(|&(time, _)| time < transaction.began);
            if passed > 0 && self.observed[at] && later(transaction) {
                self.graph.add_edge(moments[passed - 1].1, event(at), Reason::Promised(promise));
            }
        }
    }

    /// Reports a cycle of each tangle, then cuts the tangle out so that it is not blamed on
    /// the next promise as well.
    fn report(&mut self, promise: Option<Anomaly>, findings: &mut Findings) {
        for tangle in self.graph.tangles() {
            let starts = tangle.iter().filter(|edge| match promise {
                Some(Anomaly::LockIgnored) => matches!(edge.label, Reason::Locked(..)),
                Some(promise) => edge.label == Reason::Promised(promise),
                None => matches!(edge.label, Reason::Saw(_)),
            });
            let stride = starts.clone().count().div_ceil(CYCLES_TRIED_MAX);
            let cycles = starts.step_by(stride).map(|&first| shortest_cycle(&tangle, first));
            let cycle = cycles
                .min_by_key(|cycle| cycle.iter().filter(|edge| edge.label != Reason::Time).count())
                .expect("a new tangle has a new edge");
            findings.add(promise.unwrap_or_else(|| classify(&cycle)), self.describe(&cycle));
            for edge in tangle.iter().filter(|edge| edge.from < 2 * self.transactions.len()) {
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
            let before = self.transactions[pair[0].to / 2].serial;
            let this = &self.transactions[pair[1].to / 2];
            let _ = match pair[1].label {
                Reason::OwnSnapshot | Reason::Time => continue,
                Reason::Saw(version) => write!(text, "\n{this} saw {version}"),
                Reason::Missed(version) => {
                    write!(text, "\nT{before} saw {version}, and so missed {this}")
                }
                Reason::Locked(version, how) => {
                    write!(text, "\nT{before} locked {version} by {how:?}, which {this} replaced")
                }
                Reason::Promised(_) => write!(text, "\n{this} began after T{before} had ended"),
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
