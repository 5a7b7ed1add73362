//! What one member asks of another outside the log, each request on a stream of its own.
//!
//! The peer has authenticated the stream, and checked that both ends support the group's format.

use std::sync::Arc;
use std::time::Duration;

use interlock_link::ClientRequest;
use interlock_peer::{Peer, PeerStream};
use interlock_writeset::{MemberId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::error::{Error, IoContext, Result, failed};
use crate::member::Member;
use crate::{check, clients, extensions, transfer};

/// The largest message is a certifier's checkpoint.
const MESSAGE_BYTES_MAX: u32 = 1 << 30;

/// Requests that are answered at once. Further ones wait in the peer's queue.
const REQUESTS_MAX: usize = 64;

/// How long the other end may take to open a stream, or to say what it wants.
pub const GREETING_WAIT_MAX: Duration = Duration::from_secs(3);

/// The first message on a stream, which says what the caller wants.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerRequest {
    /// Answered with the member's status as JSON.
    Status,
    /// Answered with whether the member would give its database.
    Willingness,
    /// See `transfer`.
    Offer,
    /// See `check`.
    Digests { token: u64 },
    /// See `extensions`.
    Extensions,
    /// See `clients`.
    Clients(ClientRequest),
    /// See `check::background::round`.
    Slice { token: u64 },
    /// Followed by the comparison's progress as JSON, and answered with the same.
    Comparison,
    /// Answered with the member's history as JSON: that of the last `seconds`, or all of it.
    History { seconds: Option<u64> },
}

/// Answers other members for as long as this peer runs.
pub async fn serve(member: Arc<Member>, peer: Peer) {
    let mut streams = peer.streams();
    let mut requests = JoinSet::new();
    loop {
        tokio::select! {
            stream = streams.recv(), if requests.len() < REQUESTS_MAX => {
                let Some((from, stream)) = stream else { return };
                requests.spawn(answer(member.clone(), from, stream));
            }
            Some(ended) = requests.join_next() => {
                if let Ok(Err(error)) = ended {
                    // The caller reports it.
                    tracing::debug!(%error, "could not answer another member");
                }
            }
        }
    }
}

async fn answer(member: Arc<Member>, from: MemberId, mut stream: PeerStream) -> Result<()> {
    match within(GREETING_WAIT_MAX, receive(&mut stream)).await? {
        PeerRequest::Status => send(&mut stream, &member.status_json()).await,
        PeerRequest::Extensions => {
            send(&mut stream, &extensions::offered_here(&member).await?).await
        }
        PeerRequest::Willingness => {
            send(&mut stream, &transfer::willingness(&member, from).await?).await
        }
        PeerRequest::Slice { token } => check::background::take_part(&member, token, stream).await,
        PeerRequest::Comparison => check::background::answer_exchange(&member, stream).await,
        PeerRequest::Clients(request) => clients::answer(&member, request, stream).await,
        PeerRequest::History { seconds } => {
            send(&mut stream, &member.history.to_json(seconds)).await
        }
        PeerRequest::Offer => transfer::donate(&member, from, stream).await,
        PeerRequest::Digests { token } => check::take_part(&member, token, stream).await,
    }
}

/// Opens a stream to `to`, and sends `request`. The answers follow on that stream.
pub async fn request(peer: &Peer, to: MemberId, request: PeerRequest) -> Result<PeerStream> {
    let open = async { peer.open_stream(to).await.map_err(failed("reach it")) };
    let mut stream = within(GREETING_WAIT_MAX, open).await?;
    send(&mut stream, &request).await?;
    Ok(stream)
}

/// Writes and flushes one message, with its length in front.
pub async fn send<T: Serialize>(stream: &mut (impl AsyncWrite + Unpin), message: &T) -> Result<()> {
    let mut frame = vec![0; 4];
    codec::encode_into(message, &mut frame);
    let length = u32::try_from(frame.len() - 4).map_err(failed("frame a message"))?;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    stream.write_all(&frame).await.doing("write to it")?;
    stream.flush().await.doing("write to it")
}

/// Reads one message, however long that takes.
pub async fn receive<T: DeserializeOwned>(stream: &mut PeerStream) -> Result<T> {
    receive_with_idle_timeout(stream, Duration::MAX).await
}

/// Waits for a message however slowly it comes, but not through a silence of `silence_max`.
pub async fn receive_with_idle_timeout<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    silence_max: Duration,
) -> Result<T> {
    let length =
        within(silence_max, async { stream.read_u32().await.doing("read from it") }).await?;
    // Memory grows with what really arrives, and a message that is cut short fails to decode.
    let mut body = Vec::with_capacity(length.min(1 << 20) as usize);
    let mut limited = stream.take(length.min(MESSAGE_BYTES_MAX).into());
    while limited.limit() > 0 {
        let read = async { limited.read_buf(&mut body).await.doing("read from it") };
        if within(silence_max, read).await? == 0 {
            break;
        }
    }
    codec::decode(&body).map_err(failed("understand it"))
}

/// Runs `work`, and fails if it takes longer than `limit`.
pub async fn within<T>(limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, work).await.map_err(|_| Error::Failed(format!("no answer within {limit:?}")))?
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::binary::<PeerRequest>("peer-request");
        interlock_golden::binary::<interlock_link::ClientAnswer>("clients-answer");
        interlock_golden::json::<crate::Status>("status");
    }
}
