//! What a member's proxy and the lock manager say to each other.

use interlock_link::{Lock, LockListing, LockRelease, LockRequest, LockScope};
use interlock_writeset::{Key, LockOwner, MemberId, Position, Registration};
use serde::{Deserialize, Serialize};

use crate::channel::{ChannelMessage, Packet};

/// A packet of the channel between one registration and the manager of one epoch. It is dropped
/// if the receiver knows of no such channel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub(crate) epoch: Position,
    pub(crate) registration: Registration,
    pub(crate) body: NoteBody,
}

impl Note {
    /// Whether it goes to the manager, and not to a proxy.
    pub fn is_for_manager(&self) -> bool {
        matches!(self.body, NoteBody::ToManager { .. })
    }
}

/// What a [`Note`] carries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NoteBody {
    ToManager {
        /// How much of the log is visible on the sender.
        applied: Position,
        packet: Packet<ToManager>,
    },
    ToProxy(Packet<ToProxy>),
    /// Tells a member that has not declared its locks who manages this epoch. It may be too far
    /// behind to read that in the log.
    NewManager(MemberId),
}

/// What one request holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub number: u64,
    pub scope: LockScope,
    pub locks: Vec<Lock>,
}

/// A message from a proxy to the manager.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToManager {
    /// An earlier manager granted this, or it follows from what the owner holds.
    Declare(LockOwner, Holding),
    /// All holdings have been declared.
    Declared,
    Acquire(LockRequest),
    Release(LockRelease),
    /// Answered with [`ToProxy::Confirmed`], which shows that all before it is done.
    Confirm,
    /// Answered with the parts of a listing, and then like `Confirm`.
    List,
    /// Answers [`ToProxy::Probe`].
    Waits(u64, Vec<LocalWait<LockOwner>>),
}

/// A message from the manager to a proxy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToProxy {
    Granted {
        owner: LockOwner,
        number: u64,
        granted: Vec<u32>,
        has_waited: bool,
        /// The owner must not go on before this position is visible.
        after: Position,
        last_conflict: Position,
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
    Break(CycleBreak),
}

/// What a member must do about a cycle of waits that no refusal of a request can break.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CycleBreak {
    /// Let this backend pass the gate of the transaction that holds `key` as `Running`.
    Admit { key: Key, pid: i32 },
    /// End that transaction's wait for its workers, with this description of the deadlock.
    Fail { key: Key, cycle: String },
}

/// A wait that the lock table does not know of. `B` names a backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LocalWait<B> {
    /// One backend waits for another in PostgreSQL's own lock manager.
    Backend { waiter: B, blocker: B },
    /// Whoever holds `key` as `Running`, on any member, and this backend end together.
    /// It must be reported before any wait of that backend's, or for it.
    Worker { key: Key, worker: B, is_gate: bool },
    /// The job of whoever holds `key` has been turned away, and waits for that of `other`.
    Job { key: Key, other: Key },
}

impl ChannelMessage for ToManager {
    fn bytes(&self) -> usize {
        32 + match self {
            Self::Declare(_, Holding { locks, .. }) | Self::Acquire(LockRequest { locks, .. }) => {
                9 * locks.len()
            }
            Self::Waits(_, waits) => 28 * waits.len(),
            _ => 0,
        }
    }
}

impl ChannelMessage for ToProxy {
    fn bytes(&self) -> usize {
        32 + match self {
            Self::Granted { granted, .. } => 2 * granted.len(),
            Self::Deadlock { cycle, .. } | Self::Break(CycleBreak::Fail { cycle, .. }) => {
                cycle.len()
            }
            Self::Listed(rows) => rows.iter().map(|row| 20 + 6 * row.blocked_by.len()).sum(),
            _ => 0,
        }
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::binary::<Note>("lock-note");
    }
}
