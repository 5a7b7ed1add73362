//! How a session's socket is closed.
//!
//! Some drivers, such as lib/pq, take an orderly end of the stream to mean that their statement did
//! not run, and send it again. After a reset they report an error. So only a session that has had
//! all its answers, and no doubt among them, ends in order.

use std::io;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::AsyncWriteExt;

use super::login::Stream;
use super::slots::Delivery;

const DELIVERY_POLL_PERIOD: Duration = Duration::from_millis(5);

/// From now on the kernel resets the connection when it is closed, also if this process is killed.
pub fn reset_unless_ended(stream: &Stream) -> io::Result<()> {
    set_linger(stream, Some(Duration::ZERO))
}

pub async fn end_in_order(stream: &mut Stream) -> io::Result<()> {
    stream.flush().await?;
    set_linger(stream, None)?;
    stream.shutdown().await
}

/// Leaves the reset to whoever drops the stream. It would discard what the client has not acknowledged.
pub async fn await_delivery(stream: &mut Stream) -> io::Result<()> {
    stream.flush().await?;
    while stream.socket().is_some_and(|it| matches!(Delivery::on(it), Delivery::UnderWay)) {
        tokio::time::sleep(DELIVERY_POLL_PERIOD).await;
    }
    Ok(())
}

fn set_linger(stream: &Stream, linger: Option<Duration>) -> io::Result<()> {
    stream.socket().map_or(Ok(()), |socket| SockRef::from(socket).set_linger(linger))
}
