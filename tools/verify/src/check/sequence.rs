//! A sequence gives no value twice, and its values rise in the order of the calls.

use std::collections::BTreeMap;

use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{History, Micros, Receipt, Serial, Tables};

/// A call of `nextval` by a transaction that committed.
struct Draw {
    receipt: Receipt,
    step: usize,
    sent: Micros,
    answered: Option<Micros>,
}

pub fn check(history: &History, tables: &Tables, ledger: &Ledger, findings: &mut Findings) {
    let mut drawers: BTreeMap<u64, Serial> = BTreeMap::new();
    for receipt in &tables.receipts {
        let (drawn, drawer) = (receipt.drawn, receipt.made.writer);
        if let Some(other) = drawers.insert(drawn, drawer) {
            let example = format!("T{other} and T{drawer} both drew {drawn}");
            findings.add(Anomaly::RepeatedSequenceValue, example);
        }
    }
    if history.has_one_counter {
        check_order(history, tables, ledger, findings);
    }
}

fn check_order(history: &History, tables: &Tables, ledger: &Ledger, findings: &mut Findings) {
    let mut compare = |earlier: Receipt, later: Receipt, how: &str| {
        if later.drawn < earlier.drawn {
            let (one, other) = (earlier.made.writer, later.made.writer);
            let example =
                format!("T{one} drew {}, and T{other} drew {} {how}", earlier.drawn, later.drawn);
            findings.add(Anomaly::SequenceOutOfOrder, example);
        }
    };
    for pair in tables.receipts.windows(2) {
        let (one, next) = (pair[0].made, pair[1].made);
        if one.next(next.writer) == next {
            compare(pair[0], pair[1], "for the next version of that cell");
        }
    }
    let mut draws = draws(history, ledger);
    for pair in draws.windows(2) {
        if pair[0].receipt.made.writer == pair[1].receipt.made.writer && pair[0].step < pair[1].step
        {
            compare(pair[0].receipt, pair[1].receipt, "in a later statement");
        }
    }
    // Among the draws of greater values, the one that was answered first.
    let mut first: Option<(Micros, Receipt)> = None;
    draws.sort_by_key(|draw| draw.receipt.drawn);
    for draw in draws.iter().rev() {
        if let Some((_, greater)) = first.filter(|&(answered, _)| answered < draw.sent) {
            compare(greater, draw.receipt, "in a statement that was sent after that was answered");
        }
        first = first.into_iter().chain(draw.answered.map(|at| (at, draw.receipt))).min();
    }
}

/// Pairs each write with its receipt, in the order of the statements.
fn draws(history: &History, ledger: &Ledger) -> Vec<Draw> {
    let mut draws = Vec::new();
    for transaction in &history.transactions {
        draws.extend(ledger.receipts_by_step(transaction).map(|(step, receipt)| Draw {
            receipt,
            step,
            sent: transaction.sent(step),
            answered: transaction.answered(step),
        }));
    }
    draws
}
