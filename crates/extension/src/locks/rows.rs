//! Which locks a write or a row lock needs in the group, and from which position its claims hold.
//! `README.md` has the argument.

use std::rc::Rc;
use std::time::Duration;

use indexmap::IndexSet;
use interlock_link::{Lock, LockMode};
use interlock_writeset::{Claim, Key, Mode, Position};
use pgrx::pg_sys::{self, ItemPointerData, LockWaitPolicy, Relation, TM_Result, TupleTableSlot};
use rustc_hash::{FxBuildHasher, FxHashMap};

pub use super::held::Outcome;
use super::held::{self, Mark};
use super::read_ahead;
use crate::backend::{Local, Scratch};
use crate::keys::{Claimant, Precision, Strength};
use crate::sequences::memory::is_current_value;
use crate::table::{OpenIndexes, Table, Tuple, Version, place_of};
use crate::transaction::read_committed;
use crate::{apply, compat, isolation, position};

/// A statement that has taken this many locks in one table is a bulk statement. If it changes rows
/// there, it locks the whole table instead.
const BULK_LOCKS_MIN: usize = 8 << 10;

/// After this many round trips for one table, a statement asks for no further locks on new values,
/// or on the rows that its foreign keys refer to.
const OPTIONAL_REQUESTS_MAX: usize = 1024;

/// How long a bulk statement waits for a whole table, with other writers queued behind it.
const ESCALATION_PATIENCE: Duration = Duration::from_secs(1);

/// Past this many locks, a statement asks only for those of `SKIP LOCKED` and `NOWAIT`, and for its
/// first few in each table.
const LOCKS_MAX: usize = 32 << 10;
const FIRST_LOCKS: usize = 64;

/// What is about to be done in the heap.
#[derive(Clone, Copy)]
pub enum Operation<'a> {
    Insert(&'a [*mut TupleTableSlot]),
    Update(ItemPointerData, *mut TupleTableSlot),
    Delete(ItemPointerData),
    Lock(ItemPointerData, Strength, LockWaitPolicy::Type),
}

/// An operation that has its locks. [`Attempt::end`] must follow, unless it raises an error.
#[derive(Clone, Copy)]
#[must_use]
pub struct Attempt {
    pub outcome: Outcome,
    mark: Mark,
    /// Every commit up to here was visible before the heap looked at the row.
    since: Position,
    is_recent: bool,
}

/// What one operation needs. The buffers are kept for the next.
#[derive(Default)]
struct Needs {
    table: Option<Rc<Table>>,
    /// Those on the row, and then those on constrained values.
    locks: Vec<Lock>,
    /// How many of `locks` are on the row.
    row_locks: usize,
    strength: Option<Strength>,
    claims: Vec<Claim>,
    values: Vec<Claim>,
    old: Tuple,
    new: Tuple,
    changed: Vec<usize>,
    scratch: Vec<u8>,
}

/// How much the running statement has asked for in one table.
#[derive(Clone, Copy, Default)]
struct Usage {
    statement_start: pg_sys::TimestampTz,
    requests: usize,
    locks: usize,
    has_tried_escalation: bool,
}

static NEEDS: Local<Option<Box<Needs>>> = Local::new(None);
static USAGE: Local<FxHashMap<Key, Usage>> = Local::new(FxHashMap::with_hasher(FxBuildHasher));

/// The locks of the rows that are being read ahead.
static BATCH: Local<IndexSet<Lock, FxBuildHasher>> =
    Local::new(IndexSet::with_hasher(FxBuildHasher));

/// Whether the next row to be inserted was in a batch. Its sequences may have moved on since.
static IS_NEXT_INSERT_LOCKED: Local<bool> = Local::new(false);

/// Where the next operation's locks begin, if `SKIP LOCKED` has taken one for it already.
static NEXT_MARK: Local<Option<Mark>> = Local::new(None);

