//! What members put in the log.

use std::sync::Arc;

use bytes::Bytes;
use interlock_certifier::{RosterCommand, ScreeningSwitch};
use interlock_link::LockRelease;
use interlock_writeset::{
    FenceId, JobId, Key, LockOwner, Outcome, Position, Registration, TransactionId, Verdict, codec,
};
use serde::{Deserialize, Serialize};

use crate::CommitError;
use crate::apply::now_micros;
use crate::jobs::{JobCommand, JobError};
use crate::voiding::VoidCommand;

/// Tells a member's commands apart, so that each answer finds whoever waits for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// Whoever waits for a command: a ticket, and the process that drew it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub incarnation: u64,
    pub ticket: Ticket,
}

/// These are stored in the log: add variants at the end only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command<'a> {
    /// An encoded write set.
    Write(#[serde(serialize_with = "codec::as_bytes")] &'a [u8]),
    RaiseFence(FenceId, Vec<Key>),
    LiftFence(FenceId),
    Settle(TransactionId),
    Mark(u64),
    Roster(RosterCommand),
    /// Releases locks at this place in the log, so that the next holder waits for all before it.
    Release(Registration, LockRelease),
    Job(JobId, #[serde(borrow)] JobCommand<'a>),
    Void(VoidCommand),
    NarrowFence(FenceId, Vec<Key>),
    /// Changes nothing, but must be applied like a commit. It shows who can still do that.
    Pulse,
    /// Like `Screening`. Only logs of format 6 hold this.
    UndatedScreening {
        epoch: Position,
        is_on: bool,
    },
    /// Like `Write`, for a write set that yields to the holders of locks.
    UnlockedWrite(#[serde(serialize_with = "codec::as_bytes")] &'a [u8]),
    /// Likewise for the commands of a job that make claims. It passes the locks of this owner.
    UnlockedJob(JobId, Option<LockOwner>, #[serde(borrow)] JobCommand<'a>),
    /// The same for a job that took locks up to a limit. It also passes a lock on all rows of a table.
    PartlyLockedJob(JobId, Option<LockOwner>, #[serde(borrow)] JobCommand<'a>),
    /// Like `UnlockedWrite`. Only logs of format 6 hold this.
    UndatedWholeWrite(#[serde(serialize_with = "codec::as_bytes")] &'a [u8]),
    /// Like `UnlockedWrite`. It also yields to a holder that has ended without a commit since this
    /// position, where it began. Its snapshot will not do, since a revalidation moves that. A transaction
    /// that took locks up to a limit gives the position of its later reads.
    WholeWrite(Position, #[serde(serialize_with = "codec::as_bytes")] &'a [u8]),
    /// The same for `UnlockedJob`.
    WholeJob(Position, JobId, Option<LockOwner>, #[serde(borrow)] JobCommand<'a>),
    Screening(ScreeningSwitch),
    /// The group uses this format from here on, unless it does already. Every member runs the script.
    RaiseFormat(u32, &'a str),
}

impl<'a> Command<'a> {
    /// Where its transaction began, if that has arrived whole.
    pub fn began_at(&self) -> Option<Position> {
        match *self {
            Self::WholeWrite(position, _) | Self::WholeJob(position, ..) => Some(position),
            _ => None,
        }
    }

    /// Encodes the command for the log, followed by the present time.
    pub fn encode(&self, ticket: Ticket) -> Bytes {
        let payload = match self {
            Self::Write(bytes) | Self::UnlockedWrite(bytes) | Self::WholeWrite(_, bytes) => {
                bytes.len()
            }
            _ => 0,
        };
        let mut out = Vec::with_capacity(payload + 32);
        codec::encode_into(&(ticket, self, now_micros()), &mut out);
        out.into()
    }

    pub fn decode(bytes: &'a [u8]) -> Result<(Ticket, Self), codec::Malformed> {
        Self::decode_timed(bytes).map(|(ticket, command, _)| (ticket, command))
    }

    /// Also returns when it was proposed, in microseconds since 1970. Before format 10 that is 0.
    pub fn decode_timed(bytes: &'a [u8]) -> Result<(Ticket, Self, i64), codec::Malformed> {
        #[cfg(feature = "next-release")]
        let bytes = crate::next_release::strip_checksum(bytes);
        let ((ticket, command), rest) = codec::decode_prefix(bytes)?;
        Ok((ticket, command, if rest.is_empty() { 0 } else { codec::decode(rest)? }))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Verdict(Verdict),
    /// A job that was prepared did not commit, or a commit was voided.
    Aborted(Arc<JobError>),
    Outcome(TransactionId, Outcome),
    Done,
}

impl Reply {
    /// The reply to a write set.
    pub fn into_verdict(self) -> Result<Verdict, CommitError> {
        match self {
            Self::Verdict(verdict) => Ok(verdict),
            Self::Aborted(error) => Err(CommitError::Aborted(error)),
            _ => unreachable!("a write set is answered with a verdict, unless it is voided"),
        }
    }
}
