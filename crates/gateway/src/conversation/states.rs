//! The parts of a conversation's state.
//!
//! An enum holds what excludes each other. A struct holds facts that are independent, and that begin
//! and end together. Those up to [`Departure`] belong to the conversation, and the rest to the
//! transaction that a backend is running for it.

use super::housekeeping::BoundHousekeeping;
use super::transaction::BoundEnding;
use crate::sql::Kind;

/// What has happened since the client was last sent ReadyForQuery.
#[derive(Default)]
pub struct Cycle {
    /// A message has been looked at.
    pub has_begun: bool,
    /// A transaction has committed, or may have.
    pub may_have_committed: bool,
    /// That was so in the cycle before, leaving aside those of resets.
    pub follows_commit: bool,
    /// All that is left of the cycle only resets the session.
    pub is_whole_reset: bool,
    /// The client has asked to cancel what it had sent.
    pub is_canceled: bool,
}

/// What is known of the client's transaction block, whether or not a backend still has it.
#[derive(Default)]
pub struct Block {
    /// The client ran its deferred BEGIN in the unnamed portal, and has not closed it.
    pub has_begin_portal: bool,
    pub bound_ending: Option<BoundEnding>,
    pub bound_housekeeping: Option<BoundHousekeeping>,
    /// Whether the transaction block may have a savepoint to go back to.
    pub has_savepoint: bool,
    /// The client's block has taken a lock in the group.
    pub has_locked: bool,
    /// Its block has failed in a lane with a statement's own error, and ends as it would in a backend.
    pub has_failed_by_itself: bool,
    /// The block that was rolled back had changed a setting by which statements are parsed.
    pub has_own_parsing: bool,
    /// The block has failed, but no write has been told why, so its program may not know yet.
    pub is_error_due: bool,
}

/// The terms on which the pool has lent the backend.
#[derive(Default)]
pub struct Loan {
    /// It has come for the message at the cursor, and is not to be released unused.
    pub is_new: bool,
    /// It may only prepare statements.
    pub is_spare: bool,
}

/// How a statement learns, before it succeeds, whether its session can keep the backend.
pub struct Pinning {
    /// The pool would allow that. The shell says so before each reply.
    pub is_allowed: bool,
    /// A statement has needed it. The shell takes this straight after the reply, and tells the pool.
    pub is_promised: bool,
    /// Where the last transaction on the kept backend was let go ahead, until it is known to have ended.
    pub(super) went_ahead_at: Option<super::Cursor>,
}

/// The reasons for which the session will end once it has been served.
#[derive(Default)]
pub struct Departure {
    /// An operator has terminated it. Any verdict is passed on first.
    pub is_dismissed: bool,
    /// The client will send no more.
    pub has_input_ended: bool,
    pub moving: Move,
    /// Its last word was that something may have committed.
    pub is_in_doubt: bool,
}

/// How far load balancing has got with sending the client to another member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Move {
    #[default]
    No,
    Due,
    Done,
}

/// How long a running transaction lasts, by the statements that have been sent.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Extent {
    /// No BEGIN has been sent.
    #[default]
    Implicit,
    /// It is a block, and will still be open when all has been answered.
    Block,
    /// Something has been sent, at any time, that may end the block or commit ahead of it.
    MayEnd,
}

impl Extent {
    /// What it is once a statement of this kind has been sent.
    pub fn after(self, kind: Kind) -> Self {
        match self {
            _ if kind.ends_block() => Self::MayEnd,
            Self::Implicit if kind.begins_block() => Self::Block,
            // Outside a block, a procedure commits as it goes, whatever is sent behind it.
            Self::Implicit if kind == Kind::Other => Self::MayEnd,
            same => same,
        }
    }
}

/// Which snapshots a running transaction takes. That decides which of its statements need a barrier.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Snapshots {
    /// No statement that takes one has completed.
    #[default]
    None,
    /// Likewise, but the backend has said that it will keep its first.
    Announced,
    /// One has completed, and later ones may each take another.
    PerStatement,
    /// One has completed, and later ones will take no other.
    Fixed,
}

impl Snapshots {
    /// Notes that a statement which takes a snapshot has completed.
    pub fn note_used(&mut self) {
        *self = if self.is_fixed() { Self::Fixed } else { Self::PerStatement };
    }

    /// Notes that the transaction keeps its first snapshot.
    pub fn fix(&mut self) {
        *self = if self.is_used() { Self::Fixed } else { Self::Announced };
    }

    pub fn is_used(self) -> bool {
        matches!(self, Self::PerStatement | Self::Fixed)
    }

    pub fn is_fixed(self) -> bool {
        matches!(self, Self::Announced | Self::Fixed)
    }
}

/// What the backend has been sent since the last message that ends in ReadyForQuery.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Batch {
    /// Nothing.
    #[default]
    Synced,
    /// Something, so it needs a Sync before it will say ReadyForQuery.
    Open,
    /// Likewise, and an Execute of the client's is among it.
    Executing,
}

/// Whether more may be sent to the backend, and whether its replies will come without that.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Flow {
    /// It will send all that it owes.
    #[default]
    Flushed,
    /// It may keep replies to itself until it gets a Flush.
    Unflushed,
    /// It will send all that it owes, and is sent nothing more until it has.
    Stalled,
}

/// How far a COMMIT or ROLLBACK has got.
#[derive(Default)]
pub struct End {
    /// The last statement sent was COMMIT or ROLLBACK.
    pub is_sent: bool,
    /// That statement has completed, and no other has been sent since.
    pub has_run: bool,
}

/// What the client has bound to portals, and so what an Execute may turn out to do.
#[derive(Default)]
pub struct Bound {
    /// A COPY has been bound, so an Execute may turn out to read from the client.
    pub has_copy: bool,
    /// A `DEALLOCATE` or a `DISCARD` has been bound, so any Execute may remove statements.
    pub may_deallocate: bool,
    /// The portal to which a COMMIT or ROLLBACK was bound last. Other statements may run before it.
    pub ending_portal: Option<Box<[u8]>>,
    /// Another portal may hold one too, so any Execute may end the transaction.
    pub has_other_ending: bool,
    /// The last such portal.
    pub earlier_ending_portal: Option<Box<[u8]>>,
    /// The portal of the last statement, if that is a [`Kind::Setting`].
    pub setting_portal: Option<Box<[u8]>>,
}

/// What the extension has reported about a running transaction.
#[derive(Default)]
pub struct Reported {
    /// Its statement waits for a strong table lock.
    pub awaits_table: bool,
    /// Its deferred checks have begun.
    pub is_checking: bool,
    /// It has asked for synchronized reads, whatever the session says.
    pub is_synchronized: bool,
    /// The running statement must not succeed unless the session may keep its backend.
    pub is_pinning: bool,
    /// It is a CONCURRENTLY statement whose first step has taken effect.
    pub index_logged: bool,
    /// It has set a `statement_timeout`, in a session without one.
    pub has_set_timeout: bool,
}
