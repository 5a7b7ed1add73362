//! The lock by which a backend waits until a replayed schema change has reached its caches.

use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid};

/// An applier holds this lock exclusively while it commits a schema change.
pub fn lock_replay(mode: u32) {
    // SAFETY: an advisory tag needs no object behind it.
    unsafe { pg_sys::LockDatabaseObject(pg_sys::ExtensionRelationId, Oid::INVALID, 0, mode as _) };
}

/// A position whose schema this backend's caches have caught up with. A commit is visible a
/// moment before it invalidates them, and locks are released only after that.
pub fn settled_position() -> Position {
    let position = super::visible_position();
    lock_replay(pg_sys::ShareLock);
    // SAFETY: the lock was just taken.
    unsafe {
        let mode = pg_sys::ShareLock as _;
        pg_sys::UnlockDatabaseObject(pg_sys::ExtensionRelationId, Oid::INVALID, 0, mode);
    }
    position
}
