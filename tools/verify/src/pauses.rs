//! Finds the times in which a majority was well and sold nothing.

use std::ops::Range;
use std::time::Duration;

use crate::history::{Member, Micros, Statement, Transaction, seconds};

/// A time in which one fault was in force.
pub struct Spell {
    pub fault: String,
    pub time: Range<Micros>,
    /// The members that had to go on committing.
    pub spared: Vec<Member>,
}

type IsPart = fn(&Transaction) -> bool;

/// Writers of other rows would hide that a lock is stuck.
const PARTS: [(&str, IsPart); 2] = [
    ("", |_| true),
    (" under a mutex", |it| it.statements().any(|it| matches!(it, Statement::Enter(_)))),
];

/// Describes each spell's longest pause, if it is over the limit.
pub fn long_pauses(transactions: &[Transaction], spells: &[Spell], limit: Duration) -> Vec<String> {
    let mut found = Vec::new();
    for (what, is_part) in PARTS {
        let part: Vec<_> = transactions.iter().filter(|it| is_part(it)).collect();
        for Spell { fault, time, spared } in spells {
            let commits =
                part.iter().filter(|it| spared.contains(&it.member) && it.is_acknowledged_change());
            let pause = longest_gap(commits.map(|it| it.ended), time);
            if !part.is_empty() && !spared.is_empty() && Duration::from_micros(pause) > limit {
                let pause = seconds(pause);
                found.push(format!(
                    "during {fault}: members {spared:?} committed nothing{what} for {pause:.1} s"
                ));
            }
        }
    }
    found
}

fn longest_gap(times: impl Iterator<Item = Micros>, within: &Range<Micros>) -> Micros {
    let mut times: Vec<_> = times.filter(|time| within.contains(time)).collect();
    times.extend([within.start, within.end]);
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_commit_does_not_excuse_the_rest_of_a_spell() {
        assert_eq!(longest_gap([5, 11, 90].into_iter(), &(10..70)), 59);
        assert_eq!(longest_gap([60, 20].into_iter(), &(10..70)), 40);
        assert_eq!(longest_gap([].into_iter(), &(10..70)), 60);
    }
}
