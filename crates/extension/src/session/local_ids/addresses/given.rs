//! The set of addresses that a transaction has been given.

use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::Oid;

/// Runs in each half of the set, which then takes about 25 MB. Past it, the older half is forgotten, and its
/// addresses are refused. A loop that uses each address as it gets it works on a table of any size.
const RUNS_MAX: usize = 400_000;

#[derive(Clone, Copy)]
pub struct Address {
    pub block: u32,
    pub offset: u16,
}

impl Address {
    /// Reads `0,1)`, whatever follows.
    pub fn at_start_of(text: &str) -> Option<Self> {
        let (block, offset) = text.split_once(')')?.0.split_once(',')?;
        Some(Self { block: block.parse().ok()?, offset: offset.parse().ok()? })
    }

    fn bit(self) -> u64 {
        1 << (self.offset % 64)
    }
}

/// Tells apart the statements that a backend has planned.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StatementId(pub i32);

/// 64 neighbouring addresses in a page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    start: (u32, u16),
    table: u32,
    /// The statement that passed these to a function. For that one they do not count as given.
    lender: Option<StatementId>,
}

impl Run {
    fn of(address: Address, table: Oid, lender: Option<StatementId>) -> Self {
        Self { start: (address.block, address.offset / 64), table: table.to_u32(), lender }
    }
}

pub struct Given {
    newer: BTreeMap<Run, u64>,
    older: BTreeMap<Run, u64>,
    /// The runs of either half that have grown since [`Self::retain_recent`].
    recent: BTreeSet<Run>,
}

impl Given {
    pub const fn new() -> Self {
        Self { newer: BTreeMap::new(), older: BTreeMap::new(), recent: BTreeSet::new() }
    }

    pub fn clear(&mut self) {
        *self = Self::new();
    }

    pub fn add(&mut self, table: Oid, address: Address, lender: Option<StatementId>) {
        if self.newer.len() >= crate::pg::settings::threshold(RUNS_MAX) {
            self.older = std::mem::take(&mut self.newer);
            self.recent.retain(|run| self.older.contains_key(run));
        }
        let run = Run::of(address, table, lender);
        *self.newer.entry(run).or_default() |= address.bit();
        self.recent.insert(run);
    }

    /// Of the addresses that were added since the last call, keeps those for which `lasts` is true.
    pub fn retain_recent(&mut self, mut lasts: impl FnMut(Oid, Address) -> bool) {
        for run in std::mem::take(&mut self.recent) {
            let (block, first) = (run.start.0, run.start.1 * 64);
            let halves = [self.newer.get_mut(&run), self.older.get_mut(&run)];
            for bits in halves.into_iter().flatten() {
                for address in (first..=first + 63).map(|offset| Address { block, offset }) {
                    if *bits & address.bit() != 0 && !lasts(run.table.into(), address) {
                        *bits &= !address.bit();
                    }
                }
            }
        }
    }

    /// The tables for which `asker` may use this address.
    pub fn tables_with(&self, address: Address, asker: StatementId) -> Vec<Oid> {
        let first = &Run::of(address, Oid::INVALID, None);
        [&self.newer, &self.older]
            .into_iter()
            .flat_map(|half| half.range(first..).take_while(|(run, _)| run.start == first.start))
            .filter(|&(run, bits)| bits & address.bit() != 0 && run.lender != Some(asker))
            .map(|(run, _)| Oid::from(run.table))
            .collect()
    }
}
