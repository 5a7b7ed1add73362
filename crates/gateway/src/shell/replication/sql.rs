//! The session that runs a replication connection's SQL. It is an ordinary client of this gateway, with the
//! consumer's role and settings.

use interlock_wire::backend::{self, Status};
use interlock_wire::frontend::Request;
use interlock_wire::startup::{CancelKey, Startup};
use interlock_wire::{Diagnostic, Frame, Violation};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::consumer::Consumer;
use super::{Failure, Result};
use crate::errors;
use crate::shell::Shared;

const READ_BYTES: usize = 64 << 10;

pub struct SqlSession {
    stream: DuplexStream,
    received: Vec<u8>,
    pub cancel_key: Option<CancelKey>,
    pub status: Status,
}

fn lost<E>(_: E) -> Failure {
    Failure::Fatal(errors::backend_lost())
}

impl SqlSession {
    /// Logs in with the client's own settings, and tells the client what they have come to.
    pub async fn open(
        shared: &Shared,
        startup: &Startup,
        role: u32,
        client: &mut Consumer,
    ) -> Result<Self> {
        let (stream, mut packet, mut cancel_key) =
            (shared.connect_trusted().await, Vec::new(), None);
        let mut this = Self { stream, received: Vec::new(), cancel_key, status: Status::Idle };
        startup.without(b"replication").put(&mut packet);
        this.ask(&packet, |frame| match frame.tag() {
            backend::PARAMETER_STATUS => client.out.extend_from_slice(frame.bytes()),
            backend::BACKEND_KEY_DATA => {
                let mut fields = frame.fields();
                let key = fields.u32().ok().zip(fields.u32().ok());
                cancel_key = key.map(|(pid, secret)| CancelKey { pid, secret });
            }
            _ => {}
        })
        .await?;
        this.cancel_key = cancel_key;
        // The name may have passed to another role since the password was checked.
        let sql = "SELECT pg_catalog.quote_ident(session_user)::pg_catalog.regrole::pg_catalog.oid";
        let is_same = this.row(sql).await? == [role.to_string()];
        is_same.then_some(this).ok_or_else(|| Failure::Fatal(errors::terminated()))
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
                backend::COPY_IN_RESPONSE => wants_data = true,
                _ => client.out.extend_from_slice(frame.bytes()),
            })?;
            if is_ready {
                return Ok(());
            }
            if wants_data {
                let reason = b"a replication connection takes no COPY data";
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

    async fn send(&mut self, bytes: &[u8]) -> Result<()> {
        self.stream.write_all(bytes).await.map_err(lost)
    }

    async fn read(&mut self) -> Result<()> {
        self.received.reserve(READ_BYTES);
        let count = self.stream.read_buf(&mut self.received).await.map_err(lost)?;
        if count == 0 { Err(lost(())) } else { Ok(()) }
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
