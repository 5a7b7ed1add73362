//! A client that sends exactly the bytes it is told to, and describes what comes back.

use std::collections::BTreeMap;
use std::io::{BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};

use interlock_wire::frontend::Request;
use interlock_wire::startup::Startup;
use interlock_wire::{Fields, diagnostic_field, put_message};
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use tokio_postgres::config::Host;

use crate::PATIENCE;

/// Replies are described by their type, and then by what a client could act on: `E:23505`,
/// `C:INSERT 0 1`, `D:a|b`, `Z:I`. The end of the stream is `closed`.
pub struct Raw {
    socket: BufReader<TcpStream>,
    /// The last value of each reported setting. ParameterStatus is not among the replies.
    pub parameters: BTreeMap<String, String>,
    cancel_key: Vec<u8>,
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

impl Raw {
    /// Opens a socket, and sends nothing.
    pub fn dial(url: &str) -> Self {
        let config: tokio_postgres::Config = url.parse().expect("a bad URL");
        let Host::Tcp(host) = &config.get_hosts()[0] else { panic!("{url} is not for TCP") };
        Self::dial_address(SocketAddr::new(
            host.parse().expect("no address"),
            config.get_ports()[0],
        ))
    }

    fn dial_address(address: SocketAddr) -> Self {
        let socket = TcpStream::connect(address).expect("could not connect");
        socket.set_nodelay(true).and(socket.set_read_timeout(Some(PATIENCE))).expect("a socket");
        Self { socket: BufReader::new(socket), parameters: BTreeMap::new(), cancel_key: Vec::new() }
    }

    #[track_caller]
    pub fn connect(url: &str) -> Self {
        Self::try_connect(url, &[]).expect("could not log in")
    }

    /// `pairs` follow those of the URL in the startup packet. Fails with the reply that refused.
    pub fn try_connect(url: &str, pairs: &[(&str, &str)]) -> Result<Self, String> {
        let config: tokio_postgres::Config = url.parse().expect("a bad URL");
        let (user, database) =
            (config.get_user().expect("a user"), config.get_dbname().expect("a name"));
        let (mut raw, mut packet) = (Self::dial(url), Vec::new());
        Startup::new(&[&[("user", user), ("database", database)], pairs].concat()).put(&mut packet);
        raw.write(&packet);
        raw.authenticate(config.get_password().unwrap_or_default()).map(|()| raw)
    }

    /// Carries on from a startup packet to the first ReadyForQuery.
    pub fn authenticate(&mut self, password: &[u8]) -> Result<(), String> {
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        loop {
            let (tag, body) = self.message().ok_or("closed")?;
            let mut answer = Vec::new();
            match (
                tag,
                body.split_first_chunk().map(|(code, rest)| (u32::from_be_bytes(*code), rest)),
            ) {
                (b'R', Some((10, _))) => {
                    let length = (scram.message().len() as u32).to_be_bytes();
                    put_message(&mut answer, b'p', &[b"SCRAM-SHA-256\0", &length, scram.message()]);
                }
                (b'R', Some((11, challenge))) => {
                    scram.update(challenge).expect("a malformed challenge");
                    put_message(&mut answer, b'p', &[scram.message()]);
                }
                (b'R', Some((12, proof))) => {
                    scram.finish(proof).expect("the server's proof is wrong")
                }
                (b'K', _) => self.cancel_key = body,
                (b'E', _) => return Err(describe(tag, &body)),
                (b'Z', _) => return Ok(()),
                _ => {}
            }
            self.write(&answer);
        }
    }

    /// A peer that has hung up is noticed by the next read.
    pub fn write(&mut self, bytes: &[u8]) {
        let _ = self.socket.get_mut().write_all(bytes);
    }

    /// In one write.
    pub fn send(&mut self, requests: &[Request]) {
        let mut bytes = Vec::new();
        requests.iter().for_each(|request| request.put(&mut bytes));
        self.write(&bytes);
    }

    pub fn socket(&self) -> &TcpStream {
        self.socket.get_ref()
    }

    #[track_caller]
    pub fn reply(&mut self) -> String {
        self.message().map_or("closed".to_owned(), |(tag, body)| describe(tag, &body))
    }

    /// The replies up to one that starts with `last`, or to the end, separated by commas.
    #[track_caller]
    pub fn replies_through(&mut self, last: &str) -> String {
        let mut replies = vec![self.reply()];
        while replies.last().is_some_and(|it| !it.starts_with(last) && it != "closed") {
            replies.push(self.reply());
        }
        replies.join(", ")
    }

    /// Sends, and returns the replies up to ReadyForQuery.
    #[track_caller]
    pub fn exchange(&mut self, requests: &[Request]) -> String {
        self.send(requests);
        self.replies_through("Z")
    }

