//! Takes the locks that a write or a row lock needs in the group, and notes from which position
//! its claims hold.
//! `README.md` has the argument.

use indexmap::IndexSet;
use interlock_link::{Lock, LockMode};
use interlock_writeset::Position;
use pgrx::pg_sys::{self, ItemPointerData, LockWaitPolicy, Relation, TM_Result, TupleTableSlot};
use rustc_hash::FxBuildHasher;

use super::bulk;
use super::needs::Needs;
use super::read_ahead;
use crate::capture::lock_client::barrier;
pub use crate::capture::lock_client::held::AcquireOutcome;
use crate::capture::lock_client::held::{self, LockMark};
use crate::capture::transaction::read_committed;
use crate::data::keys::Strength;
use crate::data::table::{Table, Version};
use crate::data::{blockers, position};
use crate::pg::backend::{Local, tid_of};
use crate::pg::isolation;

/// What is about to be done in the heap.
#[derive(Clone, Copy)]
pub enum Operation<'a> {
    Insert(&'a [*mut TupleTableSlot]),
    Update(ItemPointerData, *mut TupleTableSlot),
    Delete(ItemPointerData),
    Lock(ItemPointerData, Intent, Strength, LockWaitPolicy::Type),
}

/// Why a row is locked. As in PostgreSQL, the check of a unique value waits only for writers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    Hold,
    Write,
    Check,
}

impl Intent {
    /// The mode to ask for, where `SELECT ... FOR` would ask for `mode`.
    pub fn mode(self, mode: LockMode) -> LockMode {
        match (self, mode) {
            (Self::Write, LockMode::NoKeyUpdate) => LockMode::WriteNoKey,
            (Self::Write, LockMode::Update) => LockMode::WriteKey,
            (Self::Check, _) => LockMode::UniqueValue,
            _ => mode,
        }
    }
}

/// An operation that has its locks. [`LockedOperation::end`] must follow, unless it raises an
/// error.
#[derive(Clone, Copy)]
#[must_use]
pub struct LockedOperation {
    pub outcome: AcquireOutcome,
    mark: LockMark,
    /// Every commit up to here was visible before the heap looked at the row.
    since: Position,
    is_recent: bool,
}

static NEEDS: Local<Option<Box<Needs>>> = Local::new(None);
/// The locks of the rows that are being read ahead.
static BATCH: Local<IndexSet<Lock, FxBuildHasher>> =
    Local::new(IndexSet::with_hasher(FxBuildHasher));

/// Whether the next row to be inserted was in a batch. Its sequences may have moved on since.
static IS_NEXT_INSERT_LOCKED: Local<bool> = Local::new(false);

/// Where the next operation's locks begin, if `SKIP LOCKED` has taken one for it already.
static NEXT_MARK: Local<Option<LockMark>> = Local::new(None);

/// Waits for the locks that an operation needs.
///
/// # Safety
/// `relation` is an open, replicated table, and `operation` is on its rows.
pub unsafe fn begin(relation: Relation, operation: Operation) -> LockedOperation {
    // SAFETY: as the caller promises.
    let table = unsafe { Table::of(relation) };
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    needs.claims.clear();
    let is_locked = operation.row().is_none() && IS_NEXT_INSERT_LOCKED.with(std::mem::take);
    let is_wanted = !is_locked && bulk::wants_locks(&table, operation);
    let mark = NEXT_MARK.with(Option::take).unwrap_or_else(held::mark);
    let mut begun = LockedOperation {
        outcome: AcquireOutcome::Unasked,
        mark,
        since: Position(0),
        is_recent: false,
    };
    // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
    let writer = |tid| unsafe {
        let version = Version::pin(relation, tid_of(newest_version(relation, tid)));
        let writer = version.xmin();
        version.release();
        writer
    };
    let is_recent =
        || operation.row().is_some_and(|tid| read_committed::is_recent(&table, || writer(tid)));
    if is_wanted || read_committed::takes_claims(&table) || is_recent() {
        // SAFETY: as the caller promises.
        begun.outcome = unsafe { needs.acquire(relation, &table, operation, is_wanted) };
    }
    barrier::pass_if_due();
    if begun.outcome != AcquireOutcome::Unasked {
        bulk::count_request(&table);
        bulk::count_locks(&table, needs.locks.len());
        read_ahead::start(needs.strength);
    }
    begun.since = position::visible();
    begun.is_recent = !needs.claims.is_empty() && is_recent();
    read_committed::before_operation(&table, begun.since, operation.may_lock_old_version());
    needs.table = Some(table);
    NEEDS.set(Some(needs));
    begun
}

