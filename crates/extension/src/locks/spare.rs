//! The locks that the running statement has been granted for rows that it has not come to yet: in a batch,
//! or in a lane that it has then left.
//!
//! They are all from the transaction's last request, which is never folded. They go back before any other
//! request, and before any wait for another transaction. `README.md` has the argument.

use interlock_link::{Lock, LockMode, WaitPolicy};
use interlock_writeset::{Claim, Key, Position};
use rustc_hash::FxHashSet;

use super::held;
use crate::capture::transaction::{self, start, statement};
use crate::pg::backend::Local;
use crate::pg::{catalog, isolation, running};

struct Batch {
    request: u64,
    unused: FxHashSet<Lock>,
    /// Rows that a [`search`] has found taken, before the last that it got.
    taken: FxHashSet<Lock>,
    /// Rows that nobody has committed since this position, and that nobody can commit now.
    unrivalled: (Position, FxHashSet<Key>),
}

static BATCH: Local<Option<Batch>> = Local::new(None);

/// Takes `locks`, of which the transaction has none, up to the first that is not free. It waits for no holder.
pub fn acquire(table: Key, locks: &[Lock]) {
    let grant = super::acquire_rows(table, locks, WaitPolicy::WhileFree { waited_for: 0 }, None);
    held::note_positions(&grant);
    let granted = &locks[..grant.granted.len()];
    let (request, unused) = (super::last_request(), granted.iter().copied().collect());
    let unrivalled = unrivalled(table, granted);
    BATCH.set(Some(Batch { request, unused, taken: <_>::default(), unrivalled }));
}

/// Takes the first `count` of `rows` that are free, with the lock that goes with them on their table. The transaction
/// has none of the rows.
pub fn search(shared: Lock, rows: &[Lock], count: usize) {
    let first = Some(shared).filter(|&it| !held::covers(it));
    // The table's lock also comes last. If that one is granted, every row has been looked at.
    let locks: Vec<_> = first.iter().chain(rows).chain([&shared]).copied().collect();
    let granted_max = (first.iter().len() + count.min(rows.len())) as u32;
    let grant = super::acquire_rows(shared.key, &locks, WaitPolicy::Skip { granted_max }, None);
    held::note_positions(&grant);
    let unused: FxHashSet<_> = grant.granted.iter().map(|&at| locks[at as usize]).collect();
    let passed = &locks[..grant.granted.last().map_or(0, |&at| at as usize)];
    let taken = passed.iter().copied().filter(|it| !unused.contains(it)).collect();
    let lacks_table = first.is_some() && grant.granted.first() != Some(&0);
    let request = super::last_request();
    BATCH.set(Some(Batch { request, unused, taken, unrivalled: <_>::default() }));
    if lacks_table {
        give_back();
    }
}

/// Takes the locks that the next statement got in a lane. They are among those of this request.
pub(super) fn inherit(request: u64, locks: Vec<Lock>) {
    let (unused, (taken, unrivalled)) = (locks.into_iter().collect(), <_>::default());
    BATCH.set(Some(Batch { request, unused, taken, unrivalled }));
}

/// Asks the member once whether the transaction is the first writer of all these rows, where each would ask.
fn unrivalled(table: Key, granted: &[Lock]) -> (Position, FxHashSet<Key>) {
    let since = start::position();
    let is_in_doubt = isolation::first_writer_wins() && held::last_conflict() > since;
    let written = granted.iter().filter(|it| is_in_doubt && is_for_write(it));
    let mut rows: FxHashSet<_> = written.map(|it| it.key).collect();
    let claims: Vec<_> = rows.iter().copied().map(Claim::exclusive).collect();
    if !claims.is_empty() && transaction::known_rival(since, table, claims).is_some() {
        rows.clear();
    }
    (since, rows)
}

/// Whether it is the lock of a row that is updated or deleted.
pub fn is_for_write(lock: &Lock) -> bool {
    matches!(lock.mode, LockMode::WriteNoKey | LockMode::WriteKey)
}

/// Whether it is known that no rival has committed this row since the transaction began.
pub fn is_unrivalled(row: Key) -> bool {
    let known = |it: &Batch| it.unrivalled.1.contains(&row).then_some(it.unrivalled.0);
    BATCH.with(|batch| batch.as_ref().and_then(known)).is_some_and(|it| it <= start::position())
}

pub fn has_any() -> bool {
    BATCH.with(|batch| batch.as_ref().is_some_and(|it| !it.unused.is_empty()))
}

pub fn has(lock: Lock) -> bool {
    BATCH.with(|batch| batch.as_ref().is_some_and(|it| it.unused.contains(&lock)))
}

/// Whether the last request was a [`search`], and has found that another has this lock.
pub fn was_taken(lock: Lock) -> bool {
    BATCH.with(|batch| batch.as_ref().is_some_and(|it| it.taken.contains(&lock)))
}

/// Takes all of `locks` out for use, or none. Returns the number of their request.
pub(super) fn take(locks: &[Lock]) -> Option<u64> {
    BATCH.with(|batch| {
        let batch =
            batch.as_mut().filter(|it| locks.iter().all(|lock| it.unused.contains(lock)))?;
        locks.iter().for_each(|lock| _ = batch.unused.remove(lock));
        Some(batch.request)
    })
}

/// A query has no further row to lock, not even for a foreign key. If it is the client's, none stays spare.
pub fn after_query() {
    if running::query().is_null() && !statement::is_in_utility() && !catalog::is_querying() {
        give_back();
    }
}

/// Must come before any wait for another transaction, which may want these very rows. It raises no error.
pub fn give_back() {
    if let Some(batch) = BATCH.with(Option::take).filter(|it| !it.unused.is_empty()) {
        super::give_back(batch.request, batch.unused.into_iter().collect());
    }
}