    #[track_caller]
    pub fn query(&mut self, sql: &str) -> String {
        self.exchange(&[Request::Query { text: sql.as_bytes() }])
    }

    /// Returns a function that cancels as a driver does. With `forged`, the secret is wrong.
    pub fn canceller(&self, forged: bool) -> impl Fn() + Send + use<> {
        self.canceller_at(self.socket().peer_addr().expect("it is connected"), forged)
    }

    /// The process id that it was given at its login.
    pub fn pid(&self) -> u32 {
        Fields(&self.cancel_key).u32().expect("it has logged in")
    }

    /// Like [`Self::canceller`], for a request that goes to another address, as through a load balancer.
    pub fn canceller_at(&self, address: SocketAddr, forged: bool) -> impl Fn() + Send + use<> {
        let mut packet = [&[0, 0, 0, 16, 4, 210, 22, 46], &self.cancel_key[..]].concat();
        packet[15] ^= u8::from(forged);
        move || {
            let mut raw = Self::dial_address(address);
            raw.write(&packet);
            assert_eq!(raw.reply(), "closed");
        }
    }

    /// The next message's type and body, or `None` at the end of the stream.
    #[track_caller]
    pub fn message(&mut self) -> Option<(u8, Vec<u8>)> {
        loop {
            let header = self.bytes(5)?;
            let length = Fields(&header[1..]).u32().expect("four bytes") as usize;
            let body = self.bytes(length - 4)?;
            match header[0] {
                b'S' => {
                    let mut strings = body.split(|&byte| byte == 0).map(text);
                    self.parameters.extend(strings.next().zip(strings.next()));
                }
                b'N' if tells_of_a_slow_rerun(&body) => {}
                tag => return Some((tag, body)),
            }
        }
    }

    #[track_caller]
    pub fn bytes(&mut self, count: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; count];
        let read = self.socket.read_exact(&mut bytes).map_err(|error| error.kind());
        assert_ne!(read, Err(ErrorKind::WouldBlock), "no answer came");
        read.ok().map(|()| bytes)
    }
}

/// Whether that notice comes depends only on the machine's speed, so it is not among the replies.
fn tells_of_a_slow_rerun(notice: &[u8]) -> bool {
    diagnostic_field(notice, b'M').is_some_and(|it| it.ends_with(b"and is run again"))
}

fn describe(tag: u8, body: &[u8]) -> String {
    let mut fields = Fields(body);
    let details: Option<Vec<String>> = match tag {
        b'E' | b'N' => diagnostic_field(body, b'C').map(|code| vec![text(code)]),
        b'C' => fields.string().ok().map(|tag| vec![text(tag)]),
        b'Z' | b'd' => Some(vec![text(body)]),
        b'T' => list(fields, |it| Some((text(it.string().ok()?), it.take(18).ok()?).0)),
        b't' => list(fields, |it| Some(it.u32().ok()?.to_string())),
        b'D' => list(fields, |it| match it.u32().ok()? {
            u32::MAX => Some("NULL".to_owned()),
            length => it.take(length as usize).ok().map(text),
        }),
        _ => return char::from(tag).to_string(),
    };
    format!("{}:{}", char::from(tag), details.expect("a malformed reply").join("|"))
}

fn list(mut fields: Fields, item: impl Fn(&mut Fields) -> Option<String>) -> Option<Vec<String>> {
    (0..fields.u16().ok()?).map(|_| item(&mut fields)).collect()
}

/// Short ways to write requests.
pub mod requests {
    pub use interlock_wire::frontend::Request::{self, CopyData, CopyDone, Flush, Sync};
    use interlock_wire::frontend::Target;
    use interlock_wire::frontend::{NO_TYPES, NO_VALUES};

    pub const EXECUTE: Request = Request::Execute { portal: b"", rows_max: 0 };

    pub fn query(sql: &str) -> Request<'_> {
        Request::Query { text: sql.as_bytes() }
    }

    pub fn parse<'a>(name: &'a str, sql: &'a str) -> Request<'a> {
        Request::Parse { name: name.as_bytes(), text: sql.as_bytes(), types: NO_TYPES }
    }

    /// To the unnamed portal, with no parameters.
    pub fn bind(statement: &str) -> Request<'_> {
        Request::Bind { portal: b"", statement: statement.as_bytes(), values: NO_VALUES }
    }

    pub fn describe(statement: &str) -> Request<'_> {
        Request::Describe(Target::Statement(statement.as_bytes()))
    }

    /// Each statement parsed, bound and executed, and no Sync.
    pub fn pipeline<'a>(statements: &[&'a str]) -> Vec<Request<'a>> {
        statements.iter().flat_map(|sql| [parse("", sql), bind(""), EXECUTE]).collect()
    }
}
