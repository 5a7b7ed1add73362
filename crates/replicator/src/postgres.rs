//! The replicator's own connections to PostgreSQL.
//!
//! A stock driver will not do, because appliers send a message type of our own.

use std::fmt;
use std::io;
use std::str::FromStr;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use fallible_iterator::FallibleIterator;
use interlock_link::{
    EARLIER_RELEASE_SQLSTATE, MISSING_FILE_SQLSTATE, RAISE_ROUTINES, REPORT_MESSAGE_TYPE,
    SYSTEM_ROLE,
};
use interlock_writeset::Position;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{ErrorResponseBody, Header, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::{Failure, ReplicatorConfig};

/// These override whatever the database's owner may have set with `ALTER DATABASE`. An applier
/// must never be the one to give up on a lock, nor the one to look for a deadlock and lose it.
const SETTINGS: [(&str, &str); 11] = [
    ("application_name", "interlock replicator"),
    ("client_encoding", "UTF8"),
    ("deadlock_timeout", "24h"),
    ("default_transaction_read_only", "off"),
    ("idle_in_transaction_session_timeout", "0"),
    ("idle_session_timeout", "0"),
    ("interlock.applier", "on"),
    ("lock_timeout", "0"),
    ("role", "none"),
    ("search_path", "pg_catalog"),
    ("statement_timeout", "0"),
];

pub struct Connection {
    socket: UnixStream,
    received: BytesMut,
    pid: i32,
    /// The answer to a query of [`column`](Self::column) has yet to be read.
    is_owed_answer: bool,
}

/// The messages that matter to the replicator.
pub enum Event {
    Report(Bytes),
    /// The first column of a row.
    Value(Bytes),
    Error(SqlError),
    Ready,
}

#[derive(Debug, Default)]
pub struct SqlError {
    pub code: String,
    pub text: String,
    pub detail: Option<String>,
    routine: String,
    ends_session: bool,
}

impl SqlError {
    fn read(body: &ErrorResponseBody) -> io::Result<Self> {
        let mut error = Self::default();
        let mut fields = body.fields();
        while let Some(field) = fields.next()? {
            let value = String::from_utf8_lossy(field.value_bytes());
            match field.type_() {
                b'C' => error.code = value.into(),
                b'D' => error.detail = Some(value.into()),
                b'M' => error.text = value.into(),
                b'R' => error.routine = value.into(),
                b'V' => error.ends_session = value != "ERROR",
                _ => {}
            }
        }
        Ok(error)
    }

    /// A deadlock, a cancel, a lock or a shortage of memory.
    pub fn is_transient(&self) -> bool {
        ["40", "53200", "55006", "55P03", "57014"].iter().any(|code| self.code.starts_with(code))
    }

    /// Any other lack of memory has the same SQLSTATE.
    pub fn is_lock_table_full(&self) -> bool {
        self.code == "53200" && self.routine.contains("Lock")
    }

    pub fn is_deadlock(&self) -> bool {
        self.code == "40P01"
    }

    pub fn is_canceled(&self) -> bool {
        self.code == "57014"
    }

    /// The failure, if this error of an applier is the machine's. A user's function may only pretend so.
    pub fn blame_machine(&self, what: &str) -> Option<Failure> {
        match what.to_owned() {
            _ if RAISE_ROUTINES.contains(&self.routine.as_str()) => None,
            what if self.is_corruption() => Some(Failure::Damaged(what)),
            what if self.is_disk_full() => {
                Some(Failure::Disk(format!("could not apply a commit: {what}")))
            }
            what => self.is_missing_file().then_some(Failure::Missing(what)),
        }
    }

    /// A user's function may only pretend so.
    pub fn is_of_earlier_release(&self) -> bool {
        self.code == EARLIER_RELEASE_SQLSTATE && !RAISE_ROUTINES.contains(&self.routine.as_str())
    }

    pub fn is_timeout(&self) -> bool {
        self.code == "55P03"
    }

    /// A library that is missing has the same SQLSTATE as a table's file that is.
    pub fn is_missing_file(&self) -> bool {
        self.code == MISSING_FILE_SQLSTATE
            || matches!(self.routine.as_str(), "internal_load_library" | "load_external_function")
    }

    pub fn is_disk_full(&self) -> bool {
        self.code == "53100"
    }

    /// A user's function may only pretend so.
    pub fn has_filled_disk(&self) -> bool {
        self.is_disk_full() && !RAISE_ROUTINES.contains(&self.routine.as_str())
    }

    /// Whether a disk is full, is failing, or has damaged a file.
    pub fn is_of_the_disk(&self) -> bool {
        self.is_disk_full() || self.code == "58030" || self.is_corruption()
    }

    pub fn is_corruption(&self) -> bool {
        matches!(self.code.as_str(), "XX001" | "XX002")
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.text, self.code)
    }
}

