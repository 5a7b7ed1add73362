//! The locks that the running query has been granted for rows that it has not come to yet.

use interlock_link::Lock;
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::locks;
use crate::pg::backend::Local;

/// They are all from the request with this number.
static REQUEST: Local<u64> = Local::new(0);
static SPARE: Local<FxHashSet<Lock>> = Local::new(FxHashSet::with_hasher(FxBuildHasher));

pub fn has_any() -> bool {
    SPARE.with(|spare| !spare.is_empty())
}

pub fn has(lock: Lock) -> bool {
    SPARE.with(|spare| spare.contains(&lock))
}

/// Notes locks that the last request has got. If there are any, there were none before.
pub fn add(granted: impl Iterator<Item = Lock>) {
    for lock in granted {
        REQUEST.set(locks::last_request());
        SPARE.with(|spare| spare.insert(lock));
    }
}

/// Takes a lock out for use, and returns the number of its request.
pub fn take(lock: Lock) -> Option<u64> {
    SPARE.with(|spare| !spare.is_empty() && spare.remove(&lock)).then(|| REQUEST.get())
}

/// Must come before any wait for another transaction, which may want these very rows.
pub fn give_back() {
    if has_any() {
        locks::give_back(REQUEST.get(), SPARE.with(|spare| spare.drain().collect()));
    }
}
