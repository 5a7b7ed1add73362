//! The socket to one backend.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};

use interlock_link::{LOGIN_ROLE_SETTING, REPORT_MESSAGE_TYPE, Report};
use interlock_peer::LocalSocket;
use interlock_wire::backend::{AUTHENTICATION, BACKEND_KEY_DATA, ERROR_RESPONSE};
use interlock_wire::backend::{PARAMETER_STATUS, READY_FOR_QUERY};
use interlock_wire::startup::Startup;
use interlock_wire::{Diagnostic, Frame, Violation};
use interlock_writeset::codec;
use nix::sys::signal::Signal;

use super::GatewayShared;
use super::affinity::Affinity;
use super::event_loop::EventLoop;
use super::process::Process;
use crate::conversation::BackendState;

/// The gateway's connection to one backend, and the means to signal and to pin its process.
pub struct BackendSocket {
    pub process: Rc<Process>,
    pid: i32,
    affinity: Option<Affinity>,
    is_unpinned: bool,
    shared: Arc<GatewayShared>,
}

fn unreachable(error: impl std::fmt::Display) -> Diagnostic {
    Diagnostic::new("57P03", format!("could not reach this member's PostgreSQL: {error}"))
}

impl BackendSocket {
    /// Has PostgreSQL fork a backend, which [`Self::log_in`] must then start.
    pub async fn connect(event_loop: &EventLoop) -> Result<Self, Diagnostic> {
        let config = &event_loop.shared.config;
        let path = config.socket_dir.join(format!(".s.PGSQL.{}", config.port));
        let stream = tokio::net::UnixStream::connect(path).await;
        let socket = stream.and_then(LocalSocket::new).map_err(unreachable)?;
        let process = Rc::new(Process { socket, pid: Cell::new(None), leases: Cell::new(0) });
        let shared = event_loop.shared.clone();
        Ok(Self { process, pid: 0, affinity: event_loop.affinity, is_unpinned: true, shared })
    }

    /// Logs in as the role with this name and OID. The private socket asks for no password.
    pub async fn log_in(
        &mut self,
        event_loop: &EventLoop,
        role: &str,
        oid: u32,
        database: &str,
    ) -> Result<Box<BackendState>, Diagnostic> {
        let mut backend = Box::new(BackendState::new());
        let mut packet = Vec::new();
        let oid = oid.cast_signed().to_string();
        Startup::new(&[("user", role), ("database", database), (LOGIN_ROLE_SETTING, &oid)])
            .put(&mut packet);
        self.exchange(&packet, 1, &mut backend).await?;
        if self.pid <= 0 {
            return Err(unreachable("it gave no process id"));
        }
        self.process.pid.set(Some(self.pid));
        self.shared.backends.lock().insert(self.pid, event_loop.index);
        self.pin_to_core();
        Ok(backend)
    }

    /// Sends the gateway's own messages, and reads up to the `ready_count`th ReadyForQuery. After
    /// an error the backend must be dropped.
    pub async fn exchange(
        &mut self,
        mut messages: &[u8],
        mut ready_count: usize,
        backend: &mut BackendState,
    ) -> Result<(), Diagnostic> {
        while !messages.is_empty() {
            let written = poll_fn(|cx| self.poll_write(cx, messages)).await.map_err(unreachable)?;
            messages = &messages[written..];
        }
        let mut received = Vec::new();
        let mut chunk = vec![0; 2048];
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

    fn learn(&mut self, frame: Frame, backend: &mut BackendState) -> Result<(), Violation> {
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

    /// Writes as many of `bytes` as the socket takes.
    pub fn poll_write(&mut self, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.process.socket.poll_send(cx, bytes)
    }

    /// Whether an idle backend has sent nothing. It speaks only to say that it is being terminated.
    /// This costs no system call unless it has.
    pub fn is_silent(&self) -> bool {
        let read = self.process.socket.try_receive(&mut [0]);
        read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    /// Cancels the running statement. The signal is pending by the time this returns, so the
    /// backend handles it before any message that is written afterwards, and an idle backend
    /// forgets it. PostgreSQL's own cancel request makes no such promise.
    pub fn interrupt(&self) {
        self.process.signal(Signal::SIGINT);
    }

    /// Says that the next statement has passed no read barrier. A signal that outlasts its
    /// statement costs a later one a second barrier at worst.
    pub fn delegate_barrier(&self) {
        const { assert!(Signal::SIGWINCH as i32 == interlock_link::BARRIER_SIGNAL) };
        self.process.signal(Signal::SIGWINCH);
    }

    /// Lets the backend run on any core.
    pub fn unpin_from_core(&mut self) {
        if let Some(affinity) = &self.affinity
            && !std::mem::replace(&mut self.is_unpinned, true)
        {
            affinity.unpin(self.pid);
        }
    }

    /// Confines the backend to its loop's core, if the loop has one.
    pub fn pin_to_core(&mut self) {
        if let Some(affinity) = &self.affinity
            && std::mem::take(&mut self.is_unpinned)
        {
            affinity.pin(self.pid);
        }
    }
}

impl Drop for BackendSocket {
    fn drop(&mut self) {
        self.shared.backends.lock().remove(&self.pid);
    }
}
