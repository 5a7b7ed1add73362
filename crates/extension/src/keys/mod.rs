//! Which keys a row claims. The table of claims and the argument for it are in the README.

mod equality;

use std::rc::Rc;

use equality::Equality;
use interlock_changes::keys::{reference, within};
use interlock_writeset::{Claim, Key};
use pgrx::pg_sys::{self, Relation};

use crate::table::{Entry, OpenIndexes, Table, Tuple};
use crate::values::{Purpose, Type};

/// A unique or exclusion constraint: two entries that could violate it have the same key.
pub struct Constraint {
    scope: Key,
    columns: Vec<Equality>,
    nulls_conflict: bool,
}

impl Constraint {
    /// # Safety
    /// `index` is open, and the slices have one item for each of its keys.
    pub unsafe fn new(
        index: Relation,
        table: Key,
        numbers: &[i16],
        types: &[Rc<Type>],
        operators: &[pg_sys::Oid],
    ) -> Self {
        // An index can be renamed or rebuilt while others write, but its columns stay.
        let numbers: Vec<_> = numbers.iter().flat_map(|number| number.to_le_bytes()).collect();
        // SAFETY: as the caller promises.
        unsafe {
            let column = |key: usize| {
                Equality::of_operator(
                    operators[key],
                    types[key].clone(),
                    *(*index).rd_indcollation.add(key),
                )
            };
            Self {
                scope: within(table, &numbers),
                columns: (0..types.len()).map(column).collect(),
                nulls_conflict: (*(*index).rd_index).indnullsnotdistinct,
            }
        }
    }

    /// `None` for an entry that conflicts with nothing.
    pub fn key(&self, entry: &Entry, scratch: &mut Vec<u8>) -> Option<Key> {
        if !self.nulls_conflict && entry.nulls[..self.columns.len()].contains(&true) {
            return None;
        }
        scratch.clear();
        for (at, column) in self.columns.iter().enumerate() {
            // SAFETY: the entry is of this constraint's index.
            unsafe { column.feed((!entry.nulls[at]).then_some(entry.datums[at]), scratch) };
        }
        Some(within(self.scope, scratch))
    }
}

/// How strongly a row is locked, by the names that `SELECT ... FOR` uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

/// Collects the claims for the rows of one table.
pub struct Claimant<'a> {
    pub table: &'a Table,
    pub indexes: &'a mut OpenIndexes,
    pub claims: &'a mut Vec<Claim>,
    pub scratch: &'a mut Vec<u8>,
}

impl Claimant<'_> {
    pub fn insert(&mut self, new: &Tuple) {
        self.appear(new, None);
    }

    /// `changed` are the columns that differ.
    pub fn update(&mut self, old: &Tuple, new: &Tuple, changed: &[usize]) {
        let changes_key = self.table.referable.is_empty()
            || self.table.referable.iter().any(|column| changed.contains(column));
        self.lock(old, if changes_key { Strength::Update } else { Strength::NoKeyUpdate });
        self.appear(new, Some(changed));
    }

    pub fn delete(&mut self, old: &Tuple) {
        self.lock(old, Strength::Update);
    }

    /// Claims the values that a version brought into the table, although the transaction has since
    /// replaced or deleted it. Its statement was told that they were free.
    pub fn superseded(&mut self, version: &Tuple, changed: Option<&[usize]>) {
        for (at, index) in self.table.indexes.iter().enumerate() {
            if index.constraint.is_some() && changed.is_none_or(|it| index.reads_any(it)) {
                let key = self.index_key(at, version);
                self.claims.extend(key.map(Claim::exclusive));
            }
        }
    }

    pub fn lock(&mut self, tuple: &Tuple, strength: Strength) {
        let row = self.row_key(tuple);
        match strength {
            Strength::KeyShare => {
                let reference = self.reference_key(tuple, row);
                self.claims.push(Claim::shared(reference));
            }
            Strength::Share => self.claims.push(Claim::shared(row)),
            Strength::NoKeyUpdate => self.claims.push(Claim::exclusive(row)),
            Strength::Update => {
                let reference = self.reference_key(tuple, row);
                self.claims.extend([Claim::exclusive(row), Claim::exclusive(reference)]);
            }
        }
    }

    /// Claims every constrained value of a new version: exclusively if it may be new to the table,
    /// and shared if the row had it before.
    ///
    /// The shared claim is needed because a constraint check can miss both versions of a row that
    /// an applier is replacing. Whoever ran that check then loses to the update.
    fn appear(&mut self, new: &Tuple, changed: Option<&[usize]>) {
        if self.primary().is_none() {
            // Identical rows may be inserted at will, but an applier must not look for one early.
            let row = self.row_key(new);
            self.claims.push(Claim::shared(row));
        }
        for (at, index) in self.table.indexes.iter().enumerate() {
            let is_new = changed.is_none_or(|changed| index.reads_any(changed));
            // An unchanged primary key is the row key, which the update has claimed already.
            if index.constraint.is_some() && (is_new || !index.is_primary) {
                let key = self.index_key(at, new);
                self.claims.extend(key.map(if is_new { Claim::exclusive } else { Claim::shared }));
            }
        }
    }

    fn primary(&self) -> Option<usize> {
        self.table.indexes.iter().position(|index| index.is_primary)
    }

    fn index_key(&mut self, at: usize, tuple: &Tuple) -> Option<Key> {
        let entry = self.indexes.entry(self.table, at, tuple)?;
        self.table.indexes[at].constraint.as_ref()?.key(&entry, self.scratch)
    }

    fn row_key(&mut self, tuple: &Tuple) -> Key {
        match self.primary() {
            Some(at) => self.index_key(at, tuple).expect("every row has its primary key"),
            None => self.key_of_columns(tuple, tuple.filled()),
        }
    }

    /// Must not change when other columns do, which the key of a row without a primary key does.
    fn reference_key(&mut self, tuple: &Tuple, row: Key) -> Key {
        let referable = &self.table.referable;
        if self.primary().is_some() || referable.is_empty() {
            return reference(row);
        }
        reference(self.key_of_columns(tuple, referable.iter().copied()))
    }

    fn key_of_columns(&mut self, tuple: &Tuple, columns: impl Iterator<Item = usize>) -> Key {
        self.scratch.clear();
        self.table.write(tuple, columns, Purpose::Compare, self.scratch);
        within(self.table.key, self.scratch)
    }
}