fn lost(error: impl fmt::Display) -> Failure {
    Failure::PostgresLost(error.to_string())
}

/// What to make of an error that ends a session, or a statement that should not fail.
fn refused(error: SqlError) -> Failure {
    // A broken connection, a shortage and a shutdown say nothing about the database.
    let is_blameless = ["08", "53", "57"].iter().any(|class| error.code.starts_with(class))
        || error.is_transient()
        || error.is_missing_file();
    if is_blameless { lost(error) } else { Failure::Refused(error.to_string()) }
}

fn put_execution(statement: &str, argument: &[u8], out: &mut BytesMut) -> io::Result<()> {
    out.reserve(argument.len() + 64);
    let put = |bytes, out: &mut BytesMut| {
        out.put_slice(bytes);
        Ok(IsNull::No)
    };
    frontend::bind("", statement, [1], [argument], put, [], out)
        .map_err(|_| io::Error::other("the batch is too large"))?;
    frontend::execute("", 0, out).map(|()| frontend::sync(out))
}

impl Connection {
    pub async fn open(config: &ReplicatorConfig) -> Result<Self, Failure> {
        let path = config.socket_dir.join(format!(".s.PGSQL.{}", config.port));
        let socket = UnixStream::connect(path).await.map_err(lost)?;
        let mut connection =
            Self { socket, received: BytesMut::new(), pid: 0, is_owed_answer: false };
        let login = [("user", SYSTEM_ROLE), ("database", config.database.as_str())];
        let startup = login.into_iter().chain(SETTINGS);
        connection.send(|out| frontend::startup_message(startup, out)).await?;
        connection.values().await?;
        Ok(connection)
    }

    pub fn pid(&self) -> i32 {
        self.pid
    }

    /// Runs a query, and parses the first column of each row. If the wait is cancelled, as when a job
    /// is aborted, the next call discards that answer instead of taking it for its own.
    pub async fn column<T: FromStr>(&mut self, query: &str) -> Result<Vec<T>, Failure> {
        if self.is_owed_answer {
            self.values().await?;
            self.is_owed_answer = false;
        }
        self.send_query(query).await?;
        self.is_owed_answer = true;
        let values = self.values().await?;
        self.is_owed_answer = false;
        let parse = |value: &Bytes| str::from_utf8(value).ok()?.parse().ok();
        let values: Option<_> = values.iter().map(parse).collect();
        values.ok_or_else(|| lost(format_args!("unexpected answer to {query}")))
    }

    /// Runs statements that cannot fail, and return nothing.
    pub async fn run(&mut self, statements: &str) -> Result<(), Failure> {
        self.send_query(statements).await?;
        self.values().await.map(drop)
    }

    /// Sends off statements, and leaves their events to [`next`](Self::next).
    pub async fn send_query(&mut self, statements: &str) -> Result<(), Failure> {
        self.send(|out| frontend::query(statements, out)).await
    }

    pub async fn position(&mut self, query: &str) -> Result<Position, Failure> {
        let position = self.column(query).await?.pop().map(Position);
        position.ok_or_else(|| lost(format_args!("no answer to {query}")))
    }

    /// Prepares the one statement that [`execute`](Self::execute) runs.
    pub async fn prepare(&mut self, query: &str) -> Result<(), Failure> {
        self.send(|out| frontend::parse("it", query, [], out).map(|()| frontend::sync(out)))
            .await?;
        self.values().await.map(drop)
    }

    /// Sends the prepared statement off with one binary argument, as a transaction of its own.
    pub async fn execute(&mut self, argument: &[u8]) -> Result<(), Failure> {
        self.send(|out| put_execution("it", argument, out)).await
    }

