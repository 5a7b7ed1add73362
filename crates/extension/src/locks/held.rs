//! The row locks that the running transaction holds in the group, so that it asks for each once.

use indexmap::IndexMap;
use interlock_link::{Grant, LOCKS_PER_REQUEST_MAX, Lock, LockMode, WaitPolicy};
use interlock_writeset::{Claim, Mode, Position};
use pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE;
use pgrx::pg_sys::{self, SubTransactionId};
use rustc_hash::FxBuildHasher;

use super::{owed, twins, unguarded, unlocked};
use crate::capture::convoy;
use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::error::fail;

/// In the order in which they were granted, each with the subtransaction that asked. The member's
/// share of the lock table bounds it.
static HELD: Local<IndexMap<Lock, SubTransactionId, FxBuildHasher>> =
    Local::new(IndexMap::with_hasher(FxBuildHasher));

/// Past this many locks for its writes, a transaction asks only for the first few of each statement.
/// That leaves it half of its share of the lock table.
pub const WRITE_LOCKS_MAX: usize = 128 << 10;

static LAST_CONFLICT: Local<Position> = Local::new(Position(0));

/// How many of the held locks `SELECT ... FOR` has taken. It may be too high after some were released.
static SELECTED: Local<usize> = Local::new(0);

/// A moment in the transaction, to which its locks can be released.
#[derive(Clone, Copy)]
pub struct Mark {
    pub held: usize,
    pub(super) last_ask: u64,
}

/// What came of asking for some locks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// It had them all, or must go on without them.
    Unasked,
    Granted,
    /// Another transaction has one, and it was not to wait.
    Refused,
}

pub fn count() -> usize {
    HELD.with(|held| held.len())
}

/// Like [`count`], without those of `SELECT ... FOR`.
pub fn count_for_writes() -> usize {
    count().saturating_sub(SELECTED.get())
}

pub fn note_selected(count: usize) {
    SELECTED.set(SELECTED.get() + count);
}

/// A position after which no commit conflicts with a lock that this backend has been granted.
pub fn last_conflict() -> Position {
    LAST_CONFLICT.get()
}

/// Whether it holds a row, or a table by `LOCK TABLE`. A schema change's tables stay locked by its trials.
pub fn has_guards() -> bool {
    use LockMode::*;
    let is_guard = |lock: &Lock| {
        let mode = lock.mode.without_write();
        matches!(mode, KeyShare | Share | NoKeyUpdate | Update | Table(_))
    };
    HELD.with(|held| held.keys().any(is_guard)) || super::tables::has_guards()
}

/// Keeps only the first locks.
fn truncate(count: usize) {
    HELD.with(|held| held.truncate(count));
    SELECTED.set(SELECTED.get().min(count));
}

/// Whether it holds this lock, or a stronger one.
pub fn covers(lock: Lock) -> bool {
    use LockMode::*;
    let strong_enough: &[_] = match lock.mode {
        KeyShare => {
            &[WriteNoKey, WriteKey, Update, NoKeyUpdate, Share, KeyShare, Rename, KeyShareAtOnce]
        }
        Share => &[WriteNoKey, WriteKey, Update, NoKeyUpdate, Share, Rename],
        NoKeyUpdate => &[WriteNoKey, WriteKey, Update, NoKeyUpdate, Rename],
        Update => &[WriteKey, Update],
        WriteNoKey => &[WriteNoKey, WriteKey],
        UniqueValue => &[WriteNoKey, WriteKey, UniqueValue],
        mode => &[mode],
    };
    HELD.with(|held| strong_enough.iter().any(|&mode| held.contains_key(&Lock { mode, ..lock })))
}

/// Asks for those of `locks` that it lacks, in order. Afterwards `locks` holds only those.
pub fn acquire(locks: &mut Vec<Lock>, may_wait: bool) -> Outcome {
    locks.retain(|&lock| !covers(lock));
    let mut outcome = Outcome::Unasked;
    for locks in locks.chunks(LOCKS_PER_REQUEST_MAX) {
        let skip = WaitPolicy::Skip { granted_max: locks.len() as u32 };
        // A convoy that waited with its earlier riders' locks could deadlock where no rider would.
        let policy = if may_wait && !convoy::is_following() { WaitPolicy::Block } else { skip };
        let Ok(grant) = super::acquire(locks, policy) else {
            unlocked::note_limit();
            unguarded::note_refusal();
            break;
        };
        add(locks, &grant);
        if grant.granted.len() < locks.len() {
            if may_wait {
                fail(ERRCODE_LOCK_NOT_AVAILABLE, "cannot wait for a lock within a convoy");
            }
            return Outcome::Refused;
        }
        outcome = Outcome::Granted;
    }
    outcome
}

/// Takes the first of `locks` that is free, and returns its index, if any, unless it could not ask.
pub fn acquire_first_free(locks: &[Lock]) -> Option<Option<usize>> {
    let policy = WaitPolicy::FirstFree { seen: position::newest() };
    let grant = super::acquire(locks, policy).ok()?;
    add(locks, &grant);
    Some(grant.granted.first().map(|&at| at as usize))
}

/// Locks that were granted together, and are the last that the transaction has got.
pub struct Batch {
    locks: Vec<Lock>,
    held_before: usize,
    request: u64,
}

impl Batch {
    /// Takes all of `locks` or none, without waiting. The transaction has none of them yet.
    pub fn acquire(locks: Vec<Lock>) -> Option<Self> {
        let held_before = count();
        let grant = super::acquire(&locks, WaitPolicy::AllOrNone).ok()?;
        add(&locks, &grant);
        (!grant.granted.is_empty()).then(|| Self { locks, held_before, request: super::last_ask() })
    }

    /// Gives back all but the first. Locks end by their request, so those are asked for again.
    pub fn keep_first(self, count: usize) {
        if count == 0 || super::acquire(&self.locks[..count], WaitPolicy::Block).is_ok() {
            truncate(self.held_before + count);
            super::release_request(self.request);
        }
    }
}

/// Notes what a request for `locks` has got.
pub fn add(locks: &[Lock], grant: &Grant) {
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    LAST_CONFLICT.with(|last| *last = grant.last_conflict.max(*last));
    HELD.with(|held| {
        for &at in &grant.granted {
            held.entry(locks[at as usize]).or_insert(subtransaction);
        }
    });
    owed::check_reads(locks, grant.released);
}

pub fn mark() -> Mark {
    Mark { held: count(), last_ask: super::last_ask() }
}

/// Releases the locks that were granted since `mark`, which is of the running subtransaction.
pub fn release_since(mark: Mark) {
    twins::release_since(mark.held);
    if count() > mark.held {
        truncate(mark.held);
        super::release_after(mark.last_ask);
    }
}

/// Forgets the locks that end with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    truncate(HELD.with(|held| held.partition_point(|_, &asker| asker < subtransaction)));
    HELD.with(|held| {
        if subtransaction == 0 {
            held.shrink_to(LOCKS_PER_REQUEST_MAX);
        }
    });
    twins::release_since(count());
}

/// The lock that keeps out the rivals of a claim.
pub fn lock_for(claim: &Claim) -> Lock {
    let mode = if claim.mode() == Mode::Shared { LockMode::Share } else { LockMode::NoKeyUpdate };
    Lock { key: claim.key(), mode }
}
