//! The row locks that the running transaction holds in the group, so that it asks for each once.

use indexmap::IndexMap;
use interlock_link::{Grant, LOCKS_PER_REQUEST_MAX, Lock, LockMode, WaitPolicy};
use interlock_writeset::{Claim, Key, Mode, Position};
use pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE;
use pgrx::pg_sys::{self, SubTransactionId};
use rustc_hash::FxBuildHasher;

use super::{owed, spare, twins, unguarded, unlocked};
use crate::capture::convoy;
use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::error::fail;

/// In the order in which they were granted, each with the subtransaction that asked and its request. The member's
/// share of the lock table bounds it.
static HELD: Local<IndexMap<Lock, (SubTransactionId, u64), FxBuildHasher>> =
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

/// The locks that it holds, in the order of their grants.
pub fn all() -> Vec<Lock> {
    HELD.with(|held| held.keys().copied().collect())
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
/// They are on rows and values of these `tables`.
pub fn acquire(tables: &[Key], locks: &mut Vec<Lock>, may_wait: bool) -> Outcome {
    acquire_with(tables, locks, may_wait, |_, _| {})
}

/// Like [`acquire`]. If it has to ask, `add_next` may append further locks, and their tables. Those are
/// taken as far as they are free, and become [`spare`].
pub fn acquire_with(
    tables: &[Key],
    locks: &mut Vec<Lock>,
    may_wait: bool,
    add_next: impl Fn(&mut Vec<Key>, &mut Vec<Lock>),
) -> Outcome {
    let before = count();
    locks.retain(|&lock| {
        !covers(lock) && spare::take(lock).map(|request| note(lock, request)).is_none()
    });
    let mut outcome = if count() > before { Outcome::Granted } else { Outcome::Unasked };
    // A convoy that waited with its earlier riders' locks could deadlock where no rider would.
    let can_wait = may_wait && !convoy::is_following();
    let mut missing = &locks[..];
    while let Some(own) = missing.chunks(LOCKS_PER_REQUEST_MAX).next() {
        let (mut tables, mut asked, has_spares) = (tables.to_vec(), own.to_vec(), spare::has_any());
        if !has_spares {
            add_next(&mut tables, &mut asked);
        }
        let policy = match (can_wait, asked.len() > own.len()) {
            (false, false) => WaitPolicy::Skip { granted_max: own.len() as u32 },
            (true, false) if !has_spares => WaitPolicy::Block,
            (true, true) => WaitPolicy::WhileFree { waited_for: own.len() as u32 },
            _ => WaitPolicy::WhileFree { waited_for: 0 },
        };
        let Ok(mut grant) = super::acquire_in(&tables, &asked, policy) else {
            unlocked::note_limit();
            unguarded::note_refusal();
            break;
        };
        let next = grant.granted.extract_if(.., |at| *at as usize >= own.len());
        spare::add(next.map(|at| asked[at as usize]));
        add(own, &grant);
        outcome = Outcome::Granted;
        missing = &missing[grant.granted.len()..];
        if grant.granted.len() < own.len() {
            match (can_wait, may_wait) {
                (true, _) => spare::give_back(),
                (false, true) => {
                    fail(ERRCODE_LOCK_NOT_AVAILABLE, "cannot wait for a lock within a convoy")
                }
                (false, false) => return Outcome::Refused,
            }
        }
    }
    outcome
}

/// Takes the first of `locks` that is free, and returns its index, if any, unless it could not ask.
pub fn acquire_first_free(table: Key, locks: &[Lock]) -> Option<Option<usize>> {
    let policy = WaitPolicy::FirstFree { seen: position::newest() };
    let grant = super::acquire_in(&[table], locks, policy).ok()?;
    add(locks, &grant);
    Some(grant.granted.first().map(|&at| at as usize))
}

/// Asks for `locks` without waiting, and returns the indexes of those that are now [`spare`], unless it could not ask.
pub fn acquire_spares(tables: &[Key], locks: &[Lock], policy: WaitPolicy) -> Option<Vec<u32>> {
    let mut grant = super::acquire_in(tables, locks, policy).ok()?;
    let granted = std::mem::take(&mut grant.granted);
    spare::add(granted.iter().map(|&at| locks[at as usize]));
    add(&[], &grant);
    Some(granted)
}

/// Notes what a request for `locks` has got.
pub fn add(locks: &[Lock], grant: &Grant) {
    LAST_CONFLICT.with(|last| *last = grant.last_conflict.max(*last));
    grant.granted.iter().for_each(|&at| note(locks[at as usize], super::last_request()));
    owed::check_reads(locks, grant.released);
}

fn note(lock: Lock, request: u64) {
    // SAFETY: a transaction is running.
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    HELD.with(|held| _ = held.entry(lock).or_insert((subtransaction, request)));
}

/// Notes locks whose grants another has seen. Their last conflicts are visible.
pub fn add_inherited(locks: &[Lock], request: u64) {
    LAST_CONFLICT.set(position::visible());
    locks.iter().for_each(|&lock| note(lock, request));
}

pub fn mark() -> Mark {
    Mark { held: count(), last_ask: super::last_ask() }
}

/// Releases the locks that were granted since `mark`, which is of the running subtransaction.
pub fn release_since(mark: Mark) {
    twins::release_since(mark.held);
    if count() > mark.held {
        let were_spare = HELD.with(|held| {
            let since = held[mark.held..].iter().map(|(&lock, &(_, request))| (request, lock));
            since.filter(|it| it.0 <= mark.last_ask).collect::<Vec<_>>()
        });
        were_spare.into_iter().for_each(|(request, lock)| super::give_back(request, vec![lock]));
        spare::give_back();
        truncate(mark.held);
        super::release_after(mark.last_ask);
    }
}

/// Forgets the locks that end with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    truncate(HELD.with(|held| held.partition_point(|_, &(asker, _)| asker < subtransaction)));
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
