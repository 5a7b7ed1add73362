//! The row locks that the running transaction holds in the group, so that it asks for each once.

use std::num::NonZeroU64;
use std::time::Duration;

use indexmap::IndexMap;
use interlock_link::{Grant, LOCKS_PER_REQUEST_MAX, Lock, LockMode, WaitPolicy};
use interlock_writeset::{Claim, Key, Mode, Position};
use pgrx::pg_sys::{self, SubTransactionId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{spare, twins};
use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::settings::threshold;

/// In the order in which they were granted.
static HELD: Local<IndexMap<Lock, Granted, FxBuildHasher>> =
    Local::new(IndexMap::with_hasher(FxBuildHasher));

struct Granted {
    asker: SubTransactionId,
    /// How many locks the transaction held before it.
    ordinal: usize,
    /// What was visible then.
    at: Position,
    /// The request that got it as a [`spare`] one, with those of other rows.
    batch: Option<NonZeroU64>,
}

/// Past this many, row locks are forgotten here. The transaction keeps them, and at worst asks for one again.
const REMEMBERED_MAX: usize = 256 << 10;

/// How many locks it holds, the forgotten ones included.
static COUNT: Local<usize> = Local::new(0);

/// How many of those `SELECT ... FOR` has taken. It may be too high after some were released.
static SELECTED: Local<usize> = Local::new(0);

static LAST_CONFLICT: Local<Position> = Local::new(Position(0));
static LAST_RELEASE: Local<Position> = Local::new(Position(0));

/// A moment in the transaction, to which its locks can be released.
#[derive(Clone, Copy)]
pub struct Mark {
    pub held: usize,
    pub(super) last_ask: u64,
}

/// Locks from before this are not given back with an operation's, although they may have come in its middle.
static KEPT: Local<Mark> = Local::new(Mark { held: 0, last_ask: 0 });

/// What came of asking for some locks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// It had them all, or needs none yet.
    Unasked,
    Granted,
    /// Another transaction has one, and it was not to wait.
    Refused,
}

pub fn count() -> usize {
    COUNT.get()
}

/// Like [`count`], without those of `SELECT ... FOR`.
pub fn count_for_writes() -> usize {
    count().saturating_sub(SELECTED.get())
}

pub fn note_selected(count: usize) {
    SELECTED.set(SELECTED.get() + count);
}

/// Bounds what is remembered. No operation may be under way.
pub fn forget_some() {
    let (limit, count) = (threshold(REMEMBERED_MAX), count());
    HELD.with(|held| {
        if held.len() > limit {
            crate::capture::transaction::audit::give_up();
            let middle = limit / 4 + 1..count - limit / 4 - 1;
            held.retain(|lock, it| !(is_on_row(lock) && middle.contains(&it.ordinal)));
        }
    });
}

/// A position after which no commit conflicts with a lock that this backend has been granted.
pub fn last_conflict() -> Position {
    LAST_CONFLICT.get()
}

/// A commit that no grant has told of has written a row that is being locked.
pub fn note_conflict() {
    LAST_CONFLICT.with(|last| *last = position::newest().max(*last));
}

