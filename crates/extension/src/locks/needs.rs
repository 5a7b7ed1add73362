//! Computes the locks and the claims of one operation on the heap, from the rows that it concerns.

use std::rc::Rc;

use indexmap::IndexSet;
use interlock_link::{Lock, LockMode};
use interlock_writeset::Claim;
use pgrx::pg_sys::{self, ItemPointerData, Relation};
use rustc_hash::FxBuildHasher;

use super::read_ahead;
use super::rows::{AcquireOutcome, Intent, Operation, mode_of, newest_version};
use crate::capture::claims::Claimant;
use crate::capture::lock_client::barrier;
use crate::capture::lock_client::held::{self, lock_for};
use crate::data::keys::{Precision, Strength};
use crate::data::table::{OpenIndexes, Table, TableIndex, Tuple, Version};
use crate::pg::backend::{Scratch, tid_of};
use crate::pg::{compat, isolation};
use crate::sequences::currval::is_current_value;

/// What one operation needs. The buffers are kept for the next.
#[derive(Default)]
pub struct Needs {
    pub table: Option<Rc<Table>>,
    /// Those on the row, and then those on constrained values.
    pub locks: Vec<Lock>,
    /// How many of `locks` are on the row.
    row_locks: usize,
    pub strength: Option<Strength>,
    /// Other rows may equal this one.
    is_twin: bool,
    pub claims: Vec<Claim>,
    /// In the order of the indexes, in which PostgreSQL would wait for them.
    values: IndexSet<Lock, FxBuildHasher>,
    old: Tuple,
    new: Tuple,
    changed: Vec<usize>,
    scratch: Vec<u8>,
}

/// Adds the locks on what a version has in one index. `mode` is for the value of a unique one.
fn lock_value(
    claimant: &mut Claimant,
    at: usize,
    version: &Tuple,
    mode: LockMode,
    locks: &mut IndexSet<Lock, FxBuildHasher>,
) {
    let kept = claimant.claims.len();
    let is_unique = claimant.table.indexes[at].is_unique;
    claimant.new_value(at, version);
    let values = claimant.claims.drain(kept..).map(|claim| lock_for(&claim));
    locks.extend(values.map(|lock| if is_unique { Lock { mode, ..lock } } else { lock }));
}

impl Needs {
    /// Works out the operation's claims and, if `is_wanted`, takes its locks.
    ///
    /// A row is locked by the key of its newest version. That can change during the wait, and always
    /// does without a primary key. The lock then moves on, or it could deadlock with a key's return.
    ///
    /// # Safety
    /// As for [`super::rows::begin`], and `table` describes `relation`.
    pub unsafe fn acquire(
        &mut self,
        relation: Relation,
        table: &Table,
        operation: Operation,
        is_wanted: bool,
    ) -> AcquireOutcome {
        // SAFETY: as the caller promises.
        let newest = || operation.row().map(|tid| unsafe { newest_version(relation, tid) });
        let mark = held::mark();
        let mut outcome = AcquireOutcome::Unasked;
        let mut version = newest();
        loop {
            // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
            unsafe { self.compute(relation, table, operation, version) };
            if !is_wanted {
                return outcome;
            }
            let is_new_row = !self.locks[..self.row_locks].iter().all(|&lock| held::covers(lock));
            let shared = self.table_lock(table).filter(|_| self.row_locks > 0);
            if is_new_row && !self.is_twin {
                held::release_since(mark);
            }
            // The table comes last, so that whoever waits for a row is not in the way of an escalation.
            self.locks.extend(shared);
            let mut asked = held::acquire(&mut self.locks, operation.may_wait());
            // `SKIP LOCKED` and `NOWAIT` are about rows, and wait for a table as in PostgreSQL.
            if asked == AcquireOutcome::Refused
                && self.locks.iter().all(|&lock| Some(lock) == shared || held::covers(lock))
            {
                asked = held::acquire(&mut self.locks, true);
            }
            match asked {
                AcquireOutcome::Unasked => return outcome,
                AcquireOutcome::Refused => return AcquireOutcome::Refused,
                AcquireOutcome::Granted => outcome = AcquireOutcome::Granted,
            }
            let before = std::mem::replace(&mut version, newest());
            if before.map(tid_of) == version.map(tid_of) {
                return outcome;
            }
            // The new version needs a number of its own, and should get the lowest.
            if self.is_twin {
                held::release_since(mark);
            }
        }
    }

    /// The lock on the table that goes with that on the row, and keeps a bulk statement waiting.
    pub fn table_lock(&self, table: &Table) -> Option<Lock> {
        (self.strength > Some(Strength::KeyShare) && isolation::is_locking())
            .then_some(Lock { key: table.key, mode: LockMode::TableShared })
    }

