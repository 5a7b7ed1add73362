//! What a conversation knows of its client's transaction.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::Session;
use interlock_wire::Diagnostic;

use super::buffers::Cursor;
use super::in_place::Committed;
use super::states::{Batch, Bound, End, Extent, Flow, Reported, Snapshots};
use crate::Cause;
use crate::lane::Snapshot;
use crate::sql::Control;

/// The client's transaction.
#[expect(clippy::large_enum_variant, reason = "a box would be allocated for every transaction")]
pub enum Transaction {
    None,
    /// BEGIN has been answered, and will be sent with the first statement.
    Deferred,
    /// A backend has it, or has messages that its next ReadyForQuery will account for.
    Running(Running),
    /// It has been rolled back, and its next statement is to be told why.
    Doomed {
        error: Box<Diagnostic>,
        in_block: bool,
    },
    /// It has been rolled back, and the client knows. It may only end the block, or go back to a
    /// savepoint, after which the transaction is doomed again.
    Failed(Box<Diagnostic>),
}

/// A BEGIN with modes.
pub struct Begin {
    pub text: Box<[u8]>,
    /// It stands for the AND CHAIN of an earlier transaction.
    pub chained: bool,
}

/// What a block was when its backend rolled it back.
pub struct RolledBack {
    /// It has that block's modes, however they were set.
    pub begin: Begin,
    pub has_own_parsing: bool,
}

/// Why a transaction is to be rolled back, and what its client will be told.
pub struct Doom {
    pub cause: Cause,
    pub error: Diagnostic,
}

/// A COMMIT or ROLLBACK that the client has bound to a portal, and may yet execute.
pub struct BoundEnding {
    pub portal: Box<[u8]>,
    pub control: Control,
}

#[derive(Clone, Copy, Default)]
pub struct QueryProgress {
    pub start: Cursor,
    /// How many statements from there on have had their tags passed on to the client.
    pub completed: usize,
}

#[derive(Default)]
pub struct Running {
    /// No later than its first message was written.
    pub began: Duration,
    /// It began as [`Transaction::Deferred`].
    pub deferred: bool,
    /// A statement has been bound or has failed, so there is something that the client could have seen.
    pub executed: bool,
    pub extent: Extent,
    pub snapshots: Snapshots,
    pub batch: Batch,
    pub flow: Flow,
    pub end: End,
    pub bound: Bound,
    pub reported: Reported,
    /// Of the Query that was sent last.
    pub query: Option<QueryProgress>,
    /// That Query, or all that has been bound, only resets the session, and may have passed no barrier.
    pub only_resets: bool,
    /// It has been interrupted, and the backend has yet to show where that stopped it.
    pub doom: Option<Box<Doom>>,
    pub rolled_back: Option<Box<RolledBack>>,
    /// It is left alone until then, being about to end by itself.
    pub spared_until: Duration,
    /// The backend is reading COPY data.
    pub copying: bool,
    /// Settings have changed, and the session has not been reported since. The number stands for
    /// them where statements are shared.
    pub unsettled: Option<u64>,
    /// The backend's unnamed statement is the client's.
    pub has_unnamed: bool,
    /// The statement at the cursor was prepared again, and is no longer what its client prepared.
    pub mismatch: Option<Box<Diagnostic>>,
    /// A Query or a FunctionCall has followed such an Execute, with no Sync between them.
    pub has_mixed_protocols: bool,
    /// The last message for whose wait its idle timer was stopped.
    pub roused_at: Option<u64>,
    /// The client has been sent an error since the last ReadyForQuery.
    pub errored: bool,
    /// The last ReadyForQuery said that the block has failed, and no command has completed since.
    /// The backend's status would not do: a pipeline can roll back and go on without another.
    pub is_in_failed_block: bool,
    pub committed: Committed,
    /// The snapshot that it takes over from a lane, which must keep it meanwhile.
    pub lane_snapshot: Option<Snapshot>,
    /// Names the locks that it takes over with that.
    pub lane_locks: Option<u64>,
    /// The unnamed portal, while that is still the one whose rows the lane has returned.
    pub spent_portal: Option<Box<super::lane::SpentPortal>>,
}

/// Work of which the client has seen nothing, so that it can be run again from its start. While
/// there is a unit, its messages stay on the tape and its replies are held back.
#[derive(Default)]
pub struct Unit {
    pub start: Cursor,
    /// Output that was held already, and is not the unit's.
    pub output_before: usize,
    /// It starts inside a deferred BEGIN.
    pub deferred: bool,
    /// The session as it was at the start. Each attempt begins with its `currval`, `lastval` and
    /// names of custom settings.
    pub session: Option<Rc<Session>>,
    pub retries: u32,
    /// When its first attempt got a backend or in line for a convoy, moved on by its waits for verdicts.
    pub began: Option<Duration>,
    /// How many statements it has besides BEGIN and COMMIT, once that has been worked out.
    pub timed_statements: Option<u32>,
    /// The longest `statement_timeout` that an attempt has set beyond the session's.
    pub raised_timeout: Duration,
    /// It has been put off a convoy.
    pub runs_alone: bool,
    /// Its last stay in line for a convoy, if it has a `lock_timeout` and no backend has been told.
    pub line: Option<Box<super::time_limit::Line>>,
    /// A long statement's notices report its progress, so they are not held back.
    pub has_notice: bool,
    pub is_long: bool,
    /// How long this attempt has been on a backend, counted from when it turned out to be long.
    pub elapsed: Duration,
    /// The processor time of all its long attempts. Waiting for a lock takes none.
    pub work: Duration,
}
