//! The socket to one backend.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use interlock_link::{LOGIN_ROLE_SETTING, REPORT_MESSAGE_TYPE, Report};
use interlock_wire::backend::{AUTHENTICATION, BACKEND_KEY_DATA, ERROR_RESPONSE};
use interlock_wire::backend::{PARAMETER_STATUS, READY_FOR_QUERY};
use interlock_wire::startup::Startup;
use interlock_wire::{Diagnostic, Frame, Violation};
use interlock_writeset::codec;
use nix::sys::signal::Signal;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::affinity::{Affinity, PinningPolicy};
use super::event_loop::{EventLoop, Mailbox};
use super::process::Process;
use super::{BackendHandle, Shared};
use crate::conversation::Backend;

pub struct BackendSocket {
    pub process: Rc<Process>,
    /// Who gave it back to the pool.
    pub last_user: Weak<Mailbox>,
    /// Its socket, watched for writing while it is full.
    writer: Option<AsyncFd<UnixStream>>,
    pid: i32,
    affinity: Option<Affinity>,
    roaming: bool,
    shared: Arc<Shared>,
}

fn unreachable(error: impl std::fmt::Display) -> Diagnostic {
    Diagnostic::new("57P03", format!("could not reach this member's PostgreSQL: {error}"))
}

fn watch(socket: UnixStream, interest: Interest) -> io::Result<AsyncFd<UnixStream>> {
    // SAFETY: the stream owns its descriptor, and is neither replaced nor closed while watched.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

impl BackendSocket {
    /// Has PostgreSQL fork a backend, which [`Self::log_in`] must then start.
    pub async fn connect(home: &EventLoop) -> Result<Self, Diagnostic> {
        let config = &home.shared.config;
        let path = config.socket_dir.join(format!(".s.PGSQL.{}", config.port));
        let stream = tokio::net::UnixStream::connect(path).await.and_then(|it| it.into_std());
        let socket = stream.and_then(|it| watch(it, Interest::READABLE)).map_err(unreachable)?;
        let process = Rc::new(Process { socket, pid: Cell::new(None), tenancy: Arc::default() });
        let shared = home.shared.clone();
        Ok(Self {
            process,
            last_user: Weak::new(),
            writer: None,
            pid: 0,
            affinity: home.affinity,
            roaming: true,
            shared,
        })
    }

    /// Logs in as the role with this name and OID. The private socket asks for no password.
    pub async fn log_in(
        &mut self,
        home: &EventLoop,
        role: &str,
        oid: u32,
        other_database: Option<&str>,
    ) -> Result<Box<Backend>, Diagnostic> {
        let (mut backend, mut packet) = (Box::new(Backend::new()), Vec::new());
        let database = other_database.unwrap_or(&home.shared.config.database);
        let oid = oid.cast_signed().to_string();
        Startup::new(&[("user", role), ("database", database), (LOGIN_ROLE_SETTING, &oid)])
            .put(&mut packet);
        self.exchange(&packet, 1, &mut backend).await?;
        if self.pid <= 0 {
            return Err(unreachable("it gave no process id"));
        }
        self.process.pid.set(Some(self.pid));
        let handle =
            BackendHandle { event_loop: home.index, tenancy: self.process.tenancy.clone() };
        self.shared.backends.lock().insert(self.pid, handle);
        self.shared.doubted.lock().remove(&self.pid);
        self.come_home();
        Ok(backend)
    }

    /// Sends the gateway's own messages, and reads up to the `ready_count`th ReadyForQuery. After
    /// an error the backend must be dropped.
    pub async fn exchange(
        &mut self,
        mut messages: &[u8],
        mut ready_count: usize,
        backend: &mut Backend,
    ) -> Result<(), Diagnostic> {
        while !messages.is_empty() {
            let written = poll_fn(|cx| self.poll_write(cx, messages)).await.map_err(unreachable)?;
            messages = &messages[written..];
        }
        let (mut received, mut chunk) = (Vec::new(), vec![0; 2048]);
        while ready_count > 0 {
            let Some(frame) = Frame::first(&received, usize::MAX).map_err(unreachable)? else {
                let count = poll_fn(|cx| self.process.poll_read(cx, &mut chunk))
                    .await
                    .map_err(unreachable)?;
                received.extend_from_slice(&chunk[..count]);
                continue;
            };
            match frame.tag() {
                ERROR_RESPONSE => return Err(Diagnostic::decode(frame.body())),
                READY_FOR_QUERY => ready_count -= 1,
                _ => self.learn(frame, backend).map_err(unreachable)?,
            }
            received.drain(..frame.bytes().len());
        }
        backend.partial = received;
        Ok(())
    }

    fn learn(&mut self, frame: Frame, backend: &mut Backend) -> Result<(), Violation> {
        match frame.tag() {
            AUTHENTICATION if frame.fields().u32()? != 0 => {
                return Err(Violation::Type(AUTHENTICATION));
            }
            BACKEND_KEY_DATA => self.pid = frame.fields().u32()? as i32,
            PARAMETER_STATUS => backend.parameters.update(frame)?,
            REPORT_MESSAGE_TYPE => {
                if let Ok(Report::Session(session)) = codec::decode(frame.body()) {
                    backend.session = Some(session.into());
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn poll_write(&mut self, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            let guard = match &self.writer {
                Some(writer) => Some(ready!(writer.poll_write_ready(cx))?),
                None => None,
            };
            match (self.process.socket.get_ref().write(bytes), guard) {
                (Err(error), Some(mut guard)) if error.kind() == ErrorKind::WouldBlock => {
                    guard.clear_ready();
                }
                (Err(error), None) if error.kind() == ErrorKind::WouldBlock => {
                    let copy = self.process.socket.get_ref().try_clone()?;
                    self.writer = Some(watch(copy, Interest::WRITABLE)?);
                }
                (written, _) => {
                    self.writer = None;
                    return Poll::Ready(written);
                }
            }
        }
    }

    /// An idle backend speaks only to say that it is being terminated. This costs no system call
    /// unless it has.
    pub fn is_silent(&self) -> bool {
        let read =
            self.process.socket.try_io(Interest::READABLE, |mut socket| socket.read(&mut [0]));
        read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    /// Cancels the running statement. The signal is pending by the time this returns, so the
    /// backend handles it before any message that is written afterwards, and an idle backend
    /// forgets it. PostgreSQL's own cancel request makes no such promise.
    pub fn interrupt(&self) {
        self.process.signal(Signal::SIGINT);
    }

    pub fn follow(&mut self, policy: &PinningPolicy) {
        if policy.has_long_statements { self.roam() } else { self.come_home() }
    }

    /// Whether it shares its loop's core.
    pub fn is_at_home(&self) -> bool {
        self.affinity.is_some() && !self.roaming
    }

    pub fn roam(&mut self) {
        if let Some(affinity) = &self.affinity
            && !std::mem::replace(&mut self.roaming, true)
        {
            affinity.let_roam(self.pid);
        }
    }

    pub fn come_home(&mut self) {
        if let Some(affinity) = &self.affinity
            && std::mem::take(&mut self.roaming)
        {
            affinity.bring_home(self.pid);
        }
    }
}

impl Drop for BackendSocket {
    fn drop(&mut self) {
        self.shared.backends.lock().remove(&self.pid);
    }
}
