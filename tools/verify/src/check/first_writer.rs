//! Promise 2: no transaction writes a row that another has committed since it began.
//!
//! This compares each write with what its own transaction had seen, and with the clock. The graph
//! in `order.rs` adds what follows from the reads of others.

use std::collections::HashMap;

use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{
    Ending, History, Micros, Mode, Serial, Shape, Statement, Transaction, Version,
};

/// A write that succeeded, and that promise 2 covers.
pub struct Overwrite {
    pub step: usize,
    pub replaced: Version,
    /// The transaction counts as having begun by the end of this step.
    pub start: usize,
}

pub fn check(history: &History, ledger: &Ledger, findings: &mut Findings) {
    let writers: HashMap<Serial, &Transaction> =
        history.transactions.iter().map(|it| (it.serial, it)).collect();
    for transaction in &history.transactions {
        for Overwrite { step, replaced, start } in overwrites(transaction, ledger) {
            let mut seen = transaction.steps[..step].iter().flat_map(|it| it.seen.iter().flatten());
            let older = seen.find(|it| it.cell == replaced.cell && it.number < replaced.number);
            let example = if let Some(older) = older {
                format!("{transaction} had seen {older}, and replaced {replaced}")
            } else if let Some(writer) = writers.get(&replaced.writer)
                && transaction.answered(start).is_some_and(|it| it < commit_sent_after(writer))
            {
                format!(
                    "{transaction} replaced {replaced}, which committed after it began: {writer}"
                )
            } else {
                continue;
            };
            findings.add(Anomaly::SecondWriterWon, example);
        }
    }
}

/// Its writes over others' commits. Those of a transaction that failed count only if it was sent
/// step by step, since one that arrives whole may leave the matter to the certifier.
pub fn overwrites(transaction: &Transaction, ledger: &Ledger) -> Vec<Overwrite> {
    let counts = ledger.committed(transaction.serial)
        || transaction.ending == Ending::Acknowledged
        || transaction.shape == Shape::Interactive;
    if transaction.mode == Mode::Locking || !counts {
        return Vec::new();
    }
    let (mut overwrites, mut start) = (Vec::new(), 0);
    for (at, step) in transaction.steps.iter().enumerate() {
        if locks_by_name(step.statement) {
            start = at;
        }
        let is_written = |it: &&Version| Some(it.cell) == step.statement.written_cell();
        if let Some(&replaced) = step.seen.iter().flatten().find(is_written)
            && replaced.writer != transaction.serial
            && ledger.writer(replaced.cell, replaced.number) == Some(replaced.writer)
        {
            overwrites.push(Overwrite { step: at, replaced, start });
        }
    }
    overwrites
}

/// Such a statement may move its transaction's start, if nothing that it has used has changed.
fn locks_by_name(statement: Statement) -> bool {
    match statement {
        Statement::Lock { how, .. } => how.is_by_name(),
        Statement::LockCells | Statement::Enter(_) => true,
        _ => false,
    }
}

fn commit_sent_after(transaction: &Transaction) -> Micros {
    let last = transaction.steps.last().and_then(|step| step.time);
    match last {
        Some(time) if transaction.shape == Shape::Interactive => time.answered,
        _ => transaction.began,
    }
}
