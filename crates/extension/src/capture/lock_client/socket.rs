//! A backend's connection to its member's lock proxy. Each frame is a length, a call's number and
//! the call or its reply.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use interlock_link::{LOCK_SOCKET_NAME, LockReply, LockRpc};
use interlock_writeset::codec;

use crate::pg::link::socket_path;

/// How long to wait for room in the socket before trying again.
const SEND_RETRY: Duration = Duration::from_secs(1);

/// The connection, which never blocks on reading.
pub struct LockSocket {
    socket: UnixStream,
    /// What has been read of the next replies.
    received: Vec<u8>,
}

/// What came of looking for a reply.
pub enum Received {
    Reply(LockReply),
    /// Look again once this socket is readable.
    NotYet(RawFd),
}

impl LockSocket {
    /// Connects to the member.
    pub fn open() -> io::Result<Self> {
        let socket = UnixStream::connect(socket_path(LOCK_SOCKET_NAME))?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, received: Vec::new() })
    }

    pub fn fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }

    /// Sends a call whole. It serves no interrupt, since the member always reads.
    pub fn send(&mut self, number: u64, rpc: &LockRpc) -> io::Result<()> {
        let mut frame = vec![0; 4];
        codec::encode_into(&(number, rpc), &mut frame);
        let length = frame.len() as u32 - 4;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        let mut unsent = &frame[..];
        while !unsent.is_empty() {
            match self.socket.write(unsent) {
                Ok(sent) => unsent = &unsent[sent..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    poll(self.fd(), libc::POLLOUT, SEND_RETRY);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Looks for the reply to the call with this number. Replies to earlier calls are dropped.
    pub fn receive(&mut self, number: u64) -> io::Result<Received> {
        loop {
            if let Some((length, rest)) = self.received.split_first_chunk()
                && let Some(frame) = rest.get(..u32::from_be_bytes(*length) as usize)
            {
                let (answered, reply): (u64, _) = codec::decode(frame).map_err(io::Error::other)?;
                self.received.drain(..4 + frame.len());
                if answered == number {
                    return Ok(Received::Reply(reply));
                }
                continue;
            }
            let mut buffer = [0; 1024];
            match self.socket.read(&mut buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.received.extend_from_slice(&buffer[..length]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Ok(Received::NotYet(self.fd()));
                }
                Err(error) => return Err(error),
            }
        }
    }
}

/// Waits up to `timeout` for one of `events` on a socket, without serving interrupts.
pub fn poll(fd: RawFd, events: i16, timeout: Duration) {
    let mut watched = libc::pollfd { fd, events, revents: 0 };
    // SAFETY: it is given the one record.
    unsafe { libc::poll(&mut watched, 1, timeout.as_millis() as i32 + 1) };
}
