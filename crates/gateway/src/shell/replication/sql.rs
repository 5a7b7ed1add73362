//! The backend that runs a replication connection's SQL, as the client's role.
//!
//! It is not told that it serves the gateway, so the extension refuses any write, as it does for
//! `interlock inspect`.

use std::future::poll_fn;
use std::rc::Rc;

use interlock_link::{REPLICATION_SETTING, REPORT_MESSAGE_TYPE};
use interlock_wire::backend::{self, Status};
use interlock_wire::frontend::Request;
use interlock_wire::startup::Startup;
use interlock_wire::{Diagnostic, Frame, Violation};

use super::consumer::Consumer;
use super::{Failure, Result};
use crate::errors;
use crate::shell::backend_socket::BackendSocket;
use crate::shell::event_loop::EventLoop;
use crate::shell::process::Process;

const READ_BYTES: usize = 64 << 10;

pub struct SqlBackend {
    socket: BackendSocket,
    received: Vec<u8>,
    chunk: Vec<u8>,
    pub status: Status,
}

fn lost<E>(_: E) -> Failure {
    Failure::Fatal(errors::backend_lost())
}

impl SqlBackend {
    /// Logs in with the client's own settings, and tells the client what they have come to.
    pub async fn open(
        home: &EventLoop,
        startup: &Startup,
        role: u32,
        client: &mut Consumer,
    ) -> Result<Self> {
        let socket = BackendSocket::connect(home).await.map_err(Failure::Fatal)?;
        let (process, mut packet) = (socket.process.clone(), Vec::new());
        let mut this =
            Self { socket, received: Vec::new(), chunk: vec![0; READ_BYTES], status: Status::Idle };
        startup.replacing(b"replication", (REPLICATION_SETTING.to_bytes(), b"on")).put(&mut packet);
        this.ask(&packet, |frame| match frame.tag() {
            backend::PARAMETER_STATUS => client.out.extend_from_slice(frame.bytes()),
            backend::BACKEND_KEY_DATA => {
                process.pid.set(frame.fields().u32().ok().map(u32::cast_signed));
            }
            _ => {}
        })
        .await?;
        // The name may have passed to another role since the password was checked.
        let sql = "SELECT pg_catalog.quote_ident(session_user)::pg_catalog.regrole::pg_catalog.oid";
        let is_same = this.row(sql).await? == [role.to_string()];
        is_same.then_some(this).ok_or_else(|| Failure::Fatal(errors::terminated()))
    }

    pub fn process(&self) -> Rc<Process> {
        self.socket.process.clone()
    }

    /// Runs SQL of our own, and returns its last row.
    pub async fn row<const N: usize>(&mut self, sql: &str) -> Result<[String; N]> {
        let mut row = Ok(Vec::new());
        self.ask(&encode(Request::Query { text: sql.as_bytes() }), |frame| {
            if frame.tag() == backend::DATA_ROW {
                row = columns(frame);
            }
        })
        .await?;
        row.map_err(lost)?.try_into().map_err(lost)
    }

    /// Runs the client's SQL, and passes the answers on as fast as the client takes them.
    pub async fn relay(&mut self, text: &[u8], client: &mut Consumer) -> Result<()> {
        self.send(&encode(Request::Query { text })).await?;
        loop {
            tokio::select! {
                read = self.read(), if client.out.is_empty() => read?,
                exchanged = client.exchange() => exchanged?,
            }
            let mut wants_data = false;
            let is_ready = self.take_frames(|frame| match frame.tag() {
                REPORT_MESSAGE_TYPE => {}
                backend::COPY_IN_RESPONSE => wants_data = true,
                _ => client.out.extend_from_slice(frame.bytes()),
            })?;
            if is_ready {
                return Ok(());
            }
            if wants_data {
                let reason = b"a replication connection can only read";
                self.send(&encode(Request::CopyFail { reason })).await?;
            }
        }
    }

    /// Sends a message of our own, and shows `visit` the answers other than an error.
    async fn ask(&mut self, message: &[u8], mut visit: impl FnMut(Frame)) -> Result<()> {
        self.send(message).await?;
        let mut error = None;
        loop {
            let read = self.read().await;
            let is_ready = self.take_frames(|frame| match frame.tag() {
                backend::ERROR_RESPONSE => error = Some(Diagnostic::decode(frame.body())),
                _ => visit(frame),
            })?;
            if is_ready || read.is_err() {
                return error.map_or(read, |it| Err(Failure::Error(it)));
            }
        }
    }

    async fn send(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            bytes =
                &bytes[poll_fn(|cx| self.socket.poll_write(cx, bytes)).await.map_err(lost)?..];
        }
        Ok(())
    }

    async fn read(&mut self) -> Result<()> {
        let count = poll_fn(|cx| self.socket.process.poll_read(cx, &mut self.chunk)).await;
        self.received.extend_from_slice(&self.chunk[..count.map_err(lost)?]);
        Ok(())
    }

    /// Takes the whole messages that have come. Returns whether a ReadyForQuery has ended them.
    fn take_frames(&mut self, mut visit: impl FnMut(Frame)) -> Result<bool> {
        let (mut taken, mut is_ready) = (0, false);
        while !is_ready
            && let Some(frame) = Frame::first(&self.received[taken..], usize::MAX).map_err(lost)?
        {
            taken += frame.bytes().len();
            is_ready = frame.tag() == backend::READY_FOR_QUERY;
            match is_ready {
                true => self.status = Status::decode(frame.body()).ok_or_else(|| lost(()))?,
                false => visit(frame),
            }
        }
        self.received.drain(..taken);
        Ok(is_ready)
    }
}

fn encode(request: Request) -> Vec<u8> {
    let mut message = Vec::new();
    request.put(&mut message);
    message
}

/// The values of a DataRow that has no null.
fn columns(frame: Frame) -> std::result::Result<Vec<String>, Violation> {
    let mut fields = frame.fields();
    let values = (0..fields.u16()?).map(|_| {
        let length = fields.u32()? as usize;
        Ok(String::from_utf8_lossy(fields.take(length)?).into_owned())
    });
    values.collect()
}
