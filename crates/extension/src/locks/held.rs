//! The row locks that the running transaction holds in the group, so that it asks for each once.

use std::time::Duration;

use indexmap::IndexMap;
use interlock_link::{Grant, LOCKS_PER_REQUEST_MAX, Lock, LockMode, WaitPolicy};
use interlock_writeset::{Claim, Key, Mode, Position};
use pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE;
use pgrx::pg_sys::{self, SubTransactionId};
use rustc_hash::{FxBuildHasher, FxHashMap};

<<<<<<< HEAD
use super::twins;
||||||| 0ccf38f7 (Keep the unreleased features in the history)
use super::{owed, twins, unguarded, unlocked};
=======
use super::{owed, spare, twins, unguarded, unlocked};
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
use crate::capture::convoy;
use crate::data::position;
use crate::pg::backend::Local;
use crate::pg::error::fail;
use crate::pg::settings::threshold;

<<<<<<< HEAD
/// In the order in which they were granted.
static HELD: Local<IndexMap<Lock, Granted, FxBuildHasher>> =
||||||| 0ccf38f7 (Keep the unreleased features in the history)
/// In the order in which they were granted, each with the subtransaction that asked. The member's
/// share of the lock table bounds it.
static HELD: Local<IndexMap<Lock, SubTransactionId, FxBuildHasher>> =
=======
/// In the order in which they were granted, each with the subtransaction that asked and its request. The member's
/// share of the lock table bounds it.
static HELD: Local<IndexMap<Lock, (SubTransactionId, u64), FxBuildHasher>> =
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
    Local::new(IndexMap::with_hasher(FxBuildHasher));

struct Granted {
    asker: SubTransactionId,
    /// How many locks the transaction held before it.
    ordinal: usize,
    /// What was visible then.
    at: Position,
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

/// Bounds what is remembered. No operation may be under way.
pub fn forget_some() {
    let (limit, count) = (threshold(REMEMBERED_MAX), count());
    HELD.with(|held| {
        if held.len() > limit {
            super::audit::give_up();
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
<<<<<<< HEAD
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
    for locks in locks.chunks(LOCKS_PER_REQUEST_MAX) {
        let skip = WaitPolicy::Skip { granted_max: locks.len() as u32 };
        // A convoy that waited with its earlier riders' locks could deadlock where no rider would.
        let policy = if may_wait && !convoy::is_following() { WaitPolicy::Block } else { skip };
        let grant = super::acquire_rows(table, locks, policy, timeout);
        add(locks, &grant);
        if grant.granted.len() < locks.len() {
            if may_wait {
                fail(ERRCODE_LOCK_NOT_AVAILABLE, "cannot wait for a lock within a convoy");
            }
            return Outcome::Refused;
        }
||||||| 0ccf38f7 (Keep the unreleased features in the history)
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
=======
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
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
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

/// Takes the first of `locks` that is free, and returns its index.
pub fn acquire_first_free(table: Key, locks: &[Lock]) -> Option<usize> {
    let policy = WaitPolicy::FirstFree { seen: position::newest() };
<<<<<<< HEAD
    let grant = super::acquire_rows(table, locks, policy, super::timeout());
||||||| 0ccf38f7 (Keep the unreleased features in the history)
    let grant = super::acquire(locks, policy).ok()?;
=======
    let grant = super::acquire_in(&[table], locks, policy).ok()?;
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
    add(locks, &grant);
    grant.granted.first().map(|&at| at as usize)
}

<<<<<<< HEAD
/// Locks that were granted together, and are the last that the transaction has got.
pub struct Batch {
    table: Key,
    locks: Vec<Lock>,
    held_before: usize,
    request: u64,
}

impl Batch {
    /// Takes all of `locks` or none, without waiting. The transaction has none of them yet.
    pub fn acquire(table: Key, locks: Vec<Lock>) -> Option<Self> {
        let held_before = count();
        let grant = super::acquire_rows(table, &locks, WaitPolicy::AllOrNone, super::timeout());
        add(&locks, &grant);
        (!grant.granted.is_empty()).then(|| Self {
            table,
            locks,
            held_before,
            request: super::last_ask(),
        })
    }

    /// Gives back all but the first. Locks end by their request, so those are asked for again.
    pub fn keep_first(self, count: usize) {
        if count > 0 {
            super::acquire_rows(
                self.table,
                &self.locks[..count],
                WaitPolicy::Block,
                super::timeout(),
            );
        }
        truncate(self.held_before + count);
        super::release_request(self.request);
    }
||||||| 0ccf38f7 (Keep the unreleased features in the history)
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
=======
/// Asks for `locks` without waiting, and returns the indexes of those that are now [`spare`], unless it could not ask.
pub fn acquire_spares(tables: &[Key], locks: &[Lock], policy: WaitPolicy) -> Option<Vec<u32>> {
    let mut grant = super::acquire_in(tables, locks, policy).ok()?;
    let granted = std::mem::take(&mut grant.granted);
    spare::add(granted.iter().map(|&at| locks[at as usize]));
    add(&[], &grant);
    Some(granted)
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
}

/// Notes what a request for `locks` has got.
pub fn add(locks: &[Lock], grant: &Grant) {
    LAST_CONFLICT.with(|last| *last = grant.last_conflict.max(*last));
    grant.granted.iter().for_each(|&at| note(locks[at as usize], super::last_request()));
    owed::check_reads(locks, grant.released);
}

fn note(lock: Lock, request: u64) {
    // SAFETY: a transaction is running.
<<<<<<< HEAD
    let asker = unsafe { pg_sys::GetCurrentSubTransactionId() };
    LAST_RELEASE.with(|last| *last = grant.released.max(*last));
    LAST_CONFLICT.with(|last| *last = grant.last_conflict.max(*last));
    HELD.with(|held| {
        for &at in &grant.granted {
            held.entry(locks[at as usize]).or_insert_with(|| Granted {
                asker,
                at: position::visible(),
                ordinal: COUNT.with(|it| std::mem::replace(it, *it + 1)),
            });
        }
    });
||||||| 0ccf38f7 (Keep the unreleased features in the history)
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    LAST_CONFLICT.with(|last| *last = grant.last_conflict.max(*last));
    HELD.with(|held| {
        for &at in &grant.granted {
            held.entry(locks[at as usize]).or_insert(subtransaction);
        }
    });
    owed::check_reads(locks, grant.released);
=======
    let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
    HELD.with(|held| _ = held.entry(lock).or_insert((subtransaction, request)));
}

/// Notes locks whose grants another has seen. Their last conflicts are visible.
pub fn add_inherited(locks: &[Lock], request: u64) {
    LAST_CONFLICT.set(position::visible());
    locks.iter().for_each(|&lock| note(lock, request));
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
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
    let mark = std::cmp::max_by_key(KEPT.get(), mark, |it| it.last_ask);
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
<<<<<<< HEAD
    truncate(HELD.with(|held| {
        let kept = held.partition_point(|_, it| it.asker < subtransaction);
        kept.checked_sub(1).map_or(0, |last| held[last].ordinal + 1)
    }));
||||||| 0ccf38f7 (Keep the unreleased features in the history)
    truncate(HELD.with(|held| held.partition_point(|_, &asker| asker < subtransaction)));
=======
    truncate(HELD.with(|held| held.partition_point(|_, &(asker, _)| asker < subtransaction)));
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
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
