//! Writes small histories by hand. Transactions follow one another in time, each from a client
//! and on a member of its own, and the final tables follow from those that commit.

use interlock_verify::check::{Anomaly, check};
use interlock_verify::history::*;

pub const X: u32 = 0;
pub const Y: u32 = 1;

#[derive(Default)]
pub struct Story {
    pub history: History,
    /// Transactions that leave their rows behind, whatever their clients were told.
    pub applied: Vec<Serial>,
}

pub fn read(cell: u32, number: u64, writer: Serial) -> Step {
    let statement = Statement::Read { first: cell, last: cell };
    Step { seen: Some(vec![Version { cell, number, writer }]), ..Step::unanswered(statement) }
}

/// A write that replaces the given version.
pub fn write(cell: u32, number: u64, writer: Serial) -> Step {
    Step { statement: Statement::Write { cell }, ..read(cell, number, writer) }
}

pub fn run(statement: Statement) -> Step {
    Step { seen: Some(Vec::new()), ..Step::unanswered(statement) }
}

pub fn error(code: &str) -> Ending {
    let error = ServerError { code: code.to_owned(), message: String::new(), fatal: false };
    Ending::Failed { error: Some(error), commit_sent: true }
}

pub const SILENCE: Ending = Ending::Failed { error: None, commit_sent: true };

impl Story {
    /// Adds a transaction that is acknowledged and applied. The first is T1.
    pub fn commit(&mut self, steps: impl Into<Vec<Step>>) -> &mut Transaction {
        self.applied.push(self.history.transactions.len() as Serial + 1);
        self.vanish(steps, Ending::Acknowledged)
    }

    /// Adds a transaction that leaves no trace.
    pub fn vanish(&mut self, steps: impl Into<Vec<Step>>, ending: Ending) -> &mut Transaction {
        let serial = self.history.transactions.len() as Serial + 1;
        self.history.transactions.push(Transaction {
            serial,
            client: serial as u32,
            connection: 0,
            member: serial,
            shape: Shape::Interactive,
            freshness: Freshness::Client,
            mode: Mode::Optimistic,
            began: serial * 10,
            ended: serial * 10 + 5,
            steps: steps.into(),
            ending,
        });
        self.history.transactions.last_mut().unwrap()
    }

    pub fn ask(&mut self, about: Serial, answer: &str) {
        let inquiry = Inquiry { about, member: 1, answered: Micros::MAX, answer: answer.into() };
        self.history.inquiries.push(inquiry);
    }

    pub fn tables(&self) -> Tables {
        let mut tables = Tables { trains: vec![1], ..Tables::default() };
        let mut cells = std::collections::BTreeMap::new();
        for &serial in &self.applied {
            for step in &self.history.transactions[serial as usize - 1].steps {
                match step.statement {
                    Statement::Write { cell } => {
                        let replaced = step.seen.as_ref().unwrap()[0];
                        let (made, drawn) = (replaced.next(serial), tables.receipts.len() as u64);
                        tables.receipts.push(Receipt { made, previous: replaced.writer, drawn });
                        cells.insert(cell, made);
                    }
                    Statement::TakeSeat { seat } => tables.seats.push((seat, serial)),
                    Statement::Board { train } => tables.tickets.push((train, serial)),
                    Statement::CancelTrain { .. } => tables.trains.clear(),
                    _ => {}
                }
            }
        }
        tables.cells = cells.into_values().collect();
        tables.receipts.sort();
        tables
    }

    pub fn finish(mut self, tamper: impl FnOnce(&mut Tables)) -> History {
        let mut tables = self.tables();
        tamper(&mut tables);
        self.history.audits.push(Audit { members: vec![1, 2], tables });
        self.history
    }

    #[track_caller]
    pub fn shows(self, anomalies: &[Anomaly]) {
        self.tampered_shows(|_| {}, anomalies);
    }

    #[track_caller]
    pub fn tampered_shows(self, tamper: impl FnOnce(&mut Tables), anomalies: &[Anomaly]) {
        let findings = check(&self.finish(tamper));
        // Only the stories of `causes.rs` give their errors a cause.
        let mut found = findings.anomalies();
        found.retain(|&it| it != Anomaly::UnexplainedError);
        assert_eq!(found, anomalies, "{findings}");
    }
}
