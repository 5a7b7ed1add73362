//! What members put in the log.

use std::sync::Arc;

use bytes::Bytes;
use interlock_certifier::{FenceChange, RosterCommand};
use interlock_link::{GateSpec, LockRelease};
use interlock_writeset::{
    FenceId, JobId, Outcome, Position, Registration, TransactionId, Verdict, codec,
};
use serde::{Deserialize, Serialize};

use crate::CommitError;
use crate::apply::now_micros;
use crate::jobs::{JobCommand, JobError};
use crate::voiding::VoidCommand;

/// Tells a member's commands apart, so that each answer finds whoever waits for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandId(pub u64);

/// Whoever waits for a command: its id, and the process that drew it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requester {
    pub incarnation: u64,
    pub command_id: CommandId,
}

/// One command in the log, which takes one position. These are stored: add variants at the end
/// only, with a new format version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogCommand<'a> {
    /// An encoded write set.
    Write(#[serde(serialize_with = "codec::as_bytes")] &'a [u8]),
    Fence(FenceId, FenceChange),
    Gate(FenceId, #[serde(borrow)] GateCommand<'a>),
    Settle(TransactionId),
    Mark(u64),
    Roster(RosterCommand),
    /// Releases locks at this place in the log, so that the next holder waits for all before it.
    Release(Registration, LockRelease),
    Job(JobId, #[serde(borrow)] JobCommand<'a>),
    Void(VoidCommand),
    /// Commits nothing, so that the WAL shows that no other commit came before this time.
    Heartbeat,
    /// The proposer's major version of PostgreSQL.
    PostgresVersion(crate::PostgresVersion),
    #[cfg(feature = "next-release")]
    CheckedWrite(u32, #[serde(serialize_with = "codec::as_bytes")] &'a [u8]),
}

/// A command about the gates of a fence. See `fences/gates.rs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GateCommand<'a> {
    /// Has every member queue for some table locks. It raises the fence, around nothing yet.
    Close(#[serde(borrow)] GateSpec<'a>),
    /// The proposer need no longer be waited for, about the `Close` at this position. It has refused
    /// if it would have to wait, and may not.
    Closed { at: Position, has_refused: bool },
}

impl<'a> LogCommand<'a> {
    /// Encodes it for the log, behind its id and the time.
    pub fn encode(&self, command_id: CommandId) -> Bytes {
        let payload = if let Self::Write(bytes) = self { bytes.len() } else { 0 };
        let mut out = Vec::with_capacity(payload + 32);
        codec::encode_into(&(command_id, now_micros(), self), &mut out);
        out.into()
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &'a [u8]) -> Result<(CommandId, i64, Self), codec::Malformed> {
        codec::decode(bytes)
    }
}

/// What the proposer of a command is told, once its position is applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommandReply {
    Verdict(Verdict),
    /// A job that was prepared did not commit, or a commit was voided.
    Aborted(Arc<JobError>),
    Outcome(TransactionId, Outcome),
    Done,
}

impl CommandReply {
    /// The result for a write set or a job, which get no other kind of reply.
    pub fn into_verdict(self) -> Result<Verdict, CommitError> {
        match self {
            Self::Verdict(verdict) => Ok(verdict),
            Self::Aborted(error) => Err(CommitError::Aborted(error)),
            Self::Outcome(..) | Self::Done => {
                unreachable!("a write set ends with a verdict or an error")
            }
        }
    }
}
