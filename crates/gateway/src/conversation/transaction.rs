//! What a conversation knows of its client's transaction.

use std::time::Duration;

use interlock_wire::Diagnostic;
use interlock_wire::backend::TransactionStatus;

use super::in_place::CommittedInPlace;
use super::pipeline::Pipeline;
use crate::AbortCause;
use crate::sql::{SqlKind, TransactionControl};

/// The client's transaction.
pub enum ClientTransaction {
    None,
    /// BEGIN has been answered, and will be sent with the first statement.
    Deferred,
    /// A backend has it, or has messages that its next ReadyForQuery will account for.
    Running(RunningTransaction),
    /// It has been rolled back, and its next statement is to be told why.
    Doomed {
        error: Box<Diagnostic>,
        block: Block,
    },
    /// It has been rolled back, and the client knows. Only ending the block is allowed.
    Failed(Box<Diagnostic>),
}

/// A BEGIN with modes.
pub struct Begin {
    pub text: Box<[u8]>,
    /// It stands for the AND CHAIN of an earlier transaction.
    pub chained: bool,
}

/// Why a transaction is to be rolled back, and what its client will be told.
pub struct Doom {
    pub cause: AbortCause,
    pub error: Diagnostic,
}

/// A COMMIT or ROLLBACK that the client has bound to a portal, and may yet execute.
pub struct BoundBlockEnd {
    pub portal: Box<[u8]>,
    pub control: TransactionControl,
}

/// Whether the client is inside a transaction block, that is, between BEGIN and its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Block {
    Inside,
    Outside,
}

impl Block {
    pub fn inside_if(is_inside: bool) -> Self {
        if is_inside { Self::Inside } else { Self::Outside }
    }
}

/// A transaction that is on a backend.
#[derive(Default)]
pub struct RunningTransaction {
    /// When it began, which is no later than when its first message was written.
    pub began: Duration,
    pub progress: Progress,
    pub pipeline: Pipeline,
    pub parsing: ParsingState,
    pub errors: ErrorsSent,
    pub committed: CommittedInPlace,
    /// Set once it has been interrupted, until the backend shows where that stopped it.
    pub doom: Option<Box<Doom>>,
    /// It is not pre-empted until then, because it is about to end by itself.
    pub spared_until: Duration,
    /// It is a CONCURRENTLY statement whose first step has taken effect.
    pub index_logged: bool,
}

/// How far a running transaction has got with its statements.
#[derive(Default)]
pub struct Progress {
    /// It began as [`ClientTransaction::Deferred`].
    pub was_deferred: bool,
    /// A statement has been bound or has failed, so there is something that the client could have
    /// seen.
    pub has_executed: bool,
    /// A statement that takes a snapshot has completed.
    pub has_snapshot: bool,
    /// The last statement sent was COMMIT or ROLLBACK.
    pub has_sent_block_end: bool,
    /// The Query that was sent last begins with COMMIT or ROLLBACK, which has not completed.
    pub query_ends_block: bool,
}

impl Progress {
    /// Records that a statement of this kind is being sent.
    pub fn note_statement(&mut self, kind: SqlKind) {
        self.pass_block_end();
        self.has_executed = true;
        self.has_sent_block_end = kind.ends_block();
    }

    /// Moves past a COMMIT or ROLLBACK that was sent last, which takes the snapshot with it.
    pub fn pass_block_end(&mut self) {
        if std::mem::take(&mut self.has_sent_block_end) {
            self.has_snapshot = false;
        }
    }

    /// Whether the next statement will find a snapshot that was taken before it.
    pub fn keeps_snapshot(&self) -> bool {
        self.has_snapshot && !self.has_sent_block_end
    }

    /// Whether it is a transaction block in which nothing has run yet.
    pub fn is_empty_block(&self) -> bool {
        self.was_deferred && !self.has_executed
    }
}

/// What the backend is known to hold of the client's prepared statements.
#[derive(Default)]
pub struct ParsingState {
    /// Set if settings have changed and the session has not been reported since. The number stands
    /// for those settings where statements are shared.
    pub unreported_settings: Option<u64>,
    /// The backend's unnamed statement is the client's.
    pub has_unnamed: bool,
    /// The statement at the cursor was prepared again, and its result has changed.
    pub shape_changed: bool,
}

/// What the client knows of errors in its running transaction.
#[derive(Default)]
pub struct ErrorsSent {
    /// The client has been sent an error since the last ReadyForQuery.
    pub since_ready: bool,
    /// The last ReadyForQuery said that the block has failed, and no command has completed since.
    /// The backend's status would not do: a pipeline can roll back and go on without another.
    pub is_in_failed_block: bool,
}

impl ErrorsSent {
    /// The state right after a ReadyForQuery with this status.
    pub fn after_ready(status: TransactionStatus) -> Self {
        Self { since_ready: false, is_in_failed_block: status == TransactionStatus::FailedBlock }
    }
}

impl RunningTransaction {
    /// Records that the client has been sent an error.
    pub fn note_error_sent(&mut self) {
        self.errors.since_ready = true;
        self.progress.has_executed = true;
    }
}

/// What has committed since the last ReadyForQuery, in the order of precedence. Until the next, a
/// driver takes any fatal error for the outcome of that transaction, and some report only the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SinceReady {
    NoCommit,
    Committed,
    /// The outcome of a transaction is unknown.
    InDoubt,
}

impl SinceReady {
    /// Records a commit. An earlier doubt stays.
    pub fn note_commit(&mut self) {
        *self = (*self).max(Self::Committed);
    }
}
