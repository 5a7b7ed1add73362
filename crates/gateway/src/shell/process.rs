//! A backend's process, from the moment that it is connected to until it has exited.
//!
//! PostgreSQL leaves a backend's socket open until the process dies. So the end of the stream proves
//! that it has exited.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use interlock_replicator::signal_backend;
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use tokio::io::unix::AsyncFd;

use super::directory::Tenancy;

/// How long a backend is given to exit by itself, which spares PostgreSQL's log a message.
const EXIT_GRACE: Duration = Duration::from_millis(200);

pub struct Process {
    /// Watched for reading only. A Unix socket is reported writable each time its peer reads from
    /// it, which would wake the loop once more for every statement.
    pub socket: AsyncFd<UnixStream>,
    /// Unknown until the backend has started.
    pub pid: Cell<Option<i32>>,
    pub tenancy: Arc<Mutex<Tenancy>>,
}

impl Process {
    /// The end of the stream is an error, since a backend never hangs up for a good reason.
    pub fn poll_read(&self, cx: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        loop {
            let mut guard = ready!(self.socket.poll_read_ready(cx))?;
            match self.socket.get_ref().read(buffer) {
                Ok(0) => return Poll::Ready(Err(ErrorKind::UnexpectedEof.into())),
                Ok(count) => {
                    // A short read has emptied the socket, which saves asking again.
                    if count < buffer.len() {
                        guard.clear_ready();
                    }
                    return Poll::Ready(Ok(count));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => guard.clear_ready(),
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid.get() {
            signal_backend(pid, signal);
        }
    }

    /// Makes the backend exit, and returns when it has. SIGKILL would restart all of PostgreSQL, so
    /// one that is stuck in code that ignores SIGTERM is waited for, however long that takes.
    pub async fn end(&self) {
        let _ = self.socket.get_ref().shutdown(Shutdown::Write);
        if tokio::time::timeout(EXIT_GRACE, self.drain()).await.is_err() {
            self.signal(Signal::SIGTERM);
            self.drain().await;
        }
    }

    async fn drain(&self) {
        let mut unwanted = vec![0; 4096];
        while poll_fn(|cx| self.poll_read(cx, &mut unwanted)).await.is_ok() {}
    }
}