    /// Fills in the locks and claims of an operation whose row has come to be at `newest`.
    ///
    /// # Safety
    /// As for [`Self::acquire`], and `newest` has not been pruned.
    pub unsafe fn compute(
        &mut self,
        relation: Relation,
        table: &Table,
        operation: Operation,
        newest: Option<ItemPointerData>,
    ) {
        self.locks.clear();
        self.claims.clear();
        self.values.clear();
        self.row_locks = 0;
        self.strength = None;
        self.is_twin = false;
        let memory = Scratch::new();
        // SAFETY: as the caller promises. The slots hold rows of this table.
        unsafe {
            table.as_owner(relation, || {
                let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
                match (operation, newest) {
                    (Operation::Insert(slots), _) => slots.iter().for_each(|&slot| {
                        self.new.load(slot);
                        memory.run(|| self.for_insert(relation, table, &mut indexes));
                    }),
                    (_, Some(newest)) => memory.run(|| {
                        self.for_row(relation, table, &mut indexes, operation, newest);
                    }),
                    (_, None) => unreachable!("all but an insert have a row"),
                }
                indexes.close();
            });
        }
        memory.free();
        // Nobody claims a value that it removes, unless that is a row's key. So no grant brings that commit.
        let checks_values = match operation {
            Operation::Insert(_) | Operation::Update(..) => !self.values.is_empty(),
            Operation::Lock(_, intent, ..) => intent == Intent::Check,
            Operation::Delete(_) => false,
        };
        let is_row_key = |it: &TableIndex| it.is_primary && it.is_immediate;
        if checks_values
            && table.indexes.iter().any(|it| it.constraint.is_some() && !is_row_key(it))
        {
            barrier::require();
        }
        self.locks.extend(&self.values);
    }

    /// Adds the claims and the locks on values for the row in `self.new`.
    ///
    /// # Safety
    /// `relation` is open, and `self.new` is a row for it.
    unsafe fn for_insert(&mut self, relation: Relation, table: &Table, indexes: &mut OpenIndexes) {
        let Self { claims, values, new, scratch, .. } = self;
        let precision = Precision::ByOverlap;
        let mut claimant =
            Claimant { table, precision, is_materializing: false, indexes, claims, scratch };
        claimant.insert(new);
        // SAFETY: as the caller promises.
        let columns = unsafe { compat::attributes((*relation).rd_att) };
        // No other transaction draws the same number from a sequence.
        let is_drawn = |column: usize| {
            let declared = &columns[column];
            (declared.atthasdef || declared.attidentity != 0)
                && [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID].contains(&declared.atttypid)
                && new.get(column).is_some_and(|value| is_current_value(value.value() as i64))
        };
        // An upsert that held only the value would be in the way of the holder that it then waits for.
        let updates = read_ahead::on_conflict() == pg_sys::OnConflictAction::ONCONFLICT_UPDATE;
        let mode = if updates { LockMode::WriteNoKey } else { LockMode::UniqueValue };
        for (at, index) in table.indexes.iter().enumerate() {
            if index.is_unique && index.key_columns().any(is_drawn) {
                // SAFETY: as the caller promises.
                unsafe {
                    super::barrier::require_if_present(relation, table, claimant.indexes, at, new)
                };
            } else {
                lock_value(&mut claimant, at, new, mode, values);
            }
        }
    }

    /// Adds the claims and the locks for an update, a delete or a row lock.
    ///
    /// # Safety
    /// As for [`Self::compute`].
    unsafe fn for_row(
        &mut self,
        relation: Relation,
        table: &Table,
        indexes: &mut OpenIndexes,
        operation: Operation,
        newest: ItemPointerData,
    ) {
        let Self { locks, claims, values, old, new, changed, scratch, .. } = self;
        let precision = Precision::ByOverlap;
        // The heap will report a version that is not the newest, and PostgreSQL will then start over.
        let is_current = operation.row().map(tid_of) == Some(tid_of(newest));
        // SAFETY: as the caller promises.
        let (strength, version) = unsafe {
            let strength = match operation {
                Operation::Update(tid, slot) => {
                    let version = Version::read(relation, tid_of(tid), old);
                    new.load(slot);
                    table.compare(old, new, changed);
                    let strength = table.strength_of_update(old, changed);
                    version.release();
                    strength
                }
                Operation::Lock(.., strength, _) => strength,
                _ => Strength::Update,
            };
            (strength, Version::read(relation, tid_of(newest), old))
        };
        let mut claimant =
            Claimant { table, precision, is_materializing: false, indexes, claims, scratch };
        let row = claimant.lock(old, tid_of(newest), strength);
        self.is_twin = table.may_have_twins(old);
        // Whoever wrote a version has kept out all but `FOR KEY SHARE` already.
        let is_covered = self.is_twin || isolation::is_locking() && strength < Strength::Update;
        let is_own = is_covered && version.is_own();
        if !is_own && (table.has_primary_key() || self.is_twin) {
            locks.push(Lock { key: row.key, mode: mode_of(strength) });
        } else if !is_own {
            // The reference key has another source than the row key, and so a lock of its own.
            locks.extend(claimant.claims.iter().rev().map(lock_for));
        }
        let intent = match operation {
            // Only a partial index or an exclusion constraint can find a duplicate in such a row.
            _ if self.is_twin => Intent::Hold,
            Operation::Lock(_, intent, ..) => intent,
            _ => Intent::Write,
        };
        locks.iter_mut().for_each(|lock| lock.mode = intent.mode(lock.mode));
        self.row_locks = locks.len();
        self.strength = Some(strength);

        // Whoever wants a value that is going away waits to see whether it does.
        match operation {
            Operation::Update(..) if is_current => {
                claimant.appear(new, Some(changed), row.is_numbered);
                for (at, index) in table.indexes.iter().enumerate() {
                    // The keys of an exclusion constraint may also be those of rows that do not clash.
                    if !index.is_unique || index.reads_any(changed) {
                        lock_value(&mut claimant, at, old, LockMode::UniqueValue, values);
                        lock_value(&mut claimant, at, new, LockMode::UniqueValue, values);
                    }
                }
            }
            Operation::Delete(_) if is_current => {
                for at in 0..table.indexes.len() {
                    lock_value(&mut claimant, at, old, LockMode::UniqueValue, values);
                }
            }
            _ => {}
        }
        version.release();
    }
}