/// Waits for the locks that an operation needs.
///
/// # Safety
/// `relation` is an open, replicated table, and `operation` is on its rows.
pub unsafe fn begin(relation: Relation, operation: Operation) -> Attempt {
    // SAFETY: as the caller promises.
    let table = unsafe { Table::of(relation) };
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    needs.claims.clear();
    let is_locked = operation.row().is_none() && IS_NEXT_INSERT_LOCKED.with(std::mem::take);
    let is_wanted = !is_locked && wants_locks(&table, operation);
    let mark = NEXT_MARK.with(Option::take).unwrap_or_else(held::mark);
    let mut attempt =
        Attempt { outcome: Outcome::Unasked, mark, since: Position(0), is_recent: false };
    // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
    let writer = |tid| unsafe {
        let version = Version::pin(relation, place_of(newest_version(relation, tid)));
        let writer = version.xmin();
        version.release();
        writer
    };
    let is_recent =
        || operation.row().is_some_and(|tid| read_committed::is_recent(&table, || writer(tid)));
    if is_wanted || read_committed::takes_claims(&table) || is_recent() {
        // SAFETY: as the caller promises.
        attempt.outcome = unsafe { needs.meet(relation, &table, operation, is_wanted) };
    }
    if attempt.outcome != Outcome::Unasked {
        with_usage(&table, |usage| {
            usage.requests += 1;
            usage.locks += needs.locks.len();
        });
        read_ahead::start(needs.strength);
    }
    (attempt.since, attempt.is_recent) = (position::visible(), is_recent());
    read_committed::before_operation(&table, attempt.since, operation.may_lock_old_version());
    needs.table = Some(table);
    NEEDS.set(Some(needs));
    attempt
}

/// Waits until nobody is changing a row, and takes no lock on it. Returns whether it has asked.
///
/// # Safety
/// `relation` is an open, replicated table, and has a version at `tid`.
pub unsafe fn wait_for_writers(relation: Relation, tid: ItemPointerData) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        if with_usage(&Table::of(relation), |usage| usage.requests >= OPTIONAL_REQUESTS_MAX) {
            return false;
        }
        let attempt =
            begin(relation, Operation::Lock(tid, Strength::Share, LockWaitPolicy::LockWaitBlock));
        held::release_since(attempt.mark);
        attempt.outcome == Outcome::Granted
    }
}

pub fn begin_batch() {
    BATCH.with(IndexSet::clear);
}

/// Adds the locks of an operation that is to come soon to those that [`lock_batch`] will take.
///
/// # Safety
/// As for [`begin`].
pub unsafe fn add_to_batch(relation: Relation, operation: Operation) {
    // SAFETY: as the caller promises.
    let (table, newest) =
        unsafe { (Table::of(relation), operation.row().map(|tid| newest_version(relation, tid))) };
    // SAFETY: as the caller promises.
    let is_held_here = |tid| unsafe {
        let version = Version::pin(relation, place_of(tid));
        let is_held = !apply::holders(&version, true).is_empty();
        version.release();
        is_held
    };
    // With locking off, that holder may have no lock in the group yet.
    if !isolation::is_locking() && newest.is_some_and(is_held_here)
        || !wants_locks(&table, operation)
    {
        return;
    }
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
    unsafe { needs.work_out(relation, &table, operation, newest) };
    with_usage(&table, |usage| usage.locks += needs.locks.len());
    BATCH.with(|batch| batch.extend(needs.locks.iter().copied().chain(needs.table_lock(&table))));
    NEEDS.set(Some(needs));
}

pub fn lock_batch(may_wait: bool) {
    held::acquire(&mut BATCH.with(|batch| batch.drain(..).collect()), may_wait);
}

/// The lock that an operation needs on its row, if that is exactly one.
///
/// # Safety
/// As for [`begin`].
pub unsafe fn only_lock(relation: Relation, operation: Operation) -> Option<Lock> {
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
    unsafe {
        let newest = operation.row().map(|tid| newest_version(relation, tid));
        needs.work_out(relation, &Table::of(relation), operation, newest);
    }
    let lock = needs.locks.first().copied().filter(|_| needs.locks.len() == 1);
    NEEDS.set(Some(needs));
    lock
}

