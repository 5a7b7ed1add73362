//! How a backend asks its member for locks in the group's lock table.
//!
//! A backend keeps one connection for this, framed like that for [`BackendRpc`](crate::BackendRpc). When it
//! closes, all of the backend's locks end, but for those that a write set has taken over.

use std::ops::RangeInclusive;
use std::time::Duration;

use interlock_writeset::{HeldLocks, Key, LockOwner, MemberId, Position, Registration};
use serde::{Deserialize, Serialize};

/// The socket's name within PostgreSQL's `unix_socket_directories`.
pub const LOCK_SOCKET_NAME: &str = "locks";

/// By `SIGWINCH`, which PostgreSQL does not use, the gateway tells a backend that it has passed no
/// read barrier for the next statement. PostgreSQL's protocol has no message that a hook would see
/// and that is nearly free. The signal stays blocked, so it wakes nobody.
pub const BARRIER_SIGNAL: i32 = 28;

/// How long after a barrier began a member may leave out those of writes. It has not missed a whole
/// job in that time, since one waits seconds for its vote. Nor has it been silent for long enough to
/// lose its locks. No verdict depends on this.
pub const BARRIER_LEASE: std::time::Duration = std::time::Duration::from_millis(100);

/// The most locks in one request.
pub const LOCKS_PER_REQUEST_MAX: usize = 1024;

/// How a lock is held. Modes of different kinds (row, table, advisory, turn) never conflict, even
/// on one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockMode {
    // PostgreSQL's row modes, weakest first. The key is the row's, which its writers claim.
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
    // The last two again, for one who writes the row and does not only lock it.
    WriteNoKey,
    WriteKey,
    /// On a unique value. It conflicts with those who write it or its row, and not with mere lockers.
    UniqueValue,
    /// Goes with a row's lock, on the key of its table.
    TableShared,
    /// Stands in for the locks of all of a table's rows, for a statement that changes very many.
    TableExclusive,
    AdvisoryShared,
    AdvisoryExclusive,
    /// The right to be the next to try for a hot row. It is taken before the snapshot.
    Turn,
    /// Held by a transaction that has workers, as one of PostgreSQL holds a lock on its own id. By it
    /// the search for deadlocks knows whose they are.
    Running,
    /// Orders the transactions that lock a table against writers, in whichever of PostgreSQL's modes.
    StrongTable,
    /// Conflicts only with [`StrongTable`](Self::StrongTable). `nextval` waits by it, and a job is waited for.
    WeakTable,
}

impl LockMode {
    pub fn is_advisory(self) -> bool {
        matches!(self, Self::AdvisoryShared | Self::AdvisoryExclusive)
    }

    /// The mode of `SELECT ... FOR` that is as strong as a writer's. Any other is returned as it is.
    pub fn without_write(self) -> Self {
        match self {
            Self::WriteNoKey | Self::UniqueValue => Self::NoKeyUpdate,
            Self::WriteKey => Self::Update,
            mode => mode,
        }
    }

    /// What messages and the view `interlock.locks` call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::KeyShare => "FOR KEY SHARE",
            Self::Share => "FOR SHARE",
            Self::NoKeyUpdate => "FOR NO KEY UPDATE",
            Self::Update => "FOR UPDATE",
            Self::WriteNoKey => "update",
            Self::WriteKey => "key update or delete",
            Self::UniqueValue => "unique value",
            Self::TableShared => "some rows",
            Self::TableExclusive => "all rows",
            Self::AdvisoryShared => "advisory shared",
            Self::AdvisoryExclusive => "advisory exclusive",
            Self::Turn => "turn",
            Self::Running => "running",
            Self::StrongTable => "table lock",
            Self::WeakTable => "table use",
        }
    }
}

/// One lock in the group's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lock {
    pub key: Key,
    pub mode: LockMode,
}

/// What a lock lasts for, unless it is released sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockScope {
    Transaction,
    Session,
}

/// What to do about a lock that another owner is in the way of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitPolicy {
    /// Wait for it, keeping the locks before it.
    Block,
    /// Pass over it, and stop once this many have been granted. It serves `SKIP LOCKED`, `NOWAIT`
    /// and `pg_try_advisory_lock`.
    Skip {
        granted_max: u32,
        /// The owner may have seen the commits up to here, so their locks must have fallen.
        seen: Position,
        /// Rows that were written after this are passed over too, if enough others are free. The
        /// owner would only wait for those commits, and then find the rows changed.
        snapshot: Position,
    },
}

