//! What one member asks of another outside the log, each request on a stream of its own.
//!
//! The peer has authenticated the stream, and checked that both ends speak one version.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use interlock_peer::{Peer, Stream};
use interlock_writeset::{MemberId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{extensions, removal, take_over};
use crate::error::{Context, Error, Result, failed};
use crate::member::Member;
use crate::{Status, check, transfer};

/// The largest message is a certifier's checkpoint.
const MESSAGE_BYTES_MAX: u32 = 1 << 30;

/// Further visitors wait in the peer's queue.
const VISITS_MAX: usize = 64;

/// How long the other end may take to open a stream.
pub const GREETING_WAIT_MAX: Duration = Duration::from_secs(3);

/// For the few round trips without which a member behind a slow link would get no database.
pub const SLOW_LINK_WAIT_MAX: Duration = Duration::from_secs(60);

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with the member's status as JSON.
    Status,
    /// Answered with whether the member would give its database.
    Willingness,
    /// See `transfer`.
    Offer,
    /// See `check`.
    Digests {
        token: u64,
    },
    /// See `extensions`.
    Extensions,
    OfferEvenIfHalted,
    /// See `removal`.
    Drain,
    /// A further stream for an offer that stands.
    Pieces {
        offer: u64,
    },
    /// See `take_over`.
    ObjectionToTakeOver {
        members: Vec<MemberId>,
    },
    TakeOver {
        members: Vec<MemberId>,
        skipped_values: u64,
    },
}

/// Answers other members for as long as this peer runs.
pub async fn receive_visits(member: Arc<Member>, peer: Peer) {
    let mut streams = peer.streams();
    let mut visits = JoinSet::new();
    loop {
        tokio::select! {
            stream = streams.recv(), if visits.len() < VISITS_MAX => {
                let Some((from, stream)) = stream else { return };
                let visit = answer(member.clone(), from, stream);
                visits.spawn(while_a_member(peer.clone(), from, visit));
            }
            Some(ended) = visits.join_next() => {
                if let Ok(Err(error)) = ended {
                    // The visitor reports it.
                    tracing::debug!("{error}");
                }
            }
        }
    }
}

/// The peer checks membership only when a stream is opened. So this checks it before each step of a
/// visit, and nothing that was written after a removal is ever sent to the removed.
pub async fn while_a_member(
    peer: Peer,
    visitor: MemberId,
    visit: impl Future<Output = Result<()>>,
) -> Result<()> {
    let mut visit = std::pin::pin!(visit);
    std::future::poll_fn(|cx| match peer.has_removed(visitor) {
        true => Poll::Ready(Err(Error::Failed(format!("member {visitor} was removed")))),
        false => visit.as_mut().poll(cx),
    })
    .await
}

async fn answer(member: Arc<Member>, from: MemberId, mut stream: Stream) -> Result<()> {
    match within(SLOW_LINK_WAIT_MAX, receive(&mut stream)).await? {
        Request::Status => send(&mut stream, &member.status_json()).await,
        Request::Extensions => send(&mut stream, &extensions::offered_here(&member).await?).await,
        Request::Willingness => {
            send(&mut stream, &transfer::willingness(&member, from).await?).await
        }
        Request::Offer => transfer::donate(&member, from, false, stream).await,
        Request::OfferEvenIfHalted => transfer::donate(&member, from, true, stream).await,
        Request::Drain => removal::step_aside(member, stream).await,
        Request::Pieces { offer } => transfer::serve_pieces(&member, from, offer, stream).await,
        Request::ObjectionToTakeOver { members } => {
            send(&mut stream, &take_over::objection(&member, &members).await?).await
        }
        Request::TakeOver { members, skipped_values } => {
            let order =
                take_over::give_order(&member, members.into_iter().collect(), skipped_values);
            let outcome = within(take_over::WAIT_MAX, order).await;
            send(&mut stream, &outcome.map_err(|it| it.to_string())).await
        }
        Request::Digests { token } => check::take_part(&member, token, stream).await,
    }
}

pub async fn begin(peer: &Peer, to: MemberId, request: Request) -> Result<Stream> {
    within(GREETING_WAIT_MAX, begin_patiently(peer, to, request)).await
}

/// The caller bounds the wait.
pub async fn begin_patiently(peer: &Peer, to: MemberId, request: Request) -> Result<Stream> {
    let mut stream = peer.open_stream(to).await.map_err(failed("reach it"))?;
    send(&mut stream, &request).await?;
    Ok(stream)
}

/// The answer to [`Request::Status`].
pub async fn receive_status(mut stream: Stream) -> Result<Status> {
    serde_json::from_str(&receive::<String>(&mut stream).await?).map_err(failed("understand it"))
}

pub async fn send<T: Serialize>(stream: &mut (impl AsyncWrite + Unpin), message: &T) -> Result<()> {
    let mut frame = vec![0; 4];
    codec::encode_into(message, &mut frame);
    let length = u32::try_from(frame.len() - 4).map_err(failed("frame a message"))?;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    stream.write_all(&frame).await.doing("write to it")?;
    stream.flush().await.doing("write to it")
}

pub async fn receive<T: DeserializeOwned>(stream: &mut Stream) -> Result<T> {
    receive_patiently(stream, Duration::MAX).await
}

/// Waits for a message however slowly it comes, but not through a silence of `silence_max`.
pub async fn receive_patiently<T: DeserializeOwned>(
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

pub async fn within<T>(limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, work).await.map_err(|_| Error::Failed(format!("no answer within {limit:?}")))?
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::current::<Request>("peer-request");
    }
}
