//! Which keys a row claims. The README beside this file argues why they are enough.

mod comparison;
mod constraint;
mod equality;
mod ranges;

use constraint::Origin;
pub use constraint::{BTREE_COMPARISON, Constraint, Precision};
use interlock_changes::keys::{reference, within};
use interlock_writeset::{Claim, Key};
use pgrx::pg_sys::LockTupleMode;

use crate::table::{OpenIndexes, Table, Tuple};
use crate::values::Purpose;

/// How strongly a row is locked, by the names that `SELECT ... FOR` uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

impl Strength {
    pub fn of(mode: LockTupleMode::Type) -> Self {
        match mode {
            LockTupleMode::LockTupleKeyShare => Self::KeyShare,
            LockTupleMode::LockTupleShare => Self::Share,
            LockTupleMode::LockTupleNoKeyExclusive => Self::NoKeyUpdate,
            _ => Self::Update,
        }
    }
}

/// Collects the claims for the rows of one table.
pub struct Claimant<'a> {
    pub table: &'a Table,
    pub precision: Precision,
    /// The rows are being encoded, so their operations may have made claims already.
    pub is_at_cut: bool,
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
        self.lock(old, self.table.strength_of_update(changed));
        self.appear(new, Some(changed));
    }

    pub fn delete(&mut self, old: &Tuple) {
        self.lock(old, Strength::Update);
    }

    /// Claims the values that a version brought into the table, although the transaction has since
    /// replaced or deleted it. Its statement was told that they were free.
    pub fn superseded(&mut self, version: &Tuple, changed: Option<&[usize]>) {
        for (at, index) in self.table.indexes.iter().enumerate() {
            if changed.is_none_or(|changed| index.reads_any(changed)) {
                self.new_value(at, version);
            }
        }
    }

    /// Claims what a version brings into one index.
    pub fn new_value(&mut self, at: usize, version: &Tuple) {
        self.claim_value(at, version, Origin::New);
    }

    pub fn lock(&mut self, tuple: &Tuple, strength: Strength) {
        let (row, before) = (self.row_key(tuple), self.claims.len());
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
        if self.is_at_cut {
            crate::transaction::read_committed::drop_recent(self.claims, before);
        }
    }

    /// Claims every constrained value of a new version.
    pub fn appear(&mut self, new: &Tuple, changed: Option<&[usize]>) {
        if self.primary().is_none() {
            // Identical rows may be inserted at will, but an applier must not look for one early.
            let row = self.row_key(new);
            self.claims.push(Claim::shared(row));
        }
        for (at, index) in self.table.indexes.iter().enumerate() {
            if changed.is_none_or(|changed| index.reads_any(changed)) {
                self.claim_value(at, new, Origin::New);
            } else if !index.is_primary {
                // A kept primary key is the row key, which the update has claimed already.
                self.claim_value(at, new, Origin::Kept);
            }
        }
    }

    /// Claims what a version has in one index, if that enforces a constraint.
    fn claim_value(&mut self, at: usize, version: &Tuple, origin: Origin) {
        if let Some(constraint) = &self.table.indexes[at].constraint
            && let Some(entry) = self.indexes.entry(self.table, at, version)
        {
            constraint.claim(&entry, origin, self.precision, self.scratch, self.claims);
        }
    }

    pub fn primary(&self) -> Option<usize> {
        self.table.indexes.iter().position(|index| index.is_primary)
    }

    fn index_key(&mut self, at: usize, tuple: &Tuple) -> Option<Key> {
        let entry = self.indexes.entry(self.table, at, tuple)?;
        self.table.indexes[at].constraint.as_ref()?.key(&entry, self.scratch)
    }

    pub fn row_key(&mut self, tuple: &Tuple) -> Key {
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
