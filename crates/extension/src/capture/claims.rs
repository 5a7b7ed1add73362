//! Which keys a written or locked row claims. `data/keys/README.md` argues why they are enough.

use interlock_changes::keys::{reference, twin, within};
use interlock_changes::net::Tid;
use interlock_writeset::{Claim, Key};

use crate::capture::lock_client::twins;
use crate::data::keys::{Precision, Strength, ValueSource};
use crate::data::table::{OpenIndexes, Table, Tuple};
use crate::data::values::Purpose;

/// What stands for a row in claims and in locks.
pub struct LockedRow {
    pub key: Key,
    /// It may have equals, and has [a number](twins) among them.
    pub is_numbered: bool,
}

/// Collects the claims for the rows of one table.
pub struct Claimant<'a> {
    pub table: &'a Table,
    pub precision: Precision,
    /// The rows are being encoded, so their operations may have made claims already.
    pub is_materializing: bool,
    pub indexes: &'a mut OpenIndexes,
    pub claims: &'a mut Vec<Claim>,
    pub scratch: &'a mut Vec<u8>,
}

impl Claimant<'_> {
    /// Claims the values of an inserted row.
    pub fn insert(&mut self, new: &Tuple) {
        let was_numbered = false;
        self.appear(new, None, was_numbered);
    }

    /// Claims an updated row, and the values of its new version. `changed` are the columns that
    /// differ.
    pub fn update(&mut self, old: &Tuple, place: Tid, new: &Tuple, changed: &[usize]) {
        let row = self.lock(old, place, self.table.strength_of_update(old, changed));
        self.appear(new, Some(changed), row.is_numbered);
    }

    /// Claims a deleted row.
    pub fn delete(&mut self, old: &Tuple, place: Tid) {
        self.lock(old, place, Strength::Update);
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
        self.claim_value(at, version, ValueSource::New);
    }

    /// Claims the version at `place`, which `tuple` holds.
    pub fn lock(&mut self, tuple: &Tuple, place: Tid, strength: Strength) -> LockedRow {
        let mut row = self.row_key(tuple);
        let mut number = None;
        let before = self.claims.len();
        if self.table.may_have_twins(tuple) {
            number = twins::number(row, place);
            let claim = if strength > Strength::Share { Claim::exclusive } else { Claim::shared };
            self.claim_set(claim(row), number.is_some());
            row = twin(row, number.unwrap_or(0));
        }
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
        if self.is_materializing {
            crate::capture::transaction::read_committed::drop_recent(self.claims, before);
        }
        LockedRow { key: row, is_numbered: number.is_some() }
    }

    /// Claims a set of equal rows. For a row that has a number, that waits until all rows are materialized.
    fn claim_set(&mut self, claim: Claim, is_numbered: bool) {
        if !is_numbered {
            self.claims.push(claim);
        } else if self.is_materializing {
            twins::defer(claim);
        }
    }

    /// Claims every constrained value of a new version. `changed` is `None` for an insert.
    /// `was_numbered` says whether the version before it had a number among equal rows.
    pub fn appear(&mut self, new: &Tuple, changed: Option<&[usize]>, was_numbered: bool) {
        if self.primary().is_none() {
            // Identical rows may be inserted at will, but an applier must not look for one early.
            let row = self.row_key(new);
            self.claim_set(Claim::shared(row), was_numbered);
        }
        for (at, index) in self.table.indexes.iter().enumerate() {
            if changed.is_none_or(|changed| index.reads_any(changed)) {
                self.claim_value(at, new, ValueSource::New);
            } else if !index.is_primary {
                // A kept primary key is the row key, which the update has claimed already.
                self.claim_value(at, new, ValueSource::Kept);
            }
        }
    }

    /// Claims what a version has in one index, if that enforces a constraint.
    fn claim_value(&mut self, at: usize, version: &Tuple, source: ValueSource) {
        if let Some(constraint) = &self.table.indexes[at].constraint
            && let Some(entry) = self.indexes.entry(self.table, at, version)
        {
            constraint.claim(&entry, source, self.precision, self.scratch, self.claims);
        }
    }

    fn primary(&self) -> Option<usize> {
        self.table.indexes.iter().position(|index| index.is_primary)
    }

    fn index_key(&mut self, at: usize, tuple: &Tuple) -> Option<Key> {
        let entry = self.indexes.entry(self.table, at, tuple)?;
        self.table.indexes[at].constraint.as_ref()?.key(&entry, self.scratch)
    }

    /// The key that stands for a row: that of its primary key, or else of all its columns.
    pub fn row_key(&mut self, tuple: &Tuple) -> Key {
        match self.primary() {
            Some(at) => self.index_key(at, tuple).expect("every row has its primary key"),
            None => self.key_of_columns(tuple, tuple.filled()),
        }
    }

    /// The key that those share who refer to a row by a foreign key. It must not change when other
    /// columns do, as the key of a row without a primary key does.
    fn reference_key(&mut self, tuple: &Tuple, row: Key) -> Key {
        let referable = &self.table.referable;
        if self.primary().is_some() || self.table.may_have_twins(tuple) {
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
