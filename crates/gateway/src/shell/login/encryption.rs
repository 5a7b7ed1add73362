//! The packets before the startup packet, which settle whether TLS is used.

use std::io;

use interlock_wire::startup::Opening;
use ring::digest::Digest;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;

use super::{Failure, refuse};
use crate::shell::Shared;

pub trait Duplex: AsyncRead + AsyncWrite + Unpin {
    fn is_encrypted(&self) -> bool;
}

impl Duplex for TcpStream {
    fn is_encrypted(&self) -> bool {
        false
    }
}

impl Duplex for TlsStream<TcpStream> {
    fn is_encrypted(&self) -> bool {
        true
    }
}

/// A client's socket, with or without TLS.
pub type Stream = Box<dyn Duplex>;

/// Settles encryption, and returns what a login can be bound to and the packet that follows.
/// Nothing is read ahead, so bytes sent in the clear can never pass for part of the encrypted
/// session.
pub(super) async fn negotiate(
    shared: &Shared,
    mut socket: TcpStream,
) -> io::Result<(Stream, Option<Digest>, Result<Opening, Failure>)> {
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

async fn read_opening(stream: &mut (impl AsyncRead + Unpin)) -> Result<Opening, Failure> {
    let mut prefix = [0; 4];
    stream.read_exact(&mut prefix).await?;
    let mut body = vec![0; Opening::body_length(prefix)?];
    stream.read_exact(&mut body).await?;
    Ok(Opening::decode(&body)?)
}
