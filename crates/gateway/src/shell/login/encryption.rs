//! The packets before the startup packet, which settle whether TLS is used.

use std::io;

use interlock_wire::startup::Opening;
use ring::digest::Digest;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::address::learn_address;
use super::{LoginFailure, refuse};
use crate::shell::event_loop::ClientSlot;

/// The first byte of a TLS handshake. No startup packet is long enough to begin with it.
const TLS_HANDSHAKE: u8 = 0x16;

/// Anything that a client can be read from and written to.
pub trait ClientIo: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> ClientIo for T {}

/// A client's socket, with or without TLS.
pub type ClientStream = Box<dyn ClientIo>;

/// Settles encryption, and returns what a login can be bound to and the packet that follows.
/// Nothing is read ahead, so bytes sent in the clear can never pass for part of the encrypted
/// session.
pub(super) async fn negotiate(
    slot: &ClientSlot,
    mut socket: TcpStream,
) -> io::Result<(ClientStream, Option<Digest>, Result<Opening, LoginFailure>)> {
    let shared = &slot.event_loop.shared;
    if let Err(failure) = learn_address(slot, &mut socket).await {
        return Ok((Box::new(socket), None, Err(failure)));
    }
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
            None => Err(LoginFailure::Silent),
        };
        slot.mailbox.origin.borrow_mut().is_encrypted = true;
        return Ok((Box::new(stream), identity.end_point, opening));
    }
    let mut declined = Vec::new();
    let opening = loop {
        match (read_opening(&mut socket).await, &shared.identity) {
            (Ok(Opening::Tls), Some(identity)) => {
                let identity = identity.read().clone();
                socket.write_all(b"S").await?;
                let mut stream: ClientStream = Box::new(identity.acceptor.accept(socket).await?);
                let opening = read_opening(&mut stream).await;
                slot.mailbox.origin.borrow_mut().is_encrypted = true;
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

pub(super) async fn read_opening(stream: &mut impl ClientIo) -> Result<Opening, LoginFailure> {
    let mut prefix = [0; 4];
    stream.read_exact(&mut prefix).await?;
    let mut body = vec![0; Opening::body_length(prefix)?];
    stream.read_exact(&mut body).await?;
    Ok(Opening::decode(&body)?)
}
