//! No rival fails the COMMIT of a transaction that takes locks. A conflict shows at a statement.
//!
//! A fault may fail it, and so may a schema change or a lock of a table that it uses. Both are
//! taken from the history, and not from the words of the error.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Anomaly, Findings};
use crate::history::{Ending, History, Member, Micros, Mode, Statement, Transaction};
use crate::workloads::locks::GATES;
use crate::workloads::mutexes::Mutex;

/// A member that acknowledges no write for this long has stalled, as on a machine that is too
/// busy, and may lose its locks. Work whose client has gone is taken to last this much longer too.
const STALL_MICROS: Micros = 1_000_000;

/// The tables that clients change or lock as a whole.
#[derive(Clone, Copy, PartialEq)]
enum Table {
    Cells,
    Turnstile,
}

/// Whom a [`Disturbance`] may fail.
enum Victims {
    All,
    On(Member),
    UsersOf(Table),
}

struct Disturbance {
    time: Range<Micros>,
    victims: Victims,
}

pub fn check(history: &History, findings: &mut Findings) {
    for transaction in undisturbed_commits(history) {
        // Classes 40 and 23 are conflicts, deadlocks and constraints.
        let error = transaction
            .error()
            .filter(|it| ["40", "23"].iter().any(|class| it.code.starts_with(class)));
        if let Some(error) = error {
            let example = format!("{transaction} ran all its statements, and then got {error:?}");
            findings.add(Anomaly::RivalFailedCommit, example);
        }
    }
}

/// The transactions with locks that got as far as their COMMIT, and that nothing may fail there.
pub fn undisturbed_commits(history: &History) -> impl Iterator<Item = &Transaction> {
    let disturbances = disturbances(history);
    // Whoever asks for the outcome of a transaction that is under way aborts it.
    let questioned: BTreeSet<_> = history.inquiries.iter().map(|it| it.about).collect();
    history.transactions.iter().filter(move |it| {
        it.mode != Mode::Optimistic
            && matches!(it.ending, Ending::Acknowledged | Ending::Failed { commit_sent: true, .. })
            && !questioned.contains(&it.serial)
            && it.steps.iter().all(|step| step.seen.is_some())
            && !disturbances.iter().any(|disturbance| disturbance.may_fail(it))
    })
}

impl Disturbance {
    fn may_fail(&self, transaction: &Transaction) -> bool {
        self.time.start <= transaction.ended
            && transaction.began <= self.time.end
            && match self.victims {
                Victims::All => true,
                Victims::On(member) => transaction.member == member,
                Victims::UsersOf(table) => {
                    transaction.statements().any(|it| uses(it) == Some(table))
                }
            }
    }
}

fn disturbances(history: &History) -> Vec<Disturbance> {
    let faults = (history.episodes.iter())
        .map(|it| Disturbance { time: it.began..it.recovered, victims: Victims::All });
    let changes = history.transactions.iter().filter_map(|transaction| {
        let table = transaction.statements().find_map(takes_whole)?;
        let is_abandoned = matches!(transaction.ending, Ending::Failed { error: None, .. });
        let end = transaction.ended + if is_abandoned { STALL_MICROS } else { 0 };
        Some(Disturbance { time: transaction.began..end, victims: Victims::UsersOf(table) })
    });
    faults.chain(changes).chain(stalls(history)).collect()
}

fn stalls(history: &History) -> Vec<Disturbance> {
    let mut acknowledgements: BTreeMap<Member, Vec<Micros>> = BTreeMap::new();
    for transaction in history.transactions.iter().filter(|it| it.is_acknowledged_write()) {
        acknowledgements.entry(transaction.member).or_default().push(transaction.ended);
    }
    let mut stalls = Vec::new();
    for (member, mut times) in acknowledgements {
        times.sort_unstable();
        let gaps = times.windows(2).filter(|pair| pair[1] - pair[0] >= STALL_MICROS);
        stalls.extend(
            gaps.map(|it| Disturbance { time: it[0]..it[1], victims: Victims::On(member) }),
        );
    }
    stalls
}

fn takes_whole(statement: Statement) -> Option<Table> {
    match statement {
        Statement::Schema(_) | Statement::LockCells => Some(Table::Cells),
        Statement::Enter(Mutex::Table) => Some(Table::Turnstile),
        _ => None,
    }
}

fn uses(statement: Statement) -> Option<Table> {
    let has_cell = statement.cells().iter().any(|cell| !GATES.contains(cell));
    if has_cell { Some(Table::Cells) } else { takes_whole(statement) }
}
