//! A blocking PostgreSQL client that sends exactly the messages it is asked to. Drivers decide
//! for themselves where a Sync goes, and hide how far a reply got before the connection broke.

use std::collections::{HashMap, VecDeque};
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Header, Message};
use postgres_protocol::message::frontend;

use crate::history::{Member, ServerError};

/// Where a member takes clients.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub member: Member,
    address: String,
    user: String,
    password: String,
    database: String,
}

impl Endpoint {
    /// Takes a URL as `interlock dev urls` prints them.
    pub fn new(member: Member, url: &str) -> anyhow::Result<Self> {
        let parse = || {
            let (login, place) = url.split_once("://")?.1.split_once('@')?;
            let (user, password) = login.split_once(':')?;
            let (address, database) = place.split('?').next()?.split_once('/')?;
            let [address, user, password, database] =
                [address, user, password, database].map(str::to_owned);
            Some(Self { member, address, user, password, database })
        };
        parse().with_context(|| format!("invalid URL for member {member}"))
    }
}

/// One statement's result, in text.
#[derive(Debug, Default)]
pub struct Completed {
    pub tag: String,
    pub rows: Vec<Vec<String>>,
}

/// All that came back for one query string, or up to one Sync.
#[derive(Debug, Default)]
pub struct Reply {
    pub completed: Vec<Completed>,
    pub error: Option<ServerError>,
    /// ReadyForQuery's transaction status; `None` if the connection closed or fell silent first.
    pub status: Option<u8>,
}

pub struct Connection {
    stream: TcpStream,
    input: BytesMut,
    output: BytesMut,
    /// The names of prepared statements by their text; `None` if only the unnamed one is used.
    prepared: Option<HashMap<String, String>>,
    /// Texts for which ParseComplete is still due.
    parsing: VecDeque<String>,
    names_used: u32,
}

impl Connection {
    /// `patience` bounds each wait for the server, now and later.
    pub fn open(endpoint: &Endpoint, options: &str, patience: Duration) -> anyhow::Result<Self> {
        Self::open_with(endpoint, ("options", options), patience)
    }

    pub fn open_for_replication(endpoint: &Endpoint, patience: Duration) -> anyhow::Result<Self> {
        Self::open_with(endpoint, ("replication", "database"), patience)
    }

