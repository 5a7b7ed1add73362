//! The packets before the startup packet, which settle whether TLS is used.

use std::io;

use interlock_wire::startup::Opening;
use ring::digest::Digest;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;

use super::{Failure, refuse};
use crate::shell::Shared;

/// The first byte of a TLS handshake. No startup packet is long enough to begin with it.
const TLS_HANDSHAKE: u8 = 0x16;

pub trait Duplex: AsyncRead + AsyncWrite + Unpin {
    fn is_encrypted(&self) -> bool;

    /// There is none within the process.
    fn socket(&self) -> Option<&TcpStream>;
}

impl Duplex for TcpStream {
    fn socket(&self) -> Option<&TcpStream> {
        Some(self)
    }

    fn is_encrypted(&self) -> bool {
        false
    }
}

impl Duplex for tokio::io::DuplexStream {
    fn socket(&self) -> Option<&TcpStream> {
        None
    }

    fn is_encrypted(&self) -> bool {
        false
    }
}

impl Duplex for TlsStream<TcpStream> {
    fn socket(&self) -> Option<&TcpStream> {
        Some(self.get_ref().0)
    }

    fn is_encrypted(&self) -> bool {
        true
    }
}

/// A client's socket, with or without TLS.
pub type Stream = Box<dyn Duplex>;

/// A client's socket, what its login can be bound to, and the packet that follows any encryption.
pub(super) type Connection = (Stream, Option<Digest>, Result<Opening, Failure>);

/// Settles encryption.
/// Nothing is read ahead, so bytes sent in the clear can never pass for part of the encrypted
/// session.
pub(super) async fn negotiate(shared: &Shared, mut socket: TcpStream) -> io::Result<Connection> {
    let mut first = [0];
    if let Some(identity) = &shared.identity
        && socket.peek(&mut first).await? == 1
        && first == [TLS_HANDSHAKE]
    {
        // This is `sslnegotiation=direct`. As PostgreSQL does, we insist that the client names the
        // protocol, so that one which meant another service on this host cannot be led here.
        let identity = identity.read().clone();
        let mut stream = identity.acceptor.accept(socket).await?;
        let opening = match stream.get_ref().1.alpn_protocol() {
            Some(_) => read_opening(&mut stream).await,
            None => Err(Failure::Silent),
        };
        return Ok((Box::new(stream), identity.end_point, opening));
    }
    let mut declined = Vec::new();
    let opening = loop {
        match (read_opening(&mut socket).await, &shared.identity) {
            (Ok(Opening::Tls), Some(identity)) => {
                let identity = identity.read().clone();
                socket.write_all(b"S").await?;
                let mut stream: Stream = Box::new(identity.acceptor.accept(socket).await?);
                let opening = read_opening(&mut stream).await;
                return Ok((stream, identity.end_point, opening));
            }
            (Ok(request @ (Opening::Tls | Opening::Gss)), _) if !declined.contains(&request) => {
                declined.push(request);
                socket.write_all(b"N").await?;
            }
            (Ok(Opening::Startup(_)), _)
                if shared.config.tls.as_ref().is_some_and(|it| it.required) =>
            {
                break Err(refuse("28000", "this member accepts only connections that use TLS"));
            }
            (opening, _) => break opening,
        }
    };
    Ok((Box::new(socket), None, opening))
}

pub(super) async fn read_opening(
    stream: &mut (impl AsyncRead + Unpin),
) -> Result<Opening, Failure> {
    let mut prefix = [0; 4];
    stream.read_exact(&mut prefix).await?;
    let mut body = vec![0; Opening::body_length(prefix)?];
    stream.read_exact(&mut body).await?;
    Ok(Opening::decode(&body)?)
}
