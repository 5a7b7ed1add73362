//! Unique values and foreign keys, which can break without two writers sharing a row.

use std::collections::BTreeSet;

use super::bookings::Obstacles;
use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{History, Serial, Statement, Tables, Transaction};

pub fn check(history: &History, tables: &Tables, ledger: &Ledger, findings: &mut Findings) {
    for pair in tables.seats.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        let ((seat, one), (_, other)) = (pair[0], pair[1]);
        findings.add(Anomaly::UniqueViolation, format!("T{one} and T{other} hold seat {seat}"));
    }
    for &(train, holder) in tables.tickets.iter().filter(|ticket| !runs(tables, ticket.0)) {
        let example = format!("T{holder} holds a ticket for train {train}, which is gone");
        findings.add(Anomaly::ForeignKeyViolation, example);
    }

    let holders: BTreeSet<Serial> =
        tables.seats.iter().chain(&tables.tickets).map(|&(_, holder)| holder).collect();
    for &holder in holders.iter().filter(|&&t| !ledger.committed(t) && !ledger.lost(t)) {
        let example = format!("T{holder} holds a seat or a ticket, but wrote nothing else");
        findings.add(Anomaly::PartialCommit, example);
    }
    let obstacles = Obstacles::new(history, tables, ledger);
    for transaction in &history.transactions {
        if ledger.committed(transaction.serial) {
            check_effects(transaction, tables, findings);
        }
        check_refusal(transaction, tables, &obstacles, findings);
    }
}

fn runs(tables: &Tables, train: u32) -> bool {
    tables.trains.binary_search(&train).is_ok()
}

fn check_effects(committed: &Transaction, tables: &Tables, findings: &mut Findings) {
    let holds = |rows: &[(u32, Serial)], key| rows.binary_search(&(key, committed.serial)).is_ok();
    for statement in committed.statements() {
        let took_effect = match statement {
            Statement::TakeSeat { seat } => holds(&tables.seats, seat),
            Statement::Board { train } => holds(&tables.tickets, train) || !runs(tables, train),
            Statement::CancelTrain { train } => !runs(tables, train),
            _ => true,
        };
        if !took_effect {
            let example = format!("{committed} committed without its {statement:?}");
            findings.add(Anomaly::PartialCommit, example);
        }
    }
}

/// A constraint's error tells the client about other transactions, so they must have committed.
/// Seats are never given up and trains never come back, so the final tables can tell.
fn check_refusal(
    transaction: &Transaction,
    tables: &Tables,
    obstacles: &Obstacles,
    findings: &mut Findings,
) {
    let Some(error) = transaction.error().filter(|error| error.code.starts_with("23")) else {
        return;
    };
    let has_cause = transaction.statements().any(|statement| match (&*error.code, statement) {
        ("23505", Statement::TakeSeat { seat }) => {
            tables.seats.binary_search_by_key(&seat, |&(seat, _)| seat).is_ok()
        }
        ("23503", Statement::Board { train }) => !runs(tables, train),
        (code, Statement::Booking(action)) => obstacles.explain(action, code, transaction),
        _ => false,
    });
    if !has_cause {
        let example = format!("nothing that committed explains why {transaction} got {error:?}");
        findings.add(Anomaly::WrongError, example);
    }
}
