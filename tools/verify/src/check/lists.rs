//! The transactions on the lists could have run one at a time.
//!
//! Whoever has found a list `n` long comes after the writer of item `n`, and before that of the next. A serial
//! order exists exactly if those edges make no cycle. One that has failed counts as having only read.

use std::collections::BTreeMap;

use super::graph::{Graph, Node, shortest_cycle};
use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{History, Serial, Statement, Tables, Transaction};
use crate::workloads::lists::{Action, Item};

pub fn check(history: &History, tables: &Tables, ledger: &Ledger, findings: &mut Findings) {
    let is_on_lists =
        |it: &&Transaction| it.statements().any(|it| matches!(it, Statement::List(_)));
    let transactions: Vec<_> = history.transactions.iter().filter(is_on_lists).collect();
    check_traces(&transactions, tables, ledger, findings);

    let nodes: BTreeMap<Serial, Node> = transactions.iter().map(|it| it.serial).zip(0..).collect();
    let items = || tables.items.iter().filter_map(|it| Some((it, *nodes.get(&it.writer)?)));
    let mut writers = BTreeMap::<_, Vec<Node>>::new();
    for (item, node) in items() {
        writers.entry((item.list, item.number)).or_default().push(node);
    }
    let writers_of = |list, number| writers.get(&(list, number)).into_iter().flatten().copied();
    let measured = transactions.iter().zip(0..).flat_map(|(transaction, node)| {
        transaction.steps.iter().filter_map(move |step| match step.statement {
            Statement::List(Action::Measure { list, .. }) => Some((node, list, step.length?)),
            _ => None,
        })
    });
    // An item says what its writer found, even if that one's client never heard.
    let appended = items().map(|(item, node)| (node, item.list, item.number.saturating_sub(1)));

    let mut graph = Graph::new(transactions.len());
    for (reader, list, length) in measured.chain(appended) {
        if length > 0 && writers_of(list, length).next().is_none() {
            let example = format!("{} found list {list} {length} long", transactions[reader]);
            findings.add(Anomaly::DirtyRead, example);
        }
        for earlier in writers_of(list, length) {
            graph.add_edge(earlier, reader, (list, length, "wrote"));
        }
        for later in writers_of(list, length + 1).filter(|&it| it != reader) {
            graph.add_edge(reader, later, (list, length + 1, "missed"));
        }
    }
    for tangle in graph.tangles() {
        let steps = shortest_cycle(&tangle, tangle[0]).into_iter().map(|edge| {
            let (from, (list, number, verb)) = (transactions[edge.from], edge.label);
            let to = transactions[edge.to].serial;
            format!("{from} {verb} item {number} of list {list}, and so comes before T{to}")
        });
        findings.add(Anomaly::NotSerializable, steps.collect::<Vec<_>>().join("\n"));
    }
}

/// The items are those of the appends that committed.
fn check_traces(
    transactions: &[&Transaction],
    tables: &Tables,
    ledger: &Ledger,
    findings: &mut Findings,
) {
    let mut counts = BTreeMap::<(Serial, u32), i64>::new();
    for &Item { list, writer, .. } in &tables.items {
        *counts.entry((writer, list)).or_default() += 1;
    }
    for transaction in transactions.iter().filter(|it| ledger.committed(it.serial)) {
        for statement in transaction.statements() {
            if let Statement::List(Action::Append { list, .. }) = statement {
                *counts.entry((transaction.serial, list)).or_default() -= 1;
            }
        }
    }
    for ((writer, list), excess) in counts.into_iter().filter(|it| it.1 != 0) {
        let example = format!("T{writer} is off by {excess} items in list {list}");
        findings.add(Anomaly::PartialCommit, example);
    }
}
