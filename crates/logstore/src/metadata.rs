//! All that must be known about a log without reading its entries.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Entry, Index, Term};

/// The latest term a member has seen, and whom it voted for in it (0 for nobody).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermAndVote {
    pub term: Term,
    pub vote: u64,
}

/// The log holds the entries after `base`, up to `last`, and `base <= commit <= last`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMetadata {
    pub term_and_vote: TermAndVote,
    /// A lower bound of what the group has committed.
    pub commit: Index,
    base: Index,
    last: Index,
    /// Where each term's run of entries starts, in order. The first run covers `base`.
    terms: Vec<(Index, Term)>,
    /// The pinned entries' bodies, in order, from the last one at or before `base`.
    pins: Vec<(Index, Bytes)>,
}

impl LogMetadata {
    /// An empty log that goes on after the committed entry `base`.
    pub fn after(base: Index, term: Term, pin: (Index, Bytes), term_and_vote: TermAndVote) -> Self {
        Self {
            term_and_vote,
            commit: base,
            base,
            last: base,
            terms: vec![(base, term)],
            pins: vec![pin],
        }
    }

    pub fn base(&self) -> Index {
        self.base
    }

    pub fn last(&self) -> Index {
        self.last
    }

    /// Known from `base` to `last`.
    pub fn term(&self, index: Index) -> Option<Term> {
        if index < self.base || index > self.last {
            return None;
        }
        let runs = self.terms.partition_point(|&(start, _)| start <= index);
        Some(runs.checked_sub(1).map_or(0, |run| self.terms[run].1))
    }

    /// The last pinned entry at or before `index`.
    pub fn pin(&self, index: Index) -> Option<&(Index, Bytes)> {
        self.pins.iter().rfind(|&&(at, _)| at <= index)
    }

    /// Whether an entry at `index` would leave no gap and replace nothing committed.
    pub fn accepts(&self, index: Index) -> bool {
        self.commit < index && index <= self.last + 1
    }

    /// Records `entry`, in place of everything from its index on.
    pub fn append(&mut self, entry: &Entry) {
        self.truncate(entry.index - 1);
        self.last = entry.index;
        if self.terms.last().is_none_or(|&(_, term)| term != entry.term) {
            self.terms.push((entry.index, entry.term));
        }
        if entry.pinned {
            // A copy, so that a few bytes do not keep a whole frame alive.
            self.pins.push((entry.index, Bytes::copy_from_slice(&entry.body)));
        }
    }

    /// Forgets the entries after `last`.
    pub(crate) fn truncate(&mut self, last: Index) {
        assert!(self.accepts(last + 1), "cannot go on after {last} in {self:?}");
        if last < self.last {
            self.last = last;
            self.terms.retain(|&(start, _)| start <= last);
            self.pins.retain(|&(at, _)| at <= last);
        }
    }

    /// Forgets the entries up to `base`, which are committed.
    pub fn trim(&mut self, base: Index) {
        if base <= self.base {
            return;
        }
        assert!(base <= self.last, "cannot trim to {base} a log that ends at {}", self.last);
        self.base = base;
        self.commit = self.commit.max(base);
        drop_superseded(&mut self.terms, base);
        drop_superseded(&mut self.pins, base);
    }
}

fn drop_superseded<T>(items: &mut Vec<(Index, T)>, base: Index) {
    let reached = items.partition_point(|&(at, _)| at <= base);
    items.drain(..reached.saturating_sub(1));
}