/// The next operation is not going to begin.
pub fn give_up() {
    NEXT_MARK.with(Option::take).into_iter().for_each(held::release_since);
}

pub fn set_next_mark(mark: Option<Mark>) {
    NEXT_MARK.set(mark);
}

pub fn set_next_insert_locked(is_locked: bool) {
    IS_NEXT_INSERT_LOCKED.set(is_locked);
}

impl Attempt {
    /// Makes the operation's claims if it was done, and gives its locks back if there was no row.
    pub fn end(self, result: TM_Result::Type) {
        match result {
            TM_Result::TM_Ok => NEEDS.with(|needs| {
                if let Some(Needs { table: Some(table), claims, .. }) = needs.as_deref() {
                    if self.is_recent {
                        read_committed::claim_recent(table, self.since, claims);
                    } else {
                        read_committed::claim(table, self.since, claims);
                    }
                }
            }),
            TM_Result::TM_Deleted | TM_Result::TM_WouldBlock => held::release_since(self.mark),
            _ => {}
        }
    }
}

impl Operation<'_> {
    fn row(self) -> Option<ItemPointerData> {
        match self {
            Self::Insert(_) => None,
            Self::Update(tid, _) | Self::Delete(tid) | Self::Lock(tid, ..) => Some(tid),
        }
    }

    fn may_wait(self) -> bool {
        !matches!(self, Self::Lock(.., policy) if policy != LockWaitPolicy::LockWaitBlock)
    }

    /// `FOR KEY SHARE` lets others replace the version that it has locked.
    fn may_lock_old_version(self) -> bool {
        matches!(self, Self::Lock(_, Strength::KeyShare, _))
    }
}

fn with_usage<R>(table: &Table, use_it: impl FnOnce(&mut Usage) -> R) -> R {
    // SAFETY: it only reads a global.
    let statement_start = unsafe { pg_sys::GetCurrentStatementStartTimestamp() };
    USAGE.with(|all| {
        let usage = all.entry(table.key).or_default();
        if usage.statement_start != statement_start {
            *usage = Usage { statement_start, ..Usage::default() };
        }
        use_it(usage)
    })
}

/// Whether an operation is to take locks of its own. A bulk statement may lock the table instead.
fn wants_locks(table: &Table, operation: Operation) -> bool {
    let strength = match operation {
        Operation::Insert(_) => None,
        Operation::Update(..) => Some(Strength::NoKeyUpdate),
        Operation::Delete(_) => Some(Strength::Update),
        Operation::Lock(_, strength, _) => Some(strength),
    };
    let whole = Lock { key: table.key, mode: LockMode::TableExclusive };
    let may_escalate = strength >= Some(Strength::NoKeyUpdate) && isolation::is_locking();
    if may_escalate && held::covers(whole) {
        return false;
    }
    let usage = with_usage(table, |usage| *usage);
    let has_room = held::count() < LOCKS_MAX || usage.locks < FIRST_LOCKS;
    let is_optional = strength <= Some(Strength::KeyShare);
    let is_bulk =
        usage.locks >= BULK_LOCKS_MIN || is_optional && usage.requests >= OPTIONAL_REQUESTS_MAX;
    if !operation.may_wait() || has_room && !is_bulk {
        return true;
    }
    if may_escalate
        && !with_usage(table, |it| std::mem::replace(&mut it.has_tried_escalation, true))
        && let Some(grant) = super::acquire_within(whole, ESCALATION_PATIENCE)
    {
        held::add(&[whole], &grant);
        return false;
    }
    has_room && !is_optional
}

