//! How a backend asks its member for locks in the group's lock table.
//!
//! A backend keeps one connection for this, framed like that for [`Ask`](crate::Ask). When it
//! closes, all of the backend's locks end, but for those that a write set has taken over.

use std::ops::RangeInclusive;
use std::time::Duration;

use interlock_writeset::{Claim, HeldLocks, Key, LockOwner, MemberId, Position, Registration};
use serde::{Deserialize, Serialize};

use crate::{LockMode, Sharing};

/// The socket's name within PostgreSQL's `unix_socket_directories`.
pub const LOCK_SOCKET_NAME: &str = "locks";

/// The most locks in one request.
pub const LOCKS_PER_REQUEST_MAX: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lock {
    pub key: Key,
    pub mode: LockMode,
}

// A bulk statement holds millions.
const _: () = assert!(size_of::<Lock>() == 16);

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
    Skip { granted_max: u32 },
    /// Take the first that is free, once the locks of all commits up to `seen` have fallen. Whoever
    /// counts rows and holders must not find a row gone, and its holder still there.
    FirstFree { seen: Position },
    /// Take none, unless all are free.
    AllOrNone,
    /// Wait for so many of the first, and take the others up to one that is not free.
    WhileFree { waited_for: u32 },
    /// Like `Skip`. A row also counts as taken if a commit after this position has held it.
    SkipUnseen { granted_max: u32, seen: Position },
    /// Take all at once, or none. They are wanted only if no commit after this position has a rival of the
    /// request's checks, and nobody must notice that they were asked for otherwise.
    IfUnchanged { seen: Position },
}

/// Asks for some locks, which are taken in order. An owner has one request open at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRequest {
    pub owner: LockOwner,
    /// Grows with each request of a backend. Locks are released by it.
    pub number: u64,
    pub scope: LockScope,
    pub policy: WaitPolicy,
    pub locks: Vec<Lock>,
    /// The table of all the rows and values among them.
    pub table: Option<Key>,
    /// No statement is left that a refusal could fail, only the `COMMIT`.
    pub is_for_commit: bool,
    /// For [`WaitPolicy::IfUnchanged`].
    pub checks: Vec<Claim>,
}

impl LockRequest {
    /// A statement's request, which names no table.
    pub fn new(
        owner: LockOwner,
        number: u64,
        scope: LockScope,
        policy: WaitPolicy,
        locks: Vec<Lock>,
    ) -> Self {
        let (table, is_for_commit, checks) = Default::default();
        Self { owner, number, scope, policy, locks, table, is_for_commit, checks }
    }

    /// Whether its owner can do without it: a place, or the try of a bulk statement for all rows. A request
    /// that needs all rows names their table.
    pub fn is_optional(&self) -> bool {
        self.locks.iter().all(|it| match it.mode {
            LockMode::AllRows(Sharing::Exclusive) => self.table.is_none(),
            mode => mode == LockMode::PLACE,
        })
    }
}

/// Ends what these requests got in this scope, and withdraws one that still waits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRelease {
    pub owner: LockOwner,
    pub scope: LockScope,
    pub requests: RangeInclusive<u64>,
    /// The next holder of one of these must see all that was acknowledged before now. Not so if a
    /// commit has claimed them, or if their client can have done nothing under them.
    pub is_barrier: bool,
}

/// Gives back, unused, some of the locks that one request has got for a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockReturn {
    pub owner: LockOwner,
    pub request: u64,
    pub locks: Vec<Lock>,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockAsk {
    Acquire {
        request: LockRequest,
        timeout: Option<Duration>,
        /// The session's `deadlock_timeout`, if it has `log_lock_waits` on.
        log_after: Option<Duration>,
    },
    /// Answered with [`LockAnswer::Released`] once the lock manager has done it.
    Release(LockRelease),
    /// Answered with [`LockAnswer::Registration`]. If it `is_exact`, the member first reads the log
    /// as far as that reaches now, since it may have been evicted without its knowing.
    Registration { owner: LockOwner, is_exact: bool },
    /// Answered with [`LockAnswer::Listing`].
    List,
    /// Answered once the verdict on the hand-off of this transaction of PostgreSQL's is visible.
    AwaitVerdict { xid: u32, timeout: Option<Duration> },
    /// Answered at once. Both answers are [`LockAnswer::Decided`], and say whether it was already.
    IsDecided { xid: u32 },
    /// Answered with [`LockAnswer::Drawn`].
    Draw(crate::Draw),
    /// Answered with [`LockAnswer::Outlasted`] once the member serves, and the transaction has all its locks.
    Outlast { held: Option<HeldLocks>, patience: Duration },
    /// Answered like `Release`.
    Return(LockReturn),
    /// Gives the locks of a transaction that leaves its lane to its backend, as if request `number` had got them.
    Inherit { from: HeldLocks, to: LockOwner, number: u64 },
    /// Ends the places that are lent to this backend, which is about to wait in PostgreSQL. Answered like `Release`.
    LeavePlaces { pid: i32 },
}

/// How long a commit waits out a fault, if its client would take an error for success. Meanwhile it keeps a
/// connection of that client's pool.
pub const COMMIT_PATIENCE: Duration = Duration::from_secs(60);

/// Each ask is framed with a number, which its answer repeats. A further ask ends the wait for
/// that answer, so a backend that is canceled need only release what it had asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockAnswer {
    Granted(Grant),
    /// The request must be released, since it may keep some locks or still be in a queue.
    Refused(LockRefusal),
    Released,
    /// The member's registration, unless the owner must assume that it has lost a lock.
    Registration(Option<Registration>),
    Listing(Vec<LockListing>),
    Decided(bool),
    Drawn(crate::Drawn),
    /// If the locks had to be taken again: their registration, and the last commit before their loss.
    Outlasted(Option<(Registration, Position)>),
    Inherited(Vec<Lock>),
}

/// A lock that is held or wanted somewhere in the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockListing {
    pub member: MemberId,
    pub pid: i32,
    pub lock: Lock,
    /// The table that it is on, or whose row or value it is on, if its request has said.
    pub table: Option<Key>,
    /// Some of those that it waits for, each by its member and process id. Empty if it is held.
    pub blocked_by: Vec<(MemberId, i32)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The locks that were granted, by their indexes in the request, in order.
    pub granted: Vec<u32>,
    /// Every commit up to here is visible on this member. That includes the last commit that
    /// conflicts with a granted row lock, and the commit of any holder that it waited for. For an
    /// advisory lock it includes every commit that was acknowledged before.
    pub visible: Position,
    /// None of those commits lies after this position, which may be much earlier.
    pub last_conflict: Position,
    /// It covers all that was acknowledged before one of these locks was last released, other than
    /// by a commit that claims it. It is no later than `last_conflict`.
    pub released: Position,
    /// Whether another owner was in the way.
    pub has_waited: bool,
    /// If earlier grants named another, their locks are lost.
    pub registration: Registration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockRefusal {
    TimedOut,
    /// It would wait for ever. The text describes the cycle.
    Deadlock(String),
    /// A transaction in a lane is to wait in a backend instead.
    LeaveLane,
    /// The member lost its registration, and so all of its locks.
    Lost,
    /// The member does not serve. Raise this error.
    Failed {
        sqlstate: String,
        message: String,
    },
}
