//! What an observer of all members at once knows, and the promises it holds them to.

use std::collections::BTreeMap;
use std::fmt;

use interlock_consensus::{Index, Term};
use interlock_logstore::Entry;

/// How often things happened, by name. It shows that a run which passed also did something.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    pub fn add(&mut self, what: &'static str, count: u64) {
        *self.0.entry(what).or_default() += count;
    }

    pub fn get(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    pub fn absorb(&mut self, other: Self) {
        other.0.into_iter().for_each(|(what, count)| self.add(what, count));
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(what, count)| writeln!(f, "{count:>14}  {what}"))
    }
}

#[derive(Default)]
pub struct Oracle {
    /// The term of each entry that any member has applied, and its ledger's digest after it.
    history: Vec<(Term, u32)>,
    /// The incarnation that led each term.
    leaders: BTreeMap<Term, u64>,
    pub memberships: u64,
    /// Two groups have parted, and neither is to give up its commits.
    pub is_split: bool,
}

impl Oracle {
    /// Every acknowledged commit lies at or before this index.
    pub fn acknowledged(&self) -> Index {
        self.history.len() as Index
    }

    pub fn elections(&self) -> u64 {
        self.leaders.len() as u64
    }

    pub fn applied(&mut self, member: u64, entry: &Entry, digest: u32) {
        let Entry { index, term, .. } = *entry;
        match self.history.get(index as usize - 1) {
            _ if self.is_split => {}
            Some(&first) => {
                assert_eq!((term, digest), first, "member {member} diverges at entry {index}");
            }
            None => {
                self.history.push((term, digest));
                self.memberships += u64::from(entry.pinned && index > 1);
            }
        }
    }

    pub fn leads(&mut self, term: Term, incarnation: u64) {
        let first = *self.leaders.entry(term).or_insert(incarnation);
        assert_eq!(incarnation, first, "term {term} has two leaders");
    }

    /// A forced recovery gives up what was committed after `index`.
    pub fn forget_after(&mut self, index: Index) {
        self.history.truncate(index as usize);
        self.leaders.clear();
    }
}
