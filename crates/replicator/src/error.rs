//! The ways in which the replicator says no.

use std::sync::Arc;

use interlock_writeset::Position;

use crate::{JobError, Standing};

/// Why a replicator stopped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Restarting PostgreSQL and the replicator may help.
    #[error("lost contact with PostgreSQL: {0}")]
    PostgresLost(String),
    /// PostgreSQL refused the replicator's login, or a statement that a sound database never fails.
    #[error("PostgreSQL does not work on this database: {0}")]
    Refused(String),
    /// This member's copy cannot follow the log. Only another member's state can mend it.
    #[error("this member's data cannot follow the log: {0}")]
    Damaged(String),
    /// PostgreSQL holds commits up to this position that are not the log's.
    #[error(
        "the database holds commits, up to position {0}, that the group's log does not; if no \
         member has another, found a new group on this one"
    )]
    Forked(Position),
    /// The log could not be read from where this member's copy stands.
    #[error("could not read the log: {0}")]
    Log(String),
    /// PostgreSQL refused a certified change, for a reason that waiting does not cure.
    #[error("could not apply a commit: {0}")]
    Apply(String),
    /// The machine lacks a file that a certified change needs. No other member's state would help.
    #[error("could not apply a commit: {0}; install it on this machine, and the member will go on")]
    Missing(String),
    #[error("{0}")]
    Disk(String),
    #[error("this member has too little memory for a row of {0} bytes or more")]
    OutOfMemory(usize),
    /// Another member's state takes less room than the log that this copy would need.
    #[error("this member applies so slowly that its log has outgrown `log_retention`")]
    Outrun,
    /// Only a restart of PostgreSQL ends such a backend.
    #[error("backends that do not exit hold up a commit on all members")]
    HeldUp,
    #[error("the group uses format {0}, which this build does not know; use a newer build")]
    Format(u32),
    /// Another member's state has what that change did there.
    #[error("{0}, on which it may have another effect")]
    EarlierRelease(String),
    #[error("the replicator was stopped")]
    Stopped,
}

impl Failure {
    /// Whether a batch that failed this way might fail on every member.
    pub(crate) fn may_be_the_commits_fault(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::Apply(_) | Self::Missing(_))
    }

    /// The error behind it, without what follows from it for this member.
    pub(crate) fn cause(&self) -> String {
        match self {
            Self::Damaged(cause) | Self::Apply(cause) | Self::Missing(cause) => cause.clone(),
            other => other.to_string(),
        }
    }
}

/// The member cannot vouch for how fresh its data is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this member is {0}")]
pub struct Unavailable(pub Standing);

/// A commit that got no verdict. After all but `Unknown`, it certainly did not commit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    #[error("cannot write on a member that is {0}")]
    Refused(Standing),
    #[error("cannot write or lock on a replica")]
    Replica,
    #[error("transaction is too large to replicate")]
    TooLarge,
    #[error("write set is malformed")]
    Malformed,
    /// It was a job, and failed on some member or was canceled. Or it was voided.
    #[error(transparent)]
    Aborted(Arc<JobError>),
    #[error("lost contact with the group while the commit was in flight")]
    Unknown,
}

impl CommitError {
    pub fn sqlstate(&self) -> &str {
        match self {
            Self::Aborted(error) => &error.sqlstate,
            Self::Refused(_) | Self::Replica => "25006",
            Self::TooLarge => "54000",
            Self::Malformed => "XX000",
            Self::Unknown => "08007",
        }
    }
}
