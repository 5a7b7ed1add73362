//! What can go wrong for a caller.

use std::io;
use std::net::SocketAddr;

use interlock_consensus::{InstallError, MalformedEntry, VouchError};
use interlock_logstore::LogError;
use interlock_writeset::MemberId;

#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Entry(#[from] MalformedEntry),
    #[error(transparent)]
    Install(#[from] InstallError),
    #[error(transparent)]
    Vouch(#[from] VouchError),
    #[error("could not listen for members on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("could not start a thread: {0}")]
    Thread(io::Error),
    #[error("cannot talk to members on {0} without TLS, which is optional only on loopback")]
    TlsRequired(SocketAddr),
    #[error("{0}")]
    Tls(String),
    #[error("could not reach member {0}: {1}")]
    Unreachable(MemberId, String),
    /// The request makes no sense, and never will.
    #[error("{0}")]
    Invalid(String),
    /// It may yet take effect.
    #[error("could not {0} in time; does the group have a quorum, and would it keep one?")]
    TimedOut(&'static str),
    #[error("this member has left the agreement: {0}")]
    Stopped(String),
}

impl PeerError {
    /// Whether the entries wanted are gone from this member, so that only state transfer helps.
    pub fn is_trimmed(&self) -> bool {
        matches!(self, Self::Log(LogError::Trimmed(_)))
    }
}
