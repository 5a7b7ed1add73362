//! No rival fails the COMMIT of a transaction that takes locks. A conflict shows at a statement.
//!
//! A fault or a stall may fail it. Both are taken from the history, and not from the words of the error.
//! A transaction that itself changes the schema is not judged, since another such change may fail it.
//! Nor is a SERIALIZABLE one that writes, whose reads are certified at its commit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Anomaly, Findings};
use crate::history::{Ending, History, Member, Micros, Mode, Statement, Transaction};

/// A member that acknowledges no write for this long has stalled, as on a machine that is too
/// busy, and may lose its locks.
const STALL_MICROS: Micros = 1_000_000;

/// Whom a [`Disturbance`] may fail.
enum Victims {
    All,
    On(Member),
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
            && it.schema_changes().next().is_none()
            && !(it.stamps() && it.statements().any(|it| matches!(it, Statement::List(_))))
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
            }
    }
}

fn disturbances(history: &History) -> Vec<Disturbance> {
    let faults = (history.episodes.iter())
        .map(|it| Disturbance { time: it.began..it.recovered, victims: Victims::All });
    faults.chain(stalls(history)).collect()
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
