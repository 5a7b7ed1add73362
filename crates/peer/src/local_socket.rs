//! A Unix socket that wakes its thread only when there is something to read.
//!
//! An ordinary one is also reported writable each time its peer reads from it, which costs a second
//! wake-up for every exchange. The gateway and the replicator talk to PostgreSQL through this one.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

/// The most that one read through [`AsyncRead`] takes.
const READ_BYTES_MAX: usize = 16 << 10;

/// A connected Unix socket that is watched for writing only while it is full.
pub struct LocalSocket {
    reader: AsyncFd<UnixStream>,
    /// A second descriptor of the same socket, watched for writing while the socket is full.
    writer: Mutex<Option<AsyncFd<UnixStream>>>,
}

#[allow(unsafe_code)]
fn watch(socket: UnixStream, interest: Interest) -> io::Result<AsyncFd<UnixStream>> {
    // SAFETY: the stream owns its descriptor, and is neither replaced nor closed while watched.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

impl LocalSocket {
    /// Takes over `socket`, and registers it with the current runtime for reading.
    pub fn new(socket: tokio::net::UnixStream) -> io::Result<Self> {
        let reader = watch(socket.into_std()?, Interest::READABLE)?;
        Ok(Self { reader, writer: Mutex::new(None) })
    }

    /// Reads into `buffer`, and returns the number of bytes. Zero is the end of the stream.
    pub fn poll_receive(&self, cx: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        loop {
            let mut guard = ready!(self.reader.poll_read_ready(cx))?;
            match self.reader.get_ref().read(buffer) {
                Ok(count) => {
                    // A short read has emptied the socket, which saves asking again.
                    if (1..buffer.len()).contains(&count) {
                        guard.clear_ready();
                    }
                    return Poll::Ready(Ok(count));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => guard.clear_ready(),
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
    }

    /// Reads into `buffer` without waiting. This costs no system call unless the runtime has seen
    /// the socket become readable.
    pub fn try_receive(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.reader.try_io(Interest::READABLE, |mut socket| socket.read(buffer))
    }

    /// Writes as much of `bytes` as the socket takes, and returns how much that was.
    pub fn poll_send(&self, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut writer = self.writer.lock();
        loop {
            let guard = match &*writer {
                Some(writer) => Some(ready!(writer.poll_write_ready(cx))?),
                None => None,
            };
            match (self.reader.get_ref().write(bytes), guard) {
                (Err(error), Some(mut guard)) if error.kind() == ErrorKind::WouldBlock => {
                    guard.clear_ready();
                }
                (Err(error), None) if error.kind() == ErrorKind::WouldBlock => {
                    *writer = Some(watch(self.reader.get_ref().try_clone()?, Interest::WRITABLE)?);
                }
                (written, _) => {
                    *writer = None;
                    return Poll::Ready(written);
                }
            }
        }
    }

    /// Ends the stream in the direction of the other side. It can still be read.
    pub fn shut_down_sending(&self) -> io::Result<()> {
        *self.writer.lock() = None;
        self.reader.get_ref().shutdown(Shutdown::Write)
    }
}

impl AsyncRead for LocalSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        // Only a read that may succeed is worth filling the buffer with zeros for.
        ready!(self.reader.poll_read_ready(cx))?.retain_ready();
        let room = into.initialize_unfilled_to(into.remaining().min(READ_BYTES_MAX));
        self.poll_receive(cx, room).map_ok(|count| into.advance(count))
    }
}

impl AsyncWrite for LocalSocket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_send(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.shut_down_sending())
    }
}