fn mode_of(strength: Strength) -> LockMode {
    match strength {
        Strength::KeyShare => LockMode::KeyShare,
        Strength::Share => LockMode::Share,
        Strength::NoKeyUpdate => LockMode::NoKeyUpdate,
        Strength::Update => LockMode::Update,
    }
}

/// The lock that keeps out the rivals of a claim.
fn lock_for(claim: &Claim) -> Lock {
    let mode = if claim.mode() == Mode::Shared { LockMode::Share } else { LockMode::NoKeyUpdate };
    Lock { key: claim.key(), mode }
}

impl Needs {
    /// Works out the operation's claims and, if `is_wanted`, takes its locks.
    ///
    /// A row is locked by the key of its newest version. That can change during the wait, and always
    /// does without a primary key. The lock then moves on, or it could deadlock with a key's return.
    ///
    /// # Safety
    /// As for [`begin`], and `table` describes `relation`.
    unsafe fn meet(
        &mut self,
        relation: Relation,
        table: &Table,
        operation: Operation,
        is_wanted: bool,
    ) -> Outcome {
        // SAFETY: as the caller promises.
        let newest = || operation.row().map(|tid| unsafe { newest_version(relation, tid) });
        let (mark, mut outcome, mut version) = (held::mark(), Outcome::Unasked, newest());
        loop {
            // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
            unsafe { self.work_out(relation, table, operation, version) };
            if !is_wanted {
                return outcome;
            }
            let is_new_row = !self.locks[..self.row_locks].iter().all(|&lock| held::covers(lock));
            let shared = self.table_lock(table).filter(|_| self.row_locks > 0);
            if is_new_row {
                held::release_since(mark);
            }
            // The table comes last, so that whoever waits for a row is not in the way of an escalation.
            self.locks.extend(shared);
            let mut asked = held::acquire(&mut self.locks, operation.may_wait());
            // `SKIP LOCKED` and `NOWAIT` are about rows, and wait for a table as in PostgreSQL.
            if asked == Outcome::Refused
                && self.locks.iter().all(|&lock| Some(lock) == shared || held::covers(lock))
            {
                asked = held::acquire(&mut self.locks, true);
            }
            match asked {
                Outcome::Unasked => return outcome,
                Outcome::Refused => return Outcome::Refused,
                Outcome::Granted => outcome = Outcome::Granted,
            }
            let before = std::mem::replace(&mut version, newest());
            if before.map(place_of) == version.map(place_of) {
                return outcome;
            }
        }
    }

    /// The lock on the table that goes with that on the row, and keeps a bulk statement waiting.
    fn table_lock(&self, table: &Table) -> Option<Lock> {
        (self.strength > Some(Strength::KeyShare) && isolation::is_locking())
            .then_some(Lock { key: table.key, mode: LockMode::TableShared })
    }

