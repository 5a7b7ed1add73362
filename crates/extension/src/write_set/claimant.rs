//! Says which keys a written or locked row claims. `data/keys/README.md` argues why they are enough.

use interlock_changes::keys::{reference, removals, twin, vacated, within};
use interlock_changes::net::PackedTid;
use interlock_writeset::{Claim, Key};

use crate::capture::transaction::read_committed;
use crate::data::keys::{Origin, Precision, Strength};
use crate::data::table::{OpenIndexes, Table, Tuple, Version, place_of};
use crate::data::values::Purpose;
use crate::locks::{twins, values};
use crate::pg::isolation;

/// What a claim must know of a version, besides its values.
pub trait RowVersion {
    fn place(&self) -> PackedTid;

    /// Whether the transaction has written it.
    fn is_own(&self) -> bool;
}

impl RowVersion for Version {
    fn place(&self) -> PackedTid {
        place_of(self.tid)
    }

    fn is_own(&self) -> bool {
        Version::is_own(self)
    }
}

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
    pub is_at_cut: bool,
    pub indexes: &'a mut OpenIndexes,
    pub claims: &'a mut Vec<Claim>,
    pub scratch: &'a mut Vec<u8>,
}

impl Claimant<'_> {
    pub fn insert(&mut self, new: &Tuple) {
        let was_numbered = false;
        self.appear(new, None, was_numbered);
    }

    /// `changed` are the columns that differ.
    pub fn update(
        &mut self,
        old: &Tuple,
        version: &impl RowVersion,
        new: &Tuple,
        changed: &[usize],
    ) {
        let row = self.lock(old, version, self.table.strength_of_update(old, changed));
        self.appear(new, Some(changed), row.is_numbered);
        self.vacate(old, Some(changed));
    }

    /// What a write leaves for others to find, who ask whether they are its row's second writer. It is no
    /// reason for the write itself to lose. `changed` is `None` for a delete.
    pub fn trace(&mut self, old: &Tuple, changed: Option<&[usize]>) -> Option<Claim> {
        self.vacancy(old, changed).map(Claim::shared)
    }

    /// What stands for the removal of a version's primary key, if that is no row key and is among the `changed` columns.
    pub fn vacancy(&mut self, version: &Tuple, changed: Option<&[usize]>) -> Option<Key> {
        let at = self.table.indexes.iter().position(|it| {
            it.is_primary
                && it.has_shared_keys()
                && changed.is_none_or(|changed| it.reads_any(changed))
        })?;
        self.index_key(at, version).map(vacated)
    }

    pub fn delete(&mut self, old: &Tuple, version: &impl RowVersion) {
        self.lock(old, version, Strength::Update);
        self.vacate(old, None);
    }

    /// Claims the unique values that a row without a primary key gives up. Whoever takes one next may
    /// come to claim this row's keys, and has only that value's lock to show it this commit.
    pub fn vacate(&mut self, old: &Tuple, changed: Option<&[usize]>) {
        if self.table.row_index().is_some() {
            return;
        }
        for (at, index) in self.table.indexes.iter().enumerate() {
            let is_given_up = changed.is_none_or(|changed| index.reads_any(changed));
            if is_given_up && index.is_immediate && index.is_referable() && index.has_exact_keys() {
                self.claim_value(at, old, Origin::Kept);
            }
        }
    }

    /// Claims the values that a version brought into the table, although the transaction has since
    /// replaced or deleted it. Its statement was told that they were free, unless that check was put off.
    pub fn superseded(&mut self, version: &Tuple, changed: Option<&[usize]>) {
        let before = self.claims.len();
        for (at, index) in self.table.indexes.iter().enumerate() {
            if changed.is_none_or(|changed| index.reads_any(changed)) {
                self.new_value(at, version);
            }
        }
        self.claims.extract_if(before.., |it| values::is_unchecked(it.key())).for_each(drop);
    }

    /// Claims what a version brings into one index.
    pub fn new_value(&mut self, at: usize, version: &Tuple) {
        self.claim_value(at, version, Origin::New);
    }

    pub fn kept_value(&mut self, at: usize, version: &Tuple) {
        self.claim_value(at, version, Origin::Kept);
    }

    /// Claims a version, which `tuple` holds.
    pub fn lock(
        &mut self,
        tuple: &Tuple,
        version: &impl RowVersion,
        strength: Strength,
    ) -> LockedRow {
        match self.table.row_index().is_none() && version.is_own() {
            true => self.lock_own(tuple, strength),
            false => self.lock_known(tuple, version.place(), strength),
        }
    }

    /// Claims a version that others can name.
    fn lock_known(&mut self, tuple: &Tuple, place: PackedTid, strength: Strength) -> LockedRow {
        let (row, before) = (self.row_key(tuple), self.claims.len());
        let claim = if strength > Strength::Share { Claim::exclusive } else { Claim::shared };
        let (mut key, mut is_numbered) = (row, false);
        if self.table.may_have_twins(tuple) {
            let number = twins::number(row, place);
            (key, is_numbered) = (twin(row, number.unwrap_or(0)), number.is_some());
            self.claim_set(claim(row), is_numbered);
        } else if self.table.row_index().is_none() {
            // Unlike the row key, this one outlasts an update of other columns.
            key = self.key_of_columns(tuple, self.table.referable.iter().copied());
            self.claims.extend((strength > Strength::KeyShare).then(|| claim(row)));
        }
        if strength > Strength::KeyShare {
            self.claims.push(claim(key));
        }
        if strength == Strength::Update && is_numbered && self.is_at_cut && twins::is_renamed(key) {
            twins::defer_reference(Claim::exclusive(reference(key)));
        } else if matches!(strength, Strength::KeyShare | Strength::Update) {
            self.claims.push(claim(reference(key)));
        }
        if self.is_at_cut {
            read_committed::drop_recent(self.claims, before);
        }
        LockedRow { key, is_numbered }
    }

    /// Claims a version without a row key that the transaction has written. No other can name that by all its
    /// values, and its first write has claimed what others do know the row by, short of removing it.
    fn lock_own(&mut self, tuple: &Tuple, strength: Strength) -> LockedRow {
        if self.table.may_have_twins(tuple) {
            return LockedRow { key: self.row_key(tuple), is_numbered: true };
        }
        let (key, before) =
            (self.key_of_columns(tuple, self.table.referable.iter().copied()), self.claims.len());
        if strength == Strength::Update {
            self.claims.extend([key, reference(key)].map(Claim::exclusive));
        }
        if self.is_at_cut {
            read_committed::drop_recent(self.claims, before);
        }
        LockedRow { key, is_numbered: false }
    }

    /// Claims a set of equal rows. For a row that has a number, that waits until the end of the cut.
    fn claim_set(&mut self, claim: Claim, is_numbered: bool) {
        if !is_numbered {
            self.claims.push(claim);
        } else if self.is_at_cut {
            twins::defer(claim);
        }
    }

    /// Claims every constrained value of a new version. `was_numbered` says whether the version
    /// before it had a number among equal rows.
    pub fn appear(&mut self, new: &Tuple, changed: Option<&[usize]>, was_numbered: bool) {
        let row_index = self.table.row_index();
        if row_index.is_none() {
            // Identical rows may be inserted at will, but an applier must not look for one early.
            let row = self.row_key(new);
            // A writer that locks the set at its cut neither fails the delete of an equal row, nor loses to it.
            let locks_set = || isolation::takes_write_locks() && self.table.may_have_twins(new);
            self.claim_set(Claim::shared(row), was_numbered || locks_set());
        }
        for (at, index) in self.table.indexes.iter().enumerate() {
            if changed.is_none_or(|changed| index.reads_any(changed)) {
                self.claim_new_value(at, new);
            } else if row_index != Some(at) {
                // A kept primary key is the row key, which the update has claimed already.
                self.kept_value(at, new);
            }
        }
    }

    /// One that was put off has been claimed by its check.
    fn claim_new_value(&mut self, at: usize, version: &Tuple) {
        let before = self.claims.len();
        self.new_value(at, version);
        if self.is_at_cut && self.claims[before..].iter().any(|it| values::was_put_off(it.key())) {
            read_committed::drop_recent(self.claims, before);
        }
    }

    /// Claims what a version has in one index, if that enforces a constraint.
    fn claim_value(&mut self, at: usize, version: &Tuple, origin: Origin) {
        let index = &self.table.indexes[at];
        if index.has_shared_keys() {
            let Some(key) = self.index_key(at, version) else { return };
            // A writer that takes locks looks for its value itself, and claims the kept ones only if it finds it.
            match origin {
                Origin::Kept => self.claims.push(Claim::shared(removals(key))),
                Origin::New if isolation::takes_write_locks() => {
                    self.claims.push(Claim::exclusive(key))
                }
                Origin::New => self.claims.extend([key, removals(key)].map(Claim::exclusive)),
            }
        } else if let Some(constraint) = &index.constraint
            && let Some(entry) = self.indexes.entry(self.table, at, version)
        {
            constraint.claim(&entry, origin, self.precision, self.scratch, self.claims);
        }
    }

    fn index_key(&mut self, at: usize, tuple: &Tuple) -> Option<Key> {
        let entry = self.indexes.entry(self.table, at, tuple)?;
        self.table.indexes[at].constraint.as_ref()?.key(&entry, self.scratch)
    }

    pub fn row_key(&mut self, tuple: &Tuple) -> Key {
        match self.table.row_index() {
            Some(at) => self.index_key(at, tuple).expect("every row has its primary key"),
            None => self.key_of_columns(tuple, tuple.filled()),
        }
    }

    /// An object may be renamed while a row that names it is locked, so the key leaves names out.
    fn key_of_columns(&mut self, tuple: &Tuple, columns: impl Iterator<Item = usize>) -> Key {
        let types = &self.table.columns;
        let columns =
            columns.filter(|&at| !types[at].as_ref().is_some_and(|it| it.names_objects()));
        self.scratch.clear();
        self.table.write(tuple, columns, Purpose::Compare, self.scratch);
        within(self.table.key, self.scratch)
    }
}