/// A position that covers all that the earlier holders of those locks did through other connections.
pub fn last_release() -> Position {
    LAST_RELEASE.get()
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

/// The locks that it remembers, in the order of their grants.
pub fn all() -> Vec<Lock> {
    HELD.with(|held| held.keys().copied().collect())
}

/// What was visible when it first locked each row or value, or all rows of each table.
pub fn dates() -> FxHashMap<Key, Position> {
    let counts = |lock: &Lock| is_on_row(lock) || lock.mode == LockMode::TableExclusive;
    HELD.with(|held| {
        held.iter().rev().filter(|it| counts(it.0)).map(|(lock, it)| (lock.key, it.at)).collect()
    })
}

fn is_on_row(lock: &Lock) -> bool {
    lock.mode.without_write() <= LockMode::Update
}

/// Keeps only the first locks.
fn truncate(count: usize) {
    HELD.with(|held| held.truncate(held.partition_point(|_, it| it.ordinal < count)));
    COUNT.set(COUNT.get().min(count));
    SELECTED.set(SELECTED.get().min(count));
    KEPT.with(|kept| kept.held = kept.held.min(count));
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
pub fn acquire(table: Key, locks: &mut Vec<Lock>, may_wait: bool) -> Outcome {
    acquire_within(table, locks, may_wait, super::timeout())
}

/// Like [`acquire`], with another limit than the session's `lock_timeout`.
pub fn acquire_within(
    table: Key,
    locks: &mut Vec<Lock>,
    may_wait: bool,
    timeout: Option<Duration>,
) -> Outcome {
    locks.retain(|&lock| !covers(lock));
    let mut outcome = Outcome::Unasked;
    if !may_wait && locks.first().is_some_and(|&it| spare::was_taken(it)) {
        return Outcome::Refused;
    }
    if !locks.is_empty()
        && let Some(request) = spare::take(locks)
    {
        note(locks.iter().copied(), NonZeroU64::new(request));
        return Outcome::Granted;
    }
    for locks in locks.chunks(LOCKS_PER_REQUEST_MAX) {
        let skip = WaitPolicy::Skip { granted_max: locks.len() as u32 };
        let policy = if may_wait { WaitPolicy::Block } else { skip };
        let grant = super::acquire_rows(table, locks, policy, timeout);
        add(locks, &grant);
        if grant.granted.len() < locks.len() {
            return Outcome::Refused;
        }
        outcome = Outcome::Granted;
    }
    outcome
}

/// Takes the first of `locks` that is free, and returns its index.
pub fn acquire_first_free(table: Key, locks: &[Lock]) -> Option<usize> {
    let policy = WaitPolicy::FirstFree { seen: position::newest() };
    let grant = super::acquire_rows(table, locks, policy, super::timeout());
    add(locks, &grant);
    grant.granted.first().map(|&at| at as usize)
}

/// Notes what a request for `locks` has got.
pub fn add(locks: &[Lock], grant: &Grant) {
    note_positions(grant);
    note(grant.granted.iter().map(|&at| locks[at as usize]), None);
}

/// Notes how late the earlier holders of a grant's locks were.
pub(super) fn note_positions(grant: &Grant) {
    LAST_RELEASE.with(|last| *last = grant.released.max(*last));
    LAST_CONFLICT.with(|last| *last = grant.last_conflict.max(*last));
}

/// Notes the locks that the transaction got in a lane, where any visible commit may have been a rival's.
pub fn add_inherited(locks: &[Lock]) {
    LAST_CONFLICT.set(position::visible());
    note(locks.iter().copied(), None);
}

fn note(locks: impl Iterator<Item = Lock>, batch: Option<NonZeroU64>) {
    // SAFETY: a transaction is running.
    let asker = unsafe { pg_sys::GetCurrentSubTransactionId() };
    HELD.with(|held| {
        for lock in locks {
            held.entry(lock).or_insert_with(|| Granted {
                asker,
                batch,
                at: position::visible(),
                ordinal: COUNT.with(|it| std::mem::replace(it, *it + 1)),
            });
        }
    });
}

pub fn mark() -> Mark {
    Mark { held: count(), last_ask: super::last_ask() }
}

/// Exempts the locks so far from [`release_since`].
pub fn keep_all() {
    KEPT.set(mark());
}

/// Releases the locks that were granted since `mark`, which is of the running subtransaction.
pub fn release_since(mark: Mark) {
    twins::release_since(mark.held);
    let mark = std::cmp::max_by_key(KEPT.get(), mark, |it| (it.last_ask, it.held));
    if count() > mark.held {
        spare::give_back();
        let were_spare: Vec<_> = HELD.with(|held| {
            let since = &held[held.partition_point(|_, it| it.ordinal < mark.held)..];
            since.iter().filter_map(|(&lock, it)| Some((it.batch?, lock))).collect()
        });
        for locks in were_spare.chunk_by(|one, other| one.0 == other.0) {
            super::give_back(locks[0].0.get(), locks.iter().map(|it| it.1).collect());
        }
        truncate(mark.held);
        super::release_after(mark.last_ask);
    }
}

/// Forgets the locks that end with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    truncate(HELD.with(|held| {
        let kept = held.partition_point(|_, it| it.asker < subtransaction);
        kept.checked_sub(1).map_or(0, |last| held[last].ordinal + 1)
    }));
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