    fn open_with(
        endpoint: &Endpoint,
        parameter: (&str, &str),
        patience: Duration,
    ) -> anyhow::Result<Self> {
        let stream = TcpStream::connect(&endpoint.address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        let mut connection = Self {
            stream,
            input: BytesMut::new(),
            output: BytesMut::new(),
            prepared: None,
            parsing: VecDeque::new(),
            names_used: 0,
        };
        let parameters = [("user", &*endpoint.user), ("database", &*endpoint.database), parameter];
        frontend::startup_message(parameters, &mut connection.output)?;
        connection.log_in(&endpoint.password)?;
        Ok(connection)
    }

    fn log_in(&mut self, password: &str) -> anyhow::Result<()> {
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        loop {
            self.flush()?;
            match self.next_message()? {
                Message::AuthenticationSasl(_) => frontend::sasl_initial_response(
                    SCRAM_SHA_256,
                    scram.message(),
                    &mut self.output,
                )?,
                Message::AuthenticationSaslContinue(body) => {
                    scram.update(body.data())?;
                    frontend::sasl_response(scram.message(), &mut self.output)?;
                }
                Message::AuthenticationSaslFinal(body) => scram.finish(body.data())?,
                Message::ErrorResponse(body) => return Err(parse_error(&body)?.into()),
                Message::ReadyForQuery(_) => return Ok(()),
                _ => {}
            }
        }
    }

    /// From now on each text is parsed once and then run by name.
    pub fn name_statements(&mut self) {
        self.prepared = Some(HashMap::new());
    }

    pub fn push_query(&mut self, text: &str) {
        frontend::query(text, &mut self.output).expect("the text has no NUL");
    }

    pub fn push_execute(&mut self, text: &str, parameters: &[u64]) {
        let known = self.prepared.as_ref().and_then(|prepared| prepared.get(text));
        let name = known.cloned().unwrap_or_else(|| self.push_parse(text));
        let write = |value: &u64, buffer: &mut BytesMut| {
            buffer.extend_from_slice(value.to_string().as_bytes());
            Ok(IsNull::No)
        };
        let bound = frontend::bind("", &name, [], parameters, write, [], &mut self.output);
        assert!(bound.is_ok(), "numbers always encode");
        frontend::execute("", 0, &mut self.output).expect("the portal has no name");
    }

    fn push_parse(&mut self, text: &str) -> String {
        let mut name = String::new();
        if let Some(prepared) = &mut self.prepared {
            self.names_used += 1;
            name = format!("s{}", self.names_used);
            prepared.insert(text.to_owned(), name.clone());
            self.parsing.push_back(text.to_owned());
        }
        frontend::parse(&name, text, [], &mut self.output).expect("the text has no NUL");
        name
    }

    pub fn push_sync(&mut self) {
        frontend::sync(&mut self.output);
    }

    /// What the next flush sends, for a caller that writes messages itself.
    pub fn output(&mut self) -> &mut BytesMut {
        &mut self.output
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all(&self.output.split())
    }

    /// Sends what was pushed and reads up to ReadyForQuery.
    pub fn exchange(&mut self) -> Reply {
        let mut reply = Reply::default();
        // Even if sending fails, the server's last words may be waiting to be read.
        let _ = self.flush();
        reply.status = self.receive(&mut reply).ok();
        if let Some(prepared) = &mut self.prepared {
            for skipped in self.parsing.drain(..) {
                prepared.remove(&skipped);
            }
        }
        reply
    }

    /// Runs a query string and returns each statement's result.
    pub fn query(&mut self, text: &str) -> anyhow::Result<Vec<Completed>> {
        self.push_query(text);
        match self.exchange() {
            Reply { error: Some(error), .. } => Err(error.into()),
            Reply { status: None, .. } => bail!("the connection closed or fell silent"),
            Reply { completed, .. } => Ok(completed),
        }
    }

    /// Runs a query string that returns one value.
    pub fn value(&mut self, text: &str) -> anyhow::Result<String> {
        Ok(self.query(text)?.into_iter().flat_map(|result| result.rows).flatten().collect())
    }

    fn receive(&mut self, reply: &mut Reply) -> io::Result<u8> {
        let mut rows = Vec::new();
        loop {
            match self.next_message()? {
                Message::ParseComplete => drop(self.parsing.pop_front()),
                Message::DataRow(row) => rows.push(parse_row(&row)?),
                Message::CommandComplete(body) => {
                    let (tag, rows) = (body.tag()?.to_owned(), std::mem::take(&mut rows));
                    reply.completed.push(Completed { tag, rows });
                }
                Message::ErrorResponse(body) => {
                    reply.error.get_or_insert(parse_error(&body)?);
                }
                Message::ReadyForQuery(body) => return Ok(body.status()),
                _ => {}
            }
        }
    }

    /// Waits for one message, for a caller that reads the replies itself.
    pub fn next_message(&mut self) -> io::Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(message);
            }
            self.read_more()?;
        }
    }

    /// Like [`Self::next_message`], for messages of any type. Returns the type and the body.
    pub fn next_raw_message(&mut self) -> io::Result<(u8, BytesMut)> {
        loop {
            match Header::parse(&self.input)?.map(|it| (it.tag(), 1 + it.len() as usize)) {
                Some((kind, length)) if length <= self.input.len() => {
                    return Ok((kind, self.input.split_to(length).split_off(5)));
                }
                _ => self.read_more()?,
            }
        }
    }

    fn read_more(&mut self) -> io::Result<()> {
        let mut chunk = [0; 16 << 10];
        match self.stream.read(&mut chunk) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(bytes) => self.input.extend_from_slice(&chunk[..bytes]),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

fn parse_row(row: &DataRowBody) -> io::Result<Vec<String>> {
    let text = |range| String::from_utf8_lossy(&row.buffer()[range]).into_owned();
    row.ranges().map(|range| Ok(range.map(text).unwrap_or_default())).collect()
}

fn parse_error(body: &ErrorResponseBody) -> io::Result<ServerError> {
    let mut error = ServerError { code: String::new(), message: String::new(), fatal: false };
    let mut fields = body.fields();
    while let Some(field) = fields.next()? {
        let value = String::from_utf8_lossy(field.value_bytes());
        match field.type_() {
            b'C' => error.code = value.into_owned(),
            b'M' => error.message = value.into_owned(),
            b'D' => error.message += &format!(": {value}"),
            b'S' => error.fatal = value != "ERROR",
            _ => {}
        }
    }
    Ok(error)
}
