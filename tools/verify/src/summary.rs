//! The figures of a run: what was sent, how it ended, and what each fault cost.

use std::collections::BTreeMap;
use std::fmt;

use clap::ValueEnum;

use crate::check::undisturbed_commits;
use crate::history::{Ending, Episode, History, Micros, Mode, Statement, Transaction, seconds};

pub struct Summary<'a>(pub &'a History);

type IsPart = fn(Statement) -> bool;

/// The workloads that get a line of their own, so that one which never commits is noticed.
const WORKLOADS: [(&str, IsPart); 5] = [
    ("on bookings", |it| matches!(it, Statement::Booking(_))),
    ("with row locks", |it| matches!(it, Statement::Lock { .. })),
    ("under mutexes", |it| matches!(it, Statement::Enter(_))),
    ("at SERIALIZABLE", |it| matches!(it, Statement::List(_))),
    ("with schema changes", |it| matches!(it, Statement::Schema(_))),
];

/// The longest time without an acknowledged write, on any member, that overlaps the episode.
fn longest_pause(acknowledgements: &[Micros], episode: &Episode) -> Micros {
    let first = acknowledgements.partition_point(|&time| time < episode.began);
    let last = acknowledgements.partition_point(|&time| time < episode.recovered);
    let mut times = acknowledgements[first.saturating_sub(1)..last].to_vec();
    times.push(acknowledgements.get(last).copied().unwrap_or(episode.recovered));
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}

fn fate(transaction: &Transaction) -> String {
    match (&transaction.ending, transaction.error()) {
        (Ending::Acknowledged, _) if transaction.is_acknowledged_change() => "committed".to_owned(),
        (Ending::Acknowledged, _) => "only read".to_owned(),
        (Ending::RolledBack, _) => "rolled back".to_owned(),
        (_, Some(error)) => format!("got {}", error.code),
        _ if transaction.is_in_doubt() => "unanswered at commit".to_owned(),
        _ => "cut short".to_owned(),
    }
}

fn tally(items: impl Iterator<Item = String>) -> String {
    let mut counts: BTreeMap<String, usize> = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts.iter().map(|(item, count)| format!("{count} {item}")).collect::<Vec<_>>().join(", ")
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let History { transactions, inquiries, episodes, .. } = self.0;
        let writes = transactions.iter().filter(|t| t.is_acknowledged_write());
        let mut acknowledgements: Vec<Micros> = writes.map(|t| t.ended).collect();
        acknowledgements.sort_unstable();

        if !episodes.is_empty() {
            writeln!(f, "      at    lasted  longest pause  whole after  fault")?;
        }
        for episode in episodes {
            writeln!(
                f,
                "{:6.1} s  {:6.1} s  {:10} ms  {:9.1} s  {}",
                seconds(episode.began),
                seconds(episode.lifted - episode.began),
                longest_pause(&acknowledgements, episode) / 1000,
                seconds(episode.recovered - episode.lifted),
                episode.fault,
            )?;
        }
        writeln!(
            f,
            "{} transactions: {}",
            transactions.len(),
            tally(transactions.iter().map(fate))
        )?;
        for &mode in Mode::value_variants() {
            let fates = tally(transactions.iter().filter(|t| t.mode == mode).map(fate));
            if !fates.is_empty() {
                writeln!(f, "  of them in mode {mode:?}: {fates}")?;
            }
        }
        for (name, is_part) in WORKLOADS {
            let part = transactions.iter().filter(|t| t.statements().any(is_part));
            let fates = tally(part.map(fate));
            if !fates.is_empty() {
                writeln!(f, "  of them {name}: {fates}")?;
            }
        }
        let undisturbed = undisturbed_commits(self.0).filter(|it| it.changes_anything()).count();
        if undisturbed > 0 {
            writeln!(f, "{undisturbed} commits with locks had no excuse to fail")?;
        }
        if let readings @ [_, ..] = &self.0.readings[..] {
            let commits: usize = readings.iter().map(|it| it.commits.len()).sum();
            writeln!(
                f,
                "the change feed gave {commits} commits through {} connections",
                readings.len()
            )?;
        }
        if let Some(restore) = &self.0.restore {
            let answers = tally(restore.answers.iter().map(|(_, answer)| answer.clone()));
            writeln!(f, "a group that was founded on a backup answered: {answers}")?;
        }
        let answers = tally(inquiries.iter().map(|inquiry| inquiry.answer.clone()));
        writeln!(f, "{} outcomes asked for: {answers}", inquiries.len())
    }
}
