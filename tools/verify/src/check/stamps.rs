//! Each commit takes effect once. A write set that reaches the certifier twice usually loses to
//! itself, which hides the repeat. A stamp does not.

use std::collections::BTreeMap;

use super::{Anomaly, Findings};
use crate::history::{Ending, History, Serial, Tables};

pub fn check(history: &History, tables: &Tables, findings: &mut Findings) {
    let mut counts: BTreeMap<Serial, usize> = BTreeMap::new();
    tables.stamps.iter().for_each(|&writer| *counts.entry(writer).or_default() += 1);
    for transaction in history.transactions.iter().filter(|t| t.stamps()) {
        let count = counts.remove(&transaction.serial).unwrap_or(0);
        let anomaly = match (count, transaction.ending == Ending::Acknowledged) {
            (2.., _) => Anomaly::DoubleApply,
            (0, true) => Anomaly::LostCommit,
            (1, false) if !transaction.is_in_doubt() => Anomaly::PhantomCommit,
            _ => continue,
        };
        let ending = &transaction.ending;
        findings.add(anomaly, format!("{transaction} ended {ending:?}, and left {count} stamps"));
    }
    for serial in counts.keys() {
        findings.add(Anomaly::PhantomCommit, format!("T{serial} left a stamp; nobody sent it"));
    }
}
