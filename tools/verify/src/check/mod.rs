//! Judges a history. Pure: the same history always gets the same findings.
//!
//! The receipts that the members hold at the end say which transactions committed and in what
//! order each cell's versions came. Everything the clients were told is held against that.

mod answers;
mod bookings;
mod causes;
mod commits;
mod constraints;
mod feed;
mod first_writer;
mod graph;
mod ledger;
mod lists;
mod mutexes;
mod order;
mod reads;
mod restore;
mod schema;
mod sequence;
mod stamps;

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{Audit, History};
pub(crate) use commits::undisturbed_commits;
use ledger::Ledger;

/// Examples kept of each anomaly. One bug can show thousands of times; the rest are counted.
const EXAMPLES_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anomaly {
    LostCommit,
    PhantomCommit,
    DoubleApply,
    PartialCommit,
    LostUpdate,
    SecondWriterWon,
    UnequalMembers,
    DirtyRead,
    FracturedRead,
    LongFork,
    BackwardRead,
    ContradictionAfterFailover,
    CommitHiddenOnItsMember,
    StaleSynchronizedRead,
    StaleByDefault,
    CommitsOutOfOrder,
    LockIgnored,
    TwoHolders,
    NotSerializable,
    RivalFailedCommit,
    MinorityWrite,
    WrongOutcome,
    ExclusionViolation,
    UniqueViolation,
    ForeignKeyViolation,
    RepeatedSequenceValue,
    SequenceOutOfOrder,
    FeedSkipped,
    FeedWrong,
    FeedOutOfOrder,
    WrongError,
    UnexplainedError,
    MemberBroke,
    NoProgress,
}

impl fmt::Display for Anomaly {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::LostCommit => "lost commit (promise 1)",
            Self::PhantomCommit => "phantom commit (promise 2)",
            Self::DoubleApply => "transaction applied twice",
            Self::PartialCommit => "transaction applied in part, or not as reported",
            Self::LostUpdate => "lost update (promise 2)",
            Self::SecondWriterWon => {
                "a write over a commit since its transaction began (promise 2)"
            }
            Self::UnequalMembers => "unequal members (promise 3)",
            Self::DirtyRead => "dirty read (promise 4)",
            Self::FracturedRead => "fractured read (snapshot isolation)",
            Self::LongFork => "long fork (promise 3)",
            Self::BackwardRead => "backward read (promise 4)",
            Self::ContradictionAfterFailover => "contradiction after a failover (promise 7)",
            Self::CommitHiddenOnItsMember => "commit not visible on its own member",
            Self::StaleSynchronizedRead => "stale synchronized read (promise 4)",
            Self::StaleByDefault => "stale read with default settings",
            Self::CommitsOutOfOrder => "commits visible against their real order (promise 3)",
            Self::LockIgnored => "a locked row was changed before its locker committed",
            Self::TwoHolders => "two holders of one lock both committed (promise 8)",
            Self::NotSerializable => "SERIALIZABLE transactions in no serial order",
            Self::RivalFailedCommit => "a rival failed the COMMIT of a transaction with locks",
            Self::MinorityWrite => "minority write (promise 5)",
            Self::WrongOutcome => "wrong answer from interlock.outcome",
            Self::ExclusionViolation => "exclusion constraint violated: a seat was sold twice",
            Self::UniqueViolation => "unique constraint violated",
            Self::ForeignKeyViolation => "foreign key violated",
            Self::RepeatedSequenceValue => "repeated sequence value",
            Self::SequenceOutOfOrder => "sequence values against the order of the calls",
            Self::FeedSkipped => "the change feed skipped a commit",
            Self::FeedWrong => "the change feed gave what did not commit, or not as it did",
            Self::FeedOutOfOrder => "the change feed gave commits out of order",
            Self::WrongError => "wrong error",
            Self::UnexplainedError => "an error that no fault or rival explains",
            Self::MemberBroke => "a member diverged or crashed by itself",
            Self::NoProgress => "too little progress",
        })
    }
}

/// The anomalies in a history, each with a count and a few examples.
#[derive(Debug, Default)]
pub struct Findings(BTreeMap<Anomaly, Evidence>);

#[derive(Debug, Default)]
struct Evidence {
    count: usize,
    examples: Vec<String>,
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn anomalies(&self) -> Vec<Anomaly> {
        self.0.keys().copied().collect()
    }

