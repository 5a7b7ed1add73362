//! Two pictures of a database, and how they differ.

use std::collections::{BTreeMap, BTreeSet};

/// Differences that are reported for one pair of pictures.
const SHOWN_MAX: usize = 4;

/// Lines that each describe a row or an object, and how often each occurs.
#[derive(Default)]
pub struct Facts(BTreeMap<String, usize>);

impl Facts {
    /// Describes the first few facts that the two pictures do not have equally often.
    pub fn differences(&self, name: &str, other: &Self, others_name: &str) -> Vec<String> {
        let all: BTreeSet<_> = self.0.keys().chain(other.0.keys()).collect();
        let describe = |fact: &String| {
            let [here, there] = [self, other].map(|facts| facts.0.get(fact).unwrap_or(&0));
            (here != there).then(|| format!("{here} {name}, {there} {others_name}: {fact}"))
        };
        all.into_iter().filter_map(describe).take(SHOWN_MAX).collect()
    }
}

impl FromIterator<String> for Facts {
    fn from_iter<I: IntoIterator<Item = String>>(facts: I) -> Self {
        let mut counts = Self::default();
        facts.into_iter().for_each(|fact| *counts.0.entry(fact).or_default() += 1);
        counts
    }
}
