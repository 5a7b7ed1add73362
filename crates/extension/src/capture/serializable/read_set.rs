//! The parts of tables that a transaction has read, in bounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use interlock_changes::keys;
use interlock_writeset::{Claim, Key};
use pgrx::pg_sys::Oid;

use crate::data::table::LockKeys;
use crate::pg::settings::threshold;

/// Prefixes that a set holds. Past it, the table with the most counts as read whole.
const PREFIXES_MAX: usize = 4096;

#[derive(Default)]
pub struct ReadSet {
    tables: BTreeMap<Key, Part>,
    prefix_count: usize,
}

struct Part {
    oid: Oid,
    name: Rc<str>,
    /// `None` for the whole table.
    prefixes: Option<BTreeSet<Key>>,
}

impl ReadSet {
    pub fn has_all_of(&self, table: Key) -> bool {
        self.tables.get(&table).is_some_and(|it| it.prefixes.is_none())
    }

    pub fn absorb(&mut self, other: Self) {
        for (key, Part { oid, name, prefixes }) in other.tables {
            self.add(key, oid, &name, prefixes.map(Vec::from_iter));
        }
    }

    /// Adds a table's rows with these prefixes, or else all.
    pub fn add(&mut self, table: Key, oid: Oid, name: &Rc<str>, prefixes: Option<Vec<Key>>) {
        let nothing = || Part { oid, name: name.clone(), prefixes: Some(BTreeSet::new()) };
        let part = self.tables.entry(table).or_insert_with(nothing);
        self.prefix_count -= part.len();
        match (&mut part.prefixes, prefixes) {
            (Some(known), Some(new)) => known.extend(new),
            (known, _) => *known = None,
        }
        self.prefix_count += part.len();
        while self.prefix_count > threshold(PREFIXES_MAX) {
            let largest = self.tables.values_mut().max_by_key(|it| it.len()).expect("it has some");
            self.prefix_count -= largest.len();
            largest.prefixes = None;
        }
    }

    /// For a transaction that may have read by an index or under a name that no rival knows, even if it has rolled
    /// those back since. Each table counts as read whole, and under its present name too.
    pub fn forget_own_schema(&mut self) {
        let parts: Vec<_> =
            self.tables.iter().map(|(&key, it)| (key, it.oid, it.name.clone())).collect();
        for (then, oid, name) in parts {
            let now = LockKeys::of(oid).map(|it| it.writers);
            now.into_iter().chain([then]).for_each(|key| self.add(key, oid, &name, None));
        }
    }

    /// Checks that lose to a mark on anything in the set, and to a change of one of its tables as a whole.
    pub fn into_checks(self) -> impl Iterator<Item = (Claim, Rc<str>)> {
        self.tables.into_iter().flat_map(|(table, Part { name, prefixes, .. })| {
            let read = prefixes.unwrap_or_else(|| [keys::all_rows(table)].into());
            let checks = read.into_iter().map(Claim::exclusive).chain([Claim::shared(table)]);
            checks.map(move |check| (check, name.clone()))
        })
    }
}

impl Part {
    fn len(&self) -> usize {
        self.prefixes.as_ref().map_or(0, BTreeSet::len)
    }
}