    /// Sends off a statement that takes one binary argument.
    pub async fn call(&mut self, query: &str, argument: &[u8]) -> Result<(), Failure> {
        self.send(|out| {
            frontend::parse("", query, [], out).and_then(|()| put_execution("", argument, out))
        })
        .await
    }

    /// Waits for the end of a statement, and returns the last report that it has sent.
    pub async fn last_report(&mut self) -> Result<Option<Bytes>, Failure> {
        let mut last = None;
        loop {
            match self.next().await? {
                Event::Report(report) => last = Some(report),
                Event::Error(error) => return Err(refused(error)),
                Event::Ready => return Ok(last),
                Event::Value(_) => {}
            }
        }
    }

    /// Waits for the next event. Nothing is lost if the wait is cancelled.
    pub async fn next(&mut self) -> Result<Event, Failure> {
        loop {
            match self.take_event().map_err(lost)? {
                Some(Event::Error(error)) if error.ends_session => return Err(refused(error)),
                Some(event) => return Ok(event),
                None => self.received.reserve(1024),
            }
            if self.socket.read_buf(&mut self.received).await.map_err(lost)? == 0 {
                return Err(lost("it closed the connection"));
            }
        }
    }

    async fn send(
        &mut self,
        write: impl FnOnce(&mut BytesMut) -> io::Result<()>,
    ) -> Result<(), Failure> {
        let mut out = BytesMut::new();
        write(&mut out).map_err(lost)?;
        self.socket.write_all(&out).await.map_err(lost)
    }

    async fn values(&mut self) -> Result<Vec<Bytes>, Failure> {
        let mut values = Vec::new();
        loop {
            match self.next().await? {
                Event::Value(value) => values.push(value),
                Event::Error(error) => return Err(refused(error)),
                Event::Ready => return Ok(values),
                Event::Report(_) => {}
            }
        }
    }

    fn take_event(&mut self) -> io::Result<Option<Event>> {
        while let Some(header) = Header::parse(&self.received)? {
            let length = 1 + header.len() as usize;
            if self.received.len() < length {
                break;
            }
            if header.tag() == REPORT_MESSAGE_TYPE {
                let mut frame = self.received.split_to(length).freeze();
                frame.advance(5);
                return Ok(Some(Event::Report(frame)));
            }
            match Message::parse(&mut self.received)? {
                Some(Message::ReadyForQuery(_)) => return Ok(Some(Event::Ready)),
                Some(Message::ErrorResponse(body)) => {
                    return Ok(Some(Event::Error(SqlError::read(&body)?)));
                }
                Some(Message::DataRow(row)) => {
                    let first = row.ranges().next()?.flatten().unwrap_or_default();
                    return Ok(Some(Event::Value(row.buffer_bytes().slice(first))));
                }
                Some(Message::BackendKeyData(key)) => self.pid = key.process_id(),
                _ => {}
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_answer_to_an_abandoned_query_is_not_taken_for_the_next() {
        let (socket, mut server) = UnixStream::pair().unwrap();
        let received = BytesMut::new();
        let mut connection = Connection { socket, received, pid: 0, is_owed_answer: false };
        tokio::select! {
            _ = connection.column::<i32>("SELECT 1") => unreachable!("nothing was answered"),
            _ = server.read_u8() => {}
        }
        for digit in [b'1', b'2'] {
            let row = [b"D\0\0\0\x0b\0\x01\0\0\0\x01", &[digit][..], b"Z\0\0\0\x05I"].concat();
            server.write_all(&row).await.unwrap();
        }
        assert_eq!(connection.column::<i32>("SELECT 2").await.unwrap(), [2]);
    }

    #[test]
    fn an_error_that_a_function_raises_is_never_the_machines() {
        for code in ["XX001", "53100", MISSING_FILE_SQLSTATE] {
            let from = |routine: &str| {
                let (code, routine) = (code.into(), routine.into());
                SqlError { code, routine, ..SqlError::default() }.blame_machine("")
            };
            assert!(from("mdread").is_some() && from("exec_stmt_raise").is_none(), "{code}");
            assert!(from("PLy_elog_impl").is_none(), "{code}");
        }
    }
}
