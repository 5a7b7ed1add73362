//! What really committed, according to the receipts, held against what clients were told.

use std::collections::{BTreeMap, BTreeSet};

use super::{Anomaly, Findings};
use crate::history::{Ending, History, NOBODY, Receipt, Serial, Tables, Transaction, Version};

pub struct Ledger {
    /// Each committed transaction's receipts, by cell and version.
    receipts: BTreeMap<Serial, Vec<Receipt>>,
    /// Who made each version, by cell and number.
    writers: BTreeMap<(u32, u64), Serial>,
    /// Committed, as their stamps show.
    stamped: BTreeSet<Serial>,
    /// Acknowledged, yet without a trace.
    lost: BTreeSet<Serial>,
}

impl Ledger {
    pub fn new(history: &History, tables: &Tables, findings: &mut Findings) -> Self {
        let mut ledger = Self {
            receipts: BTreeMap::new(),
            writers: BTreeMap::new(),
            stamped: tables.stamps.iter().copied().collect(),
            lost: BTreeSet::new(),
        };
        for receipt in &tables.receipts {
            ledger.receipts.entry(receipt.made.writer).or_default().push(*receipt);
            ledger.writers.insert((receipt.made.cell, receipt.made.number), receipt.made.writer);
        }
        for transaction in &history.transactions {
            ledger.check_fate(transaction, findings);
        }
        let sent: BTreeSet<Serial> = history.transactions.iter().map(|t| t.serial).collect();
        for serial in ledger.receipts.keys().filter(|serial| !sent.contains(serial)) {
            findings.add(Anomaly::PhantomCommit, format!("T{serial} committed; nobody sent it"));
        }
        let forked = check_forks(history, tables, findings);
        ledger.check_chains(tables, &forked, findings);
        ledger
    }

    pub fn committed(&self, serial: Serial) -> bool {
        self.receipts.contains_key(&serial) || self.stamped.contains(&serial)
    }

    /// Whether the transaction is already reported as lost, which explains any sight of it.
    pub fn lost(&self, serial: Serial) -> bool {
        self.lost.contains(&serial)
    }

    pub fn receipts(&self, serial: Serial) -> &[Receipt] {
        self.receipts.get(&serial).map_or(&[], Vec::as_slice)
    }

    /// The receipt of each of a transaction's writes, with its step.
    pub fn receipts_by_step(&self, writer: &Transaction) -> impl Iterator<Item = (usize, Receipt)> {
        let mut receipts = self.receipts(writer.serial).to_vec();
        writer.statements().enumerate().filter_map(move |(step, statement)| {
            let cell = statement.written_cell()?;
            let at = receipts.iter().position(|receipt| receipt.made.cell == cell)?;
            Some((step, receipts.remove(at)))
        })
    }

    pub fn writer(&self, cell: u32, number: u64) -> Option<Serial> {
        if number == 0 { Some(NOBODY) } else { self.writers.get(&(cell, number)).copied() }
    }

    fn check_fate(&mut self, transaction: &Transaction, findings: &mut Findings) {
        let receipts = self.receipts(transaction.serial);
        if receipts.is_empty() {
            if transaction.is_acknowledged_write() {
                self.lost.insert(transaction.serial);
                let example = format!("{transaction} was acknowledged but left no trace");
                findings.add(Anomaly::LostCommit, example);
            }
            return;
        }
        if transaction.ending != Ending::Acknowledged && !transaction.is_in_doubt() {
            let example = format!("{transaction} committed, yet ended {:?}", transaction.ending);
            findings.add(Anomaly::PhantomCommit, example);
        }

        let mut planned: Vec<u32> =
            transaction.statements().filter_map(|statement| statement.written_cell()).collect();
        planned.sort_unstable();
        let made: Vec<u32> = receipts.iter().map(|receipt| receipt.made.cell).collect();
        if made != planned {
            let twice = made.len() > planned.len();
            let anomaly = if twice { Anomaly::DoubleApply } else { Anomaly::PartialCommit };
            let example = format!("{transaction} was to write cells {planned:?}, wrote {made:?}");
            return findings.add(anomaly, example);
        }
        // A gateway that runs a statement again must show the rows of the run that committed.
        for replaced in replaced_versions(transaction) {
            let made = replaced.next(transaction.serial);
            if !receipts.iter().any(|r| r.made == made && r.previous == replaced.writer) {
                let example = format!("{transaction} was told it replaced {replaced}, but did not");
                findings.add(Anomaly::PartialCommit, example);
            }
        }
    }

    /// Each cell's receipts must form one chain from version 0 to the version it holds.
    fn check_chains(&self, tables: &Tables, forked: &BTreeSet<u32>, findings: &mut Findings) {
        let mut newest: BTreeMap<u32, Version> = BTreeMap::new();
        for &Receipt { made, previous, .. } in &tables.receipts {
            newest.insert(made.cell, made);
            let before = made.number.checked_sub(1).and_then(|n| self.writer(made.cell, n));
            if before != Some(previous) && !forked.contains(&made.cell) && !self.lost(previous) {
                let example =
                    format!("{made} builds on a write by T{previous}, which is not there");
                findings.add(Anomaly::DirtyRead, example);
            }
        }
        for held in tables.cells.iter().filter(|held| !forked.contains(&held.cell)) {
            let last = newest.remove(&held.cell).unwrap_or(Version::initial(held.cell));
            if *held != last && !self.lost(held.writer) {
                let example = format!("the table holds {held}, but the last write made {last}");
                findings.add(Anomaly::PartialCommit, example);
            }
        }
        for last in newest.values().filter(|last| !forked.contains(&last.cell)) {
            findings.add(Anomaly::PartialCommit, format!("the row that held {last} is gone"));
        }
    }
}

/// Finds versions that two transactions both made, and returns their cells.
fn check_forks(history: &History, tables: &Tables, findings: &mut Findings) -> BTreeSet<u32> {
    // An acknowledgement counts even without its receipt: the loser may have been dropped later.
    let acknowledged = history.transactions.iter().filter(|t| t.is_acknowledged_write());
    let told = acknowledged.flat_map(|t| replaced_versions(t).map(|v| v.next(t.serial)));
    let made: BTreeSet<Version> = tables.receipts.iter().map(|r| r.made).chain(told).collect();

    let mut forked = BTreeSet::new();
    for (one, other) in made.iter().zip(made.iter().skip(1)) {
        if (one.cell, one.number) == (other.cell, other.number) {
            forked.insert(one.cell);
            findings.add(Anomaly::LostUpdate, format!("both {one} and {other} committed"));
        }
    }
    forked
}

/// The versions that the transaction's client was told its writes replaced.
fn replaced_versions(transaction: &Transaction) -> impl Iterator<Item = Version> {
    transaction.steps.iter().filter_map(|step| {
        let cell = step.statement.written_cell()?;
        step.seen.as_ref()?.iter().copied().find(|version| version.cell == cell)
    })
}
