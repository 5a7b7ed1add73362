//! A group that is founded on a backup holds what was committed before, and does not deny it.

use std::collections::BTreeSet;

use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{History, Serial};
use crate::workloads::restore::Restore;

pub fn check(history: &History, restore: &Restore, ledger: &Ledger, findings: &mut Findings) {
    let tables = &restore.tables;
    let writers = tables.receipts.iter().map(|receipt| receipt.made.writer);
    let held: BTreeSet<Serial> = writers.chain(tables.stamps.iter().copied()).collect();

    for transaction in history.transactions.iter().filter(|t| t.ended < restore.backup_began) {
        if ledger.committed(transaction.serial)
            && transaction.is_acknowledged_change()
            && !held.contains(&transaction.serial)
        {
            let example = format!("{transaction} was acknowledged before a backup that lacks it");
            findings.add(Anomaly::LostCommit, example);
        }
    }
    for serial in held.iter().filter(|&&serial| !ledger.committed(serial)) {
        findings.add(Anomaly::PhantomCommit, format!("T{serial} is only in the backup"));
    }
    // The new group has none of the old log, so it may always say that it does not know.
    for (about, answer) in &restore.answers {
        let is_held = held.contains(about);
        if answer != "unknown" && answer != if is_held { "committed" } else { "aborted" } {
            let truth = if is_held { "holds" } else { "lacks" };
            let example =
                format!("a restored group said \"{answer}\" of T{about}, which it {truth}");
            findings.add(Anomaly::WrongOutcome, example);
        }
    }
    let mut drawn: BTreeSet<u64> = tables.receipts.iter().map(|receipt| receipt.drawn).collect();
    for value in restore.drawn.iter().filter(|&&value| !drawn.insert(value)) {
        findings
            .add(Anomaly::RepeatedSequenceValue, format!("a restored group drew {value} again"));
    }
}
