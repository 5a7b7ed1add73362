//! How a connection begins: TLS, then a hello from the caller and an answer.
//!
//! Both open with the same magic and version, which no later version may move.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem};

use interlock_consensus::{Lane, Membership};
use interlock_writeset::{FORMAT_ROLLING, MemberId, codec};
use nix::sys::socket::{setsockopt, sockopt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

use super::timeouts::Patience;
use super::{Network, Stream, tls};
use crate::generations::Known;
use crate::{GroupId, PeerError};

const MAGIC: &[u8; 8] = b"ILOCKNET";
/// Format 5 speaks 11. All formats that are upgraded while the group runs speak the same.
const VERSION: u32 = FORMAT_ROLLING + 6;
const GREETING_BYTES_MAX: u32 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Lane(Lane),
    Stream,
    /// Only the answer is wanted.
    Roster,
    /// What follows is to be passed on to this member.
    Relay(MemberId),
    /// What follows is a connection that another member has asked the caller to pass on.
    Relayed,
}

#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub group: GroupId,
    pub from: MemberId,
    pub incarnation: u64,
    pub to: Option<MemberId>,
    pub purpose: Purpose,
    pub roster: Membership,
    pub generations: Known,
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
    Expelled { recoveries: u64 },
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
    /// As a frozen member does, or a proxy before a dead one.
    #[error("it accepts a connection, and says nothing")]
    Mute,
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
        return Err(invalid(format!(
            "it speaks protocol version {version}, not {VERSION}: run one build on all members"
        )));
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
        self: &Arc<Self>,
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
        self: &Arc<Self>,
        address: &str,
        to: Option<MemberId>,
        purpose: Purpose,
    ) -> Result<Stream, DialError> {
        let socket = self.connect(address).await?;
        let patience = self.with_patience(address, |patience| *patience);
        if let Purpose::Lane(_) | Purpose::Relay(_) | Purpose::Relayed = purpose {
            end_when_unreachable(&socket, patience.unacknowledged()).map_err(io::Error::from)?;
        }
        let began = Instant::now();
        let greeted =
            timeout(patience.handshake, self.say_hello(Box::new(socket), to, purpose)).await;
        // A connection that broke says nothing of how long a whole handshake takes.
        if !matches!(greeted, Ok(Err(DialError::Absent(_)))) {
            self.with_patience(address, |patience| patience.handshake_ended(began.elapsed()));
        }
        greeted.unwrap_or(Err(DialError::Mute))
    }

    pub(super) async fn say_hello(
        &self,
        socket: Stream,
        to: Option<MemberId>,
        purpose: Purpose,
    ) -> Result<Stream, DialError> {
        let mut stream = match &self.tls {
            Some(tls) => tls.connect(socket, to).await?,
            None => socket,
        };
        let (group, from, incarnation) = (self.group, self.id, self.incarnation);
        let (roster, generations) =
            (self.state.lock().introduction(from), self.generations.known());
        let hello = Hello { group, from, incarnation, to, purpose, roster, generations };
        send(&mut stream, &hello).await?;
        let roster = receive::<Answer>(&mut stream).await?.map_err(DialError::Refused)?;
        if purpose == Purpose::Roster {
            self.hear_of(roster);
        }
        Ok(stream)
    }

    async fn connect(self: &Arc<Self>, address: &str) -> Result<TcpStream, DialError> {
        let mut failure = io::Error::other("its address resolves to nothing");
        let limit = self.with_patience(address, |patience| patience.connect);
        for resolved in lookup_host(address).await? {
            if self.tls.is_none() && !resolved.ip().is_loopback() {
                return Err(DialError::Unfit(PeerError::TlsRequired(resolved).to_string()));
            }
            let began = Instant::now();
            let mut attempt = Box::pin(TcpStream::connect(resolved));
            match timeout(limit, &mut attempt).await {
                Ok(Ok(socket)) => {
                    self.with_patience(address, |patience| patience.connected(began.elapsed()));
                    return Ok(socket.set_nodelay(true).map(|()| socket)?);
                }
                Ok(Err(error)) => failure = error,
                Err(elapsed) => {
                    self.watch_late_attempt(address.to_owned(), attempt);
                    failure = elapsed.into();
                }
            }
        }
        Err(DialError::Absent(failure))
    }

    /// Lets one attempt that ran out of time go on, to tell a slow link from a dead one.
    fn watch_late_attempt(
        self: &Arc<Self>,
        address: String,
        attempt: impl Future<Output = io::Result<TcpStream>> + Send + 'static,
    ) {
        if self.with_patience(&address, |patience| mem::replace(&mut patience.is_watching, true)) {
            return;
        }
        let network = self.clone();
        self.runtime.spawn(async move {
            let is_slow = attempt.await.is_ok();
            network.with_patience(&address, |patience| {
                patience.is_watching = false;
                if is_slow {
                    patience.connected_late();
                }
            });
        });
    }

    /// Reads or changes the limits for `address`. Only those that differ from the default are kept.
    fn with_patience<T>(&self, address: &str, act: impl FnOnce(&mut Patience) -> T) -> T {
        let slow = &mut self.state.lock().patience;
        let mut patience = slow.remove(address).unwrap_or_default();
        let result = act(&mut patience);
        if patience != Patience::default() {
            slow.insert(address.to_owned(), patience);
        }
        result
    }

    /// How long a caller has to prove itself: as long as the slowest member needs when it is called.
    pub(super) fn callers_wait_max(&self) -> Duration {
        let slowest = self.state.lock().patience.values().map(|it| it.handshake).max();
        slowest.unwrap_or(Patience::default().handshake)
    }
}

/// Makes the kernel end a connection whose other end has been out of reach for `limit`, or has
/// rebooted, even while this end only waits for an answer.
fn end_when_unreachable(socket: &TcpStream, limit: Duration) -> nix::Result<()> {
    setsockopt(socket, sockopt::TcpUserTimeout, &(limit.as_millis() as u32))?;
    setsockopt(socket, sockopt::TcpKeepIdle, &1)?;
    setsockopt(socket, sockopt::TcpKeepInterval, &1)?;
    setsockopt(socket, sockopt::KeepAlive, &true)
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tokio::net::TcpSocket;
    use tokio::runtime::Handle;
    use tokio::sync::mpsc;

    use super::*;
    use crate::generations::Generations;

    /// The kernel drops a SYN while a listener's queue is full, and the caller repeats it later.
    #[tokio::test]
    async fn the_limit_for_connecting_doubles_only_once_a_late_attempt_has_succeeded() {
        let network = Arc::new(Network {
            id: MemberId(1),
            incarnation: 1,
            sent_bytes: 0.into(),
            group: GroupId(1),
            generations: Arc::new(Generations::load(MemberId(1), None)),
            tls: None,
            runtime: Handle::current(),
            events: mpsc::channel(1).0,
            state: Mutex::default(),
        });
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(1).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let patience = || network.with_patience(&address, |it| *it);

        let (mut queued, mut limit) = (Vec::new(), patience().connect);
        while let Ok(socket) = network.connect(&address).await {
            queued.push(socket);
            limit = patience().connect;
        }
        assert_eq!((patience().connect, patience().is_watching), (limit, true));
        while patience().is_watching {
            let _ = timeout(Duration::from_millis(20), listener.accept()).await;
        }
        assert_eq!(patience().connect, 2 * limit);
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::current::<Hello>("handshake-hello");
        interlock_golden::current::<Answer>("handshake-answer");
        interlock_golden::stored::<Known>("generations");
    }
}
