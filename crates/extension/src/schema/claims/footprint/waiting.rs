//! Lets a statement wait for the jobs that change what it spells, so that it can then go by their
//! result instead of losing to them. This is only for progress. Safety rests on the claims.
//!
//! A replay holds a lock for each subject that it changes. They are PostgreSQL's locks, so the wait
//! obeys `lock_timeout`, and a deadlock with a job that waits for our reads is found.

use interlock_writeset::Key;
use pgrx::pg_sys::{self, LockAcquireResult};

use crate::pg::lifetime::PerTransaction;

/// The locks that one job takes at most. They come out of the table that its real locks need.
pub const LOCKS_MAX: usize = 64;

static HELD: PerTransaction<usize> = PerTransaction::new(0);

fn tag(key: Key) -> pg_sys::LOCKTAG {
    pg_sys::LOCKTAG {
        locktag_field1: (key.bits() >> 32) as u32,
        locktag_field2: pg_sys::NamespaceRelationId.to_u32(),
        locktag_field3: key.bits() as u32,
        locktag_field4: 1,
        locktag_type: pg_sys::LockTagType::LOCKTAG_OBJECT as _,
        locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as _,
    }
}

fn lock(key: Key, mode: u32, may_wait: bool) -> bool {
    // SAFETY: a lock needs no object behind its tag.
    let result = unsafe { pg_sys::LockAcquire(&tag(key), mode as _, false, !may_wait) };
    result != LockAcquireResult::LOCKACQUIRE_NOT_AVAIL
}

/// Says that the running replay changes these subjects, until its transaction ends.
pub fn announce(keys: &[Key]) {
    for &key in keys.iter().take(LOCKS_MAX - HELD.get()) {
        // To wait would roll back whoever is passing through `wait_for`.
        HELD.set(HELD.get() + usize::from(lock(key, pg_sys::ExclusiveLock, false)));
    }
}

/// Waits for the replays that have announced any of these subjects. Returns whether there were any.
pub fn wait_for(keys: impl Iterator<Item = Key>) -> bool {
    let mut has_waited = false;
    for key in keys {
        if !lock(key, pg_sys::ShareLock, false) {
            has_waited = lock(key, pg_sys::ShareLock, true);
        }
        // SAFETY: the lock was just taken.
        unsafe { pg_sys::LockRelease(&tag(key), pg_sys::ShareLock as _, false) };
    }
    has_waited
}
