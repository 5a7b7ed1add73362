//! How a connection begins: TLS, then a hello from the caller and an answer.
//!
//! Both open with the same magic and version, which no later version may move.

use std::io;
use std::time::Duration;

use interlock_consensus::{Lane, Membership};
use interlock_writeset::{MemberId, codec};
use nix::sys::socket::{setsockopt, sockopt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

use super::{Network, Stream, tls};
use crate::{GroupId, PeerError};

const MAGIC: &[u8; 8] = b"ILOCKNET";
const VERSION: u32 = 2;
const GREETING_BYTES_MAX: u32 = 16 << 10;

/// A connection that has not proved itself by then is closed.
pub const HANDSHAKE_WAIT_MAX: Duration = Duration::from_secs(5);

/// A lost SYN is repeated only after a second; starting afresh finds a healed network as soon.
const CONNECT_WAIT_MAX: Duration = Duration::from_secs(1);

/// A lane whose data goes unacknowledged this long is dialled again. Otherwise TCP would back off
/// so far during a partition that it stayed silent long after the end of it.
const UNACKNOWLEDGED_MILLIS_MAX: u32 = 3000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Lane(Lane),
    Stream,
    /// Only the answer is wanted.
    Roster,
}

#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub group: GroupId,
    pub from: MemberId,
    pub incarnation: u64,
    pub to: Option<MemberId>,
    pub purpose: Purpose,
    pub roster: Membership,
}

/// Worded for the caller's operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it belongs to group {0}")]
    OtherGroup(GroupId),
    #[error("member {0} answers at that address")]
    OtherMember(MemberId),
    #[error("this member's certificate was issued to another")]
    WrongCertificate,
    #[error("another process is already running as this member")]
    Duplicate,
    #[error("this member was left out by a forced recovery, and must be wiped and added anew")]
    Expelled,
    #[error("this member is blocked there")]
    Blocked,
    #[error("this member was removed from the group")]
    Removed,
}

pub type Answer = Result<Membership, Refusal>;

#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// Nobody answers, which is common and needs no comment.
    #[error("{0}")]
    Absent(io::Error),
    #[error("{0}")]
    Unfit(String),
    #[error("{0}")]
    Refused(Refusal),
}

impl From<io::Error> for DialError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            _ if let Some(reason) = tls::explain(&error) => Self::Unfit(reason.into()),
            io::ErrorKind::InvalidData => Self::Unfit(error.to_string()),
            _ => Self::Absent(error),
        }
    }
}

pub async fn send<T: Serialize>(stream: &mut Stream, greeting: &T) -> io::Result<()> {
    let body = codec::encode(greeting);
    let length = body.len() as u32;
    stream
        .write_all(&[MAGIC, &VERSION.to_le_bytes()[..], &length.to_le_bytes(), &body].concat())
        .await?;
    stream.flush().await
}

pub async fn receive<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    let invalid = |reason: String| io::Error::new(io::ErrorKind::InvalidData, reason);
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic != *MAGIC {
        return Err(invalid("it is not an Interlock member, or only one side uses TLS".into()));
    }
    let (version, length) = (stream.read_u32_le().await?, stream.read_u32_le().await?);
    if version != VERSION {
        return Err(invalid(format!("it speaks protocol version {version}, not {VERSION}")));
    }
    if length > GREETING_BYTES_MAX {
        return Err(invalid(format!("its greeting is {length} bytes long")));
    }
    let mut body = vec![0; length as usize];
    stream.read_exact(&mut body).await?;
    codec::decode(&body).map_err(|error| invalid(error.to_string()))
}

/// Who is calling, given the first bytes of a connection without TLS.
pub fn caller_in(bytes: &[u8]) -> Option<MemberId> {
    let body = bytes.strip_prefix(MAGIC)?.get(2 * size_of::<u32>()..)?;
    Some(codec::decode::<Hello>(body).ok()?.from)
}

impl Network {
    pub(super) async fn dial_member(
        &self,
        to: MemberId,
        purpose: Purpose,
    ) -> Result<Stream, DialError> {
        let mut result = Err(DialError::Absent(io::Error::other("its address is unknown")));
        for address in self.addresses(to) {
            result = self.dial(&address, Some(to), purpose).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    pub(super) async fn dial(
        &self,
        address: &str,
        to: Option<MemberId>,
        purpose: Purpose,
    ) -> Result<Stream, DialError> {
        let greet = async {
            let socket = self.connect(address).await?;
            if let Purpose::Lane(_) = purpose {
                setsockopt(&socket, sockopt::TcpUserTimeout, &UNACKNOWLEDGED_MILLIS_MAX)
                    .map_err(io::Error::from)?;
            }
            let mut stream = match &self.tls {
                Some(tls) => tls.connect(socket, to).await?,
                None => Box::new(socket),
            };
            let (group, from, incarnation) = (self.group, self.id, self.incarnation);
            let roster = self.state.lock().membership.clone();
            send(&mut stream, &Hello { group, from, incarnation, to, purpose, roster }).await?;
            let roster = receive::<Answer>(&mut stream).await?.map_err(DialError::Refused)?;
            if purpose == Purpose::Roster {
                self.hear_of(roster);
            }
            Ok(stream)
        };
        timeout(HANDSHAKE_WAIT_MAX, greet).await.map_err(io::Error::from)?
    }

    async fn connect(&self, address: &str) -> Result<TcpStream, DialError> {
        let mut failure = io::Error::other("its address resolves to nothing");
        for address in lookup_host(address).await? {
            if self.tls.is_none() && !address.ip().is_loopback() {
                return Err(DialError::Unfit(PeerError::TlsRequired(address).to_string()));
            }
            match timeout(CONNECT_WAIT_MAX, TcpStream::connect(address)).await {
                Ok(Ok(socket)) => return Ok(socket.set_nodelay(true).map(|()| socket)?),
                Ok(Err(error)) => failure = error,
                Err(elapsed) => failure = elapsed.into(),
            }
        }
        Err(DialError::Absent(failure))
    }
}
