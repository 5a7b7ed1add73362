//! Who holds locks in the group's lock table, and how a write set names them.

use serde::{Deserialize, Serialize};

use crate::Position;

/// Names a member's registration with the lock manager, by the position at which it was logged.
/// A member's locks last no longer than its registration, so this is their fencing token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Registration(pub Position);

/// Holds and waits for locks, and never conflicts with itself. It is unique within its member.
///
/// Each transaction of a backend is another owner, since its locks may stay with its write set
/// while the backend goes on. A backend that has locks for its session remains one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockOwner {
    /// The backend's process id, or 0 for an owner within the member itself.
    pub pid: i32,
    pub serial: u64,
}

/// The locks that a transaction held when it was handed off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLocks {
    /// The write set loses if this has ended, because others may have been granted its locks.
    pub registration: Registration,
    pub owner: LockOwner,
    /// The owner's last request. What it and earlier ones got for the transaction ends with the
    /// write set.
    pub last_request: u64,
    /// Some are advisory locks. A write set that a fence turns away does not take those again.
    pub has_advisory_locks: bool,
    /// Its session has an advisory lock, a row's or that of a `LOCK TABLE`. The next holder may look at
    /// anything and leave no claim, so it must not commit once that lock has gone to another.
    pub guards_work: bool,
}