/// Asks for some locks, which are taken in order. An owner has one request open at a time.
/// One for no locks is granted once all commits that the manager knows of are visible.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRequest {
    pub owner: LockOwner,
    /// Grows with each request of a backend. Locks are released by it.
    pub number: u64,
    pub scope: LockScope,
    pub policy: WaitPolicy,
    pub locks: Vec<Lock>,
}

/// Ends what these requests got in this scope, and withdraws one that still waits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRelease {
    pub owner: LockOwner,
    pub scope: LockScope,
    pub requests: RangeInclusive<u64>,
    /// Their next holder must see all that was acknowledged before now. Not so if a commit has
    /// claimed them, or if no client can have acted on them.
    pub is_barrier: bool,
}

impl LockRelease {
    /// Ends the locks that last as long as a write set.
    pub fn of_write_set(held: &HeldLocks, has_committed: bool) -> Self {
        Self {
            owner: held.owner,
            scope: LockScope::Transaction,
            requests: 0..=held.last_request,
            is_barrier: !has_committed,
        }
    }

    /// Whether it ends this request of its owner.
    pub fn covers(&self, scope: LockScope, number: u64) -> bool {
        self.scope == scope && self.requests.contains(&number)
    }
}

/// A request about locks, from a backend to its member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockRpc {
    Acquire {
        request: LockRequest,
        timeout: Option<Duration>,
        /// A read barrier runs beside the request, and the answer waits for both.
        with_barrier: bool,
    },
    /// Adds [`LockMode::WriteNoKey`] to a lock that keeps other writers out already, under this call's
    /// number. It is not answered.
    NoteWrite { owner: LockOwner, key: Key },
    /// Answered with [`LockReply::Released`] once the lock manager has done it.
    Release(LockRelease),
    /// Answered with [`LockReply::Registration`].
    Registration,
    /// Answered with [`LockReply::Listing`].
    List,
    /// Answered once the verdict on the hand-off of this transaction of PostgreSQL's is visible.
    AwaitVerdict { xid: u32, timeout: Option<Duration> },
    /// Answered at once. Both answers are [`LockReply::Decided`], and say whether it was already.
    IsDecided { xid: u32 },
}

/// The reply to a [`LockRpc`].
///
/// Each request is framed with a number, which its reply repeats. A further request ends the wait
/// for that reply, so a backend that is canceled need only release what it had asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockReply {
    Granted(LockGrant),
    /// The request must be released, since it may keep some locks or still be in a queue.
    Refused(LockRefusal),
    Released,
    /// The member's registration, unless it must assume that it has lost its locks.
    Registration(Option<Registration>),
    Listing(Vec<LockListing>),
    Decided(bool),
}

/// A lock that is held or wanted somewhere in the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockListing {
    pub member: MemberId,
    pub pid: i32,
    pub lock: Lock,
    /// Some of those that it waits for, each by its member and process id. Empty if it is held.
    pub blocked_by: Vec<(MemberId, i32)>,
}

/// What a [`LockRequest`] has got, and which commits its owner can now see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockGrant {
    /// The locks that were granted, by their indexes in the request, in order.
    pub granted: Vec<u32>,
    /// Every commit up to here is visible on this member. That includes the last commit that
    /// conflicts with a granted row lock, and all that was acknowledged before a lock's last
    /// release. With a barrier it includes every commit that was acknowledged before the request.
    pub visible: Position,
    /// None of those commits lies after this position, which may be much earlier. For an advisory
    /// lock they are those acknowledged before its last release.
    pub last_conflict: Position,
    /// Whether another owner was in the way.
    pub has_waited: bool,
    /// If earlier grants named another, their locks are lost.
    pub registration: Registration,
}

/// Why a [`LockRequest`] was not granted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockRefusal {
    TimedOut,
    /// It would wait for ever. The text describes the cycle.
    Deadlock(String),
    /// This member holds as many locks as it may.
    TableFull,
    /// The member lost its registration, and so all of its locks.
    Lost,
    /// The member does not serve. Raise this error.
    Failed {
        sqlstate: String,
        message: String,
    },
}
