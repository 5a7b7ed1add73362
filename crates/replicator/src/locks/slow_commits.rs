//! This member's write sets whose verdicts may take long: its jobs, and those that wait for a job.
//!
//! Their locks in PostgreSQL have ended with their hand-offs. They still count as users of their tables, so
//! that a table lock waits for them and does not fail their commits.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use interlock_changes::keys;
use interlock_link::{TableMode, TableRequest};
use interlock_writeset::{Key, Mode, WriteSet};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

#[derive(Default)]
pub struct SlowCommits(Mutex<Vec<Weak<SlowCommit>>>);

pub struct SlowCommit {
    /// The keys that its write set shares, among which are those of its weak table locks.
    shared_keys: FxHashSet<Key>,
    /// It may take longer than a table should be closed for: it changes only rows, or a table has been closed
    /// for it once.
    is_surveyed: AtomicBool,
    /// The key that it holds as `Running`, if it is a job.
    running: Option<Key>,
    /// The ticket of the request by which it closes its own tables.
    own_request: Mutex<Option<Key>>,
}

impl SlowCommit {
    /// Keeps it out of the way of the request with this ticket.
    pub fn let_pass(&self, ticket: Key) {
        *self.own_request.lock() = Some(ticket);
    }
}

impl SlowCommits {
    /// Counts a write set as a user of its tables, until the result is dropped.
    pub fn enter(&self, set: &WriteSet) -> Arc<SlowCommit> {
        let shared = set.all_claims().filter(|it| it.1.mode() == Mode::Shared);
        let is_large = set.job.as_ref().is_none_or(|job| job.spool.is_some());
        let commit = Arc::new(SlowCommit {
            shared_keys: shared.map(|it| it.1.key()).collect(),
            is_surveyed: AtomicBool::new(is_large && set.fence.is_none()),
            running: set.job.as_ref().and_then(|it| it.running),
            own_request: Mutex::default(),
        });
        let mut all = self.0.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&commit));
        commit
    }

    /// Those that are in the way of a request now.
    pub fn users_of(&self, request: &TableRequest) -> Users {
        let is_user = |it: Arc<SlowCommit>| {
            let mut excluded = request.tables.iter().copied().flat_map(excluded_by);
            let is_user = (it.is_surveyed.load(Relaxed) || !request.is_survey)
                && *it.own_request.lock() != Some(request.ticket)
                && excluded.any(|key| it.shared_keys.contains(&key));
            it.is_surveyed.fetch_or(is_user, Relaxed);
            is_user
        };
        Users(
            self.0.lock().iter().filter(|it| it.upgrade().is_some_and(is_user)).cloned().collect(),
        )
    }
}

pub struct Users(Vec<Weak<SlowCommit>>);

impl Users {
    /// The `Running` keys of the jobs among them that are not decided.
    pub fn jobs(&self) -> impl Iterator<Item = Key> {
        self.0.iter().filter_map(|it| it.upgrade()?.running)
    }

    pub fn are_decided(&self) -> bool {
        self.0.iter().all(|it| it.strong_count() == 0)
    }
}

/// The keys of the weak locks that a strong one conflicts with.
fn excluded_by((table, mode): (Key, TableMode)) -> impl Iterator<Item = Key> {
    let row_lockers = (mode >= TableMode::Exclusive).then(|| keys::row_lockers(table));
    let readers = (mode == TableMode::AccessExclusive).then(|| keys::readers(table));
    [Some(table), row_lockers, readers].into_iter().flatten()
}
