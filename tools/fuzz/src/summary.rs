//! Counts what was sent, and how it went.

use std::collections::BTreeMap;
use std::fmt;

use crate::connection::Protocol;
use crate::log::Purpose;
use crate::round::Outcome;

/// The most frequent SQLSTATEs that are listed.
const CODES_SHOWN: usize = 10;

#[derive(Default)]
pub struct Summary {
    counts: BTreeMap<Purpose, Count>,
    failures: BTreeMap<String, u64>,
    commits_compared: u64,
    constraints_validated: u64,
    not_checked: u64,
}

#[derive(Clone, Copy, Default)]
struct Count {
    sent: u64,
    succeeded: u64,
}

impl Summary {
    pub fn add(&mut self, outcome: &Outcome) {
        for entry in outcome.log.entries() {
            let count = self.counts.entry(entry.statement.purpose).or_default();
            count.sent += 1;
            let is_compared = entry.statement.protocol == Protocol::Compared;
            self.commits_compared += u64::from(is_compared && entry.failure.is_none());
            match entry.failure {
                Some(failure) => *self.failures.entry(failure.code).or_default() += 1,
                None => count.succeeded += u64::from(entry.ended.is_some()),
            }
        }
        self.constraints_validated += outcome.verdict.constraints_validated;
        self.not_checked += outcome.verdict.not_checked;
    }

    /// Returns the share of the generated statements that succeeded, from 0 to 1.
    pub fn success_share(&self) -> f64 {
        self.generated().share()
    }

    fn generated(&self) -> Count {
        let counts = self.counts.iter().filter(|(purpose, _)| purpose.is_generated());
        counts.fold(Count::default(), |sum, (_, count)| Count {
            sent: sum.sent + count.sent,
            succeeded: sum.succeeded + count.succeeded,
        })
    }
}

impl Count {
    fn share(self) -> f64 {
        self.succeeded as f64 / self.sent.max(1) as f64
    }
}

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>9} sent, {:3.0}% succeeded", self.sent, 100.0 * self.share())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "generated statements {}", self.generated())?;
        for (purpose, count) in &self.counts {
            let label = match purpose {
                Purpose::SchemaChange => "  schema changes",
                Purpose::Rows => "  on rows",
                Purpose::Session => "  on the session",
                Purpose::Commit => "COMMIT",
                Purpose::Control => "BEGIN, ROLLBACK, ...",
                Purpose::Absence => "kills and starts",
            };
            writeln!(f, "{label:20} {count}")?;
        }
        let mut failures = Vec::from_iter(&self.failures);
        failures.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        let commonest = failures.iter().take(CODES_SHOWN).map(|(code, n)| format!("{code} ({n})"));
        writeln!(f, "commonest errors: {}", Vec::from_iter(commonest).join(", "))?;
        write!(
            f,
            "{} commits compared, {} constraints validated; {} checks could not be made",
            self.commits_compared, self.constraints_validated, self.not_checked
        )
    }
}