    /// Fills in the locks and claims of an operation whose row has come to be at `newest`.
    ///
    /// # Safety
    /// As for [`Self::meet`], and `newest` has not been pruned.
    unsafe fn work_out(
        &mut self,
        relation: Relation,
        table: &Table,
        operation: Operation,
        newest: Option<ItemPointerData>,
    ) {
        self.locks.clear();
        self.claims.clear();
        self.values.clear();
        (self.row_locks, self.strength) = (0, None);
        let memory = Scratch::new();
        // SAFETY: as the caller promises. The slots hold rows of this table.
        unsafe {
            table.as_writer(relation, || {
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
        // They stay in the order of the indexes, in which PostgreSQL would wait for them.
        let values: IndexSet<Lock, FxBuildHasher> = self.values.iter().map(lock_for).collect();
        self.locks.extend(values);
    }

    /// # Safety
    /// `relation` is open, and `self.new` is a row for it.
    unsafe fn for_insert(&mut self, relation: Relation, table: &Table, indexes: &mut OpenIndexes) {
        let Self { claims, values, new, scratch, .. } = self;
        let precision = Precision::ByOverlap;
        Claimant { table, precision, is_at_cut: false, indexes, claims, scratch }.insert(new);
        // SAFETY: as the caller promises.
        let columns = unsafe { compat::attributes((*relation).rd_att) };
        // No other transaction draws the same number from a sequence.
        let is_drawn = |column: usize| {
            let declared = &columns[column];
            (declared.atthasdef || declared.attidentity != 0)
                && [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID].contains(&declared.atttypid)
                && new.get(column).is_some_and(|value| is_current_value(value.value() as i64))
        };
        let mut claimant =
            Claimant { table, precision, is_at_cut: false, indexes, claims: values, scratch };
        for (at, index) in table.indexes.iter().enumerate() {
            if !(index.is_unique && index.key_columns().any(is_drawn)) {
                claimant.new_value(at, new);
            }
        }
    }

    /// # Safety
    /// As for [`Self::work_out`].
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
        let is_current = operation.row().map(place_of) == Some(place_of(newest));
        // SAFETY: as the caller promises.
        let (strength, version) = unsafe {
            let strength = match operation {
                Operation::Update(tid, slot) => {
                    let version = Version::read(relation, place_of(tid), old);
                    new.load(slot);
                    table.compare(old, new, changed);
                    version.release();
                    table.strength_of_update(changed)
                }
                Operation::Lock(_, strength, _) => strength,
                _ => Strength::Update,
            };
            (strength, Version::read(relation, place_of(newest), old))
        };
        let mut claimant =
            Claimant { table, precision, is_at_cut: false, indexes, claims, scratch };
        claimant.lock(old, strength);
        // Whoever wrote a version has kept out all but `FOR KEY SHARE` already.
        let is_own = isolation::is_locking() && strength < Strength::Update && version.is_own();
        if !is_own && (claimant.primary().is_some() || table.referable.is_empty()) {
            locks.push(Lock { key: claimant.row_key(old), mode: mode_of(strength) });
        } else if !is_own {
            // The reference key has another source than the row key, and so a lock of its own.
            locks.extend(claimant.claims.iter().rev().map(lock_for));
        }
        (self.row_locks, self.strength) = (locks.len(), Some(strength));

        // Whoever wants a value that is going away waits to see whether it does.
        match operation {
            Operation::Update(..) if is_current => {
                claimant.appear(new, Some(changed));
                let mut claimant = Claimant { claims: values, ..claimant };
                for (at, index) in table.indexes.iter().enumerate() {
                    // The keys of an exclusion constraint may also be those of rows that do not clash.
                    if !index.is_unique || index.reads_any(changed) {
                        claimant.new_value(at, old);
                        claimant.new_value(at, new);
                    }
                }
            }
            Operation::Delete(_) if is_current => {
                Claimant { claims: values, ..claimant }.superseded(old, None);
            }
            _ => {}
        }
        version.release();
    }
}

/// Whether a committed transaction has replaced or deleted this version.
///
/// # Safety
/// `relation` is open, and a snapshot sees the version at `tid`.
pub unsafe fn is_outdated(relation: Relation, tid: ItemPointerData) -> bool {
    // SAFETY: as the caller promises.
    let version = unsafe { Version::pin(relation, place_of(tid)) };
    let is_outdated = version.is_outdated();
    version.release();
    is_outdated
}

/// The last committed version of the row at `tid`, or this transaction's own.
///
/// # Safety
/// `relation` is open, and has a version at `tid`.
pub unsafe fn newest_version(relation: Relation, mut tid: ItemPointerData) -> ItemPointerData {
    let rs_snapshot = &raw mut pg_sys::SnapshotSelfData;
    let mut scan = pg_sys::TableScanDescData { rs_rd: relation, rs_snapshot, ..Default::default() };
    // SAFETY: it reads only those two fields of the scan.
    unsafe { pg_sys::heap_get_latest_tid(&mut scan, &mut tid) };
    tid
}

pub fn end() {
    USAGE.with(FxHashMap::clear);
    IS_NEXT_INSERT_LOCKED.set(false);
}
