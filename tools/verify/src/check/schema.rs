//! A transaction that changes the schema commits whole or not at all, and as its client was told.
//! That all members agree is checked with the rest of their content.

use std::collections::BTreeMap;

use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{Ending, History, Serial, Tables, Transaction};
use crate::workloads::schema::{Change, ObjectKind};

pub fn check(history: &History, tables: &Tables, ledger: &Ledger, findings: &mut Findings) {
    // Only an object's creator touches it, one transaction at a time, so the last one decides.
    let mut last_changes: BTreeMap<u64, (Serial, Change)> = BTreeMap::new();
    for transaction in &history.transactions {
        for change in transaction.schema_changes() {
            last_changes.insert(change.object().number, (transaction.serial, change));
        }
    }
    let exists = |number| tables.objects.binary_search(&number).is_ok();
    for transaction in &history.transactions {
        let took_effect = |change: Change| {
            let number = change.object().number;
            let is_last = last_changes[&number].0 == transaction.serial;
            // Had an earlier change gone the other way, the next would have got a wrong error.
            is_last.then(|| exists(number) == matches!(change, Change::Create(_)))
        };
        let mut effects: Vec<bool> = transaction.schema_changes().filter_map(took_effect).collect();
        if !effects.is_empty() && (transaction.writes() || transaction.stamps()) {
            effects.push(ledger.committed(transaction.serial));
        }
        check_fate(transaction, &effects, findings);
    }

    for number in tables.objects.iter().filter(|number| !last_changes.contains_key(number)) {
        findings.add(Anomaly::PhantomCommit, format!("o{number} exists; nobody created it"));
    }
    let is_table = |number: &u64| {
        last_changes.get(number).is_some_and(|(_, it)| it.object().kind == ObjectKind::Table)
    };
    let annexes: Vec<u64> = tables.objects.iter().copied().filter(is_table).collect();
    if annexes != tables.annexes {
        let example = format!("the new tables {annexes:?} hold the rows {:?}", tables.annexes);
        findings.add(Anomaly::PartialCommit, example);
    }
}

/// `effects` says of each part of the transaction that can be judged whether it took effect.
fn check_fate(transaction: &Transaction, effects: &[bool], findings: &mut Findings) {
    let is_acknowledged = transaction.ending == Ending::Acknowledged;
    let anomaly = match (effects.contains(&true), effects.contains(&false)) {
        (true, true) => Anomaly::PartialCommit,
        (false, true) if is_acknowledged => Anomaly::LostCommit,
        (true, false) if !is_acknowledged && !transaction.is_in_doubt() => Anomaly::PhantomCommit,
        _ => return,
    };
    let changes: Vec<_> = transaction.schema_changes().collect();
    let ending = &transaction.ending;
    let example =
        format!("{transaction} ran {changes:?} and ended {ending:?}; took effect: {effects:?}");
    findings.add(anomaly, example);
}
