//! What a member's proxy and the lock manager say to each other.

use interlock_link::{
    Lock, LockListing, LockMode, LockRelease, LockRequest, LockReturn, LockScope, TableRequest,
};
use interlock_writeset::{Key, LockOwner, MemberId, Position, Registration};
use serde::{Deserialize, Serialize};

use crate::channel::{Message, Packet};

/// A packet of the channel between one registration and the manager of one epoch. It is dropped
/// if the receiver knows of no such channel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub(crate) epoch: Position,
    pub(crate) registration: Registration,
    pub(crate) body: Body,
}

impl Note {
    pub fn is_for_manager(&self) -> bool {
        matches!(self.body, Body::ToManager { .. })
    }

    pub fn is_packet_for_proxy(&self) -> bool {
        matches!(self.body, Body::ToProxy(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    ToManager {
        /// How much of the log is visible on the sender.
        applied: Position,
        packet: Packet<ToManager>,
    },
    ToProxy(Packet<ToProxy>),
    /// For a member that may be too far behind to read of this epoch in the log.
    NewManager(MemberId),
}

/// What one request holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub number: u64,
    pub scope: LockScope,
    pub locks: Vec<Lock>,
    /// The table of the rows among them.
    pub table: Option<Key>,
    /// The modes of the [folds](crate::folds) in that table which end with this request.
    pub folds: Vec<LockMode>,
}

impl Holding {
    pub fn is_on_rows(&self) -> bool {
        !self.folds.is_empty()
            || self
                .locks
                .iter()
                .any(|it| matches!(it.mode, LockMode::Row(..) | LockMode::AllRows(_)))
    }
}

/// Moves what some requests hold of a table's rows in one mode into a [fold](crate::folds).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Folding {
    pub table: Key,
    pub mode: LockMode,
    /// The fold ends with this one.
    pub first_request: u64,
    pub last_request: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToManager {
    /// An earlier manager granted this, or it stands for a [table's user](crate::everywhere).
    Declare(LockOwner, Holding),
    /// All holdings have been declared.
    Declared,
    Acquire(LockRequest),
    Release(LockRelease),
    /// The places of this owner are for the backend with this process id.
    Lend(LockOwner, i32),
    /// Answered with [`ToProxy::Confirmed`], which shows that all before it is done.
    Confirm,
    /// Answered with the parts of a listing, and then like `Confirm`.
    List,
    /// Answers [`ToProxy::Probe`], in one part or more.
    Waits(u64, Vec<LocalWait<LockOwner>>),
    /// Answers [`ToProxy::TablesWanted`], once those who are in its way have been declared.
    TablesTaken(Key),
    Fold(LockOwner, Folding),
    Return(LockReturn),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToProxy {
    Granted {
        owner: LockOwner,
        number: u64,
        granted: Vec<u32>,
        has_waited: bool,
        /// The owner must not go on before this position is visible.
        after: Position,
        released: Position,
    },
    Deadlock {
        owner: LockOwner,
        number: u64,
        cycle: String,
    },
    Confirmed,
    Listed(Vec<LockListing>),
    /// Asks who waits for whom within the member.
    Probe(u64),
    /// Another member wants a lock that this one holds.
    Wanted,
    /// This backend is to go first in the queue in which it waits there.
    LetPass(i32),
    /// The job whose transaction holds this key as `Running` is the victim of a deadlock.
    AbortJob(Key),
    /// The member is to hold or survey these tables.
    TablesWanted(TableRequest),
    /// Ends the request with this ticket.
    TablesReleased(Key),
    /// Follows the requests that stood when the channel was opened.
    AllTablesTold,
    /// The manager has read this release in the log, and carried it out.
    Released(LockRelease),
}

/// A wait that the lock table does not know of. `B` names a backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LocalWait<B> {
    /// One backend waits for another in PostgreSQL's own lock manager. A negative process id stands
    /// for a crowd, and waits for each of its backends.
    Backend { waiter: B, blocker: B },
    /// The same, where no holder is in its way but only the order of the queue.
    Queued { waiter: B, blocker: B },
    /// Whoever holds `key` as `Running`, on any member, and this backend end together.
    Worker { key: Key, worker: B },
    /// Whoever holds `key` as `Running` waits for the end of the job that this backend works for.
    Behind { key: Key, worker: B },
}

impl Message for ToManager {
    fn bytes(&self) -> usize {
        32 + match self {
            Self::Acquire(LockRequest { locks, checks, .. }) => 10 * locks.len() + 8 * checks.len(),
            Self::Declare(_, Holding { locks, .. }) | Self::Return(LockReturn { locks, .. }) => {
                10 * locks.len()
            }
            Self::Waits(_, waits) => 28 * waits.len(),
            _ => 0,
        }
    }
}

impl Message for ToProxy {
    fn bytes(&self) -> usize {
        32 + match self {
            Self::Granted { granted, .. } => 2 * granted.len(),
            Self::Deadlock { cycle, .. } => cycle.len(),
            Self::TablesWanted(request) => 10 * request.tables.len(),
            Self::Listed(rows) => rows.iter().map(|row| 30 + 6 * row.blocked_by.len()).sum(),
            _ => 0,
        }
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::current::<Note>("lock-note");
    }
}