    fn add(&mut self, anomaly: Anomaly, example: String) {
        let evidence = self.0.entry(anomaly).or_default();
        evidence.count += 1;
        if evidence.examples.len() < EXAMPLES_MAX {
            evidence.examples.push(example);
        }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (anomaly, Evidence { count, examples }) in &self.0 {
            writeln!(f, "{anomaly}: {count} found")?;
            for example in examples {
                writeln!(f, "  - {}", example.replace('\n', "\n    "))?;
            }
        }
        Ok(())
    }
}

pub fn check(history: &History) -> Findings {
    let mut findings = Findings::default();
    check_progress(history, &mut findings);
    for alarm in &history.alarms {
        findings.add(Anomaly::MemberBroke, alarm.clone());
    }
    answers::check_error_codes(history, &mut findings);
    answers::check_minority_writes(history, &mut findings);
    causes::check(history, &mut findings);
    commits::check(history, &mut findings);

    // If members differ, the content that most of them hold is taken for the truth.
    let Some(reference) = history.audits.iter().rev().max_by_key(|audit| audit.members.len())
    else {
        findings.add(Anomaly::NoProgress, "no member could be audited".to_owned());
        return findings;
    };
    for audit in history.audits.iter().filter(|audit| audit.tables != reference.tables) {
        findings.add(Anomaly::UnequalMembers, describe_difference(reference, audit));
    }

    let ledger = Ledger::new(history, &reference.tables, &mut findings);
    let reads = reads::check(history, &ledger, &mut findings);
    order::check(history, &ledger, &reads, &mut findings);
    first_writer::check(history, &ledger, &mut findings);
    sequence::check(history, &reference.tables, &ledger, &mut findings);
    constraints::check(history, &reference.tables, &ledger, &mut findings);
    stamps::check(history, &reference.tables, &mut findings);
    bookings::check(history, &reference.tables, &ledger, &mut findings);
    mutexes::check(history, &reference.tables, &ledger, &mut findings);
    lists::check(history, &reference.tables, &ledger, &mut findings);
    schema::check(history, &reference.tables, &ledger, &mut findings);
    feed::check(history, &reference.tables, &mut findings);
    answers::check_outcomes(history, &ledger, &mut findings);
    if let Some(restored) = &history.restore {
        restore::check(history, restored, &ledger, &mut findings);
    }
    findings
}

fn check_progress(history: &History, findings: &mut Findings) {
    for stall in &history.stalls {
        findings.add(Anomaly::NoProgress, stall.clone());
    }
    let commits = history.transactions.iter().filter(|t| t.is_acknowledged_write()).count();
    if (commits as u64) < history.commits_min {
        let example = format!("{commits} writes committed, of {} needed", history.commits_min);
        findings.add(Anomaly::NoProgress, example);
    }
}

fn describe_difference(one: &Audit, other: &Audit) -> String {
    fn first<T: PartialEq + fmt::Debug>(table: &str, a: &[T], b: &[T]) -> Option<String> {
        let at = (0..a.len().max(b.len())).find(|&row| a.get(row) != b.get(row))?;
        let (rows, other_rows) = (a.len(), b.len());
        let (row, other_row) = (a.get(at), b.get(at));
        Some(format!("\n{table} ({rows} and {other_rows} rows): {row:?} against {other_row:?}"))
    }
    let (a, b) = (&one.tables, &other.tables);
    let tables = [
        first("cells", &a.cells, &b.cells),
        first("receipts", &a.receipts, &b.receipts),
        first("seats", &a.seats, &b.seats),
        first("trains", &a.trains, &b.trains),
        first("tickets", &a.tickets, &b.tickets),
        first("stamps", &a.stamps, &b.stamps),
        first("bookings", &a.bookings, &b.bookings),
        first("refunds", &a.refunds, &b.refunds),
        first("extras", &a.extras, &b.extras),
        first("aliases", &a.aliases, &b.aliases),
        first("objects", &a.objects, &b.objects),
        first("annexes", &a.annexes, &b.annexes),
        first("entries", &a.entries, &b.entries),
        first("items", &a.items, &b.items),
    ];
    let tables: String = tables.into_iter().flatten().collect();
    format!("members {:?} and {:?} differ in{tables}", one.members, other.members)
}
