//! Each transaction on its own: it saw one steady snapshot of committed versions, plus its own
//! writes. This holds for those that failed too, since their clients saw what they read.
//!
//! At READ COMMITTED each statement has a snapshot of its own, and may see newer versions.

use std::collections::BTreeMap;

use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{History, Transaction, Version};

/// Committed versions that were all current at one moment.
pub struct Snapshot {
    /// The first step that used it.
    pub step: usize,
    pub versions: Vec<Version>,
}

/// Returns each transaction's snapshots in order, apart from those of which nothing is known.
pub fn check(history: &History, ledger: &Ledger, findings: &mut Findings) -> Vec<Vec<Snapshot>> {
    let check_one = |transaction: &Transaction| {
        let mut sights = sights_of(transaction, findings);
        sights.retain(|&(_, version)| is_committed(transaction, version, ledger, findings));

        // Receipts say what a write replaced even if its client never heard.
        for (step, receipt) in ledger.receipts_by_step(transaction) {
            let (cell, writer) = (receipt.made.cell, receipt.previous);
            let number = receipt.made.number.saturating_sub(1);
            if writer != transaction.serial && ledger.writer(cell, number) == Some(writer) {
                sights.push((step, Version { cell, number, writer }));
            }
        }
        into_snapshots(transaction, sights)
    };
    history.transactions.iter().map(check_one).collect()
}

/// At READ COMMITTED a write goes on from the newest version, which the rest of its statement need
/// not see. So that version is a snapshot by itself, after its statement's.
fn into_snapshots(transaction: &Transaction, sights: Vec<(usize, Version)>) -> Vec<Snapshot> {
    let mut snapshots: BTreeMap<(usize, bool), Vec<Version>> = BTreeMap::new();
    for (step, version) in sights {
        let is_replaced = transaction.steps[step].statement.replaced_cell() == Some(version.cell);
        let moment =
            if transaction.mode.is_read_committed() { (step, is_replaced) } else { (0, false) };
        snapshots.entry(moment).or_default().push(version);
    }
    let snapshot = |((step, _), mut versions): (_, Vec<Version>)| {
        versions.sort_unstable();
        versions.dedup();
        Snapshot { step, versions }
    };
    snapshots.into_iter().map(snapshot).collect()
}

/// The versions that each step saw of others' work. A later sight of a cell must follow from the
/// one before, or at READ COMMITTED be newer, as long as the transaction has not written the cell.
fn sights_of(transaction: &Transaction, findings: &mut Findings) -> Vec<(usize, Version)> {
    let is_read_committed = transaction.mode.is_read_committed();
    let mut sights = Vec::new();
    let mut view: BTreeMap<u32, Version> = BTreeMap::new();
    for (at, step) in transaction.steps.iter().enumerate() {
        let Some(seen) = &step.seen else { break };
        if !seen.iter().map(|version| version.cell).eq(step.statement.cells()) {
            let example = format!("{transaction} ran {:?} and got {seen:?}", step.statement);
            findings.add(Anomaly::FracturedRead, example);
        }
        for &version in seen {
            match view.insert(version.cell, version) {
                None => sights.push((at, version)),
                Some(older)
                    if is_read_committed
                        && older.writer != transaction.serial
                        && (older == version || older.number < version.number) =>
                {
                    sights.push((at, version));
                }
                Some(expected) if expected == version => {}
                Some(expected) => {
                    let example = format!("{transaction} had {expected}, then saw {version}");
                    findings.add(Anomaly::FracturedRead, example);
                }
            }
            if step.statement.written_cell() == Some(version.cell) {
                view.insert(version.cell, version.next(transaction.serial));
            }
        }
    }
    sights
}

fn is_committed(
    reader: &Transaction,
    version: Version,
    ledger: &Ledger,
    findings: &mut Findings,
) -> bool {
    let Version { cell, number, writer } = version;
    let made = |number| {
        let version = Version { number, ..version };
        ledger.receipts(writer).iter().any(|receipt| receipt.made == version)
    };
    let flaw = if ledger.lost(writer) {
        return false;
    } else if writer == reader.serial {
        "which it had not written yet"
    } else if version != Version::initial(cell) && !made(number) {
        "which never committed"
    } else if made(number + 1) {
        "which its writer replaced before committing"
    } else {
        return true;
    };
    findings.add(Anomaly::DirtyRead, format!("{reader} saw {version}, {flaw}"));
    false
}
