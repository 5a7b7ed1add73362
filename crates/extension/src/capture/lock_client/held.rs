//! The row locks that the running transaction holds in the group, so that it asks for each once.

use indexmap::IndexMap;
use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock, LockGrant, LockMode, WaitPolicy};
use interlock_writeset::Position;
use interlock_writeset::{Claim, Mode};
use pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE;
use pgrx::pg_sys::{self, SubTransactionId};
use rustc_hash::FxBuildHasher;

use super::twins;
use crate::capture::convoy;
use crate::capture::lock_client::barrier;
use crate::pg::backend::Local;
use crate::pg::error::fail;

/// In the order in which they were granted, each with the subtransaction that asked. The member's
/// share of the lock table bounds it.
static HELD: Local<IndexMap<Lock, SubTransactionId, FxBuildHasher>> =
    Local::new(IndexMap::with_hasher(FxBuildHasher));

static LAST_CONFLICT: Local<Position> = Local::new(Position(0));

/// A moment in the transaction, to which its locks can be released.
#[derive(Clone, Copy)]
pub struct LockMark {
    pub held: usize,
    last_rpc: u64,
}

/// What came of asking for some locks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AcquireOutcome {
    /// It had them all, or must go on without them.
    Unasked,
    Granted,
    /// Another transaction has one, and it was not to wait.
    Refused,
}

/// How many locks the transaction holds.
pub fn count() -> usize {
    HELD.with(|held| held.len())
}

/// A position after which no commit conflicts with a lock that this backend has been granted.
pub fn last_conflict() -> Position {
    LAST_CONFLICT.get()
}

/// Whether it holds this lock, or a stronger one.
pub fn covers(lock: Lock) -> bool {
    use LockMode::*;
    let strong_enough: &[_] = match lock.mode {
        KeyShare => &[WriteNoKey, WriteKey, Update, NoKeyUpdate, Share, KeyShare],
        Share => &[WriteNoKey, WriteKey, Update, NoKeyUpdate, Share],
        NoKeyUpdate => &[WriteNoKey, WriteKey, Update, NoKeyUpdate],
        Update => &[WriteKey, Update],
        WriteNoKey => &[WriteNoKey, WriteKey],
        UniqueValue => &[WriteNoKey, WriteKey, UniqueValue],
        mode => &[mode],
    };
    HELD.with(|held| strong_enough.iter().any(|&mode| held.contains_key(&Lock { mode, ..lock })))
}

/// Asks for those of `locks` that it lacks, in order. Afterwards `locks` holds only those.
pub fn acquire(locks: &mut Vec<Lock>, may_wait: bool) -> AcquireOutcome {
    locks.retain(|&lock| !covers(lock));
    // That upgrade only makes a duplicate wait, which finds the row there however we end.
    if let [lock @ Lock { key, mode: LockMode::WriteNoKey }] = locks[..]
        && covers(Lock { key, mode: LockMode::NoKeyUpdate })
    {
        super::note_write(key);
        // SAFETY: a transaction is running.
        let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
        HELD.with(|held| held.insert(lock, subtransaction));
        return AcquireOutcome::Unasked;
    }
    let mut outcome = AcquireOutcome::Unasked;
    for locks in locks.chunks(LOCKS_PER_REQUEST_MAX) {
        let skip = super::skip(locks.len() as u32);
        // A convoy that waited with its earlier riders' locks could deadlock where no rider would.
        let policy = if may_wait && !convoy::is_later_rider() { WaitPolicy::Block } else { skip };
        let Ok(grant) = super::acquire(locks, policy) else {
            barrier::require();
            break;
        };
        add(locks, &grant);
        if grant.granted.len() < locks.len() {
            if may_wait {
                fail(ERRCODE_LOCK_NOT_AVAILABLE, "cannot wait for a lock within a convoy");
            }
            return AcquireOutcome::Refused;
        }
        outcome = AcquireOutcome::Granted;
    }
    outcome
}

/// Takes the first `count` of `locks` that are free, and returns their indexes, unless it could not ask.
/// It prefers those whose rows have not been written after `snapshot`.
pub fn acquire_free(locks: &[Lock], count: usize, snapshot: Position) -> Option<Vec<u32>> {
    let seen = crate::data::position::newest();
    let policy = WaitPolicy::Skip { granted_max: count as u32, seen, snapshot };
    let grant = (!locks.is_empty()).then(|| super::acquire(locks, policy).ok())??;
    add(locks, &grant);
    Some(grant.granted)
}

/// Notes what a request for `locks` has got.
pub fn add(locks: &[Lock], grant: &LockGrant) {
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    LAST_CONFLICT.with(|last| *last = grant.last_conflict.max(*last));
    HELD.with(|held| {
        for &at in &grant.granted {
            held.entry(locks[at as usize]).or_insert(subtransaction);
        }
    });
}

/// The present moment, for [`release_since`].
pub fn mark() -> LockMark {
    LockMark { held: count(), last_rpc: super::last_rpc() }
}

/// Releases the locks that were granted since `mark`, which is of the running subtransaction.
pub fn release_since(mark: LockMark) {
    twins::release_since(mark.held);
    if count() > mark.held {
        HELD.with(|held| held.truncate(mark.held));
        super::release_after(mark.last_rpc);
    }
}

/// Forgets the locks that end with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    HELD.with(|held| {
        held.truncate(held.partition_point(|_, &asker| asker < subtransaction));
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
