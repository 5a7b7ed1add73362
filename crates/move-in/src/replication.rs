//! A replication connection to the old server, which tokio-postgres does not offer.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use interlock_wire::frontend::Request;
use interlock_wire::startup::Startup;
use interlock_wire::{Diagnostic, Fields, Frame, backend, put_message};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio_postgres::Client;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::tls::{MakeTlsConnect, TlsConnect};
use tokio_postgres::types::PgLsn;

use crate::connect::{NO_TIMEOUTS, Server};

const READ_BYTES: usize = 64 << 10;

trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

pub struct Replication {
    stream: Box<dyn Duplex>,
    /// What has been read, of which so many bytes have been taken.
    received: Vec<u8>,
    taken: usize,
}

/// Ends the session that is using a slot, if there is one.
pub async fn free_slot(old: &Client, slot: &str) -> Result<()> {
    let sql = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = $1 AND active";
    while old.execute(sql, &[&slot]).await? > 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

pub async fn drop_slot(old: &Client, slot: &str) -> Result<()> {
    free_slot(old, slot).await?;
    let sql =
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1";
    Ok(old.execute(sql, &[&slot]).await.map(drop)?)
}

/// Makes a slot, whose name may be followed by `TEMPORARY`, and returns the address at which it begins.
/// `reader` is left in a transaction that sees exactly the commits before that.
pub async fn begin_at_new_slot(old: &Server, slot: &str, reader: &Client) -> Result<u64> {
    let mut replication = Replication::connect(old).await?;
    let create = format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput");
    let [_, start, snapshot] = replication.row(&create).await?;
    let begin = format!(
        "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'"
    );
    reader.batch_execute(&begin).await?;
    let start: PgLsn = start.parse().ok().context("the old server gave no starting point")?;
    Ok(start.into())
}

/// Opens a stream to the server's one host.
async fn open(Server { config, tls, .. }: &Server) -> Result<Box<dyn Duplex>> {
    let port = *config.get_ports().first().unwrap_or(&5432);
    let address = config.get_hostaddrs().first().map(ToString::to_string);
    let host = match (config.get_hosts(), &address) {
        ([Host::Tcp(host)], _) | (_, Some(host)) => host,
        ([Host::Unix(dir)], None) => {
            return Ok(Box::new(UnixStream::connect(dir.join(format!(".s.PGSQL.{port}"))).await?));
        }
        _ => bail!("the URL of the old server must name a host"),
    };
    let mut socket = TcpStream::connect((&**address.as_ref().unwrap_or(host), port)).await?;
    socket.set_nodelay(true)?;
    if config.get_ssl_mode() == SslMode::Disable {
        return Ok(Box::new(socket));
    }
    let mut request = Default::default();
    postgres_protocol::message::frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    if socket.read_u8().await? != b'S' {
        ensure!(config.get_ssl_mode() == SslMode::Prefer, "the old server does not offer TLS");
        return Ok(Box::new(socket));
    }
    let connector = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut tls.clone(), host)?;
    Ok(Box::new(connector.connect(socket).await?))
}

impl Replication {
    pub async fn connect(server: &Server) -> Result<Self> {
        let (config, stream) = (&server.config, open(server).await?);
        let user = config.get_user().unwrap_or_default();
        let (mut this, mut packet) = (Self { stream, received: Vec::new(), taken: 0 }, Vec::new());
        Startup::new(&[
            ("user", user),
            ("database", config.get_dbname().unwrap_or(user)),
            ("options", config.get_options().unwrap_or_default()),
            ("client_encoding", "UTF8"),
            ("replication", "database"),
        ])
        .put(&mut packet);
        this.write(&packet).await?;
        this.log_in(user, config.get_password().unwrap_or_default()).await?;
        this.row::<0>(NO_TIMEOUTS).await.map(|_| this)
    }

    async fn log_in(&mut self, user: &str, password: &[u8]) -> Result<()> {
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        loop {
            let step = self.until(backend::AUTHENTICATION).await?;
            let mut fields = Fields(&step);
            let answer = match (fields.u32()?, fields.0) {
                (0, _) => return self.until(backend::READY_FOR_QUERY).await.map(drop),
                (3, _) => [password, b"\0"].concat(),
                (5, salt) => (md5_hash(user.as_bytes(), password, salt.try_into()?) + "\0").into(),
                (10, _) => {
                    let length = (scram.message().len() as u32).to_be_bytes();
                    [b"SCRAM-SHA-256\0", &length[..], scram.message()].concat()
                }
                (11, challenge) => scram.update(challenge).map(|()| scram.message().to_vec())?,
                (12, proof) => {
                    scram.finish(proof)?;
                    continue;
                }
                _ => bail!("the old server asks for something other than a password"),
            };
            let mut message = Vec::new();
            put_message(&mut message, b'p', &[&answer]);
            self.write(&message).await?;
        }
    }

    /// Runs a command, and returns the first columns of its one row.
    pub async fn row<const N: usize>(&mut self, command: &str) -> Result<[String; N]> {
        self.send(Request::Query { text: command.as_bytes() }).await?;
        let row = self.until(backend::DATA_ROW).await?;
        self.until(backend::READY_FOR_QUERY).await?;
        let (mut fields, mut values) = (Fields(&row), [const { String::new() }; N]);
        fields.u16()?;
        for value in &mut values {
            let length = fields.u32()? as usize;
            *value = str::from_utf8(fields.take(length)?)?.into();
        }
        Ok(values)
    }

    /// Lets the old server forget its WAL up to here, and asks how far it has got.
    pub async fn confirm(&mut self, lsn: u64) -> Result<()> {
        let fields = [lsn, lsn, lsn, 0].map(u64::to_be_bytes);
        self.send(Request::CopyData(&[b"r", fields.as_flattened(), &[1]].concat())).await
    }

    pub async fn send(&mut self, request: Request<'_>) -> Result<()> {
        let mut message = Vec::new();
        request.put(&mut message);
        self.write(&message).await
    }

    async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.stream.write_all(bytes).await?;
        Ok(self.stream.flush().await?)
    }

    /// Returns the body of the next message of this type. It may be dropped without losing one.
    pub async fn until(&mut self, tag: u8) -> Result<Vec<u8>> {
        loop {
            while let Some(frame) = Frame::first(&self.received[self.taken..], usize::MAX)? {
                self.taken += frame.bytes().len();
                if frame.tag() == tag {
                    return Ok(frame.body().to_vec());
                }
                if frame.tag() == backend::ERROR_RESPONSE {
                    bail!("the old server says: {}", Diagnostic::decode(frame.body()));
                }
            }
            self.received.drain(..std::mem::take(&mut self.taken));
            self.received.reserve(READ_BYTES);
            let count = self.stream.read_buf(&mut self.received).await?;
            ensure!(count > 0, "the old server has closed the connection");
        }
    }
}
