//! The client's socket. Each wait here may be dropped at any moment without losing a byte.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use interlock_wire::frontend::Request;
use interlock_wire::{Frame, Violation};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::{Failure, Result};
use crate::errors;
use crate::shell::login::Stream;

/// A longer message ends the connection. No more than twice this is read ahead.
const MESSAGE_BYTES_MAX: usize = 1 << 20;

pub struct Consumer {
    stream: Stream,
    received: Vec<u8>,
    /// Whole messages for the client, of which so many bytes have been written.
    pub out: Vec<u8>,
    written: usize,
}

pub fn violation(violation: Violation) -> Failure {
    Failure::Fatal(errors::violation(violation))
}

/// Reads one whole message.
pub fn decode(message: &[u8]) -> Result<Request<'_>> {
    let first = Request::first(message, MESSAGE_BYTES_MAX).map_err(violation)?;
    Ok(first.expect("the message is whole").0)
}

impl Consumer {
    pub fn new(stream: Stream, out: Vec<u8>) -> Self {
        Self { stream, received: Vec::new(), out, written: 0 }
    }

    pub fn has_message(&self) -> bool {
        matches!(Frame::first(&self.received, MESSAGE_BYTES_MAX), Ok(Some(_)))
    }

    /// Takes the next message, if all of it has come.
    pub fn take_message(&mut self) -> Result<Option<Vec<u8>>> {
        let frame = Frame::first(&self.received, MESSAGE_BYTES_MAX).map_err(violation)?;
        let length = frame.map(|it| it.bytes().len());
        Ok(length.map(|length| self.received.drain(..length).collect()))
    }

    /// Waits for a message, and skips what is left over from a stream that has failed.
    pub async fn next_message(&mut self) -> Result<Vec<u8>> {
        self.flush().await?;
        loop {
            let Some(message) = self.take_message()? else {
                self.exchange().await?;
                continue;
            };
            match decode(&message)? {
                Request::CopyData(_) | Request::CopyDone | Request::CopyFail { .. } => {}
                _ => return Ok(message),
            }
        }
    }

    /// Writes and reads, until something has been read or the last of `out` has been written.
    pub async fn exchange(&mut self) -> Result<()> {
        let exchanged = poll_fn(|cx| match self.poll_read(cx) {
            Poll::Pending if !self.out.is_empty() => self.poll_flush(cx),
            read => read,
        });
        exchanged.await.map_err(|_| Failure::ClientGone)
    }

    pub async fn flush(&mut self) -> Result<()> {
        poll_fn(|cx| self.poll_flush(cx)).await.map_err(|_| Failure::ClientGone)
    }

    pub async fn close(&mut self) -> Result<()> {
        self.flush().await?;
        self.stream.shutdown().await.map_err(|_| Failure::ClientGone)
    }

    fn poll_read(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.received.len() > 2 * MESSAGE_BYTES_MAX {
            return Poll::Pending;
        }
        let mut space = [0; 4096];
        let mut buffer = ReadBuf::new(&mut space);
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer))?;
        self.received.extend_from_slice(buffer.filled());
        Poll::Ready(match buffer.filled() {
            [] => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        })
    }

    fn poll_flush(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while let unwritten @ [_, ..] = &self.out[self.written..] {
            self.written += ready!(Pin::new(&mut self.stream).poll_write(cx, unwritten))?;
        }
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        (self.out, self.written) = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }
}
