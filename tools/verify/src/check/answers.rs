//! What members said other than rows: errors, acknowledgements and outcomes.

use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{Ending, History, Inquiry, Micros, Statement};

/// `interlock.outcome` may answer "unknown" only of old transactions. No promise says
/// how old; a group that forgets within this many is of no use to a client that reconnects.
const TRANSACTIONS_REMEMBERED_MIN: usize = 10_000;

/// Only the errors in the interface may reach a client. Constraints' errors are checked with
/// their constraints. Cells are locked in one order, so they never earn a deadlock. Two writers
/// under an exclusion constraint can, in any PostgreSQL.
pub fn check_error_codes(history: &History, findings: &mut Findings) {
    for transaction in &history.transactions {
        let Ending::Failed { error: Some(error), .. } = &transaction.ending else {
            continue;
        };
        let is_allowed = match error.code.as_str() {
            "40001" | "25006" | "53000" | "57P03" => true,
            "40P01" => transaction.statements().any(|it| matches!(it, Statement::Booking(_))),
            "08007" => transaction.is_in_doubt(),
            code => code.starts_with("23") || error.is_farewell(),
        };
        if !is_allowed {
            findings.add(Anomaly::WrongError, format!("{transaction} got {error:?}"));
        }
    }
}

pub fn check_minority_writes(history: &History, findings: &mut Findings) {
    for transaction in history.transactions.iter().filter(|t| t.is_acknowledged_change()) {
        for episode in &history.episodes {
            if episode.cut_off.contains(&transaction.member)
                && episode.in_force < transaction.began
                && transaction.ended < episode.lifted
            {
                let example = format!("{transaction} was acknowledged during: {}", episode.fault);
                findings.add(Anomaly::MinorityWrite, example);
            }
        }
    }
}

/// An answer that changes is wrong at least once, so each is simply held against the truth.
pub fn check_outcomes(history: &History, ledger: &Ledger, findings: &mut Findings) {
    let mut starts: Vec<Micros> = history.transactions.iter().map(|t| t.began).collect();
    starts.sort_unstable();
    for Inquiry { about, member, answered, answer } in &history.inquiries {
        let truth = if ledger.committed(*about) { "committed" } else { "aborted" };
        // Serials are given out as transactions begin.
        let begun = starts.partition_point(|began| began < answered);
        let is_old = begun.saturating_sub(*about as usize) >= TRANSACTIONS_REMEMBERED_MIN;
        if answer != truth && !(answer == "unknown" && is_old) {
            let example = format!("member {member} said \"{answer}\" of T{about}, which {truth}");
            findings.add(Anomaly::WrongOutcome, example);
        }
    }
}