/// Waits until nobody is changing a row, and takes no lock on it. Returns whether it may have changed.
///
/// # Safety
/// `relation` is an open, replicated table, and has a version at `tid`.
pub unsafe fn wait_for_writers(relation: Relation, tid: ItemPointerData) -> bool {
    let had_passed = barrier::is_passed();
    // SAFETY: as the caller promises.
    unsafe {
        if bulk::is_out_of_requests(&Table::of(relation)) {
            barrier::require();
            barrier::pass_if_due();
            return !had_passed;
        }
        let check =
            Operation::Lock(tid, Intent::Check, Strength::Share, LockWaitPolicy::LockWaitBlock);
        let begun = begin(relation, check);
        held::release_since(begun.mark);
        begun.outcome == AcquireOutcome::Granted || barrier::is_passed() != had_passed
    }
}

/// Starts an empty batch of locks.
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
        let version = Version::pin(relation, tid_of(tid));
        let is_held = !blockers::holders(&version, true).is_empty();
        version.release();
        is_held
    };
    // With locking off, that holder may have no lock in the group yet.
    if !isolation::is_locking() && newest.is_some_and(is_held_here)
        || !bulk::wants_locks(&table, operation)
    {
        return;
    }
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
    unsafe { needs.compute(relation, &table, operation, newest) };
    bulk::count_locks(&table, needs.locks.len());
    BATCH.with(|batch| batch.extend(needs.locks.iter().copied().chain(needs.table_lock(&table))));
    NEEDS.set(Some(needs));
}

/// Asks for the batch's locks in one round trip. `policy` says whether to wait for them.
pub fn lock_batch(policy: LockWaitPolicy::Type) {
    let may_wait = policy == LockWaitPolicy::LockWaitBlock;
    held::acquire(&mut BATCH.with(|batch| batch.drain(..).collect()), may_wait);
}

/// The lock that an operation needs on its row, if the table has a primary key.
///
/// # Safety
/// As for [`begin`].
pub unsafe fn only_lock(relation: Relation, operation: Operation) -> Option<Lock> {
    // SAFETY: as the caller promises.
    let table = Some(unsafe { Table::of(relation) }).filter(|it| it.has_primary_key())?;
    let mut needs = NEEDS.with(Option::take).unwrap_or_default();
    // SAFETY: as the caller promises, and the statement's snapshot keeps newer versions.
    unsafe {
        let newest = operation.row().map(|tid| newest_version(relation, tid));
        needs.compute(relation, &table, operation, newest);
    }
    let lock = needs.locks.first().copied().filter(|_| needs.locks.len() == 1);
    NEEDS.set(Some(needs));
    lock
}

/// Releases what `SKIP LOCKED` has taken for the next operation, which is not going to begin.
pub fn give_up() {
    NEXT_MARK.with(Option::take).into_iter().for_each(held::release_since);
}

/// Says where the next operation's locks begin, if one has been taken for it already.
pub fn set_next_mark(mark: Option<LockMark>) {
    NEXT_MARK.set(mark);
}

/// Says whether the next row to be inserted has had its locks in a batch.
pub fn set_next_insert_locked(is_locked: bool) {
    IS_NEXT_INSERT_LOCKED.set(is_locked);
}

impl LockedOperation {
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
    /// The version that the operation is on, unless it inserts.
    pub fn row(self) -> Option<ItemPointerData> {
        match self {
            Self::Insert(_) => None,
            Self::Update(tid, _) | Self::Delete(tid) | Self::Lock(tid, ..) => Some(tid),
        }
    }

    /// Whether it waits for a lock, as all do but `SKIP LOCKED` and `NOWAIT`.
    pub fn may_wait(self) -> bool {
        !matches!(self, Self::Lock(.., policy) if policy != LockWaitPolicy::LockWaitBlock)
    }

    /// Whether it is `FOR KEY SHARE`, which lets others replace the version that it has locked.
    fn may_lock_old_version(self) -> bool {
        matches!(self, Self::Lock(.., Strength::KeyShare, _))
    }
}

/// The group's lock mode for a row lock of this strength.
pub fn mode_of(strength: Strength) -> LockMode {
    match strength {
        Strength::KeyShare => LockMode::KeyShare,
        Strength::Share => LockMode::Share,
        Strength::NoKeyUpdate => LockMode::NoKeyUpdate,
        Strength::Update => LockMode::Update,
    }
}

/// Whether a committed transaction has replaced or deleted this version.
///
/// # Safety
/// `relation` is open, and a snapshot sees the version at `tid`.
pub unsafe fn is_outdated(relation: Relation, tid: ItemPointerData) -> bool {
    // SAFETY: as the caller promises.
    let version = unsafe { Version::pin(relation, tid_of(tid)) };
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

/// Forgets a transaction that has ended.
pub fn end() {
    bulk::end();
    IS_NEXT_INSERT_LOCKED.set(false);
}
